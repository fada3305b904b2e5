//! The operator's commands against a cluster of real processes.

mod common;

use std::process::Command;

use common::*;
use serde_json::json;

const WRITE_PATTERN: [&str; 2] = ["write -P 7 0 3M", "write -P 9 40M 1M"];
const READ_PATTERN: [&str; 3] = ["read -P 7 0 3M", "read -P 0 3M 1M", "read -P 9 40M 1M"];
const FIRST_NODES: [&str; 3] = ["node1", "node2", "node3"];

/// Returns a cluster with the volume `vm` on [`FIRST_NODES`], holding [`WRITE_PATTERN`].
fn start_cluster_with_data(options: &[&str]) -> TestCluster {
    let cluster = TestCluster::start(options);
    cluster.create_volume("vm", "64MiB", &FIRST_NODES);
    run_qemu_io(&cluster.get_uri("node1", "vm"), &WRITE_PATTERN);
    cluster.wait_until_healthy("vm");
    cluster
}

/// Starts a client that writes to `vm` through `node` and stays connected.
fn start_writer(cluster: &TestCluster, node: &str) -> TestProcess {
    let commands = ["write 50M 4k", "sleep 600000"];
    let process = cluster
        .spawn("writer", &mut build_qemu_io_command(&cluster.get_uri(node, "vm"), &commands));
    wait_until("the client is the writer", || cluster.show_volume("vm")["writer"] == node);
    process
}

#[test]
fn create_list_and_show_report_the_documented_fields() {
    let cluster = TestCluster::start(&[]);
    cluster.run(&["volume", "create", "vm", "--size", "1G", "--nodes", "node2,node4,node5"]);
    cluster.run(&["volume", "create", "batch", "--size", "8MiB", "--count", "40"]);
    cluster.wait_until_healthy("vm");

    let volume = cluster.show_volume("vm");
    assert_eq!((&volume["name"], &volume["size_bytes"]), (&json!("vm"), &json!(1 << 30)));
    assert!(volume["epoch"].is_u64() && volume["generation"].is_u64(), "{volume}");
    assert!(volume["controller"].is_string() && volume["writer"].is_null(), "{volume}");
    assert_eq!(list_replica_nodes(&volume), ["node2", "node4", "node5"].into());
    for replica in volume["replicas"].as_array().unwrap() {
        assert_eq!((&replica["role"], &replica["state"]), (&json!("voter"), &json!("complete")));
    }
    assert_eq!(cluster.run_json(&["volume", "list"]).as_array().unwrap().len(), 41);
    assert_eq!(cluster.run_json(&["host", "list"]).as_array().unwrap().len(), 5);
    wait_until("status reports no problem", || {
        cluster.run(&["status"]).contains("Nothing needs attention")
    });
    assert_contains(&cluster.run(&["status"]), "41: 41 healthy");
    run_qemu_io(&cluster.get_uri("node1", "batch-40"), &["write -P 1 0 4k", "read -P 1 0 4k"]);
}

#[test]
fn bad_input_gets_a_clear_error_and_changes_nothing() {
    let cluster = start_cluster_with_data(&[]);
    let long_name = "n".repeat(64);
    for (arguments, expected) in [
        ("volume create ../x --size 1G", "invalid name"),
        ("volume create a@b --size 1G", "invalid name"),
        (&format!("volume create {long_name} --size 1G"), "invalid name"),
        ("volume create x --size 1024", "a number and a unit"),
        ("volume create x --size 0G", "invalid size"),
        ("volume create x --size 1000B", "multiple of 512"),
        ("volume create x --size 9T", "8 TiB"),
        ("volume create x --size 99999999999999999999999T", "invalid size"),
        ("volume create x --size 1G --nodes node1,node9,node2", "node9"),
        ("volume create x --size 1G --nodes node1,node1,node2", "different hosts"),
        ("volume create x --size 1G --nodes node1,node2,node3,node4", "at most 3"),
        ("volume create vm --size 1G", "exists"),
        ("volume show absent", "no volume"),
        ("volume uri absent", "no volume"),
        ("volume delete absent", "absent"),
        ("volume resize vm --size 1MiB", "shrink"),
        ("volume move vm --from node4", "holds no replica"),
        ("volume move vm --from node1 --to node2", "cannot move"),
        ("volume move vm --from node1 --to node9", "no host"),
        ("volume handover vm --node node9", "no host"),
        ("volume recover vm --yes", "a majority of its replicas answers"),
        ("host drain node9", "node9"),
        ("host ok-to-stop --rack absent", "no rack"),
        ("host resync-limits --concurrency 0", "concurrency"),
    ] {
        let error = cluster.run_failing(&arguments.split(' ').collect::<Vec<_>>());
        assert_contains(&error, expected);
    }
    let volumes = cluster.run_json(&["volume", "list"]);
    assert_eq!(volumes.as_array().unwrap().len(), 1);
    assert_eq!(volumes[0]["size_bytes"], 64 << 20);
    assert_eq!(list_replica_nodes(&volumes[0]), FIRST_NODES.into());
    run_qemu_io(&cluster.get_uri("node4", "vm"), &READ_PATTERN);
}

