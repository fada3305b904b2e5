//! Opens and formats a node's data directory.

use std::{
    os::fd::{AsRawFd, RawFd},
    path::{Path, PathBuf},
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, bail, ensure};
use qvol_core::{ClusterId, Slot};
use qvol_node::{DiskOpenError, DiskOpener, FileCheck, FileState};
use qvol_storage::{
    DeviceRecord, DiskError, FileDisk, MAPPED_DIRECTORY, MappedEngine, OpenError, is_block_device,
    pin_files, unpin_files,
};
use qvol_transport::{credentials::Identity, durable_files};
use rustix::io::Errno;

use super::{
    disk_files::DiskFile,
    disks::label::{DirectoryContent, Label, LabelId},
    mounts,
};
use crate::{config::NodeConfig, files};

/// Names the cluster whose replicas the directory holds.
pub const CLUSTER_FILE: DiskFile = DiskFile { name: "cluster-id", record: DeviceRecord::ClusterId };
/// `qvol pin --watch` normally takes under a second. After this time the disk is opened again.
const PIN_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone)]
pub struct DataDirectory {
    /// From [`NodeConfig::for_disk`].
    pub config: NodeConfig,
    pub identity: Identity,
    pub slot: Slot,
    /// For a label that has none.
    pub label_id: LabelId,
    pub may_format: bool,
    /// The node pins the disk if it may, and otherwise waits for `qvol pin`.
    pub is_pin_required: bool,
    /// Gets the error of each attempt that will be repeated.
    pub on_failure: Arc<dyn Fn(String) + Send + Sync>,
}

/// A refusal that no change of the disk ends, because the binary, the config or the certificate is
/// wrong, or the service's mount namespace is outdated. A node with one disk exits on it.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct NeedsRestart(String);

/// Asks for the mounts of pid 1, since a new mount may not reach the service's namespace.
pub fn lacks_mount(directory: &Path) -> bool {
    !CLUSTER_FILE.exists(directory)
        && mounts::lacks_disk(directory, "/proc/1/mounts").unwrap_or(false)
}

pub fn describe_unformatted(directory: &Path) -> String {
    if is_device_path(directory) {
        return format!(
            "the device {} is missing, has no valid superblock, or is not accessible to the node's \
             user; if it is new, run `qvol format --device`",
            directory.display()
        );
    }
    format!(
        "the data directory {} is missing or not formatted; check that its disk is mounted, or, if \
         the disk is new or was wiped, run `qvol format`",
        directory.display()
    )
}

/// Whether `path` is in the device tree, where a directory would be in memory. It takes no I/O.
fn is_device_path(path: &Path) -> bool {
    path.starts_with("/dev") && !path.starts_with("/dev/shm")
}

impl DataDirectory {
    fn classify_error(&self, error: anyhow::Error) -> DiskOpenError {
        let (directory, message) = (&self.config.data_directory, format!("{error:#}"));
        if error.downcast_ref().is_some_and(is_device_failure) {
            (self.on_failure)(message);
            return DiskOpenError::Unavailable(error.into());
        }
        let is_mount_hidden = || {
            mounts::lacks_disk(directory, mounts::OWN_MOUNT_TABLE).unwrap_or(false)
                && !CLUSTER_FILE.exists(directory)
                && !lacks_mount(directory)
        };
        let needs_restart = error.is::<NeedsRestart>()
            || error.downcast_ref().is_some_and(is_setup_error)
            || is_mount_hidden();
        DiskOpenError::Refused(if needs_restart {
            NeedsRestart(message).into()
        } else {
            error.into()
        })
    }
}

impl DiskOpener for DataDirectory {
    type Storage = MappedEngine<FileDisk>;

    fn open_storage(&mut self) -> Result<(Self::Storage, Option<RawFd>), DiskOpenError> {
        let assignment = Some((self.slot, self.label_id));
        let engine = open_storage(&self.config, &self.identity, assignment, self.may_format)
            .map_err(|error| self.classify_error(error))?;
        if self.is_pin_required {
            // Without the privilege, `qvol pin --watch` does it.
            _ = pin_files(&self.config.data_directory);
        }
        if self.is_pin_required && !wait_until_pinned(engine.get_disk()) {
            let message = format!(
                "{} is not pinned, so an `mv` could lose its writes; see `journalctl -u qvol-pin`, \
                 or run `qvol pin` as root. If its file system or container cannot set the immutable \
                 attribute, pass `--require-pin false`, or add `Environment=QVOL_REQUIRE_PIN=false` \
                 with `systemctl edit qvol`",
                self.config.data_directory.display()
            );
            (self.on_failure)(message.clone());
            return Err(DiskOpenError::Unavailable(message.into()));
        }
        let descriptor = engine.get_disk().as_raw_fd();
        Ok((engine, Some(descriptor)))
    }

