//! The gateway's tick and deadlines.

use std::{ops::RangeInclusive, time::Duration};

use super::{
    Gateway,
    controller::Controller,
    gossip::{HEARTBEAT_ROUNDS, is_turn_of},
    invitations::Pauses,
    overload::OverloadDetector,
};
use crate::{
    Message, VolumeId,
    context::Timer,
    flow::SchedulingDelay,
    timing::{IDLE_LEASE_ROUNDS, LEASE_INTERVAL, SLOW_TICK, get_tick_interval},
};

const STARVED_SCHEDULING_DELAY: Duration = Duration::from_millis(50);
/// From this scheduling delay on, volumes in use get a lease in every round even on an overloaded host.
/// Only those leases show a member how late this host is, and so lengthen its failure timeout.
const SEVERE_SCHEDULING_DELAY: Duration = Duration::from_millis(200);

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Timers {
    next_tick_at: Duration,
    next_lease_at: Duration,
    lease_round: u64,
    scheduling_delay: SchedulingDelay,
    overload: OverloadDetector,
    /// The last turn of idle leases and heartbeats, and how far the clock was behind the uptime then.
    last_turn: u64,
    paused_time: Duration,
    pub pauses: Pauses,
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
        let (delay, peer_count) = (self.timers.scheduling_delay, self.context.peers.get_count());
        let is_overloaded = self.timers.overload.update(delay.get_mean(), peer_count, now);
        self.context.is_overloaded = is_overloaded;
        self.context.is_starved = delay.get_mean() >= STARVED_SCHEDULING_DELAY;
        // A standalone frontend's ticks start the probes of an early failover.
        self.timers.next_tick_at = now + get_tick_interval(is_overloaded && self.is_host());
        let is_lease_due = now >= self.timers.next_lease_at;
        if self.is_host() {
            self.update_shards(false);
        } else {
            self.forward_stamps(false);
            self.context.commit_times.clear();
        }
        let context = &mut self.context;
        context
            .buffering_volumes
            .retain(|volume| self.controllers.get(volume).is_some_and(|it| it.is_buffering()));
        let renewing = self.tick_controllers(is_lease_due);
        let context = &mut self.context;
        self.frontend.tick(context, is_lease_due);
        self.lookups.is_dirty = true;
        self.recheck_handshakes();
        self.check_name_watches();
        self.broadcast_graph.set_scheduling_delay(delay.estimate_delay(is_overloaded));
        self.advance_broadcasts();
        self.probe_failed_links();
        self.advance_calls(None);
        self.publications.tick(&mut self.context);
        self.run_elections();
        for volume in renewing {
            self.advance_election(volume, self.elections.has_room(volume));
        }
        if is_lease_due {
            // A late round does not delay the next, or the delays would add up in an idle lease.
            self.timers.next_lease_at =
                (self.timers.next_lease_at + LEASE_INTERVAL).max(now + SLOW_TICK);
            self.timers.lease_round += 1;
            self.run_lease_round(self.timers.lease_round);
        }
    }

    /// An idle controller needs only the lease rounds. Returns the volumes that need a new epoch.
    fn tick_controllers(&mut self, is_lease_due: bool) -> Vec<VolumeId> {
        let (context, mut renewing) = (&mut self.context, Vec::new());
        let mut tick = |volume: VolumeId, controller: &mut Controller| {
            if is_lease_due || !controller.is_idle() {
                controller.tick(context);
            }
            renewing.extend(controller.needs_new_epoch(context).then_some(volume));
            !controller.is_finished(context)
        };
        if is_lease_due {
            self.controllers.retain(|volume, controller| tick(*volume, controller));
        } else {
            self.active_controllers.retain(|volume| {
                let Some(controller) = self.controllers.get_mut(volume) else { return false };
                if tick(*volume, controller) {
                    return !controller.is_idle();
                }
                self.controllers.remove(volume);
                false
            });
        }
        renewing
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
                Timer::Session(volume) => self.frontend.check_controller(&mut self.context, volume),
                Timer::Batch(peer) => self.context.send_deferred(peer),
            }
        }
    }

    /// Returns the turns that this round serves: one, and more after a pause. The peers' clocks have not
    /// paused, and another pause as long must not let an idle lease expire.
    fn take_turns(&mut self) -> RangeInclusive<u64> {
        let paused_time = self.clock.get_uptime().saturating_sub(self.context.now);
        let pause = paused_time - std::mem::replace(&mut self.timers.paused_time, paused_time);
        if pause >= self.context.settings.failure_timeout / 2 {
            self.timers.pauses.record_pause(self.context.now);
        }
        let missed_count = (2 * pause.as_millis()).div_ceil(LEASE_INTERVAL.as_millis());
        let first_turn = self.timers.last_turn + 1;
        self.timers.last_turn += (1 + missed_count).min(IDLE_LEASE_ROUNDS.into()) as u64;
        first_turn..=self.timers.last_turn
    }

    fn run_lease_round(&mut self, round: u64) {
        let turns = self.take_turns();
        let prefers_idle_leases = self.context.is_overloaded
            && self.timers.scheduling_delay.get_mean() < SEVERE_SCHEDULING_DELAY;
        let mut active = Vec::new();
        for (volume, controller) in &mut self.controllers {
            controller.renew_leases(&mut self.context, prefers_idle_leases, |node| {
                is_turn_of(node, &turns, IDLE_LEASE_ROUNDS)
            });
            active.extend((!controller.is_idle()).then_some(*volume));
        }
        self.active_controllers = active.into_iter().collect();
        self.send_heartbeats(&turns);
        if !self.is_host() {
            self.send_rendezvous_keepalives(&turns);
            self.maintain_standalone_controllers(round);
        }
        if round.is_multiple_of(HEARTBEAT_ROUNDS.into()) {
            if self.is_host() {
                self.update_shards(true)
            } else {
                self.forward_stamps(true)
            }
            self.context.image_holders = self.shards.list_image_holders();
            self.controller_names.retain(|(_, volume)| self.controllers.contains_key(volume));
            self.remove_old_statuses();
            self.remove_expired_creators();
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

    pub(super) fn hand_over_controllers(&mut self, attempt: usize) {
        for volume in Vec::from_iter(self.controllers.keys().copied()) {
            self.hand_over_controller(volume, attempt);
        }
    }

    /// Each `attempt` asks the next possible successor.
    pub(super) fn hand_over_controller(&mut self, volume: VolumeId, attempt: usize) {
        let Some(controller) = self.controllers.get(&volume) else { return };
        let successors = controller.list_successors(&self.context);
        if let Some(node) = successors.get(attempt % successors.len().max(1)) {
            self.context.send(*node, Message::TakeOver(controller.get_config().clone()));
        }
    }
}
