//! Measures what a changing catalog costs one host of a large fleet, in virtual time.
//!
//! `cargo run --release -p qvol-catalog --example sync_cost` prints a row for each catalog size. The
//! host is real. The other hosts are only records, and one of them holds the reconciler's lease.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use qvol_catalog::{records::*, *};
use qvol_core::{CatalogCopy, Event, HostInfo, MemoryStorage, NodeId, Role, VolumeId};
use qvol_testing::{Node, NodeOptions};

const HOST_COUNT: u64 = 600;
/// Each step has one create and one delete.
const STEP: Duration = Duration::from_millis(10);
const WARMUP_STEP_COUNT: u64 = 3000;
const MEASURED_STEP_COUNT: u64 = 30_000;

struct Bench {
    node: Node<MemoryStorage>,
    agent: Agent,
    store: MemoryStore,
    rng: fastrand::Rng,
    /// Of the node and its agent, without the store's.
    busy_time: Duration,
    read_key_count: usize,
}

fn build_host(index: u64) -> HostInfo {
    HostInfo::new(format!("host{index}"), String::new())
}

impl Bench {
    fn new() -> Self {
        let hosts = (0..HOST_COUNT).map(build_host).map(|host| (host.get_id(), host));
        let options = NodeOptions {
            role: Role::Host(build_host(0)),
            settings: Default::default(),
            seed: 0,
            start_time: Duration::ZERO,
            catalog: CatalogCopy { hosts: std::sync::Arc::new(hosts.collect()), ..<_>::default() },
            evidence: Default::default(),
        };
        let mut bench = Self {
            node: Node::new(options, MemoryStorage::default()).unwrap(),
            agent: Agent::new(build_host(0).get_id(), 0, Duration::ZERO),
            store: MemoryStore::default(),
            rng: fastrand::Rng::with_seed(0),
            busy_time: Duration::ZERO,
            read_key_count: 0,
        };
        let identity = Identity { format_version: FORMAT_VERSION, history: 1 };
        bench.commit_change(IDENTITY_KEY.into(), serde_json::to_string(&identity).ok());
        bench.commit_change(REPAIRED_KEY.into(), Some("1".into()));
        bench
    }

    /// Also renews the lease.
    fn commit_change(&mut self, key: String, value: Option<String>) {
        let mut writes = vec![(key, value), (LEADER_KEY.into(), Some("host1".into()))];
        writes.extend(build_head_writes(self.rng.u64(..)));
        let transaction = Transaction { guards: Vec::new(), writes };
        self.store.execute(StoreRequest::Commit(transaction)).unwrap();
    }

    /// Returns the volume's key.
    fn create_volume(&mut self) -> String {
        let volume = VolumeId(self.rng.u64(..));
        let nodes = [(); 3].map(|()| NodeId(self.rng.u64(..)));
        let record = serde_json::json!({
            "volume": volume, "size_bytes": 1 << 30, "nodes": nodes, "stamp": [1, 1],
        });
        let key = format!("{VOLUME_PREFIX}job.g-{volume}");
        self.commit_change(key.clone(), Some(record.to_string()));
        key
    }

    fn poll_host(&mut self, now: Duration) {
        let (start, mut store_time) = (Instant::now(), Duration::ZERO);
        self.node.set_time(now);
        self.agent.set_time(now);
        let mut has_input = true;
        while std::mem::take(&mut has_input) {
            self.agent.poll();
            while let Some(event) = self.agent.pop_event() {
                has_input = true;
                match event {
                    AgentEvent::Store { token, request } => {
                        let start = Instant::now();
                        let result = self.store.execute(request);
                        store_time += start.elapsed();
                        self.read_key_count += result.as_ref().map_or(0, |it| it.entries.len());
                        self.agent.handle_store_result(token, result);
                    }
                    AgentEvent::Call { token, call, timeout } => {
                        self.node.start_call(token, call, timeout)
                    }
                    AgentEvent::Completed { .. } => {}
                }
            }
            self.node.poll();
            while let Some(event) = self.node.pop_event() {
                if let Event::CallCompleted { token, result } = event {
                    has_input = true;
                    self.agent.handle_call_result(token, result);
                }
            }
        }
        self.busy_time += start.elapsed() - store_time;
    }
}

fn main() {
    println!("volumes | host's CPU µs/s | keys read/s");
    for volume_count in [600, 6000, 60_000, 240_000] {
        let mut bench = Bench::new();
        let mut keys = VecDeque::from_iter((0..volume_count).map(|_| bench.create_volume()));
        for step in 0..WARMUP_STEP_COUNT + MEASURED_STEP_COUNT {
            if step == WARMUP_STEP_COUNT {
                (bench.busy_time, bench.read_key_count) = (Duration::ZERO, 0);
            }
            keys.push_back(bench.create_volume());
            bench.commit_change(keys.pop_front().unwrap(), None);
            bench.poll_host(STEP * step as u32);
        }
        let seconds = (STEP * MEASURED_STEP_COUNT as u32).as_secs_f64();
        let (cpu, rate) = (bench.busy_time.as_secs_f64() * 1e6, bench.read_key_count as f64);
        println!("{volume_count} | {:.0} | {:.0}", cpu / seconds, rate / seconds);

        (0..1000).for_each(|step| {
            bench.poll_host(STEP * ((WARMUP_STEP_COUNT + MEASURED_STEP_COUNT) as u32 + step))
        });
        let cached = &bench.node.get_catalog().volumes;
        let is_cached = |key: &String| cached.contains_key(&key[VOLUME_PREFIX.len()..]);
        assert!(keys.iter().all(is_cached), "the host's catalog lacks a volume");
    }
}
