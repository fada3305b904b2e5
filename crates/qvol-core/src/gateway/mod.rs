//! The roles that need no disk, as one state machine: frontends, candidates and controllers, with
//! the lookups, calls and gossip of their host.

mod broadcasts;
mod calls;
pub(crate) mod candidate;
pub(crate) mod controller;
mod creators;
mod disk_changes;
mod dispatch;
mod elections;
pub(crate) mod frontend;
mod frontend_statuses;
mod gossip;
mod host_status;
mod image_calls;
mod invitations;
mod local_shards;
mod lookup;
mod name_checks;
mod name_queries;
mod name_watches;
mod overload;
mod path_faults;
mod publications;
pub(crate) mod rendezvous;
mod replica_index;
mod resolution;
mod restart;
mod shard_calls;
mod shard_updates;
mod standalone_controllers;
mod startup_elections;
mod tenants;
mod timers;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

pub use self::disk_changes::DiskRequest;
pub use self::restart::RestartToken;
use self::{
    calls::OutgoingCalls, candidate::Candidate, controller::Controller, frontend::Frontend,
    gossip::Gossip, local_shards::LocalShards, lookup::Lookups, name_checks::NameChecks,
    name_queries::StoreQueries, shard_calls::ShardCalls, standalone_controllers::PublishedStatuses,
    timers::Timers,
};
use crate::{
    CallResult, CatalogCopy, CertificateExpiry, Channel, ClientCheck, ClientId, ClientName,
    CloseKind, ClosedListener, ConnectionId, ConnectionNumber, Endpoint, HostInfo, Incident,
    IoError, IoReply, IoRequest, MachineId, Message, NodeId, NumberedConnection, OpenError,
    OpenedVolume, Part, Refusal, Reply, Settings, Slot, SnapshotSelector, SnapshotState, VolumeId,
    VolumeSelector, Weight,
    clock::Clock,
    context::Context,
    discovery::{directory::Directory, search::BroadcastGraph},
    shard::rollback::witnesses::Witnesses,
};

#[derive(Clone, Debug)]
pub enum Role {
    /// Runs controllers, serves clients and speaks for its shards. `version` is ignored.
    Host(HostInfo),
    /// Only serves clients (`qvol attach`). It accepts no peer connection. If `preferred_controller`
    /// is `id`, it runs its volumes' controllers itself, which needs a host certificate.
    Frontend { id: NodeId, preferred_controller: Option<NodeId> },
}

impl Role {
    pub fn get_id(&self) -> NodeId {
        match self {
            Self::Host(host) => host.get_id(),
            Self::Frontend { id, .. } => *id,
        }
    }

    /// Returns the [`HostInfo::generation`] of a host, and otherwise 0.
    pub fn get_generation(&self) -> u32 {
        match self {
            Self::Host(host) => host.generation,
            Self::Frontend { .. } => 0,
        }
    }
}

#[derive(Clone, Debug)]
pub struct GatewayOptions {
    pub role: Role,
    /// The same at each start of a host, whether or not its disks open.
    pub machine: MachineId,
    pub settings: Settings,
    /// Source of the incarnation, of new ids and of jitter. Must differ at each start.
    pub seed: u64,
    /// The wall clock when `now` is zero, since 1970. Safety does not depend on it.
    pub start_time: Duration,
    /// The copy saved after the last [`Event::CatalogChanged`], or an empty one.
    pub catalog: CatalogCopy,
    /// The shards of this process, whether or not their disks are open yet.
    pub slots: Vec<Slot>,
}

