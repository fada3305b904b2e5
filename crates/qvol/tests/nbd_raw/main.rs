//! NBD clients that misbehave, against a real cluster.

#[allow(dead_code, reason = "other tests use the rest")]
mod client;
#[path = "../common/mod.rs"]
mod common;
mod restarts;

use std::{fs, thread, time::Duration};

use client::{RawClient, Transport, encode_header, encode_write};
use common::{NodeInfo, TestCluster, build_qemu_io_command, wait_until};
use qvol_nbd::{Errno, MAX_PAYLOAD_BYTES, wire::*};
use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};

const SIZE: u64 = 64 << 20;
const TRANSPORTS: [Transport; 2] = [Transport::Unix, Transport::Tcp];

/// Starts three nodes with one volume, `disk`, and returns `node1`.
fn start_cluster() -> (TestCluster, NodeInfo) {
    let cluster = TestCluster::start(&["--nodes", "3"]);
    cluster.create_volume("disk", "64MiB", &[]);
    let node = cluster.get_node("node1");
    (cluster, node)
}

fn read_process_file(node: &NodeInfo, name: &str) -> String {
    fs::read_to_string(format!("/proc/{}/{name}", node.pid.unwrap())).unwrap()
}

/// Returns the field of `/proc/PID/stat` that proc(5) gives `number`.
fn read_stat_field(node: &NodeInfo, number: usize) -> String {
    let stat = read_process_file(node, "stat");
    stat.rsplit_once(')').unwrap().1.split_whitespace().nth(number - 3).unwrap().into()
}

fn pause_nodes(cluster: &TestCluster, names: &[&str]) {
    cluster.control_nodes("pause", names);
    for node in names.iter().map(|name| cluster.get_node(name)) {
        wait_until("the node is stopped", || read_stat_field(&node, 3) == "T");
    }
}

#[test]
fn invalid_requests_get_errors_and_change_nothing() {
    let (_cluster, node) = start_cluster();
    for transport in TRANSPORTS {
        let mut client = RawClient::open(&node, transport, "disk");
        client.write_block(0, 1);
        client.write_block(SIZE - 4096, 1);
        for (request, expected) in [
            (encode_write(SIZE - 4096, 2, 4097), Errno::NoSpace),
            (encode_write(u64::MAX - 10, 2, 4096), Errno::NoSpace),
            (encode_write(0, 2, MAX_PAYLOAD_BYTES + 1), Errno::Invalid),
            (encode_header(CMD_WRITE_ZEROES, 0, u32::MAX), Errno::NoSpace),
            (encode_header(CMD_TRIM, 0, u32::MAX), Errno::Invalid),
            (encode_header(CMD_READ, 0, u32::MAX), Errno::Invalid),
            (encode_header(CMD_READ, SIZE, 1), Errno::Invalid),
            (encode_header(CMD_READ, 0, 0), Errno::Invalid),
            (encode_header(CMD_BLOCK_STATUS, 0, 4096), Errno::Invalid),
            (encode_header(0xffff, 0, 4096), Errno::Invalid),
        ] {
            assert_eq!(client.run_request(&request), expected as u32, "{:?}", &request[..28]);
        }
        client.send_bytes(&[0xee; 28]);
        client.wait_until_closed();

        let mut client = RawClient::connect(&node, transport);
        client.send_bytes(b"GET / HTTP/1.1\r\n\r\n");
        client.wait_until_closed();

        let mut client = RawClient::open(&node, transport, "disk");
        client.send_bytes(&encode_write(0, 2, 8 << 20)[..4 << 20]);
        drop(client);

        let mut client = RawClient::open(&node, transport, "disk");
        assert_eq!((client.read_block(0), client.read_block(SIZE - 4096)), (1, 1));
    }
}

#[test]
fn silent_client_is_closed_during_the_handshake_but_not_after_it() {
    let (_cluster, node) = start_cluster();
    let mut idle_client = RawClient::open(&node, Transport::Unix, "disk");
    let silent_clients = TRANSPORTS.map(|transport| RawClient::connect(&node, transport));
    silent_clients.into_iter().for_each(RawClient::wait_until_closed);
    idle_client.write_block(0, 1);
}

