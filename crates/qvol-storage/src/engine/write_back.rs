//! Writes a generation's blocks to the replicas' files, extent by extent, and syncs them.
//!
//! A crash can leave any part of a write-back undone. That is harmless: replay rebuilds the overlay,
//! which hides every block that the write-back may have touched, and the next write-back writes it again.

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
};

use bytes::Bytes;
use qvol_core::{BLOCK_BYTES, BLOCK_SIZE, ReplicaId};
use slab::Slab;

use super::{
    Engine, Purpose,
    query::VerifiedPage,
    sparse::list_sparse_ranges,
    write_back_failures::WriteRetry,
    write_back_plan::{
        ExtentPlan, MAX_ZEROED_RANGE_COUNT, MAX_ZEROED_RANGE_COUNT_IF_FULL,
        get_written_back_overlay,
    },
    write_back_sync::UnsyncedFiles,
};
use crate::{
    Buffer, Disk, DiskError, DiskResult, FileId, Request, Response, Side,
    replica_log::Generation,
    state::State,
    table::{EXTENT_BLOCKS, EXTENT_PAGES, ExtentSummary, PAGE_BLOCKS, TablePage, WriteBackId},
};

/// Bounds the time that one call of `submit` spends planning.
const MAX_JOBS_PER_STEP: usize = 64;
/// Concurrent allocations contend for the file system's locks.
const MAX_ALLOCATION_COUNT: usize = 4;

pub struct WriteBackIo {
    replica: ReplicaId,
    /// Absent for allocations and for the final syncs.
    job_key: Option<usize>,
    /// The first page and the page count of a read, or the first block and block count of a write.
    first_index: u64,
    count: usize,
    /// Set for a job's reads and writes.
    file: Option<FileId>,
    /// Set for the final syncs.
    synced_file: Option<FileId>,
    /// The read of a page that is not stored, for its write count. It may fail.
    pub is_unused_page: bool,
    /// Set for the writes of a write-back that follows a failed one.
    retry: Option<Box<WriteRetry>>,
}

