//! `qvol attach`: runs a frontend alone, whose clients outlive the failure of any node.

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, ensure};
use qvol_core::{Call, MachineId, NodeClient, NodeId, Reply};
use qvol_node::{CATALOG_FILE, Handle, NbdOptions, Options, load_catalog};
use qvol_transport::{
    LinkOptions,
    credentials::{Credentials, Role},
};

use crate::{
    config::Config,
    runtime::{
        self, Supervisor,
        cache_directory::get_cache_directory,
        listeners::NbdListeners,
        logging,
        restart::{RestartArgs, Restarter},
    },
};

#[derive(clap::Args)]
pub struct AttachArgs {
    /// The Unix socket on which to serve NBD
    #[arg(long, value_name = "PATH")]
    socket: PathBuf,
    /// Prefer this node as the controller of the volumes written here [default: this process, with
    /// a host certificate]
    #[arg(long, value_name = "NAME")]
    node: Option<String>,
    /// Serve only these volumes [default: all]
    #[arg(long = "volume", value_name = "NAME", value_delimiter = ',')]
    volumes: Vec<String>,
    /// Refuse writes
    #[arg(long)]
    read_only: bool,
    /// The directory of the certificate [default: credentials/frontend, then credentials/host]
    #[arg(long, value_name = "DIR")]
    credentials: Option<PathBuf>,
    #[command(flatten)]
    restart: RestartArgs,
}

impl AttachArgs {
    pub fn run(self, config: &Config) -> anyhow::Result<()> {
        runtime::raise_open_files_limit(runtime::MIN_FRONTEND_OPEN_FILES)?;
        for name in self.node.iter().chain(&self.volumes) {
            qvol_core::validate_name(name).map_err(anyhow::Error::msg)?;
        }
        let has_credentials = |role| config.get_credentials_directory(role).exists();
        let credentials = match &self.credentials {
            Some(directory) => Credentials::load(directory)?,
            None if !has_credentials(Role::Frontend) && has_credentials(Role::Host) => {
                config.load_credentials(Role::Host)?
            }
            None => config.load_credentials(Role::Frontend)?,
        };
        let mut restarter = Restarter::new(&self.restart, config, &credentials, None)?;
        let (log_monitor, log_guard) = logging::start_logging(&config.node);
        let listeners = NbdListeners::open(&self.socket)?;

        let (instance, machine) = read_identity(&self.socket)?;
        let (socket, expected) = (self.socket.clone(), (instance.clone(), machine));
        restarter.set_identity_check(move || {
            ensure!(
                read_identity(&socket)? == expected,
                "the hostname, the socket's path or /etc/machine-id has changed"
            );
            Ok(())
        });
        let id =
            credentials.get_identity().get_node_id(Some(&instance)).map_err(anyhow::Error::msg)?;
        let own_id = (credentials.get_identity().role == Role::Host).then_some(id);
        let preferred_controller = self.node.as_deref().map(NodeId::from_name).or(own_id);
        let role = qvol_core::Role::Frontend { id, preferred_controller };
        let mut options = Options {
            gateway: runtime::build_gateway_options(role, machine, &config.node),
            links: LinkOptions {
                credentials: credentials.clone(),
                instance: Some(instance),
                listener: None,
                seeds: config.list_peer_addresses(),
                io_thread_count: config.node.get_io_thread_count(),
            },
            nbd: NbdOptions {
                unix_listener: listeners.unix,
                allowed_volumes: (!self.volumes.is_empty())
                    .then(|| self.volumes.into_iter().collect()),
                is_read_only: self.read_only,
                boot_id_directory: Some(config.node.state_directory.clone()),
                ..NbdOptions::default()
            },
            cache_directory: None,
        };
        add_known_hosts(&mut options, config, self.node.as_deref());
        let host = restarter.create_host(options)?;
        let node = host.get_handle();
        let check = warn_if_host_is_unknown(node.clone(), self.node);
        Supervisor { node, credentials, log_monitor }.spawn(check)?;
        tracing::info!(socket = %self.socket.display(), %id, "the frontend is ready");
        runtime::notify_ready();
        restarter.run_host(host, log_guard, drop).map(drop)
    }
}

/// Returns the instance name and the machine id. A frontend that restarts keeps both, and so succeeds
/// itself as the writer at once.
fn read_identity(socket: &Path) -> anyhow::Result<(String, MachineId)> {
    let socket = socket.canonicalize().context("cannot resolve --socket")?;
    let hostname = rustix::system::uname().nodename().to_string_lossy().into_owned();
    Ok((format!("{hostname}:{}", socket.display()), read_machine_id()))
}

/// Tells a reboot of this machine, which ends its guests, from another machine with its hostname.
fn read_machine_id() -> MachineId {
    let id = std::fs::read_to_string("/etc/machine-id").ok().filter(|id| !id.trim().is_empty());
    id.map_or_else(MachineId::default, |id| MachineId(NodeId::from_name(id.trim()).0))
}

/// Lets the frontend start while every seed is down: through `node` and this machine's own node, and
/// the hosts in a catalog that either has cached here.
fn add_known_hosts(options: &mut Options, config: &Config, node: Option<&str>) {
    let identity = options.links.credentials.get_identity();
    let own_node = (identity.role == Role::Host).then_some(identity.name.as_str());
    for name in node.into_iter().chain(own_node) {
        let host = config.get_node(name);
        let address = host.get_peer_address(name);
        if !options.links.seeds.contains(&address) {
            options.links.seeds.push(address);
        }
        let path = get_cache_directory(host, name, identity.cluster).join(CATALOG_FILE);
        if let Some(catalog) = path.exists().then(|| load_catalog(&path)).flatten() {
            options.gateway.catalog.hosts = catalog.hosts;
            options.gateway.catalog.policy = catalog.policy;
        }
    }
}

/// An unknown `--node` is not an error, because the frontend has to start while hosts are down.
async fn warn_if_host_is_unknown(node: Handle, name: Option<String>) {
    const DISCOVERY_TIME: Duration = Duration::from_secs(3);
    let Some(name) = name else { return };
    tokio::time::sleep(DISCOVERY_TIME).await;
    let check_catalog = move |result| {
        if let Ok(Reply::Catalog(catalog)) = result
            && !catalog.hosts.contains_key(&NodeId::from_name(&name))
        {
            let known_host_count = catalog.hosts.len();
            tracing::warn!(
                name,
                known_host_count,
                "--node names no known host; see `qvol host list`"
            );
        }
    };
    node.start_call(Call::GetCatalog, DISCOVERY_TIME, Box::new(check_catalog));
}
