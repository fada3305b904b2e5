//! What the roles of a gateway share: time, randomness, the outbox and the hints about other nodes.

use std::{collections::BTreeSet, collections::VecDeque, sync::Arc, time::Duration};

use crate::{
    Channel, Counters, Endpoint, Epoch, Event, Incarnation, IncidentKind, MachineId, Member,
    Message, NodeId, ReplicaRequest, SearchTarget, Settings, VolumeId, VolumeLocation,
    deferred::DeferredMessages,
    discovery::directory::Directory,
    discovery::peers::Peers,
    discovery::routes::Routes,
    discovery::search::Searches,
    flow::{Backoff, DeadlineQueue, PeerLatencies},
    gateway::frontend::Suspicions,
    incident::Incidents,
    paths::PathFault,
    timing::QUERY_LIFETIME,
};

/// The longest that a search waits for the links of a starting host.
const MAX_CONNECTION_TIME: Duration = Duration::from_secs(6);
/// Members that are asked in each lease interval have fallen silent after this long.
const MAX_ANSWER_AGE: Duration = Duration::from_millis(750);
/// In a restart storm, a round trip takes about this long.
const STORM_QUERY_INTERVAL: Duration = Duration::from_secs(1);
/// A host that is overloaded within this time of its start takes the whole fleet to be starting.
const RESTART_STORM_DURATION: Duration = Duration::from_secs(30);

/// What waits for an exact time. Everything else runs at the next tick.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Timer {
    /// A hedge or a retransmission.
    Controller(VolumeId),
    /// A retransmission.
    Candidate(VolumeId),
    /// The end of a wait for a late controller.
    Session(VolumeId),
    /// The deferred messages to this peer leave.
    Batch(Endpoint),
}

#[derive(Clone, Debug)]
pub(crate) struct Context {
    pub id: NodeId,
    pub incarnation: Incarnation,
    /// That of the sessions. A planned restart keeps it.
    pub frontend_incarnation: Incarnation,
    pub machine: MachineId,
    pub settings: Settings,
    /// See [`crate::clock::Clock`].
    pub now: Duration,
    /// The time of [`crate::Gateway::set_time`]. Unlike `now`, it includes pauses.
    pub uptime: Duration,
    pub unix_time: u64,
    pub rng: fastrand::Rng,
    pub counters: Counters,
    pub incidents: Incidents,
    pub directory: Directory,
    pub routes: Routes,
    pub searches: Searches,
    pub peers: Peers,
    pub latencies: PeerLatencies,
    pub suspicions: Suspicions,
    pub path_faults: Arc<[PathFault]>,
    pub deadlines: DeadlineQueue<Timer>,
    /// The volumes whose controller has held entries for a member without credit since the last slow tick.
    pub buffering_volumes: BTreeSet<VolumeId>,
    /// The start and the end of each write since the last tick, for the resync throttles of the shards.
    pub commit_times: Vec<[Duration; 2]>,
    /// The hosts that have a voter of one of this host's clones, by the clone's image.
    pub image_holders: BTreeSet<(crate::ImageId, NodeId)>,
    /// The process started with replicas on its disks.
    pub is_restarted: bool,
    pub is_stopping: bool,
    /// The stop is a planned restart, which the sessions outlast.
    pub is_restarting: bool,
    /// After a planned restart, the controllers stay away until this time or until the disks are open.
    pub resuming_until: Duration,
    /// See [`crate::Gateway::is_overloaded`].
    pub is_overloaded: bool,
    /// The host has so many replicas or controllers that their messages can queue for a long time.
    pub is_dense: bool,
    /// How many more automatic replacements may start before the next lease round.
    pub replacement_budget: usize,
    /// The host is starting, and its links keep coming up.
    pub is_connecting: bool,
    /// The host waits so long for a CPU that an election takes seconds.
    pub is_starved: bool,
    pub events: VecDeque<Event>,
    /// Messages to this gateway, which are handled within the same poll.
    pub loopback: VecDeque<Message>,
    pub deferred: DeferredMessages,
    last_token: u64,
    last_epoch_number: u64,
}

