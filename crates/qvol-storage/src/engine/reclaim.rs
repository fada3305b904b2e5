//! Frees space in small steps: the blocks that a write-back left unused, and deleted replicas' files.
//!
//! That is slow and locks the file, so no checkpoint waits for it.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use qvol_core::{BLOCK_BYTES, ReplicaId};
use rangemap::RangeSet;

use super::{Engine, Purpose};
use crate::{
    Disk, DiskError, DiskResult, FileId, Request, Response, Side,
    flow::{FreePacing, FreeStep},
    io::FailureStreak,
};

/// Large writes count as a stream until none has come for this long.
const STREAM_TIMEOUT: Duration = Duration::from_secs(1);
/// Keeps a punch that fails from being repeated in a busy loop.
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// The longest pause of a replica whose failures count as permanent. A full disk has no checkpoints.
const RESUME_INTERVAL: Duration = Duration::from_secs(5);
/// Below this many reserves of free space, a guest's `ENOSPC` is a greater risk than its latency.
const MIN_PACED_RESERVE_COUNT: u64 = 4;
/// For each step. A hole takes about as long as any short range.
const MAX_HOLE_COUNT: usize = 32;
/// A replica's range lists in the order of their punches: the side, and whether the ranges are holes.
const RANGE_LISTS: [(Side, bool); 4] =
    [(Side::A, false), (Side::B, false), (Side::A, true), (Side::B, true)];

/// Where a replica's next punch starts. Only a failure moves it, so that one range blocks no other.
#[derive(Clone, Copy, Default)]
struct PunchCursor {
    list_index: usize,
    first_blocks: [u64; RANGE_LISTS.len()],
}

struct RunningPunch {
    replica: ReplicaId,
    side: Side,
    byte_ranges: Vec<Range<u64>>,
    is_hole: bool,
    cursor_after_failure: PunchCursor,
}

#[derive(Default)]
pub struct Reclaimer {
    /// The replicas that may have unused blocks.
    pub replicas: BTreeSet<ReplicaId>,
    /// Files of deleted replicas. The last one is being removed, and has no data before `removal_offset`.
    orphaned_files: Vec<FileId>,
    removal_offset: u64,
    running_punch: Option<RunningPunch>,
    /// Replicas take turns, and so do punches and removals.
    last_replica: ReplicaId,
    is_removal_next: bool,
    retry_time: Duration,
    /// A replica whose failures count as permanent is left out of `replicas` until the next checkpoint,
    /// or until `resume_time`.
    punch_failures: BTreeMap<ReplicaId, FailureStreak>,
    resume_time: Duration,
    punch_cursors: BTreeMap<ReplicaId, PunchCursor>,
    /// A failed punch has made the write-back start over, and another must not do that again.
    is_waiting_for_checkpoint: bool,
    /// Punches may be deferred until this time.
    stream_end_time: Duration,
    /// The unused blocks at the last checkpoint, less those punched since then. Unexamined blocks
    /// count as unused.
    unused_bytes: u64,
}

impl Reclaimer {
    pub fn record_bypass(&mut self, now: Duration) {
        self.stream_end_time = now + STREAM_TIMEOUT;
    }

    /// Follows `ENOSPC`: the checkpoint may then depend on the punches.
    pub fn record_full_disk(&mut self) {
        self.is_waiting_for_checkpoint = false;
    }

    pub fn add_orphaned_file(&mut self, file: FileId) {
        self.orphaned_files.insert(self.orphaned_files.len().saturating_sub(1), file);
    }

    /// Whether the running punch could destroy a write to `blocks` of `file`.
    pub fn conflicts_with(&self, file: FileId, blocks: Range<u64>) -> bool {
        let overlaps = |bytes: &Range<u64>| {
            bytes.start / BLOCK_BYTES < blocks.end && blocks.start < bytes.end / BLOCK_BYTES
        };
        self.running_punch.as_ref().is_some_and(|punch| {
            file == FileId::Blocks(punch.replica, punch.side)
                && punch.byte_ranges.iter().any(overlaps)
        })
    }

