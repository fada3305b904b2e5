//! Small values at the start of a device. Each has two copies, which are replaced in turn.

use std::{fs::File, io, os::unix::fs::FileExt};

use qvol_core::{BLOCK_SIZE, compute_checksum};
use zerocopy::{
    FromBytes, Immutable, IntoBytes, KnownLayout,
    little_endian::{U32, U64},
};

use crate::Buffer;

const MAGIC: [u8; 8] = *b"qvoldisk";
const SLOT_BYTES: usize = 512 << 10;
/// The distance between the two copies of a record.
const COPY_BYTES: u64 = 4 << 20;
/// The records' part of the device.
pub const HEADER_BYTES: u64 = 2 * COPY_BYTES;

/// A value with a fixed slot in each half of [`HEADER_BYTES`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DeviceRecord {
    Superblock = 0,
    ClusterId = 1,
    Label = 2,
    DiskTable = 3,
}

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct Header {
    magic: [u8; 8],
    /// Of the bytes from [`CHECKED_OFFSET`] to the value's end.
    checksum: U32,
    value_length: U32,
    sequence_number: U64,
}

const CHECKED_OFFSET: usize = std::mem::offset_of!(Header, value_length);

/// A sequence number and a value.
type Version = (u64, Vec<u8>);

impl DeviceRecord {
    pub(super) const ALL: [Self; 4] =
        [Self::Superblock, Self::ClusterId, Self::Label, Self::DiskTable];

    fn get_offset(self, copy: usize) -> u64 {
        copy as u64 * COPY_BYTES + self as u64 * SLOT_BYTES as u64
    }

    fn read_copy(self, device: &File, copy: usize) -> io::Result<Option<Version>> {
        let read_bytes = |length: usize| {
            let mut buffer = Buffer::new(length.next_multiple_of(BLOCK_SIZE));
            device.read_exact_at(&mut buffer, self.get_offset(copy)).map(|()| buffer)
        };
        let (header, _) = Header::read_from_prefix(&read_bytes(BLOCK_SIZE)?)
            .map_err(|_| io::ErrorKind::UnexpectedEof)?;
        let end = size_of::<Header>() + header.value_length.get() as usize;
        if header.magic != MAGIC || end > SLOT_BYTES {
            return Ok(None);
        }
        let bytes = read_bytes(end)?;
        Ok((compute_checksum(&bytes[CHECKED_OFFSET..end]) == header.checksum.get())
            .then(|| (header.sequence_number.get(), bytes[size_of::<Header>()..end].to_vec())))
    }

    /// Fails if no copy is valid and one is unreadable, because that one may be intact.
    fn read_copies(self, device: &File) -> io::Result<[Option<Version>; 2]> {
        match [0, 1].map(|copy| self.read_copy(device, copy)) {
            [Err(error), Ok(None) | Err(_)] | [Ok(None), Err(error)] => Err(error),
            results => Ok(results.map(|result| result.ok().flatten())),
        }
    }

    pub(super) fn read(self, device: &File) -> io::Result<Option<Vec<u8>>> {
        Ok(self.read_copies(device)?.into_iter().flatten().max().map(|(_, value)| value))
    }

    /// Replaces the older or damaged copy first, so that a crash leaves the old or the new `value`.
    pub(super) fn write(self, device: &File, value: &[u8]) -> io::Result<()> {
        let end = size_of::<Header>() + value.len();
        if end > SLOT_BYTES {
            return Err(io::Error::other(format!("{self:?} exceeds {SLOT_BYTES} bytes")));
        }
        // The copy that stays must be durable, also after a failed write or a crash of the process.
        device.sync_data()?;
        let read_number = |copy| self.read_copy(device, copy).ok().flatten().map_or(0, |it| it.0);
        let numbers = [0, 1].map(read_number);
        let mut header = Header {
            magic: MAGIC,
            checksum: 0.into(),
            value_length: (value.len() as u32).into(),
            sequence_number: (numbers[0].max(numbers[1]) + 1).into(),
        };
        let checked_bytes = [&header.as_bytes()[CHECKED_OFFSET..], value].concat();
        header.checksum = compute_checksum(&checked_bytes).into();
        let mut buffer = Buffer::new(end.next_multiple_of(BLOCK_SIZE));
        buffer[..end].copy_from_slice(&[header.as_bytes(), value].concat());
        for copy in if numbers[0] <= numbers[1] { [0, 1] } else { [1, 0] } {
            device.write_all_at(&buffer, self.get_offset(copy))?;
            device.sync_data()?;
            // The failed flush of another request may have dropped the write before that sync.
            if self.read_copy(device, copy)?.is_none_or(|it| it.0 != header.sequence_number.get()) {
                return Err(io::Error::other(format!("the device has lost a write of {self:?}")));
            }
        }
        Ok(())
    }

    /// Makes the copies equal, so that either can be lost.
    pub(super) fn repair(self, device: &File) -> io::Result<()> {
        let [first, second] = self.read_copies(device)?;
        if first.is_some() != second.is_some() {
            tracing::warn!(record = ?self, "rewriting a damaged copy on the device");
        }
        // A crash between the two writes leaves an older copy.
        if first != second
            && let Some((_, value)) = first.max(second)
        {
            self.write(device, &value)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::{DeviceRecord::Label, *};

    #[test]
    fn newer_valid_copy_counts_and_repairs_the_other() {
        for (old_copy, is_torn) in [(0, false), (0, true), (1, false), (1, true)] {
            let device = tempfile::tempfile().unwrap();
            device.set_len(HEADER_BYTES).unwrap();
            assert_eq!(Label.read(&device).unwrap(), None);
            Label.write(&device, b"old").unwrap();
            let mut old_block = [0; BLOCK_SIZE];
            device.read_exact_at(&mut old_block, Label.get_offset(old_copy)).unwrap();
            let value = vec![1; 3 * BLOCK_SIZE];
            Label.write(&device, &value).unwrap();
            let offset = Label.get_offset(old_copy) + u64::from(is_torn) * BLOCK_SIZE as u64;
            device.write_all_at(&old_block, offset).unwrap();
            assert_eq!(Label.read(&device).unwrap().as_ref(), Some(&value));
            Label.repair(&device).unwrap();
            device.write_all_at(&[0; 512], Label.get_offset(old_copy ^ 1)).unwrap();
            assert_eq!(Label.read(&device).unwrap(), Some(value));
        }
    }
}
