//! Chooses the link of each message, and passes messages and connections between threads.
//!
//! Data and resync messages take a link between their two endpoints. Control messages all take the
//! link between the two gateways. Any link can stand in for one that cannot be dialed.

use qvol_core::{MAX_MESSAGE_BYTES, Weight, flow::MAX_LIGHT_BYTES, paths::Symptom};

use super::*;
use crate::{credentials::Permission, mailbox::PushError};

/// What a queued connection counts for in a mailbox, so that a hung shard holds 256 descriptors at most.
const CONNECTION_BYTES: usize = MAX_MAILBOX_BYTES / 256;

/// What one thread passes to another.
pub enum Mail {
    Event(LinkEvent),
    /// A shard's message for the gateway to send to this node, over any link if need be.
    Outgoing(NodeId, Envelope),
    /// An accepted and admitted connection of this link, whose hello is not answered yet.
    Connection(LinkKey, Box<Connection>),
    /// The peer cannot dial this link.
    DialBack(LinkKey),
    PeerChange(NodeId, PeerChange),
    /// For the gateway, which chooses the routes.
    Symptom(NodeId, Symptom, Option<Range<Instant>>),
    AnnouncedRoute(NodeId, PeerRoute),
    /// From an I/O thread. It only causes an iteration.
    TaskFinished,
}

/// What one thread has learned about a peer, which concerns the links of all threads.
#[derive(Clone, Copy)]
pub enum PeerChange {
    Moved,
    Rerouted,
    /// It is reachable. `is_restart` is also set for its first process.
    Connected {
        is_restart: bool,
    },
    /// A connection has died that this side dialed, or else accepted.
    Silent {
        is_dialed: bool,
    },
}

impl Mail {
    fn estimate_bytes(&self) -> usize {
        match self {
            Self::Event(LinkEvent::Message { message, .. })
            | Self::Outgoing(_, Envelope { message, .. }) => message.estimate_bytes(),
            Self::Connection(..) => CONNECTION_BYTES,
            _ => 0,
        }
    }
}

/// From this size on, a message between shards in different slots gets a link of its own. Only a running
/// resync sends such messages, and the gateway's thread would otherwise have to decrypt them.
const MIN_DIRECT_MESSAGE_BYTES: usize = 128 << 10;

/// Returns the thread whose link receives `message`. A gateway passes on the small scan messages between
/// different slots, or scrubs would link every disk of a host to every disk of its peer.
fn find_receiver(from: Part, to: Part, message: &Message) -> Part {
    let is_relayed = matches!((from, to), (Part::Shard(from), Part::Shard(to)) if from != to)
        && message.get_channel() == Channel::Resync
        && message.estimate_bytes() < MIN_DIRECT_MESSAGE_BYTES;
    if is_relayed { Part::Gateway } else { to }
}

/// Returns the local owner and the key of the link for messages between `local` and `peer`.
fn find_link(local: Part, peer: Endpoint, channel: Channel) -> (Part, LinkKey) {
    match channel {
        Channel::Control => (Part::Gateway, LinkKey { peer: peer.node.into(), channel }),
        _ => (local, LinkKey { peer, channel }),
    }
}

impl Connection {
    /// With one, a standalone frontend may run controllers, and so reach the shards.
    pub(super) fn has_host_certificate(&self) -> bool {
        self.identity.as_ref().is_some_and(|it| it.role.has_permission(Permission::RunNode))
    }
}

impl Links {
    /// Queues `message` for the next [`Links::flush`], which dials if need be. It is dropped if a
    /// queue is full, if the dial fails, or if `to` is not running.
    pub fn send(&mut self, to: impl Into<Endpoint>, message: Message) {
        self.send_weighted(to.into(), Weight::default(), message);
    }

    /// As [`Links::send`]. The volumes on a busy link share it by their `weight`.
    pub fn send_weighted(&mut self, to: Endpoint, weight: Weight, message: Message) {
        if to.node == self.id {
            let from = Endpoint { node: self.id, part: self.part };
            self.deliver_message(from, to.part, message);
        } else {
            self.send_envelope(to.node, Envelope { from: self.part, to: to.part, message, weight });
        }
    }

