//! The cohorts of one disk, and how votes advance their stamps.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::shard::{context::Context, disk::Disk, replicas::Replicas};
use crate::{CohortId, DiskHistory, DiskMarker, MarkerHeader, Stamp, Storage, WalPosition};

/// For each disk. Beyond this, the cohort without replicas that voted longest ago is evicted. With 8
/// disks, a host's stamps then fit in one witness record.
pub(super) const MAX_COHORT_COUNT: usize = 40;
/// With this many cohorts of intact replicas, a new replica joins one, even if it is idle.
const MAX_INTACT_COHORT_COUNT: usize = 4;

/// What the node record holds. It is saved at a cohort's first vote in a boot, and not at the others.
#[derive(Clone, Debug, Default, Hash, Serialize, Deserialize)]
pub(crate) struct StoredCohorts {
    pub(super) stamps: Vec<Stamp>,
    /// These have voted in the last boot, at any position up to the one that the next boot recovers.
    pub(super) voters: BTreeSet<CohortId>,
    /// See [`Cohorts::reboot_number`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) reboot_number: Option<u64>,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Cohorts {
    /// The last start that found no runtime marker, and so would not notice a revert of the whole
    /// machine. It outlasts a restart, until the wait for the other voters has ended.
    pub(super) reboot_number: Option<u64>,
    /// Has the latest stamp of each cohort that the disk, a marker or a witness has shown.
    marker: DiskMarker,
    /// The cohorts that have voted in this boot.
    voters: BTreeSet<CohortId>,
    /// The cohorts whose stamps have come from a witness in this boot.
    adopted: BTreeSet<CohortId>,
    /// This process has created it, so no other copy of the disk has its members.
    created: Option<CohortId>,
}

impl Cohorts {
    pub(super) fn new(header: MarkerHeader) -> Self {
        Self { marker: DiskMarker { header, stamps: Vec::new() }, ..Self::default() }
    }

    pub fn get_marker(&self) -> &DiskMarker {
        &self.marker
    }

    pub fn get_stamp(&self, cohort: CohortId) -> Option<Stamp> {
        self.marker.stamps.iter().find(|stamp| stamp.cohort == cohort).copied()
    }

    pub fn to_stored(&self) -> StoredCohorts {
        StoredCohorts {
            stamps: self.marker.stamps.clone(),
            voters: self.voters.clone(),
            reboot_number: self.reboot_number,
        }
    }

    /// Returns the stamps that each heartbeat carries, and the others. Those are constant in this
    /// boot and are not `occupied` by replicas, so a peer needs them only once.
    pub fn partition_stamps(&self, occupied: &BTreeSet<CohortId>) -> (Vec<Stamp>, Vec<Stamp>) {
        let sets = [occupied, &self.voters, &self.adopted];
        self.marker.stamps.iter().partition(|it| sets.iter().any(|set| set.contains(&it.cohort)))
    }

    /// Keeps the later of `stamp` and its cohort's. Returns false if the cohort is unknown.
    pub fn raise_stamp(&mut self, stamp: Stamp) -> bool {
        let own = self.marker.stamps.iter_mut().find(|own| own.cohort == stamp.cohort);
        own.map(|own| *own = std::cmp::max_by_key(stamp, *own, Stamp::get_order)).is_some()
    }

    /// As [`Self::raise_stamp`], but adds an unknown cohort.
    pub(super) fn merge_stamp(&mut self, stamp: Stamp, replicas: &Replicas) {
        if self.raise_stamp(stamp) {
            return;
        }
        let DiskMarker { header, stamps } = &mut self.marker;
        stamps.push(stamp);
        if stamps.len() <= MAX_COHORT_COUNT {
            return;
        }
        let occupied = list_occupied_cohorts(replicas);
        let is_evictable = |cohort| !occupied.contains(&cohort) && Some(cohort) != self.created;
        let evictable = stamps.iter().enumerate().filter(|(_, it)| is_evictable(it.cohort));
        if let Some((index, _)) = evictable.min_by_key(|(_, it)| it.get_order()) {
            let evicted = stamps.swap_remove(index);
            self.voters.remove(&evicted.cohort);
            self.adopted.remove(&evicted.cohort);
            let min_boot_number = header.boot_number.min(evicted.boot_number + 1);
            header.min_boot_number = header.min_boot_number.max(min_boot_number);
        }
    }

