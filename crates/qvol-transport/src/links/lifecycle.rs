//! Admits connections, ties them to the link of the peer that they prove to reach, and closes them.

use super::{duplicates::Arrival, *};
use crate::frame::{Hello, WIRE_VERSION};

const ACCEPTS_PER_ITERATION: usize = 32;

impl Connection {
    pub(super) fn is_established(&self) -> bool {
        matches!(self.state, ConnectionState::Established(_))
    }
}

impl Links {
    pub(super) fn accept_connections(&mut self) {
        self.is_listener_ready = false;
        for _ in 0..ACCEPTS_PER_ITERATION {
            let Some(listener) = &self.listener else { return };
            let (socket, address) = match listener.accept() {
                Ok(accepted) => accepted,
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return,
                Err(error) => return self.record_failure(&"the peer port", &error.into()),
            };
            let result = Stream::accept(socket, &self.configs)
                .and_then(|stream| self.insert_connection(stream, address, false));
            if let Err(error) = result {
                self.record_failure(&address, &error);
            }
        }
        self.is_listener_ready = true;
    }

    pub(super) fn insert_connection(
        &mut self,
        mut stream: Stream,
        address: SocketAddr,
        is_dialed: bool,
    ) -> Result<usize, ConnectionError> {
        let token = self.tokens.start + 1 + self.connections.vacant_key();
        if !self.tokens.contains(&token) {
            return Err(ConnectionError::Protocol("the limit on connections is reached"));
        }
        stream.register(&self.registry, Token(token))?;
        let index = self.connections.insert(Connection {
            stream,
            address,
            is_dialed,
            seed: None,
            link: None,
            identity: None,
            certificate: None,
            rotation_count: self.credentials.get_rotation_count(),
            state: ConnectionState::Opening,
            deadline: self.now + HANDSHAKE_TIMEOUT,
            opened_at: self.now,
            received_at: self.now,
            is_readable: false,
            is_writable: false,
        });
        if let Some(oldest) = self.pending[usize::from(is_dialed)].insert(index) {
            self.close_connection(oldest, Some(ConnectionError::Evicted));
        }
        Ok(index)
    }

