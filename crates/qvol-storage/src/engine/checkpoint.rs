//! Generations and checkpoints.
//!
//! The mutations are cut into generations that each fit the WAL, with a state image of everything but
//! the blocks at each cut. Once a generation is durable in the WAL, its blocks are written back into the
//! replicas' files and its state image is written as the checkpoint, which frees its part of the WAL.
//! No step of that needs room in the WAL, so a full WAL always drains.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use bytes::Bytes;
use qvol_core::{ReplicaId, WalPosition};

use super::{Engine, Purpose, write_back::WriteBack, write_back_failures::WriteBackFailures};
use crate::{
    Disk, DiskError, DiskResult, FORMAT_VERSION, FileId, Request,
    blocking::MIN_FAILURE_COUNT,
    checkpoint_copies::CheckpointHeader,
    frame::FrameBuilder,
    generation::{OpenGeneration, RETRY_DELAY},
    io::FailureStreak,
    mutation::{Mutation, ReplicaMutation},
    replica_log::Generation,
    table::WriteBackId,
    wal::WalPoint,
};

struct ClosedGeneration {
    generation: Generation,
    state_image: Vec<Mutation>,
    end_sequence: u64,
    end_position: WalPosition,
    end_weight: u64,
}

/// The checkpoint of the first closed generation.
pub struct RunningCheckpoint {
    pub write_back: WriteBack,
    /// Set once the write-back is done.
    frame: Vec<Bytes>,
    written_copy_count: u8,
    failed_write_count: u32,
    /// Some data may not have been written, so the generation has to be written back again.
    must_retry: bool,
}

#[derive(Default)]
pub struct Checkpointer {
    pub number: u64,
    /// The copy to write next. The other one is valid.
    pub next_copy: u8,
    /// The WAL is about to be overwritten, so a restart from the next checkpoint must not replay it.
    pub is_abandoning_wal: bool,
    /// A crash or an error may have cut off a write-back, whose pages have higher counts than recorded.
    pub has_unrecorded_writes: bool,
    pub checkpointed_weight: u64,
    pub running: Option<RunningCheckpoint>,
    /// Counts the write-backs. Only one that starts after a block was looked up can overwrite that block.
    pub write_back_count: u64,
    closed: VecDeque<ClosedGeneration>,
    pub open: OpenGeneration,
    /// Damage that the next checkpoint records, because its WAL record may not be durable by then.
    damage: BTreeMap<ReplicaId, String>,
    retry_time: Duration,
    pub failures: WriteBackFailures,
}

impl Checkpointer {
    pub fn record_damage(&mut self, replica: ReplicaId, reason: &str) {
        if self.running.is_some() {
            self.damage.entry(replica).or_insert_with(|| reason.into());
        }
    }

    pub fn has_closed_generation(&self) -> bool {
        !self.closed.is_empty()
    }

    pub fn require_retry(&mut self) {
        if let Some(running) = &mut self.running {
            running.must_retry = true;
        }
    }

    pub fn must_retry(&self) -> bool {
        self.running.as_ref().is_none_or(|running| running.must_retry)
    }

    pub fn get_running_generation(&self) -> Option<Generation> {
        self.running.as_ref().and(self.closed.front()).map(|closed| closed.generation)
    }

    pub fn is_syncing(&self) -> bool {
        self.running.as_ref().is_some_and(|running| running.write_back.is_syncing())
    }
}

impl<D: Disk> Engine<D> {
    pub(super) fn close_generation(&mut self) {
        let (end_sequence, end_position) = self.wal.close_batch();
        let checkpointer = &mut self.checkpointer;
        checkpointer.open = OpenGeneration::new(&self.wal);
        checkpointer.closed.push_back(ClosedGeneration {
            generation: self.state.generation,
            state_image: self.state.take_state_image(),
            end_sequence,
            end_position,
            end_weight: self.wal.appended_weight,
        });
        if checkpointer.closed.len() == 1 {
            self.credit.start_period(true, self.get_wal_usage());
        }
        self.renew_staged_reservations();
    }

    pub(super) fn advance_checkpoint(&mut self) {
        if self.checkpointer.running.is_some() || self.now < self.checkpointer.retry_time {
            return;
        }
        let durable_sequence = self.wal.get_durable_sequence();
        let is_durable = |closed: &ClosedGeneration| closed.end_sequence <= durable_sequence;
        if self.checkpointer.closed.iter().all(is_durable) && self.is_generation_due() {
            self.close_generation();
        }
        let spare_bytes = self.estimate_space().free_bytes.saturating_sub(self.get_reserve_bytes());
        let closed = &mut self.checkpointer.closed;
        let Some(index) = closed.partition_point(is_durable).checked_sub(1) else { return };
        // One write-back covers all durable generations, and only the last state image is needed.
        closed.drain(..index);
        let id = WriteBackId {
            number: self.checkpointer.number + 1,
            start: self.wal.get_start_id() as u16,
        };
        let write_back = WriteBack::new(&mut self.state, closed[0].generation, id, spare_bytes);
        self.checkpointer.write_back_count += 1;
        self.checkpointer.failures.start_attempt();
        self.checkpointer.running = Some(RunningCheckpoint {
            write_back,
            frame: Vec::new(),
            written_copy_count: 0,
            failed_write_count: 0,
            must_retry: false,
        });
    }

    fn is_generation_due(&self) -> bool {
        self.checkpointer.open.is_due(self.now, &self.wal, || self.estimate_space().is_full)
    }

