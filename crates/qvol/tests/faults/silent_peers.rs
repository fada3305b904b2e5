//! Clients and servers whose peer goes silent, and sends no reset. These tests need root.

use std::{
    process::Command,
    time::{Duration, Instant},
};

use crate::{
    common::*,
    injection::{Network, require_root},
    raw_client::{RawClient, Transport, encode_write},
};

/// Twice the admin client's timeout.
const COMMAND_LIMIT: Duration = Duration::from_secs(20);

fn start_cluster() -> (Network, TestCluster) {
    let network = Network::enter();
    let cluster = TestCluster::start(&["--nodes", "3"]);
    cluster.create_volume("disk", "64MiB", &[]);
    (network, cluster)
}

/// Drops what the server sends on its open connections. New ones work, as after a power loss.
fn silence_connections(network: &Network, server_address: &str) {
    let parse_port = |address: &str| address.rsplit_once(':').unwrap().1.parse::<u16>().unwrap();
    let sockets = run_command(Command::new("ss").args([
        "-Htn",
        "state",
        "established",
        "src",
        server_address,
    ]));
    let peer_addresses = sockets.lines().map(|line| line.split_whitespace().nth(3).unwrap());
    let ports: Vec<_> = peer_addresses.map(|address| parse_port(address).to_string()).collect();
    network.drop_from_port(
        parse_port(server_address),
        &format!("tcp dport {{ {} }}", ports.join(",")),
    );
}

/// Applies `silence_node` while node1 holds a move, which waits because the volume has no majority.
fn check_move_fails(silence_node: impl FnOnce(&Network, &TestCluster, &NodeInfo)) {
    require_root();
    let (network, cluster) = start_cluster();
    cluster.control_nodes("kill", &["node2", "node3"]);
    let node = cluster.get_node("node1");
    let arguments = ["volume", "move", "disk", "--from", "node2", "--no-wait"];
    let mut command = cluster.spawn("move", &mut cluster.build_command(&arguments));
    // The log may also have the request that created the volume.
    wait_until("node1 has the request", || node.read_log().contains("uri=/v1/volumes/disk/move"));
    silence_node(&network, &cluster, &node);
    let start = Instant::now();
    assert!(!command.wait_for_exit().success());
    assert!(start.elapsed() < COMMAND_LIMIT, "{:?}", start.elapsed());
    assert_contains(&command.read_log(), "did not finish PUT /v1/volumes/disk/move");
}

#[test]
fn a_command_fails_soon_after_its_node_loses_power() {
    check_move_fails(|network, _, node| silence_connections(network, &node.admin_address));
}

#[test]
fn a_command_fails_soon_after_its_node_is_paused() {
    check_move_fails(|_, cluster, _| cluster.control_nodes("pause", &["node1"]));
}

#[test]
fn bench_replaces_a_silent_connection() {
    require_root();
    let (network, cluster) = start_cluster();
    let uri = cluster.get_tcp_uri("node1", "disk");
    let arguments = [
        "bench",
        &uri,
        "--overwrite",
        "--reconnect=fast",
        "--duration=8s",
        "--rate=100",
        "--timeout=25s",
    ];
    let mut bench = cluster.spawn("bench", &mut cluster.build_command(&arguments));
    wait_until("bench is the writer", || !cluster.show_volume("disk")["writer"].is_null());
    silence_connections(&network, &cluster.get_node("node1").nbd_address);
    bench.wait_for_success();
}

#[test]
fn a_silent_client_with_an_unacknowledged_reply_stops_being_the_writer() {
    require_root();
    let (network, cluster) = start_cluster();
    let node = cluster.get_node("node1");
    let mut old_client = RawClient::open(&node, Transport::Tcp, "disk");
    old_client.write_block(0, 1);
    silence_connections(&network, &node.nbd_address);
    old_client.send_bytes(&encode_write(0, 2, 4096));

    let mut new_client = RawClient::open(&cluster.get_node("node2"), Transport::Tcp, "disk");
    wait_until("another node's client may write", || {
        new_client.run_request(&encode_write(0, 3, 4096)) == 0
    });
}
