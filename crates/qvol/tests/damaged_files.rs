//! What a node makes of damaged, unreadable, old and truncated files in its data directory.

mod common;

use std::{
    fs::{self, File},
    os::unix::fs::FileExt,
    process::Command,
    thread,
    time::Duration,
};

use common::*;
use rustix::process::{Pid, Signal, WaitOptions, kill_process, waitpid};

const NODES: [&str; 3] = ["node1", "node2", "node3"];
const VOLUME: &str = "vm";
const PAGE_SIZE: usize = 4096;

/// Returns a cluster whose volume starts with ones, which node2 has in its data file.
fn start_cluster() -> TestCluster {
    let cluster = TestCluster::start(&["--nodes", "3", "--set", "wal_size=2MiB"]);
    cluster.create_volume(VOLUME, "16MiB", &NODES);
    // With node3 down, every write reaches node2.
    cluster.control_nodes("stop", &["node3"]);
    fill_wal(&cluster, 1);
    cluster.control_nodes("start", &["node3"]);
    cluster.wait_until_healthy(VOLUME);
    cluster
}

/// Writes `byte` to the first 64 KiB until the WALs of a majority have wrapped.
fn fill_wal(cluster: &TestCluster, byte: u8) {
    run_qemu_io(&cluster.get_uri("node1", VOLUME), &[&*format!("write -P {byte} 0 64k"); 48]);
}

/// Starts `node` while all others are down. Returns whether its replica is in doubt.
fn start_alone(cluster: &TestCluster, node: &str) -> bool {
    cluster.control_nodes("start", &[node]);
    let volume = cluster.show_volume(VOLUME);
    let replicas = volume["replicas"].as_array().unwrap();
    replicas.iter().any(|replica| replica["node"] == node && replica["fault"] == "lost")
}

/// Asserts that the volume heals, and that node2 and node3 then serve `byte`.
fn assert_healed(cluster: &TestCluster, byte: u8) {
    cluster.control_nodes("start", &NODES);
    cluster.wait_until_healthy(VOLUME);
    cluster.control_nodes("kill", &["node1"]);
    run_qemu_io(&cluster.get_uri("node2", VOLUME), &[&format!("read -P {byte} 0 64k")]);
}

/// Kills `node` as soon as it acknowledges a write, which is then in the last batch of its WAL.
fn write_and_kill(cluster: &TestCluster, node: &str) {
    let (uri, pid) = (cluster.get_uri(node, VOLUME), cluster.get_node(node).pid.unwrap());
    // A disconnection would be logged, so the client stops itself instead.
    let stop = format!("sigraise {}", Signal::STOP.as_raw());
    let commands = ["write -P 2 1M 4k", "sleep 500", "write -P 0xa7 0 4k", &stop];
    let writer = cluster.spawn("writer", &mut build_qemu_io_command(&uri, &commands));
    let writer_pid = Pid::from_raw(writer.get_pid().cast_signed());
    let (_, status) = waitpid(writer_pid, WaitOptions::UNTRACED).unwrap().unwrap();
    kill_process(Pid::from_raw(pid).unwrap(), Signal::KILL).unwrap();
    assert!(status.stopped(), "{}", writer.read_log());
    cluster.control_nodes("kill", &[node]);
}

/// Only node1 and node2 hold a write. node1 returns with a flipped bit in that write's batch, at
/// `choose_offset` of the offset of its data, while node2 is paused.
fn check_rot_in_the_last_write(choose_offset: impl Fn(&[u8], usize) -> usize) {
    let cluster = start_cluster();
    cluster.control_nodes("kill", &["node3"]);
    write_and_kill(&cluster, "node1");
    cluster.control_nodes("pause", &["node2"]);

    let path = cluster.get_node("node1").get_storage_path("wal");
    let (wal, file) = (fs::read(&path).unwrap(), File::options().write(true).open(&path).unwrap());
    let data_offset = wal.windows(64).position(|bytes| bytes == [0xa7; 64]).unwrap();
    let offset = choose_offset(&wal, data_offset);
    file.write_all_at(&[wal[offset] ^ 1], offset as u64).unwrap();
    file.sync_all().unwrap();

    cluster.control_nodes("start", &["node1", "node3"]);
    let mut command =
        build_qemu_io_command(&cluster.get_uri("node1", VOLUME), &["read -P 0xa7 0 4k"]);
    let mut reader = cluster.spawn("reader", &mut command);
    thread::sleep(Duration::from_secs(3));
    cluster.control_nodes("resume", &["node2"]);
    reader.wait_for_success();
    cluster.wait_until_healthy(VOLUME);
    cluster.control_nodes("kill", &["node2"]);
    run_qemu_io(&cluster.get_uri("node1", VOLUME), &["read -P 0xa7 0 4k"]);
}

