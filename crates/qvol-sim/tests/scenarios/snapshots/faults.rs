//! Snapshots during rebuilds, on damaged and full disks, and after a recovery.

use std::collections::VecDeque;

use qvol_core::{
    CommandAction, CommandOutcome, HostCall, MAX_SNAPSHOT_COUNT, RecoveryHints, ReplicaAction,
    ReplicaCommand, Reply, ResyncLimits, Settings, VolumeId,
};
use qvol_sim::SECTORS_PER_BLOCK;

use super::*;

const BLOCK_COUNT: u64 = 2048;

fn fill_volume(cluster: &mut Cluster, writer: ClientIndex, block_count: u64) {
    for first_block in (0..block_count).step_by(256) {
        let blocks = first_block..block_count.min(first_block + 256);
        let sectors = blocks.start * SECTORS_PER_BLOCK..blocks.end * SECTORS_PER_BLOCK;
        cluster.check_success(writer, Access::Write, sectors);
    }
}

fn check_cluster(cluster: &mut Cluster) {
    cluster.restore_all();
    cluster.check_replicas_are_identical(VOLUME);
    cluster.check_history();
}

#[test]
fn two_rebuilds_finish_under_a_snapshot_and_a_deletion_each_second() {
    for storage in STORAGE_KINDS {
        let rate = bytesize::ByteSize::mib(2);
        let resync = ResyncLimits { min_rate: rate, max_rate: rate, ..Settings::default().resync };
        let settings = Settings { resync, replace_delay: from_millis(2000), ..Settings::default() };
        let options = WorldOptions { settings, storage, ..build_options() };
        let cluster = &mut Cluster::new(options, BLOCK_COUNT * 4096);
        let writer = cluster.attach_writer(A);
        fill_volume(cluster, writer, BLOCK_COUNT);
        cluster.set_workload(
            writer,
            Some(Workload { hot_block_count: BLOCK_COUNT, ..Workload::default() }),
        );
        let (mut snapshots, mut snapshot_count) = (VecDeque::new(), 0);
        for lost_node in [B, C] {
            cluster.cut_power(lost_node);
            let deadline = cluster.get_time() + TIMEOUT * 3;
            while cluster.list_voters().contains(&lost_node) {
                assert!(cluster.get_time() < deadline, "the rebuild does not finish");
                snapshot_count += 1;
                snapshots.push_back(create_snapshot(cluster, &format!("s{snapshot_count}")));
                cluster.run_for(from_millis(500));
                if snapshots.len() > 4 {
                    delete_snapshot(cluster, &snapshots.remove(snapshot_count % 3).unwrap());
                }
                cluster.run_for(from_millis(500));
            }
        }
        assert!(snapshot_count > 10, "only {snapshot_count} snapshots overlapped the rebuilds");
        cluster.stop_workload(writer);
        cluster.check_no_request_failed();
        check_cluster(cluster);
    }
}

#[test]
fn the_scrub_repairs_a_damaged_middle_snapshot_and_a_revert_to_a_later_one_is_right() {
    run_scenario(|cluster| {
        let writer = cluster.attach_writer(A);
        let history = [("first", X), ("middle", X), ("last", Y)]
            .map(|(name, block)| (cluster.write(writer, block), create_snapshot(cluster, name)));
        let [_, (value, middle), (_, last)] = &history;
        for _ in 0..qvol_storage::MIN_WAL_BYTES / qvol_core::BLOCK_BYTES {
            cluster.write(writer, X);
        }
        detach_client(cluster, writer);
        cluster.run_for(from_millis(500));
        let (member, id) = (cluster.get_member(B), cluster.get_volume(VOLUME).id);
        cluster.corrupt_block_at(member, X, middle.cut);
        assert_eq!(inspect_version(cluster, B, X, middle.cut), (middle.cut, true));
        cluster.call_host(B, HostCall::StartScrub(id)).unwrap();
        cluster.run_for(from_millis(1000));
        assert_eq!(inspect_version(cluster, B, X, middle.cut), (middle.cut, false));
        revert_volume(cluster, last);
        assert_eq!(cluster.read_via(B, X), *value);
        assert_eq!(cluster.get_host_status(B).incidents, []);
    });
}

