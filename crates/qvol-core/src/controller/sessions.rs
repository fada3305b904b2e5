//! The frontends that use the volume, which of them is the writer, and where the controller belongs.

use std::time::Duration;

use super::Controller;
use crate::{
    AttachmentId, AttachmentReport, ClientId, ControllerMessage, FrontendMessage, Message, NodeId,
    SessionAddress, SessionStatus, Writer, WriterRequest,
    context::Context,
    timing::{STARTUP_GRACE, from_millis},
};

/// Keeps a config small. The oldest fenced client leaves first.
pub(crate) const MAX_CLIENT_COUNT: usize = 64;
const MAX_SESSION_COUNT: usize = 4096;
/// A reader that stays for less than this, such as `nbdinfo`, does not move the controller.
const READER_SETTLE_TIME: Duration = from_millis(500);
/// The wait before the controller returns after one failover. Each further failover doubles it.
const RETURN_DELAY: Duration = Duration::from_secs(2);
const MAX_RETURN_DELAY: Duration = Duration::from_secs(64);
const INVITATION_INTERVAL: Duration = Duration::from_secs(1);
/// How long the writer's role stays reserved after a handover. If the target is absent nobody writes
/// meanwhile, so this, `writer_timeout` and a takeover must fit in the 10 s of a recovery.
const HANDOVER_DURATION: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, Hash)]
pub(super) struct Session {
    attachment: AttachmentId,
    /// The frontend itself, or the member that relays for it.
    next_hop: NodeId,
    preferred_controller: Option<NodeId>,
    is_open: bool,
    opened_at: Duration,
    heard_at: Duration,
}

#[derive(Clone, Debug, Hash)]
pub(super) struct Handover {
    from: Option<NodeId>,
    to: Option<NodeId>,
    expiry: Duration,
}

impl Handover {
    fn is_allowed(&self, frontend: NodeId) -> bool {
        self.to.map_or(self.from != Some(frontend), |to| to == frontend)
    }
}

impl Controller {
    pub fn handle_frontend_message(
        &mut self,
        context: &mut Context,
        from: NodeId,
        attachment: AttachmentId,
        message: FrontendMessage,
    ) {
        if self.sessions.len() >= MAX_SESSION_COUNT && !self.has_session(attachment) {
            return;
        }
        let now = context.now;
        let session = self.sessions.entry(attachment).or_insert(Session {
            attachment,
            next_hop: from,
            preferred_controller: None,
            is_open: true,
            opened_at: now,
            heard_at: now,
        });
        session.heard_at = now;
        session.next_hop = from;
        match message {
            FrontendMessage::Report(report) => {
                session.preferred_controller = report.preferred_controller;
                session.is_open = report.is_open;
                self.handle_writer_request(context, attachment, *report);
                self.send_status(context, attachment);
            }
            FrontendMessage::Read { number, kind, offset, length, is_retry } => {
                let bytes = offset..offset.saturating_add(length);
                self.handle_read(context, attachment, number, kind, bytes, is_retry);
            }
            FrontendMessage::Write { number, watermark, write } => {
                self.handle_write(context, attachment, number, watermark, write);
            }
            FrontendMessage::Check { number } => {
                if !self.is_write_pending(attachment, number)
                    && !self.is_read_pending(attachment, number)
                {
                    self.send_to_frontend(
                        context,
                        attachment,
                        ControllerMessage::NotPending { number },
                    );
                }
            }
        }
    }

    pub(super) fn has_session(&self, attachment: AttachmentId) -> bool {
        self.sessions.contains_key(&attachment)
    }

    pub(super) fn has_remote_session(&self, context: &Context) -> bool {
        self.list_open_sessions().any(|session| session.attachment.frontend != context.id)
    }

    fn list_open_sessions(&self) -> impl Iterator<Item = &Session> {
        self.sessions.values().filter(|session| session.is_open)
    }

    pub(super) fn list_frontends(&self) -> Vec<NodeId> {
        let mut frontends: Vec<NodeId> =
            self.list_open_sessions().map(|session| session.attachment.frontend).collect();
        frontends.dedup();
        frontends
    }

