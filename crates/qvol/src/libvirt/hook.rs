//! `qvol libvirt-hook`. libvirtd waits for it, so it never calls libvirt.

use std::io;

use anyhow::{Context, bail};
use qvol_admin::Client;

use super::domain::{Domain, DomainDisk};
use crate::{commands::print_text, config::Config, credentials::connect_client};

/// The arguments that libvirtd passes. It writes the domain's XML to standard input.
#[derive(clap::Args)]
pub struct HookArgs {
    domain: String,
    operation: String,
    phase: String,
    extra_arguments: Vec<String>,
}

impl HookArgs {
    /// Loads the config only for a domain that has a qvol disk to act on.
    pub fn run(self, load_config: impl FnOnce() -> anyhow::Result<Config>) -> anyhow::Result<()> {
        let is_migration = match (&*self.operation, &*self.phase) {
            ("migrate", "begin") => true,
            ("release", "end") => false,
            _ => return Ok(()),
        };
        let domain = Domain::parse(io::read_to_string(io::stdin())?)
            .with_context(|| format!("cannot parse the XML of the domain {}", self.domain))?;
        // A node sees the exit of a destination on its Unix socket, but not of one over TCP.
        let disks =
            domain.list_disks(|disk| is_migration || (disk.is_tcp && disk.export.guest.suffix > 0));
        if disks.is_empty() {
            return Ok(());
        }
        let client = connect_client(&load_config()?)?;
        if is_migration {
            declare_migrations(&client, domain, &disks)
        } else {
            cancel_migrations(&client, &disks)
        }
    }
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
    print_text(domain.format_xml())
}

/// The domain's QEMU has exited. Tries every disk, and returns the first error.
fn cancel_migrations(client: &Client, disks: &[DomainDisk]) -> anyhow::Result<()> {
    let results = Vec::from_iter(disks.iter().map(|DomainDisk { export, .. }| {
        client.cancel_migration(&export.to_selector(), Some(&export.guest))
    }));
    Ok(results.into_iter().try_for_each(|result| result.map(drop))?)
}
