//! What a node can observe of a client.

use std::net::Ipv6Addr;

use qvol_core::{ClientId, ClientName, GuestName, NamespacedPid, Peer, ProcessId};

use crate::ClientIndex;

const ID_PREFIX: &str = "guest";

/// Returns the `ID` in an export name with `label`.
pub fn format_guest_id(label: u32) -> String {
    format!("{ID_PREFIX}{label}")
}

pub(crate) fn parse_guest_id(id: &str) -> Option<u32> {
    id.strip_prefix(ID_PREFIX)?.parse().ok()
}

/// The default is a process on a Unix socket that opens a plain name.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ClientIdentity {
    /// Stands for the `ID` in the export name. With `is_pinned`, the client is a guest.
    pub label: Option<u32>,
    /// A guest's `+N`, or the `+TAG` of a plain name. 0 is none.
    pub suffix: u64,
    /// The export name includes the volume's id.
    pub is_pinned: bool,
    pub is_tcp: bool,
    /// Stands for the boot id, or for the address. Every node shares the machine `None`.
    pub machine: Option<usize>,
}

impl ClientIdentity {
    /// Returns the identity of a guest that was started with the printed options.
    pub fn for_guest(label: u32, machine: usize, is_tcp: bool) -> Self {
        Self { label: Some(label), suffix: 0, is_pinned: true, is_tcp, machine: Some(machine) }
    }

    pub fn has_id(&self) -> bool {
        self.label.is_some()
    }

    pub fn is_guest(&self) -> bool {
        self.has_id() && self.is_pinned
    }

    /// Whether a node sees the process, and so its close and its exit.
    pub fn is_process(&self) -> bool {
        !self.is_tcp && (self.is_pinned || !self.has_id())
    }

    pub fn get_guest_name(&self) -> Option<GuestName> {
        let id = format_guest_id(self.label.filter(|_| self.is_pinned)?);
        Some(GuestName { id, suffix: self.suffix })
    }

    pub(crate) fn get_tag(&self) -> Option<String> {
        (!self.has_id() && self.suffix != 0).then(|| format!("tag{}", self.suffix))
    }

    /// Returns everything that can be observed of the client.
    pub(crate) fn build_client_id(&self, client: ClientIndex) -> ClientId {
        self.observe_client(client, 1)
    }

    /// A node that restarts in another pid namespace, or on another kernel, observes other attributes
    /// of the same process.
    pub(crate) fn observe_client(&self, client: ClientIndex, start_count: usize) -> ClientId {
        let name = match (self.get_guest_name(), self.label) {
            (Some(name), _) => ClientName::Guest(name),
            (None, Some(label)) => ClientName::Proxied(format_guest_id(label)),
            (None, None) => ClientName::Plain,
        };
        let machine = self.machine.map_or(0, |machine| machine + 1);
        let boot_id = format!("boot{machine}");
        if self.is_tcp {
            return ClientId { name, peer: Peer::Address(Ipv6Addr::from(machine as u128).into()) };
        } else if !self.is_process() {
            return ClientId { name, peer: Peer::Boot(boot_id) };
        }
        let view = if self.machine.is_some() { start_count } else { 1 };
        let pid = NamespacedPid { namespace: view as u64, number: (client + view) as u32 };
        let process = ProcessId {
            boot_id,
            pidfs_inode: Some(client as u64).filter(|_| !view.is_multiple_of(2)),
            pid: Some(pid).filter(|_| !view.is_multiple_of(3)),
            start_time: Some(client as u64 + 1),
        };
        ClientId { name, peer: Peer::Process(process) }
    }
}
