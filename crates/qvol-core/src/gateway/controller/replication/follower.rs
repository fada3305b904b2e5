//! What a controller knows of one member.

use std::{ops::Range, time::Duration};

use super::{
    index_set::IndexSet,
    send_window::{SendWindow, get_buffer_limit},
};
use crate::{
    ConfigVersion, LogIndex, Member, MemberState, ReplicaReply, ReplicaReport,
    context::Context,
    flow::{Backoff, Exchange},
    timing::{
        IDLE_LEASE_INTERVAL, LEASE_INTERVAL, RETRANSMIT_INTERVAL, from_millis, get_lease_duration,
    },
};

/// A skipped member rests at least this long, so that a slow one rarely holds up a guest.
pub(super) const SKIP_DURATION: Duration = from_millis(500);
/// After this silence, a member is no reason to do without another. It is the most that overload
/// makes of the default `failure_timeout`.
const MAX_QUORUM_SILENCE: Duration = Duration::from_secs(3);

#[derive(Clone, Debug, Hash)]
pub(crate) struct Follower {
    member: Member,
    /// The newest config that the member has durably adopted.
    pub(super) config_version: ConfigVersion,
    pub(super) config_backoff: Backoff,
    /// The last reply that accepted this epoch.
    heard_at: Option<Duration>,
    /// The member gets idle leases, and so answers less often.
    is_idle: bool,
    /// `heard_at` was advanced when the idle leases ended, and no reply has come since.
    is_heard_at_adjusted: bool,
    pub(super) report: Option<ReplicaReport>,
    is_lost: bool,
    /// From the first to the last intact answer to a lease, since the member last reported its loss.
    intact_period: Option<Range<Duration>>,
    /// Since when the member has refused this epoch for a higher promise.
    pub(super) refused_since: Option<Duration>,
    /// Uncommitted indexes that are durable on the member.
    pub(super) acknowledged: IndexSet,
    /// While set, new entries are not sent unless the quorum needs them.
    pub(super) skipped_until: Option<Duration>,
    /// The member is stale until it reports being complete through this index.
    pub(super) missed_index: LogIndex,
    pub(super) window: SendWindow,
    /// When [`Self::fall_behind`] last ran.
    fell_behind_at: Duration,
}

impl Follower {
    pub(super) fn new(member: Member, commit_index: LogIndex) -> Self {
        Self {
            member,
            config_version: ConfigVersion::default(),
            config_backoff: Backoff::default(),
            heard_at: None,
            is_idle: false,
            is_heard_at_adjusted: false,
            report: None,
            is_lost: false,
            intact_period: None,
            refused_since: None,
            acknowledged: IndexSet::default(),
            skipped_until: None,
            missed_index: commit_index,
            window: SendWindow::default(),
            fell_behind_at: Duration::ZERO,
        }
    }

    pub fn get_member(&self) -> Member {
        self.member
    }

    pub fn get_config_version(&self) -> ConfigVersion {
        self.config_version
    }

    pub fn get_heard_at(&self) -> Option<Duration> {
        self.heard_at
    }

    pub fn get_refused_since(&self) -> Option<Duration> {
        self.refused_since
    }

    pub fn get_report(&self) -> Option<&ReplicaReport> {
        self.report.as_ref()
    }

    pub fn is_lost(&self) -> bool {
        self.is_lost
    }

    pub fn is_idle(&self) -> bool {
        self.is_idle
    }

    pub fn is_stalled(&self) -> bool {
        self.get_report().is_some_and(|report| report.is_stalled)
    }

    pub fn is_complete(&self, context: &Context) -> bool {
        self.get_state(context) == MemberState::Complete
    }

    /// As [`Self::is_complete`], even if the member is full or lacks its image.
    pub fn has_all_writes(&self, context: &Context) -> bool {
        self.is_reachable(context) && !self.is_stale()
    }

    pub(super) fn is_stale(&self) -> bool {
        self.report.is_none()
            || !self.is_following()
            || self.has_hole()
            || self.get_complete_index() < self.missed_index
    }

    pub(super) fn has_acknowledged(&self, index: LogIndex) -> bool {
        self.acknowledged.contains(index)
    }

    /// What the member has acknowledged may be gone.
    pub(super) fn record_loss(&mut self, commit_index: LogIndex) {
        self.rewind(commit_index);
        self.acknowledged = IndexSet::default();
        (self.is_lost, self.config_version) = (true, ConfigVersion::default());
    }

