//! Routes each message to the role that it addresses.

use super::Gateway;
use crate::{
    ControllerMessage, Endpoint, FrontendMessage, HostCall, Location, Member, Message, NameQuery,
    NodeId, Part, ReplicaAddress, ReplicaReply, SessionAddress, Slot, VolumeCall, VolumeId,
    gateway::shard_calls::Caller,
};

impl Gateway {
    /// `from` is authenticated by the transport.
    pub fn handle_message(&mut self, sender: Endpoint, message: Message) {
        let from = sender.node;
        if !message.has_valid_counters() {
            return tracing::debug!(%from, "dropping a message with a counter above MAX_COUNTER");
        }
        if from.get_tenant().is_some_and(|tenant| !self.is_allowed_from_tenant(tenant, &message)) {
            return tracing::debug!(%from, "dropping a message that a tenant may not send");
        }
        if self.context.incidents.is_blocked(&message) {
            return;
        }
        let is_host = self.is_host();
        let context = &mut self.context;
        context.suspicions.record_message(from, context.now);
        let local_slot = match sender.part {
            Part::Shard(slot) if from == context.id => Some(slot),
            _ => None,
        };
        match message {
            Message::ToFrontend(address, message) if address.session.frontend == context.id => {
                if let ControllerMessage::Status(status) = &message {
                    context.routes.record_session_config(&status.config, context.now);
                }
                self.frontend.handle_message(context, from, address, message);
            }
            Message::Location(location) => self.handle_location(from, location),
            Message::NameFound(answer) => self.handle_name_answer(from, answer),
            Message::NamesChecked(answer) => self.handle_name_check_answer(from, answer),
            Message::SearchResult(result) => self.handle_search_result(result),
            Message::VolumeAbandoned(volume) => {
                if let Some(session) = self.frontend.mark_dirty(volume) {
                    session.handle_abandonment(context);
                }
            }
            Message::StoredNameFound { name, token, stored } => {
                self.handle_stored_name(&name, token, stored)
            }
            Message::Catalog(page) => self.handle_catalog(from, *page),
            Message::CallReply { token, result } => match local_slot {
                Some(slot) => self.shard_calls.handle_reply(context, slot, token, result),
                None if self.calls.contains_key(&token) => self.finish_call(token, result),
                None => self.publications.handle_reply(context, from, token, result),
            },
            Message::TakeOver(config) if !self.may_run_controllers => {
                if let Some(session) = self.frontend.mark_dirty(config.volume) {
                    session.handle_resignation(context, config.version.epoch);
                }
            }
            _ if !self.may_run_controllers => {}

            Message::FromReplica(address, reply) => {
                if let Part::Shard(slot) = sender.part {
                    self.handle_replica_reply(from, slot, address, reply);
                }
            }
            Message::ToController(address, message) => {
                self.handle_frontend_message(from, address, message)
            }
            Message::TakeOver(config) => self.handle_takeover_request(from, config, false),
            Message::FailOver(config) => self.handle_takeover_request(from, config, true),
            Message::Heartbeat(heartbeat) => self.handle_heartbeat(from, &heartbeat),
            Message::Locate(volume) | Message::LocateOrphan(volume) => {
                self.deferred_elections.record_query(from, volume, context.now);
                self.send_to_holders(volume, &Message::Locate(volume));
                self.send_location(from, volume);
                self.prioritize_election(volume);
                if let Some(candidate) =
                    self.candidates.get_mut(&volume).filter(|_| from != self.context.id)
                {
                    if sender.part == Part::Gateway && matches!(message, Message::Locate(_)) {
                        candidate.record_query(self.context.now);
                    }
                    candidate.repeat_first_pre_vote(&mut self.context);
                }
            }
            Message::ReplicaAllocated { volume, token, result } => {
                if let Some(controller) = self.controllers.get_mut(&volume) {
                    controller.handle_replica_allocated(token, result);
                    self.dirty_controllers.insert(volume);
                }
            }
            Message::CallVolume { token, volume, call } => {
                self.handle_volume_call(from, token, volume, call)
            }
            Message::ForwardedCall { caller, token, volume, call } => {
                if self.controllers.contains_key(&volume) {
                    self.handle_volume_call(caller, token, volume, call);
                }
            }
            _ if !is_host => {}

            Message::ToReplica(..) | Message::GatewayUpdate(_) | Message::WitnessReport(_) => {}
            Message::CheckReplicas(_) | Message::ReplicasAbsent(_) => {}
            Message::CheckTombstones { .. } | Message::TombstonesFound { .. } => {}
            Message::ShardUpdate(update) => {
                if let Some(slot) = local_slot {
                    self.handle_shard_update(slot, *update);
                }
            }
            Message::Image(message) => {
                if let Some(slot) = local_slot {
                    self.handle_image_message(slot, message);
                }
            }
            Message::ToFrontend(address, _) => context.send(address.session.frontend, message),
            Message::ForwardedStamps(stamps) => self.record_forwarded_stamps(stamps),
            Message::FrontendStatus(status) => {
                self.frontend_statuses.record_status(from, status, context.now)
            }
            Message::ControllerStatus(status) => self.record_controller_status(from, *status),

            Message::GetCatalogPage(first_name) => self.answer_page_request(from, first_name),
            Message::GetCatalog { host_digest, volume_digest } => {
                self.answer_catalog_request(from, host_digest, volume_digest)
            }
            Message::Broadcasts(batch) => self.handle_broadcasts(from, &batch),
            Message::StartSearch(targets) => self.start_frontend_search(from, &targets),
            Message::CheckNames { token, checks } => self.answer_name_checks(from, token, &checks),
            Message::StartNameChecks(checks) => self.broadcast_checks_for(from, checks),
            Message::FindName { name, token } => self.answer_name_query(from, name, token),
            Message::FindStoredName { name, token } => {
                self.enqueue_store_query(NameQuery { from, name, token })
            }

            Message::AllocateReplica { volume, token, required_bytes, slots, image } => {
                let caller =
                    Caller { endpoint: sender, token, allocating_volume: Some(volume), slots };
                let call =
                    HostCall::CreateReplica { volume, required_bytes, is_learner: true, image };
                self.shard_calls.forward_call(context, &self.shards, caller, &call);
            }
            Message::CallHost { token, call } => self.answer_host_call(sender, token, call),
        }
    }

