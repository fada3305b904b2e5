//! What the other volumes of its hosts can cost a guest. See `docs/flow-control.md`.

use std::{ops::Range, time::Duration};

use qvol_core::{CommandAction, CommandOutcome, HostCall, LimitsChange, Reply};
use qvol_sim::from_micros;
use qvol_storage::{DeviceCosts, EngineOptions};

use crate::{cluster::*, guests::*};

const KIB: u64 = 1 << 10;
const MIB: u64 = 1 << 20;
const VOLUME_BYTES: u64 = 16 * MIB;
/// 1 GiB or 26,000 small requests a second, as the disk of `docs/performance.md`.
const DEVICE: DeviceCosts = DeviceCosts {
    request_time: from_micros(35),
    mebibyte_time: from_micros(977),
    punch_time: from_micros(500),
};
/// A light commit takes that disk up to 0.5 ms.
const DEVICE_LATENCY: Duration = from_micros(250);
/// A light commit takes up to 0.2 ms.
const SHORT_LATENCY: Duration = from_micros(100);
const LIGHT_WRITES: Load =
    Load { interval: from_millis(10), ..Load::random(Access::Write, 4 * KIB, 1) };
const LIGHT_READS: Load = Load { access: Access::Read, ..LIGHT_WRITES };
const LARGE_WRITES: Load = Load::sequential(Access::Fill, MIB, 16);
const SMALL_WRITES: Load = Load::random(Access::Fill, 4 * KIB, 1);
const DEEP_WRITES: Load = Load::random(Access::Fill, 4 * KIB, 256);
const LARGE_READS: Load = Load::sequential(Access::Read, MIB, 16);
const SECOND: Duration = from_millis(1000);
/// One of each kind is on a host without a replica.
const LIGHT_NODES: [NodeIndex; 4] = [A, B, D, A];
const HEAVY_NODES: [NodeIndex; 4] = [A, B, D, B];

fn start_cluster(host_count: usize, wal_bytes: u64) -> Cluster {
    start_seeded_cluster(host_count, wal_bytes, 0)
}

fn start_seeded_cluster(host_count: usize, wal_bytes: u64, seed: u64) -> Cluster {
    Cluster::new(WorldOptions { seed, ..build_engine_options(host_count, wal_bytes) }, 64 * KIB)
}

fn build_engine_options(host_count: usize, wal_bytes: u64) -> WorldOptions {
    // A block cache would spare the device all reads of such small volumes.
    let engine = EngineOptions { wal_bytes, block_cache_bytes: 0, ..EngineOptions::default() };
    let (storage, skips_entry_checks) = (StorageKind::Engine, true);
    WorldOptions { host_count, storage, engine, skips_entry_checks, ..build_options() }
}

pub fn set_costs(cluster: &mut Cluster, nodes: &[NodeIndex], costs: DeviceCosts) {
    for node in nodes {
        cluster.set_disk_conditions(
            *node,
            DiskConditions { costs, latency: DEVICE_LATENCY, ..Default::default() },
        );
    }
}

/// Returns the takeovers, skips and resyncs of all running hosts.
pub fn count_reactions(cluster: &mut Cluster) -> [u64; 3] {
    let mut counts = [0; 3];
    for node in cluster.list_hosts() {
        let counters = cluster.get_counters(node);
        counts[0] += counters.takeovers;
        counts[1] += counters.members_skipped;
        counts[2] += counters.resyncs_completed + counters.resync_bytes_received;
    }
    counts
}

/// Light guests, and heavy ones on filled volumes, all with their replicas on A, B and C.
struct Neighbors {
    cluster: Cluster,
    /// The light ones come first. The last of them reads.
    guests: Vec<Guest>,
    quiet_p99: Duration,
    /// How far the p99 may exceed twice `quiet_p99`.
    p99_margin: Duration,
}

impl Neighbors {
    fn start() -> Self {
        Self::start_on(DEVICE, DEVICE_LATENCY, 0)
    }

