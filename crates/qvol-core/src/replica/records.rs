//! The protocol's durable records. They are JSON, so that a later release can add fields.

use std::sync::Arc;

use rangemap::RangeSet;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    DiskHistory, DiskId, Epoch, LogIndex, RecordKey, ReplicaCondition, ResyncLimits, Storage,
    VolumeConfig, VolumeId,
};

#[derive(Clone, Debug, Default, Hash, Serialize, Deserialize)]
pub(super) struct NodeRecord {
    pub history: DiskHistory,
    pub is_draining: bool,
    pub resync_limits: Option<ResyncLimits>,
}

#[derive(Clone, Debug, Hash, Serialize, Deserialize)]
pub(super) struct ReplicaRecord {
    pub volume: VolumeId,
    /// The replica is lost if this is no longer the id of the disk.
    pub disk: DiskId,
    /// The boot of that disk which created the replica.
    pub boot_number: u64,
    pub promised: Epoch,
    /// `None` while the replica is pending.
    pub config: Option<Arc<VolumeConfig>>,
    pub condition: ReplicaCondition,
    pub resync_cursor: Option<ResyncCursor>,
    /// Includes every block that a resync has copied as corrupt, until a scrub finds it intact.
    pub corrupt_blocks: RangeSet<u64>,
}

impl ReplicaRecord {
    pub fn new(volume: VolumeId, history: &DiskHistory, config: Option<Arc<VolumeConfig>>) -> Self {
        Self {
            volume,
            disk: history.get_disk(),
            boot_number: history.get_boot_number(),
            promised: Epoch::default(),
            config,
            condition: ReplicaCondition::Intact,
            resync_cursor: None,
            corrupt_blocks: RangeSet::new(),
        }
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

pub(super) fn decode_record<T: DeserializeOwned>(key: RecordKey, bytes: &[u8]) -> Option<T> {
    serde_json::from_slice(bytes)
        .inspect_err(|error| tracing::error!(?key, %error, "ignoring an undecodable record"))
        .ok()
}
