//! The role and a fence follow a guest to the target of its migration.

use qvol_core::{CommandAction, Origin};
use qvol_sim::ClientIdentity;

use crate::{cluster::*, commands::run_command, writer_role::*};

fn build_qemu(node: NodeIndex, origin: Origin) -> ClientIdentity {
    ClientIdentity { origin, ..build_local_guest(1, node) }
}

#[track_caller]
fn check_write_is_refused(cluster: &mut Cluster, client: ClientIndex) {
    let write = cluster.start_write(client, X);
    cluster.run_for(TIMEOUT * 3);
    let write = cluster.find_last_attempt(write);
    assert_eq!(cluster.wait_for_outcome(write), REFUSED);
}

#[test]
fn a_migrated_guest_has_the_role_before_it_writes() {
    for (is_tcp, is_killed) in [(false, false), (false, true), (true, false)] {
        run_scenario_with(build_options(), |cluster| {
            let source = start_writer(cluster, A, ClientIdentity::for_guest(1, A, is_tcp));
            let target = connect_as(cluster, B, ClientIdentity::for_guest(1, B, is_tcp));
            let rival = connect_as(cluster, A, build_local_guest(2, A));
            let write = cluster.start_write(rival, X);
            cluster.run_for(from_millis(100));
            match is_killed {
                true => cluster.remove_client(source),
                false => cluster.disconnect_client(source),
            }
            cluster.check_blocked(write, TIMEOUT);

            cluster.disconnect_client(target);
            cluster.run_until(PROMPT, |world| world.get_pending_count(rival) == 0);
            cluster.check_no_request_failed();
            assert_eq!(cluster.get_config(VOLUME).fenced_clients, []);
        });
    }
}

#[test]
fn a_fenced_guest_stays_fenced_when_it_migrates() {
    for is_tcp in [false, true] {
        for successor_label in [1, 2] {
            run_scenario_with(build_options(), |cluster| {
                let build_guest = |label, node| ClientIdentity::for_guest(label, node, is_tcp);
                let source = start_writer(cluster, A, build_guest(1, A));
                let successor = connect_as(cluster, C, build_guest(successor_label, C));
                hand_over(cluster, None, None);
                let expected = cluster.write(successor, X);
                let target = connect_as(cluster, B, build_guest(1, B));
                cluster.disconnect_client(source);
                if successor_label != 1 {
                    cluster.disconnect_client(successor);
                }

                let write = cluster.start_write(target, X);
                cluster.run_for(TIMEOUT * 2);
                assert_eq!(cluster.wait_for_outcome(write), REFUSED);
                assert_eq!(cluster.read_via(C, X), expected);
                cluster.disconnect_client(target);
                cluster
                    .run_until(PROMPT, |world| world.get_config(VOLUME).fenced_clients.is_empty());
            });
        }
    }
}

#[test]
fn a_writer_migrates_while_its_fenced_predecessor_is_still_connected() {
    run_scenario_with(build_options(), |cluster| {
        let first = start_writer(cluster, A, build_local_guest(1, A));
        let second = start_writer(cluster, B, build_qemu(B, Origin::Migration));
        let third = connect_as(cluster, C, build_qemu(C, Origin::Migration));
        cluster.read(third, Z);
        cluster.disconnect_client(second);
        assert!(cluster.time_write(third, X) < PROMPT);
        check_fenced(cluster, first);
    });
}

/// The target could equally be the successor's, so that is refused too.
#[test]
fn an_inherited_fence_outlives_a_successor_with_the_same_id() {
    for (is_tcp, is_killed) in [(false, false), (false, true), (true, false), (true, true)] {
        run_scenario_with(build_options(), |cluster| {
            let build_guest = |node| ClientIdentity::for_guest(1, node, is_tcp);
            start_writer(cluster, A, build_guest(A));
            let successor = start_writer(cluster, C, build_guest(C));
            let target = connect_as(cluster, B, build_guest(B));
            match is_killed {
                true => cluster.remove_client(successor),
                false => cluster.disconnect_client(successor),
            }
            check_write_is_refused(cluster, target);
        });
    }
}

