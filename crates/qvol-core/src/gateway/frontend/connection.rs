//! One connection's state: its handshake, its number, and what the committed config lets it do.

use std::time::Duration;

use super::queue::RequestQueue;
use crate::{
    Access, CloseKind, ConnectionId, ConnectionNumber, Departure, Event, NumberedConnection,
    SnapshotId, SnapshotSelector, context::Context, protocol::session::WRITER_FLOW_BIT,
};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) enum Phase {
    Opening {
        since: Duration,
        step: HandshakeStep,
    },
    Open(Access),
    /// A Unix socket whose number is superseded. Its writes wait, and it may read.
    Renumbering(RenumberingStep),
    /// [`Event::Close`] was emitted.
    Closing,
    /// The volume was deleted, so every request fails.
    Deleted,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum HandshakeStep {
    /// Waits for the writes of closed connections. They would supersede a number issued before them.
    Draining,
    Numbering {
        token: u64,
    },
    /// Waits for a status, because only a controller knows the volume's size and snapshots.
    Numbered {
        snapshot_sequence: u64,
    },
    /// A guest waits for the config to record its connection.
    Admitting,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum RenumberingStep {
    Numbering {
        token: u64,
    },
    /// [`Event::CheckSocket`] was emitted. The number counts only if the peer is open after its issue.
    Checking(ConnectionNumber),
}

/// What a connection reads.
#[derive(Clone, Debug, Hash)]
pub(super) enum Export {
    Volume,
    /// Until the handshake ends.
    Selected(SnapshotSelector),
    Snapshot(SnapshotId),
}

#[derive(Clone, Debug, Hash)]
pub(super) struct Connection {
    /// Its `number` is the default until the first is issued.
    pub identity: NumberedConnection,
    pub phase: Phase,
    pub export: Export,
    /// The same for all connections of one client.
    pub client_key: u64,
    pub has_sent_write: bool,
    pub has_held_role: bool,
    /// The peer has closed its socket, and writes before its NBD_CMD_DISC remain.
    pub is_draining: bool,
    /// The recorded connection of the same process, whose NBD_CMD_DISC came while this one was open.
    pub disconnected_sibling: Option<ConnectionNumber>,
}

impl Connection {
    pub fn new(identity: NumberedConnection, client_key: u64, now: Duration) -> Self {
        Self {
            identity,
            phase: Phase::Opening { since: now, step: HandshakeStep::Draining },
            export: Export::Volume,
            client_key,
            has_sent_write: false,
            has_held_role: false,
            is_draining: false,
            disconnected_sibling: None,
        }
    }

    pub fn is_opening(&self) -> bool {
        matches!(self.phase, Phase::Opening { .. })
    }

    pub fn get_snapshot(&self) -> Option<SnapshotId> {
        if let Export::Snapshot(id) = self.export { Some(id) } else { None }
    }

    pub fn may_write(&self) -> bool {
        matches!(self.phase, Phase::Open(Access::Write))
    }

    /// Returns the flow by which its reads are scheduled.
    pub fn get_flow(&self) -> u64 {
        let is_writer = self.has_held_role || self.identity.client.is_guest();
        self.client_key << 1 | if is_writer { WRITER_FLOW_BIT } else { 0 }
    }

    /// Returns the token under which the connection waits for a number.
    pub fn get_number_token(&self) -> Option<u64> {
        match self.phase {
            Phase::Opening { step: HandshakeStep::Numbering { token }, .. }
            | Phase::Renumbering(RenumberingStep::Numbering { token }) => Some(token),
            _ => None,
        }
    }

    /// Whether this connection shows that the client of `departure` has not left.
    pub fn cancels_departure(&self, departure: &Departure) -> bool {
        let client = &self.identity.client;
        // Over TCP, a plain connection that has never written may belong to another process.
        let is_same_writer =
            client.get_process().is_some() || (client.is_plain() && self.has_sent_write);
        !self.is_opening()
            && self.get_snapshot().is_none()
            && client.may_be(&departure.client)
            && is_same_writer
    }

    /// Closes the connection without a reply, so that a client that is still there reconnects.
    pub fn close(&mut self, context: &mut Context, queue: &mut RequestQueue, id: ConnectionId) {
        self.phase = Phase::Closing;
        queue.remove_connection(id);
        context.events.push_back(Event::Close { connection: id });
    }

    /// Returns the departure that a close of this `kind` proves.
    pub fn into_departure(self, kind: CloseKind) -> Option<Departure> {
        let NumberedConnection { client, number, .. } = self.identity;
        let is_disconnect = kind == CloseKind::Disconnected;
        let has_ended = match self.phase {
            Phase::Opening { .. } => false,
            _ if matches!(self.export, Export::Snapshot(_)) => false,
            // It may belong to another process at the address of a writer that has not reconnected.
            _ if client.is_plain() && client.is_remote() && !self.has_sent_write => false,
            _ if client.is_plain() => kind != CloseKind::Lost || self.phase == Phase::Closing,
            _ => is_disconnect,
        };
        let is_writer_disconnect = is_disconnect && self.has_held_role;
        has_ended.then_some(Departure { client, connection: number, is_writer_disconnect })
    }
}
