//! The memory budget: buffers and caches share `wal_bytes` plus the sizes of the two caches.
//!
//! Buffers cannot be dropped, so under overload the caches give way. See `journal/memory-budget.md`.

use std::time::Duration;

use qvol_core::{BLOCK_SIZE, BlockChecksum, LogIndex};

use crate::{
    EngineOptions,
    buffer::{Arena, get_chunk_bytes},
    cache::PageCache,
};

pub const MAX_QUERY_COUNT: usize = 16_384;
pub const MAX_READ_BYTES: usize = 128 << 20;
/// Larger reads are streams, which would only flush the block cache.
pub const MAX_CACHED_READ_BLOCKS: u64 = 8;
/// Smaller results are copied, so that one that is kept for long does not pin a chunk of an arena.
pub const MAX_COPIED_BYTES: usize = 32 << 10;
/// All results are copied while the arena is larger: a client that does not read pins its chunks.
pub const MAX_PINNED_BYTES: usize = 64 << 20;

/// Caches and buffers are freed after this long without a write or a guest read.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// Each cache keeps its size divided by this. A table page saves far more reads than a block.
const BLOCK_CACHE_DIVISOR: usize = 16;
const TABLE_CACHE_DIVISOR: usize = 4;
/// One query can need this many at once.
const MIN_TABLE_PAGE_COUNT: usize = 128;

/// Tagged with each block's version and checksum.
pub type BlockCache = PageCache<(LogIndex, BlockChecksum)>;

fn get_table_page_limit(cache_bytes: usize) -> usize {
    (cache_bytes / BLOCK_SIZE).max(MIN_TABLE_PAGE_COUNT)
}

/// What an engine keeps in memory. Its table cache holds the pages that describe blocks.
pub struct Pools<'a, T> {
    pub table_cache: &'a mut PageCache<T>,
    pub block_cache: &'a mut BlockCache,
    pub write_arena: &'a mut Arena,
    pub io_arena: &'a mut Arena,
}

pub struct MemoryBudget {
    options: EngineOptions,
    /// The highest values of [`Self::report_buffer_bytes`] before and since `last_trim_time`.
    external_peak_bytes: [usize; 2],
    are_caches_limited: bool,
    last_use_time: Duration,
    last_trim_time: Duration,
}

impl MemoryBudget {
    pub fn new(options: EngineOptions) -> Self {
        let (external_peak_bytes, are_caches_limited, last_use_time, last_trim_time) =
            <_>::default();
        Self { options, external_peak_bytes, are_caches_limited, last_use_time, last_trim_time }
    }

    pub fn create_table_cache<T: PartialEq>(&self) -> PageCache<T> {
        let page_limit = get_table_page_limit(self.options.table_cache_bytes as usize);
        PageCache::new(page_limit, get_chunk_bytes(self.options.wal_bytes))
    }

    pub fn create_block_cache(&self) -> BlockCache {
        let page_limit = self.options.block_cache_bytes as usize / BLOCK_SIZE;
        PageCache::new(page_limit, get_chunk_bytes(self.options.wal_bytes))
    }

    /// Follows a write or a guest's read.
    pub fn record_use(&mut self, now: Duration) {
        self.last_use_time = now;
    }

    /// See [`qvol_core::Storage::report_buffer_bytes`].
    pub fn report_buffer_bytes(&mut self, bytes: usize) {
        self.external_peak_bytes[1] = self.external_peak_bytes[1].max(bytes);
    }

    /// Frees what is idle, or exceeds the budget.
    pub fn enforce<T: PartialEq>(&mut self, now: Duration, has_queries: bool, mut pools: Pools<T>) {
        if now >= self.last_use_time + IDLE_TIMEOUT && !has_queries {
            self.last_use_time = now;
            pools.table_cache.clear();
            pools.block_cache.clear();
            pools.write_arena.release();
            pools.io_arena.release();
        }
        // Guests that are nearly idle still write every few seconds.
        if now >= self.last_trim_time + IDLE_TIMEOUT {
            self.last_trim_time = now;
            self.external_peak_bytes = [self.external_peak_bytes[1], 0];
            pools.table_cache.trim();
            pools.block_cache.trim();
            pools.write_arena.trim();
            pools.io_arena.trim();
        }
        self.limit_caches(&mut pools);
    }

    /// Takes the buffers beyond the size of the WAL from the block cache, then from the table cache.
    /// What exceeds the budget even then is freed as soon as it is unused.
    fn limit_caches<T: PartialEq>(&mut self, pools: &mut Pools<T>) {
        let buffer_bytes = pools.write_arena.get_size_bytes()
            + pools.io_arena.get_size_bytes()
            + self.external_peak_bytes[0].max(self.external_peak_bytes[1]);
        let mut excess_bytes = buffer_bytes.saturating_sub(self.options.wal_bytes as usize);
        if excess_bytes == 0 && !self.are_caches_limited {
            return;
        }
        self.are_caches_limited = excess_bytes > 0;
        let mut take_excess = |cache_bytes: u64, divisor: usize| {
            let cache_bytes = cache_bytes as usize;
            let taken_bytes = excess_bytes.min(cache_bytes - cache_bytes / divisor);
            excess_bytes -= taken_bytes;
            cache_bytes - taken_bytes
        };
        let block_bytes = take_excess(self.options.block_cache_bytes, BLOCK_CACHE_DIVISOR);
        let table_bytes = take_excess(self.options.table_cache_bytes, TABLE_CACHE_DIVISOR);
        pools.block_cache.set_page_limit(block_bytes / BLOCK_SIZE);
        pools.table_cache.set_page_limit(get_table_page_limit(table_bytes));
        if excess_bytes > 0 {
            let freed_bytes = pools.io_arena.free_unused_chunks(excess_bytes);
            pools.write_arena.free_unused_chunks(excess_bytes.saturating_sub(freed_bytes));
        }
    }
}
