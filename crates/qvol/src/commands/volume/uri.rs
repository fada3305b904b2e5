//! `qvol volume uri`.

use anyhow::{anyhow, bail, ensure};
use qvol_admin::{Client, Endpoint, GuestExport, format_guest_id};
use qvol_core::GuestName;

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
    /// `None` if no majority has confirmed the guest ID.
    #[serde(flatten)]
    options: Option<DiskOptions>,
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
        // Unlike a report, this refuses a name that several volumes have, and a majority confirms it.
        let volume = client.get_version(&selector)?;
        let name = &selector.name;
        ensure!(
            format.is_none() || volume.version.is_some(),
            "cannot read the guest ID of {name}, which has no majority; see `qvol status`"
        );
        if let (Some(_), Some(current), Some(requested)) =
            (format, &volume.guest_id, &self.client_id)
            && current != requested
        {
            bail!(
                "only a guest with the ID {current} can open {name}. Omit --client-id, or run \
                 `qvol volume handover {name}` to fence that guest"
            );
        }
        // The default is the same on each call, so that every host's domain gets the same ID.
        let id = (volume.guest_id.or_else(|| self.client_id.clone()))
            .unwrap_or_else(|| format_guest_id(volume.id.0));
        let guest = GuestName { id, suffix: 0 };
        let export = GuestExport { volume_name: name.clone(), volume_id: volume.id, guest };

        let endpoint = self.disk.endpoint.find_endpoint(config, client)?;
        let tool_export = match (&self.client_id, &endpoint) {
            (Some(client_id), _) => format!("{selector}@{client_id}"),
            // The tag lets a tool write through several connections.
            (None, Endpoint::Tcp { .. }) => format!("{selector}+{:012x}", fastrand::u64(..1 << 48)),
            (None, Endpoint::Unix { .. }) => selector.to_string(),
        };
        let report = UriReport {
            uri: endpoint.format_uri(&tool_export),
            options: (volume.version)
                .map(|_| self.disk.build_options(client, export, endpoint, format))
                .transpose()?,
        };
        output.print_report(&report, |report| match format.zip(report.options.as_ref()) {
            Some((format, options)) => options.format_text(format),
            None => report.uri.clone(),
        })
    }
}
