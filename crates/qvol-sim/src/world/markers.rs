//! What a host knows of its data directory from outside it.

use std::{collections::BTreeMap, time::Duration};

use qvol_core::{DiskEvidence, DiskId, DiskMarker, WalIdentity, WalPosition};

/// The longest that the sync of a running node's marker lags.
const SYNC_INTERVAL: Duration = Duration::from_secs(2);

type MarkerFiles = BTreeMap<DiskId, DiskMarker>;

/// Bounds what a snapshot holds, in the order of [`qvol_core::Stamp::get_order`].
#[derive(Clone, Copy)]
pub(super) struct SnapshotBounds {
    pub disk: DiskId,
    pub min_order: (u64, WalPosition),
    pub max_order: (u64, WalPosition),
}

#[derive(Clone, Default)]
pub(super) struct Markers {
    /// The state directory, in the page cache and on its disk.
    written: MarkerFiles,
    synced: MarkerFiles,
    runtime: MarkerFiles,
    /// What the host would hold without any fault.
    latest: MarkerFiles,
    synced_at: Duration,
    wal_inode: u64,
}

impl Markers {
    pub fn build_evidence(&self) -> DiskEvidence {
        DiskEvidence {
            markers: self.written.values().cloned().collect(),
            partial_markers: self.runtime.values().cloned().collect(),
            wal_identity: Some(WalIdentity { inode: self.wal_inode, birth_time: None }),
            ..DiskEvidence::default()
        }
    }

    pub fn save(&mut self, marker: &DiskMarker, now: Duration) {
        let disk = marker.header.disk;
        let saved = self.written.get(&disk);
        let needs_sync = saved.is_none_or(|saved| marker.needs_sync_since(saved));
        if saved != Some(marker) {
            for files in [&mut self.written, &mut self.runtime, &mut self.latest] {
                files.insert(disk, marker.clone());
            }
        }
        if needs_sync || now >= self.synced_at + SYNC_INTERVAL {
            (self.synced, self.synced_at) = (self.written.clone(), now);
        }
    }

    pub fn lose_power(&mut self) {
        self.written = self.synced.clone();
        self.runtime.clear();
    }

    pub fn remove_state_markers(&mut self) {
        self.written.clear();
        self.synced.clear();
    }

    pub fn restore_state_markers(&mut self, older: &Self) {
        (self.written, self.synced) = (older.synced.clone(), older.synced.clone());
    }

    pub fn rewind_positions(&mut self) {
        let files = [&mut self.written, &mut self.synced, &mut self.runtime];
        for marker in files.into_iter().flat_map(|files| files.values_mut()) {
            marker.stamps.iter_mut().for_each(|stamp| stamp.position = 0);
        }
    }

    /// Whether each cohort that may have voted since the snapshot has a stamp that shows it, in the
    /// runtime marker if `is_runtime`, and otherwise on the state disk.
    pub fn shows_all_votes_since(&self, bounds: SnapshotBounds, is_runtime: bool) -> bool {
        let files = if is_runtime { &self.runtime } else { &self.synced };
        let Some((marker, latest)) = files.get(&bounds.disk).zip(self.latest.get(&bounds.disk))
        else {
            return false;
        };
        let mut votes = latest.stamps.iter().filter(|it| it.get_order() > bounds.min_order);
        votes.all(|vote| {
            let mut stamps = marker.stamps.iter().filter(|it| it.cohort == vote.cohort);
            stamps.any(|it| it == vote || it.get_order() > bounds.max_order)
        })
    }

    pub fn replace_wal_file(&mut self, rng: &mut fastrand::Rng) {
        self.wal_inode = rng.u64(..);
    }

    pub fn restore_wal_file(&mut self, older: &Self) {
        self.wal_inode = older.wal_inode;
    }
}
