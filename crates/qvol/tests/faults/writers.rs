//! One writer at a time, and readers anywhere.

use std::{process::Command, thread, time::Duration};

use qvol_check::check::{Endpoint, Load, LoadOptions};

use crate::{common::*, scenario::*};

/// Only writes, so that any progress shows that the client is the writer.
fn start_writer(scenario: &Scenario, node: &str) -> Load {
    let endpoints = Endpoint::list_writers(&scenario.list_client_uris(node, node));
    let options = LoadOptions { read_percent: 0, ..build_load_options() };
    scenario.recorder.start_load(&endpoints, options).unwrap()
}

/// Asserts that requests fail with EPERM, and that none succeeds for [`OUTAGE_DURATION`] after that.
#[track_caller]
fn assert_fenced(load: &Load) {
    wait_until("a write fails", || !load.get_statistics().unwrap().errors.is_empty());
    thread::sleep(Duration::from_secs(1));
    load.finish_phase().unwrap();
    thread::sleep(OUTAGE_DURATION);
    let phase = load.finish_phase().unwrap();
    assert_eq!(phase.write_count, 0);
    assert_eq!(phase.errors.into_keys().collect::<Vec<_>>(), [EPERM]);
}

#[test]
fn second_writer_waits_for_a_handover_or_a_disconnection() {
    let scenario = Scenario::start(ScenarioOptions::default());
    let readers =
        ["node2", "node5"].map(|node| scenario.start_readers(&scenario.list_node_uris(node)));
    let first = start_writer(&scenario, "node1");
    assert_serving(&first);
    let second = start_writer(&scenario, "node4");
    assert_blocked(&second);
    assert_serving(&first);

    scenario.run(&["volume", "handover", VOLUME]);
    assert_serving(&second);
    assert_fenced(&first);
    scenario.run(&["volume", "handover", VOLUME]);
    assert_fenced(&second);
    scenario.run(&["volume", "unfence", VOLUME, "node1"]);
    wait_until("the first client writes", || first.finish_phase().unwrap().write_count > 0);
    first.finish_phase().unwrap();
    assert_serving(&first);
    second.stop(Duration::ZERO).unwrap();

    let third = start_writer(&scenario, "node5");
    assert_blocked(&third);
    stop_load(first);
    stop_load(third);
    readers.into_iter().for_each(stop_load);
    scenario.verify_history("node3");
}

#[test]
fn second_writer_fails_with_eperm_even_if_the_controller_crashes() {
    let scenario = Scenario::start(ScenarioOptions {
        settings: &["writer_wait=2s"],
        ..ScenarioOptions::default()
    });
    let (_attach, first) = scenario.start_attached_writers("node1");
    let second = start_writer(&scenario, "node4");
    wait_until("a write fails", || !second.get_statistics().unwrap().errors.is_empty());
    scenario.control_nodes("kill", &["node1"]);
    assert_serving_for(&first, OUTAGE_DURATION * 2);
    let refused = second.stop(Duration::ZERO).unwrap();
    assert_eq!(refused.write_count, 0);
    assert_eq!(refused.errors.into_keys().collect::<Vec<_>>(), [EPERM]);
    stop_load(first);
    scenario.verify_history("node2");
}

#[test]
fn client_reconnects_and_resends_when_its_own_frontend_restarts() {
    let scenario = Scenario::start(ScenarioOptions::default());
    let writers = scenario.start_writers(&scenario.list_node_uris("node1"));
    let readers = scenario.start_readers(&scenario.list_node_uris("node4"));
    for (fault, delay_ms) in [("kill", 0), ("kill", 1500), ("stop", 0), ("kill", 4000)] {
        scenario.control_nodes(fault, &["node1"]);
        thread::sleep(Duration::from_millis(delay_ms));
        scenario.control_nodes("start", &["node1"]);
        assert!(assert_serving(&writers).disconnection_count > 0);
    }
    stop_load(writers);

    let (attach, writers) = scenario.start_attached_writers("node1");
    drop(attach);
    let _attach = scenario.start_attach("attach", &["--node", "node1"]);
    assert!(assert_serving(&writers).disconnection_count > 0);
    stop_load(writers);
    stop_load(readers);
    scenario.verify_history("node2");
}

/// Each qemu-io is a new process, as each connection through a forking proxy would be.
#[test]
fn named_client_on_a_unix_socket_stays_fenced_after_its_process_exits() {
    let cluster = TestCluster::start(&["--nodes", "4"]);
    cluster.create_volume(VOLUME, "1GiB", &REPLICA_NODES);
    let get_uri = |node, client_id| cluster.get_uri(node, &format!("{VOLUME}@{client_id}"));
    let build_write =
        |client_id| build_qemu_io_command(&get_uri("node4", client_id), &["write -P 1 0 4k"]);
    let old_client = cluster.spawn("old", build_write("old").args(["-c", "sleep 90000"]));
    wait_until("the old client has written", || {
        let mut read = Command::new("qemu-io");
        read.args(["-r", "-f", "raw", &get_uri("node4", "reader"), "-c", "read -P 1 0 4k"]);
        read.output().unwrap().status.success()
    });
    cluster.control_nodes("pause", &["node4"]);
    cluster.run(&["volume", "handover", VOLUME]);
    run_qemu_io(&get_uri("node1", "new"), &["write -P 2 0 4k"]);
    drop(old_client);
    cluster.control_nodes("resume", &["node4"]);
    // Long enough for node4 to lift the fence of a process that has exited.
    run_qemu_io(&get_uri("node4", "reader"), &["read -P 2 0 4k", "sleep 3000"]);

    let output = build_write("old").output().unwrap();
    assert_contains(&String::from_utf8_lossy(&output.stdout), "Operation not permitted");
    run_qemu_io(&get_uri("node4", "other"), &["read -P 2 0 4k", "write -P 3 0 4k"]);
    cluster.run(&["volume", "unfence", VOLUME, "old"]);
    run_command(&mut build_write("old"));
}
