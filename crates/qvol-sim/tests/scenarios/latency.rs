//! Timeouts follow the measured latency: short beside a failed member, and long under overload.

use std::time::Duration;

use crate::{
    cluster::*,
    stalls::{DISK_FAULTS, Fault, MACHINE_FAULTS},
};

const BLOCK_COUNT: u64 = 4096;

fn build_workload(queue_depth: usize, max_think_millis: u64, large_percent: u32) -> Workload {
    let (max_think_time, hot_block_count) = (from_millis(max_think_millis), BLOCK_COUNT);
    Workload { queue_depth, max_think_time, large_percent, hot_block_count, ..Workload::default() }
}

/// Returns the longest wait of a guest on `controller`, through `fault` on `node` and its end.
fn measure_stall(
    workload: &Workload,
    controller: NodeIndex,
    fault: Fault,
    node: NodeIndex,
) -> Duration {
    let options = build_options();
    let mut cluster = Cluster::new(options, BLOCK_COUNT * 4096);
    let client = cluster.attach_writer(controller);
    let first_request = cluster.list_requests().len();
    cluster.set_workload(client, Some(workload.clone()));
    cluster.run_for(from_millis(230));
    fault(&mut cluster, node);
    cluster.run_for(from_millis(1500));
    cluster.restore_all();
    cluster.run_for(from_millis(700));
    cluster.stop_workload(client);
    cluster.check_no_request_failed();
    cluster.check_history();
    let requests = cluster.list_requests()[first_request..].iter();
    requests.map(|request| request.finished_at.unwrap() - request.submitted_at).max().unwrap()
}

fn check_cost_of_failed_members(workload: &Workload) {
    for controller in [A, E] {
        let control = measure_stall(workload, controller, |_, _| {}, A);
        let machine_faults = MACHINE_FAULTS.map(|fault| (fault, false));
        let faults = machine_faults.into_iter().chain(DISK_FAULTS.map(|fault| (fault, true)));
        for (index, (fault, spares_guest)) in faults.enumerate() {
            for node in [A, B, C].into_iter().filter(|node| spares_guest || *node != controller) {
                let stall = measure_stall(workload, controller, fault, node);
                assert!(
                    stall <= control + from_millis(25),
                    "fault {index} on n{node}, controller n{controller}: {stall:?} after {control:?}"
                );
            }
        }
    }
}

#[test]
fn a_failed_member_costs_a_light_guest_at_most_25_ms() {
    check_cost_of_failed_members(&build_workload(2, 10, 0));
}

#[test]
fn a_failed_member_costs_a_guest_with_large_requests_at_most_25_ms() {
    check_cost_of_failed_members(&build_workload(16, 100, 50));
}

/// Such a writer fills a silent member's buffer within 40 ms.
#[test]
fn a_frozen_member_costs_a_writer_that_fills_its_link_at_most_25_ms() {
    let mut cluster = Cluster::new(build_options(), BLOCK_COUNT * 4096);
    let client = cluster.attach_writer(A);
    let workload = Workload {
        write_percent: 100,
        sparse_percent: 0,
        unaligned_percent: 0,
        ..build_workload(4, 0, 100)
    };
    cluster.set_workload(client, Some(workload));
    cluster.run_for(from_millis(50));
    let control = cluster.get_longest_stall();
    cluster.set_paused(C, true);
    cluster.run_for(from_millis(130));
    assert_eq!(cluster.get_counters(A).members_skipped, 1);
    let stall = cluster.get_longest_stall();
    assert!(stall <= control + from_millis(25), "{stall:?} after {control:?}");
}

#[test]
fn a_slow_disk_does_not_delay_the_reads_that_follow_the_first() {
    let mut cluster = Cluster::new(build_options(), 16 * 4096);
    let client = cluster.attach_writer(A);
    cluster.write(client, X);
    let latency = from_millis(20);
    cluster.set_disk_conditions(A, DiskConditions { latency, ..Default::default() });
    let start_time = cluster.get_time();
    (0..5000).for_each(|_| _ = cluster.read(client, X));
    let mean = (cluster.get_time() - start_time) / 5000;
    assert!(mean < from_millis(1), "{mean:?}");

    cluster.restore_all();
    cluster.run_for(from_millis(1500));
    let remote_reads = cluster.intercept(Action::Watch, ANY, &[B, C], match_request!(Query { .. }));
    (0..10).for_each(|_| _ = cluster.read(client, X));
    assert_eq!(cluster.get_matches(remote_reads).len(), 0);
}

