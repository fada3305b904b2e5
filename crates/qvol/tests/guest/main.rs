//! A Linux guest runs ext4 on a volume, with the QEMU options that `qvol volume uri` prints.

#[path = "../common/mod.rs"]
mod common;
mod options;
mod qemu;

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
};

use common::*;
use qemu::*;
use serde_json::json;

/// Returns a raw image with an empty ext4.
fn create_image(cluster: &TestCluster) -> PathBuf {
    let image = cluster.get_directory().join("disk.img");
    run_command(Command::new("/sbin/mke2fs").args(["-q", "-t", "ext4"]).arg(&image).arg("128M"));
    image
}

fn start_cluster(options: &[&str]) -> (TestCluster, PathBuf) {
    let cluster = TestCluster::start(options);
    cluster.create_volume("disk", "128MiB", &["node1", "node2", "node3"]);
    let image = create_image(&cluster);
    (cluster, image)
}

/// Ends the guest, and checks the file system that it leaves on the volume.
fn finish_and_verify(cluster: &TestCluster, guest: Guest, image: &Path) {
    guest.shut_down();
    run_command(Command::new("nbdcopy").arg(cluster.get_uri("node3", "disk")).arg(image));
    run_command(Command::new("/sbin/e2fsck").arg("-fn").arg(image));
    let checksums =
        run_command(Command::new("/sbin/debugfs").args(["-R", "cat /checksums"]).arg(image));
    assert_eq!(checksums.lines().count(), 16, "the guest's last write is missing");
}

#[test]
fn ext4_stays_writable_and_consistent_through_faults_and_live_migration() {
    let cache = prepare_guest_files();
    let (cluster, image) = start_cluster(&["--store", "etcd"]);
    run_command(Command::new("nbdcopy").arg(&image).arg(cluster.get_uri("node1", "disk")));

    let disk_options = print_disk_options(&cluster, &["--node", "node1"]);
    let mut guest = Guest::start(&cluster, cache, "source", &disk_options);
    guest.wait_for_progress("booting");
    for expected in [
        "serial:disk",
        "logical_block_size:512",
        "physical_block_size:4096",
        "write_cache:write through",
    ] {
        assert_contains(&guest.process.read_log(), expected);
    }
    cluster.run_dev(&["store", "kill"]);
    guest.wait_for_progress("the store was killed");

    cluster.control_nodes("kill", &["node2"]);
    guest.wait_for_progress("a replica's node was killed");
    cluster.control_nodes("wipe", &["node2"]);
    cluster.control_nodes("start", &["node2"]);
    cluster.wait_until_healthy("disk");

    cluster.control_nodes("kill", &["node1"]);
    cluster.control_nodes("start", &["node1"]);
    guest.wait_for_progress("its own node restarted");

    // The latest point at which libvirt aborts: the destination has everything, and has not run.
    let options = declare_migration(&cluster, &disk_options, "node4") + " -S -incoming defer";
    let mut aborted = Guest::start(&cluster, cache, "aborted", &options);
    guest.migrate(&mut aborted, Migration::PreCopy);
    drop(aborted);
    guest.run_monitor_command("cont", json!({}));
    guest.wait_for_progress("an aborted migration");

    let options = declare_migration(&cluster, &disk_options, "node5") + " -S -incoming defer";
    let mut destination = Guest::start(&cluster, cache, "destination", &options);
    guest.migrate(&mut destination, Migration::PreCopy);
    destination.run_monitor_command("cont", json!({}));
    guest.process.send_signal(rustix::process::Signal::TERM);
    destination.wait_for_progress("a migration");
    assert_eq!(cluster.show_volume("disk")["writer"], "node5");

    finish_and_verify(&cluster, destination, &image);
}

