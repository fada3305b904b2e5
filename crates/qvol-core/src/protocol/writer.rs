//! The writer and the fenced clients as a config records them, and what frontends ask about them.

use std::{ops::RangeInclusive, time::Duration};

use serde::{Deserialize, Deserializer, Serialize};

use crate::{AttachmentId, AttachmentReport, ClientId, Epoch, MachineId, VolumeConfig};

/// A fence is never dropped for room. A displacement that would exceed this count is refused.
pub const MAX_FENCE_COUNT: usize = 1024;
/// Bounds the clients that share the role, and each list in an attachment's report.
pub(crate) const MAX_CLIENT_COUNT: usize = 256;
/// One recorded reader suffices to refuse a delete. When it leaves, another is recorded.
pub(crate) const MAX_READER_COUNT: usize = 16;
/// The oldest beyond this count is applied to all clients.
const MAX_CLIENT_FLOOR_COUNT: usize = 8;

/// Orders the connections of clients with an ID: a handshake that starts after another has ended
/// gets a higher number. The default is below every issued number.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct ConnectionNumber {
    pub epoch: Epoch,
    pub counter: u64,
}

/// The holder of the writer role, which may have no connection at present.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Writer {
    /// The only attachment whose writes are admitted.
    pub attachment: AttachmentId,
    /// One client with an ID, or clients without. A config of 0.1.0 can list several with an ID.
    pub clients: Vec<ClientId>,
    /// That of `attachment`.
    #[serde(default)]
    pub machine: MachineId,
    /// The writing connection of a client with an ID.
    #[serde(default)]
    pub connection: ConnectionNumber,
    /// The `writer_generation` that last changed `attachment` or `connection`, or displaced a
    /// client. A write that was sent under an earlier one is not admitted.
    #[serde(default)]
    pub grant: u64,
    /// The client got the role when a writer with its ID left, and has not written. It may be a
    /// migration's target, or only a reader.
    #[serde(default)]
    pub is_provisional: bool,
}

/// A client that uses the volume without the role. It may have no connection at present.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Reader {
    pub client: ClientId,
    pub attachment: AttachmentId,
    /// Its frontend has restarted, and has no sign of it. It is then no target of a migration.
    #[serde(default)]
    pub is_unseen: bool,
}

impl Reader {
    /// Whether `report` shows the client. One without an ID ends with a frontend that stops.
    pub(crate) fn is_confirmed_by(&self, report: &AttachmentReport) -> bool {
        (self.client.has_id() || !report.is_stopping)
            && report.clients.iter().any(|other| other.client.may_be(&self.client))
    }
}

/// No connection of `client` at or below `number` writes.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ClientFloor {
    /// `None` stands for every client that may be behind a proxy.
    client: Option<ClientId>,
    number: ConnectionNumber,
}

impl ClientFloor {
    fn applies_to(&self, client: &ClientId) -> bool {
        self.client.as_ref().map_or_else(|| client.get_process().is_none(), |it| it.may_be(client))
    }
}

impl Writer {
    pub fn has_client(&self, client: &ClientId) -> bool {
        self.clients.iter().any(|member| member.may_be(client))
    }
}

/// A former writer, whose cache may be outdated, and whose requests therefore fail.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Fence {
    pub client: ClientId,
    /// Through which the client wrote. 0.1.0 did not record it.
    pub attachment: Option<AttachmentId>,
    /// Those on which NBD_CMD_DISC ends the fence. On an earlier one it can be a delayed request,
    /// and on a later one that of another process with the same identity.
    pub connections: RangeInclusive<ConnectionNumber>,
    #[serde(default)]
    pub kind: FenceKind,
    /// Nobody has held the role since, so the guest's cache is not outdated yet.
    #[serde(default)]
    pub is_current: bool,
    /// A fence with an exemption is of the kind `WritesOnly`.
    #[serde(default)]
    pub exemption: Exemption,
    /// Its frontend has no sign of the client, so a target that connects now does not come from it.
    #[serde(default)]
    pub is_unseen: bool,
    /// A possible target has connected without inheriting the fence, because its frontend did not answer.
    #[serde(default)]
    pub has_target: bool,
}

