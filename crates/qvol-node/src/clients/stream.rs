//! A client's non-blocking socket, in plaintext or under TLS, with its edge-triggered readiness.

use std::{
    io::{self, BufRead, BufReader, ErrorKind, IoSlice, Read, Write},
    os::fd::{AsRawFd, OwnedFd},
    rc::Rc,
    sync::Arc,
};

use mio::{Interest, Registry, Token, event::Event, unix::SourceFd};
use qvol_core::CloseKind;
use qvol_nbd::Output;
use rustix::{
    buffer::spare_capacity,
    event::{PollFd, PollFlags, Timespec},
    ioctl::{Getter, Opcode, ioctl},
    net::{RecvFlags, SendAncillaryBuffer, SendFlags},
};
use rustls::{ServerConfig, ServerConnection, pki_types::CertificateDer};

/// rustls alone would read the socket 4 KiB at a time.
const TLS_READ_BYTES: usize = 64 << 10;
const SEND_FLAGS: SendFlags = SendFlags::DONTWAIT.union(SendFlags::NOSIGNAL);

#[derive(Clone)]
struct Socket(Rc<OwnedFd>);

impl Read for &Socket {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        Ok(rustix::net::recv(&self.0, buffer, RecvFlags::DONTWAIT)?.0)
    }
}

