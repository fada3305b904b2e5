//! Proves that a TCP client has not closed its socket.
//!
//! The kernel of a client that has closed a socket goes on retransmitting its data, which can arrive
//! after newer writes to the same blocks. That kernel answers new data with a reset, so an
//! acknowledged byte proves that the socket was still open. See `journal/late-tcp-writes.md`.

use std::time::Duration;

use qvol_core::IoRequest;
use qvol_nbd::{Output, Session};

/// No event reports an acknowledgement, so the loop polls for it.
pub const PROBE_POLL_INTERVAL: Duration = Duration::from_millis(2);

#[derive(Default)]
pub struct Probe {
    /// When another connection last asked for the volume, unless a write has followed.
    handshake_time: Option<Duration>,
    /// The running probe needs output that was sent later than this.
    min_send_time: Duration,
    last_send_time: Duration,
    /// The node holds writes until the probe ends, because they could replace newer ones.
    is_awaited: bool,
    /// Those that follow a handshake, with their cookies. They count as pending requests, which
    /// bounds them.
    held_writes: Vec<(u64, IoRequest)>,
}

impl Probe {
    pub fn record_handshake(&mut self, now: Duration) {
        self.handshake_time = Some(now);
    }

    pub fn record_output(&mut self, now: Duration) {
        self.last_send_time = now;
    }

    pub fn start(&mut self, after: Duration) {
        (self.min_send_time, self.is_awaited) = (self.min_send_time.max(after), true);
    }

    pub fn is_running(&self) -> bool {
        self.is_awaited || !self.held_writes.is_empty()
    }

    pub fn is_awaited(&self) -> bool {
        self.is_awaited
    }

    /// Whether an acknowledgement of all output passes the running probe.
    pub fn has_later_output(&self) -> bool {
        self.last_send_time > self.min_send_time
    }

    /// Returns `request` if it may start now.
    pub fn admit(&mut self, cookie: u64, request: IoRequest) -> Option<IoRequest> {
        if !request.is_write() {
            return Some(request);
        }
        if self.held_writes.is_empty() {
            let Some(handshake_time) = self.handshake_time.take() else { return Some(request) };
            self.min_send_time = self.min_send_time.max(handshake_time);
        }
        self.held_writes.push((cookie, request));
        None
    }

    /// Call this when the client has acknowledged all output. Returns whether the probe has passed,
    /// or `None` if the connection has no probe byte left.
    pub fn advance(&mut self, session: &Session, output: &mut Output) -> Option<bool> {
        // Handshakes take at most one byte of a reply, so that any number of them leaves enough.
        if self.has_later_output() || (!self.is_awaited && output.has_early_bytes()) {
            return Some(true);
        }
        session.put_next_magic_byte(output).then_some(false)
    }

    /// Returns the writes that may start.
    pub fn finish(&mut self) -> Vec<(u64, IoRequest)> {
        self.is_awaited = false;
        std::mem::take(&mut self.held_writes)
    }
}
