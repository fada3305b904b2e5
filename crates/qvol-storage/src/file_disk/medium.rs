//! What holds a disk's files, and the blocking execution of requests on it.

use std::{fs::File, io, ops::Range, sync::Arc, sync::atomic::Ordering, thread};

use bytes::Bytes;

use super::{convert_error, is_checkpoint_write, open_file::OpenFile};
use crate::{DiskError, DiskResult, FileId, OpenError, Request, Response};

/// A data directory or a device. A method that is named after a [`Request`] or a method of
/// [`crate::Disk`] has its contract.
pub trait Medium: Send + Sync {
    /// Returns the descriptor that keeps other processes out.
    fn get_lock_handle(&self) -> &File;
    /// Does not block.
    fn get_open_file(&self, file: FileId) -> Option<Arc<OpenFile>>;
    fn build_error(&self, action: &'static str, cause: io::Error) -> OpenError;
    /// Whether Linux sends the device no flush, as with most drives that have power-loss protection.
    fn is_write_through(&self) -> io::Result<bool>;
    fn is_pinned(&self) -> bool;
    /// Returns a file that a restart would not find whole. It takes no I/O while there is none.
    fn find_moved_file(&self) -> Option<FileId>;
    fn read_format(&self) -> Option<u32>;
    fn record_format(&self, version: u32) -> io::Result<()>;
    fn list_files(&self) -> Result<Vec<(FileId, u64)>, DiskError>;

    fn read(&self, file: FileId, offset: u64, buffer: &mut [u8]) -> Result<(), DiskError>;
    /// Returns the file, at least `end` bytes long.
    fn open_for_write(&self, file: FileId, end: u64) -> io::Result<Arc<OpenFile>>;
    fn sync(&self, file: FileId) -> io::Result<()>;
    fn punch(&self, file: FileId, ranges: &[Range<u64>]) -> io::Result<()>;
    fn preallocate(&self, file: FileId, bytes: Range<u64>, keeps_length: bool) -> io::Result<()>;
    fn truncate(&self, file: FileId, length: u64) -> io::Result<()>;
    fn measure_file(&self, file: FileId) -> io::Result<u64>;
    fn measure_space(&self) -> io::Result<Response>;
    fn execute_at_start(&self, request: Request) -> DiskResult;

    /// Only a directory of the sparse layout has files to remove.
    fn remove(&self, _file: FileId) -> io::Result<()> {
        Ok(())
    }

    /// Returns `None` once the file is removed.
    fn remove_step(&self, _file: FileId, _offset: u64, _length: u64) -> io::Result<Option<u64>> {
        Ok(None)
    }

    fn write(
        &self,
        file: FileId,
        offset: u64,
        buffers: &[Bytes],
        is_durable: bool,
    ) -> io::Result<()> {
        let end = offset + buffers.iter().map(|buffer| buffer.len() as u64).sum::<u64>();
        let open_file = self.open_for_write(file, end)?;
        open_file.write(offset, buffers, is_durable)?;
        if is_durable && open_file.has_unsaved_length.load(Ordering::Acquire) {
            self.sync(file)?;
        }
        Ok(())
    }

    fn execute(&self, request: Request) -> DiskResult {
        // A checkpoint frees the WAL's copy of data, which must not be only in a file without a name.
        if is_checkpoint_write(&request)
            && let Some(file) = self.find_moved_file()
        {
            return Err(DiskError::Failed(format!("{file} was deleted, replaced or moved")));
        }
        let (file, result) = match request {
            Request::Read { file, offset, mut buffer } => {
                return self.read(file, offset, &mut buffer).map(|()| Response::Data(buffer));
            }
            Request::Write { file, offset, buffers, is_durable } => {
                (file, self.write(file, offset, &buffers, is_durable))
            }
            Request::Sync { file } => (file, self.sync(file)),
            Request::Punch { file, ranges } => (file, self.punch(file, &ranges)),
            Request::Preallocate { file, bytes, keeps_length } => {
                (file, self.preallocate(file, bytes, keeps_length))
            }
            Request::Truncate { file, length } => (file, self.truncate(file, length)),
            Request::Remove { file } => (file, self.remove(file)),
            Request::RemoveStep { file, offset, length } => {
                match self.remove_step(file, offset, length) {
                    Ok(Some(end)) => return Ok(Response::Length(end)),
                    result => (file, result.map(drop)),
                }
            }
            Request::MeasureFile { file } => {
                let result = self.measure_file(file);
                return result.map(Response::Length).map_err(|error| convert_error(file, error));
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
}
