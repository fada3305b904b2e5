//! Holds an attachment's requests until they are answered, and retries them across controllers.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    time::Duration,
};

use super::{
    pieces::{PieceShare, ReadPiece, Request, WritePiece, check_range, split_read, split_write},
    windows::{BusyBlocks, ReadLane, WINDOW_BYTES, WINDOW_COUNT},
};
use crate::{
    ConnectionId, Event, FrontendMessage, IoError, IoReply, IoRequest, Operation, ReadKind,
    SnapshotId, Write, context::Context, flow::SequenceMap, is_overlapping,
    protocol::session::WRITER_FLOW_BIT, timing::RETRANSMIT_INTERVAL,
};

/// Outlasts the next check of a dropped request, which shows whether it was dropped again.
const DROP_TIMEOUT: Duration = RETRANSMIT_INTERVAL.saturating_mul(2);

/// The connection that a request comes from.
#[derive(Clone, Copy)]
pub(super) struct RequestSource {
    pub connection: ConnectionId,
    pub flow: u64,
    pub snapshot: Option<SnapshotId>,
}

#[derive(Clone, Debug, Hash)]
struct InFlight<Piece> {
    piece: Piece,
    /// When the piece was last sent or checked. `None` if it must be sent again at once.
    sent_at: Option<Duration>,
}

impl<Piece> InFlight<Piece> {
    fn retry(
        &mut self,
        number: u64,
        now: Duration,
        interval: Duration,
        send: &mut impl FnMut(FrontendMessage),
        is_orphaned: impl FnOnce(&Piece) -> bool,
        build_request: impl FnOnce(&Piece) -> FrontendMessage,
    ) {
        match self.sent_at {
            None => send(build_request(&self.piece)),
            Some(at) if now >= at + interval => {
                send(FrontendMessage::Check { number, is_orphaned: is_orphaned(&self.piece) })
            }
            Some(_) => return,
        }
        self.sent_at = Some(now);
    }
}

/// When the controller last reported each request as dropped, by number. No new request starts
/// meanwhile: it would take each slot of a full queue before the repetition arrives.
#[derive(Clone, Debug, Default, Hash)]
struct DroppedRequests(BTreeMap<u64, Duration>);

impl DroppedRequests {
    /// Forgets the requests that are answered or accepted, and returns whether any other remains.
    fn retain_pending<Piece>(&mut self, now: Duration, in_flight: &SequenceMap<Piece>) -> bool {
        if !self.0.is_empty() {
            self.0.retain(|number, at| now < *at + DROP_TIMEOUT && in_flight.contains_key(*number));
        }
        !self.0.is_empty()
    }
}

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct RequestQueue {
    requests: SequenceMap<Request>,
    /// Indexed by [`ReadPiece::get_lane`].
    read_lanes: [ReadLane; 2],
    /// These pass a full window of reads, which can wait long for a rate limit.
    liveness_checks: VecDeque<ReadPiece>,
    queued_writes: VecDeque<WritePiece>,
    reads: SequenceMap<InFlight<ReadPiece>>,
    writes: SequenceMap<InFlight<WritePiece>>,
    busy_blocks: BusyBlocks,
    dropped_reads: DroppedRequests,
    dropped_writes: DroppedRequests,
    write_bytes: u64,
    last_request: u64,
    /// Reads take the odd numbers and writes the even, so that reads do not widen the writes' span.
    read_count: u64,
    write_count: u64,
}

impl ReadPiece {
    fn get_lane(&self) -> usize {
        usize::from(self.flow & WRITER_FLOW_BIT != 0)
    }

    pub fn get_reply_bytes(&self) -> u64 {
        if self.kind == ReadKind::Data { self.bytes.end - self.bytes.start } else { 0 }
    }

    /// Whether this is the query by which a connection learns that its volume answers.
    fn is_liveness_check(&self) -> bool {
        self.kind == ReadKind::Extents && self.bytes == (0..1)
    }

    fn to_message(&self, number: u64, is_retry: bool, now: Duration) -> FrontendMessage {
        let (offset, length) = (self.bytes.start, self.bytes.end - self.bytes.start);
        let (kind, flow, share) = (self.kind, self.flow, self.share.to_wire(now));
        let snapshot = self.snapshot;
        FrontendMessage::Read { number, kind, offset, length, is_retry, flow, share, snapshot }
    }
}

