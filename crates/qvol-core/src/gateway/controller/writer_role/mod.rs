//! Applies the writer rules to the frontends' reports and answers. Each decision is a config change.
//!
//! A timer can refuse a client, or drop a successor that never connected. None grants the role.

mod numbering;
mod tool_readers;

use std::{collections::BTreeMap, net::IpAddr, time::Duration};

use self::{
    numbering::Numbering,
    tool_readers::{find_unrecorded_tool, update_tool_readers},
};
use super::{
    replication::{Group, Replication},
    sessions::Sessions,
};
use crate::{
    ClientRecord, ClientState, ClientStates, ConnectionNumber, ControllerMessage, GuestName,
    MachineId, NodeId, NumberedConnection, Peer, Refusal, SessionAddress, SessionId, SessionReport,
    VolumeConfig, WriterState,
    context::Context,
    flow::Backoff,
    protocol::writer::WriterChange,
    timing::{CLIENT_CHECK_INTERVAL, FENCE_CHECK_INTERVAL, REFUSAL_DELAY, SUCCESSOR_TIMEOUT},
};

/// How long the status reports a plain TCP connection that was closed for lack of a `+TAG`.
const UNTAGGED_WRITER_RETENTION: Duration = Duration::from_secs(600);
/// Outlasts the next attempt of a command's caller.
const READER_HOLD_TIME: Duration = Duration::from_secs(1);

/// An admission or a claim that the rules have refused in this pass.
struct BlockedRequest<'a> {
    session: SessionId,
    connection: &'a NumberedConnection,
    is_admission: bool,
    refusal: Refusal,
    /// The blocker's session still reports its connection, or may not have found this controller yet.
    is_blocker_reported: bool,
}

/// A request that waits for the end of `blocker`.
#[derive(Clone, Debug, Hash)]
struct Waiter {
    since: Duration,
    blocker: ClientRecord,
    /// The blocker's frontend has answered a check that was sent [`REFUSAL_DELAY`] after `since`.
    blocker_state: Option<ClientState>,
}

#[derive(Clone, Debug, Hash)]
pub(super) struct WriterRole {
    pub numbering: Numbering,
    /// The sessions whose last report is not applied yet, with its `writer_generation`.
    pending_reports: BTreeMap<SessionId, u64>,
    /// The records that answers have proven ended, and that the config still has.
    ended_records: Vec<ClientRecord>,
    waiters: BTreeMap<(SessionId, ConnectionNumber), Waiter>,
    /// The successor that has not connected, and since when.
    awaited_successor: Option<(GuestName, Duration)>,
    check_backoff: Backoff,
    untagged_writer: Option<(IpAddr, Duration)>,
    /// Until then the tools' records stay as they are, and the handshakes that need one wait.
    readers_held_until: Duration,
}

impl WriterRole {
    pub fn new(config: &VolumeConfig) -> Self {
        Self {
            numbering: Numbering::new(config),
            pending_reports: BTreeMap::new(),
            ended_records: Vec::new(),
            waiters: BTreeMap::new(),
            awaited_successor: None,
            check_backoff: Backoff::default(),
            untagged_writer: None,
            readers_held_until: Duration::ZERO,
        }
    }

    /// Call this while the volume is unavailable, because no client can connect or end meanwhile.
    pub fn restart_timers(&mut self) {
        self.waiters.clear();
        self.awaited_successor = None;
    }

    pub fn find_untagged_writer(&self, context: &Context) -> Option<IpAddr> {
        let (address, closed_at) = self.untagged_writer?;
        (context.get_elapsed(closed_at) < UNTAGGED_WRITER_RETENTION).then_some(address)
    }

    /// A command must be the next config after the one that its caller has read. Each reader's record
    /// is a config too, so readers that reconnect in a loop would fail every attempt.
    pub fn hold_readers(&mut self, now: Duration) {
        self.readers_held_until = now + READER_HOLD_TIME;
    }

    pub fn release_readers(&mut self) {
        self.readers_held_until = Duration::ZERO;
    }

    pub fn has_pending_input(&self) -> bool {
        !(self.pending_reports.is_empty() && self.ended_records.is_empty())
    }