    fn handle_volume_call(&mut self, from: NodeId, token: u64, volume: VolumeId, call: VolumeCall) {
        if let Some(controller) = self.controllers.get_mut(&volume) {
            controller.handle_call(&mut self.context, from, token, call);
            self.dirty_controllers.insert(volume);
        } else {
            self.send_location(from, volume);
            if self.is_host() {
                self.forward_call(from, token, volume, call);
            }
        }
    }

    fn handle_replica_reply(
        &mut self,
        from: NodeId,
        slot: Slot,
        address: ReplicaAddress,
        reply: ReplicaReply,
    ) {
        let context = &mut self.context;
        let volume = address.volume;
        if let ReplicaReply::Ack { stamp, .. } = &reply
            && from != context.id
        {
            self.witnesses.record_stamp(from, crate::WitnessedStamp { slot, stamp: *stamp });
        }
        if let Some(controller) = self
            .controllers
            .get_mut(&volume)
            .filter(|controller| controller.get_epoch() == address.epoch)
        {
            controller.handle_reply(
                context,
                Member { slot, ..Member::new(address.replica, from) },
                reply,
            );
            self.dirty_controllers.insert(volume);
        } else if let Some(candidate) = self
            .candidates
            .get_mut(&volume)
            .filter(|candidate| candidate.get_epoch() == address.epoch)
        {
            let (shard, witnessed) = (Endpoint::shard(from, slot), self.witnesses.get(from));
            let takeover = candidate.handle_reply(context, shard, address, reply, witnessed);
            if candidate.get_epoch() != address.epoch {
                self.elections.record_start(volume, context.now);
            }
            if let Some(takeover) = takeover {
                self.start_controller(takeover);
            }
        }
    }

