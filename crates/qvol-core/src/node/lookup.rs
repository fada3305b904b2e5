//! Resolves a volume's name: from this node's replicas and catalog first, then by asking every host.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use super::Node;
use crate::{
    CallError, ClientId, ConnectionId, Event, Location, Message, NodeId, OpenError, Reply, Storage,
    VolumeConfig, VolumeId, VolumeLocation,
    timing::{RETRANSMIT_INTERVAL, from_millis},
};

/// How long the hints have to lead to a config before every host is asked.
const HINT_TIMEOUT: Duration = from_millis(300);
/// How long a lookup waits for a live controller, before it settles for any config.
const CONFIRMATION_TIMEOUT: Duration = from_millis(500);
/// How long a host has to say that it knows a name.
const QUERY_TIMEOUT: Duration = Duration::from_secs(3);
/// Queries to all hosts share this cost per message, which allows 2,000 messages a second.
const QUERY_COST: Duration = Duration::from_micros(500);
const MAX_QUERY_BURST: Duration = Duration::from_secs(1);

type LookupResult = Result<Arc<VolumeConfig>, OpenError>;

#[derive(Clone, Debug, Hash)]
pub(super) enum Waiter {
    Connection(ConnectionId, ClientId),
    Call(u64),
}

#[derive(Clone, Debug, Hash)]
struct HostQuery {
    started_at: Duration,
    sent_at: Duration,
    /// How many hosts were known at `sent_at`. Hosts that become known later are asked at once.
    host_count: usize,
    answered: BTreeSet<NodeId>,
}

#[derive(Clone, Debug, Hash)]
struct Lookup {
    waiters: Vec<Waiter>,
    started_at: Duration,
    query: Option<HostQuery>,
}

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Lookups {
    by_name: BTreeMap<String, Lookup>,
    next_query_at: Duration,
    pub is_dirty: bool,
}

impl Lookups {
    pub fn remove_waiters(&mut self, predicate: impl Fn(&Waiter) -> bool) {
        self.by_name.retain(|_, lookup| {
            lookup.waiters.retain(|waiter| !predicate(waiter));
            !lookup.waiters.is_empty()
        });
    }
}

impl<S: Storage> Node<S> {
    pub(super) fn start_lookup(&mut self, name: &str, waiter: Waiter) {
        if crate::validate_name(name).is_err() {
            return self.finish_lookup(waiter, Err(OpenError::UnknownVolume));
        }
        let lookup = Lookup { waiters: Vec::new(), started_at: self.context.now, query: None };
        self.lookups.by_name.entry(name.to_owned()).or_insert(lookup).waiters.push(waiter);
        self.lookups.is_dirty = true;
    }

    pub(super) fn advance_lookups(&mut self) {
        for (name, mut lookup) in std::mem::take(&mut self.lookups.by_name) {
            match self.advance_lookup(&name, &mut lookup) {
                Some(result) => lookup
                    .waiters
                    .into_iter()
                    .for_each(|waiter| self.finish_lookup(waiter, result.clone())),
                None => drop(self.lookups.by_name.insert(name, lookup)),
            }
        }
    }

    /// Returns the volumes that may have `name`, and are not known to be deleted.
    fn list_candidates(&mut self, name: &str) -> BTreeSet<VolumeId> {
        let context = &mut self.context;
        let configs = self.replicas.get_configs().chain(context.routes.get_configs());
        let configs: Vec<_> = configs.filter(|config| config.name == name).collect();
        let superseded: Vec<_> =
            configs.iter().filter_map(|config| config.recovered_from).collect();
        let mut hints =
            Vec::from_iter(configs.iter().map(|config| VolumeLocation::from(&***config)));
        hints.extend(context.directory.get_catalog().volumes.get(name).cloned());
        hints.retain(|hint| !superseded.contains(&hint.volume));
        hints.retain(|hint| !context.routes.add_hint(hint, context.now).is_deleted);
        hints.iter().map(|hint| hint.volume).collect()
    }

