//! Holds queries until it is their turn at the device.

use std::{collections::BTreeMap, time::Duration};

use super::disk_queue::{DiskQueue, Flow, Ticket};
use crate::{Priority, Query, ReplicaId, Storage, Weight};

/// As many as a controller has reads, so only repeats of waiting queries exceed it.
const MAX_FLOW_QUERY_COUNT: usize = 4096;

#[derive(Clone, Debug, Default)]
pub(super) struct ReadQueue {
    queue: DiskQueue<(u64, ReplicaId, Query)>,
    /// By token.
    running: BTreeMap<u64, Ticket>,
}

impl ReadQueue {
    /// Returns false, and queues nothing, if the query's flow has too many.
    pub fn push_query(
        &mut self,
        (token, replica, query): (u64, ReplicaId, Query),
        weight: Weight,
        storage: &impl Storage,
        now: Duration,
    ) -> bool {
        let (flow, weight, bytes) = match &query {
            Query::Blocks(blocks) => {
                (Flow::Guest(replica), weight, (blocks.end - blocks.start) * crate::BLOCK_BYTES)
            }
            Query::Extents(_) => (Flow::Guest(replica), weight, crate::REQUEST_COST),
            Query::Changes { max_bytes, .. } => {
                (Flow::Background, Weight::default(), u64::from(*max_bytes))
            }
        };
        let has_room = self.queue.get_usage(flow).request_count < MAX_FLOW_QUERY_COUNT;
        if has_room {
            let cost = storage.estimate_query_cost(replica, &query);
            let ticket = Ticket::new(flow, cost, bytes as usize, now);
            self.queue.push(ticket, weight, (token, replica, query));
        }
        has_room
    }

    pub fn start_due_queries(&mut self, storage: &mut impl Storage, now: Duration) {
        while let Some((mut ticket, (token, replica, query))) = self.queue.pop(now, |_| true) {
            storage.set_priority(ticket.priority);
            storage.start_query(token, replica, query);
            let bytes = ticket.bytes;
            self.queue.start_request(&mut ticket, bytes, now);
            self.running.insert(token, ticket);
        }
        storage.set_priority(Priority::default());
    }

    pub fn set_min_background_rate(&mut self, bytes_per_second: u64) {
        self.queue.set_min_background_rate(bytes_per_second);
    }

    pub fn finish_query(&mut self, token: u64, now: Duration) {
        if let Some(ticket) = self.running.remove(&token) {
            self.queue.finish_request(ticket, now);
        }
    }
}
