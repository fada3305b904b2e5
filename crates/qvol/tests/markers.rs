//! What a node concludes at start from its data directory and its marker, without any peer.

mod common;

use std::{
    fs,
    os::unix::fs::symlink,
    path::Path,
    process::Command,
    time::{Duration, Instant},
};

use bytes::Bytes;
use common::*;
use qvol_core::{RecordKey, Storage};
use qvol_storage::{EngineOptions, FileDisk, FileDiskOptions, MappedEngine};
use rustix::fs::{CWD, RenameFlags, renameat_with};

const NODES: [&str; 3] = ["node1", "node2", "node3"];
const VOLUME: &str = "vm";

fn start_cluster() -> TestCluster {
    let cluster = TestCluster::start(&["--nodes", "3", "--set", "wal_size=2MiB"]);
    cluster.create_volume(VOLUME, "16MiB", &NODES);
    run_qemu_io(&cluster.get_uri("node1", VOLUME), &["write -P 1 0 64k"]);
    cluster.wait_until_healthy(VOLUME);
    cluster
}

/// Files that `to` already has keep their inodes, as after the rollback of a block-level snapshot.
fn copy_files(from: &Path, to: &Path) {
    run_command(Command::new("cp").args(["-aT", "--sparse=always"]).arg(from).arg(to));
}

fn replace_with_copy(directory: &Path) {
    let original = directory.with_extension("original");
    fs::rename(directory, &original).unwrap();
    copy_files(&original, directory);
}

fn list_problem_kinds(cluster: &TestCluster) -> Vec<String> {
    let status = cluster.run_json(&["status"]);
    let problems = status["problems"].as_array().unwrap();
    problems.iter().map(|problem| problem["kind"].as_str().unwrap().to_owned()).collect()
}

fn list_lost_nodes(cluster: &TestCluster) -> Vec<String> {
    let volume = cluster.show_volume(VOLUME);
    let lost = volume["replicas"].as_array().unwrap().iter().filter(|one| one["fault"] == "lost");
    let mut nodes = Vec::from_iter(lost.map(|one| one["node"].as_str().unwrap().to_owned()));
    nodes.sort();
    nodes
}

#[track_caller]
fn assert_serves_without_doubt(cluster: &TestCluster) {
    run_qemu_io(&cluster.get_uri("node2", VOLUME), &["read -P 1 0 64k", "write -P 2 1M 4k"]);
    cluster.wait_until_healthy(VOLUME);
    for node in cluster.list_nodes() {
        assert!(!node.read_log().contains("stops voting"), "{}", node.read_log());
    }
}

#[test]
fn snapshot_of_a_running_node_is_noticed_alone_and_cannot_be_declared_exact() {
    let cluster = start_cluster();
    let (directory, backup) =
        (cluster.get_node("node1").data_dir, cluster.get_directory().join("backup"));
    cluster.control_nodes("pause", &["node1"]);
    copy_files(&directory, &backup);
    cluster.control_nodes("resume", &["node1"]);
    run_qemu_io(&cluster.get_uri("node1", VOLUME), &["write -P 3 0 64k"]);
    cluster.wait_until_healthy(VOLUME);
    cluster.control_nodes("stop", &NODES);

    copy_files(&backup, &directory);
    // The doubt must outlive the marker that caused it.
    for _ in 0..2 {
        cluster.control_nodes("start", &["node1"]);
        assert_eq!(list_lost_nodes(&cluster), ["node1"]);
        assert_contains(&cluster.run_failing(&["host", "declare-exact", "node1"]), "cannot");
        cluster.control_nodes("kill", &["node1"]);
    }
    cluster.control_nodes("start", &NODES);
    run_qemu_io(&cluster.get_uri("node1", VOLUME), &["read -P 3 0 64k"]);
    cluster.wait_until_healthy(VOLUME);
}

