//! A host's disks: what it publishes about them, and the changes that an operator can request.

use serde::{Deserialize, Serialize};

use crate::{DiskSpace, HostInfo, MarkerState, Slot};

/// The most disks that one host has at a time. A peer has room for the stamps of all their cohorts.
pub const MAX_DISK_COUNT: usize = 10;

/// Whether a disk is to hold replicas. Only its host changes that.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DiskMode {
    #[default]
    Active,
    /// It admits no new replica, and the controllers replace its voters.
    Draining,
    /// It opens again only if the operator adds or restores it, and no new disk gets its slot.
    Removed,
}

/// The disks of a host that may get a new replica.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub enum SlotFilter {
    #[default]
    Any,
    Except(Slot),
    Only(Slot),
}

impl SlotFilter {
    pub fn allows_slot(self, slot: Slot) -> bool {
        match self {
            Self::Any => true,
            Self::Except(excluded) => slot != excluded,
            Self::Only(required) => slot == required,
        }
    }
}

/// What a host knows of a disk without opening it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DiskInfo {
    pub path: String,
    pub mode: DiskMode,
    /// Why the last attempt to open the disk failed.
    pub error: Option<String>,
}

/// The fields after `info` are zero until the disk is open, and outdated while it hangs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DiskStatus {
    pub info: DiskInfo,
    pub space: DiskSpace,
    pub boot_number: u64,
    pub marker: MarkerState,
    pub is_pinned: bool,
    /// The replicas that have a config, whether or not they are members.
    pub replica_count: usize,
    /// The sum of their volumes' sizes.
    pub provisioned_bytes: u64,
    /// The space that all replicas and images take.
    pub allocated_bytes: u64,
    /// Those that are [`crate::ReplicaCondition::Copied`].
    pub copied_replica_count: usize,
    #[serde(default)]
    pub images: crate::ImageStatuses,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum DiskChange {
    /// Returns [`crate::Reply::Slot`]. A repeat has the same random `request_id`.
    Add {
        path: String,
        request_id: u64,
    },
    SetDraining {
        slot: Slot,
        is_draining: bool,
    },
    /// Refused unless the disk is draining, and while it runs and holds a replica.
    Remove(Slot),
}

impl HostInfo {
    pub fn get_disk_mode(&self, slot: Slot) -> DiskMode {
        self.disks.get(&slot).copied().unwrap_or_default()
    }

    /// Whether a disk other than that in `slot` is active.
    pub fn has_other_disk(&self, slot: Slot) -> bool {
        self.disks.iter().any(|(other, mode)| *other != slot && *mode == DiskMode::Active)
    }
}