/// What the caller must do on the gateway's behalf.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Event {
    /// Send on [`Message::get_channel`], dialing if need be. Dropping it is safe. Never to oneself.
    Send { to: Endpoint, message: Message },
    /// Answers [`Gateway::open_connection`].
    Opened { connection: ConnectionId, result: Result<OpenedVolume, OpenError> },
    /// Answers [`Gateway::open_connection`] of a guest that the writer rules do not admit.
    /// `message` describes `refusal` for its user.
    Refused { connection: ConnectionId, refusal: Refusal, message: String },
    /// Close the socket without answering its requests, so that the client reconnects and resends
    /// them. Then call [`Gateway::close_connection`].
    Close { connection: ConnectionId },
    /// Ask the kernel now whether the peer of this Unix socket has closed it. Then call
    /// [`Gateway::close_connection`], or else [`Gateway::confirm_socket`].
    CheckSocket { connection: ConnectionId },
    /// Pass this to [`Gateway::answer_client_check`].
    CheckClients(ClientCheck),
    /// Answers [`Gateway::submit_request`].
    Completed { connection: ConnectionId, cookie: u64, result: Result<IoReply, IoError> },
    /// Answers [`Gateway::start_call`].
    CallCompleted { token: u64, result: CallResult },
    /// [`Gateway::get_catalog`] has changed: update peer addresses, and save it soon.
    CatalogChanged,
}

/// One iteration of the caller's loop is: [`Gateway::set_time`], every input that is ready,
/// [`Gateway::poll`], then [`Gateway::pop_event`] until it returns `None`. The caller then sleeps until an
/// input or [`Gateway::get_deadline`].
#[derive(Clone, Debug)]
pub struct Gateway {
    context: Context,
    frontend: Frontend,
    shards: LocalShards,
    shard_calls: ShardCalls,
    disk_requests: Vec<DiskRequest>,
    witnesses: Witnesses,
    controllers: BTreeMap<VolumeId, Controller>,
    dirty_controllers: BTreeSet<VolumeId>,
    /// Includes each controller that [needs every round](Controller::needs_every_round).
    active_controllers: BTreeSet<VolumeId>,
    /// Includes each controller, with the hash of its volume's name.
    controller_names: BTreeSet<(u32, VolumeId)>,
    may_run_controllers: bool,
    published_statuses: PublishedStatuses,
    candidates: BTreeMap<VolumeId, Candidate>,
    elections: elections::Elections,
    deferred_elections: startup_elections::DeferredElections,
    lookups: Lookups,
    name_checks: NameChecks,
    name_watches: name_watches::NameWatches,
    creators: creators::Creators,
    store_queries: StoreQueries,
    calls: OutgoingCalls,
    /// Of this host's own status. They wait for the next poll, which builds the next page.
    own_pages: Vec<Message>,
    publications: publications::Publications,
    gossip: Gossip,
    broadcast_graph: BroadcastGraph,
    timers: Timers,
    duplicate_peers: Vec<NodeId>,
    incompatible_peers: Vec<crate::IncompatiblePeer>,
    closed_listeners: Vec<ClosedListener>,
    certificate_expiries: Vec<CertificateExpiry>,
    vm_names: Vec<(crate::ProcessId, String)>,
    relayed_nodes: Vec<NodeId>,
    instance: String,
    frontend_statuses: frontend_statuses::FrontendStatuses,
    /// The seconds by which the wall clock has been set forward since the start.
    clock: Clock,
}

impl Gateway {
    /// Starts with `now` at zero. Each shard introduces itself once its disk is open.
    pub fn new(options: GatewayOptions) -> Self {
        let GatewayOptions { role, machine, settings, seed, start_time, catalog, slots } = options;
        let id = role.get_id();
        let mut context = Context::new(id, settings, seed, Directory::new(catalog));
        (context.machine, context.unix_time) = (machine, start_time.as_secs());
        let preferred_controller = match role {
            Role::Host(host) => {
                context.directory.set_own_host(host, context.unix_time);
                Some(id)
            }
            Role::Frontend { preferred_controller, .. } => preferred_controller,
        };
        let mut frontend = Frontend::default();
        frontend.preferred_controller = preferred_controller;
        Self {
            context,
            frontend,
            shards: LocalShards::new(&slots),
            shard_calls: ShardCalls::default(),
            disk_requests: Vec::new(),
            witnesses: Witnesses::default(),
            controllers: BTreeMap::new(),
            dirty_controllers: BTreeSet::new(),
            active_controllers: BTreeSet::new(),
            controller_names: BTreeSet::new(),
            may_run_controllers: preferred_controller == Some(id),
            published_statuses: PublishedStatuses::default(),
            candidates: BTreeMap::new(),
            elections: Default::default(),
            deferred_elections: Default::default(),
            lookups: Lookups::default(),
            name_checks: NameChecks::default(),
            name_watches: Default::default(),
            creators: BTreeMap::new(),
            store_queries: StoreQueries::default(),
            calls: OutgoingCalls::default(),
            own_pages: Vec::new(),
            publications: Default::default(),
            gossip: Gossip::default(),
            broadcast_graph: BroadcastGraph::default(),
            timers: Timers::default(),
            duplicate_peers: Vec::new(),
            incompatible_peers: Vec::new(),
            closed_listeners: Vec::new(),
            certificate_expiries: Vec::new(),
            vm_names: Vec::new(),
            relayed_nodes: Vec::new(),
            instance: String::new(),
            frontend_statuses: Default::default(),
            clock: Clock::new(start_time),
        }
    }

