//! The shortest histories in which a weaker writer rule loses data or locks a guest out. Each test's
//! comment names the weaker rule. See `journal/declared-migrations.md`.

use qvol_core::{Call, CommandAction, CommandOutcome, Refusal, Reply};
use qvol_sim::{ClientIdentity, format_guest_id};

use crate::{cluster::*, migrations::*, writer_role::*};

/// `client` sends a write that is delayed, and exits. Returns the step that delivers it.
fn delay_last_write(
    cluster: &mut Cluster,
    client: ClientIndex,
) -> impl FnOnce(&mut Cluster) + use<> {
    let connection = cluster.hold_connection(client).unwrap();
    let write = cluster.start_write(client, X);
    cluster.remove_client(client);
    move |cluster| {
        cluster.release_connection(connection, TIMEOUT);
        cluster.run_for(TIMEOUT);
        assert!(!cluster.is_applied(write), "the late write was applied");
    }
}

/// An adoption leaves the other readers unfenced.
#[test]
fn a_second_guest_from_before_the_adoption_neither_writes_nor_migrates() {
    run_scenario(|cluster| {
        let guests = [A, B].map(|node| connect_as(cluster, node, build_local_guest(1, node)));
        cluster.read(guests[1], X);
        assert!(declare_migration(cluster, guests[1], D).unwrap_err().contains("never written"));
        cluster.write(guests[0], X);
        assert!(declare_migration(cluster, guests[1], D).unwrap_err().contains("same name"));
        cluster.disconnect_client(guests[0]);
        wait_until_no_holder(cluster);
        check_fenced(cluster, guests[1]);
        assert_eq!(refuse_reconnection(cluster, guests[1]), Refusal::FencedGuest);
    });
}

/// Any connection of the holder's address writes, or the newest one does.
#[test]
fn a_late_write_loses_to_an_older_and_to_a_newer_connection_from_its_address() {
    for late_index in [0, 1] {
        run_scenario(|cluster| {
            let tools = [(); 2].map(|()| connect_as(cluster, A, PLAIN_TCP));
            let deliver = delay_last_write(cluster, tools[late_index]);
            cluster.write(tools[1 - late_index], X);
            deliver(cluster);
        });
    }
}

/// NBD_CMD_DISC on any connection ends the client.
#[test]
fn a_predecessors_late_disconnect_does_not_free_the_role_of_a_running_guest() {
    run_scenario(|cluster| {
        let old_guest = start_guest(cluster, D, true);
        let connection = cluster.hold_connection(old_guest).unwrap();
        cluster.disconnect_client(old_guest);
        cluster.set_paused(D, true);
        let guest = start_writer(cluster, B, build_tcp_guest(1, D));
        cluster.set_paused(D, false);
        cluster.release_connection(connection, from_millis(1));
        cluster.run_for(TIMEOUT);
        assert!(matches!(refuse_start(cluster, C, build_tcp_guest(1, 11)), Refusal::InUse(_)));
        cluster.write(guest, X);
    });
}

/// Any frontend's proof of exit ends a tool. The kernel's NBD client keeps its socket.
#[test]
fn only_its_own_frontend_ends_a_tool_or_its_fence() {
    run_scenario(|cluster| {
        let tool = start_writer(cluster, F, ClientIdentity::default());
        let rival = cluster.connect(B);
        cluster.set_paused(F, true);
        cluster.remove_client(tool);
        let write = cluster.start_write(rival, X);
        cluster.check_blocked(write, TIMEOUT);
        hand_over(cluster);
        cluster.finish_write(write);
        cluster.run_for(TIMEOUT);
        assert!(cluster.get_config(VOLUME).writer.is_fenced(&cluster.get_client_id(tool)));
        cluster.set_paused(F, false);
        wait_until_no_fence(cluster);
    });
}

/// Commands ignore the config's version.
#[test]
fn a_late_handover_does_not_fence_a_guest_that_its_caller_did_not_see() {
    run_scenario(|cluster| {
        let label = hand_over(cluster);
        let action = CommandAction::Handover { guest_id: format_guest_id(2) };
        let late_handover: Call = cluster.build_command(VOLUME, action);
        let guest = connect_as(cluster, A, build_local_guest(label, A));
        let token = cluster.start_call(C, late_handover);
        assert_eq!(cluster.wait_for_call(token), Ok(Reply::Outcome(CommandOutcome::Failed)));
        cluster.write(guest, X);
    });
}

/// The destination keeps the source's name, or any second client with that name is the destination.
#[test]
fn a_second_start_is_not_taken_for_the_destination() {
    run_scenario(|cluster| {
        let source = start_guest(cluster, A, false);
        let identity = declare_migration(cluster, source, B).unwrap();
        assert!(matches!(refuse_start(cluster, D, build_local_guest(1, D)), Refusal::InUse(_)));
        let destination = connect_as(cluster, B, identity);
        let twin = ClientIdentity { machine: Some(D), ..identity };
        assert!(matches!(refuse_start(cluster, D, twin), Refusal::InUse(_)));
        cluster.write(source, X);
        cluster.write(destination, X);
    });
}

