//! Consecutive blocks of one version: the unit of overlays, map pages and query results.

use std::ops::Range;

use bytes::Bytes;
use qvol_core::{BLOCK_BYTES, BLOCK_SIZE, Checksums, LogIndex, MAX_ENTRY_BLOCKS, ReplicaId};

use crate::{
    Buffer, DATA_FILE_BLOCKS, Request,
    import::{is_sparse_address, locate_address},
};

/// The index of a block in the data files.
pub type Address = u64;

/// Whether one request can cover the addresses before `end` and those from `next` on.
pub fn is_adjacent(end: Address, next: Address) -> bool {
    end == next && !next.is_multiple_of(DATA_FILE_BLOCKS)
}

pub fn build_read(replica: ReplicaId, address: Address, buffer: Buffer) -> Request {
    let (file, index) = locate_address(replica, address);
    Request::Read { file, offset: index * BLOCK_BYTES, buffer }
}

#[derive(Clone, Debug, PartialEq)]
pub enum Content {
    Zero,
    Corrupt,
    /// The data is in `bytes` if that is not empty, and otherwise at `address`.
    Data {
        address: Option<Address>,
        checksums: Checksums,
        bytes: Bytes,
    },
}

#[derive(Clone, Debug, PartialEq)]
pub struct Run {
    pub blocks: Range<u64>,
    pub version: LogIndex,
    pub content: Content,
}

impl Run {
    /// At version 0, the blocks were never written.
    pub fn new_zero(blocks: Range<u64>, version: LogIndex) -> Self {
        Self { blocks, version, content: Content::Zero }
    }

    pub fn get_block_count(&self) -> u64 {
        self.blocks.end - self.blocks.start
    }

    pub fn get_data_block_count(&self) -> u64 {
        if matches!(self.content, Content::Data { .. }) { self.get_block_count() } else { 0 }
    }

    pub fn get_addresses(&self) -> Option<Range<Address>> {
        let Content::Data { address: Some(address), .. } = self.content else { return None };
        Some(address..address + self.get_block_count())
    }

    pub fn is_in_sparse_file(&self) -> bool {
        self.get_addresses().is_some_and(|addresses| is_sparse_address(addresses.start))
    }

    /// Whether equal versions and checksums imply equal data. A torn or zeroed block can match its legacy
    /// checksum, and its repair then changes only the data.
    pub fn is_identified_by_checksums(&self) -> bool {
        !matches!(&self.content, Content::Data { checksums, .. } if checksums.iter().any(|it| it.is_legacy()))
    }

    /// Whether this value replaces `earlier`: by version, and at equal versions unless it is corrupt.
    pub fn supersedes(&self, earlier: &Self) -> bool {
        self.get_rank() >= earlier.get_rank()
    }

    pub fn get_rank(&self) -> (LogIndex, bool) {
        (self.version, !matches!(self.content, Content::Corrupt))
    }

    /// Whether this value replaces every value of at most `version`.
    pub fn supersedes_version(&self, version: LogIndex) -> bool {
        self.supersedes(&Self::new_zero(0..0, version))
    }

    /// Returns the part that lies in `blocks`, which overlap the run.
    pub fn slice(&self, blocks: &Range<u64>) -> Self {
        let blocks = self.blocks.start.max(blocks.start)..self.blocks.end.min(blocks.end);
        let (start, end) = (blocks.start - self.blocks.start, blocks.end - self.blocks.start);
        let content = match &self.content {
            Content::Data { address, checksums, bytes } => Content::Data {
                address: address.map(|address| address + start),
                checksums: Checksums::from_slice(&checksums[start as usize..end as usize]),
                bytes: match bytes.is_empty() {
                    true => Bytes::new(),
                    false => bytes.slice(start as usize * BLOCK_SIZE..end as usize * BLOCK_SIZE),
                },
            },
            content => content.clone(),
        };
        Self { blocks, version: self.version, content }
    }

    /// Returns the part before `block`, which is after the run's start, and the rest if there is any.
    pub fn split_at(self, block: u64) -> (Self, Option<Self>) {
        if block >= self.blocks.end {
            return (self, None);
        }
        (self.slice(&(0..block)), Some(self.slice(&(block..u64::MAX))))
    }

    /// Extends the run by `next` if one run can describe both.
    fn try_extend(&mut self, next: &Self) -> bool {
        if self.blocks.end != next.blocks.start || self.version != next.version {
            return false;
        }
        match (&mut self.content, &next.content) {
            (Content::Zero, Content::Zero) | (Content::Corrupt, Content::Corrupt) => {}
            (
                Content::Data { address: Some(address), checksums, bytes },
                Content::Data { address: Some(next_address), checksums: more, bytes: next_bytes },
            ) if is_adjacent(*address + checksums.len() as u64, *next_address)
                && next.blocks.end - self.blocks.start <= MAX_ENTRY_BLOCKS
                && checksums[0].to_parts().0 == more[0].to_parts().0
                && bytes.is_empty()
                && next_bytes.is_empty() =>
            {
                checksums.extend_from_slice(more);
            }
            _ => return false,
        }
        self.blocks.end = next.blocks.end;
        true
    }
}

/// Appends `run`, which lies after all of `runs`, and joins it to the last if it can.
pub fn push_run(runs: &mut Vec<Run>, run: Run) {
    if !runs.last_mut().is_some_and(|last| last.try_extend(&run)) {
        runs.push(run);
    }
}

/// Merges two ordered lists of disjoint runs into `output`. `apply` gets each part of `newer` that
/// wins, with the part of `older` for the same blocks if there is one, and appends the result.
pub fn merge_runs_with(
    older: impl IntoIterator<Item = Run>,
    newer: impl IntoIterator<Item = Run>,
    output: &mut Vec<Run>,
    mut apply: impl FnMut(Run, Option<Run>, &mut Vec<Run>),
) {
    let mut older = older.into_iter();
    let mut next_old = older.next();
    for new in newer {
        let mut next_new = Some(new);
        while let Some(new) = next_new {
            let old_start = next_old.as_ref().map_or(u64::MAX, |old| old.blocks.start);
            let Some(old) = next_old.take_if(|_| old_start <= new.blocks.start) else {
                let part;
                (part, next_new) = new.split_at(old_start);
                apply(part, None, output);
                continue;
            };
            let is_before = old_start < new.blocks.start;
            let (old, remainder) =
                old.split_at(if is_before { new.blocks.start } else { new.blocks.end });
            next_old = remainder.or_else(|| older.next());
            if is_before {
                push_run(output, old);
                next_new = Some(new);
                continue;
            }
            let part;
            (part, next_new) = new.split_at(old.blocks.end);
            if part.supersedes(&old) {
                apply(part, Some(old), output);
            } else {
                push_run(output, old);
            }
        }
    }
    next_old.into_iter().chain(older).for_each(|old| push_run(output, old));
}

/// Returns the newest value of each block of two ordered lists of disjoint runs.
pub fn merge_runs(
    older: impl IntoIterator<Item = Run>,
    newer: impl IntoIterator<Item = Run>,
) -> Vec<Run> {
    let mut output = Vec::new();
    merge_runs_with(older, newer, &mut output, |run, _, output| push_run(output, run));
    output
}
