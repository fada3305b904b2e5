//! Decides which volume a selector means.
//!
//! Every source of hints can be outdated, so they only supply *candidates*. The answer is a
//! candidate whose controller has been confirmed since the question was asked, which a leftover of
//! a deleted volume never is. A name is refused as unknown only on the word of the store or of all
//! hosts.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use crate::{
    Message, NameAnswer, NodeId, OpenError, REPLICA_COUNT, SearchResult, SearchTarget, StoredName,
    VolumeConfig, VolumeId, VolumeLocation, VolumeSelector,
    context::Context,
    timing::{LEASE_INTERVAL, RETRANSMIT_INTERVAL, from_millis},
};

/// How long the hints have to lead to a controller before the store is asked and a search starts.
const HINT_TIMEOUT: Duration = from_millis(300);
/// How long a host that was asked has to name a second volume, before the only known one is used.
const PROBE_TIMEOUT: Duration = from_millis(250);
/// A candidate's hosts are asked in each lease interval, and one answer may be lost.
const CONFIRMATION_LIFETIME: Duration = LEASE_INTERVAL.saturating_mul(3);
/// How long other volumes of the name have to show a majority, before a serving one is used.
pub(crate) const RIVAL_TIMEOUT: Duration = from_millis(500);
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
struct Inquiry {
    /// When each host was first and last asked.
    asked: BTreeMap<NodeId, (Duration, Duration)>,
    answered: BTreeSet<NodeId>,
    /// Hosts that may know more once a candidate serves, and the earliest time to ask them again.
    provisional: BTreeMap<NodeId, Duration>,
    /// Hosts whose link has failed since they were asked.
    unreachable: BTreeSet<NodeId>,
    /// The hosts that have an intact replica of each volume.
    intact_replicas: BTreeSet<(VolumeId, NodeId)>,
    /// When the store was first and last asked.
    store_asked_at: Option<(Duration, Duration)>,
    /// The store's answer, and when it came.
    stored: Option<(StoredName, Duration)>,
}

impl Inquiry {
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

    /// Forgets the provisional answers that are due, so that their hosts are asked again.
    fn expire_provisional_answers(&mut self, now: Duration) {
        for (node, _) in self.provisional.extract_if(.., |_, at| *at <= now) {
            self.asked.remove(&node);
            self.answered.remove(&node);
        }
    }

    /// Whether a host that has not given its final answer may still name a second volume.
    fn is_awaiting_host(&self, now: Duration) -> bool {
        !self.provisional.is_empty()
            || self.asked.iter().any(|(node, (first_at, _))| {
                now < *first_at + PROBE_TIMEOUT
                    && !self.answered.contains(node)
                    && !self.unreachable.contains(node)
            })
    }
}

#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Resolution {
    selector: VolumeSelector,
    token: u64,
    started_at: Duration,
    /// When the name last had a candidate, or else `started_at`.
    hinted_at: Duration,
    /// Since when a serving volume has not been the only candidate.
    contested_at: Option<Duration>,
    has_serving_candidate: bool,
    /// A candidate has had an outage, in which its name may have gone to a volume that its hosts have
    /// not heard of. The store, or else a search, has until then to show one.
    rival_deadline: Option<Duration>,
    /// The volumes that hosts have named during this resolution.
    found: BTreeMap<VolumeId, VolumeLocation>,
    /// Each volume with each successor that a host has reported during this resolution. The catalog
    /// holds only one successor, which may be a deleted one.
    reported_successors: BTreeSet<(VolumeId, VolumeId)>,
    inquiry: Inquiry,
    /// The most hosts that any host that answered knows.
    max_host_count: usize,
}

impl Resolution {
    pub fn new(context: &mut Context, selector: VolumeSelector) -> Self {
        let (token, now) = (context.allocate_token(), context.now);
        Self { selector, token, started_at: now, hinted_at: now, ..Self::default() }
    }

    pub fn get_token(&self) -> u64 {
        self.token
    }

    pub fn has_sent_query(&self) -> bool {
        !self.inquiry.asked.is_empty() || self.inquiry.store_asked_at.is_some()
    }

    fn add_hint(&mut self, hint: VolumeLocation) {
        self.found.insert(hint.volume, hint);
    }

