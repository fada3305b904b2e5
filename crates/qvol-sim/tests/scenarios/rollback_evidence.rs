//! Evidence describes votes. Each scenario fails under a simpler rule, which its comment names.
//!
//! A and C hold a write that B lacks, and C is rolled back. D and E never witness C.

use std::{cell::Cell, time::Duration};

use qvol_core::{
    Call, CommandOutcome, HostCall, ReplicaAction, ReplicaCommand, ReplicaCondition, ReplicaStatus,
    Reply, VolumeId,
};
use qvol_sim::Damage;

use crate::{
    cluster::*,
    divergence::{get_condition, run_divergent_scenario},
};

/// Lets heartbeats arrive, and their stamps be saved.
const WITNESS_TIME: Duration = from_millis(3500);

/// Returns a writer. B is off, so it witnesses nothing until it starts.
fn isolate_c(cluster: &mut Cluster) -> ClientIndex {
    let client = cluster.attach_writer(F);
    cluster.partition(&[C], &[D, E]);
    cluster.cut_power(B);
    cluster.run_for(from_millis(100));
    client
}

/// Leaves a write on A and C, and stops A, its only witness.
fn write_and_stop_a(cluster: &mut Cluster, client: ClientIndex) -> Value {
    let value = cluster.write(client, X);
    cluster.run_for(from_millis(2500));
    cluster.cut_power(A);
    value
}

fn start_nodes(cluster: &mut Cluster, nodes: &[NodeIndex]) {
    nodes.iter().for_each(|node| cluster.start_node(*node));
    cluster.run_for(WITNESS_TIME);
}

/// Starts B and C, which must be no majority, and then the hosts that hold `expected`.
#[track_caller]
fn check_c_does_not_vote(cluster: &mut Cluster, client: ClientIndex, expected: Value) {
    [B, C].into_iter().for_each(|node| cluster.start_node(node));
    let read = cluster.start_read(client, X);
    cluster.check_blocked(read, from_millis(5000));
    assert_ne!(cluster.get_host_status(C).replicas[0].condition, ReplicaCondition::Intact);
    cluster.restore_all();
    assert_eq!(cluster.finish_read(read), expected);
}

/// A counter of votes is higher on the fork that lacks the write.
#[test]
fn a_fork_with_more_votes_still_lacks_the_answered_one() {
    run_scenario(|cluster| {
        let client = cluster.attach_writer(F);
        cluster.partition(&[C], &[D, E]);
        cluster.run_for(from_millis(100));
        let origin = cluster.take_snapshot(C).unwrap();
        let replies = cluster.cut_one_way(Action::Drop, &[C], ANY);
        (0..20).for_each(|_| _ = cluster.write(client, Y));
        cluster.run_for(from_millis(100));
        let fork = cluster.take_snapshot(C).unwrap();
        cluster.restore_snapshot(origin);
        cluster.remove_rules(&[replies]);
        cluster.cut_power(B);
        cluster.start_node(C);
        let value = write_and_stop_a(cluster, client);
        cluster.restore_data_disk(fork);
        check_c_does_not_vote(cluster, client, value);
    });
}

/// A marker that is overwritten, and does not keep the maximum, forgets the write.
#[test]
fn a_second_restore_of_one_snapshot_is_noticed_too() {
    run_scenario(|cluster| {
        let client = isolate_c(cluster);
        let [first, second] = [(); 2].map(|()| cluster.take_snapshot(C).unwrap());
        let value = write_and_stop_a(cluster, client);
        cluster.restore_data_disk(first);
        start_nodes(cluster, &[C]);
        cluster.restore_data_disk(second);
        check_c_does_not_vote(cluster, client, value);
    });
}

/// A node that publishes only the stamps of intact replicas tells B nothing.
#[test]
fn a_replica_in_doubt_publishes_its_last_vote() {
    run_scenario(|cluster| {
        let client = isolate_c(cluster);
        let machine = cluster.take_snapshot(C).unwrap();
        let value = write_and_stop_a(cluster, client);
        cluster.remove_markers(C);
        start_nodes(cluster, &[C]);
        cluster.cut_power(C);
        start_nodes(cluster, &[B, C]);
        assert_eq!(cluster.get_host_status(C).replicas[0].condition, ReplicaCondition::Copied);
        cluster.restore_snapshot(machine);
        check_c_does_not_vote(cluster, client, value);
    });
}

/// If a cohort's stamp goes with its last replica, B and C revive the former membership.
#[test]
fn the_stamp_of_a_deleted_replica_is_still_published() {
    run_scenario(|cluster| {
        let client = cluster.attach_writer(F);
        cluster.partition(&[C], &[E]);
        cluster.cut_power(B);
        let machine = cluster.take_snapshot(C).unwrap();
        cluster.start_move(C, D);
        cluster.wait_for_voters(&[A, B, D]);
        cluster.run_until(TIMEOUT, |world| world.list_replicas(VOLUME, C).is_empty());
        let value = write_and_stop_a(cluster, client);
        [C, D, E].into_iter().for_each(|node| cluster.cut_power(node));
        // So that B stays in the former config.
        cluster.intercept(Action::Drop, ANY, &[B], |message| {
            matches!(message, Message::Location(_) | Message::SearchResult(_))
        });
        start_nodes(cluster, &[B, C]);
        cluster.restore_snapshot(machine);
        check_c_does_not_vote(cluster, client, value);
    });
}

