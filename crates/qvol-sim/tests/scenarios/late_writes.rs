//! Writes of a closed connection that arrive, or get their turn, after another client has gone on.

use qvol_sim::ClientIdentity;

use crate::{cluster::*, writer_role::*};

const OTHER_PLAIN_TCP: ClientIdentity = ClientIdentity { machine: Some(11), ..PLAIN_TCP };

/// `late` sends a write that is delayed, and exits. `next` then writes that block.
#[track_caller]
fn check_late_write_is_dropped(
    cluster: &mut Cluster,
    late: ClientIndex,
    next: ClientIndex,
    is_role_released: bool,
) {
    let connection = cluster.hold_connection(late).unwrap();
    cluster.start_write(late, X);
    cluster.remove_client(late);
    let expected = cluster.write(next, X);
    if is_role_released {
        cluster.disconnect_client(next);
    }
    cluster.run_for(from_millis(1000));
    cluster.release_connection(connection, TIMEOUT);
    cluster.run_for(TIMEOUT);
    assert_eq!(cluster.read_via(C, X), expected);
    assert_eq!(cluster.get_config(VOLUME).writer.fences, []);
}

#[test]
fn a_late_write_does_not_replace_that_of_an_open_connection_which_shares_the_role() {
    run_scenario(|cluster| {
        let next = start_writer(cluster, A, OTHER_PLAIN_TCP);
        let late = start_writer(cluster, A, PLAIN_TCP);
        check_late_write_is_dropped(cluster, late, next, true);
    });
}

#[test]
fn a_late_write_is_dropped_after_more_writes_than_the_frontend_remembers() {
    let cluster = &mut Cluster::new(build_options(), 16 * 4096);
    let next = start_writer(cluster, A, OTHER_PLAIN_TCP);
    let late = start_writer(cluster, A, PLAIN_TCP);
    let connection = cluster.hold_connection(late).unwrap();
    cluster.start_write(late, X);
    cluster.remove_client(late);
    let expected = cluster.write(next, X);
    (0..1500).for_each(|_| _ = cluster.write(next, Y));
    cluster.release_connection(connection, TIMEOUT);
    cluster.run_for(from_millis(100));
    assert_eq!(cluster.read(next, X), expected);
    // The unanswered probe delays a write to its block only briefly.
    assert!(cluster.time_write(next, X) < from_millis(600));
}

#[test]
fn a_guests_late_first_write_does_not_replace_a_plain_clients() {
    for node in [A, B] {
        for has_role_first in [false, true] {
            run_scenario(|cluster| {
                let start = if has_role_first { start_writer } else { connect_as };
                let next = start(cluster, node, OTHER_PLAIN_TCP);
                let late = connect_as(cluster, A, build_tcp_guest(1, 10));
                check_late_write_is_dropped(cluster, late, next, true);
            });
        }
    }
}

#[test]
fn a_dead_migration_targets_late_write_does_not_reach_the_resumed_source() {
    for node in [A, B] {
        run_scenario(|cluster| {
            let source = start_writer(cluster, A, build_tcp_guest(1, 10));
            let target = connect_as(cluster, node, build_tcp_guest(1, 11));
            check_late_write_is_dropped(cluster, target, source, false);
        });
    }
}

/// Returns after a guest's write has begun to wait at the controller on A, for a member with space.
fn start_write_without_space(cluster: &mut Cluster, guest: ClientIndex) {
    cluster.crash(C);
    cluster.set_disk_conditions(B, DiskConditions { is_full: true, ..Default::default() });
    cluster.run_for(from_millis(3000));
    let write = cluster.submit(guest, Access::Write, 0..get_sectors(Y).end);
    cluster.check_blocked(write, from_millis(100));
}

#[test]
fn a_block_does_not_change_after_the_next_handshake_on_the_closed_connections_frontend() {
    for is_frontend_restarted in [false, true] {
        run_scenario_with(build_options(), |cluster| {
            let guest = start_writer(cluster, F, build_tcp_guest(1, 10));
            cluster.write(guest, X);
            start_write_without_space(cluster, guest);
            if is_frontend_restarted {
                cluster.restart(F);
            }
            cluster.remove_client(guest);
            cluster.run_for(from_millis(4000));

            let reader = connect_as(cluster, F, build_tcp_guest(1, 10));
            let expected = cluster.read(reader, X);
            cluster.restore_all();
            cluster.run_for(TIMEOUT);
            assert_eq!(cluster.read(reader, X), expected);
        });
    }
}

#[test]
fn a_handshake_does_not_wait_for_a_closed_connections_write_that_lacks_space() {
    run_scenario_with(build_options(), |cluster| {
        let guest = start_writer(cluster, A, build_tcp_guest(1, 10));
        let expected = cluster.write(guest, X);
        start_write_without_space(cluster, guest);
        cluster.remove_client(guest);
        assert_eq!(cluster.read_via(A, X), expected);
    });
}

#[test]
fn a_write_that_waits_for_the_role_does_not_outlive_its_client() {
    run_scenario(|cluster| {
        let guest = start_writer(cluster, A, build_local_guest(1, A));
        let expected = cluster.write(guest, X);
        let job = connect_as(cluster, A, build_tcp_guest(2, 10));
        let write = cluster.start_write(job, X);
        cluster.check_blocked(write, from_millis(1000));
        // The FIN waits behind the writes that the node has no room for.
        let connection = cluster.hold_connection(job).unwrap();
        cluster.remove_client(job);
        cluster.release_connection(connection, TIMEOUT);
        cluster.disconnect_client(guest);
        cluster.run_for(TIMEOUT);
        assert_eq!(cluster.read_via(C, X), expected);
    });
}
