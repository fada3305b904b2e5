//! The frontends that use the volume, the messages to them, and where the controller belongs.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use super::replication::{Follower, Group, Replication};
use crate::{
    ClientId, ClientRecord, ControllerMessage, Epoch, Location, Message, NodeId, SessionAddress,
    SessionId, SessionReport, SessionStatus,
    context::Context,
    flow::Exchange,
    gateway::rendezvous::list_rendezvous_hosts,
    timing::{
        CONNECTED_TIMEOUT, READER_SETTLE_TIME, REFUSAL_DELAY, SESSION_TIMEOUT, STARTUP_GRACE,
    },
};

const MAX_SESSION_COUNT: usize = 4096;
/// The wait before the controller returns after one failover. Each further failover doubles it.
const RETURN_DELAY: Duration = Duration::from_secs(2);
const OVERLOADED_RETURN_DELAY: Duration = Duration::from_secs(8);
const MAX_RETURN_DELAY: Duration = Duration::from_secs(64);
const INVITATION_INTERVAL: Duration = Duration::from_secs(1);
/// For each [`REFUSAL_DELAY`]. That reaches 640 hosts within the default `writer_wait`.
const SEARCHED_HOST_COUNT: usize = 8;

/// Whether the reports of the member on `node` have come much later than another member's. That holds
/// for about 4 s after a pause of `failure_timeout`.
fn has_paused_recently(context: &Context, group: &Group, node: NodeId) -> bool {
    let find_delay = |follower: &Follower| {
        context.latencies.get(follower.get_member(), Exchange::Lease).find_recent_mean(context.now)
    };
    let followers = group.get_followers();
    let min_delay = followers.iter().filter_map(find_delay).min().unwrap_or_default();
    let delay = followers.iter().find(|it| it.get_member().node == node).and_then(find_delay);
    delay > Some(min_delay + context.settings.failure_timeout / 8)
}

fn build_message(group: &Group, id: SessionId, message: ControllerMessage) -> Message {
    let config = group.get_config();
    let address = SessionAddress {
        volume: config.volume,
        epoch: config.version.epoch,
        session: id,
        writer_generation: config.writer.generation,
    };
    Message::ToFrontend(address, message)
}

#[derive(Clone, Debug, Hash)]
struct Session {
    /// The frontend itself, or the member that relays for it.
    next_hop: NodeId,
    report: Arc<SessionReport>,
    /// That of `report`.
    sequence: u64,
    opened_at: Duration,
    heard_at: Duration,
}

impl Session {
    fn is_open(&self) -> bool {
        !self.report.clients.is_empty()
    }
}

#[derive(Clone, Debug, Hash)]
pub(super) struct Sessions {
    sessions: BTreeMap<SessionId, Session>,
    /// The node of the previous controller, if there was one.
    predecessor: Option<NodeId>,
    started_at: Duration,
    invited_at: Option<Duration>,
    /// Whether [`Self::invite_owner_once`] has sent its invitation.
    has_invited_owner: bool,
}

impl Sessions {
    pub fn new(previous_epoch: Epoch, now: Duration) -> Self {
        let predecessor = (previous_epoch.number > 0).then_some(previous_epoch.node);
        Self {
            sessions: BTreeMap::new(),
            predecessor,
            started_at: now,
            invited_at: None,
            has_invited_owner: false,
        }
    }

    /// Whether frontends may not have found this controller and reported their clients yet.
    pub fn is_new(&self, context: &Context) -> bool {
        context.get_elapsed(self.started_at) < context.settings.failure_timeout
    }

    /// Returns false if there is no room for the session.
    pub fn record_message(&mut self, id: SessionId, from: NodeId, now: Duration) -> bool {
        if self.sessions.len() >= MAX_SESSION_COUNT && !self.contains(id) {
            return false;
        }
        let session = self.sessions.entry(id).or_insert_with(|| Session {
            next_hop: from,
            report: Arc::default(),
            sequence: 0,
            opened_at: now,
            heard_at: now,
        });
        (session.next_hop, session.heard_at) = (from, now);
        true
    }

    /// Returns the previous report, or `None` if that is the newer one.
    pub fn record_report(
        &mut self,
        id: SessionId,
        sequence: u64,
        report: &Arc<SessionReport>,
    ) -> Option<Arc<SessionReport>> {
        let session = self.sessions.get_mut(&id).filter(|it| it.sequence <= sequence)?;
        session.sequence = sequence;
        Some(std::mem::replace(&mut session.report, report.clone()))
    }

    pub fn contains(&self, id: SessionId) -> bool {
        self.sessions.contains_key(&id)
    }

