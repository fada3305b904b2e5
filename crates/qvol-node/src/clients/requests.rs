//! The requests of one connection, from their admission to their replies.

use std::{collections::VecDeque, time::Duration};

use qvol_core::{
    BLOCK_BYTES, BLOCK_SIZE, BlockData, ConnectionId, Gateway, IoError, IoReply, IoRequest,
    LoopMetrics, RequestMetrics, Segment, SnapshotId, VolumeId, flow::MAX_LIGHT_BYTES,
};
use qvol_nbd::{
    Command, Context, Decoded, Errno, Extent, Input, Output, ProtocolError, ReadSegment, Request,
    RequestHeader, Session, get_zeroes, wire,
};
use serde::{Deserialize, Serialize};
use slab::Slab;

use super::{
    budget::{Account, MAX_REGULAR_REQUEST_BYTES},
    status_window::StatusWindow,
};

/// Charged on top of a request's data, for its state here and in the protocol.
pub const REQUEST_OVERHEAD_BYTES: usize = 1024;
/// A deeper queue gains no throughput, and delays the other volumes.
const MAX_PENDING_COUNT: usize = 256;

/// Beyond the keys of `Requests::pending`.
const LIVENESS_CHECK_COOKIE: u64 = u64::MAX;

/// A query that the volume must answer before a request takes memory, if that is oversized or needs
/// the reserve.
#[derive(Clone, Copy, PartialEq, Eq)]
enum LivenessCheck {
    Due,
    Running,
    Passed,
    /// Every request fails at once.
    Needless,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum AdmissionResult {
    Admit,
    CheckLiveness,
    Wait,
}

impl LivenessCheck {
    fn is_missing(self, account: &Account, bytes: usize) -> bool {
        matches!(self, Self::Due | Self::Running) && account.needs_liveness_check(bytes)
    }

    fn decide_admission(self, account: &Account, bytes: usize) -> AdmissionResult {
        let is_locked_out = account.has_predecessor(bytes)
            || (account.needs_reserve(bytes) && account.is_reserve_locked());
        match self.is_missing(account, bytes) {
            true if self == Self::Due => AdmissionResult::CheckLiveness,
            false if account.can_admit(bytes) && !is_locked_out => AdmissionResult::Admit,
            _ => AdmissionResult::Wait,
        }
    }
}

struct PendingRequest {
    header: RequestHeader,
    start_time: Duration,
    charged_bytes: usize,
    /// The end of a write-zeroes that is still to be submitted as data.
    unwritten_zero_bytes: u64,
    /// The context that a block status is waiting for.
    context_index: usize,
}

/// Why decoding stopped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wait {
    Input,
    /// The budget, for a request that is charged this many bytes.
    Budget(usize),
    /// The client sent NBD_CMD_DISC.
    Disconnect,
}

/// How far a client that sends NBD_CMD_DISC has left.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Departure {
    None,
    /// It has hung up, and the input holds all that it sent.
    InputEnded,
    /// It has closed its socket, and the volume's handshakes wait for its remaining writes.
    Draining,
    /// All its requests are answered, and the node has closed `id`. Unsent replies still count
    /// towards the budget.
    Finished,
}

#[derive(Clone, Copy)]
pub struct Pause {
    pub started_at: Duration,
    /// When the connection last had a pending request, or else `started_at`.
    pub busy_at: Duration,
}

pub struct Requests {
    pub id: ConnectionId,
    /// `None` if the volume was deleted before the handshake, so that every request fails.
    pub volume: Option<VolumeId>,
    pub session: Session,
    pub account: Account,
    pub wait: Wait,
    pub departure: Departure,
    /// A planned restart waits for the pending requests, so no other starts.
    pub pause: Option<Pause>,
    /// It has drained a backlog for a planned restart, and must build no other: one request runs at a time.
    pub is_serial: bool,
    /// Those of the next writes in the input, if a task has computed their checksums.
    pub payloads: VecDeque<BlockData>,
    pub last_write_bytes: usize,
    /// Keyed by the cookie given to the node, because a client may reuse its own.
    pending: Slab<PendingRequest>,
    /// The charges of the pending requests and of the one being received.
    charged_bytes: usize,
    liveness_check: LivenessCheck,
    status_window: StatusWindow,
    /// For how long the connection has completed no request, while it has held more than a regular one,
    /// or its client has neither read nor sent what it holds.
    stalled_seconds: u32,
    /// For how long the client has neither read nor sent what the connection holds.
    paused_seconds: u32,
    /// The client has read or sent something in this second.
    pub has_client_progress: bool,
    /// For how long the next request has found the whole budget short.
    starved_seconds: u32,
}

