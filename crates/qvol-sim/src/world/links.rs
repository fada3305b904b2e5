//! Carries messages between machines, over connections that are dialed on demand.

use std::time::Duration;

use qvol_core::{Channel, Endpoint, Message, Part, VolumeId, flow::Scheduler};

use super::{NodeIndex, Task, World};
use crate::{Action, Envelope, RuleId, from_millis, input::Input, random::Draw};

const MIN_REDIAL_DELAY: Duration = from_millis(20);
const MAX_REDIAL_DELAY: Duration = from_millis(1000);

/// A machine's messages that wait for its network interface. Its connections share that fairly, and
/// so do the volumes on a connection.
pub(super) type SendQueue = Scheduler<(NodeIndex, Channel, Option<VolumeId>), Envelope>;

/// One end of a connection.
#[derive(Default)]
pub(super) struct Link {
    is_up: bool,
    /// Keeps the messages in order.
    last_arrival: Duration,
    /// After a refusal, messages are dropped until `redial_at`.
    redial_at: Duration,
    redial_delay: Duration,
}

impl World {
    /// Applies `action` to every message from `senders` to `receivers` that passes `filter`.
    pub fn intercept(
        &mut self,
        action: Action,
        senders: &[NodeIndex],
        receivers: &[NodeIndex],
        filter: impl FnMut(&Message) -> bool + 'static,
    ) -> RuleId {
        self.rules.add(action, senders, receivers, Some(Box::new(filter)))
    }

    /// Applies `action` to all traffic from `senders` to `receivers`, in that direction only.
    pub fn cut_one_way(
        &mut self,
        action: Action,
        senders: &[NodeIndex],
        receivers: &[NodeIndex],
    ) -> RuleId {
        self.trace(format_args!("partition: {action:?} from {senders:?} to {receivers:?}"));
        self.rules.add(action, senders, receivers, None)
    }

    /// Drops all traffic between the two sides.
    pub fn partition(&mut self, left: &[NodeIndex], right: &[NodeIndex]) -> [RuleId; 2] {
        [self.cut_one_way(Action::Drop, left, right), self.cut_one_way(Action::Drop, right, left)]
    }

    /// Divides the rate at which `node` receives by `factor`. All its links share that rate.
    pub fn set_receive_slowdown(&mut self, node: NodeIndex, factor: u32) {
        self.machines[node].receive_slowdown = factor;
    }

    pub fn get_matches(&self, rule: RuleId) -> &[Envelope] {
        self.rules.get_matches(rule)
    }

    /// Removes `rules`, and delivers the messages that they kept.
    pub fn remove_rules(&mut self, rules: &[RuleId]) {
        for rule in rules {
            self.trace(format_args!("{rule:?} ends"));
            for envelope in self.rules.remove(*rule) {
                self.schedule_after(Duration::ZERO, Task::Deliver(envelope));
            }
        }
    }

    pub fn remove_all_rules(&mut self) {
        self.remove_rules(&self.rules.list_ids());
    }

    /// Breaks the node's connections. Each end that can hear of it gets a hint.
    pub fn reset_links(&mut self, node: NodeIndex) {
        let Some(process) = &mut self.machines[node].process else { return };
        let links = std::mem::take(&mut process.links);
        for ((peer, channel), _) in links.into_iter().filter(|(_, link)| link.is_up) {
            self.push_input(node, Input::LinkDown(self.get_node_id(peer), channel));
            if let Some(link) = self.get_link(peer, node, channel) {
                link.is_up = false;
                self.send_link_down(node, peer, channel);
            }
        }
    }

    /// Replaces the connections of `node` to `peer`, as a change of their route does.
    pub(super) fn replace_links(&mut self, node: NodeIndex, peer: NodeIndex) {
        for channel in [Channel::Control, Channel::Data, Channel::Resync] {
            for (from, to) in [(node, peer), (peer, node)] {
                if let Some(link) = self.get_link(from, to, channel).filter(|link| link.is_up) {
                    link.last_arrival = Duration::ZERO;
                    self.push_input(from, Input::LinkDown(self.get_node_id(to), channel));
                    self.push_input(from, Input::LinkUp(self.get_node_id(to), channel));
                }
            }
        }
    }

    fn get_link(
        &mut self,
        node: NodeIndex,
        peer: NodeIndex,
        channel: Channel,
    ) -> Option<&mut Link> {
        Some(self.machines[node].process.as_mut()?.links.entry((peer, channel)).or_default())
    }

    fn send_link_down(&mut self, from: NodeIndex, to: NodeIndex, channel: Channel) {
        if self.machines[from].has_power && !self.rules.is_partitioned(from, to) {
            let task = Task::Input(to, Input::LinkDown(self.get_node_id(from), channel));
            self.schedule_after(self.link_conditions.latency[channel as usize], task);
        }
    }

