//! Exports and imports image files. `docs/snapshots.md` describes the files.

mod chain;
pub mod export;
mod image;
pub mod import;
mod labels;
mod proxy;
mod qcow2;
mod snapshot_checksum;
pub mod tools;
