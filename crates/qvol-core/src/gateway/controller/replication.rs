//! Appends entries, sends them to the members, and commits them in index order.

use std::{ops::Range, sync::Arc, time::Duration};

use super::{
    Controller,
    follower::{ENTRY_OVERHEAD_BYTES, Follower},
};
use crate::{
    ConfigVersion, Entry, IoReply, LogIndex, Member, Message, NodeId, Operation, ReplicaReport,
    ReplicaRequest, VolumeConfig,
    context::{Context, LatencyKind},
    incident::check_invariant,
    timing::{RETRANSMIT_INTERVAL, from_millis},
};

/// Bounds the tails, and with them the work of a takeover.
pub(super) const MAX_UNCOMMITTED_BYTES: usize = 4 << 20;
/// The longest that an entry waits for a quorum before skipped members get it too.
const MAX_COMMIT_DELAY: Duration = from_millis(25);

#[derive(Clone, Debug, Hash)]
pub(super) struct PendingEntry {
    pub entry: Entry,
    pub appended_at: Duration,
    /// The writer's request number. A recovered entry has none.
    pub number: Option<u64>,
}

impl PendingEntry {
    fn get_bytes(&self) -> usize {
        self.entry.operation.get_payload_bytes() + ENTRY_OVERHEAD_BYTES
    }
}

fn send_entry(
    context: &mut Context,
    config: &VolumeConfig,
    follower: &mut Follower,
    entry: &Entry,
    commit_index: LogIndex,
) {
    follower.record_sent(entry, context.now);
    let request = ReplicaRequest::Append { entry: entry.clone(), commit_index };
    let message =
        Message::for_member(config.volume, config.version.epoch, follower.member, request);
    let send = if follower.is_deferred { Context::defer } else { Context::send };
    send(context, follower.member.node, message);
}

/// Whether one controller may propose `new` after `old`.
fn is_valid_step(old: &VolumeConfig, new: &VolumeConfig) -> bool {
    new.version > old.version
        && new.size_bytes >= old.size_bytes
        && new.epoch_history == old.epoch_history
        && (new.voters == old.voters || (old.is_joint() && new.voters == old.next_voters))
}

impl Controller {
    pub(super) fn get_last_index(&self) -> LogIndex {
        self.commit_index + self.log.len() as u64
    }

    /// Whether the windows have room for another entry.
    pub(super) fn can_append(&self) -> bool {
        self.log_bytes < MAX_UNCOMMITTED_BYTES
            && !self
                .followers
                .iter()
                .any(|follower| follower.is_following() && follower.is_window_full())
    }

    pub(super) fn append_operation(
        &mut self,
        context: &mut Context,
        number: u64,
        operation: Operation,
    ) {
        self.restart_overlapping_patches(&operation.get_blocks());
        let entry = Entry { epoch: self.get_epoch(), index: self.get_last_index() + 1, operation };
        self.push_entry(context, entry, Some(number));
    }

    pub(super) fn push_entry(&mut self, context: &mut Context, entry: Entry, number: Option<u64>) {
        self.plan_deferral(context, entry.index);
        let is_allocating = entry.operation.get_payload_bytes() > 0;
        for follower in &mut self.followers {
            if follower.is_following() && !(is_allocating && follower.is_full()) {
                send_entry(context, &self.config, follower, &entry, self.commit_index);
            } else {
                follower.missed_index = entry.index;
            }
        }
        let pending = PendingEntry { entry, appended_at: context.now, number };
        self.log_bytes += pending.get_bytes();
        self.log.push_back(pending);
    }

    /// Sends the uncommitted entries that the member lacks and that are not on their way.
    pub(super) fn send_missing_entries(&mut self, context: &mut Context, follower_index: usize) {
        self.stop_deferring(context);
        let follower = &mut self.followers[follower_index];
        for PendingEntry { entry, .. } in &self.log {
            let sent_at = follower.get_sent_at(entry.index);
            let is_stalled = follower.report.is_some_and(|report| report.is_stalled);
            if !follower.acknowledged.contains(&entry.index)
                && sent_at.is_none_or(|at| {
                    context.get_elapsed(at) > RETRANSMIT_INTERVAL * (1 + u32::from(is_stalled))
                })
            {
                send_entry(context, &self.config, follower, entry, self.commit_index);
            }
        }
    }

