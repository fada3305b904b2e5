//! The connections of one session. They ask the controller for numbers, admissions and the writer
//! role, and obey the committed config. `docs/writer.md` states the rules.

use std::{collections::BTreeMap, time::Duration};

use super::{
    connection::{Connection, Export, HandshakeStep, Phase, RenumberingStep},
    departures::Departures,
    queue::{RequestQueue, RequestSource},
    restart::{SavedConnection, SavedDeparture},
};
use crate::{
    Access, ClientId, CloseKind, ConnectedClient, ConnectionId, ConnectionNumber, Departure, Event,
    IoError, MAX_CLIENT_COUNT, NumberedConnection, OpenError, OpenedVolume, Refusal, SessionId,
    SessionReport, SnapshotSelector, VolumeConfig, context::Context,
};

/// The config that a controller has last sent to `session`.
#[derive(Clone, Copy)]
pub(super) struct RoleView<'a> {
    pub session: SessionId,
    pub config: &'a VolumeConfig,
}

impl RoleView<'_> {
    pub fn is_changed_by(&self, departure: &Departure) -> bool {
        self.config.writer.is_changed_by(self.session, departure)
    }

    fn describe_refusal(&self, context: &Context, refusal: &Refusal) -> String {
        refusal.describe(&self.config.name, |node| context.directory.get_host_name(node))
    }

    fn log_refusal(&self, context: &Context, client: &ClientId, refusal: &Refusal) {
        let reason = self.describe_refusal(context, refusal);
        tracing::warn!(volume = self.config.name, %client, reason, "refused an NBD client");
    }
}

/// Resolves the snapshot that `export` selects, if any.
fn open_export(config: &VolumeConfig, export: &mut Export) -> Result<OpenedVolume, OpenError> {
    let VolumeConfig { volume, size_bytes, .. } = *config;
    let Export::Selected(selector) = export else {
        return Ok(OpenedVolume { volume, size_bytes, snapshot: None });
    };
    let snapshot = config.snapshots.find_by_selector(selector).ok_or(OpenError::UnknownSnapshot)?;
    *export = Export::Snapshot(snapshot.id);
    Ok(OpenedVolume { volume, size_bytes: snapshot.size_bytes, snapshot: Some(snapshot.id) })
}

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Connections {
    connections: BTreeMap<ConnectionId, Connection>,
    pub departures: Departures,
    /// The generation of the last config's grant, if that is this session's.
    grant: Option<u64>,
    /// The report or a handshake may have to advance. Steady requests never set this.
    pub is_changed: bool,
}

impl Connections {
    pub fn add(
        &mut self,
        now: Duration,
        id: ConnectionId,
        identity: NumberedConnection,
        snapshot: Option<SnapshotSelector>,
    ) {
        let sibling = self.connections.values().find(|it| it.identity.client == identity.client);
        let client_key = sibling.map_or(id.0, |sibling| sibling.client_key);
        let export = snapshot.map_or(Export::Volume, Export::Selected);
        self.connections
            .insert(id, Connection { export, ..Connection::new(identity, client_key, now) });
        self.is_changed = true;
    }

    pub fn remove(&mut self, now: Duration, id: ConnectionId, kind: CloseKind) {
        let Some(connection) = self.connections.remove(&id) else { return };
        let has_claim = connection.has_sent_write && !connection.may_write();
        let NumberedConnection { client, tag, .. } = &connection.identity;
        if connection.has_sent_write && connection.has_held_role && tag.is_some() {
            // The other connections of its tag belong to the same writer, which has not left.
            let others = self.connections.values_mut().filter(|it| !it.is_opening());
            for other in
                others.filter(|it| it.identity.client == *client && it.identity.tag == *tag)
            {
                other.has_sent_write = true;
            }
        }
        let sibling = connection.disconnected_sibling;
        if let Some(departure) = connection.into_departure(kind) {
            if let Some(connection) = sibling {
                self.departures.insert(now, Departure { connection, ..departure.clone() }, false);
            }
            self.departures.insert(now, departure, has_claim);
        }
        self.is_changed = true;
    }

