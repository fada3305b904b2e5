//! The shortest schedules in which a weaker rule of snapshots returns wrong data. Each test's comment
//! names the weaker rule. See `journal/snapshot-protocol.md`.

use qvol_core::{CommandAction, CommandOutcome, HostCall, LIVE_CUT, Reply, Snapshot};

use super::*;

/// Keeps the configs of the controller on E from `receivers`.
fn drop_configs(cluster: &mut Cluster, receivers: &[NodeIndex]) -> RuleId {
    cluster.intercept(Action::Drop, &[E], receivers, match_request!(Configure(_)))
}

/// Stops the controller on E and its frontend, and lets the other hosts elect one without `absent`.
fn take_over_without(cluster: &mut Cluster, absent: NodeIndex) {
    let epoch = cluster.get_config(VOLUME).version.epoch;
    [E, F].into_iter().for_each(|node| cluster.crash(node));
    cluster.partition(&[absent], ANY);
    cluster.run_until(TIMEOUT, |world| world.get_config(VOLUME).version.epoch > epoch);
    cluster.run_for(from_millis(300));
}

fn wait_for_sequence(cluster: &mut Cluster, node: NodeIndex, sequence: u64) {
    let member = cluster.get_member(node);
    cluster.run_until(TIMEOUT, |world| {
        world.get_adopted_config(member).is_some_and(|it| it.snapshots.sequence >= sequence)
    });
    cluster.run_for(from_millis(5));
}

/// Writes X before and after a snapshot. The controller is on E, where no replica is.
fn write_around_snapshot(cluster: &mut Cluster) -> (ClientIndex, Snapshot, [Value; 2]) {
    let writer = cluster.attach_remote_writer();
    let old_value = cluster.write(writer, X);
    let snapshot = create_snapshot(cluster, "first");
    let new_value = cluster.write(writer, X);
    cluster.run_for(from_millis(500));
    (writer, snapshot, [old_value, new_value])
}

/// The commit index advances while the config with a new cut is uncommitted.
#[test]
fn commit_past_pending_cut() {
    run_scenario(|cluster| {
        let writer = cluster.attach_remote_writer();
        let value = cluster.write(writer, X);
        let acks = cluster.intercept(Action::Hold, ANY, &[E], match_reply!(Ack { .. }));
        let write = cluster.start_write(writer, X);
        cluster.run_for(from_millis(80));
        drop_configs(cluster, &[B, C]);
        start_command(cluster, build_create("first"));
        wait_for_sequence(cluster, A, 1);
        cluster.remove_rules(&[acks]);
        // An acknowledged write would let a successor without the config overwrite the snapshot's version.
        cluster.check_blocked(write, from_millis(200));
        take_over_without(cluster, C);
        let snapshot = get_last_snapshot(cluster);
        assert_eq!(read_snapshot(cluster, &snapshot, X), value);
    });
}

/// A replica takes a commit index without durably having the config that precedes it.
#[test]
fn volatile_config() {
    run_scenario(|cluster| {
        let writer = cluster.attach_remote_writer();
        let value = cluster.write(writer, X);
        cluster.wait_for_third_copies();
        let configs = drop_configs(cluster, &[C]);
        let snapshot = create_snapshot(cluster, "first");
        [X, Y].into_iter().for_each(|block| _ = cluster.write(writer, block));
        cluster.run_for(from_millis(1000));
        cluster.restart(C);
        assert!(inspect_version(cluster, C, X, LIVE_CUT).0 <= snapshot.cut);
        cluster.remove_rules(&[configs]);
        cluster.cut_power(A);
        assert_eq!(read_snapshot(cluster, &snapshot, X), value);
    });
}

/// As [`volatile_config`], for an entry that the replica got before the cut, and a lease after it.
#[test]
fn lease_overtakes_config() {
    run_scenario(|cluster| {
        let writer = cluster.attach_remote_writer();
        cluster.write(writer, X);
        let acks = cluster.intercept(Action::Hold, ANY, &[E], match_reply!(Ack { .. }));
        let write = cluster.start_write(writer, X);
        cluster.run_for(from_millis(80));
        drop_configs(cluster, &[C]);
        start_command(cluster, build_create("first"));
        wait_for_sequence(cluster, A, 1);
        cluster.remove_rules(&[acks]);
        cluster.finish_write(write);
        cluster.run_for(from_millis(1000));
        let cut = get_last_snapshot(cluster).cut;
        assert_eq!(inspect_version(cluster, C, X, LIVE_CUT).0, cut);
    });
}

