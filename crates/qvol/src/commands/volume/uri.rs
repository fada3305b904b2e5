//! `qvol volume uri`.

use anyhow::{Context, anyhow, bail};
use qvol_admin::{Client, Endpoint, GuestExport, format_guest_id};
use qvol_core::{GuestName, VolumeId};

use super::disk_options::{DiskArgs, DiskOptions, GuestFormat};
use crate::{commands::admin::*, config::Config};

#[derive(Clone, Copy, clap::ValueEnum)]
enum Format {
    /// An NBD URI, for qemu-img, nbdcopy and fio
    Uri,
    /// Options of qemu-system, for the volume's guest
    Qemu,
    /// A libvirt disk element, for the volume's guest
    Libvirt,
}

#[derive(clap::Args)]
pub struct UriArgs {
    #[command(flatten)]
    volume: super::SelectorArgs,
    #[arg(long, value_enum, default_value = "uri")]
    format: Format,
    /// Name a tool that is behind a proxy, or choose the guest's ID while the volume has none
    #[arg(long, value_name = "ID")]
    client_id: Option<String>,
    #[command(flatten)]
    disk: DiskArgs,
}

#[derive(serde::Serialize)]
struct UriReport {
    uri: String,
    #[serde(flatten)]
    options: DiskOptions,
}

impl UriArgs {
    pub fn run(self, config: &Config, client: &Client, output: Output) -> anyhow::Result<()> {
        if let Some(client_id) = &self.client_id {
            qvol_core::validate_name(client_id).map_err(|error| anyhow!("--client-id: {error}"))?;
        }
        let format = match self.format {
            Format::Uri => None,
            Format::Qemu => Some(GuestFormat::Qemu),
            Format::Libvirt => Some(GuestFormat::Libvirt),
        };
        let selector = self.volume.to_selector();
        let volume = client.get_selected_volume(&match selector.id {
            Some(_) => selector.clone(),
            // Unlike a report, this refuses a name that several volumes have.
            None => client.pin_volume(&selector)?,
        })?;
        let volume_id: VolumeId =
            volume.id.parse().context("the node reported an invalid volume id")?;
        if let (Some(_), Some(current), Some(requested)) =
            (format, &volume.guest_id, &self.client_id)
            && current != requested
        {
            bail!(
                "only a guest with the ID {current} can open {name}. Omit --client-id, or run \
                 `qvol volume handover {name}` to fence that guest",
                name = volume.name
            );
        }
        // The default is the same on each call, so that every host's domain gets the same ID.
        let id = (volume.guest_id.or_else(|| self.client_id.clone()))
            .unwrap_or_else(|| format_guest_id(volume_id.0));
        let guest = GuestName { id, suffix: 0 };
        let export = GuestExport { volume_name: volume.name, volume_id, guest };

        let endpoint = self.disk.endpoint.find_endpoint(config, client)?;
        let tool_export = match (&self.client_id, &endpoint) {
            (Some(client_id), _) => format!("{selector}@{client_id}"),
            // The tag lets a tool write through several connections.
            (None, Endpoint::Tcp { .. }) => format!("{selector}+{:012x}", fastrand::u64(..1 << 48)),
            (None, Endpoint::Unix { .. }) => selector.to_string(),
        };
        let report = UriReport {
            uri: endpoint.format_uri(&tool_export),
            options: self.disk.build_options(client, export, endpoint, format)?,
        };
        output.print_report(&report, |report| match format {
            Some(format) => report.options.format_text(format),
            None => report.uri.clone(),
        })
    }
}
