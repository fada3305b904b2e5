//! Carries administrative calls to their target, and answers those addressed to this host.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use super::{Gateway, lookup::Waiter, shard_calls::Caller};
use crate::{
    Call, CallError, CallResult, Copies, Endpoint, Epoch, Event, HostCall, HostStatus, ImageCall,
    Message, Reply, Slot, StatusScope, StoredName, VolumeId, status::pages::join_pages,
    timing::RETRANSMIT_INTERVAL,
};

const MAX_CALL_COUNT: usize = 1 << 15;

#[derive(Clone, Debug, Hash)]
struct OutgoingCall {
    /// Set if the caller is a local shard.
    caller_slot: Option<Slot>,
    caller_token: u64,
    call: Call,
    deadline: Duration,
    sent_at: Option<Duration>,
    /// The controller that a volume call was last sent to.
    epoch: Option<Epoch>,
    /// The earlier pages of a host's status.
    partial_status: Option<Box<HostStatus>>,
}

/// A batch of creates has thousands in progress.
#[derive(Clone, Debug, Default, Hash)]
pub(super) struct OutgoingCalls {
    by_token: BTreeMap<u64, OutgoingCall>,
    /// The tokens of each [`Call::Volume`].
    volume_tokens: BTreeSet<(VolumeId, u64)>,
}

impl OutgoingCalls {
    pub fn contains_key(&self, token: &u64) -> bool {
        self.by_token.contains_key(token)
    }

    pub fn list_volume_tokens(&self, volume: VolumeId) -> impl Iterator<Item = u64> {
        self.volume_tokens.range((volume, 0)..=(volume, u64::MAX)).map(|(_, token)| *token)
    }

    fn insert(&mut self, token: u64, outgoing: OutgoingCall) {
        if let Call::Volume(location, _) = &outgoing.call {
            self.volume_tokens.insert((location.volume, token));
        }
        self.by_token.insert(token, outgoing);
    }

    fn remove(&mut self, token: &u64) -> Option<OutgoingCall> {
        let outgoing = self.by_token.remove(token)?;
        if let Call::Volume(location, _) = &outgoing.call {
            self.volume_tokens.remove(&(location.volume, *token));
        }
        Some(outgoing)
    }
}

impl Gateway {
    /// Answered by [`Event::CallCompleted`], which echoes `token`.
    pub fn start_call(&mut self, token: u64, call: Call, timeout: Duration) {
        if let Call::Host(_, HostCall::Image(ImageCall::Delete(id) | ImageCall::Cancel(id))) = call
        {
            self.publications.forget_holders(id, self.context.now);
        }
        self.start_call_for(None, token, call, timeout);
    }

    pub(super) fn start_call_for(
        &mut self,
        caller_slot: Option<Slot>,
        token: u64,
        call: Call,
        timeout: Duration,
    ) {
        let context = &mut self.context;
        let result = match call {
            Call::GetCatalog => Ok(Reply::Catalog(context.directory.get_catalog().clone())),
            Call::SetCatalog(catalog) => {
                context.directory.merge_hosts(&catalog.hosts);
                context.directory.set_volumes(catalog);
                Ok(Reply::Done)
            }
            Call::PublishImage(request) => {
                return self.publications.start_call(context, token, request);
            }
            Call::TakeNameQueries => return self.wait_for_store_queries(token),
            Call::AnswerNameQueries(answers) => {
                self.answer_store_queries(answers);
                Ok(Reply::Done)
            }
            _ if self.calls.by_token.len() >= MAX_CALL_COUNT => {
                Err(CallError::Busy("the node has too many calls in progress".to_owned()))
            }
            _ => {
                let wire_token = context.allocate_token();
                let deadline = context.now.saturating_add(timeout);
                let selector = if let Call::FindVolume(selector) = &call {
                    Some(selector.clone())
                } else {
                    None
                };
                self.calls.insert(
                    wire_token,
                    OutgoingCall {
                        caller_slot,
                        caller_token: token,
                        call,
                        deadline,
                        sent_at: None,
                        epoch: None,
                        partial_status: None,
                    },
                );
                return match selector {
                    Some(selector) => self.start_lookup(selector, Waiter::Call(wire_token)),
                    None => self.advance_call(wire_token),
                };
            }
        };
        self.send_result(caller_slot, token, result);
    }

