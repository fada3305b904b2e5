//! The real state machines, wrapped so that the search can clone, compare and step them.

use std::{
    collections::BTreeMap,
    hash::{Hash, Hasher},
    sync::Arc,
};

use bytesize::ByteSize;

use crate::{
    context::Context, discovery::directory::Directory, gateway::candidate::Candidate,
    gateway::controller::Controller, *,
};

pub const VOLUME: VolumeId = VolumeId(1);
pub const HOST_COUNT: usize = 4;
const WRITER: SessionId =
    SessionId { frontend: NodeId(99), incarnation: Incarnation(1), counter: 1 };

pub type Request = (ReplicaAddress, ReplicaRequest);

fn create_settings() -> Settings {
    let unlimited = ByteSize(u64::MAX);
    let resync = ResyncLimits { concurrency: 4, max_rate: unlimited, min_rate: unlimited };
    // The search delays messages in every way by itself.
    Settings { resync, third_copy_delay: std::time::Duration::ZERO, ..Settings::default() }
}

fn drain_messages(context: &mut Context) -> Vec<(NodeId, Message)> {
    assert_eq!(context.incidents.list_all(), []);
    context.loopback.clear();
    let to_message = |event| match event {
        Event::Send { to, message } => Some((to.node, message)),
        _ => None,
    };
    context.events.drain(..).filter_map(to_message).collect()
}

/// A shard with one replica, whose own gateway is silent. Its disk syncs at once.
#[derive(Clone)]
pub struct Host {
    shard: Shard<MemoryStorage>,
    pub member: Member,
    /// The disk has been rolled back.
    pub has_lost_state: bool,
}

impl Hash for Host {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.shard.hash_replica_state(hasher);
        self.has_lost_state.hash(hasher);
    }
}

impl Host {
    pub fn new(node: u64) -> Self {
        let options = ShardOptions {
            node: NodeId(node),
            slot: Slot::default(),
            host_generation: 0,
            settings: create_settings(),
            seed: node,
            start_time: Default::default(),
            evidence: DiskEvidence::default(),
        };
        let mut shard = Shard::new(options, MemoryStorage::default()).unwrap();
        let call = HostCall::CreateReplica {
            volume: VOLUME,
            required_bytes: 0,
            is_learner: false,
            image: None,
        };
        let Reply::Replica(member) = call_shard(&mut shard, call) else { panic!("no replica") };
        let incarnation = Some(shard.get_incarnation());
        for peer in 0..20 {
            let report = WitnessReport { incarnation, ..WitnessReport::default() };
            shard.handle_message(NodeId(peer).into(), Message::WitnessReport(report));
        }
        Self { shard, member, has_lost_state: false }
    }

    pub fn activate(&mut self, config: &VolumeConfig) {
        call_shard(&mut self.shard, HostCall::ActivateVolume(Box::new(config.clone())));
    }

    /// Returns the host after a later rollback to its current state, which the storage may notice.
    pub fn roll_back(&self, is_noticed: bool) -> Self {
        let mut host = Self { has_lost_state: true, ..self.clone() };
        if is_noticed {
            host.shard.get_storage_mut().report_damage(host.member.replica);
            poll_shard(&mut host.shard);
        }
        host
    }

    /// Returns the messages that the host sends in response.
    pub fn handle_message(&mut self, from: Endpoint, message: Message) -> Vec<(NodeId, Message)> {
        self.shard.handle_message(from, message);
        poll_shard(&mut self.shard)
    }

    /// Whether the replica is intact, or is in doubt because of its rollback.
    pub fn has_expected_condition(&self) -> bool {
        let (status, is_contradicted) = self.shard.inspect_replica();
        !is_contradicted
            && match status.condition {
                ReplicaCondition::Intact => true,
                ReplicaCondition::Lost(_) => self.has_lost_state,
                _ => false,
            }
    }

