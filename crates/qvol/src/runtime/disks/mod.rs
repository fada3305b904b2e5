//! Finds a host's disks, gives each a shard, and carries out `qvol disk add`, `drain` and `remove`.
//!
//! One thread does that, and touches only the state directory. A data directory can hang, so each
//! access to one has its own thread.

mod backups;
mod changes;
pub mod label;
mod table;

use std::{
    collections::{BTreeMap, BTreeSet},
    fs, io,
    path::{Path, PathBuf},
    sync::mpsc::{self, Receiver, SyncSender},
    thread,
    time::{Duration, Instant},
};

use qvol_core::{CallResult, DiskInfo, DiskMode, DiskRequest, RecordError, Slot};
use qvol_node::{MarkerOptions, ShardError, Shards};
use qvol_transport::credentials::Identity;

use self::{
    backups::{BackupState, read_backup},
    label::{DirectoryContent, LabelId},
    table::{Directories, DirectoryState, DiskEntry, DiskTable},
};
use super::{
    cache_directory::get_cache_directory,
    disk::{DataDirectory, NeedsRestart},
    disk_files::{find_wal_path, read_wal_identity},
};
use crate::config::NodeConfig;

const TABLE_FILE: &str = "disks.json";
/// Between two reads of a directory that has no shard. A read that takes longer counts as hung.
const READ_INTERVAL: Duration = Duration::from_secs(2);
const MAX_EVENT_COUNT: usize = 256;

enum Event {
    /// The table is the directory's backup.
    Read(PathBuf, io::Result<DirectoryContent>, Option<DiskTable>),
    BackedUp(Slot, BackupState),
    Started(Slot, Result<(), ShardError>),
    /// The shard tries again by itself.
    Unavailable(Slot, String),
    Requested(DiskRequest),
    /// The directory of a [`qvol_core::DiskChange::Add`] is formatted, or is refused.
    Prepared(DiskRequest, anyhow::Result<DirectoryContent>),
}

/// The disks that a node starts with.
pub struct DiskSet {
    config: NodeConfig,
    identity: Identity,
    may_format: bool,
    pub is_pin_required: bool,
    table: DiskTable,
    paths: Vec<PathBuf>,
    /// The operator has deleted the markers, as after a restore of the disks.
    is_restored: bool,
}

impl DiskSet {
    /// Reads only the state directory. With `may_format`, empty directories are formatted.
    pub fn load(config: &NodeConfig, identity: &Identity, may_format: bool) -> Self {
        let mut table = load_table(config, identity);
        let paths = table.list_start_paths(&config.list_data_directories());
        Self {
            config: config.clone(),
            identity: identity.clone(),
            may_format,
            is_pin_required: false,
            table,
            paths,
            is_restored: qvol_node::lacks_markers(&config.state_directory.join(&identity.name)),
        }
    }

    /// Returns the paths of the config at which only a removed disk was last found.
    fn list_removed_paths(&self) -> BTreeSet<PathBuf> {
        let paths = self.config.list_data_directories().into_iter();
        paths.filter(|path| self.table.is_removed_path(path)).collect()
    }

    pub fn list_paths(&self) -> &[PathBuf] {
        &self.paths
    }

    pub fn list_modes(&self) -> BTreeMap<Slot, DiskMode> {
        self.table.entries.iter().map(|(slot, entry)| (*slot, entry.mode)).collect()
    }

