//! The connections of one process to its peers.
//!
//! A *link* is one channel to one peer. It has a send queue and at most two *connections*, one
//! dialed by each side. Both are read, but a side writes only to one, which keeps its messages in
//! order: the one that was established first, or the lower id's if the two hellos crossed.
//! It changes only after a failure or a silence.

mod certificates;
mod dial;
mod duplicates;
mod lifecycle;
mod log;
mod one_way;
mod peer;
mod resolver;
#[cfg(test)]
mod tests;
mod transfer;

use std::{
    collections::VecDeque,
    hash::{BuildHasher, RandomState},
    io, mem,
    net::{SocketAddr, TcpListener},
    ops::Range,
    path::PathBuf,
    time::{Duration, Instant},
};

use mio::{Interest, Registry, Token, event::Event};
use qvol_core::{Channel, Incarnation, Message, NodeId};
use rustls::pki_types::CertificateDer;
use slab::Slab;

use self::{dial::Seed, log::FailureLog, peer::*, resolver::Resolver};
use crate::{
    credentials::{Credentials, Identity, PeerCertificate},
    error::ConnectionError,
    handshake::PeerConfigs,
    pending::{MAX_PENDING_COUNT, PendingConnections},
    stream::{Input, Stream},
};

/// A paused peer accepts TCP but never answers. Long, so that a host that is merely overloaded by
/// a reboot storm does not see its handshakes abandoned and repeated.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// A step takes up to 0.3 ms, so a storm of handshakes delays guest I/O by about 2 ms at most.
const HANDSHAKE_STEPS_PER_ITERATION: usize = 8;
const READ_BUFFER_BYTES: usize = 256 << 10;
/// Holds a whole fleet's dials after a reboot. The kernel caps it at `net.core.somaxconn`.
const LISTEN_BACKLOG: i32 = 4096;
const MIN_MAINTENANCE_INTERVAL: Duration = Duration::from_millis(10);
const BACKLOG_MAINTENANCE_INTERVAL: Duration = Duration::from_millis(20);
const MAX_MAINTENANCE_INTERVAL: Duration = Duration::from_secs(1);

pub struct LinkOptions {
    pub credentials: Credentials,
    /// `None` on a host. For a standalone frontend, a string that differs between the processes
    /// that share a certificate and survives their restarts, such as host name and socket path.
    pub instance: Option<String>,
    /// A host's bound peer port.
    pub listener: Option<TcpListener>,
    /// `HOST:PORT` addresses that are dialed at the start, and again whenever no host is reachable.
    pub seeds: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LinkEvent {
    Up {
        peer: NodeId,
        channel: Channel,
    },
    /// The connection broke or a dial failed. Closing an idle connection is not reported.
    Down {
        peer: NodeId,
        channel: Channel,
    },
    Message {
        from: NodeId,
        message: Message,
    },
}

/// `connection_count` and `queued_bytes` are gauges; the others count since the start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LinkMetrics {
    pub connection_count: u64,
    pub queued_bytes: u64,
    pub sent_messages: u64,
    pub sent_bytes: u64,
    pub received_messages: u64,
    pub received_bytes: u64,
    pub dropped_messages: u64,
    pub failed_connections: u64,
}

/// One iteration of the caller's loop is: [`Links::handle_event`] for each event in the token
/// range, [`Links::receive`], any number of [`Links::send`], then [`Links::flush`]. The caller then
/// polls until [`Links::get_deadline`].
pub struct Links {
    id: NodeId,
    incarnation: Incarnation,
    birth_time: Duration,
    duplicates: duplicates::DuplicatePeers,
    was_refused_as_duplicate: bool,
    instance: Option<String>,
    credentials: Credentials,
    configs: PeerConfigs,
    registry: Registry,
    /// The first is the listener's. Connection `index` has the token `index + 1` after it.
    tokens: Range<usize>,
    listener: Option<mio::net::TcpListener>,
    is_listener_ready: bool,
    connections: Slab<Connection>,
    /// The connections before their hello: the accepted ones, and the dialed ones.
    pending: [PendingConnections<usize>; 2],
    peers: Peers,
    seeds: Vec<Seed>,
    resolver: Resolver,
    /// Connections whose socket has work, in order of arrival.
    ready_connections: VecDeque<usize>,
    /// Links that have queued messages and may be able to write or dial.
    ready_links: Vec<LinkKey>,
    events: Vec<LinkEvent>,
    inputs: Vec<Input>,
    read_buffer: Vec<u8>,
    write_buffer: Vec<u8>,
    start_time: Instant,
    now: Instant,
    /// When to look at timeouts and redials.
    next_maintenance_time: Instant,
    random: fastrand::Rng,
    log: FailureLog,
    metrics: LinkMetrics,
}

