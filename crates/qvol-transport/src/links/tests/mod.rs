//! Real links over loopback, driven by one thread.

mod addressing;
mod bad_input;
mod delivery;
mod io_threads;
mod network_faults;
mod paths;
mod shards;
mod startup;

use std::{path::PathBuf, thread};

use bytes::Bytes;
use mio::{Events, Poll};
use qvol_core::*;
use tempfile::TempDir;

use super::*;
use crate::credentials::{Authority, Role};

const TEST_TIMEOUT: Duration = Duration::from_secs(60);

struct Cluster {
    directory: TempDir,
    authority: Authority,
}

impl Cluster {
    fn new() -> Self {
        let directory = TempDir::new().unwrap();
        let authority = Authority::create(&directory.path().join("ca")).unwrap();
        Self { directory, authority }
    }

    fn get_directory(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    fn issue(&self, role: Role, name: &str) -> Credentials {
        self.authority.issue(role, name, &[], &self.get_directory(name)).unwrap();
        Credentials::load(&self.get_directory(name)).unwrap()
    }

    /// Makes `node`, whose certificate was issued for `name`, trust only the newest CA.
    fn withdraw_old_authorities(&self, name: &str, node: &TestNode) {
        let bundle_path = self.get_directory(name).join("ca-cert.pem");
        let bundle = std::fs::read_to_string(&bundle_path).unwrap();
        let newest = bundle.split_inclusive("-----END CERTIFICATE-----\n").next().unwrap();
        std::fs::write(bundle_path, newest).unwrap();
        node.links.credentials.reload().unwrap();
    }

    fn start_host(&self, name: &str) -> TestNode {
        self.start_seeded_host(name, &[])
    }

    fn start_seeded_host(&self, name: &str, seeds: &[&str]) -> TestNode {
        TestNode::start(self.issue(Role::Host, name), None, seeds)
    }

    fn start_frontend(&self, instance: &str) -> TestNode {
        TestNode::start(self.issue(Role::Frontend, "frontend"), Some(instance), &[])
    }
}

struct TestNode {
    id: NodeId,
    address: String,
    links: Links,
    poll: Poll,
    events: Vec<LinkEvent>,
    /// Added to the real clock, to reach timeouts without waiting.
    clock_offset: Duration,
}

impl TestNode {
    fn start(credentials: Credentials, instance: Option<&str>, seeds: &[&str]) -> Self {
        let (listener, address) = bind_port();
        let options = LinkOptions {
            credentials,
            instance: instance.map(str::to_owned),
            listener: instance.is_none().then_some(listener),
            seeds: seeds.iter().map(|seed| seed.to_string()).collect(),
            io_thread_count: 2,
        };
        let poll = Poll::new().unwrap();
        let links = Links::new(options, poll.registry(), 100..10_000).unwrap();
        let (id, clock_offset) = (links.get_id(), Duration::ZERO);
        Self { id, address, links, poll, events: Vec::new(), clock_offset }
    }

    fn learn_address(&mut self, peer: &Self) {
        self.links.set_addresses([(peer.id, peer.address.as_str())]);
    }

    /// Runs one iteration, and returns whether it had anything to do. Like a real loop, it leaves
    /// the links alone unless there is an event or their deadline has passed.
    fn run_iteration(&mut self) -> bool {
        let mut events = Events::with_capacity(64);
        self.poll.poll(&mut events, Some(Duration::ZERO)).unwrap();
        let now = Instant::now() + self.clock_offset;
        if events.is_empty() && self.links.get_deadline() > now {
            return false;
        }
        events.iter().for_each(|event| self.links.handle_event(event));
        self.links.receive(now, |event| self.events.push(event));
        self.links.flush(now);
        true
    }

    fn list_messages(&self) -> Vec<&Message> {
        let messages = self.events.iter().filter_map(|event| match event {
            LinkEvent::Message { message, .. } => Some(message),
            _ => None,
        });
        messages.collect()
    }

    fn has_message(&self, from: NodeId, number: u64) -> bool {
        self.events.iter().any(|event| {
            matches!(event, LinkEvent::Message { from: sender, message }
                if sender.node == from && get_number(message) == number)
        })
    }

    fn has_link_up(&self, id: NodeId) -> bool {
        self.events
            .iter()
            .any(|event| matches!(event, LinkEvent::Up { peer, .. } if peer.node == id))
    }

    fn has_link_down(&self, id: NodeId) -> bool {
        self.events
            .iter()
            .any(|event| matches!(event, LinkEvent::Down { peer, .. } if peer.node == id))
    }

    fn get_connection_count(&self) -> u64 {
        self.links.get_metrics().connection_count
    }
}

fn bind_port() -> (TcpListener, String) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    (listener, address)
}

/// Runs `nodes` until `is_done`, which may also send. Any other node is as if paused.
#[track_caller]
fn run_until<const N: usize>(
    mut nodes: [&mut TestNode; N],
    mut is_done: impl FnMut(&mut [&mut TestNode; N]) -> bool,
) {
    let deadline = Instant::now() + TEST_TIMEOUT;
    while !is_done(&mut nodes) {
        assert!(Instant::now() < deadline, "the condition was not met within {TEST_TIMEOUT:?}");
        if !nodes.iter_mut().fold(false, |has_work, node| node.run_iteration() | has_work) {
            thread::sleep(Duration::from_millis(1));
        }
    }
}

/// Sends one data message and waits for it.
#[track_caller]
fn deliver(sender: &mut TestNode, receiver: &mut TestNode, number: u64) {
    sender.links.send(receiver.id, build_data_message(number, 10));
    run_until([sender, receiver], |[sender, receiver]| receiver.has_message(sender.id, number));
}

/// Returns a message of the data channel that a frontend may send too.
fn build_data_message(number: u64, payload_bytes: usize) -> Message {
    let mut payload = vec![0; payload_bytes];
    fastrand::Rng::with_seed(number).fill(&mut payload);
    wrap_payload(number, payload.into())
}

fn wrap_payload(number: u64, bytes: Bytes) -> Message {
    let session = SessionId { frontend: NodeId(1), incarnation: Incarnation(2), counter: 3 };
    let address = SessionAddress {
        volume: VolumeId(4),
        epoch: Epoch::default(),
        session,
        writer_generation: 0,
    };
    let write = Write::Patch(qvol_core::Patch::new(0, bytes));
    Message::ToController(
        address,
        FrontendMessage::Write { number, watermark: 0, write, share: Default::default() },
    )
}

fn build_control_message(number: u64) -> Message {
    Message::Locate(VolumeId(number))
}

fn get_number(message: &Message) -> u64 {
    match message {
        Message::ToController(_, FrontendMessage::Write { number, .. }) => *number,
        Message::Locate(volume) => volume.0,
        _ => panic!("unexpected message {message:?}"),
    }
}
