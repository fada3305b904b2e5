//! Logs failed connections at a bounded rate.

use std::{
    fmt::Display,
    mem,
    time::{Duration, Instant},
};

use crate::error::ConnectionError;

const WINDOW: Duration = Duration::from_secs(30);
const LINES_PER_WINDOW: u32 = 5;

#[derive(Default)]
struct RateLimiter {
    window_end: Option<Instant>,
    line_count: u32,
    suppressed_count: u64,
}

impl RateLimiter {
    /// Returns the number of lines suppressed since the last one, if another may be written.
    fn admit_line(&mut self, now: Instant) -> Option<u64> {
        if self.window_end.is_none_or(|end| now >= end) {
            self.window_end = Some(now + WINDOW);
            self.line_count = 0;
        }
        if self.line_count == LINES_PER_WINDOW {
            self.suppressed_count += 1;
            return None;
        }
        self.line_count += 1;
        Some(mem::take(&mut self.suppressed_count))
    }
}

/// Has two limits, so that the redials of an outage do not hide a refused certificate.
#[derive(Default)]
pub struct FailureLog {
    outages: RateLimiter,
    refusals: RateLimiter,
}

impl FailureLog {
    pub fn write(&mut self, now: Instant, peer: &dyn Display, error: &ConnectionError) {
        if error.is_outage() {
            if let Some(suppressed) = self.outages.admit_line(now) {
                tracing::info!(%peer, %error, suppressed, "peer connection failed");
            }
        } else if let Some(suppressed) = self.refusals.admit_line(now) {
            tracing::warn!(%peer, %error, suppressed, "closed a peer connection");
        }
    }
}