    pub fn get_id(&self) -> NodeId {
        self.context.id
    }

    fn is_host(&self) -> bool {
        self.context.directory.get_own_host().is_some()
    }

    /// `now` is the monotonic time since [`Gateway::new`].
    pub fn set_time(&mut self, now: Duration) {
        (self.context.now, self.context.unix_time) = self.clock.advance(now);
        self.context.uptime = self.clock.get_uptime();
    }

    pub fn get_deadline(&self) -> Duration {
        if !self.own_pages.is_empty() {
            return self.clock.get_uptime();
        }
        self.clock
            .to_uptime(self.get_timer_deadline().min(self.context.deadlines.get_next_deadline()))
    }

    /// Runs the timers and everything that the inputs have unblocked, until nothing is left to do.
    pub fn poll(&mut self) {
        self.run_timers();
        self.run_deadlines();
        for page in std::mem::take(&mut self.own_pages) {
            self.handle_message(self.context.id.into(), page);
        }
        loop {
            while let Some(message) = self.context.loopback.pop_front() {
                match message {
                    Message::CallReply { result: Ok(Reply::HostPage { .. }), .. } => {
                        self.own_pages.push(message)
                    }
                    _ => self.handle_message(self.context.id.into(), message),
                }
            }
            self.flush_roles();
            if self.context.loopback.is_empty() {
                break;
            }
        }
        if self.context.incidents.take_new_stop() {
            self.update_shards(true);
        }
        if self.context.directory.take_change() {
            self.context.events.push_back(Event::CatalogChanged);
        }
    }

    fn flush_roles(&mut self) {
        self.start_new_elections();
        while self.advance_lookups() {
            self.advance_name_checks();
        }
        self.frontend.flush(&mut self.context);
        while let Some(volume) = self.dirty_controllers.pop_first() {
            if let Some(controller) = self.controllers.get_mut(&volume) {
                controller.flush(&mut self.context);
                self.active_controllers.extend(controller.needs_every_round().then_some(volume));
                if controller.is_finished(&self.context) {
                    self.controllers.remove(&volume);
                } else if !self.is_host() {
                    self.publish_new_config(volume);
                } else {
                    self.notify_creator(volume);
                }
            }
        }
    }

    /// Whether the host is short of CPU, and therefore reduces its periodic work.
    pub fn is_overloaded(&self) -> bool {
        self.context.is_overloaded
    }

    /// Every message for a tenant's frontend is filtered here, whichever role has sent it.
    pub fn pop_event(&mut self) -> Option<Event> {
        loop {
            let event = self.context.events.pop_front()?;
            let Event::Send { to, .. } = event else { return Some(event) };
            let Some(tenant) = to.node.get_tenant() else { return Some(event) };
            if let Event::Send { message, .. } = event
                && let Some(message) = message.restrict_to_tenant(tenant)
            {
                return Some(Event::Send { to, message });
            }
        }
    }

    /// Returns the weight by which a link schedules `message`. A relay does not know it.
    pub fn get_weight(&self, message: &Message) -> Weight {
        let weight = message.get_flow().and_then(|volume| match self.controllers.get(&volume) {
            Some(controller) => Some(controller.get_config().limits.weight),
            None => self.frontend.get_weight(volume),
        });
        weight.unwrap_or_default()
    }

