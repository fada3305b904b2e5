//! The engine's settings.

/// Holds a generation, the largest entry, and the gap that such an entry leaves at the ring's end.
pub const MIN_WAL_BYTES: u64 = 1 << 20;
/// A record must take under half of the WAL. This suffices for the largest that a node stores.
pub const MIN_NODE_WAL_BYTES: u64 = 2 << 20;

#[derive(Clone, Copy, Debug)]
pub struct EngineOptions {
    /// Also bounds the memory of dirty writes, and the work of a restart. A change takes effect
    /// at the first start that has the free space for it.
    pub wal_bytes: u64,
    /// Holds pages of the maps.
    pub table_cache_bytes: u64,
    pub block_cache_bytes: u64,
    /// Writes of at least this many blocks bypass the WAL if they can, and so are written once.
    pub min_extent_blocks: u64,
    /// From this many blocks of small writes a second on, dense overwrites go to new, adjacent addresses,
    /// and are rewritten in order later. On a slow device any rate suffices. `u64::MAX` keeps all in place,
    /// and 0 appends all that are dense. See `journal/appended-overwrites.md`.
    pub min_append_rate: u64,
}

impl Default for EngineOptions {
    fn default() -> Self {
        Self {
            wal_bytes: 256 << 20,
            table_cache_bytes: 128 << 20,
            block_cache_bytes: 256 << 20,
            min_extent_blocks: 16,
            min_append_rate: 12_000,
        }
    }
}

impl EngineOptions {
    /// The smallest sizes, so that short runs wrap the WAL and evict from the caches.
    pub fn for_simulation() -> Self {
        Self {
            wal_bytes: MIN_WAL_BYTES,
            table_cache_bytes: 0,
            block_cache_bytes: 64 << 10,
            min_extent_blocks: 8,
            min_append_rate: 12_000,
        }
    }
}
