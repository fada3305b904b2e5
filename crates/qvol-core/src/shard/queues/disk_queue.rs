//! Decides whose request the storage gets next, and when.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use crate::shard::repair::throttle::ByteBudget;
use crate::{
    Priority, ReplicaId, Weight,
    flow::{DelayWindow, Scheduler},
};

/// A replica is light while its guest has at most this many requests in flight, and this many bytes
/// are queued or in the storage.
const MAX_LIGHT_DEPTH: usize = 4;
const MAX_LIGHT_BYTES: usize = 80 << 10;
/// A replica that had twice as much is not light for this long. Its requests come in batches, and the
/// first of each would otherwise find the queue empty.
const HEAVY_DURATION: Duration = Duration::from_millis(100);
/// The cost by which requests may get ahead of their turns. Only those that are served in turn earn
/// it back, so at most half of a busy disk is used out of turn.
const MAX_PASSING_COST: u64 = 16 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Flow {
    Guest(ReplicaId),
    /// All resyncs and scrubs together get the share of one volume of the default weight.
    Background,
}

/// Stands for one request, from [`DiskQueue::push`] to [`DiskQueue::finish_request`].
#[derive(Clone, Copy, Debug, Hash)]
pub(crate) struct Ticket {
    pub flow: Flow,
    pub bytes: usize,
    pub queued_at: Duration,
    /// How many requests its guest had in flight with it, if that is known.
    pub guest_depth: Option<usize>,
    /// Set when the request leaves the queue.
    pub priority: Priority,
    cost: u64,
    started_at: Duration,
    window_bytes: usize,
}

impl Ticket {
    pub fn new(flow: Flow, cost: u64, bytes: usize, now: Duration) -> Self {
        let priority = Priority::Bulk;
        Self {
            flow,
            bytes,
            queued_at: now,
            guest_depth: None,
            priority,
            cost,
            started_at: now,
            window_bytes: 0,
        }
    }

    pub fn get_queue_time(&self) -> Duration {
        self.started_at.saturating_sub(self.queued_at)
    }
}

/// What a flow has queued or in the storage.
#[derive(Clone, Copy, Debug, Default, Hash)]
pub(crate) struct Usage {
    pub request_count: usize,
    pub bytes: usize,
    /// Of the latest request.
    guest_depth: Option<usize>,
}

impl Usage {
    /// A deferred member gets a shallow guest's entries in batches, so their count says little.
    fn is_within(&self, factor: usize) -> bool {
        self.guest_depth.unwrap_or(self.request_count) <= factor * MAX_LIGHT_DEPTH
            && self.bytes <= factor * MAX_LIGHT_BYTES
    }
}

/// A fair queue in front of a window of measured delay. Light replicas pass both, and so does
/// background work that is below its minimum rate.
#[derive(Clone, Debug)]
pub(crate) struct DiskQueue<T> {
    scheduler: Scheduler<Flow, (Ticket, T)>,
    window: DelayWindow,
    usages: BTreeMap<Flow, Usage>,
    total_bytes: usize,
    /// Those that have a request queued.
    light_flows: BTreeSet<Flow>,
    heavy_until: BTreeMap<Flow, Duration>,
    passing_cost: u64,
    min_background_rate: u64,
    background_budget: ByteBudget,
}

impl<T> Default for DiskQueue<T> {
    fn default() -> Self {
        Self {
            scheduler: Scheduler::default(),
            window: DelayWindow::default(),
            usages: BTreeMap::new(),
            total_bytes: 0,
            light_flows: BTreeSet::new(),
            heavy_until: BTreeMap::new(),
            passing_cost: 0,
            min_background_rate: 0,
            background_budget: ByteBudget::default(),
        }
    }
}