    pub fn save(&self) -> Vec<SavedConnection> {
        self.connections.iter().filter_map(|(id, it)| SavedConnection::new(*id, it)).collect()
    }

    pub fn restore(connections: Vec<SavedConnection>, departures: Vec<SavedDeparture>) -> Self {
        Self {
            connections: connections.into_iter().map(SavedConnection::restore).collect(),
            departures: Departures::restore(departures),
            grant: None,
            is_changed: true,
        }
    }

    pub fn get_count(&self) -> usize {
        self.connections.len()
    }

    pub fn is_opening(&self, id: ConnectionId) -> bool {
        self.connections.get(&id).is_some_and(Connection::is_opening)
    }

    /// Whether connection `id` exists, and has not been failed or closed.
    pub fn is_serving(&self, id: ConnectionId) -> bool {
        (self.connections.get(&id))
            .is_some_and(|it| !matches!(it.phase, Phase::Deleted | Phase::Closing))
    }

    pub fn may_write(&self, id: ConnectionId) -> bool {
        self.connections.get(&id).is_some_and(Connection::may_write)
    }

    pub fn is_writer(&self) -> bool {
        self.grant.is_some()
    }

    /// Whether no handshake or departure is under way, so that only a new config changes anything.
    pub fn is_settled(&self) -> bool {
        self.departures.is_empty()
            && self.connections.values().all(|it| matches!(it.phase, Phase::Open(_)))
    }

    pub fn is_displaced(&self) -> bool {
        self.connections.values().any(|it| match &it.phase {
            Phase::Open(Access::Refused(_)) => true,
            Phase::Open(Access::ReadOnly(_)) => it.has_held_role,
            _ => false,
        })
    }

    /// Whether `client` has a connection that has finished its handshake, and whose peer is open.
    pub fn is_connected(&self, client: &ClientId) -> bool {
        let is_open = |it: &&Connection| !it.is_opening() && !it.is_draining;
        self.connections.values().filter(is_open).any(|it| it.identity.client.may_be(client))
    }

    pub fn has_plain_tool(&self) -> bool {
        self.connections.values().any(|it| it.identity.client.is_plain())
    }

    /// Returns the clients that have left, and whose last writes or departure have yet to take effect.
    pub fn list_leaving_clients(&self, view: RoleView<'_>) -> impl Iterator<Item = &ClientId> {
        self.list_draining_clients().chain(self.departures.list_leaving_clients(view))
    }

    fn list_draining_clients(&self) -> impl Iterator<Item = &ClientId> {
        self.connections.values().filter(|it| it.is_draining).map(|it| &it.identity.client)
    }

    pub fn start_draining(&mut self, id: ConnectionId) {
        self.connections.entry(id).and_modify(|connection| connection.is_draining = true);
    }

    /// Returns the source of a request of connection `id` if it goes into the queue, or its error.
    pub fn admit_request(
        &mut self,
        id: ConnectionId,
        is_write: bool,
    ) -> Result<Option<RequestSource>, IoError> {
        let Some(connection) = self.connections.get_mut(&id) else { return Ok(None) };
        match connection.phase {
            Phase::Deleted => return Err(IoError::Deleted),
            _ if is_write && connection.get_snapshot().is_some() => return Err(IoError::ReadOnly),
            Phase::Open(Access::Refused(_)) => return Err(IoError::NotWriter),
            Phase::Open(Access::ReadOnly(_)) if is_write => return Err(IoError::NotWriter),
            Phase::Opening { .. } | Phase::Closing => return Ok(None),
            Phase::Open(_) | Phase::Renumbering(_) => {}
        }
        connection.has_sent_write |= is_write;
        self.is_changed |= is_write && !connection.may_write();
        let (flow, snapshot) = (connection.get_flow(), connection.get_snapshot());
        Ok(Some(RequestSource { connection: id, flow, snapshot }))
    }

