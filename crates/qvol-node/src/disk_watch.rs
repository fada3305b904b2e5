//! Finds what a shard's own I/O does not: a moved file, a failed idle disk, and a marker's bad sector.
//!
//! It only reads: a file system shuts down if it cannot write its journal, so any write can make a
//! short outage last until a remount.

use std::{
    fs::OpenOptions,
    io::{self, Seek, SeekFrom},
    os::unix::fs::{FileExt, FileTypeExt, OpenOptionsExt},
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
        mpsc::{self, SyncSender},
    },
    thread,
    time::Duration,
};

use qvol_core::{DiskId, DiskMarker};

use crate::{
    MarkerOptions,
    marker_files::{get_marker_path, list_catalog_paths},
};

const PROBE_INTERVAL: Duration = Duration::from_secs(10);
const BLOCK_BYTES: u64 = 4096;

#[repr(align(4096))]
struct AlignedBlock([u8; BLOCK_BYTES as usize]);

/// Whether the names of a storage's files still lead to the files that it writes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum FileState {
    /// They do, and nobody can change that.
    Pinned,
    Unpinned,
    /// This file was deleted, replaced or moved. Writes to it succeed, but a restart would miss them.
    Moved(String),
}

pub type FileCheck = Box<dyn FnMut() -> FileState>;

pub(crate) struct DiskWatch {
    check_files: FileCheck,
    file_state: FileState,
    /// Of the data directory, and of the state directory.
    probes: Option<[DiskProbe; 2]>,
}

impl DiskWatch {
    /// A storage without `marker` has no files to probe.
    pub fn start(check_files: FileCheck, marker: Option<&MarkerOptions>) -> io::Result<Self> {
        let probes = marker.map(start_probes).transpose()?;
        Ok(Self { check_files, file_state: FileState::Unpinned, probes })
    }

    /// Returns whether a file is moved, and updates [`Self::is_pinned`].
    pub fn poll_moved_file(&mut self) -> bool {
        let old_state = std::mem::replace(&mut self.file_state, (self.check_files)());
        let FileState::Moved(file) = &self.file_state else { return false };
        if !matches!(old_state, FileState::Moved(_)) {
            tracing::error!(
                file,
                "a file of `data_directory` was deleted, replaced or moved, or its device was unplugged \
                 or shrunk, so the replicas answer nothing; stop the node, put all files in \
                 `data_directory`, and start it"
            );
        }
        true
    }

    pub fn is_pinned(&self) -> bool {
        self.file_state == FileState::Pinned
    }

    /// Returns whether the data directory's disk has failed, and whether the state directory's has.
    pub fn poll_failures(&mut self, now: Duration, marker: Option<&DiskMarker>) -> [bool; 2] {
        let poll_failure = |probe: &mut DiskProbe| probe.poll_failure(now, marker);
        self.probes.as_mut().map_or([false; 2], |probes| probes.each_mut().map(poll_failure))
    }

    /// Returns whether a probe since the last call could read another file, but not the marker.
    pub fn take_bad_marker_sector(&self) -> bool {
        self.probes.as_ref().is_some_and(|[_, state]| state.has_bad_sector.swap(false, Relaxed))
    }
}

fn start_probes(options: &MarkerOptions) -> io::Result<[DiskProbe; 2]> {
    let (directory, wal_path) = (options.directory.clone(), options.get_wal_path());
    // udev deletes the links to a device that has failed.
    let wal_path = wal_path.canonicalize().unwrap_or(wal_path);
    Ok([
        DiskProbe::start(move |_| vec![wal_path.clone()])?,
        DiskProbe::start(move |disk| {
            // The marker has only one block.
            let catalog_paths = list_catalog_paths(&directory);
            [get_marker_path(&directory, disk)].into_iter().chain(catalog_paths).collect()
        })?,
    ])
}

