//! Generations and checkpoints.
//!
//! The mutations are cut into generations, with a state image of everything but the blocks at each
//! cut. Once a generation is durable in the WAL, it is written back, the changed groups are stored,
//! and its image is written with the new roots. That frees its part of the WAL and its old blocks.
//! No step of that needs room in the WAL, so a full WAL always drains.

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    ops::Range,
    time::Duration,
};

use bytes::Bytes;
use qvol_core::{BLOCK_BYTES, ReplicaId, VolumeId, WalPosition};
use rangemap::RangeSet;

use super::{
    allocator::{
        group::{GROUP_BLOCKS, REGION_BLOCKS},
        split_addresses,
    },
    archive::ARCHIVE_ID,
    extensions::Extensions,
    map::page::PageId,
    overlay::Overlay,
    placer::Reservations,
    purpose::{CheckpointIo, Purpose},
    replica::Replica,
    run::{Address, Run},
    store::{Inventory, Store, StoredLayout, describe_lost_page},
    tails::Spill,
    transaction::Outcome,
    write_back::WriteBack,
};
use crate::{
    CHECKPOINT_VERSION, DiskResult, FileId, Request,
    buffer::Arena,
    checkpoint_copies::CheckpointHeader,
    frame::FrameBuilder,
    generation::RETRY_DELAY,
    io::FailureStreak,
    mutation::{Mutation, build_damage_mutations},
    replica_log::Generation,
    wal::{Wal, WalPoint},
};

/// Bounds the time of one call, in changes of a region. Writers wait for a checkpoint with a deep queue,
/// so each request of its depth adds [`DEPTH_COST`].
const MIN_CALL_COST: usize = 512;
const DEPTH_COST: usize = 12;
/// Of looking up or storing a group.
const GROUP_COST: usize = 8;
/// The steps after the write-back take about as long as this many of its changes.
const FINAL_CHANGE_COUNT: usize = 64;
/// More failed writes than this show an outage of the device, and no bad sectors.
const MAX_FAILED_RANGE_COUNT: usize = 256;

pub struct ClosedGeneration {
    pub generation: Generation,
    pub state_image: Vec<Mutation>,
    /// See [`crate::EngineOptions::min_append_rate`].
    pub is_burst: bool,
    pub is_device_slow: bool,
    pub unarchived_ids: Vec<VolumeId>,
    pub salvaged_numbers: BTreeMap<ReplicaId, u32>,
    pub extensions: Extensions,
    pub reservations: Reservations,
    pub end_sequence: u64,
    pub end_position: WalPosition,
    pub end_weight: u64,
}

/// Only the first two stages can be abandoned. A later one repeats its writes until they succeed.
enum Stage {
    WritingBack(Box<WriteBack>),
    SyncingData(Box<WriteBack>),
    /// By group: the changes of usage that the allocator has not got yet.
    UpdatingGroups(BTreeMap<u64, Vec<(Range<Address>, bool)>>),
    /// With the count of the pages whose writes have started.
    WritingGroups(usize),
    SyncingGroups,
    /// The copies are written one after the other, so a crash tears at most one, and afterwards
    /// either one can be lost without harm.
    WritingCopy {
        is_last: bool,
    },
    Releasing,
}

/// What ends with a checkpoint. Freeing all of it at once would take several milliseconds.
#[derive(Default)]
struct PendingFrees {
    overlays: Vec<slab::IntoIter<Run>>,
    pages: Vec<(ReplicaId, PageId)>,
    buffers: Vec<(u64, Bytes)>,
    holds: Vec<Range<Address>>,
}

fn count_regions(addresses: &Range<Address>) -> usize {
    (addresses.end.div_ceil(REGION_BLOCKS) - addresses.start / REGION_BLOCKS) as usize
}

impl PendingFrees {
    /// Frees what only takes memory, for up to `max_cost`. Returns the cost that is left.
    fn free_memory(&mut self, store: &mut Store, max_cost: usize) -> usize {
        for cost in 0..max_cost {
            if let Some(runs) = self.overlays.last_mut() {
                if runs.next().is_none() {
                    self.overlays.pop();
                }
            } else if let Some((replica, id)) = self.pages.pop() {
                store.map.remove_page(replica, id);
            } else if self.buffers.pop().is_none() {
                return max_cost - cost;
            }
        }
        0
    }

