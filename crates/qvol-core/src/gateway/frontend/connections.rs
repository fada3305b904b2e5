//! The connections of one attachment: what the committed config lets each of them do, and what they
//! ask of the writer role.

use std::{collections::BTreeMap, time::Duration};

use super::queue::RequestQueue;
use crate::{
    AttachmentId, AttachmentReport, Claim, ClientId, CloseKind, ConnectedClient, ConnectionId,
    ConnectionNumber, Departure, Event, IoError, MAX_CLIENT_COUNT, OpenedVolume, VolumeConfig,
    context::Context,
};

/// A departure without effect, and a closed attachment, stay this long in case a claim is on its way.
pub(super) const LINGER_TIME: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Access {
    /// Writes wait for the role.
    Claim,
    Write,
    /// At or below the floor: a write may be a delayed one, and closes the connection.
    Superseded,
    /// [`Event::Close`] was emitted.
    Closing,
    /// Writes fail. The client has no ID, and this connection may be another process's.
    ReadOnly,
    /// Every request fails. The connection stays open, or its client would reconnect and resend.
    Refused(IoError),
}

/// The data of a closed socket can arrive late, or wait unread in a paused node. The client may have
/// rewritten it through another frontend. Without an ID only a probe, or the handshake, excludes that:
/// it proves that the socket was open after any other writer last held the role.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Probe {
    Valid,
    Needed,
    /// `is_valid` holds if no other writer has held the role since the probe started.
    Running {
        is_valid: bool,
    },
    /// Good for a claim, so that a closed connection fences nobody. Writes need another probe.
    Outdated,
}

#[derive(Clone, Debug, Hash)]
struct Connection {
    client: ClientId,
    /// Set until the handshake ends.
    opening_since: Option<Duration>,
    /// `None` until the controller issues it. The default for a client without an ID.
    number: Option<ConnectionNumber>,
    access: Access,
    probe: Probe,
    is_fenced: bool,
    is_silent: bool,
    has_held_role: bool,
}

impl Connection {
    fn may_write(&self) -> bool {
        self.access == Access::Write && self.probe == Probe::Valid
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
            (_, Some(number)) if writer.is_some_and(|writer| writer.connection == number) => {
                Access::Write
            }
            // The process was proven dead, and its socket lives on, as in the kernel's NBD client.
            (Access::Write | Access::Refused(_), Some(_)) if is_released_process() => refused,
            (_, Some(number)) if number <= view.config.connection_floor => Access::Superseded,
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

/// The last committed config that a controller has sent to `attachment`.
pub(super) struct RoleView<'a> {
    pub attachment: AttachmentId,
    pub config: &'a VolumeConfig,
}

impl RoleView<'_> {
    /// Whether the writer is one whose role this attachment's clients without an ID cannot share.
    fn has_other_writer(&self) -> bool {
        self.config.writer.as_ref().is_some_and(|writer| {
            writer.attachment != self.attachment
                || (!writer.clients.is_empty() && writer.clients.iter().all(ClientId::has_id))
        })
    }
}

#[derive(Clone, Debug, Hash)]
struct PendingDeparture {
    departure: Departure,
    /// [`LINGER_TIME`] counts from here.
    closed_at: Duration,
    /// The connection closed with a write waiting, so a proposed config may give it the role.
    has_claim: bool,
    /// It can take effect at any time now, so the client's new connections wait for that.
    is_reported: bool,
}

