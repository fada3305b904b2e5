//! One machine, and the iteration of its node's event loop.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use qvol_core::{
    CatalogCopy, Channel, Event, IncidentKind, Message, Node, NodeId, NodeOptions, ReplicaId,
    ReplicaReply, Role,
};

use super::{
    ClientIndex, NodeIndex, Task, World,
    links::{Link, SendQueue},
    markers::Markers,
};
use crate::{
    DiskConditions,
    disk::{Image, Observation, ObservedStorage},
    from_micros,
    input::Input,
};

/// The wall clock at the start of every run, since 1970.
const UNIX_START_TIME: Duration = Duration::from_secs(1_800_000_000);
/// Polls at one instant beyond which a node is taken to be spinning.
const MAX_IDLE_POLL_COUNT: u32 = 1000;
pub(super) const DEFAULT_POLL_TIME: Duration = from_micros(5);

pub(super) struct Process {
    pub node: Node<ObservedStorage>,
    pub inbox: Vec<Input>,
    pub links: BTreeMap<(NodeIndex, Channel), Link>,
    pub is_paused: bool,
    started_at: Duration,
    /// The one scheduled [`Task::Poll`] that counts.
    poll_at: Option<Duration>,
    busy_until: Duration,
    /// Consecutive polls that had no input and left the node's deadline in the past.
    idle_poll_count: u32,
}

pub(super) struct Machine {
    pub id: NodeId,
    pub role: Role,
    /// Exactly one of `process` and `image` is present.
    pub process: Option<Box<Process>>,
    pub image: Option<Box<dyn Image>>,
    /// Without power, a machine does not even refuse connections.
    pub has_power: bool,
    pub start_count: usize,
    pub catalog: CatalogCopy,
    pub markers: Markers,
    pub disk_conditions: DiskConditions,
    /// The CPU time of one iteration. Inputs that arrive meanwhile form the next batch.
    pub poll_time: Duration,
    pub clients: Vec<ClientIndex>,
    /// By token.
    pub unanswered_calls: BTreeSet<usize>,
    pub send_queue: SendQueue,
    /// When the network interface has finished what it has started.
    pub send_end_time: Duration,
    pub receive_end_time: Duration,
    /// The machine receives this many times slower than the links' rate.
    pub receive_slowdown: u32,
}

impl Machine {
    pub fn new(role: Role, image: Box<dyn Image>, catalog: CatalogCopy) -> Self {
        Self {
            id: match &role {
                Role::Host(host) => host.get_id(),
                Role::Frontend { id, .. } => *id,
            },
            role,
            process: None,
            image: Some(image),
            has_power: true,
            start_count: 0,
            catalog,
            markers: Markers::default(),
            disk_conditions: DiskConditions::default(),
            poll_time: DEFAULT_POLL_TIME,
            clients: Vec::new(),
            unanswered_calls: BTreeSet::new(),
            send_queue: SendQueue::default(),
            send_end_time: Duration::ZERO,
            receive_end_time: Duration::ZERO,
            receive_slowdown: 1,
        }
    }
}

impl World {
    /// Starts the node's process, unless it is running.
    pub fn start_node(&mut self, node: NodeIndex) {
        let now = self.get_time();
        let machine = &mut self.machines[node];
        let Some(image) = machine.image.take() else { return };
        let mut backend = image.open(self.options.engine);
        backend.set_conditions(machine.disk_conditions);
        let options = NodeOptions {
            role: machine.role.clone(),
            settings: self.options.settings.clone(),
            seed: self.rng.u64(..),
            start_time: UNIX_START_TIME + now,
            catalog: machine.catalog.clone(),
            evidence: machine.markers.build_evidence(),
        };
        machine.has_power = true;
        machine.start_count += 1;
        machine.process = Some(Box::new(Process {
            node: Node::new(options, ObservedStorage::new(backend)).expect("the records decode"),
            inbox: Vec::new(),
            links: BTreeMap::new(),
            is_paused: false,
            started_at: now,
            poll_at: None,
            busy_until: now,
            idle_poll_count: 0,
        }));
        self.trace(format_args!("n{node} starts"));
        self.schedule_poll(node, now);
        for client in self.machines[node].clients.clone() {
            self.schedule_connection(client);
        }
    }

    pub fn is_running(&self, node: NodeIndex) -> bool {
        self.machines[node].process.is_some()
    }

