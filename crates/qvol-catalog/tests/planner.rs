//! The rebalancer's planner, and the placement function, on synthetic clusters.

use std::{collections::BTreeSet, ops::Range, time::Instant};

use qvol_catalog::moves::*;
use qvol_core::{
    COORDINATED_SAMPLE_COUNT, DiskLoad, ImageId, NodeId, PlacementCandidate, Slot, VolumeId,
    choose_host,
};

const GIB: u64 = 1 << 30;

/// Host `index` is in rack `index % rack_count`. With a `rack_count` of 0 no host has a label.
fn build_layout(host_count: u64, rack_count: u64, capacity_bytes: u64) -> Layout {
    let mut layout = Layout::default();
    for index in 0..host_count {
        let max_used_bytes = capacity_bytes / 100 * 95;
        let disk = DiskLayout { capacity_bytes, max_used_bytes, ..DiskLayout::default() };
        layout.disks.insert((NodeId(index), Slot(0)), disk);
        let rack = index.checked_rem(rack_count).map(|rack| format!("r{rack}"));
        layout.racks.extend(rack.map(|rack| (NodeId(index), rack)));
    }
    layout
}

fn add_volumes(layout: &mut Layout, count: u64, hosts: [u64; 3], used_bytes: u64, is_pinned: bool) {
    for _ in 0..count {
        let replicas = hosts.map(|host| ReplicaLayout {
            disk: (NodeId(host), Slot(0)),
            is_pinned,
            is_local: false,
        });
        for replica in replicas {
            let disk = layout.disks.get_mut(&replica.disk).unwrap();
            disk.used_bytes += used_bytes;
            disk.provisioned_bytes += used_bytes;
        }
        let (size_bytes, replicas) = (used_bytes, replicas.into());
        let volume =
            VolumeLayout { size_bytes, used_bytes, image: None, replicas, is_movable: true };
        layout.volumes.insert(VolumeId(layout.volumes.len() as u64), volume);
    }
}

/// Also checks that the plan ends at a fixed point, with three hosts for each volume.
fn plan_all_moves(layout: &mut Layout) -> Vec<PlannedMove> {
    let moves = plan_moves(layout, |_| true, usize::MAX, 0);
    assert_eq!(plan_moves(layout, |_| true, usize::MAX, 1), []);
    for volume in layout.volumes.values() {
        assert_eq!(BTreeSet::from_iter(volume.replicas.iter().map(|it| it.disk.0)).len(), 3);
    }
    moves
}

fn count_shared_racks(layout: &Layout) -> usize {
    let has_shared_rack = |volume: &&VolumeLayout| {
        BTreeSet::from_iter(volume.replicas.iter().map(|it| &layout.racks[&it.disk.0])).len() < 3
    };
    layout.volumes.values().filter(has_shared_rack).count()
}

#[test]
fn six_volumes_beside_three_empty_hosts_need_nine_moves() {
    for rack_count in [0, 3, 6] {
        let mut layout = build_layout(6, rack_count, 10 * GIB);
        layout.disks.get_mut(&(NodeId(5), Slot(0))).unwrap().capacity_bytes -= GIB / 100;
        add_volumes(&mut layout, 6, [0, 1, 2], 3 * GIB / 2, false);
        let moves = plan_all_moves(&mut layout);
        assert_eq!((moves.len(), moves[0].reason), (9, MoveReason::HighFill));
        assert!(layout.disks.values().all(|disk| disk.used_bytes == 9 * GIB / 2));
    }
}

#[test]
fn a_clone_moves_only_to_a_disk_that_has_its_image_or_the_room_for_it() {
    let plan_targets = |image_bytes, holder| {
        let mut layout = build_layout(6, 0, 10 * GIB);
        add_volumes(&mut layout, 8, [0, 1, 2], GIB / 2, false);
        layout.volumes.values_mut().for_each(|it| it.image = Some((ImageId(1), image_bytes)));
        layout.disks.get_mut(&(NodeId(holder), Slot(0))).unwrap().images.insert(ImageId(1));
        Vec::from_iter(plan_all_moves(&mut layout).iter().map(|it| it.to.0.0))
    };
    assert_eq!(BTreeSet::from_iter(plan_targets(5 * GIB, 4)), [4].into());
    let targets = plan_targets(GIB / 10, 4);
    assert_eq!((targets[0], BTreeSet::from_iter(targets)), (4, [3, 4, 5].into()));
}

#[test]
fn volume_that_fits_on_the_emptiest_disk_moves_first() {
    let mut layout = build_layout(6, 0, 10 * GIB);
    for hosts in [[0, 3, 4], [0, 4, 5], [0, 3, 5], [0, 1, 2], [0, 1, 2], [1, 2, 5]] {
        add_volumes(&mut layout, 1, hosts, 17 * GIB / 10, false);
    }
    assert_eq!(plan_all_moves(&mut layout).len(), 2);
}

#[test]
fn nearly_empty_cluster_and_single_volume_stay() {
    for (count, used_bytes) in [(9, GIB / 10), (1, 9 * GIB)] {
        let mut layout = build_layout(6, 0, 10 * GIB);
        add_volumes(&mut layout, count, [0, 1, 2], used_bytes, false);
        assert_eq!(plan_all_moves(&mut layout), []);
    }
}

#[test]
fn pinned_replicas_move_only_above_the_threshold() {
    for (count, expected_move_count) in [(8, 0), (9, 3)] {
        let mut layout = build_layout(6, 2, 10 * GIB);
        add_volumes(&mut layout, count, [0, 2, 4], GIB, true);
        assert_eq!(plan_all_moves(&mut layout).len(), expected_move_count);
    }
}