    fn handle_frontend_message(
        &mut self,
        from: NodeId,
        address: SessionAddress,
        message: FrontendMessage,
    ) {
        let context = &mut self.context;
        let is_relayed = from != address.session.frontend;
        let is_known_host = |node| context.directory.get_catalog().hosts.contains_key(&node);
        if is_relayed && !is_known_host(from) {
            return;
        }
        if address.epoch.node != context.id {
            // Each new destination that can be dialed costs the transport memory.
            let node = address.epoch.node;
            if !is_relayed
                && !context.id.is_frontend()
                && (node.is_frontend() || is_known_host(node))
            {
                context.send(node, Message::ToController(address, message));
            }
            return;
        }
        let tenant = address.session.frontend.get_tenant();
        match self.controllers.get_mut(&address.volume) {
            Some(controller) if tenant.is_some() && controller.get_config().tenant != tenant => {}
            Some(controller)
                if controller.get_epoch() == address.epoch && controller.accepts_requests() =>
            {
                controller.handle_frontend_message(context, from, address, message);
                self.dirty_controllers.insert(address.volume);
            }
            _ => {
                context.counters.stale_requests_rejected +=
                    u64::from(matches!(message, FrontendMessage::Write { .. }));
                if matches!(message, FrontendMessage::Report { .. }) {
                    self.send_location(from, address.volume);
                }
            }
        }
    }

    fn list_locations(&self, volume: VolumeId) -> impl Iterator<Item = Location> {
        let controller =
            self.controllers.get(&volume).and_then(|it| it.get_location(&self.context));
        self.shards.list_locations(&self.context, volume).chain(controller)
    }

    /// Whether `location` is a deletion from another history than the one that this node knows.
    fn is_outlived_deletion(&self, location: &Location) -> bool {
        let deletion = &*location.config;
        // A quorum that has stored the deletion serves no other epoch. If the controller's progress
        // is only out of date, the deletion is repeated after its lease.
        let outlives_deletion = |Location { config, has_controller, .. }| {
            config.outlives_deletion(deletion)
                || (has_controller
                    && !config.is_deleted
                    && config.version.epoch != deletion.version.epoch)
        };
        let route = self.context.routes.get(deletion.volume);
        deletion.is_deleted
            && location.is_committed
            && (route.is_some_and(|route| route.outlives_deletion(deletion))
                || self.list_locations(deletion.volume).any(outlives_deletion))
    }

    /// Returns the newest that this node holds or controls of `volume`.
    pub(super) fn get_location(&self, volume: VolumeId) -> Option<Location> {
        // A serving controller's committed config is more use than the next one, which it has proposed.
        let get_rank = |location: &Location| {
            let Location { config, is_committed, .. } = location;
            (
                *is_committed && config.is_deleted,
                config.version.epoch,
                *is_committed && location.has_controller,
                config.version,
                *is_committed,
            )
        };
        self.list_locations(volume).filter(|it| !self.is_outlived_deletion(it)).max_by_key(get_rank)
    }

    /// Sends `message` to each local shard with a replica of `volume`.
    pub(super) fn send_to_holders(&mut self, volume: VolumeId, message: &Message) {
        for slot in self.shards.find_slots(volume, |_| true) {
            self.context.send(Endpoint::shard(self.context.id, slot), message.clone());
        }
    }

    pub(super) fn send_location(&mut self, to: NodeId, volume: VolumeId) {
        // A node that was only the volume's controller still knows its successor.
        let remembered = || {
            let route = self.context.routes.get(volume).filter(|_| to != self.context.id)?;
            let config = route.config.clone()?;
            Some(Location {
                is_committed: route.is_deleted && config.is_deleted,
                config,
                has_controller: false,
            })
        };
        if let Some(location) = self.get_location(volume).or_else(remembered) {
            self.context.send(to, Message::Location(location));
        }
    }

    pub(super) fn handle_location(&mut self, from: NodeId, location: Location) {
        if self.is_outlived_deletion(&location) {
            return;
        }
        let (volume, epoch) = (location.config.volume, location.config.version.epoch);
        self.send_to_holders(volume, &Message::Location(location.clone()));
        let context = &mut self.context;
        self.lookups.mark_dirty(&location.config.name);
        let is_deleted = location.is_committed && location.config.is_deleted;
        if self
            .controllers
            .get(&volume)
            .is_some_and(|controller| is_deleted || controller.get_epoch() < epoch)
        {
            self.controllers.remove(&volume);
            // The host that sent it may have no vote, and then no pre-vote reports that epoch.
            if !from.is_frontend() {
                context.observe_epoch(epoch);
            }
        }
        let is_news = context.routes.learn(from, &location, context.now);
        if is_deleted {
            self.candidates.remove(&volume);
            context.incidents.remove_volume(volume);
            for connection in self.frontend.handle_deletion(context, volume) {
                self.start_connection_lookup(connection);
            }
        }
        if is_news {
            self.frontend.mark_dirty(volume);
            self.advance_calls(Some(volume));
        }
        self.reclaim_controller(&location);
    }
}
