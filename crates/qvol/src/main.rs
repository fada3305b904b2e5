//! The `qvol` binary: the command line, the wiring of a node, and the local cluster.

mod backup;
mod commands;
mod config;
mod credentials;
mod dev;
mod failure;
mod files;
mod libvirt;
mod runtime;
mod store_files;

use std::{path::PathBuf, process::ExitCode};

use clap::{CommandFactory, Parser, Subcommand};

use crate::config::Config;

/// Replicated block storage over NBD that keeps serving without its coordination store.
#[derive(Parser)]
#[command(name = "qvol", version, after_help = "To try it: `qvol demo`, or `qvol dev up`.")]
struct Cli {
    /// The cluster's config file [default: /etc/qvol/qvol.toml, then the local cluster's]
    #[arg(long, global = true, env = "QVOL_CONFIG", value_name = "FILE", display_order = 100)]
    config: Option<PathBuf>,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Show the store, the hosts, the volumes, and what needs attention
    Status(commands::status::StatusArgs),
    /// Show the busiest volumes: requests, bytes, latency, and time spent throttled
    Top(commands::top::TopArgs),
    /// Create, inspect and change volumes
    Volume(commands::volume::VolumeArgs),
    /// Create, list, delete, revert to, compare and export snapshots
    Snapshot(commands::snapshot::SnapshotArgs),
    /// Publish, list and delete the images that clones read
    Image(commands::image::ImageArgs),
    /// List and maintain hosts
    Host(commands::host::HostArgs),
    /// List, add, drain and remove the disks of hosts
    Disk(commands::disk::DiskArgs),
    /// Create, list and delete tenants, and set their quotas
    Tenant(commands::tenant::TenantArgs),
    /// Show capacity, and used and provisioned space, by cluster, rack, host and tenant
    Df(commands::df::DfArgs),
    /// Show, pause and resume the automatic moves of replicas
    Rebalance(commands::rebalance::RebalanceArgs),
    /// Show the hosts' versions, and finalize an upgrade
    Upgrade(commands::upgrade::UpgradeArgs),
    /// Run this host's node
    Node(commands::node::NodeArgs),
    /// Run an NBD frontend whose clients outlive the failure of any node
    Attach(commands::attach::AttachArgs),
    /// Restart a node or frontend whose binary or config has changed, and keep its clients connected
    Reload(commands::reload::ReloadArgs),
    /// Declare libvirt's live migrations. libvirtd runs it, through /etc/libvirt/hooks/qemu.d/qvol
    LibvirtHook(libvirt::hook::HookArgs),
    /// Create a cluster's CA and config
    Init(commands::init::InitArgs),
    /// Print the config and a new certificate for a host, to be piped to `qvol join` there
    Invite(commands::join::InviteArgs),
    /// Install the invitation on standard input; the first time, also format the data directory
    Join(commands::join::JoinArgs),
    /// Format this host's data directories if they are empty, such as after a disk was replaced
    Format(commands::format::FormatCommand),
    /// Protect this host's data files from `rm` and `mv`, as qvol-pin.service does; needs root
    Pin(commands::pin::PinArgs),
    /// Allow this host's data files to be moved or deleted; needs root, and a stopped node
    Unpin(commands::pin::UnpinArgs),
    /// Issue, list and revoke certificates, and rotate the CA
    #[command(subcommand)]
    Cert(commands::cert::CertCommand),
    /// Check the config file and print the settings in force
    Config(commands::config::ConfigArgs),
    /// Run a temporary cluster through store and node failures, and verify every reply
    Demo(commands::demo::DemoArgs),
    /// Run a cluster on this machine, and inject faults into it
    Dev(commands::dev::DevArgs),
    /// Measure the throughput and latency of NBD exports, and verify the data
    Bench(qvol_check::BenchArgs),
    /// Record the I/O of concurrent NBD clients, and check it for linearizability
    Check(qvol_check::CheckArgs),
    /// Print a shell's completion script
    Completions { shell: clap_complete::Shell },
    /// Write the manual pages
    Manpages { output_directory: PathBuf },
}

fn run_command(cli: Cli) -> anyhow::Result<()> {
    let config_path = cli.config.as_deref();
    let load_config = || Config::find_and_load(config_path);
    match cli.command {
        Command::Status(arguments) => arguments.run(&load_config()?),
        Command::Top(arguments) => arguments.run(&load_config()?),
        Command::Volume(arguments) => arguments.run(&load_config()?),
        Command::Snapshot(arguments) => arguments.run(&load_config()?),
        Command::Image(arguments) => arguments.run(&load_config()?),
        Command::Host(arguments) => arguments.run(&load_config()?),
        Command::Disk(arguments) => arguments.run(&load_config()?),
        Command::Tenant(arguments) => arguments.run(&load_config()?),
        Command::Df(arguments) => arguments.run(&load_config()?),
        Command::Rebalance(arguments) => arguments.run(&load_config()?),
        Command::Upgrade(arguments) => arguments.run(&load_config()?),
        Command::Node(arguments) => arguments.run(&load_config()?),
        Command::Attach(arguments) => arguments.run(&load_config()?),
        Command::Reload(arguments) => arguments.run(),
        Command::LibvirtHook(arguments) => arguments.run(load_config),
        Command::Init(arguments) => arguments.run(config_path),
        Command::Invite(arguments) => arguments.run(&load_config()?),
        Command::Join(arguments) => arguments.run(config_path),
        Command::Format(arguments) => arguments.run(load_config),
        Command::Pin(arguments) => arguments.pin_disks(&load_config()?),
        Command::Unpin(arguments) => arguments.unpin_disks(&load_config()?),
        Command::Cert(command) => command.run(&load_config()?),
        Command::Config(arguments) => arguments.run(&load_config()?),
        Command::Demo(arguments) => arguments.run(),
        Command::Dev(arguments) => arguments.run(config_path),
        Command::Bench(arguments) => arguments.run(),
        Command::Check(arguments) => arguments.run(),
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Cli::command(), "qvol", &mut script);
            commands::print_text(String::from_utf8(script)?)
        }
        Command::Manpages { output_directory } => {
            std::fs::create_dir_all(&output_directory)?;
            Ok(clap_mangen::generate_to(Cli::command(), output_directory)?)
        }
    }
}

fn main() -> ExitCode {
    match Cli::try_parse().map(run_command) {
        Ok(Ok(())) => ExitCode::SUCCESS,
        Ok(Err(error)) => failure::report_error(&error),
        Err(error) => failure::report_usage_error(&error),
    }
}
