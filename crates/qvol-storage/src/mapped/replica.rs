//! One replica in memory: its tail, and its blocks as overlays on top of its map.

use std::{
    collections::BTreeMap,
    ops::{Deref, DerefMut, Range},
};

use qvol_core::{BLOCK_BYTES, Layers, LogIndex, ReplicaId};
use rangemap::RangeSet;

use super::{
    map::{Map, MissingPage, Subtree, page::Pointer},
    overlay::{Overlay, get_placed_addresses},
    run::{Address, Content, Run, merge_runs},
    tree_layers::{TreeLayers, retain_released},
    view::{View, flatten_runs, group_by_layer, is_disjoint, sort_runs},
};
use crate::{
    import::{SparseSource, assign_sparse_address, merge_source_runs},
    mutation::{Change, ChangeContent, ReplicaMutation},
    replica_log::{Generation, ReplicaLog, ReplicaState},
};

/// Bounds the time of one lookup, in runs of each overlay.
const MAX_OVERLAY_RUN_COUNT: usize = 128;

/// What a lookup has to know exactly. It reads no page that a pointer's summary makes needless.
#[derive(Clone, Copy, PartialEq)]
pub enum Detail {
    Values,
    /// Only whether each block is zero.
    Allocation,
    /// Only the blocks above this version.
    NewerThan(LogIndex),
    /// Only the blocks above this version, and the corrupt ones, whose version a lost page has lowered.
    NewerOrCorrupt(LogIndex),
}

struct LayerOverlay {
    generation: Generation,
    /// The index of the layer whose changes it takes, until the layers change.
    open_layer: Option<usize>,
    overlay: Overlay,
}

/// Returns the overlay that takes the changes of `layer` in `generation`, and adds it if it is missing.
fn open_overlay(
    overlays: &mut Vec<LayerOverlay>,
    generation: Generation,
    layer: usize,
) -> &mut Overlay {
    let is_open = |it: &LayerOverlay| it.generation == generation && it.open_layer == Some(layer);
    let index = overlays.iter().rposition(is_open).unwrap_or_else(|| {
        let overlay = Overlay::default();
        overlays.push(LayerOverlay { generation, open_layer: Some(layer), overlay });
        overlays.len() - 1
    });
    &mut overlays[index].overlay
}

#[derive(Default)]
pub struct Replica {
    log: ReplicaLog,
    pub root: Subtree,
    layers: Layers,
    tree_layers: TreeLayers,
    /// The changes of the layers that are not written back, oldest first.
    layer_changes: Vec<(Generation, Layers)>,
    /// Those that a checkpoint has stored.
    purged_versions: RangeSet<LogIndex>,
    /// The deferred discards of `tree_layers`, by layer.
    discard_overlays: Vec<Overlay>,
    /// See [`Self::insert_loss_repair`].
    loss_overlays: Vec<LayerOverlay>,
    /// It lies below the tree, until the replica is imported.
    pub source: Option<Box<SparseSource>>,
    /// Oldest first, and only for generations that changed the replica.
    overlays: Vec<LayerOverlay>,
    /// `clear_damage` accepted the loss of any page up to this number.
    pub salvaged_number: Option<u32>,
    /// The end of the last extent that a large write got.
    pub extent_hint: Option<Address>,
    /// The blocks of the last large writes that were adjacent.
    pub write_stream: Range<u64>,
    /// The small writes in a row that were not found to be first writes.
    pub overwrite_count: u64,
    /// The end of the last large read.
    pub read_end_block: u64,
}

impl Deref for Replica {
    type Target = ReplicaLog;

    fn deref(&self) -> &ReplicaLog {
        &self.log
    }
}

impl DerefMut for Replica {
    fn deref_mut(&mut self) -> &mut ReplicaLog {
        &mut self.log
    }
}

impl ReplicaState for Replica {
    fn new(replica: ReplicaId) -> Self {
        Self { root: Subtree { replica, ..Subtree::default() }, ..Self::default() }
    }

    fn insert_change(&mut self, change: Change, generation: Generation) {
        let Some(layer) = self.layers.find_layer(change.version) else { return };
        // The source is in the first layer.
        if layer == 0 {
            SparseSource::apply_change(&mut self.source, &change);
        }
        open_overlay(&mut self.overlays, generation, layer)
            .insert_change(assign_sparse_address(&change).unwrap_or(change));
    }

