//! Fetches what one image lacks, in chunks: its next blocks, or its corrupt ones.

use std::{mem::discriminant, ops::Range, time::Duration};

use super::{
    Stage, StoredImage,
    chunks::{are_valid_runs, build_run, convert_segments, count_payload_bytes, fill_gaps},
    data_map::DataMap,
    window::{ChunkRequest, RequestState, Window},
};
use crate::shard::{
    context::Context,
    disk::Disk,
    repair::throttle::{Direction, Throttle},
};
use crate::{
    BLOCK_BYTES, BlockContent, BlockRun, CallError, CallResult, Endpoint, HostCall, ImageCall,
    ImageChunk, ImageId, ImageMessage, ImageRead, ImageSource, IoReply, MAX_ENTRY_BLOCKS,
    MAX_IMAGE_SOURCE_COUNT, Message, NodeId, Reply, Storage, StorageError, VolumeCall,
    VolumeLocation, timing::from_millis,
};

pub(super) const CHUNK_TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_DELAY: Duration = from_millis(100);
/// Each extent of a snapshot takes a request. So many short ones may be in flight for each whole chunk.
const SHORT_READ_FACTOR: usize = 4;
/// A publication repeats its order more often than this.
pub(super) const ORDER_TIMEOUT: Duration = Duration::from_secs(5);
/// After a failure, the first source of a publication's order gets its next try this much later.
const FALLBACK_TIME: Duration = Duration::from_secs(10);
/// While no source helps, so many hosts are asked for their copies in each interval.
const SEARCH_HOST_COUNT: usize = 16;
const SEARCH_INTERVAL: Duration = from_millis(250);
/// A search counts as a use of the copies. At this pace it keeps those of 900 hosts from being freed.
const MAX_SEARCH_INTERVAL: Duration = Duration::from_secs(1);
/// As a learner does, a clone's disk waits this long for an intact block, and then copies it as corrupt.
const REPAIR_WAIT: Duration = Duration::from_secs(60);
/// The delay after a merge doubles up to this, because each one copies the whole image.
const MAX_MERGE_DELAY: Duration = Duration::from_secs(3600);

#[derive(Clone, Debug, Default)]
pub(super) struct Fetch {
    /// In order of preference: a publication's, or else the members of the clones here.
    preferred_sources: Vec<ImageSource>,
    /// The holders that the search has found.
    found_sources: Vec<Endpoint>,
    /// Selects the source. It grows with each failure.
    source_index: usize,
    /// Since the last stored chunk.
    failure_count: usize,
    first_failed_at: Duration,
    failed_at: Duration,
    ready_at: Duration,
    pub ordered_at: Option<Duration>,
    window: Window,
    /// The last request succeeded. Otherwise only one is in flight, so that a refusal is about the next block.
    pub is_pipelined: bool,
    /// Since when the requests in flight have had no answer.
    waiting_since: Duration,
    /// Repairs go on from here, so that a block which no holder has does not hold up the others.
    repair_cursor: u64,
    /// Another disk's last chunk was mostly zero. The next request has no end, so that it skips any hole.
    is_in_hole: bool,
    /// From the last read of the snapshot's extents.
    data_map: DataMap,
    /// No source could continue the recopy, so its rest takes whatever data a damaged copy has.
    is_merging: bool,
    merge_count: u32,
    next_merge_at: Duration,
    search_token: u64,
    search_count: usize,
    next_search_at: Duration,
    /// Why a publication cannot go on here.
    pub failure: Option<CallError>,
}

impl StoredImage {
    /// Returns the blocks to fetch next.
    fn find_missing_blocks(&self, repair_cursor: u64) -> Option<Range<u64>> {
        if let Some(cursor) = self.record.stage.get_cursor() {
            return Some(cursor..self.get_block_count());
        }
        let later = self.corrupt_blocks.iter().find(|blocks| blocks.end > repair_cursor);
        let later = later.map(|blocks| blocks.start.max(repair_cursor)..blocks.end);
        later.or_else(|| self.corrupt_blocks.first().cloned())
    }

    pub(super) fn needs_blocks(&self) -> bool {
        self.find_missing_blocks(0).is_some()
    }

