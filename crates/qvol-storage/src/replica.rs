//! One replica in memory: its tail, and its blocks as overlays on top of the table.

use std::ops::{Deref, DerefMut, Range};

use qvol_core::{BLOCK_BYTES, LogIndex, ReplicaId, WalPosition};
use rangemap::RangeSet;

use crate::{
    Side,
    cache::PageCache,
    mutation::{Change, Payload, ReplicaMutation},
    overlay::{Block, Overlay, find_leading_version},
    replica_log::{Generation, ReplicaLog, ReplicaState},
    table::{EXTENT_PAGES, PAGE_BLOCKS, Summary, SyncedFiles, TablePage, get_pages},
};

/// The table page that has to be read before a lookup can succeed.
pub struct MissingPage(pub u64);

/// What is known about consecutive blocks without reading the table.
pub enum Span {
    /// All blocks are zero at this version.
    Zero(LogIndex),
    /// The table describes all blocks, with at most this version.
    Stored(LogIndex),
    /// Each block has to be looked up.
    Mixed,
}

#[derive(Default)]
pub struct Replica {
    pub id: ReplicaId,
    pub log: ReplicaLog,
    pub summary: Summary,
    pub synced_files: SyncedFiles,
    /// Oldest first, and only for generations that changed the replica.
    pub overlays: Vec<(Generation, Overlay)>,
    /// By side: false if there is certainly no block file, and so nothing to punch.
    pub may_have_block_file: [bool; 2],
    /// By side: blocks that are still to be punched. Whatever writes to one removes it first.
    pub unused_blocks: [RangeSet<u64>; 2],
    /// A write that was to bypass the WAL failed, so data in memory may not be on its side yet.
    pub has_failed_bypass: bool,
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
    fn new(id: ReplicaId) -> Self {
        Self { id, ..Self::default() }
    }

    fn insert_change(&mut self, change: &Change, generation: Generation, position: WalPosition) {
        self.get_overlay_mut(generation).insert_change(change, position);
    }

    fn apply_to_layout(&mut self, mutation: ReplicaMutation) {
        match mutation {
            ReplicaMutation::ClearDamage => {
                self.synced_files = SyncedFiles::default();
                self.summary.has_block_file = [false; 2];
                for extent in self.summary.extents.values_mut() {
                    extent.salvaged_pages = extent.stored_pages;
                }
            }
            ReplicaMutation::RaiseMaxVersion(version) => {
                for extent in self.summary.extents.values_mut() {
                    extent.max_version = extent.max_version.max(version);
                }
            }
            ReplicaMutation::RestoreSummary(summary) => self.summary = *summary,
            ReplicaMutation::RestoreUnusedBlocks(blocks) => self.unused_blocks = *blocks,
            ReplicaMutation::RestoreSyncedFiles(files) => self.synced_files = files,
            _ => {}
        }
    }

    fn reserve_placement(&mut self, change: &Change, generation: Generation) {
        if let Some(side) = change.get_payload().and_then(Payload::get_side) {
            self.use_blocks(side, change.get_blocks());
            self.get_overlay_mut(generation).reservations.insert(change.get_blocks(), side);
        }
    }

    /// A shorter block file is truncated.
    fn require_placed_data(&mut self, change: &Change) {
        if let Some(side) = change.get_payload().and_then(Payload::get_side) {
            self.synced_files.require_length(side, change.get_blocks().end * BLOCK_BYTES);
        }
    }
}

impl Replica {
    /// Merges the overlays through `generation` into one, and returns it.
    pub fn merge_overlays(&mut self, generation: Generation) -> Option<&Overlay> {
        let count = self.overlays.partition_point(|(other, _)| *other <= generation);
        let overlays = self.overlays.drain(..count).map(|(_, overlay)| overlay);
        let merged = overlays.reduce(|mut merged, later| {
            merged.merge(later);
            merged
        })?;
        self.overlays.insert(0, (generation, merged));
        Some(&self.overlays[0].1)
    }

