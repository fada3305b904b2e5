//! Issues the connection numbers of one epoch.

use std::collections::VecDeque;

use crate::{ConnectionNumber, Epoch, SessionId};

/// Further handshakes are dropped, and their frontends repeat them.
const MAX_HANDSHAKE_COUNT: usize = 4096;

/// A connection that gets its number once a quorum has confirmed the epoch in `round`. A deposed
/// controller would issue one below those of earlier connections.
#[derive(Clone, Debug, Hash)]
struct Handshake {
    attachment: SessionId,
    token: u64,
    round: u64,
}

#[derive(Clone, Debug, Hash)]
pub(in crate::gateway::controller) struct Numbering {
    last_number: ConnectionNumber,
    handshakes: VecDeque<Handshake>,
}

impl Numbering {
    pub fn new(epoch: Epoch) -> Self {
        Self { last_number: ConnectionNumber { epoch, counter: 0 }, handshakes: VecDeque::new() }
    }

    /// `request_round` returns a confirmation round that has not been sent yet.
    pub fn add_handshake(
        &mut self,
        attachment: SessionId,
        token: u64,
        request_round: impl FnOnce() -> u64,
    ) {
        let is_same = |other: &Handshake| (other.attachment, other.token) == (attachment, token);
        if self.handshakes.len() < MAX_HANDSHAKE_COUNT && !self.handshakes.iter().any(is_same) {
            self.handshakes.push_back(Handshake { attachment, token, round: request_round() });
        }
    }

    /// Returns the attachment, token and new number of a handshake whose round is confirmed.
    pub fn pop_handshake(
        &mut self,
        is_confirmed: impl Fn(u64) -> bool,
    ) -> Option<(SessionId, u64, ConnectionNumber)> {
        let handshake = self.handshakes.pop_front_if(|handshake| is_confirmed(handshake.round))?;
        Some((handshake.attachment, handshake.token, self.issue_number()))
    }

    pub(super) fn issue_number(&mut self) -> ConnectionNumber {
        self.last_number.counter += 1;
        self.last_number
    }

    pub fn get_last_number(&self) -> ConnectionNumber {
        self.last_number
    }
}
