//! Who may write a volume, as its config records it. `docs/writer.md` states the rules.

mod refusal;
mod rules;
mod upgrade;

use std::net::IpAddr;

use serde::{Deserialize, Serialize};

pub use self::refusal::Refusal;
pub(crate) use self::{rules::WriterChange, upgrade::convert_stored_config};
use crate::{ClientId, ClientName, Epoch, GuestName, MachineId, Peer, SessionId};

/// A fence is never dropped for room. A change that would exceed this count is refused.
pub const MAX_FENCE_COUNT: usize = 512;
/// Bounds the tools that share the role, and each list in a session's report.
pub const MAX_CLIENT_COUNT: usize = 256;

/// A connection that asks after another has its number gets a higher one. The default is below
/// every issued number.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct ConnectionNumber {
    pub epoch: Epoch,
    pub counter: u64,
}

/// What the rules need to know of a connection.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct NumberedConnection {
    pub client: ClientId,
    pub number: ConnectionNumber,
    /// The `TAG` of a plain name. It has no effect on a Unix socket.
    pub tag: Option<String>,
}

impl NumberedConnection {
    pub fn get_group(&self) -> WritingGroup {
        match (&self.client.peer, &self.tag) {
            _ if !self.client.is_plain() => WritingGroup::Connection(self.number),
            (&Peer::Address(address), Some(tag)) => WritingGroup::Tag { address, tag: tag.clone() },
            (Peer::Address(_), None) => WritingGroup::Connection(self.number),
            _ => WritingGroup::UnixTools,
        }
    }
}

/// The connections of one session that write together.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum WritingGroup {
    Connection(ConnectionNumber),
    UnixTools,
    Tag { address: IpAddr, tag: String },
}

/// The only writes that the controller admits.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Grant {
    pub session: SessionId,
    pub group: WritingGroup,
    /// The [`WriterState::generation`] that made it. A write sent under an earlier one is not admitted.
    pub generation: u64,
}

/// A client, which may have no connection at present, and where it last had one.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ClientRecord {
    pub client: ClientId,
    pub session: SessionId,
    /// That of `session`. The default if an earlier release did not record it.
    pub machine: MachineId,
    pub connection: ConnectionNumber,
}

impl ClientRecord {
    /// Unlike [`ClientId::may_be`], this tells a guest from a tool with its ID and address. Only a tool's
    /// record without a connection can be a guest's, as that of a holder of 0.2.0 is.
    pub(crate) fn is_of_client(&self, client: &ClientId) -> bool {
        self.client.may_be(client)
            && (self.client.is_guest() == client.is_guest()
                || (client.is_guest() && self.connection == ConnectionNumber::default()))
    }
}

/// The declared destination of the holder's migration.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Successor {
    pub name: GuestName,
    /// `None` until the first client with `name` connects.
    pub record: Option<ClientRecord>,
}

/// Stands for the tools of `session` that have no [`ClientRecord`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct UnrecordedReaders {
    pub session: SessionId,
    /// One of them has an ID, so it may reconnect to the frontend's next start.
    pub has_id: bool,
}

/// A client with an ID sent NBD_CMD_DISC, or a plain tool closed its last connection.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Departure {
    pub client: ClientId,
    pub connection: ConnectionNumber,
    /// A plain tool sent NBD_CMD_DISC on a connection that had [`Access::Write`].
    pub is_writer_disconnect: bool,
}

impl Departure {
    fn ends_record(&self, session: SessionId, record: &ClientRecord, is_fence: bool) -> bool {
        let is_same_client = record.client.may_be(&self.client);
        is_same_client
            && match (&record.client.name, is_fence) {
                (ClientName::Plain, false) => record.session.frontend == session.frontend,
                // A plain Unix process may connect again, so only its exit ends its fence.
                (ClientName::Plain, true) => {
                    self.is_writer_disconnect
                        && self.client.is_remote()
                        && record.session == session
                }
                // On an earlier or a later connection, NBD_CMD_DISC may be that of another process.
                _ => self.connection == record.connection,
            }
    }
}

/// What a committed config lets a connection do, once its handshake has ended.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Access {
    Write,
    /// It may read. A write waits for the answer to a claim.
    Claim,
    /// Writes fail.
    ReadOnly(Refusal),
    /// Every request fails. The connection stays open, or its client would reconnect and resend.
    Refused(Refusal),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct WriterState {
    /// Counts the changes, except those that record a tool as a reader. Frontends compare and swap on it.
    pub generation: u64,
    /// The only ID that guests may have. `None` until a guest writes or migrates, or a handover.
    pub guest_id: Option<String>,
    /// The last suffix issued under `guest_id`.
    pub last_suffix: u64,
    /// One client with an ID, or plain tools that share the role.
    pub holders: Vec<ClientRecord>,
    /// One record for each `NAME@ID` that wrote on a new connection before an earlier one had ended.
    /// The earlier one may belong to another process, so a handover fences these too. They block nobody.
    #[serde(default)]
    pub former_holders: Vec<ClientRecord>,
    pub successor: Option<Successor>,
    /// Former holders and successors that have not ended.
    pub fences: Vec<ClientRecord>,
    /// The `generation` that last fenced or revoked a client. A read sent under an earlier one is
    /// dropped, because its frontend has yet to check the client again.
    pub fence_generation: u64,
    /// The guests without the role, each tool with an ID, and one plain tool for each session.
    pub readers: Vec<ClientRecord>,
    /// The sessions with a tool that has found no room in `readers`.
    #[serde(default)]
    pub unrecorded_readers: Vec<UnrecordedReaders>,
    pub grant: Option<Grant>,
    /// A connection outside the group of `grant` has written since this number was issued.
    pub floor: ConnectionNumber,
}

