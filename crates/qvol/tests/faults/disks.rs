//! Disks that are wiped, rolled back, corrupt, failing or full.

use std::{
    fs::{self, File},
    os::unix::fs::FileExt,
    path::Path,
    process::Command,
    time::Duration,
};

use qvol_check::check::{Endpoint, LoadOptions, RecorderOptions};

use crate::{
    common::*,
    injection::{inject_disk_fault, start_traceable_scenario},
    scenario::*,
};

fn copy_directory(from: &Path, to: &Path) {
    if to.exists() {
        fs::remove_dir_all(to).unwrap();
    }
    run_command(Command::new("cp").args(["-a", "--sparse=always"]).arg(from).arg(to));
}

/// Changes one byte in every `stride` of the first 16 MiB of the file.
fn damage_file(path: &Path, stride: usize) {
    let file = File::options().read(true).write(true).open(path).unwrap();
    for offset in (20..file.metadata().unwrap().len().min(16 << 20)).step_by(stride) {
        let mut byte = [0];
        file.read_exact_at(&mut byte, offset).unwrap();
        file.write_all_at(&[byte[0].wrapping_add(1)], offset).unwrap();
    }
    file.sync_all().unwrap();
}

fn build_uniform_options() -> LoadOptions {
    LoadOptions { block_skew: 0.0, ..build_load_options() }
}

#[derive(PartialEq)]
enum Damage {
    /// node2 must not vote until it is replaced.
    Disqualifying,
    /// node2 may serve what is intact.
    Partial,
}

/// Writes to node1 and node2 alone, then lets node2 return with `change_disk` applied and form a
/// majority with the stale node3. `change_disk` gets node2's directory and an earlier copy of it.
fn run_damaged_majority(
    node_count: usize,
    damage: Damage,
    change_disk: impl Fn(&Scenario, &Path, &Path),
) {
    let recorder = RecorderOptions { block_count: 2048, ..RecorderOptions::default() };
    let scenario =
        Scenario::start(ScenarioOptions { node_count, recorder, ..ScenarioOptions::default() });
    let attach = scenario.start_attach("attach", &[]);
    let uris = scenario.list_attach_uris(&attach);
    let writers = scenario.start_load(&Endpoint::list_writers(&uris), build_uniform_options());
    let (directory, copy) =
        (scenario.get_node("node2").data_dir, scenario.get_directory().join("copy"));
    scenario.control_nodes("kill", &["node2"]);
    copy_directory(&directory, &copy);
    scenario.control_nodes("start", &["node2"]);
    scenario.wait_until_all_healthy();
    // Long enough for node3 to witness node2's later state, and to save that.
    assert_serving_for(&writers, OUTAGE_DURATION);
    scenario.control_nodes("kill", &["node3"]);
    assert_serving_for(&writers, Duration::from_secs(2));
    stop_load(writers);

    scenario.control_nodes("kill", &["node1", "node2"]);
    change_disk(&scenario, &directory, &copy);
    scenario.control_nodes("start", &["node2", "node3"]);
    let readers =
        scenario.recorder.start_load(&Endpoint::list_readers(&uris), build_uniform_options());
    let readers = readers.unwrap();
    if damage == Damage::Disqualifying {
        assert_blocked(&readers);
        assert_eq!(scenario.show_volume(VOLUME)["state"], "unavailable");
    } else {
        std::thread::sleep(OUTAGE_DURATION);
    }
    scenario.control_nodes("start", &["node1"]);
    assert_serving(&readers);
    let writers = scenario.start_writers(&uris);
    scenario.wait_until_all_healthy();
    stop_load(writers);
    stop_load(readers);
    scenario.control_nodes("kill", &["node1"]);
    scenario.verify_history("node2");
}

#[test]
fn wiped_disk_does_not_vote_and_is_replaced() {
    run_damaged_majority(5, Damage::Disqualifying, |scenario, _, _| {
        scenario.control_nodes("wipe", &["node2"])
    });
}

#[test]
fn three_nodes_heal_a_wiped_disk() {
    run_damaged_majority(3, Damage::Disqualifying, |scenario, _, _| {
        scenario.control_nodes("wipe", &["node2"])
    });
}

#[test]
fn rolled_back_disk_does_not_vote_and_is_replaced() {
    run_damaged_majority(3, Damage::Disqualifying, |_, directory, copy| {
        copy_directory(copy, directory)
    });
}

