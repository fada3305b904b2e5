//! qvol's storage engine: one write-ahead log (WAL) per disk in front of sparse block files.
//!
//! [`Engine`] implements [`qvol_core::Storage`] over a [`Disk`]. It has no clock or randomness of
//! its own, and threads only to prefault huge pages, so it runs unchanged in the simulator.
//! `docs/storage.md` describes the on-disk format.

mod buffer;
mod cache;
mod disk;
mod engine;
mod file_disk;
mod frame;
mod mutation;
mod overlay;
mod replay;
mod replica;
mod scan;
#[cfg(feature = "simulation")]
mod simulated_disk;
mod state;
mod table;
mod wal;

pub use buffer::Buffer;
pub use disk::*;
pub use engine::{Engine, EngineOptions, MIN_WAL_BYTES};
pub use file_disk::{Backend, FileDisk, FileDiskOptions};
#[cfg(feature = "simulation")]
pub use simulated_disk::{SimulatedDisk, SimulatedDiskOptions};

/// The version of every on-disk format in a data directory.
pub const FORMAT_VERSION: u32 = 1;
