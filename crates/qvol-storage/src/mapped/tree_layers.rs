//! The layers of one tree, and the work on them that spans several checkpoints.
//!
//! A release, or a discard above a cut, can change every leaf. One write-back has the space and the
//! time for only some of them, so the rest is stored beside the root. Lookups never depend on that
//! work: they skip merged and released versions, and see the deferred discards as an overlay.

use std::ops::Range;

use qvol_core::{Layers, LogIndex};
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use super::map::page::Pointer;

/// One pass over a tree, which drops merged and released versions.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Purge {
    /// It has finished the blocks before this one.
    pub cursor: u64,
    lowest_removed_cut: Option<LogIndex>,
    /// They have been released since before the pass started.
    versions: RangeSet<LogIndex>,
}

impl Purge {
    /// Whether the subtree of `pointer` may hold something to drop.
    pub fn must_visit(&self, pointer: &Pointer) -> bool {
        let Some(id) = pointer.page else { return self.versions.contains(&pointer.max_version) };
        self.versions.first().is_some_and(|versions| versions.start <= pointer.max_version)
            || (id.has_overlapping_runs()
                && self.lowest_removed_cut.is_some_and(|cut| cut < pointer.max_version))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct TreeLayers {
    /// Those at the end of the last generation that was written back.
    pub layers: Layers,
    /// The data blocks in each layer. A lost page makes them inexact, and the last is not used.
    pub block_counts: Vec<u64>,
    pub purge: Option<Purge>,
    /// It waits for `purge`, so that frequent releases cannot keep a pass from ending.
    next_purge: Option<Purge>,
    pub purged_versions: RangeSet<LogIndex>,
    /// Blocks and versions of the discards that the tree lacks.
    pub deferred_discards: Vec<(Range<u64>, LogIndex)>,
}

/// Removes from `versions` all that `layers` do not release.
pub fn retain_released(versions: &mut RangeSet<LogIndex>, layers: &Layers) {
    *versions = versions.intersection(layers.get_released_versions()).collect();
}

impl TreeLayers {
    pub fn has_pending_work(&self) -> bool {
        self.purge.is_some() || !self.deferred_discards.is_empty()
    }

    /// Whether its tree can be treated as one that never had a cut.
    pub fn is_flat(&self) -> bool {
        self.layers.is_flat() && !self.has_pending_work()
    }

    /// Returns the counts of data blocks by the indexes of `layers`, which are its own or later ones.
    pub fn count_blocks(&self, root: &Pointer, layers: &Layers) -> Vec<u64> {
        let mut counts = vec![0; layers.get_layer_count()];
        let (mut remaining_count, mut first_version) = (root.data_block_count, 1);
        for (cut, count) in self.layers.get_cuts().iter().zip(&self.block_counts) {
            let count = remaining_count.min(*count);
            counts[layers.locate_version(first_version)] += count;
            (remaining_count, first_version) = (remaining_count - count, cut.saturating_add(1));
        }
        counts[layers.locate_version(first_version)] += remaining_count;
        counts
    }

    /// Switches to `layers`, and schedules the purge that they need.
    pub fn adopt_layers(&mut self, root: &Pointer, layers: &Layers) {
        self.block_counts = self.count_blocks(root, layers);
        let mut next = self.next_purge.take().unwrap_or_default();
        let removed_cut = self.layers.get_cuts().iter().find(|cut| !layers.has_cut(**cut));
        next.lowest_removed_cut = next.lowest_removed_cut.iter().chain(removed_cut).min().copied();
        for versions in layers.get_released_versions().iter() {
            next.versions.extend(self.layers.get_released_versions().gaps(versions));
        }
        let running_versions = self.purge.as_mut().map(|purge| &mut purge.versions);
        for versions in
            [&mut next.versions, &mut self.purged_versions].into_iter().chain(running_versions)
        {
            retain_released(versions, layers);
        }
        self.next_purge = Some(next).filter(|next| *next != Purge::default());
        self.layers = layers.clone();
    }

    /// Starts the next purge unless one runs.
    pub fn start_purge(&mut self) {
        self.purge = self.purge.take().or_else(|| self.next_purge.take());
    }

    pub fn finish_purge(&mut self) {
        self.purged_versions.extend(self.purge.take().into_iter().flat_map(|purge| purge.versions));
        self.start_purge();
    }
}
