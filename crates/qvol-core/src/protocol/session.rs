//! Messages between a frontend and a controller.

use std::{ops::Range, sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{
    ClientId, ClientState, ConnectionNumber, Departure, Epoch, Incarnation, IoError, IoReply,
    MachineId, NodeId, NumberedConnection, Operation, Patch, Refusal, RequestShare, SessionId,
    SnapshotId, VolumeConfig, VolumeId,
};

/// The read flows with this bit divide one share, and all others another. So no number of readers
/// takes more than half from a volume's guest.
pub(crate) const WRITER_FLOW_BIT: u64 = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SessionAddress {
    pub volume: VolumeId,
    pub epoch: Epoch,
    pub session: SessionId,
    /// Of the newest config that the sender has. Admissions, claims and departures take effect only
    /// under this one.
    pub writer_generation: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum FrontendMessage {
    /// The session's repeated state. Answered by [`ControllerMessage::Status`].
    Report {
        /// Rises with each change of `report`, so that an overtaken one is ignored.
        sequence: u64,
        report: Arc<SessionReport>,
    },
    ClientStates(ClientStates),
    Read {
        number: u64,
        kind: ReadKind,
        offset: u64,
        length: u64,
        is_retry: bool,
        /// Identifies the client within the session. That of a guest or a writer has [`WRITER_FLOW_BIT`].
        flow: u64,
        share: RequestShare,
        /// `None` reads the live volume.
        snapshot: Option<SnapshotId>,
    },
    /// `watermark` is the lowest unanswered write number.
    Write {
        number: u64,
        watermark: u64,
        write: Write,
        share: RequestShare,
    },
    /// Asks about a request that has had no answer. A repetition would add its data to the queue in
    /// which the request or its reply may be waiting. See `journal/overload.md`.
    Check {
        number: u64,
        /// The write's connection has closed. New connections wait for its outcome, so it fails
        /// rather than wait for a rate limit or an index.
        is_orphaned: bool,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ReadKind {
    Data,
    Extents,
    Changes { base: SnapshotId },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Write {
    Blocks(Operation),
    Patch(Patch),
}

/// Each list has at most [`crate::MAX_CLIENT_COUNT`] items.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SessionReport {
    pub preferred_controller: Option<NodeId>,
    pub machine: MachineId,
    /// Those in their handshake too. Empty once the session is closed.
    pub clients: Vec<ConnectedClient>,
    /// A token for each connection that waits for [`ControllerMessage::Numbered`].
    pub unnumbered_connections: Vec<u64>,
    /// Guests' handshakes. Each waits for [`crate::WriterState::has_connection`], or a refusal.
    pub admissions: Vec<NumberedConnection>,
    /// Connections with a waiting write. Each waits for [`crate::Access::Write`], or a refusal.
    pub claims: Vec<NumberedConnection>,
    /// Each is repeated while [`crate::WriterState::is_changed_by`] holds.
    pub departures: Vec<Departure>,
    /// The frontend is about to exit, which ends the connections and not their clients.
    pub is_stopping: bool,
}

impl SessionReport {
    pub(crate) fn has_requests(&self) -> bool {
        !(self.unnumbered_connections.is_empty()
            && self.admissions.is_empty()
            && self.claims.is_empty()
            && self.departures.is_empty())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ConnectedClient {
    pub client: ClientId,
    /// The highest number among its connections that have finished their handshake.
    pub last_connection: Option<ConnectionNumber>,
}

/// A frontend's answer to [`ControllerMessage::CheckClients`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ClientStates {
    /// Copied from the question.
    pub asked_at: Duration,
    pub incarnation: Incarnation,
    pub machine: MachineId,
    /// Omits a client whose departure or last writes have yet to take effect.
    pub states: Vec<(ClientId, ClientState)>,
    /// The frontend's session, if a plain tool has a connection in it.
    pub plain_session: Option<SessionId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ControllerMessage {
    Status(SessionStatus),
    /// A tool gets its number only once the config records its session as a reader.
    Numbered {
        token: u64,
        number: ConnectionNumber,
        /// A snapshot's name is resolved only in a config with at least this
        /// [`crate::SnapshotState::sequence`], since an earlier status may have been delayed.
        snapshot_sequence: u64,
    },
    /// Answers an admission or a claim.
    Refused {
        connection: ConnectionNumber,
        refusal: Refusal,
    },
    /// Close this connection of a guest, on an operator's word that the guest reconnects.
    Reconnect {
        connection: ConnectionNumber,
    },
    /// Asks whether recorded clients have ended. The session need not exist any more.
    CheckClients {
        /// On the controller's clock.
        asked_at: Duration,
        clients: Arc<[ClientId]>,
    },
    Reply {
        number: u64,
        result: Result<IoReply, IoError>,
    },
    /// Answers [`FrontendMessage::Check`]. It follows any reply on the same link, so a request that
    /// is still unanswered when this arrives was lost.
    NotPending {
        number: u64,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SessionStatus {
    /// The committed config.
    pub config: Arc<VolumeConfig>,
    /// The frontend's preferred node may take over.
    pub is_invitation: bool,
}

impl Write {
    pub fn get_blocks(&self) -> Range<u64> {
        match self {
            Self::Blocks(operation) => operation.get_blocks(),
            Self::Patch(patch) => patch.get_blocks(),
        }
    }

    pub fn get_payload_bytes(&self) -> usize {
        match self {
            Self::Blocks(operation) => operation.get_payload_bytes(),
            Self::Patch(patch) => patch.get_payload_bytes(),
        }
    }
}