#[test]
fn recovering_disks_take_replicas_only_from_disks_above_the_threshold() {
    for (count, expected_move_count) in [(8, 0), (9, 3)] {
        let mut layout = build_layout(6, 2, 10 * GIB);
        layout.disks.values_mut().for_each(|disk| disk.is_recovering = true);
        add_volumes(&mut layout, count, [0, 2, 4], GIB, false);
        assert_eq!(plan_all_moves(&mut layout).len(), expected_move_count);
    }
}

#[test]
fn shared_racks_are_repaired_only_if_another_rack_is_usable() {
    let mut layout = build_layout(6, 3, 100 * GIB);
    add_volumes(&mut layout, 12, [0, 3, 1], GIB / 10, false);
    add_volumes(&mut layout, 12, [1, 4, 3], GIB / 10, false);
    let (mut without_rack, mut with_full_rack) = (layout.clone(), layout.clone());
    for disk in [(NodeId(2), Slot(0)), (NodeId(5), Slot(0))] {
        without_rack.disks.remove(&disk);
        with_full_rack.disks.get_mut(&disk).unwrap().used_bytes = 90 * GIB;
    }
    assert_eq!(plan_all_moves(&mut without_rack), []);
    assert_eq!(plan_all_moves(&mut with_full_rack), []);
    assert_eq!(plan_all_moves(&mut layout).len(), 24);
    assert_eq!(count_shared_racks(&layout), 0);
}

#[test]
fn full_rack_does_not_spill_into_the_racks_of_other_replicas() {
    let mut layout = build_layout(5, 3, 10 * GIB);
    add_volumes(&mut layout, 9, [0, 1, 2], GIB, false);
    assert!(plan_all_moves(&mut layout).iter().all(|it| it.from.0 != NodeId(2)));
    assert_eq!(count_shared_racks(&layout), 0);
}

#[test]
fn random_clusters_reach_a_fixed_point_without_overfilling_a_disk() {
    for seed in 0..500 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let host_count = rng.u64(3..12);
        let mut layout = build_layout(host_count, rng.u64(1..5), 0);
        for _ in 0..rng.usize(..30) {
            let hosts = rng.choose_multiple(0..host_count, 3).try_into().unwrap();
            add_volumes(&mut layout, 1, hosts, rng.u64(..GIB), rng.u8(..5) == 0);
        }
        for disk in layout.disks.values_mut() {
            disk.capacity_bytes = disk.used_bytes + rng.u64(1..10 * GIB);
            disk.max_used_bytes = disk.capacity_bytes / 100 * 95;
        }
        let initial = layout.clone();
        plan_all_moves(&mut layout);
        assert!(count_shared_racks(&layout) <= count_shared_racks(&initial), "seed {seed}");
        for (id, disk) in &layout.disks {
            let limit = initial.disks[id].used_bytes.max(disk.max_used_bytes);
            assert!(disk.used_bytes <= limit, "seed {seed}");
        }
    }
}

/// Gives each of `hosts` 45 replicas, which fill about 60% of 7,500 GiB.
fn fill_hosts(layout: &mut Layout, hosts: Range<u64>) {
    let mut rng = fastrand::Rng::with_seed(0);
    for first in hosts.clone() {
        for _ in 0..15 {
            let members = [0, 1, 2].map(|offset| (first + offset) % hosts.end);
            add_volumes(layout, 1, members, rng.u64(50 * GIB..150 * GIB), false);
        }
    }
}

#[test]
fn doubled_fleet_moves_at_most_half_of_its_data_and_no_replica_twice() {
    for (host_count, rack_count) in [(600, 30), (2000, 100)] {
        let mut layout = build_layout(host_count, rack_count, 7500 * GIB);
        fill_hosts(&mut layout, 0..host_count / 2);
        let total_bytes: u64 = layout.disks.values().map(|disk| disk.used_bytes).sum();
        let start = Instant::now();
        let moves = plan_all_moves(&mut layout);
        let moved_bytes: u64 = moves.iter().map(|it| it.bytes).sum();
        let (count, percent) = (moves.len(), moved_bytes * 100 / total_bytes);
        println!(
            "{host_count} hosts: {count} moves, {percent}% of the data, {:?}",
            start.elapsed()
        );
        assert!(moved_bytes <= total_bytes / 2);
        assert!(moves.iter().all(|it| it.from.0.0 < host_count / 2 && it.to.0.0 >= host_count / 2));
        let used = || layout.disks.values().map(|disk| disk.used_bytes);
        assert!(used().max().unwrap() - used().min().unwrap() <= 751 * GIB);
        assert_eq!(count_shared_racks(&layout), 0);
    }
}

#[test]
fn creates_of_mixed_sizes_are_provisioned_evenly() {
    for seed in 0..100 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let load = DiskLoad { available_bytes: 10 * GIB, provisioned_bytes: 0 };
        let mut hosts = Vec::from_iter((0..6).map(|it| PlacementCandidate {
            node: NodeId(it),
            rack: "",
            load,
        }));
        for index in 0..24 {
            let size_bytes = if index % 4 == 0 { 4 * GIB } else { GIB / 10 };
            let mut candidates = hosts.clone();
            for _ in 0..3 {
                let node =
                    choose_host(&candidates, &[], size_bytes, COORDINATED_SAMPLE_COUNT, &mut rng);
                candidates.retain(|it| Some(it.node) != node);
                hosts[node.unwrap().0 as usize].load.provisioned_bytes += size_bytes;
            }
        }
        let provisioned = || hosts.iter().map(|it| it.load.provisioned_bytes);
        assert!(
            provisioned().max().unwrap() - provisioned().min().unwrap() <= 8 * GIB,
            "seed {seed}"
        );
    }
}
