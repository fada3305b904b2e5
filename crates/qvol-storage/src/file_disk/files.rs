//! The open files of a data directory.

use std::{
    collections::{HashMap, HashSet},
    fs::File,
    io::{self, ErrorKind},
    ops::Range,
    os::unix::fs::MetadataExt,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering},
    },
};

use qvol_core::BLOCK_BYTES;
use rustix::{
    fs::{Stat, StatVfs, fstatvfs},
    process::{Resource, getrlimit},
};

use super::{
    convert_error, convert_sync_error,
    directory::Directory,
    ignore_missing, lock,
    medium::Medium,
    open_file::OpenFile,
    pin,
    removal::{free_next_data, punch_durably},
};
use crate::{
    DATA_FILE_BLOCKS, DATA_FILE_COUNT, DiskError, DiskResult, FileId, OpenError, Request, Response,
};

/// The unit of `st_blocks`.
const STAT_BLOCK_BYTES: u64 = 512;
/// With fewer free inodes a file system counts as full. Writes on their way may need the rest.
const MIN_FREE_INODE_COUNT: u64 = 16;

struct FileEntry {
    open_file: Arc<OpenFile>,
    /// The value of [`Files::use_count`] at its last use.
    last_use: u64,
    inode: u64,
}

/// Files stay open until they are removed, or until `max_open_count` others were used later. Direct
/// writes report their own errors, so closing a file loses none.
pub struct Files {
    directory: Directory,
    capacity_limit: Option<u64>,
    /// The event loop takes this lock too, so it is never held during a system call.
    open_files: Mutex<HashMap<FileId, FileEntry>>,
    max_open_count: usize,
    use_count: AtomicU64,
    /// Those that the start has found, and that the engine has not removed. They cannot be pinned.
    sparse_files: Mutex<HashSet<FileId>>,
    /// One of them that a read did not find.
    moved_sparse_file: Mutex<Option<FileId>>,
}

impl Files {
    pub fn new(directory: Directory, capacity_limit: Option<u64>) -> Self {
        // The rest is left to connections.
        let max_open_count =
            getrlimit(Resource::Nofile).current.map_or(usize::MAX, |it| it as usize / 4);
        let (open_files, use_count, sparse_files, moved_sparse_file) = Default::default();
        Self {
            directory,
            capacity_limit,
            open_files,
            max_open_count,
            use_count,
            sparse_files,
            moved_sparse_file,
        }
    }

    fn is_expected(&self, file: FileId) -> bool {
        lock(&self.sparse_files).contains(&file)
    }

    fn record_use(&self, entry: &mut FileEntry) -> Arc<OpenFile> {
        entry.last_use = self.use_count.fetch_add(1, Ordering::Relaxed);
        entry.open_file.clone()
    }

    /// Returns the least recently used idle file of a replica, if too many files are open.
    fn take_surplus_file(&self) -> Option<FileEntry> {
        let mut open_files =
            Some(lock(&self.open_files)).filter(|it| it.len() > self.max_open_count)?;
        let (&file, _) = (open_files.iter())
            .filter(|(file, it)| {
                file.get_replica().is_some() && Arc::strong_count(&it.open_file) == 1
            })
            .min_by_key(|(_, entry)| entry.last_use)?;
        open_files.remove(&file)
    }

    fn list_statuses(&self) -> io::Result<Vec<(FileId, Stat)>> {
        let mut files = Vec::new();
        for file in self.directory.list_files()? {
            files.extend(self.directory.read_status(file)?.map(|status| (file, status)));
        }
        Ok(files)
    }

    fn open(&self, file: FileId, may_create: bool) -> io::Result<Arc<OpenFile>> {
        if let Some(open_file) = self.get_open_file(file) {
            return Ok(open_file);
        }
        let handle = self.directory.open_file(file, may_create)?;
        let metadata = handle.metadata()?;
        if metadata.len() == 0 {
            // This or a concurrent call created the file. No write may precede its durable name.
            self.directory.handle.sync_all().map_err(convert_sync_error)?;
        }
        // It outlives the lock, because closing it is a system call.
        let new_file = Arc::new(OpenFile::new(handle, 0, metadata.len()));
        let entry = FileEntry { open_file: new_file.clone(), last_use: 0, inode: metadata.ino() };
        let open_file = self.record_use(lock(&self.open_files).entry(file).or_insert(entry));
        while self.take_surplus_file().is_some() {}
        Ok(open_file)
    }

    fn run_if_present(
        &self,
        file: FileId,
        operation: impl FnOnce(&OpenFile) -> io::Result<()>,
    ) -> io::Result<()> {
        ignore_missing(self.open(file, false))?.map_or(Ok(()), |open| operation(&open))
    }
}

