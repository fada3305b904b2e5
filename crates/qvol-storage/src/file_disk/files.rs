//! The open files of a data directory, and blocking execution of requests on them.

use std::{
    collections::{HashMap, HashSet},
    fs::File,
    io::{self, ErrorKind, IoSlice},
    ops::Range,
    os::unix::fs::MetadataExt,
    sync::{
        Arc, Mutex, MutexGuard, PoisonError,
        atomic::{AtomicU64, Ordering},
    },
    thread,
};

use bytes::Bytes;
use qvol_core::BLOCK_BYTES;
use rustix::{
    fs::{FallocateFlags, Stat, StatVfs, fallocate, fstatvfs},
    io::{ReadWriteFlags, pread, pwritev2, retry_on_intr},
    process::{Resource, getrlimit},
};

use super::{
    convert_error, convert_sync_error,
    directory::Directory,
    ignore_missing, is_checkpoint_write,
    removal::{free_next_data, punch_durably},
};
use crate::{
    DATA_FILE_BLOCKS, DATA_FILE_COUNT, DiskError, DiskResult, FileId, Request, Response,
    SECTOR_SIZE,
};

/// Linux's `IOV_MAX`.
pub const MAX_IOVEC_COUNT: usize = 1024;
/// The unit of `st_blocks`.
const STAT_BLOCK_BYTES: u64 = 512;
/// With fewer free inodes a file system counts as full. Writes on their way may need the rest.
const MIN_FREE_INODE_COUNT: u64 = 16;

/// No holder of these locks leaves its data inconsistent, so poisoning is ignored.
pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

pub struct OpenFile {
    pub handle: File,
    /// Where the file begins in `handle`. It is zero except on a device.
    pub start_offset: u64,
    length: AtomicU64,
    growth_lock: Mutex<()>,
    /// The value of [`Files::use_count`] at its last use.
    last_use: AtomicU64,
    inode: u64,
}

impl OpenFile {
    /// Returns the file that is `length` bytes of a device, from `start_offset` on.
    pub fn for_range(handle: File, start_offset: u64, length: u64) -> Self {
        let (growth_lock, last_use, inode) = Default::default();
        Self { handle, start_offset, length: length.into(), growth_lock, last_use, inode }
    }

    pub fn record_length(&self, length: u64) {
        self.length.store(length, Ordering::Release);
    }

    pub fn get_length(&self) -> u64 {
        self.length.load(Ordering::Acquire)
    }

    /// Makes the file at least `length` bytes long.
    fn grow(&self, length: u64) -> io::Result<()> {
        let _guard = lock(&self.growth_lock);
        if length > self.get_length() {
            // Another handle may have grown the file while this one was being opened.
            let length = length.max(self.handle.metadata()?.len());
            self.handle.set_len(length)?;
            self.length.store(length, Ordering::Release);
        }
        Ok(())
    }

    fn preallocate(&self, bytes: Range<u64>, keeps_length: bool) -> io::Result<()> {
        let (flags, length) = (FallocateFlags::KEEP_SIZE, bytes.end - bytes.start);
        // First, because no punch would free blocks that a crash or an error left past the file's end.
        self.grow(if keeps_length { 0 } else { bytes.end })?;
        retry_on_intr(|| fallocate(&self.handle, flags, bytes.start, length))?;
        self.handle.sync_all().map_err(convert_sync_error)
    }

    fn truncate(&self, length: u64) -> io::Result<()> {
        let _guard = lock(&self.growth_lock);
        self.handle.set_len(length)?;
        self.length.store(length, Ordering::Release);
        Ok(())
    }

    pub fn read(&self, mut offset: u64, mut buffer: &mut [u8]) -> io::Result<()> {
        offset += self.start_offset;
        while !buffer.is_empty() {
            let length = retry_on_intr(|| pread(&self.handle, &mut *buffer, offset))?;
            buffer = &mut buffer[length..];
            offset += length as u64;
            if length == 0 || !length.is_multiple_of(SECTOR_SIZE) {
                return Err(ErrorKind::UnexpectedEof.into());
            }
        }
        Ok(())
    }

    pub fn write(&self, mut offset: u64, buffers: &[Bytes], is_durable: bool) -> io::Result<()> {
        offset += self.start_offset;
        let flags = if is_durable { ReadWriteFlags::DSYNC } else { ReadWriteFlags::empty() };
        let mut slices: Vec<_> = buffers.iter().map(|buffer| IoSlice::new(buffer)).collect();
        let mut remainder = &mut slices[..];
        while !remainder.is_empty() {
            let slices = &remainder[..remainder.len().min(MAX_IOVEC_COUNT)];
            let length = retry_on_intr(|| pwritev2(&self.handle, slices, offset, flags))?;
            if length == 0 {
                return Err(ErrorKind::WriteZero.into());
            }
            offset += length as u64;
            IoSlice::advance_slices(&mut remainder, length);
        }
        Ok(())
    }
}

