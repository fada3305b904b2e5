//! Holds the entries that a congested disk has no credit for, and shares that credit among its replicas.
//!
//! To the protocol, a queued entry is a delayed message, and a dropped one is lost.

use std::{collections::BTreeMap, iter::successors, time::Duration};

use super::ReplicaSet;
use crate::{
    BLOCK_SIZE, Entry, LogIndex, NodeId, ReplicaAddress, ReplicaId, ReplicaRequest, Storage,
    context::Context,
};

/// Beyond this, an entry is dropped, and its controller sends it again if the quorum needs it.
const MAX_QUEUED_BYTES: usize = 64 << 20;
/// A larger entry counts as this much service, so that the writes behind it do not wait for long.
const MAX_LEAD_BYTES: usize = 64 << 10;

#[derive(Clone, Debug, Hash)]
struct QueuedEntry {
    from: NodeId,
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
    /// How far the service of each replica is ahead of the least served one.
    lead_bytes: BTreeMap<ReplicaId, usize>,
}

impl EntryQueue {
    /// Returns since when each replica's first entry has waited.
    pub fn list_start_times(&self) -> impl Iterator<Item = Duration> {
        self.list_first_entries().map(|queued| queued.queued_at)
    }

    fn list_first_entries(&self) -> impl Iterator<Item = &QueuedEntry> {
        successors(self.entries.values().next(), |queued| {
            let mut later = self.entries.range((queued.address.replica, LogIndex::MAX)..);
            later.next().map(|(_, queued)| queued)
        })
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

    /// Returns the first entry of the replica that has had the least service.
    fn pop(&mut self) -> Option<QueuedEntry> {
        let get_lead = |queued: &QueuedEntry| self.lead_bytes.get(&queued.address.replica).copied();
        let queued = self.list_first_entries().min_by_key(|queued| get_lead(queued))?.clone();
        if let Some(min_lead_bytes) = get_lead(&queued) {
            self.lead_bytes.retain(|_, lead_bytes| {
                *lead_bytes = lead_bytes.saturating_sub(min_lead_bytes);
                *lead_bytes > 0
            });
        }
        self.lead_bytes.insert(queued.address.replica, queued.get_bytes().min(MAX_LEAD_BYTES));
        self.drop_entries(queued.address.replica, queued.entry.index);
        Some(queued)
    }
}

impl<S: Storage> ReplicaSet<S> {
    /// Runs a [`ReplicaRequest::Append`] at once, unless it has to wait for credit.
    pub(super) fn admit_entry(
        &mut self,
        context: &mut Context,
        from: NodeId,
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
