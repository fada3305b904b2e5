//! The write-ahead log: a ring of frames, each holding one batch of mutations.

pub mod file;
pub mod replay;
pub mod scan;
pub mod stamp;

use std::{
    collections::{BTreeSet, VecDeque},
    mem,
    ops::Range,
    time::Duration,
};

use bytes::Bytes;
use qvol_core::{BLOCK_BYTES, MAX_COUNTER, MAX_ENTRY_BLOCKS, ReplicaId, WalPosition};
use serde::{Deserialize, Serialize};

use self::stamp::{BODY_SIZE, Stamp, get_stamped_length, write_sectors};
use crate::{
    FORMAT_VERSION, FileId, Request, SECTOR_SIZE,
    buffer::Arena,
    flow::IoClass,
    frame::{DecodeError, FrameBuilder},
    import::table::PAGE_BLOCKS,
    mutation::Mutation,
};

/// The most batches that are written at once.
const MAX_STARTED_BATCH_COUNT: usize = 4;
/// A batch grows while others are being written; there is no timer. At this weight it may start
/// beside one other batch, and at [`MAX_BATCH_BYTES`] beside several.
const MIN_OVERLAPPING_BATCH_BYTES: u64 = 32 << 10;
const MAX_BATCH_BYTES: u64 = 1 << 20;
/// Bounds the frame's share of each mutation's placement and replica id.
const MUTATION_OVERHEAD_BYTES: u64 = 10;
const RETRY_DELAY: Duration = Duration::from_millis(100);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BatchHeader {
    pub sequence: u64,
    /// Grows without wrapping. The frame is at this offset modulo the size of the WAL.
    pub offset: u64,
    /// All batches below this sequence were durable when this one was written, so a defect in one
    /// of them is damage rather than a torn write.
    pub durable_sequence: u64,
    /// The position of the batch's last mutation.
    pub position: WalPosition,
    /// The replicas that are damaged if the previous batch is unreadable.
    pub previous_replicas: Vec<ReplicaId>,
    /// Random for each start of the engine. A restart reuses the sequences and offsets of the
    /// batches that it discards, so only this tells their remains from the new batches.
    pub start_id: u64,
    pub previous_start_id: u64,
}

impl BatchHeader {
    pub fn check_counters(&self) -> Result<(), DecodeError> {
        let max_counter = self.sequence.max(self.offset).max(self.position);
        if max_counter > MAX_COUNTER { Err(DecodeError::Counter) } else { Ok(()) }
    }
}

/// The constants of one WAL file.
#[derive(Clone, Copy)]
pub struct Ring {
    pub capacity: u64,
    pub salt: u64,
}

impl Ring {
    fn get_full_batch_weight(self) -> u64 {
        MAX_BATCH_BYTES.min(self.capacity / 32)
    }

    /// Bounds an almost full batch with one more mutation, and the ids of a full one in its header.
    fn get_max_batch_length(self) -> u64 {
        let mutation_bytes = (MAX_ENTRY_BLOCKS + 1) * BLOCK_BYTES;
        get_stamped_length((2 * self.get_full_batch_weight() + mutation_bytes) as usize)
    }

    /// Returns the bytes of the file that the batch after the unwrapped `offset` may take.
    pub fn list_batch_ranges(self, offset: u64) -> Vec<Range<u64>> {
        let (start, length) = (offset % self.capacity, self.get_max_batch_length());
        let wrapped_range = (start + length > self.capacity).then_some(0..length);
        wrapped_range.into_iter().chain(Some(start..start + length)).collect()
    }
}

/// A point between two batches.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WalPoint {
    /// Of the next batch.
    pub sequence: u64,
    /// The end of the previous batch.
    pub offset: u64,
    pub position: WalPosition,
    /// Of the previous batch, or zero if the ring never held that.
    pub start_id: u64,
}

