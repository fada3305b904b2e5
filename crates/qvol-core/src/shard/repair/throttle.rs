//! Paces background copying, and adjusts its rate to hold the guests' p99 latency.

use std::{collections::VecDeque, time::Duration};

use crate::shard::context::LatencySample;
use crate::{BLOCK_BYTES, ResyncKind, ResyncLimits, timing::from_millis};

/// A chunk holds what the rate allows in this time, which bounds a guest's wait behind it on any link
/// or disk that carries the rate (`journal/herd.md`).
const CHUNK_TIME: Duration = Duration::from_micros(250);
pub(crate) const MIN_CHUNK_BYTES: u64 = 16 << 10;
const MAX_CHUNK_BYTES: u64 = 1 << 20;
/// A chunk that makes up for a late start grows to at most this size.
const MAX_LATE_CHUNK_BYTES: u64 = 256 << 10;
/// The resolution of the event loop's timeout.
const MIN_BURST: Duration = from_millis(1);
const GROWTH_INTERVAL: Duration = from_millis(100);
/// The `n`th write after a cut raises the rate by `n` over this. About 200 writes make up for the cut
/// of a quarter, so the rate settles where 0.5% of the writes are slow.
const GROWTH_DIVISOR: u64 = 70_000;
/// The second highest latency of so many writes estimates their p99.
const WINDOW_WRITE_COUNT: u32 = 100;
const WINDOW_COUNT: usize = 10;
/// Latency that stays high near the minimum rate is the guests' own, and then counts as quiet.
const MAX_PINNED_TIME: Duration = Duration::from_secs(10);
/// Assumed until a quiet period has been measured, as after a reboot of the whole fleet.
const DEFAULT_QUIET_P99: Duration = from_millis(1);
/// Guests count as idle once no write has completed for this long. Until then they may be stalled.
const IDLE_TIME: Duration = from_millis(1000);
/// Rises below this are noise on a fast disk.
const LATENCY_TOLERANCE: Duration = Duration::from_micros(100);
/// The isolation target of a light guest is twice its quiet p99, plus this.
const ISOLATION_ALLOWANCE: Duration = from_millis(2);
/// Below the maximum rate divided by this, only a write that takes [`REBUILD_FLOOR_LATENCY`] slows a rebuild.
const REBUILD_FLOOR_DIVISOR: u64 = 4;
const REBUILD_FLOOR_LATENCY: Duration = from_millis(20);
/// A kind of resync counts as running for this long after its last chunk.
const KIND_TIMEOUT: Duration = from_millis(500);

pub(crate) fn get_transfer_time(bytes: u64, bytes_per_second: u64) -> Duration {
    Duration::from_secs_f64(bytes as f64 / bytes_per_second.max(1) as f64)
}

/// A token bucket that may go into debt by one charge.
#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct ByteBudget {
    available_at: Duration,
}

impl ByteBudget {
    pub fn is_available(&self, now: Duration) -> bool {
        now >= self.available_at
    }

    pub fn get_available_time(&self) -> Duration {
        self.available_at
    }

    pub fn postpone(&mut self, time: Duration) {
        self.available_at = self.available_at.max(time);
    }

    pub fn charge(&mut self, bytes: u64, bytes_per_second: u64) {
        self.available_at += get_transfer_time(bytes, bytes_per_second);
    }
}

/// The writes of one `LatencyKind`.
#[derive(Clone, Debug, Default, Hash)]
struct LatencyTracker {
    quiet_p99: Option<Duration>,
    window_p99s: VecDeque<Duration>,
    /// The highest and the second highest latency of the current window.
    window_maxima: [Duration; 2],
    window_count: u32,
    completed_at: Option<Duration>,
    /// Since the last growth of the rate.
    write_count: u64,
}

impl LatencyTracker {
    fn is_active(&self, now: Duration) -> bool {
        self.completed_at.is_some_and(|at| now < at + IDLE_TIME)
    }

