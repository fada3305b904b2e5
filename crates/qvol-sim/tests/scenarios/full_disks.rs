//! A full disk refuses only writes that need new space.

use qvol_core::{CommandAction, CommandOutcome};
use qvol_sim::SECTORS_PER_BLOCK;

use crate::{
    cluster::*,
    commands::{delete_volume, run_command},
};

fn fill_disks(cluster: &mut Cluster, nodes: &[NodeIndex]) {
    for &node in nodes {
        cluster.set_disk_conditions(node, DiskConditions { is_full: true, ..Default::default() });
    }
    cluster.run_for(from_millis(5000));
}

/// Fills the disk of `node`, and then the reserve for its map.
fn exhaust_reserve(cluster: &mut Cluster, node: NodeIndex) {
    fill_disks(cluster, &[node]);
    let conditions =
        DiskConditions { is_full: true, lacks_map_reserve: true, ..Default::default() };
    cluster.set_disk_conditions(node, conditions);
}

#[track_caller]
fn check_no_space(cluster: &mut Cluster, write: RequestIndex) {
    assert_eq!(cluster.wait_for_outcome(write), Outcome::Failed(IoError::NoSpace));
}

/// A write of Y fails, and does not block the overwrite of X behind it.
#[track_caller]
fn check_only_overwrite_succeeds(cluster: &mut Cluster, client: ClientIndex) {
    let write = cluster.start_write(client, Y);
    cluster.write(client, X);
    check_no_space(cluster, write);
}

#[test]
fn full_disks_take_whole_and_partial_overwrites() {
    run_scenario(|cluster| {
        let client = cluster.attach_writer(A);
        cluster.write(client, X);
        fill_disks(cluster, &[A, B, C]);
        cluster.check_success(client, Access::Write, 1..3);
        let write = cluster.submit(client, Access::Write, 0..2 * SECTORS_PER_BLOCK);
        check_no_space(cluster, write);
        let value = cluster.write(client, X);
        assert_eq!(cluster.read(client, X), value);
    });
}

#[test]
fn an_overwrite_fails_if_a_needed_full_member_lacks_the_block() {
    run_scenario(|cluster| {
        let client = cluster.attach_writer(A);
        cluster.write(client, X);
        cluster.block_resync(&[C]);
        fill_disks(cluster, &[C]);
        cluster.write(client, Y);
        cluster.cut_power(B);
        cluster.run_for(from_millis(5000));
        check_only_overwrite_succeeds(cluster, client);
    });
}

#[test]
fn full_disks_take_unaligned_discards_and_log_none_of_holes() {
    run_scenario(|cluster| {
        let client = cluster.attach_writer(A);
        cluster.write(client, X);
        cluster.write(client, Y);
        fill_disks(cluster, &[A, B, C]);
        cluster.check_success(client, Access::Zero, 3..get_sectors(Z).end - 3);
        cluster.check_success(client, Access::Read, 0..get_sectors(Z).end);
        cluster.run_for(from_millis(1000));
        let index = cluster.get_complete_index(A);
        cluster.check_success(
            client,
            Access::Zero,
            get_sectors(Z).start + 1..get_sectors(9).end - 1,
        );
        cluster.run_for(from_millis(1000));
        assert_eq!(cluster.get_complete_index(A), index);
    });
}

#[test]
fn a_discard_of_holes_on_full_disks_waits_for_a_quorum() {
    run_scenario(|cluster| {
        let client = cluster.attach_writer(A);
        fill_disks(cluster, &[A, B, C]);
        cluster.partition(&[A], ANY);
        let discard = cluster.submit(client, Access::Zero, get_sectors(X));
        cluster.check_blocked(discard, from_millis(2000));
    });
}

#[test]
fn a_discard_of_holes_waits_for_no_tick() {
    run_scenario(|cluster| {
        let client = cluster.attach_writer(A);
        fill_disks(cluster, &[C]);
        let start_time = cluster.get_time();
        (0..10).for_each(|_| _ = cluster.check_success(client, Access::Zero, get_sectors(X)));
        let elapsed = cluster.get_time() - start_time;
        assert!(elapsed < from_millis(100), "10 discards took {elapsed:?}");
    });
}