    /// A partial copy that no replica names waits for its publication to resume.
    pub(super) fn fetches_without_order(&self) -> bool {
        self.needs_blocks() && (self.replica_count > 0 || !self.is_partial())
    }

    /// Has the local gateway call the snapshot's controller, which answers with a [`Message::CallReply`].
    pub(super) fn read_snapshot(
        &self,
        context: &mut Context,
        token: u64,
        blocks: &Range<u64>,
        omits_data: bool,
    ) {
        let origin = &self.record.origin;
        let bytes = blocks.start * BLOCK_BYTES..origin.size_bytes.min(blocks.end * BLOCK_BYTES);
        let call = VolumeCall::ReadSnapshot { snapshot: origin.snapshot, bytes, omits_data };
        let location = VolumeLocation::new(origin.volume, self.record.volume_nodes.clone());
        context
            .send(context.id, Message::Image(ImageMessage::CallVolume { token, location, call }));
    }
}

impl Fetch {
    pub fn is_ordered(&self, context: &Context) -> bool {
        self.ordered_at.is_some_and(|at| context.get_elapsed(at) < ORDER_TIMEOUT)
    }

    pub fn set_sources(&mut self, context: &Context, mut sources: Vec<ImageSource>) {
        sources.truncate(MAX_IMAGE_SOURCE_COUNT);
        if sources.first() != self.preferred_sources.first()
            || (self.is_ordered(context) && context.get_elapsed(self.failed_at) > FALLBACK_TIME)
        {
            self.source_index = 0;
        }
        self.preferred_sources = sources;
    }

    /// Without a publication, the snapshot is the last resort.
    fn list_sources(&self, context: &Context) -> Vec<ImageSource> {
        let mut sources = self.preferred_sources.clone();
        if !self.is_ordered(context) {
            sources.extend(self.found_sources.iter().copied().map(ImageSource::Shard));
            sources.extend((self.search_count > 0).then_some(ImageSource::Snapshot));
        }
        sources
    }

    pub fn count_sent_requests(&self) -> usize {
        self.window.count_sent_requests()
    }

    pub fn is_waiting_for(&self, token: u64) -> bool {
        self.window.contains_token(token) || self.search_token == token
    }

    pub fn tick(&mut self, context: &mut Context, id: ImageId) {
        if self.count_sent_requests() > 0 && context.get_elapsed(self.waiting_since) > CHUNK_TIMEOUT
        {
            self.fail_requests(context);
        }
        let is_stuck = self.failure_count >= self.list_sources(context).len();
        if is_stuck && !self.is_ordered(context) && context.now >= self.next_search_at {
            self.search_holders(context, id);
        }
    }

    /// Asks the next hosts after this one. Each pass over all hosts doubles the interval.
    fn search_holders(&mut self, context: &mut Context, id: ImageId) {
        let hosts = context.hosts.clone();
        let ring = hosts.range(context.id..).chain(hosts.range(..context.id)).cycle();
        let first_index = self.search_count * SEARCH_HOST_COUNT;
        let nodes = ring.skip(first_index % hosts.len().max(1)).map(|(node, _)| *node);
        if self.search_count == 0 {
            self.search_token = context.allocate_token();
        }
        for node in nodes.take(SEARCH_HOST_COUNT.min(hosts.len())) {
            let call = HostCall::Image(ImageCall::Find(id));
            context.send(node, Message::CallHost { token: self.search_token, call });
        }
        self.search_count += 1;
        let pass_count = first_index / hosts.len().max(SEARCH_HOST_COUNT);
        self.next_search_at =
            context.now + MAX_SEARCH_INTERVAL.min(SEARCH_INTERVAL * (1 << pass_count.min(8)));
    }

