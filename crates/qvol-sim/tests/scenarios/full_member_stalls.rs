//! Beside a full member, an entry waits only for the members that have accepted its write.

use std::time::Duration;

use crate::{cluster::*, full_disks::build_engine_options};

const QUEUE_BLOCK_COUNT: u64 = 128;

fn fill_disk(cluster: &mut Cluster, node: NodeIndex) {
    cluster.set_disk_conditions(node, DiskConditions { is_full: true, ..Default::default() });
    cluster.run_for(from_millis(5000));
}

/// Fills the disk of `node`, including the reserve of the takeovers.
fn exhaust_disk(cluster: &mut Cluster, node: NodeIndex) {
    fill_disk(cluster, node);
    let conditions =
        DiskConditions { is_full: true, lacks_map_reserve: true, ..Default::default() };
    cluster.set_disk_conditions(node, conditions);
}

/// The full A accepts the write to a part of Y, and forms its quorum with B. The full C lacks the block.
#[test]
fn a_controller_aborts_the_patch_that_only_one_of_two_full_members_accepted() {
    for access in [Access::Write, Access::Zero] {
        run_scenario_with(build_engine_options(), |cluster| {
            let client = cluster.attach_writer(A);
            exhaust_disk(cluster, C);
            let old_value = cluster.write(client, Y);
            cluster.run_for(from_millis(1000));
            fill_disk(cluster, A);
            let rule = cluster.intercept(Action::Drop, ANY, &[B], match_request!(Append { .. }));
            let write =
                cluster.submit(client, access, get_sectors(Y).start..get_sectors(Y).end - 1);
            cluster.wait_for_match(rule);
            cluster.cut_power(B);
            check_patch_is_aborted(cluster, write, old_value);
        });
    }
}

/// The patch passes its check while B has room, and gets its index after B has failed.
#[test]
fn a_controller_aborts_the_patch_whose_base_is_read_during_a_failure() {
    run_scenario_with(build_engine_options(), |cluster| {
        let client = cluster.attach_remote_writer();
        exhaust_disk(cluster, C);
        let old_value = cluster.write(client, Y);
        cluster.run_for(from_millis(1000));
        let rule = cluster.intercept(Action::Drop, ANY, ANY, match_request!(Query { .. }));
        let write =
            cluster.submit(client, Access::Write, get_sectors(Y).start..get_sectors(Y).end - 1);
        cluster.wait_for_match(rule);
        cluster.cut_power(B);
        cluster.run_for(from_millis(2500));
        cluster.remove_rules(&[rule]);
        check_patch_is_aborted(cluster, write, old_value);
    });
}

fn check_patch_is_aborted(cluster: &mut Cluster, write: RequestIndex, old_value: Value) {
    cluster.run_for(from_millis(3000));
    assert_eq!(cluster.read_via(D, Y), old_value);
    assert_eq!(cluster.wait_for_outcome(write), Outcome::Failed(IoError::NoSpace));
    cluster.restore_all();
    cluster.restart(C);
    assert_eq!(cluster.read_via(D, Y), old_value);
}

/// Each sync of B takes over 0.5 s, and another volume keeps it busy.
#[test]
fn new_data_goes_to_a_slow_disk_beside_a_full_one() {
    run_scenario_with(build_engine_options(), |cluster| {
        let client = cluster.attach_writer(A);
        cluster.write(client, X);
        let volume = cluster.create_volumes(16 * 4096, &[vec![B, D, E]])[0];
        let neighbor = cluster.add_client(D, volume);
        exhaust_disk(cluster, C);
        cluster.cut_power(E);
        cluster.set_workload(neighbor, Some(Workload { write_percent: 100, ..Default::default() }));
        let conditions = DiskConditions { sync_delay: from_millis(900), ..Default::default() };
        cluster.set_disk_conditions(B, conditions);
        cluster.run_for(TIMEOUT);
        let epoch_count = cluster.count_epochs(VOLUME);
        for block in 1..SCRATCH_BLOCK {
            let duration = cluster.time_write(client, block);
            assert!(duration < Duration::from_secs(5), "block {block} took {duration:?}");
        }
        assert_eq!(cluster.count_epochs(VOLUME), epoch_count);
        cluster.restore_all();
        cluster.restart(C);
        cluster.stop_workload(neighbor);
    });
}

