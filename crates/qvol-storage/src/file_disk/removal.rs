//! Frees a file's blocks in small steps before it is unlinked.
//!
//! On a file system that is mounted with `discard`, unlinking a large file sends all its extents to
//! the device at once, and other I/O waits behind them. A volume's replicas are all deleted at the
//! same time, so no quorum hides that. See `journal/stall-tails.md`.

use std::{
    fs::File,
    io,
    time::{Duration, Instant},
};

use rustix::{
    fs::{SeekFrom, seek},
    io::Errno,
};

use super::directory::punch_hole;

const STEP_BYTES: u64 = 4 << 20;
/// Each step is followed by a pause of this many times its duration.
const PAUSE_FACTOR: u32 = 3;

/// Punches all data of `file`, and calls `sleep` after each step.
pub fn free_gradually(file: &File, mut sleep: impl FnMut(Duration)) -> io::Result<()> {
    let mut offset = 0;
    loop {
        let start_time = Instant::now();
        offset = match seek(file, SeekFrom::Data(offset)) {
            Err(Errno::NXIO) => return Ok(()),
            result => result?,
        };
        punch_hole(file, offset, STEP_BYTES)?;
        // A journaled file system would collect the discards of all steps until its next commit.
        file.sync_data()?;
        offset += STEP_BYTES;
        sleep(start_time.elapsed() * PAUSE_FACTOR);
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::{FileExt, MetadataExt};

    use super::*;

    #[test]
    fn each_step_frees_a_bounded_range_and_holes_take_no_step() {
        let (file, data) = (tempfile::tempfile().unwrap(), vec![1; STEP_BYTES as usize]);
        for index in [0, 1, 2, 10_000] {
            file.write_all_at(&data, index * STEP_BYTES).unwrap();
        }
        file.set_len(20_000 * STEP_BYTES).unwrap();
        let mut remaining_step_counts = Vec::new();
        let record_step =
            |_| remaining_step_counts.push(file.metadata().unwrap().blocks() * 512 / STEP_BYTES);
        free_gradually(&file, record_step).unwrap();
        assert_eq!(remaining_step_counts, [3, 2, 1, 0]);
    }
}
