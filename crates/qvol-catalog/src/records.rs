//! The store's keys and their JSON values.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
};

use qvol_core::{
    HostStatus, LogIndex, Member, NodeId, ReplicaCondition, VolumeConfig, VolumeId, VolumeLocation,
    compute_name_hash,
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{Entry, IntentKind, PendingIntent, Revision, VolumeSpec};

/// A node raises a lower version, and leaves a store with a higher one alone. A node of version 2
/// would reuse a reserved name, and ignore the policy. Raising it ends a rolling upgrade, so intents
/// have a version of their own.
pub const FORMAT_VERSION: u32 = 4;
/// The highest [`Intent::format_version`] that this release runs. Version 2 has [`VolumeSpec::import_marker`].
pub const INTENT_VERSION: u32 = 2;

/// Holds an [`Identity`].
pub const IDENTITY_KEY: &str = "identity";
/// Holds the [`Identity::history`] whose repair from the replicas has finished.
pub const REPAIRED_KEY: &str = "repaired";
/// The hosts whose names the store has recorded in this history. Absent once at most one is missing.
pub const SURVEYED_KEY: &str = "surveyed";
/// Holds the name of the host that runs the reconciler, which rewrites it to renew its lease.
pub const LEADER_KEY: &str = "leader";
/// Holds the [`qvol_core::ClusterPolicy`].
pub const POLICY_KEY: &str = "policy";
/// Holds a [`PolicyToken`], which changes with [`POLICY_KEY`], so that polls and guards stay small.
pub const POLICY_TOKEN_KEY: &str = "policy-token";
/// What every node syncs.
pub const CATALOG_PREFIX: &str = "catalog/";
/// Rewritten with each change under [`CATALOG_PREFIX`], so that nodes poll one key. Holds a random
/// token, which a key under [`TOKEN_PREFIX`] keeps for longer.
pub const HEAD_KEY: &str = "catalog/head";
/// Recent tokens of [`HEAD_KEY`]. A store that lacks one that a node has seen may have been restored.
pub const TOKEN_PREFIX: &str = "tokens/";
/// A [`qvol_core::HostInfo`] by host name.
pub const HOST_PREFIX: &str = "catalog/hosts/";
/// A [`VolumeRecord`] by volume name.
pub const VOLUME_PREFIX: &str = "catalog/volumes/";
/// A [`HostReport`] by host name.
pub const STATUS_PREFIX: &str = "status/";
/// An [`Intent`] by [`Intent::get_key`].
pub const INTENT_PREFIX: &str = "intents/";
/// The name of each deleted volume, by volume id, so that an old report does not bring it back.
pub const DELETED_PREFIX: &str = "deleted/";
/// The random id of the request that is adding to a tenant's provisioned bytes, by tenant id.
pub const TENANT_LOCK_PREFIX: &str = "tenant-locks/";

pub(crate) fn encode(record: &impl Serialize) -> String {
    serde_json::to_string(record).expect("records have only string keys")
}

/// Returns `None` for a deletion, and for a damaged value, which it logs.
pub(crate) fn decode<T: DeserializeOwned>(entry: &Entry) -> Option<T> {
    serde_json::from_str(entry.value.as_ref()?)
        .inspect_err(|error| tracing::debug!(key = entry.key, %error, "ignoring a damaged record"))
        .ok()
}

pub(crate) fn get_token_key(token: u64) -> String {
    format!("{TOKEN_PREFIX}{token}")
}

/// Returns the writes that announce a change under [`CATALOG_PREFIX`].
pub fn build_head_writes(token: u64) -> [(String, Option<String>); 2] {
    [HEAD_KEY.into(), get_token_key(token)].map(|key| (key, Some(encode(&token))))
}

pub(crate) fn get_volume_key(name: &str) -> String {
    format!("{VOLUME_PREFIX}{name}")
}

pub(crate) fn get_tombstone_key(volume: VolumeId) -> String {
    format!("{DELETED_PREFIX}{volume}")
}

/// Whether the tombstone in `entry` records a committed deletion. Until its migration, a store
/// also has values of another type, for the volumes that were deleted without a majority.
pub(crate) fn is_deletion(entry: &Entry) -> bool {
    decode::<String>(entry).is_some()
}

pub(crate) fn get_delete_key(volume: VolumeId) -> String {
    format!("{INTENT_PREFIX}delete/{volume}")
}

pub(crate) fn get_create_key(name: &str) -> String {
    format!("{INTENT_PREFIX}create/{name}")
}

/// Names one continuous history of the store.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    pub format_version: u32,
    /// Raised by the first node that finds the store empty or restored.
    pub history: u64,
}

