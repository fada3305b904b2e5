//! Decides when a connection must prove to be open before it writes.
//!
//! The data of a closed socket can arrive late, or wait unread in a paused node, and another connection
//! may have written since. Only the handshake or a probe after that write excludes this.

use std::{ops::Range, time::Duration};

use super::recent_writes::{RecentWrites, StartedWrite};
use crate::{ConnectionId, context::Context, timing::RETRANSMIT_INTERVAL};

#[derive(Clone, Copy, Debug, Default, Hash)]
enum State {
    #[default]
    Valid,
    /// The socket must prove to be open after `conflict` or, without one, from now on.
    Needed { conflict: Option<StartedWrite> },
    /// `is_valid` holds if no other writer has held the role since `started_at`.
    Running { is_valid: bool, started_at: Duration },
    /// Good for a claim, so that a closed connection fences nobody. Writes need another probe.
    Outdated,
}

#[derive(Clone, Copy, Debug, Default, Hash)]
pub(super) struct Probe {
    state: State,
    /// The last of the [`RecentWrites`] that the handshake or the latest probe follows.
    proven_sequence: u64,
}

impl Probe {
    pub fn for_handshake(recent: &RecentWrites) -> Self {
        Self { state: State::Valid, proven_sequence: recent.get_last_sequence() }
    }

    pub fn allows_writes(&self) -> bool {
        matches!(self.state, State::Valid)
    }

    pub fn allows_claim(&self) -> bool {
        matches!(self.state, State::Valid | State::Outdated)
    }

    pub fn is_running(&self) -> bool {
        matches!(self.state, State::Running { .. })
    }

    /// Whether a client that is still there would have answered by `now`.
    pub fn is_overdue(&self, now: Duration) -> bool {
        matches!(self.state, State::Running { started_at, .. } if now >= started_at + RETRANSMIT_INTERVAL)
    }

    pub fn precedes_write(&self, recent: &RecentWrites) -> bool {
        self.proven_sequence < recent.get_last_sequence()
    }

    /// Call this when another holder of the role may have written.
    pub fn invalidate(&mut self) {
        match &mut self.state {
            State::Valid | State::Needed { .. } => self.state = State::Needed { conflict: None },
            State::Running { is_valid, .. } => *is_valid = false,
            State::Outdated => {}
        }
    }

    /// Requires a probe if connection `id` is about to replace another's write to `blocks`.
    pub fn check_write(
        &mut self,
        recent: &mut RecentWrites,
        id: ConnectionId,
        blocks: &Range<u64>,
    ) {
        if let conflict @ Some(_) = recent.check_write(id, blocks, self.proven_sequence) {
            self.state = State::Needed { conflict };
        }
    }

    /// Returns the uptime after which the socket must have been open.
    pub fn start(&mut self, context: &Context, recent: &RecentWrites, is_valid: bool) -> Duration {
        let running = State::Running { is_valid, started_at: context.now };
        let (sequence, time) = match std::mem::replace(&mut self.state, running) {
            State::Needed { conflict: Some(write) } => (write.sequence, write.started_at),
            _ => (recent.get_last_sequence(), context.uptime),
        };
        self.proven_sequence = sequence;
        time
    }

    pub fn finish(&mut self) {
        if let State::Running { is_valid, .. } = self.state {
            self.state = if is_valid { State::Valid } else { State::Outdated };
        }
    }
}
