//! What a controller knows of one member, and the member's send window.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use rangemap::RangeSet;

use super::log::{MAX_UNCOMMITTED_BYTES, get_entry_cost};
use crate::{
    ConfigVersion, Entry, LogIndex, Member, MemberState, ReplicaReport,
    context::Context,
    timing::{Backoff, IDLE_LEASE_INTERVAL, RETRANSMIT_INTERVAL, from_millis},
};

/// Twice what can be uncommitted, so only a member that lags behind the quorum fills its window.
const WINDOW_BYTES: usize = 2 * MAX_UNCOMMITTED_BYTES;
/// The window of a member that has kept the quorum waiting. It absorbs a pause of a healthy member.
const MAX_WINDOW_BYTES: usize = 3 * WINDOW_BYTES;
/// The longest that an idle quorum waits for one member's window. See journal/backpressure.md.
const MAX_BLOCKING_TIME: Duration = from_millis(50);
/// A member that has acknowledged nothing for this long is not waited for at all.
const MAX_SILENCE: Duration = from_millis(100);
/// A skipped member rests at least this long, so that a slow one rarely holds up a guest.
const SKIP_DURATION: Duration = from_millis(500);

#[derive(Clone, Copy, Debug, Hash)]
struct SentEntry {
    bytes: usize,
    sent_at: Duration,
}

#[derive(Clone, Debug, Hash)]
pub(crate) struct Follower {
    member: Member,
    /// The newest config that the member has durably adopted.
    pub(super) config_version: ConfigVersion,
    pub(super) config_backoff: Backoff,
    /// The last reply that accepted this epoch.
    pub(super) heard_at: Option<Duration>,
    /// The member gets idle leases, and so answers less often.
    is_idle: bool,
    pub(super) report: Option<ReplicaReport>,
    is_lost: bool,
    /// Since when the member has refused this epoch for a higher promise.
    pub(super) refused_since: Option<Duration>,
    /// Uncommitted indexes that are durable on the member.
    pub(super) acknowledged: RangeSet<LogIndex>,
    /// While set, new entries are not sent unless the quorum needs them.
    pub(super) skipped_until: Option<Duration>,
    /// The member is stale until it reports being complete through this index.
    pub(super) missed_index: LogIndex,
    /// Time that an idle quorum has recently waited for this member's window.
    blocking_time: Duration,
    in_flight: BTreeMap<LogIndex, SentEntry>,
    in_flight_bytes: usize,
    /// From [`WINDOW_BYTES`] to [`MAX_WINDOW_BYTES`].
    window_bytes: usize,
    /// Whether it has acknowledged an entry since the last tick.
    has_acknowledged: bool,
    /// The last tick at which it had.
    acknowledged_at: Duration,
}

