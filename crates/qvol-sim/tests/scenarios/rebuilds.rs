//! A volume regains three replicas, however often its controller moves and however busy its guest is.

use std::time::Duration;

use qvol_core::{ResyncLimits, Settings};

use crate::{cluster::*, guests::Guest};

const MIB: u64 = 1 << 20;
const SECOND: Duration = Duration::from_secs(1);
const REPLACE_DELAY: Duration = Duration::from_secs(20);

/// The blocks differ, since the model disk stores a run of equal ones as one.
pub fn fill_volume(cluster: &mut Cluster, client: ClientIndex, size_bytes: u64) {
    for start in (0..size_bytes / 512).step_by(512) {
        let request = cluster.submit(client, Access::Write, start..start + 512);
        cluster.finish_write(request);
    }
}

/// Returns a cluster of four hosts, whose volume has `size_bytes` of data.
fn start_cluster(size_bytes: u64, resync_rate: u64) -> Cluster {
    let mut resync = ResyncLimits::default();
    (resync.min_rate.0, resync.max_rate.0) = (resync_rate, resync_rate);
    let settings = Settings { replace_delay: REPLACE_DELAY, resync, ..Settings::default() };
    let options = WorldOptions { settings, host_count: 4, ..build_options() };
    let mut cluster = Cluster::new(options, size_bytes);
    let client = cluster.attach_writer(A);
    fill_volume(&mut cluster, client, size_bytes);
    cluster.disconnect_client(client);
    cluster.wait_until_healthy(VOLUME);
    cluster.run_for(SECOND);
    cluster
}

/// Moves the controller between A and B for `duration`, once in each `interval`.
fn run_alternating_jobs(cluster: &mut Cluster, interval: Duration, duration: Duration) {
    let end_time = cluster.get_time() + duration;
    while cluster.get_time() < end_time {
        let node = if cluster.get_controller(VOLUME) == A { B } else { A };
        let client = cluster.connect(node);
        cluster.write(client, Y);
        cluster.run_until(TIMEOUT * 2, |world| world.get_controller(VOLUME) == node);
        cluster.disconnect_client(client);
        cluster.run_for(interval);
    }
}

fn count_replacements(cluster: &mut Cluster) -> u64 {
    [A, B].into_iter().map(|node| cluster.get_counters(node).replacements_started).sum()
}

fn wait_for_learner(cluster: &mut Cluster) {
    cluster.run_until(REPLACE_DELAY * 2, |world| !world.get_config(VOLUME).learners.is_empty());
}

#[test]
fn an_absence_and_its_reported_age_outlive_the_controller() {
    for interval in [from_millis(600), SECOND * 5] {
        let mut cluster = start_cluster(MIB, 16 * MIB);
        run_alternating_jobs(&mut cluster, interval, REPLACE_DELAY * 2);
        cluster.cut_power(C);
        run_alternating_jobs(&mut cluster, interval, SECOND * 15);
        assert_eq!(count_replacements(&mut cluster), 0);
        let age = cluster.get_volume_status(A, VOLUME).unwrap().state_age;
        assert!(age > SECOND * 8, "{age:?}");
        run_alternating_jobs(&mut cluster, interval, SECOND * 20);
        assert_eq!(cluster.list_voters(), [A, B, D]);
    }
}

/// Leaves C with a resync of 32 s, after an outage of 15 s.
fn start_long_resync() -> Cluster {
    let mut cluster = start_cluster(8 * MIB, MIB / 4);
    let client = cluster.attach_writer(A);
    cluster.crash(C);
    fill_volume(&mut cluster, client, 8 * MIB);
    cluster.run_for(SECOND * 15);
    cluster.start_node(C);
    cluster
}

