//! `qvol format`: prepares a new or wiped disk, which a node never does by itself.

use std::path::Path;

use anyhow::ensure;
use qvol_transport::credentials::Role;

use super::print_text;
use crate::{
    config::Config,
    runtime::{disk, mounts},
};

#[derive(clap::Args)]
pub struct FormatArgs {
    /// Format the data directory although no disk is mounted there
    #[arg(long)]
    plain_directory: bool,
}

impl FormatArgs {
    pub fn run(self, config: &Config) -> anyhow::Result<()> {
        let identity = config.load_credentials(Role::Host)?.get_identity();
        let host = config.get_node(&identity.name);
        self.check_mount(&host.data_directory)?;
        disk::format_if_empty(host, &identity)?;
        print_text(format!(
            "{} is ready for the node {}.",
            host.data_directory.display(),
            identity.name
        ))
    }

    /// The check of a host's first format. A `data_directory` that the operator has just chosen may
    /// be a plain directory, unless /etc/fstab has a disk for it.
    pub fn check_first_mount(&self, directory: &Path) -> anyhow::Result<()> {
        if mounts::lacks_disk(directory, mounts::OWN_MOUNT_TABLE)? {
            self.check_mount(directory)?;
        }
        Ok(())
    }

    /// Refuses an unformatted `directory` that is no mount point: a failed mount looks the same.
    fn check_mount(&self, directory: &Path) -> anyhow::Result<()> {
        ensure!(
            self.plain_directory
                || directory.join(disk::CLUSTER_FILE).exists()
                || mounts::is_mount_point(directory)?,
            "no disk is mounted at the data directory {}; mount it, or pass --plain-directory to \
             keep the replicas on the file system that contains that directory",
            directory.display()
        );
        Ok(())
    }
}
