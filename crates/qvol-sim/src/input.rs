//! What waits in a node's sockets and queues until its next iteration.

use std::{sync::Arc, time::Duration};

use qvol_core::{
    Call, Channel, ClientCheck, ClientId, ClientState, CloseKind, ConnectionId, Endpoint, Gateway,
    IoRequest, Message, NodeId, Part, Peer, Slot, SnapshotSelector, VolumeSelector,
    paths::PathFault,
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
    /// With the `TAG` of a plain name.
    Open(ConnectionId, VolumeSelector, ClientId, Option<String>),
    OpenSnapshot(ConnectionId, VolumeSelector, SnapshotSelector, Peer),
    Request(ConnectionId, u64, IoRequest),
    Close(ConnectionId, CloseKind),
    ConfirmSocket(ConnectionId),
    Drain(ConnectionId),
    /// With the clients of which the node's machine knows something.
    AnswerCheck(ClientCheck, Vec<(ClientId, ClientState)>),
    /// With the boot id of a machine whose clients end only with it.
    AnswerCheckByBoot(ClientCheck, String),
    Call(u64, Call, Duration),
    PathFaults(Arc<[PathFault]>),
    RelayedAnswer(NodeId),
    Disks(std::collections::BTreeMap<Slot, qvol_core::DiskInfo>),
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
            Self::Open(connection, selector, client, tag) => {
                gateway.open_connection(connection, selector, client, tag)
            }
            Self::OpenSnapshot(connection, selector, snapshot, peer) => {
                gateway.open_snapshot(connection, selector, snapshot, peer)
            }
            Self::Request(connection, cookie, request) => {
                gateway.submit_request(connection, cookie, request)
            }
            Self::Close(connection, kind) => gateway.close_connection(connection, kind),
            Self::ConfirmSocket(connection) => gateway.confirm_socket(connection),
            Self::Drain(connection) => gateway.start_draining(connection),
            Self::AnswerCheck(check, states) => gateway.answer_client_check(check, |client| {
                let found = states.iter().find(|(other, _)| other.may_be(client));
                found.map_or(ClientState::Unknown, |(_, state)| *state)
            }),
            Self::AnswerCheckByBoot(check, boot_id) => {
                gateway.answer_client_check(check, |client| {
                    let is_current = client.get_boot_id() == Some(&boot_id);
                    if is_current { ClientState::Unknown } else { ClientState::OtherBoot }
                })
            }
            Self::Call(token, call, timeout) => gateway.start_call(token, call, timeout),
            Self::PathFaults(faults) => gateway.set_path_faults(&faults),
            Self::RelayedAnswer(peer) => gateway.handle_relayed_answer(peer),
            Self::Disks(disks) => gateway.set_disks(disks),
            Self::Shutdown => gateway.start_shutdown(),
        }
    }
}