impl Requests {
    pub fn new(
        id: ConnectionId,
        volume: Option<VolumeId>,
        session: Session,
        account: Account,
    ) -> Self {
        let partial_write_bytes = session.get_partial_write_bytes();
        Self {
            id,
            volume,
            session,
            account,
            wait: Wait::Input,
            departure: Departure::None,
            pause: None,
            is_serial: false,
            payloads: VecDeque::new(),
            last_write_bytes: 0,
            pending: Slab::new(),
            charged_bytes: partial_write_bytes.map_or(0, |it| it + REQUEST_OVERHEAD_BYTES),
            liveness_check: volume.map_or(LivenessCheck::Needless, |_| LivenessCheck::Due),
            status_window: StatusWindow::default(),
            stalled_seconds: 0,
            paused_seconds: 0,
            has_client_progress: false,
            starved_seconds: 0,
        }
    }

    pub fn is_idle(&self) -> bool {
        self.pending.is_empty()
    }

    pub fn list_start_times(&self) -> impl Iterator<Item = Duration> {
        self.pending.iter().map(|(_, pending)| pending.start_time)
    }

    fn has_room(&self) -> bool {
        self.pause.is_none()
            && self.pending.len() < if self.is_serial { 1 } else { MAX_PENDING_COUNT }
    }

    /// Whether a write is pending, or waits in `input`.
    pub fn has_unfinished_writes(&self, input: &Input) -> bool {
        self.pending.iter().any(|(_, pending)| pending.header.is_write())
            || self.session.has_queued_write(input)
    }

    /// Whether `departure` must advance, given that the client has closed its socket.
    pub fn is_departure_due(&self, input: &Input) -> bool {
        self.departure != Departure::Draining || !self.has_unfinished_writes(input)
    }

    /// Whether a request that is charged `bytes` can start, or can start its liveness check.
    pub fn can_advance(&self, bytes: usize) -> bool {
        self.has_room()
            && self.liveness_check.decide_admission(&self.account, bytes) != AdmissionResult::Wait
    }

    /// Returns the charge of the next request, if only the memory of other connections keeps it from
    /// starting.
    pub fn find_starved_bytes(&self) -> Option<usize> {
        let Wait::Budget(bytes) = self.wait else { return None };
        let is_starved = self.account.get_held_bytes() == 0
            && !self.liveness_check.is_missing(&self.account, bytes)
            && !self.account.can_admit(bytes);
        is_starved.then_some(bytes)
    }

    pub fn count_second(&mut self) {
        self.payloads = VecDeque::new();
        let charges = self.pending.iter().map(|(_, pending)| pending.charged_bytes);
        // The rest waits for the client: unsent replies, and a request that is partly received.
        let client_bytes = self.account.get_held_bytes().saturating_sub(charges.clone().sum());
        let is_oversized = charges.fold(client_bytes, usize::max) > MAX_REGULAR_REQUEST_BYTES;
        let is_paused =
            !std::mem::take(&mut self.has_client_progress) && client_bytes > MAX_LIGHT_BYTES;
        self.paused_seconds = if is_paused { self.paused_seconds + 1 } else { 0 };
        self.stalled_seconds = if is_oversized || is_paused { self.stalled_seconds + 1 } else { 0 };
        let is_starved = self.find_starved_bytes().is_some_and(|it| self.account.is_host_full(it));
        self.starved_seconds = if is_starved { self.starved_seconds + 1 } else { 0 };
        self.account.expire_answer();
        if self.liveness_check == LivenessCheck::Passed {
            self.liveness_check = LivenessCheck::Due;
        }
    }

    pub fn get_starved_seconds(&self) -> u32 {
        self.starved_seconds
    }

    pub fn get_paused_seconds(&self) -> u32 {
        self.paused_seconds
    }

    pub fn get_stalled_seconds(&self) -> u32 {
        self.stalled_seconds
    }

    pub fn update_account(&mut self, output: &Output) {
        self.account.set_held_bytes(self.charged_bytes + output.len());
        let waiting_bytes = if let Wait::Budget(bytes) = self.wait { Some(bytes) } else { None };
        // A request behind its own connection's full queue must not delay other connections.
        self.account.set_waiting_request(waiting_bytes.filter(|_| self.has_room()));
    }

