//! `qvol libvirt-hook`. libvirtd waits for it, so it never calls libvirt.

use std::{
    io, thread,
    time::{Duration, Instant},
};

use anyhow::{Context, bail, ensure};
use qvol_admin::{Client, ClientRole, GuestExport};
use qvol_check::client::query_export;

use super::{
    daemon_files,
    domain::{Domain, DomainDisk},
};
use crate::{commands::print_text, config::Config, credentials::connect_client};

/// Outlasts a takeover.
const SOCKET_QUERY_TIMEOUT: Duration = Duration::from_secs(15);
/// How long a destination that has just exited may still be reported as connected.
const DISCONNECTION_TIMEOUT: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// The arguments that libvirtd passes. It writes the domain's XML to standard input.
#[derive(clap::Args)]
pub struct HookArgs {
    domain: String,
    operation: String,
    phase: String,
    extra_arguments: Vec<String>,
}

#[derive(Clone, Copy)]
enum Operation {
    /// On a migration's destination, live or offline.
    Migrate,
    /// Before QEMU starts.
    Prepare,
    /// QEMU has started. The source of an incoming migration has sent nothing yet.
    Started,
    Release,
}

impl HookArgs {
    /// Loads the config only for a domain that has a qvol disk to act on.
    pub fn run(self, load_config: impl FnOnce() -> anyhow::Result<Config>) -> anyhow::Result<()> {
        let operation = match (&*self.operation, &*self.phase) {
            ("migrate", "begin") => Operation::Migrate,
            ("prepare", "begin") => Operation::Prepare,
            ("started", "begin") => Operation::Started,
            ("release", "end") => Operation::Release,
            _ => return Ok(()),
        };
        let domain = Domain::parse(io::read_to_string(io::stdin())?)
            .with_context(|| format!("cannot parse the XML of the domain {}", self.domain))?;
        let mut disks = domain.list_disks(|disk| {
            let may_be_destination = disk.export.guest.suffix > 0;
            match operation {
                Operation::Migrate => true,
                Operation::Prepare => may_be_destination,
                Operation::Started => !disk.is_read_only,
                // A node sees the exit of a destination on its Unix socket, but not of one over TCP.
                Operation::Release => may_be_destination && disk.is_tcp,
            }
        });
        if matches!(operation, Operation::Prepare) && !disks.is_empty() {
            let defined = daemon_files::list_recently_defined_exports(&self.domain)?;
            disks.retain(|disk| defined.contains(&disk.export));
        }
        if disks.is_empty()
            || (matches!(operation, Operation::Started)
                && !daemon_files::is_receiving_storage(&self.domain)?)
        {
            return Ok(());
        }
        let connect = || connect_client(&load_config()?);
        match operation {
            Operation::Migrate => declare_migrations(&connect()?, domain, &disks),
            Operation::Prepare => check_cold_start(&connect()?, &disks),
            Operation::Started => {
                let client = connect()?;
                disks.iter().try_for_each(|disk| check_storage_copy(&client, disk))
            }
            Operation::Release => cancel_migrations(&connect()?, &disks),
        }
    }
}

/// Whether `export` is the name of a declared migration's destination.
fn is_declared(client: &Client, export: &GuestExport) -> anyhow::Result<bool> {
    let state = client.get_version(&export.to_selector())?;
    ensure!(
        state.version.is_some(),
        "cannot tell whether a guest uses {}, which has no majority",
        export.volume_name
    );
    Ok(state.successor == Some(export.guest.to_string()))
}

/// Whether a client with `role` is connected to the volume of `export`.
fn is_connected(client: &Client, export: &GuestExport, role: ClientRole) -> anyhow::Result<bool> {
    let volume = client.get_selected_volume(&export.to_selector())?;
    Ok(volume.clients.iter().any(|it| it.role == role && it.is_connected))
}

/// A declaration fences the previous destination. libvirt ends that before a retry, so a connected one
/// belongs to another migration, or is the running guest itself.
fn check_no_other_destination(client: &Client, export: &GuestExport) -> anyhow::Result<()> {
    let successor = client.get_version(&export.to_selector())?.successor;
    if successor.is_none_or(|name| name == export.guest.to_string()) {
        return Ok(());
    }
    let deadline = Instant::now() + DISCONNECTION_TIMEOUT;
    while is_connected(client, export, ClientRole::Successor)? {
        ensure!(
            Instant::now() < deadline,
            "cannot migrate {0}: the destination of another migration is connected to it. If that \
             migration has failed, run `qvol volume migrate {0} --cancel`",
            export.volume_name
        );
        thread::sleep(POLL_INTERVAL);
    }
    Ok(())
}

