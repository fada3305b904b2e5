//! Several processes with the options and the address of one TCP guest.

use qvol_core::Refusal;

use crate::{cluster::*, writer_role::*};

#[test]
fn a_second_guest_with_the_same_identity_is_refused_while_the_first_is_connected() {
    for node in [F, B] {
        run_scenario_with(build_options(), |cluster| {
            let first = start_writer(cluster, F, build_tcp_guest(1, 10));
            let second = cluster.add_client_as(node, VOLUME, build_tcp_guest(1, 10));
            assert!(matches!(wait_for_refusal(cluster, second, PROMPT_REFUSAL), Refusal::InUse(_)));
            cluster.restart(A);
            cluster.run_for(TIMEOUT);
            assert!(!cluster.is_connected(second));
            cluster.write(first, X);

            cluster.remove_client(first);
            assert!(cluster.time_write(second, X) < PROMPT_REFUSAL);
        });
    }
}

#[test]
fn a_tool_with_the_guests_id_and_address_neither_takes_nor_ends_its_role() {
    run_scenario_with(build_options(), |cluster| {
        let identity = build_tcp_guest(1, 10);
        let guest = start_writer(cluster, A, identity);
        let tool =
            connect_as(cluster, A, qvol_sim::ClientIdentity { is_pinned: false, ..identity });
        let write = cluster.start_write(tool, X);
        assert_eq!(cluster.wait_for_outcome(write), REFUSED);
        cluster.disconnect_client(tool);
        cluster.run_for(TIMEOUT);
        cluster.write(guest, X);
    });
}

#[test]
fn a_reader_with_a_tools_id_does_not_end_the_role_of_the_connected_tool() {
    for (reader_node, has_reconnected) in [(A, false), (A, true), (B, false), (B, true)] {
        run_scenario_with(build_options(), |cluster| {
            let identity = qvol_sim::ClientIdentity { is_pinned: false, ..build_tcp_guest(1, 10) };
            let tool = start_writer(cluster, A, identity);
            if has_reconnected {
                cluster.restart(A);
                cluster.read(tool, Z);
            }
            let reader = connect_as(cluster, reader_node, identity);
            cluster.read(reader, Z);
            cluster.disconnect_client(reader);
            cluster.run_for(TIMEOUT);
            assert!(is_holder(cluster, tool), "{reader_node}, {has_reconnected}");

            if has_reconnected {
                // A write records the new connection.
                write_with_resends(cluster, tool, X);
            }
            cluster.disconnect_client(tool);
            cluster.run_until(PROMPT, |world| !world.get_config(VOLUME).writer.has_holder());
        });
    }
}

#[test]
fn a_reader_with_a_tools_identity_does_not_end_the_role_of_the_disconnected_tool() {
    let build_tool = |is_tcp| qvol_sim::ClientIdentity {
        is_pinned: false,
        ..qvol_sim::ClientIdentity::for_guest(1, D, is_tcp)
    };
    let plain = qvol_sim::ClientIdentity { machine: Some(10), ..PLAIN_TCP };
    for identity in [build_tool(false), build_tool(true), plain] {
        run_scenario_with(build_options(), |cluster| {
            let tool = start_writer(cluster, D, identity);
            cluster.set_lazy_reconnection(tool);
            cluster.restart(D);
            let reader = connect_as(cluster, D, identity);
            cluster.read(reader, Z);
            cluster.disconnect_client(reader);
            cluster.run_for(TIMEOUT);
            assert!(!cluster.is_connected(tool) && is_holder(cluster, tool), "{identity:?}");

            hand_over(cluster);
            let write = cluster.start_write(tool, X);
            assert_eq!(cluster.wait_for_outcome(write), REFUSED);
        });
    }
}

#[test]
fn a_guest_that_reconnects_behind_a_proxy_writes_as_soon_as_its_old_connection_has_ended() {
    for node in [A, B] {
        run_scenario(|cluster| {
            let guest = start_writer(cluster, A, build_tcp_guest(1, 10));
            let old_connection = cluster.hold_connection(guest).unwrap();
            let old_write = cluster.start_write(guest, X);
            cluster.reconnect_client(guest, node);
            let write = cluster.find_last_attempt(old_write);
            cluster.check_blocked(write, from_millis(1000));
            cluster.release_connection(old_connection, from_millis(100));
            cluster.run_until(PROMPT_REFUSAL, |world| world.get_pending_count(guest) == 0);
            let expected = cluster.finish_write(write);
            cluster.run_for(TIMEOUT);
            assert_eq!(cluster.read_via(C, X), expected);
        });
    }
}