    /// Returns whether nothing is left. A page leaves the cache before its address is reused.
    fn release_some(&mut self, store: &mut Store, max_cost: usize) -> bool {
        let mut remaining_cost = self.free_memory(store, max_cost);
        while remaining_cost > 0 {
            let Some(addresses) = self.holds.pop() else { return true };
            remaining_cost = remaining_cost.saturating_sub(count_regions(&addresses));
            store.allocator.release(addresses);
        }
        false
    }
}

/// The checkpoint of the first closed generation.
struct Running {
    stage: Stage,
    wal_point: WalPoint,
    in_flight_count: usize,
    /// The requests of the stage that are not started yet, unless the write-back has them.
    queue: VecDeque<Request>,
    is_waiting_for_group: bool,
    has_failed: bool,
    /// The cause of that failure is not only a lack of space.
    has_device_failed: bool,
    /// Damage that the checkpoint records, because it drops the evidence.
    damage: BTreeMap<ReplicaId, String>,
    tail_addresses: Vec<Range<Address>>,
    space_pages: Vec<(u64, Bytes)>,
    frame: Vec<Bytes>,
    /// What both copies are cut to once they are written, after a much larger checkpoint.
    truncated_bytes: Option<u64>,
    pending_frees: PendingFrees,
    /// The work that was left when its progress was last taken.
    reported_count: usize,
}

#[derive(Default)]
pub struct Checkpointer {
    number: u64,
    /// The copy to write next. The other one is valid.
    next_copy: u8,
    /// Of the longer copy's file. A start reads all of it.
    file_bytes: u64,
    /// Set while the WAL is abandoned, to the content of the last checkpoint.
    abandoning: Option<(FrameBuilder, WalPoint)>,
    closed: VecDeque<ClosedGeneration>,
    running: Option<Running>,
    retry_time: Duration,
    /// Of the writes that failed since the last checkpoint. A sector may stay unwritable.
    failed_addresses: RangeSet<Address>,
    /// They cause no damage: the WAL keeps what a checkpoint has not stored, however long that takes.
    pub failures: FailureStreak,
}

impl Checkpointer {
    pub fn resume(&mut self, number: u64, next_copy: u8, file_bytes: u64) {
        (self.number, self.next_copy, self.file_bytes) = (number, next_copy, file_bytes);
    }

    /// The WAL is about to be overwritten, so a restart from the next checkpoint must not replay it.
    pub fn abandon_wal(&mut self) {
        self.abandoning = Some(<_>::default());
    }

    /// Returns the frame of a checkpoint that equals that one, except that it names `wal`.
    pub fn adopt_wal(&mut self, wal: &Wal, arena: &mut Arena) -> Vec<Bytes> {
        let (builder, wal_point) = self.abandoning.take().expect("the WAL was abandoned");
        self.encode_frame(&builder, wal, wal_point, arena)
    }

    pub fn push_generation(&mut self, closed: ClosedGeneration) {
        self.closed.push_back(closed);
    }

    pub fn has_closed_generation(&self) -> bool {
        !self.closed.is_empty()
    }

    /// Whether the allocator's groups match neither the last checkpoint nor the maps.
    pub fn is_storing_groups(&self) -> bool {
        self.running.as_ref().is_some_and(|running| !running.can_be_abandoned())
    }

    /// Whether [`Self::advance`] has work that waits for no request and no timeout.
    pub fn is_ready(&self, now: Duration) -> bool {
        let is_idle =
            |running: &Running| running.in_flight_count == 0 && !running.is_waiting_for_group;
        now >= self.retry_time && self.running.as_ref().is_some_and(is_idle)
    }

    /// Follows a failed write that may have cost the data files their unsynced writes.
    pub fn require_retry(&mut self) {
        if let Some(running) = self.running.as_mut().filter(|running| running.can_be_abandoned()) {
            running.has_failed = true;
        }
    }