    /// Starts the requests in `input` that the budget admits, and sets `wait`.
    pub fn start_requests(
        &mut self,
        input: &mut Input,
        output: &mut Output,
        node: &mut Gateway,
        now: Duration,
    ) -> Result<(), ProtocolError> {
        self.wait = loop {
            let (mut charge, has_room) = (0, self.has_room());
            let mut admission = AdmissionResult::Wait;
            self.account.set_next_request_kind(self.session.is_write_next(input));
            let decoded = self.session.decode_request(input, |data_bytes| {
                charge = data_bytes + REQUEST_OVERHEAD_BYTES;
                admission = self.liveness_check.decide_admission(&self.account, charge);
                has_room && admission == AdmissionResult::Admit
            })?;
            if decoded == Decoded::Blocked {
                if admission == AdmissionResult::CheckLiveness {
                    self.liveness_check = LivenessCheck::Running;
                    let query = IoRequest::Extents { offset: 0, length: 1 };
                    node.submit_request(self.id, LIVENESS_CHECK_COOKIE, query);
                }
                break Wait::Budget(charge);
            }
            if self.liveness_check == LivenessCheck::Passed && charge > 0 {
                self.liveness_check = LivenessCheck::Due;
            }
            self.account.record_admission(charge);
            self.charged_bytes += charge;
            match decoded {
                Decoded::Request(request) => self.start_request(request, output, node, now),
                Decoded::Disconnect => break Wait::Disconnect,
                Decoded::NeedInput | Decoded::Blocked => break Wait::Input,
            }
            self.update_account(output);
        };
        self.update_account(output);
        Ok(())
    }

    fn start_request(
        &mut self,
        Request { header, command, data_bytes }: Request,
        output: &mut Output,
        node: &mut Gateway,
        now: Duration,
    ) {
        let (offset, length) = (header.offset, u64::from(header.length));
        let charged_bytes = data_bytes + REQUEST_OVERHEAD_BYTES;
        let mut pending = PendingRequest {
            header,
            start_time: now,
            charged_bytes,
            unwritten_zero_bytes: 0,
            context_index: 0,
        };
        let request = match command {
            _ if self.volume.is_none() => {
                self.charged_bytes -= charged_bytes;
                let error = IoError::Deleted;
                return self.session.put_error(
                    &header,
                    convert_error(error),
                    &error.to_string(),
                    output,
                );
            }
            Command::Read => IoRequest::Read { offset, length },
            Command::Write(data) => {
                self.last_write_bytes = data.len();
                match self.payloads.pop_front_if(|it| std::ptr::eq(&*it.bytes, &*data)) {
                    Some(data) => {
                        IoRequest::WriteBlocks { first_block: offset / BLOCK_BYTES, data }
                    }
                    None => IoRequest::Write { offset, data },
                }
            }
            Command::Discard => IoRequest::Zero { offset, length },
            Command::BlockStatus => pending
                .build_status_query(&self.session, &self.status_window)
                .expect("a block status is valid only with a context"),
            Command::AllocateZeroes => {
                pending.unwritten_zero_bytes = length;
                pending.take_zero_write()
            }
            // Every answered write is already durable.
            Command::Flush => {
                self.charged_bytes -= charged_bytes;
                return self.session.put_success(&header, output);
            }
            Command::Invalid(errno, message) => {
                tracing::debug!(?header, message, "refused an NBD request");
                self.charged_bytes -= charged_bytes;
                return self.session.put_error(&header, errno, message, output);
            }
        };
        node.submit_request(self.id, self.pending.insert(pending) as u64, request);
    }

    /// Queues the reply, if the request has ended. Otherwise returns its next part, to be submitted.
    pub fn complete_request(
        &mut self,
        cookie: u64,
        result: Result<IoReply, IoError>,
        output: &mut Output,
        metrics: &mut LoopMetrics,
        now: Duration,
    ) -> Option<IoRequest> {
        self.account.record_answer();
        if cookie == LIVENESS_CHECK_COOKIE {
            self.liveness_check = LivenessCheck::Passed;
        }
        let pending = self.pending.get_mut(cookie as usize)?;
        self.stalled_seconds = 0;
        if result.is_ok() && pending.unwritten_zero_bytes > 0 {
            return Some(pending.take_zero_write());
        }
        if let Ok(reply) = &result
            && let Some(query) =
                pending.put_status(reply, &self.session, &mut self.status_window, output)
        {
            return Some(query);
        }
        let PendingRequest { header, start_time, charged_bytes, .. } =
            self.pending.remove(cookie as usize);
        self.charged_bytes -= charged_bytes;
        self.account.record_latency(charged_bytes, now - start_time);
        if let Some(metrics) = select_metrics(metrics, &header) {
            if result.is_ok() {
                metrics.latency.record(now - start_time);
                metrics.bytes += u64::from(header.length);
            } else {
                metrics.error_count += 1;
            }
        }
        match result {
            Ok(IoReply::Written) => {
                self.account.join_writers();
                self.session.put_success(&header, output);
            }
            Ok(IoReply::Data(segments)) => {
                let segments = segments.into_iter().map(|segment| match segment {
                    Segment::Data(data) => ReadSegment::Data(data),
                    Segment::Zero(length) => ReadSegment::Hole(length),
                });
                self.session.put_data(&header, segments, output);
            }
            Ok(IoReply::Extents(_) | IoReply::Changes(_)) => {}
            Err(error) => {
                self.session.put_error(&header, convert_error(error), &error.to_string(), output);
            }
        }
        None
    }
}

