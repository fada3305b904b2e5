//! Appends entries and configs, sends them to the members, and commits them in order.

mod aborts;
mod bottleneck;
mod deferral;
mod follower;
mod group;
mod index_set;
mod log;
mod send_window;
#[cfg(test)]
pub(super) mod tests;

use std::{ops::Range, sync::Arc, time::Duration};

use self::{
    aborts::Aborts,
    bottleneck::{BottleneckDetector, Hold},
    deferral::Deferral,
    follower::SKIP_DURATION,
    log::{Log, PendingEntry},
    send_window::get_buffer_limit,
};
pub(super) use self::{aborts::Admission, follower::Follower, group::Group};
use super::membership::is_removed;
use crate::{
    ConfigVersion, Credit, Entry, Lease, Location, LogIndex, Member, Message, Operation,
    ReplicaReply, ReplicaReport, ReplicaRequest, VolumeConfig,
    context::Context,
    flow::Exchange,
    incident::check_invariant,
    protocol::elapsed::ElapsedTimes,
    timing::{RETRANSMIT_INTERVAL, from_millis},
};

/// The longest that an entry waits for a quorum before skipped members get it too.
const MAX_COMMIT_DELAY: Duration = from_millis(25);
/// How long recovered entries wait for a full member. A successor would wait too, unless it reaches another.
const FULL_MEMBER_TIMEOUT: Duration = Duration::from_secs(10);
/// A member that works off older entries than this beside a prompt quorum is skipped.
const MAX_LAG: Duration = from_millis(500);
/// A device is slow if it takes this much more than four times as long as the quorum's. A saturated
/// one never does, because its shard keeps its queue short.
const SLOW_DEVICE_MARGIN: Duration = from_millis(10);

/// Whether one controller may propose `new` after `old`.
fn is_valid_step(old: &VolumeConfig, new: &VolumeConfig) -> bool {
    new.version > old.version
        && new.size_bytes >= old.size_bytes
        && new.epoch_history == old.epoch_history
        && (new.voters == old.voters || (old.is_joint() && new.voters == old.next_voters))
}

/// What [`Replication::commit_config`] has changed.
pub(super) struct ConfigCommit {
    pub has_new_grant: bool,
    pub has_entered_joint: bool,
}

#[derive(Clone, Debug, Hash)]
pub(super) struct Replication {
    group: Group,
    log: Log,
    /// The last index of earlier epochs. No write gets an index until it is committed.
    cut: LogIndex,
    /// A recovered entry has been late, and needed a full member.
    has_waited_for_space: bool,
    aborts: Aborts,
    deferral: Deferral,
    bottleneck: BottleneckDetector,
    /// When a quorum last had the first uncommitted entry, durable or waiting for its turn.
    queued_at: Duration,
    /// The last entry that has waited for `MAX_COMMIT_DELAY`.
    stuck_index: LogIndex,
    /// A member has shown a config of a later epoch.
    is_deposed: bool,
    /// What the leases pass on to a successor.
    elapsed_times: ElapsedTimes,
}

impl Replication {
    /// Starts to store a takeover's `config`, and the `recovered` entries after `commit_index`.
    pub fn new(
        context: &mut Context,
        config: VolumeConfig,
        commit_index: LogIndex,
        recovered: Vec<Entry>,
    ) -> Self {
        let mut replication = Self {
            group: Group::new(config, commit_index, context.now),
            log: Log::new(commit_index, context.now),
            cut: commit_index + recovered.len() as u64,
            has_waited_for_space: false,
            aborts: Aborts::default(),
            deferral: Deferral::default(),
            bottleneck: BottleneckDetector::default(),
            queued_at: Duration::ZERO,
            stuck_index: 0,
            is_deposed: false,
            elapsed_times: ElapsedTimes::default(),
        };
        replication.retransmit_config(context);
        recovered.into_iter().for_each(|entry| replication.push_entry(context, entry, None));
        replication
    }

