//! The work for each volume must not depend on the number of replicas on its hosts.

use std::{
    cell::Cell,
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use crate::*;

const STEP: Duration = Duration::from_millis(2);
/// What a thread handles in a step. The rest waits, as it does for a CPU.
const MAX_STEP_MESSAGE_COUNT: usize = 100;
const SMALL_COUNT: u64 = 400;
const LARGE_COUNT: u64 = 4000;

thread_local! {
    static VISIT_COUNT: Cell<u64> = const { Cell::new(0) };
}

/// Counts one replica of a scan over all.
pub(crate) fn record_visit() {
    VISIT_COUNT.set(VISIT_COUNT.get() + 1);
}

#[derive(Default)]
struct Cluster {
    hosts: Vec<HostInfo>,
    running: BTreeMap<NodeId, (Gateway, Shard<MemoryStorage>)>,
    inboxes: BTreeMap<Endpoint, VecDeque<(Endpoint, Message)>>,
    results: BTreeMap<u64, CallResult>,
    /// Since the hosts started.
    now: Duration,
    start_count: u64,
    message_count: u64,
}

impl Cluster {
    /// The first three of `host_count` hosts get the replicas, and the first the controllers.
    fn new(host_count: usize, volume_count: u64) -> Self {
        let hosts = (0..host_count).map(|it| HostInfo::new(format!("host{it}"), String::new()));
        let mut cluster = Self { hosts: hosts.collect(), ..Self::default() };
        let nodes = Vec::from_iter(cluster.hosts.iter().map(HostInfo::get_id));
        cluster.start_hosts(nodes.iter().map(|node| (*node, MemoryStorage::default())).collect());
        for first_index in (0..volume_count).step_by(200) {
            let volumes = (first_index..first_index + 200)
                .map(|it| VolumeId((it + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15)));
            let creates = volumes.clone().flat_map(|volume| {
                let (required_bytes, is_learner, image) = (0, false, None);
                let call = HostCall::CreateReplica { volume, required_bytes, is_learner, image };
                nodes[..3].iter().map(move |node| (*node, call.clone()))
            });
            let mut members = cluster.run_calls(creates).into_iter().map(|reply| match reply {
                Reply::Replica(member) => member,
                other => panic!("CreateReplica returned {other:?}"),
            });
            cluster.run_calls(volumes.flat_map(|volume| {
                let voters = members.by_ref().take(3).collect();
                let config = VolumeConfig::new(volume, format!("vm{volume}"), 1 << 20, voters);
                let call = HostCall::ActivateVolume(Box::new(config));
                nodes[..3].iter().map(move |node| (*node, call.clone()))
            }));
        }
        cluster.run_for(Duration::from_secs(3));
        cluster
    }

    fn start_hosts(&mut self, mut disks: BTreeMap<NodeId, MemoryStorage>) {
        let hosts = Arc::new(self.hosts.iter().map(|it| (it.get_id(), it.clone())).collect());
        let catalog = CatalogCopy { hosts, ..CatalogCopy::default() };
        let settings = Settings { replace_delay: Duration::from_secs(3), ..Settings::default() };
        (self.now, self.inboxes) = Default::default();
        for host in &self.hosts {
            self.start_count += 1;
            let (node, start_time) = (host.get_id(), Duration::from_secs(self.start_count));
            let gateway = Gateway::new(GatewayOptions {
                machine: Default::default(),
                role: Role::Host(host.clone()),
                settings: settings.clone(),
                seed: self.start_count,
                start_time,
                catalog: catalog.clone(),
                slots: vec![Slot(0)],
            });
            let options = ShardOptions {
                node,
                slot: Slot(0),
                host_generation: 0,
                settings: settings.clone(),
                seed: !self.start_count,
                start_time,
                evidence: DiskEvidence::default(),
            };
            let shard = Shard::new(options, disks.remove(&node).unwrap()).unwrap();
            self.running.insert(node, (gateway, shard));
        }
    }

    fn run_step(&mut self) {
        self.now += STEP;
        let mut sent = Vec::new();
        for (node, (gateway, shard)) in &mut self.running {
            let mut take_messages = |endpoint| {
                let inbox = self.inboxes.entry(endpoint).or_default();
                Vec::from_iter(inbox.drain(..inbox.len().min(MAX_STEP_MESSAGE_COUNT)))
            };
            let (gateway_endpoint, shard_endpoint) = (Endpoint::from(*node), shard.get_endpoint());
            shard.set_time(self.now);
            for (from, message) in take_messages(shard_endpoint) {
                shard.handle_message(from, message);
            }
            shard.poll();
            while let Some((to, message)) = shard.pop_message() {
                sent.push((shard_endpoint, to, message));
            }
            gateway.set_time(self.now);
            for (from, message) in take_messages(gateway_endpoint) {
                gateway.handle_message(from, message);
            }
            gateway.poll();
            while let Some(event) = gateway.pop_event() {
                match event {
                    Event::Send { to, message } => sent.push((gateway_endpoint, to, message)),
                    Event::CallCompleted { token, result } => {
                        _ = self.results.insert(token, result)
                    }
                    _ => {}
                }
            }
        }
        self.message_count += sent.len() as u64;
        for (from, to, message) in
            sent.into_iter().filter(|it| self.running.contains_key(&it.1.node))
        {
            self.inboxes.entry(to).or_default().push_back((from, message));
        }
    }

    fn run_for(&mut self, duration: Duration) {
        (0..duration.as_millis() / STEP.as_millis()).for_each(|_| self.run_step());
    }

    fn run_calls(&mut self, calls: impl Iterator<Item = (NodeId, HostCall)>) -> Vec<Reply> {
        self.try_calls(calls).into_iter().map(Result::unwrap).collect()
    }

    fn try_calls(&mut self, calls: impl Iterator<Item = (NodeId, HostCall)>) -> Vec<CallResult> {
        let mut call_count = 0;
        for (node, call) in calls {
            let (gateway, _) = self.running.get_mut(&node).unwrap();
            gateway.start_call(call_count, Call::Host(node, call), Duration::from_secs(30));
            call_count += 1;
        }
        while (self.results.len() as u64) < call_count {
            self.run_step();
        }
        std::mem::take(&mut self.results).into_values().collect()
    }

    fn count_healthy_volumes(&mut self) -> u64 {
        let nodes = Vec::from_iter(self.running.keys().copied());
        let replies = self.run_calls(nodes.iter().map(|node| (*node, HostCall::GetBriefStatus)));
        let volumes = replies.into_iter().flat_map(|reply| match reply {
            Reply::Host(status) => status.volumes,
            other => panic!("GetBriefStatus returned {other:?}"),
        });
        volumes.filter(|volume| volume.state == VolumeState::Healthy).count() as u64
    }
}

/// Checks that all volumes are healthy `duration` after `inject_fault`, and that each has cost as many
/// messages and visits beside [`LARGE_COUNT`] volumes as beside [`SMALL_COUNT`].
fn check_flat_cost(host_count: usize, duration: Duration, inject_fault: impl Fn(&mut Cluster)) {
    let [small, large] = [SMALL_COUNT, LARGE_COUNT].map(|volume_count| {
        let mut cluster = Cluster::new(host_count, volume_count);
        (cluster.message_count, _) = (0, VISIT_COUNT.take());
        inject_fault(&mut cluster);
        cluster.run_for(duration);
        let counts = [cluster.message_count, VISIT_COUNT.take()].map(|it| it / volume_count);
        println!("volume_count={volume_count}: [messages, visits] of a volume: {counts:?}");
        assert_eq!(cluster.count_healthy_volumes(), volume_count);
        counts
    });
    let is_flat = small.into_iter().zip(large).all(|(small, large)| large <= 2 * small);
    assert!(is_flat, "[messages, visits] of a volume rose from {small:?} to {large:?}");
}

#[test]
fn host_at_its_limit_refuses_a_new_volume_and_admits_a_learner() {
    let mut cluster = Cluster::new(1, 0);
    let node = cluster.hosts[0].get_id();
    let build_call = |index, is_learner| {
        let (volume, required_bytes, image) = (VolumeId(index), 0, None);
        (node, HostCall::CreateReplica { volume, required_bytes, is_learner, image })
    };
    let results = cluster.try_calls((0..10_000).map(|index| build_call(index, false)));
    assert!(results.iter().all(Result::is_ok));
    cluster.run_for(Duration::from_secs(1));
    let results =
        cluster.try_calls([build_call(10_000, false), build_call(10_001, true)].into_iter());
    let reason = "host host0 has reached its limit of 10000 replicas; add a host";
    assert_eq!(results[0], Err(CallError::Refused(reason.to_owned())));
    assert!(results[1].is_ok(), "{results:?}");
}

#[test]
fn restart_of_all_hosts_has_a_flat_cost() {
    check_flat_cost(3, Duration::from_secs(10), |cluster| {
        let stopped = std::mem::take(&mut cluster.running).into_iter();
        cluster.start_hosts(stopped.map(|(node, (_, it))| (node, it.into_storage())).collect());
    });
}

#[test]
fn failover_and_replacement_onto_one_disk_have_a_flat_cost() {
    check_flat_cost(4, Duration::from_secs(20), |cluster| {
        cluster.running.remove(&cluster.hosts[0].get_id());
    });
}
