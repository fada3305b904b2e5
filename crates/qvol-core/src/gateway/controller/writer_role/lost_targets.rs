//! Remembers the writer's possible TCP targets whose records have ended, and how the connections of
//! possible targets have ended. After a reset or a timeout, a client can still receive the guest.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use super::records::find_state;
use crate::{
    AbsentClients, ClientId, ClientState, Exemption, NodeId, Reader, SessionId, VolumeConfig,
    protocol::writer::MAX_READER_COUNT,
};

/// How long a migration is assumed to continue after its target has lost its connection. The crash
/// of its host looks the same, and must not leave a fence when the writer fails much later.
pub(super) const RETENTION_TIME: Duration = Duration::from_secs(60);

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct LostTargets {
    /// Each record with the time of its end, oldest first.
    records: VecDeque<(Reader, Duration)>,
    /// The answers about the clients of [`Self::list_tracked_clients`] since their last connection.
    states: BTreeMap<ClientId, ClientState>,
}

impl LostTargets {
    /// Call this when `draft` is proposed as the successor of `config`.
    pub(super) fn record_change(
        &mut self,
        now: Duration,
        config: &VolumeConfig,
        draft: &VolumeConfig,
    ) {
        let writers = config.list_writing_clients();
        for reader @ Reader { client, .. } in &config.readers {
            if client.is_remote()
                && !reader.is_unseen
                && writers.iter().any(|it| client.may_be_target_of(it))
                && !has_target_record(draft, client)
            {
                self.records.retain(|(other, _)| other.client != *client);
                if self.records.len() >= MAX_READER_COUNT {
                    self.records.pop_front();
                }
                self.records.push_back((reader.clone(), now));
            }
        }
        let is_same_writer = writers == draft.list_writing_clients();
        self.records.retain(|(it, _)| is_same_writer && !has_target_record(draft, &it.client));
        self.states = (self.list_tracked_clients(draft))
            .filter_map(|(client, _)| Some((client.clone(), *self.states.get(client)?)))
            .collect();
    }

    /// Returns the clients of `records`, and the TCP clients with a conditional fence, unless `config`
    /// records them as targets.
    fn list_tracked_clients<'a>(
        &'a self,
        config: &'a VolumeConfig,
    ) -> impl Iterator<Item = (&'a ClientId, SessionId)> {
        let fenced = (config.fenced_clients.iter())
            .filter(|it| it.client.is_remote() && it.exemption != Exemption::None)
            .filter_map(|it| Some((&it.client, it.attachment?)));
        let lost = self.records.iter().map(|(it, _)| (&it.client, it.attachment));
        lost.chain(fenced).filter(|(client, _)| !has_target_record(config, client))
    }

    pub(super) fn record_answer(
        &mut self,
        config: &VolumeConfig,
        frontend: NodeId,
        absent: &AbsentClients,
    ) {
        let answers = self.list_tracked_clients(config).filter_map(|(client, attachment)| {
            Some((client.clone(), find_state(absent, frontend, client, attachment)?))
        });
        for (client, state) in Vec::from_iter(answers) {
            let known_state = self.states.entry(client).or_insert(state);
            // A frontend that restarts forgets how the connection has ended.
            if state != ClientState::Unknown {
                *known_state = state;
            }
        }
    }

    /// Whether `client` is known to have closed its connection. A proxy can do that for a running client.
    pub(super) fn has_closed(&self, client: &ClientId) -> bool {
        self.states.get(client) == Some(&ClientState::Disconnected)
    }

    /// Whether `client` is known to have lost its connection without closing it.
    pub(super) fn was_reset(&self, client: &ClientId) -> bool {
        matches!(self.states.get(client), Some(ClientState::Reset | ClientState::Running))
    }

    /// Returns the records that ended at or after `time`, except of clients that closed their connections.
    pub(super) fn list_since(&self, time: Duration) -> impl Iterator<Item = &Reader> {
        (self.records.iter())
            .filter(move |(reader, lost_at)| *lost_at >= time && !self.has_closed(&reader.client))
            .map(|(reader, _)| reader)
    }

    pub(super) fn list_reset_since(&self, time: Duration) -> impl Iterator<Item = &Reader> {
        self.list_since(time).filter(|it| self.was_reset(&it.client))
    }

    pub(super) fn list_unchecked_since(&self, time: Duration) -> impl Iterator<Item = &Reader> {
        self.list_since(time).filter(|it| !self.states.contains_key(&it.client))
    }
}

fn has_target_record(config: &VolumeConfig, client: &ClientId) -> bool {
    config.readers.iter().any(|it| !it.is_unseen && it.client == *client)
}
