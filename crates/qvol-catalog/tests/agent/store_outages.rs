//! Creates with generated names, and deletes, while the store is down.

use std::time::Duration;

use qvol_catalog::*;
use qvol_core::{
    Call, CallError, Command, CommandAction, CommandId, CommandOutcome, DeleteCondition, HostCall,
    NameKind, NodeId, Reply, Settings, VolumeCall, VolumeConfig, VolumeId, VolumeLocation,
};

use crate::{CONVERGENCE_TIME, cluster::*, from_secs, operations::*};

const MAX_SETTLED_COUNT: usize = 4;
/// Exceeds the hour after which a pending replica expires.
const EXPIRY_TIME: Duration = from_secs(3700);

fn start_cluster(host_count: usize) -> Cluster {
    let settings =
        Settings { max_settled_tombstone_count: MAX_SETTLED_COUNT, ..Settings::default() };
    let mut cluster = Cluster::with_settings(host_count, host_count, 0, settings);
    cluster.run_for(from_secs(15));
    cluster
}

fn set_store_fault(cluster: &mut Cluster, fault: StoreFault) {
    cluster.store_fault = fault;
    cluster.run_for(CONVERGENCE_TIME);
}

fn get_name(location: &VolumeLocation) -> String {
    NameKind::Generated.format_name("job", location.volume)
}

fn start_create(cluster: &mut Cluster, pinned: &[usize]) -> u64 {
    cluster.start_operation(0, Operation::CreateGeneratedVolumes(vec![build_spec("job", pinned)]))
}

fn create_volume(cluster: &mut Cluster, pinned: &[usize]) -> VolumeLocation {
    let token = start_create(cluster, pinned);
    get_single_location(cluster.wait_for_result(token)).unwrap()
}

/// Returns the config that would activate them.
fn create_pending_replicas(
    cluster: &mut Cluster,
    volume: VolumeId,
    nodes: [NodeId; 3],
) -> VolumeConfig {
    let members = nodes.map(|node| {
        let call = HostCall::CreateReplica {
            volume,
            required_bytes: SIZE_BYTES,
            is_learner: false,
            image: None,
        };
        match cluster.run_call(3, Call::Host(node, call)) {
            Ok(Reply::Replica(member)) => member,
            other => panic!("unexpected reply {other:?}"),
        }
    });
    let name = NameKind::Generated.format_name("job", volume);
    VolumeConfig::new(volume, name, SIZE_BYTES, members.into())
}

/// Returns the config that the volume had.
fn delete_volume(cluster: &mut Cluster, location: &VolumeLocation) -> VolumeConfig {
    let reply = cluster.run_call(0, Call::Volume(location.clone(), VolumeCall::GetStatus));
    let Ok(Reply::Volume(status)) = reply else { panic!("unexpected reply {reply:?}") };
    let command = Command {
        id: CommandId(cluster.rng.u64(..)),
        expected_version: status.config.version,
        action: CommandAction::Delete(DeleteCondition::Unused),
    };
    let (name, location) = (status.config.name.clone(), location.clone());
    let result = cluster.run_operation(0, Operation::SendDeleteCommand { name, location, command });
    assert_eq!(result, Ok(OperationReply::Outcome(CommandOutcome::Done)));
    (*status.config).clone()
}

/// Leaves every earlier tombstone of hosts 0 to 2 forgotten, if it is settled.
fn run_churn(cluster: &mut Cluster) {
    for _ in 0..10 * MAX_SETTLED_COUNT {
        let location = create_volume(cluster, &[0, 1, 2]);
        delete_volume(cluster, &location);
    }
    cluster.run_for(from_secs(20));
}

fn count_replicas(cluster: &mut Cluster) -> usize {
    let hosts = cluster.list_running_hosts().into_iter();
    hosts.map(|index| cluster.get_host_status(index).replicas.len()).sum()
}

fn assert_found(cluster: &mut Cluster, index: usize, location: &VolumeLocation) {
    let reply = cluster.run_call(index, Call::FindVolume(get_name(location).as_str().into()));
    assert!(matches!(&reply, Ok(Reply::Location(it)) if it.volume == location.volume), "{reply:?}");
}

#[test]
fn generated_volume_is_found_after_a_restart_and_listed_after_the_outage() {
    let mut cluster = start_cluster(6);
    set_store_fault(&mut cluster, StoreFault::Down);
    cluster.kill_hosts(0..6);
    cluster.start_hosts(0..5);
    let location = create_volume(&mut cluster, &[1, 2, 3]);
    cluster.start_host(5);
    assert_found(&mut cluster, 5, &location);
    set_store_fault(&mut cluster, StoreFault::None);
    assert_eq!(Vec::from_iter(cluster.list_volumes().into_keys()), [get_name(&location)]);
    cluster.assert_converged();
}

