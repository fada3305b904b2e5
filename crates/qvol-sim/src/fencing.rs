//! Derives from the fencing rules by when each write must have taken effect, if it ever does.
//!
//! A plain linearizability check lets an unanswered write land at any later time, so it would accept
//! a zombie that overwrites its successor.

use std::{collections::BTreeMap, ops::Range};

use qvol_core::{ConnectionId, VolumeId};

use crate::{
    ClientIndex, Outcome, Request,
    commands::{CommandKind, IssuedCommand},
    history::{History, Tick},
};

/// What a fence applies to: a client and, unless it has an ID, how often it has chosen to reconnect.
/// A plain client that closes its connection gives up the role or the fence.
type Holder = (ClientIndex, usize);

/// A write that takes effect before `deadline` or, unless it is certain, never.
#[derive(Clone, Copy)]
pub(crate) struct BoundedWrite<'a> {
    pub request: &'a Request,
    pub deadline: Tick,
    pub is_certain: bool,
}

/// A write that was sent, and its connection.
type SentWrite<'a> = (&'a Request, ConnectionId);

/// The fencing rules, applied to the writes of one volume.
struct Fencing<'a> {
    history: &'a History,
    /// In the order of their acknowledgements.
    acknowledged: Vec<SentWrite<'a>>,
    /// Those that may have taken effect.
    handovers: Vec<&'a IssuedCommand>,
    /// Each range starts before the holder lost the role to another, and ends after that.
    displacements: BTreeMap<Holder, Vec<Range<Tick>>>,
}

impl<'a> Fencing<'a> {
    fn new(history: &'a History, volume: VolumeId) -> Self {
        let mut acknowledged = Vec::from_iter(history.list_sent_writes(volume));
        acknowledged.retain(|(write, _)| write.outcome == Some(Outcome::Written));
        acknowledged.sort_by_key(|(write, _)| write.ticks.end);
        let handovers = history.list_handovers(volume).collect();
        let mut fencing = Self { history, acknowledged, handovers, displacements: BTreeMap::new() };
        fencing.displacements = fencing.list_displacements();
        fencing
    }

    fn get_holder(&self, id: ConnectionId) -> Holder {
        let connection = self.history.get_connection(id);
        let is_plain = !self.history.get_identity(id).has_id();
        (connection.client, if is_plain { connection.earlier_hang_up_count } else { 0 })
    }

    /// Only one client with an ID, or the plain clients of one frontend, hold the role at a time.
    fn may_share_role(&self, first: ConnectionId, second: ConnectionId) -> bool {
        let is_plain = |id| !self.history.get_identity(id).has_id();
        let get_node = |id| self.history.get_connection(id).node;
        self.get_holder(first) == self.get_holder(second)
            || (is_plain(first) && is_plain(second) && get_node(first) == get_node(second))
    }