impl<T> DiskQueue<T> {
    pub fn push(&mut self, ticket: Ticket, weight: Weight, item: T) {
        let usage = self.usages.entry(ticket.flow).or_default();
        usage.request_count += 1;
        usage.bytes += ticket.bytes;
        usage.guest_depth = ticket.guest_depth;
        self.total_bytes += ticket.bytes;
        let now = ticket.queued_at;
        if !usage.is_within(2) {
            if self.heavy_until.insert(ticket.flow, now + HEAVY_DURATION).is_none() {
                self.heavy_until.retain(|_, until| now < *until);
            }
        } else if self.heavy_until.get(&ticket.flow).is_some_and(|until| *until <= now) {
            self.heavy_until.remove(&ticket.flow);
        }
        self.scheduler.push(ticket.flow, weight, ticket.cost, (ticket, item));
        self.classify_flow(ticket.flow);
    }

    pub fn set_min_background_rate(&mut self, bytes_per_second: u64) {
        self.min_background_rate = bytes_per_second;
    }

    fn classify_flow(&mut self, flow: Flow) {
        if flow != Flow::Background
            && !self.heavy_until.contains_key(&flow)
            && self.get_usage(flow).is_within(1)
            && self.scheduler.get_backlog(flow).item_count > 0
        {
            self.light_flows.insert(flow);
        } else {
            self.light_flows.remove(&flow);
        }
    }

    /// Returns the next request that may start, given the priorities that the storage has room for.
    pub fn pop(
        &mut self,
        now: Duration,
        has_capacity: impl Fn(Priority) -> bool,
    ) -> Option<(Ticket, T)> {
        let (first_flow, ..) = self.scheduler.peek()?;
        let is_light = |flow| self.light_flows.contains(&flow);
        // Background work needs only a guest's capacity, or it would hold up the guests behind it.
        let is_in_turn = match is_light(first_flow) {
            true => has_capacity(Priority::Light),
            false => self.window.has_room() && has_capacity(Priority::Bulk),
        };
        let is_background_late = self.min_background_rate > 0
            && self.background_budget.is_available(now)
            && self.scheduler.get_backlog(Flow::Background).item_count > 0;
        let (flow, (mut ticket, item)) = if is_in_turn {
            self.scheduler.pop()?
        } else if self.passing_cost >= MAX_PASSING_COST {
            return None;
        } else if !self.light_flows.is_empty() && has_capacity(Priority::Light) {
            self.scheduler.pop_ready(is_light)?
        } else if is_background_late && has_capacity(Priority::Light) {
            self.scheduler.pop_ready(|flow| flow == Flow::Background)?
        } else {
            return None;
        };
        self.passing_cost = match is_in_turn {
            _ if self.scheduler.is_empty() => 0,
            true => self.passing_cost.saturating_sub(ticket.cost),
            false => self.passing_cost + ticket.cost,
        };
        ticket.priority = match flow {
            // The storage may let background work starve.
            Flow::Background if is_background_late => Priority::Bulk,
            Flow::Background => Priority::Background,
            _ if is_light(flow) => Priority::Light,
            _ => Priority::Bulk,
        };
        if flow == Flow::Background && is_background_late {
            self.background_budget.postpone(ticket.queued_at);
            self.background_budget.charge(ticket.bytes as u64, self.min_background_rate);
        }
        self.classify_flow(flow);
        Some((ticket, item))
    }

    /// Records that the storage has the request, and has `window_bytes` left to transfer for it.
    pub fn start_request(&mut self, ticket: &mut Ticket, window_bytes: usize, now: Duration) {
        (ticket.started_at, ticket.window_bytes) = (now, window_bytes);
        self.window.start_request(window_bytes);
        if ticket.priority == Priority::Light {
            self.window.record_light_request();
        }
    }

    pub fn finish_request(&mut self, ticket: Ticket, now: Duration) {
        self.window.finish_request(ticket.window_bytes, ticket.started_at, now);
        self.release_ticket(ticket);
    }

    fn release_ticket(&mut self, ticket: Ticket) {
        self.total_bytes -= ticket.bytes;
        if let Some(usage) = self.usages.get_mut(&ticket.flow) {
            usage.request_count -= 1;
            usage.bytes -= ticket.bytes;
            if usage.request_count == 0 {
                self.usages.remove(&ticket.flow);
            }
        }
        self.classify_flow(ticket.flow);
    }

