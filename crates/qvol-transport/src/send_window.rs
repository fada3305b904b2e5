//! Bounds a connection's bytes in flight by the delay that they cause.
//!
//! Messages can pass each other only in the send queue. TCP would move that queue into both sockets
//! and the network, tens of milliseconds of it. So the sender puts pings between its messages, and
//! the peer answers each once it has read that far. See `journal/link-scheduling.md`.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

/// What a light guest's message may wait behind the bytes in flight.
const TARGET_QUEUE_DELAY: Duration = Duration::from_millis(1);
/// Admits one large entry at a time, so that the delay is that of the path alone.
const MIN_WINDOW_BYTES: u64 = 256 << 10;
/// Fills 10 Gb/s at a round trip of 13 ms.
const MAX_WINDOW_BYTES: u64 = 16 << 20;
/// A pong releases this much in one burst.
const MAX_PING_INTERVAL_BYTES: u64 = 512 << 10;
/// A closed window writes nothing, so TCP would never learn that the peer has dropped the connection
/// in a partition. It repeats a ping at this interval instead.
const PROBE_INTERVAL: Duration = Duration::from_millis(200);
const MAX_GROWTH_FACTOR: f64 = 1.25;
/// One slow round trip, as when a thread was preempted, costs at most this.
const MIN_SHRINK_FACTOR: f64 = 0.75;

struct Ping {
    /// `SendWindow::sent_bytes` at that point.
    offset: u64,
    sent_at: Instant,
}

/// One round trip. Its least delay is the queue that stood throughout, without bursts and jitter.
struct Round {
    start_offset: u64,
    min_delay: Duration,
    was_closed: bool,
}

impl Round {
    fn new(start_offset: u64) -> Self {
        Self { start_offset, min_delay: Duration::MAX, was_closed: false }
    }
}

pub struct SendWindow {
    window_bytes: u64,
    sent_bytes: u64,
    received_bytes: u64,
    /// Unanswered, oldest first. Bounded by the sockets, which hold a frame for each.
    pings: VecDeque<Ping>,
    /// The round trip without a queue of this connection.
    base_delay: Duration,
    round: Round,
}

impl Default for SendWindow {
    fn default() -> Self {
        Self {
            window_bytes: MIN_WINDOW_BYTES,
            sent_bytes: 0,
            received_bytes: 0,
            pings: VecDeque::new(),
            base_delay: Duration::MAX,
            round: Round::new(0),
        }
    }
}

impl SendWindow {
    pub fn is_open(&self) -> bool {
        self.sent_bytes - self.received_bytes < self.window_bytes || self.pings.is_empty()
    }

    /// Returns whether a ping must follow the message.
    pub fn record_message(&mut self, size_bytes: u64, now: Instant) -> bool {
        self.sent_bytes += size_bytes;
        let last_offset = self.pings.back().map_or(self.received_bytes, |ping| ping.offset);
        let is_ping_due =
            self.sent_bytes - last_offset >= (self.window_bytes / 2).min(MAX_PING_INTERVAL_BYTES);
        if is_ping_due {
            self.pings.push_back(Ping { offset: self.sent_bytes, sent_at: now });
        }
        is_ping_due
    }

    /// Returns whether a ping must be sent without a message.
    pub fn try_probe(&mut self, now: Instant) -> bool {
        let is_due = !self.is_open()
            && self.pings.back().is_some_and(|ping| now >= ping.sent_at + PROBE_INTERVAL);
        if is_due {
            self.pings.push_back(Ping { offset: self.sent_bytes, sent_at: now });
        }
        is_due
    }

