//! Derives from the fencing rules by when each write must have taken effect, if it ever does.
//!
//! A plain linearizability check lets an unanswered write land at any later time, so it would accept
//! a zombie that overwrites its successor.

use std::collections::BTreeMap;

use qvol_core::ConnectionId;

use crate::{
    Outcome, Request,
    history::{History, Tick},
};

impl History {
    /// Returns each write that was sent, with its deadline.
    pub(crate) fn list_write_deadlines(&self) -> Vec<(&Request, Tick)> {
        let writes = self.requests.iter().filter(|request| request.access.is_write());
        let writes: Vec<_> = writes.filter_map(|write| Some((write, write.connection?))).collect();
        let mut acknowledged = writes.clone();
        acknowledged.retain(|(write, _)| write.outcome == Some(Outcome::Written));
        acknowledged.sort_by_key(|(write, _)| write.ticks.end);

        // The first acknowledgement of a write that started after `write` ended, on a connection
        // that does not share an attachment with it, or that had to wait for its outcome.
        let find_successor = |write: &Request, connection: ConnectionId, may_share_node: bool| {
            let (node, end) = (self.get_connection(connection).node, write.ticks.end);
            let later =
                &acknowledged[acknowledged.partition_point(|(other, _)| other.ticks.end < end)..];
            let successor = later.iter().find(|(other, id)| {
                let other_connection = self.get_connection(*id);
                other.volume == write.volume
                    && other.ticks.start > end
                    && (other_connection.node != node
                        || (may_share_node && other_connection.opened_at > end))
            });
            successor.map_or(Tick::MAX, |(other, _)| other.ticks.end)
        };

        // Without a handover, a connection that has written loses its role only by force, for good.
        let mut displaced_at = BTreeMap::new();
        for (write, connection) in &acknowledged {
            displaced_at.entry(*connection).or_insert_with(|| {
                let tick = find_successor(write, *connection, false);
                let has_handover =
                    self.handovers.get(&write.volume).is_some_and(|first| *first < tick);
                if has_handover { Tick::MAX } else { tick }
            });
        }
        let get_deadline = |(write, connection): (&'_ Request, ConnectionId)| {
            let end = match write.outcome {
                Some(Outcome::Abandoned) => find_successor(write, connection, true),
                _ => write.ticks.end,
            };
            end.min(displaced_at.get(&connection).copied().unwrap_or(Tick::MAX))
        };
        writes.into_iter().map(|write| (write.0, get_deadline(write))).collect()
    }
}
