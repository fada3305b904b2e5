//! Joins the connections of every thread to the gateway's [`PathSelector`].

use qvol_core::{
    flow::SchedulingDelay,
    paths::{
        CPU_WAIT_FACTOR, PRECHECK_DELAY, PROBE_TIMEOUT, PathAction, PathFault, PathSelector,
        PrecheckReply, PrecheckResult, Probe, ProbeProgress, RelayCandidates, STALL_TIMEOUT,
        Symptom,
    },
};

use super::{prechecks::Prechecks, *};
use crate::{
    path_monitor::{Activity, MAX_ONE_WAY_DURATION},
    read_tcp_info,
};

const CHECK_INTERVAL: Duration = STALL_TIMEOUT.checked_div(2).unwrap();
/// At this interval one control link carries a full-sized sample, however many peers there are. So
/// a fault shows before a guest needs the path.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
/// Exceeds a jumbo frame.
const SAMPLE_BYTES: usize = 12 << 10;
/// At this interval one of the data links whose kernel reports a long round trip carries an echo. On a
/// lightly used link that figure is mostly the peer's delayed acknowledgement.
const DELAY_ECHO_INTERVAL: Duration = Duration::from_millis(250);
const OVERLOADED_INTERVAL_FACTOR: u32 = 5;
/// Ends a connection that a proxy acknowledges and does not forward. As long as for a handshake, and
/// for the same reason.
pub(super) const ECHO_TIMEOUT: Duration = HANDSHAKE_TIMEOUT;

pub(super) struct Paths {
    /// Has input only on the gateway's thread.
    selector: PathSelector,
    has_selector_input: bool,
    selector_deadline: Option<Instant>,
    /// `None` while no connection has anything in flight.
    next_check_time: Option<Instant>,
    sampled_at: Option<Instant>,
    delay_echo_sent_at: Option<Instant>,
    scheduling_delay: SchedulingDelay,
    is_overloaded: bool,
    faults: Arc<[PathFault]>,
    pub prechecks: Prechecks,
}

impl Paths {
    pub fn new(id: NodeId) -> Self {
        Self {
            selector: PathSelector::new(id),
            has_selector_input: false,
            selector_deadline: None,
            next_check_time: None,
            sampled_at: None,
            delay_echo_sent_at: None,
            scheduling_delay: SchedulingDelay::default(),
            is_overloaded: false,
            faults: Arc::default(),
            prechecks: Prechecks::default(),
        }
    }

    pub fn limit_deadline(&self, deadline: Instant) -> Instant {
        self.selector_deadline.into_iter().chain(self.next_check_time).fold(deadline, Instant::min)
    }

    pub fn has_work(&self) -> bool {
        self.has_selector_input
    }

    pub fn record_restart(&mut self, peer: NodeId) {
        self.selector.record_restart(peer);
        self.has_selector_input = true;
    }

    pub fn is_overloaded(&self) -> bool {
        self.is_overloaded
    }

    pub fn get_scheduling_delay(&self) -> Duration {
        self.scheduling_delay.estimate_delay(self.is_overloaded)
    }

    /// Lengthens the interval of a periodic check on an overloaded host.
    pub fn scale_interval(&self, interval: Duration) -> Duration {
        if self.is_overloaded { interval * OVERLOADED_INTERVAL_FACTOR } else { interval }
    }

    /// Returns how much of a round trip the wait of this thread and the peer's for a CPU can explain.
    pub fn estimate_cpu_wait(&self, peer_delay: Duration) -> Duration {
        self.get_scheduling_delay().saturating_add(peer_delay).saturating_mul(CPU_WAIT_FACTOR)
    }

    /// Returns how long a probe of `peer` may go without input.
    pub fn get_probe_timeout(&self, peer: NodeId, uptime: Duration) -> Duration {
        self.selector.get_stall_timeout(peer, uptime).max(PROBE_TIMEOUT)
    }

    pub fn record_peer_delay(&mut self, peer: NodeId, delay: Duration, uptime: Duration) {
        self.selector.record_peer_delay(peer, delay, uptime);
    }

    pub fn record_precheck_reply(&mut self, from: NodeId, reply: PrecheckReply, uptime: Duration) {
        self.selector.record_precheck_reply(from, reply, uptime);
        // It may end a fault, or postpone an early failover.
        self.has_selector_input |=
            self.selector_deadline.is_some() || matches!(reply.result, PrecheckResult::Answered(_));
    }

