//! Keeps a slow disk responsive, because it may be in a volume's only majority.
//!
//! A long queue does not make such a disk faster, and every WAL write waits in it. Pacing cannot slow
//! writers to its rate either, so they would fill the WAL. See `journal/stalls.md`.

use std::time::Duration;

use qvol_core::{LogIndex, ReplicaId, StorageError};

use super::Engine;
use crate::Disk;

/// WAL writes and guest reads queue behind the sweep's requests in the device, so the sweep keeps
/// few in flight unless it falls behind the writers.
const MIN_QUEUE_DEPTH: usize = 8;
const MAX_QUEUE_DEPTH: usize = 96;
/// A request that takes this long halves the depth's limit, and a faster one adds 1.
const MAX_REQUEST_TIME: Duration = Duration::from_millis(50);
/// A disk is slow once the limit has stayed low for this long, so that one pause does not count.
const MIN_SLOW_DURATION: Duration = Duration::from_secs(1);
/// The headroom, in generations, that a slow disk keeps for entries that a quorum needs.
const RESERVED_HEADROOM: f64 = 0.4;

pub struct Congestion {
    depth_limit: usize,
    /// How long the sweeps have run at a low limit. A pause counts only as one late request.
    slow_duration: Duration,
    last_completion_time: Duration,
}

impl Default for Congestion {
    fn default() -> Self {
        Self {
            depth_limit: MAX_QUEUE_DEPTH,
            slow_duration: Duration::ZERO,
            last_completion_time: Duration::ZERO,
        }
    }
}

impl Congestion {
    /// Records a sweep's read or write that started at `start_time` and has just completed.
    pub fn record_request(&mut self, start_time: Duration, now: Duration) {
        let is_late = now >= start_time + MAX_REQUEST_TIME;
        let limit = if is_late { self.depth_limit / 2 } else { self.depth_limit + 1 };
        self.depth_limit = limit.clamp(MIN_QUEUE_DEPTH, MAX_QUEUE_DEPTH);
        let interval = now.saturating_sub(self.last_completion_time).min(2 * MAX_REQUEST_TIME);
        self.last_completion_time = now;
        let is_limit_low = self.depth_limit < 3 * MIN_QUEUE_DEPTH;
        self.slow_duration =
            if is_limit_low { self.slow_duration + interval } else { Duration::ZERO };
    }
}

impl<D: Disk> Engine<D> {
    pub(super) fn get_sweep_queue_depth(&self) -> usize {
        // A sweep starts with half a generation of headroom. The maximum applies below 0.35.
        let headroom = self.get_headroom().unwrap_or(0.0) / self.get_generation_weight() as f64;
        let pressure = ((0.5 - headroom) / 0.15).clamp(0.0, 1.0);
        let extra_depth = ((MAX_QUEUE_DEPTH - MIN_QUEUE_DEPTH) as f64 * pressure) as usize;
        (MIN_QUEUE_DEPTH + extra_depth).min(self.congestion.depth_limit)
    }

    /// Refuses data that a slow sweep leaves no headroom for, so that promises and configs always
    /// fit. `index` is that of an entry. A controller sends a refused entry again only if its quorum
    /// needs this replica, so only such an entry may use the reserve.
    pub(super) fn admit_during_slow_sweep(
        &mut self,
        replica: ReplicaId,
        index: Option<LogIndex>,
    ) -> Result<(), StorageError> {
        let is_slow = self.congestion.slow_duration >= MIN_SLOW_DURATION;
        let Some(headroom) = self.get_headroom().filter(|_| is_slow) else { return Ok(()) };
        let headroom = headroom - (self.wal.appended_weight - self.wal.started_weight) as f64;
        let reserve = self.get_generation_weight() as f64 * RESERVED_HEADROOM;
        let Some(replica) = self.state.replicas.get_mut(&replica) else { return Ok(()) };
        let is_repeated = index.is_some_and(|index| index <= replica.refused_index);
        if headroom >= if is_repeated { 0.0 } else { reserve } {
            return Ok(());
        }
        replica.refused_index = replica.refused_index.max(index.unwrap_or(0));
        Err(StorageError::Busy)
    }
}
