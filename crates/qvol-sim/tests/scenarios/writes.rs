//! The order of writes, and the writer's role.

use crate::{cluster::*, writer_role::hand_over};

fn is_acquire(message: &Message) -> bool {
    matches!(message, Message::ToController(_, FrontendMessage::Report { report, .. })
        if !report.claims.is_empty())
}

#[test]
fn a_late_copy_of_a_retried_write_is_rejected() {
    run_scenario(|cluster| {
        let client = cluster.attach_writer(F);
        let mut is_first = true;
        let first_copy = cluster.intercept(Action::Hold, &[F], &[A], move |message| {
            matches!(message, Message::ToController(_, FrontendMessage::Write { .. }))
                && std::mem::take(&mut is_first)
        });
        let epoch = cluster.get_config(VOLUME).version.epoch;
        cluster.write(client, X);
        let second = cluster.write(client, X);

        assert_eq!(cluster.get_matches(first_copy).len(), 1);
        cluster.remove_rules(&[first_copy]);
        cluster.run_for(from_millis(100));
        assert_eq!(cluster.read(client, X), second);
        assert_eq!(cluster.get_counters(A).stale_requests_rejected, 1);
        assert_eq!(cluster.get_config(VOLUME).version.epoch, epoch);
    });
}

#[test]
fn a_retry_never_overwrites_a_later_write_to_its_block() {
    run_scenario(|cluster| {
        let client = cluster.attach_remote_writer();
        // The first write commits, its reply is lost, and a successor gets its retry.
        let reply = cluster.intercept(Action::Drop, &[E], &[F], |message| {
            matches!(message, Message::ToFrontend(_, qvol_core::ControllerMessage::Reply { .. }))
        });
        let first = cluster.start_write(client, X);
        cluster.wait_for_match(reply);
        cluster.remove_rules(&[reply]);
        let reader = cluster.connect(B);
        assert_eq!(cluster.read(reader, X), cluster.get_request(first).value);
        let second = cluster.start_write(client, X);
        cluster.run_for(from_millis(20));
        cluster.read(reader, X);
        cluster.crash(E);
        cluster.finish_write(first);
        let second = cluster.finish_write(second);
        assert_eq!(cluster.read(reader, X), second);
    });
}

#[test]
fn a_sector_write_builds_on_an_uncommitted_write() {
    run_scenario(|cluster| {
        let client = cluster.attach_writer(E);
        let acks = cluster.intercept(Action::Hold, ANY, &[E], match_reply!(Ack { .. }));
        let whole = cluster.start_write(client, X);
        cluster.wait_for_match(acks);
        let sector = cluster.submit(client, Access::Write, 0..1);
        cluster.check_blocked(whole, from_millis(100));
        cluster.remove_rules(&[acks]);

        let mut expected = vec![Some(cluster.finish_write(whole)); 8];
        expected[0] = Some(cluster.finish_write(sector));
        let read = cluster.start_read(client, X);
        assert_eq!(cluster.wait_for_outcome(read), Outcome::Read(expected));
    });
}

#[test]
fn sector_writes_that_wait_for_one_block_share_an_entry() {
    run_scenario(|cluster| {
        let client = cluster.attach_writer(E);
        let acks = cluster.intercept(Action::Hold, ANY, &[E], match_reply!(Ack { .. }));
        let whole = cluster.start_write(client, X);
        // One may be the third acknowledgement of the previous write, and precede the entry of `whole`.
        cluster.run_until(TIMEOUT, |world| world.get_matches(acks).len() >= 2);
        let sectors = [1..2, 4..7, 5..6];
        let writes = sectors.clone().map(|sectors| cluster.submit(client, Access::Write, sectors));
        cluster.check_blocked(whole, from_millis(10));
        let appends = cluster.intercept(Action::Watch, &[E], &[A], match_request!(Append { .. }));
        cluster.remove_rules(&[acks]);

        let mut expected = vec![Some(cluster.finish_write(whole)); 8];
        for (sectors, write) in sectors.into_iter().zip(writes) {
            let value = Some(cluster.finish_write(write));
            expected[sectors.start as usize..sectors.end as usize].fill(value);
        }
        let read = cluster.start_read(client, X);
        assert_eq!(cluster.wait_for_outcome(read), Outcome::Read(expected));
        assert_eq!(cluster.get_matches(appends).len(), 1);
    });
}

