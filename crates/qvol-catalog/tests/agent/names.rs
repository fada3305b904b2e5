//! Only a deletion that a volume's own quorum commits frees its name.

use qvol_catalog::{
    records::{SURVEYED_KEY, VOLUME_PREFIX, VolumeRecord},
    *,
};
use qvol_core::{Call, CallError, NameKind, Reply, VolumeCall, VolumeId, VolumeLocation};

use crate::{CONVERGENCE_TIME, cluster::*, from_secs};

pub const OLD_HOSTS: [usize; 3] = [1, 2, 3];
pub const NEW_HOSTS: [usize; 3] = [4, 5, 6];
const RECOVERED_VOLUME: VolumeId = VolumeId(7);

impl Cluster {
    pub fn resolve_name(&mut self, index: usize, name: &str) -> Result<VolumeId, CallError> {
        self.run_call(index, Call::FindVolume(name.into())).map(|reply| match reply {
            Reply::Location(location) => location.volume,
            reply => panic!("unexpected reply {reply:?}"),
        })
    }

    pub fn abandon_volume(&mut self, index: usize, volume: VolumeId) {
        self.run_operation(index, Operation::AbandonVolume { name: "disk".into(), volume })
            .unwrap();
    }

    #[track_caller]
    pub fn assert_name_is_taken(&mut self, index: usize) {
        let result = self.create_volume(index, "disk", &[]);
        assert!(matches!(result, Err(IntentError::AlreadyExists(_))), "{result:?}");
    }

    fn release_name(&mut self) -> OperationResult {
        self.run_operation(0, Operation::CancelCreate("disk".into(), None))
    }
}

pub fn start_cluster(host_count: usize) -> (Cluster, VolumeLocation) {
    let mut cluster = Cluster::new(host_count);
    let location = cluster.create_volume(0, "disk", &OLD_HOSTS).unwrap();
    cluster.run_for(from_secs(15));
    (cluster, location)
}

fn start_cluster_with_reserved_name() -> (Cluster, VolumeId) {
    let (mut cluster, VolumeLocation { volume, .. }) = start_cluster(7);
    cluster.kill_hosts(OLD_HOSTS);
    cluster.abandon_volume(0, volume);
    cluster.run_for(from_secs(15));
    (cluster, volume)
}

/// Leaves hosts 2 and 3 down, and returns the new name.
fn recover_on_first_host(cluster: &mut Cluster) -> String {
    cluster.kill_hosts(2..4);
    cluster.run_for(from_secs(10));
    cluster.recover_volume(1, RECOVERED_VOLUME);
    NameKind::Recovered.format_name("disk", RECOVERED_VOLUME)
}

/// Moves the replicas of `from` to `to`, behind the back of the store.
fn move_unrecorded(cluster: &mut Cluster, location: &VolumeLocation, from: &[usize], to: &[usize]) {
    cluster.store_fault = StoreFault::Down;
    for (from, to) in from.iter().zip(to) {
        let call = VolumeCall::Move { from: get_node_id(*from), to: Some(get_node_id(*to)) };
        cluster.run_call(*from, Call::Volume(location.clone(), call)).unwrap();
        cluster.run_for(from_secs(10));
        assert_eq!(cluster.get_host_status(*from).replicas, []);
    }
}

#[test]
fn abandoned_volume_is_hidden_and_its_name_is_reserved() {
    let (mut cluster, volume) = start_cluster_with_reserved_name();
    assert!(cluster.get_catalog(4).volumes.is_empty());
    assert_eq!(cluster.resolve_name(4, "disk"), Err(CallError::NotFound));
    let error = cluster.create_volume(4, "disk", &[]).unwrap_err();
    assert!(error.to_string().contains(&format!("reserved for volume {volume}")), "{error}");
    let resize =
        Operation::ResizeVolume { name: "disk".into(), location: None, size_bytes: 1 << 30 };
    assert!(matches!(cluster.run_operation(0, resize), Err(IntentError::NotFound(_))));
    cluster.assert_name_is_taken(0);
}

