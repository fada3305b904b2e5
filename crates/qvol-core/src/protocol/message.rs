//! Messages between nodes. Any may be lost, duplicated, delayed or reordered.

use std::{ops::Range, sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};

use super::elapsed::ElapsedTimes;
use crate::{
    AttachmentId, BlockRun, BroadcastBatch, CallResult, CatalogCopy, Claim, ClientId, ClientState,
    ConfigVersion, ConnectionNumber, Departure, DiskHistory, DiskPosition, Entry, Epoch,
    GatewayUpdate, HostCall, HostInfo, Incarnation, IoError, IoReply, LogIndex, MachineId, Member,
    NodeId, Operation, Patch, Query, QueryResult, ReplicaId, Reply, RequestShare, SearchResult,
    SearchTarget, Segment, ShardUpdate, Slot, StoredName, VersionList, VolumeCall, VolumeConfig,
    VolumeId, VolumeLocation,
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
    /// A node other than `attachment.frontend` relays it there.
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
    Catalog(CatalogCopy),
    Locate(VolumeId),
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
        volume: VolumeId,
        token: u64,
        required_bytes: u64,
    },
    ReplicaAllocated {
        volume: VolumeId,
        token: u64,
        result: Result<Member, String>,
    },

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

    // These stay within a process. They come last, because the wire numbers the variants.
    #[serde(skip)]
    ShardUpdate(Box<ShardUpdate>),
    #[serde(skip)]
    GatewayUpdate(Box<GatewayUpdate>),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Heartbeat {
    /// The sender's open disks.
    pub disks: Vec<DiskHeartbeat>,
    /// Present until each of `disks` is checked, which shows that the receiver has had a heartbeat.
    pub introduction: Option<HostInfo>,
    pub host_digest: u64,
    pub free_bytes: u64,
    /// The sender shares a volume with the receiver, and takes it for down without its heartbeats.
    pub is_to_peer: bool,
    /// The sender is overloaded, and may leave out its next heartbeat.
    pub may_skip_next: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DiskHeartbeat {
    pub slot: Slot,
    /// Of the shard.
    pub incarnation: Incarnation,
    pub position: Option<DiskPosition>,
    /// The shard has checked the receiver's complete [`WitnessReport`]. Otherwise it asks for one.
    pub is_checked: bool,
}

/// The positions of the receiving host's disks, as the sending host saw them.
///
/// One that is addressed to a gateway has positions of the sender's own disks, for it to witness.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct WitnessReport {
    /// Of the [`DiskHeartbeat`] that this answers.
    pub incarnation: Option<Incarnation>,
    pub positions: Vec<DiskPosition>,
    /// The sender's disks that are not open, and may hold more positions. Without any, the report is
    /// complete.
    pub unopened_slots: Vec<Slot>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct NameAnswer {
    pub name: String,
    pub token: u64,
    /// Each volume of this name that the sender holds or controls.
    pub locations: Vec<Location>,
    /// Those of which it has a replica that votes.
    pub intact_volumes: Vec<VolumeId>,
    /// The other volumes of this name that the sender has heard of, if it has `locations`.
    pub rivals: Vec<VolumeLocation>,
    /// Each volume of `locations` that the sender knows to have lost the name, with its successor.
    pub successors: Vec<(VolumeId, VolumeLocation)>,
    /// Set if one of `locations` has had an outage. The sender searches for more rivals for this much
    /// longer, and is then to be asked again.
    pub search_duration: Option<Duration>,
    /// How many hosts the sender knows.
    pub host_count: usize,
}

/// The newest that one node knows of a volume.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Location {
    pub config: Arc<VolumeConfig>,
    /// `config` is known to be on a quorum, so a replica that it omits may delete its data.
    pub is_committed: bool,
    /// The controller of `config.version.epoch` has recently reported progress.
    pub has_controller: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ReplicaAddress {
    pub volume: VolumeId,
    pub replica: ReplicaId,
    /// The epoch of the request. A reply repeats it.
    pub epoch: Epoch,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ReplicaRequest {
    /// Asks whether a prepare would be welcome. `handover_from` names a controller that consents.
    PreVote {
        handover_from: Option<Epoch>,
    },
    Prepare,
    /// Answers a [`ReplicaReply::PromiseSent`] whose promise has not arrived.
    RepeatPromise {
        sent_count: u32,
    },
    Configure(Arc<VolumeConfig>),
    Append {
        entry: Entry,
        commit_index: LogIndex,
        /// The commit needs a full member, which then takes any discard.
        is_space_short: bool,
    },
    /// The controller's repeated state. Answered by [`ReplicaReply::Report`].
    Lease(Box<Lease>),
    /// Asks whether the epoch is still the promised one, on behalf of reads.
    Confirm {
        round: u64,
    },
    /// Reads after applying the tail through `commit_index`.
    Query {
        token: u64,
        commit_index: LogIndex,
        query: Query,
    },
    /// A resync target's [`Query::Changes`], which the source admits by `complete_copies`.
    Scan {
        token: u64,
        commit_index: LogIndex,
        query: Query,
        complete_copies: u8,
    },
    /// Another member's scrubber asks for the versions of a non-empty prefix of `blocks`.
    ListVersions {
        token: u64,
        blocks: Range<u64>,
    },
    Repair(Vec<BlockRun>),
    /// Starts a scrub, whose end is answered by [`ReplicaReply::Verified`] if it passes.
    Verify,
    /// No host admits the successor of this replica in doubt. If its deletion helps to make room for
    /// `required_bytes`, it is deleted if `is_verified`, and else answers [`ReplicaReply::CanReleaseSpace`].
    ReleaseSpace {
        config: Arc<VolumeConfig>,
        required_bytes: u64,
        /// A complete voter has just answered [`ReplicaReply::Verified`].
        is_verified: bool,
    },
    /// Reads a replica that is retained or in doubt, under any epoch: it holds only committed blocks,
    /// and gets no more. The reply counts toward no quorum.
    ReadRetained {
        token: u64,
        blocks: Range<u64>,
        /// These two tell a replica in doubt, which adopts no config, which of its tail is committed.
        config: Arc<VolumeConfig>,
        commit_index: LogIndex,
    },
    /// Asks for [`crate::Storage::accepts_discard`].
    CheckDiscard {
        token: u64,
        blocks: Range<u64>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Lease {
    /// On the controller's clock. It only orders the leases of one epoch.
    pub sent_at: Duration,
    /// The controller hears a quorum, and commits if anything is pending.
    pub has_progress: bool,
    /// The same, but it serves nothing yet, because it is still committing recovered entries.
    pub is_recovering: bool,
    /// The next lease comes up to two seconds later, unless [`ReplicaReply::NeedsLease`] asks for it.
    pub is_idle: bool,
    pub commit_index: LogIndex,
    pub resync: Option<ResyncOrder>,
    pub elapsed_times: ElapsedTimes,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ResyncOrder {
    pub sources: Vec<Member>,
    /// The sources form a quorum with the target. Otherwise each is complete, and one suffices.
    pub is_quorum: bool,
    /// Volumes with fewer complete copies go first.
    pub complete_copies: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ReplicaReply {
    PreVote {
        is_granted: bool,
        promised: Epoch,
        config: Arc<VolumeConfig>,
    },
    Promise(Box<Promise>),
    /// Answers a repeated prepare, in place of a promise with a large tail. It follows that promise on
    /// the same link, so one that is still missing was lost.
    PromiseSent {
        sent_count: u32,
    },
    /// The config `version` and the entries at `indexes` are durable.
    Ack {
        version: ConfigVersion,
        indexes: Vec<Range<LogIndex>>,
        disk_position: DiskPosition,
        credit: Credit,
    },
    Report(ReplicaReport),
    /// The replica has cut an idle lease to the usual length.
    NeedsLease,
    Confirmed {
        round: u64,
    },
    /// `is_complete` holds through the request's `commit_index`, from before the read started.
    QueryResult {
        token: u64,
        is_complete: bool,
        result: QueryResult,
    },
    ScanRefused {
        token: u64,
    },
    /// These blocks fail their checksum here, or are [unconfirmed](BlockRun::is_unconfirmed).
    Corrupt(Range<u64>),
    /// A scrub has just read the whole replica, and no block is corrupt.
    Verified,
    /// See [`ReplicaRequest::ReleaseSpace`].
    CanReleaseSpace,
    Versions {
        token: u64,
        versions: VersionList,
    },
    /// This replica or `peer` claims to be complete, and has older versions of `blocks` than the other.
    Outdated {
        blocks: Range<u64>,
        peer: Member,
    },
    /// The request's epoch is below `promised`.
    Refused {
        promised: Epoch,
        config: Arc<VolumeConfig>,
    },
    /// The replica has not adopted a config of the request's epoch.
    NeedsConfig,
    /// The host has no such replica, or one that is in doubt, or whose commits are not in the
    /// epoch's history. For the epoch, this is final.
    Lost,
    /// Answers [`ReplicaRequest::ReadRetained`]: the replica is gone, or has diverged.
    NoCopy,
    /// Answers [`ReplicaRequest::CheckDiscard`].
    DiscardChecked {
        token: u64,
        is_accepted: bool,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Promise {
    pub config: Arc<VolumeConfig>,
    pub commit_index: LogIndex,
    pub complete_index: LogIndex,
    /// See [`crate::Progress::applied`].
    pub applied_indexes: Vec<Range<LogIndex>>,
    pub tail: Vec<Entry>,
    pub disk_history: DiskHistory,
    /// What the promising host has seen of the other members' disks.
    pub witnessed: Vec<(NodeId, DiskPosition)>,
    /// The age of the last lease that reported progress, and that lease's times.
    pub elapsed_times: Option<(Duration, ElapsedTimes)>,
}

/// How much a replica takes, and where its entries spend their time. See `docs/flow-control.md`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Credit {
    /// The controller sends no new entry while those that are unacknowledged have this many bytes.
    pub bytes: u32,
    /// How long the acknowledged entries waited for their turn. In a report, how long the shard's
    /// next entry has.
    pub queue_time: Duration,
    /// How long the storage has recently taken to make an entry durable, for any replica.
    pub service_time: Duration,
    /// The same, with the delay that a saturated storage causes by its own requests.
    pub total_service_time: Duration,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ReplicaReport {
    pub commit_index: LogIndex,
    pub complete_index: LogIndex,
    /// Kept current only during a membership change, because it costs a sync.
    pub durable_complete_index: LogIndex,
    pub allocated_bytes: u64,
    pub is_full: bool,
    /// See [`crate::Storage::accepts_overwrites`].
    pub accepts_overwrites: bool,
    /// The disk is not keeping up, or has just refused an entry.
    pub is_stalled: bool,
    /// The highest index that waits for its turn at the disk, or 0.
    pub queued_index: LogIndex,
    pub credit: Credit,
    /// The replica knows of a corrupt block, and no repair or overwrite of it is known to be durable.
    pub has_corrupt_blocks: bool,
    /// Above the config's count if the replica has learned that it went on from a rollback.
    pub rollback_count: u32,
    /// Changes whenever a resync advances.
    pub resync_chunk_count: u32,
}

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
            Self::ToReplica(_, Request::PreVote { .. } | Request::Lease(_))
            | Self::FromReplica(_, Reply::PreVote { .. } | Reply::Report(_) | Reply::NeedsLease)
            | Self::ToController(
                _,
                FrontendMessage::Report(_) | FrontendMessage::AbsentClients(_),
            )
            | Self::ToFrontend(
                _,
                ControllerMessage::Status(_)
                | ControllerMessage::Numbered { .. }
                | ControllerMessage::CheckClients(_),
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
            Self::ToReplica(_, ReplicaRequest::Repair(runs)) => measure_runs(runs),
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
            Self::ToController(_, FrontendMessage::Write { write, .. }) => {
                write.get_payload_bytes()
            }
            Self::ToFrontend(
                _,
                ControllerMessage::Reply { result: Ok(IoReply::Data(segments)), .. },
            ) => segments
                .iter()
                .map(|segment| if let Segment::Data(bytes) = segment { bytes.len() } else { 8 })
                .sum(),
            Self::Broadcasts(batch) => batch
                .iter()
                .map(|(it, _)| 20 + 9 * it.targets.len() + 128 * usize::from(it.host.is_some()))
                .sum(),
            Self::ShardUpdate(update) => {
                CONFIG_BYTES * (1 + update.replicas.len() + update.tombstones.len())
            }
            Self::GatewayUpdate(update) => 128 * update.witnesses.len(),
            Self::Catalog(catalog) => 128 * catalog.hosts.len() + 64 * catalog.volumes.len(),
            Self::CallReply { result: Ok(Reply::Host(status)), .. } => {
                CONFIG_BYTES * (status.volumes.len() + status.replicas.len())
            }
            Self::ToReplica(_, ReplicaRequest::Configure(_))
            | Self::ToFrontend(_, ControllerMessage::Status(_))
            | Self::Location(_)
            | Self::TakeOver(_) => CONFIG_BYTES,
            _ => 0,
        };
        HEADER_BYTES + body_bytes
    }

    /// Whether a standalone frontend may send this message. The others need a node's certificate.
    pub fn is_allowed_from_frontend(&self) -> bool {
        matches!(
            self,
            Self::ToController(..)
                | Self::TakeOver(_)
                | Self::GetCatalog { .. }
                | Self::Locate(_)
                | Self::FindName { .. }
                | Self::FindStoredName { .. }
                | Self::StartSearch(_)
        )
    }
}

impl ReplicaReport {
    /// Whether entry `index`, unless it is lost or acknowledged, is on a disk that makes progress,
    /// or waits for its turn there.
    pub(crate) fn has_queued(&self, index: LogIndex) -> bool {
        !self.is_stalled && self.queued_index >= index
    }
}

impl ReplicaRequest {
    /// Whether the request comes from a resync target or a scrubber, and not from the epoch's own node.
    pub fn is_scan(&self) -> bool {
        matches!(self, Self::Scan { .. } | Self::ListVersions { .. })
    }
}

impl ReplicaReply {
    /// Whether the reply goes to a resync target or a scrubber, and not to the epoch's gateway.
    pub fn is_scan(&self) -> bool {
        matches!(
            self,
            Self::ScanRefused { .. }
                | Self::Versions { .. }
                | Self::QueryResult { result: QueryResult::Changes { .. }, .. }
        )
    }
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
