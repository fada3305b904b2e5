//! A handshake opens the volume that serves under its name, whatever else the node holds.

use std::{collections::BTreeSet, time::Duration};

use qvol_core::{
    Call, CallError, CatalogCopy, CommandAction, DeleteCondition, HostCall, Message, OpenError,
    ReplicaAction, ReplicaCommand, Reply, VolumeConfig, VolumeId, VolumeLocation,
};

use crate::cluster::*;

fn start_deletion(cluster: &mut Cluster) -> qvol_sim::CallToken {
    let call = cluster.build_command(VOLUME, CommandAction::Delete(DeleteCondition::NoWriter));
    cluster.start_call(A, call)
}

/// Deletes the volume behind the back of C, and creates its name on B, D and E.
fn replace_volume(cluster: &mut Cluster) -> qvol_sim::VolumeIndex {
    let deletion = start_deletion(cluster);
    cluster.wait_for_call(deletion).unwrap();
    assert!(cluster.get_config(VOLUME).is_deleted);
    let successor = cluster.recreate_volume(VOLUME, &[B, D, E]);
    [A, B].into_iter().for_each(|node| cluster.cut_power(node));
    successor
}

#[test]
fn a_leftover_replica_does_not_hide_the_next_volume_of_its_name() {
    let mut cluster = Cluster::new(build_options(), 16 * 4096);
    cluster.crash(C);
    let successor = replace_volume(&mut cluster);
    cluster.start_node(C);
    let (client, pinned) = (cluster.add_client(C, successor), cluster.add_pinned_client(C, VOLUME));
    cluster.run_until(from_millis(5000), |world| world.is_connected(client));
    cluster.write(client, X);
    assert!(!cluster.is_connected(pinned));
}

#[test]
fn a_handshake_leaves_a_volume_that_is_deleted_out_of_its_reach() {
    let mut cluster = Cluster::new(build_options(), 16 * 4096);
    cluster.wait_for_controller(A);
    // The lookup on C ends with the old volume, whose controller never answers the handshake.
    let is_status = |message: &Message| matches!(message, Message::ToFrontend(..));
    let statuses = cluster.intercept(Action::Drop, ANY, &[C], is_status);
    let client = cluster.add_client(C, VOLUME);
    cluster.wait_for_match(statuses);
    cluster.run_until(TIMEOUT, |world| !world.get_config(VOLUME).writer.readers.is_empty());
    cluster.partition(&[A, B], &[C]);
    let successor = replace_volume(&mut cluster);
    cluster.remove_rules(&[statuses]);
    cluster.run_until(from_millis(5000), |world| world.is_connected(client));
    let status = cluster.get_volume_status(D, successor).unwrap();
    assert_eq!(status.frontends, [cluster.get_node_id(C)]);
}

fn resolve_name(cluster: &mut Cluster, node: usize, name: &str) -> Result<VolumeId, CallError> {
    let lookup = cluster.start_call(node, Call::FindVolume(name.into()));
    cluster.wait_for_call(lookup).map(|reply| match reply {
        Reply::Location(location) => location.volume,
        reply => panic!("unexpected reply {reply:?}"),
    })
}

/// Hosts that count as gone can return, and must then serve although no other host runs.
#[test]
fn a_majority_that_returns_alone_after_a_recovery_serves_only_its_own_name() {
    let mut cluster = Cluster::new(WorldOptions { host_count: 6, ..build_options() }, 16 * 4096);
    cluster.wait_for_controller(A);
    let old = cluster.get_volume(VOLUME).clone();
    [A, B].into_iter().for_each(|node| cluster.cut_power(node));
    cluster.run_for(TIMEOUT);
    let command = ReplicaCommand {
        expected: cluster.get_host_status(C).replicas[0].version,
        action: ReplicaAction::recover_as(VolumeId(7)),
        is_cancelled: false,
    };
    cluster.call_host(C, HostCall::CommandReplica(command)).unwrap();
    cluster.run_for(TIMEOUT);
    let new_name = format!("{}.r-0000000000000007", old.name);
    assert_eq!(resolve_name(&mut cluster, 5, &new_name), Ok(VolumeId(7)));

    (C..6).for_each(|node| cluster.cut_power(node));
    [A, B].into_iter().for_each(|node| cluster.start_node(node));
    assert_eq!(resolve_name(&mut cluster, A, &old.name), Ok(old.id));
    assert_eq!(resolve_name(&mut cluster, A, &new_name), Err(CallError::Timeout));
    cluster.restore_all();
    for node in 0..6 {
        assert_eq!(resolve_name(&mut cluster, node, &old.name), Ok(old.id));
        assert_eq!(resolve_name(&mut cluster, node, &new_name), Ok(VolumeId(7)));
    }
}