/// The reservation is the catalog's only record, so its list of volumes is empty.
#[test]
fn outdated_catalog_of_a_returning_host_does_not_replace_a_reservation() {
    let (mut cluster, volume) = start_cluster_with_reserved_name();
    cluster.store_fault = StoreFault::Down;
    cluster.start_hosts(OLD_HOSTS);
    cluster.run_for(CONVERGENCE_TIME);
    for index in [0, 4, 5, 6] {
        let catalog = cluster.get_catalog(index);
        assert!(catalog.abandoned_volumes.contains_key(&volume), "host {index}: {catalog:?}");
    }
}

/// The counterexample to freeing a name once its hosts count as gone.
#[test]
fn hosts_that_were_given_up_return_to_a_name_that_no_other_volume_has() {
    let (mut cluster, volume) = start_cluster_with_reserved_name();
    for index in OLD_HOSTS {
        cluster.run_operation(0, Operation::DrainHost(get_host_name(index))).unwrap();
    }
    cluster.run_for(CONVERGENCE_TIME);
    assert!(matches!(cluster.release_name(), Err(IntentError::Refused(_))));
    cluster.assert_name_is_taken(0);
    cluster.store_fault = StoreFault::Down;
    cluster.kill_hosts(0..7);
    cluster.start_hosts(OLD_HOSTS);
    assert_eq!(cluster.resolve_name(2, "disk"), Ok(volume));
}

/// The counterexample to freeing a name once the listed members hold tombstones, or no replica.
#[test]
fn listed_members_do_not_free_the_name_of_a_volume_that_has_moved() {
    for is_abandoned in [true, false] {
        let (mut cluster, location) = start_cluster(8);
        let volume = location.volume;
        move_unrecorded(&mut cluster, &location, &OLD_HOSTS, &NEW_HOSTS);
        cluster.kill_hosts(0..8);
        cluster.store_fault = StoreFault::None;
        cluster.start_hosts([0, 1, 2, 3, 7]);
        cluster.run_for(CONVERGENCE_TIME);
        let listed_nodes = cluster.list_volumes()["disk"].nodes.clone();
        assert!(OLD_HOSTS.iter().all(|index| listed_nodes.contains(&get_node_id(*index))));
        if is_abandoned {
            cluster.abandon_volume(0, volume);
            assert!(matches!(cluster.release_name(), Err(IntentError::Refused(_))));
        } else {
            let result = cluster.delete_volume(0, "disk", true);
            assert!(matches!(result, Err(IntentError::Pending(_))), "{result:?}");
        }
        cluster.assert_name_is_taken(0);
        cluster.store_fault = StoreFault::Down;
        cluster.kill_hosts(0..8);
        cluster.start_hosts(NEW_HOSTS);
        assert_eq!(cluster.resolve_name(5, "disk"), Ok(volume));
    }
}

/// The same counterexample, for a repair: the cache lists only hosts that the volume has left.
#[test]
fn repair_keeps_the_name_of_a_volume_that_has_moved_to_silent_hosts() {
    let (mut cluster, location) = start_cluster(8);
    move_unrecorded(&mut cluster, &location, &OLD_HOSTS, &NEW_HOSTS);
    cluster.kill_hosts(NEW_HOSTS);
    (cluster.store, cluster.store_fault) = (MemoryStore::default(), StoreFault::None);
    cluster.run_for(2 * CONVERGENCE_TIME);
    cluster.assert_name_is_taken(0);
    cluster.start_hosts(NEW_HOSTS);
    cluster.run_for(CONVERGENCE_TIME);
    cluster.assert_converged();
    assert_eq!(cluster.resolve_name(0, "disk"), Ok(location.volume));
}

