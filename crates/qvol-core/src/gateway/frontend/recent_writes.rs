//! Remembers which connection has recently written which blocks.
//!
//! The kernel of a client that has closed a TCP socket goes on retransmitting its data. So a write may
//! replace another connection's only if its own socket has proven to be open since that one started.

use std::{collections::VecDeque, ops::Range, time::Duration};

use super::{evicted_writes::EvictedWrites, foreign_blocks::ForeignBlocks};
use crate::{ConnectionId, MAX_ENTRY_BLOCKS, is_overlapping};

const MAX_WRITE_COUNT: usize = 1024;
const MAX_CLEAN_RANGE_COUNT: usize = 256;

#[derive(Clone, Copy, Debug, Hash)]
pub(super) struct StartedWrite {
    connection: ConnectionId,
    /// Counts from 1.
    pub sequence: u64,
    /// The uptime, because the node compares it with the send time of its output.
    pub started_at: Duration,
}

/// Blocks that no evicted write of another connection has touched after `since_sequence`.
///
/// It starts at the next piece of a request in progress. Merged extents are too coarse for that piece, because
/// a connection has only four probes until its next reply.
#[derive(Clone, Debug, Hash)]
struct CleanRange {
    connection: ConnectionId,
    blocks: Range<u64>,
    since_sequence: u64,
}

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct RecentWrites {
    writes: VecDeque<(StartedWrite, Range<u64>)>,
    evicted: EvictedWrites,
    foreign_blocks: ForeignBlocks,
    /// The least recently used come first.
    clean_ranges: VecDeque<CleanRange>,
}

impl RecentWrites {
    pub fn get_last_sequence(&self) -> u64 {
        self.writes.back().map_or(0, |(write, _)| write.sequence)
    }

    /// Call this at the end of a TCP connection's handshake.
    pub fn add_connection(&mut self, connection: ConnectionId) {
        self.foreign_blocks.record_proof(connection, self.get_last_sequence());
    }

    pub fn remove_connection(&mut self, connection: ConnectionId) {
        self.foreign_blocks.remove_connection(connection);
    }

    pub fn record_write(&mut self, now: Duration, connection: ConnectionId, blocks: &Range<u64>) {
        let sequence = self.get_last_sequence() + 1;
        if self.writes.len() == MAX_WRITE_COUNT
            && let Some((oldest, written)) = self.writes.pop_front()
        {
            self.evicted.add_write(oldest.connection, oldest.sequence, &written);
            self.foreign_blocks.add_write(oldest.connection, oldest.sequence, &written);
            self.clean_ranges.retain_mut(|clean| {
                if clean.connection != oldest.connection
                    && clean.since_sequence < oldest.sequence
                    && is_overlapping(&clean.blocks, &written)
                {
                    clean.blocks.end = written.start;
                }
                !clean.blocks.is_empty()
            });
        }
        let write = StartedWrite { connection, sequence, started_at: now };
        self.writes.push_back((write, blocks.clone()));
    }

