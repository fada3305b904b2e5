//! Carries administrative calls to their target, and answers those addressed to this host.

use std::{sync::Arc, time::Duration};

use super::{Node, lookup::Waiter, majority_probes::Caller};
use crate::{
    Call, CallError, CallResult, Copies, Epoch, Event, HostCall, HostStatus, Message, NodeId,
    ReplicaStatus, Reply, Storage, StoredName, VolumeId, compute_name_hash,
    timing::RETRANSMIT_INTERVAL,
};

const MAX_CALL_COUNT: usize = 1 << 15;

#[derive(Clone, Debug, Hash)]
pub(super) struct OutgoingCall {
    caller_token: u64,
    call: Call,
    deadline: Duration,
    sent_at: Option<Duration>,
    /// The controller that a volume call was last sent to.
    epoch: Option<Epoch>,
}

impl<S: Storage> Node<S> {
    /// Answered by [`Event::CallCompleted`], which echoes `token`.
    pub fn start_call(&mut self, token: u64, call: Call, timeout: Duration) {
        let context = &mut self.context;
        let result = match call {
            Call::GetCatalog => Ok(Reply::Catalog(context.directory.get_catalog().clone())),
            Call::SetCatalog(catalog) => {
                context.directory.merge_hosts(&catalog.hosts);
                context.directory.set_volumes(catalog);
                Ok(Reply::Done)
            }
            Call::TakeNameQueries => return self.wait_for_store_queries(token),
            Call::AnswerNameQueries(answers) => {
                self.answer_store_queries(answers);
                Ok(Reply::Done)
            }
            _ if self.calls.len() >= MAX_CALL_COUNT => {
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
                        caller_token: token,
                        call,
                        deadline,
                        sent_at: None,
                        epoch: None,
                    },
                );
                return match selector {
                    Some(selector) => self.start_lookup(selector, Waiter::Call(wire_token)),
                    None => self.advance_call(wire_token),
                };
            }
        };
        self.context.events.push_back(Event::CallCompleted { token, result });
    }

    pub(super) fn finish_call(&mut self, wire_token: u64, result: CallResult) {
        if let Ok(Reply::Copies(copies)) = &result {
            self.majority_probes.handle_answer(wire_token, copies);
        }
        if let Some(call) = self.calls.remove(&wire_token) {
            self.context
                .events
                .push_back(Event::CallCompleted { token: call.caller_token, result });
        }
    }

    /// Advances the calls to `volume`, or all calls.
    pub(super) fn advance_calls(&mut self, volume: Option<VolumeId>) {
        let is_selected = |outgoing: &OutgoingCall| {
            volume.is_none()
                || matches!(&outgoing.call, Call::Volume(location, _) if Some(location.volume) == volume)
        };
        let tokens: Vec<u64> = self
            .calls
            .iter()
            .filter(|(_, outgoing)| is_selected(outgoing))
            .map(|(token, _)| *token)
            .collect();
        tokens.into_iter().for_each(|token| self.advance_call(token));
        for (caller, command, finding) in
            self.majority_probes.poll_probes(&mut self.context, self.external_now)
        {
            let outcome = self.replicas.finish_command(&mut self.context, &command, finding);
            self.reply_after_sync(caller, Ok(Reply::Outcome(outcome)));
        }
    }

    fn reply_after_sync(&mut self, (to, token): Caller, result: CallResult) {
        self.replicas.send_after_sync(&self.context, to, Message::CallReply { token, result });
    }

    fn advance_call(&mut self, token: u64) {
        let context = &mut self.context;
        let Some(outgoing) = self.calls.get_mut(&token) else { return };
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
                let (controller, volume) = (route.controller, location.volume);
                if route.is_deleted {
                    let result = route.config.as_ref().map_or(Err(CallError::Deleted), |config| {
                        call.get_result_after_deletion(config)
                    });
                    return self.finish_call(token, result);
                }
                if controller.is_none() || outgoing.sent_at.is_some() {
                    context.locate_volume(volume);
                }
                let Some(epoch) = controller.filter(|_| is_due || controller != outgoing.epoch)
                else {
                    return;
                };
                outgoing.epoch = controller;
                context.send(epoch.node, Message::CallVolume { token, volume, call: call.clone() });
            }
            _ => return,
        }
        outgoing.sent_at = Some(context.now);
    }

    pub(super) fn answer_host_call(&mut self, from: NodeId, token: u64, call: HostCall) {
        if let Some(result) = self.answer_host_query(&call) {
            return self.context.send(from, Message::CallReply { token, result });
        }
        if let HostCall::TombstoneVolume(volume) = call {
            self.controllers.remove(&volume);
        }
        let result = match call {
            HostCall::CommandReplica(command) => {
                match self.replicas.check_command(&self.context, &command) {
                    Ok(config) => {
                        let probes = &mut self.majority_probes;
                        return probes.start_probe(&self.context, (from, token), command, config);
                    }
                    Err(outcome) => Ok(Reply::Outcome(outcome)),
                }
            }
            _ => self.replicas.handle_call(&mut self.context, call),
        };
        self.reply_after_sync((from, token), result);
    }

    /// Returns `None` if `call` changes something, and so has to wait for the disk.
    fn answer_host_query(&self, call: &HostCall) -> Option<CallResult> {
        let status = match call {
            HostCall::GetStatus => self.build_status(),
            HostCall::GetBriefStatus => self.build_status().map(remove_histories),
            HostCall::FindReplicas(name_hashes) => {
                let replicas = self.replicas.list_statuses(&self.context).into_iter();
                let replicas = replicas.map(|ReplicaStatus { config, volume, .. }| {
                    let name_hash = config.map(|config| compute_name_hash(&config.name));
                    (name_hash.unwrap_or(volume.get_name_hash()), volume)
                });
                let matches = replicas.filter(|(name_hash, _)| name_hashes.contains(name_hash));
                return Some(Ok(Reply::Replicas(matches.collect())));
            }
            HostCall::ListCopies(volume) => {
                let mut replicas = self.replicas.list_statuses(&self.context);
                replicas.retain(|replica| replica.volume == *volume);
                let location = self.get_location(*volume);
                return Some(Ok(Reply::Copies(Copies { replicas, location })));
            }
            HostCall::GetListing(name) => {
                let volumes = &self.get_catalog().volumes;
                return Some(Ok(Reply::Listing(match volumes.get(name) {
                    Some(location) => StoredName::Present(location.clone()),
                    // A new or wiped host that has not reached the store yet.
                    None if volumes.is_empty() => StoredName::Unknown,
                    None => StoredName::Absent,
                })));
            }
            _ => return None,
        };
        Some(status.map(|status| Reply::Host(Box::new(status))).ok_or(CallError::NotFound))
    }

    fn build_status(&self) -> Option<HostStatus> {
        let context = &self.context;
        Some(HostStatus {
            host: context.directory.get_own_host()?.clone(),
            uptime: self.external_now,
            space: self.replicas.get_storage().get_space(),
            boot_number: self.replicas.get_boot_number(),
            marker: self.marker_state,
            volumes: self
                .controllers
                .values()
                .filter_map(|controller| controller.build_status(context))
                .collect(),
            replicas: self.replicas.list_statuses(context),
            attachments: self.frontend.list_statuses(context),
            deleted_volumes: self.replicas.list_deleted_volumes(),
            resync_limits: self.replicas.get_resync_limits(context),
            is_replacement_suspended: context.is_replacement_suspended(),
            incidents: self.list_incidents(),
            duplicate_peers: (self.duplicate_peers.iter())
                .map(|peer| context.directory.get_host_name(*peer))
                .collect(),
            counters: context.counters.clone(),
        })
    }
}

fn remove_histories(mut status: HostStatus) -> HostStatus {
    let replica_configs = status.replicas.iter_mut().filter_map(|replica| replica.config.as_mut());
    for config in replica_configs.chain(status.volumes.iter_mut().map(|volume| &mut volume.config))
    {
        let config = Arc::make_mut(config);
        (config.events, config.epoch_history, config.epoch_archives) = Default::default();
        config.rollbacks = Default::default();
    }
    status
}
