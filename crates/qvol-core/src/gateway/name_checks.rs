//! Asks the hosts whether a name has another volume than the one that serves.
//!
//! The checks that wait together share one *round*. In a small cluster it goes to each host, and ends with
//! the last answer. In a large one that would take a connection for each pair of hosts, so it is
//! broadcast, only a host that knows another volume answers, and the round ends after a timeout.
//!
//! A round stays valid while a lookup uses it, for at most [`RETENTION_TIME`]. For that long it also
//! reaches the hosts that come up later, so it can start before its volumes serve.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use super::Gateway;
use crate::{
    Broadcast, MAX_NAME_CHECK_COUNT, Message, NameCheck, NameCheckAnswer, NodeId, VolumeLocation,
    context::Context,
    discovery::search::{BroadcastGraph, RETENTION_TIME},
    timing::{RETRANSMIT_INTERVAL, from_millis},
};

/// In a cluster of this size, most pairs of hosts share a volume, and so have a link anyway.
const MAX_DIRECT_HOST_COUNT: usize = 64;
/// A host that has not answered by then counts as unreachable. It grows with the scheduling delay.
const ANSWER_TIMEOUT: Duration = from_millis(500);
const ANSWER_DELAY_FACTOR: u32 = 16;
/// How soon a host that has not answered is asked again. It grows in the same way.
const REPEAT_INTERVAL: Duration = from_millis(150);
/// Lookups use their round in each tick.
const IDLE_TIMEOUT: Duration = from_millis(500);
/// The checks of this long share a broadcast.
const BROADCAST_INTERVAL: Duration = from_millis(100);
/// A create succeeds only once this many hosts hold the volume.
pub(super) const MIN_HOLDER_COUNT: usize = crate::REPLICA_COUNT / 2 + 1;
/// A standalone frontend has this many connected hosts broadcast for it, and one other.
const CONNECTED_HOST_COUNT: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum RoundState {
    Pending,
    /// Every reachable host has answered, or a broadcast has had the time to reach them.
    Complete,
    /// A host whose link has not failed has been silent for [`ANSWER_TIMEOUT`].
    TimedOut {
        /// The hosts that have not answered are enough to hold a whole volume.
        may_hide_volume: bool,
    },
}

#[derive(Clone, Debug, Default, Hash)]
struct Round {
    checks: Vec<NameCheck>,
    /// When the round was first and last sent.
    sent_at: Option<(Duration, Duration)>,
    used_at: Duration,
    answered: BTreeSet<NodeId>,
    /// The most hosts that any host that answered knows.
    max_host_count: usize,
}

impl Round {
    fn is_expired(&self, now: Duration) -> bool {
        self.sent_at.is_some_and(|(first_at, _)| now >= first_at + RETENTION_TIME)
    }

    fn list_silent_hosts<'a>(&self, context: &'a Context) -> impl Iterator<Item = &'a NodeId> {
        context.directory.get_catalog().hosts.keys().filter(|node| !self.answered.contains(node))
    }

    fn is_answered(&self, context: &Context, graph: &BroadcastGraph) -> bool {
        self.list_silent_hosts(context).all(|node| graph.has_link_failed(*node))
            && context.directory.get_catalog().hosts.len() >= self.max_host_count
    }
}

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct NameChecks {
    /// By token. Only lookups add checks, which bounds their number.
    rounds: BTreeMap<u64, Round>,
    broadcast_at: Option<Duration>,
    probed_at: Duration,
}

impl NameChecks {
    pub fn is_broadcast(context: &Context) -> bool {
        context.directory.get_catalog().hosts.len() > MAX_DIRECT_HOST_COUNT
    }

    /// Returns the token of the round that will carry `check`.
    pub fn add_check(&mut self, context: &mut Context, check: NameCheck) -> u64 {
        let open_round = self.rounds.last_key_value().filter(|(_, round)| {
            round.sent_at.is_none() && round.checks.len() < MAX_NAME_CHECK_COUNT
        });
        let token = open_round.map_or_else(|| context.allocate_token(), |(token, _)| *token);
        let round = self.rounds.entry(token).or_default();
        round.checks.push(check);
        round.used_at = context.now;
        token
    }