#[test]
fn a_target_inherits_the_fence_of_a_source_that_has_not_reconnected() {
    run_scenario_with(build_options(), |cluster| {
        let source = start_writer(cluster, D, build_qemu(D, Origin::ColdStart));
        cluster.set_lazy_reconnection(source);
        cluster.crash(D);
        start_writer(cluster, A, build_qemu(A, Origin::ColdStart));
        cluster.start_node(D);
        cluster.run_for(TIMEOUT);
        let target = connect_as(cluster, B, build_qemu(B, Origin::Migration));
        cluster.run_for(from_millis(100));
        cluster.remove_client(source);
        check_write_is_refused(cluster, target);
    });
}

#[test]
fn a_target_inherits_a_fence_that_is_set_during_the_migration() {
    for identity in [build_qemu(B, Origin::Migration), build_tcp_guest(1, B)] {
        run_scenario_with(build_options(), |cluster| {
            let source = start_writer(cluster, A, ClientIdentity { machine: Some(A), ..identity });
            let target = connect_as(cluster, B, identity);
            hand_over(cluster, None, None);
            cluster.disconnect_client(source);
            let successor = start_writer(cluster, C, ClientIdentity::default());
            cluster.disconnect_client(successor);
            check_write_is_refused(cluster, target);
        });
    }
}

#[test]
fn a_successor_starts_beside_a_fenced_guest() {
    for (identity, has_other_writer) in
        [(build_tcp_guest(1, B), false), (build_qemu(B, Origin::ColdStart), true)]
    {
        run_scenario_with(build_options(), |cluster| {
            let old = start_writer(cluster, A, ClientIdentity { machine: Some(A), ..identity });
            hand_over(cluster, None, None);
            if has_other_writer {
                let other = start_writer(cluster, C, ClientIdentity::default());
                cluster.disconnect_client(other);
            }
            let successor = connect_as(cluster, B, identity);
            cluster.read(successor, Z);
            assert!(write_with_resends(cluster, successor, X).1 < PROMPT);
            check_fenced(cluster, old);
        });
    }
}

#[test]
fn a_guest_restarts_beside_a_client_with_its_id_that_has_not_written() {
    for (is_tcp, node) in [(false, A), (false, B), (true, B)] {
        run_scenario_with(build_options(), |cluster| {
            let identity = ClientIdentity {
                origin: Origin::ColdStart,
                ..ClientIdentity::for_guest(1, A, is_tcp)
            };
            let mut guest = start_writer(cluster, A, identity);
            let reader = connect_as(cluster, node, ClientIdentity::for_guest(1, node, is_tcp));
            cluster.run_for(from_millis(100));
            // Over TCP, a second restart looks like a migration from the reader.
            for _ in 0..if is_tcp { 1 } else { 2 } {
                cluster.disconnect_client(guest);
                cluster.run_for(from_millis(100));
                cluster.read(reader, X);
                guest = connect_as(cluster, A, identity);
                let (value, duration) = write_with_resends(cluster, guest, X);
                assert!(duration < PROMPT);
                assert_eq!(cluster.read(reader, X), value);
            }
            // It could also be an idle guest that has migrated.
            cluster.disconnect_client(guest);
            check_write_is_refused(cluster, reader);
        });
    }
}

