//! A node's copy of the catalog. No decision about the safety of data depends on it.

use std::{collections::BTreeMap, sync::Arc};

use imbl::ordmap::DiffItem;
use serde::{Deserialize, Serialize};

use crate::{BASE_FEATURE_LEVEL, ClusterPolicy, Member, NodeId, VolumeConfig, VolumeId};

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
    /// The [`Member::host_generation`] on each of `nodes`, unless it is 0.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub host_generations: BTreeMap<NodeId, u32>,
    /// See [`VolumeConfig::created_unix_time`].
    #[serde(default)]
    pub created_unix_time: u64,
    /// See [`VolumeConfig::tenant`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tenant: Option<crate::TenantId>,
    /// The store says that the volume was deleted without a majority.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_abandoned: bool,
}

impl VolumeLocation {
    /// Returns a location that says nothing about generations, the creation time or the tenant.
    pub fn new(volume: VolumeId, nodes: Vec<NodeId>) -> Self {
        Self {
            volume,
            nodes,
            host_generations: BTreeMap::new(),
            created_unix_time: 0,
            tenant: None,
            is_abandoned: false,
        }
    }

    pub fn from_members(volume: VolumeId, members: impl IntoIterator<Item = Member>) -> Self {
        let mut location = Self::new(volume, Vec::new());
        for Member { node, host_generation, .. } in members {
            location.nodes.push(node);
            if host_generation > location.get_generation(node) {
                location.host_generations.insert(node, host_generation);
            }
        }
        location
    }

    fn get_generation(&self, node: NodeId) -> u32 {
        self.host_generations.get(&node).copied().unwrap_or(0)
    }

    /// Returns those of `nodes` whose replica no removal in `policy` has ended.
    pub fn list_unremoved_nodes(&self, policy: &ClusterPolicy) -> impl Iterator<Item = NodeId> {
        let nodes = self.nodes.iter().copied();
        nodes.filter(|node| !policy.is_banned(*node, self.get_generation(*node)))
    }
}

impl From<&VolumeConfig> for VolumeLocation {
    fn from(config: &VolumeConfig) -> Self {
        let VolumeConfig { created_unix_time, tenant, .. } = *config;
        Self {
            created_unix_time,
            tenant,
            ..Self::from_members(config.volume, config.get_members())
        }
    }
}

/// A volume that was deleted without a majority.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AbandonedVolume {
    /// Stays reserved until the volume has no replica left.
    pub name: String,
    pub location: VolumeLocation,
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
    /// The listed volume and its duplicates, except those that were deleted without a majority.
    Shared(Vec<VolumeLocation>),
}

/// By volume name. A changed copy shares the rest of its tree with the original, so changing or
/// comparing the two costs only the difference.
pub type VolumeTable = imbl::OrdMap<String, VolumeLocation>;

/// A name whose location differs between two [`VolumeTable`]s.
pub struct VolumeChange<'a> {
    pub name: &'a String,
    pub old: Option<&'a VolumeLocation>,
    pub new: Option<&'a VolumeLocation>,
}

pub fn list_volume_changes<'a>(
    old: &'a VolumeTable,
    new: &'a VolumeTable,
) -> impl Iterator<Item = VolumeChange<'a>> {
    old.diff(new).map(|item| match item {
        DiffItem::Add(name, new) => VolumeChange { name, old: None, new: Some(new) },
        DiffItem::Remove(name, old) => VolumeChange { name, old: Some(old), new: None },
        DiffItem::Update { old: (name, old), new: (_, new) } => {
            VolumeChange { name, old: Some(old), new: Some(new) }
        }
    })
}

/// The maps are shared, so cloning is cheap.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CatalogCopy {
    pub hosts: Arc<BTreeMap<NodeId, HostInfo>>,
    #[serde(default)]
    pub policy: Arc<ClusterPolicy>,
    pub volumes: VolumeTable,
    /// By name, the other volumes that have it. Empty unless the store lost that name, or a release
    /// before 0.3.0 reused it.
    pub duplicates: Arc<BTreeMap<String, Vec<VolumeLocation>>>,
    /// These are not in `volumes`.
    pub abandoned_volumes: Arc<BTreeMap<VolumeId, AbandonedVolume>>,
    /// The store's history number, and the revision of its last catalog change, when this was read.
    /// A store with a lower pair was restored, even if no node ran at the time.
    #[serde(default)]
    pub store_version: (u64, u64),
}

impl CatalogCopy {
    /// Whether the host was removed, and this copy has no record of a later generation. That is no
    /// evidence about a replica: see [`VolumeLocation::list_unremoved_nodes`].
    pub fn is_removed(&self, node: NodeId) -> bool {
        // The policy names few hosts, so its lookup is the cheaper one.
        self.policy.is_banned(node, 0)
            && self.policy.is_banned(node, self.hosts.get(&node).map_or(0, |host| host.generation))
    }

    /// Returns the generation that a removal of `node` must ban: that of its record, or else of a
    /// replica that no removal has ended.
    pub fn find_generation(&self, node: NodeId) -> Option<u32> {
        self.hosts.get(&node).map(|host| host.generation).or_else(|| {
            let abandoned = self.abandoned_volumes.values().map(|it| &it.location);
            (self.volumes.values().chain(self.duplicates.values().flatten()).chain(abandoned))
                .filter(|it| it.list_unremoved_nodes(&self.policy).any(|other| other == node))
                .map(|it| it.get_generation(node))
                .max()
        })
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

    /// Whether `other`, which has the same name, may own it instead of the volume of `check`. Only its
    /// deletion excludes that: a repair of the store gives a name to the first volume that it hears of.
    pub fn is_rival(&self, check: &crate::NameCheck, other: VolumeId) -> bool {
        let mut duplicates = self.duplicates.get(&check.name).into_iter().flatten();
        other != check.volume
            && !check.predecessors.contains(&other)
            && !self.abandoned_volumes.contains_key(&other)
            && !duplicates.any(|it| it.volume == other && it.is_abandoned)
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
        let is_duplicate = self.find_other_owner(&config.name, other).is_some()
            && self.is_rival(&config.into(), other);
        // Before 0.3.0 a recovery kept the name, and the store may not have followed it yet.
        let is_recovery =
            other_source == Some(config.volume) && !self.is_leftover(&config.name, other);
        config.name_owner.as_ref().is_some_and(|owner| owner.volume == other)
            || (other != config.volume
                && config.recovered_from != Some(other)
                && (owner == Some(other) || is_recovery || is_duplicate))
    }
}
