//! Decides whether a replica may hold the only copy of a write that a newer config has lost.

use crate::shard::{acceptor::Replica, disk::Disk};
use crate::{Storage, VolumeConfig};

impl Replica {
    /// Whether the replica must neither adopt the newer `config`, nor be deleted on its word.
    pub fn is_diverged_from(&self, disk: &Disk<impl Storage>, config: &VolumeConfig) -> bool {
        let is_older =
            |own: &&VolumeConfig| own.volume == config.volume && own.version < config.version;
        let Some(own) = self.record.config.as_deref().filter(is_older) else { return false };
        let commit_index = disk.get_indexes(self.id).0;
        let is_unverifiable = commit_index > 0 && config.find_epoch(commit_index).is_none();
        if is_unverifiable && config.rollbacks.is_unarchived(self.id) {
            return true;
        }
        // A gap may have taken a later config, and left the commits that followed it. So only an
        // entry of an epoch that `own` knows can be compared.
        let comparable_index = if disk.storage.has_mutation_gap(self.id) {
            let entry = disk.storage.get_last_committed_entry(self.id);
            entry.filter(|(epoch, index)| own.find_epoch(*index) == Some(*epoch)).map(|it| it.1)
        } else {
            Some(commit_index)
        };
        if comparable_index.is_some_and(|index| own.is_diverged_from(config, index)) {
            return true;
        }
        // A stale replica is otherwise indistinguishable from one that has the lost writes.
        self.has_missed_rollback(disk, config)
            && (!config.has_member(self.id)
                || (disk.storage.get_tail(self.id).iter())
                    .any(|entry| config.find_epoch(entry.index) != Some(entry.epoch)))
    }

    /// Whether `config` shows that the volume went on from a rolled-back disk since this voter's own.
    pub fn has_missed_rollback(&self, disk: &Disk<impl Storage>, config: &VolumeConfig) -> bool {
        let list_witnessed = |node| disk.witnesses.list_all(node);
        self.record.config.as_ref().is_some_and(|own| {
            own.has_voter(self.id)
                && config.rollbacks.shows_rollback_since(&own.rollbacks, list_witnessed)
        })
    }
}
