//! The files of a device, each in a fixed range.

use std::{
    collections::BTreeMap,
    fs::File,
    io,
    ops::Range,
    os::{fd::AsRawFd, unix::fs::MetadataExt},
    path::{Path, PathBuf},
    sync::{Arc, Mutex, atomic::Ordering},
};

use rangemap::RangeSet;
use rustix::io::Errno;

use super::{
    build_error, check_size, open_exclusively,
    probe::{check_no_signature, measure_device, read_serial},
    record::DeviceRecord,
    superblock::{Geometry, Superblock},
};
use crate::{
    DiskError, DiskResult, FileId, OpenError, Request, Response,
    file_disk::{
        convert_error, convert_sync_error, directory::is_write_through_device, lock,
        medium::Medium, open_file::OpenFile,
    },
};

/// `_IO(0x12, 119)` in `linux/fs.h`.
const BLKDISCARD: rustix::ioctl::Opcode = rustix::ioctl::opcode::none(0x12, 119);

struct DeviceFile {
    open_file: Arc<OpenFile>,
    max_length: u64,
}

/// Unlike a file's, the bytes that were never written or were punched have arbitrary content. The
/// engine accepts only what the checkpoint's salt or checksums cover.
pub struct DeviceFiles {
    path: PathBuf,
    /// Opened with `O_EXCL`.
    handle: File,
    pub geometry: Geometry,
    capacity_bytes: u64,
    files: BTreeMap<FileId, DeviceFile>,
    /// Held while it is written, and while a length changes.
    superblock: Mutex<Superblock>,
    /// The device's bytes that the data files use. The start punches those that they do not.
    allocated_bytes: Mutex<RangeSet<u64>>,
}

impl DeviceFiles {
    pub fn open(path: &Path, capacity_limit: Option<u64>) -> Result<Self, OpenError> {
        let handle = open_exclusively(path)?;
        // `mkfs` can leave one superblock intact.
        check_no_signature(&handle, path)?;
        let superblock = Superblock::read(&handle, path)?;
        read_serial(&handle).map_err(|cause| build_error(path, "identifying it", cause))?;
        check_size(&handle, path, superblock.geometry.get_end())?;
        for record in DeviceRecord::ALL {
            // One bad sector must not cost the disk.
            if let Err(error) = record.repair(&handle) {
                tracing::warn!(?record, %error, "cannot repair a record on the device");
            }
        }
        Self::new(path, handle, superblock, capacity_limit)
            .map_err(|cause| build_error(path, "opening it", cause))
    }

    fn new(
        path: &Path,
        handle: File,
        superblock: Superblock,
        capacity_limit: Option<u64>,
    ) -> io::Result<Self> {
        let geometry = superblock.geometry;
        let (mut files, mut allocated_bytes) = (BTreeMap::new(), RangeSet::new());
        for (file, bytes) in geometry.list_ranges() {
            let max_length = bytes.end - bytes.start;
            let length = superblock.file_lengths.get(&file.to_string()).copied().unwrap_or(0);
            let length = length.min(max_length);
            if matches!(file, FileId::Data(_)) && length > 0 {
                allocated_bytes.insert(bytes.start..bytes.start + length);
            }
            let open_file = Arc::new(OpenFile::new(handle.try_clone()?, bytes.start, length));
            files.insert(file, DeviceFile { open_file, max_length });
        }
        Ok(Self {
            path: path.into(),
            handle,
            geometry,
            capacity_bytes: geometry.data_bytes.min(capacity_limit.unwrap_or(u64::MAX)),
            files,
            superblock: superblock.into(),
            allocated_bytes: allocated_bytes.into(),
        })
    }

    /// Returns `file` if its range has `length` bytes.
    fn find_file(&self, file: FileId, length: u64) -> io::Result<&Arc<OpenFile>> {
        let device_file = self.files.get(&file).filter(|it| length <= it.max_length);
        Ok(&device_file.ok_or(Errno::NOSPC)?.open_file)
    }

