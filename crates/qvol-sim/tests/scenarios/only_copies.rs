//! After a rollback that nothing showed in time, the only holder of a write can look merely stale.
//!
//! A holds the write, B is rolled back, and C never had it.

use qvol_core::ReplicaCondition;
use qvol_sim::Damage;

use crate::{
    cluster::*,
    divergence::{
        get_condition, leave_commits_only_on_a, leave_write_below_the_commit_index,
        lose_write_below_the_commit_index, run_divergent_scenario, write_via,
    },
    writer_role::hand_over,
};

/// Stops A with an acknowledged write to X that only its tail has, and lets B and C continue without
/// it. Only `witness`, A or D, has seen the state that B loses. Returns A's replica.
fn leave_write_only_in_tail_of_a(cluster: &mut Cluster, witness: NodeIndex) -> Member {
    let client = cluster.attach_writer(A);
    let holder = cluster.get_member(A);
    let other_volume = cluster.create_volumes(16 * 4096, &[vec![A, B, C]])[0];
    cluster.partition(&[B], &[E]);
    let mut isolation = cluster.partition(&[B], &[D]);
    cluster.run_for(from_millis(1200));
    cluster.cut_power(C);
    let snapshot = cluster.take_snapshot(B).unwrap();
    if witness == A {
        // A saves the stamp of a vote that its replica of `VOLUME` knows nothing of.
        let other_client = cluster.add_client(A, other_volume);
        cluster.write(other_client, X);
        cluster.remove_client(other_client);
        cluster.run_for(from_millis(3000));
    }
    cluster.write(client, X);
    cluster.cut_power(A);
    cluster.remove_client(client);
    if witness == D {
        // B searches for a controller, and so meets D.
        cluster.remove_rules(&isolation);
        cluster.run_for(TIMEOUT);
        isolation = cluster.partition(&[B], &[D]);
    }
    cluster.restore_snapshot(snapshot);
    [B, C].into_iter().for_each(|node| cluster.start_node(node));
    hand_over(cluster);
    write_via(cluster, B, Y);
    cluster.remove_rules(&isolation);
    cluster.run_for(TIMEOUT);
    holder
}

/// Makes the evidence that A holds against B useless, and adds `takeover_count` epochs with a write.
fn outlast_evidence_of_a(cluster: &mut Cluster, takeover_count: usize) {
    cluster.partition(&[A], &[B]);
    let client = cluster.attach_writer(B);
    for _ in 0..takeover_count {
        cluster.restart(B);
        cluster.write(client, Z);
    }
    cluster.remove_client(client);
}

fn replace_a_with_d(cluster: &mut Cluster) {
    cluster.start_move(A, D);
    cluster.wait_for_voters(&[B, C, D]);
    cluster.run_for(from_millis(1000));
}

/// Starts A, and returns what has become of `holder`. The volume must still take writes.
fn start_holder(cluster: &mut Cluster, holder: Member) -> Option<ReplicaCondition> {
    cluster.start_node(A);
    cluster.run_for(TIMEOUT * 2);
    write_via(cluster, C, Z);
    get_condition(cluster, holder)
}

#[test]
fn a_write_that_only_a_tail_holds_is_kept_if_any_host_shows_the_rollback() {
    for witness in [A, D] {
        run_divergent_scenario(5, |cluster| {
            let holder = leave_write_only_in_tail_of_a(cluster, witness);
            assert_eq!(start_holder(cluster, holder), Some(ReplicaCondition::Diverged));
            let tail = cluster.get_tail(holder);
            assert!(tail.iter().any(|entry| entry.operation.get_blocks().contains(&X)));
        });
    }
}

#[test]
fn a_holder_whose_commits_are_in_the_history_is_not_replaced() {
    run_divergent_scenario(5, |cluster| {
        let isolation = cluster.partition(&[B], &[D, E]);
        let value = leave_write_below_the_commit_index(cluster);
        cluster.start_node(B);
        let reader = cluster.add_client(B, VOLUME);
        let read = cluster.start_read(reader, X);
        cluster.check_blocked(read, TIMEOUT);
        cluster.remove_rules(&isolation);
        for node in [B, C] {
            let call = cluster.build_move(A, D);
            cluster.call_volume(node, VOLUME, call).unwrap_err();
        }
        cluster.check_blocked(read, build_options().settings.replace_delay * 2);
        assert_eq!(cluster.list_voters(), [A, B, C]);
        cluster.start_node(A);
        assert_eq!(cluster.finish_read(read), value);
    });
}

