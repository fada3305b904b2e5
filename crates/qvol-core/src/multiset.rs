//! A set that counts its insertions, for what many replicas have in common.

use std::collections::{BTreeMap, btree_map::Entry};

#[derive(Clone, Debug)]
pub(crate) struct Multiset<K>(BTreeMap<K, usize>);

impl<K> Default for Multiset<K> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<K: Copy + Ord> Multiset<K> {
    pub fn insert_all(&mut self, keys: impl IntoIterator<Item = K>) {
        keys.into_iter().for_each(|key| *self.0.entry(key).or_default() += 1);
    }

    /// Undoes one insertion of each of `keys`.
    pub fn remove_all(&mut self, keys: impl IntoIterator<Item = K>) {
        for key in keys {
            match self.0.entry(key) {
                Entry::Occupied(entry) if *entry.get() == 1 => _ = entry.remove(),
                entry => _ = entry.and_modify(|count| *count -= 1),
            }
        }
    }

    /// Returns each key once, in order.
    pub fn list_keys(&self) -> impl ExactSizeIterator<Item = K> {
        self.0.keys().copied()
    }
}
