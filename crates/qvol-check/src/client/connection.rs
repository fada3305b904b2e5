//! One non-blocking NBD connection.

use std::{
    io,
    net::ToSocketAddrs,
    os::fd::{AsRawFd, OwnedFd},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use mio::{
    Interest, Registry, Token,
    net::{TcpStream, UnixStream},
    unix::SourceFd,
};
use rustix::{
    buffer::spare_capacity,
    io::Errno,
    net::{SendFlags, sockopt},
};
use slab::Slab;

use super::{
    Event, Reconnect, RequestError,
    wire::{self, Command, GREETING_BYTES, REPLY_BYTES},
};
use crate::uri::{Address, NbdUri};

/// The input buffer has room for the expected replies, up to this many bytes for one `read`.
const MAX_RECEIVE_BYTES: usize = 256 << 10;
/// A server that lost power sends no reset until it has restarted and gets a packet.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);
const SILENCE_TIMEOUT_MILLISECONDS: u32 = 10_000;

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    Greeting,
    Options,
    Transmission,
}

struct PendingRequest<T> {
    tag: T,
    read_length: usize,
}

pub(super) struct Connection<T> {
    uri: NbdUri,
    reconnect: Reconnect,
    socket: Option<OwnedFd>,
    phase: Phase,
    input: Vec<u8>,
    /// Encoded requests. They wait here until the handshake ends.
    output: Vec<u8>,
    sent_bytes: usize,
    expected_bytes: usize,
    /// Indexed by cookie.
    pending: Slab<PendingRequest<T>>,
    /// Connection failures since the last completed handshake.
    pub failure_count: u32,
}

impl<T> Connection<T> {
    pub fn new(uri: NbdUri, reconnect: Reconnect) -> Self {
        Self {
            uri,
            reconnect,
            socket: None,
            phase: Phase::Greeting,
            input: Vec::new(),
            output: Vec::new(),
            sent_bytes: 0,
            expected_bytes: 0,
            pending: Slab::new(),
            failure_count: 0,
        }
    }

    pub fn connect(&mut self, registry: &Registry, index: usize) -> io::Result<()> {
        let socket: OwnedFd = match &self.uri.address {
            Address::Unix(path) => UnixStream::connect(path)?.into(),
            Address::Tcp(address) => {
                let addresses = address.to_socket_addrs()?;
                let address = addresses.min_by_key(|address| address.is_ipv6());
                let stream = TcpStream::connect(address.ok_or(io::ErrorKind::NotFound)?)?;
                stream.set_nodelay(true)?;
                if self.reconnect == Reconnect::Fast {
                    sockopt::set_socket_keepalive(&stream, true)?;
                    sockopt::set_tcp_keepidle(&stream, KEEPALIVE_INTERVAL)?;
                    sockopt::set_tcp_keepintvl(&stream, KEEPALIVE_INTERVAL)?;
                    sockopt::set_tcp_user_timeout(&stream, SILENCE_TIMEOUT_MILLISECONDS)?;
                }
                stream.into()
            }
        };
        let interest = Interest::READABLE | Interest::WRITABLE;
        registry.register(&mut SourceFd(&socket.as_raw_fd()), Token(index), interest)?;
        self.socket = Some(socket);
        Ok(())
    }

    pub fn has_output(&self) -> bool {
        !self.output.is_empty()
    }

    pub fn list_pending(&self) -> impl Iterator<Item = &T> {
        self.pending.iter().map(|(_, request)| &request.tag)
    }

    /// Queues a request, and returns its payload for the caller to fill.
    pub fn enqueue(&mut self, command: Command, offset: u64, length: u32, tag: T) -> &mut [u8] {
        let read_length = if matches!(command, Command::Read) { length as usize } else { 0 };
        self.expected_bytes += REPLY_BYTES + read_length;
        let cookie = self.pending.insert(PendingRequest { tag, read_length });
        self.output.extend(wire::encode_request(command, cookie as u64, offset, length));
        let payload_start = self.output.len();
        self.output.resize(payload_start + length as usize - read_length, 0);
        &mut self.output[payload_start..]
    }

