//! A node finds the volume that has a name, whatever leftovers and old addresses it holds.

mod common;

use std::{
    fs,
    net::{SocketAddr, TcpListener},
    process::Command,
    thread,
    time::{Duration, Instant},
};

use common::*;

const MAX_OPEN_TIME: Duration = Duration::from_secs(5);
const WRITE_OLD: &str = "write -P 1 0 4k";
const WRITE_NEW: &str = "write -P 2 0 4k";
const READ_OLD: &str = "read -P 1 0 4k";
const READ_NEW: &str = "read -P 2 0 4k";

/// Creates the volume `disk` on `nodes`, runs `write` on it, and returns its id.
#[track_caller]
fn create_disk(cluster: &TestCluster, nodes: &[&str], write: &str) -> String {
    cluster.create_volume("disk", "1MiB", nodes);
    run_qemu_io(&cluster.get_uri(nodes[0], "disk"), &[write]);
    get_disk_id(cluster)
}

fn get_disk_id(cluster: &TestCluster) -> String {
    cluster.show_volume("disk")["id"].as_str().unwrap().to_owned()
}

#[track_caller]
fn assert_read_in_time(uri: &str, read: &str) {
    let start_time = Instant::now();
    run_qemu_io(uri, &[read]);
    assert!(start_time.elapsed() < MAX_OPEN_TIME, "{uri} took {:?}", start_time.elapsed());
}

fn wait_until_cached(cluster: &TestCluster, node: &str) {
    let path = cluster.get_cache_directory(node);
    wait_until("the node has saved a catalog that lists the volume", || {
        let entries = fs::read_dir(&path).unwrap().flatten();
        let mut caches = entries.filter(|it| it.file_name().to_string_lossy().contains("catalog"));
        caches
            .any(|it| fs::read(it.path()).is_ok_and(|bytes| bytes.windows(4).any(|w| w == b"disk")))
    });
}

#[test]
fn leftover_of_a_deleted_volume_does_not_hide_its_successor() {
    let cluster = TestCluster::start(&["--store", "etcd"]);
    create_disk(&cluster, &["node1", "node2", "node3"], WRITE_OLD);
    wait_until_cached(&cluster, "node3");
    cluster.control_nodes("kill", &["node3"]);
    wait_until("the delete succeeds", || {
        cluster.build_command(&["volume", "delete", "disk"]).output().unwrap().status.success()
    });
    create_disk(&cluster, &["node4", "node5", "node2"], WRITE_NEW);
    cluster.run_dev(&["store", "kill"]);
    cluster.control_nodes("kill", &["node1", "node2"]);
    cluster.control_nodes("start", &["node3"]);
    assert_read_in_time(&cluster.get_uri("node3", "disk"), READ_NEW);
    assert_eq!(cluster.show_volume("disk")["state"], "degraded");
    assert!(cluster.find_problem("leftover_volume").is_some());
    assert_eq!(cluster.find_problem("name_conflict"), None);
}

#[test]
fn members_on_new_ports_are_found_without_the_store() {
    let cluster = TestCluster::start(&["--store", "etcd", "--nodes", "7"]);
    let members = ["node4", "node5", "node6"];
    create_disk(&cluster, &members, WRITE_NEW);
    let attach = cluster.start_attach("attach", &[]);
    let uris = [cluster.get_uri("node7", "disk"), attach.get_uri("disk")];
    uris.iter().for_each(|uri| assert_read_in_time(uri, READ_NEW));
    cluster.run_dev(&["store", "kill"]);
    // Each round would find the members by chance only after 2 s or more.
    for _ in 0..3 {
        cluster.control_nodes("kill", &members);
        let mut config = fs::read_to_string(cluster.get_config_path()).unwrap();
        let listeners = members.map(|node| {
            let old: SocketAddr = cluster.get_node(node).peer_address.parse().unwrap();
            let listener = TcpListener::bind((old.ip(), 0)).unwrap();
            config = config.replace(&old.to_string(), &listener.local_addr().unwrap().to_string());
            listener
        });
        drop(listeners);
        fs::write(cluster.get_config_path(), config).unwrap();
        cluster.control_nodes("start", &members);
        run_qemu_io(&cluster.get_uri("node4", "disk"), &[READ_NEW]);
        for uri in &uris {
            let start_time = Instant::now();
            run_qemu_io(uri, &[READ_NEW]);
            let duration = start_time.elapsed();
            assert!(duration < Duration::from_secs(2), "{uri} took {duration:?}");
        }
    }
}

