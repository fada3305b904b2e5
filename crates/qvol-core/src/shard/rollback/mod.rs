//! Detects that a disk or a replica has lost acknowledged state. `docs/rollbacks.md` has the rules.
//!
//! Evidence describes votes. Each replica belongs to a *cohort*, whose *stamp* names its members'
//! last vote. Markers and witnesses keep the stamps, and a cohort is lost if the disk's history
//! lacks one of them. A start alone advances no stamp, so a copy never disqualifies its original.

pub(super) mod cohorts;
pub(crate) mod config_evidence;
pub(super) mod deletions;
pub(super) mod divergence;
pub(super) mod doubt;
pub(crate) mod history;
pub(crate) mod marker;
mod migration;
pub(super) mod start;
pub(super) mod verdict;
pub(super) mod witness_check;
pub(crate) mod witnesses;
