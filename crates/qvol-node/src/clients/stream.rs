//! A client's non-blocking socket, in plaintext or under TLS, with its edge-triggered readiness.

use std::{
    io::{self, BufRead, BufReader, ErrorKind, IoSlice, Read, Write},
    os::fd::{AsRawFd, OwnedFd},
    sync::Arc,
};

use mio::{Interest, Registry, Token, event::Event, unix::SourceFd};
use qvol_core::{
    CloseKind,
    flow::{MAX_LIGHT_BYTES, WorkBudget},
};
use qvol_nbd::Output;
use qvol_transport::credentials::Identity;
use rustix::{
    buffer::spare_capacity,
    event::{PollFd, PollFlags, Timespec},
    net::{RecvFlags, SendAncillaryBuffer, SendFlags},
};
use rustls::{ServerConfig, ServerConnection, pki_types::CertificateDer};
use serde::{Deserialize, Serialize};

/// rustls alone would read the socket 4 KiB at a time.
const TLS_READ_BYTES: usize = 64 << 10;
const SEND_FLAGS: SendFlags = SendFlags::DONTWAIT.union(SendFlags::NOSIGNAL);

#[derive(Clone)]
struct Socket {
    /// Shared only with a [`super::read_task::ReadTask`].
    descriptor: Arc<OwnedFd>,
    /// A short read since the last event saves the call that would find the socket empty.
    is_drained: bool,
}

impl Write for &Socket {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        Ok(rustix::net::send(&self.descriptor, bytes, SEND_FLAGS)?)
    }

    fn write_vectored(&mut self, slices: &[IoSlice<'_>]) -> io::Result<usize> {
        Ok(rustix::net::sendmsg(
            &self.descriptor,
            slices,
            &mut SendAncillaryBuffer::default(),
            SEND_FLAGS,
        )?)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Read for Socket {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.is_drained {
            return Err(ErrorKind::WouldBlock.into());
        }
        let (length, _) = rustix::net::recv(&self.descriptor, &mut *buffer, RecvFlags::DONTWAIT)?;
        self.is_drained = (1..buffer.len()).contains(&length);
        Ok(length)
    }
}

/// What the socket has shown of the client's end. It only advances.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum PeerState {
    Open,
    /// The client will send nothing beyond what the socket already holds.
    HungUp,
    /// It cannot read a reply either. Over TCP, only a reset shows that.
    Closed,
    /// The kernel gave the connection up, so the end is not the client's.
    TimedOut,
}

pub struct Stream {
    /// It has a buffer only while it is read under TLS.
    reader: BufReader<Socket>,
    tls: Option<Box<ServerConnection>>,
    token: Token,
    is_readable: bool,
    /// The socket's buffer is full. Only then is it watched for room: a Unix socket would otherwise
    /// wake the loop each time the client reads a reply.
    is_send_blocked: bool,
    is_watching_send: bool,
    peer_state: PeerState,
}

impl Stream {
    pub fn register(socket: OwnedFd, registry: &Registry, token: Token) -> io::Result<Self> {
        registry.register(&mut SourceFd(&socket.as_raw_fd()), token, Interest::READABLE)?;
        Ok(Self {
            reader: BufReader::with_capacity(
                0,
                Socket { descriptor: Arc::new(socket), is_drained: false },
            ),
            tls: None,
            token,
            is_readable: false,
            is_send_blocked: false,
            is_watching_send: false,
            peer_state: PeerState::Open,
        })
    }

    /// Continues from the previous process, and finds a hangup since then.
    pub fn resume(&mut self, peer_state: PeerState) {
        (self.peer_state, self.is_readable) = (peer_state, true);
        self.probe_hangup();
    }

    pub fn is_encrypted(&self) -> bool {
        self.tls.is_some()
    }

    pub fn into_socket(self) -> (OwnedFd, PeerState) {
        let socket = Arc::into_inner(self.reader.into_inner().descriptor);
        (socket.expect("only `reader` holds the socket"), self.peer_state)
    }

    /// Sends any TLS alert or close_notify if the socket has room, and stops watching it.
    pub fn close(mut self, registry: &Registry) {
        let mut socket = self.reader.get_ref();
        if let Some(tls) = &mut self.tls {
            tls.send_close_notify();
            tls.write_tls(&mut socket).ok();
        }
        registry.deregister(&mut SourceFd(&socket.descriptor.as_raw_fd())).ok();
    }

    /// Call this after the last reply. Returns whether the socket may be closed once all is sent. Under
    /// TLS the client's close_notify would then cause a reset, which destroys the unread replies.
    pub fn finish_output(&mut self, registry: &Registry) -> io::Result<bool> {
        let Some(tls) = &mut self.tls else { return Ok(true) };
        tls.send_close_notify();
        self.send(&mut Output::default(), registry, &mut WorkBudget::default())?;
        Ok(self.is_closed() || (self.has_hung_up() && !self.is_readable))
    }

