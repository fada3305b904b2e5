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
    table::{EXTENT_BLOCKS, EXTENT_PAGES, PAGE_BLOCKS, Summary, SyncedFiles, TablePage, get_pages},
    write_counts::WriteCounts,
};

/// One write-back examines up to 256 MiB of a replica.
const EXAMINED_BLOCK_COUNT: u64 = 1 << 16;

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
    /// As of the last write-back that succeeded.
    pub write_counts: WriteCounts,
    /// The pages that the running write-back has written, each with its write count.
    pub written_pages: Vec<(u64, u32)>,
    /// Oldest first, and only for generations that changed the replica.
    pub overlays: Vec<(Generation, Overlay)>,
    /// By side: false if there is certainly no block file, and so nothing to punch.
    pub may_have_block_file: [bool; 2],
    /// By side: blocks that are still to be punched. Whatever writes to one removes it first.
    pub unused_blocks: [RangeSet<u64>; 2],
    /// The same for discarded extents that had no table page, and so at most the data of large writes that a
    /// crash cut off. They are punched in ranges of any length, and no checkpoint lists them.
    pub discarded_holes: [RangeSet<u64>; 2],
    /// Blocks of which some are unused, but that `unused_blocks` had no room to list.
    pub unexamined_blocks: RangeSet<u64>,
    /// A write that was to bypass the WAL failed, so data in memory may not be on its side yet.
    pub has_failed_bypass: bool,
    /// See [`qvol_core::Storage::limit_salvage`].
    pub is_salvage_limited: bool,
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

    fn get_oldest_generation(&self) -> Option<Generation> {
        Some(self.overlays.first()?.0)
    }

    fn apply_to_layout(&mut self, mutation: ReplicaMutation) {
        match mutation {
            ReplicaMutation::ClearDamage => {
                self.is_salvage_limited = false;
                self.synced_files = SyncedFiles::default();
                self.summary.has_block_file = [false; 2];
                for extent in self.summary.extents.values_mut() {
                    extent.salvaged_pages = extent.stored_pages;
                }
            }
            ReplicaMutation::EndSalvage => {
                self.summary.extents.values_mut().for_each(|extent| extent.salvaged_pages = 0);
            }
            ReplicaMutation::RaiseMaxVersion(version) => {
                for extent in self.summary.extents.values_mut() {
                    extent.max_version = extent.max_version.max(version);
                }
            }
            ReplicaMutation::RestoreSummary(summary) => self.summary = *summary,
            ReplicaMutation::RestoreUnusedBlocks(blocks) => self.unused_blocks = *blocks,
            ReplicaMutation::RestoreUnexaminedBlocks(blocks) => self.unexamined_blocks = *blocks,
            ReplicaMutation::RestoreWriteCounts(counts) => self.write_counts = counts,
            ReplicaMutation::RestoreSyncedFiles(files) => self.synced_files = files,
            _ => {}
        }
    }

    fn reserve_placement(&mut self, change: &Change, generation: Generation) {
        if let Some(side) = change.get_payload().and_then(Payload::get_side) {
            self.reserve_blocks(side, change.get_blocks(), generation);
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
        self.unused_blocks[side as usize].remove(blocks.clone());
        self.discarded_holes[side as usize].remove(blocks);
    }

    /// Keeps the write-back of generations before `generation` from using `blocks` on `side`.
    pub fn reserve_blocks(&mut self, side: Side, blocks: Range<u64>, generation: Generation) {
        self.use_blocks(side, blocks.clone());
        self.get_overlay_mut(generation).reservations.insert(blocks, side);
    }

    /// Lists `unused`, by side and within one extent, for punching. If `max_range_count` ranges wait
    /// already, only notes where they are: the checkpoint holds the list, and must neither grow without
    /// bound nor wait for punches.
    pub fn add_unused_blocks(&mut self, unused: [RangeSet<u64>; 2], max_range_count: usize) {
        for (listed, unused) in self.unused_blocks.iter_mut().zip(unused) {
            match unused.first().zip(unused.last()) {
                Some((first, last))
                    if listed.len() >= max_range_count
                        && first.end - first.start < EXTENT_BLOCKS =>
                {
                    // One range for each extent bounds this set too.
                    let start = first.start - first.start % EXTENT_BLOCKS;
                    let noted = self.unexamined_blocks.overlapping(start..start + EXTENT_BLOCKS);
                    let blocks = noted.fold(first.start..last.end, |blocks, noted| {
                        blocks.start.min(noted.start)..blocks.end.max(noted.end)
                    });
                    self.unexamined_blocks.insert(blocks);
                }
                _ => listed.extend(unused),
            }
        }
    }

    /// Whether a salvage keeps an outdated table entry that has block `index` on `side`. Data that was
    /// replaced or discarded matches its old checksum until it is punched.
    pub fn may_salvage_data(&self, index: u64, side: Side) -> bool {
        !self.is_salvage_limited
            && !self.unused_blocks[side as usize].contains(&index)
            && !self.unexamined_blocks.contains(&index)
    }

    /// The table of a damaged replica is no evidence that a block is unused.
    pub fn has_blocks_to_examine(&self) -> bool {
        !self.unexamined_blocks.is_empty() && self.damage.is_none()
    }

    /// Has the write-back of `generation` look for unused blocks in a few unexamined extents, once all
    /// listed ones are punched.
    pub fn schedule_examination(&mut self, generation: Generation) {
        if !self.has_blocks_to_examine() || !self.unused_blocks.iter().all(RangeSet::is_empty) {
            return;
        }
        let start = self.unexamined_blocks.first().map_or(0, |blocks| blocks.start);
        let span = start..start + EXAMINED_BLOCK_COUNT;
        let ranges = self.unexamined_blocks.overlapping(&span);
        let examined = ranges.map(|blocks| blocks.start..blocks.end.min(span.end)).collect();
        let index = self.overlays.partition_point(|(other, _)| *other <= generation);
        self.overlays.insert(index, (generation, Overlay { examined, ..Overlay::default() }));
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