#[test]
fn the_writer_changes_only_after_its_entries_are_committed() {
    run_scenario(|cluster| {
        let old_client = cluster.attach_writer(F);
        let old_grant = cluster.get_config(VOLUME).writer.grant.clone();
        let appends = cluster.intercept(Action::Hold, &[A], ANY, match_request!(Append { .. }));
        let pending = cluster.start_write(old_client, X);
        cluster.wait_for_match(appends);
        cluster.remove_client(old_client);
        cluster.restart(F);

        let acquires = cluster.intercept(Action::Watch, &[F], ANY, is_acquire);
        let announcements = cluster.intercept(Action::Watch, ANY, ANY, move |message| {
            matches!(message, Message::ToFrontend(_, qvol_core::ControllerMessage::Status(status))
                if status.config.writer.grant != old_grant)
        });
        let client = cluster.connect(F);
        let write = cluster.start_write(client, Y);
        cluster.wait_for_match(acquires);
        cluster.check_blocked(write, from_millis(100));
        assert!(cluster.get_matches(announcements).is_empty());

        cluster.remove_rules(&[appends]);
        cluster.finish_write(write);
        assert_eq!(cluster.read(client, X), cluster.get_request(pending).value);
    });
}

#[test]
fn a_delayed_acquire_does_not_take_the_volume_back() {
    run_scenario(|cluster| {
        let acquires = cluster.intercept(Action::Duplicate, &[F], ANY, is_acquire);
        let old_client = cluster.attach_writer(F);
        cluster.remove_client(old_client);
        cluster.run_until(TIMEOUT, |world| !world.get_config(VOLUME).writer.has_holder());
        cluster.run_for(from_millis(100));

        assert!(!cluster.get_matches(acquires).is_empty());
        cluster.remove_rules(&[acquires]);
        cluster.run_for(from_millis(100));
        assert_eq!(cluster.get_config(VOLUME).writer.holders, []);
    });
}

#[test]
fn a_skipped_member_gets_the_entries_that_the_quorum_needs() {
    run_scenario(|cluster| {
        let client = cluster.attach_writer(A);
        cluster.reset_links(C);
        cluster.run_for(from_millis(1));
        assert_eq!(cluster.get_counters(A).members_skipped, 1);

        cluster.set_disk_stalled(B, true);
        let appends = cluster.intercept(Action::Watch, &[A], &[C], match_request!(Append { .. }));
        let write = cluster.start_write(client, X);
        cluster.check_blocked(write, from_millis(5));
        assert!(cluster.get_matches(appends).is_empty());
        cluster.cut_power(B);
        cluster.run_until(from_millis(100), |world| world.get_request(write).outcome.is_some());
        cluster.finish_write(write);
    });
}

#[test]
fn a_second_writer_waits_then_fails_and_succeeds_after_a_handover() {
    run_scenario(|cluster| {
        let first = cluster.attach_writer(A);
        let second = cluster.connect(B);
        let refused = cluster.start_write(second, X);
        cluster.check_blocked(refused, from_millis(19_000));
        assert_eq!(cluster.wait_for_outcome(refused), Outcome::Failed(IoError::NotWriter));
        let value = cluster.write(first, X);
        assert_eq!(cluster.read(second, X), value);

        hand_over(cluster);
        assert!(cluster.time_write(second, X) < from_millis(1000));
    });
}

#[test]
fn a_handover_leaves_the_volume_writable_within_10_s_of_a_majority() {
    run_scenario(|cluster| {
        cluster.attach_writer(F);
        [F, A, B, D].into_iter().for_each(|node| cluster.cut_power(node));
        cluster.run_for(from_millis(3000));
        cluster.start_node(B);
        let (start_time, client) = (cluster.get_time(), cluster.add_client(C, VOLUME));
        let write = cluster.start_write(client, X);
        hand_over(cluster);
        cluster.finish_write(write);
        assert!(cluster.get_time() - start_time < TIMEOUT);
    });
}

