//! The machines, the clients and the loop that advances them in virtual time.

mod admin;
mod clients;
mod clones;
mod directories;
mod disks;
mod faults;
mod images;
mod links;
mod machine;
mod markers;
mod namesake;
mod paths;
mod proxies;
mod restarts;
mod threads;
mod volumes;

use std::{collections::BTreeMap, fmt, sync::Arc, time::Duration};

pub use admin::CallToken;
pub use clients::ClientIndex;
pub use directories::DiskSnapshot;
pub use paths::PathDefect;
use qvol_core::{
    CallResult, CatalogCopy, ConnectionId, HostInfo, Incident, NodeId, Part, Role, Settings,
    TenantId, VolumeLimits,
};
use qvol_storage::EngineOptions;
pub use volumes::{Volume, VolumeIndex};

use self::{clients::Client, machine::Machine, namesake::Namesake, proxies::HeldTraffic};
use crate::{
    Envelope, LinkConditions, StorageKind, history::History, input::Input, ledger::Ledger,
    network::Rules, queue::EventQueue,
};

/// Hosts come first, then standalone frontends.
pub type NodeIndex = usize;

#[derive(Clone, Debug)]
pub struct WorldOptions {
    pub seed: u64,
    pub host_count: usize,
    pub frontend_count: usize,
    /// Of each standalone frontend, and of each new volume.
    pub tenant: Option<TenantId>,

    pub storage: StorageKind,
    /// For [`StorageKind::Engine`].
    pub engine: EngineOptions,
    pub settings: Settings,
    /// Of each new volume.
    pub limits: VolumeLimits,
    /// A message between a gateway and its shard takes up to this long.
    pub max_thread_delay: Duration,
    /// Turns off the invariants over entries, whose memory grows with each write.
    pub skips_entry_checks: bool,
    /// Prints every event to standard error.
    pub is_tracing: bool,
}

impl Default for WorldOptions {
    fn default() -> Self {
        Self {
            seed: 0,
            host_count: 3,
            frontend_count: 0,
            tenant: None,

            storage: StorageKind::Model,
            engine: EngineOptions::for_simulation(),
            settings: Settings::default(),
            limits: VolumeLimits::default(),
            max_thread_delay: crate::from_micros(20),
            skips_entry_checks: false,
            is_tracing: false,
        }
    }
}

enum Task {
    /// The machine's network interface has become free.
    Transmit(NodeIndex),
    Poll(NodeIndex, Part),
    Deliver(Envelope),
    CheckPaths(NodeIndex),
    Input(NodeIndex, Input),
    /// From the other thread of the process that the machine started as its `start_count`th.
    LocalInput {
        node: NodeIndex,
        start_count: usize,
        input: Input,
    },
    Connect(ClientIndex),
    Generate(ClientIndex),
    /// The hang-up of a held connection arrives.
    Close(ConnectionId),
}

/// A cluster whose whole behavior follows from [`WorldOptions`] and the calls made on it.
///
/// A broken invariant panics at once. [`World::check_history`] checks what the clients saw.
pub struct World {
    pub options: WorldOptions,
    pub link_conditions: LinkConditions,
    pub(crate) rng: fastrand::Rng,
    pub(crate) ledger: Ledger,
    pub(crate) history: History,
    /// The first report of a replica that had counted in a quorum after it lost state.
    pub(crate) late_discovery: Option<Incident>,
    queue: EventQueue<Task>,
    machines: Vec<Machine>,
    node_indexes: BTreeMap<NodeId, NodeIndex>,
    namesake: Option<Namesake>,
    rules: Rules,
    /// By sender and receiver.
    path_defects: BTreeMap<(NodeIndex, NodeIndex), PathDefect>,
    clients: Vec<Client>,
    held_traffic: BTreeMap<ConnectionId, HeldTraffic>,
    volumes: Vec<Volume>,
    /// What the store would hold.
    catalog: CatalogCopy,
    /// By token.
    call_results: Vec<Option<CallResult>>,
    digest: u64,
}

fn build_host(index: NodeIndex) -> HostInfo {
    let name = format!("host{index}");
    HostInfo {
        rack: String::new(),
        peer_address: format!("{name}:1"),
        admin_address: format!("{name}:2"),
        nbd_socket: None,
        nbd_address: None,
        version: 1,
        name,
        ..HostInfo::default()
    }
}

