//! What one write-back changes in one tree: its overlays, and a slice of the work on its layers.

use std::ops::Range;

use qvol_core::MAX_ENTRY_BLOCKS;

use super::{Subtree, leaf::Leaf, update::Transaction};
use crate::{
    mapped::{
        overlay::Overlay,
        run::{Content, Run, merge_runs_with},
        tree_layers::TreeLayers,
        view::{group_by_layer, sort_runs},
    },
    mutation::MAX_BLOCK_COUNT,
};

/// Freeing this many ranges costs a purge as much as a page, because each may load a group.
const RANGES_PER_PAGE: usize = 8;

/// Whether `run` can change more leaves than a write.
pub fn is_large_discard(run: &Run) -> bool {
    run.content == Content::Zero && run.get_block_count() > MAX_ENTRY_BLOCKS
}

/// The part of a long task that one write-back does.
struct Slice {
    remaining_page_count: usize,
    /// Set once the pages are used up. The task leaves the blocks from here on to a later write-back.
    end_block: Option<u64>,
}

impl Slice {
    fn charge_pages(&mut self, page_count: usize) {
        self.remaining_page_count = self.remaining_page_count.saturating_sub(page_count);
    }

    fn end_if_exhausted(&mut self, block: u64) {
        if self.remaining_page_count == 0 {
            self.end_block.get_or_insert(block);
        }
    }
}

/// The state of an update of a tree that is not flat.
pub struct LayerUpdate {
    tree: TreeLayers,
    purge: Slice,
    discards: Slice,
    /// It defers the discards of more blocks than this, even while it has pages left.
    max_discard_blocks: u64,
    /// The runs that it has regrouped since [`Self::take_run_count`].
    run_count: usize,
}

impl LayerUpdate {
    /// The purge and the large discards may each replace about `page_count` pages, which is not zero.
    pub fn new(tree: TreeLayers, page_count: usize) -> Self {
        let [purge, discards] =
            [(); 2].map(|()| Slice { remaining_page_count: page_count, end_block: None });
        // A slice starts at the lowest block. One long discard there would keep a backlog from
        // shrinking, and with it the guest's next discards waiting, so the shorter half goes first.
        let ranges = tree.deferred_discards.iter().map(|(blocks, _)| blocks);
        let mut lengths = Vec::from_iter(ranges.map(|blocks| blocks.end - blocks.start));
        let max_discard_blocks = match lengths.len() {
            count if count > page_count => *lengths.select_nth_unstable(count / 2).1,
            _ => u64::MAX,
        };
        Self { tree, purge, discards, max_discard_blocks, run_count: 0 }
    }

    /// Returns the length above which the discards of the blocks that follow are deferred.
    fn get_deferral_length(&self) -> u64 {
        match self.discards.end_block {
            Some(_) => MAX_ENTRY_BLOCKS,
            None => self.max_discard_blocks.max(MAX_ENTRY_BLOCKS),
        }
    }

    pub fn get_tree(&self) -> &TreeLayers {
        &self.tree
    }

    pub fn take_run_count(&mut self) -> usize {
        std::mem::take(&mut self.run_count)
    }

    /// Returns the state of the new tree. `overlays` are those of its [`Delta`].
    pub fn finish(self, overlays: &[&Overlay]) -> TreeLayers {
        let mut tree = self.tree;
        match (&mut tree.purge, self.purge.end_block) {
            (Some(purge), Some(block)) if block < MAX_BLOCK_COUNT => purge.cursor = block,
            _ => tree.finish_purge(),
        }
        let blocks = self.discards.end_block.unwrap_or(MAX_BLOCK_COUNT)..MAX_BLOCK_COUNT;
        let first_block = if self.max_discard_blocks < u64::MAX { 0 } else { blocks.start };
        let runs = overlays.iter().flat_map(|it| it.list_runs(&(first_block..MAX_BLOCK_COUNT)));
        let discards = runs.filter(|run| is_large_discard(run)).filter_map(|run| {
            match run.get_block_count() > self.max_discard_blocks {
                true => Some(run.clone()),
                false => (run.blocks.end > blocks.start).then(|| run.slice(&blocks)),
            }
        });
        let groups = group_by_layer(discards, &tree.layers, |_, _| {});
        tree.deferred_discards =
            groups.into_values().flatten().map(|run| (run.blocks, run.version)).collect();
        tree
    }
}

/// Its methods are called with ascending blocks.
pub struct Delta<'a> {
    /// Oldest first.
    pub overlays: &'a [&'a Overlay],
    /// Without it, there is exactly one overlay, and no runs of the tree overlap.
    pub layered: Option<&'a mut LayerUpdate>,
}

