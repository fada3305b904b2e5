//! Holds queries until it is their turn at the device.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use crate::shard::queues::disk_queue::{DiskQueue, Flow, Ticket};
use crate::{Epoch, Priority, Query, ReplicaId, Storage, Weight};

/// A controller's read of one replica, by the controller's token.
type ReadKey = (ReplicaId, Epoch, u64);

/// As many as a controller has reads.
const MAX_FLOW_QUERY_COUNT: usize = 4096;
/// A query of data in memory completes at once, so the window does not bound the time that one poll
/// spends copying. Beyond this, only light queries start.
const MAX_POLL_BYTES: usize = 512 << 10;

#[derive(Clone, Debug, Default)]
pub(crate) struct ReadQueue {
    queue: DiskQueue<(u64, ReplicaId, Query)>,
    /// By token.
    running: BTreeMap<u64, Ticket>,
    /// The reads that are queued or running, and the same by token. A controller repeats a late
    /// read, and each repeat that reached the device would make the others later.
    reads: BTreeSet<ReadKey>,
    reads_by_token: BTreeMap<u64, ReadKey>,
    /// Of the queries that have started in this poll.
    poll_bytes: usize,
}

impl ReadQueue {
    /// Returns false, and queues nothing, if the query's flow has too many or `read` is a repeat.
    pub fn push_query(
        &mut self,
        (token, replica, query): (u64, ReplicaId, Query),
        read: Option<ReadKey>,
        weight: Weight,
        storage: &impl Storage,
        now: Duration,
    ) -> bool {
        // A read of an image counts for the clone that asks.
        let guest_flow = Flow::Guest(read.map_or(replica, |(reader, ..)| reader));
        let (flow, weight, bytes) = match &query {
            Query::Blocks(blocks) | Query::BlocksAt { blocks, .. } => {
                (guest_flow, weight, (blocks.end - blocks.start) * crate::BLOCK_BYTES)
            }
            Query::Extents(_)
            | Query::ExtentsAt { .. }
            | Query::LiveLayerExtents(_)
            | Query::Differences { .. } => (guest_flow, weight, crate::REQUEST_COST),
            Query::Changes { max_bytes, .. } => {
                (Flow::Background, Weight::default(), u64::from(*max_bytes))
            }
        };
        let is_accepted = self.queue.get_usage(flow).request_count < MAX_FLOW_QUERY_COUNT
            && read.is_none_or(|read| self.reads.insert(read));
        if is_accepted {
            self.reads_by_token.extend(read.map(|read| (token, read)));
            let cost = storage.estimate_query_cost(replica, &query);
            let ticket = Ticket::new(flow, cost, bytes as usize, now);
            self.queue.push(ticket, weight, (token, replica, query));
        }
        is_accepted
    }

    pub fn start_poll(&mut self) {
        self.poll_bytes = 0;
    }

    /// Returns a time in the past if queries may wait only for the next poll.
    pub fn get_deadline(&self) -> Option<Duration> {
        (self.poll_bytes >= MAX_POLL_BYTES).then_some(Duration::ZERO)
    }

    pub fn start_due_queries(&mut self, storage: &mut impl Storage, now: Duration) {
        while let Some((mut ticket, (token, replica, query))) = self
            .queue
            .pop(now, |priority| priority == Priority::Light || self.poll_bytes < MAX_POLL_BYTES)
        {
            storage.set_priority(ticket.priority);
            storage.start_query(token, replica, query);
            let bytes = ticket.bytes;
            self.poll_bytes += bytes;
            self.queue.start_request(&mut ticket, bytes, now);
            self.running.insert(token, ticket);
        }
        storage.set_priority(Priority::default());
    }

    pub fn set_min_background_rate(&mut self, bytes_per_second: u64) {
        self.queue.set_min_background_rate(bytes_per_second);
    }

    pub fn finish_query(&mut self, token: u64, now: Duration) {
        if let Some(read) = self.reads_by_token.remove(&token) {
            self.reads.remove(&read);
        }
        if let Some(ticket) = self.running.remove(&token) {
            self.queue.finish_request(ticket, now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{MemoryStorage, StorageEvent};

    /// Runs one poll as a shard does, and returns the tokens of the queries that completed.
    fn run_poll(queue: &mut ReadQueue, storage: &mut MemoryStorage) -> Vec<u64> {
        let mut tokens = Vec::new();
        queue.start_poll();
        queue.start_due_queries(storage, Duration::ZERO);
        while let Some(StorageEvent::QueryCompleted { token, .. }) = storage.pop_event() {
            tokens.push(token);
            queue.finish_query(token, Duration::ZERO);
            queue.start_due_queries(storage, Duration::ZERO);
        }
        tokens
    }

    #[test]
    fn reads_that_complete_at_once_are_spread_over_polls_that_follow_at_once() {
        let (mut queue, mut storage) = (ReadQueue::default(), MemoryStorage::default());
        let (heavy, light) = (ReplicaId(1), ReplicaId(2));
        let push_read = |queue: &mut ReadQueue, token, replica, block_count| {
            let query = (token, replica, Query::Blocks(0..block_count));
            queue.push_query(
                query,
                None,
                Weight::default(),
                &MemoryStorage::default(),
                Duration::ZERO,
            );
        };
        (1..=1000).for_each(|token| push_read(&mut queue, token, heavy, 16));
        let mut heavy_count = 0;
        while heavy_count == 0 || queue.get_deadline().is_some() {
            push_read(&mut queue, 0, light, 1);
            let tokens = run_poll(&mut queue, &mut storage);
            assert!(tokens.contains(&0) && tokens.len() <= 16, "{} reads", tokens.len());
            heavy_count += tokens.len() - 1;
        }
        assert_eq!(heavy_count, 1000);
    }
}