#[test]
fn reserved_name_is_freed_once_no_host_can_have_a_replica() {
    let (mut cluster, _) = start_cluster_with_reserved_name();
    (2..4).for_each(|index| cluster.wipe_host(index));
    cluster.start_hosts(OLD_HOSTS);
    assert!(matches!(cluster.release_name(), Err(IntentError::Refused(_))));
    cluster.wipe_host(1);
    cluster.start_host(1);
    cluster.kill_hosts(5..7);
    assert!(matches!(cluster.release_name(), Err(IntentError::Refused(_))));
    // The one silent host may hold the only voter of a recovery under 0.2.0.
    cluster.start_host(5);
    assert!(matches!(cluster.release_name(), Err(IntentError::Refused(_))));
    cluster.start_host(6);
    cluster.run_for(from_secs(2));
    cluster.release_name().unwrap();
    cluster.create_volume(0, "disk", &[]).unwrap();
    cluster.run_for(CONVERGENCE_TIME);
    cluster.assert_converged();
    (0..7).for_each(|index| assert!(cluster.get_catalog(index).abandoned_volumes.is_empty()));
}

#[test]
fn reservation_outlives_a_wiped_or_restored_store() {
    for (is_restored, is_noticed) in [(false, true), (true, true), (false, false), (true, false)] {
        let mut cluster = Cluster::new(7);
        cluster.create_volume(0, "other", &NEW_HOSTS).unwrap();
        let backup = if is_restored { cluster.store.clone() } else { MemoryStore::default() };
        let volume = cluster.create_volume(0, "disk", &OLD_HOSTS).unwrap().volume;
        cluster.kill_hosts(OLD_HOSTS);
        cluster.abandon_volume(0, volume);
        cluster.run_for(from_secs(15));
        if !is_noticed {
            cluster.kill_hosts(0..7);
        }
        cluster.store = backup;
        cluster.start_hosts([0, 4, 5, 6]);
        cluster.run_for(2 * CONVERGENCE_TIME);
        assert!(cluster.list_volumes()["disk"].is_abandoned, "{is_restored}, {is_noticed}");
        cluster.assert_name_is_taken(4);
    }
}

#[test]
fn restore_does_not_list_an_abandoned_volume_again() {
    let (mut cluster, VolumeLocation { volume, .. }) = start_cluster(7);
    let backup = cluster.store.clone();
    cluster.kill_hosts(OLD_HOSTS);
    cluster.abandon_volume(0, volume);
    cluster.run_for(from_secs(15));
    cluster.store = backup;
    cluster.run_for(CONVERGENCE_TIME);
    assert!(cluster.get_catalog(0).volumes.is_empty());
    cluster.assert_name_is_taken(0);
}

#[test]
fn repair_keeps_the_name_of_a_recovered_source_whose_other_hosts_are_down() {
    let (mut cluster, VolumeLocation { volume, .. }) = start_cluster(7);
    let name = recover_on_first_host(&mut cluster);
    cluster.store = MemoryStore::default();
    cluster.run_for(CONVERGENCE_TIME);
    let ids = cluster.list_volumes().into_iter().map(|(name, record)| (name, record.volume));
    assert_eq!(Vec::from_iter(ids), [("disk".into(), volume), (name, RECOVERED_VOLUME)]);
    cluster.assert_name_is_taken(0);
}

#[test]
fn each_name_opens_its_own_volume_after_a_recovery_without_the_store() {
    let (mut cluster, VolumeLocation { volume, .. }) = start_cluster(7);
    cluster.store_fault = StoreFault::Down;
    let name = recover_on_first_host(&mut cluster);
    cluster.run_for(from_secs(30));
    assert_eq!(cluster.resolve_name(0, "disk"), Err(CallError::Timeout));
    cluster.start_hosts(2..4);
    for store_fault in [StoreFault::Down, StoreFault::None] {
        cluster.store_fault = store_fault;
        cluster.run_for(CONVERGENCE_TIME);
        for index in 0..7 {
            assert_eq!(cluster.resolve_name(index, "disk"), Ok(volume));
            assert_eq!(cluster.resolve_name(index, &name), Ok(RECOVERED_VOLUME));
        }
    }
    cluster.assert_converged();
}

#[test]
fn create_refuses_a_name_with_an_id_suffix() {
    let result = Cluster::new(3).create_volume(0, "disk.r-0123456789abcdef", &[]);
    assert!(matches!(result, Err(IntentError::Invalid(_))), "{result:?}");
}

