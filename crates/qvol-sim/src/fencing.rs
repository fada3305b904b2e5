//! Checks the invariants of the writer role, and derives from them by when each write must have
//! taken effect, if it ever does.
//!
//! A plain linearizability check lets an unanswered write land at any later time, so it would accept
//! a zombie that overwrites its successor.

use std::collections::BTreeMap;

use qvol_core::{ConnectionId, IoError, Refusal, VolumeId};

use crate::{
    ClientIndex, Outcome, Request,
    commands::{CommandKind, IssuedCommand},
    history::{History, Tick},
};

/// A write that takes effect before `deadline` or, unless it is certain, never.
#[derive(Clone, Copy)]
pub(crate) struct BoundedWrite<'a> {
    pub request: &'a Request,
    pub deadline: Tick,
    pub is_certain: bool,
}

/// A write that was sent, and its connection.
type SentWrite<'a> = (&'a Request, ConnectionId);

/// The writer rules, applied to the requests of one volume.
pub(crate) struct Fencing<'a> {
    history: &'a History,
    volume: VolumeId,
    /// In the order of their acknowledgements.
    acknowledged: Vec<SentWrite<'a>>,
    /// When each client, and each connection, first had a write acknowledged.
    first_client_writes: BTreeMap<ClientIndex, Tick>,
    first_connection_writes: BTreeMap<ConnectionId, Tick>,
    /// When each client sent its first request. A guest's memory is valid from then.
    first_requests: BTreeMap<ClientIndex, Tick>,
}

impl<'a> Fencing<'a> {
    pub fn new(history: &'a History, volume: VolumeId) -> Self {
        let mut acknowledged = Vec::from_iter(history.list_sent_writes(volume));
        acknowledged.retain(|(write, _)| write.outcome == Some(Outcome::Written));
        acknowledged.sort_by_key(|(write, _)| write.ticks.end);
        // Of equal keys, a map keeps the last.
        let writes = acknowledged.iter().rev();
        let requests = history.requests.iter().filter(|request| request.volume == volume);
        let mut starts = Vec::from_iter(requests.map(|it| (it.client, it.ticks.start)));
        starts.sort_by_key(|(_, tick)| std::cmp::Reverse(*tick));
        Self {
            history,
            volume,
            first_client_writes: writes.clone().map(|(it, _)| (it.client, it.ticks.end)).collect(),
            first_connection_writes: writes.map(|(it, id)| (*id, it.ticks.end)).collect(),
            first_requests: starts.into_iter().collect(),
            acknowledged,
        }
    }

    fn is_same_group(&self, first: ConnectionId, second: ConnectionId) -> bool {
        let get_group = |id| {
            let identity = self.history.get_identity(id);
            let tag = identity.is_tcp.then_some((identity.machine, identity.suffix));
            let is_shared = !identity.has_id() && (!identity.is_tcp || identity.suffix != 0);
            is_shared.then_some((self.history.get_connection(id).node, tag))
        };
        first == second || (get_group(first).is_some() && get_group(first) == get_group(second))
    }

    /// Returns the end of the first write to be acknowledged that started after `tick`, on a
    /// connection that `is_eligible` accepts.
    fn find_later_write(
        &self,
        tick: Tick,
        is_eligible: impl Fn(ConnectionId) -> bool,
    ) -> Option<Tick> {
        let start = self.acknowledged.partition_point(|(write, _)| write.ticks.end < tick);
        let mut later = self.acknowledged[start..].iter();
        let found = later.find(|(write, id)| write.ticks.start > tick && is_eligible(*id));
        found.map(|(write, _)| write.ticks.end)
    }

