//! The configs in force and their members: what every part of a controller decides by.

use std::{sync::Arc, time::Duration};

use super::follower::Follower;
use crate::{
    Epoch, LogIndex, Member, REPLICA_COUNT, ReplicaReport, ReplicaRequest, ResyncKind, ResyncOrder,
    ResyncRank, VolumeConfig, context::Context,
};

/// A bit for each index in [`Group::get_followers`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct FollowerSet(u64);

/// One list of voters, of which a quorum needs a majority.
#[derive(Clone, Copy, Debug, Hash)]
struct VoterSet {
    followers: FollowerSet,
    voter_count: usize,
}

#[derive(Clone, Debug, Hash)]
pub(crate) struct Group {
    /// The latest proposed config.
    config: Arc<VolumeConfig>,
    proposed_at: Duration,
    started_at: Duration,
    /// The commit index of the takeover.
    first_commit_index: LogIndex,
    /// The latest config on a quorum. `None` until the takeover's own config is.
    committed_config: Option<Arc<VolumeConfig>>,
    /// The members of both configs.
    followers: Vec<Follower>,
    /// Those of both configs: until a step is committed, a successor may start from either.
    voter_sets: Vec<VoterSet>,
    /// The last set that [`Self::verify_quorum`] has found to be a quorum of `config`.
    verified_quorum: Option<FollowerSet>,
}

impl Group {
    pub(super) fn new(config: VolumeConfig, last_index: LogIndex, now: Duration) -> Self {
        let mut group = Self {
            config: Arc::default(),
            proposed_at: now,
            started_at: now,
            first_commit_index: last_index,
            committed_config: None,
            followers: Vec::new(),
            voter_sets: Vec::new(),
            verified_quorum: None,
        };
        group.propose_config(config, last_index, now);
        group
    }

    pub fn get_config(&self) -> &Arc<VolumeConfig> {
        &self.config
    }

    pub fn get_committed_config(&self) -> Option<&Arc<VolumeConfig>> {
        self.committed_config.as_ref()
    }

    pub fn get_epoch(&self) -> Epoch {
        self.config.version.epoch
    }

    pub fn is_settled(&self) -> bool {
        self.get_committed_config().is_some_and(|config| config.version == self.config.version)
    }

    /// Returns how long the proposed config has waited for a quorum.
    pub fn get_config_delay(&self, context: &Context) -> Duration {
        if self.is_settled() { Duration::ZERO } else { context.get_elapsed(self.proposed_at) }
    }

    /// Returns how long the commit of the proposed config or of entry `index` may take. That is longer
    /// while it waits for a member that answers, and is starved or has a slow disk: a successor would
    /// wait for the same member.
    pub fn get_commit_timeout(&self, context: &Context, index: LogIndex) -> Duration {
        let is_awaited = |follower: &&Follower| {
            follower.is_reachable(context)
                && (follower.get_config_version() < self.config.version
                    || !follower.has_acknowledged(index))
        };
        let awaited = self.followers.iter().filter(is_awaited).map(Follower::get_member);
        let timeouts = awaited.map(|member| context.latencies.get_write_failure_timeout(member));
        timeouts.fold(context.settings.failure_timeout, Duration::max)
    }

    pub fn is_changing_members(&self) -> bool {
        self.config.is_joint() || !self.config.learners.is_empty()
    }

    /// Whether the proposed config admits other writes than the committed one.
    pub fn is_grant_changing(&self) -> bool {
        self.get_committed_config().is_some_and(|old| old.writer.grant != self.config.writer.grant)
    }

    /// Whether the proposed config adds a snapshot. The commit index stays at its cut meanwhile: a
    /// successor that lacks the config would let replicas overwrite what the snapshot holds.
    pub(super) fn is_cut_pending(&self) -> bool {
        let count_cuts = |config: &VolumeConfig| config.snapshots.snapshots.len();
        self.get_committed_config().is_some_and(|old| count_cuts(old) < count_cuts(&self.config))
    }

    /// Whether the proposed config hides versions that the committed one shows.
    pub fn is_revert_pending(&self) -> bool {
        let proposed = &self.config.snapshots.dead_ranges;
        !proposed.is_empty()
            && self.get_committed_config().is_some_and(|old| old.snapshots.dead_ranges != *proposed)
    }

    pub fn get_followers(&self) -> &[Follower] {
        &self.followers
    }

    pub(super) fn get_followers_mut(&mut self) -> &mut [Follower] {
        &mut self.followers
    }

    pub fn find_index(&self, member: Member) -> Option<usize> {
        self.followers.iter().position(|follower| follower.get_member() == member)
    }

