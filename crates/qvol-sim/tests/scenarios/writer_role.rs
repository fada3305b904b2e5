//! Who holds the writer role, who is fenced, and which connection's writes count.

use std::time::Duration;

use qvol_core::{
    CommandAction, CommandOutcome, ControllerMessage, DeleteCondition, MAX_FENCE_COUNT, Refusal,
};
use qvol_sim::{ClientIdentity, format_guest_id};

use crate::{cluster::*, commands::run_command};

pub const REFUSED: Outcome = Outcome::Failed(IoError::NotWriter);
/// A change of the writer that waits for no timer, with a reconnection.
pub const PROMPT: Duration = from_millis(400);
/// A refusal that needs an answer of the holder's frontend.
pub const PROMPT_REFUSAL: Duration = from_millis(1200);
pub const PLAIN_TCP: ClientIdentity =
    ClientIdentity { label: None, suffix: 0, is_pinned: false, is_tcp: true, machine: Some(10) };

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
pub fn wait_for_last_request(cluster: &mut Cluster, client: ClientIndex) -> RequestIndex {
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

/// Returns why the client's handshake is refused.
#[track_caller]
pub fn wait_for_refusal(cluster: &mut Cluster, client: ClientIndex, timeout: Duration) -> Refusal {
    cluster.run_until(timeout, |world| {
        world.get_refusal(client).is_some() || world.is_connected(client)
    });
    cluster.get_refusal(client).expect("the handshake has succeeded").clone()
}

/// Returns why the start of a guest is refused. The guest then exits.
#[track_caller]
pub fn refuse_start(cluster: &mut Cluster, node: NodeIndex, identity: ClientIdentity) -> Refusal {
    let client = cluster.add_client_as(node, VOLUME, identity);
    let refusal = wait_for_refusal(cluster, client, PROMPT_REFUSAL);
    cluster.remove_client(client);
    refusal
}

/// Checks that every request of a connected guest fails.
#[track_caller]
pub fn check_fenced(cluster: &mut Cluster, guest: ClientIndex) {
    for access in [Access::Write, Access::Read] {
        let request = cluster.submit(guest, access, get_sectors(X));
        assert_eq!(cluster.wait_for_outcome(request), REFUSED);
    }
}

#[track_caller]
pub fn refuse_reconnection(cluster: &mut Cluster, guest: ClientIndex) -> Refusal {
    let node = cluster.get_client_node(guest);
    cluster.reconnect_client(guest, node);
    wait_for_refusal(cluster, guest, TIMEOUT)
}

pub fn is_holder(world: &World, client: ClientIndex) -> bool {
    world.get_config(VOLUME).writer.is_holder(&world.get_client_id(client))
}

#[track_caller]
pub fn wait_until_no_fence(cluster: &mut Cluster) {
    cluster.run_until(TIMEOUT, |world| world.get_config(VOLUME).writer.fences.is_empty());
}

#[track_caller]
pub fn wait_until_no_holder(cluster: &mut Cluster) {
    cluster.run_until(TIMEOUT, |world| !world.get_config(VOLUME).writer.has_holder());
}

/// Repeats the command if another change comes between its read and its compare-and-swap.
#[track_caller]
pub fn decide_command(cluster: &mut Cluster, action: &CommandAction) -> CommandOutcome {
    let mut outcomes = (0..3).map(|_| run_command(cluster, C, action.clone()));
    outcomes.find(|outcome| *outcome != CommandOutcome::Failed).expect("the config keeps changing")
}

/// Returns the label of the new guest ID.
#[track_caller]
pub fn hand_over(cluster: &mut Cluster) -> u32 {
    let label = 100 + cluster.get_config(VOLUME).writer.generation as u32;
    let action = CommandAction::Handover { guest_id: format_guest_id(label) };
    assert_eq!(decide_command(cluster, &action), CommandOutcome::Done);
    label
}

#[track_caller]
pub fn unfence(cluster: &mut Cluster, client: ClientIndex) {
    let action = CommandAction::Unfence(vec![cluster.get_client_id(client)]);
    assert_eq!(decide_command(cluster, &action), CommandOutcome::Done);
}

#[test]
fn a_second_start_and_a_tool_are_refused_at_once_beside_a_running_guest() {
    for (node, is_tcp) in [(A, false), (B, false), (A, true), (F, true)] {
        run_scenario(|cluster| {
            let first = start_writer(cluster, A, ClientIdentity::for_guest(1, A, is_tcp));
            let machine = if is_tcp { 11 } else { node };
            let refusal =
                refuse_start(cluster, node, ClientIdentity::for_guest(1, machine, is_tcp));
            assert!(
                matches!(refusal, Refusal::InUse(it) if it.client == cluster.get_client_id(first))
            );
            assert_eq!(refuse_start(cluster, node, build_local_guest(2, node)), Refusal::Revoked);

            let tool = cluster.connect(node);
            let write = cluster.start_write(tool, X);
            cluster.run_until(PROMPT_REFUSAL, |world| world.get_pending_count(tool) == 0);
            assert_eq!(cluster.wait_for_outcome(write), REFUSED);
            let value = cluster.write(first, X);
            assert_eq!(cluster.read(tool, X), value);

            cluster.disconnect_client(first);
            assert!(cluster.time_write(tool, X) < PROMPT);
            assert_eq!(cluster.get_config(VOLUME).writer.fences, []);
        });
    }
}

#[test]
fn plain_processes_on_one_frontend_share_the_role_across_its_restart() {
    run_scenario(|cluster| {
        let mut clients = vec![cluster.attach_writer(F), cluster.attach_writer(F)];
        cluster.restart(F);
        clients.insert(0, cluster.connect(F));
        for client in clients.clone() {
            assert!(cluster.time_write(client, X) < PROMPT);
        }
        assert_eq!(cluster.get_config(VOLUME).writer.holders.len(), 3);

        clients.into_iter().for_each(|client| cluster.remove_client(client));
        let successor = cluster.connect(B);
        assert!(cluster.time_write(successor, X) < PROMPT);
        assert_eq!(cluster.get_config(VOLUME).writer.fences, []);
    });
}

#[test]
fn the_status_names_an_address_whose_plain_connections_lack_a_tag() {
    for suffix in [0, 1] {
        run_scenario(|cluster| {
            let clients =
                [(); 2].map(|()| connect_as(cluster, A, ClientIdentity { suffix, ..PLAIN_TCP }));
            cluster.write(clients[0], X);
            let write = cluster.start_write(clients[1], Y);
            let last_attempt = wait_for_last_request(cluster, clients[1]);
            cluster.finish_write(last_attempt);
            assert_eq!(last_attempt == write, suffix != 0);
            let status = cluster.get_volume_status(A, VOLUME).unwrap();
            assert_eq!(status.untagged_writer.is_some(), suffix == 0);
        });
    }
}

#[test]
fn a_write_that_a_proxy_held_does_not_replace_a_newer_one() {
    for (next_node, is_released) in [(A, false), (B, false), (A, true), (B, true)] {
        run_scenario(|cluster| {
            let client = start_writer(cluster, A, build_proxied_client());
            let old_connection = cluster.hold_connection(client).unwrap();
            let old_write = cluster.start_write(client, X);
            cluster.reconnect_client(client, next_node);
            let (value, duration) = write_with_resends(cluster, client, X);
            assert!(duration < PROMPT, "{duration:?}");
            if is_released {
                cluster.disconnect_client(client);
                wait_until_no_holder(cluster);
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
        let old_floor = cluster.get_config(VOLUME).writer.floor;
        let old_generation = cluster.get_config(VOLUME).writer.generation;
        let [old_writes, new_writes] = [true, false].map(|is_old| {
            cluster.intercept(Action::Hold, &[F], ANY, move |message| {
                matches!(message, Message::ToController(address, FrontendMessage::Write { .. })
                    if (address.writer_generation == old_generation) == is_old)
            })
        });
        cluster.start_write(guest, X);
        cluster.wait_for_match(old_writes);
        cluster.hold_connection(guest);
        cluster.reconnect_client(guest, F);
        cluster.wait_for_match(new_writes);
        assert!(cluster.get_config(VOLUME).writer.floor > old_floor);

        cluster.remove_rules(&[old_writes]);
        cluster.run_for(from_millis(100));
        assert_eq!(cluster.read_via(B, X), old_value);
        cluster.remove_rules(&[new_writes]);
        let write = wait_for_last_request(cluster, guest);
        cluster.finish_write(write);
    });
}

#[test]
fn a_dead_tools_delayed_write_is_dropped_once_its_fence_has_ended() {
    run_scenario(|cluster| {
        let tool = start_writer(cluster, A, build_proxied_client());
        let value = cluster.write(tool, X);
        hand_over(cluster);
        cluster.reconnect_client(tool, A);
        cluster.run_until(TIMEOUT, |world| world.is_connected(tool));
        let old_connection = cluster.hold_connection(tool).unwrap();
        cluster.start_write(tool, X);
        cluster.remove_client(tool);
        unfence(cluster, tool);

        cluster.release_connection(old_connection, TIMEOUT);
        cluster.run_for(TIMEOUT);
        assert_eq!(cluster.read_via(B, X), value);
    });
}

#[test]
fn a_handshake_waits_for_a_quorum_to_confirm_the_epoch() {
    run_scenario(|cluster| {
        let confirmations =
            cluster.intercept(Action::Hold, ANY, &[A], match_reply!(Confirmed { .. }));
        let guest = cluster.add_client_as(A, VOLUME, build_local_guest(1, A));
        let tool = cluster.add_client(A, VOLUME);
        cluster.run_for(from_millis(300));
        assert!(!cluster.is_connected(guest) && !cluster.is_connected(tool));
        cluster.remove_rules(&[confirmations]);
        cluster.write(guest, X);
    });
}

#[test]
fn a_closed_plain_tcp_connection_does_not_take_the_role() {
    run_scenario(|cluster| {
        let client = connect_as(cluster, D, PLAIN_TCP);
        let old_connection = cluster.hold_connection(client).unwrap();
        let old_write = cluster.start_write(client, X);
        cluster.set_paused(D, true);
        cluster.reconnect_client(client, B);
        let (value, _) = write_with_resends(cluster, client, X);
        cluster.disconnect_client(client);
        cluster.run_until(TIMEOUT, |world| !world.get_config(VOLUME).writer.has_holder());

        cluster.release_connection(old_connection, TIMEOUT);
        cluster.set_paused(D, false);
        cluster.run_for(TIMEOUT / 2);
        assert!(!cluster.is_applied(old_write) && !cluster.get_config(VOLUME).writer.has_holder());
        assert_eq!(cluster.read_via(C, X), value);
    });
}

#[test]
fn a_waiting_tool_writes_after_another_frontends_has_left() {
    for identity in [ClientIdentity::default(), PLAIN_TCP] {
        run_scenario(|cluster| {
            let client = connect_as(cluster, D, identity);
            let first = cluster.attach_writer(A);
            let write = cluster.start_write(client, X);
            cluster.check_blocked(write, from_millis(1000));
            cluster.remove_client(first);
            cluster.run_until(PROMPT, |world| world.get_pending_count(client) == 0);
            // A TCP connection cannot show that its write is no late one.
            let last_attempt = cluster.find_last_attempt(write);
            assert_eq!(last_attempt == write, !identity.is_tcp);
            cluster.finish_write(last_attempt);
        });
    }
}

#[test]
fn a_guest_keeps_the_role_while_its_node_is_down() {
    run_scenario(|cluster| {
        let guest = start_writer(cluster, A, build_local_guest(1, A));
        cluster.crash(A);
        cluster.run_for(TIMEOUT);
        let delete = CommandAction::Delete(DeleteCondition::Unused);
        assert!(matches!(decide_command(cluster, &delete), CommandOutcome::Refused(_)));
        let rival = cluster.add_client_as(B, VOLUME, build_local_guest(1, B));
        cluster.run_for(from_millis(19_000));
        assert_eq!(cluster.get_refusal(rival), None);
        assert!(matches!(wait_for_refusal(cluster, rival, TIMEOUT), Refusal::Unreachable(_)));

        cluster.start_node(A);
        assert!(write_with_resends(cluster, guest, X).1 < PROMPT * 2);
    });
}

#[test]
fn a_killed_guest_restarts_at_once_on_any_host() {
    run_scenario(|cluster| {
        let guest = start_writer(cluster, A, build_local_guest(1, A));
        cluster.remove_client(guest);
        let successor = cluster.add_client_as(B, VOLUME, build_local_guest(1, B));
        assert!(write_with_resends(cluster, successor, X).1 < PROMPT);
        assert_eq!(cluster.get_config(VOLUME).writer.fences, []);
    });
}

#[test]
fn a_node_without_a_connection_or_a_replica_proves_its_clients_dead() {
    let tool = ClientIdentity { machine: Some(D), ..Default::default() };
    for (identity, is_fenced) in [(build_local_guest(1, D), false), (tool, false), (tool, true)] {
        run_scenario(|cluster| {
            let client = start_writer(cluster, D, identity);
            cluster.crash(D);
            cluster.remove_client(client);
            cluster.run_for(TIMEOUT);
            if is_fenced {
                hand_over(cluster);
            }
            assert_eq!(cluster.get_config(VOLUME).writer.has_holder(), !is_fenced);
            assert_eq!(cluster.get_config(VOLUME).writer.fences.len(), usize::from(is_fenced));
            cluster.start_node(D);
            wait_until_no_holder(cluster);
            wait_until_no_fence(cluster);
        });
    }
}

#[test]
fn a_guest_starts_at_once_after_its_hosts_reboot() {
    run_scenario(|cluster| {
        let guest = start_writer(cluster, A, build_local_guest(1, A));
        cluster.cut_power(A);
        cluster.remove_client(guest);
        cluster.start_node(A);
        wait_until_no_holder(cluster);
        // This one has a boot id that no node has after its restart.
        let mut identity = build_local_guest(1, 20);
        let guest = start_writer(cluster, A, identity);
        [A, B, C].into_iter().for_each(|node| cluster.cut_power(node));
        cluster.remove_client(guest);
        cluster.restore_all();
        cluster.wait_until_healthy(VOLUME);
        identity.machine = Some(A);
        let successor = cluster.add_client_as(A, VOLUME, identity);
        assert!(write_with_resends(cluster, successor, X).1 < PROMPT);
        assert_eq!(cluster.get_config(VOLUME).writer.fences, []);
    });
}

#[test]
fn a_new_machine_under_a_dead_hosts_name_does_not_end_the_old_ones_clients() {
    let tool = ClientIdentity { machine: Some(20), ..Default::default() };
    for identity in [build_local_guest(1, 20), tool] {
        run_scenario(|cluster| {
            let client = start_writer(cluster, D, identity);
            cluster.set_lazy_reconnection(client);
            cluster.cut_power(D);
            cluster.wipe_disk(D);
            cluster.start_node(D);
            let rival = connect_as(cluster, D, ClientIdentity { machine: Some(D), ..tool });
            let write = cluster.start_write(rival, X);
            assert_eq!(cluster.wait_for_outcome(write), REFUSED);
            assert!(is_holder(cluster, client));
        });
    }
}

#[test]
fn a_handover_fences_a_guest_whose_node_is_down() {
    run_scenario(|cluster| {
        let old_guest = start_writer(cluster, D, build_local_guest(1, D));
        cluster.crash(D);
        cluster.start_write(old_guest, X);
        let label = hand_over(cluster);
        let guest = start_writer(cluster, E, build_local_guest(label, E));
        let value = cluster.write(guest, X);
        cluster.crash(E);
        cluster.start_node(D);

        assert_eq!(wait_for_refusal(cluster, old_guest, TIMEOUT), Refusal::Revoked);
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
        hand_over(cluster);
        let value = cluster.read_via(B, Y);
        cluster.stop_workload(guest);
        check_fenced(cluster, guest);
        assert_eq!(cluster.read_via(B, Y), value);
    });
}

#[test]
fn a_revoked_guest_reads_nothing_even_before_its_frontend_knows() {
    run_scenario(|cluster| {
        let old_guest = start_writer(cluster, F, build_local_guest(1, F));
        let reader = cluster.connect(F);
        let statuses = cluster.intercept(Action::Drop, ANY, &[F], |message| {
            matches!(message, Message::ToFrontend(_, ControllerMessage::Status(_)))
        });
        let label = hand_over(cluster);
        let guest = connect_as(cluster, A, build_local_guest(label, A));
        let value = cluster.write(guest, X);
        let reads = [old_guest, reader].map(|client| cluster.start_read(client, X));
        cluster.check_blocked(reads[0], from_millis(100));

        cluster.remove_rules(&[statuses]);
        assert_eq!(cluster.wait_for_outcome(reads[0]), REFUSED);
        assert_eq!(cluster.finish_read(reads[1]), value);
    });
}

#[test]
fn a_tool_that_returns_right_after_its_disconnect_is_not_fenced() {
    run_scenario(|cluster| {
        let tool = start_writer(cluster, F, build_proxied_client());
        hand_over(cluster);
        let write = cluster.start_write(tool, X);
        assert_eq!(cluster.wait_for_outcome(write), REFUSED);
        cluster.read(tool, X);
        let configs = cluster.intercept(Action::Hold, &[A], ANY, match_request!(Configure(_)));
        cluster.disconnect_client(tool);
        let restarted_tool = cluster.add_client_as(F, VOLUME, build_proxied_client());
        let write = cluster.start_write(restarted_tool, X);
        cluster.check_blocked(write, from_millis(300));
        cluster.remove_rules(&[configs]);
        cluster.finish_write(write);
    });
}

#[test]
fn a_handover_fences_the_first_of_two_writers_with_one_id() {
    for (second_node, is_released) in [(F, true), (B, true), (F, false)] {
        run_scenario(|cluster| {
            let first = start_writer(cluster, F, build_proxied_client());
            let second = start_writer(cluster, second_node, build_proxied_client());
            if !is_released {
                hand_over(cluster);
            }
            cluster.disconnect_client(second);
            wait_until_no_holder(cluster);
            if is_released {
                hand_over(cluster);
            }
            cluster.run_for(TIMEOUT);
            cluster.start_write(first, X);
            let write = wait_for_last_request(cluster, first);
            assert_eq!(cluster.wait_for_outcome(write), REFUSED);
            cluster.disconnect_client(first);
            wait_until_no_fence(cluster);
        });
    }
}

#[test]
fn a_delete_needs_no_force_once_more_readers_than_records_have_left() {
    let cluster = &mut Cluster::new(build_options(), 16 * 4096);
    let build_reader = |label| ClientIdentity { label: Some(label), ..build_proxied_client() };
    let readers = Vec::from_iter((0..32).map(|it| connect_as(cluster, A, build_reader(it))));
    let unrecorded_reader = connect_as(cluster, F, build_reader(32));
    let partition = cluster.partition(&[F], &[A, B, C, D, E]);
    readers.into_iter().for_each(|reader| cluster.disconnect_client(reader));
    cluster.run_for(TIMEOUT * 3);
    let delete = CommandAction::Delete(DeleteCondition::Unused);
    let outcome = decide_command(cluster, &delete);
    assert!(
        matches!(&outcome, CommandOutcome::Refused(it) if it.contains("reader")),
        "{outcome:?}"
    );

    cluster.disconnect_client(unrecorded_reader);
    cluster.run_for(TIMEOUT * 3);
    cluster.remove_rules(&partition);
    cluster.run_for(TIMEOUT * 3);
    assert_eq!(decide_command(cluster, &delete), CommandOutcome::Done);
}

#[test]
fn a_full_fence_list_refuses_the_handover_and_drops_no_fence() {
    let options = WorldOptions { storage: StorageKind::Engine, ..build_options() };
    let cluster = &mut Cluster::new(options, 16 * 4096);
    let mut tools = Vec::new();
    // Plain processes share the role, so one handover fences many.
    while tools.len() < MAX_FENCE_COUNT {
        let batch = Vec::from_iter((0..64).map(|_| cluster.add_client(A, VOLUME)));
        batch.iter().for_each(|tool| _ = cluster.start_write(*tool, Z));
        cluster
            .run_until(TIMEOUT, |world| batch.iter().all(|it| world.get_pending_count(*it) == 0));
        hand_over(cluster);
        batch.iter().for_each(|tool| cluster.set_lazy_reconnection(*tool));
        cluster.restart(A);
        tools.extend(batch);
    }
    let writer = start_writer(cluster, A, ClientIdentity::default());
    let handover = CommandAction::Handover { guest_id: format_guest_id(1) };
    let outcome = decide_command(cluster, &handover);
    assert!(matches!(outcome, CommandOutcome::Refused(reason) if reason.contains("unfence")));

    unfence(cluster, tools[1]);
    assert_eq!(decide_command(cluster, &handover), CommandOutcome::Done);
    [A, B, C].into_iter().for_each(|node| cluster.restart(node));
    start_writer(cluster, A, build_local_guest(1, A));
    let state = &cluster.get_config(VOLUME).writer;
    assert_eq!(state.fences.len(), MAX_FENCE_COUNT);
    assert!([tools[0], writer].iter().all(|tool| state.is_fenced(&cluster.get_client_id(*tool))));
}

#[test]
fn a_reader_with_another_id_goes_on_reading_after_an_adoption() {
    run_scenario(|cluster| {
        let reader = connect_as(cluster, B, build_local_guest(2, B));
        let guest = start_writer(cluster, A, build_local_guest(1, A));
        let value = cluster.write(guest, X);
        cluster.restart(B);
        assert_eq!(cluster.read(reader, X), value);
        cluster.disconnect_client(guest);
        wait_until_no_holder(cluster);
        let write = cluster.start_write(reader, X);
        assert_eq!(cluster.wait_for_outcome(write), REFUSED);
    });
}
