//! Ends the long leases of idle volumes once somebody needs a controller.

use super::{context::Context, replicas::Replicas};
use crate::{
    Message, NodeId, ReplicaReply, VolumeId,
    timing::{LEASE_INTERVAL, SLOW_TICK},
};

impl Replicas {
    /// Gives the controller of `volume` one `failure_timeout` to show that it is there.
    pub fn shorten_idle_lease(&mut self, context: &mut Context, volume: VolumeId) {
        for replica in self.values_mut() {
            let max_expiry = replica.get_lease_end(context, false);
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

    /// A control connection to `node` broke, so its process has probably ended. A controller that
    /// is still there renews its lease in time.
    pub fn shorten_leases_of(&mut self, context: &Context, node: NodeId) {
        let expiry = context.now + LEASE_INTERVAL + SLOW_TICK * 2;
        for replica in self.values_mut().filter(|replica| replica.record.promised.node == node) {
            replica.lease_expiry = replica.lease_expiry.min(expiry);
        }
    }
}
