//! The write path: admission and logging.

use qvol_core::{BLOCK_SIZE, Priority, ReplicaId, StorageError, WalPosition};

use super::{Engine, Purpose};
use crate::{
    Disk, DiskError, DiskResult,
    flow::StagingKey,
    io::FailureStreak,
    mutation::{Change, ChangeContent, Mutation, Placement, ReplicaMutation},
    wal::WalWrite,
};

/// A smaller copy loses more by the fence after it than it gains. See `journal/wal-stamps.md`.
const MIN_UNCACHED_BYTES: usize = 32 << 10;

impl<D: Disk> Engine<D> {
    pub(super) fn admit_changes(&self, replica: ReplicaId) -> Result<(), StorageError> {
        self.state.get_healthy_replica(replica).ok_or(StorageError::Unavailable)?;
        if self.wal.is_backlog_full(self.checkpointer.checkpointed_weight) {
            return Err(StorageError::Busy);
        }
        Ok(())
    }

    /// Logs the mutation that `build_mutation` makes of `change`, with its data in aligned memory.
    pub(super) fn log_change(
        &mut self,
        replica: ReplicaId,
        mut change: Change,
        build_mutation: impl FnOnce(Change) -> ReplicaMutation,
    ) {
        let blocks = change.get_blocks();
        let block_count = blocks.end - blocks.start;
        self.budget.record_use(self.now);
        let is_discard = matches!(change.content, ChangeContent::Zero { .. });
        self.checkpointer.open.record_change(self.now, if is_discard { block_count } else { 0 });
        let (mut is_staged, mut aligned_bytes) = (false, None);
        if let Some(payload) = change.get_payload_mut() {
            let key = StagingKey::new(replica, blocks.start, &payload.bytes);
            if let Some((bytes, placement)) = self.stager.take_payload(key) {
                (payload.bytes, payload.placement, is_staged) = (bytes, Some(placement), true);
            } else {
                if block_count as usize * BLOCK_SIZE == payload.get_length() {
                    payload.placement = self.choose_side(replica, blocks).map(Placement::from);
                }
                if payload.bytes.len() < MIN_UNCACHED_BYTES {
                    payload.bytes = self.write_arena.copy(&payload.bytes).freeze();
                } else {
                    let bytes = self.write_arena.copy_uncached(&payload.bytes).freeze();
                    // A frame copies its payloads again, and the caller's bytes are in the CPU's cache.
                    match payload.placement {
                        Some(_) => payload.bytes = bytes,
                        None => aligned_bytes = Some(bytes),
                    }
                }
            }
        }
        if self.priority == Priority::Light {
            self.wal.mark_light();
        }
        let mut mutation = Mutation::Replica(replica, build_mutation(change));
        let position =
            if is_staged { self.wal.append_staged(&mutation) } else { self.wal.append(&mutation) };
        if let Some((payload, bytes)) = mutation.get_payload_mut().zip(aligned_bytes) {
            payload.bytes = bytes;
        }
        self.apply_mutation(mutation, position);
    }

    pub(super) fn log_mutation(&mut self, mutation: Mutation) {
        let position = self.wal.append(&mutation);
        self.apply_mutation(mutation, position);
    }

    fn apply_mutation(&mut self, mutation: Mutation, position: WalPosition) {
        self.state.apply_and_report(mutation, position, |replica, blocks| {
            self.bypassed_ranges.push_back((position, replica, blocks));
        });
        if self.checkpointer.open.is_full(&self.wal) {
            self.close_generation();
        }
    }

    pub(super) fn advance_wal(&mut self) {
        self.wal.start_writes(self.now, &mut self.io_arena, |write, request| {
            self.io.start(Purpose::Wal(write), request);
        });
    }

    pub(super) fn finish_wal_write(&mut self, write: WalWrite, result: DiskResult) {
        match (write, result) {
            (WalWrite::Frame { sequence, .. }, Ok(_)) => {
                self.log_failures = FailureStreak::default();
                self.checkpointer.failures.record_device_success();
                self.wal.finish_frame(sequence);
            }
            (WalWrite::Frame { sequence, .. }, Err(error)) => {
                self.wal.fail_frame(sequence, self.now);
                if self.log_failures.is_outage(self.now) {
                    self.checkpointer.failures.record_device_outage();
                }
                self.handle_log_failure(error);
            }
            (WalWrite::Bypass { sequence, file }, result) => {
                self.wal.finish_bypass(sequence, result.is_ok());
                if let Err(error) = result {
                    self.handle_bypass_failure(file.get_replica(), &error);
                }
            }
        }
    }

    /// Handles a failed write of the WAL or the checkpoint. The caller writes all of it again, so
    /// nothing is lost. But a disk that has failed for good has to be replaced.
    pub(super) fn handle_log_failure(&mut self, error: DiskError) {
        self.handle_write_failure(&error);
        self.checkpointer.failures.record_device_failure();
        if let DiskError::Failed(reason) = error {
            for replica in self.log_failures.record_log_failure(self.now, &self.wal, &self.state) {
                self.damage_replica(replica, reason.clone());
            }
        }
    }

    /// Handles a failed request whose effect is repeated, or is not needed.
    pub(super) fn handle_write_failure(&mut self, error: &DiskError) {
        tracing::warn!(%error, "a disk request failed");
        if *error == DiskError::NoSpace {
            self.release_reserve_file();
            self.reclaimer.record_full_disk();
        }
    }
}
