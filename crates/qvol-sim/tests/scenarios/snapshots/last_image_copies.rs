//! An image whose snapshot is deleted cannot be recomputed, so its last intact blocks must survive.

use qvol_core::{ImageMessage, ResyncLimits, Settings};

use super::{clones::*, *};
use crate::rebuilds::fill_volume;

#[test]
fn a_replaced_voter_repairs_its_successors_after_they_have_all_restarted() {
    run_clone_scenario(|cluster, Fixture { values, writer, .. }| {
        release_volume(cluster, CLONE, writer);
        corrupt_images(cluster, &[A, B], Y);
        cluster.cut_power(C);
        cluster.run_until(15 * TIMEOUT, |world| !list_clone_voters(world).contains(&C));
        cluster.run_for(TIMEOUT);

        cluster.list_hosts().filter(|it| *it != C).for_each(|node| cluster.cut_power(node));
        cluster.restore_all();
        cluster.run_for(15 * TIMEOUT);
        let reader = cluster.add_pinned_client(A, CLONE);
        assert_eq!(cluster.read(reader, Y), values[1]);
    });
}

#[test]
fn an_unused_copy_is_kept_while_a_clones_disk_fetches_it() {
    const DATA_BYTES: u64 = 6 << 20;
    let mut resync = ResyncLimits::default();
    (resync.min_rate.0, resync.max_rate.0) = (64 << 10, 64 << 10);
    let settings = Settings { resync, ..Settings::default() };
    let cluster = &mut Cluster::new(WorldOptions { settings, ..build_options() }, DATA_BYTES);
    let writer = cluster.attach_writer(A);
    fill_volume(cluster, writer, DATA_BYTES);
    let last_block = DATA_BYTES / 4096 - 1;
    let value = cluster.write(writer, last_block);
    let snapshot = snapshot_volume(cluster, VOLUME, "golden");
    let image = cluster.try_publish_image(E, VOLUME, &snapshot, &[A, B, C, E], 60 * TIMEOUT);
    let image = image.expect("the image is published");
    cluster.create_clone(&image, DATA_BYTES, &[A, B, C]);
    release_volume(cluster, VOLUME, writer);
    delete_volume(cluster, VOLUME);

    // Each of the three needs 96 s at least, and E frees an unused copy after 60 s.
    let is_search = |it: &Message| matches!(it, Message::Image(ImageMessage::Keep(_)));
    for node in [A, B, C] {
        cluster.delete_image_tree(node, image.get_id());
    }
    [A, B, C].into_iter().for_each(|node| cluster.crash(node));
    cluster.restore_all();
    cluster.run_for(TIMEOUT);
    // A search ends once its fetch advances, but may resume by chance.
    cluster.intercept(Action::Drop, ANY, ANY, is_search);
    cluster.run_until(60 * TIMEOUT, |world| world.has_image(A, &image));
    let reader = cluster.add_pinned_client(A, CLONE);
    assert_eq!(cluster.read(reader, last_block), value);
}

#[test]
fn a_replica_in_doubt_that_makes_room_leaves_the_last_intact_block_of_its_image() {
    const DATA_BYTES: u64 = 8 << 20;
    let options = WorldOptions { host_count: 3, ..build_options() };
    let cluster = &mut Cluster::new(options, DATA_BYTES);
    let writer = cluster.attach_writer(A);
    let last_block = DATA_BYTES / 4096 - 1;
    let value = cluster.write(writer, last_block);
    let snapshot = snapshot_volume(cluster, VOLUME, "golden");
    let image = cluster.try_publish_image(A, VOLUME, &snapshot, &[A, B, C], TIMEOUT);
    cluster.create_clone(&image.expect("the image is published"), DATA_BYTES, &[A, B, C]);
    release_volume(cluster, VOLUME, writer);
    delete_volume(cluster, VOLUME);
    let writer = cluster.add_pinned_client(A, CLONE);
    fill_volume(cluster, writer, DATA_BYTES - (256 << 10));
    cluster.wait_until_healthy(CLONE);
    cluster.run_for(TIMEOUT);

    let old = cluster.list_replicas(CLONE, C)[0];
    corrupt_images(cluster, &[A, B], last_block);
    let conditions = DiskConditions { capacity_bytes: 14 << 20, ..Default::default() };
    cluster.set_disk_conditions(C, conditions);
    cluster.copy_directory(C);
    cluster.allow_deletion(old);
    cluster.start_node(C);
    cluster.run_until(15 * TIMEOUT, |world| world.get_progress(old).is_none());
    assert!(cluster.get_config(CLONE).has_voter(old.replica), "it was replaced, not released");
    // An unused image is freed after 60 s.
    cluster.run_for(15 * TIMEOUT);
    assert_eq!(cluster.read(writer, last_block), value);
}

