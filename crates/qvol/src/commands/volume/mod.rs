//! `qvol volume`.

mod create;
mod moving;
mod recover;
mod show;
mod uri;

use anyhow::anyhow;
use qvol_admin::{Client, ErrorKind};

use super::admin::*;
use crate::config::Config;

#[derive(clap::Args)]
pub struct VolumeArgs {
    #[command(subcommand)]
    command: VolumeCommand,
    #[command(flatten)]
    output: Output,
}

#[derive(clap::Subcommand)]
enum VolumeCommand {
    /// Create volumes, and return when they are writable
    Create(create::CreateArgs),
    /// List the volumes, from the nodes' own reports
    List,
    /// Show a volume's state, replicas, and recent epochs and membership changes
    Show { name: String },
    /// Print a volume's NBD URI, QEMU options or libvirt XML
    Uri(uri::UriArgs),
    /// Grow a volume. Clients see the new size when they reconnect
    Resize {
        name: String,
        /// The new size, such as 20GiB or 20G
        #[arg(long, value_parser = parse_volume_size)]
        size: u64,
    },
    /// Delete a volume and its data
    Delete {
        name: String,
        /// Delete it even if a client has it open
        #[arg(long)]
        force: bool,
    },
    /// Move a replica to another host, without the store
    Move(moving::MoveArgs),
    /// Release the writer so that another client can write, and clear the fenced clients
    Handover {
        name: String,
        /// Let only this node become the writer [default: any other]
        #[arg(long, value_name = "NODE")]
        to: Option<String>,
    },
    /// Start to verify every replica against its checksums, and repair corrupt blocks
    Scrub { name: String },
    /// Make a volume writable from one replica when a majority is gone for good. May lose writes
    Recover(recover::RecoverArgs),
}

impl VolumeArgs {
    pub fn run(self, config: &Config) -> anyhow::Result<()> {
        let (client, output) = (connect_client(config)?, self.output);
        match self.command {
            VolumeCommand::Create(arguments) => arguments.run(&client, output),
            VolumeCommand::List => {
                output.print_report(&client.list_volumes()?, |volumes| show::format_list(volumes))
            }
            VolumeCommand::Show { name } => {
                output.print_report(&client.get_volume(&name)?, show::format_volume)
            }
            VolumeCommand::Uri(arguments) => arguments.run(config, &client, output),
            VolumeCommand::Resize { name, size } => {
                client.resize_volume(&name, size)?;
                print_change(
                    &client,
                    output,
                    &name,
                    format!("resized {name} to {}", format_size(size)),
                )
            }
            VolumeCommand::Delete { name, force } => {
                client.delete_volume(&name, force).map_err(|error| match error.kind {
                    ErrorKind::Refused if !force => {
                        anyhow!("cannot delete {name}: {error}; stop its clients, or pass --force")
                    }
                    _ => error.into(),
                })?;
                let report = serde_json::json!({ "name": name, "deleted": true });
                output.print_report(&report, |_| format!("deleted {name}"))
            }
            VolumeCommand::Move(arguments) => arguments.run(&client, output),
            VolumeCommand::Handover { name, to } => {
                let next_writer = to.clone().unwrap_or_else(|| "any other node".into());
                client.hand_over_volume(&name, to)?;
                let text = format!("released the writer of {name}; {next_writer} may write now");
                print_change(&client, output, &name, text)
            }
            VolumeCommand::Scrub { name } => {
                output.print_broadcast(&client.start_scrub(&name)?, &format!("scrubbing {name}"))
            }
            VolumeCommand::Recover(arguments) => arguments.run(&client, output),
        }
    }
}

/// Prints `text` or, for `--json`, the volume as `show` does.
fn print_change(client: &Client, output: Output, name: &str, text: String) -> anyhow::Result<()> {
    let volume = output.json.then(|| client.get_volume(name)).transpose()?;
    output.print_report(&volume, |_| text)
}

fn parse_volume_size(text: &str) -> Result<u64, String> {
    let size_bytes = parse_size(text)?;
    qvol_core::validate_size(size_bytes).map(|()| size_bytes)
}
