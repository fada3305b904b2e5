//! Holds queries until it is their turn at the device.

use std::time::Duration;

use rustc_hash::FxHashSet;
use slab::Slab;

use crate::shard::queues::disk_queue::{DiskQueue, Flow, Ticket};
use crate::{Epoch, Priority, Query, ReplicaId, Storage, Weight};

/// A controller's read of one replica, by the controller's token.
type ReadKey = (ReplicaId, Epoch, u64);

/// As many as a controller has reads.
const MAX_FLOW_QUERY_COUNT: usize = 4096;
/// A query of data in memory completes at once, so the window does not bound the time that one poll
/// spends copying. Beyond this, only light queries start.
const MAX_POLL_BYTES: usize = 512 << 10;

#[derive(Clone, Debug)]
struct PendingQuery<O> {
    owner: O,
    read: Option<ReadKey>,
    /// Set once the query's turn has come.
    ticket: Option<Ticket>,
}

/// `O` says who gets a query's result.
#[derive(Clone, Debug)]
pub(crate) struct ReadQueue<O> {
    /// With each query's key in `pending`.
    queue: DiskQueue<(usize, ReplicaId, Query)>,
    /// Those whose turn has come. The storage gets them later in the poll, once it knows the time.
    due: Vec<(Priority, (usize, ReplicaId, Query))>,
    /// The queries that are queued or running. A key is the storage's token.
    pending: Slab<PendingQuery<O>>,
    /// Those of `pending`. A controller repeats a late read, and each repeat that reached the device
    /// would make the others later.
    reads: FxHashSet<ReadKey>,
    /// Of the queries that have started in this poll.
    poll_bytes: usize,
    /// The last poll has reached [`MAX_POLL_BYTES`].
    needs_poll: bool,
}

impl<O> Default for ReadQueue<O> {
    fn default() -> Self {
        Self {
            queue: DiskQueue::default(),
            due: Vec::new(),
            pending: Slab::new(),
            reads: FxHashSet::default(),
            poll_bytes: 0,
            needs_poll: false,
        }
    }
}

fn has_capacity(poll_bytes: usize) -> impl Fn(Priority) -> bool {
    move |priority| priority == Priority::Light || poll_bytes < MAX_POLL_BYTES
}

impl<O> ReadQueue<O> {
    /// Returns false, and queues nothing, if the query's flow has too many or `read` is a repeat.
    pub fn push_query(
        &mut self,
        (owner, replica, query): (O, ReplicaId, Query),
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
        let is_flow_full = self.pending.len() >= MAX_FLOW_QUERY_COUNT
            && self.queue.get_usage(flow).request_count >= MAX_FLOW_QUERY_COUNT;
        if is_flow_full || read.is_some_and(|read| !self.reads.insert(read)) {
            return false;
        }
        let cost = storage.estimate_query_cost(replica, &query);
        let mut ticket = Ticket::new(flow, cost, bytes as usize, now);
        let item =
            (self.pending.insert(PendingQuery { owner, read, ticket: None }), replica, query);
        match self.queue.admit(&mut ticket, has_capacity(self.poll_bytes)) {
            true => self.mark_due(ticket, item, now),
            false => self.queue.enqueue(ticket, weight, item),
        }
        true
    }

    pub fn finish_poll(&mut self) {
        self.needs_poll = std::mem::take(&mut self.poll_bytes) >= MAX_POLL_BYTES;
    }

    /// Returns a time in the past if queries may wait only for the next poll.
    pub fn get_deadline(&self) -> Option<Duration> {
        self.needs_poll.then_some(Duration::ZERO)
    }

    pub fn start_due_queries(&mut self, storage: &mut impl Storage, now: Duration) {
        while let Some((ticket, item)) = self.queue.pop(now, has_capacity(self.poll_bytes)) {
            self.mark_due(ticket, item, now);
        }
        for (priority, (key, replica, query)) in self.due.drain(..) {
            storage.set_priority(priority);
            storage.start_query(key as u64, replica, query);
            storage.set_priority(Priority::default());
        }
    }

    fn mark_due(&mut self, mut ticket: Ticket, item: (usize, ReplicaId, Query), now: Duration) {
        let bytes = ticket.bytes;
        self.poll_bytes += bytes;
        self.queue.start_request(&mut ticket, bytes, now);
        self.pending[item.0].ticket = Some(ticket);
        self.due.push((ticket.priority, item));
    }

    pub fn list_owners(&self) -> impl Iterator<Item = &O> {
        self.pending.iter().map(|(_, query)| &query.owner)
    }

    pub fn set_min_background_rate(&mut self, bytes_per_second: u64) {
        self.queue.set_min_background_rate(bytes_per_second);
    }

    /// Returns the owner of the query that the storage has completed.
    pub fn finish_query(&mut self, token: u64, now: Duration) -> Option<O> {
        let PendingQuery { owner, read, ticket } = self.pending.try_remove(token as usize)?;
        if let Some(read) = read {
            self.reads.remove(&read);
        }
        self.queue.finish_request(ticket?, now);
        Some(owner)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{MemoryStorage, StorageEvent};

    /// Runs one poll as a shard does, and returns the owners of the queries that completed.
    fn run_poll(queue: &mut ReadQueue<u64>, storage: &mut MemoryStorage) -> Vec<u64> {
        let mut owners = Vec::new();
        queue.start_due_queries(storage, Duration::ZERO);
        while let Some(StorageEvent::QueryCompleted { token, .. }) = storage.pop_event() {
            owners.extend(queue.finish_query(token, Duration::ZERO));
            queue.start_due_queries(storage, Duration::ZERO);
        }
        queue.finish_poll();
        owners
    }

    #[test]
    fn reads_that_complete_at_once_are_spread_over_polls_that_follow_at_once() {
        let (mut queue, mut storage) = (ReadQueue::default(), MemoryStorage::default());
        let (heavy, light) = (ReplicaId(1), ReplicaId(2));
        let push_read =
            |queue: &mut ReadQueue<u64>, storage: &MemoryStorage, owner, replica, block_count| {
                let query = (owner, replica, Query::Blocks(0..block_count));
                queue.push_query(query, None, Weight::default(), storage, Duration::ZERO);
            };
        (1..=1000).for_each(|owner| push_read(&mut queue, &storage, owner, heavy, 16));
        let mut heavy_count = 0;
        while heavy_count == 0 || queue.get_deadline().is_some() {
            push_read(&mut queue, &storage, 0, light, 1);
            let owners = run_poll(&mut queue, &mut storage);
            assert!(owners.contains(&0) && owners.len() <= 16, "{} reads", owners.len());
            heavy_count += owners.len() - 1;
        }
        assert_eq!(heavy_count, 1000);
    }
}
