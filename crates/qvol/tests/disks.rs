//! Hosts with several disks: `qvol disk`, and directories that are swapped, missing or listed twice.

mod common;

use std::{fs, path::Path, process::Command};

use common::*;
use serde_json::Value;

const VOLUMES: [&str; 4] = ["a", "b", "c", "d"];

/// Returns three hosts with two disks and four written volumes.
fn start_cluster(replace_delay: &str) -> TestCluster {
    let delay = format!("replace_delay={replace_delay}");
    let cluster = TestCluster::start(&[
        "--nodes",
        "3",
        "--disks",
        "2",
        "--set",
        "wal_size=12MiB",
        "--set",
        &delay,
    ]);
    for volume in VOLUMES {
        cluster.create_volume(volume, "4MiB", &[]);
        run_qemu_io(&cluster.get_uri("node2", volume), &["write -P 7 0 1M"]);
    }
    cluster
}

/// Returns the slot, the state and the replica count of each disk of node1.
fn list_disks(cluster: &TestCluster) -> Vec<String> {
    let disks = cluster.run_json(&["disk", "list"]);
    let disks = disks.as_array().unwrap().iter().filter(|disk| disk["host"] == "node1");
    let format_disk = |disk: &Value| {
        format!("{} {} {}", disk["slot"], disk["state"].as_str().unwrap(), disk["replica_count"])
    };
    disks.map(format_disk).collect()
}

fn wait_for_disks(cluster: &TestCluster, expected: &[&str]) {
    wait_until(&format!("the disks are {expected:?}"), || list_disks(cluster) == expected);
}

/// Reads with node3 down, so that node1's replicas are needed.
fn check_data(cluster: &TestCluster) {
    VOLUMES.iter().for_each(|volume| cluster.wait_until_healthy(volume));
    cluster.control_nodes("stop", &["node3"]);
    for volume in VOLUMES {
        run_qemu_io(&cluster.get_uri("node1", volume), &["read -P 7 0 1M", "write 2M 4k"]);
    }
}

fn restart_node(cluster: &TestCluster, change_files: impl FnOnce()) {
    cluster.control_nodes("kill", &["node1"]);
    change_files();
    cluster.control_nodes("start", &["node1"]);
}

fn move_directory(from: &Path, to: &Path) {
    fs::rename(from, to).unwrap();
}

#[test]
fn disks_are_added_drained_and_removed_without_the_store_and_across_crashes() {
    let cluster = start_cluster("10m");
    cluster.run_dev(&["store", "stall"]);
    assert_eq!(list_disks(&cluster), ["0 up 2", "1 up 2"]);
    assert_contains(&cluster.run_failing(&["disk", "remove", "node1", "0"]), "holds 2 replicas");

    cluster.run(&["disk", "drain", "node1", "0"]);
    cluster.run(&["disk", "drain", "node1", "1", "--no-wait"]);
    restart_node(&cluster, || {});
    wait_for_disks(&cluster, &["0 draining 0", "1 draining 4"]);
    let path = cluster.get_directory().join("added");
    assert_eq!(cluster.run_json(&["disk", "add", "node1", path.to_str().unwrap()])["slot"], 2);
    cluster.run(&["disk", "remove", "node1", "0"]);
    cluster.run(&["disk", "drain", "node1", "1"]);
    cluster.run(&["disk", "remove", "node1", "1"]);
    restart_node(&cluster, || {});
    wait_for_disks(&cluster, &["2 up 4"]);
    assert_eq!(cluster.get_node("node1").data_dirs, [path]);
    assert_contains(&cluster.run_failing(&["disk", "remove", "node1", "2"]), "last one");
    check_data(&cluster);
}

#[test]
fn add_refuses_a_directory_that_is_in_use() {
    let cluster = TestCluster::start(&["--nodes", "2", "--disks", "2", "--set", "wal_size=12MiB"]);
    let [own, other] = ["node1", "node2"].map(|node| cluster.get_node(node).data_dirs);
    let [used, link] = ["used", "link"].map(|name| cluster.get_directory().join(name));
    fs::create_dir(&used).unwrap();
    fs::write(used.join("photo"), "data").unwrap();
    std::os::unix::fs::symlink(&own[0], &link).unwrap();
    cluster.run(&["disk", "remove", "node1", "1"]);
    for (path, expected) in [
        (&used, "photo"),
        (&own[0], "already the directory of disk 0"),
        (&link, "same directory as disk 0"),
        (&own[0].join("inner"), "inside the data directory"),
        (&other[1], "another host"),
        (&"relative".into(), "must be absolute"),
    ] {
        assert_contains(
            &cluster.run_failing(&["disk", "add", "node1", path.to_str().unwrap()]),
            expected,
        );
    }
    assert_eq!(fs::read_dir(&used).unwrap().count(), 1);
    assert_eq!(list_disks(&cluster), ["0 up 0"]);
}

