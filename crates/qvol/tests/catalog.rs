//! The catalog on real processes and a real etcd: outages, wipes, restores and large batches.

mod common;

use std::{collections::BTreeMap, fs, path::Path, process::Command, thread, time::Duration};

use common::*;
use qvol_catalog::{EtcdTls, StoreConfig, StoreRequest, records::*};
use qvol_transport::credentials::Credentials;

/// Reads the store directly. Returns the values under `prefix` by the rest of their keys.
fn list_values(cluster: &TestCluster, prefix: &str) -> Option<BTreeMap<String, String>> {
    let config = &cluster.get_dev_status()["store"];
    let endpoints = serde_json::from_value(config["endpoints"].clone()).unwrap();
    let get_path = |key: &str| config[key].as_str().unwrap().into();
    let identity_files = Some((get_path("certificate_file"), get_path("key_file")));
    let tls = Some(EtcdTls { ca_file: get_path("ca_file"), identity_files });
    let credentials = Credentials::load(&cluster.get_node("node1").credentials_dir).unwrap();
    let store =
        StoreConfig::Etcd { endpoints, tls }.open(credentials.get_identity().cluster).unwrap();
    let request =
        StoreRequest::List { prefix: prefix.into(), after_key: String::new(), limit: 10_000 };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let entries = runtime.block_on(store.execute(request)).ok()?.entries.into_iter();
    Some(entries.map(|entry| (entry.key[prefix.len()..].into(), entry.value.unwrap())).collect())
}

/// Waits until the store lists exactly `expected` names with these sizes in MiB, and no intent.
#[track_caller]
fn wait_until_listed(cluster: &TestCluster, expected: &[(&str, u64)]) {
    wait_until(&format!("the store lists {expected:?}"), || {
        let Some(values) = list_values(cluster, VOLUME_PREFIX) else { return false };
        let sizes = values.iter().map(|(name, value)| {
            (name.as_str(), serde_json::from_str::<VolumeRecord>(value).unwrap().size_bytes >> 20)
        });
        sizes.eq(expected.iter().copied())
            && list_values(cluster, INTENT_PREFIX).is_some_and(|intents| intents.is_empty())
    });
}

/// Kills etcd, lets `change` alter its data directories, and starts it again.
fn change_store_files(cluster: &TestCluster, change: impl FnOnce(&Path)) {
    cluster.run_dev(&["store", "kill"]);
    change(&cluster.get_directory().join("store"));
    cluster.run_dev(&["store", "restore"]);
}

#[test]
fn restored_and_wiped_stores_are_repaired_and_undo_nothing() {
    let cluster = TestCluster::start(&["--store", "etcd"]);
    cluster.create_volume("deleted", "1MiB", &[]);
    cluster.create_volume("resized", "1MiB", &[]);
    let backup = cluster.get_directory().join("backup");
    change_store_files(&cluster, |store| {
        drop(run_command(Command::new("cp").arg("-a").arg(store).arg(&backup)))
    });
    cluster.run(&["volume", "delete", "deleted"]);
    cluster.run(&["volume", "resize", "resized", "--size", "2MiB"]);
    cluster.create_volume("added", "3MiB", &[]);
    run_qemu_io(&cluster.get_uri("node1", "added"), &["write -P 7 0 1M"]);

    let restore = |store: &Path| fs::rename(&backup, store).unwrap();
    let wipe = |store: &Path| fs::create_dir(store).unwrap();
    for replace in [&restore as &dyn Fn(&Path), &wipe] {
        change_store_files(&cluster, |store| {
            fs::remove_dir_all(store).unwrap();
            replace(store);
        });
        assert_contains(
            &cluster.run_failing(&["volume", "create", "added", "--size", "1MiB"]),
            "already exists",
        );
        wait_until_listed(&cluster, &[("added", 3), ("resized", 2)]);
        run_qemu_io(&cluster.get_uri("node5", "added"), &["read -P 7 0 1M"]);
    }
    wait_until("every host has registered again", || {
        list_values(&cluster, HOST_PREFIX).is_some_and(|hosts| hosts.len() == 5)
    });
}

