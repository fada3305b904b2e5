//! What the snapshot commands do and refuse, without faults.

use qvol_core::{
    Call, CallError, ChangeExtent, CommandAction, CommandOutcome, MAX_SNAPSHOT_COUNT, Reply,
    Snapshot,
};

use super::*;
use crate::writer_role::{PLAIN_TCP, connect_as};

fn list_changes(
    cluster: &mut Cluster,
    base: &Snapshot,
    snapshot: &Snapshot,
) -> qvol_core::CallResult {
    let call = VolumeCall::ListChanges { snapshot: snapshot.id, base: base.id, offset: 0 };
    cluster.call_volume(D, VOLUME, call)
}

fn build_extent(block_count: u64, is_changed: bool, is_zero: bool) -> ChangeExtent {
    ChangeExtent { length: block_count * 4096, is_changed, is_zero }
}

#[test]
fn a_snapshot_keeps_its_content_and_size_through_writes_discards_and_a_resize() {
    run_scenario(|cluster| {
        let writer = cluster.attach_writer(A);
        let values = [X, Y].map(|block| cluster.write(writer, block));
        let snapshot = create_snapshot(cluster, "first");
        cluster.check_success(writer, Access::Write, 1..2);
        cluster.check_success(writer, Access::Zero, get_sectors(Y));
        cluster.write(writer, Z);
        cluster.call_volume(A, VOLUME, VolumeCall::Resize { size_bytes: 32 * 4096 }).unwrap();

        let reader = cluster.add_snapshot_client(F, VOLUME, &snapshot);
        assert_eq!([X, Y, Z].map(|block| cluster.read(reader, block)), [values[0], values[1], 0]);
        assert_eq!(cluster.get_size(reader), Some(16 * 4096));
        for (access, block, expected) in [
            (Access::Extents, Y, Outcome::Read(vec![None; 8])),
            (Access::Extents, Z, Outcome::Read(vec![Some(0); 8])),
            (Access::Read, 16, Outcome::Failed(IoError::OutOfRange)),
            (Access::Zero, X, Outcome::Failed(IoError::ReadOnly)),
        ] {
            let request = cluster.submit(reader, access, get_sectors(block));
            assert_eq!(cluster.wait_for_outcome(request), expected);
        }
        cluster.run_for(from_millis(5000));
        let usage = cluster.get_volume_status(A, VOLUME).unwrap().snapshot_usage;
        assert_eq!(
            Vec::from_iter(usage.iter().map(|it| (it.id, it.written_bytes))),
            [(snapshot.id, 3 * 4096)]
        );
    });
}

#[test]
fn a_reader_of_a_deleted_snapshot_never_gets_the_one_that_took_its_name() {
    run_scenario(|cluster| {
        let writer = cluster.attach_writer(A);
        let old = create_snapshot(cluster, "daily");
        let reader = cluster.add_snapshot_client(B, VOLUME, &old);
        cluster.read(reader, X);
        cluster.write(writer, X);
        check_refusal(cluster, build_create("daily"), "already");
        check_refusal(cluster, build_create("a/b"), "invalid name");
        delete_snapshot(cluster, &old);
        create_snapshot(cluster, "daily");
        check_refusal(cluster, CommandAction::DeleteSnapshot(old.id), "no snapshot");
        let read = cluster.start_read(reader, X);
        assert_eq!(cluster.wait_for_outcome(read), Outcome::Failed(IoError::SnapshotDeleted));
        let late_reader = cluster.add_snapshot_client(C, VOLUME, &old);
        cluster.run_for(from_millis(2000));
        assert!(!cluster.is_connected(late_reader));
    });
}

#[test]
fn a_snapshot_takes_under_50_ms_and_stalls_no_request_for_10_ms() {
    run_scenario(|cluster| {
        let writer = cluster.attach_writer(A);
        let first_request = cluster.list_requests().len();
        let workload = Workload { max_think_time: from_millis(1), ..Workload::default() };
        cluster.set_workload(writer, Some(workload));
        for index in 0..MAX_SNAPSHOT_COUNT {
            cluster.run_for(from_millis(20));
            let start_time = cluster.get_time();
            let snapshot = create_snapshot(cluster, &format!("s{index}"));
            assert!(cluster.get_time() - start_time < from_millis(50));
            if index + 1 == MAX_SNAPSHOT_COUNT {
                check_refusal(cluster, build_create("extra"), "limit");
                delete_snapshot(cluster, &snapshot);
                create_snapshot(cluster, "extra");
            }
        }
        cluster.stop_workload(writer);
        for request in &cluster.list_requests()[first_request..] {
            let duration = request.finished_at.unwrap() - request.submitted_at;
            assert!(duration < from_millis(10), "{request:?}");
        }
        cluster.check_no_request_failed();
    });
}

