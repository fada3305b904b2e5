//! Exports and imports image files. `docs/snapshots.md` describes the files.

mod chain;
pub mod export;
mod image;
pub mod import;
mod labels;
mod qcow2;
pub mod tools;
mod writer;
