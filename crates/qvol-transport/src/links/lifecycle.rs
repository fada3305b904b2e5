//! Admits connections, ties them to the link of the peer that they prove to reach, and closes them.

use super::*;
use crate::{
    path_monitor::read_wait_start,
    wire::{Hello, Purpose},
};

const ACCEPTS_PER_ITERATION: usize = 32;

impl Connection {
    pub(super) fn is_established(&self) -> bool {
        matches!(self.state, ConnectionState::Established(_))
    }

    fn is_replaced(&self) -> bool {
        self.admission.as_ref().is_some_and(Admission::is_replaced)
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
        stream: Stream,
        address: SocketAddr,
        is_dialed: bool,
    ) -> Result<usize, ConnectionError> {
        let index = self.register_connection(Connection {
            stream,
            address,
            is_dialed,
            seed: None,
            link: None,
            identity: None,
            certificate: None,
            admission: None,
            usage: Usage::Link,
            route: PeerRoute::default(),
            relay_target: None,
            recent_requests: RecentRequests::default(),
            monitor: PathMonitor::default(),
            rotation_count: self.credentials.get_rotation_count(),
            state: ConnectionState::Opening,
            deadline: self.now + HANDSHAKE_TIMEOUT,
            opened_at: self.now,
            received_at: read_wait_start(self.now),
            is_readable: false,
            is_writable: false,
        })?;
        self.schedule_path_check();
        if let Some(oldest) = self.pending[usize::from(is_dialed)].insert(index) {
            self.close_connection(oldest, Some(ConnectionError::Evicted));
        }
        Ok(index)
    }