#[test]
fn backup_from_a_clean_stop_is_noticed_after_a_later_write() {
    let cluster = start_cluster();
    let (directory, backup) =
        (cluster.get_node("node1").data_dir, cluster.get_directory().join("backup"));
    cluster.control_nodes("stop", &["node1"]);
    copy_files(&directory, &backup);
    cluster.control_nodes("start", &["node1"]);
    cluster.control_nodes("kill", &["node3"]);
    run_qemu_io(&cluster.get_uri("node1", VOLUME), &["write -P 3 0 4k"]);
    cluster.control_nodes("kill", &NODES);

    copy_files(&backup, &directory);
    cluster.remove_runtime_marker("node1");
    cluster.control_nodes("start", &["node1"]);
    assert_eq!(list_lost_nodes(&cluster), ["node1"]);
}

#[test]
fn backup_from_before_a_start_without_a_vote_keeps_voting() {
    let cluster = start_cluster();
    let (directory, backup) =
        (cluster.get_node("node1").data_dir, cluster.get_directory().join("backup"));
    cluster.control_nodes("stop", &NODES);
    copy_files(&directory, &backup);
    cluster.control_nodes("start", &["node1"]);
    cluster.control_nodes("kill", &["node1"]);

    copy_files(&backup, &directory);
    cluster.control_nodes("start", &NODES);
    assert_serves_without_doubt(&cluster);
}

#[test]
fn runtime_marker_returns_after_its_removal_and_shows_a_restore_of_both_directories() {
    let cluster = start_cluster();
    let directory = cluster.get_node("node1").data_dir;
    let (marker_path, backup) =
        (cluster.find_marker_path("node1"), cluster.get_directory().join("backup"));
    cluster.control_nodes("pause", &["node1"]);
    copy_files(&directory, &backup);
    let old_marker = fs::read(&marker_path).unwrap();
    cluster.remove_runtime_marker("node1");
    cluster.control_nodes("resume", &["node1"]);
    cluster.control_nodes("kill", &["node3"]);
    run_qemu_io(&cluster.get_uri("node1", VOLUME), &["write -P 3 0 4k", "sleep 500"]);
    cluster.control_nodes("kill", &NODES);

    copy_files(&backup, &directory);
    fs::write(marker_path, old_marker).unwrap();
    cluster.control_nodes("start", &["node1"]);
    assert_contains(&cluster.get_node("node1").read_log(), "lacks writes that its marker saw");
}

/// A state directory that was restored too, or has been read-only since, has such a marker.
#[test]
fn clean_stop_of_an_earlier_start_does_not_make_a_backup_exact() {
    let cluster = start_cluster();
    let directory = cluster.get_node("node1").data_dir;
    let [state, old_state, backup] =
        ["state/node1", "old-state", "backup"].map(|name| cluster.get_directory().join(name));
    cluster.control_nodes("stop", &["node1"]);
    copy_files(&state, &old_state);
    cluster.control_nodes("start", &["node1"]);
    cluster.wait_until_healthy(VOLUME);
    cluster.control_nodes("pause", &["node1"]);
    copy_files(&directory, &backup);
    cluster.control_nodes("resume", &["node1"]);
    run_qemu_io(&cluster.get_uri("node1", VOLUME), &["write -P 3 0 64k"]);
    cluster.control_nodes("kill", &NODES);

    fs::remove_dir_all(&directory).unwrap();
    fs::rename(&backup, &directory).unwrap();
    copy_files(&old_state, &state);
    cluster.remove_runtime_marker("node1");
    cluster.control_nodes("start", &["node1"]);
    assert_eq!(list_lost_nodes(&cluster), ["node1"]);
}

#[test]
fn directories_moved_after_a_clean_stop_keep_voting() {
    let cluster = start_cluster();
    cluster.control_nodes("stop", &NODES);
    cluster.list_nodes().iter().for_each(|node| replace_with_copy(&node.data_dir));
    cluster.control_nodes("start", &NODES);
    assert_serves_without_doubt(&cluster);

    cluster.control_nodes("kill", &NODES);
    cluster.control_nodes("start", &NODES);
    assert_serves_without_doubt(&cluster);
}

