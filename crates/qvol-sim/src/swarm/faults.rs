//! Injects one fault of a randomized run.

use std::{mem::discriminant, ops::Range};

use qvol_core::{BLOCK_SIZE, Channel, Message, ReplicaRequest, VolumeCall};

use super::{Fault, Repair, Run, damage::Extent};
use crate::{
    ANY, Access, Action, DiskConditions, LinkConditions, NodeIndex, RuleId, SECTOR_SIZE,
    VolumeIndex, from_millis, history::get_sectors, random::Draw,
};

impl Run {
    pub(super) fn inject_fault(&mut self, fault: Fault) {
        let volume = self.draw_volume();
        // Faults on the controller's node cause takeovers, so it gets more than its share.
        let (node, host) = match self.rng.draw_percent(30) {
            true => (self.world.get_controller(volume), self.world.get_controller(volume)),
            false => (self.draw_node(), self.draw_host()),
        };
        self.world.trace(format_args!("FAULT {fault:?}"));
        let disk = DiskConditions::default();
        match fault {
            Fault::Crash => self.apply_node_fault(node, |world| world.crash(node)),
            Fault::PowerLoss => self.apply_node_fault(node, |world| world.cut_power(node)),
            Fault::MassPowerLoss => {
                let hosts = if self.rng.bool() {
                    self.world.list_hosts().collect()
                } else {
                    self.draw_node_subset()
                };
                hosts
                    .into_iter()
                    .for_each(|host| self.apply_node_fault(host, |world| world.cut_power(host)));
            }
            Fault::Shutdown => self.apply_node_fault(node, |world| _ = world.shut_down(node)),
            Fault::Pause => self.apply_node_fault(node, |world| world.set_paused(node, true)),
            Fault::CpuStarvation => {
                let poll_time = self.rng.draw_scale(from_millis(1), from_millis(1000));
                self.apply_node_fault(node, |world| world.set_poll_time(node, Some(poll_time)));
            }
            Fault::SlowDisk => {
                let latency = self.rng.draw_scale(from_millis(1), from_millis(1000));
                self.apply_disk_fault(host, DiskConditions { latency, ..disk });
            }
            Fault::StalledDisk => {
                self.apply_disk_fault(host, DiskConditions { is_stalled: true, ..disk })
            }
            Fault::HungShard => {
                if self.rng.draw_percent(30) {
                    self.world.crash(host);
                    self.world.start_node(host);
                }
                self.apply_node_fault(host, |world| world.set_shard_hung(host, true));
            }
            Fault::FullDisk => {
                self.apply_disk_fault(host, DiskConditions { is_full: true, ..disk })
            }
            Fault::Isolation => self.partition(&[node], ANY),
            Fault::Partition => {
                let (left, right) = (self.draw_node_subset(), self.draw_node_subset());
                self.partition(&left, &right);
            }
            Fault::SelectiveLoss => self.intercept_selectively(),
            Fault::LostEntries => {
                let (mut rng, percent) = (self.rng.fork(), self.rng.draw_item(&[5, 30, 70]));
                self.intercept_until_repair(Action::Drop, move |message| {
                    matches!(message, Message::ToReplica(_, ReplicaRequest::Append { .. }))
                        && rng.draw_percent(percent)
                });
            }
            Fault::BlockedResync => {
                let action = self.rng.draw_item(&[Action::Drop, Action::Hold]);
                self.intercept_until_repair(action, |message| {
                    message.get_channel() == Channel::Resync
                });
            }
            Fault::Flapping => self.flap_links(node),
            Fault::LinkReset => self.world.reset_links(node),
            Fault::BadLinks => self.degrade_links(),
            Fault::Burst => self.submit_burst(volume),
            Fault::LargeZeroing => self.submit_large_zeroing(volume),
            Fault::Reconnect => {
                let client = self.draw_writer(volume);
                self.reconnect_writer(client, node);
            }
            Fault::ReplaceWriter => self.replace_writers(node, volume),
            Fault::SecondWriter => self.add_second_writer(node, volume),
            Fault::Migration => self.migrate_writer(node, volume),
            Fault::LateFirstWrites => self.hold_first_writes(node, volume),
            Fault::LateWrites => self.hold_writer(node, volume, false),
            Fault::SilentClient => self.hold_writer(node, volume, true),
            Fault::Handover => self.hand_over(node, volume),
            Fault::Unfence => self.unfence_dead_clients(volume),
            Fault::Delete => self.delete_volume(node, volume),
            Fault::Recover if self.plan.allows_overlapping_losses => self.start_recovery(volume),
            Fault::Namesake if self.plan.allows_overlapping_losses => self.add_namesake(volume),
            Fault::Recover | Fault::Namesake => {}
            Fault::MoveReplica | Fault::AbortMove | Fault::Resize => {
                self.start_admin_call(fault, host, volume);
            }
            Fault::PublishCatalog => self.world.publish_catalog(),
        }
    }

