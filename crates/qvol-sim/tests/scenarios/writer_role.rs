//! Who holds the writer role, who is fenced, and which connection's writes count.

use std::time::Duration;

use qvol_core::{
    ClientId, CommandAction, CommandOutcome, ControllerMessage, DeleteCondition, MAX_FENCE_COUNT,
    NodeId, Origin,
};
use qvol_sim::ClientIdentity;

use crate::{cluster::*, commands::run_command};

pub const REFUSED: Outcome = Outcome::Failed(IoError::NotWriter);
pub const WRITER_TIMEOUT: Duration = from_millis(3000);
/// A change of the writer that waits for no timer, with a reconnection.
pub const PROMPT: Duration = from_millis(400);
pub const PLAIN_TCP: ClientIdentity = ClientIdentity {
    label: None,
    is_pinned: false,
    is_tcp: true,
    machine: Some(10),
    origin: Origin::Unknown,
};

pub fn build_local_guest(label: u32, node: NodeIndex) -> ClientIdentity {
    ClientIdentity::for_guest(label, node, false)
}

pub fn build_tcp_guest(label: u32, machine: usize) -> ClientIdentity {
    ClientIdentity::for_guest(label, machine, true)
}

/// Returns a client with the export `NAME@ID`, whose newer connection never waits for an older one.
fn build_proxied_client() -> ClientIdentity {
    ClientIdentity { is_pinned: false, ..build_tcp_guest(1, 10) }
}

#[track_caller]
pub fn connect_as(cluster: &mut Cluster, node: NodeIndex, identity: ClientIdentity) -> ClientIndex {
    let client = cluster.add_client_as(node, VOLUME, identity);
    cluster.run_until(TIMEOUT, |world| world.is_connected(client));
    client
}

/// Returns once the client is the writer, and the controller has settled.
#[track_caller]
pub fn start_writer(
    cluster: &mut Cluster,
    node: NodeIndex,
    identity: ClientIdentity,
) -> ClientIndex {
    let client = connect_as(cluster, node, identity);
    write_with_resends(cluster, client, Z);
    cluster.run_for(from_millis(1000));
    client
}

/// Returns the client's last request, once it has no unanswered one.
#[track_caller]
fn wait_for_last_request(cluster: &mut Cluster, client: ClientIndex) -> RequestIndex {
    cluster.run_until(TIMEOUT * 3, |world| world.get_pending_count(client) == 0);
    cluster.list_requests().iter().rposition(|request| request.client == client).unwrap()
}

/// Returns the value that was written, and how long that took.
#[track_caller]
pub fn write_with_resends(
    cluster: &mut Cluster,
    client: ClientIndex,
    block: u64,
) -> (Value, Duration) {
    let start_time = cluster.get_time();
    cluster.start_write(client, block);
    let write = wait_for_last_request(cluster, client);
    (cluster.finish_write(write), cluster.get_time() - start_time)
}

#[track_caller]
pub fn check_fenced(cluster: &mut Cluster, client: ClientIndex) {
    assert!(cluster.get_config(VOLUME).is_fenced(&cluster.get_client_id(client)));
    for access in [Access::Write, Access::Read] {
        cluster.submit(client, access, get_sectors(X));
        let request = wait_for_last_request(cluster, client);
        assert_eq!(cluster.wait_for_outcome(request), REFUSED);
    }
}

#[track_caller]
fn wait_until_no_fence(cluster: &mut Cluster) {
    cluster.run_until(TIMEOUT, |world| world.get_config(VOLUME).fenced_clients.is_empty());
}

/// Repeats the command if a takeover comes between its read and its compare-and-swap.
#[track_caller]
pub fn decide_command(cluster: &mut Cluster, action: &CommandAction) -> CommandOutcome {
    let mut outcomes = (0..3).map(|_| run_command(cluster, C, action.clone()));
    outcomes.find(|outcome| *outcome != CommandOutcome::Failed).expect("the config keeps changing")
}

#[track_caller]
pub fn hand_over(cluster: &mut Cluster, to: Option<NodeId>, client: Option<ClientId>) {
    assert_eq!(
        decide_command(cluster, &CommandAction::Handover { to, client }),
        CommandOutcome::Done
    );
}

