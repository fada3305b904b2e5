//! A volume's snapshots, as its config records them. `docs/architecture.md` states the invariants.

use std::{fmt, ops::Range};

use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use crate::{ConfigVersion, Epoch, Layers, LogIndex, SnapshotId, VolumeConfig};

pub const MAX_SNAPSHOT_COUNT: usize = 32;
/// The name of the empty snapshot that a volume has until `qvol volume import` has filled it.
/// Meanwhile, NBD serves the volume only to a client with this tag.
pub const IMPORT_MARKER: &str = "qvol-unfinished-import";
/// Each revert can add a range, which stays in the config until every member has purged it.
const MAX_DEAD_RANGE_COUNT: usize = 64;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Snapshot {
    /// The id of the command that created it.
    pub id: SnapshotId,
    pub name: String,
    /// The config that first listed it.
    pub config_version: ConfigVersion,
    /// Seconds since 1970 on the controller's clock. For display only.
    pub unix_time: u64,
    /// The volume's size at the cut.
    pub size_bytes: u64,
    /// The snapshot holds the writes through this index.
    pub cut: LogIndex,
    /// Nobody can read it, but replicas keep its cut until this mark is committed.
    pub is_deleted: bool,
    /// The replica that the volume was recovered from may have lacked some of its writes.
    pub is_incomplete: bool,
}

/// With an `id`, it selects that snapshot or none, whichever snapshot has the name by now.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SnapshotSelector {
    pub name: String,
    pub id: Option<SnapshotId>,
}

/// `NAME` or `NAME:ID`, as in an export name.
impl fmt::Display for SnapshotSelector {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.name)?;
        self.id.map_or(Ok(()), |id| write!(formatter, ":{id}"))
    }
}

/// Consecutive bytes of a snapshot that compare alike with an earlier snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ChangeExtent {
    pub length: u64,
    /// A write or a discard between the two snapshots covered these blocks.
    pub is_changed: bool,
    /// True only if the blocks are changed, and read as zeroes in the later snapshot. False is always a safe answer.
    pub is_zero: bool,
}

/// The space that a snapshot takes on one replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SnapshotUsage {
    pub id: SnapshotId,
    /// The data that was written after the previous snapshot, and that this one holds.
    pub written_bytes: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SnapshotState {
    /// Counts the changes of this state, and identifies it within one epoch. Requests to replicas
    /// carry it instead of the config version, so other config changes delay no request.
    pub sequence: u64,
    /// Oldest first.
    pub(crate) snapshots: Vec<Snapshot>,
    /// The versions that reverts have undone. No read sees them.
    pub dead_ranges: RangeSet<LogIndex>,
    /// The part of `dead_ranges` whose revert is committed, so that replicas drop its versions.
    pub released_ranges: RangeSet<LogIndex>,
    /// The `sequence` that last extended `released_ranges`.
    pub(crate) release_sequence: u64,
    /// The last entry that got its index before the newest cut. Its space check did not know that cut.
    last_unchecked_entry: (Epoch, LogIndex),
}

impl SnapshotState {
    /// Whether the volume has never had a snapshot.
    pub(crate) fn is_initial(&self) -> bool {
        *self == Self::default()
    }

    /// Returns the snapshots that are not deleted, oldest first.
    pub fn list_snapshots(&self) -> impl DoubleEndedIterator<Item = &Snapshot> {
        self.snapshots.iter().filter(|snapshot| !snapshot.is_deleted)
    }

    pub fn find_by_id(&self, id: SnapshotId) -> Option<&Snapshot> {
        self.list_snapshots().find(|snapshot| snapshot.id == id)
    }

    pub fn find_by_selector(&self, selector: &SnapshotSelector) -> Option<&Snapshot> {
        let found = self.list_snapshots().find(|snapshot| snapshot.name == selector.name);
        found.filter(|snapshot| selector.id.is_none_or(|id| id == snapshot.id))
    }

    /// Returns the snapshots that a revert to `id` deletes.
    pub fn list_newer(&self, id: SnapshotId) -> impl Iterator<Item = &Snapshot> {
        self.list_snapshots().skip_while(move |snapshot| snapshot.id != id).skip(1)
    }

    /// Returns the cuts that replicas keep, in order. Two snapshots can share one.
    pub fn list_cuts(&self) -> impl DoubleEndedIterator<Item = LogIndex> {
        self.snapshots.iter().map(|snapshot| snapshot.cut)
    }

    pub(crate) fn build_layers(&self) -> Layers {
        Layers::new(self.list_cuts(), self.dead_ranges.clone(), self.released_ranges.clone())
    }