    /// Returns the applied blocks below `block_count` with their versions.
    pub fn list_applied(&self, block_count: u64) -> Vec<(u64, LogIndex)> {
        let mut storage = self.shard.get_storage().clone();
        storage.start_query(0, self.member.replica, Query::Blocks(0..block_count));
        let Some(StorageEvent::QueryCompleted { result: Ok(QueryResult::Blocks(runs)), .. }) =
            storage.pop_event()
        else {
            panic!("the query failed");
        };
        runs.iter()
            .filter(|run| run.version > 0)
            .map(|run| (run.first_block, run.version))
            .collect()
    }

    pub fn get_tail(&self) -> Vec<Entry> {
        self.shard.get_storage().get_tail(self.member.replica)
    }
}

/// Returns the messages of `shard`, without its updates.
fn poll_shard(shard: &mut Shard<MemoryStorage>) -> Vec<(NodeId, Message)> {
    shard.poll();
    let messages = std::iter::from_fn(|| shard.pop_message());
    let messages = messages.filter(|(_, message)| !matches!(message, Message::ShardUpdate(_)));
    messages.map(|(to, message)| (to.node, message)).collect()
}

fn call_shard(shard: &mut Shard<MemoryStorage>, call: HostCall) -> Reply {
    shard.handle_message(shard.get_endpoint().node.into(), Message::CallHost { token: 0, call });
    match poll_shard(shard).pop() {
        Some((_, Message::CallReply { result, .. })) => result.unwrap(),
        other => panic!("unexpected message {other:?}"),
    }
}

pub fn create_config(voters: &[Host]) -> VolumeConfig {
    let mut config = VolumeConfig::new(
        VOLUME,
        "model".to_owned(),
        1 << 20,
        voters.iter().map(|host| host.member).collect(),
    );
    config.writer.grant =
        Some(Grant { session: WRITER, group: WritingGroup::UnixTools, generation: 0 });
    config
}

#[derive(Clone)]
enum Machine {
    Candidate(Box<Candidate>),
    Controller(Box<Controller>),
    Crashed,
}

/// One epoch: its candidate and then its controller, with everything that it has ever sent.
#[derive(Clone)]
pub struct Proposer {
    context: Context,
    machine: Machine,
    /// Any of these can arrive at any later time, any number of times. Sorted by hash.
    pub requests: Vec<(usize, Request)>,
    /// Every entry that it has sent.
    appended: Vec<Entry>,
    pub acknowledged: Vec<Entry>,
    /// What the controller would send to each host now, once it serves.
    pub leases: BTreeMap<usize, (ReplicaAddress, Box<Lease>)>,
    /// Set once the controller serves.
    pub committed_config: Option<Arc<VolumeConfig>>,
}

impl Hash for Proposer {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        match &self.machine {
            Machine::Candidate(candidate) => candidate.hash(hasher),
            Machine::Crashed => self.committed_config.hash(hasher),
            Machine::Controller(controller) => {
                controller.hash_protocol_state(&self.context, hasher)
            }
        }
        (&self.requests, &self.acknowledged).hash(hasher);
    }
}

impl Proposer {
    /// Starts past the pre-vote, which only ever withholds a prepare.
    pub fn new(epoch_number: u64, config: &VolumeConfig) -> Self {
        // Hosts are nodes 0 to 3. Each proposer has a node of its own.
        let node = 10 + epoch_number;
        let context = Context::new(
            NodeId(node),
            create_settings(),
            node,
            Directory::new(CatalogCopy::default()),
        );
        let machine = Machine::Candidate(Candidate::new(&context, config, None, true).into());
        let mut proposer = Self {
            context,
            machine,
            requests: Vec::new(),
            appended: Vec::new(),
            acknowledged: Vec::new(),
            leases: BTreeMap::new(),
            committed_config: None,
        };
        let promised = Epoch { number: epoch_number - 1, ..Epoch::default() };
        for voter in &config.voters[..2] {
            let grant = ReplicaReply::PreVote {
                is_granted: true,
                promised,
                config: Arc::new(config.clone()),
            };
            proposer.handle_reply(*voter, grant);
        }
        proposer
    }

