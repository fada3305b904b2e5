//! Recovers from a firewall that drops the connections of one direction.
//!
//! A dead connection times out only after a write. Without these rules each channel, each end and
//! each dial would wait for its own timeout, one after the other. See `journal/stalls.md`.

use super::*;

/// A connection that timed out has been silent for at least this long, and so has every other that
/// the same fault cut.
const SILENCE_DURATION: Duration = Duration::from_millis(1500);
/// A peer whose kernel has not answered a SYN for this long is asked to dial, at this interval.
pub(super) const DIAL_BACK_INTERVAL: Duration = Duration::from_millis(200);

impl Connection {
    fn is_silent(&self, now: Instant) -> bool {
        self.is_established() && !self.is_readable && now >= self.received_at + SILENCE_DURATION
    }
}

impl Links {
    /// Closes the silent connections to `peer` that the same side dialed as one that is dead.
    pub(super) fn close_silent_connections(&mut self, peer: NodeId, is_dialed: bool) {
        for key in self.peers.list_links(peer) {
            if let Some(index) = self.find_silent_connection(key, is_dialed) {
                self.close_connection(index, Some(ConnectionError::Silent));
            }
        }
    }

    /// The peer has dialed link `key` as connection `index`, so it has lost ours, unless the two dials
    /// crossed. Then ours was not yet silent at the accept, however long the handshake took.
    pub(super) fn handle_redial(&mut self, key: LinkKey, index: usize) {
        let accepted_at = self.connections[index].opened_at;
        let dialed = self.peers.get_or_insert_link(key).dialed;
        if dialed.is_some_and(|dialed| self.connections[dialed].is_silent(accepted_at)) {
            self.announce_peer_change(key.peer.node, PeerChange::Silent { is_dialed: true });
        }
    }

    /// Whether a link to `peer` through `relay`, or a direct one for `None`, has had input lately.
    pub(super) fn has_recent_input(&self, peer: NodeId, relay: Option<NodeId>) -> bool {
        self.connections.iter().any(|(_, connection)| {
            connection.state == ConnectionState::Established(peer)
                && connection.route.relay == relay
                && !connection.is_silent(self.now)
        })
    }

    fn find_silent_connection(&mut self, key: LinkKey, is_dialed: bool) -> Option<usize> {
        let link = self.peers.get_link(key)?;
        let index = if is_dialed { link.dialed } else { link.accepted };
        index.filter(|index| self.connections[*index].is_silent(self.now))
    }

    /// Records input on connection `index`. If it ends a silence of the whole link, that connection
    /// becomes the sender: the peer may have fallen back on it because the other is dead.
    pub(super) fn record_input(&mut self, index: usize) {
        let connection = &mut self.connections[index];
        if let Some(admission) = &connection.admission {
            admission.record_input(self.now);
        }
        let received_at = mem::replace(&mut connection.received_at, self.now);
        if self.now >= received_at + SILENCE_DURATION
            && connection.is_established()
            && let Some(link) = connection.link.and_then(|key| self.peers.get_link(key))
            && link.sender.is_some_and(|sender| self.connections[sender].is_silent(self.now))
        {
            link.sender = Some(index);
        }
    }

    /// Asks for a dial back on each link whose SYN is unanswered. A slow TLS handshake does not count,
    /// or an overloaded fleet would double its handshakes.
    pub(super) fn request_overdue_dial_backs(&mut self) {
        let unanswered = self.connections.iter().filter_map(|(_, connection)| {
            let key = connection.link.filter(|_| connection.stream.is_connecting())?;
            Some((key, connection.opened_at + DIAL_BACK_INTERVAL))
        });
        for (key, due_time) in Vec::from_iter(unanswered) {
            if self.now < due_time {
                self.schedule_maintenance(due_time);
            } else {
                self.request_dial_back(key);
                self.schedule_maintenance(self.now + DIAL_BACK_INTERVAL);
            }
        }
    }

    /// Sends the first message of link `key` over another link, which makes the peer dial that link.
    pub(super) fn request_dial_back(&mut self, key: LinkKey) {
        let node = key.peer.node;
        if self.peers.get_or_insert_link(key).sender.is_none()
            && (self.part != Part::Gateway || self.peers.find_working_link(node).is_some())
            && let Some((envelope, _)) = self.peers.pop_message(key, true)
        {
            self.send_over_any_link(node, envelope);
        }
    }

    /// Handles a message of link `key` that came over another, so the peer has no connection on
    /// that link. One that is not silent may be newer than the message.
    pub(super) fn dial_back(&mut self, key: LinkKey) {
        for is_dialed in [false, true] {
            if self.find_silent_connection(key, is_dialed).is_some() {
                self.announce_peer_change(key.peer.node, PeerChange::Silent { is_dialed });
            }
        }
        if !self.is_dial_postponed(key) && self.peers.get_or_insert_link(key).dialed.is_none() {
            self.dial_link(key);
        }
    }
}
