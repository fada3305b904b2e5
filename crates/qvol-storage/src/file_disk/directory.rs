//! Locking, formatting and checking a data directory.

use std::{
    fs::{self, File, TryLockError},
    io::{self, Seek, SeekFrom, Write},
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::{Path, PathBuf},
    sync::atomic::{AtomicBool, Ordering},
    thread,
    time::{Duration, Instant},
};

use qvol_core::BLOCK_SIZE;
use rustix::{
    fs::{
        AtFlags, Dir, FallocateFlags, Mode, OFlags, Stat, fallocate, fstatfs, mkdirat, openat,
        renameat, statat, unlinkat,
    },
    io::{Errno, retry_on_intr},
    process::{Resource, getrlimit},
};

use super::{
    ignore_missing,
    pin::{MAPPED_DIRECTORY, list_mapped_files},
};
use crate::{Buffer, DIRECTORY_VERSION, FileId, MAX_FILE_BYTES, OpenError};

/// From this format version on, the mapped files are in [`MAPPED_DIRECTORY`].
const SUBDIRECTORY_VERSION: u32 = 8;
const FORMAT_FILE: &str = "format";
const FORMAT_PREFIX: &str = "qvol data directory, format version ";
const PROBE_FILE: &str = "probe";
/// The kernel keeps a killed node's lock until its last I/O has finished.
const LOCK_TIMEOUT: Duration = Duration::from_secs(2);

pub struct Directory {
    pub path: PathBuf,
    /// Holds the lock. After a rename or a lazy unmount, `path` may name another directory.
    pub handle: File,
    /// Whether the mapped files are in [`MAPPED_DIRECTORY`]. Earlier formats have them beside the others.
    uses_subdirectory: AtomicBool,
}

impl Drop for Directory {
    fn drop(&mut self) {
        // A close would leave the lock to the ring's asynchronous teardown, and to any child before its exec.
        _ = self.handle.unlock();
    }
}

impl Directory {
    pub fn lock(path: &Path) -> Result<Self, OpenError> {
        let handle = File::options()
            .read(true)
            .custom_flags(OFlags::DIRECTORY.bits().cast_signed())
            .open(path)
            .map_err(|cause| OpenError::Directory {
                path: path.into(),
                action: "opening it",
                cause,
            })?;
        let directory = Self { path: path.into(), handle, uses_subdirectory: false.into() };
        directory.acquire_lock()?;
        Ok(directory)
    }

    pub fn open(path: &Path, may_format: bool) -> Result<Self, OpenError> {
        let directory = Self::lock(path)?;
        directory.check_permissions()?;
        let is_formatted = directory.check_format(may_format)?;
        directory.check_file_system()?;
        if !is_formatted {
            directory
                .record_format(DIRECTORY_VERSION)
                .map_err(|cause| directory.build_error("formatting", cause))?;
        }
        directory.resume_move()?;
        // A killed process may have left unsynced directory entries.
        directory.handle.sync_all().map_err(|cause| directory.build_error("fsync", cause))?;
        Ok(directory)
    }

    pub fn build_error(&self, action: &'static str, cause: io::Error) -> OpenError {
        OpenError::Directory { path: self.path.clone(), action, cause }
    }

    fn is_in_subdirectory(&self, file: FileId) -> bool {
        file.is_mapped() && self.uses_subdirectory.load(Ordering::Acquire)
    }

    fn get_relative_path(&self, file: FileId) -> String {
        if self.is_in_subdirectory(file) { get_mapped_path(file) } else { file.to_string() }
    }

    /// Opens `file` for direct I/O. It never creates one in the subdirectory: the original may return.
    pub fn open_file(&self, file: FileId, may_create: bool) -> io::Result<File> {
        self.open_direct(
            &self.get_relative_path(file),
            may_create && !self.is_in_subdirectory(file),
        )
    }

    fn open_direct(&self, relative_path: &str, may_create: bool) -> io::Result<File> {
        let mut flags = OFlags::RDWR | OFlags::DIRECT | OFlags::CLOEXEC;
        flags.set(OFlags::CREATE, may_create);
        let mode = Mode::RUSR | Mode::WUSR;
        Ok(retry_on_intr(|| openat(&self.handle, relative_path, flags, mode))?.into())
    }