    /// Repeats the running stage's writes, which a failed flush may have dropped from the device's
    /// cache. With `counts_as_failure`, the repetition extends [`Self::failures`].
    pub fn record_failed_flush(&mut self, counts_as_failure: bool) {
        let has_writes = |running: &&mut Running| {
            !matches!(running.stage, Stage::UpdatingGroups(_) | Stage::Releasing)
        };
        if let Some(running) = self.running.as_mut().filter(has_writes) {
            running.has_failed = true;
            running.has_device_failed |= counts_as_failure;
        }
    }

    /// Returns the work that is finished since the last call, if that is at least `min_count`, and
    /// the work that remains.
    pub fn take_progress(&mut self, min_count: usize) -> Option<(usize, usize)> {
        let running = self.running.as_mut()?;
        let remaining_count = running.get_remaining_count();
        let count = running.reported_count.checked_sub(remaining_count)?;
        (count >= min_count).then(|| {
            running.reported_count = remaining_count;
            (count, remaining_count)
        })
    }

    /// Starts the next checkpoint if it is due. Returns the replicas whose deletion it covers.
    pub fn start(&mut self, now: Duration, store: &mut Store, wal: &Wal) -> Vec<ReplicaId> {
        let mut deleted_replicas = Vec::new();
        let Some(closed) = self.closed.front_mut() else { return deleted_replicas };
        if self.running.is_some()
            || now < self.retry_time
            || closed.end_sequence > wal.get_durable_sequence()
            || !store.space.is_ready_for(&store.allocator, closed.reservations.claimed_block_count)
        {
            return deleted_replicas;
        }
        while let Some((id, replica)) = store.state.take_deleted_replica(closed.end_position) {
            let root =
                replica.map(|replica| replica.root).filter(|root| root.pointer.page.is_some());
            store.inventory.garbage.extend(root);
            deleted_replicas.push(id);
        }
        // It overwrites blocks in place.
        store.map.advance_revision();
        let spill =
            Spill::new(&mut closed.state_image, closed.reservations.claimed_block_count, store);
        let write_back =
            WriteBack::new(store, closed, self.number + 1, spill, &self.failed_addresses);
        self.running = Some(Running {
            reported_count: write_back.get_remaining_count() + FINAL_CHANGE_COUNT,
            stage: Stage::WritingBack(Box::new(write_back)),
            wal_point: wal.get_point(closed.end_sequence, closed.end_position),
            in_flight_count: 0,
            queue: VecDeque::new(),
            is_waiting_for_group: false,
            has_failed: false,
            has_device_failed: false,
            damage: BTreeMap::new(),
            tail_addresses: Vec::new(),
            space_pages: Vec::new(),
            frame: Vec::new(),
            truncated_bytes: None,
            pending_frees: PendingFrees::default(),
        });
        deleted_replicas
    }

    /// Keeps up to `depth` requests in flight. Returns the generation once its checkpoint is done.
    pub fn advance(
        &mut self,
        now: Duration,
        store: &mut Store,
        wal: &Wal,
        depth: usize,
    ) -> Option<(ClosedGeneration, WalPoint)> {
        let mut running = self.running.take_if(|_| now >= self.retry_time)?;
        while !running.has_failed && running.advance_stage(store, depth) {
            if matches!(running.stage, Stage::Releasing) {
                let closed = self.closed.pop_front().expect("a checkpoint has a generation");
                store.space.remove_claim(closed.reservations.claimed_block_count);
                (self.failures, self.failed_addresses) = <_>::default();
                return Some((closed, running.wal_point));
            }
            running.stage = self.finish_stage(&mut running, store, wal);
            running.queue_requests(self.next_copy);
        }
        if running.in_flight_count == 0 && mem::take(&mut running.has_failed) {
            self.retry_time = now + RETRY_DELAY;
            if mem::take(&mut running.has_device_failed) {
                self.failures.record_failure(now);
            }
            match running.stage {
                Stage::WritingBack(write_back) | Stage::SyncingData(write_back) => {
                    write_back.into_parts().0.abandon(&mut store.allocator);
                    return None;
                }
                // A failed sync may have lost the writes.
                Stage::WritingGroups(_) | Stage::SyncingGroups => {
                    running.stage = Stage::WritingGroups(0)
                }
                _ => {}
            }
            running.queue_requests(self.next_copy);
        }
        self.running = Some(running);
        None
    }

