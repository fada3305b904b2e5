//! The rules by which a replica keeps and shows the versions of a block, once it has snapshots.

use std::ops::RangeInclusive;

use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use crate::LogIndex;

/// The cut at which the volume itself is read.
pub const LIVE_CUT: LogIndex = LogIndex::MAX;
/// The most cuts that a storage must support.
pub const MAX_CUT_COUNT: usize = 64;

/// A *cut* is the highest version that a snapshot contains. The cuts divide the versions into
/// *layers*, and a replica keeps the highest version of each block in each layer, even if that is
/// corrupt or a discard. The last layer is *live*.
///
/// A revert makes versions *dead*: no read sees them, but they are kept and copied. Once they are
/// *released* too, they are dropped before any versions are compared.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Layers {
    /// Ascending and distinct.
    cuts: Vec<LogIndex>,
    /// It includes `released_versions`.
    dead_versions: RangeSet<LogIndex>,
    released_versions: RangeSet<LogIndex>,
}

impl Layers {
    /// `cuts` may repeat, in any order. `released_versions` are dead even if `dead_versions` omits them.
    pub fn new(
        cuts: impl IntoIterator<Item = LogIndex>,
        mut dead_versions: RangeSet<LogIndex>,
        released_versions: RangeSet<LogIndex>,
    ) -> Self {
        let mut cuts = Vec::from_iter(cuts);
        cuts.sort_unstable();
        cuts.dedup();
        dead_versions.extend(released_versions.iter().cloned());
        Self { cuts, dead_versions, released_versions }
    }

    /// The invariant: no layer has a live version below a dead one that it keeps, which would replace it.
    pub(crate) fn keeps_live_versions(&self) -> bool {
        self.dead_versions.iter().all(|dead| {
            let first_kept = self.released_versions.gaps(dead).next();
            first_kept.is_none_or(|kept| *self.get_layer_versions(kept.start).start() >= dead.start)
        })
    }

    /// Whether there is one layer, and no dead version.
    pub fn is_flat(&self) -> bool {
        self.cuts.is_empty() && self.dead_versions.is_empty()
    }

    pub fn get_cuts(&self) -> &[LogIndex] {
        &self.cuts
    }

    pub fn get_dead_versions(&self) -> &RangeSet<LogIndex> {
        &self.dead_versions
    }

    pub fn get_released_versions(&self) -> &RangeSet<LogIndex> {
        &self.released_versions
    }

    pub fn get_layer_count(&self) -> usize {
        self.cuts.len() + 1
    }

    /// Returns the index of the layer that spans `version`, whether or not that is released.
    pub fn locate_version(&self, version: LogIndex) -> usize {
        self.cuts.partition_point(|cut| *cut < version)
    }

    /// Returns the index of the layer that keeps `version`, or `None` if it is released.
    /// A version replaces only the lower ones with the same result.
    pub fn find_layer(&self, version: LogIndex) -> Option<usize> {
        (!self.released_versions.contains(&version)).then(|| self.locate_version(version))
    }

    /// Returns the versions of the layer that spans `version`. They exclude version 0.
    pub fn get_layer_versions(&self, version: LogIndex) -> RangeInclusive<LogIndex> {
        let (lower_cuts, upper_cuts) = self.cuts.split_at(self.locate_version(version));
        lower_cuts.last().map_or(1, |cut| cut + 1)..=upper_cuts.first().map_or(LIVE_CUT, |cut| *cut)
    }

    /// Whether the versions that a read at `cut` needs are kept. At 0, no block is written.
    pub fn has_cut(&self, cut: LogIndex) -> bool {
        cut == LIVE_CUT || cut == 0 || self.cuts.binary_search(&cut).is_ok()
    }

    /// A read at `cut` returns the highest version for which this holds.
    pub fn is_visible(&self, version: LogIndex, cut: LogIndex) -> bool {
        version <= cut && !self.dead_versions.contains(&version)
    }

    /// Returns the lowest version above 0 that is not dead.
    pub fn get_first_visible_version(&self) -> LogIndex {
        self.get_next_visible_version(0)
    }

    /// Returns the lowest version above `version` that is not dead.
    pub fn get_next_visible_version(&self, version: LogIndex) -> LogIndex {
        let next = version.saturating_add(1);
        self.dead_versions.get(&next).map_or(next, |versions| versions.end)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cut_belongs_to_the_layer_below_it() {
        let layers = Layers::new([7, 3, 7], RangeSet::new(), RangeSet::new());
        assert_eq!([1, 3, 4, 7, 8].map(|it| layers.find_layer(it)), [0, 0, 1, 1, 2].map(Some));
        assert_eq!([3, 4, 8].map(|it| layers.get_layer_versions(it)), [1..=3, 4..=7, 8..=LIVE_CUT]);
        assert_eq!([0, 3, 5, LIVE_CUT].map(|it| layers.has_cut(it)), [true, true, false, true]);
    }

    #[test]
    fn unreleased_range_needs_a_cut_above_the_live_versions() {
        let build_layers = |cut, released: Option<_>| {
            Layers::new([cut], RangeSet::from_iter(Some(6..20)), RangeSet::from_iter(released))
        };
        assert!(build_layers(5, None).keeps_live_versions());
        assert!(build_layers(9, Some(6..10)).keeps_live_versions());
        assert!(!build_layers(4, None).keeps_live_versions());
        assert!(!build_layers(4, Some(6..10)).keeps_live_versions());
    }

    #[test]
    fn dead_version_is_hidden_at_once_and_kept_until_its_release() {
        let dead = Layers::new([0], RangeSet::from_iter(Some(1..6)), RangeSet::new());
        let released = Layers::new([0], RangeSet::new(), RangeSet::from_iter(Some(1..6)));
        assert_eq!([dead.find_layer(5), released.find_layer(5)], [Some(1), None]);
        for layers in [dead, released] {
            assert_eq!([5, 6].map(|it| layers.is_visible(it, LIVE_CUT)), [false, true]);
            assert_eq!(layers.get_first_visible_version(), 6);
        }
    }
}