    /// Drops the queued requests of `flow` that match.
    pub fn drop_requests(&mut self, flow: Flow, is_dropped: impl Fn(&T) -> bool) {
        let mut tickets = Vec::new();
        self.scheduler.retain(|other, (ticket, item)| {
            let is_kept = other != flow || !is_dropped(item);
            tickets.extend((!is_kept).then_some(*ticket));
            is_kept
        });
        tickets.into_iter().for_each(|ticket| self.release_ticket(ticket));
    }

    pub fn get_usage(&self, flow: Flow) -> Usage {
        self.usages.get(&flow).copied().unwrap_or_default()
    }

    pub fn get_total_bytes(&self) -> usize {
        self.total_bytes
    }

    /// Returns for how long the request whose turn is next has waited.
    pub fn get_queue_time(&self, now: Duration) -> Duration {
        let queued_at = self.scheduler.peek().map(|(_, _, (ticket, _))| ticket.queued_at);
        now.saturating_sub(queued_at.unwrap_or(now))
    }

    /// Returns the recent time that the storage took for a request.
    pub fn get_service_time(&self) -> Duration {
        self.window.get_delay()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const COST: u64 = 36 << 10;
    const HEAVY: Flow = Flow::Guest(ReplicaId(0));

    fn push_request(queue: &mut DiskQueue<()>, flow: Flow, now: Duration) {
        queue.push(Ticket::new(flow, COST, 4096, now), Weight::default(), ());
    }

    /// Starts the next request, without finishing it.
    fn start_request(queue: &mut DiskQueue<()>, now: Duration, is_full: bool) -> Option<Ticket> {
        let (mut ticket, ()) =
            queue.pop(now, |priority| priority == Priority::Light || !is_full)?;
        queue.start_request(&mut ticket, 4096, now);
        Some(ticket)
    }

    /// Runs `count` requests of `flow` together, and returns how many were light.
    fn run_batch(queue: &mut DiskQueue<()>, flow: Flow, count: usize, now: Duration) -> usize {
        let mut tickets = Vec::new();
        for _ in 0..count {
            push_request(queue, flow, now);
            tickets.extend(start_request(queue, now, false));
        }
        tickets.iter().for_each(|ticket| queue.finish_request(*ticket, now));
        tickets.iter().filter(|ticket| ticket.priority == Priority::Light).count()
    }

    #[test]
    fn replica_that_sends_batches_is_not_light_until_it_stops() {
        let mut queue = DiskQueue::default();
        run_batch(&mut queue, HEAVY, 16, Duration::ZERO);
        assert_eq!(run_batch(&mut queue, HEAVY, 16, HEAVY_DURATION / 2), 0);
        assert_eq!(run_batch(&mut queue, HEAVY, 1, HEAVY_DURATION * 2), 1);
    }

    #[test]
    fn light_replicas_pass_a_blocked_one_by_a_bounded_cost() {
        let (mut queue, now) = (DiskQueue::default(), Duration::ZERO);
        (0..16).for_each(|_| push_request(&mut queue, HEAVY, now));
        let run_light_request = |index: &u64| {
            push_request(&mut queue, Flow::Guest(ReplicaId(*index)), now);
            start_request(&mut queue, now, true).is_some()
        };
        let passed_count = (1..10_000).take_while(run_light_request).count();
        assert_eq!(passed_count as u64, MAX_PASSING_COST.div_ceil(COST));
    }

    #[test]
    fn shares_of_a_full_window_follow_the_weights() {
        let (mut queue, now) = (DiskQueue::default(), Duration::ZERO);
        for (id, weight) in [(0, 100), (1, 300)].repeat(100) {
            let ticket = Ticket::new(Flow::Guest(ReplicaId(id)), COST, 4096, now);
            queue.push(ticket, Weight::try_from(weight).unwrap(), ());
        }
        let tickets = Vec::from_iter(std::iter::from_fn(|| start_request(&mut queue, now, false)));
        let low_count = tickets.iter().filter(|ticket| ticket.flow == HEAVY).count();
        assert_eq!((low_count, tickets.len()), (16, 64));
    }
}
