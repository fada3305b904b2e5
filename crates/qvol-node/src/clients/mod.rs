//! The NBD listeners and connections of a node, served in turn.

mod admission;
mod budget;
mod connection;
mod export_name;
mod identity;
mod listener;
mod negotiation;
mod read_task;
mod requests;
mod resets;
mod restart;
mod status_window;
mod stream;
mod turns;
mod vm_names;

use std::{
    cmp::Reverse,
    collections::{BTreeSet, VecDeque},
    io, mem,
    net::TcpListener,
    ops::Range,
    path::PathBuf,
    rc::Rc,
    sync::Arc,
    time::Duration,
};

use ipnet::IpNet;
use mio::{Registry, Token, event::Event};
use qvol_core::{
    ClientCheck, CloseKind, ConnectionId, Gateway, IoError, IoReply, LoopMetrics, OpenError,
    OpenedVolume, Peer, VolumeId, flow::WorkBudget,
};
use qvol_nbd::Refusal;
use qvol_transport::{IoThreads, credentials::Credentials};
use rustix::net::sockopt;
use rustls::ServerConfig;
use slab::Slab;

use self::{
    admission::Admission,
    budget::{Account, HostUsage},
    connection::{CloseReason, Connection, Phase, Readiness},
    identity::{BootScope, ProcessTable},
    listener::{Accepted, Listener, ListenerSocket},
    negotiation::{Description, Step, Target},
    requests::Requests,
    resets::Resets,
    turns::Turns,
};
pub use self::{resets::CONNECTION_FILE, restart::SavedClients};
use crate::NbdOptions;

/// A connection's token is its index. The index is also the low bits of its [`ConnectionId`]s, whose
/// high bits make them unique. The listeners' tokens follow.
const INDEX_BITS: u32 = 17;
const FIRST_LISTENER_TOKEN: usize = 1 << INDEX_BITS;
pub const TOKENS: Range<usize> = 0..FIRST_LISTENER_TOKEN + 2;

/// A flood of connections must not hold up the requests of the established ones.
const MAX_ACCEPTS_PER_ITERATION: usize = 32;

/// The kernel tunes only TCP's buffers, and a Unix socket's default takes several wake-ups for each
/// large read. Linux limits this to `net.core.wmem_max`, and then doubles it.
const LARGE_SEND_BUFFER_BYTES: usize = 1 << 20;
/// Bounds the kernel's memory for clients that do not read.
const LARGE_SEND_BUFFER_COUNT: usize = 64;

/// Longer than a failover, and than the largest request takes on a link of 100 Mb/s.
const MIN_EVICTION_SECONDS: u32 = 4;

pub struct ExportPolicy {
    allowed_volumes: Option<BTreeSet<String>>,
    is_read_only: bool,
    boot_scope: BootScope,
}

impl ExportPolicy {
    fn allows(&self, name: &str) -> bool {
        self.allowed_volumes.as_ref().is_none_or(|names| names.contains(name))
    }
}

pub struct Clients {
    registry: Registry,
    listeners: Vec<Listener>,
    /// Who may connect over TCP.
    tcp_access: (Vec<IpNet>, Option<Arc<ServerConfig>>),
    /// Taken by the TCP listener, for `resets`.
    connection_path: Option<PathBuf>,
    resets: Option<Resets>,
    connections: Slab<Connection>,
    /// The connections that have something to read or send, or that are blocked. One that only waits
    /// in `turns` is not here, so that an iteration does not visit it.
    scheduled: VecDeque<usize>,
    turns: Turns,
    policy: ExportPolicy,
    admission: Admission,
    processes: ProcessTable,
    vm_names: vm_names::VmNames,
    usage: Rc<HostUsage>,
    open_count: u64,
    /// The node was given input after its last poll.
    needs_poll: bool,
    is_accepting: bool,
    metrics: LoopMetrics,
}

// SAFETY: Only the `Rc`s of the budget keep this from being derived. This module
// creates them and lets none out, so all clones of each change threads together.
#[allow(unsafe_code)]
unsafe impl Send for Clients {}

