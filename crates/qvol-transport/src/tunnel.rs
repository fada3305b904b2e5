//! Forwards the bytes of other nodes' TLS sessions, which this host can neither read nor forge.

use std::{
    collections::BTreeSet,
    io::{self, Read},
    mem,
    net::SocketAddr,
    ops::Range,
};

use bytes::{Buf, Bytes};
use mio::{Interest, Registry, Token, event::Event, net::TcpStream};
use qvol_core::{
    NodeId,
    flow::{MAX_LIGHT_BYTES, WorkBudget},
};
use rustix::process::{Resource, getrlimit};
use slab::Slab;

use crate::{
    credentials::PeerCertificate,
    socket::{connect_socket, write_available},
};

/// An empty record of TLS version 0, which the relay sends first. So the target knows that the
/// stream is relayed, whatever its dialer says.
pub const RELAY_MARKER: &[u8] = &[20, 0, 0, 0, 0];
/// Each tunnel holds two descriptors, and all of them together a quarter of the process's limit.
const DESCRIPTOR_LIMIT_PER_TUNNEL: u64 = 8;
const MAX_TUNNEL_COUNT: u64 = 1 << 15;
/// While the tunnels hold this much, each reads only [`MIN_READ_BYTES`] at once.
const MAX_UNSENT_BYTES: usize = 128 << 20;
const MIN_READ_BYTES: usize = 2 << 10;
const MAX_TUNNEL_COUNT_PER_NODE: usize = 128;

struct End {
    socket: TcpStream,
    /// While the socket has not taken these, the other end is not read.
    unsent: Bytes,
}

struct Tunnel {
    dialer: NodeId,
    /// The one that `dialer` showed to this relay. The target may have been shown another.
    certificate: PeerCertificate,
    target: (NodeId, SocketAddr),
    /// The target's socket has taken [`RELAY_MARKER`].
    has_connected: bool,
    ends: [End; 2],
    is_ready: bool,
}

impl Tunnel {
    fn count_unsent_bytes(&self) -> usize {
        self.ends.iter().map(|end| end.unsent.len()).sum()
    }
}

pub struct Tunnels {
    tunnels: Slab<Tunnel>,
    capacity: usize,
    first_token: usize,
    unsent_bytes: usize,
    ready_tunnels: Vec<usize>,
}

impl Tunnels {
    /// Takes its tokens from the end of `tokens`. Both sockets of a tunnel share one.
    pub fn new(tokens: &mut Range<usize>) -> Self {
        let descriptor_limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let capacity = (descriptor_limit / DESCRIPTOR_LIMIT_PER_TUNNEL).min(MAX_TUNNEL_COUNT);
        let capacity = (capacity as usize).min(tokens.len() / 2);
        tokens.end -= capacity;
        Self {
            tunnels: Slab::new(),
            capacity,
            first_token: tokens.end,
            unsent_bytes: 0,
            ready_tunnels: Vec::new(),
        }
    }

    /// A frontend can choose any number of ids, so all of them together leave the hosts half.
    pub fn has_room(&self, dialer: NodeId) -> bool {
        let dialers = || self.tunnels.iter().map(|(_, tunnel)| tunnel.dialer);
        self.tunnels.len() < self.capacity
            && dialers().filter(|other| *other == dialer).count() < MAX_TUNNEL_COUNT_PER_NODE
            && (!dialer.is_frontend()
                || dialers().filter(|other| other.is_frontend()).count() < self.capacity / 2)
    }

    /// Joins the registered `socket` of `dialer` to a new connection to `target`. Requires room.
    pub fn insert(
        &mut self,
        dialer: NodeId,
        certificate: PeerCertificate,
        (mut socket, unsent): (TcpStream, Bytes),
        target: (NodeId, SocketAddr),
        registry: &Registry,
    ) -> io::Result<()> {
        let mut upstream = connect_socket(target.1)?;
        let token = Token(self.first_token + self.tunnels.vacant_key());
        registry.register(&mut upstream, token, Interest::READABLE | Interest::WRITABLE)?;
        registry.reregister(&mut socket, token, Interest::READABLE | Interest::WRITABLE)?;
        let ends = [End { socket, unsent }, End { socket: upstream, unsent: RELAY_MARKER.into() }];
        let tunnel =
            Tunnel { dialer, certificate, target, has_connected: false, ends, is_ready: false };
        self.unsent_bytes += tunnel.count_unsent_bytes();
        self.tunnels.insert(tunnel);
        Ok(())
    }

