//! The threads of a process, which run its gateway and its shards, and the queues between them.

use std::time::Duration;

use qvol_core::{Channel, Endpoint, Event, IncidentKind, Message, Part, ReplicaReply, Slot};

use super::{NodeIndex, Task, World};
use crate::{input::Input, random::Draw};

pub(super) const SHARD: Part = Part::Shard(Slot(0));
/// Polls at one instant beyond which a thread is taken to be spinning.
const MAX_IDLE_POLL_COUNT: u32 = 1000;
/// A shard that hangs loses the messages beyond these.
const MAX_INBOX_LENGTH: usize = 512;

#[derive(Default)]
pub(super) struct Thread {
    pub inbox: Vec<Input>,
    pub is_hung: bool,
    /// The time of the first poll. Until then, a shard's disk counts as not open.
    started_at: Option<Duration>,
    /// The one scheduled [`Task::Poll`] that counts.
    poll_at: Option<Duration>,
    busy_until: Duration,
    /// Consecutive polls that had no input, answered no query and left the deadline in the past.
    idle_poll_count: u32,
    /// Keeps the messages from the other thread in order.
    last_arrival: Duration,
}

fn is_query_result(event: &Event) -> bool {
    matches!(
        event,
        Event::Send { message: Message::FromReplica(_, ReplicaReply::QueryResult { .. }), .. }
    )
}

impl World {
    /// Stops or resumes the thread of the node's shard, as a disk that blocks it does. Right after
    /// [`World::start_node`], that keeps the disk from opening.
    pub fn set_shard_hung(&mut self, node: NodeIndex, is_hung: bool) {
        self.set_thread_hung(node, Slot(0), is_hung);
    }

    pub(super) fn set_thread_hung(&mut self, node: NodeIndex, slot: Slot, is_hung: bool) {
        if let Some(thread) = self.get_thread(node, Part::Shard(slot))
            && std::mem::replace(&mut thread.is_hung, is_hung) != is_hung
        {
            self.trace(format_args!("n{node} shard {slot} is_hung={is_hung}"));
            self.schedule_poll(node, Part::Shard(slot), self.get_time());
        }
    }

    /// A standalone frontend has no shard's thread.
    fn get_thread(&mut self, node: NodeIndex, part: Part) -> Option<&mut Thread> {
        let is_host = self.is_host(node);
        let process = self.machines[node].process.as_mut()?;
        match part {
            Part::Gateway => Some(&mut process.gateway_thread),
            SHARD => is_host.then_some(&mut process.shard_thread),
            Part::Shard(slot) => process.further_shards.get_mut(&slot).map(|it| &mut it.thread),
        }
    }

    pub(super) fn push_input(&mut self, node: NodeIndex, input: Input) {
        if let (Input::Request(..), Some(unread)) =
            (&input, &mut self.machines[node].unread_requests)
        {
            return unread.push(input);
        }
        match input {
            Input::Message { to, .. } => self.push_to_thread(node, to, input),
            Input::LinkDown(peer, channel) => {
                for slot in self.list_slots(node) {
                    self.push_to_thread(node, Part::Shard(slot), Input::LinkDown(peer, channel));
                }
                self.push_to_thread(node, Part::Gateway, input);
            }
            _ => self.push_to_thread(node, Part::Gateway, input),
        }
    }

    fn push_to_thread(&mut self, node: NodeIndex, part: Part, input: Input) {
        let thread = self.get_thread(node, part);
        if let Some(thread) = thread.filter(|it| !it.is_hung || it.inbox.len() < MAX_INBOX_LENGTH) {
            thread.inbox.push(input);
            self.schedule_poll(node, part, self.get_time());
        }
    }

    pub(super) fn wake_threads(&mut self, node: NodeIndex) {
        for part in self.list_slots(node).into_iter().map(Part::Shard).chain([Part::Gateway]) {
            self.schedule_poll(node, part, self.get_time());
        }
    }

    pub(super) fn schedule_poll(&mut self, node: NodeIndex, part: Part, time: Duration) {
        let now = self.get_time();
        let Some(thread) = self.get_thread(node, part) else { return };
        let time = time.max(thread.busy_until).max(now);
        if !thread.is_hung && thread.poll_at.is_none_or(|scheduled| time < scheduled) {
            thread.poll_at = Some(time);
            self.queue.schedule(time, Task::Poll(node, part));
        }
    }

