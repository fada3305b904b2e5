//! What a fault costs a guest, in virtual time.

use std::time::Duration;

use crate::cluster::*;

pub type Fault = fn(&mut Cluster, NodeIndex);

pub const MACHINE_FAULTS: [Fault; 4] = [
    |cluster, node| cluster.crash(node),
    |cluster, node| cluster.cut_power(node),
    |cluster, node| cluster.set_paused(node, true),
    |cluster, node| _ = cluster.partition(&[node], ANY),
];

pub const DISK_FAULTS: [Fault; 3] = [
    |cluster, node| cluster.set_disk_stalled(node, true),
    |cluster, node| {
        cluster.set_disk_conditions(
            node,
            DiskConditions { latency: from_millis(300), ..Default::default() },
        )
    },
    |cluster, node| {
        cluster.set_disk_conditions(node, DiskConditions { is_full: true, ..Default::default() })
    },
];

/// Runs a workload through `fault` on `node` and through its end.
pub fn check_stall(
    cluster: &mut Cluster,
    client: ClientIndex,
    fault: Fault,
    node: NodeIndex,
    limit: Duration,
) {
    cluster.set_workload(client, Some(Workload::default()));
    cluster.run_for(from_millis(230));
    fault(cluster, node);
    cluster.run_for(from_millis(3000));
    cluster.restore_all();
    cluster.run_for(from_millis(3000));
    cluster.stop_workload(client);
    cluster.check_no_request_failed();
    assert!(cluster.get_longest_stall() <= limit, "{:?}", cluster.get_longest_stall());
}

#[test]
fn a_failed_replica_costs_at_most_100_ms() {
    for fault in MACHINE_FAULTS.into_iter().chain(DISK_FAULTS) {
        run_scenario(|cluster| {
            let client = cluster.attach_writer(E);
            check_stall(cluster, client, fault, A, from_millis(100));
        });
    }
}

#[test]
fn a_failed_replica_delays_reads_once_and_by_one_hedge() {
    // A controller without a replica also has to read elsewhere, at its next tick.
    for (controller, first_limit) in [(A, 7), (E, 17)] {
        for fault in MACHINE_FAULTS {
            for node in [A, B, C].into_iter().filter(|node| *node != controller) {
                run_scenario(|cluster| {
                    let client = cluster.attach_writer(controller);
                    cluster.read(client, X);
                    fault(cluster, node);
                    for limit in [first_limit, 2, 2] {
                        let start_time = cluster.get_time();
                        cluster.read(client, X);
                        let stall = cluster.get_time() - start_time;
                        assert!(stall < from_millis(limit), "{stall:?}");
                    }
                });
            }
        }
    }
}

#[test]
fn a_failed_controller_costs_at_most_2_s_and_the_controller_returns() {
    for fault in MACHINE_FAULTS {
        run_scenario(|cluster| {
            let client = cluster.attach_remote_writer();
            check_stall(cluster, client, fault, E, from_millis(2000));
            cluster.wait_for_controller(E);
        });
    }
}

#[test]
fn a_restarted_node_replaces_its_own_controller_before_the_lease_ends() {
    for node in [A, E] {
        run_scenario_with(build_options(), |cluster| {
            let client = cluster.attach_writer(node);
            cluster.cut_power(node);
            cluster.run_for(from_millis(100));
            cluster.start_node(node);
            let stall = cluster.time_write(client, X);
            assert!(stall < from_millis(250), "{stall:?}");
        });
    }
}

#[test]
fn a_flapping_link_causes_no_takeover_loop() {
    run_scenario(|cluster| {
        let client = cluster.attach_remote_writer();
        let epoch_count = cluster.count_epochs(VOLUME);
        for _ in 0..40 {
            let rules = cluster.partition(&[E], &[A, B, C]);
            cluster.write(client, X);
            cluster.run_for(from_millis(1500));
            cluster.remove_rules(&rules);
            cluster.run_for(from_millis(1500));
        }
        let takeover_count = cluster.count_epochs(VOLUME) - epoch_count;
        assert!((2..=12).contains(&takeover_count), "{takeover_count} takeovers");
    });
}

