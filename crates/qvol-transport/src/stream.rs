//! One non-blocking TCP connection that carries frames over TLS.
//!
//! The buffers belong to the caller or its thread, so an idle stream holds little more than its keys.

use std::{
    cell::RefCell,
    io::{self, Read},
    mem,
    net::{IpAddr, SocketAddr},
    os::fd::AsRawFd,
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::{Buf, Bytes};
use mio::{Interest, Registry, Token, event::Event, net::TcpStream, unix::SourceFd};
use qvol_core::paths::{PrecheckReply, PrecheckRequest};
use rustls::pki_types::CertificateDer;
use socket2::SockRef;

use crate::{
    credentials::{Identity, Permission},
    error::ConnectionError,
    handshake::{Handshake, PeerConfigs},
    io_threads::{IoThreads, Task},
    path_monitor::{Activity, MAX_SAMPLE_BYTES},
    record::{Record, RecordLayer, TrafficKey, find_record},
    send_window::SendWindow,
    socket::{configure_socket, connect_socket, write_available},
    tunnel::RELAY_MARKER,
    wire::{Envelope, Frame, FrameDecoder, Hello, WIRE_VERSIONS},
};

/// One write system call takes messages until it has this many bytes, which fit the L2 cache.
const WRITE_BATCH_BYTES: usize = 256 << 10;
/// Writing less takes about as long as passing it to an I/O thread.
const MIN_TASK_BYTES: usize = 8 << 10;

thread_local! {
    static CIPHERTEXT: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

/// What a stream receives, in this order.
pub enum Input {
    /// The TLS handshake authenticated the peer, with these certificates.
    Authenticated(Identity, Vec<CertificateDer<'static>>),
    Hello(Hello),
    Message(Envelope),
    EchoRequest(Bytes),
    /// With the scheduling delay of the peer's thread.
    EchoReply(Duration),
    PrecheckRequest(PrecheckRequest),
    PrecheckReply(PrecheckReply),
    /// A frame that only a later release knows.
    UnknownFrame,
    /// The peer closes an idle connection.
    CloseNotify,
}

struct Session {
    records: RecordLayer,
    frames: FrameDecoder,
    has_received_hello: bool,
    window: SendWindow,
    unanswered_ping_count: usize,
}

/// What a batch of frames has left to do.
struct WrittenBatch {
    total_bytes: usize,
    unsent: Bytes,
}

type WriteTask = Task<(Box<TrafficKey>, Result<WrittenBatch, ConnectionError>)>;

pub struct Stream {
    /// Shared only with `write_task`.
    socket: Arc<TcpStream>,
    /// It has the send key, so nothing else is written meanwhile.
    write_task: Option<WriteTask>,
    /// At most one echo request and one reply, which follow `write_task`.
    waiting_echoes: Vec<Frame>,
    /// Exactly one of `dial`, `handshake` and `session` is present, until an error. A key share costs
    /// more than a refused dial, so the handshake starts only once TCP has connected.
    dial: Option<(PeerConfigs, IpAddr)>,
    handshake: Option<Box<Handshake>>,
    session: Option<Box<Session>>,
    partial_record: Vec<u8>,
    /// Ciphertext that the socket has not taken yet. It is empty unless the socket is full.
    unsent: Bytes,
    /// A short read proves that the socket is drained, unless a FIN or an error waits behind it.
    has_hangup: bool,
    /// `unsent` holds an echo reply. A peer that does not read gets no second one.
    has_unsent_echo: bool,
    is_relayed: bool,
    activity: Activity,
}

impl Stream {
    pub fn connect(address: SocketAddr, configs: &PeerConfigs) -> Result<Self, ConnectionError> {
        let dial = Some((configs.clone(), address.ip()));
        Ok(Self { dial, ..Self::new(connect_socket(address)?, None) })
    }

    pub fn accept(socket: TcpStream, configs: &PeerConfigs) -> Result<Self, ConnectionError> {
        configure_socket(&SockRef::from(&socket))?;
        Ok(Self::new(socket, Some(Handshake::start_server(configs)?)))
    }

    fn new(socket: TcpStream, handshake: Option<Handshake>) -> Self {
        Self {
            socket: Arc::new(socket),
            write_task: None,
            waiting_echoes: Vec::new(),
            dial: None,
            handshake: handshake.map(Box::new),
            session: None,
            partial_record: Vec::new(),
            unsent: Bytes::new(),
            has_hangup: false,
            has_unsent_echo: false,
            is_relayed: false,
            activity: Activity::Bytes,
        }
    }

    /// Sends a ClientHello. That ends any session with a relay, which now forwards to another host.
    pub fn restart_handshake(
        &mut self,
        address: IpAddr,
        configs: &PeerConfigs,
    ) -> Result<(), ConnectionError> {
        let mut client_hello = Vec::new();
        let handshake = Handshake::start_client(configs, address, &mut client_hello)?;
        (self.handshake, self.session) = (Some(Box::new(handshake)), None);
        Ok(self.write(&client_hello)?)
    }

    /// Returns the socket, and the bytes that it has not taken yet.
    pub fn into_socket(self) -> (TcpStream, Bytes) {
        (Arc::into_inner(self.socket).expect("only a link starts a task"), self.unsent)
    }

    pub fn get_socket(&self) -> &TcpStream {
        &self.socket
    }

    /// Whether this accepted stream came through a relay.
    pub fn is_relayed(&self) -> bool {
        self.is_relayed
    }

    /// Returns what was written since the last call.
    pub fn take_activity(&mut self) -> Activity {
        mem::take(&mut self.activity)
    }

    pub fn register(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        let socket = Arc::get_mut(&mut self.socket).ok_or(io::ErrorKind::ResourceBusy)?;
        registry.register(socket, token, Interest::READABLE | Interest::WRITABLE)
    }

    pub fn deregister(&mut self, registry: &Registry) -> io::Result<()> {
        match Arc::get_mut(&mut self.socket) {
            Some(socket) => registry.deregister(socket),
            None => registry.deregister(&mut SourceFd(&self.socket.as_raw_fd())),
        }
    }

    /// Returns whether [`Stream::read`] has anything to do after `event`.
    pub fn handle_event(&mut self, event: &Event) -> bool {
        self.has_hangup |= event.is_read_closed() || event.is_error();
        event.is_readable() || self.has_hangup
    }

    pub fn is_handshaking(&self) -> bool {
        self.session.is_none()
    }

    /// Whether the socket has not taken the first flight yet, as until TCP has connected.
    pub fn is_connecting(&self) -> bool {
        self.is_handshaking() && self.is_blocked()
    }

    pub fn is_blocked(&self) -> bool {
        self.dial.is_some() || !self.unsent.is_empty() || self.has_write_task()
    }

    pub fn has_write_task(&self) -> bool {
        self.write_task.is_some()
    }

    /// Whether a message of a volume with a backlog may follow.
    pub fn is_window_open(&self) -> bool {
        self.session.as_ref().is_some_and(|session| session.window.is_open())
    }

    /// Whether [`Stream::write_messages`] has something to write even without a message.
    pub fn needs_pong(&self) -> bool {
        !self.is_blocked()
            && self.session.as_ref().is_some_and(|session| session.unanswered_ping_count > 0)
    }

    /// Reads once into `buffer` and appends to `inputs`, which are valid even after an error.
    /// Returns the number of bytes read, and whether the socket may hold more.
    pub fn read(
        &mut self,
        buffer: &mut [u8],
        inputs: &mut Vec<Input>,
        now: Instant,
    ) -> Result<(usize, bool), ConnectionError> {
        let start = self.partial_record.len();
        let read_bytes = match (&*self.socket).read(&mut buffer[start..]) {
            Ok(0) => return Err(ConnectionError::Closed),
            Ok(read_bytes) => read_bytes,
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok((0, false)),
            Err(error) => return Err(error.into()),
        };
        buffer[..start].copy_from_slice(&self.partial_record);
        let may_hold_more = start + read_bytes == buffer.len() || self.has_hangup;

        let mut ciphertext = &mut buffer[..start + read_bytes];
        while let Some(size) = find_record(ciphertext)? {
            let (record, rest) = ciphertext.split_at_mut(size);
            match &mut self.session {
                Some(session) => session.process_record(record, inputs, now)?,
                None => self.continue_handshake(record, inputs)?,
            }
            ciphertext = rest;
        }
        self.partial_record = ciphertext.to_vec();
        Ok((read_bytes, may_hold_more))
    }

    /// Starts the handshake of a dial, or retries the bytes that the socket refused earlier.
    pub fn write_unsent(&mut self) -> Result<(), ConnectionError> {
        if let Some((configs, address)) = self.dial.take() {
            return match self.socket.take_error()? {
                Some(error) => Err(error.into()),
                None => self.restart_handshake(address, &configs),
            };
        }
        if self.unsent.is_empty() {
            return Ok(());
        }
        self.activity = self.activity.max(Activity::Bytes);
        let written_bytes = write_available(&self.socket, &self.unsent)?;
        self.unsent.advance(written_bytes);
        if self.unsent.is_empty() {
            self.unsent = Bytes::new(); // Frees the allocation.
            self.has_unsent_echo = false;
        }
        Ok(())
    }

    pub fn write_hello(&mut self, hello: &Hello) -> Result<(), ConnectionError> {
        self.write_records(|key, output| {
            key.write_data(output, |writer| hello.write(WIRE_VERSIONS, writer))
        })
    }

    pub fn write_echo_request(&mut self, padding_bytes: usize) -> Result<(), ConnectionError> {
        self.write_echo(Frame::EchoRequest(vec![0; padding_bytes].into()))
    }

    pub fn write_echo_reply(
        &mut self,
        padding: Bytes,
        scheduling_delay: Duration,
    ) -> Result<(), ConnectionError> {
        if !self.has_unsent_echo {
            self.write_echo(Frame::EchoReply { padding, scheduling_delay })?;
            self.has_unsent_echo = self.is_blocked();
        }
        Ok(())
    }

    /// Drops `frame` while earlier output waits, so a peer that does not read costs no memory.
    pub fn write_unless_blocked(&mut self, frame: Frame) -> Result<(), ConnectionError> {
        if self.is_blocked() { Ok(()) } else { self.write_echo(frame) }
    }

    fn write_echo(&mut self, frame: Frame) -> Result<(), ConnectionError> {
        if self.has_write_task() {
            self.waiting_echoes.push(frame);
            return Ok(());
        }
        self.write_records(|key, output| key.write_data(output, |writer| frame.write(writer)))
    }

    pub fn write_close_notify(&mut self) -> Result<(), ConnectionError> {
        self.write_records(|key, output| Ok(key.write_close_notify(output)?))
    }

    fn write_records(
        &mut self,
        encrypt: impl FnOnce(&mut TrafficKey, &mut Vec<u8>) -> Result<(), ConnectionError>,
    ) -> Result<(), ConnectionError> {
        let mut output = Vec::new();
        encrypt(self.get_session()?.records.prepare_send_key(&mut output)?, &mut output)?;
        Ok(self.write(&output)?)
    }

    /// Takes one batch from `pop_message`, which is told whether the window is open, and writes it with
    /// one system call, here or in a task. The stream must not be blocked, and `frames` must be empty.
    /// Returns the bytes that this thread encrypted.
    pub fn write_messages(
        &mut self,
        pop_message: impl FnMut(bool) -> Option<(Envelope, usize)>,
        frames: &mut Vec<Frame>,
        io_threads: Option<&mut IoThreads>,
        now: Instant,
    ) -> Result<usize, ConnectionError> {
        self.activity = Activity::Messages;
        let session = self.session.as_deref_mut().ok_or(rustls::Error::HandshakeNotComplete)?;
        let mut key_update = Vec::new();
        session.records.prepare_send_key(&mut key_update)?;
        let batch_bytes = session.collect_batch(pop_message, frames, now);
        let mut key = session.records.send_key.take().ok_or(rustls::Error::EncryptError)?;
        let Some(io_threads) = io_threads.filter(|_| batch_bytes >= MIN_TASK_BYTES) else {
            let result = write_batch(&self.socket, &mut key, &key_update, frames);
            frames.clear();
            return self.finish_batch(key, result);
        };
        let (socket, frames) = (self.socket.clone(), Vec::from_iter(frames.drain(..)));
        self.write_task = Some(io_threads.add_task(batch_bytes, move || {
            let result = write_batch(&socket, &mut key, &key_update, &frames);
            (key, result)
        }));
        Ok(0)
    }

    /// If the task has finished, returns the bytes that it encrypted.
    pub fn finish_write_task(&mut self) -> Result<Option<usize>, ConnectionError> {
        let Some((key, result)) = Task::take_result(&mut self.write_task) else { return Ok(None) };
        let total_bytes = self.finish_batch(key, result)?;
        // The socket may have reported room while the task had its result.
        self.write_unsent()?;
        for frame in mem::take(&mut self.waiting_echoes) {
            self.write_echo(frame)?;
        }
        self.has_unsent_echo &= self.is_blocked();
        Ok(Some(total_bytes))
    }

    fn finish_batch(
        &mut self,
        key: Box<TrafficKey>,
        result: Result<WrittenBatch, ConnectionError>,
    ) -> Result<usize, ConnectionError> {
        let WrittenBatch { total_bytes, unsent } = result?;
        (self.get_session()?.records.send_key, self.unsent) = (Some(key), unsent);
        Ok(total_bytes)
    }

    /// Stops the probes of [`configure_socket`]: from here on, the protocol's retries do their job.
    pub fn disable_keepalive(&self) -> io::Result<()> {
        SockRef::from(&*self.socket).set_keepalive(false)
    }

    fn write(&mut self, ciphertext: &[u8]) -> io::Result<()> {
        self.activity = self.activity.max(Activity::Bytes);
        let written_bytes =
            if self.is_blocked() { 0 } else { write_available(&self.socket, ciphertext)? };
        if written_bytes < ciphertext.len() {
            self.unsent = [&self.unsent, &ciphertext[written_bytes..]].concat().into();
        }
        Ok(())
    }

    fn get_session(&mut self) -> Result<&mut Session, rustls::Error> {
        self.session.as_deref_mut().ok_or(rustls::Error::HandshakeNotComplete)
    }

    fn continue_handshake(
        &mut self,
        record: &[u8],
        inputs: &mut Vec<Input>,
    ) -> Result<(), ConnectionError> {
        if record == RELAY_MARKER && !mem::replace(&mut self.is_relayed, true) {
            return Ok(());
        }
        let mut handshake = mem::take(&mut self.handshake).ok_or(ConnectionError::Closed)?;
        let mut output = Vec::new();
        let result = handshake.process_record(record, &mut output);
        let write_result = self.write(&output);
        if result? {
            let has_legacy_server = handshake.has_legacy_server();
            let (records, peer_chain) = handshake.finish()?;
            let identity =
                Identity::from_certificate(&peer_chain[0]).map_err(ConnectionError::Identity)?;
            let frames = FrameDecoder::new(identity.role.has_permission(Permission::RunNode));
            inputs.push(Input::Authenticated(identity, peer_chain));
            self.session = Some(Box::new(Session {
                records,
                frames,
                has_received_hello: false,
                window: SendWindow::default(),
                unanswered_ping_count: 0,
            }));
            if has_legacy_server {
                return Err(ConnectionError::LegacyVersion);
            }
        } else {
            self.handshake = Some(handshake);
        }
        Ok(write_result?)
    }
}

/// Writes `prefix`, and then the records of `frames`.
fn write_batch(
    socket: &TcpStream,
    key: &mut TrafficKey,
    prefix: &[u8],
    frames: &[Frame],
) -> Result<WrittenBatch, ConnectionError> {
    CIPHERTEXT.with_borrow_mut(|buffer| {
        buffer.clear();
        buffer.shrink_to(4 * WRITE_BATCH_BYTES);
        buffer.extend_from_slice(prefix);
        key.write_data(buffer, |writer| frames.iter().try_for_each(|frame| frame.write(writer)))?;
        let unsent = Bytes::copy_from_slice(&buffer[write_available(socket, buffer)?..]);
        Ok(WrittenBatch { total_bytes: buffer.len(), unsent })
    })
}

impl Session {
    /// Appends the next batch to `frames`, and returns the estimated size of its messages.
    fn collect_batch(
        &mut self,
        mut pop_message: impl FnMut(bool) -> Option<(Envelope, usize)>,
        frames: &mut Vec<Frame>,
        now: Instant,
    ) -> usize {
        if let ping_count @ 1.. = mem::take(&mut self.unanswered_ping_count) {
            frames.push(Frame::Pong { ping_count });
        }
        let mut batch_bytes = 0;
        while batch_bytes < WRITE_BATCH_BYTES
            && let Some((envelope, bytes)) = pop_message(self.window.is_open())
        {
            batch_bytes += bytes;
            frames.push(Frame::Message(envelope));
            if self.window.record_message(bytes as u64, now) {
                frames.push(Frame::Ping);
            }
        }
        if self.window.try_probe(now) {
            frames.push(Frame::Ping);
        }
        batch_bytes
    }

    fn process_record(
        &mut self,
        record: &mut [u8],
        inputs: &mut Vec<Input>,
        now: Instant,
    ) -> Result<(), ConnectionError> {
        match self.records.open(record)? {
            Record::Data(plaintext) => self.frames.decode(plaintext, |payload| {
                if !mem::replace(&mut self.has_received_hello, true) {
                    inputs.push(Input::Hello(Hello::decode(payload)?));
                    return Ok(());
                }
                let Some(frame) = Frame::decode(payload)? else {
                    inputs.push(Input::UnknownFrame);
                    return Ok(());
                };
                match frame {
                    Frame::Message(envelope) => inputs.push(Input::Message(envelope)),
                    Frame::EchoRequest(padding) if padding.len() > MAX_SAMPLE_BYTES => {
                        return Err(ConnectionError::Protocol("an echo request is too large"));
                    }
                    Frame::EchoRequest(padding) => inputs.push(Input::EchoRequest(padding)),
                    Frame::EchoReply { scheduling_delay, .. } => {
                        inputs.push(Input::EchoReply(scheduling_delay))
                    }
                    Frame::PrecheckRequest(it) => inputs.push(Input::PrecheckRequest(it)),
                    Frame::PrecheckReply(it) => inputs.push(Input::PrecheckReply(it)),
                    Frame::Ping => self.unanswered_ping_count += 1,
                    Frame::Pong { ping_count } => (self.window.record_pong(ping_count, now))
                        .ok_or(ConnectionError::Protocol("a pong answers no ping"))?,
                }
                Ok(())
            })?,
            Record::KeyUpdate => {}
            Record::CloseNotify => inputs.push(Input::CloseNotify),
        }
        Ok(())
    }
}
