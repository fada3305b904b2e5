//! Remembers how the last connection of each TCP client with an ID has ended. The destination of a
//! cancelled migration exits with a FIN. After a reset or a timeout, it can still receive the guest.

use std::collections::VecDeque;

use crate::{ClientId, ClientState, CloseKind, VolumeId};

/// The state of an evicted client is [`ClientState::Unknown`].
const MAX_ENTRY_COUNT: usize = 1024;

/// Oldest first. An entry outlives the attachment of its volume.
#[derive(Clone, Debug, Default, Hash)]
pub(super) struct ClosedClients(VecDeque<(VolumeId, ClientId, ClientState)>);

impl ClosedClients {
    pub(super) fn record_close(&mut self, volume: VolumeId, client: ClientId, kind: CloseKind) {
        if !(client.is_remote() && client.has_id()) {
            return;
        }
        self.0.retain(|(id, other, _)| (*id, other) != (volume, &client));
        if self.0.len() >= MAX_ENTRY_COUNT {
            self.0.pop_front();
        }
        let state = match kind {
            CloseKind::Disconnected | CloseKind::ProvenClosed => ClientState::Disconnected,
            CloseKind::Reset | CloseKind::Lost => ClientState::Reset,
        };
        self.0.push_back((volume, client, state));
    }

    pub(super) fn find_state(&self, volume: VolumeId, client: &ClientId) -> Option<ClientState> {
        let (.., state) = self.0.iter().find(|(id, other, _)| (*id, other) == (volume, client))?;
        Some(*state)
    }
}
