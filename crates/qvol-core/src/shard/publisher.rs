//! Tells the gateway what has changed in the shard.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use super::{
    acceptor::Replica, context::Context, disk::Disk, replicas::Replicas,
    rollback::witness_check::RollbackCheck,
};
use crate::{
    CohortId, Incident, MarkerState, NodeId, ReplicaCondition, ReplicaId, ReplicaStatus,
    ShardUpdate, Storage,
    protocol::updates::{DiskSummary, ReplicaSummary},
    timing::{HOUSEKEEPING_INTERVAL, LEASE_INTERVAL},
};

/// What the storage changes by itself, such as the allocated bytes, is published within the housekeeping
/// interval. On a disk with many replicas, it is within this time for each of them.
const REFRESH_INTERVAL: Duration = Duration::from_millis(1);

/// Holds what the gateway has been sent. The default sends the whole state next.
#[derive(Clone, Debug, Default)]
pub(super) struct Publisher {
    next_sequence: u64,
    sent_at: Duration,
    /// The rest of the last update. Later changes wait for it.
    pages: VecDeque<ShardUpdate>,
    /// `None` if the whole state is next.
    disk: Option<DiskSummary>,
    replicas: BTreeMap<ReplicaId, ReplicaSummary>,
    incidents: Vec<Incident>,
    checked_witnesses: BTreeSet<NodeId>,
    /// Any replica's election depends on this.
    was_starting: bool,
}

impl Publisher {
    /// Sends the whole state next. The sequence continues, so that the loss of that update is a gap too.
    pub fn restart(&mut self) {
        *self = Self { next_sequence: self.next_sequence, ..Self::default() };
    }

    pub fn has_next_page(&self) -> bool {
        !self.pages.is_empty()
    }

