//! Where a part of a snapshot has data, so that its holes cost no request.

use std::ops::Range;

use rangemap::RangeSet;

use crate::{BLOCK_BYTES, Extent, MAX_ENTRY_BLOCKS};

#[derive(Clone, Debug, Default)]
pub(super) struct DataMap {
    /// Nothing is known of the other blocks.
    blocks: Range<u64>,
    data: RangeSet<u64>,
}

impl DataMap {
    pub fn new(first_block: u64, extents: &[Extent]) -> Self {
        let (mut data, mut offset) = (RangeSet::<u64>::new(), first_block * BLOCK_BYTES);
        for extent in extents {
            let end = offset.saturating_add(extent.length);
            let blocks = offset / BLOCK_BYTES..end.div_ceil(BLOCK_BYTES);
            if !extent.is_zero && !blocks.is_empty() {
                // Reading through a short hole costs less than another request.
                let previous = data.last().filter(|it| it.end + MAX_ENTRY_BLOCKS > blocks.start);
                data.insert(previous.map_or(blocks.start, |it| it.start)..blocks.end);
            }
            offset = end;
        }
        // A volume's last block may be partial. It is read as data.
        if !offset.is_multiple_of(BLOCK_BYTES) {
            data.insert(offset / BLOCK_BYTES..offset.div_ceil(BLOCK_BYTES));
        }
        Self { blocks: first_block..offset.div_ceil(BLOCK_BYTES), data }
    }

    pub fn get_first_hole_end(&self) -> u64 {
        self.data.first().map_or(self.blocks.end, |data| data.start)
    }

    /// Returns the first data in `blocks`, if all of `blocks` before it are known to be zero.
    pub fn find_data(&self, blocks: &Range<u64>) -> Option<Range<u64>> {
        let data = self.data.overlapping(blocks).next()?;
        (self.blocks.contains(&blocks.start))
            .then(|| data.start.max(blocks.start)..data.end.min(blocks.end))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_long_holes_within_the_map_are_skipped() {
        let mut extents =
            Vec::from_iter([2, 1, 3, 1, 100, 2, 100].iter().zip(0..).map(|(count, index)| {
                Extent { length: count * BLOCK_BYTES, is_zero: index % 2 == 0 }
            }));
        let map = DataMap::new(10, &extents);
        assert_eq!(map.get_first_hole_end(), 12);
        let found = [9..500, 10..500, 13..15, 17..500, 119..500].map(|it| map.find_data(&it));
        assert_eq!(found, [None, Some(12..17), Some(13..15), Some(117..119), None]);
        extents[6].length += 512;
        assert_eq!(DataMap::new(10, &extents).find_data(&(119..500)), Some(219..220));
    }
}
