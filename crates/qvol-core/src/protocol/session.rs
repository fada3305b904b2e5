//! Messages between a frontend and a controller.

use std::{ops::Range, sync::Arc};

use serde::{Deserialize, Serialize};

use crate::{
    AttachmentId, Claim, ClientId, ClientState, ConnectionNumber, Departure, Epoch, Incarnation,
    IoError, IoReply, LogIndex, MachineId, NodeId, Operation, Patch, RequestShare, VolumeConfig,
    VolumeId,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SessionAddress {
    pub volume: VolumeId,
    pub epoch: Epoch,
    pub attachment: AttachmentId,
    /// Of the newest config that the sender has. A claim takes effect only under this one.
    pub writer_generation: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum FrontendMessage {
    /// The attachment's repeated state. Answered by [`ControllerMessage::Status`].
    Report(Arc<AttachmentReport>),
    /// Answers [`ControllerMessage::CheckClients`].
    AbsentClients(AbsentClients),
    Read {
        number: u64,
        kind: ReadKind,
        offset: u64,
        length: u64,
        is_retry: bool,
        /// Identifies the client within the attachment.
        flow: u64,
        share: RequestShare,
    },
    /// `watermark` is the lowest unanswered write number.
    Write { number: u64, watermark: u64, write: Write, share: RequestShare },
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
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Write {
    Blocks(Operation),
    Patch(Patch),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AttachmentReport {
    pub preferred_controller: Option<NodeId>,
    pub machine: MachineId,
    /// Empty once the attachment is closed.
    pub clients: Vec<ConnectedClient>,
    /// A token for each handshake that waits for [`ControllerMessage::Numbered`].
    pub unnumbered_connections: Vec<u64>,
    pub departures: Vec<Departure>,
    pub claims: Vec<Claim>,
    pub missed_writers: Option<crate::MissedWriters>,
    /// A connection that holds the role is open, and not silent.
    pub has_writing_connection: bool,
    /// The frontend is about to exit, which ends the connections and not their clients.
    pub is_stopping: bool,
}

/// The checked clients that have no connection to a frontend.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AbsentClients {
    /// Of that frontend. A connection to another incarnation may have ended without its client.
    pub incarnation: Incarnation,
    pub machine: MachineId,
    pub states: Vec<(ClientId, ClientState)>,
}

impl AttachmentReport {
    pub(crate) fn has_requests(&self) -> bool {
        !(self.unnumbered_connections.is_empty()
            && self.departures.is_empty()
            && self.claims.is_empty())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ConnectedClient {
    pub client: ClientId,
    /// Its kernel has answered on none of its connections for `writer_timeout`.
    pub is_silent: bool,
    /// It has stayed for a while, or has an ID and has read. So it is no tool such as `nbdinfo`.
    pub needs_record: bool,
    /// Its write has waited for the role in vain, so it is no target of a migration.
    pub was_refused: bool,
    pub last_connection: Option<ConnectionNumber>,
}

impl ConnectedClient {
    pub fn new(client: ClientId) -> Self {
        Self {
            client,
            is_silent: false,
            needs_record: false,
            was_refused: false,
            last_connection: None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ControllerMessage {
    Status(SessionStatus),
    Numbered {
        token: u64,
        number: ConnectionNumber,
    },
    /// Asks which of these clients are dead. The attachment need not exist any more.
    CheckClients(Arc<[ClientId]>),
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
    pub writer: WriterStatus,
}

/// What the config does not say about the writer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct WriterStatus {
    pub commit_index: LogIndex,
    /// Another frontend than the receiver has a connection with the writer's identity.
    pub is_writer_connected_elsewhere: bool,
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
