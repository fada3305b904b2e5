//! Decides when to compare routes, and when a faulty path has recovered.

use std::{collections::BTreeMap, time::Duration};

use super::{
    PathAction, PathFault, PeerRoute, Probe, ProbeProgress, SLOW_ROUND_TRIP, STALL_TIMEOUT,
    Symptom,
    trial::{Actions, MAX_ALTERNATIVE_COUNT, Trial, Verdict},
};
use crate::NodeId;

/// Bounds the handshakes that a mass outage causes.
const MAX_TRIAL_COUNT: usize = 12;
/// Between the rechecks of one faulty path, and between a node's trials for [`Symptom::Slow`].
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// A shortage of CPU slows every path, and probes add to it. So the interval between the trials for
/// [`Symptom::Slow`] grows by this many scheduling delays, up to a limit.
const SLOW_TRIAL_DELAY_FACTOR: u32 = 1000;
const MAX_SLOW_TRIAL_POSTPONEMENT: Duration = Duration::from_secs(8);
/// Over all peers.
const RECHECKS_PER_INTERVAL: u32 = 4;
/// Consecutive rechecks that end a fault. Each relapse doubles that, so a flapping path stays unused.
const MIN_RECHECK_COUNT: u32 = 3;
/// Of the recheck count, and of the delay between two trials of a peer.
const MAX_DOUBLING_COUNT: u32 = 5;
/// Trials without a working route that condemn a peer whose kernel does acknowledge.
const MAX_UNANSWERED_TRIAL_COUNT: u32 = 3;
/// An earlier fault or trial no longer counts, and an unused path is forgotten.
const HISTORY_DURATION: Duration = Duration::from_secs(120);

/// How often something has happened without a pause of [`HISTORY_DURATION`].
#[derive(Clone, Copy, Debug, Default)]
struct Recurrence {
    last_at: Option<Duration>,
    doubling_count: u32,
}

impl Recurrence {
    fn record(&mut self, now: Duration) {
        let is_recent = self.last_at.replace(now).is_some_and(|at| now < at + HISTORY_DURATION);
        self.doubling_count =
            if is_recent { (self.doubling_count + 1).min(MAX_DOUBLING_COUNT) } else { 0 };
    }

    fn get_factor(&self) -> u32 {
        1 << self.doubling_count
    }

    fn is_due(&self, min_delay: Duration, now: Duration) -> bool {
        self.last_at.is_none_or(|at| now >= at + min_delay * self.get_factor())
    }
}

#[derive(Debug, Default)]
struct Path {
    route: PeerRoute,
    /// As measured when this node chose the relay.
    relay_round_trip: Option<Duration>,
    /// No route has completed a probe.
    is_impaired: bool,
    failed_trial_count: u32,
    trial: Option<Trial>,
    has_lost_last_trial: bool,
    /// Apart, so that a busy peer does not delay the trial of a stall.
    slow_trials: Recurrence,
    urgent_trials: Recurrence,
    faults: Recurrence,
    /// Selects the next relays, so that successive trials cover all hosts.
    relay_offset: usize,
    recheck: Option<Probe>,
    next_recheck_at: Duration,
    /// Consecutive rechecks that have passed over `passed_recheck_relay`.
    passed_recheck_count: u32,
    passed_recheck_relay: Option<NodeId>,
    used_at: Duration,
}

impl Path {
    fn needs_recheck(&self, id: NodeId) -> bool {
        (self.is_impaired || self.route.owner == Some(id))
            && self.trial.is_none()
            && self.recheck.is_none()
    }

    fn cancel_probes(&mut self, actions: &mut Actions) {
        if let Some(mut trial) = self.trial.take() {
            trial.cancel_probes(actions);
        }
        if let Some(probe) = self.recheck.take() {
            actions.push(PathAction::CancelProbe(probe));
        }
    }

    fn restart_rechecks(&mut self, now: Duration) {
        (self.passed_recheck_count, self.next_recheck_at) = (0, now + PROBE_INTERVAL);
    }
}