/// Timely reads are samples too, so the timeout grows before any read exceeds it.
#[test]
fn reads_are_not_hedged_while_the_disks_slow_down_gradually() {
    let mut cluster = Cluster::new(build_options(), 16 * 4096);
    let client = cluster.attach_writer(A);
    cluster.write(client, X);
    let mut latency = Duration::from_micros(200);
    // Reads then take up to 2.3 ms, over the least timeout. A mean of 2 ms would change the ranking.
    while latency < Duration::from_micros(1150) {
        for node in [A, B, C] {
            cluster.set_disk_conditions(node, DiskConditions { latency, ..Default::default() });
        }
        (0..30).for_each(|_| _ = cluster.read(client, X));
        latency += latency / 10;
    }
    assert_eq!(cluster.get_counters(A).reads_hedged, 0);
}

#[test]
fn a_volume_profits_from_the_timeout_of_another() {
    let mut cluster = Cluster::new(build_options(), 16 * 4096);
    let first = cluster.attach_writer(A);
    let volume = cluster.create_volumes(16 * 4096, &[vec![A, B, C]])[0];
    let second = cluster.add_client(A, volume);
    for client in [first, second] {
        cluster.write(client, X);
    }
    cluster.run_for(from_millis(300));
    cluster.set_disk_stalled(A, true);
    for client in [first, second] {
        cluster.read(client, X);
    }
    assert_eq!(cluster.get_counters(A).reads_hedged, 1);
}

#[test]
fn a_starved_cpu_causes_no_takeover() {
    let all: &[NodeIndex] = &[A, B, C, D, E, F];
    for (writer, starved) in [(A, all), (A, &[A]), (A, &[B, C]), (E, &[E]), (F, all), (F, &[B, C])]
    {
        let mut cluster = Cluster::new(build_options(), 16 * 4096);
        let client = cluster.attach_writer(writer);
        let epoch_count = cluster.count_epochs(VOLUME);
        cluster
            .set_workload(client, Some(Workload { unaligned_percent: 0, ..Workload::default() }));
        for millis in [100, 300, 600, 900, 1400, 700, 1400, 2000] {
            for node in starved {
                let poll_time = from_millis(millis - 13 * *node as u64);
                cluster.set_poll_time(*node, Some(poll_time));
            }
            cluster.run_for(from_millis(8000));
            let takeover_count = cluster.count_epochs(VOLUME) - epoch_count;
            assert_eq!(takeover_count, 0, "writer n{writer}, {starved:?} at {millis} ms");
        }
        cluster.restore_all();
        cluster.stop_workload(client);
        cluster.check_no_request_failed();
        cluster.check_history();
    }
}

#[test]
fn a_controller_that_was_starved_is_replaced_as_quickly_as_any_other() {
    let mut cluster = Cluster::new(build_options(), 16 * 4096);
    let client = cluster.attach_remote_writer();
    cluster.set_poll_time(E, Some(from_millis(800)));
    cluster.run_for(from_millis(5000));
    cluster.restore_all();
    cluster.wait_for_controller(E);
    cluster.run_for(from_millis(5000));
    cluster.cut_power(E);
    let stall = cluster.time_write(client, X);
    assert!(stall < from_millis(1500), "{stall:?}");
}

/// Returns how many of 200 reads on A also went to another host, after 20 that measure the latency.
fn count_remote_reads(slow_down: fn(&mut Cluster)) -> usize {
    let mut cluster = Cluster::new(build_options(), 16 * 4096);
    let client = cluster.attach_writer(A);
    cluster.write(client, X);
    slow_down(&mut cluster);
    (0..20).for_each(|_| _ = cluster.read(client, X));
    let queries = cluster.intercept(Action::Watch, &[A], &[B, C], match_request!(Query { .. }));
    (0..200).for_each(|_| _ = cluster.read(client, X));
    cluster.get_matches(queries).len()
}

#[test]
fn reads_leave_the_local_replica_for_a_slow_disk_and_not_for_a_slow_cpu() {
    assert_eq!(count_remote_reads(|cluster| cluster.set_poll_time(A, Some(from_millis(3)))), 0);
    let remote_count = count_remote_reads(|cluster| {
        let latency = from_millis(5);
        cluster.set_disk_conditions(A, DiskConditions { latency, ..Default::default() });
    });
    assert!(remote_count >= 190, "{remote_count} remote reads");
}
