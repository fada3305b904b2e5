//! Counts the replicas that get entries with data, each of which needs a part of a full disk's reserve.

use std::time::Duration;

use qvol_core::ReplicaId;
use rustc_hash::FxHashSet;

/// A replica counts for one to two such periods after its last write.
const PERIOD: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Writers {
    current_ids: FxHashSet<ReplicaId>,
    previous_count: usize,
    end_time: Option<Duration>,
}

impl Writers {
    /// After a start, all `replica_count` replicas may write at once.
    pub fn new(replica_count: usize) -> Self {
        Self { previous_count: replica_count, ..Self::default() }
    }

    pub fn record_write(&mut self, replica: ReplicaId) {
        self.current_ids.insert(replica);
    }

    pub fn get_count(&self) -> u64 {
        self.current_ids.len().max(self.previous_count) as u64
    }

    /// The count does not fall while the disk `is_full`: its writers only wait, and would all resume at once.
    pub fn advance_time(&mut self, now: Duration, is_full: bool) {
        if now >= *self.end_time.get_or_insert(now + PERIOD) {
            let min_count = if is_full { self.previous_count } else { 0 };
            self.previous_count = self.current_ids.len().max(min_count);
            self.current_ids.clear();
            self.end_time = Some(now + PERIOD);
        }
    }
}
