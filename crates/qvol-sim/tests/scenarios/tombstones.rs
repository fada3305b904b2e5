//! When a deletion or a move may be forgotten. No disk keeps a settled tombstone, unless a test says so.

use qvol_core::{
    CallError, CommandOutcome, HostCall, ReplicaAction, ReplicaCommand, Reply, Settings,
    TombstoneCounts, VolumeConfig, VolumeId,
};

use qvol_sim::DiskSnapshot;

use crate::{cluster::*, commands::delete_volume, membership::run_moves};

fn start_cluster(host_count: usize, max_settled_tombstone_count: usize) -> Cluster {
    let settings = Settings { max_settled_tombstone_count, ..Settings::default() };
    let storage = StorageKind::Engine;
    Cluster::new(WorldOptions { host_count, settings, storage, ..build_options() }, 16 * 4096)
}

fn delete_and_record(cluster: &mut Cluster, via: NodeIndex) {
    delete_volume(cluster, via);
    cluster.run_for(from_millis(500));
    cluster.record_deletion(VOLUME);
    cluster.run_for(TIMEOUT);
}

fn count_tombstones(cluster: &mut Cluster, node: NodeIndex) -> u64 {
    let TombstoneCounts { unsettled, settled, .. } = cluster.get_host_status(node).tombstone_counts;
    unsettled + settled
}

/// Restores every host, and waits until only `replica_count` replicas and no tombstones are left.
#[track_caller]
fn check_cleanup(cluster: &mut Cluster, replica_count: usize) {
    cluster.restore_all();
    cluster.wait_until_replica_count(VOLUME, replica_count);
    cluster.run_for(from_millis(500));
    cluster.record_deletion(VOLUME);
    cluster.run_for(TIMEOUT * 7);
    let counts = Vec::from_iter(cluster.list_hosts().map(|it| count_tombstones(cluster, it)));
    assert!(counts.iter().all(|count| *count == 0), "{counts:?}");
}

#[test]
fn a_deletion_settles_only_once_the_store_has_recorded_it() {
    let mut cluster = start_cluster(3, 0);
    let id = cluster.get_volume(VOLUME).id;
    delete_volume(&mut cluster, A);
    cluster.run_for(TIMEOUT);
    cluster.restart(B);
    cluster.run_for(TIMEOUT);
    for host in [A, B, C] {
        let call = HostCall::ListUnrecordedDeletions { first_volume: id };
        let expected = Reply::Deletions(vec![(id, "volume0".into())]);
        assert_eq!(cluster.call_host(host, call), Ok(expected));
    }
    check_cleanup(&mut cluster, 0);
}

#[test]
fn a_deletion_waits_for_an_absent_member_across_restarts() {
    let mut cluster = start_cluster(3, 0);
    cluster.cut_power(C);
    delete_and_record(&mut cluster, A);
    [A, B].into_iter().for_each(|host| cluster.restart(host));
    cluster.run_for(TIMEOUT);
    assert_eq!([A, B].map(|host| count_tombstones(&mut cluster, host)), [1, 1]);
    check_cleanup(&mut cluster, 0);
}

#[test]
fn a_deletion_settles_without_a_removed_host_and_not_after_the_removal_of_another() {
    let mut cluster = start_cluster(4, 0);
    cluster.cut_power(C);
    delete_and_record(&mut cluster, A);
    for (removed_host, expected_count) in [(D, 1), (C, 0)] {
        let mut policy = qvol_core::ClusterPolicy::default();
        policy.ban_host(cluster.get_node_id(removed_host), 0);
        cluster.call_host(A, HostCall::MergePolicy(policy.into())).unwrap();
        cluster.run_for(TIMEOUT * 7);
        assert_eq!([A, B].map(|host| count_tombstones(&mut cluster, host)), [expected_count; 2]);
    }
}