#[test]
fn guest_boots_from_a_clone_that_outlives_its_parent() {
    let cache = prepare_guest_files();
    let cluster = TestCluster::start(&["--nodes", "4"]);
    cluster.create_volume("base", "128MiB", &["node1", "node2", "node3"]);
    let image = create_image(&cluster);
    run_command(Command::new("nbdcopy").arg(&image).arg(cluster.get_uri("node1", "base")));
    cluster.run(&["snapshot", "create", "base", "golden"]);
    cluster.run(&["volume", "clone", "base/golden", "sibling"]);
    cluster.run(&["volume", "clone", "base/golden", "disk", "--nodes", "node1,node2,node4"]);
    cluster.run(&["volume", "delete", "base"]);

    let disk_options = print_disk_options(&cluster, &["--node", "node4"]);
    let mut guest = Guest::start(&cluster, cache, "guest", &disk_options);
    guest.wait_for_progress("booting");
    cluster.control_nodes("kill", &["node2"]);
    cluster.control_nodes("wipe", &["node2"]);
    cluster.control_nodes("start", &["node2"]);
    cluster.wait_until_healthy("disk");
    guest.wait_for_progress("a replica was rebuilt");

    let mut compare = Command::new("qemu-img");
    run_command(
        compare.args(["compare", "-fraw"]).arg(&image).arg(cluster.get_uri("node3", "sibling")),
    );
    finish_and_verify(&cluster, guest, &image);
}

/// The source stays connected until the destination, which already runs, has fetched its last page.
#[test]
fn guest_writes_during_post_copy_migration() {
    let cache = prepare_guest_files();
    let (cluster, image) = start_cluster(&["--nodes", "4"]);
    run_command(Command::new("nbdcopy").arg(&image).arg(cluster.get_uri("node1", "disk")));
    let disk_options = print_disk_options(&cluster, &["--node", "node1"]);
    let mut source = Guest::start(&cluster, cache, "source", &disk_options);
    source.wait_for_progress("booting");

    let options = declare_migration(&cluster, &disk_options, "node4") + " -incoming defer";
    let mut destination = Guest::start(&cluster, cache, "destination", &options);
    source.migrate(&mut destination, Migration::PostCopy);
    destination.wait_for_progress("a post-copy migration");
    assert!(source.process.is_running());
    drop(source);
    destination.wait_for_progress("the source was killed");
    finish_and_verify(&cluster, destination, &image);
}

/// The steps of "Move a running guest onto a volume" and "Back up a running guest" in the docs.
#[test]
fn running_guest_moves_onto_a_thin_volume_and_is_backed_up() {
    let cache = prepare_guest_files();
    let (cluster, image) = start_cluster(&["--nodes", "3"]);
    let thick_image = cluster.get_directory().join("thick.img");
    fs::write(&thick_image, fs::read(&image).unwrap()).unwrap();
    let options = format!(
        "-blockdev driver=file,node-name=old,filename={} -device virtio-blk-pci,drive=old",
        thick_image.display()
    );
    let mut guest = Guest::start(&cluster, cache, "guest", &options);
    guest.wait_for_progress("booting");

    let report = cluster.run_json(&["volume", "uri", "disk"]);
    let blockdev = report["qemu_arguments"][1].as_str().unwrap();
    let node_name = find_option(blockdev, "node-name");
    assert_eq!(guest.run_human_command(&format!("drive_add -n 0 {blockdev}")), "");
    let arguments = json!({"job-id": "move", "device": "old", "target": node_name, "sync": "full"});
    guest.run_monitor_command("blockdev-mirror", arguments);
    guest.wait_for_job("ready");
    guest.run_monitor_command("job-complete", json!({"id": "move"}));
    guest.wait_for_progress("the mirror");
    let uri = cluster.get_uri("node2", "disk");
    let totals = run_command(Command::new("nbdinfo").args(["--map", "--totals", &uri]));
    let data_bytes: u64 = totals.split_whitespace().next().unwrap().parse().unwrap();
    assert!(totals.contains("hole") && data_bytes < 32 << 20, "{totals}");

    let backup = cluster.get_directory().join("backup.img");
    fs::File::create(&backup).unwrap().set_len(128 << 20).unwrap();
    let target = json!({"driver": "file", "node-name": "backup", "filename": backup});
    guest.run_monitor_command("blockdev-add", target);
    let arguments = json!({
        "job-id": "backup", "device": node_name, "target": "backup", "sync": "full",
        "auto-dismiss": false,
    });
    guest.run_monitor_command("blockdev-backup", arguments);
    guest.wait_for_job("concluded");
    guest.wait_for_progress("the backup");
    finish_and_verify(&cluster, guest, &image);

    // The backup is what a power cut would have left, so its journal needs a replay.
    run_command(Command::new("/sbin/e2fsck").args(["-p", "-E", "journal_only"]).arg(&backup));
    run_command(Command::new("/sbin/e2fsck").arg("-fn").arg(&backup));
    let listing = run_command(Command::new("/sbin/debugfs").args(["-R", "ls"]).arg(&backup));
    assert!(listing.matches("file").count() >= 9, "{listing}");
}
