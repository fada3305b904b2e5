//! Which versions a lookup sees, and lists of runs that overlap because their versions differ.

use std::{
    collections::BTreeMap,
    ops::{Range, RangeInclusive},
};

use qvol_core::{LIVE_CUT, Layers, LogIndex};
use rangemap::RangeSet;

use super::run::{Run, push_run};

#[derive(Clone, Copy, PartialEq)]
pub enum View {
    /// What a read at this cut returns.
    Cut(LogIndex),
    /// The layer that spans this version.
    Layer(LogIndex),
    /// The highest version in each layer. Only this view has runs that overlap.
    AllLayers,
}

impl View {
    pub const LIVE: Self = Self::Cut(LIVE_CUT);

    /// Returns a range that includes every version that it accepts.
    pub fn get_versions(self, layers: &Layers) -> RangeInclusive<LogIndex> {
        match self {
            Self::Cut(cut) => 1..=cut,
            Self::Layer(version) => layers.get_layer_versions(version),
            Self::AllLayers => 1..=LIVE_CUT,
        }
    }

    pub fn accepts_version(self, layers: &Layers, version: LogIndex) -> bool {
        match self {
            Self::Cut(cut) => layers.is_visible(version, cut),
            Self::Layer(other) => layers.find_layer(version) == Some(layers.locate_version(other)),
            Self::AllLayers => layers.find_layer(version).is_some(),
        }
    }
}

pub fn is_disjoint(runs: &[Run]) -> bool {
    runs.is_sorted_by(|left, right| left.blocks.end <= right.blocks.start)
}

/// Puts `runs` in the order of a leaf.
pub fn sort_runs(runs: &mut [Run]) {
    runs.sort_by_key(|run| (run.blocks.start, run.version));
}

/// Returns the highest value of each block, in order. Of equal ones, the later in `runs` wins.
/// `drop_part` gets each other value, as a run and a range of its blocks.
pub fn flatten_runs(mut runs: Vec<Run>, mut drop_part: impl FnMut(&Run, &Range<u64>)) -> Vec<Run> {
    if !is_disjoint(&runs) {
        runs.sort_by_key(Run::get_rank);
        let (mut covered, mut parts) = (RangeSet::new(), Vec::new());
        for run in runs.iter().rev() {
            covered.overlapping(&run.blocks).for_each(|blocks| drop_part(run, blocks));
            let count = parts.len();
            parts.extend(covered.gaps(&run.blocks).map(|gap| run.slice(&gap)));
            if parts.len() > count {
                covered.insert(run.blocks.clone());
            }
        }
        sort_runs(&mut parts);
        runs = parts;
    }
    let mut output = Vec::with_capacity(runs.len());
    runs.into_iter().for_each(|run| push_run(&mut output, run));
    output
}

/// Applies [`flatten_runs`] to each layer, and returns them by index. Released runs are dropped.
pub fn group_by_layer(
    runs: impl IntoIterator<Item = Run>,
    layers: &Layers,
    mut drop_part: impl FnMut(&Run, &Range<u64>),
) -> BTreeMap<usize, Vec<Run>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for run in runs {
        match layers.find_layer(run.version) {
            Some(layer) => groups.entry(layer).or_default().push(run),
            None => drop_part(&run, &run.blocks),
        }
    }
    groups.into_iter().map(|(layer, runs)| (layer, flatten_runs(runs, &mut drop_part))).collect()
}

/// Returns the parts of `runs` before `block` and from it on. All are in the order of a leaf.
pub fn split_runs(mut runs: Vec<Run>, block: u64) -> (Vec<Run>, Vec<Run>) {
    let mut rest = runs.split_off(runs.partition_point(|run| run.blocks.start < block));
    for run in runs.iter_mut().filter(|run| run.blocks.end > block) {
        rest.push(run.slice(&(block..u64::MAX)));
        *run = run.slice(&(0..block));
    }
    sort_runs(&mut rest);
    (runs, rest)
}

/// Returns the highest block up to `max_block` before which `runs` weigh at most `max_weight`. That
/// includes at least the first block that has a run. `weigh_part` gets a run and a count of its blocks.
pub fn find_split_block(
    runs: &[Run],
    max_block: u64,
    max_weight: u64,
    weigh_part: impl Fn(&Run, u64) -> u64,
) -> u64 {
    let fits = |end: u64| {
        let parts = runs.iter().take_while(|run| run.blocks.start < end);
        let weights = parts.map(|run| weigh_part(run, run.blocks.end.min(end) - run.blocks.start));
        weights.sum::<u64>() <= max_weight
    };
    let Some(first) = runs.first().filter(|_| !fits(max_block)) else { return max_block };
    let (mut low, mut high) = (first.blocks.start + 1, max_block);
    while low + 1 < high {
        let middle = low.midpoint(high);
        *(if fits(middle) { &mut low } else { &mut high }) = middle;
    }
    low
}
