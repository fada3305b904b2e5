//! A cluster on one machine, in which every node and store member is its own process.
//!
//! Its directory holds `qvol.toml`, `credentials/`, `nodes/NAME/{credentials,data}`, `store/`,
//! `logs/` and `run/`.

mod layout;
mod process;
mod readiness;
mod store;

use std::{
    fs::{self, File},
    io::ErrorKind,
    path::{Path, PathBuf},
    process::Command,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, bail, ensure};
use qvol_admin::{Client, HostState};
use qvol_transport::credentials::{Credentials, Role};
use rustix::process::Signal;

pub use self::{process::Daemon, store::StoreFault};
use crate::{
    config::{self, Config},
    credentials::{connect_client, create_authority},
    files,
    runtime::disks::DiskSet,
    runtime::restart::{Outcome, Request, request_restart},
};

const DEFAULT_NODE_COUNT: u32 = 5;
const READY_TIMEOUT: Duration = Duration::from_secs(180);
/// Marks a directory as a local cluster's, so that no fault ever reaches a real host's data.
const LOCK_FILE: &str = "dev.lock";
const CONFIG_HEADER: &str =
    "# A local cluster. `qvol dev up --set KEY=VALUE` rewrites this file.\n";

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum StoreKind {
    Sqlite,
    /// Three members, run from the `etcd` in PATH
    Etcd,
}

#[derive(clap::Args, Default)]
pub struct ClusterOptions {
    /// The number of nodes [default: 5]
    #[arg(long = "nodes", value_name = "N", value_parser = clap::value_parser!(u32).range(1..=layout::MAX_NODE_COUNT))]
    pub node_count: Option<u32>,
    /// Spread the nodes over this many racks [default: no rack labels]
    #[arg(long = "racks", value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    pub rack_count: Option<u32>,
    /// The number of data directories of each node [default: 1]
    #[arg(long = "disks", value_name = "N", value_parser = clap::value_parser!(u32).range(1..=qvol_core::MAX_DISK_COUNT as i64))]
    pub disk_count: Option<u32>,
    /// The coordination store [default: sqlite]
    #[arg(long)]
    pub store: Option<StoreKind>,
    /// Override a node setting, as in replace_delay=5s, or one node's, as in node2.rack=r1
    #[arg(long = "set", value_name = "KEY=VALUE")]
    pub settings: Vec<String>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum NodeAction {
    /// Send SIGKILL
    Kill,
    /// Send SIGTERM, which hands the node's controllers over
    Stop,
    /// Send SIGSTOP
    Pause,
    /// Send SIGCONT
    Resume,
    /// Start the node, however it ended
    Start,
    /// Restart the nodes one by one, and keep their clients connected
    Restart,
    /// Empty a stopped node's disks
    Wipe,
}

pub struct LocalCluster {
    pub directory: PathBuf,
    pub config: Config,
}

impl LocalCluster {
    pub fn open(directory: &Path) -> anyhow::Result<Self> {
        let directory = std::path::absolute(directory)?;
        let config_path = directory.join(config::FILE_NAME);
        ensure!(
            directory.join(LOCK_FILE).exists() && config_path.exists(),
            "{} holds no local cluster; check --dir, or start one with `qvol dev up`",
            directory.display()
        );
        Ok(Self { config: Config::load(&config_path)?, directory })
    }

    /// Creates the cluster in `directory` or restarts the one there, and returns when it is ready.
    pub fn start(directory: &Path, options: &ClusterOptions) -> anyhow::Result<Self> {
        let directory = std::path::absolute(directory)?;
        let _lock = lock_directory(&directory)?;
        let cluster = Self::configure(directory, options)?;
        stop_cluster(&cluster.directory)?;
        match cluster.start_processes() {
            Ok(()) => Ok(cluster),
            Err(error) => stop_cluster(&cluster.directory).and(Err(error)),
        }
    }

    /// Writes the config, and the credentials of a new cluster.
    fn configure(directory: PathBuf, options: &ClusterOptions) -> anyhow::Result<Self> {
        let path = directory.join(config::FILE_NAME);
        let is_new = !path.exists();
        let mut table = if is_new {
            let node_count = options.node_count.unwrap_or(DEFAULT_NODE_COUNT);
            let store_kind = options.store.unwrap_or(StoreKind::Sqlite);
            let mut table = layout::build_config(&directory, node_count as usize, store_kind)?;
            if let Some(disk_count) = options.disk_count.filter(|count| *count > 1) {
                layout::assign_disks(&mut table, disk_count as usize);
            }
            table
        } else {
            let existing = Self::open(&directory)?;
            let (node_count, store_kind) = (existing.config.hosts.len(), existing.get_store_kind());
            ensure!(
                options.node_count.is_none_or(|count| count as usize == node_count)
                    && options.store.is_none_or(|kind| kind == store_kind),
                "the cluster in {} has {node_count} nodes and the {} store; omit --nodes and \
                 --store, or pass another --dir",
                directory.display(),
                existing.config.store.to_catalog_config().get_kind()
            );
            ensure!(
                options.disk_count.is_none_or(|count| {
                    existing
                        .config
                        .hosts
                        .values()
                        .all(|it| it.list_data_directories().len() == count as usize)
                }),
                "the cluster in {} has another number of disks; omit --disks, and use `qvol disk add`",
                directory.display()
            );
            files::read_text(&path)?.parse()?
        };
        let original_table = table.clone();
        if let Some(rack_count) = options.rack_count {
            layout::assign_racks(&mut table, rack_count);
        }
        for setting in &options.settings {
            layout::apply_setting(&mut table, setting)?;
        }
        let text = format!("{CONFIG_HEADER}{table}");
        let cluster = Self { config: Config::parse(&text, &path)?, directory };
        if is_new {
            cluster.create_credentials()?;
        }
        if is_new || table != original_table {
            files::write_atomically(&path, &text, files::PUBLIC_MODE)?;
        }
        Ok(cluster)
    }

