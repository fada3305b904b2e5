//! All roles of one process, as one state machine.

mod broadcasts;
mod calls;
mod dispatch;
mod gossip;
mod invitations;
mod lookup;
mod majority_probes;
mod name_queries;
mod rivals;
mod timers;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

pub(crate) use self::majority_probes::Finding;
use self::{
    calls::OutgoingCall, gossip::Gossip, lookup::Lookups, majority_probes::MajorityProbes,
    name_queries::StoreQueries, rivals::Rivals, timers::Timers,
};
use crate::{
    CallResult, CatalogCopy, Channel, ClientCheck, ClientId, CloseKind, ConnectionId, DiskEvidence,
    DiskPosition, HostInfo, Incident, IoError, IoReply, IoRequest, MarkerState, Message, NodeId,
    OpenError, OpenedVolume, RecordError, Settings, Storage, VolumeId, VolumeSelector,
    context::Context, discovery::directory::Directory, discovery::search::Overlay,
    gateway::candidate::Candidate, gateway::controller::Controller, gateway::frontend::Frontend,
    shard::ReplicaSet,
};

/// A longer gap between two polls means that the process was paused, and counts as only this much.
const MAX_TIME_STEP: Duration = Duration::from_millis(300);

#[derive(Clone, Debug)]
pub enum Role {
    /// Stores replicas, runs controllers and serves clients. `version` and `is_draining` are ignored.
    Host(HostInfo),
    /// Only serves clients (`qvol attach`). It accepts no peer connection, and its storage stays empty.
    Frontend { id: NodeId, preferred_controller: Option<NodeId> },
}

#[derive(Clone, Debug)]
pub struct NodeOptions {
    pub role: Role,
    pub settings: Settings,
    /// Source of the incarnation, of new ids and of jitter. Must differ at each start.
    pub seed: u64,
    /// The wall clock when `now` is zero, since 1970. Safety does not depend on it.
    pub start_time: Duration,
    /// The copy saved after the last [`Event::CatalogChanged`], or an empty one.
    pub catalog: CatalogCopy,
    pub evidence: DiskEvidence,
}

/// What the caller must do on the node's behalf.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Event {
    /// Send on [`Message::get_channel`], dialing if need be. Dropping it is safe. Never to oneself.
    Send { to: NodeId, message: Message },
    /// Answers [`Node::open_connection`].
    Opened { connection: ConnectionId, result: Result<OpenedVolume, OpenError> },
    /// Close the socket without answering its requests, so that the client reconnects and resends
    /// them. Then call [`Node::close_connection`].
    Close { connection: ConnectionId },
    /// Call [`Node::finish_probe`] once the socket proves to be open: over TCP, when the client's
    /// kernel acknowledges a new byte.
    Probe { connection: ConnectionId },
    /// Pass this to [`Node::answer_client_check`].
    CheckClients(ClientCheck),
    /// Answers [`Node::submit_request`].
    Completed { connection: ConnectionId, cookie: u64, result: Result<IoReply, IoError> },
    /// Answers [`Node::start_call`].
    CallCompleted { token: u64, result: CallResult },
    /// [`Node::get_catalog`] has changed: update peer addresses, and save it soon.
    CatalogChanged,
}

/// One iteration of the caller's loop is: [`Node::set_time`], every input that is ready,
/// [`Node::poll`], then [`Node::pop_event`] until it returns `None`. The caller then sleeps until an
/// input, a disk completion or [`Node::get_deadline`].
#[derive(Clone, Debug)]
pub struct Node<S> {
    context: Context,
    frontend: Frontend,
    replicas: ReplicaSet<S>,
    controllers: BTreeMap<VolumeId, Controller>,
    dirty_controllers: BTreeSet<VolumeId>,
    candidates: BTreeMap<VolumeId, Candidate>,
    lookups: Lookups,
    store_queries: StoreQueries,
    rivals: Rivals,
    calls: BTreeMap<u64, OutgoingCall>,
    majority_probes: MajorityProbes,
    gossip: Gossip,
    overlay: Overlay,
    timers: Timers,
    marker_state: MarkerState,
    duplicate_peers: Vec<NodeId>,
    start_time: Duration,
    /// The caller's time, which includes pauses.
    external_now: Duration,
}

