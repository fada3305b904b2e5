//! Writes one generation into the data files and the maps, and frees some of the garbage.

use std::collections::VecDeque;

use qvol_core::ReplicaId;
use rangemap::RangeSet;

use super::{
    archive::ARCHIVE_ID,
    checkpoint::ClosedGeneration,
    map::{
        MissingPage, PageLoss,
        delta::{Delta, LayerUpdate},
        update::{Step, TreeUpdate},
    },
    purpose::CheckpointIo,
    run::Address,
    store::Store,
    tails::Spill,
    transaction::{Changes, Writer},
};
use crate::{Buffer, PageErrors, Request, replica_log::Generation};

/// Bounds the pages that are read ahead: each update reads up to one node's children on each level.
const MAX_UPDATE_COUNT: usize = 16;
/// Bounds the time of one call, in changes. A page costs as much as [`PAGE_COST`] changes.
const MAX_CALL_COST: usize = 1024;
const PAGE_COST: usize = 8;
/// These bound what garbage adds to one checkpoint: pages to read, ranges to free and groups to keep
/// in memory. That frees up to 14 GiB of large writes.
const MAX_GARBAGE_PAGE_COUNT: usize = 4096;
const MAX_FREED_RANGE_COUNT: usize = 32_768;
const MAX_CHANGED_GROUP_COUNT: usize = 2048;
/// The garbage pages that are read at once.
const GARBAGE_READ_COUNT: usize = 32;
/// Regrouping this many stored runs by layer costs as much as one change.
const RUNS_PER_CHANGE: usize = 2;

pub struct WriteBack {
    generation: Generation,
    waiting_replicas: Vec<ReplicaId>,
    updates: VecDeque<(ReplicaId, TreeUpdate, Option<LayerUpdate>)>,
    /// See [`LayerUpdate::new`].
    slice_page_count: usize,
    /// The runs of the overlays that are not merged yet.
    remaining_count: usize,
    garbage_page_count: usize,
    /// The result of [`Changes::get_freed_counts`] before any garbage was freed.
    base_counts: Option<(usize, usize)>,
    /// Sorted. They append while [`Store::needs_faster_write_back`]. The generation's claims cover their new blocks.
    appending_replicas: Vec<ReplicaId>,
    spill: Spill,
    changes: Changes,
}

impl WriteBack {
    /// It writes no block in place at `failed_addresses`, if the disk has the space to move them.
    pub fn new(
        store: &Store,
        &ClosedGeneration { generation, is_burst, is_device_slow, .. }: &ClosedGeneration,
        number: u64,
        spill: Spill,
        failed_addresses: &RangeSet<Address>,
    ) -> Self {
        let failed_count = failed_addresses.iter().map(|it| it.end - it.start).sum();
        let can_move = store.space.can_spare(&store.allocator, failed_count);
        let (mut waiting_replicas, mut remaining_count) = (Vec::new(), 0);
        let mut slice_count = 0;
        for replica in store.list_trees().filter(|replica| replica.needs_write_back(generation)) {
            waiting_replicas.push(replica.root.replica);
            remaining_count += replica.count_changes(generation);
            slice_count += usize::from(replica.needs_slice(generation));
        }
        let can_append = is_burst && store.space.can_append(&store.allocator, is_device_slow);
        let replicas = store.state.replicas.iter().take_while(|_| can_append);
        let appending_replicas =
            replicas.filter(|(_, it)| it.should_append(generation)).map(|(id, _)| *id).collect();
        let page_count = store.space.count_slice_pages(&store.allocator);
        Self {
            generation,
            waiting_replicas,
            updates: VecDeque::new(),
            slice_page_count: (page_count / slice_count.max(1)).max(1),
            remaining_count,
            garbage_page_count: 0,
            base_counts: None,
            appending_replicas,
            spill,
            changes: Changes::new(
                number,
                store.inventory.clone(),
                if can_move { failed_addresses.clone() } else { RangeSet::new() },
            ),
        }
    }

    pub fn get_remaining_count(&self) -> usize {
        self.remaining_count + self.changes.get_queued_count()
    }

    pub fn get_changes(&self) -> &Changes {
        &self.changes
    }

    pub fn pop_request(&mut self) -> Option<(CheckpointIo, Request)> {
        self.changes.pop_request()
    }

    pub fn into_parts(self) -> (Changes, Spill) {
        (self.changes, self.spill)
    }

    /// Whether it has no request left to start.
    pub fn is_finished(&self) -> bool {
        self.updates.is_empty()
            && self.waiting_replicas.is_empty()
            && self.spill.is_finished()
            && !self.has_garbage_to_free()
            && self.changes.get_queued_count() == 0
    }

