//! Exports and imports image files with QEMU's tools. `docs/snapshots.md` describes the files.

pub mod export;
mod image;
pub mod import;
pub mod tools;