    pub fn get_report(&self, id: SessionId) -> Option<&SessionReport> {
        self.sessions.get(&id).map(|session| &*session.report)
    }

    /// Whether the session has missed at most one report at `time`.
    pub fn is_live(&self, time: Duration, id: SessionId) -> bool {
        self.sessions.get(&id).is_some_and(|it| time < it.heard_at + CONNECTED_TIMEOUT)
    }

    /// Returns the client of `record`, if its session is live and reports it.
    pub fn find_live_client(
        &self,
        now: Duration,
        record: &ClientRecord,
    ) -> Option<&crate::ConnectedClient> {
        let report =
            self.get_report(record.session).filter(|_| self.is_live(now, record.session))?;
        report.clients.iter().find(|connected| record.is_of_client(&connected.client))
    }

    /// Whether the live session of `record` has yet to report the end of that connection's handshake.
    pub fn is_admitting(&self, now: Duration, record: &ClientRecord) -> bool {
        let report = self.get_report(record.session).filter(|_| self.is_live(now, record.session));
        report.is_some_and(|it| it.admissions.iter().any(|it| it.number == record.connection))
    }

    pub fn has_remote(&self, context: &Context) -> bool {
        self.list_open().any(|id| id.frontend != context.id)
    }

    pub fn has_open(&self) -> bool {
        self.list_open().next().is_some()
    }

    fn list_open(&self) -> impl Iterator<Item = SessionId> {
        self.sessions.iter().filter(|(_, session)| session.is_open()).map(|(id, _)| *id)
    }

    pub fn list_ids(&self) -> impl Iterator<Item = SessionId> {
        self.sessions.keys().copied()
    }

    pub fn list_frontends(&self) -> Vec<NodeId> {
        let mut frontends = Vec::from_iter(self.list_open().map(|id| id.frontend));
        frontends.dedup();
        frontends
    }

    pub fn list_connected_clients(&self) -> Vec<ClientId> {
        let clients = self.sessions.values().flat_map(|session| &session.report.clients);
        clients.map(|connected| connected.client.clone()).collect()
    }

    pub fn send_message(
        &self,
        context: &mut Context,
        group: &Group,
        id: SessionId,
        message: ControllerMessage,
    ) {
        let next_hop = self.sessions.get(&id).map_or(id.frontend, |session| session.next_hop);
        context.send(next_hop, build_message(group, id, message));
    }

    pub fn reconnect_guest(
        &self,
        context: &mut Context,
        group: &Group,
        name: &crate::GuestName,
    ) -> Result<(), crate::CallError> {
        let mut records = group.get_config().writer.list_unfenced_records();
        let record =
            records.find(|it| it.client.get_guest_name() == Some(name)).ok_or_else(|| {
                crate::CallError::Refused(format!("the guest {name} does not have the volume open"))
            })?;
        let message = ControllerMessage::Reconnect { connection: record.connection };
        self.send_message(context, group, record.session, message);
        Ok(())
    }

    /// Tells those who may be waiting for a controller.
    pub fn announce_location(&self, context: &mut Context, group: &Group, location: &Location) {
        let writer = group.get_config().writer.get_holder_session().map(|id| id.frontend);
        for node in [Some(context.id), writer, self.predecessor].into_iter().flatten() {
            context.send(node, Message::Location(location.clone()));
        }
    }

    /// Stays silent without progress, which makes the frontend look for a successor.
    pub fn send_status(&mut self, context: &mut Context, replication: &Replication, id: SessionId) {
        let group = replication.get_group();
        let Some(config) =
            group.get_committed_config().filter(|_| replication.is_responding(context))
        else {
            return;
        };
        let is_invitation = replication.is_serving() && self.should_invite(context, group, id);
        if is_invitation {
            self.invited_at = Some(context.now);
        }
        let status = SessionStatus { config: config.clone(), is_invitation };
        self.send_message(context, group, id, ControllerMessage::Status(status));
    }

    /// Invites the node that the owner prefers, without the return delay. Returns whether it did.
    pub fn invite_owner_once(&mut self, context: &mut Context, group: &Group) -> bool {
        let owner =
            self.sessions.keys().copied().find(|id| self.prefers_other_node(context, group, *id));
        let Some((id, config)) =
            owner.zip(group.get_committed_config()).filter(|_| !self.has_invited_owner)
        else {
            return false;
        };
        (self.has_invited_owner, self.invited_at) = (true, Some(context.now));
        let status = SessionStatus { config: config.clone(), is_invitation: true };
        self.send_message(context, group, id, ControllerMessage::Status(status));
        true
    }