#[test]
fn copy_of_another_nodes_disk_does_not_vote_and_is_replaced() {
    run_damaged_majority(4, Damage::Disqualifying, |scenario, directory, _| {
        copy_directory(&scenario.get_node("node3").data_dir, directory);
    });
}

#[test]
fn damaged_checkpoints_do_not_vote() {
    run_damaged_majority(3, Damage::Disqualifying, |_, directory, _| {
        (0..2)
            .for_each(|copy| damage_file(&directory.join(format!("mapped/checkpoint-{copy}")), 512))
    });
}

#[test]
fn missing_wal_does_not_vote() {
    run_damaged_majority(3, Damage::Disqualifying, |_, directory, _| {
        fs::remove_file(directory.join("mapped/wal")).unwrap()
    });
}

#[test]
fn damaged_wal_loses_no_write() {
    run_damaged_majority(3, Damage::Partial, |_, directory, _| {
        damage_file(&directory.join("mapped/wal"), 256 << 10)
    });
}

#[test]
fn damaged_map_loses_no_write() {
    run_damaged_majority(3, Damage::Partial, |_, directory, _| {
        damage_map_pages(&directory.join("mapped/data-0"), |_| true)
    });
}

#[test]
fn damaged_catalog_cache_loses_no_write() {
    run_damaged_majority(3, Damage::Partial, |scenario, _, _| {
        damage_file(&scenario.get_cache_directory("node2").join("catalog"), 16)
    });
}

#[test]
fn one_damaged_replica_does_not_keep_a_node_from_serving_its_others() {
    let scenario = Scenario::start(ScenarioOptions {
        settings: &["wal_size=1MiB"],
        placements: &[&REPLICA_NODES, &REPLICA_NODES],
        ..ScenarioOptions::default()
    });
    let writers = scenario.start_writers(&scenario.list_node_uris("node4"));
    assert_serving_for(&writers, Duration::from_secs(2));
    scenario.control_nodes("kill", &["node1", "node2"]);
    let mut first_replica = None;
    damage_map_pages(&scenario.get_node("node2").get_storage_path("data-0"), |replica| {
        *first_replica.get_or_insert(replica) == replica
    });
    scenario.control_nodes("start", &["node2"]);
    wait_until("one volume is writable and the other is not", || {
        writers.finish_phase().unwrap();
        std::thread::sleep(Duration::from_secs(2));
        let volumes = writers.get_statistics().unwrap().volumes;
        volumes.iter().filter(|volume| volume.write_count > 0).count() == 1
    });
    assert_eq!(scenario.get_counter("node2", "replicas_lost"), 1);
    scenario.control_nodes("start", &["node1"]);
    scenario.wait_until_all_healthy();
    stop_load(writers);
    scenario.verify_history("node2");
}

#[test]
fn replica_whose_disk_returns_errors_is_replaced() {
    let scenario = start_traceable_scenario();
    let writers = scenario.start_writers(&scenario.list_node_uris("node1"));
    let fault = inject_disk_fault(&scenario, "node2", "error=EIO");
    assert_serving_for(&writers, Duration::from_secs(2));
    scenario.wait_for_volumes("node2 is replaced", |volume| {
        volume["state"] == "healthy" && !list_replica_nodes(volume).contains("node2")
    });
    drop(fault);
    scenario.control_nodes("kill", &["node3"]);
    stop_load(writers);
    scenario.verify_history("node4");
}