    pub fn record_search_result(&mut self, result: &SearchResult) {
        self.add_hint(result.location.clone());
        let successors = result.predecessors.iter().map(|it| (*it, result.location.volume));
        self.reported_successors.extend(successors);
    }

    pub fn record_answer(&mut self, from: NodeId, answer: &NameAnswer, now: Duration) {
        for (volume, successor) in &answer.successors {
            self.reported_successors.insert((*volume, successor.volume));
            self.found.entry(successor.volume).or_insert_with(|| successor.clone());
        }
        self.inquiry.answered.insert(from);
        // The election that this host waits for may start a search.
        let precedes_election = !self.has_serving_candidate
            && answer.locations.iter().any(|location| !location.has_controller);
        let search_duration = answer.search_duration.unwrap_or_default().min(RIVAL_TIMEOUT);
        if precedes_election || !search_duration.is_zero() {
            self.inquiry.provisional.insert(from, now + search_duration);
        }
        if answer.search_duration.is_some() && self.selector.id.is_none() {
            self.rival_deadline.get_or_insert(now + RIVAL_TIMEOUT);
        }
        self.inquiry.intact_replicas.extend(answer.intact_volumes.iter().map(|it| (*it, from)));
        self.max_host_count = self.max_host_count.max(answer.host_count);
        for rival in &answer.rivals {
            self.found.entry(rival.volume).or_insert_with(|| rival.clone());
        }
        answer.locations.iter().for_each(|location| self.add_hint((&*location.config).into()));
    }

    pub fn record_stored_name(&mut self, stored: StoredName, now: Duration) {
        if self.inquiry.get_store_answer_time().is_none() {
            self.inquiry.stored = Some((stored, now));
        }
    }

    pub fn record_link_failure(&mut self, node: NodeId) {
        if self.inquiry.asked.contains_key(&node) {
            self.inquiry.unreachable.insert(node);
        }
    }