    /// The lower tercile of the windows ignores a start, a stall or a burst of large writes. If that
    /// has kept the rate `is_pinned` near its minimum, the highest window applies.
    fn record_quiet_latency(&mut self, latency: Duration, is_pinned: bool) {
        let [highest, second] = self.window_maxima;
        self.window_maxima = [highest.max(latency), second.max(highest.min(latency))];
        self.window_count += 1;
        if self.window_count < WINDOW_WRITE_COUNT {
            return;
        }
        if self.window_p99s.len() == WINDOW_COUNT {
            self.window_p99s.pop_front();
        }
        self.window_p99s.push_back(std::mem::take(&mut self.window_maxima)[1]);
        self.window_count = 0;
        let mut p99s = Vec::from(self.window_p99s.clone());
        p99s.sort_unstable();
        self.quiet_p99 = Some(p99s[(p99s.len() - 1) / if is_pinned { 1 } else { 3 }]);
    }
}

#[derive(Clone, Copy)]
pub(crate) enum Direction {
    Inbound,
    Outbound,
}

/// Starts at the minimum rate, because the link or the disk may carry a fraction of the maximum.
#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Throttle {
    rate: u64,
    /// Indexed by [`Direction`].
    budgets: [ByteBudget; 2],
    /// Indexed by `LatencyKind`.
    trackers: [LatencyTracker; 2],
    cut_at: Duration,
    /// The writes since the last cut. `None` if this period of copying has had no cut.
    timely_write_count: Option<u64>,
    grown_at: Duration,
    /// When nothing was last copied, or the rate was well above its minimum.
    unpinned_at: Duration,
    copied_at: Option<Duration>,
    /// The last chunk of each [`ResyncKind`].
    resynced_at: [Option<Duration>; 3],
    /// Since `grown_at`, indexed by [`Direction`].
    copied_bytes: [u64; 2],
    /// In the busier direction, before `grown_at`. The peers may hold it far below `rate`.
    copy_rate: u64,
}

impl Throttle {
    fn get_quiet_p99(&self) -> Duration {
        let [commit, sync] = self.trackers.each_ref().map(|tracker| tracker.quiet_p99);
        commit.unwrap_or(DEFAULT_QUIET_P99).max(sync.unwrap_or_default())
    }

    /// Returns the kind of resync whose rules apply.
    fn get_kind(&self, now: Duration) -> Option<ResyncKind> {
        let is_running =
            |kind: &_| self.resynced_at[*kind as usize].is_some_and(|at| now < at + KIND_TIMEOUT);
        let kinds = [ResyncKind::Rebuild, ResyncKind::CatchUp, ResyncKind::Move];
        kinds.into_iter().find(is_running)
    }

    /// Returns the latency above which a write cuts the rate.
    ///
    /// A learner copies a whole volume, so it may use the guests' isolation target. Voters catch up in
    /// herds, which involve every host, and must not even double the p99.
    fn get_max_latency(&self, now: Duration, max_rate: u64) -> Duration {
        let isolation_target = self.get_quiet_p99() * 2 + ISOLATION_ALLOWANCE;
        match self.get_kind(now) {
            Some(ResyncKind::CatchUp) => self.get_quiet_p99() * 5 / 4 + LATENCY_TOLERANCE,
            None => self.get_quiet_p99() * 11 / 8 + LATENCY_TOLERANCE,
            Some(ResyncKind::Rebuild) if self.rate <= max_rate / REBUILD_FLOOR_DIVISOR => {
                isolation_target.max(REBUILD_FLOOR_LATENCY)
            }
            Some(ResyncKind::Rebuild | ResyncKind::Move) => isolation_target,
        }
    }

    /// Precedes each chunk of a resync.
    pub fn record_resync(&mut self, now: Duration, kind: ResyncKind) {
        self.resynced_at[kind as usize] = Some(now);
    }

    /// Returns when the next chunk may start.
    pub fn get_available_time(&self, direction: Direction) -> Duration {
        self.budgets[direction as usize].available_at
    }

