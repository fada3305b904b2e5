//! The target's side of a resync: it pulls the blocks whose versions it lacks, in chunks.

use std::time::Duration;

use crate::shard::{
    acceptor::Replica,
    context::Context,
    disk::{AfterSync, Disk},
    queues::write_queue::ReceivedChunk,
    records::ResyncCursor,
    repair::scan_ranges::{CHUNK_TIMEOUT, Chunk, ScanRanges},
    repair::throttle::{Direction, MIN_CHUNK_BYTES, Throttle, get_transfer_time},
};
use crate::{
    BLOCK_BYTES, BlockRun, Lease, LogIndex, Member, Message, Query, ReplicaReply, ReplicaRequest,
    ResyncOrder, ResyncRank, ResyncStatus, Storage, StorageError, timing::from_millis,
};

/// A crash repeats about this much of a resync. Saving the cursor rewrites the replica's whole record.
const CURSOR_SAVE_INTERVAL: Duration = from_millis(20);
const RETRY_DELAY: Duration = from_millis(100);
/// How long a learner waits for its source's corrupt blocks to be repaired. The voter that it
/// replaces may hold their only intact copy, and once that is replaced, reads stop waiting for it.
const REPAIR_WAIT: Duration = Duration::from_secs(60);
/// The pause between the passes of a replica that has no space for the data that it lacks.
const FULL_DISK_DELAY: Duration = Duration::from_secs(3);
/// So many chunks in a row take a minute to time out.
const MAX_UNANSWERED_COUNT: u32 = 20;
/// Above any volume's count of complete copies.
const MIN_REFUSED_RANK: u8 = 5;

#[derive(Clone, Debug, Hash)]
pub(crate) struct Resync {
    order: ResyncOrder,
    /// The replica is complete through this index once all `ranges` are scanned.
    commit_index: LogIndex,
    ranges: ScanRanges,
    /// Counts timeouts, corrupt chunks and slow sources. Each moves the resync on to the next complete source.
    timeout_count: usize,
    retry_at: Duration,
    advanced_at: Option<Duration>,
    saved_at: Option<Duration>,
    copied_bytes: u64,
    /// The start of the first chunk whose data found no space. The pass scans the whole volume for
    /// discards, which may free that space, and then returns here.
    refused_block: Option<u64>,
}

/// What outlives a [`Resync`], which each takeover or skip ends.
#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct ResyncHistory {
    pub chunk_count: u32,
    /// The last [`Resync::timeout_count`].
    timeout_count: usize,
    /// By how much the present source has fallen behind the minimum rate.
    source_delay: Duration,
    /// A timeout halves it, and a prompt answer raises it.
    max_chunk_bytes: Option<u32>,
    /// Since when the chunk at the cursor has had corrupt blocks.
    corrupt_since: Option<Duration>,
    /// The passes that have found no space since the disk became full.
    refused_pass_count: u8,
    /// The chunks that have timed out since a source last answered.
    pub unanswered_count: u32,
}

impl ResyncHistory {
    /// See [`crate::ReplicaReport::is_resync_stalled`].
    pub fn is_stalled(&self) -> bool {
        self.unanswered_count >= MAX_UNANSWERED_COUNT
    }
}

/// Returns the members that the next chunk is requested from.
fn select_sources(order: &ResyncOrder, timeout_count: usize) -> &[Member] {
    if order.is_quorum || order.sources.is_empty() {
        return &order.sources;
    }
    std::slice::from_ref(&order.sources[timeout_count % order.sources.len()])
}

impl Resync {
    /// A resync that finds no space adds no copy and may never end, so it follows all others, and those
    /// with fewer such passes.
    fn get_rank(&self, history: &ResyncHistory) -> ResyncRank {
        if self.refused_block.is_none() && history.refused_pass_count == 0 {
            return self.order.rank;
        }
        let complete_copies = MIN_REFUSED_RANK.saturating_add(history.refused_pass_count);
        ResyncRank { complete_copies, ..self.order.rank }
    }

    fn get_sources(&self) -> &[Member] {
        select_sources(&self.order, self.timeout_count)
    }

    /// Returns how many chunks are in flight.
    pub fn count_chunks(&self, now: Duration) -> usize {
        self.ranges.count_chunks(now)
    }