    pub fn record_report(
        &mut self,
        address: SessionAddress,
        previous: &SessionReport,
        report: &SessionReport,
    ) {
        self.pending_reports.insert(address.session, address.writer_generation);
        self.waiters.retain(|(session, number), _| {
            let mut requests = report.admissions.iter().chain(&report.claims);
            *session != address.session || requests.any(|request| request.number == *number)
        });
        if previous.clients != report.clients {
            self.check_backoff.reset();
        }
    }

    /// Takes the answer of `frontend` to a check.
    pub fn record_answer(
        &mut self,
        context: &Context,
        state: &WriterState,
        sessions: &Sessions,
        frontend: NodeId,
        answer: &ClientStates,
    ) {
        let find_state = |record: &ClientRecord| {
            answer.states.iter().find(|(client, _)| *client == record.client).map(|it| it.1)
        };
        // A machine that joins under a dead host's name is another frontend.
        let is_own = |record: &ClientRecord| {
            record.session.frontend == frontend
                && [answer.machine, MachineId::default()].contains(&record.machine)
        };
        let has_ended = |record: &ClientRecord| match find_state(record) {
            // An unknown machine may be another one, which still runs.
            Some(ClientState::OtherBoot) => {
                is_own(record) && record.machine != MachineId::default()
            }
            // The kernel's NBD client keeps the socket of a tool that has exited, and only that
            // tool's own frontend sees the socket.
            Some(ClientState::Exited) => {
                record.session.frontend == frontend
                    || (record.client.is_guest()
                        && sessions.find_live_client(context.now, record).is_none())
            }
            _ => false,
        };
        // The session has ended without its last report.
        let has_left = |reader: &ClientRecord| {
            let is_same_start = reader.session.incarnation == answer.incarnation;
            !reader.client.is_guest()
                && reader.session.frontend == frontend
                && (reader.client.is_plain() || is_same_start)
                && !sessions.is_live(answer.asked_at, reader.session)
                && find_state(reader).is_some_and(|it| it != ClientState::Connected)
        };
        // A plain reader's record stands for every plain tool of its session.
        let is_shared = |record: &ClientRecord| {
            answer.plain_session == Some(record.session)
                && record.client.is_plain()
                && state.readers.contains(record)
        };
        let records = state.list_unfenced_records().chain(&state.fences);
        let ended = records.chain(&state.former_holders).filter(|it| has_ended(it));
        for record in ended.chain(state.readers.iter().filter(|it| has_left(it))) {
            if !is_shared(record) && !self.ended_records.contains(record) {
                self.ended_records.push(record.clone());
            }
        }
        for waiter in self.waiters.values_mut() {
            if is_own(&waiter.blocker) && answer.asked_at >= waiter.since + REFUSAL_DELAY {
                waiter.blocker_state = find_state(&waiter.blocker);
            }
        }
    }

    /// Sends the numbers whose round is confirmed. A tool must be recorded before it can read.
    pub fn send_numbers(
        &mut self,
        context: &mut Context,
        group: &Group,
        sessions: &Sessions,
        is_confirmed: impl Fn(u64) -> bool,
    ) {
        let is_recorded = |session, report| {
            let mut configs = [group.get_config()].into_iter().chain(group.get_committed_config());
            configs.all(|config| find_unrecorded_tool(&config.writer, session, report).is_none())
        };
        let is_ready = |session, round| {
            is_confirmed(round)
                && sessions.get_report(session).is_none_or(|report| is_recorded(session, report))
        };
        for (session, token, number) in self.numbering.issue_numbers(is_ready) {
            // An expired session's report does not show which tools need a record.
            if sessions
                .get_report(session)
                .is_some_and(|it| it.unnumbered_connections.contains(&token))
            {
                let committed = group.get_committed_config();
                let snapshot_sequence = committed.map_or(0, |config| config.snapshots.sequence);
                let message = ControllerMessage::Numbered { token, number, snapshot_sequence };
                sessions.send_message(context, group, session, message);
            }
        }
    }

    pub fn start_change(&self, state: &WriterState) -> WriterChange {
        WriterChange::new(state, self.numbering.last_number, self.numbering.number_at_last_write)
    }

    /// Returns the successor of `state`, if `change` has made one. It must be proposed at once.
    pub fn finish_change(
        &mut self,
        state: &WriterState,
        change: WriterChange,
    ) -> Option<WriterState> {
        self.numbering.number_at_last_write = change.number_at_last_write;
        let next = change.finish(state)?;
        self.check_backoff.reset();
        Some(next)
    }

