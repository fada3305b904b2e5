//! `qvol format`: prepares a new or wiped disk, which a node never does by itself.

use std::path::{Path, PathBuf};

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

#[derive(clap::Args)]
pub struct FormatCommand {
    /// Only this data directory, so that the node can keep serving the others
    #[arg(value_name = "DIR")]
    directory: Option<PathBuf>,
    /// Format this unused block device instead, for `data_directories` or `qvol disk add`
    #[arg(long, value_name = "DEVICE", conflicts_with_all = ["directory", "plain_directory"])]
    device: Option<PathBuf>,
    #[command(flatten)]
    options: FormatArgs,
}

impl FormatCommand {
    /// A device is formatted before the host joins, and so without a config.
    pub fn run(self, load_config: impl FnOnce() -> anyhow::Result<Config>) -> anyhow::Result<()> {
        if let Some(device) = self.device {
            qvol_storage::format_device(&std::path::absolute(&device)?)?;
            return print_text(format!("{} is an empty qvol disk.", device.display()));
        }
        let config = load_config()?;
        let identity = config.load_credentials(Role::Host)?.get_identity();
        let host = config.get_node(&identity.name);
        let all_paths = host.list_data_directories();
        let paths = match self.directory {
            Some(directory) => vec![std::path::absolute(directory)?],
            None => all_paths.clone(),
        };
        paths.iter().try_for_each(|path| self.options.check_mount(path))?;
        paths.iter().try_for_each(|path| {
            disk::format_if_empty(&host.for_disk(path, Some(all_paths.len())), &identity)?;
            print_text(format!("{} is ready for the node {}.", path.display(), identity.name))
        })
    }
}

impl FormatArgs {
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
                || qvol_storage::is_block_device(directory)
                || disk::CLUSTER_FILE.exists(directory)
                || mounts::is_mount_point(directory)?,
            "no disk is mounted at the data directory {}; mount it, or pass --plain-directory to \
             keep the replicas on the file system that contains that directory",
            directory.display()
        );
        Ok(())
    }
}
