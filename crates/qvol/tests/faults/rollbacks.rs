//! A replica forgets an acknowledged write, and the only other holder is late by seconds.

use std::{
    fs::{self, File},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    process::Command,
    thread,
    time::{Duration, Instant},
};

use rustix::process::{Pid, Signal, kill_process};

use crate::{
    common::*,
    raw_client::{RawClient, Transport},
    scenario::{REPLICA_NODES, VOLUME},
};

const OLD_VALUE: u8 = 0x5a;
const NEW_VALUE: u8 = 0xa7;
/// Far longer than any wait for a voter or a witness.
const PAUSE_DURATION: Duration = Duration::from_secs(3);

/// Returns a cluster whose volume has `OLD_VALUE` in its first block, on all replicas.
fn start_cluster(node_count: &str) -> TestCluster {
    let cluster = TestCluster::start(&["--nodes", node_count, "--set", "wal_size=2MiB"]);
    cluster.create_volume(VOLUME, "16MiB", &REPLICA_NODES);
    write_block(&cluster, "node1", 0, OLD_VALUE);
    cluster.wait_until_healthy(VOLUME);
    cluster
}

#[track_caller]
fn write_block(cluster: &TestCluster, node: &str, offset: u64, value: u8) {
    run_qemu_io(&cluster.get_uri(node, VOLUME), &[&format!("write -P {value} {offset} 4k")]);
}

/// Starts a reader that succeeds only if the block at `offset` holds `expected`.
fn start_reader(cluster: &TestCluster, node: &str, offset: u64, expected: u8) -> TestProcess {
    let read = format!("read -P {expected} {offset} 4k");
    cluster.spawn("reader", &mut build_qemu_io_command(&cluster.get_uri(node, VOLUME), &[&read]))
}

/// Asserts that a read through `node` blocks while node2 is paused, and then returns `NEW_VALUE`.
#[track_caller]
fn assert_read_waits_for_node2(cluster: &TestCluster, node: &str) {
    let mut reader = start_reader(cluster, node, 0, NEW_VALUE);
    thread::sleep(PAUSE_DURATION);
    assert!(reader.is_running(), "the read did not wait:\n{}", reader.read_log());
    cluster.control_nodes("resume", &["node2"]);
    reader.wait_for_success();
    cluster.wait_until_healthy(VOLUME);
    for node in REPLICA_NODES {
        start_reader(cluster, node, 0, NEW_VALUE).wait_for_success();
    }
}

/// Files that `to` already has keep their inodes, as after the rollback of a block-level snapshot.
fn copy_files(from: &Path, to: &Path) {
    run_command(Command::new("cp").args(["-aT", "--sparse=always"]).arg(from).arg(to));
}

struct Backup {
    node: NodeInfo,
    directory: PathBuf,
}

impl Backup {
    fn create(cluster: &TestCluster, name: &str) -> Self {
        let node = cluster.get_node(name);
        let directory = cluster.get_directory().join(format!("backup-{name}"));
        cluster.control_nodes("stop", &[name]);
        copy_files(&node.data_dir, &directory);
        cluster.control_nodes("start", &[name]);
        Self { node, directory }
    }

    fn restore(&self, cluster: &TestCluster) {
        cluster.control_nodes("kill", &[&self.node.name]);
        copy_files(&self.directory, &self.node.data_dir);
    }
}

fn list_problem_kinds(cluster: &TestCluster) -> Vec<String> {
    let status = cluster.run_json(&["status"]);
    let problems = status["problems"].as_array().unwrap();
    problems.iter().map(|problem| problem["kind"].as_str().unwrap().to_owned()).collect()
}

fn find_new_value(bytes: &[u8]) -> Option<usize> {
    bytes.windows(64).position(|window| window == [NEW_VALUE; 64])
}

