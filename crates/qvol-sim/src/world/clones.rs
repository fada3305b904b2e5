//! Relates clones to their images and parents.

use std::{ops::Range, time::Duration};

use qvol_core::{
    BlockRun, Call, Image, ImageId, LIVE_CUT, LogIndex, Member, Reply, Snapshot, VolumeConfig,
};

use super::{NodeIndex, VolumeIndex, World};

impl World {
    /// Returns `None` unless each of `hosts` has a whole copy within about `timeout`.
    pub fn try_publish_image(
        &mut self,
        via: NodeIndex,
        volume: VolumeIndex,
        snapshot: &Snapshot,
        hosts: &[NodeIndex],
        timeout: Duration,
    ) -> Option<Image> {
        let mut request = self.build_publish_request(volume, snapshot, hosts.len());
        request.hosts = hosts.iter().map(|host| self.get_node_id(*host)).collect();
        let deadline = self.get_time() + timeout;
        while self.get_time() < deadline {
            let token = self.start_call(via, Call::PublishImage(request.clone()));
            self.try_run_until(timeout, |world| world.get_call_result(token).is_some());
            let Some(Ok(Reply::Publication(progress))) = self.get_call_result(token) else { break };
            if progress.image.is_some() {
                return progress.image.clone();
            }
        }
        None
    }

    /// Whether `host` runs, and one of its disks has a whole copy of `image`.
    pub fn has_image(&self, host: NodeIndex, image: &Image) -> bool {
        let process = self.machines[host].process.as_ref();
        let mut shards = self.list_slots(host).into_iter().filter_map(|it| process?.get_shard(it));
        shards.any(|shard| shard.has_image(image))
    }

    /// As [`Self::inspect_range_at`], with the content of that disk's image in each unwritten block.
    pub(crate) fn inspect_with_image(
        &mut self,
        config: &VolumeConfig,
        member: Member,
        range: Range<u64>,
        cut: LogIndex,
    ) -> Vec<BlockRun> {
        let mut blocks = self.inspect_range_at(member, range.clone(), cut);
        if let Some(image) = &config.image {
            let node = self.get_node_index(member.node);
            let tree = self.find_slot_image_tree(node, member.slot, image.get_id());
            let base = self.inspect_range_at(tree.expect("a voter has the image"), range, LIVE_CUT);
            for (block, base) in blocks.iter_mut().zip(base).filter(|(it, _)| it.version == 0) {
                block.content = base.content;
            }
        }
        blocks
    }

    /// Removes the data of a copy behind its shard, which notices that at its next start.
    pub fn delete_image_tree(&mut self, host: NodeIndex, id: ImageId) {
        let tree = self.find_image_tree(host, id).expect("the host has a copy");
        let storage = self.get_member_storage_mut(tree).expect("the node runs");
        storage.backend.delete_replica(tree.replica);
        storage.backend.request_sync();
        self.run_for(Duration::from_millis(100));
    }

    /// Returns the volume and the snapshot that `volume` is a clone of.
    pub(crate) fn find_parent(
        &self,
        volume: VolumeIndex,
    ) -> Option<(VolumeIndex, qvol_core::SnapshotId)> {
        let origin = &self.volumes[volume].image.as_ref()?.origin;
        Some((self.find_volume(origin.volume)?, origin.snapshot))
    }
}
