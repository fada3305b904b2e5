//! The catalog follows the replicas, also after the store is wiped or restored.

use qvol_catalog::{records::*, *};
use qvol_core::{Call, CallError, HostCall, Reply, VolumeCall, VolumeConfig, VolumeId};

use crate::{CONVERGENCE_TIME, cluster::*, from_secs, operations::*};

fn assert_exists(result: Result<qvol_core::VolumeLocation, IntentError>) {
    assert!(matches!(result, Err(IntentError::AlreadyExists(_))), "{result:?}");
}

/// Makes unrelated writes, so that a restore does not show in the store's revision.
fn advance_revision(cluster: &mut Cluster) {
    for count in 0..10 {
        cluster.write_store(vec![("other".into(), Some(count.to_string()))]);
    }
}

#[test]
fn wiped_store_is_repaired_and_never_empties_a_cache() {
    let mut cluster = Cluster::new(5);
    cluster.create_volumes(20);
    cluster.run_for(from_secs(15));
    let expected = cluster.get_catalog(0).volumes;
    cluster.store = MemoryStore::default();
    assert_exists(cluster.create_volume(4, "volume7", &[]));
    let end = cluster.now + CONVERGENCE_TIME;
    cluster.wait_until("the time has passed", |cluster| {
        (0..5).for_each(|index| assert_eq!(cluster.get_catalog(index).volumes, expected));
        cluster.now >= end
    });
    assert_eq!(cluster.store.list_values(HOST_PREFIX).count(), 5);
    cluster.assert_converged();
}

#[test]
fn restored_store_undoes_nothing_even_if_no_node_saw_the_restore() {
    for restarts_hosts in [false, true] {
        let mut cluster = Cluster::new(5);
        let moved = cluster.create_volume(0, "moved", &[0, 1, 2]).unwrap();
        for name in ["deleted", "recreated", "resized"] {
            cluster.create_volume(0, name, &[]).unwrap();
        }
        cluster.run_for(from_secs(15));
        let backup = cluster.store.clone();
        cluster.delete_volume(1, "deleted", false).unwrap();
        cluster.delete_volume(1, "recreated", false).unwrap();
        cluster.create_volume(1, "recreated", &[]).unwrap();
        cluster.create_volume(1, "added", &[]).unwrap();
        cluster
            .run_operation(
                1,
                Operation::ResizeVolume {
                    name: "resized".into(),
                    location: None,
                    size_bytes: 2 * SIZE_BYTES,
                },
            )
            .unwrap();
        let call = VolumeCall::Move { from: get_node_id(0), to: Some(get_node_id(4)) };
        cluster.run_call(1, Call::Volume(moved, call)).unwrap();
        cluster.run_for(from_secs(30));
        let expected = cluster.list_volumes();
        assert!(expected["moved"].nodes.contains(&get_node_id(4)));

        if restarts_hosts {
            cluster.kill_hosts(0..5);
        }
        cluster.store = backup;
        cluster.start_hosts(0..5);
        assert_exists(cluster.create_volume(2, "added", &[]));
        cluster.run_for(from_secs(30));
        let volumes = cluster.list_volumes();
        assert!(volumes.keys().eq(expected.keys()));
        assert!(volumes.values().zip(expected.values()).all(|(new, old)| new.is_equivalent(old)));
        cluster.assert_converged();
    }
}

#[test]
fn restored_create_intent_makes_no_second_volume() {
    for (is_placed, is_deleted) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut cluster = Cluster::new(6);
        let token = cluster.start_create(0, "disk", &[]);
        cluster.wait_until("the intent is recorded", |cluster| {
            cluster.list_intents().iter().any(|intent| {
                matches!(&intent.action, Action::Create { placement, .. } if placement.is_some() == is_placed)
            })
        });
        let backup = cluster.store.clone();
        cluster.wait_for_result(token).unwrap();
        if is_deleted {
            cluster.delete_volume(0, "disk", false).unwrap();
        }
        cluster.run_for(from_secs(15));
        let expected = cluster.list_held_volumes();
        cluster.store = backup;
        cluster.run_for(CONVERGENCE_TIME);
        assert_eq!(cluster.list_held_volumes(), expected);
        cluster.assert_converged();
    }
}