    fn start_on(costs: DeviceCosts, latency: Duration, seed: u64) -> Self {
        let mut cluster = start_seeded_cluster(5, 32 * MIB, seed);
        let nodes = [LIGHT_NODES, HEAVY_NODES].concat();
        let mut guests = Guest::start_all(&mut cluster, VOLUME_BYTES, &nodes);
        guests[LIGHT_NODES.len() - 1..].iter().for_each(|guest| guest.fill_volume(&mut cluster));
        cluster.run_for(5 * SECOND);
        for node in [A, B, C] {
            cluster
                .set_disk_conditions(node, DiskConditions { costs, latency, ..Default::default() });
        }
        for (guest, load) in guests.iter_mut().zip([LIGHT_WRITES; 3].iter().chain([&LIGHT_READS])) {
            guest.load = Some(*load);
            cluster.run_for(from_micros(2500));
        }
        let mut neighbors =
            Self { cluster, guests, quiet_p99: Duration::ZERO, p99_margin: from_millis(2) };
        let period = neighbors.run_for(SECOND);
        neighbors.quiet_p99 = neighbors.measure_light_guests(&period).0;
        neighbors
    }

    fn set_loads(&mut self, loads: [Option<Load>; 4]) {
        let heavy_guests = self.guests[LIGHT_NODES.len()..].iter_mut();
        heavy_guests.zip(loads).for_each(|(guest, load)| guest.load = load);
    }

    fn run_for(&mut self, duration: Duration) -> Range<Duration> {
        run_guests(&mut self.cluster, &mut self.guests, duration)
    }

    /// Returns the p99 and the highest latency.
    fn measure_light_guests(&self, period: &Range<Duration>) -> (Duration, Duration) {
        let light_guests = self.guests[..LIGHT_NODES.len()].iter();
        let mut latencies = Vec::from_iter(
            light_guests.flat_map(|guest| guest.list_latencies(&self.cluster, period)),
        );
        latencies.sort();
        (latencies[latencies.len() * 99 / 100], latencies[latencies.len() - 1])
    }

    fn list_heavy_rates(&self, period: &Range<Duration>) -> Vec<f64> {
        let heavy_guests = self.guests[LIGHT_NODES.len()..].iter();
        heavy_guests.map(|guest| guest.measure_rate(&self.cluster, period)).collect()
    }

    #[track_caller]
    fn check_light_guests(&self, period: &Range<Duration>) {
        let (p99, max_latency) = self.measure_light_guests(period);
        let (quiet_p99, rates) = (self.quiet_p99, self.list_heavy_rates(period));
        let summary = format!(
            "p99 {p99:?}, quiet {quiet_p99:?}, longest {max_latency:?}, beside {rates:.1?} MiB/s"
        );
        println!("{summary}");
        self.cluster.check_no_request_failed();
        assert!(max_latency < from_millis(100), "{summary}");
        assert!(p99 <= 2 * quiet_p99 + self.p99_margin, "the p99 misses its target: {summary}");
    }

    /// Checks the light guests, and that the load alone causes no takeover, skip or resync. Returns
    /// the heavy guests' rates.
    #[track_caller]
    fn check_beside(&mut self, loads: [Load; 4]) -> Vec<f64> {
        let reaction_counts = count_reactions(&mut self.cluster);
        self.set_loads(loads.map(Some));
        let period = self.run_for(SECOND * 3 / 2);
        self.check_light_guests(&period);
        assert_eq!(count_reactions(&mut self.cluster), reaction_counts);
        self.list_heavy_rates(&(period.start + SECOND / 4..period.end))
    }
}

/// Checks that each rate is within 20% of the mean, and that they sum to `min_total` MiB/s.
#[track_caller]
fn check_shares(rates: &[f64], min_total: f64) {
    let total: f64 = rates.iter().sum();
    let is_fair = |rate: &f64| (0.8..=1.2).contains(&(rate * rates.len() as f64 / total));
    assert!(total >= min_total && rates.iter().all(is_fair), "{rates:.1?} MiB/s");
}

#[test]
fn light_guests_are_isolated_from_large_writes() {
    check_shares(&Neighbors::start().check_beside([LARGE_WRITES; 4]), 650.0);
}

#[test]
fn light_guests_are_isolated_from_deep_queues() {
    check_shares(&Neighbors::start().check_beside([DEEP_WRITES; 4]), 50.0);
}

