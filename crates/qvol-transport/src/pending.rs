//! Keeps connections that prove nothing from locking out those that would.

use std::collections::VecDeque;

use rustix::process::{Resource, getrlimit};

/// Exceeds a fleet, so dead peers cannot starve live ones.
pub(crate) const MAX_PENDING_COUNT: usize = 1024;

/// A listener's connections that have not finished their handshake. A new one is never refused: it
/// evicts the oldest, which is the least likely to finish.
pub struct PendingConnections<Key> {
    limit: usize,
    /// Oldest first.
    keys: VecDeque<Key>,
}

impl<Key> PendingConnections<Key> {
    pub(crate) fn new(limit: usize) -> Self {
        Self { limit, keys: VecDeque::new() }
    }

    /// For a listener other than the peer port. It gets at most a sixteenth of the process's file
    /// descriptors, so that floods on all ports together leave enough for the disk.
    pub fn for_client_port() -> Self {
        let descriptor_limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        Self::new((descriptor_limit / 16).min(MAX_PENDING_COUNT as u64) as usize)
    }

    /// Returns the connection that the caller must close to stay within the limit.
    #[must_use]
    pub fn insert(&mut self, key: Key) -> Option<Key> {
        self.keys.push_back(key);
        if self.keys.len() > self.limit { self.pop_oldest() } else { None }
    }

    pub fn pop_oldest(&mut self) -> Option<Key> {
        self.keys.pop_front()
    }

    /// Forgets the connections that have finished their handshake, or are closed.
    pub fn remove_if(&mut self, is_finished: impl Fn(&Key) -> bool) {
        self.keys.retain(|key| !is_finished(key));
    }
}
