//! Decides when the open generation is closed.

use std::time::Duration;

use qvol_core::BLOCK_BYTES;

use crate::wal::Wal;

/// A generation is closed after this long without a write, so that an idle node holds no data.
const QUIET_TIMEOUT: Duration = Duration::from_secs(3);
/// A generation is closed at this age if writing it back matters for free space.
const URGENT_TIMEOUT: Duration = Duration::from_millis(500);
/// A generation is closed at this age if guests wait for its checkpoint.
const AWAITED_TIMEOUT: Duration = Duration::from_millis(50);
/// Each attempt at a failed checkpoint repeats its whole write-back.
pub const RETRY_DELAY: Duration = Duration::from_millis(500);
/// A start gives up after this many attempts. That exceeds those after which a replica is damaged.
pub const MAX_START_ATTEMPT_COUNT: u32 = 24;

/// Returns the weight at which a generation is closed. While one is written back, the WAL has room
/// for the next and for half of a third.
fn get_max_weight(wal: &Wal) -> u64 {
    wal.get_capacity() * 3 / 8
}

#[derive(Default)]
pub struct OpenGeneration {
    start_weight: u64,
    /// The times of its first and last change of blocks.
    change_times: Option<(Duration, Duration)>,
    discarded_block_count: u64,
    /// Of the writes that were too small for an extent.
    small_block_count: u64,
}

impl OpenGeneration {
    /// Returns a generation that starts at the end of `wal`.
    pub fn new(wal: &Wal) -> Self {
        Self { start_weight: wal.appended_weight, ..Self::default() }
    }

    pub fn record_change(&mut self, now: Duration, discarded_block_count: u64) {
        self.change_times.get_or_insert((now, now)).1 = now;
        self.discarded_block_count =
            self.discarded_block_count.saturating_add(discarded_block_count);
    }

    pub fn record_small_write(&mut self, block_count: u64) {
        self.small_block_count += block_count;
    }

    /// Whether it is full, and its small writes came at `min_rate` blocks a second or more.
    pub fn is_burst(&self, wal: &Wal, min_rate: u64) -> bool {
        let duration = self.change_times.map_or(Duration::ZERO, |(first, last)| last - first);
        let min_count = duration.as_secs_f64() * min_rate as f64;
        min_rate == 0
            || (min_rate < u64::MAX
                && self.is_full(wal)
                && self.small_block_count as f64 > min_count)
    }

    /// Whether it becomes due even if nothing more is written.
    pub fn has_changes(&self) -> bool {
        self.change_times.is_some()
    }

    /// Has the generation written back soon, even if it changes no block.
    pub fn request_write_back(&mut self, now: Duration) {
        self.record_change(now, u64::MAX);
    }

    pub fn is_full(&self, wal: &Wal) -> bool {
        wal.appended_weight - self.start_weight >= get_max_weight(wal)
    }

    /// Whether a record of `record_bytes` has to start the next generation. With the gap that it can
    /// leave at the ring's end, it would otherwise wait for the checkpoint of its own generation.
    pub fn must_close_before(&self, wal: &Wal, record_bytes: usize) -> bool {
        let weight = wal.appended_weight - self.start_weight;
        weight > 0 && weight + 2 * record_bytes as u64 > 2 * get_max_weight(wal)
    }

    /// Whether it should be closed if guests wait for its checkpoint.
    pub fn is_due_if_awaited(&self, now: Duration) -> bool {
        self.change_times.is_some_and(|(first_time, _)| now >= first_time + AWAITED_TIMEOUT)
    }

    /// Whether it should be closed although it is not full.
    pub fn is_due(&self, now: Duration, wal: &Wal, is_disk_full: impl FnOnce() -> bool) -> bool {
        let Some((first_time, last_time)) = self.change_times else { return false };
        let frees_much = self.discarded_block_count >= get_max_weight(wal) / BLOCK_BYTES;
        now >= last_time + QUIET_TIMEOUT
            || (now >= first_time + URGENT_TIMEOUT && (frees_much || is_disk_full()))
    }
}
