//! A deterministic in-memory [`Disk`] with injectable faults.

mod costs;
mod damage;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem,
    ops::Range,
    time::Duration,
};

use bytes::Bytes;
use fastrand::Rng;
use qvol_core::{BLOCK_BYTES, BLOCK_SIZE};

pub use self::{costs::DeviceCosts, damage::SectorDefect};
use crate::{
    Disk, DiskError, DiskResult, FileId, Request, Response, SECTOR_SIZE, frame::peek_salt,
};

/// Under a limit on operations, a sync or a durable write passes the queue this many times, with
/// this many operations each time: for the data, the file system's journal and the device's cache.
const SYNC_STAGE_COUNT: u32 = 3;
const MAX_LISTED_BATCH_COUNT: usize = 64;

#[derive(Clone, Copy, Debug)]
pub struct SimulatedDiskOptions {
    /// Each request takes a uniformly random time between this and `max_latency`.
    pub min_latency: Duration,
    pub max_latency: Duration,
    pub capacity_bytes: u64,
}

impl Default for SimulatedDiskOptions {
    fn default() -> Self {
        Self {
            min_latency: Duration::from_micros(100),
            max_latency: Duration::from_micros(400),
            capacity_bytes: 16 << 40,
        }
    }
}

/// An allocated page without its trailing zeroes, or a hole.
type Page = Option<Bytes>;

fn trim_page(bytes: &[u8]) -> Page {
    let (words, _) = bytes.as_chunks::<32>();
    let word_count = words.iter().rposition(|word| *word != [0; 32]).map_or(0, |index| index + 1);
    Some(Bytes::copy_from_slice(&bytes[..word_count * 32]))
}

fn get_sectors(offset: u64, length: usize) -> Range<u64> {
    offset / SECTOR_SIZE as u64..(offset + length as u64).div_ceil(SECTOR_SIZE as u64)
}

fn expand_page(page: Option<&Bytes>, output: &mut [u8]) {
    let bytes = page.map_or(&[][..], |bytes| &bytes[..bytes.len().min(output.len())]);
    output[..bytes.len()].copy_from_slice(bytes);
    output[bytes.len()..].fill(0);
}

#[derive(Clone, Default)]
struct SimulatedFile {
    length: u64,
    pages: BTreeMap<u64, Bytes>,
    /// By page: the earlier contents that a power loss may bring back, each with the number of the
    /// request that replaced it.
    unsynced: BTreeMap<u64, Vec<(u64, Page)>>,
    /// Reading these sectors fails until they are written.
    unreadable_sectors: BTreeSet<u64>,
}

impl SimulatedFile {
    fn replace_page(&mut self, index: u64, page: Page) -> Page {
        match page {
            Some(bytes) => self.pages.insert(index, bytes),
            None => self.pages.remove(&index),
        }
    }

    /// `request_number` decides which syncs make it durable.
    fn punch(&mut self, byte_ranges: &[Range<u64>], request_number: u64) {
        for bytes in byte_ranges {
            let pages = bytes.start / BLOCK_BYTES..bytes.end / BLOCK_BYTES;
            for (index, bytes) in self.pages.extract_if(pages, |_, _| true) {
                self.unsynced.entry(index).or_default().push((request_number, Some(bytes)));
            }
        }
    }

    /// Reads whole sectors, even unreadable ones.
    fn read(&self, offset: u64, output: &mut [u8]) {
        if offset.is_multiple_of(BLOCK_BYTES) {
            for (output, index) in output.chunks_mut(BLOCK_SIZE).zip(offset / BLOCK_BYTES..) {
                expand_page(self.pages.get(&index), output);
            }
        } else {
            let skipped_length = (offset % BLOCK_BYTES) as usize;
            let mut bytes = vec![0; skipped_length + output.len()];
            self.read(offset - skipped_length as u64, &mut bytes);
            output.copy_from_slice(&bytes[skipped_length..]);
        }
    }

