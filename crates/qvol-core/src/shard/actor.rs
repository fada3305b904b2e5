//! The shard as its thread sees it: inputs, polling and outgoing messages.

use std::{collections::VecDeque, time::Duration};

use super::{
    ReplicaSet,
    absence_checks::{AbsenceChecks, answer_check, answer_tombstone_checks},
    calls::Calls,
    context::{Context, LatencyKind, LatencySample},
    publisher::Publisher,
    rollback::witness_check::{RollbackCheck, check_witnessed_stamps},
};
use crate::{
    Channel, DiskEvidence, DiskMarker, Endpoint, GatewayUpdate, Incident, MarkerState, Message,
    NodeId, RecordError, ReplicaReply, Reply, Settings, ShardUpdate, Slot, Storage,
    clock::Clock,
    timing::{HOUSEKEEPING_INTERVAL, get_tick_interval},
};

#[derive(Clone, Debug)]
pub struct ShardOptions {
    pub node: NodeId,
    pub slot: Slot,
    /// See [`crate::Role::get_generation`].
    pub host_generation: u32,
    pub settings: Settings,
    /// Source of the incarnation, of new ids and of jitter. Must differ at each start, and from the
    /// seeds of the gateway and of other shards.
    pub seed: u64,
    /// The wall clock when `now` is zero, since 1970. Safety does not depend on it.
    pub start_time: Duration,
    pub evidence: DiskEvidence,
}

/// The replicas of one disk.
///
/// One iteration of the caller's loop is: [`Shard::set_time`], every input that is ready,
/// [`Shard::poll`], then [`Shard::pop_message`] until it returns `None`. The caller then sleeps until
/// an input, a disk completion or [`Shard::get_deadline`].
#[derive(Clone, Debug)]
pub struct Shard<S> {
    clock: Clock,
    context: Context,
    set: ReplicaSet<S>,
    rollback_check: RollbackCheck,
    calls: Calls,
    absence_checks: AbsenceChecks,
    publisher: Publisher,
    /// These leave before other messages, so that the gateway knows of a change before its reply.
    updates: VecDeque<ShardUpdate>,
    marker_state: MarkerState,
    next_tick_at: Duration,
    next_housekeeping_at: Duration,
}

impl<S: Storage> Shard<S> {
    /// Starts from the recovered `storage`, with `now` at zero. An error has changed nothing.
    pub fn new(options: ShardOptions, storage: S) -> Result<Self, RecordError> {
        let ShardOptions { node, slot, host_generation, settings, seed, start_time, evidence } =
            options;
        let mut context = Context::new(node, slot, settings, seed, start_time.as_secs());
        context.host_generation = host_generation;
        let set = ReplicaSet::open(&mut context, storage, start_time, &evidence)?;
        let configs = set.replicas.values().filter_map(|replica| replica.record.config.as_ref());
        let peers = configs.flat_map(|config| config.list_nodes()).filter(|peer| *peer != node);
        let voters = set.replicas.values().flat_map(|replica| replica.list_witnessing_voters());
        let voters = voters.filter(|voter| voter.node != node);
        let rollback_check = RollbackCheck::new(
            peers.collect(),
            voters.map(Endpoint::from).collect(),
            set.disk.record.history.get_restart(slot),
        );
        let mut shard = Self {
            clock: Clock::new(start_time),
            context,
            set,
            rollback_check,
            calls: Calls::default(),
            absence_checks: AbsenceChecks::default(),
            publisher: Publisher::default(),
            updates: VecDeque::new(),
            marker_state: MarkerState::default(),
            next_tick_at: Duration::ZERO,
            next_housekeeping_at: HOUSEKEEPING_INTERVAL,
        };
        shard.publish_changes();
        Ok(shard)
    }

    pub fn get_endpoint(&self) -> Endpoint {
        self.context.get_endpoint()
    }

    /// `now` is the monotonic time since [`Shard::new`].
    pub fn set_time(&mut self, now: Duration) {
        (self.context.now, self.context.unix_time) = self.clock.advance(now);
    }