impl Follower {
    pub(super) fn new(member: Member, commit_index: LogIndex) -> Self {
        Self {
            member,
            config_version: ConfigVersion::default(),
            config_backoff: Backoff::default(),
            heard_at: None,
            is_idle: false,
            report: None,
            is_lost: false,
            refused_since: None,
            acknowledged: RangeSet::new(),
            skipped_until: None,
            missed_index: commit_index,
            blocking_time: Duration::ZERO,
            in_flight: BTreeMap::new(),
            in_flight_bytes: 0,
            window_bytes: WINDOW_BYTES,
            has_acknowledged: false,
            acknowledged_at: Duration::ZERO,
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

    pub fn get_report(&self) -> Option<ReplicaReport> {
        self.report
    }

    pub fn is_lost(&self) -> bool {
        self.is_lost
    }

    pub fn is_idle(&self) -> bool {
        self.is_idle
    }

    pub(super) fn is_stalled(&self) -> bool {
        self.report.is_some_and(|report| report.is_stalled)
    }

    pub fn is_complete(&self, context: &Context) -> bool {
        self.get_state(context) == MemberState::Complete
    }

    pub(super) fn has_acknowledged(&self, index: LogIndex) -> bool {
        self.acknowledged.contains(&index)
    }

    /// What the member has acknowledged may be gone.
    pub(super) fn record_loss(&mut self, commit_index: LogIndex) {
        self.rewind(commit_index);
        self.acknowledged.clear();
        (self.is_lost, self.config_version) = (true, ConfigVersion::default());
    }

    pub fn is_reachable(&self, context: &Context) -> bool {
        let timeout = context.settings.get_lease_duration(self.is_idle);
        !self.is_lost
            && self.refused_since.is_none()
            && self.heard_at.is_some_and(|at| context.get_elapsed(at) < timeout)
    }

    /// Does not count the time in which no answer was due as silence.
    pub(super) fn set_idle(&mut self, is_idle: bool, now: Duration) {
        if std::mem::replace(&mut self.is_idle, is_idle) && !is_idle {
            self.heard_at = self.heard_at.map(|at| now.min(at + IDLE_LEASE_INTERVAL));
        }
    }

    pub fn is_full(&self) -> bool {
        self.report.is_some_and(|report| report.is_full)
    }

    pub fn is_following(&self) -> bool {
        !self.is_lost && self.skipped_until.is_none()
    }

    /// Whether the member has reported a committed write that it lacks.
    pub(super) fn has_hole(&self) -> bool {
        self.report.is_some_and(|report| report.complete_index < report.commit_index)
    }

    pub fn get_complete_index(&self) -> LogIndex {
        self.report.map_or(0, |report| report.complete_index)
    }

    pub fn get_state(&self, context: &Context) -> MemberState {
        if self.is_lost {
            MemberState::Lost
        } else if !self.is_reachable(context) {
            MemberState::Unreachable
        } else if self.is_full() {
            MemberState::Full
        } else if self.report.is_none()
            || !self.is_following()
            || self.has_hole()
            || self.get_complete_index() < self.missed_index
        {
            MemberState::Stale
        } else {
            MemberState::Complete
        }
    }

    pub(super) fn is_window_full(&self) -> bool {
        self.in_flight_bytes >= self.window_bytes
    }

    /// Whether the member's acknowledgements set the volume's rate.
    pub(super) fn is_pacing(&self) -> bool {
        self.has_acknowledged && self.is_window_full()
    }

    /// Whether the member lags by its largest window, and so has to be skipped.
    pub(super) fn is_window_exhausted(&self) -> bool {
        self.in_flight_bytes >= MAX_WINDOW_BYTES
    }

    /// Opens the window fully, until the next tick, if the member has kept an idle quorum waiting
    /// for too long. After that, acknowledgements shrink it again.
    pub(super) fn tick_window(&mut self, now: Duration, elapsed: Duration, is_quorum_idle: bool) {
        if std::mem::take(&mut self.has_acknowledged) {
            self.acknowledged_at = now;
        }
        if self.is_following() && self.is_window_full() && is_quorum_idle {
            let is_silent = self
                .get_first_in_flight()
                .is_some_and(|(_, sent_at)| now >= sent_at.max(self.acknowledged_at) + MAX_SILENCE);
            self.blocking_time += if is_silent { MAX_BLOCKING_TIME } else { elapsed };
        } else {
            // Mild backpressure may take up to three quarters of the time.
            self.blocking_time = self.blocking_time.saturating_sub(elapsed * 3);
        }
        if self.blocking_time >= MAX_BLOCKING_TIME {
            self.blocking_time = MAX_BLOCKING_TIME;
            self.window_bytes = MAX_WINDOW_BYTES;
        }
    }

    /// Whether the member lacks entry `index`, and it is not on its way.
    pub(super) fn needs_entry(&self, context: &Context, index: LogIndex) -> bool {
        let timeout = RETRANSMIT_INTERVAL * (1 + u32::from(self.is_stalled()));
        !self.has_acknowledged(index)
            && self.in_flight.get(&index).is_none_or(|it| context.get_elapsed(it.sent_at) > timeout)
    }

    pub(super) fn get_sent_at(&self, index: LogIndex) -> Option<Duration> {
        self.in_flight.get(&index).map(|sent| sent.sent_at)
    }

    /// Whether a commit has done without the member, which still has that entry in flight.
    pub(super) fn is_behind(&self, commit_index: LogIndex) -> bool {
        self.get_first_in_flight().is_some_and(|(index, _)| index <= commit_index)
    }

    /// Returns the lowest index that is sent and not acknowledged, and when it was sent.
    pub(super) fn get_first_in_flight(&self) -> Option<(LogIndex, Duration)> {
        self.in_flight.first_key_value().map(|(index, sent)| (*index, sent.sent_at))
    }

    pub(super) fn record_sent(&mut self, entry: &Entry, now: Duration) {
        let bytes = get_entry_cost(entry);
        if self.in_flight.insert(entry.index, SentEntry { bytes, sent_at: now }).is_none() {
            self.in_flight_bytes += bytes;
        }
    }

    pub(super) fn record_ack(&mut self, indexes: Range<LogIndex>) {
        if !indexes.is_empty() {
            self.forget_in_flight(indexes.clone());
            self.acknowledged.insert(indexes);
            self.has_acknowledged = true;
        }
    }

    /// Stops waiting for the committed entries in flight, which a resync replaces if they are lost.
    pub(super) fn abandon_committed(&mut self, commit_index: LogIndex) {
        if self.get_first_in_flight().is_some_and(|(index, _)| index <= commit_index) {
            self.missed_index = commit_index;
            self.forget_in_flight(0..commit_index + 1);
        }
    }

    /// Treats everything in flight as lost, so that the uncommitted part is sent again.
    pub(super) fn rewind(&mut self, commit_index: LogIndex) {
        self.abandon_committed(commit_index);
        self.forget_in_flight(0..LogIndex::MAX);
    }

    fn forget_in_flight(&mut self, indexes: Range<LogIndex>) {
        for (_, sent) in self.in_flight.extract_if(indexes, |_, _| true) {
            // Writes go on at three quarters of the member's rate until it has caught up.
            if self.blocking_time < MAX_BLOCKING_TIME {
                let window_bytes = self.window_bytes.min(self.in_flight_bytes) - sent.bytes / 4;
                self.window_bytes = window_bytes.max(WINDOW_BYTES);
            }
            self.in_flight_bytes -= sent.bytes;
        }
    }

    pub(super) fn skip(&mut self, context: &mut Context, commit_index: LogIndex) {
        context.counters.members_skipped += u64::from(self.is_following());
        self.skipped_until = Some(context.now + SKIP_DURATION);
        self.blocking_time = Duration::ZERO;
        self.abandon_committed(commit_index);
    }
}
