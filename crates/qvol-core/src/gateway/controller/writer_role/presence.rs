//! Follows whether the writer is connected, silent or idle, from the frontends' reports.

use std::time::Duration;

use crate::{
    NodeId, SessionId, SessionReport, Writer,
    context::Context,
    timing::{CONNECTED_TIMEOUT, from_millis},
};

/// The source of a post-copy migration yields after this long without a write. A busy guest keeps the
/// role against a second start with the same options.
const IDLE_DELAY: Duration = from_millis(500);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum State {
    /// Its frontend has not reported to this controller.
    Unknown,
    Connected(SessionId),
    Absent,
    /// Its kernel has answered nothing for `writer_timeout`.
    Silent,
}

#[derive(Clone, Debug, Hash)]
pub(in crate::gateway::controller) struct Presence {
    state: State,
    /// The writer's silence counts from here.
    alive_at: Duration,
    /// The silence that earlier controllers have measured.
    inherited_silence: Duration,
    /// Where and when the writer was last seen on another frontend than that of `state`. After a
    /// reconnection two frontends report it, and the old connection's silence proves nothing.
    other_sighting: Option<(SessionId, Duration)>,
    written_at: Duration,
    /// The last report from a frontend that would have passed the writer's requests on.
    reported_at: Duration,
    /// Until when the connection that holds the role counts as open.
    connection_expiry: Option<Duration>,
}

impl Presence {
    /// For a new writer, or a new controller. `attachment` is where the writer is known to be connected.
    pub(super) fn new(now: Duration, attachment: Option<SessionId>) -> Self {
        let state = attachment.map_or(State::Unknown, State::Connected);
        Self {
            state,
            alive_at: now,
            inherited_silence: Duration::ZERO,
            other_sighting: None,
            written_at: now,
            reported_at: now,
            connection_expiry: Some(now + CONNECTED_TIMEOUT),
        }
    }

    /// The writer's frontend still gets the time to find this controller and to report.
    pub fn inherit_silence(&mut self, context: &Context, silence: Duration) {
        let report_timeout = context.settings.failure_timeout.max(CONNECTED_TIMEOUT);
        self.inherited_silence =
            silence.min(context.settings.writer_timeout.saturating_sub(report_timeout));
    }

    pub(super) fn get_alive_at(&self) -> Duration {
        self.alive_at
    }

    /// Returns zero while the writer is connected.
    pub fn measure_silence(&self, context: &Context) -> Duration {
        match self.find_frontend(context) {
            Some(_) => Duration::ZERO,
            None => self.inherited_silence + context.get_elapsed(self.alive_at),
        }
    }

    /// Call this while the volume is unavailable: the writer could not have been heard.
    pub fn restart_timers(&mut self, now: Duration) {
        (self.alive_at, self.written_at) = (now, now);
        if let Some(expiry) = &mut self.connection_expiry {
            *expiry = (now + CONNECTED_TIMEOUT).max(*expiry);
        }
        if let Some((_, seen_at)) = &mut self.other_sighting {
            *seen_at = now;
        }
    }

    pub fn record_write(&mut self, now: Duration) {
        self.written_at = now;
    }

    pub fn record_report(
        &mut self,
        now: Duration,
        writer: &Writer,
        attachment: SessionId,
        report: &SessionReport,
    ) {
        // Without an ID, the same identity on another frontend is a rival for the role.
        let is_own_frontend = attachment.frontend == writer.attachment.frontend;
        let is_silent = (report.clients.iter())
            .filter(|other| {
                (other.client.has_id() || is_own_frontend) && writer.has_client(&other.client)
            })
            .map(|other| other.is_silent)
            .min();
        let source = match self.state {
            State::Connected(source) => source,
            _ => writer.attachment,
        };
        match is_silent {
            Some(false) => {
                if self.state == State::Connected(source) && source.frontend != attachment.frontend
                {
                    self.other_sighting = Some((source, self.alive_at));
                }
                (self.state, self.alive_at) = (State::Connected(attachment), now);
                self.inherited_silence = Duration::ZERO;
            }
            _ if source.frontend != attachment.frontend => {}
            Some(true) => match self.other_sighting.take() {
                Some((other, at)) => (self.state, self.alive_at) = (State::Connected(other), at),
                None => self.state = State::Silent,
            },
            None if self.state == State::Silent => {}
            None => self.state = State::Absent,
        }
        if is_silent == Some(false) || source == attachment {
            self.reported_at = now;
        }
    }

