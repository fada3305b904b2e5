//! Data directories that earlier versions wrote must stay readable.

use std::{fs, os::unix::fs::MetadataExt, path::Path};

use qvol_core::{BlockContent, BlockData, BlockRun, Operation, RecordKey, Storage};
use qvol_storage::{
    DIRECTORY_VERSION, Disk, DiskError, EngineOptions, FORMAT_VERSION, FileDiskOptions, FileId,
    MappedEngine, Request, SimulatedDisk,
};

use crate::{
    damage::edit_metadata,
    files::{MAY_FORMAT, create_directory, open_harness},
    filtered_disk::FilteredDisk,
    harness::{
        COLLIDING_SEED, FIRST, Harness, TestDisk, build_data, build_entry, build_write, build_zero,
        convert_to_legacy,
    },
};

const SAMPLES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/data");

/// Returns the name and content of each file.
fn read_sample(version: u32) -> Vec<(String, Vec<u8>)> {
    let entries = fs::read_dir(Path::new(SAMPLES).join(format!("format-{version}"))).unwrap();
    let read_file = |entry: fs::DirEntry| {
        (entry.file_name().into_string().unwrap(), fs::read(entry.path()).unwrap())
    };
    entries.map(Result::unwrap).map(read_file).collect()
}

fn load_sample(version: u32, seed: u64) -> SimulatedDisk {
    let mut disk = SimulatedDisk::new(seed, <_>::default());
    for (name, bytes) in read_sample(version) {
        name.parse().into_iter().for_each(|file| disk.overwrite_bytes(file, 0, &bytes));
    }
    disk
}

fn assert_sample(harness: &mut Harness<impl TestDisk>, version: u32) {
    assert_eq!(harness.list_records(), [(RecordKey::Replica(FIRST), "promise".into())]);
    assert_eq!(harness.get_progress(FIRST).unwrap().get_complete_index(), 4);
    let data = build_data(20..21, 9);
    let data = if version < FORMAT_VERSION { convert_to_legacy(data) } else { data };
    assert_eq!(
        harness.get_tail(FIRST),
        [build_entry(9, Operation::Write { first_block: 20, data })]
    );
    harness.assert_data(FIRST, 0..1, 4);
    harness.assert_data(FIRST, 1..2, 1);
    harness.assert_data(FIRST, 2..10, 2);
    let discarded = harness.read(FIRST, 600..601).remove(0);
    assert_eq!((discarded.version, discarded.content), (3, BlockContent::Zero));
    assert_eq!(harness.damaged, []);
}

#[test]
fn sample_of_each_format_is_readable_and_keeps_its_wal_file() {
    for version in 1..=5 {
        let directory = create_directory();
        for (name, bytes) in read_sample(version) {
            fs::write(directory.path().join(name), bytes).unwrap();
        }
        let wal_file = fs::File::open(directory.path().join("wal")).unwrap();
        for _ in 0..2 {
            assert_sample(&mut open_harness(directory.path(), FileDiskOptions::default()), version);
        }
        open_harness(directory.path(), FileDiskOptions::default()).import_all();
        assert_sample(&mut open_harness(directory.path(), FileDiskOptions::default()), version);
        let paths =
            FileId::list_replica_files(FIRST).map(|it| directory.path().join(it.to_string()));
        assert!(!paths.iter().any(|path| path.exists()));
        assert_eq!(wal_file.metadata().unwrap().nlink(), 1);
        let text = fs::read_to_string(directory.path().join("format")).unwrap();
        assert_eq!(text, format!("qvol data directory, format version {DIRECTORY_VERSION}\n"));
    }
}

#[test]
fn migration_survives_a_crash_at_each_request() {
    let options = EngineOptions::for_simulation();
    let (mut disk, mut total_count) = (load_sample(1, 0), 0);
    let count_request = |_: &Request| {
        total_count += 1;
        Ok(())
    };
    let expected_position =
        MappedEngine::open(FilteredDisk::new(&mut disk, count_request), options)
            .unwrap()
            .get_durable_position();
    for seed in 0..6 {
        for request_count in 0..total_count {
            let mut disk = load_sample(1, seed);
            // The second start may have to finish the migration, and crashes too.
            for mut remaining_count in [request_count, (request_count * seed) % total_count] {
                let crash = |_: &Request| {
                    remaining_count = remaining_count
                        .checked_sub(1)
                        .ok_or(DiskError::Exhausted("crashed".into()))?;
                    Ok(())
                };
                _ = MappedEngine::open(FilteredDisk::new(&mut disk, crash), options);
                if seed % 3 == 0 { disk.kill_process() } else { disk.lose_power() }
            }
            let mut harness = Harness::open(disk, options);
            assert_eq!(harness.get_durable_position(), expected_position);
            assert_sample(&mut harness, 1);
            harness.write(FIRST, 30..31, 5);
            let mut harness = harness.restart(|_| {});
            harness.assert_data(FIRST, 30..31, 5);
        }
    }
}