    pub fn get_group(&self) -> &Group {
        &self.group
    }

    pub fn get_config(&self) -> &Arc<VolumeConfig> {
        self.group.get_config()
    }

    pub fn get_log(&self) -> &Log {
        &self.log
    }

    pub fn get_deferred_member(&self) -> Option<Member> {
        self.deferral.get_member()
    }

    pub fn set_elapsed_times(&mut self, elapsed_times: ElapsedTimes) {
        self.elapsed_times = elapsed_times;
    }

    pub fn is_deposed(&self) -> bool {
        self.is_deposed
    }

    pub fn is_serving(&self) -> bool {
        self.group.get_committed_config().is_some() && self.log.get_commit_index() >= self.cut
    }

    /// Whether frontends are answered. Recovered entries may wait for space indefinitely, so the
    /// reads of other blocks, and the deletion, do not wait for them.
    pub fn accepts_requests(&self) -> bool {
        self.is_serving() || self.has_waited_for_space
    }

    /// As [`Self::has_progress`], even if the recovered entries wait for space.
    pub fn is_responding(&self, context: &Context) -> bool {
        self.accepts_requests() && self.is_committing(context)
    }

    /// Notices that the recovered entries wait for a full member.
    pub fn detect_space_wait(&mut self, context: &Context) {
        self.has_waited_for_space |= !self.is_serving()
            && self.group.get_committed_config().is_some()
            && self.log.get_commit_delay(context) >= MAX_COMMIT_DELAY
            && self.group.is_space_short(context);
    }

    /// Whether an uncommitted recovered entry, which may have been acknowledged, changes `blocks`.
    pub fn has_recovered_write_to(&self, blocks: &Range<u64>) -> bool {
        !self.is_serving() && self.log.has_write_to(blocks)
    }

    /// Whether an entry of this epoch is uncommitted. No read or write overtakes a recovered one.
    pub fn has_own_entries(&self) -> bool {
        self.is_serving() && !self.log.is_empty()
    }

    /// Returns the highest index that may have been acknowledged.
    pub fn get_acknowledged_index(&self) -> LogIndex {
        self.log.get_commit_index().max(self.cut)
    }

    /// Progress, not mere connectivity, keeps candidates away: a quorum answers, and it commits.
    pub fn has_progress(&self, context: &Context) -> bool {
        self.is_serving() && self.is_committing(context)
    }

    fn is_committing(&self, context: &Context) -> bool {
        // A successor's entries would wait in the same queues.
        let mut delay = self.log.get_commit_delay(context).min(context.get_elapsed(self.queued_at));
        if !self.is_serving() && self.group.is_space_short(context) {
            delay = delay.saturating_sub(FULL_MEMBER_TIMEOUT);
        }
        let delay = delay.saturating_sub(self.get_abort_delay(context));
        let delay = delay.max(self.group.get_config_delay(context));
        self.group.get_committed_config().is_some()
            && !context.incidents.is_stopped(self.get_config().volume)
            && self.group.has_quorum(|follower| follower.is_reachable(context))
            && !self.group.lacks_write_of_other_voter(|follower| follower.is_reachable(context))
            && delay < self.group.get_commit_timeout(context, self.log.get_commit_index() + 1)
    }

    /// Whether a quorum has credit for another entry, and every other member room in its buffer.
    pub fn can_append(&self, context: &Context) -> bool {
        self.log.has_room()
            && !self.group.get_followers().iter().any(|it| it.is_blocking(context))
            && self.group.has_quorum(|follower| follower.window.has_credit())
    }

    /// Gives the writer's request `number` the next index.
    pub fn append_operation(
        &mut self,
        context: &mut Context,
        number: u64,
        operation: Operation,
        admission: Admission,
    ) {
        let (epoch, index) = (self.group.get_epoch(), self.log.get_last_index() + 1);
        if operation.get_payload_bytes() > 0 {
            self.record_admission(index, admission);
        }
        self.push_entry(context, Entry { epoch, index, operation }, Some(number));
    }