    fn register_connection(
        &mut self,
        mut connection: Connection,
    ) -> Result<usize, ConnectionError> {
        let token = self.tokens.start + FIRST_CONNECTION_TOKEN + self.connections.vacant_key();
        if !self.tokens.contains(&token) {
            return Err(ConnectionError::Protocol("the limit on connections is reached"));
        }
        connection.stream.register(&self.registry, Token(token))?;
        Ok(self.connections.insert(connection))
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
        if let Some(target) = connection.relay_target {
            return self.request_relay(index, &identity, target);
        }
        connection.certificate =
            Some(self.credentials.track_peer(chain, connection.address.ip(), None)?);
        let identity = connection.identity.insert(identity);
        if !connection.is_dialed {
            return Ok(());
        }
        let peer = identity.get_node_id(None).map_err(ConnectionError::Identity)?;
        if let Usage::OwnProbe(run) = &connection.usage {
            let probe = run.get_probe();
            return self.start_samples(index, probe, peer);
        }
        if let Some(seed) = connection.seed.take() {
            self.seeds[seed].mark_reached(peer == self.id);
        }
        let expected_key = connection.link;
        let key =
            expected_key.map_or(LinkKey { peer: peer.into(), channel: Channel::Control }, |key| {
                LinkKey { peer: Endpoint { node: peer, ..key.peer }, ..key }
            });
        if connection.route.relay.is_some() {
            if expected_key != Some(key) {
                return Err(ConnectionError::WrongPeer(peer));
            }
        } else if expected_key == Some(key) {
            self.router.confirm_address(peer, connection.address);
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
        self.write_hello(index, key)
    }

    pub(super) fn handle_hello(
        &mut self,
        index: usize,
        hello: Hello,
    ) -> Result<(), ConnectionError> {
        let connection = &mut self.connections[index];
        if connection.relay_target.take().is_some() {
            return connection.stream.restart_handshake(connection.address.ip(), &self.configs);
        }
        if matches!(connection.usage, Usage::OwnProbe(_)) {
            return Ok(());
        }
        let identity = connection.identity.as_ref().ok_or(rustls::Error::HandshakeNotComplete)?;
        let id =
            identity.get_node_id(hello.instance.as_deref()).map_err(ConnectionError::Identity)?;
        let key = LinkKey { peer: Endpoint { node: id, part: hello.from }, channel: hello.channel };
        let is_dialed = connection.is_dialed;
        if id == self.id || (is_dialed && connection.link != Some(key)) {
            return Err(ConnectionError::Protocol("the hello names the wrong node or channel"));
        }
        if !is_dialed && !connection.stream.is_relayed() {
            self.router.record_source_address(id, connection.address.ip());
        }
        match hello.purpose {
            Purpose::Relay(target) if !is_dialed => return self.open_tunnel(index, id, target),
            Purpose::Probe if !is_dialed => return self.accept_probe(index),
            _ => {}
        }
        let may_reach_part = hello.to == Part::Gateway || connection.has_host_certificate();
        if id.is_frontend() && !(hello.from == Part::Gateway && may_reach_part) {
            return Err(ConnectionError::Protocol("a frontend's hello names a shard"));
        }
        if let Some(certificate) = &connection.certificate {
            certificate.record_instance(hello.instance.as_deref());
            certificate.record_trusted_authorities(&hello.trusted_authorities);
        }
        connection.stream.disable_keepalive()?;
        // Only an answer counts, since only a host is dialed.
        if is_dialed && hello.is_refusal {
            self.router.record_own_refusal(self.now);
            return Err(ConnectionError::Duplicate);
        }
        if self.router.is_refused_as_duplicate(self.now) {
            return Err(ConnectionError::Duplicate);
        }
        let is_restart = !self.router.is_known_process(id, &hello);
        let admission = self.router.admit_process(id, &hello, self.now);
        if !is_dialed && matches!(admission, Err(ConnectionError::Duplicate)) {
            let hello = self.router.build_hello(hello.to, hello.from, hello.channel);
            self.connections[index].stream.write_hello(&Hello { is_refusal: true, ..hello })?;
        }
        self.connections[index].admission = Some(admission?);
        self.pending[usize::from(is_dialed)].remove_if(|pending| *pending == index);
        self.announce_peer_change(id, PeerChange::Connected { is_restart });
        if !is_dialed {
            self.connections[index].route = hello.route;
        }
        self.merge_route(id, hello.route);
        if is_dialed || hello.to == self.part {
            return self.establish_connection(index, key);
        }
        self.router.get_mailbox(hello.to).ok_or(ConnectionError::UnknownPart(hello.to))?;
        self.connections[index].stream.deregister(&self.registry)?;
        let connection = Box::new(self.connections.remove(index));
        self.post_mail(hello.to, Mail::Connection(key, connection));
        Ok(())
    }

    /// Takes over a connection that the gateway has accepted for this shard.
    pub(super) fn adopt_connection(&mut self, key: LinkKey, mut connection: Connection) {
        if connection.is_replaced() {
            return;
        }
        // The registration reports what is ready.
        (connection.is_readable, connection.is_writable) = (false, false);
        match self.register_connection(connection) {
            Ok(index) => {
                if let Err(error) = self.establish_connection(index, key) {
                    self.close_connection(index, Some(error));
                }
            }
            Err(error) => self.record_failure(&key.peer, &error),
        }
    }

    /// Ties the admitted connection `index` to its link.
    fn establish_connection(&mut self, index: usize, key: LinkKey) -> Result<(), ConnectionError> {
        let (id, is_dialed) = (key.peer.node, self.connections[index].is_dialed);
        if !is_dialed {
            if let Some(previous) = self.peers.get_or_insert_link(key).accepted {
                let error = match self.connections[previous].route == self.connections[index].route
                {
                    true => ConnectionError::Replaced,
                    false => ConnectionError::Rerouted,
                };
                self.close_connection(previous, Some(error));
            }
            self.write_hello(index, key)?;
            self.handle_redial(key, index);
        }

        let connection = &mut self.connections[index];
        connection.link = Some(key);
        connection.state = ConnectionState::Established(id);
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
        Ok(())
    }

    /// Makes the established connection `index` the sender of its link `key`, unless there is one.
    pub(super) fn ensure_sender(&mut self, key: LinkKey, index: usize) {
        let link = self.peers.get_or_insert_link(key);
        if link.sender.is_none() {
            link.sender = Some(index);
            self.report_link_change(key, true);
            self.mark_link_ready(key);
        }
    }

    fn write_hello(&mut self, index: usize, key: LinkKey) -> Result<(), ConnectionError> {
        let hello = self.router.build_hello(self.part, key.peer.part, key.channel);
        let connection = &mut self.connections[index];
        let route = match connection.is_dialed {
            true => connection.route,
            false => self.router.get_route(key.peer.node),
        };
        let is_refusal = connection.is_dialed && self.router.is_refused_as_duplicate(self.now);
        connection.stream.write_hello(&Hello { route, is_refusal, ..hello })
    }

    /// Closes the connections to earlier processes of `node`, although no FIN or RST has arrived.
    pub(super) fn close_replaced_connections(&mut self, node: NodeId) {
        for key in self.peers.list_links(node) {
            let link = self.peers.get_or_insert_link(key);
            for index in [link.dialed, link.accepted].into_iter().flatten() {
                if self.connections[index].is_replaced() {
                    self.close_connection(index, Some(ConnectionError::Replaced));
                }
            }
        }
    }

    /// `error` is `None` if the connection is merely not needed.
    pub(super) fn close_connection(&mut self, index: usize, error: Option<ConnectionError>) {
        let Some(mut connection) = self.connections.try_remove(index) else { return };
        if connection.stream.has_write_task() {
            // The task keeps the socket open, and its token is about to be reused.
            _ = connection.stream.deregister(&self.registry);
            self.writing_connections.retain(|other| *other != index);
        }
        let peer_version = match error {
            Some(ConnectionError::Version { peer_version }) => Some(peer_version),
            Some(ConnectionError::LegacyVersion) => Some(0),
            _ => None,
        };
        if let Some((peer_version, identity)) = peer_version.zip(connection.identity.as_ref()) {
            self.router.record_incompatible_peer(identity, peer_version, self.now);
            if !connection.is_dialed {
                // So that the dialer can report the mismatch too.
                let hello = self.router.build_hello(self.part, Part::Gateway, Channel::Control);
                _ = connection.stream.write_hello(&hello);
            }
        }
        self.pending[usize::from(connection.is_dialed)].remove_if(|pending| *pending == index);
        match &connection.usage {
            Usage::Link => {}
            Usage::OwnProbe(run) => {
                return self.fail_probe(run.get_probe(), &connection, error.is_some());
            }
            Usage::PeerProbe => return,
        }
        let error = error.filter(|_| !matches!(connection.state, ConnectionState::Closing(_)));
        if let Some(seed) = connection.seed {
            self.seeds[seed].is_dialing = false;
        }
        if let Some(key) = connection.link {
            let was_sender = self.peers.get_or_insert_link(key).sender == Some(index);
            self.detach_connection(index, key, error.is_some());
            // The old route has lost what was in flight, even if the new one is already connected.
            if was_sender
                && matches!(error, Some(ConnectionError::Rerouted))
                && self.peers.get_or_insert_link(key).sender.is_some()
            {
                self.report_link_change(key, false);
                self.report_link_change(key, true);
            }
            if connection.state == ConnectionState::Opening && error.is_some() {
                self.report_failed_dial(key.peer.node, connection.route);
            }
            if connection.is_established() && error.as_ref().is_some_and(|error| error.is_timeout())
            {
                let is_dialed = connection.is_dialed;
                self.announce_peer_change(key.peer.node, PeerChange::Silent { is_dialed });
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
        self.report_link_change(key, false);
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
        let expired = self.connections.iter().filter(|(_, connection)| {
            // The peer is most likely overloaded too, and a second handshake would add to that.
            let may_wait =
                self.paths.is_overloaded() && connection.state == ConnectionState::Opening;
            let extension = if may_wait { HANDSHAKE_TIMEOUT } else { Duration::ZERO };
            connection.deadline + extension <= self.now && !connection.is_readable
        });
        for index in Vec::from_iter(expired.map(|(index, _)| index)) {
            // A connection that times out closes others with it.
            let Some(connection) = self.connections.get_mut(index) else { continue };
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
