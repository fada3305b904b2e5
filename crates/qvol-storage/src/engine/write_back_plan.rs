//! Merges one extent of an overlay into its table pages, and lists the I/O that this takes.

use std::{collections::BTreeMap, ops::Range};

use bytes::Bytes;
use qvol_core::{BLOCK_BYTES, LogIndex, WalPosition};
use rangemap::RangeSet;

use crate::{
    Buffer, FileId, Request, Side,
    overlay::{Block, Content, Overlay, list_overlaps},
    replica::Replica,
    table::{
        EXTENT_BLOCKS, EXTENT_PAGES, ExtentSummary, PAGE_BLOCKS, TablePage, WriteBackId,
        get_page_bit, get_pages,
    },
};

/// Bounds `Summary::zeroed_pages`. Beyond it, discards smaller than an extent go into table pages.
pub const MAX_ZEROED_RANGE_COUNT: usize = 8192;
/// The same for a write-back whose table pages would use the reserve. A range takes far less space.
pub const MAX_ZEROED_RANGE_COUNT_IF_FULL: usize = 16 * MAX_ZEROED_RANGE_COUNT;
const DENSE_PAGE_COUNT: u32 = 16;
const MAX_WRITE_BLOCKS: usize = 256;

/// The state of an extent after the write-back of the replica's first overlay.
pub struct ExtentPlan {
    pub index: u64,
    pub summary: ExtentSummary,
    /// Pages that become discarded as a whole, and so need not be read or stored.
    pub zeroed_pages: Vec<(Range<u64>, LogIndex)>,
    /// The bitmap of the pages that have to be written.
    changed_pages: u64,
    /// By side: whether the plan puts a block there.
    pub uses_side: [bool; 2],
    /// Of the WAL, when the plan was made.
    durable_position: WalPosition,
}

impl ExtentPlan {
    pub fn new(
        replica: &Replica,
        index: u64,
        durable_position: WalPosition,
        max_zeroed_range_count: usize,
    ) -> Self {
        let overlay = get_written_back_overlay(replica);
        let summary = replica.summary.extents.get(&index).cloned().unwrap_or_default();
        let mut plan = Self {
            index,
            summary,
            zeroed_pages: Vec::new(),
            changed_pages: 0,
            uses_side: [false; 2],
            durable_position,
        };
        let blocks = plan.get_blocks();
        for (block, _) in overlay.blocks.range(blocks.clone()) {
            plan.changed_pages |= get_page_bit(block / PAGE_BLOCKS);
        }
        for (reserved, _) in list_overlaps(&overlay.reservations, blocks.clone()) {
            get_pages(&reserved).for_each(|page| plan.changed_pages |= get_page_bit(page));
        }
        for page in overlay.list_examined_ranges(blocks.clone()).flat_map(|it| get_pages(&it)) {
            plan.changed_pages |= get_page_bit(page) & plan.summary.stored_pages;
        }
        for (zeroes, version) in list_overlaps(&overlay.zeroes, blocks.clone()) {
            let has_room =
                zeroes == blocks || replica.summary.zeroed_pages.len() < max_zeroed_range_count;
            let whole_pages = zeroes.start.div_ceil(PAGE_BLOCKS)..zeroes.end / PAGE_BLOCKS;
            for page in get_pages(&zeroes) {
                let bit = get_page_bit(page);
                let is_stored = plan.summary.stored_pages & bit != 0;
                let may_be_newer = is_stored && plan.summary.max_version > version;
                if !has_room || may_be_newer || !whole_pages.contains(&page) {
                    plan.changed_pages |= bit;
                } else if plan.changed_pages & bit == 0
                    && (is_stored || replica.summary.get_zeroed_block(page).version < version)
                {
                    plan.push_zeroed_page(page, version);
                }
            }
        }
        // One write of the extent's whole table is cheaper than many writes of parts of it.
        if plan.zeroed_pages.is_empty() && plan.changed_pages.count_ones() >= DENSE_PAGE_COUNT {
            plan.changed_pages |= plan.summary.stored_pages;
        }
        // Dropped pages are not read, so the data blocks of the others have to be counted.
        if plan.get_dropped_pages() != 0 {
            plan.changed_pages |= plan.summary.stored_pages & !plan.get_dropped_pages();
        }
        plan
    }

    pub fn get_blocks(&self) -> Range<u64> {
        self.index * EXTENT_BLOCKS..(self.index + 1) * EXTENT_BLOCKS
    }

    pub fn list_changed_pages(&self) -> impl Iterator<Item = u64> + use<> {
        let (first_page, changed_pages) = (self.index * EXTENT_PAGES, self.changed_pages);
        (first_page..first_page + EXTENT_PAGES)
            .filter(move |&page| changed_pages & get_page_bit(page) != 0)
    }

    /// Returns the bitmap of the pages that stay stored as they are.
    pub fn get_unchanged_pages(&self) -> u64 {
        self.summary.stored_pages & !self.changed_pages
    }