/// Returns the offset of the payload of the last batch of format 1, which follows its metadata.
fn find_last_payload(disk: &SimulatedDisk) -> u64 {
    let wal = disk.read_file(FileId::Wal);
    wal.chunks(4096).rposition(|page| page.iter().any(|byte| *byte != 0)).unwrap() as u64 * 4096
}

#[test]
fn last_batch_of_format_1_with_bad_data_causes_no_damage_and_serves_no_older_version() {
    let mut disk = load_sample(1, 0);
    disk.overwrite_bytes(FileId::Wal, find_last_payload(&disk), &[0; 512]);
    let mut harness = Harness::open(disk, EngineOptions::for_simulation());
    let run = harness.read(FIRST, 0..1).remove(0);
    assert_eq!((run.version, run.content), (4, BlockContent::Corrupt));
    harness.assert_data(FIRST, 1..2, 1);
    assert_eq!(harness.damaged, []);
}

#[test]
fn last_batch_of_format_1_is_dropped_if_unwritten_and_is_a_loss_if_its_metadata_is_damaged() {
    let offset = find_last_payload(&load_sample(1, 0)) - 4096;
    let [mut torn, mut damaged] = [0, 1].map(|seed| load_sample(1, seed));
    torn.overwrite_bytes(FileId::Wal, offset, &[0; 512]);
    let mut harness = Harness::open(torn, EngineOptions::for_simulation());
    harness.assert_data(FIRST, 0..2, 1);
    assert_eq!(harness.damaged, []);
    damaged.corrupt_byte(FileId::Wal, offset + 30);
    assert_eq!(Harness::open(damaged, EngineOptions::for_simulation()).damaged, [FIRST]);
}

/// Changes the block at `offset` of `file`, but not its CRC32C.
fn replace_with_colliding_block(disk: &mut SimulatedDisk, file: FileId, offset: u64) {
    let old_block = disk.read_file(file).into_iter().skip(offset as usize);
    let pairs = old_block.zip(build_data(0..1, COLLIDING_SEED).bytes);
    disk.overwrite_bytes(file, offset, &Vec::from_iter(pairs.map(|(left, right)| left ^ right)));
}

#[test]
fn entry_in_the_last_batch_of_format_1_is_unconfirmed_only_if_the_ring_has_colliding_data() {
    for has_collision in [false, true] {
        let mut disk = load_sample(1, 0);
        let offset = find_last_payload(&disk) - 4096;
        let mut frame = disk.read_file(FileId::Wal)[offset as usize..][..8192].to_vec();
        // The batch ends with the commit of its entry.
        edit_metadata(&mut frame, |metadata| *metadata.last_mut().unwrap() -= 1);
        disk.overwrite_bytes(FileId::Wal, offset, &frame);
        disk.overwrite_bytes(FileId::Wal, offset + 8192, &frame[4096..]);
        if has_collision {
            replace_with_colliding_block(&mut disk, FileId::Wal, offset + 4096);
        }
        let harness = Harness::open(disk, EngineOptions::for_simulation()).restart(|_| {});
        let entry = harness.get_tail(FIRST).remove(0);
        assert_eq!((entry.index, entry.operation.is_unconfirmed()), (4, has_collision));
    }
}

#[test]
fn zero_block_in_the_last_batch_of_format_1_needs_no_confirmation() {
    let mut disk = load_sample(1, 0);
    let offset = find_last_payload(&disk) - 4096;
    let mut frame = disk.read_file(FileId::Wal)[offset as usize..][..8192].to_vec();
    let [old_checksum, zero_checksum] = [&frame[4096..], &[0; 4096]]
        .map(|block| postcard::to_stdvec(&qvol_core::compute_checksum(block)).unwrap());
    frame[4096..].fill(0);
    edit_metadata(&mut frame, |metadata| {
        let index = metadata.windows(old_checksum.len()).position(|bytes| bytes == old_checksum);
        metadata[index.unwrap()..][..old_checksum.len()].copy_from_slice(&zero_checksum);
        // The batch ends with the commit of its entry.
        *metadata.last_mut().unwrap() -= 1;
    });
    disk.overwrite_bytes(FileId::Wal, offset, &frame);
    let entry = Harness::open(disk, EngineOptions::for_simulation()).get_tail(FIRST).remove(0);
    assert_eq!((entry.index, entry.operation.is_unconfirmed()), (4, false));
}

