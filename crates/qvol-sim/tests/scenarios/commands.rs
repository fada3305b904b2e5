//! Deletes and recoveries that arrive late, twice, or without a majority.

use qvol_core::{
    Call, CallError, CallResult, Command, CommandAction, CommandId, CommandOutcome,
    DeleteCondition, HostCall, ReplicaAction, ReplicaCommand, ReplicaCondition, Reply,
    VolumeConfig, VolumeId,
};

use qvol_sim::World;

use crate::cluster::*;

const DELETE_UNUSED: CommandAction = CommandAction::Delete(DeleteCondition::Unused);
const FORCE_DELETE: CommandAction = CommandAction::Delete(DeleteCondition::NoWriter);
const NEW_VOLUME: VolumeId = VolumeId(7);
const RECOVER: ReplicaAction = ReplicaAction::recover_as(NEW_VOLUME);

#[track_caller]
fn plan_command(cluster: &mut Cluster, via: NodeIndex, action: CommandAction) -> Command {
    let expected_version = cluster.get_volume_status(via, VOLUME).unwrap().config.version;
    Command { id: CommandId(cluster.get_time().as_nanos() as u64), expected_version, action }
}

#[track_caller]
fn get_outcome(result: CallResult) -> CommandOutcome {
    match result {
        Ok(Reply::Outcome(outcome)) => outcome,
        other => panic!("the command returned {other:?}"),
    }
}

#[track_caller]
fn send_command(cluster: &mut Cluster, via: NodeIndex, command: &Command) -> CommandOutcome {
    get_outcome(cluster.call_volume(via, VOLUME, VolumeCall::Command(command.clone())))
}

#[track_caller]
pub fn run_command(cluster: &mut Cluster, via: NodeIndex, action: CommandAction) -> CommandOutcome {
    let command = plan_command(cluster, via, action);
    send_command(cluster, via, &command)
}

#[track_caller]
pub fn delete_volume(cluster: &mut Cluster, via: NodeIndex) {
    assert_eq!(run_command(cluster, via, FORCE_DELETE), CommandOutcome::Done);
}

fn plan_replica_command(cluster: &mut Cluster, node: NodeIndex, action: ReplicaAction) -> HostCall {
    let expected = cluster.get_host_status(node).replicas[0].version;
    HostCall::CommandReplica(ReplicaCommand { expected, action, is_cancelled: false })
}

fn get_own_config(cluster: &mut Cluster, node: NodeIndex) -> VolumeConfig {
    VolumeConfig::clone(cluster.get_host_status(node).replicas[0].config.as_ref().unwrap())
}

/// Sends `command` to C, which has restarted since, and so cannot know if it once obeyed.
#[track_caller]
fn assert_superseded_without_effect(cluster: &mut Cluster, command: HostCall) {
    let HostCall::CommandReplica(ReplicaCommand { expected, .. }) = command else { unreachable!() };
    assert_eq!(get_outcome(cluster.call_host(C, command)), CommandOutcome::Superseded);
    cluster.run_for(TIMEOUT);
    let replicas = cluster.get_host_status(C).replicas;
    assert!(
        replicas.iter().any(|it| (it.replica, it.volume) == (expected.replica, expected.volume))
    );
}

/// Leaves C as the only running member, with every write and no controller.
fn lose_majority(cluster: &mut Cluster) {
    cluster.run_for(from_millis(500));
    [A, B].into_iter().for_each(|node| cluster.cut_power(node));
    cluster.run_for(TIMEOUT);
}

/// Runs a scenario that ends with a deleted or a second volume, so the usual checks do not apply.
fn run_unchecked_scenario(scenario: impl Fn(&mut Cluster)) {
    for (seed, storage) in (0..4).zip([StorageKind::Model, StorageKind::Engine].iter().cycle()) {
        let options = WorldOptions { seed, storage: *storage, ..build_options() };
        scenario(&mut Cluster::new(options, 16 * 4096));
    }
}

