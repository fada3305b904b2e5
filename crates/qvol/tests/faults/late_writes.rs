//! Writes of an old connection that arrive after their client has written newer data.

use std::{io::Write, process::Command};

use qvol_nbd::wire::{CMD_DISC, CMD_READ};

use crate::{
    common::*,
    guests::*,
    raw_client::{RawClient, Transport, encode_header, encode_write},
};

const SECTOR_COUNT: u32 = 4096;

fn has_tcp_connection(node: &NodeInfo) -> bool {
    let filter = ["-Htn", "state", "connected", "exclude", "time-wait", "src"];
    !run_command(Command::new("ss").args(filter).arg(&node.nbd_address)).is_empty()
}

#[test]
fn writes_queued_to_a_paused_node_do_not_replace_those_repeated_through_another() {
    let cluster = start_cluster(&[]);
    let [paused, other] = ["node4", "node2"].map(|name| cluster.get_node(name));
    for export in ["disk".to_owned(), "disk@vm".to_owned(), print_guest_export(&cluster)] {
        let mut old = RawClient::open(&paused, Transport::Tcp, &export);
        cluster.control_nodes("pause", &["node4"]);
        let writes =
            (0..SECTOR_COUNT).flat_map(|sector| encode_write(u64::from(sector) * 512, 1, 512));
        // More than the node's kernel accepts, so that the FIN waits behind the rest.
        rustix::io::ioctl_fionbio(&old.socket, true).unwrap();
        let queued_bytes = old.socket.write(&Vec::from_iter(writes)).unwrap();
        assert!(queued_bytes > 256 << 10, "{queued_bytes}");
        drop(old);

        let mut new = RawClient::open(&other, Transport::Tcp, &export);
        assert_eq!(new.run_request(&encode_write(0, 2, SECTOR_COUNT * 512)), 0);
        new.disconnect();
        cluster.control_nodes("resume", &["node4"]);
        wait_until("the old connection has ended", || !has_tcp_connection(&paused));

        let mut reader = RawClient::open(&paused, Transport::Unix, "disk");
        assert_eq!(reader.run_request(&encode_header(CMD_READ, 0, SECTOR_COUNT * 512)), 0);
        let data = reader.receive_bytes(SECTOR_COUNT as usize * 512);
        assert_eq!(data.chunks(512).filter(|sector| sector[0] != 2).count(), 0, "{export}");
    }
}

#[test]
fn write_before_a_queued_disconnect_does_not_replace_a_newer_one() {
    let cluster = start_cluster(&[]);
    let [paused, other] = ["node4", "node2"].map(|name| cluster.get_node(name));
    for export in ["disk", "disk@vm", &print_guest_export(&cluster)] {
        for transport in [Transport::Tcp, Transport::Unix] {
            let mut old = RawClient::open(&paused, transport, export);
            cluster.control_nodes("pause", &["node4"]);
            old.send_bytes(&[encode_write(0, 1, 4096), encode_header(CMD_DISC, 0, 0)].concat());
            drop(old);
            let mut new = RawClient::open(&other, transport, export);
            new.write_block(0, 2);
            new.disconnect();
            cluster.control_nodes("resume", &["node4"]);

            wait_until("the old connection has ended", || !has_tcp_connection(&paused));
            let value = RawClient::open(&paused, Transport::Unix, "disk").read_block(0);
            assert_eq!(value, 2, "{transport:?} {export}");
        }
    }
}

/// `proxy` is the server's side of a proxy: it stays open after its client has left.
#[test]
fn write_held_by_a_proxy_does_not_replace_a_newer_one() {
    let cluster = start_cluster(&[]);
    let node1 = cluster.get_node("node1");
    for (transport, export) in
        [(Transport::Tcp, "disk@vm"), (Transport::Unix, "disk@vm"), (Transport::Tcp, "disk")]
    {
        for new_node in [&node1, &cluster.get_node("node4")] {
            for (has_written, has_left) in
                [(true, false), (true, true), (false, false), (false, true)]
            {
                let mut proxy = RawClient::open(&node1, transport, export);
                if has_written {
                    proxy.write_block(0, 1);
                }
                let mut new = RawClient::open(new_node, transport, export);
                new.write_block(0, 3);
                if has_left {
                    new.disconnect();
                }

                proxy.send_bytes(&encode_write(0, 2, 4096));
                let case = (transport, export, &new_node.name, has_written, has_left);
                assert!(proxy.is_closed_without_reply(), "{case:?}");
                assert_eq!(RawClient::open(&node1, Transport::Unix, "disk").read_block(0), 3);
                if !has_left {
                    new.write_block(0, 4);
                    new.disconnect();
                }
            }
        }
    }
}
