//! Restores missing and damaged blocks: resync, scrub, import and their pacing.

pub(super) mod background;
pub(super) mod comparison;
pub(super) mod confirmation;
pub(super) mod import;
pub(super) mod peer_comparison;
pub(super) mod resync;
pub(super) mod retention;
mod scan_ranges;
pub(super) mod scrub;
pub(super) mod throttle;