    /// Returns at once, when the gateway knows of each disk. Calls `on_start` when each disk serves or
    /// is refused, and `on_exit` if the host's only disk is refused with a [`NeedsRestart`].
    pub fn start(
        self,
        shards: Shards,
        on_start: impl FnOnce() + Send + 'static,
        on_exit: impl FnOnce(ShardError) + Send + 'static,
    ) -> io::Result<()> {
        let (sender, receiver) = mpsc::sync_channel(MAX_EVENT_COUNT);
        let request_sender = sender.clone();
        // The caller repeats a request that is dropped.
        shards.set_request_handler(move |it| _ = request_sender.try_send(Event::Requested(it)));
        let manager = DiskManager {
            directories: self
                .paths
                .iter()
                .map(|it| (it.clone(), DirectoryState::Reading))
                .collect(),
            saved_table: None,
            backups: BTreeMap::new(),
            is_table_missing: self.table.entries.values().all(|it| it.is_provisional),
            reading_paths: BTreeSet::new(),
            removed_paths: self.list_removed_paths(),
            opening_ids: BTreeMap::new(),
            start_time: Instant::now(),
            preparing_path: None,
            errors: BTreeMap::new(),
            unsettled_paths: self.paths.iter().cloned().collect(),
            on_start: Some(Box::new(on_start)),
            on_exit: Some(Box::new(on_exit)),
            held_answers: Vec::new(),
            set: self,
            shards,
            sender,
        };
        manager.publish_disks();
        thread::Builder::new().name("disks".into()).spawn(move || manager.run(&receiver)).map(drop)
    }
}

fn get_table_path(config: &NodeConfig, identity: &Identity) -> PathBuf {
    get_cache_directory(config, &identity.name, identity.cluster).join(TABLE_FILE)
}

/// Without the table, the labels still identify the disks that the config names.
fn load_table(config: &NodeConfig, identity: &Identity) -> DiskTable {
    let path = get_table_path(config, identity);
    let result = fs::read(&path).and_then(|bytes| Ok(serde_json::from_slice(&bytes)?));
    let mut table: DiskTable = result.unwrap_or_else(|error| {
        if error.kind() != io::ErrorKind::NotFound {
            tracing::warn!(
                path = %path.display(), %error,
                "ignoring the table of disks, and using its backups in the data directories"
            );
        }
        DiskTable::default()
    });
    // A removed host joins again with other disks.
    if table.generation.is_some_and(|generation| generation < identity.generation) {
        table = DiskTable::default();
    }
    if table.format_version.is_none() {
        for entry in table.entries.values_mut() {
            entry.is_removed_by_slot = entry.mode == DiskMode::Removed;
        }
    }
    let format_version = Some(label::DISK_RECORD_VERSION);
    DiskTable { format_version, generation: Some(identity.generation), ..table }
}

struct DiskManager {
    set: DiskSet,
    saved_table: Option<DiskTable>,
    backups: BTreeMap<Slot, BackupState>,
    /// The start found none in the state directory.
    is_table_missing: bool,
    directories: Directories,
    /// Each has a thread that reads its label.
    reading_paths: BTreeSet<PathBuf>,
    /// The config's paths of removed disks, until each is read. Another disk may be mounted there.
    removed_paths: BTreeSet<PathBuf>,
    /// The table gets each once its disk has opened.
    opening_ids: BTreeMap<Slot, LabelId>,
    start_time: Instant,
    /// The directory that a thread formats for `qvol disk add`, and since when.
    preparing_path: Option<(PathBuf, Instant)>,
    /// Why a directory does not serve.
    errors: BTreeMap<PathBuf, String>,
    /// The directories that `on_start` waits for.
    unsettled_paths: BTreeSet<PathBuf>,
    on_start: Option<Box<dyn FnOnce() + Send>>,
    on_exit: Option<Box<dyn FnOnce(ShardError) + Send>>,
    /// They wait for a backup of the table, each until its deadline.
    held_answers: Vec<(DiskRequest, CallResult, Instant)>,
    shards: Shards,
    sender: SyncSender<Event>,
}

