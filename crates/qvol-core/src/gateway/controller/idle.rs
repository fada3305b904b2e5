//! Renews the leases of an idle volume less often.
//!
//! Frequent leases only make a failover fast, and nobody waits for one while no other node's frontend
//! has the volume open. A member that is asked for the volume cuts its lease to the usual length.

use std::time::Duration;

use super::replication::{Follower, Replication};
use crate::{NodeId, context::Context};

/// How long a volume has to be without work.
const IDLE_DELAY: Duration = Duration::from_millis(500);

#[derive(Clone, Debug, Hash)]
pub(super) struct Activity {
    /// When the volume last had work, or a reason for frequent leases.
    active_at: Duration,
}

impl Activity {
    pub fn new(now: Duration) -> Self {
        Self { active_at: now }
    }

    /// Returns to a lease in every round.
    pub fn record(&mut self, replication: &mut Replication, now: Duration) {
        if std::mem::replace(&mut self.active_at, now) + IDLE_DELAY <= now {
            replication.set_idle(false, now);
        }
    }

    /// Sends the leases of one round. `is_in_use` holds if a request is pending or another node
    /// relies on the leases. `is_idle_lease_due` selects the hosts whose turn it is.
    pub fn renew_leases(
        &mut self,
        context: &mut Context,
        replication: &mut Replication,
        is_in_use: bool,
        is_idle_lease_due: impl Fn(NodeId) -> bool,
    ) {
        if is_in_use || !is_settled(context, replication) {
            self.record(replication, context.now);
        }
        let followers = replication.get_group().get_followers();
        let was_idle = followers.iter().all(Follower::is_idle);
        // Only an answer since the last activity shows that a member is still there.
        let may_idle = context.get_elapsed(self.active_at) >= IDLE_DELAY
            && followers.iter().all(|follower| follower.get_heard_at() > Some(self.active_at));
        replication.set_idle(may_idle, context.now);
        for (index, follower) in replication.get_group().get_followers().iter().enumerate() {
            if !was_idle || is_idle_lease_due(follower.get_member().node) {
                replication.send_lease(context, index);
            }
        }
    }
}

/// Whether the members know all that a lease could tell them.
fn is_settled(context: &Context, replication: &Replication) -> bool {
    let (group, commit_index) = (replication.get_group(), replication.get_log().get_commit_index());
    replication.has_progress(context)
        && !context.is_stopping
        && !group.is_changing_members()
        && group.get_followers().iter().all(|follower| {
            follower.is_complete(context) && follower.get_complete_index() >= commit_index
        })
}