struct Connection {
    stream: Stream,
    address: SocketAddr,
    is_dialed: bool,
    /// The index of the seed that was dialed, until the peer is authenticated.
    seed: Option<usize>,
    /// The link that refers to this connection.
    link: Option<LinkKey>,
    identity: Option<Identity>,
    certificate: Option<PeerCertificate>,
    /// That of our own credentials when the connection was opened.
    rotation_count: u64,
    state: ConnectionState,
    /// When the current state times out. Traffic moves it on while established.
    deadline: Instant,
    opened_at: Instant,
    /// When input last arrived, or else `opened_at`.
    received_at: Instant,
    is_readable: bool,
    is_writable: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum ConnectionState {
    /// Before the peer's hello.
    Opening,
    Established(NodeId),
    /// We sent close_notify, and read on so that no message that crossed it is lost.
    Closing(NodeId),
}

impl Links {
    /// `tokens` are reserved for the links: one for the listener and one for each connection.
    pub fn new(
        options: LinkOptions,
        registry: &Registry,
        tokens: Range<usize>,
    ) -> io::Result<Self> {
        let LinkOptions { credentials, instance, listener, seeds } = options;
        let id = credentials.get_identity().get_node_id(instance.as_deref());
        let id = id.map_err(io::Error::other)?;
        let listener = listener.map(|listener| {
            listener.set_nonblocking(true)?;
            socket2::SockRef::from(&listener).listen(LISTEN_BACKLOG)?;
            let mut listener = mio::net::TcpListener::from_std(listener);
            registry.register(&mut listener, Token(tokens.start), Interest::READABLE)?;
            io::Result::Ok(listener)
        });
        let now = Instant::now();
        let mut random = fastrand::Rng::with_seed(RandomState::new().hash_one(id));
        Ok(Self {
            id,
            incarnation: Incarnation(random.u64(..)),
            birth_time: std::time::UNIX_EPOCH.elapsed().unwrap_or_default(),
            duplicates: duplicates::DuplicatePeers::default(),
            was_refused_as_duplicate: false,
            instance,
            configs: PeerConfigs::new(&credentials),
            credentials,
            registry: registry.try_clone()?,
            listener: listener.transpose()?,
            is_listener_ready: false,
            tokens,
            connections: Slab::new(),
            pending: [MAX_PENDING_COUNT; 2].map(PendingConnections::new),
            peers: Peers::default(),
            seeds: seeds.into_iter().map(Seed::new).collect(),
            resolver: Resolver::default(),
            ready_connections: VecDeque::new(),
            ready_links: Vec::new(),
            events: Vec::new(),
            inputs: Vec::new(),
            read_buffer: vec![0; READ_BUFFER_BYTES],
            write_buffer: Vec::new(),
            start_time: now,
            now,
            next_maintenance_time: now,
            random,
            log: FailureLog::default(),
            metrics: LinkMetrics::default(),
        })
    }

    /// Makes a replacement machine outrank its predecessor, whichever of them starts first. Call
    /// this before the first connection.
    pub fn set_disk_birth_time(&mut self, birth_time: Duration) {
        self.birth_time = birth_time;
    }

    /// Returns the ids that two live processes have lately been found to share.
    pub fn list_duplicate_peers(&mut self) -> Vec<NodeId> {
        self.duplicates.list_recent(self.now)
    }

    /// Whether a host has ever refused this process, in favor of a newer one with its id.
    pub fn was_refused_as_duplicate(&self) -> bool {
        self.was_refused_as_duplicate
    }

    pub fn get_id(&self) -> NodeId {
        self.id
    }

    /// Keeps the addresses of host names in `path`, so that a start needs no DNS.
    pub fn open_address_file(&mut self, path: PathBuf) {
        self.resolver.open_file(path);
    }

