//! The asynchronous file interface below the engine.

use std::{collections::BTreeMap, fmt, ops::Range, path::PathBuf, str::FromStr, time::Duration};

use bytes::Bytes;
use qvol_core::{MAX_VOLUME_BYTES, ReplicaId};
use serde::{Deserialize, Serialize};

use crate::{Buffer, DIRECTORY_VERSION, MIN_WAL_BYTES};

/// The unit that a device writes atomically, and in which it fails.
pub const SECTOR_SIZE: usize = 512;

/// Leaves room for the byte that each write-back adds to a block file.
pub const MAX_FILE_BYTES: u64 = MAX_VOLUME_BYTES + (16 << 30);

/// 3.75 TiB, which every supported file system allows. No group of the allocator spans two files.
pub const DATA_FILE_BLOCKS: u64 = 15 << 26;
/// A data directory has this many data files from its start, and so holds up to 240 TiB.
pub const DATA_FILE_COUNT: u8 = 64;

/// One of the two sparse files in which a replica's block can be, at the same offset in either.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Side {
    A,
    B,
}

impl Side {
    pub const BOTH: [Self; 2] = [Self::A, Self::B];
}

/// Names a file of the data directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum FileId {
    Wal,
    /// Copy 0 or 1 of the checkpoint.
    Checkpoint(u8),
    /// Reserved space of the sparse layout. A start removes it.
    Reserve,
    /// The version and checksum of each block of a replica that is not imported yet.
    Table(ReplicaId),
    Blocks(ReplicaId, Side),
    /// [`DATA_FILE_BLOCKS`] addresses of the mapped layout, which hold blocks and map pages.
    Data(u8),
    /// Which of those addresses are in use.
    Space,
}

impl FileId {
    /// Returns the data file that holds `address`, and the index of the block in it.
    pub fn locate_address(address: u64) -> (Self, u64) {
        (Self::Data((address / DATA_FILE_BLOCKS) as u8), address % DATA_FILE_BLOCKS)
    }

    pub fn get_replica(self) -> Option<ReplicaId> {
        match self {
            Self::Table(replica) | Self::Blocks(replica, _) => Some(replica),
            Self::Wal | Self::Checkpoint(_) | Self::Reserve | Self::Data(_) | Self::Space => None,
        }
    }

    /// Whether the mapped layout uses the file. Such a file stays open, and is never removed.
    pub fn is_mapped(self) -> bool {
        matches!(self, Self::Wal | Self::Checkpoint(_) | Self::Data(_) | Self::Space)
    }

    pub fn list_replica_files(replica: ReplicaId) -> [Self; 3] {
        [Self::Table(replica), Self::Blocks(replica, Side::A), Self::Blocks(replica, Side::B)]
    }
}

impl fmt::Display for FileId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Wal => write!(formatter, "wal"),
            Self::Checkpoint(copy) => write!(formatter, "checkpoint-{copy}"),
            Self::Reserve => write!(formatter, "ballast"),
            Self::Data(index) => write!(formatter, "data-{index}"),
            Self::Space => write!(formatter, "space"),
            Self::Table(replica) => write!(formatter, "{replica}.table"),
            Self::Blocks(replica, Side::A) => write!(formatter, "{replica}.blocks-a"),
            Self::Blocks(replica, Side::B) => write!(formatter, "{replica}.blocks-b"),
        }
    }
}

impl FromStr for FileId {
    type Err = ();

    fn from_str(name: &str) -> Result<Self, ()> {
        let replica = name.split_once('.').and_then(|(stem, _)| stem.parse().ok());
        [Self::Wal, Self::Checkpoint(0), Self::Checkpoint(1), Self::Reserve, Self::Space]
            .into_iter()
            .chain(name.strip_prefix("data-").and_then(|index| index.parse().ok()).map(Self::Data))
            .chain(replica.into_iter().flat_map(Self::list_replica_files))
            .find(|file| file.to_string() == name)
            .ok_or(())
    }
}

