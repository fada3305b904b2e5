//! A planned restart keeps the connections, with their role, their fences and their numbers.

use qvol_sim::{ClientIdentity, Workload};

use crate::{cluster::*, writer_role::*};

#[test]
fn a_writer_keeps_its_connection_and_its_grant() {
    for node in [A, E, F] {
        for identity in [
            ClientIdentity::default(),
            PLAIN_TCP,
            build_local_guest(1, node),
            build_tcp_guest(1, 10),
        ] {
            run_scenario(|cluster| {
                let writer = start_writer(cluster, node, identity);
                let expected = cluster.get_config(VOLUME).writer.clone();
                cluster.set_workload(writer, Some(Workload::default()));
                for _ in 0..3 {
                    cluster.run_for(from_millis(300));
                    assert!(cluster.restart_in_place(node));
                }
                cluster.stop_workload(writer);
                cluster.write(writer, X);
                assert!(cluster.list_requests().iter().all(|it| it.resent_as.is_none()));
                cluster.check_no_request_failed();
                assert_eq!(cluster.get_config(VOLUME).writer, expected);
            });
        }
    }
}

#[test]
fn the_controller_returns_once_the_disk_is_open_or_after_a_timeout() {
    for (is_hung, expected_node) in [(false, A), (true, B)] {
        run_scenario_with(build_options(), |cluster| {
            let writer = start_writer(cluster, A, ClientIdentity::default());
            assert!(cluster.restart_in_place(A));
            cluster.set_shard_hung(A, is_hung);
            cluster.write(writer, X);
            cluster.run_for(from_millis(1000));
            assert_eq!(cluster.get_controller(VOLUME), expected_node);
            cluster.wait_for_controller(A);
        });
    }
}

#[test]
fn a_late_write_stays_late() {
    run_scenario(|cluster| {
        let next = start_writer(cluster, B, PLAIN_TCP);
        let late = start_writer(cluster, A, PLAIN_TCP);
        let connection = cluster.hold_connection(late).unwrap();
        cluster.start_write(late, X);
        cluster.remove_client(late);
        let (expected, _) = write_with_resends(cluster, next, X);
        assert!(cluster.restart_in_place(A));
        cluster.release_connection(connection, TIMEOUT);
        cluster.run_for(TIMEOUT);
        assert_eq!(cluster.read_via(C, X), expected);
    });
}

#[test]
fn a_fenced_guest_stays_fenced() {
    run_scenario(|cluster| {
        let guest = start_writer(cluster, A, build_local_guest(1, A));
        hand_over(cluster);
        assert!(cluster.restart_in_place(A));
        check_fenced(cluster, guest);
    });
}
