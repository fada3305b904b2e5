//! Clients whose processes and connections do not correspond one to one.

use std::{os::unix::process::CommandExt, process::Command, thread, time::Duration};

use qvol_nbd::{Errno, wire::CMD_READ};
use rustix::net::{self, AddressFamily, SocketAddrUnix, SocketFlags, SocketType};

use crate::{
    common::*,
    guests::*,
    raw_client::{RawClient, Transport, encode_header, encode_write},
};

const EPERM: u32 = Errno::Permission as u32;

#[test]
fn tool_with_the_guests_options_does_not_let_another_client_write() {
    let cluster = start_cluster(&["writer_wait=4s"]);
    let [node1, node2] = ["node1", "node2"].map(|name| cluster.get_node(name));
    let export = print_guest_export(&cluster);
    let mut guest = RawClient::open(&node1, Transport::Tcp, &export);
    guest.write_block(0, 1);
    let uri = cluster.get_tcp_uri("node1", &export);
    let error = run_failing_command(Command::new("qemu-img").args(["info", "-f", "raw", &uri]));
    assert_contains(&error, "in use");

    assert_start_fails(&cluster, &["--node", "node2"], "in use");
    let mut second = RawClient::open(&node2, Transport::Unix, "disk");
    assert_eq!(second.run_request(&encode_write(0, 2, 4096)), EPERM);
    guest.write_block(0, 3);
}

/// Opens `export` on a socket whose connecting process has exited, as that of the kernel's client has.
#[expect(unsafe_code)]
fn open_inherited_socket(node: &NodeInfo, export: &str) -> RawClient {
    let socket =
        net::socket_with(AddressFamily::UNIX, SocketType::STREAM, SocketFlags::CLOEXEC, None);
    let socket = socket.unwrap();
    let child_socket = socket.try_clone().unwrap();
    let address = SocketAddrUnix::new(&node.nbd_socket).unwrap();
    let mut command = Command::new("true");
    // SAFETY: the closure makes one system call, and neither allocates nor locks.
    unsafe { command.pre_exec(move || Ok(net::connect(&child_socket, &address)?)) };
    run_command(&mut command);
    let mut client = RawClient::from_socket(socket);
    client.start_handshake(export);
    client.finish_handshake();
    client
}

#[test]
fn socket_that_outlives_its_process_keeps_the_role_through_a_pause_of_its_node() {
    let cluster = start_cluster(&[]);
    let mut writer = open_inherited_socket(&cluster.get_node("node4"), "disk");
    writer.write_block(0, 1);
    // This node sees the same processes, and not the writer's connection.
    let mut reader = RawClient::open(&cluster.get_node("node2"), Transport::Unix, "disk");
    cluster.control_nodes("pause", &["node4"]);
    assert_eq!(reader.read_block(0), 1);
    thread::sleep(Duration::from_secs(3));
    cluster.control_nodes("resume", &["node4"]);
    writer.write_block(0, 2);
    assert_eq!(reader.read_block(0), 2);
}

#[test]
fn socket_that_outlives_its_process_is_refused_after_a_handover() {
    let cluster = start_cluster(&[]);
    for export in [print_guest_export(&cluster), "disk".to_owned()] {
        let mut writer = open_inherited_socket(&cluster.get_node("node4"), &export);
        writer.write_block(0, 1);
        let mut rival = RawClient::open(&cluster.get_node("node2"), Transport::Unix, "disk");
        cluster.control_nodes("pause", &["node4"]);
        cluster.run(&["volume", "handover", "disk"]);
        rival.write_block(0, 2);
        cluster.control_nodes("resume", &["node4"]);
        rival.disconnect();
        assert_eq!(writer.run_request(&encode_write(0, 3, 4096)), EPERM, "{export}");
        // A fenced tool may read.
        let expected_error = if export == "disk" { 0 } else { EPERM };
        assert_eq!(writer.run_request(&encode_header(CMD_READ, 0, 4096)), expected_error);
    }
}

#[test]
fn status_warns_when_256_clients_are_fenced() {
    let cluster = start_cluster(&[]);
    let node = cluster.get_node("node1");
    let has_warning = || {
        let output = cluster.build_command(&["status", "--json"]).output().unwrap();
        String::from_utf8_lossy(&output.stdout).contains("too_many_fences")
    };
    // Plain Unix tools share the role. Each stays fenced for as long as its socket is open.
    let mut clients = Vec::new();
    for _ in 0..2 {
        assert!(!has_warning());
        for _ in 0..128 {
            let mut client = open_inherited_socket(&node, "disk");
            client.write_block(0, 1);
            clients.push(client);
        }
        cluster.run(&["volume", "handover", "disk"]);
    }
    assert!(has_warning());
    let volume = cluster.show_volume("disk");
    cluster.run(&["volume", "unfence", "disk", volume["fenced_clients"][0].as_str().unwrap()]);
    assert!(!has_warning());
}
