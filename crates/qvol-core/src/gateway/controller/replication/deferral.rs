//! Chooses the member whose entries are sent in batches, because the quorum commits without it.
//! See `journal/third-copy.md`.

use std::time::Duration;

use super::{follower::Follower, group::Group, log::Log};
use crate::{
    LogIndex, Member,
    context::Context,
    timing::{HEDGE_FACTOR, from_millis},
};

/// How long the result of a probe holds.
const PROBE_INTERVAL: Duration = from_millis(250);
const MIN_HEDGE_DELAY: Duration = from_millis(2);
const MAX_HEDGE_DELAY: Duration = from_millis(10);

/// A *probe* is an entry that goes to all members at once. The slowest is deferred until the next.
#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Deferral {
    member: Option<Member>,
    /// The index of the probe, until it is committed.
    probe_index: Option<LogIndex>,
    probed_at: Duration,
    hedge_delay: Duration,
    /// Entries through this index may still wait in a batch.
    last_deferred_index: LogIndex,
}

/// Only a healthy volume defers, so that every other one has all its copies as soon as it can.
fn may_defer(context: &Context, group: &Group) -> bool {
    !context.settings.third_copy_delay.is_zero()
        && !context.is_stopping
        && group.is_settled()
        && !group.is_changing_members()
        && group.get_followers().iter().all(|follower| follower.is_complete(context))
}

impl Deferral {
    pub fn get_member(&self) -> Option<Member> {
        self.member
    }

    /// Decides whether the new entry `index` is deferred for one member, or is the next probe.
    pub fn plan_entry(&mut self, context: &mut Context, group: &Group, index: LogIndex) {
        if self.probe_index.is_some() {
            return;
        }
        if !may_defer(context, group) {
            self.stop(context);
        } else if self.member.is_some() && context.get_elapsed(self.probed_at) < PROBE_INTERVAL {
            self.last_deferred_index = index;
        } else {
            self.stop(context);
            (self.probe_index, self.probed_at) = (Some(index), context.now);
        }
    }

    pub fn stop(&mut self, context: &mut Context) {
        self.last_deferred_index = 0;
        if let Some(member) = self.member.take() {
            context.send_deferred(member.into());
        }
    }

    /// Must run after a commit, while the followers still list the committed acknowledgements.
    pub fn finish_probe(&mut self, context: &Context, group: &Group, commit_index: LogIndex) {
        let Some(index) = self.probe_index.take_if(|index| *index <= commit_index) else { return };
        // The local replica serves the reads, and costs no message.
        let get_rank = |follower: &&Follower| {
            (follower.has_acknowledged(index), follower.get_member().node == context.id)
        };
        let slowest = group.get_followers().iter().min_by_key(get_rank).map(Follower::get_member);
        let Some(member) = slowest.filter(|member| member.node != context.id) else { return };
        if may_defer(context, group) && group.has_quorum(|other| other.get_member() != member) {
            let latency = context.get_elapsed(self.probed_at);
            self.hedge_delay = (latency * HEDGE_FACTOR).clamp(MIN_HEDGE_DELAY, MAX_HEDGE_DELAY);
            self.member = Some(member);
        }
    }

    /// Whether entry `index` is uncommitted, and may still wait in a batch.
    pub fn is_deferred(&self, log: &Log, index: LogIndex) -> bool {
        (log.get_commit_index() + 1..=self.last_deferred_index).contains(&index)
    }

    /// Sends the deferred entries if a commit is late, or else returns when it will be.
    pub fn hedge_commit(&mut self, context: &mut Context, log: &Log) -> Option<Duration> {
        let first = log.get_entries().front();
        let oldest = first.filter(|pending| self.is_deferred(log, pending.entry.index))?;
        let hedge_at = oldest.appended_at + self.hedge_delay;
        if hedge_at > context.now {
            return Some(hedge_at);
        }
        context.counters.writes_hedged += 1;
        self.stop(context);
        None
    }
}
