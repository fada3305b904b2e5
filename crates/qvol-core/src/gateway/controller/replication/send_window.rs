//! The entries that one member has not acknowledged: those within its credit are in flight, and
//! the rest wait in a bounded buffer. See `docs/flow-control.md`.

use std::{ops::Range, time::Duration};

use super::log::MAX_UNCOMMITTED_BYTES;
use crate::{Credit, Entry, LogIndex, ReplicaReport, flow::SequenceMap};

/// The buffers of all of a gateway's volumes together. A volume's members share their entries.
const TOTAL_BUFFER_BYTES: usize = 128 << 20;
const MAX_BUFFER_BYTES: usize = 32 << 20;
/// A member that keeps up uses this fraction of the buffer. The rest absorbs a pause.
const USUAL_BUFFER_DIVISOR: usize = 16;

/// Returns the size of each buffer, if `volume_count` volumes of the gateway are writing.
pub(super) fn get_buffer_limit(volume_count: usize) -> usize {
    (TOTAL_BUFFER_BYTES / (volume_count + 1)).min(MAX_BUFFER_BYTES)
}

#[derive(Clone, Copy, Debug, Hash)]
struct SentEntry {
    bytes: usize,
    sent_at: Duration,
}

#[derive(Clone, Debug, Hash)]
pub(super) struct SendWindow {
    credit: Credit,
    /// What is left of [`ReplicaReport::discard_credit`].
    discard_credit: Option<u32>,
    in_flight: SequenceMap<SentEntry>,
    in_flight_bytes: usize,
    buffer: SequenceMap<Entry>,
    buffer_bytes: usize,
    /// How full the buffer may be since the member was late. It falls as the member catches up.
    pause_bytes: usize,
    /// The member may use the whole buffer, until that is empty again.
    is_buffer_kept_open: bool,
    highest_acknowledged_index: LogIndex,
    /// When that entry was sent. A lower entry that was sent earlier and is still in flight is lost.
    highest_acknowledged_sent_at: Duration,
    /// The last acknowledgement of an entry, or when the window stopped being empty.
    acknowledged_at: Duration,
    /// The last evidence that the first entry in flight is not lost.
    advanced_at: Duration,
    /// The recent time between acknowledgements, as far as other volumes' turns explain it.
    turn_interval: Duration,
}

impl Default for SendWindow {
    fn default() -> Self {
        Self {
            // For recovered entries, which follow the config without waiting for its answer.
            credit: Credit { bytes: MAX_UNCOMMITTED_BYTES as u32, ..Credit::default() },
            discard_credit: None,
            in_flight: SequenceMap::default(),
            in_flight_bytes: 0,
            buffer: SequenceMap::default(),
            buffer_bytes: 0,
            pause_bytes: 0,
            is_buffer_kept_open: false,
            highest_acknowledged_index: 0,
            highest_acknowledged_sent_at: Duration::ZERO,
            acknowledged_at: Duration::ZERO,
            advanced_at: Duration::ZERO,
            turn_interval: Duration::ZERO,
        }
    }
}

impl SendWindow {
    /// Whether a new entry would be sent at once.
    pub fn has_credit(&self) -> bool {
        self.buffer.is_empty() && self.can_send()
    }

    pub fn has_discard_credit(&self) -> bool {
        self.discard_credit != Some(0)
    }

    fn can_send(&self) -> bool {
        self.in_flight_bytes < self.credit.bytes.max(1) as usize
    }

    /// Whether the volume's writes wait for this member, given a buffer of `limit_bytes`.
    pub fn is_blocking(&self, limit_bytes: usize) -> bool {
        let allowed_bytes = if self.is_buffer_kept_open { limit_bytes } else { self.pause_bytes };
        self.buffer_bytes > allowed_bytes.clamp(limit_bytes / USUAL_BUFFER_DIVISOR, limit_bytes)
    }

    pub fn exceeds_usual_buffer(&self, limit_bytes: usize) -> bool {
        self.is_buffer_full(limit_bytes / USUAL_BUFFER_DIVISOR)
    }

    pub fn is_buffer_full(&self, limit_bytes: usize) -> bool {
        self.buffer_bytes > limit_bytes
    }

    pub fn is_buffering(&self) -> bool {
        !self.buffer.is_empty()
    }

    /// Lets the member fall behind by the whole buffer, until its next acknowledgement.
    pub fn open_buffer(&mut self) {
        self.pause_bytes = usize::MAX;
    }

    /// Lets the member fall behind by the whole buffer, until it has caught up.
    pub fn keep_buffer_open(&mut self) {
        self.is_buffer_kept_open = true;
    }

    pub fn get_credit(&self) -> Credit {
        self.credit
    }

    /// Returns when the next acknowledgement is due, if other volumes take their turns as they did.
    pub fn get_ack_due_time(&self) -> Option<Duration> {
        let usual_interval = 2 * (self.turn_interval + self.credit.service_time);
        (!self.in_flight.is_empty()).then(|| self.acknowledged_at + usual_interval)
    }