    /// Sends at most one request. Returns when to call it again, unless an answer must come first.
    pub fn request_chunk(
        &mut self,
        context: &mut Context,
        stored: &StoredImage,
        throttle: &mut Throttle,
        max_sent_count: usize,
    ) -> Option<Duration> {
        let is_pipelined = self.is_pipelined && stored.record.stage.get_cursor().is_some();
        if !is_pipelined && !self.window.is_empty() {
            return None;
        }
        let missing = stored.find_missing_blocks(self.repair_cursor)?;
        let mut blocks =
            self.window.find_gap(missing.clone(), SHORT_READ_FACTOR * max_sent_count)?;
        let sources = self.list_sources(context);
        if !matches!(stored.record.stage, Stage::Recopying { .. }) {
            self.is_merging = false;
        } else if !self.is_merging
            && self.failure_count >= sources.len().max(1)
            && context.now >= self.next_merge_at
        {
            // Each merge starts with another source, since two may have lost the same block.
            (self.is_merging, self.source_index) = (true, self.merge_count as usize);
        }
        let source = *sources.get(self.source_index.checked_rem(sources.len())?)?;
        let (read_blocks, skips_hole) = match (source, self.data_map.find_data(&blocks)) {
            (ImageSource::Shard(_), _) => {
                (blocks.clone(), self.is_in_hole && blocks.end == missing.end)
            }
            (ImageSource::Snapshot, Some(data)) => (data, false),
            (ImageSource::Snapshot, None) => (blocks.clone(), true),
        };
        let is_short = source == ImageSource::Snapshot
            && read_blocks.end - read_blocks.start <= MAX_ENTRY_BLOCKS / SHORT_READ_FACTOR as u64;
        if !is_short {
            self.window.find_gap(missing, max_sent_count)?;
        }
        if skips_hole && self.count_sent_requests() > 0 {
            return None;
        }
        let ready_at = self.ready_at.max(throttle.get_available_time(Direction::Inbound));
        if ready_at > context.now {
            return Some(ready_at);
        }
        let max_bytes = match source {
            ImageSource::Shard(_) => u32::MAX,
            ImageSource::Snapshot => (MAX_ENTRY_BLOCKS * BLOCK_BYTES) as u32,
        };
        let max_bytes = throttle.reserve_chunk(Direction::Inbound, context.now, max_bytes, 1);
        let (token, record) = (context.allocate_token(), &stored.record);
        let has_waited = match record.stage {
            Stage::Copying { content: None, .. } => true,
            Stage::Copying { .. } => context.get_elapsed(self.first_failed_at) > REPAIR_WAIT,
            _ => false,
        };
        let accepts_corrupt_block =
            has_waited && stored.replica_count > 0 && self.failure_count >= sources.len();
        if !skips_hole && (is_pipelined || source == ImageSource::Snapshot) {
            // A block that no replica has intact fails a whole read of the snapshot.
            let block_count = (u64::from(max_bytes) / BLOCK_BYTES) >> self.failure_count.min(8);
            blocks.end = read_blocks.end.min(read_blocks.start + block_count.max(1));
        }
        match source {
            ImageSource::Shard(holder) => {
                let (image, content) = (record.origin.get_id(), record.content);
                let read = ImageRead {
                    image,
                    content,
                    blocks: blocks.clone(),
                    max_bytes,
                    accepts_corrupt_block,
                    accepts_lost_blocks: self.is_merging,
                };
                context.send(holder, Message::Image(ImageMessage::Read { token, read }));
            }
            ImageSource::Snapshot => {
                stored.read_snapshot(context, token, &(read_blocks.start..blocks.end), skips_hole)
            }
        }
        if self.count_sent_requests() == 0 {
            self.waiting_since = context.now;
        }
        self.window.insert_request(ChunkRequest {
            token,
            tree: stored.tree,
            stage: record.stage,
            accepts_corrupt_block,
            accepts_lost_blocks: self.is_merging,
            blocks,
            first_read_block: read_blocks.start,
            reserved_bytes: max_bytes,
            state: RequestState::Sent,
        });
        Some(context.now)
    }

    /// Returns the first block that is to be requested again.
    fn end_pipeline(&mut self) -> u64 {
        self.is_pipelined = false;
        self.window.drop_unqueued_requests()
    }

