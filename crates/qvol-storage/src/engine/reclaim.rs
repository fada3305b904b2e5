//! Punches holes where a write-back left unused data, one small request at a time.
//!
//! Punching is slow and locks the file. In the write-back, a discard of a whole volume would hold up
//! the checkpoint, and so every volume of the node.

use std::{collections::BTreeSet, ops::Range, time::Duration};

use qvol_core::{BLOCK_BYTES, ReplicaId};
use rangemap::RangeSet;

use super::{Engine, Purpose};
use crate::{Disk, DiskError, DiskResult, FileId, Request, Side};

/// Bounds how long a read of the same file waits (8 MiB).
const MAX_PUNCH_BLOCKS: u64 = 2048;
/// A punch can hold up the whole device. So beside writes it is smaller (1 MiB), and is followed by
/// a pause of this many times its duration.
const PACED_PUNCH_BLOCKS: u64 = 256;
const PAUSE_FACTOR: u32 = 9;
/// Writes count as a stream until none has come for this long.
const STREAM_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Reclaimer {
    /// The replicas that may have unused blocks.
    pub replicas: BTreeSet<ReplicaId>,
    /// The files that were punched since a write-back last synced them.
    pub unsynced_files: BTreeSet<FileId>,
    running_punch: Option<(ReplicaId, Side, Range<u64>)>,
    /// Replicas take turns.
    last_replica: ReplicaId,
    retry_time: Duration,
    /// Punches may be deferred until this time.
    stream_end_time: Duration,
    /// Punches may be paced until this time.
    write_end_time: Duration,
    punch_start_time: Duration,
    pause_end_time: Duration,
    /// The unused blocks at the last checkpoint, less those punched since then.
    unused_bytes: u64,
}

impl Reclaimer {
    pub fn record_write(&mut self, now: Duration) {
        self.write_end_time = now + STREAM_TIMEOUT;
    }

    pub fn record_bypass(&mut self, now: Duration) {
        self.stream_end_time = now + STREAM_TIMEOUT;
    }

    /// Whether the running punch could destroy a write to `blocks` of `file`.
    pub fn conflicts_with(&self, file: FileId, blocks: Range<u64>) -> bool {
        self.running_punch.as_ref().is_some_and(|(replica, side, punched)| {
            file == FileId::Blocks(*replica, *side)
                && punched.start < blocks.end
                && blocks.start < punched.end
        })
    }
}

impl<D: Disk> Engine<D> {
    pub(super) fn count_unused_bytes(&mut self) {
        let replicas = self.reclaimer.replicas.iter().filter_map(|&id| self.state.get_replica(id));
        let ranges = replicas.flat_map(|replica| &replica.unused_blocks).flat_map(RangeSet::iter);
        let block_count: u64 = ranges.map(|blocks| blocks.end - blocks.start).sum();
        self.reclaimer.unused_bytes = block_count.saturating_mul(BLOCK_BYTES);
    }

    /// Whether the unused space is small, and no write-back needs the punches.
    fn may_delay_punches(&self) -> bool {
        let Reclaimer { replicas, unused_bytes, .. } = &self.reclaimer;
        let space = self.estimate_space();
        *unused_bytes < self.options.max_deferred_punch_bytes.min(space.free_bytes / 8)
            && !space.is_full
            && !replicas.iter().any(|&id| self.must_wait_for_punches(id))
    }

    pub(super) fn advance_reclaim(&mut self) {
        // Each further punch would make the write-back sync again.
        let is_syncing = self
            .checkpointer
            .running
            .as_ref()
            .is_some_and(|running| running.write_back.is_syncing());
        if is_syncing || !self.is_reclaiming() {
            return;
        }
        let Reclaimer { stream_end_time, write_end_time, pause_end_time, .. } = self.reclaimer;
        let is_paced = self.now < write_end_time && self.may_delay_punches();
        // Punches slow a stream of large writes, which may also reuse the blocks.
        if is_paced && self.now < stream_end_time.max(pause_end_time) {
            return;
        }
        let max_block_count = if is_paced { PACED_PUNCH_BLOCKS } else { MAX_PUNCH_BLOCKS };
        let reclaimer = &mut self.reclaimer;
        while reclaimer.running_punch.is_none()
            && self.now >= reclaimer.retry_time
            && let Some(&id) = (reclaimer.replicas.range(reclaimer.last_replica..))
                .find(|&&id| id != reclaimer.last_replica)
                .or(reclaimer.replicas.first())
        {
            reclaimer.last_replica = id;
            let unused = self.state.get_replica(id).and_then(|replica| {
                let get_first = |side| Some((side, replica.unused_blocks[side as usize].first()?));
                Side::BOTH.into_iter().find_map(get_first)
            });
            let Some((side, unused)) = unused else {
                reclaimer.replicas.remove(&id);
                continue;
            };
            let block_count = (unused.end - unused.start).min(max_block_count);
            reclaimer.punch_start_time = self.now;
            reclaimer.running_punch = Some((id, side, unused.start..unused.start + block_count));
            let (offset, length) = (unused.start * BLOCK_BYTES, block_count * BLOCK_BYTES);
            let request = Request::Punch { file: FileId::Blocks(id, side), offset, length };
            self.io.start(Purpose::Punch, request);
        }
    }

    pub(super) fn finish_punch(&mut self, result: DiskResult) {
        let Some((id, side, blocks)) = self.reclaimer.running_punch.take() else { return };
        let duration = self.now.saturating_sub(self.reclaimer.punch_start_time);
        self.reclaimer.pause_end_time = self.now + (duration * PAUSE_FACTOR).min(STREAM_TIMEOUT);
        if let Err(DiskError::NoSpace | DiskError::Exhausted(_)) = result {
            self.reclaimer.retry_time = self.now + RETRY_DELAY;
        } else if let Some(replica) = self.state.replicas.get_mut(&id) {
            self.reclaimer.unsynced_files.insert(FileId::Blocks(id, side));
            let unused_bytes = &mut self.reclaimer.unused_bytes;
            *unused_bytes = unused_bytes.saturating_sub((blocks.end - blocks.start) * BLOCK_BYTES);
            replica.unused_blocks[side as usize].remove(blocks);
            if replica.unused_blocks.iter().all(RangeSet::is_empty) {
                self.space.request_measurement();
            }
        }
        // The blocks are unused, so a punch that fails costs only their space.
        if let Err(error) = result {
            self.handle_write_failure(&error);
        }
    }
}