#[test]
fn a_member_that_fails_again_during_its_resync_is_replaced() {
    let mut cluster = start_long_resync();
    cluster.run_for(SECOND * 13);
    assert!(cluster.is_stale(C));
    let age = cluster.get_volume_status(A, VOLUME).unwrap().state_age;
    assert!(age > SECOND * 26, "{age:?}");
    cluster.crash(C);
    cluster.run_for(SECOND * 2);
    assert_eq!(count_replacements(&mut cluster), 1);
    cluster.run_until(SECOND * 60, |world| world.get_config(VOLUME).learners.is_empty());
    cluster.wait_for_voters(&[A, B, D]);
}

#[test]
fn an_uninterrupted_resync_may_outlast_replace_delay_and_ends_the_absence() {
    let mut cluster = start_long_resync();
    cluster.run_for(REPLACE_DELAY);
    assert!(cluster.is_stale(C));
    cluster.run_for(SECOND * 30);
    assert!(!cluster.is_stale(C));
    cluster.crash(C);
    cluster.run_for(SECOND * 15);
    assert_eq!(count_replacements(&mut cluster), 0);
}

#[test]
fn an_absence_outlives_restarts_of_the_other_members_in_turn() {
    let mut cluster = start_cluster(MIB, 16 * MIB);
    cluster.cut_power(C);
    for node in [A, B].repeat(3) {
        cluster.run_for(SECOND * 8);
        cluster.restart(node);
    }
    assert_eq!(cluster.list_voters(), [A, B, D]);
}

#[test]
fn a_learners_wait_for_a_repair_outlives_the_controller() {
    let mut cluster = start_cluster(MIB, 16 * MIB);
    cluster.cut_power(C);
    for node in [A, B] {
        let member = cluster.get_member(node);
        cluster.corrupt_block(member, X);
    }
    cluster.start_move(C, D);
    run_alternating_jobs(&mut cluster, SECOND * 10, SECOND * 80);
    assert_eq!(cluster.list_voters(), [A, B, D]);
}

#[test]
fn a_learner_that_is_often_absent_is_kept_while_its_copy_advances() {
    let mut cluster = start_cluster(8 * MIB, MIB / 4);
    cluster.cut_power(C);
    cluster.start_move(C, D);
    for _ in 0..10 {
        for (is_paused, duration) in [(true, SECOND * 4), (false, SECOND * 5)] {
            cluster.set_paused(D, is_paused);
            cluster.run_for(duration);
        }
    }
    assert_eq!((cluster.list_voters(), count_replacements(&mut cluster)), (vec![A, B, D], 1));
}

/// Three learners share two sources, and each copy takes 96 s.
#[test]
fn a_learner_that_waits_for_its_turn_at_its_sources_is_kept() {
    let mut settings = Settings::default();
    (settings.resync.min_rate.0, settings.resync.max_rate.0) = (MIB / 16, MIB / 16);
    let options = WorldOptions { settings, host_count: 6, ..build_options() };
    let mut cluster = Cluster::new(options, MIB);
    let guests = Guest::start_all(&mut cluster, 6 * MIB, &[A; 3]);
    guests.iter().for_each(|guest| fill_volume(&mut cluster, guest.client, 6 * MIB));
    cluster.cut_power(C);
    cluster.run_for(SECOND * 2);
    for (guest, node) in guests.iter().zip([D, E, F]) {
        let call = cluster.build_move(C, node);
        cluster.call_volume(A, guest.volume, call).unwrap();
    }
    let rule = cluster.intercept(Action::Watch, ANY, ANY, match_reply!(ScanQueued { .. }));
    cluster.run_for(SECOND * 85);
    assert!(cluster.get_matches(rule).len() > 20, "{}", cluster.get_matches(rule).len());
    assert!(guests.iter().all(|guest| cluster.get_config(guest.volume).learners.len() == 1));
}

