//! The block table: each block's version, checksum and side, and the in-memory summary of it.

use std::{collections::BTreeMap, ops::Range};

use bytes::Bytes;
use qvol_core::{BLOCK_SIZE, BlockChecksum, LogIndex, ReplicaId, compute_checksum};
use rangemap::RangeMap;
use serde::{Deserialize, Serialize};
use zerocopy::{
    FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned,
    little_endian::{U16, U32, U64},
};

use crate::{
    SECTOR_SIZE, Side,
    overlay::{Block, Content},
};

const SECTOR_BLOCKS: usize = 32;
const PAGE_SECTORS: usize = BLOCK_SIZE / SECTOR_SIZE;
/// The blocks that one 4 KiB page of the table describes (1 MiB of the volume).
pub const PAGE_BLOCKS: u64 = (PAGE_SECTORS * SECTOR_BLOCKS) as u64;
/// The pages that one [`ExtentSummary`] describes (64 MiB of the volume).
pub const EXTENT_PAGES: u64 = u64::BITS as u64;
pub const EXTENT_BLOCKS: u64 = EXTENT_PAGES * PAGE_BLOCKS;
const _: () = assert!(EXTENT_BLOCKS == qvol_core::DISCARD_UNIT_BLOCKS);

const KIND_ZERO: u8 = 0;
const KIND_SIDE_A: u8 = 1;
const KIND_SIDE_B: u8 = 2;
const KIND_CORRUPT: u8 = 3;

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct TableEntry {
    version: U64,
    checksum: U32,
    kind: u8,
    checksum_kind: u8,
    reserved: u8,
}

impl From<&Block> for TableEntry {
    fn from(block: &Block) -> Self {
        let (kind, (checksum_kind, checksum)) = match block.content {
            Content::Zero => (KIND_ZERO, (0, 0)),
            Content::Data { checksum, side: Some(Side::A), .. } => {
                (KIND_SIDE_A, checksum.to_parts())
            }
            Content::Data { checksum, side: Some(Side::B), .. } => {
                (KIND_SIDE_B, checksum.to_parts())
            }
            Content::Data { side: None, .. } | Content::Corrupt => (KIND_CORRUPT, (0, 0)),
        };
        Self {
            version: block.version.into(),
            checksum: checksum.into(),
            kind,
            checksum_kind,
            reserved: 0,
        }
    }
}

/// Each sector verifies by itself, so a torn page is a valid mix of old and new entries.
#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct Sector {
    entries: [TableEntry; SECTOR_BLOCKS],
    replica: U64,
    sector_index: U32,
    write_count: U32,
    write_back_number: U64,
    write_back_start: U16,
    /// Not zero if entries were lost. A write-back may rewrite the sector before that is durably known.
    is_damaged: u8,
    reserved: u8,
    checksum: U32,
}

impl Sector {
    fn is_valid(&self, replica: ReplicaId, sector_index: u64) -> bool {
        self.checksum == self.compute_checksum()
            && self.replica == replica.0
            && u64::from(self.sector_index.get()) == sector_index
    }

    fn compute_checksum(&self) -> u32 {
        compute_checksum(&self.as_bytes()[..SECTOR_SIZE - size_of::<U32>()])
    }
}

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct TablePage([Sector; PAGE_SECTORS]);

impl TablePage {
    pub fn view(bytes: &[u8]) -> &Self {
        Self::ref_from_bytes(bytes).expect("a table page is 4 KiB")
    }

    pub fn view_mut(bytes: &mut [u8]) -> &mut Self {
        Self::mut_from_bytes(bytes).expect("a table page is 4 KiB")
    }

    /// Returns the entry of the volume's block `index`, which this page describes.
    pub fn get_block(&self, index: u64) -> Block {
        let index = (index % PAGE_BLOCKS) as usize;
        let entry = &self.0[index / SECTOR_BLOCKS].entries[index % SECTOR_BLOCKS];
        let checksum = BlockChecksum::from_parts(entry.checksum_kind, entry.checksum.get());
        let build_data = |side| Content::Data { checksum, side: Some(side), bytes: Bytes::new() };
        let content = match entry.kind {
            KIND_ZERO => Content::Zero,
            KIND_SIDE_A => build_data(Side::A),
            KIND_SIDE_B => build_data(Side::B),
            _ => Content::Corrupt,
        };
        Block::new(entry.version.get(), content)
    }

