//! Data directories that earlier versions wrote must stay readable.

use std::{fs, os::unix::fs::MetadataExt, path::Path};

use qvol_core::{BlockContent, Operation, RecordKey, Storage};
use qvol_storage::{
    DIRECTORY_VERSION, Disk, DiskError, Engine, EngineOptions, FORMAT_VERSION, FileDiskOptions,
    FileId, Layout, MAPPED_DIRECTORY_VERSION, MAPPED_FORMAT_VERSION, Request, SimulatedDisk,
};

use crate::{
    damage::edit_metadata,
    files::{MAY_FORMAT, create_directory, open_harness},
    filtered_disk::FilteredDisk,
    harness::{
        COLLIDING_SEED, FIRST, Harness, LAYOUT, TestDisk, build_data, build_entry, build_write,
        build_zero, convert_to_legacy,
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
        let is_mapped = [3, 5].contains(&version);
        let new_version = if is_mapped { MAPPED_DIRECTORY_VERSION } else { DIRECTORY_VERSION };
        let directory = create_directory();
        for (name, bytes) in read_sample(version) {
            fs::write(directory.path().join(name), bytes).unwrap();
        }
        let wal_file = fs::File::open(directory.path().join("wal")).unwrap();
        for _ in 0..2 {
            assert_sample(&mut open_harness(directory.path(), FileDiskOptions::default()), version);
        }
        assert_eq!(wal_file.metadata().unwrap().nlink(), 1);
        let text = fs::read_to_string(directory.path().join("format")).unwrap();
        assert_eq!(text, format!("qvol data directory, format version {new_version}\n"));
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
    let expected_position = Engine::open(FilteredDisk::new(&mut disk, count_request), options)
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
                _ = Engine::open(FilteredDisk::new(&mut disk, crash), options);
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
    disk.run_blocking(Request::Allocate { file: FileId::Reserve, length: 1 << 20 }).unwrap();
    disk.set_capacity(disk.get_used_bytes() + (64 << 10));
    assert_sample(&mut Harness::open(disk, EngineOptions::for_simulation()), 1);
}

#[test]
#[ignore = "run once for each new format version, and commit the result"]
fn write_sample_of_the_current_format() {
    write_sample(FORMAT_VERSION);
    LAYOUT.set(Layout::Mapped);
    write_sample(MAPPED_FORMAT_VERSION);
}

fn write_sample(version: u32) {
    let path = Path::new(SAMPLES).join(format!("format-{version}"));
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
    _ = fs::remove_file(path.join(FileId::Reserve.to_string()));
}

/// Archives sparse directories that lost power under a random load, each with a list of its blocks.
#[test]
#[ignore = "run once, and commit the result"]
fn write_aged_samples() {
    use std::{collections::BTreeSet, fmt::Write, process::Command};

    use qvol_core::{Query, QueryResult, ReplicaId};

    use crate::harness::SECOND;
    const DELETED: ReplicaId = ReplicaId(3);
    const YOUNG: ReplicaId = ReplicaId(4);
    let output = std::env::var("QVOL_SAMPLE_DIRECTORY").unwrap();
    for seed in 0..200 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let options = EngineOptions { layout: Layout::Sparse, ..EngineOptions::for_simulation() };
        LAYOUT.set(Layout::Sparse);
        let mut harness = Harness::open(SimulatedDisk::new(seed, <_>::default()), options);
        for replica in [FIRST, SECOND, DELETED] {
            harness.create_replica(replica).unwrap();
        }
        let change = |harness: &mut Harness, replica, blocks, is_data: bool| {
            let version = harness.get_progress(replica).unwrap().commit_index + 1;
            let operation = if is_data { build_write(blocks, version) } else { build_zero(blocks) };
            harness.run_until(Harness::has_credit);
            harness.apply(replica, operation).unwrap();
        };
        for start in (0..2560).step_by(64) {
            change(&mut harness, FIRST, start..start + 64, true);
        }
        change(&mut harness, DELETED, 0..64, true);
        change(&mut harness, SECOND, 16_000..70_000, false);
        let step_count = rng.u32(200..300);
        for step in 0..step_count {
            if step + 3 == step_count {
                harness.delete_replica(DELETED);
                harness.create_replica(YOUNG).unwrap();
                change(&mut harness, YOUNG, 0..40, true);
            }
            let (replica, start) = match rng.u8(..4) {
                0 => (SECOND, rng.u64(..6) * 16_300 + rng.u64(..200)),
                _ => (FIRST, rng.u64(..2500)),
            };
            let (length, is_data) = match rng.u8(..20) {
                0 => (rng.u64(1..40), false),
                1 if replica == SECOND => (rng.u64(256..600), false),
                2..6 => (rng.u64(8..=64), true),
                _ => (rng.u64(1..4), true),
            };
            change(&mut harness, replica, start..start + length, is_data);
        }
        for (index, blocks) in [(1000, 3000..3002), (1001, 3100..3140)] {
            harness.append_entry(FIRST, build_entry(index, build_write(blocks, index))).unwrap();
        }
        harness.sync();
        (0..rng.u32(..12)).for_each(|_| harness.run_step());
        let mut disk = harness.engine.into_disk();
        disk.lose_power();

        let directory = create_directory();
        for file in BTreeSet::from_iter(disk.list_files().unwrap()) {
            let (file, length) = file;
            let target = fs::File::create(directory.path().join(file.to_string())).unwrap();
            target.set_len(length).unwrap();
            for (_, offset) in disk.list_pages().into_iter().filter(|(other, _)| *other == file) {
                let buffer = qvol_storage::Buffer::new(4096);
                if let Ok(qvol_storage::Response::Data(page)) =
                    disk.run_blocking(Request::Read { file, offset, buffer })
                {
                    std::os::unix::fs::FileExt::write_all_at(&target, &page, offset).unwrap();
                }
            }
        }
        let (mut harness, mut text) = (Harness::open(disk, options), String::new());
        assert_eq!(harness.damaged, []);
        for replica in [FIRST, SECOND, YOUNG] {
            let mut start = 0;
            while start < 1 << 20 {
                let query = Query::Changes {
                    blocks: start..1 << 20,
                    excluded_versions: <_>::default(),
                    max_bytes: 1 << 20,
                    omits_data: false,
                };
                let Ok(QueryResult::Changes { runs, next_block }) =
                    harness.run_query(replica, query)
                else {
                    panic!()
                };
                for run in runs {
                    let is_data = run.content != BlockContent::Zero;
                    assert!(
                        !is_data
                            || run.content
                                == BlockContent::Data(build_data(run.get_blocks(), run.version))
                    );
                    writeln!(
                        text,
                        "{} {} {} {} {}",
                        replica.0,
                        run.first_block,
                        run.block_count,
                        run.version,
                        u8::from(is_data)
                    )
                    .unwrap();
                }
                start = next_block;
            }
        }
        fs::write(directory.path().join("blocks.txt"), text).unwrap();
        let status = Command::new("tar")
            .args(["--create", "--sparse", "--gzip", "--numeric-owner", "--file"])
            .arg(format!("{output}/aged-{seed}.tar.gz"))
            .arg(".")
            .current_dir(directory.path())
            .status();
        assert!(status.unwrap().success());
    }
}