#[test]
fn a_holder_that_returns_as_a_member_restores_the_write_without_a_witness() {
    run_divergent_scenario(3, |cluster| {
        let value = leave_write_below_the_commit_index(cluster);
        cluster.partition(&[A], &[B]);
        cluster.start_node(B);
        let reader = cluster.add_client(C, VOLUME);
        let read = cluster.start_read(reader, X);
        // More starts than a disk's history holds.
        for _ in 0..70 {
            cluster.check_blocked(read, from_millis(6000));
            cluster.restart(B);
        }
        cluster.restore_all();
        assert_eq!(cluster.finish_read(read), value);
        cluster.run_for(TIMEOUT);
        assert_eq!(cluster.read_via(B, X), value);
    });
}

/// No takeover sees C's gap, so no config shows the rollback.
#[test]
fn the_periodic_scrub_restores_the_write_of_a_holder_without_a_witness() {
    run_divergent_scenario(3, |cluster| {
        let value = lose_write_below_the_commit_index(cluster);
        // More starts than a disk's history holds.
        outlast_evidence_of_a(cluster, 70);
        cluster.restore_all();
        cluster.run_for(TIMEOUT * 32);
        assert_eq!(cluster.read_via(B, X), value);
    });
}

#[test]
fn a_replaced_holder_is_kept_although_the_history_no_longer_reaches_its_commits() {
    run_divergent_scenario(5, |cluster| {
        let isolation = cluster.partition(&[B], &[D, E]);
        let (holder, blocks) = leave_commits_only_on_a(cluster, 1);
        write_via(cluster, B, Y);
        cluster.remove_rules(&isolation);
        replace_a_with_d(cluster);
        outlast_evidence_of_a(cluster, 30);
        assert_eq!(start_holder(cluster, holder), Some(ReplicaCondition::Diverged));
        assert_eq!(cluster.inspect_blocks(holder, 3), blocks);
    });
}

fn check_holder_with_wal_damage_is_kept(has_evidence: bool) {
    let mut damaged_count = 0;
    for seed in 0..12 {
        let storage = StorageKind::Engine;
        let options = WorldOptions { seed, storage, skips_entry_checks: true, ..build_options() };
        let cluster = &mut Cluster::new(options, 16 * 4096);
        let isolation = cluster.partition(&[B], &[D, E]);
        let (holder, _) = leave_commits_only_on_a(cluster, 3);
        write_via(cluster, B, Y);
        cluster.remove_rules(&isolation);
        replace_a_with_d(cluster);
        if !has_evidence {
            outlast_evidence_of_a(cluster, 6);
        }
        (0..4).for_each(|_| _ = cluster.damage_directory(A, Damage::WalRot));
        assert_eq!(start_holder(cluster, holder), Some(ReplicaCondition::Diverged), "seed {seed}");
        damaged_count += usize::from(cluster.get_counters(A).replicas_lost > 1);
    }
    assert!(damaged_count > 0);
}

#[test]
fn a_holder_that_has_lost_a_wal_batch_is_kept() {
    check_holder_with_wal_damage_is_kept(false);
}

#[test]
fn a_holder_that_has_lost_a_wal_batch_is_kept_on_the_evidence_of_its_host() {
    check_holder_with_wal_damage_is_kept(true);
}

#[test]
fn without_a_rollback_an_absent_voter_drops_its_tail_and_is_deleted_once_replaced() {
    for is_replaced in [false, true] {
        run_scenario(|cluster| {
            let client = cluster.attach_writer(A);
            let holder = cluster.get_member(A);
            let is_append = match_request!(Append { .. });
            let appends = cluster.intercept(Action::Drop, &[A], &[B, C], is_append);
            cluster.start_write(client, X);
            cluster.run_for(from_millis(100));
            cluster.cut_power(A);
            cluster.remove_client(client);
            cluster.remove_rules(&[appends]);
            [B, C].into_iter().for_each(|node| cluster.restart(node));
            hand_over(cluster);
            write_via(cluster, B, Y);
            if is_replaced {
                replace_a_with_d(cluster);
                outlast_evidence_of_a(cluster, 30);
            }
            let expected = (!is_replaced).then_some(ReplicaCondition::Intact);
            assert_eq!(start_holder(cluster, holder), expected);
        });
    }
}

