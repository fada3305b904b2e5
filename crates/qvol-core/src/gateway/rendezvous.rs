//! The hosts through which a controller reaches a standalone frontend that has no session with it.
//!
//! No host can dial a frontend, and a restarted one does not know its former volumes. Yet their
//! controllers have to ask it whether its recorded clients have ended. So both sides derive the
//! same few hosts from the frontend's id, and the frontend stays connected to those.

use std::ops::RangeInclusive;

use super::{Gateway, gossip::is_turn_of};
use crate::{
    CatalogCopy, FrontendStatus, Message, NodeId, discovery::directory::hash_pair,
    timing::IDLE_LEASE_ROUNDS,
};

/// One suffices. The others may be down, or missing from one side's catalog.
const RENDEZVOUS_HOST_COUNT: usize = 3;

/// Draining hosts rank last, because a retired host stays in the catalog until it is removed.
pub fn list_rendezvous_hosts(catalog: &CatalogCopy, frontend: NodeId) -> Vec<NodeId> {
    let mut ranks = Vec::from_iter(
        (catalog.hosts.keys())
            .map(|node| (catalog.policy.is_draining(*node), hash_pair(frontend.0, node.0), *node)),
    );
    if ranks.len() > RENDEZVOUS_HOST_COUNT {
        ranks.select_nth_unstable(RENDEZVOUS_HOST_COUNT);
    }
    ranks.iter().take(RENDEZVOUS_HOST_COUNT).map(|(.., node)| *node).collect()
}

impl Gateway {
    /// The status dials a missing link, detects a dead one, and gets no reply.
    pub(super) fn send_rendezvous_keepalives(&mut self, rounds: &RangeInclusive<u64>) {
        for node in list_rendezvous_hosts(self.get_catalog(), self.context.id) {
            let is_connected =
                self.broadcast_graph.list_connected_hosts().any(|other| other == node);
            if !is_connected || is_turn_of(node, rounds, IDLE_LEASE_ROUNDS) {
                let status = FrontendStatus {
                    instance: self.instance.clone(),
                    release: env!("CARGO_PKG_VERSION").into(),
                    feature_level: self.context.settings.max_feature_level,
                    vm_names: self.vm_names.clone(),
                };
                self.context.send(node, Message::FrontendStatus(status.into()));
            }
        }
    }
}