    pub fn find_follower(&self, member: Member) -> Option<&Follower> {
        self.find_index(member).map(|index| &self.followers[index])
    }

    pub(super) fn select_followers(&self, predicate: impl Fn(&Follower) -> bool) -> FollowerSet {
        let bits = self.followers.iter().zip(0..u64::BITS);
        FollowerSet(bits.map(|(follower, bit)| u64::from(predicate(follower)) << bit).sum())
    }

    pub(super) fn is_quorum(&self, set: FollowerSet) -> bool {
        self.voter_sets.iter().all(|voters| {
            (voters.followers.0 & set.0).count_ones() as usize * 2 > voters.voter_count
        })
    }

    pub fn has_quorum(&self, predicate: impl Fn(&Follower) -> bool) -> bool {
        self.is_quorum(self.select_followers(predicate))
    }

    /// Whether a commit needs a member that is full.
    pub fn is_space_short(&self, context: &Context) -> bool {
        self.followers.iter().any(Follower::is_full)
            && !self.has_quorum(|follower| follower.accepts_new_data(context))
    }

    /// Returns the lowest credit of a full voter. It may get no entry now, and all at a takeover.
    pub fn find_full_voter_credit(&self) -> Option<usize> {
        let is_full_voter = |it: &&Follower| {
            it.is_full() && !it.is_lost() && self.config.has_voter(it.get_member().replica)
        };
        let voters = self.followers.iter().filter(is_full_voter);
        voters.map(|it| it.window.get_credit().bytes as usize).min()
    }

    /// Whether each member that gets entries has credit for a large discard. Every report grants some,
    /// so a member can only slow the discards.
    pub fn has_discard_credit(&self, context: &Context) -> bool {
        self.followers.iter().all(|it| {
            it.window.has_discard_credit() || !it.is_following() || !it.is_responsive(context)
        })
    }

    /// Checks [`Self::is_quorum`] against the config itself. Successive commits mostly have the same
    /// `set`, and then need no search.
    pub(super) fn verify_quorum(&mut self, set: FollowerSet) -> bool {
        let is_in_set =
            |member| self.find_index(member).is_some_and(|index| set.0 >> index & 1 > 0);
        let is_quorum = self.verified_quorum == Some(set) || self.config.has_quorum(is_in_set);
        self.verified_quorum = is_quorum.then_some(set);
        is_quorum
    }

    pub fn send_request(&self, context: &mut Context, member: Member, request: ReplicaRequest) {
        context.send_to_replica(self.config.volume, self.get_epoch(), member, request);
    }

    /// A new member is stale through `last_index`.
    pub(super) fn propose_config(
        &mut self,
        config: VolumeConfig,
        last_index: LogIndex,
        now: Duration,
    ) {
        for member in config.get_members() {
            if self.find_index(member).is_none() {
                self.followers.push(Follower::new(member, last_index));
            }
        }
        self.followers.iter_mut().for_each(|follower| follower.config_backoff.reset());
        (self.config, self.proposed_at) = (Arc::new(config), now);
        self.update_voter_sets();
    }

    /// Drops the followers that the proposed config omits. Returns the previous committed config.
    pub(super) fn commit_config(&mut self) -> Option<Arc<VolumeConfig>> {
        let previous = self.committed_config.replace(self.config.clone());
        self.followers.retain(|follower| self.config.has_member(follower.get_member().replica));
        self.update_voter_sets();
        previous
    }

    fn update_voter_sets(&mut self) {
        let committed = self.get_committed_config().filter(|_| !self.is_settled());
        let lists = [&self.config].into_iter().chain(committed).flat_map(|config| {
            [&config.voters].into_iter().chain(config.is_joint().then_some(&config.next_voters))
        });
        self.voter_sets = Vec::from_iter(lists.map(|voters| VoterSet {
            followers: self.select_followers(|follower| voters.contains(&follower.get_member())),
            voter_count: voters.len(),
        }));
        self.verified_quorum = None;
    }

    fn has_voter(&self, predicate: impl Fn(&Follower) -> bool) -> bool {
        self.followers
            .iter()
            .any(|it| predicate(it) && self.config.has_voter(it.get_member().replica))
    }

    /// Whether all members of a quorum have reported that they lack one committed write, which another
    /// voter may supply. Only a rollback causes that, so they are no majority until that voter returns.
    pub(super) fn lacks_write_of_other_voter(
        &self,
        is_in_quorum: impl Fn(&Follower) -> bool,
    ) -> bool {
        let stale =
            self.followers.iter().filter(|it| it.has_hole()).filter_map(Follower::get_report);
        let quorum = || self.followers.iter().filter(|it| is_in_quorum(it));
        // If their gaps intersect, the start of one lies in all.
        stale.clone().count() > 1
            && self.has_voter(|it| !is_in_quorum(it))
            && (stale.flat_map(|report| &report.gaps))
                .any(|gap| quorum().all(|it| it.lacks_index(gap.start)))
    }

