//! Declared migrations, and faults during them.

use qvol_core::{CommandAction, CommandOutcome, Refusal};
use qvol_sim::ClientIdentity;

use crate::{cluster::*, writer_role::*};

/// Returns the identity of a destination of `source` on `machine`, or the command's refusal.
#[track_caller]
pub fn declare_migration(
    cluster: &mut Cluster,
    source: ClientIndex,
    machine: usize,
) -> Result<ClientIdentity, String> {
    let identity = cluster.get_identity(source);
    let name = identity.get_guest_name().unwrap();
    match decide_command(cluster, &CommandAction::Migrate { source: name }) {
        CommandOutcome::Refused(reason) => return Err(reason),
        outcome => assert_eq!(outcome, CommandOutcome::Done),
    }
    let suffix = cluster.get_config(VOLUME).writer.successor.as_ref().unwrap().name.suffix;
    Ok(ClientIdentity { suffix, machine: Some(machine), ..identity })
}

/// Returns a declared destination that has connected to `node`, on that node's machine.
#[track_caller]
pub fn start_destination(
    cluster: &mut Cluster,
    source: ClientIndex,
    node: NodeIndex,
) -> ClientIndex {
    let identity = declare_migration(cluster, source, node).unwrap();
    let destination = cluster.add_destination(node, source, identity);
    cluster.run_until(TIMEOUT, |world| world.is_connected(destination));
    destination
}

pub fn start_guest(cluster: &mut Cluster, node: NodeIndex, is_tcp: bool) -> ClientIndex {
    start_writer(cluster, node, ClientIdentity::for_guest(1, node, is_tcp))
}

/// A process on a Unix socket must keep its connection: libvirt before 9.2 cannot reconnect.
#[track_caller]
fn check_prompt_write(cluster: &mut Cluster, guest: ClientIndex) {
    let start_time = cluster.get_time();
    cluster.check_success(guest, Access::Write, get_sectors(X));
    assert!(cluster.get_time() - start_time < PROMPT, "{:?}", cluster.get_time() - start_time);
}

#[test]
fn a_guest_migrates_away_and_back_while_it_writes() {
    for (is_tcp, is_post_copy) in [(false, false), (false, true), (true, false), (true, true)] {
        run_scenario(|cluster| {
            let mut source = start_guest(cluster, A, is_tcp);
            for node in [B, A, F, F] {
                let destination = start_destination(cluster, source, node);
                cluster.check_success(source, Access::Write, get_sectors(Y));
                if is_post_copy {
                    check_prompt_write(cluster, destination);
                    check_fenced(cluster, source);
                }
                cluster.disconnect_client(source);
                check_prompt_write(cluster, destination);
                wait_until_no_fence(cluster);
                source = destination;
            }
        });
    }
}

#[test]
fn a_guest_migrates_repeatedly_without_a_write_while_every_source_stays_connected() {
    for is_tcp in [false, true] {
        run_scenario(|cluster| {
            let mut guests = vec![start_guest(cluster, A, is_tcp)];
            for node in [B, D, A] {
                guests.push(start_destination(cluster, guests[guests.len() - 1], node));
            }
            check_prompt_write(cluster, guests.pop().unwrap());
            guests.into_iter().for_each(|source| check_fenced(cluster, source));
        });
    }
}

#[test]
fn a_guest_that_has_never_written_migrates() {
    run_scenario(|cluster| {
        let source = connect_as(cluster, A, build_local_guest(1, A));
        let destination = start_destination(cluster, source, B);
        cluster.disconnect_client(source);
        check_prompt_write(cluster, destination);
    });
}

#[test]
fn a_guest_whose_first_write_follows_the_declaration_is_fenced_by_its_destination() {
    run_scenario(|cluster| {
        let source = connect_as(cluster, A, build_local_guest(1, A));
        let destination = start_destination(cluster, source, B);
        check_prompt_write(cluster, source);
        check_prompt_write(cluster, destination);
        check_fenced(cluster, source);
    });
}

type Fault = fn(&mut Cluster);

/// The source is on D, the destination on E, and the third fault takes the controller.
const FAULTS: [Fault; 5] = [
    |cluster| cluster.restart(D),
    |cluster| cluster.restart(E),
    |cluster| {
        let controller = cluster.get_controller(VOLUME);
        cluster.cut_power(controller);
        cluster.run_for(TIMEOUT);
        cluster.start_node(controller);
    },
    |cluster| {
        let rules = cluster.partition(&[D, E], &[A, B, C]);
        cluster.run_for(TIMEOUT);
        cluster.remove_rules(&rules);
    },
    |cluster| {
        cluster.set_paused(D, true);
        cluster.run_for(TIMEOUT);
        cluster.set_paused(D, false);
    },
];

