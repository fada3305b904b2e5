//! The engine: applies mutations in memory, logs them, and moves them to the files in the background.

mod capacity;
mod checkpoint;
mod file_check;
mod log;
mod memory;
mod query;
mod reclaim;
mod recovery;
mod space;
mod sparse;
mod staging;
mod write_back;
mod write_back_failures;
mod write_back_plan;
mod write_back_sync;

use std::{
    collections::{BTreeSet, VecDeque},
    ops::Range,
    time::Duration,
};

use bytes::Bytes;
use qvol_core::{
    BLOCK_BYTES, BlockData, BlockRun, DiskSpace, Entry, Epoch, LogIndex, Priority, Progress, Query,
    RecordKey, ReplicaId, Storage, StorageError, StorageEvent, WalPosition,
};
use serde::{Deserialize, Serialize};
use slab::Slab;

use self::{
    checkpoint::Checkpointer,
    query::{PendingQuery, QueryRead},
    reclaim::Reclaimer,
    space::Space,
    write_back::WriteBackIo,
};
use crate::{
    Disk, DiskResult, FileId, Request,
    buffer::{Arena, get_chunk_bytes},
    cache::PageCache,
    flow::{DeviceState, IoClass, StagedWrite, Stager, WalCredit},
    io::{FailureStreak, Io, ReadSubject, RequestPurpose},
    memory::{BlockCache, MemoryBudget},
    mutation::{Mutation, ReplicaMutation, split_repairs},
    state::State,
    wal::{Wal, WalWrite},
};

/// Holds a generation, the largest entry, and the gap that such an entry leaves at the ring's end.
pub const MIN_WAL_BYTES: u64 = 1 << 20;

/// How a data directory stores blocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Layout {
    /// Sparse files for each replica: [`Engine`].
    Sparse,
    /// A few large files and a map: [`crate::MappedEngine`].
    #[default]
    Mapped,
}

#[derive(Clone, Copy, Debug)]
pub struct EngineOptions {
    /// The layout that [`crate::AnyEngine`] gives a new data directory. An existing one keeps its own.
    pub layout: Layout,
    /// Also bounds the memory of dirty writes, and the work of a restart. A change takes effect
    /// at the first start that has the free space for it.
    pub wal_bytes: u64,
    /// Each byte describes 256 bytes of a volume.
    pub table_cache_bytes: u64,
    pub block_cache_bytes: u64,
    /// Writes of at least this many blocks bypass the WAL if they can, and so are written once.
    pub min_bypass_blocks: u64,
    /// The same for the mapped layout, in which a bypass costs less.
    pub min_extent_blocks: u64,
    /// The mapped layout writes blocks that are often overwritten to new, adjacent addresses. Uniform
    /// overwrites of small volumes gain 30%. It is off because reading them in order is then 2.5 times
    /// slower; turn it on if no guest does that. See `journal/mapped-layout.md`.
    pub moves_hot_blocks: bool,
    /// Up to this much unused space, and an eighth of the free space, waits for a stream of large
    /// writes to end before it is punched.
    pub max_deferred_punch_bytes: u64,
    /// Bounds each block file's list of ranges to punch, except for whole extents and the last extent
    /// that was added.
    pub max_unused_range_count: usize,
}

impl Default for EngineOptions {
    fn default() -> Self {
        Self {
            layout: Layout::default(),
            wal_bytes: 256 << 20,
            table_cache_bytes: 128 << 20,
            block_cache_bytes: 256 << 20,
            min_bypass_blocks: 32,
            min_extent_blocks: 16,
            moves_hot_blocks: false,
            max_deferred_punch_bytes: 4 << 30,
            max_unused_range_count: 8192,
        }
    }
}

impl EngineOptions {
    /// The smallest sizes, so that short runs wrap the WAL and evict from the caches.
    pub fn for_simulation() -> Self {
        Self {
            layout: Layout::default(),
            wal_bytes: MIN_WAL_BYTES,
            table_cache_bytes: 0,
            block_cache_bytes: 64 << 10,
            min_bypass_blocks: 8,
            min_extent_blocks: 8,
            moves_hot_blocks: false,
            max_deferred_punch_bytes: 256 << 10,
            max_unused_range_count: 4,
        }
    }
}

