//! The images of one disk. Each is an ordinary tree of the storage, with a record.

use std::{collections::BTreeMap, ops::Range};

use rangemap::RangeSet;

use crate::{Image, ImageId, ImageStatuses, ReplicaId};

#[derive(Clone, Debug)]
struct StoredImage {
    image: Image,
    tree: ReplicaId,
    corrupt_blocks: RangeSet<u64>,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Images {
    by_id: BTreeMap<ImageId, StoredImage>,
    statuses: ImageStatuses,
}

#[allow(dead_code, reason = "no volume names an image yet")]
impl Images {
    /// Returns the tree of `image`, while it is whole, durable and undamaged. A query's result counts
    /// only if this still returns the same tree at its completion.
    pub fn find_tree(&self, image: &Image) -> Option<ReplicaId> {
        self.by_id.get(&image.get_id()).filter(|it| it.image == *image).map(|it| it.tree)
    }

    /// Has `blocks` of the image repaired from another holder.
    pub fn report_corrupt_blocks(&mut self, id: ImageId, blocks: Range<u64>) {
        if let Some(stored) = self.by_id.get_mut(&id).filter(|_| !blocks.is_empty()) {
            stored.corrupt_blocks.insert(blocks);
        }
    }

    pub fn get_statuses(&self) -> ImageStatuses {
        self.statuses.clone()
    }
}
