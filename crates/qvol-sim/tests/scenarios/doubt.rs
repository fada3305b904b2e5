//! A replica that may have lost acknowledged state counts for nothing, however late the others are.

use std::cell::Cell;

use qvol_core::{
    CommandOutcome, HostCall, ReplicaAction, ReplicaCommand, ReplicaCondition, Reply, VolumeId,
    VolumeState,
};
use qvol_sim::Damage;

use crate::cluster::*;

/// Rolls `nodes` back to before a write, which their witnesses then show. Returns that write.
fn put_in_doubt(cluster: &mut Cluster, client: ClientIndex, nodes: &[NodeIndex]) -> Value {
    let snapshots = Vec::from_iter(nodes.iter().map(|node| cluster.take_snapshot(*node).unwrap()));
    let value = cluster.write(client, X);
    cluster.run_for(from_millis(2500));
    snapshots.into_iter().for_each(|snapshot| cluster.restore_snapshot(snapshot));
    nodes.iter().for_each(|node| cluster.start_node(*node));
    value
}

#[test]
fn a_replica_in_doubt_answers_nothing_else_even_after_restarts_without_witnesses() {
    run_scenario(|cluster| {
        let client = cluster.attach_writer(A);
        let replica = cluster.get_member(C).replica;
        // So that it stays a member.
        cluster.intercept(Action::Drop, ANY, ANY, |message| {
            matches!(message, Message::ReplicaAllocated { .. })
        });
        let value = put_in_doubt(cluster, client, &[C]);
        let replies = cluster.intercept(Action::Watch, &[C], ANY, move |message| {
            matches!(message, Message::FromReplica(address, _) if address.replica == replica)
        });
        cluster.run_for(from_millis(2000));

        cluster.cut_power(A);
        cluster.cut_power(C);
        cluster.start_node(C);
        let reader = cluster.add_client(B, VOLUME);
        let read = cluster.start_read(reader, X);
        cluster.check_blocked(read, TIMEOUT * 3);
        cluster.start_node(A);
        assert_eq!(cluster.finish_read(read), value);
        cluster.write(client, Y);

        let replies = cluster.get_matches(replies);
        assert!(replies.len() > 10);
        assert!(replies.iter().all(|reply| match_reply!(Lost)(&reply.message)));
    });
}

#[test]
fn a_volume_with_two_replicas_in_doubt_waits_and_keeps_them() {
    let mut cluster = Cluster::new(build_options(), 16 * 4096);
    let client = cluster.attach_writer(A);
    let voters = cluster.get_config(VOLUME).voters.clone();
    put_in_doubt(&mut cluster, client, &[B, C]);
    let requests = [cluster.start_read(client, X), cluster.start_write(client, Y)];
    requests.into_iter().for_each(|request| cluster.check_blocked(request, TIMEOUT * 6));
    assert_eq!(cluster.get_config(VOLUME).voters, voters);
    assert_eq!([A, B, C].map(|node| cluster.get_member(node)), voters[..]);
}

#[test]
fn a_power_loss_of_every_host_causes_no_doubt_while_one_stays_off() {
    for absent in [A, B, C] {
        run_scenario(|cluster| {
            let client = cluster.attach_writer(F);
            let workload = Workload { max_think_time: from_millis(1), ..Workload::default() };
            cluster.set_workload(client, Some(workload));
            for _ in 0..3 {
                cluster.run_for(from_millis(50));
                cluster.list_hosts().for_each(|host| cluster.cut_power(host));
                let present = cluster.list_hosts().filter(|host| *host != absent);
                present.for_each(|host| cluster.start_node(host));
                assert!(cluster.time_write(client, 10) < from_millis(5000));
            }
            cluster.stop_workload(client);
            cluster.start_node(absent);
            assert!(
                [A, B, C].into_iter().all(|node| cluster.get_counters(node).replicas_lost == 0)
            );
        });
    }
}

