//! Reaches every host without a connection to each: to search for a volume that is not where the
//! hints say, and to announce a new address.
//!
//! Each host passes a broadcast on once, to its *neighbors*: about 16 hosts that a hash of both ids
//! selects. So a search costs the fleet no TLS handshake beyond those links, even if every host
//! searches at once, as after a power loss.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem::take,
    sync::Arc,
    time::Duration,
};

use serde::{Deserialize, Serialize};

use crate::{
    HostInfo, Message, NodeId, VolumeId, VolumeLocation, compute_name_hash,
    discovery::directory::{Directory, hash_pair},
    timing::from_millis,
};

/// The mean number of neighbors. With half of the fleet down, one host in 3,000 has none left.
const BASE_DEGREE: u64 = 16;
/// The degree doubles until this many neighbors are not known to be down.
const MIN_USABLE_NEIGHBOR_COUNT: usize = 4;
/// Broadcasts that arrive within this time share one message to each neighbor.
const FORWARD_INTERVAL: Duration = from_millis(100);
/// A node's own broadcasts repeat at doubling intervals, which a new target resets.
const MIN_ROUND_INTERVAL: Duration = from_millis(250);
const MAX_ROUND_INTERVAL: Duration = Duration::from_secs(2);
/// A target is dropped unless it is requested again within this time.
const TARGET_TIMEOUT: Duration = from_millis(1500);
/// Peers that restart together learn each other's addresses from the seeds within this time.
const ANNOUNCEMENT_DURATION: Duration = Duration::from_secs(8);
/// A broadcast is recognized for one to two of these. [`MAX_HOP_COUNT`] ends one that is slower.
const DUPLICATE_WINDOW: Duration = Duration::from_secs(5);
const MAX_HOP_COUNT: u8 = 16;
/// Anything beyond these limits is dropped, and repeated by its sender.
const MAX_TARGET_COUNT: usize = 4096;
const MAX_FRONTENDS_PER_TARGET: usize = 16;
const MAX_QUEUED_COUNT: usize = 4096;
const MAX_SEEN_COUNT: usize = 1 << 17;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum SearchTarget {
    /// The volumes whose name has this [`compute_name_hash`].
    Name(u32),
    Volume(VolumeId),
}

impl SearchTarget {
    pub(crate) fn from_name(name: &str) -> Self {
        Self::Name(compute_name_hash(name))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Broadcast {
    pub origin: NodeId,
    pub token: u64,
    /// The origin's record, if it has changed recently.
    pub host: Option<HostInfo>,
    pub targets: Vec<SearchTarget>,
}

/// Only a hint: the receiver asks `location.nodes` itself.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SearchResult {
    pub name: String,
    pub location: VolumeLocation,
    /// The records of `location.nodes`, whose addresses the receiver may lack.
    pub hosts: Vec<HostInfo>,
}

/// Each broadcast with the number of hosts that have passed it on.
pub type BroadcastBatch = Arc<[(Arc<Broadcast>, u8)]>;

#[derive(Clone, Debug, Default, Hash)]
struct Request {
    expires_at: Duration,
    /// The standalone frontends that this host searches for.
    frontends: BTreeSet<NodeId>,
}

/// The targets that this node searches for, and when it broadcasts them.
#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Searches {
    requests: BTreeMap<SearchTarget, Request>,
    announced_version: Option<u64>,
    announce_until: Duration,
    sent_at: Option<Duration>,
    interval: Duration,
}

impl Searches {
    /// `cached_version` is that of this host's record in the catalog that it starts with.
    pub fn new(cached_version: Option<u64>) -> Self {
        Self { announced_version: cached_version, ..Self::default() }
    }

    /// Starts or continues a search. The caller repeats this until it has found `target`.
    pub fn request_target(&mut self, target: SearchTarget, now: Duration) {
        self.extend_request(target, now + TARGET_TIMEOUT);
    }

    pub fn request_for_frontend(&mut self, frontend: NodeId, target: SearchTarget, now: Duration) {
        if let Some(request) =
            self.extend_request(target, now + MAX_ROUND_INTERVAL + TARGET_TIMEOUT)
            && request.frontends.len() < MAX_FRONTENDS_PER_TARGET
            && request.frontends.insert(frontend)
        {
            self.interval = MIN_ROUND_INTERVAL;
        }
    }

    fn extend_request(&mut self, target: SearchTarget, until: Duration) -> Option<&mut Request> {
        if !self.requests.contains_key(&target) {
            if self.requests.len() >= MAX_TARGET_COUNT {
                return None;
            }
            self.interval = MIN_ROUND_INTERVAL;
        }
        let request = self.requests.entry(target).or_default();
        request.expires_at = request.expires_at.max(until);
        Some(request)
    }

    /// Ends a search, so that the next one for `target` starts at once.
    pub fn cancel_target(&mut self, target: SearchTarget) {
        if self.requests.get(&target).is_some_and(|request| request.frontends.is_empty()) {
            self.requests.remove(&target);
        }
    }

