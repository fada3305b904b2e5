//! A standalone frontend with a host certificate runs its volumes' controllers.

use qvol_core::{ReplicaCondition, VolumeState};

use crate::{
    cluster::*,
    stalls::{DISK_FAULTS, MACHINE_FAULTS, check_stall},
};

const G: NodeIndex = 6;

fn attach_with_controller(cluster: &mut Cluster, frontend: NodeIndex) -> ClientIndex {
    cluster.set_preferred_controller(frontend, frontend);
    let client = cluster.attach_writer(frontend);
    cluster.wait_for_controller(frontend);
    client
}

#[test]
fn a_fault_of_any_host_costs_one_hedge_and_no_takeover() {
    for fault in MACHINE_FAULTS.into_iter().chain(DISK_FAULTS) {
        for node in [A, C] {
            run_scenario_with(build_options(), |cluster| {
                let client = attach_with_controller(cluster, F);
                let epoch_count = cluster.count_epochs(VOLUME);
                check_stall(cluster, client, fault, node, from_millis(100));
                assert_eq!(cluster.count_epochs(VOLUME), epoch_count);
            });
        }
    }
}

#[test]
fn every_host_reads_calls_and_sees_the_status() {
    run_scenario_with(WorldOptions { frontend_count: 2, ..build_options() }, |cluster| {
        let client = attach_with_controller(cluster, F);
        let value = cluster.write(client, X);
        for node in [A, D, E, G] {
            let start_time = cluster.get_time();
            assert_eq!(cluster.read_via(node, X), value);
            assert!(cluster.get_time() - start_time < from_millis(400), "reader on {node}");
        }
        for (node, block_count) in [(A, 17), (D, 18), (E, 19)] {
            let size_bytes = block_count * 4096;
            cluster.call_volume(node, VOLUME, VolumeCall::Resize { size_bytes }).unwrap();
            cluster.run_for(from_millis(1));
            assert_eq!(cluster.get_host_status(B).volumes[0].config.size_bytes, size_bytes);
        }
        // The volume becomes idle, and then the host that counts it fails.
        cluster.run_for(from_millis(10_000));
        for (state, counting_host) in [(VolumeState::Healthy, A), (VolumeState::Degraded, B)] {
            let status = cluster.get_host_status(C).volumes.remove(0);
            assert_eq!(status.state, state);
            for host in [A, B, C] {
                assert_eq!(status.is_counted_by(cluster.get_node_id(host)), host == counting_host);
            }
            cluster.cut_power(A);
            cluster.run_for(from_millis(5000));
        }
        assert_eq!(cluster.get_controller(VOLUME), F);
    });
}

#[test]
fn a_dead_member_is_replaced() {
    let mut options = build_options();
    options.settings.replace_delay = from_millis(2000);
    run_scenario_with(options, |cluster| {
        let client = attach_with_controller(cluster, F);
        let value = cluster.write(client, X);
        cluster.cut_power(A);
        let dead_node = cluster.get_node_id(A);
        cluster.run_until(TIMEOUT * 2, |world| {
            world.get_config(VOLUME).get_members().all(|member| member.node != dead_node)
        });
        assert_eq!(cluster.read(client, X), value);
        assert_eq!(cluster.get_controller(VOLUME), F);
    });
}

#[test]
fn a_mass_outage_that_only_the_members_see_suspends_replacement() {
    let mut options = WorldOptions { host_count: 10, ..build_options() };
    options.settings.replace_delay = from_millis(8000);
    let mut cluster = Cluster::new(options, 16 * 4096);
    cluster.create_volumes(4096, &[vec![B, 3, 4], vec![B, 5, 6]]);
    attach_with_controller(&mut cluster, 10);
    [A, 3, 5].into_iter().for_each(|node| cluster.cut_power(node));
    cluster.run_for(from_millis(30_000));
    assert_eq!(cluster.get_counters(B).replacements_started, 0);
    assert!(cluster.list_configs(VOLUME).all(|config| config.learners.is_empty()));
}

#[test]
fn the_members_get_the_controller_back() {
    type Ending = fn(&mut Cluster, ClientIndex);
    let endings: [(Ending, u64); 4] = [
        (|cluster, _| _ = cluster.shut_down(F), 10),
        (|cluster, _| cluster.crash(F), 1000),
        (|cluster, _| cluster.set_paused(F, true), 3500),
        (|cluster, client| cluster.remove_client(client), 3500),
    ];
    for (end, limit) in endings {
        run_scenario_with(build_options(), |cluster| {
            let client = attach_with_controller(cluster, F);
            let value = cluster.write(client, X);
            let deadline = cluster.get_time() + from_millis(limit);
            end(cluster, client);
            cluster.run_until(TIMEOUT, |world| world.get_controller(VOLUME) != F);
            assert!(cluster.get_time() < deadline, "{:?} late", cluster.get_time() - deadline);
            assert_eq!(cluster.read_via(D, X), value);
        });
    }
}

