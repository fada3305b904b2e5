//! Injects contention into the store, for `qvol dev store lock-storm`.

use std::{
    convert::Infallible,
    io,
    path::Path,
    time::{Duration, Instant},
};

use futures::future::join_all;
use qvol_core::ClusterId;

use super::{etcd::EtcdStore, *};
use crate::records::{HEAD_KEY, IDENTITY_KEY, LEADER_KEY};

const BALLAST_KEY: &str = "lock-storm/ballast";
const BALLAST_BYTES: usize = 1 << 20;
const OWNER_KEY: &str = "lock-storm/owner";
/// How long the storm makes a write queue: above [`STORE_TIMEOUT`], and below the 7 s after which
/// etcd abandons a request but still applies it, which would let the backlog grow without bound.
const TARGET_LATENCY: Duration = Duration::from_secs(5);
const CLIENT_COUNT: u32 = 16;
const MAX_BURST_SIZE: usize = 256;

/// Makes ordinary writes time out until the process ends, and changes no catalog record. Returns
/// only if `config` is invalid. Blocks, so call it outside a tokio runtime.
///
/// etcd gets a flood of conflicting transactions, whose backlog drains within about 5 s of the end.
/// A SQLite file's lock is held in long bursts.
pub fn run_lock_storm(config: &StoreConfig, cluster: ClusterId) -> io::Result<Infallible> {
    match config {
        StoreConfig::Sqlite { path } => hold_lock_in_bursts(path),
        StoreConfig::Etcd { endpoints, tls } => {
            let store = EtcdStore::new(endpoints, tls.clone(), cluster, None)?;
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            runtime.block_on(async {
                loop {
                    join_all((0..CLIENT_COUNT).map(|index| flood_store(&store, index))).await;
                }
            })
        }
    }
}

fn hold_lock_in_bursts(path: &Path) -> io::Result<Infallible> {
    loop {
        let lock = SqliteLock::acquire(path)?;
        std::thread::sleep(3 * TARGET_LATENCY);
        drop(lock);
        std::thread::sleep(Duration::from_millis(1));
    }
}

/// etcd evaluates guards in its serial apply loop, and loads the key's whole value for each. Guards
/// on a large value therefore occupy it with little network traffic and no growth of its history.
async fn flood_store(store: &EtcdStore, client_index: u32) {
    let commit = async |guards, key: &str, value| {
        let transaction = Transaction { guards, writes: vec![(key.to_owned(), Some(value))] };
        store.execute_within(StoreRequest::Commit(transaction), 2 * TARGET_LATENCY).await
    };
    let mut guards = vec![Guard::WrittenSince(BALLAST_KEY.into(), 0); MAX_OPERATION_COUNT - 4];
    guards
        .extend([HEAD_KEY, IDENTITY_KEY, LEADER_KEY].map(|key| Guard::WrittenSince(key.into(), 0)));
    guards.push(Guard::Equals(OWNER_KEY.into(), None));
    let is_absent = vec![Guard::Equals(BALLAST_KEY.into(), None)];
    while let Err(StoreError::Unavailable(_)) =
        commit(is_absent.clone(), BALLAST_KEY, "x".repeat(BALLAST_BYTES)).await
    {
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    let mut burst_size = 4usize;
    loop {
        let start = Instant::now();
        let burst =
            (0..burst_size).map(|_| commit(guards.clone(), OWNER_KEY, client_index.to_string()));
        let results = join_all(burst).await;
        let latency = start.elapsed();
        if results.iter().any(|result| matches!(result, Err(StoreError::Unavailable(_)))) {
            burst_size = burst_size.div_ceil(2);
            tokio::time::sleep(latency / 2 + Duration::from_millis(200)).await;
        } else {
            let factor = TARGET_LATENCY.div_duration_f64(latency).min(4.0);
            burst_size = ((burst_size as f64 * factor).round() as usize).clamp(1, MAX_BURST_SIZE);
        }
    }
}
