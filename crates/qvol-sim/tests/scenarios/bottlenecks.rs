//! A bulk writer beside one member whose link, disk or CPU is slow. See `journal/slow-members.md`.

use std::time::Duration;

use qvol_core::Settings;
use qvol_sim::from_micros;
use qvol_storage::{DeviceCosts, EngineOptions};

use crate::{cluster::*, guests::*};

const MIB: u64 = 1 << 20;
const SECOND: Duration = Duration::from_secs(1);
const MAX_WAIT: Duration = from_millis(100);
const BULK_WRITES: Load = Load::sequential(Access::Fill, MIB, 16);
/// 1 GiB or 26,000 small requests a second.
const DEVICE: DeviceCosts = DeviceCosts {
    request_time: from_micros(35),
    mebibyte_time: from_micros(977),
    punch_time: from_micros(500),
};
const FACTORS: [u32; 14] = [1, 2, 3, 4, 6, 7, 8, 12, 20, 40, 100, 300, 1000, 10_000];

/// Makes one resource of a node slower by a factor.
type Slowdown = fn(&mut Cluster, NodeIndex, u32);

fn slow_link(cluster: &mut Cluster, node: NodeIndex, factor: u32) {
    cluster.set_receive_slowdown(node, factor);
}

fn slow_disk_rate(cluster: &mut Cluster, node: NodeIndex, factor: u32) {
    let costs = DeviceCosts { mebibyte_time: DEVICE.mebibyte_time * factor, ..DEVICE };
    cluster.set_disk_conditions(node, DiskConditions { costs, ..Default::default() });
}

fn slow_disk_latency(cluster: &mut Cluster, node: NodeIndex, factor: u32) {
    let latency = from_micros(250) * factor;
    cluster
        .set_disk_conditions(node, DiskConditions { costs: DEVICE, latency, ..Default::default() });
}

fn slow_cpu(cluster: &mut Cluster, node: NodeIndex, factor: u32) {
    cluster.set_poll_time(node, Some(from_micros(250) * factor));
}

fn start_writer(settings: Settings) -> (Cluster, Vec<Guest>) {
    start_writers(settings, 1)
}

/// Returns a cluster whose writers on A have run for 100 ms.
fn start_writers(settings: Settings, writer_count: usize) -> (Cluster, Vec<Guest>) {
    let engine = EngineOptions { wal_bytes: 64 * MIB, ..EngineOptions::default() };
    let (storage, skips_entry_checks) = (StorageKind::Engine, true);
    let options = WorldOptions { settings, storage, engine, skips_entry_checks, ..build_options() };
    let mut cluster = Cluster::new(options, 4096);
    let mut guests = Guest::start_all(&mut cluster, 32 * MIB, &vec![A; writer_count]);
    cluster.list_hosts().for_each(|node| slow_disk_rate(&mut cluster, node, 1));
    guests.iter_mut().for_each(|guest| guest.load = Some(BULK_WRITES));
    run_guests(&mut cluster, &mut guests, from_millis(100));
    (cluster, guests)
}

fn measure_longest_wait(
    cluster: &mut Cluster,
    guests: &mut [Guest],
    duration: Duration,
) -> Duration {
    let period = run_guests(cluster, guests, duration);
    cluster.check_no_request_failed();
    guests.iter().flat_map(|guest| guest.list_latencies(cluster, &period)).max().unwrap()
}

/// A skipped member is resumed after 0.5 s, so each run covers the first skip and the next.
fn check_all_factors(slowdown: Slowdown, node: NodeIndex) {
    let results = FACTORS.map(|factor| {
        let (mut cluster, mut guests) = start_writer(Settings::default());
        slowdown(&mut cluster, node, factor);
        let wait = measure_longest_wait(&mut cluster, &mut guests, from_millis(800));
        (factor, wait, cluster.get_counters(A).members_skipped)
    });
    println!("factor, longest wait, skips: {results:.0?}");
    assert!(results.iter().all(|(_, wait, _)| *wait <= MAX_WAIT));
    assert_eq!(results[0].2, 0, "a healthy member was skipped");
}

#[test]
fn a_link_that_is_slow_by_any_factor_costs_at_most_100_ms() {
    check_all_factors(slow_link, C);
}

#[test]
fn a_disk_rate_that_is_low_by_any_factor_costs_at_most_100_ms() {
    check_all_factors(slow_disk_rate, C);
}

