//! Chooses the route to each peer, direct or through one other host, by the samples that it completes.
//! See `journal/path-selection.md`.
//!
//! The transport reports symptoms, runs the probes and reconnects. A symptom only starts a precheck,
//! and then perhaps a trial, so a false one costs a few frames and changes nothing.

mod precheck;
mod selector;
#[cfg(test)]
mod tests;
mod trial;

use std::time::Duration;

use serde::{Deserialize, Serialize};

pub use self::{
    precheck::{PrecheckReply, PrecheckRequest, PrecheckResult},
    selector::PathSelector,
};
use crate::NodeId;

/// Data that is unacknowledged for this long may start a trial.
pub const STALL_TIMEOUT: Duration = Duration::from_millis(100);
/// It starts a precheck, whose result is thus known in time. A delayed acknowledgement takes 40 ms.
pub const PRECHECK_DELAY: Duration = Duration::from_millis(48);
/// A single wait for a CPU can take this many times the mean.
pub const CPU_WAIT_FACTOR: u32 = 4;
/// A probe fails after this long without input. TCP repeats a lost last packet after 200 ms, so a
/// lossy path fails too.
pub const PROBE_TIMEOUT: Duration = Duration::from_millis(150);
/// No other route is compared with one whose round trip is shorter.
pub const SLOW_ROUND_TRIP: Duration = Duration::from_millis(5);

/// How two nodes reach each other. They exchange it when they connect, and both keep the greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PeerRoute {
    pub version: u64,
    /// The end that chose the relay. Only it returns to the direct path, which may work for the
    /// connections that the other end dials.
    pub owner: Option<NodeId>,
    pub relay: Option<NodeId>,
}

/// In order of urgency. The transport repeats a symptom for as long as it lasts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Symptom {
    /// A round trip exceeds [`SLOW_ROUND_TRIP`], or a dial has failed.
    Slow,
    /// The peer's process has not answered within [`PRECHECK_DELAY`]. It may only be busy.
    Unanswered,
    /// The peer's kernel has not acknowledged data within [`PRECHECK_DELAY`].
    Stalled,
}

/// The possible relays, in the order in which to try them.
#[derive(Clone, Debug, Default)]
pub struct RelayCandidates {
    pub hosts: Vec<NodeId>,
    /// This many of the first have a link to this node.
    pub linked_count: usize,
}

/// A connection of its own, which exchanges full-sized samples with `peer`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Probe {
    pub id: u64,
    pub peer: NodeId,
    pub relay: Option<NodeId>,
}

/// How far a probe has got. It ranks the routes if none completes a probe.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ProbeProgress {
    /// The peer has answered over this route, on the probe's connection or lately on a link.
    Authenticated,
    /// A full-sized sample has returned.
    Sampled,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PathAction {
    /// Over the control link to this node, if that is up. See [`PathSelector::record_precheck_reply`].
    SendPrecheck(NodeId, PrecheckRequest),
    /// Must be answered by [`PathSelector::finish_probe`], unless it is cancelled.
    StartProbe(Probe),
    CancelProbe(Probe),
    /// Replace the connections to this peer that take another route.
    SetRoute(NodeId, PeerRoute),
    /// For [`crate::Gateway::handle_relayed_answer`].
    ReportRelayedAnswer(NodeId),
}

/// A peer to which the direct path does not complete data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PathFault {
    pub peer: NodeId,
    /// The host through which data does complete. `None` if no route is known to work.
    pub relay: Option<NodeId>,
}
