//! Intervals that more than one role relies on.

use std::time::Duration;

pub(crate) const fn from_millis(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

/// The resolution of the timers that no request waits for.
pub(crate) const SLOW_TICK: Duration = from_millis(50);
/// Leases and session reports repeat at this interval, all at once, so that a host pair exchanges
/// one packet for all its volumes. Three can be lost within the default `failure_timeout`.
pub(crate) const LEASE_INTERVAL: Duration = from_millis(250);
/// A standalone frontend probes a controller that has been silent for this long while a request waits.
pub(crate) const PROBE_DELAY: Duration = from_millis(25);
/// It has the controller replaced if the probe gets no answer for this long, or as long as it expects.
pub(crate) const MIN_PROBE_TIMEOUT: Duration = from_millis(100);
/// A client counts as connected until two reports of its frontend are missing.
pub(crate) const CONNECTED_TIMEOUT: Duration = LEASE_INTERVAL.saturating_mul(3);
/// Saving witnessed stamps, and other work that no request waits for, repeats at this interval.
pub(crate) const HOUSEKEEPING_INTERVAL: Duration = LEASE_INTERVAL.saturating_mul(4);
/// A replica that no controller has claimed for this long asks whether it is still a member.
pub(crate) const ORPHAN_DELAY: Duration = Duration::from_secs(2);
/// A client that waits for a volume asks again within this time, and so does a candidate.
pub(crate) const QUERY_LIFETIME: Duration = Duration::from_secs(2);
/// An idle volume's leases are renewed in one of this many rounds, and last that much longer.
pub(crate) const IDLE_LEASE_ROUNDS: u32 = 8;
pub(crate) const IDLE_LEASE_INTERVAL: Duration = LEASE_INTERVAL.saturating_mul(IDLE_LEASE_ROUNDS);
/// After a power loss, every new connection competes with the first writes of the whole fleet. So for
/// this long after its start, a node keeps the controllers that it gained by failover.
pub(crate) const STARTUP_GRACE: Duration = Duration::from_secs(10);
/// A reader that stays for less than this, such as `nbdinfo`, does not move the controller.
pub(crate) const READER_SETTLE_TIME: Duration = from_millis(500);
/// A controller forgets a session that has been silent for this long. The config's records stay.
pub(crate) const SESSION_TIMEOUT: Duration = Duration::from_secs(3);
/// A client is refused because of the holder only if that is still there after this long. Its
/// frontend may not have seen its close yet.
pub(crate) const REFUSAL_DELAY: Duration = LEASE_INTERVAL;
/// The longest intervals between the checks of clients without a connection. A fence delays nobody.
pub(crate) const CLIENT_CHECK_INTERVAL: Duration = Duration::from_secs(1);
pub(crate) const FENCE_CHECK_INTERVAL: Duration = Duration::from_secs(4);
/// A declared successor that has not connected within this time is dropped.
pub(crate) const SUCCESSOR_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a host remembers who activated a new volume. Covers its first election.
pub(crate) const CREATOR_RETENTION: Duration = Duration::from_secs(1);
/// Links are reliable while they last, so a retransmission of bulk data is rarely useful sooner.
pub(crate) const RETRANSMIT_INTERVAL: Duration = from_millis(500);
/// A shard that has not confirmed the deletion of a replica is asked again at least this often.
pub(crate) const MAX_ABSENCE_CHECK_INTERVAL: Duration = Duration::from_secs(60);

/// Returns the interval of a thread's ticks.
pub(crate) fn get_tick_interval(is_overloaded: bool) -> Duration {
    if is_overloaded { LEASE_INTERVAL / 2 } else { SLOW_TICK }
}

/// Returns how long a lease lasts if its holder counts as failed after `failure_timeout`.
pub(crate) fn get_lease_duration(failure_timeout: Duration, is_idle: bool) -> Duration {
    failure_timeout + if is_idle { IDLE_LEASE_INTERVAL } else { Duration::ZERO }
}

/// How often a replica measures its snapshots' sizes, and how often it repeats unchanged ones.
pub(crate) const SNAPSHOT_USAGE_INTERVAL: Duration = Duration::from_secs(1);
pub(crate) const SNAPSHOT_USAGE_REPEAT_INTERVAL: Duration = Duration::from_secs(30);
/// How long after its start a handshake waits for silent hosts that may hold another volume of its name,
/// unless the store confirms the owner. A waiting client's P4 is unaffected, and a new one's keeps 6 s.
pub const NAME_SILENCE_TIMEOUT: Duration = Duration::from_secs(4);
