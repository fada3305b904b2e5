//! Rate limits, weights, and the load that a controller reports.

use std::{ops::Range, time::Duration};

use qvol_core::{
    Call, CommandAction, CommandOutcome, LimitsChange, Reply, UsageTotals, VolumeLimits,
};
use qvol_sim::{Request, SECTOR_SIZE, VolumeIndex, from_micros};
use qvol_storage::{DeviceCosts, EngineOptions};

use crate::{
    cluster::*,
    writer_role::{PLAIN_TCP, hand_over, start_writer},
};

const MIB: u64 = 1 << 20;
const SECOND: Duration = from_millis(1000);
const NO_CHANGE: LimitsChange =
    LimitsChange { requests_per_second: None, bytes_per_second: None, weight: None };
/// Its frontend splits the unaligned and the large requests, and merges writes to the hot blocks.
const MIXED_LOAD: Workload = Workload {
    queue_depth: 16,
    max_think_time: Duration::ZERO,
    write_percent: 70,
    sparse_percent: 0,
    unaligned_percent: 30,
    large_percent: 5,
    hot_block_count: 8,
};
const READ_LOAD: Workload = Workload { write_percent: 0, ..MIXED_LOAD };
const LARGE_WRITES: Workload =
    Workload { write_percent: 100, unaligned_percent: 0, large_percent: 100, ..MIXED_LOAD };

fn limit_requests(rate: u64) -> LimitsChange {
    LimitsChange { requests_per_second: Some(rate), ..NO_CHANGE }
}

fn start_cluster() -> Cluster {
    Cluster::new(build_options(), 4 * MIB)
}

fn send_command(cluster: &mut Cluster, command: Call) -> CommandOutcome {
    let token = cluster.start_call(E, command);
    match cluster.wait_for_call(token) {
        Ok(Reply::Outcome(outcome)) => outcome,
        other => panic!("the command returned {other:?}"),
    }
}

#[track_caller]
fn set_limits(cluster: &mut Cluster, volume: VolumeIndex, change: LimitsChange) {
    let command = cluster.build_command(volume, CommandAction::SetLimits(change));
    assert_eq!(send_command(cluster, command), CommandOutcome::Done);
}

fn run_period(cluster: &mut Cluster, duration: Duration) -> Range<Duration> {
    let start = cluster.get_time();
    cluster.run_for(duration);
    start..cluster.get_time()
}

fn get_bytes(request: &Request) -> u64 {
    (request.sectors.end - request.sectors.start) * SECTOR_SIZE
}

/// Returns the requests and the bytes a second that `clients` finished in `period`.
fn measure_rates(world: &World, clients: &[ClientIndex], period: &Range<Duration>) -> [f64; 2] {
    let finished = world.list_requests().iter().filter(|request| {
        clients.contains(&request.client)
            && request.finished_at.is_some_and(|at| period.contains(&at))
    });
    let totals = [finished.clone().count() as u64, finished.map(get_bytes).sum()];
    totals.map(|total| total as f64 / (period.end - period.start).as_secs_f64())
}

#[track_caller]
fn assert_near(actual: f64, expected: f64, tolerance: f64) {
    println!("measured {actual:.2} for {expected}");
    assert!((actual / expected - 1.0).abs() <= tolerance, "{actual} instead of {expected}");
}

/// Returns the takeovers, hedged reads and skipped members of all hosts.
fn count_reactions(cluster: &mut Cluster) -> u64 {
    let counters = cluster.list_hosts().map(|node| cluster.get_counters(node));
    counters.map(|it| it.takeovers + it.reads_hedged + it.members_skipped).sum()
}

