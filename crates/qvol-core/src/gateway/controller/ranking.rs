//! Which member to ask first.

use std::{collections::BTreeMap, time::Duration};

use super::replication::{Follower, Group, Replication};
use crate::{Member, context::Context};

/// A member that made a read wait is asked last for this long.
const SLOW_PENALTY: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, Default, Hash)]
struct Penalty {
    /// When a round had to be hedged because of the member, until it confirms one.
    overdue_at: Option<Duration>,
    /// When a read last had to be hedged because of the member.
    slow_at: Option<Duration>,
}

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Ranking {
    penalties: BTreeMap<Member, Penalty>,
}

impl Ranking {
    pub fn set_overdue_at(&mut self, member: Member, overdue_at: Option<Duration>) {
        self.penalties.entry(member).or_default().overdue_at = overdue_at;
    }

    pub fn record_slow(&mut self, member: Member, now: Duration) {
        self.penalties.entry(member).or_default().slow_at = Some(now);
    }

    pub fn remove_former_members(&mut self, group: &Group) {
        self.penalties.retain(|member, _| group.find_index(*member).is_some());
    }

    /// Whether the member has just let a round be hedged, and has not answered since.
    pub fn is_overdue(&self, context: &Context, member: Member) -> bool {
        let overdue_at = self.penalties.get(&member).and_then(|penalty| penalty.overdue_at);
        overdue_at.is_some_and(|at| context.get_elapsed(at) < context.settings.failure_timeout)
    }

    /// Lower is the better member to ask: responsive, not deferred, then local. The distance between
    /// ids is symmetric, so the volumes of a pair of nodes choose each other and share packets.
    pub fn get_rank(
        &self,
        context: &Context,
        replication: &Replication,
        follower: &Follower,
    ) -> impl Ord + use<> {
        let member = follower.get_member();
        let slow_at = self.penalties.get(&member).and_then(|penalty| penalty.slow_at);
        (
            !follower.is_reachable(context),
            self.is_overdue(context, member),
            slow_at.filter(|at| context.get_elapsed(*at) < SLOW_PENALTY),
            replication.get_deferred_member() == Some(member),
            member.node.0 ^ context.id.0,
        )
    }
}