    pub(super) fn send_to_frontend(
        &self,
        context: &mut Context,
        attachment: AttachmentId,
        message: ControllerMessage,
    ) {
        let next_hop =
            self.sessions.get(&attachment).map_or(attachment.frontend, |session| session.next_hop);
        let address =
            SessionAddress { volume: self.config.volume, epoch: self.get_epoch(), attachment };
        context.send(next_hop, Message::ToFrontend(address, message));
    }

    pub(super) fn send_statuses(&mut self, context: &mut Context) {
        for attachment in self.sessions.keys().copied().collect::<Vec<_>>() {
            self.send_status(context, attachment);
        }
    }

    /// Stays silent without progress, which makes the frontend look for a successor.
    fn send_status(&mut self, context: &mut Context, attachment: AttachmentId) {
        let Some(config) = self.committed_config.clone().filter(|_| self.has_progress(context))
        else {
            return;
        };
        let is_invitation = self.should_invite(context, attachment);
        if is_invitation {
            self.invited_at = Some(context.now);
        }
        let must_release = self
            .handover
            .as_ref()
            .is_some_and(|handover| !handover.is_allowed(attachment.frontend));
        let status = SessionStatus { config, must_release, is_invitation };
        self.send_to_frontend(context, attachment, ControllerMessage::Status(status));
    }

    /// The controller belongs on the node that the writer, or else the sole reader, prefers.
    fn should_invite(&self, context: &Context, attachment: AttachmentId) -> bool {
        let Some(session) = self.sessions.get(&attachment) else { return false };
        let is_owner = match &self.config.writer {
            Some(writer) => writer.attachment == attachment,
            None => {
                self.list_open_sessions().count() == 1
                    && context.get_elapsed(session.opened_at) >= READER_SETTLE_TIME
            }
        };
        let return_delay = match self.config.failover_streak {
            0 => Duration::ZERO,
            streak => (RETURN_DELAY * (1 << (streak - 1).min(8))).min(MAX_RETURN_DELAY),
        };
        // The whole fleet may be starting. A second takeover would then delay the first writes.
        let is_starting = context.is_restarted && context.now < STARTUP_GRACE;
        is_owner
            && !(is_starting && self.config.failover_streak > 0)
            && session.is_open
            && session.preferred_controller.is_some_and(|node| node != context.id)
            && self.is_config_settled()
            && self.handover.is_none()
            && context.get_elapsed(self.started_at) >= return_delay
            && self.invited_at.is_none_or(|at| context.get_elapsed(at) >= INVITATION_INTERVAL)
    }

    /// Whether the writer's frontend has been silent for `writer_timeout` while it could have been heard.
    pub(super) fn is_writer_silent(&self, context: &Context) -> bool {
        let session =
            self.config.writer.as_ref().and_then(|writer| self.sessions.get(&writer.attachment));
        let heard_at = session
            .map_or(self.progress_since, |session| session.heard_at.max(self.progress_since));
        context.get_elapsed(heard_at) > context.settings.writer_timeout
    }

