//! qvol's storage engine: one write-ahead log (WAL) per disk in front of sparse block files.
//!
//! [`Engine`] implements [`qvol_core::Storage`] over a [`Disk`]. It has no clock, thread or
//! randomness of its own, so it runs unchanged on real files and in the simulator.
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

/// Experimental switches.
pub mod tuning {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
    const NAMES: [&str; 11] = [
        "QD", "AHEAD", "BATCH", "STARTED", "PACE", "PUNCH", "DSYNC", "BYPASS", "BUFFERED", "LOG",
        "DEFER",
    ];
    static VALUES: [AtomicUsize; 11] = [const { AtomicUsize::new(usize::MAX) }; 11];
    #[inline(always)]
    pub fn get_value(name: &str, default: usize) -> usize {
        let value = VALUES[NAMES.iter().position(|other| *other == name).unwrap()].load(Relaxed);
        if value == usize::MAX { default } else { value }
    }
    pub fn set_values(settings: &[&str]) {
        for (name, value) in NAMES.iter().zip(&VALUES) {
            let text = settings.iter().find_map(|word| word.strip_prefix(name)?.strip_prefix('='));
            value.store(text.map_or(usize::MAX, |text| text.parse().unwrap()), Relaxed);
        }
    }
}
#[macro_export]
macro_rules! tune {
    ($name:literal, $default:expr) => {
        $crate::tuning::get_value($name, $default)
    };
}
