//! A sparse directory serves at once, and its import loses nothing whenever it is interrupted.

use std::{cell::Cell, collections::BTreeMap, ops::Range};

use fastrand::Rng;
use qvol_core::{
    BLOCK_BYTES, BlockContent, BlockRun, LogIndex, Query, QueryResult, ReplicaId, Storage,
    StorageError,
};
use qvol_storage::{DiskError, EngineOptions, FileId, MappedEngine, Request, Side};
use rangemap::RangeSet;

use crate::{
    filtered_disk::FilteredDisk,
    harness::{FIRST, Harness, SECOND, build_entry, build_write, build_zero},
    io_errors::fail_if,
    sparse_samples::{Driver, SAMPLE_COUNT, Sample, Versions, list_sparse_files, verify_runs},
};

const MIB: u64 = 1 << 20;

/// Random writes and discards to [`FIRST`], of which a crash keeps a prefix.
struct Guest {
    rng: Rng,
    changes: Vec<(Range<u64>, (LogIndex, bool))>,
}

impl Guest {
    fn new(seed: u64) -> Self {
        Self { rng: Rng::with_seed(seed), changes: Vec::new() }
    }

    /// Returns the index of the change, and the position that makes it durable.
    fn send_change(&mut self, harness: &mut Harness) -> Option<(LogIndex, u64)> {
        let index = harness.get_progress(FIRST).unwrap().commit_index + 1;
        let (start, is_data) = (self.rng.u64(..2600), self.rng.u8(..8) > 0);
        let blocks = start..start + self.rng.choice([1, 1, 2, 3, 40]).unwrap();
        let operation =
            if is_data { build_write(blocks.clone(), index) } else { build_zero(blocks.clone()) };
        // The sample's tail starts at index 1000.
        (index < 1000 && harness.has_credit()).then_some(())?;
        harness.append_entry(FIRST, build_entry(index, operation)).ok()?;
        harness.commit_entries(FIRST, index);
        self.changes.push((blocks, (index, is_data)));
        Some((index, harness.request_sync()))
    }

    /// Returns the blocks of `sample` after the changes that `harness` has committed.
    fn predict_versions(
        &self,
        sample: &Sample,
        harness: &Harness,
    ) -> BTreeMap<ReplicaId, Versions> {
        let commit_index = harness.get_progress(FIRST).unwrap().commit_index;
        let mut versions = sample.versions.clone();
        let changes = self.changes.iter().filter(|(_, (index, _))| *index <= commit_index);
        versions.get_mut(&FIRST).unwrap().extend(changes.cloned());
        versions
    }
}

/// Asserts that reads, block status and a partial resync agree with `expected`.
fn assert_queries(harness: &mut Harness, id: ReplicaId, expected: &Versions, rng: &mut Rng) {
    for _ in 0..20 {
        let start =
            rng.choice(expected.iter().collect::<Vec<_>>()).unwrap().0.start.saturating_sub(9);
        let blocks = start..start + rng.u64(1..=64);
        let actual = verify_runs(&harness.read(id, blocks.clone()));
        assert!(
            blocks.clone().all(|block| actual.get(&block) == expected.get(&block)),
            "{blocks:?}"
        );
        let result = harness.run_query(id, Query::Extents(start..start + 1000));
        let Ok(QueryResult::Extents(extents)) = result else { panic!("{result:?}") };
        let states =
            extents.iter().flat_map(|it| vec![it.is_zero; (it.length / BLOCK_BYTES) as usize]);
        for (block, is_zero) in (start..).zip(states) {
            assert_eq!(is_zero, expected.get(&block).is_none_or(|it| !it.1), "block {block}");
        }
    }
    let excluded_versions = RangeSet::from_iter(Some(1..rng.u64(2..400)));
    let newer = expected.iter().filter(|(_, (version, _))| !excluded_versions.contains(version));
    let newer = Versions::from_iter(newer.map(|(blocks, value)| (blocks.clone(), *value)));
    assert_eq!(verify_runs(&harness.scan_all(id, &excluded_versions)), newer);
}

#[test]
fn all_queries_see_each_version_before_during_and_after_the_import() {
    for index in 0..SAMPLE_COUNT {
        let (sample, mut guest) = (Sample::load(index), Guest::new(index));
        let (mut harness, mut driver) = (sample.open(), Driver::default());
        for step in 0.. {
            let is_importing = driver.advance(&mut harness);
            if step % 50 == 0 || !is_importing {
                let versions = guest.predict_versions(&sample, &harness);
                harness.assert_versions(&versions);
                for id in [FIRST, SECOND] {
                    assert_queries(&mut harness, id, &versions[&id], &mut guest.rng);
                }
            }
            if !is_importing {
                break;
            }
            if step % 3 == 0 {
                guest.send_change(&mut harness);
            }
            harness.run_step();
        }
        harness.checkpoint();
        assert_eq!(list_sparse_files(harness.get_disk()), []);
        let report = harness.check_space();
        assert!(report.is_clean(), "{report:?}");
        let mut harness = harness.restart(|_| {});
        harness.assert_versions(&guest.predict_versions(&sample, &harness));
        harness.commit_entries(FIRST, 1001);
        harness.assert_data(FIRST, 3000..3002, 1000);
        harness.assert_data(FIRST, 3100..3140, 1001);
    }
}