#[test]
fn removed_disk_opens_only_when_it_is_added_again() {
    let cluster = start_cluster("10m");
    let paths = cluster.get_node("node1").data_dirs;
    cluster.run(&["disk", "drain", "node1", "1"]);
    cluster.run(&["disk", "remove", "node1", "1"]);
    restart_node(&cluster, || {});
    wait_for_disks(&cluster, &["0 up 4"]);
    assert_eq!(cluster.run_json(&["disk", "add", "node1", paths[1].to_str().unwrap()])["slot"], 1);
    cluster.run(&["disk", "drain", "node1", "0"]);
    restart_node(&cluster, || {});
    wait_for_disks(&cluster, &["0 draining 0", "1 up 4"]);
    check_data(&cluster);
}

#[test]
fn added_disk_opens_at_the_path_of_a_removed_one() {
    let cluster = start_cluster("10m");
    let (paths, added_path) =
        (cluster.get_node("node1").data_dirs, cluster.get_directory().join("added"));
    cluster.run(&["disk", "add", "node1", added_path.to_str().unwrap()]);
    cluster.run(&["disk", "drain", "node1", "1", "--no-wait"]);
    cluster.run(&["disk", "drain", "node1", "0"]);
    wait_for_disks(&cluster, &["0 draining 0", "1 draining 0", "2 up 4"]);
    cluster.run(&["disk", "remove", "node1", "0"]);
    restart_node(&cluster, || {
        move_directory(&paths[0], &paths[0].with_extension("removed"));
        move_directory(&added_path, &paths[0]);
    });
    wait_for_disks(&cluster, &["1 draining 0", "2 up 4"]);
    check_data(&cluster);
}

#[test]
fn disk_that_another_host_has_opened_does_not_carry_its_removals() {
    let cluster = start_cluster("10m");
    let [own, other] = ["node1", "node2"].map(|node| cluster.get_node(node).data_dirs);
    cluster.run(&["disk", "drain", "node2", "1"]);
    cluster.run(&["disk", "remove", "node2", "1"]);
    let read_backup = |directory: &Path| read_table(&directory.join("disks.json")).unwrap();
    let backup = read_backup(&own[0]);
    // A controller there could propose to rebuild the missing replicas on disk 1.
    cluster.control_nodes("kill", &["node3"]);
    for directory in [&other[0], &own[0]] {
        cluster.control_nodes("stop", &["node1", "node2"]);
        let temporary_path = own[0].with_extension("moved");
        move_directory(&own[0], &temporary_path);
        move_directory(&other[0], &own[0]);
        move_directory(&temporary_path, &other[0]);
        cluster.control_nodes("start", &["node1", "node2"]);
        // A backup follows the start at once.
        std::thread::sleep(std::time::Duration::from_millis(500));
        assert_eq!(read_backup(directory), backup);
    }
    cluster.control_nodes("start", &["node3"]);
    wait_for_disks(&cluster, &["0 up 2", "1 up 2"]);
    check_data(&cluster);
}

#[test]
fn swapped_directories_keep_their_slots() {
    let cluster = start_cluster("10m");
    let paths = cluster.get_node("node1").data_dirs;
    let temporary_path = paths[0].with_extension("moved");
    restart_node(&cluster, || {
        move_directory(&paths[0], &temporary_path);
        move_directory(&paths[1], &paths[0]);
        move_directory(&temporary_path, &paths[1]);
    });
    assert_eq!(cluster.run_json(&["disk", "list"])[0]["path"], paths[1].to_str().unwrap());
    check_data(&cluster);
    let events = VOLUMES.map(|volume| cluster.show_volume(volume)["events"].to_string());
    assert!(!events.concat().contains("learner"), "{events:?}");
}

