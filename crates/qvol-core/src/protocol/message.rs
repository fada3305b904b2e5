//! Messages between nodes. Any may be lost, duplicated, delayed or reordered.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{
    BlockRun, BroadcastBatch, CallResult, CatalogPage, ControllerMessage, Entry, Epoch,
    FrontendMessage, GatewayUpdate, Heartbeat, HostCall, IoReply, Location, Member, NameAnswer,
    NodeId, QueryResult, ReplicaAddress, ReplicaId, ReplicaReply, ReplicaRequest, Reply,
    SearchResult, SearchTarget, Segment, SessionAddress, ShardUpdate, StoredName, VolumeCall,
    VolumeConfig, VolumeId, WitnessReport,
};

/// The connections of a host pair, separate so that bulk data never delays a heartbeat or a write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Channel {
    Control,
    Data,
    Resync,
}

/// No valid message is larger than this when encoded.
pub const MAX_MESSAGE_BYTES: usize = 32 << 20;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Message {
    ToReplica(ReplicaAddress, ReplicaRequest),
    FromReplica(ReplicaAddress, ReplicaReply),
    /// A node other than `epoch.node` relays it there.
    ToController(SessionAddress, FrontendMessage),
    /// A node other than `session.frontend` relays it there.
    ToFrontend(SessionAddress, ControllerMessage),
    /// Asks the receiver to take the volume over from the live controller of `config.version.epoch`.
    TakeOver(Arc<VolumeConfig>),

    Heartbeat(Box<Heartbeat>),
    WitnessReport(WitnessReport),

    /// Asks for the parts of the catalog whose digest differs. `None` asks for no volumes.
    GetCatalog {
        host_digest: u64,
        volume_digest: Option<u64>,
    },
    /// Asks for the page that starts at this name, after one that had it as its `next_name`.
    GetCatalogPage(String),
    Catalog(Box<CatalogPage>),
    Locate(VolumeId),
    /// As `Locate`, for a replica without a controller. No client or command waits for the answer.
    LocateOrphan(VolumeId),
    Location(Location),
    /// Asks a host for its volumes of this name. `token` ties the answer to one lookup.
    FindName {
        name: String,
        token: u64,
    },
    NameFound(NameAnswer),
    /// Asks a host to read the name from the store.
    FindStoredName {
        name: String,
        token: u64,
    },
    StoredNameFound {
        name: String,
        token: u64,
        stored: StoredName,
    },
    /// The receiver answers those that are new to it, and passes them on.
    Broadcasts(BroadcastBatch),
    /// A standalone frontend asks a host to broadcast for it, and to pass the results on.
    StartSearch(Vec<SearchTarget>),
    SearchResult(Box<SearchResult>),
    /// Answers a search for a volume that was deleted without a majority. No member commits that.
    VolumeAbandoned(VolumeId),

    /// A controller asks for a pending replica, to add it as a learner.
    AllocateReplica {
        slots: crate::SlotFilter,
        volume: VolumeId,
        token: u64,
        required_bytes: u64,
        image: Option<std::sync::Arc<crate::Image>>,
    },
    ReplicaAllocated {
        volume: VolumeId,
        token: u64,
        result: Result<Member, String>,
    },

    /// One shard asks another which of these replicas it has deleted.
    CheckReplicas(Vec<(VolumeId, ReplicaId)>),
    /// The sending shard durably lacks these.
    ReplicasAbsent(Vec<(VolumeId, ReplicaId)>),

    CallHost {
        token: u64,
        call: HostCall,
    },
    CallVolume {
        token: u64,
        volume: VolumeId,
        call: VolumeCall,
    },
    CallReply {
        token: u64,
        result: CallResult,
    },

    /// A standalone frontend asks the receiver to replace the late controller of `config.version.epoch`.
    FailOver(Arc<VolumeConfig>),
    /// A controller in a standalone frontend has these stamps stored, by the node whose disks they describe.
    ForwardedStamps(Vec<(NodeId, Vec<crate::WitnessedStamp>)>),
    /// Such a controller has its members report this.
    ControllerStatus(Box<crate::VolumeStatus>),
    /// A member passes a [`Self::CallVolume`] of `caller` on to such a controller.
    ForwardedCall {
        caller: NodeId,
        token: u64,
        volume: VolumeId,
        call: VolumeCall,
    },
    Image(crate::ImageMessage),

    /// Asks a host for the volumes that may own these names instead. Without `checks`, it only causes a dial.
    CheckNames {
        token: u64,
        checks: Vec<crate::NameCheck>,
    },
    NamesChecked(crate::NameCheckAnswer),
    /// A standalone frontend asks a host to broadcast these for it.
    StartNameChecks(Vec<crate::NameCheck>),
    /// A standalone frontend has its rendezvous hosts report this.
    FrontendStatus(Arc<crate::FrontendStatus>),
    /// A shard whose replicas have missed a deletion asks the shards of their other voters.
    CheckTombstones {
        pass: u64,
        checks: Vec<TombstoneCheck>,
    },
    /// These checks hold on the sending shard.
    TombstonesFound {
        pass: u64,
        checks: Vec<TombstoneCheck>,
    },

    // These stay within a process. They come last, because the wire numbers the variants.
    #[serde(skip)]
    ShardUpdate(Box<ShardUpdate>),
    #[serde(skip)]
    GatewayUpdate(Box<GatewayUpdate>),
}

