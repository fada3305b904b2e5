//! Tells the WAL's credit how far the write-back is.

use qvol_core::Priority;

use super::Engine;
use crate::{
    Disk,
    flow::{DeviceState, WalUsage},
};

/// A sync takes the device several operations, so a congested one gets few at a time.
const CONGESTED_SYNC_DEPTH: usize = 2;
/// The syncs of one replica's files take about as long as the write-back of this many changes.
const SYNC_CHANGE_COUNT: usize = 48;
/// Progress is reported in steps of this many changes, so that entries share WAL writes and leave
/// most of a slow device's operations to the write-back.
const STEP_CHANGE_COUNT: usize = 32;
const CHECKPOINT_COPY_COUNT: usize = 2;

impl<D: Disk> Engine<D> {
    pub(super) fn get_wal_usage(&self) -> WalUsage {
        WalUsage {
            appended: self.wal.appended_weight + self.stager.get_pending_bytes(),
            unsynced: self.wal.get_unsynced_weight(),
            checkpointed: self.checkpointer.checkpointed_weight,
        }
    }

    pub(super) fn compute_capacity(&self, priority: Priority) -> u64 {
        if priority != Priority::Light && self.stager.is_backlogged(self.io.get_window()) {
            return 0;
        }
        self.credit.get_capacity(priority, self.get_wal_usage())
    }

    /// Whether the writes of other replicas wait for the write-back.
    pub(super) fn is_write_back_blocking(&self) -> bool {
        let usage = WalUsage { unsynced: 0, ..self.get_wal_usage() };
        self.state.replicas.len() > 1
            && (self.wal.is_waiting_for_space()
                || self.credit.get_capacity(Priority::Bulk, usage) == 0)
    }

    pub(super) fn get_write_back_queue_depth(&self) -> usize {
        if self.io.get_device_state() != DeviceState::Healthy && self.checkpointer.is_syncing() {
            return CONGESTED_SYNC_DEPTH;
        }
        self.credit.get_write_back_depth(self.get_wal_usage())
    }

    /// Follows the write-back of some changes.
    pub(super) fn earn_credit_for_changes(&mut self) {
        let Some(change_count) = self.get_write_back().take_progress(STEP_CHANGE_COUNT) else {
            return;
        };
        // The checkpoint's writes count as one more replica.
        let final_count = (self.state.replicas.len() + 1) * SYNC_CHANGE_COUNT;
        let remaining_count = self.get_write_back().get_dirty_count() + final_count;
        self.credit.record_progress(change_count, remaining_count, self.get_wal_usage());
    }

    /// Follows a sync of the write-back, or a write of the checkpoint.
    pub(super) fn earn_credit_for_sync(&mut self) {
        let remaining_count = self.get_write_back().get_request_count() + CHECKPOINT_COPY_COUNT;
        self.credit.record_progress(1, remaining_count, self.get_wal_usage());
    }
}
