//! File operations that the setup commands share.

use std::{
    fs::{self, File},
    os::fd::AsRawFd,
    path::Path,
    process::{self, Command},
};

use anyhow::{Context, ensure};
use qvol_storage::open_trusted_path;
use qvol_transport::durable_files;

pub const PRIVATE_MODE: u32 = 0o600;
pub const PUBLIC_MODE: u32 = 0o644;
/// The user that the systemd unit runs the node as.
const SERVICE_USER: &str = "qvol";

pub fn read_text(path: &Path) -> anyhow::Result<String> {
    fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
}

/// Returns `None` if the file is missing or does not parse, and an error if it cannot be read.
pub fn read_optional_value<T: std::str::FromStr>(path: &Path) -> std::io::Result<Option<T>> {
    match fs::read(path) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(None),
        result => Ok(String::from_utf8_lossy(&result?).trim().parse().ok()),
    }
}

/// Replaces `path` atomically and durably, and creates its directory if need be.
pub fn write_atomically(path: &Path, text: &str, mode: u32) -> anyhow::Result<()> {
    durable_files::write_atomically(path, text, mode)
        .with_context(|| format!("cannot write {}", path.display()))
}

/// Lets the service read and write what root has created at `path`. Does nothing for other users, or
/// on a machine without the service's user.
pub fn chown_to_service_user(path: &Path) -> anyhow::Result<()> {
    if !rustix::process::geteuid().is_root()
        || !Command::new("id").arg(SERVICE_USER).output()?.status.success()
    {
        return Ok(());
    }
    let describe_failure = || format!("cannot give {} to the user {SERVICE_USER}", path.display());
    // The service's user can put symbolic links at `path` and below it, also while this runs.
    let file = File::from(open_trusted_path(path).with_context(describe_failure)?);
    let open_path = format!("/proc/{}/fd/{}", process::id(), file.as_raw_fd());
    let mut command = Command::new("chown");
    match file.metadata()?.is_dir() {
        true => command.args(["-Rh", SERVICE_USER, &format!("{open_path}/.")]),
        false => command.args([SERVICE_USER, &open_path]),
    };
    ensure!(command.status()?.success(), describe_failure());
    Ok(())
}