impl World {
    /// Starts every node on an empty disk, knowing all hosts.
    pub fn new(options: WorldOptions) -> Self {
        let mut rng = fastrand::Rng::with_seed(options.seed);
        let hosts: Vec<_> = (0..options.host_count).map(build_host).collect();
        let catalog = CatalogCopy {
            hosts: Arc::new(hosts.iter().map(|host| (host.get_id(), host.clone())).collect()),
            ..CatalogCopy::default()
        };
        let frontends = (0..options.frontend_count as u64).map(|index| Role::Frontend {
            id: NodeId::for_frontend(options.tenant, u64::MAX - index),
            preferred_controller: None,
        });
        let machines: Vec<_> = (hosts.into_iter().map(Role::Host).chain(frontends))
            .map(|role| {
                let storage = if matches!(role, Role::Host(_)) {
                    options.storage
                } else {
                    StorageKind::Model
                };
                Machine::new(role, storage.create_image(rng.u64(..)), catalog.clone())
            })
            .collect();
        let mut ledger = Ledger::default();
        ledger.skips_entries = options.skips_entry_checks;
        let mut world = Self {
            node_indexes: machines.iter().map(|machine| machine.id).zip(0..).collect(),
            options,
            link_conditions: LinkConditions::default(),
            rng,
            ledger,
            history: History::default(),
            late_discovery: None,
            queue: EventQueue::new(),
            machines,
            namesake: None,
            rules: Rules::default(),
            path_defects: BTreeMap::new(),
            clients: Vec::new(),
            held_traffic: BTreeMap::new(),
            volumes: Vec::new(),
            catalog,
            call_results: Vec::new(),
            digest: 0,
        };
        world.list_nodes().for_each(|node| world.start_node(node));
        world
    }

    pub fn get_time(&self) -> Duration {
        self.queue.get_time()
    }

    pub fn list_hosts(&self) -> std::ops::Range<NodeIndex> {
        0..self.options.host_count
    }

    pub fn list_nodes(&self) -> std::ops::Range<NodeIndex> {
        0..self.options.host_count + self.options.frontend_count
    }

    fn is_host(&self, node: NodeIndex) -> bool {
        matches!(self.machines[node].role, Role::Host(_))
    }

    pub fn get_node_id(&self, node: NodeIndex) -> NodeId {
        self.machines[node].id
    }

    pub fn get_node_index(&self, id: NodeId) -> NodeIndex {
        self.node_indexes[&id]
    }

    /// Summarizes the time and the kind of every event so far. Two runs that differ differ in it.
    pub fn get_digest(&self) -> u64 {
        self.digest
    }

    pub fn run_for(&mut self, duration: Duration) {
        self.try_run_until(duration, |_| false);
    }

    /// Runs until `condition` holds, and returns false if `timeout` passes first.
    pub fn try_run_until(
        &mut self,
        timeout: Duration,
        mut condition: impl FnMut(&Self) -> bool,
    ) -> bool {
        let deadline = self.get_time() + timeout;
        while !condition(self) {
            match self.queue.pop_until(deadline) {
                Some(Task::Transmit(node)) => self.transmit_next_message(node),
                Some(Task::Poll(node, part)) => self.poll_thread(node, part),
                Some(Task::Deliver(envelope)) => self.deliver_message(envelope),
                Some(Task::CheckPaths(node)) => self.check_paths(node),
                Some(Task::Input(node, input)) => self.push_input(node, input),
                Some(Task::LocalInput { node, start_count, input }) => {
                    if self.machines[node].start_count == start_count {
                        self.push_input(node, input);
                    }
                }
                Some(Task::Connect(client)) => self.connect_client(client),
                Some(Task::Generate(client)) => self.generate_request(client),
                Some(Task::Close(connection)) => self.close_held_connection(connection),
                None => return false,
            }
        }
        true
    }

    /// Runs until `condition` holds, and panics if `timeout` passes first.
    #[track_caller]
    pub fn run_until(&mut self, timeout: Duration, condition: impl FnMut(&Self) -> bool) {
        assert!(self.try_run_until(timeout, condition), "the condition is false after {timeout:?}");
    }

    fn schedule_after(&mut self, delay: Duration, task: Task) {
        self.queue.schedule(self.get_time() + delay, task);
    }

    /// Prints a line of the trace, with node indexes for node ids.
    pub fn trace(&self, arguments: fmt::Arguments<'_>) {
        if self.options.is_tracing {
            let line = self.node_indexes.iter().fold(arguments.to_string(), |line, (id, index)| {
                line.replace(&id.to_string(), &format!("n{index}"))
            });
            eprintln!("{:11.6} {line}", self.get_time().as_secs_f64());
        }
    }
}
