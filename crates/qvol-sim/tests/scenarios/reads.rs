//! Reads and resyncs that have no complete replica to go to.

use qvol_storage::{DeviceCosts, EngineOptions};

use crate::{cluster::*, guests::*, isolation::set_costs};

#[test]
fn a_merged_read_includes_a_write_whose_commit_no_survivor_heard_of() {
    run_scenario(|cluster| {
        let client = cluster.attach_writer(E);
        cluster.block_resync(ANY);
        cluster.write(client, X);
        cluster.write_without(&[B], client, Y);
        let value = cluster.write_without(&[C], client, X);
        cluster.cut_power(A);

        assert!(cluster.is_stale(B));
        assert_eq!(cluster.get_tail(cluster.get_member(B)).len(), 1);
        assert_eq!(cluster.read(client, X), value);
    });
}

#[test]
fn replies_under_different_configs_are_no_quorum() {
    run_scenario(|cluster| {
        let client = cluster.attach_writer(E);
        cluster.block_resync(&[B]);
        let value = cluster.write_without(&[B], client, X);
        let scans = cluster.intercept(Action::Hold, &[D], ANY, match_request!(Scan { .. }));
        cluster.start_move(C, D);
        cluster.wait_for_match(scans);

        let lost_queries =
            cluster.intercept(Action::Drop, ANY, &[A, C], match_request!(Query { .. }));
        let late_reply =
            cluster.intercept(Action::Hold, &[B], &[E], match_reply!(QueryResult { .. }));
        let early_reply = cluster.intercept(
            Action::Watch,
            &[D],
            &[E],
            match_reply!(QueryResult { is_complete: false, .. }),
        );
        let read = cluster.start_read(client, X);
        cluster.wait_for_match(early_reply);
        cluster.wait_for_match(late_reply);
        cluster.intercept(Action::Drop, ANY, &[D], match_request!(Query { .. }));
        cluster.remove_rules(&[scans]);
        cluster.wait_for_voters(&[A, B, D]);
        cluster.run_for(from_millis(5));

        cluster.remove_rules(&[late_reply]);
        cluster.check_blocked(read, from_millis(100));
        cluster.remove_rules(&[lost_queries]);
        assert_eq!(cluster.finish_read(read), value);
    });
}

/// Leaves the newest X corrupt on A and intact on C. B has an older X.
fn corrupt_newest_version(cluster: &mut Cluster) -> (ClientIndex, Value, RuleId) {
    let client = cluster.attach_writer(E);
    cluster.write(client, X);
    let resync = cluster.block_resync(&[B]);
    let value = cluster.write_without(&[B], client, X);
    cluster.write(client, Y);
    cluster.run_for(from_millis(500));
    let member = cluster.get_member(A);
    cluster.corrupt_block(member, X);
    (client, value, resync)
}

// The engine would serve these blocks from memory.
#[test]
fn an_older_version_never_stands_in_for_a_corrupt_one() {
    run_scenario_with(build_options(), |cluster| {
        let (client, value, resync) = corrupt_newest_version(cluster);
        cluster.cut_power(C);
        let read = cluster.start_read(client, X);
        cluster.check_blocked(read, from_millis(2000));
        assert!(cluster.get_counters(A).corrupt_blocks_found > 0);

        cluster.remove_rules(&[resync]);
        cluster.run_for(from_millis(4000));
        assert!(!cluster.is_stale(B));
        let read_after_resync = cluster.start_read(client, X);
        cluster.check_blocked(read_after_resync, from_millis(2000));

        cluster.start_node(C);
        assert_eq!([read, read_after_resync].map(|read| cluster.finish_read(read)), [value; 2]);
    });
}

#[test]
fn a_read_that_waits_for_an_intact_copy_asks_the_live_members_again() {
    run_scenario_with(build_options(), |cluster| {
        let (writer, ..) = corrupt_newest_version(cluster);
        let reader = cluster.connect(D);
        cluster.cut_power(C);
        let read = cluster.start_read(reader, X);
        cluster.check_blocked(read, from_millis(2000));
        let value = cluster.write(writer, X);
        assert_eq!(cluster.finish_read(read), value);
    });
}

#[test]
fn a_read_fails_if_every_copy_of_the_newest_version_is_corrupt() {
    run_scenario_with(build_options(), |cluster| {
        let (client, ..) = corrupt_newest_version(cluster);
        let member = cluster.get_member(C);
        cluster.corrupt_block(member, X);
        let read = cluster.start_read(client, X);
        assert_eq!(cluster.wait_for_outcome(read), Outcome::Failed(IoError::Corrupt));
        let value = cluster.write(client, X);
        assert_eq!(cluster.read(client, X), value);
    });
}

