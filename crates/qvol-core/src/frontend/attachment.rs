//! One frontend's use of one volume: its connections, its route to the controller, and its claim to
//! be the writer.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use super::queue::RequestQueue;
use crate::{
    AttachmentId, AttachmentReport, AttachmentStatus, ClientId, ConnectionId, ControllerMessage,
    Epoch, Event, FrontendMessage, IoError, IoRequest, Message, NodeId, SessionAddress,
    SessionStatus, VolumeConfig, VolumeLocation, WriterRequest,
    context::Context,
    controller::MAX_CLIENT_COUNT,
    timing::{Backoff, LEASE_INTERVAL, RETRANSMIT_INTERVAL, from_millis},
};

/// A controller that misses one status by this margin is looked for among the members.
const STATUS_TIMEOUT: Duration = from_millis(400);
/// A closed attachment stays this long, in case a request to become the writer is still on its way.
const LINGER_TIME: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum WriterState {
    Reader,
    Writer,
    /// No write is in flight, and none starts until the role has been released.
    Releasing,
}

#[derive(Clone, Debug, Hash)]
struct Connection {
    client: ClientId,
    /// Set until the handshake ends.
    opening_since: Option<Duration>,
    /// The client is among the writer's, so its writes may start.
    may_write: bool,
    /// Answers every request. The connection stays open, or its client would reconnect and resend.
    error: Option<IoError>,
}

#[derive(Clone, Debug, Hash)]
pub(crate) struct Attachment {
    id: AttachmentId,
    /// From the controller's last status, or from a member until there is one.
    config: Arc<VolumeConfig>,
    connections: BTreeMap<ConnectionId, Connection>,
    closed_at: Duration,
    queue: RequestQueue,

    writer_state: WriterState,
    must_release: bool,
    dead_clients: Vec<ClientId>,
    /// Since when another frontend has been seen to hold, or to be promised, the writer's role.
    blocked_since: Option<Duration>,

    /// The controller that requests go to.
    epoch: Option<Epoch>,
    /// The member that relays, while the controller cannot be reached directly.
    relay: Option<NodeId>,
    /// The last status under `epoch`. Nothing is sent to a controller before its first.
    status_at: Option<Duration>,
    /// When the current path to the controller was chosen, or last carried a status.
    path_at: Duration,
    last_report: Option<AttachmentReport>,
    report_backoff: Backoff,
    needs_retransmit: bool,
}

impl Attachment {
    pub fn new(context: &mut Context, config: Arc<VolumeConfig>) -> Self {
        Self {
            id: allocate_id(context),
            config,
            connections: BTreeMap::new(),
            closed_at: context.now,
            queue: RequestQueue::default(),
            writer_state: WriterState::Reader,
            must_release: false,
            dead_clients: Vec::new(),
            blocked_since: None,
            epoch: None,
            relay: None,
            status_at: None,
            path_at: context.now,
            last_report: None,
            report_backoff: Backoff::default(),
            needs_retransmit: false,
        }
    }

    pub fn get_config(&self) -> &VolumeConfig {
        &self.config
    }

    pub fn add_connection(&mut self, context: &Context, id: ConnectionId, client: ClientId) {
        let connection =
            Connection { client, opening_since: Some(context.now), may_write: false, error: None };
        self.connections.insert(id, connection);
        self.last_report = None;
    }

    pub fn remove_connection(&mut self, context: &Context, id: ConnectionId) {
        self.connections.remove(&id);
        self.queue.remove_connection(id);
        self.closed_at = context.now;
    }

    pub fn submit(
        &mut self,
        context: &mut Context,
        id: ConnectionId,
        cookie: u64,
        request: IoRequest,
    ) {
        let Some(connection) = self.connections.get(&id) else { return };
        let is_write = matches!(request, IoRequest::Write { .. } | IoRequest::Zero { .. });
        let is_fenced = is_write
            && self.status_at.is_some()
            && self.config.fenced_clients.contains(&connection.client);
        match connection.error.or(is_fenced.then_some(IoError::NotWriter)) {
            Some(error) => context.events.push_back(Event::Completed {
                connection: id,
                cookie,
                result: Err(error),
            }),
            None => self.queue.submit(context, id, cookie, request, self.config.size_bytes),
        }
    }