    pub fn record_progress(&mut self, probe: Probe, progress: ProbeProgress) {
        self.selector.record_progress(probe, progress);
    }

    pub fn record_stall(&mut self, probe: Probe) {
        self.selector.record_stall(probe);
    }

    pub fn finish_probe(&mut self, probe: Probe, round_trip: Option<Duration>, uptime: Duration) {
        self.selector.finish_probe(probe, round_trip, uptime);
        self.has_selector_input = true;
    }
}

impl Connection {
    /// Also returns the start of the wait.
    ///
    /// `has_blind_spot`: this side's kernel does not see every loss, and no other node acts on it.
    fn find_symptom(
        &mut self,
        activity: Activity,
        has_blind_spot: bool,
        cpu_wait: Duration,
        now: Instant,
    ) -> Option<(Symptom, Instant)> {
        let is_opening = self.state == ConnectionState::Opening;
        // Without a write or unacknowledged data the kernel has no news, however long the peer takes.
        if (activity != Activity::None || self.monitor.has_backlog())
            && let Ok(info) = read_tcp_info(self.stream.get_socket())
            && let Some(since) = self.monitor.record_tcp_info(&info, now)
            && now >= since + PRECHECK_DELAY
        {
            return Some((Symptom::Stalled, since));
        }
        let since =
            if is_opening { self.received_at } else { self.monitor.get_pending_echo_time()? };
        // Between two hosts, one of the kernels sees each loss. So this peer is most likely busy.
        let (symptom, delay) = match has_blind_spot {
            true => (Symptom::Unanswered, PRECHECK_DELAY),
            false => (Symptom::Slow, STALL_TIMEOUT),
        };
        let since = since + cpu_wait;
        (!self.is_readable && now >= since + delay).then_some((symptom, since))
    }

    /// On a slow link the echo may wait behind data, but then the window's pings are answered.
    fn has_echo_timed_out(&self, now: Instant) -> bool {
        let silent_since = self.monitor.get_pending_echo_time().map(|at| at.max(self.received_at));
        silent_since.is_some_and(|since| now >= since + ECHO_TIMEOUT) && !self.is_readable
    }
}

impl Links {
    /// The peers whose direct path fails. The list is replaced only when it changes.
    pub fn get_path_faults(&self) -> &Arc<[PathFault]> {
        &self.paths.faults
    }

    /// Takes [`qvol_core::Gateway::is_overloaded`], which makes checks and probes less frequent.
    pub fn set_overloaded(&mut self, is_overloaded: bool) {
        self.paths.is_overloaded = is_overloaded;
    }

    /// Must follow each write.
    pub(super) fn schedule_path_check(&mut self) {
        let interval = self.paths.scale_interval(CHECK_INTERVAL);
        self.paths.next_check_time.get_or_insert(self.now + interval);
    }

    pub(super) fn run_path_checks(&mut self) {
        self.serve_prechecks();
        if let Some(due_time) = self.paths.next_check_time.take_if(|time| *time <= self.now) {
            self.paths.scheduling_delay.record_lateness(self.now - due_time);
            self.paths.selector.set_scheduling_delay(self.paths.get_scheduling_delay());
            self.check_connections();
            self.paths.has_selector_input |= self.paths.selector_deadline.is_some();
        }
        if self.paths.has_work() || self.paths.selector_deadline.is_some_and(|at| at <= self.now) {
            self.run_selector();
        }
    }