impl WritePiece {
    fn to_message(&self, number: u64, watermark: u64, now: Duration) -> FrontendMessage {
        let (write, share) = (self.write.clone(), self.share.to_wire(now));
        FrontendMessage::Write { number, watermark, write, share }
    }
}

impl RequestQueue {
    /// Continues after the numbers of [`Self::get_counts`].
    pub fn from_counts([read_count, write_count]: [u64; 2]) -> Self {
        Self { read_count, write_count, ..Self::default() }
    }

    /// Returns how many reads and writes have been numbered.
    pub fn get_counts(&self) -> [u64; 2] {
        [self.read_count, self.write_count]
    }

    pub fn is_empty(&self) -> bool {
        self.requests.is_empty() && self.writes.is_empty()
    }

    pub fn submit(
        &mut self,
        context: &mut Context,
        RequestSource { connection, flow, snapshot }: RequestSource,
        cookie: u64,
        io: IoRequest,
        size_bytes: u64,
    ) {
        let Some(bytes) = check_range(&io, size_bytes) else {
            return context.events.push_back(Event::Completed {
                connection,
                cookie,
                result: Err(IoError::OutOfRange),
            });
        };
        self.last_request += 1;
        let id = self.last_request;
        let mut request = Request::new(connection, cookie, context.now);
        let end = bytes.end;
        let mut queue_read = |kind, bytes: Range<u64>| {
            let share = match kind {
                ReadKind::Data => {
                    PieceShare::new(bytes.end == end, bytes.end - bytes.start, context.now)
                }
                ReadKind::Extents | ReadKind::Changes { .. } => {
                    PieceShare::new(false, 0, context.now)
                }
            };
            let piece = ReadPiece {
                request: id,
                index: request.unanswered_count,
                kind,
                snapshot,
                bytes,
                flow,
                share,
            };
            match piece.is_liveness_check() {
                true => self.liveness_checks.push_back(piece),
                false => self.read_lanes[piece.get_lane()].push_piece(piece),
            }
            request.unanswered_count += 1;
        };
        match io {
            IoRequest::Read { .. } => {
                split_read(bytes).for_each(|bytes| queue_read(ReadKind::Data, bytes))
            }
            IoRequest::Extents { .. } => queue_read(ReadKind::Extents, bytes),
            IoRequest::Changes { base, .. } => queue_read(ReadKind::Changes { base }, bytes),
            IoRequest::Write { data, .. } => {
                self.queue_writes(id, &mut request, split_write(bytes, Some(data)), true)
            }
            IoRequest::WriteBlocks { first_block, data } => {
                let write = Write::Blocks(Operation::Write { first_block, data });
                self.queue_writes(id, &mut request, [write].into_iter(), true)
            }
            IoRequest::Zero { .. } => {
                self.queue_writes(id, &mut request, split_write(bytes, None), false)
            }
        }
        self.requests.insert(id, request);
    }

    fn queue_writes(
        &mut self,
        id: u64,
        request: &mut Request,
        writes: impl Iterator<Item = Write>,
        has_data: bool,
    ) {
        let mut writes = writes.peekable();
        while let Some(write) = writes.next() {
            request.unanswered_count += 1;
            let data_bytes = if has_data { write.get_payload_bytes() as u64 } else { 0 };
            let share = PieceShare::new(writes.peek().is_none(), data_bytes, request.submitted_at);
            self.queue_write(id, request.connection, write, share);
        }
    }

    /// A write merges with a queued one to the same blocks, which is then answered with it and counts
    /// as ordered just before it. Otherwise a hot block would take one round trip for each write.
    fn queue_write(
        &mut self,
        request: u64,
        connection: ConnectionId,
        write: Write,
        share: PieceShare,
    ) {
        let blocks = write.get_blocks();
        let mut recent = self.queued_writes.iter_mut().rev().take(WINDOW_COUNT);
        match recent.find(|queued| is_overlapping(&queued.blocks, &blocks)) {
            Some(queued)
                if queued.connection == connection
                    && let Some(merged) = queued.write.merge(&write) =>
            {
                queued.superseded.push(std::mem::replace(&mut queued.request, request));
                queued.write = merged;
                queued.share.merge_later(share);
            }
            _ => self.queued_writes.push_back(WritePiece {
                request,
                superseded: Vec::new(),
                connection,
                blocks,
                write,
                share,
            }),
        }
    }