    fn set_layers(&mut self, layers: Layers, generation: Generation) {
        let layers = self.keep_unpurged_versions(&layers);
        let overlays = self.overlays.iter_mut().chain(&mut self.loss_overlays);
        overlays.for_each(|overlay| overlay.open_layer = None);
        retain_released(&mut self.purged_versions, &layers);
        self.layer_changes.push((generation, layers.clone()));
        self.layers = layers;
    }

    fn get_oldest_generation(&self) -> Option<Generation> {
        Some(self.overlays.first()?.generation)
    }

    fn apply_to_layout(&mut self, mutation: ReplicaMutation) {
        if mutation == ReplicaMutation::ClearDamage {
            self.salvaged_number = self.root.pointer.page.map(|page| page.number);
        } else if mutation == ReplicaMutation::EndSalvage {
            self.salvaged_number = None;
        }
        SparseSource::apply(&mut self.source, mutation);
    }

    fn build_layout_image(&self) -> Vec<ReplicaMutation> {
        self.source.iter().flat_map(|source| source.build_state_image()).collect()
    }
}

impl Replica {
    pub fn get_layers(&self) -> &Layers {
        &self.layers
    }

    /// Returns `layers`, with the released versions that they forget and the tree may still hold. A start
    /// from an older checkpoint replays a range's release and its end, without the purge between them.
    fn keep_unpurged_versions(&self, layers: &Layers) -> Layers {
        let mut released = self.layers.get_released_versions().clone();
        for versions in self.purged_versions.iter().chain(layers.get_dead_versions().iter()) {
            released.remove(versions.clone());
        }
        released.extend(layers.get_released_versions().iter().cloned());
        Layers::new(layers.get_cuts().iter().copied(), layers.get_dead_versions().clone(), released)
    }

    /// Other layers would keep their blocks in the old regions, and an import moves its blocks anyway.
    pub fn can_be_rewritten(&self) -> bool {
        self.layers.is_flat() && self.source.is_none()
    }

    /// Whether the overwrites of `generation` are appended if it is a burst. Sparse ones stay in place:
    /// each costs a leaf's read anyway, and their rewriting would take far longer than they did.
    pub fn should_append(&self, generation: Generation) -> bool {
        self.can_be_rewritten() && self.list_overlays_through(generation).any(Overlay::is_dense)
    }

    pub fn get_tree_layers(&self) -> &TreeLayers {
        &self.tree_layers
    }

    pub fn get_purged_versions(&self) -> &RangeSet<LogIndex> {
        &self.purged_versions
    }

    /// Follows a checkpoint of the current root.
    pub fn publish_purged_versions(&mut self) {
        self.purged_versions.clone_from(&self.tree_layers.purged_versions);
        for (_, layers) in &self.layer_changes {
            retain_released(&mut self.purged_versions, layers);
        }
    }

    /// Takes what a checkpoint has stored with the root.
    pub fn restore_layers(&mut self, tree_layers: TreeLayers) {
        self.layers = tree_layers.layers.clone();
        self.replace_tree_layers(tree_layers);
        self.publish_purged_versions();
    }

    fn replace_tree_layers(&mut self, tree_layers: TreeLayers) {
        let mut overlays = BTreeMap::<_, Overlay>::new();
        for (blocks, version) in tree_layers.deferred_discards.iter().cloned() {
            let layer = tree_layers.layers.locate_version(version);
            overlays.entry(layer).or_default().insert(Run::new_zero(blocks, version));
        }
        (self.discard_overlays, self.tree_layers) = (overlays.into_values().collect(), tree_layers);
    }

    /// Returns the repairs that follow the loss of the page of `pointer`. Its substitute has the lowest
    /// version, so a deferred discard would otherwise show in place of the later writes in the page.
    /// With `must_replace`, one repair changes no value, and only makes a write-back replace the page.
    pub fn list_loss_repairs(
        &self,
        pointer: &Pointer,
        must_replace: bool,
    ) -> impl Iterator<Item = Change> {
        let blocks = pointer.first_block..pointer.written_end_block;
        let discards = self.discard_overlays.iter().flat_map(move |it| it.list_runs(&blocks));
        let outdated_discards = discards.filter_map(|run| {
            let version = self.layers.get_next_visible_version(run.version);
            let blocks = run.slice(&(pointer.first_block..pointer.written_end_block)).blocks;
            (version <= pointer.max_version).then_some((blocks, version))
        });
        let first_block = must_replace.then(|| {
            (pointer.first_block..pointer.first_block + 1, self.layers.get_first_visible_version())
        });
        first_block.into_iter().chain(outdated_discards).map(|(blocks, version)| {
            let content = ChangeContent::Corrupt { block_count: blocks.end - blocks.start };
            Change { first_block: blocks.start, version, content }
        })
    }