#[test]
fn a_restarted_frontend_succeeds_itself_without_waiting_for_its_lease() {
    run_scenario(|cluster| {
        let client = attach_with_controller(cluster, F);
        let value = cluster.write(client, X);
        let (epoch, start_time) = (cluster.get_config(VOLUME).version.epoch, cluster.get_time());
        cluster.restart(F);
        assert_eq!(cluster.read_via(F, X), value);
        assert!(cluster.get_time() - start_time < from_millis(200));
        assert!(cluster.get_config(VOLUME).version.epoch > epoch);
        assert_eq!(cluster.get_controller(VOLUME), F);
    });
}

#[test]
fn the_controller_follows_the_writer_between_frontends() {
    run_scenario_with(WorldOptions { frontend_count: 2, ..build_options() }, |cluster| {
        for frontend in [F, G, F] {
            let client = attach_with_controller(cluster, frontend);
            let value = cluster.write(client, X);
            assert_eq!(cluster.read_via(F + G - frontend, X), value);
            cluster.remove_client(client);
        }
    });
}

#[test]
fn an_unused_frontend_passes_the_controller_to_the_writer_in_one_takeover() {
    for node in [A, B, C, D] {
        run_scenario(|cluster| {
            let client = attach_with_controller(cluster, F);
            // After these failovers, the return delay outlasts the frontend's session.
            for _ in 0..3 {
                cluster.restart(F);
                cluster.read_via(F, X);
            }
            cluster.remove_client(client);
            let epoch_count = cluster.count_epochs(VOLUME);
            let writer = cluster.attach_writer(node);
            cluster.write(writer, X);
            cluster.wait_for_controller(node);
            assert_eq!(cluster.count_epochs(VOLUME), epoch_count + 1);
        });
    }
}

/// A and C hold a write that B lacks. The frontend and every host lose power, and C is rolled back with
/// its markers. Returns whether C finds that out before it votes, if only `hosts` start before it.
fn is_rollback_noticed(is_b_off: bool, is_forwarding: bool, hosts: &[NodeIndex]) -> bool {
    let mut cluster = Cluster::new(build_options(), 16 * 4096);
    let client = attach_with_controller(&mut cluster, F);
    let snapshot = cluster.take_snapshot(C).unwrap();
    // Only the frontend sees the stamp of the write.
    cluster.intercept(Action::Drop, &[C], &[A, B, D, E], |it| matches!(it, Message::Heartbeat(_)));
    cluster.intercept(Action::Drop, ANY, &[B], match_request!(Append { .. }));
    cluster.block_resync(&[B]);
    if !is_forwarding {
        cluster.intercept(Action::Drop, ANY, ANY, |it| matches!(it, Message::ForwardedStamps(_)));
    }
    if is_b_off {
        cluster.cut_power(B);
    }
    cluster.write(client, X);
    cluster.run_for(from_millis(1200));
    cluster.list_nodes().for_each(|node| cluster.cut_power(node));
    cluster.remove_all_rules();
    cluster.restore_snapshot(snapshot);
    hosts.iter().for_each(|node| cluster.start_node(*node));
    cluster.run_for(from_millis(1000));
    cluster.start_node(C);
    cluster.run_for(from_millis(490));
    cluster.get_host_status(C).replicas[0].condition != ReplicaCondition::Intact
}

#[test]
fn any_host_that_ran_during_a_write_shows_its_rollback_without_the_frontend() {
    for is_b_off in [false, true] {
        for mask in 0..8 {
            let groups = [&[A][..], &[B], &[D, E]].into_iter().enumerate();
            let groups = groups.filter(|(index, _)| mask >> index & 1 == 1);
            let hosts = Vec::from_iter(groups.flat_map(|(_, hosts)| hosts).copied());
            let has_witness = hosts.iter().any(|host| *host != B || !is_b_off);
            assert_eq!(is_rollback_noticed(is_b_off, true, &hosts), has_witness, "{hosts:?}");
            assert!(!is_rollback_noticed(is_b_off, false, &hosts), "{hosts:?}");
        }
    }
}

/// What may follow a write that only A and C hold, and whose stamp only the frontend has seen.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    /// The forwarded stamps, which the network has delayed, reach B.
    DeliverStamps,
    /// C starts from before the write, with its markers.
    StartRolledBack,
    RestartB,
    RestartC,
    /// B and C may elect a controller.
    AllowElection,
}

/// Returns each order of `steps`.
fn list_orders(steps: &[Step]) -> Vec<Vec<Step>> {
    let list_tails = |first: Step| {
        let rest = Vec::from_iter(steps.iter().copied().filter(|step| *step != first));
        list_orders(&rest).into_iter().map(move |tail| [vec![first], tail].concat())
    };
    if steps.is_empty() {
        vec![vec![]]
    } else {
        steps.iter().copied().flat_map(list_tails).collect()
    }
}