    /// Applies the pending input to the settled config. Returns the next state, which must be
    /// proposed at once, and the description of a change that operators care about.
    pub fn plan_change(
        &mut self,
        context: &mut Context,
        replication: &Replication,
        sessions: &Sessions,
    ) -> Option<(WriterState, Option<String>)> {
        let state = &replication.get_config().writer;
        let reports =
            Vec::from_iter((std::mem::take(&mut self.pending_reports).into_iter()).filter_map(
                |(session, generation)| {
                    Some((session, sessions.get_report(session)?, generation == state.generation))
                },
            ));
        let has_lapsed = self.has_successor_lapsed(context, state);
        // A steady session's report must not cost a copy of the state.
        let has_work = has_lapsed
            || !self.ended_records.is_empty()
            || reports.iter().any(|(session, report, _)| {
                report.has_requests()
                    || state.readers.iter().any(|reader| !reader.client.is_guest())
                    || state.find_unrecorded_readers(*session).is_some()
                    || find_unrecorded_tool(state, *session, report).is_some()
            });
        if has_work {
            let mut change = self.start_change(state);
            if has_lapsed {
                change.state.successor = None;
            }
            let ended_records = std::mem::take(&mut self.ended_records);
            change.end_records(|record, _| ended_records.contains(record));
            let mut blocked = Vec::new();
            for (session, report, _) in reports.iter().filter(|(.., is_current)| *is_current) {
                blocked.extend(apply_requests(context, sessions, &mut change, *session, report));
            }
            let mut next = self.finish_change(state, change).unwrap_or_else(|| state.clone());
            for (session, report, _) in
                reports.iter().filter(|_| context.now >= self.readers_held_until)
            {
                let is_live = |other| sessions.is_live(context.now, other);
                update_tool_readers(&mut next, *session, report, is_live);
            }
            // A refusal is final, so it must not rest on a state that may never be committed.
            if next.generation == state.generation && replication.has_progress(context) {
                for request in blocked {
                    self.answer_request(context, replication.get_group(), sessions, request);
                }
            }
            if next != *state {
                let description = describe_change(context, state, &next);
                return Some((next, description));
            }
        }
        self.send_due_checks(context, replication.get_group(), sessions);
        None
    }

    fn has_successor_lapsed(&mut self, context: &Context, state: &WriterState) -> bool {
        let name = state.successor.as_ref().filter(|it| it.record.is_none()).map(|it| &it.name);
        self.awaited_successor.take_if(|(awaited, _)| Some(&*awaited) != name);
        name.is_some_and(|name| {
            let (_, since) = self.awaited_successor.get_or_insert((name.clone(), context.now));
            context.get_elapsed(*since) >= SUCCESSOR_TIMEOUT
        })
    }

    /// Sends the refusal, unless the request may still outlast the client that blocks it.
    fn answer_request(
        &mut self,
        context: &mut Context,
        group: &Group,
        sessions: &Sessions,
        request: BlockedRequest<'_>,
    ) {
        let BlockedRequest { session, connection, is_admission, mut refusal, is_blocker_reported } =
            request;
        let NumberedConnection { client, number, tag } = connection;
        let volume = &group.get_config().name;
        if let Refusal::InUse(blocker) = &refusal {
            let waiter = self.waiters.entry((session, *number)).or_insert_with(|| {
                self.check_backoff.reset();
                Waiter { since: context.now, blocker: (**blocker).clone(), blocker_state: None }
            });
            if waiter.blocker != **blocker {
                (waiter.blocker, waiter.blocker_state) = ((**blocker).clone(), None);
            }
            // A tool's turn may end soon. A running guest's does not.
            let is_final = waiter.blocker_state.is_some_and(|state| {
                let is_running = state == ClientState::Connected || blocker.client.is_one_process();
                // The last report of a frontend that has crashed outlasts the answer of its next start.
                let is_report_outdated = is_blocker_reported && state != ClientState::Connected;
                !is_report_outdated && (is_admission || (blocker.client.is_guest() && is_running))
            });
            if !is_final && context.get_elapsed(waiter.since) < context.settings.writer_wait {
                return;
            }
            if waiter.blocker_state.is_none() {
                refusal = Refusal::Unreachable(blocker.clone());
            }
        }
        if refusal != Refusal::Superseded {
            let reason = refusal.describe(volume, |node| context.directory.get_host_name(node));
            tracing::debug!(volume, %client, "refusing a client: {reason}");
        } else if let (true, &Peer::Address(address), None) = (client.is_plain(), &client.peer, tag)
        {
            if self.find_untagged_writer(context) != Some(address) {
                tracing::warn!(
                    volume,
                    %address,
                    "closing a plain TCP connection at its write, because another connection has \
                     written; give connections that write together one export name NAME+TAG"
                );
            }
            self.untagged_writer = Some((address, context.now));
        }
        let message = ControllerMessage::Refused { connection: *number, refusal };
        sessions.send_message(context, group, session, message);
    }

