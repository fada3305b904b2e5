//! Maintains the node's copy of the catalog, from the store and from peers.

use std::{collections::BTreeMap, ops::Bound, sync::Arc};

use crate::{CatalogCopy, ClusterPolicy, HostInfo, NodeId};

#[derive(Clone, Debug, Hash)]
pub(crate) struct Directory {
    catalog: CatalogCopy,
    /// The truth about this host. `None` in a standalone frontend.
    own_host: Option<HostInfo>,
    /// Of the hosts and the policy.
    host_digest: u64,
    has_changed: bool,
    last_chosen_host: Option<NodeId>,
}

pub(crate) fn hash_pair(left: u64, right: u64) -> u64 {
    fastrand::Rng::with_seed(left ^ right.rotate_left(32)).u64(..)
}

fn hash_host(id: NodeId, host: &HostInfo) -> u64 {
    hash_pair(id.0 ^ u64::from(host.generation), host.version)
}

impl Directory {
    pub fn new(catalog: CatalogCopy) -> Self {
        let host_digest =
            catalog.hosts.iter().fold(catalog.policy.compute_digest(), |digest, (id, host)| {
                digest ^ hash_host(*id, host)
            });
        Self { catalog, own_host: None, host_digest, has_changed: false, last_chosen_host: None }
    }

    pub fn get_catalog(&self) -> &CatalogCopy {
        &self.catalog
    }

    pub fn get_own_host(&self) -> Option<&HostInfo> {
        self.own_host.as_ref()
    }

    pub fn get_host_name(&self, node: NodeId) -> String {
        self.catalog.hosts.get(&node).map_or_else(|| node.to_string(), |host| host.name.clone())
    }

    pub fn get_host_digest(&self) -> u64 {
        self.host_digest
    }

    pub fn compute_volume_digest(&self) -> u64 {
        let duplicates = self.catalog.duplicates.values().flatten();
        self.catalog.volumes.values().chain(duplicates).fold(0, |digest, location| {
            digest
                ^ location
                    .nodes
                    .iter()
                    .fold(location.volume.0, |hash, node| hash_pair(hash, node.0))
        })
    }

    /// Returns whether the catalog has changed since the last call.
    pub fn take_change(&mut self) -> bool {
        std::mem::take(&mut self.has_changed)
    }

    /// Publishes `host` as this host's record. `unix_time` makes its version win over an earlier
    /// record that a wiped disk no longer remembers.
    pub fn set_own_host(&mut self, mut host: HostInfo, unix_time: u64) {
        let known = self.catalog.hosts.get(&host.get_id());
        host.version = known.map_or(0, |known| known.version);
        if known != Some(&host) {
            host.version = unix_time.max(host.version.saturating_add(1));
            self.insert_host(host.get_id(), host.clone());
        }
        self.own_host = Some(host);
    }

    /// Publishes this host's `disks`, if they have changed.
    pub fn set_own_disks(&mut self, disks: BTreeMap<crate::Slot, crate::DiskMode>, unix_time: u64) {
        if let Some(host) = self.own_host.take_if(|host| host.disks != disks) {
            self.set_own_host(HostInfo { disks, ..host }, unix_time);
        }
    }

    pub fn merge_host(&mut self, id: NodeId, host: &HostInfo) {
        let get_rank = |host: &HostInfo| (host.generation, host.version);
        let is_news = self.catalog.hosts.get(&id).is_none_or(|known| {
            // A restart within one second can give two records of this host the same version.
            let is_own = self.own_host.as_ref() == Some(known);
            get_rank(known) < get_rank(host)
                || (is_own && get_rank(known) == get_rank(host) && known != host)
        });
        if !is_news || id != host.get_id() || self.catalog.policy.is_banned(id, host.generation) {
            return;
        }
        self.insert_host(id, host.clone());
        if let Some(own_host) = self.own_host.take_if(|own_host| own_host.name == host.name) {
            self.set_own_host(own_host, 0);
        }
    }

    /// Also forgets the other hosts that `other` removes.
    pub fn merge_policy(&mut self, other: &ClusterPolicy) {
        let mut policy = ClusterPolicy::clone(&self.catalog.policy);
        policy.merge(other);
        if policy == *self.catalog.policy {
            return;
        }
        self.host_digest ^= self.catalog.policy.compute_digest() ^ policy.compute_digest();
        let is_removed = |id: &NodeId, host: &mut HostInfo| {
            policy.is_banned(*id, host.generation) && self.own_host.as_ref() != Some(host)
        };
        for (id, host) in Arc::make_mut(&mut self.catalog.hosts).extract_if(.., is_removed) {
            self.host_digest ^= hash_host(id, &host);
        }
        self.catalog.policy = Arc::new(policy);
        self.has_changed = true;
    }

    pub fn merge_hosts(&mut self, hosts: &Arc<BTreeMap<NodeId, HostInfo>>) {
        if !Arc::ptr_eq(hosts, &self.catalog.hosts) {
            hosts.iter().for_each(|(id, host)| self.merge_host(*id, host));
        }
    }

    /// Replaces everything but the hosts and the policy.
    pub fn set_volumes(&mut self, catalog: CatalogCopy) {
        let (hosts, policy) = (self.catalog.hosts.clone(), self.catalog.policy.clone());
        let catalog = CatalogCopy { hosts, policy, ..catalog };
        self.has_changed |= catalog != self.catalog;
        self.catalog = catalog;
    }

    /// Returns each host in turn, from a random start. Independent draws could miss the few that run.
    pub fn choose_next_host(&mut self, rng: &mut fastrand::Rng) -> Option<NodeId> {
        let hosts = &self.catalog.hosts;
        let previous = self.last_chosen_host.or_else(|| rng.choice(hosts.keys()).copied())?;
        let mut candidates =
            hosts.range((Bound::Excluded(previous), Bound::Unbounded)).chain(hosts.iter());
        self.last_chosen_host = candidates.next().map(|(id, _)| *id);
        self.last_chosen_host
    }

    fn insert_host(&mut self, id: NodeId, host: HostInfo) {
        self.host_digest ^= hash_host(id, &host);
        if let Some(replaced) = Arc::make_mut(&mut self.catalog.hosts).insert(id, host) {
            self.host_digest ^= hash_host(id, &replaced);
        }
        self.has_changed = true;
    }
}
