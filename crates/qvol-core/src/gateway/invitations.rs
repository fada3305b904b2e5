//! Requests to take a volume over. A frontend passes on its controller's invitation, but nothing
//! proves that, so its config must not keep an election from starting or succeeding.

use std::{sync::Arc, time::Duration};

use super::Gateway;
use crate::{NodeId, REPLICA_COUNT, VolumeConfig};

/// Leaves nearly all of a node's limit on candidacies to elections and to other hosts.
const MAX_FRONTEND_CANDIDATE_COUNT: usize = 4096;
/// Each voter is sent pre-votes.
const MAX_VOTER_COUNT: usize = 2 * REPLICA_COUNT;

/// Pauses that are further apart than this are unrelated.
const MAX_PAUSE_INTERVAL: Duration = Duration::from_secs(10);
const MIN_PAUSE_HOLD_TIME: Duration = Duration::from_secs(4);

/// The pauses of this process that were long enough to cost it its controllers.
#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Pauses {
    resumed_at: Option<Duration>,
    /// Until then another pause is likely, which would undo a handover to this node.
    expected_until: Duration,
}

impl Pauses {
    pub fn record_pause(&mut self, now: Duration) {
        let interval = self.resumed_at.replace(now).map(|at| now - at);
        if let Some(interval) = interval.filter(|interval| *interval <= MAX_PAUSE_INTERVAL) {
            self.expected_until = now + (interval * 3 / 2).max(MIN_PAUSE_HOLD_TIME);
        }
    }
}

impl Gateway {
    /// `is_failover` says that the controller is late, and has not asked for a successor.
    pub(super) fn handle_takeover_request(
        &mut self,
        from: NodeId,
        config: Arc<VolumeConfig>,
        is_failover: bool,
    ) {
        if !is_failover && self.context.now < self.timers.pauses.expected_until {
            return;
        }
        let handover_from = Some(config.version.epoch);
        let config = if from.is_frontend() && from != self.context.id {
            self.choose_safe_config(&config)
        } else {
            Some(config)
        };
        if let Some(config) = config.filter(|config| self.context.has_paths_to_quorum(config)) {
            self.start_candidacy(&config, handover_from, is_failover);
        }
    }

    /// Returns the config that says whom to ask, for a takeover that a frontend has requested.
    fn choose_safe_config(&self, claimed: &VolumeConfig) -> Option<Arc<VolumeConfig>> {
        if self.candidates.len() >= MAX_FRONTEND_CANDIDATE_COUNT {
            return None;
        }
        // A candidacy outlives its timeout while an election is due here, and keeps that election from starting.
        let controlled =
            self.controllers.get(&claimed.volume).map(|controller| controller.get_config());
        let held = self.shards.find_configs(claimed.volume);
        if let Some(config) = held.chain(controlled).max_by_key(|config| config.version) {
            return Some(config.clone());
        }
        let VolumeConfig { volume, voters, .. } = claimed;
        let hosts = &self.context.directory.get_catalog().hosts;
        let is_plausible = voters.len() <= MAX_VOTER_COUNT
            && voters.iter().all(|member| hosts.contains_key(&member.node));
        // The first voter that answers supplies the rest.
        is_plausible.then(|| Arc::new(VolumeConfig::new(*volume, String::new(), 0, voters.clone())))
    }
}
