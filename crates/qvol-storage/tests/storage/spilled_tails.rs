//! Uncommitted entries that a checkpoint stores in the data files.

use std::time::Duration;

use fastrand::Rng;
use qvol_core::{BlockContent, Entry, ReplicaId, Storage, StorageError};
use qvol_storage::{EngineOptions, FileId};

use crate::{
    crash::run_seeds,
    harness::{FIRST, Harness, SECOND, build_data, build_entry, build_write, build_zero},
    mapped_space::{assert_clean, create_harness, fill_disk},
};

const MIB: u64 = 1 << 20;
const DATA: FileId = FileId::Data(0);

/// All writes of its engine go through the WAL.
fn create_logging_harness(wal_bytes: u64) -> Harness {
    let mut harness = create_harness(wal_bytes);
    harness.options = EngineOptions { min_extent_blocks: u64::MAX, ..harness.options };
    harness.restart(|_| {})
}

/// Appends an overwrite of the blocks from `first_block` on, as a shard does, and commits nothing.
fn append_write(
    harness: &mut Harness,
    replica: ReplicaId,
    first_block: u64,
) -> Result<Entry, StorageError> {
    let commit_index = harness.get_progress(replica).unwrap().commit_index;
    let index = commit_index + 1 + harness.get_tail(replica).len() as u64;
    let blocks = first_block..first_block + 64;
    let data = build_data(blocks.clone(), index);
    harness.request_sync();
    while !(harness.has_credit() && harness.stage_data(replica, first_block, &data)) {
        harness.run_step();
    }
    let entry = build_entry(index, build_write(blocks, index));
    harness.append_entry(replica, entry.clone()).map(|()| entry)
}

#[test]
fn checkpoint_does_not_grow_with_the_tails_and_a_commit_still_overwrites_in_place() {
    let mut harness = create_logging_harness(16 * MIB);
    (0..48).for_each(|index| harness.write(FIRST, index * 64..(index + 1) * 64, 0));
    harness.checkpoint();
    let find_block = |harness: &Harness, seed| {
        let (data, block) = (harness.get_disk().read_file(DATA), build_data(3000..3001, seed));
        data.chunks(4096).position(|it| it == block.bytes).unwrap()
    };
    let old_index = find_block(&harness, 0);
    let tail =
        Vec::from_iter((0..48).map(|it| append_write(&mut harness, FIRST, it * 64).unwrap()));
    for _ in 0..3 {
        harness.write(SECOND, 0..1, 1);
        harness.checkpoint();
        let length = harness.get_disk().read_file(FileId::Checkpoint(0)).len() as u64;
        assert!(length < MIB + (64 << 10), "the checkpoint has {length} bytes");
        assert_clean(&mut harness);
        harness = harness.restart(|_| {});
        assert!(harness.get_tail(FIRST) == tail);
    }
    harness.commit_entries(FIRST, 96);
    harness.checkpoint();
    assert_eq!(find_block(&harness, 95), old_index);
    assert_clean(&mut harness);
}

#[test]
fn damaged_block_of_a_spilled_entry_costs_only_that_block() {
    let mut harness = create_logging_harness(MIB);
    (0..2).for_each(|index| _ = append_write(&mut harness, FIRST, index * 64).unwrap());
    harness.checkpoint();
    let (data, block) = (harness.get_disk().read_file(DATA), build_data(70..71, 2));
    let offset = 4096 * data.chunks(4096).rposition(|it| it == block.bytes).unwrap() as u64;
    let mut harness = harness.restart(|disk| disk.make_unreadable(DATA, offset));
    for _ in 0..2 {
        let tail = harness.get_tail(FIRST);
        assert!(tail[0].operation.is_well_formed() && !tail[1].operation.is_well_formed());
        harness.write(SECOND, 0..1, 1);
        harness.checkpoint();
        harness = harness.restart(|_| {});
    }
    harness.commit_entries(FIRST, 2);
    harness.assert_data(FIRST, 64..70, 2);
    assert_eq!(harness.read(FIRST, 70..71)[0].content, BlockContent::Corrupt);
    harness.assert_data(FIRST, 71..128, 2);
    assert_eq!(harness.damaged, []);
}

