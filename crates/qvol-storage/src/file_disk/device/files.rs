//! Blocking execution of requests on the fixed ranges of a device.

use std::{
    collections::BTreeMap,
    fs::File,
    io,
    ops::Range,
    os::fd::AsRawFd,
    path::Path,
    sync::{Arc, Mutex},
    thread,
};

use bytes::Bytes;
use rangemap::RangeSet;
use rustix::io::Errno;

use super::{
    build_error, measure_device, open_exclusively,
    probe::{check_no_signature, read_serial},
    record::DeviceRecord,
    superblock::{Geometry, Superblock},
};
use crate::{
    DiskError, DiskResult, FileId, OpenError, Request, Response,
    file_disk::{
        convert_error, convert_sync_error,
        files::{OpenFile, lock},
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
    /// Opened with `O_EXCL`.
    pub handle: File,
    pub geometry: Geometry,
    capacity_bytes: u64,
    files: BTreeMap<FileId, DeviceFile>,
    /// Held while it is written.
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
        let geometry = superblock.geometry;
        let (device_bytes, required_bytes) = (measure_device(&handle, path)?, geometry.get_end());
        if device_bytes < required_bytes {
            return Err(OpenError::DeviceTooSmall {
                path: path.into(),
                device_bytes,
                required_bytes,
            });
        }
        (DeviceRecord::ALL.into_iter().try_for_each(|record| record.repair(&handle)))
            .map_err(|cause| build_error(path, "repairing its records", cause))?;
        let (mut files, mut allocated_bytes) = (BTreeMap::new(), RangeSet::new());
        for (file, bytes) in geometry.list_ranges() {
            let max_length = bytes.end - bytes.start;
            let length = superblock.file_lengths.get(&file.to_string()).copied().unwrap_or(0);
            let length = length.min(max_length);
            if matches!(file, FileId::Data(_)) && length > 0 {
                allocated_bytes.insert(bytes.start..bytes.start + length);
            }
            let handle = handle.try_clone().map_err(|it| build_error(path, "opening it", it))?;
            let open_file = Arc::new(OpenFile::for_range(handle, bytes.start, length));
            files.insert(file, DeviceFile { open_file, max_length });
        }
        Ok(Self {
            handle,
            geometry,
            capacity_bytes: geometry.data_bytes.min(capacity_limit.unwrap_or(u64::MAX)),
            files,
            superblock: superblock.into(),
            allocated_bytes: allocated_bytes.into(),
        })
    }

    pub fn get_open_file(&self, file: FileId) -> Option<Arc<OpenFile>> {
        self.files.get(&file).map(|it| it.open_file.clone())
    }

    pub fn list_files(&self) -> Vec<(FileId, u64)> {
        let lengths = self.files.iter().map(|(file, it)| (*file, it.open_file.get_length()));
        lengths.filter(|(_, length)| *length > 0).collect()
    }

    pub fn get_format(&self) -> u32 {
        lock(&self.superblock).format_version
    }

    pub fn record_format(&self, format_version: u32) -> io::Result<()> {
        let mut superblock = lock(&self.superblock);
        if superblock.format_version != format_version {
            Superblock { format_version, ..superblock.clone() }.write(&self.handle)?;
            superblock.format_version = format_version;
        }
        Ok(())
    }

    pub fn execute(&self, request: Request) -> DiskResult {
        let (file, result) = match request {
            Request::Read { file, offset, mut buffer } => {
                let open_file = (self.get_open_file(file))
                    .filter(|it| offset + buffer.len() as u64 <= it.get_length())
                    .ok_or(DiskError::Missing(file))?;
                open_file.read(offset, &mut buffer).map_err(|it| convert_error(file, it))?;
                return Ok(Response::Data(buffer));
            }
            Request::Write { file, offset, buffers, is_durable } => {
                (file, self.write(file, offset, &buffers, is_durable))
            }
            Request::Sync { file } => (file, self.sync()),
            Request::Punch { file, ranges } => {
                let ranges = self.release_ranges(file, &ranges);
                let result = ranges.iter().try_for_each(|bytes| self.discard(bytes));
                (file, result.and_then(|()| self.sync()))
            }
            Request::Preallocate { file, bytes, keeps_length } => {
                (file, self.preallocate(file, bytes, keeps_length))
            }
            Request::Truncate { file, length } => (file, self.resize(file, |it| it.min(length))),
            // Only the sparse layout has files to remove.
            Request::Remove { .. } | Request::RemoveStep { .. } => return Ok(Response::Done),
            // No range has holes.
            Request::MeasureFile { file } => {
                let length = self.get_open_file(file).map_or(0, |it| it.get_length());
                return Ok(Response::Length(length));
            }
            Request::MeasureSpace => {
                let ranges = lock(&self.allocated_bytes);
                let used_bytes: u64 = ranges.iter().map(|bytes| bytes.end - bytes.start).sum();
                let capacity_bytes = self.capacity_bytes;
                let free_bytes = capacity_bytes.saturating_sub(used_bytes);
                return Ok(Response::Space { capacity_bytes, free_bytes });
            }
            Request::Sleep { duration } => {
                thread::sleep(duration);
                return Ok(Response::Done);
            }
        };
        result.map(|()| Response::Done).map_err(|error| convert_error(file, error))
    }

    /// Each start punches all unused ranges, whose discard could take minutes, and was done before.
    pub fn execute_at_start(&self, request: Request) -> DiskResult {
        let Request::Punch { file, ranges } = request else { return self.execute(request) };
        self.release_ranges(file, &ranges);
        Ok(Response::Done)
    }

    /// Returns `file` if its range has `length` bytes.
    fn find_file(&self, file: FileId, length: u64) -> io::Result<&OpenFile> {
        let device_file = self.files.get(&file).filter(|it| length <= it.max_length);
        Ok(&device_file.ok_or(Errno::NOSPC)?.open_file)
    }

    fn resize(&self, file: FileId, compute_length: impl FnOnce(u64) -> u64) -> io::Result<()> {
        let mut superblock = lock(&self.superblock);
        let old_length = self.find_file(file, 0)?.get_length();
        let length = compute_length(old_length);
        let open_file = self.find_file(file, length)?;
        if length != old_length {
            let mut new_superblock = superblock.clone();
            new_superblock.file_lengths.insert(file.to_string(), length);
            new_superblock.write(&self.handle).map_err(convert_sync_error)?;
            *superblock = new_superblock;
            open_file.record_length(length);
        }
        Ok(())
    }

    fn write(
        &self,
        file: FileId,
        offset: u64,
        buffers: &[Bytes],
        is_durable: bool,
    ) -> io::Result<()> {
        let end = offset + buffers.iter().map(|buffer| buffer.len() as u64).sum::<u64>();
        let open_file = self.find_file(file, end)?;
        if end > open_file.get_length() {
            self.resize(file, |length| length.max(end))?;
        }
        open_file.write(offset, buffers, is_durable)
    }

    fn preallocate(&self, file: FileId, bytes: Range<u64>, keeps_length: bool) -> io::Result<()> {
        let start = self.find_file(file, bytes.end)?.start_offset;
        if !keeps_length {
            self.resize(file, |length| length.max(bytes.end))?;
        }
        if matches!(file, FileId::Data(_)) && !bytes.is_empty() {
            lock(&self.allocated_bytes).insert(start + bytes.start..start + bytes.end);
        }
        Ok(())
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

    fn sync(&self) -> io::Result<()> {
        self.handle.sync_data().map_err(convert_sync_error)
    }
}