#[test]
fn abandoned_volume_that_serves_again_is_drained_and_its_deletion_frees_the_name() {
    let (mut cluster, volume) = start_cluster_with_reserved_name();
    cluster.start_hosts(OLD_HOSTS);
    cluster.run_for(from_secs(30));
    cluster.assert_name_is_taken(0);
    assert_eq!(cluster.resolve_name(0, "disk"), Ok(volume));

    cluster.kill_host(3);
    cluster.run_operation(0, Operation::DrainHost(get_host_name(3))).unwrap();
    cluster.run_for(CONVERGENCE_TIME);
    let config = cluster.get_host_status(1).replicas[0].config.clone().unwrap();
    assert!(config.get_members().all(|member| member.node != get_node_id(3)));

    cluster.delete_volume(0, "disk", false).unwrap();
    cluster.create_volume(0, "disk", &[]).unwrap();
}

/// The store and every running host's cache lose the name while its hosts are down.
fn lose_name() -> (Cluster, VolumeId) {
    lose_name_in(Cluster::new(7))
}

fn lose_name_in(mut cluster: Cluster) -> (Cluster, VolumeId) {
    cluster.run_for(CONVERGENCE_TIME);
    cluster.kill_hosts([0, 4, 5, 6]);
    cluster.run_for(CONVERGENCE_TIME);
    let volume = cluster.create_volume(1, "disk", &OLD_HOSTS).unwrap().volume;
    cluster.kill_hosts(OLD_HOSTS);
    cluster.store = MemoryStore::default();
    cluster.start_hosts([0, 4, 5, 6]);
    cluster.run_for(CONVERGENCE_TIME);
    (cluster, volume)
}

/// Gives a lost name to a second volume, as an earlier release does, or a restore that nobody notices.
pub fn reuse_lost_name() -> (Cluster, [VolumeId; 2]) {
    reuse_lost_name_in(Cluster::new(7))
}

fn reuse_lost_name_in(cluster: Cluster) -> (Cluster, [VolumeId; 2]) {
    let (mut cluster, old_volume) = lose_name_in(cluster);
    cluster.write_store(vec![(SURVEYED_KEY.into(), None)]);
    let new_volume = cluster.create_volume(0, "disk", &NEW_HOSTS).unwrap().volume;
    cluster.run_for(from_secs(15));
    (cluster, [old_volume, new_volume])
}

#[test]
fn lost_name_gets_no_second_volume() {
    let (mut cluster, volume) = lose_name();
    let result = cluster.create_volume(0, "disk", &NEW_HOSTS);
    assert!(matches!(result, Err(IntentError::Pending(_))), "{result:?}");
    // Hosts that answer one at a time suffice.
    for index in [1, 2] {
        cluster.start_host(index);
        cluster.run_for(CONVERGENCE_TIME);
        cluster.kill_host(index);
    }
    assert_eq!(cluster.list_volumes()["disk"].volume, volume);
    cluster.assert_name_is_taken(4);
    cluster.create_volume(5, "other", &NEW_HOSTS).unwrap();
}

#[test]
fn removal_of_the_silent_hosts_ends_the_wait_of_creates() {
    let (mut cluster, _) = lose_name();
    let result = cluster.create_volume(0, "other", &NEW_HOSTS);
    assert!(matches!(result, Err(IntentError::Pending(_))), "{result:?}");
    for (removal_count, index) in (0..).zip(OLD_HOSTS) {
        let operation = Operation::RemoveHost { name: get_host_name(index), removal_count };
        cluster.run_operation(0, operation).unwrap();
    }
    cluster.run_for(CONVERGENCE_TIME);
    assert!(cluster.list_volumes().contains_key("other"));
}