#[test]
fn copies_that_lack_their_hash_serve_their_data_and_none_of_their_holes() {
    run_clone_scenario(|cluster, Fixture { image, values, writer }| {
        release_volume(cluster, CLONE, writer);
        spread_image(cluster, &image, E);
        cluster.crash(E);
        for node in [A, B, C] {
            let tree = cluster.find_image_tree(node, image.get_id()).unwrap();
            cluster.drop_image_block(tree, Y);
        }
        scrub_clone(cluster);
        assert!(![A, B, C].iter().any(|node| cluster.has_image(*node, &image)));

        let reader = cluster.add_pinned_client(A, CLONE);
        assert_eq!([X, Z].map(|block| cluster.read(reader, block)), [values[0], values[2]]);
        let read = cluster.start_read(reader, Y);
        assert_eq!(cluster.wait_for_outcome(read), Outcome::Failed(IoError::Corrupt));
        assert!(!is_hole(cluster, reader, Y));

        cluster.start_node(E);
        cluster.wait_until_healthy(CLONE);
        assert_eq!(cluster.read(reader, Y), values[1]);
    });
}

#[test]
fn copies_that_have_each_lost_another_block_serve_all_of_them() {
    run_clone_scenario(|cluster, Fixture { image, values, writer }| {
        release_volume(cluster, CLONE, writer);
        spread_image(cluster, &image, E);
        cluster.crash(E);
        let fetches =
            cluster.intercept(Action::Drop, ANY, ANY, |it| matches!(it, Message::Image(_)));
        for (node, block) in [(A, X), (B, Y), (C, Z)] {
            let tree = cluster.find_image_tree(node, image.get_id()).unwrap();
            cluster.drop_image_block(tree, block);
        }
        scrub_clone(cluster);
        cluster.remove_rules(&[fetches]);
        let reader = cluster.add_pinned_client(A, CLONE);
        assert_eq!([X, Y, Z].map(|block| cluster.read(reader, block)), values);
    });
}

#[test]
fn damaged_copies_repair_each_other_if_one_has_each_block() {
    for lost_blocks in [[X, Y, Z], [Y, Y, Z], [Y, Z, Y], [Z, Y, Y]] {
        run_clone_scenario(|cluster, Fixture { image, values, writer }| {
            release_volume(cluster, CLONE, writer);
            let fetches =
                cluster.intercept(Action::Drop, ANY, ANY, |it| matches!(it, Message::Image(_)));
            for (node, block) in [A, B, C].into_iter().zip(lost_blocks) {
                let tree = cluster.find_image_tree(node, image.get_id()).unwrap();
                cluster.drop_image_block(tree, block);
            }
            scrub_clone(cluster);
            assert!(![A, B, C].iter().any(|node| cluster.has_image(*node, &image)));
            cluster.remove_rules(&[fetches]);
            cluster.run_until(3 * TIMEOUT, |world| {
                [A, B, C].iter().all(|node| world.has_image(*node, &image))
            });
            let reader = cluster.add_pinned_client(A, CLONE);
            assert_eq!([X, Y, Z].map(|block| cluster.read(reader, block)), values);
        });
    }
}

fn scrub_clone(cluster: &mut Cluster) {
    let id = cluster.get_volume(CLONE).id;
    for node in [A, B, C] {
        cluster.call_host(node, qvol_core::HostCall::StartScrub(id)).unwrap();
    }
    cluster.run_for(TIMEOUT);
}
