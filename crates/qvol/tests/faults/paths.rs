//! Paths that fail by half, while another works. These tests need root.
//!
//! Each prints the guest's longest wait and its rate during the fault.

use std::{fs, thread, time::Duration};

use qvol_check::check::{Endpoint, Load, LoadOptions};

use crate::{
    common::{Attach, wait_until},
    injection::{Network, require_root},
    scenario::*,
};

const NODES: [&str; 4] = ["node1", "node2", "node3", "node4"];
/// nftables expressions for the packets that are dropped.
const ALL: &str = "";
const LARGE: &str = "meta length > 1500";
const LOSSY: &str = "numgen random mod 100 < 5";
const CAPPED: &str = "limit rate over 500 kbytes/second";
const REQUESTS_PER_SECOND: f64 = 1000.0;
const ROUTE_CHANGE: &str = "the route to a peer has changed";
const PHASE_DURATION: Duration = Duration::from_secs(2);

/// Writers on `guest_node`, or else on a `qvol attach` whose controller is on node1.
struct Guest {
    scenario: Scenario,
    network: Network,
    writers: Load,
    /// Requests a second without a fault.
    normal_rate: f64,
    _attach: Option<Attach>,
}

fn run_path_test(guest_node: Option<&str>, inject_faults: impl FnOnce(&Guest)) {
    require_root();
    let mut network = Network::enter();
    let scenario =
        Scenario::start(ScenarioOptions { node_count: NODES.len(), ..ScenarioOptions::default() });
    network.add_nodes(&scenario);
    let attach = guest_node.is_none().then(|| network.add_attach(&scenario, "node1"));
    let uris = match &attach {
        Some(attach) => scenario.list_attach_uris(attach),
        None => scenario.list_node_uris(guest_node.unwrap()),
    };
    let options = LoadOptions { rate: Some(REQUESTS_PER_SECOND), ..LoadOptions::default() };
    let writers = scenario.start_load(&Endpoint::list_writers(&uris), options);
    scenario.wait_for_controllers(guest_node.unwrap_or("node1"));
    let normal_rate = measure_rate(&writers);
    let guest = Guest { scenario, network, writers, normal_rate, _attach: attach };
    inject_faults(&guest);
    guest.network.heal();
    wait_until("every path is direct again", || guest.find_path_problem().is_none());
    guest.scenario.wait_for_controllers(guest_node.unwrap_or("node1"));
    guest.scenario.wait_until_all_healthy();
    stop_load(guest.writers);
    guest.scenario.verify_history("node2");
}

fn measure_rate(load: &Load) -> f64 {
    assert_serving(load);
    let phase = assert_serving_for(load, PHASE_DURATION);
    (phase.read_count + phase.write_count) as f64 / phase.duration.as_secs_f64()
}

fn list_both_directions<'a>(node: &'a str, peers: &[&'a str]) -> Vec<(&'a str, &'a str)> {
    peers.iter().flat_map(|&peer| [(node, peer), (peer, node)]).collect()
}

impl Guest {
    /// Starts the fault, and asserts that the guest regains its rate while that lasts.
    #[track_caller]
    fn assert_recovery(&self, pairs: &[(&str, &str)], filter: &str) {
        let description = format!("{pairs:?} {filter:?}");
        self.assert_recovery_from(&description, || {
            self.network.drop_matching_packets(pairs, filter)
        });
    }

    #[track_caller]
    fn assert_recovery_from(&self, description: &str, start_fault: impl FnOnce()) {
        assert_serving(&self.writers);
        start_fault();
        let wait = assert_serving_for(&self.writers, PHASE_DURATION).longest_stall;
        // Half, because other tests share the machine.
        let share = measure_rate(&self.writers) / self.normal_rate;
        println!("{description}: waited {wait:?}, then {:.0}% of the rate", share * 100.0);
        assert!(share > 0.5, "the guest has {share} of its rate");
    }

    /// Returns the subject and the cause.
    fn find_path_problem(&self) -> Option<String> {
        let problem = self.scenario.find_problem("path_failing")?;
        Some(format!("{}: {}", problem["subject"].as_str()?, problem["cause"].as_str()?))
    }

    #[track_caller]
    fn wait_for_path_problem(&self, expected: &str) {
        wait_until(&format!("status reports {expected:?}"), || {
            self.find_path_problem().is_some_and(|problem| problem.contains(expected))
        });
    }
}

#[test]
fn attach_avoids_a_path_that_drops_large_requests() {
    run_path_test(None, |guest| {
        guest.assert_recovery(&[("attach", "node1")], LARGE);
        guest.wait_for_path_problem("node1");
    });
}

#[test]
fn attach_avoids_a_path_that_drops_large_replies() {
    run_path_test(None, |guest| guest.assert_recovery(&[("node1", "attach")], LARGE));
}

#[test]
fn node_avoids_paths_that_drop_large_frames_to_two_members() {
    run_path_test(Some("node1"), |guest| {
        let takeover_count = guest.scenario.count_takeovers(&NODES);
        guest.assert_recovery(&list_both_directions("node1", &["node2", "node3"]), LARGE);
        guest.wait_for_path_problem("host node1: its paths to node2, node3 lose or delay data");
        guest.scenario.wait_until_all_healthy();
        assert_eq!(guest.scenario.count_takeovers(&NODES), takeover_count);
    });
}

