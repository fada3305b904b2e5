//! Saves a disk's [`DiskMarker`] in the host's state directory and in its runtime directory.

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
    time::Duration,
};

use qvol_core::{DiskMarker, MarkerState};
use qvol_transport::durable_files;

use crate::{
    MarkerOptions,
    marker_files::{CREATION_EXTENSION, get_marker_path, prepare_runtime_directory},
    marker_format::{encode_marker, encode_stamp, get_file_bytes},
};

/// The pause between two syncs. A power loss undoes the advance since the last one that finished,
/// and an older marker is still true.
const SYNC_INTERVAL: Duration = Duration::from_secs(2);

/// Writes each stamp to the page cache, which outlives the process. Another thread syncs it.
pub struct MarkerWriter {
    directory: PathBuf,
    /// What was written last, and its file. Without it, the next save opens the file and syncs it.
    saved: Option<(DiskMarker, Arc<MarkerFile>)>,
    runtime_copy: RuntimeCopy,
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
            is_on_data_file_system: device == get_device(&options.get_wal_path()),
            directory: options.directory,
            saved: None,
            runtime_copy: RuntimeCopy {
                directory: options.runtime_directory,
                file: None,
                has_failed: false,
            },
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

    /// Returns whether the state directory has `marker`. After a failure, only
    /// [`Self::retry_failed_save`] tries again.
    pub fn save_changes(&mut self, marker: &DiskMarker) -> bool {
        if !self.has_failed && self.saved.as_ref().is_none_or(|(saved, _)| saved != marker) {
            let result = self.write_marker(marker);
            self.record_result(result);
        }
        !self.has_failed
    }

    /// Also saves a marker that `is_unreadable`, which would cause doubt after a crash.
    pub fn retry_failed_save(&mut self, marker: &DiskMarker, is_unreadable: bool) {
        if self.has_sync_failed.swap(false, Ordering::Relaxed) || self.has_failed || is_unreadable {
            self.save_durably(marker);
        } else if self.runtime_copy.file.as_ref().is_none_or(|file| file.verify_path().is_err()) {
            self.runtime_copy.write_whole(marker);
        }
    }

    /// Writes the marker again, and syncs it on a new thread, which returns whether that worked. A write
    /// to the page cache alone succeeds on a failed device.
    pub fn start_probe(&mut self) -> Option<JoinHandle<bool>> {
        let (marker, file) = self.saved.clone()?;
        self.record_result(file.handle.write_all_at(&encode_marker(&marker), 0));
        let failure_flag = self.saved.as_ref().map(|_| self.has_sync_failed.clone())?;
        let probe = move || {
            let has_failed = file.sync_and_verify().is_err();
            // Linux reports an error to only one of two concurrent syncs of a descriptor.
            !(failure_flag.fetch_or(has_failed, Ordering::Relaxed) || has_failed)
        };
        thread::Builder::new().name("marker-probe".into()).spawn(probe).ok()
    }

    /// The shard must send nothing after this.
    pub fn save_clean_stop(mut self, mut marker: DiskMarker) {
        marker.header.is_clean_stop = true;
        self.save_durably(&marker);
    }

    fn save_durably(&mut self, marker: &DiskMarker) {
        self.saved = None;
        let result = self.write_marker(marker);
        self.record_result(result);
    }

    fn record_result(&mut self, result: io::Result<()>) {
        self.saved.take_if(|_| result.is_err());
        if !std::mem::replace(&mut self.has_failed, result.is_err())
            && let Err(error) = result
        {
            tracing::error!(
                directory = %self.directory.display(), %error,
                "the replicas answer nothing until the marker can be saved; check `state_directory`"
            );
        }
    }

    fn write_marker(&mut self, marker: &DiskMarker) -> io::Result<()> {
        let open = self.saved.as_mut().filter(|it| get_file_bytes(&it.0) == get_file_bytes(marker));
        let Some((saved, file)) = open else {
            self.runtime_copy.write_whole(marker);
            let path = get_marker_path(&self.directory, marker.header.disk);
            let (is_new, creation_path) = (!path.exists(), path.with_extension(CREATION_EXTENSION));
            let file = MarkerFile::write_durably(&self.directory, marker)?;
            // After the marker, or a crash would look like its deletion. A full disk must not stop the replicas.
            if is_new || !creation_path.exists() {
                let text = marker.header.boot_number.to_string();
                _ = durable_files::write_atomically(&creation_path, text, 0o600);
            }
            self.saved = Some((marker.clone(), Arc::new(file)));
            return Ok(());
        };
        let mut write_at = |bytes: &[u8], offset| {
            self.runtime_copy.write_at(bytes, offset);
            file.handle.write_all_at(bytes, offset)
        };
        if marker.needs_sync_since(saved) {
            write_at(&encode_marker(marker), 0)?;
            qvol_flush::sync_data(&file.handle)?;
        } else {
            for (index, stamp) in marker.stamps.iter().enumerate() {
                if saved.stamps.get(index) != Some(stamp) {
                    let (record, offset) = encode_stamp(index, stamp);
                    write_at(&record, offset)?;
                }
            }
            // A sync that is still queued covers this write too.
            _ = self.sync_sender.try_send(file.clone());
        }
        saved.header = marker.header;
        saved.stamps.clone_from(&marker.stamps);
        Ok(())
    }
}

/// The copy in memory, which no restore of a disk rolls back. It only adds evidence, so its failure
/// stops no replica.
struct RuntimeCopy {
    directory: PathBuf,
    file: Option<MarkerFile>,
    has_failed: bool,
}

impl RuntimeCopy {
    fn write_whole(&mut self, marker: &DiskMarker) {
        let result = prepare_runtime_directory(&self.directory)
            .and_then(|()| MarkerFile::write_durably(&self.directory, marker));
        if !std::mem::replace(&mut self.has_failed, result.is_err())
            && let Err(error) = &result
        {
            tracing::warn!(
                directory = %self.directory.display(), %error,
                "a restore that includes `state_directory` can go unnoticed; check `runtime_directory`"
            );
        }
        self.file = result.ok();
    }

    fn write_at(&mut self, bytes: &[u8], offset: u64) {
        self.file.take_if(|file| file.handle.write_all_at(bytes, offset).is_err());
    }
}

/// Stays open, so that a shortage of descriptors stops no replica.
struct MarkerFile {
    path: PathBuf,
    handle: File,
}

impl MarkerFile {
    fn write_durably(directory: &Path, marker: &DiskMarker) -> io::Result<Self> {
        let (path, bytes) = (get_marker_path(directory, marker.header.disk), encode_marker(marker));
        // An overwrite needs no space. But it reads an uncached page first, and cannot resize atomically.
        if fs::read(&path).ok().is_none_or(|old| old.len() != bytes.len()) {
            durable_files::write_atomically(&path, &bytes, 0o600)?;
        }
        let handle = OpenOptions::new().write(true).open(&path)?;
        handle.write_all_at(&bytes, 0)?;
        qvol_flush::sync_data(&handle)?;
        Ok(Self { path, handle })
    }

    fn sync_and_verify(&self) -> io::Result<()> {
        qvol_flush::sync_data(&self.handle)?;
        self.verify_path()
    }

    /// Fails if `path` no longer names this file.
    fn verify_path(&self) -> io::Result<()> {
        let (opened, named) = (self.handle.metadata()?, fs::metadata(&self.path)?);
        let is_same_file = (opened.dev(), opened.ino()) == (named.dev(), named.ino());
        is_same_file.then_some(()).ok_or_else(|| ErrorKind::NotFound.into())
    }
}
