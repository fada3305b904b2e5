//! The stamp that ends each sector of the WAL, and names the batch that wrote it.
//!
//! A crash leaves each sector old or new. So a batch is torn only if one of its sectors still has
//! the valid stamp of another batch, and every other defect is damage.

use std::ops::Range;

use qvol_core::{BLOCK_BYTES, BLOCK_SIZE, compute_checksum};
use zerocopy::{
    FromBytes, Immutable, IntoBytes, KnownLayout,
    little_endian::{U16, U32},
};

use super::BatchHeader;
use crate::{Buffer, SECTOR_SIZE, buffer::Arena, streaming::StreamingWriter};

/// The bytes of a frame that one sector holds.
pub const BODY_SIZE: usize = SECTOR_SIZE - size_of::<Trailer>();
const PAGE_BODY_SIZE: usize = BLOCK_SIZE / SECTOR_SIZE * BODY_SIZE;

/// Holds the low bits of each counter. That suffices to tell apart the batches of one ring.
#[derive(Clone, Copy, Debug, PartialEq, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Stamp {
    start_id: U32,
    first_page: U32,
    sequence: U16,
    page_count: U16,
}

impl Stamp {
    /// Marks a sector that holds no batch. Zeroes could be the result of damage.
    const FILLER: Self = Self {
        start_id: U32::ZERO,
        first_page: U32::ZERO,
        sequence: U16::ZERO,
        page_count: U16::MAX_VALUE,
    };

    /// Returns the stamp of the batch of `header`, which takes `length` bytes of the ring.
    pub fn new(header: &BatchHeader, length: u64) -> Self {
        Self {
            start_id: (header.start_id as u32).into(),
            first_page: ((header.offset / BLOCK_BYTES) as u32).into(),
            sequence: (header.sequence as u16).into(),
            page_count: ((length / BLOCK_BYTES) as u16).into(),
        }
    }

    pub fn is_filler(self) -> bool {
        self == Self::FILLER
    }

    pub fn get_length(self) -> u64 {
        u64::from(self.page_count.get()) * BLOCK_BYTES
    }

    pub fn has_start_id(self, start_id: u64) -> bool {
        self.start_id == start_id as u32
    }

    pub fn is_of_batch(self, sequence: u64, offset: u64) -> bool {
        !self.is_filler() && self.sequence == sequence as u16 && self.get_distance_to(offset) == 0
    }

    /// Returns how many bytes the batch starts before the unwrapped `offset`; negative if after it.
    pub fn get_distance_to(self, offset: u64) -> i64 {
        let page_count = ((offset / BLOCK_BYTES) as u32).wrapping_sub(self.first_page.get());
        i64::from(page_count.cast_signed()) * BLOCK_BYTES.cast_signed()
    }

    /// Each sector stores this combined with its address, so a misdirected write does not verify.
    fn compute_checksum(self, salt: u64) -> u32 {
        let mut bytes = [0; size_of::<u64>() + size_of::<Self>()];
        bytes[..size_of::<u64>()].copy_from_slice(&salt.to_le_bytes());
        bytes[size_of::<u64>()..].copy_from_slice(self.as_bytes());
        compute_checksum(&bytes)
    }
}

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct Trailer {
    stamp: Stamp,
    checksum: U32,
}

#[derive(FromBytes, Immutable, KnownLayout)]
#[repr(C)]
struct Sector {
    _body: [u8; BODY_SIZE],
    trailer: Trailer,
}

fn get_sector_index(file_offset: u64) -> u32 {
    (file_offset / SECTOR_SIZE as u64) as u32
}

/// Returns the bytes of the ring that a frame of `frame_length` takes.
pub fn get_stamped_length(frame_length: usize) -> u64 {
    frame_length.div_ceil(PAGE_BODY_SIZE) as u64 * BLOCK_BYTES
}

