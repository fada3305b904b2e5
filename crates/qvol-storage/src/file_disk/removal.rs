//! Frees a file's blocks in small steps before it is unlinked.
//!
//! On a file system that is mounted with `discard`, unlinking a large file sends all its extents to
//! the device at once, and other I/O waits behind them. A volume's replicas are all deleted at the
//! same time, so no quorum hides that. See `journal/stall-tails.md`.

use std::{fs::File, io, ops::Range};

use qvol_core::REQUEST_COST;
use rustix::{
    fs::{SeekFrom, seek},
    io::Errno,
};

use super::directory::punch_hole;

pub fn punch_durably(file: &File, ranges: &[Range<u64>]) -> io::Result<()> {
    ranges.iter().try_for_each(|bytes| punch_hole(file, bytes.start, bytes.end - bytes.start))?;
    // A journaled file system would collect the discards of many steps until its next commit.
    file.sync_data().map_err(super::convert_sync_error)
}

/// Punches up to `length` bytes of data at or after `offset`; a hole costs nothing. Returns the offset
/// after them, or `None` if there is no such data.
pub fn free_next_data(file: &File, offset: u64, length: u64) -> io::Result<Option<u64>> {
    let (mut bytes, mut remaining_bytes) = (offset..offset, length);
    while remaining_bytes > 0 {
        // `SeekFrom::Hole` would walk all of a dense file's extents in each step.
        match seek(file, SeekFrom::Data(bytes.end)) {
            Err(Errno::NXIO) => break,
            start => bytes.end = start? + REQUEST_COST,
        }
        remaining_bytes = remaining_bytes.saturating_sub(REQUEST_COST);
    }
    if bytes.is_empty() {
        return Ok(None);
    }
    punch_durably(file, std::slice::from_ref(&bytes))?;
    Ok(Some(bytes.end))
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::{FileExt, MetadataExt};

    use super::*;

    const STEP_BYTES: u64 = 4 << 20;

    #[test]
    fn each_step_frees_a_bounded_range_and_holes_take_no_step() {
        let (file, data) = (tempfile::tempfile().unwrap(), vec![1; STEP_BYTES as usize]);
        for index in [0, 1, 2, 10_000] {
            file.write_all_at(&data, index * STEP_BYTES).unwrap();
        }
        file.set_len(20_000 * STEP_BYTES).unwrap();
        let (mut remaining_step_counts, mut offset) = (Vec::new(), 0);
        while let Some(next_offset) = free_next_data(&file, offset, STEP_BYTES).unwrap() {
            remaining_step_counts.push(file.metadata().unwrap().blocks() * 512 / STEP_BYTES);
            offset = next_offset;
        }
        assert_eq!(remaining_step_counts, [3, 2, 1, 0]);
    }

    #[test]
    fn one_step_frees_many_scattered_blocks() {
        let file = tempfile::tempfile().unwrap();
        (0..200).for_each(|index| file.write_all_at(&[1; 4096], index * STEP_BYTES).unwrap());
        let free_step = |offset: &u64| free_next_data(&file, *offset, STEP_BYTES).unwrap();
        assert_eq!(std::iter::successors(free_step(&0), free_step).count(), 2);
    }
}
