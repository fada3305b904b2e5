//! What the store may and may not do to a volume that has no majority.

use qvol_catalog::{records::*, *};
use qvol_core::{
    Call, Command, CommandAction, CommandOutcome, Reply, VolumeCall, VolumeId, VolumeLocation,
};

use crate::{CONVERGENCE_TIME, cluster::*, from_secs};

const RECOVERED_NAME: &str = "disk.r-0000000000000007";

fn start_cluster() -> (Cluster, VolumeLocation) {
    let mut cluster = Cluster::new(7);
    let location = cluster.create_volume(0, "disk", &[4, 5, 6]).unwrap();
    cluster.attach_volume(1, "disk");
    cluster.write_block(1);
    cluster.run_for(from_secs(15));
    (cluster, location)
}

fn count_replicas(cluster: &mut Cluster, volume: VolumeId) -> usize {
    let hosts = cluster.list_running_hosts().into_iter();
    let replicas = hosts.flat_map(|index| cluster.get_host_status(index).replicas);
    replicas.filter(|replica| replica.volume == volume).count()
}

#[test]
fn queued_delete_is_dropped_if_the_guest_writes_after_it() {
    for has_later_write in [false, true] {
        let (mut cluster, location) = start_cluster();
        let volume = location.volume;
        cluster.kill_hosts(4..6);
        let last_index = cluster.get_host_status(6).replicas[0].commit_index;
        assert!(last_index > 0);
        let delete =
            Operation::QueueDelete { name: "disk".into(), location, last_index, tail: None };
        assert!(matches!(cluster.run_operation(0, delete), Err(IntentError::Pending(_))));
        if has_later_write {
            cluster.write_block(1);
        }
        // Lets the guest win the race against the intent.
        cluster.store_fault = StoreFault::Down;
        cluster.run_for(CONVERGENCE_TIME);
        cluster.start_hosts(4..6);
        cluster.run_for(from_secs(10));
        cluster.store_fault = StoreFault::None;
        cluster.run_for(CONVERGENCE_TIME);
        assert_eq!(count_replicas(&mut cluster, volume), if has_later_write { 3 } else { 0 });
        cluster.assert_converged();
    }
}