    /// Takes a result of [`Self::list_loss_repairs`] that is logged in `generation`. The write-backs of earlier
    /// generations merge it too, or a checkpoint could store a deferred discard whose repair a crash loses.
    pub fn insert_loss_repair(&mut self, change: &Change, generation: Generation) {
        let layer = self.layers.find_layer(change.version);
        if let Some(layer) = layer.filter(|_| !self.discard_overlays.is_empty()) {
            open_overlay(&mut self.loss_overlays, generation, layer).insert_change(change.clone());
        }
    }

    /// A damaged replica's purge may wait for an unreadable page for ever.
    pub fn has_layer_work(&self) -> bool {
        !self.layer_changes.is_empty()
            || (self.tree_layers.has_pending_work() && self.damage.is_none())
    }

    fn list_layer_changes(&self, generation: Generation) -> impl Iterator<Item = &Layers> {
        self.layer_changes.iter().filter(move |it| it.0 <= generation).map(|(_, layers)| layers)
    }

    pub fn needs_write_back(&self, generation: Generation) -> bool {
        self.get_oldest_generation() == Some(generation)
            || self.list_layer_changes(generation).next().is_some()
            || (self.tree_layers.has_pending_work() && self.damage.is_none())
    }

    /// Counts the large discards that are deferred, or that the coming write-backs may defer.
    pub fn count_pending_discards(&self) -> usize {
        let overlays = self.overlays.iter().filter(|_| !self.layers.is_flat());
        self.tree_layers.deferred_discards.len()
            + overlays.map(|it| it.overlay.get_large_discard_count()).sum::<usize>()
    }

    /// Whether the write-back of `generation` may have a purge or large discards to do in slices.
    pub fn needs_slice(&self, generation: Generation) -> bool {
        let has_discards = |overlay: &Overlay| overlay.get_large_discard_count() > 0;
        self.tree_layers.has_pending_work()
            || self.list_layer_changes(generation).next().is_some()
            || (!self.tree_layers.is_flat()
                && self.list_overlays_through(generation).any(has_discards))
    }

    fn is_flat_through(&self, generation: Generation) -> bool {
        self.tree_layers.is_flat() && self.list_layer_changes(generation).next().is_none()
    }

    /// Returns the layers with which `generation` is written back, unless it needs none.
    pub fn plan_layers(&self, generation: Generation) -> Option<TreeLayers> {
        if self.is_flat_through(generation) {
            return None;
        }
        let mut tree_layers = self.tree_layers.clone();
        for layers in self.list_layer_changes(generation) {
            tree_layers.adopt_layers(&self.root.pointer, layers);
        }
        tree_layers.start_purge();
        Some(tree_layers)
    }

    /// Returns the overlays that the write-back of `generation` merges, oldest first.
    pub fn list_overlays_through(&self, generation: Generation) -> impl Iterator<Item = &Overlay> {
        let overlays = self.overlays.iter().take_while(move |it| it.generation <= generation);
        let overlays = self.loss_overlays.iter().chain(overlays);
        self.discard_overlays.iter().chain(overlays.map(|it| &it.overlay))
    }

    /// Counts the runs that `generation` has added.
    pub fn count_changes(&self, generation: Generation) -> usize {
        let overlays = self.overlays.iter().filter(|it| it.generation == generation);
        overlays.map(|it| it.overlay.get_run_count()).sum()
    }

    pub fn list_overlays(&self) -> impl Iterator<Item = &Overlay> {
        self.list_overlays_through(Generation::MAX)
    }

    pub fn list_overlays_mut(&mut self) -> impl Iterator<Item = &mut Overlay> {
        self.overlays.iter_mut().map(|it| &mut it.overlay)
    }

    pub fn has_overlay(&self) -> bool {
        !self.overlays.is_empty()
    }

    /// Returns the addresses of the data in the overlays and the tail.
    pub fn list_placed_addresses(&self) -> impl Iterator<Item = Range<Address>> {
        let tail = self.tail.values().filter_map(|(_, change)| get_placed_addresses(change));
        self.list_overlay_runs().filter_map(Run::get_addresses).chain(tail)
    }

