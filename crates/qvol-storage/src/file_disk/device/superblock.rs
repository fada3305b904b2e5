//! Where a device keeps each file, and how long the files are.

use std::{collections::BTreeMap, fs::File, io, ops::Range, path::Path, time::Duration};

use qvol_core::BLOCK_BYTES;
use serde::{Deserialize, Serialize};

use super::record::{DeviceRecord, HEADER_BYTES};
use crate::{DATA_FILE_BLOCKS, DATA_FILE_COUNT, DIRECTORY_VERSION, FileId, OpenError};

/// The version of the superblock and of the geometry's meaning.
const DEVICE_VERSION: u32 = 1;
pub const MIN_DEVICE_BYTES: u64 = 128 << 20;
const MIB: u64 = 1 << 20;
const DATA_FILE_BYTES: u64 = DATA_FILE_BLOCKS * BLOCK_BYTES;
/// Stays unused. RAID and GPT keep signatures there, which a guest's data must not imitate.
pub const TRAILER_BYTES: u64 = 8 * MIB;

/// The sizes of the ranges that follow the records, in their order.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Geometry {
    pub wal_bytes: u64,
    /// Of each of the two copies.
    checkpoint_bytes: u64,
    space_bytes: u64,
    /// Of all data files together.
    pub data_bytes: u64,
}

impl Geometry {
    /// `device_bytes` is at least [`MIN_DEVICE_BYTES`].
    pub fn new(device_bytes: u64) -> Self {
        let wal_bytes = (device_bytes / 64 / MIB).clamp(8, 1024) * MIB;
        // A checkpoint embeds under 3/4 of the WAL's size, and `space` takes 8 KiB for 120 MiB.
        let checkpoint_bytes = wal_bytes + 8 * MIB;
        let space_bytes = (device_bytes / 8192).next_multiple_of(MIB);
        let geometry = Self { wal_bytes, checkpoint_bytes, space_bytes, data_bytes: 0 };
        let data_bytes = (device_bytes - geometry.get_end() - TRAILER_BYTES) / MIB * MIB;
        Self {
            data_bytes: data_bytes.min(u64::from(DATA_FILE_COUNT) * DATA_FILE_BYTES),
            ..geometry
        }
    }

    fn get_data_start(&self) -> u64 {
        HEADER_BYTES + self.wal_bytes + 2 * self.checkpoint_bytes + self.space_bytes
    }

    pub fn get_end(&self) -> u64 {
        self.get_data_start() + self.data_bytes
    }

    /// Returns each file with its bytes on the device.
    pub fn list_ranges(&self) -> Vec<(FileId, Range<u64>)> {
        let data_files = (0..self.data_bytes.div_ceil(DATA_FILE_BYTES)).map(|index| {
            let length = DATA_FILE_BYTES.min(self.data_bytes - index * DATA_FILE_BYTES);
            (FileId::Data(index as u8), length)
        });
        let other_files = [
            (FileId::Wal, self.wal_bytes),
            (FileId::Checkpoint(0), self.checkpoint_bytes),
            (FileId::Checkpoint(1), self.checkpoint_bytes),
            (FileId::Space, self.space_bytes),
        ];
        let mut end = HEADER_BYTES;
        Vec::from_iter(other_files.into_iter().chain(data_files).map(|(file, length)| {
            end += length;
            (file, end - length..end)
        }))
    }
}

#[derive(Deserialize)]
struct Versions {
    device_version: u32,
    format_version: u32,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Superblock {
    /// Raised by any change that an earlier release must not ignore.
    pub device_version: u32,
    /// See [`DIRECTORY_VERSION`].
    pub format_version: u32,
    /// Since 1970.
    pub format_time: Duration,
    pub geometry: Geometry,
    /// By file name. A file that is not listed is empty.
    pub file_lengths: BTreeMap<String, u64>,
}

impl Superblock {
    pub fn new(geometry: Geometry, format_time: Duration) -> Self {
        Self {
            device_version: DEVICE_VERSION,
            format_version: DIRECTORY_VERSION,
            format_time,
            geometry,
            file_lengths: BTreeMap::new(),
        }
    }

    pub fn read(device: &File, path: &Path) -> Result<Self, OpenError> {
        let convert_error = |cause| super::build_error(path, "reading its superblock", cause);
        let bytes = (DeviceRecord::Superblock.read(device).map_err(convert_error)?)
            .ok_or_else(|| OpenError::DeviceNotFormatted(path.into()))?;
        let Versions { device_version, format_version } =
            serde_json::from_slice(&bytes).map_err(|error| convert_error(error.into()))?;
        if device_version > DEVICE_VERSION || format_version > DIRECTORY_VERSION {
            return Err(OpenError::UnsupportedDevice {
                path: path.into(),
                device_version,
                format_version,
            });
        }
        serde_json::from_slice(&bytes).map_err(|error| convert_error(error.into()))
    }

    pub fn write(&self, device: &File) -> io::Result<()> {
        DeviceRecord::Superblock.write(device, &serde_json::to_vec(self)?)
    }
}
