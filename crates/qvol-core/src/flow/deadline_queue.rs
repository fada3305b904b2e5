//! The timers of one event loop.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

/// At most one deadline for each key. A timer that is no longer needed is removed, so that it does
/// not wake the thread.
#[derive(Clone, Debug)]
pub(crate) struct DeadlineQueue<K> {
    deadlines: BTreeMap<K, Duration>,
    order: BTreeSet<(Duration, K)>,
}

impl<K> Default for DeadlineQueue<K> {
    fn default() -> Self {
        Self { deadlines: BTreeMap::new(), order: BTreeSet::new() }
    }
}

impl<K: Copy + Ord> DeadlineQueue<K> {
    /// Replaces or removes the deadline of `key`.
    pub fn set_deadline(&mut self, key: K, deadline: Option<Duration>) {
        let previous = match deadline {
            Some(deadline) => self.deadlines.insert(key, deadline),
            None => self.deadlines.remove(&key),
        };
        if previous != deadline {
            if let Some(previous) = previous {
                self.order.remove(&(previous, key));
            }
            self.order.extend(deadline.map(|deadline| (deadline, key)));
        }
    }

    /// Returns `Duration::MAX` if there is none.
    pub fn get_next_deadline(&self) -> Duration {
        self.order.first().map_or(Duration::MAX, |(deadline, _)| *deadline)
    }

    pub fn pop_due(&mut self, now: Duration) -> Option<K> {
        let (_, key) = *self.order.first().filter(|(deadline, _)| *deadline <= now)?;
        self.set_deadline(key, None);
        Some(key)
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
