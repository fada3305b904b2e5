//! The I/O of a start. It repeats a request that fails, and confines a read error to its sectors.

use std::{ops::Range, time::Duration};

use bytes::Bytes;

use crate::{Buffer, Disk, DiskError, DiskResult, FileId, Request, Response, SECTOR_SIZE};

/// The pauses before the repetitions of a request.
pub const RETRY_DELAYS: [Duration; 3] =
    [Duration::from_millis(1), Duration::from_millis(30), Duration::from_millis(300)];
/// A failing device can take seconds for each read. So after this many failures within one read,
/// each part that fails counts as unreadable as a whole.
const MAX_READ_FAILURE_COUNT: u32 = 256;

/// Runs the request of `build_request` until it does not fail, a bounded number of times.
pub fn run_with_retries(
    disk: &mut impl Disk,
    mut build_request: impl FnMut() -> Request,
) -> DiskResult {
    for duration in RETRY_DELAYS {
        match disk.run_blocking(build_request()) {
            Err(DiskError::Failed(reason)) => tracing::warn!(reason, "repeating a disk request"),
            result => return result,
        }
        disk.run_blocking(Request::Sleep { duration })?;
    }
    disk.run_blocking(build_request())
}

pub fn sync_file(disk: &mut impl Disk, file: FileId) -> Result<(), DiskError> {
    run_with_retries(disk, || Request::Sync { file }).map(drop)
}

pub fn write_durably(
    disk: &mut impl Disk,
    file: FileId,
    offset: u64,
    buffers: &[Bytes],
) -> Result<(), DiskError> {
    let build_request =
        || Request::Write { file, offset, buffers: buffers.to_vec(), is_durable: true };
    run_with_retries(disk, build_request).map(drop)
}

/// Fills `buffer` from `offset`. Returns it with zeroes for the sectors that are unreadable, and
/// whether all were readable. A lack of resources is an error, not damage.
pub fn read_sectors(
    disk: &mut impl Disk,
    file: FileId,
    offset: u64,
    buffer: Buffer,
) -> Result<(Buffer, bool), DiskError> {
    let (length, mut first_buffer) = (buffer.len(), Some(buffer));
    let result = run_with_retries(disk, || {
        let buffer = first_buffer.take().unwrap_or_else(|| Buffer::new(length));
        Request::Read { file, offset, buffer }
    });
    if let Some(buffer) = take_buffer(result)? {
        return Ok((buffer, true));
    }
    let (mut output, mut is_complete, mut failure_count) = (Buffer::new(length), true, 0);
    let mut parts = Vec::from(split_range(0..length));
    while let Some(part) = parts.pop() {
        let (offset, buffer) = (offset + part.start as u64, Buffer::new(part.len()));
        if let Some(buffer) =
            take_buffer(disk.run_blocking(Request::Read { file, offset, buffer }))?
        {
            output[part].copy_from_slice(&buffer);
            continue;
        }
        failure_count += 1;
        if part.len() > SECTOR_SIZE && failure_count < MAX_READ_FAILURE_COUNT {
            parts.extend(split_range(part));
        } else {
            tracing::error!(%file, offset, length = part.len(), "sectors are unreadable");
            is_complete = false;
        }
    }
    Ok((output, is_complete))
}

/// Splits at a power of two, so that the parts suit any sector size for as long as possible.
fn split_range(range: Range<usize>) -> [Range<usize>; 2] {
    let middle = range.start + range.len().next_power_of_two() / 2;
    [middle..range.end, range.start..middle]
}

fn take_buffer(result: DiskResult) -> Result<Option<Buffer>, DiskError> {
    match result {
        Ok(Response::Data(buffer)) => Ok(Some(buffer)),
        Ok(_) | Err(DiskError::Failed(_)) => Ok(None),
        Err(error) => Err(error),
    }
}