#[test]
fn a_late_delete_does_nothing_once_a_client_has_written() {
    run_scenario(|cluster| {
        let delete = plan_command(cluster, D, FORCE_DELETE);
        let client = cluster.attach_writer(A);
        let value = cluster.write(client, X);
        cluster.remove_client(client);
        cluster.run_until(TIMEOUT, |world| !world.get_config(VOLUME).writer.has_holder());
        assert_eq!(send_command(cluster, D, &delete), CommandOutcome::Failed);
        assert_eq!(cluster.read_via(E, X), value);
    });
}

#[test]
fn a_refused_delete_stays_refused_after_its_cause_has_gone() {
    run_scenario(|cluster| {
        let reader = cluster.connect(A);
        cluster.read(reader, X);
        let delete = plan_command(cluster, D, DELETE_UNUSED);
        assert!(matches!(send_command(cluster, D, &delete), CommandOutcome::Refused(_)));
        cluster.remove_client(reader);
        cluster.run_for(TIMEOUT);
        assert_eq!(send_command(cluster, D, &delete), CommandOutcome::Failed);
    });
}

#[test]
fn a_version_cannot_be_read_once_the_majority_is_down() {
    run_scenario(|cluster| {
        [B, C].into_iter().for_each(|node| cluster.cut_power(node));
        assert_eq!(cluster.call_volume(A, VOLUME, VolumeCall::GetStatus), Err(CallError::Timeout));
    });
}

#[test]
fn a_writer_whose_node_is_down_blocks_a_delete_until_it_is_fenced() {
    run_unchecked_scenario(|cluster| {
        let client = cluster.attach_writer(F);
        let client_id = cluster.get_client_id(client);
        cluster.cut_power(F);
        cluster.run_for(TIMEOUT);
        for action in [DELETE_UNUSED, FORCE_DELETE] {
            assert!(matches!(run_command(cluster, D, action), CommandOutcome::Refused(_)));
        }
        assert_eq!(run_command(cluster, D, CommandAction::FenceWriter), CommandOutcome::Done);
        assert!(cluster.get_config(VOLUME).writer.is_fenced(&client_id));
        delete_volume(cluster, D);
    });
}

#[test]
fn a_cancel_decides_a_command_whose_reply_or_request_was_lost() {
    run_scenario(|cluster| {
        let to_cancel =
            |command: &Command| Command { action: CommandAction::Cancel, ..command.clone() };
        let unsent = plan_command(cluster, D, FORCE_DELETE);
        assert_eq!(send_command(cluster, E, &to_cancel(&unsent)), CommandOutcome::Failed);
        assert_eq!(send_command(cluster, D, &unsent), CommandOutcome::Failed);

        let applied = plan_command(cluster, D, CommandAction::FenceWriter);
        send_command(cluster, D, &applied);
        cluster.restart(A);
        assert_eq!(send_command(cluster, E, &to_cancel(&applied)), CommandOutcome::Done);
        run_command(cluster, D, CommandAction::FenceWriter);
        assert_eq!(send_command(cluster, E, &applied), CommandOutcome::Superseded);
    });
}

#[test]
fn a_delete_that_waited_is_refused_by_a_later_write_of_the_same_writer() {
    run_scenario(|cluster| {
        let client = cluster.attach_writer(A);
        let seen_index = cluster.get_volume_status(D, VOLUME).unwrap().commit_index;
        let value = cluster.write(client, X);
        let action = CommandAction::Delete(DeleteCondition::NoWriteAfter(seen_index));
        assert!(matches!(run_command(cluster, D, action), CommandOutcome::Refused(_)));
        assert_eq!(cluster.read(client, X), value);
        let events = cluster.get_volume_status(D, VOLUME).unwrap().config.events.clone();
        assert!(events.iter().any(|event| event.description.contains("dropped a forced delete")));
    });
}

#[test]
fn a_source_that_reaches_a_majority_refuses_for_good() {
    for action in [RECOVER, ReplicaAction::Discard] {
        run_scenario(|cluster| {
            let command = plan_replica_command(cluster, C, action);
            let outcome = get_outcome(cluster.call_host(C, command.clone()));
            assert!(matches!(outcome, CommandOutcome::Refused(_)), "{outcome:?}");
            [C, A, B].into_iter().for_each(|node| cluster.cut_power(node));
            cluster.start_node(C);
            assert_eq!(get_outcome(cluster.call_host(C, command)), CommandOutcome::Failed);
        });
    }
}

