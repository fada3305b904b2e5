//! Runs one [`Resolution`] for each selector, and gives its result to the connections and calls
//! that wait for it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use super::Gateway;
use crate::{
    CallError, CloseKind, ConnectionId, Event, NameAnswer, NodeId, NumberedConnection, OpenError,
    Reply, SearchResult, SnapshotSelector, StoredName, TenantId, VolumeId, VolumeLocation,
    VolumeSelector,
    gateway::resolution::{QueryBudget, Resolution, ResolutionResult},
};

/// A handshake that takes longer is resolved again: its volume may have been deleted on
/// hosts that this node cannot reach.
const HANDSHAKE_RECHECK_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Waiter {
    Connection(ConnectionId),
    /// An open connection; see [`super::name_watches`].
    Watch(ConnectionId),
    Call(u64),
}

#[derive(Clone, Debug, Hash)]
struct Lookup {
    resolution: Resolution,
    waiters: Vec<Waiter>,
    /// These came after the first query was sent, and the volume may have been created in between.
    /// They share a success, and otherwise start the next lookup.
    late_waiters: Vec<Waiter>,
}

/// A connection that has not been answered with [`Event::Opened`].
#[derive(Clone, Debug, Hash)]
struct Handshake {
    selector: VolumeSelector,
    identity: NumberedConnection,
    snapshot: Option<SnapshotSelector>,
    /// Of the client's certificate.
    tenant: Option<TenantId>,
    /// The volume under which the frontend has the connection.
    volume: Option<VolumeId>,
    /// When its first lookup started.
    started_at: Option<Duration>,
    /// `None` while the connection waits for a lookup.
    recheck_at: Option<Duration>,
}

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Lookups {
    by_selector: BTreeMap<VolumeSelector, Lookup>,
    handshakes: BTreeMap<ConnectionId, Handshake>,
    query_budget: QueryBudget,
    /// Every lookup may be able to advance.
    pub is_dirty: bool,
    dirty_selectors: BTreeSet<VolumeSelector>,
}

impl Lookups {
    pub fn mark_dirty(&mut self, name: &str) {
        self.update_resolutions(name, |_| {});
    }

    pub fn add_connection(
        &mut self,
        id: ConnectionId,
        selector: VolumeSelector,
        identity: NumberedConnection,
        snapshot: Option<SnapshotSelector>,
    ) {
        self.handshakes.insert(
            id,
            Handshake {
                selector,
                identity,
                snapshot,
                tenant: None,
                volume: None,
                started_at: None,
                recheck_at: None,
            },
        );
    }

    pub fn remove_connection(&mut self, id: ConnectionId) {
        if self.handshakes.remove(&id).is_some_and(|handshake| handshake.recheck_at.is_none()) {
            self.remove_waiters(|waiter| *waiter == Waiter::Connection(id));
        }
    }

    pub fn remove_waiters(&mut self, predicate: impl Fn(&Waiter) -> bool) {
        self.by_selector.retain(|_, lookup| {
            lookup.waiters.retain(|waiter| !predicate(waiter));
            lookup.late_waiters.retain(|waiter| !predicate(waiter));
            !lookup.waiters.is_empty() || !lookup.late_waiters.is_empty()
        });
    }

    pub fn record_search_result(&mut self, result: &SearchResult) {
        self.update_resolutions(&result.name, |resolution| {
            resolution.add_hint(result.location.clone())
        });
    }

    pub fn record_rival(&mut self, name: &str, rival: &VolumeLocation, is_cached: bool) {
        self.update_resolutions(name, |it| it.record_rival(rival.clone(), is_cached));
    }

    pub fn record_link_failure(&mut self, node: NodeId) {
        for lookup in self.by_selector.values_mut() {
            lookup.resolution.record_link_failure(node);
            self.is_dirty = true;
        }
    }

    /// Applies `update` to each resolution of `name`, with or without an id.
    fn update_resolutions(&mut self, name: &str, mut update: impl FnMut(&mut Resolution)) {
        let lookups = self.by_selector.range_mut(VolumeSelector::from(name)..);
        for (selector, lookup) in lookups.take_while(|(selector, _)| selector.name == name) {
            update(&mut lookup.resolution);
            self.dirty_selectors.insert(selector.clone());
        }
    }
}

impl Gateway {
    /// Hides all volumes but those of `tenant` from `connection`. Call this right after opening it:
    /// its lookup ends no earlier than the next [`Gateway::poll`].
    pub fn restrict_connection(&mut self, connection: ConnectionId, tenant: TenantId) {
        self.lookups.handshakes.entry(connection).and_modify(|it| it.tenant = Some(tenant));
    }

