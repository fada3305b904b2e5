//! Keeps new replicas from filling the disk, which would fail the writes of all its volumes.

use std::time::Duration;

use super::{acceptor::Replica, context::Context, disk::Disk, replicas::Replicas};
use crate::{ReplicaCondition, ReplicaId, Storage, VolumeConfig, VolumeId};

/// A pending replica keeps its space for this long. Its controller needs at most 3 s.
const RESERVATION_TIMEOUT: Duration = Duration::from_secs(10);

impl Replica {
    /// Whether the replica takes no more data. A learner stops before the guests' writes would fail.
    pub fn is_out_of_space(&self, disk: &Disk<impl Storage>) -> bool {
        let space = disk.storage.get_space();
        space.is_full || (self.is_learner() && space.free_bytes < space.get_copy_floor_bytes())
    }

    fn get_uncopied_bytes(&self, context: &Context, disk: &Disk<impl Storage>) -> u64 {
        let is_expected = self.record.config.is_none()
            && context.get_elapsed(self.lease.get_expiry()) < RESERVATION_TIMEOUT;
        match self.is_intact() && (is_expected || self.is_learner()) {
            true => {
                self.record.required_bytes.saturating_sub(disk.storage.get_allocated_bytes(self.id))
            }
            false => 0,
        }
    }
}

impl Replicas {
    /// Returns how many more free bytes the disk needs for a replica of `volume` with `required_bytes`.
    pub fn get_missing_bytes(
        &self,
        context: &Context,
        disk: &Disk<impl Storage>,
        volume: VolumeId,
        required_bytes: u64,
        is_learner: bool,
    ) -> u64 {
        let space = disk.storage.get_space();
        let others = self.values().filter(|replica| replica.record.volume != volume);
        let needed = others.map(|replica| replica.get_uncopied_bytes(context, disk));
        let needed = needed.chain([space.get_admission_floor_bytes(is_learner)]);
        needed.fold(required_bytes, u64::saturating_add).saturating_sub(space.free_bytes)
    }

    /// Whether the replica `id` holds no write that `config` lacks, and the deletion of the disk's
    /// replicas in doubt would make room for `required_bytes`. One alone may be too small for that.
    pub fn can_release_space(
        &self,
        context: &Context,
        disk: &Disk<impl Storage>,
        id: ReplicaId,
        config: &VolumeConfig,
        required_bytes: u64,
    ) -> bool {
        let is_in_doubt = |replica: &&Replica| {
            matches!(replica.record.condition, ReplicaCondition::Lost(_) | ReplicaCondition::Copied)
        };
        let is_dispensable = |replica: &Replica| {
            let own = replica.record.config.as_ref();
            own.is_some_and(|own| own.volume == config.volume && own.version <= config.version)
                && !replica.is_diverged_from(disk, config)
                && !replica.has_missed_rollback(disk, config)
        };
        let replicas = self.values().filter(is_in_doubt);
        let releasable_bytes = replicas.map(|it| disk.storage.get_allocated_bytes(it.id)).sum();
        let missing_bytes =
            self.get_missing_bytes(context, disk, config.volume, required_bytes, true);
        (1..=releasable_bytes).contains(&missing_bytes)
            && self.get(&id).filter(is_in_doubt).is_some_and(is_dispensable)
    }

    pub fn release_space(
        &mut self,
        context: &mut Context,
        disk: &mut Disk<impl Storage>,
        id: ReplicaId,
        config: &VolumeConfig,
    ) {
        tracing::warn!(
            volume = config.name,
            "deleting a replica in doubt, to make room for its successor"
        );
        context.needs_update = true;
        self.delete_replicas(disk, |replica| replica.id == id);
    }
}