    /// Takes a witness's `stamp`, so that the markers and later peers get it too.
    pub(super) fn adopt_stamp(&mut self, stamp: Stamp, replicas: &Replicas) {
        if self.get_stamp(stamp.cohort).is_none_or(|own| own.get_order() < stamp.get_order()) {
            self.adopted.insert(stamp.cohort);
            self.merge_stamp(stamp, replicas);
        }
    }

    /// Whether `history` holds a vote of `cohort` from a later boot than `boot_number`.
    pub(super) fn has_later_vote(
        &self,
        history: &DiskHistory,
        cohort: CohortId,
        boot_number: u64,
    ) -> bool {
        let is_later = |own: Stamp| own.boot_number > boot_number && !history.lacks_stamp(&own);
        (self.voters.contains(&cohort) && history.get_boot_number() > boot_number)
            || self.get_stamp(cohort).is_some_and(is_later)
    }

    /// Returns the cohorts whose last vote the disk holds.
    pub(super) fn list_uncontradicted(&self, history: &DiskHistory) -> Vec<CohortId> {
        let stamps = self.marker.stamps.iter().filter(|stamp| !history.lacks_stamp(stamp));
        stamps.map(|stamp| stamp.cohort).collect()
    }
}

fn list_occupied_cohorts(replicas: &Replicas) -> BTreeSet<CohortId> {
    // `collect` would sort one item for each replica, although they share a few cohorts.
    let mut cohorts = BTreeSet::new();
    cohorts.extend(replicas.values().map(|replica| replica.record.cohort));
    cohorts
}

impl<S: Storage> Disk<S> {
    /// Must precede the sync of each vote of `cohort`, so that the next start knows of it.
    pub fn prepare_vote(&mut self, cohort: CohortId) {
        if self.cohorts.voters.insert(cohort) {
            self.save_node_record();
        }
    }

    /// Follows the sync through `position`, and precedes the reply.
    pub fn finish_vote(&mut self, cohort: CohortId, position: WalPosition) {
        self.cohorts.raise_stamp(self.record.history.build_stamp(cohort, position));
    }

    /// Returns the cohort for a new replica.
    ///
    /// Its votes would disqualify an existing cohort on every other copy of the disk. So it joins one
    /// only if a vote of this boot has done that already, or if the disk has too many.
    pub fn choose_cohort(&mut self, context: &mut Context, replicas: &mut Replicas) -> CohortId {
        let intact = replicas.update_totals(context, self).intact_cohorts.list_keys();
        let has_too_many = intact.len() >= MAX_INTACT_COHORT_COUNT;
        let joinable = intact.filter(|it| has_too_many || self.cohorts.voters.contains(it));
        let latest = joinable.max_by_key(|it| self.cohorts.get_stamp(*it).map(|it| it.get_order()));
        latest.unwrap_or_else(|| self.get_or_create_cohort(context, replicas))
    }

    /// Returns the cohort that this process has created.
    pub(super) fn get_or_create_cohort(
        &mut self,
        context: &mut Context,
        replicas: &Replicas,
    ) -> CohortId {
        if let Some(cohort) = self.cohorts.created {
            return cohort;
        }
        let cohort = CohortId(context.rng.u64(1..));
        self.cohorts.created = Some(cohort);
        self.cohorts.merge_stamp(self.record.history.build_stamp(cohort, 0), replicas);
        self.prepare_vote(cohort);
        cohort
    }
}
