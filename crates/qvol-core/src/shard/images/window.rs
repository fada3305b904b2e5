//! The outstanding requests of one fetch. Their answers may be short and arrive in any order, but
//! are stored in the order of their blocks, on which the cursor and the content hash depend.

use std::{collections::VecDeque, ops::Range};

use super::Stage;
use crate::{ImageChunk, ReplicaId};

/// Bounds the answers that wait for an earlier one, as a multiple of the requests in flight.
const BUFFER_FACTOR: usize = 4;

#[derive(Clone, Debug)]
pub(super) enum RequestState {
    Sent,
    Answered(ImageChunk),
    /// Its chunk waits in the write queue.
    Queued,
}

#[derive(Clone, Debug)]
pub(super) struct ChunkRequest {
    pub token: u64,
    pub tree: ReplicaId,
    /// At the time of the request.
    pub stage: Stage,
    pub accepts_corrupt_block: bool,
    pub accepts_lost_blocks: bool,
    /// Once it is answered, only those that the answer covers.
    pub blocks: Range<u64>,
    /// The earlier ones of `blocks` are a hole of the snapshot.
    pub first_read_block: u64,
    pub reserved_bytes: u32,
    pub state: RequestState,
}

impl ChunkRequest {
    fn is_sent(&self) -> bool {
        matches!(self.state, RequestState::Sent)
    }

    fn is_queued(&self) -> bool {
        matches!(self.state, RequestState::Queued)
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct Window {
    /// Ordered by block. The queued ones come first.
    requests: VecDeque<ChunkRequest>,
    /// Where the next chunk for the write queue starts.
    next_block: u64,
}

impl Window {
    pub fn is_empty(&self) -> bool {
        self.requests.is_empty()
    }

    pub fn count_sent_requests(&self) -> usize {
        self.requests.iter().filter(|request| request.is_sent()).count()
    }

    pub fn contains_token(&self, token: u64) -> bool {
        self.requests.iter().any(|request| request.token == token)
    }

    pub fn find_sent_request(&mut self, token: u64) -> Option<&mut ChunkRequest> {
        self.requests.iter_mut().find(|request| request.token == token && request.is_sent())
    }

    /// Returns the first of the `missing` blocks that no request covers, if there is room for a request.
    pub fn find_gap(&self, missing: Range<u64>, max_sent_count: usize) -> Option<Range<u64>> {
        let mut start = if self.is_empty() { missing.start } else { self.next_block };
        let next = self.requests.iter().filter(|request| !request.is_queued()).find(|request| {
            let follows_gap = request.blocks.start > start;
            start = if follows_gap { start } else { request.blocks.end };
            follows_gap
        });
        let blocks_answers = next.is_some() && start == self.next_block;
        let has_room = self.count_sent_requests() < max_sent_count
            && (self.requests.len() < BUFFER_FACTOR * max_sent_count || blocks_answers);
        let gap = start..next.map_or(missing.end, |request| request.blocks.start);
        (has_room && !gap.is_empty()).then_some(gap)
    }

    pub fn insert_request(&mut self, request: ChunkRequest) {
        if self.is_empty() {
            self.next_block = request.blocks.start;
        }
        let index = self.requests.partition_point(|it| it.blocks.start <= request.blocks.start);
        self.requests.insert(index, request);
    }

    /// Returns the answer that continues the queued ones.
    pub fn queue_chunk(&mut self) -> Option<(&ChunkRequest, ImageChunk)> {
        let request = self.requests.iter_mut().find(|request| !request.is_queued());
        let request = request.filter(|it| it.blocks.start == self.next_block && !it.is_sent())?;
        self.next_block = request.blocks.end;
        match std::mem::replace(&mut request.state, RequestState::Queued) {
            RequestState::Answered(chunk) => Some((request, chunk)),
            RequestState::Sent | RequestState::Queued => None,
        }
    }

    pub fn pop_request(&mut self, token: u64) -> Option<ChunkRequest> {
        self.requests.pop_front_if(|request| request.token == token)
    }

    /// Returns the first block that is to be requested again.
    pub fn drop_unqueued_requests(&mut self) -> u64 {
        self.requests.retain(ChunkRequest::is_queued);
        self.next_block
    }
}
