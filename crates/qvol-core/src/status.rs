//! What a node reports about itself, from completed I/O and without the store.

pub(crate) mod pages;

use std::{collections::BTreeMap, net::IpAddr, sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{
    ClientId, DiskSpace, HostInfo, Incident, LogIndex, MarkerState, Member, NodeId, ReplicaId,
    ResyncLimits, Slot, VolumeConfig, VolumeId,
};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct HostStatus {
    pub host: HostInfo,
    pub uptime: Duration,
    /// The other fields leave out a disk that is opening, and are outdated for one that hangs.
    pub shards: BTreeMap<Slot, ShardState>,
    /// Has the same keys as `shards`.
    pub disks: BTreeMap<Slot, crate::DiskStatus>,
    /// The sum over the disks.
    pub space: DiskSpace,
    /// Identifies this start on the first disk.
    pub boot_number: u64,
    /// The worst of the disks.
    pub marker: MarkerState,
    /// Nobody can delete or move the files of any open disk.
    pub is_pinned: bool,
    /// The volumes whose controller runs here.
    pub volumes: Vec<VolumeStatus>,
    pub replicas: Vec<ReplicaStatus>,
    pub attachments: Vec<AttachmentStatus>,
    /// The deleted volumes that have a tombstone here. Old ones are forgotten.
    pub deleted_volumes: Vec<VolumeId>,
    pub tombstone_counts: TombstoneCounts,
    pub resync_limits: ResyncLimits,
    /// So many peers are down, or were within `replace_delay`, that absence starts no replacement.
    pub is_replacement_suspended: bool,
    pub incidents: Vec<Incident>,
    /// The names under which this node hears from two live processes.
    pub duplicate_peers: Vec<String>,
    pub incompatible_peers: Vec<IncompatiblePeer>,
    pub path_faults: Vec<crate::paths::PathFault>,
    pub closed_listeners: Vec<ClosedListener>,
    pub counters: Counters,
    /// The host's wall clock, in seconds since 1970.
    pub unix_time: u64,
    pub certificate_expiries: Vec<CertificateExpiry>,
    /// QEMU's `-name` of each client on this node's Unix socket that has one.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub vm_names: Vec<(crate::ProcessId, String)>,
    /// The standalone frontends whose rendezvous host this is, or was.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub frontends: Vec<ReportedFrontend>,
    /// The nodes between which this host relays. `None` from a build that does not say.
    #[serde(default)]
    pub relayed_nodes: Option<Vec<NodeId>>,
}

/// What a standalone frontend says about itself. Nothing verifies it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FrontendStatus {
    /// `HOSTNAME:SOCKET`.
    pub instance: String,
    pub release: String,
    pub feature_level: u32,
    pub vm_names: Vec<(crate::ProcessId, String)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ReportedFrontend {
    pub id: NodeId,
    /// The age of `status`.
    pub silence: Duration,
    pub status: Arc<FrontendStatus>,
}

impl HostStatus {
    /// Returns the replicas that can answer a request. Those of a hung disk are only remembered.
    pub fn list_running_replicas(&self) -> impl Iterator<Item = &ReplicaStatus> {
        self.replicas.iter().filter(|status| status.is_running(&self.shards))
    }

    pub fn list_running_slots(&self) -> impl Iterator<Item = Slot> {
        self.shards.iter().filter(|(_, it)| **it == ShardState::Running).map(|(slot, _)| *slot)
    }

    /// Returns the free bytes of the disks that admit a new replica.
    pub fn get_usable_bytes(&self) -> u64 {
        let disks = self.list_running_slots().filter_map(|slot| self.disks.get(&slot));
        let usable =
            disks.filter(|it| it.info.mode == crate::DiskMode::Active && !it.space.is_full);
        usable.map(|disk| disk.space.free_bytes).sum()
    }

    /// Whether `replicas` is current, and a replica that it lacks is not on the host.
    pub fn has_all_disks(&self) -> bool {
        self.shards.values().all(|state| *state == ShardState::Running)
    }
}

/// A running peer that shares no wire version with the node that reports it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct IncompatiblePeer {
    /// The name in its certificate.
    pub name: String,
    /// Its certificate is a host's. `qvol attach` can use one too.
    pub is_host: bool,
    /// The newest that it speaks.
    pub wire_version: u8,
}

/// Of deletions and of moves.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, derive_more::Add,
)]
pub struct TombstoneCounts {
    /// These wait for another replica's host, or for the store.
    pub unsettled: u64,
    pub settled: u64,
    /// The disks that keep no more settled tombstones. No other has forgotten one.
    pub disks_at_limit: u64,
}

