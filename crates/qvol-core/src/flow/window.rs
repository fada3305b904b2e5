//! Bounds the bytes in a device by the delay that they cause. See `journal/flow-control.md`.

use std::time::Duration;

/// One entry of the largest size.
const MIN_LIMIT_BYTES: usize = 256 << 10;
/// A device of any latency transfers this much in a second. A slow one would otherwise get too few
/// requests for each sync, because its delay varies for other reasons than this window.
const MIN_BYTES_PER_SECOND: f64 = (4 << 20) as f64;
const MAX_LIMIT_BYTES: usize = 16 << 20;
/// What the queue may add to a light guest's latency, besides a quarter of the base delay. The
/// device's scheduler and the links need the rest of its allowance of 2 ms.
const QUEUE_DELAY: Duration = Duration::from_micros(500);
/// Without a light guest, the queue may be this much longer, which makes batches larger.
const RELAXED_FACTOR: u32 = 4;
/// One round in this many runs at the lowest limit, to find a base delay that has fallen.
const PROBE_PERIOD: u64 = 128;

/// A limit on the bytes in flight that holds their delay near that of an idle device, as FAST TCP's
/// window does. The limit changes once in each *round*, in which about half of it completes.
#[derive(Clone, Debug)]
pub(crate) struct DelayWindow {
    limit_bytes: usize,
    in_flight_bytes: usize,
    /// The lowest mean delay of a round. It rises only while the lowest limit misses the target, so
    /// the window's own queue never counts as the device's.
    base_delay: Duration,
    smoothed_delay: Duration,
    round: Round,
    round_count: u64,
    /// The short queue applies while `round_count` is below this.
    relaxed_round: u64,
}

#[derive(Clone, Debug, Default)]
struct Round {
    started_at: Duration,
    /// Of the requests that started and finished in it.
    finished_bytes: usize,
    /// Their delays in seconds, each times its bytes.
    weighted_delay: f64,
    was_full: bool,
}

impl Default for DelayWindow {
    fn default() -> Self {
        Self {
            limit_bytes: MIN_LIMIT_BYTES,
            in_flight_bytes: 0,
            base_delay: Duration::ZERO,
            smoothed_delay: Duration::ZERO,
            round: Round::default(),
            round_count: 0,
            relaxed_round: 0,
        }
    }
}

impl DelayWindow {
    fn is_probing(&self) -> bool {
        self.round_count.is_multiple_of(PROBE_PERIOD)
    }

    fn get_limit_bytes(&self) -> usize {
        let min_bytes = (self.base_delay.as_secs_f64() * MIN_BYTES_PER_SECOND) as usize;
        let limit_bytes = if self.is_probing() { MIN_LIMIT_BYTES } else { self.limit_bytes };
        limit_bytes.max(min_bytes).min(MAX_LIMIT_BYTES)
    }

    pub fn has_room(&self) -> bool {
        self.in_flight_bytes < self.get_limit_bytes()
    }

    /// Returns the recent time from the start of a request to its end.
    pub fn get_delay(&self) -> Duration {
        self.smoothed_delay
    }

    /// Keeps the queue short for the next requests of a light guest.
    pub fn record_light_request(&mut self) {
        self.relaxed_round = self.round_count + 4 * PROBE_PERIOD;
    }

    pub fn start_request(&mut self, bytes: usize) {
        self.in_flight_bytes += bytes;
        self.round.was_full |= !self.has_room();
    }

    pub fn finish_request(&mut self, bytes: usize, started_at: Duration, now: Duration) {
        self.in_flight_bytes -= bytes;
        // An earlier request says nothing about the current limit.
        if started_at < self.round.started_at {
            return;
        }
        self.round.finished_bytes += bytes;
        self.round.weighted_delay += now.saturating_sub(started_at).as_secs_f64() * bytes as f64;
        if self.round.finished_bytes >= self.in_flight_bytes.min(self.get_limit_bytes() / 2) {
            self.finish_round(now);
        }
    }

    fn finish_round(&mut self, now: Duration) {
        let round =
            std::mem::replace(&mut self.round, Round { started_at: now, ..Round::default() });
        let delay =
            Duration::from_secs_f64(round.weighted_delay / round.finished_bytes.max(1) as f64);
        self.smoothed_delay = (self.smoothed_delay + delay) / 2;
        let factor = if self.round_count < self.relaxed_round { 1 } else { RELAXED_FACTOR };
        let target = self.base_delay + (self.base_delay / 4 + QUEUE_DELAY) * factor;
        if delay > target && self.limit_bytes == MIN_LIMIT_BYTES {
            // Gradually, so that one stall does not open the window.
            self.base_delay = target;
        } else if delay > target || (round.was_full && !self.is_probing()) {
            let factor = (0.25 + 0.75 * target.div_duration_f64(delay)).min(2.0);
            let limit_bytes = (self.limit_bytes as f64 * factor) as usize;
            self.limit_bytes = limit_bytes.clamp(MIN_LIMIT_BYTES, MAX_LIMIT_BYTES);
        }
        self.base_delay = self.base_delay.min(delay);
        self.round_count += 1;
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const REQUEST_BYTES: usize = 64 << 10;
    const TRANSFER_TIME: Duration = Duration::from_micros(100);
    const REQUEST_COUNT: u32 = 20_000;

    /// Saturates a device of `latency`. Returns its utilization and the last requests' mean delay.
    fn saturate_device(
        window: &mut DelayWindow,
        now: &mut Duration,
        latency: Duration,
    ) -> (f64, Duration) {
        let (start_time, mut busy_end, mut started_count) = (*now, *now, 0);
        let (mut in_flight, mut delays) = (VecDeque::new(), Vec::new());
        loop {
            while window.has_room() && started_count < REQUEST_COUNT {
                window.record_light_request();
                window.start_request(REQUEST_BYTES);
                busy_end = busy_end.max(*now) + TRANSFER_TIME;
                in_flight.push_back(*now..busy_end + latency);
                started_count += 1;
            }
            let Some(times) = in_flight.pop_front() else { break };
            *now = times.end;
            window.finish_request(REQUEST_BYTES, times.start, times.end);
            delays.push(times.end - times.start);
        }
        let mean_delay = delays.iter().rev().take(1000).sum::<Duration>() / 1000;
        ((TRANSFER_TIME * REQUEST_COUNT).div_duration_f64(*now - start_time), mean_delay)
    }

    #[test]
    fn device_stays_busy_with_a_short_queue_as_its_latency_changes() {
        let (mut window, mut now) = (DelayWindow::default(), Duration::ZERO);
        for latency in [200, 10_000, 200, 2000].map(Duration::from_micros) {
            let (utilization, delay) = saturate_device(&mut window, &mut now, latency);
            let max_delay = 2 * latency + Duration::from_millis(2);
            assert!(
                utilization > 0.85 && delay < max_delay,
                "{latency:?}: {utilization}, {delay:?}"
            );
        }
    }
}
