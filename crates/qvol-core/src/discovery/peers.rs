//! Which hosts are up, from their heartbeats.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use crate::{DiskLoad, Heartbeat, NodeId, timing::IDLE_LEASE_INTERVAL};

/// Heartbeats come once a second, or every two seconds from an idle host.
const DOWN_TIMEOUT: Duration = Duration::from_secs(4);

#[derive(Clone, Debug, Hash)]
struct Peer {
    /// The host is down after this time, unless a heartbeat comes.
    deadline: Duration,
    load: Option<DiskLoad>,
    /// The last heartbeat to the host had [`Heartbeat::may_skip_next`], and none was skipped since.
    may_skip_heartbeat: bool,
}

/// The hosts that share a volume with this node.
#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Peers {
    peers: BTreeMap<NodeId, Peer>,
    /// The last lease round that found a mass outage.
    mass_outage_at: Option<Duration>,
    was_mass_outage: bool,
}

impl Peers {
    pub fn set_nodes(&mut self, nodes: &BTreeSet<NodeId>, now: Duration) {
        if !self.peers.keys().eq(nodes) {
            self.peers.retain(|node, _| nodes.contains(node));
            let peer = Peer { deadline: now + DOWN_TIMEOUT, load: None, may_skip_heartbeat: false };
            nodes.iter().for_each(|node| _ = self.peers.entry(*node).or_insert(peer.clone()));
        }
        self.was_mass_outage = self.is_mass_outage(now);
        if self.was_mass_outage {
            self.mass_outage_at = Some(now);
        }
    }

    pub fn record_heartbeat(&mut self, node: NodeId, heartbeat: &Heartbeat, now: Duration) {
        if let Some(peer) = self.peers.get_mut(&node) {
            peer.deadline =
                now + DOWN_TIMEOUT + IDLE_LEASE_INTERVAL * heartbeat.may_skip_next.into();
            peer.load = Some(heartbeat.load);
        }
    }

    pub fn record_mass_outage(&mut self, now: Duration) {
        self.mass_outage_at = Some(now);
    }

    pub fn record_sent_heartbeat(&mut self, node: NodeId, may_skip_next: bool) {
        self.peers.entry(node).and_modify(|peer| peer.may_skip_heartbeat = may_skip_next);
    }

    /// Returns whether `node` has been told that this heartbeat may be left out.
    pub fn take_skipped_heartbeat(&mut self, node: NodeId) -> bool {
        self.peers.get_mut(&node).is_some_and(|peer| std::mem::take(&mut peer.may_skip_heartbeat))
    }

    pub fn get_count(&self) -> usize {
        self.peers.len()
    }

    pub fn contains(&self, node: NodeId) -> bool {
        self.peers.contains_key(&node)
    }

    pub fn is_down(&self, node: NodeId, now: Duration) -> bool {
        self.peers.get(&node).is_some_and(|peer| now > peer.deadline)
    }

    pub fn get_load(&self, node: NodeId) -> Option<DiskLoad> {
        self.peers.get(&node)?.load
    }

    /// Returns the load to assume for a host that is no peer. It may have room even if no peer has.
    pub fn estimate_load(&self) -> DiskLoad {
        let known = Vec::from_iter(self.peers.values().filter_map(|peer| peer.load));
        let count = known.len().max(1) as u64;
        let sum: DiskLoad = known.into_iter().sum();
        DiskLoad {
            available_bytes: (sum.available_bytes / count).max(1 << 30),
            provisioned_bytes: sum.provisioned_bytes / count,
        }
    }

    /// Whether absence starts no replacement. Hosts do not all return at once, so the last of them
    /// get `replace_delay` from the end of a mass outage.
    pub fn is_replacement_suspended(&self, now: Duration, replace_delay: Duration) -> bool {
        self.mass_outage_at.is_some_and(|at| now - at < replace_delay) || self.is_mass_outage(now)
    }

    /// Whether the last lease round found a mass outage. Unlike a count, this does not visit the peers.
    pub fn was_mass_outage(&self) -> bool {
        self.was_mass_outage
    }

    /// Whether so many peers are down that they are more likely cut off than lost. Replacing their
    /// replicas would then fill the remaining disks and links for nothing.
    fn is_mass_outage(&self, now: Duration) -> bool {
        let down_count = self.peers.values().filter(|peer| now > peer.deadline).count();
        down_count > 2 && down_count * 4 > self.peers.len()
    }
}
