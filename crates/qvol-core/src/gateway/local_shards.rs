//! What the gateway knows of the shards of its own process: only what they have published.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use super::replica_index::ReplicaIndex;
use crate::{
    DiskHeartbeat, DiskInfo, DiskMode, DiskStatus, Epoch, Incarnation, Location, MarkerState,
    NodeId, ReplicaId, ReplicaStatus, ResyncOverride, ShardState, ShardUpdate, Slot, StatusScope,
    TombstoneCounts, VolumeConfig, VolumeId,
    context::Context,
    protocol::updates::{DiskSummary, ReplicaSummary, TombstoneSummary},
};

/// A shard whose disk is open.
#[derive(Clone, Debug)]
struct ShardView {
    incarnation: Incarnation,
    /// `None` from a lost update until the whole state arrives.
    next_sequence: Option<u64>,
    /// When the last update was applied, in the gateway's time and in the shard's.
    updated_at: Duration,
    shard_time: Duration,
    disk: DiskSummary,
    replicas: ReplicaIndex,
    tombstones: BTreeMap<VolumeId, Arc<VolumeConfig>>,
    /// Those of `tombstones` that wait for the store.
    unrecorded_deletions: BTreeSet<VolumeId>,
    tombstone_counts: TombstoneCounts,
    checked_witnesses: BTreeSet<NodeId>,
}

impl ShardView {
    /// A shard that hangs cannot publish that its leases have expired.
    fn is_running(&self, context: &Context) -> bool {
        context.get_elapsed(self.updated_at) < context.settings.failure_timeout
    }

    fn get_controller_absence(
        &self,
        context: &Context,
        summary: &ReplicaSummary,
    ) -> Option<Duration> {
        let age = context.get_elapsed(self.updated_at);
        match summary.lease_expiry {
            Some(expiry) => Some((self.shard_time + age).saturating_sub(expiry)),
            None => age.checked_sub(context.settings.failure_timeout),
        }
    }

    fn list_summaries(&self) -> impl Iterator<Item = &ReplicaSummary> {
        self.replicas.list_all()
    }

    fn apply_tombstones(&mut self, update: &ShardUpdate) {
        self.tombstone_counts = update.tombstone_counts;
        for volume in &update.forgotten_volumes {
            self.tombstones.remove(volume);
            self.unrecorded_deletions.remove(volume);
        }
        for TombstoneSummary { config, awaits_store } in &update.tombstones {
            self.tombstones.insert(config.volume, config.clone());
            match awaits_store {
                true => self.unrecorded_deletions.insert(config.volume),
                false => self.unrecorded_deletions.remove(&config.volume),
            };
        }
    }

    fn build_status(&self, context: &Context, summary: &ReplicaSummary) -> ReplicaStatus {
        let controller_absence = self.get_controller_absence(context, summary);
        ReplicaStatus { controller_absence, ..summary.status.clone() }
    }
}

#[derive(Clone, Debug)]
pub(super) struct LocalShards {
    /// `None` until the shard's disk is open.
    by_slot: BTreeMap<Slot, Option<ShardView>>,
    /// Each replaces its entry of `by_slot` with the last page of the whole state.
    partial_views: BTreeMap<Slot, ShardView>,
    new_elections: Vec<VolumeId>,
    /// The first of the orphans whose turn it is, and since when.
    pub orphan_cursor: (VolumeId, Duration),
    /// A disk without an entry is active.
    pub infos: BTreeMap<Slot, DiskInfo>,
    /// The newest that a shard has published, or that a call has set.
    pub resync_override: ResyncOverride,
}

impl LocalShards {
    pub fn new(slots: &[Slot]) -> Self {
        let by_slot = slots.iter().map(|slot| (*slot, None)).collect();
        Self {
            by_slot,
            partial_views: BTreeMap::new(),
            new_elections: Vec::new(),
            orphan_cursor: Default::default(),
            infos: BTreeMap::new(),
            resync_override: ResyncOverride::default(),
        }
    }