/// A node that publishes only its directory's stamps leaves B without the write's.
#[test]
fn the_stamp_of_a_marker_is_relayed_to_later_peers() {
    run_scenario(|cluster| {
        let client = isolate_c(cluster);
        let [data_disk, machine] = [(); 2].map(|()| cluster.take_snapshot(C).unwrap());
        let value = write_and_stop_a(cluster, client);
        cluster.restore_data_disk(data_disk);
        start_nodes(cluster, &[B, C]);
        assert_eq!(cluster.get_counters(C).replicas_lost, 1);
        cluster.restore_snapshot(machine);
        check_c_does_not_vote(cluster, client, value);
    });
}

/// The same holds for a stamp that only a witness has shown.
#[test]
fn the_stamp_of_a_witness_is_relayed_to_later_peers() {
    run_scenario(|cluster| {
        let client = isolate_c(cluster);
        let [first, second] = [(); 2].map(|()| cluster.take_snapshot(C).unwrap());
        let value = cluster.write(client, X);
        cluster.run_for(from_millis(2500));
        cluster.restore_snapshot(first);
        start_nodes(cluster, &[C]);
        cluster.cut_power(A);
        start_nodes(cluster, &[B]);
        cluster.restore_snapshot(second);
        check_c_does_not_vote(cluster, client, value);
    });
}

/// Without the runtime marker, nothing shows this restore.
#[test]
fn a_restore_of_both_directories_is_noticed_without_a_reboot() {
    run_scenario(|cluster| {
        let client = isolate_c(cluster);
        let machine = cluster.take_snapshot(C).unwrap();
        let value = cluster.write(client, X);
        cluster.cut_power(A);
        cluster.restore_without_reboot(machine, true);
        check_c_does_not_vote(cluster, client, value);
    });
}

/// A marker that is only synced periodically loses the write's stamp.
#[test]
fn a_power_loss_hides_no_restore_to_an_earlier_start() {
    run_scenario(|cluster| {
        let client = isolate_c(cluster);
        let data_disk = cluster.take_snapshot(C).unwrap();
        cluster.restart(C);
        let value = cluster.write(client, X);
        cluster.cut_power(A);
        cluster.restore_data_disk(data_disk);
        check_c_does_not_vote(cluster, client, value);
    });
}

/// The marker that a start on the snapshot creates has only the snapshot's stamps.
#[test]
fn a_new_marker_does_not_vouch_for_an_older_directory() {
    run_scenario(|cluster| {
        let client = isolate_c(cluster);
        let [first, second] = [(); 2].map(|()| cluster.take_snapshot(C).unwrap());
        let value = write_and_stop_a(cluster, client);
        cluster.restore_data_disk(first);
        cluster.remove_markers(C);
        start_nodes(cluster, &[C]);
        cluster.restore_data_disk(second);
        check_c_does_not_vote(cluster, client, value);
    });
}

/// If every start advances the evidence, the first one disqualifies the second.
#[test]
fn a_start_without_a_vote_disqualifies_no_other_copy() {
    run_scenario(|cluster| {
        cluster.attach_writer(A);
        cluster.run_for(from_millis(1000));
        cluster.intercept(Action::Drop, ANY, &[C], |it| matches!(it, Message::ToReplica(..)));
        cluster.restart(C);
        cluster.run_for(from_millis(100));
        let original = cluster.take_snapshot(C).unwrap();
        cluster.restart(C);
        cluster.run_for(WITNESS_TIME);
        cluster.restore_data_disk(original);
        start_nodes(cluster, &[C]);
        assert_eq!(cluster.get_counters(C).replicas_lost, 0);
    });
}

/// If a disk has one stamp for all replicas, the old machine's learner advances it.
#[test]
fn the_votes_of_an_old_machines_new_replica_spare_its_successor() {
    run_scenario(|cluster| {
        let client = cluster.attach_writer(A);
        let member = cluster.get_member(C);
        let old_machine = cluster.take_snapshot(C).unwrap();
        cluster.restart(C);
        cluster.cut_power(B);
        cluster.write(client, X);
        cluster.run_for(WITNESS_TIME);
        let new_machine = cluster.take_snapshot(C).unwrap();

        cluster.restore_snapshot(old_machine);
        start_nodes(cluster, &[C]);
        assert!(matches!(get_condition(cluster, member), Some(ReplicaCondition::Lost(_))));
        let other_volume = cluster.create_volumes(16 * 4096, &[vec![A, C, D]])[0];
        let other_client = cluster.add_client(A, other_volume);
        cluster.write(other_client, X);
        cluster.run_for(WITNESS_TIME);

        cluster.restore_snapshot(new_machine);
        start_nodes(cluster, &[C]);
        assert_eq!(get_condition(cluster, member), Some(ReplicaCondition::Intact));
        cluster.write(client, Y);
    });
}