impl<'a> Delta<'a> {
    /// Returns for each overlay its runs that overlap `blocks` and are not deferred.
    fn list_changes(
        &self,
        blocks: Range<u64>,
    ) -> impl Iterator<Item = impl Iterator<Item = &'a Run> + use<'a>> + use<'a> {
        let length = self.layered.as_ref().map_or(u64::MAX, |it| it.get_deferral_length());
        let is_due = move |run: &&Run| run.get_block_count() <= length || !is_large_discard(run);
        self.overlays.iter().map(move |overlay| overlay.list_runs(&blocks).filter(is_due))
    }

    /// Returns the change in `blocks` that starts first.
    pub fn find_change(&self, blocks: Range<u64>) -> Option<&'a Run> {
        let first_runs = self.list_changes(blocks).filter_map(|mut runs| runs.next());
        first_runs.min_by_key(|run| run.blocks.start)
    }

    /// Returns a block inside `blocks` before which about `max_count` changes lie, if there are more.
    pub fn find_step_end(&self, blocks: Range<u64>, max_count: usize) -> Option<u64> {
        let count = max_count.div_ceil(self.overlays.len().max(1));
        self.list_changes(blocks).filter_map(|mut runs| Some(runs.nth(count)?.blocks.start)).min()
    }

    /// Ends each slice that has no pages left at `block`, which is the start of the next subtree.
    pub fn end_exhausted_slices(&mut self, block: u64) {
        let Some(update) = &mut self.layered else { return };
        update.discards.end_if_exhausted(block);
        if update.tree.purge.as_ref().is_some_and(|purge| purge.cursor < block) {
            update.purge.end_if_exhausted(block);
        }
    }

    pub fn is_purging(&self) -> bool {
        self.layered.as_ref().is_some_and(|update| update.tree.purge.is_some())
    }

    /// Returns how many more pages the purge may replace.
    pub fn count_purge_pages(&self) -> usize {
        let update = self.layered.as_ref().filter(|update| update.tree.purge.is_some());
        update.map_or(0, |update| update.purge.remaining_page_count)
    }

    /// Whether the purge has to visit `subtree`, which describes `blocks`.
    pub fn must_purge(&self, subtree: &Subtree, blocks: &Range<u64>) -> bool {
        let update = self.layered.as_ref().filter(|update| update.purge.end_block.is_none());
        let purge = update.and_then(|update| update.tree.purge.as_ref());
        purge.is_some_and(|purge| purge.cursor < blocks.end && purge.must_visit(&subtree.pointer))
    }

    /// Follows a subtree that stays as it is. It may become readable, so the purge must not pass it.
    pub fn record_skip(&mut self, subtree: &Subtree, blocks: &Range<u64>) {
        if self.must_purge(subtree, blocks)
            && let Some(update) = &mut self.layered
        {
            update.purge.end_block = Some(blocks.start);
        }
    }

    /// Charges the replacement of the page of `subtree` to the slices that need it.
    pub fn record_visit(&mut self, subtree: &Subtree, blocks: &Range<u64>) {
        if self.layered.is_none() {
            return;
        }
        let is_purged = self.must_purge(subtree, blocks);
        let is_discarded =
            subtree.level == 0 && self.list_changes(blocks.clone()).flatten().any(is_large_discard);
        if let Some(update) = &mut self.layered {
            update.purge.charge_pages(is_purged.into());
            update.discards.charge_pages(is_discarded.into());
        }
    }

    /// Returns the change that discards all of `subtree`, which describes `blocks`.
    pub fn find_discard(&self, subtree: &Subtree, blocks: &Range<u64>) -> Option<Run> {
        let mut changes = self.list_changes(blocks.clone()).flatten();
        let (run, pointer) = (changes.next()?, subtree.pointer);
        let is_covered = run.blocks.start <= blocks.start && blocks.end <= run.blocks.end;
        if !is_covered || run.content != Content::Zero || run.version < pointer.max_version {
            return None;
        }
        // A pointer does not tell the lowest version below it.
        let is_in_same_layer = self.layered.as_ref().is_none_or(|update| {
            let layer = update.tree.layers.find_layer(run.version);
            layer.is_some_and(|layer| layer == 0 || pointer.max_version == 0)
        });
        (is_in_same_layer && changes.next().is_none()).then(|| run.slice(blocks))
    }

    /// Follows [`Self::find_discard`], so all data of `subtree` is in the first layer.
    pub fn record_discard(&mut self, subtree: &Subtree) {
        if let Some(count) = self.layered.as_mut().and_then(|it| it.tree.block_counts.first_mut()) {
            *count = count.saturating_sub(subtree.pointer.data_block_count);
        }
    }

    /// Merges the changes of `blocks` with `old_runs`, and appends the result to `output`. Returns
    /// how many changes that finished.
    pub fn merge_runs(
        &mut self,
        old_runs: &Leaf,
        blocks: Range<u64>,
        output: &mut Leaf,
        transaction: &mut impl Transaction,
    ) -> usize {
        let mut finished_count = 0;
        let changes = self.list_changes(blocks.clone()).flatten().map(|run| {
            finished_count += usize::from(run.blocks.end <= blocks.end);
            run.slice(&blocks)
        });
        let Some(update) = &mut self.layered else {
            output.append_merged(old_runs, changes, |run, replaced, output| {
                transaction.store_run(run, replaced, output);
            });
            return finished_count;
        };
        let TreeLayers { layers, block_counts, .. } = &mut update.tree;
        block_counts.resize(layers.get_layer_count(), 0);
        let old_runs = Vec::from_iter(old_runs.decode_runs());
        for run in &old_runs {
            let count = &mut block_counts[layers.locate_version(run.version)];
            *count = count.saturating_sub(run.get_data_block_count());
        }
        update.run_count += old_runs.len();
        let mut freed_count = 0;
        let mut old_groups = group_by_layer(old_runs, layers, |run, blocks| {
            freed_count += usize::from(run.get_data_block_count() > 0);
            transaction.free_run(run.slice(blocks));
        });
        update.purge.charge_pages(freed_count / RANGES_PER_PAGE);
        for (layer, changes) in group_by_layer(changes, layers, |_, _| {}) {
            let runs = old_groups.entry(layer).or_default();
            merge_runs_with(std::mem::take(runs), changes, runs, |run, replaced, output| {
                transaction.store_run(run, replaced, output);
            });
        }
        let mut merged = Vec::new();
        for (layer, runs) in old_groups {
            block_counts[layer] += runs.iter().map(Run::get_data_block_count).sum::<u64>();
            merged.extend(runs);
        }
        sort_runs(&mut merged);
        merged.iter().for_each(|run| output.push_run(run));
        finished_count
    }
}