/// Files stay open until they are removed, or until `max_open_count` others were used later. Direct
/// writes report their own errors, so closing a file loses none.
pub struct Files {
    pub directory: Directory,
    capacity_limit: Option<u64>,
    /// The event loop takes this lock too, so it is never held during a system call.
    open_files: Mutex<HashMap<FileId, Arc<OpenFile>>>,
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

    /// From now on, a sparse file among `files` counts as moved if it is missing, and not as damaged.
    pub fn expect_sparse_files(&self, files: impl Iterator<Item = FileId>) {
        *lock(&self.sparse_files) = files.filter(|file| file.get_replica().is_some()).collect();
    }

    pub fn get_open_file(&self, file: FileId) -> Option<Arc<OpenFile>> {
        lock(&self.open_files).get(&file).cloned().inspect(|open| self.record_use(open))
    }

    /// Returns an open mapped file whose name no longer leads to it, or a sparse file that a read has
    /// missed. That takes no I/O while there is none, because an open file keeps its dentry in memory.
    pub fn find_moved_file(&self) -> Option<FileId> {
        let sparse_file = *lock(&self.moved_sparse_file);
        if let Some(file) = sparse_file
            && self.is_expected(file)
            && self.directory.read_status(file).is_ok_and(|status| status.is_none())
        {
            return Some(file);
        }
        let inodes: Vec<_> = (lock(&self.open_files).iter())
            .filter_map(|(file, open)| file.is_mapped().then_some((*file, open.inode)))
            .collect();
        let is_moved = |&(file, inode): &(FileId, u64)| {
            let status = self.directory.read_status(file);
            status.is_ok_and(|status| status.is_none_or(|status| status.st_ino != inode))
        };
        inodes.into_iter().find(is_moved).map(|(file, _)| file)
    }

    fn is_expected(&self, file: FileId) -> bool {
        lock(&self.sparse_files).contains(&file)
    }

    fn record_use(&self, open_file: &OpenFile) {
        open_file.last_use.store(self.use_count.fetch_add(1, Ordering::Relaxed), Ordering::Relaxed);
    }

    /// Returns the least recently used idle file of a replica, if too many files are open.
    fn take_surplus_file(&self) -> Option<Arc<OpenFile>> {
        let mut open_files =
            Some(lock(&self.open_files)).filter(|it| it.len() > self.max_open_count)?;
        let (&file, _) = (open_files.iter())
            .filter(|(file, open)| file.get_replica().is_some() && Arc::strong_count(open) == 1)
            .min_by_key(|(_, open)| open.last_use.load(Ordering::Relaxed))?;
        open_files.remove(&file)
    }

    pub fn list_files(&self) -> io::Result<Vec<(FileId, Stat)>> {
        let mut files = Vec::new();
        for file in self.directory.list_files()? {
            files.extend(self.directory.read_status(file)?.map(|status| (file, status)));
        }
        Ok(files)
    }

    pub fn execute(&self, request: Request) -> DiskResult {
        // A checkpoint frees the WAL's copy of data, which must not be only in a file without a name.
        if is_checkpoint_write(&request)
            && let Some(file) = self.find_moved_file()
        {
            return Err(DiskError::Failed(format!("{file} was deleted, replaced or moved")));
        }
        let (file, result) = match request {
            Request::Read { file, offset, mut buffer } => {
                let result = self.open(file, false).and_then(|open| open.read(offset, &mut buffer));
                return result.map(|()| Response::Data(buffer)).map_err(|error| {
                    match error.kind() {
                        // The import would store its blocks as corrupt, although the file may return.
                        ErrorKind::NotFound if self.is_expected(file) => {
                            *lock(&self.moved_sparse_file) = Some(file);
                            DiskError::Exhausted(format!("{file} was deleted or moved"))
                        }
                        ErrorKind::NotFound | ErrorKind::UnexpectedEof => DiskError::Missing(file),
                        _ => convert_error(file, error),
                    }
                });
            }
            Request::Write { file, offset, buffers, is_durable } => {
                (file, self.write(file, offset, &buffers, is_durable))
            }
            Request::Sync { file } => {
                let sync =
                    |open: &Arc<OpenFile>| open.handle.sync_data().map_err(convert_sync_error);
                (file, self.run_if_present(file, sync))
            }
            Request::Punch { file, ranges } => {
                (file, self.run_if_present(file, |open| punch_durably(&open.handle, &ranges)))
            }
            Request::Preallocate { file, bytes, keeps_length } => {
                (file, self.open(file, true).and_then(|open| open.preallocate(bytes, keeps_length)))
            }
            Request::Truncate { file, length } => {
                (file, self.open(file, false).and_then(|open| open.truncate(length)))
            }
            Request::Remove { file } => (file, self.remove(file)),
            Request::RemoveStep { file, offset, length } => {
                let open_file = self.open(file, false);
                match open_file.map(|open| free_next_data(&open.handle, offset, length)) {
                    Ok(Ok(Some(end))) => return Ok(Response::Length(end)),
                    // The unlink frees the rest, but the engine must learn of a failed flush.
                    Ok(Err(error)) if error.kind() != ErrorKind::StorageFull => {
                        _ = self.remove(file);
                        (file, Err(error))
                    }
                    _ => (file, self.remove(file)),
                }
            }
            Request::MeasureFile { file } => {
                let status =
                    self.directory.read_status(file).map_err(|it| convert_error(file, it))?;
                let block_count = status.map_or(0, |status| status.st_blocks as u64);
                return Ok(Response::Length(block_count * STAT_BLOCK_BYTES));
            }
            Request::MeasureSpace => {
                return self.measure_space().map_err(|error| convert_error("statvfs", error));
            }
            Request::Sleep { duration } => {
                thread::sleep(duration);
                return Ok(Response::Done);
            }
        };
        result.map(|()| Response::Done).map_err(|error| convert_error(file, error))
    }