#[test]
fn two_guests_on_one_node_do_not_share_the_role() {
    run_scenario(|cluster| {
        let first = start_writer(cluster, A, build_local_guest(1, A));
        let plain = ClientIdentity { machine: Some(A), ..ClientIdentity::default() };
        let rivals = [build_local_guest(2, A), build_local_guest(1, A), plain];
        let rivals = rivals.map(|identity| connect_as(cluster, A, identity));
        let writes = rivals.map(|rival| cluster.start_write(rival, X));
        cluster.check_blocked(writes[0], from_millis(19_000));
        let value = cluster.write(first, X);
        for write in writes {
            assert_eq!(cluster.wait_for_outcome(write), REFUSED);
        }
        assert_eq!(cluster.read(rivals[0], X), value);

        cluster.disconnect_client(first);
        assert!(write_with_resends(cluster, rivals[0], X).1 < PROMPT);
        assert_eq!(cluster.get_config(VOLUME).fenced_clients, []);
    });
}

#[test]
fn plain_clients_on_one_frontend_share_the_role_across_its_restart() {
    run_scenario(|cluster| {
        let mut clients = vec![cluster.attach_writer(F), connect_as(cluster, F, PLAIN_TCP)];
        cluster.write(clients[1], X);
        cluster.restart(F);
        clients.insert(0, cluster.connect(F));
        for client in clients.clone() {
            assert!(cluster.time_write(client, X) < PROMPT);
        }
        assert_eq!(cluster.get_config(VOLUME).list_writing_clients().len(), 3);

        clients.into_iter().for_each(|client| cluster.remove_client(client));
        let successor = cluster.connect(B);
        assert!(cluster.time_write(successor, X) < PROMPT);
        assert_eq!(cluster.get_config(VOLUME).fenced_clients, []);
    });
}

#[test]
fn a_write_that_a_proxy_held_does_not_replace_a_newer_one() {
    check_held_write_is_dropped(build_proxied_client(), false, PROMPT);
}

#[test]
fn a_write_on_a_guests_silent_connection_does_not_replace_a_newer_one() {
    check_held_write_is_dropped(build_tcp_guest(1, 10), true, WRITER_TIMEOUT + PROMPT);
}

fn check_held_write_is_dropped(identity: ClientIdentity, is_silent: bool, max_wait: Duration) {
    for (next_node, is_released) in [(A, false), (B, false), (A, true), (B, true)] {
        run_scenario(|cluster| {
            let guest = start_writer(cluster, A, identity);
            let old_connection = cluster.hold_connection(guest, is_silent).unwrap();
            let old_write = cluster.start_write(guest, X);
            cluster.reconnect_client(guest, next_node);
            let (value, duration) = write_with_resends(cluster, guest, X);
            assert!(duration < max_wait, "{duration:?}");
            if is_released {
                cluster.disconnect_client(guest);
                cluster.run_until(TIMEOUT, |world| !world.get_config(VOLUME).has_writer());
            }

            cluster.release_connection(old_connection, TIMEOUT);
            cluster.run_for(TIMEOUT);
            assert!(!cluster.is_applied(old_write));
            assert_eq!(cluster.read_via(C, X), value);
        });
    }
}

#[test]
fn a_write_in_flight_is_refused_once_a_newer_connection_has_the_role() {
    run_scenario(|cluster| {
        let guest = start_writer(cluster, F, build_proxied_client());
        let old_value = cluster.write(guest, X);
        let old_floor = cluster.get_config(VOLUME).connection_floor;
        let old_generation = cluster.get_config(VOLUME).writer_generation;
        let [old_writes, new_writes] = [true, false].map(|is_old| {
            cluster.intercept(Action::Hold, &[F], ANY, move |message| {
                matches!(message, Message::ToController(address, FrontendMessage::Write { .. })
                    if (address.writer_generation == old_generation) == is_old)
            })
        });
        cluster.start_write(guest, X);
        cluster.wait_for_match(old_writes);
        cluster.hold_connection(guest, false);
        cluster.reconnect_client(guest, F);
        cluster.wait_for_match(new_writes);
        assert!(cluster.get_config(VOLUME).connection_floor > old_floor);

        cluster.remove_rules(&[old_writes]);
        cluster.run_for(from_millis(100));
        assert_eq!(cluster.read_via(B, X), old_value);
        cluster.remove_rules(&[new_writes]);
        let write = wait_for_last_request(cluster, guest);
        cluster.finish_write(write);
    });
}