    pub fn get_node(&self) -> NodeId {
        self.context.id
    }

    pub fn handle_reply(&mut self, member: Member, reply: ReplicaReply) {
        let context = &mut self.context;
        match &mut self.machine {
            Machine::Crashed => {}
            Machine::Candidate(candidate) => {
                let address = ReplicaAddress {
                    volume: VOLUME,
                    replica: member.replica,
                    epoch: candidate.get_epoch(),
                };
                if let Some(takeover) =
                    candidate.handle_reply(context, member.into(), address, reply, &[])
                {
                    self.machine =
                        Machine::Controller(Box::new(Controller::new(context, takeover)));
                    self.requests.clear();
                }
            }
            Machine::Controller(controller) => controller.handle_reply(context, member, reply),
        }
        self.collect_output();
    }

    /// Writes `block`, which no other write touches.
    pub fn submit_write(&mut self, block: u64) {
        let data = BlockData::new(vec![1; BLOCK_SIZE].into());
        let write = Write::Blocks(Operation::Write { first_block: block, data });
        self.run_controller(|controller, context| {
            let share = crate::RequestShare::default();
            let message = FrontendMessage::Write { number: block, watermark: 0, write, share };
            let epoch = controller.get_epoch();
            let address =
                SessionAddress { volume: VOLUME, epoch, session: WRITER, writer_generation: 0 };
            controller.handle_frontend_message(context, WRITER.frontend, address, message);
        });
    }

    /// Replaces the voter on `from` with the pending replica `to`.
    pub fn start_move(&mut self, from: NodeId, to: Member) {
        self.run_controller(|controller, context| {
            controller.handle_call(context, from, 1, VolumeCall::Move { from, to: Some(to.node) });
            controller.flush(context);
            for (_, message) in drain_messages(context) {
                if let Message::AllocateReplica { token, .. } = message {
                    controller.handle_replica_allocated(token, Ok(to));
                }
            }
        });
    }

    pub fn abort_move(&mut self) {
        self.run_controller(|controller, context| {
            controller.handle_call(context, NodeId(0), 2, VolumeCall::AbortMove)
        });
    }

    /// Stops the proposer, and loses what it has sent.
    pub fn crash(&mut self) {
        self.machine = Machine::Crashed;
        self.requests.clear();
        self.leases.clear();
    }

    pub fn has_crashed(&self) -> bool {
        matches!(self.machine, Machine::Crashed)
    }

    fn run_controller(&mut self, action: impl FnOnce(&mut Controller, &mut Context)) {
        if let Machine::Controller(controller) = &mut self.machine {
            action(controller, &mut self.context);
            self.collect_output();
        }
    }

    fn collect_output(&mut self) {
        if let Machine::Controller(controller) = &mut self.machine {
            controller.flush(&mut self.context);
            if controller.is_serving() {
                self.committed_config =
                    controller.get_location(&self.context).map(|location| location.config);
                controller.send_leases(&mut self.context);
            }
        }
        self.leases.clear();
        for (to, message) in drain_messages(&mut self.context) {
            match message {
                Message::ToReplica(_, ReplicaRequest::PreVote { .. }) => {}
                Message::ToReplica(address, ReplicaRequest::Lease(lease)) => {
                    self.leases.insert(to.0 as usize, (address, lease));
                }
                Message::ToReplica(address, request) => {
                    if let ReplicaRequest::Append { entry, .. } = &request {
                        self.appended.push(entry.clone());
                    }
                    self.requests.push((to.0 as usize, (address, request)));
                }
                Message::ToFrontend(_, ControllerMessage::Reply { number, result: Ok(_) }) => {
                    let entry = self
                        .appended
                        .iter()
                        .find(|entry| entry.operation.get_blocks().start == number);
                    self.acknowledged.push(entry.unwrap().clone());
                }
                _ => {}
            }
        }
        self.requests.sort_by_cached_key(super::search::compute_hash);
        self.requests.dedup();
    }
}
