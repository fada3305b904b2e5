//! The publication, spreading, repair and freeing of images.

use std::time::Duration;

use qvol_core::{
    BlockContent, Call, CallError, HostCall, ImageCall, ImageMessage, ImageStatus, LIVE_CUT,
    PublishRequest, ResyncLimits, Settings, Snapshot,
};
use qvol_sim::{Damage, DiskConditions, RuleId};

use super::*;
use crate::rebuilds::fill_volume;

const DATA_BYTES: u64 = 2 << 20;
/// The last block is partial, and a hole precedes it.
const SIZE_BYTES: u64 = (6 << 20) + 512;
const RATE: u64 = 1 << 20;
const SECOND: Duration = Duration::from_secs(1);
const NO_HOSTS: [NodeIndex; 0] = [];

struct Fixture {
    cluster: Cluster,
    snapshot: Snapshot,
    request: PublishRequest,
    /// Of each block of the snapshot.
    contents: Vec<BlockContent>,
}

impl Fixture {
    /// One copy takes two seconds. The volume has changed since the snapshot.
    fn new(storage: StorageKind, host_count: usize, seed: u64) -> Self {
        let mut resync = ResyncLimits::default();
        (resync.min_rate.0, resync.max_rate.0) = (RATE, RATE);
        Self::with_limits(storage, host_count, seed, resync)
    }

    fn with_limits(
        storage: StorageKind,
        host_count: usize,
        seed: u64,
        resync: ResyncLimits,
    ) -> Self {
        let settings = Settings { resync, ..Settings::default() };
        let options = WorldOptions { storage, host_count, seed, settings, ..build_options() };
        let mut cluster = Cluster::new(options, SIZE_BYTES);
        let client = cluster.attach_writer(A);
        fill_volume(&mut cluster, client, DATA_BYTES);
        for (access, sectors) in [
            (Access::Zero, get_sectors(7)),
            (Access::Write, SIZE_BYTES / 512 - 1..SIZE_BYTES / 512),
        ] {
            let request = cluster.submit(client, access, sectors);
            cluster.finish_write(request);
        }
        let snapshot = create_snapshot(&mut cluster, "base");
        cluster.write(client, X);
        cluster.write(client, 1000);
        detach_client(&mut cluster, client);
        cluster.run_for(SECOND);
        let member = cluster.get_member(A);
        let contents = read_contents(&mut cluster, member, snapshot.cut);
        let request = cluster.build_publish_request(VOLUME, &snapshot, 3);
        Self { cluster, snapshot, request, contents }
    }

    fn get_copy(&mut self, node: NodeIndex) -> Option<ImageStatus> {
        let mut disks = self.cluster.get_host_status(node).disks.into_values();
        disks.find_map(|disk| disk.images.first().cloned())
    }

    fn find_tree(&self, node: NodeIndex) -> Option<Member> {
        self.cluster.find_image_tree(node, self.request.origin.get_id())
    }

    /// Returns the running hosts with a whole or partial copy.
    fn list_copies(&self) -> Vec<NodeIndex> {
        self.cluster.list_hosts().filter(|node| self.find_tree(*node).is_some()).collect()
    }

    /// Returns the hosts that report a whole copy, each of which must have the snapshot's blocks.
    #[track_caller]
    fn check_holders(&mut self) -> Vec<NodeIndex> {
        let mut holders = self.list_copies();
        holders.retain(|node| self.get_copy(*node).is_some_and(|copy| copy.content.is_some()));
        for node in &holders {
            let tree = self.find_tree(*node).unwrap();
            let contents = read_contents(&mut self.cluster, tree, LIVE_CUT);
            assert!(contents == self.contents, "the copy on n{node} differs from the snapshot");
        }
        holders
    }

    /// Returns how long that took.
    #[track_caller]
    fn publish(&mut self, via: NodeIndex) -> Duration {
        let start_time = self.cluster.get_time();
        let image = self.cluster.publish_image(via, &self.request).unwrap();
        assert_eq!(image.content.data_bytes, DATA_BYTES);
        self.cluster.get_time() - start_time
    }

    #[track_caller]
    fn advance(&mut self, via: NodeIndex, call_count: usize) {
        for _ in 0..call_count {
            assert_eq!(self.cluster.advance_publication(via, &self.request).unwrap().image, None);
        }
    }

