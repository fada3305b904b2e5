//! The NBD connections across a planned restart.
//!
//! The next and the previous release read these types. Add only fields with `#[serde(default)]`.

use std::{io, mem, os::fd::OwnedFd, time::Duration};

use mio::Token;
use qvol_core::{CloseKind, ConnectionId, Gateway, Peer, VolumeId};
use qvol_nbd::{Handshake, SavedBuffers, Session};
use serde::{Deserialize, Serialize};

use super::{
    Clients,
    connection::{CloseReason, Connection, Phase},
    negotiation::{Negotiation, Step, Target},
    requests::{Departure, Pause, Requests},
    stream::{PeerState, Stream},
};
use crate::restart::SLOW_REQUEST_AGE;

#[derive(Debug, Serialize, Deserialize)]
pub struct SavedClients {
    open_count: u64,
    connections: Vec<SavedConnection>,
}

#[derive(Debug, Serialize, Deserialize)]
struct SavedConnection {
    /// Its [`ConnectionId`] contains it.
    index: usize,
    target: Target,
    peer_state: PeerState,
    buffers: SavedBuffers,
    phase: SavedPhase,
}

#[derive(Debug, Serialize, Deserialize)]
enum SavedPhase {
    Negotiating { step: Step, handshake: Handshake, peer: Peer, allows_multi_connection: bool },
    Serving { id: u64, volume: Option<VolumeId>, session: Session, departure: Departure },
}

impl Clients {
    /// Makes each connection start no request if `should_pause` holds for it. That gets its present
    /// pause, and the start time of its oldest request. Returns whether all paused ones are idle.
    pub fn pause_connections(
        &mut self,
        now: Duration,
        should_pause: impl Fn(Option<Pause>, Option<Duration>) -> bool,
    ) -> bool {
        let mut are_idle = true;
        for (_, connection) in &mut self.connections {
            if let Phase::Serving(requests) = &mut connection.phase {
                let mut pause = requests.pause.unwrap_or(Pause { started_at: now, busy_at: now });
                if !requests.is_idle() {
                    pause.busy_at = now;
                    requests.is_serial |= now > pause.started_at + SLOW_REQUEST_AGE;
                }
                let previous = requests.pause.map(|_| pause);
                requests.pause =
                    should_pause(previous, requests.list_start_times().min()).then_some(pause);
                are_idle &= requests.pause.is_none() || requests.is_idle();
            }
        }
        are_idle
    }

    /// Undoes [`Self::pause_connections`].
    pub fn resume_connections(&mut self) {
        for (_, connection) in &mut self.connections {
            if let Phase::Serving(requests) = &mut connection.phase {
                (requests.pause, requests.is_serial) = (None, false);
            }
        }
    }

    /// Returns the start time of the oldest pending request.
    pub fn find_oldest_start(&self) -> Option<Duration> {
        let serving = self.connections.iter().filter_map(|(_, it)| it.get_requests());
        serving.flat_map(Requests::list_start_times).min()
    }

    /// Closes the TLS connections, whose keys cannot be passed on, and returns the others with their
    /// sockets. `node` must be quiescent. Without `keeps_probes`, it also closes the probed ones, whose next
    /// reply would repeat the probe's bytes.
    pub fn save(&mut self, node: &mut Gateway, keeps_probes: bool) -> (SavedClients, Vec<OwnedFd>) {
        for index in Vec::from_iter(self.connections.iter().map(|(index, _)| index)) {
            let connection = &self.connections[index];
            let is_starting_tls =
                matches!(&connection.phase, Phase::Negotiating(it) if it.step == Step::StartingTls);
            let would_lose_probe = connection.output.has_probe() && !keeps_probes;
            if is_starting_tls || would_lose_probe || connection.stream.is_encrypted() {
                self.close_connection(index, &CloseReason::Restart, node);
            }
        }
        let (connections, sockets) =
            mem::take(&mut self.connections).into_iter().map(save_connection).unzip();
        (SavedClients { open_count: self.open_count, connections }, sockets)
    }

