//! The target's side of a resync: it pulls the blocks whose versions it lacks, one chunk at a time.

use std::time::Duration;

use crate::shard::{
    acceptor::Replica,
    context::Context,
    disk::{AfterSync, Disk},
    queues::write_queue::ReceivedChunk,
    records::ResyncCursor,
    repair::throttle::{Direction, MIN_CHUNK_BYTES, Throttle, get_transfer_time},
};
use crate::{
    BLOCK_BYTES, BlockRun, Lease, Member, Message, Query, ReplicaId, ReplicaReply, ReplicaRequest,
    ResyncOrder, ResyncRank, ResyncStatus, Storage, StorageError, timing::from_millis,
};

/// A chunk can wait behind others at a source that is throttled to its minimum rate.
const CHUNK_TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_DELAY: Duration = from_millis(100);
/// How long a learner waits for its source's corrupt blocks to be repaired. The voter that it
/// replaces may hold their only intact copy, and once that is replaced, reads stop waiting for it.
const REPAIR_WAIT: Duration = Duration::from_secs(60);
/// The pause between the passes of a replica that has no space for the data that it lacks.
const FULL_DISK_DELAY: Duration = Duration::from_secs(3);
/// Above any volume's count of complete copies.
const MIN_REFUSED_RANK: u8 = 5;

#[derive(Clone, Debug, Hash)]
struct Chunk {
    token: u64,
    started_at: Duration,
    max_bytes: u32,
    unanswered: Vec<ReplicaId>,
    is_quorum: bool,
    /// The replica's own, at the request.
    snapshot_sequence: u64,
    /// Every source that has answered has scanned at least this far.
    next_block: u64,
}

#[derive(Clone, Debug, Hash)]
pub(crate) struct Resync {
    order: ResyncOrder,
    cursor: ResyncCursor,
    chunk: Option<Chunk>,
    /// Counts timeouts, corrupt chunks and slow sources. Each moves the resync on to the next complete source.
    timeout_count: usize,
    retry_at: Duration,
    advanced_at: Option<Duration>,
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

    /// Returns the members that the next chunk is requested from.
    fn get_sources(&self) -> &[Member] {
        let ResyncOrder { sources, is_quorum, .. } = &self.order;
        if *is_quorum || sources.is_empty() {
            return sources;
        }
        std::slice::from_ref(&sources[self.timeout_count % sources.len()])
    }

    pub fn is_running(&self, now: Duration) -> bool {
        self.chunk.as_ref().is_some_and(|chunk| now < chunk.started_at + CHUNK_TIMEOUT)
    }

    pub fn is_ready(&self, now: Duration) -> bool {
        !self.is_running(now) && now >= self.retry_at
    }

    /// Returns the size limit of the chunk in flight, if it has `token`.
    pub fn get_requested_bytes(&self, token: u64) -> Option<u32> {
        self.chunk.as_ref().filter(|chunk| chunk.token == token).map(|chunk| chunk.max_bytes)
    }

    pub fn get_status(&self, now: Duration) -> ResyncStatus {
        ResyncStatus {
            is_running: self.advanced_at.is_some_and(|at| now < at + CHUNK_TIMEOUT),
            scanned_bytes: self.cursor.next_block * BLOCK_BYTES,
            copied_bytes: self.copied_bytes,
        }
    }