    pub fn forget_client(&mut self, client: &ClientId) {
        if self.config.fenced_clients.contains(client) && !self.dead_clients.contains(client) {
            self.dead_clients.push(client.clone());
        }
    }

    pub fn is_finished(&self, context: &Context) -> bool {
        self.connections.is_empty()
            && (self.config.is_deleted
                || (self.writer_state == WriterState::Reader
                    && context.get_elapsed(self.closed_at) > LINGER_TIME))
    }

    /// Fails the open connections, and returns those whose handshake must look the name up again.
    pub fn handle_deletion(&mut self, context: &mut Context) -> Vec<(ConnectionId, ClientId)> {
        Arc::make_mut(&mut self.config).is_deleted = true;
        self.fail_connections(context, IoError::Deleted, |_, _| true);
        let opening =
            self.connections.extract_if(.., |_, connection| connection.opening_since.is_some());
        opening.map(|(id, connection)| (id, connection.client)).collect()
    }

    /// `must_fail` has to hold for every connection with an unanswered write.
    fn fail_connections(
        &mut self,
        context: &mut Context,
        error: IoError,
        must_fail: impl Fn(&ConnectionId, &Connection) -> bool,
    ) {
        for (id, connection) in &mut self.connections {
            if connection.opening_since.is_none() && must_fail(id, connection) {
                connection.error = Some(error);
                self.queue.fail_connection(context, *id, error);
            }
        }
        self.queue.abandon_writes();
    }

    /// Takes a message from the controller. `preferred` is the node that should run the controller.
    pub fn handle_message(
        &mut self,
        context: &mut Context,
        from: NodeId,
        address: SessionAddress,
        message: ControllerMessage,
        preferred: Option<NodeId>,
    ) {
        if address.attachment != self.id || Some(address.epoch) != self.epoch {
            return;
        }
        match message {
            ControllerMessage::Reply { number, result } => {
                self.queue.handle_reply(context, number, result)
            }
            ControllerMessage::NotPending { number } => {
                self.queue.mark_lost(number);
                self.needs_retransmit = true;
            }
            ControllerMessage::Status(status) => {
                if from == address.epoch.node && self.relay.take().is_some() {
                    self.restart_requests();
                }
                if status.is_invitation
                    && let Some(node) = self.choose_controller(context, preferred)
                {
                    context.send(node, Message::TakeOver(status.config.clone()));
                }
                self.handle_status(context, status);
            }
        }
    }

    fn handle_status(&mut self, context: &mut Context, status: SessionStatus) {
        if self.status_at.is_some() && status.config.stamp < self.config.stamp {
            return;
        }
        // Nobody can take the writer's role without a controller, so that time is not a wait for it.
        if self.status_at.is_none_or(|at| context.get_elapsed(at) > context.settings.writer_timeout)
        {
            self.blocked_since = None;
        }
        self.status_at = Some(context.now);
        self.path_at = context.now;
        self.config = status.config;
        self.must_release = status.must_release;
        let config = self.config.clone();
        self.dead_clients.retain(|client| config.fenced_clients.contains(client));

        let writer = config.writer.as_ref().filter(|writer| writer.attachment == self.id);
        match (self.writer_state, writer) {
            (WriterState::Reader, Some(_)) => self.writer_state = WriterState::Writer,
            (WriterState::Writer | WriterState::Releasing, None) => {
                if self.writer_state == WriterState::Writer {
                    tracing::warn!(
                        volume = config.name,
                        "another writer displaced this attachment; its writing clients' requests fail"
                    );
                    // Other clients that only read are not superseded.
                    let writers = self.queue.list_writing_connections();
                    self.fail_connections(context, IoError::NotWriter, |id, connection| {
                        connection.may_write || writers.contains(id)
                    });
                }
                // Under a new id, no delayed request of the old attachment is ever admitted again.
                self.id = allocate_id(context);
                self.writer_state = WriterState::Reader;
                self.last_report = None;
            }
            _ => {}
        }
        for connection in self.connections.values_mut() {
            connection.may_write =
                writer.is_some_and(|writer| writer.clients.contains(&connection.client));
        }
        if writer.is_none() && (config.writer.is_some() || self.must_release) {
            self.blocked_since.get_or_insert(context.now);
        } else {
            self.blocked_since = None;
        }
        if self.blocked_since.is_some() || !config.fenced_clients.is_empty() {
            self.refuse_writes(context);
        }
    }

