//! The controller role: it orders one volume's writes under one epoch. It has no durable state.
//!
//! [`Controller`] only routes inputs to its parts. A write goes through [`Writes`], which gives it an
//! index in [`Replication`]. A read goes through [`Reads`], and its reply waits for [`Confirmations`].
//! Under a rate limit, both first wait in the [`Limiter`].

mod absences;
mod calls;
mod commands;
mod confirmations;
mod health;
mod idle;
mod limiter;
mod membership;
mod meter;
mod ranking;
mod reads;
mod replication;
mod sessions;
mod snapshots;
mod space_checks;
mod writer_role;
mod writes;

use std::{sync::Arc, time::Duration};

use self::{
    calls::{CallTarget, Calls},
    confirmations::Confirmations,
    health::Health,
    idle::Activity,
    limiter::{Limiter, ReceivedRequest},
    membership::Membership,
    meter::{Meter, Receipt},
    reads::{ClientRead, HeldReply, MemberResult, Reads, Requester},
    replication::{Follower, Replication},
    sessions::Sessions,
    writer_role::WriterRole,
    writes::Writes,
};
use crate::{
    Channel, ControllerMessage, Epoch, FrontendMessage, IoError, IoReply, Location, Member,
    Message, NodeId, QueryResult, ReadKind, ReplicaReply, SessionAddress, SessionId, SessionReport,
    SnapshotId, VolumeCall, VolumeConfig, VolumeState, VolumeStatus,
    context::{Context, Timer},
    flow::Exchange,
    gateway::candidate::Takeover,
    protocol::elapsed::ElapsedTimes,
};

#[derive(Clone, Debug, Hash)]
pub(crate) struct Controller {
    replication: Replication,
    limiter: Limiter,
    meter: Meter,
    writes: Writes,
    reads: Reads,
    confirmations: Confirmations,
    sessions: Sessions,
    role: WriterRole,
    membership: Membership,
    calls: Calls,
    activity: Activity,
    health: Health,
}

impl Controller {
    pub fn new(context: &mut Context, takeover: Takeover) -> Self {
        let Takeover { config, previous_epoch, commit_index, recovered, elapsed_times, .. } =
            takeover;
        let membership = Membership::new(context, &elapsed_times);
        let role = WriterRole::new(&config);
        let mut replication = Replication::new(context, config, commit_index, recovered);
        replication.set_elapsed_times(elapsed_times);
        Self {
            role,
            replication,
            limiter: Limiter::default(),
            meter: Meter::default(),
            writes: Writes::default(),
            reads: Reads::default(),
            confirmations: Confirmations::default(),
            sessions: Sessions::new(previous_epoch, context.now),
            membership,
            calls: Calls::default(),
            activity: Activity::new(context.now),
            health: Health::new(context.now),
        }
    }

    pub fn get_epoch(&self) -> Epoch {
        self.replication.get_group().get_epoch()
    }

    /// Returns the latest proposed config.
    pub fn get_config(&self) -> &Arc<VolumeConfig> {
        self.replication.get_config()
    }

    fn get_followers(&self) -> &[Follower] {
        self.replication.get_group().get_followers()
    }

    pub fn get_location(&self, context: &Context) -> Option<Location> {
        let config = self.replication.get_group().get_committed_config()?.clone();
        let has_controller = self.replication.is_responding(context);
        Some(Location { config, is_committed: true, has_controller })
    }

    pub fn build_status(&self, context: &Context) -> Option<VolumeStatus> {
        let (absences, failed_count) =
            (self.membership.get_absences(), self.reads.get_failed_count());
        let status = self.health.build_status(
            context,
            &self.replication,
            &self.sessions,
            absences,
            failed_count,
        )?;
        let usage = self.meter.build_usage(context.now);
        Some(VolumeStatus {
            usage,
            untagged_writer: self.role.find_untagged_writer(context),
            ..status
        })
    }

