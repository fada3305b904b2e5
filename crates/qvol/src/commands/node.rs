//! `qvol node`: runs a host.

use std::{net::SocketAddr, path::PathBuf, sync::Arc, time::Duration};

use anyhow::Context;
use qvol_admin::ServerOptions;
use qvol_catalog::Catalog;
use qvol_core::HostInfo;
use qvol_node::{CatalogHandle, Handle, NbdOptions, Options, ShardError};
use qvol_transport::{
    LinkOptions,
    credentials::{Credentials, Identity, Role},
};
use tokio::sync::oneshot;

use crate::{
    config::{Config, NodeConfig, StoreConfig},
    runtime::{
        self, Supervisor,
        cache_directory::{load_machine_id, prepare_cache_directory},
        disk,
        disks::DiskSet,
        listeners::{NbdListeners, bind_optional_tcp, bind_tcp},
        logging,
        restart::{RestartArgs, Restarter},
        socket_closer::SocketCloser,
    },
    store_files,
};

/// A node whose disk hangs or fails reports that it is ready after this time, or systemd would kill it.
const MAX_READY_DELAY: Duration = Duration::from_secs(30);
const EXPIRY_CHECK_INTERVAL: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct NodeArgs {
    /// The directory of the host certificate, which names the node [default: credentials/host]
    #[arg(long, value_name = "DIR")]
    credentials: Option<PathBuf>,
    /// Create and format an empty data directory, and do not pin it; for test clusters only
    #[arg(long)]
    format_if_empty: bool,
    /// true: use a disk only once it is pinned; false: pin none [default: true]
    #[arg(long, env = "QVOL_REQUIRE_PIN", value_name = "BOOL")]
    require_pin: Option<bool>,
    #[command(flatten)]
    restart: RestartArgs,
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
        let is_pin_required = self.require_pin.unwrap_or(!self.format_if_empty);
        if self.restart.is_check() {
            config.store.to_catalog_config().open(identity.cluster).context("invalid [store]")?;
            let disks = DiskSet::load(host, &identity, self.format_if_empty);
            disk::check_directories(disks.list_paths(), identity.cluster, self.format_if_empty)?;
            if is_pin_required {
                disk::check_pinning(disks.list_paths())?;
            }
        }
        let mut restarter = Restarter::new(&self.restart, config, &credentials, Some(host))?;
        let (log_monitor, log_guard) = logging::start_logging(host);
        let socket_closer = SocketCloser::spawn()
            .inspect_err(|error| tracing::warn!(%error, "cannot start the socket-closer process"));

        // The peer port comes first, so that a second node never touches the first one's socket.
        let peer_listener = bind_tcp(host.peer_listen, "peer_listen").or_else(|_| {
            disk::wait_until_unlocked(host)?;
            bind_tcp(host.peer_listen, "peer_listen")
        })?;
        let nbd_listeners = NbdListeners::open(&host.nbd_socket)?;
        let nbd_address = host.nbd_listen.filter(|_| nbd_listeners.tcp.is_none());
        let mut disks = DiskSet::load(host, &identity, self.format_if_empty);
        disks.is_pin_required = is_pin_required;
        let role = qvol_core::Role::Host(describe_host(&identity, host, &disks));
        let cache_directory = prepare_cache_directory(host, &identity);
        let machine = load_machine_id(cache_directory.as_deref(), &host.nbd_socket);
        let options = Options {
            gateway: runtime::build_gateway_options(role, machine, host),
            links: LinkOptions {
                credentials: credentials.clone(),
                instance: None,
                listener: Some(peer_listener),
                seeds: config.seeds.clone(),
                io_thread_count: host.get_io_thread_count(),
            },
            nbd: NbdOptions {
                unix_listener: nbd_listeners.unix,
                tcp_listener: nbd_listeners.tcp,
                allowed_networks: host.nbd_allowed_networks.clone(),
                tls_config: Some(credentials.build_nbd_server_config()),
                ..NbdOptions::default()
            },
            cache_directory: cache_directory.clone(),
        };
        let process = restarter.create_host(options)?;
        let node = process.get_handle();

        let (start_sender, start_receiver) = oneshot::channel();
        let (error_sender, mut error_receiver) = oneshot::channel();
        let gateway = node.clone();
        let on_exit = move |error: ShardError| {
            _ = error_sender.send(error);
            gateway.request_shutdown();
        };
        disks.start(process.get_shards(), move || _ = start_sender.send(()), on_exit)?;

        let client = Arc::new(node.clone());
        let store = config.store.to_catalog_config();
        let server = ServerOptions {
            catalog: Catalog::start(
                &store,
                identity.cluster,
                cache_directory.as_deref(),
                Arc::new(CatalogHandle(node.clone())),
            )
            .context("invalid [store] in the config")?,
            node: client.clone(),
            listener: bind_optional_tcp(host.admin_listen, "admin_listen", &node),
            credentials: credentials.clone(),
            seeds: config.list_seeds(),
            read_only_listener: (host.status_listen)
                .map(|address| bind_optional_tcp(address, "status_listen", &node)),
            get_loop_metrics: Arc::new(move || client.get_metrics()),
        };
        let serve_admin = async {
            if let Err(error) = qvol_admin::serve(server).await {
                tracing::error!(%error, "the admin API has stopped");
            }
        };
        let open_nbd_port = open_nbd_port(nbd_address, node.clone());
        let expiries = publish_expiries(node.clone(), credentials.clone(), config.store.clone());
        Supervisor { node, credentials, log_monitor }.spawn(async {
            tokio::join!(
                serve_admin,
                open_nbd_port,
                expiries,
                report_readiness(start_receiver, identity)
            );
        })?;

        let _guards =
            restarter.run_host(process, (socket_closer, log_guard), |(closer, log_guard)| {
                drop(log_guard);
                _ = closer.map(SocketCloser::release_other_threads);
            })?;
        if let Ok(error) = error_receiver.try_recv() {
            return Err(anyhow::Error::from_boxed(error));
        }
        tracing::info!("the node has stopped");
        Ok(())
    }
}

