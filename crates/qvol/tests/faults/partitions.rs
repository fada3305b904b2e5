//! Complete, partial, one-way and flapping partitions. These tests need root.

use std::{thread, time::Duration};

use qvol_check::check::Load;

use crate::{
    common::Attach,
    injection::{Network, require_root},
    scenario::*,
};

const NODES: [&str; 4] = ["node1", "node2", "node3", "node4"];

/// Writers on a `qvol attach` whose controller is on node1, and readers on node4, which has no replica.
struct Partitioned {
    scenario: Scenario,
    network: Network,
    writers: Load,
    readers: Load,
    _attach: Attach,
}

/// Runs `inject_faults`, heals the network, and checks the history.
fn run_partition_test(inject_faults: impl FnOnce(&Partitioned)) {
    require_root();
    let mut network = Network::enter();
    let scenario =
        Scenario::start(ScenarioOptions { node_count: NODES.len(), ..ScenarioOptions::default() });
    network.add_nodes(&scenario);
    let attach = network.add_attach(&scenario, "node1");
    let writers = scenario.start_writers(&scenario.list_attach_uris(&attach));
    let readers = scenario.start_readers(&scenario.list_node_uris("node4"));
    scenario.wait_for_controllers("node1");
    let test = Partitioned { scenario, network, writers, readers, _attach: attach };
    inject_faults(&test);
    test.heal();
    stop_load(test.writers);
    stop_load(test.readers);
    test.scenario.verify_history("node2");
}

impl Partitioned {
    #[track_caller]
    fn heal(&self) {
        self.network.heal();
        assert_serving(&self.writers);
        assert_serving(&self.readers);
        self.scenario.wait_until_all_healthy();
    }

    /// Asserts that the clients are served again, and that the controller then stays where it is.
    #[track_caller]
    fn assert_stable_service(&self) {
        assert_serving(&self.writers);
        assert_serving(&self.readers);
        let takeover_count = self.scenario.count_takeovers(&NODES);
        assert_serving_for(&self.writers, Duration::from_secs(8));
        assert_serving_for(&self.readers, Duration::ZERO);
        let count = self.scenario.count_takeovers(&NODES) - takeover_count;
        // One move toward the writer may still have been due.
        assert!(count <= 1, "{count} takeovers under an unchanging partition");
    }
}

#[test]
fn majority_side_serves_and_the_isolated_controller_answers_no_read() {
    run_partition_test(|test| {
        let isolated_readers = test.scenario.start_readers(&test.scenario.list_node_uris("node1"));
        test.network.isolate(&["node1"]);
        assert_blocked(&isolated_readers);
        test.assert_stable_service();
        test.heal();
        stop_load(isolated_readers);
    });
}

#[test]
fn writer_on_the_minority_side_blocks_until_the_partition_heals() {
    run_partition_test(|test| {
        test.network.isolate(&["node1", "attach"]);
        assert_blocked(&test.writers);
        assert_serving(&test.readers);
        // Long enough for TCP's retransmission timer to back off beyond the promised limit.
        thread::sleep(Duration::from_secs(22));
    });
}

#[test]
fn partial_partitions_cause_no_takeover_loop() {
    run_partition_test(|test| {
        for pairs in [
            &[("node1", "node2")][..],
            &[("node1", "attach")],
            // The writer reaches node2 and node3, and the controller only node2.
            &[("node1", "attach"), ("node1", "node3")],
        ] {
            test.scenario.wait_for_controllers("node1");
            test.network.drop_packets(
                &pairs.iter().flat_map(|&(a, b)| [(a, b), (b, a)]).collect::<Vec<_>>(),
            );
            test.assert_stable_service();
            test.heal();
        }
    });
}

#[test]
fn controller_that_cannot_send_or_cannot_receive_is_replaced() {
    run_partition_test(|test| {
        // With a path to node4, node1 would reach the other members through it.
        let peers = ["node2", "node3", "node4"];
        for pairs in [peers.map(|peer| ("node1", peer)), peers.map(|peer| (peer, "node1"))] {
            test.scenario.wait_for_controllers("node1");
            test.network.drop_packets(&pairs);
            test.assert_stable_service();
            assert_ne!(test.scenario.show_volume(VOLUME)["controller"], "node1");
            test.heal();
        }
    });
}

#[test]
fn one_way_cut_between_the_controller_and_both_other_members_causes_no_takeover_loop() {
    run_partition_test(|test| {
        let peers = ["node2", "node3"];
        for pairs in [peers.map(|peer| ("node1", peer)), peers.map(|peer| (peer, "node1"))] {
            test.scenario.wait_for_controllers("node1");
            test.network.drop_packets(&pairs);
            test.assert_stable_service();
            test.heal();
        }
    });
}

#[test]
fn node_that_can_only_dial_or_only_accept_causes_no_takeover_loop() {
    run_partition_test(|test| {
        let peers = ["node2", "node3", "node4"];
        for pairs in [peers.map(|peer| ("node1", peer)), peers.map(|peer| (peer, "node1"))] {
            test.scenario.wait_for_controllers("node1");
            test.network.drop_dialed_connections(&pairs);
            test.assert_stable_service();
            test.heal();
        }
    });
}

#[test]
fn flapping_links_cause_no_takeover_loop() {
    run_partition_test(|test| {
        for (node, max_takeover_count) in [("node3", 0), ("node1", 8)] {
            let takeover_count = test.scenario.count_takeovers(&NODES);
            for _ in 0..8 {
                test.network.isolate(&[node]);
                thread::sleep(Duration::from_millis(1500));
                test.network.heal();
                thread::sleep(Duration::from_millis(700));
            }
            assert_serving_for(&test.writers, Duration::ZERO);
            let count = test.scenario.count_takeovers(&NODES) - takeover_count;
            assert!(count <= max_takeover_count, "{count} takeovers while {node} flapped");
            test.heal();
        }
    });
}