    pub(super) fn record_lost_reply(&mut self, reply: &ReplicaReply, now: Duration) {
        match reply {
            ReplicaReply::Lost => self.intact_period = None,
            ReplicaReply::Report(_) | ReplicaReply::NeedsConfig | ReplicaReply::Refused { .. } => {
                self.intact_period.get_or_insert(now..now).end = now;
            }
            _ => {}
        }
    }

    /// Whether this epoch counts the member as lost although it is intact: its doubt has ended, or the
    /// report came from another machine under its name. One reply may only have been delayed.
    pub fn is_intact_again(&self, context: &Context) -> bool {
        (self.intact_period.as_ref())
            .is_some_and(|period| period.end - period.start > context.settings.failure_timeout)
    }

    /// Takes a reply that accepts this epoch.
    pub(super) fn record_reply(&mut self, context: &mut Context, is_report: bool) {
        self.is_heard_at_adjusted = false;
        // Other replies come at any time, so they tell something only if they end a long silence.
        if let Some(previous_at) = self.heard_at.replace(context.now).filter(|_| !self.is_idle)
            && (is_report || context.get_elapsed(previous_at) > LEASE_INTERVAL)
        {
            context.latencies.record_renewal(self.member, previous_at, context.now);
        }
    }

    pub fn is_reachable(&self, context: &Context) -> bool {
        self.is_heard_within(context, Duration::MAX)
    }

    /// As [`Self::is_reachable`], but a long `failure_timeout` excuses only `MAX_QUORUM_SILENCE`.
    pub(super) fn is_responsive(&self, context: &Context) -> bool {
        self.is_heard_within(context, MAX_QUORUM_SILENCE)
    }

    /// Whether the member has answered within its failure timeout, and within `max_timeout`.
    fn is_heard_within(&self, context: &Context, max_timeout: Duration) -> bool {
        let Some(heard_at) = self.heard_at else { return false };
        let is_within = |timeout: Duration| {
            context.now < heard_at + get_lease_duration(timeout.min(max_timeout), self.is_idle)
        };
        // No member's timeout is below the setting, which spares most calls the lookup.
        !self.is_lost
            && self.refused_since.is_none()
            && (is_within(context.settings.failure_timeout)
                || is_within(context.latencies.get_failure_timeout(self.member)))
    }

    /// Does not count the time in which no answer was due as silence, once after each answer.
    pub(super) fn set_idle(&mut self, is_idle: bool, now: Duration) {
        if std::mem::replace(&mut self.is_idle, is_idle) && !is_idle && !self.is_heard_at_adjusted {
            self.heard_at = self.heard_at.map(|at| now.min(at + IDLE_LEASE_INTERVAL));
            self.is_heard_at_adjusted = true;
        }
    }

    /// Whether the member needs nothing from a lease, and has answered since its last idle period. Each
    /// such period excuses a silence, so a dead member must not get a second.
    pub fn may_stay_silent(&self, context: &Context) -> bool {
        self.is_complete(context) && !self.is_heard_at_adjusted
    }

    pub fn is_full(&self) -> bool {
        self.get_report().is_some_and(|report| report.is_full)
    }

    /// Whether the member can store new data now, even if slowly. One whose disk hangs still answers leases.
    pub fn accepts_new_data(&self, context: &Context) -> bool {
        !self.is_full() && !self.is_blocked() && self.is_reachable(context)
    }

    /// Whether the member's disk has stalled, and is not merely slow.
    pub(super) fn is_blocked(&self) -> bool {
        self.get_report().is_some_and(|it| it.is_stalled && !it.is_progressing)
    }

    pub fn lacks_image(&self) -> bool {
        self.get_report().is_some_and(|report| report.lacks_image)
    }

    pub fn is_following(&self) -> bool {
        !self.is_lost && self.skipped_until.is_none()
    }

    /// Whether the member has reported a committed write that it lacks.
    pub(super) fn has_hole(&self) -> bool {
        self.get_report().is_some_and(|report| report.complete_index < report.commit_index)
    }

    /// Whether the member has reported that it lacks the committed `index`.
    pub(super) fn lacks_index(&self, index: LogIndex) -> bool {
        let gaps = self.get_report().map_or(&[][..], |report| &report.gaps);
        gaps.get(gaps.partition_point(|gap| gap.end <= index)).is_some_and(|gap| gap.start <= index)
    }

    pub fn get_complete_index(&self) -> LogIndex {
        self.get_report().map_or(0, |report| report.complete_index)
    }

    pub fn get_state(&self, context: &Context) -> MemberState {
        if self.is_lost {
            MemberState::Lost
        } else if !self.is_reachable(context) {
            MemberState::Unreachable
        } else if self.is_full() {
            MemberState::Full
        } else if self.is_stale() || self.lacks_image() {
            MemberState::Stale
        } else {
            MemberState::Complete
        }
    }

