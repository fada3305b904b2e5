//! The coordination store: one writer, and readers of limited throughput.

use std::time::Duration;

use qvol_catalog::{MemoryStore, STORE_TIMEOUT, StoreRequest, StoreResult};

use crate::{from_micros, from_millis};

/// The store drops a request that would wait longer. It still serves those whose client has given up.
const MAX_QUEUE_TIME: Duration = Duration::from_secs(7);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum StoreCondition {
    /// 1,000 transactions and 1,000,000 listed keys a second.
    Healthy,
    /// 50 transactions and 200,000 listed keys a second.
    Contended,
    /// Answers nothing.
    Down,
}

pub(super) struct FleetStore {
    pub memory: MemoryStore,
    pub condition: StoreCondition,
    write_end_time: Duration,
    read_end_time: Duration,
    pub listed_key_count: u64,
    /// Transactions that were dropped, or answered after the client's timeout.
    pub late_write_count: u64,
}

impl FleetStore {
    pub fn new(condition: StoreCondition) -> Self {
        Self {
            memory: MemoryStore::default(),
            condition,
            write_end_time: Duration::ZERO,
            read_end_time: Duration::ZERO,
            listed_key_count: 0,
            late_write_count: 0,
        }
    }

    /// Queues a transaction, and returns when it is served.
    pub fn queue_write(&mut self, now: Duration) -> Option<Duration> {
        let service_time = match self.condition {
            StoreCondition::Healthy => from_millis(1),
            StoreCondition::Contended => from_millis(20),
            StoreCondition::Down => return None,
        };
        let end_time = self.write_end_time.max(now) + service_time;
        self.late_write_count += u64::from(end_time > now + STORE_TIMEOUT);
        (end_time <= now + MAX_QUEUE_TIME).then(|| self.write_end_time = end_time)?;
        Some(end_time)
    }

    /// Returns the result, and when it reaches the client.
    pub fn read(
        &mut self,
        now: Duration,
        request: StoreRequest,
    ) -> Option<(Duration, StoreResult)> {
        let time_per_key = match self.condition {
            StoreCondition::Healthy => from_micros(1),
            StoreCondition::Contended => from_micros(5),
            StoreCondition::Down => return None,
        };
        if self.read_end_time > now + MAX_QUEUE_TIME {
            return None;
        }
        let result = self.memory.execute(request);
        let key_count = result.as_ref().map_or(0, |reply| reply.entries.len()) as u32;
        self.listed_key_count += u64::from(key_count);
        // A request by itself costs as much as 50 keys.
        self.read_end_time = self.read_end_time.max(now) + time_per_key * (50 + key_count);
        Some((self.read_end_time, result))
    }
}
