//! Which closed connection ends the writer role or a fence.

use crate::{cluster::*, writer_role::*};

#[test]
fn a_reader_with_the_guests_options_ends_neither_its_role_nor_its_fence() {
    run_scenario(|cluster| {
        let identity = build_tcp_guest(1, 10);
        let guest = start_writer(cluster, A, identity);
        let writer = cluster.get_config(VOLUME).writer.clone();
        let [first_reader, second_reader] = [(); 2].map(|()| connect_as(cluster, A, identity));
        cluster.disconnect_client(first_reader);
        cluster.run_for(TIMEOUT);
        assert_eq!(cluster.get_config(VOLUME).writer, writer);

        hand_over(cluster, None, None);
        cluster.disconnect_client(second_reader);
        cluster.run_for(TIMEOUT);
        check_fenced(cluster, guest);
        cluster.remove_client(guest);
        cluster.run_for(TIMEOUT);
        assert_eq!(cluster.get_config(VOLUME).fenced_clients.len(), 1);
    });
}

#[test]
fn a_disconnect_counts_once_the_node_sees_that_the_writing_connection_was_replaced() {
    run_scenario(|cluster| {
        let guest = start_writer(cluster, A, build_tcp_guest(1, 10));
        let old_connection = cluster.hold_connection(guest, false).unwrap();
        cluster.reconnect_client(guest, A);
        cluster.run_until(TIMEOUT, |world| world.is_connected(guest));
        cluster.disconnect_client(guest);
        // The next keepalive probe is answered with a reset.
        cluster.release_connection(old_connection, from_millis(1000));
        cluster
            .run_until(from_millis(1000) + PROMPT, |world| !world.get_config(VOLUME).has_writer());
    });
}

#[test]
fn a_claim_that_commits_after_an_outage_does_not_outlive_its_client() {
    run_scenario(|cluster| {
        let client = connect_as(cluster, A, PLAIN_TCP);
        cluster.run_for(from_millis(1000));
        [B, C].into_iter().for_each(|node| cluster.crash(node));
        cluster.start_write(client, X);
        cluster.run_for(from_millis(100));
        cluster.remove_client(client);
        cluster.run_for(TIMEOUT);
        cluster.start_node(B);
        cluster.run_for(TIMEOUT);

        assert!(!cluster.get_config(VOLUME).has_writer());
        let successor = connect_as(cluster, B, build_tcp_guest(1, 11));
        assert!(write_with_resends(cluster, successor, X).1 < PROMPT);
        assert_eq!(cluster.get_config(VOLUME).fenced_clients, []);
    });
}

#[test]
fn a_closed_plain_connections_write_does_not_follow_a_guest_on_its_frontend() {
    run_scenario(|cluster| {
        let guest = start_writer(cluster, A, build_tcp_guest(1, 10));
        let client = connect_as(cluster, A, PLAIN_TCP);
        cluster.start_write(client, X);
        cluster.run_for(from_millis(100));
        let connection = cluster.hold_connection(client, false).unwrap();
        cluster.remove_client(client);
        let expected = cluster.write(guest, X);
        cluster.release_connection(connection, TIMEOUT);
        cluster.disconnect_client(guest);
        cluster.run_for(TIMEOUT);

        assert_eq!(cluster.read_via(B, X), expected);
    });
}
