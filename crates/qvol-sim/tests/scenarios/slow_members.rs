//! Members that are slow and not dead: what status says, and when they or others are replaced.

use std::time::Duration;

use qvol_core::{MemberState, Settings};

use crate::cluster::*;

fn start_cluster(replace_delay: Duration) -> (Cluster, ClientIndex) {
    let settings = Settings { replace_delay, ..Settings::default() };
    let mut cluster = Cluster::new(WorldOptions { settings, ..build_options() }, 16 * 4096);
    let client = cluster.attach_writer(A);
    cluster.set_workload(client, Some(Workload::default()));
    (cluster, client)
}

/// Returns the state of the member on `node`, and whether it is slow.
fn get_member_status(cluster: &mut Cluster, node: NodeIndex) -> (MemberState, bool) {
    let (member, status) =
        (cluster.get_member(node), cluster.get_volume_status(A, VOLUME).unwrap());
    let status = status.members.iter().find(|status| status.member == member).unwrap();
    (status.state, status.is_slow)
}

/// Lets `node` answer for 1 s, and pauses it for 9 s.
fn run_cycles(cluster: &mut Cluster, node: NodeIndex, cycle_count: usize) {
    for _ in 0..cycle_count {
        cluster.set_paused(node, false);
        cluster.run_for(from_millis(1000));
        cluster.set_paused(node, true);
        cluster.run_for(from_millis(9000));
    }
}

fn set_slow_disk(cluster: &mut Cluster, node: NodeIndex) {
    let latency = from_millis(200);
    cluster.set_disk_conditions(node, DiskConditions { latency, ..Default::default() });
}

#[test]
fn a_host_that_seldom_answers_is_reported_as_slow_and_replaced_after_the_delay() {
    let (mut cluster, _) = start_cluster(Duration::from_secs(60));
    run_cycles(&mut cluster, C, 1);
    assert_eq!(get_member_status(&mut cluster, C), (MemberState::Unreachable, false));
    run_cycles(&mut cluster, C, 4);
    assert_eq!(get_member_status(&mut cluster, C), (MemberState::Unreachable, true));
    assert_eq!(cluster.list_voters(), [A, B, C]);
    run_cycles(&mut cluster, C, 2);
    assert!(!cluster.list_voters().contains(&C));
    let events = &cluster.get_config(VOLUME).events;
    assert!(
        events.iter().any(|event| event.description.ends_with("is slow, not dead")),
        "{events:?}"
    );
    assert!(cluster.get_longest_stall() < from_millis(25), "{:?}", cluster.get_longest_stall());
}

#[test]
fn a_host_is_no_longer_slow_once_it_has_died_or_recovered() {
    for (is_paused, state) in [(true, MemberState::Unreachable), (false, MemberState::Complete)] {
        let (mut cluster, _) = start_cluster(Settings::default().replace_delay);
        run_cycles(&mut cluster, C, 3);
        cluster.set_paused(C, is_paused);
        cluster.run_for(from_millis(20_000));
        assert_eq!(get_member_status(&mut cluster, C), (state, false));
    }
}

#[test]
fn a_dead_member_is_replaced_early_if_the_quorum_needs_a_very_slow_one() {
    let (mut cluster, client) = start_cluster(Settings::default().replace_delay);
    set_slow_disk(&mut cluster, B);
    cluster.cut_power(C);
    cluster.run_for(from_millis(8000));
    assert!(get_member_status(&mut cluster, B).1);
    assert_eq!(cluster.list_voters(), [A, B, C]);
    cluster.run_for(from_millis(8000));
    assert!(!cluster.list_voters().contains(&C) && cluster.list_voters().contains(&B));
    cluster.stop_workload(client);
    assert!(cluster.time_write(client, X) < from_millis(10));
}

#[test]
fn a_pause_beside_a_member_that_answers_within_200_ms_replaces_nothing() {
    let (mut cluster, _) = start_cluster(Settings::default().replace_delay);
    let latency = from_millis(40);
    cluster.set_disk_conditions(B, DiskConditions { latency, ..Default::default() });
    cluster.set_paused(C, true);
    cluster.run_for(from_millis(20_000));
    assert_eq!(cluster.get_counters(A).replacements_started, 0);
}

#[test]
fn a_learner_is_dropped_once_the_voter_that_it_replaces_has_recovered() {
    let (mut cluster, _) = start_cluster(from_millis(4000));
    cluster.block_resync(&[D, E]);
    cluster.cut_power(C);
    cluster.run_until(TIMEOUT, |world| !world.get_config(VOLUME).learners.is_empty());
    cluster.restore_node(C);
    cluster.run_until(TIMEOUT, |world| world.get_config(VOLUME).learners.is_empty());
    cluster.remove_all_rules();
    cluster.run_for(TIMEOUT);
    assert_eq!(cluster.list_voters(), [A, B, C]);
}

#[test]
fn a_learner_whose_sources_never_answer_is_replaced_on_another_host() {
    let (mut cluster, client) = start_cluster(from_millis(4000));
    cluster.stop_workload(client);
    let rule = cluster.block_resync(&[D, E]);
    cluster.cut_power(C);
    cluster.run_until(TIMEOUT, |world| !world.get_config(VOLUME).learners.is_empty());
    let learner = cluster.get_config(VOLUME).learners[0];
    let stalled = cluster.get_node_index(learner.node);
    cluster.block_resync(&[stalled]);
    cluster.remove_rules(&[rule]);
    cluster.run_for(from_millis(55_000));
    assert_eq!(cluster.get_config(VOLUME).learners, [learner]);
    cluster.wait_for_voters(&[A, B, D + E - stalled]);
}

#[test]
fn a_dead_member_is_not_replaced_early_for_a_short_or_a_general_slowdown() {
    for (slow_nodes, millis) in [(&[B][..], 4000), (&[A, B], 30_000)] {
        let (mut cluster, _) = start_cluster(Settings::default().replace_delay);
        cluster.cut_power(C);
        cluster.run_for(from_millis(15_000));
        slow_nodes.iter().for_each(|node| set_slow_disk(&mut cluster, *node));
        cluster.run_for(from_millis(millis));
        slow_nodes.iter().for_each(|node| cluster.restore_node(*node));
        cluster.run_for(from_millis(15_000));
        assert_eq!(cluster.get_counters(A).replacements_started, 0);
    }
}