    /// Leaves the stored `page` and its blocks as they are, and so drops the overlay's changes to them.
    pub fn skip_page(&mut self, page: u64) {
        self.changed_pages &= !get_page_bit(page);
    }

    /// Updates `pages`, the old content of the changed pages, and the replica's unused blocks.
    /// Returns the writes to the block files, in offset order.
    pub fn merge(
        &mut self,
        replica: &mut Replica,
        pages: &mut BTreeMap<u64, Buffer>,
        write_back: WriteBackId,
        max_unused_range_count: usize,
    ) -> Vec<Request> {
        let overlay = get_written_back_overlay(replica);
        let mut writes = Vec::new();
        // Blocks whose data may be left on a side that they no longer use.
        let mut moved_blocks = self.find_ended_reservations(replica);
        for (&page, buffer) in pages.iter_mut() {
            let table_page = TablePage::view_mut(buffer);
            let blocks = page * PAGE_BLOCKS..(page + 1) * PAGE_BLOCKS;
            if self.summary.stored_pages & get_page_bit(page) == 0 {
                let zeroed_block = replica.summary.get_zeroed_block(page);
                self.summary.max_version = self.summary.max_version.max(zeroed_block.version);
                table_page.fill(&zeroed_block);
            }
            for (zeroes, version) in list_overlaps(&overlay.zeroes, blocks.clone()) {
                moved_blocks.insert(zeroes.clone());
                for index in zeroes.filter(|index| !overlay.blocks.contains_key(index)) {
                    self.merge_block(replica, table_page, index, &Block::new_zero(version));
                }
            }
            for (&index, block) in overlay.blocks.range(blocks.clone()) {
                let write = self.merge_block(replica, table_page, index, block);
                writes.extend(write.map(|(side, bytes)| (side, index, bytes)));
            }
            moved_blocks.extend(overlay.list_examined_ranges(blocks));
            table_page.seal(replica.id, page, write_back, replica.write_counts.get_count(page));
        }
        let unused_blocks =
            Side::BOTH.map(|side| self.find_unused_blocks(replica, side, pages, &moved_blocks));
        let holes = Side::BOTH.map(|side| self.find_discarded_holes(replica, side));
        let (mut requests, mut used_blocks) = (Vec::new(), Vec::new());
        self.update_stored_pages(pages);
        for run in writes.chunk_by(|left, right| left.0 == right.0 && left.1 + 1 == right.1) {
            used_blocks.push((run[0].0, run[0].1..run[0].1 + run.len() as u64));
            requests.extend(run.chunks(MAX_WRITE_BLOCKS).map(|run| Request::Write {
                file: FileId::Blocks(replica.id, run[0].0),
                offset: run[0].1 * BLOCK_BYTES,
                buffers: run.iter().map(|(_, _, bytes)| Bytes::clone(bytes)).collect(),
                is_durable: false,
            }));
        }
        used_blocks.into_iter().for_each(|(side, blocks)| replica.use_blocks(side, blocks));
        let examined = &get_written_back_overlay(replica).examined;
        for blocks in
            examined.intersection(&RangeSet::from_iter([self.get_blocks()])).collect::<Vec<_>>()
        {
            replica.unexamined_blocks.remove(blocks);
        }
        replica.add_unused_blocks(unused_blocks, max_unused_range_count);
        for (listed, holes) in replica.discarded_holes.iter_mut().zip(holes) {
            if listed.len() < max_unused_range_count {
                listed.extend(holes);
            }
        }
        requests
    }

    /// A reservation that goes on is left to a later write-back. Otherwise a long tail would list the
    /// same blocks as unused in every generation, and each overflow of that list asks for another.
    fn find_ended_reservations(&self, replica: &Replica) -> RangeSet<u64> {
        let list_reserved = |(_, overlay): &(_, Overlay)| {
            Vec::from_iter(list_overlaps(&overlay.reservations, self.get_blocks()).map(|it| it.0))
        };
        let mut blocks = RangeSet::from_iter(list_reserved(&replica.overlays[0]));
        replica.overlays[1..].iter().flat_map(list_reserved).for_each(|later| blocks.remove(later));
        blocks
    }