/// Why a request was started.
enum Purpose {
    Wal(WalWrite),
    Stage(StagedWrite),
    Query(QueryRead, Priority),
    WriteBack(WriteBackIo),
    Checkpoint,
    MeasureSpace {
        checkpointed_weight: u64,
    },
    AllocateReserveFile,
    RemoveReserveFile,
    Punch,
    Remove,
    /// Wakes the event loop.
    Timer,
}

impl RequestPurpose for Purpose {
    fn get_io_class(&self) -> IoClass {
        match self {
            Self::Wal(write) => write.get_io_class(),
            Self::Stage(write) => write.class,
            Self::Query(_, priority) => (*priority).into(),
            Self::WriteBack(_) | Self::Checkpoint => IoClass::WriteBack,
            _ => IoClass::Background,
        }
    }

    fn get_read_subject(&self, file: FileId) -> ReadSubject {
        ReadSubject {
            replica: file.get_replica(),
            // Write-backs could restart the long retries without end.
            is_metadata: matches!(file, FileId::Table(_))
                && !matches!(self, Self::Query(QueryRead::Table { has_failed: true, .. }, _)),
            is_write_back: matches!(self, Self::WriteBack(_)),
            has_unused_pages: matches!(
                self,
                Self::Query(QueryRead::Table { has_unused_pages: true, .. }, _)
                    | Self::WriteBack(WriteBackIo { is_unused_page: true, .. })
            ),
        }
    }
}

/// All replicas and records of one disk.
pub struct Engine<D> {
    options: EngineOptions,
    io: Io<D, Purpose>,
    now: Duration,
    state: State,
    wal: Wal,
    credit: WalCredit,
    stager: Stager,
    /// Of the calls that follow.
    priority: Priority,
    /// When the last timer that was started expires.
    timer_deadline: Duration,
    /// Of the writes of the WAL and of the checkpoint.
    log_failures: FailureStreak,
    checkpointer: Checkpointer,
    reclaimer: Reclaimer,
    space: Space,
    queries: Slab<PendingQuery>,
    query_read_bytes: usize,
    prefetching_replicas: BTreeSet<ReplicaId>,
    table_cache: PageCache<()>,
    block_cache: BlockCache,
    /// Holds written data until it is written back.
    write_arena: Arena,
    /// Holds short-lived I/O buffers.
    io_arena: Arena,
    /// Committed blocks that bypassed the WAL and whose data is still in memory, by WAL position.
    bypassed_ranges: VecDeque<(WalPosition, ReplicaId, Range<u64>)>,
    budget: MemoryBudget,
    events: VecDeque<StorageEvent>,
}

impl<D: Disk> Engine<D> {
    fn new(disk: D, options: EngineOptions, state: State, wal: Wal) -> Self {
        let (chunk_bytes, budget) =
            (get_chunk_bytes(options.wal_bytes), MemoryBudget::new(options));
        Self {
            options,
            io: Io::new(disk),
            now: Duration::ZERO,
            state,
            credit: WalCredit::new(wal.get_capacity(), wal.get_full_batch_weight()),
            wal,
            stager: Stager::default(),
            priority: Priority::default(),
            timer_deadline: Duration::ZERO,
            log_failures: FailureStreak::default(),
            checkpointer: Checkpointer::default(),
            reclaimer: Reclaimer::default(),
            space: Space::default(),
            queries: Slab::new(),
            query_read_bytes: 0,
            prefetching_replicas: BTreeSet::new(),
            table_cache: budget.create_table_cache(),
            block_cache: budget.create_block_cache(),
            write_arena: Arena::new(chunk_bytes),
            io_arena: Arena::new(chunk_bytes),
            bypassed_ranges: VecDeque::new(),
            budget,
            events: VecDeque::new(),
        }
    }

    pub fn get_disk(&self) -> &D {
        &self.io.disk
    }

    pub fn get_disk_mut(&mut self) -> &mut D {
        &mut self.io.disk
    }

    /// Abandons the engine as a crash would.
    pub fn into_disk(self) -> D {
        self.io.into_disk()
    }

    /// Returns the position of the last mutation, without requesting a sync.
    pub fn get_position(&self) -> WalPosition {
        self.wal.get_position()
    }

