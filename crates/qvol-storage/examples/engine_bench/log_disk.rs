//! A log-structured layout under the engine: block writes are appended to one file, and segments
//! are cleaned greedily. The map is only in memory, so this is an upper bound for such a layout.

use std::{
    collections::{HashMap, VecDeque},
    time::Duration,
};

use bytes::Bytes;
use qvol_core::ReplicaId;
use qvol_storage::{
    Buffer, Disk, DiskError, DiskResult, FileDisk, FileId, Request, Response, Side,
};
use slab::Slab;

const LOG: FileId = FileId::Blocks(ReplicaId(u64::MAX), Side::A);
const SLOTS: usize = 256;
const OWN: usize = 1 << 40;
const NONE: u32 = u32::MAX;

#[derive(Clone, Copy)]
enum Source {
    Engine(usize),
    Cleaner { old_slot: u32 },
}

enum Operation {
    Append(usize, Vec<(FileId, u32, Source)>),
    Clean(usize),
    Gather(usize, usize),
}

pub struct LogDisk {
    pub inner: FileDisk,
    maps: HashMap<FileId, Vec<u32>>,
    owners: Vec<(FileId, u32)>,
    live_counts: Vec<u32>,
    /// Slots of each segment that are not written yet; `NONE` while it is being cleaned.
    unwritten_counts: Vec<u32>,
    free: VecDeque<usize>,
    head: std::ops::Range<usize>,
    queue: VecDeque<(FileId, u32, Source, Bytes)>,
    cleaner_queue: VecDeque<(FileId, u32, Source, Bytes)>,
    cleaning_count: usize,
    moving_counts: HashMap<usize, usize>,
    operations: Slab<Operation>,
    remaining: HashMap<usize, (usize, Option<Buffer>)>,
    completions: VecDeque<(usize, DiskResult)>,
}

impl LogDisk {
    /// With no segments, requests pass through.
    pub fn new(inner: FileDisk, segment_count: usize) -> Self {
        Self {
            inner,
            maps: HashMap::new(),
            owners: vec![(LOG, NONE); segment_count * SLOTS],
            live_counts: vec![0; segment_count],
            unwritten_counts: vec![SLOTS as u32; segment_count],
            free: (0..segment_count).collect(),
            head: 0..0,
            queue: VecDeque::new(),
            cleaner_queue: VecDeque::new(),
            cleaning_count: 0,
            moving_counts: HashMap::new(),
            operations: Slab::new(),
            remaining: HashMap::new(),
            completions: VecDeque::new(),
        }
    }

    fn get_slot(&mut self, file: FileId, block: u32) -> &mut u32 {
        &mut self.maps.entry(file).or_insert_with(|| vec![NONE; 1 << 18])[block as usize]
    }

    fn start_own(&mut self, operation: Operation, request: Request) {
        self.inner.start(OWN + self.operations.insert(operation), request);
    }

    fn finish_part(&mut self, tag: usize) {
        let entry = self.remaining.get_mut(&tag).unwrap();
        entry.0 -= 1;
        if entry.0 == 0 {
            let buffer = self.remaining.remove(&tag).unwrap().1;
            self.completions.push_back((tag, Ok(buffer.map_or(Response::Done, Response::Data))));
        }
    }

    fn finish_move(&mut self, segment: usize) {
        let count = self.moving_counts.get_mut(&segment).unwrap();
        *count -= 1;
        if *count == 0 {
            self.cleaning_count -= 1;
            self.unwritten_counts[segment] = SLOTS as u32;
            self.free.push_back(segment);
        }
    }

    fn finish_operation(&mut self, operation: Operation, response: Response) {
        match (operation, response) {
            (Operation::Append(first_slot, blocks), _) => {
                self.unwritten_counts[first_slot / SLOTS] -= blocks.len() as u32;
                for ((file, block, source), slot) in blocks.into_iter().zip(first_slot..) {
                    let current = *self.get_slot(file, block);
                    if !matches!(source, Source::Cleaner { old_slot } if old_slot != current) {
                        *self.get_slot(file, block) = slot as u32;
                        self.owners[slot] = (file, block);
                        self.live_counts[slot / SLOTS] += 1;
                        if current != NONE {
                            self.owners[current as usize].1 = NONE;
                            self.live_counts[current as usize / SLOTS] -= 1;
                        }
                    }
                    match source {
                        Source::Engine(tag) => self.finish_part(tag),
                        Source::Cleaner { old_slot } => self.finish_move(old_slot as usize / SLOTS),
                    }
                }
            }
            (Operation::Clean(segment), Response::Data(buffer)) => {
                let bytes = buffer.freeze();
                self.moving_counts.insert(segment, self.live_counts[segment] as usize + 1);
                for index in 0..SLOTS {
                    let (file, block) = self.owners[segment * SLOTS + index];
                    if block != NONE {
                        let source = Source::Cleaner { old_slot: (segment * SLOTS + index) as u32 };
                        self.cleaner_queue.push_back((
                            file,
                            block,
                            source,
                            bytes.slice(index * 4096..(index + 1) * 4096),
                        ));
                    }
                }
                self.finish_move(segment);
            }
            (Operation::Gather(tag, offset), Response::Data(part)) => {
                let buffer = self.remaining.get_mut(&tag).unwrap().1.as_mut().unwrap();
                buffer[offset..offset + part.len()].copy_from_slice(&part);
                self.finish_part(tag);
            }
            _ => unreachable!(),
        }
    }
}

