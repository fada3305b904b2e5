//! A replica that has copied a corrupt or unconfirmed block says so until the block is repaired. For that
//! long the volume retains the voter that it replaced, which may hold the only intact copy.

use std::{ops::Range, sync::Arc, time::Duration};

use crate::shard::{
    acceptor::Replica,
    context::Context,
    disk::{Disk, QueryOwner},
    repair::confirmation::ConfirmationState,
};
use crate::{
    BlockRun, Endpoint, LIVE_CUT, LogIndex, MAX_ENTRY_BLOCKS, Query, ReplicaAddress,
    ReplicaCondition, ReplicaReply, ReplicaRequest, RetainedReplica, Storage, VolumeConfig,
    WalPosition, block::limit_range_count, flow::Backoff, is_overlapping, is_valid_range,
};

/// Keeps the replica's record within its size limit. Beyond this, the closest ranges merge.
const MAX_RANGE_COUNT: usize = 512;
const MAX_RECHECK_INTERVAL: Duration = Duration::from_secs(30);

#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct RepairState {
    /// Counts the copies of corrupt blocks, so that a scan from before one clears nothing.
    pub copy_count: u64,
    /// Covers the repairs that the scrub has seen.
    pub repaired_position: WalPosition,
    backoff: Backoff,
    pub confirmation: ConfirmationState,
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
        // A tombstone of version 0.1.0 has no history, and would invalidate the whole tail.
        if self.is_intact()
            && !self.doubt.is_contradicted()
            && self.get_retention().is_none()
            && !config.epoch_history.0.is_empty()
        {
            let address = ReplicaAddress { epoch: config.version.epoch, ..self.get_address() };
            self.handle_config(context, disk, address, config.clone());
        }
    }

    /// Refuses everything but [`ReplicaRequest::ReadRetained`], and changes nothing.
    /// Each block that the replica still has is committed, with its version and
    /// checksum, whatever else it has lost.
    pub fn handle_request_in_doubt(
        &self,
        context: &mut Context,
        disk: &mut Disk<impl Storage>,
        node: Endpoint,
        address: ReplicaAddress,
        request: ReplicaRequest,
    ) -> Option<ReplicaReply> {
        let ReplicaRequest::ReadRetained { token, blocks, config, commit_index, version } = request
        else {
            return Some(ReplicaReply::Lost);
        };
        if self.record.condition == ReplicaCondition::Diverged
            || self.is_diverged_from(disk, &config)
            || disk.storage.get_progress(self.id).is_none()
        {
            return Some(ReplicaReply::NoCopy);
        }
        if is_valid_range(&blocks) && blocks.end - blocks.start <= MAX_ENTRY_BLOCKS {
            let tail = disk.storage.get_tail(self.id).into_iter().filter(|entry| {
                entry.index <= commit_index
                    && !config.snapshots.dead_ranges.contains(&entry.index)
                    && config.find_epoch(entry.index) == Some(entry.epoch)
                    && entry.operation.is_well_formed()
                    && is_overlapping(&entry.operation.get_blocks(), &blocks)
            });
            let tail_runs = tail.map(BlockRun::from).collect();
            let owner = QueryOwner::Repair { node, address, token, config, tail_runs };
            let query = self.build_layer_query(disk, blocks, version);
            self.start_read(context, disk, query, owner);
        }
        None
    }

    /// Returns the read of `blocks` at this replica's first cut that includes `version`.
    pub fn build_layer_query(
        &self,
        disk: &Disk<impl Storage>,
        blocks: Range<u64>,
        version: LogIndex,
    ) -> Query {
        let layers = disk.storage.get_layers(self.id);
        Query::new_blocks(
            blocks,
            layers.map_or(LIVE_CUT, |it| *it.get_layer_versions(version).end()),
        )
    }

    /// Masks each run that is not in the history of `config`. The commit index does not show them all:
    /// after damage, it can be below the blocks' versions.
    pub fn mask_diverged_runs(&self, config: &VolumeConfig, runs: &mut [BlockRun]) {
        let Some(own) = &self.record.config else { return };
        for run in runs.iter_mut().filter(|run| own.is_diverged_from(config, run.version)) {
            run.mask();
        }
    }

    pub fn has_corrupt_blocks(&self, disk: &Disk<impl Storage>) -> bool {
        !self.record.corrupt_blocks.is_empty()
            || !self.record.unconfirmed_blocks.is_empty()
            || disk.storage.get_durable_position() < self.repair.repaired_position
    }

    /// Returns whether the blocks that are known to be corrupt are due for another scrub.
    pub fn try_recheck(&mut self, now: Duration) -> bool {
        !self.record.corrupt_blocks.is_empty()
            && self.repair.backoff.try_attempt(now, MAX_RECHECK_INTERVAL)
    }

    /// Must be called before `runs` are stored.
    pub fn record_corrupt_blocks(&mut self, disk: &mut Disk<impl Storage>, runs: &[BlockRun]) {
        if list_corrupt_blocks(runs).next().is_some() {
            self.repair.copy_count += 1;
            self.repair.backoff.reset();
            self.replace_corrupt_blocks(disk, 0..0, runs);
        }
    }

    /// Has the next recheck come at once, because a new controller knows no corrupt block.
    pub fn reset_rechecks(&mut self) {
        self.repair.backoff.reset();
    }

    /// Takes the result of a scrub of `scanned`, or of a read. Its corrupt blocks are rechecked until they are repaired.
    pub fn record_repairs(
        &mut self,
        disk: &mut Disk<impl Storage>,
        scanned: Range<u64>,
        runs: &[BlockRun],
    ) {
        let has_corrupt_block = list_corrupt_blocks(runs).next().is_some();
        if has_corrupt_block && self.record.corrupt_blocks.is_empty() {
            self.repair.backoff.reset();
        }
        if has_corrupt_block
            || (!scanned.is_empty() && self.record.corrupt_blocks.overlaps(&scanned))
        {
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
        limit_range_count(&mut blocks, MAX_RANGE_COUNT);
        if blocks != self.record.corrupt_blocks {
            self.record.corrupt_blocks = blocks;
            self.save(disk);
        }
    }
}

/// Returns each block of `stored`, or its version in `tail_runs` if that is newer.
pub(crate) fn overlay_runs(stored: &[BlockRun], tail_runs: &[BlockRun]) -> Vec<BlockRun> {
    let blocks = stored.iter().flat_map(BlockRun::get_blocks);
    blocks
        .filter_map(|block| BlockRun::find_newest(stored.iter().chain(tail_runs), block))
        .collect()
}

/// Leaves out those of a clone's image, which has its own repair.
fn list_corrupt_blocks(runs: &[BlockRun]) -> impl Iterator<Item = Range<u64>> {
    let corrupt = runs.iter().filter(|run| run.is_corrupt() && run.version > 0);
    corrupt.filter(|run| run.is_well_formed()).map(BlockRun::get_blocks)
}
