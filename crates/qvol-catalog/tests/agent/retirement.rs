//! Removals, revocations and the cluster's version.

use qvol_catalog::*;

use crate::{CONVERGENCE_TIME, cluster::*};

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
