//! Chooses the member whose entries are sent in batches, because the quorum commits without it.
//! See `journal/third-copy.md`.

use std::time::Duration;

use super::{Controller, follower::Follower};
use crate::{LogIndex, MemberState, context::Context, timing::from_millis};

/// How long the result of a probe holds.
const PROBE_INTERVAL: Duration = from_millis(250);
/// A commit is late after this many times the probe's latency, within the limits below.
pub(super) const HEDGE_FACTOR: u32 = 3;
const MIN_HEDGE_DELAY: Duration = from_millis(2);
const MAX_HEDGE_DELAY: Duration = from_millis(10);

/// A *probe* is an entry that goes to all members at once. The slowest is deferred until the next.
#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Deferral {
    /// The index of the probe, until it is committed.
    probe_index: Option<LogIndex>,
    probed_at: Duration,
    hedge_delay: Duration,
    /// Entries through this index may still wait in a batch.
    last_deferred_index: LogIndex,
    /// The controller's entry in the node's hedge timers.
    hedge_at: Option<Duration>,
}

impl Controller {
    /// Decides whether the new entry `index` is deferred for one member, or is the next probe.
    pub(super) fn plan_deferral(&mut self, context: &mut Context, index: LogIndex) {
        if self.deferral.probe_index.is_some() {
            return;
        }
        let is_deferring = self.followers.iter().any(|follower| follower.is_deferred);
        if !self.may_defer(context) {
            self.stop_deferring(context);
        } else if is_deferring && context.get_elapsed(self.deferral.probed_at) < PROBE_INTERVAL {
            self.deferral.last_deferred_index = index;
        } else {
            self.stop_deferring(context);
            self.deferral.probe_index = Some(index);
            self.deferral.probed_at = context.now;
        }
    }

    /// Only a healthy volume defers, so that every other one has all its copies as soon as it can.
    fn may_defer(&self, context: &Context) -> bool {
        let is_complete =
            |follower: &Follower| follower.get_state(context) == MemberState::Complete;
        !context.settings.third_copy_delay.is_zero()
            && !context.is_stopping
            && self.is_config_settled()
            && !self.is_changing_members()
            && self.followers.iter().all(is_complete)
    }

    pub(super) fn stop_deferring(&mut self, context: &mut Context) {
        self.deferral.last_deferred_index = 0;
        for follower in self.followers.iter_mut().filter(|follower| follower.is_deferred) {
            follower.is_deferred = false;
            context.send_deferred(follower.member.node);
        }
    }

    /// Must run after a commit, while the followers still list the committed acknowledgements.
    pub(super) fn finish_probe(&mut self, context: &Context) {
        let Some(index) = self.deferral.probe_index.take_if(|index| *index <= self.commit_index)
        else {
            return;
        };
        let get_rank = |follower: &&Follower| {
            (follower.acknowledged.contains(&index), follower.member.node == context.id)
        };
        // The local replica serves the reads, and costs no message.
        let slowest = self.followers.iter().min_by_key(get_rank).map(|follower| follower.member);
        let Some(member) = slowest.filter(|member| member.node != context.id) else { return };
        if self.may_defer(context) && self.has_quorum(|follower| follower.member != member) {
            let latency = context.get_elapsed(self.deferral.probed_at);
            self.deferral.hedge_delay =
                (latency * HEDGE_FACTOR).clamp(MIN_HEDGE_DELAY, MAX_HEDGE_DELAY);
            for follower in &mut self.followers {
                follower.is_deferred = follower.member == member;
            }
        }
    }

    /// Whether entry `index` cannot commit before a peer's acknowledgement or the hedge timer, either
    /// of which wakes this node. Until then, the local replica's acknowledgement is of no use.
    pub fn is_awaiting_peer(&self, context: &Context, index: LogIndex) -> bool {
        (self.commit_index + 1..=self.deferral.last_deferred_index).contains(&index)
            && !self.has_quorum(|follower| {
                follower.member.node == context.id || follower.acknowledged.contains(&index)
            })
    }

    /// Sends the deferred entries if a commit is late, or else sets the timer for that. A round of
    /// confirmations shares the timer.
    pub(super) fn hedge_commit(&mut self, context: &mut Context) {
        let oldest =
            self.log.front().filter(|_| self.commit_index < self.deferral.last_deferred_index);
        let mut hedge_at = oldest.map(|pending| pending.appended_at + self.deferral.hedge_delay);
        if hedge_at.take_if(|hedge_at| *hedge_at <= context.now).is_some() {
            context.counters.writes_hedged += 1;
            self.stop_deferring(context);
        }
        let hedge_at = hedge_at.into_iter().chain(self.confirmations.get_hedge_time()).min();
        if hedge_at != self.deferral.hedge_at {
            let (timers, volume) = (&mut context.deferred.hedge_timers, self.config.volume);
            if let Some(old_hedge_at) = std::mem::replace(&mut self.deferral.hedge_at, hedge_at) {
                timers.remove(&(old_hedge_at, volume));
            }
            timers.extend(hedge_at.map(|hedge_at| (hedge_at, volume)));
        }
    }
}