/// An expected failure. See `journal/bug-migrations-beside-node-faults.md`.
#[test]
#[should_panic(expected = "start 2 is refused")]
fn a_tcp_guest_restarts_twice_beside_a_client_with_its_id_that_has_not_written() {
    run_scenario_with(build_options(), |cluster| {
        let mut guest = start_writer(cluster, A, build_tcp_guest(1, A));
        let reader = connect_as(cluster, B, build_tcp_guest(1, B));
        cluster.run_for(from_millis(100));
        for start_number in 1..=2 {
            cluster.disconnect_client(guest);
            cluster.run_for(from_millis(100));
            cluster.read(reader, X);
            guest = connect_as(cluster, A, build_tcp_guest(1, A));
            let write = cluster.start_write(guest, X);
            cluster.run_until(TIMEOUT * 3, |world| world.get_pending_count(guest) == 0);
            let write = cluster.find_last_attempt(write);
            assert!(cluster.wait_for_outcome(write) != REFUSED, "start {start_number} is refused");
        }
    });
}

#[test]
fn an_idle_guest_yields_to_a_migration_and_not_to_a_second_start() {
    for node in [A, B] {
        run_scenario_with(build_options(), |cluster| {
            let source = start_writer(cluster, A, build_qemu(A, Origin::ColdStart));
            let second = connect_as(cluster, node, build_qemu(node, Origin::ColdStart));
            check_write_is_refused(cluster, second);
            let target = connect_as(cluster, node, build_qemu(node, Origin::Migration));
            assert!(write_with_resends(cluster, target, X).1 < PROMPT);
            check_fenced(cluster, source);
        });
    }
}

#[test]
fn a_source_that_outlives_its_target_passes_its_fence_on() {
    run_scenario_with(build_options(), |cluster| {
        start_writer(cluster, A, build_qemu(A, Origin::ColdStart));
        let first_target = start_writer(cluster, B, build_qemu(B, Origin::Migration));
        cluster.remove_client(first_target);
        cluster.run_for(from_millis(1000));
        let second_target = connect_as(cluster, C, build_qemu(C, Origin::Migration));
        check_write_is_refused(cluster, second_target);
    });
}

#[test]
fn a_target_beside_a_fence_on_a_silent_node_gets_the_role_only_from_a_writer_that_leaves() {
    for (is_tcp, is_successors_target) in
        [(false, false), (false, true), (true, false), (true, true)]
    {
        run_scenario_with(build_options(), |cluster| {
            let build_guest = |node, origin| ClientIdentity { is_tcp, ..build_qemu(node, origin) };
            start_writer(cluster, D, build_guest(D, Origin::ColdStart));
            cluster.set_paused(D, true);
            let successor = start_writer(cluster, A, build_guest(A, Origin::ColdStart));
            let target = connect_as(cluster, B, build_guest(B, Origin::Migration));
            let write = cluster.start_write(target, X);
            cluster.check_blocked(write, from_millis(2000));
            if is_successors_target {
                cluster.disconnect_client(successor);
                cluster.run_until(PROMPT, |world| world.get_pending_count(target) == 0);
                cluster.check_no_request_failed();
            } else {
                cluster.run_for(from_millis(10_000));
                check_fenced(cluster, target);
                cluster.write(successor, X);
            }
            cluster.set_paused(D, false);
        });
    }
}

#[test]
fn the_role_passes_to_a_target_that_has_not_reconnected() {
    for is_tcp in [false, true] {
        run_scenario_with(build_options(), |cluster| {
            let source = start_writer(cluster, A, ClientIdentity::for_guest(1, A, is_tcp));
            let target = connect_as(cluster, D, ClientIdentity::for_guest(1, D, is_tcp));
            cluster.set_lazy_reconnection(target);
            cluster.run_for(from_millis(1000));
            cluster.restart(D);
            cluster.run_for(TIMEOUT);
            cluster.disconnect_client(source);
            let rival = cluster.connect(C);
            check_write_is_refused(cluster, rival);
            write_with_resends(cluster, target, X);
        });
    }
}

