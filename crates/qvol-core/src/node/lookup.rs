//! Resolves a volume's name: from this node's replicas and catalog, then from the store, then by
//! asking every host. A name is refused as unknown only on the word of the store or of all hosts.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use super::Node;
use crate::{
    CallError, ClientId, ConnectionId, Event, Location, Message, NodeId, OpenError, REPLICA_COUNT,
    Reply, Storage, StoredName, VolumeConfig, VolumeId, VolumeLocation, VolumeSelector,
    timing::{RETRANSMIT_INTERVAL, from_millis},
};

/// How long the hints have to lead to a config before their hosts and the store are asked.
const HINT_TIMEOUT: Duration = from_millis(300);
/// How long hinted hosts may all be silent before every host is asked.
const SILENT_HINT_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a lookup waits for a live controller, before it settles for any config.
const CONFIRMATION_TIMEOUT: Duration = from_millis(500);
/// How long all hosts are asked about a name that has a hint, and a name may stay ambiguous.
const QUERY_TIMEOUT: Duration = Duration::from_secs(3);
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

type LookupResult = Result<Arc<VolumeConfig>, OpenError>;

#[derive(Clone, Debug, Hash)]
pub(super) enum Waiter {
    Connection(ConnectionId),
    Call(u64),
}

#[derive(Clone, Debug, Hash)]
struct HostQuery {
    started_at: Duration,
    sent_at: Duration,
    /// How many hosts were known at `sent_at`. Hosts that become known later are asked at once.
    host_count: usize,
}

#[derive(Clone, Debug, Default, Hash)]
struct Lookup {
    waiters: Vec<Waiter>,
    /// These came after the first query was sent, and the volume may have been created in between.
    /// They share a success, and otherwise start the next lookup.
    late_waiters: Vec<Waiter>,
    token: u64,
    started_at: Duration,
    /// When the name last had a candidate, or else `started_at`.
    hinted_at: Duration,
    /// When the name first had several candidates.
    ambiguous_at: Option<Duration>,
    /// When the store and the hinted hosts were first and last asked.
    asked_at: Option<(Duration, Duration)>,
    /// The store's answer, and when it came.
    stored: Option<(StoredName, Duration)>,
    query: Option<HostQuery>,
    answered: BTreeSet<NodeId>,
    /// The most hosts that any of `answered` knows.
    max_host_count: usize,
}

impl Lookup {
    /// Returns when the store gave an answer other than [`StoredName::Unknown`].
    fn get_store_answer_time(&self) -> Option<Duration> {
        self.stored.as_ref().filter(|(stored, _)| *stored != StoredName::Unknown).map(|(_, at)| *at)
    }
}

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Lookups {
    by_selector: BTreeMap<VolumeSelector, Lookup>,
    /// Kept until the connection closes, because a deletion restarts the lookup of a handshake.
    connections: BTreeMap<ConnectionId, (VolumeSelector, ClientId)>,
    next_query_at: Duration,
    pub is_dirty: bool,
}

impl Lookups {
    pub fn add_connection(&mut self, id: ConnectionId, selector: VolumeSelector, client: ClientId) {
        self.connections.insert(id, (selector, client));
    }

    pub fn remove_connection(&mut self, id: ConnectionId) {
        self.connections.remove(&id);
        self.remove_waiters(|waiter| matches!(waiter, Waiter::Connection(other) if *other == id));
    }

    pub fn remove_waiters(&mut self, predicate: impl Fn(&Waiter) -> bool) {
        self.by_selector.retain(|_, lookup| {
            lookup.waiters.retain(|waiter| !predicate(waiter));
            lookup.late_waiters.retain(|waiter| !predicate(waiter));
            !lookup.waiters.is_empty() || !lookup.late_waiters.is_empty()
        });
    }

