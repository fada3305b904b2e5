//! `qvol volume resize`: grows a volume, and the disk of its running guest.

use std::{process::Command, thread, time::Duration};

use anyhow::{Context, ensure};
use qvol_admin::{Client, GuestExport, ResizeRequest};
use qvol_core::VolumeSelector;

use super::{SelectorArgs, parse_volume_size, print_change};
use crate::{commands::admin::*, libvirt::domain::Domain};

/// The request to close the connection is not acknowledged.
const ATTEMPT_COUNT: u32 = 5;
const CLOSE_DELAY: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct ResizeArgs {
    #[command(flatten)]
    volume: SelectorArgs,
    /// The new size, such as 20GiB or 20G
    #[arg(long, value_parser = parse_volume_size)]
    size: u64,
    /// Accept a size above both 256 GiB and ten times the largest disk
    #[arg(long)]
    allow_oversize: bool,
    /// Also grow the disk of this running libvirt domain, through `virsh`
    #[arg(long, value_name = "DOMAIN")]
    domain: Option<String>,
}

/// A running domain's disk that can reconnect.
struct GuestDisk<'a> {
    domain: &'a str,
    export: GuestExport,
    target: String,
    source_index: u32,
}

impl ResizeArgs {
    pub fn run(self, client: &Client, output: Output) -> anyhow::Result<()> {
        let selector = client.pin_volume(&self.volume.to_selector())?;
        let disk = self.domain.as_deref().map(|domain| GuestDisk::find(domain, &selector));
        let disk = disk.transpose().context("nothing was changed")?;
        let request = ResizeRequest { size_bytes: self.size, allow_oversize: self.allow_oversize };
        client.resize_volume(&selector, request)?;
        if let Some(disk) = disk {
            disk.grow(client, self.size).context(
                "the volume has grown, but its guest's disk has not; repeat the command",
            )?;
        }
        let text = format!("resized {} to {}", self.volume.name, format_size(self.size));
        print_change(client, output, &selector, text)
    }
}

impl<'a> GuestDisk<'a> {
    fn find(domain: &'a str, selector: &VolumeSelector) -> anyhow::Result<Self> {
        let disks = Domain::parse(run_virsh("dumpxml", domain, &[])?)?
            .list_disks(|it| Some(it.export.volume_id) == selector.id && !it.is_read_only);
        let name = &selector.name;
        let disk = disks
            .into_iter()
            .next()
            .with_context(|| format!("{domain} has no writable disk on {name}"))?;
        let (target, source_index) =
            disk.target.with_context(|| format!("{domain} is not running; omit --domain"))?;
        ensure!(
            disk.has_reconnect,
            "{target} of {domain} has no <reconnect>, so it learns a size only when the guest starts; omit --domain"
        );
        ensure!(
            disk.is_raw,
            "{target} of {domain} has an image format or encryption, so its size is not the volume's; omit --domain, and run `virsh blockresize` after the guest's next start"
        );
        Ok(Self { domain, export: disk.export, target, source_index })
    }

    /// QEMU learns a size only in a handshake, and reconnects only for a request.
    fn grow(&self, client: &Client, size_bytes: u64) -> anyhow::Result<()> {
        let read = format!("qemu-io libvirt-{}-storage \"read 0 512\"", self.source_index);
        let size = format!("{size_bytes}B");
        let resize =
            || run_virsh("blockresize", self.domain, &["--path", &self.target, "--size", &size]);
        let mut result = resize();
        for attempt in 1..=ATTEMPT_COUNT {
            if result.is_err() {
                client.reconnect_guest(&self.export)?;
                thread::sleep(CLOSE_DELAY * attempt);
                run_virsh("qemu-monitor-command", self.domain, &["--hmp", &read])?;
                result = resize();
            }
        }
        result.map(drop)
    }
}

fn run_virsh(command: &str, domain: &str, arguments: &[&str]) -> anyhow::Result<String> {
    let output = Command::new("virsh").args([command, "--domain", domain]).args(arguments).output();
    let output = output.context("cannot run virsh")?;
    ensure!(
        output.status.success(),
        "virsh {command}: {}",
        String::from_utf8_lossy(&output.stderr).trim()
    );
    Ok(String::from_utf8(output.stdout)?)
}