    fn create_credentials(&self) -> anyhow::Result<()> {
        let authority = create_authority(&self.config)?;
        for role in [Role::Frontend, Role::NbdClient] {
            authority.issue(role, "dev", &[], &self.config.get_credentials_directory(role))?;
        }
        for (name, host) in &self.config.hosts {
            let directory = self.get_credentials_directory(name);
            authority.issue(Role::Host, name, &host.list_host_names(), &directory)?;
        }
        self.create_store_credentials()
    }

    fn start_processes(&self) -> anyhow::Result<()> {
        for name in ["logs", "run", "store"] {
            fs::create_dir_all(self.directory.join(name))?;
        }
        self.restore_store()?;
        let nodes = self.list_nodes();
        self.start_nodes(&nodes)?;
        let client = self.connect()?;
        wait_until("the nodes have not all found each other and the store", || {
            nodes.iter().try_for_each(Daemon::check_running)?;
            Ok(client.get_status().is_ok_and(|status| {
                let hosts = status.hosts.iter().filter(|host| host.state != HostState::Unreachable);
                hosts.count() >= nodes.len()
                    && status.store.is_available
                    && !status.store.is_repairing
            }))
        })
    }

    fn start_nodes(&self, nodes: &[Daemon]) -> anyhow::Result<()> {
        self.start_nodes_with(nodes, &std::env::current_exe()?)
    }

    fn start_nodes_with(&self, nodes: &[Daemon], binary: &Path) -> anyhow::Result<()> {
        readiness::start_all(nodes, |node| {
            let host = self.config.get_node(&node.name);
            if let Some(directory) = layout::get_short_socket_directory(&host.nbd_socket) {
                layout::create_short_socket_directory(directory)?;
            }
            let mut command = self.build_command(binary);
            command.args(["node", "--format-if-empty", "--credentials"]);
            command.arg(self.get_credentials_directory(&node.name));
            Ok(command)
        })
    }

    fn restart_node(&self, node: &Daemon, binary: &Path) -> anyhow::Result<()> {
        let pid = node.get_pid().with_context(|| format!("{} has exited", node.name))?;
        let request = Request { binary: binary.to_owned(), is_forced: true };
        if request_restart(pid, &request).with_context(|| node.name.clone())? == Outcome::Exiting {
            process::terminate_all(std::slice::from_ref(node))?;
            self.start_nodes_with(std::slice::from_ref(node), binary)?;
        }
        Ok(())
    }

    /// Starts a `qvol attach` that stops with the cluster, and returns its socket.
    pub fn start_frontend(&self, preferred_controller: &str) -> anyhow::Result<PathBuf> {
        let node_socket = &self.config.get_node(preferred_controller).nbd_socket;
        // No longer than a node's socket, so it fits too.
        let socket = node_socket.with_file_name("nbd.sock");
        readiness::start_all(&[Daemon::new(&self.directory, "attach")], |_| {
            let mut command = self.build_qvol_command()?;
            command.args(["attach", "--node", preferred_controller, "--socket"]).arg(&socket);
            Ok(command)
        })?;
        Ok(socket)
    }

    fn build_qvol_command(&self) -> anyhow::Result<Command> {
        Ok(self.build_command(&std::env::current_exe()?))
    }

    fn build_command(&self, binary: &Path) -> Command {
        let mut command = Command::new(binary);
        command.arg("--config").arg(&self.config.path).current_dir(&self.directory);
        command
    }

    pub fn connect(&self) -> anyhow::Result<Client> {
        connect_client(&self.config)
    }

    pub fn get_credentials_directory(&self, node_name: &str) -> PathBuf {
        self.directory.join(format!("nodes/{node_name}/credentials"))
    }

