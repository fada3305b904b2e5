//! Random operations while hosts restart and the store drops and delays requests, and is restored.

use std::{collections::BTreeMap, time::Duration};

use qvol_catalog::*;

use crate::{CONVERGENCE_TIME, cluster::*, operations::*};

const HOST_COUNT: usize = 6;

/// Returns the final contents of the store.
fn run_schedule(seed: u64) -> Vec<String> {
    println!("seed {seed}");
    let mut cluster = Cluster::with_options(HOST_COUNT, 3, seed);
    cluster.store_fault = StoreFault::Unreliable;
    let mut backup = MemoryStore::default();
    let mut creates = BTreeMap::new();
    for step in 0..80 {
        let running = cluster.list_running_hosts();
        let host = running[cluster.rng.usize(..running.len())];
        let name = format!("shared{}", cluster.rng.u32(..3));
        match cluster.rng.u32(..20) {
            0..5 => drop(cluster.start_create(host, &name, &[])),
            5..9 => {
                let name = format!("unique{step}");
                creates.insert(cluster.start_create(host, &name, &[]), name);
            }
            9..12 => {
                let force = cluster.rng.bool();
                let operation = cluster.plan_delete(host, &name, force);
                cluster.start_operation(host, operation);
            }
            12..14 => {
                let size_bytes = SIZE_BYTES * cluster.rng.u64(1..10);
                cluster.start_operation(
                    host,
                    Operation::ResizeVolume { name, location: None, size_bytes },
                );
            }
            14..17 => {
                cluster.start_hosts(0..HOST_COUNT);
                cluster.kill_host(host);
            }
            17 => backup = cluster.store.clone(),
            18 if seed % 2 == 1 => cluster.store = backup.clone(),
            _ => cluster.start_hosts(0..HOST_COUNT),
        }
        let max_pause_millis = if cluster.rng.bool() { 20 } else { 4000 };
        let pause = Duration::from_millis(cluster.rng.u64(..max_pause_millis));
        cluster.run_for(pause);
    }
    cluster.store_fault = StoreFault::None;
    cluster.start_hosts(0..HOST_COUNT);
    cluster.run_for(2 * CONVERGENCE_TIME);
    cluster.assert_converged();

    let volumes = cluster.list_volumes();
    for (token, name) in creates {
        match cluster.results.remove(&token).map(get_single_location) {
            Some(Ok(location)) => assert_eq!(volumes[&name].volume, location.volume),
            // A restore may lose an intent.
            Some(Err(IntentError::Pending(_))) => {
                assert!(seed % 2 == 1 || volumes.contains_key(&name))
            }
            Some(Err(IntentError::UnknownOutcome(_))) | None => {}
            Some(Err(IntentError::Unavailable(error) | IntentError::Refused(error))) => {
                assert!(!volumes.contains_key(&name), "{name} exists after: {error}");
            }
            Some(Err(error)) => panic!("{name}: {error}"),
        }
    }
    cluster.store.list_values("").map(|(key, value)| format!("{key} {value}")).collect()
}

/// `QVOL_CATALOG_SEEDS=FIRST..END` runs other seeds.
#[test]
fn catalog_converges_and_results_are_true() {
    let range = std::env::var("QVOL_CATALOG_SEEDS").unwrap_or("0..100".into());
    let (first, end) = range.split_once("..").unwrap();
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        run_schedule(seed);
    }
}

/// 1305: a restore revived an intent while its first placement was being activated.
/// 1511, 2067, 3095, 4257: an unnoticed restore reused revisions that a node had already passed.
#[test]
fn seeds_that_once_failed_pass() {
    for seed in [1305, 1511, 2067, 3095, 4257] {
        run_schedule(seed);
    }
}

#[test]
fn schedule_replays_from_its_seed() {
    assert_eq!(run_schedule(1), run_schedule(1));
}