/// The store has lost the name. No catalog lists the second volume, but a member of the first holds it.
#[test]
fn a_name_that_two_volumes_serve_is_refused() {
    let mut cluster = Cluster::new(build_options(), 16 * 4096);
    cluster.wait_for_controller(A);
    cluster.recreate_volume(VOLUME, &[C, D, E]);
    cluster.run_for(from_millis(1000));
    let name = cluster.get_config(VOLUME).name.clone();
    for node in [A, B, C, D, E] {
        let result = resolve_name(&mut cluster, node, &name);
        assert!(matches!(result, Err(CallError::Refused(_))), "n{node}: {result:?}");
    }
}

/// One replica of the newer volume runs, on a host that shares nothing with the older volume.
#[test]
fn one_replica_of_a_newer_volume_keeps_the_name_from_the_older_in_a_cluster_of_any_size() {
    for host_count in [8, 200] {
        let mut cluster = Cluster::new(WorldOptions { host_count, ..build_options() }, 16 * 4096);
        cluster.wait_for_controller(A);
        let (name, frontend) = (cluster.get_config(VOLUME).name.clone(), host_count);
        let volume = cluster.get_volume(VOLUME).id;
        for node in [A, D, frontend] {
            assert_eq!(resolve_name(&mut cluster, node, &name), Ok(volume));
        }
        cluster.recreate_volume(VOLUME, &[5, 6, 7]);
        cluster.run_for(from_millis(500));
        [5, 6].into_iter().for_each(|node| cluster.cut_power(node));
        cluster.run_for(TIMEOUT);
        for node in [A, D, frontend] {
            let result = resolve_name(&mut cluster, node, &name);
            assert!(matches!(result, Err(CallError::Refused(_))), "n{node}: {result:?}");
        }
        let pinned = cluster.add_pinned_client(D, VOLUME);
        cluster.run_until(from_millis(100), |world| world.is_connected(pinned));
    }
}

/// Returns the result of a lookup on D and its duration. The `paused` hosts resume after `pause`.
fn resolve_beside_paused_hosts(
    cluster: &mut Cluster,
    paused: &[usize],
    pause: Duration,
) -> (Result<Reply, CallError>, Duration) {
    paused.iter().for_each(|node| cluster.set_paused(*node, true));
    let (name, start_time) = (cluster.get_config(VOLUME).name.clone(), cluster.get_time());
    let lookup = cluster.start_call(D, Call::FindVolume(name.as_str().into()));
    if !pause.is_zero() {
        cluster.run_for(pause);
        paused.iter().for_each(|node| cluster.set_paused(*node, false));
    }
    (cluster.wait_for_call(lookup), cluster.get_time() - start_time)
}

#[test]
fn a_name_check_waits_for_paused_hosts_that_may_hold_a_newer_volume() {
    let mut cluster = Cluster::new(WorldOptions { host_count: 8, ..build_options() }, 16 * 4096);
    cluster.recreate_volume(VOLUME, &[5, 6, 7]);
    cluster.crash(7);
    cluster.run_for(from_millis(1000));
    let (result, _) = resolve_beside_paused_hosts(&mut cluster, &[5, 6], from_millis(1500));
    assert!(matches!(result, Err(CallError::Refused(_))), "{result:?}");
}

#[test]
fn a_name_check_waits_briefly_for_one_paused_host_and_at_most_4_s_for_more() {
    for (paused, max_millis) in [(&[5][..], 600), (&[5, 6, 7], 4100)] {
        let options = WorldOptions { host_count: 8, ..build_options() };
        let mut cluster = Cluster::new(options, 16 * 4096);
        cluster.wait_for_controller(A);
        let (result, duration) = resolve_beside_paused_hosts(&mut cluster, paused, Duration::ZERO);
        assert!(result.is_ok() && duration < from_millis(max_millis), "{result:?}, {duration:?}");
    }
}

