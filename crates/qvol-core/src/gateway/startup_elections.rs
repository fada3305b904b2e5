//! Gives each volume one election when its hosts restart together. See `journal/restart-storm.md`.
//!
//! A guest most likely returns on the host of its volume's last controller. A member that won the
//! election would only hand over to that host, over new connections. So that host stands for election
//! as soon as it needs the volume, and the members wait for it unless another node needs the volume.

use std::{collections::BTreeMap, time::Duration};

use super::Gateway;
use crate::{Location, NodeId, VolumeId};

/// Replaces `failure_timeout` as the members' wait if they are overloaded. The 10 s of a returning majority
/// count from the same time. Only a starved member waits longer, as its own election would be no faster.
const OVERLOADED_TIMEOUT: Duration = Duration::from_secs(8);

#[derive(Clone, Debug, Hash)]
struct Deferral {
    /// The host of the last controller.
    node: NodeId,
    opened_at: Duration,
    /// When `node` first asked for the volume.
    asked_at: Option<Duration>,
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
        } else {
            deferral.asked_at.get_or_insert(now);
        }
    }
}

impl Gateway {
    /// Follows the first update of a disk that opens with the process.
    pub(super) fn defer_elections(&mut self) {
        for config in self.shards.get_configs() {
            let (epoch, opened_at) = (config.version.epoch, self.context.now);
            if epoch.number > 0 && epoch.node != self.context.id && !epoch.node.is_frontend() {
                let deferral = Deferral { node: epoch.node, opened_at, asked_at: None };
                self.deferred_elections.0.entry(config.volume).or_insert(deferral);
            }
        }
    }

    pub(super) fn expire_deferred_elections(&mut self) {
        let (context, deferrals) = (&self.context, &mut self.deferred_elections.0);
        let is_storm = context.is_in_restart_storm();
        deferrals.retain(|_, it| match is_storm {
            true => context.is_starved || context.get_elapsed(it.opened_at) < OVERLOADED_TIMEOUT,
            false => {
                context.get_elapsed(it.asked_at.unwrap_or(it.opened_at))
                    < context.settings.failure_timeout
            }
        });
        deferrals.retain(|volume, _| !self.shards.is_served(*volume));
    }

    /// Stands for election if this host ran the volume's last controller, which has resigned or ended with its process.
    pub(super) fn reclaim_controller(&mut self, location: &Location) {
        let (context, config) = (&self.context, &location.config);
        let epoch = config.version.epoch;
        let route = context.routes.get(config.volume);
        if self.is_host()
            && epoch.node == context.id
            && !location.has_controller
            && route.is_some_and(|it| !it.is_deleted && it.config.as_ref() == Some(config))
            && !self.controllers.contains_key(&config.volume)
            && context.has_paths_to_quorum(config)
        {
            self.start_candidacy(config, Some(epoch), true);
        }
    }
}
