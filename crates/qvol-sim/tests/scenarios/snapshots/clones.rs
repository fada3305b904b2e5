//! Clones of a snapshot whose blocks X, Y and Z hold data. Parent and clone are on A, B and C.

use qvol_core::{
    Call, CallError, DeleteCondition, HostCall, Image, ReplicaAction, ReplicaCommand, Reply,
    Settings, VolumeId, VolumeState,
};
use qvol_sim::{SECTORS_PER_BLOCK, VolumeIndex};

use super::*;

pub(super) const CLONE: VolumeIndex = 1;
/// The clone is larger than its image of 16 blocks.
const CLONE_BLOCK_COUNT: u64 = 24;

pub(super) struct Fixture {
    pub image: Image,
    /// Of the blocks X, Y and Z in the image.
    pub values: [Value; 3],
    /// The clone's, on A.
    pub writer: ClientIndex,
}

#[track_caller]
fn run_volume_command(cluster: &mut Cluster, volume: VolumeIndex, action: CommandAction) {
    let is_done = (0..3).any(|_| {
        let (call, via) =
            (cluster.build_command(volume, action.clone()), cluster.get_controller(volume));
        let token = cluster.start_call(via, call);
        cluster.wait_for_call(token) == Ok(Reply::Outcome(CommandOutcome::Done))
    });
    assert!(is_done, "{action:?} fails");
}

pub(super) fn snapshot_volume(cluster: &mut Cluster, volume: VolumeIndex, name: &str) -> Snapshot {
    run_volume_command(cluster, volume, build_create(name));
    cluster.get_config(volume).snapshots.list_snapshots().next_back().unwrap().clone()
}

fn publish_volume(cluster: &mut Cluster, volume: VolumeIndex) -> Image {
    let snapshot = snapshot_volume(cluster, volume, "golden");
    cluster
        .try_publish_image(E, volume, &snapshot, &[A, B, C], TIMEOUT)
        .expect("the image is published")
}

/// Gives `host` a copy from the holders, without the snapshot.
#[track_caller]
pub(super) fn spread_image(cluster: &mut Cluster, image: &Image, host: NodeIndex) {
    let request = qvol_core::PublishRequest {
        origin: image.origin.clone(),
        volume_nodes: Vec::new(),
        hosts: vec![cluster.get_node_id(host)],
        host_count: 1,
        accepts_fewer_hosts: false,
    };
    assert_eq!(cluster.publish_image(A, &request), Ok(image.clone()));
}

pub(super) fn release_volume(cluster: &mut Cluster, volume: VolumeIndex, client: ClientIndex) {
    cluster.disconnect_client(client);
    cluster.run_until(TIMEOUT, |world| {
        world.get_config(volume).writer.list_unfenced_records().next().is_none()
    });
    cluster.run_for(from_millis(10));
}

pub(super) fn delete_volume(cluster: &mut Cluster, volume: VolumeIndex) {
    run_volume_command(cluster, volume, CommandAction::Delete(DeleteCondition::Unused));
    cluster.wait_until_replica_count(volume, 0);
}

/// The parent is overwritten and deleted before `scenario` starts.
pub(super) fn run_clone_scenario(scenario: impl Fn(&mut Cluster, Fixture)) {
    for (seed, storage) in (0..4).zip(STORAGE_KINDS.into_iter().cycle()) {
        println!("seed {seed} on {storage:?}");
        let settings = Settings { replace_delay: from_millis(20_000), ..Settings::default() };
        let options = WorldOptions { seed, settings, storage, ..build_options() };
        let cluster = &mut Cluster::new(options, 16 * 4096);
        let parent_writer = cluster.attach_writer(A);
        let values = [X, Y, Z].map(|block| cluster.write(parent_writer, block));
        let image = publish_volume(cluster, VOLUME);
        cluster.write(parent_writer, X);
        cluster.create_clone(&image, CLONE_BLOCK_COUNT * 4096, &[A, B, C]);
        release_volume(cluster, VOLUME, parent_writer);
        delete_volume(cluster, VOLUME);

        let writer = cluster.add_pinned_client(A, CLONE);
        cluster.write(writer, SCRATCH_BLOCK);
        cluster.wait_until_healthy(CLONE);
        scenario(cluster, Fixture { image, values, writer });
        cluster.restore_all();
        let newest = cluster.list_volumes().end - 1;
        cluster.check_replicas_are_identical(newest);
        cluster.check_history();
    }
}

