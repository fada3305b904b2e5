//! The images of one disk. Each is an ordinary tree of the storage, with a record.
//! `docs/protocol.md` states the rules, and `journal/images.md` the reasons.

mod chunks;
mod data_map;
mod fetch;
mod retention;
mod scrub;
mod source;
mod window;
mod worker;

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    time::Duration,
};

use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

pub(super) use self::worker::ImageWorker;
use super::{context::Context, records::save_record};
use crate::{
    BLOCK_BYTES, CallError, IMAGE_VERSION, Image, ImageContent, ImageId, ImageOrigin, ImageStatus,
    ImageStatuses, NodeId, RecordKey, ReplicaId, Storage, WalPosition, block::limit_range_count,
};

const MAX_CORRUPT_RANGE_COUNT: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Stage {
    /// The tree has the blocks below `next_block`, which `content` summarizes.
    Copying {
        next_block: u64,
        /// `None` once a block was copied as corrupt. The scrub then checks the hash after its repair.
        content: Option<ImageContent>,
    },
    Whole,
    /// The tree was damaged, so a hole in it may be lost data. A scrub decides by the hash.
    Suspect,
    /// That scrub found another hash. All blocks are fetched again, and the tree stays: it may have
    /// the last copy of some.
    Recopying {
        next_block: u64,
    },
}

impl Stage {
    const EMPTY: Self =
        Self::Copying { next_block: 0, content: Some(ImageContent { hash: 0, data_bytes: 0 }) };