#[test]
fn light_guests_are_isolated_from_large_reads() {
    let rates = Neighbors::start().check_beside([LARGE_READS; 4]);
    assert!(rates.iter().sum::<f64>() >= 1600.0, "{rates:.1?} MiB/s");
}

#[test]
fn light_guests_are_isolated_from_discard_storms() {
    let discards =
        Load { stride_bytes: Some(16 * KIB), ..Load::sequential(Access::Zero, 8 * KIB, 16) };
    Neighbors::start().check_beside([discards, discards, DEEP_WRITES, LARGE_WRITES]);
}

#[test]
fn light_guests_are_isolated_from_zeroing() {
    let zeroing = Load::sequential(Access::Zero, VOLUME_BYTES, 1);
    Neighbors::start().check_beside([zeroing, zeroing, zeroing, LARGE_WRITES]);
}

#[test]
fn light_guests_are_isolated_from_large_writes_that_fill_a_link() {
    let mut neighbors = Neighbors::start();
    neighbors.cluster.link_conditions.bytes_per_second = 500 * MIB;
    neighbors.check_beside([LARGE_WRITES; 4]);
}

/// Bounds the miss of the next test, and makes the checks that its panic skips.
#[test]
fn p99_stays_near_its_target_on_a_disk_with_short_commits() {
    for seed in 0..8 {
        let mut neighbors = Neighbors::start_on(DEVICE, SHORT_LATENCY, seed);
        neighbors.p99_margin += from_micros(100);
        neighbors.check_beside([LARGE_WRITES; 4]);
    }
}

/// Rare timings miss the target. See `journal/bugs/slow-device-misses-isolation-target.md`.
#[test]
fn light_guests_are_isolated_from_large_writes_on_a_disk_with_short_commits() {
    for seed in 0..32 {
        Neighbors::start_on(DEVICE, SHORT_LATENCY, seed).check_beside([LARGE_WRITES; 4]);
    }
}

/// An expected failure. See `journal/bugs/slow-device-misses-isolation-target.md`.
#[test]
#[should_panic(expected = "the p99 misses its target")]
fn light_guests_are_isolated_from_large_writes_on_a_disk_of_300_mib_per_second() {
    let costs = DeviceCosts { mebibyte_time: SECOND / 300, ..DEVICE };
    Neighbors::start_on(costs, SHORT_LATENCY, 0).check_beside([LARGE_WRITES; 4]);
}

#[test]
fn light_guests_are_isolated_while_a_host_fails_and_resyncs() {
    let mut neighbors = Neighbors::start();
    neighbors.set_loads([LARGE_WRITES, LARGE_WRITES, DEEP_WRITES, LARGE_READS].map(Some));
    let start = neighbors.run_for(SECOND / 4).start;
    neighbors.cluster.cut_power(C);
    // The large writers overwrite a random share of what C misses. Nobody overwrites these 5 MiB.
    let reader = neighbors.guests.last().unwrap().client;
    for index in 0..5 {
        neighbors.cluster.submit(reader, Access::Fill, index * 2048..(index + 1) * 2048);
    }
    neighbors.run_for(SECOND / 2);
    neighbors.cluster.start_node(C);
    let end = neighbors.run_for(SECOND * 3 / 2).end;
    neighbors.check_light_guests(&(start..end));
    assert!(neighbors.cluster.get_counters(C).resyncs_completed >= 2);
    // The other controllers skip C only after `failure_timeout`, and their resyncs follow that.
    let end = neighbors.run_for(SECOND).end;
    neighbors.check_light_guests(&(start..end));
    assert!(neighbors.cluster.get_counters(C).resync_bytes_received > 4 * MIB);
}

#[test]
fn light_guests_are_isolated_from_scrubs() {
    let mut neighbors = Neighbors::start();
    for guest in &neighbors.guests {
        let volume = neighbors.cluster.get_volume(guest.volume).id;
        for node in [A, B, C] {
            neighbors.cluster.call_host(node, HostCall::StartScrub(volume)).unwrap();
        }
    }
    let period = neighbors.run_for(SECOND);
    neighbors.check_light_guests(&period);
    assert!(neighbors.cluster.get_counters(A).scrubbed_bytes > 16 * MIB);
}