    /// A full member's reserve is kept for the commits that no other quorum can make. A skipped member
    /// can make one, because it gets the entries that are late.
    fn skips_full_members(&self, context: &Context, entry: &Entry) -> bool {
        let can_store = |it: &Follower| {
            it.accepts_new_data(context)
                && (it.is_following() || self.has_exclusion_from(entry.index))
        };
        entry.operation.get_payload_bytes() > 0
            && self.group.get_followers().iter().any(Follower::is_full)
            && self.group.has_quorum(can_store)
    }

    fn push_entry(&mut self, context: &mut Context, entry: Entry, number: Option<u64>) {
        self.deferral.plan_entry(context, &self.group, &self.log);
        let skips_full = self.skips_full_members(context, &entry);
        for index in 0..self.group.get_followers().len() {
            let follower = &mut self.group.get_followers_mut()[index];
            if follower.is_following() && !(skips_full && follower.is_full()) {
                self.send_entry(context, index, entry.clone());
            } else {
                follower.missed_index = entry.index;
            }
        }
        self.log.push_entry(PendingEntry { entry, appended_at: context.now, number });
    }

    /// Sends `entry` as soon as the member has credit for it.
    fn send_entry(&mut self, context: &mut Context, follower_index: usize, entry: Entry) {
        let window = &mut self.group.get_followers_mut()[follower_index].window;
        if let Some(entry) = window.push_entry(entry, context.now) {
            self.send_append(context, follower_index, entry);
        }
    }

    fn send_buffered_entries(&mut self, context: &mut Context, follower_index: usize) {
        while let Some(entry) =
            self.group.get_followers_mut()[follower_index].window.pop_entry(context.now)
        {
            self.send_append(context, follower_index, entry);
        }
    }

    fn send_append(&self, context: &mut Context, follower_index: usize, entry: Entry) {
        let (volume, epoch) = (self.get_config().volume, self.group.get_epoch());
        let member = self.group.get_followers()[follower_index].get_member();
        // The later entries of a member that is behind would look like holes.
        let commit_index = self.log.get_commit_index().min(entry.index);
        let is_space_short = self.group.is_space_short(context);
        let snapshot_sequence = self.get_config().snapshots.sequence;
        let request =
            ReplicaRequest::Append { entry, commit_index, is_space_short, snapshot_sequence };
        let is_deferred = self.deferral.get_member() == Some(member);
        let send = if is_deferred { Context::defer } else { Context::send };
        send(context, member.into(), Message::for_member(volume, epoch, member, request));
    }

    /// Sends the uncommitted entries that the member lacks and that are not on their way.
    fn send_missing_entries(&mut self, context: &mut Context, follower_index: usize) {
        self.deferral.stop(context);
        for offset in 0..self.log.get_entries().len() {
            let entry = &self.log.get_entries()[offset].entry;
            let follower = &self.group.get_followers()[follower_index];
            if follower.needs_entry(context, entry.index)
                && !(follower.is_full() && self.skips_full_members(context, entry))
            {
                self.send_entry(context, follower_index, entry.clone());
            }
        }
    }

    /// Starts the next step. The previous one must be committed.
    pub fn propose_config(
        &mut self,
        context: &mut Context,
        description: Option<String>,
        change: impl FnOnce(&mut VolumeConfig),
    ) {
        let old = self.group.get_config();
        let (volume, version) = (old.volume, old.version);
        let mut config = VolumeConfig::clone(old);
        config.version.generation += 1;
        change(&mut config);
        if !check_invariant!(
            context,
            volume,
            self.group.is_settled(),
            "a config was proposed before {version:?} was committed"
        ) || !check_invariant!(
            context,
            volume,
            is_valid_step(old, &config),
            "the config after {version:?} skips the joint step, shrinks the volume or rewrites its history"
        ) {
            return;
        }
        if let Some(description) = description {
            config.record_event(context.unix_time, description);
        }
        self.group.propose_config(config, self.log.get_last_index(), context.now);
        self.retransmit_config(context);
    }