/// A deletion removes the cut in its first config.
#[test]
fn one_step_delete() {
    run_scenario(|cluster| {
        let (_, snapshot, [value, _]) = write_around_snapshot(cluster);
        drop_configs(cluster, &[A, B]);
        start_command(cluster, CommandAction::DeleteSnapshot(snapshot.id));
        wait_for_sequence(cluster, C, 2);
        take_over_without(cluster, C);
        cluster.restore_all();
        cluster.wait_until_healthy(VOLUME);
        assert_eq!(inspect_version(cluster, C, X, snapshot.cut).0, snapshot.cut);
        assert_eq!(read_snapshot(cluster, &snapshot, X), value);
    });
}

/// A reply counts under any config of the read's epoch.
#[test]
fn read_checks_epoch_only() {
    run_scenario(|cluster| {
        let (_, snapshot, _) = write_around_snapshot(cluster);
        let reader = cluster.add_snapshot_client(F, VOLUME, &snapshot);
        cluster.read(reader, X);
        let queries = cluster.intercept(Action::Hold, &[E], ANY, match_request!(Query { .. }));
        let read = cluster.start_read(reader, X);
        cluster.wait_for_match(queries);
        delete_snapshot(cluster, &snapshot);
        cluster.remove_rules(&[queries]);
        assert_eq!(cluster.wait_for_outcome(read), Outcome::Failed(IoError::SnapshotDeleted));
    });
}

/// Starts a revert that only A gets.
fn revert_on_one_replica(cluster: &mut Cluster, snapshot: &Snapshot) {
    drop_configs(cluster, &[B, C]);
    let action = CommandAction::RevertToSnapshot {
        snapshot: snapshot.id,
        deletes_newer: false,
        ignores_absent_readers: true,
    };
    start_command(cluster, action);
    wait_for_sequence(cluster, A, 2);
}

/// The volume is read while a revert is uncommitted.
#[test]
fn read_during_revert() {
    run_scenario(|cluster| {
        let (writer, snapshot, [_, value]) = write_around_snapshot(cluster);
        detach_client(cluster, writer);
        let reader = cluster.connect(F);
        let is_read =
            |it: &Message| matches!(it, Message::ToController(_, FrontendMessage::Read { .. }));
        let reads = cluster.intercept(Action::Hold, &[F], ANY, is_read);
        let read = cluster.start_read(reader, X);
        cluster.wait_for_match(reads);
        cluster.set_paused(F, true);
        cluster.run_for(TIMEOUT * 3);
        revert_on_one_replica(cluster, &snapshot);
        cluster.intercept(Action::Drop, &[E], &[B, C], match_request!(Query { .. }));
        cluster.remove_rules(&[reads]);
        cluster.run_for(from_millis(200));
        let rules = cluster.partition(&[A, E], &[B, C, D, F]);
        cluster.set_paused(F, false);
        assert_eq!(cluster.finish_read(read), value);
        cluster.remove_rules(&rules);
    });
}

/// A resync skips the versions of a revert that is not released.
#[test]
fn resync_skips_unreleased_range() {
    run_scenario(|cluster| {
        let (writer, snapshot, [_, value]) = write_around_snapshot(cluster);
        detach_client(cluster, writer);
        let scans = cluster.intercept(Action::Hold, &[D], ANY, match_request!(Scan { .. }));
        cluster.start_move(C, D);
        cluster.wait_for_match(scans);
        cluster.intercept(Action::Drop, &[B, C], &[D], match_reply!(QueryResult { .. }));
        cluster.run_for(TIMEOUT);
        revert_on_one_replica(cluster, &snapshot);
        cluster.remove_rules(&[scans]);
        let learner = cluster.get_member(D);
        cluster.run_until(from_millis(500), |world| {
            world.get_progress(learner).unwrap().get_complete_index() > snapshot.cut
        });
        cluster.partition(&[D], &[B, C]);
        take_over_without(cluster, A);
        cluster.restore_all();
        cluster.wait_for_voters(&[A, B, D]);
        assert_eq!(inspect_version(cluster, D, X, LIVE_CUT).0, snapshot.cut + 1);
        assert_eq!(cluster.read_via(D, X), value);
    });
}

/// A chunk counts although its source or its target lacks a cut.
#[test]
fn chunk_checks_epoch_only() {
    run_scenario(|cluster| {
        let writer = cluster.attach_remote_writer();
        let scans = cluster.intercept(Action::Hold, &[C], ANY, match_request!(Scan { .. }));
        cluster.write_without(&[C], writer, X);
        cluster.wait_for_match(scans);
        drop_configs(cluster, &[C]);
        create_snapshot(cluster, "first");
        cluster.write(writer, X);
        cluster.run_for(from_millis(500));
        cluster.remove_rules(&[scans]);
        cluster.run_for(from_millis(500));
    });
}

