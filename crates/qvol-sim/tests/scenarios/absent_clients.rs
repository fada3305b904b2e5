//! Guests that run without a connection, or whose node is silent. QEMU reconnects only for a request.

use qvol_core::{CommandAction, CommandOutcome, DeleteCondition, Refusal};
use qvol_sim::ClientIdentity;

use crate::{cluster::*, writer_role::*};

const DELETE: CommandAction = CommandAction::Delete(DeleteCondition::Unused);

fn stop_and_start_node(cluster: &mut Cluster, node: NodeIndex, is_orderly: bool) {
    match is_orderly {
        true => _ = cluster.shut_down(node),
        false => cluster.crash(node),
    }
    cluster.start_node(node);
}

fn restart_node(cluster: &mut Cluster, node: NodeIndex, is_orderly: bool) {
    stop_and_start_node(cluster, node, is_orderly);
    cluster.run_for(TIMEOUT);
}

#[track_caller]
fn check_delete_is_refused(cluster: &mut Cluster) {
    let outcome = decide_command(cluster, &DELETE);
    assert!(matches!(outcome, CommandOutcome::Refused(_)), "{outcome:?}");
}

#[test]
fn an_idle_guest_keeps_the_role_while_it_has_not_reconnected_to_its_restarted_node() {
    for node in [A, F] {
        for (is_tcp, is_orderly) in [(false, false), (false, true), (true, false), (true, true)] {
            run_scenario_with(build_options(), |cluster| {
                let guest = start_writer(cluster, node, ClientIdentity::for_guest(1, node, is_tcp));
                cluster.set_lazy_reconnection(guest);
                restart_node(cluster, node, is_orderly);
                assert!(!cluster.is_connected(guest));

                let rival = cluster.connect(B);
                let write = cluster.start_write(rival, X);
                assert_eq!(cluster.wait_for_outcome(write), REFUSED);
                cluster.write(guest, X);
            });
        }
    }
}

/// Restarts the standalone frontend of an idle guest. Only that frontend knows whether the guest runs.
fn check_role_after_frontend_restart(host_count: usize) {
    for is_orderly in [false, true] {
        run_scenario_with(WorldOptions { host_count, ..build_options() }, |cluster| {
            let frontend = host_count;
            let guest = start_writer(cluster, frontend, build_local_guest(1, frontend));
            cluster.set_lazy_reconnection(guest);
            stop_and_start_node(cluster, frontend, is_orderly);
            cluster.run_for(from_millis(3000));
            assert!(matches!(refuse_start(cluster, B, build_local_guest(1, B)), Refusal::InUse(_)));
            cluster.remove_client(guest);
            let successor = cluster.add_client_as(B, VOLUME, build_local_guest(1, B));
            assert!(cluster.time_write(successor, X) < PROMPT);
        });
    }
}

#[test]
fn a_restarted_frontend_is_reachable_for_the_controller_of_its_idle_guest() {
    check_role_after_frontend_restart(12);
}

#[test]
fn a_restarted_frontend_is_reachable_for_a_controller_among_over_30_hosts() {
    check_role_after_frontend_restart(31);
}

#[test]
fn a_late_answer_through_a_rendezvous_host_changes_no_record_of_a_reconnected_client() {
    run_scenario(|cluster| {
        let guest = start_writer(cluster, F, build_local_guest(1, F));
        let reader = cluster.connect(F);
        for client in [guest, reader] {
            cluster.set_lazy_reconnection(client);
            cluster.read(client, X);
        }
        cluster.run_for(PROMPT);
        let answers = cluster.intercept(Action::Duplicate, &[F], &[B, C, D, E], |message| {
            matches!(message, Message::ToController(_, FrontendMessage::ClientStates(_)))
        });
        restart_node(cluster, F, false);
        cluster.wait_for_match(answers);
        cluster.write(guest, X);
        cluster.read(reader, X);
        cluster.run_for(from_millis(3000));
        let expected_version = cluster.get_config(VOLUME).version;
        cluster.remove_rules(&[answers]);
        cluster.run_for(PROMPT);
        assert_eq!(cluster.get_config(VOLUME).version, expected_version);
    });
}

#[test]
fn a_guest_that_ends_without_reconnecting_is_replaced_by_its_restart() {
    run_scenario_with(build_options(), |cluster| {
        let guest = start_writer(cluster, A, build_local_guest(1, A));
        cluster.set_lazy_reconnection(guest);
        restart_node(cluster, A, true);
        cluster.remove_client(guest);
        let successor = cluster.add_client_as(B, VOLUME, build_local_guest(1, B));
        assert!(write_with_resends(cluster, successor, X).1 < PROMPT);
    });
}

#[test]
fn a_killed_tcp_guest_restarts_at_its_address_and_needs_a_handover_elsewhere() {
    for is_lazy in [false, true] {
        run_scenario_with(build_options(), |cluster| {
            let guest = start_writer(cluster, A, build_tcp_guest(1, 10));
            if is_lazy {
                cluster.set_lazy_reconnection(guest);
            }
            restart_node(cluster, A, true);
            cluster.remove_client(guest);
            let guest = cluster.add_client_as(B, VOLUME, build_tcp_guest(1, 10));
            assert!(write_with_resends(cluster, guest, X).1 < PROMPT);

            cluster.remove_client(guest);
            cluster.run_for(TIMEOUT);
            assert!(matches!(refuse_start(cluster, B, build_tcp_guest(1, 11)), Refusal::InUse(_)));
            let label = hand_over(cluster);
            let guest = cluster.add_client_as(B, VOLUME, build_tcp_guest(label, 11));
            assert!(write_with_resends(cluster, guest, X).1 < PROMPT);
        });
    }
}

