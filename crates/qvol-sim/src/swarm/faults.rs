//! Injects one fault of a randomized run.

use std::{mem::discriminant, time::Duration};

use qvol_core::{BLOCK_SIZE, Channel, Message, ReplicaRequest, VolumeCall};

use super::{Fault, Repair, Run};
use crate::{
    ANY, Access, Action, DiskConditions, LinkConditions, NodeIndex, RuleId, SECTOR_SIZE,
    VolumeIndex, from_millis, random::Draw,
};

/// Long enough for every peer to hear a heartbeat and to save the disk position in it.
const WITNESS_TIME: Duration = from_millis(3000);

impl Run {
    pub(super) fn inject_fault(&mut self, fault: Fault) {
        self.summary.fault_count += 1;
        let volume = self.rng.usize(self.world.list_volumes());
        // Faults on the controller's node cause takeovers, so it gets more than its share.
        let (node, host) = match self.rng.draw_percent(30) {
            true => (self.world.get_controller(volume), self.world.get_controller(volume)),
            false => (self.draw_node(), self.rng.usize(self.world.list_hosts())),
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
            Fault::Shutdown => self.apply_node_fault(node, |world| world.shut_down(node)),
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
            Fault::Wipe | Fault::Rollback | Fault::SyncError | Fault::MetadataRot => {
                self.inject_state_loss(fault, host)
            }
            Fault::BitRot => self.corrupt_block(volume),
            Fault::Burst => self.submit_burst(volume),
            Fault::Reconnect | Fault::ReplaceWriter | Fault::SecondWriter | Fault::Handover => {
                self.change_writer(fault, node, volume);
            }
            Fault::MoveReplica | Fault::AbortMove | Fault::Resize | Fault::Delete => {
                self.start_admin_call(fault, host, volume);
            }
            Fault::PublishCatalog => self.world.publish_catalog(),
        }
    }

    fn schedule_repair(&mut self, repair: Repair) {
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

    /// Whether no config that may still take effect has a replica that lost state. Until then a
    /// second such fault could destroy a majority, which the protocol does not promise to survive.
    fn is_redundant(&self) -> bool {
        self.world.list_volumes().all(|volume| {
            let committed_stamp = self.world.get_config(volume).stamp;
            let mut configs =
                self.world.list_configs(volume).filter(|config| config.stamp >= committed_stamp);
            configs.all(|config| {
                !self.untrusted_replicas.iter().any(|replica| config.has_member(*replica))
            })
        })
    }

    fn mark_untrusted(&mut self, host: NodeIndex) {
        let replicas =
            self.world.list_volumes().flat_map(|volume| self.world.list_replicas(volume, host));
        self.untrusted_replicas.extend(replicas.map(|member| member.replica));
    }

    fn inject_state_loss(&mut self, fault: Fault, mut host: NodeIndex) {
        if fault == Fault::Rollback && self.snapshot.is_none() {
            return self.snapshot = self.world.take_snapshot(host);
        }
        if !self.is_redundant() {
            return;
        }
        if let Some(snapshot) = self.snapshot.as_ref().filter(|_| fault == Fault::Rollback) {
            host = snapshot.get_node();
        }
        // These are detected only if the peers have witnessed a later state.
        if matches!(fault, Fault::Rollback | Fault::MetadataRot) {
            self.world.crash(host);
            self.restore_nodes(&self.world.list_nodes().collect::<Vec<_>>());
            self.run_for(WITNESS_TIME);
        }
        if !self.world.is_running(host) {
            return;
        }
        self.state_loss_count += 1;
        self.mark_untrusted(host);
        match fault {
            Fault::Wipe => self.apply_node_fault(host, |world| world.wipe_disk(host)),
            Fault::MetadataRot => self.apply_node_fault(host, |world| world.corrupt_metadata(host)),
            Fault::Rollback => {
                let snapshot = self.snapshot.take().expect("the snapshot was taken above");
                self.apply_node_fault(host, |world| world.restore_snapshot(snapshot));
            }
            _ => {
                self.world.set_sync_failing(host, true);
                let delay = self.rng.draw_scale(from_millis(10), from_millis(1000));
                self.run_for(delay);
                self.world.set_sync_failing(host, false);
                self.mark_untrusted(host);
            }
        }
    }

    /// Each block rots at most once, so that a good copy of every acknowledged write remains.
    fn corrupt_block(&mut self, volume: VolumeIndex) {
        let block = self.rng.u64(..self.plan.workload.hot_block_count);
        let member = self.rng.draw_item(&self.world.get_config(volume).voters);
        if !self.corrupt_blocks.contains(&(volume, block)) {
            self.world.corrupt_block(member, block);
            self.corrupt_blocks.push((volume, block));
        }
    }

    fn submit_burst(&mut self, volume: VolumeIndex) {
        const REQUEST_SECTORS: u64 = 1024;
        let client = self.rng.draw_item(&self.writers[volume]);
        let sector_count = self.plan.volume_bytes / SECTOR_SIZE;
        if self.world.get_pending_count(client) <= self.plan.workload.queue_depth {
            for start in (0..sector_count).step_by(REQUEST_SECTORS as usize) {
                self.world.submit(
                    client,
                    Access::Write,
                    start..sector_count.min(start + REQUEST_SECTORS),
                );
            }
        }
    }

    fn change_writer(&mut self, fault: Fault, node: NodeIndex, volume: VolumeIndex) {
        let writers = &mut self.writers[volume];
        if fault == Fault::Reconnect {
            let client = self.rng.draw_item(writers);
            let node = if self.rng.bool() { node } else { self.world.get_client_node(client) };
            return self.world.reconnect_client(client, node);
        }
        let kept_count = if fault == Fault::ReplaceWriter { 0 } else { writers.len().min(2) };
        writers
            .drain(..writers.len() - kept_count)
            .for_each(|client| self.world.remove_client(client));
        self.add_writer(node, volume);
        if fault == Fault::Handover {
            let to = Some(self.world.get_node_id(node)).filter(|_| self.rng.bool());
            let via = self.rng.usize(self.world.list_hosts());
            let command = qvol_core::Command {
                id: qvol_core::CommandId(self.rng.u64(..)),
                expected_stamp: self.world.get_config(volume).stamp,
                action: qvol_core::CommandAction::Handover { to, client: None },
            };
            self.world.start_volume_call(via, volume, VolumeCall::Command(command));
        }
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
            // The first volume stays, so that every run has one to check.
            Fault::Delete if volume > 0 && *self.deleted_volume.get_or_insert(volume) == volume => {
                VolumeCall::Command(qvol_core::Command {
                    id: qvol_core::CommandId(self.rng.u64(..)),
                    expected_stamp: config.stamp,
                    action: qvol_core::CommandAction::Delete(if self.rng.bool() {
                        qvol_core::DeleteCondition::NoWriteAfter(u64::MAX)
                    } else {
                        qvol_core::DeleteCondition::Unused
                    }),
                })
            }
            _ => VolumeCall::AbortMove,
        };
        self.world.start_volume_call(via, volume, call);
    }
}
