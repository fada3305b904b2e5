//! Opens a path for root without following a symbolic link that another user has created.
//!
//! The node's user can write its directories, and root runs `qvol format` and `qvol unpin` in them.

use std::{
    ffi::OsStr,
    io,
    os::{fd::OwnedFd, unix::ffi::OsStrExt},
    path::Path,
};

use rustix::{
    fs::{FileType, Mode, OFlags, fstat, open, openat, readlinkat},
    io::Errno,
    process::geteuid,
};

const PATH_FLAGS: OFlags = OFlags::PATH.union(OFlags::NOFOLLOW).union(OFlags::CLOEXEC);
/// Linux's `MAXSYMLINKS`.
const MAX_LINK_COUNT: u32 = 40;

/// Returns an `O_PATH` descriptor of `path`. For root, each symbolic link in it must belong to root.
/// The check is made on the open link, so a concurrent rename cannot defeat it.
pub fn open_trusted_path(path: &Path) -> io::Result<OwnedFd> {
    let root = open("/", PATH_FLAGS, Mode::empty())?;
    open_components(root, &std::path::absolute(path)?, &mut 0)
}

fn open_components(mut handle: OwnedFd, path: &Path, link_count: &mut u32) -> io::Result<OwnedFd> {
    for name in path {
        let entry = openat(&handle, name, PATH_FLAGS, Mode::empty())?;
        let status = fstat(&entry)?;
        if FileType::from_raw_mode(status.st_mode) != FileType::Symlink {
            handle = entry;
            continue;
        }
        if geteuid().is_root() && status.st_uid != 0 {
            return Err(io::Error::other(format!(
                "{name:?} is a symbolic link of user {}, and root follows only its own; remove it, \
                 or check its target and run `chown -h root` on it",
                status.st_uid
            )));
        }
        *link_count += 1;
        if *link_count > MAX_LINK_COUNT {
            return Err(Errno::LOOP.into());
        }
        let target = readlinkat(&entry, "", Vec::new())?;
        handle =
            open_components(handle, OsStr::from_bytes(target.as_bytes()).as_ref(), link_count)?;
    }
    Ok(handle)
}