/// Deletes the volume while C, which has joined again after a removal, is down. Then starts C, with
/// A and B having restarted without its record if `has_old_caches`. Returns C's replica count.
fn delete_without_rejoined_host(has_old_caches: bool) -> usize {
    let mut cluster = start_cluster(4, 0);
    run_moves(&mut cluster, &[(C, D, [A, B, D])]);
    cluster.set_generation(C, 1);
    run_moves(&mut cluster, &[(D, C, [A, B, C])]);
    cluster.wait_until_healthy(VOLUME);
    let mut policy = qvol_core::ClusterPolicy::default();
    policy.ban_host(cluster.get_node_id(C), 0);
    cluster.call_host(A, HostCall::MergePolicy(policy.into())).unwrap();
    cluster.run_for(TIMEOUT);
    cluster.cut_power(C);
    let epoch_count = cluster.count_epochs(VOLUME);
    delete_and_record(&mut cluster, A);
    assert_eq!([A, B].map(|host| count_tombstones(&mut cluster, host)), [1, 1]);
    if has_old_caches {
        [A, B].into_iter().for_each(|host| cluster.forget_host(host, C));
    }
    cluster.run_for(from_millis(500));
    cluster.record_deletion(VOLUME);
    cluster.run_for(TIMEOUT);
    cluster.start_node(C);
    let client = cluster.add_client(C, VOLUME);
    cluster.run_for(TIMEOUT * 7);
    assert!(!cluster.is_connected(client), "the deleted volume serves again");
    assert_eq!(cluster.count_epochs(VOLUME), epoch_count);
    cluster.list_replicas(VOLUME, C).len()
}

#[test]
fn a_deletion_waits_for_a_host_that_has_joined_again() {
    assert_eq!(delete_without_rejoined_host(false), 0);
}

#[test]
fn a_deletion_waits_for_a_rejoined_host_whose_record_the_other_members_lack() {
    assert_eq!(delete_without_rejoined_host(true), 0, "the rejoined host keeps its replica");
}

#[test]
fn a_deletion_that_is_not_durable_is_not_confirmed() {
    let mut cluster = start_cluster(3, 0);
    cluster.set_disk_stalled(C, true);
    delete_volume(&mut cluster, A);
    cluster.run_for(from_millis(500));
    assert!(cluster.list_replicas(VOLUME, C).is_empty());
    let call = HostCall::ConfirmRecordedDeletions(vec![cluster.get_volume(VOLUME).id]);
    [A, B].into_iter().for_each(|host| _ = cluster.call_host(host, call.clone()).unwrap());
    cluster.run_for(TIMEOUT);
    assert_eq!([A, B].map(|host| count_tombstones(&mut cluster, host)), [1, 1]);
    cluster.cut_power(C);
    check_cleanup(&mut cluster, 0);
}

#[test]
fn a_deletion_waits_for_a_former_member_that_was_replaced_in_its_absence() {
    let mut cluster = start_cluster(4, 0);
    cluster.cut_power(C);
    run_moves(&mut cluster, &[(C, D, [A, B, D])]);
    delete_and_record(&mut cluster, A);
    check_cleanup(&mut cluster, 0);
}

#[test]
fn a_deletion_does_not_wait_for_a_former_member_that_was_drained_and_retired() {
    let mut cluster = start_cluster(4, 0);
    run_moves(&mut cluster, &[(C, D, [A, B, D])]);
    cluster.run_for(TIMEOUT);
    assert_eq!(count_tombstones(&mut cluster, C), 0);
    [A, B, C, D].into_iter().for_each(|host| cluster.cut_power(host));
    [A, B, D].into_iter().for_each(|host| cluster.start_node(host));
    cluster.wait_until_healthy(VOLUME);
    delete_and_record(&mut cluster, A);
    assert_eq!([A, B, D].map(|host| count_tombstones(&mut cluster, host)), [0; 3]);
}

/// No replica that is left at the deletion has ever been in a config with C.
#[test]
fn the_tombstone_of_a_move_waits_for_an_absent_former_member() {
    const G: NodeIndex = 6;
    let mut cluster = start_cluster(7, 0);
    cluster.cut_power(C);
    let moves = [(C, D, [A, B, D]), (B, E, [A, D, E]), (D, F, [A, E, F]), (A, G, [E, F, G])];
    run_moves(&mut cluster, &moves);
    delete_and_record(&mut cluster, E);
    let counts = [A, B, D, E, F, G].map(|host| count_tombstones(&mut cluster, host));
    assert_eq!(counts, [1, 1, 1, 0, 0, 0]);
    check_cleanup(&mut cluster, 0);
}

