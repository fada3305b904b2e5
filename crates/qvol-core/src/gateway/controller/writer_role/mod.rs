//! Decides who holds the writer role. Each decision is one config change, which the controller commits.
//!
//! Timers only decide when a writer is displaced. Fences and connection numbers make that safe at any time.

mod arrivals;
mod departed_clients;
mod lost_targets;
mod migration;
mod numbering;
mod presence;
mod records;
mod successor;

use std::time::Duration;

use self::{
    arrivals::Arrivals,
    departed_clients::DepartedClients,
    lost_targets::{LostTargets, RETENTION_TIME},
    migration::{
        fence_claimant, fence_early_targets, fence_lost_targets, find_exemption,
        find_migration_target, pass_on_fences, plan_inherited_fences,
    },
    numbering::Numbering,
    presence::Presence,
    records::{has_reader_left, may_writer_return, update_fence_sighting, update_sighting},
};
pub(super) use self::{
    records::{plan_missed_fences, plan_records},
    successor::Successor,
};
use super::sessions::Sessions;
use crate::{
    AbsentClients, Claim, ClientId, ClientState, Departure, Epoch, Exemption, Fence, FenceKind,
    MAX_CLIENT_COUNT, MAX_FENCE_COUNT, MachineId, NodeId, Origin, SessionId, SessionReport,
    VolumeConfig, Writer, context::Context, flow::Backoff, timing::READER_SETTLE_TIME,
};

/// How long `handover --to` reserves the role. If the target is absent nobody writes meanwhile, so
/// this, `writer_timeout` and a takeover must fit in the 10 s of a recovery.
const RESERVATION_DURATION: Duration = Duration::from_secs(2);
/// The longest intervals between checks for dead clients. A dead writer delays others; a fence does not.
const WRITER_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const FENCE_CHECK_INTERVAL: Duration = Duration::from_secs(4);

/// The next config, under the version of the current one.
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

    /// Returns the description, which an operator's change always has.
    pub fn apply_to(self, config: &mut VolumeConfig) -> Option<String> {
        *config = VolumeConfig { version: config.version, ..self.draft };
        self.description
    }
}

/// A claim, and where it comes from.
struct Claimant<'a> {
    client: &'a ClientId,
    attachment: SessionId,
    machine: MachineId,
}

impl Claimant<'_> {
    /// Whether `member`, one of the clients of `writer`, keeps the role when this one gets it.
    fn may_share_with(&self, writer: &Writer, member: &ClientId) -> bool {
        let Self { client, attachment, machine } = *self;
        // A machine that joins under a dead host's name is another frontend. 0.1.0 recorded no id.
        let is_same_frontend = writer.attachment.frontend == attachment.frontend
            && [machine, MachineId::default()].contains(&writer.machine);
        member.may_be(client)
            || (is_same_frontend
                && !(client.has_id() || member.has_id() || is_other_boot(member, client)))
    }
}

/// Every method that returns a [`RoleChange`] expects it to be proposed at once.
#[derive(Clone, Debug, Hash)]
pub(super) struct WriterRole {
    pub numbering: Numbering,
    pub presence: Presence,
    pub arrivals: Arrivals,
    departed_clients: DepartedClients,
    lost_targets: LostTargets,
    /// The only frontend whose claims are granted, and until when.
    reservation: Option<(NodeId, Duration)>,
    check_backoff: Backoff,
    /// When the clients or the claims of a frontend last changed.
    expedited_at: Duration,
    has_logged_refusal: bool,
}

impl WriterRole {
    pub fn new(epoch: Epoch, now: Duration) -> Self {
        Self {
            numbering: Numbering::new(epoch),
            presence: Presence::new(now, None),
            arrivals: Arrivals::default(),
            departed_clients: DepartedClients::default(),
            lost_targets: LostTargets::default(),
            reservation: None,
            check_backoff: Backoff::default(),
            expedited_at: now,
            has_logged_refusal: false,
        }
    }

