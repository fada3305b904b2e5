//! Images: immutable, flat copies of snapshots, which clones read where they have never been written.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use crate::{ImageId, LogIndex, NodeId, Slot, SnapshotId, VolumeId};

/// The version of every block that an image's tree stores. All other blocks are zero.
pub const IMAGE_VERSION: LogIndex = 1;
/// On one disk.
pub const MAX_IMAGE_COUNT: usize = 1024;

/// The snapshot that an image copies.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ImageOrigin {
    pub volume: VolumeId,
    pub snapshot: SnapshotId,
    pub volume_name: String,
    pub snapshot_name: String,
    pub size_bytes: u64,
}

impl ImageOrigin {
    pub fn get_id(&self) -> ImageId {
        ImageId::from_snapshot(self.volume, self.snapshot)
    }
}

impl ImageId {
    /// A recovered volume keeps its snapshots' ids, but perhaps not their content.
    pub fn from_snapshot(volume: VolumeId, snapshot: SnapshotId) -> Self {
        Self(XxHash3_64::oneshot([volume.0, snapshot.0].map(u64::to_le_bytes).as_flattened()))
    }
}

/// Describes a whole image.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Image {
    pub origin: ImageOrigin,
    pub content: ImageContent,
}

impl Image {
    pub fn get_id(&self) -> ImageId {
        self.origin.get_id()
    }
}

/// Summarizes the blocks of an image, or of its prefix, that are not zero.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ImageContent {
    /// Chains the number and the checksum of each.
    pub hash: u64,
    /// What a copy takes of a disk.
    pub data_bytes: u64,
}

/// One disk's copy of an image.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ImageStatus {
    pub origin: ImageOrigin,
    /// Set while the copy is whole, verified and durable.
    pub content: Option<ImageContent>,
    /// The length of the prefix that the disk has, zeroes included.
    pub copied_bytes: u64,
    pub allocated_bytes: u64,
    pub corrupt_block_count: u64,
    /// The disk's replicas that name the image.
    pub replica_count: usize,
}

impl ImageStatus {
    /// Whether this is a whole copy of `image`.
    pub fn is_copy_of(&self, image: &Image) -> bool {
        self.content == Some(image.content) && self.origin.get_id() == image.get_id()
    }

    /// Returns the descriptor, if a clone can be placed on this copy.
    pub fn get_image(&self) -> Option<Image> {
        self.content.map(|content| Image { origin: self.origin.clone(), content })
    }
}

/// Asks for whole copies of a snapshot's image.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct PublishRequest {
    pub origin: ImageOrigin,
    /// Where to look for the snapshot's volume, which only the first copy needs.
    pub volume_nodes: Vec<NodeId>,
    /// Each of these must have a copy.
    pub hosts: Vec<NodeId>,
    /// So many hosts must have one, those above included. The others are chosen across racks.
    pub host_count: usize,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PublishProgress {
    /// Set once the request is satisfied.
    pub image: Option<Image>,
    /// The disks with a whole copy, as their hosts reported in the last seconds.
    pub holders: Vec<(NodeId, Slot)>,
    /// The mean of [`ImageStatus::copied_bytes`] over the copies that the request needs.
    pub copied_bytes: u64,
}

/// By id.
pub type ImageStatuses = Arc<Vec<ImageStatus>>;
