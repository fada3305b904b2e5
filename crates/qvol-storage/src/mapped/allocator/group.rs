//! The bitmaps of one group of regions, and the pages in which the file `space` stores them.

use std::ops::Range;

use qvol_core::{BLOCK_BYTES, BLOCK_SIZE, compute_checksum};
use serde::{Deserialize, Serialize};
use zerocopy::{
    FromBytes, FromZeros, Immutable, IntoBytes, KnownLayout, Unaligned,
    little_endian::{U16, U32, U64, U128},
};

use crate::DATA_FILE_BLOCKS;

/// A *region* (1 MiB) holds one [`Class`] of allocations, and is the unit in which files grow.
pub const REGION_BLOCKS: u64 = 256;
/// A *group* has as many regions as one page of bitmaps describes.
pub const GROUP_REGIONS: u64 = 120;
pub const GROUP_BLOCKS: u64 = GROUP_REGIONS * REGION_BLOCKS;
/// A *section* has as many groups as one page of summaries describes.
pub const SECTION_GROUPS: usize = BLOCK_SIZE / size_of::<GroupSummary>();

const REGION_WORDS: usize = (REGION_BLOCKS / u64::BITS as u64) as usize;
/// Each page has two slots. A checkpoint writes the one that the last checkpoint does not use.
const SLOT_COUNT: u64 = 2;

const _: () = assert!(DATA_FILE_BLOCKS.is_multiple_of(GROUP_BLOCKS), "a group spans two files");

/// Allocations of one class have similar sizes and lifetimes, so their regions empty as a whole.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Class {
    #[default]
    Large,
    Small,
    Map,
}

impl Class {
    pub const ALL: [Self; 3] = [Self::Large, Self::Small, Self::Map];
}

/// One bit for each block of a region.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Bitmap([u64; REGION_WORDS]);

impl Bitmap {
    pub fn from_range(blocks: Range<u64>) -> Self {
        let get_low_bits = |end: u64, index: usize| {
            let count = end.saturating_sub(index as u64 * 64) as u32;
            1u64.checked_shl(count).unwrap_or(0).wrapping_sub(1)
        };
        Self(std::array::from_fn(|index| {
            get_low_bits(blocks.end, index) & !get_low_bits(blocks.start, index)
        }))
    }

    pub fn union(self, other: Self) -> Self {
        Self(std::array::from_fn(|index| self.0[index] | other.0[index]))
    }

    pub fn subtract(self, other: Self) -> Self {
        Self(std::array::from_fn(|index| self.0[index] & !other.0[index]))
    }

    pub fn count_bits(self) -> u64 {
        self.0.iter().map(|word| u64::from(word.count_ones())).sum()
    }

    /// Returns the first range of clear bits at or after `start`.
    pub fn find_gap(self, start: u64) -> Option<Range<u64>> {
        let find_first = |bitmap: Self| {
            let index = bitmap.0.iter().position(|word| *word != 0)?;
            Some(index as u64 * 64 + u64::from(bitmap.0[index].trailing_zeros()))
        };
        let start = find_first(Self::from_range(start..REGION_BLOCKS).subtract(self))?;
        Some(start..find_first(self.subtract(Self::from_range(0..start))).unwrap_or(REGION_BLOCKS))
    }
}

#[derive(Clone, Copy, Default)]
pub struct Region {
    /// The blocks that the maps refer to. Only this is stored, with the class.
    pub used: Bitmap,
    /// The blocks that something else may refer to: the WAL, a write, or the last checkpoint.
    pub held: Bitmap,
    pub class: Class,
}

impl Region {
    pub fn get_busy_blocks(&self) -> Bitmap {
        self.used.union(self.held)
    }
}

pub type Regions = [Region; GROUP_REGIONS as usize];

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct RawRegion {
    used: [U64; REGION_WORDS],
    class: u8,
}

/// Names the current content of a page of the file `space`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StoredPage {
    pub slot: u8,
    pub checksum: u32,
}

impl StoredPage {
    pub fn is_matched_by(self, page: &[u8]) -> bool {
        compute_checksum(page) == self.checksum
    }