    /// The controller belongs on the node that the owner prefers: the writer, or else the sole reader.
    fn prefers_other_node(&self, context: &Context, group: &Group, id: SessionId) -> bool {
        let Some(session) = self.sessions.get(&id) else { return false };
        let config = group.get_config();
        let is_owner = match config.writer.get_holder_session() {
            Some(holder) => holder == id,
            None => {
                self.list_open().count() == 1
                    && context.get_elapsed(session.opened_at) >= READER_SETTLE_TIME
            }
        };
        is_owner
            && session.is_open()
            && session.report.preferred_controller.is_some_and(|node| {
                // Its next pause would cause the next failover.
                node != context.id
                    && !(config.failover_streak > 0 && has_paused_recently(context, group, node))
            })
    }

    fn should_invite(&self, context: &Context, group: &Group, id: SessionId) -> bool {
        let config = group.get_config();
        // On an overloaded host, the first writes after a failover take longer than `RETURN_DELAY`.
        let min_delay = if context.is_overloaded { OVERLOADED_RETURN_DELAY } else { RETURN_DELAY };
        let return_delay = match config.failover_streak {
            0 => Duration::ZERO,
            streak => {
                (RETURN_DELAY * (1 << (streak - 1).min(8))).clamp(min_delay, MAX_RETURN_DELAY)
            }
        };
        // The whole fleet may be starting. A second takeover would then delay the first writes.
        let is_starting = context.is_restarted && context.now < STARTUP_GRACE;
        self.prefers_other_node(context, group, id)
            && !(is_starting && config.failover_streak > 0)
            && group.is_settled()
            && context.get_elapsed(self.started_at) >= return_delay
            && self.invited_at.is_none_or(|at| context.get_elapsed(at) >= INVITATION_INTERVAL)
    }

    /// Asks each record's frontend whether its client has ended. Any frontend of the same boot can
    /// prove a guest's exit, so this node and those with a connection are asked about the guests too.
    /// With `should_search`, so is each host in turn.
    pub fn send_client_checks(
        &self,
        context: &mut Context,
        group: &Group,
        records: &[&ClientRecord],
        should_search: bool,
    ) {
        if records.is_empty() {
            return;
        }
        // Rounded down, so that an overloaded link can drop a repeated check as a duplicate.
        let excess_nanos = context.now.as_nanos() % REFUSAL_DELAY.as_nanos();
        let asked_at = context.now - Duration::from_nanos(excess_nanos as u64);
        let mut targets: BTreeMap<NodeId, SessionId> = BTreeMap::new();
        targets.insert(context.id, SessionId { frontend: context.id, ..Default::default() });
        if should_search {
            let hosts = &context.directory.get_catalog().hosts;
            let round = (asked_at.as_nanos() / REFUSAL_DELAY.as_nanos()) as usize;
            let first_index = round * SEARCHED_HOST_COUNT % hosts.len().max(1);
            let nodes = hosts.keys().cycle().skip(first_index).take(SEARCHED_HOST_COUNT);
            targets.extend(nodes.map(|&it| (it, SessionId { frontend: it, ..Default::default() })));
        }
        // An open session comes last, because it has the best route.
        let recorded = records.iter().map(|it| it.session).filter(|id| *id != SessionId::default());
        targets.extend(recorded.chain(self.list_open()).map(|id| (id.frontend, id)));
        for (frontend, id) in targets {
            let is_asked = |ClientRecord { client, session, .. }: &ClientRecord| {
                session.frontend == frontend
                    || client.get_process().is_some_and(|_| client.is_guest())
            };
            let asked = records.iter().filter(|record| is_asked(record));
            let clients = Arc::<[_]>::from_iter(asked.map(|record| record.client.clone()));
            if clients.is_empty() {
                continue;
            }
            let message = ControllerMessage::CheckClients { asked_at, clients };
            if frontend.is_frontend() && frontend != context.id && !self.is_live(context.now, id) {
                for node in list_rendezvous_hosts(context.directory.get_catalog(), frontend) {
                    context.send(node, build_message(group, id, message.clone()));
                }
            }
            self.send_message(context, group, id, message);
        }
    }

    pub fn remove_expired(&mut self, context: &Context, group: &Group) {
        let writer = &group.get_config().writer;
        self.sessions.retain(|id, session| {
            let is_needed = session.is_open() || Some(*id) == writer.get_holder_session();
            let timeout = if is_needed { SESSION_TIMEOUT } else { READER_SETTLE_TIME };
            if context.get_elapsed(session.heard_at) <= timeout {
                return true;
            }
            if session.is_open() {
                session.report = Arc::default();
            }
            // Its `sequence` keeps a delayed report from removing the record.
            writer.readers.iter().any(|reader| reader.session == *id)
        });
    }
}
