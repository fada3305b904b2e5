//! Holds the writes of a TCP connection that its client may have replaced with a newer one.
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
    /// The client has opened another connection since the last probe byte was queued.
    is_required: bool,
    /// The node holds writes until the probe ends.
    is_awaited: bool,
    /// With their cookies. They count as pending requests, which bounds them.
    held_writes: Vec<(u64, IoRequest)>,
}

impl Probe {
    pub fn require(&mut self) {
        self.is_required = true;
    }

    pub fn start(&mut self) {
        (self.is_required, self.is_awaited) = (true, true);
    }

    pub fn is_running(&self) -> bool {
        self.is_awaited || !self.held_writes.is_empty()
    }

    /// Returns `request` if it may start now.
    pub fn admit(&mut self, cookie: u64, request: IoRequest) -> Option<IoRequest> {
        if request.is_write() && (self.is_required || self.is_running()) {
            self.held_writes.push((cookie, request));
            return None;
        }
        Some(request)
    }

    /// Call this when the client has acknowledged all output. Returns the writes that may start, or
    /// `None` if the connection has no probe byte left.
    pub fn advance(
        &mut self,
        session: &Session,
        output: &mut Output,
    ) -> Option<Vec<(u64, IoRequest)>> {
        if std::mem::take(&mut self.is_required) {
            session.put_next_magic_byte(output).then(Vec::new)
        } else {
            self.is_awaited = false;
            Some(std::mem::take(&mut self.held_writes))
        }
    }
}
