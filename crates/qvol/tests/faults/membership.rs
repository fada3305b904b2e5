//! Moves, resizes and replacements, with crashes and without the store.

use std::{collections::BTreeSet, fs, thread, time::Duration};

use qvol_check::check::RecorderOptions;

use crate::{common::*, scenario::*};

#[track_caller]
fn wait_for_placement(scenario: &Scenario, nodes: [&str; 3]) {
    scenario.wait_for_volumes(&format!("the replicas are healthy on {nodes:?}"), |volume| {
        volume["state"] == "healthy" && list_replica_nodes(volume) == BTreeSet::from(nodes)
    });
}

#[test]
fn move_finishes_or_aborts_whichever_node_crashes() {
    // The copy takes about half a second, so the delays hit the learner, the joint step and the end.
    let scenario = Scenario::start(ScenarioOptions {
        settings: &["resync_max_rate=32MiB", "resync_min_rate=32MiB"],
        recorder: RecorderOptions { block_count: 4096, ..RecorderOptions::default() },
        ..ScenarioOptions::default()
    });
    let (_attach, writers) = scenario.start_attached_writers("node1");
    for round in 0..12 {
        let volume = scenario.show_volume(VOLUME);
        let members = list_replica_nodes(&volume);
        let from = *members.iter().nth(round % 3).unwrap();
        let to = ALL_NODES.into_iter().rfind(|node| !members.contains(node)).unwrap();
        let controller = volume["controller"].as_str().unwrap();
        let choices = [&[controller][..], &[to], &[from], &ALL_NODES];
        let targets = choices[round % 4];
        scenario.run(&["volume", "move", VOLUME, "--from", from, "--to", to, "--no-wait"]);
        thread::sleep(Duration::from_millis(80 * round as u64));
        scenario.control_nodes("kill", targets);
        scenario.control_nodes("start", targets);
        assert_serving(&writers);
        let moved: BTreeSet<_> =
            members.iter().copied().filter(|node| *node != from).chain([to]).collect();
        scenario.wait_for_volumes("the move has finished or was aborted", |volume| {
            volume["state"] == "healthy"
                && [&members, &moved].contains(&&list_replica_nodes(volume))
        });
    }
    stop_load(writers);
    scenario.verify_history("node2");
}

#[test]
fn removed_members_that_return_form_no_quorum() {
    let scenario = Scenario::start(ScenarioOptions::default());
    let (_attach, writers) = scenario.start_attached_writers("node3");
    for (from, to) in [("node1", "node4"), ("node2", "node5")] {
        scenario.control_nodes("kill", &[from]);
        scenario.run(&["volume", "move", VOLUME, "--from", from, "--to", to]);
        assert_serving(&writers);
    }
    wait_for_placement(&scenario, ["node3", "node4", "node5"]);
    stop_load(writers);

    // node1 and node2 are a majority of the only config that node1 knows.
    scenario.control_nodes("kill", &["node3", "node4", "node5"]);
    scenario.control_nodes("start", &["node1", "node2"]);
    let endpoints = qvol_check::check::Endpoint::list_writers(&scenario.list_node_uris("node1"));
    let writers = scenario.recorder.start_load(&endpoints, build_load_options()).unwrap();
    assert_blocked(&writers);
    scenario.control_nodes("start", &["node4", "node5"]);
    stop_load(writers);
    scenario.verify_history("node2");
}

#[test]
fn resize_is_atomic_when_the_controller_crashes() {
    let scenario =
        Scenario::start(ScenarioOptions { should_kill_store: false, ..ScenarioOptions::default() });
    let (_attach, writers) = scenario.start_attached_writers("node1");
    for size_gib in 2..=5_u64 {
        let size = format!("{size_gib}GiB");
        let command = &mut scenario.build_command(&["volume", "resize", VOLUME, "--size", &size]);
        let mut resize = scenario.spawn("resize", command);
        thread::sleep(Duration::from_millis(10 * size_gib));
        let volume_before = scenario.show_volume(VOLUME);
        let controller = volume_before["controller"].as_str().unwrap();
        scenario.control_nodes("kill", &[controller]);
        assert_serving(&writers);
        scenario.control_nodes("start", &[controller]);
        // The command fails if it was talking to the node that died.
        if !resize.wait_for_exit().success() {
            run_command(
                &mut scenario.build_command(&["volume", "resize", VOLUME, "--size", &size]),
            );
        }
        assert_eq!(scenario.show_volume(VOLUME)["size_bytes"], size_gib << 30);
        scenario.wait_until_all_healthy();
    }
    stop_load(writers);
    scenario.run_dev(&["store", "kill"]);
    scenario.control_nodes("kill", &ALL_NODES);
    scenario.control_nodes("start", &["node2", "node3"]);
    run_qemu_io(&scenario.get_uri("node2", VOLUME), &["read -P 0 5119M 1M", "write -P 3 5119M 1M"]);
    scenario.verify_history("node3");
}

#[test]
fn lost_replicas_are_replaced_one_after_another() {
    let scenario = Scenario::start(ScenarioOptions {
        settings: &["replace_delay=3s", "resync_max_rate=8MiB", "resync_min_rate=8MiB"],
        recorder: RecorderOptions { block_count: 4096, ..RecorderOptions::default() },
        ..ScenarioOptions::default()
    });
    let (_attach, writers) = scenario.start_attached_writers("node1");
    scenario.control_nodes("kill", &["node2"]);
    wait_until("the replacement starts", || {
        scenario.get_counter("node1", "replacements_started") > 0
    });
    scenario.control_nodes("kill", &["node1"]);
    scenario.control_nodes("start", &["node1"]);
    assert_serving(&writers);
    scenario.wait_for_volumes("node2 is replaced", |volume| {
        volume["state"] == "healthy" && !list_replica_nodes(volume).contains("node2")
    });
    scenario.control_nodes("kill", &["node3"]);
    wait_for_placement(&scenario, ["node1", "node4", "node5"]);
    // Now only replacements hold the data.
    scenario.control_nodes("kill", &["node1"]);
    stop_load(writers);
    scenario.verify_history("node4");
}

#[test]
fn nodes_that_swap_addresses_are_found_by_id() {
    let scenario = Scenario::start(ScenarioOptions::default());
    let writers = scenario.start_writers(&scenario.list_node_uris("node4"));
    let [second, third] =
        ["node2", "node3"].map(|node| format!("\"{}\"", scenario.get_node(node).peer_address));
    scenario.control_nodes("kill", &["node2", "node3"]);
    let config = fs::read_to_string(scenario.get_config_path()).unwrap();
    let swapped =
        config.split(&second).map(|part| part.replace(&third, &second)).collect::<Vec<_>>();
    fs::write(scenario.get_config_path(), swapped.join(&third)).unwrap();
    scenario.control_nodes("start", &["node2", "node3"]);
    assert_eq!(format!("\"{}\"", scenario.get_node("node2").peer_address), third);
    assert_serving(&writers);
    scenario.wait_until_all_healthy();
    scenario.control_nodes("kill", &["node1"]);
    stop_load(writers);
    scenario.verify_history("node5");
}
