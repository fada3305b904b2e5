//! Chooses the member whose entries are sent in batches, because the quorum commits without it.
//! See `journal/third-copy.md`.

use std::time::Duration;

use super::{follower::Follower, group::Group, log::Log};
use crate::{
    LogIndex, Member,
    context::Context,
    flow::{Exchange, LatencyEstimator},
};

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Deferral {
    member: Option<Member>,
    /// Since when `member` has been deferred.
    started_at: Duration,
    hedge_delay: Duration,
    /// Entries through this index may still wait in a batch.
    last_deferred_index: LogIndex,
    /// When the last entry was appended, unless a commit has been late since.
    appended_at: Option<Duration>,
}

/// Only a healthy volume defers, so that every other one has all its copies as soon as it can.
fn is_healthy(context: &Context, group: &Group) -> bool {
    !context.is_stopping
        && group.is_settled()
        && !group.is_changing_members()
        && group.get_followers().iter().all(|follower| follower.is_complete(context))
}

fn get_latency(context: &Context, member: Member) -> LatencyEstimator {
    context.latencies.get(member, Exchange::Write)
}

/// Returns how long to wait for a commit without `deferred`, unless the others cannot do without it.
fn find_hedge_delay(context: &Context, group: &Group, deferred: Member) -> Option<Duration> {
    let alternative = get_latency(context, deferred);
    let mut hedge_delay = Duration::ZERO;
    for member in
        group.get_followers().iter().map(Follower::get_member).filter(|it| *it != deferred)
    {
        let latency = get_latency(context, member);
        if latency.is_late(context.now) || latency.get_mean() > alternative.get_timeout() {
            return None;
        }
        hedge_delay = hedge_delay.max(latency.get_hedge_delay(&alternative));
    }
    group.has_quorum(|other| other.get_member() != deferred).then_some(hedge_delay)
}

impl Deferral {
    pub fn get_member(&self) -> Option<Member> {
        self.member
    }

    /// Decides for which member the next entry of `log` is deferred.
    pub fn plan_entry(&mut self, context: &mut Context, group: &Group, log: &Log) {
        // A rarer write would be alone in its batch, which saves nothing.
        let is_frequent = |at| context.get_elapsed(at) < context.settings.third_copy_delay;
        let may_defer = self.appended_at.is_some_and(is_frequent) && is_healthy(context, group);
        let slowest = may_defer.then(|| self.find_slowest(context, group, log)).flatten();
        let hedge_delay = slowest.and_then(|member| find_hedge_delay(context, group, member));
        if slowest != self.member || hedge_delay.is_none() {
            self.stop(context);
            self.started_at = context.now;
        }
        if let Some(hedge_delay) = hedge_delay {
            (self.member, self.hedge_delay) = (slowest, hedge_delay);
            self.last_deferred_index = log.get_last_index() + 1;
        }
        self.appended_at = Some(context.now);
    }

    /// The local replica serves the reads and costs no message, so it is never deferred.
    fn find_slowest(&self, context: &Context, group: &Group, log: &Log) -> Option<Member> {
        // The deferred member is measured once in a batch, and only then is a comparison fair.
        let is_unmeasured =
            |member: &Member| get_latency(context, *member).get_replied_at() < self.appended_at;
        let get_slowness = |follower: &&Follower| {
            let latency = get_latency(context, follower.get_member());
            let is_behind = self.member.is_none() && follower.is_behind(log.get_commit_index());
            // Volumes that keep the same choice share their batches.
            let weight = if self.member == Some(follower.get_member()) { 3 } else { 2 };
            (latency.is_late(context.now), is_behind, latency.get_mean() * weight)
        };
        let remote = group.get_followers().iter().filter(|it| it.get_member().node != context.id);
        self.member
            .filter(is_unmeasured)
            .or_else(|| Some(remote.max_by_key(get_slowness)?.get_member()))
    }

    pub fn stop(&mut self, context: &mut Context) {
        if let Some(member) = std::mem::take(self).member {
            context.send_deferred(member.into());
        }
    }

    /// Returns how long ago an entry for `member` left this node, if that is known. It was sent, or
    /// added to a batch, at `sent_at`.
    pub fn measure_latency(
        &self,
        context: &Context,
        member: Member,
        sent_at: Duration,
    ) -> Option<Duration> {
        let departed_at = context.deferred.find_departure(member.into(), sent_at);
        let was_deferred = self.member == Some(member) && sent_at >= self.started_at;
        let departed_at = departed_at.or((!was_deferred).then_some(sent_at))?;
        Some(context.get_elapsed(departed_at))
    }

    /// Whether entry `index` is uncommitted, and may still wait in a batch.
    pub fn is_deferred(&self, log: &Log, index: LogIndex) -> bool {
        (log.get_commit_index() + 1..=self.last_deferred_index).contains(&index)
    }

    /// Sends the deferred entries if a commit is late, or else returns when it will be.
    pub fn hedge_commit(
        &mut self,
        context: &mut Context,
        group: &Group,
        log: &Log,
    ) -> Option<Duration> {
        let index =
            Some(log.get_commit_index() + 1).filter(|index| self.is_deferred(log, *index))?;
        let waiting_time = log.get_commit_delay(context);
        if waiting_time < self.hedge_delay {
            return Some(context.now + self.hedge_delay - waiting_time);
        }
        let late = group.get_followers().iter().filter(|it| !it.has_acknowledged(index));
        for member in late.map(Follower::get_member).filter(|member| self.member != Some(*member)) {
            context.latencies.record_timeout(member, Exchange::Write, context.now);
        }
        context.counters.writes_hedged += 1;
        self.stop(context);
        None
    }
}
