//! Gives cohorts to the replicas of a disk that version 0.2.0 or an earlier one has written.
//!
//! Those versions kept evidence under the disk's id, or under an *alias* that a start on a copy had
//! drawn. Each such id becomes a cohort, so that the old markers and witness records stay valid.

use std::collections::BTreeMap;

use serde::Deserialize;

use super::verdict::find_lost_cohorts;
use crate::shard::{context::Context, disk::Disk, replicas::Replicas};
use crate::{CohortId, DiskId, RecordKey, ReplicaCondition, ReplicaId, Stamp, Storage};

#[derive(Default, Deserialize)]
#[serde(default)]
struct LegacyHistory {
    aliases: Vec<DiskId>,
    is_aliased: bool,
}

/// The former fields of a node record or of a replica record.
#[derive(Default, Deserialize)]
#[serde(default)]
struct LegacyRecord {
    history: LegacyHistory,
    boot_number: u64,
}

pub(super) struct LegacyDisk {
    disk: DiskId,
    history: LegacyHistory,
    /// The boot that created each replica.
    boot_numbers: BTreeMap<ReplicaId, u64>,
}

impl LegacyDisk {
    /// Must precede the first save of a record, which drops the former fields.
    pub fn load(disk: &Disk<impl Storage>) -> Self {
        let (mut history, mut boot_numbers) = (LegacyHistory::default(), BTreeMap::new());
        for (key, bytes) in disk.storage.list_records() {
            let decode = || serde_json::from_slice::<LegacyRecord>(&bytes).unwrap_or_default();
            match key {
                RecordKey::Node => history = decode().history,
                RecordKey::Replica(id) => _ = boot_numbers.insert(id, decode().boot_number),
                _ => {}
            }
        }
        Self { disk: disk.record.history.get_disk(), history, boot_numbers }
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
            let boot_number = self.boot_numbers[&replica.id];
            let record = &mut replica.record;
            record.cohort = CohortId(id.0);
            record.continued_boot_number = record.continued_boot_number.max(boot_number);
            let other_ids = ids.iter().filter(|id| **id != record.cohort);
            if other_ids.filter_map(|id| lost_cohorts.get(id)).any(|lost| *lost >= boot_number) {
                let reason = "the disk lacks writes that its marker saw".to_owned();
                replica.set_condition(context, disk, ReplicaCondition::Lost(reason));
            }
            replica.save(disk);
        }
    }
}