impl Medium for Files {
    fn get_lock_handle(&self) -> &File {
        &self.directory.handle
    }

    fn get_open_file(&self, file: FileId) -> Option<Arc<OpenFile>> {
        lock(&self.open_files).get_mut(&file).map(|entry| self.record_use(entry))
    }

    fn build_error(&self, action: &'static str, cause: io::Error) -> OpenError {
        self.directory.build_error(action, cause)
    }

    fn is_write_through(&self) -> io::Result<bool> {
        self.directory.is_write_through()
    }

    fn is_pinned(&self) -> bool {
        pin::is_pinned(&self.directory.handle).unwrap_or(false)
    }

    /// Returns an open mapped file whose name no longer leads to it, or a sparse file that a read has
    /// missed. That takes no I/O while there is none, because an open file keeps its dentry in memory.
    fn find_moved_file(&self) -> Option<FileId> {
        let sparse_file = *lock(&self.moved_sparse_file);
        if let Some(file) = sparse_file
            && self.is_expected(file)
            && self.directory.read_status(file).is_ok_and(|status| status.is_none())
        {
            return Some(file);
        }
        let inodes: Vec<_> = (lock(&self.open_files).iter())
            .filter_map(|(file, entry)| file.is_mapped().then_some((*file, entry.inode)))
            .collect();
        let is_moved = |&(file, inode): &(FileId, u64)| {
            let status = self.directory.read_status(file);
            status.is_ok_and(|status| status.is_none_or(|status| status.st_ino != inode))
        };
        inodes.into_iter().find(is_moved).map(|(file, _)| file)
    }

    fn read_format(&self) -> Option<u32> {
        self.directory.read_format()
    }

    fn record_format(&self, version: u32) -> io::Result<()> {
        self.directory.record_format(version)
    }

    fn list_files(&self) -> Result<Vec<(FileId, u64)>, DiskError> {
        let files = self.list_statuses().map_err(|error| convert_error("the directory", error))?;
        let lengths = files.into_iter().map(|(file, status)| (file, status.st_size as u64));
        let lengths = Vec::from_iter(lengths.filter(|(file, size)| *size > 0 || !file.is_mapped()));
        // A file that is open stays readable if it is moved, and its move is noticed.
        for (file, _) in lengths.iter().filter(|(file, _)| file.is_mapped()) {
            self.open(*file, false).map_err(|error| convert_error(file, error))?;
        }
        // From now on, a sparse file counts as moved if it is missing, and not as damaged.
        let files = lengths.iter().map(|(file, _)| *file);
        *lock(&self.sparse_files) = files.filter(|file| file.get_replica().is_some()).collect();
        Ok(lengths)
    }

    fn read(&self, file: FileId, offset: u64, buffer: &mut [u8]) -> Result<(), DiskError> {
        let result = self.open(file, false).and_then(|open| open.read(offset, buffer));
        result.map_err(|error| match error.kind() {
            // The import would store its blocks as corrupt, although the file may return.
            ErrorKind::NotFound if self.is_expected(file) => {
                *lock(&self.moved_sparse_file) = Some(file);
                DiskError::Exhausted(format!("{file} was deleted or moved"))
            }
            ErrorKind::NotFound | ErrorKind::UnexpectedEof => DiskError::Missing(file),
            _ => convert_error(file, error),
        })
    }

    fn open_for_write(&self, file: FileId, end: u64) -> io::Result<Arc<OpenFile>> {
        let open_file = self.open(file, true)?;
        if end > open_file.get_length() {
            open_file.grow(end)?;
        }
        Ok(open_file)
    }

    fn sync(&self, file: FileId) -> io::Result<()> {
        self.run_if_present(file, |open| open.handle.sync_data().map_err(convert_sync_error))
    }

    fn punch(&self, file: FileId, ranges: &[Range<u64>]) -> io::Result<()> {
        self.run_if_present(file, |open| punch_durably(&open.handle, ranges))
    }

    fn preallocate(&self, file: FileId, bytes: Range<u64>, keeps_length: bool) -> io::Result<()> {
        self.open(file, true)?.preallocate(bytes, keeps_length)
    }

    fn truncate(&self, file: FileId, length: u64) -> io::Result<()> {
        self.open(file, false)?.truncate(length)
    }

    fn remove(&self, file: FileId) -> io::Result<()> {
        lock(&self.sparse_files).remove(&file);
        let open_file = lock(&self.open_files).remove(&file);
        let result = self.directory.remove_file(file);
        // A concurrent request may have opened the file again before the unlink.
        let reopened_file = lock(&self.open_files).remove(&file);
        ignore_missing(result)?;
        // Free the blocks here: the last reference to the file may be dropped by the event loop.
        open_file.or(reopened_file).map_or(Ok(()), |entry| entry.open_file.handle.set_len(0))
    }

