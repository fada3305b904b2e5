//! The copy of a write that the quorum does not need.

use crate::cluster::*;

/// Returns a writer on A whose last probe has found C to be the slowest member.
fn defer_to_c(cluster: &mut Cluster) -> ClientIndex {
    let client = cluster.attach_writer(A);
    let latency = from_millis(1);
    cluster.set_disk_conditions(C, DiskConditions { latency, ..Default::default() });
    let latency = latency / 100;
    cluster.set_disk_conditions(A, DiskConditions { latency, ..Default::default() });
    cluster.run_for(from_millis(300));
    cluster.write(client, X);
    client
}

fn build_cluster() -> Cluster {
    Cluster::new(build_options(), 16 * 4096)
}

#[test]
fn the_slowest_member_gets_its_entries_after_the_delay_and_needs_no_resync() {
    let mut cluster = build_cluster();
    let client = defer_to_c(&mut cluster);
    let appends = cluster.intercept(Action::Watch, &[A], &[C], match_request!(Append { .. }));
    let scans = cluster.intercept(Action::Watch, ANY, ANY, match_request!(Scan { .. }));
    for block in [X, Y, Z] {
        cluster.write(client, block);
    }
    assert_eq!(cluster.get_matches(appends).len(), 0);

    cluster.wait_for_third_copies();
    assert_eq!(cluster.get_matches(appends).len(), 3);
    cluster.run_for(from_millis(2000));
    cluster.check_replicas_are_identical(VOLUME);
    assert_eq!(cluster.get_matches(scans).len(), 0);
}

#[test]
fn a_full_batch_leaves_before_the_delay() {
    let mut cluster = build_cluster();
    let client = defer_to_c(&mut cluster);
    let appends = cluster.intercept(Action::Watch, &[A], &[C], match_request!(Append { .. }));
    let start_time = cluster.get_time();
    (0..16).for_each(|block| _ = cluster.write(client, block));
    assert!(cluster.get_time() - start_time < cluster.third_copy_delay);
    assert_eq!(cluster.get_matches(appends).len(), 16);
}

#[test]
fn a_late_commit_is_hedged_once() {
    let mut cluster = build_cluster();
    let client = defer_to_c(&mut cluster);
    cluster.set_paused(B, true);
    for _ in 0..10 {
        assert!(cluster.time_write(client, Y) < from_millis(6));
    }
    assert_eq!(cluster.get_counters(A).writes_hedged, 1);
}

#[test]
fn a_commit_needs_no_hedge_whether_the_local_disk_or_the_peer_is_faster() {
    for (fast_node, slow_node) in [(A, B), (B, A)] {
        let options = WorldOptions { storage: StorageKind::Engine, ..build_options() };
        let mut cluster = Cluster::new(options, 16 * 4096);
        let client = defer_to_c(&mut cluster);
        let tenth_millisecond = from_millis(1) / 10;
        for (node, latency) in [(fast_node, tenth_millisecond), (slow_node, tenth_millisecond * 6)]
        {
            cluster.set_disk_conditions(node, DiskConditions { latency, ..Default::default() });
        }
        let appends = cluster.intercept(Action::Watch, &[A], &[C], match_request!(Append { .. }));
        for _ in 0..10 {
            assert!(cluster.time_write(client, Y) < from_millis(2));
        }
        assert_eq!(cluster.get_matches(appends).len(), 0);
    }
}

#[test]
fn a_write_survives_its_controller_before_its_third_copy_is_sent() {
    let mut cluster = build_cluster();
    let client = defer_to_c(&mut cluster);
    let appends = cluster.intercept(Action::Watch, &[A], &[C], match_request!(Append { .. }));
    let value = cluster.write(client, Y);
    cluster.cut_power(A);
    assert_eq!(cluster.get_matches(appends).len(), 0);
    assert_eq!(cluster.read_via(C, Y), value);

    cluster.run_for(from_millis(2000));
    assert!(!cluster.is_stale(C));
}

#[test]
fn an_orderly_shutdown_sends_the_batch() {
    let mut cluster = build_cluster();
    let client = defer_to_c(&mut cluster);
    let appends = cluster.intercept(Action::Watch, &[A], &[C], match_request!(Append { .. }));
    let start_time = cluster.get_time();
    cluster.write(client, Y);
    assert_eq!(cluster.get_matches(appends).len(), 0);
    cluster.shut_down(A);
    cluster.run_for(from_millis(1));
    assert!(cluster.get_time() - start_time < cluster.third_copy_delay);
    assert_eq!(cluster.get_matches(appends).len(), 1);
}