    /// Like [`Self::execute`], but does not keep a file open only because it was read or synced. A
    /// start examines the files of all replicas, which can outnumber the descriptors.
    pub fn execute_at_start(&self, request: Request) -> DiskResult {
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

    pub fn open(&self, file: FileId, may_create: bool) -> io::Result<Arc<OpenFile>> {
        if let Some(open_file) = self.get_open_file(file) {
            return Ok(open_file);
        }
        let handle = self.directory.open_file(file, may_create)?;
        let metadata = handle.metadata()?;
        if metadata.len() == 0 {
            // This or a concurrent call created the file. No write may precede its durable name.
            self.directory.handle.sync_all().map_err(convert_sync_error)?;
        }
        let (length, inode) = (metadata.len().into(), metadata.ino());
        let (growth_lock, last_use) = Default::default();
        let new_file =
            Arc::new(OpenFile { handle, start_offset: 0, length, growth_lock, last_use, inode });
        let open_file =
            lock(&self.open_files).entry(file).or_insert_with(|| new_file.clone()).clone();
        self.record_use(&open_file);
        while self.take_surplus_file().is_some() {}
        Ok(open_file)
    }

    fn run_if_present(
        &self,
        file: FileId,
        operation: impl FnOnce(&Arc<OpenFile>) -> io::Result<()>,
    ) -> io::Result<()> {
        ignore_missing(self.open(file, false))?.map_or(Ok(()), |open| operation(&open))
    }

    fn write(
        &self,
        file: FileId,
        offset: u64,
        buffers: &[Bytes],
        is_durable: bool,
    ) -> io::Result<()> {
        let end = offset + buffers.iter().map(|buffer| buffer.len() as u64).sum::<u64>();
        self.open_for_write(file, end)?.write(offset, buffers, is_durable)
    }

    /// Returns the file, at least `end` bytes long.
    fn open_for_write(&self, file: FileId, end: u64) -> io::Result<Arc<OpenFile>> {
        let open_file = self.open(file, true)?;
        if end > open_file.get_length() {
            open_file.grow(end)?;
        }
        Ok(open_file)
    }

    fn remove(&self, file: FileId) -> io::Result<()> {
        lock(&self.sparse_files).remove(&file);
        let open_file = lock(&self.open_files).remove(&file);
        let result = self.directory.remove_file(file);
        // A concurrent request may have opened the file again before the unlink.
        let reopened_file = lock(&self.open_files).remove(&file);
        ignore_missing(result)?;
        // Free the blocks here: the last reference to the file may be dropped by the event loop.
        open_file.or(reopened_file).map_or(Ok(()), |open_file| open_file.handle.set_len(0))
    }

    fn measure_space(&self) -> io::Result<Response> {
        let statistics = fstatvfs(&self.directory.handle)?;
        let mut capacity_bytes = statistics.f_blocks * statistics.f_frsize;
        let mut free_bytes = compute_free_bytes(&statistics);
        let max_bytes = u64::from(DATA_FILE_COUNT) * DATA_FILE_BLOCKS * BLOCK_BYTES;
        let limit = self.capacity_limit.unwrap_or(u64::MAX).min(max_bytes);
        if limit < capacity_bytes {
            let files = self.list_files()?;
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
        let (handle, (length, growth_lock, last_use, inode)) =
            (File::open(&path).unwrap(), Default::default());
        let open_file = OpenFile { handle, start_offset: 0, length, growth_lock, last_use, inode };
        lock(&files.open_files).insert(file, Arc::new(open_file));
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
