//! The intervals between retries.

use std::{ops::Add, time::Duration};

/// A peer that refuses at once must cause no busy loop.
const MIN_INTERVAL: Duration = Duration::from_millis(20);

/// Retries at once, then at doubling intervals up to a cap. `T` is a point in time.
#[derive(Clone, Debug, Hash)]
pub struct Backoff<T = Duration> {
    attempt_count: u32,
    interval: Duration,
    due_at: Option<T>,
}

impl<T> Default for Backoff<T> {
    fn default() -> Self {
        Self { attempt_count: 0, interval: Duration::ZERO, due_at: None }
    }
}

impl<T: Copy + Ord + Add<Duration, Output = T>> Backoff<T> {
    /// Follows an attempt at `now` whose reply is late after `timeout`.
    pub fn after(now: T, timeout: Duration) -> Self {
        Self { attempt_count: 1, interval: timeout, due_at: Some(now + timeout) }
    }

    pub fn get_attempt_count(&self) -> u32 {
        self.attempt_count
    }

    /// Returns `None` before the first attempt.
    pub fn get_due_time(&self) -> Option<T> {
        self.due_at
    }

    fn count_attempt(&mut self, max_interval: Duration) -> Duration {
        self.attempt_count = self.attempt_count.wrapping_add(1);
        self.interval = (self.interval * 2).max(MIN_INTERVAL).min(max_interval);
        self.interval
    }

    /// Returns whether an attempt is due, and if so schedules the next.
    pub fn try_attempt(&mut self, now: T, max_interval: Duration) -> bool {
        let is_due = self.due_at <= Some(now);
        if is_due {
            self.due_at = Some(now + self.count_attempt(max_interval));
        }
        is_due
    }

    /// Counts an attempt and returns when the next is due: after half of the interval or up to all
    /// of it, so that hosts that failed together do not retry together.
    pub fn schedule_with_jitter(
        &mut self,
        now: T,
        max_interval: Duration,
        rng: &mut fastrand::Rng,
    ) -> T {
        let delay = self.count_attempt(max_interval).mul_f64(0.5 + rng.f64() / 2.0);
        *self.due_at.insert(now + delay)
    }

    pub fn reset(&mut self) {
        *self = Self::default();
    }

    /// As [`Self::reset`], but an attempt that has just been made is not repeated at once.
    pub fn shorten(&mut self, now: T) {
        *self =
            Self { due_at: self.due_at.map(|at| at.min(now + MIN_INTERVAL)), ..Self::default() };
    }
}