    fn check_connections(&mut self) {
        let (mut symptoms, mut echoes, mut sample_candidates) =
            (Vec::new(), Vec::new(), Vec::new());
        let (mut delay_candidates, mut timed_out) = (Vec::new(), Vec::new());
        let mut is_waiting = false;
        let one_way_duration = self.paths.scale_interval(MAX_ONE_WAY_DURATION);
        let cpu_wait = self.paths.estimate_cpu_wait(self.paths.get_scheduling_delay());
        for (index, connection) in &mut self.connections {
            let activity = connection.stream.take_activity();
            let Some(key) = connection.link else { continue };
            // A frontend cannot be probed, so it watches both directions itself.
            if key.peer.node.is_frontend() {
                continue;
            }
            let has_blind_spot = connection.route.relay.is_some() || self.id.is_frontend();
            let symptom = connection.find_symptom(activity, has_blind_spot, cpu_wait, self.now);
            symptoms.extend(symptom.map(|(symptom, since)| (key.peer.node, symptom, since)));
            timed_out.extend(connection.has_echo_timed_out(self.now).then_some(index));
            is_waiting |= connection.monitor.is_waiting() || !connection.is_established();
            let monitor = &mut connection.monitor;
            if activity == Activity::Messages && monitor.get_pending_echo_time().is_none() {
                // A sample would only block the small messages that still reach an impaired peer.
                let impaired = PathFault { peer: key.peer.node, relay: None };
                if key.channel == Channel::Control && !self.paths.faults.contains(&impaired) {
                    sample_candidates.push((monitor.get_sampled_at(), index));
                }
                let is_one_way =
                    monitor.record_messages(connection.received_at, one_way_duration, self.now);
                if has_blind_spot || is_one_way || monitor.has_unconfirmed_delay() {
                    echoes.push(index);
                } else if key.channel != Channel::Control && monitor.is_kernel_round_trip_slow() {
                    delay_candidates.push((monitor.get_last_echo_time(), index));
                }
            }
        }
        if self
            .paths
            .sampled_at
            .is_none_or(|at| self.now >= at + self.paths.scale_interval(SAMPLE_INTERVAL))
            && let Some((_, index)) = sample_candidates.into_iter().min()
        {
            self.paths.sampled_at = Some(self.now);
            echoes.retain(|other| *other != index);
            self.send_echo(index, SAMPLE_BYTES);
        }
        if self
            .paths
            .delay_echo_sent_at
            .is_none_or(|at| self.now >= at + self.paths.scale_interval(DELAY_ECHO_INTERVAL))
            && let Some((_, index)) = delay_candidates.into_iter().min()
        {
            self.paths.delay_echo_sent_at = Some(self.now);
            echoes.push(index);
        }
        echoes.into_iter().for_each(|index| self.send_echo(index, 0));
        for index in timed_out {
            self.close_connection(index, Some(ConnectionError::EchoTimeout(ECHO_TIMEOUT)));
        }
        for (peer, symptom, since) in symptoms {
            self.report_symptom(peer, symptom, Some(since..self.now));
            // Even on an overloaded host, the check after a precheck follows soon.
            if symptom > Symptom::Slow
                && self.now < since + self.paths.scale_interval(STALL_TIMEOUT)
            {
                self.paths.next_check_time = Some(self.now + CHECK_INTERVAL);
            }
        }
        if is_waiting {
            self.schedule_path_check();
        }
    }

    pub(super) fn send_echo(&mut self, index: usize, padding_bytes: usize) {
        let Some(connection) = self.connections.get_mut(index) else { return };
        connection.monitor.record_echo_request(padding_bytes > 0, self.now);
        match connection.stream.write_echo_request(padding_bytes) {
            Ok(()) => self.schedule_path_check(),
            Err(error) => self.close_connection(index, Some(error)),
        }
    }

    /// A direct dial mostly fails because the peer is not running, which no relay mends.
    pub(super) fn report_failed_dial(&mut self, peer: NodeId, route: PeerRoute) {
        self.report_symptom(peer, route.relay.map_or(Symptom::Slow, |_| Symptom::Unanswered), None);
    }

    pub(super) fn report_symptom(
        &mut self,
        peer: NodeId,
        symptom: Symptom,
        wait: Option<Range<Instant>>,
    ) {
        if self.part != Part::Gateway {
            return self.post_mail(Part::Gateway, Mail::Symptom(peer, symptom, wait));
        }
        // Probes would add to the handshakes that cause the symptom.
        if self.has_startup_backlog() || (symptom == Symptom::Slow && self.has_handshake_backlog())
        {
            return;
        }
        // The connected hosts are those that share a volume with this node.
        let list_relays = || {
            let is_linked = |host: &NodeId| self.peers.find_working_link(*host).is_some();
            let mut hosts = self.router.list_hosts();
            hosts.sort_by_cached_key(|host| (!is_linked(host), host.0 ^ self.id.0 ^ peer.0));
            RelayCandidates { linked_count: hosts.partition_point(is_linked), hosts }
        };
        let get_uptime = |time: Instant| time - self.start_time;
        let wait = wait.map(|wait| get_uptime(wait.start)..get_uptime(wait.end));
        self.paths.selector.record_symptom(peer, symptom, wait, get_uptime(self.now), list_relays);
        self.paths.has_selector_input = true;
    }