/// The new replica joins a cohort that has voted since a rollback which nothing has shown yet.
#[test]
fn late_evidence_against_a_cohort_spares_a_member_that_joined_after_the_rollback() {
    for is_restarted in [false, true] {
        run_divergent_scenario(5, |cluster| {
            let client = isolate_c(cluster);
            let machine = cluster.take_snapshot(C).unwrap();
            write_and_stop_a(cluster, client);
            cluster.restore_snapshot(machine);
            cluster.remove_all_rules();
            start_nodes(cluster, &[B, C]);
            cluster.write(client, Y);
            let volume = cluster.create_volumes(16 * 4096, &[vec![B, C, D]])[0];
            let member = cluster.list_replicas(volume, C)[0];
            if is_restarted {
                cluster.restart(C);
            }
            start_nodes(cluster, &[A]);
            let incidents = cluster.get_host_status(C).incidents;
            let expected = [cluster.get_config(VOLUME).volume];
            assert_eq!(Vec::from_iter(incidents.iter().map(|it| it.volume)), expected);
            assert_eq!(get_condition(cluster, member), Some(ReplicaCondition::Intact));

            // The next rollback still applies to it.
            let client = cluster.add_client(B, volume);
            cluster.cut_power(D);
            let data_disk = cluster.take_snapshot(C).unwrap();
            cluster.write(client, X);
            cluster.restore_without_reboot(data_disk, true);
            start_nodes(cluster, &[C]);
            assert_ne!(get_condition(cluster, member), Some(ReplicaCondition::Intact));
        });
    }
}

/// If a spared replica leaves its cohort, the stamp of the second rollback no longer applies to it.
#[test]
fn late_evidence_of_one_rollback_does_not_hide_the_next_in_the_same_cohort() {
    run_divergent_scenario(5, |cluster| {
        let client = cluster.attach_writer(F);
        let member = cluster.get_member(C);
        cluster.create_volumes(16 * 4096, &[vec![A, C, D]]);
        cluster.wait_for_third_copies();
        // Only E witnesses a vote that the first rollback takes. No write is lost.
        let first = cluster.take_snapshot(C).unwrap();
        let replies = cluster.cut_one_way(Action::Drop, &[C], &[A, B, D]);
        cluster.write(client, Y);
        cluster.run_for(from_millis(100));
        cluster.start_call(E, Call::Host(member.node, HostCall::GetStatus));
        cluster.run_for(WITNESS_TIME);
        cluster.cut_power(E);
        cluster.restore_snapshot(first);
        cluster.remove_rules(&[replies]);
        cluster.restart(A);
        start_nodes(cluster, &[C]);
        cluster.write(client, Y);
        cluster.run_for(WITNESS_TIME);
        assert_eq!(get_condition(cluster, member), Some(ReplicaCondition::Intact));

        // The second takes a write. E answers before D, which has witnessed that write.
        cluster.cut_power(B);
        let second = cluster.take_snapshot(C).unwrap();
        let value = cluster.write(client, X);
        cluster.run_for(WITNESS_TIME);
        [A, D].into_iter().for_each(|node| cluster.cut_power(node));
        cluster.restore_snapshot(second);
        start_nodes(cluster, &[E, C]);
        assert!(!cluster.get_host_status(C).incidents.is_empty());
        start_nodes(cluster, &[D]);
        check_c_does_not_vote(cluster, client, value);
    });
}

/// A damaged WAL recovers a position that the original has never reached, and can lack a cohort's stamp.
#[test]
fn a_start_on_a_damaged_copy_does_not_disqualify_the_original() {
    let damaged_count = Cell::new(0);
    run_scenario(|cluster| {
        let client = cluster.attach_writer(A);
        let member = cluster.get_member(C);
        cluster.write_without(&[B], client, X);
        cluster.partition(&[C], &[A, B, D, E]);
        cluster.run_for(from_millis(100));
        let original = cluster.take_snapshot(C).unwrap();
        cluster.cut_power(C);
        (0..7).for_each(|_| _ = cluster.damage_directory(C, Damage::WalRot));
        start_nodes(cluster, &[C]);
        let is_damaged = get_condition(cluster, member) != Some(ReplicaCondition::Intact);
        damaged_count.set(damaged_count.get() + u32::from(is_damaged));

        cluster.restore_data_disk(original);
        start_nodes(cluster, &[C]);
        assert_eq!(get_condition(cluster, member), Some(ReplicaCondition::Intact));
    });
    // Half of the 16 runs are on the model, where all damage counts.
    assert!(damaged_count.get() > 8, "{damaged_count:?}");
}

/// If C publishes its check at once, A drops the only stamp that shows the rollback.
#[test]
fn a_witness_keeps_its_stamp_until_the_verdict_is_durable() {
    run_divergent_scenario(5, |cluster| {
        let other_volume = cluster.create_volumes(16 * 4096, &[vec![A, B, C]])[0];
        let client = isolate_c(cluster);
        let member = cluster.get_member(C);
        let machine = cluster.take_snapshot(C).unwrap();
        write_and_stop_a(cluster, client);
        cluster.restore_snapshot(machine);
        // Only the other volume votes, which supersedes the cohort's stamp.
        let volume = cluster.get_config(VOLUME).volume;
        cluster.intercept(Action::Drop, ANY, ANY, move |message| {
            matches!(message, Message::ToReplica(address, _) if address.volume == volume)
        });
        start_nodes(cluster, &[B, C]);
        let other_client = cluster.add_client(B, other_volume);
        cluster.write(other_client, X);
        cluster.run_for(WITNESS_TIME);
        let before_verdict = cluster.take_snapshot(C).unwrap();

        cluster.set_disk_stalled(C, true);
        start_nodes(cluster, &[A]);
        assert_ne!(get_condition(cluster, member), Some(ReplicaCondition::Intact));
        // As a power loss that undoes all unsynced writes.
        cluster.restore_snapshot(before_verdict);
        cluster.set_disk_stalled(C, false);
        start_nodes(cluster, &[C]);
        assert_ne!(get_condition(cluster, member), Some(ReplicaCondition::Intact));
    });
}