    fn resume_paused_replicas(&mut self, now: Duration) {
        self.replicas.extend(self.punch_failures.keys());
        self.resume_time = now + RESUME_INTERVAL;
    }

    fn choose_replica(&mut self) -> Option<ReplicaId> {
        let mut later = self.replicas.range(self.last_replica..);
        self.last_replica =
            *later.find(|&&id| id != self.last_replica).or(self.replicas.first())?;
        Some(self.last_replica)
    }
}

impl<D: Disk> Engine<D> {
    /// Follows a checkpoint.
    pub(super) fn resume_reclaim(&mut self) {
        self.reclaimer.is_waiting_for_checkpoint = false;
        self.space.is_exhausted = false;
        self.reclaimer.resume_paused_replicas(self.now);
        let replicas = self.reclaimer.replicas.iter().filter_map(|&id| self.state.get_replica(id));
        let ranges = replicas
            .flat_map(|replica| replica.unused_blocks.iter().chain([&replica.unexamined_blocks]))
            .flat_map(RangeSet::iter);
        let block_count: u64 = ranges.map(|blocks| blocks.end - blocks.start).sum();
        self.reclaimer.unused_bytes = block_count.saturating_mul(BLOCK_BYTES);
    }

    pub(super) fn is_space_short(&self) -> bool {
        let space = self.estimate_space();
        space.is_full || self.reclaimer.unused_bytes >= space.free_bytes / 8
    }

    fn choose_pacing(&self) -> FreePacing {
        if self.estimate_space().free_bytes < MIN_PACED_RESERVE_COUNT * self.get_reserve_bytes() {
            FreePacing::Unpaced
        } else if self.is_space_short()
            || self.reclaimer.unused_bytes >= self.options.max_deferred_punch_bytes
        {
            FreePacing::LightGuests
        } else {
            FreePacing::AllGuests
        }
    }

    pub(super) fn advance_reclaim(&mut self) {
        if self.now >= self.reclaimer.resume_time {
            self.reclaimer.resume_paused_replicas(self.now);
        }
        let pacing = self.choose_pacing();
        let reclaimer = &self.reclaimer;
        // Punches slow a stream of large writes, which may also reuse the blocks. And the write-back's
        // syncs would wait for them.
        let may_punch = !reclaimer.replicas.is_empty()
            && (pacing != FreePacing::AllGuests || self.now >= reclaimer.stream_end_time)
            && self.now >= reclaimer.retry_time
            && !reclaimer.is_waiting_for_checkpoint
            && !self.checkpointer.is_syncing();
        if !may_punch && reclaimer.orphaned_files.is_empty() {
            return;
        }
        match self.io.get_free_step(pacing) {
            Ok(step) => {
                let has_started = (self.reclaimer.is_removal_next && self.start_removal(step))
                    || (may_punch && self.start_punch(step));
                if !has_started {
                    self.start_removal(step);
                }
            }
            Err(Some(time)) => self.start_timer(time),
            Err(None) => {}
        }
    }

    /// Returns whether a request started.
    fn start_removal(&mut self, step: FreeStep) -> bool {
        // A write that is still under way would recreate the file.
        let file = self.reclaimer.orphaned_files.last().filter(|file| !self.io.is_using(**file));
        let Some(&file) = file else { return false };
        let (offset, length) = (self.reclaimer.removal_offset, step.max_bytes);
        self.reclaimer.is_removal_next = false;
        self.io.start(Purpose::Remove, Request::RemoveStep { file, offset, length });
        true
    }

    pub(super) fn finish_removal_step(&mut self, result: DiskResult) {
        if let Ok(Response::Length(offset)) = result {
            self.reclaimer.removal_offset = offset;
        } else {
            self.reclaimer.orphaned_files.pop();
            self.reclaimer.removal_offset = 0;
            self.finish_removal(result);
        }
    }

