//! A plain name never opens a volume that a reachable node knows to have lost that name.

use qvol_catalog::*;
use qvol_core::{Call, CallError, HostCall, Reply, VolumeId};

use crate::{CONVERGENCE_TIME, cluster::*, from_secs, operations::SIZE_BYTES};

const OLD_HOSTS: [usize; 3] = [1, 2, 3];
const NEW_HOSTS: [usize; 3] = [4, 5, 6];

/// Returns the old and the new volume of a name. Only host 0, which has no replica, still runs.
fn reuse_name() -> (Cluster, [VolumeId; 2]) {
    let mut cluster = Cluster::new(7);
    let volume = cluster.create_volume(0, "disk", &OLD_HOSTS).unwrap().volume;
    cluster.run_for(from_secs(15));
    cluster.kill_hosts(OLD_HOSTS);
    cluster.run_operation(0, Operation::AbandonVolume { name: "disk".into(), volume }).unwrap();
    let successor = cluster.create_volume(0, "disk", &NEW_HOSTS).unwrap().volume;
    cluster.run_for(from_secs(15));
    cluster.kill_hosts(NEW_HOSTS);
    (cluster, [volume, successor])
}

fn resolve_name(cluster: &mut Cluster, index: usize) -> Result<VolumeId, CallError> {
    cluster.run_call(index, Call::FindVolume("disk".into())).map(|reply| match reply {
        Reply::Location(location) => location.volume,
        reply => panic!("unexpected reply {reply:?}"),
    })
}

#[track_caller]
fn assert_name_is_refused(cluster: &mut Cluster, index: usize) {
    let result = resolve_name(cluster, index);
    assert!(matches!(result, Err(CallError::Refused(_))), "host {index}: {result:?}");
}

#[test]
fn catalog_of_a_host_without_replicas_protects_the_name_while_the_store_is_down() {
    for index in [0, 2] {
        let (mut cluster, _) = reuse_name();
        cluster.store_fault = StoreFault::Down;
        cluster.start_hosts(OLD_HOSTS);
        cluster.run_for(from_secs(10));
        assert_name_is_refused(&mut cluster, index);
    }
}

#[test]
fn members_remember_a_successor_across_restarts() {
    let (mut cluster, _) = reuse_name();
    cluster.store_fault = StoreFault::Down;
    cluster.start_hosts(NEW_HOSTS);
    cluster.run_for(from_secs(10));
    cluster.start_hosts(OLD_HOSTS);
    cluster.run_for(from_secs(10));
    cluster.kill_hosts(0..7);
    cluster.start_hosts(OLD_HOSTS);
    assert_name_is_refused(&mut cluster, 2);
}

#[test]
fn older_volume_opens_again_once_its_successor_is_deleted() {
    let mut cluster = Cluster::new(7);
    let volume = cluster.create_volume(0, "disk", &OLD_HOSTS).unwrap().volume;
    cluster.kill_hosts(2..4);
    cluster.run_for(from_secs(10));
    cluster.recover_volume(1, VolumeId(7));
    cluster.start_hosts(2..4);
    cluster.run_for(CONVERGENCE_TIME);
    (0..7).for_each(|index| assert_name_is_refused(&mut cluster, index));
    cluster.delete_volume(0, "disk", false).unwrap();
    cluster.run_for(CONVERGENCE_TIME);
    cluster.store_fault = StoreFault::Down;
    (0..7).for_each(|index| assert_eq!(resolve_name(&mut cluster, index), Ok(volume)));
}

#[test]
fn repair_keeps_the_name_for_a_successor_whose_hosts_are_down() {
    let (mut cluster, [_, successor]) = reuse_name();
    cluster.start_hosts(OLD_HOSTS);
    cluster.run_for(from_secs(30));
    cluster.store = MemoryStore::default();
    cluster.run_for(CONVERGENCE_TIME);
    assert_eq!(cluster.list_volumes()["disk"].volume, successor);
    assert_name_is_refused(&mut cluster, 2);
}