/// A former holder needs no fence, or a name with a fence may migrate.
#[test]
fn a_source_that_resumes_after_its_destination_has_written_and_exited_stays_out() {
    run_scenario(|cluster| {
        let source = start_guest(cluster, A, false);
        let destination = start_destination(cluster, source, B);
        cluster.write(destination, X);
        assert!(declare_migration(cluster, source, D).unwrap_err().contains("same name"));
        cluster.remove_client(destination);
        wait_until_no_holder(cluster);
        assert!(declare_migration(cluster, source, D).unwrap_err().contains("same name"));
        assert_eq!(refuse_reconnection(cluster, source), Refusal::FencedGuest);
    });
}

/// A successor's first write needs no current number.
#[test]
fn a_dead_destinations_late_write_does_not_replace_the_resumed_sources() {
    run_scenario(|cluster| {
        let source = start_guest(cluster, A, true);
        let destination = start_destination(cluster, source, B);
        let deliver = delay_last_write(cluster, destination);
        cluster.write(source, X);
        deliver(cluster);
        cluster.write(source, X);
    });
}

/// A handover keeps the ID, or a declaration does not check its source.
#[test]
fn a_revoked_guest_has_no_destination_declared_or_undeclared() {
    run_scenario(|cluster| {
        let zombie = start_guest(cluster, A, false);
        let label = hand_over(cluster);
        assert_eq!(refuse_start(cluster, D, build_local_guest(1, D)), Refusal::Revoked);
        start_writer(cluster, B, build_local_guest(label, B));
        assert!(declare_migration(cluster, zombie, D).unwrap_err().contains("revoked"));
    });
}

/// The holder's handshake does not count as a write.
#[test]
fn a_dead_destinations_late_write_does_not_displace_the_restarted_guest() {
    run_scenario(|cluster| {
        let source = start_guest(cluster, A, true);
        let destination = start_destination(cluster, source, B);
        cluster.remove_client(source);
        let deliver = delay_last_write(cluster, destination);
        let guest = connect_as(cluster, A, build_tcp_guest(1, A));
        deliver(cluster);
        cluster.write(guest, X);
    });
}

/// A handshake does not wait for the writes of closed Unix sockets.
#[test]
fn a_closed_sockets_write_precedes_that_of_the_next_process() {
    run_scenario(|cluster| {
        let first = cluster.attach_writer(F);
        let writes = cluster.intercept(Action::Hold, &[F], ANY, |message| {
            matches!(message, Message::ToController(_, FrontendMessage::Write { .. }))
        });
        cluster.start_write(first, X);
        cluster.wait_for_match(writes);
        cluster.remove_client(first);
        let second = cluster.add_client(F, VOLUME);
        let write = cluster.start_write(second, X);
        cluster.run_for(PROMPT);
        assert!(!cluster.is_connected(second));
        cluster.remove_rules(&[writes]);
        let expected = cluster.finish_write(write);
        assert_eq!(cluster.read(second, X), expected);
    });
}

/// The holder's end does not promote the successor.
#[test]
fn an_idle_destination_has_the_role_once_its_source_has_exited() {
    run_scenario(|cluster| {
        let source = start_guest(cluster, A, false);
        let destination = start_destination(cluster, source, B);
        cluster.remove_client(source);
        assert!(matches!(refuse_start(cluster, A, build_local_guest(1, A)), Refusal::InUse(_)));
        cluster.write(destination, X);
    });
}

/// A tool needs no fence.
#[test]
fn a_process_never_writes_again_after_a_handover() {
    run_scenario(|cluster| {
        let tool = cluster.attach_writer(A);
        hand_over(cluster);
        for _ in 0..2 {
            let write = cluster.start_write(tool, X);
            assert_eq!(cluster.wait_for_outcome(write), REFUSED);
            cluster.reconnect_client(tool, A);
        }
    });
}

/// Only the latest suffix starts. libvirt's persistent XML keeps an older one.
#[test]
fn every_name_with_the_current_id_starts_after_migrations() {
    for is_tcp in [false, true] {
        run_scenario(|cluster| {
            let mut guest = start_guest(cluster, A, is_tcp);
            for node in [B, D] {
                let destination = start_destination(cluster, guest, node);
                cluster.disconnect_client(std::mem::replace(&mut guest, destination));
                write_with_resends(cluster, guest, X);
            }
            for suffix in [1, 0] {
                let identity = ClientIdentity { suffix, ..cluster.get_identity(guest) };
                cluster.remove_client(guest);
                guest = start_writer(cluster, D, identity);
            }
        });
    }
}

/// Silence releases the role.
#[test]
fn a_guest_whose_network_is_silent_keeps_the_role() {
    run_scenario(|cluster| {
        let guest = start_guest(cluster, D, true);
        let connection = cluster.hold_connection(guest).unwrap();
        let partition = cluster.partition(&[D], ANY);
        let rival = cluster.add_client_as(B, VOLUME, build_tcp_guest(1, 11));
        assert!(matches!(wait_for_refusal(cluster, rival, TIMEOUT * 3), Refusal::Unreachable(_)));
        cluster.remove_rules(&partition);
        cluster.release_connection(connection, TIMEOUT);
        cluster.write(guest, X);
    });
}
