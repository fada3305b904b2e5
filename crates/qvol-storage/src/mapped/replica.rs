//! One replica in memory: its tail, and its blocks as overlays on top of its map.

use std::ops::{Deref, DerefMut, Range};

use qvol_core::{BLOCK_BYTES, Layers, LogIndex, ReplicaId, WalPosition};

use super::{
    map::{Map, MissingPage, Subtree, page::Pointer},
    overlay::{Overlay, get_placed_addresses},
    run::{Address, Content, Run, merge_runs},
};
use crate::{
    import::{SparseSource, assign_sparse_address, merge_source_runs},
    mutation::{Change, ReplicaMutation},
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
}

#[derive(Default)]
pub struct Replica {
    log: ReplicaLog,
    pub root: Subtree,
    pub layers: Layers,
    /// It lies below the tree, until the replica is imported.
    pub source: Option<Box<SparseSource>>,
    /// Oldest first, and only for generations that changed the replica.
    overlays: Vec<(Generation, Overlay)>,
    /// `clear_damage` accepted the loss of any page up to this number.
    pub salvaged_number: Option<u32>,
    /// The end of the last extent that a large write got.
    pub extent_hint: Option<Address>,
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

    fn insert_change(&mut self, change: &Change, generation: Generation, _: WalPosition) {
        if self.overlays.last().is_none_or(|(last, _)| *last != generation) {
            self.overlays.push((generation, Overlay::default()));
        }
        let overlay = &mut self.overlays.last_mut().expect("an overlay was just ensured").1;
        overlay.insert_change(assign_sparse_address(change).as_ref().unwrap_or(change));
        SparseSource::apply_change(&mut self.source, change);
    }

    fn get_oldest_generation(&self) -> Option<Generation> {
        Some(self.overlays.first()?.0)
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
    pub fn get_overlay(&self, generation: Generation) -> Option<&Overlay> {
        self.overlays.iter().find(|(other, _)| *other == generation).map(|(_, overlay)| overlay)
    }

    pub fn list_overlays(&self) -> impl Iterator<Item = &Overlay> {
        self.overlays.iter().map(|(_, overlay)| overlay)
    }

    pub fn list_overlays_mut(&mut self) -> impl Iterator<Item = &mut Overlay> {
        self.overlays.iter_mut().map(|(_, overlay)| overlay)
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

    /// Switches to the tree that includes the overlay of the oldest generation, and returns that overlay.
    pub fn replace_root(&mut self, root: Subtree) -> Overlay {
        self.root = root;
        self.overlays.remove(0).1
    }

    /// Whether a block in an overlay overwrites a stored one is unknown until the write-back.
    pub fn estimate_data_block_count(&self) -> u64 {
        let counts = self.list_overlays().map(Overlay::get_data_block_count);
        let source_bytes = self.source.as_ref().map_or(0, |source| source.get_data_bytes());
        counts.fold(self.root.pointer.data_block_count, u64::max) + source_bytes / BLOCK_BYTES
    }

    /// Returns the current values of a non-empty prefix of `blocks`, and the prefix's end. Blocks
    /// that were never written have no run.
    pub fn resolve_prefix(
        &self,
        map: &mut Map,
        blocks: Range<u64>,
        detail: Detail,
    ) -> Result<(Vec<Run>, u64), MissingPage> {
        let (mut runs, end) = self.list_stored_runs(map, blocks.clone(), detail)?;
        let blocks = blocks.start..end;
        for overlay in self.list_overlays() {
            let mut changes = overlay.list_runs(&blocks).peekable();
            if changes.peek().is_none() {
                continue;
            }
            let first_changes = changes.by_ref().take(MAX_OVERLAY_RUN_COUNT);
            runs = merge_runs(runs, first_changes.map(|run| run.slice(&blocks)));
            if let Some(next) = changes.next() {
                return self.resolve_prefix(map, blocks.start..next.blocks.start, detail);
            }
        }
        Ok((runs, end))
    }

    /// As [`Self::resolve_prefix`], without the overlays.
    fn list_stored_runs(
        &self,
        map: &mut Map,
        mut blocks: Range<u64>,
        mut detail: Detail,
    ) -> Result<(Vec<Run>, u64), MissingPage> {
        let (mut source_runs, mut runs) = (Vec::new(), Vec::new());
        if let Some(source) = &self.source {
            (source_runs, blocks.end) =
                source.list_runs(self.root.replica, map, blocks.clone(), detail)?;
        }
        // The merge needs the tree's versions.
        if detail == Detail::Allocation && !source_runs.is_empty() {
            detail = Detail::Values;
        }
        let summarize = |pointer: &Pointer, range| self.summarize(pointer, range, &blocks, detail);
        let end = map.list_runs(self.root, blocks.clone(), summarize, &mut runs)?;
        if !source_runs.is_empty() {
            let source_runs = source_runs.into_iter().take_while(|run| run.blocks.start < end);
            runs = merge_source_runs(source_runs.map(|run| run.split_at(end).0).collect(), runs);
        }
        Ok((runs, end))
    }

    /// Returns runs that cover exactly `blocks`, which are few.
    pub fn resolve_blocks(
        &self,
        map: &mut Map,
        blocks: Range<u64>,
    ) -> Result<Vec<Run>, MissingPage> {
        let (mut runs, mut start) = (Vec::new(), blocks.start);
        while start < blocks.end {
            let (mut more, end) = self.resolve_prefix(map, start..blocks.end, Detail::Values)?;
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
        detail: Detail,
    ) -> Option<Pointer> {
        let blocks = blocks.start..blocks.end.min(range.end);
        let is_newer = |run: &Run| run.supersedes_version(pointer.max_version);
        let hides_pointer = |overlay: &Overlay| {
            let mut runs = overlay.list_runs(&blocks).take(MAX_OVERLAY_RUN_COUNT);
            let extend = |end, run: &Run| {
                (run.blocks.start <= end && is_newer(run)).then_some(run.blocks.end)
            };
            runs.try_fold(blocks.start, extend) >= Some(blocks.end)
        };
        if matches!(detail, Detail::NewerThan(version) if pointer.max_version <= version)
            || self.list_overlays().any(hides_pointer)
        {
            return Some(Pointer::default());
        }
        let has_only_newer_runs = |overlay: &Overlay| {
            let mut runs = overlay.list_runs(&blocks);
            runs.by_ref().take(MAX_OVERLAY_RUN_COUNT).all(is_newer) && runs.next().is_none()
        };
        let content = match pointer.data_block_count {
            _ if detail != Detail::Allocation => return None,
            0 if !pointer.has_corrupt_block => Content::Zero,
            // It stands for data: it is not zero, and any newer run replaces it.
            count if count == range.end - range.start => Content::Corrupt,
            _ => return None,
        };
        (self.list_overlays().all(has_only_newer_runs))
            .then(|| Pointer::new_uniform(&Run { blocks: range, version: 1, content }))
    }
}