/// An offline migration calls the hook as a live one does, so its copy has the destination's names. Only
/// that copy has them in its persistent definition while the migration is still declared.
fn check_cold_start(client: &Client, disks: &[DomainDisk]) -> anyhow::Result<()> {
    for DomainDisk { export, .. } in disks {
        ensure!(
            !is_declared(client, export)?,
            "{} is in use by the guest of which this domain is an offline copy; stop that one first",
            export.volume_name
        );
    }
    Ok(())
}

/// libvirt must skip a declared `disk`, which is the source's own: the copy's first write would fence the
/// running source, and restore old data. It must copy any other, which `--xml` has put in the source's place.
/// It skips a shareable disk unless `--migrate-disks` names it, and does not record what that has named.
fn check_storage_copy(client: &Client, disk: &DomainDisk) -> anyhow::Result<()> {
    if !is_declared(client, &disk.export)? {
        ensure!(
            !disk.is_shareable,
            "cannot move the guest to {}: libvirt would skip that disk, and leave it without the guest's \
             data. Remove its <shareable/>, and restart the guest",
            disk.export.volume_name
        );
        return Ok(());
    }
    // The dead destination of an earlier copy has the same name as a source, and so is declared too.
    ensure!(
        is_connected(client, &disk.export, ClientRole::Writer)?,
        "cannot tell whether the guest already uses {0}, whose writer is not connected. If --xml moves \
         the guest to that volume, run `qvol volume handover {0}`, and put the printed export name \
         in that XML. Otherwise repeat the migration after the guest's next I/O on that disk",
        disk.export.volume_name
    );
    let remedy = match disk.is_shareable {
        false => {
            "Add <shareable/> to each qvol disk that keeps its volume (never to one that --xml moves)"
        }
        true => "Give each qvol disk a <serial> and no <alias>",
    };
    ensure!(
        disk.is_shareable && disk.has_generated_alias,
        "cannot migrate with --copy-storage-all or --copy-storage-inc: libvirt could copy {} onto \
         itself. {remedy}, and restart the guest",
        disk.export.volume_name
    );
    Ok(())
}

/// Prints the XML that libvirtd then starts the destination with.
fn declare_migrations(
    client: &Client,
    mut domain: Domain,
    disks: &[DomainDisk],
) -> anyhow::Result<()> {
    let mut declared = Vec::new();
    for disk @ DomainDisk { export, is_read_only, is_tcp, has_reconnect, .. } in disks {
        let selector = export.to_selector();
        // Guests share a volume until it has a guest ID, which a declaration would give it.
        if *is_read_only
            && (client.get_version(&selector)?.guest_id != Some(export.guest.id.clone())
                || !may_hold_role(disk))
        {
            continue;
        }
        check_no_other_destination(client, export)?;
        let destination = client.declare_migration(export)?;
        if destination == *export {
            continue;
        }
        // A node closes a TCP destination's connection at its first write, which could be a late one.
        if *is_tcp && !(*has_reconnect || *is_read_only) {
            client.cancel_migration(&selector, Some(&destination.guest))?;
            bail!(
                "cannot migrate {}: its TCP disk has no <reconnect delay>, so the guest would pause \
                 at its first write on the destination. Add that element, which needs libvirt 9.2, or \
                 use the Unix socket of `qvol attach`",
                export.volume_name
            );
        }
        domain.rename_export(export, &destination);
        declared.push(destination);
    }
    // libvirt copies even a shareable disk if `--migrate-disks` names it. The source addresses the copy
    // by its own alias of the disk, so a different one here fails the migration before the first write.
    domain.renew_aliases(&declared);
    print_text(domain.format_xml())
}

/// The client of a `--read-only` socket has the writer's export name, but is another guest. Its declaration
/// would fence the writer's own destination. An undeclared destination is at worst refused.
fn may_hold_role(disk: &DomainDisk) -> bool {
    let Some(path) = &disk.socket_path else { return true };
    match query_export(path, &disk.export.to_selector().to_string(), SOCKET_QUERY_TIMEOUT) {
        Ok(info) => !info.is_read_only,
        Err(error) => {
            eprintln!("not declaring {}: cannot query {}: {error:#}", disk.export, path.display());
            false
        }
    }
}

/// The domain's QEMU has exited. Tries every disk, and returns the first error.
fn cancel_migrations(client: &Client, disks: &[DomainDisk]) -> anyhow::Result<()> {
    let results = Vec::from_iter(disks.iter().map(|DomainDisk { export, .. }| {
        client.cancel_migration(&export.to_selector(), Some(&export.guest))
    }));
    Ok(results.into_iter().try_for_each(|result| result.map(drop))?)
}
