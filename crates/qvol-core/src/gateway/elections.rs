//! Starts and ends the candidacies, a bounded number at a time. See `journal/dense-hosts.md`.
//!
//! Thousands of concurrent elections would each take longer than a promise's grace period, and rivals
//! would then restart them all. The volumes that a client waits for go first.

use std::{collections::BTreeMap, time::Duration};

use super::{
    Gateway,
    candidate::{Candidate, Takeover},
    controller::Controller,
};
use crate::{
    Epoch, ReplicaCondition, ReplicaStatus, VolumeConfig, VolumeId, compute_name_hash,
    timing::{LEASE_INTERVAL, RETRANSMIT_INTERVAL},
};

/// Invitations come from frontends, so their number needs a bound.
const MAX_CANDIDATE_COUNT: usize = 1 << 16;
/// With this many elections running, no other starts unless its volume is awaited.
const WINDOW: usize = 256;
const AWAITED_WINDOW: usize = 4 * WINDOW;
/// So many volumes get their turn in a tick, even if the window is full. Their candidates then only repeat or end.
const MIN_TURN_COUNT: usize = 16;
/// An election leaves the window after this long, because it may lack a quorum. One that has won its
/// pre-vote is most likely only late.
const PRE_VOTE_TIMEOUT: Duration = RETRANSMIT_INTERVAL;
const TAKEOVER_TIMEOUT: Duration = Duration::from_secs(4);
/// A node that still needs the volume asks again within this time.
const AWAITED_TIMEOUT: Duration = LEASE_INTERVAL.saturating_mul(8);

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Elections {
    /// When each election has started or won its pre-vote. It runs until its controller serves.
    running: BTreeMap<VolumeId, Duration>,
    /// When a node last asked for each volume that this host may have to elect.
    awaited: BTreeMap<VolumeId, Duration>,
    /// The next of the other volumes, which take turns. Each host starts at another, and so has no rival.
    cursor: Option<VolumeId>,
}

impl Elections {
    pub fn record_start(&mut self, volume: VolumeId, now: Duration) {
        self.running.insert(volume, now);
    }

    pub fn has_room(&self, volume: VolumeId) -> bool {
        self.running.len()
            < if self.awaited.contains_key(&volume) { AWAITED_WINDOW } else { WINDOW }
    }
}

impl Gateway {
    /// Follows a query for the controller of `volume`.
    pub(super) fn prioritize_election(&mut self, volume: VolumeId) {
        if self.candidates.contains_key(&volume) || self.shards.has_replica(volume) {
            self.elections.awaited.insert(volume, self.context.now);
        }
    }

    /// Shows a replica as lost while its election waits for the holder of a committed write. That one
    /// may never return, and `qvol volume recover` refuses a volume that has an intact majority.
    pub(super) fn mark_blocked_replica(&self, mut status: ReplicaStatus) -> ReplicaStatus {
        if status.condition == ReplicaCondition::Intact
            && status.controller_absence.is_some()
            && self
                .candidates
                .get(&status.volume)
                .is_some_and(Candidate::lacks_write_of_other_voter)
        {
            let reason = "the voters that answer lack a committed write, so one was rolled back";
            status.condition = ReplicaCondition::Lost(reason.into());
        }
        status
    }

    pub(super) fn start_new_elections(&mut self) {
        for volume in self.shards.take_new_elections() {
            self.advance_election(volume, self.elections.has_room(volume));
        }
    }

    /// Runs in each tick. Its work does not depend on the number of elections that wait.
    pub(super) fn run_elections(&mut self) {
        self.expire_deferred_elections();
        let Self { elections, context, candidates, controllers, .. } = self;
        elections.running.retain(|volume, started_at| {
            let timeout = match candidates.get(volume) {
                Some(candidate) if candidate.get_epoch().number == 0 => PRE_VOTE_TIMEOUT,
                None if controllers.get(volume).is_none_or(|it| it.is_serving()) => return false,
                _ => TAKEOVER_TIMEOUT,
            };
            context.get_elapsed(*started_at) < timeout
        });
        elections.awaited.retain(|_, asked_at| context.get_elapsed(*asked_at) < AWAITED_TIMEOUT);
        for volume in
            Vec::from_iter(elections.awaited.keys().chain(elections.running.keys()).copied())
        {
            self.advance_election(volume, self.elections.has_room(volume));
        }
        let turn_count = WINDOW.saturating_sub(self.elections.running.len()).max(MIN_TURN_COUNT);
        let mut first_volume = None;
        for _ in 0..turn_count {
            let Some(volume) = self.take_turn().filter(|it| Some(*it) != first_volume) else {
                break;
            };
            first_volume.get_or_insert(volume);
            self.advance_election(volume, self.elections.has_room(volume));
        }
    }