/// After each step of an import under load, checks what a crash would leave.
fn crash_at_each_step(index: u64) {
    let (sample, mut guest) = (Sample::load(index), Guest::new(index));
    let (mut harness, mut driver) = (sample.open(), Driver::default());
    let (mut unsynced, mut durable_index, mut step) = (Vec::new(), 0, 0);
    while driver.advance(&mut harness) || !list_sparse_files(harness.get_disk()).is_empty() {
        if step % 4 == 0 {
            unsynced.extend(guest.send_change(&mut harness));
        }
        harness.run_step();
        step += 1;
        let durable = unsynced.iter().rfind(|it| it.1 <= harness.get_durable_position());
        durable_index = durable.map_or(durable_index, |it| it.0);
        let mut disk = harness.get_disk().clone();
        if step % 3 == 0 {
            disk.kill_process()
        } else {
            disk.lose_power()
        }
        let mut restarted = Harness::open(disk, harness.options);
        assert!(restarted.check_space().is_safe(), "after step {step}");
        assert!(restarted.get_progress(FIRST).unwrap().commit_index >= durable_index);
        assert!(restarted.get_tail(FIRST).iter().all(|entry| entry.operation.is_well_formed()));
        let versions = guest.predict_versions(&sample, &restarted);
        restarted.assert_versions(&versions);
        if step % 16 == 0 {
            restarted.import_all();
            let mut restarted = restarted.restart(|_| {});
            restarted.assert_versions(&versions);
            assert_eq!(list_sparse_files(restarted.get_disk()), [], "after step {step}");
        }
    }
    assert!(step > 300, "the import took only {step} steps");
}

#[test]
fn import_of_the_first_sample_survives_a_crash_at_each_step() {
    crash_at_each_step(0);
}

#[test]
fn import_of_the_second_sample_survives_a_crash_at_each_step() {
    crash_at_each_step(1);
}

#[test]
fn first_start_survives_a_crash_at_each_request() {
    let sample = Sample::load(2);
    // Another size makes the start write a checkpoint, and recreate the WAL.
    for wal_bytes in [MIB, 2 * MIB] {
        let options = EngineOptions { wal_bytes, ..EngineOptions::for_simulation() };
        for request_count in 0.. {
            let (mut disk, remaining_count) = (sample.disk.clone(), Cell::new(request_count));
            let crash = |_: &Request| {
                let count = u32::checked_sub(remaining_count.get(), 1);
                count
                    .map(|it| remaining_count.set(it))
                    .ok_or(DiskError::Exhausted("crashed".into()))
            };
            _ = MappedEngine::open(FilteredDisk::new(&mut disk, crash), options);
            disk.lose_power();
            Harness::open(disk, options).assert_versions(&sample.versions);
            if remaining_count.get() > 0 {
                break;
            }
        }
    }
}

#[test]
fn import_needs_far_less_free_space_than_the_data_takes() {
    let mut sample = Sample::load(0);
    // That is what the mapped layout reserves with this WAL, and one chunk. The data takes 11 MiB.
    sample.disk.set_capacity(sample.disk.get_used_bytes() + 4 * MIB);
    let mut harness = sample.open();
    harness.import_all();
    harness.assert_versions(&sample.versions);
    assert_eq!(list_sparse_files(harness.get_disk()), []);
}

