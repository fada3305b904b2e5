//! One generation's changes to one layer of one replica: applied in memory, but not yet in its map.

use std::ops::Range;

use bytes::Bytes;
use rangemap::RangeSet;

use super::{
    map::delta::is_large_discard,
    run::{Address, Content, Run, merge_runs_with, push_run},
    run_index::RunIndex,
};
use crate::mutation::{Change, ChangeContent, Payload, Placement};

/// Changes are dense if each *zone* of this many blocks that has any has 1.5 on average.
const ZONE_BLOCKS: u64 = 256;

#[derive(Default)]
pub struct Overlay {
    runs: RunIndex,
    data_block_count: u64,
    /// Includes those that later changes have replaced.
    large_discard_count: usize,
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
    pub fn insert_change(&mut self, change: Change) {
        let (blocks, version) = (change.get_blocks(), change.version);
        if blocks.is_empty() || version == 0 {
            return;
        }
        let payload = match change.content {
            ChangeContent::Data(payload) => payload,
            ChangeContent::Zero { .. } => {
                let run = Run::new_zero(blocks, version);
                self.large_discard_count += usize::from(is_large_discard(&run));
                return self.insert(run);
            }
            ChangeContent::Corrupt { .. } => {
                return self.insert(Run { blocks, version, content: Content::Corrupt });
            }
        };
        let address = get_address(&payload);
        let Payload { checksums, bytes, is_damaged, .. } = payload;
        let is_clipped = blocks.end - blocks.start < checksums.len() as u64;
        let run = Run {
            blocks: blocks.clone(),
            version,
            content: Content::Data { address, checksums, bytes },
        };
        if !is_damaged {
            return self.insert(if is_clipped { run.slice(&blocks) } else { run });
        }
        for block in blocks {
            let mut part = run.slice(&(block..block + 1));
            if let Content::Data { checksums, bytes, .. } = &part.content
                && !checksums[0].is_matched_by(bytes)
            {
                part.content = Content::Corrupt;
            }
            self.insert(part);
        }
    }

    pub fn insert(&mut self, run: Run) {
        let block_count = run.get_data_block_count();
        let Some((first, run)) = self.runs.try_insert(run) else {
            return self.data_block_count += block_count;
        };
        if first.blocks == run.blocks && !self.overwriting_blocks.overlaps(&run.blocks) {
            if run.supersedes(first) {
                self.data_block_count += block_count;
                self.data_block_count -= first.get_data_block_count();
                *first = run;
            }
            return;
        }
        let (older, mut runs) = (self.runs.extract_runs(&run.blocks, |_| true), Vec::new());
        self.data_block_count -= older.iter().map(Run::get_data_block_count).sum::<u64>();
        merge_runs_with(older, [run], &mut runs, |mut run, replaced, runs| {
            let old_addresses = replaced.and_then(|old| old.get_addresses());
            match (&mut run.content, old_addresses) {
                (Content::Data { address: address @ None, .. }, Some(old)) => {
                    *address = Some(old.start);
                    self.overwriting_blocks.insert(run.blocks.clone());
                }
                _ => self.overwriting_blocks.remove(run.blocks.clone()),
            }
            push_run(runs, run);
        });
        runs.into_iter().for_each(|run| self.insert(run));
    }

    /// Returns the runs that overlap `blocks`, whole and in order.
    pub fn list_runs(&self, blocks: &Range<u64>) -> impl Iterator<Item = &Run> + use<'_> {
        self.runs.list_runs(blocks)
    }

    /// Drops the data of the runs in `blocks` whose addresses `is_written` accepts.
    pub fn release_data(&mut self, blocks: &Range<u64>, is_written: impl Fn(&Range<u64>) -> bool) {
        self.runs.change_runs(blocks, |run| {
            if run.get_addresses().is_some_and(|addresses| is_written(&addresses))
                && !self.overwriting_blocks.overlaps(&run.blocks)
                && let Content::Data { bytes, .. } = &mut run.content
            {
                *bytes = Bytes::new();
            }
        });
    }

    /// Makes each run corrupt whose addresses `is_valid` rejects.
    pub fn validate_addresses(&mut self, mut is_valid: impl FnMut(Range<Address>) -> bool) {
        self.runs.change_runs(&(0..u64::MAX), |run| {
            if run.get_addresses().is_some_and(|addresses| !is_valid(addresses)) {
                self.data_block_count -= run.get_block_count();
                run.content = Content::Corrupt;
            }
        });
    }

    /// Removes and returns the runs that `is_selected` accepts.
    pub fn extract_runs(&mut self, is_selected: impl Fn(&Run) -> bool) -> Vec<Run> {
        let runs = self.runs.extract_runs(&(0..u64::MAX), is_selected);
        for run in &runs {
            self.data_block_count -= run.get_data_block_count();
            self.overwriting_blocks.remove(run.blocks.clone());
        }
        runs
    }

    pub fn is_dense(&self) -> bool {
        let (mut last_zone, run_count) = (None, self.get_run_count());
        let zones = self.runs.list_first_blocks().map(|block| block / ZONE_BLOCKS);
        let zone_count = zones.filter(|zone| last_zone.replace(*zone) != Some(*zone)).count();
        2 * run_count >= 3 * zone_count
    }

    pub fn into_runs(self) -> slab::IntoIter<Run> {
        self.runs.into_runs()
    }

    pub fn get_run_count(&self) -> usize {
        self.runs.get_run_count()
    }

    pub fn get_large_discard_count(&self) -> usize {
        self.large_discard_count
    }

    pub fn get_data_block_count(&self) -> u64 {
        self.data_block_count
    }
}
