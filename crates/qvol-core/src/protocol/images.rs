//! Images: immutable, flat copies of snapshots, which clones read where they have never been written.

use std::{ops::Range, sync::Arc};

use serde::{Deserialize, Serialize};

use crate::{
    BlockRun, Endpoint, ImageId, LogIndex, NodeId, Slot, SnapshotId, VolumeCall, VolumeId,
    VolumeLocation,
};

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
    /// See [`crate::VolumeConfig::tenant`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tenant: Option<crate::TenantId>,
}

impl ImageOrigin {
    pub fn get_id(&self) -> ImageId {
        ImageId::from_snapshot(self.volume, self.snapshot)
    }

    /// They enter records and statuses, whose size is bounded.
    pub(crate) fn validate_names(&self) -> Result<(), String> {
        crate::validate_name(&self.volume_name).and(crate::validate_name(&self.snapshot_name))
    }
}

impl ImageId {
    /// A recovered volume keeps its snapshots' ids, but perhaps not their content.
    pub fn from_snapshot(volume: VolumeId, snapshot: SnapshotId) -> Self {
        // A tenant chooses its snapshots' ids, and must not be able to take another image's.
        let input = [volume.0, snapshot.0].map(u64::to_le_bytes);
        let hash = ring::digest::digest(&ring::digest::SHA256, input.as_flattened());
        Self(u64::from_le_bytes(*hash.as_ref().first_chunk().expect("SHA-256 has 32 bytes")))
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

/// Asks for whole copies of a snapshot's image. Only those on disks that admit a replica count.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct PublishRequest {
    pub origin: ImageOrigin,
    /// Where to look for the snapshot's volume, which only the first copy needs.
    pub volume_nodes: Vec<NodeId>,
    /// Each of these must have a copy.
    pub hosts: Vec<NodeId>,
    /// So many hosts must have one, those above included. The others are chosen across racks.
    pub host_count: usize,
    /// Lowers `host_count` to the number of hosts that are up and accept the image.
    pub accepts_fewer_hosts: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PublishProgress {
    /// Set once the request is satisfied.
    pub image: Option<Image>,
    /// The disks that have a whole copy and admit a replica, as their hosts reported in the last seconds.
    pub holders: Vec<(NodeId, Slot)>,
    /// The sum of [`ImageStatus::replica_count`] in those reports.
    pub replica_count: usize,
    /// The mean of [`ImageStatus::copied_bytes`] over the copies that the request needs.
    pub copied_bytes: u64,
}

/// By id.
pub type ImageStatuses = Arc<Vec<ImageStatus>>;

/// Calls about one host's images.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ImageCall {
    /// Returns [`crate::Reply::Images`]. This counts as a use of the copies.
    Find(ImageId),
    /// Has one disk copy the image for the next seconds, and returns [`crate::Reply::Images`] with
    /// that copy. [`crate::CallError::Refused`] is about the host, and any other error about the snapshot.
    Fetch(Box<FetchOrder>),
    /// Refused by a disk with a replica that names the image.
    Delete(ImageId),
    /// Deletes the partial copies that no replica names.
    Cancel(ImageId),
    /// The same a few seconds later, unless another caller's publication still orders the copy.
    Abandon(ImageId),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FetchOrder {
    pub origin: ImageOrigin,
    /// Set if some disk has the whole image.
    pub content: Option<ImageContent>,
    pub volume_nodes: Vec<NodeId>,
    /// In order of preference.
    pub sources: Vec<ImageSource>,
}

/// Bounds [`FetchOrder::sources`].
pub const MAX_IMAGE_SOURCE_COUNT: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ImageSource {
    Shard(Endpoint),
    /// Read through its volume's controller.
    Snapshot,
}

/// One host's copies of one image.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ImageReport {
    pub copies: Vec<(Slot, ImageStatus)>,
    /// The disks that admit a replica: they are active and have room, and their host is not draining.
    pub admitting_slots: Vec<Slot>,
    /// What the emptiest disk could give to a new copy. Only for [`ImageCall::Find`].
    pub available_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ImageMessage {
    /// Between shards.
    Read { token: u64, read: ImageRead },
    /// `None` if the source is busy, or lacks the first block.
    Chunk { token: u64, chunk: Option<ImageChunk> },
    /// A shard has its gateway call a controller, and gets the [`crate::Message::CallReply`].
    CallVolume { token: u64, location: VolumeLocation, call: VolumeCall },
    /// A gateway tells its shard of an [`ImageCall::Find`].
    Keep(ImageId),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ImageRead {
    pub image: ImageId,
    /// If set, a copy with another content does not answer.
    pub content: Option<ImageContent>,
    pub blocks: Range<u64>,
    pub max_bytes: u32,
    /// If the first block of a whole copy is corrupt, the chunk says so.
    pub accepts_corrupt_block: bool,
    /// The chunk may omit blocks that the source has lost, so the receiver trusts none of its holes.
    #[serde(default)]
    pub accepts_lost_blocks: bool,
}

/// Every block that is not zero, from the start of an [`ImageRead`] up to `next_block`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ImageChunk {
    pub runs: Vec<BlockRun>,
    pub next_block: u64,
    /// Of the whole image. A source that has its last block knows it.
    pub content: Option<ImageContent>,
}
