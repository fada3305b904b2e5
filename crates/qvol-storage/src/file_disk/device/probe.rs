//! Asks Linux and libblkid what a device is, and what it holds.

use std::{
    fs::{self, File},
    io,
    os::{fd::AsRawFd, unix::fs::MetadataExt},
    path::{Path, PathBuf},
    process::{self, Command},
};

use rustix::{
    fs::{major, minor},
    ioctl::{Getter, Opcode, ioctl, opcode},
};

use super::build_error;
use crate::OpenError;

/// The sysfs attributes that name a device across reboots, the most specific first.
const SERIAL_ATTRIBUTES: [&str; 6] =
    ["dm/uuid", "md/uuid", "wwid", "device/wwid", "serial", "device/serial"];

/// `_IOR(0x12, 114, size_t)` in `linux/fs.h`.
const BLKGETSIZE64: Opcode = opcode::read::<usize>(0x12, 114);

/// Returns the current size of `device`. Unlike `lseek`, this takes no lock that a discard holds.
pub fn measure_device(device: &File) -> io::Result<u64> {
    // SAFETY: `BLKGETSIZE64` writes one `u64`.
    Ok(unsafe { ioctl(device, Getter::<BLKGETSIZE64, u64>::new()) }?)
}

/// Fails if `device` has the signature of a file system, a partition table, RAID, LVM or the like.
pub fn check_no_signature(device: &File, path: &Path) -> Result<(), OpenError> {
    let convert_error = |cause| build_error(path, "running wipefs", cause);
    // Unlike blkid, wipefs has different exit codes for an error and for no signature.
    let output = Command::new("wipefs")
        .env("PATH", "/usr/sbin:/sbin:/usr/bin:/bin")
        .args(["--no-act", "--noheadings", "--output", "TYPE"])
        .arg(format!("/proc/{}/fd/{}", process::id(), device.as_raw_fd()))
        .output()
        .map_err(convert_error)?;
    if !output.status.success() {
        let message = String::from_utf8_lossy(&output.stderr).trim().to_owned();
        return Err(convert_error(io::Error::other(message)));
    }
    match String::from_utf8_lossy(&output.stdout).lines().next() {
        Some(kind) => Err(OpenError::ForeignDevice { path: path.into(), kind: kind.trim().into() }),
        None => Ok(()),
    }
}

/// Returns text that a copy of `device`'s content to another device does not preserve, and that its
/// move to another port, name or machine does.
pub fn read_serial(device: &File) -> io::Result<String> {
    let number = device.metadata()?.rdev();
    let mut directory =
        PathBuf::from(format!("/sys/dev/block/{}:{}", major(number), minor(number)));
    let start_sector = read_attribute(&directory, "start");
    if start_sector.is_some() {
        // A partition has its parent's attributes.
        directory.push("..");
    }
    let serial = match read_attribute(&directory, "loop/backing_file") {
        Some(backing_path) => {
            let metadata = fs::metadata(backing_path)?;
            let birth_time = metadata.created().ok().and_then(|it| {
                it.duration_since(std::time::UNIX_EPOCH).ok().map(|age| age.as_nanos())
            });
            let offset = read_attribute(&directory, "loop/offset").unwrap_or_default();
            format!("{} {} {offset}", metadata.ino(), birth_time.unwrap_or(0))
        }
        None => SERIAL_ATTRIBUTES.iter().find_map(|it| read_attribute(&directory, it)).ok_or(
            io::Error::other(
                "it has no WWID, UUID or serial number, by which qvol tells it from a copy; give \
                 the virtual disk a serial number, or use an LVM volume or a file system on it",
            ),
        )?,
    };
    Ok(format!("{serial} {}", start_sector.unwrap_or_default()))
}

fn read_attribute(directory: &Path, name: &str) -> Option<String> {
    let text = fs::read_to_string(directory.join(name)).ok()?;
    Some(text.trim().to_owned()).filter(|text| !text.is_empty())
}