#[test]
fn placement_that_the_store_forgets_during_activation_keeps_its_name() {
    let mut cluster = Cluster::new(6);
    cluster.run_for(from_secs(3));
    let token = cluster.start_create(0, "disk", &[0, 1, 2]);
    cluster.wait_until_intent_recorded();
    cluster.run_for(from_secs(1) / 1000);
    cluster.reply_delays.insert(0, from_secs(2));
    cluster.wait_until_placed();
    cluster.store = MemoryStore::default();
    assert_exists(cluster.create_volume(5, "disk", &[3, 4, 5]));
    cluster.reply_delays.clear();
    cluster.wait_for_result(token).unwrap();
    cluster.run_for(from_secs(30));
    cluster.assert_converged();
}

/// No catalog change follows the backup, so no node can notice the restore.
#[test]
fn unnoticed_restore_during_activation_makes_no_second_volume() {
    for delay_millis in [0, 50, 200, 1000, 2500] {
        let mut cluster = Cluster::new(6);
        cluster.run_for(from_secs(15));
        let backup = cluster.store.clone();
        let first = cluster.start_create(0, "disk", &[0, 1, 2]);
        cluster.wait_until_intent_recorded();
        cluster.run_for(from_secs(1) / 1000);
        cluster.reply_delays.insert(0, from_secs(delay_millis) / 1000);
        cluster.wait_until_placed();
        cluster.store = backup;
        advance_revision(&mut cluster);
        let second = cluster.create_volume(5, "disk", &[3, 4, 5]);
        cluster.reply_delays.clear();
        let first = get_single_location(cluster.wait_for_result(first));
        assert!(first.is_ok() != second.is_ok(), "{delay_millis} ms: {first:?} {second:?}");
        cluster.run_for(CONVERGENCE_TIME);
        cluster.assert_converged();
    }
}

#[test]
fn restored_placement_is_not_activated_once_another_volume_has_its_name() {
    let mut cluster = Cluster::new(6);
    cluster.run_for(from_secs(15));
    cluster.start_create(0, "disk", &[0, 1, 2]);
    cluster.wait_until_placed();
    cluster.kill_host(0);
    let backup = std::mem::take(&mut cluster.store);
    cluster.start_host(0);
    let expected = cluster.create_volume(5, "disk", &[3, 4, 5]).unwrap().volume;
    cluster.store = backup;
    cluster.run_for(CONVERGENCE_TIME);
    assert_eq!(cluster.list_volumes()["disk"].volume, expected);
    cluster.assert_converged();
}

#[test]
fn replicas_that_another_node_may_activate_are_not_discarded() {
    let mut cluster = Cluster::new(6);
    cluster.run_for(from_secs(15));
    let backup = cluster.store.clone();
    cluster.start_create(0, "disk", &[1, 2, 3]);
    cluster.wait_until_intent_recorded();
    cluster.store_fault = StoreFault::DownAfterWrite;
    cluster.wait_until("the swap has landed", |cluster| cluster.store_fault == StoreFault::Down);
    let Action::Create { placement: Some((volume, members)), .. } =
        cluster.list_intents().remove(0).action
    else {
        panic!("the intent has no placement")
    };
    // A reconciler has read the placement, and its calls arrive on either side of a restore.
    let config = VolumeConfig::new(volume, "disk".into(), SIZE_BYTES, members.clone());
    let activate_replica = |cluster: &mut Cluster, member: &qvol_core::Member| {
        cluster
            .run_call(4, Call::Host(member.node, HostCall::ActivateVolume(config.clone().into())))
    };
    activate_replica(&mut cluster, &members[0]).unwrap();
    (cluster.store, cluster.store_fault) = (backup, StoreFault::RejectingWrites);
    advance_revision(&mut cluster);
    cluster.run_for(from_secs(5));
    activate_replica(&mut cluster, &members[1]).unwrap();
    cluster.store_fault = StoreFault::None;
    cluster.run_for(CONVERGENCE_TIME);
    let resize =
        Operation::ResizeVolume { name: "disk".into(), location: None, size_bytes: 2 * SIZE_BYTES };
    cluster.run_operation(5, resize).unwrap();
}

#[test]
fn name_is_kept_while_all_its_hosts_are_down_throughout_a_repair() {
    let mut cluster = Cluster::new(6);
    cluster.create_volume(0, "disk", &[3, 4, 5]).unwrap();
    cluster.run_for(from_secs(15));
    cluster.kill_hosts(3..6);
    cluster.store = MemoryStore::default();
    cluster.run_for(2 * CONVERGENCE_TIME);
    assert_exists(cluster.create_volume(1, "disk", &[]));
    cluster.start_hosts(3..6);
    cluster.run_for(CONVERGENCE_TIME);
    cluster.assert_converged();
}

