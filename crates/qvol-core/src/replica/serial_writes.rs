//! Detects a guest that waits for each write before it sends the next, and so for every wake-up.

use std::time::Duration;

use crate::timing::from_millis;

/// On a slower disk or network, the wake-ups are too small a share of the latency to poll for.
const MAX_WRITE_INTERVAL: Duration = from_millis(1);
/// Independent writes practically never make a streak this long.
const MIN_STREAK_LENGTH: u32 = 32;

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct SerialWrites {
    last_write_at: Duration,
    streak_length: u32,
}

impl SerialWrites {
    /// Returns until when the next write is expected, if the guest is such a one. `is_alone` says
    /// that the volume has no other uncommitted write.
    pub fn record_write(&mut self, now: Duration, is_alone: bool) -> Option<Duration> {
        let interval = now - std::mem::replace(&mut self.last_write_at, now);
        // Writes that arrive together are a deferred batch, for which nobody waits.
        let is_serial = is_alone && !interval.is_zero() && interval < MAX_WRITE_INTERVAL;
        self.streak_length = match is_serial {
            true => self.streak_length.saturating_add(1),
            // One slow write does not end a streak.
            false => self.streak_length.min(2 * MIN_STREAK_LENGTH) / 2,
        };
        (is_serial && self.streak_length >= MIN_STREAK_LENGTH).then_some(now + MAX_WRITE_INTERVAL)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns how many of 10,000 writes, with the given intervals in microseconds, ask for polling.
    fn count_polls(mut draw_interval: impl FnMut(u64) -> u64, is_alone: bool) -> usize {
        let (mut writes, mut now) = (SerialWrites::default(), Duration::ZERO);
        let polls = (0..10_000).filter_map(|index| {
            now += Duration::from_micros(draw_interval(index));
            writes.record_write(now, is_alone)
        });
        polls.count()
    }

    #[test]
    fn only_a_fast_serial_writer_causes_polling() {
        assert!(count_polls(|_| 500, true) > 9900);
        assert!(count_polls(|index| if index % 100 == 0 { 5000 } else { 500 }, true) > 9800);
        assert_eq!(count_polls(|_| 500, false), 0);
        assert_eq!(count_polls(|_| 1500, true), 0);
        assert_eq!(count_polls(|index| if index % 64 == 0 { 500 } else { 0 }, true), 0);
        let mut rng = fastrand::Rng::with_seed(0);
        let draw_poisson_interval = |_| (-1000.0 * (1.0 - rng.f64()).ln()) as u64;
        assert_eq!(count_polls(draw_poisson_interval, true), 0);
    }
}