    /// Leaves the superblock to the next sync, as a file system does. Writing it flushes the device,
    /// and the engine expects a failed flush only of a request that syncs.
    fn resize(&self, open_file: &OpenFile, compute_length: impl FnOnce(u64) -> u64) {
        let _superblock = lock(&self.superblock);
        let length = compute_length(open_file.get_length());
        if length != open_file.get_length() {
            open_file.has_unsaved_length.store(true, Ordering::Release);
            open_file.record_length(length);
        }
    }

    fn save_lengths(&self) -> io::Result<()> {
        let mut superblock = lock(&self.superblock);
        let list_flags = || self.files.values().map(|it| &it.open_file.has_unsaved_length);
        if list_flags().any(|flag| flag.load(Ordering::Acquire)) {
            let lengths = self.list_lengths().map(|(file, length)| (file.to_string(), length));
            superblock.file_lengths = lengths.collect();
            superblock.write(&self.handle).map_err(convert_sync_error)?;
            list_flags().for_each(|flag| flag.store(false, Ordering::Release));
        }
        Ok(())
    }

    fn list_lengths(&self) -> impl Iterator<Item = (FileId, u64)> {
        let lengths = self.files.iter().map(|(file, it)| (*file, it.open_file.get_length()));
        lengths.filter(|(_, length)| *length > 0)
    }

    /// Counts `ranges` of `file` as free, and returns them as bytes of the device.
    fn release_ranges(&self, file: FileId, ranges: &[Range<u64>]) -> Vec<Range<u64>> {
        let Some(open_file) = self.get_open_file(file) else { return Vec::new() };
        let (start, length) = (open_file.start_offset, open_file.get_length());
        let ranges = ranges.iter().map(|bytes| start + bytes.start..start + bytes.end.min(length));
        let ranges = Vec::from_iter(ranges.filter(|bytes| !bytes.is_empty()));
        let mut allocated_bytes = lock(&self.allocated_bytes);
        ranges.iter().for_each(|bytes| allocated_bytes.remove(bytes.clone()));
        ranges
    }

    fn discard(&self, bytes: &Range<u64>) -> io::Result<()> {
        let argument = [bytes.start, bytes.end - bytes.start];
        // SAFETY: `BLKDISCARD` only reads two `u64`s from its argument, which outlives the call.
        if unsafe { libc::ioctl(self.handle.as_raw_fd(), BLKDISCARD as _, argument.as_ptr()) } == 0
        {
            return Ok(());
        }
        let error = io::Error::last_os_error();
        if Errno::from_io_error(&error) == Some(Errno::OPNOTSUPP) { Ok(()) } else { Err(error) }
    }
}

impl Medium for DeviceFiles {
    fn get_lock_handle(&self) -> &File {
        &self.handle
    }

    fn get_open_file(&self, file: FileId) -> Option<Arc<OpenFile>> {
        self.files.get(&file).map(|it| it.open_file.clone())
    }

    fn build_error(&self, action: &'static str, cause: io::Error) -> OpenError {
        build_error(&self.path, action, cause)
    }

    fn is_write_through(&self) -> io::Result<bool> {
        is_write_through_device(self.handle.metadata()?.rdev())
    }

    fn is_pinned(&self) -> bool {
        true
    }

    /// Returns a file whose range the device has lost. Linux gives an unplugged one a size of zero.
    fn find_moved_file(&self) -> Option<FileId> {
        let device_bytes = measure_device(&self.handle).ok()?;
        let is_cut = |it: &DeviceFile| it.open_file.start_offset + it.max_length > device_bytes;
        self.files.iter().find(|(_, it)| is_cut(it)).map(|(file, _)| *file)
    }

    fn read_format(&self) -> Option<u32> {
        Some(lock(&self.superblock).format_version)
    }

    fn record_format(&self, format_version: u32) -> io::Result<()> {
        let mut superblock = lock(&self.superblock);
        if superblock.format_version != format_version {
            Superblock { format_version, ..superblock.clone() }.write(&self.handle)?;
            superblock.format_version = format_version;
        }
        Ok(())
    }

    fn list_files(&self) -> Result<Vec<(FileId, u64)>, DiskError> {
        Ok(self.list_lengths().collect())
    }

