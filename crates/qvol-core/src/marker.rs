//! Detects a restored or copied data directory at start, with every peer down.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{DiskHistory, DiskPosition};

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
    /// The last save failed, so the replicas answer nothing.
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
        self.markers.iter().find(|marker| marker.position.disk == history.get_published_disk())
    }

    /// Returns the markers of all ids of the disk.
    pub(crate) fn list_positions(
        &self,
        history: &DiskHistory,
    ) -> impl Iterator<Item = DiskPosition> {
        self.markers.iter().map(|marker| marker.position).filter(|it| history.has_id(it.disk))
    }

    /// Whether the latest start in `history` ended with a clean stop. That of an earlier start says
    /// nothing about the later ones.
    pub(crate) fn has_clean_stop(&self, history: &DiskHistory) -> bool {
        self.find_marker(history).is_some_and(|marker| {
            marker.is_clean_stop && marker.position.boot_number == history.get_boot_number()
        })
    }

    /// Whether the evidence that would show a restore is missing. `history` lacks the current start,
    /// and `recorded_identity` is set once the disk has had a marker.
    pub(crate) fn is_incomplete(
        &self,
        history: &DiskHistory,
        recorded_identity: Option<WalIdentity>,
    ) -> bool {
        if self.find_marker(history).is_none() && recorded_identity.is_some() {
            return true;
        }
        // Version 0.1.0 recorded no identity, but numbered its starts by the wall clock.
        let birth_time = self.wal_identity.and_then(|identity| identity.birth_time);
        recorded_identity.is_none()
            && birth_time.is_some_and(|at| at.as_millis() > history.get_boot_number().into())
    }

    /// Returns the latest start of which a marker has a state that the directory lacks. `history`
    /// includes the current start.
    pub(crate) fn find_lost_boot_number(&self, history: &DiskHistory) -> Option<u64> {
        let lost = self.list_positions(history).filter(|it| history.is_contradicted_by(it));
        lost.map(|position| position.boot_number).max()
    }

    /// `recorded_identity` is that of the last WAL known to be exact.
    pub(crate) fn is_copy(&self, recorded_identity: Option<WalIdentity>) -> bool {
        recorded_identity.zip(self.wal_identity).is_some_and(|(old, new)| !old.is_same_file(&new))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wal_of_version_0_1_0_is_a_copy_if_it_is_newer_than_the_last_start() {
        let mut history = DiskHistory::default();
        [1000, 2000].into_iter().for_each(|number| history.record_boot(number, <_>::default(), 0));
        for (birth_millis, expected) in [(999, false), (2000, false), (2001, true)] {
            let birth_time = Some(Duration::from_millis(birth_millis));
            let wal_identity = Some(WalIdentity { inode: 1, birth_time });
            let evidence = DiskEvidence { markers: Vec::new(), wal_identity };
            assert_eq!(evidence.is_incomplete(&history, None), expected, "{birth_millis}");
        }
    }
}