#[test]
fn a_dead_guests_delayed_write_is_dropped_once_its_role_or_fence_has_ended() {
    for is_fenced in [false, true] {
        run_scenario(|cluster| {
            let guest = start_writer(cluster, A, build_tcp_guest(1, 10));
            let value = cluster.write(guest, X);
            if is_fenced {
                hand_over(cluster, None, None);
            }
            cluster.reconnect_client(guest, A);
            cluster.run_until(TIMEOUT, |world| world.is_connected(guest));
            let old_connection = cluster.hold_connection(guest, false).unwrap();
            cluster.start_write(guest, X);
            cluster.remove_client(guest);
            if is_fenced {
                let unfence = CommandAction::Unfence(vec![cluster.get_client_id(guest)]);
                assert_eq!(decide_command(cluster, &unfence), CommandOutcome::Done);
            } else {
                let restarted_guest = connect_as(cluster, A, build_tcp_guest(1, 10));
                cluster.disconnect_client(restarted_guest);
                cluster.run_until(TIMEOUT, |world| !world.get_config(VOLUME).has_writer());
            }

            cluster.release_connection(old_connection, TIMEOUT);
            cluster.run_for(TIMEOUT);
            assert_eq!(cluster.read_via(B, X), value);
        });
    }
}

#[test]
fn a_handshake_with_an_id_waits_for_a_quorum_to_confirm_the_epoch() {
    run_scenario(|cluster| {
        let confirmations =
            cluster.intercept(Action::Hold, ANY, &[A], match_reply!(Confirmed { .. }));
        let guest = cluster.add_client_as(A, VOLUME, build_local_guest(1, A));
        cluster.connect(A);
        cluster.run_for(from_millis(300));
        assert!(!cluster.is_connected(guest));
        cluster.remove_rules(&[confirmations]);
        cluster.write(guest, X);
    });
}

#[test]
fn a_closed_plain_tcp_connection_does_not_take_the_role() {
    run_scenario(|cluster| {
        let client = connect_as(cluster, D, PLAIN_TCP);
        let old_connection = cluster.hold_connection(client, false).unwrap();
        let old_write = cluster.start_write(client, X);
        cluster.set_paused(D, true);
        cluster.reconnect_client(client, B);
        let (value, _) = write_with_resends(cluster, client, X);
        cluster.disconnect_client(client);
        cluster.run_until(TIMEOUT, |world| !world.get_config(VOLUME).has_writer());

        cluster.release_connection(old_connection, TIMEOUT);
        cluster.set_paused(D, false);
        cluster.run_for(TIMEOUT / 2);
        assert!(!cluster.is_applied(old_write) && !cluster.get_config(VOLUME).has_writer());
        assert_eq!(cluster.read_via(C, X), value);
    });
}

#[test]
fn an_open_plain_tcp_connection_writes_after_another_frontend_has() {
    run_scenario(|cluster| {
        let client = connect_as(cluster, D, PLAIN_TCP);
        let first = cluster.attach_writer(A);
        let write = cluster.start_write(client, X);
        cluster.check_blocked(write, from_millis(1000));
        cluster.remove_client(first);
        cluster.run_until(PROMPT, |world| world.get_request(write).outcome.is_some());
        cluster.finish_write(write);
    });
}

#[test]
fn an_idle_guest_keeps_the_role_across_the_restart_of_its_node() {
    run_scenario(|cluster| {
        let guest = start_writer(cluster, A, build_local_guest(1, A));
        cluster.crash(A);
        cluster.run_for(TIMEOUT);
        let delete = CommandAction::Delete(DeleteCondition::Unused);
        assert!(matches!(decide_command(cluster, &delete), CommandOutcome::Refused(_)));

        cluster.start_node(A);
        cluster.run_until(TIMEOUT, |world| world.is_connected(guest));
        let rival = connect_as(cluster, A, build_local_guest(2, A));
        let rival_write = cluster.start_write(rival, X);
        cluster.check_blocked(rival_write, TIMEOUT);
        assert!(write_with_resends(cluster, guest, X).1 < PROMPT);
        cluster.remove_client(rival);
    });
}