#[test]
fn a_host_is_replaced_and_a_large_snapshot_deleted_at_the_limit_on_nearly_full_disks() {
    for storage in STORAGE_KINDS {
        let settings = Settings { replace_delay: from_millis(2000), ..Settings::default() };
        let options = WorldOptions { settings, storage, ..build_options() };
        let cluster = &mut Cluster::new(options, BLOCK_COUNT * 4096);
        let writer = cluster.attach_writer(A);
        fill_volume(cluster, writer, BLOCK_COUNT);
        let large = create_snapshot(cluster, "large");
        fill_volume(cluster, writer, BLOCK_COUNT);
        for index in 1..MAX_SNAPSHOT_COUNT as u64 {
            create_snapshot(cluster, &format!("s{index}"));
            cluster.write(writer, index);
        }
        // The replica takes 95% of each of these, so they count as full. The engine's disk has no size.
        let capacity_bytes = (2 * BLOCK_COUNT + 32) * 4096 * 100 / 95;
        let is_full = storage == StorageKind::Engine;
        for node in [A, B] {
            cluster.set_disk_conditions(
                node,
                DiskConditions { capacity_bytes, is_full, ..Default::default() },
            );
        }
        cluster.cut_power(C);
        cluster.run_until(TIMEOUT, |world| !world.get_config(VOLUME).learners.is_empty());
        cluster.restart(B);
        cluster.run_until(TIMEOUT * 3, |world| {
            world.get_config(VOLUME).voters.iter().all(|voter| voter.node != world.get_node_id(C))
        });

        start_command(cluster, CommandAction::DeleteSnapshot(large.id));
        cluster.run_until(TIMEOUT, |world| world.get_config(VOLUME).snapshots.needs_release());
        cluster.cut_power(A);
        cluster.start_node(A);
        cluster.wait_until_purged(VOLUME);
        let members = [A, B].map(|node| cluster.get_member(node));
        cluster.run_until(TIMEOUT * 3, |world| {
            members
                .iter()
                .all(|it| world.get_allocated_bytes(*it) < Some(BLOCK_COUNT * 4096 * 5 / 4))
        });
        check_cluster(cluster);
    }
}

#[test]
fn full_disks_refuse_only_the_overwrites_that_a_snapshot_holds() {
    run_scenario(|cluster| {
        let writer = cluster.attach_writer(A);
        [X, Y].into_iter().for_each(|block| _ = cluster.write(writer, block));
        let snapshot = create_snapshot(cluster, "first");
        cluster.write(writer, Y);
        cluster.run_for(from_millis(500));
        for node in [A, B, C] {
            cluster
                .set_disk_conditions(node, DiskConditions { is_full: true, ..Default::default() });
        }
        cluster.run_for(from_millis(3000));
        let epoch_count = cluster.count_epochs(VOLUME);
        check_refusal(cluster, build_create("second"), "free disk space");
        let write = cluster.start_write(writer, X);
        assert_eq!(cluster.wait_for_outcome(write), Outcome::Failed(IoError::NoSpace));
        cluster.write(writer, Y);
        delete_snapshot(cluster, &snapshot);
        cluster.write(writer, X);
        assert_eq!(cluster.count_epochs(VOLUME), epoch_count);
    });
}

#[test]
fn full_disks_take_an_overwrite_that_got_its_index_before_the_cut() {
    run_scenario(|cluster| {
        let writer = cluster.attach_remote_writer();
        cluster.write(writer, X);
        cluster.run_for(from_millis(500));
        let entries = cluster.intercept(Action::Hold, ANY, ANY, match_request!(Append { .. }));
        let write = cluster.start_write(writer, X);
        cluster.wait_for_match(entries);
        create_snapshot(cluster, "first");
        for node in [A, B, C] {
            cluster
                .set_disk_conditions(node, DiskConditions { is_full: true, ..Default::default() });
        }
        cluster.run_for(from_millis(300));
        let epoch_count = cluster.count_epochs(VOLUME);
        cluster.remove_rules(&[entries]);
        cluster.finish_write(write);
        assert_eq!(cluster.count_epochs(VOLUME), epoch_count);
    });
}

#[test]
fn a_recovery_keeps_the_snapshots_and_marks_those_that_its_source_lacks() {
    for storage in STORAGE_KINDS {
        let cluster = &mut Cluster::new(WorldOptions { storage, ..build_options() }, 16 * 4096);
        let writer = cluster.attach_writer(A);
        let value = cluster.write(writer, X);
        let first = create_snapshot(cluster, "first");
        cluster.write(writer, X);
        detach_client(cluster, writer);
        revert_volume(cluster, &first);
        let writer = cluster.attach_writer(A);
        cluster.block_resync(&[C]);
        cluster.write_without(&[C], writer, Y);
        create_snapshot(cluster, "second");
        detach_client(cluster, writer);
        [A, B].into_iter().for_each(|node| cluster.cut_power(node));
        cluster.remove_all_rules();
        cluster.run_for(TIMEOUT);

        let expected = cluster.get_host_status(C).replicas[0].version;
        let action = ReplicaAction::recover_as(VolumeId(7));
        let call =
            HostCall::CommandReplica(ReplicaCommand { expected, action, is_cancelled: false });
        assert_eq!(cluster.call_host(C, call), Ok(Reply::Outcome(CommandOutcome::Done)));
        let recovered = cluster.find_volume(VolumeId(7)).unwrap();
        cluster.check_replicas_are_identical(recovered);
        let snapshots = cluster.get_config(recovered).snapshots.list_snapshots();
        let marks = Vec::from_iter(snapshots.map(|it| (it.name.as_str(), it.is_incomplete)));
        assert_eq!(marks, [("first", false), ("second", true)]);
        let reader = cluster.add_pinned_client(C, recovered);
        assert_eq!(cluster.read(reader, X), value);
        cluster.check_history();
    }
}

