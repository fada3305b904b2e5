//! Decides which volume a selector means.
//!
//! Every source of hints can be outdated, so they only supply *candidates*. The answer is a
//! candidate whose controller has been confirmed since the question was asked, which a leftover of
//! a deleted volume never is. A name is refused as unknown only on the word of the store or of all
//! hosts.
//!
//! Only a committed deletion frees a name, so a volume that serves is normally the only one of its
//! name. If the store lost the name, or an earlier release reused it, the lookup refuses it. So each
//! plain name is checked with the store and [the hosts](super::name_checks). The volume that has lost its
//! name also records that in its own config, so that the refusal then needs no store and no other host.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use super::name_checks::{MIN_HOLDER_COUNT, NameChecks, RoundState};
use crate::{
    Message, NameAnswer, NameCheck, NameKind, NodeId, OpenError, REPLICA_COUNT, SearchTarget,
    StoredName, VolumeConfig, VolumeId, VolumeLocation, VolumeSelector,
    context::Context,
    discovery::search::BroadcastGraph,
    timing::{LEASE_INTERVAL, NAME_SILENCE_TIMEOUT, RETRANSMIT_INTERVAL, from_millis},
};

/// How long the hints have to lead to a controller before the store is asked and a search starts.
const HINT_TIMEOUT: Duration = from_millis(300);
/// How long a candidate's host has to name a second volume, before the one that serves is used.
const PROBE_TIMEOUT: Duration = from_millis(250);
/// How long the store has to name another owner, before it counts as down.
const STORE_TIMEOUT: Duration = from_millis(500);
/// A candidate's hosts are asked in each lease interval, and one answer may be lost.
const CONFIRMATION_LIFETIME: Duration = LEASE_INTERVAL.saturating_mul(3);
/// An older answer of the store is not used for a check.
const STORE_ANSWER_LIFETIME: Duration = from_millis(750);
/// A check is repeated for a volume that has not served for this long, unless the host is starting.
const MAX_SERVICE_GAP: Duration = Duration::from_secs(1);
/// Outlasts an election, and the lease of a member that has missed its volume's deletion.
const CONFLICT_TIMEOUT: Duration = Duration::from_secs(3);
/// How long the store has to make a query to all hosts unnecessary, by the cost of that query.
const STORE_DELAY_PER_HOST: Duration = Duration::from_micros(1500);
const MAX_STORE_DELAY: Duration = Duration::from_secs(3);
/// How long hosts have to contradict the store, which may have been restored unnoticed.
const CONTRADICTION_TIMEOUT: Duration = from_millis(500);
/// After this long without a hint, and without evidence that the name is unknown, a lookup fails.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(30);
/// Queries to all hosts share this cost per message, which allows 2,000 messages a second.
const QUERY_COST: Duration = Duration::from_micros(500);
const MAX_QUERY_BURST: Duration = Duration::from_secs(1);

pub(crate) type ResolutionResult = Result<Arc<VolumeConfig>, OpenError>;

/// Limits the rate of all queries to all hosts.
#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct QueryBudget {
    spent_until: Duration,
}

/// What has been asked about one name, and the answers.
#[derive(Clone, Debug, Default, Hash)]
struct NameLookup {
    /// When each host was first and last asked.
    asked: BTreeMap<NodeId, (Duration, Duration)>,
    answered: BTreeSet<NodeId>,
    /// The volumes of which a host in `answered` has a replica or the controller.
    held_volumes: BTreeSet<VolumeId>,
    /// Hosts whose link has failed since they were asked.
    unreachable: BTreeSet<NodeId>,
    /// When the store was first and last asked.
    store_asked_at: Option<(Duration, Duration)>,
    /// The store's answer, and when it came.
    stored: Option<(StoredName, Duration)>,
}

impl NameLookup {
    /// Returns when the store gave an answer other than [`StoredName::Unknown`].
    fn get_store_answer_time(&self) -> Option<Duration> {
        self.stored.as_ref().filter(|(stored, _)| *stored != StoredName::Unknown).map(|(_, at)| *at)
    }

