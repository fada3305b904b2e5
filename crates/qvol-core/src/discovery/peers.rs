//! Which hosts are up, from their heartbeats.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use crate::NodeId;

/// Heartbeats come once a second, or every two seconds from an idle host.
const DOWN_TIMEOUT: Duration = Duration::from_secs(4);

#[derive(Clone, Debug, Hash)]
struct Peer {
    /// When the last heartbeat came, or when the host became a peer.
    heard_at: Duration,
    free_bytes: Option<u64>,
}

/// The hosts that share a volume with this node.
#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Peers {
    peers: BTreeMap<NodeId, Peer>,
    /// The last lease round that found a mass outage.
    mass_outage_at: Option<Duration>,
}

impl Peers {
    pub fn set_nodes(&mut self, nodes: &BTreeSet<NodeId>, now: Duration) {
        self.peers.retain(|node, _| nodes.contains(node));
        for node in nodes {
            self.peers.entry(*node).or_insert(Peer { heard_at: now, free_bytes: None });
        }
        if self.is_mass_outage(now) {
            self.mass_outage_at = Some(now);
        }
    }

    pub fn record_heartbeat(&mut self, node: NodeId, free_bytes: u64, now: Duration) {
        if let Some(peer) = self.peers.get_mut(&node) {
            *peer = Peer { heard_at: now, free_bytes: Some(free_bytes) };
        }
    }

    pub fn contains(&self, node: NodeId) -> bool {
        self.peers.contains_key(&node)
    }

    pub fn is_down(&self, node: NodeId, now: Duration) -> bool {
        self.peers.get(&node).is_some_and(|peer| now > peer.heard_at + DOWN_TIMEOUT)
    }

    pub fn get_free_bytes(&self, node: NodeId) -> Option<u64> {
        self.peers.get(&node)?.free_bytes
    }

    pub fn get_mean_free_bytes(&self) -> u64 {
        let known: Vec<u64> = self.peers.values().filter_map(|peer| peer.free_bytes).collect();
        known.iter().map(|free_bytes| free_bytes / known.len() as u64).sum()
    }

    /// Whether absence starts no replacement. Hosts do not all return at once, so the last of them
    /// get `replace_delay` from the end of a mass outage.
    pub fn is_replacement_suspended(&self, now: Duration, replace_delay: Duration) -> bool {
        self.is_mass_outage(now) || self.mass_outage_at.is_some_and(|at| now - at < replace_delay)
    }

    /// Whether so many peers are down that they are more likely cut off than lost. Replacing their
    /// replicas would then fill the remaining disks and links for nothing.
    fn is_mass_outage(&self, now: Duration) -> bool {
        let down_count = self.peers.keys().filter(|node| self.is_down(**node, now)).count();
        down_count > 2 && down_count * 4 > self.peers.len()
    }
}
