//! All roles of one process, as one state machine.
#![allow(unused)]

use std::time::Duration;

use crate::*;

#[derive(Clone, Debug)]
pub enum Role {
    /// Stores replicas, runs controllers and serves clients. `version` and `is_draining` are ignored.
    Host(HostInfo),
    /// Only serves clients (`qvol attach`). It accepts no peer connection, and its storage stays empty.
    Frontend { id: NodeId, preferred_controller: Option<NodeId> },
}

#[derive(Clone, Debug)]
pub struct NodeOptions {
    pub role: Role,
    pub settings: Settings,
    /// Source of the incarnation, of new ids and of jitter. Must differ at each start.
    pub seed: u64,
    /// The wall clock when `now` is zero, since 1970. For display only.
    pub start_time: Duration,
    /// The copy saved after the last [`Event::CatalogChanged`], or an empty one.
    pub catalog: CatalogSnapshot,
}

/// What the caller must do on the node's behalf.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Event {
    /// Send on [`Message::get_channel`], dialing if need be. Dropping it is safe. Never to oneself.
    Send { to: NodeId, message: Message },
    /// Answers [`Node::open_connection`] with the volume's size in bytes.
    Opened { connection: ConnectionId, result: Result<u64, OpenError> },
    /// Answers [`Node::submit_request`].
    Completed { connection: ConnectionId, cookie: u64, result: Result<IoReply, IoError> },
    /// Answers [`Node::start_call`].
    CallCompleted { token: u64, result: CallResult },
    /// [`Node::get_catalog`] has changed: update peer addresses, and save it soon.
    CatalogChanged,
}

/// One iteration of the caller's loop is: [`Node::set_time`], every input that is ready,
/// [`Node::poll`], then [`Node::pop_event`] until it returns `None`. The caller then sleeps until an
/// input, a disk completion or [`Node::get_deadline`].
#[derive(Clone, Debug)]
pub struct Node<S> {
    storage: S,
}

impl<S: Storage> Node<S> {
    /// Starts from the recovered `storage`, with `now` at zero.
    pub fn new(options: NodeOptions, storage: S) -> Self {
        Self { storage }
    }
    pub fn get_id(&self) -> NodeId {
        unimplemented!()
    }
    /// `now` is the monotonic time since [`Node::new`].
    pub fn set_time(&mut self, now: Duration) {}
    pub fn get_deadline(&self) -> Duration {
        unimplemented!()
    }
    pub fn poll(&mut self) {}
    pub fn pop_event(&mut self) -> Option<Event> {
        None
    }
    /// `from` is authenticated by the transport.
    pub fn handle_message(&mut self, from: NodeId, message: Message) {}
    /// A connection to `peer` was established, by either side; a seed is introduced this way.
    pub fn handle_link_up(&mut self, peer: NodeId, channel: Channel) {}
    /// A connection to `peer` broke or was refused. Only a hint that speeds up retries.
    pub fn handle_link_down(&mut self, peer: NodeId, channel: Channel) {}
    /// `name` excludes any `@ID`. Always followed by [`Node::close_connection`], even if it fails.
    pub fn open_connection(&mut self, connection: ConnectionId, name: &str, client: ClientId) {}
    /// `cookie` is only echoed. The caller bounds the number and bytes of unanswered requests.
    pub fn submit_request(&mut self, connection: ConnectionId, cookie: u64, request: IoRequest) {}
    /// Requests not yet started never start, and no more events name the connection. After
    /// NBD_CMD_DISC, wait for the answers first. After a hangup, call this before the next
    /// [`Node::poll`], and submit nothing that is still unread.
    pub fn close_connection(&mut self, connection: ConnectionId) {}
    /// Returns the fenced clients of the volumes open here, for the caller to check for being dead.
    pub fn list_fenced_clients(&self) -> Vec<ClientId> {
        Vec::new()
    }
    /// `client` is known to be dead, so it can leave the fenced clients.
    pub fn forget_client(&mut self, client: &ClientId) {}
    pub fn start_call(&mut self, token: u64, call: Call, timeout: Duration) {}
    pub fn get_catalog(&self) -> &CatalogSnapshot {
        unimplemented!()
    }
    /// Returns the names known here, for NBD_OPT_LIST.
    pub fn list_volume_names(&self) -> Vec<String> {
        Vec::new()
    }
    /// Hands the controllers to other nodes before an orderly exit. Keep polling until
    /// [`Node::is_stopped`], for a second or two at most.
    pub fn start_shutdown(&mut self) {}
    pub fn is_stopped(&self) -> bool {
        true
    }
    pub fn get_storage(&self) -> &S {
        &self.storage
    }
    pub fn get_storage_mut(&mut self) -> &mut S {
        &mut self.storage
    }
    pub fn into_storage(self) -> S {
        self.storage
    }
}