#[test]
fn a_recovery_that_lost_to_another_stays_failed_after_a_restart() {
    run_unchecked_scenario(|cluster| {
        lose_majority(cluster);
        let [winner, loser] = [NEW_VOLUME, VolumeId(8)].map(|new_volume| {
            plan_replica_command(cluster, C, ReplicaAction::recover_as(new_volume))
        });
        assert_eq!(get_outcome(cluster.call_host(C, winner.clone())), CommandOutcome::Done);
        cluster.cut_power(C);
        cluster.start_node(C);
        assert_eq!(get_outcome(cluster.call_host(C, loser)), CommandOutcome::Failed);
        assert_eq!(get_outcome(cluster.call_host(C, winner)), CommandOutcome::Done);
    });
}

#[test]
fn a_restored_refusal_does_not_report_the_next_recovery_as_failed() {
    run_unchecked_scenario(|cluster| {
        lose_majority(cluster);
        let HostCall::CommandReplica(fields) = plan_replica_command(cluster, C, RECOVER) else {
            unreachable!()
        };
        let cancel = HostCall::CommandReplica(ReplicaCommand { is_cancelled: true, ..fields });
        assert_eq!(get_outcome(cluster.call_host(C, cancel)), CommandOutcome::Failed);
        let snapshot = cluster.take_snapshot(C).unwrap();
        let command = plan_replica_command(cluster, C, RECOVER);
        assert_eq!(get_outcome(cluster.call_host(C, command.clone())), CommandOutcome::Done);
        cluster.restore_snapshot(snapshot);
        cluster.start_node(C);
        assert_superseded_without_effect(cluster, command);
    });
}

#[test]
fn a_failed_recovery_never_fires_after_the_source_forgets_its_refusal() {
    run_unchecked_scenario(|cluster| {
        lose_majority(cluster);
        let snapshot = cluster.take_snapshot(C).unwrap();
        let command = plan_replica_command(cluster, C, RECOVER);
        let HostCall::CommandReplica(fields) = command else { unreachable!() };
        let cancel = HostCall::CommandReplica(ReplicaCommand { is_cancelled: true, ..fields });
        assert_eq!(get_outcome(cluster.call_host(C, cancel)), CommandOutcome::Failed);
        cluster.cut_power(C);
        cluster.restore_snapshot(snapshot);
        cluster.start_node(C);
        assert_superseded_without_effect(cluster, command);
    });
}

#[test]
fn a_source_that_was_restored_does_not_report_a_done_recovery_as_failed() {
    // The second also rolls the marker back, so that nothing shows it.
    for restore in [World::restore_data_disk, World::restore_snapshot] {
        run_unchecked_scenario(|cluster| {
            lose_majority(cluster);
            let snapshot = cluster.take_snapshot(C).unwrap();
            let command = plan_replica_command(cluster, C, RECOVER);
            assert_eq!(get_outcome(cluster.call_host(C, command.clone())), CommandOutcome::Done);
            cluster.run_for(TIMEOUT);
            restore(cluster, snapshot);
            cluster.start_node(C);
            assert_superseded_without_effect(cluster, command);
        });
    }
}

#[test]
fn replicas_on_hung_disks_are_no_majority_and_no_answer() {
    run_unchecked_scenario(|cluster| {
        let client = cluster.attach_writer(A);
        cluster.write(client, X);
        cluster.run_for(from_millis(500));
        [A, B].into_iter().for_each(|node| cluster.set_shard_hung(node, true));
        cluster.run_for(TIMEOUT);
        let command = plan_replica_command(cluster, C, RECOVER);
        assert_eq!(get_outcome(cluster.call_host(C, command)), CommandOutcome::Done);
        // Placement and drains must treat such a host as unreachable.
        assert!(!cluster.get_host_status(A).has_all_disks());
    });
}

