//! The frontends that use the volume, their messages, and where the controller belongs.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use super::{
    Controller,
    writer_role::{RoleChange, Successor},
};
use crate::{
    AttachmentId, AttachmentReport, ClientId, ControllerMessage, FrontendMessage, Message, NodeId,
    SessionAddress, SessionStatus,
    context::Context,
    timing::{STARTUP_GRACE, from_millis},
};

const MAX_SESSION_COUNT: usize = 4096;
/// A reader that stays for less than this, such as `nbdinfo`, does not move the controller.
const READER_SETTLE_TIME: Duration = from_millis(500);
/// The wait before the controller returns after one failover. Each further failover doubles it.
const RETURN_DELAY: Duration = Duration::from_secs(2);
const MAX_RETURN_DELAY: Duration = Duration::from_secs(64);
const INVITATION_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Hash)]
pub(super) struct Session {
    attachment: AttachmentId,
    /// The frontend itself, or the member that relays for it.
    next_hop: NodeId,
    report: Arc<AttachmentReport>,
    opened_at: Duration,
    heard_at: Duration,
}

impl Session {
    fn is_open(&self) -> bool {
        !self.report.clients.is_empty()
    }
}

impl Controller {
    pub fn handle_frontend_message(
        &mut self,
        context: &mut Context,
        from: NodeId,
        address: SessionAddress,
        message: FrontendMessage,
    ) {
        let attachment = address.attachment;
        if let FrontendMessage::DeadClients(clients) = &message {
            let session = self.sessions.get(&attachment);
            let has_claim = session.is_some_and(|session| !session.report.claims.is_empty());
            let frontend = attachment.frontend;
            let change = self.role.plan_deaths(context, &self.config, frontend, has_claim, clients);
            return self.propose_role_change(context, change.filter(|_| self.may_change_role()));
        }
        if self.sessions.len() >= MAX_SESSION_COUNT && !self.has_session(attachment) {
            return;
        }
        let now = context.now;
        let session = self.sessions.entry(attachment).or_insert_with(|| Session {
            attachment,
            next_hop: from,
            report: Arc::default(),
            opened_at: now,
            heard_at: now,
        });
        session.heard_at = now;
        session.next_hop = from;
        match message {
            FrontendMessage::Report(report) => {
                let old = std::mem::replace(&mut session.report, report.clone());
                if old.clients != report.clients || old.claims != report.claims {
                    self.role.expedite_checks();
                }
                self.handle_attachment_report(context, address, &report);
            }
            FrontendMessage::DeadClients(_) => {}
            // It may come from a client that is fenced, and the frontend does not know that yet.
            FrontendMessage::Read { .. }
                if self.committed_config.as_ref().is_some_and(|config| {
                    address.writer_generation < config.writer_generation
                        && config.has_fence_on(attachment)
                }) =>
            {
                context.counters.stale_requests_rejected += 1;
            }
            FrontendMessage::Read { number, kind, offset, length, is_retry } => {
                let bytes = offset..offset.saturating_add(length);
                self.handle_read(context, attachment, number, kind, bytes, is_retry);
            }
            FrontendMessage::Write { number, watermark, write } => {
                self.handle_write(context, address, number, watermark, write);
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
        self.sessions.values().filter(|session| session.is_open())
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
        let address = SessionAddress {
            volume: self.config.volume,
            epoch: self.get_epoch(),
            attachment,
            writer_generation: self.config.writer_generation,
        };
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
        let status = SessionStatus { config, is_invitation };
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
            && session.is_open()
            && session.report.preferred_controller.is_some_and(|node| node != context.id)
            && self.is_config_settled()
            && self.role.find_reservation(context.now).is_none()
            && context.get_elapsed(self.started_at) >= return_delay
            && self.invited_at.is_none_or(|at| context.get_elapsed(at) >= INVITATION_INTERVAL)
    }

    fn handle_attachment_report(
        &mut self,
        context: &mut Context,
        address: SessionAddress,
        report: &AttachmentReport,
    ) {
        let attachment = address.attachment;
        for token in &report.unnumbered_connections {
            self.role
                .numbering
                .add_handshake(attachment, *token, || self.confirmations.request_round());
        }
        if self.is_writing() {
            self.role.presence.record_write(context.now);
        }
        if let Some(writer) = &self.config.writer {
            self.role.presence.record_report(context.now, writer, attachment, report);
        }
        if address.writer_generation == self.config.writer_generation && self.may_change_role() {
            let change = self.role.plan_requests(context, &self.config, attachment, report);
            self.propose_role_change(context, change);
        }
        self.check_clients(context);
        self.send_status(context, attachment);
    }

    fn may_change_role(&self) -> bool {
        self.is_config_settled() && !self.config.is_deleted
    }

    fn propose_role_change(&mut self, context: &mut Context, change: Option<RoleChange>) {
        if let Some(mut change) = change {
            let description = change.description.take();
            self.propose_config(context, description, |config| _ = change.apply_to(config));
        }
    }

    pub(super) fn flush_handshakes(&mut self, context: &mut Context) {
        while let Some((attachment, token, number)) =
            self.role.numbering.pop_handshake(|round| self.confirmations.is_confirmed(round))
        {
            let message = ControllerMessage::Numbered { token, number };
            self.send_to_frontend(context, attachment, message);
        }
    }

    /// Asks whether recorded clients are dead: each one's last frontend, and those with a connection.
    pub(super) fn check_clients(&mut self, context: &mut Context) {
        if !self.may_change_role() {
            return;
        }
        let checks = self.role.list_due_checks(context, &self.config);
        if checks.is_empty() {
            return;
        }
        let mut targets: BTreeMap<NodeId, (AttachmentId, Vec<ClientId>)> = BTreeMap::new();
        for (client, attachment) in &checks {
            if let Some(attachment) = *attachment {
                let target = targets.entry(attachment.frontend).or_insert((attachment, Vec::new()));
                target.1.push(ClientId::clone(client));
            }
        }
        let all_clients: Arc<[ClientId]> = checks.iter().map(|check| check.0.clone()).collect();
        for Session { attachment, .. } in self.list_open_sessions() {
            targets.remove(&attachment.frontend);
            let message = ControllerMessage::CheckClients(all_clients.clone());
            self.send_to_frontend(context, *attachment, message);
        }
        for (attachment, clients) in targets.into_values() {
            let message = ControllerMessage::CheckClients(clients.into());
            self.send_to_frontend(context, attachment, message);
        }
    }

    /// The caller must propose the result at once. `None` means that it is too early to tell.
    pub(super) fn plan_handover(
        &mut self,
        context: &Context,
        to: Option<NodeId>,
        client: Option<&ClientId>,
    ) -> Result<Option<RoleChange>, String> {
        // After a takeover, the frontends need a moment to report their clients.
        let is_new = context.get_elapsed(self.started_at) < context.settings.failure_timeout;
        let reports = self.sessions.values().map(|session| (session.attachment, &*session.report));
        match Successor::resolve(context, &self.config, reports, to, client) {
            Err(_) if is_new => Ok(None),
            Ok(Successor::Frontend(to))
                if is_new
                    && !self.config.fenced_clients.is_empty()
                    && !self.list_frontends().contains(&to) =>
            {
                Ok(None)
            }
            successor => self.role.plan_handover(context, &self.config, successor?).map(Some),
        }
    }

    pub(super) fn list_connected_clients(&self) -> Vec<ClientId> {
        let clients = self.sessions.values().flat_map(|session| &session.report.clients);
        clients.map(|connected| connected.client.clone()).collect()
    }

    pub(super) fn expire_sessions(&mut self, context: &Context) {
        let writer = self.config.writer.as_ref().map(|writer| writer.attachment);
        self.sessions.retain(|attachment, session| {
            let is_needed = session.is_open() || Some(*attachment) == writer;
            let timeout =
                if is_needed { context.settings.writer_timeout } else { READER_SETTLE_TIME };
            context.get_elapsed(session.heard_at) <= timeout
        });
    }
}