impl Clients {
    pub fn new(
        options: NbdOptions,
        credentials: Credentials,
        connection_path: Option<PathBuf>,
        registry: &Registry,
    ) -> io::Result<Self> {
        let cache_directory = connection_path.as_deref().and_then(|it| it.parent());
        let processes = ProcessTable::open(cache_directory, options.boot_id_directory.as_deref())?;
        let mut clients = Self {
            registry: registry.try_clone()?,
            listeners: Vec::new(),
            tcp_access: (options.allowed_networks, options.tls_config),
            connection_path,
            resets: None,
            connections: Slab::new(),
            scheduled: VecDeque::new(),
            turns: Turns::default(),
            policy: ExportPolicy {
                allowed_volumes: options.allowed_volumes,
                is_read_only: options.is_read_only,
                boot_scope: processes.boot_scope,
            },
            admission: Admission::new(credentials, options.max_connections.into()),
            processes,
            vm_names: Default::default(),
            usage: Rc::default(),
            open_count: 0,
            needs_poll: false,
            is_accepting: true,
            metrics: LoopMetrics::default(),
        };
        if let Some(socket) = options.unix_listener {
            clients.add_listener(ListenerSocket::Unix(socket))?;
        }
        if let Some(socket) = options.tcp_listener {
            clients.add_tcp_listener(socket)?;
        }
        Ok(clients)
    }

    pub fn add_tcp_listener(&mut self, socket: TcpListener) -> io::Result<()> {
        if self.resets.is_some() {
            return Err(io::ErrorKind::AlreadyExists.into());
        }
        let (allowed_networks, tls) = self.tcp_access.clone();
        self.resets = Some(Resets::start(socket.try_clone()?, self.connection_path.take())?);
        self.record_open_connections();
        self.add_listener(ListenerSocket::Tcp { socket, allowed_networks, tls })
    }

    fn add_listener(&mut self, socket: ListenerSocket) -> io::Result<()> {
        let token = Token(FIRST_LISTENER_TOKEN + self.listeners.len());
        self.listeners.push(Listener::register(socket, &self.registry, token)?);
        Ok(())
    }

    /// Returns the metrics, with those of the links and of the loop at zero.
    pub fn get_metrics(&self) -> LoopMetrics {
        LoopMetrics {
            connection_count: self.connections.len() as u64,
            request_memory_bytes: self.usage.get_bytes() as u64,
            ..self.metrics.clone()
        }
    }

    /// New connections then wait in the listening socket, which may outlive the process.
    pub fn stop_accepting(&mut self) {
        self.is_accepting = false;
    }

    /// Closes every connection, and leaves new ones to whoever shares the listeners.
    pub fn stop_serving(&mut self, node: &mut Gateway) {
        self.stop_accepting();
        for index in Vec::from_iter(self.connections.iter().map(|(index, _)| index)) {
            self.close_connection(index, &CloseReason::DuplicateProcess, node);
        }
    }

    pub fn handle_event(&mut self, event: &Event) {
        let Token(token) = event.token();
        if let Some(index) = token.checked_sub(FIRST_LISTENER_TOKEN) {
            self.listeners[index].is_readable = true;
        } else if let Some(connection) = self.connections.get_mut(token) {
            connection.stream.handle_event(event);
            self.schedule(token);
        }
    }

    /// Gives the node the input of each scheduled connection.
    pub fn receive(
        &mut self,
        node: &mut Gateway,
        mut io_threads: Option<&mut IoThreads>,
        now: Duration,
    ) {
        self.needs_poll = false;
        if self.is_accepting {
            self.accept_connections(node);
        }
        // Who goes first changes, because the first has the first claim on the memory budget.
        self.scheduled.rotate_left(usize::from(self.scheduled.len() > 1));
        let mut turns = mem::take(&mut self.turns);
        self.visit_scheduled(node, |index, connection, node, policy| {
            connection.turn.has_had_turn = false;
            let is_runnable = connection.get_readiness() == Readiness::Runnable;
            if is_runnable && turns.is_light(connection) {
                return connection.receive(
                    node,
                    policy,
                    &mut WorkBudget::new_exhausted(),
                    None,
                    now,
                );
            }
            if is_runnable {
                turns.enqueue(index, connection);
            }
            connection.check_hangup(node)
        });
        let mut budget = WorkBudget::default();
        while budget.has_room()
            && let Some(index) = turns.pop(&mut self.connections)
        {
            self.schedule(index);
            let connection = &mut self.connections[index];
            if let Err(reason) =
                connection.receive(node, &self.policy, &mut budget, io_threads.as_deref_mut(), now)
            {
                self.close_connection(index, &reason, node);
            }
        }
        self.turns = turns;
        for position in 0..self.scheduled.len() {
            self.open_if_requested(self.scheduled[position], node);
        }
    }

