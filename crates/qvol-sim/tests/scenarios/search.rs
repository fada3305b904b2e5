//! Without the store, a node finds a volume that has left every host that it knows of.

use std::time::Duration;

use qvol_core::{Call, Message};
use qvol_sim::*;

use crate::cluster::*;

const HOST_COUNT: usize = 200;
const OLD_HOSTS: [NodeIndex; 3] = [A, B, C];
const NEW_HOSTS: [NodeIndex; 3] = [10, 11, 12];
const CLIENT_HOST: NodeIndex = 20;
const FRONTEND: NodeIndex = HOST_COUNT;
const MAX_SEARCH_TIME: Duration = from_millis(2000);

fn build_fleet() -> Cluster {
    let options = WorldOptions { host_count: HOST_COUNT, ..build_options() };
    Cluster::new(options, 1 << 20)
}

/// Moves the volume, which no cached catalog learns, and stops the hosts that could redirect.
fn move_volume_unnoticed(cluster: &mut Cluster) {
    for (index, to) in NEW_HOSTS.into_iter().enumerate() {
        let call = cluster.build_move(OLD_HOSTS[index], to);
        cluster.call_volume(to, VOLUME, call).unwrap();
        cluster.wait_for_voters(&[&OLD_HOSTS[index + 1..], &NEW_HOSTS[..=index]].concat());
        cluster.run_for(from_millis(1000));
    }
    OLD_HOSTS.into_iter().for_each(|host| cluster.cut_power(host));
    cluster.run_for(from_millis(5000));
}

/// Returns a fleet whose volume has moved, and the value of its block X.
fn build_fleet_with_moved_volume() -> (Cluster, Value) {
    let mut cluster = build_fleet();
    let writer = cluster.attach_writer(NEW_HOSTS[0]);
    let value = cluster.write(writer, X);
    move_volume_unnoticed(&mut cluster);
    (cluster, value)
}

#[track_caller]
fn assert_found_after_restart(cluster: &mut Cluster, node: NodeIndex, expected: Value) {
    cluster.restart(node);
    let start_time = cluster.get_time();
    assert_eq!(cluster.read_via(node, X), expected);
    let duration = cluster.get_time() - start_time;
    assert!(duration < MAX_SEARCH_TIME, "n{node} took {duration:?}");
}

#[test]
fn a_host_and_a_frontend_that_have_just_started_find_a_moved_volume() {
    let (mut cluster, value) = build_fleet_with_moved_volume();
    assert_found_after_restart(&mut cluster, CLIENT_HOST, value);
    assert_found_after_restart(&mut cluster, FRONTEND, value);
}

#[test]
fn a_moved_volume_is_found_although_nearly_all_hosts_are_down() {
    let (mut cluster, value) = build_fleet_with_moved_volume();
    let is_stopped = |host: &NodeIndex| *host != CLIENT_HOST && !NEW_HOSTS.contains(host);
    (OLD_HOSTS.len()..HOST_COUNT).filter(is_stopped).for_each(|host| cluster.crash(host));
    assert_found_after_restart(&mut cluster, CLIENT_HOST, value);
}

#[test]
fn a_moved_volume_is_found_within_5_s_although_nearly_all_hosts_are_silent() {
    for is_restarted in [false, true] {
        // Enough hosts for a search to stop widening before it has reached the volume's.
        for other_hosts in [0..0, 100..108] {
            let (mut cluster, value) = build_fleet_with_moved_volume();
            let is_silent = |host: &NodeIndex| {
                *host != CLIENT_HOST && !NEW_HOSTS.contains(host) && !other_hosts.contains(host)
            };
            (OLD_HOSTS.len()..HOST_COUNT).filter(is_silent).for_each(|it| cluster.cut_power(it));
            if is_restarted {
                cluster.restart(CLIENT_HOST);
            }
            let client = cluster.add_client(CLIENT_HOST, VOLUME);
            cluster.run_until(from_millis(5000), |world| world.is_connected(client));
            assert_eq!(cluster.read(client, X), value);
        }
    }
}

#[test]
fn an_open_connection_follows_a_volume_that_moved_during_a_partition() {
    let mut cluster = build_fleet();
    let writer = cluster.attach_writer(NEW_HOSTS[0]);
    let value = cluster.write(writer, X);
    let reader = cluster.connect(CLIENT_HOST);
    let partition = cluster.partition(&[CLIENT_HOST], ANY);
    move_volume_unnoticed(&mut cluster);
    cluster.remove_rules(&partition);
    let start_time = cluster.get_time();
    assert_eq!(cluster.read(reader, X), value);
    assert!(cluster.get_time() - start_time < from_millis(3000));
}

#[test]
fn hosts_that_all_search_at_once_dial_only_their_neighbors() {
    let mut cluster = build_fleet();
    OLD_HOSTS.into_iter().for_each(|host| cluster.cut_power(host));
    let messages = cluster.intercept(Action::Watch, &[CLIENT_HOST], ANY, |_| true);
    (OLD_HOSTS.len()..HOST_COUNT).for_each(|host| _ = cluster.add_client(host, VOLUME));
    cluster.run_for(from_millis(12_000));
    let messages = cluster.get_matches(messages);
    assert!(messages.iter().any(|it| matches!(it.message, Message::Broadcasts(_))));
    let receivers = std::collections::BTreeSet::from_iter(messages.iter().map(|it| it.to));
    assert!(receivers.len() < 40, "the host has dialed {} others", receivers.len());
}

#[test]
fn a_name_that_the_cache_lacks_is_found_without_a_dial_to_each_host() {
    let mut cluster = build_fleet();
    let call = cluster.start_call(CLIENT_HOST, Call::SetCatalog(Default::default()));
    cluster.wait_for_call(call).unwrap();
    // No host may send its own catalog instead.
    cluster.intercept(Action::Drop, ANY, &[CLIENT_HOST], |it| matches!(it, Message::Catalog(_)));
    let messages = cluster.intercept(Action::Watch, &[CLIENT_HOST], ANY, |_| true);
    cluster.connect(CLIENT_HOST);
    let messages = cluster.get_matches(messages);
    let receivers = std::collections::BTreeSet::from_iter(messages.iter().map(|it| it.to));
    assert!(receivers.len() < 40, "the host has dialed {} others", receivers.len());
}

/// The ids of B and D closely follow others, so the successor of a random id is rarely either.
#[test]
fn a_frontend_whose_known_hosts_are_silent_tries_each_other_host() {
    for seed in 0..8 {
        let mut world = World::new(WorldOptions { seed, ..build_options() });
        world.create_volumes(1 << 20, &[vec![A, C, E]]);
        world.run_for(from_millis(3000));
        let isolation = world.partition(&[F], ANY);
        for (from, to) in [(A, B), (C, D)] {
            let (from, to) = (world.get_node_id(from), Some(world.get_node_id(to)));
            world.call_volume(E, VOLUME, VolumeCall::Move { from, to }).unwrap();
            world.run_for(from_millis(1000));
        }
        [A, C, E].into_iter().for_each(|host| world.cut_power(host));
        world.reset_links(F);
        world.remove_rules(&isolation);
        let client = world.add_pinned_client(F, VOLUME);
        world.run_until(from_millis(5000), |world| world.is_connected(client));
    }
}
