//! Decides when to compare routes, and when a faulty path has recovered.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use super::{
    CPU_WAIT_FACTOR, PRECHECK_DELAY, PROBE_TIMEOUT, PathAction, PathFault, PeerRoute,
    PrecheckReply, PrecheckRequest, PrecheckResult, Probe, ProbeProgress, RelayCandidates,
    SLOW_ROUND_TRIP, STALL_TIMEOUT, Symptom,
    precheck::Precheck,
    trial::{Actions, MAX_ALTERNATIVE_COUNT, Trial, Verdict},
};
use crate::NodeId;

/// Bounds the handshakes that a mass outage causes, and the prechecks that await their first reply.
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
/// A peer has about as many links as this node. So these intervals, for each link of this node, bound what
/// all nodes together send to one peer: between the trials of a peer that answers no helper, between
/// failed rechecks, and between a node's prechecks for [`Symptom::Slow`].
const SILENT_TRIAL_INTERVAL_PER_LINK: Duration = Duration::from_millis(250);
const RECHECK_INTERVAL_PER_LINK: Duration = Duration::from_millis(100);
const SLOW_PRECHECK_INTERVAL_PER_LINK: Duration = Duration::from_millis(25);
const MIN_SLOW_PRECHECK_INTERVAL: Duration = Duration::from_millis(250);
/// From this many links on, one of the helpers is likely to have a link to the peer.
const MANY_LINKS: u32 = 16;
/// For how long a peer's scheduling delay applies, and how long a pause of the symptoms ends a suspicion.
const OBSERVATION_LIFETIME: Duration = Duration::from_secs(10);
/// For how long a precheck can justify a trial for [`Symptom::Slow`]. A failed dial repeats each second.
const SLOW_PRECHECK_LIFETIME: Duration = Duration::from_secs(2);
/// A connection ends after 2 s without an acknowledgement.
const MAX_STALL_TIMEOUT: Duration = Duration::from_secs(1);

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

/// Lasts from a symptom until the peer answers a precheck.
#[derive(Debug)]
struct Suspicion {
    precheck: Precheck,
    /// Counts the later prechecks. Each asks other helpers.
    repeat_count: u32,
    has_allowed_dials: bool,
    started_at: Duration,
    symptom_at: Duration,
}

/// Why a trial starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum TrialCause {
    /// The peer runs, and the route in use does not deliver.
    Evidence,
    /// The precheck with this id is unanswered.
    Silence(u64),
}

#[derive(Debug, Default)]
struct Path {
    route: PeerRoute,
    suspicion: Option<Suspicion>,
    /// The peer's scheduling delay, and when it was reported.
    peer_delay: Option<(Duration, Duration)>,
    /// The last helper on a direct path that the peer has answered, with the precheck's id and the time.
    answered_relay: Option<(NodeId, u64, Duration)>,
    /// Of the last precheck to which the peer itself has replied.
    replied_precheck_id: u64,
    /// The precheck whose silence alone has started the trial, or impaired the path. A late reply shows
    /// that a machine had paused, and that the path has lost nothing.
    silent_precheck: Option<u64>,
    /// That reply has arrived during the trial.
    is_trial_refuted: bool,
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

