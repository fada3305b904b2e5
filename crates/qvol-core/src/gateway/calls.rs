//! Carries administrative calls to their target, and answers those addressed to this host.

use std::{sync::Arc, time::Duration};

use super::{Gateway, lookup::Waiter, shard_calls::Caller};
use crate::{
    Call, CallError, CallResult, Copies, DiskSpace, Endpoint, Epoch, Event, HostCall, HostStatus,
    Message, ReplicaStatus, Reply, StoredName, VolumeConfig, VolumeId, VolumeStatus,
    compute_name_hash, timing::RETRANSMIT_INTERVAL,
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

impl Gateway {
    /// Answered by [`Event::CallCompleted`], which echoes `token`.
    pub fn start_call(&mut self, token: u64, call: Call, timeout: Duration) {
        let context = &mut self.context;
        let result = match call {
            Call::GetCatalog => Ok(Reply::Catalog(context.directory.get_catalog().clone())),
            Call::SetCatalog(catalog) => {
                context.directory.merge_hosts(&catalog.hosts);
                context.directory.set_stored_volumes(catalog);
                Ok(Reply::Done)
            }
            Call::RemoveSuccessor(volume) => {
                context.directory.remove_successors(|_, successor| successor == volume);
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

    pub(super) fn answer_host_call(&mut self, from: Endpoint, token: u64, call: HostCall) {
        let reply = match &call {
            HostCall::GetStatus => self.build_status().map(Reply::Host),
            HostCall::GetBriefStatus => self.build_status().map(remove_histories).map(Reply::Host),
            HostCall::ListBusyVolumes => Some(Reply::Volumes(self.list_busy_volumes())),
            HostCall::FindReplicas(name_hashes) => self.find_replicas(name_hashes),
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
                if let HostCall::TombstoneVolume(volume) = call {
                    self.controllers.remove(&volume);
                } else if call == HostCall::SetDraining(true) {
                    self.context.directory.record_drain_request(self.context.unix_time);
                }
                let caller = Caller { endpoint: from, token, allocating_volume: None };
                self.shard_calls.forward_call(&mut self.context, &self.shards, caller, &call);
                None
            }
        };
        if let Some(reply) = reply {
            self.context.send(from, Message::CallReply { token, result: Ok(reply) });
        }
    }

    /// Returns `None` while a disk is opening, because the caller acts on what the list lacks.
    fn find_replicas(&self, name_hashes: &[u32]) -> Option<Reply> {
        let replicas = self.shards.list_statuses(&self.context);
        let replicas = replicas.map(|ReplicaStatus { config, volume, .. }| {
            let name_hash = config.map(|config| compute_name_hash(&config.name));
            (name_hash.unwrap_or(volume.get_name_hash()), volume)
        });
        let matches = replicas.filter(|(name_hash, _)| name_hashes.contains(name_hash));
        self.shards.are_all_open().then(|| Reply::Replicas(matches.collect()))
    }

    /// Returns `None` if the host's only copy may be on a disk that is opening or hung.
    fn list_copies(&self, volume: VolumeId) -> Option<Reply> {
        let replicas = self.shards.list_statuses(&self.context);
        let states = self.shards.list_states(&self.context);
        let (replicas, hung): (Vec<_>, Vec<_>) = replicas
            .filter(|replica| replica.volume == volume)
            .partition(|replica| replica.is_running(&states));
        let cached_config = self.context.routes.get_newest_config(volume).cloned();
        let location = self.get_location(volume);
        ((self.shards.are_all_open() && hung.is_empty()) || !replicas.is_empty())
            .then_some(Reply::Copies(Copies { replicas, location, cached_config }))
    }

    fn list_busy_volumes(&self) -> Vec<VolumeStatus> {
        let statuses = self.controllers.values().filter_map(|it| it.build_status(&self.context));
        let mut statuses = Vec::from_iter(
            statuses.filter(|it| it.usage.as_ref().is_some_and(|it| it.totals != it.earlier)),
        );
        statuses.iter_mut().for_each(|status| remove_history(&mut status.config));
        statuses
    }

    fn build_status(&self) -> Option<Box<HostStatus>> {
        let context = &self.context;
        let disks = || self.shards.list_disks().map(|(_, disk)| disk);
        let first_disk = disks().next();
        let space = DiskSpace {
            reserve_bytes: disks().map(|disk| disk.space.reserve_bytes).sum(),
            capacity_bytes: disks().map(|disk| disk.space.capacity_bytes).sum(),
            free_bytes: disks().map(|disk| disk.space.free_bytes).sum(),
            is_full: first_disk.is_some() && disks().all(|disk| disk.space.is_full),
        };
        Some(Box::new(HostStatus {
            host: context.directory.get_own_host()?.clone(),
            uptime: self.clock.get_uptime(),
            shards: self.shards.list_states(context),
            space,
            boot_number: first_disk.map_or(0, |disk| disk.boot_number),
            marker: first_disk.map(|disk| disk.marker).unwrap_or_default(),
            volumes: self
                .controllers
                .values()
                .filter_map(|controller| controller.build_status(context))
                .collect(),
            replicas: self.shards.list_statuses(context).collect(),
            attachments: self.frontend.list_statuses(context),
            deleted_volumes: self.shards.list_deleted_volumes().into_iter().collect(),
            resync_limits: first_disk.map_or(context.settings.resync, |disk| disk.resync_limits),
            is_replacement_suspended: context.is_replacement_suspended(),
            incidents: self.list_incidents(),
            path_faults: self.context.path_faults.to_vec(),
            unix_time: context.unix_time.wrapping_add_signed(self.clock_step_seconds),
            certificate_expiries: self.certificate_expiries.clone(),
            closed_listeners: self.closed_listeners.clone(),
            duplicate_peers: (self.duplicate_peers.iter())
                .map(|peer| context.directory.get_host_name(*peer))
                .collect(),
            counters: disks()
                .fold(context.counters.clone(), |sum, disk| sum + disk.counters.clone()),
        }))
    }
}

fn remove_histories(mut status: Box<HostStatus>) -> Box<HostStatus> {
    let replica_configs = status.replicas.iter_mut().filter_map(|replica| replica.config.as_mut());
    let volume_configs = status.volumes.iter_mut().map(|volume| &mut volume.config);
    replica_configs.chain(volume_configs).for_each(remove_history);
    status
}

fn remove_history(config: &mut Arc<VolumeConfig>) {
    let config = Arc::make_mut(config);
    let last_epoch = config.epoch_history.0.pop().filter(|_| config.recovered_from.is_some());
    (config.events, config.epoch_archives) = Default::default();
    // `VolumeConfig::may_descend_from` needs it.
    config.epoch_history.0 = Vec::from_iter(last_epoch);
    config.rollbacks = Default::default();
}
