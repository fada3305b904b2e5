//! Summarizes, by region, the writes that have left the exact history.

use std::ops::Range;

use crate::ConnectionId;

const MAX_REGION_COUNT: u64 = 1024;

/// The sequence of a region's last write, and of the last from any other connection. 0 means none.
#[derive(Clone, Copy, Debug, Default, Hash)]
struct Region {
    last_connection: Option<ConnectionId>,
    last_sequence: u64,
    other_sequence: u64,
}

impl Region {
    fn get_foreign_sequence(&self, connection: Option<ConnectionId>) -> u64 {
        match self.last_connection == connection {
            true => self.other_sequence,
            false => self.last_sequence,
        }
    }

    fn merge(self, other: Self) -> Self {
        let (older, newer) = match self.last_sequence < other.last_sequence {
            true => (self, other),
            false => (other, self),
        };
        let foreign_sequence = older.get_foreign_sequence(newer.last_connection);
        Self { other_sequence: newer.other_sequence.max(foreign_sequence), ..newer }
    }
}

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct EvictedWrites {
    regions: Vec<Region>,
    /// A region has `1 << shift` blocks.
    shift: u32,
}

impl EvictedWrites {
    pub fn add_write(&mut self, connection: ConnectionId, sequence: u64, blocks: &Range<u64>) {
        while (blocks.end - 1) >> self.shift >= MAX_REGION_COUNT {
            let pairs = self.regions.chunks(2);
            self.regions =
                pairs.filter_map(|it| it.iter().copied().reduce(Region::merge)).collect();
            self.shift += 1;
        }
        let [first, last] = [blocks.start, blocks.end - 1].map(|it| (it >> self.shift) as usize);
        self.regions.resize(self.regions.len().max(last + 1), Region::default());
        let write = Region {
            last_connection: Some(connection),
            last_sequence: sequence,
            other_sequence: 0,
        };
        self.regions[first..=last].iter_mut().for_each(|region| *region = region.merge(write));
    }

    /// Returns the first of `blocks` that another connection than `connection` may have written after
    /// `proven_sequence`, or else `blocks.end`.
    pub fn find_foreign_block(
        &self,
        connection: ConnectionId,
        blocks: &Range<u64>,
        proven_sequence: u64,
    ) -> u64 {
        let indices = blocks.start >> self.shift..=(blocks.end - 1) >> self.shift;
        let mut regions = indices.map_while(|it| Some((it, self.regions.get(it as usize)?)));
        regions
            .find(|(_, region)| region.get_foreign_sequence(Some(connection)) > proven_sequence)
            .map_or(blocks.end, |(index, _)| blocks.start.max(index << self.shift))
    }
}