    /// Sends the config to each member that lacks it and answers, or has not been asked yet.
    fn retransmit_config(&mut self, context: &mut Context) {
        let (is_settled, version) = (self.group.is_settled(), self.get_config().version);
        for index in 0..self.group.get_followers().len() {
            let follower = &mut self.group.get_followers_mut()[index];
            if follower.get_config_version() < version
                && !follower.is_lost()
                && (!is_settled || follower.is_reachable(context))
                && context.try_request(&mut follower.config_backoff, RETRANSMIT_INTERVAL)
            {
                let member = follower.get_member();
                let request = ReplicaRequest::Configure(self.get_config().clone());
                self.group.send_request(context, member, request);
            }
        }
    }

    /// A member on a removed host never answers again, so it cannot report its own loss.
    pub fn record_removals(&mut self, context: &Context) {
        let commit_index = self.log.get_commit_index();
        for follower in self.group.get_followers_mut() {
            if !follower.is_lost() && is_removed(context, follower.get_member()) {
                follower.record_loss(commit_index);
            }
        }
    }

    /// Takes a reply of a follower that is not lost. Returns it if another part needs it too.
    pub fn handle_reply(
        &mut self,
        context: &mut Context,
        follower_index: usize,
        reply: ReplicaReply,
    ) -> Option<ReplicaReply> {
        let (epoch, commit_index) = (self.group.get_epoch(), self.log.get_commit_index());
        let follower = &mut self.group.get_followers_mut()[follower_index];
        if !matches!(reply, ReplicaReply::Lost | ReplicaReply::Refused { .. }) {
            follower.record_reply(context, matches!(reply, ReplicaReply::Report(_)));
        }
        match reply {
            ReplicaReply::Lost => follower.record_loss(commit_index),
            ReplicaReply::Refused { promised, config } => {
                // The next epoch must exceed this one even if the member misses the pre-vote.
                context.observe_epoch(promised);
                follower.refused_since.get_or_insert(context.now);
                self.is_deposed |= config.version.epoch > epoch;
            }
            ReplicaReply::Ack { version, indexes, credit, .. } => {
                self.handle_ack(context, follower_index, version, indexes, credit)
            }
            ReplicaReply::Report(report) => self.handle_report(context, follower_index, report),
            ReplicaReply::NeedsConfig => {
                follower.rewind(commit_index);
                self.retransmit_config(context);
            }
            reply => return Some(reply),
        }
        None
    }

    /// Takes a reply of `member`, which is lost or is no follower.
    pub fn handle_lost_reply(&mut self, member: Member, reply: &ReplicaReply, now: Duration) {
        if let Some(index) = self.group.find_index(member) {
            self.group.get_followers_mut()[index].record_lost_reply(reply, now);
        }
    }

    fn handle_ack(
        &mut self,
        context: &mut Context,
        follower_index: usize,
        version: ConfigVersion,
        indexes: Vec<Range<LogIndex>>,
        credit: Credit,
    ) {
        let follower = &mut self.group.get_followers_mut()[follower_index];
        let is_first_ack = follower.config_version.epoch != version.epoch;
        follower.config_version = follower.config_version.max(version);
        follower.window.set_credit(credit);
        if let Some(sent_at) =
            indexes.first().and_then(|range| follower.window.get_sent_at(range.start))
        {
            let latency = self.deferral.measure_latency(context, follower.get_member(), sent_at);
            context.latencies.record_reply(
                follower.get_member(),
                Exchange::Write,
                latency.map(|latency| latency.saturating_sub(credit.queue_time)),
                context.now,
            );
        }
        for range in indexes {
            follower
                .record_ack(range.start..range.end.min(self.log.get_last_index() + 1), context.now);
        }
        self.send_buffered_entries(context, follower_index);
        if is_first_ack && self.is_serving() {
            self.resume_follower(context, follower_index);
        }
    }