    /// Whether unused blocks still wait to be punched.
    pub fn is_reclaiming(&self) -> bool {
        !self.reclaimer.replicas.is_empty()
            || self.state.replicas.values().any(|replica| replica.has_blocks_to_examine())
    }

    /// Returns about how many bytes of mutations no checkpoint covers yet.
    pub fn get_backlog_bytes(&self) -> u64 {
        self.wal.appended_weight - self.checkpointer.checkpointed_weight
    }

    /// Returns the size of the caches and of the buffer arenas.
    pub fn get_memory_bytes(&self) -> usize {
        self.table_cache.get_size_bytes()
            + self.block_cache.get_size_bytes()
            + self.write_arena.get_size_bytes()
            + self.io_arena.get_size_bytes()
    }

    /// Logs `mutation` if the replica exists.
    fn mutate_replica(&mut self, replica: ReplicaId, mutation: ReplicaMutation) {
        if self.state.get_replica(replica).is_some() {
            self.log_mutation(Mutation::Replica(replica, mutation));
        }
    }

    fn damage_replica(&mut self, replica: ReplicaId, reason: String) {
        if self.state.get_healthy_replica(replica).is_some() {
            tracing::error!(%replica, reason, "replica is damaged");
            self.events.push_back(StorageEvent::ReplicaDamaged { replica, reason: reason.clone() });
            self.mutate_replica(replica, ReplicaMutation::MarkDamaged(reason));
            self.wal.request_sync();
        }
    }

    /// Damages a replica whose files lack what the running checkpoint may be about to claim.
    fn damage_replica_files(&mut self, replica: ReplicaId, reason: String) {
        self.checkpointer.record_damage(replica, &reason);
        self.damage_replica(replica, reason);
    }

    /// Makes the disk's descriptor readable at `deadline`, unless an earlier timer is pending.
    fn start_timer(&mut self, deadline: Duration) {
        if self.timer_deadline <= self.now || deadline < self.timer_deadline {
            self.timer_deadline = deadline;
            let duration = deadline.saturating_sub(self.now);
            self.io.start(Purpose::Timer, Request::Sleep { duration });
        }
    }

    fn handle_completions(&mut self) {
        let is_write_back_blocking = self.is_write_back_blocking();
        while let Some((purpose, result)) =
            self.io.pop_completion(|id| self.state.needs_intact_files(id), is_write_back_blocking)
        {
            self.handle_completion(purpose, result);
        }
    }

    fn handle_completion(&mut self, purpose: Purpose, result: DiskResult) {
        match purpose {
            Purpose::Wal(write) => self.finish_wal_write(write, result),
            Purpose::Stage(write) => self.finish_staged_write(&write, result),
            Purpose::Query(read, _) => self.finish_query_read(read, result),
            Purpose::WriteBack(io) => self.finish_write_back_io(io, result),
            Purpose::Checkpoint => self.finish_checkpoint_write(result),
            Purpose::MeasureSpace { checkpointed_weight } => {
                self.finish_space_measurement(checkpointed_weight, result);
            }
            Purpose::AllocateReserveFile => {
                self.space.finish_reserve_file_allocation(result.is_ok())
            }
            Purpose::RemoveReserveFile => {
                self.space.finish_reserve_file_removal();
                self.finish_removal(result);
            }
            Purpose::Remove => self.finish_removal_step(result),
            Purpose::Punch => self.finish_punch(result),
            Purpose::Timer => {}
        }
    }

    fn finish_removal(&mut self, result: DiskResult) {
        if let Err(error) = result {
            tracing::warn!(%error, "cannot remove a file");
        }
        self.space.request_measurement();
    }
}

impl<D: Disk> Storage for Engine<D> {
    fn list_records(&self) -> Vec<(RecordKey, Bytes)> {
        self.state.records.iter().map(|(key, value)| (*key, value.clone())).collect()
    }

    fn put_record(&mut self, key: RecordKey, value: Bytes) {
        if self.checkpointer.open.must_close_before(&self.wal, value.len()) {
            self.close_generation();
        }
        self.log_mutation(Mutation::PutRecord(key, value));
    }

    fn delete_record(&mut self, key: RecordKey) {
        self.log_mutation(Mutation::DeleteRecord(key));
    }

    fn list_replicas(&self) -> Vec<ReplicaId> {
        self.state.list_replicas()
    }

