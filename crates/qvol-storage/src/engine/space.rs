//! Free space: the estimate, the reserve, and the reserve file.
//!
//! The disk reports itself full while a reserve is still free. If another program takes that
//! space, removing the reserve file lets the write-back empty the WAL, so that votes and discards work.

use std::{ops::Range, time::Duration};

use qvol_core::{DiskSpace, ReplicaId, StorageError};

use super::{Engine, Purpose, write_back_plan::MAX_ZEROED_RANGE_COUNT};
use crate::{
    Disk, DiskError, DiskResult, FileId, Request, Response,
    overlay::Content,
    replica::{MissingPage, Replica},
    table::{EXTENT_BLOCKS, EXTENT_PAGES, PAGE_BLOCKS, get_page_bit, get_pages},
};

const MEASUREMENT_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Default, PartialEq)]
enum ReserveFile {
    #[default]
    Missing,
    Allocating,
    Present,
    /// The removal would unlink a new reserve file too.
    Removing,
}

#[derive(Default)]
pub struct Space {
    capacity_bytes: u64,
    measured_free_bytes: u64,
    /// Mutations beyond this weight may not have had their space when it was measured.
    measured_weight: u64,
    next_measurement_time: Duration,
    is_measuring: bool,
    reserve_file: ReserveFile,
    /// Since the last checkpoint, a request has lacked space although the reserve file was released.
    pub is_exhausted: bool,
}

impl Space {
    pub fn request_measurement(&mut self) {
        self.next_measurement_time = Duration::ZERO;
    }

    pub fn finish_reserve_file_removal(&mut self) {
        self.reserve_file = ReserveFile::Missing;
    }

    pub fn finish_reserve_file_allocation(&mut self, is_success: bool) {
        self.reserve_file = if is_success { ReserveFile::Present } else { ReserveFile::Missing };
        if is_success {
            self.request_measurement();
        }
    }
}

/// Returns a lower bound of the data blocks in `blocks` for each stored extent. It reads no table page.
fn list_min_data_block_counts(replica: &Replica, blocks: &Range<u64>) -> impl Iterator<Item = u64> {
    let indexes = blocks.start / EXTENT_BLOCKS..blocks.end.div_ceil(EXTENT_BLOCKS);
    replica.summary.extents.range(indexes).map(|(index, extent)| {
        let clamp_start = |page: u64| (page * PAGE_BLOCKS).clamp(blocks.start, blocks.end);
        let outside_count = (index * EXTENT_PAGES..(index + 1) * EXTENT_PAGES)
            .filter(|page| extent.stored_pages & get_page_bit(*page) != 0)
            .map(|page| PAGE_BLOCKS - (clamp_start(page + 1) - clamp_start(page)))
            .sum();
        u64::from(extent.data_block_count).saturating_sub(outside_count)
    })
}

impl<D: Disk> Engine<D> {
    pub(super) fn estimate_space(&self) -> DiskSpace {
        let unmeasured_bytes = self.wal.appended_weight - self.space.measured_weight;
        let free_bytes = self.space.measured_free_bytes.saturating_sub(unmeasured_bytes);
        let is_full = free_bytes < self.get_reserve_bytes()
            || self.space.reserve_file != ReserveFile::Present;
        DiskSpace {
            capacity_bytes: self.space.capacity_bytes,
            free_bytes,
            reserve_bytes: self.get_reserve_bytes(),
            is_full,
        }
    }

    pub(super) fn has_space_for(&self, payload_bytes: u64) -> bool {
        self.space.reserve_file == ReserveFile::Present
            && self.estimate_space().free_bytes >= payload_bytes
    }

    /// Checks that all of `blocks` hold data, which the write-back replaces in place. Returns
    /// [`StorageError::Busy`] until their table pages are read.
    pub(super) fn check_overwrite(
        &mut self,
        id: ReplicaId,
        blocks: Range<u64>,
    ) -> Result<(), StorageError> {
        let replica = self.state.get_healthy_replica(id).ok_or(StorageError::Unavailable)?;
        match replica.resolve_blocks(blocks, &mut self.table_cache) {
            Ok(blocks) if blocks.iter().all(|block| block.content != Content::Zero) => Ok(()),
            Ok(_) => Err(StorageError::NoSpace),
            Err(MissingPage(page)) => {
                self.prefetch_table(id, page);
                Err(StorageError::Busy)
            }
        }
    }

