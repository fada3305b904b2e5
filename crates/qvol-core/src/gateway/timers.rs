//! The gateway's tick and deadlines, and the elections that it starts.

use std::{collections::BTreeSet, time::Duration};

use super::{
    Gateway,
    gossip::{HEARTBEAT_ROUNDS, is_turn_of},
};
use crate::{
    Epoch, Message, VolumeConfig, VolumeId,
    context::Timer,
    flow::SchedulingDelay,
    gateway::candidate::Candidate,
    gateway::controller::Controller,
    timing::{IDLE_LEASE_ROUNDS, LEASE_INTERVAL, SLOW_TICK},
};

/// Invitations come from frontends, so their number needs a bound.
const MAX_CANDIDATE_COUNT: usize = 1 << 16;
/// In a mass outage and for this long afterwards, a node with at least this scheduling delay sends two
/// rounds of leases and heartbeats as one. They and their answers are most of the packets, and the hosts
/// that return need the CPU. At other times a starved controller needs every lease to keep its volumes.
const RECOVERY_DURATION: Duration = Duration::from_secs(20);
const MIN_STARVED_DELAY: Duration = Duration::from_millis(3);

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Timers {
    next_tick_at: Duration,
    next_lease_at: Duration,
    lease_round: u64,
    scheduling_delay: SchedulingDelay,
    /// The leases and heartbeats of the next round have been sent with the last.
    is_next_round_sent: bool,
}

impl Gateway {
    pub(super) fn get_next_tick(&self) -> Duration {
        self.timers.next_tick_at.min(self.timers.next_lease_at)
    }

    pub(super) fn run_timers(&mut self) {
        let now = self.context.now;
        if now < self.get_next_tick() {
            return;
        }
        self.timers.scheduling_delay.record_lateness(now - self.get_next_tick());
        self.timers.next_tick_at = now + SLOW_TICK;
        let is_lease_due = now >= self.timers.next_lease_at;
        self.update_shards(false);
        let context = &mut self.context;
        self.candidates.values_mut().for_each(|candidate| candidate.retransmit(context));
        context.buffering_volume_count =
            self.controllers.values().filter(|it| Controller::is_buffering(it)).count();
        self.controllers.retain(|_, controller| {
            if is_lease_due || !controller.is_idle() {
                controller.tick(context);
            }
            !controller.is_finished(context)
        });
        self.frontend.tick(context, is_lease_due);
        self.lookups.is_dirty = true;
        self.recheck_handshakes();
        self.overlay.set_scheduling_delay(self.timers.scheduling_delay.get_mean());
        self.advance_broadcasts();
        self.advance_calls(None);
        self.run_elections();
        if is_lease_due {
            // A late round does not delay the next, or the delays would add up in an idle lease.
            self.timers.next_lease_at =
                (self.timers.next_lease_at + LEASE_INTERVAL).max(now + SLOW_TICK);
            self.timers.lease_round += 1;
            self.run_lease_round(self.timers.lease_round);
        }
    }

    pub(super) fn run_deadlines(&mut self) {
        while let Some(timer) = self.context.deadlines.pop_due(self.context.now) {
            match timer {
                Timer::Controller(volume) => _ = self.dirty_controllers.insert(volume),
                Timer::Candidate(volume) => {
                    if let Some(candidate) = self.candidates.get_mut(&volume) {
                        candidate.retransmit(&mut self.context);
                    }
                }
                Timer::Batch(peer) => self.context.send_deferred(peer),
            }
        }
    }

    fn run_lease_round(&mut self, round: u64) {
        if !std::mem::take(&mut self.timers.is_next_round_sent) {
            let is_saving_cpu = self.timers.scheduling_delay.get_mean() >= MIN_STARVED_DELAY
                && self.context.peers.is_replacement_suspended(self.context.now, RECOVERY_DURATION);
            self.timers.is_next_round_sent = is_saving_cpu;
            let rounds = round..=round + u64::from(is_saving_cpu);
            for controller in self.controllers.values_mut() {
                controller.renew_leases(&mut self.context, |node| {
                    is_turn_of(node, &rounds, IDLE_LEASE_ROUNDS)
                });
            }
            self.send_heartbeats(&rounds, is_saving_cpu);
        }
        if round.is_multiple_of(HEARTBEAT_ROUNDS.into()) {
            self.update_shards(true);
            self.shard_calls.remove_abandoned(&self.context);
            self.locate_orphans();
            self.context.routes.remove_idle(self.context.now);
            self.context.latencies.remove_idle(self.context.now);
            self.context.deferred.remove_idle();
        }
        if self.context.is_stopping {
            self.hand_over_controllers(round as usize);
        }
    }

    /// Starts the candidacies that are due, and ends those that no longer are.
    pub(super) fn run_elections(&mut self) {
        let mut elections = self.shards.list_due_elections(&self.context);
        // A controller here that is still storing its takeover is not helped by a rival.
        elections.retain(|(config, _)| {
            self.controllers
                .get(&config.volume)
                .is_none_or(|controller| controller.get_epoch() < config.version.epoch)
        });
        for controller in
            self.controllers.values().filter(|controller| controller.needs_new_epoch(&self.context))
        {
            elections.push((controller.get_config().clone(), Some(controller.get_epoch())));
        }
        let due: BTreeSet<VolumeId> = elections.iter().map(|(config, _)| config.volume).collect();
        self.candidates
            .retain(|volume, candidate| candidate.is_viable(&self.context, due.contains(volume)));
        for (config, handover_from) in elections {
            self.start_candidacy(&config, handover_from);
        }
    }

    pub(super) fn start_candidacy(&mut self, config: &VolumeConfig, handover_from: Option<Epoch>) {
        let is_stopped =
            self.context.is_stopping || self.context.incidents.is_stopped(config.volume);
        if !is_stopped && self.candidates.len() < MAX_CANDIDATE_COUNT {
            let candidate = self.candidates.entry(config.volume);
            candidate
                .or_insert_with(|| Candidate::new(&self.context, config, handover_from))
                .retransmit(&mut self.context);
        }
    }

    /// Each `attempt` asks the next possible successor.
    pub(super) fn hand_over_controllers(&mut self, attempt: usize) {
        for controller in self.controllers.values() {
            let successors = controller.list_successors(&self.context);
            if let Some(node) = successors.get(attempt % successors.len().max(1)) {
                self.context.send(*node, Message::TakeOver(controller.get_config().clone()));
            }
        }
    }
}
