//! Watches one connection for data that does not complete.
//!
//! The sender's kernel knows of unacknowledged data at no cost in packets, however busy either process
//! is. Echoes cover what it cannot see: a relay's second hop, and a peer that cannot dial us.

use std::time::{Duration, Instant};

use qvol_core::paths::{SLOW_ROUND_TRIP, STALL_TIMEOUT, Symptom};

/// A probe's sample. It is large enough for a rate cap to show in its round trip.
pub const MAX_SAMPLE_BYTES: usize = 64 << 10;
/// One slow echo may only be a preempted thread.
const MIN_SLOW_ECHO_COUNT: u32 = 2;

/// What a connection has written lately.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Activity {
    #[default]
    None,
    Bytes,
    Messages,
}

#[derive(Default)]
pub struct PathMonitor {
    /// While data is unacknowledged: the acknowledged bytes, and when that number was first seen.
    backlog: Option<(u64, Instant)>,
    /// It includes the peer's delayed acknowledgements, so only an echo can confirm it.
    is_kernel_round_trip_slow: bool,
    echo_sent_at: Option<Instant>,
    slow_echo_count: u32,
    sampled_at: Option<Instant>,
}

impl PathMonitor {
    /// Whether the connection must be checked again, even if it writes nothing more.
    pub fn is_waiting(&self) -> bool {
        self.backlog.is_some() || self.is_echo_pending()
    }

    pub fn is_echo_pending(&self) -> bool {
        self.echo_sent_at.is_some()
    }

    pub fn is_kernel_round_trip_slow(&self) -> bool {
        self.is_kernel_round_trip_slow
    }

    pub fn get_sampled_at(&self) -> Option<Instant> {
        self.sampled_at
    }

    pub fn find_symptom(&mut self, info: &libc::tcp_info, now: Instant) -> Option<Symptom> {
        let acked_bytes = info.tcpi_bytes_acked;
        let backlog = self.backlog.filter(|(bytes, _)| *bytes == acked_bytes);
        self.backlog = (info.tcpi_unacked > 0).then(|| backlog.unwrap_or((acked_bytes, now)));
        self.is_kernel_round_trip_slow =
            Duration::from_micros(info.tcpi_rtt.into()) >= SLOW_ROUND_TRIP;
        if self.backlog.is_some_and(|(_, since)| now >= since + STALL_TIMEOUT) {
            Some(Symptom::Stalled)
        } else {
            self.echo_sent_at.filter(|at| now >= *at + STALL_TIMEOUT).and(Some(Symptom::Unanswered))
        }
    }

    pub fn record_echo_request(&mut self, is_full_sized: bool, now: Instant) {
        self.echo_sent_at = Some(now);
        if is_full_sized {
            self.sampled_at = Some(now);
        }
    }

    pub fn record_echo_reply(&mut self, now: Instant) -> Option<Symptom> {
        let is_slow = now >= self.echo_sent_at.take()? + SLOW_ROUND_TRIP;
        self.slow_echo_count = if is_slow { self.slow_echo_count.saturating_add(1) } else { 0 };
        (self.slow_echo_count >= MIN_SLOW_ECHO_COUNT).then_some(Symptom::Slow)
    }
}