    pub fn is_serving(&self) -> bool {
        self.replication.is_serving()
    }

    /// See [`Replication::accepts_requests`].
    pub fn accepts_requests(&self) -> bool {
        self.replication.accepts_requests()
    }

    /// Whether the lease rounds are the only ticks that the controller needs.
    pub fn is_idle(&self) -> bool {
        self.get_followers().iter().all(Follower::is_idle) && !self.is_busy()
    }

    /// Whether a write that this controller has accepted is queued or uncommitted.
    fn is_writing(&self) -> bool {
        self.replication.has_own_entries()
            || self.writes.has_queued()
            || self
                .get_config()
                .writer
                .get_grant()
                .is_some_and(|(id, _)| self.limiter.has_writes(id))
    }

    fn is_busy(&self) -> bool {
        self.is_writing()
            || !self.replication.get_log().is_empty()
            || self.reads.get_count() > 0
            || self.confirmations.is_pending()
            || !self.replication.get_group().is_settled()
    }

    /// Whether the controller should be dropped, with all that it holds. Only frontends retry.
    pub fn is_finished(&self, context: &Context) -> bool {
        self.replication.is_deposed()
            || context.incidents.is_stopped(self.get_config().volume)
            || (self.get_config().is_deleted && self.replication.get_group().is_settled())
            || self.health.should_resign(context)
    }

    /// Whether a failed candidate has left a member with a higher promise, so that the member is of
    /// no use until this node takes over again above it. The same holds for a member that is
    /// intact and counts as lost, and for entries that must be aborted.
    pub fn needs_new_epoch(&self, context: &Context) -> bool {
        let mut refusals = self.get_followers().iter().filter_map(Follower::get_refused_since);
        refusals.any(|since| context.get_elapsed(since) > context.settings.failure_timeout)
            || self.get_followers().iter().any(|follower| follower.is_intact_again(context))
            || self.replication.needs_abort(context)
    }

    /// Returns this controller's successor on the same node. See [`Replication::abort_entries`].
    pub fn into_successor(self, context: &mut Context, mut takeover: Takeover) -> Self {
        self.replication.abort_entries(&mut takeover);
        let mut successor = Self::new(context, takeover);
        successor.writes.space_checks.blocked_period = self.writes.space_checks.blocked_period;
        successor
    }

    /// See [`Sessions::invite_owner_once`].
    pub fn invite_owner_once(&mut self, context: &mut Context) -> bool {
        self.sessions.invite_owner_once(context, self.replication.get_group())
    }

    /// Returns the nodes that could take over from this one, the best first.
    pub fn list_successors(&self, context: &Context) -> Vec<NodeId> {
        let is_successor =
            |it: &&Follower| it.get_member().node != context.id && it.is_reachable(context);
        let mut followers = Vec::from_iter(self.get_followers().iter().filter(is_successor));
        followers.sort_by_key(|follower| !follower.is_complete(context));
        followers.iter().map(|follower| follower.get_member().node).collect()
    }

    /// Whether no write gets an index, because this node is about to exit. A successor would have to store
    /// each entry in flight on the full member.
    fn is_draining(&self, context: &Context) -> bool {
        context.is_stopping
            && !context.is_restarting
            && self.is_serving()
            && self.get_followers().iter().any(Follower::is_full)
            && !self.list_successors(context).is_empty()
    }

    /// Whether it drains, and no quorum has reported yet that the last entry is committed.
    pub fn must_delay_handover(&self, context: &Context) -> bool {
        let last_index = self.replication.get_log().get_last_index();
        let has_commit = |follower: &Follower| {
            follower.get_report().is_some_and(|it| it.commit_index >= last_index)
        };
        self.is_draining(context) && !self.replication.get_group().has_quorum(has_commit)
    }

    /// Whether entries wait for a member's credit.
    pub fn is_buffering(&self) -> bool {
        self.get_followers().iter().any(Follower::is_buffering)
    }