    /// Returns a write after whose start `connection` must prove to be open, if another connection
    /// may have written to `blocks` after `proven_sequence`. Otherwise the write to `blocks` starts.
    pub fn check_write(
        &mut self,
        connection: ConnectionId,
        blocks: &Range<u64>,
        proven_sequence: u64,
    ) -> Option<StartedWrite> {
        // Only after a large piece is it likely that the request continues.
        let is_large = blocks.end - blocks.start >= MAX_ENTRY_BLOCKS / 2;
        let searched = blocks.start..if is_large { u64::MAX } else { blocks.end };
        let mut clean_end = self.evicted.find_foreign_block(connection, &searched, proven_sequence);
        let index = self.clean_ranges.iter().rposition(|clean| {
            (clean.connection, clean.blocks.start) == (connection, blocks.start)
                && clean.since_sequence <= proven_sequence
        });
        if let Some(clean) = index.and_then(|index| self.clean_ranges.remove(index)) {
            clean_end = clean_end.max(clean.blocks.end);
        }
        self.foreign_blocks.record_proof(connection, proven_sequence);
        if clean_end < blocks.end {
            clean_end =
                self.foreign_blocks.find_foreign_block(connection, &searched, proven_sequence);
        }
        let mut unproven =
            self.writes.iter().rev().take_while(|(write, _)| write.sequence > proven_sequence);
        let conflict = unproven
            .find(|(write, other)| write.connection != connection && is_overlapping(other, blocks))
            .or_else(|| self.writes.get(MAX_WRITE_COUNT / 2).filter(|_| clean_end < blocks.end))
            .map(|(write, _)| *write);
        let (blocks, since_sequence) = match conflict {
            Some(write) => (blocks.start..u64::MAX, write.sequence),
            None => (blocks.end..clean_end, proven_sequence),
        };
        if !blocks.is_empty() {
            if self.clean_ranges.len() == MAX_CLEAN_RANGE_COUNT {
                // A connection's many requests must not displace another's only one.
                let own = self.clean_ranges.iter().position(|it| it.connection == connection);
                self.clean_ranges.remove(own.unwrap_or(0));
            }
            self.clean_ranges.push_back(CleanRange { connection, blocks, since_sequence });
        }
        conflict
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const VOLUME_BLOCKS: u64 = 1 << 28;
    const CLIENT: ConnectionId = ConnectionId(1);
    const OTHER: ConnectionId = ConnectionId(2);

    #[test]
    fn every_unproven_foreign_write_is_a_conflict() {
        for seed in 0..20 {
            let mut random = fastrand::Rng::with_seed(seed);
            let (mut recent, mut history) = (RecentWrites::default(), Vec::new());
            let (mut proven_sequences, mut next_blocks) = ([0; 3], [0; 3]);
            for step in 0..6000 {
                let index = [0, 1, 2].into_iter().find(|_| random.u8(..20) > 0).unwrap_or(2);
                let connection = ConnectionId(index as u64);
                let start = match random.u8(..4) {
                    0 => random.u64(..(1 + step) << seed),
                    _ => next_blocks[index],
                };
                let blocks = start..start + random.u64(1..=MAX_ENTRY_BLOCKS);
                let proven_sequence = &mut proven_sequences[index];
                while let Some(write) = recent.check_write(connection, &blocks, *proven_sequence) {
                    assert!(write.sequence > *proven_sequence);
                    *proven_sequence = write.sequence;
                }
                for (other, written) in &history[*proven_sequence as usize..] {
                    assert!(*other == connection || !is_overlapping(written, &blocks), "{seed}");
                }
                recent.record_write(Duration::ZERO, connection, &blocks);
                next_blocks[index] = blocks.end;
                history.push((connection, blocks));
            }
        }
    }

    #[test]
    fn large_requests_beside_scattered_writes_need_few_probes() {
        let mut random = fastrand::Rng::with_seed(0);
        let mut recent = RecentWrites::default();
        let (stride, piece_count) = (VOLUME_BLOCKS / 8, 64);
        let mut write_elsewhere = |recent: &mut RecentWrites| {
            for index in 0..3 * MAX_WRITE_COUNT {
                // With a write before a request, a merged extent covers that request.
                let offset = match index % 32 {
                    0 => 0,
                    _ => random.u64(1 + piece_count * MAX_ENTRY_BLOCKS..stride),
                };
                let block = random.u64(..8) * stride + offset;
                recent.record_write(Duration::ZERO, OTHER, &(block..block + 1));
            }
        };
        (0..4).for_each(|_| write_elsewhere(&mut recent));
        let (mut proven_sequence, mut probe_count) = (0, 0);
        for piece in 0..piece_count {
            write_elsewhere(&mut recent);
            for request in 0..8 {
                let start = request * stride + 1 + piece * MAX_ENTRY_BLOCKS;
                let blocks = start..start + MAX_ENTRY_BLOCKS;
                while let Some(write) = recent.check_write(CLIENT, &blocks, proven_sequence) {
                    (proven_sequence, probe_count) = (write.sequence, probe_count + 1);
                }
                recent.record_write(Duration::ZERO, CLIENT, &blocks);
            }
        }
        assert_eq!(probe_count, 1);
    }

    /// A client that has closed its socket after NBD_CMD_DISC cannot be probed.
    #[test]
    fn write_beside_evicted_writes_needs_no_probe() {
        for (stride, write_count) in [(1, 50_000), (2, 5000)] {
            let mut recent = RecentWrites::default();
            recent.record_write(Duration::ZERO, CLIENT, &(101..102));
            for block in (0..write_count).map(|index| index * stride).filter(|it| *it != 101) {
                recent.record_write(Duration::ZERO, OTHER, &(block..block + 1));
            }
            assert!(recent.check_write(CLIENT, &(101..102), 0).is_none(), "stride={stride}");
            assert!(recent.check_write(CLIENT, &(101..103), 0).is_some(), "stride={stride}");
        }
    }

    #[test]
    fn evicted_write_stays_a_conflict_until_the_proof() {
        let mut recent = RecentWrites::default();
        for block in 0..=MAX_WRITE_COUNT as u64 {
            recent.record_write(Duration::ZERO, OTHER, &(block..block + 1));
        }
        let conflict = recent.check_write(CLIENT, &(0..1), 0).unwrap();
        assert!(recent.check_write(CLIENT, &(0..1), 0).is_some());
        assert!(recent.check_write(CLIENT, &(0..1), conflict.sequence).is_none());
    }

    #[test]
    fn writes_during_a_probe_need_no_second_one() {
        let mut recent = RecentWrites::default();
        let write_neighbours = |recent: &mut RecentWrites| {
            // So many that a merged extent covers block 1.
            for block in (0..12_000).step_by(2).chain([VOLUME_BLOCKS]) {
                recent.record_write(Duration::ZERO, OTHER, &(block..block + 1));
            }
        };
        write_neighbours(&mut recent);
        let conflict = recent.check_write(CLIENT, &(1..2), 0).unwrap();
        write_neighbours(&mut recent);
        assert!(recent.check_write(CLIENT, &(1..2), conflict.sequence).is_none());
    }
}