    /// Stores `block` in `page` unless that has a newer one. Returns the data that has to be written.
    fn merge_block<'a>(
        &mut self,
        replica: &Replica,
        page: &mut TablePage,
        index: u64,
        block: &'a Block,
    ) -> Option<(Side, &'a Bytes)> {
        let old_block = page.get_block(index);
        // After a crash the page can be newer than the summary.
        self.summary.max_version =
            self.summary.max_version.max(block.version).max(old_block.version);
        if !block.supersedes(&old_block) {
            return None;
        }
        let count = &mut self.summary.data_block_count;
        *count = count.saturating_sub(old_block.get_side().is_some().into());
        let Content::Data { checksum, side: bypass_side, bytes } = &block.content else {
            page.set_block(index, block);
            return None;
        };
        *count += 1;
        let side = bypass_side
            .or_else(|| find_reserved_side(replica, index).map(Side::get_opposite))
            .or(old_block.get_side())
            .unwrap_or(Side::A);
        self.uses_side[side as usize] = true;
        let content = Content::Data { checksum: *checksum, side: Some(side), bytes: Bytes::new() };
        page.set_block(index, &Block::new(block.version, content));
        let is_written = bypass_side.is_some() && (bytes.is_empty() || !replica.has_failed_bypass);
        // The table still gets the new checksum, so if the WAL loses the later write to bit rot,
        // the block is corrupt and not silently old. Its file exists if it is already on `side`.
        let is_obsolete = old_block.get_side() == Some(side)
            && !checksum.is_legacy()
            && self.is_overwritten(replica, index, block.version);
        (!is_written && !is_obsolete).then_some((side, bytes))
    }

    /// Whether a later generation has durably replaced `version` of block `index`.
    fn is_overwritten(&self, replica: &Replica, index: u64, version: LogIndex) -> bool {
        (replica.overlays[1..].iter().filter_map(|(_, overlay)| overlay.blocks.get(&index)))
            .any(|later| later.version > version && later.position <= self.durable_position)
    }

    fn find_unused_blocks(
        &self,
        replica: &Replica,
        side: Side,
        pages: &BTreeMap<u64, Buffer>,
        moved_blocks: &RangeSet<u64>,
    ) -> RangeSet<u64> {
        let mut unused = RangeSet::new();
        if !replica.may_have_block_file[side as usize] {
            return unused;
        }
        if self.summary.stored_pages != 0 {
            unused.extend(self.list_zeroed_blocks());
        }
        let examined = get_written_back_overlay(replica).list_examined_ranges(self.get_blocks());
        // An examined page that is not stored can have left data only if it was discarded as a whole.
        let discarded_pages = examined.flat_map(|blocks| get_pages(&blocks)).filter(|page| {
            !pages.contains_key(page) && replica.summary.get_zeroed_block(*page).version > 0
        });
        unused.extend(discarded_pages.map(|page| page * PAGE_BLOCKS..(page + 1) * PAGE_BLOCKS));
        let is_unused = |index: &u64| {
            let page = pages.get(&(index / PAGE_BLOCKS));
            page.is_some_and(|page| {
                TablePage::view(page).get_block(*index).get_side() != Some(side)
            })
        };
        let indexes: Vec<_> = moved_blocks.iter().cloned().flatten().filter(is_unused).collect();
        let runs = indexes.chunk_by(|left, right| left + 1 == *right);
        unused.extend(runs.map(|run| run[0]..run[0] + run.len() as u64));
        self.remove_reserved_blocks(replica, side, &mut unused);
        unused
    }

    fn find_discarded_holes(&self, replica: &Replica, side: Side) -> RangeSet<u64> {
        let mut holes = RangeSet::new();
        if self.summary.stored_pages == 0 && replica.may_have_block_file[side as usize] {
            holes.extend(self.list_zeroed_blocks());
            self.remove_reserved_blocks(replica, side, &mut holes);
        }
        holes
    }

    fn list_zeroed_blocks(&self) -> impl Iterator<Item = Range<u64>> {
        self.zeroed_pages
            .iter()
            .map(|(pages, _)| pages.start * PAGE_BLOCKS..pages.end * PAGE_BLOCKS)
    }

    /// Removes what a later generation has reserved on `side`.
    fn remove_reserved_blocks(&self, replica: &Replica, side: Side, blocks: &mut RangeSet<u64>) {
        for (_, overlay) in &replica.overlays[1..] {
            list_overlaps(&overlay.reservations, self.get_blocks())
                .filter(|(_, reserved_side)| *reserved_side == side)
                .for_each(|(reserved, _)| blocks.remove(reserved));
        }
    }

    fn push_zeroed_page(&mut self, page: u64, version: LogIndex) {
        match self.zeroed_pages.last_mut() {
            Some((pages, last)) if pages.end == page && *last == version => pages.end += 1,
            _ => self.zeroed_pages.push((page..page + 1, version)),
        }
    }

    /// Returns the bitmap of the stored pages that become discarded as a whole.
    fn get_dropped_pages(&self) -> u64 {
        let pages = self.zeroed_pages.iter().flat_map(|(pages, _)| pages.clone());
        pages.fold(0, |bitmap, page| bitmap | get_page_bit(page)) & self.summary.stored_pages
    }

    fn update_stored_pages(&mut self, pages: &BTreeMap<u64, Buffer>) {
        let dropped_pages = self.get_dropped_pages();
        self.summary.stored_pages = self.summary.stored_pages & !dropped_pages | self.changed_pages;
        if dropped_pages != 0 {
            let counts = pages.values().map(|page| TablePage::view(page).count_data_blocks());
            self.summary.data_block_count = counts.sum();
        }
    }
}

pub fn get_written_back_overlay(replica: &Replica) -> &Overlay {
    &replica.overlays[0].1
}

/// Returns the side of block `index` that a later generation has reserved.
fn find_reserved_side(replica: &Replica, index: u64) -> Option<Side> {
    replica.overlays[1..].iter().find_map(|(_, overlay)| overlay.reservations.get(&index).copied())
}
