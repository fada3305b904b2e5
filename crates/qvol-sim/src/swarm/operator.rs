//! The operator of a randomized run: commands that may arrive late, and the rescue of a volume that
//! has lost its majority.

use std::time::Duration;

use qvol_core::{
    Call, CommandAction, CommandOutcome, DeleteCondition, HostCall, Member, REPLICA_COUNT,
    ReplicaAction, ReplicaCommand, ReplicaStatus, Reply, Storage, VolumeCall, VolumeId,
};

use super::{Repair, Run};
use crate::{NodeIndex, VolumeIndex, World, format_guest_id, from_millis, random::Draw};

const MAX_COMMAND_DELAY: Duration = from_millis(20_000);
/// Most operators give up sooner.
const MAX_COMMAND_TIMEOUT: Duration = from_millis(2000);
/// A takeover that is under way can change a replica between the two steps of a recover.
const MAX_RECOVER_ATTEMPT_COUNT: usize = 5;
/// The leases of a controller that has just lost its majority last a little longer.
const RECOVER_RETRY_DELAY: Duration = from_millis(1000);
const EXIT_PROOF_TIMEOUT: Duration = from_millis(5000);
/// A config change of the controller's own can come first.
const MAX_HANDOVER_ATTEMPT_COUNT: usize = 5;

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

    pub(super) fn run_volume_command(
        &mut self,
        volume: VolumeIndex,
        action: CommandAction,
    ) -> bool {
        let call = self.world.build_command(volume, action);
        self.run_command(call)
    }

    /// Sends the command at once, and waits up to `timeout`. Returns whether it is done.
    pub(super) fn run_prompt_command(
        &mut self,
        via: NodeIndex,
        volume: VolumeIndex,
        action: CommandAction,
        timeout: Duration,
    ) -> bool {
        let call = self.world.build_command(volume, action);
        let token = self.world.start_call(via, call);
        self.world.try_run_until(timeout, |world| world.get_call_result(token).is_some());
        self.world.get_call_result(token) == Some(&Ok(Reply::Outcome(CommandOutcome::Done)))
    }

    pub(super) fn build_handover(&mut self) -> CommandAction {
        CommandAction::Handover { guest_id: format_guest_id(self.allocate_label()) }
    }

    pub(super) fn run_handover(&mut self, volume: VolumeIndex) {
        let action = self.build_handover();
        self.run_volume_command(volume, action);
    }

    /// The earlier writers go on as zombies.
    pub(super) fn hand_over(&mut self, node: NodeIndex, volume: VolumeIndex) {
        self.run_handover(volume);
        self.add_second_writer(node, volume);
    }

    /// Frees the role of a healthy volume whose clients have all exited. Only a client whose exit no
    /// node can prove may need a handover.
    pub(super) fn free_role(&mut self, volume: VolumeIndex) {
        self.run_for(from_millis(200));
        let is_blocked = |world: &World| {
            let state = &world.get_config(volume).writer;
            let mut records = state.holders.iter().chain(state.get_successor_record());
            records.any(|it| it.client.get_process().is_none() || world.is_on_namesake(&it.client))
        };
        let has_holder = |world: &World| world.get_config(volume).writer.has_holder();
        self.world
            .try_run_until(EXIT_PROOF_TIMEOUT, |world| !has_holder(world) || is_blocked(world));
        for _ in 0..MAX_HANDOVER_ATTEMPT_COUNT {
            if is_blocked(&self.world) {
                let (via, action) = (self.draw_host(), self.build_handover());
                self.run_prompt_command(via, volume, action, EXIT_PROOF_TIMEOUT);
            }
        }
        assert!(!has_holder(&self.world), "an exited client keeps the role of volume{volume}");
    }

    pub(super) fn unfence_dead_clients(&mut self, volume: VolumeIndex) {
        let exited = self.world.history.list_exited_clients();
        let mut clients = Vec::from_iter(exited.map(|client| self.world.get_client_id(client)));
        // A TCP guest's restart has the identity of its predecessor.
        let running = self.writers[volume].iter().chain(&self.readers);
        let running = Vec::from_iter(running.map(|it| self.world.get_client_id(*it)));
        clients.retain(|client| !running.iter().any(|other| other.may_be(client)));
        clients.retain(|client| self.world.get_config(volume).writer.is_fenced(client));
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
        if is_deleted {
            // As each host's catalog agent would.
            let call = HostCall::ConfirmRecordedDeletions(vec![self.world.get_volume(volume).id]);
            for host in self.world.list_hosts() {
                let call = Call::Host(self.world.get_node_id(host), call.clone());
                self.repairs.push((self.world.get_time() + from_millis(500), Repair::Call(call)));
            }
        }
        if is_fencing && !is_deleted {
            self.add_writer(node, volume);
        } else if is_deleted && self.rng.draw_percent(70) {
            self.recreate_volume(volume);
        }
    }

    /// Creates the name of the deleted volume again. The other hosts' faults go on, so they may miss it.
    pub(super) fn recreate_volume(&mut self, deleted_volume: VolumeIndex) {
        let mut hosts = Vec::from_iter(self.world.list_hosts());
        self.rng.shuffle(&mut hosts);
        hosts.truncate(REPLICA_COUNT);
        self.restore_for_creation(&hosts);
        self.world.recreate_volume(deleted_volume, &hosts);
        self.add_clients_to_new_volumes();
    }

    pub(super) fn restore_for_creation(&mut self, hosts: &[NodeIndex]) {
        self.restore_nodes(hosts);
        // The engine notices free space at its next measurement.
        self.world.run_until(from_millis(10_000), |world| {
            hosts
                .iter()
                .filter_map(|host| world.get_storage(*host))
                .all(|disk| !disk.get_space().is_full)
        });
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