    /// Fails the writes of fenced clients, and those that have waited `writer_wait` for the writer.
    fn refuse_writes(&mut self, context: &mut Context) {
        let (now, writer_wait) = (context.now, context.settings.writer_wait);
        self.queue.refuse_queued_writes(context, |id, submitted_at| {
            self.blocked_since.is_some_and(|since| now >= since.max(submitted_at) + writer_wait)
                || self.connections.get(&id).is_none_or(|connection| {
                    self.config.fenced_clients.contains(&connection.client)
                })
        });
    }

    /// What was in flight to or from `node` may be lost.
    pub fn handle_link_change(&mut self, node: NodeId) {
        if self.get_next_hop() == Some(node) {
            self.restart_requests();
        }
    }

    fn restart_requests(&mut self) {
        self.queue.mark_unsent();
        self.last_report = None;
    }

    fn get_next_hop(&self) -> Option<NodeId> {
        self.relay.or(self.epoch.map(|epoch| epoch.node))
    }

    /// A standalone frontend that needs a relay wants the controller there.
    fn choose_controller(&self, context: &Context, preferred: Option<NodeId>) -> Option<NodeId> {
        if preferred == Some(context.id) { preferred } else { self.relay.or(preferred) }
    }

    /// Follows the route to a newer controller, and relays if the direct path stays silent.
    fn update_path(&mut self, context: &mut Context) {
        let Some(route) = context.routes.get(self.config.volume) else { return };
        if route.controller > self.epoch {
            self.epoch = route.controller;
            self.relay = None;
            self.status_at = None;
        } else if context.get_elapsed(self.path_at) > context.settings.failure_timeout
            && route.confirmed_at.is_some_and(|at| context.get_elapsed(at) < STATUS_TIMEOUT)
            && route.relay.is_some_and(|relay| relay != context.id)
        {
            self.relay = route.relay;
        } else {
            return;
        }
        self.path_at = context.now;
        self.needs_retransmit = true;
        self.restart_requests();
    }

    /// Sends whatever the inputs since the last call have made possible. Nothing is sent from
    /// elsewhere, so a connection that was closed in the same poll starts nothing.
    pub fn flush(&mut self, context: &mut Context, preferred: Option<NodeId>) {
        if self.config.is_deleted {
            return;
        }
        self.update_path(context);
        self.finish_handshakes(context);
        let Some((epoch, next_hop)) = self.epoch.zip(self.get_next_hop()) else { return };
        if self.status_at.is_some() {
            let address = SessionAddress { volume: self.config.volume, epoch, attachment: self.id };
            let now = context.now;
            let mut send =
                |message| context.send(next_hop, Message::ToController(address, message));
            if std::mem::take(&mut self.needs_retransmit) {
                self.queue.retransmit(now, RETRANSMIT_INTERVAL, &mut send);
            }
            self.queue.start_reads(now, &mut send);
            if self.writer_state == WriterState::Writer && !self.must_release {
                let may_write =
                    |id| self.connections.get(&id).is_some_and(|connection| connection.may_write);
                self.queue.start_writes(now, may_write, &mut send);
            }
        }
        let report = self.build_report(context, preferred);
        if self.last_report.as_ref() != Some(&report) {
            self.report_backoff.reset();
            self.report_backoff.try_attempt(context.now, LEASE_INTERVAL);
            self.send_report(context, report);
        }
    }

    fn finish_handshakes(&mut self, context: &mut Context) {
        for (id, connection) in &mut self.connections {
            // Only a controller knows the size: a member's may be outdated or uncommitted.
            // A reconnecting client resends its writes, and an old copy must not land after them.
            if let Some(since) = connection.opening_since
                && self.status_at >= Some(since)
                && !self.queue.has_orphaned_writes()
            {
                connection.opening_since = None;
                context.events.push_back(Event::Opened {
                    connection: *id,
                    result: Ok(self.config.size_bytes),
                });
            }
        }
    }

