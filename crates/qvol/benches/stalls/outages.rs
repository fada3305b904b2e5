//! The rows whose limits are seconds. They run on four hosts, with eight guests on the first.

use std::{
    thread,
    time::{Duration, Instant},
};

use qvol_check::{
    check::{Endpoint, Load, LoadOptions, RecorderOptions},
    client::Reconnect,
};

use crate::{Args, Row, common::*, injection::*, scenario::*};

const VOLUME_COUNT: usize = 8;
const FIREWALL_DURATION: Duration = Duration::from_secs(6);

fn build_options(rate: f64) -> LoadOptions {
    let (rate, reconnect) = (Some(rate), Reconnect::Qemu);
    LoadOptions { connection_count: 1, depth: 16, rate, reconnect, ..LoadOptions::default() }
}

/// Returns the stall of each fault, once the history has been checked.
pub fn measure_row(args: &Args, row: Row) -> Vec<Duration> {
    let mut network = (row == Row::OneWayFirewall).then(Network::enter);
    let settings: &[&str] = match row {
        // The member stays stale through all faults.
        Row::MajorityReturns => &["resync_max_rate=1MiB", "resync_min_rate=1MiB"],
        _ => &[],
    };
    let scenario = &Scenario::start(ScenarioOptions {
        node_count: 4,
        settings: &[&["wal_size=64MiB"], settings].concat(),
        placements: &[&REPLICA_NODES[..]; VOLUME_COUNT],
        recorder: RecorderOptions { block_count: 2048, ..RecorderOptions::default() },
        should_kill_store: true,
    });
    network.iter_mut().for_each(|network| network.add_nodes(scenario));
    if row == Row::MajorityReturns {
        scenario.control_nodes("kill", &["node3"]);
        let write = format!("write -P 1 64M {}M", args.stale_mib);
        run_qemu_io(&scenario.get_uri("node1", VOLUME), &[&write]);
    }
    // The attaching client writes the last volume.
    let volume_count = VOLUME_COUNT - usize::from(row == Row::FirstAttach);
    let endpoints = Endpoint::list_writers(&scenario.list_node_uris("node1")[..volume_count]);
    let load = scenario.start_load(&endpoints, build_options(2.0 * f64::from(args.rate)));
    scenario.wait_for_volumes("the controllers have settled", |volume| {
        volume["writer"].is_null() || volume["controller"] == "node1"
    });
    if row == Row::MajorityReturns {
        scenario.control_nodes("kill", &["node2"]);
    }
    let measure = |_| {
        // Varies the fault's phase against the nodes' timers.
        thread::sleep(Duration::from_millis(fastrand::u64(200..500)));
        load.finish_phase().unwrap();
        match &network {
            Some(network) => measure_one_way_firewall(scenario, network, &load),
            None if row == Row::MajorityReturns => measure_returning_majority(scenario, &load),
            None => measure_first_attach(scenario),
        }
    };
    let stalls = (0..args.faults).map(measure).collect();
    if row == Row::MajorityReturns {
        scenario.control_nodes("start", &["node3"]);
    }
    stop_load(load);
    scenario.verify_history("node1");
    stalls
}

/// The worst case, with readers on a member and on a host without a replica: first the opposite
/// firewall leaves only the connections that the fault then cuts.
fn measure_one_way_firewall(scenario: &Scenario, network: &Network, load: &Load) -> Duration {
    let peers = ["node2", "node3", "node4"];
    let readers = ["node2", "node4"].map(|node| {
        let endpoints = Endpoint::list_readers(&scenario.list_node_uris(node));
        scenario.start_load(&endpoints, build_options(500.0))
    });
    let mut stall = Duration::ZERO;
    for pairs in [peers.map(|peer| ("node1", peer)), peers.map(|peer| (peer, "node1"))] {
        network.drop_dialed_connections(&pairs);
        thread::sleep(FIREWALL_DURATION);
        for load in readers.iter().chain([load]) {
            stall = stall.max(assert_serving(load).longest_stall);
        }
        network.heal();
        scenario.wait_until_all_healthy();
    }
    readers.into_iter().for_each(stop_load);
    stall
}

/// From the start of the member's process until every volume has acknowledged a write.
fn measure_returning_majority(scenario: &Scenario, load: &Load) -> Duration {
    // Some outages outlast the controller, and the redial backoff reaches its cap.
    thread::sleep(Duration::from_millis(fastrand::u64(500..6500)));
    assert_eq!(load.finish_phase().unwrap().errors.len(), 0);
    let start = Instant::now();
    scenario.control_nodes("start", &["node3"]);
    let stall = measure_time_to_first_write(load, start);
    let volume = scenario.show_volume(VOLUME);
    assert!(volume["replicas"].as_array().unwrap().iter().any(|it| it["state"] == "stale"));
    scenario.control_nodes("kill", &["node3"]);
    stall
}

/// From connecting to a wiped host until it has acknowledged a write.
fn measure_first_attach(scenario: &Scenario) -> Duration {
    for action in ["kill", "wipe", "start"] {
        scenario.control_nodes(action, &["node4"]);
    }
    let endpoints = Endpoint::list_writers(&scenario.list_node_uris("node4"));
    let options = LoadOptions { read_percent: 0, ..build_options(500.0) };
    let start = Instant::now();
    let load = scenario.recorder.start_load(&endpoints[VOLUME_COUNT - 1..], options).unwrap();
    let stall = measure_time_to_first_write(&load, start);
    stop_load(load);
    let name = &scenario.volumes[VOLUME_COUNT - 1];
    wait_until("the writer has left", || scenario.show_volume(name)["writer"].is_null());
    stall
}

fn measure_time_to_first_write(load: &Load, start: Instant) -> Duration {
    let volumes = assert_serving(load).volumes;
    volumes.iter().map(|volume| volume.first_write_time.unwrap() - start).max().unwrap()
}