#[test]
fn a_killed_guest_is_replaced_at_once_and_unfenced() {
    run_scenario(|cluster| {
        let guest = start_writer(cluster, A, build_local_guest(1, A));
        cluster.remove_client(guest);
        let successor = cluster.add_client_as(B, VOLUME, build_local_guest(2, B));
        assert!(write_with_resends(cluster, successor, X).1 < PROMPT);
        assert_eq!(cluster.get_config(VOLUME).fenced_clients, []);
    });
}

#[test]
fn a_node_without_a_connection_or_a_replica_proves_its_guests_dead() {
    for is_fenced in [false, true] {
        run_scenario(|cluster| {
            let guest = start_writer(cluster, D, build_local_guest(1, D));
            cluster.crash(D);
            cluster.remove_client(guest);
            cluster.run_for(TIMEOUT);
            if is_fenced {
                hand_over(cluster, None, None);
            }
            assert_eq!(cluster.get_config(VOLUME).has_writer(), !is_fenced);
            assert_eq!(cluster.get_config(VOLUME).fenced_clients.len(), usize::from(is_fenced));
            cluster.start_node(D);
            cluster.run_until(TIMEOUT, |world| !world.get_config(VOLUME).has_writer());
            wait_until_no_fence(cluster);
        });
    }
}

#[test]
fn a_guest_that_restarts_with_its_host_does_not_wait_for_its_predecessor() {
    run_scenario(|cluster| {
        let guest = start_writer(cluster, A, build_local_guest(1, 20));
        [A, B, C].into_iter().for_each(|node| cluster.cut_power(node));
        cluster.remove_client(guest);
        cluster.restore_all();
        let successor = connect_as(cluster, A, build_local_guest(2, A));
        assert!(write_with_resends(cluster, successor, X).1 < PROMPT);
        assert!(cluster.get_config(VOLUME).is_fenced(&cluster.get_client_id(guest)));
    });
}

#[test]
fn a_handover_fences_a_writer_whose_node_is_down() {
    run_scenario(|cluster| {
        let old_guest = start_writer(cluster, D, build_local_guest(1, D));
        cluster.crash(D);
        cluster.start_write(old_guest, X);
        hand_over(cluster, None, None);
        let guest = start_writer(cluster, E, build_local_guest(2, E));
        let value = cluster.write(guest, X);
        cluster.crash(E);
        cluster.start_node(D);
        cluster.run_for(TIMEOUT);

        check_fenced(cluster, old_guest);
        cluster.start_node(E);
        assert_eq!(cluster.read(guest, X), value);
        write_with_resends(cluster, guest, X);
    });
}

#[test]
fn a_delete_that_fences_the_writer_fails_its_requests_as_deleted() {
    let cluster = &mut Cluster::new(build_options(), 16 * 4096);
    let guest = start_writer(cluster, F, build_tcp_guest(1, 10));
    cluster.intercept(Action::Hold, &[F], ANY, |message| {
        matches!(message, Message::ToController(_, FrontendMessage::Write { .. }))
    });
    let write = cluster.start_write(guest, X);
    let delete = CommandAction::Delete(DeleteCondition::NoWriteAfter(u64::MAX));
    assert_eq!(decide_command(cluster, &delete), CommandOutcome::Done);
    assert_eq!(cluster.wait_for_outcome(write), Outcome::Failed(IoError::Deleted));
}

#[test]
fn a_handover_stops_a_busy_writer() {
    run_scenario(|cluster| {
        let guest = start_writer(cluster, F, build_tcp_guest(1, 10));
        let workload = Workload {
            max_think_time: from_millis(1),
            write_percent: 100,
            queue_depth: 16,
            unaligned_percent: 0,
            ..Workload::default()
        };
        cluster.set_workload(guest, Some(workload));
        cluster.run_for(from_millis(20));
        hand_over(cluster, None, None);
        let value = cluster.read_via(B, Y);
        cluster.stop_workload(guest);
        check_fenced(cluster, guest);
        assert_eq!(cluster.read_via(B, Y), value);
    });
}

#[test]
fn a_handover_to_a_client_drops_the_write_that_it_sent_while_fenced() {
    run_scenario(|cluster| {
        let guest = start_writer(cluster, A, build_tcp_guest(1, 10));
        hand_over(cluster, None, None);
        cluster.reconnect_client(guest, A);
        cluster.run_until(TIMEOUT, |world| world.is_connected(guest));
        let old_connection = cluster.hold_connection(guest, false).unwrap();
        let old_write = cluster.start_write(guest, X);

        let client = cluster.get_client_id(guest);
        hand_over(cluster, None, Some(client));
        cluster.release_connection(old_connection, Duration::ZERO);
        let resent_write = wait_for_last_request(cluster, guest);
        cluster.finish_write(resent_write);
        assert!(resent_write != old_write && !cluster.is_applied(old_write));
    });
}