    pub fn release_capacity(&mut self) {
        if self.reader.buffer().is_empty() {
            self.reader = BufReader::with_capacity(0, self.reader.get_ref().clone());
        }
    }

    pub fn start_tls(&mut self, config: Arc<ServerConfig>) -> io::Result<()> {
        self.tls = Some(Box::new(ServerConnection::new(config).map_err(io::Error::other)?));
        Ok(())
    }

    /// Returns the tenant of the client's certificate. An unreadable one gets an id that owns nothing.
    pub fn find_tenant(&self) -> Option<qvol_core::TenantId> {
        let identity = Identity::from_certificate(self.get_peer_chain()?.first()?);
        identity.map_or(Some(qvol_core::TenantId(0)), |identity| identity.tenant)
    }

    pub fn get_peer_chain(&self) -> Option<&[CertificateDer<'static>]> {
        self.tls.as_ref()?.peer_certificates()
    }

    pub fn handle_event(&mut self, event: &Event) {
        self.record_hangup(event.is_read_closed(), event.is_write_closed() || event.is_error());
        self.is_readable |= event.is_readable();
        self.reader.get_mut().is_drained &= !event.is_readable();
        self.is_send_blocked &= !(event.is_writable() || event.is_write_closed());
    }

    pub fn is_readable(&self) -> bool {
        self.is_readable
    }

    /// Whether the client will send nothing beyond what the socket already holds.
    pub fn has_hung_up(&self) -> bool {
        self.peer_state >= PeerState::HungUp
    }

    /// Whether the client has hung up, and cannot read a reply either.
    pub fn is_closed(&self) -> bool {
        self.peer_state >= PeerState::Closed
    }

    /// Returns how the connection has ended, if the client sent no NBD_CMD_DISC.
    pub fn classify_close(&mut self, may_reconnect: bool) -> CloseKind {
        if let Ok(Err(error)) = rustix::net::sockopt::socket_error(self.get_socket()) {
            self.record_failure(&error.into());
        }
        match self.peer_state {
            PeerState::HungUp | PeerState::Closed => CloseKind::Closed,
            // This server closes it, and the client cannot come back.
            PeerState::Open if !may_reconnect => CloseKind::Closed,
            PeerState::Open | PeerState::TimedOut => CloseKind::Lost,
        }
    }

    fn record_hangup(&mut self, has_hung_up: bool, is_closed: bool) {
        if is_closed {
            self.peer_state = self.peer_state.max(PeerState::Closed);
        } else if has_hung_up {
            self.peer_state = self.peer_state.max(PeerState::HungUp);
        }
    }

    /// The kernel reports a socket's error only once.
    fn record_failure(&mut self, error: &io::Error) {
        self.peer_state = self.peer_state.max(match error.kind() {
            // The end of a TLS stream without close_notify.
            ErrorKind::UnexpectedEof => PeerState::HungUp,
            ErrorKind::BrokenPipe | ErrorKind::ConnectionReset => PeerState::Closed,
            _ => PeerState::TimedOut,
        });
    }

    pub fn get_socket(&self) -> &OwnedFd {
        &self.reader.get_ref().descriptor
    }

    /// Asks the kernel about a hangup that no event has reported yet.
    pub fn probe_hangup(&mut self) {
        let mut descriptors = [PollFd::new(self.get_socket(), PollFlags::RDHUP)];
        if rustix::event::poll(&mut descriptors, Some(&Timespec::default())) == Ok(1) {
            let is_closed = descriptors[0].revents().intersects(PollFlags::HUP | PollFlags::ERR);
            self.record_hangup(true, is_closed);
        }
    }

    /// Appends received bytes within the spare capacity of `buffer`, and returns their count.
    /// 0 means that there are none now, or that the client has hung up.
    pub fn receive(&mut self, buffer: &mut Vec<u8>) -> io::Result<usize> {
        let (old_length, has_hung_up) = (buffer.len(), self.has_hung_up());
        let Some(tls) = &mut self.tls else {
            self.is_readable = false;
            return Ok(self.finish_reception(receive_plaintext(self.get_socket(), buffer)));
        };
        if self.reader.capacity() == 0 {
            let socket = self.reader.get_ref().clone();
            self.reader = BufReader::with_capacity(TLS_READ_BYTES, socket);
        }
        // No further event reports the end of the stream, or data that came with it.
        self.reader.get_mut().is_drained &= !has_hung_up;
        let result = receive_tls(tls, &mut self.reader, buffer);
        let length = buffer.len() - old_length;
        match result {
            Ok(1..) => return Ok(length),
            // The next call finds the end again, once these bytes are decoded.
            Ok(0) if length > 0 => return Ok(length),
            Err(error) if error.kind() == ErrorKind::UnexpectedEof && length > 0 => {
                return Ok(length);
            }
            Err(error) if error.kind() == ErrorKind::WouldBlock => {}
            Err(error) if error.kind() == ErrorKind::InvalidData => return Err(error),
            Ok(0) => self.record_hangup(true, false),
            Err(error) => self.record_failure(&error),
        }
        self.is_readable = false;
        Ok(length)
    }