    /// Turns to the next source, after a delay that grows while all fail.
    fn fail_requests(&mut self, context: &mut Context) {
        let first_block = self.end_pipeline();
        let source_count = self.list_sources(context).len().max(1);
        if self.failure_count == 0 {
            self.first_failed_at = context.now;
        }
        self.source_index += 1;
        self.failure_count += 1;
        self.failed_at = context.now;
        if self.failure_count.is_multiple_of(source_count) {
            self.repair_cursor = first_block + 1;
            let delay = RETRY_DELAY * (self.failure_count / source_count).min(10) as u32;
            self.ready_at = context.now + delay + context.draw_jitter(delay);
        }
    }

    /// Takes a host's answer to the search, or the controller's to a read of the snapshot.
    pub fn handle_call_reply(
        &mut self,
        context: &mut Context,
        disk: &mut Disk<impl Storage>,
        throttle: &mut Throttle,
        (from, token): (NodeId, u64),
        result: CallResult,
    ) {
        if let Ok(Reply::Images(report)) = &result {
            for (slot, copy) in report.copies.iter().filter(|(_, copy)| copy.content.is_some()) {
                let holder = Endpoint::shard(from, *slot);
                if holder != context.get_endpoint() && !self.found_sources.contains(&holder) {
                    // Many holders that lack the same block must not displace the one that has it.
                    self.found_sources.truncate(MAX_IMAGE_SOURCE_COUNT - 1);
                    let is_intact = copy.corrupt_block_count == 0;
                    let index = if is_intact { 0 } else { self.found_sources.len() };
                    self.found_sources.insert(index, holder);
                    if is_intact {
                        (self.source_index, self.ready_at) =
                            (self.preferred_sources.len(), context.now);
                    }
                }
            }
            return;
        }
        let Some(request) = self.window.find_sent_request(token) else { return };
        let (blocks, first_read_block) = (request.blocks.clone(), request.first_read_block);
        let chunk = match result {
            Ok(Reply::Read(IoReply::Data(segments))) => {
                let runs = convert_segments(first_read_block, segments);
                Some(ImageChunk { runs, next_block: blocks.end, content: None })
            }
            Ok(Reply::Read(IoReply::Extents(extents))) => {
                self.data_map = DataMap::new(blocks.start, &extents);
                let next_block = self.data_map.get_first_hole_end().min(blocks.end);
                Some(ImageChunk { runs: Vec::new(), next_block, content: None })
            }
            Err(error @ (CallError::NotFound | CallError::Deleted | CallError::Refused(_)))
                if self.preferred_sources == [ImageSource::Snapshot] =>
            {
                self.failure = Some(match error {
                    CallError::Refused(reason) => CallError::Busy(reason),
                    error => error,
                });
                None
            }
            _ => None,
        };
        self.handle_chunk(context, disk, throttle, token, chunk);
    }

    /// Checks a source's answer, and queues for the disk what is then in order.
    pub fn handle_chunk(
        &mut self,
        context: &mut Context,
        disk: &mut Disk<impl Storage>,
        throttle: &mut Throttle,
        token: u64,
        chunk: Option<ImageChunk>,
    ) {
        let Some(request) = self.window.find_sent_request(token) else { return };
        let Range { start, end } = request.blocks;
        let chunk = chunk.filter(|ImageChunk { runs, next_block, .. }| {
            let is_corrupt_chunk = request.accepts_corrupt_block
                && *next_block > start
                && *runs == [build_run(start..*next_block, BlockContent::Corrupt)];
            *next_block <= end && (is_corrupt_chunk || are_valid_runs(runs, &(start..*next_block)))
        });
        let bytes = chunk.as_ref().map_or(0, |chunk| count_payload_bytes(&chunk.runs));
        throttle.settle_chunk(Direction::Inbound, context.now, request.reserved_bytes, bytes);
        context.counters.resync_bytes_received += bytes;
        let Some(mut chunk) = chunk else {
            return if self.is_pipelined {
                _ = self.end_pipeline()
            } else {
                self.fail_requests(context)
            };
        };
        request.blocks.end = chunk.next_block;
        if !matches!(request.stage, Stage::Copying { .. }) && !request.accepts_lost_blocks {
            chunk.runs = fill_gaps(chunk.runs, request.blocks.clone());
        }
        request.state = RequestState::Answered(chunk);
        // Only a stored chunk ends the failures, and a repair is never pipelined.
        self.is_pipelined = request.stage.get_cursor().is_some() && self.failure_count == 0;
        self.waiting_since = context.now;
        while let Some((request, chunk)) = self.window.queue_chunk() {
            let length = (request.blocks.end - request.blocks.start) * BLOCK_BYTES;
            self.is_in_hole = 2 * count_payload_bytes(&chunk.runs) < length;
            disk.writes.push_image_chunk(request.token, request.tree, chunk, context.now);
        }
    }

