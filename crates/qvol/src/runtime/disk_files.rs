//! The small files of a disk, which is a data directory or a block device.

use std::{
    fs, io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::UNIX_EPOCH,
};

use anyhow::Context;
use qvol_core::WalIdentity;
use qvol_storage::{
    DeviceRecord, MAPPED_DIRECTORY, is_block_device, read_device_identity, read_device_record,
    write_device_record,
};

use crate::files;

/// A file of a directory, and the record that stands for it on a device.
#[derive(Clone, Copy)]
pub struct DiskFile {
    pub name: &'static str,
    pub record: DeviceRecord,
}

impl DiskFile {
    pub fn read(self, disk_path: &Path) -> io::Result<Vec<u8>> {
        match is_block_device(disk_path) {
            true => read_device_record(disk_path, self.record)?
                .ok_or_else(|| io::ErrorKind::NotFound.into()),
            false => fs::read(disk_path.join(self.name)),
        }
    }

    pub fn exists(self, disk_path: &Path) -> bool {
        match is_block_device(disk_path) {
            true => self.read(disk_path).is_ok(),
            false => disk_path.join(self.name).exists(),
        }
    }

    pub fn write(self, disk_path: &Path, text: &str) -> anyhow::Result<()> {
        match is_block_device(disk_path) {
            true => write_device_record(disk_path, self.record, text.as_bytes())
                .with_context(|| format!("cannot write {} to {}", self.name, disk_path.display())),
            false => files::write_atomically(&disk_path.join(self.name), text, files::PUBLIC_MODE),
        }
    }
}

pub fn is_formatted_device(path: &Path) -> bool {
    is_block_device(path)
        && matches!(read_device_record(path, DeviceRecord::Superblock), Ok(Some(_)))
}

pub fn find_wal_path(disk_path: &Path) -> PathBuf {
    match is_block_device(disk_path) {
        true => disk_path.into(),
        false => disk_path.join(MAPPED_DIRECTORY).join("wal"),
    }
}

pub fn read_wal_identity(wal_path: &Path) -> io::Result<WalIdentity> {
    if is_block_device(wal_path) {
        return read_device_identity(wal_path);
    }
    let wal = fs::metadata(wal_path)?;
    let birth_time = wal.created().ok().and_then(|at| at.duration_since(UNIX_EPOCH).ok());
    Ok(WalIdentity { inode: wal.ino(), birth_time })
}