/// Why the WAL started a request.
#[derive(Clone, Copy, Debug)]
pub enum WalWrite {
    /// Large payloads go to the data files, and are durable before the frame that refers to them.
    Bypass {
        sequence: u64,
    },
    Frame {
        sequence: u64,
        is_light: bool,
    },
}

impl WalWrite {
    pub fn get_io_class(self) -> IoClass {
        if matches!(self, Self::Frame { is_light: true, .. }) {
            IoClass::Light
        } else {
            IoClass::Log
        }
    }
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Stage {
    #[default]
    Waiting,
    /// This many bypass writes are unfinished.
    Bypassing(usize),
    Writing,
    RetryingAt(Duration),
    Durable,
}

#[derive(Default)]
struct Batch {
    stage: Stage,
    builder: FrameBuilder,
    replicas: Vec<ReplicaId>,
    /// The file, first block and data of each payload that bypasses the frame.
    bypasses: Vec<(FileId, u64, Bytes)>,
    /// Without the staged payloads.
    weight: u64,
    /// A light guest waits for it.
    is_light: bool,
    position: WalPosition,
    /// Set with the frame's location in the ring.
    offset: u64,
    sectors: Bytes,
}

/// Returns the bytes of one table page, or of two if the ends of `blocks` are inside different pages.
fn get_discard_weight(blocks: Range<u64>) -> u64 {
    let splits_two_pages = blocks.start / PAGE_BLOCKS != blocks.end / PAGE_BLOCKS
        && !blocks.start.is_multiple_of(PAGE_BLOCKS)
        && !blocks.end.is_multiple_of(PAGE_BLOCKS);
    if splits_two_pages { 2 * BLOCK_BYTES } else { BLOCK_BYTES }
}

/// A mutation's *weight* is the bytes that it would take in the WAL if it bypassed nothing, plus a
/// discard's table pages. It bounds the space, the memory and the write-back work that it causes.
pub struct Wal {
    ring: Ring,
    start_id: u64,
    /// The oldest point that a restart may need.
    checkpointed: WalPoint,
    /// The end offset and the start id of each batch since then that has a location.
    ends: VecDeque<(u64, u64)>,
    durable_sequence: u64,
    durable_position: WalPosition,
    /// Closed batches from `durable_sequence` on.
    queue: VecDeque<Batch>,
    open_batch: Batch,
    /// An empty one that has the memory of an earlier batch.
    spare_batch: Batch,
    position: WalPosition,
    requested_position: WalPosition,
    previous_replicas: Vec<ReplicaId>,
    /// Of the batches that are not durable.
    unsynced_weight: u64,
    /// Reused for each frame.
    metadata: Vec<u8>,
    /// The weight of all mutations and batch headers since the engine was opened.
    pub appended_weight: u64,
}

impl Wal {
    pub fn new(ring: Ring, start_id: u64, checkpointed: WalPoint) -> Self {
        Self {
            ring,
            start_id,
            checkpointed,
            ends: VecDeque::new(),
            durable_sequence: checkpointed.sequence,
            durable_position: checkpointed.position,
            queue: VecDeque::new(),
            open_batch: Batch::default(),
            spare_batch: Batch::default(),
            position: checkpointed.position,
            requested_position: 0,
            previous_replicas: Vec::new(),
            unsynced_weight: 0,
            metadata: Vec::new(),
            appended_weight: 0,
        }
    }

    /// Continues at `head`, after the batches that were replayed. The last changed `replicas`.
    pub fn skip_to(&mut self, head: WalPoint, replicas: Vec<ReplicaId>) {
        if head.sequence == self.checkpointed.sequence {
            return;
        }
        // No checkpoint ends between replayed batches.
        self.checkpointed.sequence = head.sequence - 1;
        self.ends = [(head.offset, head.start_id)].into();
        self.durable_sequence = head.sequence;
        (self.durable_position, self.position) = (head.position, head.position);
        self.previous_replicas = replicas;
        self.appended_weight = head.offset - self.checkpointed.offset;
    }

