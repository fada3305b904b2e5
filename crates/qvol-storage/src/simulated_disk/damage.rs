//! Changes the content of a [`SimulatedDisk`] behind the engine's back.

use std::ops::Range;

use qvol_core::{BLOCK_BYTES, BLOCK_SIZE};

use super::{SimulatedDisk, expand_page, get_sectors, trim_page};
use crate::{
    Buffer, FileId, SECTOR_SIZE,
    frame::peek_salt,
    mapped::MAP_PAGE_MAGIC,
    wal::stamp::{PageStamps, append_bodies, write_sectors},
};

/// What can become of a sector.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SectorDefect {
    FlippedBit,
    Zeroes,
    Garbage,
    /// It has the content of another sector of the file.
    Misdirected,
    /// Reading it fails until it is written.
    Unreadable,
}

impl SectorDefect {
    pub const ALL: [Self; 5] =
        [Self::FlippedBit, Self::Zeroes, Self::Garbage, Self::Misdirected, Self::Unreadable];
}

impl SimulatedDisk {
    /// Flips one bit in a non-zero page of a file that `is_eligible` accepts. Returns that file.
    pub fn corrupt_random_bit(&mut self, is_eligible: impl Fn(FileId) -> bool) -> Option<FileId> {
        let files = self.files.iter().filter(|(id, _)| is_eligible(**id));
        let pages = files.flat_map(|(id, file)| file.pages.iter().map(|page| (*id, page)));
        let pages: Vec<_> = pages.filter(|(_, (_, bytes))| !bytes.is_empty()).collect();
        let (file, (index, bytes)) = self.rng.choice(pages)?;
        let offset = index * BLOCK_BYTES + self.rng.u64(..bytes.len() as u64);
        self.corrupt_byte(file, offset);
        Some(file)
    }

    /// Flips one bit of the byte at `offset`.
    pub fn corrupt_byte(&mut self, file: FileId, offset: u64) {
        let Some(file) = self.files.get_mut(&file) else { return };
        let mut page = [0; BLOCK_SIZE];
        expand_page(file.pages.get(&(offset / BLOCK_BYTES)), &mut page);
        page[(offset % BLOCK_BYTES) as usize] ^= 1 << self.rng.u8(..8);
        file.replace_page(offset / BLOCK_BYTES, trim_page(&page));
    }

    /// Damages the sector that holds the byte at `offset`.
    pub fn damage_sector(&mut self, id: FileId, offset: u64, defect: SectorDefect) {
        let Some(file) = self.files.get_mut(&id).filter(|file| offset < file.length) else {
            return;
        };
        let (index, sector_bytes) = (get_sectors(offset, 1).start, SECTOR_SIZE as u64);
        let mut sector = [0; SECTOR_SIZE];
        match defect {
            SectorDefect::FlippedBit => {
                let offset = index * sector_bytes + self.rng.u64(..sector_bytes);
                return self.corrupt_byte(id, offset);
            }
            SectorDefect::Unreadable => {
                file.unreadable_sectors.insert(index);
                return;
            }
            SectorDefect::Zeroes => {}
            SectorDefect::Garbage => self.rng.fill(&mut sector),
            SectorDefect::Misdirected => {
                let source_index = self.rng.u64(..file.length.div_ceil(sector_bytes));
                file.read(source_index * sector_bytes, &mut sector);
            }
        }
        self.overwrite_bytes(id, index * sector_bytes, &sector);
    }

    /// Replaces the bytes at `offset`, and creates or extends the file for them.
    pub fn overwrite_bytes(&mut self, id: FileId, mut offset: u64, mut bytes: &[u8]) {
        let file = self.files.entry(id).or_default();
        while !bytes.is_empty() {
            let (index, start) = (offset / BLOCK_BYTES, (offset % BLOCK_BYTES) as usize);
            let length = bytes.len().min(BLOCK_SIZE - start);
            let mut page = [0; BLOCK_SIZE];
            expand_page(file.pages.get(&index), &mut page);
            page[start..][..length].copy_from_slice(&bytes[..length]);
            file.replace_page(index, trim_page(&page));
            (offset, bytes) = (offset + length as u64, &bytes[length..]);
        }
        file.length = file.length.max(offset);
    }