/// Only the node that runs the create hears from the volume's hosts, so the store still lacks the name.
#[test]
fn lost_name_gets_no_second_volume_after_its_hosts_have_answered_one_node() {
    let (mut cluster, _) = lose_name();
    cluster.kill_host(cluster.get_leader());
    let hosts = cluster.list_running_hosts();
    cluster.start_hosts([1, 2]);
    cluster.run_for(from_secs(2));
    cluster.create_volume(hosts[0], "other", &hosts).unwrap();
    cluster.kill_hosts([1, 2]);
    cluster.run_for(from_secs(2));
    cluster.assert_name_is_taken(hosts[0]);
}

#[test]
fn returning_volume_refuses_its_lost_name_while_the_store_is_down() {
    let (mut cluster, [old_volume, _]) = reuse_lost_name();
    cluster.store_fault = StoreFault::Down;
    cluster.start_hosts(OLD_HOSTS);
    assert!(cluster.resolve_name(1, "disk") != Ok(old_volume), "the older volume opens");
    assert_name_is_refused(&mut cluster, 2);
}

/// Returns a cluster in which the clock of the host that will create the older volume is a day ahead.
fn start_cluster_with_wrong_clock() -> Cluster {
    let mut cluster = Cluster::new(7);
    cluster.kill_host(1);
    cluster.hosts[1].clock_offset = from_secs(86_400);
    cluster.start_host(1);
    cluster
}

#[test]
fn wrong_clock_does_not_make_the_newer_volume_a_leftover() {
    for (witness, has_listing) in [(4, false), (0, true)] {
        let (mut cluster, _) = reuse_lost_name_in(start_cluster_with_wrong_clock());
        cluster.store_fault = StoreFault::Down;
        cluster.kill_hosts(0..7);
        if !has_listing {
            cluster.clear_cached_volumes(witness);
        }
        cluster.start_hosts(OLD_HOSTS.into_iter().chain([witness]));
        OLD_HOSTS.into_iter().for_each(|index| assert_name_is_refused(&mut cluster, index));
    }
}

#[test]
fn wrong_clock_does_not_let_a_deleted_volume_block_its_successor() {
    let mut cluster = start_cluster_with_wrong_clock();
    cluster.create_volume(1, "disk", &OLD_HOSTS).unwrap();
    cluster.run_for(CONVERGENCE_TIME);
    cluster.kill_host(3);
    cluster.delete_volume(0, "disk", false).unwrap();
    // The volume that host 3 holds is not the last one of its name.
    cluster.create_volume(0, "disk", &NEW_HOSTS).unwrap();
    cluster.delete_volume(0, "disk", false).unwrap();
    let volume = cluster.create_volume(0, "disk", &NEW_HOSTS).unwrap().volume;
    cluster.kill_hosts(0..3);
    cluster.store_fault = StoreFault::Down;
    cluster.start_host(3);
    (3..7).for_each(|index| assert_eq!(cluster.resolve_name(index, "disk"), Ok(volume)));
}

#[test]
fn repair_that_lists_the_newer_volume_as_the_duplicate_does_not_open_the_older() {
    check_repair_that_lists_the_older_volume(Cluster::new(7));
    check_repair_that_lists_the_older_volume(start_cluster_with_wrong_clock());
}

fn check_repair_that_lists_the_older_volume(cluster: Cluster) {
    let (mut cluster, [old_volume, new_volume]) = reuse_lost_name_in(cluster);
    cluster.kill_hosts(0..7);
    (0..7).for_each(|index| cluster.clear_cached_volumes(index));
    cluster.store = MemoryStore::default();
    cluster.start_hosts(0..4);
    cluster.run_for(2 * CONVERGENCE_TIME);
    cluster.start_host(4);
    assert_name_is_refused(&mut cluster, 1);
    cluster.run_for(2 * CONVERGENCE_TIME);
    let record = cluster.list_volumes()["disk"].clone();
    assert_eq!((record.volume, record.duplicates[0].volume), (old_volume, new_volume));
    (0..5).for_each(|index| assert_name_is_refused(&mut cluster, index));
    cluster.kill_host(4);
    cluster.store_fault = StoreFault::Down;
    (0..4).for_each(|index| assert_name_is_refused(&mut cluster, index));

    cluster.store_fault = StoreFault::None;
    cluster.run_for(CONVERGENCE_TIME);
    cluster.abandon_volume(0, new_volume);
    cluster.run_for(CONVERGENCE_TIME);
    (0..4).for_each(|index| assert_eq!(cluster.resolve_name(index, "disk"), Ok(old_volume)));
}

