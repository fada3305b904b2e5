//! What the store and the hosts forget of deleted volumes. No disk keeps a settled tombstone.

use qvol_catalog::{records::*, *};
use qvol_core::{Settings, VolumeId};

use crate::{CONVERGENCE_TIME, cluster::*, from_secs};

fn start_cluster(host_count: usize) -> Cluster {
    let settings = Settings { max_settled_tombstone_count: 0, ..Settings::default() };
    Cluster::with_settings(host_count, host_count, 0, settings)
}

fn count_host_tombstones(cluster: &mut Cluster) -> usize {
    let hosts = cluster.list_running_hosts().into_iter();
    hosts.map(|index| cluster.get_host_status(index).deleted_volumes.len()).sum()
}

fn has_stored_tombstone(cluster: &Cluster, volume: VolumeId) -> bool {
    cluster.store.list_values(&format!("{DELETED_PREFIX}{volume}")).count() > 0
}

/// Writes the tombstones of other volumes, as version 0.2.0 did.
fn write_tombstones(cluster: &mut Cluster, count: usize) {
    let volumes = Vec::from_iter((0..count).map(|_| VolumeId(cluster.rng.u64(..))));
    for volumes in volumes.chunks(MAX_OPERATION_COUNT) {
        let to_write = |volume| (format!("{DELETED_PREFIX}{volume}"), Some(r#""job""#.to_owned()));
        cluster.write_store(volumes.iter().map(to_write).collect());
    }
}

/// Returns a backup that lists `disk` on hosts 0 to 2, which has since been deleted and forgotten.
fn forget_volume(cluster: &mut Cluster) -> MemoryStore {
    cluster.create_volume(0, "disk", &[0, 1, 2]).unwrap();
    cluster.run_for(from_secs(30));
    let backup = cluster.store.clone();
    cluster.delete_volume(0, "disk", false).unwrap();
    cluster.run_for(CONVERGENCE_TIME);
    assert_eq!(count_host_tombstones(cluster), 0);
    backup
}

#[test]
fn store_with_the_tombstones_of_132_000_volumes_keeps_the_newest() {
    let mut cluster = start_cluster(3);
    write_tombstones(&mut cluster, 132_000);
    let volume = cluster.create_volume(0, "disk", &[]).unwrap().volume;
    cluster.delete_volume(0, "disk", false).unwrap();
    cluster.run_for(CONVERGENCE_TIME);
    assert_eq!(cluster.store.list_values(DELETED_PREFIX).count(), MAX_STORED_TOMBSTONE_COUNT);
    assert!(has_stored_tombstone(&cluster, volume));
}

#[test]
fn store_keeps_a_tombstone_for_an_absent_host_whose_peers_lose_theirs() {
    let mut cluster = start_cluster(5);
    let volume = cluster.create_volume(0, "disk", &[2, 3, 4]).unwrap().volume;
    cluster.run_for(from_secs(30));
    cluster.kill_host(4);
    cluster.delete_volume(0, "disk", false).unwrap();
    write_tombstones(&mut cluster, MAX_STORED_TOMBSTONE_COUNT);
    (2..4).for_each(|index| cluster.wipe_host(index));
    cluster.start_hosts(2..4);
    cluster.run_for(2 * CONVERGENCE_TIME);
    assert!(has_stored_tombstone(&cluster, volume));
    cluster.start_host(4);
    cluster.run_for(CONVERGENCE_TIME);
    // The store's word deletes no replica, and keeps this one from taking the name.
    assert_eq!(cluster.get_host_status(4).replicas.len(), 1);
    assert!(has_stored_tombstone(&cluster, volume));
    assert_eq!(cluster.list_volumes().len(), 0);
    assert_ne!(cluster.create_volume(0, "disk", &[]).unwrap().volume, volume);
    cluster.discard_replica(4, volume);
    cluster.run_for(CONVERGENCE_TIME);
    assert!(!has_stored_tombstone(&cluster, volume));
    cluster.assert_converged();
}

#[test]
fn deletion_that_the_store_has_missed_is_kept_until_it_frees_the_name() {
    let mut cluster = start_cluster(3);
    cluster.create_volume(0, "disk", &[]).unwrap();
    cluster.run_for(CONVERGENCE_TIME);
    cluster.store_fault = StoreFault::RejectingWrites;
    cluster.delete_volume(0, "disk", false).unwrap();
    cluster.run_for(CONVERGENCE_TIME);
    assert_eq!(count_host_tombstones(&mut cluster), 3);
    cluster.store_fault = StoreFault::None;
    cluster.run_for(CONVERGENCE_TIME);
    assert_eq!(count_host_tombstones(&mut cluster), 0);
    cluster.assert_converged();
}

#[test]
fn restored_store_frees_the_name_of_a_forgotten_volume() {
    for is_unnoticed in [false, true] {
        let mut cluster = start_cluster(5);
        let backup = forget_volume(&mut cluster);
        if is_unnoticed {
            cluster.kill_hosts(0..5);
            cluster.hosts.iter_mut().for_each(|host| host.disk.1.store_version = (0, 0));
        }
        cluster.store = backup;
        cluster.start_hosts(0..5);
        cluster.run_for(CONVERGENCE_TIME);
        cluster.assert_converged();
        assert_eq!(cluster.store.list_values(DELETED_PREFIX).count(), 0);
        cluster.create_volume(3, "disk", &[]).unwrap();
    }
}

#[test]
fn restored_listing_stays_until_every_host_answers() {
    let mut cluster = start_cluster(6);
    let backup = forget_volume(&mut cluster);
    cluster.kill_hosts([2, 5]);
    cluster.run_for(CONVERGENCE_TIME);
    cluster.store = backup;
    cluster.run_for(2 * CONVERGENCE_TIME);
    assert!(cluster.list_volumes().contains_key("disk"));
    cluster.start_host(5);
    cluster.run_for(CONVERGENCE_TIME);
    assert!(cluster.list_volumes().contains_key("disk"));
    cluster.start_host(2);
    cluster.run_for(CONVERGENCE_TIME);
    assert!(cluster.list_volumes().is_empty());
}

#[test]
fn volume_that_has_lost_every_replica_stays_listed_through_a_restore() {
    let mut cluster = start_cluster(5);
    cluster.create_volume(0, "disk", &[2, 3, 4]).unwrap();
    cluster.run_for(CONVERGENCE_TIME);
    let backup = cluster.store.clone();
    cluster.create_volume(0, "other", &[]).unwrap();
    (2..5).for_each(|index| cluster.wipe_host(index));
    cluster.kill_hosts(0..2);
    cluster.start_hosts(0..5);
    cluster.run_for(CONVERGENCE_TIME);
    cluster.store = backup;
    cluster.run_for(2 * CONVERGENCE_TIME);
    assert!(cluster.list_volumes().contains_key("disk"));
}

#[test]
fn name_and_replica_of_a_single_silent_host_stay() {
    let mut cluster = start_cluster(5);
    cluster.create_volume(0, "disk", &[2, 3, 4]).unwrap();
    cluster.run_for(CONVERGENCE_TIME);
    let record = serde_json::to_string(&cluster.list_volumes()["disk"]).unwrap();
    cluster.kill_host(4);
    (2..4).for_each(|index| cluster.wipe_host(index));
    cluster.kill_hosts(0..2);
    // No cache, and no report, has the volume when the store lists it again.
    cluster.hosts.iter_mut().for_each(|host| host.disk.1.volumes = Default::default());
    cluster.store = MemoryStore::default();
    cluster.start_hosts(0..4);
    cluster.run_for(CONVERGENCE_TIME);
    cluster.write_store(vec![(format!("{VOLUME_PREFIX}disk"), Some(record))]);
    cluster.create_volume(0, "other", &[]).unwrap();
    cluster.run_for(CONVERGENCE_TIME);
    assert!(cluster.list_volumes().contains_key("disk"));
    cluster.start_host(4);
    cluster.run_for(2 * CONVERGENCE_TIME);
    assert!(cluster.list_held_volumes().contains_key("disk"));
    assert!(cluster.list_volumes().contains_key("disk"));
}

#[test]
fn restored_create_intent_does_not_revive_a_forgotten_volume() {
    for (is_placed, is_stopped) in [(false, false), (true, false), (false, true), (true, true)] {
        let mut cluster = start_cluster(4);
        let token = cluster.start_create(0, "disk", &[]);
        cluster.wait_until_intent_recorded();
        if is_placed {
            cluster.wait_until_placed();
        }
        let backup = cluster.store.clone();
        cluster.wait_for_result(token).unwrap();
        cluster.delete_volume(0, "disk", false).unwrap();
        cluster.run_for(2 * CONVERGENCE_TIME);
        assert_eq!(count_host_tombstones(&mut cluster), 0);
        cluster.kill_hosts((0..4).filter(|_| is_stopped));
        cluster.store = backup;
        cluster.start_hosts(0..4);
        cluster.run_for(CONVERGENCE_TIME);
        assert_eq!(cluster.list_held_volumes().len(), 0);
        cluster.assert_converged();
    }
}

#[test]
fn busy_node_reuses_a_name_whose_deletion_it_never_saw() {
    let mut cluster = start_cluster(4);
    cluster.run_for(from_secs(30));
    let node = (cluster.get_leader() + 1) % 4;
    cluster.create_volume(node, "disk", &[]).unwrap();
    cluster.run_for(from_secs(2));
    // This node's survey now has the volume, and never becomes idle.
    cluster.create_volume(node, "first", &[]).unwrap();
    let volume = cluster.list_volumes()["disk"].volume;
    cluster.delete_volume(cluster.get_leader(), "disk", false).unwrap();
    write_tombstones(&mut cluster, MAX_STORED_TOMBSTONE_COUNT);
    cluster.run_for(from_secs(50));
    assert!(!has_stored_tombstone(&cluster, volume));
    cluster.create_volume(node, "disk", &[]).unwrap();
}

#[test]
fn old_survey_of_the_reconciler_keeps_no_tombstone() {
    let mut cluster = start_cluster(3);
    let volume = cluster.create_volume(0, "disk", &[]).unwrap().volume;
    let leader = cluster.get_leader();
    // A new reconciler surveys the hosts once.
    cluster.kill_host(leader);
    cluster.start_host(leader);
    cluster.run_for(CONVERGENCE_TIME);
    cluster.delete_volume((leader + 1) % 3, "disk", false).unwrap();
    write_tombstones(&mut cluster, MAX_STORED_TOMBSTONE_COUNT);
    cluster.run_for(CONVERGENCE_TIME);
    assert!(!has_stored_tombstone(&cluster, volume));
}

#[test]
fn restored_resize_of_a_forgotten_volume_is_dropped() {
    let mut cluster = start_cluster(3);
    cluster.create_volume(0, "disk", &[]).unwrap();
    let resize =
        Operation::ResizeVolume { name: "disk".into(), location: None, size_bytes: 1 << 30 };
    let token = cluster.start_operation(0, resize);
    cluster.wait_until_intent_recorded();
    let backup = cluster.store.clone();
    cluster.wait_for_result(token).unwrap();
    cluster.delete_volume(0, "disk", false).unwrap();
    cluster.run_for(2 * CONVERGENCE_TIME);
    cluster.store = backup;
    cluster.run_for(CONVERGENCE_TIME);
    cluster.assert_converged();
}

#[test]
fn returning_host_lists_none_of_the_many_volumes_that_were_deleted_in_its_absence() {
    let mut cluster = Cluster::new(4);
    let names = Vec::from_iter((0..2 * MAX_OPERATION_COUNT).map(|index| format!("job{index}")));
    for name in &names {
        cluster.create_volume(0, name, &[0, 1, 2]).unwrap();
    }
    cluster.wait_until("host 3 lists all", |it| it.get_catalog(3).volumes.len() == names.len());
    cluster.kill_host(3);
    for name in &names {
        cluster.delete_volume(0, name, false).unwrap();
    }
    cluster.start_host(3);
    cluster.wait_until("host 3 has synced", |it| it.get_catalog(3).volumes.len() < names.len());
    assert_eq!(cluster.get_catalog(3).volumes.len(), 0);
}

#[test]
fn restored_volume_outlives_the_tombstones_of_the_store_and_of_a_later_host() {
    let mut cluster = Cluster::new(4);
    let volume = cluster.create_volume(0, "disk", &[0, 1, 2]).unwrap().volume;
    cluster.run_for(from_secs(30));
    cluster.kill_hosts(0..3);
    let backups = [0, 1, 2].map(|index| cluster.hosts[index].disk.clone());
    cluster.start_hosts(0..3);
    cluster.run_for(from_secs(5));
    let location = cluster.list_volumes()["disk"].get_location();
    let call = qvol_core::VolumeCall::Move { from: get_node_id(2), to: Some(get_node_id(3)) };
    cluster.run_call(0, qvol_core::Call::Volume(location, call)).unwrap();
    cluster.run_for(CONVERGENCE_TIME);
    cluster.delete_volume(0, "disk", false).unwrap();
    cluster.run_for(CONVERGENCE_TIME);
    assert!(has_stored_tombstone(&cluster, volume));
    assert_eq!(cluster.get_host_status(3).deleted_volumes, [volume]);

    cluster.kill_hosts(0..4);
    for (host, backup) in cluster.hosts.iter_mut().zip(backups) {
        host.disk = backup;
    }
    // A replica without a controller must not obey the store.
    cluster.start_host(0);
    cluster.run_for(2 * CONVERGENCE_TIME);
    cluster.start_hosts(1..3);
    cluster.run_for(from_secs(5));
    cluster.start_host(3);
    cluster.run_for(2 * CONVERGENCE_TIME);
    assert_eq!([0, 1].map(|index| cluster.get_host_status(index).replicas.len()), [1, 1]);
    assert_eq!(cluster.list_volumes()["disk"].volume, volume);
    assert_eq!(count_host_tombstones(&mut cluster), 0);
    assert!(!has_stored_tombstone(&cluster, volume));
}

#[test]
fn restored_listing_is_removed_although_the_reconciler_restarts() {
    let mut cluster = start_cluster(3);
    cluster.store = forget_volume(&mut cluster);
    cluster.run_for(from_secs(8));
    let leader = cluster.get_leader();
    assert!(cluster.get_catalog(leader).volumes.contains_key("disk"));
    cluster.kill_host(leader);
    cluster.start_host(leader);
    cluster.run_for(2 * CONVERGENCE_TIME);
    assert!(cluster.list_volumes().is_empty());
}

/// An expected failure. See `journal/bugs/restored-store-undoes-deletes.md`.
#[test]
#[should_panic(expected = "the forgotten volume stays listed")]
fn restored_listing_is_removed_although_all_its_hosts_restart() {
    let mut cluster = start_cluster(3);
    cluster.store = forget_volume(&mut cluster);
    cluster.run_for(from_secs(8));
    assert!((0..3).all(|index| cluster.get_catalog(index).volumes.contains_key("disk")));
    cluster.kill_hosts(0..3);
    cluster.start_hosts(0..3);
    cluster.run_for(2 * CONVERGENCE_TIME);
    assert!(cluster.list_volumes().is_empty(), "the forgotten volume stays listed");
}

#[test]
fn restored_create_intent_does_not_undo_its_cancellation() {
    let mut cluster = Cluster::new(3);
    cluster.create_volume(0, "first", &[]).unwrap();
    cluster.kill_host(2);
    cluster.create_volume(0, "disk", &[]).unwrap_err();
    assert_eq!(cluster.list_intents().len(), 1);
    let backup = cluster.store.clone();
    cluster.run_operation(0, Operation::CancelCreate("disk".into(), None)).unwrap();
    cluster.start_host(2);
    cluster.run_for(CONVERGENCE_TIME);
    cluster.create_volume(0, "second", &[]).unwrap();
    cluster.run_for(from_secs(5));
    cluster.store = backup;
    cluster.run_for(2 * CONVERGENCE_TIME);
    assert_eq!(Vec::from_iter(cluster.list_volumes().into_keys()), ["first", "second"]);
}
