//! Administrative calls, and views of a volume that no single node has.

use std::{ops::Range, sync::Arc, time::Duration};

use qvol_core::{
    BlockContent, BlockRun, Call, CallError, CallResult, Command, CommandAction, CommandId,
    HostCall, HostStatus, LIVE_CUT, LogIndex, MAX_ENTRY_BLOCKS, Member, Progress, Query,
    QueryResult, ReplicaAction, ReplicaCondition, Reply, Storage, VolumeCall, VolumeConfig,
    VolumeLocation, VolumeStatus,
};

use super::{NodeIndex, VolumeIndex, World};
use crate::{from_millis, input::Input};

pub(super) const CALL_TIMEOUT: Duration = from_millis(10_000);

#[derive(Clone, Copy, Debug)]
pub struct CallToken(usize);

impl World {
    /// A call through a node that stops is never answered.
    pub fn start_call(&mut self, via: NodeIndex, call: Call) -> CallToken {
        let token = self.call_results.len();
        self.trace(format_args!("n{via} call {token} is {call:?}"));
        let tick = self.history.advance_tick();
        self.history.commands.record_call(token, &call, tick);
        if let Call::Host(_, HostCall::CommandReplica(command)) = &call
            && command.action == ReplicaAction::Discard
        {
            self.ledger.allow_deletion(command.expected.replica);
        }
        if self.is_running(via) {
            self.machines[via].unanswered_calls.insert(token);
        }
        self.call_results.push(None);
        self.push_input(via, Input::Call(token as u64, call, CALL_TIMEOUT));
        CallToken(token)
    }

    /// Returns a command whose caller has just read the volume's committed config.
    pub fn build_command(&mut self, volume: VolumeIndex, action: CommandAction) -> Call {
        let (id, config) = (CommandId(self.rng.u64(..)), self.get_config(volume));
        let command = Command { id, expected_version: config.version, action };
        Call::Volume(VolumeLocation::from(&**config), VolumeCall::Command(command))
    }

    /// Tells the checks that the operator has issued `call`, which may start much later.
    pub fn record_command(&mut self, call: &Call) {
        let tick = self.history.advance_tick();
        self.history.commands.record_command(call, tick);
    }

    pub(super) fn handle_call_result(&mut self, node: NodeIndex, token: usize, result: CallResult) {
        self.trace(format_args!("n{node} call {token} returns {result:?}"));
        if let Ok(Reply::Outcome(outcome)) = &result {
            let tick = self.history.advance_tick();
            self.history.commands.record_outcome(token, outcome, tick);
        }
        self.machines[node].unanswered_calls.remove(&token);
        assert!(
            self.call_results[token].replace(result).is_none(),
            "call {token} was answered twice"
        );
    }

    pub fn has_unanswered_calls(&self) -> bool {
        self.machines.iter().any(|machine| !machine.unanswered_calls.is_empty())
    }

    pub fn start_volume_call(
        &mut self,
        via: NodeIndex,
        volume: VolumeIndex,
        call: VolumeCall,
    ) -> CallToken {
        let location = VolumeLocation::from(&**self.get_config(volume));
        self.start_call(via, Call::Volume(location, call))
    }

    pub fn get_call_result(&self, token: CallToken) -> Option<&CallResult> {
        self.call_results[token.0].as_ref()
    }

    pub fn wait_for_call(&mut self, token: CallToken) -> CallResult {
        self.try_run_until(CALL_TIMEOUT * 2, |world| world.get_call_result(token).is_some());
        self.get_call_result(token).cloned().unwrap_or(Err(CallError::Timeout))
    }

    pub fn call_host(&mut self, node: NodeIndex, call: HostCall) -> CallResult {
        let token = self.start_call(node, Call::Host(self.get_node_id(node), call));
        self.wait_for_call(token)
    }

    /// Makes `node` admit no new replica. The other hosts learn of that by gossip.
    pub fn drain_host(&mut self, node: NodeIndex) {
        let mut policy = qvol_core::ClusterPolicy::default();
        policy.set_draining(self.get_node_id(node), true, 1);
        self.call_host(node, HostCall::MergePolicy(policy.into())).expect("the host is running");
    }

    pub fn call_volume(
        &mut self,
        via: NodeIndex,
        volume: VolumeIndex,
        call: VolumeCall,
    ) -> CallResult {
        let token = self.start_volume_call(via, volume, call);
        self.wait_for_call(token)
    }

    #[track_caller]
    pub fn get_host_status(&mut self, node: NodeIndex) -> HostStatus {
        match self.call_host(node, HostCall::GetStatus) {
            Ok(Reply::Host(status)) => *status,
            other => panic!("the status call to n{node} returned {other:?}"),
        }
    }

