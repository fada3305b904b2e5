//! The mapped layout: all replicas share a few large files, and a map says where each block is.
//!
//! From the bottom: the [`allocator`], which [`space`] supplies; the [`map`]; each [`replica`]'s
//! overlays; then the [`placer`] for writes, [`query`] for reads, and the [`checkpoint`] with its
//! [`write_back`]. None of them does I/O: they queue requests, and the [`engine`] runs those.
//! See `docs/storage.md`.

mod allocator;
mod archive;
mod check;
mod checkpoint;
mod discard_backlog;
mod engine;
pub(crate) mod extensions;
mod fragments;
mod leaks;
pub(crate) mod map;
mod overlay;
mod placer;
mod purpose;
mod query;
mod recovery;
pub(crate) mod replica;
mod rewriter;
pub(crate) mod run;
mod run_index;
mod scan;
mod space;
mod staging;
pub(crate) mod store;
mod tails;
mod transaction;
mod tree_layers;
mod view;
mod write_back;
mod writers;

#[cfg(feature = "simulation")]
pub use self::{check::BlockLocations, map::page::MAGIC as MAP_PAGE_MAGIC};
pub use self::{check::SpaceReport, engine::MappedEngine};
