//! Decides who holds the writer role. Each decision is one config change, which the controller commits.
//!
//! Timers only decide when a writer is displaced. Fences and connection numbers make that safe at any time.

use std::time::Duration;

use crate::{
    AttachmentId, AttachmentReport, CallError, Claim, ClientId, ConnectionNumber, Departure,
    DiskId, Epoch, FENCE_WARNING_COUNT, MAX_CLIENT_COUNT, MAX_FENCE_COUNT, NodeId, VolumeConfig,
    Writer,
    context::Context,
    timing::{Backoff, LEASE_INTERVAL, from_millis},
};

/// A writer that is without a write for this long yields to its own ID, as the source of a post-copy
/// migration must. A busy guest keeps the role against a second start with the same options.
const YIELD_DELAY: Duration = from_millis(500);
/// How long `handover --to` reserves the role. If the target is absent nobody writes meanwhile, so
/// this, `writer_timeout` and a takeover must fit in the 10 s of a recovery.
const RESERVATION_DURATION: Duration = Duration::from_secs(2);
/// A writer counts as connected until two reports are missing.
const CONNECTED_TIMEOUT: Duration = LEASE_INTERVAL.saturating_mul(3);
/// The longest intervals between checks for dead clients. A dead writer delays others; a fence does not.
const WRITER_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const FENCE_CHECK_INTERVAL: Duration = Duration::from_secs(4);
/// Further handshakes are dropped, and their frontends repeat them.
const MAX_HANDSHAKE_COUNT: usize = 4096;

/// The role's fields of the next config.
#[derive(Clone, Debug)]
pub(super) struct RoleChange {
    draft: VolumeConfig,
    pub description: Option<String>,
}

impl RoleChange {
    fn new(config: &VolumeConfig) -> Self {
        let writer_generation = config.writer_generation + 1;
        Self { draft: VolumeConfig { writer_generation, ..config.clone() }, description: None }
    }

    pub fn apply_to(self, config: &mut VolumeConfig) {
        config.writer = self.draft.writer;
        config.writer_generation = self.draft.writer_generation;
        config.fenced_clients = self.draft.fenced_clients;
        config.connection_floor = self.draft.connection_floor;
    }
}

/// What the frontends last reported of the writer's connections.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Presence {
    Connected(AttachmentId),
    Absent,
    /// Its kernel has answered nothing for `writer_timeout`.
    Silent,
}

/// A connection that gets its number once a quorum has confirmed the epoch in `round`. A deposed
/// controller would issue one below those of earlier connections.
#[derive(Clone, Debug, Hash)]
struct Handshake {
    attachment: AttachmentId,
    token: u64,
    round: u64,
}

#[derive(Clone, Debug, Hash)]
pub(super) struct WriterRole {
    last_connection: ConnectionNumber,
    handshakes: Vec<Handshake>,
    presence: Presence,
    /// The writer's silence counts from here.
    alive_at: Duration,
    written_at: Duration,
    /// The last report from a frontend that would have passed the writer's requests on.
    reported_at: Duration,
    /// The only frontend whose claims are granted, and until when.
    reservation: Option<(NodeId, Duration)>,
    check_backoff: Backoff,
    has_logged_refusal: bool,
}

impl WriterRole {
    pub fn new(epoch: Epoch, now: Duration) -> Self {
        Self {
            last_connection: ConnectionNumber { epoch, counter: 0 },
            handshakes: Vec::new(),
            presence: Presence::Absent,
            alive_at: now,
            written_at: now,
            reported_at: now,
            reservation: None,
            check_backoff: Backoff::default(),
            has_logged_refusal: false,
        }
    }

    /// Call this while the volume is unavailable: the writer could not have been heard.
    pub fn restart_timers(&mut self, now: Duration) {
        (self.alive_at, self.written_at) = (now, now);
    }

    pub fn record_write(&mut self, now: Duration) {
        self.written_at = now;
    }

