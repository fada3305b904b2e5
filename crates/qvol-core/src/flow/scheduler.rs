//! Weighted fair queueing by cost.

use std::{collections::BTreeMap, ops::RangeInclusive};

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

fn compute_duration(cost: u64, weight: u64) -> VirtualTime {
    (VirtualTime::from(cost) << VIRTUAL_TIME_SHIFT) / VirtualTime::from(weight)
}

/// What is queued, for one flow or for all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Backlog {
    pub item_count: usize,
    pub cost: u64,
}

impl Backlog {
    fn add_item(&mut self, cost: u64) {
        self.item_count += 1;
        self.cost += cost;
    }

    fn remove_item(&mut self, cost: u64) {
        self.item_count -= 1;
        self.cost -= cost;
    }
}

#[derive(Clone, Copy, Debug, Default, Hash)]
struct Flow {
    backlog: Backlog,
    /// Of its last item, queued or served.
    finish_time: VirtualTime,
    /// That of its last item.
    weight: u64,
    /// The lowest weight that any of its items' times may be computed from.
    charged_weight: u64,
}

/// The flows that have a backlog.
#[derive(Clone, Copy, Debug, Default, Hash)]
struct ActiveFlows {
    flow_count: u64,
    total_weight: u64,
}

impl ActiveFlows {
    fn add_item(&mut self, flow: &mut Flow, weight: u64, cost: u64) {
        match flow.backlog.item_count {
            0 => self.flow_count += 1,
            _ => self.total_weight -= flow.weight,
        }
        self.total_weight += weight;
        flow.weight = weight;
        flow.backlog.add_item(cost);
    }

    fn remove_item(&mut self, flow: &mut Flow, cost: u64) {
        flow.backlog.remove_item(cost);
        if flow.backlog.item_count == 0 {
            self.flow_count -= 1;
            self.total_weight -= flow.weight;
        }
    }
}

#[derive(Clone, Debug, Hash)]
struct Queued<K, T> {
    key: K,
    item: T,
    cost: u64,
    start_time: VirtualTime,
}

/// Orders the items of several flows, such as volumes. Each flow stays in order, and flows with a
/// backlog get cost in proportion to their weights, with a minimum share. A cheap item of an idle flow
/// passes every expensive item, however many flows have one.
///
/// The item that would finish first, if all flows were served at once, goes first. The caller bounds
/// the queue by [`Self::get_backlog`] and [`Self::get_total_backlog`].
#[derive(Clone, Debug, Hash)]
pub struct Scheduler<K, T> {
    /// By finish time, and then by arrival.
    items: BTreeMap<(VirtualTime, u64), Queued<K, T>>,
    flows: BTreeMap<K, Flow>,
    total_backlog: Backlog,
    /// The latest start time of a served item.
    now: VirtualTime,
    arrival_count: u64,
    active_flows: ActiveFlows,
    /// See [`EXTRA_FLOW_COUNT`].
    min_weight: u64,
    /// The `arrival_count` from which `min_weight` may fall.
    min_weight_expiry: u64,
}

impl<K, T> Default for Scheduler<K, T> {
    fn default() -> Self {
        Self {
            items: BTreeMap::new(),
            flows: BTreeMap::new(),
            total_backlog: Backlog::default(),
            now: 0,
            arrival_count: 0,
            active_flows: ActiveFlows::default(),
            min_weight: 0,
            min_weight_expiry: 0,
        }
    }
}

impl<K: Copy + Ord, T> Scheduler<K, T> {
    pub fn push(&mut self, key: K, weight: Weight, cost: u64, item: T) {
        let flow =
            self.flows.entry(key).or_insert(Flow { charged_weight: u64::MAX, ..Flow::default() });
        self.active_flows.add_item(flow, weight.get().into(), cost);
        let charged_weight = flow.weight.max(self.min_weight);
        flow.charged_weight = flow.charged_weight.min(charged_weight);
        let start_time = flow.finish_time.max(self.now);
        flow.finish_time = start_time + compute_duration(cost, charged_weight);
        self.total_backlog.add_item(cost);
        self.arrival_count += 1;
        let queued = Queued { key, item, cost, start_time };
        self.items.insert((flow.finish_time, self.arrival_count), queued);
        self.update_min_weight();
    }

    fn update_min_weight(&mut self) {
        let ActiveFlows { flow_count, total_weight } = self.active_flows;
        let min_weight = total_weight / (flow_count + EXTRA_FLOW_COUNT);
        if min_weight > self.min_weight * 5 / 4 || self.arrival_count >= self.min_weight_expiry {
            let visit_count = (self.items.len() + self.flows.len()) as u64;
            self.min_weight_expiry = self.arrival_count + MIN_WEIGHT_LIFETIME * visit_count;
            self.min_weight = min_weight;
            self.apply_min_weight();
        }
    }