    pub fn read_status(&self, file: FileId) -> io::Result<Option<Stat>> {
        let result = statat(&self.handle, self.get_relative_path(file), AtFlags::empty());
        ignore_missing(result.map_err(Into::into))
    }

    pub fn remove_file(&self, file: FileId) -> io::Result<()> {
        Ok(unlinkat(&self.handle, self.get_relative_path(file), AtFlags::empty())?)
    }

    pub fn list_files(&self) -> io::Result<Vec<FileId>> {
        Ok([list_files(&self.handle)?, self.list_subdirectory()?].concat())
    }

    fn open_subdirectory(&self) -> io::Result<File> {
        let flags = OFlags::RDONLY | OFlags::DIRECTORY | OFlags::CLOEXEC;
        Ok(openat(&self.handle, MAPPED_DIRECTORY, flags, Mode::empty())?.into())
    }

    fn list_subdirectory(&self) -> io::Result<Vec<FileId>> {
        ignore_missing(self.open_subdirectory())?.map_or(Ok(Vec::new()), |it| list_files(&it))
    }

    /// Finishes [`Self::move_mapped_files`], if an earlier start has begun it.
    fn resume_move(&self) -> Result<(), OpenError> {
        let convert_error = |cause| self.build_error("listing it", cause);
        let moved_files = self.list_subdirectory().map_err(convert_error)?;
        let other_files = list_files(&self.handle).map_err(convert_error)?;
        if let Some(&file) = moved_files.iter().find(|file| other_files.contains(file)) {
            return Err(OpenError::DuplicateFile { path: self.path.clone(), file });
        }
        if moved_files.is_empty() && self.read_format() < Some(SUBDIRECTORY_VERSION) {
            return Ok(());
        }
        self.move_mapped_files().map_err(|cause| self.build_error("arranging its files", cause))
    }

    /// Moves the mapped files to the subdirectory, and then creates those that are missing. A rename is
    /// atomic and keeps the inode, so a crash loses nothing, and the WAL does not count as a copy.
    fn move_mapped_files(&self) -> io::Result<()> {
        let subdirectory = self.create_subdirectory()?;
        for file in list_files(&self.handle)?.into_iter().filter(|file| file.is_mapped()) {
            renameat(&self.handle, file.to_string(), &subdirectory, file.to_string())?;
        }
        let present_files = list_files(&subdirectory)?;
        // Otherwise a crash could keep a new, empty file, and undo the rename of its original.
        subdirectory.sync_all()?;
        self.handle.sync_all()?;
        for file in list_mapped_files().filter(|file| !present_files.contains(file)) {
            self.open_direct(&get_mapped_path(file), true)?;
        }
        subdirectory.sync_all()?;
        self.uses_subdirectory.store(true, Ordering::Release);
        Ok(())
    }

    fn create_subdirectory(&self) -> io::Result<File> {
        match mkdirat(&self.handle, MAPPED_DIRECTORY, Mode::RWXU) {
            Ok(()) | Err(Errno::EXIST) => self.open_subdirectory(),
            Err(error) => Err(error.into()),
        }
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
        let convert_error = |cause: io::Error| match cause.kind() {
            io::ErrorKind::PermissionDenied => {
                OpenError::PermissionDenied(self.path.join(MAPPED_DIRECTORY))
            }
            _ => self.build_error("listing it", cause),
        };
        let names = list_files(&self.handle).map_err(convert_error)?;
        let mapped_files = self.list_subdirectory().map_err(convert_error)?;
        let relative_paths = (names.iter().map(FileId::to_string))
            .chain(mapped_files.into_iter().map(get_mapped_path))
            .chain([FORMAT_FILE.into()]);
        for path in relative_paths.map(|relative_path| self.path.join(relative_path)) {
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
            Some(1..=DIRECTORY_VERSION) => return Ok(true),
            Some(version) => return Err(OpenError::UnsupportedFormat { path, version }),
            None => {}
        }
        let convert_error = |cause| self.build_error("listing it", cause);
        let files = self.list_files().map_err(convert_error)?;
        if files.iter().any(|file| matches!(file, FileId::Checkpoint(_))) {
            // Only the format file is damaged. Checkpoints carry the version too.
            return Ok(true);
        }
        if !may_format {
            return Err(OpenError::NotFormatted(path));
        }
        let is_foreign =
            |name: &String| ![FORMAT_FILE, PROBE_FILE, "lost+found"].contains(&&**name);
        match list_names(&self.handle).map_err(convert_error)?.into_iter().find(is_foreign) {
            Some(entry) => Err(OpenError::NotEmpty { path, entry }),
            None => Ok(false),
        }
    }