    fn handle_report(
        &mut self,
        context: &mut Context,
        follower_index: usize,
        report: ReplicaReport,
    ) {
        self.record_refusal(&report);
        let follower = &mut self.group.get_followers_mut()[follower_index];
        let had_hole = follower.has_hole();
        follower.report = Some(report.clone());
        follower.window.record_report(&report, context.now);
        let has_new_hole = follower.has_hole() && !had_hole;
        let is_rested = follower.skipped_until.is_some_and(|until| context.now >= until);
        let index = self.log.get_commit_index() + 1;
        let has_queued =
            |follower: &Follower| follower.get_report().is_some_and(|it| it.has_queued(index));
        if report.has_queued(index)
            && self.group.has_quorum(|other| other.has_acknowledged(index) || has_queued(other))
        {
            self.queued_at = context.now;
        }
        // What a slow device can do is left to the volumes that have no majority without it.
        let is_overloaded =
            report.credit.queue_time > SKIP_DURATION && self.has_slow_device(follower_index);
        if report.is_stalled || is_overloaded {
            self.skip_follower(context, follower_index);
        } else if is_rested {
            self.resume_follower(context, follower_index);
        } else if has_new_hole {
            self.send_lease(context, follower_index);
        }
        self.send_buffered_entries(context, follower_index);
    }

    fn has_slow_device(&self, follower_index: usize) -> bool {
        let Credit { service_time, .. } =
            self.group.get_followers()[follower_index].window.get_credit();
        service_time > SLOW_DEVICE_MARGIN
            && self.group.has_quorum(|other| {
                // Equal devices are saturated at different times, so the quorum's time is not reduced.
                let quorum_time = other.window.get_credit().total_service_time;
                other.is_following() && 4 * quorum_time + SLOW_DEVICE_MARGIN < service_time
            })
    }

    /// Whether the member acknowledges entries, but far later than the quorum, and does not hold
    /// the writes. If another member failed, the next commit would wait for that whole backlog.
    fn is_lagging(&self, context: &Context, follower_index: usize) -> bool {
        let window = &self.group.get_followers()[follower_index].window;
        let Some((index, sent_at)) = window.get_first_in_flight() else { return false };
        let lag = context.get_elapsed(sent_at);
        lag > MAX_LAG
            && index <= self.log.get_commit_index()
            && !window.exceeds_usual_buffer(get_buffer_limit(context.buffering_volumes.len()) / 2)
            && context.get_elapsed(window.get_advanced_at()) < MAX_LAG / 2
            && !context.is_overloaded
            && self.group.has_quorum(|other| {
                let timeout =
                    context.latencies.get(other.get_member(), Exchange::Write).get_timeout();
                let quorum_time = timeout + other.window.get_credit().queue_time;
                other.is_following() && quorum_time < MAX_LAG / 16
            })
    }

    /// A read has found that `member` lacks a write through `index`.
    pub fn record_incomplete(&mut self, member: Member, index: LogIndex) {
        if let Some(follower_index) = self.group.find_index(member) {
            let follower = &mut self.group.get_followers_mut()[follower_index];
            follower.missed_index = follower.missed_index.max(index);
        }
    }

    /// The follower's data link has broken, so what was in flight to it may be lost.
    pub fn handle_link_down(&mut self, context: &mut Context, follower_index: usize) {
        self.group.get_followers_mut()[follower_index].rewind(self.log.get_commit_index());
        self.skip_follower(context, follower_index);
    }

    fn resume_follower(&mut self, context: &mut Context, follower_index: usize) {
        self.group.get_followers_mut()[follower_index].skipped_until = None;
        self.send_missing_entries(context, follower_index);
        self.send_lease(context, follower_index);
    }

