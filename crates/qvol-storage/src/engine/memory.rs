//! The memory budget: buffers and caches share `wal_bytes` plus the sizes of the two caches.
//!
//! Buffers cannot be dropped, so under overload the caches give way. See `journal/memory-budget.md`.

use std::time::Duration;

use bytes::Bytes;
use qvol_core::BLOCK_SIZE;

use super::Engine;
use crate::{Disk, overlay::Content, table::EXTENT_PAGES};

/// Caches and buffers are freed after this long without a write or a guest read.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// Each cache keeps its size divided by this. A table page saves far more reads than a block.
const BLOCK_CACHE_DIVISOR: usize = 16;
const TABLE_CACHE_DIVISOR: usize = 4;

pub fn get_table_page_limit(cache_bytes: usize) -> usize {
    // A query needs the pages of up to two extents at once.
    (cache_bytes / BLOCK_SIZE).max(2 * EXTENT_PAGES as usize)
}

impl<D: Disk> Engine<D> {
    /// Drops the data of blocks that are durable on their side. That leaves them as a restart would.
    pub(super) fn release_bypassed_data(&mut self) {
        let durable_position = self.wal.get_durable_position();
        while let Some((_, id, blocks)) =
            self.bypassed_ranges.pop_front_if(|(position, ..)| *position <= durable_position)
        {
            let replica = self.state.replicas.get_mut(&id);
            let Some(replica) = replica.filter(|replica| !replica.has_failed_bypass) else {
                continue;
            };
            for (_, overlay) in &mut replica.overlays {
                for (_, block) in overlay.blocks.range_mut(blocks.clone()) {
                    if let Content::Data { side: Some(_), bytes, .. } = &mut block.content
                        && block.position <= durable_position
                    {
                        *bytes = Bytes::new();
                    }
                }
            }
        }
    }

    /// Takes the buffers beyond the size of the WAL from the block cache, then from the table cache.
    /// What exceeds the budget even then is freed as soon as it is unused.
    pub(super) fn limit_caches(&mut self) {
        let buffer_bytes = self.write_arena.get_size_bytes()
            + self.io_arena.get_size_bytes()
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
        self.block_cache.set_page_limit(block_bytes / BLOCK_SIZE);
        self.table_cache.set_page_limit(get_table_page_limit(table_bytes));
        if excess_bytes > 0 {
            let freed_bytes = self.io_arena.free_unused_chunks(excess_bytes);
            self.write_arena.free_unused_chunks(excess_bytes.saturating_sub(freed_bytes));
        }
    }

    pub(super) fn release_idle_memory(&mut self) {
        if self.now >= self.last_use_time + IDLE_TIMEOUT && self.queries.is_empty() {
            self.last_use_time = self.now;
            self.table_cache.clear();
            self.block_cache.clear();
            self.write_arena.release();
            self.io_arena.release();
        }
        // Guests that are nearly idle still write every few seconds.
        if self.now >= self.last_trim_time + IDLE_TIMEOUT {
            self.last_trim_time = self.now;
            self.external_peak_bytes = [self.external_peak_bytes[1], 0];
            self.table_cache.trim();
            self.block_cache.trim();
            self.write_arena.trim();
            self.io_arena.trim();
        }
    }
}