#[test]
fn repair_keeps_the_name_for_a_recovered_volume_whose_hosts_are_down() {
    let mut cluster = Cluster::new(7);
    cluster.create_volume(0, "disk", &OLD_HOSTS).unwrap();
    cluster.kill_hosts(2..4);
    cluster.run_for(from_secs(10));
    cluster.recover_volume(1, VolumeId(7));
    cluster.run_for(CONVERGENCE_TIME);
    let size_bytes = 2 * SIZE_BYTES;
    let resize = Operation::ResizeVolume { name: "disk".into(), location: None, size_bytes };
    cluster.run_operation(0, resize).unwrap();
    let record = cluster.list_volumes()["disk"].clone();
    assert_eq!(record.rivals.len(), 1);
    cluster.start_hosts(2..4);
    cluster.run_for(from_secs(10));
    cluster.kill_hosts((0..7).filter(|index| record.nodes.contains(&get_node_id(*index))));
    cluster.store = MemoryStore::default();
    cluster.run_for(CONVERGENCE_TIME);
    assert_eq!(cluster.list_volumes()["disk"].volume, VolumeId(7));
    assert_name_is_refused(&mut cluster, 2);
}

#[test]
fn repair_keeps_a_rival_whose_hosts_are_down() {
    let mut cluster = Cluster::new(7);
    cluster.create_volume(0, "disk", &OLD_HOSTS).unwrap();
    cluster.run_for(from_secs(15));
    cluster.kill_hosts(2..4);
    cluster.run_for(from_secs(10));
    cluster.recover_volume(1, VolumeId(7));
    cluster.run_for(CONVERGENCE_TIME);
    cluster.store = MemoryStore::default();
    cluster.run_for(CONVERGENCE_TIME);
    let record = cluster.list_volumes()["disk"].clone();
    cluster.store_fault = StoreFault::Down;
    cluster.kill_hosts((0..7).filter(|index| record.nodes.contains(&get_node_id(*index))));
    cluster.start_hosts(2..4);
    cluster.run_for(from_secs(10));
    assert_name_is_refused(&mut cluster, 2);
}

#[test]
fn recovery_during_a_store_loss_protects_the_name() {
    let mut cluster = Cluster::new(7);
    cluster.create_volume(0, "disk", &OLD_HOSTS).unwrap();
    cluster.run_for(from_secs(15));
    cluster.store_fault = StoreFault::Down;
    cluster.kill_hosts(2..4);
    cluster.run_for(from_secs(10));
    cluster.recover_volume(1, VolumeId(7));
    cluster.run_for(CONVERGENCE_TIME);
    (cluster.store, cluster.store_fault) = (MemoryStore::default(), StoreFault::None);
    cluster.run_for(CONVERGENCE_TIME);
    let record = cluster.list_volumes()["disk"].clone();
    assert_eq!(record.volume, VolumeId(7));
    cluster.store_fault = StoreFault::Down;
    cluster.kill_hosts((0..7).filter(|index| record.nodes.contains(&get_node_id(*index))));
    cluster.start_hosts(2..4);
    cluster.run_for(from_secs(10));
    assert_name_is_refused(&mut cluster, 2);
}

#[test]
fn a_rival_outlives_the_deletion_of_its_successor() {
    let mut cluster = Cluster::new(7);
    cluster.create_volume(0, "disk", &OLD_HOSTS).unwrap();
    cluster.kill_hosts(2..4);
    cluster.run_for(from_secs(10));
    cluster.recover_volume(1, VolumeId(7));
    cluster.run_for(CONVERGENCE_TIME);
    cluster.store = MemoryStore::default();
    cluster.run_for(CONVERGENCE_TIME);
    cluster.delete_volume(0, "disk", false).unwrap();
    cluster.create_volume(0, "disk", &NEW_HOSTS).unwrap();
    cluster.run_for(from_secs(15));
    cluster.store_fault = StoreFault::Down;
    cluster.kill_hosts([1, 4, 5, 6]);
    cluster.start_hosts(2..4);
    cluster.run_for(from_secs(10));
    assert_name_is_refused(&mut cluster, 2);
}