#[test]
fn a_disk_latency_that_is_high_by_any_factor_costs_at_most_100_ms() {
    check_all_factors(slow_disk_latency, B);
}

#[test]
fn a_cpu_that_is_slow_by_any_factor_costs_at_most_100_ms() {
    check_all_factors(slow_cpu, B);
}

/// Each writer has a quarter of the rate, so its 16 MiB take four times as long even without a fault.
#[test]
fn a_slow_link_costs_four_writers_at_most_400_ms() {
    let waits = [1, 4, 8, 20, 100, 1000].map(|factor| {
        let (mut cluster, mut guests) = start_writers(Settings::default(), 4);
        slow_link(&mut cluster, C, factor);
        (factor, measure_longest_wait(&mut cluster, &mut guests, 2 * SECOND))
    });
    println!("factor, longest wait: {waits:.0?}");
    assert!(waits.iter().all(|(_, wait)| *wait <= 4 * MAX_WAIT), "a write waits over 400 ms");
}

#[test]
fn equally_slow_members_are_not_skipped() {
    for slowdown in [slow_disk_rate, slow_disk_latency] as [Slowdown; 2] {
        for factor in [4, 12, 40] {
            let (mut cluster, mut guests) = start_writer(Settings::default());
            [A, B, C].into_iter().for_each(|node| slowdown(&mut cluster, node, factor));
            measure_longest_wait(&mut cluster, &mut guests, 3 * SECOND);
            assert_eq!(cluster.get_counters(A).members_skipped, 0, "factor {factor}");
        }
    }
}

#[test]
fn a_slow_member_is_not_skipped_while_another_is_down() {
    for slowdown in [slow_link, slow_disk_rate] as [Slowdown; 2] {
        let (mut cluster, mut guests) = start_writer(Settings::default());
        cluster.crash(B);
        cluster.run_for(2 * SECOND);
        let skip_count = cluster.get_counters(A).members_skipped;
        slowdown(&mut cluster, C, 20);
        let wait = measure_longest_wait(&mut cluster, &mut guests, 3 * SECOND);
        assert!(wait < SECOND, "{wait:?}");
        assert_eq!(cluster.get_counters(A).members_skipped, skip_count);
    }
}

/// C takes somewhat less than the guest writes, and its credit would cover seconds of that.
#[test]
fn a_slow_members_backlog_costs_under_a_second_when_another_member_dies() {
    for (slowdown, factor) in [(slow_link as Slowdown, 400), (slow_cpu, 200)] {
        let (mut cluster, mut guests) = start_writer(Settings::default());
        let load = Load { interval: from_millis(1), ..Load::random(Access::Fill, 4096, 64) };
        guests[0].load = Some(load);
        run_guests(&mut cluster, &mut guests, SECOND);
        slowdown(&mut cluster, C, factor);
        run_guests(&mut cluster, &mut guests, 8 * SECOND);
        cluster.crash(B);
        let wait = measure_longest_wait(&mut cluster, &mut guests, 4 * SECOND);
        println!("the longest wait is {wait:?}");
        assert!(wait < SECOND, "{wait:?}");
    }
}

#[test]
fn a_member_behind_a_slow_link_is_reported_and_replaced() {
    let settings = Settings { replace_delay: 8 * SECOND, ..Settings::default() };
    let (mut cluster, mut guests) = start_writer(settings);
    let volume = guests[0].volume;
    // 100 MiB/s, for a link that takes 30.
    guests[0].load = Some(Load { interval: from_millis(10), ..BULK_WRITES });
    slow_link(&mut cluster, C, 40);
    let wait = measure_longest_wait(&mut cluster, &mut guests, 7 * SECOND);
    assert!(wait <= MAX_WAIT, "{wait:?}");
    let status = cluster.get_volume_status(A, volume).unwrap();
    assert_eq!(Vec::from_iter(status.members.iter().map(|it| it.is_slow)), [false, false, true]);
    run_guests(&mut cluster, &mut guests, 3 * SECOND);
    guests[0].load = None;
    let node = cluster.get_node_id(C);
    cluster.run_until(TIMEOUT, |world| {
        world.get_config(volume).get_members().all(|it| it.node != node)
    });
    cluster.check_replicas_are_identical(volume);
}
