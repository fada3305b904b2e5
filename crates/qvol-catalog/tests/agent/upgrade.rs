//! A store that an earlier release wrote.

use qvol_catalog::records::*;
use qvol_core::VolumeId;
use serde_json::json;

use crate::{CONVERGENCE_TIME, cluster::*, from_secs, names::*};

#[test]
fn first_start_raises_the_format_version_so_that_earlier_releases_leave_the_store_alone() {
    let mut cluster = Cluster::new(3);
    cluster.create_volume(0, "disk", &[]).unwrap();
    cluster.kill_hosts(0..3);
    let get_identity =
        |cluster: &Cluster| cluster.list_records::<Identity>(IDENTITY_KEY)[""].clone();
    let old = Identity { format_version: 1, ..get_identity(&cluster) };
    cluster.write_store(vec![(IDENTITY_KEY.into(), serde_json::to_string(&old).ok())]);
    cluster.start_host(1);
    cluster.run_for(from_secs(1));
    assert_eq!(get_identity(&cluster), Identity { format_version: 4, ..old });
    cluster.start_hosts(0..3);
    cluster.run_for(CONVERGENCE_TIME);
    cluster.assert_converged();
}

#[test]
fn create_that_the_first_release_placed_is_finished() {
    let mut cluster = Cluster::new(3);
    cluster.start_create(0, "disk", &[]);
    cluster.wait_until_placed();
    cluster.kill_hosts(0..3);
    let (key, text) = cluster.store.list_values(INTENT_PREFIX).next().unwrap();
    let (key, old_text) = (key.to_owned(), text.replace(r#","slot":0"#, ""));
    assert_ne!(old_text, text);
    cluster.write_store(vec![(key, Some(old_text))]);
    cluster.start_hosts(0..3);
    cluster.run_for(CONVERGENCE_TIME);
    cluster.assert_converged();
    assert!(cluster.list_volumes().contains_key("disk"));
}

/// Stops all hosts, makes the store one of `format_version` with `writes`, and starts `hosts`.
fn upgrade_store(
    cluster: &mut Cluster,
    format_version: u32,
    writes: Vec<(String, Option<serde_json::Value>)>,
    hosts: &[usize],
) {
    cluster.kill_hosts(0..cluster.hosts.len());
    let identity = cluster.list_records::<Identity>(IDENTITY_KEY)[""].clone();
    let identity = (IDENTITY_KEY.into(), Some(json!(Identity { format_version, ..identity })));
    let writes = writes.into_iter().chain([identity]);
    cluster.write_store(writes.map(|(key, value)| (key, value.map(|it| it.to_string()))).collect());
    cluster.start_hosts(hosts.iter().copied());
}

#[track_caller]
fn assert_store_is_migrated(cluster: &Cluster) {
    for prefix in ["catalog/abandoned/", "rivals/", "migrated-tombstones"] {
        assert_eq!(cluster.store.list_values(prefix).count(), 0, "{prefix}");
    }
    cluster.list_records::<String>(DELETED_PREFIX);
}

fn list_abandonment_writes(
    format_version: u32,
    volume: VolumeId,
) -> Vec<(String, Option<serde_json::Value>)> {
    let mut writes = vec![(format!("deleted/{volume}"), Some(json!({"name": "disk"})))];
    if format_version == 2 {
        writes.push((format!("catalog/abandoned/{volume}"), Some(json!("disk"))));
        writes.push(("migrated-tombstones".into(), Some(json!(true))));
    }
    writes
}

/// Returns a cluster whose running hosts never cached `disk`.
fn create_uncached_volume() -> (Cluster, VolumeId) {
    let mut cluster = Cluster::new(7);
    cluster.run_for(CONVERGENCE_TIME);
    cluster.kill_hosts([0, 4, 5, 6]);
    cluster.run_for(CONVERGENCE_TIME);
    let volume = cluster.create_volume(1, "disk", &OLD_HOSTS).unwrap().volume;
    cluster.run_for(CONVERGENCE_TIME);
    (cluster, volume)
}

#[test]
fn name_that_an_earlier_release_freed_without_a_majority_is_reserved() {
    for format_version in [1, 2] {
        let (mut cluster, volume) = create_uncached_volume();
        let mut writes = list_abandonment_writes(format_version, volume);
        writes.push(("catalog/volumes/disk".into(), None));
        upgrade_store(&mut cluster, format_version, writes, &[0, 4, 5, 6]);
        assert!(cluster.create_volume(0, "disk", &[]).is_err());
        cluster.run_for(CONVERGENCE_TIME);
        assert_store_is_migrated(&cluster);
        assert_eq!(cluster.get_catalog(4).abandoned_volumes[&volume].name, "disk");
        cluster.assert_name_is_taken(0);
        cluster.start_host(1);
        cluster.run_for(CONVERGENCE_TIME);
        assert_eq!(cluster.get_host_status(1).replicas.len(), 1);
    }
}

#[test]
fn name_that_an_earlier_release_reused_does_not_open_its_former_volume() {
    for (format_version, is_rival) in [(1, false), (2, false), (2, true)] {
        let (mut cluster, [old_volume, new_volume]) = reuse_lost_name();
        let mut record = json!(cluster.list_volumes()["disk"]);
        record["rivals"] = json!([{"volume": old_volume, "nodes": []}]);
        let writes = match is_rival {
            true => vec![("catalog/volumes/disk".into(), Some(record))],
            false => list_abandonment_writes(format_version, old_volume),
        };
        upgrade_store(&mut cluster, format_version, writes, &[0, 4, 5, 6]);
        cluster.run_for(CONVERGENCE_TIME);
        assert_store_is_migrated(&cluster);
        if is_rival {
            // That release also listed a newer volume as a rival, after a wipe.
            assert_name_is_refused(&mut cluster, 0);
            cluster.abandon_volume(0, old_volume);
            cluster.run_for(CONVERGENCE_TIME);
        }
        assert_eq!(cluster.resolve_name(0, "disk"), Ok(new_volume));
        assert_eq!(cluster.get_catalog(0).find_other_owner("disk", old_volume), Some(new_volume));
        cluster.kill_hosts(NEW_HOSTS);
        cluster.start_hosts(OLD_HOSTS);
        cluster.run_for(from_secs(10));
        cluster.store_fault = StoreFault::Down;
        (0..4).for_each(|index| assert_name_is_refused(&mut cluster, index));
    }
}

#[test]
fn volume_that_only_a_removed_record_listed_gets_its_name_back() {
    let (mut cluster, volume) = create_uncached_volume();
    let rivals = [VolumeId(7), volume].map(|volume| json!({"volume": volume, "nodes": []}));
    let writes = vec![
        ("catalog/volumes/disk".into(), None),
        ("rivals/disk".into(), Some(json!(rivals))),
        (format!("deleted/{}", VolumeId(7)), Some(json!("disk"))),
    ];
    upgrade_store(&mut cluster, 2, writes, &[0, 4, 5, 6]);
    cluster.run_for(CONVERGENCE_TIME);
    assert_store_is_migrated(&cluster);
    let record = &cluster.list_volumes()["disk"];
    assert_eq!((record.volume, &record.duplicates[..]), (volume, &[][..]));
    cluster.assert_name_is_taken(0);
}

#[test]
fn former_volume_does_not_regain_its_name_if_its_hosts_are_upgraded_first() {
    let (mut cluster, [old_volume, new_volume]) = reuse_lost_name();
    upgrade_store(&mut cluster, 2, list_abandonment_writes(2, old_volume), &OLD_HOSTS);
    cluster.run_for(CONVERGENCE_TIME);
    assert_eq!(cluster.list_volumes()["disk"].volume, new_volume);
    OLD_HOSTS.into_iter().for_each(|index| assert_name_is_refused(&mut cluster, index));
}

#[test]
fn drain_of_an_earlier_release_continues_unless_it_was_cancelled() {
    let mut cluster = Cluster::new(5);
    cluster.create_volume(0, "disk", &[0, 2, 3]).unwrap();
    cluster.run_for(CONVERGENCE_TIME);
    let old = Identity { format_version: 2, history: 1 };
    cluster.kill_hosts(0..5);
    let mut writes = vec![(IDENTITY_KEY.into(), serde_json::to_string(&old).ok())];
    for index in [2, 3] {
        let host = &format!(r#"{{"name":"host{index}","is_draining":true,"version":7}}"#);
        writes.push((format!("{HOST_PREFIX}host{index}"), Some(host.clone())));
    }
    let action = r#"{"cancel_drain":{"host":"host3","is_racing":false}}"#;
    let intent = format!(r#"{{"id":1,"unix_time":8,"action":{action}}}"#);
    writes.push((format!("{INTENT_PREFIX}drain/host3"), Some(intent)));
    cluster.write_store(writes);
    cluster.start_hosts(0..5);
    cluster.run_for(CONVERGENCE_TIME);
    let policy = cluster.get_catalog(0).policy;
    assert_eq!([2, 3].map(|index| policy.is_draining(get_node_id(index))), [true, false]);
    assert_eq!([2, 3].map(|index| cluster.get_host_status(index).replicas.len()), [0, 1]);
}
