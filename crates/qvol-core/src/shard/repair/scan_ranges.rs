//! The blocks that a resync has yet to scan, divided into ranges that each have one chunk in flight.
//!
//! Only the source knows where a chunk ends. So a range gets the length that recent chunks have covered,
//! and what its chunk leaves is requested again.

use std::{collections::VecDeque, ops::Range, time::Duration};

use crate::{MAX_VOLUME_BLOCKS, ReplicaId};

/// A chunk can wait behind others at a source that is throttled to its minimum rate.
pub(super) const CHUNK_TIMEOUT: Duration = Duration::from_secs(3);
/// In flight, for one resync.
pub(super) const MAX_CHUNK_COUNT: usize = 4;
/// Finished ones included. It bounds what a restart from the first range copies again.
const MAX_RANGE_COUNT: usize = 3 * MAX_CHUNK_COUNT;
/// A slower chunk has waited in a queue, which more chunks would only lengthen.
const MAX_PIPELINED_DURATION: Duration = Duration::from_millis(50);

#[derive(Clone, Debug, Hash)]
pub(super) struct Chunk {
    pub token: u64,
    pub started_at: Duration,
    pub max_bytes: u32,
    pub unanswered: Vec<ReplicaId>,
    pub is_quorum: bool,
    /// The resync's, at the request. Of the chunks that fail together, only one raises it.
    pub timeout_count: usize,
    /// The replica's own, at the request.
    pub snapshot_sequence: u64,
    /// Every source that has answered has scanned at least this far.
    pub next_block: u64,
}

#[derive(Clone, Debug, Hash)]
pub(super) struct ScanRange {
    pub blocks: Range<u64>,
    pub chunk: Option<Chunk>,
}

impl ScanRange {
    fn is_running(&self, now: Duration) -> bool {
        self.chunk.as_ref().is_some_and(|chunk| now < chunk.started_at + CHUNK_TIMEOUT)
    }
}

#[derive(Clone, Debug, Hash)]
pub(super) struct ScanRanges {
    /// In the order of their blocks. The first is not empty, and the last ends at [`MAX_VOLUME_BLOCKS`].
    ranges: VecDeque<ScanRange>,
    /// Of the next range. With `None`, a single chunk is requested for all that is left.
    range_length: Option<u64>,
}

impl ScanRanges {
    pub fn new(first_block: u64) -> Self {
        let range = ScanRange { blocks: first_block..MAX_VOLUME_BLOCKS, chunk: None };
        Self { ranges: [range].into(), range_length: None }
    }

    /// Returns the block below which everything is scanned.
    pub fn get_first_block(&self) -> u64 {
        self.ranges.front().map_or(MAX_VOLUME_BLOCKS, |range| range.blocks.start)
    }

    pub fn count_chunks(&self, now: Duration) -> usize {
        self.ranges.iter().filter(|range| range.is_running(now)).count()
    }

    /// Returns the index of the range whose chunk is to be requested next.
    pub fn find_due_index(&self, now: Duration) -> Option<usize> {
        let running_count = self.count_chunks(now);
        let is_waiting = |range: &ScanRange| !range.blocks.is_empty() && !range.is_running(now);
        let index = self.ranges.iter().position(is_waiting)?;
        let has_room = match self.range_length {
            None => running_count == 0 && index == 0,
            Some(_) => running_count < MAX_CHUNK_COUNT && index + 1 < MAX_RANGE_COUNT,
        };
        has_room.then_some(index)
    }

    /// Returns the range at [`Self::find_due_index`]. It has a chunk only if that has timed out.
    pub fn prepare_due_range(&mut self, now: Duration) -> Option<&mut ScanRange> {
        let index = self.find_due_index(now)?;
        let ScanRange { blocks, chunk } = &mut self.ranges[index];
        self.range_length.take_if(|_| chunk.is_some());
        if let Some(length) = self.range_length
            && blocks.end == MAX_VOLUME_BLOCKS
            && length < blocks.end - blocks.start
        {
            blocks.end = blocks.start + length;
            let rest = ScanRange { blocks: blocks.end..MAX_VOLUME_BLOCKS, chunk: None };
            self.ranges.push_back(rest);
        }
        self.ranges.get_mut(index)
    }

    fn find_range(&mut self, token: u64) -> Option<&mut ScanRange> {
        self.ranges.iter_mut().find(|it| it.chunk.as_ref().is_some_and(|it| it.token == token))
    }

    pub fn get_chunk(&self, token: u64) -> Option<&Chunk> {
        self.ranges.iter().filter_map(|range| range.chunk.as_ref()).find(|it| it.token == token)
    }

    pub fn find_chunk(&mut self, token: u64) -> Option<&mut Chunk> {
        self.find_range(token)?.chunk.as_mut()
    }