    fn get_stored_location(&self) -> Option<&VolumeLocation> {
        if let Some((StoredName::Present(location), _)) = &self.stored {
            Some(location)
        } else {
            None
        }
    }

    fn is_denied_by_store(&self, volume: VolumeId) -> bool {
        self.get_store_answer_time().is_some()
            && self.get_stored_location().is_none_or(|location| location.volume != volume)
    }

    /// Whether nothing but the word of its hosts can confirm the listing of `volume`. A standalone frontend
    /// has its listings from other caches, and may keep one for ever.
    fn is_listing_doubtful(&self, context: &Context, volume: VolumeId) -> bool {
        self.is_denied_by_store(volume)
            || (context.directory.get_own_host().is_none()
                && matches!(self.stored, Some((StoredName::Unknown, _))))
    }

    /// Whether a host that was asked may still name a second volume.
    fn is_awaiting_host(&self, now: Duration) -> bool {
        self.asked.iter().any(|(node, (first_at, _))| {
            now < *first_at + PROBE_TIMEOUT
                && !self.answered.contains(node)
                && !self.unreachable.contains(node)
        })
    }

    fn is_awaiting_store(&self, now: Duration) -> bool {
        self.stored.is_none()
            && self.store_asked_at.is_some_and(|(first_at, _)| now < first_at + STORE_TIMEOUT)
    }
}

/// Whether a check also reaches the hosts that start after it. Those of 0.3.0 retain no broadcast.
fn can_check_early(context: &Context) -> bool {
    let mut hosts = context.directory.get_catalog().hosts.values();
    !NameChecks::is_broadcast(context) || hosts.all(|host| !host.release.starts_with("0.3."))
}

#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Resolution {
    selector: VolumeSelector,
    token: u64,
    started_at: Duration,
    /// When the first waiter's handshake or call started. A handshake can need several resolutions.
    requested_at: Duration,
    /// When [`LOOKUP_TIMEOUT`] last started.
    hinted_at: Duration,
    /// Since when a serving volume has not been the only candidate.
    contested_at: Option<Duration>,
    /// The volumes that hosts have named during this resolution.
    found: BTreeMap<VolumeId, VolumeLocation>,
    /// The volume whose name is being checked, and the token of that round.
    check: Option<(VolumeId, u64)>,
    /// When the volume of `check` was first and last seen to serve, without a gap of [`MAX_SERVICE_GAP`].
    served_at: Option<(Duration, Duration)>,
    /// The volumes that a check has found, and whether only cached listings show them.
    rivals: BTreeMap<VolumeId, bool>,
    /// The volume that has passed the check for the handshakes that are resolved again.
    checked_volume: Option<VolumeId>,
    lookup: NameLookup,
    /// The most hosts that any host that answered knows.
    max_host_count: usize,
}

impl Resolution {
    pub fn new(
        context: &mut Context,
        selector: VolumeSelector,
        checked_volume: Option<VolumeId>,
        requested_at: Duration,
    ) -> Self {
        let (token, now) = (context.allocate_token(), context.now);
        Self {
            selector,
            token,
            started_at: now,
            requested_at,
            hinted_at: now,
            checked_volume,
            ..Self::default()
        }
    }

    /// Adds a waiter, for which only `volume` has passed the check.
    pub fn retain_checked_volume(&mut self, volume: Option<VolumeId>) {
        self.checked_volume.take_if(|checked| Some(*checked) != volume);
    }

    pub fn get_token(&self) -> u64 {
        self.token
    }

    pub fn has_sent_query(&self) -> bool {
        !self.lookup.asked.is_empty() || self.lookup.store_asked_at.is_some()
    }

    pub fn record_rival(&mut self, rival: VolumeLocation, is_cached: bool) {
        *self.rivals.entry(rival.volume).or_insert(true) &= is_cached;
        self.add_hint(rival);
    }

    pub fn add_hint(&mut self, hint: VolumeLocation) {
        self.found.insert(hint.volume, hint);
    }