/// Releases through 0.3.0 write a bare number instead, and only compare the text.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PolicyToken {
    /// Random.
    pub id: u64,
    /// The bytes of all policies that were written since `first_revision`.
    pub history_bytes: usize,
    pub first_revision: Revision,
}

/// The part of a volume's config that the catalog follows. No create takes a name that has a record.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VolumeRecord {
    pub volume: VolumeId,
    pub size_bytes: u64,
    /// The hosts of the voters, sorted.
    pub nodes: Vec<NodeId>,
    /// See [`VolumeLocation::host_generations`].
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub host_generations: BTreeMap<NodeId, u32>,
    /// The epoch number and generation of the config that this was taken from. A later config
    /// with the same size and hosts causes no write.
    #[serde(rename = "stamp")]
    pub version: (u64, u64),
    /// See [`VolumeConfig::created_unix_time`].
    #[serde(default)]
    pub created_unix_time: u64,
    /// See [`VolumeConfig::tenant`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tenant: Option<qvol_core::TenantId>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub recovered_from: Option<VolumeId>,
    /// See [`VolumeConfig::name_owner`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub name_owner: Option<VolumeLocation>,
    /// See [`qvol_core::CatalogCopy::duplicates`].
    #[serde(default, alias = "rivals", skip_serializing_if = "Vec::is_empty")]
    pub duplicates: Vec<VolumeLocation>,
    /// The volume was deleted without a majority. It is not listed, but its replicas may return.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_abandoned: bool,
}

impl From<&VolumeConfig> for VolumeRecord {
    fn from(config: &VolumeConfig) -> Self {
        let voters = config.voters.iter().chain(&config.next_voters).copied();
        let location = VolumeLocation::from_members(config.volume, voters);
        Self {
            volume: config.volume,
            size_bytes: config.size_bytes,
            nodes: Vec::from_iter(BTreeSet::from_iter(location.nodes)),
            host_generations: location.host_generations,
            version: (config.version.epoch.number, config.version.generation),
            created_unix_time: config.created_unix_time,
            tenant: config.tenant,
            recovered_from: config.recovered_from,
            name_owner: config.name_owner.clone(),
            duplicates: Vec::new(),
            is_abandoned: false,
        }
    }
}

impl VolumeRecord {
    /// Returns the record of a volume that no host has reported. Its size is 0 until one does.
    pub(crate) fn from_location(location: VolumeLocation) -> Self {
        let VolumeLocation {
            volume,
            nodes,
            host_generations,
            created_unix_time,
            tenant,
            is_abandoned,
        } = location;
        Self {
            volume,
            size_bytes: 0,
            nodes,
            host_generations,
            version: (0, 0),
            created_unix_time,
            tenant,
            recovered_from: None,
            name_owner: None,
            duplicates: Vec::new(),
            is_abandoned,
        }
    }

    /// Returns the record that keeps the name for the duplicates, once this volume is deleted.
    pub(crate) fn build_next_record(&self) -> Option<Self> {
        let (first, duplicates) = self.duplicates.split_first()?;
        Some(Self { duplicates: duplicates.to_vec(), ..Self::from_location(first.clone()) })
    }

    /// Returns this record with the size, hosts and version of `newer`, which is of the same volume.
    pub(crate) fn merge_config(&self, newer: &Self) -> Self {
        Self {
            duplicates: self.duplicates.clone(),
            is_abandoned: self.is_abandoned,
            ..newer.clone()
        }
    }

    /// Whether `volume` is this record's, or one of its duplicates.
    pub(crate) fn has_volume(&self, volume: VolumeId) -> bool {
        self.volume == volume || self.duplicates.iter().any(|it| it.volume == volume)
    }