    pub fn find_reservation(&self, now: Duration) -> Option<NodeId> {
        self.reservation.filter(|(_, expiry)| now <= *expiry).map(|(frontend, _)| frontend)
    }

    /// Call this when `change` is proposed as the successor of `config`.
    pub fn record_proposal(&mut self, now: Duration, config: &VolumeConfig, change: &RoleChange) {
        self.lost_targets.record_change(now, config, &change.draft);
    }

    /// Returns the time since which a lost target may still receive the writer's guest.
    fn get_retention_start(&self) -> Duration {
        self.presence.get_alive_at().saturating_sub(RETENTION_TIME)
    }

    fn reset_for_new_writer(&mut self, now: Duration, attachment: Option<SessionId>) {
        self.presence = Presence::new(now, attachment);
        (self.reservation, self.has_logged_refusal) = (None, false);
        self.check_backoff.reset();
    }

    /// See [`plan_inherited_fences`].
    pub fn plan_inheritance(
        &self,
        context: &Context,
        config: &VolumeConfig,
        sessions: &Sessions,
        running_clients: &[&ClientId],
    ) -> Option<RoleChange> {
        let fenced = config.fenced_clients.iter().map(|fence| &fence.client);
        let alive = Vec::from_iter(fenced.filter(|client| {
            client.has_id()
                && (running_clients.contains(client)
                    || sessions.has_live_client(context.now, client))
        }));
        let is_silent = self.presence.is_silent(context);
        let live_writers = if is_silent { &[] } else { config.list_writing_clients() };
        let last_number = self.numbering.get_last_number();
        plan_inherited_fences(
            context,
            config,
            sessions,
            &self.lost_targets,
            &alive,
            live_writers,
            last_number,
        )
    }

    /// Applies the departures and claims of a `report` that was made under `config`. Nothing is
    /// remembered of a claim that cannot be granted now. The frontend repeats it for as long as its
    /// client is connected, so a closed connection never takes the role.
    pub fn plan_requests(
        &mut self,
        context: &Context,
        config: &VolumeConfig,
        attachment: SessionId,
        report: &SessionReport,
        sessions: &Sessions,
    ) -> Option<RoleChange> {
        if report.departures.is_empty() && report.claims.is_empty() {
            return None;
        }
        let mut change = RoleChange::new(config);
        let mut is_changed = false;
        for departure in &report.departures {
            is_changed |= self.apply_departure(&mut change.draft, attachment, departure);
        }
        if is_changed {
            self.departed_clients.record_departures(sessions, attachment, &report.departures);
        }
        self.follow_migration(context, config, &mut change.draft, sessions, &report.departures);
        let has_left = |client: &ClientId| {
            sessions.get_age(context, attachment) > context.settings.writer_timeout
                && report.clients.iter().all(|it| it.is_silent || !it.client.may_be(client))
        };
        let retention_start = self.get_retention_start();
        // A connected writer may be yielding to the target of a migration that follows an aborted one.
        let lost_since = match self.presence.find_frontend(context) {
            Some(_) => self.presence.get_alive_at(),
            None => retention_start,
        };
        for claim in &report.claims {
            let claimant = Claimant { client: &claim.client, attachment, machine: report.machine };
            if self.must_await_exemption(context, &change.draft, &claim.client) {
                if context.get_elapsed(self.expedited_at) > context.settings.writer_wait / 2 {
                    fence_claimant(&mut change.draft, claim, attachment);
                    is_changed |= change.draft.fenced_clients != config.fenced_clients;
                }
                continue;
            }
            is_changed |= self.apply_claim(context, &mut change, claimant, claim, has_left);
        }
        let last_number = self.numbering.get_last_number();
        fence_early_targets(context, config, &mut change.draft, sessions, last_number);
        let reset_targets = self.lost_targets.list_reset_since(retention_start);
        let lost_targets = self.lost_targets.list_since(lost_since).chain(reset_targets);
        fence_lost_targets(config, &mut change.draft, lost_targets);
        is_changed.then_some(change)
    }