    pub fn set_slots(&mut self, slots: &[Slot]) {
        self.by_slot = slots.iter().map(|it| (*it, self.by_slot.remove(it).flatten())).collect();
        self.partial_views.retain(|slot, _| slots.contains(slot));
    }

    /// Returns false, and applies nothing, if an earlier update is missing.
    pub fn apply_update(
        &mut self,
        context: &mut Context,
        slot: Slot,
        update: &ShardUpdate,
    ) -> bool {
        let Some(entry) = self.by_slot.get_mut(&slot) else { return false };
        if update.starts_whole_state {
            self.partial_views.insert(
                slot,
                ShardView {
                    incarnation: update.incarnation,
                    next_sequence: Some(update.sequence),
                    updated_at: context.now,
                    shard_time: update.now,
                    disk: update.disk.clone(),
                    replicas: ReplicaIndex::default(),
                    tombstones: BTreeMap::new(),
                    unrecorded_deletions: BTreeSet::new(),
                    tombstone_counts: update.tombstone_counts,
                    checked_witnesses: BTreeSet::new(),
                },
            );
        }
        let Some(view) = self.partial_views.get_mut(&slot).or(entry.as_mut()) else { return false };
        let expected = (view.incarnation, view.next_sequence.take());
        if expected != (update.incarnation, Some(update.sequence)) {
            return false;
        }
        view.next_sequence = Some(update.sequence + 1);
        (view.updated_at, view.shard_time) = (context.now, update.now);
        view.disk = update.disk.clone();
        if view.disk.resync_override.is_newer_than(&self.resync_override) {
            self.resync_override = view.disk.resync_override;
        }
        for id in &update.deleted_replicas {
            view.replicas.remove(*id);
        }
        for summary in &update.replicas {
            if view.replicas.insert(summary.clone()) {
                self.new_elections.push(summary.status.volume);
            }
        }
        view.apply_tombstones(update);
        view.checked_witnesses.extend(&update.checked_witnesses);
        if !update.has_next_page
            && let Some(view) = self.partial_views.remove(&slot)
        {
            *entry = Some(view);
        }
        true
    }

    /// Returns the volumes whose election has become due since the last call.
    pub fn take_new_elections(&mut self) -> Vec<VolumeId> {
        std::mem::take(&mut self.new_elections)
    }

    fn list_views(&self) -> impl Iterator<Item = (Slot, &ShardView)> {
        self.by_slot.iter().filter_map(|(slot, view)| Some((*slot, view.as_ref()?)))
    }

    fn list_running_views(&self, context: &Context) -> impl Iterator<Item = (Slot, &ShardView)> {
        self.list_views().filter(|(_, view)| view.is_running(context))
    }

    fn list_summaries(&self) -> impl Iterator<Item = &ReplicaSummary> {
        self.list_views().flat_map(|(_, view)| view.list_summaries())
    }

    pub fn list_slots(&self) -> impl Iterator<Item = Slot> {
        self.by_slot.keys().copied()
    }

    /// Until this is empty, the gateway cannot say that its host lacks a replica or a witnessed stamp.
    pub fn list_unopened_slots(&self) -> impl Iterator<Item = Slot> {
        self.by_slot.iter().filter(|(_, view)| view.is_none()).map(|(slot, _)| *slot)
    }

    pub fn are_all_open(&self) -> bool {
        self.list_unopened_slots().next().is_none()
    }

    pub fn list_states(&self, context: &Context) -> BTreeMap<Slot, ShardState> {
        let get_state = |view: &Option<ShardView>| match view {
            None => ShardState::Opening,
            Some(view) if view.disk.marker == MarkerState::Unwritable => ShardState::Hung,
            Some(view) if view.is_running(context) && !view.disk.is_hung => ShardState::Running,
            Some(_) => ShardState::Hung,
        };
        self.by_slot.iter().map(|(slot, view)| (*slot, get_state(view))).collect()
    }

    /// Returns the shard's incarnation, unless one of its updates is missing.
    pub fn get_incarnation(&self, slot: Slot) -> Option<Incarnation> {
        let view = self.partial_views.get(&slot).or(self.by_slot.get(&slot)?.as_ref())?;
        view.next_sequence.map(|_| view.incarnation)
    }

