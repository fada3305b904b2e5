//! Passes an operator's changes of the disks to the caller, who stores them, and publishes the result.

use std::collections::BTreeMap;

use super::Gateway;
use crate::{CallError, CallResult, DiskChange, DiskInfo, Endpoint, Message, ShardState, Slot};

/// Further requests are dropped, and their callers repeat them.
const MAX_REQUEST_COUNT: usize = 64;

/// A [`crate::HostCall::ChangeDisk`]. Each retransmission is another request.
#[derive(Clone, Debug)]
pub struct DiskRequest {
    pub change: DiskChange,
    from: Endpoint,
    token: u64,
}

impl Gateway {
    /// Replaces what the host knows of its disks. [`Gateway::set_slots`] says which have a shard.
    pub fn set_disks(&mut self, disks: BTreeMap<Slot, DiskInfo>) {
        let modes = disks.iter().map(|(slot, disk)| (*slot, disk.mode)).collect();
        self.context.directory.set_own_disks(modes, self.context.unix_time);
        self.shards.infos = disks;
    }

    pub fn take_disk_requests(&mut self) -> Vec<DiskRequest> {
        std::mem::take(&mut self.disk_requests)
    }

    /// Follows the [`Gateway::set_disks`] that shows the change, which must be durable.
    pub fn answer_disk_request(&mut self, request: &DiskRequest, result: CallResult) {
        self.context.send(request.from, Message::CallReply { token: request.token, result });
    }

    pub(super) fn queue_disk_change(&mut self, from: Endpoint, token: u64, change: &DiskChange) {
        let request = DiskRequest { change: change.clone(), from, token };
        if let DiskChange::Remove(slot) = change
            && self.shards.list_states(&self.context).get(slot) == Some(&ShardState::Running)
            && let count @ 1.. = self.shards.list_disk_statuses()[slot].replica_count
        {
            let reason = format!("disk {slot} still holds {count} replicas");
            self.answer_disk_request(&request, Err(CallError::Refused(reason)));
        } else if self.disk_requests.len() < MAX_REQUEST_COUNT {
            self.disk_requests.push(request);
        }
    }
}
