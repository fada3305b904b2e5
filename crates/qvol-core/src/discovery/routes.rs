//! Finds a volume's members and controller by asking the nodes that last held it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use crate::{
    Epoch, Location, NodeId, VolumeConfig, VolumeId, VolumeLocation, compute_name_hash,
    flow::Backoff,
    timing::{LEASE_INTERVAL, from_millis},
};

/// A route that nothing has used for this long is forgotten.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// Longer than an election. After this long without a controller, the hints may all be outdated.
const SEARCH_DELAY: Duration = from_millis(500);
/// A caller that still needs a controller asks at least this often.
const MAX_LOCATE_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Route {
    /// The config with the highest version seen, committed or not.
    pub config: Option<Arc<VolumeConfig>>,
    /// The highest epoch seen to serve.
    pub controller: Option<Epoch>,
    /// When a node last said that `controller` makes progress.
    pub confirmed_at: Option<Duration>,
    /// The last member that hears `controller`, and can relay to it.
    pub relay: Option<NodeId>,
    pub is_deleted: bool,
    /// The nodes that have reported a controller of another epoch since the last report of the deletion.
    serving_nodes: BTreeSet<NodeId>,
    nodes: Vec<NodeId>,
    /// The node that set `confirmed_at`.
    confirmed_by: NodeId,
    /// When each member last answered with the version of `config`.
    answered_at: Vec<(NodeId, Duration)>,
    backoff: Backoff,
    queried_at: Option<Duration>,
    used_at: Duration,
    /// When a client or a command of this node last needed the controller.
    pub awaited_at: Option<Duration>,
    /// When a controller was first and last needed, since one was last confirmed.
    wait: Option<(Duration, Duration)>,
}

impl Route {
    /// Whether a quorum of `config` has known no newer one after `since`, so that the volume has not moved.
    pub fn has_current_quorum(&self, since: Duration) -> bool {
        let has_answered = |node| self.answered_at.iter().any(|it| it.0 == node && it.1 > since);
        self.config.as_ref().is_some_and(|it| it.has_quorum(|member| has_answered(member.node)))
    }

    pub fn outlives_deletion(&self, deletion: &VolumeConfig) -> bool {
        self.config.as_ref().is_some_and(|known| known.outlives_deletion(deletion))
    }

    /// Forgets the deletion once a quorum serves another epoch. A restore by an earlier release
    /// leaves that epoch below the deletion's. After outdated reports, the next query finds it again.
    fn forget_undone_deletion(&mut self, from: NodeId, location: &Location) {
        let config = &location.config;
        let deleted_epoch = self.config.as_ref().map(|known| known.version.epoch);
        if config.is_deleted {
            self.serving_nodes.clear();
        } else if self.is_deleted
            && location.has_controller
            && deleted_epoch != Some(config.version.epoch)
            && self.serving_nodes.insert(from)
            && config.has_quorum(|voter| self.serving_nodes.contains(&voter.node))
        {
            *self = Self::default();
        }
    }
}

#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Routes {
    by_volume: BTreeMap<VolumeId, Route>,
    /// Includes each route that has a config, with the hash of its name.
    names: BTreeSet<(u32, VolumeId)>,
    /// The newest config that a controller has sent to this frontend, and when it last sent one. A
    /// route's config may lack the writer, which a recovery must fence.
    session_configs: BTreeMap<VolumeId, (Arc<VolumeConfig>, Duration)>,
}

impl Routes {
    pub fn get(&self, volume: VolumeId) -> Option<&Route> {
        self.by_volume.get(&volume)
    }

    pub fn get_configs(&self) -> impl Iterator<Item = &Arc<VolumeConfig>> {
        self.by_volume
            .values()
            .filter(|route| !route.is_deleted)
            .filter_map(|route| route.config.as_ref())
    }

    /// Returns those of [`Self::get_configs`] that have `name`.
    pub fn find_configs(&self, name: &str) -> impl Iterator<Item = &Arc<VolumeConfig>> {
        let hash = compute_name_hash(name);
        let keys = self.names.range((hash, VolumeId(0))..=(hash, VolumeId(u64::MAX)));
        let routes = keys.filter_map(|(_, volume)| self.get(*volume)).filter(|it| !it.is_deleted);
        routes.filter_map(|route| route.config.as_ref()).filter(move |config| config.name == name)
    }

    pub fn get_newest_config(&self, volume: VolumeId) -> Option<&Arc<VolumeConfig>> {
        let routed = self.get(volume).and_then(|route| route.config.as_ref());
        routed
            .into_iter()
            .chain(self.get_session_config(volume))
            .max_by_key(|config| config.version)
    }

    pub fn get_session_config(&self, volume: VolumeId) -> Option<&Arc<VolumeConfig>> {
        self.session_configs.get(&volume).map(|(config, _)| config)
    }

    pub fn record_session_config(&mut self, config: &Arc<VolumeConfig>, now: Duration) {
        if self.session_configs.get(&config.volume).is_none_or(|it| it.0.version <= config.version)
        {
            self.session_configs.insert(config.volume, (config.clone(), now));
        }
    }