#[test]
fn each_kind_of_error_has_its_exit_code_and_a_json_form() {
    let cluster = start_cluster_with_data(&[]);
    let check_error = |arguments: &str, kind: &str, exit_code| {
        let mut command = cluster.build_command(&Vec::from_iter(arguments.split(' ')));
        let text_output = command.output().unwrap();
        assert!(text_output.stderr.starts_with(b"error: "), "{arguments}: {text_output:?}");
        let output = command.arg("--json").output().unwrap();
        let error: serde_json::Value = serde_json::from_slice(&output.stderr).unwrap();
        assert_eq!(error["kind"], kind, "{arguments}: {error}");
        assert!(!error["message"].as_str().unwrap().is_empty());
        assert_eq!([text_output.status.code(), output.status.code()], [Some(exit_code); 2]);
    };
    check_error("status --config /absent/qvol.toml", "failed", 1);
    check_error("host ok-to-stop node1 node2", "failed", 1);
    check_error("volume create x --size 1024", "invalid", 2);
    check_error("volume create x.r-0123456789abcdef --size 1G", "invalid", 2);
    check_error("volume show absent", "not_found", 4);
    check_error("volume create vm --size 1G", "refused", 5);
    check_error("volume recover vm --yes", "refused", 5);
    cluster.control_nodes("kill", &ALL_NODES);
    check_error("volume list", "unavailable", 6);
}

#[test]
fn printed_uris_and_qemu_options_open_the_volume() {
    let cluster = start_cluster_with_data(&[]);
    let attach = cluster.start_attach("a,b c&%41", &[]);
    let socket = attach.socket.to_str().unwrap();
    for options in
        [&[][..], &["--node", "node4", "--tcp", "--client-id", "guest1"], &["--socket", socket]]
    {
        let arguments = [&["volume", "uri", "vm"], options].concat();
        let uri = cluster.run(&arguments);
        assert_eq!(run_command(Command::new("nbdinfo").args(["--size", uri.trim()])), "67108864\n");

        let report = cluster.run_json(&arguments);
        let blockdev = report["qemu_arguments"][1].as_str().unwrap();
        assert_contains(blockdev, "reconnect-delay=");
        run_command(Command::new("qemu-io").args([
            "--image-opts",
            blockdev,
            "-c",
            READ_PATTERN[0],
        ]));
    }
    run_qemu_io(cluster.run(&["volume", "uri", "vm"]).trim(), &READ_PATTERN);
}

#[test]
fn resize_keeps_the_data_and_adds_zeroed_space() {
    let cluster = start_cluster_with_data(&[]);
    let _writer = start_writer(&cluster, "node4");
    let volume = cluster.run_json(&["volume", "resize", "vm", "--size", "1GiB"]);
    assert_eq!(volume["size_bytes"], 1 << 30);

    let uri = cluster.get_uri("node4", "vm");
    run_qemu_io(&uri, &READ_PATTERN);
    run_qemu_io(&uri, &["read -P 0 64M 1M", "write -P 3 1023M 1M", "read -P 3 1023M 1M"]);
}