    /// Returns the first write to be acknowledged that started after `tick`, on a connection that
    /// `is_eligible` accepts.
    fn find_successor(
        &self,
        tick: Tick,
        is_eligible: impl Fn(ConnectionId) -> bool,
    ) -> Option<&'a Request> {
        let start = self.acknowledged.partition_point(|(write, _)| write.ticks.end < tick);
        let mut later = self.acknowledged[start..].iter();
        later.find(|(write, id)| write.ticks.start > tick && is_eligible(*id)).map(|found| found.0)
    }

    fn list_displacements(&self) -> BTreeMap<Holder, Vec<Range<Tick>>> {
        let mut displacements: BTreeMap<_, Vec<Range<Tick>>> = BTreeMap::new();
        for (write, id) in &self.acknowledged {
            let known = displacements.entry(self.get_holder(*id)).or_default();
            if known.last().is_some_and(|last| write.ticks.end < last.start) {
                continue;
            }
            let successor =
                self.find_successor(write.ticks.end, |other| !self.may_share_role(*id, other));
            let handovers = self.handovers.iter().filter(|handover| {
                handover.is_done
                    && handover.started_at > write.ticks.end
                    && !self.may_name(handover, write.client)
            });
            let handovers = handovers.map(|handover| handover.started_at..handover.decided_at);
            let candidates = handovers.chain(successor.map(|successor| successor.ticks.clone()));
            let first = candidates.min_by_key(|ticks| ticks.end);
            known.push(first.unwrap_or(Tick::MAX..Tick::MAX));
        }
        displacements
    }

    fn may_name(&self, handover: &IssuedCommand, client: ClientIndex) -> bool {
        match &handover.kind {
            CommandKind::Handover { client: Some(named), .. } => {
                *named == self.history.get_client(client).identity.build_client_id(client)
            }
            CommandKind::Handover { to: Some(to), .. } => {
                let mut connections = self.history.list_connections(client);
                connections.any(|other| {
                    other.node_id == *to && other.handshake.start < handover.decided_at
                })
            }
            _ => false,
        }
    }

    /// A displaced holder stays fenced, unless a later handover names its client.
    fn find_fence(&self, (write, id): SentWrite) -> Option<Tick> {
        let is_lifted = |displacement: &Range<Tick>| {
            self.handovers.iter().any(|handover| {
                handover.decided_at > displacement.start
                    && (handover.started_at < write.ticks.end
                        || write.outcome == Some(Outcome::Abandoned))
                    && self.may_name(handover, write.client)
            })
        };
        let displacements = self.displacements.get(&self.get_holder(id))?.iter();
        displacements.filter(|ticks| !is_lifted(ticks)).map(|ticks| ticks.end).min()
    }

    /// The write of a closed connection cannot follow a write that had to wait for its outcome.
    fn find_overtaking_write(&self, (write, id): SentWrite) -> Option<Tick> {
        let connection = self.history.get_connection(id);
        let must_wait = |other_id| {
            let other = self.history.get_connection(other_id);
            let is_opened_later = other.handshake.start > write.ticks.end;
            // A node cannot know of a held hang-up. Connection numbers or a probe must order the two.
            match (connection.was_held, self.history.get_identity(id).has_id()) {
                (true, true) => {
                    other.client != connection.client
                        || other.handshake.start > connection.handshake.end
                }
                (true, false) => {
                    is_opened_later
                        || other.node != connection.node
                        || !self.may_share_role(id, other_id)
                }
                (false, _) => is_opened_later || !self.may_share_role(id, other_id),
            }
        };
        self.find_successor(write.ticks.end, must_wait).map(|successor| successor.ticks.end)
    }

    fn get_deadline(&self, write: SentWrite) -> Tick {
        let end = match write.0.outcome {
            Some(Outcome::Abandoned) => self.find_overtaking_write(write),
            _ => Some(write.0.ticks.end),
        };
        end.into_iter().chain(self.find_fence(write)).min().unwrap_or(Tick::MAX)
    }
}

impl History {
    pub(crate) fn list_sent_writes(&self, volume: VolumeId) -> impl Iterator<Item = SentWrite<'_>> {
        let writes = self.requests.iter();
        let writes = writes.filter(move |write| write.volume == volume && write.access.is_write());
        writes.filter_map(|write| Some((write, write.connection?)))
    }

    /// Returns each write that was sent to `volume`, with its deadline.
    pub(crate) fn list_bounded_writes(&self, volume: VolumeId) -> Vec<BoundedWrite<'_>> {
        let fencing = Fencing::new(self, volume);
        let bound_write = |(request, id)| BoundedWrite {
            request,
            deadline: fencing.get_deadline((request, id)),
            is_certain: request.outcome == Some(Outcome::Written),
        };
        self.list_sent_writes(volume).map(bound_write).collect()
    }

    pub(crate) fn list_handovers(&self, volume: VolumeId) -> impl Iterator<Item = &IssuedCommand> {
        let commands = self.commands.list_effective(volume);
        commands.filter(|command| matches!(command.kind, CommandKind::Handover { .. }))
    }

    /// Whether anything before `tick` can have taken the writer role from `client`.
    pub(crate) fn has_rival(&self, volume: VolumeId, client: ClientIndex, tick: Tick) -> bool {
        let mut writes = self.list_sent_writes(volume).filter(|write| write.0.ticks.start < tick);
        let first_node = self.list_connections(client).next().map(|connection| connection.node);
        let has_id = self.get_client(client).identity.has_id();
        writes.any(|(write, id)| {
            write.client != client || !(has_id || Some(self.get_connection(id).node) == first_node)
        }) || self.list_handovers(volume).any(|handover| handover.started_at < tick)
            || self.commands.find_recovery(volume).is_some()
    }
}
