//! What a node can observe of a client.

use std::net::Ipv6Addr;

use qvol_core::{ClientId, NamespacedPid, Origin, ProcessId};

use crate::ClientIndex;

/// The default is a process on a Unix socket that opens a plain name.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ClientIdentity {
    /// The `ID` in the export name. A migration or a restart copies it.
    pub label: Option<u32>,
    /// The export name includes the volume's id.
    pub is_pinned: bool,
    pub is_tcp: bool,
    /// Stands for the boot id, or for the address. Every node shares the machine `None`.
    pub machine: Option<usize>,
    /// Observed only on a Unix socket.
    pub origin: Origin,
}

impl ClientIdentity {
    /// Returns the identity of a guest that was started with the printed options.
    pub fn for_guest(label: u32, machine: usize, is_tcp: bool) -> Self {
        Self {
            label: Some(label),
            is_pinned: true,
            is_tcp,
            machine: Some(machine),
            origin: Origin::Unknown,
        }
    }

    pub fn has_id(&self) -> bool {
        self.label.is_some()
    }

    /// Returns everything that can be observed of the client.
    pub(crate) fn build_client_id(&self, client: ClientIndex) -> ClientId {
        self.observe_client(client, 1)
    }

    /// A node that restarts in another pid namespace, or on another kernel, observes other attributes
    /// of the same process.
    pub(crate) fn observe_client(&self, client: ClientIndex, start_count: usize) -> ClientId {
        let label = self.label.map(|label| format!("guest{label}"));
        let machine = self.machine.map_or(0, |machine| machine + 1);
        if self.is_tcp {
            return ClientId::Remote { address: Ipv6Addr::from(machine as u128).into(), label };
        }
        let view = if self.machine.is_some() { start_count } else { 1 };
        let pid = NamespacedPid { namespace: view as u64, number: (client + view) as u32 };
        let process = ProcessId {
            boot_id: format!("boot{machine}"),
            pidfs_inode: Some(client as u64).filter(|_| !view.is_multiple_of(2)),
            pid: Some(pid).filter(|_| !view.is_multiple_of(3)),
            start_time: Some(client as u64 + 1),
            origin: self.origin,
        };
        ClientId::Local { process, label }
    }
}
