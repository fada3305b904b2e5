//! Heartbeats between hosts, and the exchange of catalogs that they trigger.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    time::Duration,
};

use super::Gateway;
use crate::{
    CatalogPage, Endpoint, Heartbeat, Message, NodeId, Stamp, WitnessReport,
    discovery::catalog_pages::CatalogDownload,
    flow::Backoff,
    timing::{IDLE_LEASE_INTERVAL, IDLE_LEASE_ROUNDS, LEASE_INTERVAL},
};

/// Each peer gets a heartbeat in one of this many lease rounds, so once a second. A host whose state is
/// unchanged sends one only with the idle leases.
pub(super) const HEARTBEAT_ROUNDS: u32 = 4;
const MIN_REPLACE_DELAY_FOR_SKIPPING: Duration = Duration::from_secs(20);
/// From this many peers on, heartbeats are most of an idle host's work, so it leaves out every second one.
const MIN_PEER_COUNT_FOR_SKIPPING: usize = 32;
/// A node with fewer peers than this may not hear of changes through them, so it also asks random hosts.
const MIN_PEER_COUNT: usize = 4;
const RANDOM_HOST_INTERVAL: Duration = Duration::from_secs(2);
/// Each such host costs a TLS handshake, so a large fleet of empty hosts asks less often.
const RANDOM_HOST_INTERVAL_PER_HOST: Duration = Duration::from_millis(50);
/// A frontend's random requests keep this many connections open anyway, as links close after 60 s idle.
const MAX_CONTACTED_HOST_COUNT: usize = 30;
/// The delay between two comparisons of the volumes with a peer's, for each volume. Each may copy all
/// of them, so this holds a frontend to 1,000 volumes a second.
const COMPARISON_DELAY_PER_VOLUME: Duration = Duration::from_millis(1);

/// The bounds of the delay before a host table that still differs is pulled again.
const MIN_PULL_DELAY: Duration = Duration::from_secs(1);
const MAX_PULL_DELAY: Duration = Duration::from_secs(8);

/// In a restart storm, a heartbeat and its witness report take up to this long.
const STORM_HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Gossip {
    pulled_at: Option<Duration>,
    /// The last host table pulled. Its owner may simply be behind, or the reply may be lost, so it is
    /// pulled again with a backoff.
    pulled_digest: u64,
    pull_backoff: Backoff,
    download: CatalogDownload,
    volumes_compared_at: Duration,
    random_host_asked_at: Duration,
    /// How many hosts a frontend knew when it last contacted all of them.
    contacted_host_count: usize,
    /// The stamps and host digest that heartbeats carry, and when either last changed.
    state: (Vec<Stamp>, u64),
    state_changed_at: Duration,
    /// The last lease round found that every second heartbeat may be left out.
    is_skipping: bool,
    /// While this host starts, when each host was last sent a heartbeat with the present disks.
    heartbeat_sent_at: BTreeMap<NodeId, Duration>,
}

impl Gossip {
    /// The heartbeats on the way to `node`, or to any node for `None`, are lost or outdated.
    pub fn forget_heartbeats(&mut self, node: Option<NodeId>) {
        match node {
            Some(node) => _ = self.heartbeat_sent_at.remove(&node),
            None => self.heartbeat_sent_at.clear(),
        }
    }
}

/// Spreads the peers over `round_count` rounds. Messages of one round to one peer share a packet.
pub(super) fn is_turn_of(node: NodeId, rounds: &RangeInclusive<u64>, round_count: u32) -> bool {
    rounds.clone().any(|round| node.0 % u64::from(round_count) == round % u64::from(round_count))
}

impl Gateway {
    pub(super) fn send_heartbeats(&mut self, rounds: &RangeInclusive<u64>) {
        let host_count = self.context.directory.get_catalog().hosts.len() as u32;
        let random_host_interval = RANDOM_HOST_INTERVAL
            .max(RANDOM_HOST_INTERVAL_PER_HOST * if self.is_host() { host_count } else { 0 });
        let context = &mut self.context;
        let members =
            self.controllers.values().flat_map(|controller| controller.get_config().get_members());
        // `collect` would sort one item for each member, although they share a few hosts.
        let mut peers = BTreeSet::new();
        peers.extend(members.map(|member| member.node).chain(self.shards.list_nodes()));
        // A removed host is not down, and so no part of a mass outage.
        peers.retain(|node| {
            *node != context.id && !context.directory.get_catalog().is_removed(*node)
        });
        // A standalone frontend gets heartbeats, and sends none.
        let hosts = peers.iter().copied().filter(|node| !node.is_frontend()).collect();
        context.peers.set_nodes(&hosts, context.now);
        let stamps = self.shards.list_disks().flat_map(|(_, disk)| &disk.stamps).copied().collect();
        let state = (stamps, context.directory.get_host_digest());
        if self.gossip.state != state {
            (self.gossip.state, self.gossip.state_changed_at) = (state, context.now);
        }
        let has_changed = context.get_elapsed(self.gossip.state_changed_at) < IDLE_LEASE_INTERVAL;
        self.gossip.is_skipping = context.is_overloaded
            || (!has_changed && context.peers.get_count() >= MIN_PEER_COUNT_FOR_SKIPPING);
        let round_count = if has_changed && !context.is_overloaded {
            HEARTBEAT_ROUNDS
        } else {
            IDLE_LEASE_ROUNDS
        };
        for node in peers.iter().filter(|node| is_turn_of(**node, rounds, round_count)) {
            let may_skip = self.context.peers.take_skipped_heartbeat(*node)
                || (self.gossip.heartbeat_sent_at.contains_key(node)
                    && !self.broadcast_graph.is_link_up(*node));
            if !may_skip || !self.gossip.is_skipping {
                self.send_heartbeat(*node);
            }
        }
        if !self.context.is_starting() {
            self.gossip.forget_heartbeats(None);
        }
        let context = &mut self.context;
        if peers.len() < MIN_PEER_COUNT
            && context.get_elapsed(self.gossip.random_host_asked_at) >= random_host_interval
        {
            self.gossip.random_host_asked_at = context.now;
            if let Some(node) = context.directory.choose_next_host(&mut context.rng) {
                self.introduce_host(node);
            }
        }
        if !self.is_host() {
            self.contact_all_hosts();
        }
    }