#[test]
fn any_host_restores_an_abandonment_that_the_reconciler_has_missed() {
    let mut cluster = Cluster::new(7);
    let volume = cluster.create_volume(0, "disk", &OLD_HOSTS).unwrap().volume;
    cluster.run_for(from_secs(15));
    cluster.kill_hosts(0..4);
    cluster.run_operation(4, Operation::AbandonVolume { name: "disk".into(), volume }).unwrap();
    cluster.create_volume(4, "disk", &NEW_HOSTS).unwrap();
    cluster.run_for(from_secs(15));
    cluster.kill_hosts(NEW_HOSTS);
    cluster.store = MemoryStore::default();
    cluster.start_hosts([0]);
    cluster.run_for(from_secs(5));
    cluster.start_hosts(NEW_HOSTS);
    cluster.run_for(2 * CONVERGENCE_TIME);
    assert_eq!(cluster.get_leader(), 0);
    cluster.store_fault = StoreFault::Down;
    cluster.kill_hosts(NEW_HOSTS);
    cluster.start_hosts(OLD_HOSTS);
    cluster.run_for(from_secs(10));
    assert_name_is_refused(&mut cluster, 2);
}

/// Recovers on host 1 as 0.1.0 does, which tombstones the old volume on each running host.
fn recover_and_delete(cluster: &mut Cluster, running_hosts: &mut Vec<usize>, new_volume: VolumeId) {
    let old = cluster.list_volumes()["disk"].clone();
    let is_lost = |index: &mut usize| *index != 1 && old.nodes.contains(&get_node_id(*index));
    cluster.kill_hosts(running_hosts.extract_if(.., is_lost));
    cluster.run_for(from_secs(10));
    cluster.recover_volume(1, new_volume);
    for index in running_hosts {
        let call = Call::Host(get_node_id(*index), HostCall::TombstoneVolume(old.volume));
        cluster.run_call(1, call).unwrap();
    }
    cluster.run_for(CONVERGENCE_TIME);
    assert_eq!(cluster.list_volumes()["disk"].volume, new_volume);
}

#[test]
fn recoveries_that_delete_the_old_volume_protect_the_name() {
    for recovery_count in [1, 2] {
        let mut cluster = Cluster::new(9);
        cluster.create_volume(0, "disk", &OLD_HOSTS).unwrap();
        cluster.run_call(0, Call::Host(get_node_id(0), HostCall::SetDraining(true))).unwrap();
        cluster.run_for(from_secs(15));
        let mut running_hosts = Vec::from_iter(0..9);
        for number in 1..=recovery_count {
            recover_and_delete(&mut cluster, &mut running_hosts, VolumeId(number));
        }
        let nodes = cluster.list_volumes()["disk"].nodes.clone();
        cluster.store_fault = StoreFault::Down;
        cluster.kill_hosts((0..9).filter(|index| nodes.contains(&get_node_id(*index))));
        cluster.start_hosts(2..4);
        cluster.run_for(from_secs(10));
        assert_name_is_refused(&mut cluster, 2);
    }
}

#[test]
fn abandonment_of_format_version_1_protects_the_name() {
    let mut cluster = Cluster::new(7);
    let volume = cluster.create_volume(0, "disk", &OLD_HOSTS).unwrap().volume;
    cluster.run_for(from_secs(15));
    cluster.kill_hosts(0..7);
    let tombstone = records::Tombstone::Abandoned { name: "disk".into() };
    cluster.write_store(vec![
        (format!("{}{volume}", records::DELETED_PREFIX), serde_json::to_string(&tombstone).ok()),
        (format!("{}disk", records::VOLUME_PREFIX), None),
        (records::MIGRATED_TOMBSTONES_KEY.into(), None),
    ]);
    // No report names the old volume.
    let statuses = cluster.store.list_values(records::STATUS_PREFIX);
    cluster.write_store(statuses.map(|(key, _)| (key.to_owned(), None)).collect());
    cluster.start_hosts([0, 4, 5, 6]);
    cluster.run_for(CONVERGENCE_TIME);
    cluster.create_volume(0, "disk", &NEW_HOSTS).unwrap();
    cluster.run_for(from_secs(15));
    cluster.store_fault = StoreFault::Down;
    cluster.kill_hosts(NEW_HOSTS);
    cluster.start_hosts(OLD_HOSTS);
    cluster.run_for(from_secs(10));
    assert_name_is_refused(&mut cluster, 2);
}

#[test]
fn restore_does_not_undo_an_abandonment() {
    let mut cluster = Cluster::new(7);
    let volume = cluster.create_volume(0, "disk", &OLD_HOSTS).unwrap().volume;
    cluster.run_for(from_secs(15));
    let backup = cluster.store.clone();
    cluster.kill_hosts(OLD_HOSTS);
    cluster.run_operation(0, Operation::AbandonVolume { name: "disk".into(), volume }).unwrap();
    cluster.run_for(from_secs(15));
    cluster.store = backup;
    cluster.run_for(CONVERGENCE_TIME);
    assert!(cluster.list_volumes().is_empty());
    cluster.create_volume(0, "disk", &[]).unwrap();
}

