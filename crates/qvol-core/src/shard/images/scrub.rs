//! Reads each image in the background, and compares it with its content hash.

use std::{
    collections::{BTreeMap, VecDeque, btree_map::Entry},
    time::Duration,
};

use super::{Stage, chunks::count_payload_bytes};
use crate::shard::{
    context::Context,
    disk::{Disk, QueryOwner},
    repair::{
        scrub::{CHUNK_BYTES, PASS_DELAY, build_query},
        throttle::ByteBudget,
    },
};
use crate::{
    BLOCK_BYTES, ImageContent, ImageId, QueryResult, ReplicaId, Storage, StorageError, Weight,
    timing::HOUSEKEEPING_INTERVAL,
};

#[derive(Clone, Debug)]
struct ScrubJob {
    image: ImageId,
    tree: ReplicaId,
    /// It runs first, and at the resync rate.
    is_urgent: bool,
    next_block: u64,
    /// Of the intact blocks before `next_block`.
    content: ImageContent,
    has_corrupt_blocks: bool,
}

impl ScrubJob {
    fn new(image: ImageId, tree: ReplicaId, is_urgent: bool) -> Self {
        let content = ImageContent::default();
        Self { image, tree, is_urgent, next_block: 0, content, has_corrupt_blocks: false }
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct ImageScrubber {
    jobs: VecDeque<ScrubJob>,
    /// With the key in its [`QueryOwner::Image`].
    running: Option<(u64, ScrubJob)>,
    budget: ByteBudget,
    idle_since: Duration,
    /// The images that were repaired within the last [`PASS_DELAY`], with the time of their scrub.
    repaired_at: BTreeMap<ImageId, Duration>,
}

impl ImageScrubber {
    pub fn request_scrub(&mut self, disk: &Disk<impl Storage>, image: ImageId) {
        let mut jobs = self.jobs.iter().chain(self.running.as_ref().map(|(_, job)| job));
        if let Some(stored) = disk.images.by_id.get(&image)
            && !jobs.any(|job| job.is_urgent && job.tree == stored.tree)
        {
            self.jobs.push_front(ScrubJob::new(image, stored.tree, true));
        }
    }

    /// Checks the repaired image's hash, and finds the damage that no read has reached.
    pub fn record_repair(&mut self, context: &Context, disk: &Disk<impl Storage>, image: ImageId) {
        self.repaired_at.retain(|_, at| context.get_elapsed(*at) < PASS_DELAY);
        if let Entry::Vacant(entry) = self.repaired_at.entry(image) {
            entry.insert(context.now);
            self.request_scrub(disk, image);
        }
    }

    /// What has been read of a damaged tree no longer counts.
    pub fn cancel_jobs(&mut self, tree: ReplicaId) {
        self.jobs.retain(|job| job.tree != tree);
        self.running.take_if(|(_, job)| job.tree == tree);
    }

    pub fn tick(&mut self, context: &mut Context, disk: &Disk<impl Storage>) {
        for (id, stored) in &disk.images.by_id {
            if stored.record.stage == Stage::Suspect {
                self.request_scrub(disk, *id);
            }
        }
        if self.running.is_some() || !self.jobs.is_empty() {
            self.idle_since = context.now;
        } else if context.get_elapsed(self.idle_since) > PASS_DELAY
            && context.settings.scrub_rate.as_u64() > 0
        {
            let images = disk.images.by_id.iter();
            self.jobs.extend(images.map(|(id, stored)| ScrubJob::new(*id, stored.tree, false)));
            // So that frequent restarts do not leave the same images out.
            context.rng.shuffle(self.jobs.make_contiguous());
        }
    }

    /// Returns when the next chunk is due, unless one is running.
    pub fn start_query(
        &mut self,
        context: &mut Context,
        disk: &mut Disk<impl Storage>,
    ) -> Option<Duration> {
        while self.running.is_none()
            && self.budget.is_available(context.now)
            && let Some(job) = self.jobs.pop_front()
        {
            let stored = disk.images.by_id.get(&job.image).filter(|stored| {
                stored.tree == job.tree
                    && matches!(stored.record.stage, Stage::Whole | Stage::Suspect)
            });
            let Some(end) = stored.map(|stored| stored.get_block_count()) else { continue };
            let (key, query) =
                (context.allocate_token(), build_query(job.next_block..end, CHUNK_BYTES));
            self.budget.postpone(context.now);
            if disk.start_query(context, job.tree, Weight::default(), query, QueryOwner::Image(key))
            {
                self.running = Some((key, job));
            }
        }
        (self.running.is_none() && !self.jobs.is_empty()).then(|| self.budget.get_available_time())
    }

    pub fn is_waiting_for(&self, key: u64) -> bool {
        self.running.as_ref().is_some_and(|(own, _)| *own == key)
    }

    pub fn finish_query(
        &mut self,
        context: &mut Context,
        disk: &mut Disk<impl Storage>,
        result: Result<QueryResult, StorageError>,
    ) {
        let Some((_, mut job)) = self.running.take() else { return };
        let max_rate = disk.get_resync_limits(context).max_rate;
        let Disk { images, storage, .. } = disk;
        let Some(stored) = images.by_id.get_mut(&job.image).filter(|it| it.tree == job.tree) else {
            return;
        };
        let Ok(QueryResult::Changes { runs, next_block }) = result else {
            self.budget.postpone(context.now + HOUSEKEEPING_INTERVAL);
            return self.jobs.push_back(job);
        };
        let bytes = count_payload_bytes(&runs);
        context.counters.scrubbed_bytes += bytes;
        let rate = if job.is_urgent { max_rate } else { context.settings.scrub_rate };
        self.budget.charge(bytes.max(BLOCK_BYTES), rate.as_u64());
        stored.corrupt_blocks.remove(job.next_block..next_block);
        for corrupt in runs.iter().filter(|run| run.is_corrupt()) {
            stored.add_corrupt_blocks(corrupt.get_blocks());
            job.has_corrupt_blocks = true;
        }
        job.content.add_runs(&runs);
        job.next_block = next_block;
        if next_block < stored.get_block_count() {
            let urgent_count = self.jobs.iter().take_while(|job| job.is_urgent).count();
            return self.jobs.insert(if job.is_urgent { 0 } else { urgent_count }, job);
        }
        // A suspect copy cannot wait for the repair: damaged holders do not vouch for a corrupt hole.
        if job.has_corrupt_blocks && stored.record.stage != Stage::Suspect {
            return;
        }
        let content = job.content;
        if stored.record.content != Some(content) {
            tracing::error!(image = %job.image, "an image lacks its content hash; fetching it again");
            stored.record.stage = Stage::Recopying { next_block: 0 };
            stored.save(storage);
            images.update_statuses(context, storage);
        } else if stored.record.stage == Stage::Suspect {
            if !storage.has_lasting_defects(job.tree) {
                storage.end_salvage(job.tree);
            }
            images.mark_whole(storage, job.image, content);
        }
    }
}
