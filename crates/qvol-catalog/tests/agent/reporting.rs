//! What the store is asked to do when the fleet is idle, and after all of it restarts.

use qvol_catalog::{records::*, *};
use qvol_core::{Call, VolumeCall};

use crate::{cluster::*, from_secs};

#[test]
fn idle_fleet_writes_only_the_lease_and_syncs_incrementally() {
    let mut cluster = Cluster::new(8);
    cluster.create_volumes(20);
    cluster.run_for(from_secs(30));
    let leader = cluster.get_leader();
    cluster.hosts.iter_mut().for_each(|host| host.write_times.clear());
    cluster.listed_entry_count = 0;
    // Takeovers change versions and nothing else.
    let bystander = (leader + 1) % 8;
    cluster.kill_host(bystander);
    cluster.run_for(from_secs(200));
    assert_eq!(cluster.get_leader(), leader);
    for (index, host) in cluster.hosts.iter().enumerate() {
        assert!(host.write_times.len() <= if index == leader { 20 } else { 0 }, "host {index}");
    }
    let request = StoreRequest::ReadChanges { prefix: String::new(), after: 0, through: 1 };
    assert_eq!(cluster.store.execute(request), Err(StoreError::Compacted));

    cluster.create_volume(leader, "disk", &[]).unwrap();
    cluster.run_for(from_secs(15));
    assert_eq!(cluster.listed_entry_count, 0);
    cluster.assert_converged();
}

#[test]
fn thousands_of_changes_between_two_polls_cause_no_full_sync_and_leave_few_tokens() {
    let mut cluster = Cluster::new(5);
    cluster.create_volumes(5);
    cluster.run_for(from_secs(30));
    cluster.listed_entry_count = 0;
    for _ in 0..6 {
        for _ in 0..5000 {
            let writes = build_head_writes(cluster.rng.u64(..));
            cluster.write_store(writes.into());
        }
        cluster.run_for(from_secs(7));
    }
    cluster.run_for(from_secs(60));
    assert_eq!(cluster.listed_entry_count, 0);
    assert_eq!(cluster.store.list_values(TOKEN_PREFIX).count(), 4096);
}

#[test]
fn status_is_true_30_s_after_the_store_returns_with_5_writes_a_host() {
    for fault in [StoreFault::Down, StoreFault::RejectingWrites] {
        let mut cluster = Cluster::with_options(30, 5, 0);
        let locations = cluster.create_volumes(100);
        cluster.run_for(from_secs(15));
        cluster.store_fault = fault;
        cluster.kill_hosts(0..30);
        cluster.start_hosts(0..30);
        for location in locations {
            let call = VolumeCall::Move { from: location.nodes[0], to: None };
            cluster.run_call(0, Call::Volume(location, call)).unwrap();
        }
        cluster.run_for(from_secs(60));
        assert!((0..30).all(|index| cluster.get_health(index).is_unavailable()));
        cluster.store_fault = StoreFault::None;
        cluster.hosts.iter_mut().for_each(|host| host.write_times.clear());
        cluster.run_for(from_secs(30));
        let leader = cluster.get_leader();
        for (index, host) in cluster.hosts.iter().enumerate() {
            // The reconciler also rewrites the 100 volume records, in merged transactions.
            let limit = if index == leader { 30 } else { 5 };
            assert!(host.write_times.len() <= limit, "host {index}: {:?}", host.write_times);
        }
        assert_eq!(cluster.store.list_values(STATUS_PREFIX).count(), 30);
        cluster.assert_converged();
    }
}

#[test]
fn reconciler_works_in_a_store_that_refuses_compaction() {
    let mut cluster = Cluster::new(5);
    cluster.store_fault = StoreFault::RefusingCompaction;
    let location = cluster.create_volume(0, "disk", &[]).unwrap();
    cluster.run_for(from_secs(90));
    let call = VolumeCall::Move { from: location.nodes[0], to: None };
    cluster.run_call(0, Call::Volume(location, call)).unwrap();
    cluster.run_for(from_secs(45));
    cluster.assert_converged();
    assert!((0..5).all(|index| !cluster.get_health(index).is_unavailable()));
}

/// As after a restore with `--bump-revision` from a backup that no catalog change follows.
#[test]
fn status_that_changes_unnoticed_is_written_again() {
    let mut cluster = Cluster::new(5);
    cluster.create_volumes(5);
    cluster.run_for(from_secs(45));
    let writes = cluster.store.list_values(STATUS_PREFIX).map(|(key, _)| (key.to_owned(), None));
    cluster.write_store(writes.collect());
    cluster.run_for(from_secs(70));
    assert_eq!(cluster.store.list_values(STATUS_PREFIX).count(), 5);
    cluster.assert_converged();
}
