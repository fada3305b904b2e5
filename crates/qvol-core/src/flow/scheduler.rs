//! Weighted fair queueing by cost.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::RangeInclusive,
};

use crate::Weight;

/// Cost for each unit of weight, in fixed point.
type VirtualTime = u128;

/// Keeps the rounding error of a cost of 1 at the highest weight below 0.1%.
const VIRTUAL_TIME_SHIFT: u32 = 24;
/// No weight counts as less than the backlogged flows' total weight, divided by their number plus this.
/// So high weights delay a flow about as much as this many more flows of its own weight would.
const EXTRA_FLOW_COUNT: u64 = 20;
/// A minimum weight lasts for this many arrivals for each item and flow, since raising it visits them all.
const MIN_WEIGHT_LIFETIME: u64 = 16;
/// So many idle flows keep room for so many items each, so that a steady load allocates nothing.
const KEPT_FLOW_COUNT: usize = 16;
const KEPT_ITEM_COUNT: usize = 32;

fn compute_duration(cost: u64, weight: u64) -> VirtualTime {
    (VirtualTime::from(cost) << VIRTUAL_TIME_SHIFT) / VirtualTime::from(weight)
}

/// What is queued, for one flow or for all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Backlog {
    pub item_count: usize,
    pub cost: u64,
}

#[derive(Clone, Debug, Hash)]
struct Queued<T> {
    item: T,
    cost: u64,
    start_time: VirtualTime,
    position: Position,
}

/// Orders the items of all flows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Position {
    finish_time: VirtualTime,
    arrival: u64,
}

#[derive(Clone, Debug, Hash)]
struct Flow<T> {
    items: VecDeque<Queued<T>>,
    cost: u64,
    /// Of its last item, queued or served.
    finish_time: VirtualTime,
    /// That of its last item.
    weight: u64,
    /// The lowest weight that any of its items' times may be computed from.
    charged_weight: u64,
}

impl<T> Default for Flow<T> {
    fn default() -> Self {
        Self { items: VecDeque::new(), cost: 0, finish_time: 0, weight: 0, charged_weight: 0 }
    }
}

impl<T> Flow<T> {
    /// An idle flow's finish time matters only until the other flows have reached it.
    fn has_state(&self, now: VirtualTime) -> bool {
        !self.items.is_empty() || self.finish_time > now
    }
}

/// Orders the items of several flows, such as volumes. Each flow stays in order, and flows with a
/// backlog get cost in proportion to their weights, with a minimum share. A cheap item of an idle flow
/// passes every expensive item, however many flows have one.
///
/// The item that would finish first, if all flows were served at once, goes first. The caller bounds
/// the queue by [`Self::get_backlog`] and [`Self::get_total_backlog`].
#[derive(Clone, Debug, Hash)]
pub struct Scheduler<K, T> {
    flows: BTreeMap<K, Flow<T>>,
    /// The first item of each flow that has a backlog, in the order of service.
    heads: VecDeque<(Position, K)>,
    total_backlog: Backlog,
    /// The latest start time of a served item, or the latest finish time while nothing is queued.
    now: VirtualTime,
    max_finish_time: VirtualTime,
    arrival_count: u64,
    /// Of the flows that have a backlog.
    total_weight: u64,
    /// See [`EXTRA_FLOW_COUNT`].
    min_weight: u64,
    /// The `arrival_count` from which `min_weight` may fall.
    min_weight_expiry: u64,
}

impl<K, T> Default for Scheduler<K, T> {
    fn default() -> Self {
        Self {
            flows: BTreeMap::new(),
            heads: VecDeque::new(),
            total_backlog: Backlog::default(),
            now: 0,
            max_finish_time: 0,
            arrival_count: 0,
            total_weight: 0,
            min_weight: 0,
            min_weight_expiry: 0,
        }
    }
}

