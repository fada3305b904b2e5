//! A handshake opens the volume that serves under its name, whatever else the node holds.

use qvol_core::{Call, CallError, CommandAction, DeleteCondition, Message, Reply};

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

#[test]
fn a_majority_that_returns_learns_that_its_name_has_gone_to_another_volume() {
    for is_restarted in [true, false] {
        let mut cluster =
            Cluster::new(WorldOptions { host_count: 6, ..build_options() }, 16 * 4096);
        cluster.wait_for_controller(A);
        for node in [A, B, C] {
            if is_restarted {
                cluster.cut_power(node);
            } else {
                cluster.partition(&[node], &Vec::from_iter((0..6).filter(|other| *other != node)));
            }
        }
        let old_volume = cluster.get_config(VOLUME).volume;
        cluster.recreate_volume(VOLUME, &[3, 4, 5]);
        cluster.run_for(TIMEOUT);
        cluster.restore_all();
        // From before the election until long after it.
        let name = cluster.get_config(VOLUME).name.clone();
        let mut lookups = Vec::new();
        for index in 0..200 {
            lookups.push(cluster.start_call(index % 3, Call::FindVolume(name.as_str().into())));
            cluster.run_for(from_millis(20));
        }
        for lookup in lookups {
            let result = cluster.wait_for_call(lookup);
            let is_old = matches!(&result, Ok(Reply::Location(it)) if it.volume == old_volume);
            assert!(!is_old, "{result:?}");
        }
        let lookup = cluster.start_call(A, Call::FindVolume(name.as_str().into()));
        assert!(matches!(cluster.wait_for_call(lookup), Err(CallError::Refused(_))));
    }
}

#[test]
fn a_majority_that_returned_in_a_partition_stops_serving_its_name_when_that_heals() {
    let mut cluster = Cluster::new(WorldOptions { host_count: 6, ..build_options() }, 16 * 4096);
    cluster.wait_for_controller(A);
    [A, B, C].into_iter().for_each(|node| cluster.cut_power(node));
    cluster.recreate_volume(VOLUME, &[3, 4, 5]);
    cluster.run_for(TIMEOUT);
    let partition = cluster.partition(&[A, B, C], &[3, 4, 5]);
    [A, B, C].into_iter().for_each(|node| cluster.start_node(node));
    cluster.run_for(TIMEOUT);
    cluster.remove_rules(&partition);
    cluster.run_for(TIMEOUT);
    let name = cluster.get_config(VOLUME).name.clone();
    let lookup = cluster.start_call(A, Call::FindVolume(name.as_str().into()));
    let result = cluster.wait_for_call(lookup);
    assert!(matches!(result, Err(CallError::Refused(_))), "{result:?}");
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
