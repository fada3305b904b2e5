//! The NBD listeners and connections of a node, served in turn.

mod admission;
mod budget;
mod connection;
mod export_name;
mod half_closed;
mod identity;
mod listener;
mod origin;
mod probe;
mod read_ahead;
mod requests;
mod resets;
mod silence;
mod stream;
mod turns;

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
    OpenedVolume, VolumeSelector, flow::WorkBudget,
};
use qvol_transport::credentials::Credentials;
use rustls::ServerConfig;
use slab::Slab;

pub use self::resets::CONNECTION_FILE;
use self::{
    admission::Admission,
    budget::{Account, HostUsage},
    connection::{CloseReason, Connection, Phase, Readiness},
    identity::ProcessTable,
    listener::{Accepted, Listener, ListenerSocket},
    origin::OriginLookups,
    probe::PROBE_POLL_INTERVAL,
    requests::{Requests, Wait},
    resets::Resets,
    silence::CHECK_BATCH_INTERVAL,
    turns::Turns,
};
use crate::NbdOptions;

/// A connection's token is its index. The index is also the low bits of its [`ConnectionId`]s, whose
/// high bits make them unique. The listeners' tokens follow.
const INDEX_BITS: u32 = 17;
const FIRST_LISTENER_TOKEN: usize = 1 << INDEX_BITS;
pub const TOKENS: Range<usize> = 0..FIRST_LISTENER_TOKEN + 2;

/// A flood of connections must not hold up the requests of the established ones.
const MAX_ACCEPTS_PER_ITERATION: usize = 32;

/// Longer than a failover, and than the largest request takes on a link of 100 Mb/s.
const MIN_EVICTION_SECONDS: u32 = 4;

pub struct ExportPolicy {
    allowed_volumes: Option<BTreeSet<String>>,
    is_read_only: bool,
}

impl ExportPolicy {
    fn allows(&self, name: &str) -> bool {
        self.allowed_volumes.as_ref().is_none_or(|names| names.contains(name))
    }
}

pub struct Clients {
    registry: Registry,
    listeners: Vec<Listener>,
    /// Taken by the TCP listener.
    tcp_access: Option<(Vec<IpNet>, Option<Arc<ServerConfig>>)>,
    /// Also taken by the TCP listener, for `resets`.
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
    origin_lookups: OriginLookups,
    usage: Rc<HostUsage>,
    open_count: u64,
    writer_timeout: Duration,
    /// When a TCP client can next have become silent.
    silence_check_time: Duration,
    /// The node was given input after its last poll.
    needs_poll: bool,
    is_accepting: bool,
    metrics: LoopMetrics,
}

