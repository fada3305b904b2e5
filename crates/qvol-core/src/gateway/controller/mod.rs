//! The controller role: it orders one volume's writes under one epoch. It has no durable state.

mod calls;
mod commands;
mod confirmations;
mod deferral;
mod follower;
mod idle;
mod leases;
mod membership;
mod merge;
mod reads;
mod replication;
mod sessions;
mod writer_role;
mod writes;

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use self::{
    calls::PendingCall, confirmations::Confirmations, deferral::Deferral, follower::Follower,
    membership::Membership, reads::Read, replication::PendingEntry, sessions::Session,
    writer_role::WriterRole, writes::WriteQueue,
};
use crate::{
    AttachmentId, Channel, Epoch, Location, LogIndex, Member, MemberState, Message, NodeId,
    ReplicaId, ReplicaReply, ReplicaRequest, VolumeConfig, VolumeState, context::Context,
    gateway::candidate::Takeover,
};

/// A controller that has heard no quorum for this long leaves the volume to its members' nodes.
const RESIGN_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, Hash)]
pub(crate) struct Controller {
    /// The latest proposed config.
    config: Arc<VolumeConfig>,
    config_proposed_at: Duration,
    /// The latest config on a quorum. `None` until the takeover's own config is.
    committed_config: Option<Arc<VolumeConfig>>,
    /// The members of both configs.
    followers: Vec<Follower>,

    /// The last index of earlier epochs. Nothing is served until it is committed.
    cut: LogIndex,
    commit_index: LogIndex,
    committed_at: Duration,
    /// The entries above `commit_index`.
    log: VecDeque<PendingEntry>,
    log_bytes: usize,
    deferral: Deferral,

    writes: WriteQueue,
    reads: BTreeMap<u64, Read>,
    /// A moving average of the time in which members answer a read.
    read_latency: Duration,
    confirmations: Confirmations,
    sessions: BTreeMap<AttachmentId, Session>,
    role: WriterRole,
    invited_at: Option<Duration>,
    membership: Membership,
    calls: Vec<PendingCall>,

    previous_epoch: Epoch,
    started_at: Duration,
    /// When the volume last had work, or a reason for frequent leases.
    active_at: Duration,
    quorum_heard_at: Duration,
    /// The volume's state, and since when it has held.
    state: (VolumeState, Duration),
    failed_read_count: u64,
    is_deposed: bool,
}

impl Controller {
    pub fn new(context: &mut Context, takeover: Takeover) -> Self {
        let Takeover { config, previous_epoch, commit_index, recovered } = takeover;
        let now = context.now;
        let mut controller = Self {
            role: WriterRole::new(config.version.epoch, now),
            config: Arc::new(config),
            config_proposed_at: now,
            committed_config: None,
            followers: Vec::new(),
            cut: commit_index + recovered.len() as u64,
            commit_index,
            committed_at: now,
            log: VecDeque::new(),
            log_bytes: 0,
            deferral: Deferral::default(),
            writes: WriteQueue::default(),
            reads: BTreeMap::new(),
            read_latency: Duration::ZERO,
            confirmations: Confirmations::default(),
            sessions: BTreeMap::new(),
            invited_at: None,
            membership: Membership::default(),
            calls: Vec::new(),
            previous_epoch,
            started_at: now,
            active_at: now,
            quorum_heard_at: now,
            state: (VolumeState::Unavailable, now),
            failed_read_count: 0,
            is_deposed: false,
        };
        controller.send_new_config(context);
        recovered.into_iter().for_each(|entry| controller.push_entry(context, entry, None));
        controller
    }

    pub fn get_epoch(&self) -> Epoch {
        self.config.version.epoch
    }

    pub fn get_config(&self) -> &Arc<VolumeConfig> {
        &self.config
    }

    pub fn get_location(&self, context: &Context) -> Option<Location> {
        let config = self.committed_config.clone()?;
        Some(Location { config, is_committed: true, has_controller: self.has_progress(context) })
    }

    pub fn is_serving(&self) -> bool {
        self.committed_config.is_some() && self.commit_index >= self.cut
    }

    fn is_config_settled(&self) -> bool {
        self.committed_config
            .as_ref()
            .is_some_and(|committed| committed.version == self.config.version)
    }

    /// Whether the controller should be dropped, with all that it holds. Only frontends retry.
    pub fn is_finished(&self, context: &Context) -> bool {
        self.is_deposed
            || context.incidents.is_stopped(self.config.volume)
            || (self.config.is_deleted && self.is_config_settled())
            || context.get_elapsed(self.quorum_heard_at) > RESIGN_TIMEOUT
    }

