//! The entries of a leaf. An update copies them as they are, and decodes only those that change.

use std::{mem, ops::Range};

use bytes::Bytes;
use qvol_core::{BlockChecksum, Checksums};
use zerocopy::{
    FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned,
    little_endian::{U32, U64},
};

use super::page::{BODY_SIZE, PageId, PageOwner, Pointer, get_body, start_page, view_entries};
use crate::mapped::{
    fragments::Extent,
    run::{Address, Content, Run, merge_runs_with, push_run},
    view::{find_split_block, split_runs},
};

const KIND_ZERO: u8 = 0;
const KIND_CORRUPT: u8 = 255;

const _: () = assert!(
    (qvol_core::MAX_CUT_COUNT + 1) * size_of::<RawRun>() <= BODY_SIZE,
    "a leaf holds all layers of a block"
);

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct RawRun {
    first_block: U32,
    version: U64,
    /// [`KIND_ZERO`], [`KIND_CORRUPT`], or the block count of data.
    kind: u8,
    address: [u8; 6],
    /// Of all checksums of the run.
    checksum_kind: u8,
    /// Without data, the block count. For one block of data, its checksum. For more, the offset of
    /// their checksums in the page's body.
    value: U32,
}

impl RawRun {
    fn get_blocks(&self) -> Range<u64> {
        let block_count = match self.kind {
            KIND_ZERO | KIND_CORRUPT => self.value.get(),
            block_count => block_count.into(),
        };
        let first_block = u64::from(self.first_block.get());
        first_block..first_block + u64::from(block_count)
    }

    fn get_data_block_count(&self) -> usize {
        if self.kind == KIND_CORRUPT { 0 } else { self.kind.into() }
    }

    /// Returns the bytes of its checksums that lie outside the entry.
    fn get_checksum_size(&self) -> usize {
        get_checksum_size(self.get_data_block_count())
    }

    fn get_address(&self) -> Address {
        let mut address = [0; size_of::<Address>()];
        address[..self.address.len()].copy_from_slice(&self.address);
        Address::from_le_bytes(address)
    }

    /// Returns the part that lies in `blocks`.
    fn decode(&self, blocks: &Range<u64>, body: &[u8]) -> Run {
        let whole = self.get_blocks();
        let blocks = whole.start.max(blocks.start)..whole.end.min(blocks.end);
        let (start, end) = (blocks.start - whole.start, blocks.end - whole.start);
        let build_data = |checksums| {
            let address = Some(self.get_address() + start);
            Content::Data { address, checksums, bytes: Bytes::new() }
        };
        let build_checksum = |value| BlockChecksum::from_parts(self.checksum_kind, value);
        let content = match self.kind {
            KIND_ZERO => Content::Zero,
            KIND_CORRUPT => Content::Corrupt,
            1 => build_data(Checksums::from_buf_and_len([build_checksum(self.value.get()); 2], 1)),
            _ => {
                let (words, _) = body[self.value.get() as usize..].as_chunks();
                let words = &words[start as usize..end as usize];
                build_data(
                    words.iter().copied().map(u32::from_le_bytes).map(build_checksum).collect(),
                )
            }
        };
        Run { blocks, version: self.version.get(), content }
    }
}

/// Returns the bytes of a leaf that `block_count` blocks of `run` take.
pub fn get_part_size(run: &Run, block_count: u64) -> usize {
    let block_count = run.get_data_block_count().min(block_count) as usize;
    size_of::<RawRun>() + get_checksum_size(block_count)
}

fn get_checksum_size(block_count: usize) -> usize {
    if block_count > 1 { block_count * size_of::<u32>() } else { 0 }
}

fn is_disjoint(entries: &[RawRun]) -> bool {
    entries.is_sorted_by(|left, right| left.get_blocks().end <= right.get_blocks().start)
}

pub fn has_overlapping_runs(page: &[u8]) -> bool {
    !is_disjoint(view_entries(page))
}

