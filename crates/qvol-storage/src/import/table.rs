//! The format of a sparse replica's table, and of what a checkpoint holds about its files.

use std::collections::{BTreeMap, btree_map};

use bytes::Bytes;
use qvol_core::{BLOCK_SIZE, BlockChecksum, Checksums, LogIndex, ReplicaId, compute_checksum};
use rangemap::RangeMap;
use serde::{Deserialize, Serialize};
use zerocopy::{
    FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned,
    little_endian::{U16, U32, U64},
};

use super::get_block_address;
use crate::{
    SECTOR_SIZE, Side,
    mapped::run::{Content, Run},
};

const SECTOR_BLOCKS: usize = 32;
const PAGE_SECTORS: usize = BLOCK_SIZE / SECTOR_SIZE;
/// The blocks that one 4 KiB page of the table describes (1 MiB of the volume).
pub const PAGE_BLOCKS: u64 = (PAGE_SECTORS * SECTOR_BLOCKS) as u64;
/// The pages that one [`ExtentSummary`] describes (64 MiB of the volume).
pub const EXTENT_PAGES: u64 = u64::BITS as u64;

const KIND_ZERO: u8 = 0;
const KIND_SIDE_A: u8 = 1;
const KIND_SIDE_B: u8 = 2;
const KIND_CORRUPT: u8 = 3;

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct Entry {
    version: U64,
    checksum: U32,
    kind: u8,
    checksum_kind: u8,
    reserved: u8,
}

impl Entry {
    /// Corrupt at the lowest version, so that any other copy can replace the block.
    const LOST: Self = Self {
        version: U64::new(1),
        checksum: U32::ZERO,
        kind: KIND_CORRUPT,
        checksum_kind: 0,
        reserved: 0,
    };
}

/// Each sector verifies by itself, so a torn page is a valid mix of old and new entries.
#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct Sector {
    entries: [Entry; SECTOR_BLOCKS],
    replica: U64,
    sector_index: U32,
    write_count: U32,
    write_back_number: U64,
    write_back_start: U16,
    /// Not zero if entries were lost before the sector was last written.
    is_damaged: u8,
    reserved: u8,
    checksum: U32,
}

impl Sector {
    fn is_valid(&self, replica: ReplicaId, sector_index: u64) -> bool {
        self.checksum == compute_checksum(&self.as_bytes()[..SECTOR_SIZE - size_of::<U32>()])
            && self.replica == replica.0
            && u64::from(self.sector_index.get()) == sector_index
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

    /// Returns the value of the volume's `block`, which this page describes.
    pub fn get_run(&self, block: u64) -> Run {
        let index = (block % PAGE_BLOCKS) as usize;
        let entry = &self.0[index / SECTOR_BLOCKS].entries[index % SECTOR_BLOCKS];
        let checksum = BlockChecksum::from_parts(entry.checksum_kind, entry.checksum.get());
        let build_data = |side| Content::Data {
            address: Some(get_block_address(side, block)),
            checksums: Checksums::from_slice(&[checksum]),
            bytes: Bytes::new(),
        };
        let content = match entry.kind {
            KIND_ZERO => Content::Zero,
            KIND_SIDE_A => build_data(Side::A),
            KIND_SIDE_B => build_data(Side::B),
            _ => Content::Corrupt,
        };
        Run { blocks: block..block + 1, version: entry.version.get(), content }
    }

    /// Returns whether a page that was read is intact and current. The blocks of any other sector
    /// become corrupt, even if their data matches: the device may have lost that write too.
    pub fn verify(&mut self, replica: ReplicaId, page: u64, min_write_count: u32) -> bool {
        let mut is_intact = true;
        for (sector, sector_index) in self.0.iter_mut().zip(page * PAGE_SECTORS as u64..) {
            if !sector.is_valid(replica, sector_index)
                || sector.is_damaged != 0
                || sector.write_count.get() < min_write_count
            {
                sector.entries.fill(Entry::LOST);
                is_intact = false;
            }
        }
        is_intact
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

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct WriteBackId {
    /// That of the checkpoint that followed it.
    number: u64,
    /// The low bits of the start id. A restart reused the number of a write-back that a crash cut off.
    start: u16,
}

/// What a replica's files held when they were last synced. An older copy of one differs from that.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SyncedFiles {
    /// The last page of the table that was written, and by which write-back.
    pub table_page: Option<(u64, WriteBackId)>,
    /// By side. Each write-back that used a block file added a byte.
    pub block_file_lengths: [u64; 2],
}

/// Returns the bit of `page` in the bitmaps of its extent.
pub fn get_page_bit(page: u64) -> u64 {
    1 << (page % EXTENT_PAGES)
}

/// How often each page was written. By extent: for each bit of the counts, lowest first, the bitmap of
/// the pages that have it set.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WriteCounts(pub BTreeMap<u64, Vec<u64>>);

impl WriteCounts {
    pub fn get_count(&self, page: u64) -> u32 {
        let bitmaps = self.0.get(&(page / EXTENT_PAGES)).into_iter().flatten().rev();
        bitmaps.fold(0, |count, bitmap| count << 1 | u32::from(bitmap & get_page_bit(page) != 0))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ExtentSummary {
    /// The pages that are in the table file. The file's content for the others is meaningless.
    pub stored_pages: u64,
    /// Stored pages whose damage was accepted by `clear_damage`.
    pub salvaged_pages: u64,
    /// No entry of a stored page has a higher version, unless the WAL has that version too.
    pub max_version: LogIndex,
    /// An estimate.
    pub data_block_count: u32,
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

    /// Returns the end of the last page that is in the bitmap `get_pages` of its extent.
    pub fn find_end_page(&self, get_pages: impl Fn(&ExtentSummary) -> u64) -> u64 {
        let get_end_page = |(index, extent): (&u64, &ExtentSummary)| {
            Some(index * EXTENT_PAGES + u64::from(get_pages(extent).checked_ilog2()?) + 1)
        };
        self.extents.iter().rev().find_map(get_end_page).unwrap_or(0)
    }

    /// Returns the first stored page at or after `page`.
    pub fn find_stored_page(&self, page: u64) -> Option<u64> {
        self.extents.range(page / EXTENT_PAGES..).find_map(|(index, extent)| {
            let first_page = page.max(index * EXTENT_PAGES);
            let stored_pages = extent.stored_pages >> (first_page % EXTENT_PAGES);
            (stored_pages != 0).then(|| first_page + u64::from(stored_pages.trailing_zeros()))
        })
    }

    /// Forgets the pages before `end_page`.
    pub fn remove_pages(&mut self, end_page: u64) {
        while let Some(page) = self.find_stored_page(0).filter(|page| *page < end_page) {
            self.remove_page(page);
        }
    }

    /// Forgets `page`, which is stored.
    pub fn remove_page(&mut self, page: u64) {
        if let btree_map::Entry::Occupied(mut entry) = self.extents.entry(page / EXTENT_PAGES) {
            let extent = entry.get_mut();
            let block_count = extent.data_block_count / extent.stored_pages.count_ones().max(1);
            extent.data_block_count -= block_count;
            self.data_block_count = self.data_block_count.saturating_sub(block_count.into());
            extent.stored_pages &= !get_page_bit(page);
            if extent.stored_pages == 0 {
                entry.remove();
            }
        }
    }
}
