//! Limits the byte rate of background copying, and backs off when guest latency rises.

use std::time::Duration;

use crate::{ResyncLimits, context::Context, timing::from_millis};

/// Long enough to average a few hundred writes at 2,000 a second.
const ADJUST_INTERVAL: Duration = from_millis(100);
/// An idle bucket saves up at most this much time, which covers two fast ticks.
const MAX_BURST: Duration = from_millis(20);
/// Assumed until a quiet period has been measured, as after a reboot of the whole fleet.
const DEFAULT_QUIET_LATENCY: Duration = from_millis(1);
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

/// Raises the resync rate additively, and lowers it multiplicatively.
#[derive(Clone, Debug, Hash)]
pub(super) struct Throttle {
    rate: u64,
    quiet_latency: Duration,
    adjusted_at: Duration,
    has_copied: bool,
    pub inbound: ByteBudget,
    pub outbound: ByteBudget,
}

impl Default for Throttle {
    fn default() -> Self {
        Self {
            rate: 0,
            quiet_latency: DEFAULT_QUIET_LATENCY,
            adjusted_at: Duration::ZERO,
            has_copied: false,
            inbound: ByteBudget::default(),
            outbound: ByteBudget::default(),
        }
    }
}

impl Throttle {
    pub fn charge_inbound(&mut self, now: Duration, bytes: u64) {
        self.has_copied = true;
        self.inbound.charge(now, bytes, self.rate);
    }

    pub fn charge_outbound(&mut self, now: Duration, bytes: u64) {
        self.has_copied = true;
        self.outbound.charge(now, bytes, self.rate);
    }

    pub fn adjust_rate(&mut self, context: &mut Context, limits: ResyncLimits) {
        let max_rate = limits.max_rate.as_u64();
        if context.get_elapsed(self.adjusted_at) >= ADJUST_INTERVAL {
            self.adjusted_at = context.now;
            let (total_latency, write_count) = std::mem::take(&mut context.guest_latency);
            let latency = total_latency.checked_div(write_count);
            let is_copying = std::mem::take(&mut self.has_copied)
                || !self.inbound.is_available(context.now)
                || !self.outbound.is_available(context.now);
            match latency {
                Some(latency) if !is_copying => {
                    // A stall is not the normal latency, so one sample counts for at most double.
                    self.quiet_latency =
                        (self.quiet_latency * 15 + latency.min(self.quiet_latency * 2)) / 16;
                    self.rate = self.rate.min(max_rate / 4);
                }
                Some(latency) if latency > self.quiet_latency * 5 / 4 + LATENCY_TOLERANCE => {
                    self.rate -= self.rate / 4;
                }
                _ => self.rate = self.rate.saturating_add(max_rate / 16),
            }
        }
        self.rate = self.rate.max(limits.min_rate.as_u64()).min(max_rate);
    }
}
