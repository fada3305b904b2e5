//! The I/O of a start. It repeats a request that fails, and confines a read error to its sectors.

use std::{ops::Range, time::Duration};

use bytes::Bytes;

use crate::{Buffer, Disk, DiskError, DiskResult, FileId, Request, Response, SECTOR_SIZE};

/// An error costs a replica only once it has lasted this long. That outlasts a device's reset.
pub const FAILURE_TIMEOUT: Duration = Duration::from_secs(10);
/// The failures in which [`FAILURE_TIMEOUT`] must pass, so that two far apart do not suffice.
pub const MIN_FAILURE_COUNT: u32 = 8;
/// The pauses before the repetitions of a request: short ones, and then ones that outlast an outage.
pub const SHORT_RETRY_DELAYS: &[Duration] =
    &[Duration::from_millis(1), Duration::from_millis(30), Duration::from_millis(300)];
pub const LONG_RETRY_DELAYS: &[Duration] =
    &[FAILURE_TIMEOUT.checked_div(MIN_FAILURE_COUNT).unwrap(); MIN_FAILURE_COUNT as usize];
/// A failing device can take seconds for each read. So after this many failures within one pass,
/// each part that fails counts as unreadable as a whole.
const MAX_READ_FAILURE_COUNT: u32 = 256;

/// Runs the request of `build_request` until it does not fail, for [`FAILURE_TIMEOUT`] at most.
pub fn run_with_retries(
    disk: &mut impl Disk,
    build_request: impl FnMut() -> Request,
) -> DiskResult {
    run_with_delays(disk, &[SHORT_RETRY_DELAYS, LONG_RETRY_DELAYS].concat(), build_request)
}

fn run_with_delays(
    disk: &mut impl Disk,
    delays: &[Duration],
    mut build_request: impl FnMut() -> Request,
) -> DiskResult {
    for &duration in delays {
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
/// their ranges within it. A lack of resources is an error, not damage.
pub fn read_sectors(
    disk: &mut impl Disk,
    file: FileId,
    offset: u64,
    buffer: Buffer,
) -> Result<(Buffer, Vec<Range<usize>>), DiskError> {
    let (length, mut first_buffer) = (buffer.len(), Some(buffer));
    let mut build_request = || {
        let buffer = first_buffer.take().unwrap_or_else(|| Buffer::new(length));
        Request::Read { file, offset, buffer }
    };
    let result = run_with_delays(disk, SHORT_RETRY_DELAYS, &mut build_request);
    if let Some(buffer) = take_buffer(result)? {
        return Ok((buffer, Vec::new()));
    }
    let mut output = Buffer::new(length);
    let parts = read_parts(disk, file, offset, &mut output, split_range(0..length).into())?;
    // With no readable sector, the cause may be an outage of the whole device.
    if parts.iter().map(Range::len).sum::<usize>() == length
        && let Some(buffer) = take_buffer(run_with_delays(disk, LONG_RETRY_DELAYS, build_request))?
    {
        return Ok((buffer, Vec::new()));
    }
    // An outage may have ended after some of `parts` failed.
    let parts = read_parts(disk, file, offset, &mut output, parts)?;
    for part in &parts {
        let offset = offset + part.start as u64;
        tracing::error!(%file, offset, length = part.len(), "sectors are unreadable");
    }
    Ok((output, parts))
}

/// Reads the parts of one large file as [`read_sectors`] does, in a bounded time even if none is readable.
#[derive(Default)]
pub struct SectorReader {
    /// The parts that stayed wholly unreadable for [`FAILURE_TIMEOUT`].
    lost_part_count: u32,
}

impl SectorReader {
    /// Once this many parts are lost, the cause is no outage, and a failed read is not repeated.
    const MAX_LOST_PART_COUNT: u32 = 2;

    pub fn read_sectors(
        &mut self,
        disk: &mut impl Disk,
        file: FileId,
        offset: u64,
        buffer: Buffer,
    ) -> Result<(Buffer, Vec<Range<usize>>), DiskError> {
        let whole = 0..buffer.len();
        if self.lost_part_count < Self::MAX_LOST_PART_COUNT {
            let (buffer, parts) = read_sectors(disk, file, offset, buffer)?;
            let unreadable_length: usize = parts.iter().map(Range::len).sum();
            self.lost_part_count += u32::from(unreadable_length == whole.len());
            return Ok((buffer, parts));
        }
        Ok(match take_buffer(disk.run_blocking(Request::Read { file, offset, buffer }))? {
            Some(buffer) => (buffer, Vec::new()),
            None => (Buffer::new(whole.len()), vec![whole]),
        })
    }
}

/// Reads `parts` of `output`, which belongs at `offset`, and splits each that fails. Returns the
/// ranges that remain unread.
fn read_parts(
    disk: &mut impl Disk,
    file: FileId,
    offset: u64,
    output: &mut [u8],
    mut parts: Vec<Range<usize>>,
) -> Result<Vec<Range<usize>>, DiskError> {
    let (mut failed_parts, mut failure_count) = (Vec::new(), 0);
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
            failed_parts.push(part);
        }
    }
    Ok(failed_parts)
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
