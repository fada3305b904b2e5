//! The frontend role: it holds each client request until it is answered. It has no durable state.

mod connection;
mod connections;
mod departures;
mod failover;
mod pieces;
mod queue;
mod restart;
mod session;
mod windows;

use std::{collections::BTreeMap, mem, sync::Arc};

pub(crate) use self::failover::Suspicions;
pub use self::restart::SavedFrontend;
use self::session::Session;
use crate::{
    AttachmentStatus, ClientCheck, ClientId, ClientState, ClientStates, CloseKind, ConnectionId,
    ControllerMessage, Event, FrontendMessage, IoRequest, MAX_CLIENT_COUNT, Message, NodeId,
    NumberedConnection, SessionAddress, SnapshotSelector, SnapshotState, VolumeConfig, VolumeId,
    Weight, context::Context,
};

#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Frontend {
    /// The node that should run the controllers of the volumes written through here.
    pub preferred_controller: Option<NodeId>,
    sessions: BTreeMap<VolumeId, Session>,
    connections: BTreeMap<ConnectionId, VolumeId>,
    /// The volumes whose session has [`Session::is_dirty`] set.
    dirty: Vec<VolumeId>,
}

impl Frontend {
    pub fn add_connection(
        &mut self,
        context: &mut Context,
        id: ConnectionId,
        identity: NumberedConnection,
        snapshot: Option<SnapshotSelector>,
        config: Arc<VolumeConfig>,
    ) {
        let volume = config.volume;
        let session = self.sessions.entry(volume).or_insert_with(|| Session::new(context, config));
        session.add_connection(context, id, identity, snapshot);
        self.connections.insert(id, volume);
        self.mark_dirty(volume);
    }

    /// Whether the connection's handshake has not been answered.
    pub fn is_opening(&self, id: ConnectionId) -> bool {
        let session = self.connections.get(&id).and_then(|volume| self.sessions.get(volume));
        session.is_some_and(|session| session.connections.is_opening(id))
    }

    pub fn remove_connection(&mut self, context: &Context, id: ConnectionId, kind: CloseKind) {
        if let Some(volume) = self.connections.remove(&id)
            && let Some(session) = self.mark_dirty(volume)
        {
            session.remove_connection(context, id, kind);
        }
    }

    pub fn submit(
        &mut self,
        context: &mut Context,
        id: ConnectionId,
        cookie: u64,
        request: IoRequest,
    ) {
        if let Some(session) = self.find_session(id) {
            session.submit(context, id, cookie, request);
        }
    }

    pub fn confirm_socket(&mut self, context: &mut Context, id: ConnectionId) {
        if let Some(session) = self.find_session(id) {
            session.confirm_socket(context, id);
        }
    }

    pub fn start_draining(&mut self, id: ConnectionId) {
        if let Some(session) = self.find_session(id) {
            session.connections.start_draining(id);
        }
    }

    /// Returns the config of the volume that connection `id` uses, unless all its requests fail.
    pub fn find_config(&self, id: ConnectionId) -> Option<&VolumeConfig> {
        let session = self.sessions.get(self.connections.get(&id)?)?;
        session.connections.is_serving(id).then(|| session.get_config())
    }

    /// Fails its present and future requests, as after a deletion.
    pub fn fail_connection(&mut self, context: &mut Context, id: ConnectionId) {
        if let Some(session) = self.find_session(id) {
            session.fail_connection(context, id);
        }
    }

    pub fn has_session(&self, volume: VolumeId) -> bool {
        self.sessions.contains_key(&volume)
    }

    pub fn check_controller(&mut self, context: &mut Context, volume: VolumeId) {
        if let Some(session) = self.sessions.get_mut(&volume) {
            session.check_controller(context, self.preferred_controller);
        }
    }

    pub fn is_stopped(&self) -> bool {
        self.sessions.values().all(Session::is_stopped)
    }

    fn find_session(&mut self, id: ConnectionId) -> Option<&mut Session> {
        self.mark_dirty(*self.connections.get(&id)?)
    }