/// After any input, call [`PathSelector::poll`], and then [`PathSelector::pop_action`] until `None`.
#[derive(Debug)]
pub struct PathSelector {
    id: NodeId,
    /// Only the peers that have had a symptom or a relay.
    paths: BTreeMap<NodeId, Path>,
    actions: Actions,
    /// One fault often cuts the paths to many peers, and the same relay avoids it.
    last_relay: Option<NodeId>,
    scheduling_delay: Duration,
    next_slow_trial_at: Duration,
    next_recheck_at: Duration,
}

impl PathSelector {
    pub fn new(id: NodeId) -> Self {
        Self {
            id,
            paths: BTreeMap::new(),
            actions: Actions::default(),
            last_relay: None,
            scheduling_delay: Duration::ZERO,
            next_slow_trial_at: Duration::ZERO,
            next_recheck_at: Duration::ZERO,
        }
    }

    pub fn get_route(&self, peer: NodeId) -> PeerRoute {
        self.paths.get(&peer).map_or_else(PeerRoute::default, |path| path.route)
    }

    /// Takes the mean of this thread's [`crate::flow::SchedulingDelay`].
    pub fn set_scheduling_delay(&mut self, delay: Duration) {
        self.scheduling_delay = delay;
    }

    /// `list_hosts` returns the possible relays, the connected ones first.
    pub fn record_symptom(
        &mut self,
        peer: NodeId,
        symptom: Symptom,
        now: Duration,
        list_hosts: impl FnOnce() -> Vec<NodeId>,
    ) {
        let trial_count = self.paths.values().filter(|path| path.trial.is_some()).count();
        let path = self.paths.entry(peer).or_default();
        path.used_at = now;
        if let Some(trial) = &mut path.trial {
            if let Some(verdict) = trial.record_symptom(symptom) {
                self.finish_trial(peer, verdict, now);
            }
            return;
        }
        let is_due = match symptom {
            Symptom::Slow => {
                let postponement = (self.scheduling_delay * SLOW_TRIAL_DELAY_FACTOR)
                    .min(MAX_SLOW_TRIAL_POSTPONEMENT);
                now >= self.next_slow_trial_at + postponement
                    && path.slow_trials.is_due(PROBE_INTERVAL, now)
            }
            _ => path.urgent_trials.is_due(STALL_TIMEOUT, now),
        };
        if !is_due || trial_count >= MAX_TRIAL_COUNT {
            return;
        }
        if symptom == Symptom::Slow {
            self.next_slow_trial_at = now + PROBE_INTERVAL;
        }
        path.cancel_probes(&mut self.actions);
        let (current_relay, offset) = (path.route.relay, path.relay_offset);
        let mut relays = list_hosts();
        relays.retain(|relay| *relay != peer && *relay != self.id);
        let offset = offset % relays.len().max(1);
        relays.rotate_left(offset);
        relays.sort_by_key(|relay| (self.is_suspect(*relay), Some(*relay) != self.last_relay));
        let alternatives = ([None].into_iter().chain(relays.into_iter().map(Some)))
            .filter(|relay| *relay != current_relay)
            .take(MAX_ALTERNATIVE_COUNT);
        let actions = &mut self.actions;
        let trial =
            Trial::start(peer, current_relay, symptom, alternatives.collect(), now, actions);
        self.paths.entry(peer).or_default().trial = Some(trial);
    }

    fn is_suspect(&self, host: NodeId) -> bool {
        self.paths.get(&host).is_some_and(|path| {
            path.trial.is_some() || path.is_impaired || path.route.relay.is_some()
        })
    }

    pub fn record_progress(&mut self, probe: Probe, progress: ProbeProgress) {
        if let Some(trial) = self.paths.get_mut(&probe.peer).and_then(|path| path.trial.as_mut()) {
            trial.record_progress(probe, progress);
        }
    }

