//! Applies the batches of a WAL to the state, and puts in doubt the replicas that lost one.

use std::collections::{BTreeMap, BTreeSet};

use qvol_core::{Epoch, LogIndex, ReplicaId};

use super::{BatchHeader, WalPoint};
use crate::{
    frame::Frame,
    mutation::{Change, Mutation, ReplicaMutation},
    replica_log::ReplicaState,
    state::State,
};

pub struct Replay<R> {
    state: State<R>,
    capacity: u64,
    head: WalPoint,
    /// Those that the batch before `head` changed.
    last_replicas: Vec<ReplicaId>,
    has_loss: bool,
    /// A batch was applied after a lost one.
    has_gap: bool,
    /// The replicas that lost a batch. A later `ClearDamage` was not meant for that loss.
    damaged_replicas: BTreeSet<ReplicaId>,
    /// Set once a lost batch may have changed any replica, or created one.
    unknown_loss: Option<String>,
    /// Tail entries that a lost batch may have replaced. A later commit must not apply them: the
    /// blocks would get wrong data at a committed version, which no comparison of versions shows.
    withheld_entries: BTreeMap<(ReplicaId, LogIndex), (Epoch, Change)>,
}

/// The result of a [`Replay`].
pub struct ReplayedWal<R> {
    pub state: State<R>,
    pub head: WalPoint,
    pub last_replicas: Vec<ReplicaId>,
    /// Only the ring shows the loss, so no batch may be written until a checkpoint records it.
    pub has_loss: bool,
}

impl<R: ReplicaState> Replay<R> {
    /// `state` is that of the checkpoint at `checkpointed`, in a ring of `capacity` bytes.
    pub fn new(state: State<R>, capacity: u64, checkpointed: WalPoint) -> Self {
        Self {
            state,
            capacity,
            head: checkpointed,
            last_replicas: Vec::new(),
            has_loss: false,
            has_gap: false,
            damaged_replicas: BTreeSet::new(),
            unknown_loss: None,
            withheld_entries: BTreeMap::new(),
        }
    }

    pub fn get_head(&self) -> WalPoint {
        self.head
    }

    /// Applies the batch at the head, which takes `length` bytes of the ring.
    pub fn apply_batch(&mut self, frame: Frame<BatchHeader>, length: u64) {
        let BatchHeader { sequence, offset, position, start_id, .. } = frame.header;
        if frame.has_damaged_payload() {
            tracing::error!(sequence, "data in a WAL batch is unreadable");
        }
        self.last_replicas = frame.mutations.iter().filter_map(Mutation::get_replica).collect();
        self.last_replicas.sort_unstable();
        self.last_replicas.dedup();
        for mutation in frame.mutations {
            if let (Some(reason), Mutation::Replica(id, inner)) = (&self.unknown_loss, &mutation)
                && *inner != ReplicaMutation::Create
                && !self.state.replicas.contains_key(id)
            {
                self.state.damage_replica(*id, reason);
                self.damaged_replicas.insert(*id);
            }
            if let Mutation::Replica(id, ReplicaMutation::ClearDamage) = &mutation
                && self.damaged_replicas.contains(id)
            {
                continue;
            }
            self.state.apply(mutation, position);
        }
        self.head =
            WalPoint { sequence: sequence + 1, offset: offset + length, position, start_id };
    }

    /// Records the loss of the batches from the head up to `next`.
    pub fn skip_to(&mut self, next: &Frame<BatchHeader>) {
        let header = &next.header;
        self.has_gap = true;
        let reason = format!("WAL batch {} is unreadable", self.head.sequence);
        if header.sequence == self.head.sequence + 1 {
            self.record_loss(&header.previous_replicas, &reason);
        } else {
            self.record_loss(&self.state.list_replicas(), &reason);
            self.unknown_loss = Some(reason);
        }
        self.head = WalPoint {
            sequence: header.sequence,
            offset: header.offset,
            position: header.position.saturating_sub(next.mutations.len() as u64),
            start_id: header.previous_start_id,
        };
    }

    /// Records the loss of any number of batches from the head on.
    pub fn record_final_loss(&mut self, reason: &str) {
        self.record_loss(&self.state.list_replicas(), reason);
        // The position must not go back, and each lost mutation took at least a byte of the ring.
        self.head.position += self.capacity;
    }

    fn record_loss(&mut self, replicas: &[ReplicaId], reason: &str) {
        tracing::error!(reason, "changes in the WAL are lost");
        self.has_loss = true;
        self.damaged_replicas.extend(replicas);
        for &id in replicas {
            self.state.damage_replica(id, reason);
            let tail =
                self.state.replicas.get_mut(&id).map(|replica| std::mem::take(&mut replica.tail));
            let entries = tail.into_iter().flatten();
            self.withheld_entries.extend(entries.map(|(index, entry)| ((id, index), entry)));
        }
    }

    pub fn finish(mut self) -> ReplayedWal<R> {
        // They may be the last copies, which `qvol volume recover` can still use.
        for ((id, index), entry) in self.withheld_entries {
            if let Some(replica) = self.state.replicas.get_mut(&id)
                && replica.damage.is_some()
                && !replica.progress.applied.contains(&index)
            {
                replica.tail.entry(index).or_insert(entry);
            }
        }
        for (id, replica) in &mut self.state.replicas {
            replica.has_mutation_gap |= self.has_gap && self.damaged_replicas.contains(id);
        }
        let Self { state, head, last_replicas, has_loss, .. } = self;
        ReplayedWal { state, head, last_replicas, has_loss }
    }
}