    /// The peer has answered the oldest `ping_count` pings. Returns `None` if there are not as many.
    pub fn record_pong(&mut self, ping_count: usize, now: Instant) -> Option<()> {
        self.round.was_closed |= !self.is_open();
        let Ping { offset, sent_at } = *self.pings.get(ping_count.checked_sub(1)?)?;
        self.pings.drain(..ping_count);
        self.received_bytes = offset;
        self.round.min_delay = self.round.min_delay.min(now.saturating_duration_since(sent_at));
        if offset > self.round.start_offset {
            let round = std::mem::replace(&mut self.round, Round::new(self.sent_bytes));
            self.resize_window(&round);
        }
        Some(())
    }

    fn resize_window(&mut self, round: &Round) {
        // What the smallest window does not remove is the path's own delay, which may have risen.
        if self.window_bytes == MIN_WINDOW_BYTES || round.min_delay < self.base_delay {
            self.base_delay = round.min_delay;
        }
        // A long path needs a margin in proportion, for its jitter.
        let target_delay = self.base_delay + TARGET_QUEUE_DELAY.max(self.base_delay / 4);
        let max_factor = if round.was_closed { MAX_GROWTH_FACTOR } else { 1.0 };
        let factor =
            target_delay.div_duration_f64(round.min_delay).clamp(MIN_SHRINK_FACTOR, max_factor);
        self.window_bytes =
            ((self.window_bytes as f64 * factor) as u64).clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MESSAGE_BYTES: u64 = 256 << 10;

    /// A sender that always has messages, on a path with an unbounded buffer.
    struct Path {
        window: SendWindow,
        now: Instant,
        idle_at: Instant,
        pong_times: VecDeque<Instant>,
    }

    impl Path {
        fn new() -> Self {
            let now = Instant::now();
            Self { window: SendWindow::default(), now, idle_at: now, pong_times: VecDeque::new() }
        }

        /// Returns the utilization and the longest queue delay of the second half of 10 s.
        fn run(&mut self, gigabits_per_second: f64, round_trip_ms: f64) -> (f64, Duration) {
            let transfer_time =
                Duration::from_secs_f64(MESSAGE_BYTES as f64 * 8e-9 / gigabits_per_second);
            let round_trip = Duration::from_secs_f64(round_trip_ms / 1e3);
            let half = Duration::from_secs(5);
            let middle = self.now + half;
            let (mut busy_time, mut longest_delay) = (Duration::ZERO, Duration::ZERO);
            while self.now < middle + half {
                while self.window.is_open() {
                    self.idle_at = self.idle_at.max(self.now) + transfer_time;
                    if self.window.record_message(MESSAGE_BYTES, self.now) {
                        self.pong_times.push_back(self.idle_at + round_trip);
                    }
                    if self.now >= middle {
                        busy_time += transfer_time;
                        longest_delay = longest_delay.max(self.idle_at - self.now);
                    }
                }
                self.now = self.now.max(self.pong_times.pop_front().unwrap());
                self.window.record_pong(1, self.now).unwrap();
            }
            (busy_time.div_duration_f64(half), longest_delay)
        }
    }

    #[test]
    fn path_stays_busy_with_a_short_queue_as_its_rate_and_delay_change() {
        let mut path = Path::new();
        for (gigabits_per_second, round_trip_ms, max_delay_ms) in
            [(10.0, 0.1, 3), (1.0, 0.1, 7), (10.0, 2.0, 3), (1.0, 20.0, 15), (10.0, 0.1, 3)]
        {
            let (utilization, delay) = path.run(gigabits_per_second, round_trip_ms);
            assert!(
                utilization > 0.9 && delay < Duration::from_millis(max_delay_ms),
                "{gigabits_per_second} Gb/s, {round_trip_ms} ms: {utilization} and {delay:?}"
            );
        }
    }

    #[test]
    fn pong_for_no_ping_is_refused() {
        let (mut window, now) = (SendWindow::default(), Instant::now());
        assert!(window.record_message(MESSAGE_BYTES, now));
        assert_eq!(
            [0, 2, 1, 1].map(|count| window.record_pong(count, now).is_some()),
            [false, false, true, false]
        );
    }
}