#[test]
fn handshake_refuses_a_name_that_two_volumes_have() {
    let mut cluster = Cluster::new(6);
    cluster.create_volume(0, "disk", &[0, 1, 2]).unwrap();
    let volume = VolumeId(7);
    let voters = (3..6).map(get_node_id).map(|node| {
        let call =
            HostCall::CreateReplica { volume, required_bytes: 0, is_learner: false, image: None };
        let Ok(Reply::Replica(member)) = cluster.run_call(0, Call::Host(node, call)) else {
            panic!()
        };
        member
    });
    let config = VolumeConfig::new(volume, "disk".into(), SIZE_BYTES, voters.collect());
    for node in (3..6).map(get_node_id) {
        cluster
            .run_call(0, Call::Host(node, HostCall::ActivateVolume(config.clone().into())))
            .unwrap();
    }
    cluster.run_for(from_secs(15));
    let find_volume = |cluster: &mut Cluster| cluster.run_call(3, Call::FindVolume("disk".into()));
    assert!(matches!(find_volume(&mut cluster), Err(CallError::Refused(_))));
    // This host knows of the second volume only from the catalog.
    assert!(matches!(
        cluster.run_call(0, Call::FindVolume("disk".into())),
        Err(CallError::Refused(_))
    ));
    cluster.kill_hosts(0..3);
    assert!(matches!(find_volume(&mut cluster), Err(CallError::Refused(_))));

    cluster.start_hosts(0..3);
    cluster.run_for(from_secs(5));
    cluster.delete_volume(0, "disk", false).unwrap();
    assert_eq!(find_volume(&mut cluster), Ok(Reply::Location((&config).into())));
    cluster.run_for(CONVERGENCE_TIME);
    cluster.assert_converged();
}

#[test]
fn drain_outlives_a_wiped_store_and_its_cancellation_a_restored_one() {
    let mut cluster = Cluster::new(5);
    cluster.create_volumes(60);
    cluster.run_operation(0, Operation::DrainHost("host2".into())).unwrap();
    // The backup must hold a drain in progress, and the cancellation must meet its moves.
    cluster.wait_until("the drain has started a move", |cluster| {
        let replicas = cluster.get_host_status(2).replicas;
        replicas.iter().flat_map(|it| &it.config).any(|config| !config.learners.is_empty())
    });
    assert!(matches!(cluster.list_intents()[0].action, Action::Drain { .. }));
    assert!(cluster.get_catalog(2).policy.is_draining(get_node_id(2)));
    let backup = cluster.store.clone();
    cluster.run_operation(0, Operation::CancelDrain("host2".into())).unwrap();
    cluster.run_for(from_secs(15));
    let replica_count = cluster.get_host_status(2).replicas.len();
    assert!(replica_count > 20);
    cluster.store = backup;
    cluster.run_for(CONVERGENCE_TIME);
    let status = cluster.get_host_status(2);
    let is_draining = cluster.get_catalog(2).policy.is_draining(get_node_id(2));
    assert_eq!((is_draining, status.replicas.len()), (false, replica_count));

    cluster.run_operation(0, Operation::DrainHost("host2".into())).unwrap();
    cluster.store = MemoryStore::default();
    cluster.run_for(CONVERGENCE_TIME);
    assert_eq!(cluster.get_host_status(2).replicas, []);
    cluster.assert_converged();
}

#[test]
fn create_waits_until_the_silent_hosts_can_hide_no_volume() {
    let mut cluster = Cluster::new(6);
    cluster.create_volume(0, "disk", &[3, 4, 5]).unwrap();
    cluster.run_for(from_secs(15));
    cluster.kill_hosts(3..6);
    cluster.store = MemoryStore::default();
    let token = cluster.start_create(0, "disk", &[]);
    cluster.run_for(from_secs(20));
    assert!(cluster.get_health(0).is_repairing);
    cluster.start_host(3);
    assert_exists(get_single_location(cluster.wait_for_result(token)));

    cluster.kill_host(3);
    cluster.store = MemoryStore::default();
    cluster.run_for(from_secs(40));
    assert!(!cluster.get_health(0).is_repairing);
    let result = cluster.create_volume(0, "other", &[]);
    assert!(matches!(result, Err(IntentError::Pending(_))), "{result:?}");
    cluster.start_hosts(3..5);
    cluster.wait_until("the create", |it| it.list_volumes().contains_key("other"));
    cluster.start_host(5);
    cluster.run_for(CONVERGENCE_TIME);
    assert_eq!(cluster.list_volumes().len(), 2);
    cluster.assert_converged();
}

