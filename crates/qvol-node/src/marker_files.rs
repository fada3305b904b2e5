//! Keeps each disk's [`DiskMarker`] in the host's state directory.

use std::{
    fs::{self, File, OpenOptions},
    io::{self, ErrorKind},
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
        mpsc::{self, SyncSender},
    },
    thread::{self, JoinHandle},
    time::{Duration, SystemTime},
};

use qvol_core::{
    DiskEvidence, DiskMarker, DiskPosition, MarkerState, WalIdentity, compute_checksum,
};
use qvol_transport::durable_files;
use serde::{Deserialize, Serialize};

use crate::MarkerOptions;

const EXTENSION: &str = "marker";
/// One sector, so that an overwrite is atomic and needs no new space.
const MARKER_BYTES: usize = 512;
/// A power loss can lose this much of a marker's advance. An older marker is still true.
const SYNC_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Serialize, Deserialize)]
struct StoredMarker {
    #[serde(flatten)]
    marker: DiskMarker,
    /// The CRC32C of `marker` as JSON. Builds with data directory version 2 or 3 wrote none.
    checksum: Option<u32>,
}

pub fn get_marker_path(directory: &Path, disk: qvol_core::DiskId) -> PathBuf {
    directory.join(format!("{disk}.{EXTENSION}"))
}

fn encode_marker(marker: DiskMarker) -> io::Result<Vec<u8>> {
    let checksum = Some(compute_checksum(&serde_json::to_vec(&marker)?));
    let mut bytes = serde_json::to_vec(&StoredMarker { marker, checksum })?;
    bytes.resize(MARKER_BYTES - 1, b' ');
    bytes.push(b'\n');
    Ok(bytes)
}

fn decode_marker(bytes: &[u8]) -> io::Result<DiskMarker> {
    let StoredMarker { marker, checksum } = serde_json::from_slice(bytes)?;
    let expected = compute_checksum(&serde_json::to_vec(&marker)?);
    match checksum {
        Some(stored) if stored != expected => {
            Err(io::Error::other(format!("its checksum is {stored}, and not {expected}")))
        }
        _ => Ok(marker),
    }
}

/// Reads the markers and the WAL's identity. A damaged marker counts as missing, which
/// causes doubt. One that cannot be read is an error, since a start would overwrite it.
pub fn load_evidence(options: &MarkerOptions) -> io::Result<DiskEvidence> {
    let markers = read_markers(&options.directory).map_err(|error| {
        let directory = options.directory.display();
        io::Error::other(format!(
            "cannot read the markers in {directory}: {error}; check `state_directory`"
        ))
    })?;
    Ok(DiskEvidence { markers, wal_identity: Some(read_wal_identity(options)?) })
}

pub fn read_wal_identity(options: &MarkerOptions) -> io::Result<WalIdentity> {
    let wal = fs::metadata(&options.wal_path)?;
    let birth_time =
        wal.created().ok().and_then(|at| at.duration_since(SystemTime::UNIX_EPOCH).ok());
    Ok(WalIdentity { inode: wal.ino(), birth_time })
}

fn read_markers(directory: &Path) -> io::Result<Vec<DiskMarker>> {
    let mut markers = Vec::new();
    let entries = match fs::read_dir(directory) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(markers),
        result => result?,
    };
    for entry in entries {
        let path = entry?.path();
        if path.extension().is_some_and(|other| other == EXTENSION) {
            match decode_marker(&fs::read(&path)?) {
                Ok(marker) => markers.push(marker),
                Err(error) => tracing::warn!(path = %path.display(), %error, "a marker is damaged"),
            }
        }
    }
    Ok(markers)
}

/// Writes each position to the page cache, which outlives the process. Another thread syncs it.
pub struct MarkerWriter {
    directory: PathBuf,
    /// The last position that was written, and its file. Without it, the next save is synced.
    saved: Option<(DiskPosition, Arc<MarkerFile>)>,
    sync_sender: SyncSender<Arc<MarkerFile>>,
    has_sync_failed: Arc<AtomicBool>,
    has_failed: bool,
    is_on_data_file_system: bool,
}

impl MarkerWriter {
    pub fn start(options: MarkerOptions) -> io::Result<Self> {
        let get_device = |path: &Path| fs::metadata(path).ok().map(|metadata| metadata.dev());
        let device = options.directory.ancestors().find_map(get_device);
        let (sync_sender, sync_receiver) = mpsc::sync_channel::<Arc<MarkerFile>>(1);
        let has_sync_failed = Arc::new(AtomicBool::new(false));
        let failure_flag = has_sync_failed.clone();
        thread::Builder::new().name("marker".into()).spawn(move || {
            for file in sync_receiver {
                failure_flag.fetch_or(file.sync_and_verify().is_err(), Ordering::Relaxed);
                thread::sleep(SYNC_INTERVAL);
            }
        })?;
        Ok(Self {
            is_on_data_file_system: device == get_device(&options.wal_path),
            directory: options.directory,
            saved: None,
            sync_sender,
            has_sync_failed,
            has_failed: false,
        })
    }

