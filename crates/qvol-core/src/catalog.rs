//! A node's advisory copy of the catalog. No decision about safety depends on it.

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};

use crate::{NodeId, VolumeConfig, VolumeId};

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
    /// The host admits no new replica.
    pub is_draining: bool,
    /// Raised by the host itself whenever it sees a record of itself that is untrue, and by a drain
    /// that sets `is_draining` for a host that is down.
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
    /// By volume name.
    pub volumes: Arc<BTreeMap<String, VolumeLocation>>,
    /// By name, the volumes that have it too, besides the one in `volumes`. Normally empty.
    pub rivals: Arc<BTreeMap<String, Vec<VolumeLocation>>>,
    /// The name of each volume that was deleted without a majority, and so may serve again. A node
    /// never removes an entry, whatever the store loses.
    pub abandoned_volumes: Arc<BTreeMap<VolumeId, String>>,
    /// The volume that took the name of each key, as peers reported it while the fields above did
    /// not show it. Local to a node.
    pub successors: Arc<BTreeMap<VolumeId, VolumeLocation>>,
    /// The name of each volume that was a rival in a removed record, until the store lists it again.
    /// Local to a node, and not sent to peers.
    #[serde(skip)]
    pub orphaned_rivals: Arc<BTreeMap<VolumeId, String>>,
}

impl CatalogCopy {
    /// Whether the store has recorded that `volume` does not own `name`.
    pub fn has_lost_name(&self, name: &str, volume: VolumeId) -> bool {
        self.abandoned_volumes.contains_key(&volume)
            || self.rivals.get(name).is_some_and(|all| all.iter().any(|it| it.volume == volume))
            || (self.orphaned_rivals.contains_key(&volume) && !self.is_listed(name, volume))
    }

    pub(crate) fn is_listed(&self, name: &str, volume: VolumeId) -> bool {
        self.volumes.get(name).is_some_and(|listed| listed.volume == volume)
    }

    /// Returns the volume that the store has given `name` to, if `volume` is known to have lost it.
    /// A listing alone does not show that, because it may predate `volume`.
    pub fn find_listed_successor(&self, name: &str, volume: VolumeId) -> Option<&VolumeLocation> {
        self.volumes.get(name).filter(|listed| {
            self.has_lost_name(name, volume) && !self.has_lost_name(name, listed.volume)
        })
    }

    /// As [`Self::find_listed_successor`], with the reports of peers too.
    pub fn find_successor(&self, name: &str, volume: VolumeId) -> Option<&VolumeLocation> {
        self.find_listed_successor(name, volume).or_else(|| self.successors.get(&volume))
    }

    /// Returns each listed volume that has a successor, with its name.
    pub(crate) fn list_outdated_owners(&self) -> impl Iterator<Item = (VolumeId, &String)> {
        let listings = self.volumes.iter().take_while(|_| !self.successors.is_empty());
        let owners = listings.map(|(name, listed)| (listed.volume, name));
        owners.filter(|(volume, _)| self.successors.contains_key(volume))
    }

    /// Returns each abandoned volume and each rival, with its name.
    pub(crate) fn list_former_owners(&self) -> impl Iterator<Item = (VolumeId, &String)> {
        let rivals =
            self.rivals.iter().flat_map(|(name, all)| all.iter().map(move |it| (it.volume, name)));
        self.abandoned_volumes
            .iter()
            .chain(&*self.orphaned_rivals)
            .map(|(volume, name)| (*volume, name))
            .chain(rivals)
    }
}