/// Checks element `rate_index` of [`measure_rates`], with a writer and readers on three frontends.
fn check_limit_across_a_failover(change: LimitsChange, rate_index: usize, expected_rate: f64) {
    let mut cluster = start_cluster();
    let writer = cluster.attach_remote_writer();
    let clients = [writer, cluster.connect(F), cluster.connect(B), cluster.connect(D)];
    set_limits(&mut cluster, VOLUME, change);
    for (client, workload) in clients.into_iter().zip([MIXED_LOAD, READ_LOAD, READ_LOAD, READ_LOAD])
    {
        cluster.set_workload(client, Some(workload));
    }
    let reaction_count = count_reactions(&mut cluster);
    let period = run_period(&mut cluster, 5 * SECOND);
    assert_near(measure_rates(&cluster, &clients, &period)[rate_index], expected_rate, 0.05);
    assert_eq!(count_reactions(&mut cluster), reaction_count);

    cluster.cut_power(E);
    cluster.run_until(TIMEOUT, |world| world.get_controller(VOLUME) != E);
    let period = run_period(&mut cluster, 5 * SECOND);
    assert_near(measure_rates(&cluster, &clients, &period)[rate_index], expected_rate, 0.05);
    let first_second = period.start..period.start + SECOND;
    assert!(measure_rates(&cluster, &clients, &first_second)[rate_index] <= expected_rate * 1.05);

    clients.into_iter().for_each(|client| cluster.stop_workload(client));
    cluster.check_no_request_failed();
    cluster.restore_all();
    cluster.check_replicas_are_identical(VOLUME);
    cluster.check_history();
}

#[test]
fn a_request_limit_holds_across_frontends_and_a_failover() {
    check_limit_across_a_failover(limit_requests(400), 0, 400.0);
}

#[test]
fn a_bandwidth_limit_holds_across_frontends_and_a_failover() {
    let change = LimitsChange { bytes_per_second: Some(20 * MIB), ..NO_CHANGE };
    check_limit_across_a_failover(change, 1, (20 * MIB) as f64);
}

#[test]
fn a_limit_changes_and_lifts_under_load_and_survives_a_move() {
    let mut cluster = start_cluster();
    let client = cluster.attach_writer(A);
    set_limits(&mut cluster, VOLUME, limit_requests(10));
    cluster.set_workload(client, Some(MIXED_LOAD));
    cluster.run_for(SECOND);
    set_limits(&mut cluster, VOLUME, limit_requests(300));
    set_limits(&mut cluster, VOLUME, LimitsChange { weight: Some(7), ..NO_CHANGE });
    cluster.start_move(C, D);
    cluster.wait_for_voters(&[A, B, D]);
    let period = run_period(&mut cluster, 3 * SECOND);
    assert_near(measure_rates(&cluster, &[client], &period)[0], 300.0, 0.05);

    set_limits(&mut cluster, VOLUME, limit_requests(0));
    let period = run_period(&mut cluster, SECOND / 10);
    assert!(measure_rates(&cluster, &[client], &period)[0] > 900.0);
    let expected = VolumeLimits { weight: 7.try_into().unwrap(), ..Default::default() };
    assert_eq!(cluster.get_config(VOLUME).limits, expected);
}

#[test]
fn a_late_or_invalid_change_of_limits_does_nothing() {
    let mut cluster = start_cluster();
    let late = cluster.build_command(VOLUME, CommandAction::SetLimits(limit_requests(10)));
    set_limits(&mut cluster, VOLUME, limit_requests(500));
    assert_eq!(send_command(&mut cluster, late), CommandOutcome::Failed);
    let invalid = cluster.build_command(VOLUME, CommandAction::SetLimits(limit_requests(1)));
    assert!(matches!(send_command(&mut cluster, invalid), CommandOutcome::Refused(_)));
    assert_eq!(cluster.get_config(VOLUME).limits.requests_per_second, 500.try_into().ok());
}

/// Returns a writer on A with 256 requests pending, which take 25 s at the volume's limit.
fn build_backlog(cluster: &mut Cluster, access: Access) -> ClientIndex {
    let client = cluster.attach_writer(A);
    set_limits(cluster, VOLUME, limit_requests(VolumeLimits::MIN_REQUESTS_PER_SECOND));
    (0..256).for_each(|block| _ = cluster.submit(client, access, get_sectors(block)));
    cluster.run_for(SECOND);
    client
}