    /// Includes the node's added disks, and omits the removed ones.
    pub fn list_data_directories(&self, node_name: &str) -> Vec<PathBuf> {
        let host = self.config.get_node(node_name);
        match Credentials::load(&self.get_credentials_directory(node_name)) {
            Ok(credentials) => {
                DiskSet::load(host, &credentials.get_identity(), false).list_paths().into()
            }
            Err(_) => host.list_data_directories(),
        }
    }

    /// Returns the nodes in numerical order.
    pub fn list_nodes(&self) -> Vec<Daemon> {
        let mut names: Vec<_> = self.config.hosts.keys().collect();
        names.sort_by_key(|name| name.len());
        names.into_iter().map(|name| Daemon::new(&self.directory, name)).collect()
    }

    pub fn apply_node_action(&self, action: NodeAction, names: &[&str]) -> anyhow::Result<()> {
        self.apply_node_action_with(action, names, &std::env::current_exe()?)
    }

    /// `binary` is the program that [`NodeAction::Restart`] runs.
    pub fn apply_node_action_with(
        &self,
        action: NodeAction,
        names: &[&str],
        binary: &Path,
    ) -> anyhow::Result<()> {
        let mut nodes = Vec::new();
        for &name in names {
            ensure!(
                self.config.hosts.contains_key(name),
                "the cluster has no node {name:?}; `qvol dev status` lists its nodes"
            );
            let node = Daemon::new(&self.directory, name);
            match (action, node.get_pid()) {
                (NodeAction::Pause | NodeAction::Resume | NodeAction::Restart, None) => {
                    bail!("{name} is stopped; start it with `qvol dev node start {name}`")
                }
                (NodeAction::Wipe, Some(_)) => {
                    bail!("{name} is running; stop it with `qvol dev node kill {name}`")
                }
                _ => nodes.push(node),
            }
        }
        match action {
            NodeAction::Kill => process::kill_all(&nodes),
            NodeAction::Stop => process::terminate_all(&nodes),
            NodeAction::Pause => process::signal_all(&nodes, Signal::STOP),
            NodeAction::Resume => process::signal_all(&nodes, Signal::CONT),
            NodeAction::Start => {
                process::signal_all(&nodes, Signal::CONT)?;
                self.start_nodes(&nodes)
            }
            NodeAction::Restart => nodes.iter().try_for_each(|it| self.restart_node(it, binary)),
            NodeAction::Wipe => names.iter().try_for_each(|name| {
                self.list_data_directories(name).iter().try_for_each(|directory| {
                    clear_directory(directory)
                        .with_context(|| format!("cannot wipe {}", directory.display()))
                })
            }),
        }
    }
}

/// Kills every process of the cluster in `directory`, even if its config has become invalid.
pub fn stop_cluster(directory: &Path) -> anyhow::Result<()> {
    if !directory.join(LOCK_FILE).exists() {
        return LocalCluster::open(directory).map(drop);
    }
    process::kill_all(&Daemon::list_all(directory))?;
    if let Ok(cluster) = LocalCluster::open(directory) {
        let sockets = cluster.config.hosts.values().map(|host| host.nbd_socket.as_path());
        for socket_directory in sockets.filter_map(layout::get_short_socket_directory) {
            let _ = fs::remove_dir_all(socket_directory);
        }
        if let Ok(cluster_id) = cluster.get_cluster_id() {
            for (name, host) in &cluster.config.hosts {
                let _ = fs::remove_dir_all(host.get_runtime_marker_directory(cluster_id, name));
            }
        }
    }
    Ok(())
}

fn lock_directory(directory: &Path) -> anyhow::Result<File> {
    let lock_path = directory.join(LOCK_FILE);
    let names = [config::FILE_NAME, "credentials", "nodes", "store", "run"];
    if !lock_path.exists()
        && let Some(name) = names.into_iter().find(|name| directory.join(name).exists())
    {
        bail!(
            "{} holds `{name}`, which `qvol dev` did not create; pass another --dir",
            directory.display()
        );
    }
    let lock = fs::create_dir_all(directory)
        .and_then(|()| File::create(lock_path))
        .with_context(|| format!("cannot create a cluster in {}", directory.display()))?;
    lock.lock()?;
    Ok(lock)
}

/// Keeps `directory` itself, which may be a mount point.
fn clear_directory(directory: &Path) -> std::io::Result<()> {
    let entries = match fs::read_dir(directory) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        entries => entries?,
    };
    for entry in entries {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            fs::remove_dir_all(entry.path())?;
        } else {
            fs::remove_file(entry.path())?;
        }
    }
    Ok(())
}

/// Polls `condition`, and fails with `problem` after [`READY_TIMEOUT`].
fn wait_until(
    problem: &str,
    mut condition: impl FnMut() -> anyhow::Result<bool>,
) -> anyhow::Result<()> {
    let deadline = Instant::now() + READY_TIMEOUT;
    while !condition()? {
        ensure!(
            Instant::now() < deadline,
            "{problem} after {READY_TIMEOUT:?}; see the cluster's logs/ directory"
        );
        thread::sleep(Duration::from_millis(50));
    }
    Ok(())
}