    fn build_report(&mut self, context: &Context, preferred: Option<NodeId>) -> AttachmentReport {
        AttachmentReport {
            is_open: !self.connections.is_empty(),
            preferred_controller: self.choose_controller(context, preferred),
            writer_generation: self.config.writer_generation,
            request: self.status_at.and_then(|_| self.choose_writer_request()),
        }
    }

    fn choose_writer_request(&mut self) -> Option<WriterRequest> {
        let mut clients: BTreeSet<&ClientId> = BTreeSet::new();
        if self.connections.values().any(|connection| !connection.may_write) {
            let waiting =
                self.queue.list_waiting_writers().filter_map(|id| self.connections.get(&id));
            clients.extend(
                waiting
                    .filter(|connection| !connection.may_write)
                    .map(|connection| &connection.client),
            );
        }
        let mut writing =
            self.connections.values().filter(|connection| connection.may_write).peekable();
        let is_unused = clients.is_empty() && writing.peek().is_none();
        if self.writer_state == WriterState::Writer
            && (self.must_release || is_unused)
            && !self.queue.has_writes_in_flight()
        {
            self.writer_state = WriterState::Releasing;
        }
        if self.writer_state == WriterState::Releasing {
            return Some(WriterRequest::Release);
        }
        if !clients.is_empty() && !self.must_release {
            clients.extend(writing.map(|connection| &connection.client));
            let clients: Vec<ClientId> =
                clients.into_iter().take(MAX_CLIENT_COUNT).cloned().collect();
            let is_current =
                self.config.writer.as_ref().is_some_and(|writer| {
                    writer.attachment == self.id && writer.clients == clients
                });
            return (!is_current).then_some(WriterRequest::Acquire(clients));
        }
        (!self.dead_clients.is_empty()).then(|| WriterRequest::Unfence(self.dead_clients.clone()))
    }

    fn send_report(&mut self, context: &mut Context, report: AttachmentReport) {
        let Some(epoch) = self.epoch else { return };
        let address = SessionAddress { volume: self.config.volume, epoch, attachment: self.id };
        // The direct copy finds out when the relay is no longer needed.
        for node in [Some(epoch.node), self.relay].into_iter().flatten() {
            context.send(
                node,
                Message::ToController(address, FrontendMessage::Report(Box::new(report.clone()))),
            );
        }
        self.last_report = Some(report);
    }

    /// `is_report_due` is set for all attachments at once, so that their reports share packets.
    pub fn tick(&mut self, context: &mut Context, preferred: Option<NodeId>, is_report_due: bool) {
        if self.config.is_deleted {
            return;
        }
        let has_status = self.status_at.is_some_and(|at| context.get_elapsed(at) < STATUS_TIMEOUT);
        if !has_status {
            context.routes.add_hint(&VolumeLocation::from(&*self.config), context.now);
            // The volume may have moved off every member that this attachment knows.
            let listed = context.directory.get_catalog().volumes.get(&self.config.name);
            if let Some(hint) = listed.filter(|hint| hint.volume == self.config.volume) {
                context.routes.add_hint(hint, context.now);
            }
            context.locate_volume(self.config.volume);
        }
        self.needs_retransmit |= has_status;
        self.flush(context, preferred);
        let Some(report) = self.last_report.clone() else { return };
        let is_urgent = report.request.is_some() || self.status_at.is_none();
        if is_report_due
            || (is_urgent && self.report_backoff.try_attempt(context.now, LEASE_INTERVAL))
        {
            self.send_report(context, report);
        }
    }

    pub fn build_status(&self, context: &Context) -> AttachmentStatus {
        AttachmentStatus {
            volume: self.config.volume,
            name: self.config.name.clone(),
            connection_count: self.connections.len() as u32,
            is_writer: self.writer_state != WriterState::Reader,
            is_displaced: self
                .connections
                .values()
                .any(|connection| connection.error == Some(IoError::NotWriter)),
            oldest_request_age: self
                .queue
                .get_oldest_submission()
                .map(|at| context.get_elapsed(at)),
        }
    }
}

fn allocate_id(context: &mut Context) -> AttachmentId {
    AttachmentId {
        frontend: context.id,
        incarnation: context.incarnation,
        counter: context.allocate_token(),
    }
}