    /// Returns the next volume that has a candidate or a due election.
    fn take_turn(&mut self) -> Option<VolumeId> {
        let find_volume = |first_volume| {
            let candidate = self.candidates.range(first_volume..).next().map(|(volume, _)| *volume);
            candidate.into_iter().chain(self.shards.find_due_volume(first_volume)).min()
        };
        let cursor = self.elections.cursor.unwrap_or(VolumeId(self.context.incarnation.0));
        let volume = find_volume(cursor).or_else(|| find_volume(VolumeId(0)))?;
        self.elections.cursor = Some(VolumeId(volume.0.wrapping_add(1)));
        Some(volume)
    }

    /// Repeats the requests of the candidate of `volume`, or ends it if it is no longer needed. If
    /// `may_start`, a due election gets a new one.
    pub(super) fn advance_election(&mut self, volume: VolumeId, may_start: bool) {
        let controller = self.controllers.get(&volume);
        let mut elections = self.shards.find_due_elections(&self.context, volume);
        // A controller here that is still storing its takeover is not helped by a rival.
        elections.retain(|(config, _)| {
            controller.is_none_or(|controller| controller.get_epoch() < config.version.epoch)
                && !self.deferred_elections.contains(volume)
        });
        let renewing = controller.filter(|controller| controller.needs_new_epoch(&self.context));
        elections.extend(renewing.map(|it| (it.get_config().clone(), Some(it.get_epoch()))));
        let context = &mut self.context;
        if let Some(candidate) = self.candidates.get_mut(&volume) {
            if let Some(takeover) = candidate.poll_takeover(context) {
                return self.start_controller(takeover);
            } else if candidate.is_viable(context, !elections.is_empty()) {
                candidate.retransmit(context);
                context.routes.postpone_query(volume, context.now);
            } else {
                self.candidates.remove(&volume);
            }
        }
        if may_start || self.candidates.contains_key(&volume) {
            for (config, handover_from) in elections {
                self.start_candidacy(&config, handover_from, handover_from.is_none());
            }
        }
    }

    pub(super) fn start_controller(&mut self, takeover: Takeover) {
        let volume = takeover.config.volume;
        self.candidates.remove(&volume);
        self.active_controllers.insert(volume);
        self.controller_names.insert((compute_name_hash(&takeover.config.name), volume));
        let controller = match self.controllers.remove(&volume) {
            Some(predecessor) => predecessor.into_successor(&mut self.context, takeover),
            None => Controller::new(&mut self.context, takeover),
        };
        self.controllers.insert(volume, controller);
    }

    pub(super) fn start_candidacy(
        &mut self,
        config: &VolumeConfig,
        handover_from: Option<Epoch>,
        is_failover: bool,
    ) {
        let is_stopped =
            self.context.is_stopping || self.context.incidents.is_stopped(config.volume);
        if !is_stopped && self.candidates.len() < MAX_CANDIDATE_COUNT {
            let epoch = config.version.epoch;
            if handover_from == Some(epoch)
                && let Some(running) = self.candidates.get_mut(&config.volume)
            {
                running.accept_handover(epoch, is_failover);
                if running.is_outdated_by(epoch) {
                    self.candidates.remove(&config.volume);
                }
            }
            let candidate = self.candidates.entry(config.volume);
            candidate
                .or_insert_with(|| {
                    self.elections.record_start(config.volume, self.context.now);
                    Candidate::new(&self.context, config, handover_from, is_failover)
                })
                .retransmit(&mut self.context);
        }
    }
}