    fn restart_rechecks(&mut self, delay: Duration, now: Duration) {
        (self.passed_recheck_count, self.next_recheck_at) = (0, now + delay.max(PROBE_INTERVAL));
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
    /// As of the last [`RelayCandidates`].
    link_count: u32,
    last_precheck_id: u64,
    next_slow_precheck_at: Duration,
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
            link_count: 0,
            last_precheck_id: 0,
            next_slow_precheck_at: Duration::ZERO,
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

    /// `delay` is the scheduling delay that `peer` has reported.
    pub fn record_peer_delay(&mut self, peer: NodeId, delay: Duration, now: Duration) {
        if let Some(path) = self.paths.get_mut(&peer) {
            path.peer_delay = Some((delay, now));
        }
    }

    fn get_peer_delay(&self, peer: NodeId, now: Duration) -> Duration {
        let reported = self.paths.get(&peer).and_then(|path| path.peer_delay);
        reported.filter(|(_, at)| now < *at + OBSERVATION_LIFETIME).unwrap_or_default().0
    }

    /// Returns [`STALL_TIMEOUT`], or more if this node or `peer` waits that long for a CPU.
    pub fn get_stall_timeout(&self, peer: NodeId, now: Duration) -> Duration {
        let delay = self.get_peer_delay(peer, now).max(self.scheduling_delay);
        delay.saturating_mul(CPU_WAIT_FACTOR).clamp(STALL_TIMEOUT, MAX_STALL_TIMEOUT)
    }

    /// `wait` is the time for which a connection is known to have waited, or `None` for an echo that
    /// has returned or a dial that has failed.
    pub fn record_symptom(
        &mut self,
        peer: NodeId,
        symptom: Symptom,
        wait: Option<Range<Duration>>,
        now: Duration,
        list_relays: impl Fn() -> RelayCandidates,
    ) {
        let timeout = self.get_stall_timeout(peer, now);
        let waited =
            wait.as_ref().map_or(Duration::MAX, |wait| wait.end.saturating_sub(wait.start));
        if waited < PRECHECK_DELAY + (timeout - STALL_TIMEOUT) {
            return;
        }
        let is_overdue = waited >= timeout;
        let path = self.paths.entry(peer).or_default();
        path.used_at = now;
        path.suspicion.take_if(|it| now >= it.symptom_at + OBSERVATION_LIFETIME);
        path.suspicion.iter_mut().for_each(|it| it.symptom_at = now);
        if let Some(trial) = &mut path.trial {
            if is_overdue && let Some(verdict) = trial.record_symptom(symptom) {
                self.finish_trial(peer, verdict, now);
            }
            return;
        }
        // The first hop has failed, about which the peer's answers say nothing.
        let has_relay_failed = path.route.relay.is_some()
            && (symptom == Symptom::Stalled || (symptom == Symptom::Unanswered && wait.is_none()));
        let wait = wait.unwrap_or(now..now);
        let find_cause = |selector: &Self| match has_relay_failed {
            true => Some(TrialCause::Evidence),
            false => selector.find_trial_cause(peer, symptom, &wait, now),
        };
        if find_cause(self).is_none() {
            self.start_due_precheck(peer, symptom, &wait, is_overdue, now, &list_relays);
        }
        if is_overdue && let Some(cause) = find_cause(self) {
            self.start_due_trial(peer, symptom, cause, now, list_relays);
        }
    }

    fn find_trial_cause(
        &self,
        peer: NodeId,
        symptom: Symptom,
        wait: &Range<Duration>,
        now: Duration,
    ) -> Option<TrialCause> {
        let path = self.paths.get(&peer)?;
        let Suspicion { precheck, started_at, .. } = path.suspicion.as_ref()?;
        let timeout = self.get_stall_timeout(peer, now);
        if precheck.find_first_answer_time().is_some() {
            let delays = self.scheduling_delay.saturating_add(self.get_peer_delay(peer, now));
            let has_evidence = match symptom {
                Symptom::Slow => {
                    now < precheck.sent_at + SLOW_PRECHECK_LIFETIME
                        && precheck.has_faster_helper(
                            peer,
                            delays.saturating_mul(CPU_WAIT_FACTOR),
                            wait.end,
                        )
                }
                _ => precheck.has_answer_during(wait, timeout / 4),
            };
            return has_evidence.then_some(TrialCause::Evidence);
        }
        // A host that no helper reaches is down or paused, unless the helpers are cut off with this node.
        let last_trial_at = path.slow_trials.last_at.max(path.urgent_trials.last_at);
        let silent_since = last_trial_at.unwrap_or_default().max(*started_at);
        let reply_timeout = timeout - (STALL_TIMEOUT - PRECHECK_DELAY);
        let is_due = now >= silent_since + SILENT_TRIAL_INTERVAL_PER_LINK * self.link_count
            || (symptom > Symptom::Slow && precheck.has_timed_out(reply_timeout, wait.end));
        is_due.then_some(TrialCause::Silence(precheck.id))
    }

    /// A shortage of CPU slows every path.
    fn get_slow_postponement(&self) -> Duration {
        (self.scheduling_delay * SLOW_TRIAL_DELAY_FACTOR).min(MAX_SLOW_TRIAL_POSTPONEMENT)
    }

    fn start_due_precheck(
        &mut self,
        peer: NodeId,
        symptom: Symptom,
        wait: &Range<Duration>,
        is_overdue: bool,
        now: Duration,
        list_relays: impl Fn() -> RelayCandidates,
    ) {
        let is_slow = symptom == Symptom::Slow;
        let previous = self.paths.get(&peer).and_then(|path| path.suspicion.as_ref());
        let is_answered = |it: &Suspicion| it.precheck.find_first_answer_time().is_some();
        let unanswered = previous.filter(|it| !is_answered(it));
        let needs_dials = unanswered.is_some_and(|it| {
            !is_slow
                && is_overdue
                && !it.has_allowed_dials
                && it.precheck.has_only_unlinked_helpers()
        });
        let is_due = previous.is_none_or(|it| match is_answered(it) {
            true if is_slow => now >= it.precheck.sent_at + MIN_SLOW_PRECHECK_INTERVAL,
            true => wait.start > it.precheck.sent_at,
            false => {
                let factor = 1 << it.repeat_count.min(MAX_DOUBLING_COUNT);
                needs_dials || now >= it.precheck.sent_at + PROBE_TIMEOUT * factor
            }
        });
        let prechecks = self.paths.values().filter_map(|it| Some(&it.suspicion.as_ref()?.precheck));
        let awaited = prechecks.filter(|it| !it.has_reply() && now < it.sent_at + PROBE_TIMEOUT);
        if !is_due
            || (is_slow && now < self.next_slow_precheck_at + self.get_slow_postponement())
            || awaited.count() >= MAX_TRIAL_COUNT
        {
            return;
        }

        let RelayCandidates { hosts: mut helpers, linked_count } = list_relays();
        helpers.truncate(linked_count);
        let is_peer_linked = helpers.contains(&peer);
        helpers.retain(|host| *host != peer && *host != self.id);
        // All nodes prefer the same helpers for one peer, and each helper sends it one echo for all.
        helpers.sort_by_key(|host| host.0 ^ peer.0);
        let repeat_count = unanswered.map_or(0, |it| it.repeat_count.saturating_add(1));
        let offset = repeat_count as usize * MAX_ALTERNATIVE_COUNT % helpers.len().max(1);
        helpers.rotate_left(offset);
        helpers.sort_by_cached_key(|host| (self.is_suspect(*host), Some(*host) != self.last_relay));
        helpers.truncate(MAX_ALTERNATIVE_COUNT);
        helpers.extend(is_peer_linked.then_some(peer));

        self.link_count = linked_count as u32;
        // Once for each suspicion, or the helpers' failed dials would keep each other going.
        let may_dial = needs_dials || (unanswered.is_none() && self.link_count < MANY_LINKS);
        self.last_precheck_id += 1;
        let request = PrecheckRequest { id: self.last_precheck_id, peer, may_dial };
        let suspicion = Suspicion {
            precheck: Precheck::new(request.id, helpers.len(), now),
            repeat_count,
            has_allowed_dials: may_dial || unanswered.is_some_and(|it| it.has_allowed_dials),
            started_at: unanswered.map_or(now, |it| it.started_at),
            symptom_at: now,
        };
        self.paths.entry(peer).or_default().suspicion = Some(suspicion);
        helpers.into_iter().for_each(|it| self.actions.push(PathAction::SendPrecheck(it, request)));
        if is_slow {
            let interval = SLOW_PRECHECK_INTERVAL_PER_LINK * self.link_count;
            self.next_slow_precheck_at = now + interval.max(MIN_SLOW_PRECHECK_INTERVAL);
        }
    }

    pub fn record_precheck_reply(&mut self, from: NodeId, reply: PrecheckReply, now: Duration) {
        let is_direct = self.get_route(from).relay.is_none();
        let Some(path) = self.paths.get_mut(&reply.peer) else { return };
        if let PrecheckResult::Answered(delay) = reply.result {
            path.peer_delay = Some((delay, now));
            if from == reply.peer {
                path.replied_precheck_id = reply.id;
            } else if is_direct {
                path.answered_relay = Some((from, reply.id, now));
            }
        }
        if let Some(suspicion) = path.suspicion.as_mut().filter(|it| it.precheck.id == reply.id) {
            suspicion.precheck.record_reply(from, reply.result, now);
            if from != reply.peer && matches!(reply.result, PrecheckResult::Answered(_)) {
                self.actions.push(PathAction::ReportRelayedAnswer(reply.peer));
            }
        }
        if path.silent_precheck.take_if(|id| *id == reply.id).is_some() {
            (path.is_trial_refuted, path.is_impaired, path.failed_trial_count) = (true, false, 0);
            if let Some(probe) = path.recheck.take() {
                self.actions.push(PathAction::CancelProbe(probe));
            }
        }
    }

    fn start_due_trial(
        &mut self,
        peer: NodeId,
        symptom: Symptom,
        cause: TrialCause,
        now: Duration,
        list_relays: impl Fn() -> RelayCandidates,
    ) {
        let Some(path) = self.paths.get(&peer) else { return };
        let is_due = match symptom {
            Symptom::Slow => {
                now >= self.next_slow_trial_at + self.get_slow_postponement()
                    && path.slow_trials.is_due(PROBE_INTERVAL, now)
            }
            _ => path.urgent_trials.is_due(STALL_TIMEOUT, now),
        };
        let trials = self.paths.values().filter(|path| path.trial.is_some());
        if !is_due || trials.count() >= MAX_TRIAL_COUNT {
            return;
        }
        if symptom == Symptom::Slow {
            self.next_slow_trial_at = now + PROBE_INTERVAL;
        }
        let (current_relay, suspicion) = (path.route.relay, path.suspicion.as_ref());
        let RelayCandidates { hosts: mut relays, linked_count } = list_relays();
        self.link_count = linked_count as u32;
        relays.retain(|relay| *relay != peer && *relay != self.id);
        // If so many helpers are silent, this machine has most likely paused, and no relay can help.
        if cause != TrialCause::Evidence
            && self.link_count >= MANY_LINKS
            && suspicion.is_some_and(|it| now < it.started_at + MAX_STALL_TIMEOUT)
        {
            relays.clear();
        }
        let offset = path.relay_offset % relays.len().max(1);
        relays.rotate_left(offset);
        relays.sort_by_cached_key(|relay| {
            // A small frame passes where samples may not, so after a failed trial all hosts take turns.
            let has_answered = suspicion.is_some_and(|it| {
                (offset == 0 || it.repeat_count > 0)
                    && it.precheck.get_answer_time(*relay).is_some()
            });
            (self.is_suspect(*relay), Some(*relay) != self.last_relay, !has_answered)
        });
        let alternatives = ([None].into_iter().chain(relays.into_iter().map(Some)))
            .filter(|relay| *relay != current_relay)
            .take(MAX_ALTERNATIVE_COUNT);
        let path = self.paths.entry(peer).or_default();
        path.cancel_probes(&mut self.actions);
        path.is_trial_refuted = false;
        match cause {
            TrialCause::Evidence => path.silent_precheck = None,
            TrialCause::Silence(id) if !path.is_impaired => path.silent_precheck = Some(id),
            TrialCause::Silence(_) => {}
        }
        let actions = &mut self.actions;
        path.trial =
            Some(Trial::start(peer, current_relay, symptom, alternatives.collect(), now, actions));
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
        let answered_relay = (path.answered_relay)
            .filter(|(_, id, at)| {
                *id > path.replied_precheck_id && now < *at + OBSERVATION_LIFETIME
            })
            .and_then(|(relay, ..)| path.route.relay.is_none().then_some(relay));
        let (symptom, fallback) = (trial.get_symptom(), trial.find_fallback(answered_relay));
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
            Verdict::NoRoute if path.is_trial_refuted => {}
            Verdict::NoRoute => {
                path.relay_offset = path.relay_offset.wrapping_add(MAX_ALTERNATIVE_COUNT - 1);
                path.failed_trial_count += u32::from(symptom > Symptom::Slow);
                path.restart_rechecks(PROBE_INTERVAL, now);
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
                None => path.restart_rechecks(RECHECK_INTERVAL_PER_LINK * self.link_count, now),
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
        let Path { faults, urgent_trials, peer_delay, .. } = *path;
        // One of many probes passes a lossy route by chance, so a new relay must pass the rechecks too.
        let is_impaired =
            path.is_impaired && route.relay.is_some() && route.relay != path.route.relay;
        *path = Path { route, faults, urgent_trials, peer_delay, used_at: now, ..Path::default() };
        path.is_impaired = is_impaired;
        path.restart_rechecks(PROBE_INTERVAL, now);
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
