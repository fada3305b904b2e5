//! The part of a replica that does not depend on the layout of its blocks: tail, progress and damage.

use std::{
    collections::BTreeMap,
    ops::{DerefMut, Range},
};

use qvol_core::{Entry, Epoch, Layers, LogIndex, Progress, ReplicaId, WalPosition};

use crate::mutation::{Change, ReplicaMutation};

/// Numbers the stretches of mutations between two state images. Each is written back and
/// checkpointed whole.
pub type Generation = u64;

#[derive(Default)]
pub struct ReplicaLog {
    pub progress: Progress,
    pub tail: BTreeMap<LogIndex, (Epoch, Change)>,
    pub damage: Option<String>,
    pub has_mutation_gap: bool,
    pub last_committed_entry: Option<(Epoch, LogIndex)>,
    /// A write, or a read of metadata, has failed all its retries. This is not durable.
    pub has_lasting_io_error: bool,
    /// A deleted replica is written back like any other until its deletion is durable.
    pub deletion_position: Option<WalPosition>,
}

impl ReplicaLog {
    pub fn list_tail_entries(&self) -> Vec<Entry> {
        self.tail.values().map(|(epoch, change)| change.to_entry(*epoch)).collect()
    }

    /// Whether committing through `commit_index` moves an entry into the blocks.
    pub fn has_committable_entry(&self, commit_index: LogIndex) -> bool {
        let commit_index = commit_index.max(self.progress.commit_index);
        self.tail.first_key_value().is_some_and(|(index, _)| *index <= commit_index)
    }

    fn pop_committed_change(&mut self) -> Option<Change> {
        let entry = self.tail.first_entry().filter(|e| *e.key() <= self.progress.commit_index)?;
        let (epoch, change) = entry.remove();
        self.last_committed_entry = self.last_committed_entry.max(Some((epoch, change.version)));
        Some(change)
    }
}

/// A [`ReplicaLog`] with the blocks of one layout.
pub trait ReplicaState: DerefMut<Target = ReplicaLog> {
    fn new(id: ReplicaId) -> Self;
    /// Applies a committed entry or a repair to the blocks.
    fn insert_change(&mut self, change: Change, generation: Generation);
    fn set_layers(&mut self, layers: Layers, generation: Generation);
    /// Of the changes that are not written back.
    fn get_oldest_generation(&self) -> Option<Generation>;

    /// Applies a mutation that only the layout knows, or its part of `ClearDamage`.
    fn apply_to_layout(&mut self, mutation: ReplicaMutation);
    /// Returns the mutations that rebuild what [`Self::apply_to_layout`] has applied.
    fn build_layout_image(&self) -> Vec<ReplicaMutation>;

    /// Calls `report_bypass` with each range that enters the blocks and whose data bypassed the WAL.
    fn apply(
        &mut self,
        mutation: ReplicaMutation,
        generation: Generation,
        mut report_bypass: impl FnMut(Range<u64>),
    ) {
        let mut insert_change = |replica: &mut Self, change: Change| {
            if change.get_placement().is_some() {
                report_bypass(change.get_blocks());
            }
            replica.insert_change(change, generation);
        };
        match mutation {
            // `State` handles these.
            ReplicaMutation::Create | ReplicaMutation::Delete => {}
            ReplicaMutation::MarkDamaged(reason) => _ = self.damage.get_or_insert(reason),
            ReplicaMutation::RestoreMutationGap => self.has_mutation_gap = true,
            ReplicaMutation::RestoreLastCommittedEntry(epoch, index) => {
                self.last_committed_entry = Some((epoch, index));
            }
            ReplicaMutation::ClearDamage => {
                self.last_committed_entry = None;
                (self.damage, self.has_mutation_gap) = (None, false);
                self.has_lasting_io_error = false;
                self.apply_to_layout(mutation);
            }
            ReplicaMutation::Append(epoch, change) => {
                self.tail.insert(change.version, (epoch, change));
            }
            ReplicaMutation::DropEntry(index) => _ = self.tail.remove(&index),
            ReplicaMutation::Commit(index) => {
                self.progress.commit_index = self.progress.commit_index.max(index);
                let mut indexes = 0..0;
                while let Some(change) = self.pop_committed_change() {
                    if indexes.end != change.version {
                        self.progress.insert_applied(indexes.clone());
                        indexes.start = change.version;
                    }
                    indexes.end = change.version.saturating_add(1);
                    insert_change(self, change);
                }
                self.progress.insert_applied(indexes);
            }
            ReplicaMutation::Repair(change) => {
                insert_change(self, change);
            }
            ReplicaMutation::MarkComplete(index) => {
                self.progress.insert_applied(1..index.saturating_add(1));
            }
            ReplicaMutation::RestoreProgress(progress) => self.progress = *progress,
            ReplicaMutation::SetLayers(layers) => self.set_layers(*layers, generation),
            mutation => self.apply_to_layout(mutation),
        }
    }

    /// Returns the mutations that rebuild everything but the blocks.
    fn build_state_image(&self) -> Vec<ReplicaMutation> {
        let progress = ReplicaMutation::RestoreProgress(Box::new(self.progress.clone()));
        let mut mutations = vec![ReplicaMutation::Create, progress];
        mutations.extend(self.damage.clone().map(ReplicaMutation::MarkDamaged));
        mutations.extend(self.has_mutation_gap.then_some(ReplicaMutation::RestoreMutationGap));
        if let Some((epoch, index)) = self.last_committed_entry {
            mutations.push(ReplicaMutation::RestoreLastCommittedEntry(epoch, index));
        }
        let tail = self.tail.values().cloned();
        mutations.extend(tail.map(|(epoch, change)| ReplicaMutation::Append(epoch, change)));
        mutations.extend(self.build_layout_image());
        mutations
    }
}
