//! Which member to ask first.

use super::replication::{Follower, Replication};
use crate::{Member, context::Context, flow::Exchange};

/// Returns the best member for `exchange` that is not among `asked`: responsive, fast, not deferred,
/// then local. The distance between ids is symmetric, so the volumes of a pair of nodes choose each
/// other and share packets.
pub(super) fn choose_member(
    context: &Context,
    replication: &Replication,
    exchange: Exchange,
    asked: &[Member],
) -> Option<Member> {
    let get_rank = |follower: &&Follower| {
        let member = follower.get_member();
        let latency = context.latencies.get(member, exchange);
        (
            exchange == Exchange::Read && !follower.has_all_writes(context),
            !follower.is_reachable(context),
            context.latencies.get(member, Exchange::Confirm).is_late(context.now),
            latency.is_late(context.now),
            follower.is_buffering(),
            latency.get_grade(context.now),
            replication.get_deferred_member() == Some(member),
            member.node.0 ^ context.id.0,
        )
    };
    let followers = replication.get_group().get_followers().iter();
    let candidates = followers.filter(|it| !it.is_lost() && !asked.contains(&it.get_member()));
    candidates.min_by_key(get_rank).map(Follower::get_member)
}