impl DiskManager {
    fn run(mut self, receiver: &Receiver<Event>) {
        self.start_reads();
        let mut next_read_time = Instant::now() + READ_INTERVAL;
        loop {
            let timeout = next_read_time.saturating_duration_since(Instant::now());
            if let Ok(event) = receiver.recv_timeout(timeout) {
                self.handle_event(event);
            }
            if Instant::now() >= next_read_time {
                next_read_time = Instant::now() + READ_INTERVAL;
                for path in &self.reading_paths {
                    if let Some(state @ DirectoryState::Reading) = self.directories.get_mut(path) {
                        *state = DirectoryState::Unreadable;
                    }
                }
                self.start_reads();
                for state in self.backups.values_mut().filter(|it| **it == BackupState::Failed) {
                    *state = BackupState::Unknown;
                }
            }
            self.assign_slots();
            self.publish_disks();
            // A host with other disks does not wait for one that fails.
            if self.directories.len() > 1 {
                self.unsettled_paths.retain(|path| !self.errors.contains_key(path));
            }
            if let Some(on_start) = self.on_start.take_if(|_| self.unsettled_paths.is_empty()) {
                on_start();
            }
            // The labels make up for a table that is outdated, and the marker reports the directory.
            _ = self.save_table();
            self.start_backups();
            self.release_answers();
        }
    }

    fn handle_event(&mut self, event: Event) {
        match event {
            Event::Read(path, result, backup) => {
                self.reading_paths.remove(&path);
                backup.inspect(|backup| self.restore_backup(backup));
                self.check_removed_path(&path, &result);
                let Some(state) = self.directories.get_mut(&path) else { return };
                match result {
                    _ if matches!(state, DirectoryState::Assigned(_)) => {}
                    Ok(content) => *state = DirectoryState::Read(content),
                    Err(error) => {
                        *state = DirectoryState::Unreadable;
                        self.record_error(
                            &path,
                            format!("cannot read {}: {error}", path.display()),
                        );
                    }
                }
            }
            Event::BackedUp(slot, state) => _ = self.backups.insert(slot, state),
            Event::Started(slot, result) => self.finish_start(slot, result),
            Event::Unavailable(slot, error) => {
                self.errors.extend(self.find_path(slot).map(|path| (path, error)));
            }
            Event::Requested(request) => self.handle_request(request),
            Event::Prepared(request, result) => self.finish_addition(request, result),
        }
    }

    /// Makes a directory of `path` if it was that of a removed disk, and now holds another of this host.
    fn check_removed_path(&mut self, path: &Path, content: &io::Result<DirectoryContent>) {
        // A disk may yet be mounted at an unused path.
        if matches!(content, Ok(DirectoryContent::Unused)) || !self.removed_paths.remove(path) {
            return;
        }
        let label = content.as_ref().ok().and_then(|it| it.get_own_label(&self.set.identity));
        if label.is_some_and(|it| it.slot.is_some() && !self.set.table.is_removed_disk(it)) {
            self.directories.entry(path.into()).or_insert(DirectoryState::Reading);
        } else if self.set.table.is_removed_path(path) {
            tracing::warn!(path = %path.display(), "ignoring the path of a removed disk; delete it from the config, or run `qvol disk add`");
        }
    }

    /// Drops each added path that is unused although every disk is open, since its disk has moved.
    fn drop_vacated_paths(&mut self) {
        let is_vacated = |(path, state): &(&PathBuf, &DirectoryState)| {
            let table = &self.set.table;
            let is_found = |(slot, entry): (&Slot, &DiskEntry)| {
                entry.is_provisional
                    || entry.mode == DiskMode::Removed
                    || self.find_path(*slot).is_some()
            };
            **state == DirectoryState::Read(DirectoryContent::Unused)
                && table.added_paths.contains_key(*path)
                && table.entries.iter().all(is_found)
        };
        for path in
            Vec::from_iter(self.directories.iter().filter(is_vacated).map(|it| it.0.clone()))
        {
            self.set.table.added_paths.remove(&path);
            self.set.table.entries.retain(|_, entry| !(entry.is_provisional && entry.path == path));
            self.retain_directories(|other, _| other != path);
        }
    }

