//! Passes the calls that change a disk to the local shards that they concern, and collects the replies.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use super::local_shards::LocalShards;
use crate::{
    CallError, CallResult, Endpoint, HostCall, Message, Reply, Slot, VolumeId, context::Context,
    timing::RETRANSMIT_INTERVAL,
};

/// Further calls are dropped, and their callers repeat them.
const MAX_CALL_COUNT: usize = 1 << 15;
/// A caller that has not repeated its call for this many intervals has given up.
const MAX_MISSED_RETRANSMISSION_COUNT: u32 = 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Caller {
    pub endpoint: Endpoint,
    pub token: u64,
    /// Set if the call is a [`Message::AllocateReplica`] for this volume.
    pub allocating_volume: Option<VolumeId>,
}

impl Caller {
    fn send_result(self, context: &mut Context, result: CallResult) {
        let Self { endpoint, token, allocating_volume } = self;
        let message = match (allocating_volume, result) {
            (None, result) => Message::CallReply { token, result },
            (Some(volume), Ok(Reply::Replica(member))) => {
                Message::ReplicaAllocated { volume, token, result: Ok(member) }
            }
            (Some(volume), Err(error)) => {
                Message::ReplicaAllocated { volume, token, result: Err(error.to_string()) }
            }
            (Some(_), Ok(_)) => return,
        };
        context.send(endpoint, message);
    }
}

#[derive(Clone, Debug)]
struct ForwardedCall {
    caller: Caller,
    unanswered: BTreeSet<Slot>,
    repeated_at: Duration,
}

/// A call for a silent shard gets no answer, because the shard may still run it.
#[derive(Clone, Debug, Default)]
pub(super) struct ShardCalls {
    by_token: BTreeMap<u64, ForwardedCall>,
    tokens: BTreeMap<Caller, u64>,
}

impl ShardCalls {
    pub fn forward_call(
        &mut self,
        context: &mut Context,
        shards: &LocalShards,
        caller: Caller,
        call: &HostCall,
    ) {
        if !self.tokens.contains_key(&caller) {
            let unanswered = match choose_slots(context, shards, call) {
                Ok(slots) if slots.is_empty() || self.tokens.len() >= MAX_CALL_COUNT => return,
                Ok(slots) => slots,
                Err(error) => return caller.send_result(context, Err(error)),
            };
            let token = context.allocate_token();
            self.tokens.insert(caller, token);
            let repeated_at = context.now;
            self.by_token.insert(token, ForwardedCall { caller, unanswered, repeated_at });
        }
        let token = self.tokens[&caller];
        let Some(forwarded) = self.by_token.get_mut(&token) else { return };
        forwarded.repeated_at = context.now;
        for slot in &forwarded.unanswered {
            let message = Message::CallHost { token, call: call.clone() };
            context.send(Endpoint::shard(context.id, *slot), message);
        }
    }

    /// Answers the caller with the first error, or else with the last shard's reply.
    pub fn handle_reply(
        &mut self,
        context: &mut Context,
        slot: Slot,
        token: u64,
        result: CallResult,
    ) {
        let Some(forwarded) = self.by_token.get_mut(&token) else { return };
        forwarded.unanswered.remove(&slot);
        if result.is_err() || forwarded.unanswered.is_empty() {
            let caller = forwarded.caller;
            self.by_token.remove(&token);
            self.tokens.remove(&caller);
            caller.send_result(context, result);
        }
    }

    pub fn remove_abandoned(&mut self, context: &Context) {
        let timeout = RETRANSMIT_INTERVAL * MAX_MISSED_RETRANSMISSION_COUNT;
        for (_, forwarded) in
            self.by_token.extract_if(.., |_, call| context.get_elapsed(call.repeated_at) > timeout)
        {
            self.tokens.remove(&forwarded.caller);
        }
    }
}

/// Returns the shards that must answer `call`. With none, the caller has to repeat it.
fn choose_slots(
    context: &Context,
    shards: &LocalShards,
    call: &HostCall,
) -> Result<BTreeSet<Slot>, CallError> {
    let refuse = |reason| {
        let host = context.directory.get_host_name(context.id);
        Err(CallError::Refused(format!("host {host} {reason}")))
    };
    if shards.list_slots().next().is_none() {
        return refuse("has no disk");
    }
    let find_pending =
        |volume| shards.find_slots(|it| it.status.volume == volume && it.status.config.is_none());
    let slots = match call {
        HostCall::CreateReplica { volume, .. } => {
            let pending = find_pending(*volume).pop_first();
            if pending.is_none() && context.is_stopping {
                return refuse("is draining or stopping");
            }
            let disks = shards.list_running_disks(context);
            let emptiest = disks.max_by_key(|(_, it)| (!it.space.is_full, it.space.free_bytes));
            return Ok(pending.or(emptiest.map(|(slot, _)| slot)).into_iter().collect());
        }
        HostCall::ActivateVolume(config) => {
            let own_voters = config.voters.iter().filter(|voter| voter.node == context.id);
            let slots = own_voters.map(|voter| voter.slot).chain(find_pending(config.volume));
            slots.filter(|slot| shards.list_slots().any(|own| own == *slot)).collect()
        }
        HostCall::DiscardPendingReplica(volume) => find_pending(*volume),
        HostCall::TombstoneVolume(volume) => shards.find_slots(|it| it.status.volume == *volume),
        HostCall::ConfirmRecordedDeletions(volumes) => shards.find_unrecorded_slots(volumes),
        HostCall::StartScrub(volume) => {
            shards.find_slots(|it| it.status.volume == *volume && it.is_intact)
        }
        HostCall::CommandReplica(command) => {
            shards.find_slots(|it| it.status.replica == command.expected.replica)
        }
        HostCall::DeclareCopyExact { boot_number } => {
            let disks = shards.list_disks().filter(|(_, disk)| disk.boot_number == *boot_number);
            disks.map(|(slot, _)| slot).collect()
        }
        _ => BTreeSet::new(),
    };
    // Only all shards together can say that the host has nothing of the kind.
    Ok(if slots.is_empty() { shards.list_slots().collect() } else { slots })
}
