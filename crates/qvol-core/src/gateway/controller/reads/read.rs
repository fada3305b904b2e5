//! One read: whom it has asked, and whether their replies decide it.

use std::{ops::Range, sync::Arc, time::Duration};

use super::merge::{MergedRuns, find_run, has_equal_data, is_exact_cover, merge_runs};
use crate::{
    BlockRun, LogIndex, Member, Patch, Query, ReplicaRequest, SessionId, VolumeConfig,
    context::Context,
    gateway::controller::meter::Receipt,
    gateway::controller::replication::{Follower, Group},
};

/// How long a read of a corrupt block waits for the retained replicas, whose hosts may never return.
const RETAINED_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a read of an unconfirmed block waits for a reachable member's copy.
const SECOND_COPY_TIMEOUT: Duration = Duration::from_secs(3);
const THIRD_COPY_TIMEOUT: Duration = Duration::from_millis(100);

#[derive(Clone, Debug, Hash)]
pub(super) enum Purpose {
    /// The reply also waits until a quorum has confirmed the epoch in `round`.
    Client { session: SessionId, number: u64, bytes: Range<u64>, round: u64, receipt: Receipt },
    /// Needs no confirmation: under a superseded epoch the entry that follows is rejected.
    Patch { number: u64, patch: Patch },
    /// Goes on until `suspects` have answered: the member that reported corruption, or two that differ.
    Repair { suspects: [Member; 2] },
}

pub(super) enum Outcome {
    Intact(Vec<BlockRun>),
    /// Every copy of the newest version of these blocks is corrupt.
    Corrupt(Vec<Range<u64>>),
    /// A corrupt version is above the read's commit index, so other members may have it in their tails.
    Outdated,
}

#[derive(Clone, Debug, Hash)]
struct MemberReply {
    member: Member,
    is_complete: bool,
    runs: Vec<BlockRun>,
}

#[derive(Clone, Debug, Hash)]
pub(super) struct Read {
    pub token: u64,
    pub purpose: Purpose,
    pub query: Query,
    pub commit_index: LogIndex,
    /// A quorum of this config held every write through `commit_index` before any member was asked.
    pub config: Arc<VolumeConfig>,
    pub asked: Vec<Member>,
    pub started_at: Duration,
    pub asked_at: Duration,
    replies: Vec<MemberReply>,
    retained_asked_at: Option<Duration>,
}

/// Returns the replicas that have no vote, and may have the only intact copy of a block.
pub(super) fn list_repair_sources(group: &Group) -> impl Iterator<Item = Member> {
    let lost = group.get_followers().iter().filter(|follower| follower.is_lost());
    let retained = group.get_config().retained.iter().map(|retained| retained.member);
    lost.map(Follower::get_member).chain(retained)
}

impl Read {
    pub fn new(
        context: &mut Context,
        config: Arc<VolumeConfig>,
        commit_index: LogIndex,
        query: Query,
        purpose: Purpose,
    ) -> Self {
        Self {
            token: context.allocate_token(),
            purpose,
            query,
            commit_index,
            config,
            asked: Vec::new(),
            started_at: context.now,
            asked_at: context.now,
            replies: Vec::new(),
            retained_asked_at: None,
        }
    }

    pub fn get_blocks(&self) -> Range<u64> {
        let (Query::Blocks(blocks) | Query::Extents(blocks) | Query::Changes { blocks, .. }) =
            &self.query;
        blocks.clone()
    }

    /// Returns the blocks of data that each answer carries.
    pub fn count_data_blocks(&self) -> u64 {
        if let Query::Blocks(blocks) = &self.query { blocks.end - blocks.start } else { 0 }
    }

    pub fn has_reply(&self, member: Member) -> bool {
        self.replies.iter().any(|reply| reply.member == member)
    }

    /// A corrupt copy may have been unreadable only for a moment, or be repaired or overwritten by now.
    pub fn may_have_outdated_replies(&self) -> bool {
        !matches!(self.purpose, Purpose::Repair { .. })
            && self.replies.iter().flat_map(|reply| &reply.runs).any(BlockRun::is_corrupt)
    }

    pub fn ask_member(&mut self, context: &mut Context, member: Member) {
        if !self.asked.contains(&member) {
            self.asked.push(member);
        }
        self.asked_at = context.now;
        self.send_query(context, member);
    }

    pub fn send_query(&self, context: &mut Context, member: Member) {
        let Self { token, commit_index, .. } = *self;
        let request = ReplicaRequest::Query { token, commit_index, query: self.query.clone() };
        context.send_to_replica(self.config.volume, self.config.version.epoch, member, request);
    }

    /// Returns the outcome if this reply alone decides it, as most do.
    pub fn add_reply(
        &mut self,
        member: Member,
        is_complete: bool,
        runs: Vec<BlockRun>,
    ) -> Option<Outcome> {
        let is_expected =
            matches!(&self.query, Query::Blocks(blocks) if is_exact_cover(&runs, blocks));
        if !is_expected {
            return None;
        }
        self.replies.retain(|reply| reply.member != member);
        if is_complete
            && self.replies.is_empty()
            && !matches!(self.purpose, Purpose::Repair { .. })
            && !runs.iter().any(|run| run.is_corrupt() || run.is_unconfirmed())
        {
            return Some(Outcome::Intact(runs));
        }
        self.replies.push(MemberReply { member, is_complete, runs });
        None
    }

    pub fn has_asked_retained(&self) -> bool {
        self.retained_asked_at.is_some()
    }

