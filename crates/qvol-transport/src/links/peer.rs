//! What is known of each peer, and the bounded send queues.

use std::collections::{HashMap, VecDeque};

use qvol_core::{Channel, MAX_MESSAGE_BYTES, Message, NodeId};

use super::{dial::Backoff, duplicates::PeerProcesses};

/// Holds the full send windows of several volumes, whose data the controller keeps anyway.
pub const MAX_LINK_QUEUE_BYTES: usize = 64 << 20;
/// For all links together. Past it, the queue that has not moved for the longest is dropped.
pub const MAX_TOTAL_QUEUE_BYTES: usize = 256 << 20;

/// How many queued control messages a new one is compared with while its link is not up.
const DUPLICATE_WINDOW: usize = 16;

pub const CHANNELS: [Channel; 3] = [Channel::Control, Channel::Data, Channel::Resync];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LinkKey {
    pub peer: NodeId,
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
    queue: VecDeque<(Message, usize)>,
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
pub struct Peer {
    /// Always `None` for a frontend.
    pub address: Option<String>,
    pub processes: PeerProcesses,
    /// Indexed by channel.
    pub links: [Link; 3],
}

#[derive(Default)]
pub struct Peers {
    peers: HashMap<NodeId, Peer>,
    queued_bytes: usize,
    dropped_messages: u64,
    /// A logical clock.
    push_count: u64,
}

impl Peers {
    pub fn get_or_insert(&mut self, id: NodeId) -> &mut Peer {
        self.peers.entry(id).or_default()
    }

    pub fn get_or_insert_link(&mut self, key: LinkKey) -> &mut Link {
        &mut self.get_or_insert(key.peer).links[key.channel as usize]
    }

    pub fn get_link(&mut self, key: LinkKey) -> Option<&mut Link> {
        Some(&mut self.peers.get_mut(&key.peer)?.links[key.channel as usize])
    }

    pub fn get_queued_bytes(&self) -> usize {
        self.queued_bytes
    }

    pub fn get_dropped_messages(&self) -> u64 {
        self.dropped_messages
    }

    /// Returns the link that queued `message`, or `None` if it was dropped.
    pub fn push_message(
        &mut self,
        to: NodeId,
        channel: Channel,
        message: Message,
    ) -> Option<LinkKey> {
        let key = self.try_push_message(to, channel, message);
        self.dropped_messages += u64::from(key.is_none());
        while self.queued_bytes > MAX_TOTAL_QUEUE_BYTES
            && let Some((stalled, _)) = self
                .iterate_links()
                .filter(|(_, link)| link.has_messages())
                .min_by_key(|(_, link)| link.last_progress)
        {
            self.clear_queue(stalled);
        }
        key
    }

    fn try_push_message(
        &mut self,
        to: NodeId,
        channel: Channel,
        message: Message,
    ) -> Option<LinkKey> {
        let peer = self.peers.get_mut(&to)?;
        // A peer that cannot be dialed is reached over any connection that it made.
        let channel = match peer.address {
            Some(_) => channel,
            None => [channel]
                .into_iter()
                .chain(CHANNELS)
                .find(|channel| peer.links[*channel as usize].sender.is_some())?,
        };
        let link = &mut peer.links[channel as usize];
        let size = message.estimate_bytes().max(size_of::<Message>());
        if size > MAX_MESSAGE_BYTES || link.queued_bytes + size > MAX_LINK_QUEUE_BYTES {
            return None;
        }
        // Retransmissions would pile up behind a slow handshake, and each would get an answer.
        if link.sender.is_none()
            && channel == Channel::Control
            && link.queue.iter().rev().take(DUPLICATE_WINDOW).any(|(queued, _)| *queued == message)
        {
            return Some(LinkKey { peer: to, channel });
        }
        self.push_count += 1;
        if !link.has_messages() {
            link.last_progress = self.push_count;
        }
        link.queue.push_back((message, size));
        link.queued_bytes += size;
        self.queued_bytes += size;
        Some(LinkKey { peer: to, channel })
    }

    /// Removes the link's messages as far as the iterator is advanced.
    pub fn drain_queue(&mut self, key: LinkKey) -> impl Iterator<Item = Message> {
        let link = &mut self.peers.entry(key.peer).or_default().links[key.channel as usize];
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
    /// queues, and forgets the peers that have no address and no connection.
    pub fn list_waiting_links(&mut self) -> Vec<LinkKey> {
        self.peers.retain(|_, peer| {
            let mut is_needed = peer.address.is_some();
            for link in &mut peer.links {
                is_needed |= link.has_messages() || link.dialed.or(link.accepted).is_some();
                if !link.has_messages() {
                    link.queue.shrink_to_fit();
                }
            }
            is_needed
        });
        self.iterate_links()
            .filter(|(_, link)| link.has_messages() && link.sender.or(link.dialed).is_none())
            .map(|(key, _)| key)
            .collect()
    }

    fn iterate_links(&self) -> impl Iterator<Item = (LinkKey, &Link)> {
        self.peers.iter().flat_map(|(&id, peer)| {
            CHANNELS.map(|channel| (LinkKey { peer: id, channel }, &peer.links[channel as usize]))
        })
    }
}
