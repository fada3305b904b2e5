//! Says which epoch's entry is valid at each index of a volume.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{Epoch, LogIndex, ReplicaId, VolumeConfig};

/// Epochs kept regardless of pruning, so that a returning replica can detect divergence.
const MIN_EPOCH_COUNT: usize = 8;
/// Pruning waits for this many, because an archive that it starts costs a config change to remove.
const PRUNING_EPOCH_COUNT: usize = 2 * MIN_EPOCH_COUNT + 1;

/// `(epoch, first index)`, both increasing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EpochHistory(pub Vec<(Epoch, LogIndex)>);

impl EpochHistory {
    /// Returns the epoch whose entry is valid at `index`, or `None` below the pruned history.
    pub fn get_epoch(&self, index: LogIndex) -> Option<Epoch> {
        self.0.iter().rev().find(|(_, first_index)| *first_index <= index).map(|(epoch, _)| *epoch)
    }

    pub fn is_valid(&self, epoch: Epoch, index: LogIndex) -> bool {
        self.get_epoch(index) == Some(epoch)
    }

    /// Invalidates every entry past `cut`, and gives those indexes to `epoch`.
    pub fn start_epoch(&mut self, epoch: Epoch, cut: LogIndex) {
        self.0.retain(|(_, first_index)| *first_index <= cut);
        self.0.push((epoch, cut + 1));
    }
}

/// Pruned epochs whose entries an absent replica may have in its tail. Those entries are committed,
/// and one of them can be the only intact copy of a block.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EpochArchive {
    pub replica: ReplicaId,
    /// The replica has been absent since this epoch, so the archive stops growing there.
    last_epoch: Epoch,
    epochs: Vec<(Epoch, Range<LogIndex>)>,
}

impl EpochArchive {
    /// Every index through this one is committed.
    pub(crate) fn get_last_index(&self) -> LogIndex {
        self.epochs.last().map_or(0, |(_, indexes)| indexes.end.saturating_sub(1))
    }
}

impl VolumeConfig {
    /// A recovery skips this many indexes. A resync may have copied versions from beyond the source's
    /// last index, and new writes must win.
    pub(crate) const RECOVERY_INDEX_GAP: LogIndex = 1 << 40;

    /// As [`EpochHistory::get_epoch`], but also from the archives.
    pub fn find_epoch(&self, index: LogIndex) -> Option<Epoch> {
        let mut archived = self.epoch_archives.iter().flat_map(|archive| &archive.epochs);
        let find_archived = || Some(archived.find(|(_, indexes)| indexes.contains(&index))?.0);
        self.epoch_history.get_epoch(index).or_else(find_archived)
    }

    /// Whether a replica with this config and `commit_index` has committed an entry that the history
    /// of `other` lacks. That takes a rollback which nothing showed.
    pub(crate) fn is_diverged_from(&self, other: &Self, commit_index: LogIndex) -> bool {
        let is_different = |index: LogIndex| {
            let epochs = self.find_epoch(index).zip(other.find_epoch(index));
            epochs.is_some_and(|(own_epoch, other_epoch)| own_epoch != other_epoch)
        };
        // `commit_index` may lie between an archive and the history, where `other` knows no epoch.
        let mut archived = other.epoch_archives.iter().flat_map(|archive| &archive.epochs);
        is_different(commit_index)
            || archived.any(|(epoch, indexes)| {
                indexes.end <= commit_index
                    && (is_different(indexes.end.saturating_sub(1))
                        || self.find_epoch(indexes.end) == Some(*epoch))
            })
    }

    /// Removes the old epochs that end at or below `complete_index`, through which a quorum must be
    /// durably complete. Archives them for each replica whose durable commit index, as far as
    /// `get_commit_index` knows it, is lower.
    pub(crate) fn prune_history(
        &mut self,
        complete_index: LogIndex,
        get_commit_index: impl Fn(ReplicaId) -> Option<LogIndex>,
    ) {
        if self.epoch_history.0.len() < PRUNING_EPOCH_COUNT {
            return;
        }
        let retained = self.retained.iter().map(|retained| retained.member);
        let mut holders = Vec::from_iter(self.get_members().chain(retained).map(|one| one.replica));
        holders.extend(self.rollbacks.list_removed_voters());
        let (history, archives) = (&mut self.epoch_history.0, &mut self.epoch_archives);
        let last_epoch = history[history.len() - 1].0;
        while history.len() > MIN_EPOCH_COUNT && history[1].1 <= complete_index + 1 {
            let (epoch, first_index) = history.remove(0);
            let indexes = first_index..history[0].1;
            let may_hold_entry =
                |replica: &ReplicaId| get_commit_index(*replica) < Some(indexes.end - 1);
            for replica in holders.iter().copied().filter(may_hold_entry) {
                let archived = (epoch, indexes.clone());
                match archives.iter_mut().find(|archive| archive.replica == replica) {
                    Some(archive) if epoch <= archive.last_epoch => archive.epochs.push(archived),
                    Some(_) => {}
                    None => {
                        archives.push(EpochArchive { replica, last_epoch, epochs: vec![archived] })
                    }
                }
            }
        }
    }
}