impl Write for &Socket {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        Ok(rustix::net::send(&self.0, bytes, SEND_FLAGS)?)
    }

    fn write_vectored(&mut self, slices: &[IoSlice<'_>]) -> io::Result<usize> {
        Ok(rustix::net::sendmsg(&self.0, slices, &mut SendAncillaryBuffer::default(), SEND_FLAGS)?)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Read for Socket {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        (&*self).read(buffer)
    }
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
    /// The client will send nothing beyond what the socket already holds.
    has_hung_up: bool,
    /// The kernel gave the connection up, so the hangup is not the client's.
    has_timed_out: bool,
    was_reset: bool,
}

impl Stream {
    pub fn register(socket: OwnedFd, registry: &Registry, token: Token) -> io::Result<Self> {
        registry.register(&mut SourceFd(&socket.as_raw_fd()), token, Interest::READABLE)?;
        Ok(Self {
            reader: BufReader::with_capacity(0, Socket(Rc::new(socket))),
            tls: None,
            token,
            is_readable: false,
            is_send_blocked: false,
            is_watching_send: false,
            has_hung_up: false,
            has_timed_out: false,
            was_reset: false,
        })
    }

    /// Sends any TLS alert or close_notify if the socket has room, and stops watching it.
    pub fn close(mut self, registry: &Registry) {
        let mut socket = self.reader.get_ref();
        if let Some(tls) = &mut self.tls {
            tls.send_close_notify();
            tls.write_tls(&mut socket).ok();
        }
        registry.deregister(&mut SourceFd(&socket.0.as_raw_fd())).ok();
    }

    /// Call this after the last reply. Returns whether the socket may be closed once all is sent. Under
    /// TLS the client's close_notify would then cause a reset, which destroys the unread replies.
    pub fn finish_output(&mut self) -> bool {
        self.tls.iter_mut().for_each(|tls| tls.send_close_notify());
        self.tls.is_none() || (self.has_hung_up && !self.is_readable)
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

    pub fn get_peer_chain(&self) -> Option<&[CertificateDer<'static>]> {
        self.tls.as_ref()?.peer_certificates()
    }

    pub fn handle_event(&mut self, event: &Event) {
        self.has_hung_up |= event.is_read_closed() || event.is_error();
        self.is_readable |= event.is_readable();
        self.is_send_blocked &= !(event.is_writable() || event.is_write_closed());
    }

    pub fn is_readable(&self) -> bool {
        self.is_readable
    }

    pub fn has_hung_up(&self) -> bool {
        self.has_hung_up
    }

    /// Returns how the connection has ended, if the client sent no NBD_CMD_DISC.
    pub fn classify_close(&mut self) -> CloseKind {
        if let Ok(Err(error)) = rustix::net::sockopt::socket_error(self.get_socket()) {
            self.record_failure(&error.into());
        }
        match self.has_hung_up && !self.has_timed_out {
            true if self.was_reset => CloseKind::Reset,
            true => CloseKind::ProvenClosed,
            false => CloseKind::Lost,
        }
    }

    /// The kernel reports a socket's error only once.
    fn record_failure(&mut self, error: &io::Error) {
        use ErrorKind::{BrokenPipe, ConnectionReset, UnexpectedEof};
        self.has_hung_up = true;
        self.has_timed_out |= !matches!(error.kind(), BrokenPipe | ConnectionReset | UnexpectedEof);
        // Linux reports a reset that follows a FIN as EPIPE.
        self.was_reset |= error.kind() == ConnectionReset;
    }

    pub fn get_socket(&self) -> &OwnedFd {
        &self.reader.get_ref().0
    }

    /// Asks the kernel about a hangup that no event has reported yet.
    pub fn probe_hangup(&mut self) {
        self.has_hung_up |= self.poll_errors(PollFlags::RDHUP);
    }

    /// Asks the kernel whether the client can no longer read a reply. Over TCP, only a reset shows that.
    pub fn probe_close(&mut self) -> bool {
        let is_closed = self.poll_errors(PollFlags::empty());
        self.has_hung_up |= is_closed;
        is_closed
    }

    /// Returns whether the socket has one of `flags`, a full hangup or an error.
    fn poll_errors(&self, flags: PollFlags) -> bool {
        let mut descriptors = [PollFd::new(self.get_socket(), flags)];
        rustix::event::poll(&mut descriptors, Some(&Timespec::default())) == Ok(1)
    }

    /// Returns whether the client's kernel has acknowledged all that was sent, on a TCP socket.
    /// An error means that it has reset the connection.
    #[expect(unsafe_code)]
    pub fn is_output_acknowledged(&self) -> io::Result<bool> {
        let socket = self.get_socket();
        // SAFETY: TIOCOUTQ, which is SIOCOUTQ on a socket, writes one int.
        let unacknowledged_bytes =
            unsafe { ioctl(socket, Getter::<{ libc::TIOCOUTQ as Opcode }, libc::c_int>::new()) }?;
        // This fails after a reset, and succeeds after a FIN.
        rustix::net::getpeername(socket)?;
        Ok(unacknowledged_bytes == 0 && !self.is_send_blocked)
    }

    /// Returns whether the kernel holds output that it has never transmitted, on a TCP socket.
    #[expect(unsafe_code)]
    pub fn has_unsent_bytes(&self) -> bool {
        const SIOCOUTQNSD: Opcode = 0x894B;
        // SAFETY: SIOCOUTQNSD writes one int.
        let result = unsafe { ioctl(self.get_socket(), Getter::<SIOCOUTQNSD, libc::c_int>::new()) };
        result.is_ok_and(|unsent_bytes| unsent_bytes > 0)
    }

    /// Appends received bytes within the spare capacity of `buffer`, and returns their count.
    /// 0 means that there are none now, or that the client has hung up.
    pub fn receive(&mut self, buffer: &mut Vec<u8>) -> io::Result<usize> {
        let result = match &mut self.tls {
            Some(tls) => {
                if self.reader.capacity() == 0 {
                    let socket = self.reader.get_ref().clone();
                    self.reader = BufReader::with_capacity(TLS_READ_BYTES, socket);
                }
                receive_tls(tls, &mut self.reader, buffer)
            }
            None => {
                let socket = &self.reader.get_ref().0;
                let result = rustix::net::recv(socket, spare_capacity(buffer), RecvFlags::DONTWAIT);
                // A short read has drained the socket, which saves the call that would say so.
                self.is_readable = buffer.len() == buffer.capacity();
                result.map(|(length, _)| length).map_err(io::Error::from)
            }
        };
        match result {
            Ok(length @ 1..) => return Ok(length),
            Err(error) if error.kind() == ErrorKind::WouldBlock => {}
            Err(error) if error.kind() == ErrorKind::InvalidData => return Err(error),
            Ok(0) => self.has_hung_up = true,
            Err(error) => self.record_failure(&error),
        }
        self.is_readable = false;
        Ok(0)
    }

    /// Sends as much of `output` as the socket takes, and returns whether all is sent.
    /// An error means that the client is gone.
    pub fn send(&mut self, output: &mut Output, registry: &Registry) -> io::Result<bool> {
        if !self.is_send_blocked {
            self.is_send_blocked = match self.send_until_blocked(output) {
                Ok(is_sent) => !is_sent,
                Err(error) if error.kind() == ErrorKind::WouldBlock => true,
                Err(error) => {
                    self.record_failure(&error);
                    return Err(error);
                }
            };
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

    fn send_until_blocked(&mut self, output: &mut Output) -> io::Result<bool> {
        let mut socket = self.reader.get_ref();
        loop {
            match &mut self.tls {
                Some(tls) if tls.wants_write() => _ = tls.write_tls(&mut socket)?,
                _ if output.is_empty() => return Ok(true),
                Some(tls) => _ = output.write_to(&mut tls.writer())?,
                None if !output.write_to(&mut socket)? => return Ok(false),
                None => {}
            }
        }
    }
}

fn receive_tls(
    tls: &mut ServerConnection,
    reader: &mut impl Read,
    buffer: &mut Vec<u8>,
) -> io::Result<usize> {
    loop {
        let mut plaintext = tls.reader();
        match plaintext.fill_buf() {
            Ok(bytes) => {
                let length = bytes.len().min(buffer.capacity() - buffer.len());
                buffer.extend_from_slice(&bytes[..length]);
                plaintext.consume(length);
                return Ok(length);
            }
            Err(error) if error.kind() == ErrorKind::WouldBlock => {}
            Err(error) => return Err(error),
        }
        tls.read_tls(reader)?;
        tls.process_new_packets().map_err(|error| io::Error::new(ErrorKind::InvalidData, error))?;
    }
}
