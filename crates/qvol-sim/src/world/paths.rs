//! Paths that fail by half, and the transport's part in avoiding them. The routes are chosen by the
//! real [`PathSelector`]. The rules of `network.rs` apply end to end, on any route.

use std::{collections::BTreeMap, time::Duration};

use qvol_core::{
    Channel,
    paths::{
        PROBE_TIMEOUT, PathAction, PathSelector, PrecheckReply, PrecheckRequest, PrecheckResult,
        Probe, RelayCandidates, STALL_TIMEOUT, Symptom,
    },
};

use super::{NodeIndex, Task, World};
use crate::{from_millis, input::Input, random::Draw};

const RETRANSMISSION_TIMEOUT: Duration = from_millis(200);
const CHECK_INTERVAL: Duration = from_millis(50);
/// The round trips of a probe, and of the handshakes for each of its hops.
const ECHO_COUNT: u32 = 64;
const HANDSHAKE_ROUND_TRIPS: u32 = 3;

/// What is wrong with one direction between two machines.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PathDefect {
    /// TCP's acknowledgements are lost too, so the other direction fails as well.
    Cut,
    /// Loses the messages of more than 1500 bytes.
    BlackHole,
    /// This share of the messages waits for TCP's retransmission.
    Loss {
        percent: u32,
    },
    Delay(Duration),
}

/// The round trip, or how the probe failed.
type ProbeResult = Result<Duration, Symptom>;

/// What the transport of one process knows.
pub(super) struct PathState {
    selector: PathSelector,
    /// By peer: the symptom, the start of its wait, and from when until when it shows.
    symptoms: BTreeMap<NodeIndex, (Symptom, Duration, std::ops::Range<Duration>)>,
    /// With their arrival and their sender.
    precheck_replies: Vec<(Duration, NodeIndex, PrecheckReply)>,
    /// With their end and their result.
    probes: Vec<(Duration, Probe, ProbeResult)>,
    /// The one scheduled [`Task::CheckPaths`] that counts.
    check_at: Option<Duration>,
}

impl PathState {
    pub fn new(selector: PathSelector) -> Self {
        Self {
            selector,
            symptoms: BTreeMap::new(),
            precheck_replies: Vec::new(),
            probes: Vec::new(),
            check_at: None,
        }
    }
}

impl World {
    pub fn set_path_defect(&mut self, from: NodeIndex, to: NodeIndex, defect: PathDefect) {
        self.trace(format_args!("n{from} to n{to}: {defect:?}"));
        self.path_defects.insert((from, to), defect);
    }

    pub fn remove_path_defects(&mut self) {
        self.path_defects.clear();
    }

    pub fn has_sound_path(&self, left: NodeIndex, right: NodeIndex) -> bool {
        ![(left, right), (right, left)].iter().any(|pair| self.path_defects.contains_key(pair))
    }

    /// Returns the host that carries the messages from `from` to `to`. A frontend decides for both ends.
    pub fn find_relay(&self, from: NodeIndex, to: NodeIndex) -> Option<NodeIndex> {
        let (dialer, peer) = if self.is_host(to) { (from, to) } else { (to, from) };
        let selector = &self.machines[dialer].process.as_ref()?.paths.selector;
        Some(self.get_node_index(selector.get_route(self.get_node_id(peer)).relay?))
    }

    fn get_path_state(&mut self, node: NodeIndex) -> Option<&mut PathState> {
        Some(&mut self.machines[node].process.as_mut()?.paths)
    }

    fn is_responsive(&self, node: NodeIndex) -> bool {
        self.machines[node].process.as_ref().is_some_and(|process| !process.is_paused)
    }

    /// Returns the delay that one hop adds, or `None` if the message never arrives.
    fn cross_hop(&mut self, from: NodeIndex, to: NodeIndex, bytes: usize) -> Option<Duration> {
        match self.path_defects.get(&(from, to)).copied() {
            _ if self.path_defects.get(&(to, from)) == Some(&PathDefect::Cut) => None,
            Some(PathDefect::Cut) => None,
            Some(PathDefect::BlackHole) if bytes > 1500 => None,
            Some(PathDefect::Loss { percent }) if self.rng.draw_percent(percent) => {
                Some(RETRANSMISSION_TIMEOUT)
            }
            Some(PathDefect::Delay(delay)) => Some(delay),
            _ => Some(Duration::ZERO),
        }
    }

