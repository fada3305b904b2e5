//! Decides when to dial peers and seeds.

use std::task::Poll;

use super::*;

const MAX_BACKOFF: Duration = Duration::from_secs(1);
/// Added to the backoff of a seed that was never reached, while other hosts are. It is still
/// retried, because it may be in a part of the cluster that started behind a partition.
const CONNECTED_SEED_DELAY: Duration = Duration::from_secs(10);

/// When a fleet starts, both hosts of each pair dial at once, which doubles the handshakes. So for
/// this long after its start, a host with this many unfinished ones lets the lower id dial.
pub(super) const STARTUP_DURATION: Duration = Duration::from_secs(6);
pub(super) const MIN_HANDSHAKE_BACKLOG: usize = 16;
/// Data links are a third of the handshakes of that start. So for this long, an overloaded host sends
/// their light messages over the control link.
pub(super) const DATA_LINK_DELAY: Duration = Duration::from_secs(20);

/// Counts from the start of a dial, so one that took long to fail is repeated at once.
pub type Backoff = qvol_core::flow::Backoff<Instant>;

/// An address whose node is unknown. Its connection becomes that node's control link, and closes
/// when idle like any other.
pub struct Seed {
    address: String,
    backoff: Backoff,
    pub is_dialing: bool,
    is_reached: bool,
    is_own_address: bool,
}

impl Seed {
    pub fn new(address: String) -> Self {
        let backoff = Backoff::default();
        Self { address, backoff, is_dialing: false, is_reached: false, is_own_address: false }
    }

    pub fn mark_reached(&mut self, is_own_address: bool) {
        self.is_dialing = false;
        self.is_reached = true;
        self.is_own_address = is_own_address;
    }
}

impl Links {
    /// Dials a link that has messages and no connection, or arranges to. Returns whether it dialed.
    pub(super) fn dial_link(&mut self, key: LinkKey) -> bool {
        let route = self.router.get_route(key.peer.node);
        let Some(address) = self.router.get_address(route.relay.unwrap_or(key.peer.node)) else {
            if route.relay.is_some() {
                self.report_failed_dial(key.peer.node, route);
            }
            self.peers.clear_queue(key);
            return false;
        };
        let mut backoff = mem::take(&mut self.peers.get_or_insert_link(key).backoff);
        let result = self.dial_when_due(&address, &mut backoff, Duration::ZERO);
        let link = self.peers.get_or_insert_link(key);
        link.backoff = backoff;
        match result {
            Poll::Ready(Some(index)) => {
                link.dialed = Some(index);
                self.connections[index].link = Some(key);
                self.connections[index].set_route(key.peer.node, route);
                self.schedule_maintenance(self.now + one_way::DIAL_BACK_INTERVAL);
            }
            Poll::Ready(None) => {
                self.report_failed_dial(key.peer.node, route);
                self.report_link_down(key, true);
            }
            Poll::Pending => {}
        }
        result.is_ready()
    }

    /// Whether this host has just started, and has a backlog of handshakes.
    pub(super) fn has_startup_backlog(&self) -> bool {
        self.listener.is_some()
            && self.now < self.start_time + STARTUP_DURATION
            && self.has_handshake_backlog()
    }

    /// Whether the data link `key` has no connection, and is not worth a handshake yet.
    pub(super) fn is_dial_postponed(&mut self, key: LinkKey) -> bool {
        self.paths.is_overloaded()
            && self.now < self.start_time + DATA_LINK_DELAY
            && key.channel == Channel::Data
            && !self.id.is_frontend()
            && !key.peer.node.is_frontend()
            && (self.peers.get_link(key))
                .is_none_or(|link| link.dialed.or(link.accepted).is_none() && !link.has_messages())
    }

    pub(super) fn has_handshake_backlog(&self) -> bool {
        let opening = self.connections.iter().filter(|(_, connection)| {
            connection.state == ConnectionState::Opening && matches!(connection.usage, Usage::Link)
        });
        opening.count() >= MIN_HANDSHAKE_BACKLOG
    }

    pub(super) fn dial_seeds(&mut self) {
        let delay = if self.is_isolated() { Duration::ZERO } else { CONNECTED_SEED_DELAY };
        for seed_index in 0..self.seeds.len() {
            let seed = &mut self.seeds[seed_index];
            if seed.is_dialing || seed.is_reached || seed.is_own_address {
                continue;
            }
            let (address, mut backoff) = (seed.address.clone(), mem::take(&mut seed.backoff));
            if let Poll::Ready(Some(index)) = self.dial_when_due(&address, &mut backoff, delay) {
                self.connections[index].seed = Some(seed_index);
                self.seeds[seed_index].is_dialing = true;
            }
            self.seeds[seed_index].backoff = backoff;
        }
    }

    /// Called after a failure only, so that a node whose links merely idled out leaves seeds alone.
    pub(super) fn retry_seeds_if_isolated(&mut self) {
        if !self.seeds.is_empty() && self.is_isolated() {
            self.seeds.iter_mut().for_each(|seed| seed.is_reached = false);
            self.schedule_maintenance(self.now);
        }
    }

    /// Abandons the dials to the old address of `peer`, and lets its queues use the new one.
    pub(super) fn redial_moved_peer(&mut self, peer: NodeId) {
        for key in self.peers.list_links(peer) {
            if let Some(index) = self.peers.get_or_insert_link(key).dialed
                && self.connections[index].identity.is_none()
            {
                self.close_connection(index, None);
            }
        }
        self.reset_backoff(peer);
    }

    pub(super) fn reset_backoff(&mut self, peer: NodeId) {
        for key in self.peers.list_links(peer) {
            self.peers.get_or_insert_link(key).backoff.shorten(self.now);
            self.mark_link_ready(key);
        }
    }

    fn is_isolated(&self) -> bool {
        !self.connections.iter().any(|(_, connection)| {
            matches!(connection.state, ConnectionState::Established(peer) if !peer.is_frontend())
        })
    }

    /// Returns the new connection's index, or `None` if the dial failed at once. While the backoff
    /// plus `delay` or a name lookup is pending, schedules maintenance instead.
    fn dial_when_due(
        &mut self,
        address: &str,
        backoff: &mut Backoff,
        delay: Duration,
    ) -> Poll<Option<usize>> {
        if let Some(time) = backoff.get_due_time().filter(|time| *time + delay > self.now) {
            self.schedule_maintenance(time + delay);
            return Poll::Pending;
        }
        let Poll::Ready(resolved) =
            self.router.resolve_name(address, backoff.get_attempt_count(), self.now)
        else {
            self.schedule_maintenance(self.now);
            return Poll::Pending;
        };
        backoff.schedule_with_jitter(self.now, MAX_BACKOFF, &mut self.random);
        let result = resolved.map_err(ConnectionError::Io).and_then(|resolved| {
            self.insert_connection(Stream::connect(resolved, &self.configs)?, resolved, true)
        });
        Poll::Ready(result.inspect_err(|error| self.record_failure(&address, error)).ok())
    }
}