    pub fn postpone(&mut self, context: &mut Context) {
        self.chunk = None;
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
        Some(get_priority(resync.get_rank(&self.resync_history), resync.cursor.next_block))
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
            Some(resync) if resync.cursor.commit_index > lease.commit_index && order.is_quorum => {}
            Some(resync) => {
                let old_sources = resync.get_sources().to_vec();
                resync.order = order;
                if resync.get_sources() != old_sources {
                    resync.chunk = None;
                }
            }
            None => {
                let is_useful = |cursor: &ResyncCursor| cursor.commit_index > complete_index;
                let fresh = ResyncCursor { commit_index: lease.commit_index, next_block: 0 };
                let cursor = self.record.resync_cursor.filter(is_useful).unwrap_or(fresh);
                if is_useful(&cursor) && cursor.commit_index <= lease.commit_index {
                    self.resync = Some(Resync {
                        order,
                        cursor,
                        chunk: None,
                        timeout_count: self.resync_history.timeout_count,
                        retry_at: context.now,
                        advanced_at: None,
                        copied_bytes: 0,
                        refused_block: None,
                    });
                }
            }
        }
    }

    pub fn request_chunk(
        &mut self,
        context: &mut Context,
        disk: &Disk<impl Storage>,
        throttle: &mut Throttle,
    ) {
        let snapshot_sequence = self.get_snapshot_sequence();
        let (Some(resync), Some(progress)) = (&mut self.resync, disk.storage.get_progress(self.id))
        else {
            return;
        };
        // The scan ignores the size in this replica's config, which may predate a resize.
        let blocks = resync.cursor.next_block..crate::MAX_VOLUME_BLOCKS;
        let history = &mut self.resync_history;
        if let Some(late) = &resync.chunk {
            history.max_chunk_bytes = Some((late.max_bytes / 2).max(MIN_CHUNK_BYTES as u32));
        }
        // The controller may hear a source that this host cannot reach, or whose reads are slow.
        if resync.chunk.is_some() || history.source_delay >= CHUNK_TIMEOUT {
            (resync.timeout_count, history.source_delay) =
                (resync.timeout_count + 1, Duration::ZERO);
        }
        history.timeout_count = resync.timeout_count;
        // Any complete source's answer to an earlier request at this cursor is as good as the next.
        let late = resync.chunk.as_ref().filter(|late| !late.is_quorum && !resync.order.is_quorum);
        let token = late.map_or_else(|| context.allocate_token(), |late| late.token);
        let source_count = resync.get_sources().len() as u64;
        let limit_bytes = history.max_chunk_bytes.unwrap_or(u32::MAX);
        let max_bytes =
            throttle.reserve_chunk(Direction::Inbound, context.now, limit_bytes, source_count);
        resync.chunk = Some(Chunk {
            token,
            started_at: context.now,
            max_bytes,
            unanswered: resync.get_sources().iter().map(|source| source.replica).collect(),
            is_quorum: resync.order.is_quorum,
            snapshot_sequence,
            next_block: blocks.end,
        });
        // Versions above the cursor's commit index are copied too: such a block may hide a missing
        // version below it, and a delayed read could otherwise be served the one before that.
        let excluded_versions = progress.applied.clone();
        let omits_data = resync.refused_block.is_some();
        let request = ReplicaRequest::Scan {
            token,
            commit_index: resync.cursor.commit_index,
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
    }

    /// Stores what `source` sent for the chunk in flight.
    pub fn store_chunk(
        &mut self,
        context: &mut Context,
        disk: &mut Disk<impl Storage>,
        ReceivedChunk { token, source, is_complete, runs, next_block, snapshot_sequence, .. }: ReceivedChunk,
    ) {
        let own_sequence = self.get_snapshot_sequence();
        let Some(resync) = &mut self.resync else { return };
        let Some(chunk) = resync.chunk.as_ref().filter(|chunk| chunk.token == token) else {
            return;
        };
        // Under other layers, the source or this replica would drop a version that the other keeps.
        if snapshot_sequence != Some(own_sequence)
            || (chunk.is_quorum && chunk.snapshot_sequence != own_sequence)
        {
            return resync.postpone(context);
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
        let Some(chunk) = &mut resync.chunk else { return };
        let payload_bytes: usize = runs.iter().map(BlockRun::get_payload_bytes).sum();
        let is_repair_pending = |since| context.get_elapsed(since) < REPAIR_WAIT;
        let history = &mut self.resync_history;
        let needs_repair = may_await_repair
            && runs.iter().any(BlockRun::is_corrupt)
            && is_repair_pending(*history.corrupt_since.get_or_insert(context.now));
        resync.timeout_count += usize::from(needs_repair);
        if needs_repair
            || lacks_space
            || !(is_complete || chunk.is_quorum)
            || !runs.iter().all(BlockRun::is_well_formed)
        {
            return resync.postpone(context);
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
                    (resync.refused_block, chunk.next_block) = (Some(resync.cursor.next_block), 0);
                }
            }
            Err(_) => return resync.postpone(context),
        }
        chunk.next_block = chunk.next_block.min(next_block);
        chunk.unanswered.retain(|replica| *replica != source);
        if chunk.is_quorum && !chunk.unanswered.is_empty() {
            return;
        }
        let (duration, min_rate) =
            (context.get_elapsed(chunk.started_at), disk.get_resync_limits(context).min_rate);
        let expected_duration = get_transfer_time(payload_bytes as u64, min_rate.as_u64());
        history.source_delay = (history.source_delay + duration).saturating_sub(expected_duration);
        if duration < CHUNK_TIMEOUT / 4 {
            history.max_chunk_bytes =
                history.max_chunk_bytes.and_then(|bytes| bytes.checked_add(BLOCK_BYTES as u32));
        }
        resync.cursor.next_block = chunk.next_block;
        resync.chunk = None;
        resync.advanced_at = Some(context.now);
        // Once a wait has been in vain there is no other, so that the resync ends.
        history.corrupt_since.take_if(|since| is_repair_pending(*since));
        history.chunk_count = history.chunk_count.wrapping_add(1);
        let is_at_end = resync.cursor.next_block >= crate::MAX_VOLUME_BLOCKS;
        let is_full = disk.storage.get_space().is_full;
        if !is_full || (is_at_end && resync.refused_block.is_none()) {
            history.refused_pass_count = 0;
        } else if is_at_end {
            history.refused_pass_count = history.refused_pass_count.saturating_add(1);
        }
        if let Some(block) = resync.refused_block {
            if is_at_end || !is_full {
                (resync.cursor.next_block, resync.refused_block) = (block, None);
                resync.retry_at = context.now + FULL_DISK_DELAY * u32::from(is_full);
            }
            return;
        }
        if is_at_end {
            return self.finish_resync(context, disk);
        }
        // Even without data, or each interruption would repeat a long scan.
        self.record.resync_cursor = Some(resync.cursor);
        if payload_bytes > 0 {
            self.save(disk);
            disk.run_after_sync(context, AfterSync::Publish);
        }
    }

    fn finish_resync(&mut self, context: &mut Context, disk: &mut Disk<impl Storage>) {
        let Some(resync) = self.resync.take() else { return };
        // Not the latest commit index: a later write may have skipped a block already scanned.
        disk.storage.mark_complete(self.id, resync.cursor.commit_index);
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
