//! Locking, formatting and checking a data directory.

use std::{
    fs::{self, File, TryLockError},
    io::{self, Seek, SeekFrom, Write},
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::{Path, PathBuf},
    thread,
    time::{Duration, Instant},
};

use qvol_core::BLOCK_SIZE;
use rustix::{
    fs::{AtFlags, Dir, FallocateFlags, Mode, OFlags, fallocate, openat, unlinkat},
    process::{Resource, getrlimit},
};

use crate::{
    Buffer, DIRECTORY_VERSION, FileId, MAPPED_DIRECTORY_VERSION, MAX_FILE_BYTES, OpenError,
};

const FORMAT_FILE: &str = "format";
const FORMAT_PREFIX: &str = "qvol data directory, format version ";
const PROBE_FILE: &str = "probe";
/// The kernel keeps a killed node's lock until its last I/O has finished.
const LOCK_TIMEOUT: Duration = Duration::from_secs(2);

pub struct Directory {
    pub path: PathBuf,
    /// Holds the lock. After a rename or a lazy unmount, `path` may name another directory.
    pub handle: File,
}

impl Drop for Directory {
    fn drop(&mut self) {
        // A close would leave the lock to the ring's asynchronous teardown, and to any child before its exec.
        _ = self.handle.unlock();
    }
}

impl Directory {
    pub fn open(path: &Path, may_format: bool) -> Result<Self, OpenError> {
        let handle = File::options()
            .read(true)
            .custom_flags(OFlags::DIRECTORY.bits().cast_signed())
            .open(path)
            .map_err(|cause| OpenError::Directory {
                path: path.into(),
                action: "opening it",
                cause,
            })?;
        let directory = Self { path: path.into(), handle };
        directory.acquire_lock()?;
        directory.check_permissions()?;
        let is_formatted = directory.check_format(may_format)?;
        directory.check_file_system()?;
        if !is_formatted {
            directory
                .record_format(DIRECTORY_VERSION)
                .map_err(|cause| directory.build_error("formatting", cause))?;
        }
        // A killed process may have left unsynced directory entries.
        directory.handle.sync_all().map_err(|cause| directory.build_error("fsync", cause))?;
        Ok(directory)
    }

    pub fn build_error(&self, action: &'static str, cause: io::Error) -> OpenError {
        OpenError::Directory { path: self.path.clone(), action, cause }
    }

    /// Opens the file `name` for direct I/O.
    pub fn open_file(&self, name: &str, may_create: bool) -> io::Result<File> {
        let mut flags = OFlags::RDWR | OFlags::DIRECT | OFlags::CLOEXEC;
        flags.set(OFlags::CREATE, may_create);
        let mode = Mode::RUSR | Mode::WUSR;
        Ok(rustix::io::retry_on_intr(|| openat(&self.handle, name, flags, mode))?.into())
    }

    pub fn remove_file(&self, name: &str) -> io::Result<()> {
        Ok(unlinkat(&self.handle, name, AtFlags::empty())?)
    }