#[test]
fn node_that_reaches_no_member_uses_a_host_without_a_replica_and_survives_its_pause() {
    run_path_test(Some("node1"), |guest| {
        guest.assert_recovery(&list_both_directions("node1", &["node2", "node3"]), ALL);
        guest.wait_for_path_problem("which now goes through node4");
        guest.network.drop_packets(&list_both_directions("node1", &["node3"]));
        guest.scenario.control_nodes("pause", &["node4"]);
        println!("relay paused: waited {:?}", assert_serving(&guest.writers).longest_stall);
        guest.wait_for_path_problem(
            "path node1 to node3: it loses or delays data, which now goes through node2",
        );
        guest.scenario.control_nodes("resume", &["node4"]);
    });
}

#[test]
fn node_avoids_lossy_paths() {
    run_path_test(Some("node1"), |guest| {
        guest.assert_recovery(&list_both_directions("node1", &["node2", "node3"]), LOSSY);
        guest.wait_for_path_problem("which now goes through");
    });
}

#[test]
fn node_avoids_capped_paths() {
    run_path_test(Some("node1"), |guest| {
        guest.assert_recovery(&[("node1", "node2"), ("node1", "node3")], CAPPED);
    });
}

#[test]
fn node_avoids_paths_that_queue_without_loss() {
    run_path_test(Some("node1"), |guest| {
        let pairs = [("node1", "node2"), ("node1", "node3")];
        guest.assert_recovery_from("queue", || guest.network.cap_packets(&pairs, "8mbit"));
    });
}

#[test]
fn overload_and_a_paused_host_change_no_route() {
    run_path_test(None, |guest| {
        let options = LoadOptions { depth: 64, max_request_blocks: 64, ..LoadOptions::default() };
        let uris = guest.scenario.list_node_uris("node2");
        let readers = guest.scenario.start_load(&Endpoint::list_readers(&uris), options);
        assert_serving_for(&guest.writers, PHASE_DURATION);
        guest.scenario.control_nodes("pause", &["node3"]);
        assert_serving_for(&guest.writers, PHASE_DURATION);
        guest.scenario.control_nodes("resume", &["node3"]);
        assert_serving_for(&guest.writers, PHASE_DURATION);
        stop_load(readers);
        for name in NODES.iter().chain(&["attach"]) {
            let path = guest.scenario.get_directory().join(format!("logs/{name}.log"));
            let log = fs::read_to_string(path).unwrap();
            assert!(!log.contains(ROUTE_CHANGE), "{name} has changed a route");
        }
    });
}

#[test]
fn flapping_paths_stay_unused() {
    run_path_test(Some("node1"), |guest| {
        let pairs = list_both_directions("node1", &["node2", "node3"]);
        guest.assert_recovery(&pairs, LARGE);
        let count_changes = || {
            let path = guest.scenario.get_directory().join("logs/node1.log");
            fs::read_to_string(path).unwrap().matches(ROUTE_CHANGE).count()
        };
        guest.wait_for_path_problem("its paths to node2, node3");
        let change_count = count_changes();
        assert!(change_count >= 2);
        for _ in 0..3 {
            guest.network.heal();
            thread::sleep(Duration::from_millis(700));
            guest.network.drop_matching_packets(&pairs, LARGE);
            thread::sleep(Duration::from_millis(1500));
            assert_serving(&guest.writers);
        }
        assert_eq!(count_changes(), change_count);
    });
}

#[test]
fn controller_leaves_a_host_whose_port_loses_packets() {
    run_path_test(None, |guest| {
        let peers = ["node2", "node3", "node4", "attach"];
        guest.assert_recovery(&list_both_directions("node1", &peers), LOSSY);
        guest.scenario.wait_for_volumes("the controller has left node1", |volume| {
            volume["controller"].as_str().is_some_and(|node| node != "node1")
        });
        let takeover_count = guest.scenario.count_takeovers(&NODES);
        guest.wait_for_path_problem("host node1");
        assert_serving_for(&guest.writers, PHASE_DURATION * 2);
        assert_eq!(guest.scenario.count_takeovers(&NODES), takeover_count);
    });
}

#[test]
fn stop_does_not_count_on_an_idle_member_that_can_receive_no_block() {
    require_root();
    let mut network = Network::enter();
    let scenario = Scenario::start(ScenarioOptions { node_count: 3, ..ScenarioOptions::default() });
    network.add_nodes(&scenario);
    let is_stop_allowed = |node| {
        scenario.build_command(&["host", "ok-to-stop", node]).output().unwrap().status.success()
    };
    network.drop_matching_packets(&[("node1", "node3"), ("node2", "node3")], LARGE);
    wait_until("status names node3", || {
        scenario.find_problem("path_failing").is_some_and(|it| it["subject"] == "host node3")
    });
    assert!(!is_stop_allowed("node2"));
    assert!(is_stop_allowed("node3"));
    network.heal();
    wait_until("node2 may stop", || is_stop_allowed("node2"));
}