#[test]
fn discard_ahead_of_the_cursor_frees_its_space_and_survives_a_crash_at_each_step() {
    let count_blocks = |harness: &Harness, blocks: &Range<u64>| -> usize {
        let count_side = |side| {
            let bytes = harness.get_disk().read_file(FileId::Blocks(FIRST, side));
            let chunks = (0..).zip(bytes.chunks(BLOCK_BYTES as usize));
            chunks.filter(|it| blocks.contains(&it.0) && it.1.iter().any(|byte| *byte != 0)).count()
        };
        Side::BOTH.map(count_side).iter().sum()
    };
    for index in 0..SAMPLE_COUNT {
        let (sample, mut guest) = (Sample::load(index), Guest::new(index));
        let (mut harness, blocks, whole_pages) = (sample.open(), 200..1900, 256..1792);
        assert!(count_blocks(&harness, &whole_pages) > 0);
        let version = harness.get_progress(FIRST).unwrap().commit_index + 1;
        harness.append_entry(FIRST, build_entry(version, build_zero(blocks.clone()))).unwrap();
        harness.commit_entries(FIRST, version);
        guest.changes.push((blocks, (version, false)));
        harness.request_sync();
        for step in 0.. {
            if count_blocks(&harness, &whole_pages) == 0 {
                break;
            }
            assert!(step < 1000, "the discard has freed nothing");
            harness.run_step();
            let mut disk = harness.get_disk().clone();
            disk.lose_power();
            let mut restarted = Harness::open(disk, harness.options);
            let versions = guest.predict_versions(&sample, &restarted);
            restarted.assert_versions(&versions);
            if restarted.get_progress(FIRST).unwrap().commit_index == version {
                restarted.apply(SECOND, build_zero(1 << 20..(1 << 20) + 1)).unwrap();
                restarted.checkpoint();
                assert_eq!(count_blocks(&restarted, &whole_pages), 0, "after step {step}");
            }
        }
        assert_eq!(harness.get_import_progress(FIRST).unwrap().blocks.start, 0);
        harness.import_all();
        let versions = guest.predict_versions(&sample, &harness);
        harness.restart(|_| {}).assert_versions(&versions);
    }
}

#[test]
fn repair_with_an_older_discard_frees_no_newer_block() {
    let sample = Sample::load(0);
    let mut harness = sample.open();
    let before = harness.read(FIRST, 256..512);
    let run =
        BlockRun { first_block: 256, block_count: 256, version: 1, content: BlockContent::Zero };
    harness.repair_blocks(FIRST, vec![run]).unwrap();
    harness.checkpoint();
    let (before, after) = (verify_runs(&before), verify_runs(&harness.read(FIRST, 256..512)));
    let mut newer = before.iter().filter(|(_, (version, _))| *version > 1).peekable();
    assert!(newer.peek().is_some());
    assert!(newer.all(|(blocks, value)| after.get(&blocks.start) == Some(value)));
}

#[test]
fn table_is_freed_behind_the_cursor_except_for_the_page_that_a_start_reads() {
    const PAGE_COUNT: usize = 9;
    let count_pages = |harness: &Harness| {
        let table = harness.get_disk().read_file(FileId::Table(FIRST));
        let pages = table.chunks(BLOCK_BYTES as usize).take(PAGE_COUNT);
        pages.filter(|page| page.iter().any(|byte| *byte != 0)).count()
    };
    for index in 0..SAMPLE_COUNT {
        let sample = Sample::load(index);
        let (mut harness, mut driver) = (sample.open(), Driver::default());
        assert!(count_pages(&harness) > 1);
        let end_block = PAGE_COUNT as u64 * MIB / BLOCK_BYTES;
        while harness.get_import_progress(FIRST).unwrap().blocks.start < end_block {
            driver.advance(&mut harness);
            harness.run_step();
        }
        harness.checkpoint();
        assert!(count_pages(&harness) <= 1, "{} pages are left", count_pages(&harness));
        harness.restart(|_| {}).assert_versions(&sample.versions);
    }
}

#[test]
fn chunk_that_was_read_before_a_discard_and_a_repair_undoes_neither() {
    let mut sample = Sample::load(0);
    let (corrupt_block, file) = sample.find_sparse_block(0);
    let (discarded_block, _) = sample.find_sparse_block(corrupt_block + 1);
    let &(version, _) = sample.versions[&FIRST].get(&corrupt_block).unwrap();
    sample.disk.corrupt_byte(file, corrupt_block * BLOCK_BYTES);
    for has_checkpoint in [false, true] {
        let (mut harness, mut driver) = (sample.open(), Driver::default());
        while !matches!(&driver, Driver::Staging(chunk) if chunk.blocks.contains(&corrupt_block)) {
            driver.advance(&mut harness);
            harness.run_step();
        }
        assert!(matches!(&driver, Driver::Staging(it) if it.blocks.contains(&discarded_block)));
        let repair = build_entry(version, build_write(corrupt_block..corrupt_block + 1, version));
        let discard = build_entry(999, build_zero(discarded_block..discarded_block + 1));
        harness.repair_blocks(FIRST, vec![repair.into()]).unwrap();
        harness.repair_blocks(FIRST, vec![discard.into()]).unwrap();
        if has_checkpoint {
            harness.checkpoint();
        }
        while driver.advance(&mut harness) {
            harness.run_step();
        }
        harness.checkpoint();
        let mut versions = sample.versions.clone();
        let discarded_blocks = discarded_block..discarded_block + 1;
        versions.get_mut(&FIRST).unwrap().insert(discarded_blocks, (999, false));
        harness.restart(|_| {}).assert_versions(&versions);
    }
}