/// A later boot's vote has superseded the write's stamp, so A drops it after the verdict. If the verdict
/// advances no stamp, nothing shows a restore to just before it.
#[test]
fn a_restore_does_not_undo_the_verdict_on_a_superseded_stamp() {
    for (is_restarted, is_machine) in [(false, false), (false, true), (true, false), (true, true)] {
        run_divergent_scenario(5, |cluster| {
            let other_volume = cluster.create_volumes(16 * 4096, &[vec![B, C, D]])[0];
            let client = isolate_c(cluster);
            let member = cluster.get_member(C);
            let machine = cluster.take_snapshot(C).unwrap();
            let value = write_and_stop_a(cluster, client);
            cluster.restore_snapshot(machine);
            let volume = cluster.get_config(VOLUME).volume;
            let idleness = cluster.intercept(Action::Drop, ANY, ANY, move |message| {
                matches!(message, Message::ToReplica(address, _) if address.volume == volume)
            });
            start_nodes(cluster, &[B, C]);
            let other_client = cluster.add_client(B, other_volume);
            cluster.write(other_client, X);
            cluster.run_for(WITNESS_TIME);
            cluster.cut_power(B);
            if is_restarted {
                cluster.restart(C);
            }
            cluster.run_for(WITNESS_TIME);
            let before_verdict = cluster.take_snapshot(C).unwrap();
            start_nodes(cluster, &[A]);
            assert_ne!(get_condition(cluster, member), Some(ReplicaCondition::Intact));

            if is_machine {
                cluster.restore_snapshot(before_verdict);
            } else {
                cluster.restore_without_reboot(before_verdict, false);
            }
            start_nodes(cluster, &[C]);
            cluster.cut_power(A);
            cluster.remove_rules(&[idleness]);
            cluster.start_node(B);
            let read = cluster.start_read(client, X);
            cluster.check_blocked(read, from_millis(5000));
            cluster.restore_all();
            assert_eq!(cluster.finish_read(read), value);
        });
    }
}

/// The disk that checks the write's stamp also lacks the superseding one, so it casts no vote.
#[test]
fn a_check_by_one_fork_does_not_clear_the_evidence_against_another() {
    run_divergent_scenario(5, |cluster| {
        let other_volume = cluster.create_volumes(16 * 4096, &[vec![B, C, D]])[0];
        let client = isolate_c(cluster);
        let member = cluster.get_member(C);
        let [first, second] = [(); 2].map(|()| cluster.take_snapshot(C).unwrap());
        write_and_stop_a(cluster, client);
        cluster.restore_snapshot(first);
        let volume = cluster.get_config(VOLUME).volume;
        cluster.intercept(Action::Drop, ANY, ANY, move |message| {
            matches!(message, Message::ToReplica(address, _) if address.volume == volume)
        });
        start_nodes(cluster, &[B, C]);
        let other_client = cluster.add_client(B, other_volume);
        cluster.write(other_client, X);
        cluster.run_for(WITNESS_TIME);
        cluster.cut_power(B);
        cluster.run_for(WITNESS_TIME);
        let fork = cluster.take_snapshot(C).unwrap();
        cluster.restore_without_reboot(second, false);
        start_nodes(cluster, &[A, C]);
        cluster.restore_without_reboot(fork, false);
        start_nodes(cluster, &[C]);
        let is_intact = get_condition(cluster, member) == Some(ReplicaCondition::Intact);
        assert!(!is_intact, "the replica that lacks the write is intact");
    });
}

/// Restarts C, and creates a pending replica there before any other has voted.
fn create_replica_in_new_start(cluster: &mut Cluster, volume: VolumeId) {
    cluster.restart(C);
    cluster.run_for(from_millis(20));
    let reply = cluster.call_host(
        C,
        HostCall::CreateReplica { volume, required_bytes: 0, is_learner: false, image: None },
    );
    assert!(matches!(reply, Ok(Reply::Replica(_))), "{reply:?}");
}

#[test]
fn hundreds_of_starts_keep_the_stamps_few_and_a_rollback_noticed() {
    for keeps_replicas in [false, true] {
        let cluster = &mut Cluster::new(build_options(), 16 * 4096);
        let client = cluster.attach_writer(F);
        cluster.partition(&[C], &[D, E]);
        cluster.run_for(from_millis(100));
        let machine = cluster.take_snapshot(C).unwrap();
        let isolation = cluster.partition(&[C], &[B]);
        cluster.block_resync(&[B]);
        let value = cluster.write_without(&[B], client, X);
        cluster.cut_power(A);
        for volume in (1000..1300).map(VolumeId) {
            create_replica_in_new_start(cluster, volume);
            if !keeps_replicas {
                cluster.call_host(C, HostCall::DiscardPendingReplica(volume)).unwrap();
            }
        }
        let heartbeats =
            cluster.intercept(Action::Watch, &[C], &[B], |it| matches!(it, Message::Heartbeat(_)));
        cluster.remove_rules(&isolation);
        cluster.intercept(Action::Drop, ANY, &[C], |it| matches!(it, Message::ToReplica(..)));
        cluster.run_for(TIMEOUT);
        let counts = Vec::from_iter(cluster.get_matches(heartbeats).iter().map(|it| {
            let Message::Heartbeat(heartbeat) = &it.message else { unreachable!() };
            heartbeat.disks[0].stamps.len()
        }));
        let expected = if keeps_replicas { [4, 4] } else { [40, 2] };
        assert_eq!([counts[0], *counts.last().unwrap()], expected);
        cluster.restore_snapshot(machine);
        check_c_does_not_vote(cluster, client, value);
    }
}