    /// Returns the frontend to which the writer is known to be connected.
    pub(super) fn find_frontend(&self, context: &Context) -> Option<NodeId> {
        let State::Connected(attachment) = self.state else { return None };
        (context.get_elapsed(self.alive_at) < CONNECTED_TIMEOUT).then_some(attachment.frontend)
    }

    /// Whether a report after `time` has shown the writer, and none has missed it since.
    pub(super) fn is_connected_after(&self, time: Duration) -> bool {
        matches!(self.state, State::Connected(_)) && self.reported_at > time
    }

    /// Whether the writer's frontend has no connection of it, or has not said so for too long.
    pub(super) fn is_gone(&self, context: &Context) -> bool {
        self.state == State::Absent || self.is_silent(context)
    }

    /// Whether another frontend than `frontend` has a connection with the writer's identity.
    pub fn is_connected_elsewhere(&self, context: &Context, frontend: NodeId) -> bool {
        let other =
            self.other_sighting.filter(|(_, at)| context.get_elapsed(*at) < CONNECTED_TIMEOUT);
        let frontends = [self.find_frontend(context), other.map(|(other, _)| other.frontend)];
        frontends.into_iter().flatten().any(|other| other != frontend)
    }

    /// The writer's frontend has restarted, and has no sign that the writer has left.
    pub(super) fn record_expected_return(&mut self, now: Duration) {
        (self.alive_at, self.reported_at) = (now, now);
        (self.state, self.inherited_silence) = (State::Absent, Duration::ZERO);
    }

    /// Takes the word of the writer's frontend, given under the current config.
    pub fn record_writing_connection(&mut self, context: &Context, is_open: bool) {
        self.connection_expiry = is_open.then_some(context.now + context.settings.writer_timeout);
    }

    pub(super) fn has_writing_connection(&self, now: Duration) -> bool {
        self.connection_expiry > Some(now)
    }

    pub(super) fn is_silent(&self, context: &Context) -> bool {
        self.state == State::Silent
            || self.inherited_silence + context.get_elapsed(self.alive_at)
                > context.settings.writer_timeout
    }

    /// Whether the writer has chosen not to write, as opposed to being cut off with its frontend.
    pub(super) fn is_idle(&self) -> bool {
        self.reported_at >= self.written_at + IDLE_DELAY
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        ClientId, ConnectedClient, Settings, discovery::directory::Directory,
        timing::LEASE_INTERVAL,
    };

    #[test]
    fn a_new_controller_awaits_the_first_report_of_the_writers_frontend() {
        let [own, other] =
            [1, 2].map(|id| SessionId { frontend: NodeId(id), ..Default::default() });
        let writer = Writer { attachment: own, ..Default::default() };
        let mut presence = Presence::new(Duration::ZERO, None);
        let directory = Directory::new(Default::default());
        let mut context = Context::new(NodeId(3), Settings::default(), 0, directory);
        context.now = context.settings.writer_timeout + LEASE_INTERVAL;
        assert!(presence.is_gone(&context));
        context.now = LEASE_INTERVAL;
        for (attachment, expected) in [(other, false), (own, true)] {
            presence.record_report(LEASE_INTERVAL, &writer, attachment, &Default::default());
            assert_eq!(presence.is_gone(&context), expected);
        }
    }

    #[test]
    fn outage_does_not_count_as_silence_of_a_reconnected_writer() {
        let [old, new] = [1, 2].map(|id| SessionId { frontend: NodeId(id), ..Default::default() });
        let client =
            ClientId::Remote { address: [127, 0, 0, 1].into(), label: Some("guest".into()) };
        let writer =
            Writer { attachment: new, clients: vec![client.clone()], ..Default::default() };
        let build_report = |is_silent| SessionReport {
            clients: vec![ConnectedClient { is_silent, ..ConnectedClient::new(client.clone()) }],
            ..Default::default()
        };
        let (start, end) = (Duration::ZERO, Duration::from_secs(60));
        let mut presence = Presence::new(start, Some(new));
        presence.record_report(start, &writer, old, &build_report(false));
        presence.restart_timers(end);
        presence.record_report(end, &writer, old, &build_report(true));
        assert_eq!((presence.state, presence.alive_at), (State::Connected(new), end));
    }
}