#[test]
fn an_unreadable_tail_entry_is_restored_without_a_read() {
    for is_commit_known in [false, true] {
        let options = WorldOptions { storage: StorageKind::Engine, ..build_options() };
        let mut cluster = Cluster::new(options, 64 * 4096);
        let client = cluster.attach_remote_writer();
        cluster.run_for(from_millis(4000));
        // Only A and C get the write, which is large enough to bypass the WAL.
        cluster.intercept(Action::Drop, ANY, &[B], match_request!(Append { .. }));
        cluster.check_success(client, Access::Write, 0..get_sectors(63).end);
        let member = cluster.get_member(C);
        cluster.corrupt_block(member, X);
        cluster.crash(C);
        cluster.run_for(from_millis(if is_commit_known { 500 } else { 0 }));
        cluster.cut_power(E);
        cluster.cut_power(B);
        cluster.start_node(C);
        assert!(!cluster.get_tail(member)[0].operation.is_well_formed());

        cluster.run_for(TIMEOUT);
        let [expected, actual] =
            [cluster.get_member(A), member].map(|one| cluster.inspect_blocks(one, 64));
        assert!(expected == actual, "{:?}", actual[X as usize]);
        // The entry is stored again before it is acknowledged again.
        assert_eq!(cluster.get_counters(C).entries_stored, u64::from(!is_commit_known));
    }
}

/// Returns whether the read has waited for `holder`.
fn check_read_after_wal_damage(
    cluster: &mut Cluster,
    damaged: NodeIndex,
    holder: NodeIndex,
    defect_count: usize,
) -> bool {
    let client = cluster.attach_writer(F);
    cluster.run_for(from_millis(1100));
    let appends = cluster.intercept(Action::Drop, ANY, &[C], match_request!(Append { .. }));
    let value = cluster.write(client, X);
    [A, B].into_iter().for_each(|node| cluster.cut_power(node));
    (0..defect_count).for_each(|_| _ = cluster.damage_directory(damaged, Damage::WalRot));
    cluster.rewind_markers(damaged);
    cluster.remove_rules(&[appends]);
    cluster.start_node(damaged);

    let read = cluster.start_read(client, X);
    cluster.run_for(TIMEOUT);
    let is_blocked = cluster.get_request(read).outcome.is_none();
    cluster.start_node(holder);
    assert_eq!(cluster.finish_read(read), value);
    scrub_if_corrupt(cluster, damaged);
    is_blocked
}

#[test]
fn a_write_survives_wal_damage_however_late_its_other_holder_is() {
    let blocked_count = Cell::new(0);
    // A is the controller, whose own writes have no witness.
    for (damaged, holder, defect_count) in [(A, B, 1), (B, A, 1), (A, B, 7), (B, A, 7)] {
        run_scenario(|cluster| {
            let is_blocked = check_read_after_wal_damage(cluster, damaged, holder, defect_count);
            blocked_count.set(blocked_count.get() + u32::from(is_blocked));
        });
    }
    // Half of the 64 runs are on the model, where all damage counts. On the engine, one defect often
    // hits only padding or data, which causes no doubt.
    assert!(blocked_count.get() > 32 + 8, "{blocked_count:?}");
}

/// The 4 seeds of the scenario above draw too few single defects to lose a batch on the engine.
#[test]
fn a_write_survives_one_defect_in_the_engines_wal() {
    let mut blocked_count = 0;
    for seed in 0..64 {
        let options = WorldOptions { seed, storage: StorageKind::Engine, ..build_options() };
        let cluster = &mut Cluster::new(options, 16 * 4096);
        let (damaged, holder) = if seed % 2 == 0 { (A, B) } else { (B, A) };
        blocked_count += u32::from(check_read_after_wal_damage(cluster, damaged, holder, 1));
    }
    assert!(blocked_count > 8, "{blocked_count}");
}