    /// Returns the lookup that an answer with `token` is for, and marks it to be advanced.
    fn find_lookup(&mut self, name: &str, token: u64) -> Option<&mut Lookup> {
        let lookup = self
            .by_selector
            .range_mut(VolumeSelector::from(name)..)
            .take_while(|(selector, _)| selector.name == name)
            .map(|(_, lookup)| lookup)
            .find(|lookup| lookup.token == token)?;
        self.is_dirty = true;
        Some(lookup)
    }
}

impl<S: Storage> Node<S> {
    pub(super) fn start_connection_lookup(&mut self, connection: ConnectionId) {
        if let Some((selector, _)) = self.lookups.connections.get(&connection) {
            self.start_lookup(selector.clone(), Waiter::Connection(connection));
        }
    }

    pub(super) fn start_lookup(&mut self, selector: VolumeSelector, waiter: Waiter) {
        if crate::validate_name(&selector.name).is_err() {
            return self.finish_lookup(waiter, Err(OpenError::UnknownVolume));
        }
        let context = &mut self.context;
        let lookup = self.lookups.by_selector.entry(selector).or_insert_with(|| Lookup {
            token: context.allocate_token(),
            started_at: context.now,
            hinted_at: context.now,
            ..Lookup::default()
        });
        let is_late = lookup.asked_at.is_some();
        if is_late { &mut lookup.late_waiters } else { &mut lookup.waiters }.push(waiter);
        self.lookups.is_dirty = true;
    }

    pub(super) fn advance_lookups(&mut self) {
        for (selector, mut lookup) in std::mem::take(&mut self.lookups.by_selector) {
            let Some(result) = self.advance_lookup(&selector, &mut lookup) else {
                self.lookups.by_selector.insert(selector, lookup);
                continue;
            };
            if result.is_ok() {
                lookup.waiters.append(&mut lookup.late_waiters);
            }
            lookup
                .waiters
                .into_iter()
                .for_each(|waiter| self.finish_lookup(waiter, result.clone()));
            lookup
                .late_waiters
                .into_iter()
                .for_each(|waiter| self.start_lookup(selector.clone(), waiter));
        }
    }

    /// Returns the volumes that may have `name` and are not known to be deleted, and their hosts.
    fn list_candidates(
        &mut self,
        selector: &VolumeSelector,
        lookup: &Lookup,
    ) -> (BTreeSet<VolumeId>, BTreeSet<NodeId>) {
        let context = &mut self.context;
        let configs = self.replicas.get_configs().chain(context.routes.get_configs());
        let configs: Vec<_> = configs.filter(|config| selector.matches_config(config)).collect();
        let superseded: Vec<_> =
            configs.iter().filter_map(|config| config.recovered_from).collect();
        let mut hints =
            Vec::from_iter(configs.iter().map(|config| VolumeLocation::from(&***config)));
        hints.extend(context.directory.get_catalog().volumes.get(&selector.name).cloned());
        if let Some((StoredName::Present(location), _)) = &lookup.stored {
            hints.push(location.clone());
        }
        hints.retain(|hint| selector.allows_id(hint.volume) && !superseded.contains(&hint.volume));
        hints.retain(|hint| !context.routes.add_hint(hint, context.now).is_deleted);
        let volumes = hints.iter().map(|hint| hint.volume).collect();
        (volumes, hints.into_iter().flat_map(|hint| hint.nodes).collect())
    }