    pub fn list_names(&self) -> io::Result<Vec<String>> {
        let entries = Dir::read_from(&self.handle)?;
        (entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())))
            .filter(|name| !matches!(name.as_deref(), Ok("." | "..")))
            .collect()
    }

    fn acquire_lock(&self) -> Result<(), OpenError> {
        let deadline = Instant::now() + LOCK_TIMEOUT;
        loop {
            match self.handle.try_lock() {
                Ok(()) => return Ok(()),
                Err(TryLockError::Error(cause)) => return Err(self.build_error("locking", cause)),
                Err(TryLockError::WouldBlock) if Instant::now() >= deadline => {
                    return Err(OpenError::Locked(self.path.clone()));
                }
                Err(TryLockError::WouldBlock) => thread::sleep(Duration::from_millis(5)),
            }
        }
    }

    /// The engine would take a file that it may not open for a damaged one, and give up its replica.
    fn check_permissions(&self) -> Result<(), OpenError> {
        let names = self.list_names().map_err(|cause| self.build_error("listing it", cause))?;
        let is_required = |name: &&String| *name == FORMAT_FILE || name.parse::<FileId>().is_ok();
        for path in names.iter().filter(is_required).map(|name| self.path.join(name)) {
            let result = File::options().read(true).write(true).open(&path);
            if result.is_err_and(|error| error.kind() == io::ErrorKind::PermissionDenied) {
                return Err(OpenError::PermissionDenied(path));
            }
        }
        Ok(())
    }

    pub fn read_format(&self) -> Option<u32> {
        let text = fs::read_to_string(self.path.join(FORMAT_FILE)).ok()?;
        text.strip_prefix(FORMAT_PREFIX)?.trim().parse().ok()
    }

    /// Returns whether the directory is formatted, or an error if it must not be used.
    fn check_format(&self, may_format: bool) -> Result<bool, OpenError> {
        let path = self.path.clone();
        match self.read_format() {
            Some(1..=MAPPED_DIRECTORY_VERSION) => return Ok(true),
            Some(version) => return Err(OpenError::UnsupportedFormat { path, version }),
            None => {}
        }
        let names = self.list_names().map_err(|cause| self.build_error("listing it", cause))?;
        if names.iter().any(|name| matches!(name.parse(), Ok(FileId::Checkpoint(_)))) {
            // Only the format file is damaged. Checkpoints carry the version too.
            return Ok(true);
        }
        if !may_format {
            return Err(OpenError::NotFormatted(path));
        }
        let is_foreign =
            |name: &String| ![FORMAT_FILE, PROBE_FILE, "lost+found"].contains(&&**name);
        match names.into_iter().find(is_foreign) {
            Some(entry) => Err(OpenError::NotEmpty { path, entry }),
            None => Ok(false),
        }
    }

    /// Overwrites the format file's only sector in place. If a crash could leave the file empty, an
    /// earlier version would take it for damaged, and use the directory.
    pub fn record_format(&self, version: u32) -> io::Result<()> {
        let (path, text) = (self.path.join(FORMAT_FILE), format!("{FORMAT_PREFIX}{version}\n"));
        let mut file = File::options().write(true).create(true).truncate(false).open(&path)?;
        if !fs::read(&path).is_ok_and(|old_text| old_text == text.as_bytes()) {
            file.write_all(text.as_bytes())?;
            file.set_len(text.len() as u64)?;
        }
        file.sync_all()?;
        self.handle.sync_all()
    }

    fn check_file_system(&self) -> Result<(), OpenError> {
        const SEEKING: &str = "seeking";
        let run_probe = || {
            let file =
                self.open_file(PROBE_FILE, true).map_err(|cause| ("O_DIRECT open", cause))?;
            check_file_size_limit(&file).map_err(|cause| (SEEKING, cause))?;
            file.write_all_at(&Buffer::new(BLOCK_SIZE), 0).map_err(|cause| ("writing", cause))?;
            file.sync_data().map_err(|cause| ("fsync", cause))?;
            punch_hole(&file, 0, BLOCK_SIZE as u64).map_err(|cause| ("hole punching", cause))
        };
        let result = run_probe();
        _ = fs::remove_file(self.path.join(PROBE_FILE));
        match result {
            Err((SEEKING, _)) => Err(OpenError::FileSizeLimit(self.path.clone())),
            // A node on a full disk still has to start, serve reads and free space.
            Err((action, cause)) if !is_out_of_space(&cause) => {
                Err(self.build_error(action, cause))
            }
            _ => Ok(()),
        }
    }
}

/// A write is acknowledged before it reaches its file, which is too late to find that it cannot.
fn check_file_size_limit(mut file: &File) -> io::Result<()> {
    if getrlimit(Resource::Fsize).current.is_some_and(|limit| limit < MAX_FILE_BYTES) {
        return Err(io::ErrorKind::FileTooLarge.into());
    }
    // Linux refuses an offset beyond the largest size that the file can have.
    file.seek(SeekFrom::Start(MAX_FILE_BYTES)).map(drop)
}

fn is_out_of_space(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

pub fn punch_hole(file: &File, offset: u64, length: u64) -> io::Result<()> {
    let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
    Ok(rustix::io::retry_on_intr(|| fallocate(file, flags, offset, length))?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn dropped_directory_is_unlocked_although_its_descriptor_has_a_duplicate() {
        let temporary = tempfile::TempDir::new().unwrap();
        let handle = File::open(temporary.path()).unwrap();
        let _duplicate = handle.try_clone().unwrap();
        let directory = Directory { path: temporary.path().into(), handle };
        directory.acquire_lock().unwrap();
        let other = File::open(temporary.path()).unwrap();
        assert!(other.try_lock().is_err());
        drop(directory);
        other.try_lock().unwrap();
    }
}