    /// Writes the checkpoint after its write-back is done and synced.
    pub(super) fn finish_write_back(&mut self) {
        if self.checkpointer.must_retry() {
            self.checkpointer.has_unrecorded_writes = true;
            return self.abort_checkpoint();
        }
        self.checkpointer.failures = WriteBackFailures::default();
        self.checkpointer.has_unrecorded_writes = false;
        for replica in self.state.replicas.values_mut() {
            for (page, count) in std::mem::take(&mut replica.written_pages) {
                replica.write_counts.set_count(page, count);
            }
        }
        let closed = &self.checkpointer.closed[0];
        let wal_point = self.wal.get_point(closed.end_sequence, closed.end_position);
        let wal_bytes =
            if self.checkpointer.is_abandoning_wal { 0 } else { self.wal.get_capacity() };
        let frame = self.encode_checkpoint(closed.state_image.clone(), wal_bytes, wal_point);
        if let Some(running) = &mut self.checkpointer.running {
            running.frame = frame.clone();
        }
        self.io.start(Purpose::Checkpoint, self.build_checkpoint_write(frame));
    }

    /// Returns the frame of a new checkpoint: `state_image`, and the current summaries.
    pub(super) fn encode_checkpoint(
        &mut self,
        state_image: Vec<Mutation>,
        wal_bytes: u64,
        wal_point: WalPoint,
    ) -> Vec<Bytes> {
        let mut builder = FrameBuilder::default();
        for mut mutation in state_image {
            let replica = mutation.get_replica().and_then(|id| self.state.replicas.get(&id));
            if let Some(payload) = mutation.get_payload_mut()
                && !payload.bytes.is_empty()
                && replica.is_some_and(|replica| replica.has_failed_bypass)
            {
                payload.placement = None;
            }
            builder.push(&mutation);
            let Mutation::Replica(id, ReplicaMutation::Create) = mutation else { continue };
            let mut push = |mutation| builder.push(&Mutation::Replica(id, mutation));
            if let Some(replica) = replica {
                push(ReplicaMutation::RestoreSummary(Box::new(replica.summary.clone())));
                push(ReplicaMutation::RestoreUnusedBlocks(Box::new(replica.unused_blocks.clone())));
                if !replica.unexamined_blocks.is_empty() {
                    let blocks = Box::new(replica.unexamined_blocks.clone());
                    push(ReplicaMutation::RestoreUnexaminedBlocks(blocks));
                }
                push(ReplicaMutation::RestoreSyncedFiles(replica.synced_files.clone()));
                push(ReplicaMutation::RestoreWriteCounts(replica.write_counts.clone()));
            } else {
                // The WAL holds the deletion, which already took effect on the files.
                push(ReplicaMutation::MarkDamaged("its files were deleted".into()));
            }
            if let Some(reason) = self.checkpointer.damage.get(&id) {
                push(ReplicaMutation::MarkDamaged(reason.clone()));
            }
        }
        self.checkpointer.number += 1;
        let header = CheckpointHeader { number: self.checkpointer.number, wal_bytes, wal_point };
        builder.encode(FORMAT_VERSION, self.wal.get_salt(), &header, &mut self.io_arena)
    }

    pub(super) fn build_checkpoint_write(&self, buffers: Vec<Bytes>) -> Request {
        let file = FileId::Checkpoint(self.checkpointer.next_copy);
        Request::Write { file, offset: 0, buffers, is_durable: true }
    }

    /// The copies are written one after the other, so a crash tears at most one, and afterwards
    /// either one can be lost without harm.
    pub(super) fn finish_checkpoint_write(&mut self, result: DiskResult) {
        if let Err(error) = result {
            // Writing the frame again is far cheaper than another write-back.
            if let Some(running) = &mut self.checkpointer.running
                && matches!(error, DiskError::Failed(_))
                && running.failed_write_count < MIN_FAILURE_COUNT
            {
                running.failed_write_count += 1;
                let frame = running.frame.clone();
                self.io.start(Purpose::Checkpoint, self.build_checkpoint_write(frame));
            } else {
                self.abort_checkpoint();
            }
            return self.handle_log_failure(error);
        }
        self.checkpointer.next_copy ^= 1;
        let Some(running) = &mut self.checkpointer.running else { return };
        running.written_copy_count += 1;
        if running.written_copy_count == 1 {
            let frame = running.frame.clone();
            self.earn_credit_for_sync();
            self.io.start(Purpose::Checkpoint, self.build_checkpoint_write(frame));
        } else {
            self.release_generation();
        }
    }

    /// The next attempt also write-backs later generations, whose discards may free the missing space.
    fn abort_checkpoint(&mut self) {
        let running = self.checkpointer.running.take();
        // Otherwise two short bursts of errors on a full disk would count as one long outage.
        if running.is_some_and(|running| running.failed_write_count == 0)
            && (!self.wal.is_writing() || self.wal.is_waiting_for_space())
        {
            self.log_failures = FailureStreak::default();
        }
        self.checkpointer.retry_time = self.now + RETRY_DELAY;
        self.space.request_measurement();
    }

    fn release_generation(&mut self) {
        self.checkpointer.running = None;
        self.checkpointer.damage.clear();
        self.log_failures = FailureStreak::default();
        let Some(closed) = self.checkpointer.closed.pop_front() else { return };
        self.wal.release(self.wal.get_point(closed.end_sequence, closed.end_position));
        self.checkpointer.checkpointed_weight = closed.end_weight;
        self.credit.start_period(self.checkpointer.has_closed_generation(), self.get_wal_usage());
        self.space.request_measurement();
        self.resume_reclaim();
        for replica in self.state.replicas.values_mut() {
            replica.overlays.retain(|(generation, _)| *generation > closed.generation);
        }
        self.state.renew_tail_buffers(&closed.state_image, &mut self.write_arena);
    }
}