    pub fn get_capacity(&self) -> u64 {
        self.ring.capacity
    }

    pub fn get_salt(&self) -> u64 {
        self.ring.salt
    }

    pub fn get_position(&self) -> WalPosition {
        self.position
    }

    pub fn get_durable_position(&self) -> WalPosition {
        self.durable_position
    }

    pub fn get_durable_sequence(&self) -> u64 {
        self.durable_sequence
    }

    /// Says that a light guest waits for the next mutation.
    pub fn mark_light(&mut self) {
        self.open_batch.is_light = true;
    }

    /// Returns the position of `mutation`. If its payload has a placement, the batch waits until that
    /// is written, and so do all later batches.
    pub fn append(&mut self, mutation: &Mutation) -> WalPosition {
        self.push_mutation(mutation, false)
    }

    /// As [`Self::append`], for a payload that is durable at its placement already.
    pub fn append_staged(&mut self, mutation: &Mutation) -> WalPosition {
        self.push_mutation(mutation, true)
    }

    fn push_mutation(&mut self, mutation: &Mutation, is_staged: bool) -> WalPosition {
        let batch = &mut self.open_batch;
        let mut weight = batch.builder.push(mutation) as u64 + MUTATION_OVERHEAD_BYTES;
        if batch.weight == 0 {
            weight += BLOCK_BYTES;
        }
        let replica = mutation.get_replica();
        batch.replicas.extend(replica.filter(|replica| batch.replicas.last() != Some(replica)));
        if let Some((change, replica)) = mutation.get_change().zip(replica) {
            let payload = change.get_payload();
            weight += match payload {
                Some(payload) => payload.bytes.len() as u64,
                None => get_discard_weight(change.get_blocks()),
            };
            match payload.map(|payload| (&payload.bytes, payload.placement)) {
                Some((bytes, Some(_))) if is_staged => {
                    batch.builder.release_last_payload();
                    weight -= bytes.len() as u64;
                    self.appended_weight += bytes.len() as u64;
                }
                Some((bytes, Some(placement))) => {
                    let (file, first_block) = placement.locate(replica, change.first_block);
                    batch.bypasses.push((file, first_block, bytes.clone()));
                }
                Some((bytes, None)) => {
                    weight += (bytes.len() / BODY_SIZE * (SECTOR_SIZE - BODY_SIZE)) as u64;
                }
                None => {}
            }
        }
        self.position += 1;
        batch.position = self.position;
        batch.weight += weight;
        self.unsynced_weight += weight;
        self.appended_weight += weight;
        if batch.weight >= self.get_full_batch_weight() {
            self.close_batch();
        }
        self.position
    }

    pub fn get_full_batch_weight(&self) -> u64 {
        self.ring.get_full_batch_weight()
    }

    /// Mutations wait in memory while the ring is full. Returns whether too many do.
    pub fn is_backlog_full(&self, checkpointed_weight: u64) -> bool {
        let capacity = self.ring.capacity;
        self.appended_weight - checkpointed_weight > capacity + capacity.clamp(16 << 20, 128 << 20)
    }

    pub fn is_writing(&self) -> bool {
        self.queue.front().is_some_and(|batch| batch.stage != Stage::Waiting)
    }

    /// Returns the replicas that have a mutation which is not durable.
    pub fn list_unsynced_replicas(&self) -> Vec<ReplicaId> {
        let batches = self.queue.iter().chain([&self.open_batch]);
        Vec::from_iter(BTreeSet::from_iter(batches.flat_map(|batch| &batch.replicas).copied()))
    }

    pub fn get_unsynced_weight(&self) -> u64 {
        self.unsynced_weight
    }

    /// Whether the next batch did not fit in the ring at the last [`Self::start_writes`].
    pub fn is_waiting_for_space(&self) -> bool {
        self.queue.front().is_some_and(|batch| batch.stage == Stage::Bypassing(0))
    }

    pub fn request_sync(&mut self) -> WalPosition {
        self.requested_position = self.position;
        self.position
    }

