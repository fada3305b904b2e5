//! A standalone frontend has a late controller replaced before its lease ends.

use crate::{
    cluster::*,
    stalls::{MACHINE_FAULTS, check_stall},
};

#[test]
fn a_failed_controller_costs_at_most_250_ms() {
    for fault in MACHINE_FAULTS {
        run_scenario(|cluster| {
            let client = cluster.attach_writer(F);
            check_stall(cluster, client, fault, A, from_millis(250));
        });
        run_scenario_with(build_options(), |cluster| {
            let client = cluster.attach_remote_writer();
            check_stall(cluster, client, fault, E, from_millis(250));
        });
    }
}

#[test]
fn earlier_failures_and_pauses_do_not_delay_a_failover() {
    run_scenario_with(build_options(), |cluster| {
        let client = cluster.attach_writer(F);
        cluster.set_workload(client, Some(Workload::default()));
        for fault in MACHINE_FAULTS.into_iter().cycle().take(8) {
            let controller = cluster.get_controller(VOLUME);
            cluster.set_paused(controller, true);
            cluster.run_for(from_millis(100));
            cluster.set_paused(controller, false);
            cluster.run_for(from_millis(400));
            fault(cluster, controller);
            cluster.run_for(from_millis(1500));
            cluster.restore_all();
            cluster.wait_until_healthy(VOLUME);
        }
        cluster.stop_workload(client);
        assert!(
            cluster.get_longest_stall() <= from_millis(250),
            "{:?}",
            cluster.get_longest_stall()
        );
    });
}

#[test]
fn a_reader_does_not_replace_the_controller_of_a_writer() {
    run_scenario_with(build_options(), |cluster| {
        cluster.attach_writer(A);
        let reader = cluster.connect(F);
        let epoch_count = cluster.count_epochs(VOLUME);
        cluster.partition(&[F], &[A]);
        cluster.read(reader, X);
        assert_eq!(cluster.count_epochs(VOLUME), epoch_count);
    });
}

/// Returns the takeovers in the first minute under `degrade`, and in the next four.
fn count_takeovers(preferred: Option<NodeIndex>, degrade: impl Fn(&mut Cluster)) -> [usize; 2] {
    let mut cluster =
        Cluster::new(WorldOptions { skips_entry_checks: true, ..build_options() }, 16 * 4096);
    preferred.inspect(|node| cluster.set_preferred_controller(F, *node));
    let client = cluster.attach_writer(F);
    cluster.wait_for_controller(preferred.unwrap_or(A));
    let workload = Workload { max_think_time: from_millis(200), ..Workload::default() };
    cluster.set_workload(client, Some(workload));
    degrade(&mut cluster);
    [60_000, 240_000].map(|duration| {
        let epoch_count = cluster.count_epochs(VOLUME);
        cluster.run_for(from_millis(duration));
        cluster.count_epochs(VOLUME) - epoch_count
    })
}

/// False alarms are limited to a few, and then to one a minute. The return to a preferred node
/// doubles their takeovers.
fn check_no_takeover_loop(name: &str, degrade: impl Fn(&mut Cluster)) {
    for (preferred, limits) in [(None, [6, 4]), (Some(E), [12, 8]), (Some(F), [0, 0])] {
        let counts = count_takeovers(preferred, &degrade);
        println!("{name}, preferring {preferred:?}: {counts:?} takeovers");
        assert!(counts[0] <= limits[0] && counts[1] <= limits[1], "{name}: {counts:?}");
    }
}

#[test]
fn lost_messages_cause_no_takeover_loop() {
    for percent in [1, 2, 5, 10] {
        check_no_takeover_loop(&format!("{percent}% loss"), |cluster| {
            cluster.link_conditions.loss_percent = percent
        });
    }
}

/// A lost packet delays a message by TCP's retransmission timeout, or by several.
#[test]
fn delayed_messages_cause_no_takeover_loop() {
    for percent in [1, 5, 20, 50] {
        check_no_takeover_loop(&format!("{percent}% delayed"), |cluster| {
            cluster.link_conditions.delay_percent = percent;
            cluster.link_conditions.max_delay = from_millis(600);
        });
    }
}

#[test]
fn starved_hosts_cause_no_takeover_loop() {
    for poll_millis in [5, 20, 50, 100, 200] {
        check_no_takeover_loop(&format!("polls of {poll_millis} ms"), |cluster| {
            for node in cluster.list_hosts() {
                cluster.set_poll_time(node, Some(from_millis(poll_millis)));
            }
        });
    }
}

#[test]
fn slow_disks_cause_no_takeover() {
    for latency in [20, 100, 300].map(from_millis) {
        let counts = count_takeovers(None, |cluster| {
            for node in cluster.list_hosts() {
                cluster.set_disk_conditions(node, DiskConditions { latency, ..Default::default() });
            }
        });
        assert_eq!(counts, [0, 0], "{latency:?}");
    }
}

/// A and B still wait for pre-votes against the first controller when they are asked to replace the second.
#[test]
fn an_outdated_candidacy_does_not_delay_a_failover() {
    run_scenario_with(build_options(), |cluster| {
        let client = cluster.attach_remote_writer();
        let pre_votes =
            cluster.intercept(Action::Drop, &[A, B], ANY, match_request!(PreVote { .. }));
        cluster.crash(E);
        cluster.write(client, X);
        assert_eq!(cluster.get_controller(VOLUME), C);
        cluster.remove_rules(&[pre_votes]);
        (0..30).for_each(|_| _ = cluster.write(client, X));
        cluster.set_paused(C, true);
        let stall = cluster.time_write(client, X);
        assert!(stall <= from_millis(250), "{stall:?}");
    });
}
