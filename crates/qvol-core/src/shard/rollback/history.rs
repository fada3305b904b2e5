//! The starts of a disk, and the stamps that they can lack.

use serde::{Deserialize, Serialize};

use crate::{CohortId, DiskId, Incarnation, Slot, WalPosition};

/// A durable state of a disk that holds a vote of `cohort`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Stamp {
    /// Up to version 0.2.0, all replicas of a disk shared the disk's id.
    #[serde(alias = "disk")]
    pub cohort: CohortId,
    /// Grows with each start on the disk.
    pub boot_number: u64,
    pub incarnation: Incarnation,
    pub position: WalPosition,
}

impl Stamp {
    /// Orders the stamps of one cohort.
    pub fn get_order(&self) -> (u64, WalPosition) {
        (self.boot_number, self.position)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Boot {
    number: u64,
    incarnation: Incarnation,
    recovered: WalPosition,
}

/// The stamps that a disk has lost if it was rolled back just before its latest start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct DiskRestart {
    pub slot: Slot,
    boot_number: u64,
    /// The boot before the latest, and the position that the latest recovered.
    recovered: (u64, WalPosition),
}

impl DiskRestart {
    /// `stamp` must be of the disk in `self.slot`.
    pub(crate) fn is_contradicted_by(&self, stamp: &Stamp) -> bool {
        stamp.boot_number != self.boot_number && stamp.get_order() > self.recovered
    }
}

/// The recent starts on one disk, each with the position that it recovered.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct History<Id> {
    #[serde(alias = "disk")]
    id: Id,
    /// A stamp of an earlier boot contradicts nothing.
    first_boot_number: u64,
    boots: Vec<Boot>,
    /// Version 0.2.0 drew an alias at each start on a copy, and applied the evidence under `id` or any
    /// alias to all replicas. So the cohorts with these ids share their evidence.
    #[serde(default)]
    aliases: Vec<Id>,
}

pub type DiskHistory = History<DiskId>;
/// What another host needs to check the stamps of one cohort.
pub type CohortHistory = History<CohortId>;

impl<Id> History<Id> {
    pub(crate) fn get_boot_number(&self) -> u64 {
        self.boots.last().map_or(0, |boot| boot.number)
    }

    /// Whether the disk lacks the state that `stamp` names.
    pub(crate) fn lacks_stamp(&self, stamp: &Stamp) -> bool {
        if stamp.boot_number < self.first_boot_number {
            return false;
        }
        let mut boots = self.boots.iter().skip_while(|boot| boot.number != stamp.boot_number);
        boots.next().is_none_or(|boot| boot.incarnation != stamp.incarnation)
            || boots.next().is_some_and(|next| next.recovered < stamp.position)
    }
}

impl DiskHistory {
    /// A witness that was away for more starts than this can no longer be checked.
    const MAX_BOOT_COUNT: usize = 64;

    pub(crate) fn new(id: DiskId) -> Self {
        Self { id, ..Self::default() }
    }

    pub(crate) fn get_disk(&self) -> DiskId {
        self.id
    }

    /// Returns the disk's id, and then its aliases.
    pub(super) fn list_ids(&self) -> impl Iterator<Item = DiskId> {
        [self.id].into_iter().chain(self.aliases.iter().copied())
    }

    /// Returns the other cohorts that share the evidence of `cohort`.
    pub(super) fn list_aliases(&self, cohort: CohortId) -> impl Iterator<Item = CohortId> {
        let is_legacy = self.list_ids().any(|id| id.0 == cohort.0);
        self.list_ids().map(|id| CohortId(id.0)).filter(move |id| is_legacy && *id != cohort)
    }

    /// Adds a boot whose number is at least `min_number`, and above every earlier one.
    pub(crate) fn record_boot(
        &mut self,
        min_number: u64,
        incarnation: Incarnation,
        recovered: WalPosition,
    ) {
        let number = min_number.max(self.get_boot_number() + 1);
        self.boots.push(Boot { number, incarnation, recovered });
        if self.boots.len() > Self::MAX_BOOT_COUNT {
            self.first_boot_number = self.boots.remove(0).number + 1;
        }
    }

    /// Returns the stamp of a vote at `position` in the latest boot.
    pub(crate) fn build_stamp(&self, cohort: CohortId, position: WalPosition) -> Stamp {
        let boot = self.boots.last().expect("a start is recorded before any vote");
        Stamp { cohort, boot_number: boot.number, incarnation: boot.incarnation, position }
    }

    /// Returns a stamp for a cohort whose last vote is unknown. One of the latest boot would disqualify
    /// the other copies of the disk.
    pub(crate) fn build_oldest_stamp(&self, cohort: CohortId) -> Stamp {
        let boot = self.boots.first().expect("a start is recorded before any stamp");
        Stamp { cohort, boot_number: boot.number, incarnation: boot.incarnation, position: 0 }
    }

    /// Returns `None` at the first start.
    pub(crate) fn get_restart(&self, slot: Slot) -> Option<DiskRestart> {
        let [previous, latest] = self.boots.last_chunk()?;
        let recovered = (previous.number, latest.recovered);
        Some(DiskRestart { slot, boot_number: latest.number, recovered })
    }

    /// Leaves out the boots before `first_boot_number`.
    pub(crate) fn build_cohort_history(
        &self,
        id: CohortId,
        first_boot_number: u64,
    ) -> CohortHistory {
        let first_boot_number = self.first_boot_number.max(first_boot_number);
        let boots = self.boots.iter().filter(|boot| boot.number >= first_boot_number);
        let aliases = self.list_aliases(id).collect();
        CohortHistory { id, first_boot_number, boots: boots.copied().collect(), aliases }
    }
}

impl CohortHistory {
    pub(crate) fn is_contradicted_by(&self, stamp: &Stamp) -> bool {
        (stamp.cohort == self.id || self.aliases.contains(&stamp.cohort)) && self.lacks_stamp(stamp)
    }

    /// Returns the last `boot_count` boots, unless there is only one, which no rollback precedes.
    pub(crate) fn get_restarts(&self, boot_count: usize) -> Option<Self> {
        let first_index = self.boots.len().saturating_sub(boot_count);
        let boots = self.boots[first_index..].to_vec();
        let first_boot_number =
            if first_index == 0 { self.first_boot_number } else { boots[0].number };
        let aliases = self.aliases.clone();
        (boots.len() > 1).then_some(Self { id: self.id, first_boot_number, boots, aliases })
    }
}