    /// Gives each unsynced page one of its contents since the last sync, or a mix of their sectors.
    fn lose_unsynced_writes(&mut self, rng: &mut Rng) {
        let keep_percent = [0, 50, 90, 100][rng.usize(..4)];
        for (index, earlier) in mem::take(&mut self.unsynced) {
            if rng.u32(..100) < keep_percent {
                continue;
            }
            let mut page = earlier[rng.usize(..earlier.len())].1.clone();
            if rng.bool() {
                let (mut torn, mut latest) = ([0; BLOCK_SIZE], [0; BLOCK_SIZE]);
                expand_page(page.as_ref(), &mut torn);
                expand_page(self.pages.get(&index), &mut latest);
                let sectors = torn.chunks_mut(SECTOR_SIZE).zip(latest.chunks(SECTOR_SIZE));
                sectors.filter(|_| rng.bool()).for_each(|(old, new)| old.copy_from_slice(new));
                page = trim_page(&torn);
            }
            self.replace_page(index, page);
        }
    }
}

enum PendingRequest {
    /// `start_number` requests had completed when this one started.
    Started {
        request: Request,
        start_number: u64,
    },
    Executed(DiskResult),
}

/// A request takes effect when it completes, except that every other read sees the data at its
/// start. A clone has the files but no pending request, so it serves as a state image.
pub struct SimulatedDisk {
    options: SimulatedDiskOptions,
    rng: Rng,
    format_version: Option<u32>,
    files: BTreeMap<FileId, SimulatedFile>,
    now: Duration,
    stall_end: Duration,
    sync_delay: Duration,
    operation_time: Duration,
    /// When the operations in the device's queue are done.
    queue_end: Duration,
    costs: DeviceCosts,
    /// When the device has paid the `costs` of all requests so far.
    busy_end: Duration,
    /// By deadline, then in order of submission.
    pending: BTreeMap<(Duration, u64), (usize, PendingRequest)>,
    completions: VecDeque<(usize, DiskResult)>,
    started_count: u64,
    completed_count: u64,
    /// How many reads succeed first, and how many then fail.
    failing_reads: (u64, u64),
    failing_write_count: u32,
    failing_sync_count: u32,
    /// The byte ranges of the latest batches, oldest first.
    wal_writes: VecDeque<Range<u64>>,
    written_bytes: u64,
    read_bytes: u64,
    foreign_bytes: u64,
}

impl Clone for SimulatedDisk {
    fn clone(&self) -> Self {
        Self {
            rng: self.rng.clone(),
            files: self.files.clone(),
            wal_writes: self.wal_writes.clone(),
            pending: BTreeMap::new(),
            completions: VecDeque::new(),
            ..*self
        }
    }
}

impl SimulatedDisk {
    pub fn new(seed: u64, options: SimulatedDiskOptions) -> Self {
        Self {
            options,
            rng: Rng::with_seed(seed),
            format_version: None,
            files: BTreeMap::new(),
            now: Duration::ZERO,
            stall_end: Duration::ZERO,
            sync_delay: Duration::ZERO,
            operation_time: Duration::ZERO,
            queue_end: Duration::ZERO,
            costs: DeviceCosts::default(),
            busy_end: Duration::ZERO,
            pending: BTreeMap::new(),
            completions: VecDeque::new(),
            started_count: 0,
            completed_count: 0,
            failing_reads: (0, 0),
            wal_writes: VecDeque::new(),
            failing_write_count: 0,
            failing_sync_count: 0,
            written_bytes: 0,
            read_bytes: 0,
            foreign_bytes: 0,
        }
    }

    /// Returns when the next request completes, on the clock that [`Disk::poll`] is given.
    pub fn get_next_deadline(&self) -> Option<Duration> {
        let first = self.pending.first_key_value();
        first.map(|((deadline, _), _)| self.stall_end.max(*deadline))
    }

    pub fn set_latency(&mut self, min_latency: Duration, max_latency: Duration) {
        (self.options.min_latency, self.options.max_latency) = (min_latency, max_latency);
    }

    /// Adds `delay` to each later sync and durable write.
    pub fn set_sync_delay(&mut self, delay: Duration) {
        self.sync_delay = delay;
    }