    /// Whether a failed candidate has left a member with a higher promise, so that the member is of
    /// no use until this node takes over again above it.
    pub fn needs_new_epoch(&self, context: &Context) -> bool {
        let is_overdue = |since| context.get_elapsed(since) > context.settings.failure_timeout;
        self.followers.iter().any(|follower| follower.refused_since.is_some_and(is_overdue))
    }

    /// Returns the nodes that could take over from this one, the best first.
    pub fn list_successors(&self, context: &Context) -> Vec<NodeId> {
        let mut followers: Vec<&Follower> = self
            .followers
            .iter()
            .filter(|follower| follower.member.node != context.id && follower.is_reachable(context))
            .collect();
        followers.sort_by_key(|follower| follower.get_state(context) != MemberState::Complete);
        followers.iter().map(|follower| follower.member.node).collect()
    }

    fn get_follower(&self, member: Member) -> Option<&Follower> {
        self.followers.iter().find(|follower| follower.member == member)
    }

    /// The quorum in force. Until a step is committed it is that of both configs, because a successor
    /// may start from either.
    fn has_quorum(&self, predicate: impl Fn(&Follower) -> bool) -> bool {
        let holds = |member| self.get_follower(member).is_some_and(&predicate);
        self.config.has_quorum(holds)
            && (self.is_config_settled()
                || self
                    .committed_config
                    .as_ref()
                    .is_none_or(|committed| committed.has_quorum(holds)))
    }

    fn send_to_member(&self, context: &mut Context, member: Member, request: ReplicaRequest) {
        context.send_to_replica(self.config.volume, self.get_epoch(), member, request);
    }

    /// Takes a reply that `from` sent under this controller's epoch.
    pub fn handle_reply(
        &mut self,
        context: &mut Context,
        from: NodeId,
        replica: ReplicaId,
        reply: ReplicaReply,
    ) {
        let member = Member { replica, node: from };
        let Some(index) = self.followers.iter().position(|follower| follower.member == member)
        else {
            return self.handle_retained_reply(context, member, reply);
        };
        let follower = &mut self.followers[index];
        match reply {
            ReplicaReply::QueryResult { .. } if follower.is_lost => {
                return self.handle_retained_reply(context, member, reply);
            }
            _ if follower.is_lost => return,
            ReplicaReply::Lost => {
                follower.is_lost = true;
                follower.rewind(self.commit_index);
                // What it acknowledged may be gone.
                follower.acknowledged.clear();
                follower.config_version = crate::ConfigVersion::default();
                return;
            }
            ReplicaReply::Refused { promised, config } => {
                // The next epoch must exceed this one even if the member misses the pre-vote.
                context.observe_epoch(promised);
                follower.refused_since.get_or_insert(context.now);
                self.is_deposed |= config.version.epoch > self.config.version.epoch;
                return;
            }
            _ => follower.heard_at = Some(context.now),
        }
        match reply {
            ReplicaReply::Ack { version, indexes, .. } => {
                let is_first_ack = follower.config_version.epoch != version.epoch;
                self.handle_ack(index, version, indexes);
                if is_first_ack && self.is_serving() {
                    self.resume_follower(context, index);
                }
            }
            ReplicaReply::Report(report) => self.handle_report(context, index, report),
            ReplicaReply::Confirmed { round } => {
                follower.confirmed_round = follower.confirmed_round.max(round);
                follower.overdue_at = None;
            }
            ReplicaReply::QueryResult { token, is_complete, result } => {
                self.handle_query_result(context, index, token, is_complete, result);
            }
            ReplicaReply::Corrupt(blocks) => self.start_repairs(context, [member; 2], blocks),
            ReplicaReply::Outdated { blocks, peer } => {
                self.start_repairs(context, [member, peer], blocks)
            }
            ReplicaReply::NeedsLease => {
                self.record_activity(context.now);
                self.send_lease(context, index);
            }
            ReplicaReply::NeedsConfig => {
                follower.rewind(self.commit_index);
                self.retransmit_config(context);
            }
            _ => {}
        }
    }

    /// What was in flight to `node` may be lost.
    pub fn handle_link_change(
        &mut self,
        context: &mut Context,
        node: NodeId,
        channel: Channel,
        is_up: bool,
    ) {
        let indexes =
            (0..self.followers.len()).filter(|index| self.followers[*index].member.node == node);
        for index in indexes.collect::<Vec<_>>() {
            if channel == Channel::Control {
                self.record_activity(context.now);
            }
            match (channel, is_up) {
                (Channel::Data, false) => {
                    self.followers[index].rewind(self.commit_index);
                    self.followers[index].slow_at = Some(context.now);
                    self.skip_follower(context, index);
                }
                (Channel::Control, true) => self.send_lease(context, index),
                _ => {}
            }
        }
    }

