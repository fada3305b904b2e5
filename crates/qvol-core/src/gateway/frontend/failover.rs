//! Decides when a standalone frontend has a late controller replaced, long before its lease ends.
//! See `journal/controllers-in-attach.md`.
//!
//! A late request says little, because it waits for disks. So the session sends a probe, which is a
//! report that the controller answers from memory and on another connection.

use std::{collections::BTreeMap, time::Duration};

use crate::{
    NodeId,
    context::Context,
    flow::Exchange,
    timing::{LEASE_INTERVAL, MIN_PROBE_TIMEOUT, PROBE_DELAY},
};

/// On a slow link, the probe can wait behind both copies of two hedged reads.
const SILENCE_FACTOR: u32 = 4;
/// Each false alarm beyond this many doubles the timeout of all probes.
const FREE_FALSE_ALARM_COUNT: u32 = 2;
/// One false alarm is forgotten in each such interval, which bounds the rate of needless takeovers.
const FALSE_ALARM_LIFETIME: Duration = Duration::from_secs(60);
const MAX_FALSE_ALARM_COUNT: u32 = 16;

/// The nodes that this frontend has taken for failed, over all volumes.
#[derive(Clone, Debug, Default)]
pub(crate) struct Suspicions {
    /// Until when a message from the node shows a false alarm.
    deadlines: BTreeMap<NodeId, Duration>,
    /// Until when each node that has answered through a relay may still be changing its route.
    rerouting_until: BTreeMap<NodeId, Duration>,
    /// When the last false alarm will be forgotten.
    forgotten_at: Duration,
}

impl Suspicions {
    /// The lease of a node that answers by `deadline` would not have ended.
    fn add_suspect(&mut self, node: NodeId, now: Duration, deadline: Duration) {
        self.deadlines.retain(|_, deadline| now < *deadline);
        self.deadlines.entry(node).or_insert(deadline);
    }

    pub fn record_message(&mut self, node: NodeId, now: Duration) {
        if self.deadlines.remove(&node).is_some_and(|deadline| now < deadline) {
            self.forgotten_at = (self.forgotten_at.max(now) + FALSE_ALARM_LIFETIME)
                .min(now + FALSE_ALARM_LIFETIME * MAX_FALSE_ALARM_COUNT);
        }
    }

    /// A node that has needed a new connection has most likely restarted.
    pub fn record_connection(&mut self, node: NodeId) {
        self.deadlines.remove(&node);
    }

    /// The node runs, so its silence is the fault of a path that is about to be replaced.
    pub fn record_relayed_answer(&mut self, node: NodeId, now: Duration) {
        self.rerouting_until.retain(|_, until| now < *until);
        self.rerouting_until.insert(node, now + 2 * crate::paths::PROBE_TIMEOUT);
    }

    fn get_min_timeout(&self, now: Duration) -> Duration {
        let remaining = self.forgotten_at.saturating_sub(now);
        let count = remaining.as_millis().div_ceil(FALSE_ALARM_LIFETIME.as_millis()) as u32;
        MIN_PROBE_TIMEOUT * (1 << count.saturating_sub(FREE_FALSE_ALARM_COUNT))
    }
}

pub(super) enum ProbeAction {
    SendProbe,
    /// Ask the successor with this index to take over.
    FailOver(usize),
}

/// Watches the controller of one epoch.
#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Probe {
    heard_at: Duration,
    /// The longest recent silence while a request waited.
    max_silence: Duration,
    /// The first report that has had no status yet.
    report_sent_at: Option<Duration>,
    /// When to ask the next successor, while a probe is unanswered.
    deadline: Option<Duration>,
    failover_count: usize,
}

impl Probe {
    pub fn record_report(&mut self, now: Duration) {
        self.report_sent_at.get_or_insert(now);
    }

    /// `submitted_at` is that of the oldest request that waits for the controller.
    fn find_silence(&self, now: Duration, submitted_at: Option<Duration>) -> Option<Duration> {
        submitted_at.map(|at| now.saturating_sub(at.max(self.heard_at)))
    }

    pub fn record_message(&mut self, now: Duration, submitted_at: Option<Duration>) {
        let silence = self.find_silence(now, submitted_at).unwrap_or_default();
        self.max_silence = silence.max(self.max_silence * 7 / 8);
        (self.heard_at, self.deadline, self.failover_count) = (now, None, 0);
    }

    pub fn record_status(&mut self, context: &mut Context, node: NodeId) {
        // The statuses of all volumes in one round are one sample.
        let sampled_at = context.latencies.get(node, Exchange::Confirm).get_replied_at();
        if let Some(sent_at) = self.report_sent_at.take()
            && sampled_at.is_none_or(|at| context.get_elapsed(at) >= LEASE_INTERVAL / 2)
        {
            let latency = Some(context.get_elapsed(sent_at));
            context.latencies.record_reply(node, Exchange::Confirm, latency, context.now);
        }
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        self.deadline
    }

    pub fn has_failed(&self) -> bool {
        self.failover_count > 0
    }

    /// `node` runs the controller.
    pub fn advance(
        &mut self,
        context: &mut Context,
        node: NodeId,
        submitted_at: Option<Duration>,
    ) -> Option<ProbeAction> {
        let (now, failure_timeout) = (context.now, context.settings.failure_timeout);
        let estimate = context.latencies.get(node, Exchange::Confirm).get_timeout();
        let timeout = estimate
            .max(self.max_silence * SILENCE_FACTOR)
            .max(context.suspicions.get_min_timeout(now));
        let silence = self.find_silence(now, submitted_at);
        // From `failure_timeout` on, the members decide.
        if timeout >= failure_timeout
            || !silence.is_some_and(|silence| (PROBE_DELAY..failure_timeout).contains(&silence))
        {
            self.deadline = None;
            return None;
        }
        let deadline = self.deadline.get_or_insert(now + timeout);
        *deadline =
            context.suspicions.rerouting_until.get(&node).map_or(*deadline, |it| *it.max(deadline));
        if now < *deadline {
            return Some(ProbeAction::SendProbe);
        }
        context.suspicions.add_suspect(node, now, now + failure_timeout);
        self.deadline = Some(now + timeout);
        self.failover_count += 1;
        Some(ProbeAction::FailOver(self.failover_count - 1))
    }
}
