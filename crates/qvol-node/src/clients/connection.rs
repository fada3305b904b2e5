//! One NBD connection, from its greeting to its close.

use std::{io, sync::Arc, time::Duration};

use mio::{Registry, Token};
use qvol_core::{
    ClientId, CloseKind, ConnectionId, Gateway, OpenError, OpenedVolume, ProcessHint, VolumeId,
    VolumeSelector,
    flow::{MAX_LIGHT_BYTES, WorkBudget},
};
use qvol_nbd::{
    Export, Handshake, HandshakeEvent, INPUT_CAPACITY, Input, Output, ProtocolError, Refusal,
};
use rustls::ServerConfig;

use super::{
    ExportPolicy,
    budget::Account,
    export_name::ExportName,
    identity::Peer,
    listener::Accepted,
    origin::{OriginLookup, OriginLookups, has_qemu_name},
    requests::{Requests, Wait},
    resets::{AddressPair, get_address_pair},
    silence::SilenceMonitor,
    stream::Stream,
};

/// The seconds that a client may keep a handshake waiting in total, or a close without reading.
const CLIENT_TIMEOUT_SECONDS: u32 = 10;
/// How much of the discarded output is kept for probes, which take one byte each.
const RETAINED_OUTPUT_BYTES: usize = 4096;

/// Why a connection ends.
#[derive(Debug, thiserror::Error)]
pub enum CloseReason {
    #[error("the client disconnected")]
    Disconnected,
    #[error("the client did not finish the handshake within {CLIENT_TIMEOUT_SECONDS} s")]
    Timeout,
    #[error("the client has probably replaced this connection, so its writes were dropped")]
    Replaced,
    #[error("its write may be a delayed one, so the client must reconnect")]
    Superseded,
    #[error("the hosts refuse this process as a duplicate, so the client must reconnect")]
    DuplicateProcess,
    #[error("a large request has stalled, and other connections need its memory")]
    Evicted,
    #[error(transparent)]
    Protocol(#[from] ProtocolError),
    #[error(transparent)]
    Io(#[from] io::Error),
}

pub enum Phase {
    Negotiating,
    /// The reply to NBD_OPT_STARTTLS is being sent in plaintext.
    StartingTls,
    /// Waits until the node knows of the hangups that precede the request.
    OpenRequested,
    /// Waits for [`qvol_core::Event::Opened`].
    Opening(ConnectionId),
    Serving(Box<Requests>),
    /// Only the rest of the output is left to send. After NBD_CMD_DISC, it still counts towards the budget.
    Closing(Option<Box<Requests>>),
}

/// What a connection needs from the event loop.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Readiness {
    Runnable,
    /// No event of its own will say when it can go on, so it is checked in each iteration.
    Blocked,
    /// As `Blocked`, and nothing else need wake the loop.
    Probing,
    Idle,
}

pub struct Connection {
    pub stream: Stream,
    pub output: Output,
    pub phase: Phase,
    peer: Peer,
    origin_lookup: Option<OriginLookup>,
    /// `None` on the Unix socket.
    pub address_pair: Option<AddressPair>,
    /// `peer`, with the `ID` of the export name last asked for.
    pub client: ClientId,
    /// The volume last asked for.
    pub volume: VolumeSelector,
    /// Known once the handshake has opened it.
    pub volume_id: Option<VolumeId>,
    pub is_scheduled: bool,
    /// The last iteration that visited the connection may have started requests of it.
    pub has_had_turn: bool,
    pub is_awaiting_turn: bool,
    /// What the last turn read, as an estimate of the next.
    pub turn_bytes: usize,
    input: Input,
    handshake: Handshake,
    tls_config: Option<Arc<ServerConfig>>,
    /// The input may hold a complete option or request, although the socket is drained.
    has_undecoded_input: bool,
    /// The client has hung up, and the input holds all that it sent, up to NBD_CMD_DISC.
    is_draining: bool,
    /// [`Self::find_disconnect`] has found NBD_CMD_DISC behind requests that had not started.
    has_queued_disconnect: bool,
    /// What [`Self::find_disconnect`] has received since the decoder last needed input.
    read_ahead_bytes: usize,
    /// As last reported to the node.
    is_finishing_writes: bool,
    is_output_discarded: bool,
    /// The start of the discarded output. No other probe byte can follow a truncated reply.
    retained_output: Output,
    /// The byte of `retained_output` that the running probe has yet to send.
    probe_output: Output,
    is_flush_deferred: bool,
    waited_seconds: u32,
    silence: SilenceMonitor,
}

impl Connection {
    pub fn register(accepted: Accepted, registry: &Registry, token: Token) -> io::Result<Self> {
        let mut output = Output::default();
        Ok(Self {
            address_pair: get_address_pair(&accepted.socket),
            stream: Stream::register(accepted.socket, registry, token)?,
            handshake: Handshake::new(accepted.tls_policy, &mut output),
            output,
            phase: Phase::Negotiating,
            client: accepted.peer.get_client(&ExportName::default()),
            peer: accepted.peer,
            origin_lookup: None,
            volume: VolumeSelector::default(),
            volume_id: None,
            is_scheduled: false,
            has_had_turn: false,
            is_awaiting_turn: false,
            turn_bytes: 0,
            input: Input::default(),
            tls_config: accepted.tls_config,
            has_undecoded_input: false,
            is_draining: false,
            has_queued_disconnect: false,
            read_ahead_bytes: 0,
            is_finishing_writes: false,
            is_output_discarded: false,
            retained_output: Output::default(),
            probe_output: Output::default(),
            is_flush_deferred: false,
            waited_seconds: 0,
            silence: SilenceMonitor::default(),
        })
    }

