//! Which hosts are up, from their heartbeats.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use crate::NodeId;

/// Heartbeats come once a second.
const DOWN_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, Debug, Hash)]
struct Peer {
    /// When the last heartbeat came, or when the host became a peer.
    heard_at: Duration,
    free_bytes: Option<u64>,
}

/// The hosts that share a volume with this node.
#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Peers(BTreeMap<NodeId, Peer>);

impl Peers {
    pub fn set_nodes(&mut self, nodes: &BTreeSet<NodeId>, now: Duration) {
        self.0.retain(|node, _| nodes.contains(node));
        for node in nodes {
            self.0.entry(*node).or_insert(Peer { heard_at: now, free_bytes: None });
        }
    }

    pub fn record_heartbeat(&mut self, node: NodeId, free_bytes: u64, now: Duration) {
        if let Some(peer) = self.0.get_mut(&node) {
            *peer = Peer { heard_at: now, free_bytes: Some(free_bytes) };
        }
    }

    pub fn is_down(&self, node: NodeId, now: Duration) -> bool {
        self.0.get(&node).is_some_and(|peer| now > peer.heard_at + DOWN_TIMEOUT)
    }

    pub fn get_free_bytes(&self, node: NodeId) -> Option<u64> {
        self.0.get(&node)?.free_bytes
    }

    pub fn get_mean_free_bytes(&self) -> u64 {
        let known: Vec<u64> = self.0.values().filter_map(|peer| peer.free_bytes).collect();
        known.iter().map(|free_bytes| free_bytes / known.len() as u64).sum()
    }

    /// Whether so many peers are down that they are more likely cut off than lost. Replacing their
    /// replicas would then fill the remaining disks and links for nothing.
    pub fn is_mass_outage(&self, now: Duration) -> bool {
        let down_count = self.0.keys().filter(|node| self.is_down(**node, now)).count();
        down_count > 2 && down_count * 4 > self.0.len()
    }
}