/// Returns whether C has noticed its rollback after `steps`, and whether B and C have elected a controller.
fn run_rollback_steps(steps: &[Step]) -> (bool, bool) {
    let mut cluster = Cluster::new(build_options(), 16 * 4096);
    let client = attach_with_controller(&mut cluster, F);
    let mut snapshot = cluster.take_snapshot(C);
    cluster.run_for(from_millis(100));
    let is_heartbeat = |it: &Message| matches!(it, Message::Heartbeat(_));
    let heartbeats = cluster.intercept(Action::Drop, &[C], &[A, B], is_heartbeat);
    cluster.intercept(Action::Drop, &[F], &[B], match_request!(Append { .. }));
    cluster.block_resync(&[B]);
    let stamps =
        cluster.intercept(Action::Hold, &[F], &[B], |it| matches!(it, Message::ForwardedStamps(_)));
    let election = cluster.intercept(Action::Drop, ANY, ANY, match_request!(PreVote { .. }));
    cluster.write(client, X);
    cluster.run_for(from_millis(100));
    let epoch_count = cluster.count_epochs(VOLUME);
    [A, C, D, E].into_iter().for_each(|node| cluster.cut_power(node));
    cluster.set_paused(F, true);
    cluster.run_for(from_millis(100));
    cluster.remove_rules(&[heartbeats]);
    let mut is_noticed = false;
    for step in steps {
        match step {
            Step::DeliverStamps => cluster.remove_rules(&[stamps]),
            Step::StartRolledBack => {
                cluster.restore_snapshot(snapshot.take().unwrap());
                cluster.start_node(C);
            }
            Step::RestartB => cluster.restart(B),
            Step::RestartC => cluster.restart(C),
            Step::AllowElection => cluster.remove_rules(&[election]),
        }
        // Unless someone asks for the volume, C waits longer for A.
        for _ in 0..VOTER_WAIT.as_secs() + 4 {
            cluster.start_volume_call(B, VOLUME, qvol_core::VolumeCall::GetStatus);
            cluster.run_for(from_millis(1000));
        }
        if snapshot.is_none() {
            let status = cluster.get_host_status(C);
            is_noticed |= !status.incidents.is_empty()
                || status.replicas.iter().any(|it| it.condition != ReplicaCondition::Intact);
        }
    }
    (is_noticed, cluster.count_epochs(VOLUME) > epoch_count)
}

#[test]
fn a_forwarded_stamp_shows_a_rollback_in_every_order_of_delivery_starts_and_election() {
    use Step::*;
    for steps in list_orders(&[DeliverStamps, StartRolledBack, RestartB, RestartC, AllowElection]) {
        let find_index = |step| steps.iter().position(|it| *it == step);
        // A restart of B breaks the connection that carries the stamps.
        if find_index(RestartC) < find_index(StartRolledBack)
            || find_index(RestartB) < find_index(DeliverStamps)
        {
            continue;
        }
        let is_too_late =
            find_index(DeliverStamps) > find_index(StartRolledBack).max(find_index(AllowElection));
        assert_eq!(run_rollback_steps(&steps), (true, is_too_late), "{steps:?}");
    }
    assert_eq!(run_rollback_steps(&[StartRolledBack, AllowElection, RestartC]), (false, true));
}

#[test]
fn a_planned_restart_of_the_frontend_keeps_its_writer_and_returns_the_controller() {
    run_scenario(|cluster| {
        let client = attach_with_controller(cluster, F);
        let expected = cluster.get_config(VOLUME).writer.clone();
        cluster.set_workload(client, Some(qvol_sim::Workload::default()));
        for delay in [300, 1, 5, 20, 300] {
            cluster.run_for(from_millis(delay));
            assert!(cluster.restart_in_place(F));
        }
        cluster.wait_for_controller(F);
        cluster.stop_workload(client);
        cluster.check_no_request_failed();
        assert_eq!(cluster.get_config(VOLUME).writer, expected);
    });
}

#[test]
fn a_dead_member_is_not_replaced_on_a_host_that_has_started_draining() {
    let mut options = build_options();
    options.settings.replace_delay = from_millis(5000);
    run_scenario_with(options, |cluster| {
        attach_with_controller(cluster, F);
        cluster.drain_host(D);
        cluster.cut_power(A);
        let expected_node = cluster.get_node_id(E);
        cluster.run_until(TIMEOUT * 2, |world| {
            world.get_config(VOLUME).voters.iter().any(|member| member.node == expected_node)
        });
        assert_eq!(cluster.get_controller(VOLUME), F);
    });
}
