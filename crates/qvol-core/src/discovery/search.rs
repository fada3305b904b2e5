//! Reaches every host without a connection to each: to search for a volume that is not where the
//! hints say, and to announce a new address.
//!
//! Each host passes a broadcast on once, to its *neighbors*: about 16 hosts that a hash of both ids
//! selects. So a search costs the fleet no TLS handshake beyond those links, even if every host
//! searches at once, as after a power loss.
//!
//! A broadcast that a guest waits for is *retained*, and sent to each neighbor that connects later. So it
//! also reaches the hosts that start after it, and its origin need not repeat it.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem::take,
    sync::Arc,
    time::Duration,
};

use serde::{Deserialize, Serialize};

use crate::{
    HostInfo, Message, NameCheck, NodeId, VolumeId, VolumeLocation, compute_name_hash,
    discovery::directory::{Directory, hash_pair},
    shard::rollback::history::DiskRestart,
    timing::{RETRANSMIT_INTERVAL, SLOW_TICK, from_millis},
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
/// A host that has gained no link for this long has all that it can get.
const CONNECTION_GAP: Duration = from_millis(500);
/// A node's own broadcasts repeat at doubling intervals, which a new target resets.
const MIN_ROUND_INTERVAL: Duration = from_millis(250);
const MAX_ROUND_INTERVAL: Duration = Duration::from_secs(2);
/// Every host decodes each broadcast once for each neighbor, so a fleet that is short of CPU, and
/// searches for that reason, would have time for nothing else. A host therefore postpones its repeats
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
/// How long a host retains a broadcast. It outlasts the promised recovery from a power loss.
pub(crate) const RETENTION_TIME: Duration = Duration::from_secs(15);
/// A broadcast is recognized for one to two of these, which exceeds [`RETENTION_TIME`].
/// [`MAX_HOP_COUNT`] ends one that is slower.
const DUPLICATE_WINDOW: Duration = Duration::from_secs(20);
/// The longest that a batch widens, and the period for which recent broadcasts are counted.
const BATCH_LIFETIME: Duration = Duration::from_secs(5);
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
/// The checks of about 60,000 names. Beyond this, the oldest broadcasts are not retained.
const MAX_RETAINED_BYTES: usize = 4 << 20;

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
    /// A client or a command waits for this, so even an overloaded host passes it on promptly.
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

    fn is_retained(&self) -> bool {
        self.is_urgent || self.checks.is_some()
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
    /// A client or a command waits for the result.
    is_awaited: bool,
    /// The standalone frontends that this host searches for.
    frontends: BTreeSet<NodeId>,
}

/// The targets that this node searches for, and when it broadcasts them.
#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Searches {
    requests: BTreeMap<SearchTarget, Request>,
    announced_version: Option<u64>,
    announce_until: Duration,
    /// When all targets were last broadcast.
    sent_at: Option<Duration>,
    /// When the next broadcast of new targets may leave.
    next_urgent_at: Duration,
    interval: Duration,
}

/// The content of a node's own broadcast.
pub(crate) struct SearchRound {
    pub host: Option<HostInfo>,
    pub targets: Vec<SearchTarget>,
    pub is_urgent: bool,
}

impl Searches {
    /// `cached_version` is that of this host's record in the catalog that it starts with.
    pub fn new(cached_version: Option<u64>) -> Self {
        Self { announced_version: cached_version, ..Self::default() }
    }

    /// Starts or continues a search. The caller repeats this until it has found `target`.
    pub fn request_target(&mut self, target: SearchTarget, is_awaited: bool, now: Duration) {
        if let Some(request) = self.extend_request(target, now + TARGET_TIMEOUT) {
            request.is_awaited |= is_awaited;
        }
    }

