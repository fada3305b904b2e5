//! The last report of a restarted frontend stays for `writer_timeout`. It can list a client that has
//! reconnected and sent NBD_CMD_DISC since, and that must not get the role as a migration's target.

use std::collections::BTreeSet;

use crate::{
    ConnectedClient, ConnectionNumber, Departure, SessionId,
    gateway::controller::sessions::Sessions,
};

/// Holds at most one entry for each client in the reports of [`Sessions`].
#[derive(Clone, Debug, Default, Hash)]
pub(super) struct DepartedClients {
    connections: BTreeSet<ConnectionNumber>,
}

impl DepartedClients {
    /// Marks the earlier connections of `departures` in the other incarnations of the frontend of `attachment`.
    pub fn record_departures(
        &mut self,
        sessions: &Sessions,
        attachment: SessionId,
        departures: &[Departure],
    ) {
        let has_departed = |other: SessionId, connected: &ConnectedClient| {
            other.frontend == attachment.frontend
                && other.incarnation != attachment.incarnation
                && departures.iter().any(|it| {
                    it.client.may_be(&connected.client)
                        && Some(it.connection) > connected.last_connection
                })
        };
        self.connections = (sessions.list_reports())
            .flat_map(|(other, report)| report.clients.iter().map(move |it| (other, it)))
            .filter(|(other, it)| self.contains(it) || has_departed(*other, it))
            .filter_map(|(_, it)| it.last_connection)
            .collect();
    }

    pub fn contains(&self, connected: &ConnectedClient) -> bool {
        connected.last_connection.is_some_and(|number| self.connections.contains(&number))
    }
}