impl PendingRequest {
    fn build_status_query(&self, session: &Session, window: &StatusWindow) -> Option<IoRequest> {
        let (offset, mut length) = (self.header.offset, u64::from(self.header.length));
        if self.header.flags & wire::CMD_FLAG_REQ_ONE != 0 {
            length = length.min(window.get_length());
        }
        Some(match session.list_contexts().nth(self.context_index)? {
            Context::Allocation => IoRequest::Extents { offset, length },
            Context::Bitmap { key } => IoRequest::Changes { offset, length, base: SnapshotId(key) },
        })
    }

    /// If `reply` answers one context of a block status, queues it and returns the next one's query.
    fn put_status(
        &mut self,
        reply: &IoReply,
        session: &Session,
        window: &mut StatusWindow,
        output: &mut Output,
    ) -> Option<IoRequest> {
        match reply {
            IoReply::Extents(extents) => {
                window.record_extents(extents.iter().map(|it| it.length));
                let extents =
                    extents.iter().map(|it| Extent { length: it.length, is_hole: it.is_zero });
                session.put_extents(&self.header, extents, output);
            }
            IoReply::Changes(extents) => {
                window.record_extents(extents.iter().map(|it| it.length));
                let extents = extents.iter().map(|it| (it.length, it.is_changed));
                session.put_dirty_extents(&self.header, self.context_index, extents, output);
            }
            IoReply::Written | IoReply::Data(_) => return None,
        }
        self.context_index += 1;
        self.build_status_query(session, window)
    }

    fn take_zero_write(&mut self) -> IoRequest {
        let end = self.header.offset + u64::from(self.header.length);
        let offset = end - self.unwritten_zero_bytes;
        let mut data = get_zeroes(self.unwritten_zero_bytes);
        let part_end = offset + data.len() as u64;
        // Two parts that shared a block would not write it atomically.
        if part_end < end {
            data.truncate(data.len() - part_end as usize % BLOCK_SIZE);
        }
        self.unwritten_zero_bytes -= data.len() as u64;
        IoRequest::Write { offset, data }
    }
}

fn select_metrics<'a>(
    metrics: &'a mut LoopMetrics,
    header: &RequestHeader,
) -> Option<&'a mut RequestMetrics> {
    match header.command_type {
        wire::CMD_READ => Some(&mut metrics.reads),
        wire::CMD_WRITE => Some(&mut metrics.writes),
        wire::CMD_TRIM | wire::CMD_WRITE_ZEROES => Some(&mut metrics.discards),
        _ => None,
    }
}

fn convert_error(error: IoError) -> Errno {
    match error {
        IoError::OutOfRange | IoError::NotComparable => Errno::Invalid,
        IoError::NotWriter | IoError::ReadOnly => Errno::Permission,
        IoError::NoSpace => Errno::NoSpace,
        IoError::Corrupt | IoError::Deleted | IoError::SnapshotDeleted => Errno::Io,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_parts_of_an_unaligned_write_zeroes_share_no_block() {
        for (start, length) in [(0, 3 << 20), (512, 3 << 20), (63 * 512, (1 << 20) + 1), (1, 10)] {
            let command_type = wire::CMD_WRITE_ZEROES;
            let mut pending = PendingRequest {
                header: RequestHeader { flags: 0, command_type, cookie: 0, offset: start, length },
                start_time: Duration::ZERO,
                charged_bytes: 0,
                unwritten_zero_bytes: length.into(),
                context_index: 0,
            };
            let mut end = start;
            while pending.unwritten_zero_bytes > 0 {
                let IoRequest::Write { offset, data } = pending.take_zero_write() else { panic!() };
                assert_eq!(offset, end);
                assert!(offset == start || offset.is_multiple_of(BLOCK_SIZE as u64), "{offset}");
                end += data.len() as u64;
            }
            assert_eq!(end, start + u64::from(length));
        }
    }
}
