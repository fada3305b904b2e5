//! The frontend role: it holds each client request until it is answered. It has no durable state.

mod attachment;
mod closed_clients;
mod connections;
mod evicted_writes;
mod foreign_blocks;
mod pieces;
mod probe;
mod queue;
mod recent_writes;
mod reservations;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use self::attachment::Attachment;
use crate::{
    AbsentClients, AttachmentStatus, ClientCheck, ClientId, ClientState, CloseKind, ConnectionId,
    ControllerMessage, Event, FrontendMessage, IoRequest, MAX_CLIENT_COUNT, Message, NodeId,
    SessionAddress, VolumeConfig, VolumeId, Weight, context::Context,
};

#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Frontend {
    /// The node that should run the controllers of the volumes written through here.
    pub preferred_controller: Option<NodeId>,
    attachments: BTreeMap<VolumeId, Attachment>,
    connections: BTreeMap<ConnectionId, VolumeId>,
    dirty: BTreeSet<VolumeId>,
    closed_clients: closed_clients::ClosedClients,
}

impl Frontend {
    pub fn add_connection(
        &mut self,
        context: &mut Context,
        id: ConnectionId,
        client: ClientId,
        is_pinned: bool,
        config: Arc<VolumeConfig>,
    ) {
        let volume = config.volume;
        let attachment =
            self.attachments.entry(volume).or_insert_with(|| Attachment::new(context, config));
        attachment.add_connection(context, id, client, is_pinned);
        self.connections.insert(id, volume);
        self.dirty.insert(volume);
    }

    /// Whether the connection's handshake has not been answered.
    pub fn is_opening(&self, id: ConnectionId) -> bool {
        let attachment = self.connections.get(&id).and_then(|volume| self.attachments.get(volume));
        attachment.is_some_and(|attachment| attachment.connections.is_opening(id))
    }

    pub fn remove_connection(&mut self, context: &Context, id: ConnectionId, kind: CloseKind) {
        if let Some(volume) = self.connections.remove(&id)
            && let Some(attachment) = self.mark_dirty(volume)
        {
            let client = attachment.connections.find_open_client(id).cloned();
            attachment.remove_connection(context, id, kind);
            if let Some(client) = client {
                self.closed_clients.record_close(volume, client, kind);
            }
        }
    }

    pub fn submit(
        &mut self,
        context: &mut Context,
        id: ConnectionId,
        cookie: u64,
        request: IoRequest,
    ) {
        if let Some(attachment) = self.find_attachment(id) {
            attachment.submit(context, id, cookie, request);
        }
    }

    pub fn backdate_request(&mut self, id: ConnectionId, cookie: u64, delay: Duration) {
        if let Some(attachment) = self.find_attachment(id) {
            attachment.queue.backdate_request(id, cookie, delay);
        }
    }

    pub fn reserve_range(&mut self, id: ConnectionId, bytes: std::ops::Range<u64>) {
        if let Some(attachment) = self.find_attachment(id) {
            attachment.queue.reservations.reserve_range(id, bytes);
        }
    }

    pub fn finish_probe(&mut self, id: ConnectionId) {
        if let Some(attachment) = self.find_attachment(id) {
            attachment.connections.finish_probe(id);
        }
    }

    pub fn set_silent(&mut self, id: ConnectionId, is_silent: bool) {
        if let Some(attachment) = self.find_attachment(id) {
            attachment.connections.set_silent(id, is_silent);
        }
    }

    pub fn set_finishing_writes(&mut self, id: ConnectionId, is_finishing: bool) {
        if let Some(attachment) = self.find_attachment(id) {
            attachment.connections.set_finishing_writes(id, is_finishing);
        }
    }

    pub fn is_stopped(&self) -> bool {
        self.attachments.values().all(Attachment::is_stopped)
    }

    fn find_attachment(&mut self, id: ConnectionId) -> Option<&mut Attachment> {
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
        if let ControllerMessage::CheckClients(clients) = message {
            let check = ClientCheck { next_hop: from, address, clients };
            context.events.push_back(Event::CheckClients(check));
        } else if let Some(attachment) = self.mark_dirty(address.volume) {
            attachment.handle_message(context, from, address, message, preferred);
        }
    }

    /// Has the volume's attachment, if there is one, flushed in this poll.
    pub fn mark_dirty(&mut self, volume: VolumeId) -> Option<&mut Attachment> {
        let attachment = self.attachments.get_mut(&volume)?;
        self.dirty.insert(volume);
        Some(attachment)
    }

    /// Returns the connections whose handshake must look their name up again.
    pub fn handle_deletion(
        &mut self,
        context: &mut Context,
        volume: VolumeId,
    ) -> Vec<ConnectionId> {
        let Some(attachment) = self.attachments.get_mut(&volume) else { return Vec::new() };
        let opening = attachment.handle_deletion(context);
        self.connections.retain(|id, _| !opening.contains(id));
        opening
    }

    pub fn handle_link_change(&mut self, node: NodeId) {
        self.attachments.values_mut().for_each(|attachment| attachment.handle_link_change(node));
    }

    pub fn flush(&mut self, context: &mut Context) {
        while let Some(volume) = self.dirty.pop_first() {
            if let Some(attachment) = self.attachments.get_mut(&volume) {
                attachment.flush(context, self.preferred_controller);
            }
        }
    }

    pub fn tick(&mut self, context: &mut Context, is_report_due: bool) {
        self.attachments.retain(|_, attachment| !attachment.is_finished(context));
        for attachment in self.attachments.values_mut() {
            attachment.tick(context, self.preferred_controller, is_report_due);
        }
    }

    pub fn answer_client_check(
        &self,
        context: &mut Context,
        check: ClientCheck,
        mut get_state: impl FnMut(&ClientId) -> ClientState,
    ) {
        let ClientCheck { next_hop, address, clients } = check;
        // The kernel's NBD client keeps the socket of a process that has exited.
        let attachment = self.attachments.get(&address.volume);
        // An answer must not overtake a departure, which tells who inherits the client's fence.
        let is_connected = |client: &ClientId| {
            attachment.is_some_and(|it| {
                it.connections.has_client(client)
                    || (client.has_id() && it.is_client_leaving(client))
            })
        };
        let mut get_state = |client| match get_state(client) {
            ClientState::Running => ClientState::Running,
            state => self.closed_clients.find_state(address.volume, client).unwrap_or(state),
        };
        let unconnected = clients.iter().filter(|client| !is_connected(client));
        let mut states = Vec::from_iter(unconnected.map(|it| (it.clone(), get_state(it))));
        states.sort_by_key(|(_, state)| *state != ClientState::Exited);
        states.truncate(MAX_CLIENT_COUNT);
        if !states.is_empty() {
            let (incarnation, machine) = (context.incarnation, context.machine);
            let message =
                FrontendMessage::AbsentClients(AbsentClients { incarnation, machine, states });
            context.send(next_hop, Message::ToController(address, message));
        }
    }

    pub fn get_weight(&self, volume: VolumeId) -> Option<Weight> {
        self.attachments.get(&volume).map(Attachment::get_weight)
    }

    pub fn list_statuses(&self, context: &Context) -> Vec<AttachmentStatus> {
        let statuses = self.attachments.values().map(|attachment| attachment.build_status(context));
        statuses.filter(|status| status.connection_count > 0).collect()
    }
}
