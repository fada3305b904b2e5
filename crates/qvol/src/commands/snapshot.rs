//! `qvol snapshot`.

use std::{
    path::PathBuf,
    time::{Duration, UNIX_EPOCH},
};

use anyhow::Context;
use qvol_admin::{
    ApiError, ChangedExtent, Client, ErrorKind, RevertRequest, SnapshotReport, SnapshotRequest,
};
use qvol_core::{SnapshotSelector, VolumeSelector};
use serde_json::json;

use super::{admin::*, endpoint::EndpointArgs};
use crate::{backup::export::Export, config::Config, credentials::connect_client};

#[derive(clap::Args)]
#[command(after_help = "Write VOLUME:ID or NAME:ID to act on that volume or snapshot, or on none.")]
pub struct SnapshotArgs {
    #[command(subcommand)]
    command: SnapshotCommand,
    #[command(flatten)]
    output: Output,
}

#[derive(clap::Subcommand)]
enum SnapshotCommand {
    /// Keep a volume's current content, also while it is in use
    Create {
        #[arg(value_parser = VolumeSelector::parse)]
        volume: VolumeSelector,
        name: String,
        /// Succeed if the volume has a snapshot of this name
        #[arg(long)]
        if_not_exists: bool,
    },
    /// List snapshots, oldest first, with the data written since the previous one
    List {
        /// [default: all volumes]
        #[arg(value_parser = VolumeSelector::parse)]
        volume: Option<VolumeSelector>,
    },
    /// Delete a snapshot
    Delete {
        #[command(flatten)]
        target: TargetArgs,
        /// Succeed if there is no such snapshot
        #[arg(long)]
        if_exists: bool,
    },
    /// Undo every write after a snapshot. No client may have the volume open
    Revert {
        #[command(flatten)]
        target: TargetArgs,
        /// Delete the later snapshots, which a revert cannot keep
        #[arg(long)]
        delete_newer: bool,
        /// Ignore the tools that read the volume through a host that no longer answers
        #[arg(long)]
        force: bool,
    },
    /// List the extents that were written or discarded between two snapshots
    Diff {
        #[arg(value_name = "VOLUME/NEW", value_parser = parse_path)]
        snapshot: SnapshotPath,
        /// The earlier snapshot
        #[arg(long, value_name = "OLD")]
        from: SnapshotSelector,
    },
    /// Write a full or incremental backup, as a qcow2 file
    Export {
        #[arg(value_name = "VOLUME/NAME", value_parser = parse_path)]
        snapshot: SnapshotPath,
        file: PathBuf,
        /// Write only the changes since this snapshot, whose export in the same directory becomes the backing file
        #[arg(long, value_name = "OLD")]
        from: Option<SnapshotSelector>,
        #[command(flatten)]
        endpoint: EndpointArgs,
    },
}

#[derive(clap::Args)]
struct TargetArgs {
    #[arg(value_parser = VolumeSelector::parse)]
    volume: VolumeSelector,
    name: SnapshotSelector,
}

pub type SnapshotPath = (VolumeSelector, SnapshotSelector);

pub fn parse_path(text: &str) -> Result<SnapshotPath, String> {
    let (volume, snapshot) = text.split_once('/').ok_or("expected VOLUME/SNAPSHOT")?;
    Ok((VolumeSelector::parse(volume)?, snapshot.parse()?))
}

