//! One frontend's use of one volume: its connections, its requests and its route to the controller.

use std::{sync::Arc, time::Duration};

use super::{
    connections::{Connections, RoleView},
    departures::LINGER_TIME,
    failover::{Probe, ProbeAction},
    queue::RequestQueue,
    restart::SavedSession,
};
use crate::{
    AttachmentStatus, ClientId, CloseKind, ConnectionId, ControllerMessage, Epoch, Event,
    FrontendMessage, IoRequest, Location, Message, NodeId, NumberedConnection, SessionAddress,
    SessionId, SessionReport, SessionStatus, SnapshotSelector, SnapshotState, VolumeConfig,
    VolumeLocation, Weight,
    context::{Context, Timer},
    flow::Backoff,
    timing::{LEASE_INTERVAL, RETRANSMIT_INTERVAL, from_millis},
};

/// A controller that misses one status by this margin is looked for among the members.
const STATUS_TIMEOUT: Duration = from_millis(400);
/// Outlasts a takeover: an abandoned volume whose majority has returned serves those who pin its id.
const ABANDONMENT_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, Hash)]
pub(crate) struct Session {
    pub(super) id: SessionId,
    /// From the controller's last status, or from a member until there is one.
    config: Arc<VolumeConfig>,
    /// The deletion is committed. A member's `config.is_deleted` may never be.
    is_deleted: bool,
    pub(super) connections: Connections,
    /// It has had input since its last flush.
    pub(super) is_dirty: bool,
    closed_at: Duration,
    queue: RequestQueue,

    /// The controller that requests go to.
    epoch: Option<Epoch>,
    /// The member that relays, while the controller cannot be reached directly.
    relay: Option<NodeId>,
    /// The last status under `epoch`. Nothing is sent to a controller before its first.
    status_at: Option<Duration>,
    /// The last status under any epoch.
    answered_at: Duration,
    /// When the current path to the controller was chosen, or last carried a status.
    path_at: Duration,
    /// `None` if a report must be sent at once.
    last_report: Option<Arc<SessionReport>>,
    /// Of `last_report`.
    report_sequence: u64,
    report_backoff: Backoff,
    needs_retransmit: bool,
    resigned_epoch: Option<Epoch>,
    takeover_request_count: u8,
    probe: Probe,
}

impl Session {
    pub fn new(context: &mut Context, config: Arc<VolumeConfig>) -> Self {
        Self {
            id: SessionId {
                frontend: context.id,
                incarnation: context.frontend_incarnation,
                counter: context.allocate_token(),
            },
            config,
            is_deleted: false,
            connections: Connections::default(),
            is_dirty: false,
            closed_at: context.now,
            queue: RequestQueue::default(),
            epoch: None,
            relay: None,
            status_at: None,
            answered_at: context.now,
            path_at: context.now,
            last_report: None,
            report_sequence: 0,
            report_backoff: Backoff::default(),
            needs_retransmit: false,
            resigned_epoch: None,
            takeover_request_count: 0,
            probe: Probe::default(),
        }
    }

    pub(super) fn is_quiescent(&self) -> bool {
        self.queue.is_empty()
    }

    pub(super) fn has_orphaned_writes(&self) -> bool {
        self.queue.has_orphaned_writes()
    }

    pub(super) fn find_oldest_pieces(&self) -> Option<(Duration, usize)> {
        self.queue.find_oldest_pieces()
    }

    pub(super) fn save(&self) -> SavedSession {
        let [read_count, write_count] = self.queue.get_counts();
        SavedSession {
            id: self.id,
            config: self.config.clone(),
            is_deleted: self.is_deleted,
            epoch: self.epoch,
            relay: self.relay,
            has_status: self.status_at.is_some(),
            report_sequence: self.report_sequence,
            read_count,
            write_count,
            connections: self.connections.save(),
            departures: self.connections.departures.save(),
        }
    }

