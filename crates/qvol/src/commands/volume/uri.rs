//! `qvol volume uri`.

use std::{
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Context, anyhow};
use qvol_admin::{Bus, Client, Endpoint, GuestDisk};
use qvol_transport::credentials::Role;

use crate::{commands::admin::*, config::Config};

/// The first libvirt whose schema has `<reconnect>` for NBD disks.
const LIBVIRT_RECONNECT_VERSION: (u32, u32) = (9, 2);

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum Format {
    /// An NBD URI, for qemu-img, nbdcopy and fio
    Uri,
    /// Options of qemu-system, for one guest
    Qemu,
    /// A libvirt disk element, for one guest
    Libvirt,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum BusArgument {
    /// virtio-blk
    Virtio,
    /// virtio-scsi, which reports a non-rotational disk
    Scsi,
}

#[derive(clap::Args)]
pub struct UriArgs {
    #[command(flatten)]
    volume: super::SelectorArgs,
    #[arg(long, value_enum, default_value = "uri")]
    format: Format,
    /// Connect to this node [default: the first that answers, which on a host is its own]
    #[arg(long, value_name = "NAME")]
    node: Option<String>,
    /// Use the node's TCP listener instead of its Unix socket
    #[arg(long)]
    tcp: bool,
    /// Use TLS, with the nbd-client certificate in this directory [default: credentials/nbd-client,
    /// or no TLS if the node has `nbd_allowed_networks`]
    #[arg(long, value_name = "DIR", requires = "tcp")]
    tls_directory: Option<PathBuf>,
    /// Use this Unix socket, such as that of `qvol attach`
    #[arg(long, value_name = "PATH", conflicts_with_all = ["node", "tcp"])]
    socket: Option<PathBuf>,
    /// Name the client. Both ends of a migration use the same ID [default: random for a guest, and
    /// none in a URI]
    #[arg(long, value_name = "ID")]
    client_id: Option<String>,
    /// The guest's disk controller
    #[arg(long, value_enum, default_value = "virtio")]
    bus: BusArgument,
    /// The guest's device in libvirt XML [default: vda, or sda for SCSI]
    #[arg(long, value_name = "DEVICE")]
    target: Option<String>,
    /// Print XML for this libvirt [default: the version of the local virsh, or else the newest]
    #[arg(long, value_name = "MAJOR.MINOR", value_parser = parse_version)]
    libvirt_version: Option<(u32, u32)>,
}

#[derive(serde::Serialize)]
struct UriReport {
    uri: String,
    /// The export name in `qemu_arguments` and `libvirt_xml`.
    guest_export: String,
    qemu_arguments: Vec<String>,
    libvirt_xml: String,
}

impl UriArgs {
    pub fn run(self, config: &Config, client: &Client, output: Output) -> anyhow::Result<()> {
        if let Some(client_id) = &self.client_id {
            qvol_core::validate_name(client_id).map_err(|error| anyhow!("--client-id: {error}"))?;
        }
        let volume = client.get_selected_volume(&self.volume.to_selector())?;
        // A URI may be for a tool with several connections, or behind a proxy.
        let uri_export = match &self.client_id {
            Some(client_id) => format!("{}@{client_id}", self.volume.to_selector()),
            None => self.volume.to_selector().to_string(),
        };
        let (bus, default_target) = match self.bus {
            BusArgument::Virtio => (Bus::Virtio, "vda"),
            BusArgument::Scsi => (Bus::Scsi, "sda"),
        };
        let generate_id = || format!("guest-{:012x}", fastrand::u64(..1 << 48));
        let disk = GuestDisk {
            volume_name: volume.name,
            volume_id: volume.id.parse().context("the node reported an invalid volume id")?,
            client_id: self.client_id.clone().unwrap_or_else(generate_id),
            endpoint: self.find_endpoint(config, client)?,
            bus,
        };
        let has_reconnect = (self.libvirt_version.or_else(read_libvirt_version))
            .is_none_or(|version| version >= LIBVIRT_RECONNECT_VERSION);
        if self.format == Format::Libvirt && !has_reconnect {
            eprintln!(
                "warning: libvirt before 9.2 cannot reconnect an NBD disk, so the guest pauses for \
                 good when its server restarts; use the socket of `qvol attach`, which outlives nodes"
            );
        }
        let target = self.target.as_deref().unwrap_or(default_target);
        let report = UriReport {
            uri: disk.endpoint.format_uri(&uri_export),
            guest_export: disk.format_export_name(),
            qemu_arguments: disk.list_qemu_arguments(),
            libvirt_xml: disk.format_libvirt_xml(target, has_reconnect),
        };
        output.print_report(&report, |report| match self.format {
            Format::Uri => report.uri.clone(),
            Format::Qemu => disk.format_qemu_command_line(),
            Format::Libvirt => report.libvirt_xml.clone(),
        })
    }

    fn find_endpoint(&self, config: &Config, client: &Client) -> anyhow::Result<Endpoint> {
        if let Some(socket) = &self.socket {
            return Ok(Endpoint::Unix { path: format_absolute_path(socket)? });
        }
        let node = self.node.clone().map_or_else(|| client.get_node(), Ok)?;
        let listeners = client.get_nbd_listeners(&node)?;
        if let Some(path) = listeners.socket.filter(|_| !self.tcp) {
            return Ok(Endpoint::Unix { path });
        }
        let is_tls_required = config.get_node(&node).nbd_allowed_networks.is_empty();
        let tls_directory = (self.tls_directory.clone())
            .or_else(|| is_tls_required.then(|| config.get_credentials_directory(Role::NbdClient)));
        let tls_directory = tls_directory.as_deref().map(format_absolute_path).transpose()?;
        (listeners.address.and_then(|address| Endpoint::parse_tcp(&address, tls_directory)))
            .with_context(|| {
                format!("{node} has no TCP listener for NBD; set `nbd_listen` in its config")
            })
    }
}

fn format_absolute_path(path: &Path) -> anyhow::Result<String> {
    let text = std::path::absolute(path)?.into_os_string().into_string();
    text.map_err(|_| anyhow!("the path {} is not UTF-8", path.display()))
}

fn read_libvirt_version() -> Option<(u32, u32)> {
    let output = Command::new("virsh").arg("--version").output().ok()?;
    parse_version(str::from_utf8(&output.stdout).ok()?.trim()).ok()
}

fn parse_version(text: &str) -> Result<(u32, u32), &'static str> {
    let mut numbers = text.split('.').map(|number| number.parse().ok());
    let (major, minor) = (numbers.next().flatten(), numbers.next().flatten());
    major.zip(minor).ok_or("use a version such as 9.0")
}