    /// As [`Self::cross_hop`], for the first hop and for the whole route.
    fn cross_hops(
        &mut self,
        [from, to]: [NodeIndex; 2],
        relay: Option<NodeIndex>,
        bytes: usize,
    ) -> [Option<Duration>; 2] {
        let first = self.cross_hop(from, relay.unwrap_or(to), bytes);
        let Some(relay) = relay else { return [first; 2] };
        let second = self.cross_hop(relay, to, bytes).filter(|_| self.is_responsive(relay));
        let latency = self.link_conditions.latency[Channel::Data as usize];
        [first, first.zip(second).map(|(first, second)| first + second + latency)]
    }

    /// Returns the delay that the route adds to a message, or `None` if it loses the message.
    pub(super) fn cross_route(
        &mut self,
        from: NodeIndex,
        to: NodeIndex,
        bytes: usize,
    ) -> Option<Duration> {
        let [first_hop, delay] = self.cross_hops([from, to], self.find_relay(from, to), bytes);
        let is_stall = |delay: Option<Duration>| delay.is_none_or(|it| it >= STALL_TIMEOUT);
        let symptom = match delay {
            _ if is_stall(first_hop) && self.is_host(to) => Symptom::Stalled,
            _ if is_stall(delay) => Symptom::Unanswered,
            Some(delay) if delay >= qvol_core::paths::SLOW_ROUND_TRIP => Symptom::Slow,
            _ => return delay,
        };
        let (observer, peer) = if self.is_host(to) { (from, to) } else { (to, from) };
        let since = self.get_time() + self.rng.draw_duration(CHECK_INTERVAL);
        let start = since + if symptom == Symptom::Slow { STALL_TIMEOUT } else { CHECK_INTERVAL };
        // A connection that has lost a message stays stalled until the kernel gives up.
        let end = since
            + STALL_TIMEOUT
            + if delay.is_some() { CHECK_INTERVAL } else { from_millis(2000) };
        if let Some(state) = self.get_path_state(observer) {
            let (worst, _, period) =
                state.symptoms.entry(peer).or_insert((symptom, since, start..end));
            (*worst, period.end) = (symptom.max(*worst), end.max(period.end));
            self.schedule_path_check(observer, start);
        }
        delay
    }

    fn schedule_path_check(&mut self, node: NodeIndex, time: Duration) {
        let time = time.max(self.get_time());
        if let Some(state) = self.get_path_state(node)
            && state.check_at.is_none_or(|scheduled| time < scheduled)
        {
            state.check_at = Some(time);
            self.queue.schedule(time, Task::CheckPaths(node));
        }
    }

    pub(super) fn check_paths(&mut self, node: NodeIndex) {
        let (now, host_count) = (self.get_time(), self.options.host_count);
        let ids = Vec::from_iter(self.machines.iter().map(|machine| machine.id));
        let Some(state) = self.get_path_state(node) else { return };
        if state.check_at.take_if(|at| *at == now).is_none() {
            return;
        }
        let PathState { selector, symptoms, precheck_replies, probes, .. } = state;
        precheck_replies.sort_by_key(|(time, ..)| *time);
        for (time, from, reply) in precheck_replies.extract_if(.., |(time, ..)| *time <= now) {
            selector.record_precheck_reply(ids[from], reply, time);
        }
        for (_, probe, result) in probes.extract_if(.., |(end, ..)| *end <= now) {
            if result == Err(Symptom::Stalled) {
                selector.record_stall(probe);
            }
            selector.finish_probe(probe, result.ok(), now);
        }
        symptoms.retain(|_, (.., period)| now < period.end);
        for (peer, (symptom, since, period)) in
            symptoms.iter_mut().filter(|(_, it)| it.2.start <= now)
        {
            period.start = now + CHECK_INTERVAL;
            let list_relays =
                || RelayCandidates { hosts: ids[..host_count].to_vec(), linked_count: host_count };
            selector.record_symptom(ids[*peer], *symptom, Some(*since..now), now, list_relays);
        }
        selector.poll(now);
        for action in Vec::from_iter(std::iter::from_fn(|| selector.pop_action())) {
            self.run_path_action(node, action);
        }
        let state = self.get_path_state(node).expect("the node runs");
        let times = (state.symptoms.values().map(|(.., period)| period.start))
            .chain(state.precheck_replies.iter().map(|(time, ..)| *time))
            .chain(state.probes.iter().map(|(end, ..)| *end))
            .chain(state.selector.get_deadline());
        let (deadline, faults) = (times.min(), state.selector.list_faults());
        deadline.into_iter().for_each(|time| self.schedule_path_check(node, time));
        self.push_input(node, Input::PathFaults(faults.into()));
    }