#[test]
fn a_new_machine_under_a_dead_hosts_name_fences_the_old_ones_plain_client() {
    run_scenario(|cluster| {
        let old_client = start_writer(cluster, D, PLAIN_TCP);
        [D, E].into_iter().for_each(|node| cluster.cut_power(node));
        // E stands for the old machine, to which the client resends its write.
        cluster.reconnect_client(old_client, E);
        let old_write = cluster.start_write(old_client, X);
        cluster.wipe_disk(D);
        cluster.start_node(D);
        let client = cluster.connect(D);
        let value = cluster.write(client, X);
        cluster.remove_client(client);

        cluster.start_node(E);
        assert_eq!(cluster.wait_for_outcome(old_write), REFUSED);
        assert_eq!(cluster.read_via(C, X), value);
    });
}

#[test]
fn a_silent_tcp_guest_is_fenced_only_when_another_takes_the_role() {
    run_scenario(|cluster| {
        let guest = start_writer(cluster, A, build_tcp_guest(1, 10));
        let connection = cluster.hold_connection(guest, true).unwrap();
        cluster.run_for(TIMEOUT);
        cluster.release_connection(connection, Duration::ZERO);
        cluster.write(guest, X);

        let connection = cluster.hold_connection(guest, true).unwrap();
        let successor = cluster.add_client_as(B, VOLUME, build_tcp_guest(2, 11));
        let (value, duration) = write_with_resends(cluster, successor, X);
        assert!((WRITER_TIMEOUT..WRITER_TIMEOUT + PROMPT).contains(&duration), "{duration:?}");
        cluster.disconnect_client(successor);
        cluster.release_connection(connection, Duration::ZERO);
        cluster.reconnect_client(guest, C);
        check_fenced(cluster, guest);
        assert_eq!(cluster.read_via(C, X), value);

        // This connection is later than the fence, so it could be another process's.
        cluster.disconnect_client(guest);
        cluster.run_for(TIMEOUT);
        assert!(cluster.get_config(VOLUME).is_fenced(&cluster.get_client_id(guest)));
    });
}

#[test]
fn a_fenced_guest_reads_nothing_even_before_its_frontend_knows() {
    run_scenario(|cluster| {
        let source = start_writer(cluster, F, build_local_guest(1, F));
        let reader = cluster.connect(F);
        let statuses = cluster.intercept(Action::Drop, ANY, &[F], |message| {
            matches!(message, Message::ToFrontend(_, ControllerMessage::Status(_)))
        });
        let target = connect_as(cluster, A, build_local_guest(1, A));
        let value = cluster.write(target, X);
        let reads = [source, reader].map(|client| cluster.start_read(client, X));
        cluster.check_blocked(reads[0], from_millis(100));

        cluster.remove_rules(&[statuses]);
        assert_eq!(cluster.wait_for_outcome(reads[0]), REFUSED);
        assert_eq!(cluster.finish_read(reads[1]), value);
    });
}

#[test]
fn a_writer_yields_to_its_own_id_only_when_it_is_idle() {
    for is_tcp in [false, true] {
        run_scenario(|cluster| {
            let source = start_writer(cluster, A, ClientIdentity::for_guest(1, A, is_tcp));
            cluster.set_workload(source, Some(Workload::default()));
            cluster.run_for(from_millis(100));
            let target = connect_as(cluster, B, ClientIdentity::for_guest(1, B, is_tcp));
            let write = cluster.start_write(target, X);
            cluster.check_blocked(write, from_millis(5000));
            cluster.stop_workload(source);
            cluster
                .run_until(from_millis(1000), |world| world.get_request(write).outcome.is_some());
            cluster.finish_write(write);

            check_fenced(cluster, source);
            cluster.disconnect_client(source);
            wait_until_no_fence(cluster);
            cluster.write(target, X);
        });
    }
}