    /// Finds the hangups since the last wait among the connections that were read after it.
    pub fn probe_hangups(&mut self, node: &mut Gateway) {
        self.visit_scheduled(node, |_, connection, node, _| {
            if connection.turn.has_had_turn {
                connection.stream.probe_hangup();
            }
            connection.check_hangup(node)
        });
    }

    /// Answers [`qvol_core::Event::Opened`].
    pub fn finish_open(
        &mut self,
        id: ConnectionId,
        result: Result<OpenedVolume, OpenError>,
        node: &mut Gateway,
    ) {
        let Some(index) = self.find_connection(id) else { return };
        let target = &self.connections[index].target;
        let Target { volume: selector, client, snapshot, .. } = target;
        let description = result.map_or_else(
            |error| {
                // QEMU retries a refused reconnection for all of its `reconnect-delay`. Only a reply to
                // a request tells it that the volume is gone.
                let deleted =
                    selector.id.filter(|_| error == OpenError::DeletedVolume && snapshot.is_none());
                (deleted.and_then(|volume| node.find_deleted_size(volume, client)))
                    .map(|size_bytes| Description { size_bytes, ..Description::default() })
                    .ok_or_else(|| Refusal::Unknown(format!("volume \"{selector}\": {error}")))
            },
            |opened| target.describe(opened, node),
        );
        self.answer_open(id, result.ok().map(|opened| opened.volume), description, node);
    }

    /// Answers [`qvol_core::Event::Refused`].
    pub fn refuse_open(&mut self, id: ConnectionId, message: String, node: &mut Gateway) {
        self.answer_open(id, None, Err(Refusal::Forbidden(message)), node);
    }

    fn answer_open(
        &mut self,
        id: ConnectionId,
        volume: Option<VolumeId>,
        result: Result<Description, Refusal>,
        node: &mut Gateway,
    ) {
        let Some(index) = self.find_connection(id) else { return };
        self.schedule(index);
        self.needs_poll = true;
        let others = self.connections.iter().map(|(_, other)| other);
        let account =
            Self::open_account(&self.usage, others, volume, &self.connections[index].target);
        if let Err(reason) =
            self.connections[index].finish_open(id, volume, result, account, node, &self.policy)
        {
            self.close_connection(index, &reason, node);
        }
    }

