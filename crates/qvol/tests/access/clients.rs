//! Clients that keep one TLS connection open.

use std::{
    io::{self, PipeWriter, Read, Write},
    net::TcpStream,
    path::Path,
    process::Command,
    time::{Duration, Instant},
};

use mio::{Events, Poll};
use qvol_core::{Channel, Message, NodeId};
use qvol_transport::{LinkEvent, LinkOptions, Links, credentials::Credentials};
use rustls::{ClientConnection, StreamOwned};

use crate::common::*;

/// Returns a qemu-io for the volume `disk` on `node`, with the NBD client certificate in `directory`.
pub fn build_tls_qemu_io(node: &NodeInfo, directory: &Path, reconnect_seconds: u32) -> Command {
    let (host, port) = node.nbd_address.split_once(':').unwrap();
    let mut command = Command::new("qemu-io");
    command.arg("--object");
    command.arg(format!("tls-creds-x509,id=tls,endpoint=client,dir={}", directory.display()));
    command.arg("--image-opts").arg(format!(
        "driver=nbd,host={host},port={port},export=disk,tls-creds=tls,\
         reconnect-delay={reconnect_seconds}"
    ));
    command
}

/// A qemu-io on node1 that runs until it is dropped.
pub struct Guest {
    process: TestProcess,
    input: PipeWriter,
}

impl Guest {
    /// Returns once it has written.
    pub fn start(
        cluster: &TestCluster,
        name: &str,
        directory: &Path,
        reconnect_seconds: u32,
    ) -> Self {
        let (reader, input) = io::pipe().unwrap();
        let mut command =
            build_tls_qemu_io(&cluster.get_node("node1"), directory, reconnect_seconds);
        let mut guest = Self { process: cluster.spawn(name, command.stdin(reader)), input };
        assert!(guest.try_write());
        guest
    }

    /// Returns whether a write succeeds.
    pub fn try_write(&mut self) -> bool {
        let start = self.process.read_log().len();
        self.input.write_all(b"write 0 4k\n").unwrap();
        let read_output = || self.process.read_log().split_off(start);
        wait_until("the write ends", || {
            ["ops/sec", "failed"].iter().any(|end| read_output().contains(end))
        });
        read_output().contains("wrote")
    }
}

pub struct AdminConnection(StreamOwned<ClientConnection, TcpStream>);

impl AdminConnection {
    pub fn open(node: &NodeInfo, directory: &Path) -> Self {
        let config = Credentials::load(directory).unwrap().build_client_config();
        let session = ClientConnection::new(config, "node".try_into().unwrap()).unwrap();
        let socket = TcpStream::connect(&node.admin_address).unwrap();
        socket.set_read_timeout(Some(WAIT_TIMEOUT)).unwrap();
        Self(StreamOwned::new(session, socket))
    }

    /// Makes a request, and returns whether it is answered.
    pub fn is_served(&mut self) -> bool {
        let mut response = [0; 4096];
        let request = b"HEAD /v1/node HTTP/1.1\r\nHost: qvol\r\n\r\n";
        let result = self.0.write_all(request).and_then(|()| self.0.read(&mut response));
        result.is_ok() && response.starts_with(b"HTTP/1.1 200")
    }
}

/// A frontend's end of the peer port, which sends whatever it is told to.
pub struct RawFrontend {
    pub links: Links,
    poll: Poll,
    pub messages: Vec<Message>,
    /// How often a host has closed a control connection.
    pub close_count: usize,
}

impl RawFrontend {
    pub fn start(cluster: &TestCluster, directory: &Path) -> Self {
        let options = LinkOptions {
            credentials: Credentials::load(directory).unwrap(),
            instance: Some("test".into()),
            listener: None,
            seeds: Vec::new(),
            io_thread_count: 0,
        };
        let poll = Poll::new().unwrap();
        let mut links = Links::new(options, poll.registry(), 0..100).unwrap();
        let nodes = cluster.list_nodes();
        links.set_addresses(
            nodes.iter().map(|node| (NodeId::from_name(&node.name), &node.peer_address[..])),
        );
        Self { links, poll, messages: Vec::new(), close_count: 0 }
    }

    pub fn send(&mut self, node: &str, message: Message) {
        self.links.send(NodeId::from_name(node), message);
    }

    pub fn run_iteration(&mut self) {
        let mut events = Events::with_capacity(16);
        self.poll.poll(&mut events, Some(Duration::from_millis(10))).unwrap();
        events.iter().for_each(|event| self.links.handle_event(event));
        self.links.receive(Instant::now(), |event| match event {
            LinkEvent::Message { message, .. } => self.messages.push(message),
            LinkEvent::Down { channel: Channel::Control, .. } => self.close_count += 1,
            _ => {}
        });
        self.links.flush(Instant::now());
    }

    /// Returns once `node` has answered, and so has handled all earlier control messages.
    pub fn wait_for_answer(&mut self, node: &str) {
        self.send(node, Message::GetCatalog { host_digest: 0, volume_digest: None });
        self.messages.clear();
        wait_until("the node answers", || {
            self.run_iteration();
            self.messages.iter().any(|message| matches!(message, Message::Catalog(_)))
        });
    }

    /// Waits for less than the idle timeout, after which a node closes any connection.
    #[track_caller]
    pub fn wait_until_closed(&mut self) {
        let deadline = Instant::now() + Duration::from_secs(45);
        wait_until("the node closes the connection", || {
            assert!(Instant::now() < deadline, "the connection is still open");
            self.run_iteration();
            self.close_count > 0
        });
        self.close_count = 0;
    }
}
