//! `qvol dev`: runs a cluster on one machine and injects faults into it.

use std::path::{Path, PathBuf};

use clap::Subcommand;
use serde_json::json;

use super::print_text;
use crate::{
    config,
    dev::{self, ClusterOptions, Daemon, LocalCluster, NodeAction, StoreFault},
};

#[derive(clap::Args)]
pub struct DevArgs {
    /// The cluster's directory [default: that of --config, or ~/.local/state/qvol/dev]
    #[arg(long = "dir", global = true, value_name = "DIR")]
    directory: Option<PathBuf>,
    #[command(subcommand)]
    command: DevCommand,
}

#[derive(Subcommand)]
enum DevCommand {
    /// Create and start a cluster, or restart the one in DIR
    Up {
        #[command(flatten)]
        options: ClusterOptions,
        /// Print the output of `qvol dev status`
        #[arg(long)]
        json: bool,
    },
    /// Stop every process, and keep the data
    Down,
    /// Print the processes, paths and addresses as JSON
    Status {
        /// The output is always JSON
        #[arg(long)]
        json: bool,
    },
    /// Inject a fault into nodes, or end it
    Node {
        action: NodeAction,
        #[arg(required = true, value_name = "NAME")]
        names: Vec<String>,
        /// The program that `restart` runs [default: this one]
        #[arg(long, value_name = "PATH")]
        binary: Option<PathBuf>,
    },
    /// Inject a fault into the store, which stays in force until `restore`
    Store { fault: StoreFault },
    #[command(hide = true)]
    InjectStoreFault { fault: StoreFault },
}

impl DevArgs {
    pub fn run(self, config_path: Option<&Path>) -> anyhow::Result<()> {
        let directory = match (self.directory, config_path) {
            (Some(directory), _) => directory,
            (None, Some(path)) => std::path::absolute(path)?.parent().unwrap_or(path).to_owned(),
            (None, None) => config::get_default_dev_directory()?,
        };
        let open_cluster = || LocalCluster::open(&directory);
        match self.command {
            DevCommand::Up { options, json } => {
                let cluster = LocalCluster::start(&directory, &options)?;
                if json { print_status(&cluster) } else { print_next_steps(&cluster) }
            }
            DevCommand::Down => dev::stop_cluster(&directory),
            DevCommand::Status { .. } => print_status(&open_cluster()?),
            DevCommand::Node { action, names, binary } => {
                anyhow::ensure!(
                    binary.is_none() || matches!(action, NodeAction::Restart),
                    "--binary applies only to `restart`"
                );
                let binary = super::reload::resolve_binary(binary)?;
                let names: Vec<_> = names.iter().map(String::as_str).collect();
                open_cluster()?.apply_node_action_with(action, &names, &binary)
            }
            DevCommand::Store { fault } => open_cluster()?.apply_store_fault(fault),
            DevCommand::InjectStoreFault { fault } => open_cluster()?.inject_store_fault(fault),
        }
    }
}

fn print_next_steps(cluster: &LocalCluster) -> anyhow::Result<()> {
    let config = &cluster.config;
    let store_kind = config.store.to_catalog_config().get_kind();
    let (node_count, directory) = (config.hosts.len(), cluster.directory.display());
    print_text(format!(
        "{node_count} nodes and the {store_kind} store are running in {directory}."
    ))?;
    if let Some(address) = config.hosts.values().find_map(|host| host.status_listen) {
        print_text(format!("Status page: http://{address}/"))?;
    }
    print_text("\nNext:")?;
    if Some(&config.path) != config::find_default_path().ok().as_ref() {
        let path = config.path.to_string_lossy();
        print_text(format!("  export QVOL_CONFIG={}", shlex::try_quote(&path)?))?;
    }
    print_text("  qvol volume create disk1 --size 10GiB\n  qvol volume uri disk1\n  qvol dev down")
}

fn print_status(cluster: &LocalCluster) -> anyhow::Result<()> {
    let get_pid = |daemon: &Daemon| daemon.get_pid().map(|pid| pid.as_raw_pid());
    let describe_node = |node: &Daemon| {
        let host = cluster.config.get_node(&node.name);
        let directories = cluster.list_data_directories(&node.name);
        let directories = Vec::from_iter(directories.iter().map(|path| path.to_string_lossy()));
        json!({
            "name": node.name,
            "pid": get_pid(node),
            "rack": host.rack,
            "data_dir": directories.first(),
            "data_dirs": directories,
            "credentials_dir": cluster.get_credentials_directory(&node.name).to_string_lossy(),
            "log_file": node.log_path.to_string_lossy(),
            "nbd_socket": host.nbd_socket.to_string_lossy(),
            "nbd_address": host.get_nbd_address(&node.name),
            "peer_address": host.get_peer_address(&node.name),
            "admin_address": host.get_admin_address(&node.name),
            "status_address": host.status_listen,
        })
    };
    let mut store = serde_json::to_value(&cluster.config.store)?;
    store["pids"] = cluster.list_store_members().iter().filter_map(get_pid).collect();
    let nodes: Vec<_> = cluster.list_nodes().iter().map(describe_node).collect();
    print_text(format!("{:#}", json!({ "nodes": nodes, "store": store })))
}