#[test]
fn abandoned_volume_that_serves_again_keeps_its_name_and_is_drained() {
    let mut cluster = Cluster::new(5);
    let volume = cluster.create_volume(0, "disk", &OLD_HOSTS).unwrap().volume;
    cluster.run_for(from_secs(15));
    cluster.kill_hosts(OLD_HOSTS);
    cluster.run_operation(0, Operation::AbandonVolume { name: "disk".into(), volume }).unwrap();
    cluster.start_hosts(OLD_HOSTS);
    cluster.run_for(from_secs(30));
    let result = cluster.create_volume(0, "disk", &[]);
    assert!(matches!(result, Err(IntentError::AlreadyExists(_))), "{result:?}");

    cluster.kill_host(3);
    cluster.run_operation(0, Operation::DrainHost(get_host_name(3))).unwrap();
    cluster.run_for(CONVERGENCE_TIME);
    let config = cluster.get_host_status(1).replicas[0].config.clone().unwrap();
    assert!(config.get_members().all(|member| member.node != get_node_id(3)));
}

fn restart_in_sequence(cluster: &mut Cluster, indexes: [usize; 3]) {
    for index in indexes {
        cluster.kill_host(index);
        cluster.run_for(from_secs(4));
        cluster.start_host(index);
        cluster.run_for(from_secs(4));
    }
}

#[test]
fn members_remember_their_outage_across_a_rolling_restart() {
    let (mut cluster, _) = reuse_name();
    cluster.store_fault = StoreFault::Down;
    cluster.kill_host(0);
    cluster.start_hosts(OLD_HOSTS);
    cluster.run_for(from_secs(10));
    restart_in_sequence(&mut cluster, OLD_HOSTS);
    cluster.start_hosts(0..7);
    cluster.run_for(from_secs(10));
    OLD_HOSTS.into_iter().for_each(|index| assert_name_is_refused(&mut cluster, index));
}

/// Recovers the volume of hosts 1 to 3 on host 1, and deletes the result. Hosts 2 and 3 stay down.
fn recover_and_free_name(cluster: &mut Cluster) {
    cluster.create_volume(0, "disk", &OLD_HOSTS).unwrap();
    cluster.kill_hosts(2..4);
    cluster.run_for(from_secs(10));
    cluster.recover_volume(1, VolumeId(7));
    cluster.run_for(CONVERGENCE_TIME);
    cluster.delete_volume(0, "disk", false).unwrap();
    cluster.run_for(from_secs(5));
}

/// Leaves the store down, and only `witness` and a majority of the old volume running.
#[track_caller]
fn assert_witness_protects_name(cluster: &mut Cluster, witness: usize) {
    cluster.store_fault = StoreFault::Down;
    cluster.kill_hosts(0..cluster.hosts.len());
    cluster.start_hosts([witness, 2, 3]);
    cluster.run_for(from_secs(10));
    [2, witness].into_iter().for_each(|index| assert_name_is_refused(cluster, index));
}

#[test]
fn rival_of_a_removed_record_outlives_a_wiped_store() {
    // Host 7 never caches the recovered volume's record.
    for witness in [0, 7] {
        let mut cluster = Cluster::new(8);
        cluster.kill_host(7);
        recover_and_free_name(&mut cluster);
        cluster.store = MemoryStore::default();
        cluster.start_host(7);
        cluster.run_for(CONVERGENCE_TIME);
        cluster.create_volume(0, "disk", &NEW_HOSTS).unwrap();
        cluster.run_for(from_secs(15));
        assert_witness_protects_name(&mut cluster, witness);
    }
}

