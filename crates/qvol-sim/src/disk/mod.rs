//! The storage under a simulated node, and the faults that it can suffer.

mod engine;
mod model;
mod observer;

use std::{any::Any, time::Duration};

pub(crate) use observer::{Observation, ObservedStorage, ReplicaRecord};
use qvol_core::{LogIndex, ReplicaId, Storage};
use qvol_storage::{DeviceCosts, EngineOptions, SimulatedDisk};

use crate::from_micros;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StorageKind {
    /// `MemoryStorage`, with latency and the weakest behavior that the crash contract allows.
    Model,
    /// The real storage engine on a simulated disk, with torn writes.
    Engine,
}

impl StorageKind {
    pub(crate) fn create_image(self, seed: u64) -> Box<dyn Image> {
        match self {
            Self::Model => Box::new(model::ModelImage::new(seed)),
            Self::Engine => Box::new(SimulatedDisk::new(seed, Default::default())),
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct DiskConditions {
    /// An operation takes between this and twice this.
    pub latency: Duration,
    /// Added to each sync, and not to reads.
    pub sync_delay: Duration,
    /// The inverse of a limit on operations a second. Only [`StorageKind::Engine`] has one.
    pub operation_time: Duration,
    /// Only [`StorageKind::Engine`] pays them.
    pub costs: DeviceCosts,
    /// No operation completes.
    pub is_stalled: bool,
    pub is_full: bool,
    /// On a disk that is full already. It lasts until a restart. Only on [`StorageKind::Engine`].
    pub lacks_map_reserve: bool,
    /// For blocks, with a reserve of 1 MiB. Only [`StorageKind::Model`] has this limit.
    pub capacity_bytes: u64,
    /// Queries fail as busy. Only on [`StorageKind::Model`].
    pub refuses_queries: bool,
}

impl Default for DiskConditions {
    fn default() -> Self {
        Self {
            latency: from_micros(100),
            sync_delay: Duration::ZERO,
            operation_time: Duration::ZERO,
            costs: DeviceCosts::default(),
            is_stalled: false,
            is_full: false,
            lacks_map_reserve: false,
            capacity_bytes: 1 << 50,
            refuses_queries: false,
        }
    }
}

/// What happens to a data directory while its node is stopped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Damage {
    /// One bit or sector of a WAL batch, most often of the last.
    WalRot,
    /// One bit of one checkpoint, or of each.
    CheckpointRot,
    TableRot,
    /// A sector of any file, until it is rewritten.
    UnreadableSector,
    /// Of any file.
    Truncation,
}

/// A disk that no process has open.
pub(crate) trait Image: Any {
    /// Loses some of what was not synced.
    fn lose_power(&mut self);
    /// Returns whether it has damaged both copies of the checkpoint, which hold the tails' blocks.
    fn inject_damage(&mut self, damage: Damage, rng: &mut fastrand::Rng) -> bool;
    /// Takes some of the files of `older`, which is an earlier copy of this disk. Returns whether
    /// the WAL is among them.
    fn restore_some_files(&mut self, older: &dyn Image, rng: &mut fastrand::Rng) -> bool;
    /// Makes one to three reads fail, after the next `skip_count`.
    fn fail_read(&mut self, skip_count: u64);
    fn open(self: Box<Self>, options: EngineOptions) -> Box<dyn Backend>;
}

/// An open disk. Its times are those of the world, not of the node.
pub(crate) trait Backend: Storage {
    fn get_next_completion(&self) -> Option<Duration>;
    fn set_conditions(&mut self, conditions: DiskConditions);
    /// Corrupts the version that is visible at `cut`. The engine also corrupts the lower ones of its layer.
    fn corrupt_block_at(&mut self, replica: ReplicaId, block: u64, cut: LogIndex);
    /// Makes the first page of the replica's table unreadable. The model has no tables.
    fn make_table_unreadable(&mut self, _replica: ReplicaId) {}
    /// Corrupts the first leaf of the replica's map. The model has no maps.
    fn corrupt_map_leaf(&mut self, _replica: ReplicaId) {}
    fn set_sync_failing(&mut self, is_failing: bool);
    /// As [`Image::fail_read`].
    fn fail_read(&mut self, skip_count: u64);
    fn copy_image(&self) -> Box<dyn Image>;
    fn into_image(self: Box<Self>) -> Box<dyn Image>;
}