    /// Ends the open batch. Returns the sequence and position that cover every mutation so far.
    pub fn close_batch(&mut self) -> (u64, WalPosition) {
        if self.open_batch.weight > 0 {
            let mut batch = mem::replace(&mut self.open_batch, mem::take(&mut self.spare_batch));
            batch.replicas.sort_unstable();
            batch.replicas.dedup();
            self.queue.push_back(batch);
        }
        (self.durable_sequence + self.queue.len() as u64, self.position)
    }

    /// Returns the point before `sequence`, which is durable and not released.
    pub fn get_point(&self, sequence: u64, position: WalPosition) -> WalPoint {
        let index = (sequence - self.checkpointed.sequence).checked_sub(1);
        let first_end = (self.checkpointed.offset, self.checkpointed.start_id);
        let (offset, start_id) = index.map_or(first_end, |index| self.ends[index as usize]);
        WalPoint { sequence, offset, position, start_id }
    }

    /// Allows the batches before `point` to be overwritten.
    pub fn release(&mut self, point: WalPoint) {
        self.ends.drain(..(point.sequence - self.checkpointed.sequence) as usize);
        self.checkpointed = point;
    }

    /// Starts the batches that are due, and writes their frames in order, as far as the ring has room.
    pub fn start_writes(
        &mut self,
        now: Duration,
        arena: &mut Arena,
        mut start_write: impl FnMut(WalWrite, Request),
    ) {
        while self.has_startable_batch() {
            self.start_batch(&mut start_write);
        }
        self.write_frames(now, arena, start_write);
    }

    fn has_startable_batch(&self) -> bool {
        let is_requested = self.open_batch.weight > 0
            && self.requested_position
                > self.queue.back().map_or(self.durable_position, |batch| batch.position);
        // Light guests share one batch at a time, but do not wait for the end of any other.
        let max_started_count =
            if self.open_batch.is_light && !self.queue.iter().any(|batch| batch.is_light) {
                MAX_STARTED_BATCH_COUNT
            } else {
                1 + usize::from(self.open_batch.weight >= MIN_OVERLAPPING_BATCH_BYTES)
            };
        (is_requested && self.queue.len() < max_started_count)
            || (self.queue.iter().take(MAX_STARTED_BATCH_COUNT))
                .any(|batch| batch.stage == Stage::Waiting)
    }

    /// Starts the next batch with its bypass writes.
    fn start_batch(&mut self, mut start_write: impl FnMut(WalWrite, Request)) {
        let index = self.queue.iter().position(|batch| batch.stage == Stage::Waiting);
        let index = index.unwrap_or_else(|| {
            self.close_batch();
            self.queue.len() - 1
        });
        let (sequence, batch) = (self.durable_sequence + index as u64, &mut self.queue[index]);
        batch.bypasses.sort_by_key(|(file, first_block, _)| (*file, *first_block));
        let mut write_count = 0;
        for run in batch.bypasses.chunk_by(|left, right| {
            left.0 == right.0 && left.1 + left.2.len() as u64 / BLOCK_BYTES == right.1
        }) {
            let (file, offset) = (run[0].0, run[0].1 * BLOCK_BYTES);
            let buffers = run.iter().map(|(_, _, bytes)| bytes.clone()).collect();
            let request = Request::Write { file, offset, buffers, is_durable: true };
            start_write(WalWrite::Bypass { sequence }, request);
            write_count += 1;
        }
        batch.stage = Stage::Bypassing(write_count);
    }

