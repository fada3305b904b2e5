//! Decides whether a committed deletion is from a replica's own history.
//!
//! A restore of the cluster undoes a deletion, and a host without a backup keeps its tombstone.
//! Versions do not order the two histories. But a deletion removes a quorum of every config of its
//! own history, so a replica that has missed it waits until its own voters confirm that they are gone.

use std::sync::Arc;

use crate::shard::{acceptor::Replica, disk::Disk};
use crate::{Member, ReplicaId, ReplicaStatus, Storage, VolumeConfig};

#[derive(Clone, Debug, Hash)]
pub(crate) struct MissedDeletion {
    config: Arc<VolumeConfig>,
    /// The voters of the replica's own config that no longer exist.
    absent_voters: Vec<ReplicaId>,
}

impl Replica {
    /// Whether the committed `deletion` removes this replica now.
    pub fn obeys_deletion(&self, deletion: &VolumeConfig) -> bool {
        let Some(own) = &self.record.config else { return true };
        let epoch = deletion.version.epoch;
        // A restored replica is in doubt, or has promised another epoch before it takes a write.
        let is_own_controller =
            self.is_intact() && own.version.epoch == epoch && self.record.promised == epoch;
        let has_lost_quorum = (self.missed_deletion.as_ref()).is_some_and(|missed| {
            !own.has_quorum(|it| !missed.absent_voters.contains(&it.replica))
        });
        !own.outlives_deletion(deletion) && (own.is_deleted || is_own_controller || has_lost_quorum)
    }

    /// Starts the wait for the voters, if the committed `deletion` needs one.
    pub fn record_deletion(&mut self, disk: &mut Disk<impl Storage>, deletion: &Arc<VolumeConfig>) {
        let is_outlived =
            self.record.config.as_ref().is_some_and(|it| it.outlives_deletion(deletion));
        if is_outlived || self.obeys_deletion(deletion) {
            return;
        }
        let missed = MissedDeletion { config: deletion.clone(), absent_voters: Vec::new() };
        self.missed_deletion.get_or_insert(missed);
        // A promise may always rise. If the voters are there, their next config outranks the deletion.
        if self.is_intact() && self.record.promised.number < deletion.version.epoch.number {
            self.record.promised.number = deletion.version.epoch.number;
            self.save(disk);
        }
    }

    /// Returns the other voters whose absence a missed deletion waits for.
    pub fn list_awaited_voters(&self) -> impl Iterator<Item = &Member> {
        let pair = self.missed_deletion.as_ref().zip(self.record.config.as_ref());
        pair.into_iter().flat_map(|(missed, own)| {
            (own.voters.iter().chain(&own.next_voters))
                .filter(|it| it.replica != self.id && !missed.absent_voters.contains(&it.replica))
        })
    }

    /// Returns the missed deletion, if it was waiting for a voter that `is_absent`.
    pub fn record_absent_voter(
        &mut self,
        is_absent: impl Fn(&Member) -> bool,
    ) -> Option<Arc<VolumeConfig>> {
        let voter = *self.list_awaited_voters().find(|it| is_absent(it))?;
        let missed = self.missed_deletion.as_mut()?;
        missed.absent_voters.push(voter.replica);
        Some(missed.config.clone())
    }
}

impl ReplicaStatus {
    /// Returns the newest config of `copies` of one volume if they are a quorum of it, in doubt or
    /// not, and it is no deletion. No tombstone removes such copies.
    pub fn find_undeleted_config<'a>(
        copies: impl Iterator<Item = &'a Self> + Clone,
    ) -> Option<&'a Arc<VolumeConfig>> {
        let configs = copies.clone().filter_map(|copy| copy.config.as_ref());
        configs.max_by_key(|config| config.version).filter(|config| {
            !config.is_deleted
                && config.has_quorum(|voter| copies.clone().any(|it| it.replica == voter.replica))
        })
    }
}
