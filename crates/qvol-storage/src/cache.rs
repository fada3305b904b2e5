//! A bounded cache of 4 KiB pages with CLOCK eviction.

use qvol_core::{BLOCK_SIZE, ReplicaId};
use rustc_hash::FxHashMap;

use crate::buffer::{Arena, Buffer};

/// A replica, and the index of a page or block in it.
pub type CacheKey = (ReplicaId, u64);

struct Slot<T> {
    key: CacheKey,
    tag: T,
    page: Buffer,
    is_referenced: bool,
}

/// A page is found only with the tag that it was inserted with, so a tag that identifies the
/// content makes invalidation unnecessary.
pub struct PageCache<T> {
    page_limit: usize,
    chunk_bytes: usize,
    arena: Arena,
    /// Never iterated, so its order cannot affect a simulation.
    indexes: FxHashMap<CacheKey, usize>,
    slots: Vec<Slot<T>>,
    hand: usize,
}

impl<T: PartialEq> PageCache<T> {
    pub fn new(page_limit: usize, chunk_bytes: usize) -> Self {
        let arena = Arena::new(chunk_bytes);
        Self {
            page_limit,
            chunk_bytes,
            arena,
            indexes: FxHashMap::default(),
            slots: Vec::new(),
            hand: 0,
        }
    }

    pub fn get(&mut self, key: CacheKey, tag: T) -> Option<&[u8]> {
        let slot = &mut self.slots[*self.indexes.get(&key)?];
        slot.is_referenced = true;
        (slot.tag == tag).then_some(&slot.page)
    }

    pub fn insert(&mut self, key: CacheKey, tag: T, page: &[u8]) {
        let index = if let Some(&index) = self.indexes.get(&key) {
            index
        } else if self.slots.len() < self.page_limit {
            self.indexes.insert(key, self.slots.len());
            self.slots.push(Slot { key, tag, page: self.arena.copy(page), is_referenced: false });
            return;
        } else if self.slots.is_empty() {
            return;
        } else {
            let index = self.evict_slot();
            self.indexes.insert(key, index);
            index
        };
        let slot = &mut self.slots[index];
        (slot.key, slot.tag) = (key, tag);
        slot.page[..BLOCK_SIZE].copy_from_slice(page);
    }

    /// Forgets the page. Its slot is reused by a later eviction.
    pub fn remove(&mut self, key: CacheKey) {
        self.indexes.remove(&key);
    }

    /// Drops all pages and frees their memory.
    pub fn clear(&mut self) {
        *self = Self::new(self.page_limit, self.chunk_bytes);
    }

    fn evict_slot(&mut self) -> usize {
        loop {
            let index = self.hand;
            self.hand = (index + 1) % self.slots.len();
            let slot = &mut self.slots[index];
            if !std::mem::take(&mut slot.is_referenced) {
                if self.indexes.get(&slot.key) == Some(&index) {
                    self.indexes.remove(&slot.key);
                }
                return index;
            }
        }
    }
}
