//! Removals, revocations and the cluster's version.

use std::sync::Arc;

use qvol_catalog::{records::HOST_PREFIX, *};
use qvol_core::VolumeLocation;

use crate::{CONVERGENCE_TIME, cluster::*};

const REJOINED_HOSTS: [usize; 3] = [3, 4, 5];

fn remove_host(cluster: &mut Cluster, index: usize, removal_count: u64) -> OperationResult {
    cluster.run_operation(0, Operation::RemoveHost { name: get_host_name(index), removal_count })
}

#[test]
fn no_backup_wipe_or_gossip_undoes_a_removal_or_a_revocation() {
    let mut cluster = Cluster::new(5);
    cluster.create_volume(0, "disk", &[0, 1, 2]).unwrap();
    cluster.run_for(CONVERGENCE_TIME);
    let backup = cluster.store.clone();
    cluster.kill_hosts(3..5);
    remove_host(&mut cluster, 4, 0).unwrap();
    cluster.run_operation(0, Operation::RevokeCertificate("abc".into())).unwrap();
    for store in [backup, MemoryStore::default()] {
        cluster.store = store;
        cluster.kill_hosts(3..5);
        cluster.start_hosts(3..5);
        cluster.run_for(CONVERGENCE_TIME);
        for index in 0..4 {
            let catalog = cluster.get_catalog(index);
            assert!(!catalog.hosts.contains_key(&get_node_id(4)), "host {index}");
            assert!(catalog.policy.revoked_serials.contains("abc"), "host {index}");
        }
    }
}

/// Creates `disk` on hosts that were removed and have joined again, and stops them. The store and
/// the other hosts then lose their records.
fn hide_volume_on_rejoined_hosts() -> (Cluster, VolumeLocation) {
    let mut cluster = Cluster::new(6);
    for (removal_count, index) in (0..).zip(REJOINED_HOSTS) {
        cluster.wipe_host(index);
        remove_host(&mut cluster, index, removal_count).unwrap();
        cluster.hosts[index].generation = 1;
        cluster.start_host(index);
    }
    cluster.run_for(CONVERGENCE_TIME);
    let location = cluster.create_volume(0, "disk", &REJOINED_HOSTS).unwrap();
    cluster.run_for(CONVERGENCE_TIME);
    cluster.kill_hosts(0..6);
    for rejoined in REJOINED_HOSTS {
        cluster.write_store(vec![(format!("{HOST_PREFIX}{}", get_host_name(rejoined)), None)]);
        for host in &mut cluster.hosts[..3] {
            Arc::make_mut(&mut host.disk.1.hosts).remove(&get_node_id(rejoined));
        }
    }
    cluster.start_hosts(0..3);
    cluster.run_for(CONVERGENCE_TIME);
    assert_eq!(cluster.get_catalog(0).hosts.len(), 3);
    (cluster, location)
}

#[test]
fn name_of_a_volume_on_unknown_rejoined_hosts_stays_reserved_until_they_are_removed_again() {
    for is_store_wiped in [false, true] {
        let (mut cluster, location) = hide_volume_on_rejoined_hosts();
        cluster.abandon_volume(0, location.volume);
        cluster.run_for(CONVERGENCE_TIME);
        if is_store_wiped {
            cluster.store = MemoryStore::default();
            cluster.run_for(CONVERGENCE_TIME);
        }
        for (removal_count, index) in (3..).zip(REJOINED_HOSTS) {
            let result = cluster.run_operation(0, Operation::CancelCreate("disk".into(), None));
            assert!(matches!(result, Err(IntentError::Refused(_))), "{result:?}");
            remove_host(&mut cluster, index, removal_count).unwrap();
        }
        cluster.run_operation(0, Operation::CancelCreate("disk".into(), None)).unwrap();
    }
}

#[test]
fn queued_delete_waits_for_unknown_rejoined_hosts() {
    let (mut cluster, mut location) = hide_volume_on_rejoined_hosts();
    // The admin API leaves out the hosts that its node does not know.
    location.nodes.clear();
    let delete =
        Operation::QueueDelete { name: "disk".into(), location, last_index: 0, tail: None };
    let result = cluster.run_operation(0, delete);
    assert!(matches!(result, Err(IntentError::Pending(_))), "{result:?}");
    assert!(cluster.list_volumes().contains_key("disk"));
}

#[test]
fn removal_that_was_checked_without_another_is_refused() {
    let mut cluster = Cluster::new(5);
    remove_host(&mut cluster, 4, 0).unwrap();
    assert!(matches!(remove_host(&mut cluster, 3, 0), Err(IntentError::Refused(_))));
    remove_host(&mut cluster, 3, 1).unwrap();
}