    pub(super) fn restore(context: &mut Context, saved: SavedSession) -> Self {
        let config = saved.config.clone();
        // The route leads on if the controller has moved meanwhile.
        let location = Location { config, is_committed: saved.is_deleted, has_controller: false };
        context.routes.learn(context.id, &location, context.now);
        let mut session = Self {
            id: saved.id,
            is_deleted: saved.is_deleted,
            connections: Connections::restore(saved.connections, saved.departures),
            queue: RequestQueue::from_counts([saved.read_count, saved.write_count]),
            epoch: saved.epoch,
            relay: saved.relay,
            status_at: saved.has_status.then_some(context.now),
            report_sequence: saved.report_sequence,
            ..Self::new(context, saved.config)
        };
        if saved.has_status {
            context.routes.record_session_config(&session.config, context.now);
            let view = RoleView { session: session.id, config: &session.config };
            session.connections.apply_config(context, &mut session.queue, view);
        }
        session
    }

    pub fn add_connection(
        &mut self,
        context: &Context,
        id: ConnectionId,
        identity: NumberedConnection,
        snapshot: Option<SnapshotSelector>,
    ) {
        self.connections.add(context.now, id, identity, snapshot);
        self.last_report = None;
    }

    pub fn remove_connection(&mut self, context: &Context, id: ConnectionId, kind: CloseKind) {
        self.connections.remove(context.now, id, kind);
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
        match self.connections.admit_request(id, request.is_write()) {
            Ok(Some(source)) => {
                self.queue.submit(context, source, cookie, request, self.config.size_bytes)
            }
            Ok(None) => {}
            Err(error) => context.events.push_back(Event::Completed {
                connection: id,
                cookie,
                result: Err(error),
            }),
        }
    }

    pub fn confirm_socket(&mut self, context: &mut Context, id: ConnectionId) {
        let view = RoleView { session: self.id, config: &self.config };
        self.connections.confirm_socket(context, &mut self.queue, view, id);
    }

    /// Returns the clients that have left, and whose last writes or departure have yet to take effect.
    pub fn list_leaving_clients(&self) -> impl Iterator<Item = &ClientId> {
        self.connections.list_leaving_clients(RoleView { session: self.id, config: &self.config })
    }

    pub fn is_finished(&self, context: &Context) -> bool {
        self.connections.get_count() == 0
            && (self.is_deleted
                || (self.connections.departures.is_empty()
                    && !self.queue.has_orphaned_writes()
                    && self.config.writer.find_unrecorded_readers(self.id).is_none()
                    && context.get_elapsed(self.closed_at) > LINGER_TIME))
    }

    /// Whether the config no longer records the clients that have left, or that end with this process.
    pub fn is_stopped(&self) -> bool {
        self.is_deleted
            || (self.list_leaving_clients().next().is_none()
                && self.config.writer.find_unrecorded_readers(self.id).is_none_or(|it| it.has_id)
                && !self.config.writer.has_plain_reader(self.id))
    }

    /// Fails the open connections, and returns those whose handshake must look the name up again.
    pub fn handle_deletion(&mut self, context: &mut Context) -> Vec<ConnectionId> {
        self.is_deleted = true;
        self.connections.handle_deletion(context, &mut self.queue)
    }

    /// Fails the open connections if no controller answers. Later ones may open, if a majority returns.
    pub fn handle_abandonment(&mut self, context: &mut Context) {
        if context.get_elapsed(self.answered_at) >= ABANDONMENT_TIMEOUT {
            self.connections.fail_open_connections(context, &mut self.queue);
        }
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
        if address.session != self.id || Some(address.epoch) != self.epoch {
            return;
        }
        if context.id.is_frontend() && address.epoch.node != context.id {
            self.probe.record_message(context.now, self.queue.get_oldest_submission());
        }
        match message {
            ControllerMessage::Reply { number, result } => {
                self.queue.handle_reply(context, number, result)
            }
            ControllerMessage::NotPending { number } => {
                self.queue.mark_lost(number);
                self.queue.mark_dropped(context.now, number);
                self.needs_retransmit = true;
            }
            ControllerMessage::Numbered { token, number, snapshot_sequence } => {
                self.connections.set_number(context, token, number, snapshot_sequence)
            }
            ControllerMessage::Refused { connection, refusal } => {
                let view = RoleView { session: self.id, config: &self.config };
                self.connections.handle_refusal(
                    context,
                    &mut self.queue,
                    view,
                    connection,
                    refusal,
                );
            }
            ControllerMessage::Reconnect { connection } => {
                self.connections.close_guest(context, &mut self.queue, connection)
            }
            ControllerMessage::CheckClients { .. } => {}
            // The delete may have fenced the writer too, whose requests must not fail with EPERM.
            ControllerMessage::Status(SessionStatus { config, .. }) if config.is_deleted => {
                let location = Location { config, is_committed: true, has_controller: false };
                context.send(context.id, Message::Location(location));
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
                self.handle_status(context, status, preferred);
            }
        }
    }