    /// Returns the current values of `blocks`.
    pub fn resolve_blocks(
        &self,
        blocks: Range<u64>,
        table_cache: &mut PageCache<()>,
    ) -> Result<Vec<Block>, MissingPage> {
        let mut values = vec![Block::default(); (blocks.end - blocks.start) as usize];
        self.overlays.iter().for_each(|(_, overlay)| overlay.apply_to(blocks.clone(), &mut values));
        for (index, value) in blocks.zip(&mut values) {
            let page = index / PAGE_BLOCKS;
            let stored = match self.summary.get_stored_extent(page) {
                None => self.summary.get_zeroed_block(page),
                Some(extent) if value.supersedes(&Block::new_zero(extent.max_version)) => continue,
                Some(_) => self.get_page(page, table_cache)?.get_block(index),
            };
            if !value.supersedes(&stored) {
                *value = stored;
            }
        }
        Ok(values)
    }

    /// Classifies a non-empty prefix of `blocks`, and returns the end of that prefix.
    pub fn find_span(&self, blocks: Range<u64>) -> (Span, u64) {
        let (start, mut end, mut zero_version) = (blocks.start, blocks.end, 0);
        for (_, overlay) in &self.overlays {
            match overlay.blocks.range(start..end).next() {
                Some((&index, _)) if index == start => return (Span::Mixed, start + 1),
                Some((&index, _)) => end = index,
                None => {}
            }
            let version;
            (version, end) = find_leading_version(&overlay.zeroes, start..end);
            zero_version = zero_version.max(version);
        }
        let pages = get_pages(&(start..end));
        let (span, end_page) = if let Some(extent) = self.summary.get_stored_extent(pages.start) {
            let page_count = (extent.stored_pages >> (pages.start % EXTENT_PAGES)).trailing_ones();
            let span = match zero_version {
                0 => Span::Stored(extent.max_version),
                version if version >= extent.max_version => Span::Zero(version),
                _ => Span::Mixed,
            };
            (span, pages.start + u64::from(page_count))
        } else {
            let stored_page = self.summary.find_stored_page(pages.start).unwrap_or(u64::MAX);
            let (version, end_page) = find_leading_version(&self.summary.zeroed_pages, pages);
            (Span::Zero(version.max(zero_version)), end_page.min(stored_page))
        };
        (span, end.min(end_page.saturating_mul(PAGE_BLOCKS)))
    }

    /// Returns the side on which `blocks` can be overwritten without destroying data that a restart
    /// or a read may need, if there is one. `write_backing` is the generation being written back.
    pub fn find_free_side(
        &self,
        blocks: Range<u64>,
        writing_back: Option<Generation>,
        table_cache: &mut PageCache<()>,
    ) -> Result<Option<Side>, MissingPage> {
        let is_busy = self.overlays.iter().any(|(generation, overlay)| {
            overlay.reservations.overlaps(&blocks)
                || (Some(*generation) == writing_back
                    && overlay.find_first_block(blocks.clone()).is_some())
        });
        if is_busy || self.has_failed_bypass {
            return Ok(None);
        }
        let mut is_used = [false; 2];
        for page in
            get_pages(&blocks).filter(|&page| self.summary.get_stored_extent(page).is_some())
        {
            let table_page = self.get_page(page, table_cache)?;
            (blocks.start.max(page * PAGE_BLOCKS)..blocks.end.min((page + 1) * PAGE_BLOCKS))
                .filter_map(|index| table_page.get_block(index).get_side())
                .for_each(|side| is_used[side as usize] = true);
        }
        Ok(Side::BOTH.into_iter().find(|&side| !is_used[side as usize]))
    }

    /// Records that `blocks` are about to be written on `side`.
    pub fn use_blocks(&mut self, side: Side, blocks: Range<u64>) {
        self.may_have_block_file[side as usize] = true;
        self.unused_blocks[side as usize].remove(blocks);
    }

    fn get_page<'a>(
        &self,
        page: u64,
        table_cache: &'a mut PageCache<()>,
    ) -> Result<&'a TablePage, MissingPage> {
        table_cache.get((self.id, page), ()).map(TablePage::view).ok_or(MissingPage(page))
    }

    fn get_overlay_mut(&mut self, generation: Generation) -> &mut Overlay {
        if self.overlays.last().is_none_or(|(last, _)| *last != generation) {
            self.overlays.push((generation, Overlay::default()));
        }
        &mut self.overlays.last_mut().expect("an overlay was just ensured").1
    }
}
