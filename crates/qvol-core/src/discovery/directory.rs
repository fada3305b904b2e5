//! Maintains the node's copy of the catalog, from the store and from peers.

use std::{collections::BTreeMap, ops::Bound, sync::Arc};

use crate::{CatalogCopy, HostInfo, NodeId};

/// Every node fetches each new version of a host's record, and a drain request can be repeated.
const MIN_RENEWAL_SECONDS: u64 = 5;

#[derive(Clone, Debug, Hash)]
pub(crate) struct Directory {
    catalog: CatalogCopy,
    /// The truth about this host. `None` in a standalone frontend.
    own_host: Option<HostInfo>,
    /// A newer record has cleared this host's draining flag, which a disk may still have.
    is_drain_cancelled: bool,
    /// Neither the cache nor a disk has shown this host's draining flag.
    is_draining_unknown: bool,
    host_digest: u64,
    has_changed: bool,
    last_chosen_host: Option<NodeId>,
}

pub(crate) fn hash_pair(left: u64, right: u64) -> u64 {
    fastrand::Rng::with_seed(left ^ right.rotate_left(32)).u64(..)
}

impl Directory {
    pub fn new(catalog: CatalogCopy) -> Self {
        let host_digest = catalog
            .hosts
            .iter()
            .fold(0, |digest, (id, host)| digest ^ hash_pair(id.0, host.version));
        Self {
            catalog,
            own_host: None,
            is_drain_cancelled: false,
            is_draining_unknown: false,
            host_digest,
            has_changed: false,
            last_chosen_host: None,
        }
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

    /// Publishes `host` with its cached draining flag. Without one, the record has the lowest version until
    /// a disk is open, because a newer record with a clear flag cancels a drain.
    pub fn start_own_host(&mut self, host: HostInfo, unix_time: u64) {
        let cached_flag = self.catalog.hosts.get(&host.get_id()).map(|known| known.is_draining);
        self.is_draining_unknown = cached_flag.is_none();
        let host = HostInfo { is_draining: cached_flag.unwrap_or(false), ..host };
        self.set_own_host(host, if self.is_draining_unknown { 0 } else { unix_time });
    }

    /// Publishes `host` as this host's record. `unix_time` makes its version win over an earlier
    /// record that a wiped disk no longer remembers.
    fn set_own_host(&mut self, mut host: HostInfo, unix_time: u64) {
        let known = self.catalog.hosts.get(&host.get_id());
        host.version = known.map_or(0, |known| known.version);
        if known != Some(&host) {
            host.version = unix_time.max(host.version.saturating_add(1));
            self.insert_host(host.get_id(), host.clone());
        }
        self.own_host = Some(host);
    }

    /// Publishes the draining flag of this host's disks. Returns false instead if that drain has been
    /// cancelled, and the caller must then clear their flag.
    pub fn publish_draining_flag(&mut self, is_draining: bool, unix_time: u64) -> bool {
        self.is_drain_cancelled &= is_draining;
        let is_draining = is_draining && !self.is_drain_cancelled;
        if let Some(host) = self.own_host.take_if(|host| host.is_draining != is_draining) {
            self.set_own_host(HostInfo { is_draining, ..host }, unix_time);
        }
        if std::mem::take(&mut self.is_draining_unknown) {
            self.raise_own_version(unix_time);
        }
        !self.is_drain_cancelled
    }

    fn raise_own_version(&mut self, version: u64) {
        if let Some(host) = &self.own_host {
            self.merge_host(host.get_id(), &HostInfo { version, ..host.clone() });
        }
    }

    /// Makes a new drain of this host outrank the cancellations that it has not heard of yet.
    pub fn record_drain_request(&mut self, unix_time: u64) {
        self.is_drain_cancelled = false;
        if let Some(host) = &self.own_host
            && host.is_draining
            && host.version.saturating_add(MIN_RENEWAL_SECONDS) <= unix_time
        {
            self.raise_own_version(unix_time);
        }
    }

    /// Publishes this host's `disks`, if they have changed.
    pub fn set_own_disks(&mut self, disks: BTreeMap<crate::Slot, crate::DiskMode>, unix_time: u64) {
        if let Some(host) = self.own_host.take_if(|host| host.disks != disks) {
            self.set_own_host(HostInfo { disks, ..host }, unix_time);
        }
    }

    pub fn merge_host(&mut self, id: NodeId, host: &HostInfo) {
        let known = self.catalog.hosts.get(&id);
        // A drain may have given another record of this host the same version.
        let is_own = self.own_host.as_ref().is_some_and(|own_host| own_host.name == host.name);
        let is_news = |known: &HostInfo| {
            known.version < host.version
                || (is_own && known.version == host.version && known != host)
        };
        if !known.is_none_or(is_news) || id != host.get_id() {
            return;
        }
        self.insert_host(id, host.clone());
        if let Some(mut own_host) = self.own_host.take_if(|own_host| own_host.name == host.name) {
            if self.is_draining_unknown {
                own_host.is_draining = host.is_draining;
            } else if own_host.is_draining && !host.is_draining && host.version > own_host.version {
                // The drain was cancelled in this host's absence, or after its cache was last saved.
                (own_host.is_draining, self.is_drain_cancelled) = (false, true);
            }
            self.set_own_host(own_host, 0);
        }
    }

    pub fn merge_hosts(&mut self, hosts: &Arc<BTreeMap<NodeId, HostInfo>>) {
        if !Arc::ptr_eq(hosts, &self.catalog.hosts) {
            hosts.iter().for_each(|(id, host)| self.merge_host(*id, host));
        }
    }

    /// Replaces everything but the hosts.
    pub fn set_volumes(&mut self, catalog: CatalogCopy) {
        let catalog = CatalogCopy { hosts: self.catalog.hosts.clone(), ..catalog };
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
        self.host_digest ^= hash_pair(id.0, host.version);
        if let Some(replaced) = Arc::make_mut(&mut self.catalog.hosts).insert(id, host) {
            self.host_digest ^= hash_pair(id.0, replaced.version);
        }
        self.has_changed = true;
    }
}