    /// Makes later requests pass one queue, in which each operation takes `operation_time`.
    pub fn set_operation_time(&mut self, operation_time: Duration) {
        self.operation_time = operation_time;
    }

    pub fn set_costs(&mut self, costs: DeviceCosts) {
        self.costs = costs;
    }

    /// Completes no request before `time`.
    pub fn stall_until(&mut self, time: Duration) {
        self.stall_end = time;
    }

    /// A capacity below [`Self::get_used_bytes`] models another program that fills the disk.
    pub fn set_capacity(&mut self, capacity_bytes: u64) {
        (self.options.capacity_bytes, self.foreign_bytes) = (capacity_bytes, 0);
    }

    /// Lets another program take all free space, until the next [`Self::set_capacity`].
    pub fn fill_file_system(&mut self) {
        self.foreign_bytes += self.get_free_bytes();
    }

    /// Lets `skip_count` reads succeed, and makes the next `count` fail.
    pub fn fail_next_reads(&mut self, skip_count: u64, count: u64) {
        self.failing_reads = (skip_count, count);
    }

    /// Makes the next `count` writes fail after storing an arbitrary part of their data.
    pub fn fail_next_writes(&mut self, count: u32) {
        self.failing_write_count = count;
    }

    /// Makes the next `count` syncs or durable writes fail and lose the file's unsynced data.
    pub fn fail_next_syncs(&mut self, count: u32) {
        self.failing_sync_count = count;
    }

    /// Ends the process: pending writes may still reach the files, and unsynced data stays unsynced.
    pub fn kill_process(&mut self) {
        self.completions.clear();
        for (_, pending) in mem::take(&mut self.pending).into_values() {
            let PendingRequest::Started { mut request, .. } = pending else { continue };
            if let Request::Write { is_durable, .. } = &mut request {
                *is_durable = false;
            }
            if let Request::Write { file: FileId::Checkpoint(_), buffers, .. } = &mut request {
                // A large checkpoint is written in pieces, so a stop can cut it off anywhere.
                buffers.truncate(1 + self.completed_count as usize % buffers.len());
            }
            if self.rng.bool() {
                _ = self.execute(request, 0);
            }
        }
    }

    /// Ends the process, and tears, reorders or drops every write that is not durable.
    pub fn lose_power(&mut self) {
        self.kill_process();
        self.files.values_mut().for_each(|file| file.lose_unsynced_writes(&mut self.rng));
    }

    pub fn get_pending_count(&self) -> usize {
        self.pending.len()
    }

    pub fn get_used_bytes(&self) -> u64 {
        let files = self.files.values();
        files.map(|file| file.pages.len() as u64 * BLOCK_BYTES).sum()
    }

    pub fn get_written_bytes(&self) -> u64 {
        self.written_bytes
    }

    pub fn get_read_bytes(&self) -> u64 {
        self.read_bytes
    }

    fn get_free_bytes(&self) -> u64 {
        self.options.capacity_bytes.saturating_sub(self.get_used_bytes() + self.foreign_bytes)
    }

    /// Returns how long a request of `stage_count` stages spends in the device's queue.
    fn queue_operations(&mut self, stage_count: u32) -> Duration {
        if self.operation_time.is_zero() {
            return Duration::ZERO;
        }
        let stage_time = self.operation_time * stage_count;
        let wait = self.queue_end.saturating_sub(self.now);
        self.queue_end = self.now + wait + stage_time * stage_count;
        (wait + stage_time) * stage_count
    }

    fn complete_next_request(&mut self) {
        let Some((_, (tag, pending))) = self.pending.pop_first() else { return };
        let result = match pending {
            PendingRequest::Started { request, start_number } => {
                self.execute(request, start_number)
            }
            PendingRequest::Executed(result) => result,
        };
        self.completions.push_back((tag, result));
    }

