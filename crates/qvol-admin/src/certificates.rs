//! What a CA rotation must know of one node.

use std::collections::BTreeSet;

use qvol_transport::credentials::{Credentials, Role};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct CertificateReport {
    /// The name of the host in the node's certificate.
    pub name: String,
    /// The name of the CA that signed the node's certificate.
    pub authority: String,
    pub trusted_authorities: Vec<String>,
    /// The NBD clients and frontends that are connected.
    pub clients: BTreeSet<ConnectedClient>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
pub struct ConnectedClient {
    /// `nbd-client`, `frontend`, or `host` for a frontend with a host's certificate.
    pub role: String,
    /// The name in its certificate.
    pub name: String,
    /// Its IP address.
    pub address: String,
    /// The volume that an NBD client has open.
    pub volume: Option<String>,
    /// The name of the CA that signed its certificate.
    pub authority: String,
    /// The names of the CAs that it trusts, if its role is `host`.
    #[serde(default)]
    pub trusted_authorities: Vec<String>,
    /// The `HOSTNAME:SOCKET` of a `qvol attach`. A node of 0.3.0 omits it.
    #[serde(default)]
    pub instance: Option<String>,
    /// The node id of a `qvol attach`. A node of 0.3.0 omits it.
    #[serde(default)]
    pub frontend_id: Option<String>,
}

impl From<&Credentials> for CertificateReport {
    fn from(credentials: &Credentials) -> Self {
        let peers = credentials.list_connected_peers().into_iter();
        let clients = peers.filter(|peer| {
            matches!(peer.identity.role, Role::NbdClient | Role::Frontend)
                || !peer.trusted_authorities.is_empty()
        });
        let clients = clients.map(|peer| ConnectedClient {
            frontend_id: (peer.instance.as_deref())
                .and_then(|instance| peer.identity.get_node_id(Some(instance)).ok())
                .map(|id| id.to_string()),
            role: peer.identity.role.to_string(),
            name: peer.identity.name,
            address: peer.address.to_string(),
            volume: peer.volume,
            authority: peer.authority,
            trusted_authorities: peer.trusted_authorities,
            instance: peer.instance,
        });
        Self {
            name: credentials.get_identity().name,
            authority: credentials.get_authority_name(),
            trusted_authorities: credentials.list_trusted_authority_names(),
            clients: clients.collect(),
        }
    }
}