    fn create_replica(&mut self, replica: ReplicaId) -> Result<(), StorageError> {
        if !self.state.replicas.contains_key(&replica) {
            self.log_mutation(Mutation::Replica(replica, ReplicaMutation::Create));
        }
        self.state.get_replica(replica).map(drop).ok_or(StorageError::Unavailable)
    }

    fn delete_replica(&mut self, replica: ReplicaId) {
        self.mutate_replica(replica, ReplicaMutation::Delete);
        // The files are removed only once the deletion is durable.
        self.wal.request_sync();
    }

    fn clear_damage(&mut self, replica: ReplicaId, max_version: LogIndex) {
        self.state.ending_salvages.remove(&replica);
        self.mutate_replica(replica, ReplicaMutation::ClearDamage);
        // A page that was unreadable gets another read, and the changes that skipped it.
        self.table_cache.remove_replicas(&[replica].into());
        self.checkpointer.require_retry();
        self.mutate_replica(replica, ReplicaMutation::RaiseMaxVersion(max_version));
    }

    fn limit_salvage(&mut self, replica: ReplicaId) {
        self.state.replicas.entry(replica).and_modify(|it| it.is_salvage_limited = true);
    }

    fn end_salvage(&mut self, replica: ReplicaId) {
        let Some(state) = self.state.get_replica(replica) else { return };
        if state.summary.extents.values().any(|extent| extent.salvaged_pages != 0) {
            self.state.ending_salvages.entry(replica).or_insert(self.state.generation);
            self.finish_salvages();
        }
    }

    fn get_last_committed_entry(&self, replica: ReplicaId) -> Option<(Epoch, LogIndex)> {
        self.state.get_replica(replica)?.last_committed_entry
    }

    fn has_lasting_defects(&self, replica: ReplicaId) -> bool {
        self.state.get_replica(replica).is_some_and(|replica| replica.has_lasting_io_error)
    }

    fn is_unwritable(&self, replica: ReplicaId) -> bool {
        self.log_failures.is_unwritable(replica)
    }

    fn has_mutation_gap(&self, replica: ReplicaId) -> bool {
        self.state.get_replica(replica).is_some_and(|replica| replica.has_mutation_gap)
    }

    fn set_priority(&mut self, priority: Priority) {
        self.priority = priority;
    }

    fn get_capacity(&self, priority: Priority) -> u64 {
        self.compute_capacity(priority)
    }

    fn stage_data(&mut self, replica: ReplicaId, first_block: u64, data: &BlockData) -> bool {
        let blocks = first_block..first_block.saturating_add(data.get_block_count());
        let is_reading_table = self.estimate_space().is_full
            && self.check_overwrite(replica, blocks) == Err(StorageError::Busy);
        self.stage_parts(replica, first_block, data) && !is_reading_table
    }

    fn append_entry(&mut self, replica: ReplicaId, entry: Entry) -> Result<(), StorageError> {
        let payload_bytes = entry.operation.get_payload_bytes() as u64;
        if payload_bytes == 0 {
            self.check_discard(replica, entry.operation.get_blocks(), false)?;
        } else if !self.has_space_for(payload_bytes) {
            self.check_overwrite(replica, entry.operation.get_blocks())?;
        }
        self.append_recovered_entry(replica, entry)
    }

    fn append_recovered_entry(
        &mut self,
        replica: ReplicaId,
        entry: Entry,
    ) -> Result<(), StorageError> {
        self.admit_changes(replica)?;
        let epoch = entry.epoch;
        self.log_change(replica, entry.into(), |change| ReplicaMutation::Append(epoch, change));
        Ok(())
    }

    fn drop_entry(&mut self, replica: ReplicaId, index: LogIndex) {
        self.mutate_replica(replica, ReplicaMutation::DropEntry(index));
    }

    fn commit_entries(&mut self, replica: ReplicaId, commit_index: LogIndex) {
        let Some(state) = self.state.get_replica(replica) else { return };
        let old_index = state.progress.commit_index;
        let applies_entry = state.has_committable_entry(commit_index);
        if applies_entry {
            self.checkpointer.open.record_change(self.now, 0);
        }
        if applies_entry || commit_index > old_index {
            self.log_mutation(Mutation::Replica(replica, ReplicaMutation::Commit(commit_index)));
        }
    }

