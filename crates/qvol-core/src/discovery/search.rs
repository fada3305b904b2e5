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
    HostInfo, Message, NameCheck, NodeId, VolumeId, VolumeLocation, compute_name_hash,
    discovery::directory::{Directory, hash_pair},
    shard::rollback::history::DiskRestart,
    timing::{SLOW_TICK, from_millis},
};

/// The mean number of neighbors. With half of the fleet down, one host in 3,000 has none left.
const BASE_DEGREE: u64 = 16;
/// The degree doubles until this many neighbors are not known to be down.
const MIN_USABLE_NEIGHBOR_COUNT: usize = 4;
/// A dial to a silent host fails only after seconds. So the degree also grows, by [`WIDENING_FACTOR`],
/// after this long in which too few neighbors have answered and no link has come up.
const WIDENING_INTERVAL: Duration = from_millis(300);
const WIDENING_FACTOR: u64 = 4;
/// After a power loss even a host's first handshake is slow, and more dials would slow it further.
const FIRST_WIDENING_TIME: Duration = Duration::from_secs(2);
/// Broadcasts that arrive within this time share one message to each neighbor.
const FORWARD_INTERVAL: Duration = from_millis(100);
/// A node's own broadcasts repeat at doubling intervals, which a new target resets.
const MIN_ROUND_INTERVAL: Duration = from_millis(250);
const MAX_ROUND_INTERVAL: Duration = Duration::from_secs(2);
/// Every host decodes each broadcast once for each neighbor, so a fleet that is short of CPU, and
/// searches for that reason, would have time for nothing else. A host therefore postpones its next round
/// by its scheduling delay for each broadcast that it has seen lately, and at most by this.
const MAX_ROUND_POSTPONEMENT: Duration = Duration::from_secs(8);
/// The intervals of forwarding and widening grow by this many scheduling delays.
const FORWARD_DELAY_FACTOR: u32 = 32;
const MAX_FORWARD_INTERVAL: Duration = Duration::from_secs(1);
const WIDENING_DELAY_FACTOR: u32 = 64;
/// A target that has been broadcast is dropped unless it is requested again within this time.
const TARGET_TIMEOUT: Duration = from_millis(1500);
/// Peers that restart together learn each other's addresses from the seeds within this time.
const ANNOUNCEMENT_DURATION: Duration = Duration::from_secs(8);
/// A broadcast is recognized for one to two of these. [`MAX_HOP_COUNT`] ends one that is slower.
const DUPLICATE_WINDOW: Duration = Duration::from_secs(5);
const MAX_HOP_COUNT: u8 = 16;
/// A broadcast reaches every host of a fleet of thousands within this many hops.
const TYPICAL_HOP_COUNT: u32 = 4;
/// A hop waits for a CPU several times, and for the longer tick of an overloaded host.
const HOP_DELAY_FACTOR: u32 = 4;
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
    /// The hosts that saw the origin's disk in a state which it has lost.
    Witnesses(DiskRestart),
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
    #[serde(with = "host_as_json")]
    pub host: Option<HostInfo>,
    pub targets: Vec<SearchTarget>,
    /// The node that asks, which is the origin or a standalone frontend, and its checks.
    pub checks: Option<(NodeId, Vec<NameCheck>)>,
    /// A handshake waits only for this, so even an overloaded host passes it on promptly.
    pub is_urgent: bool,
}

/// A broadcast's encoding has no field names, which a [`HostInfo`] needs in order to grow.
mod host_as_json {
    use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};

    use crate::HostInfo;

    pub fn serialize<S: Serializer>(
        host: &Option<HostInfo>,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        let text = host.as_ref().map(serde_json::to_string).transpose();
        text.map_err(ser::Error::custom)?.serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<Option<HostInfo>, D::Error> {
        let text = Option::<String>::deserialize(deserializer)?;
        text.as_deref().map(serde_json::from_str).transpose().map_err(de::Error::custom)
    }
}

impl Broadcast {
    pub(crate) fn list_checks(&self) -> &[NameCheck] {
        self.checks.as_ref().map_or(&[], |(_, checks)| checks)
    }

