//! Everything that mutations change. Live operation and replay use the same code.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
};

use bytes::Bytes;
use qvol_core::{BLOCK_BYTES, RecordKey, ReplicaId, StorageEvent, WalPosition};

use crate::{
    Disk, DiskError,
    blocking::SectorReader,
    buffer::Arena,
    mutation::{Mutation, ReplicaMutation},
    replica_log::{Generation, ReplicaState},
};

pub struct State<R> {
    pub records: BTreeMap<RecordKey, Bytes>,
    pub replicas: BTreeMap<ReplicaId, R>,
    /// The generation that receives mutations.
    pub generation: Generation,
    /// Each salvage that ends once that generation is written back. Not stored: a start asks again.
    pub ending_salvages: BTreeMap<ReplicaId, Generation>,
    /// Deleted replicas that are still in `replicas`, in order of deletion.
    deletions: VecDeque<(WalPosition, ReplicaId)>,
}

impl<R> Default for State<R> {
    fn default() -> Self {
        let (records, replicas, ending_salvages, deletions) = Default::default();
        Self { records, replicas, generation: 0, ending_salvages, deletions }
    }
}

impl<R: ReplicaState> State<R> {
    /// Returns a replica whose salvage can end, because the pages that it has rewritten are on disk.
    pub fn pop_ended_salvage(&mut self) -> Option<ReplicaId> {
        let mut ended = self.ending_salvages.extract_if(.., |id, generation| {
            let oldest = self.replicas.get(id).and_then(R::get_oldest_generation);
            oldest.is_none_or(|oldest| oldest > *generation)
        });
        Some(ended.next()?.0)
    }

    /// Returns the replica unless it is unknown or deleted.
    pub fn get_replica(&self, id: ReplicaId) -> Option<&R> {
        self.replicas.get(&id).filter(|replica| replica.deletion_position.is_none())
    }

    pub fn get_healthy_replica(&self, id: ReplicaId) -> Option<&R> {
        self.get_replica(id).filter(|replica| replica.damage.is_none())
    }

    /// Whether a request for the replica is repeated if it fails. A restart may undo a deletion that
    /// is not durable, and a damaged replica may be the last copy.
    pub fn needs_intact_files(&self, id: ReplicaId) -> bool {
        self.replicas
            .get(&id)
            .is_some_and(|replica| replica.damage.is_none() || !replica.has_lasting_io_error)
    }

    pub fn list_replicas(&self) -> Vec<ReplicaId> {
        self.replicas.keys().copied().filter(|&id| self.get_replica(id).is_some()).collect()
    }

    /// Applies `mutation`, which is durable once `position` is.
    pub fn apply(&mut self, mutation: Mutation, position: WalPosition) {
        self.apply_and_report(mutation, position, |_, _| {});
    }

    /// Like [`Self::apply`]. Calls `report_bypass` with each range of blocks that enters an overlay
    /// and whose data bypassed the WAL.
    pub fn apply_and_report(
        &mut self,
        mutation: Mutation,
        position: WalPosition,
        mut report_bypass: impl FnMut(ReplicaId, Range<u64>),
    ) {
        match mutation {
            Mutation::PutRecord(key, value) => _ = self.records.insert(key, value),
            Mutation::DeleteRecord(key) => _ = self.records.remove(&key),
            Mutation::RestoreLayout(_) => {}
            Mutation::Replica(id, ReplicaMutation::Create) => {
                self.replicas.entry(id).or_insert_with(|| R::new(id));
            }
            Mutation::Replica(id, mutation) => {
                let Some(replica) = self.replicas.get_mut(&id) else { return };
                if mutation == ReplicaMutation::Delete {
                    replica.deletion_position = Some(position);
                    self.deletions.push_back((position, id));
                }
                replica.apply(mutation, self.generation, |blocks| report_bypass(id, blocks));
            }
        }
    }

    /// Marks the replica as damaged while the disk is opened, and creates it if its creation was lost.
    pub fn damage_replica(&mut self, id: ReplicaId, reason: &str) {
        for mutation in [ReplicaMutation::Create, ReplicaMutation::MarkDamaged(reason.into())] {
            self.apply(Mutation::Replica(id, mutation), 0);
        }
    }

    /// Removes a replica whose deletion is at or below `durable_position`. Returns its id, and the
    /// replica itself if that deletion is its first.
    pub fn take_deleted_replica(
        &mut self,
        durable_position: WalPosition,
    ) -> Option<(ReplicaId, Option<R>)> {
        let (_, id) = self.deletions.pop_front_if(|(position, _)| *position <= durable_position)?;
        Some((id, self.replicas.remove(&id)))
    }

    /// Returns an event for each replica that is damaged when the disk is opened.
    pub fn report_damage(&self) -> impl Iterator<Item = StorageEvent> {
        self.list_replicas().into_iter().filter_map(|replica| {
            let reason = self.replicas[&replica].damage.clone()?;
            tracing::error!(%replica, reason, "replica is damaged");
            Some(StorageEvent::ReplicaDamaged { replica, reason })
        })
    }

    /// Gives each tail entry its own copy of its data, reading what bypassed the WAL. An entry with
    /// a bad block gets none: once it is committed, its blocks are read and verified one by one.
    pub fn load_tails(&mut self, disk: &mut impl Disk, arena: &mut Arena) -> Result<(), DiskError> {
        for (&id, replica) in &mut self.replicas {
            let mut reader = SectorReader::default();
            for (index, (_, change)) in &mut replica.tail {
                let first_block = change.first_block;
                let Some(payload) = change.get_payload_mut() else { continue };
                let Some(placement) = payload.placement else {
                    payload.bytes = arena.copy(&payload.bytes).freeze();
                    continue;
                };
                let (file, block) = placement.locate(id, first_block);
                let (offset, buffer) =
                    (block.saturating_mul(BLOCK_BYTES), arena.allocate(payload.get_length()));
                let (buffer, unreadable_ranges) =
                    reader.read_sectors(disk, file, offset, buffer)?;
                payload.bytes = buffer.freeze();
                if !unreadable_ranges.is_empty() || !payload.is_intact() {
                    tracing::error!(index, %file, "the data of a tail entry is unreadable");
                    payload.bytes = Bytes::new();
                }
            }
        }
        Ok(())
    }

    /// Copies the entries of `image` that are still in a tail, so that none keeps its whole chunk of
    /// memory from being reused.
    pub fn renew_tail_buffers(&mut self, image: &[Mutation], arena: &mut Arena) {
        for mutation in image {
            if let Mutation::Replica(id, ReplicaMutation::Append(_, change)) = mutation
                && let Some(replica) = self.replicas.get_mut(id)
                && let Some((_, change)) = replica.tail.get_mut(&change.version)
                && let Some(payload) = change.get_payload_mut()
                && !payload.bytes.is_empty()
            {
                payload.bytes = arena.copy(&payload.bytes).freeze();
            }
        }
    }

    /// Starts the next generation. Returns the mutations that rebuild everything but the blocks, given
    /// the `mutations` that rebuild the records.
    pub fn complete_state_image(&mut self, mut mutations: Vec<Mutation>) -> Vec<Mutation> {
        self.generation += 1;
        for (&id, replica) in &mut self.replicas {
            if replica.deletion_position.is_none() {
                let state_image = replica.build_state_image().into_iter();
                mutations.extend(state_image.map(|mutation| Mutation::Replica(id, mutation)));
            }
        }
        mutations
    }
}