    /// Returns the next block to copy, or `None` if only corrupt blocks are fetched.
    fn get_cursor(self) -> Option<u64> {
        match self {
            Self::Copying { next_block, .. } | Self::Recopying { next_block } => Some(next_block),
            Self::Whole | Self::Suspect => None,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct ImageRecord {
    origin: ImageOrigin,
    /// Where to look for the origin's volume.
    volume_nodes: Vec<NodeId>,
    /// `None` until some disk has the whole image.
    content: Option<ImageContent>,
    stage: Stage,
    /// When a replica last named it or another disk asked for it, in seconds since 1970.
    used_at: u64,
    /// Their repair keeps the other holders from freeing their copies, so a restart must resume it.
    #[serde(default)]
    corrupt_blocks: RangeSet<u64>,
}

#[derive(Clone, Debug)]
struct StoredImage {
    tree: ReplicaId,
    record: ImageRecord,
    /// Whether the change to [`Stage::Whole`] is durable.
    is_durable: bool,
    /// The record lags by at most a tick.
    corrupt_blocks: RangeSet<u64>,
    /// As of the last tick.
    replica_count: usize,
    /// As `record.used_at`, on the monotonic clock. A start counts as a use.
    used_at: Duration,
    /// When a caller gave up the publication, unless another has ordered the copy since.
    abandoned_at: Option<Duration>,
}

impl StoredImage {
    fn new(tree: ReplicaId, record: ImageRecord, now: Duration) -> Self {
        let corrupt_blocks = record.corrupt_blocks.clone();
        Self {
            tree,
            record,
            is_durable: true,
            corrupt_blocks,
            replica_count: 0,
            used_at: now,
            abandoned_at: None,
        }
    }

    fn is_usable(&self) -> bool {
        self.record.stage == Stage::Whole && self.is_durable
    }

    fn is_partial(&self) -> bool {
        matches!(self.record.stage, Stage::Copying { .. })
    }

    /// Whether this copy can have `content`. Either may not be known yet.
    fn matches_content(&self, content: Option<ImageContent>) -> bool {
        content.zip(self.record.content).is_none_or(|(other, own)| other == own)
    }

    fn get_block_count(&self) -> u64 {
        self.record.origin.size_bytes.div_ceil(BLOCK_BYTES)
    }

    /// Returns the length of the prefix in which every hole is a zero block of the image.
    fn count_trusted_blocks(&self) -> u64 {
        match self.record.stage {
            Stage::Copying { next_block, .. } => next_block,
            Stage::Whole => self.get_block_count(),
            Stage::Suspect | Stage::Recopying { .. } => 0,
        }
    }

    fn add_corrupt_blocks(&mut self, blocks: Range<u64>) {
        let blocks = blocks.start..blocks.end.min(self.get_block_count());
        if !blocks.is_empty() {
            self.corrupt_blocks.insert(blocks);
            limit_range_count(&mut self.corrupt_blocks, MAX_CORRUPT_RANGE_COUNT);
        }
    }

    fn save(&mut self, storage: &mut impl Storage) {
        self.record.corrupt_blocks.clone_from(&self.corrupt_blocks);
        save_record(storage, RecordKey::Image(self.tree), &self.record);
    }

    fn build_status(&self, storage: &impl Storage) -> ImageStatus {
        let ImageRecord { origin, content, stage, .. } = &self.record;
        let block_count = stage.get_cursor().unwrap_or_else(|| self.count_trusted_blocks());
        ImageStatus {
            origin: origin.clone(),
            content: content.filter(|_| self.is_usable()),
            copied_bytes: origin.size_bytes.min(block_count * BLOCK_BYTES),
            allocated_bytes: storage.get_allocated_bytes(self.tree),
            corrupt_block_count: self.corrupt_blocks.iter().map(|it| it.end - it.start).sum(),
            replica_count: self.replica_count,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct ReadableTree {
    pub id: ReplicaId,
    /// If not, a hole may be a lost block.
    pub is_whole: bool,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Images {
    by_id: BTreeMap<ImageId, StoredImage>,
    /// The trees that become usable at these positions.
    unsynced: VecDeque<(WalPosition, ReplicaId)>,
    statuses: ImageStatuses,
}

impl Images {
    /// A crash can separate a record from its tree, at its creation or at its deletion.
    pub fn open(storage: &mut impl Storage, records: BTreeMap<ReplicaId, ImageRecord>) -> Self {
        let mut images = Self::default();
        for (tree, record) in records {
            let stored = StoredImage::new(tree, record, Duration::ZERO);
            if storage.get_progress(tree).is_none() {
                storage.delete_record(RecordKey::Image(tree));
            } else if let Some(duplicate) =
                images.by_id.insert(stored.record.origin.get_id(), stored)
            {
                delete_tree(storage, duplicate.tree);
            }
        }
        images
    }

    /// Returns the tree of `image`, while it is whole, durable and undamaged. A query's result counts
    /// only if this still returns the same tree at its completion.
    pub fn find_tree(&self, image: &Image) -> Option<ReplicaId> {
        let stored = self.by_id.get(&image.get_id())?;
        (stored.is_usable() && stored.record.content == Some(image.content)).then_some(stored.tree)
    }

    /// Also returns the tree of a damaged copy, whose data may be the last. The same rule applies.
    pub fn find_readable_tree(&self, image: &Image) -> Option<ReadableTree> {
        let stored = self.by_id.get(&image.get_id())?;
        (!stored.is_partial() && stored.record.content == Some(image.content))
            .then_some(ReadableTree { id: stored.tree, is_whole: stored.is_usable() })
    }

    /// Returns the disk space that a whole copy of `image` would take beyond the existing one.
    pub fn get_uncopied_bytes(&self, storage: &impl Storage, image: &Image) -> u64 {
        let stored = self.by_id.get(&image.get_id());
        let copied_bytes = stored.map_or(0, |it| storage.get_allocated_bytes(it.tree));
        match self.find_tree(image) {
            Some(_) => 0,
            None => image.content.data_bytes.saturating_sub(copied_bytes),
        }
    }

    fn save_corrupt_blocks(&mut self, storage: &mut impl Storage) {
        for stored in self.by_id.values_mut() {
            if stored.corrupt_blocks != stored.record.corrupt_blocks {
                stored.save(storage);
                storage.request_sync();
            }
        }
    }

    /// Has `blocks` of the image repaired from another holder.
    pub fn report_corrupt_blocks(&mut self, id: ImageId, blocks: Range<u64>) {
        if let Some(stored) = self.by_id.get_mut(&id) {
            stored.add_corrupt_blocks(blocks);
        }
    }

    /// They may be a tick late.
    pub fn get_statuses(&self) -> ImageStatuses {
        self.statuses.clone()
    }

    /// Takes [`crate::StorageEvent::ReplicaDamaged`], which may be about a replica's tree.
    pub fn handle_damage(
        &mut self,
        context: &mut Context,
        storage: &mut impl Storage,
        tree: ReplicaId,
        reason: &str,
    ) {
        let Some((&id, stored)) = self.by_id.iter_mut().find(|(_, it)| it.tree == tree) else {
            return;
        };
        tracing::warn!(image = %id, reason, "an image is damaged");
        if stored.is_partial() {
            self.delete_image(storage, id);
        } else {
            // The record comes first, so that no crash leaves a whole image without its damage.
            stored.record.stage = Stage::Suspect;
            stored.save(storage);
            storage.clear_damage(tree, IMAGE_VERSION);
        }
        self.update_statuses(context, storage);
    }

    fn create_image(
        &mut self,
        context: &mut Context,
        storage: &mut impl Storage,
        origin: ImageOrigin,
        content: Option<ImageContent>,
    ) -> Result<(), CallError> {
        let host = context.get_host_name(context.id);
        let tree = ReplicaId(context.rng.u64(..));
        (storage.create_replica(tree))
            .map_err(|error| CallError::Refused(format!("host {host}: {error}")))?;
        storage.commit_entries(tree, IMAGE_VERSION);
        let record = ImageRecord {
            origin,
            volume_nodes: Vec::new(),
            content,
            stage: Stage::EMPTY,
            used_at: context.unix_time,
            corrupt_blocks: RangeSet::new(),
        };
        let mut stored = StoredImage::new(tree, record, context.now);
        stored.save(storage);
        self.by_id.insert(stored.record.origin.get_id(), stored);
        Ok(())
    }

    fn delete_image(&mut self, storage: &mut impl Storage, id: ImageId) {
        if let Some(stored) = self.by_id.remove(&id) {
            delete_tree(storage, stored.tree);
        }
    }

    /// Its blocks must have the hash of `content`, unless some are stored as corrupt.
    fn mark_whole(&mut self, storage: &mut impl Storage, id: ImageId, content: ImageContent) {
        let Some(stored) = self.by_id.get_mut(&id) else { return };
        (stored.record.stage, stored.record.content) = (Stage::Whole, Some(content));
        stored.is_durable = false;
        stored.save(storage);
        self.unsynced.retain(|(_, tree)| *tree != stored.tree);
        self.unsynced.push_back((storage.request_sync(), stored.tree));
    }

    fn finish_syncs(&mut self, context: &mut Context, storage: &impl Storage) {
        while let Some((_, tree)) =
            self.unsynced.pop_front_if(|(position, _)| *position <= storage.get_durable_position())
        {
            if let Some(stored) = self.by_id.values_mut().find(|it| it.tree == tree) {
                stored.is_durable = true;
            }
            self.update_statuses(context, storage);
        }
    }

    pub fn update_statuses(&mut self, context: &mut Context, storage: &impl Storage) {
        let statuses = Vec::from_iter(self.by_id.values().map(|it| it.build_status(storage)));
        if *self.statuses != statuses {
            self.statuses = statuses.into();
            context.needs_update = true;
        }
    }
}

fn delete_tree(storage: &mut impl Storage, tree: ReplicaId) {
    storage.delete_replica(tree);
    storage.delete_record(RecordKey::Image(tree));
    storage.request_sync();
}
