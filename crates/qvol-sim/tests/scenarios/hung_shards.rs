//! A shard's thread hangs in its disk, or the disk does not open, while the gateway runs.

use qvol_core::{Call, CallError, HostCall, ShardState, Slot, VolumeSelector};

use crate::cluster::*;

fn get_shard_state(cluster: &mut Cluster, node: NodeIndex) -> ShardState {
    cluster.get_host_status(node).shards[&Slot(0)]
}

fn restart_without_disk(cluster: &mut Cluster, node: NodeIndex) {
    cluster.restart(node);
    cluster.set_shard_hung(node, true);
}

#[test]
fn a_hung_disk_on_the_guests_own_host_costs_at_most_100_ms() {
    run_scenario(|cluster| {
        let client = cluster.attach_writer(A);
        cluster.set_workload(client, Some(Workload::default()));
        cluster.run_for(from_millis(230));
        let (start_time, epoch_count) = (cluster.get_time(), cluster.count_epochs(VOLUME));
        cluster.set_shard_hung(A, true);
        cluster.run_for(from_millis(6000));
        assert_eq!(get_shard_state(cluster, A), ShardState::Hung);
        cluster.set_shard_hung(A, false);
        cluster.run_for(from_millis(3000));
        assert_eq!(get_shard_state(cluster, A), ShardState::Running);
        cluster.stop_workload(client);
        cluster.check_no_request_failed();
        let requests = cluster.list_requests().iter();
        assert!(requests.filter(|request| request.submitted_at > start_time).count() > 100);
        assert!(
            cluster.get_longest_stall() <= from_millis(100),
            "{:?}",
            cluster.get_longest_stall()
        );
        assert_eq!(cluster.count_epochs(VOLUME), epoch_count);
    });
}

#[test]
fn a_disk_that_finishes_no_sync_is_hung_although_its_thread_runs() {
    run_scenario(|cluster| {
        let client = cluster.attach_writer(A);
        cluster.set_disk_stalled(C, true);
        cluster.write(client, X);
        cluster.run_for(from_millis(3000));
        assert_eq!(get_shard_state(cluster, C), ShardState::Running);
        cluster.run_for(from_millis(3000));
        assert_eq!(get_shard_state(cluster, C), ShardState::Hung);
        cluster.set_disk_stalled(C, false);
        cluster.run_for(from_millis(500));
        assert_eq!(get_shard_state(cluster, C), ShardState::Running);
    });
}

#[test]
fn an_idle_disk_whose_witness_record_stalls_is_hung() {
    run_scenario(|cluster| {
        // E has no replica, so it saves only the positions that the members acknowledge.
        let client = cluster.attach_writer(E);
        cluster.set_disk_stalled(E, true);
        cluster.write(client, X);
        cluster.run_for(from_millis(3000));
        assert_eq!(get_shard_state(cluster, E), ShardState::Running);
        cluster.run_for(from_millis(4000));
        assert_eq!(get_shard_state(cluster, E), ShardState::Hung);
        cluster.set_disk_stalled(E, false);
        cluster.run_for(from_millis(500));
        assert_eq!(get_shard_state(cluster, E), ShardState::Running);
    });
}

#[test]
fn a_host_whose_disk_does_not_open_serves_guests_and_keeps_its_replica() {
    run_scenario(|cluster| {
        cluster.publish_catalog();
        cluster.run_for(from_millis(100));
        let member = cluster.get_member(C);
        let lost = cluster.intercept(Action::Watch, &[C], ANY, match_reply!(Lost));
        let heartbeats =
            cluster.intercept(Action::Watch, &[C], &[B], |it| matches!(it, Message::Heartbeat(_)));
        restart_without_disk(cluster, C);
        let client = cluster.attach_writer(C);
        let value = cluster.write(client, X);
        assert_eq!(cluster.read(client, X), value);
        cluster.run_for(from_millis(5000));
        assert_eq!(get_shard_state(cluster, C), ShardState::Opening);
        assert!(cluster.get_matches(heartbeats).len() >= 2);

        cluster.set_shard_hung(C, false);
        cluster.wait_until_healthy(VOLUME);
        assert!(cluster.get_matches(lost).is_empty());
        assert!(cluster.get_config(VOLUME).voters.contains(&member));
    });
}

