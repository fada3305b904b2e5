//! The connections of one attachment: what the committed config lets each of them do, and what they
//! ask of the writer role.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use super::{
    probe::Probe,
    queue::{RequestQueue, WriteGate, WritePermission},
    recent_writes::RecentWrites,
};
use crate::{
    Claim, ClientId, CloseKind, ConnectedClient, ConnectionId, ConnectionNumber, Departure, Event,
    IoError, IoRequest, LogIndex, MAX_CLIENT_COUNT, OpenedVolume, Origin, SessionId, SessionReport,
    VolumeConfig, WriterStatus, context::Context, timing::READER_SETTLE_TIME,
};

/// A departure without effect, and a closed attachment, stay this long in case a claim is on its way.
pub(super) const LINGER_TIME: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Access {
    /// Writes wait for the role.
    Claim,
    Write,
    /// At or below the floor. A request that would claim the role may be a delayed one, and closes the connection.
    Superseded,
    /// [`Event::Close`] was emitted.
    Closing,
    /// Writes fail. The client has no ID, and this connection may be another process's.
    ReadOnly,
    /// Every request fails. The connection stays open, or its client would reconnect and resend.
    Refused(IoError),
}

#[derive(Clone, Debug, Hash)]
struct Connection {
    client: ClientId,
    /// See [`Claim::may_be_rival`].
    may_be_rival: bool,
    /// The connections of one client share a flow, by which reads are scheduled.
    flow: u64,
    /// When the handshake ended.
    opened_at: Duration,
    /// Set until the handshake ends.
    opening_since: Option<Duration>,
    /// `None` until the controller issues it. The default for a client without an ID.
    number: Option<ConnectionNumber>,
    access: Access,
    probe: Probe,
    is_fenced: bool,
    is_silent: bool,
    has_held_role: bool,
    has_read: bool,
    /// A QEMU with `-incoming` that has the role provisionally.
    is_appointed: bool,
    /// It has read past offset 0. If it `is_appointed`, it then claims the role.
    has_guest_arrived: bool,
    has_sent_write: bool,
    /// See [`ConnectedClient::needs_record`].
    needs_record: bool,
    was_refused: bool,
    /// The client has left, and its writes may still take effect.
    is_finishing_writes: bool,
}

impl Connection {
    fn may_write(&self) -> bool {
        self.access == Access::Write && self.probe.allows_writes()
    }

    fn compute_access(&self, view: &RoleView<'_>, is_fenced: bool) -> Access {
        let writer = view.config.writer.as_ref().filter(|writer| {
            writer.attachment == view.attachment && writer.has_client(&self.client)
        });
        let is_released_process = || {
            self.has_held_role
                && self.client.get_process().is_some()
                && !view.config.list_writing_clients().iter().any(|it| it.may_be(&self.client))
        };
        let refused = Access::Refused(IoError::NotWriter);
        match (self.access, self.number.filter(|_| self.client.has_id())) {
            (Access::Closing | Access::Refused(IoError::Deleted), _) => self.access,
            (_, Some(_)) if is_fenced => refused,
            (_, Some(number))
                if writer.is_some_and(|it| it.connection == number && !it.is_provisional)
                    && number > view.config.get_client_floor(&self.client) =>
            {
                Access::Write
            }
            // The process was proven dead, and its socket lives on, as in the kernel's NBD client.
            (Access::Write | Access::Refused(_), Some(_)) if is_released_process() => refused,
            (_, Some(number)) if view.config.is_superseded(&self.client, number) => {
                Access::Superseded
            }
            (_, Some(_)) => Access::Claim,
            // Only a handover makes a fenced client the writer.
            (Access::Refused(_), None) if self.is_fenced && writer.is_some() => Access::Write,
            (Access::Refused(_), None) => refused,
            (Access::Write, None) if writer.is_none() => refused,
            (_, None) if is_fenced => Access::ReadOnly,
            (_, None) if writer.is_some() => Access::Write,
            (_, None) => Access::Claim,
        }
    }

    fn close(&mut self, context: &mut Context, queue: &mut RequestQueue, id: ConnectionId) {
        self.access = Access::Closing;
        queue.remove_connection(id);
        context.events.push_back(Event::Close { connection: id });
    }
}