/// Opens two writers for each transport, with and without NBD_CMD_DISC. While `paused_names` are
/// paused, each sends `prefix` and a write, and closes. Only the orderly ones may take effect, and
/// on a Unix socket that must precede the end of a later handshake.
fn check_writes_before_close(paused_names: &[&str], prefix: &[u8]) {
    let (cluster, node) = start_cluster();
    cluster.create_volume("remote", "64MiB", &[]);
    let cases = [(Transport::Unix, "disk"), (Transport::Tcp, "remote+job")];
    let mut clients = Vec::new();
    for (transport, export) in cases {
        for (offset, is_orderly) in [(0, false), (4096, true)] {
            let mut client = RawClient::open(&node, transport, export);
            client.write_block(offset, 1);
            clients.push((client, offset, is_orderly));
        }
    }
    let mut reader = RawClient::connect(&node, Transport::Unix);

    pause_nodes(&cluster, paused_names);
    for (mut client, offset, is_orderly) in clients {
        let disconnect = if is_orderly { encode_header(CMD_DISC, 0, 0) } else { Vec::new() };
        client.send_bytes(&[prefix, &encode_write(offset, 2, 4096), &disconnect].concat());
        // Lets a running node read what it can before the hangup.
        thread::sleep(Duration::from_millis(100));
    }
    cluster.control_nodes("resume", paused_names);

    reader.start_handshake("disk");
    reader.finish_handshake();
    assert_eq!([0, 4096].map(|offset| reader.read_block(offset)), [1, 2]);
    let mut reader = RawClient::open(&node, Transport::Unix, "remote");
    wait_until("the TCP client's write takes effect", || reader.read_block(4096) == 2);
    assert_eq!(reader.read_block(0), 1);
}

#[test]
fn write_unread_during_a_pause_takes_effect_only_after_an_orderly_close() {
    check_writes_before_close(&["node1"], &[]);
}

#[test]
fn write_held_back_by_backpressure_takes_effect_only_after_an_orderly_close() {
    // Without a quorum these reads stay pending, and exceed what one connection may have.
    let reads = encode_header(CMD_READ, 1 << 20, 4096).repeat(1000);
    check_writes_before_close(&["node2", "node3"], &reads);
}

#[test]
fn tcp_connections_with_one_tag_write_together() {
    let (cluster, node) = start_cluster();
    let mut clients = Vec::new();
    for value in 1..=6 {
        clients.push(RawClient::open(&node, Transport::Tcp, "disk+job"));
        for client in &mut clients {
            client.write_block(0, value);
            assert_eq!(client.read_block(0), value);
        }
    }

    let uri = cluster.get_tcp_uri("node1", "disk+job");
    let commands = ["write -P 7 0 4k", "sleep 2000", "write -P 8 0 4k", "read -P 8 0 4k"];
    let mut qemu = cluster.spawn("qemu-io", &mut build_qemu_io_command(&uri, &commands));
    wait_until("QEMU has written", || clients[0].read_block(0) == 7);
    RawClient::open(&node, Transport::Tcp, "disk");
    qemu.wait_for_success();
    assert_eq!(clients[0].read_block(0), 8);
}

#[test]
fn write_before_a_disconnect_takes_effect_beside_a_later_idle_connection() {
    let (cluster, node) = start_cluster();
    let mut writer = RawClient::open(&node, Transport::Tcp, "disk@tool");
    writer.write_block(0, 1);
    let _idle_client = RawClient::open(&node, Transport::Tcp, "disk@tool");
    pause_nodes(&cluster, &["node1"]);
    writer.send_bytes(&[encode_write(0, 2, 4096), encode_header(CMD_DISC, 0, 0)].concat());
    drop(writer);
    cluster.control_nodes("resume", &["node1"]);
    let mut reader = RawClient::open(&node, Transport::Unix, "disk");
    wait_until("the write takes effect", || reader.read_block(0) == 2);
}

#[test]
fn disconnected_client_of_a_lost_volume_does_not_block_the_next_of_that_name() {
    let cluster = TestCluster::start(&[]);
    cluster.create_volume("disk", "64MiB", &["node1", "node4", "node5"]);
    let id = cluster.show_volume("disk")["id"].as_str().unwrap().to_owned();
    let node = cluster.get_node("node2");
    let mut clients = [(); 2].map(|()| RawClient::open(&node, Transport::Unix, "disk"));
    cluster.control_nodes("kill", &["node4", "node5"]);
    let requests = [encode_header(CMD_READ, 0, 4096), encode_write(0, 1, 4096)];
    for (client, request) in clients.iter_mut().zip(requests) {
        client.send_bytes(&[request, encode_header(CMD_DISC, 0, 0)].concat());
    }
    drop(clients);
    cluster.wait_until_state("disk", "unavailable");
    cluster.run(&["volume", "delete", "disk", "--id", &id, "--without-majority"]);
    for action in ["wipe", "start"] {
        cluster.control_nodes(action, &["node4", "node5"]);
    }
    wait_until("the name is free", || {
        cluster.build_command(&["volume", "delete", "disk"]).output().unwrap().status.success()
    });
    cluster.create_volume("disk", "64MiB", &["node1", "node2", "node3"]);
    assert_eq!(RawClient::open(&node, Transport::Unix, "disk").read_block(0), 0);
}

