//! Converts, checks and hashes the blocks of an image.

use std::ops::Range;

use bytes::{Bytes, BytesMut};
use twox_hash::XxHash3_64;

use crate::{
    BLOCK_BYTES, BLOCK_SIZE, BlockChecksum, BlockContent, BlockData, BlockRun, IMAGE_VERSION,
    ImageContent, Segment,
};

impl ImageContent {
    /// Adds the data of `runs`, which follow all earlier ones. The result does not depend on how the
    /// blocks are divided into runs.
    pub(super) fn add_runs(&mut self, runs: &[BlockRun]) {
        for run in runs {
            let checksums = run.get_data().into_iter().flat_map(|data| &data.checksums);
            for (block, checksum) in run.get_blocks().zip(checksums) {
                let words = [self.hash, block, checksum.to_parts().1.into()];
                self.hash = XxHash3_64::oneshot(words.map(u64::to_le_bytes).as_flattened());
                self.data_bytes += BLOCK_BYTES;
            }
        }
    }
}

pub(super) fn build_run(blocks: Range<u64>, content: BlockContent) -> BlockRun {
    let block_count = blocks.end - blocks.start;
    BlockRun { first_block: blocks.start, block_count, version: IMAGE_VERSION, content }
}

pub(super) fn count_payload_bytes(runs: &[BlockRun]) -> u64 {
    runs.iter().map(BlockRun::get_payload_bytes).sum::<usize>() as u64
}

/// Returns the blocks of a snapshot's read from `first_block` on that are not zero.
pub(super) fn convert_segments(first_block: u64, segments: Vec<Segment>) -> Vec<BlockRun> {
    let (mut runs, mut block) = (Vec::new(), first_block);
    for segment in segments {
        let mut bytes = match segment {
            Segment::Data(bytes) => pad_to_blocks(bytes),
            Segment::Zero(length) => {
                block = block.saturating_add(length.div_ceil(BLOCK_BYTES));
                continue;
            }
        };
        let are_zero = Vec::from_iter(bytes.chunks(BLOCK_SIZE).map(|it| it == [0; BLOCK_SIZE]));
        for group in are_zero.chunk_by(|left, right| left == right) {
            let part = bytes.split_to(group.len() * BLOCK_SIZE);
            let end = block.saturating_add(group.len() as u64);
            if !group[0] {
                runs.push(build_run(block..end, BlockContent::Data(BlockData::new(part))));
            }
            block = end;
        }
    }
    runs
}

/// A volume's size is a multiple of 512 bytes only.
fn pad_to_blocks(bytes: Bytes) -> Bytes {
    if bytes.len().is_multiple_of(BLOCK_SIZE) {
        return bytes;
    }
    let mut padded = BytesMut::from(bytes);
    padded.resize(padded.len().next_multiple_of(BLOCK_SIZE), 0);
    padded.freeze()
}

/// Whether `runs` are ordered, lie in `blocks`, and hold data that matches its checksums.
pub(super) fn are_valid_runs(runs: &[BlockRun], blocks: &Range<u64>) -> bool {
    let has_valid_data = |data: &BlockData| {
        data.bytes.chunks(BLOCK_SIZE).map(BlockChecksum::compute).eq(data.checksums.iter().copied())
    };
    let end = runs.iter().try_fold(blocks.start, |start, run| {
        let is_valid = run.first_block >= start
            && run.version == IMAGE_VERSION
            && run.is_well_formed()
            && run.get_data().is_some_and(has_valid_data);
        is_valid.then(|| run.get_blocks().end)
    });
    end.is_some_and(|end| end <= blocks.end)
}

/// Returns `runs` with zeroes between them, so that they replace every corrupt one of `blocks`.
pub(super) fn fill_gaps(runs: Vec<BlockRun>, blocks: Range<u64>) -> Vec<BlockRun> {
    let (mut filled, mut start) = (Vec::new(), blocks.start);
    for run in runs {
        filled.push(build_run(start..run.first_block, BlockContent::Zero));
        start = run.get_blocks().end;
        filled.push(run);
    }
    filled.push(build_run(start..blocks.end, BlockContent::Zero));
    filled.retain(|run| run.block_count > 0);
    filled
}

#[cfg(test)]
mod tests {
    use super::*;

    fn hash_segments(first_block: u64, segments: Vec<Segment>) -> ImageContent {
        let mut content = ImageContent::default();
        content.add_runs(&convert_segments(first_block, segments));
        content
    }

    fn build_data(values: &[u8]) -> Segment {
        Segment::Data(values.iter().flat_map(|value| [*value; BLOCK_SIZE]).collect())
    }

    #[test]
    fn hash_depends_on_the_blocks_and_their_offsets_only() {
        let content = hash_segments(0, vec![build_data(&[1, 2, 0, 3])]);
        assert_eq!(content.data_bytes, 3 * BLOCK_BYTES);
        let parts = [build_data(&[1]), build_data(&[2]), Segment::Zero(4096), build_data(&[3, 0])];
        assert_eq!(hash_segments(0, parts.into()), content);
        assert_ne!(hash_segments(0, vec![build_data(&[1, 2, 3])]), content);
        assert_ne!(hash_segments(0, vec![build_data(&[2, 1, 0, 3])]), content);
    }

    #[test]
    fn runs_with_changed_data_or_outside_their_range_are_invalid() {
        let mut runs = convert_segments(4, vec![build_data(&[1, 0, 2])]);
        assert!(are_valid_runs(&runs, &(4..7)));
        assert!(!are_valid_runs(&runs, &(5..7)) && !are_valid_runs(&runs, &(4..6)));
        let BlockContent::Data(data) = &mut runs[1].content else { panic!("expected data") };
        data.bytes = vec![3; BLOCK_SIZE].into();
        assert!(!are_valid_runs(&runs, &(4..7)));
    }
}