    /// Returns what names `page` as the successor.
    pub fn get_successor(self, page: &[u8]) -> Self {
        Self { slot: self.slot ^ 1, checksum: compute_checksum(page) }
    }
}

/// What is known of a group without reading its page.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct GroupSummary {
    /// By region: whether the file system has allocated it. Only those regions are used.
    pub backed_regions: U128,
    /// At zero, the group has no page.
    pub used_block_count: U16,
    pub used_region_count: u8,
    /// Not zero if the summary or the page was damaged, until the group is loaded.
    pub is_lost: u8,
    slot: u8,
    checksum: U32,
}

impl GroupSummary {
    pub fn new_lost(region_count: u64) -> Self {
        let backed_regions = ((1 << region_count.min(GROUP_REGIONS)) - 1).into();
        Self { backed_regions, is_lost: 1, ..Self::new_zeroed() }
    }

    pub fn has_page(&self) -> bool {
        self.used_block_count != 0 && self.is_lost == 0
    }

    pub fn get_page(&self) -> StoredPage {
        StoredPage { slot: self.slot, checksum: self.checksum.get() }
    }

    pub fn set_page(&mut self, page: StoredPage) {
        (self.slot, self.checksum) = (page.slot, page.checksum.into());
    }

    pub fn is_backed(&self, region_index: u64) -> bool {
        self.backed_regions.get() >> region_index & 1 == 1
    }

    pub fn get_backed_region_count(&self) -> u64 {
        self.backed_regions.get().count_ones().into()
    }

    /// Returns the counts of the empty regions and of the unused blocks.
    pub fn get_free_counts(&self) -> (u64, u64) {
        if self.is_lost != 0 {
            return (0, 0);
        }
        let region_count = self.get_backed_region_count();
        let used_count = u64::from(self.used_block_count.get());
        (
            region_count - u64::from(self.used_region_count),
            region_count * REGION_BLOCKS - used_count,
        )
    }
}

/// A section is the slots of its page of summaries, followed by those of its groups.
pub fn get_section_offset(section: usize, slot: u8) -> u64 {
    (section as u64 * (SECTION_GROUPS as u64 + 1) * SLOT_COUNT + u64::from(slot)) * BLOCK_BYTES
}

pub fn get_group_offset(group: u64, slot: u8) -> u64 {
    let index = group % SECTION_GROUPS as u64;
    get_section_offset(group as usize / SECTION_GROUPS, slot)
        + (index + 1) * SLOT_COUNT * BLOCK_BYTES
}

/// Returns the bytes of the file `space` that the groups `groups` add.
pub fn get_stored_bytes(groups: Range<u64>) -> Range<u64> {
    let get_end = |count: u64| {
        count.checked_sub(1).map_or(0, |last| get_group_offset(last, 0) + SLOT_COUNT * BLOCK_BYTES)
    };
    get_end(groups.start)..get_end(groups.end)
}

pub fn encode_regions(regions: &Regions, page: &mut [u8]) {
    page.fill(0);
    for (region, output) in regions.iter().zip(page.chunks_exact_mut(size_of::<RawRegion>())) {
        let raw = RawRegion { used: region.used.0.map(U64::new), class: region.class as u8 };
        output.copy_from_slice(raw.as_bytes());
    }
}

pub fn decode_regions(page: &[u8]) -> Box<Regions> {
    let (raw, _) = <[RawRegion; GROUP_REGIONS as usize]>::ref_from_prefix(page).expect("they fit");
    Box::new(raw.each_ref().map(|raw| Region {
        used: Bitmap(raw.used.map(U64::get)),
        held: Bitmap::default(),
        class: Class::ALL.get(usize::from(raw.class)).copied().unwrap_or_default(),
    }))
}

pub fn encode_summaries(summaries: &[GroupSummary], page: &mut [u8]) {
    page.fill(0);
    page[..size_of_val(summaries)].copy_from_slice(summaries.as_bytes());
}

pub fn decode_summaries(page: &[u8]) -> &[GroupSummary] {
    <[GroupSummary]>::ref_from_prefix_with_elems(page, SECTION_GROUPS).expect("they fit").0
}
