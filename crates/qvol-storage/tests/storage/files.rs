//! The engine on real files.

use std::{fs, iter, os::unix::fs::MetadataExt, path::Path, sync::mpsc, thread, time::Duration};

use qvol_core::{BlockContent, Storage, StorageError};
use qvol_storage::{
    Backend, Disk, EngineOptions, FileDisk, FileDiskOptions, FileId, MAPPED_DIRECTORY, OpenError,
    Request,
};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tempfile::TempDir;

use crate::harness::{FIRST, Harness, SECOND, build_write, build_zero};

pub const MAY_FORMAT: FileDiskOptions =
    FileDiskOptions { may_format: true, backend: Backend::Auto, capacity_limit: None };

/// Not in `/tmp`, which may be a tmpfs without direct I/O.
pub fn create_directory() -> TempDir {
    TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap()
}

/// A dropped disk keeps its lock until its last request has finished. A node waits for that too.
pub fn wait_for_disk(path: &Path, options: FileDiskOptions) -> FileDisk {
    // That request can be a sync, on a disk that other tests keep busy.
    open_disk_with_retries(path, options, 60)
}

/// Each attempt waits 2 s for the lock.
fn open_disk_with_retries(path: &Path, options: FileDiskOptions, attempt_count: usize) -> FileDisk {
    let mut attempts = iter::repeat_with(|| FileDisk::open(path, options)).take(attempt_count);
    let disk = attempts.find(|result| !matches!(result, Err(OpenError::Locked(_))));
    disk.expect("the directory stays locked").unwrap()
}

pub fn open_harness(path: &Path, options: FileDiskOptions) -> Harness<FileDisk> {
    let mut harness = Harness::open(wait_for_disk(path, options), EngineOptions::for_simulation());
    harness.create_replica(FIRST).unwrap();
    harness
}

fn get_file_bytes(directory: &Path, file: FileId) -> u64 {
    fs::metadata(directory.join(file.to_string())).map_or(0, |metadata| metadata.blocks() * 512)
}

fn check_life_cycle(backend: Backend) {
    let (directory, options) = (create_directory(), FileDiskOptions { backend, ..MAY_FORMAT });
    let mut harness = open_harness(directory.path(), options);
    let ranges: Vec<_> = (0..60).map(|index| index * 1000..index * 1000 + 1 + index).collect();
    for seed in 0..3 {
        ranges.iter().for_each(|blocks| harness.write(FIRST, blocks.clone(), seed));
        drop(harness);
        harness = open_harness(directory.path(), options);
        ranges.iter().for_each(|blocks| harness.assert_data(FIRST, blocks.clone(), seed));
    }
    let get_data_bytes =
        || get_file_bytes(&directory.path().join(MAPPED_DIRECTORY), FileId::Data(0));
    assert!(get_data_bytes() > 6 << 20);
    harness.apply(FIRST, build_zero(0..1 << 20)).unwrap();
    harness.checkpoint();
    assert_eq!(harness.get_allocated_bytes(FIRST), 0);
    assert_eq!(harness.read(FIRST, 0..64)[0].content, BlockContent::Zero);

    harness.delete_replica(FIRST);
    harness.checkpoint();
    assert_eq!(harness.check_space().referenced_block_count, 0);
    assert_eq!(harness.damaged, []);
}

#[test]
fn default_backend_writes_restarts_discards_and_deletes() {
    check_life_cycle(Backend::Auto);
}

#[test]
fn thread_backend_writes_restarts_discards_and_deletes() {
    check_life_cycle(Backend::Threads);
}

#[test]
fn idle_worker_of_a_dropped_disk_releases_the_lock() {
    for backend in [Backend::Auto, Backend::Threads] {
        let (directory, options) = (create_directory(), FileDiskOptions { backend, ..MAY_FORMAT });
        let mut disk = FileDisk::open(directory.path(), options).unwrap();
        disk.start(0, Request::MeasureSpace);
        disk.submit();
        while disk.pop_completion().is_none() {
            disk.poll(Duration::from_millis(10));
        }
        drop(disk);
        // Four attempts end before an idle worker, if it was never told to stop, would exit by itself.
        open_disk_with_retries(directory.path(), options, 4);
    }
}

