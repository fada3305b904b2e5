//! Limits the input that blocked connections receive early, in search of NBD_CMD_DISC.

use std::collections::BTreeMap;

use qvol_nbd::INPUT_CAPACITY;

const NODE_LIMIT_BYTES: usize = 64 << 20;
/// A volume's limit is this fraction of what the other volumes leave.
const SHARE_DIVISOR: usize = 4;

#[derive(Default)]
pub struct Usage {
    total_bytes: usize,
    bytes_by_volume: BTreeMap<String, usize>,
}

impl Usage {
    pub fn add_bytes(&mut self, volume: &str, bytes: usize) {
        if bytes > 0 {
            self.total_bytes += bytes;
            *self.bytes_by_volume.entry(volume.to_owned()).or_default() += bytes;
        }
    }

    pub fn get_free_bytes(&self, volume: &str) -> usize {
        let (used_bytes, limit_bytes) = self.get_usage_and_limit(volume);
        limit_bytes.saturating_sub(used_bytes)
    }

    /// Returns what one of `connection_count` connections may receive on top of its `held_bytes`.
    /// A busy writer always has more input, and must not exhaust the limit for the others.
    pub fn get_share_bytes(
        &self,
        volume: &str,
        held_bytes: usize,
        connection_count: usize,
    ) -> usize {
        let (used_bytes, limit_bytes) = self.get_usage_and_limit(volume);
        let divide_free_bytes = |limit: usize| limit.saturating_sub(used_bytes) / connection_count;
        let min_bytes =
            INPUT_CAPACITY.saturating_sub(held_bytes).min(divide_free_bytes(limit_bytes / 4 * 3));
        divide_free_bytes(limit_bytes / 2).max(min_bytes)
    }

    fn get_usage_and_limit(&self, volume: &str) -> (usize, usize) {
        let used_bytes = self.bytes_by_volume.get(volume).copied().unwrap_or(0);
        (used_bytes, NODE_LIMIT_BYTES.saturating_sub(self.total_bytes - used_bytes) / SHARE_DIVISOR)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_busy_writer_leaves_read_ahead_for_other_connections() {
        let mut usage = Usage::default();
        for _ in 0..100 {
            usage.add_bytes("busy", usage.get_share_bytes("busy", usage.total_bytes, 1));
        }
        assert_eq!(usage.get_free_bytes("busy"), 8 << 20);
        assert_eq!(usage.get_share_bytes("busy", 0, 2), INPUT_CAPACITY);
        assert_eq!(usage.get_share_bytes("other", 0, 1), 7 << 20);
    }

    #[test]
    fn all_volumes_together_stay_within_the_node_limit() {
        let mut usage = Usage::default();
        for index in 0..1000 {
            let volume = (index % 100).to_string();
            usage.add_bytes(&volume, usage.get_free_bytes(&volume));
        }
        assert!(usage.total_bytes <= NODE_LIMIT_BYTES);
    }
}