#[test]
fn disk_without_space_serves_and_frees_a_deleted_replica_without_a_checkpoint() {
    let mut sample = Sample::load(0);
    sample.disk.remove_file(FileId::Reserve);
    sample.disk.set_capacity(sample.disk.get_used_bytes());
    let mut harness = sample.open();
    harness.assert_versions(&sample.versions);
    assert!(
        !harness.accepts_overwrites()
            && harness.get_import_progress(SECOND).unwrap().max_chunk_bytes == 0
    );
    harness.delete_replica(FIRST);
    sample.versions.remove(&FIRST);
    harness.import_all();
    harness.restart(|_| {}).assert_versions(&sample.versions);
}

#[test]
fn overwrite_of_a_block_that_is_not_imported_needs_space() {
    let sample = Sample::load(0);
    let (mut harness, (block, _)) = (sample.open(), sample.find_sparse_block(0));
    harness.checkpoint();
    let used_bytes = harness.get_disk().get_used_bytes();
    harness.get_disk_mut().set_capacity(used_bytes);
    let fill = |start| harness.apply(SECOND, build_write(start..start + 1, 1)).err();
    assert_eq!((200_000..).find_map(fill), Some(StorageError::NoSpace));
    harness.read(FIRST, block..block + 1);
    assert_eq!(harness.apply(FIRST, build_write(block..block + 1, 2)), Err(StorageError::NoSpace));
}

#[test]
fn imported_blocks_are_contiguous_with_those_that_were_overwritten_before() {
    let sample = Sample::load(0);
    // A chunk then fits in one generation.
    let options = EngineOptions { wal_bytes: 16 * MIB, ..EngineOptions::for_simulation() };
    let mut harness = Harness::open(sample.disk.clone(), options);
    // They also fill the holes that discards have left.
    let blocks = (512..768).filter(|it| it % 5 == 0 || !sample.versions[&FIRST].get(it).unwrap().1);
    blocks.rev().for_each(|block| harness.write(FIRST, block..block + 1, 1));
    harness.checkpoint();
    harness.import_all();
    let offsets = Vec::from_iter((512..768).map(|block| harness.locate_data(FIRST, block).1));
    let gap_count = offsets.windows(2).filter(|pair| pair[0] + BLOCK_BYTES != pair[1]).count();
    assert!(gap_count <= 5, "1 MiB is stored with {gap_count} gaps");
}

#[test]
fn damaged_block_stays_corrupt_at_its_version() {
    let mut sample = Sample::load(0);
    let (block, file) = sample.find_sparse_block(300);
    let &(version, _) = sample.versions[&FIRST].get(&block).unwrap();
    sample.disk.corrupt_byte(file, block * BLOCK_BYTES);
    let mut harness = sample.open();
    for _ in 0..2 {
        let run = harness.read(FIRST, block..block + 1).remove(0);
        assert_eq!((run.version, run.content), (version, BlockContent::Corrupt));
        harness.import_all();
        harness = harness.restart(|_| {});
    }
    assert_eq!(harness.damaged, []);
}

#[test]
fn read_error_is_told_from_a_checksum_mismatch() {
    let mut sample = Sample::load(0);
    let (block, file) = sample.find_sparse_block(300);
    sample.disk.make_unreadable(file, block * BLOCK_BYTES);
    assert_eq!(sample.open().read(FIRST, block..block + 1)[0].content, BlockContent::Unreadable);
}

#[test]
fn older_version_that_arrives_late_does_not_hide_a_block_that_is_not_imported() {
    let sample = Sample::load(0);
    let (mut harness, (block, _)) = (sample.open(), sample.find_sparse_block(300));
    let late = build_entry(2, build_write(block..block + 1, 2));
    harness.repair_blocks(FIRST, vec![late.into()]).unwrap();
    for _ in 0..2 {
        harness.checkpoint();
        harness.assert_versions(&sample.versions);
        harness.import_all();
    }
}

#[test]
fn failed_punches_and_removals_hold_up_no_import_and_are_repeated() {
    let (mut sample, is_failing) = (Sample::load(0), Cell::new(true));
    let filter = |request: &Request| {
        let is_freeing = matches!(request, Request::Punch { .. } | Request::RemoveStep { .. });
        fail_if(is_freeing && is_failing.get())
    };
    let options = EngineOptions::for_simulation();
    let mut harness = Harness::open(FilteredDisk::new(&mut sample.disk, filter), options);
    harness.import_all();
    harness.assert_versions(&sample.versions);
    assert_ne!(list_sparse_files(harness.get_disk().get_inner_disk()), []);
    is_failing.set(false);
    harness.write(FIRST, 0..1, 1);
    harness.checkpoint();
    assert_eq!(list_sparse_files(harness.get_disk().get_inner_disk()), []);
}
