//! File operations whose result survives a power loss.

use std::{
    fs::{self, DirBuilder, File, Permissions},
    io::{self, Write},
    os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt, fchown},
    path::Path,
};

/// Lets the service's user reach what root creates for it, whatever root's umask.
const PUBLIC_DIRECTORY_MODE: u32 = 0o755;

/// Creates `path` with `mode`, and its missing ancestors. Leaves an existing directory as it is.
pub fn create_directory(path: &Path, mode: u32) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let Some(parent) = path.parent().filter(|_| !path.is_dir()) else { return Ok(()) };
    create_directory(parent, PUBLIC_DIRECTORY_MODE)?;
    match DirBuilder::new().mode(mode).create(&path) {
        // Another process has just created it.
        Err(_) if path.is_dir() => {}
        result => {
            result?;
            // The parent's owner may have replaced it with a symbolic link.
            let flags = libc::O_DIRECTORY | libc::O_NOFOLLOW;
            let directory = File::options().read(true).custom_flags(flags).open(&path)?;
            directory.set_permissions(Permissions::from_mode(mode))?;
        }
    }
    // Syncing a directory does not persist its own name.
    qvol_flush::sync_all(&File::open(parent)?)
}

/// Replaces `path` atomically, keeps its owner, and creates its directory if need be.
pub fn write_atomically(path: &Path, content: impl AsRef<[u8]>, mode: u32) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let directory = path.parent().unwrap_or(&path);
    create_directory(directory, PUBLIC_DIRECTORY_MODE)?;
    let mut file = tempfile::NamedTempFile::new_in(directory)?;
    file.as_file().set_permissions(Permissions::from_mode(mode))?;
    if let Ok(old) = fs::symlink_metadata(&path) {
        // Only root may do this. The service's user must keep its access if root then crashes.
        _ = fchown(file.as_file(), Some(old.uid()), None);
    }
    file.write_all(content.as_ref())?;
    qvol_flush::sync_all(file.as_file())?;
    file.persist(&path)?;
    qvol_flush::sync_all(&File::open(directory)?)
}
