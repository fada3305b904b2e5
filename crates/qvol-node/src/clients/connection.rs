//! One NBD connection: its socket and buffers, and its passage from one phase to the next.

use std::{io, mem, time::Duration};

use mio::{Registry, Token};
use qvol_core::{
    ClientCheck, CloseKind, ConnectionId, Gateway, VolumeId, VolumeSelector,
    flow::{MAX_LIGHT_BYTES, WorkBudget},
};
use qvol_nbd::{INPUT_CAPACITY, Input, Output, ProtocolError, Refusal};
use qvol_transport::IoThreads;

use super::{
    ExportPolicy,
    budget::Account,
    listener::Accepted,
    negotiation::{Description, Negotiation, Step, Target},
    read_task::ReadTask,
    requests::{Departure, Requests, Wait},
    resets::{AddressPair, get_address_pair},
    stream::Stream,
    turns::TurnState,
};

/// The seconds that a client may keep a handshake waiting in total, or the close of its TLS session.
const CLIENT_TIMEOUT_SECONDS: u32 = 10;
/// Only four probes fit between two replies, and a second start of QEMU retries for 30 s.
const PROBE_INTERVAL_SECONDS: u32 = 20;
/// Reading less takes about as long as passing it to an I/O thread.
const MIN_TASK_BYTES: usize = 8 << 10;

/// Why a connection ends.
#[derive(Debug, thiserror::Error)]
pub enum CloseReason {
    #[error("the client disconnected")]
    Disconnected,
    #[error("the client did not finish the handshake within {CLIENT_TIMEOUT_SECONDS} s")]
    Timeout,
    #[error("its write may be a late one, or the volume has grown, so the client must reconnect")]
    LateWrite,
    #[error(
        "its write may be a late one, because another connection has written since its handshake; \
         TCP connections that write together need the export name NAME+TAG"
    )]
    UntaggedWrite,
    #[error("the hosts refuse this process as a duplicate, so the client must reconnect")]
    DuplicateProcess,
    #[error(
        "a TLS connection cannot outlast a restart, nor a probed one a rollback, so the client must reconnect"
    )]
    Restart,
    #[error("the restarted process has another identity, or does not allow the client's address")]
    ChangedConfig,
    #[error("a large request has stalled, and other connections need its memory")]
    Evicted,
    #[error(transparent)]
    Protocol(#[from] ProtocolError),
    #[error(transparent)]
    Io(#[from] io::Error),
}

pub enum Phase {
    Negotiating(Box<Negotiation>),
    Serving(Box<Requests>),
}

/// What a connection needs from the event loop.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Readiness {
    Runnable,
    /// No event of its own will say when it can go on, so it is checked in each iteration.
    Blocked,
    Idle,
}

pub struct Connection {
    pub stream: Stream,
    pub output: Output,
    pub phase: Phase,
    pub target: Target,
    /// `None` on the Unix socket.
    pub address_pair: Option<AddressPair>,
    pub turn: TurnState,
    /// Is empty while `read_task` has it.
    pub input: Input,
    read_task: Option<ReadTask>,
    /// `input` may hold a complete option or request, although the socket is drained.
    has_undecoded_input: bool,
    waited_seconds: u32,
    probe_delay_seconds: u32,
}

impl Connection {
    pub fn register(accepted: Accepted, registry: &Registry, token: Token) -> io::Result<Self> {
        let Accepted { socket, peer, tls_policy, tls_config } = accepted;
        let mut output = Output::default();
        let target = Target::new(&peer, VolumeSelector::default().into());
        let negotiation = Negotiation::new(peer, tls_policy, tls_config, &mut output);
        let stream = Stream::register(socket, registry, token)?;
        let phase = Phase::Negotiating(Box::new(negotiation));
        Ok(Self::new(stream, phase, target, (Input::default(), output)))
    }

    pub fn new(
        stream: Stream,
        phase: Phase,
        target: Target,
        (input, output): (Input, Output),
    ) -> Self {
        Self {
            address_pair: get_address_pair(stream.get_socket()),
            stream,
            output,
            phase,
            target,
            turn: TurnState::default(),
            has_undecoded_input: !input.get_unread().is_empty(),
            input,
            read_task: None,
            waited_seconds: 0,
            probe_delay_seconds: 0,
        }
    }

