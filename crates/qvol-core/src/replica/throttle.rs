//! Limits the byte rate of background copying, and backs off when guest latency rises.

use std::time::Duration;

use crate::{ResyncLimits, context::Context, timing::from_millis};

/// Long enough to average a few hundred writes at 2,000 a second.
const ADJUST_INTERVAL: Duration = from_millis(100);
/// An idle bucket saves up at most this much time, which covers two fast ticks.
const MAX_BURST: Duration = from_millis(20);
/// Assumed until a quiet period has been measured, as after a reboot of the whole fleet.
const DEFAULT_QUIET_LATENCY: Duration = from_millis(1);
/// Guests count as idle once no write has completed for this long.
const IDLE_TIME: Duration = from_millis(1000);
/// Rises below this are noise on a fast disk.
const LATENCY_TOLERANCE: Duration = Duration::from_micros(200);

/// Charges bytes after the fact, because the size of a chunk is unknown until it has been read.
#[derive(Clone, Debug, Default, Hash)]
pub(super) struct ByteBudget {
    available_at: Duration,
}

impl ByteBudget {
    pub fn is_available(&self, now: Duration) -> bool {
        now >= self.available_at
    }

    pub fn postpone(&mut self, time: Duration) {
        self.available_at = self.available_at.max(time);
    }

    pub fn charge(&mut self, now: Duration, bytes: u64, bytes_per_second: u64) {
        let cost = Duration::from_secs_f64(bytes as f64 / bytes_per_second.max(1) as f64);
        self.available_at = self.available_at.max(now.saturating_sub(MAX_BURST)) + cost;
    }
}

/// Starts at the minimum rate and changes it in proportion to what was copied, because the link or
/// the disk may carry only a fraction of the maximum.
#[derive(Clone, Debug, Hash)]
pub(super) struct Throttle {
    rate: u64,
    quiet_latency: Duration,
    adjusted_at: Duration,
    /// The last interval in which a guest's write completed.
    written_at: Duration,
    /// Inbound and outbound, since `adjusted_at`.
    copied_bytes: [u64; 2],
    pub inbound: ByteBudget,
    pub outbound: ByteBudget,
}

impl Default for Throttle {
    fn default() -> Self {
        Self {
            rate: 0,
            quiet_latency: DEFAULT_QUIET_LATENCY,
            adjusted_at: Duration::ZERO,
            written_at: Duration::ZERO,
            copied_bytes: [0; 2],
            inbound: ByteBudget::default(),
            outbound: ByteBudget::default(),
        }
    }
}

impl Throttle {
    pub fn charge_inbound(&mut self, now: Duration, bytes: u64) {
        self.copied_bytes[0] += bytes;
        self.inbound.charge(now, bytes, self.rate);
    }

    pub fn charge_outbound(&mut self, now: Duration, bytes: u64) {
        self.copied_bytes[1] += bytes;
        self.outbound.charge(now, bytes, self.rate);
    }

    pub fn adjust_rate(&mut self, context: &mut Context, limits: ResyncLimits) {
        let max_rate = limits.max_rate.as_u64();
        let elapsed = context.get_elapsed(self.adjusted_at);
        if elapsed >= ADJUST_INTERVAL {
            let [inbound_bytes, outbound_bytes] = std::mem::take(&mut self.copied_bytes);
            let copy_rate = inbound_bytes.max(outbound_bytes) * 1000 / elapsed.as_millis() as u64;
            self.adjusted_at = context.now;
            let (total_latency, write_count) = std::mem::take(&mut context.guest_latency);
            let latency = total_latency.checked_div(write_count);
            let is_copying = copy_rate > 0
                || !self.inbound.is_available(context.now)
                || !self.outbound.is_available(context.now);
            if latency.is_some() {
                self.written_at = context.now;
            }
            match latency {
                Some(latency) if !is_copying => {
                    // A stall is not the normal latency, so one sample counts for at most double.
                    self.quiet_latency =
                        (self.quiet_latency * 15 + latency.min(self.quiet_latency * 2)) / 16;
                    self.rate /= 2;
                }
                Some(latency) if latency > self.quiet_latency * 5 / 4 + LATENCY_TOLERANCE => {
                    self.rate = self.rate.min(copy_rate) / 4 * 3;
                }
                // Writes that have just stopped completing may be stalled.
                None if context.get_elapsed(self.written_at) < IDLE_TIME => {}
                _ => {
                    self.rate = self.rate.max((self.rate / 4).saturating_mul(5).min(copy_rate * 2))
                }
            }
        }
        self.rate = self.rate.max(limits.min_rate.as_u64()).min(max_rate);
    }
}