    /// Whether `client` may come from a fenced guest, and the writer has yet to show that it is its own target.
    fn must_await_exemption(
        &self,
        context: &Context,
        config: &VolumeConfig,
        client: &ClientId,
    ) -> bool {
        let writers = config.list_writing_clients();
        let is_beside_guest =
            writers.iter().any(|it| it.shares_id_with(client)) && !self.presence.is_silent(context);
        // Any other client looks like the guest's restart after the death of its host.
        if writers.iter().any(|it| it.may_be(client))
            || !(client.get_origin() == Origin::Migration || is_beside_guest)
        {
            return false;
        }
        match find_exemption(config, client) {
            None | Some(Exemption::None) => false,
            Some(Exemption::WriterDisconnects) => true,
            Some(Exemption::WriterYields) => {
                !(is_beside_guest && self.presence.is_connected_after(self.expedited_at))
            }
        }
    }

    fn apply_departure(
        &self,
        draft: &mut VolumeConfig,
        attachment: SessionId,
        departure: &Departure,
    ) -> bool {
        if departure.connection > self.numbering.get_last_number()
            || !departure.has_effect(attachment, draft)
        {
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
        claimant: Claimant<'_>,
        &Claim { connection, may_be_rival, .. }: &Claim,
        has_left: impl Fn(&ClientId) -> bool,
    ) -> bool {
        let Claimant { client, attachment, machine } = claimant;
        let (draft, last_number) = (&mut change.draft, self.numbering.get_last_number());
        if (client.has_id() && draft.is_superseded(client, connection))
            || connection > last_number
            || draft.is_fenced(client)
            || self.find_reservation(context.now).is_some_and(|to| to != attachment.frontend)
        {
            return false;
        }
        if let Some(fence) = draft.fenced_clients.iter_mut().find(|it| it.client.may_be(client))
            && !fence.is_current
            && fence.exemption == Exemption::None
        {
            fence.kind = FenceKind::Inherited;
            return true;
        }
        let mut new = Writer {
            attachment,
            clients: Vec::new(),
            machine,
            connection,
            grant: draft.writer_generation,
            is_provisional: false,
        };
        if let Some(old) = draft.writer.clone() {
            let is_member = old.has_client(client);
            let is_full = !is_member
                && old.clients.len() >= MAX_CLIENT_COUNT
                && old.clients.iter().all(|member| claimant.may_share_with(&old, member));
            // It is fenced to make room, and the others go on.
            let evicted = old.clients.iter().find(|member| is_full && has_left(member));
            let is_kept = |member: &ClientId| {
                claimant.may_share_with(&old, member) && Some(member) != evicted
            };
            let kept_count = old.clients.iter().filter(|member| is_kept(member)).count();
            let fenced_count = old.clients.len() - kept_count;
            let displaced_count = fenced_count - usize::from(evicted.is_some());
            let is_joining =
                !client.has_id() && displaced_count == 0 && old.attachment == attachment;
            let is_continuing = match is_member {
                true => client.has_id() || old.attachment.frontend == attachment.frontend,
                false => displaced_count == 0,
            };
            let reason = self.find_displacement_reason(context, &old, &claimant);
            if (is_joining && is_member)
                || (is_member && may_be_rival && self.presence.has_writing_connection(context.now))
                || (!is_continuing && reason.is_none())
                || (!is_member && kept_count >= MAX_CLIENT_COUNT)
            {
                return false;
            }
            if let Err(error) = check_fence_room(draft, fenced_count) {
                if !std::mem::replace(&mut self.has_logged_refusal, true) {
                    tracing::error!(volume = draft.name, %client, "refusing a writer: {error}");
                }
                return false;
            }
            if is_joining {
                new.grant = old.grant;
            } else if displaced_count > 0 {
                let frontend = context.directory.get_host_name(attachment.frontend);
                let reason = reason.unwrap_or("the clients that shared its role");
                change.description = Some(format!("a client on {frontend} displaced {reason}"));
            }
            let first_index = draft.fenced_clients.len();
            new.clients = draft.displace_writer(last_number, is_kept);
            for fence in &mut draft.fenced_clients[first_index..] {
                let has_same_id = client.shares_id_with(&fence.client);
                if has_same_id && old.is_provisional && fence.client.get_origin() == Origin::Unknown
                {
                    fence.kind = FenceKind::WritesOnly;
                } else if has_same_id
                    && client.get_origin() == Origin::Migration
                    && !self.presence.is_silent(context)
                {
                    fence.kind = FenceKind::Migrated;
                }
            }
        }
        if matches!(client, ClientId::Labeled { .. }) {
            // This replaces `last_process`.
            new.clients.retain(|member| member != client);
        }
        if !new.has_client(client) {
            new.clients.push(client.clone());
        }
        self.grant_role(draft, new);
        self.reset_for_new_writer(context.now, Some(attachment));
        true
    }

    /// Says why `claimant` may take the role from `writer` now, if it may.
    fn find_displacement_reason(
        &self,
        context: &Context,
        writer: &Writer,
        &Claimant { client, attachment, .. }: &Claimant<'_>,
    ) -> Option<&'static str> {
        let is_same_frontend = writer.attachment.frontend == attachment.frontend;
        let is_migration_source = |member: &ClientId| {
            client.may_be_target_of(member)
                && (client.get_origin() == Origin::Migration
                    || !(is_same_frontend && member.is_on_same_machine(client)))
        };
        if self.presence.is_silent(context) {
            Some("a silent writer")
        } else if writer.is_provisional && writer.clients.iter().all(|it| it.shares_id_with(client))
        {
            Some("a client with the same ID that has not written")
        } else if self.presence.is_idle() && writer.clients.iter().all(is_migration_source) {
            Some("an idle writer with the same ID")
        } else if is_same_frontend
            && writer.clients.iter().all(|member| is_other_boot(member, client))
            && self.presence.find_frontend(context).is_none()
        {
            // After a power loss, `writer_timeout` would delay every guest's first write.
            Some("a writer from before the host's reboot")
        } else {
            None
        }
    }