    /// Returns the id under which the node knows the connection, if it does.
    pub fn get_id(&self) -> Option<ConnectionId> {
        match &self.phase {
            Phase::Negotiating(negotiation) => match negotiation.step {
                Step::Opening(id) => Some(id),
                _ => None,
            },
            Phase::Serving(requests) => {
                (requests.departure != Departure::Finished).then_some(requests.id)
            }
        }
    }

    pub fn get_requests(&self) -> Option<&Requests> {
        match &self.phase {
            Phase::Negotiating(_) => None,
            Phase::Serving(requests) => Some(requests),
        }
    }

    /// Says what the end of a connection proves, before all its requests are answered.
    pub fn classify_close(&mut self) -> CloseKind {
        self.finish_read_task();
        if self.get_requests().is_some_and(|it| it.session.has_queued_disconnect(&self.input)) {
            CloseKind::Disconnected
        } else {
            // A tool must not reconnect with its tag.
            self.stream.classify_close(self.target.tag.is_none())
        }
    }

    pub fn get_readiness(&self) -> Readiness {
        let (is_readable, has_hung_up) = (self.stream.is_readable(), self.stream.has_hung_up());
        let has_input = is_readable || self.has_undecoded_input;
        let is_runnable = match &self.phase {
            _ if self.turn.is_flush_deferred => true,
            Phase::Negotiating(it) if has_hung_up && it.step != Step::Aborted => true,
            Phase::Serving(it) if has_hung_up && it.departure == Departure::None => true,
            Phase::Serving(it) if self.stream.is_closed() && it.is_departure_due(&self.input) => {
                true
            }
            _ if self.turn.is_waiting => false,
            _ if let Some(task) = &self.read_task => {
                return if task.is_finished() { Readiness::Runnable } else { Readiness::Blocked };
            }
            Phase::Negotiating(negotiation) => match negotiation.step {
                Step::Options => self.output.is_empty() && has_input,
                Step::OpenRequested => return Readiness::Blocked,
                Step::StartingTls | Step::Opening(_) => false,
                Step::Aborted => is_readable,
            },
            Phase::Serving(requests) => match requests.wait {
                _ if requests.departure == Departure::Finished => is_readable,
                Wait::Input => has_input,
                Wait::Budget(bytes) if !requests.can_advance(bytes) => return Readiness::Blocked,
                Wait::Budget(_) => true,
                Wait::Disconnect => requests.is_idle(),
            },
        };
        if is_runnable { Readiness::Runnable } else { Readiness::Idle }
    }

    /// Reads and handles what the client has sent: once, and then while `budget` has room. Many small
    /// writes are read by `io_threads` instead, and handled in a later call.
    pub fn receive(
        &mut self,
        node: &mut Gateway,
        policy: &ExportPolicy,
        budget: &mut WorkBudget,
        mut io_threads: Option<&mut IoThreads>,
        now: Duration,
    ) -> Result<(), CloseReason> {
        if self.read_task.as_ref().is_some_and(|task| !task.is_finished()) {
            return self.check_hangup(node);
        }
        let (mut has_turn, previous_bytes) = (true, self.turn.received_bytes);
        self.turn.start_turn();
        if let Some(received_bytes) = self.finish_read_task() {
            has_turn = self.charge_read(received_bytes, budget);
        }
        loop {
            self.check_hangup(node)?;
            if !(self.decode_input(node, policy, now)? && self.stream.is_readable()) {
                return Ok(());
            }
            let is_streaming = previous_bytes.max(self.turn.received_bytes) >= MIN_TASK_BYTES;
            let io_threads = io_threads.as_deref_mut().filter(|_| is_streaming);
            if io_threads.is_some_and(|it| self.start_read_task(it)) || !has_turn {
                return Ok(());
            }
            let received_bytes = self.stream.receive(self.input.get_receive_buffer())?;
            has_turn = self.charge_read(received_bytes, budget);
        }
    }

    /// Returns whether `budget` has room for another.
    fn charge_read(&mut self, received_bytes: usize, budget: &mut WorkBudget) -> bool {
        budget.charge_call(received_bytes);
        self.turn.received_bytes += received_bytes;
        if let Phase::Serving(requests) = &mut self.phase {
            requests.has_client_progress |= received_bytes > 0;
        }
        budget.has_room()
    }