    pub fn list_disks(&self) -> impl Iterator<Item = (Slot, &DiskSummary)> {
        self.list_views().map(|(slot, view)| (slot, &view.disk))
    }

    pub fn list_running_disks(
        &self,
        context: &Context,
    ) -> impl Iterator<Item = (Slot, &DiskSummary)> {
        self.list_running_views(context).map(|(slot, view)| (slot, &view.disk))
    }

    pub fn is_active(&self, slot: Slot) -> bool {
        self.infos.get(&slot).is_none_or(|info| info.mode == DiskMode::Active)
    }

    pub fn has_image(&self, slot: Slot, image: &crate::Image) -> bool {
        let view = self.by_slot.get(&slot).and_then(Option::as_ref);
        view.is_some_and(|it| it.disk.images.iter().any(|status| status.is_copy_of(image)))
    }

    pub fn list_image_holders(&self) -> BTreeSet<(crate::ImageId, NodeId)> {
        let holders = self.list_views().flat_map(|(_, view)| view.replicas.list_image_holders());
        holders.collect()
    }

    /// Returns the disks that admit a replica if it fits, each with its space, provisioned bytes and replica count.
    pub fn list_usable_disks(
        &self,
        context: &Context,
    ) -> Vec<(Slot, crate::DiskSpace, u64, usize)> {
        let states = self.list_states(context);
        let usable = (self.list_views())
            .filter(|(slot, _)| states[slot] == ShardState::Running && self.is_active(*slot));
        usable
            .map(|(slot, view)| {
                (
                    slot,
                    view.disk.space,
                    view.replicas.get_totals().get_provisioned_bytes(),
                    view.replicas.len(),
                )
            })
            .collect()
    }

    pub fn list_disk_statuses(&self) -> BTreeMap<Slot, DiskStatus> {
        let build_status = |(slot, view): (&Slot, &Option<ShardView>)| {
            let info = self.infos.get(slot).cloned().unwrap_or_default();
            let Some(view) = view else {
                return (*slot, DiskStatus { info, ..DiskStatus::default() });
            };
            let DiskSummary { space, boot_number, marker, is_pinned, .. } = view.disk;
            let totals = view.replicas.get_totals();
            let image_bytes: u64 = view.disk.images.iter().map(|it| it.allocated_bytes).sum();
            let status = DiskStatus {
                info,
                space,
                boot_number,
                marker,
                is_pinned,
                images: view.disk.images.clone(),
                replica_count: totals.active_count,
                provisioned_bytes: totals.get_provisioned_bytes(),
                allocated_bytes: totals.allocated_bytes + image_bytes,
                copied_replica_count: totals.copied_count,
            };
            (*slot, status)
        };
        self.by_slot.iter().map(build_status).collect()
    }

    /// Returns what a heartbeat to `peer` says about each open disk.
    pub fn list_heartbeats(&self, peer: NodeId) -> Vec<DiskHeartbeat> {
        let to_heartbeat = |(slot, view): (Slot, &ShardView)| {
            let is_checked = view.checked_witnesses.contains(&peer);
            let constant_stamps = view.disk.constant_stamps.iter().filter(|_| !is_checked);
            let stamps = view.disk.stamps.iter().chain(constant_stamps).copied().collect();
            let lost_cohorts = view.disk.lost_cohorts.clone();
            DiskHeartbeat { slot, incarnation: view.incarnation, stamps, lost_cohorts, is_checked }
        };
        self.list_views().map(to_heartbeat).collect()
    }

    /// Returns the slot of each replica of `volume` that satisfies `predicate`.
    pub fn find_slots(
        &self,
        volume: VolumeId,
        predicate: impl Fn(&ReplicaSummary) -> bool,
    ) -> BTreeSet<Slot> {
        let views = self.list_views();
        let views = views.filter(|(_, view)| view.replicas.find_by_volume(volume).any(&predicate));
        views.map(|(slot, _)| slot).collect()
    }