/// What a controller has last sent to `attachment`.
pub(super) struct RoleView<'a> {
    pub attachment: SessionId,
    pub config: &'a VolumeConfig,
    pub status: WriterStatus,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum RoleHolder {
    /// This attachment's clients without an ID can share the role.
    #[default]
    NoneOrPlain,
    OwnClientWithId,
    OtherAttachment,
}

impl RoleView<'_> {
    fn get_role_holder(&self) -> RoleHolder {
        match &self.config.writer {
            Some(writer) if writer.attachment != self.attachment => RoleHolder::OtherAttachment,
            Some(writer) if writer.clients.iter().any(ClientId::has_id) => {
                RoleHolder::OwnClientWithId
            }
            _ => RoleHolder::NoneOrPlain,
        }
    }
}

#[derive(Clone, Debug, Hash)]
struct PendingDeparture {
    departure: Departure,
    /// [`LINGER_TIME`] counts from here.
    closed_at: Duration,
    /// The connection closed with a write waiting, so a proposed config may give it the role.
    has_claim: bool,
    /// This or an earlier closed connection of the client has sent a write.
    has_sent_write: bool,
    /// It can take effect at any time now, so the client's new connections wait for that.
    is_reported: bool,
}

impl PendingDeparture {
    /// Whether another connection shows that the client has not left.
    ///
    /// With an ID, that is a connection in use, if another disconnects without a write: a tool with
    /// the guest's options does that. So does a client that has reconnected, but the end of its old
    /// connection is then seen within [`LINGER_TIME`], or else the NBD_CMD_DISC is lost.
    fn is_contradicted(
        &self,
        connections: &BTreeMap<ConnectionId, Connection>,
        view: &RoleView<'_>,
    ) -> bool {
        let Departure { client, is_writer_disconnect, .. } = &self.departure;
        let mut others = connections.values().filter(|other| other.client.may_be(client));
        let is_in_use = |other: &Connection| {
            let is_active = match other.access {
                Access::Write => other.has_held_role,
                Access::Refused(_) => true,
                access => access == Access::Claim && other.has_read,
            };
            is_active && !other.is_silent
        };
        let is_connected_elsewhere = view.status.is_writer_connected_elsewhere
            && view.config.writer.as_ref().is_some_and(|writer| writer.has_client(client));
        !self.is_reported
            && match client.has_id() {
                true => !is_writer_disconnect && (is_connected_elsewhere || others.any(is_in_use)),
                // Another process at that address may only be reading.
                false => others.any(|other| {
                    !(self.has_sent_write && client.is_remote() && other.access == Access::Write)
                        || other.has_sent_write
                }),
            }
    }
}

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Connections {
    connections: BTreeMap<ConnectionId, Connection>,
    departures: Vec<PendingDeparture>,
    /// Of the last config: its `writer_generation`, and its grant if that is this attachment's.
    writer_generation: u64,
    grant: Option<u64>,
    /// Of the last status.
    role_holder: RoleHolder,
    commit_index: LogIndex,
    recent_writes: RecentWrites,
    /// Since when the role has been seen to be taken.
    blocked_since: Option<Duration>,
    /// The report or the probes may have to change. Steady requests never set this.
    is_changed: bool,
}

impl Connections {
    pub fn add(&mut self, now: Duration, id: ConnectionId, client: ClientId, is_pinned: bool) {
        let sibling = self.connections.values().find(|other| other.client == client);
        let connection = Connection {
            may_be_rival: is_pinned && client.has_id() && !client.is_one_process(),
            flow: sibling.map_or(id.0, |sibling| sibling.flow),
            opened_at: now,
            number: (!client.has_id()).then(ConnectionNumber::default),
            client,
            opening_since: Some(now),
            access: Access::Claim,
            probe: Probe::default(),
            is_fenced: false,
            is_silent: false,
            has_held_role: false,
            has_read: false,
            is_appointed: false,
            has_guest_arrived: false,
            has_sent_write: false,
            needs_record: false,
            was_refused: false,
            is_finishing_writes: false,
        };
        self.connections.insert(id, connection);
        self.is_changed = true;
    }