    /// Whether entries wait for the member's credit.
    pub fn is_buffering(&self) -> bool {
        self.window.is_buffering()
    }

    /// Whether the volume's writes wait for room in the member's buffer.
    pub(super) fn is_blocking(&self, context: &Context) -> bool {
        self.is_buffering()
            && self.is_following()
            && self.window.is_blocking(get_buffer_limit(context.buffering_volumes.len()))
    }

    /// Whether the member has more than the usual backlog, and a volume of this gateway has found it
    /// to be the bottleneck since [`Self::fall_behind`]. The volumes act together: one that no longer
    /// waits keeps the quorum busy, which would explain the holds of the others.
    pub(super) fn is_new_bottleneck(&self, context: &Context) -> bool {
        let is_new = |at| at > self.fell_behind_at && context.get_elapsed(at) < SKIP_DURATION;
        self.is_buffering()
            && self.is_following()
            && self.window.exceeds_usual_buffer(get_buffer_limit(context.buffering_volumes.len()))
            && context.latencies.find_bottleneck_time(self.member).is_some_and(is_new)
    }

    /// Opens the buffer of a member that is the bottleneck, or skips it if it has used half of that.
    pub(super) fn fall_behind(&mut self, context: &mut Context, commit_index: LogIndex) {
        self.fell_behind_at = context.now;
        if self.window.is_buffer_full(get_buffer_limit(context.buffering_volumes.len()) / 2) {
            self.skip(context, commit_index);
        } else {
            self.window.keep_buffer_open();
        }
    }

    /// Returns when writes stop waiting for a silent member and fill its buffer instead, and from
    /// when a full buffer skips it. A skip costs a resync, so that takes much longer than the member's
    /// usual pauses. Acknowledgements of other volumes postpone both: volumes take turns on the link.
    pub(super) fn get_silence_deadlines(&self, context: &Context) -> Option<[Duration; 2]> {
        let latency = context.latencies.get(self.member, Exchange::Write);
        let start =
            self.window.get_ack_due_time()?.max(latency.get_replied_at().unwrap_or_default());
        let max_pause = (latency.get_timeout() * 8)
            .min(context.latencies.get_failure_timeout(self.member) / 10);
        Some([start + max_pause / 8, start + max_pause])
    }

    /// Whether the member lacks entry `index`, and it is not on its way.
    pub(super) fn needs_entry(&self, context: &Context, index: LogIndex) -> bool {
        // On a saturated link, repetitions would queue behind the entries and halve the rate.
        let margin = (context.latencies.get_write_failure_timeout(self.member))
            .saturating_sub(context.settings.failure_timeout);
        let timeout = RETRANSMIT_INTERVAL * (1 + u32::from(self.is_stalled())) + margin;
        !self.has_acknowledged(index)
            && !self.window.is_pending(index, context.now.saturating_sub(timeout))
    }

    /// Whether a commit has done without the member, which has yet to acknowledge that entry.
    pub(super) fn is_behind(&self, commit_index: LogIndex) -> bool {
        self.window.get_first_index().is_some_and(|index| index <= commit_index)
    }

    /// Whether the member gets entries, and has acknowledged those through `commit_index`.
    pub fn is_keeping_up(&self, commit_index: LogIndex) -> bool {
        self.is_following() && !self.is_behind(commit_index)
    }

    pub(super) fn record_ack(&mut self, indexes: Range<LogIndex>, now: Duration) {
        if !indexes.is_empty() {
            self.window.record_ack(indexes.clone(), now);
            self.acknowledged.insert_range(indexes);
        }
    }

    /// Stops sending the committed entries and waiting for them. A resync replaces those it misses.
    pub(super) fn abandon_committed(&mut self, commit_index: LogIndex) {
        if self.is_behind(commit_index) {
            self.missed_index = self.missed_index.max(commit_index);
            self.window.forget_entries(0..commit_index + 1);
        }
    }

    /// Treats everything in flight as lost, so that the uncommitted part is sent again.
    pub(super) fn rewind(&mut self, commit_index: LogIndex) {
        self.abandon_committed(commit_index);
        self.window.forget_entries(0..LogIndex::MAX);
    }

    pub(super) fn skip(&mut self, context: &mut Context, commit_index: LogIndex) {
        context.counters.members_skipped += u64::from(self.is_following());
        self.skipped_until = Some(context.now + SKIP_DURATION);
        self.abandon_committed(commit_index);
        self.missed_index = self.missed_index.max(self.window.clear_buffer());
    }
}
