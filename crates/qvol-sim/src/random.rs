//! Random draws that `fastrand` lacks.

use std::time::Duration;

pub(crate) trait Draw {
    fn draw_percent(&mut self, percent: u32) -> bool;
    /// Uniform from zero to `max`.
    fn draw_duration(&mut self, max: Duration) -> Duration;
    /// Uniform in the logarithm, so that races and long outages are equally likely.
    fn draw_scale(&mut self, min: Duration, max: Duration) -> Duration;
    fn draw_item<T: Copy>(&mut self, items: &[T]) -> T;
}

impl Draw for fastrand::Rng {
    fn draw_percent(&mut self, percent: u32) -> bool {
        percent > 0 && self.u32(..100) < percent
    }

    fn draw_duration(&mut self, max: Duration) -> Duration {
        Duration::from_nanos(self.u64(..=max.as_nanos() as u64))
    }

    fn draw_scale(&mut self, min: Duration, max: Duration) -> Duration {
        // Integer arithmetic, so that a seed replays on every platform.
        let doubling_count = (max.as_nanos() / min.as_nanos()).ilog2();
        let low = min * (1 << self.u32(..=doubling_count));
        (low + self.draw_duration(low)).min(max)
    }

    fn draw_item<T: Copy>(&mut self, items: &[T]) -> T {
        items[self.usize(..items.len())]
    }
}