#[test]
fn directories_copied_after_a_crash_wait_until_they_are_declared_exact() {
    let cluster = start_cluster();
    cluster.control_nodes("kill", &NODES);
    cluster.list_nodes()[..2].iter().for_each(|node| replace_with_copy(&node.data_dir));
    cluster.control_nodes("start", &NODES);
    let mut reader = cluster.spawn(
        "reader",
        &mut build_qemu_io_command(&cluster.get_uri("node3", VOLUME), &["read -P 1 0 64k"]),
    );
    std::thread::sleep(Duration::from_secs(3));
    assert!(reader.is_running(), "{}", reader.read_log());
    assert_eq!(list_lost_nodes(&cluster), ["node1", "node2"]);
    assert!(list_problem_kinds(&cluster).contains(&"disk_copied".to_owned()));
    assert_contains(&cluster.run(&["status"]), "qvol host declare-exact node1");

    cluster.run(&["host", "declare-exact", "node1"]);
    run_qemu_io(&cluster.get_uri("node3", VOLUME), &["read -P 1 0 64k"]);
    wait_until("node2's replica is replaced", || list_problem_kinds(&cluster).is_empty());
}

/// Exchanges the data directory of the stopped node1 with `other`, and starts that node.
fn start_on_other_directory(cluster: &TestCluster, other: &Path) {
    let directory = cluster.get_node("node1").data_dir;
    renameat_with(CWD, directory, CWD, other, RenameFlags::EXCHANGE).unwrap();
    cluster.control_nodes("start", &["node1"]);
}

#[test]
fn start_on_a_copy_disqualifies_the_original_only_if_the_copy_is_declared_exact() {
    let cluster = start_cluster();
    let directory = cluster.get_node("node1").data_dir;
    let [old_copy, crash_copy] = ["old", "crash"].map(|name| cluster.get_directory().join(name));
    cluster.control_nodes("stop", &["node1"]);
    copy_files(&directory, &old_copy);
    cluster.control_nodes("start", &["node1"]);
    cluster.wait_until_healthy(VOLUME);
    // node3 is a witness of every start, and no majority replaces a replica.
    cluster.control_nodes("kill", &["node1", "node2"]);
    copy_files(&directory, &crash_copy);
    for copy in [&crash_copy, &old_copy] {
        start_on_other_directory(&cluster, copy);
        assert_eq!(list_lost_nodes(&cluster), ["node1"]);
        cluster.control_nodes("stop", &["node1"]);
        start_on_other_directory(&cluster, copy);
        assert_eq!(list_lost_nodes(&cluster), [""; 0]);
        run_qemu_io(&cluster.get_uri("node3", VOLUME), &["read -P 1 0 64k"]);
        cluster.control_nodes("kill", &["node1"]);
    }

    copy_files(&directory, &crash_copy);
    start_on_other_directory(&cluster, &crash_copy);
    cluster.run(&["host", "declare-exact", "node1"]);
    cluster.control_nodes("kill", &["node1", "node3"]);
    start_on_other_directory(&cluster, &crash_copy);
    assert_eq!(list_lost_nodes(&cluster), ["node1"]);
}

#[test]
fn original_is_not_listed_as_lost_after_the_controller_has_seen_a_copy() {
    let cluster = start_cluster();
    let crash_copy = cluster.get_directory().join("crash");
    cluster.control_nodes("kill", &["node1"]);
    copy_files(&cluster.get_node("node1").data_dir, &crash_copy);
    run_qemu_io(&cluster.get_uri("node3", VOLUME), &["read -P 1 0 64k"]);
    // The controller stays, and cannot commit the copy's replacement without a majority.
    let is_node2_controller = cluster.show_volume(VOLUME)["controller"] == "node2";
    cluster.control_nodes("kill", &[if is_node2_controller { "node3" } else { "node2" }]);
    start_on_other_directory(&cluster, &crash_copy);
    std::thread::sleep(Duration::from_millis(600));
    cluster.control_nodes("stop", &["node1"]);
    start_on_other_directory(&cluster, &crash_copy);
    assert_eq!(list_lost_nodes(&cluster), [""; 0]);
}