    fn is_dispensable(&self, context: &Context, follower_index: usize) -> bool {
        let member = self.group.get_followers()[follower_index].get_member();
        self.group.has_quorum(|other| {
            other.get_member() != member && other.is_following() && other.is_responsive(context)
        })
    }

    /// Whether a late commit needs the member, and waits there behind entries that are committed.
    fn is_backlog_blocking(&self, context: &Context, follower_index: usize) -> bool {
        let follower = &self.group.get_followers()[follower_index];
        self.log.get_commit_delay(context) >= SKIP_DURATION
            && follower.is_behind(self.log.get_commit_index())
            && follower.is_reachable(context)
            && !self.is_dispensable(context, follower_index)
    }

    /// Stops sending to the member, unless the quorum cannot do without it.
    fn skip_follower(&mut self, context: &mut Context, follower_index: usize) {
        let is_dispensable = self.is_dispensable(context, follower_index);
        let follower = &mut self.group.get_followers_mut()[follower_index];
        if is_dispensable {
            follower.skip(context, self.log.get_commit_index());
        } else {
            follower.abandon_committed(self.log.get_commit_index());
            self.send_buffered_entries(context, follower_index);
        }
    }

    pub fn send_leases(&self, context: &mut Context) {
        (0..self.group.get_followers().len()).for_each(|index| self.send_lease(context, index));
    }

    /// Sends the controller's repeated state: whether it makes progress, and who resyncs from whom.
    pub fn send_lease(&self, context: &mut Context, follower_index: usize) {
        let follower = &self.group.get_followers()[follower_index];
        // A lease can overtake entries, which would then look like holes and start a resync.
        let last_delivered = follower.window.get_first_index().map_or(u64::MAX, |index| index - 1);
        let is_committing = self.is_committing(context);
        let lease = Lease {
            sent_at: context.now,
            has_progress: is_committing && self.is_serving(),
            is_recovering: is_committing && !self.is_serving(),
            elapsed_times: self.elapsed_times.clone(),
            is_idle: follower.is_idle(),
            commit_index: self.log.get_commit_index().min(last_delivered),
            resync: self.group.plan_resync(context, follower).filter(|_| self.is_serving()),
            snapshot_sequence: self.get_config().snapshots.sequence,
        };
        let request = ReplicaRequest::Lease(Box::new(lease));
        self.group.send_request(context, follower.get_member(), request);
    }

    /// Gives the follower idle leases from now on, or the usual ones.
    pub fn set_idle(&mut self, follower_index: usize, is_idle: bool, now: Duration) {
        self.group.get_followers_mut()[follower_index].set_idle(is_idle, now);
    }

    /// Commits the proposed config if a quorum has stored it, and tells the members that it omits.
    ///
    /// A change of the writer waits for the old one's entries, which would otherwise land after the
    /// new one has read their blocks. A successor commits them before it serves those blocks.
    pub fn commit_config(&mut self, context: &mut Context) -> Option<ConfigCommit> {
        if self.group.is_settled() {
            return None;
        }
        let (config, has_new_grant) = (self.get_config().clone(), self.group.is_grant_changing());
        if !self.group.has_quorum(|follower| follower.get_config_version() >= config.version)
            || (has_new_grant && self.has_own_entries())
        {
            return None;
        }
        let members = self.group.get_followers().iter().map(Follower::get_member);
        let removed =
            members.filter(|member| config.is_deleted || !config.has_member(member.replica));
        for node in removed.map(|member| member.node).chain(config.is_deleted.then_some(context.id))
        {
            let config = config.clone();
            let location = Location { config, is_committed: true, has_controller: false };
            context.send(node, Message::Location(location));
        }
        let was_joint = self.group.commit_config().is_some_and(|old| old.is_joint());
        Some(ConfigCommit { has_new_grant, has_entered_joint: config.is_joint() && !was_joint })
    }