    /// No host can dial a frontend. Any of them may be the controller of a guest that has not reconnected
    /// since this frontend's restart, and has to ask about that guest.
    fn contact_all_hosts(&mut self) {
        let directory = &self.context.directory;
        let hosts = directory.get_catalog().hosts.clone();
        if hosts.len() > self.gossip.contacted_host_count && hosts.len() <= MAX_CONTACTED_HOST_COUNT
        {
            self.gossip.contacted_host_count = hosts.len();
            let host_digest = directory.get_host_digest();
            for node in hosts.keys() {
                self.context.send(*node, Message::GetCatalog { host_digest, volume_digest: None });
            }
        }
    }

    /// Sends a heartbeat out of turn, unless one is most likely still on its way.
    pub(super) fn send_extra_heartbeat(&mut self, node: NodeId) {
        let sent_at = self.gossip.heartbeat_sent_at.get_mut(&node);
        if let Some(sent_at) = sent_at.filter(|_| self.context.is_in_restart_storm()) {
            // It waits in the link's queue.
            if !self.broadcast_graph.is_link_up(node) {
                *sent_at = self.context.now;
            }
            if self.context.get_elapsed(*sent_at) < STORM_HEARTBEAT_TIMEOUT {
                return;
            }
        }
        self.send_heartbeat(node);
    }

    fn send_heartbeat(&mut self, node: NodeId) {
        if !self.is_host() {
            return;
        }
        let context = &mut self.context;
        // Without an address, the transport drops the message and reports no failure.
        if context.is_starting() && context.directory.get_catalog().hosts.contains_key(&node) {
            self.gossip.heartbeat_sent_at.insert(node, context.now);
        }
        let disks = self.shards.list_heartbeats(node);
        let is_known = !disks.is_empty() && disks.iter().all(|disk| disk.is_checked);
        let usable_disks = self.shards.list_usable_disks(context);
        // A mass outage has to be noticed well within `replace_delay`.
        let may_skip_next = self.gossip.is_skipping
            && context.settings.replace_delay >= MIN_REPLACE_DELAY_FOR_SKIPPING;
        let heartbeat = Heartbeat {
            may_skip_next,
            is_mass_outage: context.peers.was_mass_outage(),
            disks,
            introduction: context.directory.get_own_host().filter(|_| !is_known).cloned(),
            host_digest: context.directory.get_host_digest(),
            is_to_peer: context.peers.contains(node),
            load: usable_disks
                .iter()
                .map(|&(_, space, bytes, _)| crate::DiskLoad::new(space, bytes))
                .sum(),
        };
        context.peers.record_sent_heartbeat(node, may_skip_next);
        context.send(node, Message::Heartbeat(Box::new(heartbeat)));
    }

    /// Introduces this host to `node`, and pulls its catalog if that differs.
    pub(super) fn introduce_host(&mut self, node: NodeId) {
        if node == self.context.id {
            return;
        }
        self.send_extra_heartbeat(node);
        if !self.is_host() || self.context.peers.get_load(node).is_none() {
            self.pull_catalog(node);
        }
    }

    pub(super) fn pull_catalog(&mut self, node: NodeId) {
        let context = &self.context;
        let has_hosts = context.directory.get_catalog().hosts.len() > usize::from(self.is_host());
        if has_hosts
            && self.gossip.pulled_at.is_some_and(|at| context.get_elapsed(at) < LEASE_INTERVAL)
        {
            return;
        }
        self.gossip.pulled_at = Some(context.now);
        let host_digest = context.directory.get_host_digest();
        let volume_count = context.directory.get_catalog().volumes.len() as u32;
        let is_comparison_due = context.get_elapsed(self.gossip.volumes_compared_at)
            >= COMPARISON_DELAY_PER_VOLUME * volume_count;
        let mut volume_digest = None;
        if !self.is_taking_volumes_from_peers() {
            self.gossip.download = CatalogDownload::default();
        } else if let Some(name) = self.gossip.download.get_next_name() {
            self.context.send(node, Message::GetCatalogPage(name.clone()));
        } else if is_comparison_due {
            self.gossip.volumes_compared_at = context.now;
            volume_digest = Some(context.directory.compute_volume_digest());
        }
        self.context.send(node, Message::GetCatalog { host_digest, volume_digest });
    }

