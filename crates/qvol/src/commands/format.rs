//! `qvol format`: prepares a new or wiped disk, which a node never does by itself.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use qvol_transport::credentials::Role;

use super::print_text;
use crate::{
    config::{Config, NodeConfig},
    runtime::disk,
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
        let mounted = read_mount_points("/proc/self/mounts")?;
        let resolved = resolve_path(directory);
        let lacks_disk = read_mount_points("/etc/fstab")
            .unwrap_or_default()
            .iter()
            .map(|point| resolve_path(point))
            .any(|point| resolved.starts_with(&point) && !mounted.contains(&point));
        if lacks_disk || directory == NodeConfig::default().data_directory {
            self.check_mount(directory)?;
        }
        Ok(())
    }

    /// Refuses an unformatted `directory` that is no mount point: a failed mount looks the same.
    fn check_mount(&self, directory: &Path) -> anyhow::Result<()> {
        ensure!(
            self.plain_directory
                || directory.join(disk::CLUSTER_FILE).exists()
                || read_mount_points("/proc/self/mounts")?.contains(&resolve_path(directory)),
            "no disk is mounted at the data directory {}; mount it, or pass --plain-directory to \
             keep the replicas on the file system that contains that directory",
            directory.display()
        );
        Ok(())
    }
}

/// Resolves the symbolic links in the part of `path` that exists.
fn resolve_path(path: &Path) -> PathBuf {
    let mut resolved = path.ancestors().filter_map(|ancestor| {
        Some(ancestor.canonicalize().ok()?.join(path.strip_prefix(ancestor).ok()?))
    });
    resolved.next().unwrap_or_else(|| path.to_owned())
}

fn read_mount_points(table_path: &str) -> anyhow::Result<Vec<PathBuf>> {
    let table = fs::read(table_path).with_context(|| format!("cannot read {table_path}"))?;
    Ok(parse_mount_points(&String::from_utf8_lossy(&table)))
}

/// `table` has the format of fstab(5).
fn parse_mount_points(table: &str) -> Vec<PathBuf> {
    let entries = table.lines().filter(|line| !line.trim_start().starts_with('#'));
    let points = entries.filter_map(|line| line.split_whitespace().nth(1));
    points.map(|point| point.replace(r"\040", " ").into()).collect()
}