    fn create_file_check(engine: &Self::Storage) -> FileCheck {
        let monitor = engine.get_disk().create_monitor();
        Box::new(move || match monitor.find_moved_file() {
            Some(file) => FileState::Moved(file.to_string()),
            None if monitor.is_pinned() => FileState::Pinned,
            None => FileState::Unpinned,
        })
    }
}

/// Returns false after [`PIN_TIMEOUT`].
fn wait_until_pinned(disk: &FileDisk) -> bool {
    let (monitor, deadline) = (disk.create_monitor(), Instant::now() + PIN_TIMEOUT);
    while !monitor.is_pinned() && Instant::now() < deadline {
        thread::sleep(Duration::from_millis(10));
    }
    monitor.is_pinned()
}

/// Whether `error` is the disk's fault, and not that of the config or of the directory's content.
fn is_device_failure(error: &OpenError) -> bool {
    match error {
        OpenError::Disk(DiskError::Failed(_) | DiskError::NoSpace) | OpenError::WriteBackFailed => {
            true
        }
        // A running node would hold the peer port too, so this is a predecessor whose I/O hangs.
        OpenError::Locked(_) | OpenError::DeviceBusy(_) => true,
        // A file system remounts itself read-only after an error.
        OpenError::Directory { cause, .. } | OpenError::Device { cause, .. } => matches!(
            Errno::from_io_error(cause),
            Some(Errno::IO | Errno::NXIO | Errno::NODEV | Errno::ROFS | Errno::UCLEAN)
        ),
        _ => false,
    }
}

fn is_setup_error(error: &OpenError) -> bool {
    matches!(
        error,
        OpenError::UnsupportedFormat { .. }
            | OpenError::UnsupportedDevice { .. }
            | OpenError::Undecodable { .. }
            | OpenError::FileSizeLimit(_)
            | OpenError::WalTooSmall(_)
            | OpenError::NotEnoughSpace { .. }
    )
}

/// Waits briefly for an exiting node to release the data directory, and fails if one still holds it.
pub fn wait_until_unlocked(config: &NodeConfig) -> Result<(), OpenError> {
    match FileDisk::open(&config.data_directory, config.get_disk_options(false)) {
        Err(error @ (OpenError::Locked(_) | OpenError::DeviceBusy(_))) => Err(error),
        _ => Ok(()),
    }
}

/// A file that does not parse is damaged, which is no reason to keep the replicas from serving.
pub fn read_cluster_id(data_directory: &Path) -> Result<Option<ClusterId>, OpenError> {
    match CLUSTER_FILE.read(data_directory) {
        Ok(bytes) => Ok(String::from_utf8_lossy(&bytes).trim().parse().ok()),
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(None),
        Err(cause) => Err(OpenError::Directory {
            path: data_directory.into(),
            action: "reading cluster-id",
            cause,
        }),
    }
}

fn check_cluster_id(
    directory: &Path,
    recorded_cluster: Option<ClusterId>,
    cluster: ClusterId,
) -> anyhow::Result<()> {
    let Some(recorded_cluster) = recorded_cluster.filter(|it| *it != cluster) else {
        return Ok(());
    };
    bail!(NeedsRestart(format!(
        "{} names the cluster {recorded_cluster}, but the certificate is for {cluster}; check \
         `data_directory` and the credentials",
        directory.join(CLUSTER_FILE.name).display()
    )))
}

/// Fails if this program cannot continue a node with the data directories `paths`. It takes no lock.
pub fn check_directories(
    paths: &[PathBuf],
    cluster: ClusterId,
    may_format: bool,
) -> anyhow::Result<()> {
    paths.iter().try_for_each(|path| qvol_storage::check_format_version(path))?;
    // A mistyped path must not cost the node its only disk.
    if let [path] = paths
        && !lacks_mount(path)
    {
        check_cluster_id(path, read_cluster_id(path).ok().flatten(), cluster)?;
        let is_unused = DirectoryContent::read(path).is_ok_and(|it| it == DirectoryContent::Unused);
        ensure!(may_format || !is_unused, describe_unformatted(path));
    }
    Ok(())
}