    /// Takes the first answer to `token`. A repeated request gets another number.
    pub fn set_number(
        &mut self,
        context: &mut Context,
        token: u64,
        number: ConnectionNumber,
        snapshot_sequence: u64,
    ) {
        let mut connections = self.connections.iter_mut();
        let Some((id, connection)) =
            connections.find(|(_, it)| it.get_number_token() == Some(token))
        else {
            return;
        };
        if let Phase::Opening { step, .. } = &mut connection.phase {
            (*step, connection.identity.number) =
                (HandshakeStep::Numbered { snapshot_sequence }, number);
        } else {
            connection.phase = Phase::Renumbering(RenumberingStep::Checking(number));
            context.events.push_back(Event::CheckSocket { connection: *id });
        }
        self.is_changed = true;
    }

    /// Gives connection `id` the number that waited for [`Event::CheckSocket`].
    pub fn confirm_socket(
        &mut self,
        context: &mut Context,
        queue: &mut RequestQueue,
        view: RoleView<'_>,
        id: ConnectionId,
    ) {
        if let Some(connection) = self.connections.get_mut(&id)
            && let Phase::Renumbering(RenumberingStep::Checking(number)) = connection.phase
        {
            (connection.phase, connection.identity.number) = (Phase::Open(Access::Claim), number);
            self.apply_config(context, queue, view);
        }
    }

    /// Takes the controller's refusal of the admission or the claim of connection `number`.
    pub fn handle_refusal(
        &mut self,
        context: &mut Context,
        queue: &mut RequestQueue,
        view: RoleView<'_>,
        number: ConnectionNumber,
        refusal: Refusal,
    ) {
        let mut connections = self.connections.iter_mut();
        let Some((&id, connection)) = connections.find(|(_, it)| it.identity.number == number)
        else {
            return;
        };
        self.is_changed = true;
        let (client, is_superseded) = (&connection.identity.client, refusal == Refusal::Superseded);
        match &mut connection.phase {
            Phase::Opening { step: step @ HandshakeStep::Admitting, .. } if is_superseded => {
                *step = HandshakeStep::Draining;
            }
            Phase::Opening { step: HandshakeStep::Admitting, .. } => {
                view.log_refusal(context, client, &refusal);
                let message = view.describe_refusal(context, &refusal);
                context.events.push_back(Event::Refused { connection: id, refusal, message });
                self.connections.remove(&id);
            }
            // The kernel knows whether a process has closed its socket. A proxy's close can be late.
            Phase::Open(Access::Claim) if is_superseded && client.get_process().is_some() => {
                let token = context.allocate_token();
                connection.phase = Phase::Renumbering(RenumberingStep::Numbering { token });
            }
            Phase::Open(Access::Claim) if queue.has_writes(id) => {
                if !is_superseded {
                    view.log_refusal(context, client, &refusal);
                }
                // Handshakes would wait for the refusal of each further write of a draining socket.
                match is_superseded || connection.is_draining {
                    true => connection.close(context, queue, id),
                    false => queue.refuse_queued_writes(context, id),
                }
            }
            _ => {}
        }
    }

    /// Closes the guest's connection `number`, unless the guest is leaving anyway.
    pub fn close_guest(
        &mut self,
        context: &mut Context,
        queue: &mut RequestQueue,
        number: ConnectionNumber,
    ) {
        for (&id, it) in &mut self.connections {
            let is_open = matches!(it.phase, Phase::Open(_)) && !it.is_draining;
            if is_open && it.identity.number == number && it.identity.client.is_guest() {
                it.close(context, queue, id);
            }
        }
    }