#[test]
fn a_backup_whose_cohort_the_marker_has_evicted_is_in_doubt() {
    let cluster = &mut Cluster::new(build_options(), 16 * 4096);
    cluster.attach_writer(A);
    let member = cluster.get_member(C);
    let backup = cluster.take_snapshot(C).unwrap();
    cluster.start_move(C, D);
    cluster.run_until(TIMEOUT, |world| world.list_replicas(VOLUME, C).is_empty());
    cluster.run_for(from_millis(500));
    cluster.partition(&[C], &[A, B, D, E]);
    for volume in (1000..1050).map(VolumeId) {
        create_replica_in_new_start(cluster, volume);
        cluster.call_host(C, HostCall::DiscardPendingReplica(volume)).unwrap();
    }
    cluster.restore_without_reboot(backup, true);
    start_nodes(cluster, &[C]);
    assert_eq!(get_condition(cluster, member), Some(ReplicaCondition::Copied));
}

/// Each start without markers puts the replicas in doubt, so the next replica creates a cohort. The
/// marker outgrows its first block too.
#[test]
fn a_rollback_is_noticed_on_a_disk_with_more_than_40_occupied_cohorts() {
    const COHORT_COUNT: usize = 70;
    for has_marker in [false, true] {
        let cluster = &mut Cluster::new(build_options(), 16 * 4096);
        cluster.partition(&[C], &[D, E]);
        [A, B].into_iter().for_each(|node| cluster.cut_power(node));
        for volume in (1000..).take(COHORT_COUNT).map(VolumeId) {
            cluster.remove_markers(C);
            create_replica_in_new_start(cluster, volume);
        }
        let status = cluster.get_host_status(C);
        let call = HostCall::DeclareCopyExact { boot_number: status.boot_number };
        assert_eq!(cluster.call_host(C, call), Ok(Reply::Done));
        start_nodes(cluster, &[A]);
        let client = cluster.attach_writer(F);
        let member = cluster.get_member(C);
        // An ordinary power loss causes no doubt.
        cluster.cut_power(C);
        let heartbeats =
            cluster.intercept(Action::Watch, &[C], &[A], |it| matches!(it, Message::Heartbeat(_)));
        start_nodes(cluster, &[C]);
        let last = cluster.get_matches(heartbeats).last().unwrap().message.clone();
        let Message::Heartbeat(heartbeat) = last else { unreachable!() };
        assert_eq!(heartbeat.disks[0].stamps.len(), COHORT_COUNT + 1);
        let replicas = cluster.get_host_status(C).replicas;
        assert_eq!(replicas.len(), COHORT_COUNT + 1);
        assert!(replicas.iter().all(|it| it.condition == ReplicaCondition::Intact));

        let snapshot = cluster.take_snapshot(C).unwrap();
        let value = write_and_stop_a(cluster, client);
        if has_marker {
            cluster.restore_data_disk(snapshot);
        } else {
            // B witnesses the write's stamp, and loses power too.
            cluster.block_resync(&[B]);
            cluster.intercept(Action::Drop, ANY, ANY, |it| matches!(it, Message::ToReplica(..)));
            start_nodes(cluster, &[B]);
            cluster.cut_power(B);
            cluster.restore_snapshot(snapshot);
            cluster.remove_all_rules();
            cluster.partition(&[C], &[D, E]);
        }
        start_nodes(cluster, &[B, C]);
        assert!(matches!(get_condition(cluster, member), Some(ReplicaCondition::Lost(_))));
        cluster.restore_all();
        assert_eq!(cluster.read(client, X), value);
    }
}

/// The power fails at each stage of a start, of a cohort's creation or eviction, and of a first vote.
#[test]
fn power_losses_just_after_a_start_cause_no_doubt() {
    run_scenario(|cluster| {
        let client = cluster.attach_writer(A);
        let member = cluster.get_member(C);
        for index in 0..150 {
            let volume = VolumeId(1000 + index);
            cluster.cut_power(C);
            cluster.start_node(C);
            let call = HostCall::CreateReplica {
                volume,
                required_bytes: 0,
                is_learner: false,
                image: None,
            };
            cluster.start_call(C, Call::Host(member.node, call));
            cluster.run_for(Duration::from_micros(index % 50 * 40 * 10u64.pow(index as u32 / 50)));
            cluster.cut_power(C);
            cluster.start_node(C);
            _ = cluster.call_host(C, HostCall::DiscardPendingReplica(volume));
            cluster.write(client, X);
            assert_eq!(get_condition(cluster, member), Some(ReplicaCondition::Intact), "{index}");
        }
    });
}

#[test]
fn a_reverted_machine_waits_for_a_voter_that_is_three_seconds_late() {
    run_scenario(|cluster| {
        let value = cut_power_after_write(cluster, true);
        [B, C].into_iter().for_each(|node| cluster.start_node(node));
        let reader = cluster.add_client(C, VOLUME);
        let read = cluster.start_read(reader, X);
        cluster.run_for(from_millis(3000));
        cluster.start_node(A);
        assert_eq!(cluster.finish_read(read), value);
    });
}

