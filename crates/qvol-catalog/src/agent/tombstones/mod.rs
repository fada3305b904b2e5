//! Keeps the store and the hosts from growing with the volumes that were ever deleted.

mod pruning;
mod restored_volumes;
mod settlement;
mod stale_listings;

pub use self::pruning::MAX_STORED_TOMBSTONE_COUNT;
pub(super) use self::{
    pruning::Pruner, restored_volumes::relist_restored_volumes, settlement::run_settlement,
    stale_listings::remove_stale_listings,
};