/// No client reads `SCRATCH_BLOCK`, so damage to its data on `node` lasts until a scrub. That would
/// also repair any other difference between the voters, so there must be none.
fn scrub_if_corrupt(cluster: &mut Cluster, node: NodeIndex) {
    cluster.wait_until_healthy(VOLUME);
    let (config, id) = (cluster.get_config(VOLUME).clone(), cluster.get_node_id(node));
    let Some(damaged) = config.voters.iter().find(|voter| voter.node == id) else { return };
    if !cluster.inspect_blocks(*damaged, 16)[SCRATCH_BLOCK as usize].is_corrupt() {
        return;
    }
    // Each voter learns the commit index.
    cluster.run_for(from_millis(1000));
    let actual = cluster.inspect_blocks(*damaged, 16);
    for voter in config.voters.iter().filter(|voter| *voter != damaged) {
        for (actual, expected) in actual.iter().zip(cluster.inspect_blocks(*voter, 16)) {
            assert!(!expected.is_corrupt(), "{voter:?} has {expected:?}");
            match actual.first_block == SCRATCH_BLOCK && actual.is_corrupt() {
                true => assert_eq!(actual.version, expected.version),
                false => assert_eq!(*actual, expected),
            }
        }
    }
    cluster.call_host(node, HostCall::StartScrub(config.volume)).unwrap();
    cluster.run_for(TIMEOUT);
}

/// Recovers the volume from C, whose table or map is damaged. Returns that replica.
fn recover_from_damaged_table(cluster: &mut Cluster) -> Member {
    let client = cluster.attach_writer(A);
    cluster.write(client, X);
    for _ in 0..qvol_storage::MIN_WAL_BYTES / qvol_core::BLOCK_BYTES {
        cluster.write(client, Y);
    }
    cluster.run_for(TIMEOUT);
    let source = cluster.get_member(C);
    [A, B].into_iter().for_each(|node| cluster.cut_power(node));
    (0..100).for_each(|_| _ = cluster.damage_directory(C, Damage::TableRot));
    cluster.start_node(C);
    let volume = cluster.get_config(VOLUME).volume;
    _ = cluster.call_host(C, HostCall::StartScrub(volume));
    cluster.run_for(TIMEOUT);

    let expected = cluster.get_host_status(C).replicas[0].version;
    let action = ReplicaAction::recover_as(VolumeId(7));
    let command = ReplicaCommand { expected, action, is_cancelled: false };
    let outcome = cluster.call_host(C, HostCall::CommandReplica(command));
    assert_eq!(outcome, Ok(Reply::Outcome(CommandOutcome::Done)));
    source
}

#[test]
fn a_large_volume_is_writable_after_a_recovery_from_a_copy_that_lost_its_map() {
    let options = WorldOptions { storage: StorageKind::Engine, ..build_options() };
    let mut cluster = Cluster::new(options, 1 << 40);
    cluster.link_conditions.latency = [from_millis(2); 3];
    // These give the map a root that covers the whole volume.
    let client = cluster.attach_writer(A);
    (0..1 << 28).step_by(1 << 18).for_each(|block| _ = cluster.write(client, block));
    cluster.remove_client(client);
    let source = recover_from_damaged_table(&mut cluster);
    assert!(cluster.inspect_blocks(source, 512)[511].is_corrupt());
    let volume = cluster.find_volume(VolumeId(7)).unwrap();
    let client = cluster.add_pinned_client(C, volume);
    let write = cluster.start_write(client, X);
    cluster.run_for(TIMEOUT);
    assert!(cluster.is_connected(client));
    assert!(cluster.get_request(write).outcome.is_some(), "the recovered volume is not writable");
    cluster.finish_write(write);
}

#[test]
fn a_recovery_leaves_no_corrupt_block_past_the_end_of_the_volume() {
    let options = WorldOptions { storage: StorageKind::Engine, ..build_options() };
    let mut cluster = Cluster::new(options, 16 * 4096);
    let source = recover_from_damaged_table(&mut cluster);
    let blocks = cluster.inspect_blocks(source, 512);
    assert!(blocks[X as usize].is_corrupt());
    assert_eq!(blocks[16..].iter().find(|block| block.is_corrupt()), None);
    // A table page past the end could be damaged in turn.
    assert_eq!(blocks[256..].iter().find(|block| block.version != 0), None);
}

