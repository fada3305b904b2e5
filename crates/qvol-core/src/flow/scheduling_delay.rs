//! How long a thread waits for a CPU. See `journal/bugs/fleet-collapses-when-short-of-cpu.md`.

use std::time::Duration;

/// `epoll_wait` rounds a timeout up to a millisecond, and a wake-up on an idle core takes a little more.
const TIMER_RESOLUTION: Duration = Duration::from_micros(1500);
/// A longer delay is a pause, which says little about the next wake-up.
const MAX_SAMPLE: Duration = Duration::from_millis(300);
/// What an overloaded host assumes at least, because its own reduction of work lowers the measured delay.
const MIN_OVERLOADED_DELAY: Duration = Duration::from_millis(25);

/// The smoothed lateness of one of the thread's timers. It is zero on a host with CPU to spare.
#[derive(Clone, Copy, Debug, Default, Hash)]
pub struct SchedulingDelay {
    mean: Duration,
}

impl SchedulingDelay {
    pub fn record_lateness(&mut self, lateness: Duration) {
        self.mean = (self.mean * 7 + lateness.saturating_sub(TIMER_RESOLUTION).min(MAX_SAMPLE)) / 8;
    }

    pub fn get_mean(self) -> Duration {
        self.mean
    }

    /// Returns the delay by which to postpone probes, searches and retransmissions.
    pub fn estimate_delay(self, is_overloaded: bool) -> Duration {
        if is_overloaded { self.mean.max(MIN_OVERLOADED_DELAY) } else { self.mean }
    }
}
