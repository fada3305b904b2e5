//! `qvol volume`.

mod batches;
mod clone;
mod create;
mod delete;
mod disk_options;
mod limits;
mod list;
mod moving;
pub mod placement;
mod recover;
mod resize;
mod show;
mod uri;
mod writer;

use anyhow::Context;
use qvol_admin::Client;
use qvol_core::{VolumeId, VolumeSelector};

use super::admin::*;
use crate::{backup::import::ImportArgs, config::Config, credentials::connect_client};

#[derive(clap::Args)]
pub struct VolumeArgs {
    #[command(subcommand)]
    command: VolumeCommand,
    #[command(flatten)]
    output: Output,
}

#[derive(clap::Args)]
struct SelectorArgs {
    name: String,
    /// Act on the volume with this id or on none, such as when several have the name
    #[arg(long, value_parser = parse_volume_id)]
    id: Option<VolumeId>,
}

impl SelectorArgs {
    fn to_selector(&self) -> VolumeSelector {
        VolumeSelector { name: self.name.clone(), id: self.id }
    }
}

#[derive(clap::Subcommand)]
enum VolumeCommand {
    /// Create volumes, and return when they are writable
    Create(create::CreateArgs),
    /// Create volumes that start with a snapshot's content, and take no space until they are written
    Clone(clone::CloneArgs),
    /// Create a volume from an image file or a chain of backups
    Import(ImportArgs),
    /// List the volumes, from the nodes' own reports
    List(list::ListArgs),
    /// Show a volume's state, limits, load, replicas, and recent epochs and membership changes
    Show(SelectorArgs),
    /// Print a volume's NBD URI, QEMU options or libvirt XML
    Uri(uri::UriArgs),
    /// Grow a volume. Clients see the new size when they reconnect
    Resize(resize::ResizeArgs),
    /// Limit a volume's requests or bytes a second, or set its weight. Other values stay
    Set(limits::SetArgs),
    /// Delete volumes, with their data and snapshots. Their clones stay
    Delete(delete::DeleteArgs),
    /// Move a replica to another host, without the store
    Move(moving::MoveArgs),
    /// Fence the writer for good, and print the next guest's options
    Handover(writer::HandoverArgs),
    /// Declare a guest's live migration, and print its destination's options
    Migrate(writer::MigrateArgs),
    /// Remove the fences of clients that will never run again
    Unfence(writer::UnfenceArgs),
    /// Start to verify every replica against its checksums, and repair corrupt blocks
    Scrub { name: String },
    /// Make a new volume from one copy when a majority is gone for good. It may lack writes
    Recover(recover::RecoverArgs),
}

impl VolumeArgs {
    pub fn run(self, config: &Config) -> anyhow::Result<()> {
        let (client, output) = (connect_client(config)?, self.output);
        match self.command {
            VolumeCommand::Create(arguments) => arguments.run(&client, output),
            VolumeCommand::Clone(arguments) => arguments.run(&client, output),
            VolumeCommand::Import(arguments) => {
                let (name, file) = (&arguments.name, arguments.file.display());
                let (volume, format) = (arguments.import_image(config, &client))
                    .with_context(|| format!("cannot import {name}"))?;
                print_change(
                    &client,
                    output,
                    &volume,
                    format!("imported {name} from {file} ({format})"),
                )
            }
            VolumeCommand::List(arguments) => arguments.run(&client, output),
            VolumeCommand::Show(volume) => {
                let report = client.get_selected_volume(&volume.to_selector())?;
                output.print_report(&report, show::format_volume)
            }
            VolumeCommand::Uri(arguments) => arguments.run(config, &client, output),
            VolumeCommand::Resize(arguments) => arguments.run(&client, output),
            VolumeCommand::Set(arguments) => arguments.run(&client, output),
            VolumeCommand::Delete(arguments) => arguments.run(&client, output),
            VolumeCommand::Move(arguments) => arguments.run(&client, output),
            VolumeCommand::Handover(arguments) => arguments.run(config, &client, output),
            VolumeCommand::Migrate(arguments) => arguments.run(config, &client, output),
            VolumeCommand::Unfence(arguments) => arguments.run(&client, output),
            VolumeCommand::Scrub { name } => {
                output.print_broadcast(&client.start_scrub(&name)?, &format!("scrubbing {name}"))
            }
            VolumeCommand::Recover(arguments) => arguments.run(&client, output),
        }
    }
}

/// Prints `text` or, for `--json`, the volume as `show` does.
fn print_change(
    client: &Client,
    output: Output,
    selector: &VolumeSelector,
    text: String,
) -> anyhow::Result<()> {
    let volume = output.json.then(|| client.get_selected_volume(selector)).transpose()?;
    output.print_report(&volume, |_| text)
}

fn parse_volume_size(text: &str) -> Result<u64, String> {
    let size_bytes = parse_size(text)?;
    qvol_core::validate_size(size_bytes).map(|()| size_bytes)
}

fn parse_volume_id(text: &str) -> Result<VolumeId, String> {
    text.parse()
        .map_err(|_| "expected the 16 hexadecimal digits that `qvol volume show` prints".into())
}