    /// Returns `None` if nothing has changed, and the last update is recent.
    pub fn build_update(
        &mut self,
        context: &Context,
        disk: &Disk<impl Storage>,
        replicas: &mut Replicas,
        rollback_check: &mut RollbackCheck,
        marker: MarkerState,
    ) -> Option<ShardUpdate> {
        if let Some(page) = self.pages.pop_front() {
            return Some(ShardUpdate { now: context.now, ..page });
        }
        let is_whole = self.disk.is_none();
        let is_starting = rollback_check.is_starting();
        if std::mem::replace(&mut self.was_starting, is_starting) != is_starting || is_whole {
            replicas.expire_summaries();
        }
        let mut changed_replicas = Vec::new();
        let max_age = HOUSEKEEPING_INTERVAL.max(REFRESH_INTERVAL * replicas.len() as u32);
        let mut deleted_replicas = replicas.publish_changes(context, disk, |replica| {
            let summary = summarize_replica(context, disk, replica, is_starting);
            let expiry = get_summary_expiry(context, replica, &summary.status, max_age);
            changed_replicas.extend(self.find_change(summary));
            expiry
        });
        let old_incidents = std::mem::replace(&mut self.incidents, context.incidents.list_all());
        let incidents = self.incidents.iter().filter(|it| !old_incidents.contains(it)).cloned();
        let incidents = Vec::from_iter(incidents);
        let (tombstones, forgotten_volumes) = replicas.tombstones.take_changes(is_whole);
        deleted_replicas.retain(|id| self.replicas.remove(id).is_some());
        let occupied_cohorts = replicas.update_totals(context, disk).cohorts.list_keys().collect();
        let is_verdict_durable = disk.storage.get_durable_position() >= disk.verdict_position;
        let checked = rollback_check.list_checked_peers().filter(|_| is_verdict_durable);
        let update = ShardUpdate {
            incarnation: context.incarnation,
            sequence: self.next_sequence,
            starts_whole_state: is_whole,
            has_next_page: false,
            now: context.now,
            checked_witnesses: checked.filter(|it| self.checked_witnesses.insert(*it)).collect(),
            replicas: changed_replicas,
            witness_requests: rollback_check.take_requests(),
            witnesses: if is_whole { disk.witnesses.list_by_node() } else { Vec::new() },
            disk: summarize_disk(context, disk, &occupied_cohorts, marker),
            deleted_replicas,
            tombstones,
            forgotten_volumes,
            tombstone_counts: replicas.tombstones.get_counts(),
            incidents,
        };
        let is_empty = self.disk.as_ref() == Some(&update.disk)
            && update.replicas.is_empty()
            && update.deleted_replicas.is_empty()
            && update.tombstones.is_empty()
            && update.forgotten_volumes.is_empty()
            && update.incidents.is_empty()
            && update.checked_witnesses.is_empty()
            && update.witness_requests.is_empty();
        if is_empty && context.get_elapsed(self.sent_at) < LEASE_INTERVAL {
            return None;
        }
        self.disk = Some(update.disk.clone());
        self.pages = update.split_into_pages().into();
        self.next_sequence += self.pages.len() as u64;
        self.sent_at = context.now;
        self.pages.pop_front()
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

/// Returns until when the summary of `replica` holds, unless the replica is accessed.
fn get_summary_expiry(
    context: &Context,
    replica: &Replica,
    status: &ReplicaStatus,
    max_age: Duration,
) -> Duration {
    let is_copying = status.resync.is_some() || status.import.is_some();
    let max_age = if is_copying { max_age / 4 } else { max_age };
    replica.lease.find_next_change(context).min(context.now + max_age)
}

fn summarize_disk(
    context: &Context,
    disk: &Disk<impl Storage>,
    occupied_cohorts: &BTreeSet<CohortId>,
    marker: MarkerState,
) -> DiskSummary {
    let record = &disk.record;
    let (stamps, constant_stamps) = disk.cohorts.partition_stamps(occupied_cohorts);
    let lost_stamps = stamps.iter().filter(|stamp| record.history.lacks_stamp(stamp));
    DiskSummary {
        lost_cohorts: lost_stamps.map(|stamp| stamp.cohort).collect(),
        boot_number: record.history.get_boot_number(),
        stamps,
        constant_stamps,
        space: disk.storage.get_space(),
        marker,
        is_hung: disk.has_failed_probe
            || disk.is_hung(context)
            || disk.storage.is_write_back_failing(),
        is_pinned: disk.is_pinned,
        resync_override: disk.get_resync_override(),
        counters: context.counters.clone(),
        images: disk.images.get_statuses(),
    }
}

/// No election is due while the shard `is_starting`.
pub(super) fn summarize_replica(
    context: &Context,
    disk: &Disk<impl Storage>,
    replica: &Replica,
    is_starting: bool,
) -> ReplicaSummary {
    let has_controller = replica.has_controller(context.now);
    let foreign_node = replica.get_foreign_node(context);
    let has_unreadable_entry = || {
        disk.storage
            .get_tail(replica.id)
            .iter()
            .any(|entry| !entry.operation.is_well_formed() || entry.operation.is_unconfirmed())
    };
    let condition = match foreign_node {
        Some(node) => {
            ReplicaCondition::Lost(format!("the disk is from host {}", context.get_host_name(node)))
        }
        None if replica.doubt.is_contradicted() && !has_controller => ReplicaCondition::Diverged,
        // No takeover may be possible, and then `qvol volume recover` must be.
        None if replica.is_intact() && !has_controller && has_unreadable_entry() => {
            ReplicaCondition::Lost("the data of an unapplied write is unreadable".into())
        }
        None => replica.record.condition.clone(),
    };
    let (commit_index, complete_index) = disk.get_indexes(replica.id);
    ReplicaSummary {
        status: ReplicaStatus {
            replica: replica.id,
            volume: replica.record.volume,
            config: replica.record.config.clone(),
            condition,
            is_rejecting_requests: replica.doubt.is_contradicted()
                || disk.storage.is_unwritable(replica.id),
            commit_index,
            complete_index,
            version: replica.get_version(context, disk),
            allocated_bytes: disk.storage.get_allocated_bytes(replica.id),
            controller_absence: None,
            resync: replica.resync.as_ref().map(|resync| resync.get_status(context.now)),
            import: replica.get_import_status(disk),
        },
        is_intact: replica.is_intact(),
        lease_expiry: (!has_controller).then_some(replica.lease.get_expiry()),
        is_election_due: !is_starting
            && replica.is_intact()
            && replica.record.config.is_some()
            && replica.get_retention().is_none()
            && foreign_node.is_none()
            && replica.lease.is_election_due(context.now)
            && !replica.is_deferring_votes(context, disk),
    }
}
