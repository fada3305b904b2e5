//! The requests that the frontend takes from NBD connections.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    BlockData, ChangeExtent, ClientId, Extent, NodeId, SessionAddress, SnapshotId, VolumeId,
};

/// Chosen by the caller, and never reused within a process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct OpenedVolume {
    pub volume: VolumeId,
    /// That of the snapshot, if one was opened.
    pub size_bytes: u64,
    pub snapshot: Option<SnapshotId>,
}

/// What the end of a connection says about its client.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum CloseKind {
    /// The client sent NBD_CMD_DISC, and its requests are answered.
    Disconnected,
    /// The client's side closed or reset the socket. A plain tool thereby releases the writer role.
    Closed,
    /// The connection timed out, or the server closed it. The client keeps the writer role.
    Lost,
}

/// A controller's question whether recorded clients are dead. See [`crate::Gateway::answer_client_check`].
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ClientCheck {
    pub(crate) next_hop: NodeId,
    pub(crate) address: SessionAddress,
    pub(crate) asked_at: Duration,
    pub(crate) clients: Arc<[ClientId]>,
}

impl ClientCheck {
    /// Whether it asks about `client` of `volume`. For a TCP guest, that means that it blocks another client.
    pub fn includes_client(&self, volume: crate::VolumeId, client: &ClientId) -> bool {
        self.address.volume == volume && self.clients.iter().any(|it| it.may_be(client))
    }
}

/// What a frontend knows of a recorded client.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ClientState {
    /// It has a connection to the volume here that has finished its handshake.
    Connected,
    /// It has none, and its process has exited.
    Exited,
    /// It used a Unix socket of another machine, or of an earlier boot.
    OtherBoot,
    /// It has no connection here, and may still run.
    Unknown,
}

/// Offsets and lengths are in bytes, of any alignment. There is no flush: an answered write is durable.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum IoRequest {
    Read {
        offset: u64,
        length: u64,
    },
    Write {
        offset: u64,
        data: Bytes,
    },
    /// A write of at most [`crate::MAX_ENTRY_BLOCKS`] whole blocks, whose checksums the caller has computed.
    WriteBlocks {
        first_block: u64,
        data: BlockData,
    },
    /// Trim and write-zeroes alike: the range reads as zeroes afterwards.
    Zero {
        offset: u64,
        length: u64,
    },
    /// Block status.
    Extents {
        offset: u64,
        length: u64,
    },
    /// Compares the connection's snapshot with the earlier snapshot `base`.
    Changes {
        offset: u64,
        length: u64,
        base: SnapshotId,
    },
}

impl IoRequest {
    pub fn is_write(&self) -> bool {
        matches!(self, Self::Write { .. } | Self::WriteBlocks { .. } | Self::Zero { .. })
    }
}

/// A part of the data of a read.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Segment {
    Data(Bytes),
    /// This many zero bytes.
    Zero(u64),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum IoReply {
    Written,
    /// Covers the requested range exactly, in order.
    Data(Vec<Segment>),
    /// Covers a non-empty prefix of the requested range, in order.
    Extents(Vec<Extent>),
    /// Covers a non-empty prefix of the requested range, in order.
    Changes(Vec<ChangeExtent>),
}

/// Every error is final. A transient condition blocks the request instead.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
pub enum IoError {
    #[error("the request is empty or extends past the end of the volume")]
    OutOfRange,
    /// EPERM. A write that was in flight may or may not have been applied.
    #[error("another client is the volume's writer, or this one is fenced; see `qvol volume show`")]
    NotWriter,
    #[error("no majority of the volume's replicas has free disk space")]
    NoSpace,
    #[error("every copy of a requested block fails its checksum")]
    Corrupt,
    #[error("the volume was deleted")]
    Deleted,
    #[error("the snapshot was deleted")]
    SnapshotDeleted,
    #[error("a snapshot is read-only")]
    ReadOnly,
    #[error(
        "a snapshot can be compared only with an earlier one, and only if neither is incomplete"
    )]
    NotComparable,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, thiserror::Error)]
pub enum OpenError {
    #[error("no volume has this name; see `qvol volume list`")]
    UnknownVolume,
    #[error(
        "cannot determine whether the volume exists, because the store and some hosts did not \
         answer; see `qvol status`, and retry"
    )]
    Undetermined,
    #[error(
        "several volumes have this name; name one by its id, or see `qvol status` to end the conflict"
    )]
    AmbiguousName,
    #[error(
        "the volume with this id was deleted; if another has its name now, `qvol volume uri` \
         prints the options for that one"
    )]
    DeletedVolume,
    #[error("no volume has this name and id; `qvol volume uri` prints a volume's current options")]
    UnknownVolumeId,
    #[error(
        "no volume has this name in the store, and the node cannot determine whether a host that \
         did not answer has one; see `qvol volume list`"
    )]
    NotInStore,
    #[error("the volume has no such snapshot; see `qvol snapshot list`")]
    UnknownSnapshot,
}