    /// Turns a result about a volume that the client may not see into that for an absent one.
    fn restrict_result(&self, handshake: &Handshake, result: ResolutionResult) -> ResolutionResult {
        let Handshake { selector, tenant: tenant @ Some(_), .. } = handshake else { return result };
        let is_hidden = match &result {
            Ok(config) => config.tenant != *tenant,
            Err(OpenError::DeletedVolume) => {
                let route = selector.id.and_then(|volume| self.context.routes.get(volume));
                route.and_then(|it| it.config.as_ref()?.tenant) != *tenant
            }
            Err(_) => false,
        };
        match selector.id {
            _ if !is_hidden => result,
            Some(_) => Err(OpenError::UnknownVolumeId),
            None => Err(OpenError::UnknownVolume),
        }
    }

    /// Resolves the selector of a connection that the frontend does not have, or no longer has.
    pub(super) fn start_connection_lookup(&mut self, connection: ConnectionId) {
        let Some(handshake) = self.lookups.handshakes.get_mut(&connection) else { return };
        let was_added = handshake.volume.take().is_some();
        if !was_added || handshake.recheck_at.take().is_some() {
            let selector = handshake.selector.clone();
            self.start_lookup(selector, Waiter::Connection(connection));
        }
    }

    /// Forgets the handshakes that have ended, and resolves the overdue ones again.
    pub(super) fn recheck_handshakes(&mut self) {
        let (mut ended, mut overdue) = (Vec::new(), Vec::new());
        for (connection, handshake) in &mut self.lookups.handshakes {
            if handshake.volume.is_some() && !self.frontend.is_opening(*connection) {
                ended.push(*connection);
            } else if handshake.recheck_at.take_if(|at| self.context.now >= *at).is_some() {
                overdue.push((*connection, handshake.selector.clone()));
            }
        }
        ended.into_iter().for_each(|connection| self.lookups.remove_connection(connection));
        for (connection, selector) in overdue {
            self.start_lookup(selector, Waiter::Connection(connection));
        }
    }

    pub(super) fn start_lookup(&mut self, selector: VolumeSelector, waiter: Waiter) {
        if crate::validate_name(&selector.name).is_err() {
            return self.finish_lookup(waiter, Err(OpenError::UnknownVolume));
        }
        let now = self.context.now;
        let handshake = match waiter {
            Waiter::Connection(id) => self.lookups.handshakes.get_mut(&id),
            Waiter::Watch(_) | Waiter::Call(_) => None,
        };
        let (checked_volume, requested_at) =
            handshake.map_or((None, now), |it| (it.volume, *it.started_at.get_or_insert(now)));
        self.lookups.dirty_selectors.insert(selector.clone());
        let lookup = self.lookups.by_selector.entry(selector).or_insert_with_key(|selector| {
            let resolution =
                Resolution::new(&mut self.context, selector.clone(), checked_volume, requested_at);
            Lookup { resolution, waiters: Vec::new(), late_waiters: Vec::new() }
        });
        lookup.resolution.retain_checked_volume(checked_volume);
        let is_late = lookup.resolution.has_sent_query();
        if is_late { &mut lookup.late_waiters } else { &mut lookup.waiters }.push(waiter);
    }

    /// Returns whether any lookup was dirty.
    pub(super) fn advance_lookups(&mut self) -> bool {
        let mut selectors = std::mem::take(&mut self.lookups.dirty_selectors);
        let is_dirty = std::mem::take(&mut self.lookups.is_dirty);
        if is_dirty {
            selectors = self.lookups.by_selector.keys().cloned().collect();
        }
        for selector in &selectors {
            let Some(lookup) = self.lookups.by_selector.get_mut(selector) else { continue };
            let (configs, budget) =
                (self.shards.find_configs_by_name(&selector.name), &mut self.lookups.query_budget);
            let (context, checks) = (&mut self.context, &mut self.name_checks);
            let graph = &self.broadcast_graph;
            let Some(result) = lookup.resolution.advance(context, configs, budget, checks, graph)
            else {
                continue;
            };
            let Some(mut lookup) = self.lookups.by_selector.remove(selector) else { continue };
            if result.is_ok() {
                lookup.waiters.append(&mut lookup.late_waiters);
            }
            for waiter in lookup.waiters {
                self.finish_lookup(waiter, result.clone());
            }
            for waiter in lookup.late_waiters {
                self.start_lookup(selector.clone(), waiter);
            }
        }
        is_dirty || !selectors.is_empty()
    }

    fn finish_lookup(&mut self, waiter: Waiter, result: ResolutionResult) {
        match waiter {
            Waiter::Connection(connection) => self.finish_connection_lookup(connection, result),
            Waiter::Watch(connection) => self.finish_watch_lookup(connection, result),
            Waiter::Call(token) => {
                let result = result.map_err(|error| match error {
                    OpenError::UnknownVolume
                    | OpenError::UnknownVolumeId
                    | OpenError::UnknownSnapshot
                    | OpenError::NotInStore => CallError::NotFound,
                    OpenError::DeletedVolume => CallError::Deleted,
                    OpenError::Undetermined => CallError::Busy(error.to_string()),
                    OpenError::AmbiguousName => CallError::Refused(error.to_string()),
                });
                self.finish_call(token, result.map(|config| Reply::Location((&*config).into())));
            }
        }
    }