    pub fn is_opening(&self, id: ConnectionId) -> bool {
        self.connections.get(&id).is_some_and(|connection| connection.opening_since.is_some())
    }

    /// Returns the client of connection `id`, if its handshake has ended.
    pub fn find_open_client(&self, id: ConnectionId) -> Option<&ClientId> {
        self.connections.get(&id).filter(|it| it.opening_since.is_none()).map(|it| &it.client)
    }

    pub fn remove(&mut self, now: Duration, id: ConnectionId, kind: CloseKind, has_writes: bool) {
        self.is_changed = true;
        self.recent_writes.remove_connection(id);
        let Some(Connection {
            client,
            opening_since: None,
            number: Some(number),
            has_held_role,
            mut has_sent_write,
            ..
        }) = self.connections.remove(&id)
        else {
            return;
        };
        let is_disconnect = kind == CloseKind::Disconnected;
        let has_claim = has_writes && !has_held_role;
        if !client.has_id() && (has_held_role || has_claim) {
            // The last writing connection decides how the client leaves.
            let earlier = self
                .departures
                .extract_if(.., |it| !it.is_reported && it.departure.client == client);
            earlier.for_each(|pending| has_sent_write |= pending.has_sent_write);
        }
        let is_departure = match client.has_id() {
            true => is_disconnect,
            false => {
                kind != CloseKind::Lost
                    && self.departures.iter().all(|pending| pending.departure.client != client)
            }
        };
        if is_departure {
            let is_writer_disconnect = is_disconnect && has_held_role;
            let departure =
                Departure { client, connection: number, is_writer_disconnect, age: Duration::ZERO };
            self.departures.push(PendingDeparture {
                departure,
                closed_at: now,
                has_claim,
                has_sent_write,
                is_reported: false,
            });
        }
    }

    pub fn get_count(&self) -> usize {
        self.connections.len()
    }

    pub fn has_client(&self, client: &ClientId) -> bool {
        self.connections.values().any(|connection| connection.client.may_be(client))
    }

    pub fn has_client_with_id(&self) -> bool {
        self.connections.values().any(|it| it.client.has_id() && it.opening_since.is_none())
    }

    /// Whether the writes or the departure of a closed connection have yet to take effect.
    pub fn has_leaving_client(&self, view: &RoleView<'_>) -> bool {
        self.connections.values().any(|connection| connection.is_finishing_writes)
            || self.departures.iter().any(|pending| {
                pending.departure.has_effect(view.attachment, view.config)
                    && !pending.is_contradicted(&self.connections, view)
            })
    }

    pub fn list_departures(&self) -> impl Iterator<Item = &Departure> {
        self.departures.iter().map(|pending| &pending.departure)
    }

    pub fn has_departures(&self) -> bool {
        !self.departures.is_empty()
    }

    pub fn is_writer(&self) -> bool {
        self.grant.is_some()
    }

    pub fn is_displaced(&self) -> bool {
        let refused = Access::Refused(IoError::NotWriter);
        self.connections.values().any(|connection| connection.access == refused)
    }

    /// Whether a fence would fail the request.
    pub fn is_fenced(&self, id: ConnectionId, is_write: bool) -> bool {
        self.connections.get(&id).is_some_and(|connection| {
            connection.is_fenced && (is_write || connection.access != Access::ReadOnly)
        })
    }

    fn update_connection(&mut self, id: ConnectionId, update: impl FnOnce(&mut Connection)) {
        self.connections.get_mut(&id).map(update);
        self.is_changed = true;
    }

    pub fn set_number(&mut self, id: ConnectionId, number: ConnectionNumber) {
        self.update_connection(id, |connection| _ = connection.number.get_or_insert(number));
    }

    pub fn set_silent(&mut self, id: ConnectionId, is_silent: bool) {
        self.update_connection(id, |connection| connection.is_silent = is_silent);
    }

    pub fn set_finishing_writes(&mut self, id: ConnectionId, is_finishing: bool) {
        self.update_connection(id, |connection| connection.is_finishing_writes = is_finishing);
    }