#[test]
fn the_lowest_limit_causes_no_takeover_and_starves_no_other_request() {
    let mut cluster = start_cluster();
    let writer = build_backlog(&mut cluster, Access::Write);
    let (reaction_count, start) = (count_reactions(&mut cluster), cluster.get_time());
    cluster.read(writer, 300);
    cluster.read_via(D, 300);
    assert!(cluster.get_time() - start < SECOND);
    cluster.run_until(3 * TIMEOUT, |world| world.get_pending_count(writer) == 0);
    assert_near(cluster.get_longest_stall().as_secs_f64(), 25.8, 0.02);
    assert_eq!(count_reactions(&mut cluster), reaction_count);
    cluster.check_no_request_failed();
}

#[test]
fn a_new_connection_does_not_wait_for_the_backlog_of_a_closed_one() {
    for access in [Access::Write, Access::Read] {
        let mut cluster = start_cluster();
        let client = build_backlog(&mut cluster, access);
        cluster.remove_client(client);
        let start = cluster.get_time();
        let client = cluster.connect(A);
        assert!(cluster.get_time() - start < SECOND);
        let value = cluster.write(client, 255);
        assert_eq!(cluster.read(client, 255), value);
        assert!(cluster.get_time() - start < 3 * SECOND);
        cluster.run_for(3 * TIMEOUT);
        assert_eq!(cluster.read(client, 255), value);
        cluster.check_history();
    }
}

#[test]
fn a_writer_that_reconnects_does_not_wait_for_its_throttled_writes() {
    let mut cluster = start_cluster();
    let client = build_backlog(&mut cluster, Access::Write);
    cluster.reconnect_client(client, A);
    cluster.run_until(SECOND, |world| world.is_connected(client));
    cluster.run_until(3 * TIMEOUT, |world| world.get_pending_count(client) == 0);
    let value = cluster.write(client, 255);
    cluster.run_for(TIMEOUT);
    assert_eq!(cluster.read(client, 255), value);
    cluster.check_no_request_failed();
    cluster.check_history();
}

#[test]
fn a_throttled_write_of_a_fenced_writer_is_never_applied() {
    let mut cluster = start_cluster();
    build_backlog(&mut cluster, Access::Write);
    let fence = cluster.build_command(VOLUME, CommandAction::FenceWriter);
    assert_eq!(send_command(&mut cluster, fence), CommandOutcome::Done);
    let value = cluster.read_via(D, 255);
    cluster.run_until(TIMEOUT, |world| world.get_config(VOLUME).writer.readers.len() == 1);
    set_limits(&mut cluster, VOLUME, limit_requests(0));
    cluster.run_for(SECOND);
    assert_eq!(cluster.read_via(D, 255), value);
    cluster.check_history();
}

#[test]
fn a_discard_costs_one_request_and_no_bandwidth() {
    let mut cluster = start_cluster();
    let client = cluster.attach_writer(A);
    let change = LimitsChange { bytes_per_second: Some(MIB), ..limit_requests(10) };
    set_limits(&mut cluster, VOLUME, change);
    for _ in 0..10 {
        cluster.submit(client, Access::Zero, 1..4 * MIB / SECTOR_SIZE - 1);
    }
    cluster.run_until(TIMEOUT, |world| world.get_pending_count(client) == 0);
    assert_near(cluster.get_longest_stall().as_secs_f64(), 1.0, 0.05);
}

fn get_totals(cluster: &mut Cluster) -> UsageTotals {
    let controller = cluster.get_controller(VOLUME);
    cluster.get_host_status(controller).volumes.remove(0).usage.unwrap().totals
}

#[test]
fn the_controller_counts_the_guest_requests_of_a_standalone_frontend() {
    let mut cluster = start_cluster();
    let client = cluster.attach_remote_writer();
    set_limits(&mut cluster, VOLUME, limit_requests(200));
    let (first_index, before) = (cluster.list_requests().len(), get_totals(&mut cluster));
    cluster.set_workload(client, Some(MIXED_LOAD));
    cluster.run_for(5 * SECOND);
    cluster.stop_workload(client);
    let after = get_totals(&mut cluster);
    assert_near(after.throttled_time.as_secs_f64(), 5.0, 0.05);

    let requests = &cluster.list_requests()[first_index..];
    let [before, after] = [before, after].map(|totals| totals.sum_operations());
    assert_eq!(after.latency.get_count() - before.latency.get_count(), requests.len() as u64);
    assert_eq!(after.bytes - before.bytes, requests.iter().map(get_bytes).sum::<u64>());
    let latencies = requests.iter().map(|it| it.finished_at.unwrap() - it.submitted_at);
    let latency_sum = (after.latency.sum - before.latency.sum).as_secs_f64();
    assert_near(latency_sum, latencies.sum::<Duration>().as_secs_f64(), 0.05);

    cluster.disconnect_client(client);
    cluster.run_for(310 * SECOND);
    let controller = cluster.get_controller(VOLUME);
    assert_eq!(cluster.get_host_status(controller).volumes[0].usage, None);
}