#[test]
fn new_data_fails_beside_a_full_and_a_hung_disk() {
    run_scenario(|cluster| {
        let client = cluster.attach_writer(A);
        cluster.write(client, X);
        fill_disks(cluster, &[C]);
        cluster.set_disk_stalled(B, true);
        cluster.write(client, X);
        check_only_overwrite_succeeds(cluster, client);
    });
}

#[test]
fn new_data_waits_for_a_majority_of_hung_disks_beside_a_full_one() {
    run_scenario(|cluster| {
        let client = cluster.attach_writer(A);
        cluster.write(client, X);
        fill_disks(cluster, &[C]);
        cluster.set_disk_stalled(A, true);
        cluster.set_disk_stalled(B, true);
        let overwrite = cluster.start_write(client, X);
        cluster.check_blocked(overwrite, from_millis(2000));
        let write = cluster.start_write(client, Y);
        cluster.check_blocked(write, from_millis(10_000));
        cluster.restore_all();
        cluster.finish_write(overwrite);
        cluster.finish_write(write);
    });
}

pub fn build_engine_options() -> WorldOptions {
    WorldOptions { storage: StorageKind::Engine, ..build_options() }
}

/// Only A and B have the acknowledged write of Y, and B does not know its commit. A then fails, and the
/// full C has no space for it. Returns the values of X and Y.
pub fn block_takeover(cluster: &mut Cluster, client: ClientIndex) -> [Value; 2] {
    let old_value = cluster.write(client, X);
    exhaust_reserve(cluster, C);
    cluster.intercept(Action::Drop, &[A], ANY, match_request!(Lease(_)));
    let new_value = cluster.write(client, Y);
    cluster.cut_power(A);
    cluster.run_for(from_millis(3000));
    [old_value, new_value]
}

#[test]
fn recovered_entries_without_space_block_only_the_reads_of_their_blocks() {
    run_scenario_with(build_engine_options(), |cluster| {
        let client = cluster.attach_writer(A);
        let [old_value, new_value] = block_takeover(cluster, client);
        let reader = cluster.connect(D);
        let read = cluster.start_read(reader, Y);
        // Outlasts two further takeovers.
        for _ in 0..25 {
            assert_eq!(cluster.read(reader, X), old_value);
            cluster.check_blocked(read, from_millis(1000));
        }
        cluster.restore_node(C);
        cluster.restart(C);
        assert_eq!(cluster.finish_read(read), new_value);
    });
}

#[test]
fn a_writer_reads_while_its_recovered_entry_has_no_space() {
    run_scenario_with(build_engine_options(), |cluster| {
        cluster.set_preferred_controller(F, A);
        let client = cluster.attach_writer(F);
        cluster.wait_for_controller(A);
        let [old_value, _] = block_takeover(cluster, client);
        let write = cluster.start_write(client, Z);
        cluster.check_blocked(write, from_millis(1000));
        assert_eq!(cluster.read(client, X), old_value);
        cluster.restore_all();
        cluster.finish_write(write);
        cluster.restart(C);
    });
}

#[test]
fn a_volume_is_deleted_while_its_recovered_entry_has_no_space() {
    let cluster = &mut Cluster::new(build_engine_options(), 16 * 4096);
    let client = cluster.attach_writer(A);
    block_takeover(cluster, client);
    assert_eq!(run_command(cluster, D, CommandAction::FenceWriter), CommandOutcome::Done);
    delete_volume(cluster, D);
    cluster.run_until(TIMEOUT, |world| world.list_replicas(VOLUME, C).is_empty());
}

/// B fails with a write of Y in flight, which the full C cannot store. It also lacks the acknowledged Z.
fn check_abort(fail_host: impl Fn(&mut Cluster), is_on_majority: bool) {
    for is_remote in [false, true] {
        run_scenario_with(build_engine_options(), |cluster| {
            let client =
                if is_remote { cluster.attach_remote_writer() } else { cluster.attach_writer(A) };
            cluster.write(client, X);
            cluster.run_for(from_millis(1000));
            exhaust_reserve(cluster, C);
            let old_value = cluster.write(client, Y);
            cluster.run_for(from_millis(1000));
            let acknowledged_value = cluster.write(client, Z);
            match is_on_majority {
                true => cluster.intercept(Action::Drop, &[B], ANY, match_reply!(Ack { .. })),
                false => cluster.intercept(Action::Drop, ANY, &[B], match_request!(Append { .. })),
            };
            let write = cluster.start_write(client, Y);
            cluster.check_blocked(write, from_millis(20));
            fail_host(cluster);
            cluster.run_for(from_millis(3000));
            assert_eq!(cluster.read_via(D, Y), old_value);
            assert_eq!(cluster.read_via(D, Z), acknowledged_value);
            cluster.check_success(client, Access::Zero, get_sectors(X));
            check_no_space(cluster, write);
            cluster.restore_all();
            cluster.restart(C);
            assert_eq!(cluster.read(client, Y), old_value);
        });
    }
}

