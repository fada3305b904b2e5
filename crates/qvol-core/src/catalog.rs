//! A node's copy of the catalog. No decision about the safety of data depends on it.

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};

use crate::{BASE_FEATURE_LEVEL, ClusterPolicy, NodeId, VolumeConfig, VolumeId};

/// A host as it describes itself. Peers pass on the record with the highest `version`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct HostInfo {
    pub name: String,
    /// Empty if the host has no rack label.
    pub rack: String,
    /// `HOST:PORT` for peers.
    pub peer_address: String,
    /// `HOST:PORT` of the admin API.
    pub admin_address: String,
    /// Where the node serves NBD, for `qvol volume uri`.
    pub nbd_socket: Option<String>,
    pub nbd_address: Option<String>,
    /// Empty for a host of a release that had one disk.
    #[serde(rename = "slots", default, skip_serializing_if = "BTreeMap::is_empty")]
    pub disks: BTreeMap<crate::Slot, crate::DiskMode>,
    /// From the host's certificate. A removed name joins again with a higher one.
    #[serde(default)]
    pub generation: u32,
    /// The version of the host's binary. Empty in a record of a release before 0.3.0.
    #[serde(default)]
    pub release: String,
    /// The highest feature level that the host's binary implements. 0 before 0.3.0.
    #[serde(default)]
    pub feature_level: u32,
    /// Raised by the host itself whenever it sees a record of itself that is untrue.
    pub version: u64,
}

impl HostInfo {
    /// Returns a host without addresses, as a simulated network needs none.
    pub fn new(name: String, rack: String) -> Self {
        Self { name, rack, version: 1, ..Self::default() }
    }

    pub fn get_id(&self) -> NodeId {
        NodeId::from_name(&self.name)
    }
}

/// Returns the 24 bits with which the id of a new volume called `name` starts.
pub fn compute_name_hash(name: &str) -> u32 {
    crate::compute_checksum(name.as_bytes()) >> (VolumeId::NAME_HASH_SHIFT - u32::BITS)
}

impl VolumeId {
    pub const NAME_HASH_SHIFT: u32 = 40;

    /// A pending replica has no name but this.
    pub(crate) fn get_name_hash(self) -> u32 {
        (self.0 >> Self::NAME_HASH_SHIFT) as u32
    }
}

/// Where to start looking for a volume.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct VolumeLocation {
    pub volume: VolumeId,
    pub nodes: Vec<NodeId>,
}

impl From<&VolumeConfig> for VolumeLocation {
    fn from(config: &VolumeConfig) -> Self {
        Self {
            volume: config.volume,
            nodes: config.get_members().map(|member| member.node).collect(),
        }
    }
}

/// A lookup's request to read a name from the store.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NameQuery {
    pub from: NodeId,
    pub name: String,
    pub token: u64,
}

/// What the store says about a name.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum StoredName {
    Present(VolumeLocation),
    Absent,
    /// The store is down or being repaired, or the volume is being created.
    Unknown,
}

/// The maps are shared, so cloning is cheap.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CatalogCopy {
    pub hosts: Arc<BTreeMap<NodeId, HostInfo>>,
    #[serde(default)]
    pub policy: Arc<ClusterPolicy>,
    /// By volume name.
    pub volumes: Arc<BTreeMap<String, VolumeLocation>>,
    /// By name, the other volumes that have it. Empty unless the store lost that name, or a release
    /// before 0.3.0 reused it.
    pub duplicates: Arc<BTreeMap<String, Vec<VolumeLocation>>>,
    /// The name that is reserved for each volume that was deleted without a majority. These are not
    /// in `volumes`.
    pub abandoned_volumes: Arc<BTreeMap<VolumeId, String>>,
    /// The store's history number, and the revision of its last catalog change, when this was read.
    /// A store with a lower pair was restored, even if no node ran at the time.
    #[serde(default)]
    pub store_version: (u64, u64),
}

impl CatalogCopy {
    /// Whether the host was removed, and its name has not joined again.
    pub fn is_removed(&self, node: NodeId) -> bool {
        self.policy.is_banned(node, self.hosts.get(&node).map_or(0, |host| host.generation))
    }

    /// Returns the highest feature level that every host implements.
    pub fn get_min_feature_level(&self) -> u32 {
        self.hosts.values().map(|host| host.feature_level).min().unwrap_or(BASE_FEATURE_LEVEL)
    }

    /// Returns the listed volume of `name`, and its duplicates.
    pub fn list_locations(&self, name: &str) -> impl Iterator<Item = &VolumeLocation> {
        self.volumes.get(name).into_iter().chain(self.duplicates.get(name).into_iter().flatten())
    }

    /// Returns the listed volume of `name`, if the store recorded it although it knew of `volume`.
    /// Any other listing may predate `volume`.
    pub fn find_other_owner(&self, name: &str, volume: VolumeId) -> Option<VolumeId> {
        let is_duplicate = self.duplicates.get(name)?.iter().any(|it| it.volume == volume);
        Some(self.volumes.get(name)?.volume).filter(|_| is_duplicate)
    }

    /// Whether `volume` was deleted without a majority, or another volume has its `name`.
    pub fn is_leftover(&self, name: &str, volume: VolumeId) -> bool {
        self.abandoned_volumes.contains_key(&volume)
            || self.find_other_owner(name, volume).is_some()
    }

    /// Whether `other`, which has the same name and is not known to be deleted, keeps the plain name
    /// from `config`'s volume even while it has no majority. `stored_owner` is the volume that a
    /// current store lists, and `other_source` the `recovered_from` of `other`.
    pub fn is_name_owned_by(
        &self,
        config: &VolumeConfig,
        stored_owner: Option<VolumeId>,
        other: VolumeId,
        other_source: Option<VolumeId>,
    ) -> bool {
        let owner = stored_owner.or_else(|| self.find_other_owner(&config.name, config.volume));
        // Before 0.3.0 a recovery kept the name, and the store may not have followed it yet.
        let is_recovery =
            other_source == Some(config.volume) && !self.is_leftover(&config.name, other);
        config.name_owner.as_ref().is_some_and(|owner| owner.volume == other)
            || (other != config.volume
                && config.recovered_from != Some(other)
                && (owner == Some(other) || is_recovery))
    }
}
