//! Decides whether a committed deletion is from a replica's own history.
//!
//! A restore of the cluster undoes a deletion, and a host without a backup keeps its tombstone.
//! Versions do not order the two histories. But a deletion removes a quorum of every config of its
//! own history, so a replica that has missed it waits until its own voters show their tombstones.
//! A voter that is merely gone shows nothing: it may have been wiped, or recovered as a new volume.

use std::sync::Arc;

use crate::shard::{acceptor::Replica, disk::Disk};
use crate::{
    ConfigVersion, Endpoint, Member, ReplicaId, ReplicaStatus, Storage, VolumeConfig,
    protocol::message::TombstoneCheck,
};

#[derive(Clone, Debug, Hash)]
pub(crate) struct MissedDeletion {
    config: Arc<VolumeConfig>,
    /// Identifies the questions that `retired_voters` have answered. An earlier answer does not count,
    /// because that host may have been restored since.
    pass: u64,
    /// The voters of the replica's own config that a tombstone has replaced.
    retired_voters: Vec<ReplicaId>,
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
            !own.has_quorum(|it| !missed.retired_voters.contains(&it.replica))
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
        let missed =
            MissedDeletion { config: deletion.clone(), pass: 0, retired_voters: Vec::new() };
        self.missed_deletion.get_or_insert(missed);
        // A promise may always rise. If the voters are there, their next config outranks the deletion.
        if self.is_intact() && self.record.promised.number < deletion.version.epoch.number {
            self.record.promised.number = deletion.version.epoch.number;
            self.save(disk);
        }
    }

    /// Returns the other voters that a missed deletion waits for, with the question to each.
    pub fn list_tombstone_checks(&self) -> impl Iterator<Item = (&Member, TombstoneCheck)> {
        let pair = self.missed_deletion.as_ref().zip(self.record.config.as_ref());
        pair.into_iter().flat_map(move |(missed, own)| {
            // The config before the deletion would have removed such a replica without any question.
            // A restored one is in doubt, or its declaration has raised its promise.
            let is_replaced = self.is_intact()
                && self.record.promised.number <= missed.config.version.epoch.number
                && missed.config.list_replicas().all(|it| it.replica != self.id);
            let min_version = if is_replaced { ConfigVersion::default() } else { own.version };
            let voters = own.voters.iter().chain(&own.next_voters);
            voters.filter(move |it| it.replica != self.id).map(move |voter| {
                (voter, TombstoneCheck { volume: own.volume, replica: voter.replica, min_version })
            })
        })
    }

    /// Returns the missed deletion, if it was waiting for `shard` to confirm `check`.
    pub fn record_retired_voter(
        &mut self,
        shard: Endpoint,
        pass: u64,
        check: TombstoneCheck,
    ) -> Option<Arc<VolumeConfig>> {
        self.list_tombstone_checks()
            .find(|(voter, own)| Endpoint::from(**voter) == shard && *own == check)?;
        let missed = self.missed_deletion.as_mut()?;
        if std::mem::replace(&mut missed.pass, pass) != pass {
            missed.retired_voters.clear();
        }
        if !missed.retired_voters.contains(&check.replica) {
            missed.retired_voters.push(check.replica);
        }
        Some(missed.config.clone())
    }
}

impl ReplicaStatus {
    /// Returns the newest config of `copies` of one volume if it is no deletion, and no tombstone can
    /// remove them: in a quorum of it, each voter is among them, in doubt or not, or `lacks_tombstone`.
    pub fn find_undeleted_config<'a>(
        copies: impl Iterator<Item = &'a Self> + Clone,
        lacks_tombstone: impl Fn(Member) -> bool,
    ) -> Option<&'a Arc<VolumeConfig>> {
        let configs = copies.clone().filter_map(|copy| copy.config.as_ref());
        configs.max_by_key(|config| config.version).filter(|config| {
            !config.is_deleted
                && config.has_quorum(|voter| {
                    copies.clone().any(|it| it.replica == voter.replica) || lacks_tombstone(voter)
                })
        })
    }
}