    pub fn finish_io(&mut self, store: &mut Store, io: CheckpointIo, result: DiskResult) {
        let running = self.running.as_mut().expect("a checkpoint waits for its requests");
        running.in_flight_count -= 1;
        match (io, result, &mut running.stage) {
            (io, Err(error), _) => {
                if let CheckpointIo::DataWrite(addresses) = io {
                    if self.failed_addresses.len() >= MAX_FAILED_RANGE_COUNT {
                        self.failed_addresses.clear();
                    }
                    self.failed_addresses.insert(addresses);
                }
                tracing::warn!(%error, "a request of the checkpoint failed");
                running.has_failed = true;
                running.has_device_failed |= error.is_device_failure();
            }
            (
                CheckpointIo::Page { page, is_garbage },
                Ok(response),
                Stage::WritingBack(write_back),
            ) => {
                let data = response.into_data().expect("a read returns data");
                write_back.finish_page_read(store, page, is_garbage, data);
            }
            _ => {}
        }
    }

    fn encode_frame(
        &mut self,
        builder: &FrameBuilder,
        wal: &Wal,
        wal_point: WalPoint,
        arena: &mut Arena,
    ) -> Vec<Bytes> {
        self.number += 1;
        let wal_bytes = if self.abandoning.is_some() { 0 } else { wal.get_capacity() };
        let header = CheckpointHeader { number: self.number, wal_bytes, wal_point };
        builder.encode(CHECKPOINT_VERSION, wal.get_salt(), &header, arena)
    }

    fn plan_truncation(&mut self, frame: &[Bytes], store: &Store) -> Option<u64> {
        let frame_bytes = frame.iter().map(|buffer| buffer.len() as u64).sum();
        let needed_bytes =
            (store.space.get_checkpoint_block_count() * BLOCK_BYTES).max(frame_bytes);
        let is_oversized = self.file_bytes > 2 * needed_bytes;
        self.file_bytes =
            if is_oversized { needed_bytes } else { self.file_bytes.max(frame_bytes) };
        is_oversized.then_some(needed_bytes)
    }

    /// Returns the next stage.
    fn finish_stage(&mut self, running: &mut Running, store: &mut Store, wal: &Wal) -> Stage {
        match mem::replace(&mut running.stage, Stage::Releasing) {
            Stage::WritingBack(write_back) => Stage::SyncingData(write_back),
            Stage::SyncingData(write_back) => {
                let (changes, spill) = write_back.into_parts();
                spill.mark_payloads(&mut self.closed[0].state_image);
                running.adopt_outcome(changes.into_outcome(), &self.closed[0], store)
            }
            Stage::UpdatingGroups(_) => {
                let pages = store.allocator.store_sections(&mut store.io_arena).into_iter();
                running.space_pages.extend(pages.map(|(offset, page)| (offset, page.freeze())));
                store.space.start_recording();
                store.inventory.leaked_block_count += store.allocator.take_leaked_count();
                let builder = build_content(&mut self.closed[0], running, store);
                running.frame =
                    self.encode_frame(&builder, wal, running.wal_point, &mut store.io_arena);
                self.abandoning = self.abandoning.take().map(|_| (builder, running.wal_point));
                Stage::WritingGroups(0)
            }
            Stage::WritingGroups(_) => Stage::SyncingGroups,
            Stage::SyncingGroups => {
                running.pending_frees.buffers = mem::take(&mut running.space_pages);
                Stage::WritingCopy { is_last: false }
            }
            Stage::WritingCopy { is_last: false } => {
                self.next_copy ^= 1;
                Stage::WritingCopy { is_last: true }
            }
            Stage::WritingCopy { is_last: true } | Stage::Releasing => {
                self.next_copy ^= 1;
                running.truncated_bytes = self.plan_truncation(&running.frame, store);
                store.space.finish_recording();
                store.state.replicas.values_mut().for_each(Replica::publish_purged_versions);
                store.update_layer_work();
                store.space.has_unrecorded_sweep =
                    store.leaks.record_checkpoint(self.closed[0].generation);
                mem::swap(&mut store.tail_addresses, &mut running.tail_addresses);
                running.pending_frees.holds.append(&mut running.tail_addresses);
                for addresses in self.closed[0].reservations.addresses.iter() {
                    // Before their release, after which a new payload may be unwritten at them.
                    store.unwritten_addresses.remove(addresses.clone());
                    let parts = split_addresses(addresses.clone(), GROUP_BLOCKS);
                    running.pending_frees.holds.extend(parts.map(|(_, part)| part));
                }
                Stage::Releasing
            }
        }
    }
}