#[test]
fn delete_that_the_first_release_recorded_destroys_no_write() {
    let (mut cluster, location) = start_cluster();
    let encoded_location = serde_json::to_string(&location).unwrap();
    let action = format!(r#"{{"delete":{{"name":"disk","location":{encoded_location}}}}}"#);
    let intent = format!(r#"{{"id":1,"unix_time":1,"action":{action}}}"#);
    let key = format!("{INTENT_PREFIX}delete/{}", location.volume);
    cluster.write_store(vec![(key, Some(intent))]);
    cluster.run_for(CONVERGENCE_TIME);
    assert_eq!(cluster.list_volumes()["disk"].volume, location.volume);
    cluster.assert_converged();
}

#[test]
fn abandoned_volume_keeps_a_replica_that_returns() {
    let (mut cluster, VolumeLocation { volume, .. }) = start_cluster();
    cluster.kill_hosts(4..7);
    cluster.abandon_volume(0, volume);
    cluster.start_host(6);
    cluster.run_for(2 * CONVERGENCE_TIME);
    assert!(cluster.list_volumes()["disk"].is_abandoned);
    assert_eq!(count_replicas(&mut cluster, volume), 1);
}

#[test]
fn repair_of_a_wiped_store_does_not_give_a_name_to_a_leftover() {
    // The order of the hosts' reports must not matter.
    for (old_hosts, new_hosts) in [([0, 1, 2], [4, 5, 6]), ([4, 5, 6], [0, 1, 2])] {
        let mut cluster = Cluster::new(7);
        let volume = cluster.create_volume(3, "disk", &old_hosts).unwrap().volume;
        cluster.kill_host(old_hosts[0]);
        cluster.run_for(from_secs(5));
        cluster.delete_volume(3, "disk", false).unwrap();
        let successor = cluster.create_volume(3, "disk", &new_hosts).unwrap();
        assert_ne!(successor.volume, volume);
        old_hosts[1..].iter().for_each(|index| cluster.wipe_host(*index));
        cluster.start_hosts(old_hosts);
        cluster.store = MemoryStore::default();
        cluster.run_for(2 * CONVERGENCE_TIME);
        assert_eq!(cluster.list_volumes()["disk"].volume, successor.volume);
        let found = cluster.run_call(3, qvol_core::Call::FindVolume("disk".into()));
        assert!(
            matches!(found, Ok(qvol_core::Reply::Location(it)) if it.volume == successor.volume)
        );
    }
}

/// Abandons a volume, brings one of its copies back, and restores its record in the store.
fn undo_abandonment_in_store() -> (Cluster, VolumeId) {
    let (mut cluster, VolumeLocation { volume, .. }) = start_cluster();
    cluster.kill_hosts(4..7);
    cluster.run_for(CONVERGENCE_TIME);
    let record = serde_json::to_string(&cluster.list_volumes()["disk"]).unwrap();
    cluster.run_operation(0, Operation::AbandonVolume { name: "disk".into(), volume }).unwrap();
    cluster.start_host(6);
    cluster.run_for(CONVERGENCE_TIME);
    // No node can notice a restore of only this key.
    cluster.write_store(vec![(format!("{VOLUME_PREFIX}disk"), Some(record))]);
    (cluster, volume)
}

#[test]
fn abandonment_that_a_partial_restore_undoes_does_not_become_a_deletion() {
    let (mut cluster, volume) = undo_abandonment_in_store();
    cluster.create_volume(0, "other", &[]).unwrap();
    cluster.run_for(3 * CONVERGENCE_TIME);
    assert_eq!(count_replicas(&mut cluster, volume), 1);
}

#[test]
fn abandonment_that_the_store_loses_does_not_become_a_deletion() {
    let (mut cluster, VolumeLocation { volume, .. }) = start_cluster();
    cluster.kill_hosts(4..7);
    cluster.run_for(CONVERGENCE_TIME);
    cluster.store_fault = StoreFault::RejectingWrites;
    let abandon = Operation::AbandonVolume { name: "disk".into(), volume };
    cluster.run_operation(cluster.get_leader(), abandon).unwrap_err();
    cluster.store_fault = StoreFault::None;
    cluster.start_host(6);
    cluster.run_for(2 * CONVERGENCE_TIME);
    assert_eq!(count_replicas(&mut cluster, volume), 1);
}

#[test]
fn store_keeps_the_copy_that_a_recovery_did_not_choose() {
    let (mut cluster, VolumeLocation { volume, .. }) = start_cluster();
    cluster.kill_hosts(4..6);
    cluster.run_for(from_secs(5));
    cluster.recover_volume(6, VolumeId(7));
    cluster.start_host(5);
    cluster.run_for(2 * CONVERGENCE_TIME);
    assert_eq!(cluster.list_volumes()[RECOVERED_NAME].volume, VolumeId(7));
    assert_eq!(count_replicas(&mut cluster, volume), 1);
}

#[test]
fn abandonment_that_is_undone_in_the_store_does_not_become_a_deletion() {
    let (mut cluster, volume) = undo_abandonment_in_store();
    let _ = cluster.create_volume(cluster.get_leader(), "disk", &[]);
    cluster.run_for(2 * CONVERGENCE_TIME);
    assert_eq!(count_replicas(&mut cluster, volume), 1);
}

#[test]
fn command_with_the_id_of_an_earlier_command_fails_and_writes_no_tombstone() {
    let (mut cluster, location) = start_cluster();
    let delete = cluster.plan_delete(0, "disk", false);
    let Operation::SendDeleteCommand { command, .. } = &delete else { panic!("{delete:?}") };
    let handover = CommandAction::Handover { guest_id: "next".into() };
    for (action, expected) in [
        (CommandAction::FenceWriter, CommandOutcome::Done),
        (CommandAction::FenceWriter, CommandOutcome::Done),
        (CommandAction::Cancel, CommandOutcome::Done),
        (handover, CommandOutcome::Failed),
    ] {
        let call = VolumeCall::Command(Command { action, ..command.clone() });
        let reply = cluster.run_call(0, Call::Volume(location.clone(), call));
        assert_eq!(reply, Ok(Reply::Outcome(expected)));
    }
    let reply = cluster.run_operation(0, delete);
    assert_eq!(reply, Ok(OperationReply::Outcome(CommandOutcome::Failed)));
    assert_eq!(cluster.store.list_values(DELETED_PREFIX).count(), 0);
}

#[test]
fn abandonment_ends_a_create_that_has_lost_its_majority() {
    let mut cluster = Cluster::new(5);
    cluster.start_create(0, "disk", &[2, 3, 4]);
    cluster.wait_until_placed();
    cluster.kill_hosts(3..5);
    cluster.run_for(from_secs(40));
    let Action::Create { placement: Some((volume, _)), .. } = cluster.list_intents()[0].action
    else {
        panic!("the create has no placement");
    };
    cluster.run_operation(0, Operation::AbandonVolume { name: "disk".into(), volume }).unwrap();
    assert_eq!(cluster.list_intents(), []);
    assert_eq!(cluster.list_volumes()["disk"].nodes.len(), 3);
    cluster.assert_name_is_taken(1);
}

#[test]
fn create_that_has_lost_its_majority_can_be_recovered() {
    let mut cluster = Cluster::new(5);
    cluster.start_create(0, "disk", &[2, 3, 4]);
    cluster.wait_until_placed();
    cluster.kill_hosts(3..5);
    cluster.run_for(from_secs(40));
    cluster.recover_volume(2, VolumeId(7));
    cluster.run_for(CONVERGENCE_TIME);
    assert_eq!(cluster.list_volumes()[RECOVERED_NAME].volume, VolumeId(7));
    cluster.assert_name_is_taken(0);
}

#[test]
fn recovered_volume_commits_no_write_while_it_has_one_voter() {
    let mut cluster = Cluster::new(3);
    cluster.create_volume(0, "disk", &[]).unwrap();
    (1..3).for_each(|index| cluster.wipe_host(index));
    cluster.run_for(from_secs(10));
    cluster.recover_volume(0, VolumeId(7));
    cluster.run_for(from_secs(30));
    let get_commit_index = |it: &mut Cluster| it.get_host_status(0).replicas[0].commit_index;
    let recovery_index = get_commit_index(&mut cluster);
    cluster.attach_volume(0, RECOVERED_NAME);
    cluster.write_block(0);
    cluster.run_for(from_secs(10));
    assert_eq!(get_commit_index(&mut cluster), recovery_index);
    cluster.start_host(1);
    cluster.run_for(from_secs(60));
    assert_eq!(get_commit_index(&mut cluster), recovery_index + 1);
}

#[test]
fn queued_delete_is_not_dropped_for_a_write_in_the_tail_of_an_answering_replica() {
    for is_same_epoch in [true, false] {
        let (mut cluster, location) = start_cluster();
        let volume = location.volume;
        let version = cluster.get_host_status(6).replicas[0].version;
        cluster.kill_hosts([1, 4, 5]);
        // With an older epoch, the index has since been reused for a later write.
        let epoch_number = if is_same_epoch { version.config_version.epoch.number } else { 0 };
        let tail = Some((epoch_number, version.last_index));
        let delete = Operation::QueueDelete { name: "disk".into(), location, last_index: 0, tail };
        cluster.run_operation(0, delete).unwrap_err();
        cluster.start_hosts(4..6);
        cluster.run_for(CONVERGENCE_TIME);
        assert_eq!(count_replicas(&mut cluster, volume), if is_same_epoch { 0 } else { 3 });
    }
}