    /// A connection to `peer` was established, by either side; a seed is introduced this way.
    pub fn handle_link_up(&mut self, peer: Endpoint, channel: Channel) {
        self.broadcast_graph.record_connection(self.context.now);
        if channel == Channel::Control {
            self.context.suspicions.record_connection(peer.node);
            // First, so that a heartbeat that has waited for this link counts as just sent.
            self.introduce_host(peer.node);
            self.broadcast_graph.record_link_change(peer.node, true, self.context.now);
        }
        self.notify_controllers(peer.node, channel, true);
    }

    /// A connection to `peer` broke or was refused. Only a hint that speeds up retries.
    pub fn handle_link_down(&mut self, peer: Endpoint, channel: Channel) {
        match (channel, peer.part) {
            (Channel::Control, _) => {
                self.broadcast_graph.record_link_change(peer.node, false, self.context.now);
                self.lookups.record_link_failure(peer.node);
                self.gossip.forget_heartbeats(Some(peer.node));
            }
            (Channel::Data, Part::Gateway) => return self.frontend.handle_link_change(peer.node),
            _ => {}
        }
        self.notify_controllers(peer.node, channel, false);
    }

    fn notify_controllers(&mut self, node: NodeId, channel: Channel, is_up: bool) {
        for (volume, controller) in &mut self.controllers {
            let was_idle = controller.is_idle();
            // The idle leases of a dense host outlast a change of its links.
            if was_idle && self.timers.is_dense && channel == Channel::Control {
                if is_up {
                    controller.send_leases_to(&mut self.context, node);
                }
                continue;
            }
            controller.handle_link_change(&mut self.context, node, channel, is_up);
            self.active_controllers.extend((was_idle && !controller.is_idle()).then_some(*volume));
        }
    }

    /// `tag` is the `TAG` of a plain export name. Always followed by [`Gateway::close_connection`],
    /// even if it fails.
    pub fn open_connection(
        &mut self,
        connection: ConnectionId,
        selector: VolumeSelector,
        client: ClientId,
        tag: Option<String>,
    ) {
        let identity = NumberedConnection { client, number: ConnectionNumber::default(), tag };
        self.lookups.add_connection(connection, selector, identity, None);
        self.start_connection_lookup(connection);
    }

    /// As [`Gateway::open_connection`], for a read-only connection to a snapshot. Its client counts
    /// as a plain tool that reads the volume.
    pub fn open_snapshot(
        &mut self,
        connection: ConnectionId,
        selector: VolumeSelector,
        snapshot: SnapshotSelector,
        peer: crate::Peer,
    ) {
        let client = ClientId { name: ClientName::Plain, peer };
        let identity =
            NumberedConnection { client, number: ConnectionNumber::default(), tag: None };
        self.lookups.add_connection(connection, selector, identity, Some(snapshot));
        self.start_connection_lookup(connection);
    }

    /// Returns the snapshots of a volume that is open here. After [`Event::Opened`], they are at least
    /// as new as that handshake.
    pub fn get_snapshots(&self, volume: VolumeId) -> Option<&SnapshotState> {
        self.frontend.get_snapshots(volume)
    }

    /// Returns the last size of the deleted `volume`, if `client` was using it.
    pub fn find_deleted_size(&self, volume: VolumeId, client: &ClientId) -> Option<u64> {
        let config = self.context.routes.get(volume)?.config.as_ref()?;
        let mut records = config.writer.list_unfenced_records().chain(&config.writer.fences);
        (config.is_deleted && records.any(|it| it.client.may_be(client)))
            .then_some(config.size_bytes)
    }

    /// `cookie` is only echoed. The caller bounds the number and bytes of unanswered requests.
    pub fn submit_request(&mut self, connection: ConnectionId, cookie: u64, request: IoRequest) {
        self.frontend.submit(&mut self.context, connection, cookie, request);
    }

    /// Requests not yet started never start, and no more events name the connection. After
    /// NBD_CMD_DISC, wait for the answers first. After a hangup, call this before the next
    /// [`Gateway::poll`], and submit nothing that is still unread.
    pub fn close_connection(&mut self, connection: ConnectionId, kind: CloseKind) {
        self.lookups.remove_connection(connection);
        if self.name_watches.remove_connection(connection) {
            self.lookups.remove_waiters(|waiter| *waiter == lookup::Waiter::Watch(connection));
        }
        self.frontend.remove_connection(&self.context, connection, kind);
        self.context.events.retain(|event| match event {
            Event::Opened { connection: other, .. }
            | Event::Completed { connection: other, .. }
            | Event::Close { connection: other }
            | Event::Refused { connection: other, .. }
            | Event::CheckSocket { connection: other } => *other != connection,
            _ => true,
        });
    }

