//! A start that fails for a reason outside the disk costs no replica.

use std::{fs, os::unix::fs::PermissionsExt};

use qvol_core::Storage;
use qvol_storage::*;
use rustix::thread::{CapabilitySet, capabilities, set_capabilities};

use crate::{
    files::{MAY_FORMAT, create_directory, open_harness},
    filtered_disk::FilteredDisk,
    harness::{FIRST, Harness, build_entry, build_write},
};

#[test]
fn lack_of_descriptors_or_memory_fails_the_start_and_damages_nothing() {
    let options = EngineOptions::for_simulation();
    let filters: [fn(FileId) -> bool; 3] = [
        |file| matches!(file, FileId::Checkpoint(_)),
        |file| file == FileId::Wal,
        |file| matches!(file, FileId::Data(_)),
    ];
    for is_affected in filters {
        let mut harness = Harness::create(options);
        harness.write(FIRST, 0..4, 1);
        harness.checkpoint();
        // Uncommitted, and large enough to bypass the WAL, so the start reads it from a data file.
        harness.append_entry(FIRST, build_entry(2, build_write(64..128, 2))).unwrap();
        harness.sync();
        let mut harness = harness.restart(|disk| {
            let filter = |request: &Request| match request {
                Request::Read { file, .. } if is_affected(*file) => {
                    Err(DiskError::Exhausted("too many open files".into()))
                }
                _ => Ok(()),
            };
            let result = MappedEngine::open(FilteredDisk::new(disk, filter), options);
            assert!(matches!(result, Err(OpenError::Disk(DiskError::Exhausted(_)))));
        });
        assert_eq!(harness.damaged, []);
        harness.assert_data(FIRST, 0..4, 1);
        assert_eq!(harness.get_tail(FIRST).len(), 1);
    }
}

#[test]
fn file_of_another_user_fails_the_start_and_damages_nothing() {
    let directory = create_directory();
    let mut harness = open_harness(directory.path(), MAY_FORMAT);
    harness.write(FIRST, 0..4, 1);
    harness.checkpoint();
    drop(harness);
    let open_without_privileges = || {
        let mut sets = capabilities(None).unwrap();
        sets.effective = CapabilitySet::empty();
        set_capabilities(None, sets).unwrap();
        FileDisk::open(directory.path(), MAY_FORMAT).err()
    };
    let subdirectory = directory.path().join(qvol_storage::MAPPED_DIRECTORY);
    for entry in [directory.path(), &subdirectory].into_iter().flat_map(fs::read_dir).flatten() {
        let path = entry.unwrap().path();
        let permissions = fs::metadata(&path).unwrap().permissions();
        let mode = if path.is_dir() { 0 } else { 0o400 };
        fs::set_permissions(&path, fs::Permissions::from_mode(mode)).unwrap();
        let error = std::thread::scope(|scope| scope.spawn(open_without_privileges).join());
        assert!(matches!(error, Ok(Some(OpenError::PermissionDenied(denied))) if denied == path));
        fs::set_permissions(&path, permissions).unwrap();
    }
    open_harness(directory.path(), MAY_FORMAT).assert_data(FIRST, 0..4, 1);
}

#[test]
fn missing_wal_is_replaced_on_a_disk_with_less_room_than_a_new_directory_needs() {
    let options = EngineOptions { wal_bytes: 4 << 20, ..EngineOptions::for_simulation() };
    for free_bytes in [2 << 20, 9 << 20] {
        let mut harness = Harness::create(options);
        harness.write(FIRST, 0..4, 1);
        harness.checkpoint();
        let mut disk = harness.engine.into_disk();
        disk.remove_file(FileId::Wal);
        disk.set_capacity(disk.get_used_bytes() + free_bytes);
        let mut harness = Harness::open(disk, options);
        assert!(harness.damaged.contains(&FIRST));
        harness.assert_data(FIRST, 0..4, 1);
        harness.delete_replica(FIRST);
        harness.sync();
        assert!(!harness.restart(|_| {}).list_replicas().contains(&FIRST));
    }
}
