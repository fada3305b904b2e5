//! When a member with a full window is skipped. See `journal/backpressure.md`.

use std::time::Duration;

use qvol_sim::SECTOR_SIZE;

use crate::cluster::*;

const VOLUME_BYTES: u64 = 256 << 20;
const REQUEST_BYTES: u64 = 1 << 20;
/// Twice the window, so that the frontend always has a write for the controller.
const QUEUE_DEPTH: usize = 16;

#[derive(Debug)]
struct FillResult {
    duration: Duration,
    /// The longest time between two completions.
    max_gap: Duration,
    skip_count: u64,
}

fn set_latency(cluster: &mut Cluster, node: NodeIndex, latency: Duration) {
    cluster.set_disk_conditions(node, DiskConditions { latency, ..Default::default() });
}

/// Fills the volume as fast as A and B, whose syncs take `quorum_latency` or up to twice that, allow.
fn fill_volume(quorum_latency: Duration, disturb_member: impl Fn(&mut Cluster)) -> FillResult {
    let options = WorldOptions { skips_entry_checks: true, ..build_options() };
    let mut cluster = Cluster::new(options, VOLUME_BYTES);
    cluster.link_conditions.bytes_per_second = 100 << 30;
    let client = cluster.attach_writer(A);
    [A, B, C].into_iter().for_each(|node| set_latency(&mut cluster, node, quorum_latency));
    disturb_member(&mut cluster);

    let start_time = cluster.get_time();
    let mut times = vec![start_time];
    let sector_count = REQUEST_BYTES / SECTOR_SIZE;
    for start in (0..VOLUME_BYTES / SECTOR_SIZE).step_by(sector_count as usize) {
        cluster.submit(client, Access::Fill, start..start + sector_count);
        cluster.run_until(TIMEOUT, |world| world.get_pending_count(client) < QUEUE_DEPTH);
        times.push(cluster.get_time());
    }
    cluster.stop_workload(client);
    cluster.check_no_request_failed();
    FillResult {
        duration: cluster.get_time() - start_time,
        max_gap: times.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap(),
        skip_count: cluster.get_counters(A).members_skipped,
    }
}

#[test]
fn a_frozen_member_is_skipped_within_100_ms_of_filling_its_window() {
    let result = fill_volume(from_millis(1), |cluster| cluster.set_paused(C, true));
    assert!(result.skip_count == 1 && result.max_gap <= from_millis(100), "{result:?}");
}

#[test]
fn a_member_that_froze_long_before_its_window_fills_costs_one_tick() {
    let mut cluster = Cluster::new(build_options(), 1 << 20);
    let client = cluster.attach_writer(A);
    cluster.set_paused(C, true);
    // At most 50 MiB/s, so the window fills after 160 ms or more.
    while cluster.get_counters(A).members_skipped == 0 {
        let start_time = cluster.get_time();
        cluster.submit(client, Access::Fill, 0..(256 << 10) / SECTOR_SIZE);
        cluster.run_until(TIMEOUT, |world| world.get_pending_count(client) == 0);
        let stall = cluster.get_time() - start_time;
        assert!(stall < from_millis(15), "{stall:?}");
        cluster.run_for(from_millis(5));
    }
}

#[test]
fn a_slow_member_that_keeps_acknowledging_does_not_set_the_rate() {
    let healthy = fill_volume(from_millis(1), |_| {});
    let result = fill_volume(from_millis(1), |cluster| set_latency(cluster, C, from_millis(15)));
    assert!(
        result.skip_count > 0 && result.duration < healthy.duration * 2 + from_millis(100),
        "{result:?}, {healthy:?}"
    );
}

#[test]
fn a_slightly_slower_member_slows_the_writes_and_is_not_skipped() {
    let healthy = fill_volume(from_millis(10), |_| {});
    let result = fill_volume(from_millis(10), |cluster| set_latency(cluster, C, from_millis(25)));
    assert!(
        result.skip_count == 0 && result.duration > healthy.duration * 11 / 10,
        "{result:?}, {healthy:?}"
    );
}

fn build_large_writes() -> Workload {
    Workload {
        queue_depth: 8,
        write_percent: 100,
        sparse_percent: 0,
        unaligned_percent: 0,
        large_percent: 100,
        ..Workload::default()
    }
}

/// Stalls a member's disk under about 300 MiB/s of writes, and returns how often it was skipped.
fn count_skips_under_large_writes(cluster: &mut Cluster, stall_duration: Duration) -> u64 {
    let client = cluster.attach_writer(A);
    cluster.set_workload(client, Some(build_large_writes()));
    cluster.set_disk_stalled(C, true);
    cluster.run_for(stall_duration);
    cluster.set_disk_stalled(C, false);
    cluster.run_for(from_millis(50));
    cluster.stop_workload(client);
    cluster.check_no_request_failed();
    assert!(cluster.get_longest_stall() <= from_millis(100), "{:?}", cluster.get_longest_stall());
    cluster.get_counters(A).members_skipped
}

#[test]
fn a_member_is_skipped_after_a_long_pause_but_not_after_a_short_one() {
    for (stall_millis, expected_count) in [(105, 0), (250, 1)] {
        let mut cluster = Cluster::new(build_options(), 1 << 20);
        let count = count_skips_under_large_writes(&mut cluster, from_millis(stall_millis));
        assert_eq!(count, expected_count, "a stall of {stall_millis} ms");
    }
}

/// Each volume gets one in twelve of C's acknowledgements, so its quorum is idle most of the time.
#[test]
fn a_member_that_many_volumes_saturate_together_is_not_skipped() {
    let options = WorldOptions { skips_entry_checks: true, ..build_options() };
    let mut cluster = Cluster::new(options, 16 << 20);
    cluster.create_volumes(16 << 20, &vec![vec![A, B, C]; 11]);
    cluster.link_conditions.bytes_per_second = 100 << 30;
    [A, B, C].into_iter().for_each(|node| set_latency(&mut cluster, node, from_millis(1) / 2));
    let clients =
        Vec::from_iter(cluster.list_volumes().map(|volume| cluster.add_client(A, volume)));
    for client in &clients {
        cluster.write(*client, X);
    }
    // 400 MiB/s, or about one entry for each commit latency.
    cluster.set_receive_slowdown(C, 256);
    let workload =
        Workload { max_think_time: Duration::ZERO, hot_block_count: 4000, ..build_large_writes() };
    clients.iter().for_each(|client| cluster.set_workload(*client, Some(workload.clone())));
    cluster.run_for(from_millis(1000));
    let written_sectors = cluster.list_requests().iter().map(|request| &request.sectors);
    let sector_count: u64 = written_sectors.map(|sectors| sectors.end - sectors.start).sum();
    assert_eq!(cluster.get_counters(A).members_skipped, 0);
    // C's rate, and what its windows and the clients' queues hold.
    let written_mebibytes = (sector_count * SECTOR_SIZE) >> 20;
    assert!((400..700).contains(&written_mebibytes), "{written_mebibytes} MiB were written");
    cluster.check_no_request_failed();
}