fn read_sectors(
    cluster: &mut Cluster,
    client: ClientIndex,
    access: Access,
    block: u64,
) -> Vec<Option<Value>> {
    let request = cluster.check_success(client, access, get_sectors(block));
    let Some(Outcome::Read(values)) = cluster.get_request(request).outcome.clone() else {
        unreachable!()
    };
    values
}

pub(super) fn is_hole(cluster: &mut Cluster, client: ClientIndex, block: u64) -> bool {
    read_sectors(cluster, client, Access::Extents, block)[0] == Some(0)
}

pub(super) fn list_clone_voters(world: &World) -> Vec<NodeIndex> {
    world.get_config(CLONE).voters.iter().map(|it| world.get_node_index(it.node)).collect()
}

#[test]
fn a_clone_shows_its_image_until_a_write_or_a_discard() {
    run_clone_scenario(|cluster, Fixture { values, writer, .. }| {
        assert_eq!([X, Y, Z].map(|block| cluster.read(writer, block)), values);
        assert_eq!(
            [X, 3, 16, 23].map(|it| is_hole(cluster, writer, it)),
            [false, true, true, true]
        );

        let patch = cluster.check_success(writer, Access::Write, 1..2);
        cluster.check_success(writer, Access::Zero, 3..4);
        let mut expected = [Some(values[0]); SECTORS_PER_BLOCK as usize];
        (expected[1], expected[3]) = (Some(cluster.get_request(patch).value), Some(0));
        assert_eq!(read_sectors(cluster, writer, Access::Read, X), expected);

        cluster.check_success(writer, Access::Zero, get_sectors(Y));
        let value = cluster.write(writer, 16);
        assert_eq!([Y, Z, 16, 17].map(|it| cluster.read(writer, it)), [0, values[2], value, 0]);
        assert_eq!([Y, Z, 16].map(|it| is_hole(cluster, writer, it)), [true, false, false]);
    });
}

#[test]
fn a_discard_that_a_replica_missed_wins_against_its_image_and_is_resynced() {
    run_clone_scenario(|cluster, Fixture { values, writer, .. }| {
        let resync = cluster.block_resync(&[B, C]);
        cluster.run_without(&[C], writer, Access::Zero, X);
        cluster.run_without(&[B], writer, Access::Zero, Y);
        cluster.cut_power(A);
        let reader = cluster.add_pinned_client(C, CLONE);
        assert_eq!([X, Y, Z].map(|block| cluster.read(reader, block)), [0, 0, values[2]]);

        cluster.remove_rules(&[resync]);
        cluster.run_for(from_millis(3000));
        for node in [B, C] {
            let member = cluster.list_replicas(CLONE, node)[0];
            let runs = cluster.inspect_blocks(member, 3);
            assert_eq!(Vec::from_iter(runs.iter().map(|run| run.version > 0)), [true, true, false]);
        }
    });
}

#[test]
fn a_discard_outlasts_the_merge_of_its_layer_and_only_a_revert_undoes_it() {
    run_clone_scenario(|cluster, Fixture { values, writer, .. }| {
        cluster.check_success(writer, Access::Zero, get_sectors(X));
        let first = snapshot_volume(cluster, CLONE, "first");
        cluster.check_success(writer, Access::Zero, get_sectors(Y));
        let second = snapshot_volume(cluster, CLONE, "second");
        cluster.check_success(writer, Access::Zero, 0..CLONE_BLOCK_COUNT * SECTORS_PER_BLOCK);
        let reader = cluster.add_snapshot_client(B, CLONE, &first);
        assert_eq!([X, Y].map(|block| cluster.read(reader, block)), [0, values[1]]);
        assert_eq!([X, Y].map(|block| is_hole(cluster, reader, block)), [true, false]);
        cluster.disconnect_client(reader);
        cluster.check_replicas_are_identical(CLONE);

        run_volume_command(cluster, CLONE, CommandAction::DeleteSnapshot(first.id));
        release_volume(cluster, CLONE, writer);
        run_volume_command(cluster, CLONE, build_revert(&second));
        run_volume_command(cluster, CLONE, CommandAction::DeleteSnapshot(second.id));
        cluster.wait_until_purged(CLONE);
        for node in [A, B, C] {
            cluster.restart(node);
            cluster.run_for(from_millis(1000));
            let id = cluster.get_volume(CLONE).id;
            cluster.call_host(node, HostCall::StartScrub(id)).unwrap();
        }
        cluster.run_for(from_millis(1000));
        let reader = cluster.add_pinned_client(B, CLONE);
        assert_eq!([X, Y, Z].map(|block| cluster.read(reader, block)), [0, 0, values[2]]);
    });
}