    pub fn get_deadline(&self) -> Duration {
        self.clock.to_uptime(self.next_tick_at.min(self.set.get_deadline()))
    }

    /// Returns what the gateway last reported of [`crate::Gateway::is_overloaded`].
    pub fn is_overloaded(&self) -> bool {
        self.context.is_overloaded
    }

    /// Returns for how long polling, instead of sleeping, would shorten a guest's wait.
    pub fn get_poll_time(&self) -> Duration {
        let poll_time = self.context.poll_until.saturating_sub(self.context.now);
        if self.context.settings.busy_poll { poll_time } else { Duration::ZERO }
    }

    /// `from` is authenticated by the transport.
    pub fn handle_message(&mut self, from: Endpoint, message: Message) {
        let context = &mut self.context;
        if !message.has_valid_counters() {
            return tracing::debug!(%from, "dropping a message with a counter above MAX_COUNTER");
        }
        if context.incidents.is_blocked(&message) {
            return;
        }
        if !matches!(message, Message::ToReplica(..)) {
            self.set.wake_background();
        }
        let ReplicaSet { disk, replicas, scrubber, image_worker, throttle, .. } = &mut self.set;
        match message {
            Message::ToReplica(address, ref request)
                if from != address.epoch.into() && !request.is_scan() => {}
            // The sender retransmits.
            Message::ToReplica(address, request)
                if self.rollback_check.is_open_to(context, from)
                    && self.rollback_check.awaits_voter(
                        context,
                        replicas,
                        address.replica,
                        &request,
                    ) =>
            {
                let replica = replicas.get(&address.replica);
                if let Some(reply) =
                    replica.and_then(|it| it.build_waiting_reply(context, &request))
                {
                    context.send(from, Message::FromReplica(address, reply));
                }
            }
            Message::ToReplica(address, request)
                if self.rollback_check.is_open_to(context, from) =>
            {
                self.set.admit_request(context, from, address, request);
            }
            Message::ToReplica(..) => self.rollback_check.hold_request(context, from, message),
            Message::FromReplica(peer, ReplicaReply::Versions { token, versions, reference }) => {
                scrubber.finish_comparison(context, replicas, token, &versions);
                self.set.confirmer.handle_versions(peer.replica, token, &versions);
                self.set.importer.handle_versions(token, &versions, reference);
            }
            Message::FromReplica(peer, ReplicaReply::ImportTurn { has_passed }) => {
                self.set.importer.handle_turn(&mut self.set.replicas, peer, has_passed);
            }
            Message::FromReplica(address, reply) if reply.is_scan() => {
                self.set.handle_scan_reply(context, address, reply);
            }
            Message::WitnessReport(report) => {
                check_witnessed_stamps(context, disk, replicas, from.node, &report.stamps);
                self.rollback_check.record_report(context, from.node, report);
                self.release_requests();
            }
            Message::Locate(volume) => replicas.shorten_idle_lease(context, volume),
            Message::Location(location) => {
                replicas.retire_replicas(context, disk, &location);
                replicas.activate_voter(context, disk, &location.config);
                replicas.depose_outdated_controller(context, &location);
                if location.is_committed && location.config.is_deleted {
                    context.incidents.remove_volume(location.config.volume);
                }
            }
            Message::CheckReplicas(asked) => answer_check(context, disk, replicas, from, asked),
            Message::ReplicasAbsent(absent) => {
                self.absence_checks.handle_absences(disk, replicas, from, &absent);
            }
            Message::CheckTombstones { pass, checks } => {
                answer_tombstone_checks(context, replicas, from, pass, checks);
            }
            Message::TombstonesFound { pass, checks } => {
                self.absence_checks.handle_tombstones(context, disk, replicas, from, pass, &checks);
            }
            Message::CallHost { token, call } => {
                self.calls.answer_call(context, &mut self.set, (from, token), call);
            }
            Message::CallReply { token, result: Ok(Reply::Copies(copies)) } => {
                self.calls.handle_copies(token, &copies);
            }
            Message::CallReply { token, result } => {
                image_worker.handle_call_reply(context, disk, throttle, (from.node, token), result);
            }
            Message::Image(message) => {
                image_worker.handle_message(context, disk, throttle, from, message)
            }
            Message::GatewayUpdate(update) => self.apply_gateway_update(*update),
            _ => {}
        }
    }

