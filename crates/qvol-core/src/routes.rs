//! Finds a volume's members and controller by asking the nodes that last held it.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use crate::{
    Epoch, Location, Message, NodeId, VolumeConfig, VolumeId, VolumeLocation,
    context::Context,
    timing::{Backoff, LEASE_INTERVAL, STARTUP_GRACE},
};

/// A route that nothing has used for this long is forgotten.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// The grace delays the search for a volume that has moved, so only a large fleet gets a long one.
const STARTUP_GRACE_PER_HOST: Duration = Duration::from_millis(50);
/// After this long without an answer the hints may all be outdated, so random hosts are asked too.
const SWEEP_DELAY: Duration = Duration::from_secs(2);
const SWEEP_HOST_COUNT: usize = 2;
/// All routes share one sweep in this interval, so that an overload does not multiply the dials.
const SWEEP_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Route {
    /// The config with the highest stamp seen, committed or not.
    pub config: Option<Arc<VolumeConfig>>,
    /// The highest epoch seen to serve.
    pub controller: Option<Epoch>,
    /// When a node last said that `controller` makes progress.
    pub confirmed_at: Option<Duration>,
    /// The last member that hears `controller`, and can relay to it.
    pub relay: Option<NodeId>,
    pub is_deleted: bool,
    nodes: Vec<NodeId>,
    backoff: Backoff,
    used_at: Duration,
    unanswered_since: Option<Duration>,
}

#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Routes {
    by_volume: BTreeMap<VolumeId, Route>,
    swept_at: Duration,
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
        route.used_at = now;
        route.unanswered_since = None;
        let mut is_news = route.config.as_ref().is_none_or(|known| known.stamp < config.stamp);
        if is_news {
            route.config = Some(config.clone());
            route.nodes = VolumeLocation::from(&**config).nodes;
            route.backoff.reset();
        }
        if location.is_committed && config.is_deleted {
            is_news |= !std::mem::replace(&mut route.is_deleted, true);
        }
        let epoch = config.stamp.epoch;
        if location.has_controller && Some(epoch) >= route.controller {
            is_news |= route.controller.replace(epoch) != Some(epoch);
            route.confirmed_at = Some(now);
            if from != epoch.node {
                route.relay = Some(from);
            }
        }
        is_news
    }

    pub fn remove_idle(&mut self, now: Duration) {
        self.by_volume.retain(|_, route| now < route.used_at + IDLE_TIMEOUT);
    }
}

impl Context {
    /// Whether this node is so new that it asks no other host about a volume whose hosts are silent.
    /// After a power loss they are merely starting too, and each new peer costs a TLS handshake.
    pub fn is_in_startup_grace(&self) -> bool {
        let host_count = self.directory.get_catalog().hosts.len() as u32;
        self.now < STARTUP_GRACE.min(STARTUP_GRACE_PER_HOST * host_count)
    }

    /// Asks the route's nodes where the volume is, unless they were asked just now.
    pub fn locate_volume(&mut self, volume: VolumeId) {
        let (now, is_in_grace) = (self.now, self.is_in_startup_grace());
        let Some(route) = self.routes.by_volume.get_mut(&volume) else { return };
        if now > route.used_at + LEASE_INTERVAL {
            route.backoff.reset();
        }
        route.used_at = now;
        if route.is_deleted || !route.backoff.try_attempt(now, LEASE_INTERVAL) {
            return;
        }
        let mut nodes = route.nodes.clone();
        nodes.extend(route.controller.map(|epoch| epoch.node));
        if now > *route.unanswered_since.get_or_insert(now) + SWEEP_DELAY
            && now >= self.routes.swept_at + SWEEP_INTERVAL
            && (!is_in_grace || route.controller.is_some())
        {
            self.routes.swept_at = now;
            nodes.extend(self.directory.sample_hosts(SWEEP_HOST_COUNT, &mut self.rng));
        }
        nodes.sort_unstable();
        nodes.dedup();
        nodes.into_iter().for_each(|node| self.send(node, Message::Locate(volume)));
    }
}