    pub fn is_reserved(&self, now: Duration) -> bool {
        self.reservation.is_some_and(|(_, expiry)| now <= expiry)
    }

    /// `request_round` returns a confirmation round that has not been sent yet.
    pub fn add_handshake(
        &mut self,
        attachment: AttachmentId,
        token: u64,
        request_round: impl FnOnce() -> u64,
    ) {
        let is_same = |other: &Handshake| (other.attachment, other.token) == (attachment, token);
        if self.handshakes.len() < MAX_HANDSHAKE_COUNT && !self.handshakes.iter().any(is_same) {
            self.handshakes.push(Handshake { attachment, token, round: request_round() });
        }
    }

    /// Returns the attachment, token and new number of a handshake whose round is confirmed.
    pub fn pop_handshake(
        &mut self,
        is_confirmed: impl Fn(u64) -> bool,
    ) -> Option<(AttachmentId, u64, ConnectionNumber)> {
        self.handshakes.first().filter(|handshake| is_confirmed(handshake.round))?;
        let Handshake { attachment, token, .. } = self.handshakes.remove(0);
        Some((attachment, token, self.issue_number()))
    }

    fn issue_number(&mut self) -> ConnectionNumber {
        self.last_connection.counter += 1;
        self.last_connection
    }

    /// Notes whether the writer is connected to `attachment`.
    pub fn record_report(
        &mut self,
        now: Duration,
        config: &VolumeConfig,
        attachment: AttachmentId,
        report: &AttachmentReport,
    ) {
        let Some(writer) = &config.writer else { return };
        // Without an ID, the same identity on another frontend is a rival for the role.
        let is_silent = (report.clients.iter())
            .filter(|other| {
                other.client.has_id() || attachment.frontend == writer.attachment.frontend
            })
            .filter(|other| writer.has_client(&other.client))
            .map(|other| other.is_silent)
            .min();
        let source = match self.presence {
            Presence::Connected(source) => source,
            _ => writer.attachment,
        };
        match is_silent {
            Some(false) => (self.presence, self.alive_at) = (Presence::Connected(attachment), now),
            _ if source.frontend != attachment.frontend => {}
            Some(true) => self.presence = Presence::Silent,
            None if self.presence == Presence::Silent => {}
            None => self.presence = Presence::Absent,
        }
        if is_silent == Some(false) || source == attachment {
            self.reported_at = now;
        }
    }

    /// Returns the frontend to which the writer is known to be connected.
    fn find_connected_frontend(&self, context: &Context) -> Option<NodeId> {
        let Presence::Connected(attachment) = self.presence else { return None };
        (context.get_elapsed(self.alive_at) < CONNECTED_TIMEOUT).then_some(attachment.frontend)
    }

    fn start_tenure(&mut self, now: Duration, presence: Presence) {
        self.restart_timers(now);
        (self.presence, self.reservation, self.has_logged_refusal) = (presence, None, false);
        self.check_backoff.reset();
    }

    /// Applies the departures and claims of a `report` that was made under `config`. Nothing is
    /// remembered of a claim that cannot be granted now. The frontend repeats it for as long as its
    /// client is connected, so a closed connection never takes the role.
    pub fn plan_requests(
        &mut self,
        context: &Context,
        config: &VolumeConfig,
        attachment: AttachmentId,
        report: &AttachmentReport,
    ) -> Option<RoleChange> {
        if report.departures.is_empty() && report.claims.is_empty() {
            return None;
        }
        let mut change = RoleChange::new(config);
        let mut is_changed = false;
        for departure in &report.departures {
            is_changed |= self.apply_departure(&mut change.draft, attachment, departure);
        }
        for claim in &report.claims {
            is_changed |= self.apply_claim(context, &mut change, attachment, report.disk, claim);
        }
        is_changed.then_some(change)
    }