    /// Returns the lowest index that is in flight or buffered.
    pub fn get_first_index(&self) -> Option<LogIndex> {
        let first_buffered = self.buffer.get_first().map(|(index, _)| index);
        self.get_first_in_flight().map(|(index, _)| index).into_iter().chain(first_buffered).min()
    }

    /// Returns the lowest index in flight, and when it was sent.
    pub fn get_first_in_flight(&self) -> Option<(LogIndex, Duration)> {
        self.in_flight.get_first().map(|(index, sent)| (index, sent.sent_at))
    }

    pub fn get_sent_at(&self, index: LogIndex) -> Option<Duration> {
        self.in_flight.get(index).map(|sent| sent.sent_at)
    }

    pub fn get_advanced_at(&self) -> Duration {
        self.advanced_at
    }

    /// Whether entry `index` is buffered, or may have been on its way or queued until `min_time`.
    pub fn is_pending(&self, index: LogIndex, min_time: Duration) -> bool {
        let may_arrive = |sent: &SentEntry| {
            let is_lost = index < self.highest_acknowledged_index
                && sent.sent_at < self.highest_acknowledged_sent_at;
            !is_lost && sent.sent_at.max(self.advanced_at) >= min_time
        };
        self.buffer.contains_key(index) || self.in_flight.get(index).is_some_and(may_arrive)
    }

    /// Returns `entry` if it is to be sent now, as a repetition or within the credit, or buffers it.
    pub fn push_entry(&mut self, entry: Entry, now: Duration) -> Option<Entry> {
        if entry.operation.is_large_discard() {
            self.discard_credit = self.discard_credit.map(|count| count.saturating_sub(1));
        }
        if self.has_credit() || self.in_flight.contains_key(entry.index) {
            return Some(self.record_sent(entry, now));
        }
        self.is_buffer_kept_open &= self.is_buffering();
        let bytes = entry.get_credit_bytes();
        if self.buffer.insert(entry.index, entry) {
            self.buffer_bytes += bytes;
        }
        None
    }

    /// Returns the next buffered entry, if it is to be sent now.
    pub fn pop_entry(&mut self, now: Duration) -> Option<Entry> {
        let (_, entry) = self.can_send().then(|| self.buffer.pop_first())??;
        self.buffer_bytes -= entry.get_credit_bytes();
        Some(self.record_sent(entry, now))
    }

    fn record_sent(&mut self, entry: Entry, now: Duration) -> Entry {
        if self.in_flight.is_empty() {
            self.acknowledged_at = now;
        }
        let bytes = entry.get_credit_bytes();
        if self.in_flight.insert(entry.index, SentEntry { bytes, sent_at: now }) {
            self.in_flight_bytes += bytes;
        }
        entry
    }

    pub fn set_credit(&mut self, credit: Credit) {
        self.credit = credit;
    }

    /// Follows [`Self::set_credit`] with the same acknowledgement's credit.
    pub fn record_ack(&mut self, indexes: Range<LogIndex>, now: Duration) {
        let last_index = indexes.end - 1;
        if last_index > self.highest_acknowledged_index {
            self.highest_acknowledged_index = last_index;
            self.highest_acknowledged_sent_at = self.get_sent_at(last_index).unwrap_or_default();
        }
        let interval = now - std::mem::replace(&mut self.acknowledged_at, now);
        self.turn_interval = interval.min(self.credit.queue_time).max(self.turn_interval * 7 / 8);
        // Writes go on at three quarters of the member's rate until it has caught up.
        let pause_bytes = self.pause_bytes.min(self.buffer_bytes);
        self.pause_bytes = pause_bytes.saturating_sub(self.forget_entries(indexes) / 4);
        self.record_advance(now);
    }

    pub fn record_report(&mut self, report: &ReplicaReport, now: Duration) {
        (self.credit, self.discard_credit) = (report.credit, report.discard_credit);
        let is_queued =
            self.get_first_in_flight().is_some_and(|(index, _)| report.has_queued(index));
        if is_queued {
            self.record_advance(now);
        }
    }

    /// A member takes its entries in order, so an entry that a later one has passed is lost.
    fn record_advance(&mut self, now: Duration) {
        if self
            .get_first_in_flight()
            .is_none_or(|(index, _)| index > self.highest_acknowledged_index)
        {
            self.advanced_at = now;
        }
    }

    /// Drops the entries that wait for credit. Returns their highest index, or 0.
    pub fn clear_buffer(&mut self) -> LogIndex {
        self.buffer_bytes = 0;
        std::mem::take(&mut self.buffer).iter().next_back().map_or(0, |(index, _)| index)
    }

    /// Stops sending `indexes`, and waiting for them. Returns the bytes that were in flight.
    pub fn forget_entries(&mut self, indexes: Range<LogIndex>) -> usize {
        if self.is_buffering() {
            let release_entry = |_, entry: Entry| self.buffer_bytes -= entry.get_credit_bytes();
            self.buffer.remove_where(indexes.clone(), |_, _| true, release_entry);
        }
        let mut bytes = 0;
        self.in_flight.remove_where(indexes, |_, _| true, |_, sent| bytes += sent.bytes);
        self.in_flight_bytes -= bytes;
        bytes
    }
}