#[test]
fn a_handshake_waits_for_the_writes_of_a_closed_connection() {
    run_scenario(|cluster| {
        let client = cluster.attach_writer(F);
        let writes = cluster.intercept(Action::Hold, &[F], ANY, |message| {
            matches!(message, Message::ToController(_, FrontendMessage::Write { .. }))
        });
        cluster.start_write(client, X);
        cluster.wait_for_match(writes);
        cluster.reconnect_client(client, F);
        cluster.run_for(from_millis(3000));
        assert!(!cluster.is_connected(client));
        cluster.remove_rules(&[writes]);
        cluster.run_until(TIMEOUT, |world| world.get_pending_count(client) == 0);
    });
}

#[test]
fn a_late_copy_above_the_watermark_is_not_appended_again() {
    run_scenario(|cluster| {
        let client = cluster.attach_writer(F);
        let match_block = |block| move |message: &Message| matches!(message, Message::ToController(_, FrontendMessage::Write { write, .. }) if write.get_blocks().start == block);
        // The write to Y keeps the watermark below both writes to X.
        let held = cluster.intercept(Action::Hold, &[F], ANY, match_block(Y));
        let oldest = cluster.start_write(client, Y);
        let mut is_first = true;
        let copy = cluster.intercept(Action::Duplicate, &[F], ANY, move |message| {
            match_block(X)(message) && std::mem::take(&mut is_first)
        });
        cluster.write(client, X);
        let second = cluster.write(client, X);

        assert_eq!(cluster.get_matches(copy).len(), 1);
        cluster.remove_rules(&[copy]);
        cluster.run_for(from_millis(100));
        assert_eq!(cluster.read(client, X), second);
        cluster.remove_rules(&[held]);
        cluster.finish_write(oldest);
    });
}

#[test]
fn a_queued_write_of_a_closed_connection_never_starts() {
    run_scenario(|cluster| {
        let client = cluster.attach_writer(A);
        let acks = cluster.intercept(Action::Hold, ANY, &[A], match_reply!(Ack { .. }));
        let appends = cluster.intercept(Action::Watch, &[A], ANY, match_request!(Append { .. }));
        let started = cluster.start_write(client, X);
        // The first acknowledgement may still be of the previous write.
        cluster.wait_for_match(appends);
        cluster.wait_for_match(acks);
        cluster.start_write(client, X);
        cluster.run_for(from_millis(1));
        cluster.remove_client(client);
        cluster.remove_rules(&[acks]);
        cluster.run_for(from_millis(1000));
        assert_eq!(cluster.read_via(B, X), cluster.get_request(started).value);
    });
}

#[test]
fn time_without_a_quorum_is_not_time_spent_waiting_for_the_writer() {
    run_scenario(|cluster| {
        let client = cluster.attach_writer(F);
        // The restarted frontend sees its predecessor as the writer, and then the quorum goes.
        let acquires = cluster.intercept(Action::Drop, &[F], ANY, is_acquire);
        cluster.restart(F);
        let write = cluster.start_write(client, X);
        cluster.wait_for_match(acquires);
        [A, B].into_iter().for_each(|node| cluster.cut_power(node));
        cluster.check_blocked(write, from_millis(25_000));
        cluster.restore_all();
        cluster.finish_write(write);
    });
}

#[test]
fn a_corrupt_last_block_that_is_not_whole_can_be_overwritten() {
    let cluster = &mut Cluster::new(build_options(), 4096 + 1024);
    let client = cluster.connect(A);
    cluster.check_success(client, Access::Write, 8..10);
    cluster.run_for(from_millis(500));
    for node in [A, B, C] {
        let member = cluster.get_member(node);
        cluster.corrupt_block(member, Y);
    }
    let write = cluster.submit(client, Access::Write, 8..9);
    assert_eq!(cluster.wait_for_outcome(write), Outcome::Failed(IoError::Corrupt));
    cluster.check_success(client, Access::Write, 8..10);
    cluster.check_success(client, Access::Read, 8..10);
    cluster.check_history();
}
