//! One read: whom it has asked, and whether their replies decide it.

use std::{ops::Range, sync::Arc, time::Duration};

use smallvec::SmallVec;

use super::{
    changes::ChangeList,
    merge::{MergedRuns, find_run, has_equal_data, is_exact_cover, merge_runs},
    purpose::Purpose,
};
use crate::{
    BlockRun, ChangeExtent, LogIndex, Member, Query, ReplicaRequest, VolumeConfig,
    context::Context,
    gateway::controller::membership::is_removed,
    gateway::controller::replication::{Follower, Group},
};

/// How long a read of a corrupt block waits for the retained replicas, whose hosts may never return.
const RETAINED_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a repair of unconfirmed blocks waits for all copies, before it repairs what it can.
const ALL_COPIES_TIMEOUT: Duration = Duration::from_secs(3);
/// How long any other read waits for a reachable member's copy, if two others agree.
const THIRD_COPY_TIMEOUT: Duration = Duration::from_millis(100);

pub(super) enum Outcome {
    Intact(Vec<BlockRun>),
    Changes(Vec<ChangeExtent>),
    /// Every copy of the newest version of these blocks is corrupt.
    Corrupt(Vec<Range<u64>>),
    /// A corrupt version is above the read's commit index, so other members may have it in their tails.
    /// Or the replies may precede a resync.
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
    /// That of the proposed config. A reply counts only if no revert has followed.
    pub snapshot_sequence: u64,
    /// [`Group::get_gap_version`] before any member was asked.
    pub gap_version: u64,
    pub asked: SmallVec<[Member; 1]>,
    pub started_at: Duration,
    pub asked_at: Duration,
    /// When a reachable member without a reply was last sent the query, and how often as a repeat.
    pub sent_at: Duration,
    pub repeat_count: u32,
    replies: Vec<MemberReply>,
    pub changes: Option<Box<ChangeList>>,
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
        snapshot_sequence: u64,
        commit_index: LogIndex,
        query: Query,
        purpose: Purpose,
    ) -> Self {
        Self {
            token: context.allocate_token(),
            purpose,
            commit_index: commit_index.min(query.get_cut()),
            query,
            config,
            snapshot_sequence,
            gap_version: 0,
            asked: SmallVec::new(),
            started_at: context.now,
            asked_at: context.now,
            sent_at: context.now,
            repeat_count: 0,
            replies: Vec::new(),
            changes: None,
            retained_asked_at: None,
        }
    }

    pub fn get_blocks(&self) -> Range<u64> {
        self.query.get_blocks()
    }

    /// Returns the blocks of data that each answer carries.
    pub fn count_data_blocks(&self) -> u64 {
        let blocks = self.get_blocks();
        if self.query.is_block_read() { blocks.end - blocks.start } else { 0 }
    }

    /// Whether the replies count under `config` too. Most configs differ only in their clients.
    pub fn is_valid_under(&self, config: &VolumeConfig) -> bool {
        let old = &self.config;
        let snapshots = &config.snapshots;
        (&old.voters, &old.next_voters, &old.learners, &old.retained)
            == (&config.voters, &config.next_voters, &config.learners, &config.retained)
            && (old.snapshots == *snapshots
                || (snapshots.has_no_revert_since(self.snapshot_sequence)
                    && self.query.has_valid_cuts(&snapshots.build_layers())))
    }

    pub fn has_reply(&self, member: Member) -> bool {
        self.replies.iter().any(|reply| reply.member == member)
            || self.changes.as_ref().is_some_and(|changes| changes.has_reply(member))
    }

    /// A corrupt copy may have been unreadable only for a moment, or be repaired or overwritten by now.
    pub fn may_have_outdated_replies(&self) -> bool {
        !matches!(self.purpose, Purpose::Repair { .. })
            && self.replies.iter().flat_map(|reply| &reply.runs).any(BlockRun::is_corrupt)
    }

    pub fn ask_member(&mut self, context: &mut Context, member: Member) {
        if !self.asked.contains(&member) {
            self.asked.push(member);
            self.sent_at = context.now;
        }
        self.asked_at = context.now;
        self.send_query(context, member);
    }

    pub fn send_query(&self, context: &mut Context, member: Member) {
        let Self { token, commit_index, snapshot_sequence, .. } = *self;
        let request = ReplicaRequest::Query {
            token,
            commit_index,
            query: self.query.clone(),
            snapshot_sequence,
        };
        context.send_to_replica(self.config.volume, self.config.version.epoch, member, request);
    }

    /// Returns the outcome if this reply alone decides it, as most do.
    pub fn add_reply(
        &mut self,
        member: Member,
        is_complete: bool,
        runs: Vec<BlockRun>,
    ) -> Option<Outcome> {
        if !self.query.is_block_read() || !is_exact_cover(&runs, &self.get_blocks()) {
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
        if self.has_asked_retained() && is_exact_cover(&runs, &self.get_blocks()) {
            if self.snapshot_sequence > 0 {
                let blocks = runs.iter().flat_map(BlockRun::list_blocks);
                runs = blocks.map(|run| self.mask_unknown_version(run)).collect();
            }
            // A defect of a replica without a vote must not fail a block that the members can serve.
            runs.iter_mut().filter(|run| run.is_corrupt()).for_each(|run| run.version = 0);
            self.add_reply(member, false, runs);
        }
    }

    /// Masks the block `run` unless a member has its version. A replica without a vote may
    /// hold a version that a revert has undone, and that the config has since forgotten.
    fn mask_unknown_version(&self, mut run: BlockRun) -> BlockRun {
        let mut copies = self.replies.iter().filter_map(|it| find_run(&it.runs, run.first_block));
        if !run.is_corrupt() && !copies.any(|copy| copy.version == run.version) {
            run.mask();
        }
        run
    }

    /// Returns the outcome if the replies suffice, and then repairs the members that need it.
    /// `empty_sources` are the repair sources that have no copy.
    pub fn merge_replies(
        &mut self,
        context: &mut Context,
        group: &Group,
        empty_sources: &[Member],
    ) -> Option<Outcome> {
        let has_reply = |member| self.has_reply(member);
        let has_quorum = self.config.has_quorum(has_reply);
        let is_outdated = has_quorum && self.gap_version != group.get_gap_version();
        let is_quorum = has_quorum && !is_outdated && !group.may_lack_write(context, has_reply);
        let restart = is_outdated.then_some(Outcome::Outdated);
        if let (Some(changes), Purpose::Client { read, .. }) = (&self.changes, &self.purpose) {
            let extents = changes.build_extents(is_quorum, read.bytes.clone());
            return extents.map(Outcome::Changes).or(restart);
        }
        if !is_quorum && !self.replies.iter().any(|reply| reply.is_complete) {
            return restart;
        }
        let lacks_suspect = matches!(self.purpose, Purpose::Repair { suspects, .. }
            if !suspects.iter().all(|member| self.has_reply(*member)));
        if lacks_suspect {
            return None;
        }
        let MergedRuns { runs: mut merged, lacks_second_copy, has_read_error } =
            merge_runs(self.replies.iter().map(|reply| &reply.runs[..]), self.get_blocks());
        if self.config.recovered_from.is_some() {
            merged.iter_mut().for_each(|run| self.restore_unwritten_block(run));
        }
        let has_answered = |it: &Follower| it.is_lost() || self.has_reply(it.get_member());
        let has_all_replies = group.get_followers().iter().all(has_answered);
        let lacks_reachable_member =
            group.get_followers().iter().any(|it| !has_answered(it) && it.is_reachable(context));
        let newest_corrupt =
            merged.iter().filter(|run| run.is_corrupt()).map(|run| run.version).max();
        if let Some(version) = newest_corrupt
            && (!has_all_replies || self.ask_retained(context, group, version, RETAINED_TIMEOUT))
        {
            return None;
        }
        if merged.iter().any(BlockRun::is_unconfirmed) {
            let is_heard = |member| {
                self.has_reply(member)
                    || empty_sources.contains(&member)
                    || is_removed(context, member)
            };
            let config = group.get_config();
            let is_settled = !has_read_error
                && config.get_members().filter(|it| config.has_voter(it.replica)).all(is_heard)
                && (!lacks_second_copy || list_repair_sources(group).all(is_heard));
            let elapsed = context.get_elapsed(self.started_at);
            let must_wait = match self.purpose {
                _ if is_settled => false,
                Purpose::Repair { .. } => elapsed < ALL_COPIES_TIMEOUT,
                // The copy that is not heard may be the only intact one, so no timeout ends this.
                _ if lacks_second_copy => true,
                _ => lacks_reachable_member && elapsed < THIRD_COPY_TIMEOUT,
            };
            if must_wait {
                self.ask_retained(context, group, self.query.get_cut(), Duration::MAX);
                return None;
            }
            for run in merged.iter_mut().filter(|run| is_settled && run.is_unconfirmed()) {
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

    /// A recovery's source reports each block of a lost map page as corrupt at version 1, even an
    /// unwritten one. If a complete member has that block as unwritten, `run` gets its content.
    fn restore_unwritten_block(&self, run: &mut BlockRun) {
        let complete = self.replies.iter().filter(|reply| reply.is_complete);
        let mut copies = complete.filter_map(|reply| find_run(&reply.runs, run.first_block));
        if run.is_corrupt()
            && run.version == 1
            && let Some(copy) = copies.find(|copy| copy.version == 0 && !copy.is_corrupt())
        {
            run.content = copy.slice(run.get_blocks()).content;
        }
    }

    /// Asks the repair sources that have not read the blocks for the layer of `version`, for up to
    /// `timeout`. Returns whether it asked any.
    fn ask_retained(
        &mut self,
        context: &mut Context,
        group: &Group,
        version: LogIndex,
        timeout: Duration,
    ) -> bool {
        let asked_at = *self.retained_asked_at.get_or_insert(context.now);
        let mut is_waiting = false;
        for member in list_repair_sources(group) {
            let mut replies = self.replies.iter().filter(|reply| reply.member == member);
            let has_read = replies.any(|reply| !reply.runs.iter().any(BlockRun::is_unreadable));
            if !has_read && context.get_elapsed(asked_at) < timeout {
                let request = ReplicaRequest::ReadRetained {
                    token: self.token,
                    blocks: self.get_blocks(),
                    config: self.config.clone(),
                    commit_index: self.commit_index,
                    version,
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
            // Each run of `merged` is one block. A shard repairs its images by itself.
            for run in merged.iter().filter(|run| !run.is_corrupt() && run.version > 0) {
                let Some(stored) = find_run(&reply.runs, run.first_block) else { continue };
                let stored = stored.slice(run.get_blocks());
                let is_claimed = reply.is_complete && run.version <= self.commit_index;
                let is_confirmation = stored.version == run.version
                    && stored.is_unconfirmed()
                    && !run.is_unconfirmed();
                if stored.is_unreadable() && run.is_unconfirmed() {
                    continue;
                }
                if stored.is_corrupt()
                    || (is_claimed && stored.version < run.version)
                    || is_confirmation
                {
                    has_defect |= !is_confirmation || !has_equal_data(&stored, run);
                    repairs.extend(run.clone().into_copies());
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
                let snapshot_sequence = self.snapshot_sequence;
                let request = ReplicaRequest::Repair { runs: repairs, snapshot_sequence };
                group.send_request(context, reply.member, request);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{BlockContent, gateway::controller::replication::tests::start_replication};

    /// The config of an earlier release may have forgotten a revert that the retained replica missed.
    #[test]
    fn retained_replica_supplies_no_version_that_every_member_lacks() {
        let (mut context, replication) = start_replication();
        let config = replication.get_config().clone();
        let [member, retained] = [config.voters[0], config.voters[1]];
        let purpose = Purpose::Repair { suspects: [member; 2], version: 5 };
        let mut read = Read::new(&mut context, config, 1, 9, Query::Blocks(0..2), purpose);
        let build_run = |first_block, version, content| BlockRun {
            first_block,
            block_count: 1,
            version,
            content,
        };
        read.add_reply(
            member,
            true,
            [0, 1].map(|it| build_run(it, 5, BlockContent::Corrupt)).into(),
        );
        read.retained_asked_at = Some(context.now);
        let runs =
            [(0, 5), (1, 7)].map(|(block, version)| build_run(block, version, BlockContent::Zero));
        read.add_retained_reply(retained, runs.into());
        let merged = merge_runs(read.replies.iter().map(|reply| &reply.runs[..]), 0..2).runs;
        let outcomes = Vec::from_iter(merged.iter().map(|run| (run.version, run.is_corrupt())));
        assert_eq!(outcomes, [(5, false), (5, true)]);
    }
}
