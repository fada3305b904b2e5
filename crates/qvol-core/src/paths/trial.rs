//! Compares the route in use with others.
//!
//! Another route wins only if the current one loses both before and after it. So a peer that was
//! paused or busy for a moment changes nothing.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use super::{PROBE_TIMEOUT, PathAction, Probe, ProbeProgress, SLOW_ROUND_TRIP, Symptom};
use crate::NodeId;

/// Alternatives start in two groups, the first this long after the current route's probe.
const GROUP_INTERVAL: Duration = PROBE_TIMEOUT.checked_div(6).unwrap();
const GROUP_SIZE: usize = 3;
pub(super) const MAX_ALTERNATIVE_COUNT: usize = 2 * GROUP_SIZE;
/// A route that works is left only for one that is this many times as fast.
pub(super) const MIN_SPEEDUP: u32 = 3;

/// What the selector has yet to hand to the transport.
#[derive(Debug, Default)]
pub(super) struct Actions {
    queue: VecDeque<PathAction>,
    last_probe_id: u64,
}

impl Actions {
    pub fn start_probe(&mut self, peer: NodeId, relay: Option<NodeId>) -> Probe {
        self.last_probe_id += 1;
        let probe = Probe { id: self.last_probe_id, peer, relay };
        self.push(PathAction::StartProbe(probe));
        probe
    }

    pub fn push(&mut self, action: PathAction) {
        self.queue.push_back(action);
    }

    pub fn pop(&mut self) -> Option<PathAction> {
        self.queue.pop_front()
    }
}

#[derive(Clone, Copy, Debug)]
pub(super) enum Verdict {
    /// The current route works, and none is much faster.
    Keep,
    Switch {
        relay: Option<NodeId>,
        round_trip: Duration,
    },
    NoRoute,
}

#[derive(Debug)]
pub(super) struct Trial {
    peer: NodeId,
    current_relay: Option<NodeId>,
    symptom: Symptom,
    running_probes: Vec<Probe>,
    /// The relays of the routes that have not been probed yet.
    alternatives: VecDeque<Option<NodeId>>,
    /// `None` while the alternatives wait for the current route's result.
    next_group_at: Option<Duration>,
    /// Of the current route's first probe, once that has completed.
    current_round_trip: Option<Duration>,
    /// The first alternative that completed. The current route is being probed again.
    winner: Option<(Option<NodeId>, Duration)>,
    /// By relay.
    progress: BTreeMap<Option<NodeId>, ProbeProgress>,
}

impl Trial {
    pub fn start(
        peer: NodeId,
        current_relay: Option<NodeId>,
        symptom: Symptom,
        alternatives: VecDeque<Option<NodeId>>,
        now: Duration,
        actions: &mut Actions,
    ) -> Self {
        Self {
            peer,
            current_relay,
            symptom,
            running_probes: vec![actions.start_probe(peer, current_relay)],
            alternatives,
            next_group_at: (symptom > Symptom::Slow).then_some(now + GROUP_INTERVAL),
            current_round_trip: None,
            winner: None,
            progress: BTreeMap::new(),
        }
    }

    pub fn get_symptom(&self) -> Symptom {
        self.symptom
    }

    /// A stall that outlasts the winner's probe proves as much as a second probe, and sooner.
    pub fn record_symptom(&mut self, symptom: Symptom) -> Option<Verdict> {
        self.symptom = self.symptom.max(symptom);
        let is_proven = symptom == Symptom::Stalled && self.current_round_trip.is_none();
        let (relay, round_trip) = self.winner.filter(|_| is_proven)?;
        Some(Verdict::Switch { relay, round_trip })
    }

    /// The peer's kernel has not acknowledged `probe`, so a peer that does not answer is not just busy.
    pub fn record_stall(&mut self, probe: Probe) {
        let is_direct = probe.relay.is_none() && self.current_relay.is_none();
        if is_direct && self.symptom == Symptom::Unanswered && self.running_probes.contains(&probe)
        {
            self.symptom = Symptom::Stalled;
        }
    }

    pub fn record_progress(&mut self, probe: Probe, progress: ProbeProgress) {
        if self.running_probes.contains(&probe) {
            self.progress.insert(probe.relay, progress);
        }
    }

    /// If the current route has carried nothing, returns the one that has carried the most, or else
    /// `answered_relay`. A relay that is short of CPU answers a precheck, but too late for any probe.
    pub fn find_fallback(&self, answered_relay: Option<NodeId>) -> Option<Option<NodeId>> {
        let best =
            self.progress.iter().max_by_key(|(relay, progress)| (**progress, relay.is_none()));
        (best.map(|(relay, _)| *relay).or(answered_relay.map(Some)))
            .filter(|_| !self.progress.contains_key(&self.current_relay))
    }

    /// Returns the relay that has completed a probe while the current route has not.
    pub fn get_winning_relay(&self) -> Option<NodeId> {
        self.winner.filter(|_| self.current_round_trip.is_none())?.0
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        self.next_group_at.filter(|_| !self.alternatives.is_empty())
    }

    pub fn start_due_probes(&mut self, now: Duration, actions: &mut Actions) {
        if self.get_deadline().is_some_and(|deadline| deadline <= now) {
            let group = self.alternatives.drain(..GROUP_SIZE.min(self.alternatives.len()));
            self.running_probes.extend(group.map(|relay| actions.start_probe(self.peer, relay)));
            self.next_group_at = Some(now + GROUP_INTERVAL);
        }
    }

    /// `round_trip` is `None` if the probe has failed.
    pub fn finish_probe(
        &mut self,
        probe: Probe,
        round_trip: Option<Duration>,
        now: Duration,
        actions: &mut Actions,
    ) -> Option<Verdict> {
        let position = self.running_probes.iter().position(|running| *running == probe)?;
        self.running_probes.swap_remove(position);
        if probe.relay == self.current_relay {
            let is_beaten_by =
                |other: Duration| round_trip.is_none_or(|own| own > other * MIN_SPEEDUP);
            match self.winner {
                _ if round_trip.is_some_and(|own| own < SLOW_ROUND_TRIP) => {
                    return Some(Verdict::Keep);
                }
                Some((relay, round_trip)) if is_beaten_by(round_trip) => {
                    return Some(Verdict::Switch { relay, round_trip });
                }
                Some(_) => return Some(Verdict::Keep),
                None => {
                    self.current_round_trip = round_trip;
                    self.next_group_at.get_or_insert(now);
                }
            }
        } else if let Some(round_trip) = round_trip {
            if self.current_round_trip.is_some_and(|own| own <= round_trip * MIN_SPEEDUP) {
                return Some(Verdict::Keep);
            }
            self.winner = Some((probe.relay, round_trip));
            self.cancel_probes(actions);
            self.running_probes.push(actions.start_probe(self.peer, self.current_relay));
        }
        let is_exhausted = self.running_probes.is_empty() && self.alternatives.is_empty();
        is_exhausted.then_some(if self.current_round_trip.is_some() {
            Verdict::Keep
        } else {
            Verdict::NoRoute
        })
    }

    pub fn cancel_probes(&mut self, actions: &mut Actions) {
        self.alternatives.clear();
        for probe in self.running_probes.drain(..) {
            actions.push(PathAction::CancelProbe(probe));
        }
    }
}