/// Leaves X only on A, and no node with power. B's machine is reverted if `is_reverted`.
fn cut_power_after_write(cluster: &mut Cluster, is_reverted: bool) -> Value {
    let client = cluster.attach_writer(A);
    cluster.cut_power(C);
    let snapshot = cluster.take_snapshot(B).unwrap();
    let value = cluster.write(client, X);
    cluster.remove_client(client);
    cluster.run_for(from_millis(1500));
    cluster.list_nodes().for_each(|node| cluster.cut_power(node));
    if is_reverted {
        cluster.restore_snapshot(snapshot);
    }
    value
}

fn start_majority_without_holder(cluster: &mut Cluster, is_reverted: bool) -> Value {
    let value = cut_power_after_write(cluster, is_reverted);
    cluster.start_node(C);
    cluster.run_for(TIMEOUT);
    cluster.start_node(B);
    value
}

#[test]
fn neither_a_late_start_nor_a_restart_ends_the_wait_for_a_voter() {
    for restarted in [None, Some(B), Some(C)] {
        run_scenario(|cluster| {
            let value = cut_power_after_write(cluster, true);
            for node in [B, C] {
                cluster.start_node(node);
                cluster.run_for(from_millis(8000));
            }
            if let Some(node) = restarted {
                cluster.crash(node);
                cluster.run_for(from_millis(5000));
                cluster.start_node(node);
            }
            cluster.run_for(from_millis(10_000));
            cluster.start_node(A);
            assert_eq!(cluster.read_via(C, X), value);
        });
    }
}

#[test]
fn a_reverted_machine_waits_minutes_for_a_voter_while_no_client_needs_the_volume() {
    run_scenario(|cluster| {
        let value = start_majority_without_holder(cluster, true);
        cluster.run_for(from_millis(120_000));
        cluster.start_node(A);
        cluster.run_for(from_millis(1000));
        assert_eq!(cluster.read_via(C, X), value);
    });
}

#[test]
fn a_client_ends_the_wait_for_a_voter_even_if_it_cannot_reach_the_rebooted_host() {
    run_scenario(|cluster| {
        let value = start_majority_without_holder(cluster, false);
        cluster.partition(&[D], &[B]);
        cluster.start_node(D);
        cluster.run_for(from_millis(20_000));
        let started_at = cluster.get_time();
        let reader = cluster.add_pinned_client(D, VOLUME);
        assert_eq!(cluster.read(reader, X), value);
        assert!(cluster.get_time() - started_at < from_millis(2000));
    });
}

#[test]
fn the_wait_for_a_voter_ends_with_replace_delay() {
    let settings = qvol_core::Settings { replace_delay: from_millis(30_000), ..Default::default() };
    run_scenario_with(WorldOptions { settings, ..build_options() }, |cluster| {
        start_majority_without_holder(cluster, false);
        [D, E].into_iter().for_each(|node| cluster.start_node(node));
        cluster.run_for(from_millis(45_000));
        assert!(!cluster.list_voters().contains(&A));
    });
}

/// A's power fails before it has stored B's stamp, or even seen it, so only A's log shows the writes.
#[test]
fn a_reverted_machine_loses_no_write_of_a_voter_that_returns_without_evidence() {
    let check = |writer, write_count, crash_delay_ms, return_delay_ms| {
        run_scenario(|cluster| {
            let client = cluster.attach_writer(writer);
            cluster.write(client, X);
            cluster.cut_power(C);
            cluster.run_for(from_millis(5000));
            let snapshot = cluster.take_snapshot(B).unwrap();
            let value = (0..write_count).map(|_| cluster.write(client, X)).max().unwrap();
            cluster.remove_client(client);
            cluster.run_for(from_millis(crash_delay_ms));
            cluster.list_nodes().for_each(|node| cluster.cut_power(node));
            cluster.restore_snapshot(snapshot);
            [C, B].into_iter().for_each(|node| cluster.start_node(node));
            cluster.run_for(from_millis(return_delay_ms));
            cluster.start_node(A);
            assert_eq!(cluster.read_via(C, X), value);
        });
    };
    for writer in [A, B, D] {
        for (write_count, crash_delay_ms) in [(3, 0), (1, 300)] {
            for return_delay_ms in [0, 1000, 10_270] {
                check(writer, write_count, crash_delay_ms, return_delay_ms);
            }
        }
    }
}

/// Leaves the returned value of X only on A, which has no stamp of the reverted B. No node has power.
/// With `has_older_gap`, C also lacks an earlier write that B has.
fn revert_b_without_stamp(cluster: &mut Cluster, write_count: usize, has_older_gap: bool) -> Value {
    let client = cluster.attach_writer(A);
    cluster.write(client, X);
    cluster.block_resync(ANY);
    if has_older_gap {
        cluster.write_without(&[C], client, Z);
        cluster.write(client, Y);
    }
    cluster.run_for(from_millis(1000));
    cluster.cut_power(C);
    cluster.run_for(from_millis(5000));
    let snapshot = cluster.take_snapshot(B).unwrap();
    let value = cluster.write(client, X);
    (1..write_count).for_each(|_| _ = cluster.write(client, Y));
    cluster.remove_client(client);
    cluster.list_nodes().for_each(|node| cluster.cut_power(node));
    cluster.restore_snapshot(snapshot);
    value
}