    /// Returns the dialers and targets.
    pub fn list_nodes(&self) -> BTreeSet<NodeId> {
        self.tunnels.iter().flat_map(|(_, tunnel)| [tunnel.dialer, tunnel.target.0]).collect()
    }

    /// Closes the tunnels whose dialer's certificate has expired or is withdrawn.
    pub fn close_untrusted(&mut self) {
        self.tunnels.retain(|_, tunnel| tunnel.certificate.check_validity().is_ok());
        self.unsent_bytes = self.tunnels.iter().map(|(_, it)| it.count_unsent_bytes()).sum();
        self.ready_tunnels.retain(|index| self.tunnels.contains(*index));
    }

    pub fn handle_event(&mut self, event: &Event) {
        let index = event.token().0 - self.first_token;
        if let Some(tunnel) = self.tunnels.get_mut(index)
            && !mem::replace(&mut tunnel.is_ready, true)
        {
            self.ready_tunnels.push(index);
        }
    }

    pub fn has_work(&self) -> bool {
        !self.ready_tunnels.is_empty()
    }

    /// Forwards at most one `buffer` in each direction of each ready tunnel. `report_failure` gets the
    /// target of each tunnel that ends before it has connected.
    pub fn forward_bytes(
        &mut self,
        buffer: &mut [u8],
        mut report_failure: impl FnMut(NodeId, SocketAddr),
    ) {
        let mut budget = WorkBudget::default();
        // The first tunnel has the first claim on the budget.
        let shift = self.ready_tunnels.len().min(1);
        self.ready_tunnels.rotate_left(shift);
        self.ready_tunnels.retain(|index| {
            let tunnel = &mut self.tunnels[*index];
            let has_room = self.unsent_bytes < MAX_UNSENT_BYTES;
            let buffer = if has_room { &mut *buffer } else { &mut buffer[..MIN_READ_BYTES] };
            self.unsent_bytes -= tunnel.count_unsent_bytes();
            let [dialer, target] = &mut tunnel.ends;
            let result = copy_bytes(dialer, target, buffer, &mut budget).and_then(|has_more| {
                Ok(copy_bytes(target, dialer, buffer, &mut budget)? || has_more)
            });
            tunnel.is_ready = matches!(result, Ok(true));
            tunnel.has_connected |= target.unsent != RELAY_MARKER;
            if result.is_ok() {
                self.unsent_bytes += tunnel.count_unsent_bytes();
            } else {
                if !tunnel.has_connected {
                    report_failure(tunnel.target.0, tunnel.target.1);
                }
                self.tunnels.remove(*index);
            }
            matches!(result, Ok(true))
        });
    }
}

/// Returns whether `source` must be read again without an event. Its end is an error.
fn copy_bytes(
    source: &mut End,
    sink: &mut End,
    buffer: &mut [u8],
    budget: &mut WorkBudget,
) -> io::Result<bool> {
    sink.unsent.advance(write_available(&sink.socket, &sink.unsent)?);
    if !sink.unsent.is_empty() {
        return Ok(false);
    }
    sink.unsent = Bytes::new(); // Frees the allocation.
    let length = if budget.has_room() { buffer.len() } else { MAX_LIGHT_BYTES.min(buffer.len()) };
    let bytes = match source.socket.read(&mut buffer[..length]) {
        Ok(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
        Ok(read_bytes) => &buffer[..read_bytes],
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(false),
        Err(error) => return Err(error),
    };
    budget.charge_call(bytes.len());
    sink.unsent = Bytes::copy_from_slice(&bytes[write_available(&sink.socket, bytes)?..]);
    Ok(sink.unsent.is_empty())
}