#[test]
fn node_that_has_used_an_unrecorded_volume_protects_its_name() {
    // Host 0 creates the volume, and host 7 opens it.
    for witness in [0, 7] {
        let mut cluster = Cluster::new(8);
        recover_and_free_name(&mut cluster);
        let token = cluster.start_create(0, "disk", &NEW_HOSTS);
        cluster.wait_until_placed();
        cluster.store_fault = StoreFault::RejectingWrites;
        cluster.wait_for_result(token).unwrap();
        assert!(cluster.list_volumes().is_empty());
        resolve_name(&mut cluster, 7).unwrap();
        assert_witness_protects_name(&mut cluster, witness);
        cluster.store_fault = StoreFault::None;
        cluster.run_for(2 * CONVERGENCE_TIME);
        assert_name_is_refused(&mut cluster, 2);
    }
}

#[test]
fn node_that_knows_only_the_abandonment_accepts_a_reported_successor() {
    let mut cluster = Cluster::new(8);
    let volume = cluster.create_volume(0, "disk", &OLD_HOSTS).unwrap().volume;
    // A node whose catalog has no volume would copy that of a peer.
    cluster.create_volume(0, "other", &NEW_HOSTS).unwrap();
    cluster.run_for(from_secs(15));
    cluster.kill_hosts(OLD_HOSTS);
    cluster.run_operation(0, Operation::AbandonVolume { name: "disk".into(), volume }).unwrap();
    cluster.run_for(from_secs(5));
    cluster.kill_host(7);
    cluster.create_volume(0, "disk", &NEW_HOSTS).unwrap();
    cluster.run_for(from_secs(15));
    assert_witness_protects_name(&mut cluster, 0);
    cluster.start_host(7);
    cluster.run_for(from_secs(10));
    assert_name_is_refused(&mut cluster, 7);
}

#[test]
fn former_owner_regains_a_free_name() {
    let mut cluster = Cluster::new(7);
    recover_and_free_name(&mut cluster);
    cluster.start_hosts(2..4);
    cluster.run_for(CONVERGENCE_TIME);
    let volume = cluster.list_volumes()["disk"].volume;
    cluster.store_fault = StoreFault::Down;
    for index in 0..7 {
        assert!(!cluster.get_catalog(index).has_lost_name("disk", volume));
        assert_eq!(resolve_name(&mut cluster, index), Ok(volume));
    }
}

/// Recovers the volume of hosts 1 to 3 on hosts 1, 4 and 5. The store and hosts 2 and 3 stay down.
fn recover_without_store() -> Cluster {
    let mut cluster = Cluster::new(6);
    cluster.create_volume(0, "disk", &OLD_HOSTS).unwrap();
    cluster.run_call(0, Call::Host(get_node_id(0), HostCall::SetDraining(true))).unwrap();
    cluster.run_for(from_secs(15));
    cluster.store_fault = StoreFault::Down;
    cluster.kill_hosts(2..4);
    cluster.run_for(from_secs(10));
    cluster.recover_volume(1, VolumeId(7));
    cluster.run_for(CONVERGENCE_TIME);
    cluster
}

#[test]
fn one_replica_of_an_unrecorded_recovered_volume_protects_the_name() {
    assert_witness_protects_name(&mut recover_without_store(), 5);
}

#[test]
fn one_replica_of_the_last_recovery_protects_the_name_from_each_earlier_one() {
    for returning_index in [0, 1, 2] {
        let mut cluster = Cluster::new(12);
        cluster.create_volume(0, "disk", &OLD_HOSTS).unwrap();
        cluster.run_call(0, Call::Host(get_node_id(0), HostCall::SetDraining(true))).unwrap();
        cluster.run_for(from_secs(15));
        cluster.store_fault = StoreFault::Down;
        let list_other_members = |cluster: &mut Cluster| {
            let mut hosts = cluster.list_running_hosts();
            hosts.retain(|it| *it != 1 && !cluster.get_host_status(*it).replicas.is_empty());
            assert_eq!(hosts.len(), 2);
            hosts
        };
        let lost_hosts = [7, 8, 9, 10].map(|volume| {
            let hosts = list_other_members(&mut cluster);
            cluster.kill_hosts(hosts.clone());
            cluster.run_for(from_secs(10));
            cluster.recover_volume(1, VolumeId(volume));
            cluster.run_for(from_secs(30));
            hosts
        });
        let members = list_other_members(&mut cluster);
        cluster.kill_hosts([1, members[0]]);
        cluster.start_hosts(lost_hosts[returning_index].clone());
        let hosts = [lost_hosts[returning_index][0], members[1]];
        for store_fault in [StoreFault::Down, StoreFault::None] {
            cluster.store_fault = store_fault;
            cluster.run_for(CONVERGENCE_TIME);
            hosts.into_iter().for_each(|index| assert_name_is_refused(&mut cluster, index));
        }
    }
}