    pub fn count_data_blocks(&self) -> u32 {
        let entries = self.0.iter().flat_map(|sector| &sector.entries);
        entries.filter(|entry| matches!(entry.kind, KIND_SIDE_A | KIND_SIDE_B)).count() as u32
    }

    pub fn set_block(&mut self, index: u64, block: &Block) {
        let index = (index % PAGE_BLOCKS) as usize;
        self.0[index / SECTOR_BLOCKS].entries[index % SECTOR_BLOCKS] = block.into();
    }

    pub fn fill(&mut self, block: &Block) {
        for sector in &mut self.0 {
            sector.entries.fill(block.into());
            sector.is_damaged = 0;
        }
    }

    pub fn get_write_count(&self) -> u32 {
        self.0.iter().map(|sector| sector.write_count.get()).fold(0, u32::max)
    }

    /// Takes the write counts from `unused`, the content of `page` in the file although it is not stored.
    pub fn copy_write_counts(&mut self, unused: &Self, replica: ReplicaId, page: u64) {
        let sectors = self.0.iter_mut().zip(&unused.0);
        for ((sector, unused), sector_index) in sectors.zip(page * PAGE_SECTORS as u64..) {
            if unused.is_valid(replica, sector_index) {
                sector.write_count = unused.write_count;
            }
        }
    }

    /// Sets the location, write count and checksum of each sector, before the page is written.
    pub fn seal(
        &mut self,
        replica: ReplicaId,
        page: u64,
        write_back: WriteBackId,
        recorded_count: u32,
    ) {
        let write_count = recorded_count.max(self.get_write_count()).saturating_add(1);
        for (sector, sector_index) in self.0.iter_mut().zip(page * PAGE_SECTORS as u64..) {
            sector.replica = replica.0.into();
            sector.sector_index = (sector_index as u32).into();
            sector.write_back_number = write_back.number.into();
            sector.write_back_start = write_back.start.into();
            sector.write_count = write_count.into();
            sector.checksum = sector.compute_checksum().into();
        }
    }

    /// Verifies a page that was read, and returns whether it is intact and current. The blocks
    /// of a damaged sector become corrupt at the lowest version, so that any other copy can replace them.
    pub fn verify(&mut self, replica: ReplicaId, page: u64, recorded_count: u32) -> bool {
        for (sector, sector_index) in self.0.iter_mut().zip(page * PAGE_SECTORS as u64..) {
            if !sector.is_valid(replica, sector_index) {
                sector.entries.fill((&Block::new(1, Content::Corrupt)).into());
                (sector.write_count, sector.is_damaged) = (0.into(), 1);
            } else if sector.write_count.get() < recorded_count {
                sector.is_damaged = 1;
            }
        }
        self.0.iter().all(|sector| sector.is_damaged == 0)
    }

    /// Accepts the damaged sectors of `page`. Their blocks become corrupt, except data for whose index and
    /// side `keeps_data` holds. An outdated zero entry may hide a write, and no checksum would show that.
    pub fn clear_damage(&mut self, page: u64, keeps_data: impl Fn(u64, Side) -> bool) {
        for (offset, index) in (page * PAGE_BLOCKS..(page + 1) * PAGE_BLOCKS).enumerate() {
            let is_kept = match self.get_block(index).content {
                // A punched block would match the checksum of zeroes.
                Content::Data { checksum, side: Some(side), .. } => {
                    keeps_data(index, side) && !checksum.is_matched_by(&[0; BLOCK_SIZE])
                }
                _ => false,
            };
            if self.0[offset / SECTOR_BLOCKS].is_damaged != 0 && !is_kept {
                self.set_block(index, &Block::new(1, Content::Corrupt));
            }
        }
        self.0.iter_mut().for_each(|sector| sector.is_damaged = 0);
    }

    /// Whether `write_back`, or a later one, wrote a sector of this page.
    pub fn is_written_since(&self, replica: ReplicaId, page: u64, write_back: WriteBackId) -> bool {
        self.0.iter().zip(page * PAGE_SECTORS as u64..).any(|(sector, sector_index)| {
            let (number, start) = (sector.write_back_number.get(), sector.write_back_start.get());
            sector.is_valid(replica, sector_index)
                && (number > write_back.number || WriteBackId { number, start } == write_back)
        })
    }
}