    /// Returns the id under which the node knows the connection, if it does.
    pub fn get_id(&self) -> Option<ConnectionId> {
        match &self.phase {
            Phase::Opening(id) => Some(*id),
            Phase::Serving(requests) => Some(requests.id),
            _ => None,
        }
    }

    pub fn get_requests(&self) -> Option<&Requests> {
        match &self.phase {
            Phase::Serving(requests) | Phase::Closing(Some(requests)) => Some(requests),
            _ => None,
        }
    }

    pub fn is_probing(&self) -> bool {
        matches!(&self.phase, Phase::Serving(requests) if requests.probe.is_running())
    }

    /// Says what the end of a connection proves, before all its requests are answered.
    pub fn classify_close(&mut self) -> CloseKind {
        if self.get_requests().is_some_and(|it| it.session.has_queued_disconnect(&self.input)) {
            CloseKind::Disconnected
        } else {
            self.stream.classify_close()
        }
    }

    /// Tells the node when a TCP client goes silent or returns. Returns when to check again.
    pub fn check_silence(
        &mut self,
        node: &mut Gateway,
        writer_timeout: Duration,
        now: Duration,
    ) -> Option<Duration> {
        self.get_id().filter(|_| self.client.is_remote())?;
        if let Some(is_silent) = self.silence.check(self.stream.get_socket(), writer_timeout, now) {
            self.report_silence(node, is_silent);
        }
        Some(self.silence.get_next_check_time())
    }

    fn report_silence(&self, node: &mut Gateway, is_silent: bool) {
        let Some(id) = self.get_id() else { return };
        let (client, volume) = (&self.client, &self.volume.name);
        let change = if is_silent { "is silent" } else { "answers again" };
        tracing::info!(%client, volume, "a TCP client {change}");
        node.set_connection_silent(id, is_silent);
    }

    /// Tells the node whether the client has left while its writes may still take effect. Returns
    /// whether that has changed.
    pub fn report_finishing_writes(&mut self, node: &mut Gateway) -> bool {
        let Phase::Serving(requests) = &self.phase else { return false };
        let is_finishing = match requests.wait {
            Wait::Disconnect => requests.has_writes(),
            _ if self.is_draining || self.has_queued_disconnect => self.has_unfinished_writes(),
            _ => self.stream.has_hung_up(),
        };
        let is_changed =
            std::mem::replace(&mut self.is_finishing_writes, is_finishing) != is_finishing;
        if is_changed {
            node.set_finishing_writes(requests.id, is_finishing);
        }
        is_changed
    }

    /// Whether a write is pending, or waits in the input.
    fn has_unfinished_writes(&self) -> bool {
        self.get_requests()
            .is_some_and(|it| it.has_writes() || it.session.has_queued_write(&self.input))
    }

