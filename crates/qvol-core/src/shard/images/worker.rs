//! Runs the background work on a disk's images, under the resyncs' throttle.

use std::{collections::BTreeMap, time::Duration};

use super::{Stage, fetch::Fetch, retention::Retention, scrub::ImageScrubber, source::Source};
use crate::shard::{context::Context, disk::Disk, repair::throttle::Throttle, totals::Totals};
use crate::timing::HOUSEKEEPING_INTERVAL;
use crate::{
    CallError, CallResult, Endpoint, FetchOrder, ImageCall, ImageChunk, ImageId, ImageMessage,
    ImageReport, ImageSource, MAX_IMAGE_COUNT, MAX_IMAGE_SOURCE_COUNT, NodeId, QueryResult,
    ReplicaId, Reply, Storage, StorageError,
};

/// Of one fetch. The fetches share twice the resyncs' concurrency, since their chunks are smaller.
const MAX_SENT_COUNT: usize = 16;

#[derive(Clone, Debug, Default)]
pub(in crate::shard) struct ImageWorker {
    fetches: BTreeMap<ImageId, Fetch>,
    /// The fetches take turns, from after this one on.
    last_fetched: ImageId,
    source: Source,
    scrubber: ImageScrubber,
    retention: Retention,
    /// It runs again once the disk has another `record_change_count`, or at this time.
    next_retention: (u64, Duration),
    /// When there is next something to start.
    deadline: Option<Duration>,
    has_next_turn: bool,
}

impl ImageWorker {
    pub fn get_deadline(&self) -> Option<Duration> {
        self.deadline
    }

    fn wake(&mut self) {
        self.deadline = Some(Duration::ZERO);
    }

    pub fn tick(&mut self, context: &mut Context, disk: &mut Disk<impl Storage>, totals: &Totals) {
        // It visits every image, and its timers are long.
        let (change_count, due_at) = self.next_retention;
        if change_count != disk.record_change_count || context.now >= due_at {
            self.next_retention = (disk.record_change_count, context.now + HOUSEKEEPING_INTERVAL);
            self.retention.tick(context, &mut disk.images, &mut disk.storage, totals);
        }
        self.scrubber.tick(context, disk);
        disk.images.save_corrupt_blocks(&mut disk.storage);
        let images = &disk.images.by_id;
        for (id, stored) in images {
            if stored.fetches_without_order() {
                let fetch = self.fetches.entry(*id).or_default();
                if !fetch.is_ordered(context) {
                    (fetch.ordered_at, fetch.failure) = (None, None);
                    fetch.set_sources(context, list_member_sources(context, totals, *id));
                }
            }
        }
        self.fetches.retain(|id, fetch| match images.get(id) {
            // The scrub may start another recopy, for which the delay between merges must hold.
            Some(stored) if !stored.needs_blocks() => stored.record.stage == Stage::Suspect,
            Some(stored) if stored.fetches_without_order() => true,
            _ => fetch.is_ordered(context),
        });
        self.fetches.iter_mut().for_each(|(id, fetch)| fetch.tick(context, *id));
        disk.images.update_statuses(context, &disk.storage);
        self.wake();
    }

    /// Whether the images go before the resyncs in this poll. Both wait for the same throttle, so they alternate.
    pub fn take_turn(&mut self, now: Duration) -> bool {
        let is_waiting = self.deadline.is_some_and(|at| at != Duration::ZERO && at <= now);
        self.has_next_turn ^= is_waiting;
        is_waiting && self.has_next_turn
    }

    /// Runs in each poll.
    pub fn advance(
        &mut self,
        context: &mut Context,
        disk: &mut Disk<impl Storage>,
        throttle: &mut Throttle,
    ) {
        disk.images.finish_syncs(context, &disk.storage);
        if self.deadline.is_some_and(|deadline| deadline <= context.now) {
            let deadlines = [
                self.source.start_queries(context, disk, throttle),
                self.request_chunks(context, disk, throttle),
                self.scrubber.start_query(context, disk),
            ];
            self.deadline = deadlines.into_iter().flatten().min();
        }
    }