#[test]
fn bit_rot_is_repaired_on_read_and_by_scrub_and_never_served() {
    // Nearly all blocks have left so small a WAL for the data file.
    let scenario = Scenario::start(ScenarioOptions {
        node_count: 3,
        settings: &["wal_size=1MiB"],
        recorder: RecorderOptions { block_count: 4096, ..RecorderOptions::default() },
        ..ScenarioOptions::default()
    });
    let uris = scenario.list_node_uris("node1");
    let writers = scenario.start_load(&Endpoint::list_writers(&uris), build_uniform_options());
    assert_serving_for(&writers, Duration::from_secs(1));
    stop_load(writers);
    scenario.wait_until_all_healthy();
    let damage_replicas = |nodes: &[&str]| {
        scenario.control_nodes("kill", nodes);
        for node in nodes {
            damage_data_blocks(&scenario.get_node(node).get_storage_path("data-0"));
        }
        scenario.control_nodes("start", nodes);
        scenario.wait_until_all_healthy();
    };
    // Waits until `trigger` repairs nothing more. About 2,048 blocks are corrupt.
    let wait_for_repairs = |node: &str, trigger: &dyn Fn()| {
        let mut last_count = 0;
        wait_until(&format!("{node} is repaired"), || {
            trigger();
            std::thread::sleep(Duration::from_secs(3));
            let count = scenario.get_counter(node, "repaired_blocks");
            count > 1500 && std::mem::replace(&mut last_count, count) == count
        });
    };

    // The controller follows a sole reader, and reads from its own replica.
    damage_replicas(&["node1"]);
    let readers = scenario.start_readers(&uris);
    scenario.wait_for_controllers("node1");
    // A read that is hedged to another replica may never look at node1's copy.
    wait_for_repairs("node1", &|| scenario.recorder.read_back(&uris).unwrap());
    stop_load(readers);

    // Only the repaired copy is intact now.
    damage_replicas(&["node2", "node3"]);
    scenario.run(&["volume", "scrub", VOLUME]);
    wait_for_repairs("node2", &|| {});
    wait_for_repairs("node3", &|| {});
    damage_replicas(&["node1"]);
    scenario.verify_history("node1");

    damage_replicas(&REPLICA_NODES);
    let error = scenario.recorder.read_back(&uris).unwrap_err();
    assert_contains(&error.to_string(), "Input/output error");
    let verdict = scenario.recorder.lock_history().check();
    assert!(verdict.has_passed(), "{verdict}");
}

#[test]
fn one_full_disk_is_skipped_and_a_full_majority_fails_only_allocating_writes() {
    let scenario = Scenario::start(ScenarioOptions {
        node_count: 3,
        settings: &["wal_size=16MiB", "node3.capacity=96MiB", "node2.capacity=256MiB"],
        ..ScenarioOptions::default()
    });
    let uris = scenario.list_node_uris("node1");
    let uri = scenario.get_uri("node1", VOLUME);
    let writers = scenario.start_writers(&uris);
    run_qemu_io(&uri, &["write -P 1 64M 128M"]);
    scenario.wait_for_volumes("node3 is full", |volume| {
        let replicas = volume["replicas"].as_array().unwrap();
        replicas.iter().any(|replica| replica["node"] == "node3" && replica["fault"] == "full")
    });
    assert_serving_for(&writers, Duration::from_secs(2));

    let mut fill = Command::new("timeout");
    let output =
        fill.args(["60", "qemu-io", "-f", "raw", &uri, "-c", "write -P 2 256M 512M"]).output();
    assert_contains(&String::from_utf8_lossy(&output.unwrap().stdout), "No space left on device");
    let errors = writers.stop(RECOVERY_LIMIT).unwrap().errors;
    assert!(errors.keys().all(|error| *error == ENOSPC), "{errors:?}");
    // A kill before that commit would leave this process the writer, and so get it fenced below.
    scenario.wait_for_volumes("the writer has left", |volume| {
        volume["writing_clients"].as_array().unwrap().is_empty()
    });

    // Takeover, reads and discard need no space.
    scenario.control_nodes("kill", &REPLICA_NODES);
    scenario.control_nodes("start", &["node2", "node3"]);
    scenario.verify_history("node2");
    run_qemu_io(
        &scenario.get_uri("node2", VOLUME),
        &["read -P 1 64M 128M", "write -z -u 64M 960M"],
    );
    scenario.control_nodes("start", &["node1"]);
    scenario.wait_until_all_healthy();
    stop_load(scenario.start_writers(&uris));
    scenario.verify_history("node3");
}

#[test]
fn takeover_stores_its_recovered_entries_on_a_member_without_space() {
    let scenario = Scenario::start(ScenarioOptions { node_count: 3, ..ScenarioOptions::default() });
    scenario.control_nodes("kill", &["node3"]);
    let options = LoadOptions { rate: None, ..build_load_options() };
    let writers =
        scenario.start_load(&Endpoint::list_writers(&scenario.list_node_uris("node1")), options);
    // node2 has not heard that its last entries are committed, and node3 lacks them.
    scenario.control_nodes("kill", &["node1", "node2"]);
    writers.stop(Duration::ZERO).unwrap();
    let config = fs::read_to_string(scenario.get_config_path()).unwrap();
    let config = config.replace("[hosts.node3]", "[hosts.node3]\ncapacity = \"1MiB\"");
    fs::write(scenario.get_config_path(), config).unwrap();
    scenario.control_nodes("start", &["node2", "node3"]);
    stop_load(scenario.start_readers(&scenario.list_node_uris("node2")));
    assert_contains(&scenario.show_volume(VOLUME).to_string(), r#""fault":"full""#);
    scenario.verify_history("node3");
}