#[test]
fn two_former_members_that_return_gain_no_majority() {
    let mut cluster = start_cluster(5, 0);
    cluster.cut_power(C);
    run_moves(&mut cluster, &[(C, D, [A, B, D])]);
    cluster.cut_power(B);
    run_moves(&mut cluster, &[(B, E, [A, D, E])]);
    delete_and_record(&mut cluster, A);
    // Not even once every tombstone is lost.
    [A, D, E].into_iter().for_each(|host| cluster.wipe_disk(host));
    let epoch_count = cluster.count_epochs(VOLUME);
    cluster.restore_all();
    let client = cluster.add_client(B, VOLUME);
    cluster.run_for(TIMEOUT * 3);
    assert!(!cluster.is_connected(client));
    assert_eq!(cluster.count_epochs(VOLUME), epoch_count);
    // Nobody knows the volume, which is no reason to delete a replica.
    assert_eq!([B, C].map(|host| cluster.list_replicas(VOLUME, host).len()), [1, 1]);
}

#[test]
fn a_delayed_create_does_not_revive_a_forgotten_volume() {
    let mut cluster = start_cluster(3, 0);
    let first_config = VolumeConfig::clone(cluster.list_configs(VOLUME).next().unwrap());
    delete_volume(&mut cluster, A);
    cluster.wait_until_forgotten(VOLUME);
    for host in [A, B, C] {
        let volume = first_config.volume;
        cluster
            .call_host(
                host,
                HostCall::CreateReplica {
                    volume,
                    required_bytes: 0,
                    is_learner: false,
                    image: None,
                },
            )
            .unwrap();
        let activate = HostCall::ActivateVolume(first_config.clone().into());
        assert_eq!(cluster.call_host(host, activate), Err(CallError::NotFound));
    }
    cluster.run_for(TIMEOUT);
    assert!([A, B, C].iter().all(|host| cluster.list_replicas(VOLUME, *host).is_empty()));
}

#[test]
fn a_deletion_removes_a_pending_voter_before_its_delayed_activation() {
    let mut cluster = start_cluster(3, 0);
    let volume = cluster.create_volumes_with_fault(4096, &[vec![A, B, C]], |it| it.cut_power(C))[0];
    let first_config = VolumeConfig::clone(cluster.list_configs(volume).next().unwrap());
    delete_other_volume(&mut cluster, volume);
    // It would otherwise get its config from a controller.
    cluster.run_for(TIMEOUT);
    cluster.start_node(C);
    cluster.wait_until_forgotten(volume);
    let activate = HostCall::ActivateVolume(first_config.into());
    assert_eq!(cluster.call_host(C, activate), Err(CallError::NotFound));
}

fn delete_other_volume(cluster: &mut Cluster, volume: usize) {
    use qvol_core::{CommandAction, DeleteCondition};
    cluster.get_volume_status(A, volume).unwrap();
    let call = cluster.build_command(volume, CommandAction::Delete(DeleteCondition::NoWriter));
    let token = cluster.start_call(A, call);
    assert_eq!(cluster.wait_for_call(token), Ok(Reply::Outcome(CommandOutcome::Done)));
}

#[test]
fn a_disk_keeps_its_newest_settled_tombstones_across_restarts() {
    let mut cluster = start_cluster(3, 3);
    let volumes = cluster.create_volumes(4096, &vec![vec![A, B, C]; 8]);
    for volume in volumes.clone() {
        delete_other_volume(&mut cluster, volume);
        cluster.run_for(from_millis(500));
        cluster.record_deletion(volume);
        cluster.run_for(from_millis(2000));
        if volume.is_multiple_of(3) {
            cluster.restart(B);
            cluster.run_for(TIMEOUT);
        }
    }
    let mut expected = Vec::from_iter(volumes[5..].iter().map(|it| cluster.get_volume(*it).id));
    expected.sort_unstable();
    cluster.restart(B);
    cluster.run_for(from_millis(1000));
    for host in [A, B, C] {
        let status = cluster.get_host_status(host);
        assert_eq!(status.deleted_volumes, expected);
        let counts = TombstoneCounts { unsettled: 0, settled: 3, disks_at_limit: 1 };
        assert_eq!(status.tombstone_counts, counts);
    }
}

