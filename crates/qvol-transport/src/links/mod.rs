//! The connections of one process to its peers.
#![allow(unused)]

use std::{io, net::TcpListener, ops::Range, time::Instant};

use qvol_core::{Channel, Message, NodeId};

use crate::credentials::Credentials;

pub struct LinkOptions {
    pub credentials: Credentials,
    /// `None` on a host. For a standalone frontend, a string that differs between the processes
    /// that share a certificate and survives their restarts, such as host name and socket path.
    pub instance: Option<String>,
    /// A host's bound peer port.
    pub listener: Option<TcpListener>,
    /// `HOST:PORT` addresses that are dialed at the start, and again whenever no host is reachable.
    pub seeds: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LinkEvent {
    Up {
        peer: NodeId,
        channel: Channel,
    },
    /// The connection broke or a dial failed. Closing an idle connection is not reported.
    Down {
        peer: NodeId,
        channel: Channel,
    },
    Message {
        from: NodeId,
        message: Message,
    },
}

/// `connection_count` and `queued_bytes` are gauges; the others count since the start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LinkMetrics {
    pub connection_count: u64,
    pub queued_bytes: u64,
    pub sent_messages: u64,
    pub sent_bytes: u64,
    pub received_messages: u64,
    pub received_bytes: u64,
    pub dropped_messages: u64,
    pub failed_connections: u64,
}

/// One iteration of the caller's loop is: [`Links::handle_event`] for each event in the token
/// range, [`Links::receive`], any number of [`Links::send`], then [`Links::flush`]. The caller then
/// polls until [`Links::get_deadline`].
pub struct Links {}

impl Links {
    /// `tokens` are reserved for the links: one for the listener and one for each connection.
    pub fn new(
        options: LinkOptions,
        registry: &mio::Registry,
        tokens: Range<usize>,
    ) -> io::Result<Self> {
        unimplemented!()
    }
    pub fn get_id(&self) -> NodeId {
        unimplemented!()
    }
    /// Adds or updates the `HOST:PORT` addresses of hosts.
    pub fn set_addresses<'a>(&mut self, addresses: impl IntoIterator<Item = (NodeId, &'a str)>) {}
    pub fn handle_event(&mut self, event: &mio::event::Event) {}
    pub fn receive(&mut self, now: Instant, handle_event: impl FnMut(LinkEvent)) {}
    pub fn send(&mut self, to: NodeId, message: Message) {}
    pub fn flush(&mut self, now: Instant) {}
    /// Not in the future if work is left over.
    pub fn get_deadline(&self) -> Instant {
        unimplemented!()
    }
    pub fn get_metrics(&self) -> LinkMetrics {
        unimplemented!()
    }
}
