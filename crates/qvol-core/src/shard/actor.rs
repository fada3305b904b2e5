//! The shard as its thread sees it: inputs, polling and outgoing messages.

use std::{collections::VecDeque, time::Duration};

use super::{
    ReplicaSet,
    context::{Context, LatencyKind, LatencySample},
    majority_probes::{Caller, MajorityProbes},
    publisher::Publisher,
};
use crate::{
    CallResult, Channel, DiskEvidence, DiskPosition, Endpoint, GatewayUpdate, HostCall, Incident,
    MarkerState, Message, NodeId, RecordError, ReplicaReply, Reply, Settings, ShardUpdate, Slot,
    Storage,
    clock::Clock,
    timing::{HOUSEKEEPING_INTERVAL, SLOW_TICK},
};

#[derive(Clone, Debug)]
pub struct ShardOptions {
    pub node: NodeId,
    pub slot: Slot,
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
    replicas: ReplicaSet<S>,
    majority_probes: MajorityProbes,
    publisher: Publisher,
    /// These leave before other messages, so that the gateway knows of a change before its reply.
    updates: VecDeque<ShardUpdate>,
    marker_state: MarkerState,
    next_slow_tick_at: Duration,
    next_housekeeping_at: Duration,
}

impl<S: Storage> Shard<S> {
    /// Starts from the recovered `storage`, with `now` at zero. An error has changed nothing.
    pub fn new(options: ShardOptions, storage: S) -> Result<Self, RecordError> {
        let ShardOptions { node, slot, settings, seed, start_time, evidence } = options;
        let mut context = Context::new(node, slot, settings, seed, start_time.as_secs());
        let replicas = ReplicaSet::open(&mut context, storage, start_time, &evidence)?;
        let mut shard = Self {
            clock: Clock::new(start_time),
            context,
            replicas,
            majority_probes: MajorityProbes::default(),
            publisher: Publisher::default(),
            updates: VecDeque::new(),
            marker_state: MarkerState::default(),
            next_slow_tick_at: Duration::ZERO,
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
        self.clock.to_uptime(self.next_slow_tick_at.min(self.replicas.get_deadline()))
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
        match message {
            Message::ToReplica(address, request)
                if from == address.epoch.into() || request.is_scan() =>
            {
                self.replicas.handle_request(context, from, address, request);
            }
            Message::FromReplica(_, ReplicaReply::Versions { token, versions }) => {
                self.replicas.finish_comparison(context, token, &versions);
            }
            Message::FromReplica(address, reply) if reply.is_scan() => {
                self.replicas.handle_scan_reply(context, address, reply);
            }
            Message::WitnessReport(report) => {
                self.replicas.handle_witness_report(context, from.node, report);
            }
            Message::Locate(volume) => self.replicas.shorten_idle_lease(context, volume),
            Message::Location(location) => {
                self.replicas.retire_replicas(context, &location);
                self.replicas.depose_outdated_controller(context, &location);
                if location.is_committed && location.config.is_deleted {
                    context.incidents.remove_volume(location.config.volume);
                }
            }
            Message::CallHost { token, call } => self.answer_call((from, token), call),
            Message::CallReply { token, result: Ok(Reply::Copies(copies)) } => {
                self.majority_probes.handle_answer(token, &copies);
            }
            Message::GatewayUpdate(update) => self.apply_gateway_update(*update),
            _ => {}
        }
    }

    /// A connection to `peer` broke or was refused. Only a hint that speeds up elections.
    pub fn handle_link_down(&mut self, peer: Endpoint, channel: Channel) {
        if channel == Channel::Control {
            self.replicas.handle_link_down(&mut self.context, peer.node);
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
        self.replicas.get_storage_mut().complete(self.clock.get_uptime());
        self.replicas.process_completions(&mut self.context);
        self.run_timers();
        self.run_until_idle();
    }

    /// The rest of [`Shard::poll`].
    pub fn finish_poll(&mut self) {
        self.replicas.submit_io(&self.context);
        while self.replicas.process_completions(&mut self.context) {
            self.run_until_idle();
            self.replicas.submit_io(&self.context);
        }
    }

    /// Returns the next message to send, with its receiver. Dropping it is safe.
    pub fn pop_message(&mut self) -> Option<(Endpoint, Message)> {
        match self.updates.pop_front() {
            Some(update) => Some((self.context.id.into(), Message::ShardUpdate(Box::new(update)))),
            None => self.context.pop_outgoing(),
        }
    }

    /// Returns the position for a [`crate::DiskMarker`], once this start is durable. Whenever its
    /// `boot_number` is new, the caller must save it durably before it sends another message.
    pub fn get_disk_position(&self) -> Option<DiskPosition> {
        self.replicas.get_published_position()
    }

    /// Only sets what the status reports.
    pub fn set_marker_state(&mut self, state: MarkerState) {
        self.marker_state = state;
    }

    /// The gateway learns of these too, and reports them.
    pub fn list_incidents(&self) -> Vec<Incident> {
        self.context.incidents.list_all()
    }

    pub fn get_storage(&self) -> &S {
        self.replicas.get_storage()
    }

    pub fn get_storage_mut(&mut self) -> &mut S {
        self.replicas.get_storage_mut()
    }

    pub fn into_storage(self) -> S {
        self.replicas.into_storage()
    }

    fn run_timers(&mut self) {
        let (now, context) = (self.context.now, &mut self.context);
        if now < self.next_slow_tick_at {
            return;
        }
        self.replicas.tick(context);
        (context.needs_update, self.next_slow_tick_at) = (true, now + SLOW_TICK);
        if now >= self.next_housekeeping_at {
            self.next_housekeeping_at = now + HOUSEKEEPING_INTERVAL;
            self.replicas.run_housekeeping(context);
        }
        for (caller, command, finding) in
            self.majority_probes.poll_probes(context, self.clock.get_uptime())
        {
            let outcome = self.replicas.finish_command(&mut self.context, &command, finding);
            self.reply_after_sync(caller, Ok(Reply::Outcome(outcome)));
        }
    }

    fn run_until_idle(&mut self) {
        loop {
            // Last, so that everything from this poll shares one WAL write.
            self.replicas.flush(&mut self.context);
            let mut is_idle = !self.replicas.process_completions(&mut self.context);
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
            let (context, replicas) = (&self.context, &mut self.replicas);
            self.updates.extend(self.publisher.build_update(context, replicas, self.marker_state));
        }
    }

    fn answer_call(&mut self, caller: Caller, call: HostCall) {
        let context = &mut self.context;
        context.needs_update = true;
        let result = match call {
            HostCall::CommandReplica(command) => {
                match self.replicas.check_command(context, &command) {
                    Ok(config) => {
                        return self.majority_probes.start_probe(context, caller, command, config);
                    }
                    Err(outcome) => Ok(Reply::Outcome(outcome)),
                }
            }
            _ => self.replicas.handle_call(context, call),
        };
        self.reply_after_sync(caller, result);
    }

    fn reply_after_sync(&mut self, (to, token): Caller, result: CallResult) {
        self.replicas.send_after_sync(&self.context, to, Message::CallReply { token, result });
    }

    fn apply_gateway_update(&mut self, update: GatewayUpdate) {
        let context = &mut self.context;
        context.hosts = update.hosts;
        context.incidents.set_stopped_elsewhere(update.stopped_volumes);
        for ages in update.commit_ages {
            let [started_at, completed_at] = ages.map(|age| context.now.saturating_sub(age));
            let kind = LatencyKind::Commit;
            context.latency_samples.push(LatencySample { kind, started_at, completed_at });
        }
        if update.shard_incarnation == Some(context.incarnation) {
            self.replicas.store_witnesses(update.witnesses);
        } else {
            (self.publisher, context.needs_update) = (Publisher::default(), true);
        }
    }
}

#[cfg(test)]
impl Shard<crate::MemoryStorage> {
    /// Returns the summary of the only replica, and whether a newer config contradicts it.
    pub(crate) fn inspect_replica(&self) -> (crate::ReplicaStatus, bool) {
        assert_eq!(self.context.incidents.list_all(), []);
        let summary = self.replicas.list_summaries(&self.context).next().unwrap();
        (summary.status, self.replicas.has_contradicted_replica())
    }

    pub(crate) fn hash_replica_state(&self, hasher: &mut impl std::hash::Hasher) {
        self.replicas.hash_replica_state(hasher);
    }
}
