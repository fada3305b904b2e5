//! Passes the calls that change a disk to the local shards that they concern, and collects the replies.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use super::local_shards::LocalShards;
use crate::{
    CallError, CallResult, Endpoint, HostCall, MAX_HOST_REPLICA_COUNT, Message, Reply, ShardState,
    Slot, SlotFilter, VolumeId, context::Context, timing::RETRANSMIT_INTERVAL,
};

/// Further calls are dropped, and their callers repeat them.
const MAX_CALL_COUNT: usize = 1 << 15;
/// What exceeds [`MAX_HOST_REPLICA_COUNT`] is for rebuilds, and for moves between the host's disks.
const MAX_REPLICA_COUNT_WITH_LEARNERS: usize = 12_000;
/// Bounds the work of choosing a disk.
const MAX_COUNTED_CALL_COUNT: usize = 256;
/// More than a shard takes for a call. All repeated calls together come no faster than this.
const CALL_TIME: Duration = Duration::from_millis(1);
/// A caller that has not repeated its call for this many intervals has given up.
const MAX_MISSED_RETRANSMISSION_COUNT: u32 = 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Caller {
    pub endpoint: Endpoint,
    pub token: u64,
    /// Set if the call is a [`Message::AllocateReplica`] for this volume.
    pub allocating_volume: Option<VolumeId>,
    /// The disks that may get that replica.
    pub slots: SlotFilter,
}

impl Caller {
    fn send_result(self, context: &mut Context, result: CallResult) {
        let Self { endpoint, token, allocating_volume, .. } = self;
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
    /// When the caller last sent it, and when the shards are next sent it.
    repeated_at: Duration,
    forward_at: Duration,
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
            // A burst of creates is spread before any shard has published its new replicas.
            let count_calls = |slot| {
                let recent = self.by_token.values().rev().take(MAX_COUNTED_CALL_COUNT);
                recent.filter(|it| it.unanswered.contains(&slot)).count()
            };
            let unanswered = match choose_slots(
                context,
                shards,
                call,
                caller.slots,
                self.tokens.len(),
                count_calls,
            ) {
                Ok(slots) if slots.is_empty() || self.tokens.len() >= MAX_CALL_COUNT => return,
                Ok(slots) => slots,
                Err(error) => return caller.send_result(context, Err(error)),
            };
            let token = context.allocate_token();
            self.tokens.insert(caller, token);
            let (repeated_at, forward_at) = (context.now, context.now);
            self.by_token
                .insert(token, ForwardedCall { caller, unanswered, repeated_at, forward_at });
        }
        let token = self.tokens[&caller];
        let Some(forwarded) = self.by_token.get_mut(&token) else { return };
        forwarded.repeated_at = context.now;
        if context.now < forwarded.forward_at {
            return;
        }
        // A mailbox loses a call only if it is full. Otherwise the call waits there, behind the others.
        let queue_time = CALL_TIME * self.tokens.len() as u32;
        forwarded.forward_at = context.now + RETRANSMIT_INTERVAL / 2 + queue_time;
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
    filter: SlotFilter,
    call_count: usize,
    count_calls: impl Fn(Slot) -> usize,
) -> Result<BTreeSet<Slot>, CallError> {
    let refuse = |reason: &str| {
        let host = context.directory.get_host_name(context.id);
        Err(CallError::Refused(format!("host {host} {reason}")))
    };
    if shards.list_slots().next().is_none() {
        return refuse("has no disk");
    }
    let find_pending = |volume| shards.find_slots(volume, |it| it.status.config.is_none());
    let slots = match call {
        HostCall::CreateReplica { volume, required_bytes, is_learner, image } => {
            let is_allowed = |slot| shards.is_active(slot) && filter.allows_slot(slot);
            if !shards.list_slots().any(is_allowed) {
                return refuse("has no other disk that admits a replica");
            }
            let mut disks = shards.list_usable_disks(context);
            disks.retain(|(slot, ..)| is_allowed(*slot));
            let pending = find_pending(*volume);
            let is_draining = context.directory.get_catalog().policy.is_draining(context.id);
            if pending.is_empty() && (context.is_stopping || is_draining) {
                return refuse("is draining or stopping");
            }
            // The learners of a failed host come all at once, before a shard has published any.
            let (count, limit) = match is_learner {
                true => (shards.count_replicas() + call_count, MAX_REPLICA_COUNT_WITH_LEARNERS),
                false => (shards.count_replicas(), MAX_HOST_REPLICA_COUNT),
            };
            if pending.is_empty() && count >= limit {
                return refuse(&format!("has reached its limit of {limit} replicas; add a host"));
            }
            let best = disks.into_iter().max_by_key(|(slot, space, _, replica_count)| {
                let available_bytes = space.get_available_bytes(*is_learner);
                let has_room = available_bytes >= (*required_bytes).max(1);
                // Volumes are thin, so the replicas already there will claim their share.
                let share_count = replica_count + count_calls(*slot) + 1;
                let has_image = image.as_ref().is_some_and(|it| shards.has_image(*slot, it));
                let is_admitted = has_room && (has_image || *is_learner || image.is_none());
                (
                    is_admitted,
                    pending.contains(slot),
                    has_image,
                    available_bytes / share_count as u64,
                )
            });
            return Ok(best.map(|(slot, ..)| slot).into_iter().collect());
        }
        HostCall::Image(call) => {
            return super::image_calls::choose_image_slots(context, shards, call);
        }
        // The other disks get it from the gateway once they run.
        HostCall::StoreResyncOverride(_) => {
            let states = shards.list_states(context).into_iter();
            states
                .filter(|(_, state)| *state == ShardState::Running)
                .map(|(slot, _)| slot)
                .collect()
        }
        HostCall::SyncSlots(slots) => return Ok(slots.iter().copied().collect()),
        HostCall::DeclareDiskExact { slot, .. } => return Ok([*slot].into()),
        HostCall::ActivateVolume(config) => {
            let own_voters = config.voters.iter().filter(|voter| voter.node == context.id);
            let slots = own_voters.map(|voter| voter.slot).chain(find_pending(config.volume));
            slots.filter(|slot| shards.list_slots().any(|own| own == *slot)).collect()
        }
        HostCall::DiscardPendingReplica(volume) => find_pending(*volume),
        HostCall::ConfirmRecordedDeletions(volumes) => shards.find_unrecorded_slots(volumes),
        HostCall::StartScrub(volume) => shards.find_slots(*volume, |it| it.is_intact),
        HostCall::CommandReplica(command) => shards.find_replica_slots(command.expected.replica),
        HostCall::DeclareCopyExact { .. } if shards.list_slots().count() > 1 => {
            return refuse("has several disks; name the slot of the exact one");
        }
        _ => BTreeSet::new(),
    };
    // Only all shards together can say that the host has nothing of the kind.
    Ok(if slots.is_empty() { shards.list_slots().collect() } else { slots })
}