#[test]
fn reconciler_keeps_its_lease_and_compacts_with_five_of_nine_hosts_drained_and_stopped() {
    let mut cluster = Cluster::new(9);
    cluster.create_volumes(6);
    cluster.run_for(CONVERGENCE_TIME);
    for index in 4..9 {
        cluster.run_operation(0, Operation::DrainHost(get_host_name(index))).unwrap();
        cluster.wait_until("the host is empty", |it| it.get_host_status(index).replicas.is_empty());
        cluster.kill_host(index);
    }
    cluster.run_for(CONVERGENCE_TIME);
    assert_eq!(cluster.list_intents(), []);
    let leader = cluster.get_leader();
    let after = cluster.store.execute(StoreRequest::Get(Vec::new())).unwrap().revision;
    for _ in 0..15 {
        cluster.run_for(crate::from_secs(10));
        assert_eq!(cluster.get_leader(), leader);
    }
    let request = StoreRequest::ReadChanges { prefix: String::new(), after, through: after + 1 };
    assert_eq!(cluster.store.execute(request), Err(StoreError::Compacted));
}

#[test]
fn finalize_needs_the_level_on_every_host() {
    let result = Cluster::new(3).run_operation(0, Operation::FinalizeUpgrade(2));
    assert!(matches!(result, Err(IntentError::Refused(_))), "{result:?}");
}

#[test]
fn version_rises_only_by_finalize_and_outlives_an_old_backup() {
    let mut cluster = Cluster::new(3);
    cluster.run_for(CONVERGENCE_TIME);
    let backup = cluster.store.clone();
    for index in 0..3 {
        assert!(cluster.run_operation(0, Operation::FinalizeUpgrade(2)).is_err());
        cluster.kill_host(index);
        cluster.hosts[index].feature_level = 2;
        cluster.start_host(index);
        cluster.run_for(CONVERGENCE_TIME);
    }
    assert_eq!(cluster.get_catalog(0).policy.cluster_version, 1);
    cluster.run_operation(0, Operation::FinalizeUpgrade(2)).unwrap();
    cluster.store = backup;
    cluster.run_for(CONVERGENCE_TIME);
    assert!((0..3).all(|index| cluster.get_catalog(index).policy.cluster_version == 2));
}

#[test]
fn host_below_the_finalized_level_serves_and_writes_nothing_to_the_store() {
    let mut cluster = Cluster::new(4);
    cluster.run_for(CONVERGENCE_TIME);
    let restart_at_level = |cluster: &mut Cluster, index: usize, level| {
        cluster.kill_host(index);
        cluster.hosts[index].feature_level = level;
        cluster.start_host(index);
        cluster.run_for(CONVERGENCE_TIME);
    };
    (0..4).for_each(|index| restart_at_level(&mut cluster, index, 2));
    cluster.run_operation(0, Operation::FinalizeUpgrade(2)).unwrap();
    let spec = VolumeSpec { name: "disk".into(), size_bytes: 1 << 20, ..VolumeSpec::default() };
    cluster.run_operation(0, Operation::CreateVolumes(vec![spec])).unwrap();
    restart_at_level(&mut cluster, 3, 1);

    let result = cluster.run_operation(3, Operation::SetRebalancingPaused(true));
    assert!(matches!(&result, Err(it) if it.to_string().contains("feature level 2")), "{result:?}");
    let health = cluster.get_health(3);
    assert_eq!((health.is_unavailable(), health.write_count), (true, 0));
    cluster.attach_volume(3, "disk");
    cluster.write_block(3);
    cluster.run_operation(0, Operation::SetRebalancingPaused(true)).unwrap();
}

#[test]
fn reconciler_that_reaches_no_host_yields_without_an_intent() {
    let mut cluster = Cluster::new(5);
    cluster.run_for(CONVERGENCE_TIME);
    let leader = cluster.get_leader();
    cluster.isolated_hosts.insert(leader);
    cluster.run_for(crate::from_secs(60));
    assert_ne!(cluster.get_leader(), leader);
}

#[test]
fn history_is_compacted_while_most_hosts_are_down() {
    let mut cluster = Cluster::new(9);
    cluster.run_for(CONVERGENCE_TIME);
    cluster.kill_hosts(3..9);
    let after = cluster.store.execute(StoreRequest::Get(Vec::new())).unwrap().revision;
    cluster.run_for(crate::from_secs(150));
    let request = StoreRequest::ReadChanges { prefix: String::new(), after, through: after + 1 };
    assert_eq!(cluster.store.execute(request), Err(StoreError::Compacted));
}
