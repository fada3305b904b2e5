//! The qvol protocol: frontend, controller and replica state machines, with no I/O, clock or thread.
//!
//! [`Gateway`] and [`Shard`] are the entry points. `docs/architecture.md` describes the protocol.
#![forbid(unsafe_code)]

mod block;
mod call;
mod catalog;
mod client;
mod client_id;
mod clock;
mod context;
mod deferred;
mod discovery;
pub mod flow;
mod gateway;
mod ids;
mod incident;
mod marker;
mod memory_storage;
mod metrics;
#[cfg(test)]
mod model_check;
mod patch;
mod placement;
mod protocol;
mod selector;
mod settings;
mod shard;
mod status;
mod storage;
mod timing;
mod witness;

pub use block::*;
pub use call::*;
pub use catalog::*;
pub use client::*;
pub use client_id::{ClientId, NamespacedPid, ProcessId};
pub use discovery::search::{Broadcast, BroadcastBatch, SearchResult, SearchTarget};
pub use gateway::{Event, Gateway, GatewayOptions, Role};
pub use ids::*;
pub use incident::{Incident, IncidentKind};
pub use marker::{DiskEvidence, DiskMarker, MarkerState, WalIdentity};
pub use memory_storage::*;
pub use metrics::*;
pub use patch::Patch;
pub use placement::*;
pub use protocol::command::*;
pub use protocol::config::*;
pub use protocol::endpoint::{Endpoint, Part, Slot};
pub use protocol::history::{EpochArchive, EpochHistory};
pub use protocol::limits::{VolumeLimits, Weight};
pub use protocol::message::*;
pub use protocol::rollbacks::RollbackEvidence;
pub use protocol::updates::{GatewayUpdate, ShardUpdate};
pub use protocol::writer::*;
pub use selector::VolumeSelector;
pub use settings::*;
pub use shard::{RecordError, Shard, ShardOptions, VersionList};
pub use status::*;
pub use storage::*;
pub use witness::{DiskHistory, DiskPosition};
