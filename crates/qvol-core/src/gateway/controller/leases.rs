//! The controller's repeated state: whether it makes progress, and who resyncs from whom.

use super::{Controller, follower::Follower};
use crate::{Lease, MemberState, ReplicaRequest, ResyncOrder, context::Context};

impl Controller {
    /// Progress, not mere connectivity, keeps candidates away: a quorum answers, and it commits.
    pub fn has_progress(&self, context: &Context) -> bool {
        let timeout = context.settings.failure_timeout;
        self.is_serving()
            && !context.incidents.is_stopped(self.config.volume)
            && self.has_quorum(|follower| follower.is_reachable(context))
            && self.get_commit_delay(context) < timeout
            && (self.is_config_settled() || context.get_elapsed(self.config_proposed_at) < timeout)
    }

    pub fn send_leases(&self, context: &mut Context) {
        (0..self.followers.len()).for_each(|index| self.send_lease(context, index));
    }

    pub(super) fn send_lease(&self, context: &mut Context, follower_index: usize) {
        let follower = &self.followers[follower_index];
        if follower.is_lost {
            return;
        }
        // A lease can overtake entries, which would then look like holes and start a resync.
        let first_in_flight = follower.get_first_in_flight().map(|(index, _)| index);
        let lease = Lease {
            has_progress: self.has_progress(context),
            is_idle: follower.is_idle,
            commit_index: self
                .commit_index
                .min(first_in_flight.map_or(u64::MAX, |index| index - 1)),
            resync: self.plan_resync(context, follower),
        };
        self.send_to_member(context, follower.member, ReplicaRequest::Lease(Box::new(lease)));
    }

    fn plan_resync(&self, context: &Context, target: &Follower) -> Option<ResyncOrder> {
        if !self.is_serving()
            || !target.is_following()
            || target.get_state(context) != MemberState::Stale
        {
            return None;
        }
        let others = || {
            self.followers
                .iter()
                .filter(|other| other.member != target.member && other.is_reachable(context))
        };
        let mut complete = Vec::from_iter(
            others().filter(|other| other.get_state(context) == MemberState::Complete),
        );
        let complete_copies = complete.len() as u8;
        // The controller's own replica serves the reads. The rest spreads a rebuild over the sources.
        let get_rank = |source: &&Follower| {
            (source.member.node == context.id, source.member.replica.0 ^ target.member.replica.0)
        };
        if !complete.is_empty() {
            complete.sort_by_key(get_rank);
            let sources = complete.iter().map(|source| source.member).collect();
            return Some(ResyncOrder { sources, is_quorum: false, complete_copies });
        }
        let mut sources = Vec::new();
        for voter in others().filter(|other| self.config.has_voter(other.member.replica)) {
            sources.push(voter.member);
            let is_source = |member| member == target.member || sources.contains(&member);
            if self.has_quorum(|other| is_source(other.member)) {
                return Some(ResyncOrder { sources, is_quorum: true, complete_copies });
            }
        }
        None
    }
}