    /// Charges `copy_count` chunks of at most `max_bytes` each, and returns their size.
    pub fn reserve_chunk(
        &mut self,
        direction: Direction,
        now: Duration,
        max_bytes: u32,
        copy_count: u64,
    ) -> u32 {
        let has_guests = self.trackers.iter().any(|tracker| tracker.is_active(now));
        // A resync has few chunks in flight, so it needs larger ones where a round trip takes longer.
        // Without guests, only the timeout wakes the thread, and that is rounded up.
        let max_burst = self.get_quiet_p99().max(MIN_BURST * if has_guests { 1 } else { 3 });
        let (chunk_time, max_late_bytes) = match self.get_kind(now) {
            Some(ResyncKind::CatchUp) if has_guests => (CHUNK_TIME / 2, MAX_LATE_CHUNK_BYTES / 8),
            Some(ResyncKind::CatchUp) | None => (CHUNK_TIME, MAX_LATE_CHUNK_BYTES),
            // The isolation target has room for chunks that sustain the rate over a round trip of 4 ms.
            Some(ResyncKind::Rebuild | ResyncKind::Move) => (CHUNK_TIME * 4, MAX_LATE_CHUNK_BYTES),
        };
        let budget = &mut self.budgets[direction as usize];
        budget.postpone(now.saturating_sub(max_burst));
        let get_bytes = |time: Duration| (self.rate as f64 * time.as_secs_f64()) as u64;
        let bytes = get_bytes(CHUNK_TIME + now.saturating_sub(budget.available_at))
            .clamp(MIN_CHUNK_BYTES, max_late_bytes)
            .max(get_bytes(chunk_time).min(MAX_CHUNK_BYTES));
        let bytes = (bytes - bytes % BLOCK_BYTES).min(max_bytes.into());
        budget.charge(bytes * copy_count, self.rate);
        bytes as u32
    }

    /// Returns the bytes that the rate allows in `time`.
    pub fn get_allowed_bytes(&self, time: Duration) -> u64 {
        (self.rate as f64 * time.as_secs_f64()) as u64
    }

    /// Charges `bytes` that an import has read from this disk.
    pub fn charge_local_copy(&mut self, now: Duration, bytes: u64) {
        // The time that the chunk took counts towards its share.
        let start = now.saturating_sub(get_transfer_time(bytes, self.rate));
        let budget = &mut self.budgets[Direction::Inbound as usize];
        budget.postpone(start);
        budget.charge(bytes, self.rate);
        self.settle_chunk(Direction::Inbound, now, 0, bytes);
    }

    /// Refunds the part of a chunk's `reserved_bytes` that it did not use.
    pub fn settle_chunk(
        &mut self,
        direction: Direction,
        now: Duration,
        reserved_bytes: u32,
        copied_bytes: u64,
    ) {
        let unused_bytes = u64::from(reserved_bytes).saturating_sub(copied_bytes);
        let available_at = &mut self.budgets[direction as usize].available_at;
        *available_at = available_at.saturating_sub(get_transfer_time(unused_bytes, self.rate));
        self.copied_bytes[direction as usize] += copied_bytes;
        if copied_bytes > 0 {
            self.copied_at = Some(now);
        }
    }

    pub fn adjust_rate(
        &mut self,
        now: Duration,
        samples: &mut Vec<LatencySample>,
        limits: ResyncLimits,
    ) {
        let min_rate = limits.min_rate.as_u64();
        let is_copying = self.copied_at.is_some_and(|at| now < at + GROWTH_INTERVAL);
        if !is_copying || self.rate >= min_rate.saturating_mul(2) {
            self.unpinned_at = now;
        }
        let is_pinned = now >= self.unpinned_at + MAX_PINNED_TIME;
        let max_latency = self.get_max_latency(now, limits.max_rate.as_u64());
        for sample in samples.drain(..) {
            let tracker = &mut self.trackers[sample.kind as usize];
            tracker.completed_at = Some(now);
            tracker.write_count += 1;
            let latency = sample.completed_at.saturating_sub(sample.started_at);
            if !is_copying || is_pinned {
                tracker.record_quiet_latency(latency, is_pinned);
            }
            // A write that began before the last cut says nothing about the new rate.
            if is_copying && latency > max_latency && sample.started_at >= self.cut_at {
                self.rate = self.rate.min(self.copy_rate.saturating_mul(3) / 2) / 4 * 3;
                (self.cut_at, self.timely_write_count) = (now, Some(0));
            }
        }
        if now >= self.grown_at + GROWTH_INTERVAL {
            let [inbound_bytes, outbound_bytes] = std::mem::take(&mut self.copied_bytes);
            let elapsed = now - std::mem::replace(&mut self.grown_at, now);
            self.copy_rate = inbound_bytes.max(outbound_bytes) * 1000 / elapsed.as_millis() as u64;
            self.grow_rate(now, is_copying);
        }
        self.rate = self.rate.max(min_rate).min(limits.max_rate.as_u64());
    }