    /// Returns false if the connection has to be read here. A large payload needs no copy anyway.
    fn start_read_task(&mut self, io_threads: &mut IoThreads) -> bool {
        let Some(requests) = self.get_requests() else { return false };
        let write_bytes =
            requests.session.get_partial_write_bytes().unwrap_or(requests.last_write_bytes);
        if write_bytes >= MAX_LIGHT_BYTES
            || self.is_closing()
            || self.stream.has_hung_up()
            || self.stream.is_encrypted()
        {
            return false;
        }
        let payload_bytes = requests.session.get_remaining_payload_bytes(&self.input);
        let (socket, input) = (self.stream.start_reception(), mem::take(&mut self.input));
        self.read_task = Some(ReadTask::start(io_threads, socket, input, payload_bytes));
        true
    }

    /// Takes the input back from any task, and returns the bytes that it has received.
    pub fn finish_read_task(&mut self) -> Option<usize> {
        let read = self.read_task.take()?.finish();
        (self.input, self.has_undecoded_input) = (read.input, true);
        if let Phase::Serving(requests) = &mut self.phase {
            requests.payloads = read.payloads;
        }
        if read.reception.is_none() {
            self.stream.cancel_reception();
        }
        Some(self.stream.finish_reception(read.reception?))
    }

    /// Ends a connection whose client has hung up, unless requests before an NBD_CMD_DISC remain.
    ///
    /// Without NBD_CMD_DISC no further request starts: the kernel's client abandons one connection
    /// that way, and repeats its requests on another of the same group.
    pub fn check_hangup(&mut self, node: &mut Gateway) -> Result<(), CloseReason> {
        if !self.stream.has_hung_up() {
            return Ok(());
        }
        self.finish_read_task();
        let requests = match &mut self.phase {
            Phase::Negotiating(negotiation) if negotiation.step == Step::Aborted => return Ok(()),
            Phase::Negotiating(_) => return Err(CloseReason::Disconnected),
            Phase::Serving(requests) => requests,
        };
        if requests.departure == Departure::None {
            // The kernel's socket buffer bounds what is left to read.
            while self.stream.receive(self.input.get_receive_buffer())? > 0 {}
            if !requests.session.has_queued_disconnect(&self.input) {
                return Err(CloseReason::Disconnected);
            }
            (requests.departure, self.has_undecoded_input) = (Departure::InputEnded, true);
        }
        if self.stream.is_closed() && requests.is_departure_due(&self.input) {
            // Nobody could receive the replies of reads, and the volume may never give them.
            if !requests.has_unfinished_writes(&self.input) {
                return Err(CloseReason::Disconnected);
            }
            requests.departure = Departure::Draining;
            node.start_draining(requests.id);
        }
        Ok(())
    }

    /// Sends a byte to an idle TCP guest that blocks another client. That may be the guest itself, whose
    /// proxy has kept this connection and answers its keepalives. Returns whether to flush.
    pub fn probe_guest(&mut self, check: &ClientCheck) -> bool {
        let (Phase::Serving(requests), client) = (&self.phase, &self.target.client) else {
            return false;
        };
        let is_due = client.is_guest()
            && client.is_remote()
            && self.probe_delay_seconds == 0
            && requests.is_idle()
            && requests.departure == Departure::None
            && self.output.is_empty()
            && requests.volume.is_some_and(|volume| check.includes_client(volume, client));
        if is_due {
            requests.session.put_probe(&mut self.output);
            self.probe_delay_seconds = PROBE_INTERVAL_SECONDS;
        }
        is_due
    }

    /// Answers [`qvol_core::Event::CheckSocket`].
    pub fn confirm_socket(&mut self, node: &mut Gateway) -> Result<(), CloseReason> {
        self.stream.probe_hangup();
        self.check_hangup(node)?;
        let id = self.get_id().filter(|_| !self.stream.is_closed());
        node.confirm_socket(id.ok_or(CloseReason::LateWrite)?);
        Ok(())
    }

