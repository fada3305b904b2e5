//! The uncommitted indexes that one member has acknowledged.

use std::ops::Range;

use smallvec::SmallVec;

use crate::LogIndex;

/// Sorted ranges that do not touch. Unless an entry was lost, there is at most one.
#[derive(Clone, Debug, Default, Hash)]
pub(super) struct IndexSet(SmallVec<[Range<LogIndex>; 1]>);

impl IndexSet {
    pub fn contains(&self, index: LogIndex) -> bool {
        let position = self.0.partition_point(|range| range.end <= index);
        self.0.get(position).is_some_and(|range| range.start <= index)
    }

    /// `indexes` must not be empty.
    pub fn insert_range(&mut self, indexes: Range<LogIndex>) {
        let first = self.0.partition_point(|range| range.end < indexes.start);
        let end = self.0.partition_point(|range| range.start <= indexes.end);
        if first == end {
            return self.0.insert(first, indexes);
        }
        self.0[first] =
            self.0[first].start.min(indexes.start)..self.0[end - 1].end.max(indexes.end);
        if first + 1 < end {
            self.0.drain(first + 1..end);
        }
    }

    pub fn remove_through(&mut self, last_index: LogIndex) {
        self.0.retain(|range| {
            range.start = range.start.max(last_index + 1);
            range.start < range.end
        });
    }
}

#[cfg(test)]
mod tests {
    use rangemap::RangeSet;

    use super::*;

    #[test]
    fn behaves_as_a_range_set() {
        let mut rng = fastrand::Rng::with_seed(0);
        let (mut set, mut expected) = (IndexSet::default(), RangeSet::new());
        for step in 0..10_000 {
            let index = step + rng.u64(..40);
            if rng.u32(..8) == 0 {
                set.remove_through(index);
                expected.remove(0..index + 1);
            } else {
                let indexes = index..index + rng.u64(1..8);
                set.insert_range(indexes.clone());
                expected.insert(indexes);
            }
            assert!(set.0.iter().eq(expected.iter()));
            assert!((step..step + 50).all(|it| set.contains(it) == expected.contains(&it)));
        }
    }
}
