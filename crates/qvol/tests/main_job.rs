//! The main job on five nodes and etcd: volumes keep serving with the store down.

mod common;

use std::{fs, path::Path, process::Command};

use common::*;
use qvol_check::check::{Endpoint, LoadOptions, Recorder, RecorderOptions};
use rustix::process::Signal;

#[test]
fn disk_image_compares_equal_after_every_process_was_killed_with_the_store_down() {
    let cluster = TestCluster::start(&["--store", "etcd"]);
    let image = cluster.get_directory().join("disk.img");
    let content = Path::new(env!("CARGO_MANIFEST_DIR")).parent().unwrap();
    let mut mke2fs = Command::new("/sbin/mke2fs");
    run_command(mke2fs.args(["-q", "-t", "ext4", "-d"]).arg(content).arg(&image).arg("256M"));
    cluster.create_volume("disk", "256MiB", &[]);
    let mut convert = Command::new("qemu-img");
    convert.args(["convert", "-n", "-f", "raw", "-O", "raw"]).arg(&image);
    run_command(convert.arg(cluster.get_uri("node1", "disk")));

    cluster.run_dev(&["store", "kill"]);
    cluster.control_nodes("kill", &ALL_NODES);
    cluster.control_nodes("start", &ALL_NODES);

    for uri in [cluster.get_uri("node1", "disk"), cluster.get_tcp_uri("node4", "disk")] {
        let mut compare = Command::new("qemu-img");
        compare.args(["compare", "-f", "raw", "-F", "raw"]).arg(&image).arg(uri);
        assert_contains(&run_command(&mut compare), "Images are identical");
    }
    assert_eq!(cluster.get_dev_status()["store"]["pids"], serde_json::json!([]));
}

#[test]
fn node_that_never_knew_a_volume_attaches_and_writes_with_the_store_down() {
    let cluster = TestCluster::start(&["--store", "etcd"]);
    // node5 is down during the creation, so not even its cached catalog has the volume.
    cluster.control_nodes("kill", &["node5"]);
    cluster.create_volume("disk", "64MiB", &["node1", "node2", "node3"]);
    run_qemu_io(&cluster.get_uri("node1", "disk"), &["write -P 1 0 1M"]);
    cluster.run_dev(&["store", "kill"]);
    cluster.control_nodes("start", &["node5"]);

    run_qemu_io(&cluster.get_uri("node5", "disk"), &["read -P 1 0 1M", "write -P 2 1000 5000"]);
    run_qemu_io(&cluster.get_uri("node4", "disk"), &["read -P 1 0 1000", "read -P 2 1000 5000"]);
}

fn start_demo(directory: &Path, store: &str) -> TestProcess {
    fs::create_dir(directory.join("tmp")).unwrap();
    let mut command = build_qvol_command();
    command.args(["demo", "--store", store]).env("TMPDIR", directory.join("tmp"));
    TestProcess::spawn(&mut command, &directory.join("demo.log"))
}

#[track_caller]
fn assert_cleaned_up(directory: &Path) {
    assert_eq!(fs::read_dir(directory.join("tmp")).unwrap().count(), 0);
    // Every process of a local cluster has its working directory in the cluster.
    for process in fs::read_dir("/proc").unwrap().flatten() {
        let working_directory = fs::read_link(process.path().join("cwd")).unwrap_or_default();
        assert!(!working_directory.starts_with(directory), "{process:?} still runs");
    }
}

#[test]
fn demo_verifies_its_data_and_cleans_up() {
    let _permit = acquire_cluster_permit();
    let directory = tempfile::tempdir().unwrap();
    let output = start_demo(directory.path(), "etcd").wait_for_success();
    assert_contains(&output, "Verified");
    assert_cleaned_up(directory.path());
}

#[test]
fn interrupted_demo_fails_and_cleans_up() {
    let _permit = acquire_cluster_permit();
    let directory = tempfile::tempdir().unwrap();
    let mut demo = start_demo(directory.path(), "sqlite");
    wait_until("the demo has stalled the store", || demo.read_log().contains("Store stalled"));
    demo.send_signal(Signal::INT);
    assert_eq!(demo.wait_for_exit().code(), Some(1), "{}", demo.read_log());
    assert_cleaned_up(directory.path());
}

#[test]
fn rolling_restart_under_load_gives_clients_no_error() {
    let cluster = TestCluster::start(&["--store", "etcd"]);
    let attach = cluster.start_attach("attach", &["--node", "node1"]);
    let mut uris = Vec::new();
    for name in ["a", "b", "c", "d"] {
        cluster.create_volume(name, "16MiB", &[]);
        uris.push(attach.get_uri(name).parse().unwrap());
    }
    let recorder = Recorder::initialize(&uris, RecorderOptions::default()).unwrap();
    let options = LoadOptions { rate: Some(4000.0), ..LoadOptions::default() };
    let load = recorder.start_load(&Endpoint::list_writers(&uris), options).unwrap();
    let mut phases = Vec::new();
    for node in ALL_NODES {
        wait_until("the node may stop", || {
            cluster.build_command(&["host", "ok-to-stop", node]).output().unwrap().status.success()
        });
        cluster.control_nodes("stop", &[node]);
        phases.push(load.finish_phase().unwrap());
        wait_until("every volume is written without the node", || {
            load.get_statistics().unwrap().volumes.iter().all(|volume| volume.write_count >= 50)
        });
        assert_contains(&cluster.get_node(node).read_log(), "has stopped");
        cluster.control_nodes("start", &[node]);
    }
    phases.push(load.stop(WAIT_TIMEOUT).unwrap());
    for phase in phases {
        assert!(phase.errors.is_empty() && phase.disconnection_count == 0, "{phase:?}");
    }
    recorder.read_back(&uris).unwrap();
    let verdict = recorder.lock_history().check();
    assert!(verdict.has_passed(), "{verdict}");
}