impl<S: Storage> Node<S> {
    /// Starts from the recovered `storage`, with `now` at zero. An error has changed nothing.
    pub fn new(options: NodeOptions, storage: S) -> Result<Self, RecordError> {
        let NodeOptions { role, settings, seed, start_time, catalog, evidence } = options;
        let (id, preferred_controller) = match &role {
            Role::Host(host) => (host.get_id(), Some(host.get_id())),
            Role::Frontend { id, preferred_controller } => (*id, *preferred_controller),
        };
        let mut context = Context::new(id, settings, seed, Directory::new(catalog));
        context.unix_time = start_time.as_secs();
        let replicas = ReplicaSet::open(&mut context, storage, start_time, &evidence)?;
        context.is_restarted = replicas.get_configs().next().is_some();
        if let Role::Host(host) = role {
            context.disk = replicas.get_disk_id();
            let host = HostInfo { is_draining: replicas.is_draining(), ..host };
            context.directory.set_own_host(host, context.unix_time);
        }
        let mut frontend = Frontend::default();
        frontend.preferred_controller = preferred_controller;
        Ok(Self {
            context,
            frontend,
            replicas,
            controllers: BTreeMap::new(),
            dirty_controllers: BTreeSet::new(),
            candidates: BTreeMap::new(),
            lookups: Lookups::default(),
            store_queries: StoreQueries::default(),
            calls: BTreeMap::new(),
            majority_probes: MajorityProbes::default(),
            gossip: Gossip::default(),
            overlay: Overlay::default(),
            rivals: Rivals::default(),
            timers: Timers::default(),
            marker_state: MarkerState::default(),
            duplicate_peers: Vec::new(),
            start_time,
            external_now: Duration::ZERO,
        })
    }

    pub fn get_id(&self) -> NodeId {
        self.context.id
    }

    fn is_host(&self) -> bool {
        self.context.directory.get_own_host().is_some()
    }

    /// `now` is the monotonic time since [`Node::new`].
    pub fn set_time(&mut self, now: Duration) {
        self.context.now += now.saturating_sub(self.external_now).min(MAX_TIME_STEP);
        self.external_now = self.external_now.max(now);
        self.context.unix_time = (self.start_time + self.external_now).as_secs();
    }

    pub fn get_deadline(&self) -> Duration {
        let deadline = self
            .get_next_tick()
            .min(self.replicas.get_deadline())
            .min(self.context.deferred.get_deadline());
        self.external_now + deadline.saturating_sub(self.context.now)
    }

    /// Returns for how long polling, instead of sleeping, would shorten a guest's wait.
    pub fn get_poll_time(&self) -> Duration {
        let poll_time = self.context.poll_until.saturating_sub(self.context.now);
        if self.context.settings.busy_poll { poll_time } else { Duration::ZERO }
    }

    /// Runs the timers and everything that the inputs have unblocked, until nothing is left to do.
    pub fn poll(&mut self) {
        self.start_poll();
        self.finish_poll();
    }

    /// The part of [`Node::poll`] before any disk I/O starts. A caller that sends the messages at
    /// this point overlaps their round trip with the local disk's submission.
    pub fn start_poll(&mut self) {
        self.replicas.get_storage_mut().complete(self.external_now);
        self.replicas.process_completions(&mut self.context);
        self.run_timers();
        self.run_deferral_timers();
        self.run_until_idle();
    }

    /// The rest of [`Node::poll`].
    pub fn finish_poll(&mut self) {
        self.replicas.submit_io(&self.context);
        while self.replicas.process_completions(&mut self.context) {
            self.run_until_idle();
            self.replicas.submit_io(&self.context);
        }
        self.replicas.suppress_wakeup(|address, index| {
            self.controllers.get(&address.volume).is_some_and(|controller| {
                controller.get_epoch() == address.epoch
                    && controller.is_awaiting_peer(&self.context, index)
            })
        });
        if self.context.directory.take_change() {
            self.context.events.push_back(Event::CatalogChanged);
        }
    }

    fn run_until_idle(&mut self) {
        loop {
            while let Some(message) = self.context.loopback.pop_front() {
                self.handle_message(self.context.id, message);
            }
            self.flush_roles();
            if !self.context.loopback.is_empty() {
                continue;
            }
            // Last, so that everything from this poll shares one WAL write.
            self.replicas.flush(&mut self.context);
            if !self.replicas.process_completions(&mut self.context)
                && self.context.loopback.is_empty()
            {
                break;
            }
        }
    }

    fn flush_roles(&mut self) {
        if std::mem::take(&mut self.replicas.needs_election) {
            self.run_elections();
        }
        if std::mem::take(&mut self.lookups.is_dirty) {
            self.advance_lookups();
        }
        self.frontend.flush(&mut self.context);
        while let Some(volume) = self.dirty_controllers.pop_first() {
            if let Some(controller) = self.controllers.get_mut(&volume) {
                controller.flush(&mut self.context);
                if controller.is_finished(&self.context) {
                    self.controllers.remove(&volume);
                }
            }
        }
    }

    pub fn pop_event(&mut self) -> Option<Event> {
        self.context.events.pop_front()
    }

    /// A connection to `peer` was established, by either side; a seed is introduced this way.
    pub fn handle_link_up(&mut self, peer: NodeId, channel: Channel) {
        if channel == Channel::Control {
            self.overlay.record_link_change(peer, true);
            self.introduce_host(peer);
        }
        for controller in self.controllers.values_mut() {
            controller.handle_link_change(&mut self.context, peer, channel, true);
        }
    }