#[test]
fn a_controller_aborts_the_entry_that_a_needed_member_cannot_store() {
    check_abort(|cluster| cluster.cut_power(B), false);
    check_abort(|cluster| cluster.crash(B), false);
}

#[test]
fn an_aborted_entry_stays_aborted_although_a_majority_has_it() {
    check_abort(|cluster| cluster.cut_power(B), true);
}

/// The full A accepts the overwrite of Y, and forms its quorum with B. The full C lacks the block.
#[test]
fn a_controller_aborts_the_entry_that_only_one_of_two_full_members_accepted() {
    run_scenario_with(build_engine_options(), |cluster| {
        let client = cluster.attach_writer(A);
        cluster.write(client, X);
        cluster.run_for(from_millis(1000));
        exhaust_reserve(cluster, C);
        let old_value = cluster.write(client, Y);
        cluster.run_for(from_millis(1000));
        fill_disks(cluster, &[A]);
        cluster.intercept(Action::Drop, ANY, &[B], match_request!(Append { .. }));
        let write = cluster.start_write(client, Y);
        cluster.check_blocked(write, from_millis(20));
        cluster.cut_power(B);
        cluster.run_for(from_millis(3000));
        assert_eq!(cluster.read_via(D, Y), old_value);
        check_no_space(cluster, write);
        cluster.restore_all();
        cluster.restart(C);
        assert_eq!(cluster.read(client, Y), old_value);
    });
}

/// A exits before its replica gets an entry of the successor, and the full C cannot store one.
#[test]
fn a_stopping_controller_beside_a_full_member_leaves_no_entry_to_recover() {
    run_scenario_with(build_engine_options(), |cluster| {
        cluster.set_preferred_controller(F, A);
        let client = cluster.attach_writer(F);
        cluster.wait_for_controller(A);
        exhaust_reserve(cluster, C);
        cluster.intercept(Action::Drop, &[B, C], &[A], match_request!(Append { .. }));
        let value = cluster.write(client, Y);
        let write = cluster.start_write(client, Z);
        cluster.shut_down(A);
        cluster.run_for(from_millis(3000));
        assert_eq!(cluster.read_via(D, Y), value);
        cluster.read_via(D, Z);
        cluster.wait_for_outcome(write);
        cluster.restore_all();
        cluster.restart(C);
    });
}

#[test]
fn a_short_shortage_fails_no_write() {
    run_scenario(|cluster| {
        let client = cluster.attach_writer(A);
        fill_disks(cluster, &[A, B, C]);
        let write = cluster.start_write(client, X);
        cluster.check_blocked(write, from_millis(2000));
        cluster.restore_all();
        cluster.finish_write(write);
    });
}

#[test]
fn a_volume_moves_off_full_disks() {
    run_scenario(|cluster| {
        let client = cluster.attach_writer(A);
        cluster.write(client, X);
        fill_disks(cluster, &[A, B, C]);
        cluster.start_move(C, D);
        cluster.wait_for_voters(&[A, B, D]);
        cluster.start_move(B, E);
        cluster.wait_for_voters(&[A, D, E]);
        cluster.write(client, Y);
    });
}

#[test]
fn a_full_member_gets_the_discards_that_it_missed() {
    run_scenario(|cluster| {
        let client = cluster.attach_writer(A);
        cluster.write(client, X);
        fill_disks(cluster, &[C]);
        cluster.run_without(&[C], client, Access::Zero, X);
        cluster.run_for(TIMEOUT);
        assert!(!cluster.is_stale(C));
    });
}

