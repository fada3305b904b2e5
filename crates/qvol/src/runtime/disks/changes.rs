//! Adds, drains and removes disks. Each change is in the table's file before it is published.

use std::{
    path::{Component, Path, PathBuf},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, bail, ensure};
use qvol_core::{CallError, DiskChange, DiskMode, DiskRequest, MAX_DISK_COUNT, Reply, Slot};
use qvol_transport::credentials::Identity;

use super::{
    DiskManager, Event, MAX_EVENT_COUNT, READ_INTERVAL,
    label::DirectoryContent,
    table::{DirectoryState, DiskTable},
};
use crate::{
    config::NodeConfig,
    runtime::{disk, mounts},
};

/// A format that takes longer hangs, and no longer delays the addition of another directory.
const PREPARATION_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_PATH_BYTES: usize = 1024;

impl DiskManager {
    pub(super) fn handle_request(&mut self, request: DiskRequest) {
        let result = match request.change {
            DiskChange::Add { .. } => self.start_addition(&request).map(|it| it.map(Reply::Slot)),
            DiskChange::SetDraining { slot, is_draining } => {
                let mode = if is_draining { DiskMode::Draining } else { DiskMode::Active };
                self.set_mode(slot, mode).map(|()| Some(Reply::Done))
            }
            DiskChange::Remove(slot) => self.remove_disk(slot).map(|()| Some(Reply::Done)),
        };
        if let Some(result) = result.transpose() {
            self.answer_request(request, result);
        }
    }

    fn answer_request(&mut self, request: DiskRequest, result: anyhow::Result<Reply>) {
        let result = result.map_err(|error| CallError::Refused(format!("{error:#}")));
        if self.held_answers.len() < MAX_EVENT_COUNT {
            self.held_answers.push((request, result, Instant::now() + READ_INTERVAL));
        }
    }

    /// A change is answered once it outlasts the loss of the table, unless all disks fail or hang.
    pub(super) fn release_answers(&mut self) {
        let (is_waiting, now) = (self.is_first_backup_pending(), Instant::now());
        for (request, result, _) in
            self.held_answers.extract_if(.., |it| !is_waiting || now >= it.2)
        {
            self.shards.answer_request(request, result);
        }
    }

    /// Keeps `table` only if it can be saved.
    fn replace_table(&mut self, mut table: DiskTable) -> anyhow::Result<()> {
        table.raise_version();
        let old_table = std::mem::replace(&mut self.set.table, table);
        self.save_table().inspect_err(|_| self.set.table = old_table)
    }

    fn set_mode(&mut self, slot: Slot, mode: DiskMode) -> anyhow::Result<()> {
        let mut table = self.set.table.clone();
        let has_other_disk = (table.entries.iter())
            .any(|(other, entry)| *other != slot && entry.mode != DiskMode::Removed);
        let entry =
            table.entries.get_mut(&slot).with_context(|| format!("it has no disk {slot}"))?;
        match (entry.mode, mode) {
            (old_mode, _) if old_mode == mode => return Ok(()),
            (DiskMode::Removed, _) => bail!("disk {slot} was removed"),
            (DiskMode::Active, DiskMode::Removed) => bail!("disk {slot} is not draining"),
            (_, DiskMode::Removed) if !has_other_disk => {
                bail!("disk {slot} is its last one; add another first, or remove the host")
            }
            _ => (entry.mode, entry.is_provisional) = (mode, false),
        }
        let path = entry.path.clone();
        if table.find_slot(&path).is_none() {
            table.added_paths.remove(&path);
        }
        tracing::info!(%slot, ?mode, "changing a disk");
        self.replace_table(table)
    }

    fn remove_disk(&mut self, slot: Slot) -> anyhow::Result<()> {
        self.set_mode(slot, DiskMode::Removed)?;
        let table = self.set.table.clone();
        self.retain_directories(|path, state| {
            *state != DirectoryState::Assigned(slot) && table.find_slot(path).is_some()
        });
        // A hung disk never closes.
        let shards = self.shards.clone();
        thread::Builder::new().name("disk-task".into()).spawn(move || shards.stop_shard(slot))?;
        Ok(())
    }

    /// Whether `path` is one of the host's directories, and does not hold a removed disk.
    fn is_path_taken(&self, path: &Path) -> bool {
        self.directories.get(path).is_some_and(|state| match state {
            DirectoryState::Read(DirectoryContent::Labeled(label)) => {
                !self.set.table.is_removed_disk(label)
            }
            _ => true,
        })
    }