#[test]
fn refused_disk_is_named_and_its_replicas_are_rebuilt_on_the_other() {
    let cluster = start_cluster("2s");
    let paths = cluster.get_node("node1").data_dirs;
    restart_node(&cluster, || {
        move_directory(&paths[1], &paths[1].with_extension("moved"));
        std::os::unix::fs::symlink(&paths[0], &paths[1]).unwrap();
    });
    let problem = cluster.find_problem("disk_unavailable").unwrap();
    assert_contains(problem["cause"].as_str().unwrap(), "its disk 1");
    assert_contains(problem["cause"].as_str().unwrap(), "same directory as disk 0");
    wait_for_disks(&cluster, &["0 up 4", "1 opening 0"]);
    cluster.create_volume("new", "4MiB", &[]);
    VOLUMES.iter().for_each(|volume| cluster.wait_until_healthy(volume));
    cluster.run(&["host", "ok-to-stop", "node3"]);
    cluster.run(&["disk", "remove", "node1", "1"]);
    assert_eq!(cluster.find_problem("disk_unavailable"), None);
    check_data(&cluster);
}

#[test]
fn silent_disk_is_not_removed_on_the_word_of_an_outdated_replica() {
    let cluster = start_cluster("10m");
    let path = cluster.get_directory().join("added");
    cluster.run(&["disk", "add", "node1", path.to_str().unwrap()]);
    // node3 misses the moves to disk 2, and is then the only other host that answers.
    cluster.control_nodes("kill", &["node3"]);
    cluster.run(&["disk", "drain", "node1", "1", "--no-wait"]);
    cluster.run(&["disk", "drain", "node1", "0"]);
    wait_for_disks(&cluster, &["0 draining 0", "1 draining 0", "2 up 4"]);
    cluster.control_nodes("kill", &["node2"]);
    restart_node(&cluster, || {
        move_directory(&path, &path.with_extension("moved"));
        fs::write(&path, "").unwrap();
    });
    cluster.control_nodes("start", &["node3"]);
    assert_contains(&cluster.run_failing(&["disk", "remove", "node1", "2"]), "may hold a replica");
}

fn copy_files(from: &Path, to: &Path) {
    run_command(Command::new("cp").args(["-aT", "--sparse=always"]).arg(from).arg(to));
}

/// Returns the slots of node1 that have a lost replica, with repeats.
fn list_lost_slots(cluster: &TestCluster) -> Vec<u64> {
    let volumes = VOLUMES.map(|volume| cluster.show_volume(volume));
    let replicas = volumes.iter().flat_map(|volume| volume["replicas"].as_array().unwrap());
    let lost = replicas.filter(|it| it["node"] == "node1" && it["fault"] == "lost");
    lost.map(|replica| replica["slot"].as_u64().unwrap()).collect()
}

#[test]
fn rollback_of_the_second_disk_is_noticed_without_peers_and_spares_the_first() {
    let cluster = start_cluster("10m");
    let (path, backup) =
        (&cluster.get_node("node1").data_dirs[1], cluster.get_directory().join("backup"));
    restart_node(&cluster, || copy_files(path, &backup));
    cluster.control_nodes("stop", &["node3"]);
    for volume in VOLUMES {
        run_qemu_io(&cluster.get_uri("node1", volume), &["write -P 8 0 4k"]);
    }
    cluster.control_nodes("kill", &["node2"]);
    restart_node(&cluster, || copy_files(&backup, path));
    assert_eq!(list_lost_slots(&cluster), [1, 1]);
    cluster.control_nodes("start", &["node2", "node3"]);
    for volume in VOLUMES {
        run_qemu_io(&cluster.get_uri("node1", volume), &["read -P 8 0 4k"]);
    }
}

#[test]
fn copied_disks_are_declared_exact_one_by_one() {
    let cluster = start_cluster("10m");
    let paths = cluster.get_node("node1").data_dirs;
    cluster.control_nodes("kill", &["node1", "node2", "node3"]);
    for path in &paths {
        move_directory(path, &path.with_extension("original"));
        copy_files(&path.with_extension("original"), path);
    }
    cluster.control_nodes("start", &["node1"]);
    assert_contains(&cluster.run_failing(&["host", "declare-exact", "node1"]), "--slot");
    cluster.run(&["host", "declare-exact", "node1", "--slot", "1"]);
    assert_eq!(list_lost_slots(&cluster), [0, 0]);
}

