//! Which closed connection ends the writer role or a fence.

use qvol_sim::ClientIdentity;

use crate::{cluster::*, writer_role::*};

#[test]
fn a_reader_at_a_fenced_tools_address_does_not_end_its_fence() {
    run_scenario(|cluster| {
        let reader = connect_as(cluster, A, PLAIN_TCP);
        let tool = start_writer(cluster, A, PLAIN_TCP);
        hand_over(cluster);
        cluster.disconnect_client(reader);
        cluster.run_for(TIMEOUT);
        let write = cluster.start_write(tool, X);
        assert_eq!(cluster.wait_for_outcome(write), REFUSED);
        cluster.disconnect_client(tool);
        wait_until_no_fence(cluster);
    });
}

#[test]
fn a_guest_that_disconnects_before_it_writes_gives_up_the_role() {
    run_scenario_with(build_options(), |cluster| {
        let label = hand_over(cluster);
        let guest = connect_as(cluster, A, build_tcp_guest(label, 10));
        assert!(is_holder(cluster, guest));
        cluster.disconnect_client(guest);
        cluster.run_until(PROMPT, |world| !world.get_config(VOLUME).writer.has_holder());
    });
}

#[test]
fn a_tool_with_an_id_gives_up_the_role_only_on_a_connection_that_has_written() {
    run_scenario_with(build_options(), |cluster| {
        let identity = ClientIdentity { is_pinned: false, ..build_tcp_guest(1, 10) };
        let tool = start_writer(cluster, A, identity);
        cluster.restart(A);
        cluster.read(tool, X);
        cluster.disconnect_client(tool);
        cluster.run_for(TIMEOUT);
        assert!(cluster.get_config(VOLUME).writer.has_holder());

        let tool = connect_as(cluster, A, identity);
        assert!(cluster.time_write(tool, X) < PROMPT);
        cluster.disconnect_client(tool);
        cluster.run_until(PROMPT, |world| !world.get_config(VOLUME).writer.has_holder());
    });
}

#[test]
fn the_most_plain_processes_that_exited_unobserved_do_not_lock_out_another() {
    let cluster = &mut Cluster::new(build_options(), 16 * 4096);
    let clients = Vec::from_iter((0..256).map(|_| cluster.add_client(A, VOLUME)));
    clients.iter().for_each(|client| _ = cluster.start_write(*client, Z));
    cluster.run_until(TIMEOUT, |world| clients.iter().all(|it| world.get_pending_count(*it) == 0));
    cluster.crash(A);
    clients[1..].iter().for_each(|client| cluster.remove_client(*client));
    cluster.start_node(A);
    let client = cluster.connect(A);
    assert!(cluster.time_write(client, X) < PROMPT);
    cluster.write(clients[0], X);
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

        assert!(!cluster.get_config(VOLUME).writer.has_holder());
        let successor = connect_as(cluster, B, build_tcp_guest(1, 11));
        assert!(write_with_resends(cluster, successor, X).1 < PROMPT);
        assert_eq!(cluster.get_config(VOLUME).writer.fences, []);
    });
}

#[test]
fn a_closed_plain_connections_write_does_not_follow_a_guest_on_its_frontend() {
    run_scenario(|cluster| {
        let guest = start_writer(cluster, A, build_tcp_guest(1, 10));
        let client = connect_as(cluster, A, PLAIN_TCP);
        cluster.start_write(client, X);
        cluster.run_for(from_millis(100));
        let connection = cluster.hold_connection(client).unwrap();
        cluster.remove_client(client);
        let expected = cluster.write(guest, X);
        cluster.release_connection(connection, TIMEOUT);
        cluster.disconnect_client(guest);
        cluster.run_for(TIMEOUT);

        assert_eq!(cluster.read_via(B, X), expected);
    });
}

#[test]
fn a_reader_at_a_departed_tools_address_does_not_keep_the_role() {
    run_scenario_with(build_options(), |cluster| {
        let reader = connect_as(cluster, A, PLAIN_TCP);
        let tool = start_writer(cluster, A, PLAIN_TCP);
        cluster.disconnect_client(tool);
        let guest = connect_as(cluster, B, build_local_guest(1, B));
        assert!(cluster.time_write(guest, X) < PROMPT);
        cluster.read(reader, X);
        cluster.disconnect_client(guest);
        write_with_resends(cluster, reader, X);
    });
}

#[test]
fn a_frontend_that_stops_commits_the_disconnect_that_it_has_received() {
    run_scenario_with(build_options(), |cluster| {
        let job = start_writer(cluster, F, build_tcp_guest(1, 10));
        let first_report = std::cell::Cell::new(true);
        cluster.intercept(Action::Drop, &[F], ANY, move |message| {
            matches!(message, Message::ToController(_, FrontendMessage::Report { report, .. })
                if !report.departures.is_empty() && first_report.take())
        });
        cluster.disconnect_client(job);
        cluster.shut_down(F);
        cluster.run_until(PROMPT, |world| !world.get_config(VOLUME).writer.has_holder());
    });
}

#[test]
fn a_guests_process_ends_only_with_its_last_connection() {
    run_scenario(|cluster| {
        let guest = start_writer(cluster, A, build_local_guest(1, A));
        let first_connection = cluster.hold_connection(guest).unwrap();
        cluster.reconnect_client(guest, A);
        cluster.read(guest, X);
        cluster.disconnect_client(guest);
        cluster.run_for(TIMEOUT);
        assert!(is_holder(cluster, guest));
        cluster.release_connection(first_connection, from_millis(100));
        wait_until_no_holder(cluster);
    });
}
