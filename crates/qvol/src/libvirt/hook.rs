//! `qvol libvirt-hook`. libvirtd waits for it, so it never calls libvirt.

use std::{
    io, thread,
    time::{Duration, Instant},
};

use anyhow::{Context, bail, ensure};
use qvol_admin::{Client, ClientRole, GuestExport, format_disk_serial};
use qvol_check::client::query_export;
use qvol_core::VolumeState;

use super::{
    daemon_files,
    domain::{Domain, DomainDisk},
};
use crate::{commands::print_text, config::Config, credentials::connect_client};

/// Outlasts a takeover.
const SOCKET_QUERY_TIMEOUT: Duration = Duration::from_secs(15);
/// How long a destination that has just exited may still be reported as connected.
const DISCONNECTION_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a destination must stay disconnected in one epoch. A new controller answers before the
/// frontends have reopened their sessions.
const MIN_DISCONNECTION_DURATION: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(250);
const SHAREABLE_REMEDY: &str =
    "Remove its <shareable/>, restart the guest, and name the disks to copy with --migrate-disks";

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
        let connect = || connect_client(&load_config()?);
        match operation {
            Operation::Started => check_storage_migration(&self.domain, &domain, &disks, connect),
            _ if disks.is_empty() => Ok(()),
            Operation::Migrate => declare_migrations(&connect()?, domain, &disks),
            Operation::Prepare => check_cold_start(&connect()?, &disks),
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

/// Does nothing unless the domain `name` is the destination of a migration that copies disks.
fn check_storage_migration(
    name: &str,
    domain: &Domain,
    disks: &[DomainDisk],
    connect: impl FnOnce() -> anyhow::Result<Client>,
) -> anyhow::Result<()> {
    let serials = &domain.foreign_shareable_serials;
    if (disks.is_empty() && serials.is_empty()) || !daemon_files::is_receiving_storage(name)? {
        return Ok(());
    }
    let client = match connect() {
        // A domain without a qvol disk needs no config.
        Err(_) if disks.is_empty() => return Ok(()),
        result => result?,
    };
    disks.iter().try_for_each(|disk| check_storage_copy(&client, disk))?;
    check_no_skipped_volume(&client, serials)
}

/// libvirt must not copy a declared `disk` that is the source's own: the copy's first write would fence the
/// running source, and restore old data. Its new alias fails that copy.
fn check_storage_copy(client: &Client, disk: &DomainDisk) -> anyhow::Result<()> {
    let name = &disk.export.volume_name;
    // Even a declared disk can be a move's target, whose writer is the dead destination of an earlier copy.
    ensure!(
        !disk.is_shareable,
        "cannot copy storage: libvirt would skip {name}, even if --xml moves the guest to it. \
         {SHAREABLE_REMEDY}"
    );
    if !is_declared(client, &disk.export)? {
        return Ok(());
    }
    let volume = client.get_selected_volume(&disk.export.to_selector())?;
    // The alias would fail the copy of such a target too, but without this advice.
    ensure!(
        volume.has_connected_client(ClientRole::Writer),
        "cannot tell whether the guest already uses {name}, whose writer is not connected. If --xml moves \
         the guest to that volume, run `qvol volume handover {name}`, and put the printed export name \
         in that XML. Otherwise repeat the migration after the guest's next I/O on that disk"
    );
    ensure!(
        disk.has_generated_alias,
        "cannot migrate with --copy-storage-all or --copy-storage-inc: libvirt could copy {name} onto \
         itself. Give each qvol disk a <serial> and no <alias>, and restart the guest"
    );
    Ok(())
}

/// A move out of qvol keeps the disk's serial and its `<shareable/>`, which are part of the guest's ABI.
fn check_no_skipped_volume(client: &Client, serials: &[String]) -> anyhow::Result<()> {
    if serials.is_empty() {
        return Ok(());
    }
    let volumes = client.list_volumes().with_context(|| {
        format!(
            "cannot tell whether the shareable disks with the serials {serials:?} replace volumes"
        )
    })?;
    for volume in volumes {
        let serial = format_disk_serial(&volume.name, volume.original_name.as_deref());
        // A guest is only a reader until its first write.
        let may_be_in_use = volume.state == VolumeState::Unknown
            || volume.clients.iter().any(|it| it.role != ClientRole::Fenced);
        ensure!(
            !(may_be_in_use && serials.contains(&serial)),
            "cannot move the guest off {}: libvirt would skip the disk with the serial {serial}. \
             {SHAREABLE_REMEDY}",
            volume.name
        );
    }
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
        // libvirt ends a destination before a retry, so a recorded one belongs to another migration, or
        // is the running guest itself.
        let destination = client.declare_sole_migration(export)?;
        if destination == *export {
            // After `qvol volume migrate`, `--xml` can have the destination's name and the source's alias.
            if export.guest.suffix > 0 && is_declared(client, export)? {
                declared.push(destination);
            }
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
    // libvirt does not record which disks it copies. The source addresses each copy by its own alias of
    // the disk, so a different one here fails the migration before the first write.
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

/// The domain's QEMU has exited. Tries all disks concurrently, and returns the first error.
fn cancel_migrations(client: &Client, disks: &[DomainDisk]) -> anyhow::Result<()> {
    let deadline = Instant::now() + DISCONNECTION_TIMEOUT;
    thread::scope(|scope| {
        let threads = Vec::from_iter(disks.iter().map(|DomainDisk { export, .. }| {
            scope.spawn(move || cancel_ended_migration(client, export, deadline))
        }));
        threads.into_iter().try_for_each(|it| it.join().expect("a cancellation has panicked"))
    })
}

/// Spares a destination that is connected at `deadline`: libvirt also calls the hook for a refused second
/// start, which can have the name of the running guest.
fn cancel_ended_migration(
    client: &Client,
    export: &GuestExport,
    deadline: Instant,
) -> anyhow::Result<()> {
    let selector = export.to_selector();
    // The epoch and the time of the first of consecutive samples without a connection.
    let mut disconnection: Option<(u64, Instant)> = None;
    loop {
        let volume = client.get_selected_volume(&selector)?;
        let now = Instant::now();
        if volume.successor.as_ref().is_none_or(|it| it.name != export.guest.to_string()) {
            return Ok(());
        }
        // Only the controller knows the connections.
        let is_disconnected =
            volume.controller.is_some() && !volume.has_connected_client(ClientRole::Successor);
        disconnection =
            disconnection.filter(|(epoch, _)| is_disconnected && *epoch == volume.epoch);
        if disconnection.is_none() && now >= deadline {
            return Ok(());
        } else if is_disconnected {
            let (_, since) = *disconnection.get_or_insert((volume.epoch, now));
            if !volume.has_recorded_successor() || now - since >= MIN_DISCONNECTION_DURATION {
                client.cancel_migration(&selector, Some(&export.guest))?;
                return Ok(());
            }
        }
        thread::sleep(POLL_INTERVAL);
    }
}
