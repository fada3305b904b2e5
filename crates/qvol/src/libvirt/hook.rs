//! `qvol libvirt-hook`. libvirtd waits for it, so it never calls libvirt.

use std::io;

use anyhow::{Context, bail, ensure};
use qvol_admin::Client;

use super::{
    daemon_files,
    domain::{Domain, DomainDisk},
};
use crate::{commands::print_text, config::Config, credentials::connect_client};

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
                Operation::Started => {
                    may_be_destination
                        && !disk.is_read_only
                        && !(disk.is_shareable && disk.has_generated_alias)
                }
                // A node sees the exit of a destination on its Unix socket, but not of one over TCP.
                Operation::Release => may_be_destination && disk.is_tcp,
            }
        });
        if matches!(operation, Operation::Prepare) && !disks.is_empty() {
            let defined = daemon_files::list_recently_defined_exports(&self.domain)?;
            disks.retain(|disk| defined.contains(&disk.export));
        }
        if disks.is_empty() {
            return Ok(());
        }
        let connect = || connect_client(&load_config()?);
        match operation {
            Operation::Migrate => declare_migrations(&connect()?, domain, &disks),
            Operation::Prepare => check_cold_start(&connect()?, &disks),
            Operation::Started => check_storage_copy(&self.domain, &disks[0]),
            Operation::Release => cancel_migrations(&connect()?, &disks),
        }
    }
}

/// An offline migration calls the hook as a live one does, so its copy has the destination's names. Only
/// that copy has them in its persistent definition while the migration is still declared.
fn check_cold_start(client: &Client, disks: &[DomainDisk]) -> anyhow::Result<()> {
    for DomainDisk { export, .. } in disks {
        let state = client.get_version(&export.to_selector())?;
        ensure!(
            state.version.is_some(),
            "cannot tell whether a guest uses {}, which has no majority",
            export.volume_name
        );
        ensure!(
            state.successor != Some(export.guest.to_string()),
            "{} is in use by the guest of which this domain is an offline copy; stop that one first",
            export.volume_name
        );
    }
    Ok(())
}

/// libvirt would mirror `disk` onto itself through the destination, whose first write fences the running
/// source and restores old data. It does not record which disks `--migrate-disks` has selected.
fn check_storage_copy(domain: &str, disk: &DomainDisk) -> anyhow::Result<()> {
    let remedy = match disk.is_shareable {
        false => "Add <shareable/> to each qvol disk",
        true => "Give each qvol disk a <serial> and no <alias>",
    };
    ensure!(
        !daemon_files::is_receiving_storage(domain)?,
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
    for DomainDisk { export, is_read_only, is_tcp, has_reconnect, .. } in disks {
        let selector = export.to_selector();
        // Guests share a volume until it has a guest ID, which a declaration would give it.
        if *is_read_only && client.get_version(&selector)?.guest_id != Some(export.guest.id.clone())
        {
            continue;
        }
        let destination = client.declare_migration(export)?;
        // A node closes a TCP destination's connection at its first write, which could be a late one.
        if destination != *export && *is_tcp && !(*has_reconnect || *is_read_only) {
            client.cancel_migration(&selector, Some(&destination.guest))?;
            bail!(
                "cannot migrate {}: its TCP disk has no <reconnect delay>, so the guest would pause \
                 at its first write on the destination. Add that element, which needs libvirt 9.2, or \
                 use the Unix socket of `qvol attach`",
                export.volume_name
            );
        }
        domain.rename_export(export, &destination);
    }
    // libvirt copies even a shareable disk if `--migrate-disks` names it. The source addresses the copy
    // by its own alias of the disk, so a different one here fails the migration before the first write.
    domain.renew_aliases();
    print_text(domain.format_xml())
}

/// The domain's QEMU has exited. Tries every disk, and returns the first error.
fn cancel_migrations(client: &Client, disks: &[DomainDisk]) -> anyhow::Result<()> {
    let results = Vec::from_iter(disks.iter().map(|DomainDisk { export, .. }| {
        client.cancel_migration(&export.to_selector(), Some(&export.guest))
    }));
    Ok(results.into_iter().try_for_each(|result| result.map(drop))?)
}