    /// Call this first, after [`Gateway::restore_frontend`].
    pub fn restore(
        &mut self,
        saved: SavedClients,
        sockets: Vec<OwnedFd>,
        node: &mut Gateway,
    ) -> io::Result<()> {
        self.open_count = saved.open_count;
        let mut rejected = Vec::new();
        let mut connections: Vec<(usize, Connection)> = Vec::new();
        for (saved, socket) in saved.connections.into_iter().zip(sockets) {
            let SavedConnection { index, target, peer_state, buffers, phase } = saved;
            let address = if let Peer::Address(it) = target.client.peer { Some(it) } else { None };
            if target.client.get_process().is_some_and(|process| process.pid.is_none()) {
                // Only a pidfd proves the exit of such a process.
                self.processes.identify_peer(&socket).ok();
            }
            let (networks, tls_config) = self.tcp_access.clone();
            let is_allowed = address.is_none_or(|it| networks.iter().any(|net| net.contains(&it)));
            let (phase, is_valid) = match phase {
                SavedPhase::Negotiating { step, handshake, peer, allows_multi_connection } => {
                    let is_valid = is_allowed || handshake.requires_tls();
                    let negotiation = Negotiation {
                        step,
                        handshake,
                        peer,
                        tls_config,
                        allows_multi_connection,
                        listed_export: None,
                    };
                    (Phase::Negotiating(Box::new(negotiation)), is_valid)
                }
                SavedPhase::Serving { id, volume, session, departure } => {
                    let others = connections.iter().map(|(_, other)| other);
                    let account = Self::open_account(&self.usage, others, volume, &target);
                    let mut requests = Requests::new(ConnectionId(id), volume, session, account);
                    requests.departure = departure;
                    let is_known = volume.is_none()
                        || departure == Departure::Finished
                        || node.has_connection(requests.id);
                    if target.volume.id.is_none() && node.has_connection(requests.id) {
                        node.watch_name(requests.id);
                    }
                    (Phase::Serving(Box::new(requests)), is_allowed && is_known)
                }
            };
            let mut stream = Stream::register(socket, &self.registry, Token(index))?;
            stream.resume(peer_state);
            if !is_valid {
                rejected.push((index, CloseReason::ChangedConfig));
            }
            let evicted = self.admission.insert(index, address);
            rejected.extend(evicted.map(|(index, error)| (index, error.into())));
            if matches!(phase, Phase::Serving(_)) {
                self.admission.record_open(index, None, &target.volume.name);
            }
            connections.push((index, Connection::new(stream, phase, target, buffers.restore())));
        }
        let indexes = Vec::from_iter(connections.iter().map(|(index, _)| *index));
        self.connections = connections.into_iter().collect();
        indexes.into_iter().for_each(|index| self.schedule(index));
        self.record_open_connections();
        for (index, reason) in rejected {
            if let Some(connection) = self.connections.get(index) {
                // Its client has not left, so it keeps the writer role.
                connection.get_id().inspect(|id| node.close_connection(*id, CloseKind::Lost));
                self.close_connection(index, &reason, node);
            }
        }
        Ok(())
    }

    /// Tells `resets` of the connections that are older than it.
    pub(super) fn record_open_connections(&self) {
        let serving = self.connections.iter().filter(|(_, it)| it.get_requests().is_some());
        for pair in serving.filter_map(|(_, connection)| connection.address_pair) {
            self.resets.as_ref().inspect(|resets| resets.record_open(pair));
        }
    }
}

fn save_connection((index, mut connection): (usize, Connection)) -> (SavedConnection, OwnedFd) {
    connection.finish_read_task();
    let Connection { stream, input, output, phase, target, .. } = connection;
    let phase = match phase {
        Phase::Negotiating(negotiation) => {
            let Negotiation { step, handshake, peer, allows_multi_connection, .. } = *negotiation;
            let step = if let Step::Opening(_) = step { Step::OpenRequested } else { step };
            SavedPhase::Negotiating { step, handshake, peer, allows_multi_connection }
        }
        Phase::Serving(requests) => {
            let Requests { id, volume, session, departure, .. } = *requests;
            SavedPhase::Serving { id: id.0, volume, session, departure }
        }
    };
    let (socket, peer_state) = stream.into_socket();
    let buffers = SavedBuffers::new(input, output);
    (SavedConnection { index, target, peer_state, buffers, phase }, socket)
}
