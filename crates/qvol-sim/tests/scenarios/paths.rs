//! Paths that fail by half, while another works.

use std::time::Duration;

use qvol_sim::PathDefect;

use crate::cluster::*;

const MAX_WAIT: Duration = from_millis(500);
const PHASE_DURATION: Duration = from_millis(2000);
const DEFECTS: [PathDefect; 4] = [
    PathDefect::Cut,
    PathDefect::BlackHole,
    PathDefect::Loss { percent: 5 },
    PathDefect::Delay(from_millis(20)),
];

fn count_requests(cluster: &mut Cluster) -> usize {
    let count = cluster.list_requests().len();
    cluster.run_for(PHASE_DURATION);
    cluster.list_requests().len() - count
}

/// Runs a busy writer on `guest` while the paths of `node` to `peers` have `defect`, and afterwards.
/// Returns the takeovers during the fault.
#[track_caller]
fn check_recovery(
    guest: NodeIndex,
    node: NodeIndex,
    peers: &[NodeIndex],
    defect: PathDefect,
) -> usize {
    let cluster = &mut Cluster::new(build_options(), 16 * 4096);
    cluster.set_preferred_controller(F, A);
    let client = cluster.attach_writer(guest);
    let workload = Workload { max_think_time: from_millis(10), ..Workload::default() };
    cluster.set_workload(client, Some(workload));
    let (normal_count, epoch_count) = (count_requests(cluster), cluster.count_epochs(VOLUME));
    for peer in peers {
        cluster.set_path_defect(node, *peer, defect);
        cluster.set_path_defect(*peer, node, defect);
    }
    cluster.run_for(PHASE_DURATION);
    for _ in 0..4 {
        assert!(count_requests(cluster) * 10 >= normal_count * 9, "{defect:?}");
    }
    let takeover_count = cluster.count_epochs(VOLUME) - epoch_count;
    cluster.remove_path_defects();
    cluster.run_for(from_millis(8000));
    assert!(peers.iter().all(|peer| cluster.find_relay(*peer, node).is_none()), "{defect:?}");
    assert_eq!(cluster.get_controller(VOLUME), A, "{defect:?}");
    cluster.stop_workload(client);
    assert!(
        cluster.get_longest_stall() <= MAX_WAIT,
        "{defect:?}: {:?}",
        cluster.get_longest_stall()
    );
    cluster.check_no_request_failed();
    cluster.check_history();
    takeover_count
}

#[test]
fn a_node_reaches_the_members_through_a_host_without_a_replica() {
    for defect in DEFECTS {
        assert_eq!(check_recovery(A, A, &[B, C, D], defect), 0);
    }
}

#[test]
fn a_frontend_reaches_its_controller_through_another_host() {
    for defect in DEFECTS {
        assert_eq!(check_recovery(F, F, &[A, B, C], defect), 0);
    }
}

#[test]
fn a_controller_leaves_a_host_whose_port_fails_and_returns_afterwards() {
    for defect in &DEFECTS[..3] {
        assert_eq!(check_recovery(F, A, &[B, C, D, E, F], *defect), 1);
    }
}

#[test]
fn a_controller_leaves_a_host_that_only_its_frontend_reaches() {
    for defect in &DEFECTS[..3] {
        assert_eq!(check_recovery(F, A, &[B, C, D, E], *defect), 1);
    }
}

/// A request and the probe that follows it both wait for TCP's retransmission, as now and then under loss.
#[test]
fn a_frontend_keeps_a_controller_that_answers_another_host() {
    run_scenario_with(build_options(), |cluster| {
        cluster.set_preferred_controller(F, A);
        let client = cluster.attach_writer(F);
        let epoch_count = cluster.count_epochs(VOLUME);
        cluster.set_path_defect(F, A, PathDefect::Loss { percent: 100 });
        assert!(cluster.time_write(client, X) <= MAX_WAIT);
        cluster.run_for(PHASE_DURATION);
        assert_eq!(cluster.count_epochs(VOLUME), epoch_count);
        cluster.remove_path_defects();
    });
}