    fn write_frames(
        &mut self,
        now: Duration,
        arena: &mut Arena,
        mut start_write: impl FnMut(WalWrite, Request),
    ) {
        for index in 0..self.queue.len() {
            let stage = self.queue[index].stage;
            match stage {
                Stage::Bypassing(0) if self.locate_frame(index, arena) => {}
                Stage::RetryingAt(time) if time <= now => {}
                Stage::Waiting | Stage::Bypassing(_) => return,
                Stage::Writing | Stage::RetryingAt(_) | Stage::Durable => continue,
            }
            let batch = &mut self.queue[index];
            batch.stage = Stage::Writing;
            let (offset, buffers) =
                (batch.offset % self.ring.capacity, vec![batch.sectors.clone()]);
            let request = Request::Write { file: FileId::Wal, offset, buffers, is_durable: true };
            start_write(
                WalWrite::Frame {
                    sequence: self.durable_sequence + index as u64,
                    is_light: batch.is_light,
                },
                request,
            );
        }
    }

    /// After a failure the frame carries the payloads itself.
    pub fn finish_bypass(&mut self, sequence: u64, is_success: bool) {
        let batch = &mut self.queue[(sequence - self.durable_sequence) as usize];
        if let Stage::Bypassing(write_count) = &mut batch.stage {
            *write_count -= 1;
        }
        if !is_success {
            batch.builder.embed_payloads();
        }
    }

    pub fn finish_frame(&mut self, sequence: u64) {
        self.queue[(sequence - self.durable_sequence) as usize].stage = Stage::Durable;
        while let Some(batch) = self.queue.pop_front_if(|batch| batch.stage == Stage::Durable) {
            self.durable_sequence += 1;
            self.unsynced_weight -= batch.weight;
            self.durable_position = batch.position;
            let Batch { mut builder, mut replicas, .. } = batch;
            builder.clear();
            replicas.clear();
            self.spare_batch = Batch { builder, replicas, ..Batch::default() };
        }
    }

    /// Schedules the whole frame to be written again.
    pub fn fail_frame(&mut self, sequence: u64, now: Duration) {
        let batch = &mut self.queue[(sequence - self.durable_sequence) as usize];
        batch.stage = Stage::RetryingAt(now + RETRY_DELAY);
    }

    /// Encodes the batch at `index` for the next location in the ring. Returns whether it fits.
    fn locate_frame(&mut self, index: usize, arena: &mut Arena) -> bool {
        let (batch, Ring { capacity, salt }) = (&mut self.queue[index], self.ring);
        let first_end = (self.checkpointed.offset, self.checkpointed.start_id);
        let (offset, previous_start_id) = self.ends.back().copied().unwrap_or(first_end);
        let mut header = BatchHeader {
            sequence: self.durable_sequence + index as u64,
            offset,
            durable_sequence: self.durable_sequence,
            position: batch.position,
            previous_replicas: mem::take(&mut self.previous_replicas),
            start_id: self.start_id,
            previous_start_id,
        };
        let payload_bytes: usize = batch.builder.list_embedded_payloads().map(Bytes::len).sum();
        let mut encode_metadata = |header: &BatchHeader| {
            batch.builder.encode_metadata(
                FORMAT_VERSION,
                salt,
                header,
                BODY_SIZE,
                &mut self.metadata,
            );
            get_stamped_length(self.metadata.len() + payload_bytes)
        };
        let mut length = encode_metadata(&header);
        if offset % capacity + length > capacity {
            header.offset = offset.next_multiple_of(capacity);
            length = encode_metadata(&header);
        }
        if header.offset + length > self.checkpointed.offset + capacity {
            self.previous_replicas = header.previous_replicas;
            return false;
        }
        let mut sectors = arena.allocate(length as usize);
        let payloads = batch.builder.list_embedded_payloads().map(|bytes| &bytes[..]);
        let parts = [&self.metadata[..]].into_iter().chain(payloads);
        let stamp = Stamp::new(&header, length);
        write_sectors(&mut sectors, header.offset % capacity, stamp, salt, parts);
        (batch.offset, batch.sectors) = (header.offset, sectors.freeze());
        self.previous_replicas = header.previous_replicas;
        self.previous_replicas.clone_from(&batch.replicas);
        self.ends.push_back((header.offset + length, self.start_id));
        true
    }
}