    pub fn get_volume_status(
        &mut self,
        via: NodeIndex,
        volume: VolumeIndex,
    ) -> Option<VolumeStatus> {
        match self.call_volume(via, volume, VolumeCall::GetStatus) {
            Ok(Reply::Volume(status)) => Some(*status),
            _ => None,
        }
    }

    /// Returns the newest config that is durable on a quorum, whether or not any node knows that.
    pub fn get_config(&self, volume: VolumeIndex) -> &Arc<VolumeConfig> {
        self.ledger.get_committed_config(self.volumes[volume].id).expect("the volume was created")
    }

    /// Returns every config that any replica has saved, in version order.
    pub fn list_configs(&self, volume: VolumeIndex) -> impl Iterator<Item = &Arc<VolumeConfig>> {
        self.ledger.list_configs(self.volumes[volume].id)
    }

    /// Before the first takeover, this is the first voter's node.
    pub fn get_controller(&self, volume: VolumeIndex) -> NodeIndex {
        let config = self.get_config(volume);
        let epoch = Some(config.version.epoch).filter(|epoch| epoch.number > 0);
        self.get_node_index(epoch.map_or(config.voters[0].node, |epoch| epoch.node))
    }

    /// Returns the config that `member` has adopted, if its host is running and it still votes.
    pub fn get_adopted_config(&self, member: Member) -> Option<&Arc<VolumeConfig>> {
        let record = self.get_member_storage(member)?.records.get(&member.replica)?;
        record.config.as_ref().filter(|_| record.condition == ReplicaCondition::Intact)
    }

    /// Returns the volume's replicas on `node`, members or not. A stopped node has none.
    pub fn list_replicas(&self, volume: VolumeIndex, node: NodeIndex) -> Vec<Member> {
        let list_on_disk = |slot| {
            let records = self.get_slot_storage(node, slot).into_iter().flat_map(|it| &it.records);
            let records = records.filter(|(_, record)| record.volume == self.volumes[volume].id);
            records.map(move |(replica, _)| Member {
                slot,
                ..Member::new(*replica, self.get_node_id(node))
            })
        };
        self.list_slots(node).into_iter().flat_map(list_on_disk).collect()
    }

    /// Whether `member` has no config yet.
    pub fn is_pending(&self, member: Member) -> bool {
        let storage = self.get_member_storage(member);
        storage
            .and_then(|storage| storage.records.get(&member.replica))
            .is_some_and(|record| record.config.is_none())
    }

    pub fn get_progress(&self, member: Member) -> Option<&Progress> {
        self.get_member_storage(member)?.get_progress(member.replica)
    }

    pub fn get_allocated_bytes(&self, member: Member) -> Option<u64> {
        Some(self.get_member_storage(member)?.get_allocated_bytes(member.replica))
    }

    pub fn get_tail(&self, member: Member) -> Vec<qvol_core::Entry> {
        let storage = self.get_member_storage(member);
        storage.map_or_else(Vec::new, |storage| storage.get_tail(member.replica))
    }

    /// Reads the first `block_count` blocks from a replica's storage, and returns one run for each.
    pub fn inspect_blocks(&mut self, member: Member, block_count: u64) -> Vec<BlockRun> {
        self.inspect_range_at(member, 0..block_count, LIVE_CUT)
    }

    /// As [`Self::inspect_blocks`], for the versions that are visible at `cut`.
    pub fn inspect_range_at(
        &mut self,
        member: Member,
        range: Range<u64>,
        cut: LogIndex,
    ) -> Vec<BlockRun> {
        let mut blocks = Vec::new();
        for start in range.clone().step_by(MAX_ENTRY_BLOCKS as usize) {
            let query = Query::new_blocks(start..range.end.min(start + MAX_ENTRY_BLOCKS), cut);
            let storage =
                self.get_member_storage_mut(member).expect("the replica's host is running");
            storage.start_inspection(member.replica, query);
            self.run_until(CALL_TIMEOUT, |world| {
                world.get_member_storage(member).is_some_and(|storage| storage.inspection.is_some())
            });
            match self.get_member_storage(member).and_then(|storage| storage.inspection.as_ref()) {
                Some(Ok(QueryResult::Blocks(runs))) => {
                    blocks.extend(runs.iter().flat_map(split_run))
                }
                other => panic!("reading {member:?} returned {other:?}"),
            }
        }
        blocks
    }
}

/// Storage may keep a block of zero bytes as data or as a hole, so both become holes here.
fn split_run(run: &BlockRun) -> impl Iterator<Item = BlockRun> {
    run.get_blocks().map(|block| {
        let mut single = run.slice(block..block + 1);
        if matches!(&single.content, BlockContent::Data(data) if data.bytes.iter().all(|byte| *byte == 0)) {
            single.content = BlockContent::Zero;
        }
        single
    })
}
