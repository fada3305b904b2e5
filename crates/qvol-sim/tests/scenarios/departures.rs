//! Which closed connection ends the writer role or a fence.

use qvol_core::{CommandAction, CommandOutcome};
use qvol_sim::ClientIdentity;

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

#[test]
fn a_named_guest_that_disconnects_before_it_writes_gives_up_the_role() {
    for is_fenced in [false, true] {
        run_scenario_with(build_options(), |cluster| {
            let guest = connect_as(cluster, A, build_tcp_guest(1, 10));
            if is_fenced {
                cluster.write(guest, X);
                hand_over(cluster, None, None);
            }
            let client = cluster.get_client_id(guest);
            hand_over(cluster, None, Some(client));
            cluster.disconnect_client(guest);
            cluster.run_until(PROMPT, |world| !world.get_config(VOLUME).has_writer());
        });
    }
}

/// [`Cluster::write`] fails if the connection is closed. libvirt before 9.2 cannot reconnect.
#[test]
fn a_guest_keeps_its_connection_however_its_predecessor_ends() {
    let endings: [fn(&mut Cluster, ClientIndex, ClientIndex); 4] = [
        |cluster, old, _| cluster.remove_client(old),
        |cluster, old, _| {
            hand_over(cluster, None, None);
            let unfence = CommandAction::Unfence(vec![cluster.get_client_id(old)]);
            assert_eq!(decide_command(cluster, &unfence), CommandOutcome::Done);
        },
        |cluster, _, new| hand_over(cluster, None, Some(cluster.get_client_id(new))),
        |cluster, old, new| {
            for client in [new, old, new] {
                hand_over(cluster, None, Some(cluster.get_client_id(client)));
            }
        },
    ];
    for end_predecessor in endings {
        run_scenario_with(build_options(), |cluster| {
            let old = start_writer(cluster, A, build_local_guest(1, A));
            let new = connect_as(cluster, F, build_local_guest(2, F));
            end_predecessor(cluster, old, new);
            cluster.run_for(from_millis(2000));
            cluster.write(new, X);
        });
    }
}

#[test]
fn the_most_plain_clients_that_lost_their_connections_do_not_lock_out_another() {
    let cluster = &mut Cluster::new(build_options(), 16 * 4096);
    let clients = Vec::from_iter((0..256).map(|machine| {
        let identity = ClientIdentity { machine: Some(machine), ..PLAIN_TCP };
        let client = cluster.add_client_as(A, VOLUME, identity);
        cluster.start_write(client, Z);
        client
    }));
    cluster.run_until(TIMEOUT, |world| clients.iter().all(|it| world.get_pending_count(*it) == 0));
    cluster.crash(A);
    clients[1..].iter().for_each(|client| cluster.remove_client(*client));
    cluster.start_node(A);
    let client = cluster.connect(A);
    assert!(cluster.time_write(client, X) < WRITER_TIMEOUT * 2);
    cluster.write(clients[0], X);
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
        cluster.write(reader, X);
    });
}

/// The socket of the kernel's NBD client outlives its process, and only its own frontend sees it.
#[test]
fn another_frontends_proof_of_death_waits_for_the_writer_timeout() {
    run_scenario_with(build_options(), |cluster| {
        let writer = start_writer(cluster, F, ClientIdentity::default());
        let rival = cluster.connect(B);
        cluster.set_paused(F, true);
        cluster.remove_client(writer);
        let write = cluster.start_write(rival, X);
        cluster.check_blocked(write, from_millis(2500));
        cluster.finish_write(write);
    });
}

#[test]
fn a_frontend_that_stops_commits_the_disconnect_that_it_has_received() {
    run_scenario_with(build_options(), |cluster| {
        let job = start_writer(cluster, F, build_tcp_guest(1, 10));
        let first_report = std::cell::Cell::new(true);
        cluster.intercept(Action::Drop, &[F], ANY, move |message| {
            matches!(message, Message::ToController(_, FrontendMessage::Report(report))
                if !report.departures.is_empty() && first_report.take())
        });
        cluster.disconnect_client(job);
        cluster.shut_down(F);
        cluster.run_until(PROMPT, |world| !world.get_config(VOLUME).has_writer());
    });
}

#[test]
fn a_handover_to_a_node_chooses_its_only_guest_and_does_not_guess() {
    run_scenario_with(build_options(), |cluster| {
        let to = Some(cluster.get_node_id(D));
        let old = connect_as(cluster, D, build_local_guest(1, D));
        hand_over(cluster, to, None);
        let waiting = connect_as(cluster, B, build_local_guest(2, B));
        let write = cluster.start_write(waiting, X);
        cluster.check_blocked(write, TIMEOUT);

        hand_over(cluster, None, None);
        cluster.finish_write(write);
        connect_as(cluster, D, build_local_guest(3, D));
        let outcome = decide_command(cluster, &CommandAction::Handover { to, client: None });
        assert!(matches!(outcome, CommandOutcome::Refused(reason) if reason.contains("--client")));
        check_fenced(cluster, old);
    });
}