    pub fn handle_message(
        &mut self,
        context: &mut Context,
        from: NodeId,
        address: SessionAddress,
        message: ControllerMessage,
    ) {
        let preferred = self.preferred_controller;
        if let ControllerMessage::CheckClients { asked_at, clients } = message {
            let check = ClientCheck { next_hop: from, address, asked_at, clients };
            context.events.push_back(Event::CheckClients(check));
        } else if let Some(session) = self.mark_dirty(address.volume) {
            session.handle_message(context, from, address, message, preferred);
        }
    }

    /// Has the volume's session, if there is one, flushed in this poll.
    pub fn mark_dirty(&mut self, volume: VolumeId) -> Option<&mut Session> {
        let session = self.sessions.get_mut(&volume)?;
        if !mem::replace(&mut session.is_dirty, true) {
            self.dirty.push(volume);
        }
        Some(session)
    }

    /// Returns the connections whose handshake must look their name up again.
    pub fn handle_deletion(
        &mut self,
        context: &mut Context,
        volume: VolumeId,
    ) -> Vec<ConnectionId> {
        let Some(session) = self.sessions.get_mut(&volume) else { return Vec::new() };
        let opening = session.handle_deletion(context);
        self.connections.retain(|id, _| !opening.contains(id));
        opening
    }

    pub fn handle_link_change(&mut self, node: NodeId) {
        self.sessions.values_mut().for_each(|session| session.handle_link_change(node));
    }

    pub fn flush(&mut self, context: &mut Context) {
        self.dirty.sort_unstable();
        for volume in self.dirty.drain(..) {
            if let Some(session) = self.sessions.get_mut(&volume) {
                session.is_dirty = false;
                session.flush(context, self.preferred_controller);
            }
        }
    }

    pub fn tick(&mut self, context: &mut Context, is_report_due: bool) {
        self.sessions.retain(|_, session| !session.is_finished(context));
        for session in self.sessions.values_mut() {
            session.tick(context, self.preferred_controller, is_report_due);
        }
    }

    pub fn answer_client_check(
        &self,
        context: &mut Context,
        check: ClientCheck,
        mut get_state: impl FnMut(&ClientId) -> ClientState,
    ) {
        let ClientCheck { next_hop, address, asked_at, clients } = check;
        let session = self.sessions.get(&address.volume);
        let leaving = Vec::from_iter(session.into_iter().flat_map(Session::list_leaving_clients));
        let find_state = |client: &ClientId| {
            // The kernel's NBD client keeps the socket of a process that has exited.
            let state = match session.is_some_and(|it| it.connections.is_connected(client)) {
                true => ClientState::Connected,
                false if leaving.iter().any(|other| other.may_be(client)) => return None,
                false => get_state(client),
            };
            Some((client.clone(), state))
        };
        let mut states = Vec::from_iter(clients.iter().filter_map(find_state));
        states.sort_by_key(|(_, it)| !matches!(it, ClientState::Exited | ClientState::OtherBoot));
        states.truncate(MAX_CLIENT_COUNT);
        let (incarnation, machine) = (context.frontend_incarnation, context.machine);
        let plain_session = session.filter(|it| it.connections.has_plain_tool()).map(|it| it.id);
        let answer = ClientStates { asked_at, incarnation, machine, states, plain_session };
        context
            .send(next_hop, Message::ToController(address, FrontendMessage::ClientStates(answer)));
    }

    pub fn get_snapshots(&self, volume: VolumeId) -> Option<&SnapshotState> {
        self.sessions.get(&volume).map(Session::get_snapshots)
    }

    pub fn get_weight(&self, volume: VolumeId) -> Option<Weight> {
        self.sessions.get(&volume).map(Session::get_weight)
    }

    pub fn list_statuses(
        &self,
        context: &Context,
        first_volume: VolumeId,
    ) -> impl Iterator<Item = AttachmentStatus> {
        let statuses = self.sessions.range(first_volume..).map(|(_, it)| it.build_status(context));
        statuses.filter(|status| status.connection_count > 0)
    }
}