#[test]
fn copy_is_in_doubt_while_its_original_is_absent_and_does_not_disqualify_it() {
    let cluster = start_cluster("10m");
    let paths = cluster.get_node("node1").data_dirs;
    let [copy, hidden] = ["copy", "hidden"].map(|name| cluster.get_directory().join(name));
    let text = fs::read_to_string(cluster.get_config_path()).unwrap();
    let mut config: toml::Table = text.parse().unwrap();
    let list = config["hosts"]["node1"]["data_directories"].as_array_mut().unwrap();
    list.push(copy.to_str().unwrap().into());
    cluster.control_nodes("kill", &["node2", "node3"]);
    restart_node(&cluster, || {
        copy_files(&paths[1], &copy);
        move_directory(&paths[1], &hidden);
        // The node would format a missing directory.
        fs::write(&paths[1], "").unwrap();
        fs::write(cluster.get_config_path(), config.to_string()).unwrap();
    });
    assert_eq!(list_lost_slots(&cluster), [1, 1]);
    restart_node(&cluster, || {
        fs::remove_file(&paths[1]).unwrap();
        move_directory(&hidden, &paths[1]);
        fs::write(cluster.get_config_path(), text).unwrap();
    });
    assert_eq!(list_disks(&cluster)[..2], ["0 up 2", "1 up 2"]);
    assert_eq!(list_lost_slots(&cluster), [0; 0]);
}

fn read_table(path: &Path) -> Option<Value> {
    serde_json::from_slice(&fs::read(path).ok()?).ok()
}

#[test]
fn changes_of_the_disks_outlast_a_lost_or_outdated_table() {
    let cluster = start_cluster("10m");
    let table_path = cluster.get_cache_directory("node1").join("disks.json");
    let old_table = fs::read(&table_path).unwrap();
    let (paths, added_path) =
        (cluster.get_node("node1").data_dirs, cluster.get_directory().join("added"));
    cluster.run(&["disk", "add", "node1", added_path.to_str().unwrap()]);
    cluster.run(&["disk", "drain", "node1", "1"]);
    cluster.run(&["disk", "drain", "node1", "0"]);
    cluster.run(&["disk", "remove", "node1", "0"]);
    wait_until("the backups are current", || {
        [&paths[1], &added_path]
            .iter()
            .all(|it| read_table(&it.join("disks.json")) == read_table(&table_path))
    });
    for content in [&b"damaged"[..], &old_table] {
        restart_node(&cluster, || fs::write(&table_path, content).unwrap());
        wait_for_disks(&cluster, &["1 draining 0", "2 up 4"]);
    }
    check_data(&cluster);
}

#[test]
fn added_disk_is_added_again_with_its_data_after_the_table_and_its_backups_are_lost() {
    let cluster = start_cluster("10m");
    let path = cluster.get_directory().join("added");
    let add_disk = || cluster.run_json(&["disk", "add", "node1", path.to_str().unwrap()]);
    add_disk();
    cluster.run(&["disk", "drain", "node1", "1", "--no-wait"]);
    cluster.run(&["disk", "drain", "node1", "0"]);
    wait_for_disks(&cluster, &["0 draining 0", "1 draining 0", "2 up 4"]);
    let table_path = cluster.get_cache_directory("node1").join("disks.json");
    let paths = cluster.get_node("node1").data_dirs;
    restart_node(&cluster, || {
        fs::write(table_path, "damaged").unwrap();
        paths.iter().for_each(|it| fs::write(it.join("disks.json"), "damaged").unwrap());
    });
    let disk = add_disk();
    assert_eq!((&disk["slot"], &disk["replica_count"]), (&2.into(), &4.into()));
    check_data(&cluster);
}

#[test]
fn added_disk_has_the_resync_limits_of_its_host() {
    let cluster = TestCluster::start(&["--nodes", "1", "--set", "wal_size=12MiB"]);
    cluster.run(&["host", "resync-limits", "--concurrency", "7"]);
    cluster.run(&["disk", "add", "node1", cluster.get_directory().join("added").to_str().unwrap()]);
    wait_for_disks(&cluster, &["0 up 0", "1 up 0"]);
    cluster.run(&["disk", "remove", "node1", "0"]);
    let limits = &cluster.run_json(&["host", "list"])[0]["resync_limits"];
    assert_eq!(limits["concurrency"].as_u64().unwrap(), 7, "the added disk has other limits");
}