/// A certificate of a host, or of one of its connected clients.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CertificateExpiry {
    /// The role in the certificate, or `etcd-client`.
    pub role: String,
    pub name: String,
    /// In seconds since 1970.
    pub unix_time: u64,
}

/// An optional listener that the node cannot open, and keeps trying to.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ClosedListener {
    /// Its key in the config.
    pub setting: String,
    pub error: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ShardState {
    /// The disk is not open yet.
    Opening,
    Running,
    /// The shard's thread has been silent for `failure_timeout`, its disk has long finished no sync or
    /// has failed a probe, or it answers nothing because its marker is unwritable.
    Hung,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum VolumeState {
    /// Every voter is complete and follows the writes.
    Healthy,
    /// Writable, and a replica is being resynced or replaced.
    Rebuilding,
    /// Writable, with a replica unreachable, full or lost.
    Degraded,
    /// Requests block.
    Unavailable,
    /// No node that could tell has answered. Never reported by a controller.
    Unknown,
}

/// A volume as its controller sees it. Of two reports, the higher `config.version` is the newer.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct VolumeStatus {
    /// The committed config. The controller's node is `config.version.epoch.node`.
    pub config: Arc<VolumeConfig>,
    pub state: VolumeState,
    /// How long this controller has seen the volume in `state`.
    pub state_age: Duration,
    pub commit_index: LogIndex,
    pub members: Vec<MemberStatus>,
    /// The frontends that have the volume open.
    pub frontends: Vec<NodeId>,
    pub connected_clients: Vec<ClientId>,
    /// A plain TCP connection from here was recently closed at a write, because another connection
    /// had written. Connections that write together need a `+TAG`.
    pub untagged_writer: Option<IpAddr>,
    /// Reads that failed, under this controller, because every copy was corrupt.
    pub failed_read_count: u64,
    /// Under this controller. `None` without requests, or a while after the last client has left.
    pub usage: Option<Box<crate::VolumeUsage>>,
    /// What a complete member has last measured for `config.snapshots`. A new snapshot may be missing.
    #[serde(default)]
    pub snapshot_usage: Vec<crate::SnapshotUsage>,
}

impl VolumeStatus {
    /// Whether the metrics of `host`, which has reported this status, count the volume. Each member
    /// reports a controller in a standalone frontend, and the first that is reachable counts it.
    pub fn is_counted_by(&self, host: NodeId) -> bool {
        let is_absent =
            |it: &MemberStatus| matches!(it.state, MemberState::Unreachable | MemberState::Lost);
        !self.config.version.epoch.node.is_frontend()
            || self
                .members
                .iter()
                .find(|it| !is_absent(it))
                .is_some_and(|it| it.member.node == host)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MemberState {
    Complete,
    /// Reachable, and misses writes.
    Stale,
    /// Reachable, and skipped because its disk is full.
    Full,
    Unreachable,
    /// Its host reports it wiped, rolled back or damaged. It does not vote.
    Lost,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct MemberStatus {
    pub member: Member,
    pub is_voter: bool,
    pub state: MemberState,
    /// Its host is alive, and answers only now and then or much later than the others.
    pub is_slow: bool,
    /// How long this controller and its predecessors have had no answer from it.
    #[serde(default, skip_serializing_if = "Duration::is_zero")]
    pub silence: Duration,
    pub complete_index: LogIndex,
    /// It knows of a corrupt or unconfirmed block that is not durably repaired.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_corrupt_blocks: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ReplicaCondition {
    Intact,
    /// May have lost acknowledged state, for this reason. Its data is kept until it is replaced.
    Lost(String),
    /// Holds commits that the volume's history lacks. Its data is kept until the volume is deleted.
    Diverged,
    /// Its data directory was copied without a clean stop, so it may be an old backup. It is treated
    /// as lost, unless the operator declares the copy exact.
    Copied,
}

impl ReplicaCondition {
    /// Whether the replica may be from a backup, and not one that has merely missed a deletion.
    pub fn may_be_restored(&self) -> bool {
        matches!(self, Self::Lost(_) | Self::Copied)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub replica: ReplicaId,
    pub volume: VolumeId,
    /// The newest config adopted, which may not be committed. `None` while the replica is pending.
    pub config: Option<Arc<VolumeConfig>>,
    pub condition: ReplicaCondition,
    /// It may answer a controller as lost whatever its `condition`: its writes keep failing, or a newer
    /// config lacks its commits.
    #[serde(default)]
    pub is_rejecting_requests: bool,
    pub commit_index: LogIndex,
    pub complete_index: LogIndex,
    pub version: crate::ReplicaVersion,
    pub allocated_bytes: u64,
    /// How long the replica has had no controller that makes progress.
    pub controller_absence: Option<Duration>,
    pub resync: Option<ResyncStatus>,
    pub import: Option<ImportStatus>,
}

impl ReplicaStatus {
    /// `shards` are those of its host. A replica that is no member may be on any of them.
    pub(crate) fn is_running(&self, shards: &BTreeMap<Slot, ShardState>) -> bool {
        let mut members = self.config.iter().flat_map(|config| config.get_members());
        let own_slot = members.find(|member| member.replica == self.replica).map(|it| it.slot);
        !shards.iter().any(|(slot, state)| {
            *state == ShardState::Hung && own_slot.is_none_or(|own_slot| own_slot == *slot)
        })
    }

    fn get_voting_config(&self) -> Option<&Arc<VolumeConfig>> {
        self.config.as_ref().filter(|_| self.condition == ReplicaCondition::Intact)
    }

    /// Returns the config that a takeover among `copies` of one volume would use. A replica in doubt
    /// may hold a newer one, which no candidate learns.
    pub fn find_takeover_config<'a>(
        copies: impl Iterator<Item = &'a Self>,
    ) -> Option<&'a Arc<VolumeConfig>> {
        copies.filter_map(Self::get_voting_config).max_by_key(|config| config.version)
    }

    /// Returns the config of `copies` of one volume if they have a majority, and no deletion. Once a
    /// deletion is committed, only a restore can cause that.
    pub fn find_live_config<'a>(
        copies: impl Iterator<Item = &'a Self> + Clone,
    ) -> Option<&'a Arc<VolumeConfig>> {
        Self::find_takeover_config(copies.clone())
            .filter(|config| !config.is_deleted && Self::has_majority(copies))
    }

