//! A host's record of its disks, and the rule that gives each directory its slot.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
    time::UNIX_EPOCH,
};

use qvol_core::{DiskMode, Slot};
use serde::{Deserialize, Serialize};

use super::label::{DirectoryContent, Label, LabelId};
use crate::files;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DiskEntry {
    /// Where the disk was last found.
    pub path: PathBuf,
    pub mode: DiskMode,
    /// The entry only stands for a directory that has no slot yet, and is not saved.
    #[serde(skip)]
    pub is_provisional: bool,
    /// Of the disk that last opened in the slot. An earlier release records none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub id: Option<LabelId>,
    /// An earlier release saved the removal on this host, and so without the `id` that the disk may have.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_removed_by_slot: bool,
}

impl DiskEntry {
    /// A label loses its id to damage, or to the restore of an old backup.
    pub fn may_be_disk(&self, id: Option<LabelId>) -> bool {
        self.id.zip(id).is_none_or(|(own, other)| own == other)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DiskTable {
    /// The [`super::label::DISK_RECORD_VERSION`] that last saved it. Version 1 records none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub format_version: Option<u32>,
    pub entries: BTreeMap<Slot, DiskEntry>,
    /// The directories from `qvol disk add`, each with the id of its request.
    pub added_paths: BTreeMap<PathBuf, u64>,
    /// Grows with each operator's change. It is at least the Unix time, which outlasts a lost table.
    #[serde(default)]
    pub version: u64,
    /// See [`qvol_core::HostInfo::generation`]. An earlier release records none.
    #[serde(default)]
    pub generation: Option<u32>,
}

/// What is known of one of the host's directories.
#[derive(Clone, Debug, PartialEq)]
pub enum DirectoryState {
    Reading,
    /// The read has failed or hangs.
    Unreadable,
    Read(DirectoryContent),
    /// A shard has it.
    Assigned(Slot),
}

pub type Directories = BTreeMap<PathBuf, DirectoryState>;

impl DiskTable {
    pub fn write(&self, path: &Path) -> anyhow::Result<()> {
        files::write_atomically(path, &serde_json::to_string_pretty(self)?, files::PUBLIC_MODE)
    }

    /// Takes the entries that only `backup` has, and its modes of the same disks if it is newer. It removes none of
    /// `open_slots`, because such a disk may have new replicas.
    pub fn merge_backup(&mut self, backup: &Self, open_slots: &BTreeSet<Slot>) {
        for (slot, saved) in &backup.entries {
            let mut is_new = !self.entries.contains_key(slot);
            let entry = self
                .entries
                .entry(*slot)
                .or_insert_with(|| DiskEntry { is_removed_by_slot: false, ..saved.clone() });
            let is_open = saved.mode == DiskMode::Removed && open_slots.contains(slot);
            let is_same_disk = entry.id.is_none() || entry.id == saved.id;
            if backup.version > self.version && is_same_disk && !is_open {
                // The disk was added again, perhaps at another path.
                if entry.mode == DiskMode::Removed && saved.mode != DiskMode::Removed {
                    entry.path.clone_from(&saved.path);
                    is_new = true;
                }
                (entry.mode, entry.id) = (saved.mode, saved.id);
            }
            if is_new && let Some(request_id) = backup.added_paths.get(&saved.path) {
                self.added_paths.insert(saved.path.clone(), *request_id);
            }
        }
        self.version = self.version.max(backup.version);
        let added_paths = std::mem::take(&mut self.added_paths).into_iter();
        self.added_paths = added_paths.filter(|it| self.find_slot(&it.0).is_some()).collect();
    }

    /// Returns the directories to open at a start, and gives each an entry.
    pub fn list_start_paths(&mut self, configured_paths: &[PathBuf]) -> Vec<PathBuf> {
        let mut paths = Vec::new();
        for path in configured_paths.iter().chain(self.added_paths.keys()) {
            if !self.is_removed_path(path) && !paths.contains(path) {
                paths.push(path.clone());
            }
        }
        for path in &paths {
            // A new path in place of another is a moved or replaced disk.
            if self.find_slot(path).is_none()
                && let Some(entry) = (self.entries.values_mut())
                    .find(|it| it.mode != DiskMode::Removed && !paths.contains(&it.path))
            {
                entry.path.clone_from(path);
            }
            self.reserve_slot(path);
        }
        paths
    }

    /// Whether only a removed disk was last found at `path`.
    pub fn is_removed_path(&self, path: &Path) -> bool {
        self.find_slot(path).is_none() && self.entries.values().any(|it| it.path == path)
    }

    /// Whether the disk of `label` was removed, and not just another one that had its slot.
    pub fn is_removed_disk(&self, label: &Label) -> bool {
        let entry = label.slot.and_then(|slot| self.entries.get(&slot));
        // A disk gets its id when it opens, which it cannot have done after its removal.
        entry.is_some_and(|it| {
            it.mode == DiskMode::Removed
                && label.id.is_none_or(|id| it.id.map_or(it.is_removed_by_slot, |own| own == id))
        })
    }

    /// Undoes the removal of the disk of `label`, if there was one. Its replicas are then like those
    /// of any disk that was absent.
    pub fn undo_removal(&mut self, label: &Label) {
        if let Some(slot) = label.slot.filter(|_| self.is_removed_disk(label)) {
            tracing::warn!(%slot, "using a removed disk again");
            self.entries.entry(slot).and_modify(|entry| entry.mode = DiskMode::Active);
            self.raise_version();
        }
    }

    pub fn raise_version(&mut self) {
        let unix_time = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        self.version = unix_time.max(self.version.saturating_add(1));
    }

    /// Returns the slot of the disk that was last found at `path`, unless that is removed.
    pub fn find_slot(&self, path: &Path) -> Option<Slot> {
        let mut entries = self.entries.iter();
        entries.find(|(_, it)| it.path == path && it.mode != DiskMode::Removed).map(|it| *it.0)
    }

    /// Returns the slot of `path`, which gets a provisional one if need be. `None` if all are used up.
    pub fn reserve_slot(&mut self, path: &Path) -> Option<Slot> {
        self.find_slot(path).or_else(|| {
            let slot = (0..=u8::MAX).map(Slot).find(|slot| !self.entries.contains_key(slot))?;
            let entry =
                DiskEntry { path: path.into(), is_provisional: true, ..DiskEntry::default() };
            self.entries.insert(slot, entry);
            Some(slot)
        })
    }

    /// Records that the disk of `slot` is at `path`.
    pub fn assign_slot(&mut self, slot: Slot, path: &Path) {
        // Only another disk than the removed one gets here.
        let old = self.entries.get(&slot).filter(|entry| entry.mode != DiskMode::Removed);
        let (mode, id) = old.map(|entry| (entry.mode, entry.id)).unwrap_or_default();
        self.entries.retain(|_, entry| !(entry.is_provisional && entry.path == path));
        self.entries
            .insert(slot, DiskEntry { path: path.into(), mode, id, ..DiskEntry::default() });
    }

    pub fn without_provisional_entries(&self) -> Self {
        let mut table = self.clone();
        table.entries.retain(|_, entry| !entry.is_provisional);
        table
    }

    /// Returns the slot whose replicas the directory at `path` holds.
    fn find_claim(&self, path: &Path, state: &DirectoryState) -> Option<Slot> {
        match state {
            DirectoryState::Assigned(slot) => Some(*slot),
            DirectoryState::Read(DirectoryContent::Unlabeled) => {
                let slot = self.find_slot(path).filter(|slot| !self.entries[slot].is_provisional);
                Some(slot.unwrap_or_default())
            }
            DirectoryState::Read(content) => content.get_slot(),
            DirectoryState::Reading | DirectoryState::Unreadable => None,
        }
    }

    /// A new disk replaces the one that was at `path`. On a host without a table, it leaves slot 0
    /// to a directory that is unreadable or not mounted, which may be that of an earlier release.
    fn choose_new_slot(&self, path: &Path, directories: &Directories) -> Result<Slot, String> {
        let slot = self.find_slot(path).ok_or("the host has used all 256 slots")?;
        let is_unknown = |state: &DirectoryState| {
            matches!(
                state,
                DirectoryState::Unreadable | DirectoryState::Read(DirectoryContent::Unused)
            )
        };
        let must_yield = slot == Slot::default()
            && self.entries[&slot].is_provisional
            && !is_unknown(&directories[path]);
        let unknown = directories.iter().filter(|(_, state)| must_yield && is_unknown(state));
        let mut slots = unknown.filter_map(|(other, _)| self.find_slot(other));
        Ok(slots.find(|it| self.entries[it].is_provisional).unwrap_or(slot))
    }

    /// Returns the slot in which `host` opens `path`, or why it must not. `None` means that this
    /// depends on a directory that is still being read.
    pub fn choose_slot(
        &self,
        host: &str,
        path: &Path,
        directories: &Directories,
    ) -> Result<Option<Slot>, String> {
        let (state, name) = (&directories[path], path.display());
        let others = || directories.iter().filter(|(other, _)| *other != path);
        let list_claims =
            |slot| others().filter(move |it| self.find_claim(it.0, it.1) == Some(slot));
        let is_reading = others().any(|(_, state)| *state == DirectoryState::Reading);
        let Some(slot) = self.find_claim(path, state) else {
            let slot = self.choose_new_slot(path, directories)?;
            return Ok(Some(slot).filter(|_| !is_reading && list_claims(slot).next().is_none()));
        };
        // Without a label the slot is a guess, which yields to every label.
        let is_unlabeled =
            |state: &DirectoryState| *state == DirectoryState::Read(DirectoryContent::Unlabeled);
        if is_unlabeled(state) {
            if let Some((other, _)) = list_claims(slot).find(|it| !is_unlabeled(it.1)) {
                return Err(format!(
                    "{name} has data but no valid label, and disk {slot} is at {}; unless it is a copy, \
                     keep it, and mount it at its previous path",
                    other.display()
                ));
            } else if is_reading {
                return Ok(None);
            }
        }
        let entry = self.entries.get(&slot);
        if let DirectoryState::Read(DirectoryContent::Labeled(label)) = state
            && label.host != host
            && self.find_slot(path) != Some(slot)
        {
            return Err(format!(
                "{name} holds disk {slot} of host {}; return it there",
                label.host
            ));
        }
        let is_removed = match state {
            DirectoryState::Read(DirectoryContent::Labeled(label)) => self.is_removed_disk(label),
            _ => entry.is_some_and(|entry| entry.mode == DiskMode::Removed),
        };
        if is_removed {
            return Err(format!(
                "{name} holds disk {slot}, which was removed; `qvol disk add` uses it again with its data"
            ));
        }
        let entry = entry.filter(|entry| entry.mode != DiskMode::Removed);
        let is_last_path = |other: &Path| entry.is_some_and(|entry| entry.path == other);
        let is_preferred = |(other, state): &(&PathBuf, &DirectoryState)| {
            (is_last_path(other) && (!is_unlabeled(state) || is_unlabeled(&directories[path])))
                || matches!(state, DirectoryState::Assigned(_))
        };
        if let Some((other, _)) = list_claims(slot).find(is_preferred) {
            return Err(format!(
                "{name} is the same directory as disk {slot} at {}, or a copy of it; list only one of them",
                other.display()
            ));
        }
        let is_awaited = others().any(|it| is_last_path(it.0) && *it.1 == DirectoryState::Reading);
        Ok(Some(slot).filter(|_| !is_awaited))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_state(host: &str, slot: Option<u8>) -> DirectoryState {
        let label = Label { host: host.into(), slot: slot.map(Slot), ..Label::default() };
        DirectoryState::Read(DirectoryContent::Labeled(label))
    }

    /// Starts the host "own" on `states`, and returns the slot or the error of each directory.
    fn start_host(table: &mut DiskTable, states: &[(&str, DirectoryState)]) -> Vec<String> {
        *table = table.without_provisional_entries();
        let paths = Vec::from_iter(states.iter().map(|(path, _)| PathBuf::from(path)));
        table.list_start_paths(&paths);
        let mut directories =
            Directories::from_iter(states.iter().map(|it| (it.0.into(), it.1.clone())));
        let mut outcomes = vec!["waits".to_owned(); paths.len()];
        for (index, path) in paths.iter().enumerate().chain(paths.iter().enumerate()) {
            if !matches!(directories[path], DirectoryState::Read(_)) {
                continue;
            }
            table.reserve_slot(path);
            match table.choose_slot("own", path, &directories) {
                Ok(Some(slot)) => {
                    table.assign_slot(slot, path);
                    directories.insert(path.clone(), DirectoryState::Assigned(slot));
                    outcomes[index] = slot.to_string();
                }
                Ok(None) => {}
                Err(error) => outcomes[index] = error,
            }
        }
        outcomes
    }

    fn create_table() -> DiskTable {
        let mut table = DiskTable::default();
        let states = ["a", "b"].map(|path| (path, build_state("own", None)));
        assert_eq!(start_host(&mut table, &states), ["0", "1"]);
        table
    }

    #[test]
    fn disks_keep_their_slots_if_reordered_swapped_or_moved_with_or_without_the_table() {
        for paths in [["b", "a"], ["a", "b"], ["c", "a"], ["d", "c"]] {
            for mut table in [create_table(), DiskTable::default()] {
                let states = [
                    (paths[0], build_state("own", Some(1))),
                    (paths[1], build_state("own", Some(0))),
                ];
                assert_eq!(start_host(&mut table, &states), ["1", "0"]);
                assert_eq!(table.entries.len(), 2, "{table:?}");
            }
        }
    }

    #[test]
    fn directory_of_an_earlier_release_has_slot_0_at_any_position() {
        let old = DirectoryState::Read(DirectoryContent::Unlabeled);
        let states = [("new", build_state("own", None)), ("old", old)];
        assert_eq!(start_host(&mut DiskTable::default(), &states), ["1", "0"]);
    }

    #[test]
    fn new_disk_leaves_slot_0_to_an_unreadable_directory_of_an_earlier_release() {
        let mut table = DiskTable::default();
        let states = [("new", build_state("own", None)), ("old", DirectoryState::Unreadable)];
        assert_eq!(start_host(&mut table, &states), ["1", "waits"]);
        let old = DirectoryState::Read(DirectoryContent::Unlabeled);
        let states = [("new", build_state("own", Some(1))), ("old", old)];
        assert_eq!(start_host(&mut table, &states), ["1", "0"]);
    }

    #[test]
    fn directory_without_a_label_never_takes_the_slot_of_a_labeled_one() {
        let unlabeled = ("a", DirectoryState::Read(DirectoryContent::Unlabeled));
        for mut table in [create_table(), DiskTable::default()] {
            let states = [unlabeled.clone(), ("b", DirectoryState::Reading)];
            assert_eq!(start_host(&mut table, &states), ["waits", "waits"]);
            let states = [unlabeled.clone(), ("b", build_state("own", Some(0)))];
            let outcomes = start_host(&mut table, &states);
            assert!(outcomes[0].contains("no valid label"), "{outcomes:?}");
            assert_eq!(outcomes[1], "0");
        }
    }

    #[test]
    fn new_disk_takes_the_slot_of_its_path_unless_that_disk_has_moved() {
        let states = [("a", build_state("own", None)), ("b", build_state("own", Some(1)))];
        assert_eq!(start_host(&mut create_table(), &states), ["0", "1"]);
        let states = [("a", build_state("own", None)), ("b", build_state("own", Some(0)))];
        assert_eq!(start_host(&mut create_table(), &states), ["2", "0"]);
    }

    #[test]
    fn copy_yields_to_the_original() {
        let copy = ("c", build_state("own", Some(1)));
        let outcomes = start_host(&mut create_table(), &[copy.clone(), ("b", copy.1.clone())]);
        assert!(outcomes[0].contains("same directory as disk 1 at b"), "{outcomes:?}");
        assert_eq!(outcomes[1], "1");
        let states = [copy, ("b", DirectoryState::Reading)];
        assert_eq!(start_host(&mut create_table(), &states), ["waits", "waits"]);
    }

    #[test]
    fn removed_disk_and_misplaced_disk_of_another_host_are_refused() {
        let mut table = create_table();
        table.entries.get_mut(&Slot(1)).unwrap().mode = DiskMode::Removed;
        assert_eq!(table.clone().list_start_paths(&["a".into(), "b".into()]), [Path::new("a")]);
        let states = [("a", build_state("other", Some(3))), ("c", build_state("own", Some(1)))];
        let outcomes = start_host(&mut table, &states);
        assert!(outcomes[0].contains("disk 3 of host other"), "{outcomes:?}");
        assert!(outcomes[1].contains("was removed"), "{outcomes:?}");
    }

    #[test]
    fn label_and_table_of_011c162_load_whole() {
        let text = include_str!("../../../tests/fixtures/disk-label-011c162.json");
        let label: Label = serde_json::from_str(text).unwrap();
        assert_eq!(serde_json::to_string(&label).unwrap(), text.trim_end());

        let text = include_str!("../../../tests/fixtures/disks-011c162.json");
        let table: DiskTable = serde_json::from_str(text).unwrap();
        let mut expected: serde_json::Value = serde_json::from_str(text).unwrap();
        expected["generation"] = serde_json::Value::Null;
        assert_eq!(serde_json::to_value(&table).unwrap(), expected);
        assert!(table.is_removed_disk(&label));
    }

    #[test]
    fn removal_applies_only_to_the_disk_with_its_id() {
        let set_entry = |table: &mut DiskTable, mode, id| {
            let entry = table.entries.get_mut(&Slot(0)).unwrap();
            (entry.mode, entry.id) = (mode, id);
        };
        let mut own = create_table();
        set_entry(&mut own, DiskMode::Active, Some(1));
        for removed_id in [None, Some(2)] {
            let mut predecessor = DiskTable { version: 1, ..create_table() };
            set_entry(&mut predecessor, DiskMode::Removed, removed_id);
            let mut merged = own.clone();
            merged.merge_backup(&predecessor, &BTreeSet::new());
            assert_eq!(merged.entries, own.entries);

            // The host has lost its own table.
            let build_label =
                |id| Label { host: "own".into(), slot: Some(Slot(0)), id, ..Label::default() };
            assert!(predecessor.is_removed_disk(&build_label(removed_id)));
            let state = DirectoryState::Read(DirectoryContent::Labeled(build_label(Some(1))));
            assert_eq!(start_host(&mut predecessor, &[("a", state)]), ["0"]);
            assert_eq!(predecessor.entries[&Slot(0)].mode, DiskMode::Active);
        }
    }
}
