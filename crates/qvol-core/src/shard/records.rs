//! The protocol's durable records. They are JSON, so that a later release can add fields.

use std::{collections::BTreeMap, sync::Arc};

use rangemap::RangeSet;
use serde::{Deserialize, Serialize};
use serde_json::from_slice;

use super::{
    images::ImageRecord,
    rollback::{cohorts::StoredCohorts, witnesses::Witnesses},
    tombstones::Tombstone,
};
use crate::{
    CohortId, DiskHistory, DiskId, Epoch, Image, LogIndex, Member, RecordKey, ReplicaCondition,
    ReplicaId, ReplicaVersion, ResyncLimits, Storage, VolumeConfig, VolumeId, WalIdentity,
};

/// Version 2 has the cohorts' `reboot_number`. An earlier release drops both fields.
pub(super) const NODE_RECORD_VERSION: u32 = 2;

#[derive(Clone, Debug, Default, Hash, Serialize, Deserialize)]
pub(super) struct NodeRecord {
    /// See [`NODE_RECORD_VERSION`]. Version 1 records none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub format_version: Option<u32>,
    pub history: DiskHistory,
    /// As of the last start. `None` until the disk has had a marker, as under version 0.1.0.
    pub wal_identity: Option<WalIdentity>,
    /// `None` up to version 0.2.0.
    pub cohorts: Option<StoredCohorts>,
    /// With `resync_limits_version`, a [`crate::ResyncOverride`].
    pub resync_limits: Option<ResyncLimits>,
    #[serde(default)]
    pub resync_limits_version: u64,
}

#[derive(Clone, Debug, Hash, Serialize, Deserialize)]
pub(super) struct ReplicaRecord {
    pub volume: VolumeId,
    /// The replica is lost if this is no longer the id of the disk.
    pub disk: DiskId,
    /// Zero up to version 0.2.0.
    #[serde(default)]
    pub cohort: CohortId,
    /// A stamp of an earlier boot contradicts nothing: the replica did not exist yet, or has kept its
    /// vote after that evidence.
    #[serde(default, alias = "boot_number")]
    pub first_boot_number: u64,
    /// The last boot in which the replica became complete under a new epoch. The volume has then
    /// continued from whatever that boot recovered.
    #[serde(default)]
    pub continued_boot_number: u64,
    /// What the config's count of rollbacks must reach, because this replica went on from one.
    #[serde(default)]
    pub rollback_count: u32,
    pub promised: Epoch,
    /// `None` while the replica is pending.
    pub config: Option<Arc<VolumeConfig>>,
    pub condition: ReplicaCondition,
    pub resync_cursor: Option<ResyncCursor>,
    /// The replicas that a later config has dropped, until their shards confirm their deletion.
    #[serde(default)]
    pub former_replicas: Vec<Member>,
    /// The space that is kept for the replica until it is a voter.
    #[serde(default)]
    pub required_bytes: u64,
    /// While the replica is pending, this keeps the image of its clone on the disk.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pending_image: Option<Arc<Image>>,
    /// Includes every block that was copied or found as corrupt, or is in an unreadable entry, until a scrub finds it intact.
    pub corrupt_blocks: RangeSet<u64>,
    /// Includes every block that was copied or found as [unconfirmed](crate::BlockRun::is_unconfirmed), and still is.
    #[serde(default, skip_serializing_if = "RangeSet::is_empty")]
    pub unconfirmed_blocks: RangeSet<u64>,
    /// An import has begun, and its result has not been compared with another replica.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub needs_import_comparison: bool,
    /// A replica that a volume was recovered from counts as complete through this index. Otherwise 0.
    #[serde(default)]
    pub recovery_index: LogIndex,
    /// The volume was recovered from this replica, which has defects that its salvage does not rewrite.
    #[serde(default)]
    pub is_damaged_source: bool,
    /// What the last command that the replica refused, or was recovered by, had expected.
    #[serde(default)]
    pub last_decided: Option<ReplicaVersion>,
}