    /// Returns how much of the undecoded input [`Self::find_disconnect`] has received.
    pub fn get_read_ahead_bytes(&self) -> usize {
        self.input.get_unread().len().min(self.read_ahead_bytes)
    }

    /// Whether the next request may be blocked until the client reads its replies.
    pub fn may_wait_for_client(&self) -> bool {
        !self.output.is_empty() || self.is_probing()
    }

    /// Looks for NBD_CMD_DISC behind the requests that have not started. This first receives about
    /// `max_bytes` at most. Returns the received count.
    pub fn find_disconnect(&mut self, max_bytes: usize) -> io::Result<usize> {
        let Phase::Serving(requests) = &self.phase else { return Ok(0) };
        let mut total_bytes = 0;
        while total_bytes < max_bytes
            && let received_bytes @ 1.. = self.stream.receive(self.input.get_receive_buffer())?
        {
            total_bytes += received_bytes;
        }
        self.read_ahead_bytes += total_bytes;
        self.has_queued_disconnect |= requests.session.has_queued_disconnect(&self.input);
        Ok(total_bytes)
    }

    /// Another connection of `client` has asked for the volume, and may replace this one.
    pub fn record_handshake(&mut self, client: &ClientId, now: Duration) {
        let Phase::Serving(requests) = &mut self.phase else { return };
        requests.probe.record_handshake(now);
        // A guest's new connection waits for the end of this one.
        if self.client.has_id() && self.volume.id.is_some() && self.client == *client {
            self.send_early_byte();
        }
    }

    /// See [`qvol_core::Event::SendEarlyByte`].
    pub fn send_early_byte(&mut self) {
        if let Phase::Serving(requests) = &self.phase
            && !self.output.has_early_bytes()
        {
            requests.session.put_next_magic_byte(&mut self.output);
        }
    }

    pub fn get_readiness(&self) -> Readiness {
        let is_readable = self.stream.is_readable();
        let is_runnable = match &self.phase {
            _ if self.stream.has_hung_up() && !self.is_draining => true,
            _ if self.is_flush_deferred => true,
            _ if self.is_probing() => return Readiness::Probing,
            _ if self.is_awaiting_turn => false,
            Phase::Negotiating => {
                self.output.is_empty() && (is_readable || self.has_undecoded_input)
            }
            Phase::OpenRequested if self.origin_lookup.is_some() => return Readiness::Probing,
            Phase::OpenRequested => return Readiness::Blocked,
            Phase::Serving(requests) => match requests.wait {
                Wait::Input => is_readable || self.has_undecoded_input,
                Wait::Budget(bytes) if !requests.can_advance(bytes) => return Readiness::Blocked,
                Wait::Budget(_) => true,
                Wait::Disconnect => requests.is_idle(),
            },
            Phase::Closing(_) => is_readable,
            Phase::StartingTls | Phase::Opening(..) => false,
        };
        if is_runnable { Readiness::Runnable } else { Readiness::Idle }
    }

    /// Reads and handles what the client has sent: once, and then while `budget` has room.
    pub fn receive(
        &mut self,
        node: &mut Gateway,
        policy: &ExportPolicy,
        budget: &mut WorkBudget,
        now: Duration,
    ) -> Result<(), CloseReason> {
        let mut has_turn = true;
        (self.has_had_turn, self.turn_bytes) = (true, 0);
        loop {
            self.advance_probe(node)?;
            self.check_hangup()?;
            let needs_input = self.decode_input(node, policy, now)?;
            if !(needs_input && has_turn && self.stream.is_readable()) {
                return Ok(());
            }
            let received_bytes = self.stream.receive(self.input.get_receive_buffer())?;
            budget.charge_call(received_bytes);
            self.turn_bytes += received_bytes;
            if let Phase::Serving(requests) = &mut self.phase {
                requests.has_client_progress |= received_bytes > 0;
            }
            has_turn = budget.has_room();
            if received_bytes > 0 && self.silence.record_input() {
                self.report_silence(node, false);
            }
        }
    }

    /// Answers [`qvol_core::Event::Probe`]. A Unix socket's own kernel knows whether it is open.
    pub fn start_probe(&mut self, node: &mut Gateway, after: Duration) -> Result<(), CloseReason> {
        let Phase::Serving(requests) = &mut self.phase else { return Ok(()) };
        if self.client.is_remote() {
            requests.probe.start(after);
        } else if self.stream.probe_close() {
            return Err(CloseReason::Replaced);
        } else {
            node.finish_probe(requests.id);
        }
        Ok(())
    }