    /// Keeps the round of `token`. Returns false if it has expired.
    pub fn keep_round(&mut self, token: u64, now: Duration) -> bool {
        let round = self.rounds.get_mut(&token).filter(|round| !round.is_expired(now));
        round.map(|round| round.used_at = now).is_some()
    }

    /// `needed_at` is when the volume began to serve. The hosts have [`ANSWER_TIMEOUT`] from then.
    pub fn get_state(
        &self,
        context: &Context,
        graph: &BroadcastGraph,
        token: u64,
        needed_at: Duration,
    ) -> RoundState {
        let Some(round @ Round { sent_at: Some((sent_at, _)), .. }) = self.rounds.get(&token)
        else {
            return RoundState::Pending;
        };
        let timeout = ANSWER_TIMEOUT + graph.get_scheduling_delay() * ANSWER_DELAY_FACTOR;
        match Self::is_broadcast(context) {
            true if graph.has_reached_all_hosts(*sent_at, context.now) => RoundState::Complete,
            false if round.is_answered(context, graph) => RoundState::Complete,
            false if context.now >= needed_at.max(*sent_at) + timeout => RoundState::TimedOut {
                may_hide_volume: round.list_silent_hosts(context).count() >= MIN_HOLDER_COUNT,
            },
            _ => RoundState::Pending,
        }
    }
}

impl Gateway {
    /// Sends the rounds that are due, and removes those that no lookup uses.
    pub(super) fn advance_name_checks(&mut self) {
        let (now, mut rounds) = (self.context.now, std::mem::take(&mut self.name_checks.rounds));
        rounds.retain(|_, round| now < round.used_at + IDLE_TIMEOUT);
        let may_broadcast =
            self.name_checks.broadcast_at.is_none_or(|at| now >= at + BROADCAST_INTERVAL);
        for (&token, round) in &mut rounds {
            if !NameChecks::is_broadcast(&self.context) {
                self.ask_silent_hosts(token, round);
            } else if round.sent_at.is_none() && may_broadcast {
                self.broadcast_checks(&round.checks);
                (round.sent_at, self.name_checks.broadcast_at) = (Some((now, now)), Some(now));
            }
        }
        self.name_checks.rounds = rounds;
    }

    fn ask_silent_hosts(&mut self, token: u64, round: &mut Round) {
        let (context, now) = (&self.context, self.context.now);
        let interval =
            REPEAT_INTERVAL + self.broadcast_graph.get_scheduling_delay() * ANSWER_DELAY_FACTOR;
        let (first_at, last_at) = round.sent_at.unzip();
        if last_at.is_none_or(|at| now >= at + interval) {
            round.sent_at = Some((first_at.unwrap_or(now), now));
            for node in Vec::from_iter(round.list_silent_hosts(context).copied()) {
                let checks = round.checks.clone();
                self.context.send(node, Message::CheckNames { token, checks });
            }
        }
    }

    fn broadcast_checks(&mut self, checks: &[NameCheck]) {
        if self.is_host() {
            return self.broadcast_checks_for(self.context.id, checks.to_vec());
        }
        let context = &mut self.context;
        let connected = self.broadcast_graph.list_connected_hosts();
        let mut nodes = context.rng.choose_multiple(connected, CONNECTED_HOST_COUNT);
        nodes.extend(context.directory.choose_next_host(&mut context.rng));
        for node in nodes {
            context.send(node, Message::StartNameChecks(checks.to_vec()));
        }
    }

    /// `requester` is this host, or a standalone frontend that is connected to it.
    pub(super) fn broadcast_checks_for(&mut self, requester: NodeId, checks: Vec<NameCheck>) {
        let (origin, token) = (self.context.id, self.context.allocate_token());
        let checks = Some((requester, checks));
        let broadcast =
            Broadcast { origin, token, host: None, targets: Vec::new(), checks, is_urgent: true };
        self.broadcast_graph.enqueue_broadcast(&Arc::new(broadcast), 0);
        self.advance_broadcasts();
    }

