//! The options that choose an NBD listener.

use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow};
use qvol_admin::{Client, Endpoint};
use qvol_transport::credentials::Role;

use crate::config::Config;

#[derive(clap::Args)]
pub struct EndpointArgs {
    /// Connect to this node [default: the first that answers, which on a host is its own]
    #[arg(long, value_name = "NAME")]
    node: Option<String>,
    /// Use the node's TCP listener instead of its Unix socket
    #[arg(long)]
    tcp: bool,
    /// Use TLS, with the nbd-client certificate in this directory [default: credentials/nbd-client,
    /// or no TLS if the node has `nbd_allowed_networks`]
    #[arg(long, value_name = "DIR", requires = "tcp")]
    tls_directory: Option<PathBuf>,
    /// Use this Unix socket, such as that of `qvol attach`
    #[arg(long, value_name = "PATH", conflicts_with_all = ["node", "tcp"])]
    socket: Option<PathBuf>,
}

impl EndpointArgs {
    pub fn find_endpoint(&self, config: &Config, client: &Client) -> anyhow::Result<Endpoint> {
        if let Some(socket) = &self.socket {
            return Ok(Endpoint::Unix { path: format_absolute_path(socket)? });
        }
        let node = self.node.clone().map_or_else(|| client.get_node(), Ok)?;
        let listeners = client.get_nbd_listeners(&node)?;
        if let Some(path) = listeners.socket.filter(|_| !self.tcp) {
            return Ok(Endpoint::Unix { path });
        }
        let is_tls_required = config.get_node(&node).nbd_allowed_networks.is_empty();
        let tls_directory = (self.tls_directory.clone())
            .or_else(|| is_tls_required.then(|| config.get_credentials_directory(Role::NbdClient)));
        let tls_directory = tls_directory.as_deref().map(format_absolute_path).transpose()?;
        (listeners.address.and_then(|address| Endpoint::parse_tcp(&address, tls_directory)))
            .with_context(|| {
                format!("{node} has no TCP listener for NBD; set `nbd_listen` in its config")
            })
    }
}

fn format_absolute_path(path: &Path) -> anyhow::Result<String> {
    let text = std::path::absolute(path)?.into_os_string().into_string();
    text.map_err(|_| anyhow!("the path {} is not UTF-8", path.display()))
}
