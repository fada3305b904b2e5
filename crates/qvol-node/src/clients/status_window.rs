//! Limits the range that is scanned for a block status with NBD_CMD_FLAG_REQ_ONE.
//!
//! QEMU asks about the whole rest of a volume, takes one extent, and asks again. A scan of the whole
//! range would find thousands of extents for each one that is sent. See `journal/frontend-cpu.md`.

/// A scan of this many extents costs little beside its round trip.
const TARGET_EXTENT_COUNT: usize = 8;
/// Reaches 4 GiB, the longest request, from the smallest window in five queries.
const GROWTH_FACTOR: u64 = 16;

/// The longest range of a connection's next query. A shorter extent is a valid reply.
pub struct StatusWindow {
    length: u64,
}

impl Default for StatusWindow {
    fn default() -> Self {
        Self { length: u64::MAX }
    }
}

impl StatusWindow {
    pub fn get_length(&self) -> u64 {
        self.length
    }

    /// Adapts the window to the lengths of the extents that a query has found.
    pub fn record_extents(&mut self, lengths: impl ExactSizeIterator<Item = u64>) {
        let extent_count = lengths.len();
        if extent_count > 8 * TARGET_EXTENT_COUNT {
            // The next query starts after the first extent.
            self.length = lengths.skip(1).take(TARGET_EXTENT_COUNT).sum::<u64>().max(1);
        } else if extent_count <= 2 && lengths.sum::<u64>() >= self.length {
            self.length = self.length.saturating_mul(GROWTH_FACTOR);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the queries that list `lengths` one extent at a time, and the extents that they scan.
    fn count_queries_and_extents(lengths: &[u64]) -> (usize, usize) {
        let (mut window, mut lengths) = (StatusWindow::default(), lengths.to_vec());
        let (mut query_count, mut scanned_count) = (0, 0);
        while !lengths.is_empty() {
            let mut remaining = window.get_length();
            let found = Vec::from_iter(lengths.iter().map_while(|&length| {
                let length = length.min(remaining);
                remaining -= length;
                (length > 0).then_some(length)
            }));
            (query_count, scanned_count) = (query_count + 1, scanned_count + found.len());
            lengths[0] -= found[0];
            if lengths[0] == 0 {
                lengths.remove(0);
            }
            window.record_extents(found.into_iter());
        }
        (query_count, scanned_count)
    }

    #[test]
    fn few_extents_take_one_query_each() {
        assert_eq!(count_queries_and_extents(&[4096, 1 << 30].repeat(32)).0, 64);
    }

    #[test]
    fn many_extents_take_linear_work_with_long_ones_among_them() {
        let lengths = [vec![4096; 1000], vec![1 << 31]].concat().repeat(4);
        let (query_count, scanned_count) = count_queries_and_extents(&lengths);
        assert!(query_count <= lengths.len() + 4 * 5, "{query_count} queries");
        assert!(scanned_count <= 12 * lengths.len(), "{scanned_count} scanned extents");
    }
}