#[test]
fn disconnected_rival_does_not_displace_a_writer_that_reconnects() {
    let (_cluster, node) = start_cluster();
    let mut guest = RawClient::open(&node, Transport::Unix, "disk@guest");
    guest.write_block(0, 1);
    let mut rival = RawClient::open(&node, Transport::Unix, "disk@tool");
    rival.send_bytes(&[encode_write(0, 2, 4096), encode_header(CMD_DISC, 0, 0)].concat());
    drop((rival, guest));
    RawClient::open(&node, Transport::Unix, "disk@guest").write_block(0, 3);
}

#[test]
fn tcp_client_that_reads_no_reply_for_35_seconds_keeps_its_connection() {
    let (_cluster, node) = start_cluster();
    let mut client = RawClient::open(&node, Transport::Tcp, "disk@guest");
    client.send_bytes(&encode_header(CMD_READ, 0, 16 << 20));
    thread::sleep(Duration::from_secs(35));
    client.receive_bytes(16 + (16 << 20));
}

#[test]
fn stuck_clients_hold_bounded_memory_and_starve_nobody() {
    let cluster = TestCluster::start(&[]);
    cluster.create_volume("healthy", "64MiB", &["node1", "node2", "node3"]);
    cluster.create_volume("no-quorum", "64MiB", &["node1", "node4", "node5"]);
    let node = cluster.get_node("node1");
    let large_write = encode_write(0, 7, MAX_PAYLOAD_BYTES);
    let mut client = RawClient::open(&node, Transport::Unix, "healthy");
    assert_eq!(client.run_request(&large_write), 0);

    let mut stuck_clients: Vec<_> = (["healthy", "no-quorum"].repeat(4).into_iter())
        .map(|volume| RawClient::open(&node, Transport::Unix, volume))
        .collect();
    cluster.control_nodes("kill", &["node4", "node5"]);
    for stuck_client in &mut stuck_clients {
        // 32 GiB of replies, none of which is read.
        stuck_client.send_bytes(&encode_header(CMD_READ, 0, MAX_PAYLOAD_BYTES).repeat(1000));
    }
    for value in 1..=20 {
        client.write_block(0, value);
        assert_eq!(client.read_block(0), value);
    }
    assert_eq!(client.run_request(&large_write), 0);
    let status = read_process_file(&node, "status");
    let peak_field = status.split_once("VmHWM:").unwrap().1.split_whitespace().next().unwrap();
    assert!(peak_field.parse::<u64>().unwrap() < 1 << 20, "peak of {peak_field} KiB");
}

/// Opens 14 more volumes on `stuck_nodes`, kills `killed_names`, and sends each volume `bytes`. Then
/// the largest requests of a healthy volume must complete.
fn check_largest_requests_beside(
    stuck_nodes: &str,
    killed_names: &[&str],
    bytes: &[u8],
) -> (TestCluster, Vec<RawClient>) {
    let cluster = TestCluster::start(&[]);
    cluster.create_volume("healthy", "64MiB", &["node1", "node2", "node3"]);
    cluster.run(&["volume", "create", "v", "--size=64MiB", "--count=14", "--nodes", stuck_nodes]);
    let node = cluster.get_node("node1");
    let open_volume = |number| RawClient::open(&node, Transport::Unix, &format!("v-{number}"));
    let mut stuck_clients = Vec::from_iter((1..=14).map(open_volume));
    if !killed_names.is_empty() {
        cluster.control_nodes("kill", killed_names);
    }
    stuck_clients.iter_mut().for_each(|client| client.send_bytes(bytes));
    // Lets the node admit all that it will.
    thread::sleep(Duration::from_millis(500));

    let mut client = RawClient::open(&node, Transport::Unix, "healthy");
    assert_eq!(client.run_request(&encode_write(0, 7, MAX_PAYLOAD_BYTES)), 0);
    assert_eq!(client.run_request(&encode_header(CMD_READ, 0, MAX_PAYLOAD_BYTES)), 0);
    assert!(client.receive_bytes(MAX_PAYLOAD_BYTES as usize).iter().all(|byte| *byte == 7));
    (cluster, stuck_clients)
}