#[test]
fn tails_survive_crashes_on_a_disk_whose_free_blocks_are_scattered() {
    run_seeds(8, |seed| {
        let (mut harness, mut rng) = (create_logging_harness(MIB), Rng::with_seed(seed));
        harness.get_disk_mut().set_capacity(24 * MIB);
        harness.run_for(Duration::from_secs(3));
        for block in (2000..fill_disk(&mut harness)).step_by(2) {
            while harness.apply(FIRST, build_zero(block..block + 1)).is_err() {
                harness.run_step();
            }
        }
        harness.checkpoint();
        harness.get_disk_mut().set_capacity(0);
        let mut harness = harness.restart(|_| {});
        let mut tail = Vec::new();
        for round in 0..30 {
            tail.extend(append_write(&mut harness, FIRST, round * 64));
            if tail.len() > 6 {
                let entry = tail.remove(0);
                harness.commit_entries(FIRST, entry.index);
            }
            harness.sync();
            (0..rng.u8(..40)).for_each(|_| harness.run_step());
            harness = harness.restart(|_| {});
            assert!(harness.get_tail(FIRST) == tail);
            assert_clean(&mut harness);
        }
        assert_eq!(tail.len(), 6, "the disk has refused entries");
    });
}

#[test]
fn disk_without_space_refuses_only_the_overwrite_that_no_checkpoint_could_store() {
    let mut harness = create_logging_harness(4 * MIB);
    (3..1000).for_each(|id| harness.create_replica(ReplicaId(id)).unwrap());
    harness.get_disk_mut().set_capacity(48 * MIB);
    harness.run_for(Duration::from_secs(3));
    fill_disk(&mut harness);
    harness.get_disk_mut().set_capacity(0);
    harness.run_for(Duration::from_secs(3));
    assert!(harness.accepts_overwrites());
    let tail =
        Vec::from_iter((0..64).map_while(|it| append_write(&mut harness, FIRST, it * 64).ok()));
    assert!((3..64).contains(&tail.len()), "{} entries were accepted", tail.len());
    // The commit of the tail makes room, so no overwrite may get ENOSPC for it.
    assert!(harness.accepts_overwrites());
    harness.checkpoint();
    let mut harness = harness.restart(|_| {});
    assert!(harness.get_tail(FIRST) == tail);
    harness.commit_entries(FIRST, tail.last().unwrap().index);
    assert!(harness.accepts_overwrites());
    append_write(&mut harness, FIRST, 0).unwrap();
    harness.checkpoint();
}

#[test]
fn each_replica_has_room_for_its_next_overwrite_after_another_program_fills_the_file_system() {
    let mut harness = create_logging_harness(2 * MIB);
    harness.get_disk_mut().set_capacity(400 * MIB);
    harness.run_for(Duration::from_secs(3));
    let replicas = Vec::from_iter((1..46).map(ReplicaId));
    for &replica in &replicas {
        harness.create_replica(replica).unwrap();
        harness.run_until(Harness::has_credit);
        harness.write(replica, 0..64, 0);
    }
    harness.checkpoint();
    harness.get_disk_mut().set_capacity(0);
    harness.run_for(Duration::from_secs(3));
    for &replica in &replicas {
        assert!(harness.accepts_overwrites());
        append_write(&mut harness, replica, 0).unwrap();
    }
    for seed in 0..2 {
        harness.write(FIRST, 0..1, seed);
        harness.checkpoint();
    }
    let harness = harness.restart(|_| {});
    assert!(replicas[1..].iter().all(|replica| harness.get_tail(*replica).len() == 1));
}