    pub fn finish_probe(&mut self, id: ConnectionId) {
        self.update_connection(id, |connection| connection.probe.finish());
    }

    /// Has the config record the clients that stay, and those that may return after this process.
    pub fn mark_lasting_clients(&mut self, context: &Context) {
        for connection in self.connections.values_mut().filter(|it| it.opening_since.is_none()) {
            let needs_record = match context.is_stopping {
                true => connection.client.has_id(),
                false => {
                    connection.needs_record
                        || context.get_elapsed(connection.opened_at) >= READER_SETTLE_TIME
                }
            };
            self.is_changed |=
                std::mem::replace(&mut connection.needs_record, needs_record) != needs_record;
        }
        self.is_changed |= context.is_stopping;
    }

    /// Returns the flow of a request of connection `id` if it goes into `queue`, or its error.
    pub fn admit_request(
        &mut self,
        context: &mut Context,
        queue: &mut RequestQueue,
        id: ConnectionId,
        request: &IoRequest,
    ) -> Result<Option<u64>, IoError> {
        let is_write = request.is_write();
        let Some(connection) = self.connections.get_mut(&id) else { return Ok(None) };
        // QEMU reads sector 0 while it starts, which can be seconds after its handshake.
        let is_guest_read = !is_write && !matches!(request, IoRequest::Read { offset: 0, .. });
        let needs_claim = is_write || (is_guest_read && connection.is_appointed);
        match connection.access {
            Access::Refused(error) => return Err(error),
            Access::ReadOnly if is_write => return Err(IoError::NotWriter),
            Access::Superseded if needs_claim => connection.close(context, queue, id),
            _ => self.is_changed |= is_write && !connection.may_write(),
        }
        connection.has_sent_write |= is_write;
        connection.has_guest_arrived |= is_guest_read;
        self.is_changed |= connection.is_appointed && connection.has_guest_arrived;
        if !is_write && !std::mem::replace(&mut connection.has_read, true) {
            connection.needs_record |= connection.client.has_id();
            self.is_changed = true;
        }
        Ok((connection.access != Access::Closing).then_some(connection.flow))
    }

    /// Fails the open connections, and removes and returns those in their handshake.
    pub fn handle_deletion(
        &mut self,
        context: &mut Context,
        queue: &mut RequestQueue,
    ) -> Vec<ConnectionId> {
        let opening =
            self.connections.extract_if(.., |_, connection| connection.opening_since.is_some());
        let opening = opening.map(|(id, _)| id).collect();
        self.fail_open_connections(context, queue);
        opening
    }

    /// Fails their present and future requests, because the volume was deleted.
    pub fn fail_open_connections(&mut self, context: &mut Context, queue: &mut RequestQueue) {
        let open = self.connections.iter_mut().filter(|(_, it)| it.opening_since.is_none());
        for (id, connection) in open {
            (connection.access, connection.is_fenced) = (Access::Refused(IoError::Deleted), false);
            queue.fail_connection(context, *id, IoError::Deleted);
        }
        queue.abandon_writes();
    }

