//! Keeps a backup of the table on each disk, from which a start repairs a lost or outdated table.

use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
};

use anyhow::ensure;
use qvol_core::Slot;
use qvol_storage::DeviceRecord;
use qvol_transport::credentials::Identity;

use super::{
    DiskManager, Event, TABLE_FILE,
    label::DirectoryContent,
    table::{DirectoryState, DiskTable},
};
use crate::runtime::{disk::read_cluster_id, disk_files::DiskFile};

const BACKUP_FILE: DiskFile = DiskFile { name: TABLE_FILE, record: DeviceRecord::DiskTable };

/// The backup on a disk that has opened.
#[derive(Default, PartialEq)]
pub(super) enum BackupState {
    #[default]
    Unknown,
    Writing,
    Written(DiskTable),
    /// Becomes `Unknown` at the next read interval.
    Failed,
}

/// Returns `None` unless `directory`, which has `content`, is a disk of the host `identity`.
pub(super) fn read_backup(
    directory: &Path,
    content: &DirectoryContent,
    identity: &Identity,
) -> Option<DiskTable> {
    let label = content.get_own_label(identity)?;
    read_cluster_id(directory).ok().filter(|cluster| *cluster == Some(identity.cluster))?;
    let table: DiskTable = serde_json::from_slice(&BACKUP_FILE.read(directory).ok()?).ok()?;
    // A table that does not have this disk is another machine's.
    table.entries.get(&label.slot?).filter(|entry| entry.may_be_disk(label.id))?;
    Some(table)
}

fn write_backup(
    directory: &Path,
    slot: Slot,
    identity: &Identity,
    table: &DiskTable,
) -> anyhow::Result<()> {
    let content = DirectoryContent::read(directory)?;
    let found_slot = content.get_own_label(identity).and_then(|label| label.slot);
    ensure!(found_slot == Some(slot), "{} lacks the label of disk {slot}", directory.display());
    BACKUP_FILE.write(directory, &serde_json::to_string_pretty(table)?)
}

impl DiskManager {
    pub(super) fn start_backups(&mut self) {
        // The label of a host's only disk says all that its table does.
        let Some(table) = self.saved_table.clone().filter(|it| it.entries.len() > 1) else {
            return;
        };
        for slot in Vec::from_iter(self.backups.keys().copied()) {
            let is_due = match &self.backups[&slot] {
                BackupState::Unknown => true,
                BackupState::Written(written) => *written != table,
                BackupState::Writing | BackupState::Failed => false,
            };
            let Some(path) = self.find_path(slot).filter(|_| is_due) else { continue };
            let (table, identity) = (table.clone(), self.set.identity.clone());
            let result = self.spawn_task(move || {
                let result = write_backup(&path, slot, &identity, &table);
                let state = result.map_or(BackupState::Failed, |()| BackupState::Written(table));
                Event::BackedUp(slot, state)
            });
            let state = result.map_or(BackupState::Failed, |()| BackupState::Writing);
            self.backups.insert(slot, state);
        }
    }

    /// Whether no disk has the current table, and one is getting it.
    pub(super) fn is_first_backup_pending(&self) -> bool {
        let is_current = |state: &BackupState| matches!(state, BackupState::Written(table) if self.saved_table.as_ref() == Some(table));
        self.backups.values().any(|it| *it == BackupState::Writing)
            && !self.backups.values().any(is_current)
    }

    /// Reads the disks that only `backup` has, and ignores the paths of those that it has removed.
    pub(super) fn restore_backup(&mut self, backup: &DiskTable) {
        let open_slots = self.directories.values().filter_map(|state| match state {
            DirectoryState::Assigned(slot) => Some(*slot),
            _ => None,
        });
        let mut table = self.set.table.without_provisional_entries();
        table.merge_backup(backup, &BTreeSet::from_iter(open_slots));
        if table == self.set.table.without_provisional_entries() {
            return;
        }
        tracing::warn!("restoring the table of disks from its backup on a disk");
        let paths: Vec<PathBuf> = table.list_start_paths(&self.set.config.list_data_directories());
        self.set.table = table;
        self.removed_paths = self.set.list_removed_paths();
        self.retain_directories(|path, state| {
            paths.iter().any(|it| it == path) || matches!(state, DirectoryState::Assigned(_))
        });
        for path in paths {
            self.directories.entry(path).or_insert(DirectoryState::Reading);
        }
        self.start_reads();
    }
}
