//! Divides the memory for entries that are not yet durable among a shard's replicas.

use rustc_hash::FxHashMap;

use crate::ReplicaId;

/// All credit together. One half is divided among all replicas, so that an idle one can start at
/// once, and the other among those that are writing.
pub(crate) const POOL_BYTES: usize = 64 << 20;
/// Twice what a volume can have uncommitted, so only a member behind the quorum runs out of it.
const MAX_CREDIT_BYTES: usize = 8 << 20;

#[derive(Clone, Debug, Default)]
pub(crate) struct CreditPool {
    /// What each writing replica has of the second half, and whether it has a backlog.
    extra_bytes: FxHashMap<ReplicaId, (usize, bool)>,
    total_extra_bytes: usize,
    backlog_count: u32,
}

impl CreditPool {
    /// Returns the new credit of `replica`, one of `replica_count`, whose entries hold `used_bytes`.
    pub fn grant_credit(
        &mut self,
        replica: ReplicaId,
        replica_count: usize,
        used_bytes: usize,
        is_writing: bool,
    ) -> usize {
        self.release_credit(replica);
        let base_bytes = (POOL_BYTES / 2 / replica_count.max(1)).min(MAX_CREDIT_BYTES);
        if !is_writing {
            return base_bytes;
        }
        let extra_bytes = (POOL_BYTES / 2 / (self.extra_bytes.len() + 1))
            .min((POOL_BYTES / 2).saturating_sub(self.total_extra_bytes))
            .min(MAX_CREDIT_BYTES - base_bytes);
        // What was sent under a higher credit goes to no other replica until it is durable.
        let held_bytes = extra_bytes.max(used_bytes.saturating_sub(base_bytes));
        let has_backlog = 2 * used_bytes > base_bytes + extra_bytes;
        self.extra_bytes.insert(replica, (held_bytes, has_backlog));
        self.backlog_count += u32::from(has_backlog);
        self.total_extra_bytes += held_bytes;
        base_bytes + extra_bytes
    }

    pub fn release_credit(&mut self, replica: ReplicaId) {
        let (bytes, has_backlog) = self.extra_bytes.remove(&replica).unwrap_or_default();
        self.total_extra_bytes -= bytes;
        self.backlog_count -= u32::from(has_backlog);
    }

    /// Returns [`crate::Credit::backlog_count`].
    pub fn get_backlog_count(&self) -> u32 {
        self.backlog_count
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn credits_never_exceed_the_pool_and_become_equal() {
        const REPLICA_COUNT: usize = 45;
        let (mut pool, mut credits) = (CreditPool::default(), [0; REPLICA_COUNT]);
        let mut rng = fastrand::Rng::with_seed(0);
        for step in 0..10_000 {
            let index = rng.usize(..REPLICA_COUNT);
            let is_writing = step > 5000 || rng.u32(..10) == 0;
            let replica = ReplicaId(index as u64);
            credits[index] = pool.grant_credit(replica, REPLICA_COUNT, 0, is_writing);
            assert!(credits.iter().sum::<usize>() <= POOL_BYTES, "{credits:?}");
        }
        assert!(credits.iter().all(|bytes| bytes.abs_diff(POOL_BYTES / REPLICA_COUNT) < 4096));
    }
}