    pub fn request_for_frontend(&mut self, frontend: NodeId, target: SearchTarget, now: Duration) {
        if let Some(request) =
            self.extend_request(target, now + MAX_ROUND_INTERVAL + TARGET_TIMEOUT)
            && request.frontends.len() < MAX_FRONTENDS_PER_TARGET
            && request.frontends.insert(frontend)
        {
            request.is_awaited |= frontend.is_frontend();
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

    /// Returns the broadcast that is due. `postponement` does not delay the first one of an awaited target.
    pub fn start_round(
        &mut self,
        own_host: Option<&HostInfo>,
        postponement: Duration,
        now: Duration,
    ) -> Option<SearchRound> {
        let version = own_host.map(|host| host.version);
        if std::mem::replace(&mut self.announced_version, version) != version {
            self.announce_until = now + ANNOUNCEMENT_DURATION;
            self.interval = MIN_ROUND_INTERVAL;
        }
        self.requests.retain(|_, request| now < request.expires_at || !request.is_sent);
        let host = own_host.filter(|_| now < self.announce_until);
        let is_early = self.sent_at.is_some_and(|at| now < at + self.interval + postponement);
        let is_new = |request: &Request| request.is_awaited && !request.is_sent;
        let is_urgent = self.requests.values().any(is_new);
        if (is_early && !(is_urgent && now >= self.next_urgent_at))
            || (host.is_none() && self.requests.is_empty())
        {
            return None;
        }
        self.next_urgent_at = now + MIN_ROUND_INTERVAL;
        if !is_early {
            self.sent_at = Some(now);
            self.interval = (self.interval * 2).min(MAX_ROUND_INTERVAL);
        }
        let mut targets = Vec::new();
        for (target, request) in self.requests.iter_mut().filter(|it| !is_early || is_new(it.1)) {
            request.is_sent = true;
            targets.push(*target);
        }
        Some(SearchRound { host: host.filter(|_| !is_early).cloned(), targets, is_urgent })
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
    /// How many were new in the current and the previous [`BATCH_LIFETIME`].
    recent_counts: [u32; 2],
    counted_since: Duration,
    forwarded_at: Option<Duration>,
    /// The last batch, and its receivers. Neighbors that replace them get it too.
    last_batch: Option<(BroadcastBatch, BTreeSet<NodeId>)>,
    /// Each with its hop count, and the time until which it is retained.
    retained: VecDeque<(Arc<Broadcast>, u8, Duration)>,
    retained_bytes: usize,
    /// The neighbors that have been sent all of `retained` from before the last batch.
    current_neighbors: BTreeSet<NodeId>,
    /// A receiver of the last batch has connected again, and needs `retained`.
    has_reconnected_receiver: bool,
    probed_at: Duration,
    /// When a link of any channel last came up.
    connected_at: Option<Duration>,
    scheduling_delay: Duration,
}

impl BroadcastGraph {
    pub fn set_scheduling_delay(&mut self, delay: Duration) {
        self.scheduling_delay = delay;
    }

    /// See [`MAX_ROUND_POSTPONEMENT`].
    pub fn get_round_postponement(&self) -> Duration {
        (self.scheduling_delay * self.recent_counts.iter().sum()).min(MAX_ROUND_POSTPONEMENT)
    }

    pub fn get_scheduling_delay(&self) -> Duration {
        self.scheduling_delay
    }

    fn get_forward_interval(&self) -> Duration {
        (FORWARD_INTERVAL + self.scheduling_delay * FORWARD_DELAY_FACTOR).min(MAX_FORWARD_INTERVAL)
    }

    /// Returns how long an urgent broadcast takes to reach every host, if all are as busy as this one.
    pub fn estimate_broadcast_time(&self) -> Duration {
        (FORWARD_INTERVAL + SLOW_TICK + self.scheduling_delay * HOP_DELAY_FACTOR)
            * TYPICAL_HOP_COUNT
    }

    /// Whether an urgent broadcast that this node queued at `queued_at` has had the time to reach every host.
    pub fn has_reached_all_hosts(&self, queued_at: Duration, now: Duration) -> bool {
        let start =
            self.widened_at.unwrap_or_default().clamp(queued_at, queued_at + BATCH_LIFETIME);
        // A search for responsive neighbors may be under way. It ends once every host has been tried.
        let is_widening = self.silent_since.is_some() && now < queued_at + BATCH_LIFETIME;
        !is_widening && now >= start + self.estimate_broadcast_time()
    }

    /// Whether links keep coming up, so that a host's silence may only mean that its turn has not come.
    pub fn is_connecting(&self, now: Duration) -> bool {
        let timeout = CONNECTION_GAP + self.scheduling_delay * HOP_DELAY_FACTOR;
        self.connected_at.is_some_and(|at| now < at + timeout)
    }

    pub fn record_connection(&mut self, now: Duration) {
        self.connected_at = Some(now);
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
        // Only a first dial that succeeds delivers everything that was sent before.
        let is_first = self.is_link_up.insert(node, is_up).is_none();
        if !is_up {
            return;
        }
        self.heard_at.insert(node, now);
        self.silent_since = None;
        if !is_first {
            self.current_neighbors.remove(&node);
            if let Some((_, receivers)) = &self.last_batch {
                self.has_reconnected_receiver |= receivers.contains(&node);
            }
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
        let may_widen =
            now >= FIRST_WIDENING_TIME || self.retained.iter().any(|it| it.0.checks.is_some());
        let is_due = may_widen && now >= since + self.get_widening_interval();
        if is_due {
            (self.widening_count, self.silent_since) = (self.widening_count + 1, Some(now));
            self.widened_at = Some(now);
        }
        is_due
    }

    fn get_min_degree(&self) -> u64 {
        BASE_DEGREE * WIDENING_FACTOR.pow(self.widening_count)
    }

    pub fn list_connected_hosts(&self) -> impl Iterator<Item = NodeId> {
        self.is_link_up.iter().filter(|(_, is_up)| **is_up).map(|(node, _)| *node)
    }

    pub fn enqueue_broadcast(&mut self, broadcast: &Arc<Broadcast>, hop_count: u8) {
        let key = (broadcast.origin, broadcast.token);
        let [current, previous] = &mut self.seen;
        let has_room = self.queue.len() < MAX_QUEUED_COUNT && current.len() < MAX_SEEN_COUNT;
        let is_valid = hop_count < MAX_HOP_COUNT && broadcast.targets.len() <= MAX_TARGET_COUNT;
        if has_room && is_valid && !previous.contains(&key) && current.insert(key) {
            self.recent_counts[0] += 1;
            self.queue.push((broadcast.clone(), hop_count + 1));
        }
    }

    pub fn list_retained(&self) -> Vec<Arc<Broadcast>> {
        self.retained.iter().map(|(broadcast, ..)| broadcast.clone()).collect()
    }

    fn remove_expired(&mut self, now: Duration) {
        if now >= self.rotated_at + DUPLICATE_WINDOW {
            self.seen[1] = take(&mut self.seen[0]);
            self.rotated_at = now;
        }
        if now >= self.counted_since + BATCH_LIFETIME {
            (self.recent_counts, self.counted_since) = ([0, self.recent_counts[0]], now);
        }
        while let Some((broadcast, ..)) = self
            .retained
            .pop_front_if(|(.., until)| now >= *until || self.retained_bytes > MAX_RETAINED_BYTES)
        {
            self.retained_bytes -= broadcast.estimate_bytes();
        }
        let is_old = self.forwarded_at.is_some_and(|at| now > at + BATCH_LIFETIME);
        if is_old && self.retained.is_empty() && self.last_batch.take().is_some() {
            (self.widening_count, self.silent_since) = (0, None);
        }
    }

    /// Returns the broadcasts that are new to this host, if it is time to pass them on.
    pub fn take_batch(&mut self, now: Duration) -> Option<Vec<Arc<Broadcast>>> {
        self.remove_expired(now);
        let is_urgent = self.queue.iter().any(|(broadcast, _)| broadcast.is_urgent);
        let interval = if is_urgent { FORWARD_INTERVAL } else { self.get_forward_interval() };
        if self.queue.is_empty() || self.forwarded_at.is_some_and(|at| now < at + interval) {
            return None;
        }
        let responsive_count = self.count_responsive_neighbors() as u64;
        if responsive_count / WIDENING_FACTOR >= MIN_USABLE_NEIGHBOR_COUNT as u64 {
            self.widening_count = self.widening_count.saturating_sub(1);
        }
        let batch = BroadcastBatch::from(take(&mut self.queue));
        for (broadcast, hop_count) in batch.iter() {
            if broadcast.is_retained() {
                self.retained_bytes += broadcast.estimate_bytes();
                self.retained.push_back((broadcast.clone(), *hop_count, now + RETENTION_TIME));
            }
        }
        let broadcasts = batch.iter().map(|(broadcast, _)| broadcast.clone()).collect();
        self.forwarded_at = Some(now);
        let (_, receivers) = self.last_batch.replace((batch, BTreeSet::new())).unwrap_or_default();
        self.current_neighbors.retain(|node| receivers.contains(node));
        Some(broadcasts)
    }

    /// Returns a message for each neighbor that has not been sent the last batch, or the retained broadcasts.
    pub fn build_messages(
        &mut self,
        id: NodeId,
        directory: &Directory,
        now: Duration,
    ) -> Vec<(NodeId, Message)> {
        let host_count = directory.get_catalog().hosts.len();
        // A new batch gets its receivers first, or they would all count as silent.
        let mut nodes = self.add_receivers(id, directory, false);
        if self.last_batch.is_some() && self.widen_if_silent(host_count, now) {
            nodes.extend(self.add_receivers(id, directory, true));
        }
        let Some((batch, receivers)) = &self.last_batch else { return Vec::new() };
        if take(&mut self.has_reconnected_receiver) && !self.retained.is_empty() {
            let outdated = receivers.difference(&self.current_neighbors);
            nodes.extend(outdated.filter(|node| self.is_link_up(**node)));
        }
        // Only a message makes the transport dial again.
        let mut messages = Vec::new();
        if !self.retained.is_empty() && now >= self.probed_at + RETRANSMIT_INTERVAL {
            self.probed_at = now;
            let failed = receivers.difference(&nodes).filter(|node| {
                self.has_link_failed(**node) && are_neighbors(id, **node, BASE_DEGREE, host_count)
            });
            messages.extend(failed.map(|node| (*node, Message::Broadcasts(<_>::default()))));
        }
        let mut replay = None;
        for node in nodes {
            let needs_replay = !self.has_link_failed(node) && self.current_neighbors.insert(node);
            let batch = match needs_replay {
                true => replay.get_or_insert_with(|| self.build_replay(batch)),
                false => batch,
            };
            messages.push((node, Message::Broadcasts(batch.clone())));
        }
        messages
    }

    /// Returns the retained broadcasts, and the others of `last_batch`.
    fn build_replay(&self, last_batch: &BroadcastBatch) -> BroadcastBatch {
        let retained = self.retained.iter().map(|(it, hop_count, _)| (it.clone(), *hop_count));
        retained.chain(last_batch.iter().filter(|(it, _)| !it.is_retained()).cloned()).collect()
    }

    /// Returns the neighbors that become receivers of the last batch.
    fn add_receivers(
        &mut self,
        id: NodeId,
        directory: &Directory,
        is_widened: bool,
    ) -> BTreeSet<NodeId> {
        let hosts = &directory.get_catalog().hosts;
        let mut degree = self.get_min_degree();
        let Some((_, receivers)) = &mut self.last_batch else { return BTreeSet::new() };
        let is_usable = |node: &&NodeId| self.is_link_up.get(node) != Some(&false);
        if !is_widened && receivers.iter().filter(is_usable).count() >= MIN_USABLE_NEIGHBOR_COUNT {
            return BTreeSet::new();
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
        neighbors.into_iter().filter(|node| receivers.insert(*node)).collect()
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
    fn list_rounds(scheduling_delay: Duration, is_awaited: bool) -> Vec<Vec<SearchTarget>> {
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
            let target = SearchTarget::Name(u32::from(now == from_millis(100)));
            searches.request_target(target, is_awaited, now);
            searches.start_round(None, graph.get_round_postponement(), now)
        });
        rounds.map(|round| round.targets).collect()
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
            for (node, message) in messages {
                let Message::Broadcasts(batch) = message else { unreachable!() };
                assert_eq!(batch.len(), 1);
                graph.acknowledge_batch(id, &directory, node, &batch, now);
            }
        }
    }

    #[test]
    fn starved_host_in_a_searching_fleet_broadcasts_seldom_and_drops_no_target() {
        assert!(list_rounds(Duration::ZERO, false).len() >= 10);
        let rounds = list_rounds(from_millis(20), false);
        assert_eq!(rounds.len(), 3);
        assert!(rounds[1].contains(&SearchTarget::Name(1)));
    }

    #[test]
    fn starved_host_broadcasts_an_awaited_target_without_waiting_for_the_next_repeat() {
        let rounds = list_rounds(from_millis(20), true);
        assert_eq!(rounds.len(), 4);
        assert_eq!(rounds[1], [SearchTarget::Name(1)]);
    }
}
