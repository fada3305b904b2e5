//! What limits a session's requests in flight.

use std::{collections::VecDeque, ops::Range};

use super::pieces::ReadPiece;
use crate::{BLOCK_BYTES, Weight, flow::Scheduler};

/// In flight, for writes and for each [`ReadLane`]. Enough for a 10 Gb link at 3 ms.
pub(super) const WINDOW_BYTES: u64 = 4 << 20;
pub(super) const WINDOW_COUNT: usize = 256;

/// The reads of the guest and the writers, or those of all other clients.
#[derive(Clone, Debug, Default, Hash)]
pub(super) struct ReadLane {
    /// These count as in flight, and start with the next flush.
    admitted: VecDeque<ReadPiece>,
    /// What the window had no room for. By flow, so that no client waits for another's backlog.
    queued: Scheduler<u64, ReadPiece>,
    in_flight_count: usize,
    in_flight_bytes: u64,
}

impl ReadLane {
    fn has_room(&self) -> bool {
        self.in_flight_count < WINDOW_COUNT && self.in_flight_bytes < WINDOW_BYTES
    }

    pub fn push_piece(&mut self, piece: ReadPiece) {
        if self.queued.is_empty() && self.has_room() {
            self.record_start(&piece);
            self.admitted.push_back(piece);
        } else {
            let cost = piece.get_reply_bytes() + BLOCK_BYTES;
            self.queued.push(piece.flow, Weight::default(), cost, piece);
        }
    }

    pub fn pop_startable(&mut self) -> Option<ReadPiece> {
        self.admitted.pop_front().or_else(|| {
            let (_, piece) = self.has_room().then(|| self.queued.pop())??;
            self.record_start(&piece);
            Some(piece)
        })
    }

    pub fn retain_pieces(&mut self, is_kept: impl Fn(&ReadPiece) -> bool) {
        self.queued.retain(|_, piece| is_kept(piece));
        for piece in std::mem::take(&mut self.admitted) {
            match is_kept(&piece) {
                true => self.admitted.push_back(piece),
                false => self.record_end(&piece),
            }
        }
    }

    pub fn record_start(&mut self, piece: &ReadPiece) {
        self.in_flight_count += 1;
        self.in_flight_bytes += piece.get_reply_bytes();
    }

    pub fn record_end(&mut self, piece: &ReadPiece) {
        self.in_flight_count -= 1;
        self.in_flight_bytes -= piece.get_reply_bytes();
    }
}

/// The blocks of the writes in flight, in order. No two of them overlap.
#[derive(Clone, Debug, Default, Hash)]
pub(super) struct BusyBlocks(Vec<Range<u64>>);

impl BusyBlocks {
    /// Returns the index of the first range that ends after `block`.
    fn find_index(&self, block: u64) -> usize {
        self.0.partition_point(|busy| busy.end <= block)
    }

    /// Adds `blocks` and returns true, unless any of them is busy.
    pub fn try_insert(&mut self, blocks: &Range<u64>) -> bool {
        let index = self.find_index(blocks.start);
        let is_free = self.0.get(index).is_none_or(|next| blocks.end <= next.start);
        if is_free {
            self.0.insert(index, blocks.clone());
        }
        is_free
    }

    pub fn remove(&mut self, blocks: &Range<u64>) {
        let removed = self.0.remove(self.find_index(blocks.start));
        debug_assert_eq!(removed, *blocks);
    }
}
