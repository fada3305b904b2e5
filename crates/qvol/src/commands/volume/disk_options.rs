//! The QEMU options and libvirt XML that `uri`, `handover` and `migrate` print.

use std::process::Command;

use anyhow::Context;
use qvol_admin::{Bus, Client, Endpoint, GuestDisk, GuestExport};
use qvol_core::NameKind;

use crate::commands::endpoint::EndpointArgs;

/// The first libvirt whose schema has `<reconnect>` for NBD disks.
const LIBVIRT_RECONNECT_VERSION: (u32, u32) = (9, 2);

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum GuestFormat {
    /// Options of qemu-system
    Qemu,
    /// A libvirt disk element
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
pub struct DiskArgs {
    #[command(flatten)]
    pub endpoint: EndpointArgs,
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
pub struct DiskOptions {
    /// The export name in `qemu_arguments` and `libvirt_xml`.
    guest_export: GuestExport,
    qemu_arguments: Vec<String>,
    libvirt_xml: String,
    #[serde(skip)]
    qemu_command_line: String,
}

impl DiskOptions {
    pub fn format_text(&self, format: GuestFormat) -> String {
        match format {
            GuestFormat::Qemu => self.qemu_command_line.clone(),
            GuestFormat::Libvirt => self.libvirt_xml.clone(),
        }
    }
}

impl DiskArgs {
    /// Warns on standard error if the options in `format` cannot reconnect.
    pub fn build_options(
        &self,
        client: &Client,
        export: GuestExport,
        endpoint: Endpoint,
        format: Option<GuestFormat>,
    ) -> anyhow::Result<DiskOptions> {
        let (bus, default_target) = match self.bus {
            BusArgument::Virtio => (Bus::Virtio, "vda"),
            BusArgument::Scsi => (Bus::Scsi, "sda"),
        };
        let has_reconnect = (self.libvirt_version.or_else(read_libvirt_version))
            .is_none_or(|version| version >= LIBVIRT_RECONNECT_VERSION);
        if format == Some(GuestFormat::Libvirt) && !has_reconnect {
            eprintln!(
                "warning: libvirt before 9.2 cannot reconnect an NBD disk, so the guest pauses for \
                 good when its server restarts; use the socket of `qvol attach`, which outlives nodes"
            );
        }
        let target = self.target.as_deref().unwrap_or(default_target);
        let original_name = read_original_name(client, &export)?;
        let disk = GuestDisk { export, original_name, endpoint, bus };
        Ok(DiskOptions {
            qemu_arguments: disk.list_qemu_arguments(),
            libvirt_xml: disk.format_libvirt_xml(target, has_reconnect),
            qemu_command_line: disk.format_qemu_command_line(),
            guest_export: disk.export,
        })
    }
}

/// Asks only about a recovered volume, because a host that is down delays the answer.
fn read_original_name(client: &Client, export: &GuestExport) -> anyhow::Result<Option<String>> {
    let name = &export.volume_name;
    if NameKind::Recovered.format_name(name, export.volume_id) != *name {
        return Ok(None);
    }
    let volume = client.get_selected_volume(&export.to_selector());
    Ok(volume.with_context(|| format!("cannot print the options of {export}"))?.original_name)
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
