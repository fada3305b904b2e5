//! Ends the long leases of idle volumes once somebody needs a controller.

use super::{ReplicaSet, context::Context};
use crate::{Message, ReplicaReply, Storage, VolumeId};

impl<S: Storage> ReplicaSet<S> {
    /// Gives the controller of `volume` one `failure_timeout` to show that it is there.
    pub fn shorten_idle_lease(&mut self, context: &mut Context, volume: VolumeId) {
        let max_expiry = context.now + context.settings.failure_timeout;
        for replica in self.replicas.values_mut() {
            if replica.record.volume == volume
                && replica.is_intact()
                && replica.lease_expiry > max_expiry
            {
                replica.lease_expiry = max_expiry;
                let address = replica.get_address();
                let request = Message::FromReplica(address, ReplicaReply::NeedsLease);
                context.send(address.epoch, request);
            }
        }
    }
}