#[test]
fn a_revert_needs_an_unused_volume_and_consent_to_delete_newer_snapshots() {
    run_scenario(|cluster| {
        let writer = cluster.attach_writer(A);
        let value = cluster.write(writer, X);
        let first = create_snapshot(cluster, "first");
        [X, Y].into_iter().for_each(|block| _ = cluster.write(writer, block));
        create_snapshot(cluster, "second");
        cluster.call_volume(A, VOLUME, VolumeCall::Resize { size_bytes: 32 * 4096 }).unwrap();
        check_refusal(cluster, build_revert(&first), "attached");
        detach_client(cluster, writer);

        let reader = cluster.connect(F);
        cluster.cut_power(F);
        cluster.run_for(TIMEOUT * 3);
        check_refusal(cluster, build_revert(&first), "may return");
        cluster.remove_client(reader);
        let build_forced = |deletes_newer| CommandAction::RevertToSnapshot {
            snapshot: first.id,
            deletes_newer,
            ignores_absent_readers: true,
        };
        check_refusal(cluster, build_forced(false), "--delete-newer");
        assert_eq!(run_command(cluster, build_forced(true)), CommandOutcome::Done);
        assert_eq!(get_last_snapshot(cluster), first);
        assert_eq!(cluster.get_config(VOLUME).size_bytes, 32 * 4096);
        assert_eq!([X, Y].map(|block| cluster.read_via(B, block)), [value, 0]);
    });
}

#[test]
fn a_late_revert_or_create_does_nothing_and_a_repeated_create_is_done() {
    run_scenario(|cluster| {
        let create = cluster.build_command(VOLUME, build_create("first"));
        let send = |cluster: &mut Cluster, call: &Call| {
            let token = cluster.start_call(B, call.clone());
            cluster.wait_for_call(token)
        };
        assert_eq!(send(cluster, &create), Ok(Reply::Outcome(CommandOutcome::Done)));
        let snapshot = get_last_snapshot(cluster);
        let revert = cluster.build_command(VOLUME, build_revert(&snapshot));
        let writer = cluster.attach_writer(A);
        let value = cluster.write(writer, X);
        detach_client(cluster, writer);
        assert_eq!(send(cluster, &revert), Ok(Reply::Outcome(CommandOutcome::Failed)));
        create_snapshot(cluster, "second");
        assert_eq!(send(cluster, &create), Ok(Reply::Outcome(CommandOutcome::Done)));
        delete_snapshot(cluster, &snapshot);
        assert_eq!(send(cluster, &create), Ok(Reply::Outcome(CommandOutcome::Superseded)));
        assert_eq!(cluster.read_via(B, X), value);
    });
}

#[test]
fn a_delayed_write_of_an_earlier_connection_does_not_follow_a_revert() {
    run_scenario(|cluster| {
        let snapshot = create_snapshot(cluster, "empty");
        let tool = connect_as(cluster, F, PLAIN_TCP);
        cluster.set_paused(F, true);
        let connection = cluster.hold_connection(tool).unwrap();
        let write = cluster.start_write(tool, X);
        cluster.remove_client(tool);
        cluster.run_for(TIMEOUT * 3);
        let action = CommandAction::RevertToSnapshot {
            snapshot: snapshot.id,
            deletes_newer: false,
            ignores_absent_readers: true,
        };
        assert_eq!(run_command(cluster, action), CommandOutcome::Done);
        cluster.set_paused(F, false);
        cluster.release_connection(connection, TIMEOUT);
        cluster.run_for(TIMEOUT);
        assert!(!cluster.is_applied(write));
    });
}

#[test]
fn a_snapshot_and_its_changes_are_exact_although_no_replica_is_complete() {
    run_scenario(|cluster| {
        let writer = cluster.attach_remote_writer();
        let old_values = [X, Y, Z].map(|block| cluster.write(writer, block));
        let first = create_snapshot(cluster, "first");
        let resync = cluster.block_resync(&[A, B, C]);
        let values =
            [(A, X), (B, Y)].map(|(node, block)| cluster.write_without(&[node], writer, block));
        cluster.run_without(&[C], writer, Access::Zero, Z);
        let second = create_snapshot(cluster, "second");
        [X, Y, Z].into_iter().for_each(|block| _ = cluster.write(writer, block));
        cluster.cut_power(C);

        assert_eq!([X, Y, Z].map(|it| read_snapshot(cluster, &first, it)), old_values);
        assert_eq!(
            [X, Y, Z].map(|it| read_snapshot(cluster, &second, it)),
            [values[0], values[1], 0]
        );
        let unchanged = build_extent(13, false, false);
        let expected = vec![build_extent(3, true, false), unchanged];
        assert_eq!(list_changes(cluster, &first, &second), Ok(Reply::Changes(expected)));
        cluster.remove_rules(&[resync]);
        cluster.start_node(C);
        cluster.wait_until_healthy(VOLUME);
        let expected = vec![build_extent(2, true, false), build_extent(1, true, true), unchanged];
        assert_eq!(list_changes(cluster, &first, &second), Ok(Reply::Changes(expected)));
        assert!(matches!(list_changes(cluster, &second, &first), Err(CallError::Refused(_))));
        delete_snapshot(cluster, &first);
        assert_eq!(list_changes(cluster, &first, &second), Err(CallError::NotFound));
    });
}