    /// Makes [`Self::list_due_checks`] return its clients at once.
    pub fn expedite_checks(&mut self, now: Duration) {
        self.expedited_at = now;
        self.check_backoff.reset();
    }

    /// Returns the recorded clients that may have left, if it is time to ask, each with its last
    /// attachment. `has_session` tells which attachments the controller hears.
    pub fn list_due_checks<'a>(
        &'a mut self,
        context: &Context,
        config: &'a VolumeConfig,
        has_session: impl Fn(SessionId) -> bool,
    ) -> Vec<(&'a ClientId, Option<SessionId>)> {
        let writer = config.writer.as_ref().filter(|writer| {
            self.presence.find_frontend(context).is_none()
                || writer.clients.len() >= MAX_CLIENT_COUNT
        });
        let mut readers = (config.readers.iter().filter(|it| !has_session(it.attachment)))
            .chain(self.lost_targets.list_unchecked_since(self.get_retention_start()))
            .peekable();
        let is_urgent = writer.is_some() || readers.peek().is_some();
        // Each answer renews the role of a writer that has yet to reconnect.
        let urgent_interval = WRITER_CHECK_INTERVAL.min(context.settings.writer_timeout / 3);
        let interval = if is_urgent { urgent_interval } else { FENCE_CHECK_INTERVAL };
        if (!is_urgent && config.fenced_clients.is_empty())
            || !self.check_backoff.try_attempt(context.now, interval)
        {
            return Vec::new();
        }
        let members = writer.into_iter().flat_map(|writer| {
            (writer.clients.iter())
                .filter(|it| it.has_id() || is_observable(it))
                .map(|client| (client, Some(writer.attachment)))
        });
        let readers = readers.map(|reader| (&reader.client, Some(reader.attachment)));
        let fenced = (config.fenced_clients.iter())
            .filter(|fence| is_observable(&fence.client))
            .map(|fence| (&fence.client, fence.attachment));
        members.chain(readers).chain(fenced).collect()
    }

    /// Ends the role and the fences of the clients that the frontend of `attachment` has proven dead,
    /// and forgets its readers that have left.
    pub fn plan_absences(
        &mut self,
        context: &Context,
        config: &VolumeConfig,
        attachment: SessionId,
        sessions: &Sessions,
        absent: &AbsentClients,
    ) -> Option<RoleChange> {
        let (frontend, has_claim) = (attachment.frontend, sessions.has_claim(attachment));
        self.lost_targets.record_answer(config, frontend, absent);
        if config.writer.as_ref().is_some_and(|writer| may_writer_return(writer, frontend, absent))
        {
            self.presence.record_expected_return(context.now);
        }
        let running = absent.states.iter().filter(|(_, state)| *state == ClientState::Running);
        let running = Vec::from_iter(running.map(|(client, _)| client));
        if let change @ Some(_) = self.plan_inheritance(context, config, sessions, &running) {
            return change;
        }
        let exited = absent.states.iter().filter(|(_, state)| *state == ClientState::Exited);
        let dead_clients = Vec::from_iter(exited.map(|(client, _)| client.clone()));
        let mut change = RoleChange::new(config);
        let draft = &mut change.draft;
        draft.readers.retain(|reader| !has_reader_left(reader, frontend, absent));
        draft.readers.iter_mut().for_each(|reader| update_sighting(reader, frontend, absent));
        // The kernel's NBD client keeps the socket of a process that has exited, and only the
        // writer's own frontend sees that socket. Another's proof must not end a sole writer's role.
        let own_frontend = config.writer.as_ref().map(|writer| writer.attachment.frontend);
        let is_decisive = match self.presence.find_frontend(context) {
            Some(connected) => connected == frontend,
            None if own_frontend == Some(frontend) => true,
            None => {
                let owns_sockets =
                    config.list_writing_clients().iter().all(ClientId::owns_its_socket);
                (has_claim || owns_sockets) && self.presence.is_gone(context)
            }
        };
        if is_decisive {
            draft.release_clients(|client| dead_clients.contains(client));
            let members = config.list_writing_clients().iter();
            self.supersede_connections(draft, members.filter(|it| dead_clients.contains(it)));
        }
        self.remove_fences(draft, &dead_clients);
        let is_settled = context.get_elapsed(self.expedited_at) >= READER_SETTLE_TIME;
        for fence in draft.fenced_clients.iter_mut().filter(|it| it.client.has_id()) {
            // A reconnection must not cost two config changes, but a possible target waits for this one.
            let mut connected = sessions.list_live_clients(context.now);
            let is_due = is_settled
                || fence.is_unseen
                || connected.any(|(.., it)| it.client.may_be_target_of(&fence.client));
            if is_due && !sessions.has_live_client(context.now, &fence.client) {
                update_fence_sighting(fence, frontend, absent);
            }
        }
        self.follow_migration(context, config, draft, sessions, &[]);
        // A sighting changes no client's access, and must not fail an operator's command.
        let clear_sighting = |fence: &Fence| Fence { is_unseen: false, ..fence.clone() };
        let [old_fences, new_fences] =
            [config, draft].map(|it| it.fenced_clients.iter().map(clear_sighting));
        if draft.writer == config.writer && new_fences.eq(old_fences) {
            draft.writer_generation = config.writer_generation;
        }
        (draft != config).then_some(change)
    }

    /// Ends the fences of `dead_clients` on an operator's word.
    pub fn plan_unfence(
        &self,
        context: &Context,
        config: &VolumeConfig,
        sessions: &Sessions,
        dead_clients: &[ClientId],
    ) -> Result<RoleChange, String> {
        let find_fenced = |client: &ClientId| {
            let mut fenced = config.fenced_clients.iter().map(|fence| &fence.client);
            let recorded = fenced.find(|fenced| fenced.may_be(client)).cloned();
            recorded.ok_or_else(|| format!("client {client} is not fenced"))
        };
        let dead_clients = dead_clients.iter().map(find_fenced).collect::<Result<Vec<_>, _>>()?;
        let mut change = RoleChange::new(config);
        self.remove_fences(&mut change.draft, &dead_clients);
        let select_ended =
            |fence: &Fence, _: &_| (!fence.is_unseen).then_some(Exemption::WriterDisconnects);
        pass_on_fences(
            context,
            config,
            &mut change.draft,
            sessions,
            &self.lost_targets,
            select_ended,
        );
        change.description = Some(format!("unfenced clients: {}", dead_clients.len()));
        Ok(change)
    }

    fn remove_fences(&self, draft: &mut VolumeConfig, dead_clients: &[ClientId]) {
        let removed = draft.fenced_clients.extract_if(.., |it| dead_clients.contains(&it.client));
        let removed = Vec::from_iter(removed.map(|fence| fence.client));
        self.supersede_connections(draft, removed.iter());
    }

    /// Refuses the writes of `clients` that may still be on their way.
    fn supersede_connections<'a>(
        &self,
        draft: &mut VolumeConfig,
        clients: impl Iterator<Item = &'a ClientId>,
    ) {
        for client in clients.filter(|client| client.has_id()) {
            draft.raise_client_floor(Some(client.clone()), self.numbering.get_last_number());
        }
    }

    fn grant_role(&self, draft: &mut VolumeConfig, writer: Writer) {
        let is_plain = !writer.clients.iter().any(ClientId::has_id);
        draft.set_writer(writer);
        // A plain connection has no number that would supersede those held by a proxy.
        if is_plain {
            draft.raise_client_floor(None, self.numbering.get_last_number());
        }
    }

    /// Makes `successor` the writer of `draft`, if it is a client. `config` precedes `draft`.
    fn appoint_client(
        &mut self,
        config: &VolumeConfig,
        draft: &mut VolumeConfig,
        successor: Successor<'_>,
        is_provisional: bool,
    ) {
        let Successor::Client { client, attachment, machine, connection } = successor else {
            return;
        };
        let connection = connection.unwrap_or_else(|| self.numbering.issue_number());
        let (clients, grant) = (vec![client.clone()], draft.writer_generation);
        self.grant_role(
            draft,
            Writer { attachment, clients, machine, connection, grant, is_provisional },
        );
        // A write that it sent while it could not write may be late. A process's never is.
        if client.get_process().is_none()
            && !is_provisional
            && (config.is_fenced(client) || config.is_superseded(client, connection))
        {
            self.supersede_connections(draft, [client].into_iter());
        }
    }

    /// Passes on the role and the fences of the clients of `config` that have left `draft`, if they have migrated.
    fn follow_migration(
        &mut self,
        context: &Context,
        config: &VolumeConfig,
        draft: &mut VolumeConfig,
        sessions: &Sessions,
        departures: &[Departure],
    ) {
        pass_on_fences(context, config, draft, sessions, &self.lost_targets, |source, target| {
            let own = departures.iter().filter(|it| it.client.may_be(&source.client));
            let age = own.map(|it| it.age).min().unwrap_or_default();
            self.arrivals.select_exemption(context, source, target, age)
        });
        let reset_targets =
            Vec::from_iter(self.lost_targets.list_reset_since(self.get_retention_start()).cloned());
        if config.has_writer()
            && !draft.has_writer()
            && let Some(target) = find_migration_target(
                config,
                draft,
                sessions,
                &self.departed_clients,
                &reset_targets,
                !departures.is_empty(),
            )
        {
            self.reset_for_new_writer(context.now, None);
            self.appoint_client(config, draft, target, true);
        }
    }

    /// Fences the writer, and gives the role to `successor`.
    pub fn plan_handover(
        &mut self,
        context: &Context,
        config: &VolumeConfig,
        sessions: &Sessions,
        successor: Successor<'_>,
    ) -> Result<RoleChange, String> {
        let mut change = RoleChange::new(config);
        let draft = &mut change.draft;
        let is_successor = |other: &ClientId| matches!(successor, Successor::Client { client, .. } if client.may_be(other));
        let target = match successor {
            Successor::Writer => {
                change.description = Some("handed over to the current writer".to_owned());
                return Ok(change);
            }
            Successor::Anyone => "the next writer".to_owned(),
            Successor::Frontend(to) => context.directory.get_host_name(to),
            Successor::Client { client, .. } => format!("client {client}"),
        };
        // A current fence is that of the last writer, or was inherited from it.
        let is_restored = (config.fenced_clients.iter())
            .any(|it| it.is_current && it.is_in_effect() && is_successor(&it.client));
        draft.fenced_clients.retain(|fence| {
            !(is_successor(&fence.client)
                || (is_restored && fence.is_current && !fence.is_in_effect()))
        });
        let displaced = config.list_writing_clients().iter().filter(|member| !is_successor(member));
        check_fence_room(draft, displaced.count())?;
        draft.displace_writer(self.numbering.get_last_number(), is_successor);
        let lost_since = self.get_retention_start();
        self.reset_for_new_writer(context.now, None);
        if let Successor::Frontend(to) = successor {
            self.reservation = Some((to, context.now + RESERVATION_DURATION));
        }
        self.appoint_client(config, draft, successor, false);
        fence_early_targets(context, config, draft, sessions, self.numbering.get_last_number());
        fence_lost_targets(config, draft, self.lost_targets.list_since(lost_since));
        change.description = Some(format!("handed over to {target}"));
        Ok(change)
    }
}