/// Names a write-back.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct WriteBackId {
    /// That of the checkpoint that follows it.
    pub number: u64,
    /// The low bits of the start id. A restart reuses the number of the write-back that a crash cut off.
    pub start: u16,
}

/// What a replica's files held when they were last synced. An older copy of one differs from that.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SyncedFiles {
    /// The last page of the table that was written, and by which write-back.
    pub table_page: Option<(u64, WriteBackId)>,
    /// By side. A block file has no room for a number, so each write-back that uses it adds a byte.
    pub block_file_lengths: [u64; 2],
}

impl SyncedFiles {
    pub fn require_length(&mut self, side: Side, length: u64) {
        let old_length = &mut self.block_file_lengths[side as usize];
        *old_length = length.max(*old_length);
    }
}

/// Returns the bit of `page` in the bitmaps of its [`ExtentSummary`].
pub fn get_page_bit(page: u64) -> u64 {
    1 << (page % EXTENT_PAGES)
}

/// Returns the pages that describe `blocks`.
pub fn get_pages(blocks: &Range<u64>) -> Range<u64> {
    blocks.start / PAGE_BLOCKS..blocks.end.div_ceil(PAGE_BLOCKS)
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ExtentSummary {
    /// The pages that are in the table file. The file's content for the others is meaningless.
    pub stored_pages: u64,
    /// Stored pages whose damage was accepted by `clear_damage`.
    pub salvaged_pages: u64,
    /// No entry of a stored page has a higher version.
    pub max_version: LogIndex,
    /// An estimate.
    pub data_block_count: u32,
    /// Changes when pages are written, and is [`Self::WRITING`] meanwhile. A read of the table that
    /// overlaps a change is repeated.
    #[serde(skip)]
    pub write_stamp: u64,
}

impl ExtentSummary {
    pub const WRITING: u64 = u64::MAX;
}

/// What is known of a replica's files without reading them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Summary {
    /// Only extents with a stored page, by extent index.
    pub extents: BTreeMap<u64, ExtentSummary>,
    /// By page: the version at which all blocks of a page that is not stored were discarded.
    pub zeroed_pages: RangeMap<u64, LogIndex>,
    /// By side: whether the block file must exist.
    pub has_block_file: [bool; 2],
    /// The sum over `extents`.
    pub data_block_count: u64,
}

impl Summary {
    /// Returns the extent of `page` if that page is stored.
    pub fn get_stored_extent(&self, page: u64) -> Option<&ExtentSummary> {
        let extent = self.extents.get(&(page / EXTENT_PAGES))?;
        (extent.stored_pages & get_page_bit(page) != 0).then_some(extent)
    }

    /// Returns how many pages long the table must be.
    pub fn get_required_page_count(&self) -> u64 {
        let get_end_page = |(index, extent): (&u64, &ExtentSummary)| {
            let last_bit = (extent.stored_pages & !extent.salvaged_pages).checked_ilog2()?;
            Some(index * EXTENT_PAGES + u64::from(last_bit) + 1)
        };
        self.extents.iter().rev().find_map(get_end_page).unwrap_or(0)
    }

    /// Returns the value of every block of `page`, which is not stored.
    pub fn get_zeroed_block(&self, page: u64) -> Block {
        Block::new_zero(self.zeroed_pages.get(&page).copied().unwrap_or(0))
    }

    /// Returns the first stored page at or after `page`.
    pub fn find_stored_page(&self, page: u64) -> Option<u64> {
        self.extents.range(page / EXTENT_PAGES..).find_map(|(index, extent)| {
            let first_page = page.max(index * EXTENT_PAGES);
            let stored_pages = extent.stored_pages >> (first_page % EXTENT_PAGES);
            (stored_pages != 0).then(|| first_page + u64::from(stored_pages.trailing_zeros()))
        })
    }

    pub fn replace_extent(&mut self, index: u64, extent: ExtentSummary) {
        let old_extent = self.extents.remove(&index).unwrap_or_default();
        self.data_block_count -= u64::from(old_extent.data_block_count);
        if extent.stored_pages != 0 {
            self.data_block_count += u64::from(extent.data_block_count);
            // The bound may have been raised since the write-back planned this extent.
            let max_version = extent.max_version.max(old_extent.max_version);
            self.extents.insert(index, ExtentSummary { max_version, ..extent });
        }
    }
}