    fn apply_departure(
        &self,
        draft: &mut VolumeConfig,
        attachment: AttachmentId,
        departure: &Departure,
    ) -> bool {
        if departure.connection > self.last_connection || !departure.has_effect(attachment, draft) {
            return false;
        }
        if draft.writer.as_ref().is_some_and(|writer| departure.ends_role(attachment, writer)) {
            draft.release_clients(|client| client.may_be(&departure.client));
        }
        draft.fenced_clients.retain(|fence| !departure.ends_fence(attachment, fence));
        draft.connection_floor = draft.connection_floor.max(departure.connection);
        true
    }

    fn apply_claim(
        &mut self,
        context: &Context,
        change: &mut RoleChange,
        attachment: AttachmentId,
        disk: DiskId,
        claim: &Claim,
    ) -> bool {
        let (draft, Claim { client, connection }) = (&mut change.draft, claim);
        let is_reserved_for_other = self.is_reserved(context.now)
            && self.reservation.is_some_and(|(frontend, _)| frontend != attachment.frontend);
        if (client.has_id() && *connection <= draft.connection_floor)
            || *connection > self.last_connection
            || draft.is_fenced(client)
            || is_reserved_for_other
        {
            return false;
        }
        // A machine that joins under a dead host's name is another frontend.
        let is_same_frontend = (draft.writer.as_ref())
            .is_some_and(|old| (old.attachment.frontend, old.disk) == (attachment.frontend, disk));
        let is_kept = |member: &ClientId| {
            member.may_be(client)
                || (is_same_frontend
                    && !(client.has_id() || member.has_id() || is_other_boot(member, client)))
        };
        let mut grant = draft.writer_generation;
        if let Some(old) = &draft.writer {
            let displaced_count = old.clients.iter().filter(|member| !is_kept(member)).count();
            let is_member = old.has_client(client);
            if !client.has_id() && displaced_count == 0 && old.attachment == attachment {
                if is_member {
                    return false;
                }
                grant = old.grant;
            }
            let is_continuation = match is_member {
                true => client.has_id() || old.attachment.frontend == attachment.frontend,
                false => displaced_count == 0,
            };
            let reason = self.find_displacement_reason(context, old, attachment, client);
            if !(is_continuation || reason.is_some())
                || old.clients.len() - displaced_count + usize::from(!is_member) > MAX_CLIENT_COUNT
            {
                return false;
            }
            if displaced_count > 0 {
                if let Err(error) = check_fence_room(draft, displaced_count) {
                    if !std::mem::replace(&mut self.has_logged_refusal, true) {
                        tracing::error!(volume = draft.name, %client, "refusing a writer: {error}");
                    }
                    return false;
                }
                let frontend = context.directory.get_host_name(attachment.frontend);
                let reason = reason.unwrap_or("the clients that shared its role");
                change.description = Some(format!("a client on {frontend} displaced {reason}"));
            }
        }
        let mut clients = draft.displace_writer(self.last_connection, is_kept);
        if !clients.iter().any(|member| member.may_be(client)) {
            clients.push(client.clone());
        }
        draft.writer = Some(Writer { attachment, clients, disk, connection: *connection, grant });
        draft.connection_floor = draft.connection_floor.max(*connection);
        self.start_tenure(context.now, Presence::Connected(attachment));
        true
    }

