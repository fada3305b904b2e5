//! A map for numbered requests, which mostly start and finish in order.

use std::{collections::VecDeque, ops::Range};

/// An empty map keeps room for this many values, so that a steady load allocates nothing.
const KEPT_SLOT_COUNT: usize = 64;

/// A ring that is sorted by key. Adding the highest key and removing any take no time for the others.
/// Adding a lower key moves the values on one side of it.
#[derive(Clone, Debug, Hash)]
pub(crate) struct SequenceMap<V> {
    /// A removed value leaves `None`, but never in the first slot.
    slots: VecDeque<(u64, Option<V>)>,
    len: usize,
}

impl<V> Default for SequenceMap<V> {
    fn default() -> Self {
        Self { slots: VecDeque::new(), len: 0 }
    }
}

impl<V> SequenceMap<V> {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// Returns the index of the slot of `key`, or else the index at which it belongs.
    fn find_slot(&self, key: u64) -> Result<usize, usize> {
        match (self.slots.front(), self.slots.back()) {
            (Some((first, _)), _) if *first == key => Ok(0),
            (_, Some((last, _))) if *last >= key => {
                self.slots.binary_search_by_key(&key, |it| it.0)
            }
            _ => Err(self.slots.len()),
        }
    }

    pub fn get(&self, key: u64) -> Option<&V> {
        self.slots[self.find_slot(key).ok()?].1.as_ref()
    }

    pub fn get_mut(&mut self, key: u64) -> Option<&mut V> {
        let index = self.find_slot(key).ok()?;
        self.slots[index].1.as_mut()
    }

    pub fn contains_key(&self, key: u64) -> bool {
        self.get(key).is_some()
    }

    pub fn get_first(&self) -> Option<(u64, &V)> {
        self.slots.front().and_then(|(key, value)| Some((*key, value.as_ref()?)))
    }

    /// Returns the keys and values in order.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (u64, &V)> {
        self.slots.iter().filter_map(|(key, value)| Some((*key, value.as_ref()?)))
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (u64, &mut V)> {
        self.slots.iter_mut().filter_map(|(key, value)| Some((*key, value.as_mut()?)))
    }

    /// Returns whether `key` is new. Otherwise its value is replaced.
    pub fn insert(&mut self, key: u64, value: V) -> bool {
        let is_new = match self.find_slot(key) {
            Ok(index) => self.slots[index].1.replace(value).is_none(),
            Err(index) if index == self.slots.len() => {
                self.slots.push_back((key, Some(value)));
                true
            }
            Err(index) => {
                self.slots.insert(index, (key, Some(value)));
                true
            }
        };
        self.len += usize::from(is_new);
        is_new
    }

    pub fn remove(&mut self, key: u64) -> Option<V> {
        let index = self.find_slot(key).ok()?;
        let value = self.slots[index].1.take()?;
        self.len -= 1;
        self.remove_empty_slots();
        Some(value)
    }

    pub fn pop_first(&mut self) -> Option<(u64, V)> {
        let key = self.slots.front()?.0;
        Some((key, self.remove(key)?))
    }

    /// Passes the values within `keys` for which `is_removed` holds to `take_value`, in order.
    pub fn remove_where(
        &mut self,
        keys: Range<u64>,
        mut is_removed: impl FnMut(u64, &V) -> bool,
        mut take_value: impl FnMut(u64, V),
    ) {
        let (Ok(start) | Err(start)) = self.find_slot(keys.start);
        for (key, slot) in self.slots.range_mut(start..).take_while(|(key, _)| *key < keys.end) {
            if let Some(value) = slot.take_if(|value| is_removed(*key, value)) {
                self.len -= 1;
                take_value(*key, value);
            }
        }
        self.remove_empty_slots();
    }

    fn remove_empty_slots(&mut self) {
        while self.slots.front().is_some_and(|(_, value)| value.is_none()) {
            self.slots.pop_front();
        }
        if self.slots.len() > 2 * self.len + KEPT_SLOT_COUNT {
            self.slots.retain(|(_, value)| value.is_some());
        } else if self.slots.is_empty() {
            self.slots.shrink_to(KEPT_SLOT_COUNT);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn behaves_as_a_btree_map_and_bounds_its_empty_slots() {
        let mut rng = fastrand::Rng::with_seed(0);
        let (mut map, mut expected) = (SequenceMap::default(), BTreeMap::new());
        for step in 0..50_000 {
            let key = step / 4 + rng.u64(..40);
            match rng.u32(..16) {
                0..7 => assert_eq!(map.insert(key, step), expected.insert(key, step).is_none()),
                7..14 => assert_eq!(map.remove(key), expected.remove(&key)),
                // In the other periods, an old key holds the first slot.
                14 if step % 10_000 < 5000 => assert_eq!(map.pop_first(), expected.pop_first()),
                _ => {
                    let (keys, mut removed) = (key.saturating_sub(50)..key, Vec::new());
                    let take_value = |key, value| removed.push((key, value));
                    map.remove_where(keys.clone(), |_, value| value % 8 > 0, take_value);
                    assert!(expected.extract_if(keys, |_, value| *value % 8 > 0).eq(removed));
                }
            }
            assert!(map.iter().eq(expected.iter().map(|(key, value)| (*key, value))));
            assert_eq!(map.get_first(), map.iter().next());
            assert_eq!((map.get(key), map.len()), (expected.get(&key), expected.len()));
            assert!(map.slots.len() <= 2 * map.len() + KEPT_SLOT_COUNT);
        }
    }
}
