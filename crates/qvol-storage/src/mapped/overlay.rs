//! One generation's changes to one layer of one replica: applied in memory, but not yet in its map.

use std::{
    collections::{BTreeMap, btree_map},
    ops::Range,
};

use bytes::Bytes;
use qvol_core::BLOCK_SIZE;
use rangemap::RangeSet;

use super::run::{Address, Content, Run, merge_runs_with, push_run};
use crate::mutation::{Change, ChangeContent, Payload, Placement};

#[derive(Default)]
pub struct Overlay {
    /// Disjoint, by their first block.
    runs: BTreeMap<u64, Run>,
    data_block_count: u64,
    /// Blocks whose data is only in memory, and is to overwrite the placed data that it has replaced.
    /// That keeps a large write contiguous when its guest changes a part soon afterwards.
    overwriting_blocks: RangeSet<u64>,
}

pub fn get_address(payload: &Payload) -> Option<Address> {
    let Some(Placement::Address(address)) = payload.placement else { return None };
    Some(address)
}

/// Returns the addresses to which the data of `change` was written instead of the WAL.
pub fn get_placed_addresses(change: &Change) -> Option<Range<Address>> {
    let payload = change.get_payload()?;
    get_address(payload).map(|start| start..start.saturating_add(payload.checksums.len() as u64))
}

impl Overlay {
    pub fn insert_change(&mut self, change: &Change) {
        let (blocks, version) = (change.get_blocks(), change.version);
        if blocks.is_empty() || version == 0 {
            return;
        }
        let payload = match &change.content {
            ChangeContent::Data(payload) => payload,
            ChangeContent::Zero { .. } => return self.insert(Run::new_zero(blocks, version)),
            ChangeContent::Corrupt { .. } => {
                return self.insert(Run { blocks, version, content: Content::Corrupt });
            }
        };
        let (checksums, bytes) = (payload.checksums.clone(), payload.bytes.clone());
        let is_clipped = blocks.end - blocks.start < checksums.len() as u64;
        let content = Content::Data { address: get_address(payload), checksums, bytes };
        let run = Run { blocks: blocks.clone(), version, content };
        if !payload.is_damaged {
            return self.insert(if is_clipped { run.slice(&blocks) } else { run });
        }
        let contents = payload.checksums.iter().zip(payload.bytes.chunks(BLOCK_SIZE));
        for (block, (checksum, bytes)) in blocks.zip(contents) {
            let mut part = run.slice(&(block..block + 1));
            if !checksum.is_matched_by(bytes) {
                part.content = Content::Corrupt;
            }
            self.insert(part);
        }
    }

    pub fn insert(&mut self, run: Run) {
        let last = self.runs.range_mut(..run.blocks.end).next_back().map(|(_, last)| last);
        match last.filter(|last| last.blocks.end > run.blocks.start) {
            None => self.insert_disjoint(run),
            Some(last)
                if last.blocks == run.blocks && !self.overwriting_blocks.overlaps(&run.blocks) =>
            {
                if run.supersedes(last) {
                    self.data_block_count += run.get_data_block_count();
                    self.data_block_count -= last.get_data_block_count();
                    *last = run;
                }
            }
            Some(_) => {
                let keys = self.get_keys(&run.blocks);
                let older: Vec<_> = self.runs.extract_if(keys, |_, _| true).map(|e| e.1).collect();
                self.data_block_count -= older.iter().map(Run::get_data_block_count).sum::<u64>();
                let mut runs = Vec::new();
                merge_runs_with(older, [run], &mut runs, |mut run, replaced, runs| {
                    let old_addresses = replaced.and_then(|old| old.run.get_addresses());
                    match (&mut run.content, old_addresses) {
                        (Content::Data { address: address @ None, .. }, Some(old)) => {
                            *address = Some(old.start);
                            self.overwriting_blocks.insert(run.blocks.clone());
                        }
                        _ => self.overwriting_blocks.remove(run.blocks.clone()),
                    }
                    push_run(runs, run);
                });
                runs.into_iter().for_each(|run| self.insert_disjoint(run));
            }
        }
    }

    fn insert_disjoint(&mut self, run: Run) {
        self.data_block_count += run.get_data_block_count();
        self.runs.insert(run.blocks.start, run);
    }

    /// Returns the range of the keys of the runs that overlap `blocks`.
    fn get_keys(&self, blocks: &Range<u64>) -> Range<u64> {
        let previous = self.runs.range(..blocks.start).next_back();
        let overlapping = previous.filter(|(_, run)| run.blocks.end > blocks.start);
        overlapping.map_or(blocks.start, |(start, _)| *start)..blocks.end
    }

    /// Returns the runs that overlap `blocks`, whole and in order.
    pub fn list_runs(&self, blocks: &Range<u64>) -> impl Iterator<Item = &Run> + use<'_> {
        self.runs.range(self.get_keys(blocks)).map(|(_, run)| run)
    }

    /// Drops the data of the runs in `blocks` whose addresses `is_written` accepts.
    pub fn release_data(&mut self, blocks: &Range<u64>, is_written: impl Fn(&Range<u64>) -> bool) {
        for (_, run) in self.runs.range_mut(self.get_keys(blocks)) {
            if run.get_addresses().is_some_and(|addresses| is_written(&addresses))
                && !self.overwriting_blocks.overlaps(&run.blocks)
                && let Content::Data { bytes, .. } = &mut run.content
            {
                *bytes = Bytes::new();
            }
        }
    }

    /// Makes each run corrupt whose addresses `is_valid` rejects.
    pub fn validate_addresses(&mut self, mut is_valid: impl FnMut(Range<Address>) -> bool) {
        for run in self.runs.values_mut() {
            if run.get_addresses().is_some_and(|addresses| !is_valid(addresses)) {
                self.data_block_count -= run.get_block_count();
                run.content = Content::Corrupt;
            }
        }
    }

    /// Removes and returns the runs that `is_selected` accepts.
    pub fn extract_runs(&mut self, is_selected: impl Fn(&Run) -> bool) -> Vec<Run> {
        let runs = self.runs.extract_if(.., |_, run| is_selected(run)).map(|(_, run)| run);
        let runs = Vec::from_iter(runs);
        for run in &runs {
            self.data_block_count -= run.get_data_block_count();
            self.overwriting_blocks.remove(run.blocks.clone());
        }
        runs
    }

    pub fn into_runs(self) -> btree_map::IntoValues<u64, Run> {
        self.runs.into_values()
    }

    pub fn get_run_count(&self) -> usize {
        self.runs.len()
    }

    pub fn get_data_block_count(&self) -> u64 {
        self.data_block_count
    }
}