    /// Returns the number of a running node's start, once that is durable.
    pub fn get_boot_number(&self, node: NodeIndex) -> Option<u64> {
        Some(self.machines[node].process.as_ref()?.node.get_disk_position()?.boot_number)
    }

    pub(crate) fn get_storage(&self, node: NodeIndex) -> Option<&ObservedStorage> {
        Some(self.machines[node].process.as_ref()?.node.get_storage())
    }

    /// Also wakes the node, so that it sees the change.
    pub(crate) fn get_storage_mut(&mut self, node: NodeIndex) -> Option<&mut ObservedStorage> {
        self.schedule_poll(node, self.get_time());
        Some(self.machines[node].process.as_mut()?.node.get_storage_mut())
    }

    pub(super) fn push_input(&mut self, node: NodeIndex, input: Input) {
        if let Some(process) = &mut self.machines[node].process {
            process.inbox.push(input);
            self.schedule_poll(node, self.get_time());
        }
    }

    pub(super) fn schedule_poll(&mut self, node: NodeIndex, time: Duration) {
        let Some(process) = &mut self.machines[node].process else { return };
        let time = time.max(process.busy_until).max(self.queue.get_time());
        if !process.is_paused && process.poll_at.is_none_or(|scheduled| time < scheduled) {
            process.poll_at = Some(time);
            self.queue.schedule(time, Task::Poll(node));
        }
    }

    pub(super) fn poll_node(&mut self, index: NodeIndex) {
        let now = self.get_time();
        let machine = &mut self.machines[index];
        let Some(process) = &mut machine.process else { return };
        if process.poll_at.take_if(|scheduled| *scheduled == now).is_none() || process.is_paused {
            return;
        }
        let node = &mut process.node;
        node.get_storage_mut().world_time = now;
        node.set_time(now - process.started_at);
        let has_input = !process.inbox.is_empty();
        process.inbox.drain(..).for_each(|input| input.deliver_to(node));
        node.poll();
        for incident in node.list_incidents() {
            assert!(incident.kind != IncidentKind::InvariantViolated, "n{index}: {incident:?}");
            self.late_discovery.get_or_insert(incident);
        }
        let observations = std::mem::take(&mut node.get_storage_mut().observations);
        if let Some(position) = node.get_disk_position() {
            machine.markers.save_progress(position, now);
        }
        let events: Vec<Event> = std::iter::from_fn(|| node.pop_event()).collect();
        let deadline = process.started_at + node.get_deadline();
        let completion = node.get_storage().backend.get_next_completion();
        process.idle_poll_count =
            if has_input || deadline > now { 0 } else { process.idle_poll_count + 1 };
        assert!(process.idle_poll_count < MAX_IDLE_POLL_COUNT, "n{index} never sleeps");
        process.busy_until = now + machine.poll_time;

        let summary = now.as_nanos() as u64 ^ (index as u64) << 48 ^ (events.len() as u64) << 40;
        self.digest = (self.digest ^ summary).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29);
        self.schedule_poll(index, completion.map_or(deadline, |time| time.min(deadline)));
        for (replica, observation) in observations {
            self.handle_observation(index, replica, observation);
        }
        for event in events {
            self.handle_event(index, event);
        }
    }

    fn handle_observation(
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
        self.ledger.record(node, replica, observation);
    }

    pub(super) fn handle_event(&mut self, node: NodeIndex, event: Event) {
        let event = match event {
            Event::Completed { connection, .. } | Event::Probe { connection } => {
                self.send_to_client(connection, event)
            }
            _ => Some(event),
        };
        let Some(event) = event else { return };
        match event {
            Event::Send { to, message } => {
                if let Message::FromReplica(address, ReplicaReply::Promise(_)) = &message {
                    self.ledger.check_promise(address);
                }
                self.send_message(node, self.find_receiver(node, to.node), message);
            }
            Event::Opened { connection, result } => self.handle_opened(connection, result),
            Event::Completed { connection, cookie, result } => {
                self.handle_completed(connection, cookie as usize, result);
            }
            Event::Close { connection } => self.handle_close(node, connection),
            Event::Probe { connection } => self.handle_probe(connection),
            Event::CheckClients(check) => self.handle_client_check(node, check),
            Event::CallCompleted { token, result } => {
                self.handle_call_result(node, token as usize, result)
            }
            Event::CatalogChanged => {
                let machine = &mut self.machines[node];
                if let (Some(process), Role::Host(_)) = (&machine.process, &machine.role) {
                    machine.catalog = process.node.get_catalog().clone();
                }
            }
        }
    }
}