#[test]
fn intent_outlives_its_node_the_reconciler_and_a_store_outage() {
    let cluster = TestCluster::start(&["--store", "etcd"]);
    let leader = list_values(&cluster, LEADER_KEY).unwrap().remove("").unwrap();
    let others = Vec::from_iter(ALL_NODES.into_iter().filter(|name| *name != leader));
    cluster.create_volume("disk", "1MiB", &others[1..]);
    cluster.control_nodes("kill", &[others[2], others[3]]);
    let resize = ["volume", "resize", "disk", "--size", "2MiB"];
    let _client = cluster.spawn("resize", &mut cluster.build_command(&resize));
    wait_until("the intent is recorded", || {
        list_values(&cluster, INTENT_PREFIX).is_some_and(|intents| intents.len() == 1)
    });
    cluster.run_dev(&["store", "kill"]);
    cluster.control_nodes("kill", &[&leader, others[0], others[1]]);
    cluster.control_nodes("start", &others);
    let error = cluster.run_failing(&["volume", "create", "refused", "--size", "1MiB"]);
    assert_contains(&error, "No intent was recorded");
    cluster.run_dev(&["store", "restore"]);
    wait_until_listed(&cluster, &[("disk", 2)]);
    assert_eq!(cluster.show_volume("disk")["size_bytes"], 2 << 20);
}

#[test]
fn lock_storm_is_reported_and_leaves_the_catalog_intact() {
    for store in ["etcd", "sqlite"] {
        let cluster = TestCluster::start(&["--store", store, "--nodes", "3"]);
        cluster.create_volume("before", "1MiB", &[]);
        cluster.run_dev(&["store", "lock-storm"]);
        wait_until("status reports the store as unavailable", || {
            thread::sleep(Duration::from_millis(500));
            let output = cluster.build_command(&["status", "--json"]).output().unwrap();
            serde_json::from_slice::<serde_json::Value>(&output.stdout).unwrap()["store"]["is_available"]
                == false
        });
        cluster.run_dev(&["store", "restore"]);
        cluster.create_volume("after", "1MiB", &[]);
        assert_contains(
            &cluster.run_failing(&["volume", "create", "before", "--size", "1MiB"]),
            "already exists",
        );
    }
}

#[test]
fn creates_keep_names_unique_concurrently_and_in_a_batch() {
    let cluster = TestCluster::start(&["--store", "etcd"]);
    let create = ["volume", "create", "contended", "--size", "1MiB"];
    let spawn_client =
        |index| cluster.spawn(&format!("create{index}"), &mut cluster.build_command(&create));
    let mut clients = Vec::from_iter((0..12).map(spawn_client));
    clients.retain_mut(|client| !client.wait_for_exit().success());
    assert_eq!(clients.len(), 11);
    clients.iter().for_each(|client| assert_contains(&client.read_log(), "already exists"));

    cluster.run(&["volume", "create", "batch", "--size", "1MiB", "--count", "1000"]);
    let mut names = Vec::from_iter((1..=1000).map(|number| format!("batch-{number}")));
    names.push("contended".into());
    names.sort();
    wait_until_listed(&cluster, &Vec::from_iter(names.iter().map(|name| (name.as_str(), 1))));
    run_qemu_io(&cluster.get_uri("node4", "batch-1000"), &["write -P 7 0 4k", "read -P 7 0 4k"]);
    wait_until("the hosts report three replicas of each volume", || {
        let reports = list_values(&cluster, STATUS_PREFIX).unwrap_or_default().into_values();
        let reports = reports.map(|value| serde_json::from_str::<HostReport>(&value).unwrap());
        reports.map(|report| report.replicas.len()).sum::<usize>() == 3 * names.len()
    });
}

#[test]
fn unknown_name_needs_the_store_while_a_host_is_down() {
    let cluster = TestCluster::start(&["--store", "etcd"]);
    cluster.create_volume("disk", "1MiB", &[]);
    let attach = cluster.start_attach("attach", &[]);
    cluster.control_nodes("kill", &["node3"]);
    // A standalone frontend reads the store through a host.
    for uri in [cluster.get_uri("node1", "typo"), attach.get_uri("typo")] {
        let error = run_failing_command(Command::new("qemu-img").args(["info", &uri]));
        assert_contains(&error, "no volume has this name");
    }
    assert_contains(&cluster.run_failing(&["volume", "show", "typo"]), "no volume \"typo\"");
    cluster.run_dev(&["store", "kill"]);
    assert_contains(&cluster.run_failing(&["volume", "show", "typo"]), "cannot determine");
}
