//! Intervals that more than one role relies on.

use std::time::Duration;

pub(crate) const fn from_millis(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

/// The resolution of the timers that no request waits for.
pub(crate) const SLOW_TICK: Duration = from_millis(50);
/// Leases and attachment reports repeat at this interval, all at once, so that a host pair exchanges
/// one packet for all its volumes. Three can be lost within the default `failure_timeout`.
pub(crate) const LEASE_INTERVAL: Duration = from_millis(250);
/// A client counts as connected until two reports of its frontend are missing.
pub(crate) const CONNECTED_TIMEOUT: Duration = LEASE_INTERVAL.saturating_mul(3);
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
/// A reader that stays for less than this, such as `nbdinfo`, does not move the controller. Without
/// an ID, it is not recorded in the config either.
pub(crate) const READER_SETTLE_TIME: Duration = from_millis(500);
/// Links are reliable while they last, so a retransmission of bulk data is rarely useful sooner.
pub(crate) const RETRANSMIT_INTERVAL: Duration = from_millis(500);

/// Returns the interval of a thread's ticks.
pub(crate) fn get_tick_interval(is_overloaded: bool) -> Duration {
    if is_overloaded { LEASE_INTERVAL / 2 } else { SLOW_TICK }
}

/// Returns how long a lease lasts if its holder counts as failed after `failure_timeout`.
pub(crate) fn get_lease_duration(failure_timeout: Duration, is_idle: bool) -> Duration {
    failure_timeout + if is_idle { IDLE_LEASE_INTERVAL } else { Duration::ZERO }
}