#[test]
fn full_disks_log_a_discard_of_the_images_data_and_none_of_its_holes() {
    run_clone_scenario(|cluster, Fixture { values, writer, .. }| {
        for node in [A, B, C] {
            let conditions = DiskConditions { is_full: true, ..Default::default() };
            cluster.set_disk_conditions(node, conditions);
        }
        cluster.run_for(from_millis(5000));
        let epoch_count = cluster.count_epochs(CLONE);
        cluster.check_success(writer, Access::Zero, get_sectors(X));
        assert_eq!(cluster.read(writer, X), 0);

        let get_commit_index =
            |it: &mut Cluster| it.get_volume_status(A, CLONE).unwrap().commit_index;
        let commit_index = get_commit_index(cluster);
        cluster.check_success(writer, Access::Zero, get_sectors(X));
        cluster.check_success(writer, Access::Zero, get_sectors(3).start + 1..get_sectors(9).end);
        assert_eq!(get_commit_index(cluster), commit_index);

        // Each of these would store a block that only the image has.
        let sector = get_sectors(Y).start;
        for (access, sectors) in
            [(Access::Zero, sector..sector + 1), (Access::Write, get_sectors(Y))]
        {
            let write = cluster.submit(writer, access, sectors);
            assert_eq!(cluster.wait_for_outcome(write), Outcome::Failed(IoError::NoSpace));
        }
        assert_eq!(cluster.read(writer, Y), values[1]);
        assert_eq!(cluster.count_epochs(CLONE), epoch_count);
    });
}

/// Restarts the nodes first, so that no WAL or cache has an intact copy.
pub(super) fn corrupt_images(cluster: &mut Cluster, nodes: &[NodeIndex], block: u64) {
    for &node in nodes {
        assert!(cluster.shut_down(node));
        cluster.start_node(node);
        cluster.run_for(from_millis(3000));
    }
    let image = cluster.get_volume(CLONE).image.as_ref().unwrap().get_id();
    for &node in nodes {
        let tree = cluster.find_image_tree(node, image).unwrap();
        cluster.corrupt_block(tree, block);
    }
}

#[test]
fn a_damaged_image_block_is_served_from_another_replica_and_repaired() {
    run_clone_scenario(|cluster, Fixture { values, writer, .. }| {
        release_volume(cluster, CLONE, writer);
        corrupt_images(cluster, &[A, B], Y);
        // The write moves the controller, and so the reads, to a damaged copy.
        let reader = cluster.add_pinned_client(A, CLONE);
        cluster.write(reader, SCRATCH_BLOCK);
        cluster.run_until(TIMEOUT, |world| world.get_controller(CLONE) == A);
        assert_eq!(cluster.read(reader, Y), values[1]);
        // A shard publishes its counters at its next tick.
        cluster.run_for(from_millis(300));
        let found_count = [A, B].map(|node| cluster.get_counters(node).corrupt_blocks_found);
        assert_ne!(found_count, [0, 0]);

        cluster.run_for(TIMEOUT);
        cluster.cut_power(C);
        assert_eq!(cluster.read(reader, Y), values[1]);
    });
}

#[test]
fn a_block_that_is_damaged_in_every_image_fails_until_it_is_overwritten() {
    run_clone_scenario(|cluster, Fixture { values, writer, .. }| {
        release_volume(cluster, CLONE, writer);
        corrupt_images(cluster, &[A, B, C], Y);
        let writer = cluster.add_pinned_client(A, CLONE);
        let read = cluster.start_read(writer, Y);
        assert_eq!(cluster.wait_for_outcome(read), Outcome::Failed(IoError::Corrupt));
        let value = cluster.write(writer, Y);
        assert_eq!([X, Y].map(|block| cluster.read(writer, block)), [values[0], value]);
    });
}

#[test]
fn a_host_without_the_image_refuses_a_new_clone() {
    run_clone_scenario(|cluster, Fixture { image, .. }| {
        let (volume, image) = (VolumeId(7), Some(image.into()));
        let call = HostCall::CreateReplica { volume, required_bytes: 0, is_learner: false, image };
        let result = cluster.call_host(D, call);
        assert!(
            matches!(&result, Err(CallError::Refused(it)) if it.contains("no whole copy")),
            "{result:?}"
        );
    });
}