    fn commit_config(&mut self, context: &mut Context) {
        if self.is_grant_changing() {
            self.reset_writes(context);
        }
        let was_joint =
            self.committed_config.replace(self.config.clone()).is_some_and(|old| old.is_joint());
        if self.config.is_joint() && !was_joint {
            // For a successor this is its cut.
            self.membership.barrier = self.get_last_index();
        }
        let location =
            Location { config: self.config.clone(), is_committed: true, has_controller: false };
        for follower in &self.followers {
            if self.config.is_deleted || !self.config.has_member(follower.member.replica) {
                context.send(follower.member.node, Message::Location(location.clone()));
            }
        }
        if self.config.is_deleted {
            context.send(context.id, Message::Location(location));
        }
        self.followers.retain(|follower| self.config.has_member(follower.member.replica));
        self.send_statuses(context);
        if self.is_serving() && self.is_changing_members() {
            self.send_leases(context);
        }
    }

    /// Tells those who are waiting for a controller.
    fn start_serving(&mut self, context: &mut Context) {
        context.counters.takeovers += 1;
        self.role.presence.restart_timers(context.now);
        self.send_leases(context);
        let Some(location) = self.get_location(context) else { return };
        let writer = self.config.writer.as_ref().map(|writer| writer.attachment.frontend);
        let previous =
            Some(self.previous_epoch).filter(|epoch| epoch.number > 0).map(|epoch| epoch.node);
        for node in [Some(context.id), writer, previous].into_iter().flatten() {
            context.send(node, Message::Location(location.clone()));
        }
    }

    /// Resumes whatever the inputs since the last call have unblocked.
    pub fn flush(&mut self, context: &mut Context) {
        if context.incidents.is_stopped(self.config.volume) {
            return;
        }
        self.advance_commit(context);
        self.admit_writes(context);
        self.flush_confirmations(context);
        self.flush_handshakes(context);
        self.hedge_commit(context);
        if self.is_changing_members() || !self.calls.is_empty() {
            self.advance_membership(context);
            self.advance_calls(context);
        }
        if self.is_busy() {
            context.needs_fast_tick = true;
            self.record_activity(context.now);
        }
    }

    fn is_busy(&self) -> bool {
        !self.log.is_empty()
            || !self.reads.is_empty()
            || self.writes.has_queued()
            || self.confirmations.is_pending()
            || !self.is_config_settled()
    }

    /// Runs the timers of pending requests. `elapsed` is the time since the last call.
    pub fn tick_fast(&mut self, context: &mut Context, elapsed: Duration, pacing_nodes: &[NodeId]) {
        if self.is_busy() {
            self.tick_replication(context, elapsed, pacing_nodes);
            self.tick_reads(context);
            self.tick_confirmations(context);
            self.flush(context);
        }
    }

    /// Runs the timers that matter to an idle volume too.
    pub fn tick_slow(&mut self, context: &mut Context, elapsed: Duration) {
        if !self.is_busy() {
            self.tick_replication(context, elapsed, &[]);
        }
        if self.has_quorum(|follower| follower.is_reachable(context)) {
            self.quorum_heard_at = context.now;
        }
        let state = self.compute_state(context);
        if state == VolumeState::Unavailable {
            self.role.presence.restart_timers(context.now);
        }
        if state != self.state.0 {
            // After a handover the members refuse this controller, and serve its successor.
            let is_superseded =
                self.followers.iter().any(|follower| follower.refused_since.is_some());
            match state {
                VolumeState::Unavailable if !is_superseded => {
                    tracing::warn!(volume = self.config.name, "requests block: no quorum commits")
                }
                _ => tracing::debug!(volume = self.config.name, ?state, "state changed"),
            }
            self.state = (state, context.now);
        }
        self.expire_sessions(context);
        self.check_clients(context);
        self.track_unhealthy_period(context);
        self.advance_membership(context);
        self.advance_calls(context);
    }
}

#[cfg(test)]
impl Controller {
    /// Hashes what decides a commit or a membership step, and not the timers and send windows.
    pub fn hash_protocol_state(&self, context: &Context, hasher: &mut impl std::hash::Hasher) {
        use std::hash::Hash;
        (&self.config, self.is_config_settled(), self.commit_index, &self.log).hash(hasher);
        let barrier = Some(self.membership.barrier).filter(|_| self.config.is_joint());
        (barrier, self.calls.len()).hash(hasher);
        for follower in &self.followers {
            (follower.config_version >= self.config.version, &follower.acknowledged).hash(hasher);
            if self.is_changing_members() {
                let durable_index = follower.report.map(|report| report.durable_complete_index);
                (follower.get_state(context) == MemberState::Complete).hash(hasher);
                (barrier.is_some() && durable_index >= barrier).hash(hasher);
            }
        }
    }
}
