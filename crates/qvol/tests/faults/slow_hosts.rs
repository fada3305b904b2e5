//! A host that is alive, and seldom answers.

use std::{thread, time::Duration};

use crate::scenario::*;

#[test]
fn host_that_seldom_answers_is_reported_as_slow_and_stalls_no_guest() {
    let scenario = Scenario::start(ScenarioOptions::default());
    let writers = scenario.start_writers(&scenario.list_node_uris("node1"));
    scenario.wait_for_controllers("node1");
    for _ in 0..2 {
        scenario.control_nodes("pause", &["node3"]);
        assert_serving_for(&writers, OUTAGE_DURATION);
        scenario.control_nodes("resume", &["node3"]);
        thread::sleep(Duration::from_secs(1));
    }
    scenario.control_nodes("pause", &["node3"]);
    let problem = scenario.find_problem("host_slow").expect("status reports a slow host");
    assert_eq!(problem["subject"], "host node3");
    scenario.control_nodes("resume", &["node3"]);
    stop_load(writers);
    scenario.verify_history("node2");
}