impl Context {
    pub fn new(id: NodeId, settings: Settings, seed: u64, directory: Directory) -> Self {
        let mut rng = fastrand::Rng::with_seed(seed);
        let incarnation = Incarnation(rng.u64(..));
        Self {
            id,
            incarnation,
            frontend_incarnation: incarnation,
            machine: MachineId::default(),
            latencies: PeerLatencies::new(settings.failure_timeout),
            deadlines: DeadlineQueue::default(),
            settings,
            now: Duration::ZERO,
            uptime: Duration::ZERO,
            unix_time: 0,
            // Random, so that a late reply to an earlier incarnation matches nothing.
            last_token: rng.u64(..1 << 62),
            rng,
            counters: Counters::default(),
            incidents: Incidents::default(),
            searches: Searches::new(
                directory.get_catalog().hosts.get(&id).map(|host| host.version),
            ),
            directory,
            routes: Routes::default(),
            peers: Peers::default(),
            suspicions: Suspicions::default(),
            path_faults: Arc::default(),
            buffering_volumes: BTreeSet::new(),
            commit_times: Vec::new(),
            image_holders: BTreeSet::new(),
            is_restarted: false,
            is_stopping: false,
            is_restarting: false,
            resuming_until: Duration::ZERO,
            is_overloaded: false,
            is_dense: false,
            replacement_budget: usize::MAX,
            is_connecting: false,
            is_starved: false,
            events: VecDeque::new(),
            loopback: VecDeque::new(),
            deferred: DeferredMessages::default(),
            last_epoch_number: 0,
        }
    }

    pub fn send(&mut self, to: impl Into<Endpoint>, message: Message) {
        let to = to.into();
        if self.incidents.is_blocked(&message) {
            return;
        }
        if to == self.id.into() {
            self.loopback.push_back(message);
        } else if message.get_relayed_config().is_none_or(|it| self.settings.supports_config(it)) {
            if message.get_channel() == Channel::Data {
                self.send_deferred(to);
            }
            self.events.push_back(Event::Send { to, message });
        }
    }

    /// Sends `message` to another node with the next one on [`Channel::Data`], or after a delay.
    pub fn defer(&mut self, to: Endpoint, message: Message) {
        if self.incidents.is_blocked(&message) {
            return;
        }
        match self.deferred.push_message(to, message, self.now) {
            Some(opened_at) => {
                let deadline = opened_at + self.settings.third_copy_delay;
                self.deadlines.set_deadline(Timer::Batch(to), Some(deadline));
            }
            None => self.send_deferred(to),
        }
    }