    /// Whether `volume` is this record's or one of its duplicates, and was deleted without a majority.
    pub(crate) fn has_abandoned_volume(&self, volume: VolumeId) -> bool {
        (self.volume == volume && self.is_abandoned)
            || self.duplicates.iter().any(|it| it.volume == volume && it.is_abandoned)
    }

    /// Returns the locations of this volume and its duplicates.
    pub(crate) fn list_locations(&self) -> impl Iterator<Item = VolumeLocation> {
        [self.get_location()].into_iter().chain(self.duplicates.iter().cloned())
    }

    pub fn get_location(&self) -> VolumeLocation {
        let (nodes, host_generations) = (self.nodes.clone(), self.host_generations.clone());
        let Self { volume, created_unix_time, tenant, is_abandoned, .. } = *self;
        VolumeLocation { volume, nodes, host_generations, created_unix_time, tenant, is_abandoned }
    }

    /// Whether the two have the same volume, size, hosts and owner of their name.
    pub fn is_equivalent(&self, other: &Self) -> bool {
        (self.volume, self.size_bytes, &self.nodes, &self.name_owner)
            == (other.volume, other.size_bytes, &other.nodes, &other.name_owner)
            && self.host_generations == other.host_generations
            && self.tenant == other.tenant
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReplicaState {
    Intact,
    Resyncing,
    Lost,
    Diverged,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaReport {
    pub name: String,
    pub state: ReplicaState,
    pub record: VolumeRecord,
}

/// The lasting part of a [`HostStatus`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostReport {
    pub free_bytes: u64,
    pub capacity_bytes: u64,
    /// Without pending replicas, and sorted by volume id. In the store, diverged ones come first.
    pub replicas: Vec<ReplicaReport>,
    /// In the store, only those that the catalog still lists.
    pub deleted_volumes: BTreeSet<VolumeId>,
}

impl From<&HostStatus> for HostReport {
    fn from(status: &HostStatus) -> Self {
        let replicas = status.replicas.iter().filter_map(|replica| {
            let config = replica.config.as_deref()?;
            let state = match replica.condition {
                ReplicaCondition::Intact if replica.resync.is_some() => ReplicaState::Resyncing,
                ReplicaCondition::Intact => ReplicaState::Intact,
                ReplicaCondition::Lost(_) | ReplicaCondition::Copied => ReplicaState::Lost,
                ReplicaCondition::Diverged => ReplicaState::Diverged,
            };
            Some(ReplicaReport { name: config.name.clone(), state, record: config.into() })
        });
        let mut replicas = Vec::from_iter(replicas);
        replicas.sort_by_key(|replica| replica.record.volume);
        Self {
            free_bytes: status.space.free_bytes,
            capacity_bytes: status.space.capacity_bytes,
            replicas,
            deleted_volumes: status.deleted_volumes.iter().copied().collect(),
        }
    }
}

impl HostReport {
    /// Whether the two differ only in versions, and in free space by at most 5% of the disk.
    pub fn is_equivalent(&self, other: &Self) -> bool {
        self.free_bytes.abs_diff(other.free_bytes) <= self.capacity_bytes / 20
            && self.deleted_volumes == other.deleted_volumes
            && self.replicas.len() == other.replicas.len()
            && self.replicas.iter().zip(&other.replicas).all(|(left, right)| {
                left.state == right.state && left.record.is_equivalent(&right.record)
            })
    }
}

/// A change that was asked for and is not finished.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Intent {
    /// Random, so that a node recognizes its own write after a timeout.
    pub id: u64,
    pub unix_time: u64,
    pub action: Action,
    /// The [`Identity::history`] in which it was recorded. Format version 1 has none.
    #[serde(default)]
    pub history: Option<u64>,
    /// Why a drain's last pass failed. Only the reconciler would know that otherwise.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_error: Option<String>,
    /// The [`VolumeConfig::predecessors`] of a create that is placed.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub predecessors: Vec<VolumeId>,
    /// The lowest version that has all of its fields, unless that is 1. See [`INTENT_VERSION`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub format_version: Option<u32>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    /// Only the replicas in `placement` are ever activated.
    Create {
        spec: VolumeSpec,
        placement: Option<(VolumeId, Vec<Member>)>,
    },
    Resize {
        name: String,
        location: VolumeLocation,
        size_bytes: u64,
    },
    /// A forced delete that found no majority.
    Delete {
        name: String,
        location: VolumeLocation,
        /// A write with a higher index may be newer than the request, and cancels it.
        #[serde(default)]
        last_index: LogIndex,
        /// The epoch number and index of a replica's newest entry. A write at or below both is older
        /// than the request too.
        #[serde(default)]
        tail: Option<(u64, LogIndex)>,
    },
    /// Moves the replicas off a host for as long as the policy drains it.
    Drain {
        host: String,
    },
    /// Aborts the moves of a drain that the policy has ended.
    CancelDrain {
        host: String,
    },
}

/// A new volume's id has its name's hash, then 26 bits of its intent's id and 14 of its attempt.
const NAME_MASK: u64 = !0 << VolumeId::NAME_HASH_SHIFT;
const ATTEMPT_MASK: u64 = (1 << 14) - 1;

/// The ids that new volumes called `name` get. A pending replica has no name but this.
pub(crate) fn get_name_range(name: &str) -> RangeInclusive<VolumeId> {
    let prefix = u64::from(compute_name_hash(name)) << VolumeId::NAME_HASH_SHIFT;
    VolumeId(prefix)..=VolumeId(prefix | !NAME_MASK)
}

impl Intent {
    /// The volume ids that attempts at this intent choose from. Each attempt has its own id, so two
    /// sets of replicas never share one, and the range tells which intent made a volume.
    pub(crate) fn get_volume_range(&self, name: &str) -> RangeInclusive<VolumeId> {
        let id = get_name_range(name).start().0 | (self.id & !NAME_MASK);
        VolumeId(id & !ATTEMPT_MASK)..=VolumeId(id | ATTEMPT_MASK)
    }

