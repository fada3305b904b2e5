//! TCP guests that go silent or migrate.

use std::{thread, time::Duration};

use qvol_nbd::wire::CMD_READ;

use crate::{
    guests::*,
    injection::{Network, require_root},
    raw_client::{RawClient, Transport, encode_header, encode_write},
};

const EPERM: u32 = 1;
const OUTAGE_DURATION: Duration = Duration::from_secs(6);

#[test]
fn silent_writer_keeps_the_role_until_a_handover_and_stays_fenced() {
    require_root();
    let network = Network::enter();
    let cluster = start_cluster(&["writer_wait=6s"]);
    let [node1, node2] = ["node1", "node2"].map(|name| cluster.get_node(name));
    for (machine, export) in [(2, print_guest_export(&cluster)), (3, "disk".to_owned())] {
        let mut old = open_from_machine(&node1, machine, &export);
        old.write_block(0, 1);
        network.drop_from_port(old.get_local_port(), "");
        let mut rival = RawClient::open(&node2, Transport::Unix, "disk@rival");
        assert_eq!(rival.run_request(&encode_write(0, 2, 4096)), EPERM);
        cluster.run(&["volume", "handover", "disk"]);
        rival.write_block(0, 2);
        rival.disconnect();

        network.heal();
        assert_eq!(old.run_request(&encode_write(0, 3, 4096)), EPERM);
        if export == "disk" {
            let mut reconnected = open_from_machine(&node1, machine, &export);
            assert_eq!(reconnected.run_request(&encode_write(0, 3, 4096)), EPERM);
        }
        assert_eq!(RawClient::open(&node2, Transport::Unix, "disk").read_block(0), 2);
    }
}

#[test]
fn sole_guest_survives_a_network_outage_and_is_not_silent_afterwards() {
    require_root();
    let network = Network::enter();
    let cluster = start_cluster(&["writer_wait=4s"]);
    let node = cluster.get_node("node1");
    let mut guest = open_from_machine(&node, 2, &print_guest_export(&cluster));
    guest.write_block(0, 1);
    network.drop_from_port(guest.get_local_port(), "");
    thread::sleep(OUTAGE_DURATION);
    network.heal();
    guest.write_block(0, 2);

    let mut other = RawClient::open(&cluster.get_node("node2"), Transport::Unix, "disk");
    assert_eq!(other.run_request(&encode_write(0, 3, 4096)), EPERM);
    guest.write_block(0, 4);
}

/// The kernel probes a closed window at growing intervals, so it hears nothing for seconds.
#[test]
fn paused_guest_whose_kernel_answers_is_not_silent() {
    let cluster = start_cluster(&["writer_wait=12s"]);
    let mut guest = open_from_machine(&cluster.get_node("node1"), 2, &print_guest_export(&cluster));
    guest.write_block(0, 1);
    guest.send_bytes(&encode_header(CMD_READ, 0, 16 << 20));

    let mut other = RawClient::open(&cluster.get_node("node2"), Transport::Unix, "disk");
    assert_eq!(other.run_request(&encode_write(0, 2, 4096)), EPERM);
    guest.receive_bytes(16 + (16 << 20));
    guest.write_block(0, 3);
}

#[test]
fn guest_migrates_away_and_back_after_its_node_restarted() {
    let cluster = start_cluster(&[]);
    let export = print_guest_export(&cluster);
    let [home, away] = ["node1", "node4"].map(|name| cluster.get_node(name));
    // In post-copy migration the target writes before the source exits.
    for (value, is_post_copy) in [(10, false), (20, true)] {
        let mut guest = open_from_machine(&home, 2, &export);
        guest.write_block(0, value);
        cluster.control_nodes("kill", &["node1"]);
        cluster.control_nodes("start", &["node1"]);
        guest = open_from_machine(&home, 2, &export);
        assert_eq!(guest.read_block(0), value);

        let mut name = export.clone();
        for (machine, node) in [(3, &away), (2, &home)] {
            name = declare_migration(&cluster, &name);
            let mut source = std::mem::replace(&mut guest, open_from_machine(node, machine, &name));
            if is_post_copy {
                guest.write_block(0, value + machine);
                assert_eq!(source.run_request(&encode_header(CMD_READ, 0, 4096)), EPERM);
                source.disconnect();
            } else {
                source.disconnect();
                guest.write_block(0, value + machine);
            }
        }
        guest.disconnect();
    }
}