#[test]
fn report_of_a_dead_host_does_not_revive_a_deleted_volume() {
    let mut cluster = Cluster::new(5);
    cluster.create_volume(0, "disk", &[1, 2, 3]).unwrap();
    cluster.run_for(from_secs(15));
    cluster.kill_host(3);
    cluster.delete_volume(0, "disk", false).unwrap();
    let leader = cluster.get_leader();
    cluster.kill_host(leader);
    let end = cluster.now + CONVERGENCE_TIME;
    cluster.wait_until("the time has passed", |cluster| {
        assert!(cluster.list_volumes().is_empty());
        cluster.now >= end
    });
    assert_ne!(cluster.get_leader(), leader);
}

#[test]
fn tombstone_in_the_store_unlists_a_last_replica_and_does_not_delete_it() {
    let mut cluster = Cluster::new(5);
    let [deleted, _] =
        ["deleted", "kept"].map(|name| cluster.create_volume(0, name, &[1, 2, 3]).unwrap().volume);
    cluster.run_for(from_secs(15));
    cluster.kill_host(3);
    cluster.delete_volume(0, "deleted", false).unwrap();
    // No host is left that has seen the deletion, and both volumes have one replica.
    for index in [0, 1, 2, 4] {
        cluster.wipe_host(index);
    }
    cluster.start_hosts(0..5);
    cluster.run_for(from_secs(120));
    assert_eq!(Vec::from_iter(cluster.list_held_volumes().into_keys()), ["deleted", "kept"]);
    assert_eq!(Vec::from_iter(cluster.list_volumes().into_keys()), ["kept"]);
    cluster.discard_replica(3, deleted);
    cluster.run_for(CONVERGENCE_TIME);
    assert_eq!(Vec::from_iter(cluster.list_held_volumes().into_keys()), ["kept"]);
}

#[test]
fn catalog_follows_a_recovery() {
    let mut cluster = Cluster::new(5);
    let old = cluster.create_volume(0, "disk", &[2, 3, 4]).unwrap();
    cluster.run_for(from_secs(15));
    cluster.kill_hosts(3..5);
    cluster.run_for(from_secs(5));
    let call = HostCall::CommandReplica(qvol_core::ReplicaCommand {
        expected: cluster.get_host_status(2).replicas[0].version,
        action: qvol_core::ReplicaAction::recover_as(VolumeId(7)),
        is_cancelled: false,
    });
    cluster.run_call(0, Call::Host(get_node_id(2), call)).unwrap();
    cluster.run_for(CONVERGENCE_TIME);
    let (volumes, name) = (cluster.list_volumes(), "disk.r-0000000000000007");
    let record = &volumes[name];
    assert_eq!((record.volume, record.recovered_from), (VolumeId(7), Some(old.volume)));
    assert_eq!(record.nodes.len(), 3);
    assert_eq!(volumes["disk"].volume, old.volume);
    assert_eq!(cluster.store.list_values(DELETED_PREFIX).count(), 0);

    cluster.delete_volume(0, name, false).unwrap();
    cluster.run_for(CONVERGENCE_TIME);
    assert_eq!(Vec::from_iter(cluster.list_volumes().into_keys()), ["disk"]);
    cluster.assert_name_is_taken(0);
}

#[test]
fn store_of_a_later_format_is_left_alone() {
    let mut cluster = Cluster::new(3);
    let identity = Identity { format_version: FORMAT_VERSION + 1, history: 1 };
    cluster.write_store(vec![(IDENTITY_KEY.into(), serde_json::to_string(&identity).ok())]);
    let error = cluster.create_volume(0, "disk", &[]).unwrap_err();
    assert!(error.to_string().contains("format version 5"), "{error}");
    assert_eq!(cluster.store.list_values("").count(), 1);
    assert_eq!(cluster.get_health(1).state, StoreState::Unavailable);
}

#[test]
fn node_that_alone_saw_a_lost_change_still_learns_what_reused_its_revision() {
    let mut cluster = Cluster::new(5);
    cluster.run_for(from_secs(3));
    let witness = (cluster.get_leader() + 1) % 5;
    let other = (witness + 1) % 5;
    let backup = cluster.store.clone();
    cluster.create_volume(witness, "lost", &[]).unwrap();
    cluster.reply_delays.insert(witness, from_secs(5));
    cluster.store = backup;
    for name in ["first", "second"] {
        cluster.create_volume(other, name, &[]).unwrap();
    }
    cluster.run_for(from_secs(15));
    cluster.reply_delays.clear();
    cluster.run_for(from_secs(30));
    assert_eq!(cluster.list_volumes().len(), 3);
    cluster.assert_converged();
}