/// A range is forgotten once the voters have purged it.
#[test]
fn forget_ignores_learners() {
    run_scenario(|cluster| {
        let (writer, snapshot, [value, _]) = write_around_snapshot(cluster);
        detach_client(cluster, writer);
        // The learner copies every version, and the controller never learns that it is complete.
        let is_complete = match_reply!(Report(report) if report.complete_index > 0);
        cluster.intercept(Action::Drop, &[D], ANY, is_complete);
        cluster.start_move(C, D);
        cluster.run_for(from_millis(1000));
        assert_eq!(inspect_version(cluster, D, X, LIVE_CUT).0, snapshot.cut + 1);
        cluster.partition(&[D], ANY);
        revert_volume(cluster, &snapshot);
        cluster.run_for(TIMEOUT);
        cluster.restore_all();
        cluster.wait_for_voters(&[A, B, D]);
        assert_eq!(inspect_version(cluster, D, X, LIVE_CUT).0, snapshot.cut);
        assert_eq!(cluster.read_via(D, X), value);
    });
}

/// Leaves C retained, with a version of X that a revert has undone and the members have purged.
fn retain_replica_with_forgotten_version(cluster: &mut Cluster) -> (Snapshot, Value) {
    let writer = cluster.attach_remote_writer();
    cluster.write(writer, Y);
    detach_client(cluster, writer);
    let (writer, snapshot, [value, _]) = write_around_snapshot(cluster);
    for _ in 0..qvol_storage::MIN_WAL_BYTES / qvol_core::BLOCK_BYTES {
        cluster.write(writer, Z);
    }
    detach_client(cluster, writer);
    cluster.run_for(from_millis(500));
    // Y stays corrupt on every replica, so C is not released.
    for node in [A, B, C] {
        let member = cluster.get_member(node);
        cluster.corrupt_block(member, Y);
    }
    cluster.start_move(C, D);
    cluster.run_until(TIMEOUT * 9, |world| !world.get_config(VOLUME).retained.is_empty());
    cluster.run_for(from_millis(2000));
    revert_volume(cluster, &snapshot);
    cluster.wait_until_purged(VOLUME);
    cluster.run_for(TIMEOUT);
    (snapshot, value)
}

/// The config forgets a range before a retained replica has learned of its retention.
#[test]
fn forget_range_of_absent_retained() {
    run_scenario(|cluster| {
        let (writer, snapshot, [value, _]) = write_around_snapshot(cluster);
        for _ in 0..qvol_storage::MIN_WAL_BYTES / qvol_core::BLOCK_BYTES {
            cluster.write(writer, Z);
        }
        detach_client(cluster, writer);
        cluster.run_for(from_millis(500));
        cluster.crash(C);
        for node in [A, B] {
            let member = cluster.get_member(node);
            cluster.corrupt_block_at(member, X, snapshot.cut);
        }
        cluster.start_move(C, D);
        cluster.run_until(TIMEOUT * 9, |world| !world.get_config(VOLUME).retained.is_empty());
        revert_volume(cluster, &snapshot);
        cluster.run_for(TIMEOUT);
        delete_snapshot(cluster, &snapshot);
        cluster.run_for(TIMEOUT);

        cluster.start_node(C);
        cluster.run_for(TIMEOUT);
        assert_eq!(cluster.read_via(A, X), value);
        cluster.run_until(TIMEOUT * 9, |world| {
            world.get_config(VOLUME).snapshots.dead_ranges.is_empty()
        });
    });
}

fn overwrite_lost_blocks(cluster: &mut Cluster) {
    let snapshots = Vec::from_iter(cluster.get_config(VOLUME).snapshots.list_snapshots().cloned());
    snapshots.iter().for_each(|snapshot| delete_snapshot(cluster, snapshot));
    let writer = cluster.connect(A);
    [X, Y].into_iter().for_each(|block| _ = cluster.write(writer, block));
}

/// A repair takes a higher version from a retained replica.
#[test]
fn repair_from_retained_any_version() {
    run_scenario(|cluster| {
        let (snapshot, value) = retain_replica_with_forgotten_version(cluster);
        // The retained replica has the cut, which then selects nothing for the volume.
        let writer = cluster.attach_remote_writer();
        cluster.write(writer, Z);
        cluster.run_for(from_millis(500));
        for node in [A, B, D] {
            let member = cluster.get_member(node);
            [X, Z].into_iter().for_each(|block| cluster.corrupt_block(member, block));
        }
        let read = cluster.submit(writer, Access::Read, 0..24);
        assert_eq!(cluster.wait_for_outcome(read), Outcome::Failed(IoError::Corrupt));
        cluster.write(writer, Z);
        assert_eq!(cluster.read(writer, X), value);
        detach_client(cluster, writer);
        assert_eq!(inspect_version(cluster, A, X, snapshot.cut), (snapshot.cut, false));
        overwrite_lost_blocks(cluster);
    });
}