    /// Returns `Some` when the lookup is over.
    fn advance_lookup(
        &mut self,
        selector: &VolumeSelector,
        lookup: &mut Lookup,
    ) -> Option<LookupResult> {
        let name = selector.name.as_str();
        let (candidates, hinted_nodes) = self.list_candidates(selector, lookup);
        let pinned_route = selector.id.and_then(|volume| self.context.routes.get(volume));
        if pinned_route.is_some_and(|route| route.is_deleted) {
            return Some(Err(OpenError::DeletedVolume));
        }
        if candidates.is_empty() {
            return self.advance_unhinted_lookup(name, lookup).map(|error| match error {
                OpenError::UnknownVolume if selector.id.is_some() => {
                    Err(OpenError::UnknownVolumeId)
                }
                _ => Err(error),
            });
        }
        let now = self.context.now;
        lookup.hinted_at = now;
        let elapsed = self.context.get_elapsed(lookup.started_at);
        // Usually all but one are deleted, and their hosts say so. A guess could be the wrong disk.
        if candidates.len() > 1 && now >= *lookup.ambiguous_at.get_or_insert(now) + QUERY_TIMEOUT {
            tracing::error!(name, ?candidates, "refusing a name that several volumes have");
            return Some(Err(OpenError::AmbiguousName));
        }
        let route = candidates.first().and_then(|volume| self.context.routes.get(*volume));
        let config = route.and_then(|route| route.config.clone());
        let is_confirmed = route.is_some_and(|route| route.confirmed_at >= Some(lookup.started_at));
        // A host that has not answered yet may hold a second volume of this name.
        let is_query_settled = lookup.query.as_ref().is_none_or(|query| {
            lookup.answered.len() >= query.host_count || now >= query.started_at + HINT_TIMEOUT
        });
        let has_sole_config = candidates.len() == 1 && config.is_some();
        if has_sole_config && is_query_settled && (is_confirmed || elapsed >= CONFIRMATION_TIMEOUT)
        {
            return config.map(Ok);
        }
        candidates.iter().for_each(|volume| self.context.locate_volume(*volume));
        if has_sole_config || elapsed < HINT_TIMEOUT {
            return None;
        }
        // A volume that the catalog lists exists even if its hosts are down, so its clients wait.
        self.ask_store_and_hosts(name, lookup, &hinted_nodes);
        let is_hint_doubtful = candidates.len() > 1
            || !hinted_nodes.is_disjoint(&lookup.answered)
            || (elapsed >= SILENT_HINT_TIMEOUT && !self.context.is_in_startup_grace());
        let is_query_over =
            lookup.query.as_ref().is_some_and(|query| now >= query.started_at + QUERY_TIMEOUT);
        if is_hint_doubtful && !is_query_over {
            self.ask_all_hosts(name, lookup);
        }
        None
    }

    /// Advances the lookup of a name that no known volume has. Returns `Some` when it has failed.
    fn advance_unhinted_lookup(&mut self, name: &str, lookup: &mut Lookup) -> Option<OpenError> {
        self.ask_store_and_hosts(name, lookup, &BTreeSet::new());
        let now = self.context.now;
        let host_count = self.context.directory.get_catalog().hosts.len();
        let store_delay = (STORE_DELAY_PER_HOST * host_count as u32).min(MAX_STORE_DELAY);
        if lookup.stored.is_some() || lookup.asked_at.is_some_and(|at| now >= at.0 + store_delay) {
            self.ask_all_hosts(name, lookup);
        }
        // A new or wiped host knows only a few hosts, or just itself, until a catalog has arrived.
        let hosts = &self.context.directory.get_catalog().hosts;
        let have_all_answered = lookup.answered.len() >= host_count
            && hosts.keys().all(|node| lookup.answered.contains(node))
            && host_count >= lookup.max_host_count.max(REPLICA_COUNT);
        // Without a candidate, a record in the store is of a deleted volume.
        let is_absent_from_store =
            lookup.get_store_answer_time().is_some_and(|at| now >= at + CONTRADICTION_TIMEOUT);
        if have_all_answered || is_absent_from_store {
            return Some(OpenError::UnknownVolume);
        }
        (now >= lookup.hinted_at + LOOKUP_TIMEOUT).then(|| {
            let answer_count = lookup.answered.len();
            tracing::warn!(name, answer_count, host_count, "cannot determine if a volume exists");
            OpenError::Undetermined
        })
    }