    /// Whether another chunk may be requested.
    pub fn is_ready(&self, now: Duration) -> bool {
        now >= self.retry_at && self.ranges.find_due_index(now).is_some()
    }

    /// Returns the size limit of the chunk `token`, if that is in flight.
    pub fn get_requested_bytes(&self, token: u64) -> Option<u32> {
        self.ranges.get_chunk(token).map(|chunk| chunk.max_bytes)
    }

    pub fn get_status(&self, now: Duration) -> ResyncStatus {
        ResyncStatus {
            is_running: self.advanced_at.is_some_and(|at| now < at + CHUNK_TIMEOUT),
            scanned_bytes: self.ranges.get_first_block() * BLOCK_BYTES,
            copied_bytes: self.copied_bytes,
        }
    }

    /// Requests the chunk `token` again after a delay, and no other before that.
    pub fn postpone(&mut self, context: &mut Context, token: u64) {
        self.ranges.cancel_chunk(token);
        self.retry_at = context.now + RETRY_DELAY + context.draw_jitter(RETRY_DELAY);
    }
}

/// Lower goes first. Of equal ranks that is the resync that is furthest along, so that a few finish soon
/// and not all of them late.
pub(crate) fn get_priority(rank: ResyncRank, next_block: u64) -> impl Ord + use<> {
    (rank, std::cmp::Reverse(next_block))
}

impl Replica {
    pub fn is_learner(&self) -> bool {
        let mut learners = self.record.config.iter().flat_map(|config| &config.learners);
        learners.any(|learner| learner.replica == self.id)
    }

    pub fn get_resync_priority(&self) -> Option<impl Ord + use<>> {
        let resync = self.resync.as_ref()?;
        Some(get_priority(resync.get_rank(&self.resync_history), resync.ranges.get_first_block()))
    }

    pub fn follow_resync_order(
        &mut self,
        context: &Context,
        disk: &Disk<impl Storage>,
        lease: Lease,
    ) {
        let (commit_index, complete_index) = disk.get_indexes(self.id);
        let Some(order) = lease.resync.filter(|_| complete_index < commit_index) else {
            self.resync = None;
            return;
        };
        match &mut self.resync {
            // A quorum is only known to hold what was committed when the controller named it.
            Some(resync) if resync.commit_index > lease.commit_index && order.is_quorum => {}
            Some(resync) => {
                let old_sources = resync.get_sources().to_vec();
                resync.order = order;
                if resync.get_sources() != old_sources {
                    resync.ranges.cancel_all_chunks();
                }
            }
            None => {
                let is_useful = |cursor: &ResyncCursor| cursor.commit_index > complete_index;
                let fresh = ResyncCursor { commit_index: lease.commit_index, next_block: 0 };
                let cursor = self.record.resync_cursor.filter(is_useful).unwrap_or(fresh);
                if is_useful(&cursor) && cursor.commit_index <= lease.commit_index {
                    self.resync = Some(Resync {
                        order,
                        commit_index: cursor.commit_index,
                        ranges: ScanRanges::new(cursor.next_block),
                        timeout_count: self.resync_history.timeout_count,
                        retry_at: context.now,
                        advanced_at: None,
                        saved_at: None,
                        copied_bytes: 0,
                        refused_block: None,
                    });
                }
            }
        }
    }