    fn handle_status(
        &mut self,
        context: &mut Context,
        status: SessionStatus,
        preferred: Option<NodeId>,
    ) {
        if self.status_at.is_some() && status.config.version < self.config.version {
            return;
        }
        let is_repeated = self.status_at.is_some() && status.config == self.config;
        if let Some((epoch, previous_at)) = self.epoch.zip(self.status_at.replace(context.now))
            && self.relay.is_none()
        {
            context.latencies.record_renewal(epoch, previous_at, context.now);
            self.probe.record_status(context, epoch.node);
        }
        (self.path_at, self.answered_at) = (context.now, context.now);
        let controller = self.choose_controller(context, preferred);
        if is_repeated
            && self.find_settled_report().is_some_and(|it| it.preferred_controller == controller)
            && self.connections.is_settled()
        {
            return;
        }
        let old_config = std::mem::replace(&mut self.config, status.config);
        if old_config.writer.generation != self.config.writer.generation {
            self.last_report.take_if(|report| report.has_requests());
        }
        // The controller has dropped the reads that a fenced client might have sent.
        if old_config.writer.fence_generation != self.config.writer.fence_generation {
            self.queue.mark_unsent();
            self.needs_retransmit = true;
        }
        let view = RoleView { session: self.id, config: &self.config };
        self.connections.apply_config(context, &mut self.queue, view);
    }

    /// Returns the last report, if it asks for nothing and no connection has changed since.
    fn find_settled_report(&self) -> Option<&SessionReport> {
        self.last_report.as_deref().filter(|it| !it.has_requests() && !self.connections.is_changed)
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
        let node = if preferred == Some(context.id) { preferred } else { self.relay.or(preferred) };
        node.filter(|node| !context.is_impaired(*node) && context.now >= context.resuming_until)
    }

    /// The controller of `epoch` has no route to a quorum.
    pub fn handle_resignation(&mut self, context: &mut Context, epoch: Epoch) {
        self.resigned_epoch = Some(epoch);
        self.replace_impaired_controller(context);
    }

    /// Asks one voter after another to take over from a controller whose paths complete no data. An
    /// invitation would have to come over those paths.
    fn replace_impaired_controller(&mut self, context: &mut Context) {
        let epoch = self.config.version.epoch;
        let is_usable = |node| {
            !context.is_impaired(node) && (node != epoch.node || self.resigned_epoch != Some(epoch))
        };
        let is_writer = self.config.writer.get_holder_session() == Some(self.id);
        if !is_writer || self.epoch != Some(epoch) || is_usable(epoch.node) {
            return;
        }
        let voters = self.config.voters.iter().map(|voter| voter.node);
        let mut successors = voters.filter(|node| is_usable(*node)).cycle();
        if let Some(node) = successors.nth(self.takeover_request_count.into()) {
            self.takeover_request_count = self.takeover_request_count.wrapping_add(1);
            context.send(node, Message::TakeOver(self.config.clone()));
        }
    }

