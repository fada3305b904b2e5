//! A replaced voter that may hold the only intact copy of a block.

use std::{
    sync::atomic::{AtomicBool, Ordering},
    time::Duration,
};

use qvol_core::Settings;

use crate::cluster::*;

const REPLACE_DELAY: Duration = Duration::from_secs(30);
/// Longer than a learner's wait for a repair, or the longest interval between two attempts at one.
const REPAIR_TIMEOUT: Duration = Duration::from_secs(90);

/// Leaves the only intact copy of X on C, which is stopped. `settle_time` is how long C runs
/// after the write: without any, X is only in its tail.
fn leave_only_copy_on_c(cluster: &mut Cluster, settle_time: Duration) -> (ClientIndex, Value) {
    let client = cluster.attach_writer(A);
    let resync = cluster.block_resync(&[B]);
    let value = cluster.write_without(&[B], client, X);
    cluster.run_for(settle_time);
    assert_eq!(cluster.get_tail(cluster.get_member(C)).is_empty(), !settle_time.is_zero());
    cluster.cut_power(C);
    // While X is in A's WAL, a restart would repair it.
    for _ in 0..qvol_storage::MIN_WAL_BYTES / qvol_core::BLOCK_BYTES {
        cluster.write(client, Y);
    }
    cluster.run_for(from_millis(500));
    let member = cluster.get_member(A);
    cluster.corrupt_block(member, X);
    cluster.remove_rules(&[resync]);
    (client, value)
}

/// Runs `scenario` after C, which has the only intact copy of X, has lost power and been replaced.
fn run_after_replacement(
    settle_time: Duration,
    scenario: impl Fn(&mut Cluster, ClientIndex, Value),
) {
    let settings = Settings { replace_delay: REPLACE_DELAY, ..Settings::default() };
    run_scenario_with(WorldOptions { settings, ..build_options() }, |cluster| {
        let outgoing = cluster.get_member(C);
        let (client, value) = leave_only_copy_on_c(cluster, settle_time);
        cluster.run_until(REPAIR_TIMEOUT * 2, |world| {
            !world.get_config(VOLUME).has_member(outgoing.replica)
        });
        cluster.wait_until_healthy(VOLUME);
        let read = cluster.start_read(client, X);
        assert_eq!(cluster.wait_for_outcome(read), Outcome::Failed(IoError::Corrupt));
        assert!(cluster.get_config(VOLUME).get_retained(outgoing.replica).is_some());
        scenario(cluster, client, value);
    });
}

/// Starts C, and returns its successor and the rule that holds back that successor's repair.
fn hold_repair_of_successor(cluster: &mut Cluster) -> (NodeIndex, RuleId) {
    let incoming = cluster.list_voters()[2];
    let repairs = cluster.intercept(Action::Hold, ANY, &[incoming], match_request!(Repair { .. }));
    cluster.start_node(C);
    cluster.run_until(REPAIR_TIMEOUT, |world| !world.get_matches(repairs).is_empty());
    (incoming, repairs)
}

fn wait_for_release(cluster: &mut Cluster) {
    cluster.run_until(REPAIR_TIMEOUT, |world| world.get_config(VOLUME).retained.is_empty());
}

#[test]
fn a_read_uses_the_intact_copy_of_a_replaced_voter_that_returns() {
    for settle_time in [Duration::ZERO, from_millis(500)] {
        run_after_replacement(settle_time, |cluster, client, value| {
            cluster.start_node(C);
            cluster.run_for(from_millis(5000));
            assert_eq!(cluster.read(client, X), value);
        });
    }
}

#[test]
fn a_replaced_voter_repairs_the_volume_without_a_read_after_further_changes() {
    run_after_replacement(from_millis(500), |cluster, client, value| {
        let incoming = cluster.list_voters()[2];
        let spare = if incoming == D { E } else { D };
        cluster.start_move(incoming, spare);
        cluster.run_for(REPAIR_TIMEOUT);
        assert_eq!(cluster.list_voters(), [A, B, spare]);
        [A, B, spare].into_iter().for_each(|node| cluster.restart(node));
        let read = cluster.start_read(client, X);
        assert_eq!(cluster.wait_for_outcome(read), Outcome::Failed(IoError::Corrupt));
        [A, B, spare, C].into_iter().for_each(|node| cluster.restart(node));
        wait_for_release(cluster);
        cluster.cut_power(C);
        assert_eq!(cluster.read(client, X), value);
    });
}

#[test]
fn a_replaced_voter_is_kept_while_its_successor_cannot_store_the_repair() {
    run_after_replacement(from_millis(500), |cluster, client, value| {
        let (incoming, repairs) = hold_repair_of_successor(cluster);
        cluster.set_disk_stalled(incoming, true);
        cluster.remove_rules(&[repairs]);
        cluster.run_for(TIMEOUT);
        assert_eq!(cluster.list_replicas(VOLUME, C).len(), 1);
        cluster.restore_node(incoming);
        assert_eq!(cluster.read(client, X), value);
    });
}

