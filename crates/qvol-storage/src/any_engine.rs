//! Opens a disk with the engine of its layout.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use bytes::Bytes;
use qvol_core::{
    BlockData, BlockRun, DiskSpace, Entry, Epoch, LogIndex, Operation, Priority, Progress, Query,
    RecordKey, ReplicaId, Storage, StorageError, StorageEvent, WalPosition,
};

use crate::{
    Disk, Engine, EngineOptions, FileId, Layout, MAPPED_DIRECTORY_VERSION, MAPPED_FORMAT_VERSION,
    MappedEngine, OpenError, checkpoint_copies::StoredCheckpoint,
};

pub enum AnyEngine<D> {
    Sparse(Box<Engine<D>>),
    Mapped(Box<MappedEngine<D>>),
}

/// Defines methods that call those of the same name of the engine.
macro_rules! forward {
    ($($visibility:vis fn $name:ident($self:ident: $receiver:ty $(, $argument:ident: $type:ty)*) $(-> $result:ty)?;)*) => {$(
        $visibility fn $name($self: $receiver $(, $argument: $type)*) $(-> $result)? {
            match $self {
                Self::Sparse(engine) => engine.$name($($argument),*),
                Self::Mapped(engine) => engine.$name($($argument),*),
            }
        }
    )*};
}

/// Returns the layout of a disk whose format file is missing or damaged, if one of `files` shows it.
fn infer_layout(disk: &mut impl Disk, files: &BTreeMap<FileId, u64>) -> Option<Layout> {
    match StoredCheckpoint::read(disk, files, MAPPED_FORMAT_VERSION) {
        Ok(Some(_)) => Some(Layout::Mapped),
        Err(OpenError::Undecodable { .. }) => Some(Layout::Sparse),
        _ => files.keys().find_map(|file| match file {
            FileId::Data(_) | FileId::Space => Some(Layout::Mapped),
            FileId::Table(_) | FileId::Blocks(..) | FileId::Reserve => Some(Layout::Sparse),
            FileId::Wal | FileId::Checkpoint(_) => None,
        }),
    }
}

impl<D: Disk> AnyEngine<D> {
    /// Opens `disk`, initializing it with `options.layout` if it is empty. This blocks.
    pub fn open(mut disk: D, options: EngineOptions) -> Result<Self, OpenError> {
        let files = BTreeMap::from_iter(disk.list_files()?);
        let layout = match disk.read_format() {
            Some(3 | 5 | 7 | MAPPED_DIRECTORY_VERSION) => Layout::Mapped,
            _ if files.is_empty() => options.layout,
            Some(_) => Layout::Sparse,
            None => infer_layout(&mut disk, &files).unwrap_or(options.layout),
        };
        Ok(match layout {
            Layout::Sparse => Self::Sparse(Box::new(Engine::open(disk, options)?)),
            Layout::Mapped => Self::Mapped(Box::new(MappedEngine::open(disk, options)?)),
        })
    }

    pub fn get_layout(&self) -> Layout {
        if matches!(self, Self::Sparse(_)) { Layout::Sparse } else { Layout::Mapped }
    }

    forward! {
        pub fn get_disk(self: &Self) -> &D;
        pub fn get_disk_mut(self: &mut Self) -> &mut D;
        pub fn into_disk(self: Self) -> D;
        pub fn get_position(self: &Self) -> WalPosition;
        pub fn is_reclaiming(self: &Self) -> bool;
        pub fn get_backlog_bytes(self: &Self) -> u64;
        pub fn get_memory_bytes(self: &Self) -> usize;
    }
}

#[deny(clippy::missing_trait_methods)]
impl<D: Disk> Storage for AnyEngine<D> {
    forward! {
        fn list_records(self: &Self) -> Vec<(RecordKey, Bytes)>;
        fn put_record(self: &mut Self, key: RecordKey, value: Bytes);
        fn delete_record(self: &mut Self, key: RecordKey);
        fn list_replicas(self: &Self) -> Vec<ReplicaId>;
        fn create_replica(self: &mut Self, replica: ReplicaId) -> Result<(), StorageError>;
        fn delete_replica(self: &mut Self, replica: ReplicaId);
        fn clear_damage(self: &mut Self, replica: ReplicaId, max_version: LogIndex);
        fn limit_salvage(self: &mut Self, replica: ReplicaId);
        fn end_salvage(self: &mut Self, replica: ReplicaId);
        fn get_last_committed_entry(self: &Self, replica: ReplicaId) -> Option<(Epoch, LogIndex)>;
        fn has_lasting_defects(self: &Self, replica: ReplicaId) -> bool;
        fn is_unwritable(self: &Self, replica: ReplicaId) -> bool;
        fn is_write_back_failing(self: &Self) -> bool;
        fn has_mutation_gap(self: &Self, replica: ReplicaId) -> bool;
        fn set_priority(self: &mut Self, priority: Priority);
        fn estimate_cost(self: &Self, replica: ReplicaId, operation: &Operation) -> u64;
        fn estimate_query_cost(self: &Self, replica: ReplicaId, query: &Query) -> u64;
        fn get_capacity(self: &Self, priority: Priority) -> u64;
        fn stage_data(self: &mut Self, replica: ReplicaId, first_block: u64, data: &BlockData) -> bool;
        fn append_entry(self: &mut Self, replica: ReplicaId, entry: Entry) -> Result<(), StorageError>;
        fn append_recovered_entry(self: &mut Self, replica: ReplicaId, entry: Entry) -> Result<(), StorageError>;
        fn drop_entry(self: &mut Self, replica: ReplicaId, index: LogIndex);
        fn commit_entries(self: &mut Self, replica: ReplicaId, commit_index: LogIndex);
        fn repair_blocks(self: &mut Self, replica: ReplicaId, runs: Vec<BlockRun>) -> Result<(), StorageError>;
        fn mark_complete(self: &mut Self, replica: ReplicaId, index: LogIndex);
        fn get_progress(self: &Self, replica: ReplicaId) -> Option<&Progress>;
        fn get_tail(self: &Self, replica: ReplicaId) -> Vec<Entry>;
        fn get_tail_epoch(self: &Self, replica: ReplicaId, index: LogIndex) -> Option<Epoch>;
        fn get_allocated_bytes(self: &Self, replica: ReplicaId) -> u64;
        fn get_space(self: &Self) -> DiskSpace;
        fn accepts_overwrites(self: &Self) -> bool;
        fn accepts_discard(self: &mut Self, replica: ReplicaId, blocks: Range<u64>) -> bool;
        fn start_query(self: &mut Self, token: u64, replica: ReplicaId, query: Query);
        fn request_sync(self: &mut Self) -> WalPosition;
        fn get_durable_position(self: &Self) -> WalPosition;
        fn report_buffer_bytes(self: &mut Self, bytes: usize);
        fn complete(self: &mut Self, now: Duration);
        fn submit(self: &mut Self);
        fn pop_event(self: &mut Self) -> Option<StorageEvent>;
    }
}
