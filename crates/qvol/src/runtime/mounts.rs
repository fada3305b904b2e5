//! Whether the disk of a data directory is mounted.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::Context;

use crate::config::NodeConfig;

pub const OWN_MOUNT_TABLE: &str = "/proc/self/mounts";

pub fn is_mount_point(directory: &Path) -> anyhow::Result<bool> {
    Ok(read_mount_points(OWN_MOUNT_TABLE)?.contains(&resolve_path(directory)))
}

/// Whether `mount_table` lacks a disk that `directory` should be on: one in /etc/fstab, or that of the
/// default directory. Any other `data_directory` may be a plain directory.
pub fn lacks_disk(directory: &Path, mount_table: &str) -> anyhow::Result<bool> {
    let (mounted, resolved) = (read_mount_points(mount_table)?, resolve_path(directory));
    let mut expected = read_mount_points("/etc/fstab").unwrap_or_default();
    expected.extend(Some(NodeConfig::default().data_directory).filter(|it| it == directory));
    let mut points = expected.iter().map(|point| resolve_path(point));
    Ok(points.any(|point| resolved.starts_with(&point) && !mounted.contains(&point)))
}

/// Resolves the symbolic links in the part of `path` that exists.
pub fn resolve_path(path: &Path) -> PathBuf {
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
