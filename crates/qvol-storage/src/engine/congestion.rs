//! Keeps a slow disk responsive, because it may be in a volume's only majority.
//!
//! A long queue does not make such a disk faster, and every WAL write waits in it. Delaying batches
//! cannot slow writers to its rate either, because promises and configs would wait too. So the write-back
//! keeps few requests in flight, and its progress earns the *credit* that new data needs.
//! See `journal/stalls.md`.

use std::{mem, time::Duration};

use qvol_core::BLOCK_BYTES;

use super::Engine;
use crate::Disk;

/// WAL writes and guest reads queue behind the write-back's requests in the device, so the write-back keeps
/// few in flight unless it falls behind the writers.
const MIN_QUEUE_DEPTH: usize = 8;
const MAX_QUEUE_DEPTH: usize = 96;
/// A request that takes this long halves the depth's limit, and a faster one adds 1.
const MAX_REQUEST_TIME: Duration = Duration::from_millis(50);
/// Below this limit, the disk is congested.
const MIN_UNCONGESTED_DEPTH: usize = 3 * MIN_QUEUE_DEPTH;
/// A sync takes the device several operations, so fewer are in flight.
const CONGESTED_SYNC_DEPTH: usize = 2;
/// The syncs of one replica's files take about as long as the write-back of this many changes.
const SYNC_CHANGE_COUNT: usize = 48;
/// Credit is earned in steps of this many changes, so that entries share WAL writes and leave most
/// of the disk's operations to the write-back.
const CREDIT_STEP_CHANGE_COUNT: usize = 32;
const CHECKPOINT_COPY_COUNT: usize = 2;

pub struct Congestion {
    depth_limit: usize,
    /// Negative after an entry that was larger than the credit.
    credit_bytes: i64,
    uncredited_change_count: usize,
    /// When the WAL last started a batch, or had no full one waiting.
    pub wal_ready_time: Duration,
}

impl Default for Congestion {
    fn default() -> Self {
        Self {
            depth_limit: MAX_QUEUE_DEPTH,
            credit_bytes: 0,
            uncredited_change_count: 0,
            wal_ready_time: Duration::ZERO,
        }
    }
}

impl Congestion {
    /// Records a write-back's read or write that has just completed after `latency`.
    pub fn record_latency(&mut self, latency: Duration) {
        let is_late = latency >= MAX_REQUEST_TIME;
        let limit = if is_late { self.depth_limit / 2 } else { self.depth_limit + 1 };
        self.depth_limit = limit.clamp(MIN_QUEUE_DEPTH, MAX_QUEUE_DEPTH);
    }
}

impl<D: Disk> Engine<D> {
    pub(super) fn get_write_back_queue_depth(&self) -> usize {
        let running = self.checkpointer.running.as_ref();
        if self.is_congested() && running.is_some_and(|running| running.write_back.is_syncing()) {
            return CONGESTED_SYNC_DEPTH;
        }
        // A write-back starts with half a generation of headroom. The maximum applies below 0.35.
        let headroom = self.get_headroom().unwrap_or(0.0) / self.get_generation_weight() as f64;
        let pressure = ((0.5 - headroom) / 0.15).clamp(0.0, 1.0);
        let extra_depth = ((MAX_QUEUE_DEPTH - MIN_QUEUE_DEPTH) as f64 * pressure) as usize;
        (MIN_QUEUE_DEPTH + extra_depth).min(self.congestion.depth_limit)
    }

    /// A stuck WAL shows congestion long before a write-back does, by when writers could have filled it.
    pub(super) fn detect_stuck_wal(&mut self) {
        if !self.wal.has_full_batch_waiting() {
            self.congestion.wal_ready_time = self.now;
        } else if self.now >= self.congestion.wal_ready_time + MAX_REQUEST_TIME {
            self.congestion.depth_limit = MIN_QUEUE_DEPTH;
        }
    }

    fn is_congested(&self) -> bool {
        self.congestion.depth_limit < MIN_UNCONGESTED_DEPTH
    }

    pub(super) fn has_credit_for(&self, payload_bytes: usize) -> bool {
        let is_earned = || {
            self.checkpointer.running.is_none()
                || self.congestion.credit_bytes >= payload_bytes as i64
        };
        !self.is_congested()
            || (self.wal.get_unsynced_weight() < self.wal.get_full_batch_weight() && is_earned())
    }

    /// One batch, so that a write-back's start or a short pause of the disk delays no write.
    pub(super) fn reset_credit(&mut self) {
        self.congestion.credit_bytes = self.wal.get_full_batch_weight() as i64;
    }

    /// A discard costs the write-back as much as a block does.
    pub(super) fn spend_credit(&mut self, payload_bytes: usize) {
        if self.is_congested() {
            self.congestion.credit_bytes -= (payload_bytes as i64).max(BLOCK_BYTES as i64);
        }
    }

    /// Follows the write-back of `change_count` changes. The free part of the WAL is shared evenly among
    /// the checkpoint's remaining work, so the credit never dries up, and the WAL never fills.
    pub(super) fn earn_credit_for_changes(&mut self, change_count: usize) {
        self.congestion.uncredited_change_count += change_count;
        if self.congestion.uncredited_change_count < CREDIT_STEP_CHANGE_COUNT {
            return;
        }
        let change_count = mem::take(&mut self.congestion.uncredited_change_count);
        // The checkpoint's writes count as one more replica.
        let final_count = (self.state.replicas.len() + 1) * SYNC_CHANGE_COUNT;
        let remaining_count = self.get_write_back().get_dirty_count() + final_count;
        self.earn_credit(change_count, remaining_count);
    }

    /// Follows a sync of the write-back, or a write of the checkpoint.
    pub(super) fn earn_credit_for_sync(&mut self) {
        let remaining_count = self.get_write_back().get_request_count() + CHECKPOINT_COPY_COUNT;
        self.earn_credit(1, remaining_count);
    }

    fn earn_credit(&mut self, finished_count: usize, remaining_count: usize) {
        if !self.is_congested() {
            return self.reset_credit();
        }
        let claimed_bytes = self.get_backlog_bytes() + self.congestion.credit_bytes.max(0) as u64;
        let free_bytes = self.get_usable_wal_bytes().saturating_sub(claimed_bytes) as usize;
        let share_bytes = free_bytes * finished_count / (finished_count + remaining_count);
        self.congestion.credit_bytes += share_bytes as i64;
    }
}