/// The simulator's nodes know that they have no store.
#[test]
fn store_that_has_just_become_silent_delays_a_lookup_by_half_a_second() {
    let (mut cluster, location) = start_cluster(5);
    cluster.store_fault = StoreFault::Down;
    let start_time = cluster.now;
    assert_eq!(cluster.resolve_name(4, "disk"), Ok(location.volume));
    let duration = cluster.now - start_time;
    assert!((500..=700).contains(&duration.as_millis()), "{duration:?}");
}

#[test]
fn one_replica_or_one_listing_of_the_newer_volume_keeps_the_name_from_the_older() {
    for (witness, has_listing) in [(4, false), (0, true)] {
        let (mut cluster, _) = reuse_lost_name();
        cluster.store_fault = StoreFault::Down;
        cluster.kill_hosts(0..7);
        if !has_listing {
            cluster.clear_cached_volumes(witness);
        }
        cluster.start_hosts(OLD_HOSTS);
        cluster.start_host(witness);
        OLD_HOSTS.into_iter().for_each(|index| assert_name_is_refused(&mut cluster, index));
    }
}

#[test]
fn store_alone_keeps_the_name_from_the_older_volume() {
    let (mut cluster, _) = reuse_lost_name();
    cluster.kill_hosts(0..7);
    // The hosts' first polls are lost, so their catalogs stay old.
    cluster.store_fault = StoreFault::Down;
    cluster.start_hosts(OLD_HOSTS);
    cluster.run_for(std::time::Duration::from_millis(100));
    cluster.store_fault = StoreFault::RejectingWrites;
    assert_name_is_refused(&mut cluster, 1);
}

#[test]
fn outdated_listing_of_a_deleted_volume_does_not_block_the_reused_name() {
    let (mut cluster, _) = start_cluster(8);
    cluster.kill_host(7);
    cluster.delete_volume(0, "disk", false).unwrap();
    let volume = cluster.create_volume(0, "disk", &NEW_HOSTS).unwrap().volume;
    cluster.kill_hosts(0..4);
    cluster.store_fault = StoreFault::Down;
    cluster.start_host(7);
    (4..8).for_each(|index| assert_eq!(cluster.resolve_name(index, "disk"), Ok(volume)));
}

/// No deletion explains the listing, which the host drops at its next sync.
#[test]
fn store_supersedes_the_outdated_listing_of_a_volume_that_is_no_recorded_predecessor() {
    let (mut cluster, _) = start_cluster(8);
    cluster.kill_host(7);
    for _ in 0..=qvol_core::MAX_PREDECESSOR_COUNT {
        cluster.delete_volume(0, "disk", false).unwrap();
        cluster.create_volume(0, "disk", &NEW_HOSTS).unwrap();
    }
    let volume = cluster.list_volumes()["disk"].volume;
    cluster.kill_hosts(0..7);
    cluster.reply_delays.insert(7, from_secs(3600));
    cluster.start_hosts(4..8);
    cluster.run_for(CONVERGENCE_TIME);
    assert_ne!(cluster.get_catalog(7).volumes["disk"].volume, volume);
    assert_eq!(cluster.resolve_name(4, "disk"), Ok(volume));
    cluster.store_fault = StoreFault::Down;
    assert_name_is_refused(&mut cluster, 4);
}

/// Returns a cluster in which every host is down and has lost its cached volumes, after the old volume
/// has served beside the new one.
fn lose_caches_of_shared_name() -> (Cluster, [VolumeId; 2]) {
    let (mut cluster, volumes) = reuse_lost_name();
    cluster.start_hosts(OLD_HOSTS);
    cluster.run_for(CONVERGENCE_TIME);
    cluster.kill_hosts(0..7);
    (0..7).for_each(|index| cluster.clear_cached_volumes(index));
    (cluster, volumes)
}