    /// Ends the handshakes that started by `status_at`, the time of `view`, and have their number.
    pub fn finish_handshakes(
        &mut self,
        context: &mut Context,
        queue: &mut RequestQueue,
        view: &RoleView<'_>,
        status_at: Duration,
    ) {
        if self.connections.values().all(|connection| connection.opening_since.is_none()) {
            return;
        }
        let is_writer = |it: &Connection| {
            view.config.writer.as_ref().is_some_and(|writer| writer.has_client(&it.client))
        };
        let finishing = self.connections.values().filter(|other| other.is_finishing_writes);
        let has_finishing = finishing.clone().next().is_some();
        let has_finishing_writer = finishing.clone().any(is_writer);
        let mut is_any_opened = false;
        for (id, connection) in &mut self.connections {
            // A rival's writes wait for the writer, so the writer must not wait for them.
            let must_wait = match connection.client.has_id() && is_writer(connection) {
                true => has_finishing_writer,
                false => has_finishing,
            };
            // A client that has disconnected and returns at once must not meet its old fence.
            let is_ending_fence = |PendingDeparture { departure, is_reported, .. }: &_| {
                (*is_reported || departure.client.has_id())
                    && departure.client.may_be(&connection.client)
                    && view.config.is_fenced(&departure.client)
                    && departure.has_effect(view.attachment, view.config)
            };
            // Only a controller knows the size: a member's may be outdated or uncommitted.
            // A reconnecting client resends its writes, and an old copy must not land after them.
            if connection.opening_since.is_some_and(|since| since <= status_at)
                && connection.number.is_some()
                && !must_wait
                && !queue.has_orphaned_writes()
                && !self.departures.iter().any(is_ending_fence)
            {
                (connection.opening_since, connection.opened_at) = (None, context.now);
                connection.probe = Probe::for_handshake(&self.recent_writes);
                if connection.client.is_remote() {
                    self.recent_writes.add_connection(*id);
                }
                is_any_opened = true;
                let VolumeConfig { volume, size_bytes, .. } = *view.config;
                let result = Ok(OpenedVolume { volume, size_bytes });
                context.events.push_back(Event::Opened { connection: *id, result });
            }
        }
        if is_any_opened {
            self.apply_config(context, queue, view);
        }
    }

    /// Gives each connection the access that `view` implies, and ends the requests that it forbids.
    pub fn apply_config(
        &mut self,
        context: &mut Context,
        queue: &mut RequestQueue,
        view: &RoleView<'_>,
    ) {
        let config = view.config;
        let grant = config.get_grant().filter(|(id, _)| *id == view.attachment);
        let old_grant = std::mem::replace(&mut self.grant, grant.map(|(_, grant)| grant));
        let is_grant_kept = old_grant.is_some() && old_grant == self.grant;
        let old_generation =
            std::mem::replace(&mut self.writer_generation, config.writer_generation);
        let holders = [self.role_holder, view.get_role_holder()];
        let has_missed_writer = config.writer_generation > old_generation + 1 && !is_grant_kept;
        let has_foreign_writes = self.commit_index != view.status.commit_index
            && (has_missed_writer || holders.contains(&RoleHolder::OtherAttachment));
        (self.role_holder, self.commit_index) = (holders[1], view.status.commit_index);
        self.is_changed = true;
        self.departures.retain(|pending| {
            !pending.is_reported || pending.departure.has_effect(view.attachment, config)
        });

        for (id, connection) in &mut self.connections {
            if connection.opening_since.is_some() {
                continue;
            }
            let client = &connection.client;
            let has_rival_writes = connection.access != Access::Write
                && (client.has_id() || holders.contains(&RoleHolder::OwnClientWithId))
                && connection.probe.precedes_write(&self.recent_writes);
            // Its claim would fence an idle source, even if this frontend has missed that one's writes.
            let is_migration_target =
                config.list_writing_clients().iter().any(|other| other.shares_id_with(client));
            if (client.is_remote() || !client.has_id())
                && (has_foreign_writes || has_rival_writes || is_migration_target)
            {
                connection.probe.invalidate();
            }
            connection.is_appointed = client.get_origin() == Origin::Migration
                && config
                    .writer
                    .as_ref()
                    .is_some_and(|it| it.is_provisional && it.has_client(client));
            let is_fenced = config.is_fenced(&connection.client);
            let mut access = connection.compute_access(view, is_fenced);
            if access == Access::Write && is_leaving(&self.departures, &connection.client) {
                access = Access::Claim;
            }
            connection.is_fenced = is_fenced;
            connection.has_held_role |= access == Access::Write;
            if std::mem::replace(&mut connection.access, access) == access {
                // A handover has named the client anew, and its writes in flight are abandoned.
                if access == Access::Write && !is_grant_kept && queue.has_writes(*id) {
                    queue.fail_connection(context, *id, IoError::NotWriter);
                }
                continue;
            }
            match access {
                Access::Refused(error) => {
                    let client = &connection.client;
                    tracing::warn!(volume = config.name, %client, "failing a former writer's requests");
                    queue.fail_connection(context, *id, error);
                }
                Access::ReadOnly => queue.refuse_queued_writes(context, |other, _| other == *id),
                // The client may have died meanwhile, and its FIN may wait behind its unread writes.
                Access::Write
                    if connection.client.is_remote()
                        && !connection.is_finishing_writes
                        && queue.has_overdue_request(context.now, *id) =>
                {
                    connection.probe.invalidate()
                }
                Access::Superseded if queue.has_writes(*id) => {
                    connection.close(context, queue, *id)
                }
                _ => {}
            }
        }
        if !is_grant_kept {
            queue.abandon_writes();
        }
    }