#[test]
fn a_replaced_voter_is_kept_until_its_successors_repair_is_durable() {
    run_after_replacement(from_millis(500), |cluster, client, value| {
        let (incoming, repairs) = hold_repair_of_successor(cluster);
        let sync_delay = REPAIR_TIMEOUT * 2;
        cluster.set_disk_conditions(incoming, DiskConditions { sync_delay, ..Default::default() });
        cluster.remove_rules(&[repairs]);
        let is_released = |world: &World| world.get_config(VOLUME).retained.is_empty();
        // Shorter than `REPLACE_DELAY`, after which the slow disk would be replaced itself.
        assert!(!cluster.try_run_until(REPLACE_DELAY / 2, is_released));
        let successor = cluster.get_member(incoming);
        assert!(!cluster.inspect_blocks(successor, X + 1)[X as usize].is_corrupt());

        cluster.cut_power(incoming);
        cluster.restore_node(incoming);
        wait_for_release(cluster);
        cluster.cut_power(C);
        assert_eq!(cluster.read(client, X), value);
    });
}

#[test]
fn a_replaced_voter_is_released_when_the_block_is_overwritten() {
    run_after_replacement(from_millis(500), |cluster, client, _| {
        cluster.write(client, X);
        wait_for_release(cluster);
    });
}

#[test]
fn a_replaced_voter_outlasts_a_start_of_its_host_with_an_empty_disk() {
    run_after_replacement(from_millis(500), |cluster, client, value| {
        let isolation = cluster.partition(&[C], &[A, B, D, E]);
        cluster.start_node(C);
        cluster.run_for(from_millis(1000));
        let own_disk = cluster.take_snapshot(C).unwrap();
        cluster.wipe_disk(C);
        cluster.remove_rules(&isolation);
        let answers = cluster.intercept(Action::Watch, &[C], ANY, match_reply!(NoCopy));
        cluster.start_node(C);
        cluster.run_until(REPAIR_TIMEOUT, |world| !world.get_matches(answers).is_empty());
        cluster.run_for(TIMEOUT);
        cluster.restore_snapshot(own_disk);
        cluster.start_node(C);
        cluster.run_for(from_millis(5000));
        assert_eq!(cluster.read(client, X), value);
    });
}

#[test]
fn a_replaced_voter_whose_disk_is_wiped_is_released_with_the_block() {
    run_after_replacement(from_millis(500), |cluster, client, _| {
        cluster.wipe_disk(C);
        cluster.start_node(C);
        cluster.run_for(TIMEOUT);
        cluster.write(client, X);
        wait_for_release(cluster);
    });
}

/// Each takeover adds an epoch with a write to the history.
fn run_takeovers(cluster: &mut Cluster, client: ClientIndex, count: usize) {
    for _ in 0..count {
        cluster.restart(A);
        cluster.write(client, Z);
    }
    assert!(cluster.get_config(VOLUME).epoch_history.0.len() <= 17);
}

#[test]
fn the_tail_of_a_replaced_voter_outlasts_any_number_of_takeovers() {
    run_after_replacement(Duration::ZERO, |cluster, client, value| {
        run_takeovers(cluster, client, 40);
        cluster.start_node(C);
        cluster.run_for(from_millis(5000));
        assert_eq!(cluster.read(client, X), value);
        wait_for_release(cluster);
        cluster.run_until(TIMEOUT, |world| world.get_config(VOLUME).epoch_archives.is_empty());
    });
}

#[test]
fn the_tail_of_an_absent_voter_outlasts_any_number_of_takeovers() {
    run_scenario(|cluster| {
        let (client, value) = leave_only_copy_on_c(cluster, Duration::ZERO);
        run_takeovers(cluster, client, 40);
        cluster.start_node(C);
        assert_eq!(cluster.read(client, X), value);
        cluster.run_until(TIMEOUT, |world| world.get_config(VOLUME).epoch_archives.is_empty());
    });
}

/// Starts C in doubt, with the only intact copy of X.
fn start_only_copy_in_doubt(cluster: &mut Cluster) -> (ClientIndex, Value) {
    let (client, value) = leave_only_copy_on_c(cluster, from_millis(500));
    let isolation = cluster.partition(&[C], &[A, B]);
    cluster.start_node(C);
    cluster.run_for(from_millis(1000));
    let snapshot = cluster.take_snapshot(C).unwrap();
    cluster.restart(C);
    let witnessed = cluster.intercept(Action::Watch, &[C], &[A], match_reply!(Ack { .. }));
    cluster.intercept(Action::Drop, ANY, &[C], match_request!(Query { .. } | Scan { .. }));
    cluster.remove_rules(&isolation);
    cluster.run_for(from_millis(1000));
    cluster.write(client, Y);
    cluster.wait_for_match(witnessed);
    cluster.run_for(from_millis(10));
    cluster.restore_snapshot(snapshot);
    cluster.start_node(C);
    (client, value)
}

