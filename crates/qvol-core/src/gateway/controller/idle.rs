//! Renews the leases of an idle volume less often.
//!
//! Frequent leases only make a failover fast, and nobody waits for one while no other node's frontend
//! has the volume open. A member that is asked for the volume cuts its lease to the usual length.
//!
//! An overloaded host also uses them for the volumes that only its own clients use, since those
//! clients fail with it. A dense host uses them for every volume without work, even a degraded one.
//! Otherwise a failed or late peer would multiply the leases of all its volumes by eight.

use std::time::Duration;

use super::{Controller, replication::Replication};
use crate::{NodeId, context::Context, timing::RETRANSMIT_INTERVAL};

/// How long a volume has to be without work.
const IDLE_DELAY: Duration = Duration::from_millis(500);

#[derive(Clone, Debug, Hash)]
pub(super) struct Activity {
    /// When the volume last had work, or a reason for frequent leases.
    active_at: Duration,
    /// The host is overloaded, so a complete member gets idle leases even if the volume has work.
    prefers_idle_leases: bool,
    is_host_dense: bool,
}

impl Controller {
    pub fn set_host_dense(&mut self, is_dense: bool) {
        self.activity.is_host_dense = is_dense;
    }

    /// Whether the controller needs more than the rounds of its idle leases.
    pub fn needs_every_round(&self) -> bool {
        !self.is_idle() || self.sessions.has_open() || self.calls.get_count() > 0
    }

    /// Lets the replicas of `node`, which may have restarted, know their controller.
    pub fn send_leases_to(&self, context: &mut Context, node: NodeId) {
        let followers = self.get_followers().iter().enumerate();
        for (index, _) in followers.filter(|(_, follower)| follower.get_member().node == node) {
            self.replication.send_lease(context, index);
        }
    }
}

impl Activity {
    pub fn new(now: Duration) -> Self {
        Self { active_at: now, prefers_idle_leases: false, is_host_dense: false }
    }

    pub fn set_prefers_idle_leases(&mut self, prefers_idle_leases: bool) {
        self.prefers_idle_leases = prefers_idle_leases;
    }

    /// Returns to a lease in every round.
    pub fn record(&mut self, replication: &mut Replication, now: Duration) {
        let was_inactive = std::mem::replace(&mut self.active_at, now) + IDLE_DELAY <= now;
        if was_inactive && !self.prefers_idle_leases {
            (0..replication.get_group().get_followers().len())
                .for_each(|index| replication.set_idle(index, false, now));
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
        if is_in_use || !(self.is_host_dense || is_settled(context, replication)) {
            self.record(replication, context.now);
        }
        let followers = replication.get_group().get_followers();
        // Only an answer since the last activity shows that a member is still there.
        let is_inactive = context.get_elapsed(self.active_at) >= IDLE_DELAY
            && (self.is_host_dense
                || followers.iter().all(|follower| follower.get_heard_at() > Some(self.active_at)));
        // Reports show whether a late commit is queued at the members.
        let may_idle_in_use = self.prefers_idle_leases
            && is_stable(context, replication)
            && replication.get_log().get_commit_delay(context) < RETRANSMIT_INTERVAL;
        for index in 0..followers.len() {
            let follower = &replication.get_group().get_followers()[index];
            let (was_idle, node) = (follower.is_idle(), follower.get_member().node);
            let is_idle = is_inactive || (may_idle_in_use && follower.may_stay_silent(context));
            replication.set_idle(index, is_idle, context.now);
            if !(was_idle && is_idle) || is_idle_lease_due(node) {
                replication.send_lease(context, index);
            }
        }
    }
}

fn is_stable(context: &Context, replication: &Replication) -> bool {
    replication.has_progress(context)
        && !context.is_stopping
        && !replication.get_group().is_changing_members()
}

/// Whether the members know all that a lease could tell them.
fn is_settled(context: &Context, replication: &Replication) -> bool {
    let (group, commit_index) = (replication.get_group(), replication.get_log().get_commit_index());
    is_stable(context, replication)
        && group.get_followers().iter().all(|follower| {
            follower.is_complete(context) && follower.get_complete_index() >= commit_index
        })
}
