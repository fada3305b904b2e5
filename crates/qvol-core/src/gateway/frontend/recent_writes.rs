//! Remembers which connection has recently written which blocks.
//!
//! The kernel of a client that has closed a TCP socket goes on retransmitting its data. So a write may
//! replace another connection's only if its own socket has proven to be open since that one started.

use std::{collections::VecDeque, ops::Range, time::Duration};

use crate::{ConnectionId, is_overlapping};

const MAX_WRITE_COUNT: usize = 1024;

#[derive(Clone, Copy, Debug, Hash)]
pub(super) struct StartedWrite {
    connection: ConnectionId,
    /// Counts from 1.
    pub sequence: u64,
    pub started_at: Duration,
}

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct RecentWrites {
    writes: VecDeque<(StartedWrite, Range<u64>)>,
    /// The last write that has left `writes`, and the last before it from another connection.
    evicted: [Option<StartedWrite>; 2],
}

impl RecentWrites {
    pub fn get_last_sequence(&self) -> u64 {
        self.writes.back().map_or(0, |(write, _)| write.sequence)
    }

    pub fn record_write(&mut self, now: Duration, connection: ConnectionId, blocks: &Range<u64>) {
        let sequence = self.get_last_sequence() + 1;
        if self.writes.len() == MAX_WRITE_COUNT
            && let Some((oldest, _)) = self.writes.pop_front()
            && let Some(previous) = self.evicted[0].replace(oldest)
            && previous.connection != oldest.connection
        {
            self.evicted[1] = Some(previous);
        }
        let write = StartedWrite { connection, sequence, started_at: now };
        self.writes.push_back((write, blocks.clone()));
    }

    /// Returns a write after whose start `connection` must prove to be open, if another connection
    /// may have written to `blocks` after `proven_sequence`.
    pub fn find_conflict(
        &self,
        connection: ConnectionId,
        blocks: &Range<u64>,
        proven_sequence: u64,
    ) -> Option<StartedWrite> {
        let is_unproven = |write: &StartedWrite| write.sequence > proven_sequence;
        let mut unproven = self.writes.iter().rev().take_while(|(write, _)| is_unproven(write));
        let conflict = unproven
            .find(|(write, other)| write.connection != connection && is_overlapping(other, blocks));
        let find_substitute = || {
            let mut evicted = self.evicted.iter().flatten();
            evicted.find(|write| write.connection != connection && is_unproven(write))?;
            // The evicted write itself would need another proof after the next eviction.
            self.writes.get(MAX_WRITE_COUNT / 2)
        };
        conflict.or_else(find_substitute).map(|(write, _)| *write)
    }
}