#[test]
fn a_read_uses_the_only_intact_copy_on_a_replica_in_doubt() {
    run_scenario(|cluster| {
        let (client, value) = start_only_copy_in_doubt(cluster);
        assert_eq!(cluster.read(client, X), value);
        assert_eq!(cluster.get_counters(C).replicas_lost, 1);
    });
}

#[test]
fn a_replica_in_doubt_with_the_only_intact_copy_outlasts_its_replacement() {
    run_scenario(|cluster| {
        let reads = cluster.intercept(Action::Drop, ANY, &[C], match_request!(ReadRetained { .. }));
        // One refusal from its time as a member arrives afterwards.
        let is_first = AtomicBool::new(true);
        let refusal = cluster.intercept(Action::Hold, &[C], &[A], move |message| {
            match_reply!(Lost)(message) && is_first.swap(false, Ordering::Relaxed)
        });
        let outgoing = cluster.get_member(C);
        let (client, value) = start_only_copy_in_doubt(cluster);
        cluster.run_until(REPAIR_TIMEOUT * 2, |world| {
            !world.get_config(VOLUME).has_member(outgoing.replica)
        });
        cluster.run_for(from_millis(100));
        assert_eq!(cluster.get_matches(refusal).len(), 1);
        cluster.remove_rules(&[refusal]);
        cluster.run_for(TIMEOUT);
        cluster.remove_rules(&[reads]);
        assert_eq!(cluster.read(client, X), value);
    });
}

#[test]
fn a_scrub_repeats_a_repair_that_was_not_stored() {
    run_scenario(|cluster| {
        let client = cluster.attach_writer(A);
        cluster.write(client, X);
        for _ in 0..qvol_storage::MIN_WAL_BYTES / qvol_core::BLOCK_BYTES {
            cluster.write(client, Y);
        }
        cluster.run_for(from_millis(500));
        let member = cluster.get_member(B);
        cluster.corrupt_block(member, X);
        let repairs = cluster.intercept(Action::Drop, ANY, &[B], match_request!(Repair { .. }));
        let call = qvol_core::HostCall::StartScrub(cluster.get_config(VOLUME).volume);
        cluster.call_host(B, call).unwrap();
        cluster.run_for(from_millis(1000));
        assert!(cluster.get_matches(repairs).len() >= 2);
        cluster.remove_rules(&[repairs]);
        cluster.run_for(from_millis(5000));
        assert!(!cluster.inspect_blocks(member, X + 1)[X as usize].is_corrupt());
    });
}

#[test]
fn no_replaced_voter_is_dropped_because_too_many_are_retained() {
    run_after_replacement(from_millis(500), |cluster, client, _| {
        for _ in 0..16 {
            let node = cluster.list_voters()[2];
            let outgoing = cluster.get_config(VOLUME).voters[2].replica;
            cluster.start_move(node, if node == D { E } else { D });
            cluster.try_run_until(REPAIR_TIMEOUT, |it| !it.get_config(VOLUME).has_member(outgoing));
            cluster.run_for(from_millis(1000));
            let config = cluster.get_config(VOLUME);
            assert!(config.has_voter(outgoing) || config.get_retained(outgoing).is_some());
        }
        assert_eq!(cluster.get_config(VOLUME).retained.len(), 16);
        let events = &cluster.get_config(VOLUME).events;
        let is_wait = |description: &str| description.contains("16 replicas are retained");
        assert!(events.last().is_some_and(|event| is_wait(&event.description)), "{events:?}");
        cluster.write(client, X);
        cluster
            .run_until(REPAIR_TIMEOUT, |world| world.get_config(VOLUME).outgoing_voter.is_none());
        wait_for_release(cluster);
    });
}

#[test]
fn a_partial_write_that_waits_for_the_only_copy_holds_up_no_other_write() {
    let cluster = &mut Cluster::new(build_options(), 16 * 4096);
    let (client, _) = leave_only_copy_on_c(cluster, from_millis(500));
    let patch = cluster.submit(client, Access::Write, 0..1);
    for _ in 0..5000 {
        cluster.write(client, Y);
    }
    assert_eq!(cluster.get_request(patch).outcome, None);
    cluster.start_node(C);
    cluster.finish_write(patch);
    cluster.read(client, Y);
    cluster.check_history();
}