    fn list_fencing_commands(&self) -> impl Iterator<Item = &'a IssuedCommand> {
        self.history.commands.list_effective(self.volume).filter(|command| command.may_fence())
    }

    /// Whether `command` has fenced the client of connection `id` for good.
    fn is_fenced_by(&self, id: ConnectionId, command: &IssuedCommand) -> bool {
        let (client, identity) =
            (self.history.get_connection(id).client, self.history.get_identity(id));
        let is_earlier = |tick: Option<&Tick>| tick.is_some_and(|tick| *tick < command.started_at);
        match command.kind {
            CommandKind::Handover if identity.is_guest() => self.is_revoked_by(client, command),
            CommandKind::FenceWriter if identity.is_guest() => {
                is_earlier(self.first_client_writes.get(&client))
            }
            // A tool releases the role with its connection, and over TCP also with another one.
            CommandKind::Handover | CommandKind::FenceWriter => {
                is_earlier(self.first_connection_writes.get(&id))
                    && (identity.is_process() || self.history.list_connections(client).count() == 1)
            }
            _ => false,
        }
    }

    /// Whether `client`, or a guest that has migrated to it, had the volume open before `handover`.
    fn is_revoked_by(&self, client: ClientIndex, handover: &IssuedCommand) -> bool {
        let mut connections = self.history.list_connections(client);
        connections.any(|connection| connection.handshake.end < handover.started_at)
            || self
                .history
                .get_client(client)
                .source
                .is_some_and(|it| self.is_revoked_by(it, handover))
    }

    fn find_fence(&self, id: ConnectionId) -> Option<Tick> {
        let commands =
            self.list_fencing_commands().filter(|it| it.is_done && self.is_fenced_by(id, it));
        commands.map(|command| command.decided_at).min()
    }

    /// The write of a closed connection cannot follow a write outside its group, nor one of a
    /// connection that opened after the node had seen the close.
    fn find_overtaking_write(&self, (write, id): SentWrite) -> Option<Tick> {
        let was_held = self.history.get_connection(id).was_held;
        self.find_later_write(write.ticks.end, |other| {
            let is_opened_later =
                self.history.get_connection(other).handshake.start > write.ticks.end;
            !self.is_same_group(id, other) || (is_opened_later && !was_held)
        })
    }

    /// Returns each write that was sent to the volume, with its deadline.
    pub fn list_bounded_writes(&self) -> Vec<BoundedWrite<'a>> {
        let mut fences = BTreeMap::new();
        let bound_write = |(request, id): SentWrite<'a>| {
            let end = match request.outcome {
                Some(Outcome::Abandoned) => self.find_overtaking_write((request, id)),
                _ => Some(request.ticks.end),
            };
            let fence = *fences.entry(id).or_insert_with(|| self.find_fence(id));
            let deadline = end.into_iter().chain(fence).min().unwrap_or(Tick::MAX);
            BoundedWrite {
                request,
                deadline,
                is_certain: request.outcome == Some(Outcome::Written),
            }
        };
        self.history.list_sent_writes(self.volume).map(bound_write).collect()
    }

    /// Returns from when the memory of `guest` lacks another client's write.
    fn find_outdated_tick(&self, guest: ClientIndex) -> Option<Tick> {
        let valid_at = *self.first_requests.get(&guest)?;
        let record = self.history.get_client(guest);
        let inherited = record.source.and_then(|it| self.find_outdated_tick(it));
        // Two TCP guests with one name and address are one client.
        let is_other = |id| {
            let (other, identity) =
                (self.history.get_connection(id).client, self.history.get_identity(id));
            other != guest && !(identity.is_tcp && identity == record.identity)
        };
        let by_guest = self.find_later_write(valid_at, |id| {
            is_other(id) && self.history.get_identity(id).is_guest()
        });
        // Until a volume has a guest ID, its guests are only readers, and a tool may write beside them.
        let by_tool = self
            .first_client_writes
            .get(&guest)
            .and_then(|tick| self.find_later_write(*tick, is_other));
        [inherited.filter(|tick| *tick < valid_at), by_guest, by_tool].into_iter().flatten().min()
    }

    /// Returns when `guest` was first refused after `tick`.
    fn find_displacement(&self, guest: ClientIndex, tick: Tick) -> Option<Tick> {
        let record = self.history.get_client(guest);
        let id = record.identity.build_client_id(guest);
        // Its own earlier connection may still seem open.
        let refusals = record.refusals.iter().filter(|(_, refusal)| {
            !matches!(refusal, Refusal::InUse(it) | Refusal::Unreachable(it) if it.client.may_be(&id))
        });
        let failures = self.history.requests.iter().filter(|request| {
            request.client == guest && request.outcome == Some(Outcome::Failed(IoError::NotWriter))
        });
        let ticks = refusals.map(|(tick, _)| *tick).chain(failures.map(|it| it.ticks.end));
        ticks.filter(|other| *other > tick).min()
    }

    /// Whether a destination of `guest` has sent a write before `tick`, under a declaration that
    /// followed the start of the guest's first handshake. That can precede the guest's first request.
    fn has_migrated(&self, guest: ClientIndex, tick: Tick) -> bool {
        let Some(connection) = self.history.list_connections(guest).next() else { return false };
        let mut writes = self.history.list_sent_writes(self.volume).map(|(write, _)| write);
        writes.any(|write| {
            write.ticks.start < tick
                && self.history.get_client(write.client).source == Some(guest)
                && self.list_fencing_commands().any(|command| {
                    command.kind == CommandKind::Migration
                        && (connection.handshake.start..write.ticks.start)
                            .contains(&command.started_at)
                })
        })
    }

    /// Fails if a guest has written with outdated memory, or has lost the role without a command.
    pub fn check_guests(&self) -> Result<(), String> {
        let is_guest = |client| self.history.get_client(client).identity.is_guest();
        for (&guest, &first_write) in
            self.first_client_writes.iter().filter(|(it, _)| is_guest(**it))
        {
            let outdated_at = self.find_outdated_tick(guest).unwrap_or(Tick::MAX);
            let mut writes = self.acknowledged.iter().map(|(write, _)| write);
            if let Some(write) =
                writes.find(|it| it.client == guest && it.ticks.start > outdated_at)
            {
                return Err(format!("a guest with outdated memory wrote {write:?}"));
            }
            if let Some(tick) = self.find_displacement(guest, first_write)
                && !(self.list_fencing_commands())
                    .any(|it| it.started_at < tick && it.decided_at > self.first_requests[&guest])
                && !self.has_migrated(guest, tick)
            {
                return Err(format!("client{guest} was displaced without a command"));
            }
        }
        Ok(())
    }
}

impl History {
    pub(crate) fn list_sent_writes(&self, volume: VolumeId) -> impl Iterator<Item = SentWrite<'_>> {
        let writes = self.requests.iter();
        let writes = writes.filter(move |write| write.volume == volume && write.access.is_write());
        writes.filter_map(|write| Some((write, write.connection?)))
    }

    /// Whether anything before `tick` can have kept the writer role from `client`.
    pub(crate) fn has_rival(&self, volume: VolumeId, client: ClientIndex, tick: Tick) -> bool {
        let mut writes = self.list_sent_writes(volume).filter(|write| write.0.ticks.start < tick);
        let first_node = self.list_connections(client).next().map(|connection| connection.node);
        let has_id = self.get_client(client).identity.has_id();
        writes.any(|(write, id)| {
            write.client != client || !(has_id || Some(self.get_connection(id).node) == first_node)
        }) || self.commands.list_effective(volume).any(|it| it.may_fence() && it.started_at < tick)
    }
}
