//! An NBD client that reconnects over TCP during a partition. These tests need root.

use std::process::Command;

use crate::{
    common::{TestCluster, run_command, wait_until},
    injection::{Network, require_root},
    raw_client::{RawClient, Transport, encode_write},
};

#[test]
fn a_late_write_of_a_closed_connection_does_not_replace_a_newer_one() {
    require_root();
    let network = Network::enter();
    let cluster = TestCluster::start(&["--nodes", "3"]);
    cluster.create_volume("disk", "64MiB", &[]);
    let node = cluster.get_node("node1");
    let mut old_client = RawClient::open(&node, Transport::Tcp, "disk");
    old_client.write_block(0, 1);
    let port = old_client.get_local_port();

    network.drop_from_port(port, "");
    old_client.send_bytes(&encode_write(0, 2, 4096));
    // Keeps the FIN out of the segment that holds the write.
    old_client.send_bytes(&encode_write(1 << 20, 2, 1 << 20)[..100_000]);
    drop(old_client);
    let mut new_client = RawClient::open(&node, Transport::Tcp, "disk");
    new_client.write_block(0, 3);

    network.drop_from_port(port, "tcp flags & fin == fin");
    wait_until("the old connection ends, or its write takes effect", || {
        node.read_log().contains("may be a late one") || new_client.read_block(0) != 3
    });
    assert_eq!(new_client.read_block(0), 3);
}

#[test]
fn a_late_write_does_not_replace_one_that_was_repeated_on_an_open_connection() {
    require_root();
    let network = Network::enter();
    let cluster = TestCluster::start(&["--nodes", "3"]);
    cluster.create_volume("disk", "64MiB", &[]);
    let node = cluster.get_node("node1");
    let mut closed = RawClient::open(&node, Transport::Tcp, "disk");
    closed.write_block(0, 1);
    let mut other = RawClient::open(&node, Transport::Tcp, "disk");
    let port = closed.get_local_port();

    network.drop_from_port(port, "");
    closed.send_bytes(&encode_write(0, 2, 4096));
    closed.send_bytes(&encode_write(1 << 20, 2, 1 << 20)[..100_000]);
    drop(closed);
    other.write_block(0, 3);

    network.drop_from_port(port, "tcp flags & fin == fin");
    wait_until("the closed connection ends, or its write takes effect", || {
        node.read_log().contains("may be a late one") || other.read_block(0) != 3
    });
    assert_eq!(other.read_block(0), 3);
}

#[test]
fn a_client_that_only_waits_is_reset_once_its_node_has_lost_the_connection() {
    require_root();
    let network = Network::enter();
    let cluster = TestCluster::start(&["--nodes", "3"]);
    cluster.create_volume("disk", "64MiB", &[]);
    let nodes = ["node1", "node2"].map(|name| cluster.get_node(name));
    let clients = nodes.each_ref().map(|node| RawClient::open(node, Transport::Tcp, "disk"));
    let ports = nodes.each_ref().map(|node| node.nbd_address.rsplit_once(':').unwrap().1);
    wait_until("node1 has saved its connection", || {
        cluster.get_cache_directory("node1").join("nbd-connections").exists()
    });

    network.set_rules(&format!("tcp sport {{ {} }} drop\n", ports.join(", ")));
    cluster.control_nodes("kill", &["node1"]);
    for node in &nodes {
        wait_until("the node's kernel has dropped the connection", || {
            let filter =
                ["-Htn", "state", "connected", "exclude", "syn-sent", "src", &node.nbd_address];
            run_command(Command::new("ss").args(filter)).is_empty()
        });
    }
    cluster.control_nodes("start", &["node1"]);
    network.heal();
    clients.into_iter().for_each(RawClient::wait_until_closed);
}