    fn read(&self, file: FileId, offset: u64, buffer: &mut [u8]) -> Result<(), DiskError> {
        let open_file = self.get_open_file(file).filter(|it| it.contains(offset, buffer.len()));
        let result = open_file.ok_or(DiskError::Missing(file))?.read(offset, buffer);
        result.map_err(|error| convert_error(file, error))
    }

    fn open_for_write(&self, file: FileId, end: u64) -> io::Result<Arc<OpenFile>> {
        let open_file = self.find_file(file, end)?;
        if end > open_file.get_length() {
            self.resize(open_file, |length| length.max(end));
        }
        Ok(open_file.clone())
    }

    fn sync(&self, _file: FileId) -> io::Result<()> {
        self.save_lengths()?;
        self.handle.sync_data().map_err(convert_sync_error)
    }

    fn punch(&self, file: FileId, ranges: &[Range<u64>]) -> io::Result<()> {
        self.release_ranges(file, ranges).iter().try_for_each(|bytes| self.discard(bytes))?;
        self.sync(file)
    }

    fn preallocate(&self, file: FileId, bytes: Range<u64>, keeps_length: bool) -> io::Result<()> {
        let start = self.find_file(file, bytes.end)?.start_offset;
        if !keeps_length {
            self.open_for_write(file, bytes.end)?;
            self.save_lengths()?;
        }
        if matches!(file, FileId::Data(_)) && !bytes.is_empty() {
            lock(&self.allocated_bytes).insert(start + bytes.start..start + bytes.end);
        }
        Ok(())
    }

    fn truncate(&self, file: FileId, length: u64) -> io::Result<()> {
        self.find_file(file, 0).map(|open_file| self.resize(open_file, |it| it.min(length)))
    }

    /// No range has holes.
    fn measure_file(&self, file: FileId) -> io::Result<u64> {
        Ok(self.get_open_file(file).map_or(0, |it| it.get_length()))
    }

    fn measure_space(&self) -> io::Result<Response> {
        let ranges = lock(&self.allocated_bytes);
        let used_bytes: u64 = ranges.iter().map(|bytes| bytes.end - bytes.start).sum();
        let capacity_bytes = self.capacity_bytes;
        Ok(Response::Space {
            capacity_bytes,
            free_bytes: capacity_bytes.saturating_sub(used_bytes),
        })
    }

    /// Each start punches all unused ranges, whose discard could take minutes, and was done before.
    fn execute_at_start(&self, request: Request) -> DiskResult {
        let Request::Punch { file, ranges } = request else { return self.execute(request) };
        self.release_ranges(file, &ranges);
        Ok(Response::Done)
    }
}

#[cfg(test)]
mod tests {
    use qvol_core::{BLOCK_BYTES, BLOCK_SIZE};

    use super::{super::superblock::MIN_DEVICE_BYTES, *};
    use crate::Buffer;

    #[test]
    fn only_a_request_that_syncs_writes_the_superblock() {
        let (handle, path, file) = (tempfile::tempfile().unwrap(), Path::new(""), FileId::Space);
        handle.set_len(MIN_DEVICE_BYTES).unwrap();
        let superblock = Superblock::new(Geometry::new(MIN_DEVICE_BYTES), <_>::default());
        superblock.write(&handle).unwrap();
        let files = DeviceFiles::new(path, handle, superblock, None).unwrap();
        let build_write = |index, is_durable| {
            let buffers = vec![Buffer::new(BLOCK_SIZE).freeze()];
            Request::Write { file, offset: index * BLOCK_BYTES, buffers, is_durable }
        };
        for (request, expected_count) in [
            (build_write(0, false), 0),
            (Request::Sync { file }, 1),
            (build_write(2, true), 3),
            (Request::Truncate { file, length: BLOCK_BYTES }, 3),
            (build_write(0, true), 1),
            (Request::Preallocate { file, bytes: 0..2 * BLOCK_BYTES, keeps_length: false }, 2),
        ] {
            files.execute(request).unwrap();
            let lengths = Superblock::read(&files.handle, path).unwrap().file_lengths;
            assert_eq!(lengths.values().sum::<u64>(), expected_count * BLOCK_BYTES);
        }
    }
}
