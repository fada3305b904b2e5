//! The blocks of one replica that are still in its sparse files.

use std::ops::Range;

use qvol_core::{BLOCK_BYTES, LogIndex, ReplicaId};
use rangemap::RangeSet;

use super::{
    TABLE_ADDRESS,
    table::{
        EXTENT_PAGES, PAGE_BLOCKS, Summary, SyncedFiles, TablePage, WriteCounts, get_page_bit,
    },
};
use crate::{
    Buffer, DiskError, FileId, PageErrors,
    mapped::{
        map::{Map, MissingPage, Subtree, page::PageId},
        replica::Detail,
        run::{Content, Run, merge_runs, merge_runs_with, push_run},
        store::Store,
    },
    mutation::{Change, ChangeContent, ReplicaMutation},
};

/// Bounds a checkpoint's list of discarded pages. Any others are freed when the cursor passes them.
const MAX_DISCARDED_RANGE_COUNT: usize = 1024;

#[derive(Default)]
pub struct SparseSource {
    /// The tree and the overlays have all blocks before this one.
    pub cursor: u64,
    /// Before the cursor, it has only the pages whose blocks are still to be punched.
    pub(super) summary: Summary,
    /// Pages that a discard has removed from `summary`, and whose blocks are still to be punched.
    pub discarded_pages: RangeSet<u64>,
    pub(super) synced_files: SyncedFiles,
    write_counts: WriteCounts,
}

impl SparseSource {
    /// Applies the mutations that concern a source. It ends once no block is left.
    pub fn apply(slot: &mut Option<Box<Self>>, mutation: ReplicaMutation) {
        match (mutation, slot.as_mut()) {
            (ReplicaMutation::RestoreSummary(summary), _) => {
                *slot = Some(Box::new(Self { summary: *summary, ..Self::default() }));
            }
            (ReplicaMutation::RestoreSyncedFiles(files), Some(it)) => it.synced_files = files,
            (ReplicaMutation::RestoreWriteCounts(counts), Some(it)) => it.write_counts = counts,
            (ReplicaMutation::AdvanceImport(block), Some(it)) => it.cursor = it.cursor.max(block),
            (ReplicaMutation::ClearDamage, Some(it)) => it.accept_damage(),
            _ => {}
        }
        slot.take_if(|source| source.get_blocks().is_empty());
    }

    /// Drops the whole pages that `change` discards. The tree has its version, so no lookup needs them.
    pub fn apply_change(slot: &mut Option<Box<Self>>, change: &Change) {
        let (Some(source), ChangeContent::Zero { .. }) = (slot.as_mut(), &change.content) else {
            return;
        };
        let blocks = change.get_blocks();
        let mut next_page = blocks.start.max(source.cursor).div_ceil(PAGE_BLOCKS);
        while let Some(page) = source.summary.find_stored_page(next_page)
            && page < blocks.end / PAGE_BLOCKS
            && source.discarded_pages.len() < MAX_DISCARDED_RANGE_COUNT
        {
            next_page = page + 1;
            let extent = source.summary.get_stored_extent(page);
            if extent.is_some_and(|extent| extent.max_version < change.version) {
                source.summary.remove_page(page);
                source.discarded_pages.insert(page..next_page);
            }
        }
        slot.take_if(|source| source.get_blocks().is_empty());
    }

    /// No bad page is rewritten, so this lasts until the page is imported.
    fn accept_damage(&mut self) {
        (self.synced_files, self.summary.has_block_file) = Default::default();
        for extent in self.summary.extents.values_mut() {
            // The table may be newer than the checkpoint.
            (extent.salvaged_pages, extent.max_version) = (extent.stored_pages, LogIndex::MAX);
        }
    }

    /// Whether `error` shows that a block file has gone since the start verified it. It may return.
    pub fn has_lost_file(&self, error: &DiskError) -> bool {
        matches!(error, DiskError::Missing(FileId::Blocks(_, side))
            if self.summary.has_block_file[*side as usize])
    }

    /// Returns the mutations that rebuild it, except for the cursor.
    pub fn build_state_image(&self) -> [ReplicaMutation; 3] {
        [
            ReplicaMutation::RestoreSummary(Box::new(self.summary.clone())),
            ReplicaMutation::RestoreSyncedFiles(self.synced_files.clone()),
            ReplicaMutation::RestoreWriteCounts(self.write_counts.clone()),
        ]
    }

    /// Returns the blocks that are left to import.
    pub fn get_blocks(&self) -> Range<u64> {
        let zeroed_end = self.summary.zeroed_pages.last_range_value().map_or(0, |it| it.0.end);
        let end_page = self.summary.find_end_page(|extent| extent.stored_pages).max(zeroed_end);
        self.cursor..end_page * PAGE_BLOCKS
    }

