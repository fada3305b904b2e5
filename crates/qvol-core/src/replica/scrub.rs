//! Reads every written block in the background, so that bit rot is repaired while good copies exist.

use std::{collections::VecDeque, ops::Range, time::Duration};

use rangemap::RangeSet;

use super::{ReplicaSet, disk::QueryOwner, throttle::ByteBudget};
use crate::{
    BLOCK_BYTES, BlockRun, Query, QueryResult, ReplicaId, Storage, StorageError, context::Context,
};

/// The background scrub reads at most one chunk in each slow tick.
const CHUNK_BYTES: u32 = 1 << 20;
/// An idle scrubber saves up at most this much of its rate.
const MAX_BURST: Duration = Duration::from_millis(20);
/// The pause before each pass. It keeps the scrubber out of a boot storm, and small hosts idle.
const PASS_DELAY: Duration = Duration::from_secs(300);
/// The time that repairs get before their chunk is scanned again.
const REPAIR_DELAY: Duration = Duration::from_millis(100);
const ALL_BLOCKS: Range<u64> = 0..crate::MAX_VOLUME_BLOCKS;

#[derive(Clone, Debug, Hash)]
struct ScrubJob {
    replica: ReplicaId,
    /// What is left to scan, as far as it lies within the volume.
    blocks: Range<u64>,
    is_requested: bool,
    /// The corrupt blocks that the last scan from `blocks.start` found, if it found any.
    corrupt_count: Option<u64>,
}

impl ScrubJob {
    fn new(replica: ReplicaId, blocks: Range<u64>, is_requested: bool) -> Self {
        Self { replica, blocks, is_requested, corrupt_count: None }
    }
}

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Scrubber {
    jobs: VecDeque<ScrubJob>,
    /// The job whose query is running, and its replica's `copy_count` at the start.
    running: Option<(ScrubJob, u64)>,
    budget: ByteBudget,
    idle_since: Duration,
}

impl Scrubber {
    /// Scrubs `replica` next, at the resync rate.
    pub fn request_scrub(&mut self, replica: ReplicaId) {
        self.jobs.retain(|job| job.replica != replica);
        self.request_blocks(replica, ALL_BLOCKS);
        self.budget = ByteBudget::default();
    }

    /// Scrubs `blocks` of `replica` next, at the resync rate.
    pub fn request_blocks(&mut self, replica: ReplicaId, blocks: Range<u64>) {
        self.jobs.push_front(ScrubJob::new(replica, blocks, true));
    }

    pub fn has_requested_job(&self, replica: ReplicaId) -> bool {
        let mut jobs = self.jobs.iter().chain(self.running.as_ref().map(|(job, _)| job));
        jobs.any(|job| job.is_requested && job.replica == replica)
    }
}

impl<S: Storage> ReplicaSet<S> {
    pub(super) fn advance_scrub(&mut self, context: &mut Context) {
        let scrubber = &mut self.scrubber;
        if scrubber.running.is_some() || !scrubber.budget.is_available(context.now) {
            return;
        }
        let Some(job) = scrubber.jobs.pop_front() else {
            if context.get_elapsed(scrubber.idle_since) > PASS_DELAY
                && context.settings.scrub_rate.as_u64() > 0
            {
                scrubber.idle_since = context.now;
                // In random order, so that frequent restarts do not leave the same replicas out.
                let mut replicas: Vec<ReplicaId> = self.replicas.keys().copied().collect();
                context.rng.shuffle(&mut replicas);
                let to_job = |replica| ScrubJob::new(replica, ALL_BLOCKS, false);
                scrubber.jobs.extend(replicas.into_iter().map(to_job));
            }
            return;
        };
        scrubber.idle_since = context.now;
        let replica = self.replicas.get(&job.replica).filter(|replica| replica.is_intact());
        let Some(replica) = replica else { return };
        let block_count =
            replica.record.config.as_ref().map_or(0, |config| config.get_block_count());
        let blocks = job.blocks.start..job.blocks.end.min(block_count);
        if blocks.is_empty() {
            return;
        }
        let query =
            Query::Changes { blocks, excluded_versions: RangeSet::new(), max_bytes: CHUNK_BYTES };
        if self.disk.start_query(context, job.replica, query, QueryOwner::Scrubber) {
            scrubber.running = Some((job, replica.repair.copy_count));
        }
    }

    pub(super) fn finish_scrub_query(
        &mut self,
        context: &mut Context,
        result: Result<QueryResult, StorageError>,
    ) {
        let Some((mut job, copy_count)) = self.scrubber.running.take() else { return };
        let Ok(QueryResult::Changes { runs, next_block }) = result else { return };
        let Some(replica) = self.replicas.get_mut(&job.replica) else { return };
        replica.report_corrupt_blocks(context, &runs);
        if replica.repair.copy_count == copy_count {
            replica.record_repairs(&mut self.disk, job.blocks.start..next_block, &runs);
        }
        let bytes = runs.iter().map(BlockRun::get_payload_bytes).sum::<usize>() as u64;
        context.counters.scrubbed_bytes += bytes;
        let rate = match job.is_requested {
            true => self.get_resync_limits(context).max_rate,
            false => context.settings.scrub_rate,
        };
        self.scrubber.budget.postpone(context.now.saturating_sub(MAX_BURST));
        self.scrubber.budget.charge(bytes.max(BLOCK_BYTES), rate.as_u64());
        self.needs_admission |= job.is_requested;
        context.needs_fast_tick |= job.is_requested;
        // A busy controller or a full WAL drops repairs, so a chunk is scanned until it stops improving.
        let corrupt_count =
            runs.iter().filter(|run| run.is_corrupt()).map(|run| run.block_count).sum();
        if corrupt_count > 0 && job.corrupt_count.is_none_or(|old_count| corrupt_count < old_count)
        {
            job.corrupt_count = Some(corrupt_count);
            self.scrubber.budget.postpone(context.now + REPAIR_DELAY);
        } else {
            (job.blocks.start, job.corrupt_count) = (next_block, None);
        }
        let requested_count = self.scrubber.jobs.iter().take_while(|job| job.is_requested).count();
        self.scrubber.jobs.insert(if job.is_requested { 0 } else { requested_count }, job);
    }
}
