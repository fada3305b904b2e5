//! Orders the first handshake of a possible migration target against the end of a fenced client.

use std::{collections::BTreeMap, time::Duration};

use super::migration::may_inherit_later;
use crate::{
    AttachmentReport, ClientId, MAX_CLIENT_COUNT, VolumeConfig, context::Context,
    gateway::controller::sessions::Sessions, timing::from_millis,
};

/// How long a handshake waits for the frontend of a fence to tell whether its client still runs.
const ANSWER_TIMEOUT: Duration = from_millis(500);

/// The `uptime` at which each client that may yet inherit a fence started its first handshake. A missing entry is
/// safe: that client counts as connected since before any fence ended.
#[derive(Clone, Debug, Default, Hash)]
pub(in crate::gateway::controller) struct Arrivals(BTreeMap<ClientId, Duration>);

impl Arrivals {
    pub fn record_report(
        &mut self,
        context: &Context,
        config: &VolumeConfig,
        sessions: &Sessions,
        report: &AttachmentReport,
    ) {
        self.0.retain(|client, _| {
            let mut connected = sessions.list_reports().flat_map(|(_, report)| &report.clients);
            // A TCP client whose connection breaks loses its record as a reader, and may return.
            (client.is_remote() || connected.any(|it| it.client == *client))
                && may_inherit_later(config, client)
        });
        for client in list_unnumbered_clients(report) {
            if self.0.len() < MAX_CLIENT_COUNT
                && may_inherit_later(config, client)
                && !config.readers.iter().any(|reader| reader.client.may_be(client))
            {
                self.0.entry(client.clone()).or_insert(context.uptime);
            }
        }
    }

    /// Whether the handshakes of `report` must wait. An exit that is reported meanwhile passes no fence on.
    pub fn must_wait(&self, context: &Context, report: &AttachmentReport) -> bool {
        list_unnumbered_clients(report).any(|it| self.is_newer_than(context, it, ANSWER_TIMEOUT))
    }

    /// Whether `client` is known to have first connected less than `age` ago.
    pub(super) fn is_newer_than(
        &self,
        context: &Context,
        client: &ClientId,
        age: Duration,
    ) -> bool {
        self.0
            .get(client)
            .is_some_and(|arrived_at| context.uptime.saturating_sub(*arrived_at) < age)
    }
}

fn list_unnumbered_clients(report: &AttachmentReport) -> impl Iterator<Item = &ClientId> {
    report.clients.iter().filter(|it| it.last_connection.is_none()).map(|it| &it.client)
}
