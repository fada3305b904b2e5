//! A deterministic simulator of qvol: the real nodes and storage engine, in virtual time, on
//! simulated disks and links. `docs/simulator.md` describes its use.
//!
//! [`World`] is the cluster, for scripted scenarios. [`run_plan`] is one randomized run.
#![forbid(unsafe_code)]

mod checks;
mod commands;
mod disk;
mod fencing;
mod fleet;
mod history;
mod history_checks;
mod identity;
mod input;
mod ledger;
mod linearizability;
mod network;
mod pattern;
mod queue;
mod random;
mod seeds;
mod snapshot_checks;
mod swarm;
mod timelines;
mod workload;
mod world;

use std::time::Duration;

pub use disk::{Damage, DiskConditions, StorageKind};
pub use fleet::{FleetOptions, Report, Scenario};
pub use history::{Access, Outcome, Request, RequestIndex};
pub use identity::{ClientIdentity, format_guest_id};
pub use network::{ANY, Action, Envelope, LinkConditions, RuleId};
pub use pattern::{MAX_FILL_BYTES, SECTOR_SIZE, Value};
pub use seeds::{Failure, run_seeds};
pub use swarm::{DiskFault, Fault, Plan, Summary, run_plan};
pub use workload::Workload;
pub use world::{
    CallToken, ClientIndex, DiskSnapshot, NodeIndex, PathDefect, Volume, VolumeIndex, World,
    WorldOptions,
};

pub const SECTORS_PER_BLOCK: u64 = qvol_core::BLOCK_SIZE as u64 / SECTOR_SIZE;

pub const fn from_millis(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

pub const fn from_micros(microseconds: u64) -> Duration {
    Duration::from_micros(microseconds)
}