#[test]
fn a_frontend_that_stops_leaves_no_record_of_a_plain_reader() {
    let cluster = &mut Cluster::new(build_options(), 16 * 4096);
    let reader = cluster.connect(F);
    cluster.run_for(from_millis(1000));
    cluster.shut_down(F);
    cluster.remove_client(reader);
    cluster.run_for(TIMEOUT);
    assert_eq!(decide_command(cluster, &DELETE), CommandOutcome::Done);
}

#[test]
fn a_delete_is_refused_until_an_idle_reader_of_a_restarted_node_has_left() {
    let proxied = ClientIdentity { is_pinned: false, ..build_tcp_guest(1, A) };
    let identities = [build_local_guest(1, A), build_tcp_guest(1, A), proxied];
    for (identity, is_orderly) in identities.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let cluster = &mut Cluster::new(build_options(), 16 * 4096);
        let reader = connect_as(cluster, A, identity);
        cluster.set_lazy_reconnection(reader);
        cluster.read(reader, X);
        cluster.run_for(from_millis(50));
        restart_node(cluster, A, is_orderly);
        check_delete_is_refused(cluster);

        if identity.is_tcp {
            cluster.read(reader, X);
        }
        cluster.disconnect_client(reader);
        cluster.run_for(from_millis(2000));
        assert_eq!(decide_command(cluster, &DELETE), CommandOutcome::Done);
    }
}

#[test]
fn a_delete_is_refused_while_a_readers_node_is_paused_right_after_its_handshake() {
    for node in [D, F] {
        for identity in [build_local_guest(1, node), PLAIN_TCP, ClientIdentity::default()] {
            let cluster = &mut Cluster::new(build_options(), 16 * 4096);
            let reader = connect_as(cluster, node, identity);
            cluster.set_paused(node, true);
            cluster.run_for(TIMEOUT);
            check_delete_is_refused(cluster);

            cluster.set_paused(node, false);
            cluster.read(reader, X);
            cluster.remove_client(reader);
            cluster.run_for(from_millis(2000));
            assert_eq!(decide_command(cluster, &DELETE), CommandOutcome::Done);
        }
    }
}

#[test]
fn an_overtaken_report_does_not_remove_the_record_of_a_reader() {
    let cluster = &mut Cluster::new(build_options(), 16 * 4096);
    let empty_reports = cluster.intercept(Action::Duplicate, &[F], ANY, |message| {
        matches!(message, Message::ToController(_, FrontendMessage::Report { report, .. })
            if report.clients.is_empty())
    });
    cluster.read_via(F, X);
    cluster.wait_for_match(empty_reports);
    cluster.connect(F);
    cluster.set_paused(F, true);
    cluster.run_for(TIMEOUT);
    cluster.remove_rules(&[empty_reports]);
    cluster.run_for(PROMPT);
    check_delete_is_refused(cluster);
}

#[test]
fn the_exit_of_the_recorded_plain_reader_does_not_end_the_record_of_the_others() {
    let cluster = &mut Cluster::new(build_options(), 16 * 4096);
    let (recorded, reader) = (cluster.connect(F), cluster.connect(F));
    cluster.read(reader, X);
    let reports = cluster.intercept(Action::Drop, &[F], ANY, |message| {
        matches!(message, Message::ToController(_, FrontendMessage::Report { .. }))
    });
    cluster.remove_client(recorded);
    cluster.run_for(TIMEOUT);
    check_delete_is_refused(cluster);

    cluster.remove_rules(&[reports]);
    cluster.read(reader, X);
    cluster.remove_client(reader);
    cluster.run_for(from_millis(2000));
    assert_eq!(decide_command(cluster, &DELETE), CommandOutcome::Done);
}

#[test]
fn a_delete_is_refused_under_a_reader_that_found_no_room_for_its_record() {
    let cluster = &mut Cluster::new(build_options(), 16 * 4096);
    let build_tool = |label| ClientIdentity { is_pinned: false, ..build_tcp_guest(label, 10) };
    let recorded = Vec::from_iter((0..32).map(|label| connect_as(cluster, A, build_tool(label))));
    cluster.connect(F);
    cluster.set_paused(F, true);
    cluster.run_for(TIMEOUT);
    recorded.into_iter().for_each(|reader| cluster.disconnect_client(reader));
    cluster.run_until(TIMEOUT, |world| world.get_config(VOLUME).writer.readers.is_empty());
    cluster.run_for(TIMEOUT);
    check_delete_is_refused(cluster);
}

#[test]
fn a_tcp_guest_that_reconnects_right_after_its_frontends_crash_is_not_refused() {
    for (node, next_node) in [(F, F), (F, B), (A, A), (A, D)] {
        for delay_millis in [0, 80, 160, 240] {
            let cluster = &mut Cluster::new(build_options(), 16 * 4096);
            let guest = start_writer(cluster, node, build_tcp_guest(1, 10));
            cluster.run_for(from_millis(delay_millis));
            stop_and_start_node(cluster, node, false);
            cluster.reconnect_client(guest, next_node);
            cluster
                .run_until(TIMEOUT, |it| it.is_connected(guest) || it.get_refusal(guest).is_some());
            assert_eq!(
                cluster.get_refusal(guest),
                None,
                "n{node}, n{next_node}, {delay_millis} ms"
            );
        }
    }
}