    fn advance_probe(&mut self, node: &mut Gateway) -> Result<(), CloseReason> {
        if !self.is_probing() {
            return Ok(());
        }
        let is_acknowledged = self.stream.is_output_acknowledged().ok();
        if is_acknowledged.is_none() {
            self.stream.probe_hangup();
            self.check_hangup().map_err(|_| CloseReason::Replaced)?;
        }
        let Phase::Serving(requests) = &mut self.phase else { return Ok(()) };
        let has_disconnected = requests.wait == Wait::Disconnect
            || self.has_queued_disconnect
            || (self.is_draining && self.is_output_discarded);
        let has_passed = match is_acknowledged {
            // The writes before an NBD_CMD_DISC take effect, unless they could replace newer ones.
            _ if has_disconnected && !requests.probe.is_awaited() => Some(true),
            Some(true) if self.is_output_discarded && requests.probe.has_later_output() => {
                Some(true)
            }
            Some(true) if self.is_output_discarded => {
                if self.probe_output.is_empty() {
                    self.probe_output = self.retained_output.take_prefix(1);
                }
                (!self.probe_output.is_empty()).then_some(false)
            }
            Some(true) if self.output.is_empty() => {
                requests.probe.advance(&requests.session, &mut self.output)
            }
            Some(_) => Some(false),
            None => (self.is_draining && !requests.probe.is_awaited()).then_some(true),
        };
        if has_passed.ok_or(CloseReason::Replaced)? {
            if requests.probe.is_awaited() {
                node.finish_probe(requests.id);
            }
            for (cookie, request) in requests.probe.finish() {
                node.submit_request(requests.id, cookie, request);
            }
        }
        Ok(())
    }

    /// Ends a connection that the client closed without NBD_CMD_DISC, before any more of its
    /// requests start: the client may since have written newer data through another connection.
    pub fn check_hangup(&mut self) -> Result<(), CloseReason> {
        if !self.stream.has_hung_up() || self.is_draining {
            return Ok(());
        }
        self.is_draining = true;
        match &self.phase {
            Phase::Serving(requests) => {
                // The kernel's socket buffer bounds what is left to read.
                while self.stream.receive(self.input.get_receive_buffer())? > 0 {}
                self.has_undecoded_input = true;
                let is_orderly = requests.session.has_queued_disconnect(&self.input);
                is_orderly.then_some(()).ok_or(CloseReason::Disconnected)
            }
            Phase::Closing(_) => Ok(()),
            _ => Err(CloseReason::Disconnected),
        }
    }

    /// Returns whether the connection can go on only with more input.
    fn decode_input(
        &mut self,
        node: &mut Gateway,
        policy: &ExportPolicy,
        now: Duration,
    ) -> Result<bool, ProtocolError> {
        match &mut self.phase {
            // One option at a time bounds the output for a client that does not read.
            Phase::Negotiating if self.output.is_empty() => self.decode_option(node, policy),
            Phase::Serving(requests) => {
                requests.start_requests(&mut self.input, &mut self.output, node, now)?;
                self.has_undecoded_input = false;
                self.input.is_throttled = !requests.account.has_share(INPUT_CAPACITY);
                let wait = requests.wait;
                if wait == Wait::Input {
                    self.read_ahead_bytes = 0;
                }
                if wait == Wait::Disconnect && requests.is_idle() {
                    node.close_connection(requests.id, CloseKind::Disconnected);
                    if let Phase::Serving(requests) =
                        std::mem::replace(&mut self.phase, Phase::Closing(None))
                    {
                        self.phase = Phase::Closing(Some(requests));
                    }
                }
                Ok(wait == Wait::Input)
            }
            Phase::Closing(_) => {
                self.input = Input::default();
                Ok(true)
            }
            _ => Ok(false),
        }
    }