    fn watch_chunks(&mut self) -> RuleId {
        let is_chunk =
            |it: &Message| matches!(it, Message::Image(ImageMessage::Chunk { chunk: Some(_), .. }));
        self.cluster.intercept(Action::Watch, ANY, ANY, is_chunk)
    }

    fn count_received_bytes(&mut self) -> u64 {
        let hosts = self.cluster.list_hosts();
        hosts.map(|node| self.cluster.get_counters(node).resync_bytes_received).sum()
    }
}

fn read_contents(cluster: &mut Cluster, member: Member, cut: u64) -> Vec<BlockContent> {
    let runs = cluster.inspect_range_at(member, 0..SIZE_BYTES.div_ceil(4096), cut);
    runs.into_iter().map(|run| run.content).collect()
}

#[test]
fn three_copies_take_the_time_of_one_and_store_no_zeroes() {
    for storage in STORAGE_KINDS {
        let mut fixture = Fixture::new(storage, 5, 0);
        let time = fixture.publish(D);
        assert!(time < from_millis(2400), "{time:?}");
        let holders = fixture.check_holders();
        assert_eq!((holders.len(), fixture.count_received_bytes()), (3, 3 * DATA_BYTES));
        let allocated_bytes = fixture.get_copy(holders[0]).unwrap().allocated_bytes;
        assert!(allocated_bytes < DATA_BYTES * 11 / 10, "{allocated_bytes}");
        assert!(fixture.publish(E) < from_millis(100));
    }
}

#[test]
fn an_image_reaches_128_hosts_in_twice_the_time_of_one_copy() {
    let mut fixture = Fixture::new(StorageKind::Model, 128, 0);
    fixture.request.host_count = 128;
    let rule = fixture.watch_chunks();
    let time = fixture.publish(D);
    println!("128 hosts took {time:?}");
    assert!(time < from_millis(5000), "{time:?}");
    assert!(!fixture.cluster.get_matches(rule).is_empty());
    for node in fixture.cluster.list_hosts() {
        let sent_bytes = fixture.cluster.get_counters(node).resync_bytes_sent;
        assert!(sent_bytes <= 2 * DATA_BYTES + (256 << 10), "n{node} sent {sent_bytes} bytes");
    }
    assert_eq!(fixture.check_holders().len(), 128);
}

/// With one chunk in flight, a round trip bounds the rate.
#[test]
fn an_image_spreads_at_the_resync_rate_over_round_trips_of_3_ms() {
    const DATA_BYTES: u64 = 64 << 20;
    let mut resync = ResyncLimits::default();
    (resync.min_rate.0, resync.max_rate.0) = (128 << 20, 128 << 20);
    let settings = Settings { resync, ..Settings::default() };
    let options = WorldOptions { host_count: 16, settings, ..build_options() };
    let mut cluster = Cluster::new(options, 2 * DATA_BYTES);
    let client = cluster.attach_writer(A);
    fill_volume(&mut cluster, client, DATA_BYTES);
    let snapshot = create_snapshot(&mut cluster, "base");
    detach_client(&mut cluster, client);
    cluster.link_conditions.latency = [Duration::from_micros(1500); 3];
    for node in cluster.list_hosts() {
        let conditions = DiskConditions { latency: from_millis(2), ..Default::default() };
        cluster.set_disk_conditions(node, conditions);
    }
    cluster.run_for(2 * SECOND);
    // One copy takes 0.5 s, and in the tree two disks share a source's rate.
    for (host_count, max_time) in [(3, from_millis(800)), (16, from_millis(1500))] {
        let request = cluster.build_publish_request(VOLUME, &snapshot, host_count);
        let start_time = cluster.get_time();
        assert_eq!(cluster.publish_image(D, &request).unwrap().content.data_bytes, DATA_BYTES);
        let time = cluster.get_time() - start_time;
        println!("{host_count} hosts took {time:?}");
        assert!(time < max_time, "{host_count} hosts took {time:?}");
    }
}

#[test]
fn a_fragmented_snapshot_is_read_with_many_requests_in_flight() {
    const BLOCK_COUNT: u64 = 3000;
    let options = WorldOptions { host_count: 4, ..build_options() };
    let mut cluster = Cluster::new(options, BLOCK_COUNT << 20);
    let client = cluster.attach_writer(A);
    for index in 0..BLOCK_COUNT {
        cluster.write(client, index << 8);
    }
    let snapshot = create_snapshot(&mut cluster, "base");
    detach_client(&mut cluster, client);
    cluster.link_conditions.latency = [Duration::from_micros(1500); 3];
    cluster.run_for(2 * SECOND);
    let request = cluster.build_publish_request(VOLUME, &snapshot, 3);
    let start_time = cluster.get_time();
    assert!(cluster.publish_image(D, &request).unwrap().content.data_bytes >= BLOCK_COUNT << 12);
    let time = cluster.get_time() - start_time;
    println!("{BLOCK_COUNT} blocks took {time:?}");
    assert!(time < from_millis(1500), "{BLOCK_COUNT} blocks took {time:?}");
}

