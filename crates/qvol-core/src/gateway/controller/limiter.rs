//! Enforces a volume's rate limits, by delaying requests before the other parts see them.
//!
//! To those parts this is a slow network: a delayed request has no index, no timer and no effect, and
//! is checked against the writer role only when it leaves. See `journal/rate-limits.md`.

use std::{collections::BTreeMap, num::NonZeroU64, time::Duration};

use super::meter::Receipt;
use crate::{
    FrontendMessage, SessionAddress, SessionId, VolumeLimits, Weight, flow::Scheduler,
    protocol::session::WRITER_FLOW_BIT, timing::RETRANSMIT_INTERVAL,
};

/// A bucket saves the tokens of this long, so that a late wake-up or a short stall costs no rate.
const BURST_NANOS: u128 = 100_000_000;
const NANOS_PER_SECOND: u128 = 1_000_000_000;
/// A flow may queue no more than it leaves free. Its frontend repeats a request that is dropped.
const MAX_QUEUED_COUNT: usize = 8192;
/// A request that has missed this many of its frontend's checks has lost its connection.
const MAX_MISSED_CHECK_COUNT: u32 = 3;

/// Starts empty, so that a takeover grants no burst.
#[derive(Clone, Debug, Default, Hash)]
struct TokenBucket {
    rate: Option<NonZeroU64>,
    /// In billionths of a token.
    balance: u128,
    /// The highest cost since the queue was empty. The bucket holds that much beyond its burst.
    max_cost: u64,
}

impl TokenBucket {
    fn refill(&mut self, elapsed: Duration) {
        let rate = u128::from(self.rate.map_or(0, NonZeroU64::get));
        let capacity = rate * BURST_NANOS + u128::from(self.max_cost) * NANOS_PER_SECOND;
        let new_tokens = elapsed.as_nanos().saturating_mul(rate);
        self.balance = self.balance.saturating_add(new_tokens).min(capacity);
    }

    fn set_rate(&mut self, rate: Option<NonZeroU64>) {
        if self.rate != rate {
            (self.rate, self.balance) = (rate, 0);
        }
    }

    /// Returns how long the bucket takes to earn what `balance` lacks of `cost`.
    fn get_delay(&self, cost: u64, balance: u128) -> Duration {
        let deficit = (u128::from(cost) * NANOS_PER_SECOND).saturating_sub(balance);
        let nanos = self.rate.map_or(0, |rate| deficit.div_ceil(rate.get().into()));
        Duration::from_nanos(nanos as u64)
    }
}

/// A read or a write, as its frontend sent it.
#[derive(Clone, Debug, Hash)]
pub(super) struct ReceivedRequest {
    pub address: SessionAddress,
    pub number: u64,
    pub receipt: Receipt,
    pub message: FrontendMessage,
}

impl ReceivedRequest {
    fn get_key(&self) -> (SessionId, u64) {
        (self.address.session, self.number)
    }

    /// Returns the microseconds in which `buckets` earn the request's costs, plus one.
    fn compute_queue_cost(&self, buckets: &[TokenBucket; 2]) -> u64 {
        let delays = buckets.iter().zip(self.get_costs()).map(|(it, cost)| it.get_delay(cost, 0));
        delays.max().unwrap_or_default().as_micros() as u64 + 1
    }

    /// Returns the requests and the bytes to charge. A share cannot understate the data of a piece.
    fn get_costs(&self) -> [u64; 2] {
        let piece_bytes = match &self.message {
            FrontendMessage::Write { write, .. } => write.get_payload_bytes() as u64,
            FrontendMessage::Read { length, .. } => (*length).min(crate::MAX_MESSAGE_BYTES as u64),
            _ => 0,
        };
        let share = self.receipt.share;
        [share.request_count.into(), piece_bytes.max(share.data_bytes.into())]
    }
}

/// The read flows that divide one share: those of a session with or without [`WRITER_FLOW_BIT`].
type ReadShare = (SessionId, bool);
/// A share and a read flow, or `None` for the session's writes.
type Flow = (ReadShare, Option<u64>);

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Limiter {
    /// For requests and for bytes.
    buckets: [TokenBucket; 2],
    refilled_at: Duration,
    /// Each [`ReadShare`], and each session's writes, get equal shares, so that none waits for the
    /// backlog of another.
    queue: Scheduler<Flow, ReceivedRequest>,
    /// The highest factor in the costs of each share's queued reads, if it is above 2.
    max_reader_counts: BTreeMap<ReadShare, u64>,
    /// When the frontend last sent or checked each queued request, and the highest
    /// `writer_generation` under which it sent it.
    heard_at: BTreeMap<(SessionId, u64), (Duration, u64)>,
    throttled_time: Duration,
}

impl Limiter {
    pub fn has_queued(&self) -> bool {
        !self.queue.is_empty()
    }

    pub fn has_writes(&self, session: SessionId) -> bool {
        self.queue.get_backlog(((session, true), None)).item_count > 0
    }

    /// Returns how long the queue has held a request since the last call.
    pub fn take_throttled_time(&mut self, now: Duration) -> Duration {
        self.advance_time(now);
        std::mem::take(&mut self.throttled_time)
    }

