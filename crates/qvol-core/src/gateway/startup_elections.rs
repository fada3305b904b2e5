//! Gives each volume one election when its hosts restart together. See `journal/restart-storm.md`.
//!
//! A guest most likely returns on the host of its volume's last controller. A member that won the
//! election would only hand over to that host, over new connections. So that host stands for election
//! as soon as it needs the volume, and the members wait for it unless another node needs the volume.

use std::{collections::BTreeMap, time::Duration};

use super::Gateway;
use crate::{Location, NodeId, VolumeId};

/// Replaces `failure_timeout` as the members' wait if they are overloaded.
const OVERLOADED_TIMEOUT: Duration = Duration::from_secs(8);

#[derive(Clone, Debug, Hash)]
struct Deferral {
    /// The host of the last controller.
    node: NodeId,
    /// When the disk opened, and then when `node` first asked for the volume.
    started_at: Duration,
    has_node_asked: bool,
}

/// The volumes that have had no controller since their disk opened, and for which this host does not stand yet.
#[derive(Clone, Debug, Default, Hash)]
pub(super) struct DeferredElections(BTreeMap<VolumeId, Deferral>);

impl DeferredElections {
    pub fn contains(&self, volume: VolumeId) -> bool {
        self.0.contains_key(&volume)
    }

    /// `from` needs the controller of `volume`.
    pub fn record_query(&mut self, from: NodeId, volume: VolumeId, now: Duration) {
        let Some(deferral) = self.0.get_mut(&volume) else { return };
        if from != deferral.node {
            self.0.remove(&volume);
        } else if !std::mem::replace(&mut deferral.has_node_asked, true) {
            deferral.started_at = now;
        }
    }
}

impl Gateway {
    /// Follows the first update of a disk that opens with the process.
    pub(super) fn defer_elections(&mut self) {
        for config in self.shards.get_configs() {
            let (epoch, started_at) = (config.version.epoch, self.context.now);
            if epoch.number > 0 && epoch.node != self.context.id && !epoch.node.is_frontend() {
                let deferral = Deferral { node: epoch.node, started_at, has_node_asked: false };
                self.deferred_elections.0.entry(config.volume).or_insert(deferral);
            }
        }
    }

    pub(super) fn expire_deferred_elections(&mut self) {
        let (context, deferrals) = (&self.context, &mut self.deferred_elections.0);
        let timeout = match context.is_in_restart_storm() {
            true => OVERLOADED_TIMEOUT,
            false => context.settings.failure_timeout,
        };
        deferrals.retain(|_, deferral| context.get_elapsed(deferral.started_at) < timeout);
        if !deferrals.is_empty() {
            self.shards.list_served_volumes().for_each(|volume| _ = deferrals.remove(&volume));
        }
    }

    /// Stands for election if an earlier process of this host ran the volume's last controller.
    pub(super) fn reclaim_controller(&mut self, location: &Location) {
        let (context, config) = (&self.context, &location.config);
        let epoch = config.version.epoch;
        let route = context.routes.get(config.volume);
        if self.is_host()
            && epoch.node == context.id
            && epoch.incarnation != context.incarnation
            && !location.has_controller
            && route.is_some_and(|it| !it.is_deleted && it.config.as_ref() == Some(config))
            && !self.controllers.contains_key(&config.volume)
            && context.has_paths_to_quorum(config)
        {
            self.start_candidacy(config, Some(epoch), true);
        }
    }
}
