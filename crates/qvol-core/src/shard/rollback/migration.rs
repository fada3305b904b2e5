//! Gives cohorts to the replicas of a disk that version 0.2.0 or an earlier one has written.
//!
//! Those versions kept evidence under the disk's id, or under an *alias* that a start on a copy had
//! drawn. Each such id becomes a cohort, so that the old markers and witness records stay valid.

use serde::Deserialize;

use crate::shard::{disk::Disk, replicas::Replicas};
use crate::{CohortId, DiskId, RecordKey, Storage};

#[derive(Default, Deserialize)]
#[serde(default)]
struct LegacyHistory {
    is_aliased: bool,
}

/// The former fields of a node record.
#[derive(Default, Deserialize)]
#[serde(default)]
struct LegacyRecord {
    history: LegacyHistory,
}

/// Puts the intact replicas under the id that the last start published, and the others under the
/// disk's. Returns the published id.
///
/// Must precede the first save of the node record, which drops the former fields.
pub(super) fn assign_legacy_cohorts(
    disk: &mut Disk<impl Storage>,
    replicas: &mut Replicas,
) -> DiskId {
    let stored = disk.storage.list_records().into_iter().find(|it| it.0 == RecordKey::Node);
    let record = stored.and_then(|(_, bytes)| serde_json::from_slice(&bytes).ok());
    let LegacyRecord { history } = record.unwrap_or_default();
    let disk_id = disk.record.history.get_disk();
    let alias = disk.record.history.list_ids().last().filter(|_| history.is_aliased);
    let published_id = alias.unwrap_or(disk_id);
    // A crash can interrupt this loop.
    for replica in replicas.values_mut().filter(|it| it.record.cohort == CohortId::default()) {
        let id = if replica.is_intact() { published_id } else { disk_id };
        replica.record.cohort = CohortId(id.0);
        replica.save(disk);
    }
    published_id
}
