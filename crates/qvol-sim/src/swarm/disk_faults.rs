//! Injects the faults that make a disk forget, and delays those who could tell.

use std::time::Duration;

use qvol_core::Message;

use super::{
    DiskFault, Repair, Run,
    damage::{Detection, Extent},
};
use crate::{
    ANY, Action, Damage, DiskSnapshot, NodeIndex, StorageKind, VolumeIndex, from_micros,
    from_millis, random::Draw,
};

/// Long enough for every peer to hear a heartbeat and to save the stamps in it.
const WITNESS_TIME: Duration = from_millis(3000);
const MAX_ACKNOWLEDGEMENT_WAIT: Duration = from_millis(200);
const MAX_START_WAIT: Duration = from_millis(200);

impl Run {
    pub(super) fn inject_disk_fault(&mut self, fault: DiskFault) {
        let volume = self.draw_volume();
        let voter = self.rng.draw_item(&self.world.get_config(volume).voters);
        let hosts = [
            self.world.get_controller(volume),
            self.world.get_node_index(voter.node),
            self.draw_host(),
        ];
        let host = self.rng.draw_item(&hosts);
        self.world.trace(format_args!("FAULT {fault:?} on n{host}"));
        match fault {
            DiskFault::Backup => self.take_backups(),
            DiskFault::LateWitness => self.delay_witnesses(volume, host),
            DiskFault::ReadError => self.fail_read(host),
            DiskFault::BlockRot => self.corrupt_block(volume),
            DiskFault::CleanMove => self.move_directory(host),
            DiskFault::DeclareExact => self.declare_copy_exact(host),
            DiskFault::Rollback => self.roll_back_machine(host),
            DiskFault::SyncError if self.admit_state_loss() => self.fail_sync(host),
            DiskFault::SyncError => {}
            _ => self.damage_directory(fault, volume, host),
        }
    }

    pub(super) fn take_backups(&mut self) {
        for host in self.world.list_hosts() {
            self.backups.extend(self.world.take_snapshot(host).map(|snapshot| (host, snapshot)));
        }
    }

    /// Returns whether a replica may lose state now. Most runs wait until the last loss is repaired,
    /// because a volume with two voters in doubt tests nothing more until the operator acts.
    fn admit_state_loss(&mut self) -> bool {
        let is_redundant = self.damage.is_redundant(&self.world);
        if !is_redundant && self.plan.allows_overlapping_losses {
            self.damage.record_overlap();
        }
        is_redundant || self.plan.allows_overlapping_losses
    }

    fn damage_directory(&mut self, fault: DiskFault, volume: VolumeIndex, host: NodeIndex) {
        // Just after an acknowledgement, the third replica lacks the write.
        if self.rng.draw_percent(70) {
            let write_count = self.world.history.acknowledged_write_count;
            self.run_until(MAX_ACKNOWLEDGEMENT_WAIT, |world| {
                world.history.acknowledged_write_count > write_count
            });
        }
        let needs_backup = matches!(fault, DiskFault::Restore | DiskFault::PartialRestore);
        if (needs_backup && !self.backups.contains_key(&host)) || !self.admit_state_loss() {
            return;
        }
        if self.rng.bool() {
            self.world.crash(host)
        } else {
            self.world.cut_power(host)
        }
        self.record_damage(fault, host);
        match (fault, self.backups.extract_if(host..=host, |_, _| needs_backup).next()) {
            (DiskFault::Damage(damage), _) => {
                if self.world.damage_directory(host, damage) {
                    self.damage.record_loss(&self.world, host, Extent::AnyBlock);
                }
            }
            (DiskFault::PartialRestore, Some((_, backup))) => self.world.restore_some_files(backup),
            (DiskFault::Restore, Some((_, backup))) => self.restore_backup(host, backup),
            // A reinstalled host has kept its data disk.
            (DiskFault::UncleanMove, _) if self.rng.draw_percent(30) => {
                self.world.remove_markers(host)
            }
            (DiskFault::UncleanMove, _) => self.world.copy_directory(host),
            _ => self.world.wipe_disk(host),
        }
        if self.rng.draw_percent(25) {
            self.interrupt_start(host);
        }
        if self.rng.draw_percent(70) {
            self.delay_witnesses(volume, host);
        }
        self.schedule_restart(host);
    }

    /// Only witnesses show a rollback in place of votes that the markers have lost. So such a backup
    /// returns as a copy.
    fn restore_backup(&mut self, host: NodeIndex, backup: DiskSnapshot) {
        let is_detected = if self.world.can_detect_restore(&backup, true) && self.rng.bool() {
            self.world.restore_without_reboot(backup, self.rng.bool());
            // A power loss before the start is durable would take the runtime marker.
            self.world.start_node(host);
            self.run_until(MAX_START_WAIT, |world| world.get_boot_number(host).is_some());
            self.world.get_boot_number(host).is_some()
        } else {
            let is_detectable = self.world.can_detect_restore(&backup, false);
            self.world.restore_data_disk(backup);
            is_detectable && self.rng.bool()
        };
        if !is_detected {
            self.world.copy_directory(host);
        }
    }