    fn find_path(&self, slot: Slot) -> Option<PathBuf> {
        let mut directories = self.directories.iter();
        directories.find(|it| *it.1 == DirectoryState::Assigned(slot)).map(|it| it.0.clone())
    }

    fn finish_start(&mut self, slot: Slot, result: Result<(), ShardError>) {
        let Some(path) = self.find_path(slot) else { return };
        self.unsettled_paths.remove(&path);
        let id = self.opening_ids.remove(&slot);
        let Err(error) = result else {
            self.set.table.entries.entry(slot).and_modify(|entry| entry.id = id.or(entry.id));
            self.backups.entry(slot).or_default();
            return drop(self.errors.remove(&path));
        };
        self.shards.stop_shard(slot);
        // The next read comes after a pause.
        self.directories.insert(path.clone(), DirectoryState::Unreadable);
        let needs_restart = error.is::<NeedsRestart>() || error.is::<RecordError>();
        match self.on_exit.take_if(|_| needs_restart && self.directories.len() == 1) {
            Some(on_exit) => {
                self.on_start = None;
                on_exit(error);
            }
            None => self.record_error(&path, format!("{:#}", anyhow::Error::from_boxed(error))),
        }
    }

    fn retain_directories(&mut self, predicate: impl Fn(&Path, &DirectoryState) -> bool) {
        self.directories.retain(|path, state| predicate(path, state));
        self.errors.retain(|path, _| self.directories.contains_key(path));
        self.unsettled_paths.retain(|path| self.directories.contains_key(path));
    }

    fn record_error(&mut self, path: &Path, error: String) {
        if self.errors.get(path) != Some(&error) {
            tracing::error!(error, "cannot open a disk; retrying");
        }
        self.errors.insert(path.into(), error);
    }

    fn start_reads(&mut self) {
        let closed =
            self.directories.iter().filter(|it| !matches!(it.1, DirectoryState::Assigned(_)));
        for path in closed.map(|(path, _)| path).chain(&self.removed_paths) {
            if !self.reading_paths.contains(path) {
                let (own_path, identity) = (path.clone(), self.set.identity.clone());
                let read_label = move || {
                    let result = DirectoryContent::read(&own_path);
                    let backup =
                        result.as_ref().ok().and_then(|it| read_backup(&own_path, it, &identity));
                    Event::Read(own_path, result, backup)
                };
                if self.spawn_task(read_label).is_ok() {
                    self.reading_paths.insert(path.clone());
                }
            }
        }
    }

    fn spawn_task(&self, task: impl FnOnce() -> Event + Send + 'static) -> io::Result<()> {
        let sender = self.sender.clone();
        thread::Builder::new()
            .name("disk-task".into())
            .spawn(move || _ = sender.send(task()))
            .map(drop)
    }

    /// Starts a shard for each directory whose slot is known. Each other one keeps an entry, so that the
    /// gateway knows that it may hold replicas.
    fn assign_slots(&mut self) {
        let paths = Vec::from_iter(self.directories.keys().cloned());
        // The backup on a disk that is still being read may say that another was removed.
        let may_lack_removal = self.is_table_missing
            || self.set.table.entries.values().any(|it| it.mode == DiskMode::Draining);
        if may_lack_removal && self.directories.values().any(|it| *it == DirectoryState::Reading) {
            return;
        }
        let is_reading_removed_path = self.start_time.elapsed() < READ_INTERVAL
            && !self.removed_paths.is_disjoint(&self.reading_paths);
        // A directory that takes its slot can leave an earlier one without an entry.
        for path in paths.iter().chain(&paths) {
            self.drop_vacated_paths();
            let Some(state) = self.directories.get(path) else { continue };
            self.set.table.reserve_slot(path);
            let DirectoryState::Read(content) = state else { continue };
            if content.get_slot().is_none() && is_reading_removed_path {
                continue;
            }
            // A backup from before the disk's removal has been restored onto its successor.
            if let Some(label) = content.get_own_label(&self.set.identity)
                && self.set.is_restored
                && self.set.table.entries.values().any(|it| {
                    it.path == *path && !it.is_provisional && it.mode != DiskMode::Removed
                })
                && let Some(slot) = label.slot.filter(|_| self.set.table.is_removed_disk(label))
            {
                self.set.table.undo_removal(label);
                self.set.table.assign_slot(slot, path);
            }
            let is_unused = *content == DirectoryContent::Unused;
            let result = match self.set.table.choose_slot(
                &self.set.identity.name,
                path,
                &self.directories,
            ) {
                // The slot stays free for a disk that is mounted at another path.
                _ if is_unused && !self.set.may_format && paths.len() > 1 => {
                    Err(super::disk::describe_unformatted(path))
                }
                Ok(Some(slot)) => self.start_shard(slot, path).map_err(|it| it.to_string()),
                result => result.map(drop),
            };
            if let Err(error) = result {
                self.unsettled_paths.remove(path);
                self.record_error(path, error);
            }
        }
    }

