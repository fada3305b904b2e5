//! Issues the connection numbers of one epoch, and knows which of them precede the last write.

use crate::{ConnectionNumber, SessionId, VolumeConfig};

/// Further handshakes are dropped, and their frontends repeat them.
const MAX_HANDSHAKE_COUNT: usize = 4096;

/// A connection that gets its number once a quorum has confirmed the epoch in `round`. A deposed
/// controller would issue one below those of earlier connections.
#[derive(Clone, Debug, Hash)]
struct Handshake {
    session: SessionId,
    token: u64,
    round: u64,
}

#[derive(Clone, Debug, Hash)]
pub(in crate::gateway::controller) struct Numbering {
    pub(super) last_number: ConnectionNumber,
    /// What `last_number` was at the last write.
    pub(super) number_at_last_write: ConnectionNumber,
    handshakes: Vec<Handshake>,
}

impl Numbering {
    /// The previous controller's last write is unknown, so a granted group counts as having just written.
    pub(super) fn new(config: &VolumeConfig) -> Self {
        let last_number = ConnectionNumber { epoch: config.version.epoch, counter: 0 };
        let number_at_last_write =
            if config.writer.grant.is_some() { last_number } else { config.writer.floor };
        Self { last_number, number_at_last_write, handshakes: Vec::new() }
    }

    pub fn record_write(&mut self) {
        self.number_at_last_write = self.last_number;
    }

    /// `request_round` returns a confirmation round that has not been sent yet.
    pub fn add_handshake(
        &mut self,
        session: SessionId,
        token: u64,
        request_round: impl FnOnce() -> u64,
    ) {
        let is_same = |other: &Handshake| (other.session, other.token) == (session, token);
        if self.handshakes.len() < MAX_HANDSHAKE_COUNT && !self.handshakes.iter().any(is_same) {
            self.handshakes.push(Handshake { session, token, round: request_round() });
        }
    }

    /// Returns the session, token and new number of each handshake whose session and round are ready.
    pub(super) fn issue_numbers(
        &mut self,
        is_ready: impl Fn(SessionId, u64) -> bool,
    ) -> impl Iterator<Item = (SessionId, u64, ConnectionNumber)> {
        let ready = self.handshakes.extract_if(.., move |it| is_ready(it.session, it.round));
        ready.map(|Handshake { session, token, .. }| {
            self.last_number.counter += 1;
            (session, token, self.last_number)
        })
    }
}
