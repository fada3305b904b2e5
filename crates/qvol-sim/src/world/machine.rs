//! One machine, and the process of its node.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use qvol_core::{
    CatalogCopy, Channel, Event, Gateway, GatewayOptions, MachineId, NodeId, ReplicaId, Role,
    Shard, ShardOptions, Slot, paths::PathSelector,
};

use super::{
    ClientIndex, NodeIndex, World,
    disks::{Disks, ShardThread},
    links::{Link, SendQueue},
    markers::Markers,
    paths::PathState,
    threads::{SHARD, Thread},
};
use crate::{
    DiskConditions,
    disk::{Image, Observation, ObservedStorage},
    from_micros,
};

/// The wall clock at the start of every run, since 1970.
pub(super) const UNIX_START_TIME: Duration = Duration::from_secs(1_800_000_000);
pub(super) const DEFAULT_POLL_TIME: Duration = from_micros(5);

pub(super) struct Process {
    pub gateway: Gateway,
    /// That of a standalone frontend only holds an empty disk, and never runs.
    pub shard: Shard<ObservedStorage>,
    pub further_shards: BTreeMap<Slot, ShardThread>,
    pub gateway_thread: Thread,
    pub shard_thread: Thread,
    pub links: BTreeMap<(NodeIndex, Channel), Link>,
    pub paths: PathState,
    pub is_paused: bool,
}

pub(super) struct Machine {
    pub id: NodeId,
    /// Each wipe gives the machine another [`MachineId`].
    pub wipe_count: u64,
    pub role: Role,
    /// Exactly one of `process` and `image` is present.
    pub process: Option<Box<Process>>,
    pub image: Option<Box<dyn Image>>,
    /// Without power, a machine does not even refuse connections.
    pub has_power: bool,
    pub start_count: usize,
    pub catalog: CatalogCopy,
    pub markers: Markers,
    pub disks: Disks,
    pub disk_conditions: DiskConditions,
    /// The CPU time of one iteration of a thread. Inputs that arrive meanwhile form the next batch.
    pub poll_time: Duration,
    pub clients: Vec<ClientIndex>,
    /// By token.
    pub unanswered_calls: BTreeSet<usize>,
    /// The requests that wait in the sockets while a planned restart drains.
    pub unread_requests: Option<Vec<crate::input::Input>>,
    pub send_queue: SendQueue,
    /// When the network interface has finished what it has started.
    pub send_end_time: Duration,
    pub receive_end_time: Duration,
    /// The machine receives this many times slower than the links' rate.
    pub receive_slowdown: u32,
    /// Of the installed release.
    pub feature_level: u32,
}

impl Machine {
    pub fn get_markers_mut(&mut self, slot: Slot) -> &mut Markers {
        match slot {
            Slot(0) => &mut self.markers,
            _ => self.disks.markers.entry(slot).or_default(),
        }
    }

    pub fn new(role: Role, image: Box<dyn Image>, catalog: CatalogCopy) -> Self {
        Self {
            id: role.get_id(),
            wipe_count: 0,
            role,
            process: None,
            image: Some(image),
            has_power: true,
            start_count: 0,
            catalog,
            markers: Markers::default(),
            disks: Disks::default(),
            disk_conditions: DiskConditions::default(),
            poll_time: DEFAULT_POLL_TIME,
            clients: Vec::new(),
            unanswered_calls: BTreeSet::new(),
            unread_requests: None,
            send_queue: SendQueue::default(),
            send_end_time: Duration::ZERO,
            receive_end_time: Duration::ZERO,
            receive_slowdown: 1,
            feature_level: qvol_core::MAX_FEATURE_LEVEL,
        }
    }

    pub fn build_settings(&self, settings: &qvol_core::Settings) -> qvol_core::Settings {
        qvol_core::Settings { max_feature_level: self.feature_level, ..settings.clone() }
    }
}

impl World {
    /// Installs a release of `level`, which runs from the node's next start on.
    pub fn set_feature_level(&mut self, node: NodeIndex, level: u32) {
        let machine = &mut self.machines[node];
        machine.feature_level = level;
        if let Role::Host(host) = &mut machine.role {
            host.feature_level = level;
        }
    }