/// `choose_offset` gets the WAL up to the write's data, and returns the byte to damage.
fn run_damaged_last_batch(choose_offset: fn(&[u8]) -> usize) {
    let cluster = start_cluster("3");
    let old_marker = fs::read(cluster.find_marker_path("node1")).unwrap();
    let node = cluster.get_node("node1");
    let mut client = RawClient::open(&node, Transport::Unix, VOLUME);
    client.write_block(4096, OLD_VALUE);
    wait_until("node1 is the controller", || cluster.show_volume(VOLUME)["controller"] == "node1");
    // As when the third copy is still deferred.
    cluster.control_nodes("kill", &["node3"]);
    client.write_block(0, NEW_VALUE);
    kill_process(Pid::from_raw(node.pid.unwrap()).unwrap(), Signal::KILL).unwrap();
    cluster.control_nodes("pause", &["node2"]);
    cluster.control_nodes("kill", &["node1"]);

    let path = node.get_storage_path("wal");
    let wal = fs::read(&path).unwrap();
    let offset = choose_offset(&wal[..find_new_value(&wal).unwrap()]);
    let file = File::options().write(true).open(path).unwrap();
    file.write_all_at(&[!wal[offset]], offset as u64).unwrap();
    // The WAL alone must show the damage.
    restore_marker(&cluster, &old_marker);
    cluster.control_nodes("start", &["node1", "node3"]);
    assert_read_waits_for_node2(&cluster, "node1");
}

/// Rolls back the markers of the stopped node1, as the revert of its machine does.
fn restore_marker(cluster: &TestCluster, content: &[u8]) {
    cluster.remove_runtime_marker("node1");
    fs::write(cluster.find_marker_path("node1"), content).unwrap();
}

#[test]
fn write_survives_damage_to_its_data_in_the_last_wal_batch() {
    // The first match can be a byte before the data that happens to equal `NEW_VALUE`.
    run_damaged_last_batch(|wal| wal.len() + 32);
}

#[test]
fn write_survives_damage_to_its_metadata_in_the_last_wal_batch() {
    run_damaged_last_batch(|wal| wal.windows(4).rposition(|magic| magic == b"qvol").unwrap());
}

/// Leaves `NEW_VALUE` on the paused node2 alone, with node1 rolled back, and node3 stale.
fn roll_back_holder(cluster: &TestCluster) {
    // First, so that node3 witnesses no state of node1 that the backup lacks.
    cluster.control_nodes("kill", &["node3"]);
    let backup = Backup::create(cluster, "node1");
    write_block(cluster, "node2", 0, NEW_VALUE);
    cluster.control_nodes("pause", &["node2"]);
    backup.restore(cluster);
}

#[test]
fn restored_replica_waits_for_a_paused_holder() {
    let cluster = start_cluster("3");
    roll_back_holder(&cluster);
    cluster.control_nodes("start", &["node1", "node3"]);
    assert_read_waits_for_node2(&cluster, "node3");
}

#[test]
fn rollback_that_is_found_late_keeps_the_volume_serving_and_every_copy() {
    let cluster = start_cluster("3");
    let old_marker = fs::read(cluster.find_marker_path("node1")).unwrap();
    roll_back_holder(&cluster);
    restore_marker(&cluster, &old_marker);
    cluster.control_nodes("start", &["node1", "node3"]);
    write_block(&cluster, "node3", 4096, OLD_VALUE);

    cluster.control_nodes("resume", &["node2"]);
    wait_until("status reports the divergence", || {
        let kinds = list_problem_kinds(&cluster);
        ["replica_diverged", "state_lost"].iter().all(|kind| kinds.contains(&kind.to_string()))
    });
    cluster.wait_until_healthy(VOLUME);
    for node in REPLICA_NODES {
        start_reader(&cluster, node, 4096, OLD_VALUE).wait_for_success();
    }
    cluster.control_nodes("stop", &["node2"]);
    cluster.control_nodes("start", &["node2"]);
    cluster.wait_until_healthy(VOLUME);
    assert!(list_problem_kinds(&cluster).contains(&"replica_diverged".to_owned()));
    assert!(has_new_value_on_node2(&cluster));
}

fn has_new_value_on_node2(cluster: &TestCluster) -> bool {
    let path = cluster.get_node("node2").get_storage_path("data-0");
    find_new_value(&fs::read(path).unwrap()).is_some()
}

