//! The gateway's tick and deadlines.

use std::{ops::RangeInclusive, time::Duration};

use super::{
    Gateway,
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
/// With this many controllers a host is *dense*: its volumes take turns, instead of its peers, so that a
/// round visits only an eighth of the idle ones. See `journal/dense-hosts.md`.
const DENSE_CONTROLLER_COUNT: usize = 512;
/// For a dense host. Thousands of membership changes at once would delay its guests' writes for seconds.
const MAX_ROUND_REPLACEMENT_COUNT: usize = 128;

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Timers {
    next_tick_at: Duration,
    next_lease_at: Duration,
    /// The uptime at the start of the last tick of a dense host, until the next poll shows its duration.
    measured_since: Option<Duration>,
    suspended_until: Duration,
    lease_round: u64,
    scheduling_delay: SchedulingDelay,
    overload: OverloadDetector,
    /// The last turn of idle leases and heartbeats, and how far the clock was behind the uptime then.
    last_turn: u64,
    paused_time: Duration,
    pub pauses: Pauses,
    /// See [`DENSE_CONTROLLER_COUNT`].
    pub is_dense: bool,
}

/// Returns the volumes that a dense host visits in `turn`. Their ids start with a hash.
fn get_turn_volumes(turn: u64) -> RangeInclusive<VolumeId> {
    let length = (u64::MAX / u64::from(IDLE_LEASE_ROUNDS)) + 1;
    let first = turn % u64::from(IDLE_LEASE_ROUNDS) * length;
    VolumeId(first)..=VolumeId(first + (length - 1))
}

impl Gateway {
    fn get_next_tick(&self) -> Duration {
        self.timers.next_tick_at.min(self.timers.next_lease_at).max(self.timers.suspended_until)
    }

    pub(super) fn get_timer_deadline(&self) -> Duration {
        match self.timers.measured_since {
            Some(_) => self.context.now + Duration::from_micros(1),
            None => self.get_next_tick(),
        }
    }

    /// An iteration reads a bounded amount from the links. If each also ran a long tick, the replies would
    /// fall ever further behind. So the ticks of a dense host leave two thirds of its thread to the messages.
    fn limit_tick_share(&mut self) {
        let (uptime, timers) = (self.clock.get_uptime(), &mut self.timers);
        if let Some(started_at) = timers.measured_since.take_if(|at| *at < uptime) {
            let delay = (2 * (uptime - started_at)).min(2 * LEASE_INTERVAL);
            timers.suspended_until = self.context.now + delay;
        }
    }

    pub(super) fn run_timers(&mut self) {
        self.limit_tick_share();
        let now = self.context.now;
        if now < self.get_next_tick() {
            return;
        }
        self.context.is_dense =
            self.timers.is_dense || self.shards.count_replicas() >= DENSE_CONTROLLER_COUNT;
        if self.context.is_dense {
            self.timers.measured_since = Some(self.clock.get_uptime());
        }
        self.timers.scheduling_delay.record_lateness(now - self.get_next_tick());
        let (delay, peer_count) = (self.timers.scheduling_delay, self.context.peers.get_count());
        let is_overloaded =
            self.timers.overload.update(delay.get_mean(), peer_count, self.context.is_dense, now);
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
        let turns = is_lease_due.then(|| self.start_lease_round());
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
        if let Some(turns) = turns {
            // A late round does not delay the next, or the delays would add up in an idle lease.
            self.timers.next_lease_at =
                (self.timers.next_lease_at + LEASE_INTERVAL).max(now + SLOW_TICK);
            self.timers.lease_round += 1;
            self.run_lease_round(self.timers.lease_round, turns);
        }
    }

    /// Adds the idle controllers that this lease round visits to the active ones.
    fn start_lease_round(&mut self) -> RangeInclusive<u64> {
        let was_dense = self.timers.is_dense;
        let min_count = if was_dense { DENSE_CONTROLLER_COUNT / 2 } else { DENSE_CONTROLLER_COUNT };
        self.timers.is_dense = self.controllers.len() >= min_count;
        self.context.replacement_budget =
            if self.timers.is_dense { MAX_ROUND_REPLACEMENT_COUNT } else { usize::MAX };
        let turns = self.take_turns(self.timers.is_dense != was_dense);
        if self.timers.is_dense {
            let due = turns.clone().flat_map(|turn| self.controllers.range(get_turn_volumes(turn)));
            self.active_controllers.extend(due.map(|(volume, _)| *volume));
        } else {
            self.active_controllers.extend(self.controllers.keys());
        }
        turns
    }

    /// An idle controller needs only the lease rounds. Returns the volumes that need a new epoch.
    fn tick_controllers(&mut self, is_lease_due: bool) -> Vec<VolumeId> {
        let (context, mut renewing) = (&mut self.context, Vec::new());
        self.active_controllers.retain(|volume| {
            let Some(controller) = self.controllers.get_mut(volume) else { return false };
            if is_lease_due || !controller.is_idle() {
                controller.tick(context);
            }
            renewing.extend(controller.needs_new_epoch(context).then_some(*volume));
            let is_finished = controller.is_finished(context);
            if is_finished {
                self.controllers.remove(volume);
            }
            !is_finished
        });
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
    fn take_turns(&mut self, needs_all: bool) -> RangeInclusive<u64> {
        let paused_time = self.clock.get_uptime().saturating_sub(self.context.now);
        let mut pause = paused_time - std::mem::replace(&mut self.timers.paused_time, paused_time);
        if pause >= self.context.settings.failure_timeout / 2 {
            self.timers.pauses.record_pause(self.context.now);
        }
        // A dense host's pause is most likely its last round, which a longer one would only repeat.
        let factor = if self.timers.is_dense { 1 } else { 2 };
        // It also skips the rounds that it has missed, and serves only their turns.
        while self.timers.is_dense && self.timers.next_lease_at + LEASE_INTERVAL <= self.context.now
        {
            self.timers.next_lease_at += LEASE_INTERVAL;
            pause += LEASE_INTERVAL;
        }
        let missed_count = match needs_all {
            true => IDLE_LEASE_ROUNDS.into(),
            false => (factor * pause.as_millis()).div_ceil(LEASE_INTERVAL.as_millis()),
        };
        let first_turn = self.timers.last_turn + 1;
        self.timers.last_turn += (1 + missed_count).min(IDLE_LEASE_ROUNDS.into()) as u64;
        first_turn..=self.timers.last_turn
    }

    fn run_lease_round(&mut self, round: u64, turns: RangeInclusive<u64>) {
        let prefers_idle_leases = self.context.is_overloaded
            && self.timers.scheduling_delay.get_mean() < SEVERE_SCHEDULING_DELAY;
        let is_dense = self.timers.is_dense;
        self.active_controllers.retain(|volume| {
            let Some(controller) = self.controllers.get_mut(volume) else { return false };
            controller.set_host_dense(is_dense);
            controller.renew_leases(
                &mut self.context,
                prefers_idle_leases,
                |node| match is_dense {
                    true => turns.clone().any(|turn| get_turn_volumes(turn).contains(volume)),
                    false => is_turn_of(node, &turns, IDLE_LEASE_ROUNDS),
                },
            );
            controller.needs_every_round()
        });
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
        if controller.must_delay_handover(&self.context) {
            return;
        }
        let successors = controller.list_successors(&self.context);
        if let Some(node) = successors.get(attempt % successors.len().max(1)) {
            self.context.send(*node, Message::TakeOver(controller.get_config().clone()));
        }
    }
}