    /// Reschedules the flows that were charged under a lower `min_weight`. Their items would otherwise
    /// wait for the whole ratio of the weights.
    fn apply_min_weight(&mut self) {
        let (now, min_weight) = (self.now, self.min_weight);
        let flows = self.flows.iter_mut().filter(|(_, flow)| flow.charged_weight < min_weight);
        let mut flows = BTreeMap::from_iter(flows);
        if flows.is_empty() {
            return;
        }
        for flow in flows.values_mut() {
            (flow.finish_time, flow.charged_weight) = (now, min_weight);
        }
        for ((mut finish_time, arrival), mut queued) in std::mem::take(&mut self.items) {
            if let Some(flow) = flows.get_mut(&queued.key) {
                queued.start_time = queued.start_time.min(flow.finish_time);
                finish_time =
                    finish_time.min(flow.finish_time + compute_duration(queued.cost, min_weight));
                flow.finish_time = finish_time;
            }
            self.items.insert((finish_time, arrival), queued);
        }
    }

    /// Returns the key, the cost and the item that [`Self::pop`] would remove.
    pub fn peek(&self) -> Option<(K, u64, &T)> {
        self.iter().next()
    }

    pub fn pop(&mut self) -> Option<(K, T)> {
        let (_, queued) = self.items.pop_first()?;
        Some(self.record_service(queued))
    }

    /// Removes the first item whose flow `is_ready`. Takes time for each item that it passes.
    pub fn pop_ready(&mut self, mut is_ready: impl FnMut(K) -> bool) -> Option<(K, T)> {
        let (position, _) = self.items.iter().find(|(_, queued)| is_ready(queued.key))?;
        let queued = self.items.remove(&position.clone())?;
        Some(self.record_service(queued))
    }

    fn record_service(&mut self, queued: Queued<K, T>) -> (K, T) {
        self.now = self.now.max(queued.start_time);
        self.total_backlog.remove_item(queued.cost);
        if let Some(flow) = self.flows.get_mut(&queued.key) {
            self.active_flows.remove_item(flow, queued.cost);
        }
        self.remove_idle_flows();
        (queued.key, queued.item)
    }

    /// An idle flow's finish time matters only while other flows compete and have not reached it.
    fn remove_idle_flows(&mut self) {
        if self.flows.len() > 2 * self.items.len() {
            let now = if self.items.is_empty() { VirtualTime::MAX } else { self.now };
            self.flows.retain(|_, flow| flow.backlog.item_count > 0 || flow.finish_time > now);
        }
    }

    /// Drops the items for which `is_kept` is false. Their flows do not pay for them.
    pub fn retain(&mut self, mut is_kept: impl FnMut(K, &T) -> bool) {
        let mut refunds = BTreeMap::<K, VirtualTime>::new();
        for ((finish_time, arrival), mut queued) in std::mem::take(&mut self.items) {
            let refund = refunds.entry(queued.key).or_default();
            if is_kept(queued.key, &queued.item) {
                queued.start_time -= *refund;
                self.items.insert((finish_time - *refund, arrival), queued);
            } else if let Some(flow) = self.flows.get_mut(&queued.key) {
                *refund += finish_time - queued.start_time;
                flow.finish_time -= finish_time - queued.start_time;
                self.active_flows.remove_item(flow, queued.cost);
                self.total_backlog.remove_item(queued.cost);
            }
        }
        self.remove_idle_flows();
    }

    /// Lowers each item's cost to at most `get_max_cost`, and refunds the difference to its flow.
    pub fn reduce_costs(&mut self, mut get_max_cost: impl FnMut(K, &T) -> u64) {
        let mut refunds = BTreeMap::<K, VirtualTime>::new();
        for ((finish_time, arrival), mut queued) in std::mem::take(&mut self.items) {
            let total_refund = refunds.entry(queued.key).or_default();
            let duration = finish_time - queued.start_time;
            queued.start_time -= *total_refund;
            if let excess @ 1.. = queued.cost.saturating_sub(get_max_cost(queued.key, &queued.item))
                && let Some(flow) = self.flows.get_mut(&queued.key)
            {
                let refund = duration / VirtualTime::from(queued.cost) * VirtualTime::from(excess);
                *total_refund += refund;
                flow.finish_time -= refund;
                flow.backlog.cost -= excess;
                self.total_backlog.cost -= excess;
                queued.cost -= excess;
            }
            self.items.insert((finish_time - *total_refund, arrival), queued);
        }
    }

    /// Returns each item with its key and cost, in the order of service.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (K, u64, &T)> {
        self.items.values().map(|queued| (queued.key, queued.cost, &queued.item))
    }

    pub fn get_backlog(&self, key: K) -> Backlog {
        self.flows.get(&key).map(|flow| flow.backlog).unwrap_or_default()
    }

    /// Returns the flows among `keys` that have a backlog.
    pub fn list_backlogged(&self, keys: RangeInclusive<K>) -> impl Iterator<Item = K> {
        self.flows.range(keys).filter(|(_, flow)| flow.backlog.item_count > 0).map(|(key, _)| *key)
    }

    pub fn get_total_backlog(&self) -> Backlog {
        self.total_backlog
    }

    pub fn is_empty(&self) -> bool {
        self.items.is_empty()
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