    /// Fails the writes that have waited `writer_wait` for another writer. `is_after_outage` restarts
    /// the wait, because nobody can take the role without a controller.
    pub fn expire_writes(
        &mut self,
        context: &mut Context,
        queue: &mut RequestQueue,
        config: &VolumeConfig,
        is_after_outage: bool,
    ) {
        self.blocked_since.take_if(|_| is_after_outage || !config.has_writer());
        let Some(writer) = &config.writer else { return };
        let since = *self.blocked_since.get_or_insert(context.now);
        let is_blocked = |connection: &Connection| {
            let Connection { client, may_be_rival, .. } = connection;
            connection.access == Access::Claim
                && (*may_be_rival || !(client.has_id() && writer.has_client(client)))
        };
        if self.connections.values().any(is_blocked) {
            let (now, writer_wait) = (context.now, context.settings.writer_wait);
            queue.refuse_queued_writes(context, |id, submitted_at| {
                let is_expired = now >= since.max(submitted_at) + writer_wait;
                let refused =
                    self.connections.get_mut(&id).filter(|it| is_expired && is_blocked(it));
                refused.map(|connection| connection.was_refused = true).is_some()
            });
        }
    }

    /// Forgets the departures that have had no effect for [`LINGER_TIME`]. Time without `has_status`
    /// does not count after a claim, which may commit when the outage ends.
    pub fn expire_departures(&mut self, now: Duration, view: &RoleView<'_>, has_status: bool) {
        self.departures.retain_mut(|pending| {
            if pending.has_claim && !has_status {
                pending.closed_at = now;
            }
            // In whole seconds, because each change sends a report.
            let age = Duration::from_secs(now.saturating_sub(pending.closed_at).as_secs());
            self.is_changed |= std::mem::replace(&mut pending.departure.age, age) != age;
            let is_lost = || {
                pending.departure.client.has_id()
                    && pending.is_contradicted(&self.connections, view)
            };
            now <= pending.closed_at + LINGER_TIME
                || (pending.departure.has_effect(view.attachment, view.config) && !is_lost())
        });
    }

    /// Has a proxy close the writing connection if the guest has left it, which its new one waits for.
    pub fn check_writing_connection(&self, context: &mut Context) {
        let is_checked = |it: &Connection| {
            it.access == Access::Write && it.may_be_rival && it.client.is_remote()
        };
        let checked = self.connections.iter().filter(|(_, connection)| is_checked(connection));
        context.events.extend(checked.map(|(id, _)| Event::SendEarlyByte { connection: *id }));
    }

    pub fn take_change(&mut self) -> bool {
        std::mem::take(&mut self.is_changed)
    }

    /// Starts the probes that waiting writes need.
    pub fn start_probes(
        &mut self,
        context: &mut Context,
        queue: &mut RequestQueue,
        view: &RoleView<'_>,
    ) {
        for (id, connection) in &mut self.connections {
            let Connection { probe, access, .. } = *connection;
            let is_blocked = match access {
                Access::Claim => !probe.allows_claim(),
                Access::Write => !probe.allows_writes(),
                _ => false,
            };
            if !is_blocked || !queue.has_writes(*id) {
                continue;
            }
            if !probe.is_running() {
                let has_rival = match connection.client.has_id() {
                    true => access == Access::Claim && view.config.has_writer(),
                    false => view.get_role_holder() != RoleHolder::NoneOrPlain,
                };
                let after = connection.probe.start(context, &self.recent_writes, !has_rival);
                context.events.push_back(Event::Probe { connection: *id, after });
            } else if connection.is_finishing_writes && connection.is_silent {
                // Handshakes wait for these writes.
                connection.close(context, queue, *id);
            }
        }
    }