    /// Returns `Some` when the lookup is over.
    fn advance_lookup(&mut self, name: &str, lookup: &mut Lookup) -> Option<LookupResult> {
        let candidates = self.list_candidates(name);
        let elapsed = self.context.get_elapsed(lookup.started_at);
        // Usually all but one are deleted, and their hosts say so. A guess could be the wrong disk.
        if candidates.len() > 1 && elapsed >= QUERY_TIMEOUT {
            tracing::error!(name, ?candidates, "refusing a name that several volumes have");
            return Some(Err(OpenError::AmbiguousName));
        }
        let route = candidates.first().and_then(|volume| self.context.routes.get(*volume));
        let config = route.and_then(|route| route.config.clone());
        let is_confirmed = route.is_some_and(|route| route.confirmed_at >= Some(lookup.started_at));
        // A host that has not answered yet may hold a second volume of this name.
        let is_query_settled = lookup.query.as_ref().is_none_or(|query| {
            query.answered.len() >= query.host_count
                || self.context.now >= query.started_at + HINT_TIMEOUT
        });
        let has_sole_config = candidates.len() == 1 && config.is_some();
        if has_sole_config && is_query_settled && (is_confirmed || elapsed >= CONFIRMATION_TIMEOUT)
        {
            return config.map(Ok);
        }
        candidates.iter().for_each(|volume| self.context.locate_volume(*volume));
        if has_sole_config || (!candidates.is_empty() && elapsed < HINT_TIMEOUT) {
            return None;
        }
        // A volume that the catalog lists exists even if its hosts are down, so its clients wait.
        let is_exhausted = self.advance_host_query(name, lookup) || elapsed > QUERY_TIMEOUT * 2;
        (is_exhausted && candidates.is_empty()).then_some(Err(OpenError::UnknownVolume))
    }

    /// Asks every host, within the rate limit. Returns whether they have all had their say.
    fn advance_host_query(&mut self, name: &str, lookup: &mut Lookup) -> bool {
        let context = &mut self.context;
        let now = context.now;
        let hosts = &context.directory.get_catalog().hosts;
        let is_due = lookup.query.as_ref().is_none_or(|query| {
            (now >= query.sent_at + RETRANSMIT_INTERVAL || hosts.len() > query.host_count)
                && now < query.started_at + QUERY_TIMEOUT
        });
        // A new frontend knows no host until a seed has answered.
        if is_due && self.lookups.next_query_at <= now + MAX_QUERY_BURST && !hosts.is_empty() {
            let query = lookup.query.get_or_insert_with(|| HostQuery {
                started_at: now,
                sent_at: now,
                host_count: 0,
                answered: BTreeSet::new(),
            });
            (query.sent_at, query.host_count) = (now, hosts.len());
            let unanswered: Vec<NodeId> =
                hosts.keys().filter(|node| !query.answered.contains(node)).copied().collect();
            self.lookups.next_query_at =
                self.lookups.next_query_at.max(now) + QUERY_COST * unanswered.len() as u32;
            unanswered
                .iter()
                .for_each(|node| context.send(*node, Message::FindName(name.to_owned())));
        }
        // A new or wiped host knows only a few hosts, or just itself, until a catalog has arrived.
        let catalog = context.directory.get_catalog();
        let knows_all_hosts = !catalog.volumes.is_empty() || now >= QUERY_TIMEOUT;
        lookup.query.as_ref().is_some_and(|query| {
            (knows_all_hosts && query.answered.len() >= catalog.hosts.len())
                || now >= query.started_at + QUERY_TIMEOUT
        })
    }

    fn finish_lookup(&mut self, waiter: Waiter, result: LookupResult) {
        match (waiter, result) {
            (Waiter::Connection(connection, client), Ok(config)) => {
                self.frontend.add_connection(&mut self.context, connection, client, config);
            }
            (Waiter::Connection(connection, _), Err(error)) => {
                self.context.events.push_back(Event::Opened { connection, result: Err(error) });
            }
            (Waiter::Call(token), result) => {
                let result = result.map_err(|error| match error {
                    OpenError::UnknownVolume => CallError::NotFound,
                    OpenError::AmbiguousName => CallError::Refused(error.to_string()),
                });
                self.finish_call(token, result.map(|config| Reply::Location((&*config).into())));
            }
        }
    }

    pub(super) fn answer_name_query(&mut self, from: NodeId, name: String) {
        let controlled = self.controllers.values().map(|controller| controller.get_config());
        let configs =
            controlled.chain(self.replicas.get_configs()).filter(|config| config.name == name);
        let locations = configs.filter_map(|config| self.get_location(config.volume));
        let location =
            locations.max_by_key(|location| (!location.config.is_deleted, location.has_controller));
        self.context.send(from, Message::NameFound { name, location });
    }

    pub(super) fn handle_name_found(
        &mut self,
        from: NodeId,
        name: &str,
        location: Option<Location>,
    ) {
        if let Some(query) =
            self.lookups.by_name.get_mut(name).and_then(|lookup| lookup.query.as_mut())
        {
            query.answered.insert(from);
            self.lookups.is_dirty = true;
        }
        if let Some(location) = location {
            self.handle_location(from, location);
        }
    }
}