/// Reads one block on its own thread, so that a hung disk blocks no other.
struct DiskProbe {
    sender: SyncSender<DiskId>,
    has_failed: Arc<AtomicBool>,
    has_bad_sector: Arc<AtomicBool>,
    is_reading: Arc<AtomicBool>,
    /// The current read has outlasted [`PROBE_INTERVAL`].
    is_overdue: bool,
    last_marker: Option<DiskMarker>,
    next_probe_time: Duration,
}

impl DiskProbe {
    /// The disk has failed if none of the files from `list_paths`, at least one, can be read.
    fn start(list_paths: impl Fn(DiskId) -> Vec<PathBuf> + Send + 'static) -> io::Result<Self> {
        let (sender, receiver) = mpsc::sync_channel(1);
        let has_failed = Arc::new(AtomicBool::new(false));
        let failure_flag = has_failed.clone();
        let has_bad_sector = Arc::new(AtomicBool::new(false));
        let bad_sector_flag = has_bad_sector.clone();
        let is_reading = Arc::new(AtomicBool::new(false));
        let reading_flag = is_reading.clone();
        thread::Builder::new().name("disk-probe".into()).spawn(move || {
            for disk in receiver {
                let paths = list_paths(disk);
                let (path, other_paths) = (&paths[0], &paths[1..]);
                let mut failure = read_block(path).err().filter(is_disk_failure);
                if failure.is_some() && other_paths.iter().any(|it| read_block(it).is_ok()) {
                    bad_sector_flag.store(true, Relaxed);
                    failure = None;
                }
                if !failure_flag.swap(failure.is_some(), Relaxed)
                    && let Some(error) = failure
                {
                    tracing::error!(path = %path.display(), %error, "an idle disk has failed");
                }
                reading_flag.store(false, Relaxed);
            }
        })?;
        Ok(Self {
            sender,
            has_failed,
            has_bad_sector,
            is_reading,
            is_overdue: false,
            last_marker: None,
            next_probe_time: PROBE_INTERVAL,
        })
    }

    /// Returns whether the disk has failed, and starts a probe if one is due. While the shard's
    /// `marker` advances, its own writes show a failure.
    fn poll_failure(&mut self, now: Duration, marker: Option<&DiskMarker>) -> bool {
        if self.last_marker.as_ref() != marker {
            self.last_marker = marker.cloned();
            self.next_probe_time = now + PROBE_INTERVAL;
            self.is_overdue = false;
            self.has_failed.store(false, Relaxed);
        } else if let Some(marker) = marker.filter(|_| now >= self.next_probe_time) {
            self.next_probe_time = now + PROBE_INTERVAL;
            self.is_overdue = self.is_reading.swap(true, Relaxed);
            if !self.is_overdue {
                _ = self.sender.try_send(marker.header.disk);
            }
        }
        self.has_failed.load(Relaxed) || (self.is_overdue && self.is_reading.load(Relaxed))
    }
}

pub(crate) fn read_block(path: &Path) -> io::Result<()> {
    // Write access is refused if an error has made the file system read-only, or the file is immutable.
    // On a raw device it would only make udev probe the device after each close.
    let is_file = !path.metadata()?.file_type().is_block_device();
    let open_file =
        |flags| OpenOptions::new().read(true).write(is_file).custom_flags(flags).open(path);
    // Only the file's owner may set O_NOATIME.
    let mut file =
        open_file(libc::O_DIRECT | libc::O_NOATIME).or_else(|_| open_file(libc::O_DIRECT))?;
    let last_offset = file.seek(SeekFrom::End(0))?.saturating_sub(1) / BLOCK_BYTES * BLOCK_BYTES;
    let mut block = AlignedBlock([0; _]);
    // One bad sector is no failure of the disk.
    file.read_at(&mut block.0, 0).or_else(|_| file.read_at(&mut block.0, last_offset)).map(drop)
}

/// Other errors, such as a shortage of descriptors, say nothing about the disk.
fn is_disk_failure(error: &io::Error) -> bool {
    matches!(
        error.raw_os_error(),
        Some(libc::EIO | libc::ENXIO | libc::ENODEV | libc::EROFS | libc::EPERM)
    )
}
