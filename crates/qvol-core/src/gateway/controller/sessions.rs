//! The frontends that use the volume, the messages to them, and where the controller belongs.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use super::replication::{Follower, Group, Replication};
use crate::{
    ClientId, ConnectedClient, ControllerMessage, Epoch, Location, MachineId, Message, NodeId,
    SessionAddress, SessionId, SessionReport, SessionStatus, WriterStatus,
    context::Context,
    flow::Exchange,
    gateway::rendezvous::list_rendezvous_hosts,
    timing::{CONNECTED_TIMEOUT, READER_SETTLE_TIME, STARTUP_GRACE},
};

const MAX_SESSION_COUNT: usize = 4096;
/// The wait before the controller returns after one failover. Each further failover doubles it.
const RETURN_DELAY: Duration = Duration::from_secs(2);
const OVERLOADED_RETURN_DELAY: Duration = Duration::from_secs(8);
const MAX_RETURN_DELAY: Duration = Duration::from_secs(64);
const INVITATION_INTERVAL: Duration = Duration::from_secs(1);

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

fn build_message(group: &Group, attachment: SessionId, message: ControllerMessage) -> Message {
    let config = group.get_config();
    let address = SessionAddress {
        volume: config.volume,
        epoch: config.version.epoch,
        attachment,
        writer_generation: config.writer_generation,
    };
    Message::ToFrontend(address, message)
}

#[derive(Clone, Debug, Hash)]
struct Session {
    /// The frontend itself, or the member that relays for it.
    next_hop: NodeId,
    report: Arc<SessionReport>,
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
}

impl Sessions {
    pub fn new(previous_epoch: Epoch, now: Duration) -> Self {
        let predecessor = (previous_epoch.number > 0).then_some(previous_epoch.node);
        Self { sessions: BTreeMap::new(), predecessor, started_at: now, invited_at: None }
    }

    /// Whether frontends may not have found this controller and reported their clients yet.
    pub fn is_new(&self, context: &Context) -> bool {
        context.get_elapsed(self.started_at) < context.settings.failure_timeout
    }

    pub fn has_predecessor(&self) -> bool {
        self.predecessor.is_some()
    }

    /// Returns false if there is no room for the session.
    pub fn record_message(&mut self, attachment: SessionId, from: NodeId, now: Duration) -> bool {
        if self.sessions.len() >= MAX_SESSION_COUNT && !self.contains(attachment) {
            return false;
        }
        let session = self.sessions.entry(attachment).or_insert_with(|| Session {
            next_hop: from,
            report: Arc::default(),
            opened_at: now,
            heard_at: now,
        });
        (session.next_hop, session.heard_at) = (from, now);
        true
    }

    /// Returns whether the clients or the claims have changed.
    pub fn record_report(&mut self, attachment: SessionId, report: &Arc<SessionReport>) -> bool {
        self.sessions.get_mut(&attachment).is_some_and(|session| {
            let old = std::mem::replace(&mut session.report, report.clone());
            old.clients != report.clients || old.claims != report.claims
        })
    }

    pub fn contains(&self, attachment: SessionId) -> bool {
        self.sessions.contains_key(&attachment)
    }

    pub fn get_age(&self, context: &Context, attachment: SessionId) -> Duration {
        self.sessions
            .get(&attachment)
            .map_or(Duration::ZERO, |it| context.get_elapsed(it.opened_at))
    }

    pub fn has_claim(&self, attachment: SessionId) -> bool {
        self.sessions.get(&attachment).is_some_and(|session| !session.report.claims.is_empty())
    }

    pub fn has_remote(&self, context: &Context) -> bool {
        self.list_open().any(|attachment| attachment.frontend != context.id)
    }

    pub fn has_open(&self) -> bool {
        self.list_open().next().is_some()
    }

    fn list_open(&self) -> impl Iterator<Item = SessionId> {
        self.sessions.iter().filter(|(_, session)| session.is_open()).map(|(id, _)| *id)
    }

    pub fn list_reports(&self) -> impl Iterator<Item = (SessionId, &SessionReport)> + Clone {
        self.sessions.iter().map(|(attachment, session)| (*attachment, &*session.report))
    }

    /// Returns the clients that are not silent, of the frontends that have missed at most one report.
    pub fn list_live_clients(
        &self,
        now: Duration,
    ) -> impl Iterator<Item = (SessionId, MachineId, &ConnectedClient)> {
        let live =
            self.sessions.iter().filter(move |(_, it)| now < it.heard_at + CONNECTED_TIMEOUT);
        live.flat_map(|(attachment, Session { report, .. })| {
            let clients = report.clients.iter().filter(|connected| !connected.is_silent);
            clients.map(|connected| (*attachment, report.machine, connected))
        })
    }

    pub fn has_live_client(&self, now: Duration, client: &ClientId) -> bool {
        self.list_live_clients(now).any(|(.., it)| it.client.may_be(client))
    }

    /// Returns the next hop of each session of `frontend` that has missed at most one report.
    fn list_next_hops(&self, now: Duration, frontend: NodeId) -> impl Iterator<Item = NodeId> {
        let live = self.sessions.iter().filter(move |(attachment, session)| {
            attachment.frontend == frontend && now < session.heard_at + CONNECTED_TIMEOUT
        });
        live.map(|(_, session)| session.next_hop)
    }

    /// Whether `from` relays for a `frontend` whose reports take another path, and so may have overtaken it.
    pub fn is_outdated_relay(&self, now: Duration, frontend: NodeId, from: NodeId) -> bool {
        let next_hops = Vec::from_iter(self.list_next_hops(now, frontend));
        from != frontend && !next_hops.is_empty() && !next_hops.contains(&from)
    }

