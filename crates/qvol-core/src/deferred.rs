//! Messages that wait for others to the same peer, and the timers of the commits that do without them.
//!
//! To the protocol this is only a slow link: the messages keep their order, and none is dropped.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use crate::{Endpoint, Message, VolumeId};

/// A larger batch saves little more, and delays the urgent messages behind it on a slow link.
const MAX_BATCH_BYTES: usize = 64 << 10;

#[derive(Clone, Debug)]
struct Batch {
    due_at: Duration,
    bytes: usize,
    messages: Vec<Message>,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct DeferredMessages {
    batches: BTreeMap<Endpoint, Batch>,
    /// When each volume's controller stops waiting for a commit without its deferred member, or for a
    /// confirmation from the members that it asked.
    pub hedge_timers: BTreeSet<(Duration, VolumeId)>,
}

impl DeferredMessages {
    /// Returns whether the batch for `to` is full.
    pub fn push(&mut self, to: Endpoint, message: Message, due_at: Duration) -> bool {
        let batch =
            self.batches.entry(to).or_insert(Batch { due_at, bytes: 0, messages: Vec::new() });
        batch.bytes += message.estimate_bytes();
        batch.messages.push(message);
        batch.bytes >= MAX_BATCH_BYTES
    }

    pub fn take_batch(&mut self, to: Endpoint) -> Vec<Message> {
        self.batches.remove(&to).map(|batch| batch.messages).unwrap_or_default()
    }

    pub fn find_due_peer(&self, now: Duration) -> Option<Endpoint> {
        self.batches.iter().find_map(|(node, batch)| (batch.due_at <= now).then_some(*node))
    }

    pub fn pop_due_hedge(&mut self, now: Duration) -> Option<VolumeId> {
        self.hedge_timers.first().filter(|(due_at, _)| *due_at <= now)?;
        self.hedge_timers.pop_first().map(|(_, volume)| volume)
    }

    pub fn get_deadline(&self) -> Duration {
        let hedge_at = self.hedge_timers.first().map(|(due_at, _)| *due_at);
        let deadlines = self.batches.values().map(|batch| batch.due_at).chain(hedge_at);
        deadlines.min().unwrap_or(Duration::MAX)
    }
}
