//! qvol's storage engine: one write-ahead log (WAL) per disk in front of sparse block files.
//!
//! [`Engine`] implements [`qvol_core::Storage`] over a [`Disk`]. It has no clock or randomness of
//! its own, and threads only to prefault huge pages, so it runs unchanged in the simulator.
//! `docs/storage.md` describes the on-disk format.

mod any_engine;
mod blocking;
mod buffer;
mod cache;
mod checkpoint_copies;
mod disk;
mod engine;
mod file_disk;
mod flow;
mod format_1;
mod frame;
mod generation;
mod io;
mod legacy_checkpoints;
mod mapped;
mod memory;
mod mutation;
mod overlay;
mod replica;
mod replica_log;
mod scan;
#[cfg(feature = "simulation")]
mod simulated_disk;
mod state;
mod streaming;
mod table;
mod wal;
mod write_counts;

pub use any_engine::AnyEngine;
pub use buffer::Buffer;
pub use disk::*;
pub use engine::{Engine, EngineOptions, Layout, MIN_WAL_BYTES};
pub use file_disk::{
    Backend, FileDisk, FileDiskOptions, FileMonitor, MAPPED_DIRECTORY, pin_files, unpin_files,
};
#[cfg(feature = "simulation")]
pub use mapped::BlockLocations;
pub use mapped::{MappedEngine, SpaceReport};
#[cfg(feature = "simulation")]
pub use simulated_disk::{DeviceCosts, SectorDefect, SimulatedDisk, SimulatedDiskOptions};

/// The version in a data directory's `format` file. It also covers the values of records.
pub const DIRECTORY_VERSION: u32 = 8;
/// The same in the mapped layout.
pub const MAPPED_DIRECTORY_VERSION: u32 = 9;
/// The version of frames and tables. Version 1 is migrated at start.
pub const FORMAT_VERSION: u32 = 4;
/// The version of checkpoints in the mapped layout.
pub const MAPPED_FORMAT_VERSION: u32 = 8;
/// Its predecessor, which only lacks the extensions.
const UNEXTENDED_MAPPED_FORMAT_VERSION: u32 = 5;
/// The first versions with stamps, in each layout. They differ only in having CRC32Cs for all blocks, and no hash of
/// a checkpoint's payloads, so a start converts nothing.
const LEGACY_FORMAT_VERSION: u32 = 2;
const LEGACY_MAPPED_FORMAT_VERSION: u32 = 3;
