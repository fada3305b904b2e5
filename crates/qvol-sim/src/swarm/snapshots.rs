//! The operator creates, reads, deletes and reverts to snapshots during a randomized run.

use qvol_core::{
    BLOCK_BYTES, CommandAction, IoError, LIVE_CUT, LogIndex, MAX_ENTRY_BLOCKS, Snapshot,
};

use super::Run;
use crate::{
    Access, Outcome, SECTOR_SIZE, VolumeIndex, Workload, from_millis, history::get_sectors,
    random::Draw,
};

const MAX_READER_COUNT: usize = 2;
/// A config change of the controller's own can come first.
const MAX_DELETE_ATTEMPT_COUNT: usize = 5;

impl Run {
    pub(super) fn inject_snapshot_operation(&mut self) {
        let volume = self.draw_volume();
        match self.draw_snapshot(volume).map(|snapshot| (snapshot, self.rng.u32(..10))) {
            Some((snapshot, 0 | 1)) => {
                self.run_volume_command(volume, CommandAction::DeleteSnapshot(snapshot.id));
            }
            Some((snapshot, 2..=4)) => self.revert_volume(volume, &snapshot),
            Some((snapshot, 5 | 6)) => self.add_snapshot_reader(volume, &snapshot),
            _ => {
                let name = format!("snapshot{}", self.allocate_label());
                self.run_volume_command(volume, CommandAction::CreateSnapshot { name, id: None });
            }
        }
    }

    pub(super) fn draw_snapshot(&mut self, volume: VolumeIndex) -> Option<Snapshot> {
        let snapshots = self.world.get_config(volume).snapshots.list_snapshots();
        self.rng.choice(Vec::from_iter(snapshots)).cloned()
    }

    /// Draws nothing for a volume without snapshots, so that its seed keeps its run.
    pub(super) fn draw_cut(&mut self, volume: VolumeIndex) -> LogIndex {
        let snapshot = self.draw_snapshot(volume).filter(|_| self.rng.draw_percent(70));
        snapshot.map_or(LIVE_CUT, |snapshot| snapshot.cut)
    }

    fn add_snapshot_reader(&mut self, volume: VolumeIndex, snapshot: &Snapshot) {
        let is_reader = |client: &usize| self.world.history.get_client(*client).snapshot.is_some();
        let readers = Vec::from_iter(self.readers.iter().copied().filter(is_reader));
        if readers.len() >= MAX_READER_COUNT {
            self.readers.retain(|client| *client != readers[0]);
            self.world.remove_client(readers[0]);
        }
        let node = self.draw_node();
        let client = self.world.add_snapshot_client(node, volume, snapshot);
        let workload = Workload { write_percent: 0, ..self.plan.workload };
        self.world.set_workload(client, Some(workload));
        self.readers.push(client);
    }

    /// Mostly ends the volume's clients first. New ones start whether or not the revert is done.
    fn revert_volume(&mut self, volume: VolumeIndex, snapshot: &Snapshot) {
        let is_ending_clients = self.rng.draw_percent(90);
        if is_ending_clients {
            self.remove_writers(volume);
            let is_reader = |client: &mut usize| self.world.get_client_volume(*client) == volume;
            for client in Vec::from_iter(self.readers.extract_if(.., is_reader)) {
                self.world.disconnect_client(client);
            }
            self.run_until(from_millis(300), |world| {
                world.get_config(volume).writer.list_unfenced_records().next().is_none()
            });
            if self.world.get_config(volume).writer.list_unfenced_records().next().is_some() {
                self.run_handover(volume);
            }
        }
        let action = CommandAction::RevertToSnapshot {
            snapshot: snapshot.id,
            deletes_newer: self.rng.draw_percent(90),
            ignores_absent_readers: self.rng.bool(),
        };
        self.run_volume_command(volume, action);
        if is_ending_clients {
            let node = self.draw_node();
            self.add_writer(node, volume);
            (0..self.plan.reader_count).for_each(|_| self.add_reader(volume));
        }
    }

    /// No overwrite repairs a snapshot of which the faults have destroyed every copy of a block.
    pub(super) fn delete_damaged_snapshots(&mut self, volume: VolumeIndex) {
        let config = self.world.get_config(volume).clone();
        // A recovery from a replica with a bad table page makes all blocks of that page corrupt.
        let may_have_corrupt_gaps =
            self.world.get_volume(volume).origin.is_some() && !self.plan.regions.is_empty();
        for snapshot in config.snapshots.list_snapshots() {
            if may_have_corrupt_gaps || self.has_lost_block(volume, snapshot) {
                let (via, action) = (self.draw_host(), CommandAction::DeleteSnapshot(snapshot.id));
                let is_deleted = (0..MAX_DELETE_ATTEMPT_COUNT).any(|_| {
                    self.run_prompt_command(via, volume, action.clone(), from_millis(10_000))
                });
                assert!(is_deleted, "{snapshot:?} cannot be deleted");
            }
        }
    }

    fn has_lost_block(&mut self, volume: VolumeIndex, snapshot: &Snapshot) -> bool {
        let client =
            self.world.add_snapshot_client(self.world.get_controller(volume), volume, snapshot);
        let mut has_lost_block = false;
        for region in self.world.list_regions(volume) {
            let end = region.end.min(snapshot.size_bytes.div_ceil(BLOCK_BYTES));
            for first_block in (region.start..end).step_by(MAX_ENTRY_BLOCKS as usize) {
                let blocks = first_block..end.min(first_block + MAX_ENTRY_BLOCKS);
                let sectors = get_sectors(&blocks, snapshot.size_bytes / SECTOR_SIZE);
                let read = self.world.submit(client, Access::Read, sectors);
                has_lost_block |=
                    self.world.wait_for_outcome(read) == Outcome::Failed(IoError::Corrupt);
            }
        }
        self.world.remove_client(client);
        has_lost_block
    }
}
