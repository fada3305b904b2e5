//! Detects a guest that waits for each write before it sends the next, and so for every wake-up.

use std::time::Duration;

use crate::timing::from_millis;

/// On a slower disk or network, the wake-ups are too small a share of the latency to poll for.
const POLL_TIME: Duration = from_millis(1);
/// Longer than [`POLL_TIME`], because slow wake-ups alone can triple a write's latency.
const MAX_WRITE_INTERVAL: Duration = from_millis(3);
/// One interval under [`POLL_TIME`] in this time shows that the disk and the network are fast.
const FAST_WRITE_TIMEOUT: Duration = from_millis(100);
/// Independent writes practically never make a streak this long.
const MIN_STREAK_LENGTH: u32 = 64;

#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct SerialWrites {
    last_write_at: Duration,
    fast_until: Duration,
    streak_length: u32,
}

impl SerialWrites {
    /// Returns until when the next write is expected, if the guest is such a one. `is_alone` says
    /// that the volume has no other uncommitted write.
    pub fn record_write(&mut self, now: Duration, is_alone: bool) -> Option<Duration> {
        let interval = now - std::mem::replace(&mut self.last_write_at, now);
        // Writes that arrive together are a deferred batch, for which nobody waits.
        if !is_alone || interval.is_zero() || interval >= MAX_WRITE_INTERVAL {
            // One slow write does not end a streak.
            self.streak_length = self.streak_length.min(2 * MIN_STREAK_LENGTH) / 2;
            return None;
        }
        self.streak_length = self.streak_length.saturating_add(1);
        if interval < POLL_TIME {
            self.fast_until = now + FAST_WRITE_TIMEOUT;
        }
        (self.streak_length >= MIN_STREAK_LENGTH && now < self.fast_until)
            .then_some(now + POLL_TIME)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns how many of 10,000 writes, with the given intervals in microseconds, ask for polling.
    /// A write is alone if the previous one, which takes `commit_us`, is committed.
    fn count_polls(mut draw_interval: impl FnMut(u64) -> u64, commit_us: u64) -> usize {
        let (mut writes, mut now) = (SerialWrites::default(), Duration::ZERO);
        let polls = (0..10_000).filter_map(|index| {
            let interval_us = draw_interval(index);
            now += Duration::from_micros(interval_us);
            writes.record_write(now, interval_us >= commit_us)
        });
        polls.count()
    }

    #[test]
    fn only_a_fast_serial_writer_causes_polling() {
        assert!(count_polls(|_| 500, 0) > 9900);
        assert!(count_polls(|index| if index % 100 == 0 { 5000 } else { 500 }, 0) > 9800);
        assert_eq!(count_polls(|_| 500, 1000), 0);
        assert_eq!(count_polls(|_| 1500, 0), 0);
        assert!(count_polls(|index| if index < 100 { 500 } else { 1500 }, 0) < 150);
        assert_eq!(count_polls(|index| if index % 64 == 0 { 500 } else { 0 }, 0), 0);
    }

    #[test]
    fn a_serial_writer_with_slow_wakeups_causes_polling() {
        let mut rng = fastrand::Rng::with_seed(0);
        assert!(count_polls(|_| rng.u64(800..2000), 0) > 9900);
    }

    #[test]
    fn independent_writes_cause_no_polling_even_on_a_fast_disk() {
        let mut rng = fastrand::Rng::with_seed(0);
        for mean_us in [250.0, 500.0, 1000.0, 2000.0] {
            assert_eq!(count_polls(|_| (-mean_us * (1.0 - rng.f64()).ln()) as u64, 150), 0);
        }
    }
}
