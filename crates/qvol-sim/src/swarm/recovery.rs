//! The last phase of a run: with every fault ended, each volume must recover completely.

use qvol_core::{HostCall, IoError};

use super::{Fault, Run, WRITABLE_TIMEOUT};
use crate::{Access, Outcome, VolumeIndex, from_millis};

impl Run {
    pub(super) fn check_recovery(&mut self) {
        self.world.trace(format_args!("PHASE everything runs"));
        self.restore_nodes(&self.world.list_nodes().collect::<Vec<_>>());
        self.run_for(self.plan.max_fault_gap);
        for client in self.writers.concat().into_iter().chain(self.readers.clone()) {
            self.world.remove_client(client);
        }
        for volume in self.list_live_volumes() {
            self.world.wait_until_healthy(volume);
            let node = self.draw_node();
            let client = self.world.add_client(node, volume);
            self.world.check_success(client, Access::Write, 0..1);
            self.world.set_workload(client, Some(self.plan.workload.clone()));
            self.writers[volume] = vec![client];
        }
        self.check_controllers_are_stable();
        for volume in self.list_live_volumes() {
            let client = self.writers[volume][0];
            self.world.set_workload(client, None);
            self.world.run_until(WRITABLE_TIMEOUT, |world| world.get_pending_count(client) == 0);
            // Rot in a block or in its table shows only when the block is read.
            if !self.corrupt_blocks.is_empty() || self.plan.faults.contains(&Fault::MetadataRot) {
                self.scrub_volume(volume);
            }
            self.world.check_replicas_are_identical(volume);
        }
        if let Some(volume) = self.deleted_volume
            && self.world.get_config(volume).is_deleted
        {
            self.check_deletion(volume);
        }
        self.check_errors();
        self.world.check_history();
    }

    /// Without faults, a controller moves at most once, to its writer's node.
    fn check_controllers_are_stable(&mut self) {
        // The clients that have just left may still have an invitation in flight.
        self.run_for(from_millis(200));
        let volumes = self.list_live_volumes();
        let epoch_counts: Vec<_> =
            volumes.iter().map(|volume| self.world.count_epochs(*volume)).collect();
        self.run_for(from_millis(3000));
        for (volume, old_count) in volumes.into_iter().zip(epoch_counts) {
            let takeover_count = self.world.count_epochs(volume) - old_count;
            assert!(
                takeover_count <= 1,
                "volume{volume} had {takeover_count} takeovers without a fault"
            );
        }
    }

    fn scrub_volume(&mut self, volume: VolumeIndex) {
        self.world.wait_until_healthy(volume);
        for member in self.world.get_config(volume).voters.clone() {
            let call = HostCall::StartScrub(self.world.get_volume(volume).id);
            let result = self.world.call_host(self.world.get_node_index(member.node), call);
            // Damaged metadata may have come to light since the volume was healthy.
            assert!(result.is_ok() || !self.is_voting(member), "the scrub returned {result:?}");
        }
        self.run_for(from_millis(1000));
    }

    /// Every replica must go. Only if no host knows of the deletion any more, which takes two disks
    /// that lost state, is the store's tombstone applied as the catalog agent would.
    fn check_deletion(&mut self, volume: VolumeIndex) {
        let id = self.world.get_volume(volume).id;
        let is_known = self
            .world
            .list_hosts()
            .any(|host| self.world.get_host_status(host).deleted_volumes.contains(&id));
        if !is_known && self.state_loss_count >= 2 {
            for host in self.world.list_hosts() {
                let result = self.world.call_host(host, HostCall::TombstoneVolume(id));
                assert!(result.is_ok(), "the tombstone call returned {result:?}");
            }
        }
        self.world.wait_until_replica_count(volume, 0);
    }

    /// A transient condition blocks a request. Only these faults may fail one.
    fn check_errors(&self) {
        let has_fault =
            |faults: &[Fault]| faults.iter().any(|fault| self.plan.faults.contains(fault));
        let deleted_id = self.deleted_volume.map(|volume| self.world.get_volume(volume).id);
        for (index, request) in self.world.list_requests().iter().enumerate() {
            let Some(Outcome::Failed(error)) = request.outcome else { continue };
            let is_expected = match error {
                IoError::NotWriter => has_fault(&[
                    Fault::Reconnect,
                    Fault::ReplaceWriter,
                    Fault::SecondWriter,
                    Fault::Handover,
                ]),
                IoError::NoSpace => has_fault(&[Fault::FullDisk]),
                IoError::Deleted => Some(request.volume) == deleted_id,
                IoError::Corrupt | IoError::OutOfRange => false,
            };
            assert!(is_expected, "request {index} failed with {error:?}");
        }
    }
}