#[test]
fn name_of_a_wiped_volume_opens_its_successor() {
    let cluster = TestCluster::start(&[]);
    let members = ["node2", "node3", "node4"];
    create_disk(&cluster, &members, WRITE_OLD);
    let uri = cluster.get_uri("node5", "disk");
    run_qemu_io(&uri, &[READ_OLD]);
    for action in ["kill", "wipe", "start"] {
        cluster.control_nodes(action, &members);
    }
    cluster.run(&["volume", "delete", "disk", "--force"]);
    create_disk(&cluster, &members, WRITE_NEW);
    assert_read_in_time(&uri, READ_NEW);
}

#[test]
fn restored_store_does_not_return_a_name_to_retired_hosts() {
    let cluster = TestCluster::start(&["--store", "etcd", "--nodes", "7"]);
    let retired = ["node5", "node6", "node7"];
    create_disk(&cluster, &retired, WRITE_OLD);
    let [store, backup] = ["store", "backup"].map(|name| cluster.get_directory().join(name));
    cluster.run_dev(&["store", "kill"]);
    run_command(Command::new("cp").arg("-a").arg(&store).arg(&backup));
    cluster.run_dev(&["store", "restore"]);
    cluster.run(&["volume", "delete", "disk"]);
    cluster.control_nodes("kill", &retired);
    create_disk(&cluster, &["node1", "node2", "node3"], WRITE_NEW);

    cluster.run_dev(&["store", "kill"]);
    fs::remove_dir_all(&store).unwrap();
    fs::rename(&backup, &store).unwrap();
    cluster.run_dev(&["store", "restore"]);
    // The retired hosts block this create, which reports that only after the repair.
    let mut create = cluster.build_command(&["volume", "create", "other", "--size", "1MiB"]);
    let mut create = cluster.spawn("create", &mut create);
    wait_until("the store is repaired, and status names the blocking hosts", || {
        let output = cluster.build_command(&["status", "--intents"]).output().unwrap();
        let status = String::from_utf8_lossy(&output.stdout);
        let error = status.lines().find(|line| line.contains("`qvol host remove`"));
        error.is_some_and(|error| retired.iter().all(|node| error.contains(node)))
    });
    thread::sleep(Duration::from_secs(2));
    for node in ["node1", "node4"] {
        assert_read_in_time(&cluster.get_uri(node, "disk"), READ_NEW);
    }
    assert_eq!(cluster.find_problem("name_conflict"), None);

    cluster.run(&["host", "remove", "node5"]);
    thread::sleep(Duration::from_secs(2));
    assert!(create.is_running(), "two silent hosts did not block the create");
    cluster.run(&["host", "remove", "node6"]);
    create.wait_for_success();
    assert_read_in_time(&cluster.get_uri("node4", "disk"), READ_NEW);
}