/// Returns how many times more a volume of weight 300 writes than one of 100, both through `node`.
fn measure_weight_ratio(node: NodeIndex, saturate: impl Fn(&mut Cluster)) -> f64 {
    let engine = EngineOptions { wal_bytes: 32 * MIB, ..EngineOptions::default() };
    let (storage, skips_entry_checks) = (StorageKind::Engine, true);
    let options = WorldOptions { storage, engine, skips_entry_checks, ..build_options() };
    let mut cluster = Cluster::new(options, MIB);
    let volumes = cluster.create_volumes(64 * MIB, &[vec![A, B, C], vec![A, B, C]]);
    let clients = [0, 1].map(|index| cluster.add_client(node, volumes[index]));
    clients.into_iter().for_each(|client| _ = cluster.write(client, X));
    cluster.run_for(SECOND);
    set_limits(&mut cluster, volumes[0], LimitsChange { weight: Some(300), ..NO_CHANGE });
    saturate(&mut cluster);
    let workload = Workload { hot_block_count: 16_000, ..LARGE_WRITES };
    clients.into_iter().for_each(|client| cluster.set_workload(client, Some(workload.clone())));
    cluster.run_for(SECOND);
    let period = run_period(&mut cluster, 3 * SECOND);
    let [heavy, light] = clients.map(|client| measure_rates(&cluster, &[client], &period)[1]);
    heavy / light
}

#[test]
fn weights_divide_a_saturated_disk() {
    let ratio = measure_weight_ratio(A, |cluster| {
        let costs = DeviceCosts {
            request_time: from_micros(35),
            mebibyte_time: from_millis(10),
            punch_time: from_micros(500),
        };
        for node in [A, B, C] {
            cluster.set_disk_conditions(node, DiskConditions { costs, ..Default::default() });
        }
    });
    assert_near(ratio, 3.0, 0.1);
}

#[test]
fn weights_divide_a_saturated_link() {
    for node in [A, F] {
        let limit_links = |it: &mut Cluster| it.link_conditions.bytes_per_second = 100 * MIB;
        assert_near(measure_weight_ratio(node, limit_links), 3.0, 0.1);
    }
}

#[test]
fn a_read_does_not_wait_for_the_backlog_of_another_client_on_its_frontend() {
    let cluster = &mut start_cluster();
    let [backup, guest] = [A, A].map(|node| cluster.connect(node));
    set_limits(cluster, VOLUME, LimitsChange { bytes_per_second: Some(MIB), ..NO_CHANGE });
    for _ in 0..16 {
        cluster.submit(backup, Access::Read, 0..MIB / SECTOR_SIZE);
    }
    cluster.run_for(SECOND);
    (0..16).for_each(|block| _ = cluster.start_read(guest, block));
    cluster.run_until(SECOND, |world| world.get_pending_count(guest) == 0);
}

#[test]
fn changes_of_the_writer_do_not_starve_limited_reads_beside_a_fence() {
    let cluster = &mut start_cluster();
    let reader = cluster.connect(A);
    let fenced = start_writer(cluster, A, PLAIN_TCP);
    hand_over(cluster);
    cluster.remove_client(fenced);
    set_limits(cluster, VOLUME, limit_requests(20));
    (0..80).for_each(|block| _ = cluster.start_read(reader, block));
    for _ in 0..12 {
        let writer = cluster.connect(A);
        cluster.write(writer, 100);
        cluster.remove_client(writer);
        cluster.run_for(SECOND / 2);
    }
    assert_eq!(cluster.get_pending_count(reader), 0);
}