#[test]
fn a_discard_wins_a_merge_against_older_data() {
    run_scenario(|cluster| {
        let client = cluster.attach_writer(E);
        cluster.block_resync(ANY);
        cluster.write(client, X);
        cluster.write_without(&[A], client, Y);
        cluster.run_without(&[B], client, Access::Zero, X);
        cluster.write(client, Z);
        cluster.cut_power(C);

        assert_eq!(cluster.read(client, X), 0);
        assert!(cluster.is_stale(A) && cluster.is_stale(B));
    });
}

#[test]
fn a_resync_completes_only_through_the_index_fixed_before_its_scan() {
    run_scenario(|cluster| {
        let client = cluster.attach_writer(E);
        let chunks = cluster.intercept(Action::Hold, ANY, &[C], match_reply!(QueryResult { .. }));
        cluster.write_without(&[C], client, X);
        cluster.wait_for_match(chunks);

        let scanned_index = cluster.get_complete_index(A);
        let value = cluster.write_without(&[C], client, X);
        cluster.write(client, Y);
        cluster.run_for(from_millis(1));
        cluster.block_resync(&[C]);
        cluster.remove_rules(&[chunks]);
        cluster.run_for(from_millis(100));
        assert_eq!(cluster.get_counters(C).resyncs_completed, 1);
        assert_eq!(cluster.get_complete_index(C), scanned_index);

        cluster.intercept(Action::Drop, &[E], &[A], match_request!(Query { .. }));
        assert_eq!(cluster.read(client, X), value);
    });
}

#[test]
fn two_stale_replicas_complete_each_other() {
    run_scenario(|cluster| {
        let client = cluster.attach_writer(E);
        let resyncs = cluster.block_resync(ANY);
        cluster.write_without(&[A], client, X);
        cluster.write_without(&[B], client, Y);
        cluster.write(client, Z);
        cluster.cut_power(C);
        cluster.run_for(from_millis(2000));
        assert!(cluster.is_stale(A) && cluster.is_stale(B));

        cluster.remove_rules(&[resyncs]);
        cluster.run_for(from_millis(4000));
        assert!(!cluster.is_stale(A) && !cluster.is_stale(B));
    });
}

#[test]
fn a_stale_replica_does_not_report_a_missed_write_as_a_hole() {
    run_scenario(|cluster| {
        let client = cluster.attach_writer(E);
        cluster.block_resync(ANY);
        cluster.write_without(&[B], client, X);
        cluster.intercept(Action::Drop, ANY, &[A, C], match_request!(Query { .. }));
        let request = cluster.check_success(client, Access::Extents, get_sectors(X));
        assert_eq!(cluster.get_request(request).outcome, Some(Outcome::Read(vec![None; 8])));
    });
}

#[test]
fn a_scrub_repairs_a_rotten_block_that_is_also_cached() {
    run_scenario(|cluster| {
        let client = cluster.attach_writer(A);
        cluster.write(client, X);
        // More than the WAL holds, so that X reaches its file.
        for _ in 0..600 {
            cluster.write(client, Y);
        }
        cluster.read(client, X);
        let member = cluster.get_member(A);
        cluster.corrupt_block(member, X);
        let volume = cluster.get_volume(VOLUME).id;
        cluster.call_host(A, qvol_core::HostCall::StartScrub(volume)).unwrap();
        cluster.run_for(from_millis(1000));
        assert_eq!(cluster.get_counters(A).blocks_repaired, 1);
    });
}

#[test]
fn a_read_does_not_wait_for_the_confirmation_of_the_one_before() {
    run_scenario(|cluster| {
        let client = cluster.attach_writer(E);
        let value = cluster.write(client, X);
        let first_round =
            cluster.intercept(Action::Drop, ANY, &[E], match_reply!(Confirmed { .. }));
        let first = cluster.start_read(client, X);
        cluster.wait_for_match(first_round);
        cluster.remove_rules(&[first_round]);

        // The second round confirms both reads, before the first is repeated.
        assert_eq!(cluster.read(client, X), value);
        assert_eq!(cluster.finish_read(first), value);
        assert!(cluster.get_time() - cluster.get_request(first).submitted_at < from_millis(20));
    });
}

