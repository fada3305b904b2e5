//! A replica that has copied a corrupt block says so until the block is repaired. For that long the
//! volume retains the voter that it replaced, which may hold the only intact copy.

use std::{ops::Range, sync::Arc, time::Duration};

use super::{ReplicaSet, acceptor::Replica, disk::Disk};
use crate::{
    BlockRun, ReplicaAddress, RetainedReplica, Storage, VolumeConfig, WalPosition,
    context::Context, timing::Backoff,
};

/// Keeps the replica's record within its size limit. Beyond this, the closest ranges merge.
const MAX_RANGE_COUNT: usize = 512;
const MAX_RECHECK_INTERVAL: Duration = Duration::from_secs(30);

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct RepairState {
    /// Counts the copies of corrupt blocks, so that a scan from before one clears nothing.
    pub copy_count: u64,
    /// Covers the repairs that the scrub has seen.
    repaired_position: WalPosition,
    backoff: Backoff,
}

impl Replica {
    pub fn get_retention(&self) -> Option<&RetainedReplica> {
        self.record.config.as_ref()?.get_retained(self.id)
    }

    /// Adopts the committed `config`, which retains this replica, to learn which of its tail is valid.
    pub fn adopt_retention(
        &mut self,
        context: &mut Context,
        disk: &mut Disk<impl Storage>,
        config: &Arc<VolumeConfig>,
    ) {
        // A tombstone's config has no history, and would invalidate the whole tail.
        if self.is_intact() && self.get_retention().is_none() && !config.epoch_history.0.is_empty()
        {
            let address = ReplicaAddress { epoch: config.stamp.epoch, ..self.get_address() };
            self.handle_config(context, disk, address, config.clone());
        }
    }

    pub fn has_corrupt_blocks(&self, disk: &Disk<impl Storage>) -> bool {
        !self.record.corrupt_blocks.is_empty()
            || disk.storage.get_durable_position() < self.repair.repaired_position
    }

    /// Must be called before a resync stores `runs`.
    pub fn record_corrupt_blocks(&mut self, disk: &mut Disk<impl Storage>, runs: &[BlockRun]) {
        if list_corrupt_blocks(runs).next().is_some() {
            self.repair.copy_count += 1;
            self.repair.backoff.reset();
            self.replace_corrupt_blocks(disk, 0..0, runs);
        }
    }

    /// Takes the result of a scrub of `scanned`.
    pub fn record_repairs(
        &mut self,
        disk: &mut Disk<impl Storage>,
        scanned: Range<u64>,
        runs: &[BlockRun],
    ) {
        if !scanned.is_empty() && self.record.corrupt_blocks.overlaps(&scanned) {
            self.replace_corrupt_blocks(disk, scanned, runs);
            self.repair.repaired_position = disk.storage.request_sync();
        }
    }

    /// Removes `old` from the record, and adds the corrupt blocks among `runs`.
    fn replace_corrupt_blocks(
        &mut self,
        disk: &mut Disk<impl Storage>,
        old: Range<u64>,
        runs: &[BlockRun],
    ) {
        let mut blocks = self.record.corrupt_blocks.clone();
        if !old.is_empty() {
            blocks.remove(old);
        }
        blocks.extend(list_corrupt_blocks(runs));
        if blocks.len() > MAX_RANGE_COUNT {
            let neighbors = blocks.iter().zip(blocks.iter().skip(1));
            let mut gaps: Vec<_> = neighbors.map(|(left, right)| left.end..right.start).collect();
            gaps.sort_by_key(|gap| gap.end - gap.start);
            gaps.truncate(blocks.len() - MAX_RANGE_COUNT);
            blocks.extend(gaps);
        }
        if blocks != self.record.corrupt_blocks {
            self.record.corrupt_blocks = blocks;
            self.save(disk);
        }
    }
}

fn list_corrupt_blocks(runs: &[BlockRun]) -> impl Iterator<Item = Range<u64>> {
    runs.iter().filter(|run| run.is_corrupt() && run.is_well_formed()).map(BlockRun::get_blocks)
}

impl<S: Storage> ReplicaSet<S> {
    /// Scrubs the blocks that were copied as corrupt, which asks the controller to repair them.
    pub(super) fn recheck_corrupt_blocks(&mut self, context: &Context) {
        for replica in self.replicas.values_mut() {
            if !replica.record.corrupt_blocks.is_empty()
                && replica.has_controller(context.now)
                && !self.scrubber.has_requested_job(replica.id)
                && replica.repair.backoff.try_attempt(context.now, MAX_RECHECK_INTERVAL)
            {
                for blocks in replica.record.corrupt_blocks.iter() {
                    self.scrubber.request_blocks(replica.id, blocks.clone());
                }
            }
        }
    }
}