    /// Returns an account that shares the budget of `volume` with its connections among `others`.
    fn open_account<'a>(
        usage: &Rc<HostUsage>,
        others: impl Iterator<Item = &'a Connection>,
        volume: Option<VolumeId>,
        target: &Target,
    ) -> Account {
        let mut others = others.filter_map(Connection::get_requests);
        let sibling = others.find(|other| volume.is_some() && other.volume == volume);
        let shares = sibling.map(|it| it.account.get_shares()).unwrap_or_default();
        let mut account = Account::new(usage.clone(), shares);
        if target.client.is_guest() {
            account.join_writers();
        }
        account
    }

    pub fn complete_request(
        &mut self,
        id: ConnectionId,
        cookie: u64,
        result: Result<IoReply, IoError>,
        node: &mut Gateway,
        now: Duration,
    ) {
        let Some(index) = self.find_connection(id) else { return };
        self.schedule(index);
        let Connection { phase, output, .. } = &mut self.connections[index];
        if let Phase::Serving(requests) = phase
            && let Some(next_part) =
                requests.complete_request(cookie, result, output, &mut self.metrics, now)
        {
            node.submit_request(id, cookie, next_part);
            self.needs_poll = true;
        }
    }

    /// Sends the replies, and returns how long the loop may sleep for the clients' sake.
    pub fn flush(&mut self, node: &mut Gateway) -> Duration {
        let mut budget = WorkBudget::default();
        for position in (0..self.scheduled.len()).rev() {
            let index = self.scheduled[position];
            if let Err(reason) = self.connections[index].flush(&self.registry, &mut budget) {
                self.close_connection(index, &reason, node);
            }
        }
        let mut is_runnable =
            self.is_accepting && self.listeners.iter().any(|listener| listener.is_readable);
        self.scheduled.retain(|index| {
            let connection = &mut self.connections[*index];
            let readiness = connection.get_readiness();
            is_runnable |= readiness == Readiness::Runnable;
            connection.turn.is_scheduled = readiness != Readiness::Idle;
            connection.turn.is_scheduled
        });
        if self.needs_poll || is_runnable || !self.turns.is_empty() {
            Duration::ZERO
        } else {
            Duration::MAX
        }
    }

    /// Called once a second: applies timeouts, and retries failed accepts.
    pub fn run_housekeeping(&mut self, node: &mut Gateway) {
        self.listeners.iter_mut().for_each(|listener| listener.is_readable = true);
        let get_chain = |index| self.connections.get(index)?.stream.get_peer_chain();
        for (index, error) in self.admission.list_untrusted(get_chain) {
            self.close_connection(index, &error.into(), node);
        }
        for index in self.select_evictions() {
            self.close_connection(index, &CloseReason::Evicted, node);
        }
        // Every liveness check expires below, so the next request's volume has answered after this.
        self.usage.unlock_reserve();
        let indexes: Vec<_> = self.connections.iter().map(|(index, _)| index).collect();
        for index in indexes {
            self.schedule(index);
            if let Err(reason) = self.connections[index].count_second() {
                self.close_connection(index, &reason, node);
            } else if let Phase::Negotiating(negotiation) = &mut self.connections[index].phase
                && let Some((id, refusal)) = negotiation.count_opening_second()
            {
                self.answer_open(id, None, Err(refusal), node);
            }
        }
        let processes =
            self.connections.iter().filter_map(|(_, it)| it.target.client.get_process());
        if let Some(names) = self.vm_names.poll_names(processes) {
            node.set_vm_names(names);
        }
    }

    /// Returns one stalled connection to close for each that is starved of memory, if that helps it.
    fn select_evictions(&self) -> Vec<usize> {
        let serving = (self.connections.iter())
            .filter_map(|(index, connection)| Some((index, connection.get_requests()?)));
        let starved = serving.clone().filter_map(|(_, it)| Some((it, it.find_starved_bytes()?)));
        let mut stalled = Vec::from_iter(
            serving.filter(|(_, requests)| requests.get_stalled_seconds() >= MIN_EVICTION_SECONDS),
        );
        // Those that wait for their volumes or make progress go last, and only if the whole budget stays short.
        let is_paused =
            |it: &Requests| it.is_idle() && it.get_paused_seconds() >= MIN_EVICTION_SECONDS;
        let is_host_full =
            starved.clone().any(|(it, _)| it.get_starved_seconds() >= MIN_EVICTION_SECONDS);
        stalled.retain(|(_, requests)| is_host_full || is_paused(requests));
        stalled.sort_by_key(|(_, it)| (!is_paused(it), Reverse(it.account.get_held_bytes())));
        let select_victim = |(Requests { account, .. }, bytes): (&Requests, usize)| {
            let (is_host_full, key) = (account.is_host_full(bytes), account.get_volume_key());
            let position = stalled
                .iter()
                .position(|(_, it)| is_host_full || it.account.get_volume_key() == key)?;
            Some(stalled.remove(position).0)
        };
        starved.filter_map(select_victim).collect()
    }

    pub fn check_clients(&mut self, check: ClientCheck, node: &mut Gateway) {
        if self.resets.is_some() {
            let connections = self.connections.iter_mut();
            let probed =
                connections.filter_map(|(index, it)| it.probe_guest(&check).then_some(index));
            Vec::from_iter(probed).into_iter().for_each(|index| self.schedule(index));
        }
        node.answer_client_check(check, |client| self.processes.get_state(client));
        self.needs_poll = true;
    }

    /// Answers [`qvol_core::Event::CheckSocket`].
    pub fn confirm_socket(&mut self, id: ConnectionId, node: &mut Gateway) {
        let Some(index) = self.find_connection(id) else { return };
        self.schedule(index);
        self.needs_poll = true;
        if let Err(reason) = self.connections[index].confirm_socket(node) {
            self.close_connection(index, &reason, node);
        }
    }

    /// Answers [`qvol_core::Event::Close`].
    pub fn close_late_writer(&mut self, id: ConnectionId, node: &mut Gateway) {
        let Some(index) = self.find_connection(id) else { return };
        let Target { client, tag, .. } = &self.connections[index].target;
        let needs_tag = client.is_plain() && client.is_remote() && tag.is_none();
        let reason = if needs_tag { CloseReason::UntaggedWrite } else { CloseReason::LateWrite };
        self.close_connection(index, &reason, node);
    }

    fn accept_connections(&mut self, node: &mut Gateway) {
        for listener_index in 0..self.listeners.len() {
            for _ in 0..MAX_ACCEPTS_PER_ITERATION {
                let listener = &mut self.listeners[listener_index];
                if !listener.is_readable {
                    break;
                }
                if let Some(result) = listener.accept(&mut self.processes)
                    && let Err(error) =
                        result.and_then(|accepted| self.add_connection(accepted, node))
                {
                    tracing::warn!(%error, "refused an NBD connection");
                    self.metrics.rejected_connection_count += 1;
                }
            }
        }
    }

    fn add_connection(&mut self, accepted: Accepted, node: &mut Gateway) -> io::Result<()> {
        let index = self.connections.vacant_key();
        let peer_address = if let Peer::Address(it) = accepted.peer { Some(it) } else { None };
        if peer_address.is_none() && index < LARGE_SEND_BUFFER_COUNT {
            sockopt::set_socket_send_buffer_size(&accepted.socket, LARGE_SEND_BUFFER_BYTES)?;
        }
        self.connections.insert(Connection::register(accepted, &self.registry, Token(index))?);
        self.schedule(index);
        if let Some((index, error)) = self.admission.insert(index, peer_address) {
            self.close_connection(index, &error.into(), node);
        }
        Ok(())
    }

    fn open_if_requested(&mut self, index: usize, node: &mut Gateway) {
        let Connection { phase, target, stream, address_pair, .. } = &mut self.connections[index];
        let negotiation = match phase {
            Phase::Negotiating(it) if it.step == Step::OpenRequested => it,
            _ => return,
        };
        self.admission.record_open(index, stream.get_peer_chain(), &target.volume.name);
        if let Some((resets, pair)) = self.resets.as_ref().zip(*address_pair) {
            resets.record_open(pair);
        }
        self.open_count += 1;
        let id = ConnectionId(self.open_count << INDEX_BITS | index as u64);
        negotiation.step = Step::Opening(id);
        let (volume, client) = (target.volume.clone(), target.client.clone());
        match target.snapshot.clone() {
            Some(snapshot) => node.open_snapshot(id, volume, snapshot, client.peer),
            None => node.open_connection(id, volume, client, target.tag.clone()),
        }
        if let Some(tenant) = stream.find_tenant() {
            node.restrict_connection(id, tenant);
        }
    }

    fn find_connection(&self, id: ConnectionId) -> Option<usize> {
        let index = id.0 as usize % (1 << INDEX_BITS);
        (self.connections.get(index)?.get_id()? == id).then_some(index)
    }

    fn schedule(&mut self, index: usize) {
        if !mem::replace(&mut self.connections[index].turn.is_scheduled, true) {
            self.scheduled.push_back(index);
        }
    }

    /// Calls `visit` on each scheduled connection, and closes those for which it fails.
    fn visit_scheduled(
        &mut self,
        node: &mut Gateway,
        mut visit: impl FnMut(
            usize,
            &mut Connection,
            &mut Gateway,
            &ExportPolicy,
        ) -> Result<(), CloseReason>,
    ) {
        let mut position = 0;
        while let Some(&index) = self.scheduled.get(position) {
            match visit(index, &mut self.connections[index], node, &self.policy) {
                Ok(()) => position += 1,
                Err(reason) => self.close_connection(index, &reason, node),
            }
        }
    }

    fn close_connection(&mut self, index: usize, reason: &CloseReason, node: &mut Gateway) {
        let mut connection = self.connections.remove(index);
        self.scheduled.retain(|other| *other != index);
        self.admission.remove(index);
        let kind = connection.classify_close();
        if let Some(id) = connection.get_id() {
            node.close_connection(id, kind);
            self.needs_poll = true;
        }
        if let Some((resets, pair)) = self.resets.as_ref().zip(connection.address_pair) {
            resets.record_close(pair, kind == CloseKind::Lost && connection.get_id().is_some());
        }
        let (client, volume) = (&connection.target.client, &connection.target.volume.name);
        match reason {
            CloseReason::Disconnected => {
                tracing::debug!(%client, volume, "an NBD client disconnected")
            }
            // This happens to the destination of each migration over TCP.
            CloseReason::LateWrite => {
                tracing::info!(%client, volume, %reason, "closed an NBD connection")
            }
            _ => {
                tracing::warn!(%client, volume, %reason, "closed an NBD connection");
                self.metrics.rejected_connection_count += 1;
            }
        }
        connection.stream.close(&self.registry);
    }
}