#[test]
fn a_write_that_only_a_tail_holds_is_kept_if_its_controller_ran_100_ms_longer() {
    for delay_millis in (0..1000).step_by(250) {
        run_divergent_scenario(3, |cluster| {
            let client = cluster.attach_writer(A);
            let holder = cluster.get_member(A);
            cluster.cut_power(C);
            cluster.run_for(from_millis(3000 + delay_millis));
            let snapshot = cluster.take_snapshot(B).unwrap();
            cluster.write(client, X);
            cluster.run_for(from_millis(100));
            cluster.cut_power(A);
            cluster.remove_client(client);
            cluster.restore_snapshot(snapshot);
            [B, C].into_iter().for_each(|node| cluster.start_node(node));
            hand_over(cluster);
            write_via(cluster, B, Y);
            assert_eq!(start_holder(cluster, holder), Some(ReplicaCondition::Diverged));
        });
    }
}

#[test]
fn a_start_finds_a_running_witness_that_the_rolled_back_disk_does_not_name() {
    run_divergent_scenario(20, |cluster| {
        let client = cluster.attach_writer(A);
        let rolled_back = cluster.get_member(B);
        cluster.crash(C);
        let snapshot = cluster.take_snapshot(B).unwrap();
        cluster.start_move(C, D);
        cluster.wait_for_voters(&[A, B, D]);
        let value = cluster.write(client, X);
        cluster.remove_client(client);
        cluster.run_for(from_millis(3000));
        cluster.crash(A);
        cluster.restore_snapshot(snapshot);
        cluster.run_for(from_millis(5000));
        // D waits to redial, so it only answers.
        let is_unasked = |message: &Message| !matches!(message, Message::WitnessReport(_));
        let redials = cluster.intercept(Action::Drop, &[D], &[B, C], is_unasked);
        cluster.start_node(C);
        cluster.run_for(from_millis(800));
        cluster.start_node(B);

        let reader = cluster.add_client(B, VOLUME);
        let read = cluster.start_read(reader, X);
        cluster.check_blocked(read, from_millis(3000));
        assert!(matches!(get_condition(cluster, rolled_back), Some(ReplicaCondition::Lost(_))));
        cluster.remove_rules(&[redials]);
        cluster.start_node(A);
        assert_eq!(cluster.finish_read(read), value);
    });
}

fn check_holder_is_kept_after_more_replacements(count: usize) {
    run_divergent_scenario(7, |cluster| {
        let others = [D, E, 5, 6];
        let isolation = cluster.partition(&[B], &others);
        let (holder, blocks) = leave_commits_only_on_a(cluster, 1);
        write_via(cluster, B, Y);
        cluster.remove_rules(&isolation);
        replace_a_with_d(cluster);
        outlast_evidence_of_a(cluster, 30);
        for index in 0..count {
            let [absent, incoming] = [index, index + 1].map(|it| others[it % others.len()]);
            if index + 1 >= others.len() {
                cluster.start_node(incoming);
                cluster.run_for(TIMEOUT);
            }
            cluster.cut_power(absent);
            cluster.restart(B);
            write_via(cluster, B, Y);
            cluster.start_move(absent, incoming);
            cluster.wait_for_voters(&[B, C, incoming]);
            cluster.run_for(from_millis(1000));
        }
        assert_eq!(start_holder(cluster, holder), Some(ReplicaCondition::Diverged));
        assert_eq!(cluster.inspect_blocks(holder, 3), blocks);
    });
}

#[test]
fn a_replaced_holder_is_kept_after_two_more_absent_voters_were_replaced() {
    check_holder_is_kept_after_more_replacements(2);
}

#[test]
fn a_replaced_holder_is_kept_after_its_archive_was_dropped() {
    check_holder_is_kept_after_more_replacements(8);
}

/// `qvol volume recover` compares the promise that the operator saw.
#[test]
fn a_majority_that_lacks_an_unreadable_entry_keeps_its_promise_until_the_holder_returns() {
    let options = WorldOptions { storage: StorageKind::Engine, ..build_options() };
    let mut cluster = Cluster::new(options, 64 * 4096);
    let client = cluster.attach_remote_writer();
    cluster.run_for(from_millis(4000));
    cluster.cut_power(B);
    // The write is large enough to bypass the WAL.
    let request = cluster.submit(client, Access::Write, 0..get_sectors(63).end);
    let value = cluster.finish_write(request);
    let member = cluster.get_member(C);
    cluster.corrupt_block(member, X);
    [A, C, E].into_iter().for_each(|node| cluster.crash(node));
    [B, C].into_iter().for_each(|node| cluster.start_node(node));
    let promises = [0, 1].map(|_| {
        cluster.run_for(TIMEOUT * 2);
        cluster.get_host_status(C).replicas[0].version.promised
    });
    assert!(!cluster.get_tail(member)[0].operation.is_well_formed());
    assert_eq!(promises[0], promises[1]);
    cluster.start_node(A);
    assert_eq!(cluster.read(client, X), value);
}