#[test]
fn uncommitted_deletion_does_not_block_a_handshake() {
    let cluster = TestCluster::start(&[]);
    create_disk(&cluster, &["node1", "node2", "node3"], WRITE_OLD);
    wait_until("the controller is on node1", || {
        run_qemu_io(&cluster.get_uri("node1", "disk"), &[WRITE_OLD]);
        cluster.show_volume("disk")["controller"] == "node1"
    });
    // The volume is unused once its last frontend has said so.
    wait_until("no frontend has the volume", || {
        cluster.show_volume("disk")["frontends"].as_array().unwrap().is_empty()
    });
    cluster.control_nodes("pause", &["node2", "node3"]);
    let delete = cluster.spawn("delete", &mut cluster.build_command(&["volume", "delete", "disk"]));
    thread::sleep(Duration::from_secs(3));
    cluster.control_nodes("kill", &["node2", "node3"]);
    let uri = cluster.get_uri("node4", "disk");
    let mut reader = cluster.spawn("reader", &mut build_qemu_io_command(&uri, &[READ_OLD]));
    thread::sleep(Duration::from_secs(2));
    drop(delete);
    cluster.control_nodes("kill", &["node1"]);
    cluster.control_nodes("start", &["node2", "node3"]);
    reader.wait_for_success();
    assert_read_in_time(&uri, READ_OLD);
}

#[test]
fn old_majority_that_returns_after_a_recovery_serves_beside_the_new_volume() {
    let cluster = TestCluster::start(&["--store", "etcd", "--nodes", "6"]);
    let old_id = create_disk(&cluster, &["node4", "node5", "node6"], WRITE_OLD);
    cluster.wait_until_healthy("disk");
    cluster.control_nodes("kill", &["node5", "node6"]);
    cluster.wait_until_state("disk", "unavailable");
    let name = cluster.recover_volume("disk", &[]);
    run_qemu_io(&cluster.get_uri("node1", &name), &[READ_OLD, WRITE_NEW]);

    cluster.control_nodes("start", &["node5"]);
    assert_read_in_time(&cluster.get_uri("node5", &name), READ_NEW);
    wait_until("status prints the command that deletes the old volume", || {
        let problem = cluster.find_problem("volume_unavailable");
        problem.is_some_and(|it| it["action"].as_str().unwrap().contains(&format!("--id {old_id}")))
    });

    // The cached catalog of node6 knows only the old volume.
    cluster.run_dev(&["store", "kill"]);
    cluster.control_nodes("start", &["node6"]);
    for node in ["node1", "node4", "node6"] {
        assert_read_in_time(&cluster.get_uri(node, "disk"), READ_OLD);
        assert_read_in_time(&cluster.get_uri(node, &name), READ_NEW);
    }
    assert_eq!(cluster.find_problem("name_conflict"), None);
}

#[test]
fn abandoned_volume_keeps_its_name_until_its_majority_deletes_it() {
    let cluster = TestCluster::start(&["--store", "etcd", "--nodes", "6"]);
    let lost = ["node4", "node5", "node6"];
    let old_id = create_disk(&cluster, &lost, WRITE_OLD);
    wait_until_cached(&cluster, "node1");
    cluster.control_nodes("kill", &lost);
    cluster.run(&["volume", "delete", "disk", "--id", &old_id, "--without-majority"]);
    wait_until("the volume is hidden", || {
        cluster.run_json(&["volume", "list"]) == serde_json::json!([])
    });
    let error = cluster.run_failing(&["volume", "create", "disk", "--size", "1MiB"]);
    assert_contains(&error, "reserved");

    cluster.control_nodes("start", &lost);
    run_qemu_io(&cluster.get_uri("node6", "disk"), &[READ_OLD]);
    let delete = ["volume", "delete", "disk", "--id", &old_id];
    // A node that has just started reports from its old cache until it has read the store.
    wait_until("status prints the command that deletes it", || {
        let command = format!("`qvol {}`", delete.join(" "));
        let problem = cluster.find_problem("leftover_volume");
        problem.is_some_and(|it| it["action"].as_str().unwrap().contains(&command))
    });
    cluster.run(&delete);
    create_disk(&cluster, &["node1", "node2", "node3"], WRITE_NEW);
    assert_read_in_time(&cluster.get_uri("node6", "disk"), READ_NEW);
}