#[test]
fn a_source_that_pauses_during_its_probe_asks_again() {
    run_scenario(|cluster| {
        lose_majority(cluster);
        let command = plan_replica_command(cluster, C, RECOVER);
        let call = Call::Host(cluster.get_node_id(C), command);
        let token = cluster.start_call(D, call);
        cluster.run_for(from_millis(2900));
        cluster.set_paused(C, true);
        [A, B].into_iter().for_each(|node| cluster.start_node(node));
        let client = cluster.attach_writer(A);
        let value = cluster.write(client, X);
        cluster.run_for(from_millis(1000));
        cluster.set_paused(C, false);
        assert_ne!(cluster.wait_for_call(token), Ok(Reply::Outcome(CommandOutcome::Done)));
        cluster.run_for(TIMEOUT);
        assert_eq!(get_own_config(cluster, C).recovered_from, None);
        assert_eq!(cluster.read_via(C, X), value);
    });
}

#[test]
fn one_of_two_recoveries_wins_and_the_old_majority_keeps_its_writes() {
    run_unchecked_scenario(|cluster| {
        cluster.attach_writer(A);
        lose_majority(cluster);
        let source = cluster.get_node_id(C);
        let tokens = [(D, NEW_VOLUME), (E, VolumeId(8))].map(|(via, new_volume)| {
            let command = plan_replica_command(cluster, C, ReplicaAction::recover_as(new_volume));
            cluster.start_call(via, Call::Host(source, command))
        });
        let outcomes = tokens.map(|token| get_outcome(cluster.wait_for_call(token)));
        assert!(outcomes.contains(&CommandOutcome::Done), "{outcomes:?}");
        assert!(outcomes.contains(&CommandOutcome::Failed), "{outcomes:?}");

        [A, B].into_iter().for_each(|node| cluster.start_node(node));
        cluster.run_for(TIMEOUT * 2);
        assert!(cluster.get_volume_status(A, VOLUME).is_some());
        let replicas = cluster.get_host_status(C).replicas;
        assert!(replicas.iter().any(|own| own.config.as_ref().unwrap().recovered_from.is_some()));
    });
}

#[test]
fn a_power_cut_leaves_the_source_unchanged_or_wholly_recovered() {
    for storage in [StorageKind::Model, StorageKind::Engine] {
        for seed in 0..16 {
            let options = WorldOptions { seed, storage, ..build_options() };
            let mut cluster = Cluster::new(options, 16 * 4096);
            let client = cluster.attach_writer(A);
            cluster.write(client, X);
            lose_majority(&mut cluster);
            let member = cluster.get_member(C);
            let blocks = cluster.inspect_blocks(member, 16);
            let last_index = cluster.get_host_status(C).replicas[0].version.last_index;
            let command = plan_replica_command(&mut cluster, C, RECOVER);
            let call = Call::Host(member.node, command.clone());
            cluster.start_call(C, call);
            cluster.run_until(TIMEOUT, |world| world.list_replicas(VOLUME, C).is_empty());
            cluster.run_for(std::time::Duration::from_micros(100 * seed));
            cluster.cut_power(C);
            cluster.start_node(C);
            if get_outcome(cluster.call_host(C, command)) == CommandOutcome::Superseded {
                let version = cluster.get_host_status(C).replicas[0].version;
                assert_ne!(version.volume, NEW_VOLUME);
                assert_eq!(version.last_index, last_index);
                let action = ReplicaAction::recover_as(VolumeId(8));
                let command = plan_replica_command(&mut cluster, C, action);
                assert_eq!(get_outcome(cluster.call_host(C, command)), CommandOutcome::Done);
            }
            assert_eq!(cluster.inspect_blocks(member, 16), blocks);
            assert!(cluster.get_progress(member).unwrap().get_complete_index() > 1 << 40);
        }
    }
}

#[test]
fn a_discarded_copy_takes_no_other_with_it() {
    run_scenario(|cluster| {
        let client = cluster.attach_writer(A);
        let value = cluster.write(client, X);
        lose_majority(cluster);
        let command = plan_replica_command(cluster, C, ReplicaAction::Discard);
        assert_eq!(get_outcome(cluster.call_host(C, command)), CommandOutcome::Done);
        assert_eq!(cluster.list_replicas(VOLUME, C), []);
        cluster.restore_all();
        assert_eq!(cluster.read_via(C, X), value);
    });
}