/// Starts `node` without waiting for its disk. Only that process sees the effect of `mount_command`.
fn spawn_with_mount(cluster: &TestCluster, node: &str, mount_command: &str) -> TestProcess {
    let mut node_command = cluster.build_command(&["node", "--credentials"]);
    node_command.arg(cluster.get_node(node).credentials_dir);
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--mount", "sh", "-c"]);
    command.args([&format!("{mount_command} && exec \"$@\""), "sh"]);
    command.arg(node_command.get_program()).args(node_command.get_args());
    command.envs(node_command.get_envs().filter_map(|(name, value)| Some((name, value?))));
    cluster.spawn(node, &mut command)
}

#[test]
fn missing_marker_causes_doubt_until_the_directory_is_declared_exact() {
    let cluster = start_cluster();
    assert_contains(&cluster.run(&["status"]), "3 with `state_directory` on the data disk");
    cluster.control_nodes("stop", &NODES);
    fs::remove_file(cluster.find_marker_path("node1")).unwrap();
    fs::write(cluster.find_marker_path("node2"), "damaged").unwrap();
    cluster.control_nodes("start", &NODES);
    assert_eq!(list_lost_nodes(&cluster), ["node1", "node2"]);

    cluster.run(&["host", "declare-exact", "node1"]);
    run_qemu_io(&cluster.get_uri("node3", VOLUME), &["read -P 1 0 64k"]);
}

#[test]
fn unreadable_marker_or_cluster_id_keeps_the_disk_closed_until_it_is_read() {
    let cluster = start_cluster();
    cluster.control_nodes("kill", &["node1"]);
    let node = cluster.get_node("node1");
    for path in [cluster.find_marker_path("node1"), node.data_dir.join("cluster-id")] {
        let saved_path = cluster.get_directory().join("saved");
        fs::rename(&path, &saved_path).unwrap();
        // A read at offset 0 fails with EIO.
        symlink("/proc/self/mem", &path).unwrap();
        let mut command = cluster.build_command(&["node", "--credentials"]);
        let log_name = path.file_name().unwrap().to_str().unwrap();
        let process = cluster.spawn(log_name, command.arg(&node.credentials_dir));
        wait_until("the read fails", || process.read_log().contains("cannot open a disk"));
        assert!(path.is_symlink());

        fs::rename(&saved_path, &path).unwrap();
        wait_until("the disk opens", || process.read_log().contains("the node is ready"));
        assert!(!process.read_log().contains("stops voting"), "{}", process.read_log());
    }
}

#[test]
fn node_acknowledges_nothing_while_its_marker_is_unwritable() {
    let cluster = start_cluster();
    cluster.control_nodes("stop", &["node1", "node3"]);
    let directory = cluster.get_directory().join("state/node1");
    let mount_command = format!("mount --bind -o ro {0} {0}", directory.display());
    let process = spawn_with_mount(&cluster, "node1", &mount_command);
    wait_until("node1 reports its marker", || {
        list_problem_kinds(&cluster).contains(&"marker_unwritable".to_owned())
    });
    let mut writer = cluster.spawn(
        "writer",
        &mut build_qemu_io_command(&cluster.get_uri("node2", VOLUME), &["write -P 2 1M 4k"]),
    );
    std::thread::sleep(Duration::from_secs(3));
    assert!(writer.is_running(), "{}", writer.read_log());

    drop(process);
    cluster.control_nodes("start", &["node1", "node3"]);
    wait_until("the write completes", || !writer.is_running());
    assert_serves_without_doubt(&cluster);
}

#[test]
fn marker_advances_before_each_write_is_acknowledged() {
    let cluster = start_cluster();
    cluster.control_nodes("kill", &["node3"]);
    let marker_path = cluster.find_marker_path("node2");
    let script = format!(
        "for index in range(20):
            marker = open({marker_path:?}, 'rb').read()
            h.pwrite(b'x' * 4096, 0)
            assert open({marker_path:?}, 'rb').read() != marker, index"
    );
    let uri = cluster.get_uri("node1", VOLUME);
    run_command(Command::new("/usr/bin/python3").args(["-m", "nbd", "-u", &uri, "-c", &script]));
}