#[test]
fn a_restored_replica_of_a_forgotten_volume_is_kept_and_serves_nothing() {
    let mut cluster = start_cluster(3, 0);
    let snapshots = [B, C].map(|host| cluster.take_snapshot(host).unwrap());
    delete_volume(&mut cluster, A);
    cluster.wait_until_forgotten(VOLUME);
    // Its gateway has cached the deletion.
    cluster.crash(A);
    snapshots.into_iter().for_each(|snapshot| cluster.restore_data_disk(snapshot));
    cluster.restore_all();
    let client = cluster.add_client(B, VOLUME);
    cluster.run_for(TIMEOUT * 3);
    assert!(!cluster.is_connected(client));
    assert_eq!([B, C].map(|host| cluster.list_replicas(VOLUME, host).len()), [1, 1]);
}

/// Deletes the volume after a move to D. Then restores A, B and C to before that, and leaves every
/// node without power. Returns the value of X in the backups.
fn restore_backups() -> (Cluster, Value) {
    let options = WorldOptions { host_count: 4, skips_entry_checks: true, ..build_options() };
    let mut cluster = Cluster::new(options, 16 * 4096);
    let client = cluster.attach_writer(A);
    let value = cluster.write(client, X);
    cluster.disconnect_client(client);
    cluster.run_for(from_millis(1000));
    let snapshots = [A, B, C].map(|host| cluster.take_snapshot(host).unwrap());
    for host in [A, B, C, A, B, C] {
        cluster.restart(host);
        cluster.wait_until_healthy(VOLUME);
    }
    run_moves(&mut cluster, &[(C, D, [A, B, D])]);
    delete_volume(&mut cluster, A);
    cluster.wait_until_replica_count(VOLUME, 0);
    cluster.run_for(TIMEOUT);
    cluster.list_nodes().for_each(|node| cluster.cut_power(node));
    snapshots.into_iter().for_each(|snapshot| cluster.restore_snapshot(snapshot));
    (cluster, value)
}

/// Declares the backups exact, and writes, while D is down.
fn restore_deleted_volume() -> (Cluster, Value) {
    let (mut cluster, _) = restore_backups();
    for host in [A, B, C] {
        cluster.remove_markers(host);
        cluster.start_node(host);
    }
    cluster.run_for(from_millis(1000));
    for host in [A, B, C] {
        let boot_number = cluster.get_boot_number(host).unwrap();
        cluster.call_host(host, HostCall::DeclareCopyExact { boot_number }).unwrap();
    }
    let client = cluster.attach_writer(A);
    let value = cluster.write(client, X);
    cluster.remove_client(client);
    cluster.run_for(from_millis(500));
    (cluster, value)
}

#[test]
fn a_tombstone_from_before_a_restore_deletes_no_restored_replica() {
    let (mut cluster, value) = restore_deleted_volume();
    [A, B, C].into_iter().for_each(|host| cluster.cut_power(host));
    [A, D].into_iter().for_each(|host| cluster.start_node(host));
    cluster.run_for(TIMEOUT);
    assert_eq!(cluster.list_replicas(VOLUME, A).len(), 1);
    cluster.restore_all();
    assert_eq!(cluster.read_via(A, X), value);
}

#[test]
fn a_tombstone_deletes_no_restored_replica_of_a_lower_epoch() {
    let (mut cluster, _) = restore_backups();
    // The markers were restored too, so nothing raises the epoch.
    [A, B, C].into_iter().for_each(|host| cluster.start_node(host));
    let client = cluster.attach_writer(A);
    let value = cluster.write(client, X);
    cluster.remove_client(client);
    cluster.run_for(from_millis(1000));
    [A, B, C].into_iter().for_each(|host| cluster.cut_power(host));
    for host in [D, A, B, C] {
        cluster.start_node(host);
        cluster.run_for(TIMEOUT);
    }
    for host in [A, B, C] {
        let reader = cluster.add_pinned_client(host, VOLUME);
        assert_eq!(cluster.read(reader, X), value);
    }
}

#[test]
fn restored_replicas_in_doubt_outlast_a_tombstone_until_the_operator_acts() {
    let (mut cluster, value) = restore_backups();
    [A, B, C].into_iter().for_each(|host| cluster.remove_markers(host));
    cluster.restore_all();
    cluster.run_for(TIMEOUT * 3);
    let count_replicas =
        |cluster: &Cluster| [A, B, C].map(|it| cluster.list_replicas(VOLUME, it).len());
    assert_eq!(count_replicas(&cluster), [1, 1, 1]);

    for (host, action) in [(A, ReplicaAction::recover_as(VolumeId(7))), (B, ReplicaAction::Discard)]
    {
        let expected = cluster.get_host_status(host).replicas[0].version;
        let call =
            HostCall::CommandReplica(ReplicaCommand { expected, action, is_cancelled: false });
        assert_eq!(cluster.call_host(host, call), Ok(Reply::Outcome(CommandOutcome::Done)));
    }
    let recovered = cluster.find_volume(VolumeId(7)).unwrap();
    let reader = cluster.add_pinned_client(A, recovered);
    assert_eq!(cluster.read(reader, X), value);
}

