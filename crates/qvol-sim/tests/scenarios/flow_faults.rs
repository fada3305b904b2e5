//! Volumes that saturate their disks or links, so that the queues, the credit and the buffers are full.

use std::time::Duration;

use qvol_sim::from_micros;
use qvol_storage::{DeviceCosts, EngineOptions};

use crate::{
    cluster::*,
    guests::*,
    isolation::{count_reactions, set_costs},
    stalls::{Fault, MACHINE_FAULTS},
};

const KIB: u64 = 1 << 10;
const SECOND: Duration = from_millis(1000);
/// 50 MiB or 2,500 small requests a second.
const DEVICE: DeviceCosts = DeviceCosts {
    request_time: from_micros(400),
    mebibyte_time: from_millis(20),
    punch_time: from_micros(500),
};
const LARGE_WRITES: Load = Load::sequential(Access::Write, 256 * KIB, 16);
const MIXED_LOADS: [Load; 6] = [
    LARGE_WRITES,
    Load::random(Access::Write, 4 * KIB, 128),
    Load::random(Access::Write, 64 * KIB, 32),
    Load::random(Access::Write, 256 * KIB, 16),
    Load::random(Access::Write, 512, 32),
    Load { interval: from_millis(10), ..Load::random(Access::Write, 4 * KIB, 1) },
];
/// The last one delivers old entries and reads again when it ends.
const FLOW_FAULTS: [Fault; 5] = [
    |cluster, node| {
        let mut rng = fastrand::Rng::with_seed(0);
        let is_lost = match_request!(Append { .. } if rng.u32(..20) == 0);
        cluster.intercept(Action::Drop, ANY, &[node], is_lost);
    },
    |cluster, node| {
        let mut rng = fastrand::Rng::with_seed(0);
        let is_lost = match_reply!(Ack { .. } if rng.u32(..5) == 0);
        cluster.intercept(Action::Drop, &[node], ANY, is_lost);
    },
    |cluster, node| cluster.reset_links(node),
    |cluster, node| cluster.set_shard_hung(node, true),
    |cluster, node| {
        let is_repeated = match_request!(Append { .. } | Query { .. });
        cluster.intercept(Action::Duplicate, ANY, &[node], is_repeated);
    },
];

/// Starts a volume for each of `loads`, with its controller on A, B or D.
fn start_guests(loads: &[Load]) -> (Cluster, Vec<Guest>) {
    let engine = EngineOptions { wal_bytes: 32 << 20, block_cache_bytes: 0, ..Default::default() };
    let options = WorldOptions { storage: StorageKind::Engine, engine, ..build_options() };
    let mut cluster = Cluster::new(options, 64 * KIB);
    let nodes = Vec::from_iter([A, B, D].into_iter().cycle().take(loads.len()));
    let mut guests = Guest::start_all(&mut cluster, 8 << 20, &nodes);
    guests.iter_mut().zip(loads).for_each(|(guest, load)| guest.load = Some(*load));
    (cluster, guests)
}

/// Returns the MiB a second of each guest.
fn measure_rates(cluster: &mut Cluster, guests: &mut [Guest], duration: Duration) -> Vec<f64> {
    let period = run_guests(cluster, guests, duration);
    guests.iter().map(|guest| guest.measure_rate(cluster, &period)).collect()
}

#[test]
fn nearly_equal_saturated_disks_cause_no_skip() {
    let (mut cluster, mut guests) = start_guests(&MIXED_LOADS);
    set_costs(&mut cluster, &[A, B], DEVICE);
    set_costs(&mut cluster, &[C], DeviceCosts { mebibyte_time: from_millis(22), ..DEVICE });
    let reactions = count_reactions(&mut cluster);
    run_guests(&mut cluster, &mut guests, 8 * SECOND);
    assert_eq!(count_reactions(&mut cluster), reactions);
}

#[test]
fn a_saturated_link_causes_no_takeover_or_skip_and_carries_each_entry_once() {
    const LINK_MEBIBYTES: u64 = 12;
    let (mut cluster, mut guests) = start_guests(&[LARGE_WRITES; 45]);
    cluster.link_conditions.bytes_per_second = LINK_MEBIBYTES << 20;
    let reactions = count_reactions(&mut cluster);
    run_guests(&mut cluster, &mut guests, 4 * SECOND);
    let total_rate: f64 = measure_rates(&mut cluster, &mut guests, 8 * SECOND).iter().sum();
    assert_eq!(count_reactions(&mut cluster), reactions);
    // A and B send two copies of each entry, and D three.
    let max_rate = LINK_MEBIBYTES as f64 * (1.0 / 2.0 + 1.0 / 2.0 + 1.0 / 3.0);
    assert!(total_rate > 0.85 * max_rate, "{total_rate} of {max_rate} MiB/s");
}

#[test]
fn faults_with_full_queues_lose_no_write_and_no_credit() {
    let (mut cluster, mut guests) = start_guests(&MIXED_LOADS);
    let reads = Workload { write_percent: 0, hot_block_count: 2048, ..Workload::default() };
    let readers = Vec::from_iter(guests.iter().map(|guest| cluster.add_client(E, guest.volume)));
    readers.iter().for_each(|client| cluster.set_workload(*client, Some(reads.clone())));
    set_costs(&mut cluster, &[A, B, C], DEVICE);
    run_guests(&mut cluster, &mut guests, 2 * SECOND);
    let old_rates = measure_rates(&mut cluster, &mut guests, 2 * SECOND);

    let faults = MACHINE_FAULTS.into_iter().chain(FLOW_FAULTS);
    for (inject_fault, node) in faults.zip([A, B, C].into_iter().cycle()) {
        inject_fault(&mut cluster, node);
        run_guests(&mut cluster, &mut guests, from_millis(1300));
        cluster.remove_all_rules();
        cluster.restore_node(node);
        set_costs(&mut cluster, &[node], DEVICE);
        run_guests(&mut cluster, &mut guests, from_millis(500));
    }
    run_guests(&mut cluster, &mut guests, 4 * SECOND);
    let rates = measure_rates(&mut cluster, &mut guests, 2 * SECOND);
    let has_recovered = rates.iter().zip(&old_rates).all(|(rate, old_rate)| *rate > old_rate / 2.0);
    assert!(has_recovered, "{rates:?} after {old_rates:?}");

    let clients = readers.into_iter().chain(guests.iter().map(|guest| guest.client));
    clients.for_each(|client| cluster.stop_workload(client));
    cluster.restore_all();
    guests.iter().for_each(|guest| cluster.check_replicas_are_identical(guest.volume));
    cluster.check_history();
}