/// Replaces the value of the first record that `is_selected`, and returns the old value.
fn replace_record(directory: &Path, is_selected: fn(RecordKey) -> bool, value: Bytes) -> Bytes {
    let disk = FileDisk::open(directory, FileDiskOptions::default()).unwrap();
    let options = EngineOptions { wal_bytes: 2 << 20, ..EngineOptions::default() };
    let mut engine = MappedEngine::open(disk, options).unwrap();
    let records = engine.list_records();
    let (key, old_value) = records.into_iter().find(|(key, _)| is_selected(*key)).unwrap();
    engine.put_record(key, value);
    let (position, start_time) = (engine.request_sync(), Instant::now());
    wait_until("the record is durable", || {
        engine.submit();
        engine.complete(start_time.elapsed());
        engine.get_durable_position() >= position
    });
    old_value
}

#[test]
fn undecodable_record_stops_the_node_and_changes_nothing() {
    let cluster = start_cluster();
    cluster.control_nodes("stop", &NODES);
    let node = cluster.get_node("node1");
    let selectors: [fn(RecordKey) -> bool; 2] =
        [|key| key == RecordKey::Node, |key| matches!(key, RecordKey::Replica(_))];
    for is_selected in selectors {
        let future_value = Bytes::from_static(br#"{"format": "of a later version"}"#);
        let old_value = replace_record(&node.data_dir, is_selected, future_value.clone());
        let mut command = cluster.build_command(&["node", "--credentials"]);
        let mut process = cluster.spawn("refused", command.arg(&node.credentials_dir));
        wait_until("the node exits", || !process.is_running());
        assert_contains(&process.read_log(), "does not decode");
        assert_eq!(replace_record(&node.data_dir, is_selected, old_value), future_value);
    }
    cluster.control_nodes("start", &NODES);
    assert_serves_without_doubt(&cluster);
}

/// Returns what is left of the first record that `is_selected`.
fn remove_record_fields(
    directory: &Path,
    is_selected: fn(RecordKey) -> bool,
    names: &[&str],
) -> serde_json::Value {
    let record = replace_record(directory, is_selected, Bytes::new());
    let mut record: serde_json::Value = serde_json::from_slice(&record).unwrap();
    for name in names {
        record.as_object_mut().unwrap().remove(*name).unwrap();
    }
    replace_record(directory, is_selected, record.to_string().into());
    record
}

#[test]
fn second_upgrade_after_an_undone_one_can_be_declared_exact() {
    let cluster = start_cluster();
    cluster.control_nodes("stop", &NODES);
    // Version 0.1.0 has made the last start, and the marker is of an earlier one that was undone.
    let directory = cluster.get_node("node1").data_dir;
    let is_replica = |key| matches!(key, RecordKey::Replica(_));
    remove_record_fields(&directory, is_replica, &["cohort"]);
    let is_node = |key| key == RecordKey::Node;
    let history =
        remove_record_fields(&directory, is_node, &["wal_identity", "cohorts"])["history"].take();
    let boot_number =
        history["boots"].as_array().unwrap().last().unwrap()["number"].as_u64().unwrap();
    let position = serde_json::json!({
        "disk": history["id"], "boot_number": boot_number - 1, "incarnation": "1", "position": 0
    });
    let marker = serde_json::json!({"position": position, "is_clean_stop": true});
    cluster.remove_runtime_marker("node1");
    fs::write(cluster.find_marker_path("node1"), marker.to_string()).unwrap();

    for action in ["start", "kill", "start"] {
        cluster.control_nodes(action, &["node1"]);
    }
    assert_eq!(list_lost_nodes(&cluster), ["node1"]);
    cluster.run(&["host", "declare-exact", "node1"]);
    cluster.control_nodes("kill", &["node1"]);
    cluster.control_nodes("start", &["node1", "node2"]);
    run_qemu_io(&cluster.get_uri("node2", VOLUME), &["read -P 1 0 64k"]);
}