#[test]
fn a_publication_outlasts_a_fault_of_any_host_at_any_step() {
    for seed in 0..48 {
        println!("seed {seed}");
        let mut fixture = Fixture::new(STORAGE_KINDS[seed / 24], 6, seed as u64);
        fixture.request.host_count = 4;
        let (victim, via) = (seed % 6, (seed + 1) % 6);
        fixture.advance(via, 1 + seed % 5);
        let cluster = &mut fixture.cluster;
        match seed / 6 % 4 {
            0 => cluster.crash(victim),
            1 => {
                cluster.list_hosts().for_each(|node| cluster.cut_power(node));
                cluster.restore_all();
            }
            2 => {
                _ = cluster.partition(&[victim], &Vec::from_iter((0..6).filter(|it| *it != victim)))
            }
            _ => {
                let conditions = &mut cluster.link_conditions;
                (conditions.loss_percent, conditions.duplicate_percent) = (2, 10);
                (conditions.delay_percent, conditions.max_delay) = (10, from_millis(200));
            }
        }
        fixture.publish((via + 1) % 6);
        fixture.cluster.link_conditions = Default::default();
        // What a publication has reported is durable.
        fixture.cluster.list_hosts().for_each(|node| fixture.cluster.cut_power(node));
        fixture.cluster.restore_all();
        fixture.cluster.run_for(SECOND);
        assert!(fixture.check_holders().len() >= 4);
    }
}

#[test]
fn an_interrupted_publication_resumes_through_another_host() {
    for storage in STORAGE_KINDS {
        let mut fixture = Fixture::new(storage, 5, 0);
        fixture.advance(D, 3);
        let copies = fixture.list_copies();
        fixture.cluster.list_hosts().for_each(|node| fixture.cluster.cut_power(node));
        fixture.cluster.restore_all();
        fixture.cluster.run_for(100 * SECOND);
        assert_eq!(fixture.check_holders(), NO_HOSTS);
        fixture.publish(E);
        assert_eq!(fixture.check_holders(), copies);
        assert!(fixture.count_received_bytes() < 3 * DATA_BYTES / 2);
    }
}

#[test]
fn concurrent_publications_give_one_image() {
    let mut fixture = Fixture::new(StorageKind::Model, 8, 0);
    fixture.advance(D, 1);
    let mut images = Vec::new();
    for _ in 0..20 {
        let tokens = [(A, 3), (B, 8), (D, 5)].map(|(via, host_count)| {
            let request = PublishRequest { host_count, ..fixture.request.clone() };
            fixture.cluster.start_call(via, Call::PublishImage(request))
        });
        images = Vec::from_iter(tokens.map(|token| match fixture.cluster.wait_for_call(token) {
            Ok(qvol_core::Reply::Publication(progress)) => progress.image,
            other => panic!("{other:?}"),
        }));
    }
    assert!(images.iter().all(|image| image.is_some() && *image == images[0]), "{images:?}");
    assert_eq!(fixture.check_holders().len(), 8);
}

#[test]
fn deleting_the_snapshot_fails_its_publication_and_frees_the_copies() {
    for storage in STORAGE_KINDS {
        let mut fixture = Fixture::new(storage, 5, 0);
        fixture.advance(D, 2);
        assert_eq!(fixture.list_copies().len(), 3);
        delete_snapshot(&mut fixture.cluster, &fixture.snapshot);
        assert_eq!(fixture.cluster.publish_image(D, &fixture.request), Err(CallError::NotFound));
        fixture.cluster.run_for(SECOND);
        assert_eq!(fixture.list_copies(), NO_HOSTS);
    }
}

#[test]
fn a_block_that_no_replica_has_fails_the_publication() {
    let mut fixture = Fixture::new(StorageKind::Model, 5, 0);
    for member in [A, B, C].map(|node| fixture.cluster.get_member(node)) {
        fixture.cluster.corrupt_block(member, 100);
    }
    let error = fixture.cluster.publish_image(D, &fixture.request).unwrap_err();
    assert!(error.to_string().contains("checksum"), "{error}");
    fixture.cluster.run_for(SECOND);
    assert_eq!(fixture.list_copies(), NO_HOSTS);
}