#[test]
fn create_avoids_a_host_that_died_after_the_survey() {
    let mut cluster = start_cluster(4);
    set_store_fault(&mut cluster, StoreFault::Down);
    create_volume(&mut cluster, &[0, 1, 2]);
    cluster.kill_host(3);
    assert!(!create_volume(&mut cluster, &[]).nodes.contains(&get_node_id(3)));
    cluster.run_for(from_secs(5));
    assert_eq!(count_replicas(&mut cluster), 6);
}

#[test]
fn generated_name_is_not_refused_because_the_store_lacks_it() {
    let mut cluster = start_cluster(7);
    let location = create_volume(&mut cluster, &[1, 2, 3]);
    cluster.kill_hosts(0..4);
    let lookup = cluster.start_call(6, Call::FindVolume(get_name(&location).as_str().into()));
    cluster.run_for(from_secs(10));
    assert!(cluster.list_volumes().is_empty());
    cluster.start_hosts(1..4);
    assert!(matches!(cluster.wait_for_call(lookup), Ok(Reply::Location(_))));
}

#[test]
fn create_that_is_killed_at_any_time_leaves_a_whole_volume_or_nothing() {
    let mut replica_counts = std::collections::BTreeSet::new();
    for elapsed_millis in 0..14 {
        let mut cluster = start_cluster(4);
        cluster.store_fault = StoreFault::Down;
        start_create(&mut cluster, &[1, 2, 3]);
        cluster.run_for(Duration::from_millis(elapsed_millis));
        cluster.kill_host(0);
        cluster.run_for(EXPIRY_TIME);
        replica_counts.insert(count_replicas(&mut cluster));
        set_store_fault(&mut cluster, StoreFault::None);
        cluster.assert_converged();
    }
    assert_eq!(replica_counts, [0, 3].into());
}

#[test]
fn one_active_replica_completes_an_interrupted_create() {
    let mut cluster = start_cluster(4);
    cluster.store_fault = StoreFault::Down;
    for active_index in 0..3 {
        let volume = VolumeId(active_index as u64 + 1);
        let config = create_pending_replicas(&mut cluster, volume, [0, 1, 2].map(get_node_id));
        let location = VolumeLocation::from(&config);
        let call = HostCall::ActivateVolume(config.into());
        cluster.run_call(3, Call::Host(get_node_id(active_index), call)).unwrap();
        cluster.run_for(EXPIRY_TIME);
        assert_eq!(count_replicas(&mut cluster), 3, "active_index={active_index}");
        delete_volume(&mut cluster, &location);
    }
}

#[test]
fn delayed_create_does_not_revive_a_forgotten_volume() {
    let mut cluster = start_cluster(3);
    set_store_fault(&mut cluster, StoreFault::Down);
    let location = create_volume(&mut cluster, &[]);
    let deleted = delete_volume(&mut cluster, &location);
    run_churn(&mut cluster);
    let config = VolumeConfig::new(deleted.volume, deleted.name, SIZE_BYTES, deleted.voters);
    let create = HostCall::CreateReplica {
        volume: config.volume,
        required_bytes: SIZE_BYTES,
        is_learner: false,
        image: None,
    };
    for node in location.nodes {
        cluster.run_call(0, Call::Host(node, create.clone())).unwrap();
        let activate = HostCall::ActivateVolume(config.clone().into());
        assert_eq!(cluster.run_call(0, Call::Host(node, activate)), Err(CallError::NotFound));
    }
    assert_eq!(count_replicas(&mut cluster), 0);
}

#[test]
fn churn_keeps_only_the_tombstones_of_listed_volumes_until_the_store_returns() {
    let mut cluster = start_cluster(3);
    let chosen = cluster.create_volume(0, "disk", &[]).unwrap();
    let generated = create_volume(&mut cluster, &[]);
    cluster.run_for(CONVERGENCE_TIME);
    assert_eq!(cluster.list_volumes().len(), 2);
    // The first delete runs before the node has noticed the outage.
    cluster.store_fault = StoreFault::Down;
    delete_volume(&mut cluster, &chosen);
    delete_volume(&mut cluster, &generated);
    run_churn(&mut cluster);
    for index in 0..3 {
        let counts = cluster.get_host_status(index).tombstone_counts;
        assert_eq!((counts.unsettled, counts.settled), (2, MAX_SETTLED_COUNT as u64));
    }
    set_store_fault(&mut cluster, StoreFault::None);
    assert!(cluster.list_volumes().is_empty());
    assert_ne!(cluster.create_volume(1, "disk", &[]).unwrap().volume, chosen.volume);
}