    /// Takes the route in a hello of `peer`. A frontend dials all its connections, so it decides alone.
    pub(super) fn merge_route(&mut self, peer: NodeId, route: PeerRoute) {
        if peer.is_frontend() || route <= self.router.get_route(peer) {
            return;
        }
        if self.part != Part::Gateway {
            return self.post_mail(Part::Gateway, Mail::AnnouncedRoute(peer, route));
        }
        self.paths.selector.merge_route(peer, route, self.now - self.start_time);
        self.paths.has_selector_input = true;
    }

    pub(super) fn remove_unused_paths(&mut self) {
        self.paths.prechecks.remove_expired(self.now);
        let is_connected = |peer| self.peers.find_working_link(peer).is_some();
        self.paths.selector.remove_unused(self.now - self.start_time, is_connected);
        self.paths.has_selector_input = true;
    }

    fn run_selector(&mut self) {
        let uptime = self.now - self.start_time;
        let probe_deadline = self.close_silent_probes();
        self.paths.selector.poll(uptime);
        while let Some(action) = self.paths.selector.pop_action() {
            match action {
                PathAction::StartProbe(probe) => {
                    if self.start_probe(probe).is_none() {
                        self.paths.finish_probe(probe, None, uptime);
                    }
                }
                PathAction::SendPrecheck(node, request) => {
                    self.send_precheck_frame(node, Frame::PrecheckRequest(request))
                }
                PathAction::CancelProbe(probe) => self.cancel_probe(probe),
                PathAction::SetRoute(peer, route) => self.apply_route(peer, route),
                PathAction::ReportRelayedAnswer(peer) => {
                    self.events.push(LinkEvent::RelayedAnswer(peer))
                }
            }
        }
        let deadline = self.paths.selector.get_deadline().map(|uptime| self.start_time + uptime);
        // A probe that is new or readable has no deadline yet.
        let has_probe = |(_, it): (_, &Connection)| matches!(it.usage, Usage::OwnProbe(_));
        let recheck_time =
            self.connections.iter().any(has_probe).then(|| self.now + CHECK_INTERVAL);
        self.paths.selector_deadline =
            [deadline, probe_deadline, recheck_time].into_iter().flatten().min();
        self.paths.has_selector_input = false;
        self.update_path_faults();
    }

    fn apply_route(&mut self, peer: NodeId, route: PeerRoute) {
        if self.router.set_route(peer, route).relay != route.relay {
            let address = |host| self.router.get_address(host).unwrap_or_default();
            let (peer_address, relay_address) = (address(peer), route.relay.map(address));
            tracing::info!(peer_address, ?relay_address, "the route to a peer has changed");
            self.announce_peer_change(peer, PeerChange::Rerouted);
        }
    }

    fn update_path_faults(&mut self) {
        let mut faults = self.paths.selector.list_faults();
        faults.extend(self.connections.iter().filter_map(|(_, connection)| {
            let key = connection.link.filter(|key| key.channel == Channel::Control)?;
            let (peer, relay) = (key.peer.node, connection.route.relay);
            (peer.is_frontend() && relay.is_some()).then_some(PathFault { peer, relay })
        }));
        if *self.paths.faults != *faults {
            self.paths.faults = faults.into();
        }
    }

    pub(super) fn close_rerouted_connections(&mut self, peer: NodeId) {
        let relay = self.router.get_route(peer).relay;
        for key in self.peers.list_links(peer) {
            let link = self.peers.get_or_insert_link(key);
            link.backoff = Default::default();
            let mut has_closed = false;
            for index in [link.dialed, link.accepted].into_iter().flatten() {
                let connection = &self.connections[index];
                if connection.route.relay != relay {
                    // A dial has lost nothing, and its failure would drop the link's queue.
                    let error = connection.is_established().then_some(ConnectionError::Rerouted);
                    self.close_connection(index, error);
                    has_closed = true;
                }
            }
            // Even without a message: the peer learns the route from the hello, and may be the sender.
            let link = self.peers.get_or_insert_link(key);
            if has_closed && link.dialed.or(link.accepted).is_none() {
                self.dial_link(key);
            }
            self.mark_link_ready(key);
        }
    }
}
