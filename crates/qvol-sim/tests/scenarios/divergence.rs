//! A rollback that nothing showed at the start, and that is found after its replica has counted.
//!
//! Such a history is not linearizable. What must hold is that the volume serves, that every copy is
//! kept, and that the status says so.

use qvol_core::{BlockRun, HostCall, IncidentKind, ReplicaCondition, VolumeState};
use qvol_sim::Damage;

use crate::cluster::*;

pub fn run_divergent_scenario(host_count: usize, scenario: impl Fn(&mut Cluster)) {
    for storage in [StorageKind::Model, StorageKind::Engine] {
        for seed in 0..3 {
            println!("seed {seed} on {storage:?}");
            let options = build_options();
            let options =
                WorldOptions { seed, storage, host_count, skips_entry_checks: true, ..options };
            scenario(&mut Cluster::new(options, 16 * 4096));
        }
    }
}

pub fn write_via(cluster: &mut Cluster, node: NodeIndex, block: u64) -> Value {
    let client = cluster.connect(node);
    let value = cluster.write(client, block);
    cluster.remove_client(client);
    cluster.run_for(from_millis(1200));
    value
}

pub fn get_condition(cluster: &mut Cluster, member: Member) -> Option<ReplicaCondition> {
    let node = cluster.get_node_index(member.node);
    let mut replicas = cluster.get_host_status(node).replicas.into_iter();
    replicas.find(|status| status.replica == member.replica).map(|status| status.condition)
}

fn has_lost_state(cluster: &mut Cluster, node: NodeIndex) -> bool {
    let incidents = cluster.get_host_status(node).incidents;
    incidents.iter().any(|incident| incident.kind == IncidentKind::StateLost)
}

/// Asserts that `member` is kept as diverged, with `blocks` as its content.
#[track_caller]
fn check_kept(cluster: &mut Cluster, member: Member, blocks: &[BlockRun]) {
    assert_eq!(get_condition(cluster, member), Some(ReplicaCondition::Diverged));
    assert_eq!(cluster.inspect_blocks(member, blocks.len() as u64), blocks);
}

#[test]
fn a_majority_that_agrees_keeps_serving_when_the_only_holder_of_a_write_returns() {
    // With restarts, the epoch of A is above that of the majority.
    for (host_count, restart_count) in [(3, 0), (5, 0), (3, 4), (5, 4)] {
        run_divergent_scenario(host_count, |cluster| {
            write_via(cluster, A, X);
            let holder = cluster.get_member(A);
            // A search would make these hosts witnesses of B.
            let isolation = cluster.partition(&[B], &[D, E]);
            cluster.cut_power(C);
            let snapshot = cluster.take_snapshot(B).unwrap();
            for _ in 0..restart_count {
                cluster.restart(A);
                write_via(cluster, A, Z);
            }
            write_via(cluster, A, X);
            let blocks = cluster.inspect_blocks(holder, 3);
            cluster.set_paused(A, true);
            cluster.restore_snapshot(snapshot);
            cluster.remove_rules(&isolation);
            [B, C].into_iter().for_each(|node| cluster.start_node(node));
            let value = write_via(cluster, B, Y);

            cluster.set_paused(A, false);
            cluster.run_for(TIMEOUT);
            for node in [A, B, C] {
                assert_eq!(cluster.read_via(node, Y), value);
            }
            cluster.wait_until_healthy(VOLUME);
            assert!(has_lost_state(cluster, B));
            cluster.restart(A);
            cluster.run_for(TIMEOUT);
            check_kept(cluster, holder, &blocks);
        });
    }
}

#[test]
fn two_groups_of_one_volume_keep_the_writes_of_both() {
    run_divergent_scenario(5, |cluster| {
        write_via(cluster, A, X);
        let snapshots = [B, C].map(|node| cluster.take_snapshot(node).unwrap());
        let old_members = [B, C].map(|node| cluster.get_member(node));
        for (from, to, voters) in [(B, D, [A, C, D]), (C, E, [A, D, E])] {
            cluster.start_move(from, to);
            cluster.wait_for_voters(&voters);
        }
        write_via(cluster, A, X);
        let new_members = [D, E].map(|node| cluster.get_member(node));
        cluster.cut_power(A);
        cluster.partition(&[B, C], &[D, E, F]);
        snapshots.into_iter().for_each(|snapshot| cluster.restore_snapshot(snapshot));
        [B, C].into_iter().for_each(|node| cluster.start_node(node));
        write_via(cluster, B, Y);
        let members = [old_members, new_members].concat();
        let contents = Vec::from_iter(members.iter().map(|one| cluster.inspect_blocks(*one, 3)));

        // Without a controller, the replicas of each group ask the other group's hosts.
        cluster.restore_all();
        for node in [B, D] {
            cluster.run_for(TIMEOUT);
            cluster.cut_power(node);
            cluster.cut_power(node + 1);
            cluster.run_for(TIMEOUT);
            cluster.start_node(node);
            cluster.run_for(TIMEOUT * 2);
            cluster.start_node(node + 1);
        }
        cluster.run_for(TIMEOUT * 2);
        let conditions = Vec::from_iter(members.iter().map(|one| get_condition(cluster, *one)));
        assert!(conditions.contains(&Some(ReplicaCondition::Diverged)), "{conditions:?}");
        for (member, blocks) in members.into_iter().zip(contents) {
            assert!(get_condition(cluster, member).is_some(), "{member:?} was deleted");
            assert_eq!(cluster.inspect_blocks(member, 3), blocks);
        }
        write_via(cluster, A, Z);
    });
}