#[test]
fn attached_volume_is_deleted_only_by_force_and_its_name_comes_back_empty() {
    let cluster = start_cluster_with_data(&[]);
    let _writer = start_writer(&cluster, "node4");
    assert_contains(&cluster.run_failing(&["volume", "delete", "vm"]), "--force");
    run_qemu_io(&cluster.get_uri("node4", "vm"), &READ_PATTERN);

    cluster.run(&["volume", "delete", "vm", "--force"]);
    assert_contains(&cluster.run_failing(&["volume", "show", "vm"]), "no volume");
    assert_eq!(cluster.run_json(&["volume", "list"]), json!([]));
    cluster.create_volume("vm", "8MiB", &[]);
    for node in ["node1", "node4"] {
        run_qemu_io(&cluster.get_uri(node, "vm"), &["read -P 0 0 8M"]);
    }
    cluster.run(&["volume", "delete", "vm"]);
}

#[test]
fn move_abort_scrub_and_limits_work_without_the_store() {
    let cluster = start_cluster_with_data(&[]);
    run_qemu_io(&cluster.get_uri("node1", "vm"), &["write -P 5 8M 24M"]);
    cluster.run_dev(&["store", "stall"]);

    // At this rate the copy would take minutes.
    cluster.run(&["host", "resync-limits", "--max-rate", "64KiB"]);
    let hosts = cluster.run_json(&["host", "resync-limits", "node4"]);
    assert_eq!(hosts[0]["resync_limits"]["max_bytes_per_second"], 64 << 10);
    let moving = cluster.run_json(&[
        "volume",
        "move",
        "vm",
        "--from",
        "node1",
        "--to",
        "node4",
        "--no-wait",
    ]);
    assert_eq!(
        (&moving["replicas"][3]["node"], &moving["replicas"][3]["role"]),
        (&json!("node4"), &json!("learner"))
    );
    let aborted = cluster.run_json(&["volume", "move", "vm", "--abort"]);
    assert_eq!(list_replica_nodes(&aborted), FIRST_NODES.into());

    cluster.run(&["host", "resync-limits", "--reset"]);
    cluster.run(&["volume", "move", "vm", "--from", "node1", "--to", "node4"]);
    let moved = cluster.run_json(&["volume", "move", "vm", "--from", "node2", "--to", "node5"]);
    assert_eq!(list_replica_nodes(&moved), ["node3", "node4", "node5"].into());
    assert!(moved["events"].as_array().unwrap().len() >= 4, "{moved}");
    assert_contains(&cluster.run(&["volume", "scrub", "vm"]), "node3, node4, node5");

    cluster.control_nodes("kill", &["node1", "node2", "node3"]);
    run_qemu_io(&cluster.get_uri("node5", "vm"), &READ_PATTERN);
}

#[test]
fn handover_lets_another_node_write() {
    let cluster = start_cluster_with_data(&[]);
    let _writer = start_writer(&cluster, "node4");
    cluster.run(&["volume", "handover", "vm"]);
    run_qemu_io(&cluster.get_uri("node5", "vm"), &["write -P 2 50M 4k", "read -P 2 50M 4k"]);
}

#[test]
fn drain_empties_a_host_until_it_is_cancelled() {
    let cluster = start_cluster_with_data(&[]);
    cluster
        .run(&["volume", "create", "more", "--size", "8MiB", "--count", "6", "--nodes", "node2"]);

    let host = cluster.run_json(&["host", "drain", "node2"]);
    assert_eq!((&host["state"], &host["replica_count"]), (&json!("draining"), &json!(0)));
    for volume in cluster.run_json(&["volume", "list"]).as_array().unwrap() {
        let nodes = list_replica_nodes(volume);
        assert!(nodes.len() == 3 && !nodes.contains("node2"), "{volume}");
    }
    run_qemu_io(&cluster.get_uri("node2", "vm"), &READ_PATTERN);
    let create = ["volume", "create", "late", "--size", "8MiB", "--nodes", "node2"];
    assert_contains(&cluster.run_failing(&create), "node2 is draining");

    cluster.run(&["host", "drain", "node2", "--cancel"]);
    cluster.create_volume("late", "8MiB", &["node2"]);

    cluster.control_nodes("kill", &["node3"]);
    assert_eq!(cluster.run_json(&["host", "drain", "node3"])["replica_count"], 0);
    cluster.wait_until_healthy("vm");
}

