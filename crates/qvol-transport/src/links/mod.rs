//! The connections of one thread, a gateway or a shard, to its peers.
//!
//! A *link* is one channel to one endpoint. It has a send queue and at most two *connections*, one
//! dialed by each side. Both are read, but a side writes only to one, which keeps its messages in
//! order: the one that was established first, or the lower id's if the two hellos crossed.
//! It changes only after a failure or a silence.
//!
//! The gateway has the listener. It passes a connection to the shard that the dialer's hello names.

mod certificates;
mod dial;
mod duplicates;
mod incompatible_peers;
mod lifecycle;
mod log;
mod one_way;
mod paths;
mod peer;
mod prechecks;
mod probes;
mod relay;
mod resolver;
mod retransmissions;
mod router;
mod routing;
#[cfg(test)]
mod tests;
mod transfer;

use std::{
    collections::VecDeque,
    hash::{BuildHasher, RandomState},
    io, mem,
    net::{SocketAddr, TcpListener},
    ops::Range,
    sync::Arc,
    time::{Duration, Instant},
};

use mio::{Interest, Registry, Token, event::Event};
use qvol_core::{
    Channel, Endpoint, Message, NodeId, Part, Slot, flow::WorkBudget, paths::PeerRoute,
};
use rustls::pki_types::CertificateDer;
use slab::Slab;