    /// Returns whether a request started.
    fn start_punch(&mut self, step: FreeStep) -> bool {
        while let Some(id) = self.reclaimer.choose_replica() {
            let replica = self.state.get_replica(id);
            let mut cursor = self.reclaimer.punch_cursors.get(&id).copied().unwrap_or_default();
            let next = (0..RANGE_LISTS.len()).find_map(|offset| {
                let list_index = (cursor.list_index + offset) % RANGE_LISTS.len();
                let (side, is_hole) = RANGE_LISTS[list_index];
                let sets =
                    if is_hole { &replica?.discarded_holes } else { &replica?.unused_blocks };
                let unused = &sets[side as usize];
                Some((list_index, unused, unused.last()?.end))
            });
            let Some((list_index, unused, end_block)) = next else {
                self.reclaimer.punch_cursors.remove(&id);
                self.reclaimer.replicas.remove(&id);
                self.reclaimer.punch_failures.remove(&id);
                if replica.is_some_and(|replica| replica.has_blocks_to_examine()) {
                    self.checkpointer.open.request_write_back(self.now);
                }
                continue;
            };
            let (side, is_hole) = RANGE_LISTS[list_index];
            let first_block =
                Some(cursor.first_blocks[list_index]).filter(|it| *it < end_block).unwrap_or(0);
            let ranges = unused
                .overlapping(first_block..end_block)
                .map(|it| it.start.max(first_block) * BLOCK_BYTES..it.end * BLOCK_BYTES);
            let ranges = match is_hole {
                true => ranges.take(MAX_HOLE_COUNT).collect(),
                false => step.take_ranges(ranges),
            };
            cursor.list_index = list_index + 1;
            cursor.first_blocks[list_index] = ranges.first().map_or(0, |it| it.end / BLOCK_BYTES);
            self.reclaimer.running_punch = Some(RunningPunch {
                replica: id,
                side,
                byte_ranges: ranges.clone(),
                is_hole,
                cursor_after_failure: cursor,
            });
            self.reclaimer.is_removal_next = true;
            self.io
                .start(Purpose::Punch, Request::Punch { file: FileId::Blocks(id, side), ranges });
            return true;
        }
        false
    }

    pub(super) fn finish_punch(&mut self, result: DiskResult) {
        let Some(punch) = self.reclaimer.running_punch.take() else { return };
        let is_paused = match result {
            Ok(_) => {
                self.reclaimer.punch_failures.remove(&punch.replica);
                false
            }
            Err(DiskError::NoSpace | DiskError::Exhausted(_)) => false,
            Err(_) => {
                self.reclaimer.punch_cursors.insert(punch.replica, punch.cursor_after_failure);
                let streak = self.reclaimer.punch_failures.entry(punch.replica).or_default();
                streak.record_failure(self.now)
            }
        };
        if is_paused {
            // The blocks stay listed, or a salvage could take their data for current.
            self.reclaimer.replicas.remove(&punch.replica);
        } else if result.is_err() {
            self.reclaimer.retry_time = self.now + RETRY_DELAY;
        } else if let Some(replica) = self.state.replicas.get_mut(&punch.replica) {
            for bytes in punch.byte_ranges {
                let blocks = bytes.start / BLOCK_BYTES..bytes.end / BLOCK_BYTES;
                if punch.is_hole {
                    replica.discarded_holes[punch.side as usize].remove(blocks);
                } else {
                    let unused_bytes = &mut self.reclaimer.unused_bytes;
                    *unused_bytes = unused_bytes.saturating_sub(bytes.end - bytes.start);
                    replica.unused_blocks[punch.side as usize].remove(blocks);
                }
            }
            if replica.unused_blocks.iter().all(RangeSet::is_empty) {
                self.space.request_measurement();
            }
        }
        if let Err(error) = result {
            if matches!(error, DiskError::Failed(_)) && self.checkpointer.running.is_some() {
                // The error of its sync may belong to an unsynced write of the write-back.
                self.checkpointer.require_retry();
                self.reclaimer.is_waiting_for_checkpoint = true;
            }
            self.handle_write_failure(&error);
        }
    }
}
