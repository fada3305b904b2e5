//! Tells other nodes whether a peer of this one answers. All that ask about one peer share one echo, so
//! a slow peer's work does not grow with their number.

use std::collections::BTreeMap;

use qvol_core::paths::{PrecheckReply, PrecheckRequest, PrecheckResult};

use super::*;

const MAX_REQUEST_COUNT: usize = 4096;
/// As long as a dial or an echo may take.
const REQUEST_TIMEOUT: Duration = HANDSHAKE_TIMEOUT;

#[derive(Default)]
pub(super) struct Prechecks {
    /// The id and arrival of the requests that wait for an echo, by peer and requester.
    waiting: BTreeMap<(NodeId, NodeId), (u64, Instant)>,
    /// Inputs wait for the next flush, because a failed write closes connections that are being read.
    new_requests: Vec<(NodeId, PrecheckRequest)>,
    /// The peers whose control link has come up or returned an echo.
    ready_peers: Vec<NodeId>,
    replies: Vec<(NodeId, PrecheckReply)>,
}

impl Prechecks {
    pub fn mark_peer_ready(&mut self, peer: NodeId) {
        if self.waiting.range(get_key_range(peer)).next().is_some() {
            self.ready_peers.push(peer);
        }
    }

    /// `peer` has returned the echo of `sent_at`.
    pub fn record_echo_reply(&mut self, peer: NodeId, sent_at: Instant, peer_delay: Duration) {
        let result = PrecheckResult::Answered(peer_delay);
        let answered = self.waiting.extract_if(get_key_range(peer), |_, (_, at)| *at <= sent_at);
        self.replies
            .extend(answered.map(|((_, to), (id, _))| (to, PrecheckReply { id, peer, result })));
        self.mark_peer_ready(peer);
    }

    pub fn remove_expired(&mut self, now: Instant) {
        self.waiting.retain(|_, (_, received_at)| now < *received_at + REQUEST_TIMEOUT);
    }
}

fn get_key_range(peer: NodeId) -> std::ops::RangeInclusive<(NodeId, NodeId)> {
    (peer, NodeId(0))..=(peer, NodeId(u64::MAX))
}

fn build_control_key(node: NodeId) -> LinkKey {
    LinkKey { peer: node.into(), channel: Channel::Control }
}

impl Links {
    fn find_control_connection(&mut self, node: NodeId) -> Option<usize> {
        self.peers.get_link(build_control_key(node))?.sender
    }

    pub(super) fn handle_precheck_request(&mut self, index: usize, request: PrecheckRequest) {
        if let ConnectionState::Established(from) = self.connections[index].state
            && self.paths.prechecks.new_requests.len() < MAX_REQUEST_COUNT
        {
            self.paths.prechecks.new_requests.push((from, request));
        }
    }

    pub(super) fn handle_precheck_reply(&mut self, index: usize, reply: PrecheckReply) {
        if let ConnectionState::Established(from) = self.connections[index].state
            && !from.is_frontend()
        {
            self.paths.record_precheck_reply(from, reply, self.now - self.start_time);
        }
    }

    /// Drops `frame` if the control link to `node` is down or full.
    pub(super) fn send_precheck_frame(&mut self, node: NodeId, frame: Frame) {
        let Some(index) = self.find_control_connection(node) else { return };
        match self.connections[index].stream.write_unless_blocked(frame) {
            Ok(()) => self.schedule_path_check(),
            Err(error) => self.close_connection(index, Some(error)),
        }
    }

    pub(super) fn serve_prechecks(&mut self) {
        for (from, request) in mem::take(&mut self.paths.prechecks.new_requests) {
            if let Some(result) = self.start_precheck(from, request) {
                let reply = PrecheckReply { id: request.id, peer: request.peer, result };
                self.send_precheck_frame(from, Frame::PrecheckReply(reply));
            }
        }
        for peer in mem::take(&mut self.paths.prechecks.ready_peers) {
            if let Some(index) = self.find_control_connection(peer)
                && self.connections[index].monitor.get_pending_echo_time().is_none()
            {
                self.send_echo(index, 0);
            }
        }
        for (to, reply) in mem::take(&mut self.paths.prechecks.replies) {
            self.send_precheck_frame(to, Frame::PrecheckReply(reply));
        }
    }

    /// Returns the result that is sent at once.
    fn start_precheck(&mut self, from: NodeId, request: PrecheckRequest) -> Option<PrecheckResult> {
        let (peer, key) = (request.peer, build_control_key(request.peer));
        if peer == self.id {
            return Some(PrecheckResult::Answered(self.paths.get_scheduling_delay()));
        }
        self.router.get_address(peer)?;
        let is_linked =
            self.peers.get_link(key).is_some_and(|it| it.sender.or(it.dialed).is_some());
        let may_dial = request.may_dial && !self.has_handshake_backlog();
        if self.paths.prechecks.waiting.len() >= MAX_REQUEST_COUNT
            || !(is_linked || (may_dial && self.dial_link(key)))
        {
            return Some(PrecheckResult::Unlinked);
        }
        self.paths.prechecks.waiting.insert((peer, from), (request.id, self.now));
        self.paths.prechecks.ready_peers.push(peer);
        // Through a relay, the silence may be the relay's.
        self.router.get_route(peer).relay.is_none().then_some(PrecheckResult::Pending)
    }
}