    fn decode_option(
        &mut self,
        node: &Gateway,
        policy: &ExportPolicy,
    ) -> Result<bool, ProtocolError> {
        let event = self.handshake.decode_option(&mut self.input, &mut self.output)?;
        self.has_undecoded_input = event != HandshakeEvent::NeedInput;
        match event {
            HandshakeEvent::NeedInput | HandshakeEvent::Answered => {}
            HandshakeEvent::StartTls => self.phase = Phase::StartingTls,
            HandshakeEvent::Abort => self.phase = Phase::Closing(None),
            HandshakeEvent::List => {
                let names = node.list_volume_names();
                let names = names.iter().map(String::as_str).filter(|name| policy.allows(name));
                self.handshake.answer_list(names, &mut self.output);
            }
            HandshakeEvent::Open(export_name) => match self.select_volume(&export_name, policy) {
                Ok(()) => self.phase = Phase::OpenRequested,
                Err(refusal) => _ = self.handshake.answer_open(Err(refusal), &mut self.output)?,
            },
        }
        Ok(!self.has_undecoded_input)
    }

    /// Sets the volume and the client's identity from `export_name`.
    fn select_volume(&mut self, export_name: &str, policy: &ExportPolicy) -> Result<(), Refusal> {
        let export: ExportName = export_name.parse().map_err(|error| {
            Refusal::Unknown(format!("the export name must be NAME[:VOLUME_ID][@ID]; {error}"))
        })?;
        let name = &export.volume.name;
        if !policy.allows(name) {
            return Err(Refusal::Forbidden(format!("this socket does not serve volume {name:?}")));
        }
        self.client = self.peer.get_client(&export);
        self.volume = export.volume;
        Ok(())
    }

    /// Completes `client`, if it may be a guest's process. Returns false to be called again.
    pub fn find_origin(&mut self, lookups: &OriginLookups, now: Duration) -> bool {
        let (process, is_pinned) = match &mut self.client {
            ClientId::Local { process, label } => (process, label.is_some()),
            ClientId::Labeled { last_process: ProcessHint(Some(process)), .. } => {
                (&mut **process, false)
            }
            _ => return true,
        };
        // A start time shows that `/proc` has the process under this pid.
        let Some((pid, _)) = process.pid.zip(process.start_time) else { return true };
        if self.origin_lookup.is_none() && !is_pinned && !has_qemu_name(pid.number) {
            return true;
        }
        let lookup = self.origin_lookup.get_or_insert_with(|| OriginLookup::new(pid.number, now));
        let Some(origin) = lookups.poll_lookup(lookup, now) else { return false };
        (process.origin, self.origin_lookup) = (origin, None);
        true
    }

    /// Answers the option that asked for the volume.
    pub fn finish_open(
        &mut self,
        result: Result<OpenedVolume, OpenError>,
        account: Account,
        node: &mut Gateway,
        policy: &ExportPolicy,
    ) -> Result<(), CloseReason> {
        let Phase::Opening(id) = std::mem::replace(&mut self.phase, Phase::Negotiating) else {
            return Err(io::Error::other("the node opened a connection twice").into());
        };
        // QEMU retries a refused reconnection for all of its `reconnect-delay`. Only a reply to a
        // request tells it that the volume is gone.
        let deleted_size = (result == Err(OpenError::DeletedVolume))
            .then(|| node.find_deleted_size(self.volume.id?, &self.client))
            .flatten();
        self.volume_id = result.ok().map(|opened| opened.volume);
        let result = deleted_size
            .map_or(result.map(|opened| opened.size_bytes), Ok)
            .map(|size_bytes| Export {
                size_bytes,
                is_read_only: policy.is_read_only,
                allows_multi_connection: !self.client.has_id(),
            })
            .map_err(|error| Refusal::Unknown(format!("volume \"{}\": {error}", self.volume)));
        match self.handshake.answer_open(result, &mut self.output) {
            Ok(Some(session)) => {
                let requests = Requests::new(
                    id,
                    session,
                    account,
                    self.client.is_remote(),
                    deleted_size.is_some(),
                );
                self.phase = Phase::Serving(Box::new(requests));
                self.waited_seconds = 0;
                Ok(())
            }
            other => {
                node.close_connection(id, CloseKind::Lost);
                Ok(other.map(drop)?)
            }
        }
    }

