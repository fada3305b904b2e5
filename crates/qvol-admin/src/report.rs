//! The JSON bodies of the admin API. `--json` prints the same shapes.

use qvol_core::{MarkerState, MemberState, VolumeState};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Every node takes this many names in one [`CreateRequest`]. That of a large cluster takes more.
pub const MAX_CREATE_BATCH: usize = 1024;

/// The cluster as one node sees it, from the answers of all hosts.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct StatusReport {
    /// The node that asked the hosts.
    pub node: String,
    pub store: StoreReport,
    pub hosts: Vec<HostReport>,
    pub volumes: VolumeCounts,
    /// Running ones first.
    pub resyncs: Vec<ResyncReport>,
    /// Empty once all data of earlier releases is converted.
    pub imports: Vec<crate::ImportReport>,
    /// The most severe first.
    pub problems: Vec<Problem>,
    /// `problems`, with those of one kind and one `shared_cause` merged. The most severe first.
    #[serde(default)]
    pub problem_groups: Vec<crate::ProblemGroup>,
}

/// The coordination store as the answering node last saw it.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct StoreReport {
    pub kind: String,
    pub is_available: bool,
    /// Null until the node's first request to the store has ended.
    pub state_age_seconds: Option<u64>,
    pub error: Option<String>,
    /// The store was empty or restored, and its repair from the replicas has not finished.
    pub is_repairing: bool,
    /// The host that finishes the intents.
    pub reconciler: Option<String>,
}