    /// Commits the entries that a quorum has stored, and passes each one's request number to
    /// `finish_write`. Returns whether there were any.
    pub fn commit_entries(
        &mut self,
        context: &mut Context,
        mut finish_write: impl FnMut(u64),
    ) -> bool {
        let old_commit_index = self.log.get_commit_index();
        while self.is_first_entry_stored(context)
            && let Some(pending) = self.log.commit_entry(context.now)
        {
            context.counters.entries_committed += 1;
            if let Some(number) = pending.number {
                context.commit_times.push([pending.appended_at, context.now]);
                finish_write(number);
            }
        }
        let commit_index = self.log.get_commit_index();
        if commit_index > old_commit_index {
            for follower in self.group.get_followers_mut() {
                follower.acknowledged.remove_through(commit_index);
            }
        }
        commit_index > old_commit_index
    }

    /// The quorum is evaluated now, not when an acknowledgement came: the config may have changed.
    fn is_first_entry_stored(&mut self, context: &mut Context) -> bool {
        let Some(first) = self.log.get_entries().front() else { return false };
        let (Entry { epoch, index, .. }, commit_index) =
            (&first.entry, self.log.get_commit_index());
        let holders = self.group.select_followers(|follower| follower.has_acknowledged(*index));
        self.group.get_committed_config().is_some()
            && self.group.is_quorum(holders)
            && !self.group.is_cut_pending()
            && check_invariant!(
                context,
                self.group.get_config().volume,
                *index == commit_index + 1
                    && self.group.get_config().epoch_history.is_valid(*epoch, *index)
                    && self.group.verify_quorum(holders),
                "entry {index} of {epoch:?} would commit after index {commit_index} out of order, outside the history or without a quorum"
            )
    }

    /// Acts on the commits, members and configs that are late. Returns when the next one is, unless
    /// it can wait for [`Self::tick`].
    pub fn run_timers(&mut self, context: &mut Context) -> Option<Duration> {
        let (index, delay) = (self.log.get_commit_index() + 1, self.log.get_commit_delay(context));
        if delay >= MAX_COMMIT_DELAY && std::mem::replace(&mut self.stuck_index, index) < index {
            self.tick(context);
        }
        let mut deadline = self.deferral.hedge_commit(context, &self.group, &self.log);
        let now = context.now;
        let mut add_deadline = |at: Option<Duration>| {
            deadline = deadline.into_iter().chain(at.filter(|at| *at > now)).min();
        };
        add_deadline(
            (!self.log.is_empty()).then(|| now + MAX_COMMIT_DELAY - delay.min(MAX_COMMIT_DELAY)),
        );
        if !self.group.is_settled() {
            self.retransmit_config(context);
            self.group
                .get_followers()
                .iter()
                .for_each(|it| add_deadline(it.config_backoff.get_due_time()));
        }
        for index in 0..self.group.get_followers().len() {
            if self.group.get_followers()[index].is_buffering() {
                if self.update_lag(context, index) {
                    self.skip_follower(context, index);
                }
                let timeouts = self.group.get_followers()[index].get_silence_deadlines(context);
                timeouts.into_iter().flatten().for_each(|at| add_deadline(Some(at)));
            }
        }
        deadline
    }

    /// Lets a member that is the bottleneck fall behind, and skips it if it has used its buffer.
    /// `queued_at` is the arrival of the first write without an index. Returns when to call again.
    pub fn relieve_bottleneck(
        &mut self,
        context: &mut Context,
        queued_at: Option<Duration>,
    ) -> Option<Duration> {
        let hold = queued_at.and_then(|queued_at| self.find_hold(context, queued_at));
        let mut deadline = self.bottleneck.update(context.now, hold);
        let is_found = deadline.take_if(|deadline| *deadline <= context.now).is_some();
        for index in 0..self.group.get_followers().len() {
            let follower = &self.group.get_followers()[index];
            if is_found && follower.is_blocking(context) {
                context.latencies.record_bottleneck(follower.get_member(), context.now);
            }
            if follower.is_new_bottleneck(context) && self.is_dispensable(context, index) {
                self.group.get_followers_mut()[index]
                    .fall_behind(context, self.log.get_commit_index());
                (self.bottleneck, deadline) = (BottleneckDetector::default(), None);
            }
        }
        deadline
    }