    fn pop_startable_read(&mut self, has_dropped_reads: bool) -> Option<ReadPiece> {
        if let Some(check) =
            self.liveness_checks.pop_front_if(|_| self.reads.len() < 3 * WINDOW_COUNT)
        {
            self.read_lanes[check.get_lane()].record_start(&check);
            return Some(check);
        }
        let mut lanes = self.read_lanes.iter_mut().rev().filter(|_| !has_dropped_reads);
        lanes.find_map(ReadLane::pop_startable)
    }

    pub fn start_reads(&mut self, now: Duration, mut send: impl FnMut(FrontendMessage)) {
        let has_dropped_reads = self.dropped_reads.retain_pending(now, &self.reads);
        while let Some(piece) = self.pop_startable_read(has_dropped_reads) {
            self.read_count += 1;
            let number = self.read_count * 2 + 1;
            send(piece.to_message(number, false, now));
            self.reads.insert(number, InFlight { piece, sent_at: Some(now) });
        }
    }

    /// Starts the queued writes of the connections for which `may_write` holds, but never a second
    /// write to a block: a retry of the first could then overwrite it.
    pub fn start_writes(
        &mut self,
        now: Duration,
        may_write: impl Fn(ConnectionId) -> bool,
        mut send: impl FnMut(FrontendMessage),
    ) {
        if self.dropped_writes.retain_pending(now, &self.writes) {
            return;
        }
        // The writes passed over keep their order against later ones, so that none starves.
        let mut passed_over: Vec<Range<u64>> = Vec::new();
        let mut index = 0;
        while let Some(piece) = self.queued_writes.get(index) {
            let number = (self.write_count + 1) * 2;
            let watermark = self.writes.get_first().map_or(number, |(first, _)| first);
            if self.writes.len() >= WINDOW_COUNT
                || self.write_bytes >= WINDOW_BYTES
                || passed_over.len() >= WINDOW_COUNT
            {
                break;
            }
            if !may_write(piece.connection) {
                index += 1;
                continue;
            }
            if passed_over.iter().any(|blocks| is_overlapping(blocks, &piece.blocks))
                || !self.busy_blocks.try_insert(&piece.blocks)
            {
                passed_over.push(piece.blocks.clone());
                index += 1;
            } else if let Some(piece) = self.queued_writes.remove(index) {
                self.write_count += 1;
                self.write_bytes += piece.write.get_payload_bytes() as u64;
                send(piece.to_message(number, watermark, now));
                self.writes.insert(number, InFlight { piece, sent_at: Some(now) });
            }
        }
    }

    /// Makes the next [`Self::retransmit`] send everything in flight.
    pub fn mark_unsent(&mut self) {
        self.reads.iter_mut().for_each(|(_, sent)| sent.sent_at = None);
        self.writes.iter_mut().for_each(|(_, sent)| sent.sent_at = None);
    }

    /// Makes the next [`Self::retransmit`] send request `number`, if it is still in flight.
    pub fn mark_lost(&mut self, number: u64) {
        if let Some(sent) = self.reads.get_mut(number) {
            sent.sent_at = None;
        } else if let Some(sent) = self.writes.get_mut(number) {
            sent.sent_at = None;
        }
    }

    /// Gives request `number` precedence over new ones of its kind, if it is still in flight.
    pub fn mark_dropped(&mut self, now: Duration, number: u64) {
        if self.reads.contains_key(number) {
            self.dropped_reads.0.insert(number, now);
        } else if self.writes.contains_key(number) {
            self.dropped_writes.0.insert(number, now);
        }
    }

    /// Sends the requests that may be lost, and checks those that have waited for `interval`.
    pub fn retransmit(
        &mut self,
        now: Duration,
        interval: Duration,
        mut send: impl FnMut(FrontendMessage),
    ) {
        let watermark = self.writes.get_first().map_or(0, |(first, _)| first);
        for (number, sent) in self.writes.iter_mut() {
            let is_orphaned = |piece: &WritePiece| !self.requests.contains_key(piece.request);
            sent.retry(number, now, interval, &mut send, is_orphaned, |piece| {
                piece.to_message(number, watermark, now)
            });
        }
        for (number, sent) in self.reads.iter_mut() {
            sent.retry(
                number,
                now,
                interval,
                &mut send,
                |_| false,
                |piece| piece.to_message(number, true, now),
            );
        }
    }

