//! A host with many peers that is short of CPU sends fewer leases and heartbeats.

use crate::cluster::*;

const PEER_COUNT: usize = 18;

const FRONTEND: NodeIndex = PEER_COUNT + 2;

/// Returns a busy writer on `writer_node`, whose controller runs on A. Every poll of A takes 20 ms.
fn start_overloaded_cluster(writer_node: NodeIndex) -> (Cluster, ClientIndex) {
    let options = WorldOptions { host_count: PEER_COUNT + 2, ..build_options() };
    let mut cluster = Cluster::new(options, 16 * 4096);
    let placements = Vec::from_iter((D..PEER_COUNT).step_by(2).map(|node| vec![A, node, node + 1]));
    cluster.create_volumes(4096, &placements);
    cluster.set_preferred_controller(FRONTEND, A);
    let client = cluster.attach_writer(writer_node);
    cluster.wait_for_controller(A);
    cluster.set_workload(client, Some(Workload { unaligned_percent: 0, ..Workload::default() }));
    cluster.set_poll_time(A, Some(from_millis(20)));
    cluster.run_for(from_millis(3000));
    (cluster, client)
}

/// Returns the leases and the heartbeats that A sends to B in 8 s.
fn count_periodic_messages(cluster: &mut Cluster) -> [usize; 2] {
    let leases = cluster.intercept(Action::Watch, &[A], &[B], match_request!(Lease(_)));
    let is_heartbeat = |message: &Message| matches!(message, Message::Heartbeat(_));
    let heartbeats = cluster.intercept(Action::Watch, &[A], &[B], is_heartbeat);
    cluster.run_for(from_millis(8000));
    let counts = [leases, heartbeats].map(|rule| cluster.get_matches(rule).len());
    cluster.remove_all_rules();
    counts
}

#[test]
fn overloaded_host_sends_few_leases_and_heartbeats_until_it_has_cpu_again() {
    let (mut cluster, client) = start_overloaded_cluster(A);
    let epoch_count = cluster.count_epochs(VOLUME);
    let [lease_count, heartbeat_count] = count_periodic_messages(&mut cluster);
    assert!(lease_count <= 8 && heartbeat_count <= 3, "{lease_count}, {heartbeat_count}");
    cluster.restore_all();
    cluster.run_for(from_millis(12_000));
    let [lease_count, heartbeat_count] = count_periodic_messages(&mut cluster);
    assert!(lease_count >= 31 && heartbeat_count >= 7, "{lease_count}, {heartbeat_count}");
    assert_eq!(cluster.count_epochs(VOLUME), epoch_count);
    cluster.stop_workload(client);
    cluster.check_no_request_failed();
}

#[test]
fn overloaded_controller_that_loses_power_is_replaced() {
    let (mut cluster, client) = start_overloaded_cluster(FRONTEND);
    cluster.stop_workload(client);
    cluster.cut_power(A);
    let stall = cluster.time_write(client, X);
    assert!(stall < from_millis(250), "{stall:?}");
}

#[test]
fn overloaded_controller_with_idle_leases_that_loses_power_is_replaced() {
    let (mut cluster, client) = start_overloaded_cluster(A);
    cluster.stop_workload(client);
    let value = cluster.write(client, X);
    cluster.cut_power(A);
    let start_time = cluster.get_time();
    assert_eq!(cluster.read_via(D, X), value);
    let stall = cluster.get_time() - start_time;
    assert!(stall < from_millis(4000), "{stall:?}");
}

#[test]
fn overloaded_host_renews_the_leases_of_a_remote_client_in_every_round() {
    let (mut cluster, _) = start_overloaded_cluster(FRONTEND);
    let [lease_count, heartbeat_count] = count_periodic_messages(&mut cluster);
    assert!(lease_count >= 31 && heartbeat_count <= 3, "{lease_count}, {heartbeat_count}");
}

#[test]
fn overloaded_controller_notices_a_paused_member() {
    let (mut cluster, _) = start_overloaded_cluster(A);
    cluster.set_paused(C, true);
    cluster.run_for(from_millis(5000));
    let is_usual = match_request!(Lease(lease) if !lease.is_idle);
    let rule = cluster.intercept(Action::Watch, &[A], &[C], is_usual);
    cluster.run_for(from_millis(8000));
    assert!(cluster.get_matches(rule).len() >= 31, "{}", cluster.get_matches(rule).len());
}

#[test]
fn idle_leases_of_a_starved_controller_do_not_expire() {
    let mut cluster = Cluster::new(build_options(), 16 * 4096);
    cluster.run_for(from_millis(3000));
    let epoch_count = cluster.count_epochs(VOLUME);
    cluster.set_poll_time(A, Some(from_millis(600)));
    cluster.run_for(from_millis(30_000));
    assert_eq!(cluster.count_epochs(VOLUME), epoch_count);
}

