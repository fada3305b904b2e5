//! One non-blocking TCP connection that carries frames over TLS.
//!
//! The caller lends the buffers, so an idle stream holds little more than its keys.

use std::{
    io::{self, BufRead, Read, Write},
    mem,
    net::SocketAddr,
    sync::Arc,
    time::Duration,
};

use mio::{Interest, Registry, Token, event::Event, net::TcpStream};
use rustls::{
    ClientConfig, ClientConnection, ServerConfig, ServerConnection, pki_types::CertificateDer,
};
use socket2::{Domain, SockRef, Socket, Type};

use crate::{
    credentials::{Credentials, Identity, Permission},
    error::ConnectionError,
    frame::{Envelope, FrameDecoder, Hello, decode_payload, write_frame},
};

/// How long a SYN or data may go without any acknowledgement. TCP retransmits data after 0.2, 0.6
/// and 1.4 s and a SYN after 1 s, so giving up here and redialing probes a partition at least once
/// a second. A slow link is safe, because each acknowledgement restarts the timeout.
const USER_TIMEOUT: Duration = Duration::from_secs(2);
/// One write system call takes messages until it has this many bytes, which fit the L2 cache.
const WRITE_BATCH_BYTES: usize = 256 << 10;

/// What a stream receives, in this order.
pub enum Input {
    /// The TLS handshake authenticated the peer, with these certificates.
    Authenticated(Identity, Vec<CertificateDer<'static>>),
    Hello(Hello),
    Message(Envelope),
    /// The peer closes an idle connection.
    CloseNotify,
}

/// The TLS configs of peer links.
pub struct PeerConfigs {
    client: Arc<ClientConfig>,
    server: Arc<ServerConfig>,
}

impl PeerConfigs {
    pub fn new(credentials: &Credentials) -> Self {
        Self {
            client: credentials.build_client_config(),
            server: credentials.build_server_config(Permission::RunFrontend).into(),
        }
    }
}

pub struct Stream {
    socket: TcpStream,
    /// Holds the ciphertext that the socket has not taken yet, which is none unless it is full.
    tls: Box<rustls::Connection>,
    frames: FrameDecoder,
    has_received_hello: bool,
    /// A short read proves that the socket is drained, unless a FIN or an error waits behind it.
    has_hangup: bool,
}

impl Stream {
    pub fn connect(address: SocketAddr, configs: &PeerConfigs) -> Result<Self, ConnectionError> {
        let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
        // Otherwise this socket's ephemeral port could keep a local node from binding its own.
        socket.set_reuse_address(true)?;
        configure_socket(&socket)?;
        if let Err(error) = socket.connect(&address.into())
            && error.raw_os_error() != Some(libc::EINPROGRESS)
        {
            return Err(error.into());
        }
        let tls = ClientConnection::new(configs.client.clone(), address.ip().into())?;
        Ok(Self::new(TcpStream::from_std(socket.into()), tls.into()))
    }

    pub fn accept(socket: TcpStream, configs: &PeerConfigs) -> Result<Self, ConnectionError> {
        configure_socket(&SockRef::from(&socket))?;
        Ok(Self::new(socket, ServerConnection::new(configs.server.clone())?.into()))
    }

    fn new(socket: TcpStream, mut tls: rustls::Connection) -> Self {
        // `write_messages` bounds what is buffered.
        tls.set_buffer_limit(None);
        let (tls, frames) = (Box::new(tls), FrameDecoder::default());
        Self { socket, tls, frames, has_received_hello: false, has_hangup: false }
    }

    pub fn register(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        registry.register(&mut self.socket, token, Interest::READABLE | Interest::WRITABLE)
    }

    pub fn deregister(&mut self, registry: &Registry) -> io::Result<()> {
        registry.deregister(&mut self.socket)
    }

    /// Returns whether [`Stream::read`] has anything to do after `event`.
    pub fn handle_event(&mut self, event: &Event) -> bool {
        self.has_hangup |= event.is_read_closed() || event.is_error();
        event.is_readable() || self.has_hangup
    }

    pub fn is_handshaking(&self) -> bool {
        self.tls.is_handshaking()
    }

    /// Whether the socket has not taken the first flight yet, as until TCP has connected.
    pub fn is_connecting(&self) -> bool {
        self.is_handshaking() && self.is_blocked()
    }

    pub fn is_blocked(&self) -> bool {
        self.tls.wants_write()
    }

