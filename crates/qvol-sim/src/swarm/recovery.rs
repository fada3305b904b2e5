//! The last phase of a run: with every fault ended, each volume must recover completely.

use std::time::Duration;

use qvol_core::{HostCall, IoError};

use super::{Fault, Repair, Run, WRITABLE_TIMEOUT};
use crate::{
    Access, ClientIndex, Outcome, SECTOR_SIZE, StorageKind, VolumeIndex, commands::CommandKind,
    from_millis, random::Draw,
};

/// Longer than the timeout of a call.
const SETTLE_TIMEOUT: Duration = from_millis(11_000);
/// The engine repeats a failing read of a table page for 10 s before it reports damage, and the
/// scrub may take some seconds to reach that page.
const READ_RETRY_TIME: Duration = from_millis(20_000);
/// The promise for a migration's target, whose source is connected and idle.
const YIELD_TIMEOUT: Duration = from_millis(2500);

impl Run {
    pub(super) fn check_recovery(&mut self) {
        self.world.trace(format_args!("PHASE everything runs"));
        self.restore_nodes(&self.world.list_nodes().collect::<Vec<_>>());
        for (time, _) in
            self.repairs.iter_mut().filter(|(_, repair)| matches!(repair, Repair::Call(_)))
        {
            *time = self.world.get_time() + self.rng.draw_duration(self.plan.max_fault_gap);
        }
        self.run_for(self.plan.max_fault_gap);
        self.run_until(SETTLE_TIMEOUT, |world| !world.has_unanswered_calls());
        // A recovery adds a volume.
        let mut volume = 0;
        while volume < self.world.list_volumes().end {
            self.remove_all_clients();
            self.repair_volume(volume);
            volume += 1;
        }
        self.add_clients_to_new_volumes();
        self.remove_all_clients();

        let volumes = self.list_live_volumes();
        let clients: Vec<_> =
            volumes.iter().map(|volume| self.start_last_writer(*volume)).collect();
        self.check_controllers_are_stable();
        for (volume, client) in volumes.into_iter().zip(clients) {
            self.world.set_workload(client, None);
            self.world.run_until(WRITABLE_TIMEOUT, |world| world.get_pending_count(client) == 0);
            self.world.check_replicas_are_identical(volume);
            self.check_post_copy_migration(client, volume);
        }
        self.check_names();
        self.world.check_history();
        self.check_errors();
        self.check_doubts();
        self.check_undone_recoveries();
    }

    fn remove_all_clients(&mut self) {
        let writers = self.writers.iter_mut().flat_map(std::mem::take);
        writers.chain(self.readers.drain(..)).for_each(|client| self.world.remove_client(client));
    }

    /// Lets the volume become healthy, by the operator's hand only where the faults allow that.
    fn repair_volume(&mut self, volume: VolumeIndex) {
        if self.wait_for_majority(volume) && self.damage.count_losses() > 0 {
            // Rot in a block or in its table shows only when the block is read.
            self.scrub_volume(volume);
        }
        if self.list_live_volumes().contains(&volume) && self.has_lost_image(volume) {
            self.abandoned_volumes.push(volume);
        }
        if self.list_live_volumes().contains(&volume) && self.wait_for_majority(volume) {
            self.overwrite_lost_blocks(volume);
            self.world.wait_until_healthy(volume);
        }
    }

    /// Returns whether the volume has a controller. If not, it is deleted or has been recovered.
    fn wait_for_majority(&mut self, volume: VolumeIndex) -> bool {
        for _ in 0..2 {
            let status = self.world.get_volume_status(self.world.get_controller(volume), volume);
            if self.world.get_config(volume).is_deleted {
                return false;
            }
            if status.is_some() {
                return true;
            }
            assert!(
                !self.has_majority(volume, |_| true),
                "volume{volume} has a majority, and no controller"
            );
            let mut voters = self.world.get_config(volume).voters.iter();
            assert!(
                self.damage.has_overlap() || voters.any(|voter| self.has_unreadable_entry(*voter)),
                "volume{volume} lost its majority, although its replicas lost state one at a time"
            );
            self.world.list_hosts().for_each(|host| self.declare_copy_exact(host));
            self.run_for(from_millis(600));
            if !self.has_majority(volume, |_| true) {
                break;
            }
        }
        self.rescue_volume(volume);
        false
    }

    fn start_last_writer(&mut self, volume: VolumeIndex) -> ClientIndex {
        self.free_role(volume);
        let node = self.draw_node();
        let client = self.add_idle_client(node, volume);
        self.world.check_success(client, Access::Write, 0..1);
        self.world.set_workload(client, Some(self.plan.workload.clone()));
        client
    }

