//! Combines what several replicas hold for the same blocks.

use std::ops::Range;

use crate::{BLOCK_BYTES, BlockContent, BlockRun, Extent, Segment};

/// Whether `runs` are well formed, and cover `blocks` exactly and in order.
pub(super) fn is_exact_cover(runs: &[BlockRun], blocks: &Range<u64>) -> bool {
    let end = runs.iter().try_fold(blocks.start, |next_block, run| {
        (run.is_well_formed() && run.first_block == next_block).then(|| run.get_blocks().end)
    });
    end == Some(blocks.end)
}

/// Returns the run that has `block`, which `runs` cover.
pub(super) fn find_run(runs: &[BlockRun], block: u64) -> Option<&BlockRun> {
    runs.get(runs.partition_point(|run| run.get_blocks().end <= block))
}

/// Returns the newest version of each of `blocks`, which each of `replies` covers.
pub(super) fn merge_runs<'a>(
    replies: impl Iterator<Item = &'a [BlockRun]> + Clone,
    blocks: Range<u64>,
) -> Vec<BlockRun> {
    let list_runs = |block| replies.clone().filter_map(move |runs| find_run(runs, block));
    blocks.filter_map(|block| BlockRun::find_newest(list_runs(block), block)).collect()
}

/// Returns the bytes `range` of `runs`, which cover it and are not corrupt.
pub(super) fn cut_segments(runs: Vec<BlockRun>, range: Range<u64>) -> Vec<Segment> {
    let mut segments = Vec::with_capacity(runs.len());
    for run in runs {
        let run_offset = run.first_block * BLOCK_BYTES;
        let start = range.start.saturating_sub(run_offset);
        let end = (range.end - run_offset).min(run.block_count * BLOCK_BYTES);
        match (run.content, segments.last_mut()) {
            (BlockContent::Data(data), _) => {
                segments.push(Segment::Data(data.bytes.slice(start as usize..end as usize)));
            }
            (_, Some(Segment::Zero(length))) => *length += end - start,
            _ => segments.push(Segment::Zero(end - start)),
        }
    }
    segments
}

/// Returns the part of `extents` that lies in the bytes `range`. They start at its first block.
pub(super) fn cut_extents(extents: &[Extent], range: Range<u64>) -> Vec<Extent> {
    let mut result: Vec<Extent> = Vec::new();
    let mut offset = range.start - range.start % BLOCK_BYTES;
    for extent in extents {
        let start = offset.max(range.start);
        offset = offset.saturating_add(extent.length);
        let length = offset.min(range.end).saturating_sub(start);
        match result.last_mut() {
            Some(last) if last.is_zero == extent.is_zero => last.length += length,
            _ if length > 0 => result.push(Extent { length, is_zero: extent.is_zero }),
            _ => {}
        }
    }
    if result.is_empty() {
        result.push(Extent { length: range.end - range.start, is_zero: false });
    }
    result
}