/// The check starts with the handshake, when neither volume has a running host.
#[test]
fn one_check_of_a_starting_host_reaches_the_hosts_that_start_later() {
    for (host_count, has_rival) in [(8, false), (8, true), (200, false), (200, true)] {
        let mut cluster = Cluster::new(WorldOptions { host_count, ..build_options() }, 16 * 4096);
        cluster.wait_for_controller(A);
        let name = cluster.get_config(VOLUME).name.clone();
        if has_rival {
            cluster.recreate_volume(VOLUME, &[5, 6, 7]);
        }
        cluster.run_for(from_millis(1000));
        [A, B, C, 5, 6, 7].into_iter().for_each(|node| cluster.crash(node));
        // Only an answer to the check may show the newer volume.
        cluster.intercept(Action::Drop, ANY, &[D], |it| matches!(it, Message::SearchResult(_)));
        let sent = cluster.intercept(Action::Watch, &[D], ANY, |_| true);
        cluster.restart(D);
        let client = cluster.add_client(D, VOLUME);
        let lookup = cluster.start_call(D, Call::FindVolume(name.as_str().into()));
        cluster.run_for(from_millis(2500));
        cluster.start_node(5);
        cluster.run_for(from_millis(1500));
        [A, B, C].into_iter().for_each(|node| cluster.start_node(node));
        let result = cluster.wait_for_call(lookup);
        assert_eq!(matches!(result, Err(CallError::Refused(_))), has_rival, "{result:?}");
        if !has_rival {
            cluster.run_until(from_millis(1000), |world| world.is_connected(client));
        }
        let mut tokens = BTreeSet::new();
        for envelope in cluster.get_matches(sent) {
            match &envelope.message {
                Message::CheckNames { token, checks } if !checks.is_empty() => {
                    tokens.insert(*token);
                }
                Message::Broadcasts(batch) => {
                    let with_checks = batch.iter().filter(|(it, _)| it.checks.is_some());
                    tokens.extend(with_checks.map(|(it, _)| it.token));
                }
                _ => {}
            }
        }
        assert_eq!(tokens.len(), 1, "rounds among {host_count} hosts");
    }
}

#[test]
fn no_check_is_broadcast_early_beside_a_host_that_would_not_retain_it() {
    let mut cluster = Cluster::new(WorldOptions { host_count: 70, ..build_options() }, 16 * 4096);
    cluster.wait_for_controller(A);
    let mut host = cluster.get_host_status(9).host;
    (host.release, host.version) = ("0.3.0".into(), host.version + 1);
    [A, B, 9].into_iter().for_each(|node| cluster.crash(node));
    cluster.run_for(from_millis(5000));
    let hosts = std::collections::BTreeMap::from([(host.get_id(), host)]).into();
    cluster.start_call(C, Call::SetCatalog(CatalogCopy { hosts, ..<_>::default() }));
    let checks = cluster.intercept(Action::Watch, &[C], ANY, |message| {
        matches!(message, Message::Broadcasts(it) if it.iter().any(|(it, _)| it.checks.is_some()))
    });
    let client = cluster.add_client(C, VOLUME);
    cluster.run_for(from_millis(2000));
    assert!(cluster.get_matches(checks).is_empty());
    cluster.start_node(A);
    cluster.run_until(from_millis(10_000), |world| world.is_connected(client));
    assert!(!cluster.get_matches(checks).is_empty());
}

#[test]
fn a_name_check_waits_for_no_host_whose_link_has_failed_and_asks_it_again_once_it_is_back() {
    let mut cluster = Cluster::new(WorldOptions { host_count: 8, ..build_options() }, 16 * 4096);
    cluster.wait_for_controller(A);
    let name = cluster.get_config(VOLUME).name.clone();
    resolve_name(&mut cluster, D, &name).unwrap();
    cluster.crash(7);
    cluster.run_for(from_millis(1000));
    let start_time = cluster.get_time();
    resolve_name(&mut cluster, D, &name).unwrap();
    let duration = cluster.get_time() - start_time;
    assert!(duration < from_millis(20), "the lookup took {duration:?}");

    cluster.start_node(7);
    cluster.recreate_volume(VOLUME, &[5, 6, 7]);
    cluster.run_for(from_millis(2000));
    [5, 6].into_iter().for_each(|node| cluster.crash(node));
    cluster.intercept(Action::Drop, &[7], &[D], |it| !matches!(it, Message::NamesChecked(_)));
    assert!(matches!(resolve_name(&mut cluster, D, &name), Err(CallError::Refused(_))));
}

/// Makes the cached catalog of `node` list a volume on A, B and C that no host has or remembers.
fn list_forgotten_volume(cluster: &mut Cluster, node: usize, name: &str, created_unix_time: u64) {
    let nodes = [A, B, C].map(|host| cluster.get_node_id(host)).into();
    let location = VolumeLocation { created_unix_time, ..VolumeLocation::new(VolumeId(7), nodes) };
    let volumes = [(name.to_owned(), location)].into_iter().collect();
    cluster.intercept(Action::Drop, ANY, &[node], |it| matches!(it, Message::Catalog(_)));
    let call =
        cluster.start_call(node, Call::SetCatalog(CatalogCopy { volumes, ..<_>::default() }));
    cluster.wait_for_call(call).unwrap();
}