    fn refill_buckets(&mut self, now: Duration, limits: &VolumeLimits) {
        self.advance_time(now);
        let rates = [limits.requests_per_second, limits.bytes_per_second];
        self.buckets.iter_mut().zip(rates).for_each(|(bucket, rate)| bucket.set_rate(rate));
    }

    /// Must precede each change of the queue.
    fn advance_time(&mut self, now: Duration) {
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.refilled_at, now));
        if self.has_queued() {
            self.throttled_time += elapsed;
        }
        for bucket in &mut self.buckets {
            if self.queue.is_empty() {
                bucket.max_cost = 0;
            }
            bucket.refill(elapsed);
        }
    }

    pub fn push_request(&mut self, limits: &VolumeLimits, request: ReceivedRequest) {
        let now = request.receipt.received_at;
        self.refill_buckets(now, limits);
        let client = match request.message {
            FrontendMessage::Read { flow, .. } => Some(flow),
            _ => None,
        };
        let is_writer = client.is_none_or(|flow| flow & WRITER_FLOW_BIT != 0);
        let (flow, key) = (((request.address.session, is_writer), client), request.get_key());
        let generation = request.address.writer_generation;
        if let Some(queued) = self.heard_at.get_mut(&key) {
            *queued = (now, generation.max(queued.1));
            return;
        }
        if self.queue.get_backlog(flow).item_count + self.heard_at.len() >= MAX_QUEUED_COUNT {
            return;
        }
        for (bucket, cost) in self.buckets.iter_mut().zip(request.get_costs()) {
            bucket.max_cost = bucket.max_cost.max(cost);
        }
        self.heard_at.insert(key, (now, generation));
        let other_readers = self.list_readers(flow.0).filter(|it| *it != flow);
        let reader_count = 1 + client.map_or(0, |_| other_readers.count() as u64);
        if reader_count > 2 {
            let max_count = self.max_reader_counts.entry(flow.0).or_default();
            *max_count = reader_count.max(*max_count);
        }
        let cost = request.compute_queue_cost(&self.buckets) * reader_count;
        self.queue.push(flow, Weight::default(), cost, request);
    }

    fn list_readers(&self, share: ReadShare) -> impl Iterator<Item = Flow> {
        self.queue.list_backlogged((share, Some(0))..=(share, Some(u64::MAX)))
    }

    /// Gives queued reads the share of the readers that have left, once those are more than half.
    fn reduce_read_costs(&mut self) {
        let mut max_counts = std::mem::take(&mut self.max_reader_counts);
        max_counts.retain(|share, max_count| {
            let reader_count = self.list_readers(*share).count() as u64;
            if 2 * reader_count < *max_count {
                *max_count = reader_count;
                self.queue.reduce_costs(|flow, request| match flow {
                    (owner, Some(_)) if owner == *share => {
                        request.compute_queue_cost(&self.buckets) * reader_count
                    }
                    _ => u64::MAX,
                });
            }
            *max_count > 2
        });
        self.max_reader_counts = max_counts;
    }

    /// Returns when the buckets can pay for the next request.
    pub fn get_deadline(&self) -> Option<Duration> {
        let (.., request) = self.queue.peek()?;
        let costs = self.buckets.iter().zip(request.get_costs());
        let delay = costs.map(|(bucket, cost)| bucket.get_delay(cost, bucket.balance)).max()?;
        Some(self.refilled_at + delay)
    }

    /// Returns the next request, if the buckets can pay for it.
    pub fn pop_request(&mut self, now: Duration, limits: &VolumeLimits) -> Option<ReceivedRequest> {
        self.queue.peek()?;
        self.refill_buckets(now, limits);
        self.get_deadline().filter(|deadline| *deadline <= now)?;
        let (_, mut request) = self.queue.pop()?;
        self.reduce_read_costs();
        for (bucket, cost) in self.buckets.iter_mut().zip(request.get_costs()) {
            bucket.balance = bucket.balance.saturating_sub(u128::from(cost) * NANOS_PER_SECOND);
        }
        (_, request.address.writer_generation) = self.heard_at.remove(&request.get_key())?;
        Some(request)
    }

    /// Returns whether the request with this session and number is queued.
    pub fn record_check(&mut self, now: Duration, key: (SessionId, u64)) -> bool {
        self.heard_at.get_mut(&key).map(|(heard_at, _)| *heard_at = now).is_some()
    }

    /// Removes a queued request without charging for it.
    pub fn take_request(
        &mut self,
        now: Duration,
        key: (SessionId, u64),
    ) -> Option<ReceivedRequest> {
        self.heard_at.remove(&key)?;
        self.advance_time(now);
        let (.., request) = self.queue.iter().find(|(.., request)| request.get_key() == key)?;
        let request = request.clone();
        self.queue.retain(|_, request| request.get_key() != key);
        Some(request)
    }

    /// Drops the requests that nobody waits for, so that the others do not wait for them.
    pub fn remove_unchecked(&mut self, now: Duration) {
        let timeout = RETRANSMIT_INTERVAL * MAX_MISSED_CHECK_COUNT;
        if self.heard_at.extract_if(.., |_, (heard_at, _)| *heard_at + timeout < now).count() > 0 {
            self.advance_time(now);
            self.queue.retain(|_, request| self.heard_at.contains_key(&request.get_key()));
        }
    }
}