    /// A connection to `peer` broke or was refused. Only a hint that speeds up retries.
    pub fn handle_link_down(&mut self, peer: NodeId, channel: Channel) {
        match channel {
            Channel::Control => {
                self.overlay.record_link_change(peer, false);
                self.lookups.record_link_failure(peer);
                self.replicas.handle_link_down(&mut self.context, peer);
            }
            Channel::Data => self.frontend.handle_link_change(peer),
            Channel::Resync => {}
        }
        for controller in self.controllers.values_mut() {
            controller.handle_link_change(&mut self.context, peer, channel, false);
        }
    }

    /// Always followed by [`Node::close_connection`], even if it fails.
    pub fn open_connection(
        &mut self,
        connection: ConnectionId,
        selector: VolumeSelector,
        client: ClientId,
    ) {
        self.lookups.add_connection(connection, selector, client);
        self.start_connection_lookup(connection);
    }

    /// Returns the last size of the deleted `volume`, if `client` wrote to it.
    pub fn find_deleted_size(&self, volume: VolumeId, client: &ClientId) -> Option<u64> {
        let config = self.context.routes.get(volume)?.config.as_ref()?;
        let is_writer = config.list_writing_clients().iter().any(|other| other.may_be(client));
        (config.is_deleted && (is_writer || config.is_fenced(client))).then_some(config.size_bytes)
    }

    /// `cookie` is only echoed. The caller bounds the number and bytes of unanswered requests.
    pub fn submit_request(&mut self, connection: ConnectionId, cookie: u64, request: IoRequest) {
        self.frontend.submit(&mut self.context, connection, cookie, request);
    }

    /// Requests not yet started never start, and no more events name the connection. After
    /// NBD_CMD_DISC, wait for the answers first. After a hangup, call this before the next
    /// [`Node::poll`], and submit nothing that is still unread.
    pub fn close_connection(&mut self, connection: ConnectionId, kind: CloseKind) {
        self.lookups.remove_connection(connection);
        self.frontend.remove_connection(&self.context, connection, kind);
        self.context.events.retain(|event| match event {
            Event::Opened { connection: other, .. }
            | Event::Completed { connection: other, .. }
            | Event::Close { connection: other }
            | Event::Probe { connection: other } => *other != connection,
            _ => true,
        });
    }

    /// The client's kernel has acknowledged a byte that was sent after [`Event::Probe`].
    pub fn finish_probe(&mut self, connection: ConnectionId) {
        self.frontend.finish_probe(connection);
    }

    /// Says whether the client's kernel has answered nothing for `writer_timeout`, so that another
    /// client may displace it.
    pub fn set_connection_silent(&mut self, connection: ConnectionId, is_silent: bool) {
        self.frontend.set_silent(connection, is_silent);
    }

    /// `is_dead` must hold only for a client that can never connect again.
    pub fn answer_client_check(
        &mut self,
        check: ClientCheck,
        is_dead: impl FnMut(&ClientId) -> bool,
    ) {
        self.frontend.answer_client_check(&mut self.context, check, is_dead);
    }

    pub fn get_catalog(&self) -> &CatalogCopy {
        self.context.directory.get_catalog()
    }

    /// Returns the names known here, for NBD_OPT_LIST.
    pub fn list_volume_names(&self) -> Vec<String> {
        let configs = self.replicas.get_configs().chain(self.context.routes.get_configs());
        let names = configs.filter(|config| !config.is_deleted).map(|config| &config.name);
        let names: BTreeSet<&String> = names.chain(self.get_catalog().volumes.keys()).collect();
        names.into_iter().cloned().collect()
    }

    /// Hands the controllers to other nodes before an orderly exit. Keep polling until
    /// [`Node::is_stopped`], for a second or two at most.
    pub fn start_shutdown(&mut self) {
        self.context.is_stopping = true;
        self.frontend.preferred_controller = None;
        self.hand_over_controllers(0);
    }

    pub fn is_stopped(&self) -> bool {
        self.controllers
            .values()
            .all(|controller| controller.list_successors(&self.context).is_empty())
    }

    /// Returns the position for a [`crate::DiskMarker`], once this start is durable. Whenever its
    /// `boot_number` is new, the caller must save it durably before it acts on another event.
    pub fn get_disk_position(&self) -> Option<DiskPosition> {
        self.replicas.get_published_position()
    }

    /// Only sets what the status reports.
    pub fn set_marker_state(&mut self, state: MarkerState) {
        self.marker_state = state;
    }

    /// Only sets what the status reports.
    pub fn set_duplicate_peers(&mut self, peers: Vec<NodeId>) {
        self.duplicate_peers = peers;
    }

    pub fn list_incidents(&self) -> Vec<Incident> {
        self.context.incidents.list_all()
    }

    pub fn get_storage(&self) -> &S {
        self.replicas.get_storage()
    }

    pub fn get_storage_mut(&mut self) -> &mut S {
        self.replicas.get_storage_mut()
    }

    pub fn into_storage(self) -> S {
        self.replicas.into_storage()
    }
}
