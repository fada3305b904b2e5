//! Detects that the open WAL was deleted or moved out of the data directory. Writes to it still succeed.

use std::{
    fs::File,
    io,
    path::{Path, PathBuf},
};

use rustix::{
    fs::{AtFlags, statat},
    io::Errno,
};

pub(crate) struct WalWatch {
    /// Follows a rename of the directory or a lazy unmount, as the storage's descriptor does.
    directory: File,
    file_name: PathBuf,
    inode: u64,
    is_missing: bool,
}

impl WalWatch {
    /// The storage must have `wal_path` open, so that its inode number is not reused.
    pub fn open(wal_path: &Path) -> io::Result<Self> {
        let (parent, file_name) =
            wal_path.parent().zip(wal_path.file_name()).ok_or(io::ErrorKind::InvalidInput)?;
        let directory = File::open(parent)?;
        let inode = statat(&directory, file_name, AtFlags::empty())?.st_ino;
        Ok(Self { directory, file_name: file_name.into(), inode, is_missing: false })
    }

    /// Does no I/O while the WAL is present, because an open file pins its dentry.
    pub fn poll_missing(&mut self) -> bool {
        let is_missing = match statat(&self.directory, &self.file_name, AtFlags::empty()) {
            Ok(status) => status.st_ino != self.inode,
            Err(Errno::NOENT) => true,
            Err(_) => self.is_missing,
        };
        if !std::mem::replace(&mut self.is_missing, is_missing) && is_missing {
            tracing::error!(
                "the WAL was deleted or moved out of `data_directory`, so the replicas answer \
                 nothing; set `data_directory` to its new directory, and restart the node"
            );
        }
        is_missing
    }
}
