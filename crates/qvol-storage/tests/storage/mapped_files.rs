//! The subdirectory of the mapped files: their move into it, and their names.

use std::{
    fs,
    os::unix::fs::{MetadataExt, symlink},
    path::{Path, PathBuf},
    time::Duration,
};

use qvol_core::Storage;
use qvol_storage::{
    DATA_FILE_COUNT, DIRECTORY_VERSION, FileDisk, FileId, MAPPED_DIRECTORY, OpenError,
};
use tempfile::TempDir;

use crate::{
    files::{MAY_FORMAT, create_directory, open_harness, wait_for_disk},
    harness::FIRST,
};

const USED_FILES: [FileId; 5] =
    [FileId::Wal, FileId::Checkpoint(0), FileId::Checkpoint(1), FileId::Space, FileId::Data(0)];

fn get_path(directory: &Path, file: FileId) -> PathBuf {
    directory.join(MAPPED_DIRECTORY).join(file.to_string())
}

fn write_format(directory: &Path, version: u32) {
    let text = format!("qvol data directory, format version {version}\n");
    fs::write(directory.join("format"), text).unwrap();
}

/// Returns a closed directory with data in its files and in its WAL.
fn create_used_directory() -> TempDir {
    let directory = create_directory();
    let mut harness = open_harness(directory.path(), MAY_FORMAT);
    harness.write(FIRST, 0..64, 1);
    harness.checkpoint();
    harness.write(FIRST, 64..65, 1);
    drop(harness);
    drop(wait_for_disk(directory.path(), MAY_FORMAT));
    directory
}

#[test]
fn move_into_the_subdirectory_resumes_after_a_crash_at_each_step() {
    // The version, whether the subdirectory exists, and a bit for each file that is in it.
    let states = [(7, false, 0), (7, true, 0)].into_iter();
    let moves = [0, 0b1, 0b110, 0b11000, 0b11110, 0b11111];
    for (version, has_subdirectory, moved_bits) in
        states.chain(moves.map(|bits| (DIRECTORY_VERSION, true, bits)))
    {
        let directory = create_used_directory();
        let path = directory.path();
        let get_wal_inode = || fs::metadata(get_path(path, FileId::Wal)).unwrap().ino();
        let old_inode = get_wal_inode();
        (1..DATA_FILE_COUNT)
            .for_each(|it| fs::remove_file(get_path(path, FileId::Data(it))).unwrap());
        for (_, file) in (0..).zip(USED_FILES).filter(|(index, _)| moved_bits >> index & 1 == 0) {
            fs::rename(get_path(path, file), path.join(file.to_string())).unwrap();
        }
        if !has_subdirectory {
            fs::remove_dir(path.join(MAPPED_DIRECTORY)).unwrap();
        }
        write_format(path, version);

        let mut harness = open_harness(path, MAY_FORMAT);
        harness.write(FIRST, 65..66, 1);
        harness.checkpoint();
        [0..64, 64..66].into_iter().for_each(|blocks| harness.assert_data(FIRST, blocks, 1));
        assert_eq!((&harness.damaged[..], get_wal_inode()), (&[][..], old_inode));
        let count_entries = |path: &Path| fs::read_dir(path).unwrap().count();
        assert_eq!(count_entries(path), 2, "only `format` and the subdirectory remain");
        assert_eq!(count_entries(&path.join(MAPPED_DIRECTORY)), 4 + usize::from(DATA_FILE_COUNT));
    }
}

#[test]
fn older_copy_beside_the_subdirectory_is_refused_and_replaces_nothing() {
    let directory = create_used_directory();
    let path = directory.path();
    fs::write(path.join("wal"), "older").unwrap();
    write_format(path, 7);
    let result = FileDisk::open(path, MAY_FORMAT);
    assert!(matches!(result, Err(OpenError::DuplicateFile { file: FileId::Wal, .. })));
    fs::remove_file(path.join("wal")).unwrap();
    open_harness(path, MAY_FORMAT).assert_data(FIRST, 2..65, 1);
}

#[test]
fn no_checkpoint_passes_a_moved_file() {
    for file in USED_FILES {
        let directory = create_used_directory();
        let (path, other_path) = (get_path(directory.path(), file), directory.path().join("moved"));
        let mut harness = open_harness(directory.path(), MAY_FORMAT);
        harness.checkpoint();
        let monitor = harness.get_disk().create_monitor();
        assert_eq!(monitor.find_moved_file(), None);
        fs::rename(&path, &other_path).unwrap();
        assert_eq!(monitor.find_moved_file(), Some(file));
        fs::copy(&other_path, &path).unwrap();
        assert_eq!(monitor.find_moved_file(), Some(file));

        harness.write(FIRST, 0..1, 2);
        harness.run_until(|harness| harness.is_write_back_failing());
        harness.run_for(Duration::from_secs(5));
        assert!(harness.get_backlog_bytes() > 0, "with {file}");
        fs::rename(&other_path, &path).unwrap();
        harness.checkpoint();
        assert_eq!((monitor.find_moved_file(), &harness.damaged[..]), (None, &[][..]));
        harness.assert_data(FIRST, 0..1, 2);
    }
}

#[test]
fn symbolic_links_in_a_data_directory_are_refused_and_their_targets_are_unchanged() {
    for name in ["format", "probe", "ballast", "mapped", "mapped/wal", "mapped/data-1"] {
        let (directory, outside) = (create_used_directory(), create_directory());
        let (link, file) = (directory.path().join(name), outside.path().join("wal"));
        fs::write(&file, "content").unwrap();
        _ = fs::remove_file(&link).or_else(|_| fs::remove_dir_all(&link));
        symlink(if name == "mapped" { outside.path() } else { &file }, &link).unwrap();
        let error = FileDisk::open(directory.path(), MAY_FORMAT).err();
        assert!(matches!(&error, Some(OpenError::SymbolicLink(it)) if *it == link), "{error:?}");
        assert_eq!(fs::read_to_string(&file).unwrap(), "content");
        assert_eq!(fs::read_dir(outside.path()).unwrap().count(), 1);
    }
}