/// One disk cannot tell it from a whole block. `torn_upgrade.entry_that_other_voters_committed` reads it.
#[test]
fn committed_entry_in_a_torn_batch_of_format_1_stays_unconfirmed_if_its_block_collides() {
    let mut disk = load_sample(1, 0);
    let offset = find_last_payload(&disk);
    replace_with_colliding_block(&mut disk, FileId::Wal, offset);
    let mut harness = Harness::open(disk, EngineOptions::for_simulation()).restart(|_| {});
    assert!(harness.read(FIRST, 0..1)[0].is_unconfirmed(), "the torn block is served");
    harness.import_all();
    assert!(harness.read(FIRST, 0..1)[0].is_unconfirmed(), "the import has confirmed it");
    let renewed = build_data(1..2, 1);
    assert_eq!(harness.read(FIRST, 1..2)[0].content, BlockContent::Data(renewed));
}

#[test]
fn import_does_not_undo_the_repair_of_an_unconfirmed_block_that_it_has_read() {
    let mut harness = Harness::open(load_sample(2, 0), EngineOptions::for_simulation());
    let mut run = harness.read(FIRST, 1..2).remove(0);
    let repair = BlockRun { content: BlockContent::Data(build_data(1..2, 1)), ..run };
    run.content = BlockContent::Data(convert_to_legacy(BlockData::new(vec![0; 4096].into())));
    harness.repair_blocks(FIRST, vec![repair]).unwrap();
    harness.import_blocks(FIRST, 0..2, vec![run]).unwrap();
    harness.assert_data(FIRST, 1..2, 1);
}

#[test]
fn torn_checkpoint_of_a_released_format_is_not_used_although_its_blocks_collide() {
    for (version, copy) in (1..=3).flat_map(|version| [(version, 0), (version, 1)]) {
        let (mut disk, file) = (load_sample(version, 0), FileId::Checkpoint(copy));
        replace_with_colliding_block(&mut disk, file, 4096);
        // A stop during the write of the first copy leaves the torn one with the higher number.
        let (mut stopped_disk, mut frame) = (disk.clone(), disk.read_file(file));
        // The header starts with the checkpoint's number.
        edit_metadata(&mut frame, |metadata| metadata[24] += 1);
        stopped_disk.overwrite_bytes(file, 0, &frame);
        for disk in [disk.clone(), stopped_disk] {
            let harness = Harness::open(disk, EngineOptions::for_simulation());
            assert_sample(&mut harness.restart(|_| {}), version);
        }
        // Without the WAL's first batch, nothing shows which copy of the tail entry is torn.
        disk.overwrite_bytes(FileId::Wal, 0, &[0; 512]);
        let harness = Harness::open(disk, EngineOptions::for_simulation()).restart(|_| {});
        assert!(!harness.get_tail(FIRST)[0].operation.is_well_formed());
    }
}

#[test]
fn unreadable_sector_of_format_1_is_damage_only_where_the_last_batch_may_be() {
    let wal = load_sample(1, 0).read_file(FileId::Wal);
    let last_page = wal.chunks(4096).rposition(|page| page.iter().any(|byte| *byte != 0)).unwrap();
    for (offset, expected) in [(900 << 10, &[][..]), (last_page as u64 * 4096, &[FIRST])] {
        let mut disk = load_sample(1, 0);
        disk.make_unreadable(FileId::Wal, offset);
        assert_eq!(Harness::open(disk, EngineOptions::for_simulation()).damaged, expected);
    }
}

#[test]
fn migration_on_a_full_disk_uses_the_reserve_file() {
    let mut disk = load_sample(1, 0);
    // A copy that keeps holes allocates none of the WAL's unused space.
    let (file, length) = (FileId::Wal, 1 << 19);
    disk.run_blocking(Request::Punch { file, ranges: Vec::from_iter(Some(length..2 * length)) })
        .unwrap();
    disk.run_blocking(Request::Sync { file }).unwrap();
    // The data file grows by 1 MiB at once, which is little only beside a WAL of real size.
    disk.run_blocking(Request::Preallocate {
        file: FileId::Reserve,
        bytes: 0..3 << 20,
        keeps_length: false,
    })
    .unwrap();
    disk.set_capacity(disk.get_used_bytes() + (64 << 10));
    assert_sample(&mut Harness::open(disk, EngineOptions::for_simulation()), 1);
}

#[test]
#[ignore = "run once for each new format version, and commit the result"]
fn write_sample_of_the_current_format() {
    let path = Path::new(SAMPLES).join(format!("format-{DIRECTORY_VERSION}"));
    fs::create_dir(&path).unwrap();
    let mut harness = open_harness(&path, MAY_FORMAT);
    harness.put_record(RecordKey::Replica(FIRST), "promise".into());
    harness.append_entry(FIRST, build_entry(9, build_write(20..21, 9))).unwrap();
    harness.write(FIRST, 0..4, 1);
    harness.checkpoint();
    harness.write(FIRST, 2..10, 2);
    harness.apply(FIRST, build_zero(500..2000)).unwrap();
    harness.checkpoint();
    harness.write(FIRST, 0..1, 4);
    assert!(harness.get_backlog_bytes() > 0, "the last write must be only in the WAL");
}