    fn grow_rate(&mut self, now: Duration, is_copying: bool) {
        let write_counts = self.trackers.iter_mut().filter_map(|tracker| {
            let is_active = tracker.is_active(now);
            Some(std::mem::take(&mut tracker.write_count)).filter(|_| is_active)
        });
        let max_growth = self.rate / 4;
        match (write_counts.min(), &mut self.timely_write_count) {
            (None, _) if !is_copying => {}
            (Some(_), _) if !is_copying => {
                self.rate -= self.rate / 8;
                self.timely_write_count = None;
            }
            (Some(0), _) => {}
            (Some(count), Some(total_count)) => {
                let weight = count.saturating_mul(*total_count + count / 2);
                *total_count += count;
                let growth = self.rate.saturating_mul(weight) / GROWTH_DIVISOR;
                self.rate = self.rate.saturating_add(growth.min(max_growth));
            }
            _ => self.rate = self.rate.saturating_add(max_growth),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::shard::context::LatencyKind;

    /// Runs 2,000 writes a second, of which `draw_latency` gets the second. Copying starts at second 5.
    /// Returns the bytes a second that were copied from second 25 to 34.
    fn measure_copy_rate(draw_latency: impl FnMut(u64) -> Duration) -> u64 {
        measure_resync_rate(ResyncKind::CatchUp, draw_latency)
    }

    fn measure_resync_rate(kind: ResyncKind, mut draw_latency: impl FnMut(u64) -> Duration) -> u64 {
        let (mut throttle, mut total_bytes) = (Throttle::default(), 0);
        for now in (0..68_000).map(|step| Duration::from_micros(500) * step) {
            let started_at = now.saturating_sub(draw_latency(now.as_secs()));
            let sample = LatencySample { kind: LatencyKind::Commit, started_at, completed_at: now };
            throttle.adjust_rate(now, &mut vec![sample], ResyncLimits::default());
            while now.as_secs() >= 5 && throttle.get_available_time(Direction::Inbound) <= now {
                throttle.record_resync(now, kind);
                let bytes = throttle.reserve_chunk(Direction::Inbound, now, u32::MAX, 1);
                throttle.settle_chunk(Direction::Inbound, now, bytes, bytes.into());
                total_bytes += if now.as_secs() >= 25 { u64::from(bytes) } else { 0 };
            }
        }
        total_bytes / 9
    }

    #[test]
    fn copying_holds_max_rate_while_latency_is_constant() {
        let max_rate = ResyncLimits::default().max_rate.as_u64();
        assert!(measure_copy_rate(|_| from_millis(1)).abs_diff(max_rate) < max_rate / 100);
    }

    #[test]
    fn copying_falls_to_min_rate_when_latency_rises() {
        let min_rate = ResyncLimits::default().min_rate.as_u64();
        let copy_rate = measure_copy_rate(|second| from_millis(if second < 24 { 1 } else { 5 }));
        assert!(
            (min_rate * 99 / 100..min_rate * 2).contains(&copy_rate),
            "copy_rate is {copy_rate}"
        );
    }

    #[test]
    fn a_learner_uses_the_isolation_target_and_only_a_rebuild_has_a_floor() {
        let measure_mib = |kind, millis| {
            measure_resync_rate(kind, |second| from_millis(if second < 24 { 1 } else { millis }))
                >> 20
        };
        for (kind, millis, expected_mib) in [
            (ResyncKind::CatchUp, 3, 15..32),
            (ResyncKind::Move, 3, 495..505),
            (ResyncKind::Move, 5, 15..32),
            (ResyncKind::Rebuild, 5, 93..150),
            (ResyncKind::Rebuild, 25, 15..32),
        ] {
            let mib = measure_mib(kind, millis);
            assert!(
                expected_mib.contains(&mib),
                "{kind:?} beside writes of {millis} ms: {mib} MiB/s"
            );
        }
    }

    #[test]
    fn unrelated_latency_does_not_pin_the_rate() {
        let min_rate = ResyncLimits::default().min_rate.as_u64();
        let after_step = measure_copy_rate(|second| from_millis(if second < 5 { 1 } else { 5 }));
        let mut rng = fastrand::Rng::with_seed(0);
        let with_heavy_tail =
            measure_copy_rate(|_| from_millis(1).div_f64((1.0 - rng.f64()).sqrt()));
        for copy_rate in [after_step, with_heavy_tail] {
            assert!(copy_rate > 4 * min_rate, "{after_step} and {with_heavy_tail} bytes a second");
        }
    }
}