#[test]
fn a_shallow_queue_gets_the_same_share_as_deep_ones() {
    let shallow_writes = Load { queue_depth: 3, ..LARGE_WRITES };
    let mut neighbors = Neighbors::start();
    let rates = neighbors.check_beside([shallow_writes, LARGE_WRITES, LARGE_WRITES, LARGE_WRITES]);
    check_shares(&rates, 650.0);
}

/// Starts 45 guests of `load`, on the hosts of `nodes` in turn.
fn start_crowd(
    cluster: &mut Cluster,
    size_bytes: u64,
    nodes: &[NodeIndex],
    load: Load,
) -> Vec<Guest> {
    let nodes = Vec::from_iter(nodes.iter().copied().cycle().take(45));
    let mut guests = Guest::start_all(cluster, size_bytes, &nodes);
    guests.iter_mut().for_each(|guest| guest.load = Some(load));
    guests
}

fn find_longest_wait(cluster: &Cluster, guests: &[Guest], period: &Range<Duration>) -> Duration {
    guests.iter().flat_map(|guest| guest.list_latencies(cluster, period)).max().unwrap()
}

/// C is the bottleneck of every volume, as when it also serves other hosts' guests.
#[test]
fn overload_alone_causes_no_takeover_skip_or_resync() {
    let mut cluster = start_cluster(5, 32 * MIB);
    let mut guests = start_crowd(&mut cluster, VOLUME_BYTES, &[A, B, C], LARGE_WRITES);
    let get_costs = |millis| DeviceCosts { mebibyte_time: from_millis(millis), ..DEVICE };
    set_costs(&mut cluster, &[A, B], get_costs(8));
    set_costs(&mut cluster, &[C], get_costs(16));
    let reaction_counts = count_reactions(&mut cluster);
    run_guests(&mut cluster, &mut guests, 5 * SECOND);
    assert_eq!(count_reactions(&mut cluster), reaction_counts);
    cluster.check_no_request_failed();
}

/// C is dead with no host to replace it, and B takes 100 operations a second. Returns the longest
/// wait of a guest for each of `loads`.
fn measure_slow_majority_waits(
    wal_bytes: u64,
    loads: &[Load],
    duration: Duration,
    is_restarting: bool,
) -> Vec<Duration> {
    let mut cluster = start_cluster(3, wal_bytes);
    let mut guests = Guest::start_all(&mut cluster, 64 * MIB, &vec![A; loads.len()]);
    guests.iter_mut().zip(loads).for_each(|(guest, load)| guest.load = Some(*load));
    cluster.cut_power(C);
    let operation_time = from_millis(10);
    cluster.set_disk_conditions(B, DiskConditions { operation_time, ..Default::default() });
    let start = run_guests(&mut cluster, &mut guests, duration / 2).start;
    if is_restarting {
        cluster.restart(B);
    }
    let end = run_guests(&mut cluster, &mut guests, duration / 2).end;
    cluster.check_no_request_failed();
    guests.chunks(1).map(|guest| find_longest_wait(&cluster, guest, &(start..end))).collect()
}

/// Returns the longest wait of 45 small writers in 90 s.
fn measure_slow_majority(queue_depth: usize, is_restarting: bool) -> Duration {
    let (wal_bytes, loads) =
        (EngineOptions::default().wal_bytes, [Load { queue_depth, ..SMALL_WRITES }; 45]);
    let waits = measure_slow_majority_waits(wal_bytes, &loads, 90 * SECOND, is_restarting);
    let longest_wait = waits.into_iter().max().unwrap();
    println!("the longest wait is {longest_wait:?}");
    longest_wait
}

#[test]
fn a_slow_majority_serves_45_volumes_at_depth_16_within_10_s_across_a_restart() {
    assert!(measure_slow_majority(16, true) < 10 * SECOND);
}

/// An expected failure, but only between 10 and 30 s. See `journal/bugs/large-writes-wait-for-slow-disk.md`.
#[test]
#[should_panic(expected = "a write waits over 10 s")]
fn a_slow_majority_serves_45_volumes_at_depth_128_within_10_s() {
    let longest_wait = measure_slow_majority(128, false);
    assert!(longest_wait < 30 * SECOND, "{longest_wait:?}");
    assert!(longest_wait < 10 * SECOND, "a write waits over 10 s: {longest_wait:?}");
}