    /// A dialer learns here whom it reached. It says hello only if it has no other connection to
    /// that peer, so an acceptor may conclude that the dialer's previous one is dead.
    pub(super) fn handle_identity(
        &mut self,
        index: usize,
        identity: Identity,
        chain: &[CertificateDer<'static>],
    ) -> Result<(), ConnectionError> {
        let connection = &mut self.connections[index];
        connection.certificate =
            Some(self.credentials.track_peer(chain, connection.address.ip(), None)?);
        let identity = connection.identity.insert(identity);
        if !connection.is_dialed {
            return Ok(());
        }
        let peer = identity.get_node_id(None).map_err(ConnectionError::Identity)?;
        if let Some(seed) = connection.seed.take() {
            self.seeds[seed].mark_reached(peer == self.id);
        }
        let expected_key = connection.link;
        let key =
            LinkKey { peer, channel: expected_key.map_or(Channel::Control, |key| key.channel) };
        if expected_key == Some(key) {
            if let Some(name) = &self.peers.get_or_insert(peer).address {
                self.resolver.record_success(name, connection.address);
            }
        } else {
            if let Some(expected_key) = connection.link.take() {
                let address = connection.address;
                self.record_failure(&address, &ConnectionError::WrongPeer(peer));
                self.detach_connection(index, expected_key, true);
            }
            let link = self.peers.get_or_insert_link(key);
            let (has_sender, other_dial) = (link.sender.is_some(), link.dialed);
            let is_redundant = has_sender
                || other_dial.is_some_and(|other| self.connections[other].identity.is_some());
            if is_redundant || peer == self.id {
                self.close_connection(index, None);
                return Ok(());
            }
            if let Some(other) = other_dial {
                self.close_connection(other, None);
            }
            self.peers.get_or_insert_link(key).dialed = Some(index);
            self.connections[index].link = Some(key);
        }
        self.write_hello(index, key.channel, false)
    }

    pub(super) fn handle_hello(
        &mut self,
        index: usize,
        hello: Hello,
    ) -> Result<(), ConnectionError> {
        let connection = &self.connections[index];
        let identity = connection.identity.as_ref().ok_or(rustls::Error::HandshakeNotComplete)?;
        let id =
            identity.get_node_id(hello.instance.as_deref()).map_err(ConnectionError::Identity)?;
        let key = LinkKey { peer: id, channel: hello.channel };
        let is_dialed = connection.is_dialed;
        if id == self.id || (is_dialed && connection.link != Some(key)) {
            return Err(ConnectionError::Protocol("the hello names the wrong node or channel"));
        }
        connection.stream.disable_keepalive()?;
        // Only an answer counts, since only a host is dialed.
        if is_dialed && hello.is_refusal {
            self.was_refused_as_duplicate = true;
            return Err(ConnectionError::Duplicate);
        }
        let admission = self.close_replaced_connections(key, &hello, is_dialed);
        if !is_dialed {
            self.write_hello(index, key.channel, admission.is_err())?;
        }
        admission?;
        if !is_dialed {
            self.handle_redial(key, index);
        }

        let connection = &mut self.connections[index];
        connection.link = Some(key);
        connection.state = ConnectionState::Established(id);
        self.pending[usize::from(is_dialed)].remove_if(|pending| *pending == index);
        connection.deadline = self.now + IDLE_TIMEOUT;
        let link = self.peers.get_or_insert_link(key);
        if !is_dialed {
            link.accepted = Some(index);
        }
        // If two hellos cross, both sides use the connection that the lower id dialed. With one for
        // each direction, TCP could not attach its acknowledgements to the replies.
        let has_sent_hello = |dialed: usize| self.connections[dialed].identity.is_some();
        if is_dialed || id < self.id || !link.dialed.is_some_and(has_sent_hello) {
            self.ensure_sender(key, index);
        }
        self.reset_backoff(id);
        Ok(())
    }

    /// Makes the established connection `index` the sender of its link `key`, unless there is one.
    pub(super) fn ensure_sender(&mut self, key: LinkKey, index: usize) {
        let link = self.peers.get_or_insert_link(key);
        if link.sender.is_none() {
            link.sender = Some(index);
            self.events.push(LinkEvent::Up { peer: key.peer, channel: key.channel });
            self.mark_link_ready(key);
        }
    }

    fn write_hello(
        &mut self,
        index: usize,
        channel: Channel,
        is_refusal: bool,
    ) -> Result<(), ConnectionError> {
        let (incarnation, instance) = (self.incarnation, self.instance.clone());
        let hello = Hello {
            version: WIRE_VERSION,
            channel,
            incarnation,
            birth_time: self.birth_time,
            instance,
            is_refusal,
        };
        self.connections[index].stream.write_hello(&hello)
    }

    /// Closes the connections that a new one proves dead, although no FIN or RST has arrived.
    fn close_replaced_connections(
        &mut self,
        key: LinkKey,
        hello: &Hello,
        is_dialed: bool,
    ) -> Result<(), ConnectionError> {
        let peer = self.peers.get_or_insert(key.peer);
        let is_established = |index: &usize| self.connections[*index].is_established();
        let indexes = peer.links.iter().flat_map(|link| [link.dialed, link.accepted]).flatten();
        let mut replaced: Vec<usize> = indexes.filter(is_established).collect();
        match peer.processes.record_hello(hello.incarnation, hello.birth_time, !replaced.is_empty())
        {
            Arrival::Replacement => {}
            Arrival::Known => {
                let accepted = peer.links[key.channel as usize].accepted.filter(|_| !is_dialed);
                replaced.retain(|index| Some(*index) == accepted);
            }
            Arrival::Duplicate => {
                self.duplicates.record_refusal(key.peer, self.now);
                return Err(ConnectionError::Duplicate);
            }
        }
        for index in replaced {
            self.close_connection(index, Some(ConnectionError::Replaced));
        }
        Ok(())
    }

    /// `error` is `None` if the connection is merely not needed.
    pub(super) fn close_connection(&mut self, index: usize, error: Option<ConnectionError>) {
        let Some(connection) = self.connections.try_remove(index) else { return };
        self.pending[usize::from(connection.is_dialed)].remove_if(|pending| *pending == index);
        let error = error.filter(|_| !matches!(connection.state, ConnectionState::Closing(_)));
        if let Some(seed) = connection.seed {
            self.seeds[seed].is_dialing = false;
        }
        if let Some(key) = connection.link {
            self.detach_connection(index, key, error.is_some());
            if connection.is_established() && error.as_ref().is_some_and(|error| error.is_timeout())
            {
                self.close_silent_connections(key.peer, connection.is_dialed);
            }
        }
        if let Some(error) = error {
            let address = connection.address;
            match connection.identity {
                Some(identity) => self.record_failure(&format!("{identity} at {address}"), &error),
                None => self.record_failure(&address, &error),
            }
        }
    }

    /// Removes connection `index` from its link, which falls back on its other connection.
    fn detach_connection(&mut self, index: usize, key: LinkKey, has_failed: bool) {
        let link = self.peers.get_or_insert_link(key);
        link.dialed.take_if(|dialed| *dialed == index);
        link.accepted.take_if(|accepted| *accepted == index);
        let was_sender = link.sender == Some(index);
        let fallback =
            link.accepted.or(link.dialed).filter(|other| self.connections[*other].is_established());
        if was_sender {
            link.sender = fallback;
        } else if let Some(fallback) = fallback {
            // After crossed hellos, the lower id has been waiting for its own dial.
            self.ensure_sender(key, fallback);
        }
        if has_failed && self.peers.get_or_insert_link(key).sender.is_none() {
            self.report_link_down(key, !was_sender);
        }
        self.mark_link_ready(key);
    }

    /// The queue of a broken connection waits for one redial, but that of a failed dial is dropped.
    pub(super) fn report_link_down(&mut self, key: LinkKey, has_dial_failed: bool) {
        self.events.push(LinkEvent::Down { peer: key.peer, channel: key.channel });
        if !has_dial_failed {
            return;
        }
        // The peer may still be able to dial us. Otherwise heartbeats on a working control link would
        // hide that no request arrives.
        self.request_dial_back(key);
        self.peers.clear_queue(key);
    }

    pub(super) fn record_failure(&mut self, peer: &dyn std::fmt::Display, error: &ConnectionError) {
        self.metrics.failed_connections += 1;
        self.log.write(self.now, peer, error);
        self.retry_seeds_if_isolated();
    }

    pub(super) fn close_expired_connections(&mut self) {
        // A readable connection only waits for its turn, so the delay is ours.
        let expired = self
            .connections
            .iter()
            .filter(|(_, connection)| connection.deadline <= self.now && !connection.is_readable);
        for index in Vec::from_iter(expired.map(|(index, _)| index)) {
            let connection = &mut self.connections[index];
            let ConnectionState::Established(peer) = connection.state else {
                let error = ConnectionError::HandshakeTimeout(HANDSHAKE_TIMEOUT);
                self.close_connection(index, Some(error));
                continue;
            };
            if connection.stream.is_blocked() {
                continue;
            }
            if let Err(error) = connection.stream.write_close_notify() {
                self.close_connection(index, Some(error));
                continue;
            }
            connection.state = ConnectionState::Closing(peer);
            connection.deadline = self.now + HANDSHAKE_TIMEOUT;
            if let Some(key) = connection.link.take() {
                self.detach_connection(index, key, false);
            }
        }
    }
}