impl SnapshotArgs {
    pub fn run(self, config: &Config) -> anyhow::Result<()> {
        let (client, output) = (connect_client(config)?, self.output);
        match self.command {
            SnapshotCommand::Create { volume, name, if_not_exists } => {
                let request = SnapshotRequest { name, if_not_exists };
                request.check_name()?;
                let snapshot = client.create_snapshot(&volume, &request)?;
                output.print_report(&snapshot, |it| {
                    let subject = format!("{}/{} (id {})", it.volume, it.name, it.id);
                    if if_not_exists {
                        format!("{subject} exists")
                    } else {
                        format!("created {subject}")
                    }
                })
            }
            SnapshotCommand::List { volume } => {
                let snapshots = match volume {
                    Some(volume) => client.get_confirmed_version(&volume)?.snapshots,
                    None => client.list_all_snapshots()?,
                };
                output.print_report(&snapshots, |snapshots| format_snapshots(snapshots))
            }
            SnapshotCommand::Delete { target: TargetArgs { volume, name }, if_exists } => {
                let is_deleted = match client.delete_snapshot(&volume, &name) {
                    Err(error) if if_exists && error.kind == ErrorKind::NotFound => false,
                    result => result.map(|_| true)?,
                };
                let report =
                    json!({ "volume": volume.name, "name": name.name, "deleted": is_deleted });
                let verb = if is_deleted { "deleted" } else { "no snapshot" };
                output.print_report(&report, |_| format!("{verb} {volume}/{name}"))
            }
            SnapshotCommand::Revert {
                target: TargetArgs { volume, name },
                delete_newer,
                force,
            } => {
                let options = RevertRequest { delete_newer, force };
                let snapshot = client.revert_to_snapshot(&volume, &name, options)?;
                output.print_report(&snapshot, |_| format!("reverted {volume} to {name}"))
            }
            SnapshotCommand::Diff { snapshot: (volume, name), from } => {
                let version = client.get_confirmed_version(&volume)?;
                let snapshot = version.select_snapshot(&volume.name, &name)?;
                let extents =
                    list_changes(&client, snapshot, version.select_snapshot(&volume.name, &from)?)?;
                output.print_report(&json!({ "extents": extents }), |_| format_extents(&extents))
            }
            SnapshotCommand::Export { snapshot: (volume, name), file, from, endpoint } => {
                let version = client.get_confirmed_version(&volume)?;
                let snapshot = version.select_snapshot(&volume.name, &name)?;
                let base =
                    from.map(|from| version.select_snapshot(&volume.name, &from)).transpose()?;
                if base.is_some_and(|base| base.id == snapshot.id) {
                    return Err(ApiError::invalid("--from must name an earlier snapshot").into());
                }
                if snapshot.is_incomplete {
                    print_warning(format_args!(
                        "{name} may lack writes since `qvol volume recover`"
                    ));
                }
                let endpoint = endpoint.find_endpoint(config, &client)?;
                let path = file.display().to_string();
                (Export { client: &client, endpoint, snapshot, base }.write_file(&file))
                    .with_context(|| format!("cannot export {volume}/{name} to {path}"))?;
                let file_bytes = file.metadata()?.len();
                let report = json!({ "file": path, "file_bytes": file_bytes, "snapshot": snapshot, "from": base });
                output.print_report(&report, |_| {
                    format!("exported {volume}/{name} to {path} ({})", format_size(file_bytes))
                })
            }
        }
    }
}

fn list_changes(
    client: &Client,
    snapshot: &SnapshotReport,
    base: &SnapshotReport,
) -> anyhow::Result<Vec<ChangedExtent>> {
    let (mut extents, mut next_offset) = (Vec::new(), Some(0));
    while let Some(offset) = next_offset {
        let page = client.list_changes(snapshot, base, offset)?;
        page.extents.into_iter().for_each(|extent| extent.append_to(&mut extents));
        next_offset = page.next_offset;
    }
    Ok(extents)
}

fn format_extents(extents: &[ChangedExtent]) -> String {
    let rows = extents.iter().map(|extent| {
        let content = if extent.is_zero { "zero" } else { "data" };
        [extent.offset.to_string(), extent.length.to_string(), content.to_owned()]
    });
    format_table(["OFFSET", "LENGTH", "CONTENT"], rows)
}

pub fn format_snapshots(snapshots: &[SnapshotReport]) -> String {
    let rows = snapshots.iter().map(|snapshot| {
        let time = UNIX_EPOCH + Duration::from_secs(snapshot.unix_time);
        let remark = if snapshot.is_incomplete { " (incomplete)" } else { "" };
        [
            format!("{}/{}{remark}", snapshot.volume, snapshot.name),
            snapshot.id.to_string(),
            humantime::format_rfc3339_seconds(time).to_string(),
            format_size(snapshot.size_bytes),
            format_optional(snapshot.written_bytes, format_size),
        ]
    });
    format_table(["SNAPSHOT", "ID", "CREATED", "SIZE", "WRITTEN"], rows)
}
