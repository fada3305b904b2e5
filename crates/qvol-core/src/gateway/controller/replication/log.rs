//! The commit index, and the entries above it.

use std::{collections::VecDeque, ops::Range, time::Duration};

use crate::{Entry, LogIndex, context::Context, is_overlapping};

/// Bounds the tails, and with them the work of a takeover.
pub(super) const MAX_UNCOMMITTED_BYTES: usize = 4 << 20;

#[derive(Clone, Debug, Hash)]
pub(super) struct PendingEntry {
    pub entry: Entry,
    pub appended_at: Duration,
    /// The writer's request number. A recovered entry has none.
    pub number: Option<u64>,
}

#[derive(Clone, Debug, Hash)]
pub(crate) struct Log {
    commit_index: LogIndex,
    committed_at: Duration,
    entries: VecDeque<PendingEntry>,
    bytes: usize,
}

impl Log {
    pub(super) fn new(commit_index: LogIndex, now: Duration) -> Self {
        Self { commit_index, committed_at: now, entries: VecDeque::new(), bytes: 0 }
    }

    pub fn get_commit_index(&self) -> LogIndex {
        self.commit_index
    }

    pub fn get_last_index(&self) -> LogIndex {
        self.commit_index + self.entries.len() as u64
    }

    /// Whether every entry is committed.
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn has_write_to(&self, blocks: &Range<u64>) -> bool {
        let mut operations = self.entries.iter().map(|pending| &pending.entry.operation);
        operations.any(|operation| is_overlapping(&operation.get_blocks(), blocks))
    }

    /// Returns the size of the uncommitted entries.
    pub fn get_bytes(&self) -> usize {
        self.bytes
    }

    pub(super) fn has_room(&self) -> bool {
        self.bytes < MAX_UNCOMMITTED_BYTES
    }

    pub(super) fn get_entries(&self) -> &VecDeque<PendingEntry> {
        &self.entries
    }

    /// Returns how long the first uncommitted entry has been the first.
    pub fn get_commit_delay(&self, context: &Context) -> Duration {
        let since = self.entries.front().map(|pending| pending.appended_at.max(self.committed_at));
        since.map_or(Duration::ZERO, |since| context.get_elapsed(since))
    }

    pub(super) fn push_entry(&mut self, pending: PendingEntry) {
        self.bytes += pending.entry.get_credit_bytes();
        self.entries.push_back(pending);
    }

    pub(super) fn commit_entry(&mut self, now: Duration) -> Option<PendingEntry> {
        let pending = self.entries.pop_front()?;
        self.bytes -= pending.entry.get_credit_bytes();
        (self.commit_index, self.committed_at) = (self.commit_index + 1, now);
        Some(pending)
    }
}