    fn request_chunks(
        &mut self,
        context: &mut Context,
        disk: &Disk<impl Storage>,
        throttle: &mut Throttle,
    ) -> Option<Duration> {
        let concurrency = disk.get_resync_limits(context).concurrency as usize;
        if disk.is_stalled(context) || disk.writes.count_chunks() >= 2 * concurrency {
            return None;
        }
        let pipeline_count = self.fetches.values().filter(|fetch| fetch.is_pipelined).count();
        let max_sent_count = (2 * concurrency / pipeline_count.max(1)).clamp(1, MAX_SENT_COUNT);
        let mut deadlines = Vec::new();
        let (later, earlier): (Vec<_>, Vec<_>) =
            self.fetches.iter_mut().partition(|(id, _)| **id > self.last_fetched);
        for (id, fetch) in later.into_iter().chain(earlier) {
            if let Some(stored) = disk.images.by_id.get(id)
                && fetch.failure.is_none()
            {
                let sent_count = fetch.count_sent_requests();
                deadlines.extend(fetch.request_chunk(context, stored, throttle, max_sent_count));
                if fetch.count_sent_requests() > sent_count {
                    self.last_fetched = *id;
                }
            }
        }
        deadlines.into_iter().min()
    }

    fn find_fetch(&mut self, token: u64) -> Option<(&ImageId, &mut Fetch)> {
        self.wake();
        self.fetches.iter_mut().find(|(_, fetch)| fetch.is_waiting_for(token))
    }

    pub fn handle_message(
        &mut self,
        context: &mut Context,
        disk: &mut Disk<impl Storage>,
        throttle: &mut Throttle,
        from: Endpoint,
        message: ImageMessage,
    ) {
        self.wake();
        match message {
            ImageMessage::Read { token, read } => {
                disk.images.record_use(context, &mut disk.storage, read.image);
                self.source.add_request(context, from, token, read)
            }
            ImageMessage::Chunk { token, chunk } => {
                if let Some((_, fetch)) = self.find_fetch(token) {
                    fetch.handle_chunk(context, disk, throttle, token, chunk);
                }
            }
            ImageMessage::Keep(id) => disk.images.record_use(context, &mut disk.storage, id),
            ImageMessage::CallVolume { .. } => {}
        }
    }

    pub fn handle_call_reply(
        &mut self,
        context: &mut Context,
        disk: &mut Disk<impl Storage>,
        throttle: &mut Throttle,
        (from, token): (NodeId, u64),
        result: CallResult,
    ) {
        self.retention.handle_call_reply(token, &result);
        if let Some((_, fetch)) = self.find_fetch(token) {
            fetch.handle_call_reply(context, disk, throttle, (from, token), result);
        }
    }

    /// Takes a chunk from the write queue.
    pub fn store_chunk(
        &mut self,
        context: &mut Context,
        disk: &mut Disk<impl Storage>,
        token: u64,
        chunk: ImageChunk,
    ) {
        let Some((&id, fetch)) = self.find_fetch(token) else { return };
        let has_corrupt_blocks = |disk: &Disk<_>| {
            disk.images.by_id.get(&id).is_some_and(|it| !it.corrupt_blocks.is_empty())
        };
        let had_corrupt_blocks = has_corrupt_blocks(disk);
        fetch.store_chunk(context, disk, (id, token), chunk);
        if had_corrupt_blocks && !has_corrupt_blocks(disk) {
            self.scrubber.record_repair(context, disk, id);
        }
    }

    pub fn finish_query(
        &mut self,
        context: &mut Context,
        disk: &mut Disk<impl Storage>,
        throttle: &mut Throttle,
        key: u64,
        result: Result<QueryResult, StorageError>,
    ) {
        self.wake();
        if self.scrubber.is_waiting_for(key) {
            self.scrubber.finish_query(context, disk, result);
        } else {
            self.source.finish_query(context, disk, throttle, key, result);
        }
    }

    /// Takes [`crate::StorageEvent::ReplicaDamaged`], which may be about a replica's tree.
    pub fn handle_damage(
        &mut self,
        context: &mut Context,
        disk: &mut Disk<impl Storage>,
        tree: ReplicaId,
        reason: &str,
    ) {
        self.scrubber.cancel_jobs(tree);
        disk.images.handle_damage(context, &mut disk.storage, tree, reason);
    }

    /// Scrubs the image next, at the resync rate.
    pub fn request_scrub(&mut self, disk: &Disk<impl Storage>, id: ImageId) {
        self.scrubber.request_scrub(disk, id);
        self.wake();
    }

