//! Identifies an NBD client across its reconnections, whichever node or frontend serves it.

use std::{cmp::Ordering, fmt, hash, net::IpAddr, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::validate_name;

/// The `ID[+N]` at the end of a guest's export name. A handover replaces `id`, and each declared
/// migration issues a new `suffix`. Suffix 0 is not printed.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct GuestName {
    pub id: String,
    pub suffix: u64,
}

impl fmt::Display for GuestName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.suffix {
            0 => formatter.write_str(&self.id),
            suffix => write!(formatter, "{}+{suffix}", self.id),
        }
    }
}

impl FromStr for GuestName {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (id, digits) = text.split_once('+').unwrap_or((text, "0"));
        validate_name(id)?;
        // `u64::from_str` would accept a second `+`.
        let suffix = (digits.parse().ok().filter(|_| !digits.starts_with('+')))
            .ok_or_else(|| format!("invalid suffix {digits:.80?}: use a decimal number"))?;
        Ok(Self { id: id.to_owned(), suffix })
    }
}

/// What the export name says about the client. A `+TAG` belongs to the connection.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum ClientName {
    /// A tool with `NAME[:VOLUME_ID][+TAG]`.
    Plain,
    /// A tool with `NAME@ID`, which may be behind a proxy.
    Proxied(String),
    /// `NAME:VOLUME_ID@ID[+N]`.
    Guest(GuestName),
}

impl ClientName {
    fn get_id_and_suffix(&self) -> Option<(&str, u64)> {
        match self {
            Self::Plain => None,
            Self::Proxied(id) => Some((id, 0)),
            Self::Guest(name) => Some((&name.id, name.suffix)),
        }
    }
}

/// What the socket says about the client.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Peer {
    /// The process on a Unix socket.
    Process(ProcessId),
    /// The boot id of a [`ClientName::Proxied`] on a Unix socket, whose process may be the proxy.
    Boot(String),
    /// The source address of a TCP connection.
    Address(IpAddr),
}

impl Peer {
    /// Whether nothing tells the two peers apart.
    pub fn may_be(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Process(own), Self::Process(other)) => own.may_be(other),
            _ => self == other,
        }
    }
}

/// Two servers may observe different attributes of one process, so compare clients with
/// [`ClientId::may_be`], and not with `==`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ClientId {
    pub name: ClientName,
    pub peer: Peer,
}

impl ClientId {
    pub fn is_plain(&self) -> bool {
        self.name == ClientName::Plain
    }

    pub fn is_guest(&self) -> bool {
        self.get_guest_name().is_some()
    }

    pub fn get_guest_name(&self) -> Option<&GuestName> {
        if let ClientName::Guest(name) = &self.name { Some(name) } else { None }
    }

    /// Whether the export name ends in `name`. For the reason why `NAME@ID` counts, see [`Self::may_be`].
    pub fn has_name(&self, name: &GuestName) -> bool {
        self.name.get_id_and_suffix() == Some((&name.id, name.suffix))
    }

    /// Whether the client uses TCP, where a close or a write can arrive late.
    pub fn is_remote(&self) -> bool {
        matches!(self.peer, Peer::Address(_))
    }

    /// Returns the process whose exit proves that the client has ended, if there is one.
    pub fn get_process(&self) -> Option<&ProcessId> {
        if let Peer::Process(process) = &self.peer { Some(process) } else { None }
    }

    /// Returns the boot id of a client on a Unix socket.
    pub fn get_boot_id(&self) -> Option<&str> {
        match &self.peer {
            Peer::Process(ProcessId { boot_id, .. }) | Peer::Boot(boot_id) => Some(boot_id),
            Peer::Address(_) => None,
        }
    }

    /// Whether no second process can have this identity.
    pub fn is_one_process(&self) -> bool {
        self.get_process().is_some_and(|it| it.pidfs_inode.is_some() || it.pid.is_some())
    }

    /// Whether nothing tells the two clients apart. A fence on either applies to both.
    ///
    /// Over TCP, `NAME@ID` and `NAME:VOLUME_ID@ID` are one client, because a config of 0.2.0 does
    /// not say which of them it has recorded.
    pub fn may_be(&self, other: &Self) -> bool {
        self.name.get_id_and_suffix() == other.name.get_id_and_suffix()
            && self.peer.may_be(&other.peer)
    }

    /// Whether both clients have the same boot id, or the same source address.
    pub fn is_on_same_machine(&self, other: &Self) -> bool {
        match self.get_boot_id() {
            Some(boot_id) => other.get_boot_id() == Some(boot_id),
            None => self.peer == other.peer,
        }
    }
}

/// `[ID[+N]@]ADDRESS`, `ID@BOOT_ID` or `[ID[+N]@]BOOT_ID/process[,KEY=VALUE...]`. It needs no shell quoting.
impl fmt::Display for ClientId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.name {
            ClientName::Plain => {}
            ClientName::Proxied(id) => write!(formatter, "{id}@")?,
            ClientName::Guest(name) => write!(formatter, "{name}@")?,
        }
        let process = match &self.peer {
            Peer::Address(address) => return address.fmt(formatter),
            Peer::Boot(boot_id) => return formatter.write_str(boot_id),
            Peer::Process(process) => process,
        };
        write!(formatter, "{}/process", process.boot_id)?;
        let attributes = [
            ("pid", process.pid.map(|pid| pid.number.into())),
            ("ns", process.pid.map(|pid| pid.namespace)),
            ("start", process.start_time),
            ("inode", process.pidfs_inode),
        ];
        for (key, value) in attributes {
            if let Some(value) = value {
                write!(formatter, ",{key}={value}")?;
            }
        }
        Ok(())
    }
}