/// Fills `output`, which belongs at `file_offset`, with `parts` and then zeroes, in stamped sectors.
pub fn write_sectors<'a>(
    output: &mut Buffer,
    file_offset: u64,
    stamp: Stamp,
    salt: u64,
    mut parts: impl Iterator<Item = &'a [u8]>,
) {
    let (checksum, first_index) = (stamp.compute_checksum(salt), get_sector_index(file_offset));
    let (mut part, mut joined_body): (&[u8], _) = (&[], [0; BODY_SIZE]);
    let mut writer = StreamingWriter::new(output);
    for index in 0..writer.get_remaining_length() / SECTOR_SIZE {
        if let Some((body, remainder)) = part.split_first_chunk::<BODY_SIZE>() {
            writer.write(body);
            part = remainder;
        } else {
            let mut free = &mut joined_body[..];
            while part.len() < free.len() {
                let (filled, remainder) = free.split_at_mut(part.len());
                filled.copy_from_slice(part);
                (free, part) = (remainder, parts.next().unwrap_or(&[0; BLOCK_SIZE]));
            }
            free.copy_from_slice(&part[..free.len()]);
            part = &part[free.len()..];
            writer.write(&joined_body);
        }
        let checksum = (checksum ^ first_index.wrapping_add(index as u32)).into();
        writer.write(Trailer { stamp, checksum }.as_bytes());
    }
}

/// Returns the content of the bytes `range` of an empty ring.
pub fn build_filler(range: Range<u64>, salt: u64, arena: &mut Arena) -> Buffer {
    let mut buffer = arena.allocate((range.end - range.start) as usize);
    write_sectors(&mut buffer, range.start, Stamp::FILLER, salt, [].into_iter());
    buffer
}

/// Appends the part of a frame that `sectors` hold to `frame`.
pub fn append_bodies(frame: &mut Vec<u8>, sectors: &[u8]) {
    sectors.chunks(SECTOR_SIZE).for_each(|sector| frame.extend_from_slice(&sector[..BODY_SIZE]));
}

/// The stamps of the sectors of one 4 KiB page.
#[derive(Clone, Copy, Default)]
pub struct PageStamps {
    /// The first valid stamp.
    pub first: Option<Stamp>,
    /// Whether another valid stamp differs from it.
    pub is_mixed: bool,
    /// The bitmap of the sectors without a valid stamp, which includes the unreadable ones.
    invalid_sectors: u8,
}

impl PageStamps {
    pub const FILLER: Self =
        Self { first: Some(Stamp::FILLER), is_mixed: false, invalid_sectors: 0 };

    pub fn read(page: &[u8], file_offset: u64, salt: u64) -> Self {
        let sectors = <[Sector]>::ref_from_bytes(page).expect("a page is whole sectors");
        let (mut stamps, mut first_checksum) = (Self::default(), 0);
        for (index, Sector { trailer: Trailer { stamp, checksum }, .. }) in
            sectors.iter().enumerate()
        {
            let is_repeated = stamps.first == Some(*stamp);
            let expected = if is_repeated { first_checksum } else { stamp.compute_checksum(salt) };
            let address = get_sector_index(file_offset).wrapping_add(index as u32);
            if stamp.page_count == 0 || *checksum != expected ^ address {
                stamps.invalid_sectors |= 1 << index;
            } else if stamps.first.is_none() {
                (stamps.first, first_checksum) = (Some(*stamp), expected);
            } else {
                stamps.is_mixed |= !is_repeated;
            }
        }
        stamps
    }

    pub fn has_invalid(&self) -> bool {
        self.invalid_sectors != 0
    }

    /// Returns the byte ranges of a frame that the invalid sectors hold, if the page holds its bytes
    /// from `frame_offset` on.
    pub fn list_invalid_ranges(self, frame_offset: usize) -> impl Iterator<Item = Range<usize>> {
        (0..BLOCK_SIZE / SECTOR_SIZE)
            .filter(move |index| self.invalid_sectors & 1 << index != 0)
            .map(move |index| frame_offset + index * BODY_SIZE)
            .map(|start| start..start + BODY_SIZE)
    }

    pub fn has_other_than(&self, stamp: Stamp) -> bool {
        self.is_mixed || self.first.is_some_and(|first| first != stamp)
    }
}