    fn repair_blocks(
        &mut self,
        replica: ReplicaId,
        runs: Vec<BlockRun>,
    ) -> Result<(), StorageError> {
        self.admit_changes(replica)?;
        if self.estimate_space().is_full {
            for run in &runs {
                match run.get_payload_bytes() {
                    0 => self.check_discard(replica, run.get_blocks(), false)?,
                    _ => self.check_overwrite(replica, run.get_blocks())?,
                }
            }
        }
        // On a congested disk, repairs get only what entries leave. Staged ones have had their turn.
        if self.io.get_device_state() != DeviceState::Healthy
            && self.get_capacity(Priority::Background) == 0
            && !self.stager.has_replica(replica)
        {
            return Err(StorageError::Busy);
        }
        for change in split_repairs(runs) {
            self.log_change(replica, change, ReplicaMutation::Repair);
        }
        Ok(())
    }

    fn mark_complete(&mut self, replica: ReplicaId, index: LogIndex) {
        self.mutate_replica(replica, ReplicaMutation::MarkComplete(index));
    }

    fn get_progress(&self, replica: ReplicaId) -> Option<&Progress> {
        self.state.get_replica(replica).map(|replica| &replica.progress)
    }

    fn get_tail(&self, replica: ReplicaId) -> Vec<Entry> {
        self.state.get_replica(replica).map_or_else(Vec::new, |state| state.list_tail_entries())
    }

    fn get_tail_epoch(&self, replica: ReplicaId, index: LogIndex) -> Option<Epoch> {
        self.state.get_replica(replica)?.tail.get(&index).map(|(epoch, _)| *epoch)
    }

    fn get_allocated_bytes(&self, replica: ReplicaId) -> u64 {
        self.state.get_replica(replica).map_or(0, |replica| {
            // Whether an dirty block overwrites a stored one is unknown until the write-back.
            let dirty = replica.overlays.iter().map(|(_, overlay)| overlay.blocks.len() as u64);
            dirty.fold(replica.summary.data_block_count, u64::max) * BLOCK_BYTES
        })
    }

    fn get_space(&self) -> DiskSpace {
        self.estimate_space()
    }

    fn accepts_overwrites(&self) -> bool {
        !(self.space.is_exhausted && self.checkpointer.has_closed_generation())
    }

    fn accepts_discard(&mut self, replica: ReplicaId, blocks: Range<u64>) -> bool {
        self.check_discard(replica, blocks, true) != Err(StorageError::NoSpace)
    }

    fn start_query(&mut self, token: u64, replica: ReplicaId, query: Query) {
        self.admit_query(token, replica, query);
    }

    fn request_sync(&mut self) -> WalPosition {
        self.wal.request_sync()
    }

    fn get_durable_position(&self) -> WalPosition {
        self.wal.get_durable_position()
    }

    fn report_buffer_bytes(&mut self, bytes: usize) {
        self.budget.report_buffer_bytes(bytes);
    }

    fn complete(&mut self, now: Duration) {
        self.now = now;
        self.io.poll(now);
        self.handle_completions();
        self.credit.advance_time(now, self.io.get_device_state(), self.get_wal_usage());
        self.release_bypassed_data();
        self.enforce_memory_budget();
    }

    fn submit(&mut self) {
        for probe in self.checkpointer.failures.streak.take_probes(self.now, &self.state) {
            self.log_mutation(probe);
            self.wal.request_sync();
        }
        self.finish_salvages();
        self.advance_checkpoint();
        self.advance_wal();
        self.advance_staging();
        self.advance_write_back();
        self.advance_space();
        let mut deleted_replicas = BTreeSet::new();
        while let Some(replica) = self.state.pop_deleted_replica(self.wal.get_durable_position()) {
            FileId::list_replica_files(replica)
                .into_iter()
                .for_each(|file| self.reclaimer.add_orphaned_file(file));
            deleted_replicas.insert(replica);
        }
        if !deleted_replicas.is_empty() {
            self.table_cache.remove_replicas(&deleted_replicas);
            self.block_cache.remove_replicas(&deleted_replicas);
        }
        self.advance_reclaim();
        self.io.submit();
    }

    fn pop_event(&mut self) -> Option<StorageEvent> {
        self.events.pop_front()
    }
}