    fn start_shard(&mut self, slot: Slot, path: &Path) -> io::Result<()> {
        let DiskSet { config, identity, may_format, paths, .. } = &self.set;
        let start_count = paths.iter().any(|it| it == path).then_some(paths.len());
        let (error_sender, start_sender) = (self.sender.clone(), self.sender.clone());
        // The slot keeps its id beside a disk of another host, and a new disk gets a new one.
        let label_id = match &self.directories[path] {
            DirectoryState::Read(content @ DirectoryContent::Labeled(_)) => content
                .get_own_label(identity)
                .map(|label| label.id.unwrap_or_else(|| fastrand::u64(..))),
            _ => Some(fastrand::u64(..)),
        };
        let opener = DataDirectory {
            config: config.for_disk(path, start_count),
            identity: identity.clone(),
            slot,
            label_id: label_id.unwrap_or_else(|| fastrand::u64(..)),
            may_format: *may_format,
            is_pin_required: self.set.is_pin_required,
            on_failure: std::sync::Arc::new(move |it| {
                _ = error_sender.try_send(Event::Unavailable(slot, it))
            }),
        };
        let marker = MarkerOptions {
            directory: config.state_directory.join(&identity.name),
            disk_path: path.into(),
            find_wal_path,
            read_wal_identity,
            runtime_directory: config
                .get_runtime_marker_directory(identity.cluster, &identity.name),
        };
        let on_start = move |result| _ = start_sender.send(Event::Started(slot, result));
        self.shards.start_shard(slot, opener, Some(marker), on_start)?;
        self.opening_ids.extend(label_id.map(|id| (slot, id)));
        self.set.table.assign_slot(slot, path);
        self.directories.insert(path.into(), DirectoryState::Assigned(slot));
        Ok(())
    }

    fn publish_disks(&self) {
        let infos = self.set.table.entries.iter().map(|(slot, entry)| {
            let path = entry.path.display();
            let error = match self.directories.get(&entry.path) {
                None => Some(format!(
                    "the config no longer names {path}; add it again, or remove the disk"
                )),
                Some(DirectoryState::Assigned(other)) if other != slot => {
                    Some(format!("{path} now holds disk {other}; mount this disk, or remove it"))
                }
                Some(_) => self.errors.get(&entry.path).cloned(),
            };
            (*slot, DiskInfo { path: path.to_string(), mode: entry.mode, error })
        });
        self.shards.set_disks(infos.collect());
    }

    fn save_table(&mut self) -> anyhow::Result<()> {
        let table = self.set.table.without_provisional_entries();
        if self.saved_table.as_ref() != Some(&table) && !table.entries.is_empty() {
            let path = get_table_path(&self.set.config, &self.set.identity);
            // A failed write may have replaced the file.
            self.saved_table = None;
            table.write(&path)?;
            self.saved_table = Some(table);
        }
        Ok(())
    }
}