#[test]
fn a_migration_survives_each_fault_at_each_step() {
    for (is_tcp, step) in [false, true].into_iter().flat_map(|it| [0, 1, 2].map(|step| (it, step)))
    {
        for (seed, fault) in (0..).zip(FAULTS) {
            let cluster = &mut Cluster::new(WorldOptions { seed, ..build_options() }, 16 * 4096);
            let inject_fault = |cluster: &mut Cluster, current_step| {
                if current_step == step {
                    fault(cluster);
                    cluster.run_for(from_millis(2000));
                }
            };
            let source = start_guest(cluster, D, is_tcp);
            let identity = declare_migration(cluster, source, E).unwrap();
            inject_fault(cluster, 0);
            let destination = cluster.add_destination(E, source, identity);
            cluster.run_until(TIMEOUT, |world| world.is_connected(destination));
            cluster.set_lazy_reconnection(destination);
            inject_fault(cluster, 1);
            let (value, _) = write_with_resends(cluster, source, X);
            cluster.disconnect_client(source);
            cluster.run_until(TIMEOUT, |world| is_holder(world, destination));
            inject_fault(cluster, 2);

            assert!(matches!(refuse_start(cluster, B, build_local_guest(1, B)), Refusal::InUse(_)));
            assert_eq!(cluster.read(destination, X), value);
            write_with_resends(cluster, destination, X);
            cluster.check_no_request_failed();
            cluster.check_history();
        }
    }
}

#[test]
fn a_revoked_guest_escapes_by_no_migration_whatever_fault_hides_its_destination() {
    for is_tcp in [false, true] {
        for (seed, fault) in (0..).zip(FAULTS) {
            let cluster = &mut Cluster::new(WorldOptions { seed, ..build_options() }, 16 * 4096);
            let zombie = start_guest(cluster, D, is_tcp);
            let destination = start_destination(cluster, zombie, E);
            cluster.set_lazy_reconnection(destination);
            fault(cluster);
            let label = hand_over(cluster);
            let guest = start_writer(cluster, B, build_local_guest(label, B));
            let guest = [guest, start_destination(cluster, guest, C)].map(|it| {
                cluster.write(it, X);
                it
            });
            assert!(declare_migration(cluster, zombie, F).unwrap_err().contains("revoked"));
            guest.into_iter().for_each(|it| cluster.disconnect_client(it));
            cluster.disconnect_client(zombie);
            wait_until_no_holder(cluster);

            let write = cluster.start_write(destination, X);
            assert_eq!(refuse_reconnection(cluster, destination), Refusal::Revoked);
            assert!(!cluster.is_applied(write));
            cluster.check_history();
        }
    }
}

#[test]
fn a_source_goes_on_after_its_destination_has_ended_or_is_cancelled() {
    for (is_tcp, is_cancelled) in [(false, false), (false, true), (true, false), (true, true)] {
        run_scenario(|cluster| {
            let source = start_guest(cluster, A, is_tcp);
            let destination = start_destination(cluster, source, B);
            if is_cancelled {
                assert_eq!(
                    decide_command(cluster, &CommandAction::CancelMigration),
                    CommandOutcome::Done
                );
                check_fenced(cluster, destination);
            }
            cluster.disconnect_client(destination);
            cluster.write(source, X);
            cluster.disconnect_client(source);
            wait_until_no_holder(cluster);
            wait_until_no_fence(cluster);
        });
    }
}

#[test]
fn a_killed_tcp_destination_does_not_hinder_the_next_migration() {
    run_scenario(|cluster| {
        let source = start_guest(cluster, A, true);
        let first = start_destination(cluster, source, B);
        cluster.remove_client(first);
        let second = start_destination(cluster, source, B);
        cluster.disconnect_client(source);
        check_prompt_write(cluster, second);
    });
}

#[test]
fn a_successor_lapses_only_if_it_has_not_connected() {
    run_scenario_with(build_options(), |cluster| {
        let source = start_guest(cluster, A, false);
        let identity = declare_migration(cluster, source, B).unwrap();
        cluster.run_for(from_millis(29_000));
        assert!(cluster.get_config(VOLUME).writer.successor.is_some());
        cluster.run_for(from_millis(2000));
        assert!(matches!(refuse_start(cluster, B, identity), Refusal::InUse(_)));

        let destination = start_destination(cluster, source, B);
        cluster.run_for(from_millis(60_000));
        check_prompt_write(cluster, destination);
    });
}

#[test]
fn the_name_of_a_guest_that_does_not_run_migrates_unchanged() {
    run_scenario_with(build_options(), |cluster| {
        let guest = start_guest(cluster, A, false);
        cluster.disconnect_client(guest);
        wait_until_no_holder(cluster);
        let name = cluster.get_identity(guest).get_guest_name().unwrap();
        assert_eq!(cluster.get_config(VOLUME).writer.plan_migration(&name), Ok(name));
    });
}
