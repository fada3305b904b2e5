//! Measures one route with full-sized samples, on a connection that carries nothing else.

use std::ops::ControlFlow;

use bytes::Bytes;
use qvol_core::paths::{PROBE_TIMEOUT, Probe, ProbeProgress, STALL_TIMEOUT};

use super::*;
use crate::{path_monitor::MAX_SAMPLE_BYTES, wire::Purpose};

const SAMPLE_COUNT: usize = 8;
/// The first echo of each group is the sample, and the others are empty. TCP soon repairs a loss
/// among many packets, but a lone packet waits for its timer. So 5% loss fails 99.7% of the probes.
const ECHOES_PER_SAMPLE: usize = 8;

pub(super) struct ProbeRun {
    probe: Probe,
    first_sent_at: Instant,
    last_sent_at: Instant,
    echo_count: usize,
    /// Of the samples.
    round_trips: Vec<Duration>,
}

impl ProbeRun {
    fn new(probe: Probe, now: Instant) -> Self {
        Self {
            probe,
            first_sent_at: now,
            last_sent_at: now,
            echo_count: 0,
            round_trips: Vec::new(),
        }
    }

    pub fn get_probe(&self) -> Probe {
        self.probe
    }

    /// Continues with the size of the next echo, or ends with the samples' median round trip. A slow
    /// route gets fewer samples.
    fn record_reply(&mut self, now: Instant) -> ControlFlow<Duration, usize> {
        let round_trip = now - mem::replace(&mut self.last_sent_at, now);
        if self.echo_count.is_multiple_of(ECHOES_PER_SAMPLE) {
            self.round_trips.push(round_trip);
        }
        self.echo_count += 1;
        if self.echo_count == SAMPLE_COUNT * ECHOES_PER_SAMPLE
            || now >= self.first_sent_at + STALL_TIMEOUT
        {
            let middle = (self.round_trips.len() - 1) / 2;
            return ControlFlow::Break(*self.round_trips.select_nth_unstable(middle).1);
        }
        let is_sample = self.echo_count.is_multiple_of(ECHOES_PER_SAMPLE);
        ControlFlow::Continue(if is_sample { MAX_SAMPLE_BYTES } else { 0 })
    }
}

impl Links {
    pub(super) fn start_probe(&mut self, probe: Probe) -> Option<()> {
        let address = self.router.choose_address(probe.relay.unwrap_or(probe.peer), self.now)?;
        let stream = Stream::connect(address, &self.configs).ok()?;
        let index = self.insert_connection(stream, address, true).ok()?;
        let connection = &mut self.connections[index];
        connection.set_route(probe.peer, PeerRoute { relay: probe.relay, ..PeerRoute::default() });
        connection.usage = Usage::OwnProbe(Box::new(ProbeRun::new(probe, self.now)));
        if self.has_recent_input(probe.peer, probe.relay) {
            self.paths.record_progress(probe, ProbeProgress::Authenticated);
        }
        Some(())
    }

    /// Ends the probe of the closed `connection`, unless it has completed or was cancelled.
    pub(super) fn fail_probe(&mut self, probe: Probe, connection: &Connection, has_error: bool) {
        let has_reached_first_hop = match probe.relay {
            Some(_) => connection.relay_target.is_none(),
            None => connection
                .identity
                .as_ref()
                .is_some_and(|it| it.get_node_id(None) == Ok(probe.peer)),
        };
        if has_error && !has_reached_first_hop {
            self.router
                .record_address_failure(probe.relay.unwrap_or(probe.peer), connection.address);
        }
        self.paths.finish_probe(probe, None, self.now - self.start_time);
    }

    pub(super) fn cancel_probe(&mut self, probe: Probe) {
        let found = self.connections.iter().find(
            |(_, connection)| matches!(&connection.usage, Usage::OwnProbe(run) if run.probe == probe),
        );
        if let Some((index, _)) = found {
            self.close_connection(index, None);
        }
    }