fn find_record<'a>(
    records: impl IntoIterator<Item = &'a ClientRecord>,
    client: &ClientId,
) -> Option<&'a ClientRecord> {
    records.into_iter().find(|record| record.client.may_be(client))
}

impl WriterState {
    pub fn has_holder(&self) -> bool {
        !self.holders.is_empty()
    }

    pub fn is_holder(&self, client: &ClientId) -> bool {
        find_record(&self.holders, client).is_some()
    }

    pub fn is_fenced(&self, client: &ClientId) -> bool {
        find_record(&self.fences, client).is_some()
    }

    /// Returns the session through which the holders have last connected or written.
    pub fn get_holder_session(&self) -> Option<SessionId> {
        self.holders.last().map(|holder| holder.session)
    }

    pub fn get_successor_record(&self) -> Option<&ClientRecord> {
        self.successor.as_ref()?.record.as_ref()
    }

    /// Returns the session whose writes are admitted, and the generation from which they are.
    pub fn get_grant(&self) -> Option<(SessionId, u64)> {
        self.grant.as_ref().map(|grant| (grant.session, grant.generation))
    }

    /// Returns the holders, the successor and the readers.
    pub fn list_unfenced_records(&self) -> impl Iterator<Item = &ClientRecord> {
        self.holders.iter().chain(self.get_successor_record()).chain(&self.readers)
    }

    /// Whether a guest's handshake with this `number` is admitted.
    pub fn has_connection(&self, number: ConnectionNumber) -> bool {
        self.list_unfenced_records().any(|record| record.connection == number)
    }

    /// Whether `session` has yet to report that its plain tools have left.
    pub fn has_plain_reader(&self, session: SessionId) -> bool {
        self.readers.iter().any(|reader| reader.session == session && reader.client.is_plain())
    }

    pub fn find_unrecorded_readers(&self, session: SessionId) -> Option<UnrecordedReaders> {
        self.unrecorded_readers.iter().find(|readers| readers.session == session).copied()
    }

    /// Whether `departure` through `session` ends a record. The tools in `readers` need none.
    pub fn is_changed_by(&self, session: SessionId, departure: &Departure) -> bool {
        let guests = self.readers.iter().filter(|reader| reader.client.is_guest());
        let holders = self.holders.iter().chain(&self.former_holders);
        let mut records = holders.chain(self.get_successor_record()).chain(guests);
        records.any(|record| departure.ends_record(session, record, false))
            || self.fences.iter().any(|fence| departure.ends_record(session, fence, true))
    }

    fn is_granted(&self, session: SessionId, group: &WritingGroup) -> bool {
        self.grant.as_ref().is_some_and(|grant| grant.session == session && grant.group == *group)
    }

    fn find_guest_record(&self, client: &ClientId) -> Option<&ClientRecord> {
        find_record(self.list_unfenced_records().filter(|record| record.client.is_guest()), client)
    }

    /// Whether `client` is a guest that read before another ID took the volume. It can never write.
    pub fn is_revoked_reader(&self, client: &ClientId) -> bool {
        client.get_guest_name().is_some_and(|name| self.has_other_guest_id(name))
            && find_record(&self.readers, client).is_some()
    }

    fn has_other_guest_id(&self, name: &GuestName) -> bool {
        self.guest_id.as_ref().is_some_and(|id| *id != name.id)
    }

    /// Returns the access of a client that may not ask for the role.
    fn get_restriction(&self, client: &ClientId) -> Option<Access> {
        let is_fenced = self.is_fenced(client);
        let Some(name) = client.get_guest_name() else {
            return is_fenced.then_some(Access::ReadOnly(Refusal::FencedTool));
        };
        let is_admitted = !is_fenced && self.find_guest_record(client).is_some();
        match (self.has_other_guest_id(name), is_admitted) {
            (true, true) => Some(Access::ReadOnly(Refusal::Revoked)),
            (true, false) => Some(Access::Refused(Refusal::Revoked)),
            (false, false) => Some(Access::Refused(Refusal::FencedGuest)),
            (false, true) => None,
        }
    }

    pub fn get_access(&self, session: SessionId, connection: &NumberedConnection) -> Access {
        self.get_restriction(&connection.client).unwrap_or_else(|| {
            let may_write = self.is_granted(session, &connection.get_group())
                && connection.number > self.floor
                && self.is_holder(&connection.client);
            if may_write { Access::Write } else { Access::Claim }
        })
    }
}
