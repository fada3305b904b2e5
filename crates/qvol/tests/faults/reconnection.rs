//! An NBD client that reconnects over TCP during a partition. These tests need root.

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
        node.read_log().contains("replaced this connection") || new_client.read_block(0) != 3
    });
    assert_eq!(new_client.read_block(0), 3);
}

#[test]
fn a_write_outlasts_four_probes_in_a_row_and_the_fifth_closes_its_connection() {
    if !check_root() {
        return;
    }
    let network = Network::enter();
    let cluster = TestCluster::start(&["--nodes", "3"]);
    cluster.create_volume("disk", "64MiB", &[]);
    let node = cluster.get_node("node1");
    let open_client = || RawClient::open(&node, Transport::Tcp, "disk");
    for probe_count in [4, 5] {
        let mut client = open_client();
        // The client then acknowledges a probe only when it sends data.
        network.drop_from_port(client.get_local_port(), "tcp flags & psh == 0");
        open_client();
        let request = encode_write(0, probe_count, 4096);
        client.send_bytes(&request);
        for (number, &byte) in (1..).zip(&request[..4]) {
            client.receive_bytes(1);
            if number < probe_count {
                open_client();
            }
            // The start of a request that is never completed.
            client.send_bytes(&[byte]);
        }
        if probe_count == 4 {
            assert_eq!(client.receive_bytes(12), [&[0; 4], &request[8..16]].concat());
        } else {
            client.wait_until_closed();
        }
        assert_eq!(open_client().read_block(0), 4);
    }
}
