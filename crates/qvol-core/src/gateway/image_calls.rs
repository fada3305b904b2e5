//! Answers the calls about this host's images, and reads snapshots for its shards.

use std::{collections::BTreeSet, time::Duration};

use super::{Gateway, local_shards::LocalShards};
use crate::{
    Call, CallError, Endpoint, ImageCall, ImageId, ImageMessage, ImageReport, Message, Reply, Slot,
    context::Context,
};

/// The shard has given up by then.
const SHARD_CALL_TIMEOUT: Duration = Duration::from_secs(3);

impl Gateway {
    /// The caller may be about to place a clone on the copies, so their shards keep them.
    pub(super) fn find_image(&mut self, id: ImageId) -> Reply {
        let mut copies = Vec::new();
        for (slot, disk) in self.shards.list_running_disks(&self.context) {
            let found = disk.images.iter().filter(|copy| copy.origin.get_id() == id);
            copies.extend(found.map(|copy| (slot, copy.clone())));
        }
        for (slot, _) in &copies {
            let shard = Endpoint::shard(self.context.id, *slot);
            self.context.send(shard, Message::Image(ImageMessage::Keep(id)));
        }
        let is_draining = self.get_catalog().policy.is_draining(self.context.id);
        let mut disks = self.shards.list_usable_disks(&self.context);
        disks.retain(|disk| !is_draining && disk.1.get_available_bytes(false) > 0);
        let admitting_slots = disks.iter().map(|disk| disk.0).collect();
        let available_bytes = disks.iter().map(|disk| disk.1.get_available_bytes(true)).max();
        Reply::Images(ImageReport {
            copies,
            admitting_slots,
            available_bytes: available_bytes.unwrap_or(0),
        })
    }

    pub(super) fn handle_image_message(&mut self, slot: Slot, message: ImageMessage) {
        if let ImageMessage::CallVolume { token, location, call } = message {
            self.start_call_for(
                Some(slot),
                token,
                Call::Volume(location, call),
                SHARD_CALL_TIMEOUT,
            );
        }
    }
}

/// Returns the shards that must answer `call`. A host fetches an image to one disk.
pub(super) fn choose_image_slots(
    context: &Context,
    shards: &LocalShards,
    call: &ImageCall,
) -> Result<BTreeSet<Slot>, CallError> {
    let ImageCall::Fetch(order) = call else {
        return Ok(shards.list_running_disks(context).map(|(slot, _)| slot).collect());
    };
    let id = order.origin.get_id();
    let find_copied_bytes = |slot| {
        let (_, disk) = shards.list_disks().find(|(own, _)| *own == slot)?;
        disk.images.iter().find(|copy| copy.origin.get_id() == id).map(|copy| copy.copied_bytes)
    };
    let is_draining = context.directory.get_catalog().policy.is_draining(context.id);
    if is_draining || !shards.list_slots().any(|slot| shards.is_active(slot)) {
        let host = context.directory.get_host_name(context.id);
        return Err(CallError::Refused(format!("host {host} is draining")));
    }
    let disks = shards.list_usable_disks(context).into_iter();
    let best = disks.max_by_key(|(slot, space, ..)| {
        (
            space.get_available_bytes(false) > 0,
            find_copied_bytes(*slot),
            space.get_available_bytes(true),
        )
    });
    Ok(best.map(|disk| disk.0).into_iter().collect())
}