    pub fn get_key(&self) -> String {
        match &self.action {
            Action::Create { spec, .. } => get_create_key(&spec.name),
            Action::Resize { location, size_bytes, .. } => {
                format!("{INTENT_PREFIX}resize/{}/{size_bytes}", location.volume)
            }
            Action::Delete { location, .. } => get_delete_key(location.volume),
            Action::Drain { host } | Action::CancelDrain { host } => {
                format!("{INTENT_PREFIX}drain/{host}")
            }
        }
    }

    pub(crate) fn to_pending(&self, last_error: Option<String>) -> PendingIntent {
        let (kind, name, volume, size_bytes) = match &self.action {
            Action::Create { spec, placement } => {
                let volume = placement.as_ref().map(|(volume, _)| *volume);
                (IntentKind::Create, &spec.name, volume, Some(spec.size_bytes))
            }
            Action::Resize { name, location, size_bytes } => {
                (IntentKind::Resize, name, Some(location.volume), Some(*size_bytes))
            }
            Action::Delete { name, location, .. } => {
                (IntentKind::Delete, name, Some(location.volume), None)
            }
            Action::Drain { host } => (IntentKind::Drain, host, None, None),
            Action::CancelDrain { host } => (IntentKind::CancelDrain, host, None, None),
        };
        let unix_time = self.unix_time;
        let last_error = last_error.or_else(|| self.last_error.clone());
        let (name, diverged_volumes) = (name.clone(), Vec::new());
        let tenant =
            if let Action::Create { spec, .. } = &self.action { spec.tenant } else { None };
        PendingIntent {
            kind,
            name,
            volume,
            tenant,
            size_bytes,
            unix_time,
            last_error,
            diverged_volumes,
        }
    }
}

#[cfg(test)]
mod tests {
    use qvol_testing::{get_golden_path, golden::check_json};

    use super::*;

    #[test]
    fn stored_records_match_their_golden_bytes() {
        check_json::<Identity>(get_golden_path!("identity"));
        check_json::<VolumeRecord>(get_golden_path!("volume-record"));
        check_json::<HostReport>(get_golden_path!("host-report"));
        check_json::<Intent>(get_golden_path!("intent"));
    }
}
