//! Intervals that more than one role relies on, and retry timers.

use std::time::Duration;

pub(crate) const fn from_millis(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

/// Timer resolution while requests are pending. A hedge or a skip is late by at most this much.
pub(crate) const FAST_TICK: Duration = from_millis(10);
/// Timer resolution otherwise.
pub(crate) const SLOW_TICK: Duration = from_millis(50);
/// Leases and attachment reports repeat at this interval, all at once, so that a host pair exchanges
/// one packet for all its volumes. Three can be lost within the default `failure_timeout`.
pub(crate) const LEASE_INTERVAL: Duration = from_millis(250);
/// Saving witness positions, and other work that no request waits for, repeats at this interval.
pub(crate) const HOUSEKEEPING_INTERVAL: Duration = LEASE_INTERVAL.saturating_mul(4);
/// A replica that no controller has claimed for this long asks whether it is still a member.
pub(crate) const ORPHAN_DELAY: Duration = Duration::from_secs(2);
/// An idle volume's leases are renewed in one of this many rounds, and last that much longer.
pub(crate) const IDLE_LEASE_ROUNDS: u32 = 8;
pub(crate) const IDLE_LEASE_INTERVAL: Duration = LEASE_INTERVAL.saturating_mul(IDLE_LEASE_ROUNDS);
/// After a power loss, every new connection competes with the first writes of the whole fleet. So for
/// this long after its start, a node keeps the controllers that it gained by failover.
pub(crate) const STARTUP_GRACE: Duration = Duration::from_secs(10);
/// Links are reliable while they last, so a retransmission of bulk data is rarely useful sooner.
pub(crate) const RETRANSMIT_INTERVAL: Duration = from_millis(500);

/// Retries at once, then at doubling intervals up to a cap.
#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Backoff {
    due_at: Duration,
    interval: Duration,
}

impl Backoff {
    const MIN_INTERVAL: Duration = from_millis(20);

    /// Makes the first attempt due after `timeout`, which is also the first interval.
    pub fn after(now: Duration, timeout: Duration) -> Self {
        Self { due_at: now + timeout, interval: timeout }
    }

    pub fn get_due_time(&self) -> Duration {
        self.due_at
    }

    /// Returns whether an attempt is due, and if so schedules the next.
    pub fn try_attempt(&mut self, now: Duration, max_interval: Duration) -> bool {
        if now < self.due_at {
            return false;
        }
        self.interval = (self.interval * 2).clamp(Self::MIN_INTERVAL, max_interval);
        self.due_at = now + self.interval;
        true
    }

    pub fn reset(&mut self) {
        *self = Self::default();
    }
}