    /// Whether a deletion or a revert awaits its second config.
    pub fn needs_release(&self) -> bool {
        self.snapshots.iter().any(|snapshot| snapshot.is_deleted)
            || self.dead_ranges != self.released_ranges
    }

    /// Whether no revert has hidden a version since the state `sequence` of this epoch. A read from
    /// then is still right: no other change affects it, and the storage refuses a cut that is gone.
    pub(crate) fn has_no_revert_since(&self, sequence: u64) -> bool {
        self.release_sequence <= sequence && self.dead_ranges == self.released_ranges
    }

    /// Whether the controller has a deletion or a revert to finish.
    pub(crate) fn has_pending_work(&self) -> bool {
        !self.dead_ranges.is_empty() || self.needs_release()
    }

    /// Whether the entry follows the newest cut, and passed its space check before that cut existed.
    pub(crate) fn is_unchecked_entry(&self, epoch: Epoch, index: LogIndex) -> bool {
        (epoch, index) <= self.last_unchecked_entry
            && self.list_cuts().next_back().is_some_and(|cut| cut < index)
    }

    pub(crate) fn get_max_counter(&self) -> u64 {
        let ranges = self.dead_ranges.iter().chain(self.released_ranges.iter());
        ranges.map(|range| range.end).chain(self.list_cuts()).fold(self.sequence, u64::max)
    }

    /// `last_entry` is the last one that has an index.
    pub(crate) fn add_snapshot(
        &mut self,
        snapshot: Snapshot,
        last_entry: (Epoch, LogIndex),
    ) -> Result<(), String> {
        crate::validate_name(&snapshot.name)?;
        let is_same = |other: &&Snapshot| other.name == snapshot.name || other.id == snapshot.id;
        if let Some(Snapshot { name, id, .. }) = self.list_snapshots().find(is_same) {
            return Err(format!("it has the snapshot {name}:{id} already"));
        }
        if self.snapshots.len() >= MAX_SNAPSHOT_COUNT {
            return Err(format!(
                "it has {MAX_SNAPSHOT_COUNT} snapshots, which is the limit; delete one first"
            ));
        }
        self.snapshots.push(snapshot);
        self.last_unchecked_entry = last_entry;
        self.sequence += 1;
        Ok(())
    }

    fn find_index(&self, id: SnapshotId) -> Result<usize, String> {
        let index = self.snapshots.iter().position(|it| it.id == id && !it.is_deleted);
        index.ok_or_else(|| format!("it has no snapshot with the id {id}"))
    }

    /// The first step of a deletion. Returns the snapshot's name.
    pub(crate) fn mark_deleted(&mut self, id: SnapshotId) -> Result<String, String> {
        let index = self.find_index(id)?;
        self.snapshots[index].is_deleted = true;
        self.sequence += 1;
        Ok(self.snapshots[index].name.clone())
    }

    /// Undoes the writes after snapshot `id`, of which `commit_index` is the last. Returns its name.
    pub(crate) fn revert_to(
        &mut self,
        id: SnapshotId,
        commit_index: LogIndex,
        deletes_newer: bool,
    ) -> Result<String, String> {
        let index = self.find_index(id)?;
        let Snapshot { name, cut, .. } = self.snapshots[index].clone();
        let newer_names = Vec::from_iter(self.list_newer(id).map(|newer| newer.name.as_str()));
        if !deletes_newer && !newer_names.is_empty() {
            return Err(format!(
                "a revert to {name} deletes the newer snapshots {}; pass --delete-newer to allow that",
                newer_names.join(", ")
            ));
        }
        if self.dead_ranges.len() >= MAX_DEAD_RANGE_COUNT {
            return Err(format!(
                "a replica has yet to purge the data of {MAX_DEAD_RANGE_COUNT} earlier reverts; \
                 retry once the volume is healthy"
            ));
        }
        self.snapshots[index + 1..].iter_mut().for_each(|newer| newer.is_deleted = true);
        if cut < commit_index {
            self.dead_ranges.insert(cut + 1..commit_index + 1);
        }
        self.sequence += 1;
        Ok(name)
    }

    /// The second step of each deletion and revert. The first must be committed.
    pub(crate) fn release_marked(&mut self) {
        self.sequence += 1;
        self.snapshots.retain(|snapshot| !snapshot.is_deleted);
        if self.released_ranges != self.dead_ranges {
            self.released_ranges = self.dead_ranges.clone();
            self.release_sequence = self.sequence;
        }
    }

    /// Every range must be released, and purged by every member.
    pub(crate) fn forget_ranges(&mut self) {
        self.sequence += 1;
        self.dead_ranges.clear();
        self.released_ranges.clear();
    }

