//! What a host keeps outside a data directory, to notice its restore or copy with every peer down.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{DiskId, Stamp};

/// The stamps of one disk.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct DiskMarker {
    pub header: MarkerHeader,
    /// A cohort keeps its index until another replaces it, so each can be overwritten alone.
    pub stamps: Vec<Stamp>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct MarkerHeader {
    pub disk: DiskId,
    /// Of the start that wrote the marker.
    pub boot_number: u64,
    /// The marker may lack the stamps of a directory whose last start has a lower number, because it
    /// was created later or has evicted them.
    pub min_boot_number: u64,
    /// No vote followed the stamps, so a copy that has them is exact.
    pub is_clean_stop: bool,
}

impl DiskMarker {
    /// Whether the change from `saved` must be durable before the next reply: it has a new start, or a
    /// cohort's first vote in one. So a power loss hides no restore to an earlier start.
    pub fn needs_sync_since(&self, saved: &Self) -> bool {
        let mut pairs = self.stamps.iter().zip(&saved.stamps);
        self.header != saved.header || pairs.any(|(new, old)| new.boot_number != old.boot_number)
    }
}

/// What copying a data directory changes, and renaming it or moving its device does not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct WalIdentity {
    pub inode: u64,
    /// Since 1970. `None` if the file system does not report it.
    pub birth_time: Option<Duration>,
}

impl WalIdentity {
    pub(super) fn is_same_file(&self, other: &Self) -> bool {
        self.inode == other.inode
            && self.birth_time.zip(other.birth_time).is_none_or(|(own, their)| own == their)
    }
}

/// Whether the markers would reveal a rollback of the data directory's whole file system.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum MarkerState {
    #[default]
    SeparateFileSystem,
    SameFileSystem,
    /// The last save failed, so the replicas answer nothing.
    Unwritable,
}

/// What a starting host knows of its data directories from outside them.
#[derive(Clone, Debug, Default)]
pub struct DiskEvidence {
    /// The intact markers of the state directory, one for each disk that this host has had. A disk
    /// that has had one is in doubt without it.
    pub markers: Vec<DiskMarker>,
    /// Those of the runtime directory, and the intact records of damaged ones. They replace no
    /// state marker, and a missing one means nothing.
    pub partial_markers: Vec<DiskMarker>,
    pub wal_identity: Option<WalIdentity>,
    /// For each disk, the number of the start that created its state marker. It outlasts the marker, whose
    /// deletion is the operator's word that the disk was reverted.
    pub marked_disks: BTreeMap<DiskId, u64>,
}
