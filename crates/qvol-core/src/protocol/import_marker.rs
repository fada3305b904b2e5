//! Creates a volume with the snapshot [`IMPORT_MARKER`], so that no client opens it before its import.

use crate::{IMPORT_MARKER, Snapshot, SnapshotId, VolumeConfig};

impl VolumeConfig {
    /// For a first config.
    pub fn add_import_marker(&mut self, id: SnapshotId) {
        let marker = Snapshot {
            id,
            name: IMPORT_MARKER.to_owned(),
            config_version: self.version,
            unix_time: self.created_unix_time,
            size_bytes: self.size_bytes,
            cut: 0,
            is_deleted: false,
            is_incomplete: false,
        };
        (self.snapshots.add_snapshot(marker, Default::default()))
            .expect("a first config has no snapshot");
    }
}