impl<K: Copy + Ord, T> Scheduler<K, T> {
    pub fn push(&mut self, key: K, weight: Weight, cost: u64, item: T) {
        let flow = self.flows.entry(key).or_default();
        let (weight, is_first) = (u64::from(weight.get()), flow.items.is_empty());
        self.total_weight += weight;
        self.total_weight -= if is_first { 0 } else { flow.weight };
        let charged_weight = weight.max(self.min_weight);
        flow.charged_weight = match flow.has_state(self.now) {
            true => flow.charged_weight.min(charged_weight),
            false => charged_weight,
        };
        let start_time = flow.finish_time.max(self.now);
        flow.finish_time = start_time + compute_duration(cost, charged_weight);
        (flow.weight, flow.cost) = (weight, flow.cost + cost);
        self.max_finish_time = self.max_finish_time.max(flow.finish_time);
        self.total_backlog.item_count += 1;
        self.total_backlog.cost += cost;
        self.arrival_count += 1;
        let position = Position { finish_time: flow.finish_time, arrival: self.arrival_count };
        flow.items.push_back(Queued { item, cost, start_time, position });
        if is_first {
            self.insert_head(position, key);
        }
        self.update_min_weight();
    }

    fn insert_head(&mut self, position: Position, key: K) {
        if self.heads.back().is_none_or(|(last, _)| *last < position) {
            return self.heads.push_back((position, key));
        }
        let index = self.heads.partition_point(|(other, _)| *other < position);
        self.heads.insert(index, (position, key));
    }

    fn update_min_weight(&mut self) {
        let min_weight = self.total_weight / (self.heads.len() as u64 + EXTRA_FLOW_COUNT);
        if min_weight > self.min_weight * 5 / 4 || self.arrival_count >= self.min_weight_expiry {
            let visit_count = (self.total_backlog.item_count + self.flows.len()) as u64;
            self.min_weight_expiry = self.arrival_count + MIN_WEIGHT_LIFETIME * visit_count;
            self.min_weight = min_weight;
            self.apply_min_weight();
        }
    }

    /// Reschedules the flows that were charged under a lower `min_weight`. Their items would otherwise
    /// wait for the whole ratio of the weights.
    fn apply_min_weight(&mut self) {
        let (now, min_weight, mut has_changed) = (self.now, self.min_weight, false);
        for flow in self.flows.values_mut().filter(|flow| flow.charged_weight < min_weight) {
            (flow.finish_time, flow.charged_weight, has_changed) = (now, min_weight, true);
            for Queued { cost, start_time, position, .. } in &mut flow.items {
                *start_time = flow.finish_time.min(*start_time);
                flow.finish_time += compute_duration(*cost, min_weight);
                flow.finish_time = flow.finish_time.min(position.finish_time);
                position.finish_time = flow.finish_time;
            }
        }
        if has_changed {
            self.recompute_totals();
        }
    }

    /// Follows a change of items that are already queued.
    fn recompute_totals(&mut self) {
        self.heads.clear();
        (self.total_backlog, self.total_weight) = Default::default();
        for (key, flow) in &mut self.flows {
            flow.cost = flow.items.iter().map(|queued| queued.cost).sum();
            if let Some(first) = flow.items.front() {
                self.heads.push_back((first.position, *key));
                self.total_backlog.item_count += flow.items.len();
                self.total_backlog.cost += flow.cost;
                self.total_weight += flow.weight;
            }
        }
        self.heads.make_contiguous().sort_unstable();
        self.remove_idle_flows();
    }

    /// Returns the key, the cost and the item that [`Self::pop`] would remove.
    pub fn peek(&self) -> Option<(K, u64, &T)> {
        let (_, key) = self.heads.front()?;
        let queued = self.flows.get(key)?.items.front()?;
        Some((*key, queued.cost, &queued.item))
    }

    pub fn pop(&mut self) -> Option<(K, T)> {
        let (_, key) = self.heads.pop_front()?;
        self.serve_flow(key)
    }

    /// Removes the first item whose flow `is_ready`. Takes time for each flow that it passes.
    pub fn pop_ready(&mut self, mut is_ready: impl FnMut(K) -> bool) -> Option<(K, T)> {
        let index = self.heads.iter().position(|(_, key)| is_ready(*key))?;
        let (_, key) = self.heads.remove(index)?;
        self.serve_flow(key)
    }

