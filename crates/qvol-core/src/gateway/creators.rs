//! Tells the node that has activated a new volume when its controller serves, so that it need not poll.

use std::{collections::BTreeMap, time::Duration};

use super::Gateway;
use crate::{NodeId, VolumeId, timing::CREATOR_RETENTION};

/// A creator that is not recorded finds the controller with its next query.
const MAX_CREATOR_COUNT: usize = 4096;

/// By volume: the node, and when it activated the local replica.
pub(super) type Creators = BTreeMap<VolumeId, (NodeId, Duration)>;

impl Gateway {
    pub(super) fn record_creator(&mut self, volume: VolumeId, creator: NodeId) {
        if self.creators.len() < MAX_CREATOR_COUNT {
            self.creators.insert(volume, (creator, self.context.now));
        }
    }

    pub(super) fn notify_creator(&mut self, volume: VolumeId) {
        if let Some(&(creator, _)) = self.creators.get(&volume)
            && self.controllers.get(&volume).is_some_and(|controller| controller.is_serving())
        {
            self.creators.remove(&volume);
            if creator != self.context.id || self.calls.list_volume_tokens(volume).next().is_some()
            {
                self.send_location(creator, volume);
            }
        }
    }

    pub(super) fn remove_expired_creators(&mut self) {
        let now = self.context.now;
        self.creators.retain(|_, (_, activated_at)| now < *activated_at + CREATOR_RETENTION);
    }
}