    /// Works until `max_queued_count` requests are queued, or for a bounded time.
    pub fn advance(&mut self, store: &mut Store, max_queued_count: usize) {
        let fills_gaps = store.space.is_fragmented(&store.allocator);
        let Store { state, archive, map, allocator, fragments, needs_faster_write_back, .. } =
            store;
        let get_tree = |id| state.replicas.get(&id).unwrap_or(archive.get_replica());
        let (mut cost, mut waiting_count) = (0, 0);
        while cost < MAX_CALL_COST
            && self.changes.get_queued_count() < max_queued_count
            && !self.changes.is_out_of_space()
        {
            // Another replica is started only if all wait, so that each one's blocks are adjacent.
            if waiting_count == self.updates.len() {
                let has_room = self.updates.len() < MAX_UPDATE_COUNT;
                let Some(id) = self.waiting_replicas.pop_if(|_| has_room) else { break };
                let tree = get_tree(id).plan_layers(self.generation);
                let layered = tree.map(|tree| LayerUpdate::new(tree, self.slice_page_count));
                self.updates.push_front((id, TreeUpdate::new(get_tree(id).root), layered));
            }
            let (id, update, layered) = &mut self.updates[0];
            let overlays = Vec::from_iter(get_tree(*id).list_overlays_through(self.generation));
            let lost_version =
                layered.as_ref().map_or(1, |it| it.get_tree().layers.get_first_visible_version());
            // The WAL cannot repeat a write of the archive.
            let may_overwrite = *id != ARCHIVE_ID;
            let is_appending =
                *needs_faster_write_back && self.appending_replicas.binary_search(id).is_ok();
            let fragments =
                (may_overwrite && get_tree(*id).can_be_rewritten()).then_some(&mut *fragments);
            let mut writer = Writer {
                changes: &mut self.changes,
                map,
                allocator,
                fragments,
                may_overwrite,
                is_appending,
                fills_gaps,
                lost_version,
            };
            let mut delta = Delta { overlays: &overlays, layered: layered.as_mut() };
            match update.advance(&mut delta, &mut writer) {
                Step::Advanced(change_count) => {
                    self.remaining_count = self.remaining_count.saturating_sub(change_count);
                    cost += PAGE_COST + change_count;
                    cost +=
                        layered.as_mut().map_or(0, LayerUpdate::take_run_count) / RUNS_PER_CHANGE;
                }
                Step::WaitingForPage => {
                    self.updates.rotate_left(1);
                    waiting_count += 1;
                }
                Step::Finished(root) => {
                    let layers = layered.take().map(|update| update.finish(&overlays));
                    self.changes.add_root(root, layers.unwrap_or_default());
                    self.updates.pop_front();
                }
            }
        }
        if self.updates.is_empty() && self.waiting_replicas.is_empty() {
            self.spill_tails(store, max_queued_count);
            if self.spill.is_finished() {
                self.changes.flush_writes();
            }
            self.free_garbage(store);
        }
    }

    /// Follows the updates, whose pages and data have no other place.
    fn spill_tails(&mut self, store: &mut Store, max_queued_count: usize) {
        let Store { map, allocator, space, .. } = store;
        while self.changes.get_queued_count() < max_queued_count
            && let Some(bytes) = self.spill.pop_payload(space, allocator)
        {
            Writer::new(&mut self.changes, map, allocator).spill_payload(bytes);
        }
    }

    pub fn finish_page_read(
        &mut self,
        store: &mut Store,
        page: MissingPage,
        is_garbage: bool,
        (bytes, errors): (Buffer, PageErrors),
    ) {
        let mut copies = store.map.verify_copies(&page.subtree, page.id, bytes);
        if is_garbage && copies.is_empty() {
            tracing::error!(
                "a freed page of a map is unreadable, so its blocks are leaked for now"
            );
            store.map.mark_lost(page.id, PageLoss::Final);
        } else if !is_garbage && copies.len() < page.id.get_copy_count() {
            store.report_bad_page(page, &errors, copies.is_empty());
        }
        self.changes.finish_page_read(page.id, copies.pop());
    }

    fn has_garbage_to_free(&self) -> bool {
        let (range_count, group_count) = self.changes.get_freed_counts();
        let (base_range_count, base_group_count) =
            self.base_counts.unwrap_or((range_count, group_count));
        !self.changes.get_garbage().is_empty()
            && self.garbage_page_count < MAX_GARBAGE_PAGE_COUNT
            && range_count - base_range_count < MAX_FREED_RANGE_COUNT
            && group_count - base_group_count < MAX_CHANGED_GROUP_COUNT
    }

    /// Takes the latest garbage first, so that the list stays short.
    fn free_garbage(&mut self, store: &mut Store) {
        let Store { map, allocator, .. } = store;
        self.base_counts.get_or_insert(self.changes.get_freed_counts());
        let (mut waiting_count, end_count) =
            (0, self.garbage_page_count + MAX_CALL_COST / PAGE_COST / 2);
        while self.has_garbage_to_free()
            && self.garbage_page_count < end_count
            && waiting_count < GARBAGE_READ_COUNT
            && let Some(index) = self.changes.get_garbage().len().checked_sub(waiting_count + 1)
        {
            if Writer::new(&mut self.changes, map, allocator).free_garbage(index) {
                self.garbage_page_count += 1;
            } else {
                waiting_count += 1;
            }
        }
    }
}