/// Whether a frontend may see the end of `client`.
fn is_observable(client: &ClientId) -> bool {
    client.get_process().is_some() || (client.is_remote() && client.has_id())
}

/// Whether two clients on Unix sockets belong to different machines, or to different boots of one.
fn is_other_boot(first: &ClientId, second: &ClientId) -> bool {
    !first.is_remote() && !second.is_remote() && !first.is_on_same_machine(second)
}

fn check_fence_room(config: &VolumeConfig, added_count: usize) -> Result<(), String> {
    let (name, fence_count) = (&config.name, config.fenced_clients.len());
    if added_count == 0 || fence_count + added_count <= MAX_FENCE_COUNT {
        return Ok(());
    }
    Err(format!(
        "the writer cannot be fenced, because {fence_count} of at most {MAX_FENCE_COUNT} clients \
         already are; `qvol volume show {name}` lists them, and `qvol volume unfence {name} \
         CLIENT...` removes those that no longer run"
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn plain_clients_that_0_1_0_recorded_still_share_the_role() {
        let [first, second]: [ClientId; 2] =
            ["boot/process,inode=1", "192.0.2.1"].map(|text| text.parse().unwrap());
        let claimant =
            Claimant { client: &first, attachment: Default::default(), machine: MachineId(1) };
        assert!(claimant.may_share_with(&Writer::default(), &second));
        // Some later versions recorded a disk's id, which is no machine's.
        let mut record = serde_json::to_value(Writer::default()).unwrap();
        record.as_object_mut().unwrap().remove("machine");
        record["disk"] = serde_json::to_value(crate::DiskId(2)).unwrap();
        assert!(claimant.may_share_with(&serde_json::from_value(record).unwrap(), &second));
        assert!(
            !claimant
                .may_share_with(&Writer { machine: MachineId(2), ..Writer::default() }, &second)
        );
    }
}
