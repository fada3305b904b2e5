//! Locking, formatting and checking a data directory.
//!
//! No entry is opened through a symbolic link: the node's user can create one, and root formats.

use std::{
    fs::{self, File, TryLockError},
    io::{self, Read, Seek, SeekFrom, Write},
    os::{fd::AsFd, unix::fs::FileExt},
    path::{Path, PathBuf},
    sync::atomic::{AtomicBool, Ordering},
    thread,
    time::{Duration, Instant},
};

use qvol_core::BLOCK_SIZE;
use rustix::{
    fs::{
        AtFlags, Dir, FallocateFlags, IFlags, Mode, OFlags, Stat, fallocate, fstat, fstatfs,
        ioctl_getflags, major, minor, mkdirat, openat, renameat, statat, unlinkat,
    },
    io::{Errno, retry_on_intr},
    process::{Resource, getrlimit},
};

use super::{
    ignore_missing, open_trusted_path,
    pin::{MAPPED_DIRECTORY, list_mapped_files},
};
use crate::{Buffer, DIRECTORY_VERSION, FileId, MAX_FILE_BYTES, OpenError, SECTOR_SIZE};

/// From this format version on, the mapped files are in [`MAPPED_DIRECTORY`].
const SUBDIRECTORY_VERSION: u32 = 8;
const FORMAT_FILE: &str = "format";
const FORMAT_PREFIX: &str = "qvol data directory, format version ";
const PROBE_FILE: &str = "probe";
/// The kernel keeps a killed node's lock until its last I/O has finished.
pub const LOCK_TIMEOUT: Duration = Duration::from_secs(2);
pub const LOCK_RETRY_DELAY: Duration = Duration::from_millis(5);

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

pub fn is_write_through_device(device: u64) -> io::Result<bool> {
    let path = format!("/sys/dev/block/{}:{}", major(device), minor(device));
    // A partition uses its parent's queue.
    let mode = fs::read_to_string(format!("{path}/queue/write_cache"))
        .or_else(|_| fs::read_to_string(format!("{path}/../queue/write_cache")))?;
    Ok(mode.trim() == "write through")
}

fn read_format(directory: &File) -> Option<u32> {
    let file = open_entry(directory, FORMAT_FILE, OFlags::RDONLY).ok()?;
    let text = io::read_to_string(file).ok()?;
    text.strip_prefix(FORMAT_PREFIX)?.trim().parse().ok()
}

/// Fails if a later release has written the data directory `path`, which another process may hold.
pub fn check_format_version(path: &Path) -> Result<(), OpenError> {
    if super::is_block_device(path) {
        return super::device::check_device_version(path);
    }
    let handle = open_trusted_path(path).and_then(|it| open_directory(it, "."));
    match handle.ok().as_ref().and_then(read_format).filter(|it| *it > DIRECTORY_VERSION) {
        Some(version) => Err(OpenError::UnsupportedFormat { path: path.into(), version }),
        None => Ok(()),
    }
}

impl Directory {
    pub fn lock(path: &Path) -> Result<Self, OpenError> {
        let handle =
            open_trusted_path(path).and_then(|it| open_directory(it, ".")).map_err(|cause| {
                OpenError::Directory { path: path.into(), action: "opening it", cause }
            })?;
        let directory = Self { path: path.into(), handle, uses_subdirectory: false.into() };
        directory.acquire_lock()?;
        Ok(directory)
    }

    pub fn open(path: &Path, may_format: bool) -> Result<Self, OpenError> {
        let directory = Self::lock(path)?;
        directory.check_files()?;
        let is_formatted = directory.check_format(may_format)?;
        directory.check_file_system()?;
        if !is_formatted {
            directory
                .record_format(DIRECTORY_VERSION)
                .map_err(|cause| directory.build_error("formatting", cause))?;
        }
        directory.resume_move()?;
        // A killed process may have left unsynced directory entries.
        qvol_flush::sync_all(&directory.handle)
            .map_err(|cause| directory.build_error("fsync", cause))?;
        Ok(directory)
    }

