//! The qvol protocol: frontend, controller and replica state machines, with no I/O, clock or thread.
//!
//! [`Node`] is the entry point. `docs/architecture.md` describes the protocol.
#![forbid(unsafe_code)]

mod block;
mod call;
mod catalog;
mod client;
mod client_id;
mod command;
mod config;
mod context;
mod controller;
mod deferred;
mod directory;
mod frontend;
mod history;
mod ids;
mod incident;
mod marker;
mod memory_storage;
mod message;
mod message_bounds;
mod metrics;
#[cfg(test)]
mod model_check;
mod node;
mod patch;
mod peers;
mod placement;
mod replica;
mod resolution;
mod routes;
mod search;
mod selector;
mod settings;
mod status;
mod storage;
mod takeover;
mod timing;
mod witness;
mod writer;

pub use block::*;
pub use call::*;
pub use catalog::*;
pub use client::*;
pub use client_id::{ClientId, NamespacedPid, ProcessId};
pub use command::*;
pub use config::*;
pub use history::{EpochArchive, EpochHistory};
pub use ids::*;
pub use incident::{Incident, IncidentKind};
pub use marker::{DiskEvidence, DiskMarker, MarkerState, WalIdentity};
pub use memory_storage::*;
pub use message::*;
pub use metrics::*;
pub use node::*;
pub use patch::Patch;
pub use placement::*;
pub use replica::RecordError;
pub use replica::VersionList;
pub use search::{Broadcast, BroadcastBatch, SearchResult, SearchTarget};
pub use selector::VolumeSelector;
pub use settings::*;
pub use status::*;
pub use storage::*;
pub use witness::{DiskHistory, DiskPosition};
pub use writer::*;