    fn record_damage(&mut self, fault: DiskFault, host: NodeIndex) {
        let detection = match fault {
            DiskFault::Damage(Damage::TableRot | Damage::UnreadableSector)
            | DiskFault::Rollback => Detection::Later,
            _ => Detection::AtStart,
        };
        self.damage.record_doubt(&self.world, host, detection);
        if matches!(
            fault,
            DiskFault::Restore
                | DiskFault::PartialRestore
                | DiskFault::Rollback
                | DiskFault::Damage(Damage::WalRot | Damage::UnreadableSector | Damage::Truncation)
        ) {
            self.damage.record_reverted_disk();
        }
        let extent = match fault {
            DiskFault::UncleanMove => return,
            DiskFault::Damage(Damage::WalRot | Damage::UnreadableSector | Damage::Truncation)
            | DiskFault::PartialRestore
                if self.plan.world.storage == StorageKind::Engine =>
            {
                Extent::AnyBlock
            }
            _ => Extent::Replicas,
        };
        self.damage.record_loss(&self.world, host, extent);
    }

    /// Cuts the power while the node records what it has found.
    fn interrupt_start(&mut self, host: NodeIndex) {
        self.world.start_node(host);
        let uptime = self.rng.draw_scale(from_micros(10), from_millis(5));
        self.run_for(uptime);
        self.world.cut_power(host);
    }

    /// Often so soon that the node takes part in the takeover that its crash causes.
    fn schedule_restart(&mut self, host: NodeIndex) {
        if self.rng.bool() {
            let outage = self.rng.draw_scale(from_millis(1), from_millis(300));
            self.repairs.push((self.world.get_time() + outage, Repair::Node(host)));
        } else {
            self.schedule_repair(Repair::Node(host));
        }
    }

    /// Keeps one or all of the other voters of `volume` from telling what they saw of `host`.
    fn delay_witnesses(&mut self, volume: VolumeIndex, host: NodeIndex) {
        let voters = self.world.get_config(volume).voters.iter();
        let mut witnesses: Vec<_> =
            voters.map(|voter| self.world.get_node_index(voter.node)).collect();
        witnesses.retain(|witness| *witness != host);
        let Some(&witness) = self.rng.choice(&witnesses) else { return };
        let repair = match self.rng.u32(..4) {
            0 => {
                self.world.set_paused(witness, true);
                Repair::Node(witness)
            }
            1 => {
                self.world.cut_power(witness);
                Repair::Node(witness)
            }
            2 => Repair::Rules(vec![self.world.cut_one_way(Action::Hold, &[witness], ANY)]),
            _ => Repair::Rules(vec![self.world.intercept(
                Action::Hold,
                &witnesses,
                &[host],
                |message| matches!(message, Message::WitnessReport { .. }),
            )]),
        };
        let delay = self.rng.draw_scale(from_millis(200), from_millis(6000));
        self.repairs.push((self.world.get_time() + delay, repair));
    }

    /// One failed read must cost nothing, so the damage log does not learn of it.
    fn fail_read(&mut self, host: NodeIndex) {
        if self.rng.bool() {
            self.world.crash(host);
            self.schedule_restart(host);
        }
        self.world.fail_read(host, self.rng.u64(..20));
    }

    fn fail_sync(&mut self, host: NodeIndex) {
        self.world.set_sync_failing(host, true);
        let duration = self.rng.draw_scale(from_millis(10), from_millis(1000));
        self.run_for(duration);
        self.world.set_sync_failing(host, false);
        // The engine repeats the writes, so only the model loses anything.
        if self.plan.world.storage == StorageKind::Model {
            self.record_damage(DiskFault::SyncError, host);
        }
    }

    /// A directory that is moved after a clean stop must cost nothing either.
    fn move_directory(&mut self, host: NodeIndex) {
        if self.world.is_running(host) {
            if self.world.shut_down(host) {
                self.world.copy_directory(host);
            }
            self.schedule_restart(host);
        }
    }

    /// The markers are rolled back too, so this needs witnesses that have saved the later stamps.
    fn roll_back_machine(&mut self, host: NodeIndex) {
        if self.plan.allows_overlapping_losses || !self.admit_state_loss() {
            return;
        }
        let Some(backup) = self.backups.remove(&host) else { return };
        self.world.crash(host);
        self.restore_nodes(&self.world.list_nodes().collect::<Vec<_>>());
        self.run_for(WITNESS_TIME);
        self.record_damage(DiskFault::Rollback, host);
        self.has_rolled_back_markers = true;
        self.world.restore_snapshot(backup);
        self.schedule_repair(Repair::Node(host));
    }

    /// Each block rots at most once.
    pub(super) fn draw_hot_block(&mut self) -> u64 {
        let first_block = self.rng.choice(&self.plan.regions).map_or(0, |blocks| blocks.start);
        first_block + self.rng.u64(..self.plan.workload.hot_block_count)
    }

    fn corrupt_block(&mut self, volume: VolumeIndex) {
        let block = self.draw_hot_block();
        let member = self.rng.draw_item(&self.world.get_config(volume).voters);
        if !self.damage.has_loss(Extent::Block(block)) {
            self.damage.record_block_loss(self.world.get_node_index(member.node), volume, block);
            let cut = self.draw_cut(volume);
            self.world.corrupt_block_at(member, block, cut);
        }
    }
}