    /// `own_configs` are those of this node's replicas. Returns `Some` when the resolution is over.
    pub fn advance<'a>(
        &mut self,
        context: &mut Context,
        own_configs: impl Iterator<Item = &'a Arc<VolumeConfig>>,
        budget: &mut QueryBudget,
    ) -> Option<ResolutionResult> {
        let candidates = self.list_candidates(context, own_configs);
        let pinned_route = self.selector.id.and_then(|volume| context.routes.get(volume));
        let result = if pinned_route.is_some_and(|route| route.is_deleted) {
            Err(OpenError::DeletedVolume)
        } else if candidates.is_empty() {
            Err(self.advance_without_candidates(context, budget)?)
        } else {
            self.choose_candidate(context, &candidates)?
        };
        context.searches.cancel_target(self.get_search_target());
        for volume in candidates.keys().filter(|_| self.selector.id.is_none()) {
            context.searches.cancel_target(SearchTarget::Successor(*volume));
        }
        Some(result)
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
        let catalog = context.directory.get_catalog();
        let mut hints = Vec::from_iter(self.found.values().cloned());
        hints.extend(self.inquiry.get_stored_location().cloned());
        hints.extend(catalog.volumes.get(name).cloned());
        hints.extend(catalog.rivals.get(name).into_iter().flatten().cloned());
        let mut configs = Vec::from_iter(own_configs.filter(|it| it.name == *name).cloned());
        // A route outlives a volume whose replicas were all wiped, and only the store can say so.
        let has_store_answered = self.inquiry.get_store_answer_time().is_some();
        let is_hinted = |volume| hints.iter().any(|hint| hint.volume == volume);
        let remembered = context.routes.get_configs().filter(|config| config.name == *name);
        configs
            .extend(remembered.filter(|it| !has_store_answered || is_hinted(it.volume)).cloned());
        for config in configs {
            hints.push(VolumeLocation::from(&*config));
            let nodes = config.former_members.iter().map(|member| member.node).collect();
            hints.extend(config.recovered_from.map(|volume| VolumeLocation { volume, nodes }));
        }
        let successors = hints.iter().filter_map(|hint| catalog.successors.get(&hint.volume));
        hints.extend(Vec::from_iter(successors.cloned()));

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
            (self.contested_at, self.inquiry) = (Some(now), Inquiry::default());
        }
        self.has_serving_candidate = !serving.is_empty();
        if self.has_serving_candidate {
            self.inquiry.expire_provisional_answers(now);
        } else if let Some(deadline) = &mut self.rival_deadline {
            // The search for a successor starts only once a candidate serves.
            *deadline = now + RIVAL_TIMEOUT;
        }
        // The host of a recovered volume is the only one that is sure to know of it, and it was a
        // member of the old one.
        if self.selector.id.is_none() {
            candidates.values().flatten().for_each(|node| _ = self.ask_host(context, *node));
        }
        let may_have_rival = self.rival_deadline.is_some_and(|deadline| now < deadline)
            && self.inquiry.get_store_answer_time().is_none();
        let is_complete =
            self.selector.id.is_some() || !(may_have_rival || self.inquiry.is_awaiting_host(now));
        let result = match (&serving[..], self.contested_at) {
            ([config], None) if is_complete => Some(Ok(config.clone())),
            (_, Some(since)) => self.decide_contest(context, candidates, &serving, now - since),
            _ => None,
        };
        if result.is_none() {
            candidates.keys().for_each(|volume| context.ask_route(*volume));
            let is_overdue = serving.is_empty() && now >= self.started_at + HINT_TIMEOUT;
            if is_overdue || may_have_rival || self.contested_at.is_some() {
                self.ask_store(context);
                context.searches.request_target(self.get_search_target(), now);
                for config in &serving {
                    context.searches.request_target(SearchTarget::Successor(config.volume), now);
                }
            }
        }
        result
    }

    /// Decides between several candidates, of which `serving` have had a controller for `duration`.
    fn decide_contest(
        &self,
        context: &Context,
        candidates: &BTreeMap<VolumeId, BTreeSet<NodeId>>,
        serving: &[Arc<VolumeConfig>],
        duration: Duration,
    ) -> Option<ResolutionResult> {
        let config = serving.first().filter(|_| duration >= RIVAL_TIMEOUT)?;
        let rivals = candidates.keys().filter(|volume| **volume != config.volume);
        let rivals = rivals.filter_map(|volume| context.routes.get(*volume)?.config.as_deref());
        let rivals = Vec::from_iter(rivals);
        let catalog = context.directory.get_catalog();
        let is_successor = |rival: &&VolumeConfig| {
            // No host reports the deletion of a volume that was deleted without a majority.
            let is_abandoned = catalog.abandoned_volumes.contains_key(&rival.volume);
            let has_returned_name = is_abandoned && catalog.is_listed(&config.name, config.volume);
            rival.may_descend_from(config, is_abandoned) && !has_returned_name
        };
        let is_ambiguous = serving.len() > 1
            || rivals.iter().any(is_successor)
            || self.list_other_owners(context, config).iter().any(|it| candidates.contains_key(it));
        let is_electing = |rival: &&VolumeConfig| {
            rival.has_quorum(|it| self.inquiry.intact_replicas.contains(&(rival.volume, it.node)))
        };
        if duration < CONFLICT_TIMEOUT && (is_ambiguous || rivals.iter().any(is_electing)) {
            None
        } else if is_ambiguous {
            let (name, volumes) = (&self.selector.name, Vec::from_iter(candidates.keys()));
            tracing::error!(name, ?volumes, "refusing a name that several volumes have");
            Some(Err(OpenError::AmbiguousName))
        } else {
            Some(Ok(config.clone()))
        }
    }

    /// Returns the volumes that are known to have taken the name from `config`'s, serving or not.
    fn list_other_owners(&self, context: &Context, config: &VolumeConfig) -> Vec<VolumeId> {
        let (catalog, name) = (context.directory.get_catalog(), &config.name);
        let mut owners = Vec::new();
        let listed = if self.inquiry.get_store_answer_time().is_some() {
            self.inquiry.get_stored_location()
        } else {
            let reported = self.reported_successors.iter().filter(|(volume, successor)| {
                *volume == config.volume && !catalog.has_lost_name(name, *successor)
            });
            owners.extend(reported.map(|(_, successor)| *successor));
            catalog.find_listed_successor(name, config.volume)
        };
        let locations = listed.into_iter().chain(catalog.successors.get(&config.volume));
        owners.extend(locations.map(|location| location.volume));
        // The catalog follows a recovery only with the next report.
        owners.retain(|owner| *owner != config.volume && Some(*owner) != config.recovered_from);
        owners
    }

    /// Returns `Some` when the resolution has failed.
    fn advance_without_candidates(
        &mut self,
        context: &mut Context,
        budget: &mut QueryBudget,
    ) -> Option<OpenError> {
        let now = context.now;
        self.ask_store(context);
        let hosts = context.directory.get_catalog().hosts.clone();
        let store_delay = (STORE_DELAY_PER_HOST * hosts.len() as u32).min(MAX_STORE_DELAY);
        if now >= self.started_at + HINT_TIMEOUT {
            context.searches.request_target(self.get_search_target(), now);
        }
        let is_query_due = self.inquiry.stored.is_some()
            || self.inquiry.store_asked_at.is_some_and(|(at, _)| now >= at + store_delay);
        if is_query_due && budget.spent_until <= now + MAX_QUERY_BURST {
            let sent_count = hosts.keys().filter(|node| self.ask_host(context, **node)).count();
            budget.spent_until = budget.spent_until.max(now) + QUERY_COST * sent_count as u32;
        }
        // A new or wiped host knows only a few hosts, or just itself, until a catalog has arrived.
        let answered = &self.inquiry.answered;
        let have_all_answered = hosts.keys().all(|node| answered.contains(node))
            && hosts.len() >= self.max_host_count.max(REPLICA_COUNT);
        // Without a candidate, a record in the store is of a deleted volume, or of another id.
        let store_answer_time = self.inquiry.get_store_answer_time();
        let has_store_denied =
            store_answer_time.is_some_and(|at| now >= at + CONTRADICTION_TIMEOUT);
        match self.selector.id {
            Some(_) if have_all_answered => return Some(OpenError::UnknownVolumeId),
            None if have_all_answered => return Some(OpenError::UnknownVolume),
            // A plain name may be mistyped. An id shows that the volume has existed.
            None if has_store_denied => return Some(OpenError::NotInStore),
            _ => {}
        }
        (now >= self.hinted_at + LOOKUP_TIMEOUT).then(|| {
            let (name, answer_count, host_count) =
                (&self.selector.name, answered.len(), hosts.len());
            tracing::warn!(name, answer_count, host_count, "cannot determine if a volume exists");
            OpenError::Undetermined
        })
    }

    /// Asks `node` until it has answered. Returns whether this call sent a message.
    fn ask_host(&mut self, context: &mut Context, node: NodeId) -> bool {
        let now = context.now;
        let asked_at = self.inquiry.asked.get(&node).copied();
        let is_due = !self.inquiry.answered.contains(&node)
            && asked_at.is_none_or(|(_, last_at)| now >= last_at + RETRANSMIT_INTERVAL);
        if is_due {
            self.inquiry.asked.insert(node, (asked_at.map_or(now, |(first_at, _)| first_at), now));
            // A tombstone is known by its id alone. Its answer precedes that of the name.
            self.selector.id.into_iter().for_each(|id| context.send(node, Message::Locate(id)));
            let name = self.selector.name.clone();
            context.send(node, Message::FindName { name, token: self.token });
        }
        is_due
    }

    /// Asks the store until it has answered.
    fn ask_store(&mut self, context: &mut Context) {
        let (now, asked_at) = (context.now, self.inquiry.store_asked_at);
        if self.inquiry.get_store_answer_time().is_some()
            || asked_at.is_some_and(|(_, last_at)| now < last_at + RETRANSMIT_INTERVAL)
        {
            return;
        }
        // A frontend has no access to the store, and knows no host until a seed has answered.
        let reader = if context.directory.get_own_host().is_some() {
            Some(context.id)
        } else {
            let answered = context.rng.choice(&self.inquiry.answered).copied();
            answered.or_else(|| context.directory.choose_next_host(&mut context.rng))
        };
        let Some(reader) = reader else { return };
        self.inquiry.store_asked_at = Some((asked_at.map_or(now, |(first_at, _)| first_at), now));
        let name = self.selector.name.clone();
        context.send(reader, Message::FindStoredName { name, token: self.token });
    }
}