    /// Fails the open connections, and removes and returns those in their handshake.
    pub fn handle_deletion(
        &mut self,
        context: &mut Context,
        queue: &mut RequestQueue,
    ) -> Vec<ConnectionId> {
        let opening = self.connections.extract_if(.., |_, connection| connection.is_opening());
        let opening = opening.map(|(id, _)| id).collect();
        self.fail_open_connections(context, queue);
        opening
    }

    /// A handshake is left to its own lookup.
    pub fn fail_connection(
        &mut self,
        context: &mut Context,
        queue: &mut RequestQueue,
        id: ConnectionId,
    ) {
        if let Some(connection) = self.connections.get_mut(&id).filter(|it| !it.is_opening()) {
            (connection.phase, self.is_changed) = (Phase::Deleted, true);
            queue.fail_connection(context, id, IoError::Deleted);
        }
    }

    /// Fails their present and future requests, because the volume was deleted.
    pub fn fail_open_connections(&mut self, context: &mut Context, queue: &mut RequestQueue) {
        for (id, connection) in self.connections.iter_mut().filter(|(_, it)| !it.is_opening()) {
            connection.phase = Phase::Deleted;
            queue.fail_connection(context, *id, IoError::Deleted);
        }
        queue.abandon_writes(context);
    }

    /// Gives each connection the access that `view` implies, and ends the requests that it forbids.
    pub fn apply_config(
        &mut self,
        context: &mut Context,
        queue: &mut RequestQueue,
        view: RoleView<'_>,
    ) {
        let grant = view.config.writer.get_grant().filter(|(id, _)| *id == view.session);
        let grant = grant.map(|(_, generation)| generation);
        let is_grant_changed = std::mem::replace(&mut self.grant, grant) != grant;
        self.departures.apply_config(view);
        self.is_changed = true;
        for (&id, connection) in &mut self.connections {
            let Phase::Open(old_access) = &connection.phase else { continue };
            let client = &connection.identity.client;
            let access = match view.config.writer.get_access(view.session, &connection.identity) {
                Access::Write if self.departures.is_releasing(client) => Access::Claim,
                access => access,
            };
            match &access {
                // Whether those writes were applied is unknown, and no error says that.
                Access::Write | Access::Claim if is_grant_changed && queue.has_sent_writes(id) => {
                    connection.close(context, queue, id);
                    continue;
                }
                _ if access == *old_access => continue,
                Access::Refused(refusal) => {
                    view.log_refusal(context, client, refusal);
                    queue.fail_connection(context, id, IoError::NotWriter);
                }
                Access::ReadOnly(refusal) => {
                    view.log_refusal(context, client, refusal);
                    queue.refuse_queued_writes(context, id);
                }
                Access::Write => connection.has_held_role = true,
                Access::Claim => {}
            }
            connection.phase = Phase::Open(access);
        }
        if is_grant_changed {
            queue.abandon_writes(context);
        }
    }

    /// Advances the departures and the handshakes. `status_at` is the time of `view`, if a controller sent it.
    pub fn advance_requests(
        &mut self,
        context: &mut Context,
        queue: &mut RequestQueue,
        view: RoleView<'_>,
        status_at: Option<Duration>,
    ) {
        // A closed connection's writes in flight precede its departure and all handshakes. No other
        // change marks their end.
        let has_orphaned_writes = queue.has_orphaned_writes();
        let mut needs_access = false;
        if !has_orphaned_writes {
            let is_connected = |departure: &Departure| {
                let other =
                    self.connections.values_mut().find(|it| it.cancels_departure(departure));
                let sibling = departure.client.is_guest().then_some(departure.connection);
                other.map(|it| it.disconnected_sibling = sibling).is_some()
            };
            self.departures.start_reports(view, is_connected);
            needs_access = self.departures.list_reported().next().is_some();
            self.start_numbering(context, view);
        }
        for (&id, Connection { identity, phase, export, .. }) in &mut self.connections {
            let Phase::Opening { since, step } = phase else { continue };
            let writer = &view.config.writer;
            let is_finished = match step {
                HandshakeStep::Numbered { .. } if status_at < Some(*since) => false,
                HandshakeStep::Numbered { snapshot_sequence }
                    if view.config.snapshots.sequence < *snapshot_sequence =>
                {
                    false
                }
                HandshakeStep::Numbered { .. } if identity.client.is_guest() => {
                    *step = HandshakeStep::Admitting;
                    false
                }
                HandshakeStep::Numbered { .. } => true,
                HandshakeStep::Admitting => writer.has_connection(identity.number),
                HandshakeStep::Draining | HandshakeStep::Numbering { .. } => false,
            };
            if is_finished {
                let result = open_export(view.config, export);
                *phase = if result.is_ok() { Phase::Open(Access::Claim) } else { Phase::Closing };
                needs_access = true;
                context.events.push_back(Event::Opened { connection: id, result });
            }
        }
        if needs_access && status_at.is_some() {
            self.apply_config(context, queue, view);
        }
        self.is_changed = has_orphaned_writes;
    }