    pub fn list_frontends(&self) -> Vec<NodeId> {
        let mut frontends = Vec::from_iter(self.list_open().map(|attachment| attachment.frontend));
        frontends.dedup();
        frontends
    }

    pub fn list_connected_clients(&self) -> Vec<ClientId> {
        let clients = self.list_reports().flat_map(|(_, report)| &report.clients);
        clients.map(|connected| connected.client.clone()).collect()
    }

    pub fn send_message(
        &self,
        context: &mut Context,
        group: &Group,
        attachment: SessionId,
        message: ControllerMessage,
    ) {
        let next_hop =
            self.sessions.get(&attachment).map_or(attachment.frontend, |session| session.next_hop);
        context.send(next_hop, build_message(group, attachment, message));
    }

    /// Tells those who may be waiting for a controller.
    pub fn announce_location(&self, context: &mut Context, group: &Group, location: &Location) {
        let writer = group.get_config().writer.as_ref().map(|writer| writer.attachment.frontend);
        for node in [Some(context.id), writer, self.predecessor].into_iter().flatten() {
            context.send(node, Message::Location(location.clone()));
        }
    }

    /// Stays silent without progress, which makes the frontend look for a successor. The controller
    /// invites no successor unless it `may_move`.
    pub fn send_status(
        &mut self,
        context: &mut Context,
        replication: &Replication,
        attachment: SessionId,
        may_move: bool,
        is_writer_connected_elsewhere: bool,
    ) {
        let group = replication.get_group();
        let Some(config) =
            group.get_committed_config().filter(|_| replication.has_progress(context))
        else {
            return;
        };
        let is_invitation = may_move && self.should_invite(context, group, attachment);
        if is_invitation {
            self.invited_at = Some(context.now);
        }
        let commit_index = replication.get_log().get_commit_index();
        let writer = WriterStatus { commit_index, is_writer_connected_elsewhere };
        let status = SessionStatus { config: config.clone(), is_invitation, writer };
        self.send_message(context, group, attachment, ControllerMessage::Status(status));
    }

    /// The controller belongs on the node that the writer, or else the sole reader, prefers.
    fn should_invite(&self, context: &Context, group: &Group, attachment: SessionId) -> bool {
        let Some(session) = self.sessions.get(&attachment) else { return false };
        let config = group.get_config();
        let is_owner = match &config.writer {
            Some(writer) => writer.attachment == attachment,
            None => {
                self.list_open().count() == 1
                    && context.get_elapsed(session.opened_at) >= READER_SETTLE_TIME
            }
        };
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
        is_owner
            && !(is_starting && config.failover_streak > 0)
            && session.is_open()
            && session.report.preferred_controller.is_some_and(|node| {
                // Its next pause would cause the next failover.
                node != context.id
                    && !(config.failover_streak > 0 && has_paused_recently(context, group, node))
            })
            && group.is_settled()
            && context.get_elapsed(self.started_at) >= return_delay
            && self.invited_at.is_none_or(|at| context.get_elapsed(at) >= INVITATION_INTERVAL)
    }

    /// Asks whether recorded clients are dead: each one's last frontend, those with a connection, and
    /// this node, whose machine may be that of a frontend that has ended.
    pub fn send_client_checks(
        &self,
        context: &mut Context,
        group: &Group,
        checks: &[(&ClientId, Option<SessionId>)],
    ) {
        if checks.is_empty() {
            return;
        }
        let mut targets: BTreeMap<NodeId, (SessionId, Vec<ClientId>)> = BTreeMap::new();
        for (client, attachment) in checks {
            if let Some(attachment) = *attachment {
                let target = targets.entry(attachment.frontend).or_insert((attachment, Vec::new()));
                target.1.push(ClientId::clone(client));
            }
        }
        let all_clients: Arc<[ClientId]> = checks.iter().map(|check| check.0.clone()).collect();
        let own_attachment = SessionId { frontend: context.id, ..Default::default() };
        targets.insert(context.id, (own_attachment, all_clients.to_vec()));
        if let Some(frontend) = group.get_config().writer.as_ref().map(|it| it.attachment.frontend)
            && frontend.is_frontend()
            && self.list_next_hops(context.now, frontend).next().is_none()
            && let Some((attachment, clients)) = targets.get(&frontend)
        {
            let message = ControllerMessage::CheckClients(clients.as_slice().into());
            for node in list_rendezvous_hosts(context.directory.get_catalog(), frontend) {
                context.send(node, build_message(group, *attachment, message.clone()));
            }
        }
        for attachment in self.list_open() {
            targets.remove(&attachment.frontend);
            let message = ControllerMessage::CheckClients(all_clients.clone());
            self.send_message(context, group, attachment, message);
        }
        for (attachment, clients) in targets.into_values() {
            let message = ControllerMessage::CheckClients(clients.into());
            self.send_message(context, group, attachment, message);
        }
    }

    pub fn remove_expired(&mut self, context: &Context, group: &Group) {
        let writer = group.get_config().writer.as_ref().map(|writer| writer.attachment);
        self.sessions.retain(|attachment, session| {
            let is_needed = session.is_open() || Some(*attachment) == writer;
            let timeout =
                if is_needed { context.settings.writer_timeout } else { READER_SETTLE_TIME };
            context.get_elapsed(session.heard_at) <= timeout
        });
    }
}