    /// Returns the socket for one [`receive_plaintext`] on another thread. Later events make the stream
    /// readable again, and so does [`Self::cancel_reception`].
    pub fn start_reception(&mut self) -> Arc<OwnedFd> {
        self.is_readable = false;
        self.reader.get_ref().descriptor.clone()
    }

    pub fn cancel_reception(&mut self) {
        self.is_readable = true;
    }

    /// Records the `result` of [`receive_plaintext`], and returns what [`Self::receive`] would.
    pub fn finish_reception(&mut self, result: io::Result<Reception>) -> usize {
        match result {
            Ok(Reception { length: 0, .. }) => self.record_hangup(true, false),
            Ok(Reception { length, may_have_more }) => {
                self.is_readable |= may_have_more;
                return length;
            }
            Err(error) if error.kind() == ErrorKind::WouldBlock => {}
            Err(error) => self.record_failure(&error),
        }
        0
    }

    /// Sends `output` until the socket is full, and then returns false. More than a light rest is sent
    /// only while `budget` has room. It discards the output of a client that has closed, whose requests
    /// before NBD_CMD_DISC still take effect.
    pub fn send(
        &mut self,
        output: &mut Output,
        registry: &Registry,
        budget: &mut WorkBudget,
    ) -> io::Result<bool> {
        if !self.is_send_blocked && !self.is_closed() {
            match self.send_until_blocked(output, budget) {
                Ok(has_room) => self.is_send_blocked = !has_room,
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.is_send_blocked = true,
                Err(error) => self.record_failure(&error),
            }
        }
        if self.is_closed() {
            (*output, self.is_send_blocked) = (Output::default(), false);
        }
        if self.is_send_blocked != self.is_watching_send {
            self.is_watching_send = self.is_send_blocked;
            let interest = match self.is_send_blocked {
                true => Interest::READABLE | Interest::WRITABLE,
                false => Interest::READABLE,
            };
            let descriptor = self.get_socket().as_raw_fd();
            registry.reregister(&mut SourceFd(&descriptor), self.token, interest)?;
        }
        Ok(!self.is_send_blocked)
    }

    fn send_until_blocked(
        &mut self,
        output: &mut Output,
        budget: &mut WorkBudget,
    ) -> io::Result<bool> {
        let mut socket = self.reader.get_ref();
        loop {
            let unsent_bytes = output.len();
            let has_room = match &mut self.tls {
                Some(tls) if tls.wants_write() => {
                    tls.write_tls(&mut socket)?;
                    continue;
                }
                _ if unsent_bytes == 0 => return Ok(true),
                _ if unsent_bytes > MAX_LIGHT_BYTES && !budget.has_room() => return Ok(true),
                Some(tls) => output.write_to(&mut tls.writer()).map(|_| true)?,
                None => output.write_to(&mut socket)?,
            };
            budget.charge_call(unsent_bytes - output.len());
            if !has_room {
                return Ok(false);
            }
        }
    }
}

pub struct Reception {
    length: usize,
    /// A short read has drained the socket, which saves the call that would say so.
    may_have_more: bool,
}

/// Appends received bytes within the spare capacity of `buffer`.
pub fn receive_plaintext(socket: &OwnedFd, buffer: &mut Vec<u8>) -> io::Result<Reception> {
    let (length, _) = rustix::net::recv(socket, spare_capacity(buffer), RecvFlags::DONTWAIT)?;
    Ok(Reception { length, may_have_more: buffer.len() == buffer.capacity() })
}

/// Appends plaintext until `buffer` is full or [`TLS_READ_BYTES`] are reached, and returns the result
/// of the last step. So a header and its payload, which are separate records, arrive together.
fn receive_tls(
    tls: &mut ServerConnection,
    reader: &mut impl Read,
    buffer: &mut Vec<u8>,
) -> io::Result<usize> {
    let max_length = buffer.capacity().min(buffer.len() + TLS_READ_BYTES);
    loop {
        let mut plaintext = tls.reader();
        match plaintext.fill_buf() {
            Ok(bytes) => {
                let length = bytes.len().min(max_length - buffer.len());
                buffer.extend_from_slice(&bytes[..length]);
                plaintext.consume(length);
                if length == 0 || buffer.len() == max_length {
                    return Ok(length);
                }
            }
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                tls.read_tls(reader)?;
                let result = tls.process_new_packets();
                result.map_err(|error| io::Error::new(ErrorKind::InvalidData, error))?;
            }
            Err(error) => return Err(error),
        }
    }
}
