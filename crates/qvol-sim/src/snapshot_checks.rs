//! Checks the snapshots of an idle volume: on every replica, through a client, and against the commands.

use std::{ops::Range, time::Duration};

use qvol_core::{BLOCK_BYTES, LIVE_CUT, Reply, Snapshot, VolumeCall, VolumeConfig};

use crate::{VolumeIndex, World, commands::CommandKind, from_millis};

/// Covers the purge of a reverted range, and the idle leases that report it.
const RELEASE_TIMEOUT: Duration = from_millis(60_000);

impl World {
    /// Waits until each deletion and revert has had its last config. A retained replica postpones that of a revert.
    pub fn wait_until_purged(&mut self, volume: VolumeIndex) {
        let is_purged = self.try_run_until(RELEASE_TIMEOUT, |world| {
            let VolumeConfig { snapshots, retained, .. } = &**world.get_config(volume);
            (snapshots.dead_ranges.is_empty() || !retained.is_empty()) && !snapshots.needs_release()
        });
        assert!(is_purged, "volume{volume} keeps {:?}", self.get_config(volume).snapshots);
    }

    /// Waits until each voter has the layers of the committed config, and no change of them is left.
    pub(crate) fn wait_for_final_layers(&mut self, volume: VolumeIndex) {
        self.wait_until_purged(volume);
        self.run_until(RELEASE_TIMEOUT, |world| {
            let config = world.get_config(volume);
            let mut adopted = config.voters.iter().filter_map(|it| world.get_adopted_config(*it));
            adopted.all(|adopted| adopted.snapshots == config.snapshots)
        });
    }

    /// Every voter must be complete. [`Self::check_history`] checks what the clients read here.
    pub(crate) fn check_snapshots(&mut self, volume: VolumeIndex) {
        if self.get_config(volume).snapshots.sequence == 0 {
            return;
        }
        let config = self.get_config(volume).clone();
        self.check_snapshot_list(&config);
        let snapshots = Vec::from_iter(config.snapshots.list_snapshots());
        for region in self.list_regions(volume) {
            self.check_versions(volume, &config, region.clone(), LIVE_CUT);
            for (index, snapshot) in snapshots.iter().enumerate() {
                let blocks =
                    region.start..region.end.min(snapshot.size_bytes.div_ceil(BLOCK_BYTES));
                self.check_region_is_identical(volume, &config, blocks.clone(), Some(snapshot));
                self.check_versions(volume, &config, blocks.clone(), snapshot.cut);
                let base = snapshots[index / 2];
                if !snapshot.is_incomplete && !base.is_incomplete {
                    self.check_changes(volume, &config, blocks, [base, snapshot]);
                }
            }
        }
    }

    /// A snapshot exists from its creation until a deletion, or a revert to an earlier one.
    fn check_snapshot_list(&self, config: &VolumeConfig) {
        let commands = self.history.commands.list_effective(config.volume);
        let commands = Vec::from_iter(commands.filter(|it| self.ledger.is_committed(it.id)));
        for create in commands.iter().filter(|it| it.kind == CommandKind::CreateSnapshot) {
            let is_deleted = commands.iter().any(|command| match command.kind {
                CommandKind::DeleteSnapshot(id) => id.0 == create.id.0,
                CommandKind::Revert(target) => {
                    let target = self.history.commands.find_creation(target);
                    (target.started_at + 1..command.started_at).contains(&create.started_at)
                }
                _ => false,
            });
            let is_listed = config.snapshots.list_snapshots().any(|it| it.id.0 == create.id.0);
            assert_eq!(is_listed, !is_deleted, "{create:?} in {:?}", config.snapshots);
        }
    }

    /// Each block at `cut` must have the last write that was applied anywhere, and that no revert undid.
    fn check_versions(
        &mut self,
        volume: VolumeIndex,
        config: &VolumeConfig,
        blocks: Range<u64>,
        cut: u64,
    ) {
        // A recovery keeps only what one replica had.
        if self.get_volume(volume).origin.is_some() || self.ledger.skips_entries {
            return;
        }
        let expected = self.ledger.list_versions(config.volume, blocks.clone(), cut);
        let runs = self.inspect_range_at(config.voters[0], blocks.clone(), cut);
        let versions = Vec::from_iter(runs.iter().map(|run| run.version));
        assert_eq!(versions, expected, "the blocks {blocks:?} of volume{volume} at the cut {cut}");
    }

    /// The changed blocks are exactly those whose versions differ.
    fn check_changes(
        &mut self,
        volume: VolumeIndex,
        config: &VolumeConfig,
        blocks: Range<u64>,
        [base, snapshot]: [&Snapshot; 2],
    ) {
        let [old_runs, new_runs] = [base, snapshot]
            .map(|it| self.inspect_range_at(config.voters[0], blocks.clone(), it.cut));
        let mut pairs = old_runs.iter().zip(&new_runs).peekable();
        while let Some((_, next)) = pairs.peek() {
            let mut offset = next.first_block * BLOCK_BYTES;
            let call = VolumeCall::ListChanges { snapshot: snapshot.id, base: base.id, offset };
            let result = self.call_volume(self.get_controller(volume), volume, call);
            let Ok(Reply::Changes(extents)) = result else {
                panic!("the call returned {result:?}")
            };
            assert!(!extents.is_empty());
            for extent in extents {
                offset += extent.length;
                while let Some((old, new)) =
                    pairs.next_if(|it| it.1.first_block * BLOCK_BYTES < offset)
                {
                    assert_eq!(
                        extent.is_changed,
                        old.version != new.version,
                        "{old:?} and {new:?}"
                    );
                    assert!(!extent.is_zero || new.get_payload_bytes() == 0, "{new:?} is not zero");
                }
            }
        }
    }
}
