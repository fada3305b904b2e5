//! Identifies an NBD client across its reconnections, whichever node or frontend serves it.

use std::{cmp::Ordering, fmt, hash, net::IpAddr, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::validate_name;

/// A `label` is the `ID` of an export name that ends in `@ID`.
///
/// Two servers may observe different attributes of one process, so compare clients with
/// [`ClientId::may_be`], and not with `==`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum ClientId {
    /// [`ClientId::Local`] without a label, as 0.1.0 stored it. `boot_id` ends in `/` and the pid
    /// namespace. A `pid` or `start_time` of 0 is unknown.
    Process { boot_id: String, pid: u32, start_time: u64 },
    /// A TCP client, by its source address.
    Remote { address: IpAddr, label: Option<String> },
    /// A client on a Unix socket with the export `NAME@ID`. It outlives the connecting process,
    /// which may be a proxy that serves only one connection.
    Labeled {
        boot_id: String,
        label: String,
        #[serde(default)]
        last_process: ProcessHint,
    },
    /// A process on a Unix socket, with a plain name or the export `NAME:VOLUME_ID@ID`.
    Local { process: ProcessId, label: Option<String> },
}

impl ClientId {
    pub fn get_label(&self) -> Option<&str> {
        match self {
            Self::Process { .. } => None,
            Self::Labeled { label, .. } => Some(label),
            Self::Remote { label, .. } | Self::Local { label, .. } => label.as_deref(),
        }
    }

    /// Whether the export name had an `ID`, so that the client has one writing connection.
    pub fn has_id(&self) -> bool {
        self.get_label().is_some()
    }

    /// Whether the client uses TCP, where a close or a write can arrive late.
    pub fn is_remote(&self) -> bool {
        matches!(self, Self::Remote { .. })
    }

    /// Returns the process whose exit proves that the client is dead, if there is one.
    pub fn get_process(&self) -> Option<ProcessId> {
        match self {
            Self::Local { process, .. } => Some(process.clone()),
            Self::Process { boot_id, pid, start_time } => {
                let (boot_id, namespace) = boot_id.split_once('/').unwrap_or((boot_id, ""));
                let namespace = namespace.parse().unwrap_or_default();
                Some(ProcessId {
                    boot_id: boot_id.to_owned(),
                    pidfs_inode: None,
                    pid: (*pid != 0).then_some(NamespacedPid { namespace, number: *pid }),
                    start_time: (*start_time != 0).then_some(*start_time),
                    origin: Origin::Unknown,
                })
            }
            Self::Remote { .. } | Self::Labeled { .. } => None,
        }
    }

    pub(crate) fn get_origin(&self) -> Origin {
        if let Self::Local { process, .. } = self { process.origin } else { Origin::Unknown }
    }

    /// Whether the client's exit ends its connections. The kernel's NBD client keeps a process's socket.
    pub(crate) fn owns_its_socket(&self) -> bool {
        self.get_origin() != Origin::Unknown
    }

    /// Whether a guest may migrate from `source` to this client.
    pub(crate) fn may_be_target_of(&self, source: &Self) -> bool {
        self.get_origin() != Origin::ColdStart && self.shares_id_with(source)
    }

    /// Whether no second process can have this identity.
    pub(crate) fn is_one_process(&self) -> bool {
        self.get_process().is_some_and(|it| it.pidfs_inode.is_some() || it.pid.is_some())
    }

    /// Returns the boot id of a client on a Unix socket.
    pub fn get_boot_id(&self) -> Option<String> {
        (!self.is_remote()).then(|| self.format_machine())
    }

    /// Whether nothing tells the two clients apart. A fence on either applies to both.
    pub fn may_be(&self, other: &Self) -> bool {
        self.get_label() == other.get_label()
            && match (self, other) {
                // Each status compares every connection with every recorded client, so no clone.
                (Self::Local { process: own, .. }, Self::Local { process: other, .. }) => {
                    own.may_be(other)
                }
                (Self::Remote { .. }, _) | (_, Self::Remote { .. }) => self == other,
                _ => (self.get_process().zip(other.get_process()))
                    .map_or(self == other, |(own, other)| own.may_be(&other)),
            }
    }

    /// Whether `other` is a different client with the same `ID`, such as a migration's target or a
    /// restarted guest.
    pub fn shares_id_with(&self, other: &Self) -> bool {
        self.has_id() && self.get_label() == other.get_label() && !self.may_be(other)
    }

    /// Whether both clients have the same boot id, or the same source address.
    pub fn is_on_same_machine(&self, other: &Self) -> bool {
        self.format_machine() == other.format_machine()
    }

    fn format_machine(&self) -> String {
        match self {
            Self::Remote { address, .. } => address.to_string(),
            Self::Labeled { boot_id, .. }
            | Self::Local { process: ProcessId { boot_id, .. }, .. } => boot_id.clone(),
            Self::Process { boot_id, .. } => boot_id.split('/').next().unwrap_or_default().into(),
        }
    }
}