#[test]
fn node_that_has_opened_an_unrecorded_recovered_volume_protects_the_name() {
    let mut cluster = recover_without_store();
    assert_eq!(resolve_name(&mut cluster, 0), Ok(VolumeId(7)));
    assert_witness_protects_name(&mut cluster, 0);
}

#[test]
fn node_that_missed_a_deletion_removes_the_successor() {
    let mut cluster = recover_without_store();
    cluster.start_hosts(2..4);
    cluster.run_for(from_secs(10));
    assert_name_is_refused(&mut cluster, 0);
    assert_eq!(cluster.get_catalog(0).successors.len(), 1);
    cluster.kill_host(0);
    cluster.store_fault = StoreFault::None;
    cluster.run_for(CONVERGENCE_TIME);
    cluster.delete_volume(1, "disk", false).unwrap();
    cluster.run_for(CONVERGENCE_TIME);
    cluster.start_host(0);
    cluster.run_for(from_secs(10));
    assert!(cluster.get_catalog(0).successors.is_empty());
}

#[test]
fn outdated_peer_does_not_restore_a_deleted_successor() {
    let mut cluster = recover_without_store();
    cluster.store_fault = StoreFault::None;
    cluster.start_hosts(2..4);
    cluster.run_for(CONVERGENCE_TIME);
    cluster.kill_host(3);
    cluster.delete_volume(1, "disk", false).unwrap();
    cluster.run_for(CONVERGENCE_TIME);
    let volume = cluster.list_volumes()["disk"].volume;
    cluster.store_fault = StoreFault::Down;
    cluster.start_host(3);
    for _ in 0..2 {
        assert_eq!(resolve_name(&mut cluster, 2), Ok(volume));
    }
    assert!(cluster.get_catalog(2).successors.is_empty());
}

#[test]
fn one_replica_protects_the_name_while_the_store_lists_its_predecessor() {
    let mut cluster = recover_without_store();
    cluster.kill_hosts([0, 1, 4]);
    cluster.store_fault = StoreFault::RejectingWrites;
    cluster.start_hosts(2..4);
    cluster.run_for(from_secs(10));
    // A handshake's own search would race with the store's answer.
    assert_eq!(cluster.get_catalog(2).successors.len(), 1);
    assert_name_is_refused(&mut cluster, 2);
}

#[test]
fn store_that_missed_a_recovery_does_not_override_a_known_successor() {
    let mut cluster = recover_without_store();
    assert_witness_protects_name(&mut cluster, 5);
    cluster.kill_hosts([2, 3, 5]);
    cluster.store_fault = StoreFault::None;
    cluster.start_hosts([0, 2, 3]);
    cluster.run_for(CONVERGENCE_TIME);
    [0, 2].into_iter().for_each(|index| assert_name_is_refused(&mut cluster, index));
    let abandon = Operation::AbandonVolume { name: "disk".into(), volume: VolumeId(7) };
    cluster.run_operation(0, abandon).unwrap();
    cluster.run_for(from_secs(5));
    let volume = cluster.list_volumes()["disk"].volume;
    [0, 2].into_iter().for_each(|index| assert_eq!(resolve_name(&mut cluster, index), Ok(volume)));
}

#[test]
fn witness_that_returns_after_the_election_announces_the_successor() {
    for witness in [0, 5] {
        let mut cluster = recover_without_store();
        assert_eq!(resolve_name(&mut cluster, 0), Ok(VolumeId(7)));
        cluster.kill_hosts([0, 1, 4, 5]);
        cluster.store_fault = StoreFault::RejectingWrites;
        cluster.start_hosts(2..4);
        cluster.run_for(from_secs(10));
        assert!(cluster.get_catalog(2).successors.is_empty());
        cluster.start_host(witness);
        cluster.run_for(from_secs(2));
        assert_eq!(cluster.get_catalog(2).successors.len(), 1, "witness {witness}");
        assert_name_is_refused(&mut cluster, 2);
    }
}