#[test]
fn status_and_ok_to_stop_follow_failures_with_the_store_down() {
    let cluster = start_cluster_with_data(&[]);
    // Once every replica is down, only these nodes' catalogs hold the name. They poll the store.
    for node in ["node4", "node5"] {
        wait_until(&format!("{node} lists vm"), || {
            let uri = cluster.get_uri(node, "");
            run_command(Command::new("nbdinfo").args(["--list", &uri])).contains("export=\"vm\"")
        });
    }
    cluster.run_dev(&["store", "stall"]);
    assert_contains(&cluster.run(&["host", "ok-to-stop", "node2", "node4"]), "ok to stop");
    assert_contains(&cluster.run_failing(&["host", "ok-to-stop", "node2", "node3"]), "not ok");

    // The client tries node1 first.
    cluster.control_nodes("pause", &["node1"]);
    cluster.wait_until_state("vm", "degraded");
    assert_contains(&cluster.run_failing(&["host", "ok-to-stop", "node2"]), "not ok");
    assert_contains(&cluster.run(&["status"]), "node1 is unreachable");

    cluster.control_nodes("kill", &["node2"]);
    cluster.wait_until_state("vm", "unavailable");
    let status = cluster.run(&["status"]);
    assert_contains(&status, "CRITICAL volume vm, for ");
    assert_contains(&status, "start node1 or node2");

    cluster.control_nodes("kill", &["node3"]);
    assert_eq!(cluster.show_volume("vm")["state"], "unknown");

    cluster.control_nodes("resume", &["node1"]);
    cluster.control_nodes("start", &["node2", "node3"]);
    cluster.wait_until_healthy("vm");
    wait_until("status shows the store", || {
        cluster.run(&["status"]).contains("sqlite, UNAVAILABLE")
    });
}

#[test]
fn recover_restores_three_replicas_from_one_under_a_new_name() {
    let cluster = start_cluster_with_data(&[]);
    let old_id = cluster.show_volume("vm")["id"].take();
    cluster.run_dev(&["store", "stall"]);
    cluster.control_nodes("kill", &["node1", "node2"]);
    cluster.wait_until_state("vm", "unavailable");

    let error = cluster.run_failing(&["volume", "recover", "vm", "--yes"]);
    assert_contains(&error, "--without-store");
    let error = cluster.run_failing(&["volume", "recover", "vm", "--without-store"]);
    for expected in ["replica on node3", "may be lost", "start them instead", "--yes"] {
        assert_contains(&error, expected);
    }
    assert_eq!(cluster.show_volume("vm")["id"], old_id);

    let name = &cluster.recover_volume("vm", &["--without-store"]);
    let new_id = cluster.show_volume(name)["id"].take();
    assert_eq!(*name, format!("vm.r-{}", new_id.as_str().unwrap()));
    assert_contains(&cluster.run(&["volume", "uri", name, "--format", "qemu"]), "serial=vm,");
    run_qemu_io(&cluster.get_uri("node4", name), &READ_PATTERN);
    run_qemu_io(&cluster.get_uri("node5", name), &["write -P 4 20M 1M"]);
    wait_until("the new volume has three complete replicas", || {
        let volume = cluster.show_volume(name);
        volume["state"] == "healthy" && list_replica_nodes(&volume).len() == 3
    });

    cluster.control_nodes("wipe", &["node1"]);
    cluster.control_nodes("start", &["node1"]);
    cluster.run_dev(&["store", "restore"]);
    run_qemu_io(&cluster.get_uri("node1", name), &["read -P 4 20M 1M"]);
    assert_eq!(cluster.run_json(&["volume", "resize", name, "--size", "1GiB"])["id"], new_id);
    cluster.run(&[
        "volume",
        "delete",
        "vm",
        "--id",
        old_id.as_str().unwrap(),
        "--without-majority",
    ]);
    wait_until("only the new volume is listed", || {
        cluster.run_json(&["volume", "list"]).as_array().unwrap().len() == 1
    });
}