    /// Counts the blocks of data in the overlays and the tail that have no address.
    pub fn count_unplaced_blocks(&self) -> u64 {
        let runs = self.list_overlay_runs().filter(|run| run.get_addresses().is_none());
        runs.map(Run::get_data_block_count).sum::<u64>() + self.count_unplaced_tail_blocks()
    }

    pub fn count_unplaced_tail_blocks(&self) -> u64 {
        let payloads = self.tail.values().filter_map(|(_, change)| change.get_payload());
        payloads.filter(|it| it.placement.is_none()).map(|it| it.checksums.len() as u64).sum()
    }

    fn list_overlay_runs(&self) -> impl Iterator<Item = &Run> {
        self.list_overlays().flat_map(|overlay| overlay.list_runs(&(0..u64::MAX)))
    }

    /// Switches to the tree that includes `generation`, and returns that generation's overlays.
    pub fn replace_root(
        &mut self,
        root: Subtree,
        layers: TreeLayers,
        generation: Generation,
    ) -> Vec<Overlay> {
        self.root = root;
        self.replace_tree_layers(layers);
        let has_discards = !self.discard_overlays.is_empty();
        self.loss_overlays.retain(|it| has_discards && it.generation > generation);
        self.layer_changes.retain(|it| it.0 > generation);
        self.overlays
            .extract_if(.., |it| it.generation <= generation)
            .map(|it| it.overlay)
            .collect()
    }

    /// Returns the data blocks of each layer. Whether a block in an overlay overwrites a stored one
    /// is unknown until the write-back.
    pub fn estimate_data_block_counts(&self) -> Vec<u64> {
        let mut counts = self.tree_layers.count_blocks(&self.root.pointer, &self.layers);
        for overlay in self.list_overlays() {
            let run = overlay.list_runs(&(0..u64::MAX)).next();
            if let Some(layer) = run.map(|run| self.layers.locate_version(run.version)) {
                counts[layer] = counts[layer].max(overlay.get_data_block_count());
            }
        }
        counts[0] += self.source.as_ref().map_or(0, |source| source.get_data_bytes()) / BLOCK_BYTES;
        counts
    }

    /// Returns the values in `view` of a non-empty prefix of `blocks`, and the prefix's end. Blocks
    /// that were never written have no run.
    pub fn resolve_prefix(
        &self,
        map: &mut Map,
        blocks: Range<u64>,
        view: View,
        detail: Detail,
    ) -> Result<(Vec<Run>, u64), MissingPage> {
        let (mut runs, end) = self.list_stored_runs(map, blocks.clone(), view, detail)?;
        let blocks = blocks.start..end;
        for overlay in self.list_overlays() {
            let mut changes = overlay.list_runs(&blocks).peekable();
            if changes.peek().is_none() {
                continue;
            }
            let first_changes = changes.by_ref().take(MAX_OVERLAY_RUN_COUNT);
            let accepted =
                first_changes.filter(|run| view.accepts_version(&self.layers, run.version));
            match (view, accepted.map(|run| run.slice(&blocks))) {
                (View::AllLayers, parts) => runs.extend(parts),
                (_, parts) => runs = merge_runs(runs, parts),
            }
            if let Some(next) = changes.next() {
                return self.resolve_prefix(map, blocks.start..next.blocks.start, view, detail);
            }
        }
        if view == View::AllLayers {
            runs = group_by_layer(runs, &self.layers, |_, _| {}).into_values().flatten().collect();
            sort_runs(&mut runs);
        }
        Ok((runs, end))
    }

    /// As [`Self::resolve_prefix`], without the overlays.
    fn list_stored_runs(
        &self,
        map: &mut Map,
        mut blocks: Range<u64>,
        view: View,
        mut detail: Detail,
    ) -> Result<(Vec<Run>, u64), MissingPage> {
        let (mut source_runs, mut runs) = (Vec::new(), Vec::new());
        if let Some(source) = &self.source {
            (source_runs, blocks.end) =
                source.list_runs(self.root.replica, map, blocks.clone(), detail)?;
            source_runs.retain(|run| view.accepts_version(&self.layers, run.version));
        }
        // The merge needs the tree's versions.
        if detail == Detail::Allocation && !source_runs.is_empty() {
            detail = Detail::Values;
        }
        let summarize =
            |pointer: &Pointer, range| self.summarize(pointer, range, &blocks, view, detail);
        let end =
            map.list_runs(self.root, blocks.clone(), (view, &self.layers), summarize, &mut runs)?;
        if view != View::AllLayers && !is_disjoint(&runs) {
            // The newest run of a small read often hides all others.
            let newest = (0..runs.len()).max_by_key(|index| runs[*index].version).unwrap_or(0);
            if runs[newest].blocks == (blocks.start..end) {
                runs.swap(0, newest);
                runs.truncate(1);
            } else {
                runs = flatten_runs(runs, |_, _| {});
            }
        }
        if !source_runs.is_empty() {
            let source_runs = source_runs.into_iter().take_while(|run| run.blocks.start < end);
            let is_above_source = |run: &mut Run| {
                view == View::AllLayers && self.layers.locate_version(run.version) > 0
            };
            let upper_runs = Vec::from_iter(runs.extract_if(.., is_above_source));
            let source_runs = source_runs.map(|run| run.split_at(end).0).collect();
            runs = merge_source_runs(source_runs, flatten_runs(runs, |_, _| {}));
            runs.extend(upper_runs);
        }
        Ok((runs, end))
    }

