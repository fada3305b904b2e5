//! Bounds the cost of the bulk requests in the device by the delay that they cause.

use std::time::Duration;

use qvol_core::{BLOCK_BYTES, REQUEST_COST};

const SMALL_REQUEST_COST: u64 = REQUEST_COST + BLOCK_BYTES;
/// A delay that other programs cause must not stop the bulk work.
const MIN_WINDOW: u64 = 8 * SMALL_REQUEST_COST;
/// More gains no throughput, and is what an idle guest's first request would wait behind.
const MAX_WINDOW: u64 = 4 << 20;
const INITIAL_LIGHT_WINDOW: u64 = 1 << 20;
/// A request that takes this long halves the window, so that a vote waits behind no longer queue.
pub const MAX_LATENCY: Duration = Duration::from_millis(50);
/// A staged write that takes this long halves the staged data that may be pending. The rest then waits
/// in the shard's queue, where the volumes' weights apply.
const MAX_STAGING_LATENCY: Duration = Duration::from_millis(20);
/// A light request is late after twice its quiet latency plus this. The window follows the median,
/// and the p99 needs the rest of the 2 ms that a guest is promised.
const LIGHT_TOLERANCE: Duration = Duration::from_micros(500);
/// A late light request takes 1/8 of the window, and a timely one adds a constant. So the window
/// follows about their median, which the device's own outliers do not move, and nodes that share a
/// device converge on equal windows.
const CUT_DIVISOR: u64 = 8;
const WINDOW_GROWTH: u64 = 64 << 10;
/// After this many late durable writes in a row, the cause is the device and not a pause of it.
const MIN_SLOW_WRITE_COUNT: u32 = 8;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum DeviceState {
    #[default]
    Healthy,
    /// Requests are late although few are in flight.
    Congested,
    /// Every durable write is late.
    Slow,
}

pub struct Window {
    /// Follows the latency of all reads and writes.
    size: u64,
    /// Follows the latency of light requests, and applies while a light guest is active.
    light_size: u64,
    /// Follows the latency of staged writes.
    staging_size: u64,
    /// Of light reads and of light writes: about the lower tercile, while no bulk work runs.
    quiet_latencies: [Duration; 2],
    /// Whether a request has waited for the window since the last light request.
    was_full: bool,
    late_write_count: u32,
}

impl Default for Window {
    fn default() -> Self {
        Self {
            size: MAX_WINDOW,
            light_size: INITIAL_LIGHT_WINDOW,
            staging_size: MAX_WINDOW,
            quiet_latencies: [LIGHT_TOLERANCE; 2],
            was_full: false,
            late_write_count: 0,
        }
    }
}

impl Window {
    pub fn get_size(&self, has_light_guest: bool) -> u64 {
        if has_light_guest { self.size.min(self.light_size) } else { self.size }
    }

    pub fn get_staging_size(&self, has_light_guest: bool) -> u64 {
        self.get_size(has_light_guest).min(self.staging_size)
    }

    pub fn record_staging_latency(&mut self, latency: Duration, cost: u64) {
        let is_late = latency >= MAX_STAGING_LATENCY;
        let size = if is_late { self.staging_size / 2 } else { self.staging_size + cost / 4 };
        self.staging_size = size.clamp(MIN_WINDOW, MAX_WINDOW);
    }

    pub fn get_device_state(&self) -> DeviceState {
        if self.late_write_count >= MIN_SLOW_WRITE_COUNT {
            DeviceState::Slow
        } else if self.size < 3 * MIN_WINDOW {
            DeviceState::Congested
        } else {
            DeviceState::Healthy
        }
    }

    pub fn record_full(&mut self) {
        self.was_full = true;
    }

    /// Follows a request that is late and still running.
    pub fn record_stall(&mut self) {
        self.size = MIN_WINDOW;
    }

    /// Follows every read and write.
    pub fn record_latency(&mut self, latency: Duration, cost: u64, is_durable: bool) {
        let is_late = latency >= MAX_LATENCY;
        let size = if is_late { self.size / 2 } else { self.size + cost };
        self.size = size.clamp(MIN_WINDOW, MAX_WINDOW);
        if is_durable {
            self.late_write_count =
                if is_late { self.late_write_count.saturating_add(1) } else { 0 };
        }
    }

    /// Follows a light request. `is_quiet` says that no bulk request ran at or shortly before its start.
    pub fn record_light_latency(&mut self, latency: Duration, is_write: bool, is_quiet: bool) {
        let quiet_latency = &mut self.quiet_latencies[usize::from(is_write)];
        let was_full = std::mem::take(&mut self.was_full);
        if is_quiet {
            let factor = if latency > *quiet_latency { 17.0 / 16.0 } else { 7.0 / 8.0 };
            *quiet_latency = quiet_latency.mul_f64(factor).clamp(LIGHT_TOLERANCE / 32, MAX_LATENCY);
        } else if latency > 2 * *quiet_latency + LIGHT_TOLERANCE {
            self.light_size -= self.light_size / CUT_DIVISOR;
        } else if was_full {
            self.light_size += WINDOW_GROWTH;
        }
        self.light_size = self.light_size.clamp(MIN_WINDOW, MAX_WINDOW);
    }
}