#[test]
fn largest_reads_without_a_majority_delay_no_other_volume_and_complete_later() {
    let read = encode_header(CMD_READ, 0, MAX_PAYLOAD_BYTES);
    let (cluster, mut stuck_clients) =
        check_largest_requests_beside("node1,node4,node5", &["node4", "node5"], &read);
    cluster.control_nodes("start", &["node4"]);
    thread::scope(|scope| {
        for client in &mut stuck_clients {
            scope.spawn(|| {
                assert_eq!(client.receive_bytes(16 + MAX_PAYLOAD_BYTES as usize)[4..8], [0; 4]);
            });
        }
    });
}

#[test]
fn regular_requests_without_a_majority_starve_no_other_volume_and_keep_their_connections() {
    const REQUEST_BYTES: u32 = 4 << 20;
    let cluster = TestCluster::start(&[]);
    cluster.create_volume("healthy", "64MiB", &["node1", "node2", "node3"]);
    cluster.run(&[
        "volume",
        "create",
        "v",
        "--size=64MiB",
        "--count=64",
        "--nodes=node3,node4,node5",
    ]);
    let node = cluster.get_node("node1");
    let open_volume = |number| RawClient::open(&node, Transport::Unix, &format!("v-{number}"));
    let mut stuck_clients = Vec::from_iter((1..=64).map(open_volume));
    cluster.control_nodes("kill", &["node4", "node5"]);
    let reads = encode_header(CMD_READ, 0, REQUEST_BYTES).repeat(2);
    stuck_clients.iter_mut().for_each(|client| client.send_bytes(&reads));
    // Lets the node admit all that it will.
    thread::sleep(Duration::from_millis(500));

    let mut client = RawClient::open(&node, Transport::Unix, "healthy");
    for length in [REQUEST_BYTES, MAX_PAYLOAD_BYTES] {
        assert_eq!(client.run_request(&encode_write(0, 7, length)), 0);
    }
    cluster.control_nodes("start", &["node4"]);
    thread::scope(|scope| {
        for client in &mut stuck_clients {
            scope.spawn(|| client.receive_bytes(2 * (16 + REQUEST_BYTES as usize)).len());
        }
    });
}

#[test]
fn partly_sent_writes_do_not_starve_another_volume() {
    let write = encode_write(0, 1, MAX_PAYLOAD_BYTES);
    check_largest_requests_beside("node1,node2,node3", &[], &write[..4096]);
}

#[test]
fn node_out_of_descriptors_sleeps_and_later_accepts() {
    let (_cluster, node) = start_cluster();
    let mut client = RawClient::open(&node, Transport::Unix, "disk");
    client.write_block(0, 1);
    let pid = Pid::from_raw(node.pid.unwrap());
    let exhausted_limit = Rlimit { current: Some(3), ..getrlimit(Resource::Nofile) };
    let original_limit = prlimit(pid, Resource::Nofile, exhausted_limit).unwrap();

    let mut waiting_client = RawClient::connect(&node, Transport::Unix);
    wait_until("the node logs the failure", || {
        node.read_log().contains("cannot accept an NBD connection")
    });
    let read_cpu_ticks = || -> u64 {
        [14, 15].iter().map(|number| read_stat_field(&node, *number).parse::<u64>().unwrap()).sum()
    };
    let start_ticks = read_cpu_ticks();
    thread::sleep(Duration::from_secs(2));
    let used_ticks = read_cpu_ticks() - start_ticks;
    assert!(used_ticks < 50, "the node used {used_ticks} of 200 clock ticks");
    assert_eq!(client.read_block(0), 1);

    prlimit(pid, Resource::Nofile, original_limit).unwrap();
    waiting_client.start_handshake("disk");
    waiting_client.finish_handshake();
    assert_eq!(waiting_client.read_block(0), 1);
}

#[test]
fn fenced_process_is_forgotten_only_once_it_has_exited() {
    let (cluster, _) = start_cluster();
    let uri = cluster.get_uri("node1", "disk");
    let old_client =
        cluster.spawn("old", &mut build_qemu_io_command(&uri, &["write 0 4k", "sleep 600000"]));
    wait_until("node1 is the writer", || cluster.show_volume("disk")["writer"] == "node1");
    pause_nodes(&cluster, &["node1"]);
    cluster.run(&["volume", "handover", "disk"]);
    let mut new_client = RawClient::open(&cluster.get_node("node2"), Transport::Unix, "disk");
    new_client.write_block(0, 2);
    cluster.control_nodes("resume", &["node1"]);

    let is_fenced = || cluster.show_volume("disk")["fenced_clients"] != serde_json::json!([]);
    thread::sleep(Duration::from_secs(3));
    assert!(is_fenced());
    drop(old_client);
    wait_until("the fence is removed", || !is_fenced());
}
