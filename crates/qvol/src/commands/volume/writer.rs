//! `qvol volume handover`, `migrate` and `unfence`.

use std::{
    collections::BTreeSet,
    fs,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, bail, ensure};
use qvol_admin::{Client, ClientRole, GuestExport, VolumeReport};
use qvol_core::{VolumeId, VolumeSelector};

use super::{
    SelectorArgs,
    disk_options::{DiskArgs, DiskOptions, GuestFormat},
    print_change,
};
use crate::{
    commands::admin::Output,
    config::Config,
    files,
    libvirt::domain::{Domain, DomainDisk},
};

#[derive(clap::Args)]
pub struct HandoverArgs {
    /// Optional with --domain, where it selects one of the domain's volumes
    #[arg(required_unless_present = "domain")]
    name: Option<String>,
    /// Act on the volume with this id or on none
    #[arg(long, value_parser = super::parse_volume_id, requires = "name")]
    id: Option<VolumeId>,
    /// Hand over each writable qvol disk of this libvirt domain XML, and put the new names in the file
    #[arg(long, value_name = "FILE", conflicts_with = "DiskArgs")]
    domain: Option<PathBuf>,
    #[arg(long, value_enum, default_value = "qemu")]
    format: GuestFormat,
    #[command(flatten)]
    disk: DiskArgs,
}

#[derive(serde::Serialize)]
struct HandoverReport {
    /// Only in JSON.
    #[serde(flatten)]
    volume: Option<VolumeReport>,
    #[serde(flatten)]
    options: DiskOptions,
}

impl HandoverArgs {
    pub fn run(self, config: &Config, client: &Client, output: Output) -> anyhow::Result<()> {
        let selector = self.name.map(|name| VolumeSelector { name, id: self.id });
        if let Some(path) = &self.domain {
            return hand_over_domain(client, output, path, selector.as_ref());
        }
        let selector = selector.context("name a volume, or pass --domain")?;
        let endpoint = self.disk.endpoint.find_endpoint(config, client)?;
        let export = client.hand_over_volume(&selector)?;
        let volume = output.json.then(|| client.get_selected_volume(&export.to_selector()));
        let report = HandoverReport {
            volume: volume.transpose().with_context(|| format!("handed over to {export}"))?,
            options: self.disk.build_options(client, export, endpoint, Some(self.format))?,
        };
        output.print_report(&report, |report| report.options.format_text(self.format))
    }
}

/// Saves the file after each volume, so that it lacks no new name if a later handover fails.
fn hand_over_domain(
    client: &Client,
    output: Output,
    path: &Path,
    selector: Option<&VolumeSelector>,
) -> anyhow::Result<()> {
    let mut domain = Domain::parse(files::read_text(path)?)
        .with_context(|| format!("{} is not a libvirt domain", path.display()))?;
    let is_selected = |DomainDisk { export, is_read_only, .. }: &DomainDisk| match selector {
        Some(VolumeSelector { name, id }) => {
            export.volume_name == *name && id.is_none_or(|id| id == export.volume_id)
        }
        None => !is_read_only,
    };
    let disks = domain.list_disks(is_selected);
    ensure!(
        !disks.is_empty(),
        "{} has no such disk: its export name must be a guest's, NAME:VOLUME_ID@ID",
        path.display()
    );
    let (path, mode) = (path.canonicalize()?, fs::metadata(path)?.permissions().mode());
    // A file that cannot be replaced, or a volume that does not exist, must fence no guest.
    files::write_atomically(&path, &domain.format_xml(), mode)?;
    for disk in &disks {
        client.get_version(&disk.export.to_selector())?;
    }
    let mut exports = Vec::new();
    for disk in disks {
        let export = client.hand_over_volume(&disk.export.to_selector())?;
        domain.rename_export(&disk.export, &export);
        files::write_atomically(&path, &domain.format_xml(), mode)?;
        exports.push(export);
    }
    let report = serde_json::json!({ "guest_export": exports[0], "guest_exports": exports });
    output.print_report(&report, |_| {
        exports.iter().map(|it| format!("handed {} over to {it}\n", it.volume_name)).collect()
    })
}

