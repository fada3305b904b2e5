//! Messages that wait for others to the same peer.
//!
//! To the protocol this is only a slow link: the messages keep their order, and none is dropped.

use std::{collections::BTreeMap, ops::RangeInclusive, time::Duration};

use crate::{Endpoint, Message};

/// A larger batch saves little more, and delays the urgent messages behind it on a slow link.
const MAX_BATCH_BYTES: usize = 64 << 10;

#[derive(Clone, Debug, Default)]
struct Batch {
    opened_at: Duration,
    bytes: usize,
    messages: Vec<Message>,
    /// From the first message of the previous batch to its departure.
    previous: Option<RangeInclusive<Duration>>,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct DeferredMessages {
    batches: BTreeMap<Endpoint, Batch>,
}

impl DeferredMessages {
    /// Returns when the batch for `to` got its first message, or `None` if it is now full.
    pub fn push_message(
        &mut self,
        to: Endpoint,
        message: Message,
        now: Duration,
    ) -> Option<Duration> {
        let batch = self.batches.entry(to).or_default();
        if batch.messages.is_empty() {
            batch.opened_at = now;
        }
        batch.bytes += message.estimate_bytes();
        batch.messages.push(message);
        (batch.bytes < MAX_BATCH_BYTES).then_some(batch.opened_at)
    }

    pub fn take_batch(&mut self, to: Endpoint, now: Duration) -> Option<Vec<Message>> {
        let batch = self.batches.get_mut(&to).filter(|batch| !batch.messages.is_empty())?;
        let previous = Some(batch.opened_at..=now);
        Some(std::mem::replace(batch, Batch { previous, ..Batch::default() }).messages)
    }

    /// Returns when a message for `to` from `queued_at` left, if it was in the last batch that has.
    pub fn find_departure(&self, to: Endpoint, queued_at: Duration) -> Option<Duration> {
        let previous = self.batches.get(&to)?.previous.as_ref()?;
        previous.contains(&queued_at).then_some(*previous.end())
    }

    pub fn list_peers(&self) -> Vec<Endpoint> {
        self.batches.keys().copied().collect()
    }

    pub fn remove_idle(&mut self) {
        self.batches.retain(|_, batch| !batch.messages.is_empty());
    }
}