    /// Removes the first item of a flow that has just left `heads`.
    fn serve_flow(&mut self, key: K) -> Option<(K, T)> {
        let flow = self.flows.get_mut(&key)?;
        let Queued { item, cost, start_time, .. } = flow.items.pop_front()?;
        self.now = self.now.max(start_time);
        flow.cost -= cost;
        self.total_backlog.item_count -= 1;
        self.total_backlog.cost -= cost;
        if let Some(position) = flow.items.front().map(|next| next.position) {
            self.insert_head(position, key);
        } else {
            flow.items.shrink_to(KEPT_ITEM_COUNT);
            self.total_weight -= flow.weight;
            self.remove_idle_flows();
        }
        Some((key, item))
    }

    fn remove_idle_flows(&mut self) {
        if self.is_empty() {
            self.now = self.max_finish_time;
        }
        if self.flows.len() > 2 * self.total_backlog.item_count + KEPT_FLOW_COUNT {
            self.flows.retain(|_, flow| flow.has_state(self.now));
        }
    }

    /// Drops the items for which `is_kept` is false. Their flows do not pay for them.
    pub fn retain(&mut self, mut is_kept: impl FnMut(K, &T) -> bool) {
        for (key, flow) in &mut self.flows {
            let mut refund = 0;
            flow.items.retain_mut(|Queued { item, start_time, position, .. }| {
                let is_kept = is_kept(*key, item);
                *start_time -= refund;
                position.finish_time -= refund;
                refund += if is_kept { 0 } else { position.finish_time - *start_time };
                is_kept
            });
            flow.finish_time -= refund;
            flow.items.shrink_to(KEPT_ITEM_COUNT.max(2 * flow.items.len()));
        }
        self.recompute_totals();
    }

    /// Lowers each item's cost to at most `get_max_cost`, and refunds the difference to its flow.
    pub fn reduce_costs(&mut self, mut get_max_cost: impl FnMut(K, &T) -> u64) {
        for (key, flow) in &mut self.flows {
            let mut refund = 0;
            for Queued { item, cost, start_time, position } in &mut flow.items {
                let duration = position.finish_time - *start_time;
                *start_time -= refund;
                if let excess @ 1.. = cost.saturating_sub(get_max_cost(*key, item)) {
                    refund += duration / VirtualTime::from(*cost) * VirtualTime::from(excess);
                    *cost -= excess;
                }
                position.finish_time -= refund;
            }
            flow.finish_time -= refund;
        }
        self.recompute_totals();
    }

    /// Returns each item with its key and cost, flow by flow.
    pub fn iter(&self) -> impl Iterator<Item = (K, u64, &T)> {
        let flows = self.flows.iter();
        flows.flat_map(|(key, flow)| flow.items.iter().map(|it| (*key, it.cost, &it.item)))
    }

    /// Returns the items of one flow, the newest first.
    pub fn list_newest(&mut self, key: K) -> impl Iterator<Item = &mut T> {
        let flow = self.flows.get_mut(&key).into_iter();
        flow.flat_map(|flow| flow.items.iter_mut().rev()).map(|queued| &mut queued.item)
    }

    pub fn get_backlog(&self, key: K) -> Backlog {
        let flow = self.flows.get(&key);
        flow.map(|it| Backlog { item_count: it.items.len(), cost: it.cost }).unwrap_or_default()
    }

    /// Returns the flows among `keys` that have a backlog.
    pub fn list_backlogged(&self, keys: RangeInclusive<K>) -> impl Iterator<Item = K> {
        self.flows.range(keys).filter(|(_, flow)| !flow.items.is_empty()).map(|(key, _)| *key)
    }

    pub fn get_total_backlog(&self) -> Backlog {
        self.total_backlog
    }

