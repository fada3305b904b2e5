//! Asks the hosts whether a name has another volume than the one that serves.
//!
//! The checks that wait together share one *round*. In a small cluster it goes to each host, and ends with
//! the last answer. In a large one that would take a connection for each pair of hosts, so it is
//! broadcast, only a host that knows another volume answers, and the round ends after a timeout.
//!
//! On a starved host in a restart storm, a round is *early*: it starts long before its volumes serve, so
//! hosts may hold it as long as a search.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use super::Gateway;
use crate::{
    Broadcast, MAX_NAME_CHECK_COUNT, Message, NameCheck, NameCheckAnswer, NodeId, VolumeLocation,
    context::Context,
    timing::{RETRANSMIT_INTERVAL, from_millis},
};

/// In a cluster of this size, most pairs of hosts share a volume, and so have a link anyway.
const MAX_DIRECT_HOST_COUNT: usize = 64;
/// A host that has not answered by then counts as unreachable. It grows with the scheduling delay.
const ANSWER_TIMEOUT: Duration = from_millis(500);
const ANSWER_DELAY_FACTOR: u32 = 16;
/// How soon a host that has not answered is asked again.
const REPEAT_INTERVAL: Duration = from_millis(150);
/// A round that ended longer ago than this is repeated for a lookup that still needs it.
const RESULT_LIFETIME: Duration = Duration::from_secs(1);
const EARLY_RESULT_LIFETIME: Duration = Duration::from_secs(8);
/// An early round takes about 5 s, and the next should end before its result expires.
const EARLY_RENEWAL_AGE: Duration = Duration::from_secs(3);
/// A standalone frontend has this many connected hosts broadcast for it, and one other.
const CONNECTED_HOST_COUNT: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum RoundState {
    Pending,
    /// Every reachable host has had the time to answer.
    Complete,
    Expired,
}

#[derive(Clone, Debug, Default, Hash)]
struct Round {
    checks: Vec<NameCheck>,
    is_early: bool,
    /// When the round was first and last sent.
    sent_at: Option<(Duration, Duration)>,
    completed_at: Option<Duration>,
    answered: BTreeSet<NodeId>,
    /// The most hosts that any host that answered knows.
    max_host_count: usize,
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

    /// Returns the token of the round that will carry `check`. A new round gets `unused_token`.
    pub fn add_check(&mut self, check: NameCheck, is_early: bool, unused_token: u64) -> u64 {
        let open_round = self.rounds.iter().rfind(|(_, round)| round.is_early == is_early);
        let open_round = open_round.filter(|(_, round)| {
            round.sent_at.is_none() && round.checks.len() < MAX_NAME_CHECK_COUNT
        });
        let token = open_round.map_or(unused_token, |(token, _)| *token);
        let round = self.rounds.entry(token).or_insert(Round { is_early, ..Round::default() });
        round.checks.push(check);
        token
    }

    /// Whether a volume that does not serve yet needs another early round after that of `token`.
    pub fn is_renewal_due(&self, token: u64, now: Duration) -> bool {
        let completed_at = self.rounds.get(&token).and_then(|round| round.completed_at);
        completed_at.is_some_and(|at| now >= at + EARLY_RENEWAL_AGE)
    }

    pub fn get_state(&self, token: u64) -> RoundState {
        match self.rounds.get(&token) {
            Some(round) if round.completed_at.is_some() => RoundState::Complete,
            Some(_) => RoundState::Pending,
            None => RoundState::Expired,
        }
    }
}

impl Gateway {
    /// Sends the rounds that are due, and completes those that have nothing left to wait for.
    pub(super) fn advance_name_checks(&mut self) {
        let (now, mut rounds) = (self.context.now, std::mem::take(&mut self.name_checks.rounds));
        let is_direct = !NameChecks::is_broadcast(&self.context);
        rounds.retain(|_, round| {
            let lifetime = if round.is_early { EARLY_RESULT_LIFETIME } else { RESULT_LIFETIME };
            round.completed_at.is_none_or(|at| now < at + lifetime)
        });
        let broadcast_at = self.name_checks.broadcast_at;
        for (&token, round) in rounds.iter_mut().filter(|(_, it)| it.completed_at.is_none()) {
            let hop_time = self.broadcast_graph.estimate_hop_time(round.is_early);
            let is_complete = match round.sent_at {
                _ if is_direct => self.ask_each_host(token, round),
                Some((_, last_at)) => {
                    self.broadcast_graph.has_reached_all_hosts(last_at, hop_time, now)
                }
                None if broadcast_at.is_none_or(|at| now >= at + hop_time) => {
                    self.broadcast_checks(round);
                    (round.sent_at, self.name_checks.broadcast_at) = (Some((now, now)), Some(now));
                    false
                }
                None => false,
            };
            if is_complete {
                round.completed_at = Some(now);
                self.lookups.is_dirty = true;
            }
        }
        self.name_checks.rounds = rounds;
    }

    /// Returns whether `round` is complete.
    fn ask_each_host(&mut self, token: u64, round: &mut Round) -> bool {
        let (context, graph) = (&mut self.context, &self.broadcast_graph);
        let (now, hosts) = (context.now, context.directory.get_catalog().hosts.clone());
        let silent_hosts = hosts.keys().filter(|node| !round.answered.contains(node));
        let (first_at, last_at) = round.sent_at.unzip();
        let first_at = first_at.unwrap_or(now);
        if last_at.is_none_or(|at| now >= at + REPEAT_INTERVAL) {
            round.sent_at = Some((first_at, now));
            for node in silent_hosts.clone() {
                context.send(*node, Message::CheckNames { token, checks: round.checks.clone() });
            }
        }
        let timeout = ANSWER_TIMEOUT + graph.get_scheduling_delay() * ANSWER_DELAY_FACTOR;
        let is_answered = silent_hosts.into_iter().all(|node| graph.has_link_failed(*node));
        (is_answered && hosts.len() >= round.max_host_count) || now >= first_at + timeout
    }

    fn broadcast_checks(&mut self, Round { checks, is_early, .. }: &Round) {
        if self.is_host() {
            return self.broadcast_checks_for(self.context.id, checks.to_vec(), *is_early);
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
    pub(super) fn broadcast_checks_for(
        &mut self,
        requester: NodeId,
        checks: Vec<NameCheck>,
        is_early: bool,
    ) {
        let (origin, token) = (self.context.id, self.context.allocate_token());
        let checks = Some((requester, checks));
        let broadcast = Broadcast {
            origin,
            token,
            host: None,
            targets: Vec::new(),
            checks,
            is_urgent: !is_early,
        };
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
        let mut own_configs = Vec::from_iter(self.list_own_configs());
        own_configs.sort_unstable_by_key(|config| &config.name);
        let mut conflicts = Vec::new();
        for check in checks {
            let start = own_configs.partition_point(|config| config.name < check.name);
            let configs = own_configs[start..].iter().take_while(|it| it.name == check.name);
            let others = configs.filter(|config| config.volume != check.volume);
            let held = others.flat_map(|config| {
                std::iter::once(VolumeLocation::from(&***config)).chain(config.name_owner.clone())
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
            self.lookups.is_dirty = true;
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
