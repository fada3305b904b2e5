//! Tells whether the machine has cores to spare, so that polling takes no time from its guests.

use std::{
    fs, thread,
    time::{Duration, Instant},
};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);

pub struct IdleCores {
    core_count: usize,
    next_sample_time: Instant,
    is_half_idle: bool,
}

impl IdleCores {
    pub fn new() -> Self {
        let core_count = thread::available_parallelism().map_or(1, usize::from);
        Self { core_count, next_sample_time: Instant::now(), is_half_idle: false }
    }

    /// Half, because two hardware threads can share a core.
    pub fn is_half_idle(&mut self, now: Instant) -> bool {
        if now >= self.next_sample_time {
            self.next_sample_time = now + SAMPLE_INTERVAL;
            self.is_half_idle =
                read_runnable_count().is_some_and(|count| 2 * count <= self.core_count);
        }
        self.is_half_idle
    }
}

/// The fourth field of `/proc/loadavg` is "runnable threads/all threads", at this moment.
fn read_runnable_count() -> Option<usize> {
    let text = fs::read_to_string("/proc/loadavg").ok()?;
    text.split([' ', '/']).nth(3)?.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_calling_thread_counts_as_runnable() {
        let now = Instant::now();
        let build =
            |core_count| IdleCores { core_count, next_sample_time: now, is_half_idle: false };
        assert!(!build(1).is_half_idle(now));
        assert!(build(1 << 30).is_half_idle(now));
    }
}
