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

/// The newest version of each block, as one run for each.
pub(super) struct MergedRuns {
    pub runs: Vec<BlockRun>,
    /// Whether a block is [unconfirmed](BlockRun::is_unconfirmed), and no two replicas have its data
    /// from the write itself.
    pub lacks_second_copy: bool,
    /// Whether a replica could not read such a block, so that it may have other data.
    pub has_read_error: bool,
}

/// Merges `replies`, each of which covers `blocks`. Among unconfirmed copies a majority decides, and
/// without one the block is corrupt. Second-hand copies count only if there is no other.
pub(super) fn merge_runs<'a>(
    replies: impl Iterator<Item = &'a [BlockRun]> + Clone,
    blocks: Range<u64>,
) -> MergedRuns {
    let list_runs = |block| replies.clone().filter_map(move |runs| find_run(runs, block));
    let mut runs =
        Vec::from_iter(blocks.filter_map(|block| BlockRun::find_newest(list_runs(block), block)));
    let (mut lacks_second_copy, mut has_read_error) = (false, false);
    for run in runs.iter_mut().filter(|run| run.is_unconfirmed()) {
        let copies = list_runs(run.first_block)
            .filter(|copy| copy.version == run.version && !copy.is_corrupt());
        let mut copies = Vec::from_iter(copies.map(|copy| copy.slice(run.get_blocks())));
        let independent_count = copies.iter().filter(|copy| !copy.is_second_hand()).count();
        copies.retain(|copy| independent_count == 0 || !copy.is_second_hand());
        let has_majority = |copy: &&BlockRun| {
            2 * copies.iter().filter(|other| has_equal_data(copy, other)).count() > copies.len()
        };
        run.content = copies
            .iter()
            .find(has_majority)
            .map_or(BlockContent::Corrupt, |copy| copy.content.clone());
        lacks_second_copy |= independent_count < 2;
        has_read_error |= list_runs(run.first_block).any(BlockRun::is_unreadable);
    }
    MergedRuns { runs, lacks_second_copy, has_read_error }
}

pub(super) fn has_equal_data(left: &BlockRun, right: &BlockRun) -> bool {
    left.get_data().map(|data| &data.bytes) == right.get_data().map(|data| &data.bytes)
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

/// What is reported as data while no complete replica answers. A copy reads that much, and asks again.
const MAX_UNKNOWN_EXTENT_BYTES: u64 = 64 << 20;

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
        let length = MAX_UNKNOWN_EXTENT_BYTES.min(range.end - range.start);
        result.push(Extent { length, is_zero: false });
    }
    result
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{BLOCK_SIZE, BlockChecksum, BlockData};

    fn build_copy(byte: u8, checksum: BlockChecksum) -> BlockRun {
        let data =
            BlockData { bytes: vec![byte; BLOCK_SIZE].into(), checksums: vec![checksum].into() };
        BlockRun { first_block: 0, block_count: 1, version: 1, content: BlockContent::Data(data) }
    }

    #[test]
    fn unconfirmed_copy_loses_to_a_confirmed_one_or_to_a_majority() {
        let checksum = BlockChecksum::compute_legacy(&[0; BLOCK_SIZE]);
        let [zeroed, confirmed] = [0, 1].map(|byte| build_copy(byte, checksum));
        let [whole, torn] = [1, 2].map(|byte| build_copy(byte, checksum.to_unconfirmed()));
        let corrupt = BlockRun { content: BlockContent::Corrupt, ..whole };
        let older = BlockRun { version: 0, content: BlockContent::Zero, ..whole };
        let [zeroed_copy, torn_copy] =
            [&zeroed, &torn].map(|it| it.clone().into_copies().remove(0));
        for (mut copies, expected, lacks_second_copy) in [
            (vec![&zeroed, &confirmed], &confirmed, false),
            (vec![&torn, &torn, &confirmed], &confirmed, false),
            (vec![&torn, &whole, &whole], &whole, false),
            (vec![&torn, &whole, &older], &corrupt, false),
            (vec![&zeroed, &zeroed], &zeroed, false),
            (vec![&zeroed, &older, &corrupt], &zeroed, true),
            (vec![&zeroed, &zeroed_copy], &zeroed, true),
            (vec![&torn, &torn_copy, &torn_copy, &whole, &whole], &whole, false),
        ] {
            for _ in 0..copies.len() {
                copies.rotate_left(1);
                let merged = merge_runs(copies.iter().map(|run| std::slice::from_ref(*run)), 0..1);
                assert_eq!(
                    (&merged.runs[0], merged.lacks_second_copy),
                    (expected, lacks_second_copy)
                );
            }
        }
    }
}