#[test]
fn a_recovery_applies_the_revert_of_its_source_only_if_that_was_committed() {
    for is_committed in [false, true] {
        let cluster = &mut Cluster::new(build_options(), 16 * 4096);
        let writer = cluster.attach_writer(A);
        let reverted_value = cluster.write(writer, X);
        let first = create_snapshot(cluster, "first");
        let value = cluster.write(writer, X);
        detach_client(cluster, writer);
        cluster.run_for(from_millis(1000));
        // A stores the revert, and fails before the release of its range.
        match is_committed {
            true => cluster.intercept(Action::Drop, &[B, C], &[A], match_reply!(Ack { .. })),
            false => cluster.intercept(Action::Drop, ANY, &[B, C], match_request!(Configure(_))),
        };
        start_command(cluster, build_revert(&first));
        cluster.run_for(from_millis(100));
        cluster.cut_power(A);
        cluster.remove_all_rules();
        cluster.run_for(TIMEOUT);
        let second = create_snapshot(cluster, "second");
        let writer = cluster.attach_writer(B);
        cluster.write(writer, Y);
        detach_client(cluster, writer);
        revert_volume(cluster, &second);
        let reader = cluster.add_client(D, VOLUME);
        let expected_value = if is_committed { reverted_value } else { value };
        assert_eq!(cluster.read(reader, X), expected_value);
        cluster.run_for(from_millis(1000));
        [B, C].into_iter().for_each(|node| cluster.cut_power(node));
        cluster.intercept(Action::Drop, &[D], &[A], match_request!(Configure(_)));
        cluster.start_node(A);
        cluster.run_for(TIMEOUT);

        let source = cluster.get_host_status(A).replicas.remove(0);
        assert!(source.config.unwrap().snapshots.needs_release());
        let expected = source.version;
        let config_host = Some(cluster.get_node_id(D));
        let hints = RecoveryHints { config_host, min_size_bytes: 0, allows_single_copy: false };
        let action = ReplicaAction::Recover { new_volume: VolumeId(7), hints };
        let call =
            HostCall::CommandReplica(ReplicaCommand { expected, action, is_cancelled: false });
        assert_eq!(cluster.call_host(A, call), Ok(Reply::Outcome(CommandOutcome::Done)));
        let recovered = cluster.find_volume(VolumeId(7)).unwrap();
        let reader = cluster.add_pinned_client(A, recovered);
        assert_eq!(cluster.read(reader, X), expected_value);
    }
}

#[test]
fn a_controller_in_a_frontend_takes_snapshots_that_are_read_across_its_restart() {
    run_scenario(|cluster| {
        cluster.set_preferred_controller(F, F);
        let writer = cluster.attach_writer(F);
        cluster.wait_for_controller(F);
        let expected = cluster.write(writer, X);
        let call = cluster.build_command(VOLUME, build_create("first"));
        let token = cluster.start_call(D, call);
        let outcome = cluster.wait_for_call(token);
        assert!(matches!(outcome, Ok(qvol_core::Reply::Outcome(CommandOutcome::Done))));
        let snapshot = get_last_snapshot(cluster);
        let readers = [D, F].map(|node| cluster.add_snapshot_client(node, VOLUME, &snapshot));
        for _ in 0..2 {
            cluster.write(writer, X);
            readers.iter().for_each(|reader| assert_eq!(cluster.read(*reader, X), expected));
            assert!(cluster.restart_in_place(F));
            cluster.wait_for_controller(F);
        }
    });
}

#[test]
fn recovered_entries_without_space_block_no_snapshot_and_no_handover() {
    run_scenario_with(crate::full_disks::build_engine_options(), |cluster| {
        let client = cluster.attach_writer(A);
        let [deleted, kept] = ["deleted", "kept"].map(|name| create_snapshot(cluster, name));
        let old_value = cluster.read(client, Y);
        let [_, new_value] = crate::full_disks::block_takeover(cluster, client);
        let reader = cluster.connect(D);
        let read = cluster.start_read(reader, Y);
        assert_eq!(read_snapshot(cluster, &kept, Y), old_value);
        delete_snapshot(cluster, &deleted);
        cluster.run_until(TIMEOUT, |world| !world.get_config(VOLUME).snapshots.needs_release());
        cluster.check_blocked(read, from_millis(1000));
        crate::writer_role::hand_over(cluster);
        cluster.restore_node(C);
        cluster.restart(C);
        assert_eq!(cluster.read_via(D, Y), new_value);
        assert_eq!(read_snapshot(cluster, &kept, Y), old_value);
    });
}