#[test]
fn a_volume_that_waits_because_its_replicas_disagree_names_the_diverged_one() {
    run_divergent_scenario(3, |cluster| {
        let (holder, blocks) = leave_commits_only_on_a(cluster, 1);
        write_via(cluster, B, Y);
        cluster.cut_power(C);
        cluster.wipe_disk(B);

        cluster.restore_all();
        let client = cluster.add_client(C, VOLUME);
        let read = cluster.start_read(client, X);
        cluster.check_blocked(read, TIMEOUT);
        check_kept(cluster, holder, &blocks);
    });
}

/// Stops A with a write to X that C knows to be committed, and reverts B, which stays off.
pub fn leave_write_below_the_commit_index(cluster: &mut Cluster) -> Value {
    let client = cluster.attach_writer(A);
    let resync = cluster.block_resync(ANY);
    cluster.run_for(from_millis(1200));
    let snapshot = cluster.take_snapshot(B).unwrap();
    // C learns the commit index, and witnesses nothing of B.
    let isolation = cluster.partition(&[B], &[C]);
    let value = cluster.write_without(&[C], client, X);
    cluster.write(client, Y);
    cluster.remove_client(client);
    cluster.run_for(from_millis(1200));
    cluster.cut_power(A);
    cluster.restore_snapshot(snapshot);
    cluster.remove_rules(&[resync, isolation[0], isolation[1]]);
    value
}

/// Leaves B and C complete without the write to X that only A holds, and A stopped.
pub fn lose_write_below_the_commit_index(cluster: &mut Cluster) -> Value {
    let value = leave_write_below_the_commit_index(cluster);
    let member = cluster.get_member(C);
    cluster.mark_complete(member);
    cluster.start_node(B);
    cluster.run_for(TIMEOUT);
    assert_ne!(cluster.read_via(B, X), value);
    cluster.run_for(from_millis(500));
    assert!(!cluster.is_stale(B) && !cluster.is_stale(C));
    value
}

#[test]
fn late_evidence_of_a_rollback_starts_a_scrub_that_restores_the_write() {
    run_divergent_scenario(3, |cluster| {
        let value = lose_write_below_the_commit_index(cluster);
        cluster.start_node(A);
        cluster.run_for(TIMEOUT);
        assert_eq!(cluster.read_via(B, X), value);
        cluster.check_replicas_are_identical(VOLUME);
        assert!(has_lost_state(cluster, B));
    });
}

#[test]
fn a_scrub_repairs_and_reports_a_complete_replica_with_an_old_version() {
    for is_requested in [true, false] {
        run_divergent_scenario(3, |cluster| {
            let value = lose_write_below_the_commit_index(cluster);
            let rule =
                cluster.intercept(Action::Drop, ANY, ANY, match_request!(ListVersions { .. }));
            cluster.start_node(A);
            cluster.run_for(TIMEOUT);
            let status = cluster.get_volume_status(C, VOLUME).unwrap();
            assert_eq!(status.state, VolumeState::Healthy);
            assert!(!has_lost_state(cluster, A) && !has_lost_state(cluster, C));
            cluster.remove_rules(&[rule]);

            let volume = status.config.volume;
            for node in [A, B, C].into_iter().filter(|_| is_requested) {
                cluster.call_host(node, HostCall::StartScrub(volume)).unwrap();
            }
            cluster.run_for(if is_requested { TIMEOUT } else { TIMEOUT * 32 });
            cluster.check_replicas_are_identical(VOLUME);
            assert_eq!(cluster.read_via(B, X), value);
            assert!(has_lost_state(cluster, A) || has_lost_state(cluster, C));
        });
    }
}

#[test]
fn a_scrub_under_load_finds_no_difference() {
    run_scenario(|cluster| {
        let client = cluster.attach_writer(A);
        let workload = Workload { max_think_time: from_millis(1), ..Workload::default() };
        cluster.set_workload(client, Some(workload));
        let volume = cluster.get_config(VOLUME).volume;
        let replies = cluster.intercept(Action::Watch, ANY, ANY, match_reply!(Versions { .. }));
        for round in 0..12 {
            if round == 6 {
                cluster.block_resync(&[C]);
                cluster.write_without(&[C], client, 14);
            }
            for node in [A, B, C] {
                cluster.call_host(node, HostCall::StartScrub(volume)).unwrap();
            }
            cluster.run_for(from_millis(20));
        }
        cluster.stop_workload(client);
        assert!(cluster.get_matches(replies).len() >= 12);
        assert!([A, B, C].into_iter().all(|node| !has_lost_state(cluster, node)));
    });
}