    /// Returns the slot if an earlier copy of `request` has added the disk.
    fn start_addition(&mut self, request: &DiskRequest) -> anyhow::Result<Option<Slot>> {
        let (path, request_id) = parse_addition(request)?;
        let table = &self.set.table;
        if table.added_paths.get(&path) == Some(&request_id) {
            return Ok(table.find_slot(&path));
        }
        if let Some(slot) = table.find_slot(&path).filter(|_| self.is_path_taken(&path)) {
            bail!("{} is already the directory of disk {slot}", path.display());
        }
        ensure!(
            self.directories.len() < MAX_DISK_COUNT,
            "it has {MAX_DISK_COUNT} disks, which is the limit; remove one first"
        );
        // One at a time, so that no two additions pass a check that only one may.
        if self.preparing_path.as_ref().is_some_and(|(other, start_time)| {
            *other == path || start_time.elapsed() < PREPARATION_TIMEOUT
        }) {
            return Ok(None);
        }
        let (config, identity) = (self.set.config.for_disk(&path, None), self.set.identity.clone());
        let (request, may_create) = (request.clone(), self.set.may_format);
        self.spawn_task(move || {
            Event::Prepared(request, prepare_directory(&config, &identity, may_create))
        })?;
        self.preparing_path = Some((path, Instant::now()));
        Ok(None)
    }

    pub(super) fn finish_addition(
        &mut self,
        request: DiskRequest,
        content: anyhow::Result<DirectoryContent>,
    ) {
        let result = parse_addition(&request).and_then(|(path, request_id)| {
            self.preparing_path.take_if(|(other, _)| *other == path);
            let content = content?;
            ensure!(!self.is_path_taken(&path), "{} is already a disk", path.display());
            let (mut table, mut directories) = (self.set.table.clone(), self.directories.clone());
            content.get_own_label(&self.set.identity).inspect(|label| table.undo_removal(label));
            let state = DirectoryState::Read(content);
            directories.insert(path.clone(), state.clone());
            table.reserve_slot(&path);
            let slot = table.choose_slot(&self.set.identity.name, &path, &directories);
            let slot = (slot.map_err(anyhow::Error::msg)?)
                .context("its disks are still opening; repeat the command")?;
            table.assign_slot(slot, &path);
            table.added_paths.insert(path.clone(), request_id);
            self.replace_table(table)?;
            tracing::info!(%slot, path = %path.display(), "added a disk");
            self.directories.insert(path, state);
            Ok(Reply::Slot(slot))
        });
        self.answer_request(request, result);
    }
}

fn parse_addition(request: &DiskRequest) -> anyhow::Result<(PathBuf, u64)> {
    let DiskChange::Add { path, request_id } = &request.change else {
        bail!("the request adds no disk")
    };
    let components = Path::new(path).components();
    ensure!(
        path.starts_with('/')
            && path.len() <= MAX_PATH_BYTES
            && components.clone().all(|it| it != Component::ParentDir),
        "the path {path:.80?} must be absolute, without `..`, and at most {MAX_PATH_BYTES} bytes long"
    );
    Ok((components.collect(), *request_id))
}

/// Formats `config.data_directory` if it is empty. Of all others, accepts only a disk of this host.
fn prepare_directory(
    config: &NodeConfig,
    identity: &Identity,
    may_create: bool,
) -> anyhow::Result<DirectoryContent> {
    let (directory, name) = (&config.data_directory, config.data_directory.display());
    config.check_data_directory(directory)?;
    ensure!(
        may_create || directory.is_dir() || qvol_storage::is_block_device(directory),
        "{name} is no directory or device that the node can see; mount the disk outside /home and /tmp, and give \
         it to the node's user"
    );
    let resolved = mounts::resolve_path(directory);
    if let Some(outer) = resolved.ancestors().skip(1).find(|it| disk::CLUSTER_FILE.exists(it)) {
        bail!("{name} is inside the data directory {}", outer.display());
    }
    match DirectoryContent::read(directory).with_context(|| format!("cannot read {name}"))? {
        DirectoryContent::Unused | DirectoryContent::NewDevice => {
            ensure!(
                !disk::lacks_mount(directory),
                "/etc/fstab has a disk for {name}; mount it first"
            );
            disk::format_directory(config, identity)?;
            Ok(DirectoryContent::read(directory)?)
        }
        DirectoryContent::Unlabeled => bail!("{name} holds another disk; use an empty directory"),
        DirectoryContent::Labeled(label) => {
            ensure!(
                label.host == identity.name
                    && disk::read_cluster_id(directory)?.is_none_or(|it| it == identity.cluster),
                "{name} holds a disk of another host or cluster; use an empty directory"
            );
            Ok(DirectoryContent::Labeled(label))
        }
    }
}