/// Returns the parts of the runs of `page`, which `id` names, that lie in `blocks`.
pub fn decode_runs(page: &[u8], id: PageId, blocks: Range<u64>) -> impl Iterator<Item = Run> {
    let (body, entries) = (get_body(page), view_entries::<RawRun>(page));
    let Range { start, end } = blocks;
    // Any earlier run may reach `start` if they overlap. Unlike a search, one pass lets the CPU prefetch.
    let skipped_count = match id.has_overlapping_runs() {
        true => 0,
        false => entries.partition_point(|run| run.get_blocks().end <= start),
    };
    (entries[skipped_count..].iter())
        .take_while(move |run| u64::from(run.first_block.get()) < end)
        .filter(move |run| run.get_blocks().end > start)
        .map(move |run| run.decode(&blocks, body))
}

/// Any number of encoded runs, in the order of a leaf. Their data has addresses.
#[derive(Default)]
pub struct Leaf {
    /// The offsets in them are those in `checksums`.
    entries: Vec<RawRun>,
    checksums: Vec<u8>,
}

impl FromIterator<Run> for Leaf {
    fn from_iter<T: IntoIterator<Item = Run>>(runs: T) -> Self {
        let mut leaf = Self::default();
        runs.into_iter().for_each(|run| leaf.push_run(&run));
        leaf
    }
}

impl Leaf {
    pub fn from_page(page: &[u8]) -> Self {
        let mut leaf = Self::default();
        leaf.copy_entries(view_entries(page), get_body(page));
        leaf
    }

    /// Returns the bytes that it takes in pages.
    pub fn get_size(&self) -> usize {
        size_of_val(&self.entries[..]) + self.checksums.len()
    }

    pub fn get_first_block(&self) -> Option<u64> {
        Some(self.entries.first()?.get_blocks().start)
    }

    pub fn decode_runs(&self) -> impl ExactSizeIterator<Item = Run> {
        self.decode_range(0..self.entries.len())
    }

    fn decode_range(&self, indexes: Range<usize>) -> impl ExactSizeIterator<Item = Run> {
        self.entries[indexes].iter().map(|entry| entry.decode(&(0..u64::MAX), &self.checksums))
    }

    pub fn list_extents(&self) -> impl Iterator<Item = Extent> {
        let entries = self.entries.iter().filter(|entry| entry.get_data_block_count() > 0);
        entries.map(|entry| (entry.get_blocks(), entry.get_address()))
    }

    pub fn push_run(&mut self, run: &Run) {
        let (kind, address, (checksum_kind, value)) = match &run.content {
            Content::Zero => (KIND_ZERO, 0, (0, run.get_block_count() as u32)),
            Content::Corrupt => (KIND_CORRUPT, 0, (0, run.get_block_count() as u32)),
            Content::Data { address, checksums, .. } => {
                let mut parts = checksums[0].to_parts();
                if checksums.len() > 1 {
                    parts.1 = self.checksums.len() as u32;
                    self.checksums
                        .extend(checksums.iter().flat_map(|it| it.to_parts().1.to_le_bytes()));
                }
                (checksums.len() as u8, address.expect("stored data has an address"), parts)
            }
        };
        let [address @ .., _, _] = address.to_le_bytes();
        let (first_block, version) = ((run.blocks.start as u32).into(), run.version.into());
        self.entries.push(RawRun {
            first_block,
            version,
            kind,
            address,
            checksum_kind,
            value: value.into(),
        });
    }

    /// Appends `entries`, whose offsets are those in `checksums`.
    fn copy_entries(&mut self, entries: &[RawRun], checksums: &[u8]) {
        let start = self.entries.len();
        self.entries.extend_from_slice(entries);
        for entry in self.entries[start..].iter_mut().filter(|it| it.get_checksum_size() > 0) {
            let offset = mem::replace(&mut entry.value, (self.checksums.len() as u32).into());
            self.checksums.extend_from_slice(
                &checksums[offset.get() as usize..][..entry.get_checksum_size()],
            );
        }
    }

    fn may_join(&self, version: u64) -> bool {
        self.entries.last().is_some_and(|last| last.version == version)
    }

    /// As [`push_run`].
    fn join_run(&mut self, run: Run) {
        if !self.may_join(run.version) {
            return self.push_run(&run);
        }
        let mut runs =
            Vec::from_iter(self.decode_range(self.entries.len() - 1..self.entries.len()));
        let checksum_size = self.entries.pop().map_or(0, |last| last.get_checksum_size());
        self.checksums.truncate(self.checksums.len() - checksum_size);
        push_run(&mut runs, run);
        runs.iter().for_each(|run| self.push_run(run));
    }