/// `[ID@]ADDRESS`, `ID@BOOT_ID` or `[ID@]BOOT_ID/process[,KEY=VALUE...]`. It needs no shell quoting.
impl fmt::Display for ClientId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(label) = self.get_label() {
            write!(formatter, "{label}@")?;
        }
        formatter.write_str(&self.format_machine())?;
        let Some(process) = self.get_process() else { return Ok(()) };
        formatter.write_str("/process")?;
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
    let (label, location) = match text.split_once('@') {
        Some((label, location)) => (Some(validate_name(label).ok().map(|()| label)?), location),
        None => (None, text),
    };
    let label = label.map(str::to_owned);
    if let Ok(address) = location.parse() {
        return Some(ClientId::Remote { address, label });
    }
    let Some((boot_id, attributes)) = location.split_once("/process") else {
        validate_name(location).ok()?;
        return Some(ClientId::Labeled {
            boot_id: location.to_owned(),
            label: label?,
            last_process: ProcessHint::default(),
        });
    };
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
    let process = ProcessId {
        boot_id: boot_id.to_owned(),
        pidfs_inode,
        pid,
        start_time,
        origin: Origin::Unknown,
    };
    attributes.next().is_none().then_some(ClientId::Local { process, label })
}

/// The number that a process has in one pid namespace.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NamespacedPid {
    /// The inode number of the namespace. It is reused only once all its processes have exited.
    pub namespace: u64,
    pub number: u32,
}

/// The process behind a connection of a [`ClientId::Labeled`]. It is no part of the identity, so all
/// hints are equal.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ProcessHint(pub Option<Box<ProcessId>>);

impl PartialEq for ProcessHint {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for ProcessHint {}

impl PartialOrd for ProcessHint {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Ord for ProcessHint {
    fn cmp(&self, _: &Self) -> Ordering {
        Ordering::Equal
    }
}

impl hash::Hash for ProcessHint {
    fn hash<H: hash::Hasher>(&self, _: &mut H) {}
}

/// Where a process has its guest from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Origin {
    #[default]
    Unknown,
    /// It was started as the target of a migration.
    Migration,
    /// It cannot be the target of a migration.
    ColdStart,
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
    /// Never compared.
    #[serde(default)]
    pub origin: Origin,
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
            "vm@boot",
            "boot/process",
            "vm@boot/process,inode=4",
            "vm@boot/process,pid=1,ns=2,start=3,inode=4",
        ] {
            assert_eq!(parse(text).to_string(), text);
        }
        for text in
            ["", "vm", "@boot", "vm@", "b/processes", "b/process,pid=1", "b/process,start=x"]
        {
            assert!(text.parse::<ClientId>().is_err(), "{text}");
        }
    }

    #[test]
    fn clients_stored_by_0_1_0_match_their_processes() {
        let json = r#"[{"Process":{"boot_id":"boot/2","pid":1,"start_time":3}},
            {"Remote":{"address":"192.0.2.1","label":"vm"}},
            {"Labeled":{"boot_id":"boot","label":"vm"}}]"#;
        let [process, remote, labeled]: [ClientId; 3] = serde_json::from_str(json).unwrap();
        assert!(process.may_be(&parse("boot/process,pid=1,ns=2,start=3,inode=4")));
        assert!(process.may_be(&parse(&process.to_string())));
        assert!(!process.may_be(&parse("boot/process,pid=5,ns=2,start=3,inode=6")));
        assert_eq!([remote, labeled], [parse("vm@192.0.2.1"), parse("vm@boot")]);
    }

    #[test]
    fn only_contradicting_attributes_tell_processes_apart() {
        let client = parse("vm@boot/process,pid=1,ns=2,start=3,inode=4");
        assert_eq!(client, parse("vm@boot/process,inode=4"));
        for same in ["vm@boot/process", "vm@boot/process,pid=9,ns=8,start=3"] {
            assert!(client.may_be(&parse(same)) && !client.shares_id_with(&parse(same)), "{same}");
        }
        for other in [
            "vm@boot/process,pid=1,ns=2,start=3,inode=5",
            "vm@boot/process,pid=1,ns=2,start=9",
            "vm@boot/process,pid=9,ns=2",
            "vm@other/process,inode=4",
            "vm@boot",
        ] {
            assert!(
                !client.may_be(&parse(other)) && client.shares_id_with(&parse(other)),
                "{other}"
            );
        }
        let other_id = parse("db@boot/process,inode=4");
        assert!(!client.may_be(&other_id) && !client.shares_id_with(&other_id));
        assert!(client.is_on_same_machine(&other_id));
        assert!(!client.is_on_same_machine(&parse("vm@other")));
    }
}