/// What lifts an inherited fence whose client may equally be the writer's own target. The strictest is first.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub enum Exemption {
    #[default]
    None,
    /// A writer with the client's ID sends NBD_CMD_DISC.
    WriterDisconnects,
    /// It does that, or is connected and idle after the client's claim.
    WriterYields,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum FenceKind {
    /// A former writer.
    #[default]
    Displaced,
    /// A former writer whose guest has migrated. Nobody inherits the fence while that guest has the role.
    Migrated,
    /// The client never wrote, and may be the target of a fenced client's migration.
    Inherited,
    /// As `Inherited`, but it may also be a reader from before the fence. Its first write decides.
    WritesOnly,
}

impl Fence {
    /// For a former writer whose connections are unknown.
    fn new(client: ClientId, attachment: Option<AttachmentId>) -> Self {
        Self {
            client,
            attachment,
            connections: Self::NO_CONNECTIONS,
            kind: FenceKind::Displaced,
            is_current: false,
            exemption: Exemption::None,
            is_unseen: false,
            has_target: false,
        }
    }

    /// Whether the client's requests fail.
    pub fn is_in_effect(&self) -> bool {
        match self.kind {
            FenceKind::Displaced | FenceKind::Migrated => true,
            FenceKind::Inherited => !self.is_current,
            FenceKind::WritesOnly => false,
        }
    }

    const NO_CONNECTIONS: RangeInclusive<ConnectionNumber> = {
        let epoch = Epoch { number: 0, node: crate::NodeId(0), incarnation: crate::Incarnation(0) };
        let number = ConnectionNumber { epoch, counter: 0 };
        number..=number
    };
}

/// Leaves default values and `last_process` out of the stored JSON, because a record must
/// stay under half of the WAL.
pub(crate) fn serialize_fences<S: serde::Serializer>(
    fences: &[Fence],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    fn is_default<T: Default + PartialEq>(value: &&T) -> bool {
        **value == T::default()
    }
    #[derive(Serialize)]
    struct StoredFence<'a> {
        client: ClientId,
        attachment: &'a Option<AttachmentId>,
        connections: &'a RangeInclusive<ConnectionNumber>,
        #[serde(skip_serializing_if = "is_default")]
        kind: &'a FenceKind,
        #[serde(skip_serializing_if = "is_default")]
        is_current: &'a bool,
        #[serde(skip_serializing_if = "is_default")]
        exemption: &'a Exemption,
        #[serde(skip_serializing_if = "is_default")]
        is_unseen: &'a bool,
        #[serde(skip_serializing_if = "is_default")]
        has_target: &'a bool,
    }
    if !serializer.is_human_readable() {
        return fences.serialize(serializer);
    }
    serializer.collect_seq(fences.iter().map(
        |Fence {
             client,
             attachment,
             connections,
             kind,
             is_current,
             exemption,
             is_unseen,
             has_target,
         }| {
            let mut client = client.clone();
            if let ClientId::Labeled { last_process, .. } = &mut client {
                last_process.0 = None;
            }
            StoredFence {
                client,
                attachment,
                connections,
                kind,
                is_current,
                exemption,
                is_unseen,
                has_target,
            }
        },
    ))
}

/// Also accepts the stored JSON of 0.1.0, in which a fence is only its client.
pub(crate) fn deserialize_fences<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<Fence>, D::Error> {
    #[derive(Deserialize)]
    #[serde(untagged)]
    enum StoredFence {
        Fence(Fence),
        Client(ClientId),
    }
    if !deserializer.is_human_readable() {
        return Vec::deserialize(deserializer);
    }
    let convert_fence = |stored| match stored {
        StoredFence::Fence(fence) => fence,
        StoredFence::Client(client) => Fence::new(client, None),
    };
    Ok(Vec::deserialize(deserializer)?.into_iter().map(convert_fence).collect())
}

/// The writing and fenced clients of the volume that this one was recovered from, as a frontend last saw them.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct MissedWriters {
    /// Of that volume.
    pub writer_generation: u64,
    pub clients: Vec<ClientId>,
}