/// A create, resize, delete or drain that is recorded in the store and not finished.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct IntentReport {
    /// `create`, `resize`, `delete`, `drain` or `cancel_drain`.
    #[schema(value_type = String)]
    pub kind: qvol_catalog::IntentKind,
    /// The volume's or the host's name.
    pub name: String,
    pub age_seconds: u64,
    /// Why the last attempt failed, if it is a drain or the answering node made that attempt.
    pub last_error: Option<String>,
    /// For a drain, the volumes of which the host's last report in the store lists a diverged replica.
    #[serde(default)]
    pub diverged_volumes: Vec<String>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct VolumeCounts {
    pub total: usize,
    pub healthy: usize,
    pub rebuilding: usize,
    pub degraded: usize,
    pub unavailable: usize,
    pub unknown: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum HostState {
    Up,
    Draining,
    Full,
    /// It did not answer this node in time. `liveness` says whether it is down.
    Unreachable,
}

/// Whether a host's node runs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Liveness {
    /// It has answered, or a host that has answered still hears it.
    Alive,
    /// None of the hosts that share a volume with it has heard it for 10 s.
    Down,
    #[default]
    Unknown,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct HostReport {
    pub name: String,
    /// Empty if the host has no rack label.
    pub rack: String,
    pub state: HostState,
    #[serde(default)]
    pub liveness: Liveness,
    pub is_draining: bool,
    /// The version of its binary. Empty for a release before 0.3.0.
    #[serde(default)]
    pub release: String,
    /// One of its replicas is slow.
    #[serde(default)]
    pub is_slow: bool,
    pub peer_address: String,
    pub admin_address: String,
    pub nbd_socket: Option<String>,
    pub nbd_address: Option<String>,
    /// The members on this host, whether or not it answered, plus its retained and diverged replicas.
    pub replica_count: usize,
    /// Former members that may hold the only intact copy of a block.
    #[serde(default)]
    pub retained_replica_count: usize,
    /// Former members with writes that their volume lacks. 0 if the host did not answer.
    #[serde(default)]
    pub diverged_replica_count: usize,
    /// The members that belong to a `leftover_volume` without a majority, which no drain can move.
    #[serde(default)]
    pub leftover_replica_count: usize,
    pub controller_count: usize,
    /// This and the following fields are null if the host did not answer.
    pub uptime_seconds: Option<u64>,
    pub capacity_bytes: Option<u64>,
    pub free_bytes: Option<u64>,
    pub resync_limits: Option<ResyncLimitsReport>,
    pub disk: Option<DiskReport>,
    /// By slot. Empty if the host did not answer.
    #[serde(default)]
    pub disks: Vec<crate::DiskFillReport>,
}

impl HostReport {
    /// Whether the counts include the replicas that only the host itself knows of.
    pub fn has_listed_replicas(&self) -> bool {
        self.disk.is_some_and(|disk| disk.is_available)
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct DiskReport {
    /// False while the disk is not open or hangs. The host then cannot list its replicas.
    pub is_available: bool,
    /// Identifies this start of the node on this disk.
    pub boot_number: u64,
    /// `separate_file_system`, `same_file_system` as the data directory, or `unwritable`.
    #[schema(value_type = String)]
    pub marker: MarkerState,
    /// Whether `qvol pin` keeps its files from being deleted or moved.
    pub is_pinned: bool,
    /// The replicas that do not vote because the data directory was copied without a clean stop.
    pub copied_replica_count: usize,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ExactCopyRequest {
    /// From the host's `disk`. The request is refused if the node has restarted since.
    pub boot_number: u64,
    /// Required on a host with several disks. `boot_number` is then that of the disk in `/v1/disks`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub slot: Option<u8>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct NbdListeners {
    /// The path of the Unix socket.
    pub socket: Option<String>,
    /// `HOST:PORT`.
    pub address: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ResyncLimitsReport {
    pub concurrency: u32,
    pub max_bytes_per_second: u64,
    pub min_bytes_per_second: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct VolumeReport {
    pub name: String,
    pub id: String,
    /// Null if only certificates without a tenant see the volume.
    #[serde(default)]
    pub tenant: Option<String>,
    /// For a recovered volume, its name before the first recovery. Its disk serial derives from that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub original_name: Option<String>,
    /// This, `epoch` and `generation` are 0 if no node that holds the volume answered.
    pub size_bytes: u64,
    /// The space of its largest replica. Null if none answered.
    #[serde(default)]
    pub used_bytes: Option<u64>,
    /// `healthy`, `rebuilding`, `degraded`, `unavailable` or `unknown`.
    #[schema(value_type = String)]
    pub state: VolumeState,
    /// A lower bound on the time in `state`: it restarts when the controller changes.
    pub state_age_seconds: Option<u64>,
    pub epoch: u64,
    pub generation: u64,
    pub controller: Option<String>,
    /// A node's name, or the id of a `qvol attach` frontend.
    pub writer: Option<String>,
    /// The frontends that have the volume open.
    pub frontends: Vec<String>,
    /// The clients that hold the writer role, connected or not.
    pub writing_clients: Vec<String>,
    /// Former writers and destinations that have not ended. Oldest first.
    pub fenced_clients: Vec<String>,
    pub connected_clients: Vec<String>,
    /// All of those clients, with their hosts and VM names.
    #[serde(default)]
    pub clients: Vec<ClientReport>,
    /// The ID that guests must have. Null until a guest writes or migrates, or a handover.
    pub guest_id: Option<String>,
    /// The destination of a declared migration.
    pub successor: Option<SuccessorReport>,
    /// The fenced clients with the writer's name. Each keeps it from migrating.
    pub migration_blockers: Vec<String>,
    /// A TCP client at this address has recently written through several connections without a `+TAG`.
    pub untagged_writer: Option<String>,
    pub replicas: Vec<ReplicaReport>,
    /// The hosts of former members that may hold the only intact copy of a block.
    #[serde(default)]
    pub retained_nodes: Vec<String>,
    /// A membership change is in progress.
    pub is_moving: bool,
    /// Reads that failed because every copy was corrupt.
    pub failed_read_count: u64,
    /// Null if no node that holds the volume answered.
    pub limits: Option<crate::LimitsReport>,
    /// Null if the controller did not answer, or has had no request recently.
    pub usage: Option<crate::UsageReport>,
    /// Null unless the volume is a clone.
    #[serde(default)]
    pub image: Option<crate::ImageSubject>,
    /// Oldest first.
    #[serde(default)]
    pub snapshots: Vec<crate::SnapshotReport>,
    /// Recent takeovers and membership changes, oldest first. Empty in lists.
    pub events: Vec<EventReport>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ClientRole {
    Writer,
    Successor,
    Reader,
    Fenced,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ClientReport {
    /// What `unfence` takes.
    pub id: String,
    pub role: ClientRole,
    pub is_connected: bool,
    /// The node that last served it, or `HOSTNAME:SOCKET` of a `qvol attach`. Null for an unrecorded reader.
    pub host: Option<String>,
    /// QEMU's `-name`, while the client is connected to a Unix socket.
    pub vm_name: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct SuccessorReport {
    /// The `ID+N` at the end of its export name.
    pub name: String,
    /// This and `frontend` are null until it connects.
    pub client: Option<String>,
    pub frontend: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ReplicaRole {
    Voter,
    Learner,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ReplicaState {
    Complete,
    Stale,
    Unreachable,
}

impl From<MemberState> for ReplicaState {
    fn from(state: MemberState) -> Self {
        match state {
            MemberState::Complete => Self::Complete,
            MemberState::Stale | MemberState::Full | MemberState::Lost => Self::Stale,
            MemberState::Unreachable => Self::Unreachable,
        }
    }
}

/// Why a stale replica does not simply resync.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ReplicaFault {
    /// Its disk is full.
    Full,
    /// Its disk was wiped, rolled back or damaged. It does not vote.
    Lost,
    /// It holds commits that the volume's history lacks.
    Diverged,
    /// Its data directory is on another host, where it does not vote.
    Misplaced,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ReplicaReport {
    pub node: String,
    /// The disk on that host. Null if no node that holds the volume answered.
    #[serde(default)]
    pub slot: Option<u8>,
    pub role: ReplicaRole,
    pub state: ReplicaState,
    pub fault: Option<ReplicaFault>,
    /// That of its host.
    #[serde(default)]
    pub liveness: Liveness,
    /// Its host is alive, and answers only now and then or much later than the others.
    #[serde(default)]
    pub is_slow: bool,
    /// It is lost only because its data directory may be an old copy, which `declare-exact` can deny.
    #[serde(default)]
    pub is_copied: bool,
    /// It is unreachable although its host answers: its disk is not open or hangs, or its marker cannot be saved.
    #[serde(default)]
    pub is_disk_unavailable: bool,
    /// It knows of a corrupt or unconfirmed block that is not durably repaired.
    #[serde(default)]
    pub has_corrupt_blocks: bool,
    /// The volume is a clone, and this disk has no whole copy of its image yet.
    #[serde(default)]
    pub lacks_image: bool,
    /// How long the controller has had no answer from it, while it is unreachable.
    #[serde(default)]
    pub silence_seconds: Option<u64>,
    pub allocated_bytes: Option<u64>,
    pub resync: Option<ResyncProgress>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct ResyncProgress {
    /// False while the resync waits for admission.
    pub is_running: bool,
    /// The scan has reached this offset of the volume.
    pub scanned_bytes: u64,
    pub copied_bytes: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ResyncReport {
    pub volume: String,
    /// The target.
    pub node: String,
    pub size_bytes: u64,
    pub progress: ResyncProgress,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct EventReport {
    /// Seconds since 1970 on the controller's clock.
    pub unix_time: u64,
    pub epoch: u64,
    pub generation: u64,
    pub description: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Severity {
    /// Guests are, or may be, affected now.
    Critical,
    /// Redundancy or administration is reduced.
    Warning,
    /// Needs no operator.
    Info,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ProblemKind {
    VolumeUnavailable,
    VolumeUnknown,
    VolumeFull,
    DataCorrupt,
    RequestStalled,
    GuestNodeDown,
    ReplicaDiverged,
    StateLost,
    InvariantViolated,
    NameConflict,
    DuplicateNode,
    IncompatibleVersion,
    NodeIsolated,
    HostUnreachable,
    PathFailing,
    HostSlow,
    HostFull,
    DiskSpaceLow,
    DiskUnavailable,
    DiskCopied,
    MarkerUnwritable,
    ListenerClosed,
    ReplacementSuspended,
    StoreUnavailable,
    CertificateExpiring,
    ClockWrong,
    NoLiveSeed,
    WriterDisplaced,
    TooManyFences,
    MigrationBlocked,
    UntaggedWriter,
    ReplicaRetained,
    DrainBlocked,
    ImportBlocked,
    /// `qvol volume import` was interrupted.
    ImportUnfinished,
    LeftoverVolume,
    VolumeDegraded,
    MajorityInOneRack,
    VolumeRebuilding,
    MigrationDeclared,
    HostDraining,
    DiskDraining,
    EmptyHostUnreachable,
}

/// Something that needs attention.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Problem {
    pub severity: Severity,
    pub kind: ProblemKind,
    /// Such as `volume vm-1`, `host node3`, `rack r2` or `store`.
    pub subject: String,
    /// A lower bound on how long it has lasted, if one is known.
    pub age_seconds: Option<u64>,
    pub cause: String,
    /// What it may have in common with other problems of its kind. Null if that is `cause`.
    #[serde(default)]
    pub shared_cause: Option<String>,
    pub action: String,
}

/// One interval of the answering node's guest I/O.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct LatencySample {
    /// The end of the interval, in seconds since 1970.
    pub unix_time: u64,
    pub read: OperationSample,
    pub write: OperationSample,
}

/// The percentiles are estimated from histogram buckets, and null without requests.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct OperationSample {
    pub requests_per_second: f64,
    pub p50_seconds: Option<f64>,
    pub p99_seconds: Option<f64>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CreateRequest {
    /// At most the header `qvol-max-create-batch` of `GET /v1/node`, which is at least 1,024.
    pub names: Vec<String>,
    /// Each name is a prefix, which may repeat, and the outcome has the whole name. Needs no store.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub generate_names: bool,
    pub size_bytes: u64,
    /// Accepts a size above both 256 GiB and ten times the largest disk.
    #[serde(default)]
    pub allow_oversize: bool,
    /// Up to three hosts that each get a replica. The others are placed by rack and free space.
    #[serde(default)]
    pub nodes: Vec<String>,
    /// The tenant that owns the volumes. A tenant's certificate implies its own.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tenant: Option<String>,
    /// For `qvol volume import`, with a chosen name: the id of the snapshot that marks the volume as
    /// unfinished.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub import_marker: Option<qvol_core::SnapshotId>,
}

/// The outcome for one name of a [`CreateRequest`].
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct CreateOutcome {
    /// The prefix, if no name was generated because of `error`.
    pub name: String,
    /// Null if the volume was created and is writable.
    pub error: Option<crate::ApiError>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ResizeRequest {
    pub size_bytes: u64,
    /// Accepts a size above both 256 GiB and ten times the largest disk.
    #[serde(default)]
    pub allow_oversize: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct MoveRequest {
    pub from: String,
    /// If null, the controller picks the host.
    pub to: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct HandoverRequest {}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ReconnectRequest {
    /// The `ID[+N]` at the end of the guest's export name.
    pub guest: String,
}

/// The hosts that a call to several hosts did and did not take effect on.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct BroadcastReport {
    pub succeeded: Vec<String>,
    pub failed: Vec<HostFailure>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct HostFailure {
    pub node: String,
    pub error: String,
}

/// Selects the named hosts and the hosts of `rack`.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct HostSelection {
    #[serde(default)]
    pub nodes: Vec<String>,
    pub rack: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct StopVerdict {
    pub is_ok: bool,
    pub nodes: Vec<String>,
    /// Volumes that would be left without a majority of complete replicas, or a retained replica.
    pub blockers: Vec<StopBlocker>,
    /// Volumes that clients have open through these hosts. Their I/O pauses until the node returns.
    pub attached_volumes: Vec<String>,
    /// Volumes with a diverged replica on these hosts. Erasing those disks loses acknowledged writes.
    #[serde(default)]
    pub diverged_volumes: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct StopBlocker {
    pub volume: String,
    pub cause: String,
}

/// A null field keeps each host's current value.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct ResyncLimitsRequest {
    /// All hosts, if it selects none.
    pub hosts: HostSelection,
    /// Returns to the limits in each host's config. Excludes the fields below.
    pub reset: bool,
    pub concurrency: Option<u32>,
    pub max_bytes_per_second: Option<u64>,
    pub min_bytes_per_second: Option<u64>,
}