    /// A round does not wait for a host whose link has failed, so that state must not outlast the fault.
    /// Only a message makes the transport dial again.
    pub(super) fn probe_failed_links(&mut self) {
        let context = &mut self.context;
        let hosts = context.directory.get_catalog().hosts.clone();
        if !NameChecks::is_broadcast(context)
            && context.now >= self.name_checks.probed_at + RETRANSMIT_INTERVAL
        {
            self.name_checks.probed_at = context.now;
            for node in hosts.keys().filter(|node| self.broadcast_graph.has_link_failed(**node)) {
                context.send(*node, Message::CheckNames { token: 0, checks: Vec::new() });
            }
        }
    }

    /// Returns the volumes of this host's replicas and listings that may own a name of `checks`. The flag
    /// is set for one of [`NameCheckAnswer::cached_volumes`].
    pub(super) fn find_conflicts<'a>(
        &self,
        checks: impl Iterator<Item = &'a NameCheck>,
    ) -> Vec<(&'a NameCheck, VolumeLocation, bool)> {
        let catalog = self.context.directory.get_catalog();
        let mut conflicts = Vec::new();
        for check in checks {
            let configs = self.find_own_configs(&check.name);
            let others = configs.filter(|config| config.volume != check.volume);
            let held = others.flat_map(|config| {
                std::iter::once(VolumeLocation::from(&**config)).chain(config.name_owner.clone())
            });
            let held = Vec::from_iter(held);
            let listed = catalog.list_locations(&check.name).filter(|it| it.volume != check.volume);
            let is_shared = catalog.duplicates.contains_key(&check.name);
            let is_cached = |volume| !is_shared && held.iter().all(|it| it.volume != volume);
            let found = held.iter().chain(listed).filter(|it| {
                catalog.is_rival(check, it.volume)
                    && self.context.routes.get(it.volume).is_none_or(|route| !route.is_deleted)
            });
            conflicts.extend(found.map(|it| (check, it.clone(), is_cached(it.volume))));
        }
        conflicts
    }

    pub(super) fn answer_name_checks(&mut self, from: NodeId, token: u64, checks: &[NameCheck]) {
        if checks.is_empty() {
            return;
        }
        // A disk that is not open may hold a rival.
        let token = self.shards.are_all_open().then_some(token);
        let answer = self.build_check_answer(from, token, &self.find_conflicts(checks.iter()));
        self.context.send(from, answer);
    }

    pub(super) fn build_check_answer(
        &self,
        requester: NodeId,
        token: Option<u64>,
        conflicts: &[(&NameCheck, VolumeLocation, bool)],
    ) -> Message {
        let cached = conflicts.iter().filter(|(.., is_cached)| *is_cached);
        Message::NamesChecked(NameCheckAnswer {
            requester,
            token,
            conflicts: conflicts
                .iter()
                .map(|(check, it, _)| ((*check).clone(), it.clone()))
                .collect(),
            cached_volumes: cached.map(|(_, it, _)| it.volume).collect(),
            host_count: self.context.directory.get_catalog().hosts.len(),
        })
    }

    pub(super) fn handle_name_check_answer(&mut self, from: NodeId, answer: NameCheckAnswer) {
        if answer.requester != self.context.id {
            if answer.requester.is_frontend() {
                self.context.send(answer.requester, Message::NamesChecked(answer));
            }
            return;
        }
        if let Some(round) = answer.token.and_then(|it| self.name_checks.rounds.get_mut(&it)) {
            round.answered.insert(from);
            round.max_host_count = round.max_host_count.max(answer.host_count);
            if round.is_answered(&self.context, &self.broadcast_graph) {
                round.checks.iter().for_each(|check| self.lookups.mark_dirty(&check.name));
            }
        }
        if answer.host_count > self.context.directory.get_catalog().hosts.len() {
            self.pull_catalog(from);
        }
        for (check, rival) in answer.conflicts {
            let is_cached = answer.cached_volumes.contains(&rival.volume);
            self.lookups.record_rival(&check.name, &rival, is_cached);
            self.record_late_rival(&check.name, &rival);
        }
    }
}
