//! What waits in a node's sockets and queues until its next iteration.

use std::time::Duration;

use qvol_core::{
    Call, Channel, ClientCheck, ClientId, CloseKind, ConnectionId, IoRequest, Message, Node,
    NodeId, Storage, VolumeSelector,
};

#[derive(Debug)]
pub(crate) enum Input {
    Message(NodeId, Message),
    LinkUp(NodeId, Channel),
    LinkDown(NodeId, Channel),
    Open(ConnectionId, VolumeSelector, ClientId),
    Request(ConnectionId, u64, IoRequest),
    Close(ConnectionId, CloseKind),
    FinishProbe(ConnectionId),
    /// With the clients that are provably dead.
    AnswerCheck(ClientCheck, Vec<ClientId>),
    SetSilent(ConnectionId, bool),
    Call(u64, Call, Duration),
    Shutdown,
}

impl Input {
    pub fn deliver_to(self, node: &mut Node<impl Storage>) {
        match self {
            Self::Message(from, message) => node.handle_message(from, message),
            Self::LinkUp(peer, channel) => node.handle_link_up(peer, channel),
            Self::LinkDown(peer, channel) => node.handle_link_down(peer, channel),
            Self::Open(connection, selector, client) => {
                node.open_connection(connection, selector, client)
            }
            Self::Request(connection, cookie, request) => {
                node.submit_request(connection, cookie, request)
            }
            Self::Close(connection, kind) => node.close_connection(connection, kind),
            Self::FinishProbe(connection) => node.finish_probe(connection),
            Self::AnswerCheck(check, dead_clients) => node.answer_client_check(check, |client| {
                dead_clients.iter().any(|dead| dead.may_be(client))
            }),
            Self::SetSilent(connection, is_silent) => {
                node.set_connection_silent(connection, is_silent)
            }
            Self::Call(token, call, timeout) => node.start_call(token, call, timeout),
            Self::Shutdown => node.start_shutdown(),
        }
    }
}