#[test]
fn a_target_inherits_the_fence_of_a_source_that_exited_unobserved() {
    run_scenario_with(build_options(), |cluster| {
        let source = start_writer(cluster, D, build_qemu(D, Origin::ColdStart));
        cluster.crash(D);
        let successor = start_writer(cluster, A, build_qemu(A, Origin::ColdStart));
        let target = connect_as(cluster, B, build_qemu(B, Origin::Migration));
        cluster.read(target, Z);
        cluster.remove_client(source);
        cluster.start_node(D);
        cluster.run_for(TIMEOUT);
        check_write_is_refused(cluster, target);
        cluster.write(successor, X);
    });
}

#[test]
fn a_target_inherits_no_fence_of_an_observed_source_that_exited_before_it_connected() {
    run_scenario_with(build_options(), |cluster| {
        let old = start_writer(cluster, D, build_qemu(D, Origin::ColdStart));
        cluster.set_lazy_reconnection(old);
        cluster.crash(D);
        let successor = start_writer(cluster, A, build_qemu(A, Origin::ColdStart));
        cluster.start_node(D);
        cluster.run_for(TIMEOUT * 2);
        cluster.remove_client(old);
        let target = connect_as(cluster, B, build_qemu(B, Origin::Migration));
        cluster.read(target, Z);
        cluster.run_for(TIMEOUT);
        cluster.disconnect_client(successor);
        cluster.write(target, X);
    });
}

#[test]
fn a_read_before_the_source_disconnects_confirms_the_role_of_its_target() {
    run_scenario_with(build_options(), |cluster| {
        let source = start_writer(cluster, A, build_qemu(A, Origin::ColdStart));
        let target = connect_as(cluster, B, build_qemu(B, Origin::Migration));
        cluster.read(target, Z);
        cluster.disconnect_client(source);
        cluster.run_for(PROMPT);
        let second = connect_as(cluster, C, build_qemu(C, Origin::ColdStart));
        check_write_is_refused(cluster, second);
        cluster.write(target, X);
    });
}

fn isolate_node(cluster: &mut Cluster, node: NodeIndex) {
    let others = Vec::from_iter(cluster.list_nodes().filter(|other| *other != node));
    cluster.partition(&[node], &others);
}

/// Returns the fenced guest on the partitioned node D, and its successor. With `is_reboot`, D
/// reports another boot id than the guest's once the partition ends.
fn displace_unreachable_guest(
    cluster: &mut Cluster,
    is_reboot: bool,
) -> (ClientIndex, ClientIndex) {
    let machine = if is_reboot { 10 } else { D };
    let guest = start_writer(cluster, D, build_qemu(machine, Origin::ColdStart));
    isolate_node(cluster, D);
    (guest, start_writer(cluster, A, build_qemu(A, Origin::ColdStart)))
}

#[test]
fn a_source_that_disconnects_in_a_partition_fences_only_an_earlier_target() {
    for is_target_earlier in [true, false] {
        run_scenario_with(build_options(), |cluster| {
            let (source, successor) = displace_unreachable_guest(cluster, false);
            if !is_target_earlier {
                cluster.disconnect_client(source);
                cluster.run_for(from_millis(3000));
            }
            let target = connect_as(cluster, B, build_qemu(B, Origin::Migration));
            if is_target_earlier {
                cluster.disconnect_client(source);
            }
            cluster.run_for(from_millis(3000));
            cluster.remove_all_rules();
            cluster.run_for(TIMEOUT);
            cluster.disconnect_client(successor);
            match is_target_earlier {
                true => check_write_is_refused(cluster, target),
                false => _ = cluster.write(target, X),
            }
        });
    }
}

#[test]
fn a_source_that_disconnects_in_a_partition_fences_the_target_of_its_target() {
    run_scenario_with(build_options(), |cluster| {
        let (mut guest, successor) = displace_unreachable_guest(cluster, false);
        for node in [B, C] {
            let target = connect_as(cluster, node, build_qemu(node, Origin::Migration));
            cluster.disconnect_client(std::mem::replace(&mut guest, target));
            cluster.run_for(from_millis(3000));
        }
        cluster.remove_all_rules();
        cluster.run_for(TIMEOUT);
        cluster.disconnect_client(successor);
        check_write_is_refused(cluster, guest);
    });
}