/// A snapshot is read from a retained replica, as from a member.
#[test]
fn base_read_from_retained() {
    run_scenario(|cluster| {
        let (first, value) = retain_replica_with_forgotten_version(cluster);
        let writer = cluster.attach_remote_writer();
        cluster.write(writer, Z);
        let second = create_snapshot(cluster, "second");
        delete_snapshot(cluster, &first);
        cluster.run_for(from_millis(500));
        for node in [A, B, D] {
            let member = cluster.get_member(node);
            [X, Z]
                .into_iter()
                .for_each(|block| cluster.corrupt_block_at(member, block, second.cut));
        }
        let reader = cluster.add_snapshot_client(A, VOLUME, &second);
        let read = cluster.submit(reader, Access::Read, 0..24);
        assert_eq!(cluster.wait_for_outcome(read), Outcome::Failed(IoError::Corrupt));
        assert_eq!(cluster.read(reader, X), value);
        cluster.write(writer, Z);
        cluster.disconnect_client(reader);
        detach_client(cluster, writer);
        overwrite_lost_blocks(cluster);
    });
}

/// A replica answers for any snapshot that has the requested cut.
#[test]
fn base_read_by_cut() {
    run_scenario(|cluster| {
        let (writer, first, [value, _]) = write_around_snapshot(cluster);
        let second = create_snapshot(cluster, "second");
        detach_client(cluster, writer);
        cluster.run_for(from_millis(500));
        drop_configs(cluster, &[C]);
        revert_volume(cluster, &first);
        let third = create_snapshot(cluster, "third");
        assert_eq!(third.cut, second.cut);
        let reader = cluster.add_snapshot_client(F, VOLUME, &third);
        let queries = cluster.intercept(Action::Hold, &[E], &[A, B], match_request!(Query { .. }));
        let read = cluster.start_read(reader, X);
        cluster.check_blocked(read, from_millis(2000));
        cluster.remove_rules(&[queries]);
        assert_eq!(cluster.finish_read(read), value);
    });
}

/// A create that a takeover has dropped is repeated with another cut, under the same id.
#[test]
fn base_read_by_id() {
    run_scenario(|cluster| {
        let writer = cluster.attach_remote_writer();
        drop_configs(cluster, &[B, C]);
        let create = cluster.build_command(VOLUME, build_create("first"));
        cluster.start_call(E, create.clone());
        wait_for_sequence(cluster, A, 1);
        cluster.remove_client(writer);
        take_over_without(cluster, A);
        cluster.start_node(F);
        let writer = cluster.connect(B);
        cluster.write(writer, X);
        let token = cluster.start_call(B, create);
        assert_eq!(cluster.wait_for_call(token), Ok(Reply::Outcome(CommandOutcome::Failed)));
        cluster.restore_all();
        cluster.wait_until_healthy(VOLUME);
        let adopted = cluster.get_adopted_config(cluster.get_member(A)).unwrap();
        assert_eq!(adopted.snapshots.list_snapshots().count(), 0);
    });
}

/// A repair that was read before a revert is stored after its range is forgotten.
#[test]
fn repair_checks_epoch_only() {
    run_scenario(|cluster| {
        let (writer, snapshot, _) = write_around_snapshot(cluster);
        for _ in 0..qvol_storage::MIN_WAL_BYTES / qvol_core::BLOCK_BYTES {
            cluster.write(writer, Z);
        }
        detach_client(cluster, writer);
        cluster.run_for(from_millis(500));
        let repairs = cluster.intercept(Action::Hold, ANY, &[C], match_request!(Repair { .. }));
        let (member, id) = (cluster.get_member(C), cluster.get_volume(VOLUME).id);
        cluster.corrupt_block(member, X);
        cluster.call_host(C, HostCall::StartScrub(id)).unwrap();
        cluster.wait_for_match(repairs);
        revert_volume(cluster, &snapshot);
        cluster.wait_until_purged(VOLUME);
        cluster.run_for(from_millis(500));
        cluster.remove_rules(&[repairs]);
        cluster.run_for(from_millis(500));
        assert_eq!(inspect_version(cluster, C, X, LIVE_CUT), (snapshot.cut, false));
    });
}