/// One disk operation. Offsets, lengths and memory addresses are multiples of 4 KiB, except
/// that a read may be of whole sectors. A device with larger sectors fails such a read.
///
/// Requests are unordered. A crash keeps or loses each 512-byte sector of an unsynced write.
#[derive(Debug)]
pub enum Request {
    /// Returns [`Response::Data`]. Fails with [`DiskError::Missing`] unless the file has all the bytes.
    Read { file: FileId, offset: u64, buffer: Buffer },
    /// Creates the file if it is missing.
    Write { file: FileId, offset: u64, buffers: Vec<Bytes>, is_durable: bool },
    /// Makes the file's completed writes durable. Succeeds if the file is missing.
    Sync { file: FileId },
    /// Frees byte ranges, which then read as zeroes except on a raw device, and syncs the file.
    /// Succeeds if it is missing.
    Punch { file: FileId, ranges: Vec<Range<u64>> },
    /// Creates the file if it is missing, and durably allocates `bytes`, so that writes to them need
    /// no more space. It changes no content, and extends the file unless `keeps_length` is set.
    Preallocate { file: FileId, bytes: Range<u64>, keeps_length: bool },
    /// Shortens the file to `length` bytes.
    Truncate { file: FileId, length: u64 },
    /// Succeeds if the file is missing.
    Remove { file: FileId },
    /// Frees up to `length` bytes of data at or after `offset`, and returns their end as
    /// [`Response::Length`]. If there is no such data, it is a [`Request::Remove`].
    RemoveStep { file: FileId, offset: u64, length: u64 },
    /// Returns the bytes that the file takes on the disk, as [`Response::Length`].
    MeasureFile { file: FileId },
    /// Returns [`Response::Space`].
    MeasureSpace,
    /// Completes after `duration`, which wakes the event loop.
    Sleep { duration: Duration },
}

impl Request {
    /// Returns the file of a request that has exactly one.
    pub fn get_file(&self) -> Option<FileId> {
        match self {
            Self::Read { file, .. }
            | Self::Write { file, .. }
            | Self::Sync { file }
            | Self::Punch { file, .. }
            | Self::Preallocate { file, .. }
            | Self::Truncate { file, .. }
            | Self::Remove { file }
            | Self::MeasureFile { file }
            | Self::RemoveStep { file, .. } => Some(*file),
            Self::MeasureSpace | Self::Sleep { .. } => None,
        }
    }
}

#[derive(Debug)]
pub enum Response {
    Done,
    Data(Buffer),
    /// No [`Disk`] returns this. It is what the engine could get of a read that failed.
    PartialData(Buffer, PageErrors),
    Length(u64),
    Space {
        capacity_bytes: u64,
        free_bytes: u64,
    },
}

/// By their index in a buffer, the 4 KiB pages that were not read. They are zero in it.
pub type PageErrors = BTreeMap<usize, DiskError>;

