//! The volume's state as its controller sees it, and the status that reports it.

use std::time::Duration;

use super::{
    absences::Absences,
    replication::{Follower, Replication},
    sessions::Sessions,
};
use crate::{
    MemberState, MemberStatus, SnapshotUsage, VolumeState, VolumeStatus, context::Context,
};

/// A controller that has heard no quorum for this long leaves the volume to its members' nodes.
const RESIGN_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, Hash)]
pub(super) struct Health {
    state: VolumeState,
    changed_at: Duration,
    quorum_heard_at: Duration,
    /// The last that a member has sent.
    snapshot_usage: Vec<SnapshotUsage>,
}

fn compute_state(context: &Context, replication: &Replication) -> VolumeState {
    let group = replication.get_group();
    let has_state = |state| group.get_followers().iter().any(|it| it.get_state(context) == state);
    if !replication.has_progress(context) {
        VolumeState::Unavailable
    } else if group.is_changing_members() {
        VolumeState::Rebuilding
    } else if [MemberState::Unreachable, MemberState::Full, MemberState::Lost]
        .into_iter()
        .any(has_state)
        || group.get_config().voters.len() < crate::REPLICA_COUNT
    {
        VolumeState::Degraded
    } else if has_state(MemberState::Stale) {
        VolumeState::Rebuilding
    } else {
        VolumeState::Healthy
    }
}

impl Health {
    pub fn new(now: Duration) -> Self {
        Self {
            state: VolumeState::Unavailable,
            changed_at: now,
            quorum_heard_at: now,
            snapshot_usage: Vec::new(),
        }
    }

    pub fn set_snapshot_usage(&mut self, usage: Vec<SnapshotUsage>) {
        self.snapshot_usage = usage;
    }

    pub fn should_resign(&self, context: &Context) -> bool {
        context.get_elapsed(self.quorum_heard_at) > RESIGN_TIMEOUT
    }

    pub fn update_state(&mut self, context: &Context, replication: &Replication) -> VolumeState {
        let group = replication.get_group();
        if group.has_quorum(|follower| follower.is_reachable(context)) {
            self.quorum_heard_at = context.now;
        }
        let state = compute_state(context, replication);
        if state != self.state {
            // After a handover the members refuse this controller, and serve its successor.
            let has_refused = |follower: &Follower| follower.get_refused_since().is_some();
            let volume = &group.get_config().name;
            if state == VolumeState::Unavailable && !group.get_followers().iter().any(has_refused) {
                tracing::warn!(volume, "requests block: no quorum commits");
            } else {
                tracing::debug!(volume, ?state, "state changed");
            }
            (self.state, self.changed_at) = (state, context.now);
        }
        state
    }

    pub fn build_status(
        &self,
        context: &Context,
        replication: &Replication,
        sessions: &Sessions,
        absences: &Absences,
        failed_read_count: u64,
    ) -> Option<VolumeStatus> {
        let group = replication.get_group();
        let config = group.get_committed_config()?.clone();
        let elapsed = absences.list_elapsed(context, group);
        let members = config
            .get_members()
            .filter_map(|member| group.find_follower(member))
            .map(|follower| MemberStatus {
                member: follower.get_member(),
                is_voter: config.has_voter(follower.get_member().replica),
                state: follower.get_state(context),
                is_slow: absences.is_slow(context, follower),
                silence: (elapsed.iter().find(|it| it.member == follower.get_member()))
                    .map_or(Duration::ZERO, |it| it.silence),
                complete_index: follower.get_complete_index(),
                has_corrupt_blocks: follower.get_report().is_some_and(|it| it.has_corrupt_blocks),
            })
            .collect();
        let state = compute_state(context, replication);
        let changed_at = if state == self.state { self.changed_at } else { context.now };
        // A takeover restarts the state, but not the lack of a copy.
        let absence = match state {
            VolumeState::Degraded | VolumeState::Rebuilding => {
                absences.get_max_length(context, group)
            }
            _ => Duration::ZERO,
        };
        Some(VolumeStatus {
            state,
            state_age: context.get_elapsed(changed_at).max(absence),
            commit_index: replication.get_acknowledged_index(),
            members,
            frontends: sessions.list_frontends(),
            connected_clients: sessions.list_connected_clients(),
            untagged_writer: None,
            failed_read_count,
            usage: None,
            snapshot_usage: (self.snapshot_usage.iter().copied())
                .filter(|usage| config.snapshots.find_by_id(usage.id).is_some())
                .collect(),
            config,
        })
    }
}