    fn send_envelope(&mut self, node: NodeId, envelope: Envelope) {
        let peer =
            Endpoint { node, part: find_receiver(envelope.from, envelope.to, &envelope.message) };
        let (owner, key) = find_link(envelope.from, peer, envelope.message.get_channel());
        let is_up = |link: &mut Link| link.sender.is_some();
        if owner == self.part
            && self.is_dial_postponed(key)
            && envelope.message.estimate_bytes() <= MAX_LIGHT_BYTES
            && (self.part != Part::Gateway || self.peers.find_working_link(node).is_some())
        {
            self.send_over_any_link(node, envelope);
        } else if owner == self.part
            && (self.peers.get_link(key).is_some_and(is_up)
                || self.router.get_address(node).is_some())
        {
            self.push_envelope(key, envelope);
        } else if owner != self.part && owner == Part::Gateway {
            self.post_mail(Part::Gateway, Mail::Outgoing(node, envelope));
        } else {
            self.send_over_any_link(node, envelope);
        }
    }

    /// Sends `envelope` over a link to `node` that is up. If this is a shard that has none, the
    /// gateway tries its own.
    pub(super) fn send_over_any_link(&mut self, node: NodeId, envelope: Envelope) {
        match self.peers.find_working_link(node) {
            Some(key) => {
                if envelope.from == self.part && envelope.message.get_channel() == Channel::Data {
                    let peer = Endpoint { node, part: envelope.to };
                    let substituted = LinkKey { peer, channel: Channel::Data };
                    self.peers.get_or_insert_link(key).substituted_links.insert(substituted);
                }
                self.push_envelope(key, envelope)
            }
            None if self.part == Part::Gateway => self.metrics.dropped_messages += 1,
            None => self.post_mail(Part::Gateway, Mail::Outgoing(node, envelope)),
        }
    }

    fn push_envelope(&mut self, key: LinkKey, envelope: Envelope) {
        let delay = self.paths.get_scheduling_delay();
        if let Some(index) = self.peers.get_link(key).and_then(|link| link.sender)
            && !self.connections[index].recent_requests.admit_message(&envelope, delay, self.now)
        {
            return;
        }
        let bytes = envelope.message.estimate_bytes();
        if bytes > MAX_MESSAGE_BYTES {
            self.report_oversized_message(bytes);
        }
        self.peers.push_message(key, envelope);
        self.mark_link_ready(key);
    }

    /// Handles a message that came on connection `index`.
    pub(super) fn handle_envelope(
        &mut self,
        index: usize,
        Envelope { from, to, message, .. }: Envelope,
    ) -> Result<(), ConnectionError> {
        let (ConnectionState::Established(node) | ConnectionState::Closing(node)) =
            self.connections[index].state
        else {
            return Err(ConnectionError::Protocol("a message came before the hello"));
        };
        let is_allowed = |connection: &Connection| {
            connection.has_host_certificate()
                || (to == Part::Gateway && message.is_allowed_from_frontend())
        };
        if node.is_frontend() && !(from == Part::Gateway && is_allowed(&self.connections[index])) {
            return Err(ConnectionError::Protocol(
                "a frontend sent a message that only a host may",
            ));
        }
        // A message on another link than its own means that the peer cannot dial that one.
        let from = Endpoint { node, part: from };
        let (owner, key) =
            find_link(find_receiver(from.part, to, &message), from, message.get_channel());
        if owner != self.part {
            self.post_mail(owner, Mail::DialBack(key));
        } else if self.connections[index].link.is_some_and(|link| link != key) {
            self.dial_back(key);
        }
        self.metrics.received_messages += 1;
        self.deliver_message(from, to, message);
        Ok(())
    }

    fn deliver_message(&mut self, from: Endpoint, to: Part, message: Message) {
        let event = LinkEvent::Message { from, message };
        if to == self.part {
            self.events.push(event);
        } else {
            self.post_mail(to, Mail::Event(event));
        }
    }

