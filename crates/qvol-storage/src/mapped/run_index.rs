//! Disjoint runs in the order of their blocks.
//!
//! A write's time goes to cache misses, and a B-tree of whole runs takes several on each level. Here a
//! search touches one short array of keys and one of small entries, and the runs stay where they were added.

use std::ops::Range;

use slab::Slab;

use super::run::Run;

const MAX_NODE_LENGTH: usize = 64;

/// Blocks fit in 32 bits, as in a leaf.
#[derive(Clone, Copy)]
struct Entry {
    start: u32,
    end: u32,
    key: u32,
}

/// The indexes of a node, and of an entry in it or of its end.
type Position = (usize, usize);

#[derive(Default)]
pub struct RunIndex {
    /// None is empty.
    nodes: Vec<Vec<Entry>>,
    /// The end block of each node's last entry.
    node_ends: Vec<u32>,
    runs: Slab<Run>,
}

impl RunIndex {
    pub fn get_run_count(&self) -> usize {
        self.runs.len()
    }

    /// Returns the position of the first run that ends after `block`, or the end of the last node.
    fn find_position(&self, block: u64) -> Position {
        let node = self.node_ends.partition_point(|end| u64::from(*end) <= block);
        let node = node.min(self.nodes.len().saturating_sub(1));
        let entries = self.nodes.get(node).map_or(&[][..], Vec::as_slice);
        // Unlike those of a binary search, these loads do not wait for each other.
        (node, entries.iter().take_while(|entry| u64::from(entry.end) <= block).count())
    }

    fn list_keys(
        nodes: &[Vec<Entry>],
        (node, index): Position,
        end: u64,
    ) -> impl Iterator<Item = usize> {
        let first_entries = nodes.get(node).map_or(&[][..], |entries| &entries[index..]);
        let entries = first_entries.iter().chain(nodes.iter().skip(node + 1).flatten());
        entries
            .take_while(move |entry| u64::from(entry.start) < end)
            .map(|entry| entry.key as usize)
    }

    /// Returns the runs that overlap `blocks`, whole and in order.
    pub fn list_runs(&self, blocks: &Range<u64>) -> impl Iterator<Item = &Run> + use<'_> {
        Self::list_keys(&self.nodes, self.find_position(blocks.start), blocks.end)
            .map(|key| &self.runs[key])
    }

    pub fn list_first_blocks(&self) -> impl Iterator<Item = u64> {
        self.nodes.iter().flatten().map(|entry| entry.start.into())
    }

    /// Calls `change` with each run that overlaps `blocks`. It must not change the run's blocks.
    pub fn change_runs(&mut self, blocks: &Range<u64>, mut change: impl FnMut(&mut Run)) {
        let keys = Self::list_keys(&self.nodes, self.find_position(blocks.start), blocks.end);
        keys.for_each(|key| change(&mut self.runs[key]));
    }

    /// If `run` overlaps others, it returns the first of those and `run` instead.
    pub fn try_insert(&mut self, run: Run) -> Option<(&mut Run, Run)> {
        let (node, index) = self.find_position(run.blocks.start);
        let next_key = Self::list_keys(&self.nodes, (node, index), run.blocks.end).next();
        if let Some(key) = next_key {
            return Some((&mut self.runs[key], run));
        }
        if self.nodes.is_empty() {
            (self.nodes, self.node_ends) = (vec![Vec::new()], vec![0]);
        }
        let (start, end) = (run.blocks.start as u32, run.blocks.end as u32);
        let entries = &mut self.nodes[node];
        entries.insert(index, Entry { start, end, key: self.runs.insert(run) as u32 });
        self.node_ends[node] = self.node_ends[node].max(end);
        if entries.len() == MAX_NODE_LENGTH {
            let mut upper_entries = Vec::with_capacity(MAX_NODE_LENGTH);
            upper_entries.extend(entries.drain(MAX_NODE_LENGTH / 2..));
            self.node_ends.insert(node, entries[MAX_NODE_LENGTH / 2 - 1].end);
            self.nodes.insert(node + 1, upper_entries);
        }
        None
    }

    /// Removes and returns the runs that overlap `blocks` and that `is_selected` accepts.
    pub fn extract_runs(
        &mut self,
        blocks: &Range<u64>,
        is_selected: impl Fn(&Run) -> bool,
    ) -> Vec<Run> {
        let ((mut node, mut index), mut runs) = (self.find_position(blocks.start), Vec::new());
        while let Some(entries) = self.nodes.get_mut(node)
            && let Some(entry) = entries.get(index).filter(|it| u64::from(it.start) < blocks.end)
        {
            if is_selected(&self.runs[entry.key as usize]) {
                runs.push(self.runs.remove(entries.remove(index).key as usize));
            } else {
                index += 1;
            }
            match entries.last() {
                None => _ = (self.nodes.remove(node), self.node_ends.remove(node)),
                Some(last) if index == entries.len() => {
                    self.node_ends[node] = last.end;
                    (node, index) = (node + 1, 0);
                }
                Some(_) => {}
            }
        }
        runs
    }

    /// They are in no particular order.
    pub fn into_runs(self) -> slab::IntoIter<Run> {
        self.runs.into_iter()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::mapped::run::merge_runs;

    #[test]
    fn index_matches_a_sorted_list() {
        let (mut rng, mut index, mut expected) =
            (fastrand::Rng::with_seed(1), RunIndex::default(), Vec::new());
        for version in 1..5000 {
            let start = rng.u64(..4000);
            let blocks = start..start + if rng.u8(..) == 0 { 1000 } else { rng.u64(1..4) };
            let is_overlapping =
                |run: &Run| run.blocks.start < blocks.end && blocks.start < run.blocks.end;
            assert!(index.list_runs(&blocks).eq(expected.iter().filter(|it| is_overlapping(it))));
            let is_selected = |run: &Run| run.version % 7 != version % 7;
            let removed =
                Vec::from_iter(expected.extract_if(.., |it| is_overlapping(it) && is_selected(it)));
            assert_eq!(index.extract_runs(&blocks, is_selected), removed);
            let run = Run::new_zero(blocks.clone(), version);
            let conflict = index.try_insert(run.clone()).map(|(first, _)| &*first);
            assert_eq!(conflict, expected.iter().find(|it| is_overlapping(it)));
            if conflict.is_none() {
                expected = merge_runs(expected, [run]);
            }
        }
        assert!(index.nodes.len() > 2 && index.list_runs(&(0..u64::MAX)).eq(&expected));
    }
}