    pub(crate) fn estimate_bytes(&self) -> usize {
        let host_bytes = 128 * usize::from(self.host.is_some());
        20 + 9 * self.targets.len() + size_of_val(self.list_checks()) + host_bytes
    }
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
    is_sent: bool,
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
        postponement: Duration,
        now: Duration,
    ) -> Option<(Option<HostInfo>, Vec<SearchTarget>)> {
        let version = own_host.map(|host| host.version);
        if std::mem::replace(&mut self.announced_version, version) != version {
            self.announce_until = now + ANNOUNCEMENT_DURATION;
            self.interval = MIN_ROUND_INTERVAL;
        }
        self.requests.retain(|_, request| now < request.expires_at || !request.is_sent);
        let host = own_host.filter(|_| now < self.announce_until);
        let is_early = self.sent_at.is_some_and(|at| now < at + self.interval + postponement);
        if is_early || (host.is_none() && self.requests.is_empty()) {
            return None;
        }
        self.sent_at = Some(now);
        self.requests.values_mut().for_each(|request| request.is_sent = true);
        self.interval = (self.interval * 2).min(MAX_ROUND_INTERVAL);
        Some((host.cloned(), self.requests.keys().copied().collect()))
    }
}

/// Passes each broadcast on to this host's neighbors, once.
#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct BroadcastGraph {
    /// Whether the last event of each host's control link was its establishment.
    is_link_up: BTreeMap<NodeId, bool>,
    /// When each host last sent a batch, or its control link came up.
    heard_at: BTreeMap<NodeId, Duration>,
    /// How often silence has multiplied the degree.
    widening_count: u32,
    widened_at: Option<Duration>,
    /// Since when too few neighbors have answered.
    silent_since: Option<Duration>,
    queue: Vec<(Arc<Broadcast>, u8)>,
    /// The origins and tokens of the current and the previous [`DUPLICATE_WINDOW`].
    seen: [BTreeSet<(NodeId, u64)>; 2],
    rotated_at: Duration,
    forwarded_at: Option<Duration>,
    /// The last batch, and its receivers. Neighbors that replace them get it too.
    last_batch: Option<(BroadcastBatch, BTreeSet<NodeId>)>,
    scheduling_delay: Duration,
}

impl BroadcastGraph {
    pub fn set_scheduling_delay(&mut self, delay: Duration) {
        self.scheduling_delay = delay;
    }

    /// See [`MAX_ROUND_POSTPONEMENT`].
    pub fn get_round_postponement(&self) -> Duration {
        let seen_count = self.seen.iter().map(BTreeSet::len).sum::<usize>() as u32;
        (self.scheduling_delay * seen_count).min(MAX_ROUND_POSTPONEMENT)
    }

    pub fn get_scheduling_delay(&self) -> Duration {
        self.scheduling_delay
    }

    fn get_forward_interval(&self) -> Duration {
        (FORWARD_INTERVAL + self.scheduling_delay * FORWARD_DELAY_FACTOR).min(MAX_FORWARD_INTERVAL)
    }

    /// Returns how long a host that is as busy as this one holds a check at most.
    pub fn estimate_hop_time(&self, is_early: bool) -> Duration {
        let interval = if is_early { self.get_forward_interval() } else { FORWARD_INTERVAL };
        interval + SLOW_TICK + self.scheduling_delay * HOP_DELAY_FACTOR
    }

    /// Whether a broadcast that this node queued at `queued_at` has had the time to reach every host.
    pub fn has_reached_all_hosts(
        &self,
        queued_at: Duration,
        hop_time: Duration,
        now: Duration,
    ) -> bool {
        let start =
            self.widened_at.unwrap_or_default().clamp(queued_at, queued_at + DUPLICATE_WINDOW);
        // A search for responsive neighbors may be under way. It ends once every host has been tried.
        let is_widening = self.silent_since.is_some() && now < queued_at + DUPLICATE_WINDOW;
        !is_widening && now >= start + hop_time * TYPICAL_HOP_COUNT
    }

    /// Whether the control link to `node` broke or could not be dialed, and has not come up since.
    pub fn has_link_failed(&self, node: NodeId) -> bool {
        self.is_link_up.get(&node) == Some(&false)
    }

    pub fn is_link_up(&self, node: NodeId) -> bool {
        self.is_link_up.get(&node) == Some(&true)
    }

    fn get_widening_interval(&self) -> Duration {
        WIDENING_INTERVAL + self.scheduling_delay * WIDENING_DELAY_FACTOR
    }

    pub fn record_link_change(&mut self, node: NodeId, is_up: bool, now: Duration) {
        if node.is_frontend() {
            return;
        }
        self.is_link_up.insert(node, is_up);
        if is_up {
            self.heard_at.insert(node, now);
            self.silent_since = None;
        }
    }