#[test]
fn rot_in_the_data_of_the_last_write_does_not_lose_it() {
    check_rot_in_the_last_write(|_, data_offset| data_offset + 8);
}

#[test]
fn rot_in_the_metadata_of_the_last_write_does_not_lose_it() {
    check_rot_in_the_last_write(|wal, data_offset| {
        let is_frame_start = |offset: &usize| wal[offset + 4..].starts_with(b"qvol");
        (0..data_offset).step_by(PAGE_SIZE).rfind(is_frame_start).unwrap() + 30
    });
}

#[test]
fn one_failed_read_of_the_wal_on_two_nodes_costs_nothing() {
    let cluster = start_cluster();
    cluster.control_nodes("kill", &NODES);
    for node in ["node2", "node3"] {
        let trace_path = cluster.get_directory().join(format!("{node}.trace"));
        let start = cluster.build_dev_command(&["node", "start", node]);
        let mut command = Command::new("strace");
        command.args(["-D", "-f", "--trace=pread64", "--inject=pread64:error=EIO:when=9", "-o"]);
        command.arg(&trace_path).arg("-P").arg(cluster.get_node(node).get_storage_path("wal"));
        command.arg(start.get_program()).args(start.get_args());
        cluster.spawn(&format!("start-{node}"), &mut command).wait_for_success();
        assert_contains(&fs::read_to_string(trace_path).unwrap(), "(INJECTED)");
    }
    run_qemu_io(&cluster.get_uri("node2", VOLUME), &["read -P 1 0 64k", "write -P 2 0 4k"]);
}

#[test]
fn older_copies_of_the_data_files_are_noticed_with_every_peer_down() {
    for names in [&["data-0", "space"][..], &["data-0"]] {
        let cluster = start_cluster();
        cluster.control_nodes("stop", &["node2"]);
        let paths = names.iter().map(|name| cluster.get_node("node2").get_storage_path(name));
        let backups = Vec::from_iter(paths.map(|path| (fs::read(&path).unwrap(), path)));
        cluster.control_nodes("start", &["node2"]);
        cluster.wait_until_healthy(VOLUME);
        // node2 cannot be skipped while node3 is down.
        cluster.control_nodes("kill", &["node3"]);
        fill_wal(&cluster, 2);
        cluster.control_nodes("stop", &["node1", "node2"]);

        backups.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
        assert!(start_alone(&cluster, "node2"), "an old {names:?} was not noticed");
        assert_healed(&cluster, 2);
    }
}

#[test]
fn truncated_file_is_noticed_with_every_peer_down_and_is_rebuilt() {
    for length in [0, 100] {
        let cluster = start_cluster();
        cluster.control_nodes("stop", &NODES);
        let path = cluster.get_node("node2").get_storage_path("data-0");
        File::options().write(true).open(path).unwrap().set_len(length).unwrap();
        assert!(start_alone(&cluster, "node2"), "a file of {length} bytes was not noticed");
        assert!(!start_alone(&cluster, "node3"));
        assert_healed(&cluster, 1);
    }
}

#[test]
fn node_whose_files_cannot_hold_the_largest_volume_does_not_start() {
    let cluster = start_cluster();
    cluster.control_nodes("stop", &["node1"]);
    let start = cluster.build_dev_command(&["node", "start", "node1"]);
    let mut command = Command::new("prlimit");
    command.arg(format!("--fsize={}", 2u64 << 40)).arg(start.get_program()).args(start.get_args());
    run_failing_command(&mut command);
    assert_contains(&cluster.get_node("node1").read_log(), "which the largest volume needs");
}