    pub(super) fn send_message(
        &mut self,
        from: NodeIndex,
        to: NodeIndex,
        parts: [Part; 2],
        message: Message,
    ) {
        assert_ne!(from, to, "a node sent itself {message:?}");
        assert!(
            self.has_host_certificate(from) || message.is_allowed_from_frontend(),
            "a standalone frontend sent {message:?}"
        );
        let (now, conditions) = (self.get_time(), self.link_conditions);
        let channel = message.get_channel();
        let envelope = Envelope { from, to, parts, message };
        let is_redialing =
            self.get_link(from, to, channel).is_some_and(|link| now < link.redial_at);
        if !self.rules.admit(&envelope)
            || is_redialing
            || self.rng.draw_percent(conditions.loss_percent)
        {
            return self.trace(format_args!("n{from} -x n{to} {:?}", envelope.message));
        }

        let machine = &mut self.machines[from];
        if !machine.send_queue.is_empty() || now < machine.send_end_time {
            if machine.send_queue.is_empty() {
                self.queue.schedule(machine.send_end_time, Task::Transmit(from));
            }
            let flow = (to, channel, envelope.message.get_flow());
            let cost = envelope.message.estimate_bytes() as u64;
            let weight = machine.process.as_ref().map(|process| match parts[0] {
                Part::Gateway => process.gateway.get_weight(&envelope.message),
                Part::Shard(slot) => process
                    .get_shard(slot)
                    .map(|it| it.get_weight(&envelope.message))
                    .unwrap_or_default(),
            });
            return machine.send_queue.push(flow, weight.unwrap_or_default(), cost, envelope);
        }
        self.transmit_message(envelope);
    }

    pub(super) fn transmit_next_message(&mut self, node: NodeIndex) {
        let Some((_, envelope)) = self.machines[node].send_queue.pop() else { return };
        self.transmit_message(envelope);
        if !self.machines[node].send_queue.is_empty() {
            self.queue.schedule(self.machines[node].send_end_time, Task::Transmit(node));
        }
    }

    fn transmit_message(&mut self, envelope: Envelope) {
        let (now, conditions) = (self.get_time(), self.link_conditions);
        let (from, to, channel) = (envelope.from, envelope.to, envelope.message.get_channel());
        let transfer_time = conditions.get_transfer_time(envelope.message.estimate_bytes());
        self.machines[from].send_end_time = now + transfer_time;
        let Some(route_delay) = self.cross_route(from, to, envelope.message.estimate_bytes())
        else {
            return self.trace(format_args!("n{from} -x n{to} {:?}", envelope.message));
        };
        // Only the receiver's own backlog is charged to it. A slow sender must not delay others.
        let receiver = &mut self.machines[to];
        receiver.receive_end_time =
            receiver.receive_end_time.max(now) + transfer_time * receiver.receive_slowdown;
        let mut arrival = receiver.receive_end_time
            + conditions.latency[channel as usize]
            + route_delay
            + self.rng.draw_duration(conditions.jitter);
        if let Some(link) = self.get_link(from, to, channel) {
            arrival = arrival.max(link.last_arrival);
            link.last_arrival = arrival;
        }
        if self.rng.draw_percent(conditions.duplicate_percent) {
            let delay = conditions.draw_delay(&mut self.rng);
            self.queue.schedule(arrival + delay, Task::Deliver(envelope.clone()));
        }
        if self.rng.draw_percent(conditions.delay_percent) {
            arrival += conditions.draw_delay(&mut self.rng);
        }
        self.queue.schedule(arrival, Task::Deliver(envelope));
    }

    pub(super) fn deliver_message(&mut self, Envelope { from, to, parts, message }: Envelope) {
        let channel = message.get_channel();
        let Some(is_up) = self.get_link(to, from, channel).map(|link| link.is_up) else {
            return self.refuse_connection(from, to, channel);
        };
        if !is_up || self.get_link(from, to, channel).is_some_and(|link| !link.is_up) {
            // A standalone frontend accepts no connection. It dials back for a message on its control link.
            let has_control_link = [(from, to), (to, from)].into_iter().all(|(node, peer)| {
                self.get_link(node, peer, Channel::Control).is_some_and(|link| link.is_up)
            });
            if !self.is_host(to) && !has_control_link {
                return self.trace(format_args!("n{from} -x n{to} {message:?}"));
            }
            for (node, peer) in [(from, to), (to, from)] {
                if let Some(link) = self.get_link(node, peer, channel) {
                    *link =
                        Link { is_up: true, last_arrival: link.last_arrival, ..Link::default() };
                    self.push_input(node, Input::LinkUp(self.get_node_id(peer), channel));
                }
            }
        }
        self.record_sender(from, to);
        self.trace(format_args!("n{from} -> n{to} {message:?}"));
        let from = Endpoint { node: self.get_node_id(from), part: parts[0] };
        self.push_input(to, Input::Message { from, to: parts[1], message });
    }

    fn refuse_connection(&mut self, from: NodeIndex, to: NodeIndex, channel: Channel) {
        let now = self.get_time();
        let mut rng = self.rng.fork();
        let Some(link) = self.get_link(from, to, channel).filter(|link| now >= link.redial_at)
        else {
            return;
        };
        link.redial_delay = (link.redial_delay * 2).clamp(MIN_REDIAL_DELAY, MAX_REDIAL_DELAY);
        link.redial_at = now + link.redial_delay / 2 + rng.draw_duration(link.redial_delay / 2);
        self.send_link_down(to, from, channel);
    }
}