    /// Returns whether the connection can go on only with more input.
    fn decode_input(
        &mut self,
        node: &mut Gateway,
        policy: &ExportPolicy,
        now: Duration,
    ) -> Result<bool, ProtocolError> {
        let is_closing = self.is_closing();
        let Self { input, output, target, stream, .. } = self;
        match &mut self.phase {
            _ if is_closing => {
                *input = Input::default();
                Ok(true)
            }
            // One option at a time bounds the output for a client that does not read.
            Phase::Negotiating(it) if it.step == Step::Options && output.is_empty() => {
                let needs_input = it.decode_option(input, output, target, stream, node, policy)?;
                self.has_undecoded_input = !needs_input;
                Ok(needs_input)
            }
            Phase::Negotiating(_) => Ok(false),
            Phase::Serving(requests) => {
                requests.start_requests(input, output, node, now)?;
                self.has_undecoded_input = false;
                input.is_throttled = !requests.account.has_share(INPUT_CAPACITY);
                if requests.wait == Wait::Disconnect && requests.is_idle() {
                    node.close_connection(requests.id, CloseKind::Disconnected);
                    requests.departure = Departure::Finished;
                }
                Ok(requests.wait == Wait::Input)
            }
        }
    }

    /// Whether only the rest of the output is left to send.
    fn is_closing(&self) -> bool {
        match &self.phase {
            Phase::Negotiating(negotiation) => negotiation.step == Step::Aborted,
            Phase::Serving(requests) => requests.departure == Departure::Finished,
        }
    }

    /// Answers the option that asked for the volume.
    pub fn finish_open(
        &mut self,
        id: ConnectionId,
        volume: Option<VolumeId>,
        result: Result<Description, Refusal>,
        account: Account,
        node: &mut Gateway,
        policy: &ExportPolicy,
    ) -> Result<(), CloseReason> {
        let Phase::Negotiating(negotiation) = &mut self.phase else {
            return Err(io::Error::other("the node opened a connection twice").into());
        };
        match negotiation.answer_open(result, &self.target, policy, &mut self.output) {
            Ok(Some(session)) => {
                self.phase = Phase::Serving(Box::new(Requests::new(id, volume, session, account)));
                self.waited_seconds = 0;
                Ok(())
            }
            other => {
                node.close_connection(id, CloseKind::Lost);
                Ok(other.map(drop)?)
            }
        }
    }

    /// Sends the output if it is light, and otherwise while `budget` has room.
    pub fn flush(
        &mut self,
        registry: &Registry,
        budget: &mut WorkBudget,
    ) -> Result<(), CloseReason> {
        let unsent_bytes = self.output.len();
        self.turn.is_flush_deferred = unsent_bytes > MAX_LIGHT_BYTES && !budget.has_room();
        if self.turn.is_flush_deferred {
            return Ok(());
        }
        let is_blocked = !self.stream.send(&mut self.output, registry, budget)?;
        let is_sent = !is_blocked && self.output.is_empty();
        self.turn.is_flush_deferred = !is_blocked && !is_sent;
        let sent_bytes = unsent_bytes - self.output.len();
        match &mut self.phase {
            Phase::Serving(requests) => {
                requests.has_client_progress |= sent_bytes > 0;
                requests.update_account(&self.output);
            }
            Phase::Negotiating(it) if it.step == Step::StartingTls && is_sent => {
                it.start_tls(&mut self.stream)?;
            }
            Phase::Negotiating(_) => {}
        }
        if is_sent && self.is_closing() && self.stream.finish_output(registry)? {
            return Err(CloseReason::Disconnected);
        }
        Ok(())
    }

    /// Called once a second. Counting the calls, and not the clock, spares the clients of a node
    /// that was paused.
    pub fn count_second(&mut self) -> Result<(), CloseReason> {
        self.probe_delay_seconds = self.probe_delay_seconds.saturating_sub(1);
        self.input.release_capacity();
        self.output.release_capacity();
        self.stream.release_capacity();
        let (is_waiting_for_client, reason) = match &mut self.phase {
            Phase::Negotiating(it) => (it.is_waiting_for_client(), CloseReason::Timeout),
            Phase::Serving(requests) => {
                requests.count_second();
                (self.is_closing() && self.output.is_empty(), CloseReason::Disconnected)
            }
        };
        self.waited_seconds += u32::from(is_waiting_for_client && !self.turn.is_waiting);
        if self.waited_seconds > CLIENT_TIMEOUT_SECONDS { Err(reason) } else { Ok(()) }
    }
}