fn open_nbd_port(address: Option<SocketAddr>, node: Handle) -> impl Future<Output = ()> {
    let listener = address.map(|address| bind_optional_tcp(address, "nbd_listen", &node));
    async move {
        if let Some(listener) = listener {
            node.add_nbd_listener(listener.await);
        }
    }
}

/// Another thread reads etcd's certificate, so that a hung disk does not starve the watchdog.
async fn publish_expiries(node: Handle, credentials: Credentials, store: StoreConfig) {
    loop {
        let store = store.clone();
        let store_expiry =
            tokio::task::spawn_blocking(move || store_files::read_expiry(&store)).await;
        let mut expiries = credentials.list_expiries();
        expiries.extend(store_expiry.ok().flatten());
        node.set_certificate_expiries(expiries);
        tokio::time::sleep(EXPIRY_CHECK_INTERVAL).await;
    }
}

/// Guests are served meanwhile. `shard_start` closes without a value if the start has failed.
async fn report_readiness(shard_start: oneshot::Receiver<()>, identity: Identity) {
    if let Ok(Err(_)) = tokio::time::timeout(MAX_READY_DELAY, shard_start).await {
        return;
    }
    tracing::info!(
        name = identity.name,
        cluster = %identity.cluster,
        version = env!("CARGO_PKG_VERSION"),
        "the node is ready"
    );
    runtime::notify_ready();
}

fn describe_host(identity: &Identity, host: &NodeConfig, disks: &DiskSet) -> HostInfo {
    let name = &identity.name;
    HostInfo {
        name: name.to_owned(),
        rack: host.rack.clone(),
        peer_address: host.get_peer_address(name),
        admin_address: host.get_admin_address(name),
        nbd_socket: host.nbd_socket.to_str().map(String::from),
        nbd_address: host.get_nbd_address(name),
        disks: disks.list_modes(),
        generation: identity.generation,
        release: env!("CARGO_PKG_VERSION").to_owned(),
        feature_level: qvol_core::MAX_FEATURE_LEVEL,
        version: 0,
    }
}