#[test]
fn a_target_from_before_a_reboot_or_an_unfence_gets_the_role_only_from_a_writer_that_disconnects() {
    for (is_reboot, is_successors_target) in
        [(false, false), (false, true), (true, false), (true, true)]
    {
        run_scenario_with(build_options(), |cluster| {
            let (source, successor) = displace_unreachable_guest(cluster, is_reboot);
            let target = connect_as(cluster, B, build_qemu(B, Origin::Migration));
            cluster.read(target, Z);
            let source_id = cluster.get_client_id(source);
            cluster.remove_client(source);
            if !is_reboot {
                run_command(cluster, A, CommandAction::Unfence(vec![source_id]));
            }
            cluster.remove_all_rules();
            cluster.run_for(TIMEOUT);
            if is_successors_target {
                cluster.disconnect_client(successor);
                assert!(cluster.time_write(target, X) < PROMPT);
            } else {
                check_write_is_refused(cluster, target);
                cluster.write(successor, X);
            }
        });
    }
}

#[test]
fn a_fence_from_before_a_reboot_hinders_no_target_during_a_later_outage() {
    run_scenario_with(build_options(), |cluster| {
        let (source, _) = displace_unreachable_guest(cluster, true);
        cluster.remove_client(source);
        cluster.remove_all_rules();
        cluster.run_for(TIMEOUT);
        cluster.crash(D);
        let target = connect_as(cluster, B, build_qemu(B, Origin::Migration));
        assert!(write_with_resends(cluster, target, X).1 < PROMPT);
    });
}

#[test]
fn a_resumed_source_passes_its_fence_to_a_target_that_connected_before_the_first_died() {
    for is_host_crash in [false, true] {
        run_scenario_with(build_options(), |cluster| {
            let source = start_writer(cluster, A, build_qemu(A, Origin::ColdStart));
            let first_target = start_writer(cluster, D, build_qemu(D, Origin::Migration));
            let second_target = connect_as(cluster, C, build_qemu(C, Origin::Migration));
            if is_host_crash {
                cluster.crash(D);
            }
            cluster.remove_client(first_target);
            cluster.run_for(from_millis(100));
            cluster.disconnect_client(source);
            check_write_is_refused(cluster, second_target);
        });
    }
}

#[test]
fn a_guest_migrates_repeatedly_while_every_source_stays_connected() {
    run_scenario_with(build_options(), |cluster| {
        start_writer(cluster, A, build_qemu(A, Origin::ColdStart));
        for node in [B, C, D] {
            start_writer(cluster, node, build_qemu(node, Origin::Migration));
        }
        cluster.check_no_request_failed();
    });
}

/// Returns a TCP client on B that has read, has lost its connection, and reconnects only for a request.
fn connect_and_reset_target(cluster: &mut Cluster) -> ClientIndex {
    let target = connect_as(cluster, B, build_tcp_guest(1, B));
    cluster.read(target, Z);
    cluster.run_for(from_millis(1000));
    cluster.set_lazy_reconnection(target);
    cluster.reconnect_client(target, B);
    cluster.run_for(from_millis(1000));
    target
}

#[test]
fn a_source_that_disconnects_in_a_partition_fences_a_target_whose_connection_was_reset() {
    run_scenario_with(build_options(), |cluster| {
        let source = start_writer(cluster, D, build_tcp_guest(1, D));
        isolate_node(cluster, D);
        let successor = start_writer(cluster, A, build_tcp_guest(1, A));
        let target = connect_and_reset_target(cluster);
        cluster.disconnect_client(source);
        cluster.remove_all_rules();
        cluster.run_for(TIMEOUT);
        cluster.disconnect_client(successor);
        check_write_is_refused(cluster, target);
    });
}

