//! `qvol pin` and `qvol unpin`: whether the node's files can be deleted or moved.

use std::path::PathBuf;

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

impl PinArgs {
    pub fn pin_disk(self, config: &Config) -> anyhow::Result<()> {
        let directory = self.find_data_directory(config)?;
        let path = directory.display();
        let is_pinned = pin_files(&directory).with_context(|| {
            format!("cannot pin {path}, which takes root, and a file system such as XFS or ext4")
        })?;
        ensure!(is_pinned, "no node has opened {path} yet; check that its disk is mounted");
        print_text(format!("{path} is pinned until `qvol unpin`."))
    }

    pub fn unpin_disk(self, config: &Config) -> anyhow::Result<()> {
        let directory = self.find_data_directory(config)?;
        unpin_files(&directory)?;
        print_text(format!(
            "{} can be moved or deleted until its node starts.",
            directory.display()
        ))
    }

    fn find_data_directory(&self, config: &Config) -> anyhow::Result<PathBuf> {
        let credentials = match &self.credentials {
            Some(directory) => Credentials::load(directory)?,
            None => config.load_credentials(Role::Host)?,
        };
        Ok(config.get_node(&credentials.get_identity().name).data_directory.clone())
    }
}
