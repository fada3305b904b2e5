//! Messages with which hosts find each other and their volumes.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{
    HostInfo, Incarnation, NodeId, Slot, Stamp, VolumeConfig, VolumeId, VolumeLocation,
    WitnessedStamp,
};

/// The most [`NameCheck`]s in one message or broadcast.
pub const MAX_NAME_CHECK_COUNT: usize = 256;
/// See [`VolumeConfig::predecessors`].
pub const MAX_PREDECESSOR_COUNT: usize = 16;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Heartbeat {
    /// The sender's open disks.
    pub disks: Vec<DiskHeartbeat>,
    /// Present until each of `disks` is checked, which shows that the receiver has had a heartbeat.
    pub introduction: Option<HostInfo>,
    pub host_digest: u64,
    pub load: crate::DiskLoad,
    /// The sender shares a volume with the receiver, and takes it for down without its heartbeats.
    pub is_to_peer: bool,
    /// The sender is overloaded or idle, and may leave out its next heartbeat.
    pub may_skip_next: bool,
    /// Many of the sender's peers are down. A standalone frontend has too few peers to see that.
    pub is_mass_outage: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DiskHeartbeat {
    pub slot: Slot,
    /// Of the shard.
    pub incarnation: Incarnation,
    /// Those of constant cohorts without replicas are left out once `is_checked`.
    pub stamps: Vec<Stamp>,
    /// The cohorts whose stamp in `stamps` the disk lacks.
    #[serde(default)]
    pub lost_cohorts: Vec<crate::CohortId>,
    /// The shard has checked the receiver's complete [`WitnessReport`]. Otherwise it asks for one.
    pub is_checked: bool,
}

/// The stamps of the receiving host's disks, as the sending host saw them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct WitnessReport {
    /// Of the [`DiskHeartbeat`] that this answers.
    pub incarnation: Option<Incarnation>,
    pub stamps: Vec<WitnessedStamp>,
    /// The sender's disks that are not open, and may hold more stamps. Without any, the report is
    /// complete.
    pub unopened_slots: Vec<Slot>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct NameAnswer {
    pub name: String,
    pub token: u64,
    /// Each volume of this name that the sender holds or controls.
    pub locations: Vec<Location>,
    /// How many hosts the sender knows.
    pub host_count: usize,
}

/// Asks whether another volume than `volume`, which serves, may own `name`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct NameCheck {
    pub name: String,
    pub volume: VolumeId,
    /// See [`VolumeConfig::created_unix_time`].
    pub created_unix_time: u64,
    /// See [`VolumeConfig::predecessors`].
    pub predecessors: Vec<VolumeId>,
}

impl From<&VolumeConfig> for NameCheck {
    fn from(config: &VolumeConfig) -> Self {
        let VolumeConfig { volume, created_unix_time, .. } = *config;
        let (name, predecessors) = (config.name.clone(), config.predecessors.clone());
        Self { name, volume, created_unix_time, predecessors }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct NameCheckAnswer {
    /// A host passes the answer on to the standalone frontend that it has broadcast for.
    pub requester: NodeId,
    /// Of the [`crate::Message::CheckNames`] that this answers in full.
    pub token: Option<u64>,
    /// The volumes that may own a name instead.
    pub conflicts: Vec<(NameCheck, VolumeLocation)>,
    /// Those of `conflicts` that only the sender's cached catalog knows, as the sole volume of their name.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub cached_volumes: Vec<VolumeId>,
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