#[test]
fn diverged_replica_is_kept_although_its_map_is_damaged() {
    let cluster = start_cluster("3");
    let old_marker = fs::read(cluster.find_marker_path("node1")).unwrap();
    cluster.control_nodes("kill", &["node3"]);
    let backup = Backup::create(&cluster, "node1");
    write_block(&cluster, "node2", 0, NEW_VALUE);
    wait_until("node2 has written the block back", || has_new_value_on_node2(&cluster));
    // The checkpoint follows the blocks, and a stop does not wait for it.
    std::thread::sleep(std::time::Duration::from_secs(2));
    cluster.control_nodes("stop", &["node2"]);
    damage_map_pages(&cluster.get_node("node2").get_storage_path("data-0"), |_| true);
    backup.restore(&cluster);
    restore_marker(&cluster, &old_marker);
    cluster.control_nodes("start", &["node1", "node3"]);
    write_block(&cluster, "node3", 4096, OLD_VALUE);

    cluster.control_nodes("start", &["node2"]);
    cluster.wait_until_healthy(VOLUME);
    cluster.control_nodes("stop", &["node2"]);
    cluster.control_nodes("start", &["node2"]);
    wait_until("status reports the divergence", || {
        list_problem_kinds(&cluster).contains(&"replica_diverged".to_owned())
    });
    assert!(has_new_value_on_node2(&cluster));
}

#[test]
fn restored_former_replicas_form_no_second_group() {
    let cluster = start_cluster("5");
    let backups = ["node2", "node3"].map(|node| Backup::create(&cluster, node));
    cluster.wait_until_healthy(VOLUME);
    for (from, to) in [("node2", "node4"), ("node3", "node5")] {
        cluster.run(&["volume", "move", VOLUME, "--from", from, "--to", to]);
        wait_until("the move ends", || {
            let volume = cluster.show_volume(VOLUME);
            volume["state"] == "healthy" && !list_replica_nodes(&volume).contains(from)
        });
    }
    write_block(&cluster, "node1", 0, NEW_VALUE);
    cluster.control_nodes("kill", &["node1"]);
    // They must not be the ones to notice.
    cluster.control_nodes("pause", &["node4", "node5"]);
    backups.iter().for_each(|backup| backup.restore(&cluster));
    cluster.control_nodes("start", &["node2", "node3"]);

    let commands = [&format!("read -P {NEW_VALUE} 0 4k"), "write -P 1 4k 4k"];
    let uri = cluster.get_uri("node2", VOLUME);
    let mut client = cluster.spawn("client", &mut build_qemu_io_command(&uri, &commands));
    thread::sleep(PAUSE_DURATION);
    assert!(client.is_running(), "the old group served:\n{}", client.read_log());
    cluster.control_nodes("resume", &["node4", "node5"]);
    client.wait_for_success();
    start_reader(&cluster, "node4", 4096, 1).wait_for_success();
}

#[test]
fn crash_of_all_hosts_causes_no_doubt_while_one_stays_off() {
    let cluster = start_cluster("3");
    for (absent, present) in [("node1", ["node2", "node3"]), ("node3", ["node1", "node2"])] {
        let mut client = RawClient::open(&cluster.get_node(present[0]), Transport::Unix, VOLUME);
        client.write_block(0, NEW_VALUE);
        cluster.control_nodes("kill", &REPLICA_NODES);
        cluster.control_nodes("start", &present);
        let start_time = Instant::now();
        let mut client = RawClient::open(&cluster.get_node(present[0]), Transport::Unix, VOLUME);
        assert_eq!(client.read_block(0), NEW_VALUE);
        client.write_block(0, OLD_VALUE);
        assert!(start_time.elapsed() < Duration::from_secs(5), "{:?}", start_time.elapsed());
        drop(client);
        cluster.control_nodes("start", &[absent]);
        cluster.wait_until_healthy(VOLUME);
    }
    for node in cluster.list_nodes() {
        assert!(!node.read_log().contains("stops voting"), "{}", node.read_log());
    }
}
