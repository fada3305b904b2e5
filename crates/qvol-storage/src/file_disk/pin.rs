//! The subdirectory of the mapped files, and its immutable attribute.
//!
//! `mv` to another file system copies a file, and unlinks it up to hours later. Whatever the node has
//! written meanwhile is then lost, and no check can come early enough. In a *pinned* directory the
//! files stay writable, but nobody can unlink, rename or create one, so all are created beforehand.

use std::{fs::File, io, path::Path};

use rustix::fs::{
    AtFlags, IFlags, Mode, OFlags, StatxAttributes, StatxFlags, ioctl_getflags, ioctl_setflags,
    open, statat, statx,
};

use super::directory::{Directory, open_directory};
use crate::{DATA_FILE_COUNT, FileId, OpenError};

/// The name of that subdirectory of a data directory.
pub const MAPPED_DIRECTORY: &str = "mapped";

/// Returns the files of [`MAPPED_DIRECTORY`], in the order of their creation.
pub(super) fn list_mapped_files() -> impl Iterator<Item = FileId> {
    [FileId::Wal, FileId::Checkpoint(0), FileId::Checkpoint(1), FileId::Space]
        .into_iter()
        .chain((0..DATA_FILE_COUNT).map(FileId::Data))
}

pub(super) fn is_pinned(data_directory: &File) -> io::Result<bool> {
    let status = statx(data_directory, MAPPED_DIRECTORY, AtFlags::empty(), StatxFlags::empty())?;
    Ok(status.stx_attributes.contains(StatxAttributes::IMMUTABLE))
}

/// Pins the mapped files of `data_directory`, which takes `CAP_LINUX_IMMUTABLE`. Returns false, and
/// changes nothing, if a node has not created all of them yet.
///
/// It follows any link to `data_directory`, as the node does: only a disk's files can be pinned.
pub fn pin_files(data_directory: &Path) -> io::Result<bool> {
    let pin = || {
        let handle = open_directory(
            open(data_directory, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?,
            MAPPED_DIRECTORY,
        )?;
        for file in list_mapped_files() {
            statat(&handle, file.to_string(), AtFlags::SYMLINK_NOFOLLOW)?;
        }
        set_immutable(&handle, true)
    };
    Ok(super::ignore_missing(pin())?.is_some())
}

/// Undoes [`pin_files`]. Fails while a node has `data_directory` open.
pub fn unpin_files(data_directory: &Path) -> Result<(), OpenError> {
    let directory = Directory::lock(data_directory)?;
    let result = open_directory(&directory.handle, MAPPED_DIRECTORY)
        .and_then(|it| set_immutable(&it, false));
    super::ignore_missing(result).map(drop).map_err(|it| directory.build_error("unpinning it", it))
}

fn set_immutable(handle: &File, is_immutable: bool) -> io::Result<()> {
    let mut flags = ioctl_getflags(handle)?;
    if flags.contains(IFlags::IMMUTABLE) != is_immutable {
        flags.toggle(IFlags::IMMUTABLE);
        ioctl_setflags(handle, flags)?;
        handle.sync_all()?;
    }
    Ok(())
}