/// Makes each sync of B take 0.7 to 1.4 s, while a second volume keeps that disk busy.
fn overload_disk(cluster: &mut Cluster) {
    let neighbor = cluster.create_volumes(16 * 4096, &[vec![A, B, C]])[0];
    let client = cluster.add_client(D, neighbor);
    cluster.set_workload(
        client,
        Some(Workload {
            write_percent: 100,
            queue_depth: 32,
            max_think_time: from_millis(200),
            hot_block_count: 15,
            ..Workload::default()
        }),
    );
    cluster.run_until(TIMEOUT, |world| world.get_controller(neighbor) == D);
    let latency = from_millis(700);
    cluster.set_disk_conditions(B, DiskConditions { latency, ..Default::default() });
    cluster.run_for(from_millis(3000));
}

#[test]
fn a_majority_with_an_overloaded_disk_replaces_a_failed_controller_once() {
    for fault in MACHINE_FAULTS {
        run_scenario_with(build_options(), |cluster| {
            let client = cluster.attach_writer(F);
            overload_disk(cluster);
            assert_eq!(cluster.get_controller(VOLUME), A);
            let epoch_count = cluster.count_epochs(VOLUME);
            fault(cluster, A);
            let stall = cluster.time_write(client, X);
            assert!(stall < TIMEOUT, "{stall:?}");
            for _ in 0..20 {
                // The sync that is running, and the write's own.
                let stall = cluster.time_write(client, X);
                assert!(stall < from_millis(3000), "{stall:?}");
            }
            assert_eq!(cluster.count_epochs(VOLUME), epoch_count + 1);
        });
    }
}

/// The controller on A answers but never commits, so the overloaded disk has to vote for a successor.
fn check_takeover_from_stalled_controller(cluster: &mut Cluster, client: ClientIndex) {
    let epoch_count = cluster.count_epochs(VOLUME);
    cluster.set_disk_stalled(A, true);
    cluster.partition(&[A], &[C]);
    // The vote takes up to 4.25 s. Then come the running sync, a promise, a config and the write.
    let stall = cluster.time_write(client, X);
    assert!(stall < TIMEOUT, "{stall:?}");
    assert_eq!(cluster.count_epochs(VOLUME), epoch_count + 1);
}

#[test]
fn an_overloaded_disk_votes_against_a_controller_that_answers_but_never_commits() {
    run_scenario_with(build_options(), |cluster| {
        let client = cluster.attach_writer(F);
        overload_disk(cluster);
        check_takeover_from_stalled_controller(cluster, client);
    });
}

#[test]
fn a_replica_whose_syncs_outlast_its_lease_does_not_preempt_a_takeover() {
    run_scenario_with(build_options(), |cluster| {
        let client = cluster.attach_writer(F);
        overload_disk(cluster);
        let sync_delay = from_millis(1400);
        cluster.set_disk_conditions(B, DiskConditions { sync_delay, ..Default::default() });
        check_takeover_from_stalled_controller(cluster, client);
    });
}

#[test]
fn reads_are_not_hedged_while_every_member_is_equally_slow() {
    run_scenario_with(build_options(), |cluster| {
        let client = cluster.attach_writer(A);
        cluster.write(client, X);
        for node in [A, B, C] {
            let latency = from_millis(60);
            cluster.set_disk_conditions(node, DiskConditions { latency, ..Default::default() });
        }
        let mut count_hedges = || {
            (0..10).for_each(|_| _ = cluster.read(client, X));
            cluster.get_counters(A).reads_hedged
        };
        let hedge_count = count_hedges();
        assert!(hedge_count > 0, "the first slow read was not hedged");
        assert_eq!(count_hedges(), hedge_count);
    });
}