    fn find_hold(&self, context: &Context, queued_at: Duration) -> Option<Hold> {
        let is_ready = |it: &Follower| {
            it.is_following() && it.is_responsive(context) && it.window.has_credit()
        };
        let followers = self.group.get_followers();
        let blocking = followers.iter().find(|it| it.is_blocking(context))?;
        if !self.log.is_empty() || !self.group.has_quorum(is_ready) {
            return None;
        }
        let get_latency = |it: &Follower| {
            let mean = context.latencies.get(it.get_member(), Exchange::Write).get_mean();
            mean.max(it.window.get_credit().total_service_time)
        };
        let quorum_latency = followers.iter().filter(|it| is_ready(it)).map(get_latency).max()?;
        let backlog_count = blocking.window.get_credit().backlog_count as usize;
        let volume_count = context.buffering_volumes.len().max(backlog_count);
        Some(Hold { queued_at, quorum_latency, volume_count })
    }

    /// Lets a member that is silent or has a slow device fall behind. Returns whether it is so far
    /// behind that it has to be skipped.
    fn update_lag(&mut self, context: &Context, follower_index: usize) -> bool {
        let is_slow = self.has_slow_device(follower_index);
        let follower = &mut self.group.get_followers_mut()[follower_index];
        let [is_late, is_silent] = follower
            .get_silence_deadlines(context)
            .map_or([false; 2], |it| it.map(|at| at <= context.now));
        let failure_timeout = match is_slow {
            true => context.latencies.get_failure_timeout(follower.get_member()),
            // On a saturated link, an entry waits for the turns of all other volumes.
            false => context.latencies.get_write_failure_timeout(follower.get_member()),
        };
        let window = &mut follower.window;
        if is_slow || is_late {
            window.open_buffer();
        }
        let is_overdue = window.get_first_in_flight().is_some_and(|(index, sent_at)| {
            let since = if is_slow { sent_at } else { sent_at.max(window.get_advanced_at()) };
            index <= self.log.get_commit_index() && context.get_elapsed(since) > failure_timeout
        });
        is_overdue
            || (window.is_buffer_full(get_buffer_limit(context.buffering_volumes.len()))
                && (is_slow || is_silent))
    }

    pub fn tick(&mut self, context: &mut Context) {
        let is_stuck = self.log.get_commit_delay(context) >= MAX_COMMIT_DELAY;
        for index in 0..self.group.get_followers().len() {
            if self.is_backlog_blocking(context, index) {
                self.skip_follower(context, index);
                // The lease drops the entries that are in the shard's queue.
                self.send_lease(context, index);
            }
            let must_skip = self.update_lag(context, index) || self.is_lagging(context, index);
            let follower = &mut self.group.get_followers_mut()[index];
            if must_skip {
                self.skip_follower(context, index);
            } else if is_stuck && follower.is_reachable(context) {
                // The quorum may need this member, even if it is skipped.
                if !follower.is_stalled() {
                    follower.skipped_until = None;
                }
                self.send_missing_entries(context, index);
            }
        }
        self.retransmit_config(context);
    }

    /// Hashes what decides a commit, and not the timers and send windows.
    #[cfg(test)]
    pub fn hash_protocol_state(&self, hasher: &mut impl std::hash::Hasher) {
        use std::hash::Hash;
        let config = self.get_config();
        (config, self.group.is_settled()).hash(hasher);
        (self.log.get_commit_index(), self.log.get_entries()).hash(hasher);
        for follower in self.group.get_followers() {
            (follower.config_version >= config.version, &follower.acknowledged).hash(hasher);
        }
    }
}