#[test]
fn a_slow_majority_with_a_full_wal_serves_45_volumes_at_depth_1_within_10_s_across_a_restart() {
    let waits = measure_slow_majority_waits(16 * MIB, &[SMALL_WRITES; 45], 60 * SECOND, true);
    assert!(waits.iter().all(|wait| *wait < 10 * SECOND), "{waits:?}");
}

#[test]
fn a_slow_majority_with_a_full_wal_serves_45_volumes_at_depth_16_within_10_s() {
    let loads = [Load { queue_depth: 16, ..SMALL_WRITES }; 45];
    let waits = measure_slow_majority_waits(16 * MIB, &loads, 60 * SECOND, false);
    assert!(waits.iter().all(|wait| *wait < 10 * SECOND), "a write waits over 10 s: {waits:?}");
}

/// As [`measure_slow_majority_waits`], for 8 filled volumes. Returns the longest wait.
fn measure_slow_overwrites(
    size_bytes: u64,
    queue_depth: usize,
    min_append_rate: u64,
    duration: Duration,
) -> Duration {
    let mut options = build_engine_options(3, EngineOptions::default().wal_bytes);
    options.engine.min_append_rate = min_append_rate;
    let mut cluster = Cluster::new(options, 64 * KIB);
    let mut guests = Guest::start_all(&mut cluster, size_bytes, &[A; 8]);
    guests.iter().for_each(|guest| guest.fill_volume(&mut cluster));
    cluster.run_for(5 * SECOND);
    guests.iter_mut().for_each(|guest| guest.load = Some(Load { queue_depth, ..SMALL_WRITES }));
    cluster.cut_power(C);
    let operation_time = from_millis(10);
    cluster.set_disk_conditions(B, DiskConditions { operation_time, ..Default::default() });
    let period = run_guests(&mut cluster, &mut guests, duration);
    cluster.check_no_request_failed();
    let longest_wait = find_longest_wait(&cluster, &guests, &period);
    println!("the longest wait is {longest_wait:?}");
    longest_wait
}

/// As for scattered writes to large volumes, each block takes the write-back one operation.
#[test]
fn a_slow_majority_serves_overwrites_in_place_within_10_s_during_a_long_write_back() {
    assert!(measure_slow_overwrites(64 * MIB, 16, u64::MAX, 330 * SECOND) < 10 * SECOND);
}

/// In place, the queues alone would take the disk 10 s. After 270 s, the appended blocks have fragmented it.
#[test]
fn a_slow_majority_appends_dense_overwrites_and_serves_deep_queues_within_10_s() {
    let rate = EngineOptions::default().min_append_rate;
    assert!(measure_slow_overwrites(32 * MIB, 128, rate, 400 * SECOND) < 10 * SECOND);
}

#[test]
fn a_slow_majority_serves_a_small_writer_beside_6_large_ones_across_a_restart() {
    let mut loads = [Load::random(Access::Fill, 512 * KIB, 8); 7];
    loads[0] = SMALL_WRITES;
    let waits =
        measure_slow_majority_waits(EngineOptions::default().wal_bytes, &loads, 40 * SECOND, true);
    assert!(waits[0] < 3 * SECOND, "{waits:?}");
}

/// All three disks go from 1,000 operations a second to 200 for 10 s.
#[test]
fn a_fivefold_slowdown_of_all_disks_delays_no_write_by_10_s() {
    let mut cluster = start_cluster(3, EngineOptions::default().wal_bytes);
    let mut guests = Guest::start_all(&mut cluster, 64 * MIB, &[A; 6]);
    guests.iter_mut().for_each(|guest| guest.load = Some(SMALL_WRITES));
    guests[0].load = Some(LARGE_WRITES);
    let start = cluster.get_time();
    for (millis, seconds) in [(1, 4), (5, 10), (1, 2)] {
        let conditions =
            DiskConditions { operation_time: from_millis(millis), ..Default::default() };
        [A, B, C].into_iter().for_each(|node| cluster.set_disk_conditions(node, conditions));
        run_guests(&mut cluster, &mut guests, seconds * SECOND);
    }
    cluster.check_no_request_failed();
    let longest_wait = find_longest_wait(&cluster, &guests, &(start..cluster.get_time()));
    println!("the longest wait is {longest_wait:?}");
    assert!(longest_wait < 10 * SECOND);
}