    pub fn add_retained_reply(&mut self, member: Member, mut runs: Vec<BlockRun>) {
        if self.has_asked_retained() {
            // A defect of a replica without a vote must not fail a block that the members can serve.
            runs.iter_mut().filter(|run| run.is_corrupt()).for_each(|run| run.version = 0);
            self.add_reply(member, false, runs);
        }
    }

    /// Returns the outcome if the replies suffice, and then repairs the members that need it.
    /// Adds the repair sources that time out to `skipped_sources`.
    pub fn merge_replies(
        &mut self,
        context: &mut Context,
        group: &Group,
        skipped_sources: &mut Vec<Member>,
    ) -> Option<Outcome> {
        let has_all_writes = self.replies.iter().any(|reply| reply.is_complete)
            || self.config.has_quorum(|member| self.has_reply(member));
        let lacks_suspect = matches!(self.purpose, Purpose::Repair { suspects }
            if !suspects.iter().all(|member| self.has_reply(*member)));
        if !has_all_writes || lacks_suspect {
            return None;
        }
        let MergedRuns { runs: mut merged, lacks_second_copy } =
            merge_runs(self.replies.iter().map(|reply| &reply.runs[..]), self.get_blocks());
        let has_answered = |it: &Follower| it.is_lost() || self.has_reply(it.get_member());
        let has_all_replies = group.get_followers().iter().all(has_answered);
        // Equal copies may stem from one resync, so they are no reason not to wait at all.
        let is_urgent = !lacks_second_copy && !matches!(self.purpose, Purpose::Repair { .. });
        let timeout = if is_urgent { THIRD_COPY_TIMEOUT } else { SECOND_COPY_TIMEOUT };
        let has_unconfirmed_block = merged.iter().any(BlockRun::is_unconfirmed);
        if has_unconfirmed_block
            && context.get_elapsed(self.started_at) < timeout
            && group.get_followers().iter().any(|it| !has_answered(it) && it.is_reachable(context))
        {
            return None;
        }
        let newest_corrupt =
            merged.iter().filter(|run| run.is_corrupt()).map(|run| run.version).max();
        if newest_corrupt.is_some() && (!has_all_replies || self.ask_retained(context, group)) {
            return None;
        }
        if has_unconfirmed_block
            && self.await_repair_sources(context, group, skipped_sources, timeout)
        {
            return None;
        }
        if has_all_replies && list_repair_sources(group).all(|member| self.has_reply(member)) {
            for run in merged.iter_mut().filter(|run| run.is_unconfirmed()) {
                *run = run.renew_checksums();
            }
        }
        self.send_repairs(context, group, &merged);
        Some(match newest_corrupt {
            None => Outcome::Intact(merged),
            Some(version) if version > self.commit_index => Outcome::Outdated,
            Some(_) => Outcome::Corrupt(
                merged.iter().filter(|run| run.is_corrupt()).map(BlockRun::get_blocks).collect(),
            ),
        })
    }

    /// Asks all repair sources for their copies of unconfirmed blocks. Returns whether the read waits,
    /// which it does for up to `timeout`, and not for `skipped_sources`.
    fn await_repair_sources(
        &mut self,
        context: &mut Context,
        group: &Group,
        skipped_sources: &mut Vec<Member>,
        timeout: Duration,
    ) -> bool {
        self.ask_retained(context, group);
        skipped_sources.retain(|member| list_repair_sources(group).any(|it| it == *member));
        let is_pending =
            |member: &Member| !self.has_reply(*member) && !skipped_sources.contains(member);
        let pending_sources = Vec::from_iter(list_repair_sources(group).filter(is_pending));
        if self.retained_asked_at.is_some_and(|at| context.get_elapsed(at) < timeout) {
            return !pending_sources.is_empty();
        }
        skipped_sources.extend(pending_sources);
        false
    }

    /// Asks the repair sources that have not answered, until `RETAINED_TIMEOUT`. Returns whether it asked any.
    fn ask_retained(&mut self, context: &mut Context, group: &Group) -> bool {
        let asked_at = *self.retained_asked_at.get_or_insert(context.now);
        let mut is_waiting = false;
        for member in list_repair_sources(group) {
            if !self.has_reply(member) && context.get_elapsed(asked_at) < RETAINED_TIMEOUT {
                let request = ReplicaRequest::ReadRetained {
                    token: self.token,
                    blocks: self.get_blocks(),
                    config: self.config.clone(),
                    commit_index: self.commit_index,
                };
                group.send_request(context, member, request);
                is_waiting = true;
            }
        }
        is_waiting
    }

    fn send_repairs(&self, context: &mut Context, group: &Group, merged: &[BlockRun]) {
        for reply in &self.replies {
            let (mut repairs, mut has_defect) = (Vec::new(), false);
            // Each run of `merged` is one block.
            for run in merged.iter().filter(|run| !run.is_corrupt()) {
                let Some(stored) = find_run(&reply.runs, run.first_block) else { continue };
                let stored = stored.slice(run.get_blocks());
                let is_claimed = reply.is_complete && run.version <= self.commit_index;
                let is_confirmation = stored.version == run.version
                    && stored.is_unconfirmed()
                    && !run.is_unconfirmed();
                if stored.is_corrupt()
                    || (is_claimed && stored.version < run.version)
                    || is_confirmation
                {
                    has_defect |= !is_confirmation || !has_equal_data(&stored, run);
                    repairs.push(run.clone());
                }
            }
            if has_defect {
                let host = context.directory.get_host_name(reply.member.node);
                tracing::warn!(
                    volume = self.config.name,
                    host,
                    blocks = ?self.get_blocks(),
                    "repairing corrupt or outdated blocks"
                );
            }
            if !repairs.is_empty() {
                group.send_request(context, reply.member, ReplicaRequest::Repair(repairs));
            }
        }
    }
}
