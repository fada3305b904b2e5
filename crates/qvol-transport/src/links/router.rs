//! What the [`super::Links`] of one process share. No lock here is held during disk or network I/O.

use std::{
    collections::{BTreeMap, HashMap},
    hash::{BuildHasher, RandomState},
    io,
    net::{IpAddr, SocketAddr},
    path::PathBuf,
    sync::{Arc, Mutex, MutexGuard, PoisonError, RwLock},
    task::Poll,
    time::{Duration, Instant},
};

use qvol_core::{Channel, Incarnation, NodeId, Part, paths::PeerRoute};

use super::incompatible_peers::IncompatiblePeers;
use super::{
    duplicates::{Admission, PeerProcesses},
    resolver::Resolver,
    routing::Mail,
};
use crate::credentials::Identity;
use crate::{
    credentials::{Credentials, Role},
    error::ConnectionError,
    io_threads::Pool,
    mailbox::Mailbox,
    wire::{Hello, Purpose},
};
use qvol_core::IncompatiblePeer;

/// A refused process redials every second, and joins no link until this long after the last refusal.
/// A host that has just restarted would admit it. Peers need about 5 s to close their connections to a
/// silent newer process, and a volume that needs the refused one must resume within 10 s.
const REFUSAL_DURATION: Duration = Duration::from_secs(3);

/// A process's identity, what it knows of its peers, and the mailbox of each of its threads.
pub struct Router {
    id: NodeId,
    credentials: Credentials,
    incarnation: Incarnation,
    /// Since 1970.
    start_time: Duration,
    instance: Option<String>,
    io_pool: Arc<Pool>,
    state: Mutex<State>,
    mailboxes: RwLock<BTreeMap<Part, Arc<Mailbox<Mail>>>>,
}

#[derive(Default)]
struct State {
    /// Unknown until a disk has answered, and then the lowest rank.
    birth_time: Option<Duration>,
    /// `HOST:PORT`. A frontend has none.
    addresses: HashMap<NodeId, String>,
    /// A copy of the gateway's choices.
    routes: HashMap<NodeId, PeerRoute>,
    resolver: Resolver,
    processes: PeerProcesses,
    /// When a host last refused this process as a duplicate.
    refused_at: Option<Instant>,
    incompatible_peers: IncompatiblePeers,
}

impl Router {
    pub(super) fn new(
        credentials: Credentials,
        instance: Option<String>,
        io_thread_count: usize,
    ) -> io::Result<Self> {
        let id = credentials.get_identity().get_node_id(instance.as_deref());
        let id = id.map_err(io::Error::other)?;
        let start_time = std::time::UNIX_EPOCH.elapsed().unwrap_or_default();
        let birth_time = instance.as_ref().map(|_| start_time);
        Ok(Self {
            id,
            credentials,
            incarnation: Incarnation(RandomState::new().hash_one(id)),
            start_time,
            instance,
            io_pool: Arc::new(Pool::new(io_thread_count)),
            state: Mutex::new(State { birth_time, ..State::default() }),
            mailboxes: RwLock::default(),
        })
    }

    pub fn get_id(&self) -> NodeId {
        self.id
    }

    /// A host is as old as its oldest disk. So a replacement machine outranks its predecessor,
    /// whichever of them starts first.
    pub fn record_disk_birth_time(&self, birth_time: Duration) {
        let known = &mut self.lock_state().birth_time;
        *known = Some(birth_time.min(known.unwrap_or(birth_time)));
    }

    /// Keeps the addresses of host names in `path`, so that a start needs no DNS. `text` is what
    /// that file held.
    pub fn open_address_file(&self, path: PathBuf, text: &str) {
        self.lock_state().resolver.open_file(path, text);
    }

    /// Returns the ids that two live processes have lately been found to share.
    pub fn list_duplicate_peers(&self, now: Instant) -> Vec<NodeId> {
        self.lock_state().processes.list_recent_duplicates(now)
    }

    /// Returns the peers that have lately offered no wire version of this process.
    pub fn list_incompatible_peers(&self, now: Instant) -> Vec<IncompatiblePeer> {
        self.lock_state().incompatible_peers.list_recent(now)
    }

    pub(super) fn record_incompatible_peer(&self, identity: &Identity, version: u8, now: Instant) {
        self.lock_state().incompatible_peers.record(identity, version, now);
    }

    /// Whether a host has ever refused this process, in favor of a newer one with its id.
    pub fn was_refused_as_duplicate(&self) -> bool {
        self.lock_state().refused_at.is_some()
    }

    /// Whether that newer process probably still runs.
    pub fn is_refused_as_duplicate(&self, now: Instant) -> bool {
        self.lock_state().refused_at.is_some_and(|at| now < at + REFUSAL_DURATION)
    }

    pub(super) fn get_io_pool(&self) -> Arc<Pool> {
        self.io_pool.clone()
    }

    pub(super) fn get_credentials(&self) -> &Credentials {
        &self.credentials
    }