/// A client has a write waiting, and asks for the role.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Claim {
    pub client: ClientId,
    /// The default for a client without an ID.
    pub connection: ConnectionNumber,
    /// The export is a guest's, and a second guest could have this identity. So the claim counts as a
    /// reconnection only once the writing connection has ended.
    pub may_be_rival: bool,
}

/// A client with an ID sent NBD_CMD_DISC, or one without closed its last connection.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Departure {
    pub client: ClientId,
    /// The default for a client without an ID.
    pub connection: ConnectionNumber,
    /// The client sent NBD_CMD_DISC on a connection that held the role.
    pub is_writer_disconnect: bool,
    /// A lower bound of the time since the close.
    pub age: Duration,
}

impl Departure {
    pub(crate) fn ends_role(&self, attachment: AttachmentId, writer: &Writer) -> bool {
        writer.has_client(&self.client)
            && match self.client.has_id() {
                true => self.connection >= writer.connection,
                false => writer.attachment.frontend == attachment.frontend,
            }
    }

    /// A local process without an ID may have other connections, so only its exit ends its fence.
    pub(crate) fn ends_fence(&self, attachment: AttachmentId, fence: &Fence) -> bool {
        fence.client.may_be(&self.client)
            && match self.client.has_id() {
                true => fence.connections.contains(&self.connection),
                false => {
                    self.is_writer_disconnect
                        && self.client.is_remote()
                        && fence.attachment == Some(attachment)
                }
            }
    }

    /// Whether `config` records something that this departure through `attachment` ends.
    pub(crate) fn has_effect(&self, attachment: AttachmentId, config: &VolumeConfig) -> bool {
        config.writer.as_ref().is_some_and(|writer| self.ends_role(attachment, writer))
            || config.fenced_clients.iter().any(|fence| self.ends_fence(attachment, fence))
    }
}

impl VolumeConfig {
    /// Whether a client holds the writer role, connected or not.
    pub fn has_writer(&self) -> bool {
        self.writer.is_some()
    }

    pub fn list_writing_clients(&self) -> &[ClientId] {
        self.writer.as_ref().map_or(&[], |writer| &writer.clients)
    }

    /// Whether the requests of `client` fail.
    pub fn is_fenced(&self, client: &ClientId) -> bool {
        self.fenced_clients.iter().any(|fence| fence.is_in_effect() && fence.client.may_be(client))
    }

    /// Returns the fence of `client`, even if it is not in effect.
    pub(crate) fn find_fence(&self, client: &ClientId) -> Option<&Fence> {
        self.fenced_clients.iter().find(|fence| fence.client.may_be(client))
    }

    pub(crate) fn get_client_floor(&self, client: &ClientId) -> ConnectionNumber {
        let floors = self.client_floors.iter().filter(|floor| floor.applies_to(client));
        floors.map(|floor| floor.number).max().unwrap_or_default()
    }

    /// Whether connection `number` of a `client` with an ID can no longer claim the role.
    pub(crate) fn is_superseded(&self, client: &ClientId, number: ConnectionNumber) -> bool {
        number <= self.connection_floor.max(self.get_client_floor(client))
    }

    /// `number` is the last that was issued. See [`ClientFloor`] for `client`.
    pub(crate) fn raise_client_floor(
        &mut self,
        client: Option<ClientId>,
        number: ConnectionNumber,
    ) {
        self.client_floors.retain(|floor| floor.client != client);
        self.client_floors.push(ClientFloor { client, number });
        let writers = self.list_writing_clients();
        let is_other = |floor: &ClientFloor| !writers.iter().any(|it| floor.applies_to(it));
        if self.client_floors.len() > MAX_CLIENT_FLOOR_COUNT
            && let Some(index) = self.client_floors.iter().position(is_other)
        {
            let oldest = self.client_floors.remove(index);
            self.connection_floor = self.connection_floor.max(oldest.number);
        }
    }

    /// Gives the role to `writer`, whose connection supersedes the older ones.
    pub(crate) fn set_writer(&mut self, writer: Writer) {
        if !writer.is_provisional {
            self.connection_floor = self.connection_floor.max(writer.connection);
        }
        self.client_floors.retain(|floor| {
            let is_own = |client: &ClientId| client.has_id() && floor.applies_to(client);
            floor.number > self.connection_floor
                && !(floor.client.is_some() && writer.clients.iter().any(is_own))
        });
        self.readers.retain(|reader| !writer.has_client(&reader.client));
        self.fenced_clients.retain(|it| it.is_in_effect() || !writer.has_client(&it.client));
        self.fenced_clients.iter_mut().for_each(|fence| fence.is_current = false);
        self.writer = Some(writer);
    }