    /// Returns each file with its length. Unlike [`crate::Disk::list_files`], it ends no process.
    pub fn list_file_lengths(&self) -> Vec<(FileId, u64)> {
        self.files.iter().map(|(id, file)| (*id, file.length)).collect()
    }

    /// Returns the whole content of a small file.
    pub fn read_file(&self, id: FileId) -> Vec<u8> {
        let Some(file) = self.files.get(&id) else { return Vec::new() };
        let mut bytes = vec![0; file.length as usize];
        file.read(0, &mut bytes);
        bytes
    }

    /// Makes reads of the page at `offset` fail until it is rewritten.
    pub fn make_unreadable(&mut self, id: FileId, offset: u64) {
        let sectors = get_sectors(offset - offset % BLOCK_BYTES, BLOCK_SIZE);
        self.files.entry(id).and_modify(|file| file.unreadable_sectors.extend(sectors));
    }

    pub fn has_unreadable_sector(&self, id: FileId) -> bool {
        self.files.get(&id).is_some_and(|file| !file.unreadable_sectors.is_empty())
    }

    /// Returns each file with the offset of each of its allocated pages.
    pub fn list_pages(&self) -> Vec<(FileId, u64)> {
        let files = self.files.iter();
        files
            .flat_map(|(id, file)| file.pages.keys().map(|index| (*id, index * BLOCK_BYTES)))
            .collect()
    }

    /// Returns the location of each page of a map of the mapped layout, whether it is current or not.
    pub fn list_map_pages(&self) -> Vec<(FileId, u64)> {
        let is_map_page = |(id, offset): &(FileId, u64)| {
            self.files[id].pages[&(offset / BLOCK_BYTES)].starts_with(&MAP_PAGE_MAGIC)
        };
        self.list_pages().into_iter().filter(is_map_page).collect()
    }

    /// Replaces each file that `older` has, and that `is_restored` accepts, with `older`'s.
    pub fn restore_files(&mut self, older: &Self, is_restored: impl Fn(FileId) -> bool) {
        let files = older.files.iter().filter(|(id, _)| is_restored(**id));
        self.files.extend(files.map(|(id, file)| (*id, file.clone())));
    }

    pub fn remove_file(&mut self, id: FileId) {
        self.files.remove(&id);
    }

    /// Shortens the file to `length`, a multiple of 4 KiB.
    pub fn truncate_file(&mut self, id: FileId, length: u64) {
        let Some(file) = self.files.get_mut(&id).filter(|file| length < file.length) else {
            return;
        };
        file.length = length;
        file.pages.split_off(&(length / BLOCK_BYTES));
        file.unsynced.split_off(&(length / BLOCK_BYTES));
    }

    /// Returns the byte ranges of the latest batches, oldest first. Each starts with its metadata.
    pub fn list_wal_writes(&self) -> Vec<Range<u64>> {
        self.wal_writes.iter().cloned().collect()
    }

    /// Lets `edit` change the frame of the batch at `range`, without its stamps, and stamps it again.
    pub fn edit_wal_batch(&mut self, range: Range<u64>, edit: impl FnOnce(&mut Vec<u8>)) {
        let mut sectors = Buffer::new((range.end - range.start) as usize);
        self.files[&FileId::Wal].read(range.start, &mut sectors);
        let mut frame = Vec::new();
        append_bodies(&mut frame, &sectors);
        let Some(salt) = peek_salt(&sectors) else { return };
        let Some(stamp) = PageStamps::read(&sectors[..BLOCK_SIZE], range.start, salt).first else {
            return;
        };
        edit(&mut frame);
        write_sectors(&mut sectors, range.start, stamp, salt, [&frame[..]].into_iter());
        self.overwrite_bytes(FileId::Wal, range.start, &sectors);
    }
}