/// Stops A with `write_count` committed writes to X that B and C lack, and starts those two.
/// Returns the replica of A, and its blocks.
pub fn leave_commits_only_on_a(
    cluster: &mut Cluster,
    write_count: usize,
) -> (Member, Vec<BlockRun>) {
    write_via(cluster, A, X);
    let holder = cluster.get_member(A);
    cluster.cut_power(C);
    let snapshot = cluster.take_snapshot(B).unwrap();
    (0..write_count).for_each(|_| _ = write_via(cluster, A, X));
    let blocks = cluster.inspect_blocks(holder, 3);
    // A commit index is durable only with the next sync.
    write_via(cluster, A, Z + 1);
    cluster.cut_power(A);
    cluster.restore_snapshot(snapshot);
    [B, C].into_iter().for_each(|node| cluster.start_node(node));
    (holder, blocks)
}

#[test]
fn a_member_that_diverged_between_its_archive_and_the_history_serves_nothing() {
    run_divergent_scenario(3, |cluster| {
        let (holder, blocks) = leave_commits_only_on_a(cluster, 22);
        let value = write_via(cluster, B, X);
        let client = cluster.attach_writer(B);
        for _ in 0..45 {
            cluster.restart(B);
            cluster.write(client, Y);
        }
        cluster.remove_client(client);
        let version = blocks[X as usize].version;
        assert_eq!(cluster.get_config(VOLUME).epoch_history.get_epoch(version), None);

        cluster.start_node(A);
        cluster.run_for(TIMEOUT);
        cluster.attach_writer(A);
        assert_eq!(cluster.read_via(A, X), value);
        check_kept(cluster, holder, &blocks);
    });
}

/// Only the model is certain to report damage at the start.
fn create_model_cluster() -> Cluster {
    let storage = StorageKind::Model;
    let options =
        WorldOptions { storage, host_count: 3, skips_entry_checks: true, ..build_options() };
    Cluster::new(options, 16 * 4096)
}

/// Returns the writer of `X`, whose only intact copy is then an older one on A.
fn write_and_corrupt_on_b_and_c(cluster: &mut Cluster) -> ClientIndex {
    let client = cluster.attach_writer(B);
    cluster.write(client, X);
    cluster.run_for(from_millis(1200));
    for node in [B, C] {
        let member = cluster.get_member(node);
        cluster.corrupt_block(member, X);
    }
    client
}

#[test]
fn a_damaged_replica_that_has_diverged_is_kept_and_repairs_nothing() {
    let cluster = &mut create_model_cluster();
    let (holder, blocks) = leave_commits_only_on_a(cluster, 3);
    let client = write_and_corrupt_on_b_and_c(cluster);
    cluster.damage_directory(A, Damage::TableRot);
    cluster.start_node(A);
    let read = cluster.start_read(client, X);
    assert_eq!(cluster.wait_for_outcome(read), Outcome::Failed(IoError::Corrupt));

    cluster.write(client, X);
    cluster.wait_until_healthy(VOLUME);
    cluster.run_for(TIMEOUT);
    check_kept(cluster, holder, &blocks);
}

#[test]
fn a_replica_in_doubt_that_diverged_under_a_higher_epoch_repairs_nothing() {
    let cluster = &mut create_model_cluster();
    write_via(cluster, A, X);
    cluster.cut_power(C);
    let snapshot = cluster.take_snapshot(B).unwrap();
    for _ in 0..6 {
        cluster.restart(A);
        write_via(cluster, A, X);
    }
    let holder = cluster.get_member(A);
    cluster.damage_directory(A, Damage::TableRot);
    cluster.restore_snapshot(snapshot);
    [B, C].into_iter().for_each(|node| cluster.start_node(node));
    let client = write_and_corrupt_on_b_and_c(cluster);
    cluster.start_node(A);
    let read = cluster.start_read(client, X);
    assert_eq!(cluster.wait_for_outcome(read), Outcome::Failed(IoError::Corrupt));

    // The config of A must not keep the majority from serving.
    cluster.run_for(TIMEOUT);
    for _ in 0..10 {
        assert!(cluster.time_write(client, Y) < from_millis(100));
        cluster.run_for(from_millis(700));
    }
    cluster.write(client, X);
    cluster.wait_until_healthy(VOLUME);
    let value = cluster.write(client, X);
    cluster.remove_client(client);
    assert_eq!(cluster.read_via(A, X), value);
    cluster.run_for(TIMEOUT * 2);
    assert_eq!(get_condition(cluster, holder), Some(ReplicaCondition::Diverged));
}