    /// Says why `client` on `attachment` may take the role from `writer` now, if it may.
    fn find_displacement_reason(
        &self,
        context: &Context,
        writer: &Writer,
        attachment: AttachmentId,
        client: &ClientId,
    ) -> Option<&'static str> {
        let is_same_frontend = writer.attachment.frontend == attachment.frontend;
        let is_migration_source = |member: &ClientId| {
            member.shares_id_with(client)
                && !(is_same_frontend && member.is_on_same_machine(client))
        };
        if self.presence == Presence::Silent
            || context.get_elapsed(self.alive_at) > context.settings.writer_timeout
        {
            Some("a silent writer")
        } else if self.reported_at >= self.written_at + YIELD_DELAY
            && writer.clients.iter().all(is_migration_source)
        {
            Some("an idle writer with the same ID")
        } else if is_same_frontend
            && writer.clients.iter().all(|member| is_other_boot(member, client))
            && self.find_connected_frontend(context).is_none()
        {
            // After a power loss, `writer_timeout` would delay every guest's first write.
            Some("a writer from before the host's reboot")
        } else {
            None
        }
    }

    /// Makes [`Self::list_due_checks`] return its clients at once.
    pub fn expedite_checks(&mut self) {
        self.check_backoff.reset();
    }

    /// Returns the recorded clients that may be dead, if it is time to ask, each with the attachment
    /// through which it wrote.
    pub fn list_due_checks<'a>(
        &mut self,
        context: &Context,
        config: &'a VolumeConfig,
    ) -> Vec<(&'a ClientId, Option<AttachmentId>)> {
        let writer = config.writer.as_ref().filter(|writer| {
            self.find_connected_frontend(context).is_none()
                || writer.clients.len() >= MAX_CLIENT_COUNT
        });
        let interval = if writer.is_some() { WRITER_CHECK_INTERVAL } else { FENCE_CHECK_INTERVAL };
        if (writer.is_none() && config.fenced_clients.is_empty())
            || !self.check_backoff.try_attempt(context.now, interval)
        {
            return Vec::new();
        }
        let members = writer.into_iter().flat_map(|writer| {
            writer.clients.iter().map(|client| (client, Some(writer.attachment)))
        });
        let fenced = config.fenced_clients.iter().map(|fence| (&fence.client, fence.attachment));
        members.chain(fenced).filter(|(client, _)| client.get_process().is_some()).collect()
    }

    /// Ends the role and the fences of the clients that `frontend` has proven dead.
    pub fn plan_deaths(
        &self,
        context: &Context,
        config: &VolumeConfig,
        frontend: NodeId,
        dead_clients: &[ClientId],
    ) -> Option<RoleChange> {
        let mut change = RoleChange::new(config);
        let draft = &mut change.draft;
        // The kernel's NBD client keeps the socket of a process that has exited.
        if self.find_connected_frontend(context).is_none_or(|connected| connected == frontend) {
            draft.release_clients(|client| dead_clients.contains(client));
        }
        draft.fenced_clients.retain(|fence| !dead_clients.contains(&fence.client));
        if dead_clients.iter().any(ClientId::has_id) {
            draft.connection_floor = self.last_connection;
        }
        (draft.writer != config.writer || draft.fenced_clients != config.fenced_clients)
            .then_some(change)
    }

    /// Plans [`crate::VolumeCall::Handover`]. `sessions` has the last report of each attachment.
    pub fn plan_handover(
        &mut self,
        context: &Context,
        config: &VolumeConfig,
        sessions: &[(AttachmentId, &AttachmentReport)],
        to: Option<NodeId>,
        client: Option<&ClientId>,
    ) -> Result<RoleChange, CallError> {
        let connected: Vec<_> = (sessions.iter())
            .filter(|(attachment, _)| to.is_none_or(|to| to == attachment.frontend))
            .flat_map(|(attachment, report)| {
                report.clients.iter().map(|other| (&other.client, *attachment, report.disk))
            })
            .collect();
        let successor = match (client, to) {
            (None, Some(to)) => {
                choose_successor(context, config, to, connected.iter().map(|(client, ..)| *client))?
            }
            (client, _) => client,
        };
        let mut change = RoleChange::new(config);
        let draft = &mut change.draft;
        let is_successor =
            |member: &ClientId| successor.is_some_and(|client| member.may_be(client));
        let is_unchanged = config.writer.as_ref().is_some_and(|writer| {
            let is_on_target = to.is_none_or(|to| to == writer.attachment.frontend);
            let is_named = match client {
                Some(_) => writer.clients.iter().all(is_successor),
                None => writer.clients.iter().any(is_successor),
            };
            is_on_target && is_named
        });
        if is_unchanged {
            return Ok(change);
        }

        let old_fence = draft.fenced_clients.iter().find(|fence| is_successor(&fence.client));
        let old_attachment = old_fence.and_then(|fence| fence.attachment);
        draft.fenced_clients.retain(|fence| !is_successor(&fence.client));
        let displaced = config.list_writing_clients().iter().filter(|member| !is_successor(member));
        check_fence_room(draft, displaced.count()).map_err(CallError::Refused)?;
        draft.displace_writer(self.last_connection, is_successor);
        self.start_tenure(context.now, Presence::Absent);
        let target = match successor {
            Some(client) => {
                // A write that the client sent while it was fenced may still be on its way.
                draft.connection_floor = self.issue_number();
                let unconnected = old_attachment
                    .unwrap_or(AttachmentId { frontend: context.id, ..Default::default() });
                let (attachment, disk) = (connected.iter())
                    .find(|(other, ..)| other.may_be(client))
                    .map_or((unconnected, DiskId::default()), |(_, id, disk)| (*id, *disk));
                draft.writer = Some(Writer {
                    attachment,
                    clients: vec![client.clone()],
                    disk,
                    connection: draft.connection_floor,
                    grant: draft.writer_generation,
                });
                format!("client {client}")
            }
            None => {
                self.reservation = to.map(|to| (to, context.now + RESERVATION_DURATION));
                to.map_or("the next writer".to_owned(), |to| context.directory.get_host_name(to))
            }
        };
        change.description = Some(format!("handed over to {target}"));
        Ok(change)
    }
}