    /// Nothing is remembered of a request that cannot take effect now. The frontend repeats it for as
    /// long as its client is connected, so a closed connection never takes the writer's role.
    fn handle_writer_request(
        &mut self,
        context: &mut Context,
        attachment: AttachmentId,
        report: AttachmentReport,
    ) {
        if report.writer_generation != self.config.writer_generation
            || !self.is_config_settled()
            || self.config.is_deleted
        {
            return;
        }
        let old = self.config.writer.as_ref();
        let is_writer = old.is_some_and(|writer| writer.attachment == attachment);
        match report.request {
            Some(WriterRequest::Acquire(mut clients)) => {
                clients.truncate(MAX_CLIENT_COUNT);
                let is_same_frontend =
                    old.is_some_and(|writer| writer.attachment.frontend == attachment.frontend);
                let is_allowed = self
                    .handover
                    .as_ref()
                    .is_none_or(|handover| handover.is_allowed(attachment.frontend));
                if !is_allowed
                    || !(old.is_none() || is_same_frontend || self.is_writer_silent(context))
                {
                    return;
                }
                let mut fenced_clients = self.config.fenced_clients.clone();
                let displaced =
                    old.filter(|_| !is_same_frontend).map_or(&[][..], |writer| &writer.clients);
                fenced_clients
                    .extend(displaced.iter().filter(|client| !clients.contains(client)).cloned());
                fenced_clients.drain(..fenced_clients.len().saturating_sub(MAX_CLIENT_COUNT));
                let description = (old.is_some() && !is_same_frontend).then(|| {
                    let frontend = context.directory.get_host_name(attachment.frontend);
                    format!("{frontend} displaced a silent writer")
                });
                if self.change_writer(
                    context,
                    Some(Writer { attachment, clients }),
                    fenced_clients,
                    description,
                ) {
                    self.handover = None;
                }
            }
            Some(WriterRequest::Release) if is_writer => {
                self.change_writer(context, None, self.config.fenced_clients.clone(), None);
            }
            Some(WriterRequest::Unfence(dead_clients)) => {
                let mut fenced_clients = self.config.fenced_clients.clone();
                fenced_clients.retain(|client| !dead_clients.contains(client));
                self.change_writer(context, old.cloned(), fenced_clients, None);
            }
            Some(WriterRequest::Release) | None => {}
        }
    }

    /// Proposes the change, unless the old writer has uncommitted entries: they would land after the
    /// new writer has read their blocks. Returns whether it did.
    fn change_writer(
        &mut self,
        context: &mut Context,
        writer: Option<Writer>,
        fenced_clients: Vec<ClientId>,
        description: Option<String>,
    ) -> bool {
        let get_attachment =
            |writer: &Option<Writer>| writer.as_ref().map(|writer| writer.attachment);
        if get_attachment(&writer) != get_attachment(&self.config.writer) {
            if !self.log.is_empty() {
                return false;
            }
            self.reset_writes();
        }
        self.propose_config(context, description, |config| {
            config.writer = writer;
            config.fenced_clients = fenced_clients;
            config.writer_generation += 1;
        });
        true
    }

    /// Advances a handover call. Returns whether the old writer has gone and no client is fenced.
    pub(super) fn advance_handover(
        &mut self,
        context: &mut Context,
        to: Option<NodeId>,
        is_first: bool,
    ) -> bool {
        let writer = self.config.writer.clone();
        let frontend = writer.as_ref().map(|writer| writer.attachment.frontend);
        if is_first {
            let handover = Handover { from: frontend, to, expiry: context.now + HANDOVER_DURATION };
            self.handover = Some(handover).filter(|_| to.is_none() || to != frontend);
            self.send_statuses(context);
        }
        let must_leave =
            frontend.zip(self.handover.as_mut()).is_some_and(|(frontend, handover)| {
                handover.expiry = context.now + HANDOVER_DURATION;
                !handover.is_allowed(frontend)
            });
        if must_leave && self.is_writer_silent(context) {
            self.change_writer(
                context,
                None,
                Vec::new(),
                Some("handover from a silent writer".to_owned()),
            );
        } else if !must_leave && !self.config.fenced_clients.is_empty() {
            self.change_writer(
                context,
                writer,
                Vec::new(),
                Some("handover cleared the fenced clients".to_owned()),
            );
        }
        !must_leave && self.is_config_settled()
    }

    pub(super) fn expire_sessions(&mut self, context: &Context) {
        let writer = self.config.writer.as_ref().map(|writer| writer.attachment);
        self.sessions.retain(|attachment, session| {
            let is_needed = session.is_open || Some(*attachment) == writer;
            let timeout =
                if is_needed { context.settings.writer_timeout } else { READER_SETTLE_TIME };
            context.get_elapsed(session.heard_at) <= timeout
        });
        self.handover.take_if(|handover| context.now > handover.expiry);
    }
}
