//! What each role may do. Every listener decides from this table, which denies what it omits.

use super::Role;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Permission {
    /// Admin API: the requests that change nothing.
    ReadStatus,
    /// Admin API: to declare or cancel a live migration, as a hypervisor's libvirt hook does.
    DeclareMigration,
    /// Admin API: every other request.
    Administer,
    /// NBD over TLS.
    UseNbd,
    /// Peer port: the messages that [`qvol_core::Message::is_allowed_from_frontend`] accepts.
    RunFrontend,
    /// Peer port: every message. Also to be the server of any TLS connection.
    RunNode,
}

impl Role {
    pub fn has_permission(self, permission: Permission) -> bool {
        use Permission::*;
        let permissions: &[Permission] = match self {
            Self::Host => &[RunNode, RunFrontend, ReadStatus, DeclareMigration],
            Self::Frontend => &[RunFrontend, ReadStatus, DeclareMigration],
            Self::Admin => &[Administer, ReadStatus, DeclareMigration],
            Self::Monitor => &[ReadStatus],
            Self::NbdClient => &[UseNbd],
        };
        permissions.contains(&permission)
    }
}

impl Permission {
    /// Names the roles that have this permission, as in "host or frontend".
    pub fn format_roles(self) -> String {
        let roles = Role::ALL.into_iter().filter(|role| role.has_permission(self));
        Vec::from_iter(roles.map(Role::as_str)).join(" or ")
    }
}
