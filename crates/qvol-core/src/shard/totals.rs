//! What is derived from all replicas of a disk. Only the replicas that have changed are counted again.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use super::{acceptor::Replica, context::Context, disk::Disk};
use crate::{
    CohortId, Endpoint, Image, ImageId, ReplicaId, Storage, VolumeConfig, multiset::Multiset,
};

/// What one replica adds to the [`Totals`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Contribution {
    cohort: CohortId,
    is_intact: bool,
    is_foreign: bool,
    has_unconfirmed_blocks: bool,
    /// Set while the replica has a reservation: what it has yet to copy.
    pub reserved_bytes: Option<u64>,
    doubted_bytes: u64,
    image: Option<(ImageId, Arc<Image>)>,
    /// Only of a clone.
    config: Option<Arc<VolumeConfig>>,
}

impl Contribution {
    /// `previous` saves the computation of the image's id.
    pub fn new(
        context: &Context,
        disk: &Disk<impl Storage>,
        replica: &Replica,
        previous: Option<&Self>,
    ) -> Self {
        let record = &replica.record;
        let get_allocated_bytes = || disk.storage.get_allocated_bytes(replica.id);
        let image = record.get_image().map(|image| {
            let same = previous.and_then(|it| it.image.as_ref()).filter(|(_, it)| it == image);
            (same.map_or_else(|| image.get_id(), |(id, _)| *id), image.clone())
        });
        Self {
            cohort: record.cohort,
            is_intact: replica.is_intact(),
            is_foreign: replica.get_foreign_node(context).is_some(),
            has_unconfirmed_blocks: !record.unconfirmed_blocks.is_empty(),
            reserved_bytes: (replica.has_reservation(context))
                .then(|| record.required_bytes.saturating_sub(get_allocated_bytes())),
            doubted_bytes: if replica.is_releasable() { get_allocated_bytes() } else { 0 },
            config: image.as_ref().and_then(|_| record.config.clone()),
            image,
        }
    }

    fn get_intact_cohort(&self) -> Option<CohortId> {
        (self.is_intact && !self.is_foreign).then_some(self.cohort)
    }

    fn list_voters(&self) -> impl Iterator<Item = Endpoint> {
        self.config.iter().flat_map(|config| &config.voters).map(|voter| (*voter).into())
    }
}

/// The replicas that name one image id.
#[derive(Clone, Debug, Default)]
pub(super) struct Clones {
    /// Never empty.
    pub images: BTreeMap<ReplicaId, Arc<Image>>,
    /// Those with a reservation.
    pub reserving: BTreeSet<ReplicaId>,
    pub voters: Multiset<Endpoint>,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Totals {
    pub cohorts: Multiset<CohortId>,
    /// Of the replicas that are intact, and belong to this host.
    pub intact_cohorts: Multiset<CohortId>,
    pub foreign_count: usize,
    /// Of the replicas with unconfirmed blocks.
    pub unconfirmed_count: usize,
    pub reserved_bytes: u128,
    /// Of the replicas that [may make room](Replica::is_releasable).
    pub doubted_bytes: u128,
    pub(super) clones: BTreeMap<ImageId, Clones>,
}

impl Totals {
    pub(super) fn add_replica(&mut self, id: ReplicaId, contribution: &Contribution) {
        self.cohorts.insert_all([contribution.cohort]);
        self.intact_cohorts.insert_all(contribution.get_intact_cohort());
        self.foreign_count += usize::from(contribution.is_foreign);
        self.unconfirmed_count += usize::from(contribution.has_unconfirmed_blocks);
        self.reserved_bytes += u128::from(contribution.reserved_bytes.unwrap_or(0));
        self.doubted_bytes += u128::from(contribution.doubted_bytes);
        if let Some((image_id, image)) = &contribution.image {
            let clones = self.clones.entry(*image_id).or_default();
            clones.images.insert(id, image.clone());
            clones.reserving.extend(contribution.reserved_bytes.map(|_| id));
            clones.voters.insert_all(contribution.list_voters());
        }
    }

    pub(super) fn remove_replica(&mut self, id: ReplicaId, contribution: &Contribution) {
        self.cohorts.remove_all([contribution.cohort]);
        self.intact_cohorts.remove_all(contribution.get_intact_cohort());
        self.foreign_count -= usize::from(contribution.is_foreign);
        self.unconfirmed_count -= usize::from(contribution.has_unconfirmed_blocks);
        self.reserved_bytes -= u128::from(contribution.reserved_bytes.unwrap_or(0));
        self.doubted_bytes -= u128::from(contribution.doubted_bytes);
        if let Some((image_id, _)) = &contribution.image
            && let Some(clones) = self.clones.get_mut(image_id)
        {
            clones.images.remove(&id);
            clones.reserving.remove(&id);
            clones.voters.remove_all(contribution.list_voters());
            if clones.images.is_empty() {
                self.clones.remove(image_id);
            }
        }
    }
}
