//! A disk of 100 operations a second, flooded by its volumes, is in their only majority.

use std::time::Duration;

use qvol_storage::EngineOptions;

use crate::cluster::*;

const VOLUME_BLOCK_COUNT: u64 = 8192;
/// Longer than a write-back of one generation takes on the slow disk.
const PAUSE_DURATION: Duration = Duration::from_secs(70);

/// A writer's node, its volume's hosts, and its requests.
type Load<'a> = (NodeIndex, [NodeIndex; 3], &'a Workload);

fn build_workload(queue_depth: usize, requests_per_second: u64) -> Workload {
    Workload {
        queue_depth,
        max_think_time: from_millis(2000 * queue_depth as u64 / requests_per_second),
        write_percent: 100,
        sparse_percent: 0,
        unaligned_percent: 0,
        large_percent: 0,
        hot_block_count: VOLUME_BLOCK_COUNT,
    }
}

/// Slows the disk of B, and pauses C 3 s later. Returns each load's longest wait, after checking
/// that no controller was replaced later than 10 s into the pause.
fn run_episode(seed: u64, loads: &[Load]) -> Vec<Duration> {
    let engine = EngineOptions { wal_bytes: 32 << 20, ..EngineOptions::default() };
    let options = WorldOptions { seed, storage: StorageKind::Engine, engine, ..build_options() };
    let mut cluster = Cluster::new(options, 16 * 4096);
    let placements = Vec::from_iter(loads.iter().map(|(_, hosts, _)| hosts.to_vec()));
    let volumes = cluster.create_volumes(VOLUME_BLOCK_COUNT * 4096, &placements);
    let mut clients = Vec::new();
    for (&(node, _, workload), volume) in loads.iter().zip(&volumes) {
        let client = cluster.add_client(node, *volume);
        cluster.set_workload(client, Some(workload.clone()));
        clients.push(client);
    }
    cluster.run_for(from_millis(2000 + seed % 8 * 150));
    let operation_time = from_millis(10);
    cluster.set_disk_conditions(B, DiskConditions { operation_time, ..Default::default() });
    cluster.run_for(from_millis(3000));
    cluster.set_paused(C, true);
    cluster.run_for(TIMEOUT);
    let count_epochs = |cluster: &Cluster| -> usize {
        volumes.iter().map(|volume| cluster.count_epochs(*volume)).sum()
    };
    let epoch_count = count_epochs(&cluster);
    cluster.run_for(PAUSE_DURATION - TIMEOUT);
    assert_eq!(count_epochs(&cluster), epoch_count, "seed {seed}: takeovers repeat");

    cluster.restore_all();
    clients.iter().for_each(|client| cluster.stop_workload(*client));
    cluster.check_no_request_failed();
    volumes.iter().for_each(|volume| cluster.check_replicas_are_identical(*volume));
    cluster.check_history();
    let get_longest_wait = |client: &ClientIndex| {
        let requests = cluster.list_requests().iter().filter(|request| request.client == *client);
        requests.map(|request| request.finished_at.unwrap() - request.submitted_at).max().unwrap()
    };
    clients.iter().map(get_longest_wait).collect()
}

/// Reads, unaligned writes, discards and a few large requests.
fn build_mixed_workload() -> Workload {
    Workload {
        write_percent: 60,
        sparse_percent: 10,
        unaligned_percent: 40,
        large_percent: 1,
        ..build_workload(16, 300)
    }
}

fn build_large_workload() -> Workload {
    Workload { large_percent: 100, ..build_workload(1, 10) }
}

#[test]
fn volumes_that_need_a_flooded_slow_disk_stay_writable() {
    let (writes, mixed) = (&build_workload(16, 600), &build_mixed_workload());
    let loads = [
        (A, [A, B, C], writes),
        (B, [B, C, D], writes),
        (E, [E, A, B], writes),
        (D, [D, A, B], writes),
        (D, [D, B, C], mixed),
        (B, [B, C, E], mixed),
        (F, [C, B, A], mixed),
        (F, [C, E, B], mixed),
        (F, [A, C, B], mixed),
        (F, [B, A, D], mixed),
    ];
    for seed in 0..2 {
        for (wait, (_, hosts, _)) in run_episode(seed, &loads).into_iter().zip(loads) {
            let limit = if hosts.contains(&C) { TIMEOUT } else { from_millis(100) };
            assert!(wait < limit, "seed {seed}: the volume on {hosts:?} waited {wait:?}");
        }
    }
}

/// The deep queues themselves take the disk over 10 s to write.
#[test]
fn deep_queues_on_a_slow_disk_do_not_starve_other_volumes() {
    let (deep, serial) = (&build_workload(256, 5000), &build_workload(1, 100));
    let loads = [
        (A, [A, B, C], deep),
        (D, [D, B, C], deep),
        (E, [E, B, C], serial),
        (F, [C, B, A], serial),
    ];
    let waits = run_episode(1, &loads);
    assert!(waits[2..].iter().all(|wait| *wait < from_millis(3000)), "{waits:?}");
}

/// A volume's turns are further apart than its lease lasts.
#[test]
fn large_writes_that_wait_for_a_slow_disk_cause_no_takeover() {
    let large = &build_large_workload();
    let loads = [(A, [A, B, C], large), (F, [C, B, D], large)].repeat(5);
    let waits = run_episode(1, &loads);
    assert!(waits.iter().all(|wait| *wait < TIMEOUT), "{waits:?}");
}

#[test]
fn large_writes_on_a_slow_disk_do_not_starve_small_ones() {
    let (large, small) = (&build_large_workload(), &build_workload(16, 600));
    let mut loads = vec![(A, [A, B, C], large); 6];
    loads.push((D, [D, B, C], small));
    let waits = run_episode(1, &loads);
    assert!(waits.iter().all(|wait| *wait < TIMEOUT), "{waits:?}");
}
