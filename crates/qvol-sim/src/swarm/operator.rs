//! The operator of a randomized run: commands that may arrive late, and the rescue of a volume that
//! has lost its majority.

use std::time::Duration;

use qvol_core::{
    Call, CommandAction, CommandOutcome, DeleteCondition, HostCall, Member, REPLICA_COUNT,
    ReplicaAction, ReplicaCommand, ReplicaStatus, Reply, Storage, VolumeCall, VolumeId,
};

use super::{Repair, Run};
use crate::{NodeIndex, VolumeIndex, from_millis, random::Draw};

const MAX_COMMAND_DELAY: Duration = from_millis(20_000);
/// Most operators give up sooner.
const MAX_COMMAND_TIMEOUT: Duration = from_millis(2000);
/// A takeover that is under way can change a replica between the two steps of a recover.
const MAX_RECOVER_ATTEMPT_COUNT: usize = 5;
/// The leases of a controller that has just lost its majority last a little longer.
const RECOVER_RETRY_DELAY: Duration = from_millis(1000);

fn build_cancellation(mut call: Call) -> Call {
    match &mut call {
        Call::Volume(_, VolumeCall::Command(command)) => command.action = CommandAction::Cancel,
        Call::Host(_, HostCall::CommandReplica(command)) => command.is_cancelled = true,
        _ => unreachable!("{call:?} is no command"),
    }
    call
}

impl Run {
    /// Sends `call` now, late, or both, as a paused node would. Returns whether it is done by the
    /// time that the operator gives up, and perhaps cancels it.
    fn run_command(&mut self, call: Call) -> bool {
        self.world.record_command(&call);
        let is_delayed = self.rng.draw_percent(40);
        if is_delayed || self.rng.draw_percent(30) {
            let delay = self.rng.draw_scale(from_millis(10), MAX_COMMAND_DELAY);
            self.repairs.push((self.world.get_time() + delay, Repair::Call(call.clone())));
        }
        let via = self.draw_host();
        let token = (!is_delayed).then(|| self.world.start_call(via, call.clone()));
        let timeout = self.rng.draw_scale(from_millis(1), MAX_COMMAND_TIMEOUT);
        self.run_until(timeout, |world| {
            token.and_then(|token| world.get_call_result(token)).is_some()
        });
        if let Some(result) = token.and_then(|token| self.world.get_call_result(token)) {
            return *result == Ok(Reply::Outcome(CommandOutcome::Done));
        }
        if self.rng.bool() {
            let via = self.draw_host();
            self.world.start_call(via, build_cancellation(call));
        }
        false
    }

    fn run_volume_command(&mut self, volume: VolumeIndex, action: CommandAction) -> bool {
        let call = self.world.build_command(volume, action);
        self.run_command(call)
    }

    /// To a new writer, or back to an earlier one, which may be fenced.
    pub(super) fn hand_over(&mut self, node: NodeIndex, volume: VolumeIndex) {
        let successor = match self.rng.bool() {
            true => self.add_second_writer(node, volume),
            false => self.draw_writer(volume),
        };
        let to = self.world.get_node_id(self.world.get_client_node(successor));
        let to = Some(to).filter(|_| self.rng.bool());
        let client = Some(self.world.get_client_id(successor)).filter(|_| self.rng.bool());
        if self.run_volume_command(volume, CommandAction::Handover { to, client }) {
            // A fenced connection may keep failing.
            self.world.reconnect_client(successor, self.world.get_client_node(successor));
        }
    }

    pub(super) fn unfence_dead_clients(&mut self, volume: VolumeIndex) {
        let exited = self.world.history.list_exited_clients();
        let mut clients = Vec::from_iter(exited.map(|client| self.world.get_client_id(client)));
        clients.retain(|client| self.world.get_config(volume).is_fenced(client));
        if !clients.is_empty() {
            self.run_volume_command(volume, CommandAction::Unfence(clients));
        }
    }

    pub(super) fn delete_volume(&mut self, node: NodeIndex, volume: VolumeIndex) {
        let replicas =
            self.world.list_hosts().flat_map(|host| self.world.list_replicas(volume, host));
        let commit_indexes =
            replicas.filter_map(|member| Some(self.world.get_progress(member)?.commit_index));
        let pending = DeleteCondition::NoWriteAfter(commit_indexes.max().unwrap_or(0));
        let (unforced, forced) = (DeleteCondition::Unused, DeleteCondition::NoWriter);
        let condition = self.rng.draw_item(&[unforced, forced, forced, pending]);
        // Without the fence, as if the writer had come after it.
        let is_fencing = condition == forced && self.rng.draw_percent(70);
        let is_deleted = (!is_fencing
            || self.run_volume_command(volume, CommandAction::FenceWriter))
            && self.run_volume_command(volume, CommandAction::Delete(condition));
        if is_fencing && !is_deleted {
            self.add_writer(node, volume, None);
        } else if is_deleted && self.rng.draw_percent(70) {
            self.recreate_volume(volume);
        }
    }