    /// The version comes first, because an earlier qvol would miss the moved files and start empty.
    pub fn record_format(&self, version: u32) -> io::Result<()> {
        if version < SUBDIRECTORY_VERSION || self.uses_subdirectory.load(Ordering::Acquire) {
            return self.write_format_file(version);
        }
        // If the file system has no room for it, the earlier qvol can still use the directory.
        self.create_subdirectory()?;
        self.write_format_file(version)?;
        self.move_mapped_files()
    }

    /// Overwrites the format file's only sector in place. If a crash could leave the file empty, an
    /// earlier version would take it for damaged, and use the directory.
    fn write_format_file(&self, version: u32) -> io::Result<()> {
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
                self.open_direct(PROBE_FILE, true).map_err(|cause| ("O_DIRECT open", cause))?;
            check_file_size_limit(&file).map_err(|cause| (SEEKING, cause))?;
            file.write_all_at(&Buffer::new(BLOCK_SIZE), 0).map_err(|cause| ("writing", cause))?;
            file.sync_data().map_err(|cause| ("fsync", cause))?;
            let is_buffered = is_buffered_by_ext4(&file).map_err(|cause| ("reading", cause))?;
            punch_hole(&file, 0, BLOCK_SIZE as u64).map_err(|cause| ("hole punching", cause))?;
            Ok(is_buffered)
        };
        let result = run_probe();
        _ = fs::remove_file(self.path.join(PROBE_FILE));
        match result {
            Ok(true) => Err(OpenError::BufferedIo(self.path.clone())),
            Err((SEEKING, _)) => Err(OpenError::FileSizeLimit(self.path.clone())),
            // A node on a full disk still has to start, serve reads and free space.
            Err((action, cause)) if !is_out_of_space(&cause) => {
                Err(self.build_error(action, cause))
            }
            _ => Ok(()),
        }
    }
}

fn get_mapped_path(file: FileId) -> String {
    format!("{MAPPED_DIRECTORY}/{file}")
}

fn list_names(directory: &File) -> io::Result<Vec<String>> {
    let entries = Dir::read_from(directory)?;
    (entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())))
        .filter(|name| !matches!(name.as_deref(), Ok("." | "..")))
        .collect()
}

fn list_files(directory: &File) -> io::Result<Vec<FileId>> {
    Ok(list_names(directory)?.iter().filter_map(|name| name.parse().ok()).collect())
}

/// With `data=journal`, ext4 accepts `O_DIRECT` but uses the page cache. Only then does it accept a
/// misaligned read of `file`, whose first block is written.
fn is_buffered_by_ext4(file: &File) -> io::Result<bool> {
    Ok(fstatfs(file)?.f_type == libc::EXT4_SUPER_MAGIC && file.read_at(&mut [0], 1).is_ok())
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
    Ok(retry_on_intr(|| fallocate(file, flags, offset, length))?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn dropped_directory_is_unlocked_although_its_descriptor_has_a_duplicate() {
        let temporary = tempfile::TempDir::new().unwrap();
        let directory = Directory::lock(temporary.path()).unwrap();
        let _duplicate = directory.handle.try_clone().unwrap();
        let other = File::open(temporary.path()).unwrap();
        assert!(other.try_lock().is_err());
        drop(directory);
        other.try_lock().unwrap();
    }
}
