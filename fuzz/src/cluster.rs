//! Four hosts and a frontend in virtual time.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use qvol_core::*;
use qvol_testing::{Node, NodeOptions};

const VOLUME: VolumeId = VolumeId(1);
const FRONTEND: NodeId = NodeId(NodeId::FRONTEND_BIT);
const CONNECTION: ConnectionId = ConnectionId(1);
const STEP: Duration = Duration::from_millis(50);
/// More deliveries than this, with no time passing, are a message loop.
const MAX_DELIVERY_COUNT: usize = 10_000;

/// The sender, the receiver and the message.
pub type Packet = (NodeId, NodeId, Message);

#[derive(Clone)]
pub struct Cluster {
    nodes: BTreeMap<NodeId, Node<MemoryStorage>>,
    now: Duration,
    packets: Vec<Packet>,
    replies: Vec<CallResult>,
}

impl Cluster {
    fn new(hosts: &[HostInfo]) -> Self {
        let by_id = hosts.iter().map(|host| (host.get_id(), host.clone())).collect();
        let catalog = CatalogCopy { hosts: Arc::new(by_id), ..CatalogCopy::default() };
        let frontend = Role::Frontend { id: FRONTEND, preferred_controller: None };
        let roles = hosts.iter().cloned().map(Role::Host).chain([frontend]);
        let nodes = roles.zip(0..).map(|(role, seed)| {
            let (settings, catalog) = (Settings::default(), catalog.clone());
            let options = NodeOptions {
                role,
                settings,
                seed,
                start_time: STEP,
                catalog,
                evidence: Default::default(),
            };
            let node =
                Node::new(options, MemoryStorage::default()).expect("an empty disk has no record");
            (node.get_id(), node)
        });
        Self { nodes: nodes.collect(), now: Duration::ZERO, packets: vec![], replies: vec![] }
    }

    /// Runs a copy of this state in which `edited` arrives instead of `original`.
    pub fn run_with_edit(&self, original: &Packet, edited: &[u8], step_count: usize) {
        let Ok((message, _)) = postcard::take_from_bytes::<Message>(edited) else { return };
        let (from, to, _) = *original;
        if !from.is_frontend() || message.is_allowed_from_frontend() {
            let mut cluster = self.clone();
            cluster.packets.retain(|packet| packet != original);
            cluster.packets.insert(0, (from, to, message));
            cluster.run_steps(step_count, &mut |_| {});
        }
    }

    fn get_node(&mut self, id: NodeId) -> &mut Node<MemoryStorage> {
        self.nodes.get_mut(&id).unwrap()
    }

    fn poll_nodes(&mut self) {
        for (id, node) in &mut self.nodes {
            node.set_time(self.now);
            node.poll();
            while let Some(event) = node.pop_event() {
                match event {
                    Event::Send { to, message } => self.packets.push((*id, to.node, message)),
                    Event::CallCompleted { result, .. } => self.replies.push(result),
                    _ => {}
                }
            }
        }
    }

    /// Calls `observe` before each round of deliveries.
    fn run_steps(&mut self, step_count: usize, observe: &mut impl FnMut(&Self)) {
        for _ in 0..step_count {
            let mut delivery_count = 0;
            self.poll_nodes();
            while !self.packets.is_empty() {
                observe(self);
                delivery_count += self.packets.len();
                assert!(delivery_count < MAX_DELIVERY_COUNT, "loop: {:?}", self.packets[0]);
                for (from, to, message) in std::mem::take(&mut self.packets) {
                    if let Some(node) = self.nodes.get_mut(&to) {
                        node.handle_message(from, message);
                    }
                }
                self.poll_nodes();
            }
            self.now += STEP;
        }
    }

    fn submit_requests(&mut self) {
        let requests = [
            IoRequest::Write { offset: 4000, data: vec![1; 4200].into() },
            IoRequest::Zero { offset: 16384, length: 8192 },
            IoRequest::Read { offset: 100, length: 20000 },
            IoRequest::Extents { offset: 0, length: 65536 },
        ];
        for request in requests {
            self.get_node(FRONTEND).submit_request(CONNECTION, 0, request);
        }
    }
}

fn build_host(index: usize) -> HostInfo {
    HostInfo::new(format!("host{index}"), String::new())
}

/// Creates a volume, uses it, moves a replica and hands the controller over. Returns states of
/// that run, each with some of the messages that were in flight.
pub fn record_snapshots() -> Vec<(Cluster, Vec<Packet>)> {
    let hosts: Vec<_> = (0..4).map(build_host).collect();
    let ids: Vec<_> = hosts.iter().map(HostInfo::get_id).collect();
    let mut cluster = Cluster::new(&hosts);
    let mut snapshots = Vec::new();
    let mut counts = BTreeMap::<String, usize>::new();
    let observe = &mut |cluster: &Cluster| {
        let mut packets = cluster.packets.clone();
        // The capitals of the type and variant names tell the shapes of messages apart.
        packets.retain(|(_, _, message)| {
            let shape = format!("{message:?}").chars().filter(char::is_ascii_uppercase).collect();
            let count = counts.entry(shape).or_default();
            *count += 1;
            *count <= 2
        });
        if !packets.is_empty() {
            snapshots.push((cluster.clone(), packets));
        }
    };
    let mut run_call = |cluster: &mut Cluster, call| {
        cluster.get_node(ids[3]).start_call(0, call, Duration::from_secs(30));
        while cluster.replies.is_empty() {
            cluster.run_steps(1, observe);
        }
        cluster.replies.pop().unwrap().unwrap()
    };
    let voters = ids[..3].iter().map(|&node| {
        let call = HostCall::CreateReplica {
            volume: VOLUME,
            required_bytes: 0,
            is_learner: false,
            image: None,
        };
        let Reply::Replica(member) = run_call(&mut cluster, Call::Host(node, call)) else {
            unreachable!()
        };
        member
    });
    let config = VolumeConfig::new(VOLUME, "disk".into(), 1 << 20, voters.collect());
    for &node in &ids[..3] {
        run_call(&mut cluster, Call::Host(node, HostCall::ActivateVolume(config.clone().into())));
    }
    let call_volume = |call| Call::Volume((&config).into(), call);
    run_call(&mut cluster, call_volume(VolumeCall::Resize { size_bytes: 2 << 20 }));
    let client = ClientId { name: ClientName::Plain, peer: Peer::Process(ProcessId::default()) };
    cluster.get_node(FRONTEND).open_connection(CONNECTION, "disk".into(), client, None);
    cluster.run_steps(8, &mut |_| {});
    cluster.submit_requests();
    run_call(&mut cluster, call_volume(VolumeCall::Move { from: ids[0], to: Some(ids[3]) }));
    cluster.run_steps(16, observe);
    ids[..3].iter().for_each(|id| cluster.get_node(*id).start_shutdown());
    cluster.submit_requests();
    cluster.run_steps(4, observe);
    snapshots
}