/// The guests' whole backlog takes the three disks 5.1 s.
#[test]
fn repeats_of_deep_read_queues_do_not_overload_the_disks() {
    let engine = EngineOptions { wal_bytes: 32 << 20, block_cache_bytes: 0, ..<_>::default() };
    let options = WorldOptions { storage: StorageKind::Engine, engine, ..build_options() };
    let mut cluster = Cluster::new(options, 1 << 20);
    let mut guests = Guest::start_all(&mut cluster, 2 << 20, &[A, B].repeat(12));
    guests.iter().for_each(|guest| guest.fill_volume(&mut cluster));
    cluster.run_for(from_millis(5000));
    let costs = DeviceCosts { request_time: from_millis(5), ..<_>::default() };
    set_costs(&mut cluster, &[A, B, C], costs);
    guests.iter_mut().for_each(|guest| guest.load = Some(Load::random(Access::Read, 4096, 128)));
    let period = run_guests(&mut cluster, &mut guests, 4 * TIMEOUT);
    cluster.check_no_request_failed();
    let latencies = guests.iter().flat_map(|guest| guest.list_latencies(&cluster, &period));
    let longest_wait = latencies.max().unwrap();
    println!("the longest wait is {longest_wait:?}");
    assert!(longest_wait < TIMEOUT * 3 / 2);
}

/// The link needs 2.5 s for one read of each guest.
#[test]
fn reads_on_a_congested_link_wait_about_as_long_as_their_data_needs() {
    for (guest_count, read_bytes, slowdown) in
        [(15, 2 << 20, 100), (60, 4 << 20, 12), (1, 2 << 20, 1500)]
    {
        let mut options = build_options();
        // A simulated machine has one queue for all connections, so leases wait behind the data too.
        options.settings.failure_timeout = from_millis(2000);
        let mut cluster = Cluster::new(options, 1 << 20);
        let mut guests = Guest::start_all(&mut cluster, read_bytes, &vec![E; guest_count]);
        guests.iter().for_each(|guest| guest.fill_volume(&mut cluster));
        cluster.run_for(from_millis(5000));
        cluster.set_receive_slowdown(E, slowdown);
        let load = Load::random(Access::Read, read_bytes, 1);
        guests.iter_mut().for_each(|guest| guest.load = Some(load));
        let period = run_guests(&mut cluster, &mut guests, 3 * TIMEOUT);
        cluster.check_no_request_failed();
        let latencies = guests.iter().flat_map(|guest| guest.list_latencies(&cluster, &period));
        let longest_wait = latencies.max().unwrap();
        println!("{guest_count} guests: the longest wait is {longest_wait:?}");
        assert!(longest_wait < TIMEOUT);
    }
}

#[test]
fn a_late_read_does_not_restart_when_a_reader_connects() {
    let mut cluster = Cluster::new(build_options(), 1 << 20);
    let client = cluster.attach_writer(E);
    cluster.write(client, X);
    let lost_replies = cluster.intercept(Action::Drop, ANY, ANY, match_reply!(QueryResult { .. }));
    let queries = cluster.intercept(Action::Watch, ANY, ANY, match_request!(Query { .. }));
    cluster.submit(client, Access::Read, 0..8);
    cluster.run_for(from_millis(100));
    let version = cluster.get_config(VOLUME).version;
    cluster.add_client(B, VOLUME);
    cluster.run_for(from_millis(1500));
    assert_ne!(cluster.get_config(VOLUME).version, version);
    assert_eq!(cluster.get_matches(queries).len(), 3, "one query for each member");
    cluster.remove_rules(&[lost_replies]);
    cluster.run_until(TIMEOUT, |world| world.get_pending_count(client) == 0);
    cluster.check_no_request_failed();
}

#[test]
fn an_earlier_backlog_does_not_keep_a_read_at_a_member_that_answers_other_volumes() {
    for member in [A, B, C] {
        let mut cluster = Cluster::new(build_options(), 1 << 20);
        let mut guests = Guest::start_all(&mut cluster, 1 << 20, &[E, E]);
        let latency = cluster.link_conditions.latency;
        cluster.link_conditions.latency[qvol_core::Channel::Data as usize] = from_millis(25);
        cluster.read(guests[0].client, X);
        cluster.run_for(from_millis(500));
        cluster.link_conditions.latency = latency;
        cluster.run_for(from_millis(5000));
        guests[1].load = Some(Load::random(Access::Read, 4096, 1));
        run_guests(&mut cluster, &mut guests, from_millis(20));
        let volume = cluster.get_volume(guests[0].volume).id;
        cluster.intercept(Action::Hold, &[member], ANY, move |message| {
            matches!(message, Message::FromReplica(address, qvol_core::ReplicaReply::QueryResult { .. }) if address.volume == volume)
        });
        guests[0].load = guests[1].load;
        let period = run_guests(&mut cluster, &mut guests, from_millis(200));
        let longest_wait = guests[0].list_latencies(&cluster, &period).into_iter().max().unwrap();
        assert!(longest_wait < from_millis(25), "n{member}: {longest_wait:?}");
    }
}
