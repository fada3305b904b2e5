//! Tells the gateway what has changed in the shard.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use super::{ReplicaSet, context::Context};
use crate::{
    Incident, MarkerState, NodeId, ReplicaId, ShardUpdate, Storage,
    protocol::updates::{DiskSummary, ReplicaSummary},
    timing::LEASE_INTERVAL,
};

/// Holds what the gateway has been sent. The default sends the whole state next.
#[derive(Clone, Debug, Default)]
pub(super) struct Publisher {
    next_sequence: u64,
    sent_at: Duration,
    disk: Option<DiskSummary>,
    replicas: BTreeMap<ReplicaId, ReplicaSummary>,
    incidents: Vec<Incident>,
    checked_witnesses: BTreeSet<NodeId>,
}

impl Publisher {
    /// Returns `None` if nothing has changed, and the last update is recent.
    pub fn build_update(
        &mut self,
        context: &Context,
        set: &mut ReplicaSet<impl Storage>,
        marker: MarkerState,
    ) -> Option<ShardUpdate> {
        let is_whole = self.next_sequence == 0;
        let disk = summarize_disk(context, set, marker);
        let old_incidents = std::mem::replace(&mut self.incidents, context.incidents.list_all());
        let incidents = self.incidents.iter().filter(|it| !old_incidents.contains(it)).cloned();
        let incidents = Vec::from_iter(incidents);
        let mut tombstones = std::mem::take(&mut set.new_tombstones);
        if is_whole {
            tombstones = set.tombstones.values().cloned().collect();
        }
        let deleted = self.replicas.extract_if(.., |id, _| !set.replicas.contains_key(id));
        let deleted_replicas = deleted.map(|(id, _)| id).collect();
        let checked = set.rollback_check.list_checked_peers();
        let update = ShardUpdate {
            incarnation: context.incarnation,
            sequence: self.next_sequence,
            now: context.now,
            checked_witnesses: checked.filter(|it| self.checked_witnesses.insert(*it)).collect(),
            replicas: set.list_summaries(context).filter_map(|it| self.find_change(it)).collect(),
            witness_requests: set.rollback_check.take_requests(),
            witnesses: if is_whole { set.disk.witnesses.list_by_node() } else { Vec::new() },
            disk,
            deleted_replicas,
            tombstones,
            incidents,
        };
        let is_empty = self.disk.as_ref() == Some(&update.disk)
            && update.replicas.is_empty()
            && update.deleted_replicas.is_empty()
            && update.tombstones.is_empty()
            && update.incidents.is_empty()
            && update.checked_witnesses.is_empty()
            && update.witness_requests.is_empty();
        if is_empty && context.get_elapsed(self.sent_at) < LEASE_INTERVAL {
            return None;
        }
        self.disk = Some(update.disk.clone());
        self.next_sequence += 1;
        self.sent_at = context.now;
        Some(update)
    }

    fn find_change(&mut self, mut summary: ReplicaSummary) -> Option<ReplicaSummary> {
        let id = summary.status.replica;
        if self.replicas.get(&id) == Some(&summary) {
            return None;
        }
        let old = self.replicas.insert(id, summary.clone());
        if old.is_some_and(|old| old.status.config == summary.status.config) {
            summary.status.config = None;
        }
        Some(summary)
    }
}

fn summarize_disk(
    context: &Context,
    set: &ReplicaSet<impl Storage>,
    marker: MarkerState,
) -> DiskSummary {
    let record = &set.disk.record;
    DiskSummary {
        id: record.history.get_disk(),
        boot_number: record.history.get_boot_number(),
        position: set.disk.get_published_position(),
        space: set.disk.storage.get_space(),
        marker,
        is_draining: record.is_draining,
        resync_limits: set.get_resync_limits(context),
        counters: context.counters.clone(),
    }
}
