//! Detects a member whose backlog holds the volume's writes while the quorum has nothing to do.
//! See `journal/slow-members.md`.

use std::time::Duration;

use crate::timing::from_millis;

/// The controller has a quarter of a guest's 16 MiB, so the guest waits up to four times this long.
const MAX_QUEUE_TIME: Duration = from_millis(15);
/// The tolerated idle time that the quorum's work does not explain, for each volume with a backlog.
const MAX_EXCESS_IDLE_TIME: Duration = from_millis(10);
/// A quorum with this write latency may be idle for as long as it is busy. A slower one may be idle
/// for longer, because a skip would not give its guest a short wait either.
const LOADED_QUORUM_LATENCY: Duration = from_millis(6);
/// Up to this write latency, another volume's turn explains as much idle time as this one's takes.
const UNLOADED_QUORUM_LATENCY: Duration = Duration::from_micros(750);
/// The most idle time that a unit of busy time explains, for each volume.
const MAX_IDLE_FACTOR: f64 = 4.0;

/// Writes are queued, the quorum has committed every entry, and a member's buffer admits no more.
#[derive(Clone, Copy, Debug)]
pub(super) struct Hold {
    /// When the first queued write arrived.
    pub queued_at: Duration,
    /// The write latency of the slowest member that does not hold the writes.
    pub quorum_latency: Duration,
    /// How many volumes have a backlog: those of this gateway, or those at the member if it has more.
    pub volume_count: usize,
}

impl Hold {
    /// Returns the idle time that `busy_time` of the quorum explains. Volumes take turns at a
    /// saturated member, so each one's quorum is mostly idle even if all members are equally loaded.
    fn get_explained_time(&self, busy_time: Duration) -> Duration {
        let own_factor = self.quorum_latency.div_duration_f64(LOADED_QUORUM_LATENCY);
        let turn_factor = self.quorum_latency.div_duration_f64(UNLOADED_QUORUM_LATENCY);
        let other_count = self.volume_count.saturating_sub(1) as f64;
        busy_time.mul_f64(
            own_factor.min(MAX_IDLE_FACTOR) + other_count * turn_factor.clamp(1.0, MAX_IDLE_FACTOR),
        )
    }
}

/// A token bucket of idle time. A [`Hold`] uses it up, and the time between holds refills it.
#[derive(Clone, Debug, Hash)]
pub(super) struct BottleneckDetector {
    allowance: Duration,
    is_held: bool,
    /// The last update that started, continued or ended a hold.
    updated_at: Duration,
}

impl Default for BottleneckDetector {
    fn default() -> Self {
        Self { allowance: Duration::MAX, is_held: false, updated_at: Duration::ZERO }
    }
}

impl BottleneckDetector {
    /// Takes the state from `now` on.
    /// Returns when the member counts as the bottleneck, if `hold` lasts.
    pub fn update(&mut self, now: Duration, hold: Option<Hold>) -> Option<Duration> {
        if std::mem::replace(&mut self.is_held, hold.is_some()) {
            self.allowance = self.allowance.saturating_sub(now - self.updated_at);
            self.updated_at = now;
        }
        let hold = hold?;
        let busy_time = now - std::mem::replace(&mut self.updated_at, now);
        // Acknowledgements come in batches, up to two of the quorum's latencies apart.
        let max_allowance = MAX_EXCESS_IDLE_TIME * hold.volume_count as u32
            + hold.get_explained_time(2 * hold.quorum_latency);
        let explained_time = hold.get_explained_time(busy_time);
        self.allowance = self.allowance.saturating_add(explained_time).min(max_allowance);
        Some((now + self.allowance).max(hold.queued_at + MAX_QUEUE_TIME))
    }
}