    /// Starts the node's process, unless it is running.
    pub fn start_node(&mut self, node: NodeIndex) {
        let now = self.get_time();
        let machine = &mut self.machines[node];
        let Some(image) = machine.image.take() else { return };
        let mut backend = image.open(self.options.engine);
        backend.set_conditions(machine.disk_conditions);
        let (seed, slot) = (self.rng.u64(..), Slot::default());
        let gateway_options = GatewayOptions {
            role: machine.role.clone(),
            machine: MachineId((node as u64 + 1) << 32 | machine.wipe_count),
            settings: machine.build_settings(&self.options.settings),
            seed,
            start_time: UNIX_START_TIME + now,
            catalog: machine.catalog.clone(),
            slots: Vec::from_iter(matches!(machine.role, Role::Host(_)).then_some(slot)),
        };
        let mut gateway = Gateway::new(gateway_options);
        gateway.disable_store();
        let shard_options = ShardOptions {
            node: machine.id,
            slot,
            host_generation: machine.role.get_generation(),
            settings: machine.build_settings(&self.options.settings),
            seed: !seed,
            start_time: UNIX_START_TIME + now,
            evidence: machine.markers.build_evidence(),
        };
        let shard = Shard::new(shard_options, ObservedStorage::new(backend));
        machine.has_power = true;
        machine.start_count += 1;
        machine.process = Some(Box::new(Process {
            gateway,
            shard: shard.expect("the records decode"),
            further_shards: BTreeMap::new(),
            gateway_thread: Thread::default(),
            shard_thread: Thread::default(),
            links: BTreeMap::new(),
            paths: PathState::new(PathSelector::new(machine.id)),
            is_paused: false,
        }));
        self.trace(format_args!("n{node} starts"));
        self.open_disks(node);
        self.wake_threads(node);
        for client in self.machines[node].clients.clone() {
            self.schedule_connection(client);
        }
    }

    pub fn is_running(&self, node: NodeIndex) -> bool {
        self.machines[node].process.is_some()
    }

    /// Returns the number of a running node's start, once that is durable.
    pub fn get_boot_number(&self, node: NodeIndex) -> Option<u64> {
        Some(self.machines[node].process.as_ref()?.shard.get_marker()?.header.boot_number)
    }

    pub(crate) fn get_storage(&self, node: NodeIndex) -> Option<&ObservedStorage> {
        Some(self.machines[node].process.as_ref()?.shard.get_storage())
    }

    /// Also wakes the node, so that it sees the change.
    pub(crate) fn get_storage_mut(&mut self, node: NodeIndex) -> Option<&mut ObservedStorage> {
        self.schedule_poll(node, SHARD, self.get_time());
        Some(self.machines[node].process.as_mut()?.shard.get_storage_mut())
    }

    pub(super) fn handle_observation(
        &mut self,
        node: NodeIndex,
        replica: ReplicaId,
        observation: Observation,
    ) {
        match &observation {
            Observation::RecordSaved(record) => {
                self.trace(format_args!("n{node} saves {replica:?}: {record}"))
            }
            Observation::Deleted(record) => {
                self.trace(format_args!("n{node} deletes {replica:?}: {record}"))
            }
            Observation::RecordDurable(record) => self.notice_recovery(record.volume),
            _ => {}
        }
        self.ledger.record(node, replica, observation, self.history.advance_tick());
    }

    pub(super) fn handle_event(&mut self, node: NodeIndex, event: Event) {
        let event = match event {
            Event::Completed { connection, .. } => self.send_to_client(connection, event),
            _ => Some(event),
        };
        let Some(event) = event else { return };
        match event {
            Event::Send { .. } => unreachable!("its thread sends a message"),
            Event::Opened { connection, result } => self.handle_opened(connection, result),
            Event::Completed { connection, cookie, result } => {
                self.handle_completed(connection, cookie as usize, result);
            }
            Event::Close { connection } => self.handle_close(node, connection),
            Event::Refused { connection, refusal, .. } => {
                self.handle_refusal(node, connection, refusal)
            }
            Event::CheckSocket { connection } => self.handle_socket_check(connection),
            Event::CheckClients(check) => self.handle_client_check(node, check),
            Event::CallCompleted { token, result } => {
                self.handle_call_result(node, token as usize, result)
            }
            Event::CatalogChanged => {
                let machine = &mut self.machines[node];
                if let (Some(process), Role::Host(_)) = (&machine.process, &machine.role) {
                    machine.catalog = process.gateway.get_catalog().clone();
                }
            }
        }
    }
}
