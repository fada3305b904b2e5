//! Admits entries at the rate at which the write-back frees the WAL, and keeps space for records.
//!
//! A checkpoint frees its part of the WAL all at once. Writers that took that space at once would then
//! wait for the whole next write-back, so its progress releases the space in small steps.

use std::{mem, time::Duration};

use qvol_core::Priority;

use super::DeviceState;

/// Light requests queue behind the write-back in the device, so it keeps few requests in flight
/// unless it falls behind the writers.
const MIN_WRITE_BACK_DEPTH: usize = 8;
const MAX_WRITE_BACK_DEPTH: usize = 96;
/// Bounds the memory and the wait of the batches that are not durable yet.
const MAX_UNSYNCED_BATCH_COUNT: u64 = 16;
/// On a slow device, the entries of one step share a WAL write, which leaves most of its operations
/// to the write-back.
const STEP_INTERVAL: Duration = Duration::from_millis(500);
/// Each step releases at least this fraction of the WAL, however slow the write-back is. So the WAL
/// absorbs deep queues for about a minute.
const STEP_DIVISOR: u64 = 256;
/// Afterwards the steps shrink with the spare space.
const FREE_STEP_DIVISOR: u64 = 64;

/// Weights, as the WAL counts them since the engine was opened.
#[derive(Clone, Copy, Debug)]
pub struct WalUsage {
    /// Includes staged payloads that are being written.
    pub appended: u64,
    pub unsynced: u64,
    pub checkpointed: u64,
}

pub struct WalCredit {
    wal_bytes: u64,
    /// The weight of a full batch.
    batch_bytes: u64,
    /// The appended weight at which bulk entries wait. Absent while that is the usable space.
    limit: Option<u64>,
    is_write_back_due: bool,
    device_state: DeviceState,
    step_time: Duration,
    /// What the write-back's progress has released since `step_time`.
    step_bytes: u64,
    /// The part of the WAL's used space that the write-back's progress has yet to cover.
    unwritten_bytes: u64,
}

impl WalCredit {
    pub fn new(wal_bytes: u64, batch_bytes: u64) -> Self {
        Self {
            wal_bytes,
            batch_bytes,
            limit: None,
            is_write_back_due: false,
            device_state: DeviceState::Healthy,
            step_time: Duration::ZERO,
            step_bytes: 0,
            unwritten_bytes: 0,
        }
    }

    /// See [`qvol_core::Storage::get_capacity`]. Light entries may take 1/32 of the WAL beyond the
    /// limit of the others, and the last 1/32 is for records alone.
    pub fn get_capacity(&self, priority: Priority, usage: WalUsage) -> u64 {
        let is_healthy = self.device_state == DeviceState::Healthy;
        let limit = self.get_limit(usage);
        let limit = match priority {
            Priority::Light => return (limit + self.wal_bytes / 32).saturating_sub(usage.appended),
            Priority::Background if !is_healthy => limit.saturating_sub(self.batch_bytes / 4),
            Priority::Bulk | Priority::Background => limit,
        };
        let max_unsynced = self.batch_bytes * if is_healthy { MAX_UNSYNCED_BATCH_COUNT } else { 1 };
        limit.saturating_sub(usage.appended).min(max_unsynced.saturating_sub(usage.unsynced))
    }

    /// Whether the write-back needs its maximum depth, at which it slows the WAL's writes too.
    pub fn is_write_back_behind(&self, usage: WalUsage) -> bool {
        self.is_write_back_due && self.get_limit(usage) < usage.appended + self.wal_bytes / 8
    }

