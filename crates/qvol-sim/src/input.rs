//! What waits in a node's sockets and queues until its next iteration.

use std::{sync::Arc, time::Duration};

use qvol_core::{
    Call, Channel, ClientCheck, ClientId, ClientState, CloseKind, ConnectionId, Endpoint, Gateway,
    IoRequest, Message, NodeId, Part, Slot, VolumeSelector, paths::PathFault,
};

#[derive(Debug)]
pub(crate) enum Input {
    Message {
        from: Endpoint,
        to: Part,
        message: Message,
    },
    /// The connections to the gateway and to the shard of a peer come and go together.
    LinkUp(NodeId, Channel),
    LinkDown(NodeId, Channel),
    Open(ConnectionId, VolumeSelector, ClientId),
    Request(ConnectionId, u64, IoRequest),
    Close(ConnectionId, CloseKind),
    FinishProbe(ConnectionId),
    /// With the clients of which the node's machine knows something.
    AnswerCheck(ClientCheck, Vec<(ClientId, ClientState)>),
    SetSilent(ConnectionId, bool),
    Call(u64, Call, Duration),
    PathFaults(Arc<[PathFault]>),
    Shutdown,
}

impl Input {
    pub fn deliver_to(self, gateway: &mut Gateway) {
        match self {
            Self::Message { from, message, .. } => gateway.handle_message(from, message),
            Self::LinkUp(peer, channel) => gateway.handle_link_up(peer.into(), channel),
            Self::LinkDown(peer, channel) => {
                gateway.handle_link_down(peer.into(), channel);
                if channel != Channel::Control {
                    gateway.handle_link_down(Endpoint::shard(peer, Slot::default()), channel);
                }
            }
            Self::Open(connection, selector, client) => {
                gateway.open_connection(connection, selector, client)
            }
            Self::Request(connection, cookie, request) => {
                gateway.submit_request(connection, cookie, request)
            }
            Self::Close(connection, kind) => gateway.close_connection(connection, kind),
            Self::FinishProbe(connection) => gateway.finish_probe(connection),
            Self::AnswerCheck(check, states) => gateway.answer_client_check(check, |client| {
                let found = states.iter().find(|(other, _)| other.may_be(client));
                found.map_or(ClientState::Unknown, |(_, state)| *state)
            }),
            Self::SetSilent(connection, is_silent) => {
                gateway.set_connection_silent(connection, is_silent)
            }
            Self::Call(token, call, timeout) => gateway.start_call(token, call, timeout),
            Self::PathFaults(faults) => gateway.set_path_faults(&faults),
            Self::Shutdown => gateway.start_shutdown(),
        }
    }
}