impl WriteBackIo {
    fn new(replica: ReplicaId) -> Self {
        Self {
            replica,
            job_key: None,
            first_index: 0,
            count: 0,
            file: None,
            synced_file: None,
            is_unused_page: false,
            retry: None,
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    ReadingTable,
    WritingBlocks,
    WritingTable,
}

/// The write-back of one extent.
struct Job {
    replica: ReplicaId,
    plan: ExtentPlan,
    stage: Stage,
    pages: BTreeMap<u64, Buffer>,
    written_pages: Vec<(u64, Bytes)>,
    request_count: usize,
    /// The job's share of [`WriteBack::dirty_count`].
    change_count: usize,
    /// A request failed and will be repeated, so the summary must stay as it is.
    is_abandoned: bool,
}

/// A replica with extents left to plan.
#[derive(Clone, Copy)]
struct Cursor {
    replica: ReplicaId,
    next_block: u64,
    /// The sparse extents before this block are allocated.
    allocated_end_block: u64,
    /// Whether that allocated anything.
    is_sparse: bool,
}

pub struct WriteBack {
    id: WriteBackId,
    /// They take turns, because a file system serializes the allocations within one file.
    cursors: VecDeque<Cursor>,
    /// The cursors that wait for a [`Request::AllocateRanges`].
    allocating_cursors: BTreeMap<ReplicaId, Cursor>,
    jobs: Slab<Job>,
    queue: VecDeque<(WriteBackIo, Request)>,
    in_flight_count: usize,
    unsynced: UnsyncedFiles,
    dirty_count: usize,
    /// `dirty_count` at the last [`Self::take_progress`].
    reported_count: usize,
    max_zeroed_range_count: usize,
    is_finished: bool,
}

impl WriteBack {
    /// `spare_bytes` are free above the reserve.
    pub fn new(
        state: &mut State,
        generation: Generation,
        id: WriteBackId,
        spare_bytes: u64,
    ) -> Self {
        let (mut cursors, mut change_count, mut discarded_page_count) = (VecDeque::new(), 0, 0);
        for (&id, replica) in &mut state.replicas {
            // A failed attempt may have lost its writes.
            replica.written_pages.clear();
            replica.schedule_examination(generation);
            if let Some(overlay) = replica.merge_overlays(generation) {
                cursors.push_back(Cursor {
                    replica: id,
                    next_block: 0,
                    allocated_end_block: 0,
                    is_sparse: false,
                });
                change_count += overlay.get_change_count();
                for (blocks, _) in overlay.zeroes.iter() {
                    // Only the extents at its ends can take pages.
                    discarded_page_count +=
                        ((blocks.end - blocks.start) / PAGE_BLOCKS).min(2 * EXTENT_PAGES);
                }
            }
        }
        Self {
            id,
            cursors,
            allocating_cursors: BTreeMap::new(),
            jobs: Slab::new(),
            queue: VecDeque::new(),
            in_flight_count: 0,
            unsynced: UnsyncedFiles::default(),
            reported_count: change_count,
            dirty_count: change_count,
            max_zeroed_range_count: match discarded_page_count * BLOCK_BYTES > spare_bytes {
                true => MAX_ZEROED_RANGE_COUNT_IF_FULL,
                false => MAX_ZEROED_RANGE_COUNT,
            },
            is_finished: false,
        }
    }

    /// Returns how many requests are queued or in flight.
    pub fn get_request_count(&self) -> usize {
        self.queue.len() + self.in_flight_count
    }

    pub fn get_dirty_count(&self) -> usize {
        self.dirty_count
    }

    /// Returns how many changes were written back since the last result, if at least `min_count`.
    pub fn take_progress(&mut self, min_count: usize) -> Option<usize> {
        let count =
            Some(self.reported_count - self.dirty_count).filter(|count| *count >= min_count)?;
        self.reported_count = self.dirty_count;
        Some(count)
    }

    /// Whether only the final syncs are left.
    pub fn is_syncing(&self) -> bool {
        !self.is_finished
            && self.cursors.is_empty()
            && self.allocating_cursors.is_empty()
            && self.jobs.is_empty()
    }

    /// Queues a request of the job at `job_key`.
    fn push_request(&mut self, job_key: usize, request: Request) {
        let (offset, count) = match &request {
            Request::Read { offset, buffer, .. } => (*offset, buffer.len() / BLOCK_SIZE),
            Request::Write { offset, buffers, .. } => (*offset, buffers.len()),
            _ => (0, 0),
        };
        if let Request::Write { file, .. } = request {
            self.unsynced.record_write(file);
        }
        let job = &mut self.jobs[job_key];
        job.request_count += 1;
        let first_index = offset / BLOCK_BYTES;
        let io = WriteBackIo {
            job_key: Some(job_key),
            first_index,
            count,
            file: request.get_file(),
            is_unused_page: job.stage == Stage::ReadingTable
                && job.pages.contains_key(&first_index),
            ..WriteBackIo::new(job.replica)
        };
        if job.stage == Stage::WritingTable {
            // Queries that miss the cache in this extent wait for it.
            self.queue.push_front((io, request));
        } else {
            self.queue.push_back((io, request));
        }
    }
}

impl<D: Disk> Engine<D> {
    pub(super) fn get_write_back(&mut self) -> &mut WriteBack {
        &mut self.checkpointer.running.as_mut().expect("a write-back is running").write_back
    }

    pub(super) fn advance_write_back(&mut self) {
        if self.checkpointer.running.as_ref().is_none_or(|running| running.write_back.is_finished) {
            return;
        }
        let queue_depth = self.get_write_back_queue_depth();
        // Requests that are submitted together share one dispatch and one notification of the device.
        if self.get_write_back().in_flight_count > queue_depth / 2 {
            return;
        }
        for _ in 0..MAX_JOBS_PER_STEP {
            let write_back = self.get_write_back();
            if write_back.get_request_count() >= queue_depth {
                break;
            }
            let Some(cursor) = write_back.cursors.pop_front() else { break };
            self.advance_cursor(cursor);
        }
        if self.get_write_back().is_syncing() {
            let write_back = self.get_write_back();
            write_back.queue.extend(write_back.unsynced.take_requests().map(|(file, request)| {
                let replica =
                    file.get_replica().expect("a write-back writes only files of replicas");
                (WriteBackIo { synced_file: Some(file), ..WriteBackIo::new(replica) }, request)
            }));
        }
        let queue_depth = self.get_write_back_queue_depth();
        while self.get_write_back().in_flight_count < queue_depth
            && let Some((mut io, request)) = self.pop_write_back_request()
        {
            if self.checkpointer.has_unrecorded_writes && io.retry.is_none() {
                io.retry = WriteRetry::new(&request).map(Box::new);
            }
            self.get_write_back().in_flight_count += 1;
            // A write would recreate the file of a deleted replica.
            let exists = self.state.replicas.contains_key(&io.replica);
            let request =
                if exists { request } else { Request::Sleep { duration: <_>::default() } };
            self.io.start(Purpose::WriteBack(io), request);
        }
        let write_back = self.get_write_back();
        if write_back.get_request_count() == 0 {
            if write_back.cursors.is_empty() {
                write_back.is_finished = true;
                self.finish_write_back();
            } else {
                self.start_timer(self.now);
            }
        }
    }

    fn pop_write_back_request(&mut self) -> Option<(WriteBackIo, Request)> {
        self.checkpointer.running.as_mut()?.write_back.queue.pop_front_if(|(io, request)| {
            let blocks = io.first_index..io.first_index + io.count as u64;
            !matches!(request, Request::Write { file, .. } if self.reclaimer.conflicts_with(*file, blocks))
        })
    }

    /// Starts on the replica's next changed extent, or on what has to precede that.
    fn advance_cursor(&mut self, mut cursor: Cursor) {
        // The blocks that are allocated in vain would make an overwrite need new space.
        let is_space_short = self.is_space_short();
        let Some(replica) = self.state.replicas.get_mut(&cursor.replica) else { return };
        let overlay = get_written_back_overlay(replica);
        let Some(block) = overlay.find_first_block(cursor.next_block..u64::MAX) else { return };
        let write_back =
            &mut self.checkpointer.running.as_mut().expect("a write-back is running").write_back;
        let is_allocated = block < cursor.allocated_end_block || is_space_short;
        if !is_allocated && write_back.allocating_cursors.len() >= MAX_ALLOCATION_COUNT {
            return write_back.cursors.push_back(cursor);
        }
        if !is_allocated {
            let ranges;
            (ranges, cursor.allocated_end_block) = list_sparse_ranges(replica, block);
            cursor.is_sparse = !ranges.is_empty();
            if !ranges.is_empty() {
                replica.may_have_block_file[Side::A as usize] = true;
                write_back.allocating_cursors.insert(replica.id, cursor);
                let io = WriteBackIo::new(replica.id);
                return write_back.queue.push_back((io, Request::AllocateRanges { ranges }));
            }
        }
        cursor.next_block = (block / EXTENT_BLOCKS + 1) * EXTENT_BLOCKS;
        // Blocks that were allocated together are adjacent, so the device gets their writes merged.
        if cursor.is_sparse && cursor.next_block < cursor.allocated_end_block {
            write_back.cursors.push_front(cursor);
        } else {
            write_back.cursors.push_back(cursor);
        }
        self.start_job(cursor.replica, block);
    }

    /// Starts on the extent of `block`.
    fn start_job(&mut self, id: ReplicaId, block: u64) {
        let max_range_count = self.get_write_back().max_zeroed_range_count;
        let replica = &self.state.replicas[&id];
        let overlay = get_written_back_overlay(replica);
        let plan = ExtentPlan::new(
            replica,
            block / EXTENT_BLOCKS,
            self.wal.get_durable_position(),
            max_range_count,
        );
        let blocks = plan.get_blocks();
        let zeroes = overlay.zeroes.overlapping(&blocks);
        let change_count = overlay.blocks.range(blocks.clone()).count()
            + zeroes.filter(|(zeroes, _)| zeroes.end <= blocks.end).count();

        let (mut pages, mut missing_pages) = (BTreeMap::new(), Vec::new());
        let mut unused_pages = Vec::new();
        for page in plan.list_changed_pages() {
            if replica.summary.get_stored_extent(page).is_none() {
                pages.insert(page, self.io_arena.copy(&[0; BLOCK_SIZE]));
                unused_pages.extend(self.checkpointer.has_unrecorded_writes.then_some(page));
            } else if replica.has_lasting_io_error {
                // The cache may hold what stands for an unreadable page.
                missing_pages.push(page);
            } else if let Some(bytes) = self.table_cache.get((id, page), ()) {
                pages.insert(page, self.io_arena.copy(bytes));
            } else {
                missing_pages.push(page);
            }
        }
        let write_back = self.get_write_back();
        let job_key = write_back.jobs.insert(Job {
            replica: id,
            plan,
            stage: Stage::ReadingTable,
            pages,
            written_pages: Vec::new(),
            request_count: 0,
            change_count,
            is_abandoned: false,
        });
        let runs = missing_pages.chunk_by(|left, right| left + 1 == *right);
        for run in runs.chain(unused_pages.chunks(1)) {
            let buffer = self.io_arena.allocate(run.len() * BLOCK_SIZE);
            let request =
                Request::Read { file: FileId::Table(id), offset: run[0] * BLOCK_BYTES, buffer };
            self.get_write_back().push_request(job_key, request);
        }
        self.advance_job(job_key);
    }

    pub(super) fn finish_write_back_io(&mut self, mut io: WriteBackIo, result: DiskResult) {
        if io.job_key.is_none() && self.get_write_back().is_syncing() {
            self.earn_credit_for_sync();
        }
        self.get_write_back().in_flight_count -= 1;
        if let Err(error @ DiskError::Failed(_)) = &result
            && !self.checkpointer.must_retry()
            && self.state.needs_intact_files(io.replica)
            && let Some(request) = io.retry.as_mut().and_then(|retry| retry.try_again(self.now))
        {
            self.handle_write_failure(error);
            return self.get_write_back().queue.push_front((io, request));
        }
        if let Some(job_key) = io.job_key.filter(|_| io.is_unused_page) {
            let job = &mut self.get_write_back().jobs[job_key];
            if let (Ok(Response::Data(unused)), Some(page)) =
                (result, job.pages.get_mut(&io.first_index))
            {
                TablePage::view_mut(page).copy_write_counts(
                    TablePage::view(&unused),
                    io.replica,
                    io.first_index,
                );
            }
            job.request_count -= 1;
            return self.advance_job(job_key);
        }
        let is_retryable =
            result.as_ref().is_err_and(|error| self.handle_write_back_failure(&io, error));
        let stage = io.job_key.map(|job_key| self.get_write_back().jobs[job_key].stage);
        let is_write = matches!(stage, Some(Stage::WritingBlocks | Stage::WritingTable));
        if result.is_ok() && (is_write || io.synced_file.is_some()) {
            self.checkpointer.failures.record_success(io.replica, !is_write);
        }
        let mut table_pages = Vec::new();
        if stage == Some(Stage::ReadingTable) && !is_retryable {
            let pages = io.first_index..io.first_index + io.count as u64;
            table_pages = self.verify_table_pages(io.replica, pages, result);
        } else if let Some(file) = io.synced_file
            && let Some(replica) = self.state.replicas.get_mut(&io.replica)
        {
            let write_back = &mut self
                .checkpointer
                .running
                .as_mut()
                .expect("a write-back is running")
                .write_back;
            match result {
                Ok(response) => {
                    write_back.unsynced.finish_sync(replica, file, &response, write_back.id)
                }
                Err(_) if is_retryable => write_back.unsynced.undo_writes(replica, file),
                Err(_) => {}
            }
        }
        let write_back = self.get_write_back();
        let Some(job_key) = io.job_key else {
            return write_back.cursors.extend(write_back.allocating_cursors.remove(&io.replica));
        };
        if stage == Some(Stage::WritingBlocks) {
            self.record_progress(job_key, io.count);
        }
        let job = &mut self.get_write_back().jobs[job_key];
        for VerifiedPage { page, buffer, is_salvaged, is_unreadable } in table_pages {
            // The page may be intact, and its replica, which is now damaged, the last copy.
            if is_unreadable && !is_salvaged {
                job.plan.skip_page(page);
            } else {
                job.pages.insert(page, buffer);
            }
        }
        job.is_abandoned |= is_retryable;
        job.request_count -= 1;
        self.advance_job(job_key);
    }

    /// Returns whether the write-back is repeated. The overlay and the WAL still hold all that it writes,
    /// so it gives up on the replica only to keep that from holding the checkpoint for good.
    fn handle_write_back_failure(&mut self, io: &WriteBackIo, error: &DiskError) -> bool {
        let (replica, location) = (io.replica, (io.file.or(io.synced_file), io.first_index));
        self.handle_write_failure(error);
        let is_blocking = self.is_write_back_blocking();
        if let DiskError::Failed(reason) = error
            && (!self.state.needs_intact_files(replica)
                || self.checkpointer.failures.record_failure(
                    replica,
                    location,
                    self.now,
                    is_blocking,
                ))
        {
            self.state.replicas.entry(replica).and_modify(|it| it.has_lasting_io_error = true);
            self.damage_replica_files(replica, reason.clone());
            return false;
        }
        self.checkpointer.require_retry();
        true
    }

    /// Counts up to `change_count` changes of the job as written back.
    fn record_progress(&mut self, job_key: usize, change_count: usize) {
        let write_back = self.get_write_back();
        let job = &mut write_back.jobs[job_key];
        let change_count = change_count.min(job.change_count);
        job.change_count -= change_count;
        write_back.dirty_count -= change_count;
        self.earn_credit_for_changes();
    }

    /// Takes the job through each stage that has no request left.
    fn advance_job(&mut self, job_key: usize) {
        let write_back =
            &mut self.checkpointer.running.as_mut().expect("a write-back is running").write_back;
        while write_back.jobs[job_key].request_count == 0 {
            let job = &mut write_back.jobs[job_key];
            let replica = self.state.replicas.get_mut(&job.replica).filter(|_| !job.is_abandoned);
            let requests = match (job.stage, replica) {
                (Stage::WritingTable, _) | (_, None) => return self.finish_job(job_key),
                (Stage::ReadingTable, Some(replica)) => {
                    job.stage = Stage::WritingBlocks;
                    self.reclaimer.replicas.insert(replica.id);
                    let max_range_count = self.options.max_unused_range_count;
                    job.plan.merge(replica, &mut job.pages, write_back.id, max_range_count)
                }
                (Stage::WritingBlocks, Some(replica)) => {
                    job.stage = Stage::WritingTable;
                    if let Some(extent) = replica.summary.extents.get_mut(&job.plan.index) {
                        extent.write_stamp = ExtentSummary::WRITING;
                    }
                    job.list_table_writes()
                }
            };
            requests.into_iter().for_each(|request| write_back.push_request(job_key, request));
        }
    }

    /// Publishes the job's pages and summary.
    fn finish_job(&mut self, job_key: usize) {
        let write_stamp = self.checkpointer.write_back_count;
        self.record_progress(job_key, usize::MAX);
        let write_back =
            &mut self.checkpointer.running.as_mut().expect("a write-back is running").write_back;
        let job = write_back.jobs.remove(job_key);
        let Some(replica) = self.state.replicas.get_mut(&job.replica) else { return };
        let (plan, summary) = (job.plan, &mut replica.summary);
        if !job.is_abandoned {
            let last_page = job.written_pages.last().map(|(page, _)| *page);
            write_back.unsynced.record_extent(job.replica, summary, &plan, last_page);
            // A salvage may have begun or ended since the plan was made.
            let salvaged_pages = summary.extents.get(&plan.index).map_or(0, |it| it.salvaged_pages)
                & plan.get_unchanged_pages();
            summary.replace_extent(plan.index, ExtentSummary { salvaged_pages, ..plan.summary });
            summary.zeroed_pages.extend(plan.zeroed_pages);
            for (has_file, uses) in summary.has_block_file.iter_mut().zip(plan.uses_side) {
                *has_file |= uses;
            }
            for (page, bytes) in job.written_pages {
                self.table_cache.insert((job.replica, page), (), &bytes);
                replica.written_pages.push((page, TablePage::view(&bytes).get_write_count()));
            }
        } else {
            // The file may have a higher write count than the cache.
            for (page, _) in job.written_pages {
                self.table_cache.remove((job.replica, page));
            }
        }
        if let Some(extent) = summary.extents.get_mut(&plan.index) {
            extent.write_stamp = write_stamp;
        }
    }
}

impl Job {
    fn list_table_writes(&mut self) -> Vec<Request> {
        let pages = mem::take(&mut self.pages).into_iter();
        self.written_pages = pages.map(|(page, buffer)| (page, buffer.freeze())).collect();
        (self.written_pages.chunk_by(|left, right| left.0 + 1 == right.0))
            .map(|run| Request::Write {
                file: FileId::Table(self.replica),
                offset: run[0].0 * BLOCK_BYTES,
                buffers: run.iter().map(|(_, bytes)| bytes.clone()).collect(),
                is_durable: false,
            })
            .collect()
    }
}