/// Returns the mutations of a checkpoint: the image of `closed`, the damage, and the current maps.
fn build_content(
    closed: &mut ClosedGeneration,
    running: &mut Running,
    store: &Store,
) -> FrameBuilder {
    let roots = store.state.replicas.values().map(|replica| replica.root);
    let mut layout = StoredLayout {
        roots: roots.filter(|root| root.pointer.max_version > 0).collect(),
        archive_root: store.archive.get_replica().root,
        unarchived_ids: mem::take(&mut closed.unarchived_ids),
        salvaged_numbers: mem::take(&mut closed.salvaged_numbers),
        inventory: store.inventory.clone(),
        sections: store.allocator.list_sections().to_vec(),
        group_count: store.allocator.get_group_count(),
        region_count: store.space.get_region_count(),
        extensions: closed.extensions.clone(),
    };
    layout.extensions.insert_layers(&store.state);
    layout.extensions.tail_addresses.clone_from(&running.tail_addresses);
    let mut additions =
        build_damage_mutations(mem::take(&mut running.damage).into_iter().collect());
    additions.push(Mutation::RestoreLayout(layout.encode()));
    let mut builder = FrameBuilder::default();
    closed.state_image.iter().chain(&additions).for_each(|mutation| _ = builder.push(mutation));
    builder
}

fn build_write(file: FileId, offset: u64, buffers: Vec<Bytes>, is_durable: bool) -> Request {
    Request::Write { file, offset, buffers, is_durable }
}

impl Running {
    fn can_be_abandoned(&self) -> bool {
        matches!(self.stage, Stage::WritingBack(_) | Stage::SyncingData(_))
    }

    fn get_remaining_count(&self) -> usize {
        match &self.stage {
            Stage::WritingBack(write_back) => {
                write_back.get_remaining_count() + self.in_flight_count + FINAL_CHANGE_COUNT
            }
            Stage::SyncingData(_) => FINAL_CHANGE_COUNT,
            Stage::UpdatingGroups(_) | Stage::WritingGroups(_) | Stage::SyncingGroups => {
                FINAL_CHANGE_COUNT * 2 / 3
            }
            Stage::WritingCopy { .. } | Stage::Releasing => FINAL_CHANGE_COUNT / 3,
        }
    }

    /// Lists the requests of a stage that starts, or that is repeated.
    fn queue_requests(&mut self, next_copy: u8) {
        self.queue = match &self.stage {
            Stage::SyncingData(write_back) => write_back
                .get_changes()
                .list_written_files()
                .map(|file| Request::Sync { file })
                .collect(),
            Stage::SyncingGroups if !self.space_pages.is_empty() => {
                [Request::Sync { file: FileId::Space }].into()
            }
            Stage::WritingCopy { .. } => {
                [build_write(FileId::Checkpoint(next_copy), 0, self.frame.clone(), true)].into()
            }
            Stage::Releasing => (self.truncated_bytes.take().into_iter())
                .flat_map(|length| {
                    [0, 1].map(|it| Request::Truncate { file: FileId::Checkpoint(it), length })
                })
                .collect(),
            _ => VecDeque::new(),
        };
    }