    /// Advances the range of the chunk `token`, whose `payload_bytes` are stored, to its `next_block`.
    pub fn finish_chunk(&mut self, token: u64, payload_bytes: usize, now: Duration) {
        let Some(ScanRange { blocks, chunk }) = self.find_range(token) else { return };
        let Some(chunk) = chunk.take() else { return };
        let length = chunk.next_block.clamp(blocks.start, blocks.end) - blocks.start;
        blocks.start += length;
        let is_whole = blocks.is_empty();
        self.range_length = match self.range_length {
            _ if now >= chunk.started_at + MAX_PIPELINED_DURATION => None,
            _ if !is_whole => Some(length).filter(|_| length > 0 && payload_bytes > 0),
            // The rest of a range says nothing about the length.
            Some(old) if length < old / 2 || payload_bytes >= chunk.max_bytes as usize => Some(old),
            Some(old) if payload_bytes > 0 => Some(old.max(length + length.div_ceil(16))),
            _ => None,
        };
        while self.ranges.pop_front_if(|range| range.blocks.is_empty()).is_some() {}
    }

    /// Its range is requested again.
    pub fn cancel_chunk(&mut self, token: u64) {
        self.find_range(token).into_iter().for_each(|range| range.chunk = None);
        self.stop_pipelining();
    }

    pub fn cancel_all_chunks(&mut self) {
        self.ranges.iter_mut().for_each(|range| range.chunk = None);
        self.stop_pipelining();
    }

    /// Until a chunk finishes, no range is split.
    pub fn stop_pipelining(&mut self) {
        self.range_length = None;
    }
}

#[cfg(test)]
mod tests {
    use rangemap::RangeSet;

    use super::*;
    use crate::BLOCK_SIZE;

    const CHUNK_BLOCKS: u64 = 32;

    /// Copies `data` while the share `fault_rate` of the chunks is lost or refused. Returns the count of
    /// round trips.
    fn count_round_trips(data: &RangeSet<u64>, fault_rate: f64, rng: &mut fastrand::Rng) -> usize {
        let (mut ranges, mut copied) = (ScanRanges::new(0), RangeSet::new());
        let (mut now, mut token, mut round_count) = (Duration::ZERO, 0, 0);
        while ranges.get_first_block() < MAX_VOLUME_BLOCKS {
            let mut requests = Vec::new();
            while let Some(range) = ranges.prepare_due_range(now) {
                token += 1;
                range.chunk = Some(Chunk {
                    token,
                    started_at: now,
                    max_bytes: CHUNK_BLOCKS as u32 * BLOCK_SIZE as u32,
                    unanswered: Vec::new(),
                    is_quorum: false,
                    timeout_count: 0,
                    snapshot_sequence: 0,
                    next_block: range.blocks.end,
                });
                requests.push((token, range.blocks.clone()));
            }
            assert!(requests.len() <= MAX_CHUNK_COUNT && ranges.ranges.len() <= MAX_RANGE_COUNT);
            if requests.is_empty() {
                now += CHUNK_TIMEOUT;
            }
            rng.shuffle(&mut requests);
            for (token, blocks) in requests {
                if rng.f64() < fault_rate {
                    rng.bool().then(|| ranges.cancel_chunk(token));
                    continue;
                }
                let found = data.overlapping(&blocks);
                let found = found.flat_map(|it| it.start.max(blocks.start)..it.end.min(blocks.end));
                let found = Vec::from_iter(found.take(CHUNK_BLOCKS as usize));
                if let Some(last) = found.get(CHUNK_BLOCKS as usize - 1) {
                    ranges.find_chunk(token).unwrap().next_block = last + 1;
                }
                for block in &found {
                    assert!(!copied.contains(block), "block {block} is copied twice");
                    copied.insert(*block..block + 1);
                }
                ranges.finish_chunk(token, found.len() * BLOCK_SIZE, now);
                let scanned = 0..ranges.get_first_block();
                let mut missing = copied.gaps(&scanned);
                assert!(!missing.any(|gap| data.overlaps(&gap)), "{scanned:?} lacks a block");
            }
            round_count += 1;
        }
        round_count
    }

    #[test]
    fn every_block_is_copied_once_and_before_the_cursor_passes_it() {
        let mut rng = fastrand::Rng::with_seed(0);
        for _ in 0..200 {
            let max_block = 1 << rng.u32(8..30);
            let data = RangeSet::from_iter((0..40).map(|_| {
                let start = rng.u64(..max_block);
                start..start + rng.u64(1..100)
            }));
            count_round_trips(&data, 0.1, &mut rng);
        }
    }

    #[test]
    fn a_round_trip_copies_several_chunks() {
        let mut rng = fastrand::Rng::with_seed(0);
        let dense = RangeSet::from_iter(std::iter::once(0..100 * CHUNK_BLOCKS));
        assert!(count_round_trips(&dense, 0.0, &mut rng) <= 28);
        let blocks = (0..100 * CHUNK_BLOCKS).map(|_| rng.u64(..1 << 20));
        let scattered = RangeSet::from_iter(blocks.map(|block| block..block + 1));
        assert!(count_round_trips(&scattered, 0.0, &mut rng) <= 45);
    }
}
