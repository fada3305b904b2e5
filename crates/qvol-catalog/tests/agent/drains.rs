//! Drains of hosts that are down, and drains beside other faults.

use qvol_catalog::{moves::LayoutBuilder, *};
use qvol_core::{BLOCK_BYTES, Call, VolumeCall};

use crate::{CONVERGENCE_TIME, cluster::*, from_secs};

fn set_draining(cluster: &mut Cluster, via: usize, index: usize, is_draining: bool) {
    let operation = if is_draining { Operation::DrainHost } else { Operation::CancelDrain };
    cluster.run_operation(via, operation(get_host_name(index))).unwrap();
}

fn count_listed_volumes(cluster: &Cluster, index: usize) -> usize {
    let records = cluster.list_volumes().into_values();
    records.filter(|record| record.nodes.contains(&get_node_id(index))).count()
}

fn is_draining(cluster: &mut Cluster, observer: usize, index: usize) -> bool {
    cluster.get_catalog(observer).policy.is_draining(get_node_id(index))
}

#[test]
fn reconciler_without_peers_gives_up_its_lease() {
    let mut cluster = Cluster::new(5);
    cluster.create_volumes(5);
    let leader = cluster.get_leader();
    assert!(count_listed_volumes(&cluster, leader) > 0);
    cluster.isolated_hosts.insert(leader);
    set_draining(&mut cluster, (leader + 1) % 5, leader, true);
    cluster.run_for(CONVERGENCE_TIME);
    assert_eq!(count_listed_volumes(&cluster, leader), 0);
}

#[test]
fn drain_ends_after_the_loss_of_a_rack() {
    let mut cluster = Cluster::with_options(18, 3, 0);
    cluster.create_volume(0, "disk", &[0, 1, 2]).unwrap();
    cluster.kill_hosts((2..18).step_by(3));
    set_draining(&mut cluster, 0, 2, true);
    cluster.run_for(CONVERGENCE_TIME);
    assert_eq!(count_listed_volumes(&cluster, 2), 0);
}

#[test]
fn catalog_follows_a_replica_that_moves_away_and_back_between_two_reports() {
    for seed in 0..4 {
        let mut cluster = Cluster::with_options(4, 4, seed);
        cluster.run_for(from_secs(30));
        let location = cluster.create_volume(0, "disk", &[0, 1, 2]).unwrap();
        cluster.run_for(from_secs(3));
        for (from, to) in [(2, 3), (3, 2)] {
            let call = VolumeCall::Move { from: get_node_id(from), to: Some(get_node_id(to)) };
            cluster.run_call(0, Call::Volume(location.clone(), call)).unwrap();
            cluster.run_for(from_secs(3));
        }
        cluster.run_for(CONVERGENCE_TIME);
        cluster.assert_converged();
    }
}

#[test]
fn drain_of_a_dead_host_is_visible_and_can_be_cancelled() {
    let mut cluster = Cluster::new(5);
    cluster.create_volumes(2);
    cluster.kill_host(2);
    for expected in [true, false] {
        set_draining(&mut cluster, 0, 2, expected);
        cluster.run_for(from_secs(20));
        assert_eq!(is_draining(&mut cluster, 1, 2), expected);
    }
    cluster.start_host(2);
    cluster.run_for(CONVERGENCE_TIME);
    assert!(!is_draining(&mut cluster, 2, 2));
    cluster.assert_converged();
}

#[test]
fn restore_does_not_revive_the_cancelled_drain_of_a_dead_host() {
    let mut cluster = Cluster::new(5);
    cluster.create_volumes(2);
    cluster.kill_host(2);
    set_draining(&mut cluster, 0, 2, true);
    let backup = cluster.store.clone();
    cluster.start_host(2);
    set_draining(&mut cluster, 0, 2, false);
    cluster.run_for(from_secs(30));
    cluster.create_volume(0, "disk", &[2]).unwrap();
    cluster.store = backup;
    cluster.run_for(CONVERGENCE_TIME);
    assert!(!is_draining(&mut cluster, 2, 2));
    assert!(count_listed_volumes(&cluster, 2) > 0);
    cluster.assert_converged();
}

#[test]
fn crash_does_not_revive_a_cancelled_drain() {
    for seed in 0..4 {
        let mut cluster = Cluster::with_options(4, 4, seed);
        cluster.create_volume(0, "disk", &[0, 1, 2]).unwrap();
        // Without a target, the replica stays on the host.
        cluster.kill_host(3);
        set_draining(&mut cluster, 2, 2, true);
        cluster.run_for(from_secs(20));
        set_draining(&mut cluster, 2, 2, false);
        cluster.kill_hosts(if seed % 2 == 0 { 0..3 } else { 2..3 });
        cluster.start_hosts([0, 1, 3]);
        cluster.run_for(from_secs(30));
        cluster.start_host(2);
        cluster.run_for(CONVERGENCE_TIME);
        assert!(!is_draining(&mut cluster, 2, 2), "seed={seed}");
    }
}

#[test]
fn drain_of_a_dead_host_outlives_a_wiped_store() {
    let mut cluster = Cluster::new(5);
    cluster.create_volumes(10);
    let dead = (cluster.get_leader() + 1) % 5;
    cluster.kill_host(dead);
    set_draining(&mut cluster, (dead + 1) % 5, dead, true);
    cluster.store = MemoryStore::default();
    cluster.run_for(CONVERGENCE_TIME);
    assert_eq!((cluster.list_volumes().len(), count_listed_volumes(&cluster, dead)), (10, 0));
}

#[test]
fn every_node_reports_why_a_drain_is_blocked() {
    let mut cluster = Cluster::new(4);
    cluster.create_volume(0, "disk", &[0, 1, 2]).unwrap();
    cluster.kill_host(3);
    set_draining(&mut cluster, 0, 2, true);
    cluster.run_for(CONVERGENCE_TIME);
    for index in 0..3 {
        let reply = cluster.run_operation(index, Operation::ListIntents);
        let Ok(OperationReply::Intents(intents)) = reply else { panic!("{reply:?}") };
        assert!(intents[0].last_error.is_some(), "host {index}");
    }
}

#[test]
fn replaced_voter_takes_no_space_although_its_host_answered_before_the_deletion() {
    let mut cluster = Cluster::new(4);
    let location = cluster.create_volume(0, "disk", &[0, 1, 2]).unwrap();
    cluster.attach_volume(0, "disk");
    cluster.write_block(0);
    cluster.run_for(from_secs(3));
    let mut early_status = cluster.get_host_status(2);
    assert_eq!(early_status.replicas[0].allocated_bytes, BLOCK_BYTES);
    let call = VolumeCall::Move { from: get_node_id(2), to: Some(get_node_id(3)) };
    cluster.run_call(0, Call::Volume(location, call)).unwrap();
    cluster.run_for(from_secs(10));

    let final_config = cluster.get_host_status(0).replicas[0].config.clone();
    for config in [early_status.replicas[0].config.clone(), final_config] {
        early_status.replicas[0].config = config;
        let mut builder = LayoutBuilder::default();
        builder.add_host(&early_status);
        [0, 1, 3].into_iter().for_each(|index| builder.add_host(&cluster.get_host_status(index)));
        let disks = builder.build_layout(&cluster.get_catalog(0)).disks;
        assert_eq!(disks.values().map(|disk| disk.used_bytes).sum::<u64>(), 3 * BLOCK_BYTES);
    }
}