#[test]
fn a_tcp_guest_migrates_away_and_back_after_its_node_restarted() {
    for is_post_copy in [false, true] {
        run_scenario(|cluster| {
            let mut source = start_writer(cluster, A, build_tcp_guest(1, 10));
            cluster.restart(A);
            cluster.run_until(TIMEOUT, |world| world.is_connected(source));
            for (node, machine) in [(B, 11), (A, 10), (B, 11)] {
                let target = connect_as(cluster, node, build_tcp_guest(1, machine));
                if is_post_copy {
                    assert!(write_with_resends(cluster, target, X).1 < from_millis(1000));
                }
                cluster.disconnect_client(source);
                assert!(write_with_resends(cluster, target, X).1 < PROMPT);
                wait_until_no_fence(cluster);
                source = target;
            }
        });
    }
}

#[test]
fn a_guest_that_returns_right_after_its_disconnect_is_not_fenced() {
    run_scenario(|cluster| {
        let guest = start_writer(cluster, F, build_tcp_guest(1, 10));
        hand_over(cluster, None, None);
        check_fenced(cluster, guest);
        let configs = cluster.intercept(Action::Hold, &[A], ANY, match_request!(Configure(_)));
        cluster.disconnect_client(guest);
        let restarted_guest = cluster.add_client_as(F, VOLUME, build_tcp_guest(1, 10));
        let write = cluster.start_write(restarted_guest, X);
        cluster.check_blocked(write, from_millis(300));
        cluster.remove_rules(&[configs]);
        cluster.finish_write(write);
    });
}

#[test]
fn a_full_fence_list_refuses_the_displacement_and_drops_no_fence() {
    let options = WorldOptions { storage: StorageKind::Engine, ..build_options() };
    let cluster = &mut Cluster::new(options, 16 * 4096);
    let mut guests = Vec::new();
    // Plain clients share the role, so one handover fences many.
    while guests.len() < MAX_FENCE_COUNT {
        for machine in guests.len()..guests.len() + 64 {
            let identity = ClientIdentity { machine: Some(machine), ..PLAIN_TCP };
            guests.push(cluster.add_client_as(A, VOLUME, identity));
            cluster.start_write(guests[machine], Z);
        }
        let batch = &guests[guests.len() - 64..];
        cluster.run_until(TIMEOUT, |world| {
            batch.iter().all(|guest| world.get_pending_count(*guest) == 0)
        });
        hand_over(cluster, None, None);
        batch.iter().for_each(|guest| cluster.remove_client(*guest));
    }
    let writer = start_writer(cluster, A, build_tcp_guest(1, 10));
    cluster.remove_client(writer);
    let handover = decide_command(cluster, &CommandAction::Handover { to: None, client: None });
    assert!(matches!(handover, CommandOutcome::Refused(reason) if reason.contains("unfence")));
    let successor = connect_as(cluster, A, build_tcp_guest(2, 11));
    let write = cluster.start_write(successor, X);
    cluster.check_blocked(write, WRITER_TIMEOUT * 2);

    let unfence = CommandAction::Unfence(vec![cluster.get_client_id(guests[1])]);
    assert_eq!(decide_command(cluster, &unfence), CommandOutcome::Done);
    let write = wait_for_last_request(cluster, successor);
    cluster.finish_write(write);
    [A, B, C].into_iter().for_each(|node| cluster.restart(node));
    write_with_resends(cluster, successor, X);
    let config = cluster.get_config(VOLUME);
    assert_eq!(config.fenced_clients.len(), MAX_FENCE_COUNT);
    assert!(
        [guests[0], writer].iter().all(|guest| config.is_fenced(&cluster.get_client_id(*guest)))
    );
}

#[test]
fn a_guest_is_not_silent_because_its_old_connection_on_another_node_is() {
    run_scenario(|cluster| {
        let guest = start_writer(cluster, A, build_tcp_guest(1, 10));
        // The frontends' reports arrive in another order in each round.
        for node in [B, D, F, A, F, D, B, A] {
            let old_connection = cluster.hold_connection(guest, true).unwrap();
            cluster.reconnect_client(guest, node);
            write_with_resends(cluster, guest, Y);
            let rival = connect_as(cluster, C, build_tcp_guest(2, 11));
            let rival_write = cluster.start_write(rival, X);
            cluster.check_blocked(rival_write, WRITER_TIMEOUT * 2);
            cluster.remove_client(rival);
            cluster.release_connection(old_connection, Duration::ZERO);
            cluster.run_for(from_millis(1037));
        }
    });
}
