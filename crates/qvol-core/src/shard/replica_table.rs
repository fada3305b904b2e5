//! Stores the replicas of one disk, so that no message has to visit all of them. See `journal/dense-hosts.md`.
//!
//! Any mutable access counts as a change. The totals and the published summaries follow only those.

use std::{collections::BTreeSet, time::Duration};

use indexmap::IndexMap;
use rustc_hash::FxBuildHasher;

use super::{
    acceptor::Replica,
    context::Context,
    disk::Disk,
    totals::{Contribution, Totals},
};
use crate::{ReplicaId, Storage, VolumeId, flow::DeadlineQueue};

#[derive(Clone, Debug)]
struct Row {
    replica: Replica,
    /// What the totals have of the replica.
    contribution: Option<Contribution>,
    /// Whether the replica is in the lists of these names.
    is_uncounted: bool,
    is_unpublished: bool,
}

impl Row {
    /// For a scan of all rows, which the tests count.
    fn visit_replica(&self) -> &Replica {
        #[cfg(test)]
        crate::density_tests::record_visit();
        &self.replica
    }

    fn record_change(&mut self, uncounted: &mut Vec<ReplicaId>) -> &mut Replica {
        if !std::mem::replace(&mut self.is_uncounted, true) {
            uncounted.push(self.replica.id);
        }
        &mut self.replica
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct ReplicaTable {
    rows: IndexMap<ReplicaId, Row, FxBuildHasher>,
    /// Only [`Self::insert`] changes the volume of a replica.
    by_volume: BTreeSet<(VolumeId, ReplicaId)>,
    totals: Totals,
    /// The replicas that have changed since the totals were updated, and then since they were published.
    uncounted: Vec<ReplicaId>,
    unpublished: Vec<ReplicaId>,
    /// Those that have been removed since the last publication.
    removed: Vec<ReplicaId>,
    /// When a replica counts as changed without an access.
    expiries: DeadlineQueue<ReplicaId>,
}

impl ReplicaTable {
    pub fn len(&self) -> usize {
        self.rows.len()
    }

    pub fn get(&self, id: &ReplicaId) -> Option<&Replica> {
        self.rows.get(id).map(|row| &row.replica)
    }

    pub fn get_mut(&mut self, id: &ReplicaId) -> Option<&mut Replica> {
        Some(self.rows.get_mut(id)?.record_change(&mut self.uncounted))
    }

    pub fn values(&self) -> impl Iterator<Item = &Replica> {
        self.rows.values().map(Row::visit_replica)
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut Replica> {
        self.select_mut(|_| true)
    }

    /// Unlike a filter of [`Self::values_mut`], it counts the other replicas as unchanged.
    pub fn select_mut(
        &mut self,
        predicate: impl Fn(&Replica) -> bool,
    ) -> impl Iterator<Item = &mut Replica> {
        let rows = self.rows.values_mut().filter(move |row| predicate(row.visit_replica()));
        rows.map(|row| row.record_change(&mut self.uncounted))
    }

    pub fn find_by_volume(&self, volume: VolumeId) -> impl Iterator<Item = &Replica> {
        let keys = self.by_volume.range((volume, ReplicaId(0))..=(volume, ReplicaId(u64::MAX)));
        keys.map(|(_, id)| &self.rows[id].replica)
    }

    pub fn find_ids(
        &self,
        volume: VolumeId,
        predicate: impl Fn(&Replica) -> bool,
    ) -> Vec<ReplicaId> {
        self.find_by_volume(volume).filter(|it| predicate(it)).map(|it| it.id).collect()
    }

    /// Applies `update` to each replica of `volume`.
    pub fn update_volume(&mut self, volume: VolumeId, mut update: impl FnMut(&mut Replica)) {
        for (_, id) in self.by_volume.range((volume, ReplicaId(0))..=(volume, ReplicaId(u64::MAX)))
        {
            update(self.rows[id].record_change(&mut self.uncounted));
        }
    }

    /// Replaces any replica of the same id.
    pub fn insert(&mut self, replica: Replica) {
        let id = replica.id;
        self.remove(id);
        self.by_volume.insert((replica.record.volume, id));
        let row = Row { replica, contribution: None, is_uncounted: true, is_unpublished: false };
        self.rows.insert(id, row);
        self.uncounted.push(id);
    }

    pub fn remove(&mut self, id: ReplicaId) {
        let Some(Row { replica, contribution, .. }) = self.rows.swap_remove(&id) else { return };
        self.by_volume.remove(&(replica.record.volume, id));
        contribution.inspect(|it| self.totals.remove_replica(id, it));
        self.expiries.set_deadline(id, None);
        self.removed.push(id);
    }

    /// Counts the changes, and returns the result. What the storage or the time changes by itself, such
    /// as the allocated bytes, is as old as the replica's summary.
    pub fn update_totals(&mut self, context: &Context, disk: &Disk<impl Storage>) -> &Totals {
        for id in self.uncounted.drain(..) {
            let Some(row) = self.rows.get_mut(&id) else { continue };
            row.is_uncounted = false;
            let new = Contribution::new(context, disk, &row.replica, row.contribution.as_ref());
            if row.contribution.as_ref() != Some(&new) {
                row.contribution.take().inspect(|old| self.totals.remove_replica(id, old));
                self.totals.add_replica(id, row.contribution.insert(new));
            }
            if !std::mem::replace(&mut row.is_unpublished, true) {
                self.unpublished.push(id);
            }
        }
        &self.totals
    }

    /// Returns what the last [`Self::update_totals`] has counted for the replica `id`.
    pub fn get_reserved_bytes(&self, id: ReplicaId) -> Option<u64> {
        self.rows.get(&id)?.contribution.as_ref()?.reserved_bytes
    }

    pub fn expire_summaries(&mut self) {
        self.values_mut().for_each(drop);
    }

    /// Passes each replica whose summary may have changed to `publish`, which returns until when the new
    /// summary holds. Returns the replicas that have been removed.
    pub fn publish_changes(
        &mut self,
        context: &Context,
        disk: &Disk<impl Storage>,
        mut publish: impl FnMut(&Replica) -> Duration,
    ) -> Vec<ReplicaId> {
        while let Some(id) = self.expiries.pop_due(context.now) {
            self.get_mut(&id);
        }
        self.update_totals(context, disk);
        for id in self.unpublished.drain(..) {
            if let Some(row) = self.rows.get_mut(&id) {
                row.is_unpublished = false;
                self.expiries.set_deadline(id, Some(publish(&row.replica)));
            }
        }
        self.removed.drain(..).filter(|id| !self.rows.contains_key(id)).collect()
    }
}