impl Response {
    /// Returns the result of a read.
    pub(crate) fn into_data(self) -> Option<(Buffer, PageErrors)> {
        match self {
            Self::Data(buffer) => Some((buffer, PageErrors::new())),
            Self::PartialData(buffer, errors) => Some((buffer, errors)),
            _ => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DiskError {
    #[error("no space is left on the file system")]
    NoSpace,
    /// The operating system is out of file descriptors or memory, or another program has moved a
    /// sparse file. The disk is unaffected.
    #[error("{0}")]
    Exhausted(String),
    #[error("{0}")]
    Failed(String),
    /// Only a read returns this.
    #[error("{0} is missing or truncated")]
    Missing(FileId),
}

impl DiskError {
    /// Whether the device failed the request, so that the file's content may still be intact.
    pub(crate) fn is_device_failure(&self) -> bool {
        matches!(self, Self::Failed(_))
    }

    /// Whether a flush may have failed, and dropped the device's cache. The `ENOSPC` of a durable
    /// write does not say whether the file system is full, or a thin device has failed the flush.
    pub(crate) fn may_be_failed_flush(&self, is_write: bool) -> bool {
        self.is_device_failure() || (is_write && *self == Self::NoSpace)
    }
}

pub type DiskResult = Result<Response, DiskError>;

/// A directory of files with submit/complete I/O.
pub trait Disk {
    /// Queues `request`. [`Disk::pop_completion`] later returns its result with `tag`.
    fn start(&mut self, tag: usize, request: Request);
    /// Hands the queued requests to the device without blocking.
    fn submit(&mut self);
    /// Collects finished requests without blocking.
    fn poll(&mut self, now: Duration);
    fn pop_completion(&mut self) -> Option<(usize, DiskResult)>;
    /// Whether a durable write may pass through a cache that another request's failed flush can drop.
    fn has_volatile_cache(&self) -> bool {
        true
    }

    /// Runs `request` to completion. Only [`crate::MappedEngine::open`] calls this and the methods below.
    fn run_blocking(&mut self, request: Request) -> DiskResult;
    /// Blocks until a started request may have completed, and collects it as [`Disk::poll`] does.
    fn wait_for_completion(&mut self);
    /// Returns the disk's format version, unless its mark is unreadable.
    fn read_format(&mut self) -> Option<u32>;
    /// Durably marks the disk as of format `version`, so that versions that lack it refuse the disk.
    fn record_format(&mut self, version: u32) -> Result<(), DiskError>;
    /// Returns each file with its length in bytes. An empty mapped file counts as missing.
    fn list_files(&mut self) -> Result<Vec<(FileId, u64)>, DiskError>;
    /// Returns a number that guests cannot predict.
    fn generate_salt(&mut self) -> Result<u64, DiskError>;
}

/// Why a data directory cannot be used. Damaged content is not such a reason.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error("cannot use data directory {path}: {action} failed: {cause}")]
    Directory { path: PathBuf, action: &'static str, cause: std::io::Error },
    #[error(
        "data directory {0} is locked by another qvol node; stop that node or use another directory"
    )]
    Locked(PathBuf),
    #[error(
        "this user may not read and write {0}; give the data directory's files to the node's user, \
         as `qvol format` does when root runs it"
    )]
    PermissionDenied(PathBuf),
    #[error("data directory {0} is not formatted; check that its file system is mounted")]
    NotFormatted(PathBuf),
    #[error("data directory {path} is not formatted and holds {entry:?}; use an empty directory")]
    NotEmpty { path: PathBuf, entry: String },
    #[error(
        "data directory {path} has format version {version}, but this qvol reads versions \
         up to {DIRECTORY_VERSION}; run the qvol version that wrote it"
    )]
    UnsupportedFormat { path: PathBuf, version: u32 },
    #[error(
        "{file} in the data directory holds an intact record that this qvol cannot decode \
         ({reason}); nothing was changed; run the qvol version that wrote it"
    )]
    Undecodable { file: FileId, reason: String },
    #[error(
        "cannot write the WAL's content to the data directory's other files; see the errors logged \
         above, and free some space or repair the disk"
    )]
    WriteBackFailed,
    #[error(
        "a file in data directory {0} cannot reach {MAX_FILE_BYTES} bytes, which the largest volume \
         needs; use XFS, or ext4 with 4 KiB blocks and the huge_file feature (`tune2fs -O huge_file`), \
         and set no limit on file sizes (`ulimit -f`)"
    )]
    FileSizeLimit(PathBuf),
    #[error(
        "{0} is on an ext4 that buffers O_DIRECT I/O, which hides the device's errors; \
         mount it without data=journal, and use neither `chattr +j` nor fscrypt on it"
    )]
    BufferedIo(PathBuf),
    #[error(
        "{0} is a symbolic link, which qvol does not follow in a data directory; remove it, or put \
         its target in its place"
    )]
    SymbolicLink(PathBuf),
    #[error(
        "data directory {path} holds both {file} and mapped/{file}, so files of two versions of qvol \
         were copied into it; nothing was changed; restore one copy into an empty directory"
    )]
    DuplicateFile { path: PathBuf, file: FileId },
    #[error("cannot use device {path}: {action} failed: {cause}")]
    Device { path: PathBuf, action: &'static str, cause: std::io::Error },
    #[error("device {0} is in use, for example by a mount, LVM, RAID or a qvol node")]
    DeviceBusy(PathBuf),
    #[error("device {0} has no valid superblock; if it is new, run `qvol format --device {0}`")]
    DeviceNotFormatted(PathBuf),
    #[error("device {0} holds a qvol disk; to destroy that, zero the device's first 8 MiB")]
    DeviceFormatted(PathBuf),
    #[error("device {path} holds a signature of type {kind}; nothing was changed; see `wipefs`")]
    ForeignDevice { path: PathBuf, kind: String },
    #[error("device {path} has {device_bytes} bytes, but needs at least {required_bytes}")]
    DeviceTooSmall { path: PathBuf, device_bytes: u64, required_bytes: u64 },
    #[error(
        "device {path} has superblock version {device_version} and format version \
         {format_version}, which this qvol cannot read; run the qvol version that wrote it"
    )]
    UnsupportedDevice { path: PathBuf, device_version: u32, format_version: u32 },
    #[error("the WAL size is {0} bytes; it must be at least {MIN_WAL_BYTES}")]
    WalTooSmall(u64),
    #[error(
        "the data directory has {free_bytes} bytes free, but the WAL and its reserve need \
         {required_bytes}; free some space or lower wal_size"
    )]
    NotEnoughSpace { free_bytes: u64, required_bytes: u64 },
    #[error("cannot initialize the data directory: {0}")]
    Disk(#[from] DiskError),
}