    pub fn send_deferred(&mut self, to: Endpoint) {
        if let Some(messages) = self.deferred.take_batch(to, self.now) {
            self.deadlines.set_deadline(Timer::Batch(to), None);
            self.events.extend(messages.into_iter().map(|message| Event::Send { to, message }));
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

    /// Follows a failed `check_invariant!`.
    #[cold]
    pub fn stop_volume(&mut self, volume: VolumeId, description: String) {
        self.counters.invariant_violations += 1;
        self.incidents.record(volume, IncidentKind::InvariantViolated, description);
    }

    pub fn get_elapsed(&self, since: Duration) -> Duration {
        self.now.saturating_sub(since)
    }

    /// Whether replies are most likely late for lack of CPU. See `journal/restart-storm.md`.
    pub fn is_in_restart_storm(&self) -> bool {
        self.is_overloaded && self.is_starting()
    }

    /// Returns whether a request is due. On a dense host, an early repeat would only lengthen the queue in
    /// which the first copy waits.
    pub fn try_request(&self, backoff: &mut Backoff, max_interval: Duration) -> bool {
        let is_due = backoff.try_attempt(self.now, max_interval);
        if is_due && self.is_dense {
            *backoff = Backoff::after(self.now, max_interval);
        }
        is_due
    }

    pub fn is_starting(&self) -> bool {
        self.now < RESTART_STORM_DURATION
    }

    /// Returns how much longer than usual a host may be silent, because its link may be yet to come.
    pub fn get_connection_allowance(&self) -> Duration {
        if self.is_connecting { MAX_CONNECTION_TIME } else { Duration::ZERO }
    }

    /// Returns how much longer than usual the hints have to lead to a controller, before a search starts.
    /// After a restart nearly every hint is right, and nearly every volume has yet to elect a controller.
    pub fn get_search_postponement(&self, volume: VolumeId) -> Duration {
        let route = self.routes.get(volume).filter(|_| self.is_starting());
        let since = self.now.saturating_sub(MAX_ANSWER_AGE + self.get_min_query_interval() * 4);
        match route.is_some_and(|route| route.has_current_quorum(since)) {
            true => RESTART_STORM_DURATION,
            false => self.get_connection_allowance(),
        }
    }

    /// Returns how long a question to another host is not repeated.
    pub fn get_min_query_interval(&self) -> Duration {
        if self.is_in_restart_storm() { STORM_QUERY_INTERVAL } else { Duration::ZERO }
    }

    /// Asks the route's nodes where the volume is, and all hosts once that leads to no controller.
    pub fn locate_volume(&mut self, volume: VolumeId) {
        self.advance_route(volume, false);
    }

    /// As [`Self::locate_volume`], for a client or a command. Overload does not delay its first search.
    pub fn locate_awaited_volume(&mut self, volume: VolumeId) {
        self.routes.record_demand(volume, self.now);
        self.advance_route(volume, true);
    }

    fn advance_route(&mut self, volume: VolumeId, is_awaited: bool) {
        if self.routes.get(volume).is_none_or(|route| route.is_deleted) {
            return;
        }
        if self.routes.record_wait(volume, self.get_search_postponement(volume), self.now) {
            self.searches.request_target(SearchTarget::Volume(volume), is_awaited, self.now);
        }
        self.send_queries(volume);
    }

    /// Asks the nodes that a search has found, at once.
    pub fn follow_hint(&mut self, hint: &VolumeLocation) {
        self.routes.add_search_result(hint, self.now);
        self.send_queries(hint.volume);
    }

    /// Asks the route's nodes where the volume is, for a client or a command.
    pub fn ask_route(&mut self, volume: VolumeId) {
        self.routes.record_demand(volume, self.now);
        self.send_queries(volume);
    }

    fn send_queries(&mut self, volume: VolumeId) {
        let awaited_at = self.routes.get(volume).and_then(|route| route.awaited_at);
        let is_awaited = awaited_at.is_some_and(|at| self.get_elapsed(at) <= QUERY_LIFETIME);
        for node in self.routes.start_query(volume, self.get_min_query_interval(), self.now) {
            // Another release may not know `LocateOrphan`, and a frontend may not send it.
            let hosts = &self.directory.get_catalog().hosts;
            let find_release = |node| hosts.get(&node).map(|host| &host.release);
            let is_known = find_release(self.id).is_some_and(|it| find_release(node) == Some(it));
            let query =
                if is_known && !is_awaited { Message::LocateOrphan } else { Message::Locate };
            self.send(node, query(volume));
        }
    }

    /// Keeps the confirmation of a serving volume fresh, with one query instead of one to each member.
    pub fn reconfirm_route(&mut self, volume: VolumeId) {
        if let Some(node) = self.routes.start_reconfirmation(volume, self.id, self.now) {
            self.send(node, Message::Locate(volume));
        }
    }

    pub fn is_replacement_suspended(&self) -> bool {
        self.peers.is_replacement_suspended(self.now, self.settings.replace_delay)
    }

    pub fn allocate_token(&mut self) -> u64 {
        self.last_token += 1;
        self.last_token
    }

    /// Returns an epoch above `highest_number` that this incarnation has used for no volume.
    pub fn allocate_epoch(&mut self, highest_number: u64) -> Epoch {
        self.last_epoch_number = self.last_epoch_number.max(highest_number).saturating_add(1);
        Epoch { number: self.last_epoch_number, node: self.id, incarnation: self.incarnation }
    }

    /// Makes every later epoch of this node higher than `epoch`.
    pub fn observe_epoch(&mut self, epoch: Epoch) {
        self.last_epoch_number = self.last_epoch_number.max(epoch.number);
    }
}