    pub fn handle_reply(
        &mut self,
        context: &mut Context,
        number: u64,
        result: Result<IoReply, IoError>,
    ) {
        if let Some(InFlight { piece, .. }) = self.writes.remove(number) {
            self.busy_blocks.remove(&piece.blocks);
            self.write_bytes -= piece.write.get_payload_bytes() as u64;
            self.finish_write(context, piece, result);
        } else if let Some(InFlight { piece, .. }) = self.reads.remove(number) {
            self.read_lanes[piece.get_lane()].record_end(&piece);
            self.finish_piece(context, piece.request, piece.index, result);
        }
    }

    fn finish_write(
        &mut self,
        context: &mut Context,
        piece: WritePiece,
        result: Result<IoReply, IoError>,
    ) {
        for request in piece.superseded {
            self.finish_piece(context, request, 0, result.clone());
        }
        self.finish_piece(context, piece.request, 0, result);
    }

    fn finish_piece(
        &mut self,
        context: &mut Context,
        id: u64,
        index: usize,
        result: Result<IoReply, IoError>,
    ) {
        if let Some(request) = self.requests.get_mut(id)
            && let Some(result) = request.finish_piece(index, result)
        {
            let (connection, cookie) = (request.connection, request.cookie);
            context.events.push_back(Event::Completed { connection, cookie, result });
            self.requests.remove(id);
        }
    }

    /// Fails the writes of `connection` that have not started.
    pub fn refuse_queued_writes(&mut self, context: &mut Context, connection: ConnectionId) {
        for piece in std::mem::take(&mut self.queued_writes) {
            match piece.connection == connection {
                true => self.finish_write(context, piece, Err(IoError::NotWriter)),
                false => self.queued_writes.push_back(piece),
            }
        }
    }

    pub fn fail_connection(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        error: IoError,
    ) {
        for (_, request) in self.requests.iter().filter(|(_, it)| it.connection == connection) {
            let cookie = request.cookie;
            context.events.push_back(Event::Completed { connection, cookie, result: Err(error) });
        }
        self.remove_connection(connection);
    }

    /// Fails the writes in flight, which are never sent again.
    pub fn abandon_writes(&mut self, context: &mut Context) {
        while let Some((_, sent)) = self.writes.pop_first() {
            self.finish_write(context, sent.piece, Err(IoError::NotWriter));
        }
        (self.write_bytes, self.busy_blocks) = (0, BusyBlocks::default());
    }

    /// Whether `connection` has a write queued or in flight.
    pub fn has_writes(&self, connection: ConnectionId) -> bool {
        self.queued_writes.iter().any(|piece| piece.connection == connection)
            || self.has_sent_writes(connection)
    }

    pub fn has_sent_writes(&self, connection: ConnectionId) -> bool {
        self.writes.iter().any(|(_, sent)| sent.piece.connection == connection)
    }

    /// Forgets the connection's requests. Its writes in flight go on until their outcome is known.
    pub fn remove_connection(&mut self, connection: ConnectionId) {
        self.requests.remove_where(0..u64::MAX, |_, it| it.connection == connection, |_, _| {});
        self.queued_writes.retain(|piece| piece.connection != connection);
        let is_kept = |piece: &ReadPiece| self.requests.contains_key(piece.request);
        self.read_lanes.iter_mut().for_each(|lane| lane.retain_pieces(is_kept));
        self.liveness_checks.retain(is_kept);
        self.reads.remove_where(
            0..u64::MAX,
            |_, sent| !is_kept(&sent.piece),
            |_, sent| self.read_lanes[sent.piece.get_lane()].record_end(&sent.piece),
        );
    }

    /// Whether a closed connection has a write in flight.
    pub fn has_orphaned_writes(&self) -> bool {
        self.writes.iter().any(|(_, sent)| !self.requests.contains_key(sent.piece.request))
    }

    /// Returns when the oldest request was submitted, and how many pieces of its connection are
    /// unanswered. Later ones count, because a write that has waited for its blocks starts behind them.
    pub fn find_oldest_pieces(&self) -> Option<(Duration, usize)> {
        let (_, oldest) = self.requests.get_first()?;
        let requests = self.requests.iter().filter(|(_, it)| it.connection == oldest.connection);
        Some((oldest.submitted_at, requests.map(|(_, request)| request.unanswered_count).sum()))
    }

