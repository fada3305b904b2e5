//! Decides whose request the storage gets next, and when.

use std::{collections::hash_map, time::Duration};

use rustc_hash::FxHashMap;
use slab::Slab;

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

/// Stands for one request, from its arrival to [`DiskQueue::finish_request`].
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

#[derive(Clone, Copy, Debug, Default)]
struct FlowState {
    usage: Usage,
    queued_count: usize,
    heavy_until: Option<Duration>,
    /// It is light, and has a request queued.
    may_pass: bool,
}

impl FlowState {
    fn is_light(&self, flow: Flow) -> bool {
        flow != Flow::Background && self.heavy_until.is_none() && self.usage.is_within(1)
    }

    /// Follows each change, and keeps `passing_flow_count` in step.
    fn classify(&mut self, flow: Flow, passing_flow_count: &mut usize) {
        let may_pass = self.queued_count > 0 && self.is_light(flow);
        *passing_flow_count += usize::from(may_pass);
        *passing_flow_count -= usize::from(std::mem::replace(&mut self.may_pass, may_pass));
    }
}

/// A fair queue in front of a window of measured delay. Light replicas pass both, and so does
/// background work that is below its minimum rate.
#[derive(Clone, Debug)]
pub(crate) struct DiskQueue<T> {
    /// Orders the keys of `queued`.
    scheduler: Scheduler<Flow, usize>,
    queued: Slab<(Ticket, T)>,
    window: DelayWindow,
    /// Those that have a request, or were heavy at their last one.
    flows: FxHashMap<Flow, FlowState>,
    total_bytes: usize,
    /// See [`FlowState::may_pass`].
    passing_flow_count: usize,
    passing_cost: u64,
    min_background_rate: u64,
    background_budget: ByteBudget,
}

impl<T> Default for DiskQueue<T> {
    fn default() -> Self {
        Self {
            scheduler: Scheduler::default(),
            queued: Slab::new(),
            window: DelayWindow::default(),
            flows: FxHashMap::default(),
            total_bytes: 0,
            passing_flow_count: 0,
            passing_cost: 0,
            min_background_rate: 0,
            background_budget: ByteBudget::default(),
        }
    }
}

impl<T> DiskQueue<T> {
    /// Counts a request, and returns whether it may start at once, because it is a guest's, nothing waits
    /// and it is in turn. Otherwise [`Self::enqueue`] must follow.
    pub fn admit(&mut self, ticket: &mut Ticket, has_capacity: impl Fn(Priority) -> bool) -> bool {
        let is_light = self.add_usage(ticket);
        let may_start = ticket.flow != Flow::Background
            && self.queued.is_empty()
            && self.is_in_turn(is_light, &has_capacity);
        if may_start {
            self.passing_cost = 0;
            ticket.priority = if is_light { Priority::Light } else { Priority::Bulk };
        }
        may_start
    }

    /// Counts and queues a request.
    pub fn push(&mut self, ticket: Ticket, weight: Weight, item: T) {
        self.add_usage(&ticket);
        self.enqueue(ticket, weight, item);
    }

    /// Returns whether the flow is light.
    fn add_usage(&mut self, ticket: &Ticket) -> bool {
        let (now, state) = (ticket.queued_at, self.flows.entry(ticket.flow).or_default());
        state.usage.request_count += 1;
        state.usage.bytes += ticket.bytes;
        state.usage.guest_depth = ticket.guest_depth;
        self.total_bytes += ticket.bytes;
        if state.usage.is_within(2) {
            state.heavy_until.take_if(|until| *until <= now);
            return state.is_light(ticket.flow);
        }
        if state.heavy_until.replace(now + HEAVY_DURATION).is_none() {
            self.flows.retain(|_, state| {
                state.heavy_until.take_if(|until| *until <= now);
                state.usage.request_count > 0 || state.heavy_until.is_some()
            });
        }
        false
    }

    pub fn enqueue(&mut self, ticket: Ticket, weight: Weight, item: T) {
        let key = self.queued.insert((ticket, item));
        self.scheduler.push(ticket.flow, weight, ticket.cost, key);
        let state = self.flows.entry(ticket.flow).or_default();
        state.queued_count += 1;
        state.classify(ticket.flow, &mut self.passing_flow_count);
    }

    pub fn set_min_background_rate(&mut self, bytes_per_second: u64) {
        self.min_background_rate = bytes_per_second;
    }

    /// Background work needs only a guest's capacity, or it would hold up the guests behind it.
    fn is_in_turn(&self, is_light: bool, has_capacity: &impl Fn(Priority) -> bool) -> bool {
        match is_light {
            true => has_capacity(Priority::Light),
            false => self.window.has_room() && has_capacity(Priority::Bulk),
        }
    }

    /// Returns the next request that may start, given the priorities that the storage has room for.
    #[inline]
    pub fn pop(
        &mut self,
        now: Duration,
        has_capacity: impl Fn(Priority) -> bool,
    ) -> Option<(Ticket, T)> {
        if self.queued.is_empty() { None } else { self.pop_queued(now, has_capacity) }
    }

