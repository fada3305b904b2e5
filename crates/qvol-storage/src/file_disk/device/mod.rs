//! A raw block device as a disk. See `journal/raw-devices.md`.

mod files;
mod probe;
mod record;
mod superblock;

use std::{
    fs::File,
    io,
    os::{
        fd::AsRawFd,
        unix::fs::{FileExt, FileTypeExt},
    },
    path::Path,
    thread,
    time::{Instant, UNIX_EPOCH},
};

use qvol_core::{BLOCK_SIZE, WalIdentity};
use rustix::{
    fs::{Mode, OFlags},
    io::Errno,
};

pub(super) use self::files::DeviceFiles;
pub use self::record::DeviceRecord;
use self::{
    probe::{check_no_signature, measure_device, read_serial},
    record::HEADER_BYTES,
    superblock::{Geometry, MIN_DEVICE_BYTES, Superblock, TRAILER_BYTES},
};
use super::{
    directory::{LOCK_RETRY_DELAY, LOCK_TIMEOUT},
    open_trusted_path,
};
use crate::{Buffer, FileId, OpenError};

pub fn is_block_device(path: &Path) -> bool {
    path.metadata().is_ok_and(|metadata| metadata.file_type().is_block_device())
}

/// Makes an empty disk of the device `path`, unless it is in use or holds anything that is recognized.
pub fn format_device(path: &Path) -> Result<(), OpenError> {
    let device = open_exclusively(path)?;
    check_no_signature(&device, path)?;
    let device_bytes = check_size(&device, path, MIN_DEVICE_BYTES)?;
    for record in DeviceRecord::ALL {
        // Any record counts: a disk whose superblocks are damaged may hold the last copy of a volume.
        if record.read(&device).map_err(|it| build_error(path, "reading it", it))?.is_some() {
            return Err(OpenError::DeviceFormatted(path.into()));
        }
    }
    read_serial(&device).map_err(|cause| build_error(path, "identifying it", cause))?;
    write_format(&device, device_bytes).map_err(|cause| build_error(path, "formatting", cause))
}

fn write_format(device: &File, device_bytes: u64) -> io::Result<()> {
    let geometry = Geometry::new(device_bytes);
    device.write_all_at(&Buffer::new(HEADER_BYTES as usize), 0)?;
    // `wipefs` omits a backup GPT, from which firmware can restore the first one over the superblock.
    device.write_all_at(&Buffer::new(TRAILER_BYTES as usize), device_bytes - TRAILER_BYTES)?;
    // An earlier format's checkpoint would be valid, because it has its own salt. Nothing else is.
    for (file, bytes) in geometry.list_ranges() {
        if matches!(file, FileId::Checkpoint(_)) {
            device.write_all_at(&Buffer::new(BLOCK_SIZE), bytes.start)?;
        }
    }
    device.sync_data()?;
    Superblock::new(geometry, UNIX_EPOCH.elapsed().unwrap_or_default()).write(device)
}

/// Returns `None` if `record` was never written or is damaged. A node may have the device open.
pub fn read_device_record(path: &Path, record: DeviceRecord) -> io::Result<Option<Vec<u8>>> {
    record.read(&open_device(path, OFlags::RDONLY)?)
}

/// Replaces `record` atomically and durably. Only the process that has the disk open may call this.
pub fn write_device_record(path: &Path, record: DeviceRecord, value: &[u8]) -> io::Result<()> {
    let device = open_device(path, OFlags::RDWR)?;
    Superblock::read(&device, path).map_err(io::Error::other)?;
    qvol_flush::run_flush(&device, || record.write(&device, value))
}

/// Returns what stands for the WAL's inode and birth time: a hash of the serial, and the format's time.
pub fn read_device_identity(path: &Path) -> io::Result<WalIdentity> {
    let device = open_device(path, OFlags::RDONLY)?;
    let superblock = Superblock::read(&device, path).map_err(io::Error::other)?;
    let inode = twox_hash::XxHash3_64::oneshot(read_serial(&device)?.as_bytes());
    Ok(WalIdentity { inode, birth_time: Some(superblock.format_time) })
}

/// Fails if a later release has written the device `path`.
pub(super) fn check_device_version(path: &Path) -> Result<(), OpenError> {
    match open_device(path, OFlags::RDONLY).map(|device| Superblock::read(&device, path)) {
        Ok(Err(error @ OpenError::UnsupportedDevice { .. })) => Err(error),
        _ => Ok(()),
    }
}

fn open_device(path: &Path, flags: OFlags) -> io::Result<File> {
    let location = File::from(open_trusted_path(path)?);
    if !location.metadata()?.file_type().is_block_device() {
        return Err(Errno::NOTBLK.into());
    }
    let open_path = format!("/proc/self/fd/{}", location.as_raw_fd());
    let flags = flags | OFlags::DIRECT | OFlags::CLOEXEC;
    Ok(rustix::fs::open(open_path, flags, Mode::empty())?.into())
}

/// `O_EXCL` fails while the device or a partition of it is mounted, or has another exclusive user.
fn open_exclusively(path: &Path) -> Result<File, OpenError> {
    let deadline = Instant::now() + LOCK_TIMEOUT;
    loop {
        match open_device(path, OFlags::RDWR | OFlags::EXCL) {
            Err(error) if error.kind() == io::ErrorKind::ResourceBusy => {
                if Instant::now() >= deadline {
                    return Err(OpenError::DeviceBusy(path.into()));
                }
                thread::sleep(LOCK_RETRY_DELAY);
            }
            result => return result.map_err(|cause| build_error(path, "opening it", cause)),
        }
    }
}

/// Returns the size of `device`, if that is at least `required_bytes`.
fn check_size(device: &File, path: &Path, required_bytes: u64) -> Result<u64, OpenError> {
    match measure_device(device).map_err(|cause| build_error(path, "measuring it", cause))? {
        device_bytes if device_bytes >= required_bytes => Ok(device_bytes),
        device_bytes => {
            Err(OpenError::DeviceTooSmall { path: path.into(), device_bytes, required_bytes })
        }
    }
}

fn build_error(path: &Path, action: &'static str, cause: io::Error) -> OpenError {
    OpenError::Device { path: path.into(), action, cause }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn format_erases_the_first_block_of_earlier_checkpoints() {
        let (device, geometry) = (tempfile::tempfile().unwrap(), Geometry::new(MIN_DEVICE_BYTES));
        let ranges = geometry.list_ranges();
        ranges.iter().for_each(|it| device.write_all_at(&[1; BLOCK_SIZE], it.1.start).unwrap());
        write_format(&device, MIN_DEVICE_BYTES).unwrap();
        for (file, bytes) in ranges {
            let mut block = [2; BLOCK_SIZE];
            device.read_exact_at(&mut block, bytes.start).unwrap();
            assert_eq!(block == [0; BLOCK_SIZE], matches!(file, FileId::Checkpoint(_)), "{file}");
        }
    }

    #[test]
    fn ranges_are_adjacent_and_fit_between_the_records_and_the_trailer() {
        for device_bytes in [MIN_DEVICE_BYTES, (1 << 30) + 512, 16 << 40, 1 << 50] {
            let (geometry, mut end) = (Geometry::new(device_bytes), HEADER_BYTES);
            for (file, bytes) in geometry.list_ranges() {
                assert!(bytes.start == end && bytes.end.is_multiple_of(1 << 20), "{file}");
                end = bytes.end;
            }
            assert!(end == geometry.get_end() && end + (8 << 20) <= device_bytes);
        }
    }
}
