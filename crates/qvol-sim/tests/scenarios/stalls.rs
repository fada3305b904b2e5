//! What a fault costs a guest, in virtual time.

use std::time::Duration;

use crate::cluster::*;

type Fault = fn(&mut Cluster, NodeIndex);

const MACHINE_FAULTS: [Fault; 4] = [
    |cluster, node| cluster.crash(node),
    |cluster, node| cluster.cut_power(node),
    |cluster, node| cluster.set_paused(node, true),
    |cluster, node| _ = cluster.partition(&[node], ANY),
];

const DISK_FAULTS: [Fault; 3] = [
    |cluster, node| cluster.set_disk_stalled(node, true),
    |cluster, node| {
        cluster.set_disk_conditions(
            node,
            DiskConditions { latency: from_millis(300), ..Default::default() },
        )
    },
    |cluster, node| {
        cluster.set_disk_conditions(node, DiskConditions { is_full: true, ..Default::default() })
    },
];

/// Runs a workload through `fault` on `node` and through its end.
fn check_stall(
    cluster: &mut Cluster,
    client: ClientIndex,
    fault: Fault,
    node: NodeIndex,
    limit: Duration,
) {
    cluster.set_workload(client, Some(Workload::default()));
    cluster.run_for(from_millis(230));
    fault(cluster, node);
    cluster.run_for(from_millis(3000));
    cluster.restore_all();
    cluster.run_for(from_millis(3000));
    cluster.stop_workload(client);
    cluster.check_no_request_failed();
    assert!(cluster.get_longest_stall() <= limit, "{:?}", cluster.get_longest_stall());
}

#[test]
fn a_failed_replica_costs_at_most_100_ms() {
    for fault in MACHINE_FAULTS.into_iter().chain(DISK_FAULTS) {
        run_scenario(|cluster| {
            let client = cluster.attach_writer(E);
            check_stall(cluster, client, fault, A, from_millis(100));
        });
    }
}

#[test]
fn a_failed_controller_costs_at_most_2_s_and_the_controller_returns() {
    for fault in MACHINE_FAULTS {
        run_scenario(|cluster| {
            let client = cluster.attach_remote_writer();
            check_stall(cluster, client, fault, E, from_millis(2000));
            cluster.wait_for_controller(E);
        });
    }
}

#[test]
fn a_flapping_link_causes_no_takeover_loop() {
    run_scenario(|cluster| {
        let client = cluster.attach_remote_writer();
        let epoch_count = cluster.count_epochs(VOLUME);
        for _ in 0..40 {
            let rules = cluster.partition(&[E], &[A, B, C]);
            cluster.write(client, X);
            cluster.run_for(from_millis(1500));
            cluster.remove_rules(&rules);
            cluster.run_for(from_millis(1500));
        }
        let takeover_count = cluster.count_epochs(VOLUME) - epoch_count;
        assert!((2..=12).contains(&takeover_count), "{takeover_count} takeovers");
    });
}