    /// Returns the clients in `report` that should be recorded as readers, and are not.
    pub(crate) fn list_new_readers<'a>(
        &self,
        attachment: AttachmentId,
        report: &'a AttachmentReport,
    ) -> impl Iterator<Item = &'a ClientId> {
        let lasting = report.clients.iter().filter(|connected| connected.needs_record);
        lasting.map(|connected| &connected.client).filter(move |client| {
            let is_same = |it: &Reader| it.attachment == attachment && it.client.may_be(client);
            !(self.writer.as_ref().is_some_and(|writer| writer.has_client(client))
                || self.readers.iter().any(is_same)
                || self.is_fenced(client))
        })
    }

    /// Whether the guest of the writer or of a fenced client may migrate to `client`.
    pub(crate) fn may_be_target(&self, client: &ClientId) -> bool {
        let fenced = self.fenced_clients.iter().map(|fence| &fence.client);
        client.has_id()
            && self
                .list_writing_clients()
                .iter()
                .chain(fenced)
                .any(|it| client.may_be_target_of(it))
    }

    /// Whether a fence or the role may pass to the client of `reader`.
    pub(crate) fn is_target_record(&self, reader: &Reader) -> bool {
        !reader.is_unseen && self.may_be_target(&reader.client)
    }

    /// Whether `attachment`, which has sent `report`, may stop.
    pub(crate) fn has_recorded_clients(
        &self,
        attachment: AttachmentId,
        report: &AttachmentReport,
    ) -> bool {
        let has_lasting_readers_only = (self.readers.iter())
            .all(|reader| reader.attachment != attachment || reader.is_confirmed_by(report));
        let has_room_for = |client| {
            self.readers.len() < MAX_READER_COUNT
                || (self.may_be_target(client)
                    && !self.readers.iter().all(|it| self.is_target_record(it)))
        };
        has_lasting_readers_only
            && !self.list_new_readers(attachment, report).any(|it| it.has_id() && has_room_for(it))
    }

    /// Fences the recorded writer, if there is one, even beyond [`MAX_FENCE_COUNT`].
    pub fn fence_writer(&mut self) {
        self.writer_generation += 1;
        let last_connection = self.connection_floor;
        self.displace_writer(last_connection, |_| false);
    }

    /// Fences every client that `source` records, in a new volume that is made from it. The new
    /// volume numbers its connections afresh, so NBD_CMD_DISC ends none of these fences.
    pub fn inherit_fences(&mut self, source: &Self) {
        self.writer.clone_from(&source.writer);
        self.fenced_clients.clone_from(&source.fenced_clients);
        self.fence_writer();
        self.recovered_writer_generation = Some(source.writer_generation);
        self.connection_floor = ConnectionNumber::default();
        (self.client_floors, self.readers) = Default::default();
        for fence in &mut self.fenced_clients {
            (fence.connections, fence.is_current) = (Fence::NO_CONNECTIONS, false);
            fence.exemption = Exemption::None;
        }
    }

    /// Returns the clients of `source`, a config of `recovered_from`, if the recovery did not know it.
    pub(crate) fn find_missed_writers(&self, source: &Self) -> Option<MissedWriters> {
        let fenced =
            source.fenced_clients.iter().filter(|it| it.is_in_effect()).map(|it| &it.client);
        let clients = source.list_writing_clients().iter().chain(fenced).take(MAX_CLIENT_COUNT);
        let writer_generation = source.writer_generation;
        (writer_generation > self.recovered_writer_generation? && !source.is_deleted)
            .then(|| MissedWriters { writer_generation, clients: clients.cloned().collect() })
    }

    /// Fences `missed`, which the frontend of `attachment` has reported.
    pub(crate) fn fence_missed_writers(
        &mut self,
        attachment: AttachmentId,
        missed: &MissedWriters,
    ) {
        self.recovered_writer_generation = Some(missed.writer_generation);
        for client in &missed.clients {
            let is_writer = self.writer.as_ref().is_some_and(|writer| writer.has_client(client));
            if !is_writer && self.find_fence(client).is_none() {
                self.fenced_clients.push(Fence::new(client.clone(), Some(attachment)));
            }
        }
    }

    /// Removes the writer. Returns its clients for which `is_kept` holds, and fences the others.
    /// `last_connection` is the last number issued.
    pub(crate) fn displace_writer(
        &mut self,
        last_connection: ConnectionNumber,
        is_kept: impl Fn(&ClientId) -> bool,
    ) -> Vec<ClientId> {
        let Some(writer) = self.writer.take() else { return Vec::new() };
        let (kept, displaced): (Vec<_>, Vec<_>) = writer.clients.into_iter().partition(is_kept);
        self.fenced_clients.extend(displaced.into_iter().map(|client| Fence {
            connections: writer.connection..=last_connection,
            is_current: true,
            ..Fence::new(client, Some(writer.attachment))
        }));
        kept
    }

    /// Removes the writer's clients for which `is_removed` holds, and the writer with the last one.
    pub(crate) fn release_clients(&mut self, is_removed: impl Fn(&ClientId) -> bool) {
        self.writer.take_if(|writer| {
            writer.clients.retain(|client| !is_removed(client));
            writer.clients.is_empty()
        });
    }

    /// Identifies the writes that are admitted.
    pub(crate) fn get_grant(&self) -> Option<(AttachmentId, u64)> {
        self.writer.as_ref().map(|writer| (writer.attachment, writer.grant))
    }

    /// Whether a fenced client wrote through `attachment`.
    pub(crate) fn has_fence_on(&self, attachment: AttachmentId) -> bool {
        self.fenced_clients.iter().any(|fence| fence.attachment == Some(attachment))
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn build_stored_config() -> VolumeConfig {
        let mut json = serde_json::to_value(VolumeConfig::default()).unwrap();
        json.as_object_mut().unwrap().remove("connection_floor").unwrap();
        json["writer"] = json!({
            "attachment": {"frontend": "1", "incarnation": "2", "counter": 3},
            "clients": [{"Remote": {"address": "192.0.2.1", "label": "new"}}],
        });
        json["fenced_clients"] = json!([
            {"Process": {"boot_id": "boot/2", "pid": 1, "start_time": 3}},
            {"Labeled": {"boot_id": "boot", "label": "old"}},
        ]);
        serde_json::from_value(json).unwrap()
    }

    fn build_disconnect(client: &str) -> Departure {
        let connection = ConnectionNumber { epoch: Epoch::default(), counter: 1 };
        Departure {
            client: client.parse().unwrap(),
            connection,
            is_writer_disconnect: true,
            age: Duration::ZERO,
        }
    }

    #[test]
    fn a_config_of_0_1_0_keeps_its_writer_and_its_fences() {
        let config = build_stored_config();
        assert_eq!(config.list_writing_clients(), ["new@192.0.2.1".parse().unwrap()]);
        for client in ["boot/process,pid=1,ns=2,start=3,inode=4", "old@boot"] {
            assert!(config.is_fenced(&client.parse().unwrap()), "{client}");
            assert!(!build_disconnect(client).has_effect(AttachmentId::default(), &config));
        }
        assert!(build_disconnect("new@192.0.2.1").has_effect(AttachmentId::default(), &config));
        let stored = serde_json::to_string(&config).unwrap();
        assert_eq!(serde_json::from_str::<VolumeConfig>(&stored).unwrap(), config);
    }

    #[test]
    fn a_recovered_volume_fences_every_recorded_client() {
        let mut source = build_stored_config();
        source.connection_floor.counter = 9;
        let mut config = source.clone();
        config.inherit_fences(&source);
        assert_eq!((config.fenced_clients.len(), &config.writer), (3, &None));
        assert!(config.is_fenced(&source.list_writing_clients()[0]));
        assert!(!build_disconnect("new@192.0.2.1").has_effect(AttachmentId::default(), &config));
        assert_eq!(config.connection_floor, ConnectionNumber::default());
    }
}
