//! Gives cohorts to the replicas of a disk that version 0.2.0 or an earlier one has written.
//!
//! Those versions kept evidence under the disk's id, or under an *alias* that a start on a copy had
//! drawn. Each such id becomes a cohort, so that the old markers and witness records stay valid.

use serde::Deserialize;

use super::verdict::find_lost_cohorts;
use crate::shard::{context::Context, disk::Disk, replicas::Replicas};
use crate::{CohortId, DiskId, RecordKey, ReplicaCondition, Stamp, Storage};

#[derive(Default, Deserialize)]
#[serde(default)]
struct LegacyHistory {
    aliases: Vec<DiskId>,
    is_aliased: bool,
}

/// The former fields of a node record.
#[derive(Default, Deserialize)]
#[serde(default)]
struct LegacyRecord {
    history: LegacyHistory,
}

pub(super) struct LegacyDisk {
    disk: DiskId,
    history: LegacyHistory,
}

impl LegacyDisk {
    /// Must precede the first save of the node record, which drops the former fields.
    pub fn load(disk: &Disk<impl Storage>) -> Self {
        let stored = disk.storage.list_records().into_iter().find(|it| it.0 == RecordKey::Node);
        let record = stored.and_then(|(_, bytes)| serde_json::from_slice(&bytes).ok());
        let LegacyRecord { history } = record.unwrap_or_default();
        Self { disk: disk.record.history.get_disk(), history }
    }

    /// Returns the id under which the last start kept its evidence.
    pub fn get_published_id(&self) -> DiskId {
        let alias = self.history.aliases.last().filter(|_| self.history.is_aliased);
        *alias.unwrap_or(&self.disk)
    }

    pub fn list_ids(&self) -> Vec<DiskId> {
        [self.disk].iter().chain(&self.history.aliases).copied().collect()
    }

    /// Puts the intact replicas under the published id, and the others under that of their original.
    ///
    /// A marker of any id applied to each replica that its boot may have held. `stamps` get that
    /// check once more, since only the replica's own cohort counts from now on.
    pub fn assign_cohorts(
        &self,
        context: &mut Context,
        disk: &mut Disk<impl Storage>,
        replicas: &mut Replicas,
        stamps: &[Stamp],
    ) {
        // A boot is compared with what the next one has recovered.
        let mut history = disk.record.history.clone();
        history.record_boot(u64::MAX, context.incarnation, disk.storage.get_durable_position());
        let lost_cohorts = find_lost_cohorts(&history, stamps);
        let ids = Vec::from_iter(self.list_ids().iter().map(|id| CohortId(id.0)));
        // A crash can interrupt this loop.
        for replica in replicas.values_mut().filter(|it| it.record.cohort == CohortId::default()) {
            let id = if replica.is_intact() { self.get_published_id() } else { self.disk };
            let record = &mut replica.record;
            let boot_number = record.first_boot_number;
            record.cohort = CohortId(id.0);
            let other_ids = ids.iter().filter(|id| **id != record.cohort);
            if other_ids.filter_map(|id| lost_cohorts.get(id)).any(|lost| *lost >= boot_number) {
                let reason = "the disk lacks writes that its marker saw".to_owned();
                replica.set_condition(context, disk, ReplicaCondition::Lost(reason));
            }
            replica.save(disk);
        }
    }
}