    pub(super) fn schedule_repair(&mut self, repair: Repair) {
        let outage = self.rng.draw_scale(self.plan.max_outage / 256, self.plan.max_outage);
        self.repairs.push((self.world.get_time() + outage, repair));
    }

    fn apply_node_fault(&mut self, node: NodeIndex, apply_fault: impl FnOnce(&mut crate::World)) {
        apply_fault(&mut self.world);
        self.schedule_repair(Repair::Node(node));
    }

    fn apply_disk_fault(&mut self, host: NodeIndex, conditions: DiskConditions) {
        self.apply_node_fault(host, |world| world.set_disk_conditions(host, conditions));
    }

    fn draw_node_subset(&mut self) -> Vec<NodeIndex> {
        let first = self.draw_node();
        self.world.list_nodes().filter(|node| *node == first || self.rng.draw_percent(30)).collect()
    }

    fn cut_links(&mut self, left: &[NodeIndex], right: &[NodeIndex]) -> Vec<RuleId> {
        let action = self.rng.draw_item(&[Action::Drop, Action::Hold]);
        let directions = [(left, right), (right, left)];
        let directions = self.rng.draw_item(&[
            &directions[..],
            &directions[..],
            &directions[..1],
            &directions[1..],
        ]);
        directions.iter().map(|(from, to)| self.world.cut_one_way(action, from, to)).collect()
    }

    fn partition(&mut self, left: &[NodeIndex], right: &[NodeIndex]) {
        let rules = self.cut_links(left, right);
        self.schedule_repair(Repair::Rules(rules));
    }

    fn add_namesake(&mut self, volume: VolumeIndex) {
        let writer = self.draw_writer(volume);
        let host = Some(self.world.get_client_node(writer));
        let host = host.filter(|node| self.world.list_hosts().contains(node)).unwrap_or(0);
        let Some(namesake) = self.world.add_namesake(host) else { return };
        // Its replicas count as lost now, and those of the new machine once that is retired.
        self.damage.record_overlap();
        self.damage.record_loss(&self.world, host, Extent::Replicas);
        self.damage.record_loss(&self.world, namesake, Extent::Replicas);
        let is_paused = self.rng.bool();
        self.apply_node_fault(host, |world| {
            if is_paused { world.set_paused(host, true) } else { world.crash(host) }
        });
        self.add_writer(namesake, volume);
    }

    fn flap_links(&mut self, node: NodeIndex) {
        let others = if self.rng.bool() { self.draw_node_subset() } else { ANY.to_vec() };
        let period = self.rng.draw_scale(from_millis(20), from_millis(1500));
        for _ in 0..self.rng.u32(2..6) {
            let rules = self.cut_links(&[node], &others);
            self.run_for(period);
            self.world.remove_rules(&rules);
            let up_time = self.rng.draw_duration(period);
            self.run_for(up_time);
        }
    }