    /// Returns how many requests the write-back should have started at once.
    pub fn get_write_back_depth(&self, usage: WalUsage) -> usize {
        if self.device_state != DeviceState::Healthy {
            return MIN_WRITE_BACK_DEPTH;
        }
        // The first write-back starts with 3/16 of the WAL as credit. The maximum applies below 2/16.
        let credit = self.get_limit(usage).saturating_sub(usage.appended);
        let pressure = (3.0 - 16.0 * credit as f64 / self.wal_bytes as f64).clamp(0.0, 1.0);
        MIN_WRITE_BACK_DEPTH
            + ((MAX_WRITE_BACK_DEPTH - MIN_WRITE_BACK_DEPTH) as f64 * pressure) as usize
    }

    /// Says whether a write-back is due or running. Call it when that changes, and after each
    /// checkpoint. A third of the free space is released at once, to cover pauses of the write-back.
    pub fn start_period(&mut self, is_write_back_due: bool, usage: WalUsage) {
        self.is_write_back_due = is_write_back_due;
        self.unwritten_bytes = usage.appended.saturating_sub(usage.checkpointed);
        let free_bytes = self.get_usable_end(usage).saturating_sub(usage.appended);
        self.limit = Some(usage.appended + free_bytes / 3);
        self.bound_limit(usage);
    }

    /// Follows `finished_count` units of the write-back's work. The free space is shared evenly among
    /// those and the `remaining_count` others, so it lasts until the checkpoint.
    pub fn record_progress(
        &mut self,
        finished_count: usize,
        remaining_count: usize,
        usage: WalUsage,
    ) {
        let (finished_count, remaining_count) = (finished_count as u64, remaining_count as u64);
        let get_share = |bytes| bytes * finished_count / (finished_count + remaining_count).max(1);
        let bytes = get_share(self.get_withheld_bytes(usage));
        self.unwritten_bytes -= get_share(self.unwritten_bytes);
        self.step_bytes += bytes;
        self.release_bytes(bytes, usage);
    }

    /// Call it after each poll of the device.
    pub fn advance_time(&mut self, now: Duration, device_state: DeviceState, usage: WalUsage) {
        self.device_state = device_state;
        let mut bytes = 0;
        if now >= self.step_time + STEP_INTERVAL {
            self.step_time = now;
            let min_bytes = match self.is_write_back_due {
                true => (self.wal_bytes / STEP_DIVISOR)
                    .min(self.get_spare_bytes(usage) / FREE_STEP_DIVISOR),
                false => self.batch_bytes,
            };
            bytes = min_bytes.saturating_sub(mem::take(&mut self.step_bytes));
        }
        self.release_bytes(bytes, usage);
    }

    fn get_usable_end(&self, usage: WalUsage) -> u64 {
        usage.checkpointed + self.wal_bytes / 16 * 15
    }

    fn get_limit(&self, usage: WalUsage) -> u64 {
        self.limit.unwrap_or(u64::MAX).min(self.get_usable_end(usage))
    }

    fn get_withheld_bytes(&self, usage: WalUsage) -> u64 {
        self.get_usable_end(usage) - self.get_limit(usage)
    }

    /// Returns the withheld space that is not needed to admit entries at the write-back's rate until
    /// the checkpoint. On a slow device that is minutes away, and writers would get nothing meanwhile.
    fn get_spare_bytes(&self, usage: WalUsage) -> u64 {
        let is_healthy = self.device_state == DeviceState::Healthy;
        let needed_bytes = if is_healthy { 0 } else { self.unwritten_bytes };
        self.get_withheld_bytes(usage).saturating_sub(needed_bytes)
    }

    fn release_bytes(&mut self, bytes: u64, usage: WalUsage) {
        self.limit = Some(self.get_limit(usage) + bytes);
        self.bound_limit(usage);
    }

    /// A burst would take a slow device long to write back, and leave too little for that time.
    fn bound_limit(&mut self, usage: WalUsage) {
        self.limit = match (self.is_write_back_due, self.device_state) {
            (true, DeviceState::Healthy) => self.limit,
            (false, DeviceState::Healthy | DeviceState::Congested) => None,
            _ => Some(self.get_limit(usage).min(usage.appended + self.batch_bytes)),
        };
    }
}
