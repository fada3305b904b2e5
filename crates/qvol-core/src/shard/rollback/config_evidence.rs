//! What a config records so that an absent voter can tell, on its return, whether the volume went on
//! from a disk that had been rolled back. The voter may then hold the only copy of a write.

use std::ops::Range;

use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use crate::{CohortHistory, Endpoint, LogIndex, NodeId, Progress, Promise, ReplicaId, Stamp};

/// These keep a config small.
const MAX_DISK_COUNT: usize = 4;
const MAX_BOOT_COUNT: usize = 4;
const MAX_REMOVED_VOTER_COUNT: usize = 8;
const MAX_UNARCHIVED_VOTER_COUNT: usize = 128;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RollbackEvidence {
    /// Grows when the volume is proven to have gone on from a rolled-back disk.
    count: u32,
    /// The last starts of the disks whose promises the latest takeovers counted.
    disks: Vec<(NodeId, CohortHistory)>,
    /// The latest voters that were replaced while absent. Their epoch archives are kept.
    removed_voters: Vec<ReplicaId>,
    /// The earlier ones, whose commits may no longer be comparable with the history.
    #[serde(default)]
    unarchived_voters: Vec<ReplicaId>,
}

impl RollbackEvidence {
    pub fn get_count(&self) -> u32 {
        self.count
    }

    pub(crate) fn raise_count(&mut self, count: u32) {
        self.count = self.count.max(count);
    }

    pub(crate) fn list_removed_voters(&self) -> &[ReplicaId] {
        &self.removed_voters
    }

    pub(crate) fn is_unarchived(&self, replica: ReplicaId) -> bool {
        self.unarchived_voters.contains(&replica)
    }

    pub(crate) fn record_removed_voter(&mut self, replica: ReplicaId) {
        if self.removed_voters.len() >= MAX_REMOVED_VOTER_COUNT {
            let oldest = self.removed_voters[0];
            push_bounded(&mut self.unarchived_voters, oldest, MAX_UNARCHIVED_VOTER_COUNT);
        }
        push_bounded(&mut self.removed_voters, replica, MAX_REMOVED_VOTER_COUNT);
    }

    /// Records the quorum of a takeover. `is_valid` says whether a tail entry is in the history.
    pub(crate) fn record_takeover<'a>(
        &mut self,
        promises: impl Iterator<Item = &'a (Endpoint, Promise)> + Clone,
        commit_index: LogIndex,
        is_valid: impl Fn(&crate::Entry) -> bool,
    ) {
        for (Endpoint { node, .. }, promise) in promises.clone() {
            if let Some(history) = promise.cohort_history.get_restarts(MAX_BOOT_COUNT) {
                self.disks.retain(|(other, _)| other != node);
                push_bounded(&mut self.disks, (*node, history), MAX_DISK_COUNT);
            }
        }
        if Self::lacks_commit(promises.map(|(_, promise)| promise), commit_index, is_valid) {
            self.count = self.count.saturating_add(1);
        }
    }

    /// Whether `quorum` proves a rollback. Every committed index is on a quorum, and so on one member
    /// of any other.
    pub(crate) fn lacks_commit<'a>(
        quorum: impl Iterator<Item = &'a Promise>,
        commit_index: LogIndex,
        is_valid: impl Fn(&crate::Entry) -> bool,
    ) -> bool {
        let mut held = RangeSet::new();
        for promise in quorum {
            let unknown = 1..Progress::find_first_exact_index(promise.applied_indexes.iter());
            let tail = promise.tail.iter().filter(|entry| is_valid(entry));
            let tail = tail.map(|entry| entry.index..entry.index.saturating_add(1));
            let ranges = promise.applied_indexes.iter().cloned().chain(tail).chain([unknown]);
            held.extend(ranges.filter(|indexes: &Range<LogIndex>| !indexes.is_empty()));
        }
        held.gaps(&(1..commit_index + 1)).next().is_some()
    }

    /// Whether the volume has gone on from a rolled-back disk since it had the evidence `older`.
    /// `list_witnessed` returns the stamps of a node's disks that the caller has seen.
    pub(crate) fn shows_rollback_since<I: Iterator<Item = Stamp>>(
        &self,
        older: &Self,
        list_witnessed: impl Fn(NodeId) -> I,
    ) -> bool {
        let is_contradicted = |(node, history): &(NodeId, CohortHistory)| {
            // The history says nothing of the starts that followed the takeover.
            list_witnessed(*node).any(|at| {
                at.boot_number < history.get_boot_number() && history.is_contradicted_by(&at)
            })
        };
        self.count > older.count
            || self.disks.iter().filter(|disk| !older.disks.contains(disk)).any(is_contradicted)
    }
}

fn push_bounded<T>(items: &mut Vec<T>, item: T, max_count: usize) {
    items.push(item);
    items.drain(..items.len().saturating_sub(max_count));
}