    fn pop_queued(
        &mut self,
        now: Duration,
        has_capacity: impl Fn(Priority) -> bool,
    ) -> Option<(Ticket, T)> {
        let (first_flow, ..) = self.scheduler.peek()?;
        let is_light = |flow| self.flows.get(&flow).is_some_and(|state| state.may_pass);
        let is_in_turn = self.is_in_turn(is_light(first_flow), &has_capacity);
        let is_background_late = self.min_background_rate > 0
            && self.flows.get(&Flow::Background).is_some_and(|state| state.queued_count > 0)
            && self.background_budget.is_available(now);
        let (flow, key) = if is_in_turn {
            self.scheduler.pop()?
        } else if self.passing_cost >= MAX_PASSING_COST {
            return None;
        } else if self.passing_flow_count > 0 && has_capacity(Priority::Light) {
            self.scheduler.pop_ready(is_light)?
        } else if is_background_late && has_capacity(Priority::Light) {
            self.scheduler.pop_ready(|flow| flow == Flow::Background)?
        } else {
            return None;
        };
        let (mut ticket, item) = self.queued.remove(key);
        self.passing_cost = match is_in_turn {
            _ if self.queued.is_empty() => 0,
            true => self.passing_cost.saturating_sub(ticket.cost),
            false => self.passing_cost + ticket.cost,
        };
        let state = self.flows.entry(flow).or_default();
        ticket.priority = match flow {
            // The storage may let background work starve.
            Flow::Background if is_background_late => Priority::Bulk,
            Flow::Background => Priority::Background,
            _ if state.may_pass => Priority::Light,
            _ => Priority::Bulk,
        };
        if flow == Flow::Background && is_background_late {
            self.background_budget.postpone(ticket.queued_at);
            self.background_budget.charge(ticket.bytes as u64, self.min_background_rate);
        }
        state.queued_count -= 1;
        state.classify(flow, &mut self.passing_flow_count);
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
        self.release_ticket(&ticket, false);
    }

    fn release_ticket(&mut self, ticket: &Ticket, was_queued: bool) {
        self.total_bytes -= ticket.bytes;
        let hash_map::Entry::Occupied(mut entry) = self.flows.entry(ticket.flow) else { return };
        let state = entry.get_mut();
        state.usage.request_count -= 1;
        state.usage.bytes -= ticket.bytes;
        state.queued_count -= usize::from(was_queued);
        state.classify(ticket.flow, &mut self.passing_flow_count);
        if state.usage.request_count == 0 && state.heavy_until.is_none() {
            entry.remove();
        }
    }

    /// Drops the queued requests of `flow` that match.
    pub fn drop_requests(&mut self, flow: Flow, is_dropped: impl Fn(&T) -> bool) {
        let mut tickets = Vec::new();
        self.scheduler.retain(|other, key| {
            let is_kept = other != flow || !is_dropped(&self.queued[*key].1);
            tickets.extend((!is_kept).then(|| self.queued.remove(*key).0));
            is_kept
        });
        tickets.iter().for_each(|ticket| self.release_ticket(ticket, true));
    }

    pub fn get_usage(&self, flow: Flow) -> Usage {
        self.flows.get(&flow).map(|state| state.usage).unwrap_or_default()
    }

    pub fn get_total_bytes(&self) -> usize {
        self.total_bytes
    }

    /// Returns for how long the request whose turn is next has waited.
    pub fn get_queue_time(&self, now: Duration) -> Duration {
        let queued_at = self.scheduler.peek().map(|(_, _, key)| self.queued[*key].0.queued_at);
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
    fn a_request_that_skips_the_empty_queue_starts_as_it_would_have_from_the_queue() {
        let mut rng = fastrand::Rng::with_seed(0);
        let (mut direct, mut queued) = (DiskQueue::default(), DiskQueue::default());
        let (mut running, mut now, mut skip_count) = (Vec::new(), Duration::ZERO, 0);
        for number in 0..20_000 {
            now += Duration::from_micros(rng.u64(..2000));
            let (flow, is_full) = (Flow::Guest(ReplicaId(rng.u64(..3))), rng.u8(..8) == 0);
            let has_capacity = |priority| priority == Priority::Light || !is_full;
            let mut ticket = Ticket::new(flow, COST, 4096 << rng.u8(..5), now);
            queued.push(ticket, Weight::default(), number);
            let mut started = direct.admit(&mut ticket, has_capacity).then_some((ticket, number));
            match started {
                Some(_) => skip_count += 1,
                None => direct.enqueue(ticket, Weight::default(), number),
            }
            while let Some((mut ticket, number)) = queued.pop(now, has_capacity) {
                let (mut other, other_number) =
                    started.take().or_else(|| direct.pop(now, has_capacity)).unwrap();
                assert_eq!((other_number, other.priority), (number, ticket.priority));
                let bytes = ticket.bytes;
                queued.start_request(&mut ticket, bytes, now);
                direct.start_request(&mut other, bytes, now);
                running.push(ticket);
            }
            assert!(started.is_none() && direct.pop(now, has_capacity).is_none());
            for ticket in running.extract_if(.., |_| rng.u8(..4) == 0) {
                direct.finish_request(ticket, now);
                queued.finish_request(ticket, now);
            }
        }
        assert!((1000..19_000).contains(&skip_count), "{skip_count} requests skipped the queue");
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
