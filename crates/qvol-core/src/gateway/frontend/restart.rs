//! The frontend's state across a planned restart.
//!
//! A session keeps its id and all of its numbers. To its controller the restart is a short pause, so
//! the writer's grant, the fences and the order of writes need no rule of their own.
//!
//! The next and the previous release read these types. Add only fields with `#[serde(default)]`.

use std::{sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};

use super::{
    Frontend,
    connection::{Connection, Export, Phase},
    session::Session,
};
use crate::{
    Access, ConnectionId, ConnectionNumber, Departure, Epoch, Incarnation, MachineId, NodeId,
    NumberedConnection, SessionId, SnapshotId, VolumeConfig, context::Context,
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SavedFrontend {
    node: NodeId,
    machine: MachineId,
    incarnation: Incarnation,
    sessions: Vec<SavedSession>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct SavedSession {
    pub id: SessionId,
    pub config: Arc<VolumeConfig>,
    pub is_deleted: bool,
    pub epoch: Option<Epoch>,
    pub relay: Option<NodeId>,
    /// `config` came from the controller of `epoch`.
    pub has_status: bool,
    pub report_sequence: u64,
    pub read_count: u64,
    pub write_count: u64,
    pub connections: Vec<SavedConnection>,
    pub departures: Vec<SavedDeparture>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct SavedConnection {
    id: u64,
    identity: NumberedConnection,
    client_key: u64,
    is_deleted: bool,
    has_sent_write: bool,
    has_held_role: bool,
    is_draining: bool,
    #[serde(default)]
    snapshot: Option<SnapshotId>,
    #[serde(default)]
    disconnected_sibling: Option<ConnectionNumber>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct SavedDeparture {
    pub departure: Departure,
    pub has_claim: bool,
    pub is_reported: bool,
}

impl SavedConnection {
    /// Returns `None` unless the connection takes requests. One that waits for a new number is saved
    /// with its old one, and its next write asks again.
    pub fn new(id: ConnectionId, connection: &Connection) -> Option<Self> {
        let Connection {
            identity,
            phase,
            client_key,
            has_sent_write,
            has_held_role,
            is_draining,
            disconnected_sibling,
            export: _,
        } = connection.clone();
        (!matches!(phase, Phase::Opening { .. } | Phase::Closing)).then_some(Self {
            id: id.0,
            identity,
            client_key,
            is_deleted: phase == Phase::Deleted,
            has_sent_write,
            has_held_role,
            is_draining,
            snapshot: connection.get_snapshot(),
            disconnected_sibling,
        })
    }

    /// The session's next config gives the connection its access.
    pub fn restore(self) -> (ConnectionId, Connection) {
        let Self { identity, client_key, has_sent_write, has_held_role, is_draining, .. } = self;
        let phase = if self.is_deleted { Phase::Deleted } else { Phase::Open(Access::Claim) };
        let export = self.snapshot.map_or(Export::Volume, Export::Snapshot);
        let connection = Connection {
            export,
            identity,
            phase,
            client_key,
            has_sent_write,
            has_held_role,
            is_draining,
            disconnected_sibling: self.disconnected_sibling,
        };
        (ConnectionId(self.id), connection)
    }
}

impl Frontend {
    pub fn is_quiescent(&self) -> bool {
        self.sessions.values().all(Session::is_quiescent)
    }

    pub fn has_orphaned_writes(&self) -> bool {
        self.sessions.values().any(Session::has_orphaned_writes)
    }

    pub fn find_oldest_pieces(&self) -> Option<(Duration, usize)> {
        self.sessions.values().filter_map(Session::find_oldest_pieces).min()
    }

    pub fn has_connection(&self, id: ConnectionId) -> bool {
        self.connections.contains_key(&id)
    }

    pub fn save(&self, context: &Context) -> SavedFrontend {
        SavedFrontend {
            node: context.id,
            machine: context.machine,
            incarnation: context.frontend_incarnation,
            sessions: self.sessions.values().map(Session::save).collect(),
        }
    }

    pub fn restore(&mut self, context: &mut Context, saved: SavedFrontend) {
        if (saved.node, saved.machine) != (context.id, context.machine) {
            return;
        }
        context.frontend_incarnation = saved.incarnation;
        for session in saved.sessions {
            let volume = session.config.volume;
            let ids = session.connections.iter().map(|it| (ConnectionId(it.id), volume));
            self.connections.extend(ids);
            self.sessions.insert(volume, Session::restore(context, session));
            self.mark_dirty(volume);
        }
    }
}