    fn send_result(&mut self, caller_slot: Option<Slot>, token: u64, result: CallResult) {
        let context = &mut self.context;
        match caller_slot {
            Some(slot) => context
                .send(Endpoint::shard(context.id, slot), Message::CallReply { token, result }),
            None => context.events.push_back(Event::CallCompleted { token, result }),
        }
    }

    pub(super) fn finish_call(&mut self, wire_token: u64, result: CallResult) {
        let Some(mut outgoing) = self.calls.remove(&wire_token) else { return };
        let partial_status = outgoing.partial_status.take();
        let result = match (result, &mut outgoing.call) {
            (Ok(Reply::HostPage { status, next_volume }), Call::Host(_, call))
                if !call.is_paged_by_caller() =>
            {
                let scope = call.get_status_page().map_or(StatusScope::Full, |(_, scope)| scope);
                *call = HostCall::GetStatusPage {
                    first_volume: next_volume,
                    scope,
                    is_paged_by_caller: false,
                };
                let partial_status = Some(join_pages(partial_status, status));
                // A duplicate of this page must not answer the request for the next.
                let token = self.context.allocate_token();
                self.calls
                    .insert(token, OutgoingCall { partial_status, sent_at: None, ..outgoing });
                return self.advance_call(token);
            }
            (Ok(Reply::Host(status)), _) => Ok(Reply::Host(join_pages(partial_status, status))),
            (result, _) => result,
        };
        self.send_result(outgoing.caller_slot, outgoing.caller_token, result);
    }

    /// Advances the calls to `volume`, or all calls.
    pub(super) fn advance_calls(&mut self, volume: Option<VolumeId>) {
        let tokens = match volume {
            Some(volume) => Vec::from_iter(self.calls.list_volume_tokens(volume)),
            None => Vec::from_iter(self.calls.by_token.keys().copied()),
        };
        tokens.into_iter().for_each(|token| self.advance_call(token));
    }

    fn advance_call(&mut self, token: u64) {
        let context = &mut self.context;
        let Some(outgoing) = self.calls.by_token.get_mut(&token) else { return };
        if context.now > outgoing.deadline {
            self.lookups
                .remove_waiters(|waiter| matches!(waiter, Waiter::Call(other) if *other == token));
            return self.finish_call(token, Err(CallError::Timeout));
        }
        let is_due =
            outgoing.sent_at.is_none_or(|at| context.get_elapsed(at) >= RETRANSMIT_INTERVAL);
        match &outgoing.call {
            Call::Host(node, call) if is_due => {
                context.send(*node, Message::CallHost { token, call: call.clone() })
            }
            Call::Volume(location, call) => {
                let route = context.routes.add_hint(location, context.now);
                let (controller, relay, volume) = (route.controller, route.relay, location.volume);
                if route.is_deleted {
                    let result = route.config.as_ref().map_or(Err(CallError::Deleted), |config| {
                        call.get_result_after_deletion(config)
                    });
                    return self.finish_call(token, result);
                }
                if controller.is_none() || outgoing.sent_at.is_some() {
                    context.locate_awaited_volume(volume);
                }
                let Some(epoch) = controller.filter(|_| is_due || controller != outgoing.epoch)
                else {
                    return;
                };
                outgoing.epoch = controller;
                // No host can dial a standalone frontend, so a member forwards the call.
                let node = relay.filter(|_| epoch.node.is_frontend()).unwrap_or(epoch.node);
                context.send(node, Message::CallVolume { token, volume, call: call.clone() });
            }
            _ => return,
        }
        outgoing.sent_at = Some(context.now);
    }

