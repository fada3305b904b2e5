//! Moves replicas: off hosts that drain, out of shared racks, and off disks that fill.
//!
//! A controller finishes each move by itself, so a round of the rebalancer depends only on what the
//! hosts report. Two rebalancers at once cost moves, and no data.

pub(super) mod drain;
mod layout;
mod planner;
mod rebalancer;

pub(super) use self::rebalancer::run_rebalancer;
pub use self::{
    layout::{DiskId, DiskLayout, Layout, LayoutBuilder, ReplicaLayout, VolumeLayout},
    planner::{MoveReason, PlannedMove, plan_moves},
};