#[test]
fn a_replacement_finishes_while_one_complete_source_answers_only_the_controller() {
    for silent in [A, B] {
        run_scenario(|cluster| {
            let client = cluster.attach_writer(A);
            let outgoing = cluster.get_member(C);
            cluster.intercept(Action::Drop, ANY, &[silent], match_request!(Scan { .. }));
            put_in_doubt(cluster, client, &[C]);
            cluster
                .run_until(TIMEOUT, |world| !world.get_config(VOLUME).has_member(outgoing.replica));
        });
    }
}

#[test]
fn a_copy_that_was_declared_exact_keeps_its_vote_through_a_power_loss() {
    run_scenario(|cluster| {
        let client = cluster.attach_writer(D);
        let value = cluster.write(client, X);
        cluster.run_for(from_millis(500));
        cluster.cut_power(A);
        [B, C].into_iter().for_each(|node| cluster.copy_directory(node));
        [B, C].into_iter().for_each(|node| cluster.start_node(node));
        cluster.run_for(from_millis(500));
        for node in [B, C] {
            let status = cluster.get_host_status(node);
            assert_eq!(status.replicas[0].condition, ReplicaCondition::Copied);
            let call = HostCall::DeclareCopyExact { boot_number: status.boot_number };
            assert_eq!(cluster.call_host(node, call), Ok(Reply::Done));
            cluster.cut_power(node);
        }
        [B, C].into_iter().for_each(|node| cluster.start_node(node));
        assert_eq!(cluster.read_via(B, X), value);
    });
}

#[test]
fn a_voter_that_was_rolled_back_to_pending_has_no_vote() {
    run_scenario(|cluster| {
        let mut snapshot = None;
        let take_snapshot = |world: &mut World| snapshot = world.take_snapshot(C);
        let volume =
            cluster.create_volumes_with_fault(16 * 4096, &[vec![A, B, C]], take_snapshot)[0];
        let client = cluster.add_client(D, volume);
        cluster.write(client, Y);
        cluster.run_for(from_millis(2500));
        cluster.block_resync(&[B]);
        let value = cluster.write_without(&[B], client, X);
        cluster.run_for(from_millis(2500));
        cluster.cut_power(A);
        cluster.restore_data_disk(snapshot.unwrap());
        cluster.run_for(TIMEOUT);
        cluster.start_node(C);
        let read = cluster.start_read(client, X);
        cluster.check_blocked(read, TIMEOUT);
        cluster.start_node(A);
        assert_eq!(cluster.finish_read(read), value);
    });
}

#[test]
fn a_running_controller_readmits_a_copy_that_was_declared_exact() {
    run_scenario(|cluster| {
        let client = cluster.attach_writer(A);
        // So that it stays a member.
        cluster.intercept(Action::Drop, ANY, ANY, |message| {
            matches!(message, Message::ReplicaAllocated { .. })
        });
        cluster.copy_directory(C);
        cluster.start_node(C);
        cluster.run_for(TIMEOUT);
        cluster.write(client, X);
        let (status, epoch_count) = (cluster.get_host_status(C), cluster.count_epochs(VOLUME));
        assert!(status.replicas.iter().any(|it| it.condition == ReplicaCondition::Copied));
        let call = HostCall::DeclareCopyExact { boot_number: status.boot_number };
        assert_eq!(cluster.call_host(C, call), Ok(Reply::Done));
        cluster.run_for(TIMEOUT);
        assert_eq!(cluster.get_volume_status(A, VOLUME).unwrap().state, VolumeState::Healthy);
        // The first election may end before the copy has shown its raised promise.
        assert!((1..=2).contains(&(cluster.count_epochs(VOLUME) - epoch_count)));
    });
}