pub use self::router::Router;
use self::{
    dial::Seed,
    duplicates::Admission,
    log::FailureLog,
    paths::Paths,
    peer::*,
    probes::ProbeRun,
    retransmissions::RecentRequests,
    routing::{Mail, PeerChange},
};
use crate::{
    credentials::{Credentials, Identity, PeerCertificate},
    error::ConnectionError,
    handshake::PeerConfigs,
    io_threads::IoThreads,
    mailbox::Mailbox,
    path_monitor::PathMonitor,
    pending::{MAX_PENDING_COUNT, PendingConnections},
    stream::{Input, Stream},
    tunnel::Tunnels,
    wire::{Envelope, Frame},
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
/// A running thread empties its mailbox in each iteration, so only one that is stuck reaches this.
const MAX_MAILBOX_BYTES: usize = 64 << 20;
/// Offsets in `Links::tokens`. The listener has the first.
const MAILBOX_TOKEN: usize = 1;
const FIRST_CONNECTION_TOKEN: usize = 2;

pub struct LinkOptions {
    pub credentials: Credentials,
    /// `None` on a host. For a standalone frontend, a string that differs between the processes
    /// that share a certificate and survives their restarts, such as host name and socket path.
    pub instance: Option<String>,
    /// A host's bound peer port.
    pub listener: Option<TcpListener>,
    /// `HOST:PORT` addresses that are dialed at the start, and again whenever no host is reachable.
    pub seeds: Vec<String>,
    /// See [`Links::set_saturated`].
    pub io_thread_count: usize,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LinkEvent {
    Up {
        peer: Endpoint,
        channel: Channel,
    },
    /// The connection broke or a dial failed. Closing an idle connection is not reported.
    Down {
        peer: Endpoint,
        channel: Channel,
    },
    Message {
        from: Endpoint,
        message: Message,
    },
    /// For [`qvol_core::Gateway::handle_relayed_answer`].
    RelayedAnswer(NodeId),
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
    /// Those of `dropped_messages` that the mailbox of another thread had no room for.
    pub mailbox_overflows: u64,
    /// Those of `dropped_messages` that no queue can hold.
    pub oversized_messages: u64,
    pub unknown_frames: u64,
    pub failed_connections: u64,
}

/// One iteration of the caller's loop is: [`Links::handle_event`] for each event in the token
/// range, [`Links::receive`], any number of [`Links::send`], then [`Links::flush`]. The caller then
/// polls until [`Links::get_deadline`], if [`Links::prepare_sleep`] allows it.
pub struct Links {
    id: NodeId,
    part: Part,
    router: Arc<Router>,
    mailbox: Arc<Mailbox<Mail>>,
    /// The other threads' mailboxes that have got mail since the last flush.
    unwoken_mailboxes: Vec<(Part, Arc<Mailbox<Mail>>)>,
    mails: Vec<Mail>,
    credentials: Credentials,
    configs: PeerConfigs,
    registry: Registry,
    tokens: Range<usize>,
    listener: Option<mio::net::TcpListener>,
    is_listener_ready: bool,
    connections: Slab<Connection>,
    /// The connections before their hello: the accepted ones, and the dialed ones.
    pending: [PendingConnections<usize>; 2],
    peers: Peers,
    seeds: Vec<Seed>,
    paths: Paths,
    /// The connections of other nodes that this host relays.
    tunnels: Tunnels,
    /// Connections whose socket has work, in order of arrival.
    ready_connections: VecDeque<usize>,
    /// Links that have queued messages and may be able to write or dial.
    ready_links: Vec<LinkKey>,
    events: Vec<LinkEvent>,
    inputs: Vec<Input>,
    read_buffer: Vec<u8>,
    frames: Vec<Frame>,
    io_threads: IoThreads,
    /// The connections that have a write task.
    writing_connections: Vec<usize>,
    start_time: Instant,
    now: Instant,
    /// When to look at timeouts and redials.
    next_maintenance_time: Instant,
    next_certificate_check_time: Instant,
    random: fastrand::Rng,
    log: FailureLog,
    metrics: LinkMetrics,
}

pub struct Connection {
    stream: Stream,
    address: SocketAddr,
    is_dialed: bool,
    /// The index of the seed that was dialed, until the peer is authenticated.
    seed: Option<usize>,
    /// The link that refers to this connection.
    link: Option<LinkKey>,
    identity: Option<Identity>,
    certificate: Option<PeerCertificate>,
    /// Present from the peer's hello.
    admission: Option<Admission>,
    usage: Usage,
    route: PeerRoute,
    /// The peer of a dial that has so far reached only its relay.
    relay_target: Option<NodeId>,
    monitor: PathMonitor,
    recent_requests: RecentRequests,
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

enum Usage {
    Link,
    OwnProbe(Box<ProbeRun>),
    /// It stays [`ConnectionState::Opening`], so its number and lifetime are bounded.
    PeerProbe,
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
    /// Returns the links of a process's gateway. `tokens` are reserved for them.
    pub fn new(
        options: LinkOptions,
        registry: &Registry,
        tokens: Range<usize>,
    ) -> io::Result<Self> {
        let LinkOptions { credentials, instance, listener, seeds, io_thread_count } = options;
        let listener = listener.map(|listener| {
            listener.set_nonblocking(true)?;
            socket2::SockRef::from(&listener).listen(LISTEN_BACKLOG)?;
            let mut listener = mio::net::TcpListener::from_std(listener);
            registry.register(&mut listener, Token(tokens.start), Interest::READABLE)?;
            io::Result::Ok(listener)
        });
        let router = Arc::new(Router::new(credentials, instance, io_thread_count)?);
        let mut links = Self::for_part(router, Part::Gateway, registry, tokens)?;
        links.listener = listener.transpose()?;
        links.seeds = seeds.into_iter().map(Seed::new).collect();
        Ok(links)
    }

    /// Returns the links of a shard beside the gateway of `router`. From now on its messages and
    /// connections wait for its first [`Links::receive`], and they are refused once it is dropped.
    pub fn for_shard(
        router: Arc<Router>,
        slot: Slot,
        registry: &Registry,
        tokens: Range<usize>,
    ) -> io::Result<Self> {
        Self::for_part(router, Part::Shard(slot), registry, tokens)
    }

    fn for_part(
        router: Arc<Router>,
        part: Part,
        registry: &Registry,
        mut tokens: Range<usize>,
    ) -> io::Result<Self> {
        let (id, credentials) = (router.get_id(), router.get_credentials().clone());
        let (registry, now) = (registry.try_clone()?, Instant::now());
        let token = Token(tokens.start + MAILBOX_TOKEN);
        let mailbox = Arc::new(Mailbox::new(MAX_MAILBOX_BYTES, &registry, token)?);
        router.insert_mailbox(part, mailbox.clone())?;
        let own_mailbox = mailbox.clone();
        let io_threads = IoThreads::new(router.get_io_pool(), move || {
            // A full mailbox causes an iteration too.
            _ = own_mailbox.push(Mail::TaskFinished, 0);
            own_mailbox.wake_receiver();
        });
        let tunnels = Tunnels::new(&mut tokens);
        Ok(Self {
            id,
            part,
            router,
            mailbox,
            unwoken_mailboxes: Vec::new(),
            mails: Vec::new(),
            configs: PeerConfigs::new(&credentials),
            credentials,
            registry,
            listener: None,
            is_listener_ready: false,
            tokens,
            connections: Slab::new(),
            pending: [MAX_PENDING_COUNT; 2].map(PendingConnections::new),
            peers: Peers::default(),
            seeds: Vec::new(),
            paths: Paths::new(id),
            tunnels,
            ready_connections: VecDeque::new(),
            ready_links: Vec::new(),
            events: Vec::new(),
            inputs: Vec::new(),
            read_buffer: vec![0; READ_BUFFER_BYTES],
            frames: Vec::new(),
            io_threads,
            writing_connections: Vec::new(),
            start_time: now,
            now,
            next_maintenance_time: now,
            next_certificate_check_time: now,
            random: fastrand::Rng::with_seed(RandomState::new().hash_one(id)),
            log: FailureLog::default(),
            metrics: LinkMetrics::default(),
        })
    }

    pub fn get_id(&self) -> NodeId {
        self.id
    }

    pub fn get_router(&self) -> &Arc<Router> {
        &self.router
    }

    /// While the caller's loop is saturated, I/O threads write the large batches.
    pub fn set_saturated(&mut self, is_saturated: bool) {
        self.io_threads.set_saturated(is_saturated);
    }

    /// Returns `None` unless the loop is saturated. The next [`Links::flush`] starts their tasks.
    pub fn get_io_threads(&mut self) -> Option<&mut IoThreads> {
        self.io_threads.get_if_enabled()
    }

    /// Adds or updates the `HOST:PORT` addresses of hosts.
    pub fn set_addresses<'a>(&mut self, addresses: impl IntoIterator<Item = (NodeId, &'a str)>) {
        for (id, address) in addresses {
            // No thread has dialed a host that had no address.
            let is_known = self.router.get_address(id).is_some();
            if self.router.set_address(id, address) && is_known {
                self.announce_peer_change(id, PeerChange::Moved);
            }
        }
    }

    /// Only records readiness; [`Links::receive`] does the I/O.
    pub fn handle_event(&mut self, event: &Event) {
        if event.token().0 >= self.tokens.end {
            return self.tunnels.handle_event(event);
        }
        let offset = event.token().0 - self.tokens.start;
        let Some(index) = offset.checked_sub(FIRST_CONNECTION_TOKEN) else {
            self.is_listener_ready |= offset != MAILBOX_TOKEN;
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
        self.receive_mail();
        self.events.drain(..).for_each(&mut handle_event);
        if self.is_listener_ready {
            self.accept_connections();
        }
        self.tunnels.forward_bytes(&mut self.read_buffer, |target, address| {
            self.router.record_address_failure(target, address)
        });
        let (mut budget, mut handshake_budget) =
            (WorkBudget::default(), HANDSHAKE_STEPS_PER_ITERATION);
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
            if let Err(error) = self.serve_connection(index, &mut budget) {
                self.close_connection(index, Some(error));
            }
            self.events.drain(..).for_each(&mut handle_event);
        }
        // The first connection has the first claim on the budget.
        self.ready_connections.rotate_left(self.ready_connections.len().min(1));
    }

    /// Writes the queued messages, with one system call for each link unless they are many.
    pub fn flush(&mut self, now: Instant) {
        self.now = now;
        if now >= self.next_maintenance_time {
            self.run_maintenance();
        }
        self.finish_write_tasks();
        self.run_path_checks();
        let (mut budget, mut dial_budget) = (WorkBudget::default(), HANDSHAKE_STEPS_PER_ITERATION);
        let ready_count = self.ready_links.len();
        let has_backlog = ready_count > 0 && self.has_startup_backlog();
        for position in 0..ready_count {
            let key = self.ready_links[position];
            let Some(link) = self.peers.get_link(key) else { continue };
            link.is_ready = false;
            match (link.sender, link.dialed) {
                _ if !link.has_messages() => {}
                (Some(index), _) => self.write_link(key, index, &mut budget),
                (None, Some(_)) => {}
                (None, None)
                    if has_backlog
                        && key.channel == Channel::Control
                        && key.peer.node < self.id =>
                {
                    self.schedule_maintenance(self.now + BACKLOG_MAINTENANCE_INTERVAL);
                }
                (None, None) if dial_budget == 0 => self.mark_link_ready(key),
                (None, None) => dial_budget -= usize::from(self.dial_link(key)),
            }
        }
        self.ready_links.drain(..ready_count);
        // The first link has the first claim on the budget.
        let shift = self.ready_links.len().min(1);
        self.ready_links.rotate_left(shift);
        if ready_count > 0 {
            self.schedule_path_check();
        }
        if self.io_threads.has_unsubmitted_tasks() {
            let mailboxes = mem::take(&mut self.unwoken_mailboxes);
            let wake_receivers = move || mailboxes.iter().for_each(|(_, it)| it.wake_receiver());
            self.io_threads.submit_tasks(wake_receivers);
        }
        // Last, because the answers of other hosts take longer.
        self.unwoken_mailboxes.drain(..).for_each(|(_, mailbox)| mailbox.wake_receiver());
    }

    /// Whether another thread has passed this one something for [`Links::receive`].
    pub fn has_mail(&self) -> bool {
        self.mailbox.get_queued_bytes() > 0
    }

    /// Returns whether the caller may sleep. Until [`Links::finish_sleep`], mail then wakes it.
    pub fn prepare_sleep(&self) -> bool {
        self.mailbox.prepare_sleep()
    }

    pub fn finish_sleep(&self) {
        self.mailbox.finish_sleep();
    }

    /// Not in the future if work is left over.
    pub fn get_deadline(&self) -> Instant {
        let is_idle = self.ready_connections.is_empty()
            && self.ready_links.is_empty()
            && self.events.is_empty()
            && self.unwoken_mailboxes.is_empty()
            && !self.is_listener_ready
            && !self.tunnels.has_work()
            && !self.paths.has_work()
            && !self.has_mail();
        if is_idle { self.paths.limit_deadline(self.next_maintenance_time) } else { self.now }
    }

    pub fn get_metrics(&self) -> LinkMetrics {
        LinkMetrics {
            connection_count: self.connections.len() as u64,
            queued_bytes: self.peers.get_queued_bytes() as u64,
            dropped_messages: self.metrics.dropped_messages + self.peers.get_dropped_messages(),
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
        let earliest_time = self.now + self.paths.scale_interval(MIN_MAINTENANCE_INTERVAL);
        self.next_maintenance_time = self.next_maintenance_time.min(time.max(earliest_time));
    }

    fn run_maintenance(&mut self) {
        // Each dial schedules a maintenance, so the checks of all certificates have their own time.
        if self.now >= self.next_certificate_check_time {
            self.next_certificate_check_time = self.now + MAX_MAINTENANCE_INTERVAL;
            self.close_untrusted_connections();
            self.expire_connections_before_rotation();
        }
        self.next_maintenance_time = self.next_certificate_check_time;
        // Retries an accept that failed, for example for lack of descriptors.
        self.accept_connections();
        self.close_expired_connections();
        self.request_overdue_dial_backs();
        self.dial_seeds();
        if self.part == Part::Gateway {
            self.router.run_maintenance(self.now);
            self.remove_unused_paths();
        }
        for key in self.peers.list_waiting_links() {
            self.mark_link_ready(key);
        }
    }
}

impl Drop for Links {
    fn drop(&mut self) {
        self.router.remove_mailbox(self.part);
    }
}
