//! Answers other disks' requests for the blocks of an image, as far as this disk has them.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use super::{
    StoredImage,
    chunks::{build_run, count_payload_bytes},
};
use crate::shard::{
    context::Context,
    disk::{Disk, QueryOwner},
    repair::{
        scrub::build_query,
        throttle::{Direction, Throttle},
    },
};
use crate::{
    BlockContent, Endpoint, ImageChunk, ImageMessage, ImageRead, Message, QueryResult, ReplicaId,
    Storage, StorageError, Weight, is_valid_range,
};

/// Bounds a disk's fan-out. A refused disk asks another holder.
const MAX_PEER_COUNT: usize = 16;
const MAX_REQUEST_COUNT: usize = 256;
/// How long a request waits for blocks that this disk is fetching itself.
const MAX_WAIT_TIME: Duration = Duration::from_secs(2);

#[derive(Clone, Debug)]
struct Request {
    from: Endpoint,
    token: u64,
    read: ImageRead,
    received_at: Duration,
    /// When the query started, a hole of the copy could be a lost block.
    is_damaged: bool,
}

impl StoredImage {
    fn count_served_blocks(&self) -> u64 {
        if self.is_partial() { self.count_trusted_blocks() } else { self.get_block_count() }
    }
}

impl Request {
    fn send_reply(&self, context: &mut Context, chunk: Option<ImageChunk>) {
        context.send(self.from, Message::Image(ImageMessage::Chunk { token: self.token, chunk }));
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct Source {
    waiting: Vec<Request>,
    /// By the key in their [`QueryOwner::Image`].
    running: BTreeMap<u64, (Request, ReplicaId)>,
}

impl Source {
    pub fn add_request(
        &mut self,
        context: &mut Context,
        from: Endpoint,
        token: u64,
        read: ImageRead,
    ) {
        let request = Request { from, token, read, received_at: context.now, is_damaged: false };
        let requests = self.waiting.iter().chain(self.running.values().map(|(it, _)| it));
        let peers = BTreeSet::from_iter(requests.map(|it| it.from).chain([from]));
        if peers.len() <= MAX_PEER_COUNT
            && self.waiting.len() + self.running.len() < MAX_REQUEST_COUNT
            && is_valid_range(&request.read.blocks)
        {
            self.waiting.push(request);
        } else {
            request.send_reply(context, None);
        }
    }

    /// Returns the time for which a request waits, if only the throttle holds it back.
    pub fn start_queries(
        &mut self,
        context: &mut Context,
        disk: &mut Disk<impl Storage>,
        throttle: &mut Throttle,
    ) -> Option<Duration> {
        let (concurrency, mut deadline) = (disk.get_resync_limits(context).concurrency, None);
        for mut request in std::mem::take(&mut self.waiting) {
            let ImageRead { image, content, blocks, max_bytes, .. } = &mut request.read;
            let stored = disk.images.by_id.get(image).filter(|stored| {
                stored.matches_content(*content)
                    && (stored.is_partial() || blocks.start < stored.get_block_count())
                    && context.get_elapsed(request.received_at) < MAX_WAIT_TIME
            });
            let Some(stored) = stored else {
                request.send_reply(context, None);
                continue;
            };
            let (tree, end) = (stored.tree, stored.count_served_blocks());
            request.is_damaged = stored.count_trusted_blocks() < end;
            let available_at = throttle.get_available_time(Direction::Outbound);
            let is_ready = blocks.start < end && self.running.len() < concurrency as usize;
            if !is_ready || available_at > context.now {
                deadline = deadline.or(is_ready.then_some(available_at));
                self.waiting.push(request);
                continue;
            }
            blocks.end = blocks.end.min(end);
            *max_bytes = throttle.reserve_chunk(Direction::Outbound, context.now, *max_bytes, 1);
            let (key, query) = (context.allocate_token(), build_query(blocks.clone(), *max_bytes));
            if disk.start_query(context, tree, Weight::default(), query, QueryOwner::Image(key)) {
                self.running.insert(key, (request, tree));
            }
        }
        deadline
    }

    pub fn finish_query(
        &mut self,
        context: &mut Context,
        disk: &mut Disk<impl Storage>,
        throttle: &mut Throttle,
        key: u64,
        result: Result<QueryResult, StorageError>,
    ) {
        let Some((request, tree)) = self.running.remove(&key) else { return };
        let ImageRead { image, blocks, max_bytes, accepts_corrupt_block, .. } = &request.read;
        let stored = disk.images.by_id.get_mut(image).filter(|stored| stored.tree == tree);
        let (Some(stored), Ok(QueryResult::Changes { mut runs, mut next_block })) =
            (stored, result)
        else {
            throttle.settle_chunk(Direction::Outbound, context.now, *max_bytes, 0);
            return request.send_reply(context, None);
        };
        let is_damaged = request.is_damaged || stored.count_trusted_blocks() < blocks.end;
        let mut first_missing_block = next_block;
        for corrupt in runs.iter().filter(|run| run.is_corrupt()) {
            stored.add_corrupt_blocks(corrupt.get_blocks());
            first_missing_block = first_missing_block.min(corrupt.first_block);
        }
        if is_damaged {
            let data = runs.iter().filter(|run| run.get_data().is_some());
            first_missing_block = data.fold(blocks.start, |end, run| {
                if run.first_block == end { run.get_blocks().end } else { end }
            });
        }
        // The chunk ends before a block that may be lost, which the receiver then gets from another holder.
        if !request.read.accepts_lost_blocks {
            next_block = first_missing_block;
        }
        if next_block == blocks.start
            && *accepts_corrupt_block
            && !stored.is_partial()
            && !is_damaged
        {
            next_block = runs.first().map_or(next_block, |run| run.get_blocks().end);
            runs = vec![build_run(blocks.start..next_block, BlockContent::Corrupt)];
        } else {
            runs.retain(|run| run.first_block < next_block && run.get_data().is_some());
        }
        let bytes = count_payload_bytes(&runs);
        throttle.settle_chunk(Direction::Outbound, context.now, *max_bytes, bytes);
        context.counters.resync_bytes_sent += bytes;
        let chunk = ImageChunk { runs, next_block, content: stored.record.content };
        request.send_reply(context, (next_block > blocks.start).then_some(chunk));
    }
}
