//! `qvol pin` and `qvol unpin`: whether the node's files can be deleted or moved.

use std::{
    path::{Path, PathBuf},
    thread,
};

use anyhow::{Context, ensure};
use qvol_storage::{pin_files, unpin_files};
use qvol_transport::credentials::{Credentials, Role};

use super::print_text;
use crate::config::Config;

#[derive(clap::Args)]
pub struct PinArgs {
    /// The directory of the host certificate, which names the node [default: credentials/host]
    #[arg(long, value_name = "DIR")]
    credentials: Option<PathBuf>,
}

#[derive(clap::Args)]
pub struct UnpinArgs {
    /// Only this data directory, such as that of a removed disk
    #[arg(value_name = "DIR")]
    directory: Option<PathBuf>,
    #[command(flatten)]
    host: PinArgs,
}

impl PinArgs {
    /// Trusts only the config, since the node's user can write the table of the added disks.
    pub fn pin_disks(self, config: &Config) -> anyhow::Result<()> {
        run_on_each(&self.list_data_directories(config)?, |directory| {
            let path = directory.display();
            let is_pinned = pin_files(directory).with_context(|| {
                format!(
                    "cannot pin {path}, which takes root, and a file system such as XFS or ext4"
                )
            })?;
            ensure!(is_pinned, "no node has opened {path} yet; check that its disk is mounted");
            print_text(format!("{path} is pinned until `qvol unpin`."))
        })
    }

    fn list_data_directories(&self, config: &Config) -> anyhow::Result<Vec<PathBuf>> {
        let credentials = match &self.credentials {
            Some(directory) => Credentials::load(directory)?,
            None => config.load_credentials(Role::Host)?,
        };
        Ok(config.get_node(&credentials.get_identity().name).list_data_directories())
    }
}

impl UnpinArgs {
    pub fn unpin_disks(self, config: &Config) -> anyhow::Result<()> {
        let directories = match self.directory {
            Some(directory) => vec![directory],
            None => self.host.list_data_directories(config)?,
        };
        run_on_each(&directories, |directory| {
            unpin_files(directory)?;
            print_text(format!(
                "{} can be moved or deleted until its node starts.",
                directory.display()
            ))
        })
    }
}

/// Returns the first error. A disk that fails or hangs does not keep `action` from the others.
fn run_on_each(
    directories: &[PathBuf],
    action: impl Fn(&Path) -> anyhow::Result<()> + Sync,
) -> anyhow::Result<()> {
    thread::scope(|scope| {
        let threads = Vec::from_iter(directories.iter().map(|it| scope.spawn(|| action(it))));
        threads.into_iter().try_for_each(|it| it.join().expect("`action` does not panic"))
    })
}