impl PendingDeparture {
    /// Whether `connection` shows that the client has not left.
    ///
    /// With an ID, that is the open writing connection, if a later one disconnects without a write: a
    /// tool with the guest's options does that. So does a client that has reconnected, but the end of
    /// its old connection is then seen within [`LINGER_TIME`], or else the NBD_CMD_DISC is lost.
    fn is_contradicted_by(&self, connection: &Connection) -> bool {
        let departure = &self.departure;
        let is_earlier_writer = || {
            !departure.is_writer_disconnect
                && connection.has_held_role
                && matches!(connection.access, Access::Write | Access::Refused(_))
                && !connection.is_silent
                && connection.number < Some(departure.connection)
        };
        !self.is_reported
            && (!departure.client.has_id() || is_earlier_writer())
            && connection.client.may_be(&departure.client)
    }
}

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Connections {
    connections: BTreeMap<ConnectionId, Connection>,
    departures: Vec<PendingDeparture>,
    /// Of the last config: its `writer_generation`, and its grant if that is this attachment's.
    writer_generation: u64,
    grant: Option<u64>,
    /// Since when the role has been seen to be taken.
    blocked_since: Option<Duration>,
    /// The report or the probes may have to change. Steady requests never set this.
    is_changed: bool,
}

impl Connections {
    pub fn add(&mut self, now: Duration, id: ConnectionId, client: ClientId) {
        let connection = Connection {
            number: (!client.has_id()).then(ConnectionNumber::default),
            client,
            opening_since: Some(now),
            access: Access::Claim,
            probe: Probe::Valid,
            is_fenced: false,
            is_silent: false,
            has_held_role: false,
        };
        self.connections.insert(id, connection);
        self.is_changed = true;
    }

    pub fn is_opening(&self, id: ConnectionId) -> bool {
        self.connections.get(&id).is_some_and(|connection| connection.opening_since.is_some())
    }