    fn execute(&mut self, request: Request, start_number: u64) -> DiskResult {
        self.completed_count += 1;
        match request {
            Request::Read { file, offset, mut buffer } => {
                let end = offset.saturating_add(buffer.len() as u64);
                let content = self.files.get(&file).filter(|content| end <= content.length);
                let content = content.ok_or(DiskError::Missing(file))?;
                let (skip_count, count) = self.failing_reads;
                let is_failing = skip_count == 0 && count > 0;
                self.failing_reads = (skip_count.saturating_sub(1), count - u64::from(is_failing));
                let sectors = get_sectors(offset, buffer.len());
                if is_failing || content.unreadable_sectors.range(sectors).next().is_some() {
                    return Err(DiskError::Failed(format!("injected error in a read of {file}")));
                }
                content.read(offset, &mut buffer);
                self.read_bytes += buffer.len() as u64;
                return Ok(Response::Data(buffer));
            }
            Request::Write { file, offset, buffers, is_durable } => {
                self.write(file, offset, &buffers, is_durable)?;
            }
            Request::Sync { file } => {
                self.inject_sync_failure(file)?;
                if let Some(file) = self.files.get_mut(&file) {
                    file.unsynced.retain(|_, earlier| {
                        earlier.retain(|(number, _)| *number > start_number);
                        !earlier.is_empty()
                    });
                }
            }
            Request::Punch { file, ranges } => {
                let content = self.files.get_mut(&file);
                content.into_iter().for_each(|content| content.punch(&ranges, start_number));
                self.execute(Request::Sync { file }, start_number)?;
            }
            Request::RemoveStep { file, offset, length } => {
                if let Some(content) = self.files.get_mut(&file)
                    && let Some((index, _)) = content.pages.range(offset / BLOCK_BYTES..).next()
                {
                    let bytes = index * BLOCK_BYTES..index * BLOCK_BYTES + length;
                    content.punch(std::slice::from_ref(&bytes), start_number);
                    return Ok(Response::Length(bytes.end));
                }
                self.files.remove(&file);
            }
            Request::Preallocate { file, bytes, keeps_length } => {
                self.preallocate(file, bytes, keeps_length)?
            }
            Request::Truncate { file, length } => self.truncate_file(file, length),
            Request::Remove { file } => _ = self.files.remove(&file),
            Request::MeasureFile { file } => {
                let page_count = self.files.get(&file).map_or(0, |file| file.pages.len() as u64);
                return Ok(Response::Length(page_count * BLOCK_BYTES));
            }
            Request::MeasureSpace => {
                let capacity_bytes = self.options.capacity_bytes;
                return Ok(Response::Space { capacity_bytes, free_bytes: self.get_free_bytes() });
            }
            Request::Sleep { .. } => {}
        }
        Ok(Response::Done)
    }

    fn preallocate(
        &mut self,
        id: FileId,
        bytes: Range<u64>,
        keeps_length: bool,
    ) -> Result<(), DiskError> {
        let (pages, free_bytes) =
            (bytes.start / BLOCK_BYTES..bytes.end / BLOCK_BYTES, self.get_free_bytes());
        let file = self.files.entry(id).or_default();
        let allocated_bytes = file.pages.range(pages.clone()).count() as u64 * BLOCK_BYTES;
        if bytes.end - bytes.start - allocated_bytes > free_bytes {
            return Err(DiskError::NoSpace);
        }
        pages.for_each(|index| _ = file.pages.entry(index).or_default());
        file.length = file.length.max(if keeps_length { 0 } else { bytes.end });
        Ok(())
    }

