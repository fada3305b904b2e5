//! The links of one thread, and their bounded send queues.

use std::collections::{BTreeMap, VecDeque};

use qvol_core::{Channel, Endpoint, MAX_MESSAGE_BYTES, NodeId};

use super::dial::Backoff;
use crate::frame::Envelope;

/// Holds the full send windows of several volumes, whose data the controller keeps anyway.
pub const MAX_LINK_QUEUE_BYTES: usize = 64 << 20;
/// For all links together. Past it, the queue that has not moved for the longest is dropped.
pub const MAX_TOTAL_QUEUE_BYTES: usize = 256 << 20;

/// How many queued control messages a new one is compared with while its link is not up.
const DUPLICATE_WINDOW: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct LinkKey {
    pub peer: Endpoint,
    pub channel: Channel,
}

#[derive(Default)]
pub struct Link {
    /// The index of the connection that we dialed, from the start of the dial.
    pub dialed: Option<usize>,
    /// The index of the connection that the peer dialed, once it is established.
    pub accepted: Option<usize>,
    /// The established one of the two that we write to.
    pub sender: Option<usize>,
    pub backoff: Backoff,
    /// Whether the link is in `Links::ready_links`.
    pub is_ready: bool,
    /// Messages with their sizes. They are encoded only when the socket has room, so the queues of
    /// a volume's replicas share one copy of its data.
    queue: VecDeque<(Envelope, usize)>,
    queued_bytes: usize,
    /// `Peers::push_count` when the queue was last empty or written from.
    last_progress: u64,
}

impl Link {
    pub fn has_messages(&self) -> bool {
        !self.queue.is_empty()
    }
}

#[derive(Default)]
pub struct Peers {
    links: BTreeMap<LinkKey, Link>,
    queued_bytes: usize,
    dropped_messages: u64,
    /// A logical clock.
    push_count: u64,
}

impl Peers {
    pub fn get_or_insert_link(&mut self, key: LinkKey) -> &mut Link {
        self.links.entry(key).or_default()
    }

    pub fn get_link(&mut self, key: LinkKey) -> Option<&mut Link> {
        self.links.get_mut(&key)
    }

    pub fn list_links(&self, node: NodeId) -> Vec<LinkKey> {
        self.iterate_links(node).map(|(key, _)| *key).collect()
    }

    /// Prefers the links to the gateway of `node`, which no disk can stall.
    pub fn find_working_link(&self, node: NodeId) -> Option<LinkKey> {
        self.iterate_links(node).find(|(_, link)| link.sender.is_some()).map(|(key, _)| *key)
    }

    pub fn get_queued_bytes(&self) -> usize {
        self.queued_bytes
    }

    pub fn get_dropped_messages(&self) -> u64 {
        self.dropped_messages
    }

    /// Drops `message` if the link's queue is full.
    pub fn push_message(&mut self, key: LinkKey, message: Envelope) {
        self.dropped_messages += u64::from(!self.try_push_message(key, message));
        while self.queued_bytes > MAX_TOTAL_QUEUE_BYTES
            && let Some((stalled, _)) = (self.links.iter())
                .filter(|(_, link)| link.has_messages())
                .min_by_key(|(_, link)| link.last_progress)
        {
            self.clear_queue(*stalled);
        }
    }

    fn try_push_message(&mut self, key: LinkKey, message: Envelope) -> bool {
        let link = self.links.entry(key).or_default();
        let size = message.message.estimate_bytes().max(size_of::<Envelope>());
        if size > MAX_MESSAGE_BYTES || link.queued_bytes + size > MAX_LINK_QUEUE_BYTES {
            return false;
        }
        // Retransmissions would pile up behind a slow handshake, and each would get an answer.
        if link.sender.is_none()
            && key.channel == Channel::Control
            && link.queue.iter().rev().take(DUPLICATE_WINDOW).any(|(queued, _)| *queued == message)
        {
            return true;
        }
        self.push_count += 1;
        if !link.has_messages() {
            link.last_progress = self.push_count;
        }
        link.queue.push_back((message, size));
        link.queued_bytes += size;
        self.queued_bytes += size;
        true
    }

    /// Removes the link's messages as far as the iterator is advanced.
    pub fn drain_queue(&mut self, key: LinkKey) -> impl Iterator<Item = Envelope> {
        let link = self.links.entry(key).or_default();
        link.last_progress = self.push_count;
        let total_bytes = &mut self.queued_bytes;
        std::iter::from_fn(move || {
            let (message, size) = link.queue.pop_front()?;
            link.queued_bytes -= size;
            *total_bytes -= size;
            Some(message)
        })
    }

    pub fn clear_queue(&mut self, key: LinkKey) {
        self.dropped_messages += self.drain_queue(key).count() as u64;
    }

    /// Returns the links that have messages and no connection. Also frees the memory of empty
    /// queues, and forgets the links that are unused.
    pub fn list_waiting_links(&mut self) -> Vec<LinkKey> {
        self.links.retain(|_, link| {
            if !link.has_messages() {
                link.queue.shrink_to_fit();
            }
            link.has_messages()
                || link.dialed.or(link.accepted).is_some()
                || link.backoff.is_active()
        });
        (self.links.iter())
            .filter(|(_, link)| link.has_messages() && link.sender.or(link.dialed).is_none())
            .map(|(key, _)| *key)
            .collect()
    }

    fn iterate_links(&self, node: NodeId) -> impl Iterator<Item = (&LinkKey, &Link)> {
        let first = LinkKey { peer: Endpoint::gateway(node), channel: Channel::Control };
        self.links.range(first..).take_while(move |(key, _)| key.peer.node == node)
    }
}
