//! Publishes images, and inspects their copies.

use qvol_core::{
    Call, CallError, Image, ImageId, ImageOrigin, Member, PublishProgress, PublishRequest,
    RecordKey, Reply, Slot, Snapshot, Storage, VolumeLocation,
};

use crate::{NodeIndex, VolumeIndex, World};

/// Bounds the simulated time of a publication to at least ten minutes.
const MAX_CALL_COUNT: usize = 1200;

impl World {
    pub fn build_publish_request(
        &self,
        volume: VolumeIndex,
        snapshot: &Snapshot,
        host_count: usize,
    ) -> PublishRequest {
        let config = self.get_config(volume);
        let origin = ImageOrigin {
            volume: config.volume,
            snapshot: snapshot.id,
            volume_name: config.name.clone(),
            snapshot_name: snapshot.name.clone(),
            size_bytes: snapshot.size_bytes,
            tenant: config.tenant,
        };
        let volume_nodes = VolumeLocation::from(&**config).nodes;
        PublishRequest {
            origin,
            volume_nodes,
            hosts: Vec::new(),
            host_count,
            accepts_fewer_hosts: false,
        }
    }

    /// Makes one call, which takes at most half a second.
    pub fn advance_publication(
        &mut self,
        via: NodeIndex,
        request: &PublishRequest,
    ) -> Result<PublishProgress, CallError> {
        let token = self.start_call(via, Call::PublishImage(request.clone()));
        match self.wait_for_call(token)? {
            Reply::Publication(progress) => Ok(progress),
            reply => panic!("expected a publication's progress, and got {reply:?}"),
        }
    }

    /// Repeats the call until the request is satisfied or fails.
    pub fn publish_image(
        &mut self,
        via: NodeIndex,
        request: &PublishRequest,
    ) -> Result<Image, CallError> {
        for _ in 0..MAX_CALL_COUNT {
            if let Some(image) = self.advance_publication(via, request)?.image {
                return Ok(image);
            }
        }
        panic!("the publication {request:?} does not end");
    }

    /// Returns the tree of a whole or partial copy, for the methods that take a replica.
    pub fn find_image_tree(&self, node: NodeIndex, id: ImageId) -> Option<Member> {
        self.list_slots(node).into_iter().find_map(|slot| self.find_slot_image_tree(node, slot, id))
    }

    pub(crate) fn find_slot_image_tree(
        &self,
        node: NodeIndex,
        slot: Slot,
        id: ImageId,
    ) -> Option<Member> {
        #[derive(serde::Deserialize)]
        struct ImageRecord {
            origin: ImageOrigin,
        }
        let mut records = self.get_slot_storage(node, slot)?.list_records().into_iter();
        records.find_map(|(key, value)| {
            let RecordKey::Image(replica) = key else { return None };
            let record: ImageRecord = serde_json::from_slice(&value).expect("a record is JSON");
            let member = Member { replica, node: self.get_node_id(node), slot, host_generation: 0 };
            (record.origin.get_id() == id).then_some(member)
        })
    }

    /// Zeroes `block` of a tree without a trace, as a lost write would.
    pub fn drop_image_block(&mut self, tree: Member, block: u64) {
        let mut run = self.inspect_range_at(tree, block..block + 1, qvol_core::LIVE_CUT).remove(0);
        run.content = qvol_core::BlockContent::Zero;
        let storage = self.get_member_storage_mut(tree).expect("the node runs");
        storage.backend.repair_blocks(tree.replica, vec![run]).expect("the disk has room");
        storage.backend.request_sync();
    }
}
