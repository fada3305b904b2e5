//! An NBD client that reconnects over TCP during a partition. This test needs root.

use std::net::SocketAddr;

use crate::{
    common::{TestCluster, wait_until},
    injection::{Network, check_root},
    raw_client::{RawClient, Transport, encode_write},
};

#[test]
fn a_late_write_of_a_closed_connection_does_not_replace_a_newer_one() {
    if !check_root() {
        return;
    }
    let network = Network::enter();
    let cluster = TestCluster::start(&["--nodes", "3"]);
    cluster.create_volume("disk", "64MiB", &[]);
    let node = cluster.get_node("node1");
    let mut old_client = RawClient::open(&node, Transport::Tcp, "disk");
    old_client.write_block(0, 1);
    let address = rustix::net::getsockname(&old_client.socket).unwrap();
    let port = SocketAddr::try_from(address).unwrap().port();

    network.drop_from_port(port, "");
    old_client.send_bytes(&encode_write(0, 2, 4096));
    // Keeps the FIN out of the segment that holds the write.
    old_client.send_bytes(&encode_write(1 << 20, 2, 1 << 20)[..100_000]);
    drop(old_client);
    let mut new_client = RawClient::open(&node, Transport::Tcp, "disk");
    new_client.write_block(0, 3);

    network.drop_from_port(port, "tcp flags & fin == fin");
    wait_until("the old connection ends, or its write takes effect", || {
        node.read_log().contains("replaced this connection") || new_client.read_block(0) != 3
    });
    assert_eq!(new_client.read_block(0), 3);
}