    pub fn get_state(&self) -> MarkerState {
        match (self.has_failed, self.is_on_data_file_system) {
            (true, _) => MarkerState::Unwritable,
            (_, true) => MarkerState::SameFileSystem,
            _ => MarkerState::SeparateFileSystem,
        }
    }

    /// Returns whether the marker has `position`. Only the first position of a start waits for a
    /// sync. After a failure, only [`Self::retry_failed_save`] tries again.
    pub fn save_position(&mut self, position: DiskPosition) -> bool {
        if !self.has_failed && self.saved.as_ref().is_none_or(|(saved, _)| *saved != position) {
            self.save_marker(DiskMarker { position, is_clean_stop: false });
        }
        !self.has_failed
    }

    /// Also saves a marker that `is_unreadable`, which would keep the disk closed after a crash.
    pub fn retry_failed_save(&mut self, position: DiskPosition, is_unreadable: bool) {
        if self.has_sync_failed.swap(false, Ordering::Relaxed) || self.has_failed || is_unreadable {
            self.saved = None;
            self.save_marker(DiskMarker { position, is_clean_stop: false });
        }
    }

    /// Writes the marker again, and syncs it on a new thread, which returns whether that worked. A write
    /// to the page cache alone succeeds on a failed device.
    pub fn start_probe(&mut self) -> Option<JoinHandle<bool>> {
        let position = self.saved.as_ref()?.0;
        self.save_marker(DiskMarker { position, is_clean_stop: false });
        let (file, failure_flag) = (self.saved.as_ref()?.1.clone(), self.has_sync_failed.clone());
        let probe = move || {
            let has_failed = file.sync_and_verify().is_err();
            // Linux reports an error to only one of two concurrent syncs of a descriptor.
            !(failure_flag.fetch_or(has_failed, Ordering::Relaxed) || has_failed)
        };
        thread::Builder::new().name("marker-probe".into()).spawn(probe).ok()
    }

    /// The shard must send nothing after this.
    pub fn save_clean_stop(mut self, position: DiskPosition) {
        self.saved = None;
        self.save_marker(DiskMarker { position, is_clean_stop: true });
    }

    fn save_marker(&mut self, marker: DiskMarker) {
        let result = self.write_marker(marker);
        if !std::mem::replace(&mut self.has_failed, result.is_err())
            && let Err(error) = result
        {
            tracing::error!(
                directory = %self.directory.display(), %error,
                "the replicas answer nothing until the marker can be saved; check `state_directory`"
            );
        }
    }

    fn write_marker(&mut self, marker: DiskMarker) -> io::Result<()> {
        let position = marker.position;
        let bytes = encode_marker(marker)?;
        let file = match self.saved.take() {
            Some((saved, file))
                if (saved.disk, saved.boot_number) == (position.disk, position.boot_number) =>
            {
                file.handle.write_all_at(&bytes, 0)?;
                // A sync that is still queued covers this write too.
                _ = self.sync_sender.try_send(file.clone());
                file
            }
            _ => {
                let path = get_marker_path(&self.directory, position.disk);
                Arc::new(MarkerFile::write_durably(path, &bytes)?)
            }
        };
        self.saved = Some((position, file));
        Ok(())
    }
}

/// Stays open, so that a shortage of descriptors stops no replica.
struct MarkerFile {
    path: PathBuf,
    handle: File,
}

impl MarkerFile {
    fn write_durably(path: PathBuf, bytes: &[u8]) -> io::Result<Self> {
        // An overwrite of an uncached page reads it first, so an unreadable file is replaced.
        if fs::read(&path).is_err() {
            durable_files::write_atomically(&path, bytes, 0o600)?;
        }
        let handle = OpenOptions::new().write(true).open(&path)?;
        handle.write_all_at(bytes, 0)?;
        // A damaged marker can be longer.
        handle.set_len(bytes.len() as u64)?;
        handle.sync_data()?;
        Ok(Self { path, handle })
    }

    /// Also fails if `path` no longer names this file.
    fn sync_and_verify(&self) -> io::Result<()> {
        self.handle.sync_data()?;
        let (opened, named) = (self.handle.metadata()?, fs::metadata(&self.path)?);
        let is_same_file = (opened.dev(), opened.ino()) == (named.dev(), named.ino());
        is_same_file.then_some(()).ok_or_else(|| ErrorKind::NotFound.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_flipped_bit_yields_another_marker() {
        let position = DiskPosition {
            disk: qvol_core::DiskId(u64::MAX),
            boot_number: 1234,
            incarnation: <_>::default(),
            position: 5678,
        };
        let marker = DiskMarker { position, is_clean_stop: false };
        let bytes = encode_marker(marker).unwrap();
        assert_eq!(decode_marker(&bytes).unwrap(), marker);
        assert_eq!(decode_marker(&serde_json::to_vec(&marker).unwrap()).unwrap(), marker);
        for bit in 0..8 * bytes.len() {
            let mut damaged = bytes.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert!(decode_marker(&damaged).ok().is_none_or(|it| it == marker), "bit {bit}");
        }
    }
}