    /// Returns the frontends that wait for `result`.
    pub fn list_frontends(&self, result: &SearchResult) -> BTreeSet<NodeId> {
        let targets =
            [SearchTarget::from_name(&result.name), SearchTarget::Volume(result.location.volume)];
        let requests = targets.iter().filter_map(|target| self.requests.get(target));
        requests.flat_map(|request| &request.frontends).copied().collect()
    }

    /// Returns the record to announce and the targets, if a broadcast is due.
    pub fn start_round(
        &mut self,
        own_host: Option<&HostInfo>,
        now: Duration,
    ) -> Option<(Option<HostInfo>, Vec<SearchTarget>)> {
        let version = own_host.map(|host| host.version);
        if std::mem::replace(&mut self.announced_version, version) != version {
            self.announce_until = now + ANNOUNCEMENT_DURATION;
            self.interval = MIN_ROUND_INTERVAL;
        }
        self.requests.retain(|_, request| now < request.expires_at);
        let host = own_host.filter(|_| now < self.announce_until);
        let is_early = self.sent_at.is_some_and(|at| now < at + self.interval);
        if is_early || (host.is_none() && self.requests.is_empty()) {
            return None;
        }
        self.sent_at = Some(now);
        self.interval = (self.interval * 2).min(MAX_ROUND_INTERVAL);
        Some((host.cloned(), self.requests.keys().copied().collect()))
    }
}

/// Passes each broadcast on to this host's neighbors, once.
#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Overlay {
    /// Whether the last event of each host's control link was its establishment.
    is_link_up: BTreeMap<NodeId, bool>,
    queue: Vec<(Arc<Broadcast>, u8)>,
    /// The origins and tokens of the current and the previous [`DUPLICATE_WINDOW`].
    seen: [BTreeSet<(NodeId, u64)>; 2],
    rotated_at: Duration,
    forwarded_at: Option<Duration>,
    /// The last batch, and its receivers. Neighbors that replace them get it too.
    last_batch: Option<(BroadcastBatch, BTreeSet<NodeId>)>,
}

impl Overlay {
    pub fn record_link_change(&mut self, node: NodeId, is_up: bool) {
        if !node.is_frontend() {
            self.is_link_up.insert(node, is_up);
        }
    }

    pub fn list_connected_hosts(&self) -> impl Iterator<Item = NodeId> {
        self.is_link_up.iter().filter(|(_, is_up)| **is_up).map(|(node, _)| *node)
    }

    pub fn enqueue_broadcast(&mut self, broadcast: &Arc<Broadcast>, hop_count: u8) {
        let key = (broadcast.origin, broadcast.token);
        let has_room = self.queue.len() < MAX_QUEUED_COUNT && self.seen[0].len() < MAX_SEEN_COUNT;
        let is_valid = hop_count < MAX_HOP_COUNT && broadcast.targets.len() <= MAX_TARGET_COUNT;
        if has_room && is_valid && !self.seen[1].contains(&key) && self.seen[0].insert(key) {
            self.queue.push((broadcast.clone(), hop_count + 1));
        }
    }

    /// Returns the broadcasts that are new to this host, if it is time to pass them on.
    pub fn take_batch(&mut self, now: Duration) -> Option<BroadcastBatch> {
        if now >= self.rotated_at + DUPLICATE_WINDOW {
            self.seen[1] = take(&mut self.seen[0]);
            self.rotated_at = now;
        }
        let age = self.forwarded_at.map_or(Duration::MAX, |at| now - at);
        self.last_batch.take_if(|_| age > DUPLICATE_WINDOW);
        if self.queue.is_empty() || age < FORWARD_INTERVAL {
            return None;
        }
        let batch = BroadcastBatch::from(take(&mut self.queue));
        self.forwarded_at = Some(now);
        self.last_batch = Some((batch.clone(), BTreeSet::new()));
        Some(batch)
    }

    /// Returns a message for each neighbor that has not been sent the last batch.
    pub fn build_messages(&mut self, id: NodeId, directory: &Directory) -> Vec<(NodeId, Message)> {
        let Some((batch, receivers)) = &mut self.last_batch else { return Vec::new() };
        let is_usable = |node: &&NodeId| self.is_link_up.get(node) != Some(&false);
        if receivers.iter().filter(is_usable).count() >= MIN_USABLE_NEIGHBOR_COUNT {
            return Vec::new();
        }
        let hosts = &directory.get_catalog().hosts;
        let mut degree = BASE_DEGREE;
        let neighbors = loop {
            // Symmetric, so that a pair shares one connection. A growing fleet only drops old pairs.
            let limit = (u64::MAX / hosts.len().max(1) as u64).saturating_mul(degree);
            let is_neighbor = |node: &NodeId| {
                *node != id && hash_pair(id.0.min(node.0), id.0.max(node.0)) <= limit
            };
            let neighbors = Vec::from_iter(hosts.keys().copied().filter(is_neighbor));
            let usable_count = neighbors.iter().filter(is_usable).count();
            if usable_count >= MIN_USABLE_NEIGHBOR_COUNT || limit == u64::MAX {
                break neighbors;
            }
            degree *= 2;
        };
        let added = neighbors.into_iter().filter(|node| receivers.insert(*node));
        added.map(|node| (node, Message::Broadcasts(batch.clone()))).collect()
    }
}