    /// Connection `index` has reached `peer`.
    pub(super) fn start_samples(
        &mut self,
        index: usize,
        probe: Probe,
        peer: NodeId,
    ) -> Result<(), ConnectionError> {
        if peer != probe.peer {
            return Err(ConnectionError::WrongPeer(peer));
        }
        self.write_gateway_hello(index, Purpose::Probe)?;
        self.paths.record_progress(probe, ProbeProgress::Authenticated);
        let connection = &mut self.connections[index];
        if probe.relay.is_none() {
            self.router.confirm_address(peer, connection.address);
        }
        connection.usage = Usage::OwnProbe(Box::new(ProbeRun::new(probe, self.now)));
        connection.stream.write_echo_request(MAX_SAMPLE_BYTES)
    }

    pub(super) fn accept_probe(&mut self, index: usize) -> Result<(), ConnectionError> {
        self.connections[index].usage = Usage::PeerProbe;
        self.write_gateway_hello(index, Purpose::Probe)
    }

    pub(super) fn answer_echo(
        &mut self,
        index: usize,
        padding: Bytes,
    ) -> Result<(), ConnectionError> {
        let connection = &mut self.connections[index];
        if connection.is_established() || matches!(connection.usage, Usage::PeerProbe) {
            connection.stream.write_echo_reply(padding, self.paths.get_scheduling_delay())?;
            self.schedule_path_check();
        }
        Ok(())
    }

    pub(super) fn handle_echo_reply(
        &mut self,
        index: usize,
        peer_delay: Duration,
    ) -> Result<(), ConnectionError> {
        let connection = &mut self.connections[index];
        if let Usage::OwnProbe(run) = &mut connection.usage {
            self.paths.record_progress(run.probe, ProbeProgress::Sampled);
            self.paths.record_peer_delay(run.probe.peer, peer_delay, self.now - self.start_time);
            let round_trip = match run.record_reply(self.now) {
                ControlFlow::Continue(bytes) => return connection.stream.write_echo_request(bytes),
                ControlFlow::Break(round_trip) => round_trip,
            };
            self.paths.finish_probe(run.probe, Some(round_trip), self.now - self.start_time);
            self.close_connection(index, None);
        } else if let Some(sent_at) = connection.monitor.get_pending_echo_time() {
            let cpu_wait = self.paths.estimate_cpu_wait(peer_delay);
            let symptom = connection.monitor.record_echo_reply(cpu_wait, self.now);
            let Some(LinkKey { peer, .. }) = connection.link else { return Ok(()) };
            self.paths.record_peer_delay(peer.node, peer_delay, self.now - self.start_time);
            self.paths.prechecks.record_echo_reply(peer.node, sent_at, peer_delay);
            if let Some(symptom) = symptom {
                self.report_symptom(peer.node, symptom, None);
            }
        }
        Ok(())
    }

    /// Fails the probes that have timed out. Returns when the next one does.
    pub(super) fn close_silent_probes(&mut self) -> Option<Instant> {
        let deadlines = self.connections.iter().filter_map(|(index, connection)| {
            let Usage::OwnProbe(run) = &connection.usage else { return None };
            let timeout = self.paths.get_probe_timeout(run.probe.peer, self.now - self.start_time);
            (!connection.is_readable).then_some((index, connection.received_at + timeout))
        });
        let (silent, running): (Vec<_>, Vec<_>) = deadlines.partition(|(_, at)| *at <= self.now);
        for (index, _) in silent {
            let connection = &self.connections[index];
            if let Usage::OwnProbe(run) = &connection.usage
                && self.now >= run.last_sent_at + STALL_TIMEOUT
                && crate::read_tcp_info(connection.stream.get_socket()).is_ok_and(|info| {
                    info.tcpi_unacked > 0
                        && u128::from(info.tcpi_last_ack_recv) >= STALL_TIMEOUT.as_millis()
                })
            {
                self.paths.record_stall(run.probe);
            }
            self.close_connection(index, Some(ConnectionError::EchoTimeout(PROBE_TIMEOUT)));
        }
        running.into_iter().map(|(_, deadline)| deadline).min()
    }
}