/// The same, but each source lacks a write, so every chunk is requested from both.
#[test]
fn a_learner_that_waits_for_its_turn_at_a_quorum_of_sources_is_kept() {
    const GUEST_HOST: NodeIndex = 6;
    let mut settings = Settings::default();
    (settings.resync.min_rate.0, settings.resync.max_rate.0) = (MIB / 16, MIB / 16);
    let options = WorldOptions { settings, host_count: 7, ..build_options() };
    let mut cluster = Cluster::new(options, MIB);
    let guests = Guest::start_all(&mut cluster, 6 * MIB, &[GUEST_HOST; 3]);
    guests.iter().for_each(|guest| fill_volume(&mut cluster, guest.client, 6 * MIB));
    cluster.block_resync(&[A, B]);
    for guest in &guests {
        cluster.write_without(&[A], guest.client, X);
        cluster.run_for(SECOND * 3);
        cluster.write_without(&[B], guest.client, Y);
    }
    cluster.cut_power(C);
    cluster.run_for(SECOND * 2);
    for (guest, node) in guests.iter().zip([D, E, F]) {
        let call = cluster.build_move(C, node);
        cluster.call_volume(GUEST_HOST, guest.volume, call).unwrap();
    }
    cluster.run_for(SECOND * 85);
    assert!(guests.iter().all(|guest| cluster.get_config(guest.volume).learners.len() == 1));
}

#[test]
fn a_learner_leaves_a_source_with_corrupt_blocks() {
    let mut cluster = start_cluster(8 * MIB, 16 * MIB);
    cluster.cut_power(C);
    let source = cluster.get_member(B);
    (0..8 * MIB / 4096).for_each(|block| cluster.corrupt_block(source, block));
    cluster.intercept(Action::Drop, ANY, &[B], match_request!(Repair { .. }));
    cluster.start_move(C, D);
    cluster.wait_for_voters(&[A, B, D]);
}

#[test]
fn a_stale_voter_resyncs_ahead_of_a_rebuild_onto_its_host() {
    let mut cluster = start_cluster(8 * MIB, MIB / 4);
    let volume = cluster.create_volumes(MIB, &[vec![A, B, D]])[0];
    let client = cluster.add_client(A, volume);
    cluster.write(client, X);
    cluster.start_move(C, D);
    cluster.cut_power(C);
    cluster.run_for(SECOND * 5);
    cluster.write_without(&[D], client, X);
    cluster.write(client, Y);
    cluster.run_for(TIMEOUT);
    let progress = cluster.get_progress(cluster.list_replicas(volume, D)[0]).unwrap();
    assert_eq!(progress.get_complete_index(), 3);
    assert_eq!(cluster.list_voters(), [A, B, C]);
}

#[test]
fn a_learner_replaces_a_lost_or_dead_voter_instead_of_one_that_has_returned() {
    for is_wiped in [true, false] {
        let mut cluster = start_cluster(4 * MIB, MIB / 4);
        let returned = cluster.get_member(C);
        cluster.cut_power(C);
        wait_for_learner(&mut cluster);
        cluster.start_node(C);
        cluster.run_for(SECOND * 3);
        cluster.cut_power(B);
        if is_wiped {
            cluster.wipe_disk(B);
            cluster.start_node(B);
        }
        let incoming = cluster.get_member(D);
        cluster.run_until(SECOND * 30, |world| world.get_config(VOLUME).voters.contains(&incoming));
        assert!(cluster.get_config(VOLUME).voters.contains(&returned));
    }
}

#[test]
fn a_rebuild_advances_although_each_chunk_arrives_after_its_timeout() {
    let mut cluster = start_cluster(MIB / 4, 16 * MIB);
    cluster.cut_power(C);
    cluster.link_conditions.latency[qvol_core::Channel::Resync as usize] = SECOND * 2;
    cluster.start_move(C, D);
    cluster.run_for(SECOND * 120);
    assert_eq!(cluster.list_voters(), [A, B, D]);
}

