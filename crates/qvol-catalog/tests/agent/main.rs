//! The agent against real nodes and the in-memory store. All times are virtual.

mod bursts;
mod cluster;
mod deletion;
mod drains;
mod intents;
mod lookups;
mod names;
mod operations;
mod random;
mod repair;
mod reporting;
mod retirement;
mod store_outages;
mod tombstones;
mod upgrade;

use std::time::Duration;

/// Covers an election, a report, a repair and the retention of cached names.
const CONVERGENCE_TIME: Duration = Duration::from_secs(100);

const fn from_secs(count: u64) -> Duration {
    Duration::from_secs(count)
}
