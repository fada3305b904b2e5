//! Watches one connection for data that does not complete.
//!
//! The sender's kernel knows of unacknowledged data at no cost in packets, however busy either process
//! is. Echoes cover what it cannot see: a relay's second hop, a proxy, and a peer that cannot dial us.

use std::time::{Duration, Instant};

use qvol_core::paths::{SLOW_ROUND_TRIP, Symptom};

/// A probe's sample. It is large enough for a rate cap to show in its round trip.
pub const MAX_SAMPLE_BYTES: usize = 64 << 10;
/// One slow echo may only be a preempted thread.
const MIN_SLOW_ECHO_COUNT: u32 = 2;
/// A connection that has written messages over this long without any input must answer an echo.
pub const MAX_ONE_WAY_DURATION: Duration = Duration::from_secs(1);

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
    is_echo_pending: bool,
    slow_echo_count: u32,
    sampled_at: Option<Instant>,
    /// The first write of a message since the last input.
    one_way_since: Option<Instant>,
}

/// Returns the start of a wait for the peer. `now` is the start of the iteration, since which this
/// thread may have been preempted.
pub fn read_wait_start(now: Instant) -> Instant {
    now.max(Instant::now())
}

impl PathMonitor {
    /// Whether the connection must be checked again, even if it writes nothing more.
    pub fn is_waiting(&self) -> bool {
        self.backlog.is_some() || self.is_echo_pending
    }

    pub fn has_backlog(&self) -> bool {
        self.backlog.is_some()
    }

    /// Returns when the echo that is unanswered was sent.
    pub fn get_pending_echo_time(&self) -> Option<Instant> {
        self.echo_sent_at.filter(|_| self.is_echo_pending)
    }

    pub fn get_last_echo_time(&self) -> Option<Instant> {
        self.echo_sent_at
    }

    pub fn is_kernel_round_trip_slow(&self) -> bool {
        self.is_kernel_round_trip_slow
    }

    /// Whether an echo was slow, and the next decides whether that is a symptom or outlasts its precheck.
    pub fn has_unconfirmed_delay(&self) -> bool {
        (1..=MIN_SLOW_ECHO_COUNT).contains(&self.slow_echo_count)
    }

    pub fn get_sampled_at(&self) -> Option<Instant> {
        self.sampled_at
    }

    /// Returns since when the peer's kernel has acknowledged none of the data in flight.
    pub fn record_tcp_info(&mut self, info: &libc::tcp_info, now: Instant) -> Option<Instant> {
        let acked_bytes = info.tcpi_bytes_acked;
        let backlog = self.backlog.filter(|(bytes, _)| *bytes == acked_bytes);
        self.backlog = (info.tcpi_unacked > 0)
            .then(|| backlog.unwrap_or_else(|| (acked_bytes, read_wait_start(now))));
        self.is_kernel_round_trip_slow =
            Duration::from_micros(info.tcpi_rtt.into()) >= SLOW_ROUND_TRIP;
        self.backlog.map(|(_, since)| since)
    }

    /// Returns whether messages have been written over `duration` since `received_at`.
    pub fn record_messages(
        &mut self,
        received_at: Instant,
        duration: Duration,
        now: Instant,
    ) -> bool {
        self.one_way_since.take_if(|since| *since <= received_at);
        now >= *self.one_way_since.get_or_insert(now) + duration
    }

    pub fn record_echo_request(&mut self, is_full_sized: bool, now: Instant) {
        (self.echo_sent_at, self.is_echo_pending) = (Some(read_wait_start(now)), true);
        if is_full_sized {
            self.sampled_at = Some(now);
        }
    }

    /// `cpu_wait` is the part of the round trip that the two threads' wait for a CPU can explain.
    pub fn record_echo_reply(&mut self, cpu_wait: Duration, now: Instant) -> Option<Symptom> {
        let is_slow =
            (now - self.get_pending_echo_time()?).saturating_sub(cpu_wait) >= SLOW_ROUND_TRIP;
        self.is_echo_pending = false;
        self.slow_echo_count = if is_slow { self.slow_echo_count.saturating_add(1) } else { 0 };
        (self.slow_echo_count >= MIN_SLOW_ECHO_COUNT).then_some(Symptom::Slow)
    }
}