#[test]
fn volume_that_lost_its_name_refuses_it_without_the_store_or_a_cache() {
    let (mut cluster, _) = lose_caches_of_shared_name();
    cluster.store_fault = StoreFault::Down;
    cluster.start_hosts(0..4);
    cluster.run_for(from_secs(10));
    (0..4).for_each(|index| assert_name_is_refused(&mut cluster, index));
}

#[test]
fn unnoticed_restore_does_not_return_a_name_to_the_volume_that_lost_it() {
    let (mut cluster, [old_volume, new_volume]) = lose_caches_of_shared_name();
    let location = cluster.list_volumes()["disk"].duplicates[0].clone();
    let record = VolumeRecord {
        volume: old_volume,
        nodes: location.nodes,
        version: (0, 0),
        duplicates: Vec::new(),
        ..cluster.list_volumes()["disk"].clone()
    };
    let key = format!("{VOLUME_PREFIX}disk");
    cluster.write_store(vec![(key, serde_json::to_string(&record).ok())]);
    cluster.start_hosts(0..4);
    cluster.run_for(from_secs(5));
    (0..4).for_each(|index| assert_name_is_refused(&mut cluster, index));
    cluster.run_for(2 * CONVERGENCE_TIME);
    assert_eq!(cluster.list_volumes()["disk"].volume, new_volume);
    (0..4).for_each(|index| assert_name_is_refused(&mut cluster, index));
}

#[track_caller]
pub fn assert_name_is_refused(cluster: &mut Cluster, index: usize) {
    let result = cluster.resolve_name(index, "disk");
    assert!(matches!(result, Err(CallError::Refused(_))), "host {index}: {result:?}");
}

#[test]
fn name_that_two_volumes_serve_is_refused_until_one_is_deleted() {
    let (mut cluster, [old_volume, _]) = reuse_lost_name();
    cluster.start_hosts(OLD_HOSTS);
    cluster.run_for(CONVERGENCE_TIME);
    for store_fault in [StoreFault::Down, StoreFault::None] {
        cluster.store_fault = store_fault;
        (0..7).for_each(|index| assert_name_is_refused(&mut cluster, index));
    }
    cluster.delete_volume(0, "disk", false).unwrap();
    cluster.assert_name_is_taken(0);
    cluster.run_for(CONVERGENCE_TIME);
    cluster.assert_converged();
    cluster.store_fault = StoreFault::Down;
    (0..7).for_each(|index| assert_eq!(cluster.resolve_name(index, "disk"), Ok(old_volume)));
}

#[test]
fn duplicate_does_not_take_the_name_while_its_owner_is_down() {
    let (mut cluster, [old_volume, new_volume]) = reuse_lost_name();
    cluster.kill_hosts(NEW_HOSTS);
    cluster.start_hosts(OLD_HOSTS);
    cluster.run_for(CONVERGENCE_TIME);
    for store_fault in [StoreFault::Down, StoreFault::None] {
        cluster.store_fault = store_fault;
        (0..4).for_each(|index| assert_name_is_refused(&mut cluster, index));
    }
    cluster.abandon_volume(0, new_volume);
    cluster.run_for(CONVERGENCE_TIME);
    assert_eq!(cluster.list_volumes()["disk"].volume, old_volume);
    (0..4).for_each(|index| assert_eq!(cluster.resolve_name(index, "disk"), Ok(old_volume)));
}

#[test]
fn wipe_or_restore_does_not_give_the_name_to_a_duplicate_while_its_owner_is_down() {
    for is_restored in [false, true] {
        let (mut cluster, [old_volume, new_volume]) = reuse_lost_name();
        cluster.start_hosts(OLD_HOSTS);
        cluster.run_for(CONVERGENCE_TIME);
        cluster.kill_hosts(NEW_HOSTS);
        let record = cluster.list_volumes()["disk"].clone();
        cluster.store = MemoryStore::default();
        if is_restored {
            let record = VolumeRecord { volume: old_volume, duplicates: Vec::new(), ..record };
            let key = format!("{VOLUME_PREFIX}disk");
            cluster.write_store(vec![(key, serde_json::to_string(&record).ok())]);
        }
        cluster.run_for(2 * CONVERGENCE_TIME);
        (0..4).for_each(|index| assert_name_is_refused(&mut cluster, index));
        assert_eq!(cluster.list_volumes()["disk"].volume, new_volume);
    }
}

