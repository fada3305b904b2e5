//! What a frontend's certificate can send to the peer port.

use std::sync::Arc;

use qvol_core::*;
use qvol_transport::credentials::{Credentials, Role};

use crate::{clients::RawFrontend, common::*, *};

/// Returns a frontend, and the config of `disk` as node1 tells it.
fn start_frontend(cluster: &TestCluster) -> (RawFrontend, Arc<VolumeConfig>) {
    let directory = issue_certificate(cluster, Role::Frontend, "tenant");
    let mut frontend = RawFrontend::start(cluster, &directory);
    let volume = cluster.show_volume("disk")["id"].as_str().unwrap().parse().unwrap();
    frontend.send("node1", Message::Locate(volume));
    frontend.wait_for_answer("node1");
    let config = frontend.messages.iter().find_map(|message| match message {
        Message::Location(location) => Some(location.config.clone()),
        _ => None,
    });
    (frontend, config.unwrap())
}

#[test]
fn a_frontend_cannot_call_hosts_or_declare_a_volume_deleted() {
    let cluster = start_cluster();
    run_qemu_io(&cluster.get_uri("node1", "disk"), &["write -P 5 0 4k"]);
    let (mut frontend, config) = start_frontend(&cluster);
    let deleted = Arc::new(VolumeConfig { is_deleted: true, ..(*config).clone() });
    for message in [
        Message::CallHost { token: 1, call: HostCall::DiscardPendingReplica(config.volume) },
        Message::CallVolume { token: 1, volume: config.volume, call: VolumeCall::AbortMove },
        Message::Location(Location { config: deleted, is_committed: true, has_controller: true }),
    ] {
        for node in ["node1", "node2"] {
            frontend.send(node, message.clone());
            frontend.wait_until_closed();
        }
    }
    run_qemu_io(&cluster.get_uri("node1", "disk"), &["read -P 5 0 4k"]);
    cluster.wait_until_healthy("disk");
}

#[test]
fn a_forged_takeover_does_not_prevent_a_failover() {
    let cluster = start_cluster();
    let (mut frontend, config) = start_frontend(&cluster);
    let controller = cluster.show_volume("disk")["controller"].as_str().unwrap().to_owned();
    let survivors = Vec::from_iter(ALL_NODES[..3].iter().filter(|node| **node != controller));
    let forged = Arc::new(VolumeConfig { voters: Vec::new(), ..(*config).clone() });
    let mut send_forgeries = || {
        for node in &survivors {
            frontend.send(node, Message::TakeOver(forged.clone()));
        }
        frontend.run_iteration();
    };
    (0..50).for_each(|_| send_forgeries());
    cluster.control_nodes("kill", &[&controller]);
    let uri = cluster.get_uri(survivors[0], "disk");
    let mut reader = cluster.spawn("reader", &mut build_qemu_io_command(&uri, &["read 0 4k"]));
    wait_until("the volume serves", || {
        send_forgeries();
        !reader.is_running()
    });
    reader.wait_for_success();
}

#[test]
fn a_frontend_cannot_use_the_session_of_another() {
    let cluster = start_cluster();
    let (mut frontend, config) = start_frontend(&cluster);
    let other = Credentials::load(&issue_certificate(&cluster, Role::Frontend, "other")).unwrap();
    let other_id = other.get_identity().get_node_id(Some("test")).unwrap();
    let own_id = frontend.links.get_id();
    let has_session =
        |id: NodeId| cluster.show_volume("disk")["frontends"].to_string().contains(&id.to_string());
    // A session is listed only while it reports a client.
    let client: ClientId = "guest@machine".parse().unwrap();
    let clients = vec![ConnectedClient { client, last_connection: None }];
    let report = Arc::new(SessionReport { clients, ..SessionReport::default() });
    // Directly and through each relay, and last under its own id, which must work.
    wait_until("the frontend has a session", || {
        for node in &ALL_NODES[..3] {
            for id in [other_id, own_id] {
                let session = SessionId { frontend: id, incarnation: Incarnation(1), counter: 1 };
                let address = SessionAddress {
                    volume: config.volume,
                    epoch: config.version.epoch,
                    session,
                    writer_generation: 0,
                };
                frontend.send(
                    node,
                    Message::ToController(
                        address,
                        FrontendMessage::Report { sequence: 1, report: report.clone() },
                    ),
                );
            }
        }
        frontend.run_iteration();
        has_session(own_id)
    });
    assert!(!has_session(other_id));
}