    /// Creates the name of the deleted volume again. The other hosts' faults go on, so they may miss it.
    pub(super) fn recreate_volume(&mut self, deleted_volume: VolumeIndex) {
        let mut hosts = Vec::from_iter(self.world.list_hosts());
        self.rng.shuffle(&mut hosts);
        hosts.truncate(REPLICA_COUNT);
        self.restore_nodes(&hosts);
        // The engine notices free space at its next measurement.
        self.world.run_until(from_millis(10_000), |world| {
            hosts
                .iter()
                .filter_map(|host| world.get_storage(*host))
                .all(|disk| !disk.get_space().is_full)
        });
        self.world.recreate_volume(deleted_volume, &hosts);
        self.add_clients_to_new_volumes();
    }

    /// Recovers from any replica, whether or not its volume needs that. Often its host is cut off
    /// first, so that the old majority lives on.
    pub(super) fn start_recovery(&mut self, volume: VolumeIndex) {
        let member = self.rng.draw_item(&self.world.get_config(volume).voters);
        let host = self.world.get_node_index(member.node);
        let Some(source) = self.list_copies(volume, host).pop() else { return };
        if self.rng.draw_percent(70) {
            let rules = self.world.partition(&[host], crate::ANY);
            let outage = self.rng.draw_scale(from_millis(1000), from_millis(8000));
            self.repairs.push((self.world.get_time() + outage, Repair::Rules(rules.into())));
            self.run_for(from_millis(10));
        }
        let source = self.list_copies(volume, host).pop().unwrap_or(source);
        let call = self.build_recovery(host, &source);
        // The source leaves its volume at an unknown time, and is then the only copy of another.
        self.damage.record_recovery(volume);
        if self.rng.bool() {
            self.world.start_call(host, call.clone());
        }
        self.run_command(call);
    }

    /// Lets the replicas of a host vote again if its directory was copied, and has lost nothing.
    pub(super) fn declare_copy_exact(&mut self, host: NodeIndex) {
        if self.damage.has_lost_nothing(host)
            && let Some(boot_number) = self.world.get_boot_number(host)
        {
            let call = Call::Host(
                self.world.get_node_id(host),
                HostCall::DeclareCopyExact { boot_number },
            );
            let delay = self.rng.draw_scale(from_millis(1), from_millis(500));
            self.repairs.push((self.world.get_time() + delay, Repair::Call(call)));
        }
    }

    /// Recovers a volume that has no majority although everything runs, unless no copy is left.
    pub(super) fn rescue_volume(&mut self, volume: VolumeIndex) {
        self.damage.record_recovery(volume);
        self.abandoned_volumes.push(volume);
        for _ in 0..MAX_RECOVER_ATTEMPT_COUNT {
            let mut copies = Vec::new();
            for host in self.world.list_hosts() {
                copies.extend(self.list_copies(volume, host).into_iter().map(|copy| (host, copy)));
            }
            let Some((host, source)) = self.rng.choice(copies) else { return };
            let (call, via) = (self.build_recovery(host, &source), self.draw_host());
            let token = self.world.start_call(via, call);
            if self.world.wait_for_call(token) == Ok(Reply::Outcome(CommandOutcome::Done)) {
                return self.add_clients_to_new_volumes();
            }
            self.run_for(RECOVER_RETRY_DELAY);
        }
        panic!("volume{volume} has no majority, and cannot be recovered");
    }

    fn build_recovery(&mut self, host: NodeIndex, source: &ReplicaStatus) -> Call {
        let action = ReplicaAction::recover_as(VolumeId(self.rng.u64(..)));
        let command = ReplicaCommand { expected: source.version, action, is_cancelled: false };
        Call::Host(self.world.get_node_id(host), HostCall::CommandReplica(command))
    }

    /// Returns the volume's replicas on `host` that have a config and data, if the host answers soon.
    fn list_copies(&mut self, volume: VolumeIndex, host: NodeIndex) -> Vec<ReplicaStatus> {
        let call = HostCall::ListCopies(self.world.get_volume(volume).id);
        let token = self.world.start_call(host, Call::Host(self.world.get_node_id(host), call));
        self.run_until(from_millis(200), |world| world.get_call_result(token).is_some());
        let Some(Ok(Reply::Copies(copies))) = self.world.get_call_result(token) else {
            return Vec::new();
        };
        let node = self.world.get_node_id(host);
        let has_data = |copy: &ReplicaStatus| {
            self.world.get_progress(Member::new(copy.replica, node)).is_some()
        };
        copies
            .replicas
            .iter()
            .filter(|copy| copy.config.is_some() && has_data(copy))
            .cloned()
            .collect()
    }
}
