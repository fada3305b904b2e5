//! The time of a gateway or a shard.

use std::time::Duration;

/// A longer gap between two polls means that the thread was paused, and counts as only this much.
const MAX_TIME_STEP: Duration = Duration::from_millis(300);

/// Derives the protocol's time from the caller's. It nearly stands still during a pause, so that a
/// resumed thread does not take its own silence for that of its peers.
#[derive(Clone, Debug)]
pub(crate) struct Clock {
    /// The wall clock when the caller's time is zero, since 1970.
    start_time: Duration,
    uptime: Duration,
    now: Duration,
}

impl Clock {
    pub fn new(start_time: Duration) -> Self {
        Self { start_time, uptime: Duration::ZERO, now: Duration::ZERO }
    }

    /// Returns the protocol's time, and the seconds since 1970.
    pub fn advance(&mut self, uptime: Duration) -> (Duration, u64) {
        self.now += uptime.saturating_sub(self.uptime).min(MAX_TIME_STEP);
        self.uptime = self.uptime.max(uptime);
        (self.now, (self.start_time + self.uptime).as_secs())
    }

    /// Follows a step of the wall clock, as by NTP after the start. A smaller difference is rounding.
    pub fn set_wall_clock(&mut self, unix_time: u64) {
        if (self.start_time + self.uptime).as_secs().abs_diff(unix_time) > 1 {
            self.start_time = Duration::from_secs(unix_time).saturating_sub(self.uptime);
        }
    }

    /// Returns the caller's time, which includes pauses.
    pub fn get_uptime(&self) -> Duration {
        self.uptime
    }

    /// Converts a `deadline` in the protocol's time to the caller's.
    pub fn to_uptime(&self, deadline: Duration) -> Duration {
        self.uptime + deadline.saturating_sub(self.now)
    }
}
