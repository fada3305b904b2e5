//! Forwards the bytes of other nodes' TLS sessions, which this host can neither read nor forge.

use std::{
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
use slab::Slab;

use crate::{
    credentials::PeerCertificate,
    socket::{connect_socket, write_available},
};

/// An empty record of TLS version 0, which the relay sends first. So the target knows that the
/// stream is relayed, whatever its dialer says.
pub const RELAY_MARKER: &[u8] = &[20, 0, 0, 0, 0];
/// Each holds two descriptors, and at most two read buffers.
const MAX_TUNNEL_COUNT: usize = 512;
/// A frontend can choose any number of ids, so all of them together leave the hosts half.
const MAX_FRONTEND_TUNNEL_COUNT: usize = MAX_TUNNEL_COUNT / 2;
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
    ends: [End; 2],
    is_ready: bool,
}

pub struct Tunnels {
    tunnels: Slab<Tunnel>,
    capacity: usize,
    first_token: usize,
    ready_tunnels: Vec<usize>,
}

impl Tunnels {
    /// Takes its tokens from the end of `tokens`. Both sockets of a tunnel share one.
    pub fn new(tokens: &mut Range<usize>) -> Self {
        let capacity = MAX_TUNNEL_COUNT.min(tokens.len() / 2);
        tokens.end -= capacity;
        Self { tunnels: Slab::new(), capacity, first_token: tokens.end, ready_tunnels: Vec::new() }
    }

    pub fn has_room(&self, dialer: NodeId) -> bool {
        let dialers = || self.tunnels.iter().map(|(_, tunnel)| tunnel.dialer);
        self.tunnels.len() < self.capacity
            && dialers().filter(|other| *other == dialer).count() < MAX_TUNNEL_COUNT_PER_NODE
            && (!dialer.is_frontend()
                || dialers().filter(|other| other.is_frontend()).count()
                    < MAX_FRONTEND_TUNNEL_COUNT)
    }

    /// Joins the registered `socket` of `dialer` to a new connection to `target`. Requires room.
    pub fn insert(
        &mut self,
        dialer: NodeId,
        certificate: PeerCertificate,
        (mut socket, unsent): (TcpStream, Bytes),
        target: SocketAddr,
        registry: &Registry,
    ) -> io::Result<()> {
        let mut upstream = connect_socket(target)?;
        let token = Token(self.first_token + self.tunnels.vacant_key());
        registry.register(&mut upstream, token, Interest::READABLE | Interest::WRITABLE)?;
        registry.reregister(&mut socket, token, Interest::READABLE | Interest::WRITABLE)?;
        let ends = [End { socket, unsent }, End { socket: upstream, unsent: RELAY_MARKER.into() }];
        self.tunnels.insert(Tunnel { dialer, certificate, ends, is_ready: false });
        Ok(())
    }

    /// Closes the tunnels whose dialer's certificate has expired or is withdrawn.
    pub fn close_untrusted(&mut self) {
        self.tunnels.retain(|_, tunnel| tunnel.certificate.check_validity().is_ok());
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

    /// Forwards at most one `buffer` in each direction of each ready tunnel.
    pub fn forward_bytes(&mut self, buffer: &mut [u8]) {
        let mut budget = WorkBudget::default();
        // The first tunnel has the first claim on the budget.
        let shift = self.ready_tunnels.len().min(1);
        self.ready_tunnels.rotate_left(shift);
        self.ready_tunnels.retain(|index| {
            let tunnel = &mut self.tunnels[*index];
            let [dialer, target] = &mut tunnel.ends;
            let result = copy_bytes(dialer, target, buffer, &mut budget).and_then(|has_more| {
                Ok(copy_bytes(target, dialer, buffer, &mut budget)? || has_more)
            });
            tunnel.is_ready = matches!(result, Ok(true));
            if result.is_err() {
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
    let length = if budget.has_room() { buffer.len() } else { MAX_LIGHT_BYTES };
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