    /// Records a batch from `from`, and returns the reply that shows `from` that this host is up. A
    /// neighbor of the base degree needs none, because it gets each broadcast back.
    pub fn acknowledge_batch(
        &mut self,
        id: NodeId,
        directory: &Directory,
        from: NodeId,
        batch: &BroadcastBatch,
        now: Duration,
    ) -> Option<Message> {
        self.heard_at.insert(from, now);
        let host_count = directory.get_catalog().hosts.len();
        (!batch.is_empty() && !are_neighbors(id, from, BASE_DEGREE, host_count))
            .then(|| Message::Broadcasts(BroadcastBatch::default()))
    }

    /// Counts the receivers of the last batch that have shown since about then that they are up.
    fn count_responsive_neighbors(&self) -> usize {
        let since =
            self.forwarded_at.unwrap_or_default().saturating_sub(self.get_widening_interval());
        let receivers = self.last_batch.iter().flat_map(|(_, receivers)| receivers);
        receivers.filter(|node| self.heard_at.get(node).is_some_and(|at| *at >= since)).count()
    }

    /// Returns whether it has raised the degree.
    fn widen_if_silent(&mut self, host_count: usize, now: Duration) -> bool {
        let receiver_count = self.last_batch.as_ref().map_or(0, |(_, receivers)| receivers.len());
        if self.get_min_degree() >= host_count as u64
            || receiver_count + 1 >= host_count
            || self.count_responsive_neighbors() >= MIN_USABLE_NEIGHBOR_COUNT
        {
            self.silent_since = None;
            return false;
        }
        let since = *self.silent_since.get_or_insert(now);
        // A handshake waits for a check, which is not repeated.
        let may_widen = now >= FIRST_WIDENING_TIME || self.list_last_checks().next().is_some();
        let is_due = may_widen && now >= since + self.get_widening_interval();
        if is_due {
            (self.widening_count, self.silent_since) = (self.widening_count + 1, Some(now));
            self.widened_at = Some(now);
        }
        is_due
    }

    /// Returns the broadcasts of the last batch that carry checks.
    fn list_last_checks(&self) -> impl Iterator<Item = &(Arc<Broadcast>, u8)> {
        let broadcasts = self.last_batch.iter().flat_map(|(batch, _)| batch.iter());
        broadcasts.filter(|(broadcast, _)| broadcast.checks.is_some())
    }

    fn get_min_degree(&self) -> u64 {
        BASE_DEGREE * WIDENING_FACTOR.pow(self.widening_count)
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
        if self.last_batch.take_if(|_| age > DUPLICATE_WINDOW).is_some() {
            (self.widening_count, self.silent_since) = (0, None);
        }
        let is_urgent = self.queue.iter().any(|(broadcast, _)| broadcast.is_urgent);
        let interval = if is_urgent { FORWARD_INTERVAL } else { self.get_forward_interval() };
        if self.queue.is_empty() || age < interval {
            return None;
        }
        let responsive_count = self.count_responsive_neighbors() as u64;
        if responsive_count / WIDENING_FACTOR >= MIN_USABLE_NEIGHBOR_COUNT as u64 {
            self.widening_count = self.widening_count.saturating_sub(1);
        }
        // Unlike a search, a check is not repeated, so it must also reach the neighbors that are added.
        if self.silent_since.is_some() {
            let room = MAX_QUEUED_COUNT - self.queue.len();
            let checks = Vec::from_iter(self.list_last_checks().take(room).cloned());
            self.queue.extend(checks);
        }
        let batch = BroadcastBatch::from(take(&mut self.queue));
        self.forwarded_at = Some(now);
        self.last_batch = Some((batch.clone(), BTreeSet::new()));
        Some(batch)
    }

    /// Returns a message for each neighbor that has not been sent the last batch.
    pub fn build_messages(
        &mut self,
        id: NodeId,
        directory: &Directory,
        now: Duration,
    ) -> Vec<(NodeId, Message)> {
        // A new batch gets its receivers first, or they would all count as silent.
        let mut messages = self.add_receivers(id, directory, false);
        if self.last_batch.is_some()
            && self.widen_if_silent(directory.get_catalog().hosts.len(), now)
        {
            messages.extend(self.add_receivers(id, directory, true));
        }
        messages
    }