    /// Starts a route from `hint`, or adds the hint's nodes to the route.
    pub fn add_hint(&mut self, hint: &VolumeLocation, now: Duration) -> &Route {
        let route = self.by_volume.entry(hint.volume).or_default();
        route.used_at = now;
        for node in &hint.nodes {
            if !route.nodes.contains(node) {
                route.nodes.push(*node);
            }
        }
        route
    }

    /// Records what `from` knows. Returns whether the route has a new config or controller.
    pub fn learn(&mut self, from: NodeId, location: &Location, now: Duration) -> bool {
        let config = &location.config;
        let route = self.by_volume.entry(config.volume).or_default();
        route.forget_undone_deletion(from, location);
        route.used_at = now;
        let mut is_news = route.config.as_ref().is_none_or(|known| known.version < config.version);
        if is_news {
            route.config = Some(config.clone());
            self.names.insert((compute_name_hash(&config.name), config.volume));
            route.is_deleted &= config.is_deleted;
            route.nodes = VolumeLocation::from(&**config).nodes;
            route.backoff.reset();
            route.answered_at.clear();
        }
        if route.config.as_ref().is_some_and(|known| known.version == config.version)
            && config.get_members().any(|member| member.node == from)
        {
            route.answered_at.retain(|(node, _)| *node != from);
            route.answered_at.push((from, now));
        }
        if location.is_committed && config.is_deleted {
            is_news |= !std::mem::replace(&mut route.is_deleted, true);
        }
        let epoch = config.version.epoch;
        if location.has_controller && Some(epoch) >= route.controller {
            is_news |= route.controller.replace(epoch) != Some(epoch);
            (route.confirmed_at, route.confirmed_by, route.wait) = (Some(now), from, None);
            if from != epoch.node {
                route.relay = Some(from);
            }
        }
        is_news
    }

    pub fn remove_idle(&mut self, now: Duration) {
        let route_count = self.by_volume.len();
        self.by_volume.retain(|_, route| now < route.used_at + IDLE_TIMEOUT);
        if self.by_volume.len() < route_count {
            self.names.retain(|(_, volume)| self.by_volume.contains_key(volume));
        }
        self.session_configs.retain(|volume, (_, at)| {
            now < *at + IDLE_TIMEOUT || self.by_volume.contains_key(volume)
        });
    }

    /// Records that a caller still needs a controller. Returns whether its hints may all be outdated.
    pub fn record_wait(&mut self, volume: VolumeId, postponement: Duration, now: Duration) -> bool {
        let Some(route) = self.by_volume.get_mut(&volume) else { return false };
        let wait = route.wait.filter(|(_, last_at)| now < *last_at + MAX_LOCATE_INTERVAL);
        let since = wait.map_or(now, |(since, _)| since);
        route.wait = Some((since, now));
        now >= since + SEARCH_DELAY + postponement
    }

    pub fn record_demand(&mut self, volume: VolumeId, now: Duration) {
        self.by_volume.entry(volume).and_modify(|route| route.awaited_at = Some(now));
    }

    /// As [`Self::add_hint`], and new nodes may be asked at once.
    pub fn add_search_result(&mut self, hint: &VolumeLocation, now: Duration) {
        let known_count = self.get(hint.volume).map_or(0, |route| route.nodes.len());
        self.add_hint(hint, now);
        if let Some(route) = self.by_volume.get_mut(&hint.volume)
            && route.nodes.len() > known_count
        {
            route.backoff.reset();
        }
    }

    /// Returns the nodes to ask where the volume is: none if they were asked just now.
    pub fn start_query(
        &mut self,
        volume: VolumeId,
        min_interval: Duration,
        now: Duration,
    ) -> Vec<NodeId> {
        let Some(route) = self.by_volume.get_mut(&volume) else { return Vec::new() };
        if now > route.used_at + LEASE_INTERVAL {
            route.backoff.reset();
        }
        route.used_at = now;
        if route.is_deleted
            || route.queried_at.is_some_and(|at| now < at + min_interval)
            || !route.backoff.try_attempt(now, LEASE_INTERVAL)
        {
            return Vec::new();
        }
        route.queried_at = Some(now);
        let mut nodes = route.nodes.clone();
        nodes.extend(route.controller.map(|epoch| epoch.node));
        nodes.sort_unstable();
        nodes.dedup();
        nodes
    }

    /// Restarts the `min_interval` of [`Self::start_query`]. A local candidate asks the same nodes.
    pub fn postpone_query(&mut self, volume: VolumeId, now: Duration) {
        if let Some(route) = self.by_volume.get_mut(&volume).filter(|it| it.controller.is_none()) {
            route.queried_at = Some(now);
        }
    }

    /// Returns the node to ask again, once in each lease interval. `own_id` is preferred, as it costs no packet.
    pub fn start_reconfirmation(
        &mut self,
        volume: VolumeId,
        own_id: NodeId,
        now: Duration,
    ) -> Option<NodeId> {
        let route = self.by_volume.get_mut(&volume)?;
        route.queried_at.max(route.confirmed_at).filter(|at| now >= *at + LEASE_INTERVAL)?;
        route.queried_at = Some(now);
        Some(if route.controller?.node == own_id { own_id } else { route.confirmed_by })
    }
}