/// B falls behind and is not slow enough to be skipped. Then the quorum needs it.
fn measure_wait_behind_backlog(
    failure_timeout: Duration,
    stop_member: fn(&mut Cluster),
) -> Duration {
    let mut options = build_engine_options(3, EngineOptions::default().wal_bytes);
    options.settings.failure_timeout = failure_timeout;
    let mut cluster = Cluster::new(options, 64 * KIB);
    let mut guests = Guest::start_all(&mut cluster, 32 * MIB, &[A; 11]);
    let light_writes = Load { interval: from_millis(5), ..Load::random(Access::Fill, 4 * KIB, 1) };
    let large_writes = Load { interval: from_millis(50), ..LARGE_WRITES };
    for (index, guest) in guests.iter_mut().enumerate() {
        guest.load = Some(if index < 5 { light_writes } else { large_writes });
    }
    let (sync_delay, operation_time) = (from_millis(5), from_millis(3));
    for node in [A, C] {
        cluster.set_disk_conditions(node, DiskConditions { sync_delay, ..Default::default() });
    }
    run_guests(&mut cluster, &mut guests, SECOND);
    cluster.set_disk_conditions(B, DiskConditions { operation_time, ..Default::default() });
    run_guests(&mut cluster, &mut guests, 8 * SECOND);
    stop_member(&mut cluster);
    let period = run_guests(&mut cluster, &mut guests, 10 * SECOND);
    find_longest_wait(&cluster, &guests[..5], &period)
}

#[test]
fn a_light_write_does_not_wait_for_the_committed_backlog_of_a_needed_member() {
    let longest_wait =
        measure_wait_behind_backlog(build_options().settings.failure_timeout, |it| it.crash(C));
    assert!(longest_wait < 3 * SECOND, "{longest_wait:?}");
}

#[test]
fn a_light_write_behind_a_backlog_does_not_wait_for_a_long_failure_timeout() {
    let longest_wait = measure_wait_behind_backlog(30 * SECOND, |it| it.set_paused(C, true));
    assert!(longest_wait < 5 * SECOND, "{longest_wait:?}");
}

/// Returns the longest wait of a guest of weight 1 beside 7 of weight 10,000.
fn measure_lowest_weight(saturate: impl Fn(&mut Cluster)) -> Duration {
    let mut cluster = start_cluster(3, 32 * MIB);
    let mut guests = Guest::start_all(&mut cluster, VOLUME_BYTES, &[A; 8]);
    for (index, guest) in guests.iter_mut().enumerate() {
        let (weight, queue_depth) = if index == 0 { (Some(1), 4) } else { (Some(10_000), 8) };
        let change = LimitsChange { requests_per_second: None, bytes_per_second: None, weight };
        let command = cluster.build_command(guest.volume, CommandAction::SetLimits(change));
        let token = cluster.start_call(A, command);
        assert_eq!(cluster.wait_for_call(token), Ok(Reply::Outcome(CommandOutcome::Done)));
        guest.load = Some(Load { queue_depth, ..LARGE_WRITES });
    }
    saturate(&mut cluster);
    let reaction_counts = count_reactions(&mut cluster);
    let period = run_guests(&mut cluster, &mut guests, 8 * SECOND);
    assert_eq!(count_reactions(&mut cluster), reaction_counts);
    find_longest_wait(&cluster, &guests[..1], &period)
}

#[test]
fn the_lowest_weight_keeps_a_share_of_a_saturated_link() {
    let longest_wait = measure_lowest_weight(|it| it.link_conditions.bytes_per_second = 100 * MIB);
    assert!(longest_wait < 5 * SECOND, "{longest_wait:?}");
}

#[test]
fn the_lowest_weight_keeps_a_share_of_a_saturated_disk() {
    let costs = DeviceCosts { mebibyte_time: from_millis(16), ..DEVICE };
    let longest_wait = measure_lowest_weight(|cluster| set_costs(cluster, &[A, B, C], costs));
    assert!(longest_wait < 5 * SECOND, "{longest_wait:?}");
}