    /// Starts the next step. The previous one must be committed.
    pub(super) fn propose_config(
        &mut self,
        context: &mut Context,
        description: Option<String>,
        change: impl FnOnce(&mut VolumeConfig),
    ) {
        let mut config = VolumeConfig::clone(&self.config);
        config.version.generation += 1;
        change(&mut config);
        let (volume, version) = (config.volume, self.config.version);
        if !check_invariant!(
            context,
            volume,
            self.is_config_settled(),
            "a config was proposed before {version:?} was committed"
        ) || !check_invariant!(
            context,
            volume,
            is_valid_step(&self.config, &config),
            "the config after {version:?} skips the joint step, shrinks the volume or rewrites its history"
        ) {
            return;
        }
        if let Some(description) = description {
            config.record_event(context.unix_time, description);
        }
        self.config = Arc::new(config);
        self.send_new_config(context);
    }

    pub(super) fn send_new_config(&mut self, context: &mut Context) {
        self.config_proposed_at = context.now;
        for member in self.config.get_members() {
            if self.get_follower(member).is_none() {
                let last_index = self.get_last_index();
                self.followers.push(Follower::new(member, last_index));
            }
        }
        self.followers.iter_mut().for_each(|follower| follower.config_backoff.reset());
        self.retransmit_config(context);
    }

    /// Sends the config to each member that lacks it and answers, or has not been asked yet.
    pub(super) fn retransmit_config(&mut self, context: &mut Context) {
        let is_settled = self.is_config_settled();
        for follower in &mut self.followers {
            if follower.config_version < self.config.version
                && !follower.is_lost
                && (!is_settled || follower.is_reachable(context))
                && follower.config_backoff.try_attempt(context.now, RETRANSMIT_INTERVAL)
            {
                let request = ReplicaRequest::Configure(self.config.clone());
                context.send_to_replica(
                    self.config.volume,
                    self.config.version.epoch,
                    follower.member,
                    request,
                );
            }
        }
    }

    pub(super) fn handle_ack(
        &mut self,
        follower_index: usize,
        version: ConfigVersion,
        indexes: Vec<Range<LogIndex>>,
    ) {
        let last_index = self.get_last_index();
        let follower = &mut self.followers[follower_index];
        follower.config_version = follower.config_version.max(version);
        for range in indexes {
            follower.record_ack(range.start..range.end.min(last_index + 1));
        }
    }

    pub(super) fn handle_report(
        &mut self,
        context: &mut Context,
        follower_index: usize,
        report: ReplicaReport,
    ) {
        let follower = &mut self.followers[follower_index];
        let had_hole = follower.has_hole();
        follower.report = Some(report);
        if report.is_stalled {
            self.skip_follower(context, follower_index);
        } else if follower.skipped_until.is_some_and(|until| context.now >= until) {
            self.resume_follower(context, follower_index);
        } else if follower.has_hole() && !had_hole {
            self.send_lease(context, follower_index);
        }
    }

    pub(super) fn resume_follower(&mut self, context: &mut Context, follower_index: usize) {
        self.followers[follower_index].skipped_until = None;
        self.send_missing_entries(context, follower_index);
        self.send_lease(context, follower_index);
    }

    /// Stops sending to the member, unless the quorum cannot do without it.
    pub(super) fn skip_follower(&mut self, context: &mut Context, follower_index: usize) {
        let member = self.followers[follower_index].member;
        let is_dispensable = self.has_quorum(|other| {
            other.member != member && other.is_following() && other.is_reachable(context)
        });
        let follower = &mut self.followers[follower_index];
        if is_dispensable {
            follower.skip(context, self.commit_index);
        } else {
            follower.abandon_committed(self.commit_index);
        }
    }

    /// A change of the writer waits for the old one's entries, which would otherwise land after the
    /// new one has read their blocks. A successor commits them before it serves.
    fn advance_config(&mut self, context: &mut Context) {
        if !self.is_config_settled()
            && self.has_quorum(|follower| follower.config_version >= self.config.version)
            && (self.log.is_empty() || !self.is_grant_changing())
        {
            self.commit_config(context);
        }
    }