    /// Probes a silent controller, and asks for a successor if it is late. A node's own clients have
    /// their controller with them, and a reader must not move the writer's.
    pub fn check_controller(&mut self, context: &mut Context, preferred: Option<NodeId>) {
        let Some(epoch) = self.epoch.filter(|epoch| epoch.node != context.id) else { return };
        if !context.id.is_frontend()
            || self.status_at.is_none()
            || self.relay.is_some()
            || self.config.writer.get_holder_session().is_some_and(|holder| holder != self.id)
        {
            return;
        }
        match self.probe.advance(context, epoch.node, self.queue.get_oldest_submission()) {
            Some(ProbeAction::SendProbe) => {
                if let Some(report) = self.last_report.clone() {
                    self.send_report(context, report);
                }
            }
            Some(ProbeAction::FailOver(index)) => {
                let voters = self.config.voters.iter().map(|voter| voter.node);
                let others = voters.filter(|node| Some(*node) != preferred);
                let mut successors = Vec::from_iter(preferred.into_iter().chain(others));
                successors.retain(|node| *node != epoch.node);
                // A node that has just resumed may still count as impaired.
                successors.sort_by_key(|node| context.is_impaired(*node));
                if let Some(&node) = successors.iter().cycle().nth(index) {
                    tracing::debug!(volume = self.config.name, %node, "the controller is late");
                    context.send(node, Message::FailOver(self.config.clone()));
                }
            }
            None => {}
        }
        context
            .deadlines
            .set_deadline(Timer::Session(self.config.volume), self.probe.get_deadline());
    }

    /// A relay that has never answered may have been cut off together with this frontend.
    fn get_path_timeout(&self, context: &Context, next_relay: Option<NodeId>) -> Duration {
        let is_unproven = self.relay.is_some() && self.status_at < Some(self.path_at);
        match self.epoch.filter(|_| self.relay.is_none()) {
            Some(epoch) => context.latencies.get_failure_timeout(epoch),
            None if is_unproven && next_relay != self.relay => context.settings.failure_timeout / 2,
            None => context.settings.failure_timeout,
        }
    }

    /// Follows the route to a newer controller, and relays if the direct path stays silent.
    fn update_path(&mut self, context: &mut Context, preferred: Option<NodeId>) {
        let Some(route) = context.routes.get(self.config.volume) else { return };
        if route.controller > self.epoch {
            self.epoch = route.controller;
            (self.status_at, self.probe) = (None, Probe::default());
            // Nobody can dial a standalone frontend, and only its members are sure to have a link.
            let needs_relay =
                self.epoch.is_some_and(|it| it.node.is_frontend() && it.node != context.id);
            self.relay = route.relay.filter(|relay| needs_relay && *relay != context.id);
            // An earlier process of this gateway ran that controller, so its lease need not run out,
            // and no disk here has to open first.
            if preferred == Some(context.id)
                && let Some(config) = route.config.clone()
                && config.version.epoch.node == context.id
                && config.version.epoch.incarnation != context.incarnation
            {
                context.send(context.id, Message::FailOver(config));
            }
        // No path's timeout is below half of `failure_timeout`, which spares a steady flush the lookup.
        } else if context.get_elapsed(self.path_at) > context.settings.failure_timeout / 2
            && route.confirmed_at.is_some_and(|at| context.get_elapsed(at) < STATUS_TIMEOUT)
            && route.relay.is_some_and(|relay| relay != context.id)
            && context.get_elapsed(self.path_at) > self.get_path_timeout(context, route.relay)
            && self.epoch.is_some_and(|epoch| epoch.node != context.id || !context.id.is_frontend())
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
        if self.is_deleted {
            return;
        }
        self.update_path(context, preferred);
        let view = RoleView { session: self.id, config: &self.config };
        let is_changed = self.connections.is_changed;
        if is_changed {
            self.connections.advance_requests(context, &mut self.queue, view, self.status_at);
        }
        let Some((epoch, next_hop)) = self.epoch.zip(self.get_next_hop()) else { return };
        if self.status_at.is_some() {
            let address = self.build_address(epoch);
            let now = context.now;
            let mut send =
                |message| context.send(next_hop, Message::ToController(address, message));
            if std::mem::take(&mut self.needs_retransmit) {
                self.queue.retransmit(now, RETRANSMIT_INTERVAL, &mut send);
            }
            self.queue.start_reads(now, &mut send);
            if self.connections.is_writer() {
                self.queue.start_writes(now, |id| self.connections.may_write(id), &mut send);
            }
        }
        if !is_changed && self.last_report.is_some() {
            return;
        }
        let report = SessionReport {
            preferred_controller: self.choose_controller(context, preferred),
            machine: context.machine,
            is_stopping: context.is_stopping && !context.is_restarting,
            ..self.connections.build_report(&self.queue, view)
        };
        if self.last_report.as_deref() != Some(&report) {
            self.report_sequence += 1;
            self.report_backoff.reset();
            self.report_backoff.try_attempt(context.now, LEASE_INTERVAL);
            self.send_report(context, Arc::new(report));
        }
    }

