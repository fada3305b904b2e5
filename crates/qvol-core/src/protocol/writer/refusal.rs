//! Why the writer rules refuse a handshake, a write or a command.

use serde::{Deserialize, Serialize};

use super::{ClientRecord, MAX_FENCE_COUNT};
use crate::{ClientId, NodeId};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Refusal {
    /// A connection outside the group has written since the number was issued, so the write may be
    /// a late one. The frontend closes the connection without a reply, or renumbers it.
    Superseded,
    /// This client holds the role, and has not ended.
    InUse(Box<ClientRecord>),
    /// As `InUse`, and the client's frontend has not answered for `writer_wait`.
    Unreachable(Box<ClientRecord>),
    /// The guest's ID is not the volume's.
    Revoked,
    FencedGuest,
    FencedTool,
    /// A migration's source may be this fenced client.
    FencedName(Box<ClientRecord>),
    /// Several readers have the name of a migration's source, or a tool holds the role.
    AmbiguousSource,
    NoSuccessor,
    NotFenced(Box<ClientId>),
    TooManyRecords,
}

impl Refusal {
    /// Returns the message for the user of the volume called `volume`.
    pub fn describe(&self, volume: &str, get_host_name: impl Fn(NodeId) -> String) -> String {
        let get_host = |record: &ClientRecord| get_host_name(record.session.frontend);
        match self {
            Self::Superseded => {
                format!("another connection has written {volume} since this one opened")
            }
            Self::InUse(record) => match record.client.get_process().and_then(|it| it.pid) {
                Some(pid) => {
                    format!("{volume} is in use by process {} on {}", pid.number, get_host(record))
                }
                // Nothing proves the exit of such a client.
                None => format!(
                    "{volume} is in use by {} on {}; if that has ended, run qvol volume handover \
                     {volume}",
                    record.client,
                    get_host(record)
                ),
            },
            Self::Unreachable(record) => format!(
                "{volume} was in use on {}, which does not answer; if it is down, run qvol volume \
                 handover {volume}",
                get_host(record)
            ),
            Self::Revoked => format!(
                "these options for {volume} were revoked by a handover, or have another guest's \
                 ID; qvol volume uri {volume} prints the current ones"
            ),
            Self::FencedGuest => "this guest has migrated, and is fenced".to_owned(),
            Self::FencedTool => format!("this client of {volume} was fenced by a handover"),
            Self::FencedName(record) => format!(
                "a fenced guest on {} has the same name; stop it, or unfence it: qvol volume \
                 unfence {volume} {}",
                get_host(record),
                record.client
            ),
            Self::AmbiguousSource => format!(
                "this guest has never written {volume}, and another client with its name or with \
                 the writer role uses it; stop that one first"
            ),
            Self::NoSuccessor => format!("no migration of {volume} is declared"),
            Self::NotFenced(client) => format!("client {client} is not fenced"),
            Self::TooManyRecords => format!(
                "{volume} records too many clients, of at most {MAX_FENCE_COUNT}; qvol volume show \
                 {volume} lists them, and qvol volume unfence removes those that have ended"
            ),
        }
    }
}