    pub(super) fn build_hello(&self, from: Part, to: Part, channel: Channel) -> Hello {
        let mut trusted_authorities = Vec::new();
        if self.instance.is_some() && self.credentials.get_identity().role == Role::Host {
            trusted_authorities = self.credentials.list_trusted_authority_names();
        }
        Hello {
            from,
            to,
            channel,
            incarnation: self.incarnation,
            birth_time: self.lock_state().birth_time.unwrap_or_default(),
            start_time: self.start_time,
            instance: self.instance.clone(),
            trusted_authorities,
            is_refusal: false,
            purpose: Purpose::Link,
            route: PeerRoute::default(),
        }
    }

    /// Fails if `hello` is from the older of two live processes with the id `node`.
    pub(super) fn admit_process(
        &self,
        node: NodeId,
        hello: &Hello,
        now: Instant,
    ) -> Result<Admission, ConnectionError> {
        let rank = [hello.birth_time, hello.start_time];
        let processes = &mut self.lock_state().processes;
        if hello.is_refusal {
            let is_duplicate = processes.confirm_refusal(node, hello.incarnation, rank, now);
            return Err(if is_duplicate {
                ConnectionError::Duplicate
            } else {
                ConnectionError::Closed
            });
        }
        let admission = processes.record_hello(node, hello.incarnation, rank, now);
        admission.ok_or(ConnectionError::Duplicate)
    }

    /// Whether the process that sent `hello` is the last one admitted under the id `node`.
    pub(super) fn is_known_process(&self, node: NodeId, hello: &Hello) -> bool {
        self.lock_state().processes.is_current(node, hello.incarnation)
    }

    pub(super) fn record_own_refusal(&self, now: Instant) {
        self.lock_state().refused_at = Some(now);
    }

    pub(super) fn get_address(&self, node: NodeId) -> Option<String> {
        self.lock_state().addresses.get(&node).cloned()
    }

    pub(super) fn list_hosts(&self) -> Vec<NodeId> {
        self.lock_state().addresses.keys().copied().collect()
    }

    pub(super) fn get_route(&self, node: NodeId) -> PeerRoute {
        self.lock_state().routes.get(&node).copied().unwrap_or_default()
    }

    /// Returns the previous route.
    pub(super) fn set_route(&self, node: NodeId, route: PeerRoute) -> PeerRoute {
        let routes = &mut self.lock_state().routes;
        let is_default = route == PeerRoute::default();
        if is_default { routes.remove(&node) } else { routes.insert(node, route) }
            .unwrap_or_default()
    }

    /// Returns whether that changed the address.
    pub(super) fn set_address(&self, node: NodeId, address: &str) -> bool {
        let mut state = self.lock_state();
        let is_new = state.addresses.get(&node).is_none_or(|known| known != address);
        if is_new {
            state.addresses.insert(node, address.to_owned());
            state.resolver.add_name(address);
        }
        is_new
    }

    pub(super) fn resolve_name(
        &self,
        name: &str,
        attempt: u32,
        now: Instant,
    ) -> Poll<io::Result<SocketAddr>> {
        self.lock_state().resolver.resolve(name, attempt, now)
    }

    /// Returns the address for a probe of `node` or a tunnel to it: `None` for an unknown host, and
    /// while its name is being looked up.
    pub(super) fn choose_address(&self, node: NodeId, now: Instant) -> Option<SocketAddr> {
        self.call_resolver(node, |resolver, name| resolver.choose_address(name, now))?
    }

    /// `node` was authenticated at `address`.
    pub(super) fn confirm_address(&self, node: NodeId, address: SocketAddr) {
        self.call_resolver(node, |resolver, name| resolver.record_success(name, address));
    }

    pub(super) fn record_address_failure(&self, node: NodeId, address: SocketAddr) {
        self.call_resolver(node, |resolver, name| resolver.record_failure(name, address));
    }

    pub(super) fn record_source_address(&self, node: NodeId, source: IpAddr) {
        self.call_resolver(node, |resolver, name| resolver.record_source(name, source));
    }

    fn call_resolver<T>(
        &self,
        node: NodeId,
        call: impl FnOnce(&mut Resolver, &str) -> T,
    ) -> Option<T> {
        let State { addresses, resolver, .. } = &mut *self.lock_state();
        Some(call(resolver, addresses.get(&node)?))
    }

    pub(super) fn run_maintenance(&self, now: Instant) {
        let State { addresses, resolver, processes, .. } = &mut *self.lock_state();
        resolver.run_maintenance(now);
        processes.remove_disconnected(|node| addresses.contains_key(&node));
    }

    pub(super) fn insert_mailbox(&self, part: Part, mailbox: Arc<Mailbox<Mail>>) -> io::Result<()> {
        let mut mailboxes = self.mailboxes.write().unwrap_or_else(PoisonError::into_inner);
        if mailboxes.contains_key(&part) {
            return Err(io::Error::other(format!("{part:?} is already running")));
        }
        mailboxes.insert(part, mailbox);
        Ok(())
    }

    pub(super) fn remove_mailbox(&self, part: Part) {
        self.mailboxes.write().unwrap_or_else(PoisonError::into_inner).remove(&part);
    }

    pub(super) fn get_mailbox(&self, part: Part) -> Option<Arc<Mailbox<Mail>>> {
        self.mailboxes.read().unwrap_or_else(PoisonError::into_inner).get(&part).cloned()
    }

    pub(super) fn list_parts(&self) -> Vec<Part> {
        self.mailboxes.read().unwrap_or_else(PoisonError::into_inner).keys().copied().collect()
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