    fn finish_connection_lookup(&mut self, connection: ConnectionId, result: ResolutionResult) {
        let Some(mut handshake) = self.lookups.handshakes.remove(&connection) else { return };
        let result = self.restrict_result(&handshake, result);
        let context = &mut self.context;
        let volume = result.as_ref().ok().map(|config| config.volume);
        if handshake.volume.is_some() && handshake.volume != volume {
            if !self.frontend.is_opening(connection) {
                return;
            }
            self.frontend.remove_connection(context, connection, CloseKind::Lost);
        }
        match result {
            Ok(mut config) if handshake.volume != volume => {
                // A member's config may hold a deletion that is never committed.
                if config.is_deleted {
                    Arc::make_mut(&mut config).is_deleted = false;
                }
                self.frontend.add_connection(
                    context,
                    connection,
                    handshake.identity.clone(),
                    handshake.snapshot.clone(),
                    config,
                );
            }
            Ok(_) => {}
            Err(error) => {
                return context.events.push_back(Event::Opened { connection, result: Err(error) });
            }
        }
        handshake.volume = volume;
        handshake.recheck_at = Some(context.now + HANDSHAKE_RECHECK_INTERVAL);
        if handshake.selector.id.is_none() {
            self.watch_name(connection);
        }
        self.lookups.handshakes.insert(connection, handshake);
    }

    pub(super) fn handle_name_answer(&mut self, from: NodeId, answer: NameAnswer) {
        self.lookups.update_resolutions(&answer.name, |resolution| {
            if resolution.get_token() == answer.token {
                resolution.record_answer(from, &answer);
            }
        });
        if answer.host_count > self.context.directory.get_catalog().hosts.len() {
            self.pull_catalog(from);
        }
        for location in answer.locations {
            self.handle_location(from, location);
        }
    }

    pub(super) fn handle_stored_name(&mut self, name: &str, token: u64, stored: StoredName) {
        self.lookups.update_resolutions(name, |resolution| {
            if resolution.get_token() == token {
                resolution.record_stored_name(stored.clone(), self.context.now);
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{CatalogCopy, GatewayOptions, HostInfo, Message, Role};

    const VOLUME: VolumeId = VolumeId(7);

    /// Returns the answer to a handshake within a minute, on a frontend that knows three hosts. If
    /// `is_listed`, its catalog has the volume, which they and the store deny. Otherwise they are silent.
    fn open_volume(id: Option<VolumeId>, is_listed: bool) -> Option<OpenError> {
        let hosts = ["a", "b", "c"].map(|name| HostInfo { name: name.into(), ..<_>::default() });
        let mut catalog = CatalogCopy::default();
        if is_listed {
            let location =
                VolumeLocation::new(VOLUME, hosts.iter().map(HostInfo::get_id).collect());
            catalog.volumes = [("disk".to_owned(), location)].into_iter().collect();
        }
        catalog.hosts = Arc::new(hosts.into_iter().map(|host| (host.get_id(), host)).collect());
        let mut gateway = Gateway::new(GatewayOptions {
            role: Role::Frontend { id: NodeId(1), preferred_controller: None },
            settings: Default::default(),
            machine: Default::default(),
            seed: 1,
            start_time: Duration::ZERO,
            catalog,
            slots: Vec::new(),
        });
        let selector = VolumeSelector { name: "disk".into(), id };
        gateway.open_connection(ConnectionId(1), selector, "192.0.2.1".parse().unwrap(), None);
        for step in 0..6000 {
            gateway.set_time(Duration::from_millis(10) * step);
            gateway.poll();
            while let Some(event) = gateway.pop_event() {
                let (to, message) = match event {
                    Event::Opened { result, .. } => return result.err(),
                    Event::Send { to, message } if is_listed => (to, message),
                    _ => continue,
                };
                let reply = match message {
                    Message::FindName { name, token } => Message::NameFound(NameAnswer {
                        name,
                        token,
                        locations: Vec::new(),
                        host_count: 3,
                    }),
                    Message::FindStoredName { name, token } => {
                        Message::StoredNameFound { name, token, stored: StoredName::Absent }
                    }
                    _ => continue,
                };
                gateway.handle_message(to, reply);
            }
        }
        None
    }

    #[test]
    fn a_listing_that_the_store_and_its_hosts_deny_is_refused() {
        assert_eq!(open_volume(None, true), Some(OpenError::UnknownVolume));
        assert_eq!(open_volume(Some(VOLUME), true), Some(OpenError::UnknownVolumeId));
    }

    #[test]
    fn only_a_plain_name_times_out_while_no_host_answers() {
        assert_eq!(open_volume(None, false), Some(OpenError::Undetermined));
        assert_eq!(open_volume(Some(VOLUME), false), None);
    }
}