#[test]
fn a_rebuild_leaves_a_source_that_is_below_the_minimum_rate() {
    let mut cluster = start_cluster(8 * MIB, 16 * MIB);
    cluster.cut_power(C);
    cluster
        .set_disk_conditions(B, DiskConditions { latency: from_millis(100), ..Default::default() });
    cluster.start_move(C, D);
    cluster.wait_for_voters(&[A, B, D]);
}

/// Returns a cluster whose host D has `capacity_bytes`, two guests with 8 MiB each on A, B and C, and
/// a client whose volume needs D. C is dead.
fn start_cluster_with_small_disk(capacity_bytes: u64) -> (Cluster, Vec<Guest>, ClientIndex) {
    let mut cluster = start_cluster(MIB, 2 * MIB);
    let guests = Guest::start_all(&mut cluster, 8 * MIB, &[A, B]);
    guests.iter().for_each(|guest| fill_volume(&mut cluster, guest.client, 8 * MIB));
    let volume = cluster.create_volumes(MIB, &[vec![A, C, D]])[0];
    let client = cluster.add_client(A, volume);
    cluster.drain_host(B);
    cluster.set_disk_conditions(D, DiskConditions { capacity_bytes, ..Default::default() });
    cluster.cut_power(C);
    (cluster, guests, client)
}

fn write_for(cluster: &mut Cluster, client: ClientIndex, duration: Duration) {
    for _ in 0..duration.as_secs() * 4 {
        cluster.write(client, X);
        cluster.run_for(SECOND / 4);
        assert!(!cluster.get_host_status(D).space.is_full);
    }
}

fn count_rebuilt_volumes(cluster: &Cluster, guests: &[Guest]) -> usize {
    let voters = guests.iter().flat_map(|guest| &cluster.get_config(guest.volume).voters);
    voters.filter(|voter| voter.node == cluster.get_node_id(D)).count()
}

#[test]
fn a_host_admits_only_the_rebuilds_that_fit_together() {
    let (mut cluster, guests, client) = start_cluster_with_small_disk(16 * MIB);
    write_for(&mut cluster, client, SECOND * 60);
    assert_eq!(count_rebuilt_volumes(&cluster, &guests), 1);
    assert_eq!(count_replacements(&mut cluster), 2);
}

#[test]
fn rebuilds_stop_before_their_disk_is_full_if_their_space_is_taken() {
    let (mut cluster, guests, client) = start_cluster_with_small_disk(32 * MIB);
    cluster.run_until(REPLACE_DELAY * 2, |world| {
        guests.iter().all(|guest| !world.get_config(guest.volume).learners.is_empty())
    });
    let conditions = DiskConditions { capacity_bytes: 16 * MIB, ..Default::default() };
    cluster.set_disk_conditions(D, conditions);
    write_for(&mut cluster, client, SECOND * 40);
    assert_eq!(count_rebuilt_volumes(&cluster, &guests), 1);
}

#[test]
fn a_replica_in_doubt_makes_room_for_its_successor_unless_it_has_an_only_copy() {
    for has_only_copy in [false, true] {
        let mut cluster = start_cluster(8 * MIB, 16 * MIB);
        // No rule can drop a repair within the controller's own host.
        cluster.attach_writer(D);
        cluster.drain_host(D);
        let old = cluster.get_member(C);
        for node in [A, B].into_iter().filter(|_| has_only_copy) {
            let member = cluster.get_member(node);
            cluster.corrupt_block(member, 2000);
        }
        let repairs = cluster.intercept(Action::Drop, ANY, ANY, match_request!(Repair { .. }));
        cluster.set_disk_conditions(
            C,
            DiskConditions { capacity_bytes: 14 * MIB, ..Default::default() },
        );
        cluster.copy_directory(C);
        cluster.allow_deletion(old);
        cluster.start_node(C);
        cluster.run_for(SECOND * 30);
        assert_eq!(cluster.get_progress(old).is_some(), has_only_copy);

        cluster.remove_rules(&[repairs]);
        cluster.run_until(SECOND * 60, |world| !world.get_config(VOLUME).has_member(old.replica));
        cluster.check_replicas_are_identical(VOLUME);
    }
}