    fn add_receivers(
        &mut self,
        id: NodeId,
        directory: &Directory,
        is_widened: bool,
    ) -> Vec<(NodeId, Message)> {
        let hosts = &directory.get_catalog().hosts;
        let mut degree = self.get_min_degree();
        let Some((batch, receivers)) = &mut self.last_batch else { return Vec::new() };
        let is_usable = |node: &&NodeId| self.is_link_up.get(node) != Some(&false);
        if !is_widened && receivers.iter().filter(is_usable).count() >= MIN_USABLE_NEIGHBOR_COUNT {
            return Vec::new();
        }
        let neighbors = loop {
            let is_neighbor = |node: &NodeId| are_neighbors(id, *node, degree, hosts.len());
            let neighbors = Vec::from_iter(hosts.keys().copied().filter(is_neighbor));
            let usable_count = neighbors.iter().filter(is_usable).count();
            if usable_count >= MIN_USABLE_NEIGHBOR_COUNT || degree > hosts.len() as u64 {
                break neighbors;
            }
            degree *= 2;
        };
        let added = neighbors.into_iter().filter(|node| receivers.insert(*node));
        added.map(|node| (node, Message::Broadcasts(batch.clone()))).collect()
    }
}

/// Symmetric, so that a pair shares one connection. A growing fleet only drops old pairs.
fn are_neighbors(first: NodeId, second: NodeId, degree: u64, host_count: usize) -> bool {
    let limit = (u64::MAX / host_count.max(1) as u64).saturating_mul(degree);
    first != second && hash_pair(first.0.min(second.0), first.0.max(second.0)) <= limit
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the rounds of 20 s in which 600 other hosts search too. The second target is requested once.
    fn list_rounds(scheduling_delay: Duration) -> Vec<Vec<SearchTarget>> {
        let (mut searches, mut graph) = (Searches::default(), BroadcastGraph::default());
        graph.set_scheduling_delay(scheduling_delay);
        for origin in (0..600).map(NodeId) {
            let broadcast = Broadcast {
                origin,
                token: 0,
                host: None,
                targets: Vec::new(),
                checks: None,
                is_urgent: false,
            };
            graph.enqueue_broadcast(&broadcast.into(), 0);
        }
        let rounds = (0..20_000).step_by(50).map(from_millis).filter_map(|now| {
            searches.request_target(SearchTarget::Name(u32::from(now == from_millis(100))), now);
            searches.start_round(None, graph.get_round_postponement(), now)
        });
        rounds.map(|(_, targets)| targets).collect()
    }

    fn build_broadcast(token: u64, has_check: bool) -> Arc<Broadcast> {
        let (origin, targets) = (NodeId(1), Vec::new());
        let checks = has_check.then_some((origin, Vec::new()));
        Arc::new(Broadcast { origin, token, host: None, targets, checks, is_urgent: has_check })
    }

    #[test]
    fn starved_host_delays_a_search_but_no_check() {
        let mut graph = BroadcastGraph::default();
        graph.set_scheduling_delay(from_millis(25));
        let is_forwarded = [(0, true), (100, false), (101, true)].map(|(token, has_check)| {
            graph.enqueue_broadcast(&build_broadcast(token, has_check), 0);
            graph.take_batch(from_millis(token)).is_some()
        });
        assert_eq!(is_forwarded, [true, false, true]);
    }

    #[test]
    fn batch_in_every_tick_neither_widens_nor_repeats_checks() {
        let hosts = (0..600).map(|index| {
            let host = HostInfo { name: format!("node{index}"), ..HostInfo::default() };
            (host.get_id(), host)
        });
        let hosts = Arc::new(BTreeMap::from_iter(hosts));
        let directory = Directory::new(crate::CatalogCopy { hosts, ..Default::default() });
        let (id, mut graph) = (NodeId::from_name("node0"), BroadcastGraph::default());
        for tick in 0..40 {
            let now = from_millis(125 * tick);
            graph.enqueue_broadcast(&build_broadcast(tick, true), 0);
            let batch = graph.take_batch(now).unwrap();
            let messages = graph.build_messages(id, &directory, now);
            assert!(
                batch.len() <= 2 && messages.len() <= 32,
                "{} to {}",
                batch.len(),
                messages.len()
            );
            for (node, _) in messages {
                graph.acknowledge_batch(id, &directory, node, &batch, now);
            }
        }
    }

    #[test]
    fn starved_host_in_a_searching_fleet_broadcasts_seldom_and_drops_no_target() {
        assert!(list_rounds(Duration::ZERO).len() >= 10);
        let rounds = list_rounds(from_millis(20));
        assert_eq!(rounds.len(), 3);
        assert!(rounds[1].contains(&SearchTarget::Name(1)));
    }
}
