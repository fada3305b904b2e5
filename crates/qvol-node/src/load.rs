//! Measures how busy an event loop is.

use std::time::{Duration, Instant};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(20);
/// From this utilization on, a loop uses the I/O threads.
const SATURATED_UTILIZATION: f32 = 0.7;
/// Those take about half of its work, so this is less than half of the above.
const UNSATURATED_UTILIZATION: f32 = 0.3;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Load {
    /// The fraction of the time in which the loop neither slept nor polled.
    pub utilization: f32,
    pub iterations_per_second: f32,
    pub is_saturated: bool,
    pub has_polled: bool,
}

pub(crate) struct LoadMeter {
    /// That of the last sample.
    pub load: Load,
    sample_start: Instant,
    busy_time: Duration,
    iteration_count: u32,
    /// The loop has polled in this sample, instead of sleeping.
    pub has_polled: bool,
}

impl LoadMeter {
    pub fn new(now: Instant) -> Self {
        let (load, busy_time, iteration_count, has_polled) = Default::default();
        Self { load, sample_start: now, busy_time, iteration_count, has_polled }
    }

    /// Returns whether the iteration has ended a sample.
    pub fn record_iteration(&mut self, start: Instant, end: Instant) -> bool {
        self.busy_time += end - start;
        self.iteration_count += 1;
        let elapsed = end - self.sample_start;
        if elapsed < SAMPLE_INTERVAL {
            return false;
        }
        let utilization = self.busy_time.div_duration_f32(elapsed);
        let threshold =
            if self.load.is_saturated { UNSATURATED_UTILIZATION } else { SATURATED_UTILIZATION };
        let load = Load {
            utilization,
            iterations_per_second: self.iteration_count as f32 / elapsed.as_secs_f32(),
            is_saturated: utilization >= threshold,
            has_polled: self.has_polled,
        };
        *self = Self { load, ..Self::new(end) };
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn saturation_lasts_until_the_load_has_more_than_halved() {
        let (mut now, period) = (Instant::now(), Duration::from_millis(1));
        let mut meter = LoadMeter::new(now);
        let results = [50, 90, 50, 10, 50].map(|percent| {
            for _ in 0..100 {
                meter.record_iteration(now, now + period * percent / 100);
                now += period;
            }
            assert!((meter.load.iterations_per_second - 1000.0).abs() < 1.0);
            meter.load.is_saturated
        });
        assert_eq!(results, [false, true, true, false, false]);
    }
}