fn set_capacity(cluster: &mut Cluster, node: NodeIndex, capacity_bytes: u64) {
    cluster.set_disk_conditions(node, DiskConditions { capacity_bytes, ..Default::default() });
}

#[test]
fn a_replica_in_doubt_is_kept_if_it_became_an_only_copy_before_its_deletion_could_make_room() {
    let mut cluster = start_cluster(8 * MIB, 16 * MIB);
    cluster.attach_writer(D);
    cluster.drain_host(D);
    let old = cluster.get_member(C);
    set_capacity(&mut cluster, C, 8 * MIB);
    cluster.copy_directory(C);
    cluster.allow_deletion(old);
    cluster.start_node(C);
    cluster.run_for(SECOND * 30);
    for member in [A, B].map(|node| cluster.get_member(node)) {
        cluster.corrupt_block(member, 2000);
    }
    let repairs = cluster.intercept(Action::Drop, ANY, ANY, match_request!(Repair { .. }));
    set_capacity(&mut cluster, C, 14 * MIB);
    cluster.run_for(SECOND * 30);
    assert!(cluster.get_progress(old).is_some(), "the only intact copy of block 2000 is deleted");

    cluster.remove_rules(&[repairs]);
    cluster.run_until(SECOND * 60, |world| !world.get_config(VOLUME).has_member(old.replica));
    cluster.check_replicas_are_identical(VOLUME);
}

#[test]
fn replicas_in_doubt_make_room_together_if_none_is_large_enough() {
    const SIZE_BYTES: u64 = 4 * MIB;
    let mut cluster = start_cluster(SIZE_BYTES, 16 * MIB);
    cluster.drain_host(D);
    for volume in cluster.create_volumes(SIZE_BYTES, &[vec![A, B, C], vec![A, B, C]]) {
        let client = cluster.add_client(A, volume);
        cluster.run_until(TIMEOUT, |world| world.is_connected(client));
        fill_volume(&mut cluster, client, SIZE_BYTES);
        cluster.wait_until_healthy(volume);
    }
    cluster.run_for(SECOND * 5);
    let list_members = |volume| cluster.list_replicas(volume, C);
    let old_members = Vec::from_iter(cluster.list_volumes().flat_map(list_members));
    set_capacity(&mut cluster, C, 3 * SIZE_BYTES - MIB);
    cluster.copy_directory(C);
    old_members.iter().for_each(|member| cluster.allow_deletion(*member));
    cluster.start_node(C);
    cluster.run_until(SECOND * 60, |world| {
        let is_replaced =
            |volume: &usize| !world.get_config(*volume).has_member(old_members[*volume].replica);
        world.list_volumes().filter(is_replaced).count() == 2
    });
}

/// B and C each lack another write, and A's disk hangs before they have copied it.
#[test]
fn two_stale_voters_resync_from_each_other_beside_a_hung_disk() {
    run_scenario(|cluster| {
        let client = cluster.attach_remote_writer();
        let resyncs = cluster.block_resync(&[B, C]);
        cluster.write_without(&[B], client, X);
        cluster.write_without(&[C], client, Y);
        cluster.set_disk_stalled(A, true);
        cluster.intercept(Action::Drop, ANY, &[A], match_request!(Scan { .. }));
        cluster.write(client, SCRATCH_BLOCK);
        cluster.run_for(from_millis(3000));
        assert!(cluster.is_stale(B) && cluster.is_stale(C));
        cluster.remove_rules(&[resyncs]);
        cluster.run_for(2 * TIMEOUT);
        assert!(!cluster.is_stale(B) && !cluster.is_stale(C), "the resyncs wait for A");
        cluster.restore_all();
    });
}