    /// Asks the store and `nodes`, until they have answered.
    fn ask_store_and_hosts(&mut self, name: &str, lookup: &mut Lookup, nodes: &BTreeSet<NodeId>) {
        let is_host = self.is_host();
        let context = &mut self.context;
        let (now, token) = (context.now, lookup.token);
        if lookup.asked_at.is_some_and(|(_, last_at)| now < last_at + RETRANSMIT_INTERVAL) {
            return;
        }
        // A frontend has no access to the store, and knows no host until a seed has answered.
        let reader = if is_host {
            Some(context.id)
        } else {
            let answered = context.rng.choice(&lookup.answered).copied();
            answered.or_else(|| context.directory.sample_hosts(1, &mut context.rng).pop())
        };
        let Some(reader) = reader else { return };
        lookup.asked_at = Some((lookup.asked_at.map_or(now, |(first_at, _)| first_at), now));
        if lookup.get_store_answer_time().is_none() {
            context.send(reader, Message::FindStoredName { name: name.to_owned(), token });
        }
        for node in nodes.difference(&lookup.answered) {
            context.send(*node, Message::FindName { name: name.to_owned(), token });
        }
    }

    /// Asks every host that has not answered, within the rate limit.
    fn ask_all_hosts(&mut self, name: &str, lookup: &mut Lookup) {
        let context = &mut self.context;
        let (now, token) = (context.now, lookup.token);
        let hosts = context.directory.get_catalog().hosts.clone();
        let is_due = lookup.query.as_ref().is_none_or(|query| {
            now >= query.sent_at + RETRANSMIT_INTERVAL || hosts.len() > query.host_count
        });
        if !is_due || self.lookups.next_query_at > now + MAX_QUERY_BURST || hosts.is_empty() {
            return;
        }
        let started_at = lookup.query.as_ref().map_or(now, |query| query.started_at);
        lookup.query = Some(HostQuery { started_at, sent_at: now, host_count: hosts.len() });
        for node in hosts.keys().filter(|node| !lookup.answered.contains(node)) {
            self.lookups.next_query_at = self.lookups.next_query_at.max(now) + QUERY_COST;
            context.send(*node, Message::FindName { name: name.to_owned(), token });
        }
    }

    fn finish_lookup(&mut self, waiter: Waiter, result: LookupResult) {
        match (waiter, result) {
            (Waiter::Connection(connection), Ok(config)) => {
                let Some((_, client)) = self.lookups.connections.get(&connection) else { return };
                self.frontend.add_connection(&mut self.context, connection, client.clone(), config);
            }
            (Waiter::Connection(connection), Err(error)) => {
                self.context.events.push_back(Event::Opened { connection, result: Err(error) });
            }
            (Waiter::Call(token), result) => {
                let result = result.map_err(|error| match error {
                    OpenError::UnknownVolume | OpenError::UnknownVolumeId => CallError::NotFound,
                    OpenError::DeletedVolume => CallError::Deleted,
                    OpenError::Undetermined => CallError::Busy(error.to_string()),
                    OpenError::AmbiguousName => CallError::Refused(error.to_string()),
                });
                self.finish_call(token, result.map(|config| Reply::Location((&*config).into())));
            }
        }
    }

    pub(super) fn handle_name_found(
        &mut self,
        from: NodeId,
        name: &str,
        token: u64,
        locations: Vec<Location>,
        host_count: usize,
    ) {
        if let Some(lookup) = self.lookups.find_lookup(name, token) {
            lookup.answered.insert(from);
            lookup.max_host_count = lookup.max_host_count.max(host_count);
        }
        if host_count > self.context.directory.get_catalog().hosts.len() {
            self.pull_catalog(from);
        }
        for location in locations {
            self.handle_location(from, location);
        }
    }

    pub(super) fn handle_stored_name(&mut self, name: &str, token: u64, stored: StoredName) {
        if let Some(lookup) = self.lookups.find_lookup(name, token)
            && lookup.get_store_answer_time().is_none()
        {
            lookup.stored = Some((stored, self.context.now));
        }
    }
}
