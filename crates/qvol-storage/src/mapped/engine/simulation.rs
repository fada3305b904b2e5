//! What only tests and benchmarks do with the engine.

use bytes::Bytes;
use qvol_core::{BlockChecksum, Checksums, LIVE_CUT, LogIndex, ReplicaId};

use super::MappedEngine;
use crate::{
    Disk,
    mapped::{allocator::group::Class, check},
    mutation::{Change, ChangeContent, Payload, Placement},
    replica_log::ReplicaState,
};

impl<D: Disk> MappedEngine<D> {
    /// Returns the file and the offset of the stored data of `block`, and those of the pages that
    /// describe it, from the root down. It is for tests that damage them, and it blocks.
    pub fn locate_block(&mut self, replica: ReplicaId, block: u64) -> check::BlockLocations {
        self.locate_block_at(replica, block, LIVE_CUT)
    }

    /// As [`Self::locate_block`], with the data of the layer that is visible at `cut`.
    pub fn locate_block_at(
        &mut self,
        replica: ReplicaId,
        block: u64,
        cut: LogIndex,
    ) -> check::BlockLocations {
        check::locate_block(&mut self.io.disk, &self.store, replica, block, cut)
    }

    /// Holds the free blocks until a restart, as if the maps had grown into their reserve.
    pub fn exhaust_map_reserve(&mut self) {
        /// For the pages of a small write-back.
        const KEPT_BLOCK_COUNT: u64 = 8;
        let (allocator, class) = (&mut self.store.allocator, Class::Map);
        while allocator.get_loaded().block_count > KEPT_BLOCK_COUNT {
            allocator.allocate_blocks(class, 1);
        }
    }

    /// Stores `runs`, each a block count and a version, as one extent whose blocks have `checksum`. It writes
    /// neither data nor the WAL, so only a checkpoint makes them durable. Returns false if no extent is free yet.
    pub fn map_unwritten_extent(
        &mut self,
        replica: ReplicaId,
        mut first_block: u64,
        runs: impl Iterator<Item = (u64, LogIndex)> + Clone,
        checksum: BlockChecksum,
    ) -> bool {
        /// That of a large write's mutation.
        const RUN_WEIGHT: u64 = 350;
        let block_count = runs.clone().map(|(count, _)| count).sum();
        let extent = self.placer.place_extent(&mut self.store, replica, block_count);
        let Some(mut address) = extent else { return false };
        self.open_generation.record_change(self.now, 0);
        let generation = self.store.state.generation;
        let replica = self.store.state.replicas.get_mut(&replica).expect("it has got an extent");
        for (count, version) in runs {
            let content = ChangeContent::Data(Payload {
                checksums: Checksums::from_elem(checksum, count as usize),
                bytes: Bytes::new(),
                placement: Some(Placement::Address(address)),
                is_damaged: false,
            });
            replica.insert_change(Change { first_block, version, content }, generation);
            (first_block, address) = (first_block + count, address + count);
            self.wal.appended_weight += RUN_WEIGHT;
        }
        if self.open_generation.is_full(&self.wal) {
            self.close_generation();
        }
        true
    }
}