    pub fn get_oldest_submission(&self) -> Option<Duration> {
        self.requests.get_first().map(|(_, request)| request.submitted_at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{NodeId, Settings, discovery::directory::Directory};

    fn create_queue() -> (Context, RequestQueue) {
        let directory = Directory::new(Default::default());
        let context = Context::new(NodeId::from_name("a"), Settings::default(), 0, directory);
        (context, RequestQueue::default())
    }

    fn build_source(id: u64) -> RequestSource {
        RequestSource { connection: ConnectionId(id), flow: 0, snapshot: None }
    }

    #[test]
    fn a_closed_connection_frees_the_window_of_its_unsent_reads() {
        let (mut context, mut queue) = create_queue();
        for (id, offset) in [(1, 0), (2, WINDOW_BYTES)] {
            let request = IoRequest::Read { offset, length: WINDOW_BYTES };
            queue.submit(&mut context, build_source(id), 0, request, 1 << 30);
        }
        queue.remove_connection(ConnectionId(1));
        let mut next_offset = WINDOW_BYTES;
        queue.start_reads(Duration::ZERO, |message| {
            let FrontendMessage::Read { offset, length, .. } = message else { panic!() };
            assert_eq!(offset, next_offset);
            next_offset += length;
        });
        assert_eq!(next_offset, 2 * WINDOW_BYTES);
    }

    #[test]
    fn writes_in_flight_never_overlap_and_all_finish() {
        const WRITE_COUNT: u64 = 2000;
        let (mut context, mut queue) = create_queue();
        let (mut rng, mut in_flight) = (fastrand::Rng::with_seed(0), Vec::new());
        let mut max_in_flight_count = 0;
        for step in 0..10 * WRITE_COUNT {
            if step < WRITE_COUNT {
                let (offset, length) = (rng.u64(..400) * 1024, rng.u64(1..20) * 1024);
                let request = IoRequest::Zero { offset, length };
                queue.submit(&mut context, build_source(step % 2), step, request, 1 << 30);
            }
            let send = |message| {
                let FrontendMessage::Write { number, write, .. } = message else { panic!() };
                let blocks = write.get_blocks();
                assert!(!in_flight.iter().any(|(_, other)| is_overlapping(other, &blocks)));
                in_flight.push((number, blocks));
            };
            queue.start_writes(Duration::ZERO, |_| true, send);
            max_in_flight_count = max_in_flight_count.max(in_flight.len());
            if step == WRITE_COUNT / 2 {
                queue.abandon_writes(&mut context);
                in_flight.clear();
            } else if !in_flight.is_empty() {
                let (number, _) = in_flight.swap_remove(rng.usize(..in_flight.len()));
                queue.handle_reply(&mut context, number, Ok(IoReply::Written));
            }
        }
        assert!(queue.is_empty() && max_in_flight_count > 10, "{max_in_flight_count} in flight");
        assert_eq!(context.events.len() as u64, WRITE_COUNT);
    }

    #[test]
    fn a_liveness_check_and_the_writer_pass_a_full_window_of_reads() {
        let (mut context, mut queue) = create_queue();
        let mut list_started_kinds = |flow, request| {
            let source = RequestSource { connection: ConnectionId(1), flow, snapshot: None };
            queue.submit(&mut context, source, 0, request, 1 << 30);
            let mut kinds = Vec::new();
            queue.start_reads(Duration::ZERO, |message| {
                if let FrontendMessage::Read { kind, .. } = message {
                    kinds.push(kind);
                }
            });
            kinds
        };
        assert!(
            !list_started_kinds(0, IoRequest::Read { offset: 0, length: 2 * WINDOW_BYTES })
                .is_empty()
        );
        assert_eq!(list_started_kinds(0, IoRequest::Extents { offset: 0, length: 512 }), []);
        let liveness_check = IoRequest::Extents { offset: 0, length: 1 };
        assert_eq!(list_started_kinds(0, liveness_check), [ReadKind::Extents]);
        let read = IoRequest::Read { offset: 0, length: 512 };
        assert_eq!(list_started_kinds(WRITER_FLOW_BIT, read), [ReadKind::Data]);
    }
}