    /// Whether a quorum must not answer a read or a resync from itself: it lacks a write of another voter,
    /// has yet to report its gaps, or may lack one in the gaps that a report omits while another voter answers.
    pub fn may_lack_write(&self, context: &Context, is_in_quorum: impl Fn(Member) -> bool) -> bool {
        let is_in_quorum = |it: &Follower| is_in_quorum(it.get_member()) && !it.is_lost();
        let quorum = || self.followers.iter().filter(|it| is_in_quorum(it));
        let has_reported = |it: &Follower| {
            it.get_report().map_or(0, |report| report.commit_index) >= self.first_commit_index
        };
        let may_lack_index = |follower: &Follower, index: LogIndex| {
            let omits_index = |report: &ReplicaReport| {
                let end = report.gaps.first().map_or(report.commit_index + 1, |gap| gap.start);
                (report.complete_index + 1..end).contains(&index)
            };
            follower.lacks_index(index) || follower.get_report().is_some_and(omits_index)
        };
        let mut gap_starts = quorum().filter_map(Follower::get_report).flat_map(|report| {
            report.gaps.iter().map(|gap| gap.start).chain([report.complete_index + 1])
        });
        // Its first reply to a new controller can be the last of the three.
        let is_early = context.get_elapsed(self.started_at) < context.settings.failure_timeout;
        let may_answer = |voter: &Follower| {
            voter.is_reachable(context)
                || (is_early && !voter.is_lost() && voter.get_heard_at().is_none())
        };
        self.lacks_write_of_other_voter(is_in_quorum)
            || (!quorum().all(has_reported) && self.has_voter(|it| !is_in_quorum(it)))
            || (self.has_voter(|it| !is_in_quorum(it) && may_answer(it))
                && gap_starts.any(|index| quorum().all(|it| may_lack_index(it, index))))
    }

    /// Returns a value that changes with a member's first report, and when it closes a gap from before
    /// the takeover. [`Self::may_lack_write`] then says nothing about earlier replies.
    pub fn get_gap_version(&self) -> u64 {
        let reports = self.followers.iter().filter_map(Follower::get_report);
        let reports = reports.filter(|report| report.commit_index >= self.first_commit_index);
        let indexes = reports.map(|report| report.complete_index.min(self.first_commit_index) + 1);
        indexes.fold(0, u64::wrapping_add)
    }

    /// Returns the sources from which `target` is to resync, if it is stale and there are enough.
    pub(super) fn plan_resync(&self, context: &Context, target: &Follower) -> Option<ResyncOrder> {
        // A full voter needs the discards that it has missed.
        let is_useful = !target.is_full() || self.config.has_voter(target.get_member().replica);
        if !(is_useful
            && target.is_following()
            && target.is_reachable(context)
            && target.is_stale())
        {
            return None;
        }
        let target = target.get_member();
        let others = || {
            let followers = self.followers.iter();
            followers.filter(|other| other.get_member() != target && other.is_reachable(context))
        };
        let complete = others().filter(|other| other.has_all_writes(context));
        let mut sources = Vec::from_iter(complete.map(Follower::get_member));
        let voters = others().filter(|other| self.config.has_voter(other.get_member().replica));
        let kind = match self.config.has_voter(target.replica) {
            true => ResyncKind::CatchUp,
            false if voters.clone().count() < REPLICA_COUNT => ResyncKind::Rebuild,
            false => ResyncKind::Move,
        };
        let rank = ResyncRank { complete_copies: sources.len() as u8, kind };
        if !sources.is_empty() {
            // The controller's own replica serves the reads. The rest spreads a rebuild over the sources.
            sources.sort_by_key(|source| {
                (source.node == context.id, source.replica.0 ^ target.replica.0)
            });
            return Some(ResyncOrder { sources, is_quorum: false, rank });
        }
        // Each chunk waits for all sources, and a voter whose disk hangs still answers leases.
        let mut voters = Vec::from_iter(voters);
        voters.sort_by_key(|voter| voter.is_blocked());
        for voter in voters {
            sources.push(voter.get_member());
            let is_source = |member| member == target || sources.contains(&member);
            if self.has_quorum(|other| is_source(other.get_member()))
                && !self.may_lack_write(context, is_source)
            {
                return Some(ResyncOrder { sources, is_quorum: true, rank });
            }
        }
        None
    }
}
