//! `qvol attach` with a host certificate runs the controllers.

use crate::{common::*, scenario::*};

fn wait_for_attached_controllers(scenario: &Scenario) {
    scenario.wait_for_volumes("`qvol attach` runs the controllers", |volume| {
        volume["writer"].is_string() && volume["controller"] == volume["writer"]
    });
}

#[test]
fn nodes_fail_and_are_replaced_without_a_takeover() {
    let settings = &["replace_delay=5s"];
    let scenario = Scenario::start(ScenarioOptions { settings, ..ScenarioOptions::default() });
    // Three processes share the certificate of node1.
    let [attach, other] = ["attach", "other"].map(|name| scenario.start_host_attach(name, "node1"));
    let writers = scenario.start_writers(&scenario.list_attach_uris(&attach));
    wait_for_attached_controllers(&scenario);
    let readers = [scenario.list_attach_uris(&other), scenario.list_node_uris("node5")]
        .map(|uris| scenario.start_readers(&uris));
    let epoch = scenario.show_volume(VOLUME)["epoch"].clone();
    for (fault, node) in [("kill", "node1"), ("pause", "node2")] {
        scenario.control_nodes(fault, &[node]);
        for load in readers.iter().chain([&writers]) {
            assert_eq!(assert_serving(load).disconnection_count, 0);
        }
        scenario.control_nodes("start", &[node]);
        scenario.wait_until_all_healthy();
    }
    scenario.control_nodes("kill", &["node3"]);
    scenario.wait_for_volumes("node3 is replaced", |volume| {
        let mut replicas = volume["replicas"].as_array().unwrap().iter();
        volume["state"] == "healthy" && replicas.all(|replica| replica["node"] != "node3")
    });
    assert_eq!(scenario.show_volume(VOLUME)["epoch"], epoch);
    readers.into_iter().chain([writers]).for_each(stop_load);
    scenario.verify_history("node4");
}

#[test]
fn commands_reach_the_controller_and_the_members_succeed_it() {
    let options = ScenarioOptions { should_kill_store: false, ..ScenarioOptions::default() };
    let scenario = Scenario::start(options);
    let attach = scenario.start_host_attach("attach", "node4");
    let writers = scenario.start_writers(&scenario.list_attach_uris(&attach));
    wait_for_attached_controllers(&scenario);
    scenario.run_json(&["volume", "resize", VOLUME, "--size", "2GiB"]);
    assert_eq!(scenario.show_volume(VOLUME)["size_bytes"], 2u64 << 30);
    scenario.run_json(&["volume", "move", VOLUME, "--from", "node1", "--to", "node5"]);
    scenario.wait_until_all_healthy();
    let volume = scenario.show_volume(VOLUME);
    assert!(volume["replicas"].as_array().unwrap().iter().any(|it| it["node"] == "node5"));
    assert_eq!(volume["controller"], volume["writer"]);
    wait_until("top lists the volume", || {
        scenario.run_json(&["top"])["volumes"][0]["controller"] == volume["controller"]
    });
    stop_load(writers);
    drop(attach);
    scenario.verify_history("node1");

    let attach = scenario.start_host_attach("attach", "node4");
    let _writers = scenario.start_writers(&scenario.list_attach_uris(&attach));
    wait_for_attached_controllers(&scenario);
    scenario.run(&["volume", "handover", VOLUME]);
    scenario.run(&["volume", "delete", VOLUME, "--force"]);
    assert_eq!(scenario.run_json(&["volume", "list"]), serde_json::json!([]));
}

#[test]
fn reloads_of_the_frontend_and_of_the_members_disconnect_no_client() {
    let scenario = Scenario::start(ScenarioOptions::default());
    let attach = scenario.start_host_attach("attach", "node1");
    let writers = scenario.start_writers(&scenario.list_attach_uris(&attach));
    let readers = scenario.start_readers(&scenario.list_node_uris("node1"));
    for node in REPLICA_NODES {
        wait_for_attached_controllers(&scenario);
        scenario.run(&["reload", "--force", &attach.process.get_pid().to_string()]);
        scenario.control_nodes("restart", &[node]);
        for load in [&writers, &readers] {
            assert_eq!(assert_serving(load).disconnection_count, 0);
        }
    }
    [readers, writers].into_iter().for_each(stop_load);
    scenario.verify_history("node4");
}

#[test]
fn the_members_succeed_a_frontend_whose_certificate_is_revoked() {
    let options = ScenarioOptions { should_kill_store: false, ..ScenarioOptions::default() };
    let scenario = Scenario::start(options);
    let attach = scenario.start_host_attach("attach", "node5");
    let writers = scenario.start_writers(&scenario.list_attach_uris(&attach));
    wait_for_attached_controllers(&scenario);
    scenario.control_nodes("stop", &["node5"]);
    scenario.run(&["host", "drain", "node5"]);
    let refusal = scenario.run_failing(&["host", "remove", "node5"]);
    assert!(refusal.contains("`qvol attach` of host node5"), "{refusal}");
    let certificates = scenario.run_json(&["cert", "list"]);
    let certificate = certificates.as_array().unwrap().iter().find(|it| it["name"] == "node5");
    scenario.run(&["cert", "revoke", certificate.unwrap()["serial"].as_str().unwrap()]);
    scenario.wait_for_volumes("a member runs the controller", |volume| {
        REPLICA_NODES.iter().any(|node| volume["controller"] == *node)
    });
    assert_blocked(&writers);
    stop_load(scenario.start_readers(&scenario.list_node_uris("node4")));
}