    pub fn is_empty(&self) -> bool {
        self.heads.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LARGE_COST: u64 = 256 << 10;
    const SMALL_COST: u64 = 4 << 10;

    /// Keeps `depth` items of each (weight, cost, depth) queued, and returns the cost served of each.
    fn run_closed_loop(flows: &[(u32, u64, usize)]) -> Vec<f64> {
        let mut scheduler = Scheduler::default();
        let push = |scheduler: &mut Scheduler<usize, u64>, key: usize| {
            let (weight, cost, _) = flows[key];
            scheduler.push(key, Weight::try_from(weight).unwrap(), cost, cost);
        };
        for (key, (_, _, depth)) in flows.iter().enumerate() {
            (0..*depth).for_each(|_| push(&mut scheduler, key));
        }
        let mut served = vec![0.0; flows.len()];
        for _ in 0..50_000 {
            let (key, cost) = scheduler.pop().unwrap();
            served[key] += cost as f64 / f64::from(flows[key].0);
            push(&mut scheduler, key);
        }
        served
    }

    #[test]
    fn shares_follow_the_weights_at_any_size_and_depth() {
        let served = run_closed_loop(&[
            (100, LARGE_COST, 64),
            (100, LARGE_COST, 1),
            (100, SMALL_COST, 1),
            (300, SMALL_COST, 256),
            (25, LARGE_COST, 2),
        ]);
        assert!(served.iter().all(|cost| (cost / served[0] - 1.0).abs() < 0.05), "{served:?}");
    }

    #[test]
    fn lowest_weight_gets_a_minimum_share_even_if_its_items_came_first() {
        let mut scheduler = Scheduler::default();
        let push = |scheduler: &mut Scheduler<u64, ()>, key| {
            let weight = Weight::try_from(if key == 0 { 1 } else { 10_000 }).unwrap();
            scheduler.push(key, weight, LARGE_COST, ());
        };
        (0..8).flat_map(|key| [key; 16]).for_each(|key| push(&mut scheduler, key));
        let mut served_keys = Vec::new();
        for _ in 0..10_000 {
            let (key, ()) = scheduler.pop().unwrap();
            served_keys.push(key);
            push(&mut scheduler, key);
        }
        let gaps = Vec::from_iter(served_keys.split(|key| *key == 0).map(<[_]>::len));
        assert!(gaps.iter().all(|gap| *gap <= 40) && gaps.len() < 500, "{gaps:?}");
    }

    #[test]
    fn cheap_item_of_an_idle_flow_passes_a_backlog_of_many_flows() {
        let mut scheduler = Scheduler::default();
        for key in (1..=45).cycle().take(45 * 16) {
            scheduler.push(key, Weight::default(), LARGE_COST, ());
        }
        for _ in 0..200 {
            scheduler.pop();
            scheduler.push(0, Weight::default(), SMALL_COST, ());
            let passed_count = std::iter::from_fn(|| scheduler.pop()).position(|(key, _)| key == 0);
            assert!(passed_count <= Some(1), "waited for {passed_count:?} items");
        }
    }

    #[test]
    fn each_flow_stays_in_order_through_weight_changes_and_removals() {
        let mut rng = fastrand::Rng::with_seed(1);
        let mut scheduler = Scheduler::default();
        let mut last_served = [0; 4];
        for number in 1..20_000 {
            let weight = Weight::try_from(rng.u32(1..=1000)).unwrap();
            scheduler.push(rng.usize(..4), weight, rng.u64(..LARGE_COST), number);
            if number % 100 == 0 {
                scheduler.retain(|_, _| rng.bool());
            }
            let blocked_key = rng.usize(..8);
            if let Some((key, number)) = scheduler.pop_ready(|key| key != blocked_key) {
                assert!(std::mem::replace(&mut last_served[key], number) < number);
            }
            let queued_cost: u64 = scheduler.iter().map(|(_, cost, _)| cost).sum();
            assert_eq!(scheduler.get_total_backlog().cost, queued_cost);
            assert_eq!((0..4).map(|key| scheduler.get_backlog(key).cost).sum::<u64>(), queued_cost);
        }
    }

    #[test]
    fn flow_does_not_pay_for_dropped_items() {
        let mut scheduler = Scheduler::default();
        for key in [0, 1].repeat(100) {
            scheduler.push(key, Weight::default(), LARGE_COST, ());
        }
        scheduler.retain(|key, _| key == 0);
        scheduler.push(1, Weight::default(), SMALL_COST, ());
        assert_eq!(scheduler.pop(), Some((1, ())));
    }
}