    /// Once half of the reserve is used, refuses a discard that takes a new table page and frees no data.
    /// One that `is_needed` for a commit may use another quarter. In the last quarter, a discard must
    /// free at least a data block for each table page that its ends take.
    pub(super) fn check_discard(
        &self,
        id: ReplicaId,
        blocks: Range<u64>,
        is_needed: bool,
    ) -> Result<(), StorageError> {
        let replica = self.state.get_healthy_replica(id).ok_or(StorageError::Unavailable)?;
        let min_free_bytes = self.get_reserve_bytes() / if is_needed { 4 } else { 2 };
        let free_bytes = self.estimate_space().free_bytes;
        if free_bytes >= min_free_bytes {
            return Ok(());
        }
        let has_entries = |pages: Range<u64>| {
            let blocks = pages.start * PAGE_BLOCKS..pages.end.saturating_mul(PAGE_BLOCKS);
            replica.summary.find_stored_page(pages.start).is_some_and(|page| page < pages.end)
                || replica
                    .overlays
                    .iter()
                    .any(|(_, it)| it.blocks.range(blocks.clone()).next().is_some())
        };
        let has_room = replica.summary.zeroed_pages.len() < MAX_ZEROED_RANGE_COUNT;
        let unit = if has_room { PAGE_BLOCKS } else { EXTENT_BLOCKS };
        let is_aligned = blocks.start.is_multiple_of(unit) && blocks.end.is_multiple_of(unit);
        let new_page_count = [blocks.start, blocks.end]
            .into_iter()
            .filter(|end| !end.is_multiple_of(PAGE_BLOCKS))
            .filter(|end| !has_entries(end / PAGE_BLOCKS..end / PAGE_BLOCKS + 1))
            .count() as u64;
        let has_space_for_ends = new_page_count == 0
            || free_bytes >= self.get_reserve_bytes() / 4
            || list_min_data_block_counts(replica, &blocks).any(|count| count >= new_page_count);
        if is_aligned || (has_entries(get_pages(&blocks)) && has_space_for_ends) {
            Ok(())
        } else {
            Err(StorageError::NoSpace)
        }
    }

    pub(super) fn get_reserve_file_bytes(&self) -> u64 {
        self.wal.get_capacity()
    }

    /// Covers the writes that controllers send before they learn that the disk is full.
    pub(super) fn get_reserve_bytes(&self) -> u64 {
        self.wal.get_capacity().max((self.space.capacity_bytes / 200).min(4 << 30))
    }

    /// Reacts to `ENOSPC`.
    pub(super) fn release_reserve_file(&mut self) {
        self.space.measured_free_bytes = 0;
        self.space.is_exhausted |= self.space.reserve_file == ReserveFile::Missing;
        if self.space.reserve_file == ReserveFile::Present {
            tracing::warn!("the file system is full; releasing the reserve file");
            self.space.reserve_file = ReserveFile::Removing;
            self.io.start(Purpose::RemoveReserveFile, Request::Remove { file: FileId::Reserve });
        }
    }

    pub(super) fn advance_space(&mut self) {
        if !self.space.is_measuring && self.now >= self.space.next_measurement_time {
            self.space.is_measuring = true;
            self.space.next_measurement_time = self.now + MEASUREMENT_INTERVAL;
            let checkpointed_weight = self.checkpointer.checkpointed_weight;
            self.io.start(Purpose::MeasureSpace { checkpointed_weight }, Request::MeasureSpace);
        }
    }

    pub(super) fn finish_space_measurement(
        &mut self,
        checkpointed_weight: u64,
        result: DiskResult,
    ) {
        self.record_space(checkpointed_weight, result);
        if self.can_allocate_reserve_file() {
            self.space.reserve_file = ReserveFile::Allocating;
            self.io.start(Purpose::AllocateReserveFile, self.build_reserve_file_request());
        }
    }

    /// Measures the space and allocates the reserve file while the engine is being opened.
    pub(super) fn initialize_space(&mut self, reserve_file_bytes: u64) {
        let has_length = reserve_file_bytes == self.get_reserve_file_bytes();
        if !has_length {
            _ = self.io.disk.run_blocking(Request::Remove { file: FileId::Reserve });
        }
        self.measure_space_blocking();
        // Also if it exists, because a copy of the directory may have made it sparse.
        if self.can_allocate_reserve_file() {
            let request = self.build_reserve_file_request();
            let result = self.io.disk.run_blocking(request);
            self.space.finish_reserve_file_allocation(result.is_ok());
        } else if has_length {
            self.space.reserve_file = ReserveFile::Present;
        }
    }

    /// Runs the blocking `write`. If the disk is full, releases the reserve file and repeats it.
    pub(super) fn write_with_reserve_file<T>(
        &mut self,
        mut write: impl FnMut(&mut D) -> Result<T, DiskError>,
    ) -> Result<T, DiskError> {
        match write(&mut self.io.disk) {
            Err(DiskError::NoSpace) if self.space.reserve_file == ReserveFile::Present => {
                tracing::warn!("the file system is full; releasing the reserve file");
                self.io.disk.run_blocking(Request::Remove { file: FileId::Reserve })?;
                self.space.finish_reserve_file_removal();
                write(&mut self.io.disk)
            }
            result => result,
        }
    }

    pub(super) fn measure_space_blocking(&mut self) {
        let result = self.io.disk.run_blocking(Request::MeasureSpace);
        self.record_space(0, result);
    }

    fn record_space(&mut self, checkpointed_weight: u64, result: DiskResult) {
        self.space.is_measuring = false;
        if let Ok(Response::Space { capacity_bytes, free_bytes }) = result {
            self.space.capacity_bytes = capacity_bytes;
            self.space.measured_free_bytes = free_bytes;
            self.space.measured_weight = checkpointed_weight;
        }
    }

    fn can_allocate_reserve_file(&self) -> bool {
        let required_bytes = self.get_reserve_file_bytes() + self.wal.get_capacity() / 2;
        self.space.reserve_file == ReserveFile::Missing
            && self.estimate_space().free_bytes >= required_bytes
    }

    fn build_reserve_file_request(&self) -> Request {
        Request::Allocate { file: FileId::Reserve, length: self.get_reserve_file_bytes() }
    }
}
