//! Data directories that earlier versions wrote must stay readable.

use std::{fs, os::unix::fs::MetadataExt, path::Path};

use qvol_core::{BlockContent, RecordKey, Storage};
use qvol_storage::{
    Disk, DiskError, Engine, EngineOptions, FORMAT_VERSION, FileDiskOptions, FileId, Request,
    SimulatedDisk,
};

use crate::{
    files::{MAY_FORMAT, create_directory, open_harness},
    filtered_disk::FilteredDisk,
    harness::{FIRST, Harness, TestDisk, build_entry, build_write, build_zero},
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

fn assert_sample(harness: &mut Harness<impl TestDisk>) {
    assert_eq!(harness.list_records(), [(RecordKey::Replica(FIRST), "promise".into())]);
    assert_eq!(harness.get_progress(FIRST).unwrap().get_complete_index(), 4);
    assert_eq!(harness.get_tail(FIRST), [build_entry(9, build_write(20..21, 9))]);
    harness.assert_data(FIRST, 0..1, 4);
    harness.assert_data(FIRST, 1..2, 1);
    harness.assert_data(FIRST, 2..10, 2);
    let discarded = harness.read(FIRST, 600..601).remove(0);
    assert_eq!((discarded.version, discarded.content), (3, BlockContent::Zero));
    assert_eq!(harness.damaged, []);
}

#[test]
fn sample_of_each_format_is_readable_and_keeps_its_wal_file() {
    for version in 1..=FORMAT_VERSION {
        let directory = create_directory();
        for (name, bytes) in read_sample(version) {
            fs::write(directory.path().join(name), bytes).unwrap();
        }
        let wal_file = fs::File::open(directory.path().join("wal")).unwrap();
        for _ in 0..2 {
            assert_sample(&mut open_harness(directory.path(), FileDiskOptions::default()));
        }
        assert_eq!(wal_file.metadata().unwrap().nlink(), 1);
        let text = fs::read_to_string(directory.path().join("format")).unwrap();
        assert_eq!(text, format!("qvol data directory, format version {FORMAT_VERSION}\n"));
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
            assert_sample(&mut harness);
            harness.write(FIRST, 30..31, 5);
            let mut harness = harness.restart(|_| {});
            harness.assert_data(FIRST, 30..31, 5);
        }
    }
}

#[test]
fn torn_last_batch_of_format_1_is_dropped_without_damage() {
    let mut disk = load_sample(1, 0);
    let wal = disk.read_file(FileId::Wal);
    let last_page = wal.chunks(4096).rposition(|page| page.iter().any(|byte| *byte != 0)).unwrap();
    disk.overwrite_bytes(FileId::Wal, last_page as u64 * 4096, &[0; 512]);
    let mut harness = Harness::open(disk, EngineOptions::for_simulation());
    harness.assert_data(FIRST, 0..2, 1);
    assert_eq!(harness.damaged, []);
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
    assert_sample(&mut Harness::open(disk, EngineOptions::for_simulation()));
}

#[test]
#[ignore = "run once for each new format version, and commit the result"]
fn write_sample_of_the_current_format() {
    let path = Path::new(SAMPLES).join(format!("format-{FORMAT_VERSION}"));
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
    fs::remove_file(path.join(FileId::Reserve.to_string())).unwrap();
}
