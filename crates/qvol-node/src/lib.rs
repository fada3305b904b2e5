//! The threads of `qvol node` and `qvol attach`.
//!
//! A [`Host`] runs the gateway and each of its [`Shards`] in an event loop of its own, so a disk can
//! stall only its own shard. This crate does not depend on the catalog's store, so I/O cannot come to
//! depend on it.
#![deny(unsafe_code)]

mod catalog_cache;
mod clients;
mod disk_watch;
mod event_loop;
mod fallback;
mod gateway_actor;
mod handle;
mod host;
mod idle_cores;
mod load;
mod marker_files;
mod marker_format;
mod marker_writer;
mod options;
mod restart;
mod shard_actor;
mod shards;
mod shared_thread;

pub use catalog_cache::{ADDRESS_FILE, CATALOG_FILE, load_catalog};
pub use disk_watch::{FileCheck, FileState};
pub use handle::{CatalogHandle, Handle};
pub use host::Host;
pub use marker_files::lacks_markers;
pub use options::{MarkerOptions, NbdOptions, Options};
pub use restart::{RestartError, SavedHost, SuspendedHost, suspend_host};
pub use shards::{DiskOpenError, DiskOpener, ShardError, Shards};