    fn join_range(&mut self, other: &Self, mut indexes: Range<usize>) {
        if !indexes.is_empty() && self.may_join(other.entries[indexes.start].version.get()) {
            other.decode_range(indexes.start..indexes.start + 1).for_each(|run| self.join_run(run));
            indexes.start += 1;
        }
        self.copy_entries(&other.entries[indexes], &other.checksums);
    }

    /// Appends the result of [`merge_runs_with`].
    pub fn append_merged(
        &mut self,
        older: &Self,
        newer: impl Iterator<Item = Run>,
        mut apply: impl FnMut(Run, Option<Run>, &mut Vec<Run>),
    ) {
        let (mut newer, mut end, mut changes, mut merged) =
            (newer.peekable(), 0, Vec::new(), Vec::new());
        self.entries.reserve(older.entries.len() + 2);
        while let Some(first) = newer.peek() {
            let entries = &older.entries;
            let start = end
                + entries[end..].partition_point(|it| it.get_blocks().end <= first.blocks.start);
            self.join_range(older, end..start);
            // One merge takes all changes that share an old run.
            let mut end_block = first.blocks.end;
            end = start;
            while let Some(change) = newer.next_if(|change| change.blocks.start < end_block) {
                while let Some(entry) =
                    entries.get(end).filter(|it| it.get_blocks().start < change.blocks.end)
                {
                    (end, end_block) = (end + 1, entry.get_blocks().end);
                }
                changes.push(change);
            }
            merge_runs_with(
                older.decode_range(start..end),
                changes.drain(..),
                &mut merged,
                &mut apply,
            );
            merged.drain(..).for_each(|run| self.join_run(run));
        }
        self.join_range(older, end..older.entries.len());
    }

    /// Removes and returns the blocks before `block`.
    pub fn split_to(&mut self, block: u64) -> Self {
        let (runs, rest) = split_runs(self.decode_runs().collect(), block);
        *self = Self::from_iter(rest);
        Self::from_iter(runs)
    }

    /// Removes and returns about the first `share` bytes. All runs lie before `end_block`. All versions of
    /// a block stay in one page, so runs that overlap may be split.
    pub fn take_page(&mut self, share: usize, end_block: u64) -> Self {
        if self.get_size() <= share {
            return mem::take(self);
        }
        let (mut count, mut size) = (0, 0);
        while size < share
            && let next_size = size + size_of::<RawRun>() + self.entries[count].get_checksum_size()
            && next_size <= BODY_SIZE
        {
            (count, size) = (count + 1, next_size);
        }
        if count < self.entries.len() && !is_disjoint(&self.entries[..=count]) {
            let weigh_part = |run: &Run, block_count| get_part_size(run, block_count) as u64;
            let runs = Vec::from_iter(self.decode_runs());
            return self.split_to(find_split_block(&runs, end_block, share as u64, weigh_part));
        }
        let mut page = mem::take(self);
        self.copy_entries(&page.entries[count..], &page.checksums);
        page.entries.truncate(count);
        page.checksums.truncate(size - count * size_of::<RawRun>());
        page
    }

    /// Fills `page` with the runs, which fit. Returns their summary.
    pub fn encode(&self, page: &mut [u8], owner: PageOwner) -> Pointer {
        let body = start_page(page, owner, self.entries.len());
        let (entries, checksums) =
            <[RawRun]>::mut_from_prefix_with_elems(body, self.entries.len()).expect("they fit");
        entries.copy_from_slice(&self.entries);
        checksums[..self.checksums.len()].copy_from_slice(&self.checksums);
        let (offset, mut summary) = (size_of_val(entries) as u32, Pointer::default());
        for entry in entries {
            if entry.get_checksum_size() > 0 {
                entry.value += offset;
            }
            summary.written_end_block = summary.written_end_block.max(entry.get_blocks().end);
            summary.max_version = summary.max_version.max(entry.version.get());
            summary.data_block_count += entry.get_data_block_count() as u64;
            summary.has_corrupt_block |= entry.kind == KIND_CORRUPT;
        }
        summary
    }
}