    pub(super) fn answer_host_call(&mut self, from: Endpoint, token: u64, call: HostCall) {
        let reply = match &call {
            HostCall::GetStatus
            | HostCall::GetBriefStatus
            | HostCall::GetNamedStatus(_)
            | HostCall::GetStatusPage { .. } => {
                let is_compressed = call.is_paged_by_caller() && from.node != self.context.id;
                call.get_status_page()
                    .and_then(|(first, scope)| self.build_status_page(first, &scope, is_compressed))
            }
            HostCall::ListBusyVolumes { first_volume } => {
                Some(self.list_busy_volumes(*first_volume))
            }
            HostCall::FindReplicas(name_hashes) => self.find_replicas(name_hashes),
            HostCall::ListUnrecordedDeletions { first_volume } => {
                Some(Reply::Deletions(self.shards.list_unrecorded_deletions(*first_volume)))
            }
            HostCall::ChangeDisk(change) => return self.queue_disk_change(from, token, change),
            HostCall::MergePolicy(policy) => {
                self.context.directory.merge_policy(policy);
                Some(Reply::Done)
            }
            HostCall::Image(ImageCall::Find(id)) => Some(self.find_image(*id)),
            HostCall::ListCopies(volume) => self.list_copies(*volume),
            HostCall::GetListing(name) => {
                let volumes = &self.get_catalog().volumes;
                Some(Reply::Listing(match volumes.get(name) {
                    Some(location) => StoredName::Present(location.clone()),
                    // A new or wiped host that has not reached the store yet.
                    None if volumes.is_empty() => StoredName::Unknown,
                    None => StoredName::Absent,
                }))
            }
            _ => {
                let mut call = call;
                match &call {
                    &HostCall::SetResyncLimits(limits) => {
                        if let Some(Err(reason)) = limits.map(|limits| limits.validate()) {
                            let result = Err(CallError::Refused(reason));
                            return self.context.send(from, Message::CallReply { token, result });
                        }
                        let current = &mut self.shards.resync_override;
                        current.version =
                            current.version.saturating_add(1).max(self.context.unix_time);
                        current.limits = limits;
                        call = HostCall::StoreResyncOverride(*current);
                    }
                    HostCall::ActivateVolume(config) => {
                        self.record_creator(config.volume, from.node)
                    }
                    _ => {}
                }
                let caller = Caller {
                    endpoint: from,
                    token,
                    allocating_volume: None,
                    slots: crate::SlotFilter::Any,
                };
                self.shard_calls.forward_call(&mut self.context, &self.shards, caller, &call);
                None
            }
        };
        if let Some(reply) = reply {
            self.context.send(from, Message::CallReply { token, result: Ok(reply) });
        }
    }

    /// Returns `None` while a disk is opening, because the caller acts on what the list lacks. After the
    /// start, a disk that stays closed counts as a silent host does, and the other disks answer.
    fn find_replicas(&self, name_hashes: &[u32]) -> Option<Reply> {
        let matches = BTreeSet::from_iter(name_hashes).into_iter().flat_map(|name_hash| {
            self.shards.find_by_name_hash(*name_hash).map(|replica| (*name_hash, replica.volume))
        });
        let has_started = self.context.now > crate::timing::STARTUP_GRACE
            && self.shards.list_disks().next().is_some();
        match self.shards.are_all_open() {
            true => Some(Reply::Replicas(matches.collect())),
            false => has_started.then(|| Reply::PartialReplicas(matches.collect())),
        }
    }

    /// Returns `None` if the host's only copy may be on a disk that is opening or hung.
    fn list_copies(&self, volume: VolumeId) -> Option<Reply> {
        let replicas = self.shards.find_statuses(&self.context, volume);
        let replicas = replicas.map(|replica| self.mark_blocked_replica(replica));
        let states = self.shards.list_states(&self.context);
        let (replicas, hung): (Vec<_>, Vec<_>) =
            replicas.partition(|replica| replica.is_running(&states));
        let cached_config = self.context.routes.get_newest_config(volume).cloned();
        let location = self.get_location(volume);
        ((self.shards.are_all_open() && hung.is_empty()) || !replicas.is_empty())
            .then_some(Reply::Copies(Copies { replicas, location, cached_config }))
    }
}