    pub(super) fn poll_thread(&mut self, node: NodeIndex, part: Part) {
        let (now, machine) = (self.get_time(), &self.machines[node]);
        let busy_until = now + machine.poll_time;
        let is_paused = machine.process.as_ref().is_some_and(|process| process.is_paused);
        let Some(thread) = self.get_thread(node, part) else { return };
        if thread.poll_at.take_if(|at| *at == now).is_none() || is_paused || thread.is_hung {
            return;
        }
        thread.busy_until = busy_until;
        let started_at = *thread.started_at.get_or_insert(now);
        let inputs = std::mem::take(&mut thread.inbox);
        let has_input = !inputs.is_empty();
        let (deadline, events) = match part {
            Part::Gateway => self.poll_gateway(node, started_at, inputs),
            Part::Shard(slot) => self.poll_shard(node, slot, started_at, inputs),
        };
        let thread = self.get_thread(node, part).expect("a poll stops no process");
        // A poll answers only a few of the reads that earlier inputs have queued.
        let has_work = has_input || events.iter().any(is_query_result);
        thread.idle_poll_count =
            if has_work || deadline > now { 0 } else { thread.idle_poll_count + 1 };
        assert!(thread.idle_poll_count < MAX_IDLE_POLL_COUNT, "{part:?} of n{node} never sleeps");

        let summary = now.as_nanos() as u64 ^ (node as u64) << 48 ^ (events.len() as u64) << 40;
        self.digest = (self.digest ^ summary).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29);
        self.schedule_poll(node, part, deadline);
        for event in events {
            match event {
                Event::Send { to, message } => self.send_from_thread(node, part, to, message),
                _ => self.handle_event(node, event),
            }
        }
    }

    /// Returns the deadline and the events.
    fn poll_gateway(
        &mut self,
        node: NodeIndex,
        started_at: Duration,
        inputs: Vec<Input>,
    ) -> (Duration, Vec<Event>) {
        let now = self.get_time();
        let gateway = &mut self.machines[node].process.as_mut().expect("the node runs").gateway;
        gateway.set_time(now - started_at);
        inputs.into_iter().for_each(|input| input.deliver_to(gateway));
        gateway.poll();
        for incident in gateway.list_incidents() {
            assert!(incident.kind != IncidentKind::InvariantViolated, "n{node}: {incident:?}");
            self.late_discovery.get_or_insert(incident);
        }
        let events = Vec::from_iter(std::iter::from_fn(|| gateway.pop_event()));
        (started_at + gateway.get_deadline(), events)
    }

    /// As [`Self::poll_gateway`].
    fn poll_shard(
        &mut self,
        node: NodeIndex,
        slot: Slot,
        started_at: Duration,
        inputs: Vec<Input>,
    ) -> (Duration, Vec<Event>) {
        let now = self.get_time();
        let machine = &mut self.machines[node];
        let markers = match slot {
            Slot(0) => &mut machine.markers,
            _ => machine.disks.markers.entry(slot).or_default(),
        };
        let shard =
            machine.process.as_mut().and_then(|it| it.get_shard_mut(slot)).expect("the shard runs");
        shard.get_storage_mut().world_time = now;
        shard.set_time(now - started_at);
        for input in inputs {
            match input {
                Input::Message { from, message, .. } => shard.handle_message(from, message),
                Input::LinkDown(peer, channel) => shard.handle_link_down(peer.into(), channel),
                _ => unreachable!("{input:?} is for a gateway"),
            }
        }
        shard.poll();
        // The gateway would miss these if the process ended before its next poll.
        for incident in shard.list_incidents() {
            assert!(incident.kind != IncidentKind::InvariantViolated, "n{node}: {incident:?}");
            self.late_discovery.get_or_insert(incident);
        }
        if let Some(marker) = shard.get_marker() {
            markers.save(marker, now);
            shard.record_saved_marker();
        }
        let messages = std::iter::from_fn(|| shard.pop_message());
        let events = messages.map(|(to, message)| Event::Send { to, message }).collect();
        let completion = shard.get_storage().backend.get_next_completion();
        let deadline = started_at + shard.get_deadline();
        for (replica, observation) in std::mem::take(&mut shard.get_storage_mut().observations) {
            self.handle_observation(node, replica, observation);
        }
        if let Some(time) = completion.filter(|time| *time < deadline) {
            self.schedule_poll(node, Part::Shard(slot), time);
        }
        (deadline, events)
    }

    fn send_from_thread(&mut self, node: NodeIndex, part: Part, to: Endpoint, message: Message) {
        if let Message::FromReplica(address, ReplicaReply::Promise(_)) = &message {
            self.ledger.check_promise(address);
        }
        let from = Endpoint { node: self.get_node_id(node), part };
        if to.node != from.node {
            return self.send_message(
                node,
                self.find_receiver(node, to.node),
                [part, to.part],
                message,
            );
        }
        assert_ne!(from, to, "n{node} sent itself {message:?}");
        // Bad links stand in for a full queue, which drops messages too.
        if message.get_channel() == Channel::Control
            && self.rng.draw_percent(self.link_conditions.loss_percent)
        {
            return self.trace(format_args!("n{node} -x {:?} {message:?}", to.part));
        }
        self.trace(format_args!("n{node} -> {:?} {message:?}", to.part));
        let arrival = self.get_time() + self.rng.draw_duration(self.options.max_thread_delay);
        let start_count = self.machines[node].start_count;
        let Some(thread) = self.get_thread(node, to.part) else { return };
        thread.last_arrival = thread.last_arrival.max(arrival);
        let (arrival, input) = (thread.last_arrival, Input::Message { from, to: to.part, message });
        self.queue.schedule(arrival, Task::LocalInput { node, start_count, input });
    }
}
