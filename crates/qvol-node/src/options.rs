//! What the wiring passes to a host.

use std::{
    collections::BTreeSet, io, net::TcpListener, os::unix::net::UnixListener, path::PathBuf,
    sync::Arc,
};

use ipnet::IpNet;
use qvol_core::GatewayOptions;
use qvol_transport::LinkOptions;
use rustls::ServerConfig;

pub struct Options {
    /// An intact copy in `cache_directory` replaces `gateway.catalog`. `gateway.slots` is ignored.
    pub gateway: GatewayOptions,
    pub links: LinkOptions,
    pub nbd: NbdOptions,
    /// Keeps the catalog and the hosts' addresses across restarts. A standalone frontend has none.
    pub cache_directory: Option<PathBuf>,
}

#[derive(Clone)]
pub struct MarkerOptions {
    /// Belongs to this node alone, and is outside its data directory.
    pub directory: PathBuf,
    /// Belongs to this node alone, and is in memory.
    pub runtime_directory: PathBuf,
    /// The data directory or device, which may be absent until the disk opens.
    pub disk_path: PathBuf,
    /// Returns the file or device that holds the WAL of `disk_path`.
    pub find_wal_path: fn(&std::path::Path) -> PathBuf,
    /// Takes the result of `find_wal_path`.
    pub read_wal_identity: fn(&std::path::Path) -> std::io::Result<qvol_core::WalIdentity>,
}

impl MarkerOptions {
    pub(crate) fn get_wal_path(&self) -> PathBuf {
        (self.find_wal_path)(&self.disk_path)
    }
}

#[derive(Debug)]
pub struct NbdOptions {
    /// The socket's file permissions decide who may connect.
    pub unix_listener: Option<UnixListener>,
    pub tcp_listener: Option<TcpListener>,
    /// TCP clients outside these networks must use STARTTLS.
    pub allowed_networks: Vec<IpNet>,
    /// Must require a client certificate. Without it, only `allowed_networks` may use TCP.
    pub tls_config: Option<Arc<ServerConfig>>,
    /// `None` serves every volume.
    pub allowed_volumes: Option<BTreeSet<String>>,
    pub is_read_only: bool,
    /// For each listener separately, so that remote clients cannot lock out local ones.
    pub max_connections: u16,
    /// Where a standalone frontend in a container saves the kernel's boot ids.
    pub boot_id_directory: Option<PathBuf>,
}

impl NbdOptions {
    pub(crate) fn try_clone(&self) -> io::Result<Self> {
        Ok(Self {
            unix_listener: self.unix_listener.as_ref().map(UnixListener::try_clone).transpose()?,
            tcp_listener: self.tcp_listener.as_ref().map(TcpListener::try_clone).transpose()?,
            allowed_networks: self.allowed_networks.clone(),
            tls_config: self.tls_config.clone(),
            allowed_volumes: self.allowed_volumes.clone(),
            boot_id_directory: self.boot_id_directory.clone(),
            ..*self
        })
    }
}

impl Default for NbdOptions {
    fn default() -> Self {
        Self {
            unix_listener: None,
            tcp_listener: None,
            allowed_networks: Vec::new(),
            tls_config: None,
            allowed_volumes: None,
            is_read_only: false,
            max_connections: 4096,
            boot_id_directory: None,
        }
    }
}
