//! Restores missing and damaged blocks: resync, scrub and their pacing.

pub(super) mod background;
pub(super) mod chunk_comparison;
pub(super) mod comparison;
pub(super) mod resync;
pub(super) mod retention;
pub(super) mod scrub;
pub(super) mod throttle;