    /// Commits the proposed config, and then the entries, that a quorum has stored.
    pub(super) fn advance_commit(&mut self, context: &mut Context) {
        let was_serving = self.is_serving();
        self.advance_config(context);
        let old_commit_index = self.commit_index;
        // The quorum is evaluated now, not when an acknowledgement came: the config may have changed.
        while self.committed_config.is_some()
            && self.has_quorum(|follower| follower.acknowledged.contains(&(self.commit_index + 1)))
            && let Some(pending) = self.log.pop_front()
        {
            let Entry { epoch, index, .. } = pending.entry;
            let has_entry = |member: Member| {
                self.followers.iter().any(|follower| {
                    follower.member.replica == member.replica
                        && !follower.is_lost
                        && follower.acknowledged.contains(&index)
                })
            };
            if !check_invariant!(
                context,
                self.config.volume,
                index == self.commit_index + 1
                    && self.config.epoch_history.is_valid(epoch, index)
                    && self.config.has_quorum(has_entry),
                "entry {index} of {epoch:?} would commit after index {} out of order, outside the history or without a quorum",
                self.commit_index
            ) {
                return;
            }
            self.commit_index += 1;
            self.log_bytes -= pending.get_bytes();
            context.counters.entries_committed += 1;
            if let Some(number) = pending.number {
                context.record_guest_latency(LatencyKind::Commit, pending.appended_at);
                self.finish_write(context, number, Ok(IoReply::Written));
            }
        }
        if self.commit_index > old_commit_index {
            self.committed_at = context.now;
            self.finish_probe(context);
            self.advance_config(context);
            for follower in &mut self.followers {
                follower.acknowledged.remove(0..self.commit_index + 1);
            }
        }
        if !was_serving && self.is_serving() {
            self.start_serving(context);
        }
    }

    /// Returns how long the first uncommitted entry has been the first.
    pub(super) fn get_commit_delay(&self, context: &Context) -> Duration {
        let since = self.log.front().map(|pending| pending.appended_at.max(self.committed_at));
        since.map_or(Duration::ZERO, |since| context.get_elapsed(since))
    }

    /// Returns the hosts that set this volume's rate, if that rate keeps its quorum busy right now.
    pub fn list_pacing_nodes(&self) -> impl Iterator<Item = NodeId> {
        let is_pacing = |follower: &&Follower| !self.log.is_empty() && follower.is_pacing();
        self.followers.iter().filter(is_pacing).map(|follower| follower.member.node)
    }

    /// `pacing_nodes` has the result of [`Self::list_pacing_nodes`] for all controllers of this node.
    pub(super) fn tick_replication(
        &mut self,
        context: &mut Context,
        elapsed: Duration,
        pacing_nodes: &[NodeId],
    ) {
        let is_stuck = self.get_commit_delay(context) > MAX_COMMIT_DELAY;
        // While entries are uncommitted, the quorum is busy too, and a skip would gain little.
        let is_quorum_idle = self.log.is_empty() && self.writes.has_queued();
        for index in 0..self.followers.len() {
            let follower = &mut self.followers[index];
            // Volumes that share a saturated member take turns, so each one alone looks idle.
            let is_shared = pacing_nodes.contains(&follower.member.node);
            follower.tick_window(context.now, elapsed, is_quorum_idle && !is_shared);
            let is_overdue =
                follower.get_first_in_flight().is_some_and(|(first_index, sent_at)| {
                    first_index <= self.commit_index
                        && context.get_elapsed(sent_at) > context.settings.failure_timeout
                });
            if is_overdue || follower.is_window_exhausted() {
                self.skip_follower(context, index);
            } else if is_stuck && follower.is_reachable(context) {
                // The quorum may need this member, even if it is skipped or full.
                if !follower.report.is_some_and(|report| report.is_stalled) {
                    follower.skipped_until = None;
                }
                self.send_missing_entries(context, index);
            }
        }
        self.retransmit_config(context);
    }
}