/// Queues overlapping writes, so that one is in flight at a time, and takes A's `sync_delay`.
fn submit_deep_queue(
    cluster: &mut Cluster,
    client: ClientIndex,
    sync_delay: Duration,
) -> Vec<RequestIndex> {
    cluster.set_disk_conditions(A, DiskConditions { sync_delay, ..Default::default() });
    let sectors = |block| get_sectors(block).start..get_sectors(block + 1).end;
    (SCRATCH_BLOCK + 1..QUEUE_BLOCK_COUNT - 1)
        .map(|block| cluster.submit(client, Access::Write, sectors(block)))
        .collect()
}

/// `set_short` starts or ends a shortage. Each lasts `duration`, and the next follows before a deep queue
/// has drained.
fn check_repeated_shortages(
    cluster: &mut Cluster,
    client: ClientIndex,
    duration: Duration,
    set_short: impl Fn(&mut Cluster, bool),
) {
    submit_deep_queue(cluster, client, from_millis(50));
    let end_time = cluster.get_time() + 2 * TIMEOUT;
    while cluster.get_time() < end_time {
        for (is_short, duration) in [(true, duration), (false, duration / 10)] {
            set_short(cluster, is_short);
            cluster.run_for(duration);
        }
    }
    cluster.check_history();
    let wait = cluster.get_longest_stall();
    assert!(wait < TIMEOUT, "a write waits over 10 s: {wait:?}");
}

/// At each failure the controller aborts the entry in flight, so each shortage has a new controller.
#[test]
fn a_deep_queue_gets_no_new_timeout_at_each_failure_of_a_member() {
    let cluster = &mut Cluster::new(build_engine_options(), QUEUE_BLOCK_COUNT * 4096);
    let client = cluster.attach_writer(A);
    exhaust_disk(cluster, C);
    check_repeated_shortages(cluster, client, from_millis(4000), |cluster, is_short| {
        cluster.set_paused(B, is_short)
    });
}

#[test]
fn a_deep_queue_gets_no_new_timeout_each_time_a_disk_fills() {
    let cluster = &mut Cluster::new(build_options(), QUEUE_BLOCK_COUNT * 4096);
    let client = cluster.attach_writer(A);
    fill_disk(cluster, C);
    check_repeated_shortages(cluster, client, from_millis(4000), |cluster, is_full| {
        cluster.set_disk_conditions(B, DiskConditions { is_full, ..Default::default() })
    });
}

/// An expected failure: B never counts as absent. See `journal/bugs/deep-queues-wait-beside-full-host.md`.
#[test]
#[should_panic(expected = "a write waits over 10 s")]
fn a_deep_queue_is_answered_within_10_s_across_brief_failures_of_a_member() {
    let cluster = &mut Cluster::new(build_engine_options(), QUEUE_BLOCK_COUNT * 4096);
    let client = cluster.attach_writer(A);
    exhaust_disk(cluster, C);
    check_repeated_shortages(cluster, client, from_millis(600), |cluster, is_short| {
        cluster.set_paused(B, is_short)
    });
}

/// The write is older than its timeout when the full C returns, 3 s ahead of B.
#[test]
fn a_write_gets_the_whole_timeout_after_an_outage() {
    run_scenario_with(build_engine_options(), |cluster| {
        let client = cluster.attach_writer(A);
        fill_disk(cluster, C);
        [B, C].into_iter().for_each(|node| cluster.set_paused(node, true));
        cluster.run_for(from_millis(2000));
        let write = cluster.start_write(client, Y);
        cluster.check_blocked(write, TIMEOUT);
        cluster.set_paused(C, false);
        cluster.check_blocked(write, from_millis(3000));
        cluster.set_paused(B, false);
        cluster.finish_write(write);
    });
}

/// A deep queue makes the writes older than their timeout. Each of B's pauses ends within that timeout.
#[test]
fn old_writes_outlast_brief_shortages() {
    for pause_count in [1, 2] {
        let cluster = &mut Cluster::new(build_engine_options(), QUEUE_BLOCK_COUNT * 4096);
        let client = cluster.attach_writer(A);
        exhaust_disk(cluster, C);
        let writes = submit_deep_queue(cluster, client, from_millis(200));
        for _ in 0..pause_count {
            cluster.run_for(from_millis(6000));
            cluster.set_paused(B, true);
            cluster.run_for(from_millis(4000));
            cluster.set_paused(B, false);
        }
        cluster.run_for(3 * TIMEOUT);
        writes.into_iter().for_each(|write| _ = cluster.finish_write(write));
    }
}