#[test]
fn a_learner_has_the_image_before_it_gets_a_vote() {
    run_clone_scenario(|cluster, Fixture { image, values, .. }| {
        let is_image_message = |message: &Message| matches!(message, Message::Image(..));
        let fetches = cluster.intercept(Action::Drop, &[D], ANY, is_image_message);
        let call = cluster.build_move(C, D);
        cluster.call_volume(A, CLONE, call).unwrap();
        cluster.wait_for_match(fetches);
        cluster.run_for(TIMEOUT);
        let learner = cluster.list_replicas(CLONE, D)[0];
        assert!(cluster.get_progress(learner).unwrap().get_complete_index() > 0);
        assert!(cluster.list_configs(CLONE).all(|config| !config.is_joint()));
        assert_eq!(cluster.get_volume_status(A, CLONE).unwrap().state, VolumeState::Rebuilding);

        cluster.remove_rules(&[fetches]);
        cluster.run_until(TIMEOUT, |world| world.get_config(CLONE).has_voter(learner.replica));
        cluster.cut_power(D);
        cluster.start_node(D);
        cluster.run_for(from_millis(1));
        assert!(cluster.has_image(D, &image));
        cluster.run_until(TIMEOUT, |world| list_clone_voters(world) == [A, B, D]);
        let reader = cluster.add_pinned_client(D, CLONE);
        assert_eq!(cluster.read(reader, X), values[0]);
    });
}

#[test]
fn a_replacement_goes_to_a_host_that_has_the_image() {
    let settings = Settings { replace_delay: from_millis(2000), ..Settings::default() };
    let options = WorldOptions { settings, host_count: 24, ..build_options() };
    let cluster = &mut Cluster::new(options, 16 * 4096);
    let writer = cluster.attach_writer(A);
    cluster.write(writer, X);
    let image = publish_volume(cluster, VOLUME);
    spread_image(cluster, &image, D);
    for hosts in [[A, B, C], [A, B, D]] {
        cluster.create_clone(&image, 16 * 4096, &hosts);
    }
    cluster.wait_until_healthy(CLONE);
    cluster.crash(C);
    cluster.run_until(TIMEOUT * 3, |world| !list_clone_voters(world).contains(&C));
    assert_eq!(list_clone_voters(cluster), [A, B, D]);
}

#[test]
fn a_clone_outlives_every_disk_that_its_parent_and_its_first_copies_were_on() {
    run_clone_scenario(|cluster, Fixture { values, writer, .. }| {
        cluster.check_success(writer, Access::Zero, get_sectors(Y));
        release_volume(cluster, CLONE, writer);
        for node in [A, B, C] {
            let old = cluster.list_replicas(CLONE, node)[0];
            cluster.crash(node);
            cluster.wipe_disk(node);
            cluster.start_node(node);
            cluster
                .run_until(TIMEOUT * 3, |world| !world.get_config(CLONE).has_member(old.replica));
            cluster.wait_until_healthy(CLONE);
        }
        let reader = cluster.add_pinned_client(E, CLONE);
        assert_eq!([X, Y, Z].map(|block| cluster.read(reader, block)), [values[0], 0, values[2]]);
    });
}

fn recover_from_c(cluster: &mut Cluster) -> VolumeIndex {
    let expected = cluster.get_host_status(C).replicas[0].version;
    let action = ReplicaAction::recover_as(VolumeId(7));
    let command = ReplicaCommand { expected, action, is_cancelled: false };
    let call = Call::Host(cluster.get_node_id(C), HostCall::CommandReplica(command));
    let token = cluster.start_call(C, call);
    assert_eq!(cluster.wait_for_call(token), Ok(Reply::Outcome(CommandOutcome::Done)));

    cluster.find_volume(VolumeId(7)).unwrap()
}

#[test]
fn a_recovered_clone_keeps_its_image_and_its_discards() {
    run_clone_scenario(|cluster, Fixture { values, writer, .. }| {
        cluster.check_success(writer, Access::Zero, get_sectors(Y));
        release_volume(cluster, CLONE, writer);
        [A, B].into_iter().for_each(|node| cluster.cut_power(node));
        cluster.run_for(TIMEOUT);
        let recovered = recover_from_c(cluster);
        cluster.wait_until_healthy(recovered);
        cluster.cut_power(C);
        let reader = cluster.add_pinned_client(D, recovered);
        assert_eq!([X, Y, Z].map(|block| cluster.read(reader, block)), [values[0], 0, values[2]]);
    });
}

