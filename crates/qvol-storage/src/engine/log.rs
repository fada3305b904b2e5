//! The write path: admission, logging, and pacing of the WAL.

use std::time::Duration;

use qvol_core::{ReplicaId, StorageError};

use super::{Engine, Purpose};
use crate::{
    Disk, DiskError, DiskResult, FileId,
    io::FailureStreak,
    mutation::{Change, ChangeContent, Mutation, Placement},
    replica::MissingPage,
    wal::WalWrite,
};

/// While a write-back runs, the WAL's headroom is used up no faster than in this time.
const PACING_TIME: Duration = Duration::from_millis(15);
const MAX_BATCH_DELAY: Duration = Duration::from_millis(30);

impl<D: Disk> Engine<D> {
    /// Checks that the replica can take changes with `payload_bytes` of data.
    pub(super) fn admit_changes(
        &self,
        replica: ReplicaId,
        payload_bytes: usize,
    ) -> Result<(), StorageError> {
        self.state.get_healthy_replica(replica).ok_or(StorageError::Unavailable)?;
        if payload_bytes > 0 && !self.has_space_for(payload_bytes as u64) {
            return Err(StorageError::NoSpace);
        }
        // Mutations wait in memory while the WAL is full.
        let capacity = self.wal.get_capacity();
        if self.get_backlog_bytes() > capacity + capacity.clamp(16 << 20, 128 << 20) {
            return Err(StorageError::Busy);
        }
        Ok(())
    }

    /// Copies the data of `change` to aligned memory, and decides whether it bypasses the WAL.
    pub(super) fn prepare_change(&mut self, replica: ReplicaId, mut change: Change) -> Change {
        let blocks = change.get_blocks();
        let block_count = blocks.end - blocks.start;
        self.last_use_time = self.now;
        let is_discard = matches!(change.content, ChangeContent::Zero { .. });
        self.checkpointer.record_change(self.now, if is_discard { block_count } else { 0 });
        let Some(payload) = change.get_payload_mut() else { return change };
        self.reclaimer.record_write(self.now);
        payload.bytes = self.write_arena.copy(&payload.bytes).freeze();
        if block_count >= self.options.min_bypass_blocks
            && block_count == payload.checksums.len() as u64
            && !self.estimate_space().is_full
            && let Some(state) = self.state.get_replica(replica)
        {
            let writing_back = self.checkpointer.get_running_generation();
            match state.find_free_side(blocks.clone(), writing_back, &mut self.table_cache) {
                Ok(Some(side))
                    if self.reclaimer.conflicts_with(FileId::Blocks(replica, side), blocks) => {}
                Ok(side) => payload.placement = side.map(Placement::from),
                Err(MissingPage(page)) => self.prefetch_table(replica, page),
            }
            self.reclaimer.record_bypass(self.now);
        }
        change
    }

    pub(super) fn log_mutation(&mut self, mutation: Mutation) {
        let position = self.wal.append(&mutation);
        self.state.apply_and_report(mutation, position, |replica, blocks| {
            self.bypassed_ranges.push_back((position, replica, blocks));
        });
        if self.get_open_weight() >= self.get_generation_weight() {
            self.close_generation();
        }
    }

    pub(super) fn advance_wal(&mut self) {
        while self.wal.has_startable_batch() {
            if self.now < self.next_batch_time {
                self.start_timer(self.next_batch_time);
                break;
            }
            let weight =
                self.wal.start_batch(|write, request| self.io.start(Purpose::Wal(write), request));
            self.congestion.wal_ready_time = self.now;
            // Unused time is credited only briefly, so that a burst stays small.
            let start = self.now.saturating_sub(PACING_TIME / 8).max(self.next_batch_time);
            self.next_batch_time = start + self.get_batch_delay(weight);
        }
        self.wal.write_frames(self.now, &mut self.io_arena, |write, request| {
            self.io.start(Purpose::Wal(write), request);
        });
    }

    /// The rest is kept for records, for slow syncs and for the first writes after a restart.
    pub(super) fn get_usable_wal_bytes(&self) -> u64 {
        self.wal.get_capacity() / 16 * 15
    }

    /// Returns the usable bytes of the WAL that are free, less the dirty part of the running
    /// checkpoint.
    ///
    /// A checkpoint frees its part of the WAL all at once. This measure changes smoothly instead.
    pub(super) fn get_headroom(&self) -> Option<f64> {
        let withheld =
            self.get_generation_weight() as f64 * self.checkpointer.get_dirty_fraction()?;
        let used = self.wal.started_weight - self.checkpointer.checkpointed_weight;
        Some(self.get_usable_wal_bytes() as f64 - used as f64 - withheld)
    }

    /// Returns how long a batch of `weight` holds up the next one. The rate of writers that outrun
    /// the write-back falls with the headroom until it matches the write-back's, so they never stall.
    fn get_batch_delay(&self, weight: u64) -> Duration {
        // At this floor the last sixteenth of the WAL lasts for 32 times `PACING_TIME`.
        let min_headroom = self.wal.get_capacity() as f64 / 512.0;
        self.get_headroom().map_or(Duration::ZERO, |headroom| {
            PACING_TIME.mul_f64(weight as f64 / headroom.max(min_headroom)).min(MAX_BATCH_DELAY)
        })
    }

    pub(super) fn finish_wal_write(&mut self, write: WalWrite, result: DiskResult) {
        match (write, result) {
            (WalWrite::Frame { sequence }, Ok(_)) => {
                self.log_failures = FailureStreak::default();
                self.wal.finish_frame(sequence);
            }
            (WalWrite::Frame { sequence }, Err(error)) => {
                self.wal.fail_frame(sequence, self.now);
                self.handle_log_failure(error);
            }
            (WalWrite::Bypass { sequence, file }, result) => {
                self.wal.finish_bypass(sequence, result.is_ok());
                let Err(error) = result else { return };
                if let Some(replica) =
                    file.get_replica().and_then(|id| self.state.replicas.get_mut(&id))
                {
                    replica.has_failed_bypass = true;
                }
                // The error may belong to an unsynced write of the running write-back.
                self.checkpointer.require_retry();
                self.handle_write_failure(&error);
            }
        }
    }

    /// Handles a failed write of the WAL or the checkpoint. The caller writes all of it again, so
    /// nothing is lost. But a disk that has failed for good has to be replaced.
    pub(super) fn handle_log_failure(&mut self, error: DiskError) {
        self.handle_write_failure(&error);
        if let DiskError::Failed(reason) = error
            && self.log_failures.record_failure(self.now)
        {
            for replica in self.state.list_replicas() {
                self.damage_replica(replica, reason.clone());
            }
        }
    }

    /// Handles a failed request whose effect is repeated, or is not needed.
    pub(super) fn handle_write_failure(&mut self, error: &DiskError) {
        tracing::warn!(%error, "a disk request failed");
        if *error == DiskError::NoSpace {
            self.release_reserve_file();
        }
    }
}