#[test]
fn a_target_that_was_reset_before_the_fence_never_gets_the_role() {
    for has_successor_left in [false, true] {
        run_scenario_with(build_options(), |cluster| {
            let source = start_writer(cluster, D, build_tcp_guest(1, D));
            cluster.run_for(TIMEOUT);
            let target = connect_and_reset_target(cluster);
            hand_over(cluster, None, None);
            let successor = start_writer(cluster, A, build_tcp_guest(1, A));
            cluster.disconnect_client(source);
            cluster.run_for(TIMEOUT);
            if has_successor_left {
                cluster.disconnect_client(successor);
            }
            check_write_is_refused(cluster, target);
            if !has_successor_left {
                cluster.write(successor, X);
            }
        });
    }
}

#[test]
fn an_aborted_migration_leaves_no_fence_at_the_next_migration_or_at_a_later_fault() {
    for (is_fault, is_reset) in [(false, false), (true, false), (true, true)] {
        run_scenario_with(build_options(), |cluster| {
            let source = start_writer(cluster, D, build_tcp_guest(1, D));
            cluster.run_for(TIMEOUT);
            if is_reset {
                let aborted = connect_and_reset_target(cluster);
                cluster.remove_client(aborted);
                cluster.run_for(from_millis(61_000));
            } else {
                connect_and_remove_target(cluster);
            }
            if is_fault {
                isolate_node(cluster, D);
            }
            start_writer(cluster, A, build_tcp_guest(1, A));
            let fences = cluster.get_config(VOLUME).fenced_clients.clone();
            let fenced = Vec::from_iter(fences.into_iter().map(|fence| fence.client));
            assert_eq!(fenced, [cluster.get_client_id(source)]);
            cluster.remove_all_rules();
        });
    }
}

#[test]
fn other_readers_neither_prevent_nor_replace_the_record_of_a_target() {
    run_scenario_with(build_options(), |cluster| {
        let (source, successor) = displace_unreachable_guest(cluster, false);
        for _ in 0..17 {
            connect_as(cluster, A, build_local_guest(2, A));
        }
        cluster.run_for(from_millis(1000));
        assert_eq!(cluster.get_config(VOLUME).readers.len(), 16);
        let target = connect_as(cluster, B, build_qemu(B, Origin::Migration));
        cluster.set_lazy_reconnection(target);
        cluster.disconnect_client(source);
        cluster.run_for(from_millis(1000));
        cluster.crash(B);
        cluster.run_for(TIMEOUT);
        cluster.remove_all_rules();
        cluster.run_for(TIMEOUT);
        cluster.start_node(B);
        check_write_is_refused(cluster, target);
        cluster.write(successor, X);
    });
}

#[test]
fn the_role_passes_to_a_disconnected_target_after_a_reset_and_not_after_a_fin() {
    for is_reset in [false, true] {
        run_scenario_with(build_options(), |cluster| {
            let source = start_writer(cluster, D, build_tcp_guest(1, D));
            cluster.run_for(TIMEOUT);
            let expected_writers = if is_reset {
                let target = connect_and_reset_target(cluster);
                vec![cluster.get_client_id(target)]
            } else {
                connect_and_remove_target(cluster);
                Vec::new()
            };
            cluster.disconnect_client(source);
            cluster.run_for(TIMEOUT);
            assert_eq!(cluster.get_config(VOLUME).list_writing_clients(), expected_writers);
            assert_eq!(cluster.get_config(VOLUME).fenced_clients, []);
        });
    }
}

/// A TCP client on B reads, and exits with a FIN, as after a cancelled migration.
fn connect_and_remove_target(cluster: &mut Cluster) {
    let target = connect_as(cluster, B, build_tcp_guest(1, B));
    cluster.read(target, Z);
    cluster.run_for(from_millis(1000));
    cluster.remove_client(target);
    cluster.run_for(from_millis(1000));
}