    fn build_address(&self, epoch: Epoch) -> SessionAddress {
        let (volume, writer_generation) = (self.config.volume, self.config.writer.generation);
        SessionAddress { volume, epoch, session: self.id, writer_generation }
    }

    fn send_report(&mut self, context: &mut Context, report: Arc<SessionReport>) {
        let Some(epoch) = self.epoch else { return };
        let address = self.build_address(epoch);
        if self.status_at.is_some() && self.relay.is_none() && context.id.is_frontend() {
            self.probe.record_report(context.now);
        }
        // The direct copy finds out when the relay is no longer needed.
        for node in [Some(epoch.node), self.relay].into_iter().flatten() {
            let message =
                FrontendMessage::Report { sequence: self.report_sequence, report: report.clone() };
            context.send(node, Message::ToController(address, message));
        }
        self.last_report = Some(report);
    }

    /// `is_report_due` is set for all sessions at once, so that their reports share packets.
    pub fn tick(&mut self, context: &mut Context, preferred: Option<NodeId>, is_report_due: bool) {
        if self.is_deleted {
            return;
        }
        self.check_controller(context, preferred);
        let has_status = !self.probe.has_failed()
            && self.status_at.is_some_and(|at| context.get_elapsed(at) < STATUS_TIMEOUT);
        let is_idle = self.queue.is_empty()
            && self.connections.departures.is_empty()
            && self.find_settled_report().is_some();
        if is_idle && has_status && !is_report_due && !context.is_stopping {
            return;
        }
        // An overloaded host is most likely late itself.
        let may_wait = context.is_overloaded
            && self.epoch.is_some()
            && context.get_elapsed(self.path_at) < context.settings.failure_timeout;
        if !has_status && !may_wait {
            context.routes.add_hint(&VolumeLocation::from(&*self.config), context.now);
            // The volume may have moved off every member that this session knows.
            let listed = context.directory.get_catalog().volumes.get(&self.config.name);
            if let Some(hint) = listed.filter(|hint| hint.volume == self.config.volume) {
                context.routes.add_hint(hint, context.now);
            }
            context.locate_awaited_volume(self.config.volume);
            if context.directory.get_catalog().abandoned_volumes.contains_key(&self.config.volume) {
                self.handle_abandonment(context);
            }
        }
        if is_report_due {
            self.replace_impaired_controller(context);
        }
        self.needs_retransmit |= has_status;
        let view = RoleView { session: self.id, config: &self.config };
        self.connections.departures.remove_expired(context.now, view, has_status);
        self.connections.is_changed |= context.is_stopping;
        self.flush(context, preferred);
        let Some(report) = self.last_report.clone() else { return };
        let is_urgent = report.has_requests() || self.status_at.is_none();
        if is_report_due
            || (is_urgent
                && !context.is_dense
                && self.report_backoff.try_attempt(context.now, LEASE_INTERVAL))
        {
            self.send_report(context, report);
        }
    }

    pub fn fail_connection(&mut self, context: &mut Context, id: ConnectionId) {
        self.connections.fail_connection(context, &mut self.queue, id);
    }

    pub fn get_config(&self) -> &VolumeConfig {
        &self.config
    }

    pub fn get_snapshots(&self) -> &SnapshotState {
        &self.config.snapshots
    }

    pub fn get_weight(&self) -> Weight {
        self.config.limits.weight
    }

    pub fn build_status(&self, context: &Context) -> AttachmentStatus {
        AttachmentStatus {
            volume: self.config.volume,
            name: self.config.name.clone(),
            connection_count: self.connections.get_count() as u32,
            is_writer: self.connections.is_writer(),
            is_displaced: self.connections.is_displaced(),
            oldest_request_age: self
                .queue
                .get_oldest_submission()
                .map(|at| context.get_elapsed(at)),
        }
    }
}