    pub fn find_replica_slots(&self, id: ReplicaId) -> BTreeSet<Slot> {
        let views = self.list_views().filter(|(_, view)| view.replicas.contains(id));
        views.map(|(slot, _)| slot).collect()
    }

    fn find_summaries(&self, volume: VolumeId) -> impl Iterator<Item = &ReplicaSummary> {
        self.list_views().flat_map(move |(_, view)| view.replicas.find_by_volume(volume))
    }

    /// Includes the pending ones.
    pub fn count_replicas(&self) -> usize {
        self.list_views().map(|(_, view)| view.replicas.len()).sum()
    }

    pub fn has_replica(&self, volume: VolumeId) -> bool {
        self.find_summaries(volume).next().is_some()
    }

    /// Whether a replica of `volume` has a controller.
    pub fn is_served(&self, volume: VolumeId) -> bool {
        self.find_summaries(volume).any(|summary| summary.lease_expiry.is_none())
    }

    pub fn get_configs(&self) -> impl Iterator<Item = &Arc<VolumeConfig>> {
        self.list_summaries().filter_map(|summary| summary.status.config.as_ref())
    }

    pub fn find_configs(&self, volume: VolumeId) -> impl Iterator<Item = &Arc<VolumeConfig>> {
        self.find_summaries(volume).filter_map(|summary| summary.status.config.as_ref())
    }

    /// Returns the replicas whose name has `name_hash`. A pending one has only its volume's id.
    pub fn find_by_name_hash(&self, name_hash: u32) -> impl Iterator<Item = &ReplicaStatus> {
        let views = self.list_views();
        views.flat_map(move |(_, it)| it.replicas.find_by_name_hash(name_hash)).map(|it| &it.status)
    }

    pub fn find_configs_by_name(&self, name: &str) -> impl Iterator<Item = &Arc<VolumeConfig>> {
        let statuses = self.find_by_name_hash(crate::compute_name_hash(name));
        statuses.filter_map(|it| it.config.as_ref()).filter(move |config| config.name == name)
    }