#[test]
fn an_outdated_listing_blocks_a_name_only_if_it_is_newer_or_two_hosts_are_down() {
    for host_count in [8, 200] {
        let mut cluster = Cluster::new(WorldOptions { host_count, ..build_options() }, 16 * 4096);
        cluster.wait_for_controller(A);
        let VolumeConfig { name, volume, .. } = VolumeConfig::clone(cluster.get_config(VOLUME));
        let is_refused = |result| matches!(result, Err(CallError::Refused(_)));
        list_forgotten_volume(&mut cluster, 6, &name, u64::MAX);
        assert!(is_refused(resolve_name(&mut cluster, D, &name)));
        list_forgotten_volume(&mut cluster, 6, &name, 0);
        assert_eq!(resolve_name(&mut cluster, E, &name), Ok(volume));
        cluster.crash(7);
        for node in [E, 6] {
            assert_eq!(resolve_name(&mut cluster, node, &name), Ok(volume));
        }
        cluster.crash(D);
        assert!(is_refused(resolve_name(&mut cluster, E, &name)));
    }
}

#[test]
fn a_frontend_refuses_a_listed_name_without_the_store_once_all_hosts_deny_it() {
    let mut cluster = Cluster::new(build_options(), 16 * 4096);
    cluster.run_for(from_millis(3000));
    list_forgotten_volume(&mut cluster, F, "deleted", 0);
    cluster.crash(E);
    let lookup = cluster.start_call(F, Call::FindVolume("deleted".into()));
    assert_eq!(cluster.wait_for_call(lookup), Err(CallError::Timeout));
    cluster.start_node(E);
    for id in [None, Some(VolumeId(7))] {
        let selector = qvol_core::VolumeSelector { name: "deleted".into(), id };
        let lookup = cluster.start_call(F, Call::FindVolume(selector));
        assert_eq!(cluster.wait_for_call(lookup), Err(CallError::NotFound));
    }
}

/// The volume may have a majority on two silent hosts, but not on one. The listing names C, and not E.
#[test]
fn a_frontend_waits_for_a_listed_name_only_if_the_silent_hosts_can_hold_it() {
    for silent_hosts in [&[C][..], &[E], &[C, E]] {
        let mut cluster = Cluster::new(build_options(), 16 * 4096);
        cluster.run_for(from_millis(3000));
        let name = cluster.get_config(VOLUME).name.clone();
        for node in [A, B, C] {
            cluster.wipe_disk(node);
            cluster.start_node(node);
        }
        cluster.crash(F);
        cluster.start_node(F);
        cluster.run_for(from_millis(3000));
        list_forgotten_volume(&mut cluster, F, &name, 0);
        silent_hosts.iter().for_each(|node| cluster.crash(*node));
        let client = cluster.add_client(F, VOLUME);
        cluster.run_for(from_millis(35_000));
        assert_eq!(
            cluster.get_open_error(client),
            (silent_hosts.len() == 1).then_some(&OpenError::Undetermined)
        );
    }
}

#[test]
fn a_dead_member_does_not_delay_a_lookup() {
    let mut cluster = Cluster::new(build_options(), 16 * 4096);
    cluster.wait_for_controller(A);
    let name = cluster.get_config(VOLUME).name.clone();
    cluster.crash(C);
    cluster.run_for(from_millis(1000));
    for _ in 0..10 {
        let start_time = cluster.get_time();
        resolve_name(&mut cluster, A, &name).unwrap();
        let duration = cluster.get_time() - start_time;
        assert!(duration < from_millis(20), "the lookup took {duration:?}");
    }
}

#[test]
fn an_uncommitted_deletion_does_not_block_a_handshake() {
    let mut cluster = Cluster::new(build_options(), 16 * 4096);
    cluster.wait_for_controller(A);
    let configs = cluster.intercept(Action::Drop, &[A], &[B, C], match_request!(Configure(_)));
    start_deletion(&mut cluster);
    cluster.wait_for_match(configs);
    cluster.run_for(from_millis(10));
    assert!(cluster.list_configs(VOLUME).any(|config| config.is_deleted));
    [A, B, C].into_iter().for_each(|node| cluster.crash(node));
    cluster.start_node(A);
    let client = cluster.add_client(E, VOLUME);
    cluster.run_for(from_millis(2000));
    cluster.crash(A);
    [B, C].into_iter().for_each(|node| cluster.start_node(node));
    cluster.run_until(from_millis(5000), |world| world.is_connected(client));
    cluster.write(client, X);
}

/// Otherwise that host takes them for down, and places no replica on them.
#[test]
fn the_host_of_a_leftover_hears_from_the_hosts_that_it_names() {
    let mut cluster = Cluster::new(build_options(), 16 * 4096);
    for node in [A, C] {
        cluster.wipe_disk(node);
        cluster.start_node(node);
    }
    cluster.run_for(TIMEOUT);
    let is_heartbeat = |message: &Message| matches!(message, Message::Heartbeat(_));
    for _ in 0..5 {
        let rules =
            [A, C].map(|node| cluster.intercept(Action::Watch, &[node], &[B], is_heartbeat));
        cluster.run_for(from_millis(2500));
        for rule in rules {
            let count = cluster.get_matches(rule).len();
            assert!((1..10).contains(&count), "{count} heartbeats");
        }
    }
}