impl Disk for LogDisk {
    fn start(&mut self, tag: usize, request: Request) {
        match request {
            request if self.owners.is_empty() => self.inner.start(tag, request),
            Request::Write { file: file @ FileId::Blocks(..), offset, buffers, .. } => {
                self.remaining.insert(tag, (buffers.len(), None));
                for (bytes, block) in buffers.into_iter().zip((offset / 4096) as u32..) {
                    self.queue.push_back((file, block, Source::Engine(tag), bytes));
                }
            }
            Request::Sync { file: FileId::Blocks(..) } => {
                self.inner.start(tag, Request::Sync { file: LOG })
            }
            Request::Read { file: file @ FileId::Blocks(..), offset, buffer } => {
                let first = (offset / 4096) as u32;
                let slots: Vec<u32> = (0..buffer.len() as u32 / 4096)
                    .map(|index| *self.get_slot(file, first + index))
                    .collect();
                let runs: Vec<_> = slots.chunk_by(|left, right| left + 1 == *right).collect();
                if runs.len() == 1 {
                    return self.inner.start(
                        tag,
                        Request::Read { file: LOG, offset: u64::from(slots[0]) * 4096, buffer },
                    );
                }
                self.remaining.insert(tag, (runs.len(), Some(buffer)));
                let mut position = 0;
                for run in runs {
                    let request = Request::Read {
                        file: LOG,
                        offset: u64::from(run[0]) * 4096,
                        buffer: Buffer::new(run.len() * 4096),
                    };
                    self.start_own(Operation::Gather(tag, position), request);
                    position += run.len() * 4096;
                }
            }
            request => self.inner.start(tag, request),
        }
    }

    fn submit(&mut self) {
        while !self.owners.is_empty() && self.free.len() < 40 && self.cleaning_count < 16 {
            let candidates =
                (0..self.live_counts.len()).filter(|&index| self.unwritten_counts[index] == 0);
            let segment = candidates.min_by_key(|&index| self.live_counts[index]).unwrap();
            self.unwritten_counts[segment] = NONE;
            self.cleaning_count += 1;
            let request = Request::Read {
                file: LOG,
                offset: (segment * SLOTS * 4096) as u64,
                buffer: Buffer::new(SLOTS * 4096),
            };
            self.start_own(Operation::Clean(segment), request);
        }
        loop {
            let is_cleaner = !self.cleaner_queue.is_empty();
            if !is_cleaner && (self.queue.is_empty() || self.free.len() < 20) {
                break;
            }
            if self.head.is_empty() {
                let segment = self.free.pop_front().unwrap();
                self.head = segment * SLOTS..(segment + 1) * SLOTS;
            }
            let queue = if is_cleaner { &mut self.cleaner_queue } else { &mut self.queue };
            let count = queue.len().min(self.head.len());
            let (blocks, buffers) = queue
                .drain(..count)
                .map(|(file, block, source, bytes)| ((file, block, source), bytes))
                .unzip();
            let slot = self.head.start;
            self.head.start += count;
            let request = Request::Write {
                file: LOG,
                offset: slot as u64 * 4096,
                buffers,
                is_durable: false,
            };
            self.start_own(Operation::Append(slot, blocks), request);
        }
        self.inner.submit();
    }

    fn poll(&mut self, now: Duration) {
        self.inner.poll(now);
        while let Some((tag, result)) = self.inner.pop_completion() {
            if tag < OWN {
                self.completions.push_back((tag, result));
            } else {
                let operation = self.operations.remove(tag - OWN);
                self.finish_operation(operation, result.unwrap());
            }
        }
    }

    fn pop_completion(&mut self) -> Option<(usize, DiskResult)> {
        self.completions.pop_front()
    }

    fn run_blocking(&mut self, request: Request) -> DiskResult {
        self.inner.run_blocking(request)
    }

    fn list_files(&mut self) -> Result<Vec<(FileId, u64)>, DiskError> {
        self.inner.list_files()
    }

    fn generate_salt(&mut self) -> Result<u64, DiskError> {
        self.inner.generate_salt()
    }
}
