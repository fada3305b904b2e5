//! Finds the scattered first writes of a write-back, whose blocks are allocated ahead of them.
//!
//! ext4 sets aside up to 8 MiB around each write into a hole. That keeps a file contiguous as it
//! fills, but scattered writes use up all large free ranges, and then each allocation searches the
//! whole file system. An explicit allocation is compact. See `journal/storage-thin-writes.md`.

use std::ops::Range;

use qvol_core::BLOCK_BYTES;

use super::write_back_plan::get_written_back_overlay;
use crate::{
    FileId, Side,
    overlay::Content,
    replica::Replica,
    table::{EXTENT_BLOCKS, PAGE_BLOCKS},
};

/// An extent is sparse below this many blocks of data, so at most 1/64 of a full one is displaced.
const MAX_SPARSE_BLOCK_COUNT: usize = 256;
/// Bounds the time that the write-back of a replica waits for one request.
const MAX_EXTENT_COUNT: usize = 128;

/// Returns the byte ranges to allocate for the next extents of the write-back from `first_block` on, and
/// the block at which those extents end.
///
/// A block that the table puts on side B is allocated on side A in vain. It stays allocated until it
/// is discarded or moves, which is cheaper than reading the table first.
pub fn list_sparse_ranges(replica: &Replica, first_block: u64) -> (Vec<(FileId, Range<u64>)>, u64) {
    let overlay = get_written_back_overlay(replica);
    let (mut blocks, mut end_block) = (Vec::new(), first_block);
    for _ in 0..MAX_EXTENT_COUNT {
        let Some((block, _)) = overlay.blocks.range(end_block..).next() else {
            end_block = u64::MAX;
            break;
        };
        let index = block / EXTENT_BLOCKS;
        end_block = (index + 1) * EXTENT_BLOCKS;
        let stored_count = replica.summary.extents.get(&index).map_or(0, |e| e.data_block_count);
        let free_count = MAX_SPARSE_BLOCK_COUNT.saturating_sub(stored_count as usize);
        let changes = overlay.blocks.range(*block..end_block);
        if changes.clone().take(free_count).count() < free_count {
            blocks.extend(changes.filter_map(|(&index, block)| {
                matches!(block.content, Content::Data { side: None, .. }).then_some(index)
            }));
        }
        if blocks.len() >= MAX_SPARSE_BLOCK_COUNT {
            break;
        }
    }
    let mut pages: Vec<_> = blocks.iter().map(|block| block / PAGE_BLOCKS).collect();
    pages.dedup();
    pages.retain(|&page| replica.summary.get_stored_extent(page).is_none());
    let block_ranges = list_byte_ranges(FileId::Blocks(replica.id, Side::A), &blocks);
    (block_ranges.chain(list_byte_ranges(FileId::Table(replica.id), &pages)).collect(), end_block)
}

fn list_byte_ranges(file: FileId, indexes: &[u64]) -> impl Iterator<Item = (FileId, Range<u64>)> {
    (indexes.chunk_by(|left, right| left + 1 == *right))
        .map(move |run| (file, run[0] * BLOCK_BYTES..(run[0] + run.len() as u64) * BLOCK_BYTES))
}
