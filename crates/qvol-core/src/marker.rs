//! Detects a restored or copied data directory at start, with every peer down.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{DiskHistory, DiskPosition, ReplicaCondition};

/// A durable state of a data directory, kept outside it so that a restore does not roll it back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DiskMarker {
    pub position: DiskPosition,
    /// The process acknowledged nothing after `position`, so a copy that has it is exact.
    pub is_clean_stop: bool,
}

/// What copying a data directory changes, and renaming it or moving its device does not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct WalIdentity {
    pub inode: u64,
    /// Since 1970. `None` if the file system does not report it.
    pub birth_time: Option<Duration>,
}

impl WalIdentity {
    fn is_same_file(&self, other: &Self) -> bool {
        self.inode == other.inode
            && self.birth_time.zip(other.birth_time).is_none_or(|(own, their)| own == their)
    }
}

/// Whether the markers would reveal a rollback of the data directory's whole file system.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MarkerState {
    #[default]
    SeparateFileSystem,
    SameFileSystem,
    /// The last save failed.
    Unwritable,
}

/// What a starting host knows of its data directory from outside it.
#[derive(Clone, Debug, Default)]
pub struct DiskEvidence {
    /// The last saved marker of each disk that this host has had.
    pub markers: Vec<DiskMarker>,
    pub wal_identity: Option<WalIdentity>,
}

impl DiskEvidence {
    pub(crate) fn find_marker(&self, history: &DiskHistory) -> Option<&DiskMarker> {
        self.markers.iter().find(|marker| marker.position.disk == history.get_disk())
    }

    /// Whether the latest start in `history` ended with a clean stop. That of an earlier start says
    /// nothing about the later ones.
    pub(crate) fn has_clean_stop(&self, history: &DiskHistory) -> bool {
        self.find_marker(history).is_some_and(|marker| {
            marker.is_clean_stop && marker.position.boot_number == history.get_boot_number()
        })
    }

    /// Returns the condition of the directory's replicas, if they are in doubt. `history` includes
    /// the current start, and `recorded_identity` is that of the last WAL known to be exact.
    pub(crate) fn find_doubt(
        &self,
        history: &DiskHistory,
        recorded_identity: Option<WalIdentity>,
    ) -> Option<ReplicaCondition> {
        let marker = self.find_marker(history);
        if marker.is_some_and(|marker| history.is_contradicted_by(&marker.position)) {
            let reason = "the data directory is older than the marker in the state directory";
            return Some(ReplicaCondition::Lost(reason.to_owned()));
        }
        let is_copy = !recorded_identity?.is_same_file(&self.wal_identity?);
        is_copy.then_some(ReplicaCondition::Copied)
    }
}