#[test]
fn hosts_whose_disks_are_not_open_deny_no_volume() {
    run_scenario(|cluster| {
        let (volume, name) = (cluster.get_config(VOLUME).volume, &cluster.get_config(VOLUME).name);
        let name_hashes = [qvol_core::compute_name_hash(name)].into();
        cluster.list_nodes().for_each(|node| cluster.crash(node));
        cluster.list_nodes().for_each(|node| cluster.start_node(node));
        [A, B, C].into_iter().for_each(|node| cluster.set_shard_hung(node, true));
        for call in [HostCall::ListCopies(volume), HostCall::FindReplicas(name_hashes)] {
            assert_eq!(cluster.call_host(A, call), Err(CallError::Timeout));
        }
        for (is_hung, expected) in [(true, CallError::Timeout), (false, CallError::NotFound)] {
            [A, B, C].into_iter().for_each(|node| cluster.set_shard_hung(node, is_hung));
            let lookup = cluster.start_call(D, Call::FindVolume(VolumeSelector::from("unlisted")));
            assert_eq!(cluster.wait_for_call(lookup), Err(expected));
        }
    });
}

#[test]
fn a_hung_shard_confirms_no_controller_after_its_lease() {
    run_scenario(|cluster| {
        cluster.set_shard_hung(B, true);
        cluster.cut_power(A);
        cluster.run_for(from_millis(1100));
        assert!(cluster.get_host_status(B).replicas[0].controller_absence.is_some());
    });
}

/// Only the disk of B has seen the later state of C.
#[test]
fn a_witness_whose_disk_opens_late_still_shows_a_rollback() {
    run_scenario(|cluster| {
        let client = cluster.attach_writer(A);
        cluster.wait_for_third_copies();
        let snapshot = cluster.take_snapshot(C).unwrap();
        cluster.write_without(&[B], client, X);
        cluster.partition(&[A, D, E], ANY);
        // A candidate would find the rollback too, in the promises.
        cluster.intercept(Action::Drop, ANY, ANY, match_request!(PreVote { .. }));
        cluster.run_for(from_millis(4000));
        cluster.restore_snapshot(snapshot);
        // The new gateway of B must not get the last heartbeat of C.
        cluster.run_for(from_millis(10));
        restart_without_disk(cluster, B);
        let reports = cluster
            .intercept(Action::Watch, &[B], &[C], |it| matches!(it, Message::WitnessReport(_)));
        cluster.start_node(C);
        cluster.wait_for_match(reports);
        cluster.run_for(from_millis(3000));
        assert_eq!(cluster.get_counters(C).replicas_lost, 0);
        cluster.set_shard_hung(B, false);
        cluster.run_for(from_millis(3000));
        assert_eq!(cluster.get_counters(C).replicas_lost, 1);
    });
}

#[test]
fn a_disk_that_opens_after_its_gateway_saw_a_deletion_deletes_its_replica() {
    let cluster = &mut Cluster::new(build_options(), 16 * 4096);
    cluster.publish_catalog();
    cluster.run_for(from_millis(100));
    restart_without_disk(cluster, C);
    crate::commands::delete_volume(cluster, C);
    cluster.run_for(from_millis(1000));
    cluster.set_shard_hung(C, false);
    cluster.wait_until_replica_count(VOLUME, 0);
}

#[test]
fn host_with_one_closed_disk_marks_its_list_of_replicas_as_partial() {
    run_scenario(|cluster| {
        let name_hash = qvol_core::compute_name_hash(&cluster.get_config(VOLUME).name);
        cluster.add_disk(A);
        cluster.set_disk_failed(A, Slot(0), true);
        cluster.restart(A);
        cluster.run_for(from_millis(11_000));
        let reply = cluster.call_host(A, HostCall::FindReplicas([name_hash].into()));
        assert!(matches!(reply, Ok(qvol_core::Reply::PartialReplicas(_))), "{reply:?}");
        cluster.set_disk_failed(A, Slot(0), false);
    });
}