/// A's pauses grow to 2 s and then repeat, with 0.3 to 3 s between them.
fn check_repeated_pauses_cause_no_takeover(mut cluster: Cluster) {
    let epoch_count = cluster.count_epochs(VOLUME);
    for step in 1..30 {
        cluster.set_paused(A, true);
        cluster.run_for(from_millis(250 * step.min(8)));
        cluster.set_paused(A, false);
        cluster.run_for(from_millis(if step < 8 { 500 } else { 300 + step * 1130 % 2700 }));
        assert_eq!(cluster.count_epochs(VOLUME), epoch_count, "after pause {step}");
    }
}

#[test]
fn repeated_pauses_of_a_controller_cause_no_takeover() {
    let mut cluster = Cluster::new(build_options(), 16 * 4096);
    cluster.attach_writer(A);
    // A client on another node rules out idle leases.
    cluster.connect(B);
    cluster.wait_for_controller(A);
    check_repeated_pauses_cause_no_takeover(cluster);
}

#[test]
fn repeated_pauses_of_an_idle_controller_cause_no_takeover() {
    let mut cluster = Cluster::new(build_options(), 16 * 4096);
    cluster.attach_writer(A);
    cluster.run_for(from_millis(3000));
    check_repeated_pauses_cause_no_takeover(cluster);
}

#[test]
fn controller_returns_to_a_pausing_host_once_its_pauses_end() {
    let mut cluster = Cluster::new(build_options(), 16 * 4096);
    cluster.attach_writer(A);
    cluster.connect(B);
    cluster.wait_for_controller(A);
    let first_count = cluster.count_epochs(VOLUME);
    for step in 0..20 {
        cluster.set_paused(A, true);
        cluster.run_for(from_millis(2000));
        cluster.set_paused(A, false);
        cluster.run_for(from_millis(300 + step * 530 % 1200));
    }
    // Only the second pause is measured by the successor.
    let takeover_count = cluster.count_epochs(VOLUME) - first_count;
    assert!(takeover_count <= 3, "{takeover_count} takeovers");
    cluster.run_for(from_millis(6000));
    assert_eq!(cluster.count_epochs(VOLUME) - first_count, takeover_count + 1);
    cluster.wait_for_controller(A);
}

#[test]
fn a_host_that_keeps_pausing_declines_its_controller() {
    for (node, pause, interval) in
        [(A, 3500, 900), (A, 2000, 5500), (D, 2000, 900), (F, 2000, 3000)]
    {
        let mut cluster = Cluster::new(build_options(), 16 * 4096);
        cluster.set_preferred_controller(F, F);
        let client = cluster.attach_writer(node);
        cluster.wait_for_controller(node);
        cluster.set_workload(
            client,
            Some(Workload { max_think_time: from_millis(200), ..Workload::default() }),
        );
        let first_count = cluster.count_epochs(VOLUME);
        for _ in 0..15 {
            cluster.set_paused(node, true);
            cluster.run_for(from_millis(pause));
            cluster.set_paused(node, false);
            cluster.run_for(from_millis(interval));
        }
        // The first pause shows no pattern, so the controller returns once.
        let takeover_count = cluster.count_epochs(VOLUME) - first_count;
        assert!(takeover_count <= 3, "n{node}: {takeover_count} takeovers");
        cluster.run_until(TIMEOUT, |world| world.get_controller(VOLUME) == node);
    }
}

#[test]
fn idle_host_with_many_peers_leaves_out_every_second_heartbeat() {
    let host_count = 37;
    let mut options = WorldOptions { host_count, ..build_options() };
    options.settings.replace_delay = from_millis(60_000);
    let mut cluster = Cluster::new(options, 16 * 4096);
    let placements = Vec::from_iter((D..host_count).step_by(2).map(|it| vec![A, it, it + 1]));
    cluster.create_volumes(4096, &placements);
    cluster.run_for(from_millis(10_000));
    let is_heartbeat = |message: &Message| matches!(message, Message::Heartbeat(_));
    let rule = cluster.intercept(Action::Watch, &[A], &[B], is_heartbeat);
    cluster.run_for(from_millis(16_000));
    // The flag extends the receiver's timeout by the heartbeat that is left out.
    let has_flag =
        |message: &Message| matches!(message, Message::Heartbeat(it) if it.may_skip_next);
    let flags = Vec::from_iter(cluster.get_matches(rule).iter().map(|it| has_flag(&it.message)));
    assert_eq!(flags, [true; 4]);
}

#[test]
fn starved_members_keep_waiting_for_the_last_controllers_host_after_a_restart() {
    let options = WorldOptions { host_count: PEER_COUNT + 2, ..build_options() };
    let mut cluster = Cluster::new(options, 16 * 4096);
    cluster.create_volumes(4096, &Vec::from_iter((E..PEER_COUNT + 2).map(|it| vec![A, B, it])));
    let client = cluster.attach_writer(D);
    let value = cluster.write(client, X);
    [A, B, C, D].into_iter().for_each(|node| cluster.cut_power(node));
    let epoch_count = cluster.count_epochs(VOLUME);
    for node in [A, B] {
        cluster.start_node(node);
        cluster.set_poll_time(node, Some(from_millis(200)));
    }
    cluster.run_for(from_millis(20_000));
    assert_eq!(cluster.count_epochs(VOLUME), epoch_count);
    // A client on another host ends the wait.
    assert_eq!(cluster.read_via(E, X), value);
}
