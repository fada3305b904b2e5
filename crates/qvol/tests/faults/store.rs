//! The store is never on the path of I/O, failover or reconnection.

use std::time::Duration;

use qvol_check::{
    check::{Endpoint, LoadOptions},
    client::Reconnect,
};

use crate::{common::wait_until, scenario::*};

#[test]
fn eight_volumes_serve_through_every_store_fault_and_then_a_host_loss() {
    let scenario = Scenario::start(ScenarioOptions {
        placements: &[&["node2"], &[], &[], &[], &[], &[], &[], &[]],
        should_kill_store: false,
        ..ScenarioOptions::default()
    });
    let writers = scenario.start_writers(&scenario.list_node_uris("node1"));
    let readers = scenario.start_readers(&scenario.list_node_uris("node5"));
    for fault in ["stall", "lock-storm", "flap", "kill"] {
        scenario.run_dev(&["store", "restore"]);
        scenario.run_dev(&["store", fault]);
        // A flap's whole cycle.
        assert_serving_for(&writers, Duration::from_secs(7));
        assert_serving(&readers);
    }

    scenario.control_nodes("kill", &["node2"]);
    assert_serving_for(&writers, OUTAGE_DURATION);
    assert_eq!(scenario.show_volume(VOLUME)["state"], "degraded");
    scenario.control_nodes("start", &["node2"]);
    scenario.wait_until_all_healthy();
    assert!(scenario.get_counter("node2", "resync_received_bytes") > 0);
    stop_load(writers);
    stop_load(readers);
    scenario.verify_history("node2");
}

#[test]
fn check_and_bench_commands_pass_while_a_replica_restarts() {
    let scenario = Scenario::start(ScenarioOptions::default());
    let (writer, reader) =
        (scenario.get_uri("node1", VOLUME), scenario.get_tcp_uri("node4", VOLUME));
    let check = ["check", &writer, "--reader", &reader, "--block-size=512", "--request-blocks=12"];
    let bench = ["bench", &writer, "--read-percent=30", "--rate=2000", "--block-size=5000"];
    for arguments in [&check[..], &bench] {
        let stored_count = scenario.get_counter("node2", "entries_stored");
        let mut process = scenario.spawn(
            arguments[0],
            scenario.build_command(arguments).args(["--overwrite", "--duration=5s"]),
        );
        wait_until("the load has started", || {
            scenario.get_counter("node2", "entries_stored") > stored_count + 100
        });
        scenario.control_nodes("kill", &["node2"]);
        scenario.control_nodes("start", &["node2"]);
        process.wait_for_success();
        scenario.wait_until_all_healthy();
    }
}

#[test]
fn acknowledged_writes_outlive_a_killed_bench_and_a_killed_cluster() {
    let scenario = Scenario::start(ScenarioOptions { node_count: 3, ..ScenarioOptions::default() });
    let log = scenario.get_directory().join("acknowledged");
    let (log_path, uri) = (log.to_str().unwrap(), scenario.get_uri("node1", VOLUME));
    let arguments =
        ["bench", &uri, "--overwrite", "--duration=60s", "--reconnect=fast", "--save", log_path];
    let bench = scenario.spawn("bench", &mut scenario.build_command(&arguments));
    wait_until("10,000 writes are logged", || {
        log.metadata().is_ok_and(|metadata| metadata.len() > 320_000)
    });
    scenario.control_nodes("kill", &REPLICA_NODES);
    drop(bench);
    scenario.control_nodes("start", &["node2", "node3"]);
    let report =
        scenario.run_json(&["bench", "--verify", log_path, &scenario.get_uri("node3", VOLUME)]);
    assert!(report["verified_count"].as_u64().unwrap() > 1000, "{report}");
}

#[test]
fn host_without_a_catalog_serves_a_client_that_connects_as_it_starts() {
    let scenario = Scenario::start(ScenarioOptions { node_count: 4, ..ScenarioOptions::default() });
    let endpoints = Endpoint::list_writers(&scenario.list_node_uris("node4"));
    let options = LoadOptions { reconnect: Reconnect::Never, ..build_load_options() };
    for _ in 0..3 {
        scenario.control_nodes("kill", &["node4"]);
        scenario.control_nodes("wipe", &["node4"]);
        // The client's handshake arrives before any seed has answered.
        scenario.control_nodes("pause", &REPLICA_NODES);
        scenario.control_nodes("start", &["node4"]);
        let writers = scenario.recorder.start_load(&endpoints, options).unwrap();
        std::thread::sleep(Duration::from_millis(200));
        scenario.control_nodes("resume", &REPLICA_NODES);
        stop_load(writers);
    }
    scenario.verify_history("node1");
}