/// Whether two clients on Unix sockets belong to different machines, or to different boots of one.
fn is_other_boot(first: &ClientId, second: &ClientId) -> bool {
    !first.is_remote() && !second.is_remote() && !first.is_on_same_machine(second)
}

fn check_fence_room(config: &VolumeConfig, added_count: usize) -> Result<(), String> {
    let (name, fence_count) = (&config.name, config.fenced_clients.len());
    let next_step = format!(
        "`qvol volume show {name}` lists them; remove those that no longer run with `qvol volume \
         unfence {name} CLIENT...`"
    );
    if added_count > 0 && fence_count + added_count > MAX_FENCE_COUNT {
        return Err(format!(
            "the writer cannot be fenced, because {fence_count} of at most {MAX_FENCE_COUNT} \
             clients already are. {next_step}"
        ));
    }
    if added_count > 0 && fence_count >= FENCE_WARNING_COUNT {
        tracing::warn!(
            volume = name,
            "{fence_count} of at most {MAX_FENCE_COUNT} clients are fenced. {next_step}"
        );
    }
    Ok(())
}

/// Returns the sole fenced client among those `connected` to the frontend `to`, or else the writer
/// if it is there.
fn choose_successor<'a>(
    context: &Context,
    config: &'a VolumeConfig,
    to: NodeId,
    mut connected: impl Iterator<Item = &'a ClientId> + Clone,
) -> Result<Option<&'a ClientId>, CallError> {
    let fenced: Vec<_> = connected.clone().filter(|client| config.is_fenced(client)).collect();
    match fenced[..] {
        [] => Ok(config.writer.as_ref().and_then(|writer| {
            let recorded = writer.clients.first().filter(|_| writer.attachment.frontend == to);
            connected.find(|client| writer.has_client(client)).or(recorded)
        })),
        [client] => Ok(Some(client)),
        _ => {
            let names: Vec<_> = fenced.iter().map(ToString::to_string).collect();
            Err(CallError::Refused(format!(
                "{} fenced clients are connected to {}; name one with --client: {}",
                names.len(),
                context.directory.get_host_name(to),
                names.join(" ")
            )))
        }
    }
}