    /// A connection to `peer` broke or was refused. Only a hint that speeds up elections.
    pub fn handle_link_down(&mut self, peer: Endpoint, channel: Channel) {
        if channel == Channel::Control {
            self.set.replicas.shorten_leases_of(&self.context, peer.node);
        }
    }

    /// Runs the timers and everything that the inputs have unblocked, until nothing is left to do.
    pub fn poll(&mut self) {
        self.start_poll();
        self.finish_poll();
    }

    /// The part of [`Shard::poll`] before any disk I/O starts. A caller that sends the messages at
    /// this point does not delay them by the submission.
    pub fn start_poll(&mut self) {
        self.set.disk.storage.complete(self.clock.get_uptime());
        self.set.process_completions(&mut self.context);
        self.run_timers();
        self.run_until_idle();
    }

    /// The rest of [`Shard::poll`]. Returns whether it may have added a message or changed the marker.
    pub fn finish_poll(&mut self) -> bool {
        let mut has_completions = false;
        self.set.disk.submit_io(&self.context);
        while self.set.process_completions(&mut self.context) {
            has_completions = true;
            self.run_until_idle();
            self.set.disk.submit_io(&self.context);
        }
        self.set.disk.reads.finish_poll();
        has_completions
    }

    /// Returns the next message to send, with its receiver. Dropping it is safe.
    pub fn pop_message(&mut self) -> Option<(Endpoint, Message)> {
        match self.updates.pop_front() {
            Some(update) => Some((self.context.id.into(), Message::ShardUpdate(Box::new(update)))),
            None => self.context.pop_outgoing(),
        }
    }

    /// Returns the weight by which a link schedules `message`.
    pub fn get_weight(&self, message: &Message) -> crate::Weight {
        let Message::FromReplica(address, _) = message else { return Default::default() };
        let replica = self.set.replicas.get(&address.replica);
        replica.map(|replica| replica.get_weight()).unwrap_or_default()
    }

    /// Returns the marker, once this start is durable. The caller must save it before it sends a reply,
    /// and durably if [`DiskMarker::needs_sync_since`] the last save.
    pub fn get_marker(&self) -> Option<&DiskMarker> {
        self.set.disk.get_marker()
    }

    /// Follows a save of the marker. From then on, a start without one causes doubt.
    pub fn record_saved_marker(&mut self) {
        let disk = &mut self.set.disk;
        if let Some(identity) = disk.first_wal_identity.take() {
            disk.record.wal_identity = Some(identity);
            disk.save_node_record();
            disk.storage.request_sync();
        }
    }

    /// Only makes the status report the disk as hung.
    pub fn set_probe_failure(&mut self, has_failed: bool) {
        self.set.disk.has_failed_probe = has_failed;
    }

    /// Only sets what the status reports.
    pub fn set_pinned(&mut self, is_pinned: bool) {
        self.set.disk.is_pinned = is_pinned;
    }

    /// Only sets what the status reports.
    pub fn set_marker_state(&mut self, state: MarkerState) {
        self.marker_state = state;
    }

    /// The gateway learns of these too, and reports them.
    pub fn list_incidents(&self) -> Vec<Incident> {
        self.context.incidents.list_all()
    }

    /// Whether the disk has a whole, durable copy of `image`.
    pub fn has_image(&self, image: &crate::Image) -> bool {
        self.set.disk.images.find_tree(image).is_some()
    }

    pub fn get_storage(&self) -> &S {
        &self.set.disk.storage
    }

    pub fn get_storage_mut(&mut self) -> &mut S {
        &mut self.set.disk.storage
    }

    pub fn into_storage(self) -> S {
        self.set.disk.storage
    }