    /// Returns whether it has requested one.
    pub fn request_chunk(
        &mut self,
        context: &mut Context,
        disk: &Disk<impl Storage>,
        throttle: &mut Throttle,
    ) -> bool {
        let snapshot_sequence = self.get_snapshot_sequence();
        let (Some(resync), Some(progress)) = (&mut self.resync, disk.storage.get_progress(self.id))
        else {
            return false;
        };
        let (history, is_quorum) = (&mut self.resync_history, resync.order.is_quorum);
        let Some(range) = resync.ranges.prepare_due_range(context.now) else { return false };
        // The scan ignores the size in this replica's config, which may predate a resize.
        let (blocks, late) = (range.blocks.clone(), range.chunk.take());
        let first_late = late.as_ref().filter(|late| late.timeout_count == resync.timeout_count);
        if let Some(late) = first_late {
            history.unanswered_count = history.unanswered_count.saturating_add(1);
            history.max_chunk_bytes = Some((late.max_bytes / 2).max(MIN_CHUNK_BYTES as u32));
        }
        // The controller may hear a source that this host cannot reach, or whose reads are slow.
        if first_late.is_some() || history.source_delay >= CHUNK_TIMEOUT {
            (resync.timeout_count, history.source_delay) =
                (resync.timeout_count + 1, Duration::ZERO);
        }
        history.timeout_count = resync.timeout_count;
        // Any complete source's answer to an earlier request for this range is as good as the next.
        let late = late.filter(|late| !late.is_quorum && !is_quorum);
        let token = late.map_or_else(|| context.allocate_token(), |late| late.token);
        let sources = select_sources(&resync.order, resync.timeout_count);
        let limit_bytes = history.max_chunk_bytes.unwrap_or(u32::MAX);
        throttle.record_resync(context.now, resync.order.rank.kind);
        let max_bytes = throttle.reserve_chunk(
            Direction::Inbound,
            context.now,
            limit_bytes,
            sources.len() as u64,
        );
        range.chunk = Some(Chunk {
            token,
            started_at: context.now,
            max_bytes,
            unanswered: sources.iter().map(|source| source.replica).collect(),
            is_quorum,
            timeout_count: resync.timeout_count,
            snapshot_sequence,
            next_block: blocks.end,
        });
        // Versions above the cursor's commit index are copied too: such a block may hide a missing
        // version below it, and a delayed read could otherwise be served the one before that.
        let excluded_versions = progress.applied.clone();
        let omits_data = resync.refused_block.is_some();
        let request = ReplicaRequest::Scan {
            token,
            commit_index: resync.commit_index,
            query: Query::Changes { blocks, excluded_versions, max_bytes, omits_data },
            rank: resync.get_rank(&self.resync_history),
            snapshot_sequence,
        };
        for source in resync.get_sources() {
            context.send_to_replica(
                self.record.volume,
                self.record.promised,
                *source,
                request.clone(),
            );
        }
        true
    }