    /// Takes a reply that `member` sent under this controller's epoch.
    pub fn handle_reply(&mut self, context: &mut Context, member: Member, reply: ReplicaReply) {
        let Self { replication, reads, .. } = self;
        let group = replication.get_group();
        let index =
            group.find_index(member).filter(|index| !group.get_followers()[*index].is_lost());
        let Some(index) = index else {
            return self.handle_non_follower_reply(context, member, reply);
        };
        match replication.handle_reply(context, index, reply) {
            Some(ReplicaReply::Confirmed { round }) => {
                self.confirmations.record_confirmation(context, member, round);
            }
            Some(ReplicaReply::QueryResult { token, is_complete, result, snapshot_sequence }) => {
                let checks = &mut self.writes.space_checks;
                if let QueryResult::Extents(extents) = &result
                    && checks.handle_extents(context, member, token, is_complete, extents)
                {
                    return;
                }
                let result = MemberResult { member, token, is_complete, result, snapshot_sequence };
                reads.handle_result(context, replication, result);
                self.finish_patches(context);
                // On a slow link, the confirmation and the frontend's probe wait behind the data.
                // The silence would cause an early failover.
                if let Some(session) = self.reads.find_probing_session(context, &self.confirmations)
                {
                    self.send_status(context, session);
                }
            }
            Some(ReplicaReply::DiscardChecked { token, is_accepted }) => {
                self.writes.space_checks.handle_discard_check(member, token, is_accepted)
            }
            Some(ReplicaReply::Corrupt { blocks, version }) => {
                reads.start_repairs(context, replication, [member; 2], blocks, version)
            }
            Some(ReplicaReply::Outdated { blocks, peer, version }) => {
                reads.start_repairs(context, replication, [member, peer], blocks, version)
            }
            Some(ReplicaReply::Verified) if replication.has_progress(context) => {
                membership::release_lost_voters(context, replication.get_group(), Some(member))
            }
            Some(ReplicaReply::SnapshotUsage(usage)) => self.health.set_snapshot_usage(usage),
            Some(ReplicaReply::NeedsLease) => {
                self.activity.record(replication, context.now);
                replication.send_lease(context, index);
            }
            _ => {}
        }
    }