#[test]
fn a_full_member_fetches_no_more_data_in_a_pass_that_has_found_no_space() {
    const SIZE_BYTES: u64 = 32 << 20;
    let cluster = &mut Cluster::new(build_engine_options(), SIZE_BYTES);
    let client = cluster.attach_writer(A);
    fill_disks(cluster, &[C]);
    let scans = cluster.block_resync(&[C]);
    crate::rebuilds::fill_volume(cluster, client, SIZE_BYTES);
    cluster.remove_rules(&[scans]);
    cluster.run_for(from_millis(15_000));
    let received_bytes = cluster.get_counters(C).resync_bytes_received;
    assert!((1..SIZE_BYTES / 2).contains(&received_bytes), "C has received {received_bytes} bytes");
    cluster.restore_node(C);
    cluster.wait_until_healthy(VOLUME);
    cluster.check_replicas_are_identical(VOLUME);
}

/// C has no reserve, and misses a write of `block`. B then fails. Returns the writer and the value.
fn require_member_without_block(cluster: &mut Cluster, block: u64) -> (ClientIndex, Value) {
    let client = cluster.attach_writer(A);
    cluster.write(client, X);
    cluster.run_for(from_millis(5000));
    exhaust_reserve(cluster, C);
    let value = cluster.write(client, block);
    cluster.cut_power(B);
    cluster.run_for(from_millis(5000));
    (client, value)
}

#[test]
fn a_discard_of_missed_data_fails_if_a_needed_member_has_no_reserve() {
    let cluster = &mut Cluster::new(build_engine_options(), 2 << 20);
    let missed_block = 300;
    let (client, value) = require_member_without_block(cluster, missed_block);
    let discard = cluster.submit(client, Access::Zero, get_sectors(missed_block));
    cluster.check_success(client, Access::Zero, get_sectors(X));
    check_no_space(cluster, discard);
    assert_eq!(cluster.read(client, missed_block), value);
    cluster.restore_node(B);
    cluster.run_for(from_millis(5000));
    cluster.check_success(client, Access::Zero, get_sectors(missed_block));
}

#[test]
fn a_discard_of_whole_extents_fails_too_if_a_needed_member_has_no_reserve() {
    let cluster = &mut Cluster::new(build_engine_options(), 128 << 20);
    let (client, _) = require_member_without_block(cluster, (64 << 20) / 4096);
    let discard = cluster.submit(client, Access::Zero, (64 << 20) / 512..(128 << 20) / 512);
    check_no_space(cluster, discard);
    cluster.check_success(client, Access::Zero, get_sectors(X));
}

#[test]
fn a_large_discard_of_holes_is_logged_only_for_a_stale_full_member() {
    let cluster = &mut Cluster::new(build_engine_options(), 129 << 20);
    let client = cluster.attach_writer(A);
    fill_disks(cluster, &[C]);
    for expected_entry_count in [0, 1] {
        let index = cluster.get_complete_index(A);
        cluster.check_success(client, Access::Zero, (63 << 20) / 512..(129 << 20) / 512);
        cluster.run_for(from_millis(1000));
        assert_eq!(cluster.get_complete_index(A) - index, expected_entry_count);
        cluster.write(client, X);
        cluster.run_for(from_millis(1000));
    }
}

/// The ends of the discard are inside table pages 0 and 2.
#[test]
fn a_discard_on_full_disks_zeroes_exactly_its_blocks_whichever_ends_are_holes() {
    for written_blocks in [&[100][..], &[255], &[256, 511], &[512], &[699], &[100, 300, 699]] {
        let mut cluster = Cluster::new(build_options(), 1024 * 4096);
        let client = cluster.attach_writer(A);
        let zeroes = cluster.read(client, 0);
        let values = [99, 700].map(|block| cluster.write(client, block));
        written_blocks.iter().for_each(|block| _ = cluster.write(client, *block));
        fill_disks(&mut cluster, &[A, B, C]);
        cluster.check_success(client, Access::Zero, get_sectors(100).start..get_sectors(700).start);
        assert_eq!([99, 700].map(|block| cluster.read(client, block)), values);
        for block in written_blocks {
            assert_eq!(cluster.read(client, *block), zeroes, "block {block}");
        }
    }
}
