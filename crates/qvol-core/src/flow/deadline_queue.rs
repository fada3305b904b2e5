//! The timers of one event loop.

use std::{cmp::Reverse, fmt::Debug, hash::Hash, time::Duration};

use keyed_priority_queue::KeyedPriorityQueue;
use rustc_hash::FxBuildHasher;

/// At most one deadline for each key. A timer that is no longer needed is removed, so that it does
/// not wake the thread.
#[derive(Clone, Debug)]
pub(crate) struct DeadlineQueue<K: Copy + Ord + Hash + Debug> {
    heap: KeyedPriorityQueue<K, Reverse<(Duration, K)>, FxBuildHasher>,
}

impl<K: Copy + Ord + Hash + Debug> Default for DeadlineQueue<K> {
    fn default() -> Self {
        Self { heap: KeyedPriorityQueue::with_hasher(FxBuildHasher) }
    }
}

impl<K: Copy + Ord + Hash + Debug> DeadlineQueue<K> {
    /// Replaces or removes the deadline of `key`.
    pub fn set_deadline(&mut self, key: K, deadline: Option<Duration>) {
        match deadline {
            Some(deadline) => self.heap.push(key, Reverse((deadline, key))),
            None => self.heap.remove(&key),
        };
    }

    /// Returns `Duration::MAX` if there is none.
    pub fn get_next_deadline(&self) -> Duration {
        self.heap.peek().map_or(Duration::MAX, |(_, Reverse((deadline, _)))| *deadline)
    }

    pub fn pop_due(&mut self, now: Duration) -> Option<K> {
        (self.get_next_deadline() <= now).then(|| self.heap.pop())?.map(|(key, _)| key)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_are_due_once_at_their_latest_deadline() {
        let mut queue = DeadlineQueue::default();
        for (key, seconds) in [('a', Some(1)), ('b', Some(2)), ('c', Some(3)), ('a', Some(4))] {
            queue.set_deadline(key, seconds.map(Duration::from_secs));
        }
        queue.set_deadline('b', None);
        assert_eq!(queue.get_next_deadline(), Duration::from_secs(3));
        assert_eq!(queue.pop_due(Duration::from_secs(2)), None);
        let due = Vec::from_iter(std::iter::from_fn(|| queue.pop_due(Duration::from_secs(4))));
        assert_eq!((due, queue.get_next_deadline()), (vec!['c', 'a'], Duration::MAX));
    }
}