#[test]
fn a_late_recovery_does_not_fire_because_its_source_has_diverged_since() {
    for seed in 0..3 {
        let options =
            WorldOptions { seed, host_count: 5, skips_entry_checks: true, ..build_options() };
        let mut cluster = Cluster::new(options, 16 * 4096);
        cluster.run_for(from_millis(500));
        // These hosts would be witnesses of B.
        let isolation = cluster.partition(&[B], &[D, E]);
        cluster.cut_power(C);
        let snapshot = cluster.take_snapshot(B).unwrap();
        let client = cluster.attach_writer(A);
        cluster.write(client, X);
        cluster.remove_client(client);
        cluster.run_for(from_millis(1200));
        cluster.cut_power(B);
        cluster.run_for(TIMEOUT);
        let command = plan_replica_command(&mut cluster, A, RECOVER);

        let partition = cluster.partition(&[A], &[B, C, D, E, F]);
        cluster.restore_snapshot(snapshot);
        cluster.remove_rules(&isolation);
        [B, C].into_iter().for_each(|node| cluster.start_node(node));
        cluster.attach_writer(B);
        cluster.start_move(A, D);
        cluster.wait_for_voters(&[B, C, D]);
        cluster.remove_rules(&partition);
        cluster.run_for(TIMEOUT * 2);
        let replicas = cluster.get_host_status(A).replicas;
        let diverged = replicas.iter().find(|copy| copy.condition == ReplicaCondition::Diverged);
        let expected = diverged.unwrap().version;
        assert_eq!(get_outcome(cluster.call_host(A, command)), CommandOutcome::Failed);

        let command = ReplicaCommand { expected, action: RECOVER, is_cancelled: false };
        let result = cluster.call_host(A, HostCall::CommandReplica(command));
        assert_eq!(get_outcome(result), CommandOutcome::Done);
    }
}

#[test]
fn a_config_that_only_a_replica_in_doubt_holds_does_not_prevent_a_recovery() {
    run_unchecked_scenario(|cluster| {
        let client = cluster.attach_writer(A);
        let value = cluster.write(client, X);
        let new_node = cluster.get_node_id(D);
        let is_last_step = match_request!(Configure(config) if config.voters.iter().any(|voter| voter.node == new_node));
        let last_step = cluster.intercept(Action::Drop, &[A], ANY, is_last_step);
        cluster.start_move(C, D);
        cluster.wait_for_match(last_step);
        cluster.run_for(from_millis(10));
        // B and D are a majority of A's config, and not of the joint one that a takeover must use.
        [A, C].into_iter().for_each(|node| cluster.copy_directory(node));
        cluster.restore_all();
        let read = cluster.start_read(client, X);
        cluster.check_blocked(read, TIMEOUT);
        assert!(!get_own_config(cluster, A).is_joint() && get_own_config(cluster, B).is_joint());

        let recover = plan_replica_command(cluster, B, RECOVER);
        assert_eq!(get_outcome(cluster.call_host(B, recover)), CommandOutcome::Done);
        let recovered = cluster.find_volume(NEW_VOLUME).unwrap();
        let reader = cluster.add_pinned_client(B, recovered);
        assert_eq!(cluster.read(reader, X), value);
    });
}

#[test]
fn a_recovered_volume_has_the_hinted_size_and_no_writer() {
    let mut cluster = Cluster::new(build_options(), 16 * 4096);
    cluster.wait_for_controller(A);
    cluster.cut_power(C);
    let client = cluster.add_client(E, VOLUME);
    cluster.run_until(TIMEOUT, |world| world.is_connected(client));
    cluster.write(client, X);
    lose_majority(&mut cluster);
    cluster.run_for(from_millis(100_000));
    cluster.start_node(C);
    cluster.run_for(TIMEOUT);
    let config_host = Some(cluster.get_node_id(E));
    let hints = qvol_core::RecoveryHints {
        config_host,
        min_size_bytes: 32 * 4096,
        allows_single_copy: false,
    };
    let action = ReplicaAction::Recover { new_volume: NEW_VOLUME, hints };
    let command = plan_replica_command(&mut cluster, C, action);
    assert_eq!(get_outcome(cluster.call_host(C, command)), CommandOutcome::Done);
    let config = get_own_config(&mut cluster, C);
    assert_eq!((config.writer, config.size_bytes), (Default::default(), hints.min_size_bytes));
}

