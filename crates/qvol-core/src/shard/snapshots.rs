//! A replica's part in snapshots: it derives its layers from its config, and reports on them.

use std::time::Duration;

use super::{acceptor::Replica, context::Context, disk::Disk};
use crate::{
    Epoch, LogIndex, Message, ReplicaReply, SnapshotUsage, Storage,
    protocol::snapshots::SnapshotStateVersion,
    timing::{SNAPSHOT_USAGE_INTERVAL, SNAPSHOT_USAGE_REPEAT_INTERVAL},
};

/// What the replica has last told its controller.
#[derive(Clone, Debug, Default, Hash)]
pub(super) struct SentUsage {
    version: SnapshotStateVersion,
    usage: Vec<SnapshotUsage>,
    measured_at: Duration,
    sent_at: Duration,
}

impl Replica {
    pub fn get_snapshot_sequence(&self) -> u64 {
        self.record.config.as_ref().map_or(0, |config| config.snapshots.sequence)
    }

    pub fn get_snapshot_state_version(&self) -> SnapshotStateVersion {
        self.record.config.as_ref()?.get_snapshot_state_version()
    }

    /// Returns the sequence of a result whose query began at `start`, unless the layers have changed since.
    pub fn find_result_sequence(&self, start: SnapshotStateVersion) -> Option<u64> {
        (start == self.get_snapshot_state_version()).then(|| self.get_snapshot_sequence())
    }

    /// As [`Self::find_result_sequence`], for a read of the controller of `epoch`, which only a revert outdates.
    pub fn find_read_sequence(&self, epoch: Epoch, start: SnapshotStateVersion) -> Option<u64> {
        let sequence = start.map_or(0, |(_, sequence)| sequence);
        let config = self.record.config.as_ref().filter(|config| config.version.epoch == epoch);
        let is_valid = config.is_some_and(|config| config.snapshots.has_no_revert_since(sequence));
        is_valid.then_some(sequence).or_else(|| self.find_result_sequence(start))
    }

    /// Must follow each saved config, before any entry is committed under it.
    pub fn apply_layers(&self, disk: &mut Disk<impl Storage>) {
        if let Some(config) = &self.record.config {
            disk.storage.set_layers(self.id, config.snapshots.build_layers());
        }
    }

    /// Returns the highest released version, or 0.
    pub fn get_last_released_index(&self) -> LogIndex {
        let config = self.record.config.as_ref();
        config.and_then(|it| it.snapshots.released_ranges.last()).map_or(0, |range| range.end - 1)
    }

    /// See [`crate::ReplicaReport::purged_sequence`]. Until the replica is complete through a range,
    /// an entry or a chunk could still bring it a version of that range.
    pub fn get_purged_sequence(&self, disk: &Disk<impl Storage>) -> u64 {
        let is_complete =
            (1..=self.durable_complete_index).contains(&self.get_last_released_index());
        let Some(config) = self.record.config.as_ref().filter(|_| is_complete) else { return 0 };
        let purged = disk.storage.get_purged_versions(self.id);
        let mut released = config.snapshots.released_ranges.iter();
        match released.all(|range| purged.gaps(range).next().is_none()) {
            true => config.snapshots.release_sequence,
            false => 0,
        }
    }

    /// Sends [`ReplicaReply::SnapshotUsage`] if that is due.
    pub fn report_snapshot_usage(&mut self, context: &mut Context, disk: &Disk<impl Storage>) {
        let Some(config) = &self.record.config else { return };
        let (version, sent) = (config.get_snapshot_state_version(), &mut self.sent_usage);
        let is_current = sent.version == version;
        if config.snapshots.list_snapshots().next().is_none()
            || (is_current && context.get_elapsed(sent.measured_at) < SNAPSHOT_USAGE_INTERVAL)
        {
            return;
        }
        let Some(layers) = disk.storage.get_layers(self.id) else { return };
        let mut layer_bytes = disk.storage.get_layer_bytes(self.id);
        let usage = Vec::from_iter(config.snapshots.list_snapshots().map(|snapshot| {
            // Of several snapshots with one cut, the first has the layer.
            let bytes = layer_bytes.get_mut(layers.locate_version(snapshot.cut));
            SnapshotUsage { id: snapshot.id, written_bytes: bytes.map_or(0, std::mem::take) }
        }));
        let now = context.now;
        sent.measured_at = now;
        if !is_current
            || usage != sent.usage
            || now >= sent.sent_at + SNAPSHOT_USAGE_REPEAT_INTERVAL
        {
            (sent.version, sent.usage, sent.sent_at) = (version, usage.clone(), now);
            let address = self.get_address();
            let reply = ReplicaReply::SnapshotUsage(usage);
            context.send(address.epoch, Message::FromReplica(address, reply));
        }
    }
}