    fn run_timers(&mut self) {
        let (context, uptime) = (&mut self.context, self.clock.get_uptime());
        if context.now < self.next_tick_at {
            return;
        }
        context.needs_update = true;
        self.next_tick_at = context.now + get_tick_interval(context.is_overloaded);
        self.set.tick(context);
        self.rollback_check.tick(context, &mut self.set.disk);
        let ReplicaSet { disk, replicas, scrubber, importer, image_worker, .. } = &mut self.set;
        let totals = replicas.update_totals(context, disk);
        image_worker.tick(context, disk, totals);
        if context.now >= self.next_housekeeping_at {
            self.next_housekeeping_at = context.now + HOUSEKEEPING_INTERVAL;
            disk.save_witnesses(context.now);
            context.latencies.remove_idle(context.now);
            replicas.delete_expired_pending_replicas(disk, context.now);
            scrubber.request_rechecks(context, replicas);
            importer.request_turns(context, disk, replicas);
        }
        self.absence_checks.tick(context, disk, replicas);
        replicas.tombstones.forget_oldest(&mut disk.storage);
        self.calls.advance_commands(context, disk, replicas, uptime);
        self.release_requests();
    }

    fn run_until_idle(&mut self) {
        loop {
            // Last, so that everything from this poll shares one WAL write.
            self.set.flush(&mut self.context);
            let mut is_idle = !self.set.process_completions(&mut self.context);
            while let Some(message) = self.context.pop_loopback() {
                is_idle = false;
                self.handle_message(self.get_endpoint(), message);
            }
            if is_idle {
                return self.publish_changes();
            }
        }
    }

    fn publish_changes(&mut self) {
        if std::mem::take(&mut self.context.needs_update) {
            let ReplicaSet { disk, replicas, .. } = &mut self.set;
            let (context, check) = (&self.context, &mut self.rollback_check);
            self.updates.extend(self.publisher.build_update(
                context,
                disk,
                replicas,
                check,
                self.marker_state,
            ));
        }
    }

    fn release_requests(&mut self) {
        for (from, message) in self.rollback_check.release_requests(&mut self.context) {
            self.handle_message(from, message);
        }
    }

    fn apply_gateway_update(&mut self, update: GatewayUpdate) {
        let context = &mut self.context;
        context.policy = update.policy;
        self.set.disk.merge_resync_override(update.resync_override);
        (context.hosts, context.is_overloaded) = (update.hosts, update.is_overloaded);
        context.incidents.set_stopped_elsewhere(update.stopped_volumes);
        context.needs_update |= self.publisher.has_next_page();
        let has_commits = !update.commit_ages.is_empty();
        for ages in update.commit_ages {
            let [started_at, completed_at] = ages.map(|age| context.now.saturating_sub(age));
            let kind = LatencyKind::Commit;
            context.latency_samples.push(LatencySample { kind, started_at, completed_at });
        }
        if update.shard_incarnation == Some(context.incarnation) {
            for (node, stamps) in update.witnesses {
                self.set.disk.witnesses.replace(node, stamps);
            }
            // Only these stamps tell an acknowledged write in a tail from an unacknowledged one.
            if has_commits {
                self.set.disk.save_witnesses(context.now);
            }
        } else {
            self.publisher.restart();
            context.needs_update = true;
        }
    }
}

#[cfg(test)]
impl Shard<crate::MemoryStorage> {
    pub(crate) fn get_incarnation(&self) -> crate::Incarnation {
        self.context.incarnation
    }

    /// Returns the status of the only replica, and whether a newer config contradicts it.
    pub(crate) fn inspect_replica(&self) -> (crate::ReplicaStatus, bool) {
        assert_eq!(self.list_incidents(), []);
        let replica = self.set.replicas.values().next().unwrap();
        let summary =
            super::publisher::summarize_replica(&self.context, &self.set.disk, replica, false);
        (summary.status, replica.doubt.is_contradicted())
    }

    /// Hashes what can influence a reply, and not the WAL stamps, tokens or jitter.
    pub(crate) fn hash_replica_state(&self, hasher: &mut impl std::hash::Hasher) {
        use std::hash::Hash;
        for replica in self.set.replicas.values() {
            (replica.id, &replica.record, replica.durable_complete_index, replica.resync.is_some())
                .hash(hasher);
            self.get_storage().hash_replica(replica.id, hasher);
        }
    }
}
