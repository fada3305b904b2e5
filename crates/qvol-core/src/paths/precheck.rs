//! Decides whether a symptom deserves a trial, without opening a connection.
//!
//! The peer and a few *helpers* are asked, over existing links, whether the peer answers. A machine that
//! is short of CPU answers none of them while it is late, and all of them afterwards. A faulty path
//! stays late although the peer has answered.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use serde::{Deserialize, Serialize};

use super::{SLOW_ROUND_TRIP, trial::MIN_SPEEDUP};
use crate::NodeId;

/// Asks the receiver whether `peer` answers an echo that is sent after this request has arrived.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PrecheckRequest {
    pub id: u64,
    pub peer: NodeId,
    /// Whether a receiver without a link to `peer` dials one.
    pub may_dial: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PrecheckReply {
    pub id: u64,
    pub peer: NodeId,
    pub result: PrecheckResult,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PrecheckResult {
    /// The helper has no link to the peer, and dials none.
    Unlinked,
    /// The helper waits for the peer on its direct path. `Answered` may follow.
    Pending,
    /// With the scheduling delay of the peer.
    Answered(Duration),
}

/// One round of requests about one peer.
#[derive(Debug)]
pub(super) struct Precheck {
    pub id: u64,
    pub sent_at: Duration,
    request_count: usize,
    /// The last result of each receiver, and when it arrived.
    replies: BTreeMap<NodeId, (PrecheckResult, Duration)>,
}

impl Precheck {
    pub fn new(id: u64, request_count: usize, now: Duration) -> Self {
        Self { id, sent_at: now, request_count, replies: BTreeMap::new() }
    }

    pub fn record_reply(&mut self, from: NodeId, result: PrecheckResult, now: Duration) {
        if self.replies.len() < self.request_count || self.replies.contains_key(&from) {
            self.replies.insert(from, (result, now));
        }
    }

    pub fn has_reply(&self) -> bool {
        !self.replies.is_empty()
    }

    pub fn has_only_unlinked_helpers(&self) -> bool {
        self.has_reply() && self.replies.values().all(|(it, _)| *it == PrecheckResult::Unlinked)
    }

    /// Returns when `node` reported the peer's answer.
    pub fn get_answer_time(&self, node: NodeId) -> Option<Duration> {
        let (result, time) = self.replies.get(&node)?;
        matches!(result, PrecheckResult::Answered(_)).then_some(*time)
    }

    pub fn find_first_answer_time(&self) -> Option<Duration> {
        self.replies.keys().filter_map(|node| self.get_answer_time(*node)).min()
    }

    /// Whether the peer answered during `wait`, which then went on for `margin`.
    pub fn has_answer_during(&self, wait: &Range<Duration>, margin: Duration) -> bool {
        wait.start <= self.sent_at
            && self.find_first_answer_time().is_some_and(|time| time + margin <= wait.end)
    }

    /// Whether no node has replied within `timeout`. Then this node may be cut off, or the others run
    /// a release that skips the requests.
    pub fn has_timed_out(&self, timeout: Duration, now: Duration) -> bool {
        self.request_count == 0 || (!self.has_reply() && now >= self.sent_at + timeout)
    }

    /// Whether the answer through a helper was much faster than that of `peer` itself. `cpu_wait` is the
    /// part of a round trip that scheduling can explain.
    pub fn has_faster_helper(&self, peer: NodeId, cpu_wait: Duration, now: Duration) -> bool {
        let own = self.get_answer_time(peer).unwrap_or(now).saturating_sub(self.sent_at);
        self.find_first_answer_time().is_some_and(|time| {
            own.saturating_sub(cpu_wait) > SLOW_ROUND_TRIP.max((time - self.sent_at) * MIN_SPEEDUP)
        })
    }
}
