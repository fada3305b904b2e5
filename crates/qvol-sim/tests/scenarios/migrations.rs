//! The role and a fence follow a guest to the target of its migration.

use qvol_sim::ClientIdentity;

use crate::{cluster::*, writer_role::*};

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
        let second = start_writer(cluster, B, build_local_guest(1, B));
        let third = connect_as(cluster, C, build_local_guest(1, C));
        cluster.read(third, Z);
        cluster.disconnect_client(second);
        assert!(cluster.time_write(third, X) < PROMPT);
        check_fenced(cluster, first);
    });
}