    /// Precedes the failure of a probe whose data the first hop's kernel has not acknowledged.
    pub fn record_stall(&mut self, probe: Probe) {
        if let Some(trial) = self.paths.get_mut(&probe.peer).and_then(|path| path.trial.as_mut()) {
            trial.record_stall(probe);
        }
    }

    /// `round_trip` is the median of the probe's samples, or `None` if it has failed.
    pub fn finish_probe(&mut self, probe: Probe, round_trip: Option<Duration>, now: Duration) {
        let Some(path) = self.paths.get_mut(&probe.peer) else { return };
        if path.recheck.take_if(|recheck| *recheck == probe).is_some() {
            return self.finish_recheck(probe, round_trip, now);
        }
        if let Some(trial) = &mut path.trial
            && let Some(verdict) = trial.finish_probe(probe, round_trip, now, &mut self.actions)
        {
            self.finish_trial(probe.peer, verdict, now);
        }
    }

    fn finish_trial(&mut self, peer: NodeId, verdict: Verdict, now: Duration) {
        let path = self.paths.entry(peer).or_default();
        let Some(trial) = &path.trial else { return };
        let (symptom, fallback) = (trial.get_symptom(), trial.find_fallback());
        path.cancel_probes(&mut self.actions);
        match symptom {
            Symptom::Slow => path.slow_trials.record(now),
            _ => path.urgent_trials.record(now),
        }
        // Waits for a CPU can decide one trial, but seldom two in a row.
        let has_lost = matches!(verdict, Verdict::Switch { relay: Some(_), .. });
        let has_lost_before = std::mem::replace(&mut path.has_lost_last_trial, has_lost);
        let is_noisy = symptom == Symptom::Slow && self.scheduling_delay >= SLOW_ROUND_TRIP / 2;
        match verdict {
            _ if has_lost && is_noisy && !has_lost_before => {}
            Verdict::Keep => (path.failed_trial_count, path.relay_offset) = (0, 0),
            Verdict::Switch { relay, round_trip } => {
                if path.route.relay.is_none() && !path.is_impaired {
                    path.faults.record(now);
                }
                self.last_relay = relay.or(self.last_relay);
                self.choose_route(peer, relay, now);
                self.paths.entry(peer).or_default().relay_round_trip = Some(round_trip);
            }
            Verdict::NoRoute => {
                path.relay_offset = path.relay_offset.wrapping_add(MAX_ALTERNATIVE_COUNT - 1);
                path.failed_trial_count += u32::from(symptom > Symptom::Slow);
                path.restart_rechecks(now);
                let is_impaired = symptom == Symptom::Stalled
                    || path.failed_trial_count >= MAX_UNANSWERED_TRIAL_COUNT;
                if is_impaired && !std::mem::replace(&mut path.is_impaired, true) {
                    path.faults.record(now);
                }
                // A lossy route is better than a dead one. A first failure of the direct path may
                // itself be a loss.
                let may_leave =
                    path.route.relay.is_some() || (path.is_impaired && path.failed_trial_count > 1);
                if let Some(relay) = fallback.filter(|_| may_leave) {
                    let is_impaired = path.is_impaired;
                    self.choose_route(peer, relay, now);
                    self.paths.entry(peer).or_default().is_impaired = is_impaired;
                }
            }
        }
    }

    fn finish_recheck(&mut self, probe: Probe, round_trip: Option<Duration>, now: Duration) {
        let path = self.paths.entry(probe.peer).or_default();
        // Stricter than what made this node leave the direct path, or it would oscillate.
        let limit = (path.relay_round_trip.filter(|_| !path.is_impaired))
            .map_or(Duration::MAX, |relayed| (relayed * 2).max(SLOW_ROUND_TRIP / 2));
        if round_trip.is_none_or(|round_trip| round_trip > limit) {
            // A relay that has failed too may recover before the direct path.
            match path.route.relay.filter(|_| path.is_impaired && probe.relay.is_none()) {
                None => path.restart_rechecks(now),
                relay => path.recheck = Some(self.actions.start_probe(probe.peer, relay)),
            }
            return;
        }
        if std::mem::replace(&mut path.passed_recheck_relay, probe.relay) != probe.relay {
            path.passed_recheck_count = 0;
        }
        path.passed_recheck_count += 1;
        if path.passed_recheck_count >= MIN_RECHECK_COUNT * path.faults.get_factor() {
            self.choose_route(probe.peer, probe.relay, now);
        }
    }

