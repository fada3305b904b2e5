//! `qvol node`: runs a host.

use std::{os::fd::AsRawFd, path::PathBuf, sync::Arc};

use anyhow::Context;
use qvol_admin::ServerOptions;
use qvol_catalog::Catalog;
use qvol_core::HostInfo;
use qvol_node::{EventLoop, MarkerOptions, NbdOptions, Options};
use qvol_transport::{
    LinkOptions,
    credentials::{Credentials, Role},
};

use crate::{
    config::{Config, NodeConfig},
    runtime::{
        self, Supervisor, disk,
        listeners::{NbdListeners, bind_tcp},
        logging,
    },
};

#[derive(clap::Args)]
pub struct NodeArgs {
    /// The directory of the host certificate, which names the node [default: credentials/host]
    #[arg(long, value_name = "DIR")]
    credentials: Option<PathBuf>,
    /// Create and format an empty data directory; unsafe where a disk could fail to mount
    #[arg(long)]
    format_if_empty: bool,
}

impl NodeArgs {
    pub fn run(self, config: &Config) -> anyhow::Result<()> {
        runtime::raise_open_files_limit(runtime::MIN_NODE_OPEN_FILES)?;
        let credentials = match &self.credentials {
            Some(directory) => Credentials::load(directory)?,
            None => config.load_credentials(Role::Host)?,
        };
        let identity = credentials.get_identity();
        identity.get_node_id(None).map_err(anyhow::Error::msg)?;
        let host = config.get_node(&identity.name);
        let (log_monitor, _log_guard) = logging::start_logging(host);

        // The disk's lock comes first, so that a second node never touches the first one's socket.
        let storage = disk::open_storage(host, identity.cluster, self.format_if_empty)?;
        let nbd_listeners = NbdListeners::open(&host.nbd_socket, host.nbd_listen)?;
        let admin_listener = bind_tcp(host.admin_listen, "admin_listen")?;
        let status_listener = host.status_listen.map(|address| bind_tcp(address, "status_listen"));
        let role = qvol_core::Role::Host(describe_host(&identity.name, host));
        let options = Options {
            node: runtime::build_node_options(role, host),
            links: LinkOptions {
                credentials: credentials.clone(),
                instance: None,
                listener: Some(bind_tcp(host.peer_listen, "peer_listen")?),
                seeds: config.seeds.clone(),
            },
            nbd: NbdOptions {
                unix_listener: nbd_listeners.unix,
                tcp_listener: nbd_listeners.tcp,
                allowed_networks: host.nbd_allowed_networks.clone(),
                tls_config: Some(credentials.build_nbd_server_config()),
                ..NbdOptions::default()
            },
            catalog_cache: Some(host.data_directory.join("catalog")),
            marker: Some(MarkerOptions {
                directory: host.state_directory.join(&identity.name),
                wal_path: host.data_directory.join("wal"),
            }),
        };
        let disk_descriptor = storage.get_disk().as_raw_fd();
        let event_loop = EventLoop::new(options, storage, Some(disk_descriptor))?;

        let node = event_loop.get_handle();
        let client = Arc::new(node.clone());
        let store = config.store.to_catalog_config();
        let server = ServerOptions {
            catalog: Catalog::start(&store, identity.cluster, client.clone())
                .context("invalid [store] in the config")?,
            node: client.clone(),
            listener: admin_listener,
            credentials: credentials.clone(),
            read_only_listener: status_listener.transpose()?,
            get_loop_metrics: Arc::new(move || client.get_metrics()),
        };
        Supervisor { node, credentials, log_monitor }.spawn(async {
            if let Err(error) = qvol_admin::serve(server).await {
                tracing::error!(%error, "the admin API has stopped");
            }
        })?;

        tracing::info!(
            name = identity.name,
            cluster = %identity.cluster,
            version = env!("CARGO_PKG_VERSION"),
            "the node is ready"
        );
        runtime::notify_ready();
        event_loop.run()?;
        tracing::info!("the node has stopped");
        Ok(())
    }
}

fn describe_host(name: &str, host: &NodeConfig) -> HostInfo {
    HostInfo {
        name: name.to_owned(),
        rack: host.rack.clone(),
        peer_address: host.get_peer_address(name),
        admin_address: host.get_admin_address(name),
        nbd_socket: host.nbd_socket.to_str().map(String::from),
        nbd_address: host.get_nbd_address(name),
        is_draining: false,
        version: 0,
    }
}