    /// Works for a bounded time. Returns whether the stage is finished.
    fn advance_stage(&mut self, store: &mut Store, depth: usize) -> bool {
        self.is_waiting_for_group = false;
        let max_cost = MIN_CALL_COST + depth * DEPTH_COST;
        // This uses the time in which the last stages wait for the device.
        if self.in_flight_count > 0 && !matches!(self.stage, Stage::Releasing) {
            self.pending_frees.free_memory(store, MIN_CALL_COST);
        }
        // Requests that are submitted together share one dispatch and one notification of the device.
        if self.in_flight_count > depth / 2 {
            return false;
        }
        let is_worked_off = match &mut self.stage {
            Stage::WritingBack(write_back) => {
                write_back.advance(store, depth - self.in_flight_count);
                self.has_failed = write_back.get_changes().is_out_of_space();
                while self.in_flight_count < depth
                    && let Some((io, request)) = write_back.pop_request()
                {
                    self.in_flight_count += 1;
                    store.requests.push((Purpose::Checkpoint(io), request));
                }
                write_back.is_finished() && !self.has_failed
            }
            Stage::UpdatingGroups(_) => self.update_groups(store, max_cost),
            Stage::WritingGroups(started_count) => {
                let pages =
                    self.space_pages[*started_count..].iter().take(depth - self.in_flight_count);
                *started_count += pages.len();
                self.queue.extend(pages.map(|(offset, page)| {
                    build_write(FileId::Space, *offset, vec![page.clone()], false)
                }));
                true
            }
            Stage::Releasing => self.pending_frees.release_some(store, max_cost),
            _ => true,
        };
        while self.in_flight_count < depth
            && let Some(request) = self.queue.pop_front()
        {
            self.in_flight_count += 1;
            store.requests.push((Purpose::Checkpoint(CheckpointIo::Write), request));
        }
        is_worked_off && self.in_flight_count == 0
    }

    /// Switches to the new trees, which are durable. Returns the next stage.
    fn adopt_outcome(
        &mut self,
        outcome: Outcome,
        closed: &ClosedGeneration,
        store: &mut Store,
    ) -> Stage {
        for (root, layers) in outcome.roots {
            let replica = store.state.replicas.get_mut(&root.replica);
            let replica = replica.unwrap_or(store.archive.get_replica_mut());
            let overlays = replica.replace_root(root, layers, closed.generation);
            self.pending_frees.overlays.extend(overlays.into_iter().map(Overlay::into_runs));
        }
        // What the old trees referred to will be reused.
        store.map.advance_revision();
        self.pending_frees.pages = outcome.old_pages;
        for (subtree, id) in outcome.lost_pages {
            if subtree.replica != ARCHIVE_ID
                && closed.salvaged_numbers.get(&subtree.replica) < Some(&id.number)
            {
                self.damage.insert(subtree.replica, describe_lost_page(&subtree));
            }
        }
        let leaked_block_count =
            store.inventory.leaked_block_count + outcome.inventory.leaked_block_count;
        store.inventory = Inventory { leaked_block_count, ..outcome.inventory };
        store.leaks.record_usage(outcome.usage.values().flatten());
        self.tail_addresses = outcome.tail_addresses;
        store.update_page_reserve();
        Stage::UpdatingGroups(outcome.usage)
    }

    /// Gives the allocator its changes, and then encodes the groups. Returns whether all is done.
    fn update_groups(&mut self, store: &mut Store, max_cost: usize) -> bool {
        let Store { allocator, space, requests, io_arena, .. } = store;
        let Stage::UpdatingGroups(usage) = &mut self.stage else { return true };
        let (mut cost, mut finished_groups) = (0, Vec::new());
        for (&group, changes) in usage.iter_mut() {
            if cost >= max_cost || (allocator.needs_loading(group) && !space.has_read_room()) {
                break;
            }
            if !space.load_group(allocator, group, requests) {
                continue;
            }
            cost += GROUP_COST;
            let fits = |(addresses, _): &&(_, _)| {
                cost += count_regions(addresses);
                cost < max_cost
            };
            let count = changes.iter().take_while(fits).count();
            for (addresses, is_used) in changes.drain(..changes.len().min(count + 1)) {
                allocator.set_used(addresses.clone(), is_used);
                self.pending_frees.holds.push(addresses);
            }
            finished_groups.extend(changes.is_empty().then_some(group));
        }
        finished_groups.iter().for_each(|group| _ = usage.remove(group));
        self.is_waiting_for_group = !usage.is_empty() && cost == 0;
        while usage.is_empty() && cost < max_cost {
            let Some((offset, page)) = allocator.store_next_group(io_arena) else { return true };
            self.space_pages.push((offset, page.freeze()));
            cost += GROUP_COST;
        }
        false
    }
}