#[test]
fn deleted_successor_in_an_outdated_cache_does_not_hide_the_current_one() {
    let mut cluster = Cluster::new(10);
    let volume = cluster.create_volume(0, "disk", &OLD_HOSTS).unwrap().volume;
    cluster.run_for(from_secs(15));
    cluster.kill_hosts(OLD_HOSTS);
    cluster.run_operation(0, Operation::AbandonVolume { name: "disk".into(), volume }).unwrap();
    cluster.create_volume(0, "disk", &[0, 7, 8]).unwrap();
    cluster.run_for(from_secs(15));
    cluster.kill_host(9);
    cluster.delete_volume(0, "disk", false).unwrap();
    cluster.create_volume(0, "disk", &NEW_HOSTS).unwrap();
    cluster.run_for(from_secs(15));
    cluster.kill_hosts(NEW_HOSTS);
    cluster.store_fault = StoreFault::Down;
    cluster.start_hosts([2, 3, 9]);
    cluster.run_for(from_secs(10));
    [2, 9, 3].into_iter().for_each(|index| assert_name_is_refused(&mut cluster, index));
}

#[test]
fn one_replica_protects_the_name_after_two_unrecorded_recoveries() {
    let mut cluster = Cluster::new(8);
    cluster.run_call(0, Call::Host(get_node_id(0), HostCall::SetDraining(true))).unwrap();
    cluster.create_volume(0, "disk", &OLD_HOSTS).unwrap();
    cluster.run_for(from_secs(15));
    cluster.store_fault = StoreFault::Down;
    cluster.kill_hosts(4..8);
    for (lost_hosts, new_hosts, volume) in [([2, 3], [4, 5], 7), ([4, 5], [7, 6], 8)] {
        cluster.kill_hosts(lost_hosts);
        cluster.start_hosts(new_hosts);
        cluster.run_for(from_secs(10));
        cluster.recover_volume(1, VolumeId(volume));
        cluster.run_for(CONVERGENCE_TIME);
    }
    assert_witness_protects_name(&mut cluster, 6);
}

#[test]
fn leftover_of_a_deleted_second_recovery_does_not_block_a_reused_name() {
    for is_abandoned in [false, true] {
        let mut cluster = Cluster::new(12);
        cluster.create_volume(0, "disk", &OLD_HOSTS).unwrap();
        cluster.run_call(0, Call::Host(get_node_id(0), HostCall::SetDraining(true))).unwrap();
        cluster.run_for(from_secs(15));
        let list_other_members = |cluster: &mut Cluster| {
            let nodes = cluster.list_volumes()["disk"].nodes.clone();
            Vec::from_iter((2..12).filter(|index| nodes.contains(&get_node_id(*index))))
        };
        for volume in [7, 8] {
            let hosts = list_other_members(&mut cluster);
            cluster.kill_hosts(hosts);
            cluster.run_for(from_secs(10));
            cluster.recover_volume(1, VolumeId(volume));
            cluster.run_for(CONVERGENCE_TIME);
        }
        let mut absent_hosts = list_other_members(&mut cluster);
        assert_eq!(absent_hosts.len(), 2);
        absent_hosts.push(1);
        absent_hosts.truncate(if is_abandoned { 3 } else { 1 });
        cluster.kill_hosts(absent_hosts.clone());
        cluster.run_for(from_secs(10));
        if is_abandoned {
            let operation = Operation::AbandonVolume { name: "disk".into(), volume: VolumeId(8) };
            cluster.run_operation(0, operation).unwrap();
        } else {
            cluster.delete_volume(0, "disk", false).unwrap();
        }
        cluster.run_for(CONVERGENCE_TIME);
        // The free name can pass to the leftover of the first recovery.
        if cluster.list_volumes().get("disk").is_some_and(|it| it.volume == VolumeId(7)) {
            let operation = Operation::AbandonVolume { name: "disk".into(), volume: VolumeId(7) };
            cluster.run_operation(0, operation).unwrap();
        }
        let hosts = cluster.list_running_hosts();
        let new_hosts = [hosts[1], hosts[2], hosts[3]];
        let volume = cluster.create_volume(0, "disk", &new_hosts).unwrap().volume;
        cluster.run_for(from_secs(15));
        cluster.start_hosts([absent_hosts[0]]);
        for _ in 0..5 {
            assert_eq!(resolve_name(&mut cluster, 0), Ok(volume));
            cluster.run_for(from_secs(1));
        }
    }
}
