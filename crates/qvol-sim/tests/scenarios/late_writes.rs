//! Writes of a closed connection that arrive, or get their turn, after another client has gone on.

use qvol_core::{FrontendMessage, Message};
use qvol_sim::ClientIdentity;

use crate::{cluster::*, writer_role::*};

const OTHER_PLAIN_TCP: ClientIdentity = ClientIdentity { machine: Some(11), ..PLAIN_TCP };
const TAGGED_TCP: ClientIdentity = ClientIdentity { suffix: 1, ..PLAIN_TCP };

/// `late` sends a write that is delayed, and exits. `next` then writes that block.
#[track_caller]
fn check_late_write_is_dropped(
    cluster: &mut Cluster,
    late: ClientIndex,
    next: ClientIndex,
    is_role_released: bool,
) {
    let connection = cluster.hold_connection(late).unwrap();
    cluster.start_write(late, X);
    cluster.remove_client(late);
    let (expected, _) = write_with_resends(cluster, next, X);
    if is_role_released {
        cluster.disconnect_client(next);
    }
    cluster.run_for(from_millis(1000));
    cluster.release_connection(connection, TIMEOUT);
    cluster.run_for(TIMEOUT);
    assert_eq!(cluster.read_via(C, X), expected);
    assert_eq!(cluster.get_config(VOLUME).writer.fences, []);
}

#[test]
fn a_late_write_does_not_replace_that_of_another_group_at_its_address() {
    let other_tag = ClientIdentity { suffix: 2, ..PLAIN_TCP };
    for (late, next) in [(PLAIN_TCP, PLAIN_TCP), (TAGGED_TCP, other_tag), (PLAIN_TCP, TAGGED_TCP)] {
        for (node, is_role_released) in [(A, false), (A, true), (B, false), (B, true)] {
            run_scenario(|cluster| {
                let next = start_writer(cluster, node, next);
                let late = start_writer(cluster, A, late);
                check_late_write_is_dropped(cluster, late, next, is_role_released);
            });
        }
    }
}

#[test]
fn a_guests_late_first_write_does_not_replace_a_plain_clients() {
    for node in [A, B] {
        for has_role_first in [false, true] {
            run_scenario(|cluster| {
                let start = if has_role_first { start_writer } else { connect_as };
                let next = start(cluster, node, OTHER_PLAIN_TCP);
                // Beside a holder, the guest's handshake succeeds only because no guest has written.
                let late = connect_as(cluster, A, build_tcp_guest(1, 10));
                check_late_write_is_dropped(cluster, late, next, true);
            });
        }
    }
}

#[test]
fn the_connections_of_one_group_write_in_turn_without_a_close_or_a_config_change() {
    for identity in [TAGGED_TCP, ClientIdentity::default()] {
        run_scenario(|cluster| {
            let clients = [(); 3].map(|()| start_writer(cluster, A, identity));
            let generation = cluster.get_config(VOLUME).writer.generation;
            for client in clients.repeat(3) {
                cluster.check_success(client, Access::Write, get_sectors(X));
            }
            assert_eq!(cluster.get_config(VOLUME).writer.generation, generation);
        });
    }
}

#[test]
fn a_superseded_unix_socket_writes_only_if_its_peer_is_still_open() {
    for is_closed in [false, true] {
        run_scenario(|cluster| {
            let idle = connect_as(cluster, F, ClientIdentity::default());
            let other = start_writer(cluster, B, PLAIN_TCP);
            let mut expected = cluster.write(other, X);
            cluster.disconnect_client(other);
            wait_until_no_holder(cluster);
            let connection = cluster.hold_connection(idle).unwrap();
            let write = cluster.start_write(idle, X);
            if is_closed {
                cluster.remove_client(idle);
            }
            cluster.release_connection(connection, TIMEOUT);
            if !is_closed {
                expected = cluster.finish_write(write);
            }
            cluster.run_for(TIMEOUT * 2);
            assert_eq!(cluster.read_via(C, X), expected);
        });
    }
}

#[test]
fn a_handshake_waits_for_a_draining_socket_but_not_for_an_open_one() {
    run_scenario(|cluster| {
        let first = cluster.attach_writer(F);
        let writes = cluster.intercept(Action::Hold, &[F], ANY, |message| {
            matches!(message, Message::ToController(_, FrontendMessage::Write { .. }))
        });
        let write = cluster.start_write(first, X);
        cluster.wait_for_match(writes);
        connect_as(cluster, F, PLAIN_TCP);
        cluster.start_draining(first);
        let second = cluster.add_client_as(F, VOLUME, PLAIN_TCP);
        cluster.run_for(PROMPT);
        assert!(!cluster.is_connected(second));
        cluster.remove_rules(&[writes]);
        let expected = cluster.finish_write(write);
        cluster.disconnect_client(first);
        assert_eq!(cluster.read(second, X), expected);
        // Its number follows that write, so it needs no reconnection.
        cluster.check_success(second, Access::Write, get_sectors(X));
    });
}

/// Returns after a guest's write has begun to wait at the controller on A, for a member with space.
fn start_write_without_space(cluster: &mut Cluster, guest: ClientIndex) {
    cluster.crash(C);
    cluster.set_disk_conditions(B, DiskConditions { is_full: true, ..Default::default() });
    cluster.run_for(from_millis(3000));
    let write = cluster.submit(guest, Access::Write, 0..get_sectors(Y).end);
    cluster.check_blocked(write, from_millis(100));
}

#[test]
fn a_block_does_not_change_after_the_next_handshake_on_the_closed_connections_frontend() {
    for is_frontend_restarted in [false, true] {
        run_scenario_with(build_options(), |cluster| {
            let guest = start_writer(cluster, F, build_tcp_guest(1, 10));
            cluster.write(guest, X);
            start_write_without_space(cluster, guest);
            if is_frontend_restarted {
                cluster.restart(F);
            }
            cluster.remove_client(guest);
            cluster.run_for(from_millis(4000));

            let reader = connect_as(cluster, F, build_tcp_guest(1, 10));
            let expected = cluster.read(reader, X);
            cluster.restore_all();
            cluster.run_for(TIMEOUT);
            assert_eq!(cluster.read(reader, X), expected);
        });
    }
}

#[test]
fn a_handshake_does_not_wait_for_a_closed_connections_write_that_lacks_space() {
    run_scenario_with(build_options(), |cluster| {
        let guest = start_writer(cluster, A, build_tcp_guest(1, 10));
        let expected = cluster.write(guest, X);
        start_write_without_space(cluster, guest);
        cluster.remove_client(guest);
        assert_eq!(cluster.read_via(A, X), expected);
    });
}

#[test]
fn a_dead_clients_write_that_waits_for_the_role_does_not_replace_a_later_one() {
    run_scenario(|cluster| {
        let holder = start_writer(cluster, A, ClientIdentity::default());
        let job = connect_as(cluster, A, PLAIN_TCP);
        let write = cluster.start_write(job, X);
        cluster.check_blocked(write, from_millis(1000));
        // The FIN waits behind the writes that the node has no room for.
        let connection = cluster.hold_connection(job).unwrap();
        cluster.remove_client(job);
        cluster.release_connection(connection, TIMEOUT);
        let expected = cluster.write(holder, X);
        cluster.disconnect_client(holder);
        cluster.run_for(TIMEOUT);
        assert_eq!(cluster.read_via(C, X), expected);
    });
}
