//! Guests that run without a connection, or whose node is silent. QEMU reconnects only for a request.

use qvol_core::{CommandAction, CommandOutcome, DeleteCondition};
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
                cluster.check_blocked(write, from_millis(19_000));
                assert_eq!(cluster.wait_for_outcome(write), REFUSED);
                cluster.write(guest, X);
            });
        }
    }
}

/// Restarts the standalone frontend of an idle guest. A rival writes soon after `writer_timeout`.
fn check_role_after_frontend_restart(host_count: usize) {
    for is_orderly in [false, true] {
        run_scenario_with(WorldOptions { host_count, ..build_options() }, |cluster| {
            let frontend = host_count;
            let guest = start_writer(cluster, frontend, build_local_guest(1, frontend));
            cluster.set_lazy_reconnection(guest);
            stop_and_start_node(cluster, frontend, is_orderly);
            cluster.run_for(WRITER_TIMEOUT);
            let rival = cluster.connect(B);
            let write = cluster.start_write(rival, X);
            cluster.run_for(WRITER_TIMEOUT);
            assert!(cluster.get_request(write).outcome.is_none(), "the rival took the role");
            cluster.remove_client(rival);
            cluster.write(guest, X);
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
        let reader = connect_as(cluster, F, build_local_guest(2, F));
        for client in [guest, reader] {
            cluster.set_lazy_reconnection(client);
            cluster.read(client, X);
        }
        cluster.run_for(PROMPT);
        let answers = cluster.intercept(Action::Duplicate, &[F], &[B, C, D, E], |message| {
            matches!(message, Message::ToController(_, FrontendMessage::AbsentClients(_)))
        });
        restart_node(cluster, F, false);
        cluster.wait_for_match(answers);
        cluster.write(guest, X);
        cluster.read(reader, X);
        cluster.run_for(WRITER_TIMEOUT);
        let expected_version = cluster.get_config(VOLUME).version;
        cluster.remove_rules(&[answers]);
        cluster.run_for(PROMPT);
        assert_eq!(cluster.get_config(VOLUME).version, expected_version);
    });
}

#[test]
fn a_guest_that_ends_without_reconnecting_is_replaced_by_its_restart() {
    // The first dies with its process, the second with its machine's boot, and the third is remote.
    for identity in [build_local_guest(1, A), build_local_guest(1, 20), build_tcp_guest(1, 10)] {
        run_scenario_with(build_options(), |cluster| {
            let guest = start_writer(cluster, A, identity);
            cluster.set_lazy_reconnection(guest);
            restart_node(cluster, A, true);
            cluster.remove_client(guest);
            let successor = connect_as(cluster, B, ClientIdentity { machine: Some(B), ..identity });
            assert!(write_with_resends(cluster, successor, X).1 < PROMPT);
        });
    }
}

#[test]
fn a_tcp_guest_that_has_reconnected_and_died_is_displaced() {
    run_scenario_with(build_options(), |cluster| {
        let guest = start_writer(cluster, A, build_tcp_guest(1, 10));
        restart_node(cluster, A, true);
        cluster.remove_client(guest);
        let successor = connect_as(cluster, B, build_tcp_guest(2, 11));
        assert!(write_with_resends(cluster, successor, X).1 < WRITER_TIMEOUT + PROMPT);
    });
}

#[test]
fn a_tcp_guest_that_dies_before_it_reconnects_is_displaced() {
    run_scenario_with(build_options(), |cluster| {
        let guest = start_writer(cluster, A, build_tcp_guest(1, 10));
        cluster.set_lazy_reconnection(guest);
        restart_node(cluster, A, true);
        cluster.remove_client(guest);
        let successor = connect_as(cluster, B, build_tcp_guest(2, 11));
        assert!(write_with_resends(cluster, successor, X).1 < WRITER_TIMEOUT + PROMPT);
    });
}

#[test]
fn a_takeover_does_not_restart_the_silence_of_a_dead_writer() {
    run_scenario_with(build_options(), |cluster| {
        let guest = start_writer(cluster, A, build_tcp_guest(1, 10));
        cluster.remove_client(guest);
        let successor = connect_as(cluster, F, build_tcp_guest(2, 11));
        cluster.start_write(successor, X);
        for _ in 0..4 {
            let controller = cluster.get_controller(VOLUME);
            cluster.restart(controller);
            cluster.run_for(from_millis(2000));
        }
        assert_eq!(cluster.get_pending_count(successor), 0);
        cluster.check_no_request_failed();
    });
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
    for (is_tcp, is_orderly) in [(false, false), (false, true), (true, false), (true, true)] {
        let cluster = &mut Cluster::new(build_options(), 16 * 4096);
        let reader = connect_as(cluster, A, ClientIdentity::for_guest(1, A, is_tcp));
        cluster.set_lazy_reconnection(reader);
        cluster.read(reader, X);
        cluster.run_for(from_millis(50));
        restart_node(cluster, A, is_orderly);
        check_delete_is_refused(cluster);

        if is_tcp {
            cluster.read(reader, X);
        }
        cluster.disconnect_client(reader);
        cluster.run_for(from_millis(2000));
        assert_eq!(decide_command(cluster, &DELETE), CommandOutcome::Done);
    }
}

#[test]
fn a_delete_is_refused_while_a_readers_node_is_paused() {
    for node in [D, F] {
        for identity in [build_local_guest(1, node), PLAIN_TCP] {
            let cluster = &mut Cluster::new(build_options(), 16 * 4096);
            let reader = connect_as(cluster, node, identity);
            cluster.run_for(from_millis(3000));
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