    fn write(
        &mut self,
        id: FileId,
        offset: u64,
        buffers: &[Bytes],
        is_durable: bool,
    ) -> Result<(), DiskError> {
        let mut free_page_count = self.get_free_bytes() / BLOCK_BYTES;
        let is_failing = self.failing_write_count > 0;
        self.failing_write_count -= u32::from(is_failing);
        let file = self.files.entry(id).or_default();
        let first_index = offset / BLOCK_BYTES;
        let mut index = first_index;
        for bytes in buffers.iter().flat_map(|buffer| buffer.chunks(BLOCK_SIZE)) {
            assert!(bytes.as_ptr().addr().is_multiple_of(BLOCK_SIZE), "unaligned write to {id}");
            if !file.pages.contains_key(&index) {
                free_page_count = free_page_count.checked_sub(1).ok_or(DiskError::NoSpace)?;
            }
            if !is_failing || self.rng.bool() {
                let earlier = (self.completed_count, file.replace_page(index, trim_page(bytes)));
                file.unsynced.entry(index).or_default().push(earlier);
                let sectors = get_sectors(index * BLOCK_BYTES, BLOCK_SIZE);
                file.unreadable_sectors.extract_if(sectors, |_| true).for_each(drop);
            }
            index += 1;
            file.length = file.length.max(index * BLOCK_BYTES);
            self.written_bytes += BLOCK_BYTES;
        }
        if id == FileId::Wal && buffers.first().is_some_and(|bytes| peek_salt(bytes).is_some()) {
            self.wal_writes.push_back(offset..index * BLOCK_BYTES);
            self.wal_writes.drain(..self.wal_writes.len().saturating_sub(MAX_LISTED_BATCH_COUNT));
        }
        if is_failing {
            return Err(DiskError::Failed(format!("injected error in a write to {id}")));
        }
        if is_durable {
            self.inject_sync_failure(id)?;
            let unsynced = &mut self.files.entry(id).or_default().unsynced;
            unsynced.extract_if(first_index..index, |_, _| true).for_each(drop);
        }
        Ok(())
    }

    fn inject_sync_failure(&mut self, id: FileId) -> Result<(), DiskError> {
        if self.failing_sync_count == 0 {
            return Ok(());
        }
        self.failing_sync_count -= 1;
        if let Some(file) = self.files.get_mut(&id) {
            file.lose_unsynced_writes(&mut self.rng);
        }
        Err(DiskError::Failed(format!("injected error in a sync of {id}")))
    }
}

impl Disk for SimulatedDisk {
    fn start(&mut self, tag: usize, request: Request) {
        let SimulatedDiskOptions { min_latency, max_latency, .. } = self.options;
        let mut latency = match request {
            Request::Sleep { duration } => duration,
            _ => min_latency + max_latency.saturating_sub(min_latency).mul_f64(self.rng.f64()),
        };
        latency += match request {
            Request::Sleep { .. } | Request::MeasureSpace => Duration::ZERO,
            Request::Sync { .. }
            | Request::Punch { .. }
            | Request::Write { is_durable: true, .. } => {
                self.sync_delay + self.queue_operations(SYNC_STAGE_COUNT)
            }
            _ => self.queue_operations(1),
        };
        let busy_time = self.costs.get_time(&request);
        if !busy_time.is_zero() {
            self.busy_end = self.busy_end.max(self.now) + busy_time;
            latency += self.busy_end - self.now;
        }
        self.started_count += 1;
        let pending =
            if matches!(request, Request::Read { .. }) && self.started_count.is_multiple_of(2) {
                PendingRequest::Executed(self.run_blocking(request))
            } else {
                PendingRequest::Started { request, start_number: self.completed_count }
            };
        self.pending.insert((self.now + latency, self.started_count), (tag, pending));
    }

    fn submit(&mut self) {}

    fn poll(&mut self, now: Duration) {
        self.now = now;
        while self.get_next_deadline().is_some_and(|deadline| deadline <= now) {
            self.complete_next_request();
        }
    }

    fn pop_completion(&mut self) -> Option<(usize, DiskResult)> {
        self.completions.pop_front()
    }

    /// A durable write and its flush are one step.
    fn has_volatile_cache(&self) -> bool {
        false
    }

    fn run_blocking(&mut self, request: Request) -> DiskResult {
        self.execute(request, self.completed_count)
    }

    fn wait_for_completion(&mut self) {
        self.complete_next_request();
    }

    fn read_format(&mut self) -> Option<u32> {
        self.format_version
    }

    fn record_format(&mut self, version: u32) -> Result<(), DiskError> {
        self.format_version = Some(version);
        Ok(())
    }

    fn list_files(&mut self) -> Result<Vec<(FileId, u64)>, DiskError> {
        // A new engine is starting, so the requests of the previous one must not complete.
        self.kill_process();
        Ok(self.list_file_lengths())
    }

    fn generate_salt(&mut self) -> Result<u64, DiskError> {
        Ok(self.rng.u64(..))
    }
}
