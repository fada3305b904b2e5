//! Renews the leases of an idle volume less often.
//!
//! Frequent leases only make a failover fast, and nobody waits for one while no other node's frontend
//! has the volume open. A member that is asked for the volume cuts its lease to the usual length.

use std::time::Duration;

use super::Controller;
use crate::{MemberState, NodeId, context::Context};

/// How long a volume has to be without work.
const IDLE_DELAY: Duration = Duration::from_millis(500);

impl Controller {
    /// Sends the leases of one round. `is_idle_lease_due` selects the hosts whose turn it is.
    pub fn renew_leases(
        &mut self,
        context: &mut Context,
        is_idle_lease_due: impl Fn(NodeId) -> bool,
    ) {
        if !self.is_settled(context) {
            self.record_activity(context.now);
        }
        // Only an answer since the last activity shows that a member is still there.
        let may_idle = context.get_elapsed(self.active_at) >= IDLE_DELAY
            && self.followers.iter().all(|follower| follower.heard_at > Some(self.active_at));
        for index in 0..self.followers.len() {
            let follower = &mut self.followers[index];
            let was_idle = std::mem::replace(&mut follower.is_idle, may_idle);
            if !was_idle || is_idle_lease_due(follower.member.node) {
                self.send_lease(context, index);
            }
        }
    }

    /// Whether the members know all that a lease could tell them, and no other node relies on them.
    fn is_settled(&self, context: &Context) -> bool {
        self.has_progress(context)
            && !context.is_stopping
            && !self.is_busy()
            && !self.is_changing_members()
            && !self.has_remote_session(context)
            && self.followers.iter().all(|follower| {
                follower.get_state(context) == MemberState::Complete
                    && follower.get_complete_index() >= self.commit_index
            })
    }

    /// Whether the lease rounds are the only ticks that the controller needs.
    pub fn is_idle(&self) -> bool {
        self.followers.iter().all(|follower| follower.is_idle)
    }

    /// Returns to a lease in every round.
    pub(super) fn record_activity(&mut self, now: Duration) {
        if std::mem::replace(&mut self.active_at, now) + IDLE_DELAY <= now {
            self.followers.iter_mut().for_each(|follower| follower.end_idle(now));
        }
    }
}
