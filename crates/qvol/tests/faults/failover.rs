//! Crashes and pauses of controllers and replicas.

use std::{thread, time::Duration};

use qvol_check::check::{Endpoint, LoadOptions, RecorderOptions};

use crate::{
    common::*,
    injection::{inject_disk_fault, start_traceable_scenario},
    scenario::*,
};

#[test]
fn attached_client_outlives_a_killed_or_paused_controller_which_then_returns() {
    // Requests of sectors make the controller read, modify and write.
    let recorder = RecorderOptions { block_size: 512, ..RecorderOptions::default() };
    let scenario = Scenario::start(ScenarioOptions { recorder, ..ScenarioOptions::default() });
    let (_attach, writers) = scenario.start_attached_writers("node1");
    let readers = scenario.start_readers(&scenario.list_node_uris("node4"));
    for (fault, repair) in [("kill", "start"), ("pause", "resume"), ("stop", "start")] {
        scenario.control_nodes(fault, &["node1"]);
        assert_eq!(assert_serving(&writers).disconnection_count, 0);
        assert_serving(&readers);
        scenario.control_nodes(repair, &["node1"]);
        scenario.wait_for_controllers("node1");
        scenario.wait_until_all_healthy();
        assert_eq!(assert_serving(&writers).disconnection_count, 0);
    }
    stop_load(writers);
    stop_load(readers);
    scenario.verify_history("node5");
}

#[test]
fn writes_survive_a_controller_crash_and_the_loss_of_each_replica_in_turn() {
    kill_each_replica_in_turn(&Scenario::start(ScenarioOptions::default()));
}

fn kill_each_replica_in_turn(scenario: &Scenario) {
    let writers = scenario.start_writers(&scenario.list_node_uris("node4"));
    for replica in REPLICA_NODES {
        scenario.wait_for_controllers("node4");
        scenario.control_nodes("kill", &["node4", replica]);
        // Before the writer returns and hides a loss by overwriting it.
        scenario.recorder.read_back(&scenario.list_node_uris("node5")).unwrap();
        scenario.control_nodes("start", &["node4"]);
        assert_serving(&writers);
        scenario.control_nodes("start", &[replica]);
        scenario.wait_until_all_healthy();
    }
    stop_load(writers);
    scenario.verify_history("node5");
}

#[test]
fn requests_block_without_a_majority_and_resume_when_one_returns() {
    let scenario = Scenario::start(ScenarioOptions::default());
    let (_attach, writers) = scenario.start_attached_writers("node1");
    for (fault, repair, nodes) in [
        ("kill", "start", &["node2", "node3"][..]),
        ("pause", "resume", &["node1", "node2"]),
        ("kill", "start", &["node2", "node3", "node1", "node4", "node5"]),
    ] {
        scenario.control_nodes(fault, nodes);
        assert_blocked(&writers);
        // One node is enough if only two are down.
        let (first, rest) = nodes.split_at(if nodes.len() == 2 { 1 } else { 2 });
        scenario.control_nodes(repair, first);
        assert_serving(&writers);
        scenario.control_nodes(repair, rest);
        scenario.wait_until_all_healthy();
    }
    stop_load(writers);
    scenario.verify_history("node3");
}