/// Holds on a disk that lacks `replica`, and has a tombstone of `volume` with at least `min_version`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TombstoneCheck {
    pub volume: VolumeId,
    pub replica: ReplicaId,
    pub min_version: crate::ConfigVersion,
}

impl Message {
    pub(crate) fn for_member(
        volume: VolumeId,
        epoch: Epoch,
        member: Member,
        request: ReplicaRequest,
    ) -> Self {
        Self::ToReplica(ReplicaAddress { volume, replica: member.replica, epoch }, request)
    }

    pub fn get_channel(&self) -> Channel {
        use {ReplicaReply as Reply, ReplicaRequest as Request};
        match self {
            Self::ToReplica(_, request) if request.is_scan() => Channel::Resync,
            Self::FromReplica(_, reply) if reply.is_scan() => Channel::Resync,
            Self::Image(_)
            | Self::CallReply { result: Ok(crate::Reply::Read(IoReply::Data(_))), .. } => {
                Channel::Resync
            }
            Self::ToReplica(_, Request::PreVote { .. } | Request::Lease(_))
            | Self::FromReplica(_, Reply::PreVote { .. } | Reply::Report(_) | Reply::NeedsLease)
            | Self::ToController(
                _,
                FrontendMessage::Report { .. } | FrontendMessage::ClientStates(_),
            )
            | Self::ToFrontend(
                _,
                ControllerMessage::Status(_)
                | ControllerMessage::Numbered { .. }
                | ControllerMessage::Refused { .. }
                | ControllerMessage::Reconnect { .. }
                | ControllerMessage::CheckClients { .. },
            ) => Channel::Control,
            Self::ToReplica(..)
            | Self::FromReplica(..)
            | Self::ToController(..)
            | Self::ToFrontend(..) => Channel::Data,
            _ => Channel::Control,
        }
    }

    /// Returns the volume that pays for this message on a link. Messages of different flows may pass
    /// each other, and control messages are one flow.
    pub fn get_flow(&self) -> Option<VolumeId> {
        match self {
            _ if self.get_channel() == Channel::Control => None,
            Self::ToReplica(address, _) | Self::FromReplica(address, _) => Some(address.volume),
            Self::ToController(address, _) | Self::ToFrontend(address, _) => Some(address.volume),
            _ => None,
        }
    }

    /// Returns the config that the sender may have from another node, and that a pending replica or a
    /// tombstone may store. A sender below its feature level has dropped its later fields.
    pub(crate) fn get_relayed_config(&self) -> Option<&VolumeConfig> {
        match self {
            Self::Location(location) => Some(&location.config),
            Self::ToFrontend(_, ControllerMessage::Status(status)) => Some(&status.config),
            _ => None,
        }
    }