impl Clients {
    pub fn new(
        options: NbdOptions,
        credentials: Credentials,
        writer_timeout: Duration,
        connection_path: Option<PathBuf>,
        registry: &Registry,
    ) -> io::Result<Self> {
        let mut clients = Self {
            registry: registry.try_clone()?,
            listeners: Vec::new(),
            tcp_access: Some((options.allowed_networks, options.tls_config)),
            connection_path,
            resets: None,
            connections: Slab::new(),
            scheduled: VecDeque::new(),
            turns: Turns::default(),
            policy: ExportPolicy {
                allowed_volumes: options.allowed_volumes,
                is_read_only: options.is_read_only,
            },
            admission: Admission::new(credentials, options.max_connections.into()),
            processes: ProcessTable::open()?,
            origin_lookups: OriginLookups::default(),
            usage: Rc::default(),
            open_count: 0,
            writer_timeout,
            silence_check_time: Duration::MAX,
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
        let (allowed_networks, tls) = self.tcp_access.take().ok_or(io::ErrorKind::AlreadyExists)?;
        self.resets = Some(Resets::start(socket.try_clone()?, self.connection_path.take())?);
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
    pub fn receive(&mut self, node: &mut Gateway, now: Duration) {
        self.needs_poll = false;
        if self.is_accepting {
            self.accept_connections(node);
        }
        // Who goes first changes, because the first has the first claim on the memory budget.
        self.scheduled.rotate_left(usize::from(self.scheduled.len() > 1));
        let mut turns = mem::take(&mut self.turns);
        self.visit_scheduled(node, |index, connection, node, policy| {
            connection.has_had_turn = false;
            let is_runnable = connection.get_readiness() == Readiness::Runnable;
            if connection.is_probing() || (is_runnable && turns.is_light(connection)) {
                return connection.receive(node, policy, &mut WorkBudget::new_exhausted(), now);
            }
            if is_runnable {
                turns.enqueue(index, connection);
            }
            connection.check_hangup()
        });
        let mut budget = WorkBudget::default();
        while budget.has_room()
            && let Some(index) = turns.pop(&mut self.connections)
        {
            self.schedule(index);
            let connection = &mut self.connections[index];
            if let Err(reason) = connection.receive(node, &self.policy, &mut budget, now) {
                self.close_connection(index, &reason, node);
            }
        }
        self.turns = turns;
        self.find_disconnects(node);
        for position in 0..self.scheduled.len() {
            self.connections[self.scheduled[position]].report_finishing_writes(node);
            self.open_if_requested(self.scheduled[position], node, now);
        }
        if now >= self.silence_check_time {
            let check_times = (self.connections.iter_mut()).filter_map(|(_, connection)| {
                connection.check_silence(node, self.writer_timeout, now)
            });
            self.silence_check_time =
                check_times.min().unwrap_or(Duration::MAX).max(now + CHECK_BATCH_INTERVAL);
        }
    }

    /// Finds the hangups since the last wait among the connections that were read after it.
    pub fn probe_hangups(&mut self, node: &mut Gateway) {
        self.visit_scheduled(node, |_, connection, node, _| {
            if connection.has_had_turn {
                connection.stream.probe_hangup();
                connection.report_finishing_writes(node);
            }
            connection.check_hangup()
        });
    }

    pub fn finish_open(
        &mut self,
        id: ConnectionId,
        result: Result<OpenedVolume, OpenError>,
        node: &mut Gateway,
    ) {
        let Some(index) = self.find_connection(id) else { return };
        self.schedule(index);
        self.needs_poll = true;
        let volume_usage = self.connections.iter().find_map(|(_, other)| {
            let is_same = other.volume_id == Some(result.ok()?.volume);
            Some(other.get_requests().filter(|_| is_same)?.account.get_volume_usage())
        });
        let account = Account::new(self.usage.clone(), volume_usage.unwrap_or_default());
        if let Err(reason) =
            self.connections[index].finish_open(result, account, node, &self.policy)
        {
            self.close_connection(index, &reason, node);
        }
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
        let is_refused = matches!(result, Err(IoError::NotWriter));
        if let Phase::Serving(requests) = phase
            && let Some((cookie, request)) =
                requests.complete_request(cookie, result, output, &mut self.metrics, node, now)
        {
            requests.submit_request(cookie, request, output, node);
            if is_refused {
                node.backdate_request(id, cookie, now - requests.get_start_time(cookie));
            }
            self.needs_poll = true;
        }
    }

    /// Sends the replies, and returns how long the loop may sleep for the clients' sake.
    pub fn flush(&mut self, node: &mut Gateway, now: Duration) -> Duration {
        let mut budget = WorkBudget::default();
        for position in (0..self.scheduled.len()).rev() {
            let index = self.scheduled[position];
            self.needs_poll |= self.connections[index].report_finishing_writes(node);
            if let Err(reason) = self.connections[index].flush(&self.registry, &mut budget, now) {
                self.close_connection(index, &reason, node);
            }
        }
        let mut is_runnable =
            self.is_accepting && self.listeners.iter().any(|listener| listener.is_readable);
        let mut timeout = self.silence_check_time.saturating_sub(now);
        self.scheduled.retain(|index| {
            let connection = &mut self.connections[*index];
            let readiness = connection.get_readiness();
            is_runnable |= readiness == Readiness::Runnable;
            if readiness == Readiness::Probing {
                timeout = timeout.min(PROBE_POLL_INTERVAL);
            }
            connection.is_scheduled = readiness != Readiness::Idle;
            connection.is_scheduled
        });
        if self.needs_poll || is_runnable || !self.turns.is_empty() {
            Duration::ZERO
        } else {
            timeout
        }
    }

    /// Called once a second: applies timeouts, and retries failed accepts.
    pub fn run_housekeeping(&mut self, node: &mut Gateway) {
        self.listeners.iter_mut().for_each(|listener| listener.is_readable = true);
        for (index, error) in self.admission.list_untrusted() {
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
            }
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
        // Those that wait for their volumes go last, and only if the whole budget stays short.
        let is_host_full =
            starved.clone().any(|(it, _)| it.get_starved_seconds() >= MIN_EVICTION_SECONDS);
        stalled.retain(|(_, requests)| is_host_full || requests.is_idle());
        stalled.sort_by_key(|(_, it)| (!it.is_idle(), Reverse(it.account.get_held_bytes())));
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
        let volume = check.get_volume();
        let name = node.get_catalog().volumes.iter().find(|(_, it)| it.volume == volume);
        let name = name.map(|(name, _)| name.clone());
        let is_volume = |selector: &VolumeSelector| {
            selector.id.map_or(name.as_ref() == Some(&selector.name), |id| id == volume)
        };
        node.answer_client_check(check, |client| match &self.resets {
            Some(resets) if client.is_remote() => resets.get_state(client, is_volume),
            _ => self.processes.get_state(client),
        });
        self.needs_poll = true;
    }

    pub fn start_probe(&mut self, id: ConnectionId, after: Duration, node: &mut Gateway) {
        let Some(index) = self.find_connection(id) else { return };
        self.schedule(index);
        self.needs_poll = true;
        if let Err(reason) = self.connections[index].start_probe(node, after) {
            self.close_connection(index, &reason, node);
        }
    }

    pub fn send_early_byte(&mut self, id: ConnectionId) {
        if let Some(index) = self.find_connection(id) {
            self.connections[index].send_early_byte();
            self.schedule(index);
        }
    }

    pub fn close_superseded(&mut self, id: ConnectionId, node: &mut Gateway) {
        if let Some(index) = self.find_connection(id) {
            self.close_connection(index, &CloseReason::Superseded, node);
        }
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
        let peer_address = accepted.address;
        self.connections.insert(Connection::register(accepted, &self.registry, Token(index))?);
        self.schedule(index);
        if let Some((index, error)) = self.admission.insert(index, peer_address) {
            self.close_connection(index, &error.into(), node);
        }
        Ok(())
    }

    /// Makes the requested handshakes wait for writes before an NBD_CMD_DISC that is not yet decoded.
    fn find_disconnects(&mut self, node: &mut Gateway) {
        let scheduled = self.scheduled.iter().map(|index| &self.connections[*index]);
        let opening = scheduled.filter(|it| matches!(it.phase, Phase::OpenRequested));
        let names = BTreeSet::from_iter(opening.map(|it| &it.volume.name));
        if names.is_empty() {
            return;
        }
        let blocked = self.connections.iter().filter(|(_, it)| {
            it.get_requests().is_some_and(|requests| matches!(requests.wait, Wait::Budget(_)))
                && names.contains(&it.volume.name)
        });
        let mut usage = read_ahead::Usage::default();
        for (_, connection) in &self.connections {
            usage.add_bytes(&connection.volume.name, connection.get_read_ahead_bytes());
        }
        let indexes = Vec::from_iter(blocked.map(|(index, _)| index));
        for &index in &indexes {
            self.schedule(index);
            let connection = &mut self.connections[index];
            let (name, held_bytes) = (&connection.volume.name, connection.get_read_ahead_bytes());
            let max_bytes = match connection.may_wait_for_client() {
                true => usage.get_free_bytes(name),
                false => usage.get_share_bytes(name, held_bytes, indexes.len()),
            };
            match connection.find_disconnect(max_bytes) {
                Ok(received_bytes) => {
                    usage.add_bytes(&connection.volume.name, received_bytes);
                    connection.report_finishing_writes(node);
                }
                Err(error) => self.close_connection(index, &error.into(), node),
            }
        }
    }

    fn open_if_requested(&mut self, index: usize, node: &mut Gateway, now: Duration) {
        let connection = &mut self.connections[index];
        if !matches!(connection.phase, Phase::OpenRequested)
            || !connection.find_origin(&self.origin_lookups, now)
        {
            return;
        }
        self.admission.record_open(
            index,
            connection.stream.get_peer_chain(),
            &connection.volume.name,
        );
        if let Some((resets, pair)) = self.resets.as_ref().zip(connection.address_pair) {
            resets.record_open(pair, &connection.client, &connection.volume);
        }
        self.open_count += 1;
        let id = ConnectionId(self.open_count << INDEX_BITS | index as u64);
        let (client, volume) = (connection.client.clone(), connection.volume.clone());
        if client.is_remote() {
            self.silence_check_time = self.silence_check_time.min(now + CHECK_BATCH_INTERVAL);
        }
        // The close of a Unix socket is never late.
        for (other_index, other) in &mut self.connections {
            if other.client.is_remote() && other.volume.name == volume.name {
                other.record_handshake(&client, now);
                if !other.output.is_empty() && !mem::replace(&mut other.is_scheduled, true) {
                    self.scheduled.push_back(other_index);
                }
            }
        }
        node.open_connection(id, volume, client);
        self.connections[index].phase = Phase::Opening(id);
    }

    fn find_connection(&self, id: ConnectionId) -> Option<usize> {
        let index = id.0 as usize % (1 << INDEX_BITS);
        (self.connections.get(index)?.get_id()? == id).then_some(index)
    }

    fn schedule(&mut self, index: usize) {
        if !mem::replace(&mut self.connections[index].is_scheduled, true) {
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
        let (client, volume) = (&connection.client, &connection.volume.name);
        if let CloseReason::Disconnected = reason {
            tracing::debug!(%client, volume, "an NBD client disconnected");
        } else {
            tracing::warn!(%client, volume, %reason, "closed an NBD connection");
            self.metrics.rejected_connection_count += 1;
        }
        connection.stream.close(&self.registry);
    }
}