    /// Adds or updates the `HOST:PORT` addresses of hosts.
    pub fn set_addresses<'a>(&mut self, addresses: impl IntoIterator<Item = (NodeId, &'a str)>) {
        for (id, address) in addresses {
            let peer = self.peers.get_or_insert(id);
            if peer.address.as_deref() != Some(address) {
                peer.address = Some(address.to_owned());
                self.resolver.add_name(address);
                self.redial_moved_peer(id);
            }
        }
    }

    /// Only records readiness; [`Links::receive`] does the I/O.
    pub fn handle_event(&mut self, event: &Event) {
        let Some(index) = event.token().0.checked_sub(self.tokens.start + 1) else {
            self.is_listener_ready = true;
            return;
        };
        let Some(connection) = self.connections.get_mut(index) else { return };
        let was_ready = connection.is_readable || connection.is_writable;
        connection.is_readable |= connection.stream.handle_event(event);
        connection.is_writable |= event.is_writable() && connection.stream.is_blocked();
        if !was_ready && (connection.is_readable || connection.is_writable) {
            self.ready_connections.push_back(index);
        }
    }

    /// Does a bounded amount of work on each ready connection, and reports what happened.
    pub fn receive(&mut self, now: Instant, mut handle_event: impl FnMut(LinkEvent)) {
        self.now = now;
        self.events.drain(..).for_each(&mut handle_event);
        if self.is_listener_ready {
            self.accept_connections();
        }
        let mut handshake_budget = HANDSHAKE_STEPS_PER_ITERATION;
        for _ in 0..self.ready_connections.len() {
            let Some(index) = self.ready_connections.pop_front() else { break };
            let Some(connection) = self.connections.get(index) else { continue };
            if connection.stream.is_handshaking() && connection.is_readable {
                if handshake_budget == 0 {
                    self.ready_connections.push_back(index);
                    continue;
                }
                handshake_budget -= 1;
            }
            if let Err(error) = self.serve_connection(index) {
                self.close_connection(index, Some(error));
            }
            self.events.drain(..).for_each(&mut handle_event);
        }
    }

    /// Queues `message` for the next [`Links::flush`], which dials if need be. It is dropped if the
    /// queue is full or the dial fails.
    pub fn send(&mut self, to: NodeId, message: Message) {
        self.send_on_channel(to, message.get_channel(), message);
    }

    fn send_on_channel(&mut self, to: NodeId, channel: Channel, message: Message) {
        if let Some(key) = self.peers.push_message(to, channel, message) {
            self.mark_link_ready(key);
        }
    }

    /// Writes the queued messages, with one system call for each link unless they are many.
    pub fn flush(&mut self, now: Instant) {
        self.now = now;
        if now >= self.next_maintenance_time {
            self.run_maintenance();
        }
        let mut dial_budget = HANDSHAKE_STEPS_PER_ITERATION;
        let ready_count = self.ready_links.len();
        let has_backlog = ready_count > 0 && self.has_startup_backlog();
        for position in 0..ready_count {
            let key = self.ready_links[position];
            let Some(link) = self.peers.get_link(key) else { continue };
            link.is_ready = false;
            match (link.sender, link.dialed) {
                _ if !link.has_messages() => {}
                (Some(index), _) => self.write_link(key, index),
                (None, Some(_)) => {}
                (None, None)
                    if has_backlog && key.channel == Channel::Control && key.peer < self.id =>
                {
                    self.schedule_maintenance(self.now + BACKLOG_MAINTENANCE_INTERVAL);
                }
                (None, None) if dial_budget == 0 => self.mark_link_ready(key),
                (None, None) => dial_budget -= usize::from(self.dial_link(key)),
            }
        }
        self.ready_links.drain(..ready_count);
    }

    /// Not in the future if work is left over.
    pub fn get_deadline(&self) -> Instant {
        let is_idle = self.ready_connections.is_empty()
            && self.ready_links.is_empty()
            && self.events.is_empty()
            && !self.is_listener_ready;
        if is_idle { self.next_maintenance_time } else { self.now }
    }

    pub fn get_metrics(&self) -> LinkMetrics {
        LinkMetrics {
            connection_count: self.connections.len() as u64,
            queued_bytes: self.peers.get_queued_bytes() as u64,
            dropped_messages: self.peers.get_dropped_messages(),
            ..self.metrics
        }
    }

    fn mark_link_ready(&mut self, key: LinkKey) {
        if let Some(link) = self.peers.get_link(key)
            && link.has_messages()
            && !mem::replace(&mut link.is_ready, true)
        {
            self.ready_links.push(key);
        }
    }

    fn schedule_maintenance(&mut self, time: Instant) {
        self.next_maintenance_time =
            self.next_maintenance_time.min(time.max(self.now + MIN_MAINTENANCE_INTERVAL));
    }

    fn run_maintenance(&mut self) {
        self.next_maintenance_time = self.now + MAX_MAINTENANCE_INTERVAL;
        // Retries an accept that failed, for example for lack of descriptors.
        self.accept_connections();
        self.close_untrusted_connections();
        self.expire_connections_before_rotation();
        self.close_expired_connections();
        self.request_overdue_dial_backs();
        self.dial_seeds();
        self.resolver.run_maintenance(self.now);
        for key in self.peers.list_waiting_links() {
            self.mark_link_ready(key);
        }
    }
}
