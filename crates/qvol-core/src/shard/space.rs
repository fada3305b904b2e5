//! Keeps new replicas from filling the disk, which would fail the writes of all its volumes.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use super::{acceptor::Replica, context::Context, disk::Disk, replicas::Replicas};
use crate::{Image, ReplicaCondition, ReplicaId, Storage, VolumeConfig, VolumeId};

/// A pending replica keeps its space for this long. Its controller needs at most 3 s.
const RESERVATION_TIMEOUT: Duration = Duration::from_secs(10);

/// What a new replica needs of a disk. See [`crate::HostCall::CreateReplica`].
pub(super) struct SpaceRequest {
    pub volume: VolumeId,
    pub required_bytes: u64,
    pub is_learner: bool,
    pub image: Option<Arc<Image>>,
}

impl Replica {
    /// Whether the replica takes no more data. A learner stops before the guests' writes would fail.
    pub fn is_out_of_space(&self, disk: &Disk<impl Storage>) -> bool {
        let space = disk.storage.get_space();
        space.is_full || (self.is_learner() && space.free_bytes < space.get_copy_floor_bytes())
    }

    /// Whether the replica may be deleted to make room for its successor.
    pub fn is_releasable(&self) -> bool {
        matches!(self.record.condition, ReplicaCondition::Lost(_) | ReplicaCondition::Copied)
    }

    pub fn has_reservation(&self, context: &Context) -> bool {
        let is_expected = self.record.config.is_none()
            && context.get_elapsed(self.lease.get_expiry()) < RESERVATION_TIMEOUT;
        self.is_intact() && (is_expected || self.is_learner())
    }
}

impl Replicas {
    /// Returns how many more free bytes the disk needs for `request`.
    pub fn get_missing_bytes(
        &mut self,
        context: &Context,
        disk: &Disk<impl Storage>,
        request: &SpaceRequest,
    ) -> u64 {
        let space = disk.storage.get_space();
        self.update_totals(context, disk);
        let own_ids = self.find_ids(request.volume, |_| true);
        let own_bytes: u128 =
            own_ids.iter().filter_map(|id| self.get_reserved_bytes(*id)).map(u128::from).sum();
        let totals = self.update_totals(context, disk);
        let reserved_bytes = (totals.reserved_bytes - own_bytes).try_into().unwrap_or(u64::MAX);
        // The clones of one image share its copy.
        let reserved_images = totals.clones.iter().filter_map(|(id, clones)| {
            Some((*id, &clones.images[clones.reserving.iter().find(|it| !own_ids.contains(it))?]))
        });
        let images = request.image.iter().map(|it| (it.get_id(), it)).chain(reserved_images);
        (BTreeMap::from_iter(images).into_values())
            .map(|image| disk.images.get_uncopied_bytes(&disk.storage, image))
            .chain([request.required_bytes, reserved_bytes])
            .fold(space.get_admission_floor_bytes(request.is_learner), u64::saturating_add)
            .saturating_sub(space.free_bytes)
    }

    /// Whether the replica `id` holds no write that `config` lacks, and the deletion of the disk's
    /// replicas in doubt would make room for `required_bytes`. One alone may be too small for that.
    pub fn can_release_space(
        &mut self,
        context: &Context,
        disk: &Disk<impl Storage>,
        id: ReplicaId,
        config: &VolumeConfig,
        required_bytes: u64,
    ) -> bool {
        let is_dispensable = |replica: &Replica| {
            let own = replica.record.config.as_ref();
            own.is_some_and(|own| own.volume == config.volume && own.version <= config.version)
                && !replica.is_diverged_from(disk, config)
                && !replica.has_missed_rollback(disk, config)
        };
        let releasable_bytes = self.update_totals(context, disk).doubted_bytes;
        let (volume, image) = (config.volume, config.image.clone());
        let request = SpaceRequest { volume, required_bytes, is_learner: true, image };
        let missing_bytes = self.get_missing_bytes(context, disk, &request);
        (1..=releasable_bytes).contains(&missing_bytes.into())
            && self.get(&id).filter(|it| it.is_releasable()).is_some_and(is_dispensable)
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
        self.delete_replicas(disk, &[id]);
    }
}