    fn remove_step(&self, file: FileId, offset: u64, length: u64) -> io::Result<Option<u64>> {
        match self.open(file, false).map(|open| free_next_data(&open.handle, offset, length)) {
            Ok(Ok(Some(end))) => Ok(Some(end)),
            // The unlink frees the rest, but the engine must learn of a failed flush.
            Ok(Err(error)) if error.kind() != ErrorKind::StorageFull => {
                _ = self.remove(file);
                Err(error)
            }
            _ => self.remove(file).map(|()| None),
        }
    }

    fn measure_file(&self, file: FileId) -> io::Result<u64> {
        let status = self.directory.read_status(file)?;
        Ok(status.map_or(0, |status| status.st_blocks as u64 * STAT_BLOCK_BYTES))
    }

    /// Does not keep a file open only because it was read or synced. A start examines the files of
    /// all replicas, which can outnumber the descriptors.
    fn execute_at_start(&self, request: Request) -> DiskResult {
        let closed_file = match request {
            Request::Read { file, .. } | Request::Sync { file }
                if self.get_open_file(file).is_none() =>
            {
                file.get_replica().map(|_| file)
            }
            _ => None,
        };
        let result = self.execute(request);
        let open_file = closed_file.and_then(|file| lock(&self.open_files).remove(&file));
        drop(open_file);
        result
    }

    fn measure_space(&self) -> io::Result<Response> {
        let statistics = fstatvfs(&self.directory.handle)?;
        let mut capacity_bytes = statistics.f_blocks * statistics.f_frsize;
        let mut free_bytes = compute_free_bytes(&statistics);
        let max_bytes = u64::from(DATA_FILE_COUNT) * DATA_FILE_BLOCKS * BLOCK_BYTES;
        let limit = self.capacity_limit.unwrap_or(u64::MAX).min(max_bytes);
        if limit < capacity_bytes {
            let files = self.list_statuses()?;
            let block_count: u64 = files.iter().map(|(_, status)| status.st_blocks as u64).sum();
            capacity_bytes = limit;
            free_bytes = free_bytes.min(limit.saturating_sub(block_count * STAT_BLOCK_BYTES));
        }
        Ok(Response::Space { capacity_bytes, free_bytes })
    }
}

/// On some kernels the free block count of a full XFS underflows.
fn compute_free_bytes(statistics: &StatVfs) -> u64 {
    let is_underflow = statistics.f_bavail > statistics.f_blocks;
    // A file system without a limit on inodes reports a total of zero.
    let lacks_inodes = statistics.f_files > 0 && statistics.f_favail < MIN_FREE_INODE_COUNT;
    if is_underflow || lacks_inodes { 0 } else { statistics.f_bavail * statistics.f_frsize }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn failed_removal_step_removes_the_file_and_reports_the_failure() {
        let temporary = tempfile::TempDir::new().unwrap();
        let files = Files::new(Directory::lock(temporary.path()).unwrap(), None);
        let file = FileId::Table(qvol_core::ReplicaId(1));
        let path = temporary.path().join(file.to_string());
        std::fs::write(&path, [1; 4096]).unwrap();
        // A read-only descriptor fails the step.
        let open_file = Arc::new(OpenFile::new(File::open(&path).unwrap(), 0, 0));
        lock(&files.open_files).insert(file, FileEntry { open_file, last_use: 0, inode: 0 });
        let step = || files.execute(Request::RemoveStep { file, offset: 0, length: 1 << 20 });
        let error = step().unwrap_err();
        assert!(error.is_device_failure() && !path.exists());
        assert!(error.to_string().contains("Bad file descriptor"), "{error}");
        assert!(matches!(step(), Ok(Response::Done)));
    }

    #[test]
    fn free_block_count_above_the_capacity_counts_as_full() {
        let mut statistics = rustix::fs::statvfs("/").unwrap();
        (statistics.f_blocks, statistics.f_frsize) = (100, 4096);
        for (block_count, expected_bytes) in [(100, 409_600), (u64::MAX - 3, 0)] {
            statistics.f_bavail = block_count;
            assert_eq!(compute_free_bytes(&statistics), expected_bytes);
        }
    }

    #[test]
    fn file_system_without_free_inodes_counts_as_full() {
        let mut statistics = rustix::fs::statvfs("/").unwrap();
        (statistics.f_blocks, statistics.f_bavail, statistics.f_frsize) = (100, 1, 4096);
        for (inode_count, free_count, expected_bytes) in [(99, 0, 0), (99, 50, 4096), (0, 0, 4096)]
        {
            (statistics.f_files, statistics.f_favail) = (inode_count, free_count);
            assert_eq!(compute_free_bytes(&statistics), expected_bytes);
        }
    }
}