    /// Whether `copies` of one volume can elect a controller.
    pub fn has_majority<'a>(copies: impl Iterator<Item = &'a Self> + Clone) -> bool {
        let voting = copies.clone().filter(|copy| copy.get_voting_config().is_some());
        Self::find_takeover_config(copies).is_some_and(|config| {
            config.has_quorum(|member| voting.clone().any(|copy| copy.replica == member.replica))
        })
    }
}

/// What is left of converting a replica that an earlier release wrote.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ImportStatus {
    pub state: ImportState,
    /// An estimate of the data that is still in the earlier release's files.
    pub remaining_bytes: u64,
    /// The offset in the volume of the block that causes [`ImportState::Blocked`].
    pub blocked_offset: Option<u64>,
    /// Its disk is short of space, and has none for the next chunk.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_waiting_for_space: bool,
    /// No unconfirmed block precedes this offset of the volume.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unconfirmed_offset: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ImportState {
    /// For the volume's earlier replicas, or for the disk's other imports.
    Waiting,
    Copying,
    Comparing,
    /// A block is unreadable, or differs from another replica's.
    Blocked,
    /// All is copied, and some blocks are still [unconfirmed](crate::BlockRun::is_unconfirmed).
    Confirming,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ResyncStatus {
    /// False while the resync waits for admission.
    pub is_running: bool,
    /// The scan has reached this offset of the volume.
    pub scanned_bytes: u64,
    pub copied_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AttachmentStatus {
    pub volume: VolumeId,
    pub name: String,
    pub connection_count: u32,
    pub is_writer: bool,
    pub is_displaced: bool,
    /// The age of the oldest unanswered request.
    pub oldest_request_age: Option<Duration>,
}

/// Totals since the node started.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, derive_more::Add)]
pub struct Counters {
    /// Takeovers that this node completed.
    pub takeovers: u64,
    /// Entries that a replica here rejected because their epoch was superseded.
    pub stale_entries_rejected: u64,
    /// Writes that a controller here rejected for their epoch, session or request number.
    pub stale_requests_rejected: u64,
    pub entries_committed: u64,
    pub entries_stored: u64,
    pub members_skipped: u64,
    pub reads_hedged: u64,
    pub writes_hedged: u64,
    pub resyncs_completed: u64,
    pub resync_bytes_sent: u64,
    pub resync_bytes_received: u64,
    pub scrubbed_bytes: u64,
    pub corrupt_blocks_found: u64,
    pub blocks_repaired: u64,
    pub replicas_lost: u64,
    pub replacements_started: u64,
    pub invariant_violations: u64,
}