    /// Asks about the clients that block a request, and those that may have ended unnoticed.
    fn send_due_checks(&mut self, context: &mut Context, group: &Group, sessions: &Sessions) {
        let (state, now) = (&group.get_config().writer, context.now);
        self.waiters.retain(|(session, _), _| sessions.is_live(now, *session));
        let is_due = |record: &&ClientRecord| {
            let is_observable = !record.client.is_remote()
                || (!record.client.is_guest() && state.readers.contains(record));
            self.waiters.values().any(|waiter| waiter.blocker == **record)
                || (is_observable && sessions.find_live_client(now, record).is_none())
        };
        let mut records = Vec::from_iter(state.list_unfenced_records().filter(is_due));
        let interval = match (self.waiters.is_empty(), records.is_empty()) {
            (false, _) => REFUSAL_DELAY / 2,
            (true, false) => CLIENT_CHECK_INTERVAL,
            (true, true) => FENCE_CHECK_INTERVAL,
        };
        records.extend(state.fences.iter().filter(is_due));
        if !records.is_empty() && self.check_backoff.try_attempt(now, interval) {
            // These block nobody, so they cause no check of their own.
            records.extend(state.former_holders.iter().filter(is_due));
            // A guest may have died with its own `qvol attach`, whose machine's node no record names.
            let should_search =
                self.waiters.values().any(|Waiter { since, blocker, blocker_state }| {
                    blocker.client.is_guest()
                        && !blocker.client.is_remote()
                        && blocker.session.frontend.is_frontend()
                        && blocker_state.is_none()
                        && now >= *since + REFUSAL_DELAY * 2
                });
            sessions.send_client_checks(context, group, &records, should_search);
        }
    }
}

/// Applies the departures, admissions and claims in `report`, and returns those that are refused.
fn apply_requests<'a>(
    context: &Context,
    sessions: &Sessions,
    change: &mut WriterChange,
    session: SessionId,
    report: &'a SessionReport,
) -> Vec<BlockedRequest<'a>> {
    for departure in &report.departures {
        change.apply_departure(session, departure);
    }
    // Frontends may not have found a new controller yet.
    let is_connected = |record: &ClientRecord| match sessions.find_live_client(context.now, record)
    {
        Some(connected) => {
            connected.last_connection >= Some(record.connection)
                || sessions.is_admitting(context.now, record)
        }
        None => {
            record.session.frontend != session.frontend
                && !sessions.contains(record.session)
                && sessions.is_new(context)
        }
    };
    let admissions = report.admissions.iter().map(|connection| (connection, true));
    let requests = admissions.chain(report.claims.iter().map(|connection| (connection, false)));
    let apply_request = |(connection, is_admission): (&'a NumberedConnection, bool)| {
        let (client, machine) = (connection.client.clone(), report.machine);
        let record = ClientRecord { client, session, machine, connection: connection.number };
        let result = match is_admission {
            true => change.admit_guest(record, is_connected),
            false => change.grant_claim(record, connection.get_group(), is_connected),
        };
        let refusal = result.err()?;
        let is_blocker_reported = matches!(&refusal, Refusal::InUse(it) if is_connected(it));
        Some(BlockedRequest { session, connection, is_admission, refusal, is_blocker_reported })
    };
    requests.filter_map(apply_request).collect()
}

fn describe_change(context: &Context, old: &WriterState, new: &WriterState) -> Option<String> {
    let name = &old.successor.as_ref().filter(|_| new.successor.is_none())?.name;
    let is_promoted = |holder: &&ClientRecord| holder.client.has_name(name);
    Some(match new.holders.iter().find(is_promoted) {
        Some(holder) => {
            let host = context.directory.get_host_name(holder.session.frontend);
            format!("the guest {name} on {host} took the writer role")
        }
        None => format!("dropped the migration to {name}"),
    })
}