#[test]
fn cancelling_frees_only_partial_copies() {
    let mut fixture = Fixture::new(StorageKind::Engine, 5, 0);
    fixture.publish(D);
    let holders = fixture.list_copies();
    fixture.request.host_count = 5;
    fixture.advance(D, 2);
    assert_eq!(fixture.list_copies().len(), 5);
    for node in fixture.cluster.list_hosts() {
        let call = ImageCall::Cancel(fixture.request.origin.get_id());
        fixture.cluster.call_host(node, HostCall::Image(call)).unwrap();
    }
    fixture.cluster.run_for(10 * SECOND);
    assert_eq!(fixture.list_copies(), holders);
}

#[test]
fn an_abandoned_publication_frees_its_copies_unless_another_caller_waits() {
    for has_other_caller in [false, true] {
        let mut resync = ResyncLimits::default();
        (resync.min_rate.0, resync.max_rate.0) = (RATE / 4, RATE / 4);
        let mut fixture = Fixture::with_limits(StorageKind::Model, 5, 0, resync);
        fixture.advance(D, 4);
        for node in fixture.list_copies() {
            let call = ImageCall::Abandon(fixture.request.origin.get_id());
            fixture.cluster.call_host(node, HostCall::Image(call)).unwrap();
        }
        if has_other_caller {
            fixture.publish(E);
            assert_eq!(fixture.count_received_bytes(), 3 * DATA_BYTES, "a copy started over");
        } else {
            fixture.cluster.run_for(3 * SECOND);
            assert_eq!(fixture.list_copies(), NO_HOSTS);
        }
    }
}

#[test]
fn a_learner_needs_space_only_for_the_part_of_its_image_that_the_disk_lacks() {
    let mut fixture = Fixture::new(StorageKind::Model, 5, 0);
    (fixture.request.hosts, fixture.request.host_count) = (vec![fixture.cluster.get_node_id(A)], 1);
    let image = Some(fixture.cluster.publish_image(A, &fixture.request).unwrap().into());
    fixture.request.hosts = vec![fixture.cluster.get_node_id(D)];
    fixture.advance(A, 2);
    fixture.cluster.intercept(Action::Drop, ANY, &[D], |it| matches!(it, Message::Image(_)));
    fixture.cluster.run_for(SECOND);
    let copied_bytes = fixture.get_copy(D).unwrap().allocated_bytes;
    assert!((DATA_BYTES / 4..DATA_BYTES * 3 / 4).contains(&copied_bytes), "{copied_bytes}");

    let space = fixture.cluster.get_host_status(D).disks.into_values().next().unwrap().space;
    let spare_bytes = space.get_available_bytes(true) - (DATA_BYTES - copied_bytes);
    let are_admitted = [spare_bytes + 1, spare_bytes].map(|required_bytes| {
        let (volume, image) = (qvol_core::VolumeId(7), image.clone());
        let call = HostCall::CreateReplica { volume, required_bytes, is_learner: true, image };
        fixture.cluster.call_host(D, call).is_ok()
    });
    assert_eq!(are_admitted, [false, true]);
}

#[test]
fn holders_spread_an_image_without_its_volume() {
    let mut fixture = Fixture::new(StorageKind::Model, 6, 0);
    (fixture.request.hosts, fixture.request.host_count) = (vec![fixture.cluster.get_node_id(D)], 1);
    fixture.publish(D);
    [A, B, C].into_iter().for_each(|node| fixture.cluster.crash(node));
    (fixture.request.host_count, fixture.request.accepts_fewer_hosts) = (6, true);
    fixture.publish(E);
    assert_eq!(fixture.check_holders(), [D, E, F]);
}

#[test]
fn a_disk_that_fills_is_replaced_or_fails_the_publication() {
    let mut fixture = Fixture::new(StorageKind::Model, 6, 0);
    let small = DiskConditions { capacity_bytes: 3 << 20, ..DiskConditions::default() };
    [D, E].into_iter().for_each(|node| fixture.cluster.set_disk_conditions(node, small));
    fixture.request.host_count = 6;
    let error = fixture.cluster.publish_image(A, &fixture.request).unwrap_err();
    assert!(error.to_string().contains("too little disk space"), "{error}");
    fixture.cluster.run_for(SECOND);
    assert_eq!(fixture.list_copies(), fixture.check_holders(), "a partial copy remains");
    assert_eq!([D, E].map(|node| fixture.find_tree(node)), [None; 2]);
    fixture.request.host_count = 4;
    fixture.publish(A);
    assert_eq!(fixture.check_holders(), [A, B, C, F]);
    assert_eq!(fixture.list_copies(), [A, B, C, F]);
}

