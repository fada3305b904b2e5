//! A volume's membership and epoch history, as its replicas hold them.

use std::{
    cmp::Ordering,
    hash::{Hash, Hasher},
    sync::Arc,
};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

use crate::{
    BLOCK_SIZE, ConfigVersion, Epoch, EpochArchive, EpochHistory, Image, LogIndex, NodeId,
    ReplicaId, Slot, SnapshotState, VolumeId, VolumeLimits, WriterState,
};

/// The number of voters that a volume has, and returns to after `qvol volume recover`.
pub const REPLICA_COUNT: usize = 3;
/// Leaves room below the 16 TiB that ext4 allows a file.
pub const MAX_VOLUME_BYTES: u64 = 8 << 40;
pub const MAX_NAME_LENGTH: usize = 63;

/// Checks that `name` is usable for a volume or host in URIs, paths, keys and certificates.
pub fn validate_name(name: &str) -> Result<(), String> {
    let is_valid = name.len() <= MAX_NAME_LENGTH
        && name.starts_with(|first: char| first.is_ascii_alphanumeric())
        && name.chars().all(|next| next.is_ascii_alphanumeric() || "-_.".contains(next));
    is_valid.then_some(()).ok_or_else(|| {
        format!(
            "invalid name {name:.80?}: use 1 to {MAX_NAME_LENGTH} ASCII letters, digits, '-', '_' \
             or '.', starting with a letter or digit"
        )
    })
}

/// Checks that `size_bytes` is a whole number of sectors within [`MAX_VOLUME_BYTES`].
pub fn validate_size(size_bytes: u64) -> Result<(), String> {
    let is_valid = (1..=MAX_VOLUME_BYTES).contains(&size_bytes) && size_bytes.is_multiple_of(512);
    is_valid.then_some(()).ok_or_else(|| {
        format!(
            "invalid size of {size_bytes} bytes: use a multiple of 512 bytes, from 512 B to 8 TiB"
        )
    })
}

/// Comparisons ignore `host_generation`, which `replica` determines and a reply's address lacks.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Member {
    pub replica: ReplicaId,
    pub node: NodeId,
    #[serde(default)]
    pub slot: Slot,
    /// The [`crate::HostInfo::generation`] that created the replica. Only its removal ends the replica.
    #[serde(default)]
    pub host_generation: u32,
}

impl Member {
    /// Returns a member in the first slot of `node`.
    pub fn new(replica: ReplicaId, node: NodeId) -> Self {
        Self { replica, node, slot: Slot::default(), host_generation: 0 }
    }

    fn get_address(&self) -> (ReplicaId, NodeId, Slot) {
        (self.replica, self.node, self.slot)
    }
}

impl PartialEq for Member {
    fn eq(&self, other: &Self) -> bool {
        self.get_address() == other.get_address()
    }
}

impl Eq for Member {}

impl PartialOrd for Member {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Ord for Member {
    fn cmp(&self, other: &Self) -> Ordering {
        self.get_address().cmp(&other.get_address())
    }
}

impl Hash for Member {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.get_address().hash(state);
    }
}

/// A former voter that keeps its data, because its successor has copied a corrupt block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RetainedReplica {
    pub member: Member,
    /// Every later write is on a majority of the voters that remained.
    pub commit_index: LogIndex,
}

/// A change to a volume, kept for `qvol volume show`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ConfigEvent {
    /// Seconds since 1970 on the controller's clock. For display only.
    pub unix_time: u64,
    pub epoch: u64,
    pub generation: u64,
    pub description: String,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct VolumeConfig {
    pub volume: VolumeId,
    #[serde(rename = "stamp")]
    pub version: ConfigVersion,
    pub name: String,
    pub size_bytes: u64,
    #[serde(default)]
    pub limits: VolumeLimits,
    pub voters: Vec<Member>,
    /// Not empty only during the joint step of a membership change.
    pub next_voters: Vec<Member>,
    pub learners: Vec<Member>,
    /// The voter that the learner replaces, so that a successor finishes the change.
    pub outgoing_voter: Option<ReplicaId>,
    /// The controller chose `outgoing_voter` itself, and no move named it.
    #[serde(default)]
    pub is_automatic_replacement: bool,
    /// These are not members: they have no vote and get no writes.
    pub retained: Vec<RetainedReplica>,
    #[serde(rename = "writer_state")]
    pub writer: WriterState,
    pub epoch_history: EpochHistory,
    #[serde(default)]
    pub epoch_archives: Vec<EpochArchive>,
    #[serde(default)]
    pub rollbacks: crate::RollbackEvidence,
    /// The most recent takeovers and membership changes, oldest first.
    pub events: Vec<ConfigEvent>,
    /// Takeovers after a failure, in close succession. Each doubles the wait before the controller
    /// returns to its preferred node, so that a flapping link causes no takeover loop.
    pub failover_streak: u32,
    pub is_deleted: bool,
    /// The volume that `qvol volume recover` made this one from.
    pub recovered_from: Option<VolumeId>,
    /// Seconds since 1970 on the creating host's clock, or 0 for a volume from before 0.3.0. A later time
    /// in a cached listing refuses the plain name despite the store. An earlier one is no evidence.
    #[serde(default)]
    pub created_unix_time: u64,
    /// Volumes of this name that were deleted before this one was created, at most
    /// [`crate::MAX_PREDECESSOR_COUNT`]. Their leftovers do not block the plain name.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub predecessors: Vec<VolumeId>,
    /// Another volume that has been given `name`. While this is set, the plain name does not open this one.
    #[serde(default)]
    pub name_owner: Option<crate::VolumeLocation>,
    /// The name that the volume had before its first recovery. The guest's disk serial derives from it.
    #[serde(default)]
    pub original_name: Option<String>,
    /// Writes wait while there are fewer voters. A recovered volume starts with one.
    #[serde(default)]
    pub min_write_voter_count: u8,
    #[serde(default)]
    pub last_command: Option<crate::CommandRecord>,
    #[serde(default, skip_serializing_if = "SnapshotState::is_initial")]
    pub snapshots: SnapshotState,
    /// What a clone reads in the blocks of version 0. It never changes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub image: Option<Arc<Image>>,
    /// The only tenant whose certificates see the volume. It never changes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tenant: Option<crate::TenantId>,
    /// The members whose host an operator chose. The rebalancer moves them only off a disk that fills.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub pinned_replicas: Vec<ReplicaId>,
    /// A member may have data of an earlier release left to import, so an absent one blocks a snapshot.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub may_have_imports: bool,
    /// A node whose release has a lower level neither adopts this config nor stands for election.
    /// 0 stands for [`crate::BASE_FEATURE_LEVEL`].
    #[serde(default)]
    pub feature_level: u32,
}