    /// Takes a reply of a replica that is lost, or is no member.
    fn handle_non_follower_reply(
        &mut self,
        context: &mut Context,
        member: Member,
        reply: ReplicaReply,
    ) {
        self.replication.handle_lost_reply(member, &reply, context.now);
        match reply {
            _ if !Reads::is_repair_source(self.replication.get_group(), member) => {}
            ReplicaReply::CanReleaseSpace => {
                membership::verify_complete_voters(context, self.replication.get_group())
            }
            ReplicaReply::NoCopy => {
                self.reads.skip_repair_source(context, &self.replication, member);
                self.finish_patches(context);
            }
            ReplicaReply::QueryResult { token, result: QueryResult::Blocks(runs), .. } => {
                self.reads.handle_retained_result(context, &self.replication, member, token, runs);
                self.finish_patches(context);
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
        for index in 0..self.get_followers().len() {
            let member = self.get_followers()[index].get_member();
            match (channel, is_up) {
                _ if member.node != node => {}
                (Channel::Data, false) => {
                    context.latencies.record_timeout(member, Exchange::Confirm, context.now);
                    self.replication.handle_link_down(context, index);
                    self.confirmations.repeat_round(context, self.replication.get_group(), member);
                    self.reads.repeat_queries(context, member);
                }
                (Channel::Control, _) => {
                    self.activity.record(&mut self.replication, context.now);
                    if is_up {
                        self.replication.send_lease(context, index);
                    }
                }
                _ => {}
            }
        }
    }

    pub fn handle_call(
        &mut self,
        context: &mut Context,
        from: NodeId,
        token: u64,
        call: VolumeCall,
    ) {
        match call {
            VolumeCall::ListChanges { snapshot, base, offset } => {
                let kind = ReadKind::Changes { base };
                self.read_snapshot(
                    context,
                    Requester::Call { from, token },
                    snapshot,
                    kind,
                    offset..u64::MAX,
                )
            }
            VolumeCall::ReadSnapshot { snapshot, bytes, omits_data } => {
                let kind = if omits_data { ReadKind::Extents } else { ReadKind::Data };
                self.read_snapshot(context, Requester::Call { from, token }, snapshot, kind, bytes)
            }
            call => self.calls.add_call(context, &mut self.confirmations, from, token, call),
        }
    }

    /// An end of `bytes` at `u64::MAX` stands for the snapshot's.
    fn read_snapshot(
        &mut self,
        context: &mut Context,
        requester: Requester,
        id: SnapshotId,
        kind: ReadKind,
        bytes: std::ops::Range<u64>,
    ) {
        let Self { replication, reads, confirmations, .. } = self;
        let config = replication.get_group().get_committed_config();
        if let Some(config) = config.filter(|_| replication.accepts_requests()) {
            let size_bytes = config.snapshots.find_by_id(id).map_or(0, |it| it.size_bytes);
            let end = if bytes.end == u64::MAX { size_bytes } else { bytes.end };
            let bytes = bytes.start..end.max(bytes.start);
            let read = ClientRead { requester, snapshot: Some(id), kind, bytes };
            reads.start_client_read(context, replication, confirmations, read);
        }
    }

    pub fn handle_replica_allocated(&mut self, token: u64, result: Result<Member, String>) {
        self.membership.handle_allocation(self.replication.get_config(), token, result);
    }

    pub fn handle_frontend_message(
        &mut self,
        context: &mut Context,
        from: NodeId,
        address: SessionAddress,
        message: FrontendMessage,
    ) {
        let (group, session) = (self.replication.get_group(), address.session);
        match message {
            FrontendMessage::ClientStates(answer) => {
                let writer = &group.get_config().writer;
                self.role.record_answer(context, writer, &self.sessions, session.frontend, &answer);
                self.advance_role(context);
            }
            _ if !self.sessions.record_message(session, from, context.now) => {}
            FrontendMessage::Report { sequence, report } => {
                self.handle_report(context, address, sequence, &report)
            }
            FrontendMessage::Read { number, share, .. }
            | FrontendMessage::Write { number, share, .. } => {
                let receipt = Receipt { share, received_at: context.now };
                let request = ReceivedRequest { address, number, receipt, message };
                if self.needs_tokens(&request) {
                    self.limiter.push_request(&group.get_config().limits, request);
                } else {
                    self.start_request(context, request, false);
                }
            }
            FrontendMessage::Check { number, is_orphaned } => {
                if is_orphaned && self.writes.is_pending(group, session, number) {
                    self.writes.cancel_patch(&mut self.reads, number);
                }
                let key = (session, number);
                if is_orphaned && let Some(request) = self.limiter.take_request(context.now, key) {
                    self.start_request(context, request, true);
                } else if is_orphaned && self.writes.is_pending(group, session, number) {
                    self.writes.cancel_write(number);
                    self.send_write_replies(context);
                } else if !self.limiter.record_check(context.now, key)
                    && !self.writes.is_pending(group, session, number)
                    && !self.reads.is_pending(session, number)
                {
                    let message = ControllerMessage::NotPending { number };
                    self.sessions.send_message(context, group, session, message);
                }
            }
        }
    }

    /// Block status, stale writes and repetitions pass a rate limit.
    fn needs_tokens(&self, request: &ReceivedRequest) -> bool {
        let ReceivedRequest { address, number, .. } = *request;
        (self.get_config().limits.has_rate_limit() || self.limiter.has_queued())
            && match request.message {
                FrontendMessage::Read { kind, is_retry, .. } => {
                    kind == ReadKind::Data
                        && !(is_retry && self.reads.is_pending(address.session, number))
                }
                _ => self.writes.is_new(self.replication.get_group(), address, number),
            }
    }

    /// A write that `is_cancelled` fails, and so does any later copy of it.
    fn start_request(
        &mut self,
        context: &mut Context,
        request: ReceivedRequest,
        is_cancelled: bool,
    ) {
        let ReceivedRequest { address, number, receipt, message } = request;
        let (group, session) = (self.replication.get_group(), address.session);
        match message {
            FrontendMessage::Write { watermark, write, .. } => {
                if self.writes.accept_write(context, group, address, number, watermark, receipt) {
                    self.role.numbering.record_write();
                    match is_cancelled {
                        true => self.writes.finish_write(number, Err(IoError::NotWriter)),
                        false => self.writes.queue_write(number, write),
                    }
                }
                self.send_write_replies(context);
            }
            _ if is_cancelled => {}
            // It may come from a client that is fenced, and the frontend does not know that yet.
            FrontendMessage::Read { .. }
                if group.get_committed_config().is_some_and(|config| {
                    address.writer_generation < config.writer.fence_generation
                }) =>
            {
                context.counters.stale_requests_rejected += 1;
            }
            FrontendMessage::Read { is_retry: true, .. }
                if self.reads.is_pending(session, number) => {}
            FrontendMessage::Read { kind, offset, length, snapshot, .. } => {
                let bytes = offset..offset.saturating_add(length);
                let requester = Requester::Session { session, number, receipt };
                let read = ClientRead { requester, snapshot, kind, bytes };
                self.reads.start_client_read(
                    context,
                    &self.replication,
                    &mut self.confirmations,
                    read,
                );
            }
            _ => {}
        }
    }

    fn handle_report(
        &mut self,
        context: &mut Context,
        address: SessionAddress,
        sequence: u64,
        report: &Arc<SessionReport>,
    ) {
        let session = address.session;
        let Some(previous) = self.sessions.record_report(session, sequence, report) else { return };
        self.role.record_report(address, &previous, report);
        for token in &report.unnumbered_connections {
            let request_round = || self.confirmations.request_round();
            self.role.numbering.add_handshake(session, *token, request_round);
        }
        if self.is_writer_restarted(session) {
            self.writes.drop_unstarted_writes(&mut self.reads);
        }
        self.advance_role(context);
        self.send_status(context, session);
    }

    /// Whether `session` belongs to another start of the writer's frontend.
    fn is_writer_restarted(&self, session: SessionId) -> bool {
        self.get_config().writer.get_grant().is_some_and(|(writer, _)| {
            writer.frontend == session.frontend && writer.incarnation != session.incarnation
        })
    }

    fn advance_role(&mut self, context: &mut Context) {
        let group = self.replication.get_group();
        if group.is_settled()
            && !group.get_config().is_deleted
            && let Some((writer, description)) =
                self.role.plan_change(context, &self.replication, &self.sessions)
        {
            self.replication.propose_config(context, description, |config| config.writer = writer);
        }
    }

    fn send_status(&mut self, context: &mut Context, session: SessionId) {
        // Its handshakes must wait for the writes of its predecessor's connections.
        if !(self.is_writer_restarted(session) && self.is_writing()) {
            self.sessions.send_status(context, &self.replication, session);
        }
    }

    fn finish_patches(&mut self, context: &mut Context) {
        self.writes.finish_patches(context, &mut self.replication, &mut self.reads);
        self.send_write_replies(context);
    }

    /// Follows each call of [`Writes`], so that no reply is overtaken by a later message or config.
    fn send_write_replies(&mut self, context: &mut Context) {
        let group = self.replication.get_group();
        while let Some((number, result, receipt)) = self.writes.pop_reply() {
            if let Some(receipt) = receipt {
                self.meter.record_reply(context.now, receipt, true, &result);
            }
            let config = group.get_committed_config();
            if let Some((session, _)) = config.and_then(|config| config.writer.get_grant()) {
                let reply = ControllerMessage::Reply { number, result };
                self.sessions.send_message(context, group, session, reply);
            }
        }
    }

    /// Resumes whatever the inputs since the last call have unblocked.
    pub fn flush(&mut self, context: &mut Context) {
        if context.incidents.is_stopped(self.get_config().volume) {
            return;
        }
        self.advance_commit(context);
        while let Some(request) =
            self.limiter.pop_request(context.now, &self.replication.get_config().limits)
        {
            self.start_request(context, request, false);
        }
        // A queued discard of holes waits for its round.
        self.confirmations.finish_rounds(context, self.replication.get_group());
        if !self.is_draining(context) {
            self.writes.admit_writes(
                context,
                &mut self.replication,
                &mut self.reads,
                &mut self.confirmations,
            );
        }
        self.confirmations.flush(context, &self.replication);
        let read_deadline = (!self.reads.is_empty()).then(|| self.advance_reads(context)).flatten();
        self.send_write_replies(context);
        let Self { replication, confirmations, sessions, role, .. } = self;
        let is_confirmed = |round| confirmations.is_confirmed(round);
        role.send_numbers(context, replication.get_group(), sessions, is_confirmed);

        snapshots::finish_commands(context, &mut self.replication);
        if self.replication.get_group().is_changing_members() || self.calls.get_count() > 0 {
            self.advance_changes(context);
        }
        if self.role.has_pending_input() {
            self.advance_role(context);
        }
        if self.is_busy() {
            self.activity.record(&mut self.replication, context.now);
        }
        if self.is_buffering() {
            context.buffering_volumes.insert(self.get_config().volume);
        }
        let is_blocked = self.writes.has_queued() && !self.replication.can_append(context);
        let mut write_deadline = self.replication.run_timers(context);
        let queued_at = is_blocked.then(|| self.writes.find_first_queued_time()).flatten();
        let bottleneck_deadline = self.replication.relieve_bottleneck(context, queued_at);
        if is_blocked && self.replication.can_append(context) {
            write_deadline = Some(context.now);
        }
        let deadlines = [
            read_deadline,
            write_deadline,
            bottleneck_deadline,
            self.confirmations.get_deadline(),
            self.limiter.get_deadline(),
        ];
        let timer = Timer::Controller(self.get_config().volume);
        context.deadlines.set_deadline(timer, deadlines.into_iter().flatten().min());
    }

    /// Commits the proposed config, and then the entries, that a quorum has stored.
    fn advance_commit(&mut self, context: &mut Context) {
        let (was_serving, was_accepting) = (self.is_serving(), self.accepts_requests());
        self.commit_config(context);
        let finish_write = |number| self.writes.finish_write(number, Ok(IoReply::Written));
        if self.replication.commit_entries(context, finish_write) {
            self.send_write_replies(context);
            self.commit_config(context);
        }
        if !was_serving && self.is_serving() {
            context.counters.takeovers += 1;
            self.replication.send_leases(context);
            self.reads.start_postponed_reads(context, &self.replication);
        }
        self.replication.detect_space_wait(context);
        if (was_serving, was_accepting) != (self.is_serving(), self.accepts_requests())
            && let Some(location) = self.get_location(context)
        {
            self.sessions.announce_location(context, self.replication.get_group(), &location);
        }
    }

    fn commit_config(&mut self, context: &mut Context) {
        let Some(commit) = self.replication.commit_config(context) else { return };
        if commit.has_new_grant {
            self.writes.reset_writes(context, &self.replication, &mut self.reads);
        }
        if commit.has_entered_joint {
            self.membership.enter_joint(&self.replication);
        }
        self.confirmations.remove_former_members(self.replication.get_group());

        for session in Vec::from_iter(self.sessions.list_ids()) {
            self.send_status(context, session);
        }
        if self.is_serving() && self.replication.get_group().is_changing_members() {
            self.replication.send_leases(context);
        }
    }

    /// Retries the late reads, and answers those whose round a quorum has confirmed. Returns when
    /// the next one is late.
    fn advance_reads(&mut self, context: &mut Context) -> Option<Duration> {
        let deadline = self.reads.retry_late_reads(context, &self.replication, &self.sessions);
        self.finish_patches(context);
        let Self { replication, confirmations, reads, sessions, meter, .. } = self;
        let group = replication.get_group();
        for HeldReply { requester, result, .. } in reads.take_replies(confirmations) {
            match requester {
                Requester::Session { session, number, receipt } => {
                    meter.record_reply(context.now, receipt, false, &result);
                    let reply = ControllerMessage::Reply { number, result };
                    sessions.send_message(context, group, session, reply);
                }
                Requester::Call { from, token } => {
                    let result = calls::convert_read_result(result);
                    context.send(from, Message::CallReply { token, result });
                }
            }
        }
        deadline
    }

    /// Advances the membership change and the calls.
    fn advance_changes(&mut self, context: &mut Context) {
        let Self { replication, membership, role, sessions, health, reads, calls, .. } = self;
        membership.advance(context, replication, calls.get_count() > 0);
        let untagged_writer = role.find_untagged_writer(context);
        let build_status =
            &|context: &Context, replication: &Replication, membership: &Membership| {
                let absences = membership.get_absences();
                let status = health.build_status(
                    context,
                    replication,
                    sessions,
                    absences,
                    reads.get_failed_count(),
                )?;
                Some(VolumeStatus { untagged_writer, ..status })
            };
        let mut target = CallTarget { replication, membership, role, sessions, build_status };
        calls.advance(context, &self.confirmations, &mut target);
    }

    /// Runs the timers that need no exact time.
    pub fn tick(&mut self, context: &mut Context) {
        self.replication.tick(context);
        if self.health.update_state(context, &self.replication) == VolumeState::Unavailable {
            self.role.restart_timers();
        }
        self.reads.remove_lost_requests(context);
        self.limiter.remove_unchecked(context.now);
        let throttled_time = self.limiter.take_throttled_time(context.now);
        self.meter.take_sample(context.now, throttled_time, self.sessions.has_open());
        self.sessions.remove_expired(context, self.replication.get_group());
        let absences = self.membership.track_absences(context, self.replication.get_group());
        self.replication.set_elapsed_times(ElapsedTimes { absences });
        snapshots::finish_commands(context, &mut self.replication);
        self.advance_changes(context);
        self.advance_role(context);
        if self.is_busy() {
            self.flush(context);
        }
    }

    /// Sends the leases of one round. `is_idle_lease_due` selects the hosts whose turn it is.
    pub fn renew_leases(
        &mut self,
        context: &mut Context,
        prefers_idle_leases: bool,
        is_idle_lease_due: impl Fn(NodeId) -> bool,
    ) {
        let has_remote = self.sessions.has_remote(context);
        self.activity.set_prefers_idle_leases(prefers_idle_leases && !has_remote);
        let is_in_use = self.is_busy() || has_remote;
        self.activity.renew_leases(context, &mut self.replication, is_in_use, is_idle_lease_due);
    }

    #[cfg(test)]
    pub fn send_leases(&self, context: &mut Context) {
        self.replication.send_leases(context);
    }

    /// Hashes what decides a commit or a membership step, and not the timers and send windows.
    #[cfg(test)]
    pub fn hash_protocol_state(&self, context: &Context, hasher: &mut impl std::hash::Hasher) {
        self.replication.hash_protocol_state(hasher);
        self.membership.hash_protocol_state(context, self.replication.get_group(), hasher);
        hasher.write_usize(self.calls.get_count());
    }
}
