//! The end of a run: each name leads to the one volume that should have it.

use std::time::Duration;

use qvol_core::{HostCall, Member, ReplicaAction, ReplicaCommand};

use super::Run;
use crate::{VolumeIndex, checks::RECOVERY_TIMEOUT, from_millis};

/// The promise: a host finds any volume that has a majority within this time.
pub(super) const OPEN_TIMEOUT: Duration = from_millis(5000);

impl Run {
    pub(super) fn check_names(&mut self) {
        for volume in self.list_live_volumes() {
            assert_eq!(
                self.open_name(volume),
                Some(volume),
                "the name of volume{volume} leads elsewhere"
            );
        }
        for volume in self.world.list_volumes() {
            if self.world.get_config(volume).is_deleted {
                self.check_deletion(volume);
            }
        }
    }

    /// Acts as `qvol volume delete --without-majority`.
    fn discard_leftovers(&mut self, volume: VolumeIndex) {
        let id = self.world.get_volume(volume).id;
        for host in self.world.list_hosts() {
            let replicas = self.world.get_host_status(host).replicas;
            for replica in replicas.iter().filter(|it| it.volume == id) {
                let call = match replica.config {
                    None => HostCall::DiscardPendingReplica(id),
                    Some(_) => HostCall::CommandReplica(ReplicaCommand {
                        expected: replica.version,
                        action: ReplicaAction::Discard,
                        is_cancelled: false,
                    }),
                };
                let result = self.world.call_host(host, call);
                assert!(result.is_ok(), "the discard returned {result:?}");
            }
        }
    }

    pub(super) fn has_namesake(&self, volume: VolumeIndex) -> bool {
        self.world.list_volumes().any(|other| other != volume && self.has_same_name(other, volume))
    }

    pub(super) fn has_same_name(&self, first: VolumeIndex, second: VolumeIndex) -> bool {
        self.world.get_volume(first).name == self.world.get_volume(second).name
    }

    /// Returns the volume that a plain client of a random node opens under the name of `volume`.
    fn open_name(&mut self, volume: VolumeIndex) -> Option<VolumeIndex> {
        let node = self.draw_node();
        let client = self.world.add_client(node, volume);
        let is_open = self.world.try_run_until(OPEN_TIMEOUT, |world| world.is_connected(client));
        self.world.remove_client(client);
        is_open.then(|| self.world.get_client_volume(client))
    }

    /// Waits until the deleted `volume` has no replica, or only those that no tombstone may remove: a
    /// quorum of their voters remains or lacks the tombstone, and a fault has cost the volume a replica.
    fn has_lasting_leftovers(&mut self, volume: VolumeIndex) -> bool {
        let id = self.world.get_volume(volume).id;
        let deadline = self.world.get_time() + RECOVERY_TIMEOUT;
        loop {
            let statuses =
                Vec::from_iter(self.world.list_hosts().map(|it| self.world.get_host_status(it)));
            let replicas = statuses.iter().flat_map(|it| &it.replicas).filter(|it| it.volume == id);
            let configs = Vec::from_iter(replicas.clone().filter_map(|it| it.config.as_ref()));
            if configs.is_empty() {
                return false;
            }
            if self.world.get_time() < deadline {
                self.run_for(from_millis(200));
                continue;
            }
            let lacks_tombstone = |voter: Member| {
                let host = &statuses[self.world.get_node_index(voter.node)];
                replicas.clone().any(|it| it.replica == voter.replica)
                    || !host.deleted_volumes.contains(&id)
            };
            let is_excused = self.damage.has_lost_replica(&self.world, volume)
                && configs.iter().all(|it| it.has_quorum(lacks_tombstone));
            assert!(is_excused, "volume{volume} keeps {} replicas, not 0", configs.len());
            return true;
        }
    }

    /// Every replica must go. The operator discards them only if no
    /// host knows of the deletion any more. That takes two disks that lost state or, if settled
    /// tombstones are forgotten, one that was rolled back to before its confirmation. They also
    /// stay if a disk fault has left too few tombstones, as a restore would.
    fn check_deletion(&mut self, volume: VolumeIndex) {
        let id = self.world.get_volume(volume).id;
        let is_known = self
            .world
            .list_hosts()
            .any(|host| self.world.get_host_status(host).deleted_volumes.contains(&id));
        let voters = self.world.get_config(volume).voters.iter();
        let doubt_count =
            voters.filter(|it| self.world.ledger.has_durable_doubt(it.replica)).count();
        if !is_known && doubt_count >= 2 {
            // With two voters in doubt, no controller can learn that the deletion is committed.
            self.world.list_hosts().for_each(|host| self.declare_copy_exact(host));
            self.run_for(crate::from_millis(600));
        }
        let may_forget = self.plan.world.settings.max_settled_tombstone_count == 0;
        let may_have_revived = may_forget && self.damage.has_reverted_disk();
        if (!is_known && (may_have_revived || self.damage.count_losses() >= 2))
            || self.has_lasting_leftovers(volume)
        {
            self.discard_leftovers(volume);
        }
        self.world.wait_until_replica_count(volume, 0);
        if may_forget {
            self.world.wait_until_forgotten(volume);
        }
    }
}