impl Serialize for VolumeConfig {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Self::serialize(self, serializer)
    }
}

/// Converts the JSON of earlier releases, wherever it is stored.
impl<'de> Deserialize<'de> for VolumeConfig {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if !deserializer.is_human_readable() {
            return Self::deserialize(deserializer);
        }
        let fields = serde_json::Map::deserialize(deserializer)?;
        (super::writer::convert_stored_config(fields).and_then(Self::deserialize))
            .map_err(D::Error::custom)
    }
}

impl VolumeConfig {
    /// Returns the first config of a new volume.
    pub fn new(volume: VolumeId, name: String, size_bytes: u64, voters: Vec<Member>) -> Self {
        Self { volume, name, size_bytes, voters, ..Self::default() }
    }

    /// Whether this config is from a history without the committed `deletion`, as after a restore of
    /// the cluster. In the deletion's own history, every later config is a deletion too.
    pub(crate) fn outlives_deletion(&self, deletion: &Self) -> bool {
        !self.is_deleted && self.version > deletion.version
    }

    pub fn get_block_count(&self) -> u64 {
        self.size_bytes.div_ceil(BLOCK_SIZE as u64)
    }

    /// Appends to `events`, under the current version.
    pub(crate) fn record_event(&mut self, unix_time: u64, description: String) {
        const MAX_EVENT_COUNT: usize = 12;
        tracing::info!(volume = self.name, epoch = self.version.epoch.number, "{description}");
        let ConfigVersion { epoch, generation } = self.version;
        self.events.push(ConfigEvent { unix_time, epoch: epoch.number, generation, description });
        self.events.drain(..self.events.len().saturating_sub(MAX_EVENT_COUNT));
    }

    pub fn is_joint(&self) -> bool {
        !self.next_voters.is_empty()
    }

    /// Returns each voter, next voter and learner once.
    pub fn get_members(&self) -> impl Iterator<Item = Member> + '_ {
        let incoming = self.next_voters.iter().filter(|member| !self.voters.contains(member));
        self.voters.iter().chain(incoming).chain(&self.learners).copied()
    }

    /// Returns the members and the retained replicas.
    pub(crate) fn list_replicas(&self) -> impl Iterator<Item = Member> + '_ {
        self.get_members().chain(self.retained.iter().map(|retained| retained.member))
    }

    /// Returns the nodes of the members and of the controller, with repeats.
    pub(crate) fn list_nodes(&self) -> impl Iterator<Item = NodeId> {
        let controller = Some(self.version.epoch).filter(|epoch| *epoch != Epoch::default());
        self.get_members().map(|member| member.node).chain(controller.map(|epoch| epoch.node))
    }

    pub fn has_member(&self, replica: ReplicaId) -> bool {
        self.get_members().any(|member| member.replica == replica)
    }

    pub fn has_voter(&self, replica: ReplicaId) -> bool {
        self.voters.iter().chain(&self.next_voters).any(|member| member.replica == replica)
    }

    /// Whether writes wait for another voter, as they do after a recovery.
    pub fn lacks_write_voters(&self) -> bool {
        self.voters.len() < self.min_write_voter_count.into()
    }

    pub fn get_retained(&self, replica: ReplicaId) -> Option<&RetainedReplica> {
        self.retained.iter().find(|retained| retained.member.replica == replica)
    }

    /// Whether `predicate` holds for a majority of the voters and, while joint, of the next voters.
    pub fn has_quorum(&self, predicate: impl Fn(Member) -> bool) -> bool {
        has_majority(&self.voters, &predicate)
            && (!self.is_joint() || has_majority(&self.next_voters, &predicate))
    }
}

pub(crate) fn has_majority(members: &[Member], predicate: impl Fn(Member) -> bool) -> bool {
    members.iter().filter(|member| predicate(**member)).count() * 2 > members.len()
}
