//! Holds the entries that a congested disk has no credit for, and lets its replicas take turns.
//!
//! To the protocol, a queued entry is a delayed message, and a dropped one is lost.

use std::{collections::BTreeMap, iter::successors, time::Duration};

use super::{ReplicaSet, context::Context};
use crate::{
    BLOCK_SIZE, Endpoint, Entry, LogIndex, ReplicaAddress, ReplicaId, ReplicaRequest, Storage,
};

/// Beyond this, an entry is dropped, and its controller sends it again if the quorum needs it.
const MAX_QUEUED_BYTES: usize = 64 << 20;

#[derive(Clone, Debug, Hash)]
struct QueuedEntry {
    from: Endpoint,
    address: ReplicaAddress,
    entry: Entry,
    commit_index: LogIndex,
    queued_at: Duration,
}

impl QueuedEntry {
    fn get_bytes(&self) -> usize {
        self.entry.operation.get_payload_bytes().max(BLOCK_SIZE)
    }
}

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct EntryQueue {
    entries: BTreeMap<(ReplicaId, LogIndex), QueuedEntry>,
    queued_bytes: usize,
    /// The replica that had the last turn.
    last_replica: Option<ReplicaId>,
}

impl EntryQueue {
    /// Returns since when each replica's first entry has waited.
    pub fn list_start_times(&self) -> impl Iterator<Item = Duration> {
        let first = self.entries.values().next();
        successors(first, |queued| self.find_first_after(queued.address.replica))
            .map(|queued| queued.queued_at)
    }

    /// Returns the first entry of the next higher replica.
    fn find_first_after(&self, replica: ReplicaId) -> Option<&QueuedEntry> {
        self.entries.range((replica, LogIndex::MAX)..).next().map(|(_, queued)| queued)
    }

    pub fn contains(&self, replica: ReplicaId, index: LogIndex) -> bool {
        self.entries.contains_key(&(replica, index))
    }

    /// Drops the entries of `replica` through `last_index`.
    pub fn drop_entries(&mut self, replica: ReplicaId, last_index: LogIndex) {
        for (_, queued) in
            self.entries.extract_if((replica, 0)..=(replica, last_index), |_, _| true)
        {
            self.queued_bytes -= queued.get_bytes();
        }
    }

    fn push(&mut self, queued: QueuedEntry) {
        let key = (queued.address.replica, queued.entry.index);
        if self.queued_bytes < MAX_QUEUED_BYTES && !self.entries.contains_key(&key) {
            self.queued_bytes += queued.get_bytes();
            self.entries.insert(key, queued);
        }
    }

    /// Returns the first entry of the replica whose turn it is.
    fn pop(&mut self) -> Option<QueuedEntry> {
        let next = self.last_replica.and_then(|replica| self.find_first_after(replica));
        let queued = next.or(self.entries.values().next())?.clone();
        self.last_replica = Some(queued.address.replica);
        self.drop_entries(queued.address.replica, queued.entry.index);
        Some(queued)
    }
}

impl<S: Storage> ReplicaSet<S> {
    /// Runs a [`ReplicaRequest::Append`] at once, unless it has to wait for credit.
    pub(super) fn admit_entry(
        &mut self,
        context: &mut Context,
        from: Endpoint,
        address: ReplicaAddress,
        entry: Entry,
        commit_index: LogIndex,
    ) {
        let disk = &mut self.disk;
        // A takeover serves nothing before its recovered entries are stored, and a retransmitted
        // entry may be stored already.
        let must_wait = (!disk.entry_queue.entries.is_empty() || !disk.storage.has_credit())
            && entry.epoch == address.epoch
            && self.replicas.get(&address.replica).is_some_and(|replica| {
                replica.get_address() == address && !replica.holds_entry(disk, &entry)
            });
        if must_wait {
            disk.entry_queue.push(QueuedEntry {
                from,
                address,
                entry,
                commit_index,
                queued_at: context.now,
            });
        } else {
            self.run_request(
                context,
                from,
                address,
                ReplicaRequest::Append { entry, commit_index },
            );
        }
    }

    pub(super) fn run_queued_entries(&mut self, context: &mut Context) {
        while self.disk.storage.has_credit()
            && let Some(QueuedEntry { from, address, entry, commit_index, .. }) =
                self.disk.entry_queue.pop()
        {
            self.run_request(
                context,
                from,
                address,
                ReplicaRequest::Append { entry, commit_index },
            );
        }
    }
}
