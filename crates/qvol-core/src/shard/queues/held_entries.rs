//! The indexes of the entries that wait in a shard's write queue.

use std::{collections::VecDeque, ops::RangeInclusive};

use rustc_hash::FxHashMap;

use crate::{LogIndex, ReplicaId};

/// Entries nearly always arrive and leave in the order of their indexes, which a ring does in constant time.
#[derive(Clone, Debug, Default)]
pub(super) struct HeldEntries {
    /// Each is sorted. An empty one is kept for its allocation, until [`Self::remove_replica`].
    by_replica: FxHashMap<ReplicaId, VecDeque<LogIndex>>,
}

impl HeldEntries {
    pub fn contains(&self, replica: ReplicaId, index: LogIndex) -> bool {
        self.by_replica.get(&replica).is_some_and(|indexes| {
            indexes.back() >= Some(&index) && indexes.binary_search(&index).is_ok()
        })
    }

    pub fn insert(&mut self, replica: ReplicaId, index: LogIndex) {
        let indexes = self.by_replica.entry(replica).or_default();
        if indexes.back() < Some(&index) {
            indexes.push_back(index);
        } else if let Err(position) = indexes.binary_search(&index) {
            indexes.insert(position, index);
        }
    }

    pub fn remove(&mut self, replica: ReplicaId, index: LogIndex) {
        if let Some(indexes) = self.by_replica.get_mut(&replica)
            && indexes.pop_front_if(|first| *first == index).is_none()
            && let Ok(position) = indexes.binary_search(&index)
        {
            indexes.remove(position);
        }
    }

    /// Returns the lowest and the highest index.
    pub fn find_indexes(&self, replica: ReplicaId) -> Option<RangeInclusive<LogIndex>> {
        let indexes = self.by_replica.get(&replica)?;
        Some(*indexes.front()?..=*indexes.back()?)
    }

    /// Returns whether it has removed any.
    pub fn remove_through(&mut self, replica: ReplicaId, last_index: LogIndex) -> bool {
        self.by_replica.get_mut(&replica).is_some_and(|indexes| {
            indexes.drain(..indexes.partition_point(|index| *index <= last_index)).count() > 0
        })
    }

    pub fn remove_replica(&mut self, replica: ReplicaId) {
        self.by_replica.remove(&replica);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn behaves_as_a_set_in_any_order_of_indexes() {
        let mut rng = fastrand::Rng::with_seed(0);
        let (mut held, mut model, replica) =
            (HeldEntries::default(), BTreeSet::new(), ReplicaId(1));
        for _ in 0..10_000 {
            let index = rng.u64(..20);
            assert_eq!(held.contains(replica, index), model.contains(&index));
            match rng.u8(..10) {
                0 => {
                    let removed_count = model.extract_if(..=index, |_| true).count();
                    assert_eq!(held.remove_through(replica, index), removed_count > 0);
                }
                1..4 => {
                    held.remove(replica, index);
                    model.remove(&index);
                }
                _ => {
                    held.insert(replica, index);
                    model.insert(index);
                }
            }
            let expected = model.first().zip(model.last()).map(|(first, last)| *first..=*last);
            assert_eq!(held.find_indexes(replica), expected);
        }
    }
}