#[test]
fn a_clone_that_has_lost_every_copy_of_its_image_is_recovered_and_fails_only_unwritten_blocks() {
    run_clone_scenario(|cluster, Fixture { image, writer, .. }| {
        let value = cluster.write(writer, Y);
        release_volume(cluster, CLONE, writer);
        [A, B].into_iter().for_each(|node| cluster.cut_power(node));
        cluster.run_for(TIMEOUT);
        cluster.delete_image_tree(C, image.get_id());
        cluster.restart(C);
        cluster.run_for(TIMEOUT);
        assert!(!cluster.has_image(C, &image));

        let recovered = recover_from_c(cluster);
        let writer = cluster.add_pinned_client(C, recovered);
        let new_value = cluster.write(writer, Z);
        assert_eq!([Y, Z, 16].map(|block| cluster.read(writer, block)), [value, new_value, 0]);
        let read = cluster.start_read(writer, X);
        assert_eq!(cluster.wait_for_outcome(read), Outcome::Failed(IoError::Corrupt));
        assert!(!is_hole(cluster, writer, X));
        // A and B return with their copies, so the volume becomes healthy.
    });
}

#[test]
fn each_generation_has_one_flat_image_and_needs_no_predecessor() {
    run_clone_scenario(|cluster, Fixture { values, mut writer, .. }| {
        let mut expected = [0; CLONE_BLOCK_COUNT as usize];
        expected[..3].copy_from_slice(&values);
        let mut volume = CLONE;
        for block in 3..12 {
            cluster.check_success(writer, Access::Zero, get_sectors(block - 2));
            expected[block as usize - 2] = 0;
            expected[block as usize] = cluster.write(writer, block);
            let image = publish_volume(cluster, volume);
            // X, the two newest blocks and the scratch block.
            assert_eq!(image.content.data_bytes, 4 * 4096);
            let successor = cluster.create_clone(&image, image.origin.size_bytes, &[A, B, C]);
            release_volume(cluster, volume, writer);
            delete_volume(cluster, volume);
            (volume, writer) = (successor, cluster.add_pinned_client(A, successor));
        }
        for block in 0..SCRATCH_BLOCK {
            assert_eq!(cluster.read(writer, block), expected[block as usize], "block {block}");
        }
    });
}

#[test]
fn a_learner_copies_an_image_block_as_corrupt_and_repairs_it_once_a_holder_returns() {
    run_clone_scenario(|cluster, Fixture { image, values, .. }| {
        spread_image(cluster, &image, E);
        cluster.crash(E);
        corrupt_images(cluster, &[A, B, C], Y);
        let call = cluster.build_move(C, D);
        cluster.call_volume(A, CLONE, call).unwrap();
        cluster.run_for(5 * TIMEOUT);
        assert!(!cluster.has_image(D, &image));
        cluster.run_until(3 * TIMEOUT, |world| list_clone_voters(world) == [A, B, D]);
        let reader = cluster.add_pinned_client(D, CLONE);
        assert_eq!([X, Z].map(|block| cluster.read(reader, block)), [values[0], values[2]]);
        let read = cluster.start_read(reader, Y);
        assert_eq!(cluster.wait_for_outcome(read), Outcome::Failed(IoError::Corrupt));

        cluster.start_node(E);
        cluster.run_for(2 * TIMEOUT);
        assert_eq!(cluster.read(reader, Y), values[1]);
        let tree = cluster.find_image_tree(D, image.get_id()).unwrap();
        assert!(!cluster.inspect_blocks(tree, 16).iter().any(|run| run.is_corrupt()));

        // Only the disks of the clone keep the image of a deleted snapshot.
        cluster.run_for(20 * TIMEOUT);
        assert_eq!(Vec::from_iter((A..=E).filter(|it| cluster.has_image(*it, &image))), [A, B, D]);
        spread_image(cluster, &image, C);
        let call = HostCall::Image(qvol_core::ImageCall::Delete(image.get_id()));
        assert!(matches!(cluster.call_host(D, call), Err(CallError::Refused(_))));
    });
}

#[test]
fn a_disk_without_space_frees_only_the_images_that_no_clone_needs() {
    run_clone_scenario(|cluster, Fixture { image, .. }| {
        let snapshot = snapshot_volume(cluster, CLONE, "unused");
        let unused = cluster.try_publish_image(E, CLONE, &snapshot, &[A, B], TIMEOUT).unwrap();
        cluster.set_disk_conditions(A, DiskConditions { is_full: true, ..Default::default() });
        cluster.run_for(5 * TIMEOUT);
        assert!(cluster.has_image(A, &unused), "a new clone may be about to be placed on it");
        cluster.run_for(2 * TIMEOUT);
        assert_eq!([A, B].map(|node| cluster.has_image(node, &unused)), [false, true]);
        assert!(cluster.find_image_tree(A, image.get_id()).is_some());
        cluster.set_disk_conditions(A, DiskConditions::default());
    });
}