    /// Reads once into `buffer` and appends to `inputs`, which are valid even after an error.
    /// Returns the number of bytes read, and whether the socket may hold more.
    pub fn read(
        &mut self,
        buffer: &mut [u8],
        inputs: &mut Vec<Input>,
    ) -> Result<(usize, bool), ConnectionError> {
        let read_bytes = match self.socket.read(buffer) {
            Ok(0) => return Err(ConnectionError::Closed),
            Ok(read_bytes) => read_bytes,
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok((0, false)),
            Err(error) => return Err(error.into()),
        };
        let was_blocked = self.is_blocked();
        let result = self.decrypt(&buffer[..read_bytes], inputs);
        // The next flight of the handshake, or the alert that tells the peer of an error.
        let write_result = if was_blocked { Ok(()) } else { self.write_unsent() };
        result?;
        write_result?;
        Ok((read_bytes, read_bytes == buffer.len() || self.has_hangup))
    }

    fn decrypt(
        &mut self,
        mut ciphertext: &[u8],
        inputs: &mut Vec<Input>,
    ) -> Result<(), ConnectionError> {
        while !ciphertext.is_empty() {
            let was_handshaking = self.is_handshaking();
            self.tls.read_tls(&mut ciphertext)?;
            let state = self.tls.process_new_packets()?;
            if was_handshaking && !self.is_handshaking() {
                let chain =
                    self.tls.peer_certificates().ok_or(rustls::Error::NoCertificatesPresented)?;
                let identity =
                    Identity::from_certificate(&chain[0]).map_err(ConnectionError::Identity)?;
                inputs.push(Input::Authenticated(identity, chain.to_vec()));
            }
            let mut reader = self.tls.reader();
            while let Ok(plaintext @ [_, ..]) = reader.fill_buf() {
                self.frames.decode(plaintext, |payload| {
                    inputs.push(match mem::replace(&mut self.has_received_hello, true) {
                        true => Input::Message(decode_payload(payload)?),
                        false => Input::Hello(Hello::decode(payload)?),
                    });
                    Ok(())
                })?;
                let length = plaintext.len();
                reader.consume(length);
            }
            if state.peer_has_closed() {
                inputs.push(Input::CloseNotify);
                break;
            }
        }
        Ok(())
    }

    /// Writes what the socket has not taken yet. If it is full, it reports when it is writable.
    pub fn write_unsent(&mut self) -> io::Result<()> {
        while self.tls.wants_write() {
            match self.tls.write_tls(&mut self.socket) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => break,
                result => result?,
            };
        }
        Ok(())
    }

    pub fn write_hello(&mut self, hello: &Hello) -> Result<(), ConnectionError> {
        let mut plaintext = Vec::new();
        write_frame(hello, &mut plaintext)?;
        Ok(self.write(&plaintext)?)
    }

    pub fn write_close_notify(&mut self) -> Result<(), ConnectionError> {
        self.tls.send_close_notify();
        Ok(self.write_unsent()?)
    }

    /// Takes one batch from `messages`, encrypts it in `buffer` and writes it with one system call.
    /// Returns its size in bytes.
    pub fn write_messages(
        &mut self,
        mut messages: impl Iterator<Item = Envelope>,
        buffer: &mut Vec<u8>,
    ) -> Result<usize, ConnectionError> {
        buffer.clear();
        buffer.shrink_to(4 * WRITE_BATCH_BYTES);
        while buffer.len() < WRITE_BATCH_BYTES
            && let Some(message) = messages.next()
        {
            write_frame(&message, buffer)?;
        }
        self.write(buffer)?;
        Ok(buffer.len())
    }

    /// Stops the probes of [`configure_socket`]: from here on, the protocol's retries do their job.
    pub fn disable_keepalive(&self) -> io::Result<()> {
        SockRef::from(&self.socket).set_keepalive(false)
    }

    fn write(&mut self, plaintext: &[u8]) -> io::Result<()> {
        self.tls.writer().write_all(plaintext)?;
        self.write_unsent()
    }
}

fn configure_socket(socket: &Socket) -> io::Result<()> {
    socket.set_tcp_nodelay(true)?;
    // BBR paces packets with timers, which take an eighth of a controller's CPU in large writes. Any
    // other choice of the host stays. Reno needs no privilege. See `journal/storage-large-writes.md`.
    if socket.tcp_congestion().is_ok_and(|name| name.starts_with(b"bbr")) {
        _ = socket.set_tcp_congestion(b"cubic").or_else(|_| socket.set_tcp_congestion(b"reno"));
    }
    // A side that waits for the peer's next handshake flight has nothing to retransmit, and would
    // not notice that the peer gave up during a partition.
    crate::set_silence_timeout(socket, USER_TIMEOUT)
}
