//! `qvol volume set` and `qvol top`, with real clients.

mod common;

use std::process::Command;

use common::*;
use serde_json::json;

fn set_limits(cluster: &TestCluster, options: &str) -> serde_json::Value {
    let arguments = Vec::from_iter(["volume", "set", "vm"].into_iter().chain(options.split(' ')));
    cluster.run_json(&arguments)["limits"].take()
}

/// Only the upper bound is tight, because a busy machine can be slower than any limit.
#[track_caller]
fn assert_limited(rate: &serde_json::Value, limit: f64) {
    assert!((limit / 4.0..=limit * 1.05).contains(&rate.as_f64().unwrap()), "{rate} for {limit}");
}

#[test]
fn limits_hold_and_are_reported_without_the_store_and_across_a_failover() {
    let cluster = TestCluster::start(&["--nodes", "3", "--store", "etcd"]);
    ["vm", "other", "idle"].into_iter().for_each(|name| cluster.create_volume(name, "64MiB", &[]));
    let attach = cluster.start_attach("attach", &[]);
    let run_bench = |options: &str| {
        let uri = attach.get_uri("vm");
        let arguments =
            ["bench", &uri, "--overwrite", "--duration", "3s", "--no-read-back"].into_iter();
        cluster.run_json(&Vec::from_iter(arguments.chain(options.split(' '))))
    };
    cluster.run_dev(&["store", "kill"]);
    set_limits(&cluster, "--iops 50 --weight 300");
    let limits = json!({"iops": 50, "bytes_per_second": 2 << 20, "weight": 300});
    assert_eq!(set_limits(&cluster, "--bandwidth 2MiB"), limits);
    assert_limited(&run_bench("--depth 8")["writes_per_second"], 50.0);

    run_qemu_io(&cluster.get_uri("node1", "other"), &["read 0 32M"]);
    let top = cluster.run_json(&["top", "--sort", "throttled"]);
    let [busiest, _] = &top["volumes"].as_array().unwrap()[..] else { panic!("{top}") };
    assert_eq!((&busiest["name"], &busiest["limits"]), (&json!("vm"), &limits));
    assert!(busiest["usage"]["total_throttled_seconds"].as_f64().unwrap() > 0.5, "{top}");
    assert!(cluster.show_volume("vm")["usage"]["write"]["total_requests"].as_u64() > Some(30));
    let controller = busiest["controller"].as_str().unwrap();
    let nodes = cluster.get_dev_status()["nodes"].take();
    let node = nodes.as_array().unwrap().iter().find(|node| node["name"] == controller).unwrap();
    let url = format!("http://{}/metrics", node["status_address"].as_str().unwrap());
    let metrics = run_command(Command::new("curl").args(["-sSf", "--noproxy", "*", &url]));
    assert_contains(&metrics, r#"qvol_volume_requests_total{volume="vm",operation="write"}"#);
    assert!(!metrics.contains(r#"volume="idle""#));

    cluster.control_nodes("kill", &[controller]);
    let report = run_bench("--depth 2 --block-size 512KiB --read-percent 50");
    assert_limited(&report["bytes_per_second"], f64::from(2 << 20));
    assert_contains(&cluster.run(&["top"]), "1 of 3 hosts did not answer");

    let limits = json!({"iops": null, "bytes_per_second": null, "weight": 100});
    assert_eq!(set_limits(&cluster, "--iops 0 --bandwidth 0 --weight 0"), limits);
}

#[test]
fn limits_survive_bad_input_and_a_recovery() {
    let cluster = TestCluster::start(&["--nodes", "3"]);
    cluster.create_volume("vm", "64MiB", &[]);
    let limits = set_limits(&cluster, "--iops 500 --bandwidth 10MiB/s");
    for (arguments, expected_error) in [
        ("vm", "required arguments"),
        ("vm --iops 9", "use at least 10,"),
        ("vm --iops 100 --bandwidth 4KiB", "use at least 1000000,"),
        ("vm --bandwidth 100", "a number and a unit"),
        ("vm --weight 10001", "use 1 to 10000"),
        ("vm --iops 100 --id 0123456789abcdef", "0123456789abcdef"),
        ("absent --iops 100", "no volume"),
    ] {
        let arguments = Vec::from_iter(["volume", "set"].into_iter().chain(arguments.split(' ')));
        assert_contains(&cluster.run_failing(&arguments), expected_error);
    }
    assert_contains(&cluster.run(&["volume", "show", "vm"]), "500 IOPS, 10.0 MiB/s, weight 100");

    cluster.wait_until_healthy("vm");
    cluster.control_nodes("kill", &["node2", "node3"]);
    cluster.wait_until_state("vm", "unavailable");
    let name = cluster.recover_volume("vm", &[]);
    assert_eq!(cluster.show_volume(&name)["limits"], limits);
}