    fn run_path_action(&mut self, node: NodeIndex, action: PathAction) {
        self.trace(format_args!("n{node} {action:?}"));
        let (now, id) = (self.get_time(), self.get_node_id(node));
        match action {
            PathAction::SendPrecheck(helper, request) => {
                self.run_precheck(node, self.get_node_index(helper), request)
            }
            PathAction::StartProbe(probe) => {
                let (duration, result) = self.run_probe(node, probe);
                let state = self.get_path_state(node).expect("the node runs");
                state.probes.push((now + duration, probe, result));
            }
            PathAction::CancelProbe(probe) => {
                let state = self.get_path_state(node).expect("the node runs");
                state.probes.retain(|(_, other, _)| *other != probe);
            }
            PathAction::ReportRelayedAnswer(peer) => {
                self.push_input(node, Input::RelayedAnswer(peer))
            }
            PathAction::SetRoute(peer_id, route) => {
                let peer = self.get_node_index(peer_id);
                self.get_path_state(node).expect("the node runs").symptoms.remove(&peer);
                self.replace_links(node, peer);
                if self.is_host(node)
                    && let Some(state) = self.get_path_state(peer)
                {
                    state.selector.merge_route(id, route, now);
                    self.schedule_path_check(peer, now);
                }
            }
        }
    }

    /// Returns the round trip of a small frame on the route in use, or `None` if it is not answered.
    fn exchange_frames(&mut self, from: NodeIndex, to: NodeIndex) -> Option<Duration> {
        let relay = self.find_relay(from, to);
        let [_, request] = self.cross_hops([from, to], relay, 0);
        let [_, reply] = self.cross_hops([to, from], relay, 0);
        let latency = self.link_conditions.latency[Channel::Control as usize] * 2;
        Some(request? + reply? + latency).filter(|_| self.is_responsive(to))
    }

    fn run_precheck(&mut self, node: NodeIndex, helper: NodeIndex, request: PrecheckRequest) {
        let (now, peer) = (self.get_time(), self.get_node_index(request.peer));
        let Some(first) = self.exchange_frames(node, helper) else { return };
        let is_direct = helper != peer && self.find_relay(helper, peer).is_none();
        let second =
            if helper == peer { Some(Duration::ZERO) } else { self.exchange_frames(helper, peer) };
        let results = [
            is_direct.then_some((first, PrecheckResult::Pending)),
            second.map(|second| (first + second, PrecheckResult::Answered(Duration::ZERO))),
        ];
        let state = self.get_path_state(node).expect("the node runs");
        for (delay, result) in results.into_iter().flatten() {
            let reply = PrecheckReply { id: request.id, peer: request.peer, result };
            state.precheck_replies.push((now + delay, helper, reply));
        }
    }

    /// Returns how long the probe takes, and its result.
    fn run_probe(&mut self, node: NodeIndex, probe: Probe) -> (Duration, ProbeResult) {
        let peer = self.get_node_index(probe.peer);
        let relay = probe.relay.map(|relay| self.get_node_index(relay));
        let handshake_count = HANDSHAKE_ROUND_TRIPS * (1 + u32::from(relay.is_some()));
        let latency = self.link_conditions.latency[Channel::Data as usize] * 2;
        let (mut duration, mut round_trip) = (Duration::ZERO, latency);
        for index in 0..handshake_count + ECHO_COUNT {
            let [first_hop, request] = self.cross_hops([node, peer], relay, usize::MAX);
            let [_, reply] = self.cross_hops([peer, node], relay, usize::MAX);
            match request.zip(reply).map(|(request, reply)| latency + request + reply) {
                Some(time) if time < PROBE_TIMEOUT && self.is_responsive(peer) => round_trip = time,
                _ if first_hop.is_none() => {
                    return (duration + PROBE_TIMEOUT, Err(Symptom::Stalled));
                }
                _ => return (duration + PROBE_TIMEOUT, Err(Symptom::Unanswered)),
            }
            duration += round_trip;
            if index >= handshake_count && duration >= round_trip * handshake_count + STALL_TIMEOUT
            {
                break;
            }
        }
        (duration, Ok(round_trip))
    }
}
