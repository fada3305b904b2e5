//! Sets up a connection through a relay.
//!
//! The dialer authenticates to the relay and names the target in its hello. After the relay's hello
//! both drop that session, and the dialer starts another with the target, on the same socket.

use super::*;
use crate::wire::{Hello, Purpose};

impl Connection {
    /// For a connection to `peer` that was dialed at the first hop of `route`.
    pub(super) fn set_route(&mut self, peer: NodeId, route: PeerRoute) {
        (self.route, self.relay_target) = (route, route.relay.and(Some(peer)));
    }
}

impl Links {
    /// Returns the nodes between which this host relays.
    pub fn list_relayed_nodes(&self) -> Vec<NodeId> {
        self.tunnels.list_nodes().into_iter().collect()
    }

    pub(super) fn request_relay(
        &mut self,
        index: usize,
        identity: &Identity,
        target: NodeId,
    ) -> Result<(), ConnectionError> {
        let relay = identity.get_node_id(None).map_err(ConnectionError::Identity)?;
        if self.connections[index].route.relay != Some(relay) {
            return Err(ConnectionError::WrongPeer(relay));
        }
        self.router.confirm_address(relay, self.connections[index].address);
        self.write_gateway_hello(index, Purpose::Relay(target))
    }

    /// Turns the authenticated connection `index` of `dialer` into a tunnel to `target`.
    pub(super) fn open_tunnel(
        &mut self,
        index: usize,
        dialer: NodeId,
        target: NodeId,
    ) -> Result<(), ConnectionError> {
        if self.connections[index].stream.is_relayed() {
            return Err(ConnectionError::Protocol("a relayed connection asked for another relay"));
        }
        if !self.tunnels.has_room(dialer) {
            return Err(ConnectionError::Protocol("the limit on relayed connections is reached"));
        }
        let address = (self.router.choose_address(target, self.now).filter(|_| target != self.id))
            .ok_or(ConnectionError::Protocol("the target of a relay request is no known peer"))?;
        self.write_gateway_hello(index, Purpose::Relay(target))?;
        self.pending[0].remove_if(|pending| *pending == index);
        let Connection { stream, certificate, .. } = self.connections.remove(index);
        let certificate = certificate.ok_or(rustls::Error::HandshakeNotComplete)?;
        Ok(self.tunnels.insert(
            dialer,
            certificate,
            stream.into_socket(),
            (target, address),
            &self.registry,
        )?)
    }

    /// For a connection that belongs to no link.
    pub(super) fn write_gateway_hello(
        &mut self,
        index: usize,
        purpose: Purpose,
    ) -> Result<(), ConnectionError> {
        let hello = self.router.build_hello(Part::Gateway, Part::Gateway, Channel::Control);
        self.connections[index].stream.write_hello(&Hello { purpose, ..hello })
    }
}
