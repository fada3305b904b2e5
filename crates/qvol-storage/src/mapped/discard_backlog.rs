//! Bounds the large discards that checkpoints store because no write-back has applied them yet.
//!
//! Each replica has an equal share, which its controller learns as credit. So a discard waits before it
//! has an index, where it blocks no write, and only for the backlog of its own volume.

use std::ops::Range;

use qvol_core::{MAX_ENTRY_BLOCKS, ReplicaId};

use super::{replica::Replica, store::Store};

/// The shares add up to this. A deferred discard takes under 64 bytes of a checkpoint.
const DISCARDS_PER_CHECKPOINT_BLOCK: usize = 2;
/// Each write-back copies and encodes the backlog, so one replica gets only a part even if it is alone.
const MIN_SHARE_COUNT: usize = 8;
/// A resync waits at this many shares, well before the replica's entries would be refused.
pub const MAX_REPAIR_SHARE_COUNT: usize = 2;
/// Only a controller that ignores the credit, as those before 0.3.0 do, gets this far.
pub const MAX_ENTRY_SHARE_COUNT: usize = 4;

fn get_total_limit(store: &Store) -> usize {
    DISCARDS_PER_CHECKPOINT_BLOCK * store.space.get_checkpoint_block_count() as usize
}

fn get_share(store: &Store) -> usize {
    (get_total_limit(store) / store.state.replicas.len().max(MIN_SHARE_COUNT)).max(1)
}

/// Returns the replica `id`, if it may defer discards.
fn find_layered_replica(store: &Store, id: ReplicaId) -> Option<&Replica> {
    store.state.get_replica(id).filter(|replica| !replica.get_layers().is_flat())
}

/// See [`qvol_core::Storage::get_discard_credit`].
pub fn get_discard_credit(store: &Store, id: ReplicaId) -> Option<u32> {
    let count = find_layered_replica(store, id)?.count_pending_discards();
    // The guest's requests time out, and share a queue with its writes, so its discards never stop.
    Some(get_share(store).saturating_sub(count).max(1) as u32)
}

/// Whether the discards of `replica` are about to wait for the next write-back.
pub fn has_discard_backlog(store: &Store, replica: &Replica) -> bool {
    replica.damage.is_none() && 2 * replica.count_pending_discards() > get_share(store)
}

/// Whether a discard of `blocks` fits, if the replica may take `share_count` shares of an exhausted total.
pub fn has_backlog_room(
    store: &Store,
    id: ReplicaId,
    blocks: &Range<u64>,
    share_count: usize,
) -> bool {
    store.deferred_discard_count <= get_total_limit(store)
        || blocks.end - blocks.start <= MAX_ENTRY_BLOCKS
        || find_layered_replica(store, id).is_none_or(|replica| {
            replica.get_tree_layers().deferred_discards.len() <= share_count * get_share(store)
        })
}