#[test]
fn restore_while_every_node_is_stopped_keeps_the_owner_of_a_shared_name() {
    let (mut cluster, [old_volume, new_volume]) = reuse_lost_name();
    let backup = cluster.store.clone();
    cluster.start_hosts(OLD_HOSTS);
    cluster.run_for(CONVERGENCE_TIME);
    let record = cluster.list_volumes()["disk"].clone();
    cluster.create_volume(0, "other", &[]).unwrap();
    cluster.run_for(CONVERGENCE_TIME);
    let record = VolumeRecord { volume: old_volume, duplicates: Vec::new(), ..record };
    cluster.kill_hosts(cluster.list_running_hosts());
    cluster.store = backup;
    let key = format!("{VOLUME_PREFIX}disk");
    cluster.write_store(vec![(key, serde_json::to_string(&record).ok())]);
    cluster.start_hosts(0..4);
    cluster.run_for(2 * CONVERGENCE_TIME);
    (0..4).for_each(|index| assert_name_is_refused(&mut cluster, index));
    assert_eq!(cluster.list_volumes()["disk"].volume, new_volume);
}

#[test]
fn wipe_keeps_a_duplicate_whose_hosts_are_down() {
    let (mut cluster, _) = reuse_lost_name();
    cluster.start_hosts(OLD_HOSTS);
    cluster.run_for(CONVERGENCE_TIME);
    cluster.kill_hosts(OLD_HOSTS);
    cluster.store = MemoryStore::default();
    cluster.run_for(2 * CONVERGENCE_TIME);
    cluster.store_fault = StoreFault::Down;
    cluster.kill_hosts(NEW_HOSTS);
    cluster.start_hosts(OLD_HOSTS);
    assert_name_is_refused(&mut cluster, 0);
}

#[test]
fn abandonment_of_a_duplicate_does_not_hide_the_owner() {
    let (mut cluster, [old_volume, new_volume]) = reuse_lost_name();
    cluster.start_host(1);
    cluster.run_for(CONVERGENCE_TIME);
    cluster.abandon_volume(0, old_volume);
    cluster.run_for(from_secs(15));
    assert_eq!(cluster.get_catalog(0).volumes["disk"].volume, new_volume);
    assert_eq!(cluster.resolve_name(1, "disk"), Ok(new_volume));
}

#[test]
fn replica_that_missed_a_deletion_does_not_block_the_reused_name() {
    for store_fault in [StoreFault::Down, StoreFault::None] {
        let (mut cluster, _) = start_cluster(7);
        cluster.kill_host(3);
        cluster.run_for(from_secs(5));
        cluster.delete_volume(0, "disk", false).unwrap();
        let volume = cluster.create_volume(0, "disk", &NEW_HOSTS).unwrap().volume;
        cluster.kill_hosts(0..3);
        cluster.store_fault = store_fault;
        cluster.start_host(3);
        for _ in 0..5 {
            assert_eq!(cluster.resolve_name(3, "disk"), Ok(volume));
            cluster.run_for(from_secs(1));
        }
    }
}

#[test]
fn handshake_after_an_outage_waits_for_no_search() {
    let (mut cluster, VolumeLocation { volume, .. }) = start_cluster(7);
    cluster.store_fault = StoreFault::Down;
    cluster.kill_hosts(OLD_HOSTS);
    cluster.start_hosts(OLD_HOSTS);
    cluster.run_for(from_secs(10));
    let start_time = cluster.now;
    assert_eq!(cluster.resolve_name(0, "disk"), Ok(volume));
    let duration = cluster.now - start_time;
    assert!(duration.as_millis() < 50, "the lookup took {duration:?}");
}