impl ReplicaRecord {
    pub fn new(
        volume: VolumeId,
        history: &DiskHistory,
        cohort: CohortId,
        config: Option<Arc<VolumeConfig>>,
    ) -> Self {
        Self {
            volume,
            disk: history.get_disk(),
            cohort,
            first_boot_number: history.get_boot_number(),
            continued_boot_number: 0,
            rollback_count: 0,
            promised: Epoch::default(),
            config,
            condition: ReplicaCondition::Intact,
            resync_cursor: None,
            former_replicas: Vec::new(),
            required_bytes: 0,
            pending_image: None,
            corrupt_blocks: RangeSet::new(),
            unconfirmed_blocks: RangeSet::new(),
            needs_import_comparison: false,
            recovery_index: 0,
            is_damaged_source: false,
            last_decided: None,
        }
    }

    /// Replaces the config, and remembers the replicas that only the old one has.
    pub fn set_config(&mut self, config: Arc<VolumeConfig>) {
        /// A forgotten replica that misses the volume's deletion too is left to the operator.
        const MAX_FORMER_COUNT: usize = 64;
        let former = &mut self.former_replicas;
        former.extend(self.config.iter().flat_map(|old| old.list_replicas()));
        former.retain(|it| !config.list_replicas().any(|current| current == *it));
        former.drain(..former.len().saturating_sub(MAX_FORMER_COUNT));
        (self.config, self.pending_image) = (Some(config), None);
    }

    /// Returns the image that the replica reads, or will read. Its disk must not free that.
    pub fn get_image(&self) -> Option<&Arc<Image>> {
        self.config.as_ref().map_or(&self.pending_image, |config| &config.image).as_ref()
    }
}

/// The blocks below `next_block` are complete through `commit_index`.
#[derive(Clone, Copy, Debug, Hash, Serialize, Deserialize)]
pub(super) struct ResyncCursor {
    pub commit_index: LogIndex,
    pub next_block: u64,
}

pub(super) fn save_record(storage: &mut impl Storage, key: RecordKey, value: &impl Serialize) {
    let bytes = serde_json::to_vec(value).expect("records have no map with non-string keys");
    storage.put_record(key, bytes.into());
}

/// Guessing at such a record could discard a promise or a replica, so the node does not start.
#[derive(Debug, thiserror::Error)]
#[error(
    "the stored record {key:?} does not decode ({cause}); a later version of qvol probably wrote it, \
     so start that version"
)]
pub struct RecordError {
    key: RecordKey,
    cause: serde_json::Error,
}

/// All records of one disk.
#[derive(Default)]
pub(super) struct Records {
    pub node: Option<NodeRecord>,
    pub witnesses: Witnesses,
    pub replicas: BTreeMap<ReplicaId, ReplicaRecord>,
    pub tombstones: BTreeMap<VolumeId, Tombstone>,
    pub images: BTreeMap<ReplicaId, ImageRecord>,
}

impl Records {
    pub fn load(storage: &impl Storage) -> Result<Self, RecordError> {
        let mut records = Self::default();
        for (key, bytes) in storage.list_records() {
            records.insert(key, &bytes).map_err(|cause| RecordError { key, cause })?;
        }
        Ok(records)
    }

    fn insert(&mut self, key: RecordKey, bytes: &[u8]) -> serde_json::Result<()> {
        match key {
            RecordKey::Node => self.node = Some(from_slice(bytes)?),
            RecordKey::Witness(node) => self.witnesses.restore(node, from_slice(bytes)?),
            RecordKey::Replica(id) => drop(self.replicas.insert(id, from_slice(bytes)?)),
            RecordKey::Image(tree) => drop(self.images.insert(tree, from_slice(bytes)?)),
            RecordKey::Tombstone(volume) => {
                drop(self.tombstones.insert(volume, Tombstone::decode(bytes)?))
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use qvol_testing::{get_golden_path, golden::check_json};

    use super::*;

    #[test]
    fn stored_records_match_their_golden_bytes() {
        check_json::<NodeRecord>(get_golden_path!("node-record"));
        check_json::<Vec<crate::WitnessedStamp>>(get_golden_path!("witness-record"));
        check_json::<ReplicaRecord>(get_golden_path!("replica-record"));
        check_json::<ImageRecord>(get_golden_path!("image-record"));
        // A tombstone is a config and this.
        check_json::<super::super::tombstones::Settlement>(get_golden_path!("settlement"));
    }
}