    /// Sends the output, with one system call unless it is very long.
    pub fn flush(
        &mut self,
        registry: &Registry,
        budget: &mut WorkBudget,
        now: Duration,
    ) -> Result<(), CloseReason> {
        let (mut is_sent, unsent_bytes) = (true, self.output.len());
        self.is_flush_deferred = unsent_bytes > MAX_LIGHT_BYTES && !budget.has_room();
        if self.is_flush_deferred {
            return Ok(());
        }
        if !self.is_output_discarded {
            let result = self.stream.send(&mut self.output, registry);
            if let sent_bytes @ 1.. = unsent_bytes - self.output.len() {
                budget.charge_call(sent_bytes);
                if let Phase::Serving(requests) | Phase::Closing(Some(requests)) = &mut self.phase {
                    requests.probe.record_output(now);
                    requests.has_client_progress = true;
                    self.waited_seconds = 0;
                }
            }
            match result {
                Ok(is_complete) => is_sent = is_complete,
                // Requests that precede an NBD_CMD_DISC still take effect.
                Err(_) if self.stream.has_hung_up() => self.is_output_discarded = true,
                Err(error) => return Err(error.into()),
            }
        }
        if self.is_output_discarded {
            self.output = Output::default();
            let has_probe_byte = !self.probe_output.is_empty();
            if has_probe_byte && self.stream.send(&mut self.probe_output, registry).is_err() {
                return Err(CloseReason::Replaced);
            }
            let is_probe_sent = has_probe_byte && self.probe_output.is_empty();
            // The bytes that the kernel has yet to send can still pass a probe.
            if let Phase::Serving(requests) = &mut self.phase
                && self.client.is_remote()
                && (is_probe_sent || self.stream.has_unsent_bytes())
            {
                requests.probe.record_output(now);
            }
        }
        if let Phase::Serving(requests) | Phase::Closing(Some(requests)) = &mut self.phase {
            requests.update_account(&self.output);
        }
        match self.phase {
            Phase::Closing(_) if is_sent => {
                let is_finished = self.is_output_discarded
                    || self.stream.finish_output()
                    || self.stream.send(&mut self.output, registry).is_err();
                if is_finished {
                    return Err(CloseReason::Disconnected);
                }
            }
            Phase::StartingTls if is_sent => {
                let config = self.tls_config.clone();
                self.stream.start_tls(config.ok_or(io::Error::other("TLS is not configured"))?)?;
                self.phase = Phase::Negotiating;
            }
            _ => {}
        }
        Ok(())
    }

    /// Called once a second. Counting the calls, and not the clock, spares the clients of a node
    /// that was paused. Time spent waiting for the cluster does not count.
    pub fn count_second(&mut self) -> Result<(), CloseReason> {
        self.input.release_capacity();
        self.output.release_capacity();
        self.stream.release_capacity();
        let has_only_reads = self.is_draining && !self.has_unfinished_writes();
        if let Phase::Serving(requests) | Phase::Closing(Some(requests)) = &mut self.phase {
            requests.count_second();
        }
        if let Phase::Serving(requests) = &self.phase {
            // Nobody could receive the replies, and the volume may never give them.
            if (has_only_reads || (requests.wait == Wait::Disconnect && !requests.has_writes()))
                && self.stream.probe_close()
            {
                return Err(CloseReason::Disconnected);
            }
        }
        // Discarding the output lets the writes behind it start, but no later reply renews the probe bytes.
        let may_discard = match self.client.is_remote() {
            true => self.is_draining && !self.is_probing(),
            // Also without writes, because only a decoded NBD_CMD_DISC releases the writer role.
            false => self.is_draining || self.has_queued_disconnect,
        };
        let is_waiting_for_client = match self.phase {
            Phase::Negotiating | Phase::StartingTls | Phase::Closing(_) => true,
            Phase::Serving(_) => may_discard && !self.output.is_empty(),
            Phase::OpenRequested | Phase::Opening(..) => false,
        };
        self.waited_seconds += u32::from(is_waiting_for_client && !self.is_awaiting_turn);
        if self.waited_seconds > CLIENT_TIMEOUT_SECONDS {
            match self.phase {
                Phase::Serving(_) if !self.is_output_discarded => {
                    self.retained_output = self.output.take_prefix(RETAINED_OUTPUT_BYTES);
                    self.is_output_discarded = true;
                }
                Phase::Serving(_) | Phase::Closing(_) => self.is_output_discarded = true,
                _ => return Err(CloseReason::Timeout),
            }
        }
        Ok(())
    }
}