    fn choose_route(&mut self, peer: NodeId, relay: Option<NodeId>, now: Duration) {
        let version = self.get_route(peer).version.saturating_add(1);
        self.set_route(peer, PeerRoute { version, owner: relay.and(Some(self.id)), relay }, now);
    }

    /// Takes the route that `peer` has announced.
    pub fn merge_route(&mut self, peer: NodeId, route: PeerRoute, now: Duration) {
        if route > self.get_route(peer) {
            self.set_route(peer, route, now);
        }
    }

    fn set_route(&mut self, peer: NodeId, route: PeerRoute, now: Duration) {
        let path = self.paths.entry(peer).or_default();
        path.cancel_probes(&mut self.actions);
        let Path { faults, urgent_trials, .. } = *path;
        *path = Path { route, faults, urgent_trials, used_at: now, ..Path::default() };
        path.restart_rechecks(now);
        self.actions.push(PathAction::SetRoute(peer, route));
    }

    /// A new process of `peer` has connected, so the earlier failures were those of a dead host.
    pub fn record_restart(&mut self, peer: NodeId) {
        if let Some(path) = self.paths.get_mut(&peer) {
            path.cancel_probes(&mut self.actions);
            let Path { route, relay_round_trip, used_at, .. } = *path;
            *path = Path { route, relay_round_trip, used_at, ..Path::default() };
        }
    }

    pub fn poll(&mut self, now: Duration) {
        for trial in self.paths.values_mut().filter_map(|path| path.trial.as_mut()) {
            trial.start_due_probes(now, &mut self.actions);
        }
        let waiting = self.paths.iter_mut().filter(|(_, path)| path.needs_recheck(self.id));
        if let Some((peer, path)) = waiting.min_by_key(|(_, path)| path.next_recheck_at)
            && now >= path.next_recheck_at.max(self.next_recheck_at)
        {
            path.next_recheck_at = now + PROBE_INTERVAL;
            self.next_recheck_at = now + PROBE_INTERVAL / RECHECKS_PER_INTERVAL;
            path.recheck = Some(self.actions.start_probe(*peer, None));
        }
    }

    pub fn pop_action(&mut self) -> Option<PathAction> {
        self.actions.pop()
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        let deadlines = self.paths.values().filter_map(|path| match &path.trial {
            Some(trial) => trial.get_deadline(),
            None => (path.needs_recheck(self.id))
                .then_some(path.next_recheck_at.max(self.next_recheck_at)),
        });
        deadlines.min()
    }

    /// Forgets the peers that have had neither a connection nor a symptom for a long time.
    pub fn remove_unused(&mut self, now: Duration, is_connected: impl Fn(NodeId) -> bool) {
        self.paths.retain(|peer, path| {
            if is_connected(*peer) {
                path.used_at = now;
            }
            let is_used = now < path.used_at + HISTORY_DURATION;
            if !is_used {
                path.cancel_probes(&mut self.actions);
                self.actions.push(PathAction::SetRoute(*peer, PeerRoute::default()));
            }
            is_used
        });
    }

    pub fn list_faults(&self) -> Vec<PathFault> {
        let faults = self.paths.iter().filter_map(|(peer, path)| {
            let relay = path.route.relay.or_else(|| path.trial.as_ref()?.get_winning_relay());
            let relay = relay.filter(|_| !path.is_impaired);
            (path.is_impaired || relay.is_some()).then_some(PathFault { peer: *peer, relay })
        });
        faults.collect()
    }
}