#[test]
fn no_completion_or_wakeup_is_lost_whether_or_not_the_caller_is_late() {
    let directory = create_directory();
    let mut disk = FileDisk::open(directory.path(), MAY_FORMAT).unwrap();
    // More than the kernel posts in one call.
    const REQUEST_COUNT: usize = 100;
    for is_late in [true, false] {
        let duration = Duration::from_millis(5);
        (0..REQUEST_COUNT).for_each(|tag| disk.start(tag, Request::Sleep { duration }));
        disk.submit();
        if is_late {
            thread::sleep(duration * 4);
        }
        let mut completed_count = 0;
        loop {
            disk.poll(Duration::ZERO);
            completed_count += iter::from_fn(|| disk.pop_completion()).count();
            if completed_count == REQUEST_COUNT {
                break;
            }
            let timeout = Timespec { tv_sec: 30, tv_nsec: 0 };
            let result = poll(&mut [PollFd::new(&disk, PollFlags::IN)], Some(&timeout));
            assert_ne!(result, Ok(0), "no wake-up after {completed_count} completions");
        }
    }
}

#[test]
fn truncated_files_are_noticed_at_start() {
    let directory = create_directory();
    let mut harness = open_harness(directory.path(), MAY_FORMAT);
    harness.create_replica(SECOND).unwrap();
    harness.write(FIRST, 0..4, 1);
    harness.write(SECOND, 0..4, 1);
    harness.checkpoint();
    drop(harness);
    drop(wait_for_disk(directory.path(), MAY_FORMAT));
    let path = directory.path().join(MAPPED_DIRECTORY).join(FileId::Data(0).to_string());
    fs::File::options().write(true).open(path).unwrap().set_len(100).unwrap();
    let mut harness = open_harness(directory.path(), MAY_FORMAT);
    assert_eq!(harness.damaged, [FIRST, SECOND]);
    assert_eq!(harness.read(FIRST, 0..4)[0].content, BlockContent::Corrupt);
}

#[test]
fn capacity_limit_makes_the_disk_full() {
    let directory = create_directory();
    let options = FileDiskOptions { capacity_limit: Some(8 << 20), ..MAY_FORMAT };
    let mut harness = open_harness(directory.path(), options);
    assert!(!harness.get_space().is_full);
    let error =
        (0..64).find_map(|n| harness.apply(FIRST, build_write(n * 64..n * 64 + 64, 1)).err());
    assert_eq!((error, harness.get_space().is_full), (Some(StorageError::NoSpace), true));
}

#[test]
fn second_node_on_a_directory_is_refused() {
    let directory = create_directory();
    let first_disk = FileDisk::open(directory.path(), MAY_FORMAT).unwrap();
    assert!(matches!(FileDisk::open(directory.path(), MAY_FORMAT), Err(OpenError::Locked(_))));
    drop(first_disk);
    FileDisk::open(directory.path(), FileDiskOptions::default()).unwrap();
}

#[test]
fn only_an_existing_empty_directory_is_formatted_and_only_if_allowed() {
    let directory = create_directory();
    let path = directory.path();
    let result = FileDisk::open(&path.join("missing"), MAY_FORMAT);
    assert!(matches!(result, Err(OpenError::Directory { .. })));
    let result = FileDisk::open(path, FileDiskOptions::default());
    assert!(matches!(result, Err(OpenError::NotFormatted(_))));
    assert_eq!(fs::read_dir(path).unwrap().count(), 0);

    fs::write(path.join("notes.txt"), "").unwrap();
    assert!(matches!(FileDisk::open(path, MAY_FORMAT), Err(OpenError::NotEmpty { .. })));
    fs::write(path.join("format"), "qvol data directory, format version 99\n").unwrap();
    let result = FileDisk::open(path, MAY_FORMAT);
    assert!(matches!(result, Err(OpenError::UnsupportedFormat { version: 99, .. })));
}

#[test]
fn closing_does_not_wait_for_timers() {
    let (sender, receiver) = mpsc::channel();
    thread::spawn(move || {
        let directory = create_directory();
        let mut disk = wait_for_disk(directory.path(), MAY_FORMAT);
        // The last timer is not submitted.
        for tag in 0..3 {
            disk.submit();
            disk.start(tag, Request::Sleep { duration: Duration::from_secs(3600) });
        }
        drop(disk);
        sender.send(()).unwrap();
    });
    receiver.recv_timeout(Duration::from_secs(120)).unwrap();
}