    /// Returns the state of a volume that is recovered from one replica. `self` is from the newest
    /// config, `source` from that replica's, and the replica has every write through `complete_index`.
    /// A revert of `source` is known to be committed if its range ends at or below `revert_limit`.
    pub(crate) fn plan_recovery(
        &self,
        source: &Self,
        complete_index: Option<LogIndex>,
        revert_limit: LogIndex,
    ) -> Self {
        // The source may hold versions of a range that the other members have purged and forgotten.
        // Any other revert may never have been committed, and its versions would be acknowledged writes.
        let is_forgotten = |range: &&Range<LogIndex>| {
            self.release_sequence > source.sequence && range.end <= revert_limit
        };
        let mut state = self.clone();
        // Their reverts are committed, and the cuts below them may be gone. Unreleased, their versions
        // would then replace the live ones of the same layer.
        let forgotten = source.dead_ranges.iter().filter(is_forgotten);
        for range in source.released_ranges.iter().chain(forgotten) {
            state.dead_ranges.insert(range.clone());
            state.released_ranges.insert(range.clone());
        }
        for snapshot in &mut state.snapshots {
            let is_known = |own: &Snapshot| (own.id, own.cut) == (snapshot.id, snapshot.cut);
            snapshot.is_incomplete |=
                complete_index < Some(snapshot.cut) || !source.list_snapshots().any(is_known);
        }
        state.last_unchecked_entry = Default::default();
        state
    }
}

/// Identifies a [`SnapshotState`] of one volume across epochs.
pub(crate) type SnapshotStateVersion = Option<(Epoch, u64)>;

impl VolumeConfig {
    /// Returns `None` if the volume has never had a snapshot, so that a takeover changes nothing.
    pub(crate) fn get_snapshot_state_version(&self) -> SnapshotStateVersion {
        Some((self.version.epoch, self.snapshots.sequence)).filter(|(_, sequence)| *sequence > 0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn add_snapshot(state: &mut SnapshotState, id: u64, cut: LogIndex) {
        let snapshot = Snapshot {
            id: SnapshotId(id),
            name: format!("s{id}"),
            config_version: ConfigVersion::default(),
            unix_time: 0,
            size_bytes: 4096,
            cut,
            is_deleted: false,
            is_incomplete: false,
        };
        state.add_snapshot(snapshot, Default::default()).unwrap();
    }

    #[test]
    fn recovery_keeps_a_forgotten_range_of_its_source_and_drops_an_uncommitted_one() {
        let mut base = SnapshotState::default();
        add_snapshot(&mut base, 1, 5);
        let mut source = base.clone();
        source.revert_to(SnapshotId(1), 9, false).unwrap();

        let mut without_revert = base.clone();
        add_snapshot(&mut without_revert, 2, 12);
        assert!(without_revert.plan_recovery(&source, Some(9), 9).dead_ranges.is_empty());
        // No cut spans the source's range, and the volume has released another.
        without_revert.revert_to(SnapshotId(2), 15, false).unwrap();
        without_revert.release_marked();
        without_revert.forget_ranges();
        assert!(without_revert.plan_recovery(&source, Some(9), 9).dead_ranges.is_empty());

        let mut forgotten = source.clone();
        forgotten.release_marked();
        forgotten.forget_ranges();
        add_snapshot(&mut forgotten, 2, 9);
        assert_eq!(forgotten.plan_recovery(&source, Some(9), 10).dead_ranges, source.dead_ranges);
        // This source is complete through the second cut, and has missed the revert.
        let recovered = forgotten.plan_recovery(&base, Some(9), 9);
        let marks = Vec::from_iter(recovered.list_snapshots().map(|it| it.is_incomplete));
        assert_eq!(marks, [false, true]);
    }

    #[test]
    fn recovery_releases_the_range_of_a_revert_whose_snapshot_is_deleted() {
        let mut newest = SnapshotState::default();
        add_snapshot(&mut newest, 1, 5);
        newest.revert_to(SnapshotId(1), 9, false).unwrap();
        let unreleased_source = newest.clone();
        newest.release_marked();
        let unpurged_source = newest.clone();
        newest.forget_ranges();
        newest.mark_deleted(SnapshotId(1)).unwrap();
        newest.release_marked();
        for source in [unreleased_source, unpurged_source] {
            assert!(source.build_layers().keeps_live_versions());
            let layers = newest.plan_recovery(&source, Some(9), LogIndex::MAX).build_layers();
            assert_eq!([5, 6].map(|it| layers.find_layer(it)), [Some(0), None]);
            assert!(layers.keeps_live_versions());
        }
    }
}