#[derive(clap::Args)]
pub struct MigrateArgs {
    #[command(flatten)]
    volume: SelectorArgs,
    /// The export name in the running source's options: NAME:VOLUME_ID@ID[+N]
    #[arg(long, value_name = "EXPORT", required_unless_present = "cancel")]
    from: Option<GuestExport>,
    /// Fence the declared destination, so that only the source can write
    #[arg(long, conflicts_with_all = ["from", "DiskArgs"])]
    cancel: bool,
    #[arg(long, value_enum, default_value = "qemu")]
    format: GuestFormat,
    #[command(flatten)]
    disk: DiskArgs,
}

impl MigrateArgs {
    pub fn run(self, config: &Config, client: &Client, output: Output) -> anyhow::Result<()> {
        let (name, selector) = (&self.volume.name, self.volume.to_selector());
        let Some(source) = self.from else {
            // Success must mean that the source may resume, which it may not after a switchover.
            let destination = client.cancel_migration(&selector, None)?.with_context(|| {
                format!(
                    "no migration of {name} is declared: its destination has ended, or is now the \
                     writer; see `qvol volume show {name}`"
                )
            })?;
            let text = format!("cancelled the migration of {name} to {destination}");
            return print_change(client, output, &selector, text);
        };
        ensure!(
            source.volume_name == *name && selector.id.is_none_or(|id| id == source.volume_id),
            "--from names the volume {}, and not {selector}",
            source.to_selector()
        );
        let endpoint = self.disk.endpoint.find_endpoint(config, client)?;
        let export = client.declare_migration(&source)?;
        if export == source {
            eprintln!("note: no guest runs as {source}, so its options are unchanged");
        }
        let options = self.disk.build_options(client, export, endpoint, Some(self.format))?;
        output.print_report(&options, |options| options.format_text(self.format))
    }
}

#[derive(clap::Args)]
pub struct UnfenceArgs {
    #[command(flatten)]
    volume: SelectorArgs,
    /// Each one's ID[+N], or its name in `qvol volume show`. One that still runs could corrupt the volume
    #[arg(required = true, value_name = "CLIENT")]
    clients: Vec<String>,
}

impl UnfenceArgs {
    pub fn run(self, client: &Client, output: Output) -> anyhow::Result<()> {
        let (name, selector) = (&self.volume.name, client.pin_volume(&self.volume.to_selector())?);
        let volume = client.get_selected_volume(&selector)?;
        let readers = volume
            .clients
            .into_iter()
            .filter(|it| it.role == ClientRole::Reader && !it.is_connected);
        let candidates = Vec::from_iter(readers.map(|it| it.id).chain(volume.fenced_clients));
        let clients = self.clients.iter().map(|text| find_client(name, text, &candidates));
        let clients = clients.collect::<anyhow::Result<Vec<_>>>()?;
        let text = format!("unfenced on {name}: {}", clients.join(" "));
        client.unfence_clients(&selector, clients)?;
        print_change(client, output, &selector, text)
    }
}

/// Returns the one of `candidates` that is `text`, or whose ID is.
fn find_client(volume: &str, text: &str, candidates: &[String]) -> anyhow::Result<String> {
    let is_match = |candidate: &&str| {
        *candidate == text || candidate.split_once('@').is_some_and(|(name, _)| name == text)
    };
    let matches: BTreeSet<_> = candidates.iter().map(String::as_str).filter(is_match).collect();
    match Vec::from_iter(matches)[..] {
        [client] => Ok(client.to_owned()),
        [] => {
            bail!("{volume} has no such fenced client as {text:?}; see `qvol volume show {volume}`")
        }
        ref several => bail!("several clients have the ID {text}; name one: {}", several.join(" ")),
    }
}