    /// Returns an estimate of the data in the files.
    pub fn get_data_bytes(&self) -> u64 {
        self.summary.data_block_count * BLOCK_BYTES
    }

    /// Follows the punches of the pages before `end_page`.
    pub(super) fn remove_pages(&mut self, end_page: u64) {
        self.summary.remove_pages(end_page);
        self.write_counts.0 = self.write_counts.0.split_off(&(end_page / EXTENT_PAGES));
    }

    /// Returns the runs of a non-empty prefix of `blocks`, and the prefix's end.
    pub fn list_runs(
        &self,
        replica: ReplicaId,
        map: &mut Map,
        blocks: Range<u64>,
        detail: Detail,
    ) -> Result<(Vec<Run>, u64), MissingPage> {
        if blocks.start < self.cursor {
            return Ok((Vec::new(), blocks.end.min(self.cursor)));
        }
        let page = blocks.start / PAGE_BLOCKS;
        let get_end = |end_page: u64| blocks.end.min(end_page.saturating_mul(PAGE_BLOCKS));
        let Some(extent) = self.summary.get_stored_extent(page) else {
            let pages = page..self.summary.find_stored_page(page).unwrap_or(u64::MAX);
            return Ok(match self.summary.zeroed_pages.overlapping(&pages).next() {
                Some((zeroed, &version)) if zeroed.start <= page => {
                    let end = get_end(zeroed.end.min(pages.end));
                    let run = (version > 0).then(|| Run::new_zero(blocks.start..end, version));
                    (Vec::from_iter(run), end)
                }
                Some((zeroed, _)) => (Vec::new(), get_end(zeroed.start)),
                None => (Vec::new(), get_end(pages.end)),
            });
        };
        if matches!(detail, Detail::NewerThan(version) if extent.max_version <= version) {
            let page_count = (extent.stored_pages >> (page % EXTENT_PAGES)).trailing_ones();
            return Ok((Vec::new(), get_end(page + u64::from(page_count))));
        }
        // The map caches the page. Its id only has to differ from that of any other.
        let address = TABLE_ADDRESS + page;
        let id = PageId::new(address..address + 1, (replica.0 >> 32) as u32, replica.0 as u32);
        let (subtree, end_block) =
            (Subtree { replica, ..<_>::default() }, (page + 1) * PAGE_BLOCKS);
        let bytes = map.get_page(replica, id).ok_or(MissingPage { subtree, id, end_block })?;
        let (mut runs, end) = (Vec::new(), get_end(page + 1));
        let entries = (blocks.start..end).map(|block| TablePage::view(bytes).get_run(block));
        entries.filter(|run| run.version > 0).for_each(|run| push_run(&mut runs, run));
        Ok((runs, end))
    }
}

/// Returns the newest value of each block, given the runs of a source and of the tree above it.
pub fn merge_source_runs(source_runs: Vec<Run>, tree_runs: Vec<Run>) -> Vec<Run> {
    // These stand for a lost page, whose versions may be above the source's.
    let lost_runs = (tree_runs.iter())
        .filter(|run| run.version == 1 && run.content == Content::Corrupt)
        .map(|run| Run { version: LogIndex::MAX, ..run.clone() });
    let mut runs = Vec::new();
    merge_runs_with(source_runs, lost_runs, &mut runs, |run, replaced, runs| {
        runs.extend(replaced.map(|old| Run { version: old.version, ..run }));
    });
    merge_runs(runs, tree_runs)
}

/// Caches a page of a table that was read. A defect damages its replica.
pub fn accept_table_page(
    store: &mut Store,
    page: &MissingPage,
    mut bytes: Buffer,
    errors: &PageErrors,
) {
    let (id, index) = (page.subtree.replica, page.id.get_addresses().start - TABLE_ADDRESS);
    let Some(replica) = store.state.replicas.get_mut(&id) else { return };
    // The import or a discard may have passed the page meanwhile, and the file may be gone.
    let Some(source) = replica.source.as_ref().filter(|it| it.cursor < page.end_block) else {
        return;
    };
    let Some(extent) = source.summary.get_stored_extent(index) else { return };
    let is_salvaged = extent.salvaged_pages & get_page_bit(index) != 0;
    let min_write_count = source.write_counts.get_count(index);
    if !TablePage::view_mut(&mut bytes).verify(id, index, min_write_count) && !is_salvaged {
        store.defects.push((id, format!("page {index} of {} is unreadable", FileId::Table(id))));
    }
    replica.has_lasting_io_error |= errors.values().any(DiskError::is_device_failure);
    store.map.insert_page(id, page.id, &bytes);
}