    pub fn build_error(&self, action: &'static str, cause: io::Error) -> OpenError {
        OpenError::Directory { path: self.path.clone(), action, cause }
    }

    /// FUA is not enough: Linux uses it only for writes that change no metadata.
    pub fn is_write_through(&self) -> io::Result<bool> {
        if fstatfs(&self.handle)?.f_type == libc::TMPFS_MAGIC {
            return Ok(true);
        }
        is_write_through_device(fstat(&self.handle)?.st_dev)
    }

    fn is_in_subdirectory(&self, file: FileId) -> bool {
        file.is_mapped() && self.uses_subdirectory.load(Ordering::Acquire)
    }

    fn get_relative_path(&self, file: FileId) -> String {
        if self.is_in_subdirectory(file) {
            format!("{MAPPED_DIRECTORY}/{file}")
        } else {
            file.to_string()
        }
    }

    /// Opens `file` for direct I/O. It never creates one in the subdirectory: the original may return.
    pub fn open_file(&self, file: FileId, may_create: bool) -> io::Result<File> {
        match self.is_in_subdirectory(file) {
            true => open_direct(&self.open_subdirectory()?, &file.to_string(), false),
            false => open_direct(&self.handle, &file.to_string(), may_create),
        }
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
        open_directory(&self.handle, MAPPED_DIRECTORY)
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
        qvol_flush::sync_all(&subdirectory)?;
        qvol_flush::sync_all(&self.handle)?;
        for file in list_mapped_files().filter(|file| !present_files.contains(file)) {
            open_direct(&subdirectory, &file.to_string(), true)?;
        }
        qvol_flush::sync_all(&subdirectory)?;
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
                Err(TryLockError::WouldBlock) => thread::sleep(LOCK_RETRY_DELAY),
            }
        }
    }

    /// The engine would take a file that it may not open for a damaged one, and give up its replica.
    fn check_files(&self) -> Result<(), OpenError> {
        let subdirectory_path = self.path.join(MAPPED_DIRECTORY);
        let subdirectory = match ignore_missing(self.open_subdirectory()) {
            Err(cause) if cause.kind() == io::ErrorKind::PermissionDenied => {
                return Err(OpenError::PermissionDenied(subdirectory_path));
            }
            Err(_) if subdirectory_path.is_symlink() => {
                return Err(OpenError::SymbolicLink(subdirectory_path));
            }
            result => result.map_err(|cause| self.build_error("listing it", cause))?,
        };
        let directories = subdirectory.iter().map(|handle| (handle, &subdirectory_path));
        for (handle, path) in [(&self.handle, &self.path)].into_iter().chain(directories) {
            if is_buffered_by_ext4(handle) {
                return Err(OpenError::BufferedIo(path.clone()));
            }
            for name in list_names(handle).map_err(|it| self.build_error("listing it", it))? {
                let file = name.parse::<FileId>().ok();
                if file.is_some() || [FORMAT_FILE, PROBE_FILE].contains(&&*name) {
                    let is_mapped = file.is_some_and(FileId::is_mapped);
                    check_file(open_direct(handle, &name, false), path.join(name), is_mapped)?;
                }
            }
        }
        Ok(())
    }

    pub fn read_format(&self) -> Option<u32> {
        read_format(&self.handle)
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
        let (text, mut old_text) = (format!("{FORMAT_PREFIX}{version}\n"), Vec::new());
        let mut file = open_entry(&self.handle, FORMAT_FILE, OFlags::RDWR | OFlags::CREATE)?;
        if file.read_to_end(&mut old_text).is_err() || old_text != text.as_bytes() {
            file.rewind()?;
            file.write_all(text.as_bytes())?;
            file.set_len(text.len() as u64)?;
        }
        qvol_flush::sync_all(&file)?;
        qvol_flush::sync_all(&self.handle)
    }

    fn check_file_system(&self) -> Result<(), OpenError> {
        const SEEKING: &str = "seeking";
        let run_probe = || {
            let file = open_direct(&self.handle, PROBE_FILE, true)
                .map_err(|cause| ("O_DIRECT open", cause))?;
            check_file_size_limit(&file).map_err(|cause| (SEEKING, cause))?;
            let mut block = Buffer::new(BLOCK_SIZE);
            block.fill(1);
            file.write_all_at(&block, 0).map_err(|cause| ("writing", cause))?;
            qvol_flush::sync_data(&file).map_err(|cause| ("fsync", cause))?;
            let is_buffered = is_buffered_by_ext4(&file);
            punch_hole(&file, 0, BLOCK_SIZE as u64).map_err(|cause| ("hole punching", cause))?;
            Ok(is_buffered)
        };
        let result = run_probe();
        _ = unlinkat(&self.handle, PROBE_FILE, AtFlags::empty());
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

/// `result` is that of opening `path`. Any other error is left to the engine's rules for damage.
fn check_file(result: io::Result<File>, path: PathBuf, is_mapped: bool) -> Result<(), OpenError> {
    match result.map_err(|error| Errno::from_io_error(&error)) {
        Ok(file) if is_mapped && is_buffered_by_ext4(&file) => Err(OpenError::BufferedIo(path)),
        Err(Some(Errno::ACCESS | Errno::PERM)) => Err(OpenError::PermissionDenied(path)),
        Err(Some(Errno::LOOP)) => Err(OpenError::SymbolicLink(path)),
        _ => Ok(()),
    }
}

fn open_entry(directory: impl AsFd, name: &str, flags: OFlags) -> io::Result<File> {
    let (flags, mode) = (flags | OFlags::NOFOLLOW | OFlags::CLOEXEC, Mode::RUSR | Mode::WUSR);
    Ok(retry_on_intr(|| openat(&directory, name, flags, mode))?.into())
}

pub fn open_directory(parent: impl AsFd, name: &str) -> io::Result<File> {
    open_entry(parent, name, OFlags::RDONLY | OFlags::DIRECTORY)
}

/// Without `O_NOATIME`, a scrub of an idle disk writes the file system's journal, and one failed write
/// shuts that down until a remount. Only the file's owner or root may set the flag.
fn open_direct(directory: &File, name: &str, may_create: bool) -> io::Result<File> {
    let mut flags = OFlags::RDWR | OFlags::DIRECT;
    flags.set(OFlags::CREATE, may_create);
    match open_entry(directory, name, flags | OFlags::NOATIME) {
        Err(error) if Errno::from_io_error(&error) == Some(Errno::PERM) => {
            open_entry(directory, name, flags)
        }
        result => result,
    }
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

/// With data journaling or fscrypt, ext4 accepts `O_DIRECT` but uses the page cache. Only then does a
/// misaligned read return data; a direct one fails, or returns the zeroes of a hole. The attribute
/// covers an empty `file`, and a directory, whose new files inherit it.
fn is_buffered_by_ext4(file: &File) -> bool {
    let mut bytes = [0; SECTOR_SIZE];
    fstatfs(file).is_ok_and(|it| it.f_type == libc::EXT4_SUPER_MAGIC)
        && (ioctl_getflags(file).is_ok_and(|flags| flags.contains(IFlags::JOURNALING))
            || (file.read_at(&mut bytes, 1).is_ok() && bytes != [0; SECTOR_SIZE]))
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

    #[test]
    fn read_keeps_the_access_time() {
        let temporary = tempfile::TempDir::new().unwrap();
        let file = open_direct(&File::open(temporary.path()).unwrap(), PROBE_FILE, true).unwrap();
        let mut block = Buffer::new(BLOCK_SIZE);
        file.write_all_at(&block, 0).unwrap();
        file.set_times(fs::FileTimes::new().set_accessed(std::time::UNIX_EPOCH)).unwrap();
        file.read_exact_at(&mut block, 0).unwrap();
        assert_eq!(file.metadata().unwrap().accessed().unwrap(), std::time::UNIX_EPOCH);
    }
}
