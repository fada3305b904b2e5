//! What the parts of a shard share: time, randomness and the outbox.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use crate::{
    Counters, Endpoint, Epoch, HostInfo, Incarnation, IncidentKind, Member, Message, NodeId,
    ReplicaId, ReplicaRequest, Settings, Slot, VolumeId, flow::PeerLatencies, incident::Incidents,
};

#[derive(Clone, Copy, Debug)]
pub(super) enum LatencyKind {
    /// A write at a controller of this host, over the network and a quorum's disks.
    Commit,
    /// A write at a replica, on this shard's disk.
    Sync,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct LatencySample {
    pub kind: LatencyKind,
    pub started_at: Duration,
    pub completed_at: Duration,
}

#[derive(Clone, Debug)]
pub(super) struct Context {
    pub id: NodeId,
    pub slot: Slot,
    pub host_generation: u32,
    /// Random each time that the disk is opened.
    pub incarnation: Incarnation,
    pub settings: Settings,
    /// See [`crate::clock::Clock`].
    pub now: Duration,
    pub unix_time: u64,
    pub rng: fastrand::Rng,
    pub counters: Counters,
    pub incidents: Incidents,
    /// How late the leases of each gateway come.
    pub latencies: PeerLatencies,
    /// The gateway's latest host table.
    pub hosts: Arc<BTreeMap<NodeId, HostInfo>>,
    pub policy: Arc<crate::ClusterPolicy>,
    /// The resync throttle takes them in each poll.
    pub latency_samples: Vec<LatencySample>,
    /// The gateway should learn of a change before the next slow tick.
    pub needs_update: bool,
    /// See [`crate::Gateway::is_overloaded`].
    pub is_overloaded: bool,
    /// A serial writer is waiting for this shard, or is about to be.
    pub poll_until: Duration,
    outbox: VecDeque<(Endpoint, Message)>,
    /// Messages to this shard, which are handled within the same poll.
    loopback: VecDeque<Message>,
    last_token: u64,
}

impl Context {
    pub fn new(id: NodeId, slot: Slot, settings: Settings, seed: u64, unix_time: u64) -> Self {
        let mut rng = fastrand::Rng::with_seed(seed);
        Self {
            id,
            slot,
            host_generation: 0,
            incarnation: Incarnation(rng.u64(..)),
            latencies: PeerLatencies::new(settings.failure_timeout),
            settings,
            now: Duration::ZERO,
            unix_time,
            // Random, so that a late reply to an earlier incarnation matches nothing.
            last_token: rng.u64(..1 << 62),
            rng,
            counters: Counters::default(),
            incidents: Incidents::default(),
            hosts: Arc::default(),
            policy: Arc::default(),
            latency_samples: Vec::new(),
            needs_update: true,
            is_overloaded: false,
            poll_until: Duration::ZERO,
            outbox: VecDeque::new(),
            loopback: VecDeque::new(),
        }
    }

    pub fn get_endpoint(&self) -> Endpoint {
        Endpoint::shard(self.id, self.slot)
    }

    /// Returns the member for a `replica` of this disk.
    pub fn build_member(&self, replica: ReplicaId) -> Member {
        Member { replica, node: self.id, slot: self.slot, host_generation: self.host_generation }
    }

    pub fn get_host_name(&self, node: NodeId) -> String {
        self.hosts.get(&node).map_or_else(|| node.to_string(), |host| host.name.clone())
    }

    pub fn send(&mut self, to: impl Into<Endpoint>, message: Message) {
        let to = to.into();
        if self.incidents.is_blocked(&message) {
            return;
        }
        if to == self.get_endpoint() {
            self.loopback.push_back(message);
        } else {
            self.outbox.push_back((to, message));
        }
    }

    pub fn send_to_replica(
        &mut self,
        volume: VolumeId,
        epoch: Epoch,
        member: Member,
        request: ReplicaRequest,
    ) {
        self.send(member, Message::for_member(volume, epoch, member, request));
    }

    pub fn pop_outgoing(&mut self) -> Option<(Endpoint, Message)> {
        self.outbox.pop_front()
    }

    pub fn pop_loopback(&mut self) -> Option<Message> {
        self.loopback.pop_front()
    }

    /// Follows a failed `check_invariant!`.
    #[cold]
    pub fn stop_volume(&mut self, volume: VolumeId, description: String) {
        self.counters.invariant_violations += 1;
        self.incidents.record(volume, IncidentKind::InvariantViolated, description);
        self.needs_update = true;
    }

    pub fn get_elapsed(&self, since: Duration) -> Duration {
        self.now.saturating_sub(since)
    }

    pub fn draw_jitter(&mut self, max_jitter: Duration) -> Duration {
        Duration::from_micros(self.rng.u64(..=max_jitter.as_micros() as u64))
    }

    pub fn allocate_token(&mut self) -> u64 {
        self.last_token += 1;
        self.last_token
    }

    pub fn record_guest_latency(&mut self, kind: LatencyKind, started_at: Duration) {
        self.latency_samples.push(LatencySample { kind, started_at, completed_at: self.now });
    }
}