#[test]
fn record_that_the_hosts_have_not_cached_is_removed_after_the_outage() {
    let mut cluster = start_cluster(3);
    let location = create_volume(&mut cluster, &[]);
    cluster.wait_until("the volume is listed", |cluster| !cluster.list_volumes().is_empty());
    cluster.store_fault = StoreFault::Down;
    delete_volume(&mut cluster, &location);
    run_churn(&mut cluster);
    cluster.run_for(CONVERGENCE_TIME);
    assert_eq!(cluster.get_host_status(0).tombstone_counts.unsettled, 0);
    set_store_fault(&mut cluster, StoreFault::None);
    assert!(cluster.list_volumes().is_empty());
    cluster.assert_converged();
}

#[test]
fn record_that_only_a_restarted_reconciler_has_cached_is_removed_after_the_outage() {
    let mut cluster = start_cluster(4);
    cluster.kill_hosts(0..3);
    cluster.wait_until("host 3 is the reconciler", |cluster| cluster.get_leader() == 3);
    cluster.start_hosts(0..3);
    // A host that lists no volume would copy a peer's catalog.
    cluster.create_volume(0, "disk", &[]).unwrap();
    cluster.run_for(from_secs(15));
    let location = create_volume(&mut cluster, &[0, 1, 2]);
    let name = get_name(&location);
    cluster.wait_until("host 3 has cached it", |it| it.get_catalog(3).volumes.contains_key(&name));
    // The other hosts' caches have missed the record.
    cluster.kill_hosts(0..3);
    (0..3).for_each(|index| cluster.remove_cached_volume(index, &name));
    cluster.store_fault = StoreFault::Down;
    cluster.kill_host(3);
    cluster.start_hosts(0..4);
    cluster.run_for(from_secs(15));
    delete_volume(&mut cluster, &location);
    run_churn(&mut cluster);
    assert_eq!(cluster.get_host_status(0).tombstone_counts.unsettled, 0);
    set_store_fault(&mut cluster, StoreFault::None);
    assert_eq!(cluster.get_leader(), 3);
    assert_eq!(Vec::from_iter(cluster.list_volumes().into_keys()), ["disk"]);
}

/// In virtual time, each message takes 1 ms, and a tick comes every 50 ms.
fn assert_create_latency(pinned: [usize; 3], limit_millis: u64) {
    let mut cluster = start_cluster(4);
    for _ in 0..10 {
        let start = cluster.now;
        create_volume(&mut cluster, &pinned);
        let elapsed = cluster.now - start;
        assert!(
            elapsed < Duration::from_millis(limit_millis),
            "a create on {pinned:?} took {elapsed:?}"
        );
    }
}

#[test]
fn create_returns_without_waiting_for_a_tick() {
    assert_create_latency([1, 0, 2], 25);
    assert_create_latency([1, 2, 3], 25);
    assert_create_latency([0, 1, 2], 25);
}

/// The replica cannot tell this from the loss of both other disks, so only an operator deletes it.
#[test]
fn only_active_replica_of_an_interrupted_create_stays_listed_after_the_others_have_expired() {
    let mut cluster = start_cluster(4);
    let (volume, nodes) = (VolumeId(1), [1, 2, 3].map(get_node_id));
    let config = create_pending_replicas(&mut cluster, volume, nodes);
    cluster.kill_hosts([2, 3]);
    cluster.run_call(0, Call::Host(nodes[0], HostCall::ActivateVolume(config.into()))).unwrap();
    cluster.kill_host(1);
    cluster.start_hosts([2, 3]);
    cluster.run_for(EXPIRY_TIME);
    cluster.start_host(1);
    cluster.run_for(EXPIRY_TIME);
    assert_eq!(count_replicas(&mut cluster), 1);
    assert_eq!(Vec::from_iter(cluster.list_volumes().into_values().map(|it| it.volume)), [volume]);
}

#[test]
fn create_calls_only_its_sample_unless_that_cannot_hold_the_volume() {
    let mut cluster = start_cluster(12);
    set_store_fault(&mut cluster, StoreFault::Down);
    let index = (cluster.get_leader() + 1) % 12;
    let sample = [0, 1, 2, 3].map(|offset| (index + offset) % 12);
    for (dead_hosts, expected_count) in [(&sample[..0], 4), (&sample[3..], 4), (&sample[2..], 12)] {
        cluster.kill_hosts(dead_hosts.iter().copied());
        cluster.host_calls.clear();
        let sampled_hosts = sample.map(get_node_id).into();
        let spec = VolumeSpec { sampled_hosts, ..build_spec("job", &[index]) };
        get_single_location(
            cluster.run_operation(index, Operation::CreateGeneratedVolumes(vec![spec])),
        )
        .unwrap();
        let called_count = cluster.host_calls.iter().filter(|it| it.0 == index).count();
        assert_eq!(called_count, expected_count, "{dead_hosts:?}");
    }
}