    /// A host that has volume locations or reserved names gets their updates from the store.
    fn is_taking_volumes_from_peers(&self) -> bool {
        let catalog = self.context.directory.get_catalog();
        !self.is_host() || (catalog.volumes.is_empty() && catalog.abandoned_volumes.is_empty())
    }

    pub(super) fn handle_heartbeat(&mut self, from: NodeId, heartbeat: &Heartbeat) {
        let context = &mut self.context;
        context.peers.record_heartbeat(from, heartbeat, context.now);
        if heartbeat.is_mass_outage && context.id.is_frontend() {
            context.peers.record_mass_outage(context.now);
        }
        if let Some(host) = &heartbeat.introduction {
            context.directory.merge_host(from, host);
        }
        for disk in &heartbeat.disks {
            // A copy of the disk has voted since. Unreported, that would disqualify the replicas at the next
            // start, when a majority may need them.
            let has_later_boot =
                disk.stamps.iter().any(|it| self.witnesses.has_later_boot(from, it));
            if !disk.is_checked || has_later_boot || self.witnesses.has_unlisted_stamp(from, disk) {
                let report = WitnessReport {
                    incarnation: Some(disk.incarnation),
                    stamps: self.witnesses.get(from).to_vec(),
                    unopened_slots: self.shards.list_unopened_slots().collect(),
                };
                context.send(Endpoint::shard(from, disk.slot), Message::WitnessReport(report));
            }
            self.witnesses.record_heartbeat(from, disk);
        }
        // A leftover replica names hosts that no longer share a volume with its own.
        if heartbeat.is_to_peer && !context.peers.contains(from) {
            self.send_extra_heartbeat(from);
        }
        let (now, digest) = (self.context.now, heartbeat.host_digest);
        let is_new = digest != self.gossip.pulled_digest;
        if digest != self.context.directory.get_host_digest()
            && (is_new || self.gossip.pull_backoff.try_attempt(now, MAX_PULL_DELAY))
        {
            self.pull_catalog(from);
            if is_new && self.gossip.pulled_at == Some(now) {
                self.gossip.pulled_digest = digest;
                self.gossip.pull_backoff = Backoff::after(now, MIN_PULL_DELAY);
            }
        }
    }

    pub(super) fn answer_catalog_request(
        &mut self,
        from: NodeId,
        host_digest: u64,
        volume_digest: Option<u64>,
    ) {
        let restricted = from.get_tenant().map(|tenant| self.build_tenant_directory(tenant));
        let directory = restricted.as_ref().unwrap_or(&self.context.directory);
        let catalog = directory.get_catalog();
        let has_other_volumes = !catalog.volumes.is_empty()
            && volume_digest.is_some_and(|digest| digest != directory.compute_volume_digest());
        let mut page = match has_other_volumes {
            true => CatalogPage::new(catalog, String::new()),
            false => CatalogPage::default(),
        };
        if host_digest != directory.get_host_digest() {
            page.catalog.hosts = catalog.hosts.clone();
            page.catalog.policy = catalog.policy.clone();
        }
        if has_other_volumes || !page.catalog.hosts.is_empty() {
            self.context.send(from, Message::Catalog(Box::new(page)));
        }
    }

    /// A host that has no volumes stays silent, because its page would end the download early.
    pub(super) fn answer_page_request(&mut self, from: NodeId, first_name: String) {
        let restricted = from.get_tenant().map(|tenant| self.build_tenant_directory(tenant));
        let catalog = restricted.as_ref().unwrap_or(&self.context.directory).get_catalog();
        if !catalog.volumes.is_empty() && first_name.len() <= crate::MAX_NAME_LENGTH {
            let page = CatalogPage::new(catalog, first_name);
            self.context.send(from, Message::Catalog(Box::new(page)));
        }
    }

    pub(super) fn handle_catalog(&mut self, from: NodeId, page: CatalogPage) {
        self.context.directory.merge_policy(&page.catalog.policy);
        self.context.directory.merge_hosts(&page.catalog.hosts);
        self.lookups.is_dirty = true;
        if !self.is_taking_volumes_from_peers() || !self.gossip.download.is_next_page(&page) {
            return;
        }
        // The reply to a request for the hosts alone looks like an empty catalog.
        if let Some(catalog) =
            self.gossip.download.add_page(page).filter(|it| !it.volumes.is_empty())
        {
            self.context.directory.set_volumes(catalog);
        }
        if let Some(name) = self.gossip.download.get_next_name() {
            self.context.send(from, Message::GetCatalogPage(name.clone()));
        }
    }
}