    /// Intercepts one channel, or the kind of the message that follows `skip_count` others.
    fn intercept_selectively(&mut self) {
        let channel =
            self.rng.draw_item(&[Some(Channel::Control), Some(Channel::Data), None, None, None]);
        let mut skip_count = self.rng.u32(..30);
        let mut chosen_kind = None;
        let filter = move |message: &Message| {
            let kind = (
                discriminant(message),
                if let Message::ToReplica(_, request) = message {
                    Some(discriminant(request))
                } else {
                    None
                },
                if let Message::FromReplica(_, reply) = message {
                    Some(discriminant(reply))
                } else {
                    None
                },
            );
            skip_count = skip_count.saturating_sub(1);
            match channel {
                Some(channel) => message.get_channel() == channel,
                None => skip_count == 0 && *chosen_kind.get_or_insert(kind) == kind,
            }
        };
        let action = self.rng.draw_item(&[Action::Drop, Action::Hold, Action::Duplicate]);
        self.intercept_until_repair(action, filter);
    }

    fn intercept_until_repair(
        &mut self,
        action: Action,
        filter: impl FnMut(&Message) -> bool + 'static,
    ) {
        let [senders, receivers] =
            [(); 2].map(|()| if self.rng.bool() { self.draw_node_subset() } else { ANY.to_vec() });
        let rule = self.world.intercept(action, &senders, &receivers, filter);
        self.schedule_repair(Repair::Rules(vec![rule]));
    }

    fn degrade_links(&mut self) {
        let [loss_percent, duplicate_percent, delay_percent] =
            [(); 3].map(|()| self.rng.draw_item(&[0, 2, 10, 30]));
        self.world.link_conditions = LinkConditions {
            loss_percent,
            duplicate_percent,
            delay_percent,
            max_delay: from_millis(self.rng.draw_item(&[10, 500, 4000])),
            bytes_per_second: self.rng.draw_item(&[10_000_000, self.plan.links.bytes_per_second]),
            ..self.plan.links
        };
        self.world.trace(format_args!("{:?}", self.world.link_conditions));
        self.schedule_repair(Repair::Links);
    }

    /// Returns the sectors of a region of a sparse volume, or else all.
    fn draw_region(&mut self) -> Range<u64> {
        let sector_count = self.plan.volume_bytes / SECTOR_SIZE;
        let region = self.rng.choice(&self.plan.regions);
        region.map_or(0..sector_count, |blocks| get_sectors(blocks, sector_count))
    }

    fn submit_burst(&mut self, volume: VolumeIndex) {
        const REQUEST_SECTORS: u64 = 1024;
        let client = self.draw_writer(volume);
        let sectors = self.draw_region();
        if self.world.get_pending_count(client) <= self.plan.workload.queue_depth {
            for start in sectors.clone().step_by(REQUEST_SECTORS as usize) {
                let end = sectors.end.min(start + REQUEST_SECTORS);
                self.world.submit(client, Access::Write, start..end);
            }
        }
    }

    fn submit_large_zeroing(&mut self, volume: VolumeIndex) {
        const MAX_REQUEST_SECTORS: u64 = u32::MAX as u64 / SECTOR_SIZE;
        let client = self.draw_writer(volume);
        let sectors = self.draw_region();
        let end = self.rng.u64(sectors) + 1;
        self.world.submit(client, Access::Zero, end.saturating_sub(MAX_REQUEST_SECTORS)..end);
    }

    fn start_admin_call(&mut self, fault: Fault, via: NodeIndex, volume: VolumeIndex) {
        let config = self.world.get_config(volume);
        let call = match fault {
            Fault::MoveReplica => {
                let to = self.world.get_node_id(self.rng.usize(self.world.list_hosts()));
                let from = self.rng.draw_item(&config.voters).node;
                VolumeCall::Move { from, to: Some(to).filter(|_| self.rng.bool()) }
            }
            Fault::Resize => {
                let growth = self.rng.draw_item(&[SECTOR_SIZE, BLOCK_SIZE as u64]);
                VolumeCall::Resize { size_bytes: config.size_bytes + growth }
            }
            _ => VolumeCall::AbortMove,
        };
        self.world.start_volume_call(via, volume, call);
    }
}
