//! Free space that damage has leaked, or that returns to the file system.

use std::{collections::BTreeMap, time::Duration};

use fastrand::Rng;
use qvol_core::{ReplicaId, Storage};
use qvol_storage::FileId;

use crate::{
    crash::run_seeds,
    harness::{FIRST, Harness, SECOND, build_zero},
    mapped_space::{assert_clean, create_harness, fill_disk, get_used_bytes, write_blocks},
};

const MIB: u64 = 1 << 20;
/// Their map has three levels.
const SCATTERED_COUNT: u64 = 20_000;

fn create_with_large_map() -> Harness {
    let mut harness = create_harness(4 * MIB);
    write_blocks(&mut harness, FIRST, (0..SCATTERED_COUNT).map(|index| 2 * index), 1);
    harness.checkpoint();
    harness
}

#[test]
fn start_without_the_free_space_reads_no_map_and_the_space_returns_later() {
    let mut harness = create_with_large_map();
    let (page_count, used_bytes) = (harness.check_space().page_count, get_used_bytes(&harness));
    let read_counts = [false, true].map(|is_lost| {
        let mut disk = harness.get_disk().clone();
        if is_lost {
            disk.remove_file(FileId::Space);
        }
        let old_bytes = disk.get_read_bytes();
        let mut harness = Harness::open(disk, harness.options);
        let read_count = (harness.get_disk().get_read_bytes() - old_bytes) / 4096;
        assert_eq!(harness.is_reclaiming(), is_lost);
        harness.write(SECOND, 0..64, 2);
        harness.checkpoint();
        assert_clean(&mut harness);
        assert!(get_used_bytes(&harness) < used_bytes + MIB);
        read_count
    });
    assert!(page_count > 100 && read_counts[1] <= read_counts[0], "{page_count}, {read_counts:?}");
}

#[test]
fn write_back_without_a_free_block_uses_those_that_the_collection_frees() {
    let mut harness = create_with_large_map();
    write_blocks(&mut harness, SECOND, 0..100, 2);
    let mut harness = harness.restart(|disk| {
        disk.corrupt_byte(FileId::Space, 0);
        disk.corrupt_byte(FileId::Space, 4096);
        disk.set_capacity(0);
    });
    harness.run_for(Duration::from_secs(30));
    assert!(harness.get_backlog_bytes() == 0 && !harness.is_reclaiming());
    harness.assert_data(SECOND, 0..64, 2);
    assert_clean(&mut harness);
}

#[test]
fn collection_beside_writes_discards_deletions_and_crashes_frees_exactly_the_leaks() {
    let original = create_with_large_map();
    let (disk, options) = (original.engine.into_disk(), original.options);
    run_seeds(12, |seed| {
        let mut rng = Rng::with_seed(seed);
        let mut harness = Harness::open(disk.clone(), options);
        let mut seeds = BTreeMap::from_iter((0..SCATTERED_COUNT).map(|index| (2 * index, 1)));
        for round in 0..3 {
            harness = harness.restart(|disk| disk.remove_file(FileId::Space));
            let other = ReplicaId(10 + round);
            harness.create_replica(other).unwrap();
            for seed in 2..rng.u64(3..150) {
                let start = rng.u64(..2 * SCATTERED_COUNT);
                let blocks = start..start + [1, 64, 64, 64, 1000][rng.usize(..5)];
                seeds.extract_if(blocks.clone(), |_, _| true).for_each(drop);
                if blocks.end - start > 64 {
                    harness.apply(FIRST, build_zero(blocks)).unwrap();
                } else {
                    harness.write(FIRST, blocks.clone(), seed);
                    harness.write(other, blocks.clone(), seed);
                    seeds.extend(blocks.map(|block| (block, seed)));
                }
                if rng.u8(..60) == 0 {
                    harness = harness.restart(|_| {});
                }
            }
            harness.delete_replica(other);
            harness.checkpoint();
            assert_clean(&mut harness);
        }
        seeds
            .into_iter()
            .for_each(|(block, seed)| harness.assert_data(FIRST, block..block + 1, seed));
        assert_eq!(harness.damaged, []);
    });
}

#[test]
fn collection_frees_nothing_below_an_unreadable_page_until_its_replica_is_deleted() {
    let harness = create_with_large_map();
    let data = harness.get_disk().read_file(FileId::Data(0));
    let leaves = (0..).step_by(4096).zip(data.chunks(4096));
    let leaves = Vec::from_iter(leaves.filter(|(_, it)| it.starts_with(b"qmap") && it[24] == 0));
    let mut harness = harness.restart(|disk| {
        disk.remove_file(FileId::Space);
        leaves.iter().for_each(|(offset, _)| disk.corrupt_byte(FileId::Data(0), offset + 40));
    });
    harness.write(SECOND, 0..1, 1);
    harness.run_for(Duration::from_secs(30));
    assert_eq!(harness.damaged, [FIRST]);
    let old_bytes = get_used_bytes(&harness);
    harness.delete_replica(FIRST);
    harness.checkpoint();
    assert_clean(&mut harness);
    assert!(old_bytes - get_used_bytes(&harness) > SCATTERED_COUNT * 4096);
}

#[test]
fn free_space_stays_while_spare_regions_return_to_the_file_system() {
    let mut harness = create_harness(MIB);
    harness.get_disk_mut().set_capacity(96 * MIB);
    harness.run_for(Duration::from_secs(3));
    fill_disk(&mut harness);
    harness.delete_replica(FIRST);
    harness.checkpoint();
    let (free_bytes, deadline) =
        (harness.get_space().free_bytes, harness.now + Duration::from_secs(150));
    while harness.now < deadline {
        harness.run_step();
        let difference = harness.get_space().free_bytes.abs_diff(free_bytes);
        assert!(difference <= MIB, "at {:?}, the free space is off by {difference}", harness.now);
    }
    assert!(harness.get_disk().get_used_bytes() < 16 * MIB);
}
