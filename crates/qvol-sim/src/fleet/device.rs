//! A link or a disk that guest traffic shares with bulk transfers.

use std::{collections::VecDeque, time::Duration};

/// What one bulk transfer moves in its turn: a TCP segmentation burst, or one disk request.
const BURST_BYTES: usize = 64 << 10;

/// Serves bulk transfers in order. A small transfer waits for one burst of each of them.
pub(super) struct Device {
    bytes_per_second: u64,
    small_end_time: Duration,
    bulk_end_times: VecDeque<Duration>,
}

impl Device {
    pub fn new(bytes_per_second: u64) -> Self {
        Self { bytes_per_second, small_end_time: Duration::ZERO, bulk_end_times: VecDeque::new() }
    }

    fn get_transfer_time(&self, bytes: usize) -> Duration {
        Duration::from_nanos(bytes as u64 * 1_000_000_000 / self.bytes_per_second)
    }

    /// Returns when the transfer ends.
    pub fn start_transfer(&mut self, now: Duration, bytes: usize) -> Duration {
        while self.bulk_end_times.pop_front_if(|end_time| *end_time <= now).is_some() {}
        let transfer_time = self.get_transfer_time(bytes);
        if bytes > BURST_BYTES {
            let end_time = self.bulk_end_times.back().unwrap_or(&now).max(&now).to_owned();
            self.bulk_end_times.push_back(end_time + transfer_time);
            return end_time + transfer_time;
        }
        let wait = self.get_transfer_time(BURST_BYTES * self.bulk_end_times.len());
        if let Some(end_time) = self.bulk_end_times.back_mut() {
            *end_time += transfer_time;
        }
        self.small_end_time = self.small_end_time.max(now) + transfer_time;
        self.small_end_time + wait
    }
}