    /// Stores what `source` sent for a chunk in flight.
    pub fn store_chunk(
        &mut self,
        context: &mut Context,
        disk: &mut Disk<impl Storage>,
        ReceivedChunk { token, source, is_complete, runs, next_block, snapshot_sequence, .. }: ReceivedChunk,
    ) {
        let own_sequence = self.get_snapshot_sequence();
        let Some(resync) = &mut self.resync else { return };
        let Some(chunk) = resync.ranges.find_chunk(token) else {
            return;
        };
        // Under other layers, the source or this replica would drop a version that the other keeps.
        if snapshot_sequence != Some(own_sequence)
            || (chunk.is_quorum && chunk.snapshot_sequence != own_sequence)
        {
            return resync.postpone(context, token);
        }
        self.report_corrupt_blocks(context, &runs, BlockRun::is_corrupt);
        self.record_corrupt_blocks(disk, &runs);
        self.record_unconfirmed_blocks(disk, &runs);
        let is_learner = self.is_learner();
        let lacks_space = is_learner && self.is_out_of_space(disk);
        // The learners of a recovered volume replace no voter, and its writes and `recover` wait for them.
        let may_await_repair =
            is_learner && self.record.config.as_ref().is_some_and(|it| it.voters.len() > 2);
        let Some(resync) = &mut self.resync else { return };
        let first_block = resync.ranges.get_first_block();
        let Some(chunk) = resync.ranges.find_chunk(token) else { return };
        let payload_bytes: usize = runs.iter().map(BlockRun::get_payload_bytes).sum();
        let is_repair_pending = |since| context.get_elapsed(since) < REPAIR_WAIT;
        let history = &mut self.resync_history;
        let needs_repair = may_await_repair
            && runs.iter().any(BlockRun::is_corrupt)
            && is_repair_pending(*history.corrupt_since.get_or_insert(context.now));
        resync.timeout_count +=
            usize::from(needs_repair && chunk.timeout_count == resync.timeout_count);
        if needs_repair
            || lacks_space
            || !(is_complete || chunk.is_quorum)
            || !runs.iter().all(BlockRun::is_well_formed)
        {
            return resync.postpone(context, token);
        }
        let discards =
            Vec::from_iter(runs.iter().filter(|run| run.get_payload_bytes() == 0).cloned());
        let mut store_runs = |runs: Vec<BlockRun>| match runs.is_empty() {
            true => Ok(()),
            false => disk.storage.repair_blocks(self.id, runs),
        };
        let is_lasting = |result| matches!(result, Ok(()) | Err(StorageError::NoSpace));
        match store_runs(runs) {
            Ok(()) => resync.copied_bytes += payload_bytes as u64,
            // One by one, since those that free no data may be refused too.
            Err(StorageError::NoSpace)
                if !is_learner
                    && discards.into_iter().all(|run| is_lasting(store_runs(vec![run]))) =>
            {
                if resync.refused_block.is_none() {
                    (resync.refused_block, resync.ranges) = (Some(first_block), ScanRanges::new(0));
                    resync.advanced_at = Some(context.now);
                    history.chunk_count = history.chunk_count.wrapping_add(1);
                    return;
                }
            }
            Err(_) => return resync.postpone(context, token),
        }
        chunk.next_block = chunk.next_block.min(next_block);
        chunk.unanswered.retain(|replica| *replica != source);
        if chunk.is_quorum && !chunk.unanswered.is_empty() {
            return;
        }
        let (duration, min_rate) =
            (context.get_elapsed(chunk.started_at), disk.get_resync_limits(context).min_rate);
        let expected_duration = get_transfer_time(payload_bytes as u64, min_rate.as_u64());
        // The durations of the chunks in flight overlap.
        let wait = resync.advanced_at.map_or(duration, |at| duration.min(context.get_elapsed(at)));
        history.source_delay = (history.source_delay + wait).saturating_sub(expected_duration);
        if duration < CHUNK_TIMEOUT / 4 {
            history.max_chunk_bytes =
                history.max_chunk_bytes.and_then(|bytes| bytes.checked_add(BLOCK_BYTES as u32));
        }
        resync.ranges.finish_chunk(token, payload_bytes, context.now);
        let next_block = resync.ranges.get_first_block();
        resync.advanced_at = Some(context.now);
        // Once a wait has been in vain there is no other, so that the resync ends.
        history
            .corrupt_since
            .take_if(|since| next_block > first_block && is_repair_pending(*since));
        history.chunk_count = history.chunk_count.wrapping_add(1);
        let is_at_end = next_block >= crate::MAX_VOLUME_BLOCKS;
        let is_full = disk.storage.get_space().is_full;
        // The end of a range may cut a discard, and a full disk may refuse its parts.
        if is_full {
            resync.ranges.stop_pipelining();
        }
        if !is_full || (is_at_end && resync.refused_block.is_none()) {
            history.refused_pass_count = 0;
        } else if is_at_end {
            history.refused_pass_count = history.refused_pass_count.saturating_add(1);
        }
        if let Some(block) = resync.refused_block {
            if is_at_end || !is_full {
                (resync.ranges, resync.refused_block) = (ScanRanges::new(block), None);
                resync.retry_at = context.now + FULL_DISK_DELAY * u32::from(is_full);
            }
            return;
        }
        if is_at_end {
            return self.finish_resync(context, disk);
        }
        // Even without data, or each interruption would repeat a long scan.
        self.record.resync_cursor =
            Some(ResyncCursor { commit_index: resync.commit_index, next_block });
        let is_saved = |at| context.get_elapsed(at) < CURSOR_SAVE_INTERVAL;
        if payload_bytes > 0 && !resync.saved_at.is_some_and(is_saved) {
            resync.saved_at = Some(context.now);
            self.save(disk);
            disk.run_after_sync(context, AfterSync::Publish);
        }
    }

    fn finish_resync(&mut self, context: &mut Context, disk: &mut Disk<impl Storage>) {
        let Some(resync) = self.resync.take() else { return };
        // Not the latest commit index: a later write may have skipped a block already scanned.
        disk.storage.mark_complete(self.id, resync.commit_index);
        if self.record.resync_cursor.take().is_some() {
            self.save(disk);
        }
        disk.run_after_sync(context, AfterSync::Publish);
        context.counters.resyncs_completed += 1;
        let volume = self.record.config.as_ref().map(|config| config.name.as_str());
        tracing::info!(volume, copied_bytes = resync.copied_bytes, "resync finished");
        let address = self.get_address();
        let report = ReplicaReply::Report(self.build_report(context, disk));
        context.send(address.epoch, Message::FromReplica(address, report));
    }
}
