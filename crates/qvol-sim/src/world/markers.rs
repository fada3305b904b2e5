//! What a host knows of its data directory from outside it.

use std::{collections::BTreeMap, time::Duration};

use qvol_core::{DiskEvidence, DiskId, DiskMarker, DiskPosition, WalIdentity};

/// The longest that a running node's saved marker lags.
const SAVE_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Clone, Default)]
pub(super) struct Markers {
    by_disk: BTreeMap<DiskId, DiskMarker>,
    /// Of the last save.
    saved_at: Duration,
    wal_inode: u64,
}

impl Markers {
    pub fn build_evidence(&self) -> DiskEvidence {
        DiskEvidence {
            markers: self.by_disk.values().copied().collect(),
            wal_identity: Some(WalIdentity { inode: self.wal_inode, birth_time: None }),
        }
    }

    /// Saves `position` if it is the first of its start, or if a save is due.
    pub fn save_progress(&mut self, position: DiskPosition, now: Duration) {
        let saved = self.by_disk.get(&position.disk).map(|marker| marker.position);
        if saved.is_none_or(|saved| saved.boot_number != position.boot_number)
            || now >= self.saved_at + SAVE_INTERVAL
        {
            self.saved_at = now;
            self.save(DiskMarker { position, is_clean_stop: false });
        }
    }

    pub fn save(&mut self, marker: DiskMarker) {
        self.by_disk.insert(marker.position.disk, marker);
    }

    pub fn rewind_positions(&mut self) {
        self.by_disk.values_mut().for_each(|marker| marker.position.position = 0);
    }

    pub fn is_newer_than(&self, other: DiskPosition) -> bool {
        self.by_disk.get(&other.disk).is_some_and(|DiskMarker { position, .. }| {
            (position.boot_number, position.position) > (other.boot_number, other.position)
        })
    }

    pub fn replace_wal_file(&mut self, rng: &mut fastrand::Rng) {
        self.wal_inode = rng.u64(..);
    }

    pub fn restore_wal_file(&mut self, older: &Self) {
        self.wal_inode = older.wal_inode;
    }
}
