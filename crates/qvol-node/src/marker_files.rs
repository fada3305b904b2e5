//! Keeps each disk's [`DiskMarker`] in the host's state directory.

use std::{
    fs::{self, File, OpenOptions},
    io::{self, ErrorKind},
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
        mpsc::{self, Receiver, RecvTimeoutError, SyncSender},
    },
    thread,
    time::{Duration, Instant, SystemTime},
};

use qvol_core::{DiskEvidence, DiskMarker, DiskPosition, MarkerState, WalIdentity};
use qvol_transport::durable_files;

use crate::MarkerOptions;

const EXTENSION: &str = "marker";
/// One sector, so that an overwrite is atomic and needs no new space.
const MARKER_BYTES: usize = 512;
/// A power loss can lose this much of a marker's advance. An older marker is still true.
const SYNC_INTERVAL: Duration = Duration::from_secs(2);

/// Reads the markers and the WAL's identity. A marker that is unreadable counts as missing.
pub fn load_evidence(options: &MarkerOptions) -> io::Result<DiskEvidence> {
    let paths = fs::read_dir(&options.directory).into_iter().flatten().flatten();
    let paths = paths.map(|entry| entry.path());
    let markers = paths.filter(|path| path.extension().is_some_and(|other| other == EXTENSION));
    let markers = markers.filter_map(|path| {
        read_marker(&path)
            .inspect_err(
                |error| tracing::warn!(path = %path.display(), %error, "ignoring a marker"),
            )
            .ok()
    });
    let wal_identity = Some(read_wal_identity(options)?);
    Ok(DiskEvidence { markers: markers.collect(), wal_identity })
}

pub fn read_wal_identity(options: &MarkerOptions) -> io::Result<WalIdentity> {
    let wal = fs::metadata(&options.wal_path)?;
    let birth_time =
        wal.created().ok().and_then(|at| at.duration_since(SystemTime::UNIX_EPOCH).ok());
    Ok(WalIdentity { inode: wal.ino(), birth_time })
}

fn read_marker(path: &Path) -> io::Result<DiskMarker> {
    Ok(serde_json::from_slice(&fs::read(path)?)?)
}

/// A marker, and for one that must be durable, the channel that is closed once it is.
type SaveRequest = (DiskMarker, Option<SyncSender<()>>);

/// Saves markers on its own thread, so that a slow state directory delays only a start and a stop.
pub struct MarkerWriter {
    sender: SyncSender<SaveRequest>,
    saved_position: Option<DiskPosition>,
    is_on_data_file_system: bool,
    has_failed: Arc<AtomicBool>,
}

impl MarkerWriter {
    pub fn start(options: MarkerOptions) -> io::Result<Self> {
        let get_device = |path: &Path| fs::metadata(path).ok().map(|metadata| metadata.dev());
        let device = options.directory.ancestors().find_map(get_device);
        let (sender, receiver) = mpsc::sync_channel(1);
        let has_failed = Arc::new(AtomicBool::new(false));
        let saver = MarkerSaver { directory: options.directory, has_failed: has_failed.clone() };
        thread::Builder::new().name("marker".into()).spawn(move || saver.run(&receiver))?;
        let is_on_data_file_system = device == get_device(&options.wal_path);
        Ok(Self { sender, saved_position: None, is_on_data_file_system, has_failed })
    }

    pub fn get_state(&self) -> MarkerState {
        match (self.has_failed.load(Ordering::Relaxed), self.is_on_data_file_system) {
            (true, _) => MarkerState::Unwritable,
            (_, true) => MarkerState::SameFileSystem,
            _ => MarkerState::SeparateFileSystem,
        }
    }

    /// Waits until the marker names the start of `position`. Only the first call of a start waits.
    pub fn save_start(&mut self, position: DiskPosition) {
        if self.saved_position.is_none_or(|saved| saved.boot_number != position.boot_number) {
            self.save_durably(DiskMarker { position, is_clean_stop: false });
        }
    }

    /// Never waits. A save that finds the thread busy is left to the next call.
    pub fn save_progress(&mut self, position: DiskPosition) {
        let marker = DiskMarker { position, is_clean_stop: false };
        if self.saved_position.is_some_and(|saved| {
            saved.boot_number == position.boot_number && saved.position < position.position
        }) && self.sender.try_send((marker, None)).is_ok()
        {
            self.saved_position = Some(position);
        }
    }

    /// The shard must send nothing after this.
    pub fn save_clean_stop(mut self, position: DiskPosition) {
        self.save_durably(DiskMarker { position, is_clean_stop: true });
    }

    fn save_durably(&mut self, marker: DiskMarker) {
        let (completion_sender, completion_receiver) = mpsc::sync_channel(0);
        if self.sender.send((marker, Some(completion_sender))).is_ok() {
            _ = completion_receiver.recv();
        }
        self.saved_position = Some(marker.position);
    }
}

struct MarkerSaver {
    directory: PathBuf,
    has_failed: Arc<AtomicBool>,
}

impl MarkerSaver {
    fn run(self, receiver: &Receiver<SaveRequest>) {
        let mut unsynced: Option<(DiskMarker, Instant)> = None;
        loop {
            let timeout = unsynced
                .map_or(Duration::MAX, |(_, since)| SYNC_INTERVAL.saturating_sub(since.elapsed()));
            let (marker, completion_sender) = match (receiver.recv_timeout(timeout), unsynced) {
                (Ok(request), _) => request,
                (Err(RecvTimeoutError::Timeout), Some((marker, _))) => (marker, None),
                (Err(_), _) => return,
            };
            let since = unsynced.map_or_else(Instant::now, |(_, since)| since);
            let must_sync = completion_sender.is_some() || since.elapsed() >= SYNC_INTERVAL;
            unsynced = (!must_sync).then_some((marker, since));
            let path = self.directory.join(format!("{}.{EXTENSION}", marker.position.disk));
            let result = write_marker(&path, &marker, must_sync);
            if !self.has_failed.swap(result.is_err(), Ordering::Relaxed)
                && let Err(error) = result
            {
                tracing::error!(
                    path = %path.display(), %error,
                    "cannot save the marker, so a restore of the data directory could go unnoticed; \
                     check `state_directory`"
                );
            }
        }
    }
}

fn write_marker(path: &Path, marker: &DiskMarker, must_sync: bool) -> io::Result<()> {
    let text = format!("{:1$}\n", serde_json::to_string(marker)?, MARKER_BYTES - 1);
    let file: File = match OpenOptions::new().write(true).open(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => {
            return durable_files::write_atomically(path, &text, 0o600);
        }
        result => result?,
    };
    file.write_all_at(text.as_bytes(), 0)?;
    if must_sync { file.sync_data() } else { Ok(()) }
}