#[test]
fn a_writer_that_a_recovery_has_missed_does_not_reach_the_new_volume() {
    let mut cluster = Cluster::new(build_options(), 16 * 4096);
    cluster.wait_for_controller(A);
    cluster.cut_power(C);
    let client = cluster.attach_writer(F);
    lose_majority(&mut cluster);
    cluster.start_node(C);
    cluster.run_for(TIMEOUT);
    let command = plan_replica_command(&mut cluster, C, RECOVER);
    assert_eq!(get_outcome(cluster.call_host(C, command)), CommandOutcome::Done);

    cluster.reconnect_client(client, F);
    cluster.run_for(TIMEOUT);
    assert!(!cluster.is_connected(client));
    let recovered = cluster.find_volume(NEW_VOLUME).unwrap();
    let successor = cluster.add_client(F, recovered);
    cluster.write(successor, X);
}

/// The page makes the whole volume one corrupt run, which the second voter must copy before a write.
#[test]
fn a_large_volume_recovered_from_a_corrupt_map_page_is_writable_within_10_s() {
    const BLOCK_COUNT: u64 = (6 << 40) / 4096;
    let options = WorldOptions { storage: StorageKind::Engine, ..build_options() };
    let mut cluster = Cluster::new(options, BLOCK_COUNT * 4096);
    let client = cluster.attach_writer(A);
    cluster.write(client, X);
    cluster.write(client, BLOCK_COUNT - 1);
    cluster.remove_client(client);
    // A checkpoint writes the map, as one page.
    cluster.run_for(from_millis(15_000));
    lose_majority(&mut cluster);
    let source = cluster.get_member(C);
    cluster.corrupt_map_leaf(source);
    cluster.restart(C);
    cluster.run_for(TIMEOUT);
    // A stopped host would cost the recovered volume an allocation timeout.
    [A, B].into_iter().for_each(|node| cluster.wipe_disk(node));
    cluster.restore_all();
    let command = plan_replica_command(&mut cluster, C, RECOVER);
    assert_eq!(get_outcome(cluster.call_host(C, command)), CommandOutcome::Done);

    let recovered = cluster.find_volume(NEW_VOLUME).unwrap();
    let client = cluster.add_client(F, recovered);
    let write = cluster.start_write(client, Y);
    cluster.run_until(TIMEOUT, |world| world.get_request(write).outcome.is_some());
    let value = cluster.finish_write(write);
    cluster.wait_until_healthy(recovered);
    assert_eq!(cluster.read(client, Y), value);
    for block in [X, BLOCK_COUNT / 2, BLOCK_COUNT - 1] {
        let read = cluster.start_read(client, block);
        let outcome = cluster.wait_for_outcome(read);
        assert_eq!(outcome, Outcome::Failed(IoError::Corrupt), "block {block}");
    }
}

/// The intact voter has the same state if a later controller dropped the deletion and took writes.
#[test]
fn an_undecided_delete_keeps_the_replicas_until_two_voters_in_doubt_are_declared_exact() {
    let cluster = &mut Cluster::new(build_options(), 16 * 4096);
    let command = plan_command(cluster, A, DELETE_UNUSED);
    let members = [A, B, C].map(|node| cluster.get_member(node));
    cluster.intercept(Action::Drop, ANY, ANY, match_reply!(Ack { .. }));
    cluster.start_volume_call(A, VOLUME, VolumeCall::Command(command));
    let is_stored =
        |world: &World, member| world.get_adopted_config(member).is_some_and(|it| it.is_deleted);
    cluster.run_until(TIMEOUT, |world| members.iter().all(|member| is_stored(world, *member)));
    cluster.run_for(from_millis(100));
    cluster.crash(A);
    [B, C].into_iter().for_each(|node| cluster.copy_directory(node));
    cluster.remove_all_rules();
    cluster.restore_all();
    cluster.run_for(from_millis(60_000));
    assert!(members.iter().all(|member| cluster.get_progress(*member).is_some()));
    for node in [B, C] {
        let boot_number = cluster.get_host_status(node).boot_number;
        cluster.call_host(node, HostCall::DeclareCopyExact { boot_number }).unwrap();
    }
    let is_removed = |world: &World| members.iter().all(|it| world.get_progress(*it).is_none());
    cluster.run_until(from_millis(60_000), is_removed);
}