    /// Stores a chunk whose turn at the disk has come.
    pub fn store_chunk(
        &mut self,
        context: &mut Context,
        disk: &mut Disk<impl Storage>,
        (id, token): (ImageId, u64),
        ImageChunk { runs, next_block, content: source_content }: ImageChunk,
    ) {
        let Disk { images, storage, .. } = disk;
        let request = self.window.pop_request(token);
        let current = request.zip(images.by_id.get_mut(&id)).filter(|(request, stored)| {
            let stage = stored.record.stage;
            stored.tree == request.tree
                && discriminant(&stage) == discriminant(&request.stage)
                && stage.get_cursor().is_none_or(|cursor| cursor == request.blocks.start)
        });
        let Some((request, stored)) = current else {
            self.window = Window::default();
            return;
        };
        let is_last = next_block == stored.get_block_count();
        let (mut stage, is_corrupt) = (stored.record.stage, runs.iter().any(BlockRun::is_corrupt));
        match &mut stage {
            Stage::Copying { next_block: cursor, content } => {
                content.take_if(|_| is_corrupt);
                content.iter_mut().for_each(|content| content.add_runs(&runs));
                *cursor = next_block;
            }
            Stage::Recopying { .. } if is_last => stage = Stage::Suspect,
            Stage::Recopying { next_block: cursor } => *cursor = next_block,
            Stage::Whole | Stage::Suspect => {}
        }
        // A copy stops before the guests' writes would fail.
        let space = storage.get_space();
        let lacks_space = stored.is_partial()
            && (space.is_full || space.free_bytes < space.get_copy_floor_bytes());
        let result = match runs.is_empty() {
            true => Ok(()),
            false if lacks_space => Err(StorageError::NoSpace),
            false => storage.repair_blocks(stored.tree, runs),
        };
        if let Err(error) = result {
            (self.window, self.ready_at) = (Window::default(), context.now + RETRY_DELAY);
            if error == StorageError::NoSpace {
                let host = context.get_host_name(context.id);
                let reason = format!("host {host} has too little disk space for the image");
                self.failure = Some(CallError::Refused(reason));
                self.ready_at = context.now + CHUNK_TIMEOUT;
            }
            return;
        }
        self.failure_count = 0;
        if is_last && std::mem::take(&mut self.is_merging) {
            let delay = Duration::from_secs(1 << self.merge_count.min(16));
            self.next_merge_at = context.now + delay.min(MAX_MERGE_DELAY);
            self.merge_count += 1;
        }
        if is_corrupt {
            tracing::error!(image = %id, block = request.blocks.start, "no holder has a block of an image intact");
            stored.add_corrupt_blocks(request.blocks.start..next_block);
        }
        if request.stage.get_cursor().is_none() {
            context.counters.blocks_repaired += next_block - request.blocks.start;
            if next_block > request.blocks.start {
                stored.corrupt_blocks.remove(request.blocks.start..next_block);
            }
            return;
        }
        stored.record.content = stored.record.content.or(source_content);
        match stage {
            Stage::Copying { content, .. } if is_last => {
                let expected = stored.record.content;
                if let Some(content) = content
                    .or(expected)
                    .filter(|it| expected.is_none_or(|expected| expected == *it))
                {
                    return images.mark_whole(storage, id, content);
                }
                tracing::error!(image = %id, "a copy of an image lacks its content hash; starting over");
                images.delete_image(storage, id);
                self.source_index += 1;
                self.failed_at = context.now;
                let reason = "the snapshot's data differs from its published image".to_owned();
                self.failure = Some(CallError::Busy(reason));
            }
            _ => {
                stored.record.stage = stage;
                stored.save(storage);
            }
        }
    }
}