    /// Returns the approximate encoded size, for queue limits and simulated links.
    pub fn estimate_bytes(&self) -> usize {
        const HEADER_BYTES: usize = 64;
        const CONFIG_BYTES: usize = 512;
        let measure_runs = |runs: &[BlockRun]| -> usize {
            runs.iter().map(|run| 16 + run.get_payload_bytes()).sum()
        };
        let measure_entry = |entry: &Entry| 32 + entry.operation.get_payload_bytes();
        let body_bytes = match self {
            Self::ToReplica(_, ReplicaRequest::Append { entry, .. }) => measure_entry(entry),
            Self::ToReplica(_, ReplicaRequest::Repair { runs, .. }) => measure_runs(runs),
            Self::FromReplica(_, ReplicaReply::Versions { versions, .. }) => {
                versions.estimate_bytes()
            }
            Self::FromReplica(_, ReplicaReply::Promise(promise)) => {
                CONFIG_BYTES + promise.tail.iter().map(measure_entry).sum::<usize>()
            }
            Self::FromReplica(
                _,
                ReplicaReply::QueryResult {
                    result: QueryResult::Blocks(runs) | QueryResult::Changes { runs, .. },
                    ..
                },
            ) => measure_runs(runs),
            Self::Image(crate::ImageMessage::Chunk { chunk: Some(chunk), .. }) => {
                measure_runs(&chunk.runs)
            }
            Self::ToController(_, FrontendMessage::Write { write, .. }) => {
                write.get_payload_bytes()
            }
            Self::ToFrontend(
                _,
                ControllerMessage::Reply { result: Ok(IoReply::Data(segments)), .. },
            )
            | Self::CallReply { result: Ok(Reply::Read(IoReply::Data(segments))), .. } => segments
                .iter()
                .map(|segment| if let Segment::Data(bytes) = segment { bytes.len() } else { 8 })
                .sum(),
            Self::Broadcasts(batch) => batch.iter().map(|(it, _)| it.estimate_bytes()).sum(),
            Self::CheckNames { checks, .. } | Self::StartNameChecks(checks) => {
                size_of_val(&**checks)
            }
            Self::ShardUpdate(update) => {
                CONFIG_BYTES * (1 + update.replicas.len() + update.tombstones.len())
            }
            Self::CheckReplicas(replicas) | Self::ReplicasAbsent(replicas) => {
                size_of_val(&**replicas)
            }
            Self::CheckTombstones { checks, .. } | Self::TombstonesFound { checks, .. } => {
                size_of_val(&**checks)
            }
            Self::FrontendStatus(status) => 256 * status.vm_names.len(),
            Self::GatewayUpdate(update) => 128 * update.witnesses.len(),
            Self::Catalog(page) => 128 * page.catalog.hosts.len() + 64 * page.catalog.volumes.len(),
            Self::CallReply {
                result: Ok(Reply::Host(status) | Reply::HostPage { status, .. }),
                ..
            } => {
                CONFIG_BYTES * (status.volumes.len() + status.replicas.len())
                    + size_of_val(&*status.deleted_volumes)
            }
            Self::CallReply { result: Ok(Reply::CompressedHostPage { page, .. }), .. } => {
                page.len()
            }
            Self::ToReplica(_, ReplicaRequest::Configure(_))
            | Self::ToFrontend(_, ControllerMessage::Status(_))
            | Self::Location(_)
            | Self::ControllerStatus(_)
            | Self::FailOver(_)
            | Self::TakeOver(_) => CONFIG_BYTES,
            Self::ForwardedStamps(stamps) => stamps.iter().map(|it| size_of_val(&*it.1)).sum(),
            _ => 0,
        };
        HEADER_BYTES + body_bytes
    }

    /// Whether a frontend certificate may send this message. The others need a host certificate.
    pub fn is_allowed_from_frontend(&self) -> bool {
        matches!(
            self,
            Self::ToController(..)
                | Self::TakeOver(_)
                | Self::FailOver(_)
                | Self::GetCatalog { .. }
                | Self::GetCatalogPage(_)
                | Self::Locate(_)
                | Self::FindName { .. }
                | Self::FindStoredName { .. }
                | Self::StartSearch(_)
                | Self::FrontendStatus(_)
                | Self::CheckNames { .. }
                | Self::StartNameChecks(_)
        )
    }
}
