//! Several processes with the options and the address of one TCP guest.

use crate::{cluster::*, writer_role::*};

#[test]
fn a_second_guest_with_the_same_identity_is_refused_while_the_first_is_connected() {
    for node in [F, B] {
        run_scenario_with(build_options(), |cluster| {
            let first = start_writer(cluster, F, build_tcp_guest(1, 10));
            let second = connect_as(cluster, node, build_tcp_guest(1, 10));
            let write = cluster.start_write(second, X);
            cluster.check_blocked(write, from_millis(5000));
            cluster.restart(A);
            cluster.check_blocked(write, from_millis(14_000));
            assert_eq!(cluster.wait_for_outcome(write), REFUSED);
            cluster.write(first, X);

            cluster.remove_client(first);
            assert!(cluster.time_write(second, X) < PROMPT);
        });
    }
}

#[test]
fn a_tool_with_the_guests_identity_does_not_end_the_role_of_a_connected_guest() {
    for (tool_node, has_reconnected) in [(A, true), (B, false), (B, true)] {
        run_scenario_with(build_options(), |cluster| {
            let guest = start_writer(cluster, A, build_tcp_guest(1, 10));
            if has_reconnected {
                cluster.restart(A);
                cluster.read(guest, Z);
            }
            let tool = connect_as(cluster, tool_node, build_tcp_guest(1, 10));
            cluster.read(tool, Z);
            cluster.disconnect_client(tool);
            cluster.run_for(TIMEOUT);
            assert!(cluster.get_config(VOLUME).has_writer());

            cluster.disconnect_client(guest);
            cluster.run_until(PROMPT, |world| !world.get_config(VOLUME).has_writer());
        });
    }
}

#[test]
fn a_guest_that_reconnects_behind_a_proxy_writes_as_soon_as_its_old_connection_has_ended() {
    for node in [A, B] {
        run_scenario(|cluster| {
            let guest = start_writer(cluster, A, build_tcp_guest(1, 10));
            let old_connection = cluster.hold_connection(guest, false).unwrap();
            let old_write = cluster.start_write(guest, X);
            cluster.reconnect_client(guest, node);
            let write = cluster.find_last_attempt(old_write);
            cluster.check_blocked(write, from_millis(1000));
            cluster.release_connection(old_connection, from_millis(100));
            cluster.run_until(PROMPT, |world| world.get_pending_count(guest) == 0);
            let expected = cluster.finish_write(write);
            cluster.run_for(TIMEOUT);
            assert_eq!(cluster.read_via(C, X), expected);
        });
    }
}