    /// The source of the migration is `source`, which is idle. Both clients exit afterwards.
    fn check_post_copy_migration(&mut self, source: ClientIndex, volume: VolumeIndex) {
        // An earlier start of the guest, with its name, may never have been seen to end.
        let fences = &self.world.get_config(volume).writer.fences;
        let name = self.world.get_identity(source).get_guest_name();
        if name.is_some_and(|name| !fences.iter().any(|fence| fence.client.has_name(&name))) {
            let (node, via) = (self.draw_node(), self.draw_host());
            let run_command = |run: &mut Self, volume, action| {
                run.run_prompt_command(via, volume, action, YIELD_TIMEOUT)
            };
            // A reader's record can end at any time, which fails a command.
            let target = (0..3).find_map(|_| self.start_destination(source, node, run_command));
            let target = target.expect("the migration is refused");
            let start_time = self.world.get_time();
            self.world.check_success(target, Access::Write, 0..1);
            let delay = self.world.get_time() - start_time;
            assert!(delay < YIELD_TIMEOUT, "a migration's target waited for {delay:?}");
            self.world.disconnect_client(target);
        }
        self.world.disconnect_client(source);
    }

    /// A crash, a power loss, one failed read or a clean move must cost no replica its vote.
    /// Every other loss must be found before the replica votes again, unless the markers are gone too.
    fn check_doubts(&self) {
        if !self.has_rolled_back_markers {
            assert_eq!(self.world.late_discovery, None);
            assert_eq!(self.world.ledger.find_proven_rollback(), None);
        }
        for (replica, condition) in self.world.ledger.get_doubts() {
            // A crash can separate the deletions of a replica and of its record.
            assert!(
                self.damage.is_exposed(*replica) || self.world.ledger.is_deleted(*replica),
                "{replica:?} is {condition:?} for no reason"
            );
        }
    }

    /// Only a fault of the source's disk may undo a recovery that was reported as done.
    fn check_undone_recoveries(&self) {
        for command in self.world.history.commands.list_all().filter(|command| command.is_done) {
            if let CommandKind::Recover { source, new_volume } = command.kind {
                assert!(
                    !self.world.ledger.is_recovery_undone(new_volume)
                        || self.damage.is_exposed(source),
                    "{command:?} was undone without a fault of its source's disk"
                );
            }
        }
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

    fn has_latent_damage(&self, volume: VolumeIndex) -> bool {
        let mut voters = self.world.get_config(volume).voters.iter();
        voters.any(|voter| {
            self.world.get_adopted_config(*voter).is_some()
                && !self.damage.is_trusted(&self.world, *voter)
        })
    }

    fn scrub_volume(&mut self, volume: VolumeIndex) {
        for member in self.world.get_config(volume).voters.clone() {
            let call = HostCall::StartScrub(self.world.get_volume(volume).id);
            let host = self.world.get_node_index(member.node);
            // A replica in doubt refuses.
            self.world.call_host(host, call).ok();
        }
        let is_retrying =
            self.plan.world.storage == StorageKind::Engine && self.has_latent_damage(volume);
        self.run_for(if is_retrying { READ_RETRY_TIME } else { from_millis(500) });
    }

    /// A transient condition blocks a request. Only these faults may fail one.
    fn check_errors(&self) {
        for (index, request) in self.world.list_requests().iter().enumerate() {
            let Some(Outcome::Failed(error)) = request.outcome else { continue };
            let volume = self.world.find_volume(request.volume);
            let is_expected = match error {
                IoError::NotWriter => {
                    self.world.history.has_rival(request.volume, request.client, request.ticks.end)
                }
                IoError::NoSpace => self.plan.faults.contains(&Fault::FullDisk),
                IoError::Deleted => {
                    volume.is_some_and(|volume| self.world.get_config(volume).is_deleted)
                }
                IoError::SnapshotDeleted => {
                    volume.zip(request.snapshot).is_some_and(|(volume, id)| {
                        self.world.get_config(volume).snapshots.find_by_id(id).is_none()
                    })
                }
                IoError::ReadOnly | IoError::NotComparable => false,
                IoError::Corrupt => volume.is_some_and(|volume| {
                    self.damage.may_be_corrupt(&self.world, volume, request.get_blocks())
                }),
                // A plain client can find a smaller volume under its name.
                IoError::OutOfRange => volume.is_some_and(|volume| {
                    request.sectors.end * SECTOR_SIZE > self.world.get_volume(volume).size_bytes
                        && !self.world.get_identity(request.client).is_pinned
                        && self.has_namesake(volume)
                }),
            };
            assert!(is_expected, "request {index} failed with {error:?}");
        }
    }
}