    pub fn run_call(
        &mut self,
        context: &mut Context,
        disk: &mut Disk<impl Storage>,
        totals: &Totals,
        call: ImageCall,
    ) -> CallResult {
        self.wake();
        let result = match call {
            ImageCall::Find(_) => Err(CallError::NotFound),
            ImageCall::Fetch(order) => self.accept_order(context, disk, totals, *order),
            ImageCall::Cancel(id) => {
                cancel_copy(disk, totals, id);
                Ok(Reply::Done)
            }
            ImageCall::Abandon(id) => {
                if let Some(stored) = disk.images.by_id.get_mut(&id) {
                    stored.abandoned_at = Some(context.now);
                }
                Ok(Reply::Done)
            }
            ImageCall::Delete(id) => match totals.clones.get(&id).map(|it| it.images.len()) {
                Some(count) => Err(CallError::Refused(format!(
                    "{count} replicas of clones on host {} need it",
                    context.get_host_name(context.id)
                ))),
                None => {
                    disk.images.delete_image(&mut disk.storage, id);
                    Ok(Reply::Done)
                }
            },
        };
        disk.images.update_statuses(context, &disk.storage);
        result
    }

    fn accept_order(
        &mut self,
        context: &mut Context,
        disk: &mut Disk<impl Storage>,
        totals: &Totals,
        FetchOrder { origin, content, volume_nodes, sources }: FetchOrder,
    ) -> CallResult {
        crate::validate_size(origin.size_bytes)
            .and(origin.validate_names())
            .map_err(CallError::Refused)?;
        let (id, host) = (origin.get_id(), context.get_host_name(context.id));
        // The failure stays until the order expires, because this reply may be lost.
        if let Some(error) = self.fetches.get(&id).and_then(|fetch| fetch.failure.clone()) {
            cancel_copy(disk, totals, id);
            return Err(error);
        }
        let Disk { images, storage, .. } = disk;
        if !images.by_id.contains_key(&id) {
            let required_bytes = content.map_or(1, |content| content.data_bytes);
            let available_bytes = storage.get_space().get_available_bytes(true);
            if available_bytes < required_bytes {
                return Err(CallError::Refused(format!(
                    "host {host} has too little disk space for the image: {available_bytes} bytes are available"
                )));
            }
            // An image that a replica names is exempt, or that learner would wait for ever.
            if images.by_id.len() >= MAX_IMAGE_COUNT {
                return Err(CallError::Refused(format!(
                    "a disk of host {host} has {MAX_IMAGE_COUNT} images, which is the limit; see `qvol image list`"
                )));
            }
            images.create_image(context, storage, origin, content)?;
        }
        let stored = images.by_id.get_mut(&id).ok_or(CallError::NotFound)?;
        if !stored.matches_content(content) {
            return Err(CallError::Refused(format!(
                "host {host} has another content for the image"
            )));
        }
        if !stored.is_partial() && storage.get_space().get_available_bytes(false) == 0 {
            return Err(CallError::Refused(format!(
                "host {host} has too little disk space for a clone"
            )));
        }
        stored.record_order(context, storage);
        stored.record.content = stored.record.content.or(content);
        stored.record.volume_nodes =
            volume_nodes.into_iter().take(MAX_IMAGE_SOURCE_COUNT).collect();
        if stored.needs_blocks() {
            let fetch = self.fetches.entry(id).or_default();
            fetch.ordered_at = Some(context.now);
            fetch.set_sources(context, sources);
        }
        let copies = vec![(context.slot, stored.build_status(storage))];
        Ok(Reply::Images(ImageReport {
            copies,
            admitting_slots: vec![context.slot],
            available_bytes: 0,
        }))
    }
}

fn cancel_copy(disk: &mut Disk<impl Storage>, totals: &Totals, id: ImageId) {
    if disk.images.by_id.get(&id).is_some_and(|stored| stored.is_partial())
        && !totals.clones.contains_key(&id)
    {
        disk.images.delete_image(&mut disk.storage, id);
    }
}

/// Returns the other voters of the clones here, which have the image. Each disk starts with another.
fn list_member_sources(context: &Context, totals: &Totals, id: ImageId) -> Vec<ImageSource> {
    let voters = totals.clones.get(&id).into_iter().flat_map(|clones| clones.voters.list_keys());
    let mut holders = Vec::from_iter(voters);
    holders.retain(|holder| *holder != context.get_endpoint());
    holders.sort_by_key(|holder| (holder.node.0 ^ context.id.0, holder.part));
    holders.into_iter().map(ImageSource::Shard).collect()
}