    /// Has the handshakes ask for their numbers, unless a leaving client precedes them.
    fn start_numbering(&mut self, context: &mut Context, view: RoleView<'_>) {
        let draining = Vec::from_iter(self.list_draining_clients().cloned());
        let writer = &view.config.writer;
        for Connection { identity: NumberedConnection { client, .. }, phase, .. } in
            self.connections.values_mut()
        {
            let Phase::Opening { step: step @ HandshakeStep::Draining, .. } = phase else {
                continue;
            };
            // A rival's writes wait for the holder, so the holder must not wait for them.
            let is_sole_holder = !client.is_plain() && writer.is_holder(client);
            if !draining.iter().any(|other| !is_sole_holder || other.may_be(client))
                && !self.departures.list_reported().any(|it| it.client.may_be(client))
            {
                *step = HandshakeStep::Numbering { token: context.allocate_token() };
            }
        }
    }

    /// Returns the session's report, without the fields that describe its frontend.
    pub fn build_report(&self, queue: &RequestQueue, view: RoleView<'_>) -> SessionReport {
        let mut report = SessionReport::default();
        // Whether the client has a token in the report, and its last connection.
        let mut clients: BTreeMap<&ClientId, (bool, Option<ConnectionNumber>)> = BTreeMap::new();
        for (&id, connection @ Connection { identity, phase, .. }) in &self.connections {
            let (has_token, last_connection) = clients.entry(&identity.client).or_default();
            if !connection.is_opening() {
                *last_connection = Some(identity.number).max(*last_connection);
            }
            // The other half of `clients` is left for the holders.
            let has_room = report.unnumbered_connections.len() < MAX_CLIENT_COUNT / 2;
            if let Some(token) = connection.get_number_token().filter(|_| has_room) {
                report.unnumbered_connections.push(token);
                *has_token = true;
            }
            match phase {
                Phase::Opening { step: HandshakeStep::Admitting, .. } => {
                    report.admissions.push(identity.clone())
                }
                Phase::Open(Access::Claim)
                    if connection.has_sent_write
                        && queue.has_writes(id)
                        && !self.departures.is_releasing(&identity.client) =>
                {
                    report.claims.push(identity.clone())
                }
                _ => {}
            }
        }
        let mut clients = Vec::from_iter(clients);
        clients.sort_by_cached_key(|(client, (has_token, _))| {
            (!has_token, !view.config.writer.is_holder(client), client.is_plain())
        });
        let clients = clients.into_iter().take(MAX_CLIENT_COUNT);
        report.clients.extend(clients.map(|(client, (_, last_connection))| ConnectedClient {
            client: client.clone(),
            last_connection,
        }));
        report.admissions.truncate(MAX_CLIENT_COUNT);
        report.claims.truncate(MAX_CLIENT_COUNT);
        report.departures.extend(self.departures.list_reported().take(MAX_CLIENT_COUNT).cloned());
        report
    }
}