#[test]
fn corrupt_blocks_are_not_spread_and_are_repaired_from_other_holders() {
    for storage in STORAGE_KINDS {
        let mut fixture = Fixture::new(storage, 5, 0);
        fixture.publish(D);
        fixture.cluster.run_for(10 * SECOND);
        delete_snapshot(&mut fixture.cluster, &fixture.snapshot);
        for (index, node) in fixture.list_copies().into_iter().enumerate() {
            let tree = fixture.find_tree(node).unwrap();
            for block in (20..23).filter(|block| *block != 20 + index as u64) {
                fixture.cluster.corrupt_block(tree, block);
            }
        }
        fixture.request.host_count = 5;
        fixture.publish(D);
        fixture.cluster.run_for(10 * SECOND);
        assert_eq!(fixture.check_holders().len(), 5);
    }
}

#[test]
fn the_scrub_restores_a_silently_lost_block_and_a_block_that_every_holder_has_lost() {
    for storage in STORAGE_KINDS {
        let mut fixture = Fixture::new(storage, 5, 0);
        fixture.publish(D);
        let trees =
            Vec::from_iter(fixture.list_copies().into_iter().flat_map(|it| fixture.find_tree(it)));
        fixture.cluster.run_for(10 * SECOND);
        trees.iter().for_each(|tree| fixture.cluster.corrupt_block(*tree, 30));
        fixture.cluster.drop_image_block(trees[0], 40);
        fixture.cluster.run_for(650 * SECOND);
        assert_eq!(fixture.check_holders().len(), 3);
    }
}

#[test]
fn a_damaged_copy_counts_again_only_once_it_has_its_hash() {
    for storage in STORAGE_KINDS {
        for damage in [Damage::WalRot, Damage::CheckpointRot, Damage::TableRot, Damage::Truncation]
        {
            for seed in 0..3 {
                println!("{storage:?}, {damage:?}, seed {seed}");
                let mut fixture = Fixture::new(storage, 5, seed);
                fixture.request.host_count = 5;
                fixture.publish(A);
                fixture.cluster.run_for(SECOND * 5 * seed as u32);
                fixture.cluster.crash(D);
                fixture.cluster.damage_directory(D, damage);
                fixture.cluster.start_node(D);
                fixture.cluster.run_for(5 * SECOND);
                fixture.publish(B);
                // A read finds the rot that the start has not.
                fixture.cluster.run_for(320 * SECOND);
                assert_eq!(fixture.check_holders().len(), 5);
            }
        }
    }
}

#[test]
fn an_unused_image_is_freed_after_its_snapshot_is_deleted() {
    let mut fixture = Fixture::new(StorageKind::Engine, 5, 0);
    fixture.publish(D);
    fixture.cluster.run_for(200 * SECOND);
    fixture.publish(D);
    delete_snapshot(&mut fixture.cluster, &fixture.snapshot);
    fixture.cluster.run_for(50 * SECOND);
    assert_eq!(fixture.check_holders().len(), 3);
    fixture.cluster.run_for(20 * SECOND);
    assert_eq!(fixture.list_copies(), NO_HOSTS);
}

#[test]
fn a_publication_shares_the_throttle_with_a_resync() {
    let mut fixture = Fixture::new(StorageKind::Model, 5, 0);
    let client = fixture.cluster.attach_writer(A);
    fill_volume(&mut fixture.cluster, client, 6 << 20);
    fixture.cluster.stop_workload(client);
    detach_client(&mut fixture.cluster, client);
    fixture.cluster.run_for(2 * SECOND);
    fixture.cluster.start_move(C, D);
    fixture.cluster.run_for(SECOND);
    (fixture.request.hosts, fixture.request.host_count) = (vec![fixture.cluster.get_node_id(D)], 1);
    let time = fixture.publish(E);
    assert!(time < 5 * SECOND, "{time:?}");
    assert_eq!(fixture.cluster.list_voters(), [A, B, C]);
    fixture.cluster.wait_for_voters(&[A, B, D]);
}