    pub fn remove(&mut self, now: Duration, id: ConnectionId, kind: CloseKind, has_writes: bool) {
        self.is_changed = true;
        let Some(Connection {
            client,
            opening_since: None,
            number: Some(number),
            has_held_role,
            ..
        }) = self.connections.remove(&id)
        else {
            return;
        };
        let is_disconnect = kind == CloseKind::Disconnected;
        let has_claim = has_writes && !has_held_role;
        if !client.has_id() && (has_held_role || has_claim) {
            // The last writing connection decides how the client leaves.
            self.departures
                .retain(|pending| pending.is_reported || pending.departure.client != client);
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
            let departure = Departure { client, connection: number, is_writer_disconnect };
            self.departures.push(PendingDeparture {
                departure,
                closed_at: now,
                has_claim,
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

    pub fn may_write(&self, id: ConnectionId) -> bool {
        self.connections.get(&id).is_some_and(Connection::may_write)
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

    pub fn finish_probe(&mut self, id: ConnectionId) {
        self.update_connection(id, |connection| {
            if let Probe::Running { is_valid } = connection.probe {
                connection.probe = if is_valid { Probe::Valid } else { Probe::Outdated };
            }
        });
    }

    /// Returns whether a request of connection `id` goes into `queue`, or its error.
    pub fn admit_request(
        &mut self,
        context: &mut Context,
        queue: &mut RequestQueue,
        id: ConnectionId,
        is_write: bool,
    ) -> Result<bool, IoError> {
        let Some(connection) = self.connections.get_mut(&id) else { return Ok(false) };
        match connection.access {
            Access::Refused(error) => return Err(error),
            Access::ReadOnly if is_write => return Err(IoError::NotWriter),
            Access::Superseded if is_write => connection.close(context, queue, id),
            _ => self.is_changed |= is_write && !connection.may_write(),
        }
        Ok(connection.access != Access::Closing)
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
        for (id, connection) in &mut self.connections {
            connection.access = Access::Refused(IoError::Deleted);
            queue.fail_connection(context, *id, IoError::Deleted);
        }
        queue.abandon_writes();
        opening
    }

    /// Ends the handshakes that started by `status_at`, the time of `view`, and have their number.
    pub fn finish_handshakes(
        &mut self,
        context: &mut Context,
        queue: &mut RequestQueue,
        view: &RoleView<'_>,
        status_at: Duration,
    ) {
        let mut is_any_opened = false;
        for (id, connection) in &mut self.connections {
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
                && !queue.has_orphaned_writes()
                && !self.departures.iter().any(is_ending_fence)
            {
                connection.opening_since = None;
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
        let are_probes_invalid = view.has_other_writer()
            || (config.writer_generation > old_generation + 1 && !is_grant_kept);
        self.is_changed = true;
        self.departures.retain(|pending| {
            !pending.is_reported || pending.departure.has_effect(view.attachment, config)
        });

        for (id, connection) in &mut self.connections {
            if connection.opening_since.is_some() {
                continue;
            }
            if are_probes_invalid && !connection.client.has_id() {
                connection.probe = match connection.probe {
                    Probe::Valid => Probe::Needed,
                    Probe::Running { .. } => Probe::Running { is_valid: false },
                    other => other,
                };
            }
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
            connection.access == Access::Claim
                && !(connection.client.has_id() && writer.has_client(&connection.client))
        };
        if self.connections.values().any(is_blocked) {
            let (now, writer_wait) = (context.now, context.settings.writer_wait);
            queue.refuse_queued_writes(context, |id, submitted_at| {
                now >= since.max(submitted_at) + writer_wait
                    && self.connections.get(&id).is_some_and(is_blocked)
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
            let is_lost = || {
                pending.departure.client.has_id()
                    && self.connections.values().any(|other| pending.is_contradicted_by(other))
            };
            now <= pending.closed_at + LINGER_TIME
                || (pending.departure.has_effect(view.attachment, view.config) && !is_lost())
        });
    }

    pub fn take_change(&mut self) -> bool {
        std::mem::take(&mut self.is_changed)
    }

    /// Starts the probes that waiting writes need.
    pub fn start_probes(
        &mut self,
        context: &mut Context,
        queue: &RequestQueue,
        view: &RoleView<'_>,
    ) {
        for (id, connection) in &mut self.connections {
            let is_due = matches!(
                (connection.probe, connection.access),
                (Probe::Needed, Access::Claim) | (Probe::Needed | Probe::Outdated, Access::Write)
            );
            if is_due && queue.has_writes(*id) {
                connection.probe = Probe::Running { is_valid: !view.has_other_writer() };
                context.events.push_back(Event::Probe { connection: *id });
            }
        }
    }

    /// Returns the attachment's report, without the fields that describe its frontend.
    pub fn build_report(&mut self, queue: &RequestQueue, view: &RoleView<'_>) -> AttachmentReport {
        let mut report = AttachmentReport::default();
        for pending in &mut self.departures {
            if !pending.is_reported
                && pending.departure.has_effect(view.attachment, view.config)
                && !self.connections.values().any(|other| pending.is_contradicted_by(other))
            {
                // The client's writes in flight finish first.
                pending.is_reported = !queue.has_orphaned_writes();
                self.is_changed |= !pending.is_reported;
            }
            if pending.is_reported {
                report.departures.push(pending.departure.clone());
            }
        }
        let mut silences: BTreeMap<&ClientId, bool> = BTreeMap::new();
        for (id, connection) in &self.connections {
            let client = &connection.client;
            *silences.entry(client).or_insert(true) &= connection.is_silent;
            let Some(number) = connection.number else {
                report.unnumbered_connections.push(id.0);
                continue;
            };
            if connection.access == Access::Claim
                && matches!(connection.probe, Probe::Valid | Probe::Outdated)
                && !connection.is_silent
                && !is_leaving(&self.departures, client)
                && queue.has_writes(*id)
            {
                report.claims.push(Claim { client: client.clone(), connection: number });
            }
        }
        report.clients = (silences.into_iter())
            .map(|(client, is_silent)| ConnectedClient { client: client.clone(), is_silent })
            .collect();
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

/// Whether the role of a `client` without an ID is being released.
fn is_leaving(departures: &[PendingDeparture], client: &ClientId) -> bool {
    !client.has_id()
        && departures
            .iter()
            .any(|pending| pending.is_reported && pending.departure.client.may_be(client))
}