/// Parses what `Display` prints, into a client that [may be](ClientId::may_be) the printed one.
impl FromStr for ClientId {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        parse_client(text).ok_or_else(|| {
            format!("invalid client {text:.200?}: copy it from the output of `qvol volume show`")
        })
    }
}

fn parse_client(text: &str) -> Option<ClientId> {
    let (guest, location) = match text.split_once('@') {
        Some((name, location)) => (Some(name.parse::<GuestName>().ok()?), location),
        None => (None, text),
    };
    let peer = match (location.parse(), location.split_once("/process")) {
        (Ok(address), _) => Peer::Address(address),
        (_, Some((boot_id, attributes))) => Peer::Process(parse_process(boot_id, attributes)?),
        _ => {
            validate_name(location).ok()?;
            let name = ClientName::Proxied(guest.filter(|it| it.suffix == 0)?.id);
            return Some(ClientId { name, peer: Peer::Boot(location.to_owned()) });
        }
    };
    Some(ClientId { name: guest.map_or(ClientName::Plain, ClientName::Guest), peer })
}

fn parse_process(boot_id: &str, attributes: &str) -> Option<ProcessId> {
    let mut attributes = attributes.split(',').peekable();
    attributes.next_if_eq(&"")?;
    let mut take_value = |key: &str| {
        let value = attributes.peek()?.strip_prefix(key)?.strip_prefix('=')?.parse::<u64>().ok()?;
        attributes.next().map(|_| value)
    };
    let pid = match take_value("pid") {
        Some(number) => {
            Some(NamespacedPid { number: number.try_into().ok()?, namespace: take_value("ns")? })
        }
        None => None,
    };
    let (start_time, pidfs_inode) = (take_value("start"), take_value("inode"));
    let process = ProcessId { boot_id: boot_id.to_owned(), pidfs_inode, pid, start_time };
    attributes.next().is_none().then_some(process)
}

/// The number that a process has in one pid namespace.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NamespacedPid {
    /// The inode number of the namespace. It is reused only once all its processes have exited.
    pub namespace: u64,
    pub number: u32,
}

/// What a server could observe of a process. Each attribute is true of the process itself, so a
/// server that observes others, or none, never contradicts it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ProcessId {
    pub boot_id: String,
    /// Unique within a boot, and equal in all namespaces. It needs Linux 6.9.
    pub pidfs_inode: Option<u64>,
    /// Unknown to a server whose pid namespace does not contain the process.
    pub pid: Option<NamespacedPid>,
    /// Clock ticks from the boot to the start of the process.
    pub start_time: Option<u64>,
}

impl ProcessId {
    fn may_be(&self, other: &Self) -> bool {
        let is_distinct = match self.pidfs_inode.zip(other.pidfs_inode) {
            Some((own, other)) => own != other,
            None => {
                self.start_time.zip(other.start_time).is_some_and(|(own, other)| own != other)
                    || (self.pid.zip(other.pid)).is_some_and(|(own, other)| {
                        own.namespace == other.namespace && own != other
                    })
            }
        };
        self.boot_id == other.boot_id && !is_distinct
    }

    /// Returns what is compared and hashed: `pidfs_inode` alone, if it is known.
    fn get_key(&self) -> impl Ord + hash::Hash {
        (&self.boot_id, self.pidfs_inode.ok_or((self.pid, self.start_time)))
    }
}

impl PartialEq for ProcessId {
    fn eq(&self, other: &Self) -> bool {
        self.get_key() == other.get_key()
    }
}

impl Eq for ProcessId {}

impl PartialOrd for ProcessId {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Ord for ProcessId {
    fn cmp(&self, other: &Self) -> Ordering {
        self.get_key().cmp(&other.get_key())
    }
}

impl hash::Hash for ProcessId {
    fn hash<H: hash::Hasher>(&self, state: &mut H) {
        self.get_key().hash(state);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse(text: &str) -> ClientId {
        text.parse().unwrap()
    }

    #[test]
    fn printed_clients_parse_and_others_are_refused() {
        for text in [
            "192.0.2.1",
            "vm@2001:db8::1",
            "vm+7@192.0.2.1",
            "vm@boot",
            "boot/process",
            "vm+1@boot/process,inode=4",
            "vm@boot/process,pid=1,ns=2,start=3,inode=4",
        ] {
            assert_eq!(parse(text).to_string(), text);
        }
        for text in ["", "vm", "@boot", "vm@", "vm+1@boot", "vm++1@::1", "vm+@::1", "b/processes"] {
            assert!(text.parse::<ClientId>().is_err(), "{text}");
        }
        for text in ["b/process,pid=1", "b/process,start=x"] {
            assert!(text.parse::<ClientId>().is_err(), "{text}");
        }
    }

    #[test]
    fn only_contradicting_attributes_tell_processes_apart() {
        let client = parse("vm@boot/process,pid=1,ns=2,start=3,inode=4");
        assert_eq!(client, parse("vm@boot/process,inode=4"));
        for same in ["vm@boot/process", "vm@boot/process,pid=9,ns=8,start=3"] {
            assert!(client.may_be(&parse(same)), "{same}");
        }
        for other in [
            "vm@boot/process,pid=1,ns=2,start=3,inode=5",
            "vm@boot/process,pid=1,ns=2,start=9",
            "vm@boot/process,pid=9,ns=2",
            "vm@other/process,inode=4",
            "vm+1@boot/process,inode=4",
            "db@boot/process,inode=4",
            "vm@boot",
        ] {
            assert!(!client.may_be(&parse(other)), "{other}");
        }
        assert!(client.is_on_same_machine(&parse("db@boot")));
        assert!(!client.is_on_same_machine(&parse("vm@other")));
    }
}
