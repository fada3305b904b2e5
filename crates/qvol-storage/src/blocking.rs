//! The I/O of a start. It repeats a request that fails, and confines a read error to its sectors.

use std::{ops::Range, time::Duration};

use bytes::Bytes;
use rangemap::RangeSet;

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
/// This many failed reads in a row of the same sectors rule out an intermittent error.
const PERMANENT_FAILURE_COUNT: usize = 32;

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

/// Fills `buffer` from `offset`. Returns it with zeroes for the sectors that are missing or stay
/// unreadable for [`FAILURE_TIMEOUT`], and their ranges within it. A lack of resources is an error,
/// not damage, and so are failures that are still intermittent after that time.
pub fn read_sectors(
    disk: &mut impl Disk,
    file: FileId,
    offset: u64,
    buffer: Buffer,
) -> Result<(Buffer, RangeSet<usize>), DiskError> {
    SectorReader::default().read_sectors(disk, file, offset, buffer)
}

/// Reads the parts of one large file as [`read_sectors`] does, in a bounded time even if none is readable.
#[derive(Default)]
pub struct SectorReader {
    /// The parts that stayed unreadable for [`FAILURE_TIMEOUT`] in some sectors, and in all.
    damaged_part_count: u32,
    lost_part_count: u32,
}

impl SectorReader {
    /// Once this many parts have had one kind of defect, its cause is no outage.
    const MAX_PART_COUNT: u32 = 2;

    pub fn read_sectors(
        &mut self,
        disk: &mut impl Disk,
        file: FileId,
        offset: u64,
        buffer: Buffer,
    ) -> Result<(Buffer, RangeSet<usize>), DiskError> {
        let length = buffer.len();
        let is_lost = |ranges: &RangeSet<usize>| ranges.first() == Some(&(0..length));
        if self.lost_part_count >= Self::MAX_PART_COUNT {
            let result = disk.run_blocking(Request::Read { file, offset, buffer });
            return Ok(match take_buffer(result)? {
                Some(buffer) => (buffer, RangeSet::new()),
                None => (Buffer::new(length), RangeSet::from_iter(Some(0..length))),
            });
        }
        if self.damaged_part_count >= Self::MAX_PART_COUNT {
            let (buffer, ranges) =
                read_with_delays(disk, file, offset, Buffer::new(length), SHORT_RETRY_DELAYS)?;
            if !is_lost(&ranges) {
                return Ok((buffer, ranges));
            }
        }
        let delays = [SHORT_RETRY_DELAYS, LONG_RETRY_DELAYS].concat();
        let (buffer, ranges) = read_with_delays(disk, file, offset, buffer, &delays)?;
        self.damaged_part_count += u32::from(!ranges.is_empty());
        self.lost_part_count += u32::from(is_lost(&ranges));
        Ok((buffer, ranges))
    }
}

/// Repeats the whole read after each of `delays`, and then looks for the sectors that fail.
fn read_with_delays(
    disk: &mut impl Disk,
    file: FileId,
    offset: u64,
    buffer: Buffer,
    delays: &[Duration],
) -> Result<(Buffer, RangeSet<usize>), DiskError> {
    let (length, mut first_buffer) = (buffer.len(), Some(buffer));
    let result = run_with_delays(disk, delays, || {
        let buffer = first_buffer.take().unwrap_or_else(|| Buffer::new(length));
        Request::Read { file, offset, buffer }
    });
    if let Some(buffer) = take_buffer(result)? {
        return Ok((buffer, RangeSet::new()));
    }
    let mut output = Buffer::new(length);
    let ranges = find_unreadable_ranges(length, |part| {
        let (offset, buffer) = (offset + part.start as u64, Buffer::new(part.len()));
        let buffer = take_buffer(disk.run_blocking(Request::Read { file, offset, buffer }))?;
        Ok(buffer.inspect(|buffer| output[part].copy_from_slice(buffer)).is_some())
    })?;
    let ranges =
        ranges.ok_or_else(|| DiskError::Failed(format!("reads of {file} fail intermittently")))?;
    for range in ranges.iter() {
        let offset = offset + range.start as u64;
        tracing::error!(%file, offset, length = range.len(), "sectors are unreadable");
    }
    Ok((output, ranges))
}

/// Passes the parts of `0..length` to `read_part`, and splits each for which that returns false.
/// Returns the ranges that remain unread, or `None` if they keep changing.
fn find_unreadable_ranges(
    length: usize,
    mut read_part: impl FnMut(Range<usize>) -> Result<bool, DiskError>,
) -> Result<Option<RangeSet<usize>>, DiskError> {
    let (mut parts, mut failed_parts) = (Vec::from(split_range(0..length)), Vec::new());
    let mut failure_count = 0;
    while let Some(part) = parts.pop() {
        if read_part(part.clone())? {
            continue;
        }
        failure_count += 1;
        if part.len() > SECTOR_SIZE && failure_count < MAX_READ_FAILURE_COUNT {
            parts.extend(split_range(part));
        } else {
            failed_parts.push(part);
        }
    }
    let (mut failure_count, mut has_progressed) = (0, false);
    while !failed_parts.is_empty() && failure_count < PERMANENT_FAILURE_COUNT {
        let old_count = failed_parts.len();
        for part in std::mem::take(&mut failed_parts) {
            failed_parts.extend((!read_part(part.clone())?).then_some(part));
        }
        failure_count += old_count;
        if (1..old_count).contains(&failed_parts.len()) {
            // The end of an outage explains one pass that reads more, but not two.
            if has_progressed {
                return Ok(None);
            }
            (failure_count, has_progressed) = (0, true);
        }
    }
    Ok(Some(RangeSet::from_iter(failed_parts)))
}

/// Splits at a power of two, so that the parts suit any sector size for as long as possible.
fn split_range(range: Range<usize>) -> [Range<usize>; 2] {
    let middle = range.start + range.len().next_power_of_two() / 2;
    [middle..range.end, range.start..middle]
}

fn take_buffer(result: DiskResult) -> Result<Option<Buffer>, DiskError> {
    match result {
        Ok(Response::Data(buffer)) => Ok(Some(buffer)),
        Ok(_) | Err(DiskError::Failed(_) | DiskError::Missing(_)) => Ok(None),
        Err(error) => Err(error),
    }
}