    /// Returns the attachment's report, without the fields that describe its frontend.
    pub fn build_report(&mut self, queue: &RequestQueue, view: &RoleView<'_>) -> SessionReport {
        let mut report = SessionReport::default();
        for pending in &mut self.departures {
            if !pending.is_reported
                && pending.departure.has_effect(view.attachment, view.config)
                && !pending.is_contradicted(&self.connections, view)
            {
                // The client's writes in flight finish first.
                pending.is_reported = !queue.has_orphaned_writes();
                self.is_changed |= !pending.is_reported;
            }
            if pending.is_reported {
                report.departures.push(pending.departure.clone());
            }
        }
        for connection in self.connections.values_mut() {
            if connection.access == Access::Write
                && is_leaving(&self.departures, &connection.client)
            {
                (connection.access, connection.has_held_role) = (Access::Claim, false);
            }
        }
        let mut clients: BTreeMap<&ClientId, ConnectedClient> = BTreeMap::new();
        for (id, connection) in &self.connections {
            let client = &connection.client;
            let connected = clients.entry(client).or_insert_with(|| ConnectedClient {
                is_silent: true,
                ..ConnectedClient::new(client.clone())
            });
            connected.is_silent &= connection.is_silent;
            connected.needs_record |= connection.needs_record;
            connected.was_refused |= connection.was_refused;
            connected.last_connection = connected.last_connection.max(connection.number);
            let Some(number) = connection.number else {
                report.unnumbered_connections.push(id.0);
                continue;
            };
            report.has_writing_connection |=
                connection.access == Access::Write && !connection.is_silent;
            if connection.access == Access::Claim
                && connection.probe.allows_claim()
                && (!connection.is_silent || connection.is_finishing_writes)
                && !is_leaving(&self.departures, client)
                && (queue.has_writes(*id)
                    || (connection.is_appointed && connection.has_guest_arrived))
            {
                let may_be_rival = connection.may_be_rival;
                report.claims.push(Claim {
                    client: client.clone(),
                    connection: number,
                    may_be_rival,
                });
            }
        }
        report.clients = clients.into_values().collect();
        if report.clients.len() > MAX_CLIENT_COUNT {
            let writer = view.config.writer.as_ref();
            report.clients.sort_by_cached_key(|ConnectedClient { client, .. }| {
                (
                    writer.is_none_or(|writer| !writer.has_client(client)),
                    !view.config.is_fenced(client),
                )
            });
        }
        report.clients.truncate(MAX_CLIENT_COUNT);
        report.unnumbered_connections.truncate(MAX_CLIENT_COUNT);
        report.claims.truncate(MAX_CLIENT_COUNT);
        report.departures.truncate(MAX_CLIENT_COUNT);
        report
    }
}

impl WriteGate for Connections {
    fn get_permission(&self, now: Duration, id: ConnectionId) -> WritePermission {
        match self.connections.get(&id).filter(|connection| connection.access == Access::Write) {
            Some(connection) if connection.may_write() => WritePermission::Granted,
            Some(connection) if !connection.probe.is_overdue(now) => WritePermission::Pending,
            _ => WritePermission::Denied,
        }
    }

    fn try_start_write(&mut self, uptime: Duration, id: ConnectionId, blocks: &Range<u64>) -> bool {
        let has_others = self.connections.len() > 1;
        let Some(connection) = self.connections.get_mut(&id) else { return false };
        // The close of a Unix socket is never late.
        if connection.client.is_remote() {
            connection.probe.check_write(&mut self.recent_writes, id, blocks);
        }
        if !connection.may_write() {
            self.is_changed = true;
        } else if has_others {
            self.recent_writes.record_write(uptime, id, blocks);
        }
        connection.may_write()
    }
}

/// Whether the role of a `client` without an ID is being released.
fn is_leaving(departures: &[PendingDeparture], client: &ClientId) -> bool {
    !client.has_id()
        && departures
            .iter()
            .any(|pending| pending.is_reported && pending.departure.client.may_be(client))
}
