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

    fn has_reservation(&self, context: &Context) -> bool {
        let is_expected = self.record.config.is_none()
            && context.get_elapsed(self.lease.get_expiry()) < RESERVATION_TIMEOUT;
        self.is_intact() && (is_expected || self.is_learner())
    }
}

impl Replicas {
    /// Returns how many more free bytes the disk needs for `request`.
    pub fn get_missing_bytes(
        &self,
        context: &Context,
        disk: &Disk<impl Storage>,
        request: &SpaceRequest,
    ) -> u64 {
        let space = disk.storage.get_space();
        let mut needed_bytes = space.get_admission_floor_bytes(request.is_learner);
        let mut images = Vec::from_iter(&request.image);
        for other in self.values().filter(|it| it.record.volume != request.volume) {
            if other.has_reservation(context) {
                let copied_bytes = disk.storage.get_allocated_bytes(other.id);
                needed_bytes = needed_bytes
                    .saturating_add(other.record.required_bytes.saturating_sub(copied_bytes));
                images.extend(other.record.get_image());
            }
        }
        // The clones of one image share its copy.
        let get_uncopied_bytes = |image| disk.images.get_uncopied_bytes(&disk.storage, image);
        let image_bytes =
            BTreeMap::from_iter(images.into_iter().map(|it| (it.get_id(), get_uncopied_bytes(it))));
        (image_bytes.into_values().chain([request.required_bytes]))
            .fold(needed_bytes, u64::saturating_add)
            .saturating_sub(space.free_bytes)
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
        let (volume, image) = (config.volume, config.image.clone());
        let request = SpaceRequest { volume, required_bytes, is_learner: true, image };
        let missing_bytes = self.get_missing_bytes(context, disk, &request);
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