    /// Returns the members and the controllers of the replicas' configs, each once for a disk.
    pub fn list_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.list_views().flat_map(|(_, view)| view.replicas.list_nodes())
    }

    /// Returns what this host's replicas and tombstones say about `volume`.
    pub fn list_locations(
        &self,
        context: &Context,
        volume: VolumeId,
    ) -> impl Iterator<Item = Location> {
        self.list_views().flat_map(move |(_, view)| {
            let tombstone = view.tombstones.get(&volume).map(|config| Location {
                config: config.clone(),
                is_committed: true,
                has_controller: false,
            });
            let summaries = view.replicas.find_by_volume(volume);
            let replicas = summaries.filter_map(|summary| {
                Some(Location {
                    config: summary.status.config.clone()?,
                    is_committed: false,
                    has_controller: view.get_controller_absence(context, summary).is_none(),
                })
            });
            replicas.chain(tombstone)
        })
    }

    /// Returns the config of each replica that has had no controller for over `min_absence`.
    pub fn list_orphans(&self, context: &Context, min_absence: Duration) -> Vec<Arc<VolumeConfig>> {
        let orphans = self.list_running_views(context).flat_map(|(_, view)| {
            view.list_summaries()
                .filter(|it| view.get_controller_absence(context, it) > Some(min_absence))
        });
        orphans.filter_map(|summary| summary.status.config.clone()).collect()
    }

    /// Returns the first volume from `first_volume` on whose election is due.
    pub fn find_due_volume(&self, first_volume: VolumeId) -> Option<VolumeId> {
        self.list_views().filter_map(|(_, it)| it.replicas.find_due_volume(first_volume)).min()
    }

    /// Returns each config from which this gateway should try to take `volume` over, and the epoch of
    /// an earlier gateway of this host if that was the controller.
    pub fn find_due_elections(
        &self,
        context: &Context,
        volume: VolumeId,
    ) -> Vec<(Arc<VolumeConfig>, Option<Epoch>)> {
        // A removed replica's config would keep the candidate from asking its successor here.
        let is_superseded = |config: &VolumeConfig| {
            self.find_summaries(volume).any(|ReplicaSummary { status, is_intact, .. }| {
                *is_intact
                    && status.config.as_ref().is_some_and(|other| {
                        other.version > config.version
                            && other.get_retained(status.replica).is_none()
                    })
            })
        };
        let to_election = |ReplicaSummary { status, .. }: &ReplicaSummary| {
            let promised = status.version.promised;
            let is_own = promised.node == context.id && promised.incarnation != context.incarnation;
            let config = status.config.as_ref().filter(|config| !is_superseded(config))?;
            Some((config.clone(), is_own.then_some(promised)))
        };
        let views = self.list_running_views(context);
        let summaries = views.flat_map(|(_, view)| view.replicas.find_by_volume(volume));
        summaries.filter(|summary| summary.is_election_due).filter_map(to_election).collect()
    }

    pub fn find_statuses(
        &self,
        context: &Context,
        volume: VolumeId,
    ) -> impl Iterator<Item = ReplicaStatus> {
        self.list_views().flat_map(move |(_, view)| {
            view.replicas.find_by_volume(volume).map(|it| view.build_status(context, it))
        })
    }

    /// Returns each disk's first `max_count` replicas of `scope` from `first_volume` on.
    pub fn list_statuses(
        &self,
        context: &Context,
        first_volume: VolumeId,
        scope: &StatusScope,
        max_count: usize,
    ) -> Vec<ReplicaStatus> {
        let statuses = self.list_views().flat_map(|(_, view)| {
            (view.replicas.list_from(first_volume))
                .filter(|it| scope.includes(it.status.config.as_ref().map_or("", |it| &it.name)))
                .take(max_count)
                .map(|summary| view.build_status(context, summary))
        });
        statuses.collect()
    }

    pub fn count_tombstones(&self) -> TombstoneCounts {
        self.list_views().fold(TombstoneCounts::default(), |sum, (_, it)| sum + it.tombstone_counts)
    }

    /// Returns a page of the deletions that wait for the store, from `first_volume` on, with their names.
    pub fn list_unrecorded_deletions(&self, first_volume: VolumeId) -> Vec<(VolumeId, String)> {
        const MAX_PAGE_LENGTH: usize = 256;
        let deletions = self.list_views().flat_map(|(_, view)| {
            let volumes = view.unrecorded_deletions.range(first_volume..).take(MAX_PAGE_LENGTH);
            volumes.map(|volume| (*volume, view.tombstones[volume].name.clone()))
        });
        BTreeMap::from_iter(deletions).into_iter().take(MAX_PAGE_LENGTH).collect()
    }

    /// Returns the shards that wait for the store's record of one of `volumes`.
    pub fn find_unrecorded_slots(&self, volumes: &[VolumeId]) -> BTreeSet<Slot> {
        let is_waiting =
            |view: &ShardView| volumes.iter().any(|it| view.unrecorded_deletions.contains(it));
        self.list_views().filter(|(_, view)| is_waiting(view)).map(|(slot, _)| slot).collect()
    }

    /// Returns the first `max_count` volumes from `first_volume` on that have the tombstone of a deletion.
    pub fn list_deleted_volumes(
        &self,
        first_volume: VolumeId,
        scope: &StatusScope,
        max_count: usize,
    ) -> Vec<VolumeId> {
        let volumes = self.list_views().flat_map(|(_, view)| {
            let tombstones = view.tombstones.range(first_volume..);
            // One that came from the store has no name.
            let is_selected = |it: &VolumeConfig| {
                it.is_deleted && (it.name.is_empty() || scope.includes(&it.name))
            };
            tombstones
                .filter(move |(_, config)| is_selected(config))
                .map(|(id, _)| *id)
                .take(max_count)
        });
        let mut volumes = Vec::from_iter(volumes);
        volumes.sort_unstable();
        volumes.dedup();
        volumes.truncate(max_count);
        volumes
    }
}
