//! The links of one thread, and their bounded send queues.

use std::collections::{BTreeMap, BTreeSet};

use qvol_core::{
    Channel, Endpoint, MAX_MESSAGE_BYTES, Message, NodeId, VolumeId,
    flow::{MAX_LIGHT_BYTES, Scheduler},
};

use super::{dial::Backoff, retransmissions::is_repeated_until_answered};
use crate::wire::Envelope;

/// A volume may queue no more than it leaves free, so that a light one always finds room.
pub const MAX_LINK_QUEUE_BYTES: usize = 64 << 20;
/// For all links together. Past it, the queue that has not moved for the longest is dropped.
pub const MAX_TOTAL_QUEUE_BYTES: usize = 256 << 20;

/// How many queued messages a new one is compared with.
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
    /// The data links whose messages this link has carried since it was last reported as down.
    pub substituted_links: BTreeSet<LinkKey>,
    /// By volume and size. Messages are encoded only when the socket has room, so the queues of a
    /// volume's replicas share one copy of its data.
    queue: Scheduler<Option<VolumeId>, Envelope>,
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
        let flow = message.message.get_flow();
        let used_bytes = link.queue.get_total_backlog().cost + link.queue.get_backlog(flow).cost;
        if size > MAX_MESSAGE_BYTES || used_bytes as usize + size > MAX_LINK_QUEUE_BYTES {
            return false;
        }
        // A heartbeat is the sender's whole state, and each outdated one would get a witness report.
        let is_heartbeat = |it: &Envelope| matches!(it.message, Message::Heartbeat(_));
        if is_heartbeat(&message)
            && let Some(queued) =
                link.queue.list_newest(flow).take(DUPLICATE_WINDOW).find(|it| is_heartbeat(it))
        {
            *queued = message;
            return true;
        }
        // Retransmissions would pile up behind a slow handshake, and each would get an answer.
        if link.sender.is_none()
            && (key.channel == Channel::Control || is_repeated_until_answered(&message.message))
            && link.queue.list_newest(flow).take(DUPLICATE_WINDOW).any(|queued| *queued == message)
        {
            return true;
        }
        self.push_count += 1;
        if !link.has_messages() {
            link.last_progress = self.push_count;
        }
        link.queue.push(flow, message.weight, size as u64, message);
        self.queued_bytes += size;
        true
    }

    /// Unless `has_room`, only a volume with a short backlog may send. Also returns the estimated size.
    pub fn pop_message(&mut self, key: LinkKey, has_room: bool) -> Option<(Envelope, usize)> {
        let link = self.links.get_mut(&key)?;
        let (flow, size, _) = link.queue.peek()?;
        if !has_room && link.queue.get_backlog(flow).cost > MAX_LIGHT_BYTES as u64 {
            return None;
        }
        link.last_progress = self.push_count;
        self.queued_bytes -= size as usize;
        link.queue.pop().map(|(_, message)| (message, size as usize))
    }

    pub fn clear_queue(&mut self, key: LinkKey) {
        let backlog = std::mem::take(&mut self.get_or_insert_link(key).queue).get_total_backlog();
        self.queued_bytes -= backlog.cost as usize;
        self.dropped_messages += backlog.item_count as u64;
    }

    /// Returns the links that have messages, to be dialed or probed. Also forgets the links that are unused.
    pub fn list_waiting_links(&mut self) -> Vec<LinkKey> {
        self.links.retain(|_, link| {
            link.has_messages()
                || link.dialed.or(link.accepted).is_some()
                || link.backoff.get_attempt_count() > 0
        });
        self.links.iter().filter(|(_, link)| link.has_messages()).map(|(key, _)| *key).collect()
    }

    fn iterate_links(&self, node: NodeId) -> impl Iterator<Item = (&LinkKey, &Link)> {
        let first = LinkKey { peer: Endpoint::gateway(node), channel: Channel::Control };
        self.links.range(first..).take_while(move |(key, _)| key.peer.node == node)
    }
}