    pub fn record_answer(&mut self, from: NodeId, answer: &NameAnswer) {
        self.lookup.answered.insert(from);
        self.lookup.held_volumes.extend(answer.locations.iter().map(|it| it.config.volume));
        self.max_host_count = self.max_host_count.max(answer.host_count);
        answer.locations.iter().for_each(|location| self.add_hint((&*location.config).into()));
    }

    pub fn record_stored_name(&mut self, mut stored: StoredName, now: Duration) {
        if let StoredName::Shared(locations) = stored {
            stored = locations.first().cloned().map_or(StoredName::Absent, StoredName::Present);
            locations.into_iter().for_each(|location| self.record_rival(location, false));
        }
        if self.lookup.get_store_answer_time().is_none() {
            self.lookup.stored = Some((stored, now));
        }
    }

    pub fn record_link_failure(&mut self, node: NodeId) {
        if self.lookup.asked.contains_key(&node) {
            self.lookup.unreachable.insert(node);
        }
    }

    /// `own_configs` are those of this node's replicas with the name. Returns `Some` when the resolution is over.
    pub fn advance<'a>(
        &mut self,
        context: &mut Context,
        own_configs: impl Iterator<Item = &'a Arc<VolumeConfig>>,
        budget: &mut QueryBudget,
        checks: &mut NameChecks,
        graph: &BroadcastGraph,
    ) -> Option<ResolutionResult> {
        let candidates = self.list_candidates(context, own_configs);
        let pinned_route = self.selector.id.and_then(|volume| context.routes.get(volume));
        let result = if pinned_route.is_some_and(|route| route.is_deleted) {
            if self.recheck_deletion(context) {
                return None;
            }
            Err(OpenError::DeletedVolume)
        } else if candidates.is_empty() || self.are_all_denied(context, &candidates) {
            // A listed volume may have moved to hosts that are down.
            let may_time_out = candidates.keys().all(|it| self.lookup.is_denied_by_store(*it))
                || self.is_absence_proven(context);
            Err(self.advance_without_candidates(context, budget, graph, may_time_out)?)
        } else {
            self.choose_candidate(context, &candidates, budget, checks, graph)?
        };
        context.searches.cancel_target(self.get_search_target());
        Some(result)
    }

    /// Asks the hosts of a deleted volume that the catalog lists, because a restore may have undone the
    /// deletion. Returns whether an answer is pending.
    fn recheck_deletion(&mut self, context: &mut Context) -> bool {
        let locations = context.directory.get_catalog().list_locations(&self.selector.name);
        let listed = locations.filter(|location| self.selector.allows_id(location.volume));
        for node in Vec::from_iter(listed.flat_map(|location| &location.nodes).copied()) {
            self.ask_host(context, node);
        }
        self.lookup.is_awaiting_host(context.now)
    }

    /// Whether the `candidates` are doubtful, and their own hosts lack them. A cached listing can outlast the
    /// tombstones of its volume.
    fn are_all_denied(
        &self,
        context: &Context,
        candidates: &BTreeMap<VolumeId, BTreeSet<NodeId>>,
    ) -> bool {
        candidates.iter().all(|(volume, nodes)| {
            // The store's denial refuses the name without the other hosts, so it needs all of these.
            let may_miss_host =
                nodes.len() >= REPLICA_COUNT && !self.lookup.is_denied_by_store(*volume);
            let max_silent_count = if may_miss_host { MIN_HOLDER_COUNT - 1 } else { 0 };
            self.lookup.is_listing_doubtful(context, *volume)
                && !self.found.contains_key(volume)
                && nodes.difference(&self.lookup.answered).count() <= max_silent_count
                && context
                    .routes
                    .get(*volume)
                    .is_none_or(|it| it.confirmed_at < Some(self.started_at))
        })
    }

    fn get_search_target(&self) -> SearchTarget {
        let VolumeSelector { name, id } = &self.selector;
        id.map_or_else(|| SearchTarget::from_name(name), SearchTarget::Volume)
    }

    /// Returns the volumes that the selector may mean and that are not known to be deleted, each
    /// with every host that some hint names.
    fn list_candidates<'a>(
        &self,
        context: &mut Context,
        own_configs: impl Iterator<Item = &'a Arc<VolumeConfig>>,
    ) -> BTreeMap<VolumeId, BTreeSet<NodeId>> {
        let name = &self.selector.name;
        let mut hints = Vec::from_iter(self.found.values().cloned());
        hints.extend(self.lookup.get_stored_location().cloned());
        hints.extend(context.directory.get_catalog().list_locations(name).cloned());
        let mut configs = Vec::from_iter(own_configs.cloned());
        // A route outlives a volume whose replicas were all wiped, and only the store can say so.
        let has_store_answered = self.lookup.get_store_answer_time().is_some();
        let is_hinted = |volume| hints.iter().any(|hint| hint.volume == volume);
        let remembered = context.routes.find_configs(name);
        configs
            .extend(remembered.filter(|it| !has_store_answered || is_hinted(it.volume)).cloned());
        hints.extend(configs.iter().map(|config| VolumeLocation::from(&**config)));

        let routes = hints.iter().filter_map(|hint| context.routes.get(hint.volume));
        let owners = Vec::from_iter(routes.filter_map(|it| it.config.as_ref()?.name_owner.clone()));
        hints.extend(owners);

        let mut candidates: BTreeMap<_, BTreeSet<_>> = BTreeMap::new();
        for hint in hints.iter().filter(|hint| self.selector.allows_id(hint.volume)) {
            if !context.routes.add_hint(hint, context.now).is_deleted {
                candidates.entry(hint.volume).or_default().extend(&hint.nodes);
            }
        }
        candidates
    }

    fn choose_candidate(
        &mut self,
        context: &mut Context,
        candidates: &BTreeMap<VolumeId, BTreeSet<NodeId>>,
        budget: &mut QueryBudget,
        checks: &mut NameChecks,
        graph: &BroadcastGraph,
    ) -> Option<ResolutionResult> {
        let now = context.now;
        self.hinted_at = now;
        let oldest_confirmation = self.started_at.max(now.saturating_sub(CONFIRMATION_LIFETIME));
        let routes = candidates.keys().filter_map(|volume| context.routes.get(*volume));
        let confirmed = routes.filter(|route| route.confirmed_at >= Some(oldest_confirmation));
        let serving = Vec::from_iter(confirmed.filter_map(|route| route.config.clone()));
        if serving.is_empty() || candidates.len() == 1 {
            self.contested_at = None;
        } else if self.contested_at.is_none() {
            // The decision must not rest on answers from before a long wait.
            let stored = std::mem::take(&mut self.lookup).get_stored_location().cloned();
            stored.into_iter().for_each(|hint| self.add_hint(hint));
            self.contested_at = Some(now);
        }
        if self.selector.id.is_none() {
            // The check will need the store, whose timeout can run while the volume starts.
            let is_chosen = crate::validate_chosen_name(&self.selector.name).is_ok();
            if is_chosen
                && self.checked_volume.is_none()
                && context.directory.get_own_host().is_some()
                && self.lookup.store_asked_at.is_none()
            {
                self.ask_store(context);
            }
        }
        if self.selector.id.is_none_or(|volume| self.lookup.is_listing_doubtful(context, volume)) {
            candidates.values().flatten().for_each(|node| _ = self.ask_host(context, *node));
        }
        let is_overdue = serving.is_empty() && now >= self.started_at + HINT_TIMEOUT;
        if is_overdue || self.contested_at.is_some() {
            self.ask_store(context);
            // A listed host that lacks the name shows that the listing is outdated.
            let is_outdated = self.found.is_empty() && !self.lookup.answered.is_empty();
            let postponements = candidates.keys().map(|it| context.get_search_postponement(*it));
            let postponement = postponements.min().filter(|_| !is_outdated).unwrap_or_default();
            if !is_overdue || now >= self.started_at + HINT_TIMEOUT + postponement {
                context.searches.request_target(self.get_search_target(), true, now);
            }
        }
        if self.served_at.take_if(|(_, last_at)| now > *last_at + MAX_SERVICE_GAP).is_some()
            && !context.is_starting()
        {
            self.check = None;
        }
        self.check.inspect(|(_, token)| _ = checks.keep_round(*token, now));
        // After a restart, the check runs while the volumes elect their controllers, and they share a round.
        if is_overdue
            && context.is_starting()
            && context.directory.get_own_host().is_some()
            && let Some(volume) = self.check.map(|it| it.0).or(candidates.keys().next().copied())
            && self.needs_check(volume)
            && (self.check.is_some() || can_check_early(context))
        {
            // Without the config's details, the hosts name more conflicts, and `has_other_owner` filters them.
            let config = context.routes.get(volume).and_then(|route| route.config.as_ref());
            let name = self.selector.name.clone();
            let check = NameCheck { name, volume, created_unix_time: 0, predecessors: Vec::new() };
            let predecessors = config.map(|it| it.predecessors.clone()).unwrap_or_default();
            self.join_round(context, NameCheck { predecessors, ..check }, checks);
        }
        if let [config] = &serving[..]
            && !self.has_other_owner(context, config, candidates.keys())
        {
            let is_complete = self.selector.id.is_some()
                || (self.check_name(context, config, checks, graph)
                    // A direct round has asked these hosts too, and does not wait for a dead one.
                    && ((self.check.is_some() && !NameChecks::is_broadcast(context))
                        || !self.lookup.is_awaiting_host(now)));
            if is_complete {
                return Some(Ok(config.clone()));
            }
        } else if self.contested_at.is_some_and(|at| now >= at + CONFLICT_TIMEOUT) {
            let (name, volumes) = (&self.selector.name, Vec::from_iter(candidates.keys()));
            tracing::error!(name, ?volumes, "refusing a name that several volumes have");
            return Some(Err(OpenError::AmbiguousName));
        } else if serving.len() == 1
            && self.rivals.values().any(|is_cached| *is_cached)
            && self.lookup.get_store_answer_time().is_none()
            && !self.lookup.is_awaiting_store(now)
        {
            self.ask_all_hosts(context, budget);
        }
        for &volume in candidates.keys() {
            match serving.iter().any(|config| config.volume == volume) {
                true => context.reconfirm_route(volume),
                false => context.ask_route(volume),
            }
        }
        None
    }

    fn needs_check(&self, volume: VolumeId) -> bool {
        let kinds = [NameKind::Generated, NameKind::Recovered];
        self.selector.id.is_none()
            && self.checked_volume != Some(volume)
            && kinds.iter().all(|it| it.parse_id(&self.selector.name) != Some(volume))
    }

    /// Returns the token of a valid round with `check`.
    fn join_round(
        &mut self,
        context: &mut Context,
        check: NameCheck,
        checks: &mut NameChecks,
    ) -> u64 {
        let volume = check.volume;
        if self.check.take_if(|(checked, _)| *checked != volume).is_some() {
            self.served_at = None;
        }
        let token = self.check.map(|it| it.1).filter(|it| checks.keep_round(*it, context.now));
        let token = token.unwrap_or_else(|| checks.add_check(context, check));
        self.check = Some((volume, token));
        token
    }

    /// Asks the store and the hosts for another owner of the name of the serving `config`. Returns whether
    /// they have answered, or count as unreachable.
    fn check_name(
        &mut self,
        context: &mut Context,
        config: &VolumeConfig,
        checks: &mut NameChecks,
        graph: &BroadcastGraph,
    ) -> bool {
        if !self.needs_check(config.volume) {
            return true;
        }
        let (now, token) = (context.now, self.join_round(context, config.into(), checks));
        // An answer from before the volume served may be hours old.
        let is_old = |(_, at): &mut (_, Duration)| now > *at + STORE_ANSWER_LIFETIME;
        if self.served_at.is_none()
            && let Some((stored, _)) = self.lookup.stored.take_if(is_old)
        {
            self.lookup.store_asked_at = None;
            if let StoredName::Present(location) = stored {
                self.add_hint(location);
            }
        }
        let needed_at = self.served_at.map_or(now, |(first_at, _)| first_at);
        self.served_at = Some((needed_at, now));
        if self.lookup.stored.is_none() {
            self.ask_store(context);
        }
        let have_hosts_answered = match checks.get_state(context, graph, token, needed_at) {
            RoundState::Pending => false,
            RoundState::Complete | RoundState::TimedOut { may_hide_volume: false } => true,
            RoundState::TimedOut { may_hide_volume: true } => {
                self.lookup.get_stored_location().is_some_and(|it| it.volume == config.volume)
                    || now >= self.requested_at + NAME_SILENCE_TIMEOUT
            }
        };
        have_hosts_answered && !self.lookup.is_awaiting_store(now)
    }

    /// Whether one of `candidates`, which has no majority, owns the name of the serving `config`.
    fn has_other_owner<'a>(
        &self,
        context: &Context,
        config: &VolumeConfig,
        mut candidates: impl Iterator<Item = &'a VolumeId>,
    ) -> bool {
        let stored_owner = self.lookup.get_stored_location().map(|location| location.volume);
        let catalog = context.directory.get_catalog();
        candidates.any(|&other| {
            let source =
                context.routes.get(other).and_then(|it| it.config.as_ref()?.recovered_from);
            // The store supersedes a cached listing, as that host's next sync will, and so does the word of
            // the hosts that the volume is gone. Nothing supersedes a replica.
            let created_unix_time = self.found.get(&other).map_or(0, |it| it.created_unix_time);
            let is_gone = !self.lookup.held_volumes.contains(&other)
                && (self.have_all_answered(context)
                    || (created_unix_time < config.created_unix_time
                        && self.is_absence_proven(context)));
            let is_superseded = (stored_owner == Some(config.volume) || is_gone)
                && created_unix_time <= config.created_unix_time;
            let is_found_owner =
                self.rivals.get(&other).is_some_and(|is_cached| !(*is_cached && is_superseded))
                    && config.recovered_from != Some(other)
                    && catalog.is_rival(&config.into(), other);
            is_found_owner || catalog.is_name_owned_by(config, stored_owner, other, source)
        })
    }

    /// Returns `Some` when the resolution has failed.
    fn advance_without_candidates(
        &mut self,
        context: &mut Context,
        budget: &mut QueryBudget,
        graph: &BroadcastGraph,
        may_time_out: bool,
    ) -> Option<OpenError> {
        let now = context.now;
        self.ask_store(context);
        let hosts = context.directory.get_catalog().hosts.clone();
        let store_delay = (STORE_DELAY_PER_HOST * hosts.len() as u32).min(MAX_STORE_DELAY);
        let has_store_failed = self.lookup.get_store_answer_time().is_none()
            && (self.lookup.stored.is_some()
                || self.lookup.store_asked_at.is_some_and(|(at, _)| now >= at + store_delay));
        // In a large cluster, a search finds a volume without a dial to each host. Only a refusal needs those.
        let prefers_search = has_store_failed && NameChecks::is_broadcast(context);
        if prefers_search || now >= self.started_at + HINT_TIMEOUT {
            context.searches.request_target(self.get_search_target(), true, now);
        }
        let search_time = graph.estimate_broadcast_time() * 2 + context.get_connection_allowance();
        let is_query_due = match prefers_search {
            true => now >= self.hinted_at + search_time,
            false => has_store_failed || self.lookup.stored.is_some(),
        };
        if is_query_due {
            self.ask_all_hosts(context, budget);
        }
        let (answered, have_all_answered) =
            (&self.lookup.answered, self.have_all_answered(context));
        // Without a candidate, a record in the store is of a deleted volume, or of another id.
        let store_answer_time = self.lookup.get_store_answer_time();
        let has_store_denied =
            store_answer_time.is_some_and(|at| now >= at + CONTRADICTION_TIMEOUT);
        match self.selector.id {
            Some(_) if have_all_answered => return Some(OpenError::UnknownVolumeId),
            None if have_all_answered => return Some(OpenError::UnknownVolume),
            // A plain name may be mistyped. An id shows that the volume has existed.
            None if has_store_denied => return Some(OpenError::NotInStore),
            _ => {}
        }
        // A refusal would only lengthen the delay before a guest's next attempt.
        if self.selector.id.is_some() && answered.iter().all(|node| *node == context.id) {
            self.hinted_at = now;
        }
        (may_time_out && now >= self.hinted_at + LOOKUP_TIMEOUT).then(|| {
            let (name, answer_count, host_count) =
                (&self.selector.name, answered.len(), hosts.len());
            tracing::warn!(name, answer_count, host_count, "cannot determine if a volume exists");
            OpenError::Undetermined
        })
    }

    fn ask_all_hosts(&mut self, context: &mut Context, budget: &mut QueryBudget) {
        let (now, hosts) = (context.now, context.directory.get_catalog().hosts.clone());
        if budget.spent_until <= now + MAX_QUERY_BURST {
            let sent_count = hosts.keys().filter(|node| self.ask_host(context, **node)).count();
            budget.spent_until = budget.spent_until.max(now) + QUERY_COST * sent_count as u32;
        }
    }

    fn have_all_answered(&self, context: &Context) -> bool {
        self.count_silent_hosts(context) == Some(0)
    }

    /// Whether a volume that no answer has named can never serve: the silent hosts are too few for a majority.
    fn is_absence_proven(&self, context: &Context) -> bool {
        self.count_silent_hosts(context).is_some_and(|count| count < MIN_HOLDER_COUNT)
            && !self.lookup.is_awaiting_host(context.now)
    }

    fn count_silent_hosts(&self, context: &Context) -> Option<usize> {
        // A new or wiped host knows only a few hosts, or just itself, until a catalog has arrived.
        let hosts = &context.directory.get_catalog().hosts;
        (hosts.len() >= self.max_host_count.max(REPLICA_COUNT))
            .then(|| hosts.keys().filter(|node| !self.lookup.answered.contains(node)).count())
    }

    /// Asks `node` until it has answered. Returns whether this call sent a message.
    fn ask_host(&mut self, context: &mut Context, node: NodeId) -> bool {
        let now = context.now;
        let asked_at = self.lookup.asked.get(&node).copied();
        let interval = RETRANSMIT_INTERVAL + context.get_min_query_interval();
        let is_due = !self.lookup.answered.contains(&node)
            && asked_at.is_none_or(|(_, last_at)| now >= last_at + interval);
        if is_due {
            self.lookup.asked.insert(node, (asked_at.map_or(now, |(first_at, _)| first_at), now));
            // A tombstone is known by its id alone. Its answer precedes that of the name.
            self.selector.id.into_iter().for_each(|id| context.send(node, Message::Locate(id)));
            let name = self.selector.name.clone();
            context.send(node, Message::FindName { name, token: self.token });
        }
        is_due
    }

    /// Asks the store until it has answered.
    fn ask_store(&mut self, context: &mut Context) {
        let (now, asked_at) = (context.now, self.lookup.store_asked_at);
        if self.lookup.get_store_answer_time().is_some()
            || asked_at.is_some_and(|(_, last_at)| now < last_at + RETRANSMIT_INTERVAL)
        {
            return;
        }
        // A frontend has no access to the store, and knows no host until a seed has answered.
        let reader = if context.directory.get_own_host().is_some() {
            Some(context.id)
        } else {
            let answered = context.rng.choice(&self.lookup.answered).copied();
            let relay = self.check.and_then(|(volume, _)| context.routes.get(volume)?.relay);
            answered.or(relay).or_else(|| context.directory.choose_next_host(&mut context.rng))
        };
        let Some(reader) = reader else { return };
        self.lookup.store_asked_at = Some((asked_at.map_or(now, |(first_at, _)| first_at), now));
        let name = self.selector.name.clone();
        context.send(reader, Message::FindStoredName { name, token: self.token });
    }
}