#[test]
fn stale_majority_is_writable_and_two_incomplete_replicas_hold_every_write() {
    // At this rate the resync of 256 MiB cannot end during the test.
    let scenario = Scenario::start(ScenarioOptions {
        settings: &["resync_max_rate=256KiB", "resync_min_rate=256KiB"],
        recorder: RecorderOptions { block_count: 8192, ..RecorderOptions::default() },
        ..ScenarioOptions::default()
    });
    let uri = scenario.get_uri("node4", VOLUME);
    scenario.control_nodes("kill", &["node3"]);
    run_qemu_io(&uri, &["write -P 7 64M 256M"]);
    let options = LoadOptions { block_skew: 0.3, ..build_load_options() };
    let writers =
        scenario.start_load(&Endpoint::list_writers(&scenario.list_node_uris("node4")), options);
    assert_serving_for(&writers, Duration::from_secs(2));

    scenario.control_nodes("kill", &["node2"]);
    assert_blocked(&writers);
    scenario.control_nodes("start", &["node3"]);
    assert_serving(&writers);
    assert_serving_for(&writers, Duration::from_secs(2));

    scenario.control_nodes("kill", &["node1"]);
    scenario.control_nodes("start", &["node2"]);
    assert_serving(&writers);
    let volume = scenario.show_volume(VOLUME);
    let replicas = volume["replicas"].as_array().unwrap();
    assert!(replicas.iter().all(|replica| replica["state"] != "complete"), "{volume}");
    stop_load(writers);
    run_qemu_io(&uri, &["read -P 7 64M 256M"]);
    scenario.verify_history("node5");
}

#[test]
fn random_crashes_and_pauses_under_large_and_small_writes_lose_nothing() {
    let placements: &[&[&str]] =
        &[&REPLICA_NODES, &["node3", "node4", "node5"], &["node1", "node4", "node5"]];
    let recorder = RecorderOptions { block_count: 1024, ..RecorderOptions::default() };
    let scenario =
        Scenario::start(ScenarioOptions { placements, recorder, ..ScenarioOptions::default() });
    let attach = scenario.start_attach("attach", &["--node", "node3"]);
    let uris = scenario.list_attach_uris(&attach);
    let large = LoadOptions { max_request_blocks: 128, rate: Some(150.0), ..build_load_options() };
    let loads =
        [scenario.start_writers(&uris), scenario.start_load(&Endpoint::list_writers(&uris), large)];
    let readers = scenario.start_readers(&scenario.list_node_uris("node2"));
    let mut random = fastrand::Rng::with_seed(1);
    for _ in 0..20 {
        let target_count = random.usize(1..=3);
        let targets = random.choose_multiple(ALL_NODES, target_count);
        scenario.control_nodes(if random.bool() { "kill" } else { "pause" }, &targets);
        thread::sleep(Duration::from_millis(random.u64(..2000)));
        scenario.control_nodes("start", &targets);
        thread::sleep(Duration::from_millis(random.u64(..500)));
    }
    loads.into_iter().chain([readers]).for_each(stop_load);
    scenario.wait_until_all_healthy();
    scenario.control_nodes("kill", &["node3"]);
    scenario.verify_history("node4");
}

#[test]
fn starved_controller_causes_no_takeover_loop() {
    let scenario = Scenario::start(ScenarioOptions::default());
    let (_attach, writers) = scenario.start_attached_writers("node1");
    let takeover_count = scenario.count_takeovers(&ALL_NODES);
    for _ in 0..12 {
        scenario.control_nodes("pause", &["node1"]);
        thread::sleep(Duration::from_millis(1500));
        scenario.control_nodes("resume", &["node1"]);
        thread::sleep(Duration::from_millis(300));
    }
    assert_serving_for(&writers, Duration::ZERO);
    // A failover and a return after each of 2, 4 and 8 s, and one more failover.
    let count = scenario.count_takeovers(&ALL_NODES) - takeover_count;
    assert!((1..=8).contains(&count), "{count} takeovers");
    stop_load(writers);
    scenario.verify_history("node2");
}

#[test]
fn slow_disk_is_skipped_and_resynced() {
    let scenario = start_traceable_scenario();
    let writers = scenario.start_writers(&scenario.list_node_uris("node1"));
    // The second is the controller's own disk, which serves the reads.
    for node in ["node2", "node1"] {
        let skipped_count = scenario.get_counter("node1", "members_skipped");
        let fault = inject_disk_fault(&scenario, node, "delay_enter=20s");
        assert_serving_for(&writers, OUTAGE_DURATION);
        assert!(scenario.get_counter("node1", "members_skipped") > skipped_count);
        drop(fault);
        scenario.wait_until_all_healthy();
    }
    stop_load(writers);
    scenario.verify_history("node2");
}