#[test]
fn a_majority_that_lacks_a_committed_write_waits_for_its_holder() {
    for (nodes, has_older_gap, controller) in [
        (&[A, B, C][..], false, A),
        (&[A, B, C], false, B),
        (&[A, B, C], true, C),
        (&[A, B], false, A),
        (&[A, B], true, B),
    ] {
        run_scenario(|cluster| {
            let value = revert_b_without_stamp(cluster, 3, has_older_gap);
            nodes.iter().for_each(|node| cluster.start_node(*node));
            let client = cluster.attach_writer(controller);
            assert_eq!(cluster.read(client, X), value);
            cluster.run_for(from_millis(500));
            cluster.cut_power(A);
            cluster.remove_all_rules();
            cluster.start_node(C);
            let reader = cluster.add_client(B, VOLUME);
            let read = cluster.start_read(reader, X);
            cluster.check_blocked(read, TIMEOUT * 2);
            cluster.start_node(A);
            assert_eq!(cluster.finish_read(read), value);
        });
    }
}

/// Writes Y without the first of `nodes` and Z without the second, `gap_count` times. Returns the last values.
fn write_with_gaps(
    cluster: &mut Cluster,
    client: ClientIndex,
    nodes: [NodeIndex; 2],
    gap_count: usize,
) -> [Value; 2] {
    let rules = [(nodes[0], Y), (nodes[1], Z)].map(|(node, block)| {
        let filter =
            match_request!(Append { entry, .. } if entry.operation.get_blocks().start == block);
        cluster.intercept(Action::Drop, ANY, &[node], filter)
    });
    let values = (0..gap_count).map(|_| [Y, Z].map(|block| cluster.write(client, block))).last();
    cluster.run_for(from_millis(2000));
    cluster.remove_rules(&rules);
    let range_count = cluster.get_progress(cluster.get_member(nodes[0])).unwrap().applied.len();
    assert!(range_count >= gap_count.min(256), "{range_count} ranges");
    values.unwrap_or_default()
}

/// A full voter reports before a lease has told it the commit index.
#[test]
fn a_full_voter_does_not_resync_from_a_reverted_one_before_the_holder_reports() {
    run_scenario(|cluster| {
        let value = revert_b_without_stamp(cluster, 3, false);
        cluster.remove_all_rules();
        cluster.set_disk_conditions(C, DiskConditions { is_full: true, ..Default::default() });
        let filter = match_reply!(Report(_) | Ack { .. } | NeedsConfig);
        let reports = cluster.intercept(Action::Drop, &[A], ANY, filter);
        [A, B, C].into_iter().for_each(|node| cluster.start_node(node));
        cluster.run_for(TIMEOUT);
        cluster.remove_rules(&[reports]);
        cluster.run_for(TIMEOUT);
        assert!([B, C].into_iter().all(|node| cluster.read_via(node, X) == value));
    });
}

#[test]
fn other_gaps_do_not_hide_a_write_that_a_majority_lacks() {
    // A report has the last 129 gaps.
    for (has_older_gap, newer_gap_count) in [(true, 0), (false, 140)] {
        run_scenario(|cluster| {
            let value = revert_b_without_stamp(cluster, 3, has_older_gap);
            [A, B, C].into_iter().for_each(|node| cluster.start_node(node));
            let client = cluster.attach_writer(B);
            write_with_gaps(cluster, client, [C, A], newer_gap_count);
            cluster.run_for(from_millis(500));
            let rule = cluster.intercept(Action::Drop, ANY, &[A], match_request!(Query { .. }));
            let read = cluster.start_read(client, X);
            cluster.check_blocked(read, from_millis(3000));
            cluster.remove_rules(&[rule]);
            assert_eq!(cluster.finish_read(read), value);
        });
    }
}

/// Returns a writer on B, and the value of X. C's reports omit the gap of that write.
fn write_after_common_gap(cluster: &mut Cluster) -> (ClientIndex, Value) {
    let value = revert_b_without_stamp(cluster, 3, false);
    [A, B, C].into_iter().for_each(|node| cluster.start_node(node));
    let client = cluster.attach_writer(B);
    write_with_gaps(cluster, client, [C, A], 140);
    (client, value)
}

#[test]
fn newer_gaps_do_not_hide_a_write_whose_holder_is_stalled() {
    run_scenario(|cluster| {
        let (client, value) = write_after_common_gap(cluster);
        let sync_delay = from_millis(6000);
        cluster.set_disk_conditions(A, DiskConditions { sync_delay, ..Default::default() });
        cluster.write(client, Y);
        cluster.run_for(from_millis(1500));
        cluster.intercept(Action::Drop, ANY, &[A], match_request!(Query { .. }));
        let read = cluster.start_read(client, X);
        cluster.check_blocked(read, from_millis(2000));
        cluster.restore_all();
        assert_eq!(cluster.finish_read(read), value);
    });
}

#[test]
fn newer_gaps_do_not_hide_a_write_whose_holder_is_late_for_a_takeover() {
    run_scenario(|cluster| {
        let (client, value) = write_after_common_gap(cluster);
        cluster.remove_client(client);
        let epoch = cluster.get_config(VOLUME).version.epoch;
        let rule = cluster.intercept(Action::Drop, ANY, &[A], move |message| {
            matches!(message, Message::ToReplica(address, _) if address.epoch > epoch)
        });
        let client = cluster.attach_writer(C);
        let read = cluster.start_read(client, X);
        cluster.check_blocked(read, from_millis(300));
        cluster.remove_rules(&[rule]);
        assert_eq!(cluster.finish_read(read), value);
    });
}