    /// Returns runs that cover exactly `blocks`, which are few. `view` is not that of all layers.
    pub fn resolve_blocks(
        &self,
        map: &mut Map,
        blocks: Range<u64>,
        view: View,
    ) -> Result<Vec<Run>, MissingPage> {
        let (mut runs, mut start) = (Vec::new(), blocks.start);
        while start < blocks.end {
            let (mut more, end) =
                self.resolve_prefix(map, start..blocks.end, view, Detail::Values)?;
            if more.iter().map(Run::get_block_count).sum::<u64>() < end - start {
                more = merge_runs([Run::new_zero(start..end, 0)], more);
            }
            if runs.is_empty() {
                runs = more
            } else {
                runs.append(&mut more)
            }
            start = end;
        }
        Ok(runs)
    }

    /// Returns a uniform pointer that gives the same answer for `blocks` as `pointer`, which
    /// describes `range`.
    fn summarize(
        &self,
        pointer: &Pointer,
        range: Range<u64>,
        blocks: &Range<u64>,
        view: View,
        detail: Detail,
    ) -> Option<Pointer> {
        let blocks = blocks.start..blocks.end.min(range.end);
        let is_newer = |run: &Run| run.supersedes_version(pointer.max_version);
        let hides_pointer = |overlay: &Overlay| {
            let mut runs = overlay.list_runs(&blocks).take(MAX_OVERLAY_RUN_COUNT);
            let extend = |end, run: &Run| {
                (run.blocks.start <= end
                    && is_newer(run)
                    && view.accepts_version(&self.layers, run.version))
                .then_some(run.blocks.end)
            };
            runs.try_fold(blocks.start, extend) >= Some(blocks.end)
        };
        // The tree may have a higher version of its blocks.
        let has_corrupt_run = |overlay: &Overlay| {
            overlay
                .list_runs(&blocks)
                .take(MAX_OVERLAY_RUN_COUNT)
                .any(|run| run.content == Content::Corrupt)
        };
        let versions = view.get_versions(&self.layers);
        let is_too_old = match detail {
            Detail::NewerThan(version) => pointer.max_version <= version,
            Detail::NewerOrCorrupt(version) => {
                pointer.max_version <= version
                    && !pointer.has_corrupt_block
                    && !self.list_overlays().any(has_corrupt_run)
            }
            Detail::Values | Detail::Allocation => false,
        };
        if is_too_old
            || pointer.max_version < *versions.start()
            || (view != View::AllLayers && self.list_overlays().any(hides_pointer))
        {
            return Some(Pointer::default());
        }
        let has_only_newer_runs = |overlay: &Overlay| {
            let mut runs = overlay.list_runs(&blocks);
            runs.by_ref().take(MAX_OVERLAY_RUN_COUNT).all(is_newer) && runs.next().is_none()
        };
        let is_all_in_view = || {
            *versions.start() == 1
                && pointer.max_version <= *versions.end()
                && !pointer.page.is_some_and(|id| id.has_overlapping_runs())
                && self
                    .layers
                    .get_dead_versions()
                    .first()
                    .is_none_or(|it| it.start > pointer.max_version)
        };
        let content = match pointer.data_block_count {
            _ if detail != Detail::Allocation => return None,
            0 if !pointer.has_corrupt_block => Content::Zero,
            // It stands for data: it is not zero, and any newer run replaces it.
            count if count == range.end - range.start && is_all_in_view() => Content::Corrupt,
            _ => return None,
        };
        (self.list_overlays().all(has_only_newer_runs))
            .then(|| Pointer::new_uniform(&Run { blocks: range, version: 1, content }))
    }
}
