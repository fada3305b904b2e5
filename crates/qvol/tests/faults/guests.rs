//! Stand-ins for guests, with the options that `qvol volume uri` prints.

use std::{
    io::{self, PipeWriter, Write},
    net::{Ipv4Addr, SocketAddr},
    process::Command,
    thread,
    time::Duration,
};

use rustix::net::{self, AddressFamily, SocketFlags, SocketType};

use crate::{common::*, raw_client::RawClient};

pub const NOT_PERMITTED: &str = "Operation not permitted";
/// Covers the reconnections that QEMU tries at once, and after 1 and 3 s.
const RECONNECTION_TIME: Duration = Duration::from_secs(4);
const PROMPT: &str = "qemu-io> ";

/// Starts four nodes with the volume `disk` on the first three.
pub fn start_cluster(settings: &[&str]) -> TestCluster {
    let settings = settings.iter().flat_map(|setting| ["--set", setting]);
    let cluster = TestCluster::start(&Vec::from_iter(["--nodes", "4"].into_iter().chain(settings)));
    cluster.create_volume("disk", "64MiB", &["node1", "node2", "node3"]);
    cluster
}

fn print_blockdev(cluster: &TestCluster, uri_options: &[&str]) -> String {
    let report = cluster.run_json(&[&["volume", "uri", "disk"], uri_options].concat());
    report["qemu_arguments"][1].as_str().unwrap().to_owned()
}

/// Asserts that the handshake of a guest with `uri_options` is refused with `expected_error`.
#[track_caller]
pub fn assert_start_fails(cluster: &TestCluster, uri_options: &[&str], expected_error: &str) {
    // With a timeout, QEMU would retry for that long.
    let blockdev =
        print_blockdev(cluster, uri_options).replace("open-timeout=30", "open-timeout=0");
    let error = run_failing_command(Command::new("qemu-io").args(["--image-opts", &blockdev]));
    assert_contains(&error, expected_error);
}

/// Declares a migration of the guest `source`, and returns its destination's export name.
pub fn declare_migration(cluster: &TestCluster, source: &str) -> String {
    let report = cluster.run_json(&["volume", "migrate", "disk", "--from", source]);
    report["guest_export"].as_str().unwrap().to_owned()
}

/// Returns the export name in the options of the volume's guest.
pub fn print_guest_export(cluster: &TestCluster) -> String {
    let blockdev = print_blockdev(cluster, &[]);
    blockdev.split(',').find_map(|option| option.strip_prefix("export=")).unwrap().to_owned()
}

/// Opens `export` over TCP from 127.0.0.`machine`.
pub fn open_from_machine(node: &NodeInfo, machine: u8, export: &str) -> RawClient {
    open_from_address(node, Ipv4Addr::new(127, 0, 0, machine), export)
}

pub fn open_from_address(node: &NodeInfo, address: Ipv4Addr, export: &str) -> RawClient {
    let socket =
        net::socket_with(AddressFamily::INET, SocketType::STREAM, SocketFlags::CLOEXEC, None);
    let socket = socket.unwrap();
    net::bind(&socket, &SocketAddr::from((address, 0))).unwrap();
    net::connect(&socket, &node.nbd_address.parse::<SocketAddr>().unwrap()).unwrap();
    let mut client = RawClient::from_socket(socket);
    client.start_handshake(export);
    client.finish_handshake();
    client
}

/// A qemu-io that stays open between commands. It has the NBD driver of a guest's QEMU, so it
/// reconnects and resends. Dropping it kills it.
pub struct Guest {
    process: TestProcess,
    input: PipeWriter,
    command_count: usize,
}

impl Guest {
    /// `uri_options` are those of `qvol volume uri disk`.
    pub fn start(cluster: &TestCluster, name: &str, uri_options: &[&str]) -> Self {
        let blockdev = print_blockdev(cluster, uri_options);
        Self::spawn(cluster, name, &["--image-opts", &blockdev])
    }

    pub fn spawn(cluster: &TestCluster, name: &str, arguments: &[&str]) -> Self {
        let (reader, input) = io::pipe().unwrap();
        let process = cluster.spawn(name, Command::new("qemu-io").args(arguments).stdin(reader));
        let mut guest = Self { process, input, command_count: 0 };
        guest.wait_for_output();
        guest
    }

    /// Exits after NBD_CMD_DISC.
    pub fn quit(mut self) {
        self.start_command("quit");
        self.process.wait_for_exit();
    }

    pub fn start_write(&mut self, value: u8) {
        self.start_command(&format!("write -P {value} 0 4k"));
    }

    fn start_command(&mut self, command: &str) {
        writeln!(self.input, "{command}").unwrap();
        self.command_count += 1;
    }

    /// Returns the output of the last command.
    #[track_caller]
    pub fn wait_for_output(&mut self) -> String {
        wait_until("qemu-io finishes its command", || {
            assert!(self.process.is_running(), "{}", self.process.read_log());
            self.process.read_log().matches(PROMPT).count() > self.command_count
        });
        self.process.read_log().split(PROMPT).nth(self.command_count).unwrap().to_owned()
    }

    #[track_caller]
    pub fn write_block(&mut self, value: u8) {
        self.start_write(value);
        assert_contains(&self.wait_for_output(), "wrote 4096/4096");
    }

    #[track_caller]
    pub fn assert_write_fails(&mut self, expected_error: &str) {
        self.start_write(0xee);
        assert_contains(&self.wait_for_output(), expected_error);
    }

    /// A fenced guest's reconnection is refused, so its write gets no answer, now or later.
    #[track_caller]
    pub fn assert_write_waits(&mut self) {
        if self.process.read_log().matches(PROMPT).count() > self.command_count {
            self.start_write(0xee);
        }
        thread::sleep(RECONNECTION_TIME);
        let log = self.process.read_log();
        assert_eq!(log.matches(PROMPT).count(), self.command_count, "{log}");
    }

    #[track_caller]
    pub fn assert_block(&mut self, value: u8) {
        self.start_command(&format!("read -P {value} 0 4k"));
        let output = self.wait_for_output();
        assert!(output.starts_with("read 4096/4096"), "expected {value}: {output}");
    }
}