/// An expected failure. See `journal/bugs/majority-serves-without-committed-write.md`.
#[test]
#[should_panic(expected = "the acknowledged write is lost")]
fn newer_gaps_do_not_hide_a_write_whose_holder_is_dead() {
    run_divergent_scenario(3, |cluster| {
        let (client, value) = write_after_common_gap(cluster);
        cluster.cut_power(A);
        let read = cluster.start_read(client, X);
        cluster.run_for(TIMEOUT);
        cluster.restore_all();
        assert_eq!(cluster.finish_read(read), value, "the acknowledged write is lost");
    });
}

#[test]
fn a_read_does_not_count_the_replies_that_preceded_a_resync() {
    run_scenario(|cluster| {
        let value = revert_b_without_stamp(cluster, 3, false);
        [A, B, C].into_iter().for_each(|node| cluster.start_node(node));
        let client = cluster.attach_writer(B);
        cluster.remove_all_rules();
        let resync = cluster.block_resync(ANY);
        cluster.intercept(Action::Drop, ANY, &[A], match_request!(Query { .. }));
        let read = cluster.start_read(client, X);
        cluster.check_blocked(read, from_millis(2000));
        cluster.remove_rules(&[resync]);
        assert_eq!(cluster.finish_read(read), value);
    });
}

/// Beyond 256 ranges, both forget that they have some of the same writes.
#[test]
fn two_stale_voters_with_hundreds_of_gaps_serve_without_the_third() {
    for gap_count in [1, 127, 130, 300] {
        run_scenario(|cluster| {
            let client = cluster.attach_writer(A);
            let resync = cluster.block_resync(ANY);
            let values = write_with_gaps(cluster, client, [B, C], gap_count);
            cluster.run_for(from_millis(500));
            cluster.cut_power(A);
            let start_time = cluster.get_time();
            assert_eq!([Y, Z].map(|block| cluster.read_via(B, block)), values);
            assert!(cluster.get_time() - start_time < from_millis(3000));
            cluster.remove_rules(&[resync]);
            cluster.run_until(TIMEOUT, |world| {
                let members = [B, C].map(|node| world.list_replicas(VOLUME, node)[0]);
                let mut progresses = members.iter().filter_map(|it| world.get_progress(*it));
                progresses.all(|it| it.get_complete_index() == it.commit_index)
            });
        });
    }
}

#[test]
fn a_majority_that_lacks_a_committed_write_can_be_recovered() {
    for controller in [A, B] {
        run_divergent_scenario(3, |cluster| {
            revert_b_without_stamp(cluster, 3, false);
            [A, B, C].into_iter().for_each(|node| cluster.start_node(node));
            let client = cluster.attach_writer(controller);
            cluster.remove_client(client);
            cluster.run_for(from_millis(500));
            cluster.cut_power(A);
            cluster.remove_all_rules();
            cluster.run_for(TIMEOUT * 3);
            let replicas = [B, C].map(|node| cluster.get_host_status(node).replicas.remove(0));
            assert!(!ReplicaStatus::has_majority(replicas.iter()));
            // The operator confirms the plan late.
            cluster.run_for(TIMEOUT * 2);
            let (expected, action) = (replicas[1].version, ReplicaAction::recover_as(VolumeId(7)));
            let command = ReplicaCommand { expected, action, is_cancelled: false };
            let reply = cluster.call_host(C, HostCall::CommandReplica(command));
            assert_eq!(reply, Ok(Reply::Outcome(CommandOutcome::Done)));
        });
    }
}

/// An expected failure. B and C see what they see if the write was never acknowledged.
/// See `journal/bugs/reverted-machine-beats-voter-without-stamp.md`.
#[test]
#[should_panic(expected = "the acknowledged write is lost")]
fn a_tail_entry_survives_its_holder_and_controller_failing_in_the_takeover() {
    run_divergent_scenario(3, |cluster| {
        let value = revert_b_without_stamp(cluster, 1, false);
        cluster.intercept(Action::Drop, &[B, C], ANY, match_request!(Prepare));
        let appends = cluster.intercept(Action::Drop, &[A], ANY, match_request!(Append { .. }));
        [A, B, C].into_iter().for_each(|node| cluster.start_node(node));
        cluster.wait_for_match(appends);
        cluster.run_for(from_millis(100));
        cluster.cut_power(A);
        cluster.remove_all_rules();
        assert_eq!(cluster.read_via(B, X), value, "the acknowledged write is lost");
    });
}

#[test]
fn reported_gaps_block_no_read_beside_a_hung_disk() {
    check_read_beside_hung_disk(50);
}

/// An expected failure: B's gap lies among those that C's reports omit, so they may be the same.
/// See `journal/bugs/reads-wait-for-hung-disk-beside-many-gaps.md`.
#[test]
#[should_panic(expected = "the read waits for the hung disk")]
fn omitted_gaps_block_no_read_beside_a_hung_disk() {
    check_read_beside_hung_disk(140);
}

fn check_read_beside_hung_disk(newer_gap_count: usize) {
    run_scenario(|cluster| {
        let client = cluster.attach_remote_writer();
        cluster.block_resync(&[A, B, C]);
        cluster.write_without(&[C], client, X);
        cluster.write_without(&[B], client, X);
        write_with_gaps(cluster, client, [C, A], newer_gap_count);
        cluster.set_disk_stalled(A, true);
        cluster.intercept(Action::Drop, ANY, &[A], match_request!(Query { .. }));
        cluster.write(client, Y);
        let read = cluster.start_read(client, X);
        cluster.run_for(TIMEOUT);
        assert!(cluster.get_request(read).outcome.is_some(), "the read waits for the hung disk");
        cluster.restore_all();
    });
}