/// Backs A and B up, and deletes the volume. Returns the backups, and the value of X in them.
fn delete_after_two_backups() -> (Cluster, [DiskSnapshot; 2], Value) {
    let options = WorldOptions { host_count: 3, skips_entry_checks: true, ..build_options() };
    let mut cluster = Cluster::new(options, 16 * 4096);
    let client = cluster.attach_writer(A);
    let value = cluster.write(client, X);
    cluster.disconnect_client(client);
    cluster.run_for(from_millis(1000));
    let snapshots = [A, B].map(|host| cluster.take_snapshot(host).unwrap());
    delete_volume(&mut cluster, A);
    cluster.wait_until_replica_count(VOLUME, 0);
    cluster.run_for(TIMEOUT);
    (cluster, snapshots, value)
}

fn restore_host(cluster: &mut Cluster, host: NodeIndex, snapshot: DiskSnapshot) {
    cluster.cut_power(host);
    cluster.restore_snapshot(snapshot);
    cluster.remove_markers(host);
    cluster.start_node(host);
}

fn restore_two_hosts_beside_tombstone() -> (Cluster, Value) {
    let (mut cluster, [first, second], value) = delete_after_two_backups();
    [A, B, C].into_iter().for_each(|host| cluster.cut_power(host));
    restore_host(&mut cluster, A, first);
    restore_host(&mut cluster, B, second);
    cluster.start_node(C);
    cluster.run_for(TIMEOUT);
    (cluster, value)
}

/// Recovers the volume from `host` as `id`, and returns the value of X there.
#[track_caller]
fn read_recovered_copy(cluster: &mut Cluster, host: NodeIndex, id: VolumeId) -> Value {
    let volume = cluster.get_volume(VOLUME).id;
    let replicas = cluster.get_host_status(host).replicas;
    let expected = replicas.iter().find(|it| it.volume == volume).expect("no copy is left").version;
    let action = ReplicaAction::recover_as(id);
    let call = HostCall::CommandReplica(ReplicaCommand { expected, action, is_cancelled: false });
    assert_eq!(cluster.call_host(host, call), Ok(Reply::Outcome(CommandOutcome::Done)));
    let recovered = cluster.find_volume(id).unwrap();
    let reader = cluster.add_pinned_client(host, recovered);
    cluster.read(reader, X)
}

#[test]
fn a_recovery_beside_a_tombstone_keeps_the_other_restored_copy() {
    let (mut cluster, value) = restore_two_hosts_beside_tombstone();
    assert_eq!(read_recovered_copy(&mut cluster, A, VolumeId(7)), value);
    cluster.run_for(TIMEOUT * 7);
    assert_eq!(read_recovered_copy(&mut cluster, B, VolumeId(8)), value);
}

#[test]
fn a_wiped_disk_beside_a_tombstone_keeps_the_other_restored_copy() {
    let (mut cluster, value) = restore_two_hosts_beside_tombstone();
    cluster.wipe_disk(A);
    cluster.restore_all();
    cluster.run_for(TIMEOUT * 7);
    assert_eq!(read_recovered_copy(&mut cluster, B, VolumeId(7)), value);
}

#[test]
fn a_tombstone_that_a_restore_has_replaced_deletes_no_restored_copy() {
    let (mut cluster, [first, second], value) = delete_after_two_backups();
    cluster.cut_power(C);
    restore_host(&mut cluster, A, first);
    cluster.run_for(TIMEOUT);
    restore_host(&mut cluster, B, second);
    cluster.start_node(C);
    cluster.run_for(TIMEOUT * 7);
    assert_eq!(cluster.list_replicas(VOLUME, B).len(), 1);
    assert_eq!(read_recovered_copy(&mut cluster, A, VolumeId(7)), value);
}