    pub fn send(&mut self) -> Result<()> {
        let (Some(socket), Phase::Transmission) = (&self.socket, self.phase) else { return Ok(()) };
        while self.sent_bytes < self.output.len() {
            match rustix::net::send(socket, &self.output[self.sent_bytes..], SendFlags::NOSIGNAL) {
                Err(Errno::AGAIN) => break,
                result => self.sent_bytes += result?,
            }
        }
        if self.sent_bytes * 2 >= self.output.len() {
            self.output.drain(..std::mem::take(&mut self.sent_bytes));
        }
        Ok(())
    }

    /// Reads what has arrived. A short read proves that the socket is drained, unless the server has
    /// closed it: no further readiness event would then announce the end of the stream.
    pub fn receive(&mut self, is_closed: bool, emit: &mut impl FnMut(Event<T>)) -> Result<()> {
        while let Some(socket) = &self.socket {
            self.input.reserve(self.expected_bytes.min(MAX_RECEIVE_BYTES) + 256);
            let count = match rustix::io::read(socket, spare_capacity(&mut self.input)) {
                Err(Errno::AGAIN) => break,
                result => result?,
            };
            ensure!(count > 0, "the server closed the connection");
            let is_drained = self.input.len() < self.input.capacity() && !is_closed;
            match self.phase {
                Phase::Transmission => self.parse_replies(emit)?,
                _ => self.advance_handshake(emit)?,
            }
            if is_drained {
                break;
            }
        }
        Ok(())
    }

    fn advance_handshake(&mut self, emit: &mut impl FnMut(Event<T>)) -> Result<()> {
        if self.phase == Phase::Options {
            if let Some(wire::ExportInfo { size, .. }) = wire::parse_option_replies(&self.input)? {
                self.input.clear();
                (self.phase, self.failure_count) = (Phase::Transmission, 0);
                emit(Event::Connected { size });
            }
        } else if let Some(socket) = &self.socket
            && self.input.len() >= GREETING_BYTES
        {
            let answer = wire::answer_greeting(
                &self.input,
                wire::OPTION_GO,
                self.uri.get_export_name(self.reconnect),
            )?;
            let count = rustix::net::send(socket, &answer, SendFlags::NOSIGNAL)?;
            ensure!(count == answer.len(), "the socket's send buffer cannot hold the handshake");
            self.input.drain(..GREETING_BYTES);
            self.phase = Phase::Options;
        }
        Ok(())
    }

    fn parse_replies(&mut self, emit: &mut impl FnMut(Event<T>)) -> Result<()> {
        let mut input = &self.input[..];
        while let Some((header, rest)) = input.split_at_checked(REPLY_BYTES) {
            let (error, cookie) = wire::parse_reply(header)?;
            let request = self.pending.get(cookie as usize);
            let request = request.with_context(|| format!("no request has cookie {cookie}"))?;
            let data_length = if error == 0 { request.read_length } else { 0 };
            let Some((data, rest)) = rest.split_at_checked(data_length) else { break };
            self.expected_bytes -= REPLY_BYTES + request.read_length;
            let result = if error == 0 { Ok(data) } else { Err(RequestError::Server(error)) };
            emit(Event::Completed { tag: self.pending.remove(cookie as usize).tag, result });
            input = rest;
        }
        self.input.drain(..self.input.len() - input.len());
        Ok(())
    }

    /// Closes the socket. Requests that it never carried stay queued if `will_reconnect`.
    pub fn close(&mut self, will_reconnect: bool, emit: &mut impl FnMut(Event<T>)) {
        if self.phase == Phase::Transmission || !will_reconnect {
            self.output.clear();
            (self.sent_bytes, self.expected_bytes) = (0, 0);
            for PendingRequest { tag, .. } in self.pending.drain() {
                emit(Event::Completed { tag, result: Err(RequestError::Disconnected) });
            }
        }
        self.input.clear();
        (self.socket, self.phase) = (None, Phase::Greeting);
    }
}

impl<T> Drop for Connection<T> {
    /// With requests pending, the socket closes without NBD_CMD_DISC, as when a client is killed.
    fn drop(&mut self) {
        if self.pending.is_empty() {
            self.output.extend(wire::encode_request(Command::Disconnect, 0, 0, 0));
            // A server that has gone needs no notice.
            let _ = self.send();
        }
    }
}