    /// Reports that link `key` is up or down. The shards share the control link, so they hear of it too.
    pub(super) fn report_link_change(&mut self, key: LinkKey, is_up: bool) {
        let LinkKey { peer, channel } = key;
        let event = match is_up {
            true => LinkEvent::Up { peer, channel },
            false => LinkEvent::Down { peer, channel },
        };
        if channel == Channel::Control {
            self.paths.prechecks.mark_peer_ready(peer.node);
            self.broadcast_mail(|| Mail::Event(event.clone()));
        }
        self.events.push(event);
        // Their messages are lost too, and would otherwise wait for a retransmission timeout.
        let link = self.peers.get_link(key).filter(|_| !is_up);
        for other in link.map(|link| mem::take(&mut link.substituted_links)).unwrap_or_default() {
            if other != key && self.peers.get_link(other).is_none_or(|link| link.sender.is_none()) {
                self.events.push(LinkEvent::Down { peer: other.peer, channel: other.channel });
            }
        }
    }

    /// Applies `change` to the links of every thread.
    pub(super) fn announce_peer_change(&mut self, node: NodeId, change: PeerChange) {
        self.broadcast_mail(|| Mail::PeerChange(node, change));
        self.apply_peer_change(node, change);
    }

    fn apply_peer_change(&mut self, node: NodeId, change: PeerChange) {
        match change {
            PeerChange::Moved => self.redial_moved_peer(node),
            PeerChange::Rerouted => self.close_rerouted_connections(node),
            PeerChange::Connected { is_restart } => {
                if is_restart {
                    self.paths.record_restart(node);
                }
                self.close_replaced_connections(node);
                self.reset_backoff(node);
            }
            PeerChange::Silent { is_dialed } => self.close_silent_connections(node, is_dialed),
        }
    }

    fn broadcast_mail(&mut self, build_mail: impl Fn() -> Mail) {
        for part in self.router.list_parts() {
            if part != self.part {
                self.post_mail(part, build_mail());
            }
        }
    }

    /// The receiver is woken by the next [`Links::flush`], once for all its mail.
    pub(super) fn post_mail(&mut self, to: Part, mail: Mail) {
        // The router's lock and the reference count are shared with every other thread.
        if !self.unwoken_mailboxes.iter().any(|(part, _)| *part == to) {
            self.unwoken_mailboxes.extend(self.router.get_mailbox(to).map(|it| (to, it)));
        }
        let bytes = mail.estimate_bytes();
        let mailbox = self.unwoken_mailboxes.iter().find(|(part, _)| *part == to);
        match mailbox.map(|(_, mailbox)| mailbox.push(mail, bytes)) {
            Some(Ok(())) => return,
            Some(Err(PushError::Full)) => self.metrics.mailbox_overflows += 1,
            Some(Err(PushError::Oversized)) => self.report_oversized_message(bytes),
            None => {}
        }
        self.metrics.dropped_messages += 1;
    }

    /// Each retransmission fails in the same way, so the log thins out.
    fn report_oversized_message(&mut self, bytes: usize) {
        self.metrics.oversized_messages += 1;
        if self.metrics.oversized_messages.is_power_of_two() {
            let (part, count) = (self.part, self.metrics.oversized_messages);
            tracing::error!(
                ?part,
                bytes,
                count,
                "dropping a message that no queue can hold, which is a bug"
            );
        }
    }

    pub(super) fn receive_mail(&mut self) {
        let mut mails = mem::take(&mut self.mails);
        self.mailbox.take_items(&mut mails);
        for mail in mails.drain(..) {
            match mail {
                Mail::Event(event) => self.events.push(event),
                Mail::Outgoing(node, envelope) => self.send_envelope(node, envelope),
                Mail::Connection(key, connection) => self.adopt_connection(key, *connection),
                Mail::Symptom(node, symptom, wait) => self.report_symptom(node, symptom, wait),
                Mail::AnnouncedRoute(node, route) => self.merge_route(node, route),
                Mail::TaskFinished => {}
                Mail::DialBack(key) => self.dial_back(key),
                Mail::PeerChange(node, change) => self.apply_peer_change(node, change),
            }
        }
        self.mails = mails;
    }
}