    /// Answers [`Event::CheckSocket`]: the peer has not closed the socket.
    pub fn confirm_socket(&mut self, connection: ConnectionId) {
        self.frontend.confirm_socket(&mut self.context, connection);
    }

    /// The peer has closed its socket after NBD_CMD_DISC, and writes before that are unread or
    /// unanswered. The volume's handshakes wait until the connection is closed.
    pub fn start_draining(&mut self, connection: ConnectionId) {
        self.frontend.start_draining(connection);
    }

    pub fn answer_client_check(
        &mut self,
        check: ClientCheck,
        get_state: impl FnMut(&ClientId) -> crate::ClientState,
    ) {
        self.frontend.answer_client_check(&mut self.context, check, get_state);
    }

    pub fn get_catalog(&self) -> &CatalogCopy {
        self.context.directory.get_catalog()
    }

    /// Returns the names known here, for NBD_OPT_LIST.
    pub fn list_volume_names(&self, tenant: Option<crate::TenantId>) -> Vec<String> {
        let is_visible = |owner| tenant.is_none() || owner == tenant;
        let configs = self.shards.get_configs().chain(self.context.routes.get_configs());
        let names = configs.filter(|it| !it.is_deleted && is_visible(it.tenant)).map(|it| &it.name);
        let listed = self.get_catalog().volumes.iter().filter(|(_, it)| is_visible(it.tenant));
        let names: BTreeSet<&String> = names.chain(listed.map(|(name, _)| name)).collect();
        names.into_iter().cloned().collect()
    }

    /// Hands the controllers to other nodes before an orderly exit. Keep polling until
    /// [`Gateway::is_stopped`], for a second or two at most.
    pub fn start_shutdown(&mut self) {
        self.context.is_stopping = true;
        for peer in self.context.deferred.list_peers() {
            self.context.send_deferred(peer);
        }
        self.frontend.preferred_controller = None;
        self.hand_over_controllers(0);
    }

    pub fn is_stopped(&self) -> bool {
        self.has_handed_over() && self.frontend.is_stopped()
    }

    /// Only sets what the status reports.
    pub fn set_duplicate_peers(&mut self, peers: Vec<NodeId>) {
        self.duplicate_peers = peers;
    }

    pub fn set_incompatible_peers(&mut self, peers: Vec<crate::IncompatiblePeer>) {
        self.incompatible_peers = peers;
    }

    /// Only sets what the status reports.
    pub fn set_closed_listeners(&mut self, listeners: Vec<ClosedListener>) {
        self.closed_listeners = listeners;
    }

    /// Only sets what the status reports.
    pub fn set_certificate_expiries(&mut self, expiries: Vec<CertificateExpiry>) {
        self.certificate_expiries = expiries;
    }

    /// Only sets what the status reports.
    pub fn set_vm_names(&mut self, names: Vec<(crate::ProcessId, String)>) {
        self.vm_names = names;
    }

    /// Only sets what the status reports.
    pub fn set_relayed_nodes(&mut self, nodes: Vec<NodeId>) {
        self.relayed_nodes = nodes;
    }

    /// Only sets [`crate::FrontendStatus::instance`].
    pub fn set_instance(&mut self, instance: String) {
        self.instance = instance;
    }

    /// Dates the following snapshots, events and statuses. No timer depends on it.
    pub fn set_wall_clock(&mut self, unix_time: u64) {
        self.clock.set_wall_clock(unix_time);
    }

    /// Replaces [`GatewayOptions::slots`], when a shard has been started or stopped.
    pub fn set_slots(&mut self, slots: &[Slot]) {
        self.shards.set_slots(slots);
    }

    pub fn list_incidents(&self) -> Vec<Incident> {
        self.context.incidents.list_all()
    }
}