/// Fails if a node that requires pins could use none of `paths`. One unpinned disk is no obstacle,
/// because `qvol pin --watch` may have yet to learn of a new one.
pub fn check_pinning(paths: &[PathBuf]) -> anyhow::Result<()> {
    let is_unpinnable = |path: &PathBuf| {
        let error = pin_files(path).err().and_then(|error| Errno::from_io_error(&error));
        matches!(error, Some(Errno::PERM | Errno::NOTTY | Errno::OPNOTSUPP))
    };
    ensure!(
        paths.is_empty() || !paths.iter().all(is_unpinnable),
        "no disk is pinned, and the new process would use none. Run `qvol pin --watch` as root, or \
         restart the node with `--require-pin false`"
    );
    Ok(())
}

/// Locks and recovers the data directory. With `may_format`, an empty one is formatted first.
fn open_storage(
    config: &NodeConfig,
    identity: &Identity,
    assignment: Option<(Slot, LabelId)>,
    may_format: bool,
) -> anyhow::Result<MappedEngine<FileDisk>> {
    let (slot, id) = assignment.unzip();
    let (directory, cluster) = (&config.data_directory, identity.cluster);
    let recorded_cluster = read_cluster_id(directory)?;
    check_cluster_id(directory, recorded_cluster, cluster)?;
    // A failed disk answers neither way.
    let is_missing = || directory.try_exists().is_ok_and(|is_present| !is_present);
    if may_format && is_missing() && !is_device_path(directory) {
        durable_files::create_directory(directory, 0o700)
            .with_context(|| format!("cannot create the data directory {}", directory.display()))?;
    }
    let disk = match FileDisk::open(directory, config.get_disk_options(may_format)) {
        Err(error) if matches!(error, OpenError::NotFormatted(_)) || is_missing() => {
            bail!(describe_unformatted(directory))
        }
        result => result?,
    };
    // Another disk may have been mounted since the slot was chosen.
    let content = DirectoryContent::read(directory).map_err(|cause| OpenError::Directory {
        path: directory.clone(),
        action: "reading its label",
        cause,
    })?;
    // A damaged label must not cost the disk.
    content.check_generation(directory, identity, identity.generation)?;
    if let Some((found, expected)) = content.get_slot().zip(slot) {
        ensure!(
            found == expected,
            "{} now holds disk {found}, not disk {expected}",
            directory.display()
        );
    }
    let mut options = config.get_engine_options();
    options.wal_bytes = options.wal_bytes.min(disk.get_max_wal_bytes());
    let engine = MappedEngine::open(disk, options)?;
    // Before the cluster's id, with which a directory that has no label counts as the first disk.
    let is_new = matches!(content, DirectoryContent::Unused | DirectoryContent::NewDevice);
    let lacks_id = content.get_own_label(identity).is_some_and(|label| label.id.is_none());
    if is_new || (slot.is_some() && (content.get_slot().is_none() || lacks_id)) {
        let (host, generation) = (identity.name.clone(), identity.generation);
        let label = Label { host, slot, generation, id, ..Label::default() };
        match label.write(directory) {
            // A full disk must still open.
            Err(error) if slot == Some(content.get_slot().unwrap_or_default()) => {
                tracing::warn!("{error:#}")
            }
            result => result?,
        }
    }
    if recorded_cluster.is_none()
        && let Err(error) = CLUSTER_FILE.write(directory, &format!("{cluster}\n"))
    {
        tracing::warn!("{error:#}");
    }
    Ok(engine)
}

/// Fails if `directory` has data from before a removal of the host.
pub fn check_generation(directory: &Path, identity: &Identity) -> anyhow::Result<()> {
    DirectoryContent::read(directory)
        .map_or(Ok(()), |content| content.check_generation(directory, identity, 0))
}

/// Formats an empty data directory for the user of this process.
pub fn format_directory(config: &NodeConfig, identity: &Identity) -> anyhow::Result<()> {
    open_storage(config, identity, None, true).map(drop)
}

/// Formats an empty data directory for the service's user, and only checks one that holds data.
/// Also gives that user the directory of the markers, which root may have copied.
pub fn format_if_empty(config: &NodeConfig, identity: &Identity) -> anyhow::Result<()> {
    // The owner of a pinned directory cannot change. The service's next start pins it again.
    if rustix::process::geteuid().is_root() && config.data_directory.join(MAPPED_DIRECTORY).exists()
    {
        unpin_files(&config.data_directory)?;
    }
    // Its lock keeps a restarting service out until the files are the service's.
    let _engine = open_storage(config, identity, None, true)?;
    // udev sets the owner of a device.
    if !is_block_device(&config.data_directory) {
        files::chown_to_service_user(&config.data_directory)?;
    }
    let marker_directory = config.state_directory.join(&identity.name);
    durable_files::create_directory(&marker_directory, 0o755).with_context(|| {
        format!("cannot create {}; check `state_directory`", marker_directory.display())
    })?;
    files::chown_to_service_user(&marker_directory)
}
