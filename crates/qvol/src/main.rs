//! The `qvol` binary: the command line, the wiring of a node, and the local cluster.

mod commands;
#[allow(dead_code)]
mod config;

use std::{path::PathBuf, process::ExitCode};

use clap::{CommandFactory, Parser, Subcommand};

use crate::config::Config;

/// Replicated block storage over NBD that keeps serving without its coordination store.
#[derive(Parser)]
#[command(name = "qvol", version)]
struct Cli {
    /// The cluster's config file [default: /etc/qvol/qvol.toml, then the local cluster's]
    #[arg(long, global = true, env = "QVOL_CONFIG", value_name = "FILE")]
    config: Option<PathBuf>,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Show the store, hosts, volumes, resyncs, and what needs attention
    Status(commands::status::StatusArgs),
    /// Create, inspect and repair volumes
    Volume(commands::volume::VolumeArgs),
    /// List and maintain hosts
    Host(commands::host::HostArgs),
    /// Check the config file and print the settings in force
    Config(commands::config::ConfigArgs),
    /// Print a shell's completion script
    Completions { shell: clap_complete::Shell },
}

fn run_command(cli: Cli) -> anyhow::Result<()> {
    let load_config = || Config::find_and_load(cli.config.as_deref());
    match cli.command {
        Command::Status(arguments) => arguments.run(&load_config()?),
        Command::Volume(arguments) => arguments.run(&load_config()?),
        Command::Host(arguments) => arguments.run(&load_config()?),
        Command::Config(arguments) => arguments.run(&load_config()?),
        Command::Completions { shell } => {
            clap_complete::generate(shell, &mut Cli::command(), "qvol", &mut std::io::stdout());
            Ok(())
        }
    }
}

fn main() -> ExitCode {
    match run_command(Cli::parse()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
